//! The backward pass. A *delta* is the gradient of the loss with respect to a layer's value before its activation.

use std::ops::Range;

use super::Tape;
use super::bf16::Direction;
use super::layout::{LayerLayout, split_panel};
use crate::kernels::{Epilogue, PanelRows, Product};
use crate::{Activation, Architecture, Matrix};

/// Samples whose parameter gradients are summed in registers before one reduction over the lanes. More would not
/// fit in the L1 cache.
const GROUP_SAMPLE_COUNT: usize = 256;

impl Tape {
    pub(crate) fn run_backward(
        &mut self,
        architecture: &Architecture,
        parameters: &[f32],
        output_gradient: &Matrix,
        mut parameter_gradient: Option<&mut [f32]>,
        mut input_gradient: Option<&mut Matrix>,
    ) {
        assert!(
            self.is_recorded && architecture.iterate_layers().eq(self.layouts.iter().map(|layout| layout.layer)),
            "backward requires that the last pass on the tape was this network's forward"
        );
        let row_count = self.output.get_row_count();
        assert_eq!(
            (output_gradient.get_row_count(), output_gradient.get_column_count()),
            (row_count, architecture.output_width),
            "shape of output_gradient"
        );
        if let Some(sums) = &mut parameter_gradient {
            assert_eq!(sums.len(), parameters.len(), "length of parameter_gradient");
            sums.fill(0.0);
        }
        if let Some(input_gradient) = &mut input_gradient {
            input_gradient.set_shape(row_count, architecture.input_width);
        }
        self.packed.pack_weights(&self.layouts, usize::from(input_gradient.is_none()), parameters, Direction::Backward);

        let panel_width = self.kernels.panel_width;
        let (panel_count, group_length) = (row_count.div_ceil(panel_width), GROUP_SAMPLE_COUNT / panel_width);
        for group_start in (0..panel_count).step_by(group_length) {
            let group = group_start..panel_count.min(group_start + group_length);
            for panel_index in group.clone() {
                let rows = panel_index * panel_width..row_count.min((panel_index + 1) * panel_width);
                let delta_index = if parameter_gradient.is_some() { panel_index - group_start } else { 0 };
                let input_gradient = input_gradient.as_mut().map(|matrix| matrix.get_row_range_mut(rows.clone()));
                self.propagate_panel(
                    parameters,
                    panel_index,
                    delta_index,
                    output_gradient.get_row_range(rows),
                    input_gradient,
                );
            }
            if let Some(sums) = &mut parameter_gradient {
                self.add_parameter_gradient(group, sums);
            }
        }
    }

    /// Fills delta panel `delta_index` from value panel `panel_index`. Lanes without a sample get zero deltas.
    fn propagate_panel(
        &mut self,
        parameters: &[f32],
        panel_index: usize,
        delta_index: usize,
        output_gradient: &[f32],
        input_gradient: Option<&mut [f32]>,
    ) {
        let (last, kernels, panel_length) = (self.get_last_layout().clone(), &self.kernels, self.get_panel_length());
        let values = &self.values.as_slice()[panel_index * panel_length..][..panel_length];
        let deltas = &mut self.deltas.reserve_slice((delta_index + 1) * panel_length)[delta_index * panel_length..];
        let output_deltas = &mut deltas[last.output.clone()];
        (kernels.load_panel)(output_gradient, output_deltas);
        // The derivative of a hidden activation is applied by the product of the layer after it.
        match select_derivative(&last, values) {
            Epilogue::ReluDerivative { outputs } => output_deltas
                .iter_mut()
                .zip(outputs)
                .filter(|(_, output)| **output <= 0.0)
                .for_each(|(delta, _)| *delta = 0.0),
            Epilogue::Derivative { derivatives } => {
                output_deltas.iter_mut().zip(derivatives).for_each(|(delta, derivative)| *delta *= derivative)
            }
            _ => {}
        }
        for (layer_index, layout) in self.layouts.iter().enumerate().rev() {
            let layer = layout.layer;
            let epilogue = match layer_index.checked_sub(1) {
                Some(previous) => select_derivative(&self.layouts[previous], values),
                None if input_gradient.is_some() => Epilogue::None,
                None => return,
            };
            let (output, input) = split_panel(deltas, &layout.input, &layout.output);
            let weights = &parameters[layer.get_weight_range()];
            let product = Product { weights, row_stride: 1, term_stride: layer.input_width, input, output, epilogue };
            self.packed.compute_product(kernels, layout, layer_index, product);
        }
        if let Some(input_gradient) = input_gradient {
            (kernels.store_panel)(&deltas[self.layouts[0].input.clone()], input_gradient);
        }
    }

    /// Adds the gradient of the value panels `group`, whose deltas start at delta panel 0.
    fn add_parameter_gradient(&mut self, group: Range<usize>, sums: &mut [f32]) {
        let (kernels, panel_stride) = (&self.kernels, self.get_panel_length());
        let (values, deltas) = (&self.values.as_slice()[group.start * panel_stride..], self.deltas.as_slice());
        let select_rows = |panels, range: &Range<usize>| PanelRows {
            values: <[f32]>::split_at(panels, range.start).1,
            row_count: range.len() / kernels.panel_width,
            panel_count: group.len(),
            panel_stride,
        };
        for layout in &self.layouts {
            let layer = layout.layer;
            let (output_deltas, inputs) = (select_rows(deltas, &layout.output), select_rows(values, &layout.input));
            let weight_sums = &mut sums[layer.get_weight_range()];
            self.packed.add_weight_gradient(kernels, layout, output_deltas, inputs, weight_sums);
            (kernels.add_row_sums)(output_deltas, &mut sums[layer.get_bias_range()]);
        }
    }
}

pub fn select_derivative<'a>(layout: &LayerLayout, values: &'a [f32]) -> Epilogue<'a> {
    match layout.layer.activation {
        Activation::Identity => Epilogue::None,
        Activation::Relu => Epilogue::ReluDerivative { outputs: &values[layout.output.clone()] },
        Activation::Tanh | Activation::Silu => Epilogue::Derivative { derivatives: &values[layout.derivative.clone()] },
    }
}
