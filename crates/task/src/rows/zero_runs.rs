//! Tells when a live reading of exactly 0 may be a failed tag, whose cost would look like a saving.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::file_coverage::DAY_MICROSECONDS;
use crate::sensors::frozen::{ChangeStatistics, FROZEN_ROW_COUNT};
use crate::sensors::{JUMP_FACTOR, MAX_OUTAGE_FRACTION};

/// A reading that fluctuates too much to show a jump is suspect after this many steps at 0.
const SUSPECT_STEP_COUNT: usize = 12;
/// The times of a weekly rest vary by this much, including a change of daylight saving time.
const SCHEDULE_TOLERANCE_MICROSECONDS: i64 = DAY_MICROSECONDS / 12;
/// A longer run than a weekend with two holidays is a failure.
const MAX_REST_MICROSECONDS: i64 = 4 * DAY_MICROSECONDS;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ZeroRuns {
    /// The steps of the ended runs that no switch-off explains, limited as in [`ChangeStatistics::step_count`].
    step_count: usize,
    /// Whether the latest change was a jump.
    is_abrupt: bool,
    /// The start and the end of the latest run of at least [`FROZEN_ROW_COUNT`] steps that may have been a rest.
    long_run_microseconds: Option<(i64, i64)>,
}

impl ZeroRuns {
    /// `changes` do not include `change` yet. `zero_step_count` is the length of the unexplained run that it ends.
    pub fn record_change(&mut self, change: f64, zero_step_count: Option<usize>, changes: &ChangeStatistics) {
        self.step_count += zero_step_count.map_or(0, |count| count.clamp(1, FROZEN_ROW_COUNT));
        self.is_abrupt = change.abs() * changes.step_count as f64 > JUMP_FACTOR * changes.change_sum;
    }

    pub fn record_long_run(&mut self, microseconds: Range<i64>) {
        if microseconds.end - microseconds.start <= MAX_REST_MICROSECONDS {
            self.long_run_microseconds = Some((microseconds.start, microseconds.end));
        }
    }

    /// Returns true if the latest long run covered the same time of the previous week, as on weekends.
    pub fn is_weekly_rest(&self, timestamp: i64) -> bool {
        self.long_run_microseconds.is_some_and(|(start, end)| {
            (start - SCHEDULE_TOLERANCE_MICROSECONDS..end + SCHEDULE_TOLERANCE_MICROSECONDS)
                .contains(&(timestamp - 7 * DAY_MICROSECONDS))
        })
    }

    /// Returns true if a run that has lasted `step_count` steps is unusual. As in import, frequent zeros are real.
    pub fn is_suspect(&self, step_count: usize, changes: &ChangeStatistics) -> bool {
        (self.is_abrupt || step_count >= SUSPECT_STEP_COUNT)
            && self.step_count as f64 <= MAX_OUTAGE_FRACTION * changes.step_count as f64
    }
}
