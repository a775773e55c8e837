//! Finds sites whose critics differ from their peers' across many states and rounds.
//!
//! A wrong meter shifts a site's slopes in one direction, and a scaled or random critic scatters them. An unusual
//! plant does both too, but by about as much as plants differ anyway, which is the unit of the comparison.

use std::collections::BTreeMap;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{MergeInput, SiteEvidence};
use crate::step::{Consensus, Member};

/// Larger differences, in units of the ensemble's spread, count as this one.
const MAX_DIFFERENCE: f32 = 10.0;
/// The weight of the prior belief that a site agrees. One round with support at every probe has weight 1.
const PRIOR_WEIGHT: f32 = 0.01;

/// Weighted sums of one action's slope differences from the ensemble, in units of its spread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Differences {
    signed: f32,
    absolute: f32,
    weight: f32,
}

impl Differences {
    /// Old rounds are forgotten only as fast as new evidence arrives, so a verdict outlasts a site's support.
    fn add_round(&mut self, round: Self) {
        let retention = 1.0 - 0.3 * round.weight / (round.weight + 0.1 * self.weight + PRIOR_WEIGHT);
        self.signed = retention * self.signed + round.signed;
        self.absolute = retention * self.absolute + round.absolute;
        self.weight = retention * self.weight + round.weight;
    }

    fn get_bias(&self) -> f32 {
        self.signed.abs() / (self.weight + PRIOR_WEIGHT)
    }

    fn get_scatter(&self) -> f32 {
        self.absolute / (self.weight + PRIOR_WEIGHT)
    }
}

/// One site's comparisons with the ensemble.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SiteRecord {
    actions: Vec<Differences>,
    suspicion: f32,
}

impl SiteRecord {
    pub fn get_trust(&self) -> f32 {
        (2.0 - 2.0 * self.suspicion).clamp(0.0, 1.0)
    }

    pub fn is_flagged(&self) -> bool {
        self.suspicion > 1.0
    }
}

struct Comparison {
    actions: Vec<Differences>,
    merge_weight: f32,
    disagreement: f32,
}

/// Adds this round to the `records` of the contributing sites, and fills in their `evidence`.
pub fn update_trust(
    input: MergeInput,
    members: &[Member],
    consensus: &[Consensus],
    records: &mut BTreeMap<String, SiteRecord>,
    evidence: &mut [SiteEvidence],
) {
    let settings = &input.probes.settings;
    let comparisons: Vec<Comparison> =
        members.par_iter().map(|member| compare_member(member, consensus, settings)).collect();
    let total_weight = comparisons.iter().map(|comparison| comparison.merge_weight).sum::<f32>() + 1e-30;
    for (comparison, evidence) in comparisons.into_iter().zip(evidence) {
        let record = records.entry(evidence.site.clone()).or_default();
        record.actions.resize(comparison.actions.len(), Differences::default());
        record.actions.iter_mut().zip(comparison.actions).for_each(|(sums, round)| sums.add_round(round));
        let get_suspicion = |sums: &Differences| {
            (sums.get_bias() / settings.x("bias", 2.8)).max(sums.get_scatter() / settings.x("scatter", 5.0))
        };
        record.suspicion = record.actions.iter().map(get_suspicion).fold(0.0, f32::max);
        evidence.weight = comparison.merge_weight / total_weight;
        evidence.disagreement = comparison.disagreement;
        evidence.flagged = record.is_flagged();
        if settings.x("debug", 0.0) == -3.0
            && [2, input.position.round_count - 1].contains(&input.position.index_in_run)
        {
            eprintln!(
                "T{} {} {:.3} {}",
                input.position.index_in_run,
                evidence.site,
                evidence.weight,
                record
                    .actions
                    .iter()
                    .map(|a| format!("{:.1}/{:.1}/{:.2} ", a.get_bias(), a.get_scatter(), a.weight))
                    .collect::<String>()
            );
        }
    }
}

fn compare_member(member: &Member, consensus: &[Consensus], settings: &crate::Settings) -> Comparison {
    let (cross, sharpness) = (settings.x("cross", 0.3), settings.x("sharpness", 1.0));
    let (action_count, probe_count) = (member.precisions.len(), member.state_weights.len());
    let mut actions = vec![Differences::default(); action_count];
    let (mut merge_weight, mut opposed_support, mut total_support) = (0.0, 0.0, 1e-30);
    for (index, (estimate, consensus)) in member.estimates.iter().zip(consensus).enumerate() {
        let (probe, action) = (index / action_count, index % action_count);
        let support = member.compute_support(probe, action, cross, sharpness) * consensus.familiarity;
        let share = support * member.trust * member.precisions[action] / (consensus.total_weight + 1e-30);
        merge_weight += share;
        total_support += support;
        opposed_support += support * f32::from(estimate.get_mean_slope() * consensus.slope < 0.0);

        // A comparison means little where the ensemble is only this site, or only one other.
        let weight = support * ((consensus.site_count - 2.0) / 3.0).clamp(0.0, 1.0) / probe_count as f32;
        let difference = (estimate.get_mean_slope() - consensus.median) / (consensus.spread + 1e-30);
        let difference = difference.clamp(-MAX_DIFFERENCE, MAX_DIFFERENCE);
        actions[action].signed += weight * difference;
        actions[action].absolute += weight * difference.abs();
        actions[action].weight += weight;
    }
    Comparison { actions, merge_weight, disagreement: opposed_support / total_support }
}
