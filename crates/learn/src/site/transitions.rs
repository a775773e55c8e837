//! A site's transitions in the form that its dynamics model reads.

use std::ops::Range;

use pessimist_nn::Matrix;
use pessimist_task::{Log, LoggedConstraint, Role};

use crate::normalization::{Normalization, Normalizations};
use crate::statistics::{compute_column_root_mean_squares, compute_mean, compute_quantile};

/// The fraction of rewards at each end that does not count toward their scale.
const REWARD_TAIL_FRACTION: f32 = 0.05;
/// The update rates of each controlled observation's moving averages. A rate of 1 gives the previous value, and the
/// lowest represents slow hidden state, such as the temperature of a wall.
const OBSERVATION_AVERAGE_RATES: [f32; 3] = [1.0, 0.15, 0.025];
/// The update rates of each action's moving averages. Each smooths the one before it, so that their combinations can
/// represent a transport delay.
const ACTION_AVERAGE_RATES: [f32; 6] = [0.5, 0.38, 0.28, 0.21, 0.16, 0.12];
/// The factor by which the normalized changes of the disturbances are scaled down, relative to their levels.
const DISTURBANCE_CHANGE_DIVISOR: f32 = 3.0;
/// The exponent that turns a row's relative position in the log into the time input. It gives the newest rows the
/// finest resolution.
const TIME_EXPONENT: f32 = 4.0;

/// The columns of a model input are `[observations, moving averages, actions, next change of each disturbance, time,
/// behavior means]`, and the first two groups are the state. Those of an outcome are `[change of each controlled
/// observation, constraints, reward]`.
#[derive(Clone, Debug)]
pub struct Columns {
    pub observation_count: usize,
    pub action_count: usize,
    constraint_count: usize,
    pub controlled: Vec<usize>,
    pub disturbances: Vec<usize>,
    /// The source column and the rate of each exponential moving average. The averages stand for state that no sensor
    /// shows, such as the temperature of water that is still in a pipe.
    pub averages: Vec<(usize, f32)>,
}

impl Columns {
    pub fn new(roles: &[Role], log: &Log) -> Self {
        let Log { observation_count, action_count, .. } = *log;
        let (controlled, disturbances): (Vec<usize>, _) =
            (0..roles.len()).partition(|&index| roles[index] == Role::Controlled);
        let list_averages = |&rate: &f32| controlled.iter().map(move |&source| (source, rate));
        let mut averages: Vec<(usize, f32)> = OBSERVATION_AVERAGE_RATES.iter().flat_map(list_averages).collect();
        let mut source = observation_count + averages.len() + ACTION_AVERAGE_RATES.len() * action_count;
        for rate in ACTION_AVERAGE_RATES {
            averages.extend((0..action_count).map(|action| (source + action, rate)));
            source = observation_count + averages.len() - action_count;
        }
        Self {
            observation_count,
            action_count,
            constraint_count: log.constraints.len(),
            controlled,
            disturbances,
            averages,
        }
    }

    pub fn get_averages(&self) -> Range<usize> {
        self.observation_count..self.observation_count + self.averages.len()
    }

    pub fn count_state_columns(&self) -> usize {
        self.get_averages().end
    }

    pub fn get_actions(&self) -> Range<usize> {
        self.count_state_columns()..self.count_state_columns() + self.action_count
    }

    pub fn get_disturbance_changes(&self) -> Range<usize> {
        self.get_actions().end..self.get_actions().end + self.disturbances.len()
    }

    /// Rollouts set the time to the newest row's, so they see today's plant and prices.
    pub fn get_time(&self) -> usize {
        self.get_disturbance_changes().end
    }

    pub fn count_input_columns(&self) -> usize {
        self.get_time() + 1 + OBSERVATION_AVERAGE_RATES.len() * self.action_count
    }

    pub fn get_constraints(&self) -> Range<usize> {
        self.controlled.len()..self.controlled.len() + self.constraint_count
    }

    pub fn get_reward(&self) -> usize {
        self.get_constraints().end
    }

