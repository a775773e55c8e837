//! One bound of a constraint: its buffer, its sensor's drift, and a barrier for the actions that move it at once.
//!
//! The buffer and the barrier act only until the constraint critic has a limit for the bound: in a lone site's first
//! days of a trial, and with a policy file of release 0.3.0.

use serde::{Deserialize, Serialize};

use super::response::ResponseMonitor;
use super::{Bound, BoundedOffset};
use crate::calibration::ConstraintProfile;
use crate::settings::{HOURS_PER_DAY, Settings};

/// The buffer in multiples of [`ConstraintProfile::hourly_change`].
const BUFFER_FACTOR: f64 = 0.3;
/// Without a barrier, the buffer is at least this fraction of the own controller's distance.
const MIN_BUFFER_FRACTION: f64 = 0.1;
/// With a barrier, the buffer is at least this multiple of the barrier's prediction error.
const STEP_ERROR_FACTOR: f64 = 2.0;
/// The trust region grows at its full rate only if the distance to the bound is at least this multiple of the buffer.
const FULL_GROWTH_BUFFER_RATIO: f64 = 4.0;
/// Full growth also needs this fraction of the own controller's distance to the bound.
const FULL_GROWTH_DISTANCE_FRACTION: f64 = 0.5;
/// The barrier's target distance as a multiple of the buffer. It exceeds 1, so that the barrier acts before the trust
/// region shrinks.
const BARRIER_BUFFER_RATIO: f64 = 1.6;
/// One step uses at most this fraction of the distance beyond the barrier's target, since readings and sensitivities
/// are noisy.
const APPROACH_FRACTION: f64 = 0.3;
/// An action with this fraction of the strongest action's effect is fully responsible for the distance.
const FULL_ATTRIBUTION_SHARE: f64 = 0.3;
/// The barrier controls an action whose unit moves the distance by this fraction of its hourly change.
const MIN_CONTROL_FRACTION: f64 = 0.2;
/// The time constant, over the own controller's steps, of the distance that the log does not explain.
const DRIFT_MEMORY_HOURS: f64 = 3.0;
/// The factor by which the sums of a [`Response`] decay at each change of the dither.
const RESPONSE_RETENTION: f64 = 0.997;
/// The self-normalized correlation with the dither from which a response counts.
const MIN_RESPONSE_SCORE: f64 = 3.7;

/// Sums for an instrumental-variable estimate of an action's effect within one step. The dither is the instrument.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Response {
    effect_sum: f64,
    effect_square_sum: f64,
    action_sum: f64,
}

