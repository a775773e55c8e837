//! The parameters in which field plants differ, and the curves that follow from them.
//!
//! Heat rates and flows are fractions of their design values, temperatures are in Celsius and pressures in bar.

use rand::RngExt;
use rand::rngs::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::features::{Feature, Features};
use crate::random::sample_uniform;

/// The differential pressure that the plant guarantees at its last customer.
pub(super) const CONTRACT_PRESSURE: f32 = 0.5;
pub(super) const HOT_WATER_LOAD: f32 = 0.13;
const HEATING_LIMIT_TEMPERATURE: f32 = 16.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fuel {
    Gas,
    WoodChips,
    HeatPump,
    WasteCogeneration,
}

/// Prices are in EUR per MWh of heat.
pub(super) struct FuelCosts {
    pub price: f32,
    /// The peak boiler's price above `price`.
    pub peak_premium: f32,
    /// The extra fuel per kelvin of supply temperature.
    pub supply_sensitivity: f32,
    /// The extra fuel per kelvin of return temperature, at 45 C.
    pub return_sensitivity: f32,
    /// The fraction of the marginal price that follows the electricity price.
    pub spot_exposure: f32,
}

impl Fuel {
    pub(super) const ALL: [Self; 4] = [Self::Gas, Self::WoodChips, Self::HeatPump, Self::WasteCogeneration];

