//! Critic targets: lambda-returns of the rollouts, and their derivatives by backpropagation through time
//! (value gradients: Fairbank and Alonso, 2012; Heess et al., 2015).
//!
//! The weather moves a return far more than an action does, so the action's effect is hard to regress from returns.
//! A derivative holds the weather fixed and measures that effect directly.

use pessimist_nn::{Matrix, Mlp, Precision, Tape};

use super::dynamics::compute_terminal_probability;
use super::rollout::{Environment, RolloutStep, Source};
use super::transitions::Columns;
use crate::training::take_columns;

use crate::statistics::compute_norm;

/// The lambda of the value targets: in each step, the weight of the rollout's return against the value network.
const VALUE_LAMBDA: f32 = 0.97;
/// The least lambda of the derivative with respect to a storage level. A value network would need many rounds to
/// propagate that derivative over hours.
const STORAGE_LAMBDA: f32 = 0.99;

/// One row per visited state.
pub struct Targets {
    pub states: Matrix,
    /// See [`RolloutStep::log_rows`].
    pub log_rows: Vec<usize>,
    /// The return, then its derivatives with respect to the controlled observations and the moving averages.
    pub values: Matrix,
    /// The return's derivatives with respect to the actions.
    pub action_gradients: Matrix,
    /// See [`RolloutStep::noise`].
    pub noise: Matrix,
}

pub fn count_value_columns(columns: &Columns) -> usize {
    1 + columns.controlled.len() + columns.averages.len()
}

/// Where the derivative of the rest of a return comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bootstrap {
    /// The value network's own outputs for the derivatives.
    PredictedDerivative,
    /// The gradient of the value network's first output.
    DifferentiatedValue,
}

impl Bootstrap {
    /// Disturbances dominate a value, which makes its gradient inaccurate. Without them the gradient is the better
    /// choice, since it does not explode under unstable dynamics, and it alone includes the jump at a terminal state.
    pub fn from_environment(environment: &Environment) -> Self {
        let is_smooth = !environment.get_columns().disturbances.is_empty() && !environment.dataset.has_terminals;
        if is_smooth { Self::PredictedDerivative } else { Self::DifferentiatedValue }
    }

    fn predict_values(self, value_network: &Mlp, states: &Matrix, columns: &Columns, tape: &mut Tape) -> Matrix {
        if self == Self::PredictedDerivative {
            return value_network.predict_output(states, tape).clone();
        }
        let mut values = value_network.run_forward(states, tape).clone();
        let selector =
            Matrix::from_fn(values.get_row_count(), values.get_column_count(), |_, column| f32::from(column == 0));
        let mut gradients = Matrix::default();
        value_network.run_backward(tape, &selector, None, Some(&mut gradients));
        for (value, gradient) in values.iterate_rows_mut().zip(gradients.iterate_rows()) {
            let sources = columns.controlled.iter().copied().chain(columns.get_averages());
            value[1..].iter_mut().zip(sources).for_each(|(derivative, column)| *derivative = gradient[column]);
        }
        values
    }
}

