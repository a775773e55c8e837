//! One step of policy improvement: moves the action at each evaluation state, and fits the policy to the result.

use pessimist_nn::{Matrix, Mlp};
use pessimist_task::Role;

use super::MergeInput;
use super::aggregation::AggregateEstimate;
use super::ensemble::Ensemble;
use super::regularization::add_input_noise;
use crate::MergeMetrics;
use crate::random::Generator;
use crate::schedule::FINAL_STEP_FACTOR;
use crate::statistics::{compute_mean, compute_median, compute_root_mean_square, compute_weighted_mean};
use crate::training::{clamp_columns, compute_actions, fit_policy};

/// The fraction of a step's own gradient and of the typical gradient that its damping includes. It bounds the step's
/// length.
pub const GRADIENT_DAMPING: f32 = 0.2;
/// The least unit of a policy step, as a fraction of the action's standard deviation in the fleet.
pub const MIN_ACTION_SCALE: f32 = 0.05;
/// The distance that is tolerated beyond `SUPPORT_RADIUS`, in the action's typical standard deviation.
const SUPPORT_TOLERANCE: f32 = 2.0;
/// The least weight of a step toward the logged actions, whatever the support.
pub const MIN_RETURN_WEIGHT: f32 = 0.5;
/// The divisor of `Settings::policy_step_count` in an update, which starts from the last policy.
const UPDATE_STEP_DIVISOR: usize = 4;
/// The number of copies of each evaluation state in the policy's fit, each with its own input noise.
const NOISY_COPY_COUNT: usize = 2;

/// Returns the round's step size, in standard deviations of the logged actions. It falls over a run.
pub fn compute_step_size(ensemble: &Ensemble, participation_rate: f32) -> f32 {
    let MergeInput { states, position, step_scale, .. } = ensemble.input;
    let staleness = compute_mean(ensemble.members.iter().map(|member| member.contribution.staleness as f32));
    states.settings.step_size * position.get_decay(FINAL_STEP_FACTOR) * step_scale * (2.0 * participation_rate).min(1.0)
        / (1.0 + staleness).sqrt()
}

/// Returns the action gradient of a lower confidence bound on the return. The return's error grows with the square of the
/// distance from the logged actions, so the policy leaves them by one standard deviation for every `pessimism` standard
/// errors in the gradient.
fn compute_lower_bound_gradient(estimate: &AggregateEstimate, pessimism: f32) -> f32 {
    estimate.gradient + pessimism * estimate.standard_error * estimate.behavior_offset
}

/// Returns the change of one action: a damped Newton step on the lower bound where the logs support the action, and a
/// return to the logged actions elsewhere.
fn compute_action_change(estimate: &AggregateEstimate, scales: ActionScales, step_size: f32, pessimism: f32) -> f32 {
    // Gradients vary tenfold between states. This shortens the step where they differ between sites or change fast.
    let damping = GRADIENT_DAMPING * (scales.gradient + estimate.gradient.abs())
        + estimate.spread
        + scales.action * estimate.negated_hessian;
    let ascent = step_size * scales.action * compute_lower_bound_gradient(estimate, pessimism)
        / (damping + pessimism * estimate.standard_error + 1e-20);
    // A policy that is supported at most states may generalize to the others. One that is not must return.
    let tolerance = SUPPORT_TOLERANCE * estimate.state_support * scales.support.powi(2) * scales.action;
    let regularization =
        step_size.min(1.0) * (estimate.support_offset - estimate.support_offset.clamp(-tolerance, tolerance));
    let min_weight = if ascent * estimate.behavior_offset > 0.0 { MIN_RETURN_WEIGHT } else { 0.0 };
    estimate.support.max(min_weight) * ascent + (1.0 - estimate.support) * regularization
}

/// Limits a `change` of an action to a range. An action outside it returns by at least `step_scale` of its distance, so
/// that refusals shorten that step too.
fn limit_change(change: f32, [min, max]: [f32; 2], step_scale: f32) -> f32 {
    change.clamp(min.min(step_scale * min), max.max(step_scale * max))
}

/// The typical standard deviation of one logged action, the typical magnitude of its gradient, and its mean support.
#[derive(Clone, Copy)]
struct ActionScales {
    action: f32,
    gradient: f32,
    support: f32,
}

impl ActionScales {
    fn from_estimates<'a>(estimates: impl Iterator<Item = &'a AggregateEstimate> + Clone) -> Self {
        Self {
            action: compute_median(estimates.clone().map(|estimate| estimate.standard_deviation)).max(MIN_ACTION_SCALE),
            support: compute_mean(estimates.clone().map(|estimate| estimate.support)),
            gradient: compute_weighted_mean(estimates.map(|estimate| (estimate.gradient.abs(), estimate.support))),
        }
    }
}

