//! A forward pass that reads the parameters from a stored tensor, one cache-sized block at a time.
//!
//! [`super::Tape`] needs all parameters as `f32` and again packed, which is 60 MB for a network of 20 MB. See
//! `journal/decisions/learner/wide-critics.md`.

use super::forward::create_bias_epilogue;
use super::layout::AlignedBuffer;
use crate::kernels::{Kernels, Product, get_kernels};
use crate::{Activation, Architecture, Layer, Matrix, Tensor};

/// The number of weights in a block. A block and one panel of inputs fit in a level 2 cache together.
const BLOCK_WEIGHT_COUNT: usize = 96 << 10;
/// The height of the product kernel's tiles.
const BLOCK_ROW_STEP: usize = 6;
/// The number of input rows for which the weights are decoded once. It bounds the activations in memory.
const CHUNK_ROW_COUNT: usize = 512;
/// The least number of inputs and of outputs of a layer with BF16 operands.
const MIN_BF16_WIDTH: usize = 256;

/// Runs the network with the flat `parameters`, and returns each layer's values before its activation: those of the first
/// `hidden_unit_count` units of each hidden layer, and then all outputs.
///
/// Wide layers between hidden ones round their operands to BF16. A CPU without that instruction emulates it, so every
/// x86 CPU with AVX2 gives the same bits, unless a sum is subnormal.
pub fn compute_preactivations(
    architecture: &Architecture,
    parameters: &Tensor,
    input: &Matrix,
    hidden_unit_count: usize,
) -> Vec<Matrix> {
    compute_with_kernels(get_kernels(), architecture, parameters, input, hidden_unit_count)
}

#[derive(Clone, Default)]
struct Panel {
    input: AlignedBuffer,
    output: AlignedBuffer,
}

pub(super) fn compute_with_kernels(
    kernels: &Kernels,
    architecture: &Architecture,
    parameters: &Tensor,
    input: &Matrix,
    hidden_unit_count: usize,
) -> Vec<Matrix> {
    assert_eq!(input.get_column_count(), architecture.input_width, "input.column_count");
    assert_eq!(parameters.get_shape(), [architecture.count_parameters()], "parameters.shape");
    let (panel_width, row_count) = (kernels.panel_width, input.get_row_count());
    let widths =
        architecture.hidden_widths.iter().map(|&width| width.min(hidden_unit_count)).chain([architecture.output_width]);
    let mut results: Vec<Matrix> = widths.map(|width| Matrix::create_zeros(row_count, width)).collect();
    let ranges: Vec<_> = (0..row_count).step_by(panel_width).map(|row| row..row_count.min(row + panel_width)).collect();
    let mut panels = vec![Panel::default(); CHUNK_ROW_COUNT / panel_width];
    for ranges in ranges.chunks(panels.len()) {
        let panels = &mut panels[..ranges.len()];
        for (panel, rows) in panels.iter_mut().zip(ranges) {
            let values = panel.output.reserve_slice(architecture.input_width * panel_width);
            (kernels.load_panel)(input.get_row_range(rows.clone()), values);
        }
        for (index, layer) in architecture.iterate_layers().enumerate() {
            let is_bf16 = (1..architecture.hidden_widths.len()).contains(&index)
                && layer.input_width.min(layer.output_width) >= MIN_BF16_WIDTH;
            compute_layer(kernels, layer, is_bf16, parameters, panels);
            let length = results[index].get_column_count() * panel_width;
            for (panel, rows) in panels.iter_mut().zip(ranges) {
                let values = panel.output.reserve_slice(layer.output_width * panel_width);
                if length > 0 {
                    (kernels.store_panel)(&values[..length], results[index].get_row_range_mut(rows.clone()));
                }
                match layer.activation {
                    Activation::Identity => {}
                    Activation::Relu => values.iter_mut().for_each(|value| *value = value.max(0.0)),
                    Activation::Tanh => (kernels.apply_tanh)(values, None),
                    Activation::Silu => (kernels.apply_silu)(values, None),
                }
            }
        }
    }
    results
}

