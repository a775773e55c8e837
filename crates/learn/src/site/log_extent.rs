//! Where a log ended when a run began, so that a restarted site can continue on the same rows after more were added.

use std::collections::BTreeMap;

use pessimist_task::{Log, Segment};
use serde::{Deserialize, Serialize};

use super::pretraining::get_time_steps;

/// The last row of a series. Its action and reward may be placeholders, which the next row's arrival replaces.
#[derive(Serialize, Deserialize)]
struct LastRow {
    /// The time step after the row.
    end_step: i64,
    action: Vec<f32>,
    reward: f32,
    /// `None` if the log marks no rows.
    is_policy_action: Option<bool>,
}

/// By the name of the series.
#[derive(Serialize, Deserialize)]
pub struct LogExtent(BTreeMap<String, LastRow>);

impl LogExtent {
    pub fn from_log(log: &Log, step_seconds: f64) -> Self {
        let describe_end = |segment: &Segment| {
            let (row, end_step) = (segment.end_row - 1, get_time_steps(segment, step_seconds).end);
            let is_policy_action = log.is_policy_action.get(row).copied();
            let last_row =
                LastRow { end_step, action: log.get_action(row).into(), reward: log.rewards[row], is_policy_action };
            (log.series_names[segment.series_index].clone(), last_row)
        };
        // The last segment of a series replaces the others.
        Self(log.segments.iter().map(describe_end).collect())
    }

    /// Returns `log` without the rows after this extent.
    pub fn truncate_log(&self, log: &Log, step_seconds: f64) -> Log {
        let find_last_row = |segment: &Segment| self.0.get(&log.series_names[segment.series_index]);
        let truncate_segment = |segment: &Segment| {
            let (times, end_step) = (get_time_steps(segment, step_seconds), find_last_row(segment)?.end_step);
            (times.start < end_step).then(|| Segment {
                end_row: segment.end_row - (times.end - end_step).max(0) as usize,
                is_terminal: segment.is_terminal && times.end <= end_step,
                ..*segment
            })
        };
        let mut truncated = log.copy_segments(&log.segments.iter().filter_map(truncate_segment).collect::<Vec<_>>());
        for segment in truncated.segments.iter().filter(|segment| !segment.is_terminal) {
            let (row, end_step) = (segment.end_row - 1, get_time_steps(segment, step_seconds).end);
            if let Some(last_row) = find_last_row(segment).filter(|last_row| last_row.end_step == end_step) {
                let actions = truncated.actions[row * log.action_count..].iter_mut().take(log.action_count);
                actions.zip(&last_row.action).for_each(|(action, saved)| *action = *saved);
                truncated.rewards[row] = last_row.reward;
                if let Some((flag, saved)) = truncated.is_policy_action.get_mut(row).zip(last_row.is_policy_action) {
                    *flag = saved;
                }
            }
        }
        if self.0.values().all(|last_row| last_row.is_policy_action.is_none()) {
            truncated.is_policy_action.clear();
        }
        truncated
    }
}
