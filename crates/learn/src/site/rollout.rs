//! Counterfactual rollouts: what a policy would have done in the logged conditions.
//!
//! A rollout starts at a logged state and follows the log's rows. It replays the logged disturbances and the model's
//! logged errors, so with the logged actions it reproduces the log (Buesing et al., 2019).

use pessimist_nn::{Matrix, Mlp, Tape};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::dynamics::{Dataset, DynamicsNetworks, compute_terminal_probability};
use super::saturation::Saturation;
use super::transitions::{Columns, Successor, Transitions};
use crate::constants::*;
use crate::random::{Generator, sample_normal};
use crate::statistics::compute_quantile;
use crate::training::take_columns;
use crate::upload::{LogStatistics, read_standard_deviation};
use crate::{GlobalModel, Settings};

const QUANTILE_ROW_COUNT: usize = 4096;

/// What determined an effective action.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Policy,
    /// The edge of the logged behavior's support.
    Behavior,
    /// An action limit, or the log.
    Constant,
    /// The index of a saturation.
    Saturation(usize),
}

/// One time step of all rollouts, with a row for each.
#[derive(Default)]
pub struct RolloutStep {
    pub inputs: Matrix,
    /// The exploration noise in the actions, in standard deviations of the logged actions.
    pub noise: Matrix,
    /// The policy's actions with noise. `inputs` holds the effective ones.
    pub commands: Matrix,
    /// One for each command.
    pub sources: Vec<Source>,
    pub next_states: Matrix,
    /// With the penalties subtracted.
    pub rewards: Vec<f32>,
    /// The derivative of the penalties with respect to each outcome before the reward.
    pub penalty_gradients: Matrix,
    /// Whether the rollout starts again from a logged state after this step.
    pub dones: Vec<bool>,
}

/// A site's learned environment model under one policy. Everything is in the site's coordinates.
pub struct Environment<'a> {
    pub dataset: &'a Dataset,
    pub dynamics: DynamicsNetworks<'a>,
    pub saturations: &'a [Saturation],
    pub behavior: &'a Mlp,
    /// `None` replays the logged actions.
    pub policy: Option<&'a Mlp>,
    /// A rollout ends when an observation is clearly outside its range.
    pub state_ranges: Vec<[f32; 2]>,
    /// A step is penalized when an observation is outside its range, since a failure that no log shows may lie there.
    pub penalty_ranges: Vec<[f32; 2]>,
    pub penalty_weight: f32,
    pub noise_scale: f32,
    pub task_discount: f32,
    pub settings: &'a Settings,
}

/// Returns the range of each observation that the fleet or this site has logged, and that range less a margin at each
/// end that this site rarely approaches. A task without disturbances is usually a mechanism whose best motions are
/// extreme, so it has no margin.
pub fn find_penalty_ranges(
    model: &GlobalModel,
    statistics: &LogStatistics,
    transitions: &Transitions,
    saturations: &[Saturation],
) -> (Vec<[f32; 2]>, Vec<[f32; 2]>) {
    let site = statistics.moments.observation.replace_zero_scales();
    let to_site = model.get_site_normalizations(&statistics.profile).observation.get_conversion(&site);
    let mut state_ranges = site.normalize_coverage(&statistics.coverage);
    for (index, [low, high]) in model.get_observation_ranges().into_iter().flatten().enumerate() {
        let [own_low, own_high] = state_ranges[index];
        state_ranges[index] =
            [own_low.min(to_site.normalize_value(index, low)), own_high.max(to_site.normalize_value(index, high))];
    }
    for (range, [min, max]) in state_ranges.iter_mut().zip(site.normalize_limits(&model.header.observations)) {
        *range = range.map(|bound| bound.clamp(min, max));
    }
    let mut penalty_ranges = state_ranges.clone();
    let has_margin = |index| {
        !transitions.columns.disturbances.is_empty()
            && saturations.iter().all(|saturation| saturation.observation != index)
    };
    for &index in transitions.columns.controlled.iter().filter(|&&index| has_margin(index)) {
        let rows = || transitions.inputs.iterate_rows().step_by(transitions.count_rows().div_ceil(QUANTILE_ROW_COUNT));
        let [own_low, own_high] = [MAX_PENALIZED_ROW_FRACTION, 1.0 - MAX_PENALIZED_ROW_FRACTION]
            .map(|level| compute_quantile(rows().map(|row| row[index]), level));
        let [low, high] = state_ranges[index];
        let margin = MAX_PENALTY_MARGIN * (high - low);
        penalty_ranges[index] = [own_low.min(low + margin).max(low), own_high.max(high - margin).min(high)];
    }
    (state_ranges, penalty_ranges)
}

