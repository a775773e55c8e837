//! One step of policy improvement: moves the action at each evaluation state, and fits the policy to the result.

use pessimist_nn::{Matrix, Mlp};

use super::MergeInput;
use super::ensemble::AggregateEstimate;
use crate::random::Generator;
use crate::statistics::{compute_mean, compute_median, compute_root_mean_square, compute_weighted_mean};
use crate::training::{TrainingOptions, clamp_columns, compute_action_error, compute_actions, scale_learning_rate};
use crate::{Error, EvaluationStates, GlobalModel, MergeMetrics, MergeState, k};

/// Returns the round's step size, in standard deviations of the logged actions. It falls over a run, and a short run
/// starts with longer steps.
pub fn compute_step_size(input: MergeInput, participation_rate: f32) -> f32 {
    let MergeInput { states, position, step_scale, contributions, .. } = input;
    let run_factor = (40.0 / position.round_count as f32).sqrt().clamp(1.0, 2.0);
    let staleness = compute_mean(contributions.iter().map(|contribution| contribution.staleness as f32));
    states.settings.step_size
        * run_factor
        * position.get_decay(k!(FINAL, 0.1)).powf(k!(DECAYP, 1.0))
        * step_scale
        * (2.0 * participation_rate).min(1.0)
        / (1.0 + staleness).powf(k!(STALEP, 0.5))
}

/// Returns the value nearest to 0 within `pessimism` standard errors of the gradient. A step along it maximizes the
/// lower confidence bound of the advantage.
pub fn compute_lower_bound(estimate: &AggregateEstimate, pessimism: f32) -> f32 {
    let gradient = estimate.gradient + k!(PUSH, 0.0) * estimate.standard_error * estimate.mean_z;
    if k!(ONESIDE, 0.0) > 0.0 && gradient * estimate.mean_z > 0.0 {
        return gradient;
    }
    gradient.signum() * (gradient.abs() - pessimism * estimate.standard_error).max(0.0)
}

/// Moves `policy` along the lower bound where the logs support it, and toward the logged actions elsewhere.
pub fn improve_policy(
    policy: &mut Mlp,
    states: &EvaluationStates,
    estimates: &[AggregateEstimate],
    step_size: f32,
    generator: &mut Generator,
) -> MergeMetrics {
    let action_ranges = states.parent.get_action_ranges();
    let action_count = action_ranges.len();
    let mut targets = states.actions.clone();
    let mut loss_weights = states.actions.clone();
    let previous_actions =
        compute_actions(states.merge_state.previous_policy.as_ref().unwrap_or(policy), &states.inputs, &action_ranges);
    let mut action_scales = Vec::new();
    for action in 0..action_count {
        let iterate_estimates = || estimates.iter().skip(action).step_by(action_count);
        let action_scale =
            compute_median(iterate_estimates().map(|estimate| estimate.standard_deviation)).max(k!(MINSC, 0.05));
        let typical_gradient =
            compute_weighted_mean(iterate_estimates().map(|estimate| (estimate.gradient.abs(), estimate.support)));
        // Gradients vary tenfold between states. This divisor shortens the step where they are uncertain or change fast.
        let get_damping = |estimate: &AggregateEstimate| {
            k!(DT, 0.2) * typical_gradient
                + k!(DS, 1.0) * estimate.spread
                + k!(DH, 1.0) * action_scale * estimate.negated_hessian
                + k!(DD, 0.0) * estimate.dispersion
                + k!(DG, 0.2) * estimate.gradient.abs()
                + 1e-20
        };
        let typical_damping = compute_median(iterate_estimates().map(get_damping));
        let mean_direction = compute_weighted_mean(
            iterate_estimates().map(|estimate| (estimate.gradient / get_damping(estimate), estimate.support)),
        );
        for (state, estimate) in iterate_estimates().enumerate() {
            let ascent = step_size * action_scale * compute_lower_bound(estimate, states.settings.pessimism)
                / get_damping(estimate);
            let ascent = ascent
                + k!(MOM, 0.0) * (states.actions[(state, action)] - previous_actions[(state, action)])
                + step_size * action_scale * (k!(MEAN, 0.0) * mean_direction).clamp(-1.0, 1.0);
            let regularization = (k!(PULL, 0.2) * step_size).min(1.0) * estimate.support_offset;
            targets[(state, action)] += estimate.support * ascent
                + (1.0 - estimate.support) * regularization
                + k!(ANCHOR, 0.0) * step_size * estimate.mean_z * estimate.standard_deviation;
            loss_weights[(state, action)] =
                (get_damping(estimate) / typical_damping).clamp(0.1, 10.0).powf(k!(FITW, 0.0) * estimate.support)
                    / action_scale.powi(2);
        }
        action_scales.push(action_scale);
    }
    clamp_columns(&mut targets, &action_ranges);

    // A fit also changes the policy between the states, so a short step gets a low learning rate.
    let learning_rate = scale_learning_rate(k!(PLR, 5e-3) * step_size.min(1.0).sqrt(), policy.get_architecture());
    TrainingOptions::new(states.settings.policy_step_count, learning_rate).train_network(
        policy,
        &states.inputs,
        &targets,
        generator,
        |state, output, gradient| {
            for (action, &range) in action_ranges.iter().enumerate() {
                gradient[action] = loss_weights[(state, action)]
                    * compute_action_error(output[action], targets[(state, action)], range);
            }
        },
    );
    let measure_distance = |actions: &Matrix| {
        let pairs = actions.as_slice().iter().zip(targets.as_slice()).zip(action_scales.iter().cycle());
        compute_root_mean_square(pairs.map(|((action, target), scale)| (action - target) / scale))
    };
    MergeMetrics {
        step_length: measure_distance(&states.actions),
        policy_loss: measure_distance(&compute_actions(policy, &states.inputs, &action_ranges)).powi(2),
        supported_fraction: compute_mean(estimates.iter().map(|estimate| estimate.support)),
    }
}

/// A policy file that serves every plant cannot tell a large plant from a high load. So where sizes differ, a second
/// network imitates the policy without the size-dependent observations.
pub fn fit_size_independent_policy(
    model: &mut GlobalModel,
    merge_state: &MergeState,
    parent_states: &EvaluationStates,
    generator: &mut Generator,
) -> Result<(), Error> {
    let previous_network = model.size_independent_network.take();
    let hidden = &model.header.size_scaling.observations;
    if !hidden.is_empty() {
        let EvaluationStates { mut inputs, actions, settings, .. } =
            EvaluationStates::new(model, merge_state, None, &parent_states.settings, parent_states.round)?;
        inputs.iterate_rows_mut().for_each(|row| hidden.iter().for_each(|&index| row[index] = 0.0));
        let mut network =
            previous_network.filter(|_| parent_states.parent.is_trained()).unwrap_or_else(|| model.network.clone());
        let learning_rate = scale_learning_rate(3e-3, network.get_architecture());
        TrainingOptions::new(settings.policy_step_count, learning_rate).fit_targets(
            &mut network,
            &inputs,
            &actions,
            generator,
        );
        model.size_independent_network = Some(network);
    }
    Ok(())
}
