//! The physics and costs of a field plant: a plug-flow pipe that feeds near and remote substations.

use super::design::{Design, FuelCosts};
use super::rows::Action;
use super::weather::{Conditions, MEAN_ELECTRICITY_PRICE};
use crate::rollout::COMFORT_TOLERANCE;

const CELL_COUNT: usize = 16;
/// For the near and the remote customers: the fraction of the load, the pipe cell and the fraction of the resistance.
const CUSTOMER_GROUPS: [(f32, usize, f32); 2] = [(0.6, 6, 0.5), (0.4, CELL_COUNT - 1, 1.0)];
/// The differential pressure that a substation needs at zero flow.
const VALVE_PRESSURE: f32 = 0.2;
/// The further differential pressure that a substation needs at design flow.
const VALVE_RESISTANCE: f32 = 0.15;
const HOT_WATER_TEMPERATURE: f32 = 53.0;
pub(super) const MAX_TANK_HEAT_RATE: f32 = 0.15;
/// The price of unmet heat, in EUR per MWh.
const UNMET_DEMAND_PRICE: f32 = 250.0;
const GRID_TARIFF: f32 = 45.0;

#[derive(Clone)]
pub(super) struct Network {
    pub supply_temperature: f32,
    /// An exponential average over one hour.
    pub supply_average: f32,
    pub return_temperature: f32,
    pub pump_pressure: f32,
    pub remote_pressure: f32,
    pub flow: f32,
    pub heat_sold: f32,
    pub tank_level: f32,
    /// The largest fraction of its demand that a customer group lacks.
    pub shortfall: f32,
    /// The pump's highest speed as a fraction of its design speed.
    pub pump_capacity: f32,
    pub fuel_price_factor: f32,
    /// A factor on the fuel's sensitivities to the supply and return temperatures.
    pub source_loss_factor: f32,
    /// The substations' secondary circuits are this much hotter than their design.
    pub customer_temperature_rise: f32,
    pipe_temperatures: [f32; CELL_COUNT],
}

/// One step's costs, in EUR per hour and MW of design power.
#[derive(Clone, Copy, Default)]
pub(super) struct Costs {
    /// Fuel and pumping, less the heat sold at the fuel's price.
    pub energy: f32,
    /// The part of `energy` that is pumping.
    pub pumping: f32,
    /// The part of `energy` that stays in the pipes and the tank as heat.
    pub stored_heat: f32,
    pub unmet_demand: f32,
}

struct Substation {
    flow: f32,
    heat_rate: f32,
}

impl Network {
    pub fn new(supply_temperature: f32) -> Self {
        Self {
            supply_temperature,
            supply_average: supply_temperature,
            return_temperature: 42.0,
            pump_pressure: 2.0,
            remote_pressure: 1.0,
            flow: 0.5,
            heat_sold: 0.4,
            tank_level: 0.5,
            shortfall: 0.0,
            pump_capacity: 1.0,
            fuel_price_factor: 1.0,
            source_loss_factor: 1.0,
            customer_temperature_rise: 0.0,
            pipe_temperatures: [supply_temperature; CELL_COUNT],
        }
    }

    pub fn get_remote_temperature(&self) -> f32 {
        self.pipe_temperatures[CELL_COUNT - 1]
    }

    pub fn get_fuel_costs(&self, design: &Design) -> FuelCosts {
        let costs = design.fuel.get_costs();
        FuelCosts {
            price: self.fuel_price_factor * costs.price,
            supply_sensitivity: self.source_loss_factor * costs.supply_sensitivity,
            return_sensitivity: self.source_loss_factor * costs.return_sensitivity,
            ..costs
        }
    }

    pub fn is_comfort_violated(&self) -> bool {
        self.shortfall > COMFORT_TOLERANCE
    }

    /// Simulates one step with the pumps and boilers off.
    pub fn simulate_shutdown(&mut self, design: &Design, conditions: &Conditions) {
        self.lose_heat(design, conditions);
        self.supply_temperature = self.pipe_temperatures[0];
        self.supply_average += (self.supply_temperature - self.supply_average) / 12.0;
        [self.flow, self.heat_sold, self.pump_pressure, self.remote_pressure, self.shortfall] = [0.0; 5];
    }