impl Response {
    fn get_sensitivity(&self) -> f64 {
        let is_clear = self.effect_sum.abs() > MIN_RESPONSE_SCORE * self.effect_square_sum.sqrt();
        if is_clear && self.action_sum > 0.0 { self.effect_sum / self.action_sum } else { 0.0 }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Margin {
    /// The latest distance to the bound, which is negative in a violation.
    distance: Option<f64>,
    /// A moving average of the distance under the own controller.
    own_distance: Option<f64>,
    /// A moving average of how far the own controller's distance exceeds the largest that is usual in the log.
    #[serde(default)]
    excess_distance: f64,
    /// The mean absolute change within a step that the actions do not explain.
    step_error: f64,
    buffer: f64,
    responses: Vec<Response>,
    /// Whether the latest reading was beyond the sensor's range on a bounded side.
    #[serde(default)]
    is_beyond_range: bool,
    #[serde(default)]
    growth_reduction: f64,
    #[serde(default)]
    pub response_monitor: ResponseMonitor,
}

impl Margin {
    /// `changes` holds the change of each action and of its dither in the step that led to `distance`.
    pub fn observe_response(&mut self, distance: f64, changes: impl ExactSizeIterator<Item = (f64, f64)>) {
        let Some(previous_distance) = self.distance else { return };
        self.responses.resize_with(changes.len(), Response::default);
        let mut error = distance - previous_distance;
        for (response, (action_change, dither_change)) in self.responses.iter_mut().zip(changes) {
            error -= response.get_sensitivity() * if action_change.is_finite() { action_change } else { 0.0 };
            let effect = (distance - previous_distance) * dither_change;
            if dither_change != 0.0 && (effect + action_change).is_finite() {
                response.effect_sum = RESPONSE_RETENTION * response.effect_sum + effect;
                response.effect_square_sum = RESPONSE_RETENTION.powi(2) * response.effect_square_sum + effect * effect;
                response.action_sum = RESPONSE_RETENTION * response.action_sum + action_change * dither_change;
            }
        }
        if error.is_finite() {
            self.step_error += (1.0 - RESPONSE_RETENTION) * (error.abs() - self.step_error);
        }
    }

    pub fn observe_distance(
        &mut self,
        settings: &Settings,
        profile: &ConstraintProfile,
        distance: f64,
        is_beyond_range: bool,
    ) {
        self.is_beyond_range = is_beyond_range;
        let has_barrier = (0..self.responses.len()).any(|index| self.controls_action(settings, profile, index));
        let min_buffer = match has_barrier {
            true => STEP_ERROR_FACTOR * self.step_error,
            false => MIN_BUFFER_FRACTION * self.own_distance.unwrap_or(0.0),
        };
        self.buffer = min_buffer.max(BUFFER_FACTOR * profile.hourly_change);
        self.distance = distance.is_finite().then_some(distance);
    }

    /// Returns the part of a distance that may be a sensor's drift. The excess counts up to twice, since a drift goes
    /// on until the own controller next acts.
    pub fn estimate_drift(&self) -> f64 {
        let own_distance = self.own_distance.unwrap_or(0.0).max(0.0);
        let excess = self.excess_distance.clamp(0.0, own_distance);
        (excess + excess.min(0.5 * (own_distance - excess))).max(self.response_monitor.unexplained_distance)
    }

    fn get_trusted_distance(&self) -> Option<f64> {
        self.distance.map(|distance| distance - self.estimate_drift())
    }

    /// Returns the distance in multiples of the buffer.
    pub fn compute_buffer_ratio(&self) -> f64 {
        if self.is_beyond_range {
            return 0.0;
        }
        self.get_trusted_distance().map_or(f64::INFINITY, |distance| distance / self.buffer.max(f64::MIN_POSITIVE))
    }

    /// Counts the latest distance as the own controller's. The log shows up to `usual_distance` in such conditions.
    pub fn record_own_distance(&mut self, settings: &Settings, usual_distance: Option<f64>) {
        if let Some(distance) = self.distance {
            let excess = usual_distance.map_or(0.0, |usual_distance| distance - usual_distance);
            self.excess_distance += settings.compute_gain(DRIFT_MEMORY_HOURS) * (excess - self.excess_distance);
            let own_distance = self.own_distance.get_or_insert(distance);
            *own_distance += settings.compute_gain(HOURS_PER_DAY) * (distance - *own_distance);
        }
    }

    /// Growth slows as the offsets use up the own controller's distance, since their effect may be delayed. What the
    /// barrier could withdraw from `offsets` does not count as used.
    /// A baseline block restores the distance for a while, so the factor recovers only over several of them.
    pub fn update_growth_factor(&mut self, settings: &Settings, offsets: &[f64]) {
        let recovery = settings.compute_gain(5.0 * HOURS_PER_DAY);
        self.growth_reduction =
            (self.growth_reduction - recovery).max(1.0 - self.compute_growth_factor(offsets).max(0.0).powi(2));
    }

    pub fn get_growth_factor(&self) -> f64 {
        1.0 - self.growth_reduction
    }

    fn compute_growth_factor(&self, offsets: &[f64]) -> f64 {
        let full_growth_distance = (FULL_GROWTH_BUFFER_RATIO * self.buffer)
            .max(FULL_GROWTH_DISTANCE_FRACTION * self.own_distance.unwrap_or(0.0));
        let reversible = (-self.predict_change(offsets)).max(0.0);
        self.get_trusted_distance()
            .map_or(1.0, |distance| (distance + reversible - self.buffer) / (full_growth_distance - self.buffer))
            .min(1.0)
    }

    /// Returns how far a small distance limits the trust region of an action, from 0 to 1. It does not if the barrier
    /// controls the action, or the log shows that the action hardly matters.
    pub fn get_attribution(&self, settings: &Settings, profile: &ConstraintProfile, action_index: usize) -> f64 {
        let effects = profile.effects.iter().zip(&settings.units).map(|(effect, unit)| effect.abs() * unit);
        let share = effects.clone().nth(action_index).map_or(1.0, |effect| effect / effects.fold(0.0, f64::max));
        if self.controls_action(settings, profile, action_index) {
            0.0
        } else {
            (share / FULL_ATTRIBUTION_SHARE).powi(2).min(1.0)
        }
    }

    /// Returns whether the action moves the distance at once, and by much compared with its usual changes.
    pub fn controls_action(&self, settings: &Settings, profile: &ConstraintProfile, action_index: usize) -> bool {
        let sensitivity = self.responses.get(action_index).map_or(0.0, Response::get_sensitivity);
        sensitivity.abs() * settings.units[action_index] > MIN_CONTROL_FRACTION * profile.hourly_change
    }

    pub fn predict_change(&self, action_changes: &[f64]) -> f64 {
        self.responses.iter().zip(action_changes).map(|(response, change)| response.get_sensitivity() * change).sum()
    }

    /// Scales the harmful offsets toward 0, as far as the next step's predicted distance needs. It then uses the trust
    /// region's other side, since a slower action may be the cause. The dither goes last, since a barrier that cancelled
    /// it would hide a stuck sensor.
    pub fn apply_barrier(&self, bounded_offsets: &mut [BoundedOffset], offsets_in_force: &[f64], bound: Bound) {
        let Some(distance) = self.get_trusted_distance() else { return };
        let sensitivities: Vec<_> = self.responses.iter().map(Response::get_sensitivity).collect();
        let sum_effects = |bounded_offsets: &[BoundedOffset], get_effect: fn(f64, &BoundedOffset) -> f64| -> f64 {
            sensitivities
                .iter()
                .zip(bounded_offsets)
                .map(|(&sensitivity, bounded)| get_effect(sensitivity, bounded))
                .sum()
        };
        let dither_effect = sum_effects(bounded_offsets, |sensitivity, bounded| sensitivity * bounded.dither);
        let max_dither_effect =
            sum_effects(bounded_offsets, |sensitivity, bounded| sensitivity.abs() * bounded.amplitude);
        let harm = sum_effects(bounded_offsets, |sensitivity, bounded| (-sensitivity * bounded.offset).max(0.0));
        let offset_effect = sum_effects(bounded_offsets, |sensitivity, bounded| sensitivity * bounded.offset);
        let prediction = distance - self.predict_change(offsets_in_force) + offset_effect + dither_effect;
        let target = BARRIER_BUFFER_RATIO * self.buffer + max_dither_effect + dither_effect;
        let deficit = target.max(distance - APPROACH_FRACTION * (distance - target)) - prediction;
        let reserve =
            sum_effects(bounded_offsets, |sensitivity, bounded| sensitivity * bounded.get_headroom(sensitivity));
        let reserve_fraction = ((deficit - harm) / reserve.max(f64::MIN_POSITIVE)).clamp(0.0, 1.0);
        for (&sensitivity, bounded) in sensitivities.iter().zip(bounded_offsets).filter(|_| deficit > 0.0) {
            if sensitivity * bounded.offset < 0.0 {
                (bounded.offset, bounded.bound) = ((1.0 - deficit / harm).max(0.0) * bounded.offset, Some(bound));
            }
            if reserve_fraction * sensitivity != 0.0 {
                bounded.offset += reserve_fraction * bounded.get_headroom(sensitivity);
                bounded.bound = Some(bound);
            }
            if sensitivity * bounded.dither < 0.0 && prediction + harm < self.buffer {
                (bounded.dither, bounded.bound) = (0.0, Some(bound));
            }
        }
    }
}
