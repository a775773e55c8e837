//! When a log was recorded, and when its reward changed. Only logs of the same dates can tell a price from a fault.

use pessimist_nn::TensorMap;
use serde::{Deserialize, Serialize};

/// The number of consecutive periods of a log that each get their own gain of the reward.
pub const GAIN_PERIOD_COUNT: usize = 16;
/// The key in an upload's metadata. It is optional, so agents that do not write it have the same learner version.
const METADATA_KEY: &str = "log_hours";

/// Each interval is in whole hours since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogDates {
    pub log: [i32; 2],
    /// The interval in which the reward has a significant step.
    pub reward_step: Option<[i32; 2]>,
}

impl LogDates {
    pub fn write_metadata(&self, tensors: &mut TensorMap) {
        tensors.metadata.insert(METADATA_KEY.into(), serde_json::to_string(self).expect("plain data serializes"));
    }

    pub fn from_metadata(tensors: &TensorMap) -> Option<Self> {
        serde_json::from_str(tensors.metadata.get(METADATA_KEY)?).ok()
    }

    pub fn count_hours(&self) -> i64 {
        (i64::from(self.log[1]) - i64::from(self.log[0])).max(1)
    }

    /// Returns whether this log would show a step in `interval`. That needs half a period before it and after it.
    pub fn can_show_step(&self, interval: [i32; 2]) -> bool {
        let ([first, last], margin) = (self.log.map(i64::from), self.count_hours() / (2 * GAIN_PERIOD_COUNT as i64));
        first + margin <= interval[0].into() && last - margin >= interval[1].into()
    }
}
