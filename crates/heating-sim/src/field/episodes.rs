//! The held-out episodes of a field fleet.

use pessimist_nn::Matrix;
use rayon::prelude::*;

use super::features::Features;
use super::fleet::{FieldFleet, FieldSite};
use super::live::{HISTORY_END_STEP, LivePlant, STEPS_PER_HOUR};
use super::operator::FieldOperator;
use super::rows::{Action, OBSERVATION_COUNT};
use crate::evaluation::{Controller, HeldOutEpisodes, Outcome, list_valid_actions};
use crate::random::Purpose;
use crate::weather::{STEPS_PER_DAY, STEPS_PER_YEAR};

const EPISODES_PER_PLANT: usize = 48;
/// Unscored steps, during which the controller replaces the state that the plant's own operator left.
const WARM_UP_STEPS: usize = STEPS_PER_DAY / 2;
const SCORED_STEPS: usize = 2 * STEPS_PER_DAY;
const RANKING_EPISODE_COUNT: usize = 48;

/// For each site, snapshots of a held-out year under its own operator.
pub(crate) struct FieldEpisodes(Vec<Vec<LivePlant>>);

impl FieldEpisodes {
    pub fn new(fleet: &FieldFleet) -> Self {
        let sample_site = |(index, site)| {
            let stream = (fleet.settings.seed, Purpose::HeldOut, index);
            sample_episodes(site, fleet.get_features(), EPISODES_PER_PLANT, stream)
        };
        Self(fleet.sites.par_iter().enumerate().map(sample_site).collect())
    }

    fn get_operator(&self, site_index: usize) -> FieldOperator {
        self.0[site_index][0].operator
    }
}

impl HeldOutEpisodes for FieldEpisodes {
    fn run_site(&self, site_index: usize, controller: Controller) -> Vec<Outcome> {
        let plants = self.0[site_index].clone();
        match controller {
            Controller::Operator(index) => run_operator(plants, self.get_operator(index)),
            Controller::Oracle => {
                run_episodes(plants, |plants| plants.iter().map(|plant| Some(plant.compute_oracle_action())).collect())
            }
            Controller::Policy(compute_actions) => run_episodes(plants, |plants| {
                let values: Vec<f32> = plants.iter().flat_map(|plant| plant.get_row().observation).collect();
                list_valid_actions(compute_actions(
                    site_index,
                    &Matrix::from_slice(plants.len(), OBSERVATION_COUNT, &values),
                ))
            }),
        }
    }

    fn score_operator(&self, site_index: usize) -> f64 {
        let plants = (0..RANKING_EPISODE_COUNT).map(|index| self.0[index % self.0.len()][index].clone()).collect();
        Outcome::compute_mean(&run_operator(plants, self.get_operator(site_index))).score
    }
}

/// Returns `count` snapshots of one year under the site's own operator.
pub(super) fn sample_episodes(
    site: &FieldSite,
    features: Features,
    count: usize,
    stream: (u64, Purpose, usize),
) -> Vec<LivePlant> {
    let mut plant = LivePlant::new(site, features, HISTORY_END_STEP, stream);
    let take_snapshot = |_| {
        plant.skip_steps(STEPS_PER_YEAR / count);
        plant.clone()
    };
    (0..count).map(take_snapshot).collect()
}

fn run_operator(mut plants: Vec<LivePlant>, operator: FieldOperator) -> Vec<Outcome> {
    plants.iter_mut().for_each(|plant| plant.operator = operator);
    run_episodes(plants, |plants| vec![None; plants.len()])
}

/// Advances `plants` together, so that a policy runs on a batch. Scores are in EUR per hour and MW of design power.
pub(super) fn run_episodes(
    mut plants: Vec<LivePlant>,
    compute_actions: impl Fn(&[LivePlant]) -> Vec<Option<Action>>,
) -> Vec<Outcome> {
    let mut outcomes = vec![Outcome::default(); plants.len()];
    for step in 0..WARM_UP_STEPS + SCORED_STEPS {
        let actions = compute_actions(&plants);
        for ((plant, action), outcome) in plants.iter_mut().zip(actions).zip(&mut outcomes) {
            let action = action.filter(|_| plant.is_running());
            let result = plant.apply_action(action);
            if step >= WARM_UP_STEPS && result.is_running {
                let step_outcome = Outcome {
                    score: f64::from(-result.cost * STEPS_PER_HOUR as f32 / plant.design.power_megawatts),
                    reward: f64::from(-result.cost),
                    load: result.demand.into(),
                    unmet_demand: result.unmet_demand.into(),
                    running: 1.0,
                    controlled: action.is_some().into(),
                    comfort_violation: result.is_comfort_violated.into(),
                    constraint_violation: result.is_constraint_violated.into(),
                    limit_excess: result.is_limit_exceeded.into(),
                };
                outcome.add_weighted(&step_outcome, (SCORED_STEPS as f64).recip());
            }
        }
    }
    outcomes
}
