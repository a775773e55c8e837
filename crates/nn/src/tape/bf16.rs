//! BF16 products. One instruction sums two terms a lane, so each operand pairs term `t` with term `t + half`.
//! Packing is then one elementwise pass over the two halves of a slice.

use super::layout::{AlignedBuffer, LayerLayout};
use crate::kernels::{BF16_LANE_COUNT, Bf16Kernels, Epilogue, Kernels, PanelRows, Product};

/// The dimension of the weight matrix that a pass sums over.
#[derive(Clone, Copy)]
pub enum Direction {
    Forward,
    Backward,
}

#[derive(Clone, Debug, Default)]
pub struct PackedOperands {
    /// Indexed by layer.
    weights: Vec<AlignedBuffer>,
    inputs: AlignedBuffer,
    deltas: AlignedBuffer,
    transposed: AlignedBuffer,
}

impl PackedOperands {
    /// Packs the weights of every BF16 layer from `first_index` on. Parameters can change between passes, so each pass
    /// does this once.
    pub fn pack_weights(
        &mut self,
        layouts: &[LayerLayout],
        first_index: usize,
        parameters: &[f32],
        direction: Direction,
    ) {
        for (index, layout) in layouts.iter().enumerate().skip(first_index) {
            let layer = layout.layer;
            self.pack_matrix(layout, index, &parameters[layer.get_weight_range()], layer.input_width, direction);
        }
    }

    /// Packs all or a block of the weights of `layout` into slot `index`, if the layer runs in BF16.
    pub fn pack_matrix(
        &mut self,
        layout: &LayerLayout,
        index: usize,
        weights: &[f32],
        row_length: usize,
        direction: Direction,
    ) {
        let Some(kernels) = &layout.bf16 else { return };
        self.weights.resize_with(self.weights.len().max(index + 1), AlignedBuffer::default);
        let buffer = &mut self.weights[index];
        match direction {
            Direction::Forward => {
                let half = row_length.div_ceil(2);
                let packed_rows = buffer.reserve_slice(half * (weights.len() / row_length)).chunks_exact_mut(half);
                for (row, packed) in weights.chunks_exact(row_length).zip(packed_rows) {
                    (kernels.pack_pairs)(&row[..half], &row[half..], packed);
                }
            }
            Direction::Backward => _ = pack_row_halves(kernels, weights, row_length, buffer),
        }
    }

    /// Computes `product`. A BF16 layer uses the packed weights of slot `index`, in place of `product.weights`.
    pub fn compute_product(&mut self, kernels: &Kernels, layout: &LayerLayout, index: usize, product: Product) {
        let Some(bf16) = &layout.bf16 else { return (kernels.compute_product)(product) };
        let input = pack_row_halves(bf16, product.input, kernels.panel_width, &mut self.inputs);
        // Forward packing halves the length of a weight row. Backward, `row_stride` is 1 and stays 1.
        let row_stride = product.row_stride.div_ceil(2);
        (bf16.compute_product)(Product { weights: self.weights[index].as_slice(), row_stride, input, ..product });
    }

    /// Adds the weight gradient: in BF16, as a product of the deltas and the transposed inputs. The `f32` kernel sums
    /// over lanes instead, which costs too much beside BF16's shorter sums.
    pub fn add_weight_gradient(
        &mut self,
        kernels: &Kernels,
        layout: &LayerLayout,
        deltas: PanelRows,
        inputs: PanelRows,
        sums: &mut [f32],
    ) {
        let Some(bf16) = &layout.weight_gradient_bf16 else {
            return (kernels.add_weight_gradient)(deltas, inputs, sums);
        };
        let (panel_width, input_count) = (kernels.panel_width, inputs.row_count);
        // The inputs become the lanes of panels, in blocks that are about equal and fill whole vectors.
        let vector_count = input_count.div_ceil(BF16_LANE_COUNT);
        let block_vector_count = vector_count.div_ceil(vector_count.div_ceil(bf16.panels_by_width.len()));
        let max_block_length = BF16_LANE_COUNT * block_vector_count.min(input_count / BF16_LANE_COUNT);
        for panel_index in (0..deltas.panel_count).step_by(2) {
            let packed_deltas = pack_panel_pair(bf16, deltas, panel_index, panel_width, &mut self.deltas);
            let packed_inputs = pack_panel_pair(bf16, inputs, panel_index, panel_width, &mut self.inputs);
            for start in (0..input_count).step_by(max_block_length) {
                let length = max_block_length.min((input_count - start).next_multiple_of(BF16_LANE_COUNT));
                let block_kernels = &bf16.panels_by_width[length / BF16_LANE_COUNT - 1];
                let transposed = self.transposed.reserve_slice(length * panel_width);
                // The last block moves back to fit. Its rows that were already added are zeroed.
                let block_start = start.min(input_count - length);
                packed_inputs[block_start * panel_width..start * panel_width].fill(0.0);
                (block_kernels.load_panel)(&packed_inputs[block_start * panel_width..][..transposed.len()], transposed);
                (block_kernels.compute_product)(Product {
                    weights: packed_deltas,
                    row_stride: panel_width,
                    term_stride: 1,
                    input: transposed,
                    output: &mut sums[block_start..],
                    epilogue: Epilogue::Accumulate { stride: input_count },
                });
            }
        }
    }
}

/// Pairs the first half of the rows of `matrix` with the second half.
fn pack_row_halves<'a>(
    kernels: &Bf16Kernels,
    matrix: &[f32],
    row_length: usize,
    buffer: &'a mut AlignedBuffer,
) -> &'a [f32] {
    let (low, high) = matrix.split_at((matrix.len() / row_length).div_ceil(2) * row_length);
    let packed = buffer.reserve_slice(low.len());
    (kernels.pack_pairs)(low, high, packed);
    packed
}

/// Pairs panel `panel_index` with the next one, or with zeros if it is the last, for a sum over the samples.
fn pack_panel_pair<'a>(
    kernels: &Bf16Kernels,
    rows: PanelRows,
    panel_index: usize,
    panel_width: usize,
    buffer: &'a mut AlignedBuffer,
) -> &'a mut [f32] {
    let length = rows.row_count * panel_width;
    let get_panel =
        |index| if index < rows.panel_count { &rows.values[index * rows.panel_stride..][..length] } else { &[] };
    let packed = buffer.reserve_slice(length);
    (kernels.pack_pairs)(get_panel(panel_index), get_panel(panel_index + 1), packed);
    packed
}
