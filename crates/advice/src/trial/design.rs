//! A trial's resolved settings, and the samples that it records.

use serde::{Deserialize, Serialize};

use super::Schedule;

/// What is the same for every series and step.
#[derive(Clone)]
pub(crate) struct Design {
    pub schedule: Schedule,
    pub step_microseconds: i64,
    pub hold_microseconds: i64,
    /// For each action, in the task's unit.
    pub amplitudes: Vec<f64>,
    pub observations: Vec<ObservationScale>,
    pub constraint_bounds: Vec<(f32, f32)>,
    /// Whether the reward contradicts the other plants', as with a wrong meter, so that it must not guide the search.
    pub is_reward_suspect: bool,
}

/// An observation's range at the plant when the trial began. It stays fixed, because the offsets are indexed by it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ObservationScale {
    pub name: String,
    pub is_disturbance: bool,
    pub min: f32,
    pub max: f32,
}

impl ObservationScale {
    /// Returns false for a site constant and for an absent sensor.
    pub fn is_varying(&self) -> bool {
        self.max - self.min > 0.025 * self.max.abs()
    }
}

/// Returns the indices of the varying disturbances and controlled observations.
pub(crate) fn partition_observations(observations: &[ObservationScale]) -> (Vec<usize>, Vec<usize>) {
    (0..observations.len())
        .filter(|&index| observations[index].is_varying())
        .partition(|&index| observations[index].is_disturbance)
}

impl Design {
    pub fn count_hold_steps(&self) -> f64 {
        self.hold_microseconds as f64 / self.step_microseconds as f64
    }

    pub fn count_block_steps(&self) -> usize {
        (self.schedule.block_microseconds / self.step_microseconds) as usize
    }

    pub fn is_next_step(&self, earlier_microseconds: i64, later_microseconds: i64) -> bool {
        (later_microseconds - earlier_microseconds - self.step_microseconds).abs() <= self.step_microseconds / 2
    }
}

/// One step of a series. All values are finite, and an absent one is 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sample {
    pub microseconds: i64,
    pub observation: Vec<f32>,
    /// The distance to each bound of the constraints, which is negative in a violation.
    pub margins: Vec<f32>,
    /// The site policy's action, the shared policy's and the advised one, each minus the baseline.
    pub policy_deviations: Vec<f32>,
    pub shared_deviations: Vec<f32>,
    pub deviations: Vec<f32>,
    pub dither: Vec<f32>,
    /// The change that limits and constraints made to the planned action.
    pub corrections: Vec<f32>,
    pub is_policy_block: bool,
    /// Whether setpoints were advised, which a fallback prevents in a policy block.
    pub is_controlled: bool,
    pub is_followed: bool,
    pub reward: Option<f32>,
}
