//! Counterfactual rollouts: what a policy would have done in the logged conditions.
//!
//! A rollout starts at a logged state and follows the log's rows. It replays the logged disturbances and the model's
//! logged errors, so with the logged actions it reproduces the log (Buesing et al., 2019).

use pessimist_nn::{Matrix, Mlp, Tape};
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use super::dynamics::{Dataset, DynamicsNetworks, compute_terminal_probability};
use super::saturation::Saturation;
use super::transitions::{Columns, Successor, Transitions};
use crate::normalization::MAX_INPUT;
use crate::random::{Generator, sample_normal};
use crate::statistics::compute_quantile;
use crate::training::take_columns;
use crate::upload::{LogStatistics, read_standard_deviation};
use crate::{GlobalModel, Settings};

/// The fraction of rollouts that start at a segment's first row. An episode's first states are rare, but decide its
/// return.
const SEGMENT_START_FRACTION: f32 = 0.25;
/// The correlation of the exploration noise between consecutive steps. Correlated noise moves slow states too.
const NOISE_CORRELATION: f32 = 0.95;
/// The largest margin inside each end of the fleet's range at which the range penalty starts, as a fraction of that
/// range.
const MAX_PENALTY_MARGIN: f32 = 0.1;
/// The largest fraction of the site's own rows that may lie within the range penalty's margin at each end.
const MAX_PENALIZED_ROW_FRACTION: f32 = 0.005;
/// The distance outside the fleet's logged range at which a rollout ends.
const MAX_RANGE_EXCESS: f32 = 0.3;
/// The weight of the penalty for a violated constraint, in the site's reward scale.
const CONSTRAINT_PENALTY: f32 = 30.0;
/// The distance inside a constraint's bound, in standard deviations, at which its penalty starts.
const CONSTRAINT_MARGIN: f32 = 0.3;
/// The most rows from which the penalty ranges' quantiles are computed.
const QUANTILE_ROW_COUNT: usize = 4096;
/// The floor of [`RolloutStep::secant_fractions`], whose reciprocal multiplies the network's rounding errors.
const MIN_SECANT_FRACTION: f32 = 0.05;

/// What determined an effective action.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Policy,
    /// The logged behavior, or the edge of its support.
    Behavior,
    /// An action limit, or a log without feedback.
    Constant,
    /// The index of a saturation.
    Saturation(usize),
}

