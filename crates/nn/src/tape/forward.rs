//! The forward pass.

use super::Tape;
use super::bf16::Direction;
use super::layout::{LayerLayout, compute_layouts, split_panel};
use crate::kernels::{Epilogue, Kernels, Product};
use crate::{Activation, Architecture, Matrix, Precision};

impl Tape {
    /// Without `is_recorded`, every panel overwrites the first, so memory does not grow with the batch.
    pub(crate) fn run_forward(
        &mut self,
        architecture: &Architecture,
        parameters: &[f32],
        input: &Matrix,
        is_recorded: bool,
    ) -> &Matrix {
        assert_eq!(input.get_column_count(), architecture.input_width, "input.column_count");
        let is_half_empty = 2 * input.get_row_count() <= self.kernels.panel_width;
        let may_narrow = is_half_empty && !is_recorded && self.precision == Precision::F32;
        let kernels = self.kernels.create_half_width.filter(|_| may_narrow).map_or(self.kernels, |create| create());
        self.layouts.clear();
        self.layouts.extend(compute_layouts(architecture, &kernels, self.precision));
        self.is_recorded = is_recorded;
        self.output.set_shape(input.get_row_count(), architecture.output_width);
        self.packed.pack_weights(&self.layouts, 0, parameters, Direction::Forward);

        let panel_width = kernels.panel_width;
        let output_range = self.get_last_layout().output.clone();
        let panel_length = self.get_panel_length();
        let panel_count = input.get_row_count().div_ceil(panel_width);
        let values = self.values.reserve_slice(panel_length * if is_recorded { panel_count } else { 1 });
        for panel_index in 0..panel_count {
            let rows = panel_index * panel_width..input.get_row_count().min((panel_index + 1) * panel_width);
            let panel = &mut values[if is_recorded { panel_index * panel_length } else { 0 }..][..panel_length];
            (kernels.load_panel)(input.get_row_range(rows.clone()), &mut panel[self.layouts[0].input.clone()]);
            for (layer_index, layout) in self.layouts.iter().enumerate() {
                let layer = layout.layer;
                let (input, output) = split_panel(panel, &layout.input, &layout.output);
                let epilogue = create_bias_epilogue(layer.activation, &parameters[layer.get_bias_range()]);
                let weights = &parameters[layer.get_weight_range()];
                let product =
                    Product { weights, row_stride: layer.input_width, term_stride: 1, input, output, epilogue };
                self.packed.compute_product(&kernels, layout, layer_index, product);
                apply_activation(&kernels, layout, panel, is_recorded);
            }
            (kernels.store_panel)(&panel[output_range.clone()], self.output.get_row_range_mut(rows));
        }
        &self.output
    }
}

pub fn create_bias_epilogue(activation: Activation, biases: &[f32]) -> Epilogue<'_> {
    Epilogue::Bias { biases, floor: if activation == Activation::Relu { 0.0 } else { f32::NEG_INFINITY } }
}

/// Applies the activations that the epilogue does not.
pub fn apply_activation(kernels: &Kernels, layout: &LayerLayout, panel: &mut [f32], is_recorded: bool) {
    let (values, derivatives) = split_panel(panel, &layout.output, &layout.derivative);
    match layout.layer.activation {
        Activation::Identity | Activation::Relu => {}
        Activation::Tanh => (kernels.apply_tanh)(values, is_recorded.then_some(derivatives)),
        Activation::Silu => (kernels.apply_silu)(values, is_recorded.then_some(derivatives)),
    }
}