    /// Simulates one step with `setpoints` that are within the plant's limits.
    pub fn apply_setpoints(&mut self, design: &Design, conditions: &Conditions, setpoints: Action) -> Costs {
        let [supply_setpoint, pressure_setpoint, tank_rate] = setpoints;
        self.supply_temperature += (0.6 * (supply_setpoint - self.supply_temperature)).clamp(-3.0, 3.0);
        self.supply_average += (self.supply_temperature - self.supply_average) / 12.0;
        let pump_curve = (design.pipe_resistance + 1.0) * (1.5 * self.pump_capacity.powi(2) - 0.3 * self.flow.powi(2));
        self.pump_pressure = pressure_setpoint.min(pump_curve).max(VALVE_PRESSURE + 0.05);

        let initial_pipe_heat = self.compute_pipe_heat(design);
        self.serve_customers(design, conditions);
        self.transport_water(design);
        let pipe_loss = self.lose_heat(design, conditions);
        let pipe_charge = (self.compute_pipe_heat(design) - initial_pipe_heat).max(-self.heat_sold - pipe_loss);
        let sent_heat = self.heat_sold + pipe_loss + pipe_charge;
        let (tank_charge, tank_loss) = self.charge_tank(design, (MAX_TANK_HEAT_RATE * tank_rate).max(-sent_heat));
        let production = sent_heat + tank_charge;

        let fuel = self.get_fuel_costs(design);
        // Flue gas condensation makes the efficiency most sensitive to the return temperature near 45 C.
        let return_excess = (self.return_temperature - 45.0) / 18.0;
        let return_penalty = fuel.return_sensitivity * 18.0 * (0.7 + return_excess / return_excess.hypot(1.0));
        let supply_penalty = fuel.supply_sensitivity * (self.supply_temperature - 60.0);
        let fuel_input = production * (conditions.fuel_factor + supply_penalty + return_penalty);
        // The heat sold is hedged at the fuel's price, and the rest is bought at the marginal price.
        let spot_factor = 1.0 + fuel.spot_exposure * (conditions.electricity_price / MEAN_ELECTRICITY_PRICE - 1.0);
        let pump_power = (self.flow + 0.25) * (self.pump_pressure + 0.8) * 0.04 / design.compute_design_cooling();
        let pumping = pump_power * (conditions.electricity_price + GRID_TARIFF);
        Costs {
            energy: (fuel_input - self.heat_sold) * fuel.price * spot_factor
                + (production - design.base_capacity).max(0.0) * fuel.peak_premium
                + pumping,
            pumping,
            stored_heat: (pipe_charge + tank_charge - tank_loss) * fuel.price,
            unmet_demand: (compute_demand(conditions) - self.heat_sold) * UNMET_DEMAND_PRICE,
        }
    }

    /// Sets the flow, the heat sold, the shortfall, the remote pressure and the return temperature.
    fn serve_customers(&mut self, design: &Design, conditions: &Conditions) {
        let mut return_enthalpy = 0.0;
        [self.flow, self.heat_sold, self.shortfall] = [0.0; 3];
        for ((load_fraction, cell_index, resistance_fraction), demand) in
            CUSTOMER_GROUPS.into_iter().zip(conditions.demands)
        {
            let temperature = self.pipe_temperatures[cell_index];
            let resistance = resistance_fraction * design.pipe_resistance;
            let max_flow = ((self.pump_pressure - VALVE_PRESSURE) / (resistance + VALVE_RESISTANCE)).sqrt();
            let effective_temperature = temperature - self.customer_temperature_rise;
            let substation = simulate_substation(design, conditions, demand, effective_temperature, max_flow);
            // The remote group is last, so its pressure remains.
            self.remote_pressure = self.pump_pressure - resistance * substation.flow * substation.flow;
            // Bypasses and leaking valves pass supply water into the return.
            let flow = substation.flow + 0.025 * self.remote_pressure.sqrt();
            self.flow += load_fraction * flow;
            self.heat_sold += load_fraction * substation.heat_rate;
            self.shortfall = self.shortfall.max(1.0 - substation.heat_rate / demand);
            return_enthalpy +=
                load_fraction * (flow * temperature - substation.heat_rate * design.compute_design_cooling());
        }
        self.return_temperature += (return_enthalpy - self.flow * self.return_temperature) / design.delay_steps;
    }