/// `value_network` predicts [`Targets::values`], and ends each rollout. A rollout's state derivatives are clipped to
/// the norm `max_norm`, since they grow exponentially where the dynamics are unstable.
pub fn compute_targets(
    environment: &Environment,
    steps: &[RolloutStep],
    value_network: &Mlp,
    bootstrap: Bootstrap,
    max_norm: f32,
) -> Targets {
    let columns = environment.get_columns();
    let create_matrix = |column_count| Matrix::create_zeros(steps.len() * steps[0].rewards.len(), column_count);
    let mut targets = Targets {
        states: create_matrix(columns.count_state_columns()),
        log_rows: steps.iter().flat_map(|step| &step.log_rows).copied().collect(),
        values: create_matrix(count_value_columns(columns)),
        action_gradients: create_matrix(columns.action_count),
        noise: create_matrix(columns.action_count),
    };
    let mut tape = Tape::new(Precision::Bf16);
    let lambdas = list_derivative_lambdas(environment);
    let mut later_values = Matrix::default();
    for (time, step) in steps.iter().enumerate().rev() {
        let mut values = bootstrap.predict_values(value_network, &step.next_states, columns, &mut tape);
        for ((next, later), _) in values
            .iterate_rows_mut()
            .zip(later_values.iterate_rows())
            .zip(&step.dones)
            .filter(|(_, is_done)| !**is_done)
        {
            next[0] += VALUE_LAMBDA * (later[0] - next[0]);
            next[1..]
                .iter_mut()
                .zip(&later[1..])
                .zip(&lambdas)
                .for_each(|((next, later), lambda)| *next += lambda * (later - *next));
        }
        let action_gradients = backpropagate_dynamics(environment, step, &mut values, &mut tape);
        backpropagate_actions(environment, step, &action_gradients, &mut values, &mut tape);
        values.iterate_rows_mut().for_each(|row| clip_norm(&mut row[1..], max_norm));
        for (target, source) in [
            (&mut targets.states, &take_columns(&step.inputs, 0..columns.count_state_columns())),
            (&mut targets.values, &values),
            (&mut targets.action_gradients, &action_gradients),
            (&mut targets.noise, &step.noise),
        ] {
            let source = source.as_slice();
            target.as_mut_slice()[time * source.len()..][..source.len()].copy_from_slice(source);
        }
        later_values = values;
    }
    targets
}

/// Returns a lambda for each state derivative in [`Targets::values`].
fn list_derivative_lambdas(environment: &Environment) -> Vec<f32> {
    let columns = environment.get_columns();
    let mut lambdas = vec![environment.derivative_lambda; count_value_columns(columns) - 1];
    for (lambda, &observation) in lambdas.iter_mut().zip(&columns.controlled) {
        if environment.policy.is_some()
            && environment.saturations.iter().any(|storage| storage.is_integrator(observation))
        {
            *lambda = lambda.max(STORAGE_LAMBDA);
        }
    }
    lambdas
}

fn clip_norm(values: &mut [f32], max_norm: f32) {
    let norm = compute_norm(values);
    if norm > max_norm {
        values.iter_mut().for_each(|value| *value *= max_norm / norm);
    }
}

fn add_matrix(sum: &mut Matrix, term: &Matrix) {
    sum.as_mut_slice().iter_mut().zip(term.as_slice()).for_each(|(sum, term)| *sum += term);
}

/// Returns the product of `output_gradient` and the Jacobian of `network` at `inputs`.
fn compute_input_gradient(network: &Mlp, inputs: &Matrix, output_gradient: &Matrix, tape: &mut Tape) -> Matrix {
    let mut input_gradient = Matrix::default();
    network.run_forward(inputs, tape);
    network.run_backward(tape, output_gradient, None, Some(&mut input_gradient));
    input_gradient
}

