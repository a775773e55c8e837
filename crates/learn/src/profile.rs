//! What adapts the global policy to one site's units.

use pessimist_task::{Log, Task};
use serde::{Deserialize, Serialize};

use crate::statistics::sum_deviations;

/// The magnitude of each observation at one site. It determines the site's size and its absent columns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteProfile {
    magnitudes: Vec<f32>,
}

impl SiteProfile {
    /// Measures the root mean square of each observation in `log`.
    pub fn from_log(log: &Log) -> Self {
        let squares = sum_deviations(&log.observations, &vec![0.0; log.observation_count], |value| value * value);
        Self { magnitudes: squares.iter().map(|sum| (sum / log.count_rows().max(1) as f64).sqrt() as f32).collect() }
    }

    /// Returns the length of [`Self::to_values`].
    pub fn count_values(task: &Task) -> usize {
        task.observations.len()
    }

    /// Returns finite values for a tensor.
    pub fn to_values(&self) -> Vec<f32> {
        self.magnitudes.clone()
    }

    /// Accepts any [`Self::count_values`] finite values.
    pub fn from_values(values: &[f32]) -> Self {
        Self { magnitudes: values.to_vec() }
    }
}
