//! The distances of a site's constraints from their bounds, as measured or as a soft sensor estimates them.

use pessimist_stats::compute_quantile;
use pessimist_task::disclosure::MIN_KNOWN_ROW_COUNT;
use pessimist_task::formula::{Formula, Operation};
use pessimist_task::{Constraint, LoggedConstraint};
use serde::{Deserialize, Serialize};

use crate::calibration::{Calibration, DropBound};
use crate::lag::Lag;
use crate::sample::Sample;

/// The fraction of a site's logged rows that would be violations if the soft sensor's constant were the site's
/// envelope.
const ENVELOPE_LEVEL: f32 = 0.03;
/// The largest fraction of the site's own rows that may be violations under the fleet's bound. Above it, the margin has
/// no estimate.
const MAX_VIOLATION_LEVEL: f32 = 0.99;
const YEAR_MICROSECONDS: i64 = 365 * 86_400_000_000;
/// The fraction of the rows in which the constant of a site with the sensor covers the true loss. The others are mostly
/// transients of the source, which a limit avoids.
const COVERAGE_LEVEL: f32 = 0.8;
/// The floor of a reading on the logarithmic scale, as a fraction of the capacity, since a reading may be 0.
const MIN_BOUND_FRACTION: f32 = 0.02;

/// Maps a constraint's value to its margin.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Bound {
    Min(f32),
    Max(f32),
    /// A positive maximum, whose margin is the unused fraction. Effects on it are measured on the logarithm, so that a
    /// flow or a power has the same gain at sites of any size. That gain holds at the bound, and is too large below it.
    Capacity(f32),
}

impl Bound {
    /// Returns the bounds `min` and `max` of a site, as far as the task has them.
    pub fn list_bounds(declared: &Constraint, min: f32, max: f32) -> Vec<Self> {
        let upper = if is_capacity(declared) && max > 0.0 { Self::Capacity(max) } else { Self::Max(max) };
        [(min, Self::Min(min)), (max, upper)]
            .into_iter()
            .filter(|pair| pair.0.abs() < f32::MAX)
            .map(|pair| pair.1)
            .collect()
    }

    /// Returns the margin's change per unit of the value, or of its logarithm.
    pub fn get_sign(self) -> f32 {
        if matches!(self, Self::Min(_)) { 1.0 } else { -1.0 }
    }

    pub fn compute_margin(self, value: f32) -> f32 {
        match self {
            Self::Min(min) => value - min,
            Self::Max(max) => max - value,
            Self::Capacity(max) => 1.0 - value / max,
        }
    }

    /// Converts a distance in the constraint's unit to the margin's.
    pub fn convert_distance(self, distance: f32) -> f32 {
        if let Self::Capacity(max) = self { distance / max } else { distance }
    }

    /// Returns the value with `margin` on the scale on which effects are measured, up to a constant.
    pub fn scale_margin(self, margin: f32) -> f32 {
        match self {
            Self::Capacity(_) => (1.0 - margin).clamp(MIN_BOUND_FRACTION, f32::MAX).ln(),
            _ => self.get_sign() * margin,
        }
    }

    /// [`Self::compute_margin`] as a formula.
    pub fn build_formula(self, value: Formula) -> Formula {
        let apply = |operation, left, right| Formula::apply_operation(operation, [left, right]);
        match self {
            Self::Min(min) => apply(Operation::Sub, value, Formula::from_constant(min)),
            Self::Max(max) => apply(Operation::Sub, Formula::from_constant(max), value),
            Self::Capacity(max) => apply(
                Operation::Sub,
                Formula::from_constant(1.0),
                apply(Operation::Div, value, Formula::from_constant(max)),
            ),
        }
    }
}

/// Only a maximum that each site sets for itself is taken for a capacity.
fn is_capacity(declared: &Constraint) -> bool {
    declared.per_site && declared.min.is_none() && declared.max > Some(0.0)
}

pub struct Margin {
    /// `None` for the logged peak of an observation.
    pub constraint_index: Option<usize>,
    pub bound: Bound,
    /// NaN where it is unknown.
    pub values: Vec<f32>,
    /// The margin as a function of one row's observations.
    pub formula: Option<Formula>,
    /// Whether a soft sensor gives the margin, so that it responds like that sensor's source.
    pub is_estimated: bool,
    /// Whether a soft sensor's source has shown the gain.
    pub has_soft_sensor: bool,
}

impl Margin {
    pub fn new(constraint_index: Option<usize>, bound: Bound, values: &[f32], formula: Option<Formula>) -> Self {
        Self {
            constraint_index,
            bound,
            values: values.iter().map(|&value| bound.compute_margin(value)).collect(),
            formula: formula.map(|formula| bound.build_formula(formula)),
            is_estimated: false,
            has_soft_sensor: false,
        }
    }
}

fn find_measurement<'a>(sample: &'a Sample, constraint_index: usize) -> Option<&'a LoggedConstraint> {
    sample.log.constraints.iter().find(|logged| logged.name == sample.task.constraints[constraint_index].name)
}

/// Returns the margins of a measured constraint.
pub fn list_measured_margins(sample: &Sample, index: usize) -> Option<Vec<Margin>> {
    let logged = find_measurement(sample, index)?;
    let formula = sample.log.constraint_formulas.get(index).and_then(|formulas| formulas.value.as_ref());
    let bounds = Bound::list_bounds(&sample.task.constraints[index], logged.min, logged.max);
    Some(bounds.into_iter().map(|bound| Margin::new(Some(index), bound, &logged.values, formula.cloned())).collect())
}

