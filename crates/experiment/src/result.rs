//! The result of one night, beside its baselines.

use std::fmt;

use anyhow::Result;
use pessimist_plant::{Fault, PairedDifference};
use serde::Serialize;

use crate::benchmark::Benchmark;
use crate::held_out::{HeldOutScores, UnmetDemand};
use crate::night::NightOutcome;

/// Scores are those of the released policy on held-out conditions, or on the reference check if there are none.
#[derive(Serialize)]
pub(crate) struct NightResult {
    score: f64,
    best_operator: Option<f64>,
    best_single_site: Option<f64>,
    ceiling: Option<f64>,
    /// The best plant is the stronger of `best_operator` and `best_single_site`.
    gain_over_best_plant: Option<PairedDifference>,
    headroom_share: Option<f64>,
    plants_no_worse_share: Option<f64>,
    unmet_demand: Option<UnmetDemand>,
    /// In the night in which the costs change, the score under the new costs of the policy released before it.
    pub score_before_adaptation: Option<f64>,
    rounds_refused: usize,
    /// Sites with a wrong meter or Byzantine behaviour, and how many of them and of the others were flagged.
    faulty_sites: usize,
    flagged_faulty_sites: usize,
    flagged_other_sites: usize,
    curve: Vec<f64>,
    wall_seconds: f64,
    episode_scores: Option<Vec<f64>>,
}

impl NightResult {
    pub fn new(
        benchmark: &Benchmark,
        outcome: &NightOutcome,
        best_single_site: Option<&HeldOutScores>,
        wall_seconds: f64,
    ) -> Result<Self> {
        let scores = benchmark.held_out.score_policy(&outcome.released_policy)?;
        let score = match &scores {
            Some(scores) => scores.score,
            None => benchmark.score_on_reference_check(&outcome.released_policy)?,
        };
        let (best_operator, ceiling) = (benchmark.held_out.get_best_operator(), benchmark.held_out.get_ceiling());
        let best_plant = best_operator.iter().chain(best_single_site).max_by(|a, b| a.score.total_cmp(&b.score));
        let is_faulty = |index| matches!(benchmark.get_fault(index), Some(Fault::WrongMeter | Fault::Byzantine { .. }));
        let (flagged_faulty, flagged_other): (Vec<usize>, Vec<usize>) = (0..outcome.evidence.len())
            .filter(|&index| outcome.evidence[index].as_ref().is_some_and(|evidence| evidence.flagged))
            .partition(|&index| is_faulty(index));
        Ok(Self {
            score,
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
            rounds_refused: outcome.refused_count,
            faulty_sites: (0..benchmark.site_ids.len()).filter(|&index| is_faulty(index)).count(),
            flagged_faulty_sites: flagged_faulty.len(),
            flagged_other_sites: flagged_other.len(),
            curve: outcome.curve.clone(),
            wall_seconds,
            episode_scores: scores.map(|scores| scores.episode_scores),
        })
    }
}

impl fmt::Display for NightResult {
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
        write!(
            formatter,
            " | refused {} | flagged {}/{} faulty, {} other | {:.0} s | curve {:.1?}",
            self.rounds_refused,
            self.flagged_faulty_sites,
            self.faulty_sites,
            self.flagged_other_sites,
            self.wall_seconds,
            self.curve
        )
    }
}
