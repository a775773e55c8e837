//! The values that an action may take at one plant. Training and advice both use this, so they cannot disagree.

use serde::Serialize;

use crate::Variable;

/// The fraction of a step by which rounding may put a grid value outside a bound that is meant to include it.
const STEP_TOLERANCE: f64 = 1e-4;

/// A range and a ramp rate, in the task's unit. `min` and `max` may be infinite.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Bounds {
    pub min: f64,
    pub max: f64,
    pub max_change_per_step: Option<f64>,
}

impl Bounds {
    /// A `previous` of NaN disables the ramp, since `f64::min` and `f64::max` ignore NaN.
    fn find_range(&self, previous: f64) -> (f64, f64) {
        let max_change = self.max_change_per_step.unwrap_or(f64::INFINITY);
        (self.min.max(previous - max_change), self.max.min(previous + max_change))
    }
}

/// The task's and the plant's limits on one action, in the task's unit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct ActionLimits {
    /// Bounds on the action itself. They are within the task's range.
    pub range: Bounds,
    /// Bounds on the action plus its base, the value of [`Variable::offset_from`].
    pub absolute: Option<Bounds>,
    /// The action takes only the values `step_origin + n * step`.
    pub step: Option<f64>,
    pub step_origin: f64,
}

impl ActionLimits {
    /// Returns the limits at a plant that sets none of its own.
    pub fn from_variable(action: &Variable) -> Self {
        Self {
            range: Bounds { min: action.min.into(), max: action.max.into(), max_change_per_step: None },
            absolute: None,
            step: action.step.map(f64::from),
            step_origin: action.min.into(),
        }
    }

    pub fn has_ramp(&self) -> bool {
        self.absolute.iter().chain([&self.range]).any(|bounds| bounds.max_change_per_step.is_some())
    }

    /// Returns the lowest and highest allowed action. The first exceeds the second if no action is allowed.
    ///
    /// A `previous_action` of NaN disables the ramps. The bases are used only with `self.absolute`.
    pub fn find_range(&self, base: f32, previous_action: f32, previous_base: f32) -> (f64, f64) {
        let (min, max) = self.range.find_range(previous_action.into());
        let Some(absolute) = self.absolute else { return (min, max) };
        let (absolute_min, absolute_max) = absolute.find_range(f64::from(previous_base) + f64::from(previous_action));
        (min.max(absolute_min - f64::from(base)), max.min(absolute_max - f64::from(base)))
    }

    /// Returns the grid value nearest to `value`, or `value` for a continuous action.
    pub fn round_to_step(&self, value: f64) -> f64 {
        self.step.map_or(value, |step| self.step_origin + ((value - self.step_origin) / step).round() * step)
    }

    /// Returns the lowest and highest grid value in a range. The first exceeds the second if there is none.
    pub fn shrink_to_steps(&self, (min, max): (f64, f64)) -> (f64, f64) {
        let margin = (0.5 - STEP_TOLERANCE) * self.step.unwrap_or(0.0);
        (self.round_to_step(min + margin), self.round_to_step(max - margin))
    }
}
