//! The physics and costs of one district heating network.
//!
//! The plant sets the supply temperature, the differential pressure and the storage rate; the customers' valves set
//! the flow. Heat rates and flows are fractions of their design values, temperatures are in Celsius, pressures in bar,
//! and a cost of 1 is the fuel for the design load during one step at the base price.

use rand::rngs::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::random::sample_uniform;
use crate::real::Real;
use crate::weather::Conditions;

pub(crate) const ACTION_COUNT: usize = 3;
/// The limits of the supply temperature, the differential pressure and the storage rate.
pub(crate) const SETPOINT_LIMITS: [(f32, f32); ACTION_COUNT] = [(60.0, 115.0), (0.1, 1.5), (-1.0, 1.0)];

const DESIGN_TEMPERATURE_DIFFERENCE: f32 = 45.0;
const GROUND_TEMPERATURE: f32 = 8.0;
/// The differential pressure that the last customer's valve needs at zero flow.
const VALVE_PRESSURE: f32 = 0.1;
/// The least flow that a bypass keeps in the pipes.
const MIN_CIRCULATION: f32 = 0.2;
const MAX_STORAGE_HEAT_RATE: f32 = 0.15;
pub(crate) const UNMET_DEMAND_PRICE: f32 = 3.0;

/// The parameters in which plants differ.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plant {
    pub climate_mean: f32,
    pub climate_amplitude: f32,
    pub design_outdoor_temperature: f32,
    pub heating_curve_offset: f32,
    /// The transport delay at design flow.
    pub delay_steps: f32,
    /// The pipes' heat loss at a mean water temperature of 63 C.
    pub heat_loss: f32,
    /// The pressure drop at design flow.
    pub pipe_resistance: f32,
    pub pump_cost: f32,
    /// Production above this needs the peak boiler.
    pub base_boiler_capacity: f32,
    /// The peak boiler's extra fuel price.
    pub peak_premium: f32,
    /// The production efficiency lost per kelvin of supply temperature.
    pub supply_temperature_cost: f32,
    /// The tank's capacity, in steps of design load.
    pub storage_steps: f32,
}

impl Plant {
    pub(crate) fn sample_parameters(rng: &mut ChaCha8Rng) -> Self {
        let mut sample_range = |low, high| sample_uniform(rng, (low, high));
        Self {
            climate_mean: sample_range(3.0, 9.0),
            climate_amplitude: sample_range(9.0, 13.0),
            design_outdoor_temperature: sample_range(-22.0, -14.0),
            heating_curve_offset: sample_range(-3.0, 4.0),
            delay_steps: sample_range(3.0, 9.0),
            heat_loss: sample_range(0.03, 0.06),
            pipe_resistance: sample_range(0.6, 1.0),
            pump_cost: sample_range(0.04, 0.07),
            base_boiler_capacity: sample_range(0.5, 0.7),
            peak_premium: sample_range(0.8, 1.6),
            supply_temperature_cost: sample_range(0.002, 0.004),
            storage_steps: sample_range(6.0, 14.4),
        }
    }

    /// Makes pumping three times as expensive and halves the cost of a hot supply, which moves the best setpoints.
    pub(crate) fn change_costs(&mut self) {
        self.pump_cost *= 3.0;
        self.supply_temperature_cost *= 0.5;
    }
}

/// What the plant carries from one step to the next.
#[derive(Clone, Copy)]
pub(crate) struct State<R> {
    pub supply_temperature: R,
    /// An exponential average, which stands in for the water in transit.
    pub supply_average: R,
    /// Three mixed volumes in series; the last one feeds the customers.
    pub pipe_temperatures: [R; 3],
    pub pressure: R,
    /// The tank's state of charge, from 0 to 1.
    pub storage_level: R,
}

impl State<f32> {
    pub fn sample_initial(rng: &mut ChaCha8Rng) -> Self {
        Self {
            supply_temperature: 88.0,
            supply_average: 88.0,
            pipe_temperatures: [88.0; 3],
            pressure: 0.8,
            storage_level: sample_uniform(rng, (0.0, 1.0)),
        }
    }
}

/// A plant at one instant: its state, its disturbances and the customers' response to both.
pub(crate) struct Snapshot<'a, R> {
    pub plant: &'a Plant,
    pub conditions: &'a Conditions,
    pub state: State<R>,
    pub return_temperature: R,
    pub flow_demand: R,
    /// The differential pressure at which the network carries `flow_demand`.
    pub required_pressure: R,
}

pub(crate) struct Transition<R> {
    pub next_state: State<R>,
    pub avoidable_cost: R,
    /// The part of `avoidable_cost` that is pumping.
    pub pump_cost: R,
    /// The heat that customers lacked.
    pub unmet_demand: R,
}

