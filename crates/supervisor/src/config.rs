//! The `[supervisor]` table of a site's config.

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use crate::TrialConfig;

/// What only the plant knows. An absent rate is taken from its log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SupervisorConfig {
    /// The series that are separate control loops. Any other series continues the accounts of the latest such series.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub loops: Vec<String>,
    /// How long an offset affects the plant. It is half a block.
    pub settling_hours: Option<f64>,
    /// An older live row gets no setpoints.
    pub max_delay_seconds: Option<f64>,
    /// The percentages of the own controller's running time with a violated constraint, an unreadable constraint, and
    /// an unknown reward.
    pub violation_percent: Option<f64>,
    pub unreadable_percent: Option<f64>,
    pub unknown_reward_percent: Option<f64>,
    /// How often the plant stops under its own controller.
    pub stops_per_day: Option<f64>,
}

impl SupervisorConfig {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Returns `trial` with the block length that `settling_hours` implies, unless it has its own.
    pub fn apply_to_trial(&self, trial: &TrialConfig) -> TrialConfig {
        let block_hours = trial.block_hours.or(self.settling_hours.map(|hours| 2.0 * hours));
        TrialConfig { block_hours, ..trial.clone() }
    }

    pub(crate) fn validate_values(&self, trial: &TrialConfig, step_seconds: f64) -> anyhow::Result<()> {
        let step_hours = step_seconds / 3600.0;
        let max_settling_hours = trial.block_hours.map_or(5000.0 * step_hours, |hours| hours / 2.0);
        for (name, value, range) in [
            ("settling_hours", self.settling_hours, 4.0 * step_hours..=max_settling_hours),
            ("max_delay_seconds", self.max_delay_seconds, 0.0..=30.0 * 86_400.0),
            ("violation_percent", self.violation_percent, 0.0..=100.0),
            ("unreadable_percent", self.unreadable_percent, 0.0..=100.0),
            ("unknown_reward_percent", self.unknown_reward_percent, 0.0..=100.0),
            ("stops_per_day", self.stops_per_day, 0.0..=24.0 / step_hours),
        ] {
            if let Some(value) = value {
                let (min, max) = (range.start(), range.end());
                ensure!(range.contains(&value), "supervisor.{name} must be between {min} and {max}, not {value}");
            }
        }
        Ok(())
    }
}
