//! Counterfactual rollouts: what a policy would have done in the logged conditions.
//!
//! A rollout starts at a logged state and follows the log's rows. It replays the logged disturbances and the model's
//! logged errors, so with the logged actions it reproduces the log exactly (Buesing et al., 2019).

use pessimist_nn::{Matrix, Mlp, Tape};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::dynamics::{Residuals, compute_terminal_probability};
use super::saturation::Saturation;
use super::transitions::{Columns, Successor, Transitions};
use crate::estimate::{MAX_INPUT, read_behavior_deviation};
use crate::random::{Generator, sample_normal};
use crate::{Ablation, Settings};

/// The correlation of consecutive exploration noise. Correlated noise moves slow states too.
const NOISE_CORRELATION: f32 = 0.95;

/// A step loses `BARRIER * excess^2 / 2` reward deviations for leaving the safe range, since a failure that
/// no log shows may lie there.
const BARRIER: f32 = 30.0;
/// A rollout restarts this many standard deviations outside the fleet's logged range.
const MAX_EXCESS: f32 = 0.3;

/// What determined an effective action.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Policy,
    /// The edge of the logged behavior's support.
    Behavior,
    /// The task's action limit.
    Limit,
    /// The index of a saturation.
    Saturation(usize),
}

/// One time step of all rollouts, with a row for each.
#[derive(Default)]
pub struct Step {
    pub inputs: Matrix,
    /// The exploration noise in the actions, in the site's action units.
    pub noise: Matrix,
    /// The policy's actions with noise. `inputs` holds the effective ones.
    pub commands: Matrix,
    /// One for each command.
    pub sources: Vec<Source>,
    pub next_states: Matrix,
    pub rewards: Vec<f32>,
    /// Whether the rollout starts again from a logged state after this step.
    pub restarts: Vec<bool>,
}

/// One twin's model of the site, under one policy. Everything is in the site's coordinates.
pub struct Simulator<'a> {
    pub columns: &'a Columns,
    pub transitions: &'a Transitions,
    pub residuals: &'a Residuals,
    pub linear: &'a Mlp,
    pub network: &'a Mlp,
    pub behavior: &'a Mlp,
    pub policy: &'a Mlp,
    pub action_limits: &'a [[f32; 2]],
    pub observation_limits: &'a [[f32; 2]],
    pub saturations: &'a [Saturation],
    /// The part of `observation_limits` in which the barrier is 0.
    pub safe_ranges: &'a [[f32; 2]],
    pub discount: f32,
    pub noise_scale: f32,

    pub settings: &'a Settings,
}

/// Copies the first `width` columns.
pub fn take_columns(matrix: &Matrix, width: usize) -> Matrix {
    let mut columns = Matrix::create_zeros(matrix.get_row_count(), width);
    columns
        .iterate_rows_mut()
        .zip(matrix.iterate_rows())
        .for_each(|(target, source)| target.copy_from_slice(&source[..width]));
    columns
}

