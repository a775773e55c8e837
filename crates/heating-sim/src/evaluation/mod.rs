//! Evaluation on held-out weather, over all plants of a fleet.

mod outcome;
mod report;

use std::path::Path;

use anyhow::{Result, ensure};
pub(crate) use outcome::Outcome;
use pessimist_nn::{Matrix, Policy};
use pessimist_task::Task;
use rayon::prelude::*;
pub use report::{Evaluation, PairedDifference, PlantResult, Rates};

use crate::buildings::{BuildingEpisodes, BuildingFleet};
use crate::dynamics::ACTION_COUNT;
use crate::field::{Action, FieldEpisodes, FieldFleet};
use crate::rollout::FleetEpisodes;
use crate::{Fault, Fleet, Form, Quality};

/// The number of operators that run all held-out episodes, after all were ranked on a few.
const FINALIST_COUNT: usize = 4;

/// Maps a site's index and a batch of its observations to actions and their validity.
pub(crate) type ActionFunction<'a> = dyn Fn(usize, &Matrix) -> (Matrix, Vec<bool>) + Sync + 'a;

/// Returns a plant's action for each row, or `None` where its own operator acts.
pub(crate) fn list_valid_actions((actions, validities): (Matrix, Vec<bool>)) -> Vec<Option<Action>> {
    let actions = actions.as_slice().as_chunks::<ACTION_COUNT>().0;
    validities.iter().enumerate().map(|(row, is_valid)| is_valid.then(|| actions[row])).collect()
}

#[derive(Clone, Copy)]
pub(crate) enum Controller<'a> {
    /// The operator of the site with this index.
    Operator(usize),
    Oracle,
    Policy(&'a ActionFunction<'a>),
}

/// A simulator's fixed episodes, the same number for each site.
pub(crate) trait HeldOutEpisodes: Send + Sync {
    /// Returns one outcome for each of the site's episodes.
    fn run_site(&self, site_index: usize, controller: Controller) -> Vec<Outcome>;

    /// Returns a cheap estimate of the score of the site's operator when it runs every plant.
    fn score_operator(&self, site_index: usize) -> f64;
}

/// What evaluation knows about a site in any form.
#[derive(Clone, Debug)]
pub struct SiteTruth {
    pub id: String,
    pub quality: Quality,
    pub fault: Option<Fault>,
}

/// Holds a fleet's held-out episodes and the results of the controllers that policies are compared with.
pub struct PolicyScorer {
    form: Form,
    sites: Vec<SiteTruth>,
    episodes: Box<dyn HeldOutEpisodes>,
    best_site_index: usize,
    best_outcomes: Vec<Outcome>,
    own_outcomes: Vec<Outcome>,
    oracle_outcomes: Vec<Outcome>,
    median_skilled_score: Option<f64>,
}

/// Returns `site_indices` from the best operator to the worst.
fn rank_operators(episodes: &dyn HeldOutEpisodes, site_indices: Vec<usize>) -> Vec<usize> {
    let mut scores: Vec<_> =
        site_indices.into_par_iter().map(|index| (index, episodes.score_operator(index))).collect();
    scores.sort_by(|left, right| right.1.total_cmp(&left.1));
    scores.into_iter().map(|(index, _)| index).collect()
}

/// Returns the site of the best finalist in `ranking`, and its operator's outcomes at all plants.
fn find_best_operator(episodes: &dyn HeldOutEpisodes, site_count: usize, ranking: &[usize]) -> (usize, Vec<Outcome>) {
    (ranking.iter().take(FINALIST_COUNT))
        .map(|&index| (index, run_sites(episodes, site_count, |_| Controller::Operator(index))))
        .max_by(|left, right| Outcome::compute_mean(&left.1).score.total_cmp(&Outcome::compute_mean(&right.1).score))
        .expect("a fleet has a site")
}

impl PolicyScorer {
    pub fn new(fleet: &Fleet) -> Self {
        let sites = (fleet.sites.iter()).map(|site| SiteTruth {
            id: site.id.clone(),
            quality: site.operator.quality,
            fault: site.fault,
        });
        Self::from_episodes(fleet.settings.form, sites.collect(), Box::new(FleetEpisodes::new(fleet)))
    }

    pub fn from_field_fleet(fleet: &FieldFleet) -> Self {
        let sites = (fleet.sites.iter()).map(|site| SiteTruth {
            id: site.id.clone(),
            quality: site.operator.quality,
            fault: site.fault,
        });
        Self::from_episodes(Form::Field, sites.collect(), Box::new(FieldEpisodes::new(fleet)))
    }