impl<'a, R: Real> Snapshot<'a, R> {
    #[inline]
    pub fn new(plant: &'a Plant, conditions: &'a Conditions, state: State<R>) -> Self {
        let delivered = state.pipe_temperatures[2];
        // Water that arrives too cold opens the valves, so it returns warmer.
        let valve_opening = ((delivered - conditions.required_temperature) * -0.2 + 0.5).compute_sigmoid();
        let return_temperature = valve_opening * 12.0 + (35.0 + 12.0 * conditions.weather_load);
        let cooling = (delivered - return_temperature).clamp_below(8.0);
        let flow_demand = (R::from(conditions.load * DESIGN_TEMPERATURE_DIFFERENCE) / cooling).clamp_to(0.0, 2.0);
        let required_pressure = flow_demand * flow_demand * plant.pipe_resistance + VALVE_PRESSURE;
        Self { plant, conditions, state, return_temperature, flow_demand, required_pressure }
    }

    /// Simulates one step with `setpoints` that are within [`SETPOINT_LIMITS`].
    #[inline]
    pub fn apply_setpoints(&self, setpoints: [R; ACTION_COUNT]) -> Transition<R> {
        let Self { plant, conditions, state, return_temperature, flow_demand, .. } = *self;
        let (load, pipe) = (conditions.load, state.pipe_temperatures);
        let ramp = (setpoints[0] - state.supply_temperature) * 0.35;
        let supply_temperature = state.supply_temperature + ramp;
        let pressure = state.pressure + (setpoints[1] - state.pressure) * 0.7;

        let driving_pressure = (pressure - VALVE_PRESSURE).clamp_below(1e-3);
        let flow_capacity = (driving_pressure * plant.pipe_resistance.recip()).compute_square_root();
        let flow_shortfall = (R::from(1.0) - flow_capacity / flow_demand).compute_softplus(0.06);
        let flow = flow_demand - flow_demand * flow_shortfall;
        let temperature_shortfall = (R::from(conditions.required_temperature) - pipe[2]).compute_softplus(2.5);
        let unmet_demand = (flow_shortfall + temperature_shortfall * (1.0 / 60.0)) * load;

        let retained_level = state.storage_level * 0.9995;
        let storage_level =
            (retained_level + setpoints[2] * (MAX_STORAGE_HEAT_RATE / plant.storage_steps)).clamp_to(0.0, 1.0);
        let charge = (storage_level - retained_level) * plant.storage_steps;

        let mean_temperature = ((pipe[0] + pipe[1] + pipe[2]) * (1.0 / 3.0) + return_temperature) * 0.5;
        let heat_loss = (mean_temperature - GROUND_TEMPERATURE) * (plant.heat_loss / 55.0);
        // Bypassed water returns at the delivered temperature, so the plant pays for warming the pipe with it.
        let circulation = flow.clamp_below(MIN_CIRCULATION);
        let sent_heat = (circulation * (supply_temperature - pipe[2]) + flow * (pipe[2] - return_temperature))
            * DESIGN_TEMPERATURE_DIFFERENCE.recip();
        let production = sent_heat + charge + heat_loss;

        let storage_cost = state.storage_level * (1e-4 * plant.storage_steps) + charge * charge * 0.25;
        let pump_cost = (flow + 0.3) * pressure * plant.pump_cost;
        let efficiency_cost =
            ((supply_temperature - 60.0) * plant.supply_temperature_cost + (return_temperature - 35.0) * 0.002) * load;
        let extra_peak_production =
            (production - plant.base_boiler_capacity).clamp_below(0.0) - (load - plant.base_boiler_capacity).max(0.0);
        let avoidable_cost = heat_loss
            + storage_cost
            + pump_cost
            + efficiency_cost
            + extra_peak_production * plant.peak_premium
            + (production - load) * conditions.price
            + ramp * ramp * 2e-4
            + unmet_demand * UNMET_DEMAND_PRICE;

        // Temperature travels with the water, so the delay grows as the flow falls.
        let exchange = (circulation * (3.0 / plant.delay_steps)).clamp_to(0.0, 1.0);
        let mix_inflow = |volume: R, inflow: R| volume + exchange * (inflow - volume - 0.4);
        let next_state = State {
            supply_temperature,
            supply_average: state.supply_average + (supply_temperature - state.supply_average) * 0.15,
            pipe_temperatures: [
                mix_inflow(pipe[0], supply_temperature),
                mix_inflow(pipe[1], pipe[0]),
                mix_inflow(pipe[2], pipe[1]),
            ],
            pressure,
            storage_level,
        };
        Transition { next_state, avoidable_cost, pump_cost, unmet_demand }
    }

    /// Returns the cost of producing exactly the load, which no action changes.
    pub fn compute_unavoidable_cost(&self) -> f32 {
        let Conditions { load, price, .. } = *self.conditions;
        load * (1.0 + price) + self.plant.peak_premium * (load - self.plant.base_boiler_capacity).max(0.0)
    }
}
