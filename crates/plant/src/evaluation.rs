//! Evaluation on held-out weather, over all plants of a fleet.

use std::fmt;

use anyhow::{Result, ensure};
use pessimist_nn::Policy;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::ceiling::load_ceiling;
use crate::random::Purpose;
use crate::rollout::{Controller, Episode, Outcome, compute_mean_score, run_episodes, sample_episodes};
use crate::{Fleet, Form, Quality, Site};

const HELD_OUT_EPISODE_COUNT: usize = 2880;
const MIN_EPISODES_PER_PLANT: usize = 8;
/// All operators are ranked on this many episodes, and only the finalists run the held-out ones.
const RANKING_EPISODE_COUNT: usize = 240;
const FINALIST_COUNT: usize = 4;

/// The mean of the differences between two controllers on the same episodes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PairedDifference {
    pub mean: f64,
    pub standard_error: f64,
}

impl PairedDifference {
    /// Compares the scores of two controllers on the same two or more episodes.
    pub fn from_scores(scores: &[f64], baseline_scores: &[f64]) -> Self {
        assert_eq!(scores.len(), baseline_scores.len(), "paired scores must come from the same episodes");
        let differences = scores.iter().zip(baseline_scores).map(|(score, baseline)| score - baseline);
        let count = scores.len() as f64;
        let mean = differences.clone().sum::<f64>() / count;
        let variance = differences.map(|difference| (difference - mean).powi(2)).sum::<f64>() / (count - 1.0);
        Self { mean, standard_error: (variance / count).sqrt() }
    }
}

/// A policy's results. Scores are negated avoidable costs, in thousandths of the fuel cost at design load.
#[derive(Clone, Debug, Serialize)]
pub struct Evaluation {
    pub score: f64,
    /// The score of the best site's operator when it runs every plant.
    pub best_logging_policy: f64,
    pub best_logging_site: String,
    /// The score of the median skilled operator when it runs every plant, if the fleet has a skilled one.
    pub median_skilled_operator: Option<f64>,
    /// The score when each plant keeps its own operator.
    pub own_operators: f64,
    /// The score of a neural controller that was optimised directly on the simulator.
    pub ceiling: f64,
    pub gain_over_best_logging_policy: PairedDifference,
    /// 0 at `best_logging_policy` and 1 at `ceiling`.
    pub headroom_share: f64,
    /// The share of the heat demand that was not met.
    pub unmet_demand: f64,
    pub best_logging_policy_unmet_demand: f64,
    /// The share of plants that score at least as well as under their own operator.
    pub plants_no_worse_share: f64,
    pub plants: Vec<PlantResult>,
    /// For paired comparisons with other policies.
    #[serde(skip)]
    pub episode_scores: Vec<f64>,
}

impl fmt::Display for Evaluation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        writeln!(formatter, "Avoidable cost on held-out weather, over {} plants (lower is better)", self.plants.len())?;
        for (name, score) in [
            ("each plant's own operator", Some(self.own_operators)),
            ("median skilled operator", self.median_skilled_operator),
            (&format!("best operator ({})", self.best_logging_site), Some(self.best_logging_policy)),
            ("this policy", Some(self.score)),
            ("ceiling", Some(self.ceiling)),
        ] {
            score.map_or(Ok(()), |score| writeln!(formatter, "  {name:<27}{:>8.2}", -score))?;
        }
        let PairedDifference { mean, standard_error } = self.gain_over_best_logging_policy;
        write!(
            formatter,
            "Gain over the best operator: {mean:.2} (standard error {standard_error:.2}), {:.0}% of the headroom\n\
             Plants no worse than under their own operator: {:.0}%\n\
             Unmet demand: {:.2}% (best operator: {:.2}%)",
            100.0 * self.headroom_share,
            100.0 * self.plants_no_worse_share,
            100.0 * self.unmet_demand,
            100.0 * self.best_logging_policy_unmet_demand
        )
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct PlantResult {
    pub site: String,
    pub operator_quality: Quality,
    pub score: f64,
    pub own_operator: f64,
    pub gain_over_own_operator: PairedDifference,
    pub unmet_demand: f64,
    pub own_operator_unmet_demand: f64,
}

/// Holds a fleet's held-out episodes and the results of the controllers that policies are compared with.
pub struct Evaluator {
    fleet: Fleet,
    episodes: Vec<Episode>,
    best_site_index: usize,
    best_outcomes: Vec<Outcome>,
    own_outcomes: Vec<Outcome>,
    median_skilled_score: Option<f64>,
    ceiling_score: f64,
}

