//! Tells when a live reading of exactly 0 may be a failed tag, whose cost would look like a saving.

use serde::{Deserialize, Serialize};

use crate::sensors::frozen::{ChangeStatistics, FROZEN_ROW_COUNT};
use crate::sensors::{JUMP_FACTOR, MAX_OUTAGE_FRACTION};

/// A reading that fluctuates too much to show a jump is suspect after this many steps at 0.
const SUSPECT_STEP_COUNT: usize = 12;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ZeroRuns {
    /// The steps of the ended runs that no switch-off explains, limited as in [`ChangeStatistics::step_count`].
    step_count: usize,
    /// Whether the latest change was a jump.
    is_abrupt: bool,
}

impl ZeroRuns {
    /// `changes` do not include `change` yet. `zero_step_count` is the length of the unexplained run that it ends.
    pub fn record_change(&mut self, change: f64, zero_step_count: Option<usize>, changes: &ChangeStatistics) {
        self.step_count += zero_step_count.map_or(0, |count| count.clamp(1, FROZEN_ROW_COUNT));
        self.is_abrupt = change.abs() * changes.step_count as f64 > JUMP_FACTOR * changes.change_sum;
    }

    /// Returns true if a run that has lasted `step_count` steps is unusual. As in import, frequent zeros are real.
    pub fn is_suspect(&self, step_count: usize, changes: &ChangeStatistics) -> bool {
        (self.is_abrupt || step_count >= SUSPECT_STEP_COUNT)
            && self.step_count as f64 <= MAX_OUTAGE_FRACTION * changes.step_count as f64
    }
}
