//! The offsets that a policy file may apply by itself.

use pessimist_nn::Matrix;

use super::conditions::Condition;
use super::sample::Sample;
use crate::affine::CLUSTER_COUNT;
use crate::statistics::invert_scale;

/// The t-statistics of the gradient at which its side of the trust region starts to open, and is fully open.
const OPENING_STATISTICS: [f32; 2] = [0.5, 1.5];
/// The fraction of a margin that the region may use.
const MARGIN_FRACTION: f32 = 0.7;

/// Matrices are `[clusters, actions]` unless stated.
pub struct TrustRegion {
    /// The lowest and the highest offset. They include 0.
    pub bounds: [Matrix; 2],
    /// In reward units per step.
    pub gradients: Matrix,
    /// For each action, the region's cross-validated gain as a fraction of what `gradients` predict.
    pub held_out_fractions: Vec<f32>,
    /// `[2 * clusters, observations]`: the largest decrease and increase that offsets within the region cause.
    pub sensor_changes: Matrix,
}

impl TrustRegion {
    /// Allows offsets on the side to which the gradient points.
    pub fn new(sample: &Sample, conditions: &[Condition]) -> Self {
        let (observation_count, action_count) = (sample.log.observation_count, sample.log.action_count);
        let zeros = Matrix::create_zeros(CLUSTER_COUNT, action_count);
        let (mut bounds, mut gradients) = ([zeros.clone(), zeros.clone()], zeros);
        let mut sensor_changes = Matrix::create_zeros(2 * CLUSTER_COUNT, observation_count);
        let mut gains = vec![[0.0; 2]; action_count];
        for condition in conditions {
            let select_offset = |action: usize, gradient: f32, error: f32| {
                let (local, [closed, open]) = (&condition.actions[action], OPENING_STATISTICS);
                let opening = ((gradient.abs() * invert_scale(error) - closed) / (open - closed)).clamp(0.0, 1.0);
                (opening * local.support[usize::from(gradient > 0.0)]).copysign(gradient)
            };
            let mut offsets = Vec::new();
            for (action, local) in condition.actions.iter().enumerate() {
                let (cell, error) = ((condition.cluster, action), local.gradient.compute_error());
                gradients[cell] = local.gradient.value;
                offsets.push(select_offset(action, gradients[cell], error));
                let held_out_gain = local.gradient.cross_validate_gain(|value| select_offset(action, value, error));
                gains[action][0] += condition.weight * held_out_gain;
                gains[action][1] += condition.weight * offsets[action] * gradients[cell];
            }
            fit_to_margins(condition, &mut offsets);
            for (action, (offset, local)) in offsets.into_iter().zip(&condition.actions).enumerate() {
                bounds[usize::from(offset > 0.0)][(condition.cluster, action)] = offset;
                for (sensor, response) in local.responses[..observation_count].iter().enumerate() {
                    let change = response * offset;
                    sensor_changes[(2 * condition.cluster + usize::from(change > 0.0), sensor)] += change;
                }
            }
        }
        let held_out_fractions = gains.iter().map(|[held_out, fitted]| (held_out * invert_scale(*fitted)).min(1.0));
        Self { bounds, gradients, held_out_fractions: held_out_fractions.collect(), sensor_changes }
    }
}

/// Shrinks the offsets that move a sensor towards a bound, until their predicted changes fit into its margin.
fn fit_to_margins(condition: &Condition, offsets: &mut [f32]) {
    for margin in &condition.margins {
        let pairs = condition.actions.iter().zip(&*offsets);
        let changes: Vec<f32> =
            pairs.map(|(local, offset)| (margin.sign * local.responses[margin.sensor] * offset).max(0.0)).collect();
        let factor = (MARGIN_FRACTION * margin.distance / changes.iter().sum::<f32>()).min(1.0);
        offsets.iter_mut().zip(changes).filter(|(_, change)| *change > 0.0).for_each(|(offset, _)| *offset *= factor);
    }
}