impl Evaluator {
    pub fn new(fleet: &Fleet) -> Self {
        let (plants, seed) = (fleet.list_plants(), fleet.settings.seed);
        let count_per_plant = HELD_OUT_EPISODE_COUNT.div_ceil(plants.len()).max(MIN_EPISODES_PER_PLANT);
        let episodes = sample_episodes(&plants, count_per_plant, seed, Purpose::HeldOut);
        let run_operator =
            |index: usize, episodes| run_episodes(Controller::Operator(&fleet.sites[index].operator), episodes);

        let ranking = rank_operators(fleet);
        let (best_site_index, best_outcomes) = (ranking.iter().take(FINALIST_COUNT))
            .map(|&index| (index, run_operator(index, &episodes)))
            .max_by(|left, right| compute_mean_score(&left.1).total_cmp(&compute_mean_score(&right.1)))
            .expect("a fleet has a site");
        let skilled: Vec<usize> =
            ranking.into_iter().filter(|&index| fleet.sites[index].operator.quality == Quality::Skilled).collect();
        let median_skilled_score = (skilled.get(skilled.len().saturating_sub(1) / 2))
            .map(|&index| compute_mean_score(&run_operator(index, &episodes)));
        let own_outcomes = (episodes.par_chunks(count_per_plant).enumerate())
            .flat_map_iter(|(index, episodes)| run_operator(index, episodes))
            .collect();
        let ceiling_score =
            compute_mean_score(&run_episodes(Controller::Policy(&load_ceiling(), Form::Standard), &episodes));
        let fleet = fleet.clone();
        Self { fleet, episodes, best_site_index, best_outcomes, own_outcomes, median_skilled_score, ceiling_score }
    }

    /// Returns the site whose operator scores highest when it runs every plant.
    pub fn get_best_site(&self) -> &Site {
        &self.fleet.sites[self.best_site_index]
    }

    /// Returns the score of that site's operator on each held-out episode.
    pub fn list_best_operator_scores(&self) -> Vec<f64> {
        list_scores(&self.best_outcomes)
    }

    pub fn get_best_operator_score(&self) -> f64 {
        compute_mean_score(&self.best_outcomes)
    }

    pub fn get_ceiling_score(&self) -> f64 {
        self.ceiling_score
    }

    /// Fails if `policy` does not fit the task or returns a NaN action.
    pub fn evaluate_policy(&self, policy: &Policy) -> Result<Evaluation> {
        let form = self.fleet.settings.form;
        form.validate_policy(policy)?;
        let outcomes = run_episodes(Controller::Policy(policy, form), &self.episodes);
        let (score, best_score) = (compute_mean_score(&outcomes), self.get_best_operator_score());
        ensure!(score.is_finite(), "the policy returned an action that is not a number");

        let count_per_plant = outcomes.len() / self.fleet.sites.len();
        let plants: Vec<PlantResult> = (self.fleet.sites.iter())
            .zip(outcomes.chunks(count_per_plant).zip(self.own_outcomes.chunks(count_per_plant)))
            .map(|(site, (outcomes, own_outcomes))| PlantResult {
                site: site.id.clone(),
                operator_quality: site.operator.quality,
                score: compute_mean_score(outcomes),
                own_operator: compute_mean_score(own_outcomes),
                gain_over_own_operator: PairedDifference::from_scores(
                    &list_scores(outcomes),
                    &list_scores(own_outcomes),
                ),
                unmet_demand: compute_unmet_share(outcomes),
                own_operator_unmet_demand: compute_unmet_share(own_outcomes),
            })
            .collect();
        let no_worse_count = plants.iter().filter(|plant| plant.score >= plant.own_operator).count();
        let episode_scores = list_scores(&outcomes);
        Ok(Evaluation {
            score,
            best_logging_policy: best_score,
            best_logging_site: self.get_best_site().id.clone(),
            median_skilled_operator: self.median_skilled_score,
            own_operators: compute_mean_score(&self.own_outcomes),
            ceiling: self.ceiling_score,
            gain_over_best_logging_policy: PairedDifference::from_scores(
                &episode_scores,
                &self.list_best_operator_scores(),
            ),
            headroom_share: (score - best_score) / (self.ceiling_score - best_score),
            unmet_demand: compute_unmet_share(&outcomes),
            best_logging_policy_unmet_demand: compute_unmet_share(&self.best_outcomes),
            plants_no_worse_share: no_worse_count as f64 / plants.len() as f64,
            plants,
            episode_scores,
        })
    }
}

/// Returns the site indices, from the best operator to the worst.
fn rank_operators(fleet: &Fleet) -> Vec<usize> {
    let mut plants = fleet.list_plants();
    plants.truncate(RANKING_EPISODE_COUNT);
    let count_per_plant = RANKING_EPISODE_COUNT.div_ceil(plants.len());
    let episodes = sample_episodes(&plants, count_per_plant, fleet.settings.seed, Purpose::OperatorRanking);
    let score_site = |site: &Site| compute_mean_score(&run_episodes(Controller::Operator(&site.operator), &episodes));
    let scores: Vec<f64> = fleet.sites.par_iter().map(score_site).collect();
    let mut ranking: Vec<usize> = (0..scores.len()).collect();
    ranking.sort_by(|&left, &right| scores[right].total_cmp(&scores[left]));
    ranking
}

fn list_scores(outcomes: &[Outcome]) -> Vec<f64> {
    outcomes.iter().map(|outcome| outcome.score).collect()
}

fn compute_unmet_share(outcomes: &[Outcome]) -> f64 {
    let total_load: f64 = outcomes.iter().map(|outcome| outcome.load).sum();
    outcomes.iter().map(|outcome| outcome.unmet_demand).sum::<f64>() / total_load
}
