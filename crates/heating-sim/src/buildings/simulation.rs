//! One building, step by step: two zones with air, mass and radiators, their occupants, and the sensors.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::design::{Design, MIN_SUPPLY_TEMPERATURE};
use super::fleet::BuildingSite;
use super::operator::BuildingOperator;
use super::weather::{Conditions, STEP_HOURS, STEPS_PER_DAY, STEPS_PER_HOUR};
use crate::random::{Purpose, create_rng, sample_normal};

pub(crate) const OBSERVATION_COUNT: usize = 9;
pub(super) const ROOM_INDEX: usize = 6;
/// For the coldest rooms, which have the sensor, and for the others: the fractions of the floor and of the mean sunlight.
const ZONES: [(f32, f32); 2] = [(0.3, 0.45), (0.7, 1.25)];
/// The fraction of the heat loss that leaves from the air, by windows and ventilation. The rest passes the mass.
const AIR_LOSS_FRACTION: f32 = 0.6;
/// The thermal conductance between the zones, in W/m2K of the whole floor.
const ZONE_COUPLING: f32 = 0.25;
/// The room temperature above the comfort bound, in kelvins, from which occupants open windows.
const AIRING_EXCESS: f32 = 3.0;
/// The heat loss that airing adds for each further kelvin, in W/m2K.
const AIRING_LOSS: f32 = 0.25;
/// The fraction of the occupied steps in which a window opens at random.
const WINDOW_RATE: f32 = 0.006;
/// The heat loss that a randomly opened window adds for about half an hour.
const WINDOW_LOSS: f32 = 1.2;
const CELLAR_TEMPERATURE: f32 = 14.0;
const SENSOR_NOISE: f32 = 0.025;
/// The steps under the own controller before a simulation's first one.
const SETTLING_STEPS: usize = 10 * STEPS_PER_DAY;

#[derive(Clone, Copy)]
struct Zone {
    air_temperature: f32,
    mass_temperature: f32,
    /// The radiators' output, in W/m2.
    emission: f32,
    valve_opening: f32,
}

#[derive(Clone)]
pub(super) struct Building<'a> {
    pub design: Design,
    pub operator: BuildingOperator,
    pub step: usize,
    pub is_running: bool,
    /// In task order. NaN for a sensor that the building lacks.
    pub observation: [f32; OBSERVATION_COUNT],
    weather: &'a [Conditions],
    zones: [Zone; 2],
    supply_temperature: f32,
    return_temperature: f32,
    manual_offset: f32,
    /// A unit-variance process in the number of people at home.
    occupancy: f32,
    window_opening: f32,
    rng: Xoshiro256PlusPlus,
}

pub(super) struct StepResult {
    pub setpoint: f32,
    /// In MWh.
    pub heat: f32,
    /// In EUR.
    pub cost: f32,
    /// In K, of the coldest rooms below the comfort bound.
    pub shortfall: f32,
}

impl<'a> Building<'a> {
    /// Returns the building at `start_step`, which is at least [`SETTLING_STEPS`].
    pub fn new(
        site: &BuildingSite,
        weather: &'a [Conditions],
        start_step: usize,
        (seed, purpose, index): (u64, Purpose, usize),
    ) -> Self {
        let temperature = site.design.comfort_temperature + 1.5;
        let mut building = Self {
            design: site.design,
            operator: site.operator,
            step: start_step - SETTLING_STEPS,
            is_running: true,
            observation: [temperature; OBSERVATION_COUNT],
            weather,
            zones: [Zone {
                air_temperature: temperature,
                mass_temperature: temperature - 1.0,
                emission: 0.0,
                valve_opening: 1.0,
            }; 2],
            supply_temperature: temperature,
            return_temperature: temperature,
            manual_offset: 0.0,
            occupancy: 0.0,
            window_opening: 0.0,
            rng: Xoshiro256PlusPlus::from_rng(&mut create_rng(seed, purpose, index)),
        };
        building.skip_steps(SETTLING_STEPS);
        building
    }

