//! Critic targets: lambda-returns of the rollouts, and their derivatives by backpropagation through time
//! (value gradients: Fairbank and Alonso, 2012; Heess et al., 2015).
//!
//! The weather moves a return far more than an action does, so the action's effect is hard to regress from returns.
//! A derivative holds the weather fixed and measures that effect directly.

use pessimist_nn::{Matrix, Mlp, Precision, Tape};

use super::dynamics::compute_terminal_probability;
use super::rollout::{Simulator, Source, Step, take_columns};
use super::transitions::Columns;
use crate::statistics::compute_norm;

/// The weight of the rollout against the value network in each step of a return.
const VALUE_LAMBDA: f32 = 0.96;
/// The same for the derivatives, under [`Bootstrap::DifferentiatedValue`].
const DERIVATIVE_LAMBDA: f32 = 0.9;

/// One row per visited state.
pub struct Targets {
    pub states: Matrix,
    /// The return, then its derivatives with respect to the controlled observations and the memory.
    pub values: Matrix,
    /// The return's derivatives with respect to the actions.
    pub slopes: Matrix,
    pub noise: Matrix,
}

pub fn count_value_columns(columns: &Columns) -> usize {
    1 + columns.controlled.len() + columns.get_memory().len()
}

/// Where the derivative of the rest of a return comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bootstrap {
    /// The whole rollout, then the value network's own outputs for the derivatives.
    PredictedDerivative,
    /// About ten steps of the rollout, then the gradient of the value network's first output.
    DifferentiatedValue,
}

impl Bootstrap {
    /// Disturbances dominate a value, which makes its gradient inaccurate. Without them the gradient is the better
    /// choice, since it does not explode under unstable dynamics, and it alone feels the jump at a terminal state.
    pub fn from_simulator(simulator: &Simulator) -> Self {
        let is_smooth = !simulator.columns.disturbances.is_empty() && simulator.transitions.get_terminal_rate() == 0.0;
        if is_smooth { Self::PredictedDerivative } else { Self::DifferentiatedValue }
    }

    fn predict_values(self, value_network: &Mlp, states: &Matrix, columns: &Columns, tape: &mut Tape) -> Matrix {
        let mut values = value_network.run_forward(states, tape).clone();
        if self == Self::DifferentiatedValue {
            let selector =
                Matrix::from_fn(values.get_row_count(), values.get_column_count(), |_, column| f32::from(column == 0));
            let mut gradients = Matrix::default();
            value_network.run_backward(tape, &selector, None, Some(&mut gradients));
            for (value, gradient) in values.iterate_rows_mut().zip(gradients.iterate_rows()) {
                let sources = columns.controlled.iter().copied().chain(columns.get_memory());
                value[1..].iter_mut().zip(sources).for_each(|(derivative, column)| *derivative = gradient[column]);
            }
        }
        values
    }
}

/// `value_network` predicts [`Targets::values`], and ends each rollout. A rollout's state derivatives are clipped to
/// the norm `max_norm`, since they grow exponentially where the dynamics are unstable.
pub fn compute_targets(
    simulator: &Simulator,
    steps: &[Step],
    value_network: &Mlp,
    bootstrap: Bootstrap,
    max_norm: f32,
) -> Targets {
    let (columns, count) = (simulator.columns, steps[0].rewards.len());
    let create_matrix = |width| Matrix::create_zeros(steps.len() * count, width);
    let mut targets = Targets {
        states: create_matrix(columns.count_state_columns()),
        values: create_matrix(count_value_columns(columns)),
        slopes: create_matrix(columns.action_count),
        noise: create_matrix(columns.action_count),
    };
    let lambda = if bootstrap == Bootstrap::PredictedDerivative { 1.0 } else { DERIVATIVE_LAMBDA };
    let mut tape = Tape::new(Precision::Bf16);
    let mut later_values: Option<Matrix> = None;
    for (time, step) in steps.iter().enumerate().rev() {
        let mut next_values = bootstrap.predict_values(value_network, &step.next_states, columns, &mut tape);
        let later_rows = later_values.iter().flat_map(Matrix::iterate_rows);
        for ((next, later), &restarts) in next_values.iterate_rows_mut().zip(later_rows).zip(&step.restarts) {
            if !restarts {
                next[0] += VALUE_LAMBDA * (later[0] - next[0]);
                next[1..].iter_mut().zip(&later[1..]).for_each(|(next, later)| *next += lambda * (later - *next));
            }
        }
        let (mut values, slopes) = backpropagate_dynamics(simulator, step, next_values, &mut tape);
        backpropagate_actions(simulator, step, &slopes, &mut values, &mut tape);
        for row in values.iterate_rows_mut() {
            let norm = compute_norm(&row[1..]);
            if norm > max_norm {
                row[1..].iter_mut().for_each(|value| *value *= max_norm / norm);
            }
        }
        let states = take_columns(&step.inputs, columns.count_state_columns());
        for (target, source) in [
            (&mut targets.states, &states),
            (&mut targets.values, &values),
            (&mut targets.slopes, &slopes),
            (&mut targets.noise, &step.noise),
        ] {
            let source = source.as_slice();
            target.as_mut_slice()[time * source.len()..][..source.len()].copy_from_slice(source);
        }
        later_values = Some(values);
    }
    targets
}

