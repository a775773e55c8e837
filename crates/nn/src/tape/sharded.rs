//! Training of one wide network on several threads.
//!
//! A *shard* is a range of one layer's units. Its thread computes their values, deltas and gradients, and updates their
//! weights. No sum is split between shards, so their number changes no bit.
//! See `journal/decisions/learner/parallel-fit.md`.

use std::ops::Range;

use super::Tape;
use super::backward::select_derivative;
use super::bf16::{Direction, PackedOperands};
use super::forward::{apply_activation, create_bias_epilogue};
use super::layout::{AlignedBuffer, LayerLayout, compute_layouts};
use crate::kernels::{Kernels, PanelRows, Product};
use crate::thread_pool::ThreadPool;
use crate::{Activation, Adam, Architecture, Matrix, Mlp, Trainer};

/// The granularity of a shard's units: a multiple of the rows of every kernel's tile.
const UNIT_MULTIPLE: usize = 12;

pub struct ShardedTrainer {
    kernels: Kernels,
    /// Indexed by layer, then by shard.
    layers: Vec<Vec<Shard>>,
    thread_pool: ThreadPool,
    workspaces: Vec<Workspace>,
    input_panels: AlignedBuffer,
    output: Matrix,
}

struct Shard {
    units: Range<usize>,
    /// `output` and `derivative` are ranges within a panel of `values`.
    layout: LayerLayout,
    values: AlignedBuffer,
    /// Its panels have the length of `layout.output`.
    deltas: AlignedBuffer,
    weight_optimizer: Adam,
    bias_optimizer: Adam,
}

/// One thread's scratch memory, which stays in its cache from one layer to the next.
#[derive(Default)]
struct Workspace {
    packed: PackedOperands,
    panels: AlignedBuffer,
    /// A shard's weight gradient, or its columns of the next layer's weights.
    matrix: Vec<f32>,
}

