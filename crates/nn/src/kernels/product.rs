//! The product of a weight matrix and a panel, used by the forward pass and by backpropagation.

use std::ops::Range;

use bytemuck::{bytes_of, cast_slice_mut, pod_read_unaligned};

use super::vector::{Vector, cast_rows, cast_rows_mut};

/// The number of rows in a tile of the product. With 4 vectors a row, 6 rows use 29 of AVX-512's 32 registers. With 2,
/// they use 15 of AVX2's 16.
const TILE_ROWS: usize = 6;

/// `output[row] = sum over term of weights[row * row_stride + term * term_stride] * input[term]`.
pub struct Product<'a> {
    pub weights: &'a [f32],
    pub row_stride: usize,
    pub term_stride: usize,
    pub input: &'a [f32],
    pub output: &'a mut [f32],
    pub epilogue: Epilogue<'a>,
}

/// Elementwise work that is done while a tile is in registers.
#[derive(Clone, Copy)]
pub enum Epilogue<'a> {
    None,
    /// Adds one bias per row, then raises values to `floor`: 0 for ReLU, negative infinity for no activation.
    Bias {
        biases: &'a [f32],
        floor: f32,
    },
    /// Multiplies by the derivative of the ReLU that gave the panel `outputs`.
    ReluDerivative {
        outputs: &'a [f32],
    },
    /// Multiplies elementwise by the panel `derivatives`.
    Derivative {
        derivatives: &'a [f32],
    },
    /// Adds to `output`, which is not a panel but an unaligned matrix whose rows start `stride` values apart.
    Accumulate {
        stride: usize,
    },
}

pub fn compute_product<V: Vector, const N: usize>(mut product: Product) {
    let output_stride = if let Epilogue::Accumulate { stride } = product.epilogue { stride } else { N * V::LANE_COUNT };
    let row_count = product.output.len().div_ceil(output_stride);
    let term_count = product.input.len() / (N * V::LANE_COUNT);
    if row_count > 0 && term_count > 0 {
        assert!((row_count - 1) * product.row_stride + (term_count - 1) * product.term_stride < product.weights.len());
    }
    let rows = multiply_tiles::<V, N, TILE_ROWS>(&mut product, 0..row_count);
    let rows = multiply_tiles::<V, N, 4>(&mut product, rows);
    let rows = multiply_tiles::<V, N, 2>(&mut product, rows);
    multiply_tiles::<V, N, 1>(&mut product, rows);
}

/// Computes as many tiles of `ROWS` rows as fit in `rows`, and returns the rows that are left.
#[inline(always)]
fn multiply_tiles<V: Vector, const N: usize, const ROWS: usize>(
    product: &mut Product,
    rows: Range<usize>,
) -> Range<usize> {
    if rows.len() < ROWS {
        return rows;
    }
    let Product { weights, row_stride, term_stride, epilogue, .. } = *product;
    let (input, output) = (cast_rows::<V, N>(product.input), &mut *product.output);
    V::run_with_features(
        #[inline(always)]
        move || {
            let mut start = rows.start;
            while start + ROWS <= rows.end {
                let mut sums = [[V::zeroed(); N]; ROWS];
                if let Epilogue::Bias { biases, .. } = epilogue {
                    for (sums, &bias) in sums.iter_mut().zip(&biases[start..][..ROWS]) {
                        *sums = [V::broadcast_value(bias); N];
                    }
                }
                let mut pointer = weights.as_ptr().wrapping_add(start * row_stride);
                for &term in input {
                    for (row, sums) in sums.iter_mut().enumerate() {
                        // SAFETY: `compute_product` checked the index of the last row's last term.
                        let weight = V::broadcast_value(unsafe { *pointer.wrapping_add(row * row_stride) });
                        for vector in 0..N {
                            sums[vector] = sums[vector].add_product(term[vector], weight);
                        }
                    }
                    pointer = pointer.wrapping_add(term_stride);
                }
                store_tile(sums, epilogue, start, output);
                start += ROWS;
            }
            start..rows.end
        },
    )
}

#[inline(always)]
fn store_tile<V: Vector, const N: usize, const ROWS: usize>(
    mut sums: [[V; N]; ROWS],
    epilogue: Epilogue,
    start: usize,
    output: &mut [f32],
) {
    match epilogue {
        Epilogue::None => {}
        Epilogue::Bias { floor, .. } => {
            for sum in sums.as_flattened_mut() {
                *sum = sum.clamp_below(V::broadcast_value(floor));
            }
        }
        Epilogue::Derivative { derivatives } => {
            let derivatives = cast_rows::<V, N>(derivatives)[start..][..ROWS].as_flattened();
            for (sum, &derivative) in sums.as_flattened_mut().iter_mut().zip(derivatives) {
                *sum = *sum * derivative;
            }
        }
        Epilogue::ReluDerivative { outputs } => {
            let outputs = cast_rows::<V, N>(outputs)[start..][..ROWS].as_flattened();
            for (sum, &output) in sums.as_flattened_mut().iter_mut().zip(outputs) {
                *sum = sum.keep_where_positive(output);
            }
        }
        Epilogue::Accumulate { stride } => {
            for (row, sums) in sums.into_iter().enumerate() {
                let bytes: &mut [u8] = cast_slice_mut(&mut output[(start + row) * stride..][..N * V::LANE_COUNT]);
                for (bytes, sum) in bytes.chunks_exact_mut(size_of::<V>()).zip(sums) {
                    bytes.copy_from_slice(bytes_of(&(pod_read_unaligned::<V>(bytes) + sum)));
                }
            }
            return;
        }
    }
    cast_rows_mut::<V, N>(output)[start..][..ROWS].copy_from_slice(&sums);
}
