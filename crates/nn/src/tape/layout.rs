//! Where each layer's rows lie within a panel.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use crate::kernels::{BF16_LANE_COUNT, Bf16Kernels, Kernels};
use crate::{Activation, Architecture, Layer, Precision};

/// The least width of a layer with BF16 operands. Narrower layers gain little from BF16.
const MIN_BF16_WIDTH: usize = 64;
/// The least number of outputs of a layer with a BF16 weight gradient. Fewer do not repay the inputs' transposition.
const MIN_BF16_GRADIENT_OUTPUT_COUNT: usize = 32;

/// A layer's ranges within a panel. A panel of deltas has the same layout as a panel of values.
#[derive(Clone, Debug)]
pub struct LayerLayout {
    pub layer: Layer,
    pub input: Range<usize>,
    pub output: Range<usize>,
    /// The derivatives of a smooth activation. Empty for the others.
    pub derivative: Range<usize>,
    /// The kernels to use if the layer runs in BF16.
    pub bf16: Option<Bf16Kernels>,
    /// The kernels to use if its weight gradient does. That rounding is far below a minibatch's noise in any layer.
    pub weight_gradient_bf16: Option<Bf16Kernels>,
}

pub fn compute_layouts(
    architecture: &Architecture,
    kernels: &Kernels,
    precision: Precision,
) -> impl Iterator<Item = LayerLayout> {
    let Kernels { panel_width, bf16, .. } = *kernels;
    let mut input = 0..architecture.input_width * panel_width;
    let mut end = input.end;
    architecture.iterate_layers().enumerate().map(move |(index, layer)| {
        let length = layer.output_width * panel_width;
        let output = end..end + length;
        let is_smooth = matches!(layer.activation, Activation::Tanh | Activation::Silu);
        let derivative = output.end..output.end + if is_smooth { length } else { 0 };
        end = derivative.end;
        // A first layer in `f32` resolves small changes of an input, and the last one those of an output.
        let is_wide = (index > 0 || precision == Precision::Bf16Inputs)
            && index < architecture.hidden_widths.len()
            && layer.input_width.min(layer.output_width) >= MIN_BF16_WIDTH;
        let has_wide_gradient =
            layer.input_width >= BF16_LANE_COUNT && layer.output_width >= MIN_BF16_GRADIENT_OUTPUT_COUNT;
        let bf16 = bf16.filter(|_| precision != Precision::F32);
        LayerLayout {
            layer,
            input: std::mem::replace(&mut input, output.clone()),
            output,
            derivative,
            bf16: bf16.filter(|_| is_wide),
            weight_gradient_bf16: bf16.filter(|_| has_wide_gradient),
        }
    })
}

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine([f32; 16]);

/// Scratch memory that is aligned for every vector type, and only grows.
#[derive(Clone, Debug, Default)]
pub struct AlignedBuffer(Vec<CacheLine>);

impl AlignedBuffer {
    /// Returns the first `length` values, after growing the buffer if it is shorter.
    pub fn reserve_slice(&mut self, length: usize) -> &mut [f32] {
        let line_count = length.div_ceil(size_of::<CacheLine>() / size_of::<f32>());
        self.0.resize(line_count.max(self.0.len()), CacheLine::zeroed());
        &mut bytemuck::cast_slice_mut(&mut self.0)[..length]
    }

    /// Fills the first `length` values from `slices`, and returns them.
    pub fn concatenate_slices<'a>(&mut self, slices: impl Iterator<Item = &'a [f32]>, length: usize) -> &[f32] {
        let (values, mut start) = (self.reserve_slice(length), 0);
        for slice in slices {
            values[start..][..slice.len()].copy_from_slice(slice);
            start += slice.len();
        }
        values
    }

    pub fn as_slice(&self) -> &[f32] {
        bytemuck::cast_slice(&self.0)
    }
}

/// Borrows two ranges of a panel, of which `first` ends before `second` starts.
pub fn split_panel<'a>(
    panel: &'a mut [f32],
    first: &Range<usize>,
    second: &Range<usize>,
) -> (&'a mut [f32], &'a mut [f32]) {
    let (head, tail) = panel.split_at_mut(second.start);
    (&mut head[first.clone()], &mut tail[..second.len()])
}
