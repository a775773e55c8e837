//! The product of a weight matrix and a panel, used by the forward pass and by backpropagation.

use super::vector::{Vector, cast_rows, cast_rows_mut};

/// With 4 vectors a row, 6 rows use 29 of AVX-512's 32 registers. With 2, they use 15 of AVX2's 16.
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
}

pub fn multiply<V: Vector, const N: usize>(mut product: Product) {
    let row_count = product.output.len() / (N * V::LANE_COUNT);
    let term_count = product.input.len() / (N * V::LANE_COUNT);
    if row_count > 0 && term_count > 0 {
        assert!((row_count - 1) * product.row_stride + (term_count - 1) * product.term_stride < product.weights.len());
    }
    let start = multiply_tiles::<V, N, TILE_ROWS>(&mut product, 0);
    let start = multiply_tiles::<V, N, 4>(&mut product, start);
    let start = multiply_tiles::<V, N, 2>(&mut product, start);
    multiply_tiles::<V, N, 1>(&mut product, start);
}

/// Computes as many tiles of `ROWS` rows as fit from row `start` on. Returns the first row that is left.
#[inline(always)]
fn multiply_tiles<V: Vector, const N: usize, const ROWS: usize>(product: &mut Product, mut start: usize) -> usize {
    let Product { weights, row_stride, term_stride, epilogue, .. } = *product;
    let input = cast_rows::<V, N>(product.input);
    let tiles = cast_rows_mut::<V, N>(product.output)[start..].as_chunks_mut::<ROWS>().0;
    if tiles.is_empty() {
        return start;
    }
    V::run_with_features(
        #[inline(always)]
        move || {
            for tile in tiles {
                let mut sums = [[V::zeroed(); N]; ROWS];
                if let Epilogue::Bias { biases, .. } = epilogue {
                    for (sums, &bias) in sums.iter_mut().zip(&biases[start..][..ROWS]) {
                        *sums = [V::splat(bias); N];
                    }
                }
                let mut pointer = weights.as_ptr().wrapping_add(start * row_stride);
                for &term in input {
                    for (row, sums) in sums.iter_mut().enumerate() {
                        // SAFETY: `multiply` checked the index of the last row's last term.
                        let weight = V::splat(unsafe { *pointer.wrapping_add(row * row_stride) });
                        for vector in 0..N {
                            sums[vector] = sums[vector].add_product(term[vector], weight);
                        }
                    }
                    pointer = pointer.wrapping_add(term_stride);
                }
                store_tile(sums, epilogue, start, tile);
                start += ROWS;
            }
            start
        },
    )
}

#[inline(always)]
fn store_tile<V: Vector, const N: usize, const ROWS: usize>(
    sums: [[V; N]; ROWS],
    epilogue: Epilogue,
    start: usize,
    tile: &mut [[V; N]; ROWS],
) {
    match epilogue {
        Epilogue::None => *tile = sums,
        Epilogue::Bias { floor, .. } => {
            for row in 0..ROWS {
                for vector in 0..N {
                    tile[row][vector] = sums[row][vector].clamp_below(V::splat(floor));
                }
            }
        }
        Epilogue::Derivative { derivatives } => {
            let derivatives = &cast_rows::<V, N>(derivatives)[start..][..ROWS];
            for row in 0..ROWS {
                for vector in 0..N {
                    tile[row][vector] = sums[row][vector] * derivatives[row][vector];
                }
            }
        }
        Epilogue::ReluDerivative { outputs } => {
            let outputs = &cast_rows::<V, N>(outputs)[start..][..ROWS];
            for row in 0..ROWS {
                for vector in 0..N {
                    tile[row][vector] = sums[row][vector].keep_where_positive(outputs[row][vector]);
                }
            }
        }
    }
}
