//! A plant's own limits on its setpoints and constraints: the `[limits]` table of a site's config.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::plant::deserialize_bound;
use crate::schema::{Schema, Slot};
use crate::settings::FieldSettings;
use crate::units::{Conversion, find_difference_unit};
use crate::{ActionLimits, Bounds, Constraint, Row, Task};

/// Keyed by the name of an action, of an action's absolute setpoint, or of a constraint. Values are in the units that
/// `[format.columns]` declares, like the advice.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Limits(pub BTreeMap<String, LimitEntry>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LimitEntry {
    #[serde(deserialize_with = "deserialize_bound")]
    pub min: Option<f64>,
    #[serde(deserialize_with = "deserialize_bound")]
    pub max: Option<f64>,
    pub ramp_per_hour: Option<f64>,
}

/// One of the task's actions as a plant applies it.
#[derive(Clone, Debug)]
pub struct PlantAction {
    /// The action's name, or its absolute setpoint's if that is what the plant logs and takes.
    pub name: String,
    /// The tag that holds the setpoint, unless an expression computes it.
    pub tag: Option<String>,
    /// The unit of a change of the plant's setpoint, if it is known.
    pub difference_unit: Option<String>,
    pub limits: ActionLimits,
    index: usize,
    is_absolute: bool,
    /// The conversion from the plant's unit to the task's.
    conversion: Conversion,
    /// The limits on `name` as the plant wrote them.
    entry: LimitEntry,
}

/// Only a constraint on a single column has a unit at the plant. For any other, the result names no column.
pub(crate) fn get_column_name(constraint: &Constraint) -> &str {
    constraint.expression.trim().trim_matches(['{', '}'])
}

impl Limits {
    pub(crate) fn get_entry(&self, name: &str) -> LimitEntry {
        self.0.get(name).copied().unwrap_or_default()
    }

    /// Returns the columns in whose unit an entry is given.
    pub(crate) fn list_columns(&self, task: &Task) -> Vec<String> {
        let actions = task.actions.iter().map(|action| [&action.name].into_iter().chain(&action.setpoint));
        let setpoints = actions.filter(|names| names.clone().any(|name| self.0.contains_key(name))).flatten();
        let constraints = task.constraints.iter().filter(|constraint| self.0.contains_key(&constraint.name));
        setpoints.cloned().chain(constraints.map(|constraint| get_column_name(constraint).into())).collect()
    }

    fn convert_entry(&self, name: &str, conversion: Conversion) -> Result<Bounds, String> {
        let LimitEntry { min, max, ramp_per_hour } = self.get_entry(name);
        let (min, max) = (min.unwrap_or(f64::NEG_INFINITY), max.unwrap_or(f64::INFINITY));
        if min.is_nan() || max.is_nan() || min > max || min == f64::INFINITY || max == f64::NEG_INFINITY {
            return Err(format!("limits.{name} needs min <= max, not min = {min} and max = {max}"));
        }
        if let Some(ramp) = ramp_per_hour.filter(|ramp| ramp.is_nan() || *ramp < 0.0) {
            return Err(format!("limits.{name}.ramp_per_hour must be at least 0, not {ramp}"));
        }
        // A negative scale swaps the bounds.
        let [first, second] = [min, max].map(|bound| conversion.convert_value(bound));
        Ok(Bounds { min: first.min(second), max: first.max(second), max_change_per_step: None })
    }

