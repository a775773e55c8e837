//! Finds sites whose critics differ from their peers' across many states and rounds.
//!
//! A wrong meter shifts a site's slopes in one direction, a scaled or random critic scatters them, and a flipped one
//! reverses them. An unusual plant differs too, but by about as much as plants do anyway, which is the unit here.

use std::collections::BTreeMap;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::SiteDiagnostics;
use crate::combination::{CombinedEstimate, Member};

/// Larger differences, in units of the ensemble's spread, count as this one.
const MAX_DIFFERENCE: f32 = 10.0;
/// A site is flagged when its mean difference exceeds this, in the same units.
const BIAS_LIMIT: f32 = 2.8;
/// A site is flagged when its mean absolute difference exceeds this.
const SCATTER_LIMIT: f32 = 5.0;
/// A site is flagged when it opposes more than this share of the directions on which its peers clearly agree.
const OPPOSITION_LIMIT: f32 = 0.75;
/// The weight of the prior belief that a site agrees. One round with support at every probe has weight 1.
const PRIOR_WEIGHT: f32 = 0.01;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct WeightedMean {
    sum: f32,
    weight: f32,
}

impl WeightedMean {
    fn add_value(&mut self, value: f32, weight: f32) {
        self.sum += weight * value;
        self.weight += weight;
    }

    /// Old rounds are forgotten only as fast as new evidence arrives, so a flag outlasts a site's support.
    fn add_round(&mut self, round: Self) {
        let retention = 1.0 - 0.3 * round.weight / (round.weight + 0.1 * self.weight + PRIOR_WEIGHT);
        *self = Self { sum: retention * self.sum + round.sum, weight: retention * self.weight + round.weight };
    }

    fn get_magnitude(&self) -> f32 {
        self.sum.abs() / (self.weight + PRIOR_WEIGHT)
    }
}

/// One action's bias, scatter and opposition.
type Differences = [WeightedMean; 3];

/// One site's comparisons with the ensemble.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SiteRecord {
    actions: Vec<Differences>,
}

impl SiteRecord {
    /// Returns 1 up to half of a limit, falling to 0 at the limit.
    pub fn get_trust(&self) -> f32 {
        let pairs =
            self.actions.iter().flat_map(|means| means.iter().zip([BIAS_LIMIT, SCATTER_LIMIT, OPPOSITION_LIMIT]));
        let suspicion = pairs.map(|(mean, limit)| mean.get_magnitude() / limit).fold(0.0, f32::max);
        (2.0 - 2.0 * suspicion).clamp(0.0, 1.0)
    }

    pub fn is_flagged(&self) -> bool {
        self.get_trust() == 0.0
    }
}

struct Comparison {
    actions: Vec<Differences>,
    merge_weight: f32,
    disagreement: f32,
}

/// Adds this round to the `records` of the contributing sites, and fills in their `evidence`.
pub fn update_trust(
    members: &[Member],
    consensus: &[CombinedEstimate],
    records: &mut BTreeMap<String, SiteRecord>,
    evidence: &mut [SiteDiagnostics],
) {
    let comparisons: Vec<Comparison> = members.par_iter().map(|member| compare_member(member, consensus)).collect();
    let total_weight = comparisons.iter().map(|comparison| comparison.merge_weight).sum::<f32>() + f32::MIN_POSITIVE;
    for (comparison, evidence) in comparisons.into_iter().zip(evidence) {
        let record = records.entry(evidence.site.clone()).or_default();
        record.actions.resize(comparison.actions.len(), Differences::default());
        let pairs = record.actions.iter_mut().flatten().zip(comparison.actions.into_iter().flatten());
        pairs.for_each(|(mean, round)| mean.add_round(round));
        evidence.weight = comparison.merge_weight / total_weight;
        evidence.disagreement = comparison.disagreement;
        evidence.flagged = record.is_flagged();
    }
}

fn compare_member(member: &Member, consensus: &[CombinedEstimate]) -> Comparison {
    let action_count = member.precisions.len();
    let probe_count = (member.estimates.len() / action_count) as f32;
    let mut actions = vec![Differences::default(); action_count];
    let (mut merge_weight, mut disagreement) = (0.0, WeightedMean::default());
    for (index, (estimate, consensus)) in member.estimates.iter().zip(consensus).enumerate() {
        let (slope, support) = (estimate.get_mean_slope(), member.supports[index] * consensus.familiarity);
        let is_opposed = f32::from((slope > 0.0) != (consensus.slope > 0.0));
        merge_weight += consensus.familiarity * (member.get_weight(index) / consensus.total_weight);
        disagreement.add_value(is_opposed, support);

        // A comparison means little where the ensemble is only one or two sites.
        let weight = support * ((consensus.site_count - 2.0) / 3.0).clamp(0.0, 1.0) / probe_count;
        let difference = (slope - consensus.median) / (consensus.spread + f32::MIN_POSITIVE);
        let difference = difference.clamp(-MAX_DIFFERENCE, MAX_DIFFERENCE);
        let [bias, scatter, opposition] = &mut actions[index % action_count];
        bias.add_value(difference, weight);
        scatter.add_value(difference.abs(), weight);
        opposition.add_value(is_opposed, weight * f32::from(consensus.median.abs() > 2.0 * consensus.spread));
    }
    Comparison { actions, merge_weight, disagreement: disagreement.sum / (disagreement.weight + f32::MIN_POSITIVE) }
}