/// One time step of all rollouts, with a row for each.
#[derive(Default)]
pub struct RolloutStep {
    /// The log row that each rollout replays.
    pub log_rows: Vec<usize>,
    pub inputs: Matrix,
    /// The position of `network_inputs`, as a fraction of the way from the logged row to `inputs`.
    secant_fractions: Vec<f32>,
    /// The inputs at which the model's network is evaluated.
    pub network_inputs: Matrix,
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

/// The state of one rollout between two steps.
#[derive(Clone, Serialize, Deserialize)]
pub struct Rollout {
    row: usize,
    state: Vec<f32>,
    /// The exploration noise of each action, with unit variance.
    noise: Vec<f32>,
    /// The number of steps until it starts again from a logged state.
    pub remaining_step_count: usize,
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
    /// The indices of the logged constraints that the policy's limits keep. Their penalty would only add a second margin.
    pub guarded_constraints: &'a [usize],
    pub noise_scale: f32,
    /// Beyond this many standard deviations from the logged actions, the model's network is extrapolated linearly.
    pub extrapolation_radius: f32,
    /// The weight of the rollout against the value network in each step of a return's derivative.
    pub derivative_lambda: f32,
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
    let rows: Vec<usize> =
        (0..transitions.count_rows()).step_by(transitions.count_rows().div_ceil(QUANTILE_ROW_COUNT)).collect();
    let mut observations = Matrix::default();
    observations.gather_rows(&transitions.inputs, &rows, transitions.columns.observation_count);
    for &index in transitions.columns.controlled.iter().filter(|&&index| has_margin(index)) {
        let [own_low, own_high] = [MAX_PENALIZED_ROW_FRACTION, 1.0 - MAX_PENALIZED_ROW_FRACTION]
            .map(|level| compute_quantile(observations.iterate_rows().map(|row| row[index]), level));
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

    pub fn start_rollouts(&self, generator: &mut Generator) -> Vec<Rollout> {
        (0..self.settings.rollout_count).map(|_| self.start_rollout(generator)).collect()
    }

    fn start_rollout(&self, generator: &mut Generator) -> Rollout {
        let Transitions { columns, inputs, segment_starts, .. } = &self.dataset.transitions;
        let row = match generator.random_bool(SEGMENT_START_FRACTION.into()) {
            true => *segment_starts.choose(generator).expect("the log has a segment"),
            false => generator.random_range(0..inputs.get_row_count()),
        };
        Rollout {
            row,
            state: inputs.get_row(row)[..columns.count_state_columns()].to_vec(),
            noise: (0..columns.action_count).map(|_| sample_normal(generator)).collect(),
            remaining_step_count: self.settings.rollout_length,
        }
    }

    /// Advances `rollouts` in lockstep by `step_count` steps. A stop request shortens that, to no less than one step.
    pub fn run_rollouts(
        &self,
        rollouts: &mut [Rollout],
        step_count: usize,
        should_stop: &dyn Fn() -> bool,
        generator: &mut Generator,
    ) -> Vec<RolloutStep> {
        let Transitions { columns, inputs: logged, .. } = &self.dataset.transitions;
        let mut tapes: [Tape; 3] = Default::default();
        let mut steps = Vec::with_capacity(step_count);
        let mut logged_inputs = Matrix::default();
        let innovation_scale = (1.0 - NOISE_CORRELATION.powi(2)).sqrt();
        let latest_time = logged[(logged.get_row_count() - 1, columns.get_time())];
        while steps.is_empty() || (steps.len() < step_count && !should_stop()) {
            let rows: Vec<usize> = rollouts.iter().map(|rollout| rollout.row).collect();
            logged_inputs.gather_rows(logged, &rows, columns.count_input_columns());
            self.dataset.residuals.prefetch_rows(&rows);
            self.dataset.transitions.action_ranges.prefetch_rows(&rows);
            let noise = Matrix::create_zeros(rows.len(), columns.action_count);
            let mut step = RolloutStep { inputs: logged_inputs.clone(), noise, ..RolloutStep::default() };
            for ((input, noise), rollout) in
                step.inputs.iterate_rows_mut().zip(step.noise.iterate_rows_mut()).zip(&mut *rollouts)
            {
                for value in &mut rollout.noise {
                    *value = NOISE_CORRELATION * *value + innovation_scale * sample_normal(generator);
                }
                noise.copy_from_slice(&rollout.noise);
                if self.policy.is_some() {
                    input[..rollout.state.len()].copy_from_slice(&rollout.state);
                }
                input[columns.get_time()] = latest_time;
            }
            self.choose_commands(&mut step, &rows, &mut tapes);
            self.apply_commands(&mut step, &rows);
            self.advance_states(&mut step, &logged_inputs, &rows, &mut tapes, generator);
            for ((rollout, is_done), state) in
                rollouts.iter_mut().zip(&mut step.dones).zip(step.next_states.iterate_rows())
            {
                *is_done |= rollout.remaining_step_count <= 1;
                if *is_done {
                    *rollout = self.start_rollout(generator);
                } else {
                    rollout.row += 1;
                    rollout.remaining_step_count -= 1;
                    rollout.state.copy_from_slice(state);
                }
            }
            steps.push(RolloutStep { log_rows: rows, ..step });
        }
        steps
    }

    /// Limits the policy's actions to the logged behavior's support and the plant's limits, and adds `step.noise`.
    fn choose_commands(&self, step: &mut RolloutStep, rows: &[usize], [tape, behavior_tape, _]: &mut [Tape; 3]) {
        let columns = self.get_columns();
        let observations = take_columns(&step.inputs, 0..columns.observation_count);
        let behaviors = self.behavior.predict_output(&observations, behavior_tape);
        step.secant_fractions = vec![1.0; rows.len()];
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
                let [min, max] = self.dataset.transitions.get_action_range(rows[index], action);
                if self.policy.is_none() {
                    *noise = ((*command - mean) / scale).clamp(-3.0, 3.0);
                    // Without the operator's feedback, the derivatives of an unstable plant would have any sign.
                    let is_free = min < *command && *command < max && columns.disturbances.is_empty();
                    step.sources.push(if is_free { Source::Behavior } else { Source::Constant });
                    continue;
                }
                let radius = self.settings.support_limit * scale;
                let supported = command.min(mean + radius).max(mean - radius).min(max).max(min);
                step.sources.push(match supported {
                    _ if supported == min || supported == max => Source::Constant,
                    _ if supported == *command => Source::Policy,
                    _ => Source::Behavior,
                });
                *command = (supported + self.noise_scale * scale * *noise).min(max).max(min);
                *noise = (*command - supported) / scale;
                let fraction = (self.extrapolation_radius * scale / (supported - mean).abs()).max(MIN_SECANT_FRACTION);
                if min < max {
                    step.secant_fractions[index] = fraction.min(step.secant_fractions[index]);
                }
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
        step.network_inputs = step.inputs.clone();
        for (index, &fraction) in step.secant_fractions.iter().enumerate().filter(|(_, fraction)| **fraction < 1.0) {
            let pairs = step.network_inputs.get_row_mut(index).iter_mut().zip(logged_inputs.get_row(index));
            pairs.for_each(|(input, logged)| *input = logged + fraction * (*input - logged));
        }
        let predictions = self.dynamics.residual.predict_output(&step.network_inputs, tape);
        let logged_predictions = self.dynamics.residual.predict_output(logged_inputs, logged_tape);
        let linear_predictions = self.dynamics.linear.predict_output(&step.inputs, linear_tape);
        step.next_states = take_columns(&step.inputs, 0..columns.count_state_columns());
        step.penalty_gradients = Matrix::create_zeros(rows.len(), columns.get_reward());

        for (index, (state, &row)) in step.next_states.iterate_rows_mut().zip(rows).enumerate() {
            let (input, prediction) = (step.inputs.get_row(index), predictions.get_row(index));
            let error_weight = f32::from(transitions.successors[row] != Successor::Terminal);
            let get_outcome = |column: usize| {
                let logged_error = error_weight * (residuals[(row, column)] - logged_predictions[(index, column)]);
                let extrapolation = (prediction[column] - logged_predictions[(index, column)])
                    * (step.secant_fractions[index].recip() - 1.0);
                linear_predictions[(index, column)]
                    + residual_scales[column] * (prediction[column] + extrapolation + logged_error)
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
            let is_penalized = |index: &usize| self.policy.is_some() && !self.guarded_constraints.contains(index);
            let constraints = columns.get_constraints().zip(&transitions.constraint_ranges).enumerate();
            for (_, (column, &[min, max])) in constraints.filter(|(index, _)| is_penalized(index)) {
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
