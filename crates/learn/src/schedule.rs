//! What changes over the rounds of a run.

use serde::{Deserialize, Serialize};

/// The share of a run after which the trial without the margin starts.
const TRIAL_PROGRESS: f32 = 0.2;

/// A round's position in its run. Refused rounds count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundPosition {
    /// Starts at 0.
    pub index_in_run: usize,
    pub round_count: usize,
}

impl RoundPosition {
    /// Returns the fraction of the run that has passed.
    pub(crate) fn get_progress(self) -> f32 {
        (self.index_in_run as f32 / self.round_count.max(1) as f32).min(1.0)
    }

    /// The policy does not follow the critics in the first rounds, while they are inaccurate.
    pub(crate) fn is_warmup(self) -> bool {
        self.index_in_run < self.round_count.div_ceil(16).min(3) && self.round_count > 1
    }

    /// The margin is kept for the first part of a run, so that its trial has a good policy to return to.
    pub(crate) fn is_trial_due(self) -> bool {
        self.get_progress() >= TRIAL_PROGRESS
    }

    /// Returns a factor that falls linearly from 1 at the start of the run to `final_factor` at its end.
    pub(crate) fn get_decay(self, final_factor: f32) -> f32 {
        1.0 + (final_factor - 1.0) * self.get_progress()
    }
}