/// A soft sensor whose source and loss the site's observations give.
pub struct SoftSensor {
    constraint_index: usize,
    bound: Bound,
    reserve: f32,
    stated_constant: f32,
    /// The source and the loss.
    formulas: [Formula; 2],
    sources: Vec<f32>,
    losses: Vec<f32>,
}

impl SoftSensor {
    pub fn from_sample(sample: &Sample, constraint_index: usize) -> Option<Self> {
        let (declared, site) =
            (&sample.task.constraints[constraint_index], sample.log.constraint_formulas.get(constraint_index)?);
        let formulas = site.soft_sensor.clone()?;
        Some(Self {
            constraint_index,
            bound: *Bound::list_bounds(declared, site.min, site.max).first()?,
            reserve: declared.soft_sensor.as_ref()?.reserve as f32,
            stated_constant: site.soft_sensor_constant.unwrap_or(0.0),
            sources: sample.evaluate_formula(&formulas[0]),
            losses: sample.evaluate_formula(&formulas[1]),
            formulas,
        })
    }

    /// Returns the sources on the scale of the margin, with the sign of the value.
    pub fn list_scaled_sources(&self) -> Vec<f32> {
        self.sources.iter().map(|&source| self.bound.scale_margin(self.bound.compute_margin(source))).collect()
    }

    /// Returns a quantile of the constants with which the estimate would equal `get_value(row)`.
    fn find_constant(&self, get_value: impl Fn(usize) -> f32, level: f32) -> Option<f32> {
        let compute_constant = |row: usize| {
            (self.bound.get_sign() * (self.sources[row] - get_value(row)) - self.reserve) / self.losses[row]
        };
        let constants = (0..self.sources.len()).map(compute_constant).filter(|constant| constant.is_finite());
        // The quantile of a few rows would be one row's value.
        let has_enough_rows = constants.clone().nth(MIN_KNOWN_ROW_COUNT - 1).is_some();
        has_enough_rows.then(|| compute_quantile(constants, level)).filter(|&constant| constant > 0.0)
    }

    /// Returns the estimate at which the bound is reached if the reserve is not needed.
    fn get_bound_without_reserve(&self) -> f32 {
        let (Bound::Min(bound) | Bound::Max(bound) | Bound::Capacity(bound)) = self.bound;
        bound - self.bound.get_sign() * self.reserve
    }

    /// A policy's rows lie near the bound and would lower it, so it is at least that of the log's first year.
    fn find_envelope(&self, sample: &Sample) -> Option<f32> {
        let (timestamps, value) = (&sample.log.timestamps, self.get_bound_without_reserve());
        let end_time = timestamps.iter().min()? + YEAR_MICROSECONDS;
        let first = self.find_constant(|row| if timestamps[row] < end_time { value } else { f32::NAN }, ENVELOPE_LEVEL);
        Some(self.find_constant(|_| value, ENVELOPE_LEVEL)?.max(first.unwrap_or(0.0)))
    }

    fn find_median_loss(&self) -> f32 {
        compute_quantile(self.losses.iter().copied().filter(|loss| loss.is_finite()), 0.5)
    }

    /// The true value follows the source with `lag`.
    pub fn measure_calibration(mut self, sample: &Sample, lag: Option<Lag>) -> Option<Calibration> {
        let (logged, envelope) = (find_measurement(sample, self.constraint_index)?, self.find_envelope(sample)?);
        let loss = self.find_median_loss();
        if let Some(lag) = lag {
            self.sources = lag.simulate_response(sample, &self.sources, 0.0);
            self.losses = lag.simulate_response(sample, &self.losses, 0.0);
        }
        let constant = self.find_constant(|row| logged.values[row], COVERAGE_LEVEL)?;
        let [drop, envelope] = [constant, envelope].map(|constant| self.reserve + constant * loss);
        Some(Calibration { drop, envelope }).filter(|calibration| calibration.is_valid())
    }

    pub fn estimate_margin(&self, sample: &Sample, bound: DropBound) -> Option<Margin> {
        let loss = self.find_median_loss();
        let drop = bound.predict_drop(self.reserve + self.find_envelope(sample)? * loss);
        // One of two calibrating sites may be wrong, and its bound would hold the action at an end of its range.
        let max_constant = self.find_constant(|_| self.get_bound_without_reserve(), MAX_VIOLATION_LEVEL)?;
        let is_plausible = |constant: &f32| constant.is_finite() && *constant <= max_constant.max(self.stated_constant);
        let constant = Some((drop - self.reserve) / loss).filter(is_plausible)?;
        let constant = constant.max(self.stated_constant);
        let ([source, loss], sign) = (self.formulas.clone(), self.bound.get_sign());
        let loss = Formula::apply_operation(Operation::Mul, [loss, Formula::from_constant(sign * constant)]);
        let source = Formula::apply_operation(Operation::Sub, [source, Formula::from_constant(sign * self.reserve)]);
        let formula = Formula::apply_operation(Operation::Sub, [source, loss]);
        Some(Margin {
            is_estimated: true,
            ..Margin::new(Some(self.constraint_index), self.bound, &sample.evaluate_formula(&formula), Some(formula))
        })
    }
}
