//! A field plant's own controller: heating curves and a tank timer, and the person who adjusts them.

use std::array;

use rand::RngExt;
use rand::rngs::{ChaCha8Rng, Xoshiro256PlusPlus};
use serde::{Deserialize, Serialize};

use super::design::Design;
use super::features::{Feature, Features};
use super::rows::Action;
use crate::Quality;
use crate::random::{sample_normal, sample_uniform};

const ATTENDED_HOURS: std::ops::Range<usize> = 6..22;
/// The smallest manual change of each setpoint. A manual step is one or two of these.
const MANUAL_INCREMENTS: Action = [1.0, 0.1, 0.04];
const MANUAL_STEPS_PER_WEEK: Action = [3.0, 1.5, 1.0];
/// The operator's reaction to a storm warning, in [`MANUAL_INCREMENTS`].
const STORM_OFFSETS: Action = [2.0, 2.0, 0.0];
/// The operator's reaction to a complaint, in [`MANUAL_INCREMENTS`].
const COMPLAINT_OFFSETS: Action = [1.0, 1.0, 0.0];
const MAX_OFFSET: f32 = 6.0;
const DITHER_DEVIATION: f32 = 2.0;

/// The margins are relative to a plant's design curves, so an operator can run any plant.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FieldOperator {
    pub quality: Quality,
    supply_margin: f32,
    /// The weight of the coldest day's supply temperature in the curve.
    supply_flatness: f32,
    pressure_margin: f32,
    /// The weight of the coldest day's pressure in the curve.
    pressure_flatness: f32,
    tank_timer_rate: f32,
    night_setback: f32,
    /// A factor on the frequency of manual steps.
    pub(super) activity: f32,
}

impl FieldOperator {
    pub(super) fn sample_parameters(quality: Quality, features: Features, rng: &mut ChaCha8Rng) -> Self {
        let has_setback = rng.random_bool(0.7) && features.is_enabled(Feature::Setback);
        // The ranges are for a skilled operator, an average operator and a stale script.
        let mut sample_range = |ranges: [(f32, f32); 3]| sample_uniform(rng, ranges[quality as usize]);
        Self {
            quality,
            supply_margin: sample_range([(4.0, 6.0), (6.0, 10.0), (8.0, 13.0)]),
            supply_flatness: sample_range([(0.0, 0.05), (0.0, 0.2), (0.35, 0.8)]),
            pressure_margin: sample_range([(-0.2, 0.1), (0.0, 0.5), (0.2, 0.7)]),
            pressure_flatness: sample_range([(0.0, 0.03), (0.0, 0.2), (0.4, 1.0)]),
            tank_timer_rate: sample_range([(0.15, 0.35), (0.0, 0.4), (0.2, 0.6)]),
            night_setback: f32::from(has_setback) * sample_range([(1.0, 2.5), (2.0, 4.5), (2.0, 5.0)]),
            activity: sample_range([(0.8, 1.5), (0.5, 1.2), (0.0, 0.0)]),
        }
    }

    /// Returns the setpoints before manual changes and limits.
    pub(super) fn compute_curves(&self, design: &Design, outdoor_average: f32, hour: usize) -> Action {
        let (supply, pressure) = design.compute_design_curves(outdoor_average);
        let (coldest_supply, coldest_pressure) = (design.supply_temperature, 0.8 * design.pipe_resistance + 0.5);
        let setback = if (4..22).contains(&hour) { 0.0 } else { self.night_setback };
        let timer = match hour {
            23 | 0..=4 => 1.0,
            6..=8 | 18..=20 => -1.0,
            _ => 0.0,
        };
        [
            supply + self.supply_margin + self.supply_flatness * (coldest_supply - supply) - setback,
            pressure + self.pressure_margin + self.pressure_flatness * (coldest_pressure - pressure),
            self.tank_timer_rate * timer,
        ]
    }
}

/// An operator's departures from the curves.
#[derive(Clone)]
pub(super) struct ManualChanges {
    /// In increments.
    offsets: Action,
    dither: Action,
    is_storm_expected: bool,
    rng: Xoshiro256PlusPlus,
}

impl ManualChanges {
    pub fn new(rng: Xoshiro256PlusPlus) -> Self {
        Self { offsets: [0.0; 3], dither: [0.0; 3], is_storm_expected: false, rng }
    }

    pub fn apply_offsets(&self, curves: Action) -> Action {
        array::from_fn(|index| {
            let storm_offset = f32::from(self.is_storm_expected) * STORM_OFFSETS[index];
            curves[index] + MANUAL_INCREMENTS[index] * (self.offsets[index] + self.dither[index] + storm_offset)
        })
    }

    /// Makes one hour's decisions. The random draws do not depend on the arguments, so clones stay in lockstep.
    pub fn advance_hour(
        &mut self,
        operator: &FieldOperator,
        features: Features,
        hour: usize,
        storm_forecast: f32,
        has_complaints: bool,
    ) {
        let step_draws: [[f32; 3]; 3] = self.rng.random();
        let [storm_draw, complaint_draw]: [f32; 2] = self.rng.random();
        let dither = array::from_fn(|_| DITHER_DEVIATION * sample_normal(&mut self.rng));
        if operator.activity == 0.0 {
            return;
        }
        if features.is_enabled(Feature::Dither) {
            self.dither = dither;
        }
        if !ATTENDED_HOURS.contains(&hour) {
            return;
        }
        let is_reacting = features.is_enabled(Feature::Reactions);
        let frequency_factor =
            features.get_weight(Feature::ManualSteps) * operator.activity / (7 * ATTENDED_HOURS.len()) as f32;
        for (index, [change_draw, direction_draw, size_draw]) in step_draws.into_iter().enumerate() {
            let offset = &mut self.offsets[index];
            if is_reacting && has_complaints && complaint_draw < 0.5 {
                *offset += COMPLAINT_OFFSETS[index];
            } else if change_draw < frequency_factor * MANUAL_STEPS_PER_WEEK[index] {
                // Steps tend to lead back to the curve.
                let direction = if direction_draw < 0.5 - 0.17 * *offset { 1.0 } else { -1.0 };
                *offset += direction * if size_draw < 0.65 { 1.0 } else { 2.0 };
            }
            *offset = offset.min(MAX_OFFSET);
        }
        if is_reacting && storm_draw < 0.3 {
            self.is_storm_expected = storm_forecast > if self.is_storm_expected { 0.4 } else { 1.2 };
        }
    }
}