/// Turns `values` after `step` into those before it, at fixed actions. Returns the action gradients.
fn backpropagate_dynamics(
    environment: &Environment,
    step: &RolloutStep,
    values: &mut Matrix,
    tape: &mut Tape,
) -> Matrix {
    let columns = environment.get_columns();
    let (row_count, reward_column) = (step.rewards.len(), columns.get_reward());
    let discount = environment.settings.compute_effective_discount(environment.task_discount);
    let predictions = environment.dynamics.residual.run_forward(&step.network_inputs, tape);
    let mut outcome_gradient = Matrix::create_zeros(row_count, reward_column + 1);
    let mut residual_gradient = Matrix::create_zeros(row_count, reward_column + 2);
    for (index, value) in values.iterate_rows_mut().enumerate() {
        let terminal_probability = compute_terminal_probability(predictions[(index, reward_column + 1)]);
        value.iter_mut().for_each(|value| *value *= discount * (1.0 - terminal_probability));
        let (outcome, residual) = (outcome_gradient.get_row_mut(index), residual_gradient.get_row_mut(index));
        outcome
            .iter_mut()
            .zip(step.penalty_gradients.get_row(index))
            .for_each(|(outcome, penalty)| *outcome = -penalty);
        for (outcome, derivative) in outcome.iter_mut().zip(&mut value[1..=columns.controlled.len()]) {
            *derivative += *outcome;
            *outcome = *derivative;
        }
        outcome[reward_column] = 1.0;
        for ((residual, outcome), scale) in residual.iter_mut().zip(&*outcome).zip(&environment.dataset.residual_scales)
        {
            *residual = outcome * scale;
        }
        residual[reward_column + 1] = -terminal_probability * value[0];
        value[0] += step.rewards[index];
    }
    let mut input_gradient = Matrix::default();
    environment.dynamics.residual.run_backward(tape, &residual_gradient, None, Some(&mut input_gradient));
    add_matrix(
        &mut input_gradient,
        &compute_input_gradient(environment.dynamics.linear, &step.inputs, &outcome_gradient, tape),
    );

    for (value, gradient) in values.iterate_rows_mut().zip(input_gradient.iterate_rows_mut()) {
        let (controlled, averages) = value[1..].split_at_mut(columns.controlled.len());
        for ((value, column), &(source, rate)) in averages.iter().zip(columns.get_averages()).zip(&columns.averages) {
            gradient[source] += rate * value;
            gradient[column] += (1.0 - rate) * value;
        }
        averages.copy_from_slice(&gradient[columns.get_averages()]);
        controlled.iter_mut().zip(&columns.controlled).for_each(|(value, &column)| *value += gradient[column]);
    }
    Matrix::from_fn(row_count, columns.action_count, |row, action| {
        input_gradient[(row, columns.get_actions().start + action)]
    })
}

/// Adds to `values` the effect that the state has through the actions: by the policy, the support limit or a saturation.
fn backpropagate_actions(
    environment: &Environment,
    step: &RolloutStep,
    action_gradients: &Matrix,
    values: &mut Matrix,
    tape: &mut Tape,
) {
    let columns = environment.get_columns();
    let observations = take_columns(&step.inputs, 0..columns.observation_count);
    let mut gradients = Matrix::create_zeros(step.rewards.len(), columns.observation_count);
    for (source, network) in [(Source::Policy, environment.policy), (Source::Behavior, Some(environment.behavior))] {
        let Some(network) = network.filter(|_| step.sources.contains(&source)) else { continue };
        let output_gradient =
            Matrix::from_fn(step.rewards.len(), network.get_architecture().output_width, |row, action| {
                let is_source =
                    action < columns.action_count && step.sources[row * columns.action_count + action] == source;
                if is_source { action_gradients[(row, action)] } else { 0.0 }
            });
        add_matrix(&mut gradients, &compute_input_gradient(network, &observations, &output_gradient, tape));
    }
    for (index, &source) in step.sources.iter().enumerate() {
        let Source::Saturation(saturation_index) = source else { continue };
        let saturation = &environment.saturations[saturation_index];
        let (row, action) = (index / columns.action_count, saturation.action);
        // A saturation binds only while the gradient points into it. Otherwise the improved policy will leave it, and
        // the exact derivative would hide that an empty tank is worth filling until the policy keeps it full.
        let excess = step.commands[(row, action)] - step.inputs[(row, columns.get_actions().start + action)];
        if action_gradients[(row, action)] * excess > 0.0 {
            gradients[(row, saturation.observation)] +=
                action_gradients[(row, action)] * saturation.get_limit_derivative();
        }
    }
    for (value, gradient) in values.iterate_rows_mut().zip(gradients.iterate_rows()) {
        value[1..].iter_mut().zip(&columns.controlled).for_each(|(value, &column)| *value += gradient[column]);
    }
}
