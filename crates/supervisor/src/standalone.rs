//! Finds the logged rows in which the policy file acted by itself, which no supervisor has recorded.
//!
//! If they counted as the own controller's, each run's file would start from the previous one's offsets.

use std::collections::BTreeMap;
use std::path::Path;

use pessimist_files::{inherit_owner, read_if_present, read_versioned, write_versioned};
use pessimist_nn::Matrix;
use pessimist_site_policy::SitePolicy;
use pessimist_task::{Log, Task};
use serde::{Deserialize, Serialize};

use crate::ranges::RangeSet;

/// The metadata key of the Unix time, in microseconds, of the last row that a policy was fitted to.
pub(crate) const LOG_END_KEY: &str = "pessimist.log_end_microseconds";
const FORMAT_VERSION: u32 = 1;
/// The number of consecutive rows that are classified together, since a ramp or a rounding can move a single one.
const WINDOW_ROW_COUNT: usize = 24;
/// An offset below this fraction of the action's range cannot be told from the baseline's error.
const MIN_OFFSET_FRACTION: f32 = 0.002;

/// The contents of `policy.standalone.json`: for each series, periods in Unix microseconds.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StandalonePeriods {
    periods: BTreeMap<String, RangeSet>,
}

impl StandalonePeriods {
    /// Adds the periods of the file at `policy_path` to the stored ones. It looks only at rows that `is_unrecorded`.
    pub fn update_file(
        policy_path: &Path,
        task: &Task,
        log: &Log,
        is_unrecorded: &dyn Fn(&str, i64) -> bool,
    ) -> anyhow::Result<Self> {
        let path = policy_path.with_extension("standalone.json");
        let stored: Self = read_versioned(&path, 1..=FORMAT_VERSION)?.unwrap_or_default();
        let mut updated = stored.clone();
        // A file that cannot be loaded has not acted either.
        let policy = read_if_present(policy_path)?.and_then(|bytes| SitePolicy::from_onnx(&bytes).ok());
        let shape = (log.observation_count, log.action_count);
        if let Some(policy) =
            policy.filter(|policy| (policy.get_observation_count(), policy.get_action_count()) == shape)
        {
            let log_end = match policy.metadata.get(LOG_END_KEY).and_then(|text| text.parse().ok()) {
                Some(microseconds) => microseconds,
                None => jiff::Timestamp::try_from(policy_path.metadata()?.modified()?)?.as_microsecond(),
            };
            updated
                .add_matching_rows(&policy, task, log, &|series, time| time > log_end && is_unrecorded(series, time));
        }
        if updated != stored {
            write_versioned(&path, FORMAT_VERSION, &updated)?;
            inherit_owner(&path)?;
        }
        Ok(updated)
    }

    pub fn contains_row(&self, series: &str, microseconds: i64) -> bool {
        self.periods.get(series).is_some_and(|periods| periods.contains_value(microseconds))
    }

    /// Adds each window whose actions are nearer to those of `policy` than to its baseline.
    fn add_matching_rows(
        &mut self,
        policy: &SitePolicy,
        task: &Task,
        log: &Log,
        is_candidate: &dyn Fn(&str, i64) -> bool,
    ) {
        for segment in &log.segments {
            let series = &log.series_names[segment.series_index];
            let mut rows: Vec<usize> = segment.get_transition_rows().collect();
            rows.retain(|&row| !log.has_policy_action(row) && is_candidate(series, log.timestamps[row]));
            for rows in rows.chunk_by(|row, next| row + 1 == *next).flat_map(|run| run.chunks(WINDOW_ROW_COUNT)) {
                let observations = Matrix::from_fn(rows.len(), log.observation_count, |index, column| {
                    log.get_observation(rows[index])[column]
                });
                let ((actions, is_valid), baseline) =
                    (policy.compute_actions(&observations), policy.assess_states(&observations).baseline);
                let (mut progress, mut squared_offset) = (0.0, 0.0);
                for (index, &row) in rows.iter().enumerate().filter(|&(index, _)| is_valid[index]) {
                    for (action, variable) in task.actions.iter().enumerate() {
                        let [offset, logged_offset] = [actions[(index, action)], log.get_action(row)[action]]
                            .map(|value| (value - baseline[(index, action)]) / (variable.max - variable.min));
                        progress += offset * logged_offset;
                        squared_offset += offset * offset;
                    }
                }
                if squared_offset > MIN_OFFSET_FRACTION.powi(2) && progress > 0.5 * squared_offset {
                    let end = log.timestamps.get(rows[rows.len() - 1] + 1).filter(|_| !segment.is_terminal);
                    let end = end.copied().unwrap_or(log.timestamps[rows[rows.len() - 1]] + 1);
                    self.periods.entry(series.clone()).or_default().insert_range(log.timestamps[rows[0]]..end);
                }
            }
        }
    }
}