    pub fn get_conditions(&self) -> &'a Conditions {
        &self.weather[self.step]
    }

    pub fn skip_steps(&mut self, count: usize) {
        (0..count).for_each(|_| _ = self.apply_action(None));
    }

    /// Simulates one step. Without an `action`, the own controller acts.
    pub fn apply_action(&mut self, action: Option<f32>) -> StepResult {
        let (design, conditions) = (self.design, self.get_conditions());
        let compute_own_setpoint = || {
            self.manual_offset
                + self.operator.compute_setpoint(&design, conditions, self.step, self.observation[ROOM_INDEX])
        };
        let setpoint = action
            .unwrap_or_else(compute_own_setpoint)
            .clamp(MIN_SUPPLY_TEMPERATURE, design.get_max_supply_temperature());
        // The mixing valve can only add heat.
        let target =
            if self.is_running { setpoint.max(self.return_temperature) } else { self.zones[1].air_temperature };
        self.supply_temperature += 0.8 * (target - self.supply_temperature);
        let power = self.heat_zones(conditions);
        let shortfall = (design.comfort_temperature - self.zones[0].air_temperature).max(0.0);
        self.manual_offset = self.operator.adjust_offset(self.manual_offset, self.step, shortfall > 0.2, &mut self.rng);
        self.step += 1;
        self.read_sensors();
        let heat = 1e-6 * power * design.floor_area * STEP_HOURS;
        StepResult { setpoint, heat, cost: heat * conditions.price, shortfall }
    }

    /// Returns the internal gain as a multiple of its mean, and whether the occupants are present and awake.
    fn advance_occupancy(&mut self) -> (f32, bool) {
        self.occupancy += 0.15 * sample_normal(&mut self.rng) - 0.0113 * self.occupancy;
        let (hour, is_weekend) = (self.step % STEPS_PER_DAY / STEPS_PER_HOUR, self.step / STEPS_PER_DAY % 7 >= 5);
        let (factor, is_active) = match (self.design.is_office, hour) {
            (true, 8..17) if !is_weekend => (2.4, true),
            (true, _) => (0.5, false),
            (false, 9..16) if !is_weekend => (0.7, false),
            (false, 6..23) => (1.3, true),
            (false, _) => (0.8, false),
        };
        let is_opened = self.rng.random::<f32>() < WINDOW_RATE && is_active;
        self.window_opening = if is_opened { 1.0 } else { 0.6 * self.window_opening };
        (factor * (1.0 + 0.2 * self.occupancy).max(0.2), is_active)
    }

    /// Advances the temperatures, and returns the heat that the circuit takes, in W/m2.
    fn heat_zones(&mut self, conditions: &Conditions) -> f32 {
        let (design, (gain_factor, is_active)) = (self.design, self.advance_occupancy());
        let transfer = ZONE_COUPLING * (self.zones[1].air_temperature - self.zones[0].air_temperature);
        let (mut power, mut total_flow) = (0.0, 0.0);
        for (index, (zone, (floor_fraction, sun_factor))) in self.zones.iter_mut().zip(ZONES).enumerate() {
            let Zone { air_temperature: air, mass_temperature: mass, .. } = *zone;
            zone.valve_opening +=
                0.5 * ((0.5 * (design.valve_temperature + 1.0 - air)).clamp(0.02, 1.0) - zone.valve_opening);
            let excess = (self.supply_temperature - air).max(0.0) * f32::from(self.is_running);
            let (conductance, capacity_rate) = design.compute_radiator_rates(index, excess);
            let mut intake = 0.0;
            for (fraction, opening) in
                [(design.open_valve_fraction, 1.0), (1.0 - design.open_valve_fraction, zone.valve_opening)]
            {
                let (flow, units) = (opening * capacity_rate, conductance / (opening * capacity_rate));
                // The effectiveness of a heat exchanger, 1 - exp(-units), with the exponential's first four terms.
                intake +=
                    fraction * flow * excess * (1.0 - (1.0 + units * (1.0 + units * (0.5 + units / 6.0))).recip());
                total_flow += floor_fraction * fraction * flow;
            }
            power += floor_fraction * intake;
            zone.emission += (intake - zone.emission) * STEP_HOURS / design.radiator_hours;

            let airing =
                f32::from(is_active) * AIRING_LOSS * (air - design.comfort_temperature - AIRING_EXCESS).max(0.0);
            let air_loss = design.heat_loss * (AIR_LOSS_FRACTION + design.leakiness * (conditions.wind - 1.0))
                + airing
                + WINDOW_LOSS * self.window_opening * if index == 0 { 1.0 } else { 0.3 };
            let sunlight = sun_factor * design.solar_aperture * conditions.facade_irradiance;
            let storage = design.mass_coupling * (air - mass);
            let air_heat = 0.8 * zone.emission + gain_factor * design.internal_gain + 0.4 * sunlight - storage
                + transfer / floor_fraction * if index == 0 { 1.0 } else { -1.0 }
                - air_loss * (air - conditions.outdoor_temperature);
            let mass_heat = 0.2 * zone.emission + 0.6 * sunlight + storage
                - design.heat_loss * (1.0 - AIR_LOSS_FRACTION) * (mass - conditions.outdoor_temperature);
            zone.air_temperature += air_heat * STEP_HOURS / design.air_capacity;
            zone.mass_temperature += mass_heat * STEP_HOURS / design.mass_capacity;
        }
        self.return_temperature += 0.6 * (self.supply_temperature - power / total_flow - self.return_temperature);
        let pipe_temperature = 0.5 * (self.supply_temperature + self.return_temperature);
        power + f32::from(self.is_running) * design.pipe_loss * (pipe_temperature - CELLAR_TEMPERATURE)
    }

    fn read_sensors(&mut self) {
        let (design, conditions) = (&self.design, self.get_conditions());
        let hysteresis = if self.is_running { 0.5 } else { -0.5 };
        self.is_running = conditions.daily_average < design.summer_temperature + hysteresis;
        let mut read_sensor = |value: f32, noise: f32, resolution: f32| {
            ((value + noise * sample_normal(&mut self.rng)) / resolution).round() * resolution
        };
        self.observation = [
            conditions.outdoor_temperature,
            conditions.outdoor_average,
            if design.has_solar_sensor { conditions.irradiance } else { f32::NAN },
            conditions.price,
            conditions.hour_sine,
            conditions.hour_cosine,
            read_sensor(self.zones[0].air_temperature, SENSOR_NOISE, design.room_resolution),
            read_sensor(self.supply_temperature, 0.2, 0.1),
            read_sensor(self.return_temperature, 0.2, 0.1),
        ];
    }
}
