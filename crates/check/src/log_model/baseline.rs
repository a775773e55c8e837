//! The part of the reward that the disturbances explain, which no policy changes.

use pessimist_nn::Matrix;

use super::training::train_network;
use super::transitions::{Distribution, Transitions};

const STEP_COUNT: usize = 3_000;

/// Each vector has a value for each transition, in the reward's unit.
pub(super) struct Baseline {
    /// The mean logged reward under the transition's disturbances.
    pub means: Vec<f32>,
    /// The mean absolute deviation from it under those disturbances.
    pub deviations: Vec<f32>,
    /// The logged reward less `means`.
    pub residuals: Vec<f32>,
    pub residual_distribution: Distribution,
}

impl Baseline {
    pub fn from_transitions(transitions: &Transitions) -> Self {
        let Transitions { inputs, rewards, disturbance_columns: columns, .. } = transitions;
        let reward = Distribution::from_values(rewards.iter().copied());
        let disturbances = Matrix::from_fn(rewards.len(), columns.len(), |row, index| inputs[(row, columns[index])]);
        let network = train_network(&disturbances, &[64, 64, 2], STEP_COUNT, 0, |row, output, gradient| {
            let error = output[0] - reward.normalize_value(rewards[row]);
            gradient.copy_from_slice(&[error, output[1] - error.abs()]);
        });
        let (means, deviations): (Vec<f32>, _) = (network.predict_rows(&disturbances).iterate_rows())
            .map(|output| (reward.denormalize_value(output[0]), reward.deviation * output[1].max(0.0)))
            .unzip();
        let residuals: Vec<f32> = rewards.iter().zip(&means).map(|(reward, mean)| reward - mean).collect();
        let residual_distribution = Distribution::from_values(residuals.iter().copied());
        Self { means, deviations, residuals, residual_distribution }
    }
}