    pub(super) fn get_costs(self) -> FuelCosts {
        let (price, peak_premium, supply_sensitivity, return_sensitivity, spot_exposure) = match self {
            Self::Gas => (48.0, 10.0, 0.0003, 0.003, 0.0),
            Self::WoodChips => (26.0, 40.0, 0.0005, 0.005, 0.0),
            Self::HeatPump => (28.0, 35.0, 0.007, 0.003, 0.8),
            Self::WasteCogeneration => (13.0, 50.0, 0.005, 0.002, 0.6),
        };
        FuelCosts { price, peak_premium, supply_sensitivity, return_sensitivity, spot_exposure }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Design {
    pub power_megawatts: f32,
    /// The temperature that the plant guarantees at its last customer at `outdoor_temperature`.
    pub supply_temperature: f32,
    pub outdoor_temperature: f32,
    pub climate_mean: f32,
    pub climate_amplitude: f32,
    /// A factor on the morning and evening peaks of the load.
    pub peak_strength: f32,
    /// The transport delay to the last customer at design flow.
    pub delay_steps: f32,
    /// The pipes' heat loss at 80 C supply and 41 C return.
    pub heat_loss: f32,
    /// The pressure drop to the last customer at design flow.
    pub pipe_resistance: f32,
    /// The temperature that the radiators need above their design curve; negative if they are oversized.
    pub radiator_offset: f32,
    /// The substations' mean temperature difference at design load.
    pub substation_approach: f32,
    pub fuel: Fuel,
    /// Production above this needs the peak boiler.
    pub base_capacity: f32,
    /// The tank's capacity in steps of design load.
    pub tank_steps: Option<f32>,
    pub has_remote_pressure_sensor: bool,
    pub has_remote_temperature_sensor: bool,
    pub is_comfort_metered: bool,
    /// The number of days without operation from 1 July.
    pub summer_shutdown_days: usize,
    pub supply_limits: (f32, f32),
    pub pressure_limits: (f32, f32),
    pub supply_ramp_per_hour: Option<f32>,
}

impl Design {
    pub(super) fn sample_parameters(features: Features, rng: &mut ChaCha8Rng) -> Self {
        use Feature::{Designs, Equipment, Fuels, Limits, Shutdowns, Sizes, UnmeteredComfort};
        let [lacks_tank, lacks_pressure_sensor, lacks_temperature_sensor, lacks_comfort_meter, stops_in_summer] =
            [(Equipment, 0.4), (Equipment, 0.2), (Equipment, 0.25), (UnmeteredComfort, 0.67), (Shutdowns, 0.33)]
                .map(|(feature, probability)| rng.random_bool(probability) && features.is_enabled(feature));
        // A disabled feature gives the middle of the range.
        let mut sample_range = |feature, low: f32, high: f32| {
            0.5 * (low + high) + features.get_weight(feature) * (high - low) * sample_uniform(rng, (-0.5, 0.5))
        };
        let log_size = sample_range(Sizes, -1.0, 1.0);
        // Large networks tend to be hotter and longer, and to lose a smaller fraction of their heat.
        let size_trend = features.get_weight(Designs) * log_size;
        let supply_temperature = (sample_range(Designs, 76.0, 104.0) + 5.0 * size_trend).round();
        let pipe_resistance = round_to_tenth(sample_range(Designs, 2.8, 5.2) + size_trend);
        let climate_mean = sample_range(Designs, 4.0, 10.0);
        let climate_amplitude = sample_range(Designs, 8.0, 12.0);
        let supply_limits =
            (sample_range(Limits, 61.0, 68.0).round(), (supply_temperature + sample_range(Limits, 9.0, 17.0)).round());
        let supply_ramp_per_hour = sample_range(Limits, 7.5, 15.5).round();
        let tank_steps = sample_range(Equipment, 6.0, 26.0);
        let summer_shutdown_days = sample_range(Shutdowns, 14.0, 56.0) as usize;
        let has_limits = features.is_enabled(Limits);
        Self {
            power_megawatts: round_to_tenth(20.0 * 10f32.powf(log_size)),
            supply_temperature,
            outdoor_temperature: (climate_mean - climate_amplitude - 12.0).round(),
            climate_mean,
            climate_amplitude,
            peak_strength: sample_range(Designs, 0.7, 1.3) - 0.15 * size_trend,
            delay_steps: sample_range(Designs, 6.0, 11.0) + 2.5 * size_trend,
            heat_loss: sample_range(Designs, 0.04, 0.07) - 0.012 * size_trend,
            pipe_resistance,
            radiator_offset: sample_range(Designs, -6.0, 0.0),
            substation_approach: sample_range(Designs, 9.0, 14.0),
            fuel: Fuel::ALL[sample_range(Fuels, 0.0, 3.999) as usize],
            base_capacity: sample_range(Fuels, 0.65, 0.9),
            tank_steps: (!lacks_tank).then_some(tank_steps),
            has_remote_pressure_sensor: !lacks_pressure_sensor,
            has_remote_temperature_sensor: !lacks_temperature_sensor,
            is_comfort_metered: !lacks_comfort_meter,
            summer_shutdown_days: if stops_in_summer { summer_shutdown_days } else { 0 },
            supply_limits: if has_limits { supply_limits } else { (55.0, 130.0) },
            pressure_limits: if has_limits { (0.8, round_to_tenth(1.2 * pipe_resistance + 1.2)) } else { (0.5, 10.0) },
            supply_ramp_per_hour: has_limits.then_some(supply_ramp_per_hour),
        }
    }

    /// Returns the supply minus the return temperature at which design flow carries design load.
    pub(super) fn compute_design_cooling(&self) -> f32 {
        24.0 + 0.65 * (self.supply_temperature - 60.0)
    }

    /// Returns the space heating load as a fraction of its design value.
    pub(super) fn compute_heating_fraction(&self, outdoor_temperature: f32) -> f32 {
        (HEATING_LIMIT_TEMPERATURE - outdoor_temperature).max(0.0)
            / (HEATING_LIMIT_TEMPERATURE - self.outdoor_temperature)
    }

    pub(super) fn compute_nominal_load(&self, outdoor_temperature: f32) -> f32 {
        HOT_WATER_LOAD + (1.0 - HOT_WATER_LOAD) * self.compute_heating_fraction(outdoor_temperature)
    }

    /// Returns the temperature that the last customer is guaranteed. `task.toml` has the same curve.
    pub(super) fn compute_contract_temperature(&self, outdoor_average: f32) -> f32 {
        let coldness = ((8.0 - outdoor_average) / (8.0 - self.outdoor_temperature)).clamp(0.0, 1.0);
        60.0 + (self.supply_temperature - 60.0) * coldness
    }

    /// Returns the supply temperature and the pressure that meet the contract on an average day, without a margin.
    pub(super) fn compute_design_curves(&self, outdoor_average: f32) -> (f32, f32) {
        let load = self.compute_nominal_load(outdoor_average);
        let contract_temperature = self.compute_contract_temperature(outdoor_average);
        let cooling = 27.0 + 0.65 * (contract_temperature - 60.0);
        let pipe_cooling = 0.6 * self.heat_loss * cooling / (load + 0.02);
        let peak_flow = (load + 0.1 * self.peak_strength) * self.compute_design_cooling() / cooling;
        (contract_temperature + pipe_cooling, CONTRACT_PRESSURE + self.pipe_resistance * peak_flow * peak_flow)
    }
}

fn round_to_tenth(value: f32) -> f32 {
    (10.0 * value).round() / 10.0
}
