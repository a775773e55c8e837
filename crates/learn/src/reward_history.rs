//! How far back a log reaches, and where its reward has a step. Only logs of the same time can tell a price from a fault.
//!
//! Time is counted in transitions before the log's end, since a date could single out a row that a task selects.

use pessimist_nn::TensorMap;
use serde::{Deserialize, Serialize};

/// The number of consecutive periods of a log that each get their own gain of the reward.
pub const GAIN_PERIOD_COUNT: usize = 16;
/// The key in an upload's metadata. It is optional, so agents that do not write it have the same learner version.
const METADATA_KEY: &str = "reward_history";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RewardHistory {
    /// That of the whole log, which the site's heartbeat has too.
    pub transition_count: usize,
    /// The number of periods after a significant step of the reward.
    pub periods_since_step: Option<usize>,
}

impl RewardHistory {
    pub fn write_metadata(&self, tensors: &mut TensorMap) {
        tensors.metadata.insert(METADATA_KEY.into(), serde_json::to_string(self).expect("plain data serializes"));
    }

    pub fn from_metadata(tensors: &TensorMap) -> Option<Self> {
        serde_json::from_str(tensors.metadata.get(METADATA_KEY)?).ok()
    }

    pub fn get_period_length(&self) -> f32 {
        self.transition_count.max(1) as f32 / GAIN_PERIOD_COUNT as f32
    }

    /// Returns whether this log would show a step that lies `period_count` of the periods of `other` back. That needs
    /// half of its own period after the step, and as much before the earliest time that `other` cannot tell from it.
    pub fn can_show_step(&self, other: &Self, period_count: usize) -> bool {
        let ratio = other.get_period_length() / self.get_period_length();
        ratio * period_count as f32 >= 0.5 && ratio * (period_count as f32 + 0.5) <= GAIN_PERIOD_COUNT as f32 - 0.5
    }
}
