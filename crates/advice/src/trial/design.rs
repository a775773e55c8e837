//! A trial's resolved settings, and the samples that it records.

use serde::{Deserialize, Serialize};

use super::Schedule;
use crate::policy::Guidance;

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
    /// Whether every block is the policy's, with no dither and no search.
    pub is_frozen: bool,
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
        self.max - self.min > f32::from(self.is_disturbance) * 0.025 * self.max.abs()
    }
}

/// Returns the indices of the varying disturbances and controlled observations.
pub(crate) fn partition_observations(observations: &[ObservationScale]) -> (Vec<usize>, Vec<usize>) {
    (0..observations.len())
        .filter(|&index| observations[index].is_varying())
        .partition(|&index| observations[index].is_disturbance)
}

impl Design {
    /// Returns the gain per step of a first-order lag whose time constant is `block_fraction` of a block.
    pub fn compute_lag_gain(&self, block_fraction: f64) -> f64 {
        (1.0 + block_fraction * self.count_block_steps() as f64).recip()
    }

    /// Passes `input` through first-order lags in series, for one step.
    pub fn advance_lags(&self, lags: &mut [f64], block_fractions: &[f64], mut input: f64) {
        for (lag, &fraction) in lags.iter_mut().zip(block_fractions) {
            *lag += self.compute_lag_gain(fraction) * (input - *lag);
            input = *lag;
        }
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
    /// The logged action once the next row gives it, and until then the advised one or the baseline's.
    pub action: Vec<f32>,
    /// The site policy's action and the advised one, each minus the baseline.
    pub policy_deviations: Vec<f32>,

    pub deviations: Vec<f32>,
    pub dither: Vec<f32>,
    /// It is computed again from the policy after a restart.
    #[serde(skip)]
    pub guidance: Vec<Guidance>,
    /// The change that limits and constraints made to the planned action.
    pub corrections: Vec<f32>,
    /// The logged action minus the advised one, or minus the baseline's.
    pub execution_errors: Vec<f32>,
    pub is_policy_block: bool,
    /// Whether setpoints were advised, which a fallback prevents in a policy block.
    pub is_controlled: bool,
    pub is_followed: bool,
    pub is_familiar: bool,
    pub reward: Option<f32>,
}

impl Sample {
    pub fn get_reward(&self) -> f64 {
        self.reward.unwrap_or(0.0).into()
    }
}
