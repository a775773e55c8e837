//! The `[trial]` table of a site's config.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use pessimist_import::PlantAction;
use pessimist_task::Task;
use serde::{Deserialize, Serialize};

/// The default length of a block: ten hours of five-minute steps. It does not divide a day, so blocks start at every
/// time of day.
const DEFAULT_BLOCK_STEP_COUNT: f64 = 120.0;
/// By default, the dither is drawn this many times in each block.
const DEFAULT_HOLDS_PER_BLOCK: f64 = 5.0;
/// The block lengths that `trial.block_hours` may give.
const BLOCK_STEP_COUNTS: std::ops::RangeInclusive<f64> = 8.0..=10_000.0;

/// A plant's consent to a trial.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrialConfig {
    /// The dither's bound for each action, in the plant's units. An action that is not listed keeps the site policy's
    /// value.
    pub amplitude: BTreeMap<String, f64>,
    /// The default is 120 steps. Half a block must be enough for the plant to settle.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub block_hours: Option<f64>,
    /// How long each dither value is held. The default is a fifth of a block.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hold_hours: Option<f64>,
}

impl TrialConfig {
    pub(crate) fn get_block_seconds(&self, step_seconds: f64) -> f64 {
        self.block_hours.map_or(DEFAULT_BLOCK_STEP_COUNT * step_seconds, |hours| 3600.0 * hours)
    }

    pub(crate) fn get_hold_seconds(&self, step_seconds: f64) -> f64 {
        let default = (self.get_block_seconds(step_seconds) / DEFAULT_HOLDS_PER_BLOCK).max(step_seconds);
        self.hold_hours.map_or(default, |hours| 3600.0 * hours)
    }

    pub(crate) fn validate_durations(&self, step_seconds: f64) -> anyhow::Result<()> {
        let block_step_count = self.get_block_seconds(step_seconds) / step_seconds;
        ensure!(
            BLOCK_STEP_COUNTS.contains(&block_step_count),
            "trial.block_hours must span {BLOCK_STEP_COUNTS:?} steps, not {block_step_count}"
        );
        let hold_step_count = self.get_hold_seconds(step_seconds) / step_seconds;
        ensure!(
            (1.0..=0.5 * block_step_count).contains(&hold_step_count),
            "trial.hold_hours must span between 1 step and half a block of {block_step_count} steps, not \
             {hold_step_count} steps"
        );
        Ok(())
    }

    /// Returns each action's amplitude in the task's unit, and 0 for an action that is not listed.
    pub(crate) fn resolve_amplitudes(&self, task: &Task, actions: &[PlantAction]) -> anyhow::Result<Vec<f64>> {
        let names: Vec<_> = actions.iter().map(|action| &action.name).collect();
        let mut amplitudes = vec![0.0; actions.len()];
        for (name, &amplitude) in &self.amplitude {
            let mut variables = task.actions.iter();
            let index = variables
                .position(|action| &action.name == name || action.setpoint.as_ref() == Some(name))
                .with_context(|| format!("trial.amplitude has {name:?}, but the task's actions are {names:?}"))?;
            let action = &task.actions[index];
            amplitudes[index] = actions[index].convert_difference_to_task_unit(amplitude);
            let (min, max) = (action.step.unwrap_or(0.0), action.max - action.min);
            ensure!(
                amplitude == 0.0 || (min..=max).contains(&(amplitudes[index] as f32)),
                "trial.amplitude.{name} must be between {min} and {max} in the task's unit, not {}",
                amplitudes[index]
            );
        }
        Ok(amplitudes)
    }
}
