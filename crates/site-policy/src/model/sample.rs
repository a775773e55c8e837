//! The bounded, standardized part of a log that the site model is fitted to.

use std::ops::Range;

use pessimist_nn::{Matrix, are_all_finite};
use pessimist_task::has_stepwise_rewards;
use pessimist_task::{Log, Role, Task};

use super::roles::assign_roles;
use super::windows::select_windows;
use crate::statistics::{compute_correlation, compute_mean, standardize_columns};
use crate::{Error, check_shape};

/// The correlation between an action and an observation's change that an integrator needs.
const MIN_INTEGRATOR_CORRELATION: f32 = 0.4;
/// The most rows from which a quantile or a correlation is computed.
pub const STATISTIC_ROW_COUNT: usize = 20_000;

pub struct Sample {
    pub task: Task,
    /// Its segments are sorted by start time.
    pub log: Log,
    /// For each row, whether the plant's own controller is known to have acted.
    pub is_own_row: Vec<bool>,
    /// For each row, whether a policy file acted by itself.
    pub is_standalone_row: Vec<bool>,
    pub means: Vec<f32>,
    /// Standard deviations. That of a constant observation is 0.
    pub scales: Vec<f32>,
    /// Standardized observations.
    pub states: Matrix,
    /// Indices of the varying observations that no action influences.
    pub disturbances: Vec<usize>,
    /// Indices of the other varying observations.
    pub controlled: Vec<usize>,
    /// Each observation that integrates an action, as a tank's level does, with that action.
    pub integrators: Vec<(usize, usize)>,
    /// The number of steps within which an action has most of its effect.
    pub horizon: f32,
}

impl Sample {
    pub fn from_log(task: &Task, log: &Log) -> Result<Self, Error> {
        let shape = (task.observations.len(), task.actions.len());
        check_shape("the log", (log.observation_count, log.action_count), shape)?;
        let log = log.copy_segments(&select_windows(log));
        if log.segments.is_empty() || ![&log.observations, &log.actions, &log.rewards].iter().all(|v| are_all_finite(v))
        {
            return Err(Error::Invalid("the log has no transition, or a non-finite value".into()));
        }
        let mut states = Matrix::from_slice(log.count_rows(), shape.0, &log.observations);
        let (means, scales) = standardize_columns(&mut states);
        let varying = (0..shape.0).filter(|&index| scales[index] > 0.0);
        let (disturbances, controlled) =
            varying.partition(|&index| task.observations[index].role != Some(Role::Controlled));
        let horizon = (1.0 / (1.0 - task.discount)).clamp(12.0, 200.0) as f32;
        let (is_own_row, integrators) = (vec![true; log.count_rows()], Vec::new());
        let mut sample = Self {
            task: task.clone(),
            is_standalone_row: vec![false; log.count_rows()],
            log,
            is_own_row,
            means,
            scales,
            states,
            disturbances,
            controlled,
            integrators,
            horizon,
        };
        let is_inferred = |&index: &usize| task.observations[index].role.is_none();
        let inferred: Vec<usize> = sample.disturbances.iter().copied().filter(is_inferred).collect();
        if !inferred.is_empty() {
            assign_roles(&mut sample, &inferred);
        }
        sample.integrators = sample.find_integrators();
        Ok(sample)
    }

    /// Returns the observations that the trust region and the effects depend on.
    pub fn get_context_indices(&self) -> &[usize] {
        if self.disturbances.is_empty() { &self.controlled } else { &self.disturbances }
    }

    pub fn copy_contexts(&self) -> Matrix {
        self.states.select_columns(self.get_context_indices())
    }

    pub fn copy_action(&self, action: usize) -> Vec<f32> {
        self.log.actions.iter().skip(action).step_by(self.log.action_count).copied().collect()
    }

    /// Returns the task's `max - min`.
    pub fn get_action_range(&self, action: usize) -> f32 {
        self.task.actions[action].max - self.task.actions[action].min
    }

    pub fn has_unmeasured_constraint(&self) -> bool {
        self.log.constraints.len() < self.task.constraints.len()
    }

    /// Returns whether the task has constraints, and the site measures all of them.
    pub fn measures_constraints(&self) -> bool {
        !self.log.constraints.is_empty() && !self.has_unmeasured_constraint()
    }

    /// Returns whether every row is an episode, so that its reward shows the whole effect of its action. A constraint's
    /// response would need the next row.
    pub fn has_only_single_steps(&self) -> bool {
        self.task.constraints.is_empty()
            && self.log.segments.len() == self.log.count_rows()
            && self.log.segments.iter().all(|segment| segment.is_terminal)
    }

    pub fn count_block_steps(&self) -> usize {
        if self.has_only_single_steps() { 1 } else { (self.horizon / 12.0).round() as usize }
    }