/// Returns the values before `step`, at fixed actions, and the slopes.
fn backpropagate_dynamics(simulator: &Simulator, step: &Step, mut values: Matrix, tape: &mut Tape) -> (Matrix, Matrix) {
    let (columns, count) = (simulator.columns, step.rewards.len());
    let reward_column = columns.controlled.len();
    let predictions = simulator.network.run_forward(&step.inputs, tape);
    let barrier = simulator.get_barrier();
    let mut outcome_gradient = Matrix::create_zeros(count, reward_column + 1);
    let mut network_gradient = Matrix::create_zeros(count, reward_column + 2);
    for (index, value) in values.iterate_rows_mut().enumerate() {
        let terminal_probability = compute_terminal_probability(predictions[(index, reward_column + 1)]);
        let retention = simulator.discount * (1.0 - terminal_probability);
        value.iter_mut().for_each(|value| *value *= retention);
        for (derivative, &observation) in value[1..].iter_mut().zip(&columns.controlled) {
            *derivative -= barrier * simulator.compute_excess(observation, step.next_states[(index, observation)]);
        }
        let (outcome, network) = (outcome_gradient.get_row_mut(index), network_gradient.get_row_mut(index));
        outcome[..reward_column].copy_from_slice(&value[1..=reward_column]);
        outcome[reward_column] = 1.0;
        for ((network, outcome), deviation) in network.iter_mut().zip(&*outcome).zip(&simulator.residuals.deviations) {
            *network = outcome * deviation;
        }

        network[reward_column + 1] = -terminal_probability * value[0];
        value[0] += step.rewards[index];
    }
    let (mut input_gradient, mut linear_gradient) = (Matrix::default(), Matrix::default());
    simulator.network.run_backward(tape, &network_gradient, None, Some(&mut input_gradient));
    simulator.linear.run_forward(&step.inputs, tape);
    simulator.linear.run_backward(tape, &outcome_gradient, None, Some(&mut linear_gradient));
    input_gradient.as_mut_slice().iter_mut().zip(linear_gradient.as_slice()).for_each(|(sum, term)| *sum += term);

    let mut slopes = Matrix::create_zeros(count, columns.action_count);
    for ((value, slope), gradient) in
        values.iterate_rows_mut().zip(slopes.iterate_rows_mut()).zip(input_gradient.iterate_rows_mut())
    {
        let (controlled, memory) = value[1..].split_at_mut(reward_column);
        for ((value, column), &(source, rate)) in memory.iter_mut().zip(columns.get_memory()).zip(&columns.memory) {
            gradient[source] += rate * *value;
            *value = (1.0 - rate) * *value + gradient[column];
        }
        controlled.iter_mut().zip(&columns.controlled).for_each(|(value, &column)| *value += gradient[column]);
        slope.copy_from_slice(&gradient[columns.get_actions()]);
    }
    (values, slopes)
}

/// Adds to `values` the effect that the state has through the actions: by the policy, the support limit or a saturation.
fn backpropagate_actions(simulator: &Simulator, step: &Step, slopes: &Matrix, values: &mut Matrix, tape: &mut Tape) {
    let columns = simulator.columns;
    let observations = take_columns(&step.inputs, columns.observation_count);
    let get_gradient = |source: Source, width| {
        Matrix::from_fn(slopes.get_row_count(), width, |row, action| {
            let is_source =
                action < columns.action_count && step.sources[row * columns.action_count + action] == source;
            if is_source { slopes[(row, action)] } else { 0.0 }
        })
    };
    let (mut gradients, mut behavior_gradients) = (Matrix::default(), Matrix::default());
    simulator.policy.run_forward(&observations, tape);
    simulator.policy.run_backward(
        tape,
        &get_gradient(Source::Policy, columns.action_count),
        None,
        Some(&mut gradients),
    );
    if step.sources.contains(&Source::Behavior) {
        let gradient = get_gradient(Source::Behavior, 2 * columns.action_count);
        simulator.behavior.run_forward(&observations, tape);
        simulator.behavior.run_backward(tape, &gradient, None, Some(&mut behavior_gradients));
        gradients.as_mut_slice().iter_mut().zip(behavior_gradients.as_slice()).for_each(|(sum, term)| *sum += term);
    }

    for (index, &source) in step.sources.iter().enumerate() {
        let Source::Saturation(saturation) = source else { continue };
        let saturation = &simulator.saturations[saturation];
        let at @ (row, action) = (index / columns.action_count, saturation.action);
        // A saturation binds only while the slope points into it. Otherwise the improved policy will leave it, and the
        // exact derivative would hide that an empty tank is worth filling until the policy has learned to keep it full.
        let is_binding =
            slopes[at] * (step.commands[at] - step.inputs[(row, columns.get_actions().start + action)]) > 0.0;
        if is_binding {
            gradients[(row, saturation.observation)] += slopes[at] * saturation.get_limit_slope();
        }
    }
    for (value, gradient) in values.iterate_rows_mut().zip(gradients.iterate_rows()) {
        value[1..].iter_mut().zip(&columns.controlled).for_each(|(value, &column)| *value += gradient[column]);
    }
}