/// Replaces the previous layer's outputs in `panels` by the preactivations of `layer`.
fn compute_layer(kernels: &Kernels, layer: Layer, is_bf16: bool, parameters: &Tensor, panels: &mut [Panel]) {
    let Layer { input_width, output_width, .. } = layer;
    let panel_width = kernels.panel_width;
    let (compute_product, term_count) = match kernels.bf16.filter(|_| is_bf16) {
        Some(bf16) => (bf16.compute_product, input_width.div_ceil(2)),
        None => (kernels.compute_product, input_width),
    };
    for Panel { input, output } in panels.iter_mut() {
        if is_bf16 {
            let values = &output.as_slice()[..input_width * panel_width];
            pack_terms(kernels, values, panel_width, input.reserve_slice(term_count * panel_width));
        } else {
            std::mem::swap(input, output);
        }
    }
    let (mut weights, mut weight_buffer, mut bias_buffer) = (Vec::new(), Vec::new(), Vec::new());
    let biases = parameters.read_range(layer.get_bias_range(), &mut bias_buffer);
    let block_row_count = (BLOCK_WEIGHT_COUNT / input_width.max(1)).next_multiple_of(BLOCK_ROW_STEP);
    let get_offset = |row: usize| layer.get_weight_range().start + row * input_width;
    for start in (0..output_width).step_by(block_row_count) {
        let end = output_width.min(start + block_row_count);
        let weights = if is_bf16 {
            weights.resize((end - start) * term_count, 0.0);
            for (row, packed) in (start..end).zip(weights.chunks_exact_mut(term_count)) {
                pack_terms(
                    kernels,
                    parameters.read_range(get_offset(row)..get_offset(row + 1), &mut weight_buffer),
                    1,
                    packed,
                );
            }
            &weights
        } else {
            parameters.read_range(get_offset(start)..get_offset(end), &mut weight_buffer)
        };
        for panel in panels.iter_mut() {
            let input = &panel.input.as_slice()[..term_count * panel_width];
            let output =
                &mut panel.output.reserve_slice(output_width * panel_width)[start * panel_width..end * panel_width];
            let epilogue = create_bias_epilogue(Activation::Identity, &biases[start..end]);
            compute_product(Product { weights, row_stride: term_count, term_stride: 1, input, output, epilogue });
        }
    }
}

/// Rounds a sum's terms, of `term_length` values each, to BF16, and pairs term `t` with term `t + half`. Without the
/// instruction, a pair becomes two `f32` terms in the order in which the instruction adds them.
fn pack_terms(kernels: &Kernels, values: &[f32], term_length: usize, packed: &mut [f32]) {
    let (low, high) = values.split_at((values.len() / term_length).div_ceil(2) * term_length);
    if let Some(bf16) = kernels.bf16 {
        return (bf16.pack_pairs)(low, high, packed);
    }
    // Ties go to even.
    let round_value = |value: f32| {
        let bits = value.to_bits();
        if value.is_nan() { value } else { f32::from_bits((bits + 0x7fff + (bits >> 16 & 1)) & 0xffff_0000) }
    };
    let (pairs, last) = packed.split_at_mut(2 * high.len());
    if term_length == 1 {
        pairs
            .as_chunks_mut()
            .0
            .iter_mut()
            .zip(high.iter().zip(low))
            .for_each(|(pair, (&high, &low))| *pair = [high, low]);
    } else {
        let terms = high.chunks_exact(term_length).zip(low.chunks_exact(term_length)).flat_map(<[_; 2]>::from);
        pairs.chunks_exact_mut(term_length).zip(terms).for_each(|(target, term)| target.copy_from_slice(term));
    }
    last.copy_from_slice(&low[high.len()..]);
    packed.iter_mut().for_each(|value| *value = round_value(*value));
}
