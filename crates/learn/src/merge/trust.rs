//! Finds sites whose critics differ from the ensemble's in one direction, across states and rounds.

use std::collections::BTreeMap;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{MergeInput, SiteEvidence};
use crate::step::{Consensus, Member};

/// One site's recent comparisons with the ensemble.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SiteRecord {
    /// For each action, the weighted sum of slope differences in units of the ensemble's spread.
    differences: Vec<f32>,
    weights: Vec<f32>,
    suspicion: f32,
}

impl SiteRecord {
    pub fn get_trust(&self) -> f32 {
        1.0 / (1.0 + self.suspicion.powi(6))
    }

    pub fn is_flagged(&self) -> bool {
        self.suspicion > 1.0
    }
}

#[derive(Default)]
struct Comparison {
    differences: Vec<f32>,
    weights: Vec<f32>,
    merge_weight: f32,
    disagreement: f32,
}

pub fn update_trust(
    input: MergeInput,
    members: &[Member],
    consensus: &[Consensus],
    records: &mut BTreeMap<String, SiteRecord>,
    evidence: &mut [SiteEvidence],
) {
    let settings = &input.probes.settings;
    let (cross, sharpness) = (settings.x("cross", 0.3), settings.x("sharpness", 1.0));
    let action_count = input.probes.actions.column_count();
    let compare_member = |member: &Member| {
        let mut comparison =
            Comparison { differences: vec![0.0; action_count], weights: vec![0.0; action_count], ..Default::default() };
        for (index, (estimate, consensus)) in member.estimates.iter().zip(consensus).enumerate() {
            let action = index % action_count;
            let support = member.compute_support(index / action_count, action, cross, sharpness)
                / input.probes.actions.row_count() as f32;
            let difference = (estimate.get_mean_slope() - consensus.slope) / (consensus.spread + 1e-30);
            comparison.differences[action] += support * difference.clamp(-8.0, 8.0);
            comparison.weights[action] += support;
            comparison.merge_weight +=
                support * member.trust * member.precisions[action] / (consensus.total_weight + 1e-30);
            comparison.disagreement += support * f32::from(estimate.get_mean_slope() * consensus.slope < 0.0);
        }
        comparison.disagreement /= comparison.weights.iter().sum::<f32>() + 1e-30;
        comparison
    };
    let comparisons: Vec<Comparison> = members.par_iter().map(compare_member).collect();
    let total_weight = comparisons.iter().map(|comparison| comparison.merge_weight).sum::<f32>() + 1e-30;
    for (comparison, evidence) in comparisons.iter().zip(evidence) {
        let record = records.entry(evidence.site.clone()).or_default();
        record.differences.resize(action_count, 0.0);
        record.weights.resize(action_count, 0.0);
        record.suspicion = 0.0;
        for action in 0..action_count {
            record.differences[action] = 0.8 * record.differences[action] + comparison.differences[action];
            record.weights[action] = 0.8 * record.weights[action] + comparison.weights[action];
            let bias = record.differences[action].abs() / (record.weights[action] + 0.05);
            record.suspicion = record.suspicion.max(bias / settings.x("trust", 2.0));
        }
        evidence.weight = comparison.merge_weight / total_weight;
        evidence.disagreement = comparison.disagreement;
        evidence.flagged = record.is_flagged();
    }
}