    /// Returns one entry for each of the task's actions.
    pub(crate) fn resolve_actions(
        &self,
        task: &Task,
        schema: &Schema,
        fields: &[FieldSettings],
    ) -> Result<Vec<PlantAction>, String> {
        let action_names = task.actions.iter().flat_map(|action| [&action.name].into_iter().chain(&action.setpoint));
        let names: Vec<_> = action_names.chain(task.constraints.iter().map(|constraint| &constraint.name)).collect();
        if let Some(name) = self.0.keys().find(|name| !names.contains(name)) {
            return Err(format!("limits has {name:?}, but the task's actions and constraints are {names:?}"));
        }
        let mut actions = Vec::new();
        for (index, action) in task.actions.iter().enumerate() {
            let setpoint_index = task.find_setpoint_input(action);
            let field_index = schema.find_field_index(setpoint_index.map_or(Slot::Action(index), Slot::Input));
            let (field, conversion) = (&schema.fields[field_index], fields[field_index].conversion);
            let convert_bounds = |name: &str| {
                // Only the logged one of an offset and its absolute setpoint has a known zero point.
                let offset = if name == field.name { conversion.offset } else { 0.0 };
                let bounds = self.convert_entry(name, Conversion { offset, ..conversion })?;
                let convert_ramp = |ramp: f64| ramp * conversion.scale.abs() * task.step_seconds / 3600.0;
                let max_change_per_step = self.get_entry(name).ramp_per_hour.map(convert_ramp);
                Ok::<_, String>(Bounds { max_change_per_step, ..bounds })
            };
            let mut limits = ActionLimits::from_variable(action);
            let bounds = convert_bounds(&action.name)?;
            limits.range =
                Bounds { min: bounds.min.max(limits.range.min), max: bounds.max.min(limits.range.max), ..bounds };
            if limits.range.min as f32 > limits.range.max as f32 {
                return Err(format!(
                    "limits.{0} allows {1} to {2} in the task's unit, which is outside the task's range of {3} to \
                     {4}; if the limits have another unit, set format.columns.{0}.unit",
                    action.name, bounds.min, bounds.max, action.min, action.max
                ));
            }
            limits.range.min = limits.range.min.min(limits.range.max);
            if let Some(name) = action.setpoint.as_ref().filter(|&name| self.0.contains_key(name)) {
                if setpoint_index.is_none() && conversion != Conversion::IDENTITY {
                    return Err(format!(
                        "the unit of limits.{name} is ambiguous, because the task has no input {name:?} and \
                         format.columns.{} converts only the offset; log the offset in the task's unit",
                        action.name
                    ));
                }
                limits.absolute = Some(convert_bounds(name)?);
            }
            let ramps = limits.absolute.iter().chain([&limits.range]).filter_map(|bounds| bounds.max_change_per_step);
            // The policy would take control and then hold the action at its current value.
            if let Some((step, ramp)) = action.step.zip(ramps.reduce(f64::min))
                && (ramp as f32) < step
            {
                return Err(format!(
                    "ramp_per_hour in limits lets {} change by {} per step in the task's unit, which is less than its \
                     step of {step}",
                    action.name, ramp as f32
                ));
            }
            let unit =
                fields[field_index].unit.as_ref().or(field.unit.as_ref()).filter(|_| !fields[field_index].is_scaled);
            actions.push(PlantAction {
                name: field.name.clone(),
                tag: field.expression.is_none().then(|| fields[field_index].tag.clone()),
                difference_unit: unit.map(|unit| find_difference_unit(unit).trim_start_matches("delta_").into()),
                limits,
                index,
                is_absolute: setpoint_index.is_some(),
                conversion,
                entry: self.get_entry(&field.name),
            });
        }
        Ok(actions)
    }

    /// Returns the lower and upper bound of each of the task's constraints, in the task's unit.
    pub(crate) fn resolve_constraints(
        &self,
        task: &Task,
        schema: &Schema,
        fields: &[FieldSettings],
    ) -> Result<Vec<(f32, f32)>, String> {
        let mut all_bounds = Vec::new();
        for constraint in &task.constraints {
            let name = &constraint.name;
            let entry = self.get_entry(name);
            // `check_site_values` reports an unanswered bound.
            if constraint.per_site && entry.min.iter().chain(&entry.max).any(|bound| bound.is_nan()) {
                all_bounds.push((f32::NEG_INFINITY, f32::INFINITY));
                continue;
            }
            if entry.ramp_per_hour.is_some() {
                return Err(format!("limits.{name} is a constraint, so it takes min and max but no ramp_per_hour"));
            }
            let index = schema.fields.iter().position(|field| field.name == get_column_name(constraint));
            let bounds =
                self.convert_entry(name, index.map_or(Conversion::IDENTITY, |index| fields[index].conversion))?;
            let [min, max] = [(bounds.min, constraint.min), (bounds.max, constraint.max)]
                .map(|(own, shared)| shared.filter(|_| own.is_infinite()).unwrap_or(own as f32));
            if min > max {
                return Err(format!("limits.{name} gives the constraint min = {min} and max = {max}; set both"));
            }
            all_bounds.push((min, max));
        }
        Ok(all_bounds)
    }
}

impl PlantAction {
    /// Returns true if the plant takes an offset, but has a ramp on the sum of that and its base.
    pub fn has_implicit_ramp(&self) -> bool {
        !self.is_absolute && self.limits.absolute.is_some_and(|bounds| bounds.max_change_per_step.is_some())
    }

    /// Returns the action and the base from which the ramps start in `row`.
    pub fn find_ramp_origin(&self, row: &Row) -> [f32; 2] {
        let (action, base) = (row.previous_action[self.index], row.previous_action_bases[self.index]);
        // A row's own setpoint is the decision being advised on, so it starts the ramp only if no earlier one is known.
        match action.is_nan() || self.limits.absolute.is_some() && base.is_nan() {
            true => [row.action[self.index], row.action_bases[self.index]],
            false => [action, base],
        }
    }

