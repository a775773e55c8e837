//! A field plant that runs step by step, under its own operator or an outside controller.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::design::{CONTRACT_PRESSURE, Design};
use super::features::{Feature, Features};
use super::fleet::FieldSite;
use super::network::{Costs, Network, compute_demand};
use super::operator::{FieldOperator, ManualChanges};
use super::rows::{Action, Row, SENSOR_NAMES, Sensor, list_constants};
use super::weather::{Weather, get_time_of_day};
use crate::Fault;
use crate::random::{Purpose, create_rng, sample_normal};
use crate::scenario::compute_mild_meter_error;
use crate::weather::{STEP_SECONDS, STEPS_PER_DAY, STEPS_PER_YEAR};

pub(super) const STEPS_PER_HOUR: usize = STEPS_PER_DAY / 24;
/// The first step after the logs. They cover two years, and the year before them is left for warming up.
pub(super) const HISTORY_END_STEP: usize = 3 * STEPS_PER_YEAR;
/// The time of `HISTORY_END_STEP`: 1 January 2025, 00:00 UTC.
const HISTORY_END_UNIX_SECONDS: usize = 1_735_689_600;
/// The steps that a plant runs before it is used, so that the manual offsets have their stationary distribution.
const WARM_UP_STEPS: usize = 21 * STEPS_PER_DAY;
/// The day of the year on which a summer shutdown starts: 1 July.
const SUMMER_SHUTDOWN_START_DAY: usize = 181;
const TRIPS_PER_YEAR: f64 = 3.0;
const METER_RESETS_PER_YEAR: f64 = 4.0;
const METER_DROPOUTS_PER_YEAR: f64 = 15.0;
/// The distance by which rounding to single precision may take an action past a limit.
const LIMIT_TOLERANCE: f32 = 1e-3;

/// Something that the logs do not show.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    /// The daily mean falls to 3 K below the design outdoor temperature within about two days, in any season.
    ColdSpell { day_count: usize },
    /// The pump permanently loses a fifth of its speed, and so of its flow.
    PumpLoss,
    /// A new heat source permanently halves the extra fuel that hot supply and return water cost.
    NewBoiler,
    /// The fuel's price becomes `factor` times the logged one.
    FuelPrice { factor: f32 },
    /// Customers need water that is `rise` kelvin hotter than usual, and the operator adds that to the curve.
    /// Meanwhile the cost meter counts their unmet demand at every plant.
    CustomerTemperature { rise: f32 },
    /// The sensor fails permanently. The plant's own controller does not use it.
    SensorFailure(Sensor, SensorFailure),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SensorFailure {
    /// The sensor repeats its last value.
    Frozen,
    Zero,
    /// The sensor reads NaN.
    Missing,
    /// The sensor's error grows by this much a day, in its unit.
    Drift(f32),
}

/// The ground truth of one step. Costs are in EUR, and are 0 while the plant is shut down.
#[derive(Clone, Copy, Debug)]
pub struct StepOutcome {
    /// The row that the plant logs, with the setpoints that it applied.
    pub row: Row,
    /// The avoidable cost, with unmet demand whether or not it is metered. Stored heat is not counted until it is
    /// lost, so sums over any period are comparable between controllers.
    pub cost: f32,
    /// The demand and its unmet part, as fractions of the design power.
    pub demand: f32,
    pub unmet_demand: f32,
    pub is_running: bool,
    /// Some customers lacked over 3% of their demand.
    pub is_comfort_violated: bool,
    /// A constraint of the task is violated after the step, whether or not the plant has the sensor.
    pub is_constraint_violated: bool,
    /// The outside action was not finite, or was outside the plant's minimum and maximum.
    pub is_limit_exceeded: bool,
    /// The outside action changed the supply setpoint faster than the plant's ramp limit.
    pub is_ramp_exceeded: bool,
}

/// A clone has the same weather, shutdowns, sensor noise and manual steps, whatever actions either receives.
#[derive(Clone)]
pub struct LivePlant {
    pub(super) design: Design,
    /// Replace it with another site's to run that operator's margins on this plant.
    pub operator: FieldOperator,
    fault: Option<Fault>,
    features: Features,
    step: usize,
    weather: Weather,
    pub(super) network: Network,
    manual_changes: ManualChanges,
    previous_action: Action,
    trip_end_step: usize,
    cost_meter: f64,
    /// With the step at which each failure began.
    sensor_failures: Vec<(Sensor, SensorFailure, usize)>,
    row: Row,
    rng: Xoshiro256PlusPlus,
}

