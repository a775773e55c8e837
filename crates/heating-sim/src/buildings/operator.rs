//! A building's own controller: a heating curve, and the caretaker who adjusts it.

use rand::RngExt;
use rand::rngs::{ChaCha8Rng, Xoshiro256PlusPlus};
use serde::{Deserialize, Serialize};

use super::design::Design;
use super::weather::{Conditions, STEPS_PER_DAY, STEPS_PER_HOUR};
use crate::Quality;
use crate::random::sample_uniform;

const ATTENDED_HOURS: std::ops::Range<usize> = 7..17;
const SETBACK_END_HOUR: usize = 5;
/// The probability per attended hour that cold rooms make the caretaker raise the curve by `COMPLAINT_STEP`.
const COMPLAINT_RATE: f32 = 0.1;
const COMPLAINT_STEP: f32 = 2.0;
const MAX_OFFSET: f32 = 8.0;

/// The margins are relative to a building's design curve, so an operator can run any building.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BuildingOperator {
    pub quality: Quality,
    supply_margin: f32,
    /// A factor on the curve's excess over the room temperature.
    slope_factor: f32,
    /// The weight of the current outdoor temperature, against its average, in the curve's input.
    outdoor_weight: f32,
    night_setback: f32,
    /// The supply's increase per kelvin that the room is below the valves' setting.
    room_gain: f32,
    pub(super) steps_per_week: f32,
}

impl BuildingOperator {
    pub(super) fn sample_parameters(quality: Quality, rng: &mut ChaCha8Rng) -> Self {
        let (has_setback, has_room_compensation) = (rng.random_bool(0.4), rng.random_bool(0.2));
        // The ranges are for a skilled operator, an average operator and a stale script.
        let mut sample_range = |ranges: [(f32, f32); 3]| sample_uniform(rng, ranges[quality as usize]);
        Self {
            quality,
            supply_margin: sample_range([(0.0, 1.5), (1.0, 4.0), (2.5, 6.0)]),
            slope_factor: sample_range([(0.98, 1.04), (0.98, 1.12), (1.0, 1.2)]),
            outdoor_weight: sample_range([(0.2, 0.6), (0.2, 1.0), (0.5, 1.0)]),
            night_setback: f32::from(has_setback) * sample_range([(1.0, 3.0), (2.0, 6.0), (2.0, 6.0)]),
            room_gain: f32::from(has_room_compensation) * sample_range([(1.0, 3.0), (1.0, 3.0), (0.0, 0.0)]),
            steps_per_week: sample_range([(0.8, 2.0), (0.2, 1.2), (0.0, 0.0)]),
        }
    }

    pub(super) fn compute_setpoint(
        &self,
        design: &Design,
        conditions: &Conditions,
        step: usize,
        room_temperature: f32,
    ) -> f32 {
        let Conditions { outdoor_temperature, outdoor_average, .. } = *conditions;
        let curve = design
            .compute_design_curve(outdoor_average + self.outdoor_weight * (outdoor_temperature - outdoor_average));
        let is_night = (step + STEPS_PER_HOUR) % STEPS_PER_DAY < (1 + SETBACK_END_HOUR) * STEPS_PER_HOUR;
        curve + (self.slope_factor - 1.0) * (curve - design.comfort_temperature) + self.supply_margin
            - f32::from(is_night) * self.night_setback
            + self.room_gain * (design.comfort_temperature + 1.5 - room_temperature)
    }

    /// Returns the curve's manual offset after `step`. The draws do not depend on `is_cold`, so controllers are paired.
    pub(super) fn adjust_offset(&self, offset: f32, step: usize, is_cold: bool, rng: &mut Xoshiro256PlusPlus) -> f32 {
        if !step.is_multiple_of(STEPS_PER_HOUR) || !ATTENDED_HOURS.contains(&(step % STEPS_PER_DAY / STEPS_PER_HOUR)) {
            return offset;
        }
        let [complaint_draw, change_draw, direction_draw, size_draw] = [(); 4].map(|()| rng.random::<f32>());
        if is_cold && self.steps_per_week > 0.0 && complaint_draw < COMPLAINT_RATE {
            (offset + COMPLAINT_STEP).min(MAX_OFFSET)
        } else if change_draw < self.steps_per_week / (7 * ATTENDED_HOURS.len()) as f32 {
            // Steps tend to lead back to the curve.
            offset + (1.0 + (2.5 * size_draw).floor()).copysign(0.5 - 0.15 * offset - direction_draw)
        } else {
            offset
        }
    }
}
