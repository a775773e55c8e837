//! The field form's oracle policy: a feedback controller that knows each plant's design, tuned for each fuel on the
//! simulator.
//!
//! It reads only sensors that every plant has, and respects the task's constraints. It is not an upper bound.

use std::array;
use std::sync::LazyLock;

use rayon::prelude::*;

use super::design::{CONTRACT_PRESSURE, Fuel};
use super::episodes::{run_episodes, sample_episodes};
use super::fleet::FieldFleet;
use super::live::LivePlant;
use super::network::MAX_TANK_HEAT_RATE;
use super::rows::{Action, SENSOR_NAMES, Sensor};
use super::weather::MEAN_ELECTRICITY_PRICE;
use crate::evaluation::Outcome;
use crate::random::{Purpose, create_rng, sample_normal};
use crate::{FleetSettings, Form};

const WEIGHT_COUNT: usize = 20;
const TUNING_SEED: u64 = 1 << 40;
const TUNING_SITE_COUNT: usize = 96;
const TUNING_EPISODES_PER_PLANT: usize = 6;
/// The number of iterations of the cross-entropy method.
const GENERATION_COUNT: usize = 40;
/// The number of weight vectors that each iteration scores.
const POPULATION_SIZE: usize = 32;
/// The number of best weight vectors to which the next iteration's distribution is fitted.
const ELITE_COUNT: usize = 8;
/// The relative cost that the tuning adds for a constraint that is always violated.
const CONSTRAINT_PENALTY: f64 = 1.5;

type Weights = [f32; WEIGHT_COUNT];

impl LivePlant {
    /// Returns the action that the oracle policy would apply now.
    pub fn compute_oracle_action(&self) -> Action {
        static WEIGHTS: LazyLock<[Weights; Fuel::ALL.len()]> =
            LazyLock::new(|| serde_json::from_str(include_str!("oracle.json")).expect("oracle.json is valid"));
        compute_action(self, &WEIGHTS[self.design.fuel as usize])
    }
}

/// Each weight is scaled so that 0 is a plausible value and 1 is a large change.
fn compute_action(plant: &LivePlant, weights: &Weights) -> Action {
    let (design, observation) = (&plant.design, &plant.get_row().observation);
    let read_sensor = |sensor: Sensor| observation[sensor as usize];
    let (sine, cosine) = (observation[SENSOR_NAMES.len()], observation[SENSOR_NAMES.len() + 1]);
    let outdoor_average = read_sensor(Sensor::OutdoorAverage);
    let nominal_load = design.compute_nominal_load(outdoor_average);
    let load = read_sensor(Sensor::HeatLoad) / design.power_megawatts;
    let flow = read_sensor(Sensor::Flow) * design.compute_design_cooling() / (860.0 * design.power_megawatts);
    let relative_price = read_sensor(Sensor::ElectricityPrice) / MEAN_ELECTRICITY_PRICE - 1.0;
    let curve = design.compute_design_curves(outdoor_average).0;
    let supply_terms = [
        2.0,
        5.0 * (nominal_load - 0.4),
        10.0 * (nominal_load - 0.6).max(0.0),
        0.3 * (curve - design.compute_contract_temperature(outdoor_average) - 3.0),
        0.3 * (design.compute_design_curves(read_sensor(Sensor::OutdoorTemperature)).0 - curve),
        10.0 * (load - nominal_load),
        0.2 * sine / nominal_load,
        0.2 * cosine / nominal_load,
        0.3 * sine * cosine / nominal_load,
        0.3 * (cosine * cosine - 0.5) / nominal_load,
        0.15 * (design.supply_temperature - 90.0) * nominal_load,
        (design.substation_approach - 11.5) * nominal_load,
    ];
    let pressure_terms = [0.1, 0.08 * design.pipe_resistance * flow * flow];
    let level_deficit = if design.tank_steps.is_some() { 0.5 - read_sensor(Sensor::TankLevel) } else { 0.0 };
    let tank_terms = [0.2, nominal_load - 0.4, 0.4 * level_deficit, -relative_price, 0.2 * cosine, 0.2 * sine];
    let mut weights = weights.iter();
    let mut sum_terms = |terms: &[f32]| terms.iter().zip(&mut weights).map(|(term, weight)| term * weight).sum::<f32>();
    let supply = curve + 4.0 + sum_terms(&supply_terms) + plant.network.customer_temperature_rise;
    let pressure = CONTRACT_PRESSURE + 0.1 + 1.1 * design.pipe_resistance * flow * flow + sum_terms(&pressure_terms);
    let tank_rate = 0.3 * level_deficit + sum_terms(&tank_terms);
    // The tank never charges from the peak boiler, and replaces it while it can.
    let max_tank_rate = (design.base_capacity - 1.2 * design.heat_loss - load) / MAX_TANK_HEAT_RATE;
    [
        supply.clamp(design.supply_limits.0, design.supply_limits.1),
        pressure.clamp(design.pressure_limits.0, design.pressure_limits.1),
        tank_rate.min(max_tank_rate).clamp(-1.0, 1.0),
    ]
}

/// Returns the contents of `oracle.json`: weights for each fuel, from the cross-entropy method on plants of no fleet.
pub fn tune_oracle() -> String {
    let settings =
        FleetSettings { form: Form::Field, site_count: TUNING_SITE_COUNT, seed: TUNING_SEED, ..Default::default() };
    let fleet = FieldFleet::new(settings).expect("the tuning settings are valid");
    let lines = Fuel::ALL.map(|fuel| format!("  {:.3?}", tune_weights(&fleet, fuel)));
    format!("[\n{}\n]", lines.join(",\n"))
}

fn tune_weights(fleet: &FieldFleet, fuel: Fuel) -> Weights {
    let plants: Vec<LivePlant> = (fleet.sites.iter().enumerate().filter(|(_, site)| site.design.fuel == fuel))
        .flat_map(|(index, site)| {
            let stream = (TUNING_SEED, Purpose::OracleTraining, index);
            sample_episodes(site, fleet.get_features(), TUNING_EPISODES_PER_PLANT + index % 3, stream)
        })
        .collect();
    let compute_loss = |weights: Weights| {
        let outcomes = run_episodes(plants.clone(), |plants| {
            plants.iter().map(|plant| Some(compute_action(plant, &weights))).collect()
        });
        let mean = Outcome::compute_mean(&outcomes);
        (-mean.score * (1.0 + CONSTRAINT_PENALTY * mean.constraint_violation), weights)
    };
    let mut rng = create_rng(TUNING_SEED, Purpose::OperatorRanking, fuel as usize);
    let (mut mean, mut deviation) = ([0.0; WEIGHT_COUNT], [0.5f32; WEIGHT_COUNT]);
    for _ in 0..GENERATION_COUNT {
        let population: [Weights; POPULATION_SIZE] =
            array::from_fn(|_| array::from_fn(|index| mean[index] + deviation[index] * sample_normal(&mut rng)));
        let mut ranking: Vec<_> = population.into_par_iter().map(compute_loss).collect();
        ranking.sort_by(|left, right| left.0.total_cmp(&right.0));
        for index in 0..WEIGHT_COUNT {
            // Deviations are measured from the old mean, so that they stay large along a slope.
            let steps = ranking[..ELITE_COUNT].iter().map(|(_, weights)| weights[index] - mean[index]);
            let variance = steps.clone().map(|step| step * step).sum::<f32>() / ELITE_COUNT as f32;
            mean[index] += steps.sum::<f32>() / ELITE_COUNT as f32;
            deviation[index] = 0.7 * deviation[index] + 0.27 * variance.sqrt();
        }
    }
    mean
}