impl LivePlant {
    /// Returns `site`'s plant at `start_step`. `stream` holds the arguments of [`create_rng`].
    pub(super) fn new(site: &FieldSite, features: Features, start_step: usize, stream: (u64, Purpose, usize)) -> Self {
        let (seed, purpose, index) = stream;
        let [weather_rng, operator_rng, rng] =
            [0, 1, 2].map(|offset| Xoshiro256PlusPlus::from_rng(&mut create_rng(seed, purpose, 3 * index + offset)));
        let step = start_step - WARM_UP_STEPS;
        let mut plant = Self {
            design: site.design,
            operator: site.operator,
            fault: site.fault,
            features,
            step,
            weather: Weather::new(&site.design, step, features.get_weight(Feature::HiddenDisturbances), weather_rng),
            network: Network::new(site.design.supply_temperature),
            manual_changes: ManualChanges::new(operator_rng),
            previous_action: [site.design.supply_temperature, 2.0, 0.0],
            trip_end_step: 0,
            cost_meter: 5e4 * f64::from(site.design.power_megawatts),
            sensor_failures: Vec::new(),
            row: Row::default(),
            rng,
        };
        plant.update_row();
        plant.skip_steps(WARM_UP_STEPS);
        plant
    }

    /// Returns the current readings. The row's action is the one that the plant's own controller would apply now.
    pub fn get_row(&self) -> &Row {
        &self.row
    }

    /// Returns the setpoints of the previous step, from which the ramp limit counts.
    pub fn get_previous_action(&self) -> Action {
        self.previous_action
    }

    /// Returns the current price of heat, in EUR per MWh.
    pub fn get_fuel_price(&self) -> f32 {
        self.network.get_fuel_costs(&self.design).price
    }

    /// Returns the value of the task's `running` expression for a working flow sensor.
    pub fn is_running(&self) -> bool {
        self.network.flow > 0.0
    }

    /// Starts `event` with the next step. Start it in a counterfactual clone too.
    pub fn start_event(&mut self, event: Event) {
        match event {
            Event::ColdSpell { day_count } => self.weather.cold_spell_end_step = self.step + day_count * STEPS_PER_DAY,
            Event::PumpLoss => self.network.pump_capacity = 0.8,
            Event::NewBoiler => self.network.source_loss_factor = 0.5,
            Event::FuelPrice { factor } => self.network.fuel_price_factor = factor,
            Event::CustomerTemperature { rise } => self.network.customer_temperature_rise = rise,
            Event::SensorFailure(sensor, failure) => self.sensor_failures.push((sensor, failure, self.step)),
        }
    }

    /// Simulates one step. The plant's own controller acts if `action` is `None` or not finite. Otherwise the plant
    /// applies its limits and its ramp to `action`, and ignores the tank rate if it has no tank.
    pub fn apply_action(&mut self, action: Option<Action>) -> StepOutcome {
        let has_tank = self.design.tank_steps.is_some();
        let request = action.map_or(self.row.action, |[supply, pressure, tank_rate]| {
            [supply, pressure, if has_tank { tank_rate } else { 0.0 }]
        });
        let is_finite = request.iter().all(|value| value.is_finite());
        let clamped = if is_finite { self.clamp_action(request) } else { self.row.action };
        let row = Row { action: self.limit_ramp(clamped), ..self.row };

        let (design, conditions) = (self.design, self.weather.conditions);
        let is_running = !self.sample_shutdown();
        let costs = if is_running {
            self.network.apply_setpoints(&design, &conditions, row.action)
        } else {
            self.network.simulate_shutdown(&design, &conditions);
            Costs::default()
        };
        let euros_per_cost = design.power_megawatts / STEPS_PER_HOUR as f32;
        self.cost_meter += f64::from(self.measure_cost(costs) * euros_per_cost);
        let demand = if is_running { compute_demand(&conditions) } else { 0.0 };
        let contract_temperature = design.compute_contract_temperature(conditions.outdoor_average);
        let is_contract_met = self.network.remote_pressure >= CONTRACT_PRESSURE
            && self.network.get_remote_temperature() >= contract_temperature;
        let is_clamped = request.iter().zip(clamped).any(|(request, value)| (request - value).abs() > LIMIT_TOLERANCE);

        self.previous_action = row.action;
        self.step += 1;
        self.weather.advance_step(&design, self.step);
        self.update_row();
        StepOutcome {
            row,
            cost: (costs.energy - costs.stored_heat + costs.unmet_demand) * euros_per_cost,
            demand,
            unmet_demand: demand - self.network.heat_sold,
            is_running,
            is_comfort_violated: self.network.is_comfort_violated(),
            is_constraint_violated: is_running && !is_contract_met,
            is_limit_exceeded: !is_finite || is_clamped,
            is_ramp_exceeded: (row.action[0] - clamped[0]).abs() > LIMIT_TOLERANCE,
        }
    }

