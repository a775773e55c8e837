//! BF16 products. One instruction sums two terms a lane, so each operand pairs term `t` with term `t + half`.
//! Packing is then one elementwise pass over the two halves of a slice.

use super::layout::{AlignedBuffer, LayerLayout};
use crate::kernels::{Bf16Kernels, PanelRows, Product};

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
}

impl PackedOperands {
    /// Packs the weights of every BF16 layer. Parameters can change between passes, so each pass does this once.
    pub fn pack_weights(&mut self, layouts: &[LayerLayout], parameters: &[f32], direction: Direction) {
        self.weights.resize_with(layouts.len().max(self.weights.len()), AlignedBuffer::default);
        for (LayerLayout { layer, bf16, .. }, buffer) in layouts.iter().zip(&mut self.weights) {
            let Some(kernels) = bf16 else { continue };
            let weights = &parameters[layer.weight_range()];
            match direction {
                Direction::Forward => {
                    let half = layer.input_width.div_ceil(2);
                    let packed_rows = buffer.reserve_slice(half * layer.output_width).chunks_exact_mut(half);
                    for (row, packed) in weights.chunks_exact(layer.input_width).zip(packed_rows) {
                        (kernels.pack_pairs)(&row[..half], &row[half..], packed);
                    }
                }
                Direction::Backward => _ = pack_row_halves(kernels, weights, layer.input_width, buffer),
            }
        }
    }

    /// Computes `product` from the packed weights of layer `layer_index`, in place of `product.weights`.
    pub fn multiply(&mut self, kernels: &Bf16Kernels, layer_index: usize, panel_width: usize, product: Product) {
        let input = pack_row_halves(kernels, product.input, panel_width, &mut self.inputs);
        // Forward packing halves the length of a weight row. Backward, `row_stride` is 1 and stays 1.
        let row_stride = product.row_stride.div_ceil(2);
        (kernels.multiply)(Product { weights: self.weights[layer_index].as_slice(), row_stride, input, ..product });
    }

    pub fn add_weight_gradient(
        &mut self,
        kernels: &Bf16Kernels,
        panel_width: usize,
        deltas: PanelRows,
        inputs: PanelRows,
        sums: &mut [f32],
    ) {
        let deltas = pack_panel_pairs(kernels, deltas, panel_width, &mut self.deltas);
        let inputs = pack_panel_pairs(kernels, inputs, panel_width, &mut self.inputs);
        (kernels.add_weight_gradient)(deltas, inputs, sums);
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

/// Pairs each even panel with the next one, for a sum over the samples.
fn pack_panel_pairs<'a>(
    kernels: &Bf16Kernels,
    rows: PanelRows,
    panel_width: usize,
    buffer: &'a mut AlignedBuffer,
) -> PanelRows<'a> {
    let (panel_count, panel_stride) = (rows.panel_count.div_ceil(2), rows.row_count * panel_width);
    let get_panel =
        |index| if index < rows.panel_count { &rows.values[index * rows.panel_stride..][..panel_stride] } else { &[] };
    let values = buffer.reserve_slice(panel_count * panel_stride);
    for (index, packed) in values.chunks_exact_mut(panel_stride).enumerate() {
        (kernels.pack_pairs)(get_panel(2 * index), get_panel(2 * index + 1), packed);
    }
    PanelRows { values, row_count: rows.row_count, panel_count, panel_stride }
}
