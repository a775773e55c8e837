//! Reduces a site's model to the gain model that it uploads.

use pessimist_nn::{ActionSpace, Matrix};

use super::conditions::{Condition, SIGNS};
use super::estimate::estimate_action_gain;
use super::sample::Sample;
use crate::affine::CLUSTER_COUNT;
use crate::gain_model::GainModel;
use crate::statistics::invert_scale;

/// The distance beyond the logged offsets that a supervisor is expected to reach, as a fraction of the action's range.
const SUPERVISED_EXTENSION_FRACTION: f32 = 0.1;
/// The fraction of each action's range whose effect defines the cost that a site can control.
const CONTROLLABLE_FRACTION: f32 = 0.2;
/// The fraction of a constraint's median distance from its bound that offsets can use. The constraint fluctuates, so
/// violations begin there.
const USABLE_MARGIN_FRACTION: f32 = 0.4;
/// The t-statistic from which a gradient is clear. Adoption by the site's own evidence needs more.
const MIN_CLEAR_STATISTIC: f32 = 1.5;

/// Returns whether the action's gradient is clear, on average or in the typical condition.
fn has_clear_gradient(conditions: &[Condition], action: usize) -> bool {
    let mean = estimate_action_gain(conditions, &Matrix::from_fn(CLUSTER_COUNT, action + 1, |_, _| 1.0), action).0;
    let compute_square =
        |condition: &Condition| condition.weight * condition.actions[action].gradient.compute_statistic().powi(2);
    let typical_statistic = conditions.iter().map(compute_square).sum::<f32>().sqrt();
    mean.compute_statistic().abs().max(typical_statistic) >= MIN_CLEAR_STATISTIC
}

/// Leaves the profile at 0.
pub fn create_gain_model(sample: &Sample, conditions: &[Condition], space: &ActionSpace) -> GainModel {
    let measure_effect = |condition: &Condition| {
        let effects = (0..)
            .zip(&condition.actions)
            .map(|(index, local)| local.gradient.value.abs() * sample.get_action_range(index));
        condition.weight * effects.sum::<f32>()
    };
    // An offset in the reward, such as unavoidable fuel, must not widen the gate's 2%.
    let controllable_cost = CONTROLLABLE_FRACTION * conditions.iter().map(measure_effect).sum::<f32>();
    let inverse_cost = invert_scale(controllable_cost.min(sample.compute_reward_scale()));
    // Noise must not count as a reversed meter, since a site that measures its constraints can run at their limits.
    let is_unclear = sample.measures_constraints()
        && !(0..sample.log.action_count).any(|action| has_clear_gradient(conditions, action));
    let mut gain_model = GainModel::create_zeros(&sample.task);
    for Condition { cluster, weight, state, actions, margins } in conditions {
        gain_model.weights[(*cluster, 0)] = *weight;
        gain_model.states.get_row_mut(*cluster).copy_from_slice(state);
        for (action, local) in actions.iter().enumerate() {
            let cell = (*cluster, action);
            let responses = gain_model.responses.get_row_mut(cluster * actions.len() + action);
            responses.copy_from_slice(&local.responses[..state.len()]);
            gain_model.baselines[cell] = local.baseline;
            gain_model.gradients[cell] = inverse_cost * local.gradient.value;
            gain_model.curvatures[cell] = inverse_cost * local.curvature;
            let usages = gain_model.margin_usages.get_row_mut(cluster * actions.len() + action).iter_mut();
            for (usage, margin) in usages.zip(margins.iter().filter(|margin| margin.constraint_distance.is_finite())) {
                *usage = margin.sign
                    * local.responses[margin.sensor]
                    * invert_scale(USABLE_MARGIN_FRACTION * margin.constraint_distance);
            }
            let extension = SUPERVISED_EXTENSION_FRACTION * sample.get_action_range(action);
            for (side, sign) in SIGNS.into_iter().enumerate() {
                // The limit is rounded, because it may be a logged value.
                let (room, step) = (sign * ([&space.min, &space.max][side][action] - local.baseline), extension / 16.0);
                let reach = local.support[side] + f32::from(!sample.has_unmeasured_constraint()) * extension;
                gain_model.reachable_offsets[side][cell] = sign * reach.min(step * (room / step).ceil()).max(0.0);
                gain_model.logged_offsets[side][cell] = if is_unclear { 0.0 } else { sign * local.support[side] };
            }
        }
    }
    gain_model
}

/// Keeps each integrator at its logged level. It has no steady state, and at one, any feedback on its level would cancel
/// the policy's timing, so that a better policy would score lower.
pub fn hold_integrators(mut gain_model: GainModel, sample: &Sample) -> GainModel {
    for responses in gain_model.responses.iterate_rows_mut() {
        sample.integrators.iter().for_each(|&(observation, _)| responses[observation] = 0.0);
    }
    gain_model
}
