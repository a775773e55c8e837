//! A plant's own limits on its setpoints: the `[limits]` table of a site's config.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Task;
use crate::settings::Settings;
use crate::table::Slot;
use crate::units::Conversion;

/// Keyed by the task's action name. Values are in the plant's own units, like its log and the advice.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Limits(BTreeMap<String, LimitEntry>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct LimitEntry {
    min: Option<f64>,
    max: Option<f64>,
    ramp_per_hour: Option<f64>,
}

/// One action's limits in the plant's units.
pub(crate) struct ActionLimits {
    /// From the plant's units to the task's.
    conversion: Conversion,
    min: f64,
    max: f64,
    pub max_change_per_step: Option<f64>,
}

impl Limits {
    /// Returns one entry for each of the task's actions.
    pub(crate) fn resolve_actions(&self, settings: &Settings) -> Result<Vec<ActionLimits>, String> {
        let Task { actions, step_seconds, .. } = &settings.task;
        let names: Vec<_> = actions.iter().map(|action| &action.name).collect();
        if let Some(name) = self.0.keys().find(|name| !names.contains(name)) {
            return Err(format!("limits has {name:?}, but the task's actions are {names:?}"));
        }
        let resolve_action = |(index, name): (usize, &String)| {
            let LimitEntry { min, max, ramp_per_hour } = self.0.get(name).copied().unwrap_or_default();
            let (min, max) = (min.unwrap_or(f64::NEG_INFINITY), max.unwrap_or(f64::INFINITY));
            if min.is_nan() || max.is_nan() || min > max || min == f64::INFINITY || max == f64::NEG_INFINITY {
                return Err(format!("limits.{name} needs min <= max, not min = {min} and max = {max}"));
            }
            if let Some(ramp) = ramp_per_hour.filter(|ramp| ramp.is_nan() || *ramp < 0.0) {
                return Err(format!("limits.{name}.ramp_per_hour must be at least 0, not {ramp}"));
            }
            let conversion = settings.fields[settings.schema.find_field_index(Slot::Action(index))].conversion;
            let max_change_per_step = ramp_per_hour.map(|ramp| ramp * step_seconds / 3600.0);
            Ok(ActionLimits { conversion, min, max, max_change_per_step })
        };
        names.iter().copied().enumerate().map(resolve_action).collect()
    }
}

impl ActionLimits {
    pub fn convert_to_plant_unit(&self, value: f32) -> f64 {
        (f64::from(value) - self.conversion.offset) / self.conversion.scale
    }

    /// Returns the lowest and highest setpoint allowed after `current`, which is in the task's unit.
    pub fn find_allowed_range(&self, current: Option<f32>) -> Result<(f64, f64), &'static str> {
        let Some(max_change) = self.max_change_per_step else { return Ok((self.min, self.max)) };
        let current = self.convert_to_plant_unit(current.ok_or("has a ramp limit, but its current value is unknown")?);
        let (min, max) = (self.min.max(current - max_change), self.max.min(current + max_change));
        if min <= max { Ok((min, max)) } else { Err("is too far outside its limits to return within one step's ramp") }
    }
}