impl Simulator<'_> {
    /// Runs the rollouts in lockstep. A stop request shortens them, to no less than one step.
    pub fn run_rollouts(&self, should_stop: &dyn Fn() -> bool, generator: &mut Generator) -> Vec<Step> {
        let (columns, count) = (self.columns, self.settings.rollout_count);
        let state_width = columns.count_state_columns();
        let mut rows: Vec<usize> = (0..count).map(|_| self.choose_start_row(generator)).collect();
        let mut states = Matrix::from_fn(count, state_width, |index, at| self.transitions.inputs[(rows[index], at)]);
        let mut noise = Matrix::from_fn(count, columns.action_count, |_, _| sample_normal(generator));
        let mut tapes: [Tape; 3] = Default::default();
        let mut steps = Vec::with_capacity(self.settings.rollout_length);
        let mut logged_inputs = Matrix::create_zeros(count, columns.count_input_columns());
        let innovation = (1.0 - NOISE_CORRELATION.powi(2)).sqrt();
        let now = self.transitions.inputs[(self.transitions.count_rows() - 1, columns.get_recency())];
        while steps.is_empty() || (steps.len() < self.settings.rollout_length && !should_stop()) {
            for (input, &row) in logged_inputs.iterate_rows_mut().zip(&rows) {
                input.copy_from_slice(self.transitions.inputs.get_row(row));
            }
            let mut inputs = logged_inputs.clone();
            inputs
                .iterate_rows_mut()
                .zip(states.iterate_rows())
                .for_each(|(input, state)| input[..state_width].copy_from_slice(state));
            for value in noise.as_mut_slice() {
                *value = NOISE_CORRELATION * *value + innovation * sample_normal(generator);
            }
            inputs.iterate_rows_mut().for_each(|input| input[columns.get_recency()] = now);
            let mut step = Step { inputs, noise: noise.clone(), ..Step::default() };

            self.choose_commands(&mut step, &mut tapes);
            self.apply_commands(&mut step);
            self.advance_states(&mut step, &logged_inputs, &rows, &mut tapes, generator);
            for (index, (row, state)) in rows.iter_mut().zip(states.iterate_rows_mut()).enumerate() {
                if step.restarts[index] {
                    *row = self.choose_start_row(generator);
                    state.copy_from_slice(&self.transitions.inputs.get_row(*row)[..state_width]);
                } else {
                    *row += 1;
                    state.copy_from_slice(step.next_states.get_row(index));
                }
            }
            steps.push(step);
        }
        steps
    }

    /// Some rollouts start with a segment, since an episode's first states are rare in a log but decide its return.
    fn choose_start_row(&self, generator: &mut Generator) -> usize {
        if generator.random_bool(0.25) {
            *self.transitions.segment_starts.choose(generator).expect("the log has a segment")
        } else {
            generator.random_range(0..self.transitions.count_rows())
        }
    }

    /// Limits the policy's actions to the logged behavior's support, and adds `step.noise`, which it scales.
    fn choose_commands(&self, step: &mut Step, [tape, behavior_tape, _]: &mut [Tape; 3]) {
        let observations = take_columns(&step.inputs, self.columns.observation_count);
        step.commands = self.policy.predict_output(&observations, tape).clone();
        let behaviors = self.behavior.predict_output(&observations, behavior_tape);
        for ((commands, noise), behavior) in
            step.commands.iterate_rows_mut().zip(step.noise.iterate_rows_mut()).zip(behaviors.iterate_rows())
        {
            for (action, &[min, max]) in self.action_limits.iter().enumerate() {
                let (mean, deviation) = (behavior[action], read_behavior_deviation(behavior, action));
                let radius = self.settings.support_limit * deviation;
                let supported = commands[action].min(mean + radius).max(mean - radius).clamp(min, max);
                step.sources.push(match supported {
                    _ if supported == min || supported == max => Source::Limit,
                    _ if supported == commands[action] => Source::Policy,
                    _ => Source::Behavior,
                });
                commands[action] = (supported + self.noise_scale * deviation * noise[action]).clamp(min, max);
                noise[action] = commands[action] - supported;
            }
        }
    }

    /// Writes the effective actions into `step.inputs`.
    fn apply_commands(&self, step: &mut Step) {
        let sources = step.sources.chunks_exact_mut(self.columns.action_count);
        for ((input, commands), sources) in
            step.inputs.iterate_rows_mut().zip(step.commands.iterate_rows()).zip(sources)
        {
            input[self.columns.get_actions()].copy_from_slice(commands);
            for (index, saturation) in self.saturations.iter().enumerate() {
                let (column, [min, max]) =
                    (self.columns.get_actions().start + saturation.action, self.action_limits[saturation.action]);

                let effective = saturation.limit_action(input, input[column]).clamp(min, max);
                if effective != input[column] {
                    (input[column], sources[saturation.action]) = (effective, Source::Saturation(index));
                }
            }
        }
    }

    /// Returns how far `value` lies outside the safe range of `observation`.
    pub fn compute_excess(&self, observation: usize, value: f32) -> f32 {
        let [low, high] = self.safe_ranges[observation];
        (value - value.min(high).max(low)).clamp(-1.0, 1.0)
    }

    pub fn get_barrier(&self) -> f32 {
        if self.settings.is_ablated(Ablation::Barrier) { 0.0 } else { BARRIER }
    }

    fn advance_states(
        &self,
        step: &mut Step,
        logged_inputs: &Matrix,
        rows: &[usize],
        [tape, logged_tape, linear_tape]: &mut [Tape; 3],
        generator: &mut Generator,
    ) {
        let Step { inputs, next_states, rewards, restarts, .. } = step;
        let (columns, reward_column) = (self.columns, self.columns.controlled.len());
        let barrier = self.get_barrier();
        let predictions = self.network.predict_output(inputs, tape);
        let logged_predictions = self.network.predict_output(logged_inputs, logged_tape);
        let trends = self.linear.predict_output(inputs, linear_tape);
        *next_states = take_columns(inputs, columns.count_state_columns());

        for (index, (state, &row)) in next_states.iterate_rows_mut().zip(rows).enumerate() {
            let (input, prediction, trend) = (inputs.get_row(index), predictions.get_row(index), trends.get_row(index));
            let (logged_prediction, logged_residual) =
                (logged_predictions.get_row(index), self.residuals.values.get_row(row));
            let successor = self.transitions.successors[row];
            let error_weight = f32::from(successor != Successor::Terminal);
            let get_outcome = |column: usize| {
                let logged_error = error_weight * (logged_residual[column] - logged_prediction[column]);
                trend[column] + self.residuals.deviations[column] * (prediction[column] + logged_error)
            };
            let (mut has_left_data, mut penalty) = (false, 0.0);
            for (column, &observation) in columns.controlled.iter().enumerate() {
                let value = state[observation] + get_outcome(column);
                let (excess, [low, high]) =
                    (self.compute_excess(observation, value), self.observation_limits[observation]);
                penalty += 0.5 * barrier * excess * excess;
                state[observation] = value.clamp(-MAX_INPUT, MAX_INPUT);
                has_left_data |= value.abs() > MAX_INPUT || !(low - MAX_EXCESS..high + MAX_EXCESS).contains(&value);
            }
            let changes = input[columns.get_disturbance_changes()].iter().zip(&self.transitions.change_deviations);
            for (&observation, (change, deviation)) in columns.disturbances.iter().zip(changes) {
                state[observation] += change * deviation;
            }
            columns.update_memory(&mut state[columns.get_memory()], input);
            rewards.push(get_outcome(reward_column) + self.residuals.baselines[row] - penalty);
            let is_terminal = generator.random::<f32>() < compute_terminal_probability(prediction[reward_column + 1]);
            restarts.push(is_terminal || has_left_data || successor != Successor::NextRow);
        }
    }
}
