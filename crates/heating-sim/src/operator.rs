//! The logging policies: rules that people or scripts followed.

use rand::RngExt;
use rand::rngs::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::dynamics::{ACTION_COUNT, Snapshot};
use crate::random::sample_uniform;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Quality {
    /// Close to the best rule on one setpoint, and good on the others.
    Skilled,
    /// Wide safety margins, and little use of the tank.
    Average,
    /// A stale, nearly deterministic script: hot, at high pressure, with the tank on a timer.
    Poor,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Operator {
    pub quality: Quality,
    /// Kelvin above the heating curve.
    supply_margin: f32,
    /// Kelvin per unit of forecast load.
    supply_load_gain: f32,
    /// The weight of a constant 102 C in the setpoint.
    fixed_supply_share: f32,
    pressure_margin: f32,
    /// The weight of a constant 1.25 bar in the setpoint.
    fixed_pressure_share: f32,
    storage_price_gain: f32,
    storage_peak_gain: f32,
    storage_timer_gain: f32,
    /// The scale of the logged departures from the rule. Evaluation runs the rule without them.
    pub(crate) exploration: f32,
}

/// For each parameter of the rule: the index of the setpoint that it affects, and its range for a specialist in that
/// setpoint, for another skilled operator, for an average operator and for a stale script.
const PARAMETER_RANGES: [(usize, [(f32, f32); 4]); 8] = [
    (0, [(6.0, 13.0), (4.0, 16.0), (12.0, 24.0), (26.0, 34.0)]),
    (0, [(8.0, 22.0), (0.0, 25.0), (0.0, 15.0), (0.0, 5.0)]),
    (0, [(0.0, 0.1), (0.0, 0.1), (0.1, 0.5), (0.6, 1.0)]),
    (1, [(0.08, 0.2), (0.08, 0.35), (0.25, 0.5), (0.5, 0.7)]),
    (1, [(0.0, 0.1), (0.0, 0.2), (0.2, 0.6), (0.8, 1.0)]),
    (2, [(1.5, 2.5), (0.0, 2.5), (0.0, 0.8), (0.0, 0.0)]),
    (2, [(1.0, 4.0), (0.0, 4.0), (0.0, 1.0), (0.0, 0.0)]),
    (2, [(-0.1, 0.1), (-0.1, 0.1), (-0.2, 0.2), (0.3, 0.7)]),
];

impl Operator {
    pub(crate) fn sample_parameters(quality: Quality, rng: &mut ChaCha8Rng) -> Self {
        let speciality = rng.random_range(0..ACTION_COUNT);
        let parameters = PARAMETER_RANGES.map(|(setpoint_index, [specialist, skilled, average, poor])| {
            let range = match quality {
                Quality::Skilled if setpoint_index == speciality => specialist,
                Quality::Skilled => skilled,
                Quality::Average => average,
                Quality::Poor => poor,
            };
            sample_uniform(rng, range)
        });
        let exploration_range = match quality {
            Quality::Skilled => (0.7, 1.2),
            Quality::Average => (0.6, 1.2),
            Quality::Poor => (0.03, 0.15),
        };
        Self {
            quality,
            supply_margin: parameters[0],
            supply_load_gain: parameters[1],
            fixed_supply_share: parameters[2],
            pressure_margin: parameters[3],
            fixed_pressure_share: parameters[4],
            storage_price_gain: parameters[5],
            storage_peak_gain: parameters[6],
            storage_timer_gain: parameters[7],
            exploration: sample_uniform(rng, exploration_range),
        }
    }

    /// Returns the rule's action in the standard form, before limits.
    #[inline]
    pub(crate) fn compute_offsets(&self, snapshot: &Snapshot<f32>) -> [f32; ACTION_COUNT] {
        let conditions = snapshot.conditions;
        let supply = conditions.required_temperature
            + self.supply_margin
            + self.supply_load_gain * (conditions.load_in_one_hour - 0.3).max(0.0);
        let pressure = 1.1 * snapshot.required_pressure + self.pressure_margin;
        let boiler_reserve = snapshot.plant.base_boiler_capacity - conditions.load;
        [
            supply + self.fixed_supply_share * (102.0 - supply) - conditions.required_temperature,
            pressure + self.fixed_pressure_share * (1.25 - pressure) - snapshot.required_pressure,
            self.storage_peak_gain * (boiler_reserve - 0.05).min(0.03)
                - self.storage_price_gain * conditions.price
                - self.storage_timer_gain * conditions.time_cosine
                + 0.3 * (0.5 - snapshot.state.storage_level),
        ]
    }
}
