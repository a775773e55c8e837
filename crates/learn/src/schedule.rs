//! What changes over the rounds of a run.

use serde::{Deserialize, Serialize};

/// The policy's step size at the end of a run, as a fraction of its initial one.
pub(crate) const FINAL_STEP_FACTOR: f32 = 0.1;
/// The exploration noise and the critic's learning rate at the end of a run, as fractions of their initial values.
pub(crate) const FINAL_CRITIC_FACTOR: f32 = 0.5;

/// A round's position in its run. Refused rounds count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundPosition {
    /// Starts at 0.
    pub index_in_run: usize,
    /// The number of rounds in the run.
    pub round_count: usize,
}

impl RoundPosition {
    /// Returns the fraction of the run that has passed.
    pub(crate) fn get_progress(self) -> f32 {
        (self.index_in_run as f32 / self.round_count.max(1) as f32).min(1.0)
    }

    /// Returns a factor that falls linearly from 1 at the start of the run to `final_factor` at its end.
    pub(crate) fn get_decay(self, final_factor: f32) -> f32 {
        1.0 + (final_factor - 1.0) * self.get_progress()
    }
}