    /// Moves each of `averages` toward its source in `input`.
    pub fn update_averages(&self, averages: &mut [f32], input: &[f32]) {
        averages
            .iter_mut()
            .zip(&self.averages)
            .for_each(|(value, &(source, rate))| *value += rate * (input[source] - *value));
    }
}

/// What follows a transition in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Successor {
    NextRow,
    Truncated,
    Terminal,
}

/// One row per transition, in the site's coordinates.
pub struct Transitions {
    pub columns: Columns,
    pub inputs: Matrix,
    /// Rewards are divided by [`measure_reward_scale`], and not centered, since their level matters for termination.
    pub outcomes: Matrix,
    /// The minimum and the maximum of each action under the plant's limits.
    pub action_ranges: Matrix,
    pub successors: Vec<Successor>,
    pub segment_starts: Vec<usize>,
    /// The scale of each disturbance change in `inputs`.
    pub change_scales: Vec<f32>,
    /// The bounds of each constraint in `outcomes`.
    pub constraint_ranges: Vec<[f32; 2]>,
}

/// Returns a spread of `rewards` that is proportional to their unit, and that a few large costs do not change.
fn measure_reward_scale(rewards: &[f32]) -> f32 {
    let [low, high] = [REWARD_TAIL_FRACTION, 1.0 - REWARD_TAIL_FRACTION]
        .map(|level| compute_quantile(rewards.iter().copied(), level));
    let winsorized: Vec<f32> = rewards.iter().map(|reward| reward.clamp(low, high)).collect();
    let scales = [&winsorized[..], rewards].map(|values| Normalization::measure_moments(values, 1).scale[0]);
    [scales[0].max(2.0 * REWARD_TAIL_FRACTION * scales[1]), high.abs()]
        .into_iter()
        .find(|scale| scale.is_normal())
        .unwrap_or(1.0)
}

/// Returns the standardized values and bounds of `constraint`. An unknown value repeats the one before it.
fn standardize_constraint(constraint: &LoggedConstraint) -> (Vec<f32>, [f32; 2]) {
    let known: Vec<f32> = constraint.values.iter().copied().filter(|value| value.is_finite()).collect();
    let normalization = Normalization::measure_moments(&known, 1).replace_zero_scales();
    let values = constraint.values.iter().scan(0.0, |last, &value| {
        *last = if value.is_finite() { normalization.normalize_value(0, value) } else { *last };
        Some(*last)
    });
    (values.collect(), [constraint.min, constraint.max].map(|bound| normalization.normalize_value(0, bound)))
}

impl Transitions {
    pub fn new(log: &Log, normalizations: &Normalizations, columns: Columns) -> Self {
        let count = log.count_transitions();
        let mut inputs = Matrix::create_zeros(count, columns.count_input_columns());
        let mut outcomes = Matrix::create_zeros(count, columns.get_reward() + 1);
        let mut action_ranges = Matrix::create_zeros(count, 2 * columns.action_count);
        let mut successors = Vec::with_capacity(count);
        let mut segment_starts = Vec::new();
        let reward_scale = measure_reward_scale(&log.rewards);
        let (constraints, constraint_ranges): (Vec<_>, _) = log.constraints.iter().map(standardize_constraint).unzip();

        for segment in &log.segments {
            segment_starts.push(successors.len());
            for row in segment.get_transition_rows() {
                let (index, next_row) = (successors.len(), (row + 1).min(segment.end_row - 1));
                let (input, outcome) = (inputs.get_row_mut(index), outcomes.get_row_mut(index));
                input[..columns.observation_count].copy_from_slice(log.get_observation(row));
                normalizations.observation.normalize_rows(&mut input[..columns.observation_count]);
                input[columns.get_actions()].copy_from_slice(log.get_action(row));
                normalizations.action.normalize_rows(&mut input[columns.get_actions()]);
                let (current, next) = (log.get_observation(row), log.get_observation(next_row));
                let get_change =
                    |&column: &usize| (next[column] - current[column]) / normalizations.observation.scale[column];
                let changes = input[columns.get_disturbance_changes()].iter_mut();
                changes.zip(&columns.disturbances).for_each(|(change, column)| *change = get_change(column));
                let values =
                    columns.controlled.iter().map(get_change).chain(constraints.iter().map(|values| values[next_row]));
                outcome
                    .iter_mut()
                    .zip(values.chain([log.rewards[row] / reward_scale]))
                    .for_each(|(target, value)| *target = value);
                for (action, range) in action_ranges.get_row_mut(index).as_chunks_mut().0.iter_mut().enumerate() {
                    *range = <[f32; 2]>::from(log.get_action_range(row, action))
                        .map(|limit| normalizations.action.normalize_value(action, limit));
                }
                successors.push(Successor::NextRow);
            }
            if let Some(last) = successors.last_mut() {
                *last = if segment.is_terminal { Successor::Terminal } else { Successor::Truncated };
            }
        }
        let sizes = compute_column_root_mean_squares(&inputs);
        let change_scales: Vec<f32> = sizes[columns.get_disturbance_changes()]
            .iter()
            .map(|size| DISTURBANCE_CHANGE_DIVISOR * size + 1e-6)
            .collect();
        for input in inputs.iterate_rows_mut() {
            input[columns.get_disturbance_changes()]
                .iter_mut()
                .zip(&change_scales)
                .for_each(|(change, scale)| *change /= scale);
        }
        Self { columns, inputs, outcomes, action_ranges, successors, segment_starts, change_scales, constraint_ranges }
    }

