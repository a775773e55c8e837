//! The yardstick: a feedback controller that is tuned for one building on the simulator, on another year's weather.
//!
//! It knows the design curve and reads only the building's observations. It is not an upper bound.

use std::array;

use super::episodes::run_episodes;
use super::simulation::{Building, ROOM_INDEX};
use super::weather::{MEAN_PRICE, STEPS_PER_DAY};
use crate::evaluation::Outcome;
use crate::random::{Purpose, create_rng, sample_normal};

const WEIGHT_COUNT: usize = 9;
const TUNING_STEPS: usize = 8 * STEPS_PER_DAY;
/// The number of iterations of the cross-entropy method.
const GENERATION_COUNT: usize = 10;
/// The number of weight vectors that each iteration scores.
const POPULATION_SIZE: usize = 16;
/// The number of best weight vectors to which the next iteration's distribution is fitted.
const ELITE_COUNT: usize = 4;
/// The fraction of steps by which the controller's cold steps may exceed the own operator's.
const VIOLATION_TOLERANCE: f64 = 0.003;
/// The relative cost that the tuning adds per fraction of cold steps beyond [`VIOLATION_TOLERANCE`].
const VIOLATION_PENALTY: f64 = 4.0;

#[derive(Clone, Copy)]
pub(super) struct Oracle([f32; WEIGHT_COUNT]);

impl Oracle {
    /// Applies the cross-entropy method to episodes of one building.
    pub fn tune_weights(buildings: &[Building]) -> Self {
        let buildings: Vec<_> = buildings.iter().filter(|building| building.is_running).cloned().collect();
        let own = Outcome::compute_mean(&run_episodes(buildings.clone(), TUNING_STEPS, |_, _| ()));
        let compute_loss = |controller: Self| {
            let mean = Outcome::compute_mean(&controller.run_episodes(buildings.clone(), TUNING_STEPS));
            let excess =
                ((mean.comfort_violation - own.comfort_violation) / own.running - VIOLATION_TOLERANCE).max(0.0);
            (-mean.score * (1.0 + VIOLATION_PENALTY * excess), controller)
        };
        let mut rng = create_rng(0, Purpose::OracleTraining, 0);
        let (mut mean, mut deviation) = ([0.0; WEIGHT_COUNT], [0.5_f32; WEIGHT_COUNT]);
        let mut best = compute_loss(Self(mean));
        for _ in 0..GENERATION_COUNT {
            let sample_controller =
                |_| Self(array::from_fn(|index| mean[index] + deviation[index] * sample_normal(&mut rng)));
            let mut ranking: Vec<_> =
                (0..POPULATION_SIZE).map(sample_controller).map(compute_loss).chain([best]).collect();
            ranking.sort_by(|left, right| left.0.total_cmp(&right.0));
            best = ranking[0];
            for index in 0..WEIGHT_COUNT {
                let steps = ranking[..ELITE_COUNT].iter().map(|(_, controller)| controller.0[index] - mean[index]);
                let variance = steps.clone().map(|step| step * step).sum::<f32>() / ELITE_COUNT as f32;
                mean[index] += steps.sum::<f32>() / ELITE_COUNT as f32;
                deviation[index] = 0.6 * deviation[index] + 0.35 * variance.sqrt();
            }
        }
        best.1
    }

    pub fn run_episodes(&self, buildings: Vec<Building>, scored_step_count: usize) -> Vec<Outcome> {
        run_episodes(buildings, scored_step_count, |buildings, actions| {
            for (building, action) in buildings.iter().zip(actions).filter(|(building, _)| building.is_running) {
                *action = Some(self.compute_setpoint(building));
            }
        })
    }

    /// Each weight is scaled so that 0 is a plausible value and 1 is a large change.
    fn compute_setpoint(&self, building: &Building) -> f32 {
        let (design, conditions) = (&building.design, building.get_conditions());
        let [target, gain, slope, lead, sun, price, sine, cosine, load_target] = self.0;
        let outdoor = conditions.outdoor_average
            + (0.6 + 0.4 * lead) * (conditions.outdoor_temperature - conditions.outdoor_average);
        let excess = design.compute_design_curve(outdoor) - design.comfort_temperature;
        let target = 0.5 + 0.3 * target + 0.01 * load_target * (excess - 20.0)
            - (0.3 + 0.6 * price) * (conditions.price / MEAN_PRICE - 1.0).min(0.3)
            + 0.2 * (sine * conditions.hour_sine + cosine * conditions.hour_cosine);
        let error = design.comfort_temperature + target - building.observation[ROOM_INDEX];
        design.comfort_temperature
            + (0.93 + 0.1 * slope) * excess
            + 0.3 * (design.supply_temperature - 20.0) * gain.min(1.2).exp() * error
            - f32::from(design.has_solar_sensor) * (0.005 + 0.01 * sun) * conditions.irradiance
    }
}