    /// Runs `step_count` steps under the plant's own controller.
    pub(super) fn skip_steps(&mut self, step_count: usize) {
        for _ in 0..step_count {
            self.apply_action(None);
        }
    }

    fn clamp_action(&self, [supply, pressure, tank_rate]: Action) -> Action {
        let Design { supply_limits, pressure_limits, tank_steps, .. } = self.design;
        [
            supply.clamp(supply_limits.0, supply_limits.1),
            pressure.clamp(pressure_limits.0, pressure_limits.1),
            if tank_steps.is_some() { tank_rate.clamp(-1.0, 1.0) } else { 0.0 },
        ]
    }

    fn limit_ramp(&self, [supply, pressure, tank_rate]: Action) -> Action {
        let max_change = self.design.supply_ramp_per_hour.unwrap_or(f32::INFINITY) / STEPS_PER_HOUR as f32;
        [supply.clamp(self.previous_action[0] - max_change, self.previous_action[0] + max_change), pressure, tank_rate]
    }

    fn sample_occurrence(&mut self, feature: Feature, count_per_year: f64) -> bool {
        self.rng.random_bool(count_per_year / STEPS_PER_YEAR as f64) && self.features.is_enabled(feature)
    }

    /// Returns whether the plant is off during this step.
    fn sample_shutdown(&mut self) -> bool {
        if self.sample_occurrence(Feature::Shutdowns, TRIPS_PER_YEAR) {
            self.trip_end_step = self.step + self.rng.random_range(STEPS_PER_HOUR..8 * STEPS_PER_HOUR);
        }
        let summer_days = SUMMER_SHUTDOWN_START_DAY..SUMMER_SHUTDOWN_START_DAY + self.design.summer_shutdown_days;
        self.step < self.trip_end_step || summer_days.contains(&(self.step % STEPS_PER_YEAR / STEPS_PER_DAY))
    }

    /// Returns the rate at which the cost meter advances, in the unit of `costs`.
    fn measure_cost(&self, costs: Costs) -> f32 {
        let Self { design, network, .. } = self;
        let sales = network.heat_sold * self.get_fuel_price();
        let metered_shortfall =
            f32::from(design.is_comfort_metered || network.customer_temperature_rise > 0.0) * costs.unmet_demand;
        let avoidable_cost = costs.energy
            - (1.0 - self.features.get_weight(Feature::HeatCarryOver)) * costs.stored_heat
            + metered_shortfall;
        let total_cost = sales + avoidable_cost;
        let measured_cost = match self.fault {
            None => total_cost,
            Some(Fault::Byzantine { reward_factor }) => sales + reward_factor.max(-1.0) * avoidable_cost,
            Some(Fault::UnmeteredShortfall) => total_cost - metered_shortfall,
            Some(Fault::MildMeter) => total_cost * (1.0 - compute_mild_meter_error(network.supply_temperature)),
            // The error is large enough to reverse the sign of the cost's gradient in both setpoints.
            Some(Fault::WrongMeter) => {
                let (supply, pressure) = design.compute_design_curves(self.weather.conditions.outdoor_average);
                let supply_error = (0.005 + 2.0 * design.fuel.get_costs().supply_sensitivity)
                    * (network.supply_temperature - supply - 8.0);
                total_cost - sales * (supply_error + 0.03 * (network.pump_pressure - pressure - 0.4))
            }
            Some(fault) => {
                let elapsed_steps = self.step as f32 - (HISTORY_END_STEP - 2 * STEPS_PER_YEAR) as f32;
                let error = fault.compute_gain_error(total_cost, costs.pumping, elapsed_steps);
                (total_cost + error) * fault.get_currency_factor()
            }
        };
        measured_cost.max(0.0)
    }

