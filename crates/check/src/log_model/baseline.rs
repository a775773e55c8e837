//! The part of the logged reward that the disturbances explain, and that no policy can change.

use pessimist_nn::{Matrix, Tape};
use pessimist_task::Log;

use super::encoding::Encoding;
use super::training::{Transition, train_network};

/// The share of logged rewards above the attainable reward for their disturbances.
const TAIL_SHARE: f32 = 0.05;
const STEP_COUNT: usize = 3_000;
const MAX_SAMPLE_COUNT: usize = 20_000;

/// Both fields are per step, and do not change when an unavoidable cost is added to the reward's variation.
#[derive(Debug)]
pub(super) struct Baseline {
    /// The mean of a high quantile of the reward, given the disturbances.
    pub attainable_reward: f32,
    /// The reward's standard deviation, given the disturbances.
    pub residual_deviation: f32,
}

impl Baseline {
    pub fn fit(log: &Log, encoding: &Encoding) -> Self {
        let write_input = |step: &Transition, input: &mut [f32]| encoding.write_disturbances(step.state, input);
        let write_gradient = |step: &Transition, output: &[f32], gradient: &mut [f32]| {
            let reward = encoding.reward.normalize(step.reward);
            // The gradients of the squared loss and of the pinball loss.
            gradient.copy_from_slice(&[output[0] - reward, TAIL_SHARE - f32::from(reward > output[1])]);
        };
        let widths = [log.observation_count, 32, 32, 2];
        let network = train_network(log, &widths, STEP_COUNT, 0, write_input, write_gradient);

        let rows = log.segments.iter().flat_map(|segment| segment.get_transition_rows());
        let rows: Vec<_> = rows.step_by(log.count_transitions().div_ceil(MAX_SAMPLE_COUNT)).collect();
        let mut inputs = Matrix::zeros(rows.len(), log.observation_count);
        for (&row, input) in rows.iter().zip(inputs.rows_mut()) {
            encoding.write_disturbances(log.get_observation(row), input);
        }
        let (mut squared_residual_sum, mut quantile_sum) = (0.0, 0.0);
        for (&row, output) in rows.iter().zip(network.predict(&inputs, &mut Tape::default()).rows()) {
            squared_residual_sum += (log.rewards[row] - encoding.reward.denormalize(output[0])).powi(2);
            quantile_sum += output[1];
        }
        Self {
            attainable_reward: encoding.reward.denormalize(quantile_sum / rows.len() as f32),
            residual_deviation: (squared_residual_sum / rows.len() as f32).sqrt(),
        }
    }
}
