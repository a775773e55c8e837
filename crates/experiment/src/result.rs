//! The result of one run, beside its baselines.

use std::fmt;

use anyhow::Result;
use pessimist_heating_sim::PairedDifference;
use serde::Serialize;

use crate::benchmark::Benchmark;
use crate::cluster::{RunOutcome, ScoredPolicy};
use crate::deployment::{Deployment, SiteResult};
use crate::held_out::{HeldOutScores, UnmetDemand};
use crate::trial::TrialReport;

/// Scores are those of the shared policy on held-out conditions, or on the reference check if there are none.
#[derive(Serialize)]
pub(crate) struct RunResult {
    score: f64,
    /// The score of the last published version.
    last_score: f64,
    /// The score when each plant runs its own adaptation of the shared policy, without safeguards.
    site_scaled_score: Option<f64>,
    /// Equals `score` if that is with each site's context, which needs a generated fleet whose sites all trained.
    site_view_score: Option<f64>,
    /// The score of `policy.onnx`.
    context_free_score: f64,
    own_operators: Option<f64>,
    best_operator: Option<f64>,
    best_single_site: Option<f64>,
    ceiling: Option<f64>,
    /// The best plant is the stronger of `best_operator` and `best_single_site`.
    gain_over_best_plant: Option<PairedDifference>,
    headroom_share: Option<f64>,
    plants_no_worse_share: Option<f64>,
    unmet_demand: Option<UnmetDemand>,
    /// In the run in which the costs change, the score under the new costs of the policy released before it.
    pub score_before_adaptation: Option<f64>,
    released_version: Option<u64>,
    rounds_refused: u32,
    /// Sites with a wrong log, and how many of them and of the others were flagged.
    faulty_sites: usize,
    flagged_faulty_sites: usize,
    flagged_other_sites: usize,
    curve: Vec<f64>,
    wall_seconds: f64,
    #[serde(flatten)]
    deployment: Deployment,
    /// What the plants run if each learns alone.
    pub alone: Option<Deployment>,
    episode_scores: Option<Vec<f64>>,
}

impl RunResult {
    pub fn new(
        benchmark: &Benchmark,
        outcome: &RunOutcome,
        trial: Option<TrialReport>,
        best_single_site: Option<&HeldOutScores>,
        wall_seconds: f64,
    ) -> Result<Self> {
        let held_out = &benchmark.held_out;
        let shared = &outcome.shared;
        let score_with_contexts =
            |shared: &ScoredPolicy| held_out.score_site_policies(|id| shared.site_policies.get(id));
        let context_scores = score_with_contexts(shared)?;
        let site_view_score = context_scores.as_ref().map(|scores| scores.score);
        let needs_no_context = shared.site_policies.values().all(|policy| *policy == shared.policy);
        let context_free_scores = match context_scores.clone().filter(|_| needs_no_context) {
            Some(scores) => Some(scores),
            None => held_out.score_policy(&shared.policy)?,
        };
        let context_free_score = context_free_scores.as_ref().map_or(shared.reference_score, |scores| scores.score);
        let (scores, score) = (context_scores.or(context_free_scores), site_view_score.unwrap_or(context_free_score));
        let compute_score = |other: &ScoredPolicy| {
            if other == shared {
                return Ok(score);
            }
            let scores = if site_view_score.is_some() {
                score_with_contexts(other)
            } else {
                held_out.score_policy(&other.policy)
            };
            anyhow::Ok(scores?.map_or(other.reference_score, |scores| scores.score))
        };
        let find_adapted_policy =
            |id: &str| outcome.sites.iter().find(|site| site.id == id).map(|site| &site.scaled_policy);
        let site_scaled_score =
            match shared.site_policies.iter().all(|(id, policy)| find_adapted_policy(id) == Some(policy)) {
                true => site_view_score,
                false => held_out.score_site_policies(find_adapted_policy)?.map(|scores| scores.score),
            };
        let (best_operator, ceiling) = (held_out.get_best_operator(), held_out.get_oracle_score());
        let best_plant = best_operator.iter().chain(best_single_site).max_by(|a, b| a.score.total_cmp(&b.score));
        let deployment = Deployment::new(held_out.get_scorer(), &outcome.sites, trial)?;
        let count_sites =
            |predicate: fn(&SiteResult) -> bool| deployment.sites.iter().filter(|site| predicate(site)).count();
        Ok(Self {
            score,
            last_score: compute_score(&outcome.last)?,
            site_scaled_score,
            site_view_score,
            context_free_score,
            own_operators: scores.as_ref().and_then(|scores| scores.own_operators),
            best_operator: best_operator.as_ref().map(|scores| scores.score),
            best_single_site: best_single_site.map(|scores| scores.score),
            ceiling,
            gain_over_best_plant: (scores.as_ref().zip(best_plant))
                .map(|(scores, best)| PairedDifference::from_scores(&scores.episode_scores, &best.episode_scores)),
            headroom_share: ceiling
                .zip(best_plant)
                .map(|(ceiling, best)| (score - best.score) / (ceiling - best.score)),
            plants_no_worse_share: scores.as_ref().and_then(|scores| scores.plants_no_worse_share),
            unmet_demand: scores.as_ref().and_then(|scores| scores.unmet_demand),
            score_before_adaptation: None,
            released_version: outcome.released_version,
            rounds_refused: outcome.refused_count,
            faulty_sites: count_sites(SiteResult::is_faulty),
            flagged_faulty_sites: count_sites(|site| site.flagged && site.is_faulty()),
            flagged_other_sites: count_sites(|site| site.flagged && !site.is_faulty()),
            curve: outcome.curve.iter().map(compute_score).collect::<Result<_>>()?,
            wall_seconds,
            deployment,
            alone: None,
            episode_scores: scores.map(|scores| scores.episode_scores),
        })
    }
}

impl fmt::Display for RunResult {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "score {:.2}", self.score)?;
        for (name, value) in [
            ("before adaptation", self.score_before_adaptation),
            ("operator", self.best_operator),
            ("single site", self.best_single_site),
            ("ceiling", self.ceiling),
        ] {
            value.map_or(Ok(()), |value| write!(formatter, " | {name} {value:.2}"))?;
        }
        if let Some(PairedDifference { mean, standard_error }) = self.gain_over_best_plant {
            write!(formatter, " | gain {mean:+.2} se {standard_error:.2}")?;
        }
        for (name, share) in [("headroom", self.headroom_share), ("plants no worse", self.plants_no_worse_share)] {
            share.map_or(Ok(()), |share| write!(formatter, " | {name} {:.0}%", 100.0 * share))?;
        }
        write!(formatter, " | site policies: {}", self.deployment)?;
        self.alone.as_ref().map_or(Ok(()), |alone| write!(formatter, " | alone: {alone}"))?;
        write!(
            formatter,
            " | refused {} | flagged {}/{} faulty, {} other | {:.0} s | curve {:.2?}",
            self.rounds_refused,
            self.flagged_faulty_sites,
            self.faulty_sites,
            self.flagged_other_sites,
            self.wall_seconds,
            self.curve
        )
    }
}