    /// Returns today's cost per step, of which gains are given as fractions.
    pub fn compute_reward_scale(&self) -> f32 {
        let hour_step_count = (3600.0 / self.task.step_seconds).clamp(1.0, 60.0) as usize;
        let segments =
            self.log.segments.iter().map(|segment| &self.log.rewards[segment.start_row..segment.end_row - 1]);
        let hours = segments.flat_map(|rewards| rewards.chunks_exact(hour_step_count));
        match has_stepwise_rewards(hours.clone()) {
            true => compute_mean(hours.map(|rewards| compute_mean(rewards.iter().copied()).abs())),
            false => compute_mean(self.log.rewards.iter().map(|reward| reward.abs())),
        }
    }

    /// Returns the magnitude of the mean reward in the horizon from each of `rows`.
    pub fn list_reward_sizes(&self, rows: &[usize]) -> Vec<f32> {
        let measure_size =
            |&row: &usize| compute_mean(self.log.rewards[row..].iter().take(self.horizon as usize).copied()).abs();
        rows.iter().map(measure_size).collect()
    }

    pub fn is_integrator(&self, observation: usize) -> bool {
        self.integrators.iter().any(|integrator| integrator.0 == observation)
    }

    fn find_integrators(&self) -> Vec<(usize, usize)> {
        let rows = self.list_inner_rows(STATISTIC_ROW_COUNT, 1);
        let is_integrator = |&(observation, action): &(usize, usize)| {
            let actions: Vec<f32> = rows.iter().map(|&row| self.log.get_action(row)[action]).collect();
            // A lagged response correlates with the action in its level too.
            let [level, change] = [0.0, 1.0].map(|factor| {
                let get_value =
                    |&row: &usize| self.states[(row + 1, observation)] - factor * self.states[(row, observation)];
                compute_correlation(&rows.iter().map(get_value).collect::<Vec<_>>(), &actions)
            });
            change.abs() > MIN_INTEGRATOR_CORRELATION && level / change < 0.5
        };
        let list_pairs = |&observation: &usize| (0..self.log.action_count).map(move |action| (observation, action));
        self.controlled.iter().flat_map(list_pairs).filter(is_integrator).collect()
    }

    /// Returns the rows that have a successor.
    pub fn list_linked_rows(&self) -> Vec<usize> {
        self.log.segments.iter().flat_map(|segment| segment.start_row..segment.end_row - 1).collect()
    }

    /// Returns the rows whose outcomes are known.
    pub fn list_outcome_rows(&self) -> Vec<usize> {
        if self.has_only_single_steps() { (0..self.log.count_rows()).collect() } else { self.list_linked_rows() }
    }

    /// Returns the rows in which the own controller acted, as it did in any successor.
    pub fn list_own_rows(&self) -> Vec<usize> {
        let step = usize::from(!self.has_only_single_steps());
        self.list_outcome_rows()
            .into_iter()
            .filter(|&row| self.is_own_row[row] && self.is_own_row[row + step])
            .collect()
    }

    /// Returns at most `count` rows. A multiplicative sequence, because a fixed stride can alias with the daily cycle.
    pub fn spread_rows(&self, count: usize) -> Vec<usize> {
        let row_count = self.log.count_rows();
        let select_row = |index| ((index as f64 * 0.618_033_988_749_895).fract() * row_count as f64) as usize;
        if count < row_count { (0..count).map(select_row).collect() } else { (0..row_count).collect() }
    }

    /// Returns at most `count` rows, in order, that have `margin` rows of their segment on each side.
    pub fn list_inner_rows(&self, count: usize, margin: usize) -> Vec<usize> {
        let mut rows = self.spread_rows(count);
        rows.sort_unstable();
        rows.retain(|&row| {
            let segment = self.log.find_segment(row);
            segment.start_row + margin <= row && row + margin < segment.end_row
        });
        rows
    }

    /// Returns the Unix time of `row`.
    pub fn get_microseconds(&self, row: usize) -> i64 {
        self.log.timestamps[row]
    }

    /// Returns runs of consecutive transitions, each about a twelfth of the horizon long, in order.
    pub fn list_blocks(&self) -> Vec<Range<usize>> {
        let length = self.count_block_steps();
        let split_rows = |rows: Range<usize>| {
            (0..rows.len() / length).map(move |index| rows.start + index * length..rows.start + (index + 1) * length)
        };
        self.log.segments.iter().flat_map(|segment| split_rows(segment.get_transition_rows())).collect()
    }

    /// Returns the exponential moving average of each column, which restarts with each segment.
    pub fn smooth_rows(&self, values: &Matrix, time_constant: f32) -> Matrix {
        let mut averages = values.clone();
        let (width, rate) = (values.get_column_count(), (1.0 + time_constant).recip());
        for row in self.list_linked_rows() {
            let (previous, current) = averages.as_mut_slice()[row * width..][..2 * width].split_at_mut(width);
            current
                .iter_mut()
                .zip(previous)
                .for_each(|(value, previous)| *value = *previous + rate * (*value - *previous));
        }
        averages
    }
}
