//! The bounded, standardized part of a log that the site model is fitted to.

use std::ops::Range;

use pessimist_nn::{Matrix, are_all_finite};
use pessimist_task::{Log, Role, Task};

use super::roles::assign_roles;
use super::windows::select_windows;
use crate::statistics::{compute_correlation, compute_mean, compute_standard_deviation, copy_column, select_columns};
use crate::{Error, check_shape};

const MIN_STORE_CORRELATION: f32 = 0.4;

pub struct Sample {
    pub task: Task,
    /// Its segments are sorted by start time.
    pub log: Log,
    pub means: Vec<f32>,
    /// Standard deviations. That of a constant observation is 0.
    pub scales: Vec<f32>,
    /// Standardized observations.
    pub states: Matrix,
    /// Indices of the varying observations that no action influences.
    pub disturbances: Vec<usize>,
    /// Indices of the other varying observations.
    pub controlled: Vec<usize>,
    /// The number of steps within which an action has most of its effect.
    pub horizon: f32,
}

impl Sample {
    pub fn from_log(task: &Task, log: &Log) -> Result<Self, Error> {
        let shape = (task.observations.len(), task.actions.len());
        check_shape("the log", (log.observation_count, log.action_count), shape)?;
        let log = log.copy_segments(&select_windows(log, task.step_seconds));
        if log.segments.is_empty() || ![&log.observations, &log.actions, &log.rewards].iter().all(|v| are_all_finite(v))
        {
            return Err(Error::Invalid("the log has no transition, or a non-finite value".into()));
        }
        let mut states = Matrix::from_slice(log.count_rows(), shape.0, &log.observations);
        let measure_column = |index| {
            let values = copy_column(&states, index);
            let (mean, scale) = (compute_mean(values.iter().copied()), compute_standard_deviation(&values));
            (mean, if scale > 1e-6 * mean.abs() + 1e-20 { scale } else { 0.0 })
        };
        let (means, scales): (Vec<f32>, Vec<f32>) = (0..shape.0).map(measure_column).unzip();
        standardize_rows(&mut states, &means, &scales);
        let varying = (0..shape.0).filter(|&index| scales[index] > 0.0);
        let (disturbances, controlled) =
            varying.partition(|&index| task.observations[index].role != Some(Role::Controlled));
        let horizon = (1.0 / (1.0 - task.discount)).clamp(12.0, 200.0) as f32;
        let mut sample = Self { task: task.clone(), log, means, scales, states, disturbances, controlled, horizon };
        let is_inferred = |&index: &usize| task.observations[index].role.is_none();
        let inferred: Vec<usize> = sample.disturbances.iter().copied().filter(is_inferred).collect();
        if !inferred.is_empty() {
            assign_roles(&mut sample, &inferred);
        }
        Ok(sample)
    }

    /// Returns the observations that the trust region and the effects depend on.
    pub fn get_context_indices(&self) -> &[usize] {
        if self.disturbances.is_empty() { &self.controlled } else { &self.disturbances }
    }

    pub fn copy_contexts(&self) -> Matrix {
        select_columns(&self.states, self.get_context_indices())
    }

    pub fn copy_action(&self, action: usize) -> Vec<f32> {
        self.log.actions.iter().skip(action).step_by(self.log.action_count).copied().collect()
    }

    /// Returns today's cost per step, of which gains are given as fractions.
    pub fn compute_reward_scale(&self) -> f32 {
        compute_mean(self.log.rewards.iter().map(|reward| reward.abs()))
    }

    /// Returns whether an observation integrates an action, as a tank's level does.
    pub fn is_store(&self, observation: usize, action: usize) -> bool {
        let rows: Vec<usize> = self.list_linked_rows().into_iter().step_by(7).collect();
        let actions: Vec<f32> = rows.iter().map(|&row| self.log.get_action(row)[action]).collect();
        // A lagged response correlates with the action in its level too.
        let [level, change] = [0.0, 1.0].map(|factor| {
            let get_value =
                |&row: &usize| self.states[(row + 1, observation)] - factor * self.states[(row, observation)];
            compute_correlation(&rows.iter().map(get_value).collect::<Vec<_>>(), &actions)
        });
        self.controlled.contains(&observation) && change.abs() > MIN_STORE_CORRELATION && level / change < 0.5
    }

    pub fn fills_store(&self, action: usize) -> bool {
        self.controlled.iter().any(|&observation| self.is_store(observation, action))
    }

    /// Returns the rows that have a successor.
    pub fn list_linked_rows(&self) -> Vec<usize> {
        self.log.segments.iter().flat_map(|segment| segment.start_row..segment.end_row - 1).collect()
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
        let segment = self.log.find_segment(row);
        segment.start_microseconds + ((row - segment.start_row) as f64 * self.task.step_seconds * 1e6) as i64
    }

    /// Returns runs of consecutive transitions, each about a twelfth of the horizon long, in order.
    pub fn list_blocks(&self) -> Vec<Range<usize>> {
        let length = (self.horizon / 12.0).round() as usize;
        let split_rows = |rows: Range<usize>| {
            (0..rows.len() / length).map(move |index| rows.start + index * length..rows.start + (index + 1) * length)
        };
        self.log.segments.iter().flat_map(|segment| split_rows(segment.get_transition_rows())).collect()
    }

    /// Returns the exponential moving average of each column, which restarts with each segment.
    pub fn smooth_rows(&self, values: &Matrix, time_constant: f32) -> Matrix {
        let mut averages = values.clone();
        for row in self.list_linked_rows() {
            for column in 0..values.get_column_count() {
                let previous = averages[(row, column)];
                averages[(row + 1, column)] = previous + (values[(row + 1, column)] - previous) / (1.0 + time_constant);
            }
        }
        averages
    }
}

/// Returns 0 for a `scale` of 0, which hides a constant observation.
pub fn invert_scale(scale: f32) -> f32 {
    if scale > 0.0 { scale.recip() } else { 0.0 }
}

pub fn standardize_rows(observations: &mut Matrix, means: &[f32], scales: &[f32]) {
    for row in observations.iterate_rows_mut() {
        for ((value, mean), &scale) in row.iter_mut().zip(means).zip(scales) {
            *value = (*value - mean) * invert_scale(scale);
        }
    }
}
