//! The parameters in which buildings differ. Heat rates and capacities are per square metre of floor.

use rand::RngExt;
use rand::rngs::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::weather::DESIGN_OUTDOOR_TEMPERATURE;
use crate::random::sample_uniform;

/// The room temperature at which radiators are rated.
const RATING_TEMPERATURE: f32 = 20.0;
/// The fraction of the mean internal gain that a design curve relies on.
const ASSURED_GAIN_FRACTION: f32 = 0.9;
pub(super) const MIN_SUPPLY_TEMPERATURE: f32 = 20.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Design {
    pub floor_area: f32,
    pub comfort_temperature: f32,
    /// In W/m2K, at mean wind.
    pub heat_loss: f32,
    /// The fraction of `heat_loss` that is proportional to the wind.
    pub leakiness: f32,
    /// In Wh/m2K: of the air with the furniture, and of the walls and floors.
    pub air_capacity: f32,
    pub mass_capacity: f32,
    /// Between the air and the mass, in W/m2K.
    pub mass_coupling: f32,
    /// The window area that admits sunlight, per floor area.
    pub solar_aperture: f32,
    /// The mean heat of occupants and appliances, in W/m2.
    pub internal_gain: f32,
    pub is_office: bool,
    /// The supply temperature for which the radiators were sized.
    pub supply_temperature: f32,
    /// The radiators' size over that need, in the coldest rooms and in the others.
    pub oversizing: [f32; 2],
    pub radiator_hours: f32,
    /// The middle of the thermostatic valves' band of 2 K.
    pub valve_temperature: f32,
    /// The fraction of the valves that are missing, stuck or turned fully up.
    pub open_valve_fraction: f32,
    /// Of the pipes outside the heated rooms, in W/m2K.
    pub pipe_loss: f32,
    /// The heating stops above this daily outdoor average.
    pub summer_temperature: f32,
    pub has_solar_sensor: bool,
    /// In K.
    pub room_resolution: f32,
    /// In MWh.
    pub meter_resolution: f32,
}

impl Design {
    pub(super) fn sample_parameters(rng: &mut ChaCha8Rng) -> Self {
        let [is_office, has_solar_sensor, is_warm, lacks_valves, has_coarse_sensor, has_coarse_meter] =
            [0.25, 0.7, 0.3, 0.15, 0.6, 0.3].map(|probability| rng.random_bool(probability));
        let mut sample_range = |low: f32, high: f32| sample_uniform(rng, (low, high));
        // Old buildings tend to leak more heat, and to have hotter radiators.
        let age = sample_range(0.0, 1.0);
        let comfort_temperature = if is_warm { 21.0 } else { 20.0 };
        let floor_area = (600.0 * 25f32.powf(sample_range(0.0, 1.0))).round();
        let open_valve_fraction = sample_range(0.15, 0.6);
        Self {
            floor_area,
            comfort_temperature,
            heat_loss: (0.65 + 1.1 * age) * sample_range(0.85, 1.15),
            leakiness: sample_range(0.04, 0.08) + 0.08 * age,
            air_capacity: sample_range(9.0, 15.0),
            mass_capacity: sample_range(35.0, 110.0),
            mass_coupling: sample_range(5.0, 9.0),
            solar_aperture: sample_range(0.03, 0.08),
            internal_gain: sample_range(2.8, 5.0),
            is_office,
            supply_temperature: (48.0 + 26.0 * age + sample_range(-4.0, 6.0)).round(),
            oversizing: [sample_range(1.0, 1.15), sample_range(1.1, 1.35)],
            radiator_hours: sample_range(0.35, 0.9),
            valve_temperature: comfort_temperature + sample_range(1.3, 3.0),
            open_valve_fraction: if lacks_valves { 1.0 } else { open_valve_fraction },
            pipe_loss: sample_range(0.02, 0.05) + 0.03 * age,
            summer_temperature: sample_range(14.5, 17.0),
            has_solar_sensor,
            room_resolution: if has_coarse_sensor { 0.1 } else { 0.01 },
            meter_resolution: if has_coarse_meter && floor_area > 4000.0 { 0.01 } else { 0.001 },
        }
    }

    pub(super) fn get_max_supply_temperature(&self) -> f32 {
        self.supply_temperature + 12.0
    }

    /// Returns the conductance of the radiators in one zone and the heat capacity rate of their water, in W/m2K, with
    /// open valves and water that is `supply_excess` warmer than the room.
    pub(super) fn compute_radiator_rates(&self, zone_index: usize, supply_excess: f32) -> (f32, f32) {
        let rated_excess = self.supply_temperature - RATING_TEMPERATURE;
        let rated_power =
            self.oversizing[zone_index] * self.heat_loss * (RATING_TEMPERATURE - DESIGN_OUTDOOR_TEMPERATURE);
        // At its rating, the water loses a third of its excess. The output grows with the excess to the power 1.25.
        let capacity_rate = 3.0 * rated_power / rated_excess;
        (1.5_f32.ln() * capacity_rate * (supply_excess.max(0.0) / rated_excess).sqrt().sqrt(), capacity_rate)
    }

    /// Returns the supply temperature that holds the coldest rooms 0.5 K above the comfort bound, without sun.
    pub(super) fn compute_design_curve(&self, outdoor_temperature: f32) -> f32 {
        let room_temperature = self.comfort_temperature + 0.5;
        let load =
            (room_temperature - outdoor_temperature - ASSURED_GAIN_FRACTION * self.internal_gain / self.heat_loss)
                .max(0.0);
        let load_fraction = load / (self.oversizing[0] * (RATING_TEMPERATURE - DESIGN_OUTDOOR_TEMPERATURE));
        room_temperature + (self.supply_temperature - RATING_TEMPERATURE) * load_fraction.powf(0.83)
    }
}
