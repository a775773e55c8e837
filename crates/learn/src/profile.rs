//! What adapts the global policy to one site's units.

use pessimist_task::{Log, Task};
use serde::{Deserialize, Serialize};

use crate::statistics::sum_deviations;

/// The magnitude of an observation that a site lacks.
const ABSENT: f32 = -1.0;

/// The magnitude of each observation at one site. It determines the site's size and its absent columns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteProfile {
    magnitudes: Vec<f32>,
}

impl SiteProfile {
    /// Measures the root mean square of each observation in `log`.
    pub fn from_log(log: &Log) -> Self {
        let squares = sum_deviations(&log.observations, &vec![0.0; log.observation_count], |value| value * value);
        let compute_magnitude = |(sum, &is_absent): (&f64, &bool)| {
            if is_absent { ABSENT } else { (sum / log.count_rows().max(1) as f64).sqrt() as f32 }
        };
        Self { magnitudes: squares.iter().zip(&log.is_observation_absent).map(compute_magnitude).collect() }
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

    /// Returns `None` if the site lacks `observation`.
    pub(crate) fn get_magnitude(&self, observation: usize) -> Option<f32> {
        self.magnitudes.get(observation).copied().filter(|&magnitude| magnitude >= 0.0)
    }

    pub(crate) fn is_absent(&self, observation: usize) -> bool {
        self.get_magnitude(observation).is_none()
    }
}

/// The observations that are proportional to a plant's size. The default has none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SizeScaling {
    /// The first one measures the size.
    pub observations: Vec<usize>,
    /// The first observation's magnitude at a site of size 1.
    pub unit_magnitude: f32,
}

impl SizeScaling {
    /// Returns the ratio of `observation` at the site of `profile` to its value at a site of size 1.
    pub fn get_factor(&self, profile: &SiteProfile, observation: usize) -> f32 {
        if !self.observations.contains(&observation) {
            return 1.0;
        }
        let magnitude = profile.get_magnitude(self.observations[0]).filter(|&magnitude| magnitude > 0.0);
        magnitude.map_or(1.0, |magnitude| (magnitude / self.unit_magnitude).clamp(1e-9, 1e9))
    }
}
