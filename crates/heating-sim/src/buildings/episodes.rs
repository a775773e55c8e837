//! The held-out episodes of a fleet of buildings.

use pessimist_nn::Matrix;
use rayon::prelude::*;

use super::design::MIN_SUPPLY_TEMPERATURE;
use super::fleet::BuildingFleet;
use super::oracle::Oracle;
use super::simulation::{Building, OBSERVATION_COUNT};
use super::weather::{Conditions, HISTORY_END_STEP, STEP_HOURS, STEPS_PER_DAY, STEPS_PER_YEAR, generate_weather};
use crate::evaluation::{Controller, HeldOutEpisodes, Outcome};
use crate::random::Purpose;

/// The number of held-out episodes, which cover a year without overlap.
const EPISODE_COUNT: usize = 18;
/// The unscored steps before each episode, so that heat which the own controller left in the walls counts as no saving.
const WARM_UP_STEPS: usize = 6 * STEPS_PER_DAY;
const SCORED_STEPS: usize = STEPS_PER_YEAR / EPISODE_COUNT;
/// The number of buildings on which the operators are ranked.
const RANKING_SITE_COUNT: usize = 4;
/// The price of discomfort, in EUR per hour, 1,000 m2 and kelvin below the bound. Only the ranking of operators and the
/// scores include it.
const DISCOMFORT_PRICE: f32 = 2.0;

pub(crate) struct BuildingEpisodes {
    fleet: BuildingFleet,
    weather: Vec<Conditions>,
}

impl BuildingEpisodes {
    pub fn new(fleet: &BuildingFleet) -> Self {
        Self { fleet: fleet.clone(), weather: generate_weather(fleet.settings.seed) }
    }

    fn sample_site(&self, site_index: usize, start_step: usize, purpose: Purpose) -> Vec<Building<'_>> {
        let site = &self.fleet.sites[site_index];
        let mut building =
            Building::new(site, &self.weather, start_step, (self.fleet.settings.seed, purpose, site_index));
        let take_snapshot = |_| {
            let snapshot = building.clone();
            building.skip_steps(SCORED_STEPS);
            snapshot
        };
        (0..EPISODE_COUNT).map(take_snapshot).collect()
    }
}

impl HeldOutEpisodes for BuildingEpisodes {
    fn run_site(&self, site_index: usize, controller: Controller) -> Vec<Outcome> {
        let mut buildings = self.sample_site(site_index, HISTORY_END_STEP, Purpose::HeldOut);
        match controller {
            Controller::Operator(index) => {
                buildings.iter_mut().for_each(|building| building.operator = self.fleet.sites[index].operator);
                run_episodes(buildings, SCORED_STEPS, |_, _| ())
            }
            Controller::Oracle => {
                let tuning_buildings = self.sample_site(site_index, SCORED_STEPS, Purpose::OracleTraining);
                Oracle::tune_weights(&tuning_buildings).run_episodes(buildings, SCORED_STEPS)
            }
            Controller::Policy(compute_actions) => run_episodes(buildings, SCORED_STEPS, |buildings, actions| {
                let indices: Vec<usize> = (0..buildings.len()).filter(|&index| buildings[index].is_running).collect();
                let observations = Matrix::from_fn(indices.len(), OBSERVATION_COUNT, |row, column| {
                    buildings[indices[row]].observation[column]
                });
                let (setpoints, is_valid) = compute_actions(site_index, &observations);
                (0..indices.len())
                    .filter(|&row| is_valid[row])
                    .for_each(|row| actions[indices[row]] = Some(setpoints[(row, 0)]));
            }),
        }
    }

    fn score_operator(&self, site_index: usize) -> f64 {
        let indices = (0..self.fleet.sites.len().min(RANKING_SITE_COUNT)).into_par_iter();
        let outcomes: Vec<_> =
            indices.flat_map_iter(|index| self.run_site(index, Controller::Operator(site_index))).collect();
        Outcome::compute_mean(&outcomes).score
    }
}

/// Advances `buildings` together, so that a policy runs on a batch. Scores are in EUR per hour and 1,000 m2.
pub(super) fn run_episodes(
    mut buildings: Vec<Building>,
    scored_step_count: usize,
    write_actions: impl Fn(&[Building], &mut [Option<f32>]),
) -> Vec<Outcome> {
    let (mut outcomes, mut actions) = (vec![Outcome::default(); buildings.len()], vec![None; buildings.len()]);
    for step in 0..WARM_UP_STEPS + scored_step_count {
        actions.fill(None);
        write_actions(&buildings, &mut actions);
        for ((building, &action), outcome) in buildings.iter_mut().zip(&actions).zip(&mut outcomes) {
            let (is_running, design) = (building.is_running, building.design);
            let result = building.apply_action(action);
            if step >= WARM_UP_STEPS && is_running {
                let limits = MIN_SUPPLY_TEMPERATURE..=design.get_max_supply_temperature();
                let cost = 1e3 * result.cost / STEP_HOURS / design.floor_area + DISCOMFORT_PRICE * result.shortfall;
                let step_outcome = Outcome {
                    score: f64::from(-cost),
                    reward: f64::from(-result.cost),
                    load: f64::from(
                        (design.comfort_temperature - building.get_conditions().outdoor_temperature).max(0.0),
                    ),
                    unmet_demand: result.shortfall.into(),
                    running: 1.0,
                    controlled: action.is_some().into(),
                    comfort_violation: (result.shortfall > 0.0).into(),
                    constraint_violation: (result.shortfall > 0.0).into(),
                    limit_excess: action.is_some_and(|action| !limits.contains(&action)).into(),
                };
                outcome.add_weighted(&step_outcome, (scored_step_count as f64).recip());
            }
        }
    }
    outcomes
}