    /// Moves the water along the supply pipe by linear interpolation, which conserves its heat.
    fn transport_water(&mut self, design: &Design) {
        let distance = (self.flow * CELL_COUNT as f32 / design.delay_steps).min(CELL_COUNT as f32 - 1.0);
        let mut upstream = [self.supply_temperature; 2 * CELL_COUNT];
        upstream[CELL_COUNT..].copy_from_slice(&self.pipe_temperatures);
        let whole_cells = distance as usize;
        let sources = upstream[CELL_COUNT - whole_cells - 1..].windows(2);
        for (cell, source) in self.pipe_temperatures.iter_mut().zip(sources) {
            *cell = source[1] + (distance - whole_cells as f32) * (source[0] - source[1]);
        }
    }

    /// Cools both pipes toward the ground temperature, and returns the heat rate lost.
    fn lose_heat(&mut self, design: &Design, conditions: &Conditions) -> f32 {
        let conductance = design.heat_loss * conditions.heat_loss_factor / 105.0;
        let excess_temperature = self.sum_pipe_temperatures() - 2.0 * conditions.ground_temperature;
        let decay = conductance * design.compute_design_cooling() / design.delay_steps;
        let cool_water = |temperature: f32| temperature - decay * (temperature - conditions.ground_temperature);
        self.pipe_temperatures = self.pipe_temperatures.map(cool_water);
        self.return_temperature = cool_water(self.return_temperature);
        conductance * excess_temperature
    }

    /// Returns the heat rate that the tank accepted and the heat rate that it lost.
    fn charge_tank(&mut self, design: &Design, heat_rate: f32) -> (f32, f32) {
        let Some(capacity) = design.tank_steps else { return (0.0, 0.0) };
        let content = self.tank_level * capacity;
        let charge = heat_rate.clamp(-content, capacity - content);
        // Fast charging or discharging mixes the tank's layers.
        let loss = (1.5e-4 * content + 0.15 * charge * charge).min(content + charge);
        self.tank_level = ((content + charge - loss) / capacity).clamp(0.0, 1.0);
        (charge, loss)
    }

    /// Returns the mean temperature of the supply pipe plus that of the return pipe.
    fn sum_pipe_temperatures(&self) -> f32 {
        self.pipe_temperatures.iter().sum::<f32>() / CELL_COUNT as f32 + self.return_temperature
    }

    /// Returns the heat in both pipes, in steps of design load.
    fn compute_pipe_heat(&self, design: &Design) -> f32 {
        self.sum_pipe_temperatures() * design.delay_steps / design.compute_design_cooling()
    }
}

pub(super) fn compute_demand(conditions: &Conditions) -> f32 {
    CUSTOMER_GROUPS.iter().zip(conditions.demands).map(|((load_fraction, ..), demand)| load_fraction * demand).sum()
}

/// Simulates a counterflow heat exchanger whose valve opens until `demand` is met or the flow is `max_flow`.
///
/// The geometric mean of the temperature differences at its two ends is `approach`. So a cooler supply gives a warmer
/// return, and the flow rises steeply as the supply nears the secondary temperature.
fn simulate_substation(
    design: &Design,
    conditions: &Conditions,
    demand: f32,
    temperature: f32,
    max_flow: f32,
) -> Substation {
    let heating_fraction = conditions.heating_fraction;
    let radiator_temperature = 28.0 + design.radiator_offset + (design.supply_temperature - 36.0) * heating_fraction;
    let secondary_supply = radiator_temperature.max(HOT_WATER_TEMPERATURE);
    let secondary_return = 32.0 + 0.35 * (design.supply_temperature - 60.0) * heating_fraction;
    let approach = design.substation_approach * demand.sqrt();

    let sufficient_temperature = temperature.max(secondary_supply + 0.5 * approach);
    let return_temperature = secondary_return + approach * approach / (sufficient_temperature - secondary_supply);
    let required_flow =
        demand * design.compute_design_cooling() / (sufficient_temperature - return_temperature).max(6.0);
    // Customers saturate one after another, so the flow is a smooth minimum, with exponent 32.
    let saturation = (required_flow / max_flow).min(10.0);
    let flow = max_flow * saturation / (1.0 + saturation.max(0.5).powi(32)).sqrt().sqrt().sqrt().sqrt().sqrt();
    // Water that flows too slowly is cooled further, which makes up for a part of the missing flow.
    let flow_fraction = flow / required_flow;
    let temperature_fraction = ((temperature - 20.0) / (sufficient_temperature - 20.0)).max(0.0);
    Substation { flow, heat_rate: demand * temperature_fraction * flow_fraction * (1.25 - 0.25 * flow_fraction) }
}