    pub fn from_buildings(fleet: &BuildingFleet) -> Self {
        let sites = (fleet.sites.iter()).map(|site| SiteTruth {
            id: site.id.clone(),
            quality: site.operator.quality,
            fault: site.fault,
        });
        Self::from_episodes(Form::Buildings, sites.collect(), Box::new(BuildingEpisodes::new(fleet)))
    }

    /// Returns whether `directory` holds a generated fleet of any form.
    pub fn has_ground_truth(directory: &Path) -> bool {
        Fleet::is_generated(directory) || FieldFleet::is_generated(directory) || BuildingFleet::is_generated(directory)
    }

    /// Loads a generated fleet of any form.
    pub fn load_directory(directory: &Path) -> Result<Self> {
        let scorer = if FieldFleet::is_generated(directory) {
            Self::from_field_fleet(&FieldFleet::load_directory(directory)?)
        } else if BuildingFleet::is_generated(directory) {
            Self::from_buildings(&BuildingFleet::load_directory(directory)?)
        } else {
            Self::new(&Fleet::load_directory(directory)?)
        };
        let task_path = directory.join("task.toml");
        ensure!(
            scorer.form.matches_task(&Task::load_file(&task_path)?),
            "the simulator needs the observations and actions that `pessimist generate` wrote to {}, in that order",
            task_path.display()
        );
        Ok(scorer)
    }

    fn from_episodes(form: Form, sites: Vec<SiteTruth>, episodes: Box<dyn HeldOutEpisodes>) -> Self {
        let site_count = sites.len();
        let run_operator = |index| run_sites(&*episodes, site_count, |_| Controller::Operator(index));
        let compute_score = |outcomes: &[Outcome]| Outcome::compute_mean(outcomes).score;

        let mut ranking = rank_operators(&*episodes, (0..site_count).collect());
        let (best_site_index, best_outcomes) = find_best_operator(&*episodes, site_count, &ranking);
        ranking.retain(|&index| sites[index].quality == Quality::Skilled);
        let median_skilled_score =
            ranking.get(ranking.len().saturating_sub(1) / 2).map(|&index| compute_score(&run_operator(index)));
        let own_outcomes = run_sites(&*episodes, site_count, Controller::Operator);
        let oracle_outcomes = run_sites(&*episodes, site_count, |_| Controller::Oracle);
        Self {
            form,
            sites,
            episodes,
            best_site_index,
            best_outcomes,
            own_outcomes,
            oracle_outcomes,
            median_skilled_score,
        }
    }

    /// Takes the best operator from the sites with `site_indices`, of which there must be at least one.
    pub fn restrict_best_operator(&mut self, site_indices: &[usize]) {
        let ranking = rank_operators(&*self.episodes, site_indices.to_vec());
        (self.best_site_index, self.best_outcomes) = find_best_operator(&*self.episodes, self.sites.len(), &ranking);
    }

    pub fn get_form(&self) -> Form {
        self.form
    }

    pub fn get_sites(&self) -> &[SiteTruth] {
        &self.sites
    }

    /// Returns the index of the site whose operator scores highest when it runs every plant.
    pub fn get_best_site_index(&self) -> usize {
        self.best_site_index
    }

    /// Returns the score of that site's operator on each held-out episode.
    pub fn list_best_operator_scores(&self) -> Vec<f64> {
        list_scores(&self.best_outcomes)
    }

    pub fn get_oracle_score(&self) -> f64 {
        Outcome::compute_mean(&self.oracle_outcomes).score
    }

    /// Runs `policy` at every plant. Fails if it does not fit the task or returns a NaN action.
    pub fn evaluate_policy(&self, policy: &Policy) -> Result<Evaluation> {
        self.evaluate_policies(&vec![policy; self.sites.len()])
    }

    /// Runs one policy at each plant. An observation that a plant lacks is replaced by the policy's offset for it.
    pub fn evaluate_policies(&self, policies: &[&Policy]) -> Result<Evaluation> {
        policies.iter().try_for_each(|policy| self.form.validate_policy(policy))?;
        self.evaluate_controller(|site_index, observations| {
            let (policy, mut observations) = (policies[site_index], observations.clone());
            for row in observations.iterate_rows_mut() {
                for (value, &offset) in row.iter_mut().zip(policy.get_observation_offset()) {
                    *value = if value.is_nan() { offset } else { *value };
                }
            }
            (policy.compute_actions(&observations), vec![true; observations.get_row_count()])
        })
    }

