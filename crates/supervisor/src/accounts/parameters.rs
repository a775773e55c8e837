//! The parameters of the accounts. The journal records each change, so its reader needs no config and no policy.

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use super::allowances::{Limit, list_limits};
use crate::calibration::Calibration;
use crate::settings::Settings;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct AccountParameters {
    pub step_microseconds: i64,
    pub steps_per_hour: f64,
    pub settling_step_count: usize,
    pub equipment_changed: Option<Timestamp>,
    pub loops: Vec<String>,
    /// One for each [`super::Allowance`].
    pub limits: [Limit; 4],
    /// The fraction of the own controller's steps without a reward, as declared or logged.
    #[serde(default)]
    pub own_gap_rate: f64,
    pub reference: ReferenceParameters,
}

/// The fields of [`crate::calibration::CostReference`] with the same names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReferenceParameters {
    pub bias: f64,
    pub hourly_error: f64,
    pub daily_error: f64,
    pub window_step_count: usize,
}

impl AccountParameters {
    /// Returns the parameters of a state that no process has continued yet.
    pub fn create_initial(equipment_changed: Option<Timestamp>) -> Self {
        Self { equipment_changed, limits: list_limits(&Default::default(), &Default::default()), ..Self::default() }
    }

    /// Without `calibration`, the values from the log stay those of `self`. So does a later `equipment_changed` that
    /// has passed by `now`, since a config that is restored and replaced again must not reset the accounts twice.
    pub fn derive_parameters(&self, settings: &Settings, calibration: Option<&Calibration>, now: Timestamp) -> Self {
        let reference = calibration.and_then(|calibration| calibration.reference.as_ref());
        Self {
            step_microseconds: settings.step_microseconds,
            steps_per_hour: settings.steps_per_hour,
            settling_step_count: settings.settling_step_count,
            equipment_changed: settings.equipment_changed.max(self.equipment_changed.filter(|&time| time <= now)),
            loops: settings.config.loops.clone(),
            limits: match calibration {
                None if self.step_microseconds > 0 => self.limits,
                _ => list_limits(&settings.config, calibration.unwrap_or(&Calibration::default())),
            },
            own_gap_rate: match (settings.config.unknown_reward_percent, calibration) {
                (Some(percent), _) => percent / 100.0,
                (None, Some(calibration)) => calibration.own_rates.gap_fraction,
                (None, None) => self.own_gap_rate,
            },
            reference: reference.map_or(self.reference, |reference| ReferenceParameters {
                bias: reference.bias,
                hourly_error: reference.hourly_error,
                daily_error: reference.daily_error,
                window_step_count: reference.count_window_steps(),
            }),
        }
    }

    /// Returns whether `equipment_changed` names a later day than in `earlier`. Another time zone moves the same date
    /// by less.
    pub fn has_newer_equipment(&self, earlier: &Self) -> bool {
        /// The length of the day on which summer time begins.
        const MIN_DAY: SignedDuration = SignedDuration::from_hours(23);
        let is_later =
            |time: Timestamp| earlier.equipment_changed.is_none_or(|other| time.duration_since(other) >= MIN_DAY);
        self.equipment_changed.is_some_and(is_later)
    }

    pub fn get_step_hours(&self) -> f64 {
        self.steps_per_hour.recip()
    }

    pub fn get_block_hours(&self) -> f64 {
        2.0 * self.settling_step_count as f64 * self.get_step_hours()
    }

    /// Returns the gain per step of a moving average with a time constant of `hours`.
    pub fn compute_gain(&self, hours: f64) -> f64 {
        (hours * self.steps_per_hour).max(1.0).recip()
    }
}