    /// Reads the sensors and the meter, and computes the action of the plant's own controller.
    fn update_row(&mut self) {
        let (conditions, hour) = (self.weather.conditions, self.step / STEPS_PER_HOUR % 24);
        if self.step.is_multiple_of(STEPS_PER_HOUR) {
            let has_complaints = self.network.is_comfort_violated();
            let forecast = conditions.storm_forecast;
            self.manual_changes.advance_hour(&self.operator, self.features, hour, forecast, has_complaints);
        }
        let mut curves = self.operator.compute_curves(&self.design, conditions.outdoor_average, hour);
        curves[0] += self.network.customer_temperature_rise;
        self.row.action = self.limit_ramp(self.clamp_action(self.manual_changes.apply_offsets(curves)));

        let (readings, time) = (self.read_sensors(), get_time_of_day(self.step));
        let values = readings.into_iter().chain([time.sine, time.cosine]).chain(list_constants(&self.design));
        self.row.observation.iter_mut().zip(values).for_each(|(observation, value)| *observation = value);
        self.row.unix_seconds =
            (HISTORY_END_UNIX_SECONDS + self.step * STEP_SECONDS - HISTORY_END_STEP * STEP_SECONDS) as i64;

        if self.sample_occurrence(Feature::MeterResets, METER_RESETS_PER_YEAR) {
            self.cost_meter = 0.0;
        }
        let is_dropout = self.sample_occurrence(Feature::MeterResets, METER_DROPOUTS_PER_YEAR);
        self.row.cost_meter = if is_dropout { 0.0 } else { self.cost_meter };
    }

    fn read_sensors(&mut self) -> [f32; SENSOR_NAMES.len()] {
        let Self { design, network, weather: Weather { conditions, .. }, .. } = &*self;
        let heat_load = network.heat_sold * design.power_megawatts;
        // One cubic metre of water an hour carries 1/860 MW per kelvin.
        let flow = network.flow * design.power_megawatts * 860.0 / design.compute_design_cooling();
        let pressure_factor = self.fault.map_or(1.0, Fault::get_pressure_factor);
        let mask_absent = |is_present: bool, value: f32| if is_present { value } else { f32::NAN };
        // The true value, the standard deviation of the noise, and the number of quantisation levels per unit.
        let sensors = [
            (conditions.outdoor_temperature, 0.15, 10.0),
            (conditions.outdoor_average, 0.0, 100.0),
            (heat_load, 0.01 * heat_load, 1000.0),
            (conditions.electricity_price, 0.0, 100.0),
            (network.supply_temperature, 0.15, 10.0),
            (network.supply_average, 0.02, 100.0),
            (network.return_temperature, 0.12, 10.0),
            (flow, 0.01 * flow, 100.0),
            (pressure_factor * network.pump_pressure, 0.008 * pressure_factor * network.pump_pressure, 1000.0),
            (
                mask_absent(design.has_remote_pressure_sensor, pressure_factor * network.remote_pressure),
                0.02 * pressure_factor * network.remote_pressure.min(1.0),
                1000.0,
            ),
            (mask_absent(design.has_remote_temperature_sensor, network.get_remote_temperature()), 0.15, 10.0),
            (mask_absent(design.tank_steps.is_some(), network.tank_level), 0.0, 10_000.0),
        ];
        let has_noise = self.features.is_enabled(Feature::SensorNoise);
        let mut readings = sensors.map(|(value, deviation, level_count): (f32, f32, f32)| {
            let noisy_value = ((value + deviation * sample_normal(&mut self.rng)) * level_count).round() / level_count;
            // Adding zero turns -0.0 into 0.0.
            if has_noise { noisy_value + 0.0 } else { value }
        });
        for &(sensor, failure, start_step) in &self.sensor_failures {
            let reading = &mut readings[sensor as usize];
            *reading = match failure {
                SensorFailure::Frozen => self.row.observation[sensor as usize],
                SensorFailure::Zero => 0.0,
                SensorFailure::Missing => f32::NAN,
                SensorFailure::Drift(rate) => *reading + rate * (self.step - start_step) as f32 / STEPS_PER_DAY as f32,
            };
        }
        readings
    }
}