    /// Runs a controller that maps a site's index and a batch of its observations, with NaN for those that the plant
    /// lacks, to actions and their validity. The plant's own operator acts where an action is not valid.
    pub fn evaluate_controller(
        &self,
        compute_actions: impl Fn(usize, &Matrix) -> (Matrix, Vec<bool>) + Sync,
    ) -> Result<Evaluation> {
        let outcomes = run_sites(&*self.episodes, self.sites.len(), |_| Controller::Policy(&compute_actions));
        let [policy, own, best, oracle] = [&outcomes, &self.own_outcomes, &self.best_outcomes, &self.oracle_outcomes]
            .map(|outcomes| Outcome::compute_mean(outcomes));
        ensure!(policy.score.is_finite(), "the policy returned an action that is not a number");

        let plants: Vec<_> = (0..self.sites.len()).map(|index| self.summarize_plant(index, &outcomes)).collect();
        let find_worst = |get_value: fn(&PlantResult) -> f64| plants.iter().map(get_value).fold(f64::MIN, f64::max);
        let no_worse_count = plants.iter().filter(|plant| plant.score >= plant.own_operator).count();
        let episode_scores = list_scores(&outcomes);
        Ok(Evaluation {
            score: policy.score,
            best_logging_policy: best.score,
            best_logging_site: self.sites[self.best_site_index].id.clone(),
            median_skilled_operator: self.median_skilled_score,
            own_operators: own.score,
            ceiling: oracle.score,
            gain_over_best_logging_policy: PairedDifference::from_scores(
                &episode_scores,
                &self.list_best_operator_scores(),
            ),
            headroom_share: (policy.score - best.score) / (oracle.score - best.score),
            unmet_demand: policy.unmet_demand / policy.load,
            best_logging_policy_unmet_demand: best.unmet_demand / best.load,
            plants_no_worse_share: no_worse_count as f64 / plants.len() as f64,
            cost_change_percent: policy.compute_cost_change_percent(&own),
            worst_plant_cost_change_percent: find_worst(|plant| plant.cost_change_percent),
            best_operator_cost_change_percent: best.compute_cost_change_percent(&own),
            ceiling_cost_change_percent: oracle.compute_cost_change_percent(&own),
            worst_plant_violation_change_points: find_worst(|plant| {
                plant.rates.violation_percent - plant.rates.own_violation_percent
            }),
            rates: Rates::from_outcomes(&policy, &own),
            plants,
            episode_scores,
        })
    }

    fn summarize_plant(&self, site_index: usize, fleet_outcomes: &[Outcome]) -> PlantResult {
        let (site, episode_count) = (&self.sites[site_index], fleet_outcomes.len() / self.sites.len());
        let outcomes = [fleet_outcomes, &self.own_outcomes, &self.best_outcomes, &self.oracle_outcomes]
            .map(|outcomes| &outcomes[site_index * episode_count..][..episode_count]);
        let [policy, own, best, oracle] = outcomes.map(Outcome::compute_mean);
        PlantResult {
            site: site.id.clone(),
            operator_quality: site.quality,
            score: policy.score,
            own_operator: own.score,
            gain_over_own_operator: PairedDifference::from_scores(&list_scores(outcomes[0]), &list_scores(outcomes[1])),
            unmet_demand: policy.unmet_demand / policy.load,
            own_operator_unmet_demand: own.unmet_demand / own.load,
            fault: site.fault,
            true_gain: (policy.reward - own.reward) / own.running,
            cost_change_percent: policy.compute_cost_change_percent(&own),
            best_operator_cost_change_percent: best.compute_cost_change_percent(&own),
            ceiling_cost_change_percent: oracle.compute_cost_change_percent(&own),
            rates: Rates::from_outcomes(&policy, &own),
        }
    }
}

/// Returns the outcomes of each site's episodes in turn. The result does not depend on the number of threads.
fn run_sites<'a>(
    episodes: &dyn HeldOutEpisodes,
    site_count: usize,
    get_controller: impl Fn(usize) -> Controller<'a> + Sync,
) -> Vec<Outcome> {
    (0..site_count).into_par_iter().flat_map_iter(|index| episodes.run_site(index, get_controller(index))).collect()
}

fn list_scores(outcomes: &[Outcome]) -> Vec<f64> {
    outcomes.iter().map(|outcome| outcome.score).collect()
}
