//! Parameter gradients: sums over the samples, and so over the lanes of several panels.

use super::vector::{Vector, cast_rows};

/// Input rows that stay in the L1 cache while every delta row passes: 16 KiB at 256 samples.
const INPUT_BLOCK_ROWS: usize = 16;

/// The same `row_count` rows in each of `panel_count` panels. `values` starts at the first panel's first row.
#[derive(Clone, Copy)]
pub struct PanelRows<'a> {
    pub values: &'a [f32],
    pub row_count: usize,
    pub panel_count: usize,
    pub panel_stride: usize,
}

/// [`PanelRows`] with its bounds and alignment checked.
#[derive(Clone, Copy)]
struct CheckedRows<'a, V, const N: usize> {
    rows: &'a [[V; N]],
    panel_stride: usize,
}

impl<'a, V: Vector, const N: usize> CheckedRows<'a, V, N> {
    fn new(source: PanelRows<'a>, panel_count: usize) -> Self {
        let (rows, panel_stride) = (cast_rows(source.values), source.panel_stride / (N * V::LANE_COUNT));
        assert!(panel_count > 0 && (panel_count - 1) * panel_stride + source.row_count <= rows.len());
        Self { rows, panel_stride }
    }

    /// # Safety
    ///
    /// `panel` and `row` must be below the counts that `new` was given.
    #[inline(always)]
    unsafe fn get_row(self, panel: usize, row: usize) -> &'a [V; N] {
        // SAFETY: `new` checked the last row of the last panel.
        unsafe { self.rows.get_unchecked(panel * self.panel_stride + row) }
    }
}

/// Adds the dot product of delta row `j` and input row `i` to `sums[j * inputs.row_count + i]`.
pub fn add_weight_gradient<V: Vector, const N: usize, const ROWS: usize>(
    deltas: PanelRows,
    inputs: PanelRows,
    sums: &mut [f32],
) {
    assert_eq!(sums.len(), deltas.row_count * inputs.row_count);
    for block_start in (0..inputs.row_count).step_by(INPUT_BLOCK_ROWS) {
        let start = add_tiles::<V, N, ROWS>(deltas, inputs, 0, block_start, sums);
        add_tiles::<V, N, 1>(deltas, inputs, start, block_start, sums);
    }
}

/// Adds tiles of `ROWS` delta rows by 4 input rows, for one block of input rows and the delta rows from `start` on.
/// Returns the first delta row that is left.
#[inline(always)]
fn add_tiles<V: Vector, const N: usize, const ROWS: usize>(
    deltas: PanelRows,
    inputs: PanelRows,
    mut start: usize,
    block_start: usize,
    sums: &mut [f32],
) -> usize {
    let (input_count, delta_count, panel_count) = (inputs.row_count, deltas.row_count, deltas.panel_count);
    let (deltas, inputs) =
        (CheckedRows::<V, N>::new(deltas, panel_count), CheckedRows::<V, N>::new(inputs, panel_count));
    V::run_with_features(
        #[inline(always)]
        move || {
            while start + ROWS <= delta_count {
                for input_start in (block_start..input_count.min(block_start + INPUT_BLOCK_ROWS)).step_by(4) {
                    let mut tile = [[V::zeroed(); 4]; ROWS];
                    for panel in 0..panel_count {
                        for vector in 0..N {
                            for column in 0..4 {
                                // Columns past the end repeat the last row, and their sums are dropped below.
                                let input_row = (input_start + column).min(input_count - 1);
                                // SAFETY: `panel < panel_count` and `input_row < input_count`.
                                let input = unsafe { inputs.get_row(panel, input_row) }[vector];
                                for (row, tile_row) in tile.iter_mut().enumerate() {
                                    // SAFETY: `panel < panel_count` and `start + row < delta_count`.
                                    let delta = unsafe { deltas.get_row(panel, start + row) }[vector];
                                    tile_row[column] = tile_row[column].add_product(delta, input);
                                }
                            }
                        }
                    }
                    let mut totals = [[0.0; 4]; ROWS];
                    for row in 0..ROWS {
                        totals[row] = V::sum_lanes(tile[row]);
                    }
                    for (row, totals) in totals.into_iter().enumerate() {
                        let row_start = (start + row) * input_count;
                        add_prefix(&mut sums[row_start + input_start..row_start + input_count], totals);
                    }
                }
                start += ROWS;
            }
            start
        },
    )
}

/// Adds `totals` to the first values of `sums`, which may be fewer than 4.
#[inline(always)]
fn add_prefix(sums: &mut [f32], totals: [f32; 4]) {
    match sums.first_chunk_mut::<4>() {
        Some(sums) => *sums = std::array::from_fn(|index| sums[index] + totals[index]),
        None => sums.iter_mut().zip(totals).for_each(|(sum, total)| *sum += total),
    }
}

/// Adds the sum of each row to `sums`.
pub fn add_row_sums<V: Vector, const N: usize>(rows: PanelRows, sums: &mut [f32]) {
    let PanelRows { row_count, panel_count, .. } = rows;
    assert_eq!(sums.len(), row_count);
    let rows = CheckedRows::<V, N>::new(rows, panel_count);
    V::run_with_features(
        #[inline(always)]
        move || {
            for start in (0..row_count).step_by(4) {
                let mut totals = [V::zeroed(); 4];
                for panel in 0..panel_count {
                    for (offset, total) in totals.iter_mut().enumerate() {
                        let row = (start + offset).min(row_count - 1);
                        // SAFETY: `panel < panel_count` and `row < row_count`.
                        let values = unsafe { rows.get_row(panel, row) };
                        for &value in values {
                            *total = *total + value;
                        }
                    }
                }
                add_prefix(&mut sums[start..], V::sum_lanes(totals));
            }
        },
    );
}