    /// Fills in the behavior model's means and their moving averages, from its output for each row. With them, whitening
    /// isolates an action's deviation from the operators' rule, which alone identifies its effect.
    pub fn set_behavior_means(&mut self, behaviors: &Matrix) {
        let mut averages = vec![0.0; OBSERVATION_AVERAGE_RATES.len() * self.columns.action_count];
        for (row, input) in self.inputs.iterate_rows_mut().enumerate() {
            let is_start = row == 0 || self.successors[row - 1] != Successor::NextRow;
            for (averages, rate) in averages.chunks_exact_mut(self.columns.action_count).zip(OBSERVATION_AVERAGE_RATES)
            {
                let rate = if is_start { 1.0 } else { rate };
                averages
                    .iter_mut()
                    .zip(behaviors.get_row(row))
                    .for_each(|(average, mean)| *average += rate * (mean - *average));
            }
            input[self.columns.get_time() + 1..].copy_from_slice(&averages);
        }
    }

    /// Fills in the time input, which is otherwise 0.
    pub fn compute_times(&mut self) {
        let row_count = self.count_rows() as f32;
        for (row, input) in self.inputs.iterate_rows_mut().enumerate() {
            input[self.columns.get_time()] =
                ((row + 1) as f32 / row_count).powf(TIME_EXPONENT) - (TIME_EXPONENT + 1.0).recip();
        }
    }

    /// Fills in the moving averages. Call it once the actions are the effective ones, which the rollouts average too.
    pub fn compute_averages(&mut self) {
        let mut averages = vec![0.0; self.columns.averages.len()];
        for (row, input) in self.inputs.iterate_rows_mut().enumerate() {
            let is_start = row == 0 || self.successors[row - 1] != Successor::NextRow;
            // An episode of one step has no earlier actions. Copies of its own action would absorb that one's effect.
            let is_single_step = is_start && self.successors[row] == Successor::Terminal;
            for ((column, average), &(source, _)) in
                self.columns.get_averages().zip(&mut averages).zip(&self.columns.averages)
            {
                if is_start {
                    let is_unknown = is_single_step && self.columns.get_actions().contains(&source);
                    *average = if is_unknown { 0.0 } else { input[source] };
                }
                input[column] = *average;
            }
            self.columns.update_averages(&mut averages, input);
        }
    }

    pub fn count_rows(&self) -> usize {
        self.successors.len()
    }

    pub fn get_action_range(&self, row: usize, action: usize) -> [f32; 2] {
        self.action_ranges.get_row(row).as_chunks().0[action]
    }

    pub fn get_terminal_rate(&self) -> f32 {
        compute_mean(self.successors.iter().map(|&successor| f32::from(successor == Successor::Terminal)))
    }
}
