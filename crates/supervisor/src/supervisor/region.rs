//! How far each action may be from the own controller's, for each operating condition and direction.

use std::collections::BTreeMap;

use pessimist_constraint::Side;
use serde::{Deserialize, Serialize};

use crate::calibration::{Calibration, ConditionAxis};
use crate::settings::{HOURS_PER_DAY, Settings};

/// The radius at which the trust region starts. All radii are multiples of [`Settings::units`].
const INITIAL_RADIUS: f64 = 2.0;
/// The initial radius toward a constraint limit. The policy file may go as far as that by itself, so the region only
/// has to bound losses.
const GUARDED_RADIUS: f64 = 20.0;
/// The initial radius of an action without a dither. The site policy bounds such an action, so the radius binds only
/// after it has shrunk.
const UNEXPLORED_RADIUS: f64 = 50.0;
/// A radius grows only until it exceeds the offset in force by this amount, so small offsets permit no large ones.
const MAX_UNUSED_RADIUS: f64 = 2.5;
/// The full rate at which a radius grows.
const GROWTH_PER_HOUR: f64 = 0.2;
/// The longest settling time with which a radius can grow at `GROWTH_PER_HOUR`.
const DEFAULT_SETTLING_STEP_COUNT: f64 = 60.0;
/// Harm multiplies a radius by this factor.
const SHRINK_FACTOR: f64 = 0.6;
/// After harm, [`Radius::threshold`] is this fraction of the radius at which the harm occurred.
const THRESHOLD_FACTOR: f64 = 0.8;
/// Multiplies the growth of a radius beyond its threshold.
const SLOW_GROWTH_FACTOR: f64 = 0.3;
/// At a constraint's bound, the region shrinks by this fraction per hour.
const SHRINK_RATE_PER_HOUR: f64 = 0.5;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct TrustRegion {
    /// The observation that defines the operating condition. It stays fixed, because `radii` is indexed by its knots.
    axis: Option<ConditionAxis>,
    amplitudes: Vec<f64>,
    /// For each visited knot of `axis` and each action, the radius below and above the own controller's action.
    radii: BTreeMap<i32, Vec<[Radius; 2]>>,
    /// The current operating condition, in knots.
    pub position: f64,
    growth_factors: Vec<f64>,
    /// The fraction of each action's radii that recent harm withholds in all conditions, since the weather moves on.
    backoffs: Vec<f64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Radius {
    size: f64,
    /// Growth is slow from this size on, since harm occurred just beyond it, as with TCP's slow-start threshold.
    threshold: Option<f64>,
}

impl TrustRegion {
    /// Interpolates at `observation` from now on. Other amplitudes than before restart the region.
    pub fn select_condition(&mut self, settings: &Settings, calibration: &Calibration, observation: &[f32]) {
        if self.amplitudes != settings.amplitudes {
            *self = Self {
                axis: calibration.axis,
                amplitudes: settings.amplitudes.clone(),
                backoffs: vec![0.0; settings.units.len()],
                growth_factors: vec![0.0; settings.units.len()],
                ..Self::default()
            };
        }
        self.position = self.axis.map_or(0.0, |axis| axis.find_position(observation));
        for (knot, _) in self.list_knot_weights() {
            let create_radii = |index| {
                Side::ALL.map(|side| {
                    let is_open = calibration.uses_limits && calibration.critic.is_guarded(index, side);
                    let size = if is_open { GUARDED_RADIUS } else { INITIAL_RADIUS };
                    Radius { size: if settings.is_explored(index) { size } else { UNEXPLORED_RADIUS }, threshold: None }
                })
            };
            self.radii.entry(knot).or_insert_with(|| (0..settings.units.len()).map(create_radii).collect());
        }
    }

    fn list_knot_weights(&self) -> [(i32, f64); 2] {
        let knot = self.position.floor();
        [(knot as i32, knot + 1.0 - self.position), (knot as i32 + 1, self.position - knot)]
    }

    /// Returns the lowest and the highest offset, in the task's unit.
    pub fn get_bounds(&self, settings: &Settings, action_index: usize) -> [f64; 2] {
        let [below, above] = [0, 1].map(|side| {
            let weigh_radius =
                |(knot, weight)| self.radii.get(&knot).map_or(0.0, |radii| weight * radii[action_index][side].size);
            self.list_knot_weights().map(weigh_radius).iter().sum::<f64>() * settings.units[action_index]
        });
        [-below, above].map(|bound| bound * (1.0 - self.backoffs.get(action_index).unwrap_or(&1.0)))
    }

    /// `severity` rises from 0 to 1 as the plant approaches a violation or a sudden loss.
    pub fn shrink_gradually(&mut self, settings: &Settings, action_index: usize, offset: f64, severity: f64) {
        self.backoffs[action_index] *= 1.0 - settings.compute_gain(HOURS_PER_DAY);
        let rate = SHRINK_RATE_PER_HOUR * severity.clamp(0.0, 1.0) / settings.steps_per_hour;
        self.update_radii(action_index, offset, |radius, used, weight| {
            radius.size *= 1.0 - weight * rate * used.min(1.0)
        });
    }

    /// Grows at the lowest recent `factor`, which is a fraction of the full rate. Unless the advice `is_followed`, a
    /// radius only recovers its initial size.
    pub fn grow_locally(
        &mut self,
        settings: &Settings,
        action_index: usize,
        offset: f64,
        factor: f64,
        is_followed: bool,
    ) {
        let recent_factor = &mut self.growth_factors[action_index];
        *recent_factor = (*recent_factor + settings.compute_gain(HOURS_PER_DAY)).min(factor).clamp(0.0, 1.0);
        // A plant that settles more slowly shows the harm of an offset later.
        let slowdown = (settings.settling_step_count as f64 / DEFAULT_SETTLING_STEP_COUNT).max(1.0);
        let growth = GROWTH_PER_HOUR * *recent_factor / settings.steps_per_hour / slowdown;
        self.update_radii(action_index, offset, |radius, used, weight| {
            let is_slow = radius.threshold.is_some_and(|threshold| radius.size > threshold);
            if radius.size < if is_followed { used + MAX_UNUSED_RADIUS } else { INITIAL_RADIUS } {
                radius.size += weight * growth * if is_slow { SLOW_GROWTH_FACTOR } else { 1.0 };
            }
        });
    }

    /// Reacts to harm under `offset`: lastingly in the current operating condition, and for about a day in all.
    pub fn shrink_locally(&mut self, action_index: usize, offset: f64) {
        self.backoffs[action_index] = 1.0 - SHRINK_FACTOR * (1.0 - self.backoffs[action_index]);
        self.update_radii(action_index, offset, |radius, used, weight| {
            if used > 0.1 * radius.size.min(INITIAL_RADIUS) {
                let used = radius.size.min(used + MAX_UNUSED_RADIUS);
                let interpolate_size = |factor: f64| radius.size + weight * (factor * used - radius.size);
                *radius = Radius {
                    size: interpolate_size(SHRINK_FACTOR),
                    threshold: Some(interpolate_size(THRESHOLD_FACTOR)),
                };
            }
        });
    }

    pub fn shrink_everywhere(&mut self) {
        self.radii.values_mut().flatten().flatten().for_each(|radius| radius.size *= SHRINK_FACTOR);
    }

    /// `update_radius` gets a radius, the size of `offset` on its side, and a weight of at most 1.
    fn update_radii(&mut self, action_index: usize, offset: f64, update_radius: impl Fn(&mut Radius, f64, f64)) {
        for (knot, weight) in self.list_knot_weights() {
            let radii = self.radii.get_mut(&knot).into_iter().flat_map(|radii| &mut radii[action_index]);
            for (radius, used) in radii.zip([-offset, offset]) {
                update_radius(radius, used.max(0.0), (2.0 * weight).min(1.0));
            }
        }
    }
}