/// Moves `policy` along the lower bound where the logs support it, and toward the logged actions elsewhere.
/// `conflicting_actions` are restricted to the operators' range.
pub fn improve_policy(
    policy: &mut Mlp,
    ensemble: &Ensemble,
    estimates: &[AggregateEstimate],
    conflicting_actions: &[usize],
    step_size: f32,
    generator: &mut Generator,
) -> MergeMetrics {
    let states = ensemble.input.states;
    let action_ranges = states.parent.get_action_ranges();
    let action_count = action_ranges.len();
    let scales: Vec<_> = (0..action_count)
        .map(|action| ActionScales::from_estimates(estimates.iter().skip(action).step_by(action_count)))
        .collect();
    let mut targets = states.actions.clone();
    for ((target, estimate), action) in targets.as_mut_slice().iter_mut().zip(estimates).zip((0..action_count).cycle())
    {
        let change = compute_action_change(estimate, scales[action], step_size, states.settings.pessimism);
        let range = match conflicting_actions.contains(&action) {
            true => estimate.extrapolation.get_permitted_range(),
            false => estimate.shared_range,
        };
        *target += limit_change(change, range, ensemble.input.step_scale);
    }
    clamp_columns(&mut targets, &action_ranges);

    let action_scales: Vec<f32> = scales.iter().map(|scales| scales.action).collect();
    let budget = (states.settings.policy_step_count.div_ceil(UPDATE_STEP_DIVISOR), step_size);
    // Nothing clamps a relative network's output at a site, so it must not pass a limit that is its target.
    let output_ranges =
        if states.parent.is_relative() { vec![[f32::MIN, f32::MAX]; action_count] } else { action_ranges.clone() };
    // A relative network reads no sensor that follows a setpoint.
    let roles = states.parent.get_roles().filter(|_| !states.parent.is_relative()).unwrap_or_default();
    let sensors: Vec<usize> = (0..roles.len()).filter(|&column| roles[column] == Role::Controlled).collect();
    let inputs = add_input_noise(&ensemble.policy_inputs, &sensors, NOISY_COPY_COUNT, step_size, generator);
    let copies = Matrix::from_vec(inputs.get_row_count(), action_count, targets.as_slice().repeat(NOISY_COPY_COUNT));
    fit_policy(policy, &inputs, &copies, &output_ranges, &action_scales, budget, generator);
    let measure_distance = |actions: &Matrix| {
        let pairs = actions.as_slice().iter().zip(targets.as_slice()).zip(scales.iter().cycle());
        compute_root_mean_square(pairs.map(|((action, target), scales)| (action - target) / scales.action))
    };
    MergeMetrics {
        step_length: measure_distance(&states.actions),
        policy_loss: measure_distance(&compute_actions(policy, &states.inputs, &action_ranges)).powi(2),
        supported_fraction: compute_mean(estimates.iter().map(|estimate| estimate.support)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lower_bound_peaks_farther_from_the_logged_actions_as_the_error_falls() {
        let estimate =
            AggregateEstimate { gradient: 1.0, standard_error: 0.5, behavior_offset: -2.0, ..Default::default() };
        assert_eq!(compute_lower_bound_gradient(&estimate, 1.0), 0.0);
        assert_eq!(compute_lower_bound_gradient(&AggregateEstimate { standard_error: 0.25, ..estimate }, 1.0), 0.5);
    }

    #[test]
    fn a_supported_action_takes_a_bounded_step_and_an_unsupported_one_returns() {
        let compute_change = |support| {
            let estimate = AggregateEstimate {
                gradient: 1e9,
                support,
                state_support: 1.0,
                support_offset: -SUPPORT_TOLERANCE - 2.0,
                ..Default::default()
            };
            compute_action_change(&estimate, ActionScales { action: 1.0, gradient: 1.0, support: 1.0 }, 0.5, 1.0)
        };
        assert!((compute_change(1.0) - 0.5 / GRADIENT_DAMPING).abs() < 1e-5);
        assert_eq!(compute_change(0.0), -1.0);
    }

    #[test]
    fn step_scale_shortens_only_the_return_into_the_range() {
        let limit_change = |range, change| [1.0, 0.25].map(|scale| limit_change(change, range, scale));
        assert_eq!(limit_change([4.0, 8.0], -1.0), [4.0, 1.0]);
        assert_eq!(limit_change([-8.0, -4.0], 1.0), [-4.0, -1.0]);
        assert_eq!([-9.0, 1.0].map(|change| limit_change([-2.0, 2.0], change)), [[-2.0; 2], [1.0; 2]]);
    }
}