    /// Returns the action nearest to `value` that the limits, the ramps and the step allow in `row`.
    pub fn limit_value(&self, row: &Row, value: f32) -> Result<f32, String> {
        self.limit_value_from(self.find_ramp_origin(row), row, value)
    }

    fn limit_value_from(
        &self,
        [previous_action, previous_base]: [f32; 2],
        row: &Row,
        value: f32,
    ) -> Result<f32, String> {
        let Self { name, limits, index, .. } = self;
        let base = row.action_bases[*index];
        if !value.is_finite() {
            return Err(format!("the policy gives {value} for {name}"));
        }
        if base.is_nan() && (self.is_absolute || limits.absolute.is_some()) {
            return Err(format!("the value of offset_from for {name} is unknown"));
        }
        if limits.has_ramp() && previous_action.is_nan() {
            return Err(format!("{name} has a ramp limit, but its current value is unknown"));
        }
        let (min, max) = limits.shrink_to_steps(limits.find_range(base, previous_action, previous_base));
        if min <= max {
            Ok(limits.round_to_step(value.into()).clamp(min, max) as f32)
        } else if limits.has_ramp() {
            Err(format!("{name} is too far outside its limits to return within one step's ramp"))
        } else {
            Err(format!("no value of {name} is within both the task's range and the plant's limits"))
        }
    }

    /// Returns the action that keeps `setpoint`, which is in the plant's unit and was advised earlier in the step of
    /// `row`. It differs only as far as the limits, or a change of the setpoint in force, require.
    pub fn hold_setpoint(&self, row: &Row, setpoint: f64) -> Result<f32, String> {
        let (value, base) = (self.conversion.convert_value(setpoint), row.action_bases[self.index]);
        let origin = self.find_ramp_origin(row);
        if self.has_implicit_ramp() {
            // The offset cancels the change of its base since the row before.
            return self.limit_value_from(origin, row, (value + f64::from(origin[1] - base)) as f32);
        }
        let origin = if row.action[self.index].is_finite() { [row.action[self.index], base] } else { origin };
        self.limit_value_from(origin, row, (value - if self.is_absolute { base.into() } else { 0.0 }) as f32)
    }

    /// Limits `value`, a result of [`Self::hold_setpoint`], to the ramps from `step_origin`, the origin of the step's
    /// first advice. Cancelling a base moves the offset in every row, and rounding it moves the sum. What a plant
    /// operator has set beyond these ramps stays allowed.
    pub fn limit_step_change(&self, step_origin: [f32; 2], row: &Row, value: f32) -> Result<f32, String> {
        let (origin, base) = (self.find_ramp_origin(row), f64::from(row.action_bases[self.index]));
        let find_range = |bounds: Option<Bounds>, get_value: fn([f32; 2]) -> f32| {
            let max_change = bounds.and_then(|bounds| bounds.max_change_per_step).unwrap_or(f64::INFINITY);
            let [start, current] = [step_origin, origin].map(|origin| f64::from(get_value(origin)));
            (current.min(start - max_change), current.max(start + max_change))
        };
        let offsets = find_range(Some(self.limits.range), |[action, _]| action);
        let sums = find_range(self.limits.absolute, |[action, base]| action + base);
        let (min, max) = self.limits.shrink_to_steps((offsets.0.max(sums.0 - base), offsets.1.min(sums.1 - base)));
        if min > max {
            return Err(format!("the base of {} has changed by more than one step's ramps allow", self.name));
        }
        self.limit_value_from(origin, row, f64::from(value).clamp(min, max) as f32)
    }

    /// Returns the action `value` as the plant logs it, whether or not it is within the limits.
    pub fn convert_logged_value(&self, row: &Row, value: f32) -> f64 {
        let base = if self.is_absolute { row.action_bases[self.index].into() } else { 0.0 };
        self.conversion.invert_value(base + f64::from(value))
    }

    /// Returns the setpoint that the plant takes for the action `value`, which [`Self::limit_value`] has limited.
    pub fn convert_to_plant_unit(&self, row: &Row, value: f32) -> f64 {
        let setpoint = self.convert_logged_value(row, value);
        // Rounding to single precision may have moved a value at a limit past it.
        setpoint.clamp(self.entry.min.unwrap_or(f64::NEG_INFINITY), self.entry.max.unwrap_or(f64::INFINITY))
    }

    pub fn convert_difference_to_task_unit(&self, difference: f64) -> f64 {
        difference * self.conversion.scale.abs()
    }
}