/// Returns the signed distance of `value` from `[low, high]`, up to one standard deviation.
fn compute_excess(value: f32, [low, high]: [f32; 2]) -> f32 {
    (value - value.min(high).max(low)).clamp(-1.0, 1.0)
}

impl Environment<'_> {
    pub fn get_columns(&self) -> &Columns {
        &self.dataset.transitions.columns
    }

    /// Runs the rollouts in lockstep. A stop request shortens them, to no less than one step.
    pub fn run_rollouts(&self, should_stop: &dyn Fn() -> bool, generator: &mut Generator) -> Vec<RolloutStep> {
        let Transitions { columns, inputs: logged, .. } = &self.dataset.transitions;
        let state_count = columns.count_state_columns();
        let mut rows: Vec<usize> = (0..self.settings.rollout_count).map(|_| self.choose_start_row(generator)).collect();
        let mut states = Matrix::from_fn(rows.len(), state_count, |index, column| logged[(rows[index], column)]);
        let mut noise = Matrix::from_fn(rows.len(), columns.action_count, |_, _| sample_normal(generator));
        let mut tapes: [Tape; 3] = Default::default();
        let mut steps = Vec::with_capacity(self.settings.rollout_length);
        let mut logged_inputs = Matrix::default();
        let innovation_scale = (1.0 - NOISE_CORRELATION * NOISE_CORRELATION).sqrt();
        let latest_time = logged[(logged.get_row_count() - 1, columns.get_time())];
        while steps.is_empty() || (steps.len() < self.settings.rollout_length && !should_stop()) {
            logged_inputs.gather_rows(logged, &rows, columns.count_input_columns());
            for value in noise.as_mut_slice() {
                *value = NOISE_CORRELATION * *value + innovation_scale * sample_normal(generator);
            }
            let mut step =
                RolloutStep { inputs: logged_inputs.clone(), noise: noise.clone(), ..RolloutStep::default() };
            for (input, state) in step.inputs.iterate_rows_mut().zip(states.iterate_rows()) {
                if self.policy.is_some() {
                    input[..state_count].copy_from_slice(state);
                }
                input[columns.get_time()] = latest_time;
            }
            self.choose_commands(&mut step, &rows, &mut tapes);
            self.apply_commands(&mut step, &rows);
            self.advance_states(&mut step, &logged_inputs, &rows, &mut tapes, generator);
            for (index, (row, state)) in rows.iter_mut().zip(states.iterate_rows_mut()).enumerate() {
                if step.dones[index] {
                    *row = self.choose_start_row(generator);
                    state.copy_from_slice(&logged.get_row(*row)[..state_count]);
                } else {
                    *row += 1;
                    state.copy_from_slice(step.next_states.get_row(index));
                }
            }
            steps.push(step);
        }
        steps
    }

    fn choose_start_row(&self, generator: &mut Generator) -> usize {
        let transitions = &self.dataset.transitions;
        match generator.random_bool(SEGMENT_START_FRACTION.into()) {
            true => *transitions.segment_starts.choose(generator).expect("the log has a segment"),
            false => generator.random_range(0..transitions.count_rows()),
        }
    }

    /// Limits the policy's actions to the logged behavior's support and the plant's limits, and adds `step.noise`.
    fn choose_commands(&self, step: &mut RolloutStep, rows: &[usize], [tape, behavior_tape, _]: &mut [Tape; 3]) {
        let columns = self.get_columns();
        let observations = take_columns(&step.inputs, 0..columns.observation_count);
        let behaviors = self.behavior.predict_output(&observations, behavior_tape);
        step.commands = match self.policy {
            Some(policy) => policy.predict_output(&observations, tape).clone(),
            None => Matrix::from_fn(rows.len(), columns.action_count, |index, action| {
                step.inputs[(index, columns.get_actions().start + action)]
            }),
        };
        for (index, (commands, noises)) in
            step.commands.iterate_rows_mut().zip(step.noise.iterate_rows_mut()).enumerate()
        {
            for (action, (command, noise)) in commands.iter_mut().zip(noises).enumerate() {
                let mean = behaviors[(index, action)];
                let scale = read_standard_deviation(behaviors.get_row(index), action);
                if self.policy.is_none() {
                    *noise = ((*command - mean) / scale).clamp(-3.0, 3.0);
                    step.sources.push(Source::Constant);
                    continue;
                }
                let [min, max] = self.dataset.transitions.get_action_range(rows[index], action);
                let radius = self.settings.support_limit * scale;
                let supported = command.min(mean + radius).max(mean - radius).min(max).max(min);
                step.sources.push(match supported {
                    _ if supported == min || supported == max => Source::Constant,
                    _ if supported == *command => Source::Policy,
                    _ => Source::Behavior,
                });
                *command = (supported + self.noise_scale * scale * *noise).min(max).max(min);
                *noise = (*command - supported) / scale;
            }
        }
    }

    /// Writes the effective actions into `step.inputs`.
    fn apply_commands(&self, step: &mut RolloutStep, rows: &[usize]) {
        let actions = self.get_columns().get_actions();
        for (index, (input, sources)) in
            step.inputs.iterate_rows_mut().zip(step.sources.chunks_exact_mut(actions.len())).enumerate()
        {
            input[actions.clone()].copy_from_slice(step.commands.get_row(index));
            for (saturation_index, saturation) in self.saturations.iter().enumerate() {
                let column = actions.start + saturation.action;
                let [min, max] = self.dataset.transitions.get_action_range(rows[index], saturation.action);
                let effective = saturation.limit_action(input, input[column]).min(max).max(min);
                if effective != input[column] {
                    input[column] = effective;
                    sources[saturation.action] = Source::Saturation(saturation_index);
                }
            }
        }
    }

    fn advance_states(
        &self,
        step: &mut RolloutStep,
        logged_inputs: &Matrix,
        rows: &[usize],
        [tape, logged_tape, linear_tape]: &mut [Tape; 3],
        generator: &mut Generator,
    ) {
        let Dataset { transitions, residuals, residual_scales, .. } = self.dataset;
        let columns = &transitions.columns;
        let predictions = self.dynamics.residual.predict_output(&step.inputs, tape);
        let logged_predictions = self.dynamics.residual.predict_output(logged_inputs, logged_tape);
        let linear_predictions = self.dynamics.linear.predict_output(&step.inputs, linear_tape);
        step.next_states = take_columns(&step.inputs, 0..columns.count_state_columns());
        step.penalty_gradients = Matrix::create_zeros(rows.len(), columns.get_reward());

        for (index, (state, &row)) in step.next_states.iterate_rows_mut().zip(rows).enumerate() {
            let (input, prediction) = (step.inputs.get_row(index), predictions.get_row(index));
            let error_weight = f32::from(transitions.successors[row] != Successor::Terminal);
            let get_outcome = |column: usize| {
                let logged_error = error_weight * (residuals[(row, column)] - logged_predictions[(index, column)]);
                linear_predictions[(index, column)] + residual_scales[column] * (prediction[column] + logged_error)
            };
            let mut reward = get_outcome(columns.get_reward());
            let mut add_penalty = |column: usize, weight: f32, excess: f32| {
                reward -= 0.5 * weight * excess * excess;
                step.penalty_gradients[(index, column)] = weight * excess;
            };
            let mut is_done = transitions.successors[row] != Successor::NextRow;
            for (column, &observation) in columns.controlled.iter().enumerate() {
                let value = state[observation] + get_outcome(column);
                add_penalty(column, self.penalty_weight, compute_excess(value, self.penalty_ranges[observation]));
                is_done |= value.abs() > MAX_INPUT
                    || compute_excess(value, self.state_ranges[observation]).abs() > MAX_RANGE_EXCESS;
                state[observation] = value.clamp(-MAX_INPUT, MAX_INPUT);
            }
            for (column, &[min, max]) in
                columns.get_constraints().zip(&transitions.constraint_ranges).filter(|_| self.policy.is_some())
            {
                let margin = CONSTRAINT_MARGIN.min(0.25 * (max - min));
                add_penalty(
                    column,
                    CONSTRAINT_PENALTY,
                    compute_excess(get_outcome(column), [min + margin, max - margin]),
                );
            }
            let changes = input[columns.get_disturbance_changes()].iter().zip(&transitions.change_scales);
            for (&observation, (change, scale)) in columns.disturbances.iter().zip(changes) {
                state[observation] += change * scale;
            }
            columns.update_averages(&mut state[columns.get_averages()], input);
            step.rewards.push(reward);
            step.dones.push(
                generator.random::<f32>() < compute_terminal_probability(prediction[columns.get_reward() + 1])
                    || is_done,
            );
        }
    }
}
