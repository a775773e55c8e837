//! The bounded part of a log that effects and limits are fitted to. A *series* has one value for each of its rows.

use std::ops::Range;

use pessimist_task::formula::Formula;
use pessimist_task::{Log, Segment, Task};

/// The approximate number of rows to which a longer log is reduced.
const MAX_ROW_COUNT: usize = 130_000;
/// The length of the windows in which a longer log is sampled. It is long compared with any lag.
const WINDOW_ROW_COUNT: usize = 4096;

/// Returns the part of `log` that effects and limits are fitted to: evenly spaced windows, the newest included.
pub fn sample_log(log: &Log) -> Log {
    // The tolerance makes a second sampling keep everything.
    let is_long = log.count_rows() > MAX_ROW_COUNT + 2 * WINDOW_ROW_COUNT;
    let fraction = if is_long { MAX_ROW_COUNT as f64 / log.count_rows() as f64 } else { 1.0 };
    let length = if is_long { WINDOW_ROW_COUNT } else { 2 * MAX_ROW_COUNT };
    let mut windows = Vec::new();
    for segment in &log.segments {
        windows.extend(segment.get_rows().step_by(length).map(|start_row| Segment {
            start_microseconds: log.timestamps[start_row],
            start_row,
            end_row: segment.end_row.min(start_row + length),
            ..*segment
        }));
    }
    windows.sort_by_key(|window| std::cmp::Reverse(window.start_microseconds));
    let (mut seen_count, mut kept_count) = (0, 0);
    windows.retain(|window| {
        let is_kept = kept_count as f64 <= fraction * seen_count as f64;
        seen_count += window.get_rows().len();
        kept_count += usize::from(is_kept) * window.get_rows().len();
        is_kept
    });
    windows.reverse();
    log.copy_segments(&windows)
}

pub struct Sample<'a> {
    pub task: &'a Task,
    pub log: Log,
}

impl<'a> Sample<'a> {
    pub fn from_log(task: &'a Task, log: &Log) -> Self {
        Self { task, log: sample_log(log) }
    }

    pub fn count_rows(&self) -> usize {
        self.log.count_rows()
    }

    /// Returns the runs of consecutive rows.
    pub fn list_runs(&self) -> impl Iterator<Item = Range<usize>> + Clone {
        self.log.segments.iter().map(Segment::get_rows)
    }

    /// Returns at most about `count` rows, in order, that follow at least `warm_up` rows of their run.
    pub fn spread_rows(&self, count: usize, warm_up: usize) -> Vec<usize> {
        // A fixed stride could alias with the daily cycle.
        let fraction = count as f64 / self.count_rows() as f64;
        let rows = self.list_runs().flat_map(|run| run.skip(warm_up));
        rows.filter(|&row| (row as f64 * 0.618_033_988_749_895).fract() < fraction).collect()
    }

    pub fn copy_action(&self, action_index: usize) -> Vec<f32> {
        self.log.actions.iter().skip(action_index).step_by(self.log.action_count).copied().collect()
    }

    pub fn copy_observation(&self, index: usize) -> Vec<f32> {
        self.log.observations.iter().skip(index).step_by(self.log.observation_count).copied().collect()
    }

    pub fn evaluate_formula(&self, formula: &Formula) -> Vec<f32> {
        (0..self.count_rows()).map(|row| formula.compute_value(self.log.get_observation(row))).collect()
    }

    /// Returns the indices of the observations that vary at this site.
    pub fn list_varying_observations(&self) -> Vec<usize> {
        let varies = |&index: &usize| {
            let get_value = |row: usize| self.log.get_observation(row)[index];
            (1..self.count_rows()).any(|row| get_value(row) != get_value(0))
        };
        (0..self.log.observation_count).filter(varies).collect()
    }

    /// Returns the task's `max - min`.
    pub fn get_action_range(&self, action_index: usize) -> f32 {
        self.task.actions[action_index].max - self.task.actions[action_index].min
    }
}