/// What a layer reads: the network's input panels, or the shards of the layer before it.
#[derive(Clone, Copy)]
enum LayerInput<'a> {
    Panels(&'a AlignedBuffer),
    Shards(&'a [Shard]),
}

impl ShardedTrainer {
    pub fn new(Tape { kernels, precision, .. }: Tape, architecture: &Architecture, shard_count: usize) -> Self {
        assert_eq!(architecture.output_activation, Activation::Identity, "output_activation");
        let split_layer = |(index, layout): (usize, LayerLayout)| {
            let width = layout.layer.output_width;
            let is_output = index == architecture.hidden_widths.len();
            let length = if is_output { width } else { width.div_ceil(shard_count).next_multiple_of(UNIT_MULTIPLE) };
            let create_shard = |start| Shard::new(start..width.min(start + length), &layout, kernels.panel_width);
            (0..width).step_by(length).map(create_shard).collect()
        };
        Self {
            kernels,
            layers: compute_layouts(architecture, &kernels, precision).enumerate().map(split_layer).collect(),
            thread_pool: ThreadPool::new(shard_count),
            workspaces: (0..shard_count).map(|_| Workspace::default()).collect(),
            input_panels: AlignedBuffer::default(),
            output: Matrix::default(),
        }
    }

    /// Returns the rows of each panel of the current batch.
    fn list_panel_rows(&self) -> Vec<Range<usize>> {
        let (row_count, width) = (self.output.get_row_count(), self.kernels.panel_width);
        (0..row_count).step_by(width).map(|start| start..row_count.min(start + width)).collect()
    }
}

impl Trainer for ShardedTrainer {
    fn run_forward(&mut self, network: &Mlp, input: &Matrix) -> &Matrix {
        let (kernels, architecture) = (self.kernels, network.get_architecture());
        assert_eq!(input.get_column_count(), architecture.input_width, "input.column_count");
        self.output.set_shape(input.get_row_count(), architecture.output_width);
        let (panel_rows, length) = (self.list_panel_rows(), architecture.input_width * kernels.panel_width);
        let panels = self.input_panels.reserve_slice(panel_rows.len() * length);
        for (index, rows) in panel_rows.iter().enumerate() {
            (kernels.load_panel)(input.get_row_range(rows.clone()), &mut panels[index * length..][..length]);
        }
        for index in 0..self.layers.len() {
            let (input, shards) = LayerInput::split_layers(&self.input_panels, &mut self.layers, index);
            self.thread_pool.run_phase(shards.iter_mut().zip(&mut self.workspaces), |(shard, workspace)| {
                shard.compute_values(&kernels, network.get_parameters(), input, panel_rows.len(), workspace);
            });
        }
        let last = &self.layers[self.layers.len() - 1][0];
        for (index, rows) in panel_rows.into_iter().enumerate() {
            (kernels.store_panel)(last.get_outputs(index), self.output.get_row_range_mut(rows));
        }
        &self.output
    }

    fn descend_gradient(&mut self, network: &mut Mlp, output_gradient: &Matrix, learning_rate: f32) {
        let (kernels, panel_rows, last_index) = (self.kernels, self.list_panel_rows(), self.layers.len() - 1);
        let (last, panel_count) = (&mut self.layers[last_index][0], panel_rows.len());
        let length = last.layout.output.len();
        let panels = last.deltas.reserve_slice(panel_count * length).chunks_exact_mut(length);
        for (rows, panel) in panel_rows.into_iter().zip(panels) {
            (kernels.load_panel)(output_gradient.get_row_range(rows), panel);
        }
        for index in (0..last_index).rev() {
            let (earlier, later) = self.layers.split_at_mut(index + 1);
            self.thread_pool.run_phase(earlier[index].iter_mut().zip(&mut self.workspaces), |(shard, workspace)| {
                shard.compute_deltas(&kernels, network.get_parameters(), &later[0], panel_count, workspace);
            });
        }
        for index in 0..=last_index {
            let (input, shards) = LayerInput::split_layers(&self.input_panels, &mut self.layers, index);
            let (layer, unit_count) = (shards[0].layout.layer, shards[0].units.len());
            let parameters =
                &mut network.get_parameters_mut()[layer.get_weight_range().start..layer.get_bias_range().end];
            let (weights, biases) = parameters.split_at_mut(layer.get_weight_range().len());
            let parameters = weights.chunks_mut(unit_count * layer.input_width).zip(biases.chunks_mut(unit_count));
            let jobs = shards.iter_mut().zip(&mut self.workspaces).zip(parameters);
            self.thread_pool.run_phase(jobs, |((shard, workspace), parameters)| {
                (shard.weight_optimizer.learning_rate, shard.bias_optimizer.learning_rate) =
                    (learning_rate, learning_rate);
                shard.update_parameters(&kernels, parameters, input, panel_count, workspace);
            });
        }
    }
}

impl<'a> LayerInput<'a> {
    /// Returns the input and the shards of layer `index`.
    fn split_layers(panels: &'a AlignedBuffer, layers: &'a mut [Vec<Shard>], index: usize) -> (Self, &'a mut [Shard]) {
        let (earlier, later) = layers.split_at_mut(index);
        (earlier.last().map_or(Self::Panels(panels), |shards| Self::Shards(shards)), &mut later[0])
    }

    /// Returns the panels `indices`, each of `length` values, contiguously.
    fn gather_panels(self, indices: Range<usize>, length: usize, buffer: &'a mut AlignedBuffer) -> &'a [f32] {
        match self {
            Self::Panels(panels) => &panels.as_slice()[indices.start * length..indices.end * length],
            Self::Shards(shards) => {
                let slices = indices.clone().flat_map(|index| shards.iter().map(move |shard| shard.get_outputs(index)));
                buffer.concatenate_slices(slices, indices.len() * length)
            }
        }
    }
}

impl Shard {
    fn new(units: Range<usize>, layout: &LayerLayout, panel_width: usize) -> Self {
        let length = units.len() * panel_width;
        let derivative = length..length + if layout.derivative.is_empty() { 0 } else { length };
        Self {
            layout: LayerLayout { output: 0..length, derivative, ..layout.clone() },
            values: AlignedBuffer::default(),
            deltas: AlignedBuffer::default(),
            weight_optimizer: Adam::new(units.len() * layout.layer.input_width, 0.0),
            bias_optimizer: Adam::new(units.len(), 0.0),
            units,
        }
    }

    fn get_outputs(&self, panel_index: usize) -> &[f32] {
        &self.values.as_slice()[panel_index * self.layout.derivative.end..][self.layout.output.clone()]
    }

    fn get_deltas(&self, panel_index: usize) -> &[f32] {
        &self.deltas.as_slice()[panel_index * self.layout.output.end..][self.layout.output.clone()]
    }

    fn compute_values(
        &mut self,
        kernels: &Kernels,
        parameters: &[f32],
        input: LayerInput,
        panel_count: usize,
        Workspace { packed, panels, .. }: &mut Workspace,
    ) {
        let (layout, layer) = (&self.layout, self.layout.layer);
        let row_stride = layer.input_width;
        let weights = &parameters[layer.get_weight_range()][self.units.start * row_stride..self.units.end * row_stride];
        let epilogue = create_bias_epilogue(layer.activation, &parameters[layer.get_bias_range()][self.units.clone()]);
        packed.pack_matrix(layout, 0, weights, row_stride, Direction::Forward);
        let values = self.values.reserve_slice(panel_count * layout.derivative.end);
        for (index, panel) in values.chunks_exact_mut(layout.derivative.end).enumerate() {
            let input = input.gather_panels(index..index + 1, layout.input.len(), panels);
            let output = &mut panel[layout.output.clone()];
            packed.compute_product(
                kernels,
                layout,
                0,
                Product { weights, row_stride, term_stride: 1, input, output, epilogue },
            );
            apply_activation(kernels, layout, panel, true);
        }
    }

    fn compute_deltas(
        &mut self,
        kernels: &Kernels,
        parameters: &[f32],
        next_shards: &[Self],
        panel_count: usize,
        Workspace { packed, panels, matrix }: &mut Workspace,
    ) {
        let (next, term_stride, length) = (&next_shards[0].layout, self.units.len(), self.layout.output.len());
        matrix.clear();
        for row in parameters[next.layer.get_weight_range()].chunks_exact(next.layer.input_width) {
            matrix.extend_from_slice(&row[self.units.clone()]);
        }
        packed.pack_matrix(next, 0, matrix, term_stride, Direction::Backward);
        for (index, output) in self.deltas.reserve_slice(panel_count * length).chunks_exact_mut(length).enumerate() {
            let next_deltas = next_shards.iter().map(|shard| shard.get_deltas(index));
            let input = panels.concatenate_slices(next_deltas, next.layer.output_width * kernels.panel_width);
            let epilogue =
                select_derivative(&self.layout, &self.values.as_slice()[index * self.layout.derivative.end..]);
            packed.compute_product(
                kernels,
                next,
                0,
                Product { weights: matrix, row_stride: 1, term_stride, input, output, epilogue },
            );
        }
    }

    fn update_parameters(
        &mut self,
        kernels: &Kernels,
        (weights, biases): (&mut [f32], &mut [f32]),
        input: LayerInput,
        panel_count: usize,
        Workspace { packed, panels, matrix }: &mut Workspace,
    ) {
        let create_rows = |values, panel_stride| PanelRows {
            values,
            row_count: panel_stride / kernels.panel_width,
            panel_count,
            panel_stride,
        };
        let input_length = self.layout.input.len();
        let inputs = create_rows(input.gather_panels(0..panel_count, input_length, panels), input_length);
        let deltas = create_rows(self.deltas.as_slice(), self.layout.output.len());
        matrix.clear();
        matrix.resize(weights.len() + biases.len(), 0.0);
        let (weight_sums, bias_sums) = matrix.split_at_mut(weights.len());
        packed.add_weight_gradient(kernels, &self.layout, deltas, inputs, weight_sums);
        (kernels.add_row_sums)(deltas, bias_sums);
        self.weight_optimizer.apply_gradient(weights, weight_sums);
        self.bias_optimizer.apply_gradient(biases, bias_sums);
    }
}
