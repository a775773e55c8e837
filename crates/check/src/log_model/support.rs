//! How far a step lies outside the log.
//!
//! Quantile regression gives the range of each logged action given the state, and the range of each controlled
//! observation given the disturbances. The second catches a policy that drifts away by small, familiar actions.

use pessimist_nn::{Matrix, Mlp, Tape};
use pessimist_task::Log;

use super::encoding::Encoding;
use super::knob;
use super::training::{Transition, train_network};

/// A range for each of some columns of the dynamics input, given some others.
pub(super) struct ConditionalRanges {
    given_columns: Vec<usize>,
    bounded_columns: Vec<usize>,
    network: Mlp, cap: f32,
}

impl ConditionalRanges {
    pub fn train(log: &Log, encoding: &Encoding, given_columns: Vec<usize>, bounded_columns: Vec<usize>) -> Self {
        let tail_share = knob("TAIL", 0.02) as f32;
        let encode = |transition: &Transition| {
            let mut values = vec![0.0; encoding.count_inputs()];
            encoding.write_input(transition.state, transition.action, transition.state, &mut values);
            values
        };
        let write_input = |transition: &Transition, input: &mut [f32]| select_columns(&encode(transition), &given_columns, input);
        let write_gradient = |transition: &Transition, output: &[f32], gradient: &mut [f32]| {
            let values = encode(transition);
            for (index, &column) in bounded_columns.iter().enumerate() {
                // The gradient of the pinball loss.
                gradient[2 * index] = f32::from(values[column] < output[2 * index]) - tail_share;
                gradient[2 * index + 1] = tail_share - f32::from(values[column] > output[2 * index + 1]);
            }
        };
        let widths = [vec![given_columns.len().max(1)], vec![64; knob("SD", 2.0) as usize], vec![2 * bounded_columns.len().max(1)]].concat();
        let network = train_network(log, &widths, knob("SSTEPS", 5000.0) as usize, 0, write_input, write_gradient);
        Self { given_columns, bounded_columns, network, cap: knob("CAP", 1e9) as f32 }
    }

    /// Adds to each row's entry of `distances` how far it is outside the ranges, in standard deviations of the log.
    pub fn add_distances(&self, inputs: &Matrix, tape: &mut Tape, distances: &mut [f32]) {
        let mut given = Matrix::zeros(inputs.row_count(), self.given_columns.len().max(1));
        given.rows_mut().zip(inputs.rows()).for_each(|(given, input)| select_columns(input, &self.given_columns, given));
        let ranges = self.network.predict(&given, tape);
        for ((distance, input), ranges) in distances.iter_mut().zip(inputs.rows()).zip(ranges.rows()) {
            for (&column, [low, high]) in self.bounded_columns.iter().zip(ranges.as_chunks().0) {
                *distance += (low - input[column]).max(input[column] - high).clamp(0.0, self.cap);
            }
        }
    }
}

fn select_columns(values: &[f32], columns: &[usize], selected: &mut [f32]) {
    selected.iter_mut().zip(columns).for_each(|(slot, &column)| *slot = values[column]);
}
