//! Tracks how much of the fleet's data about the policy's actions is present in a round.
//!
//! Few sites have logged the actions of a good policy. In a round without them, the others would pull the policy back
//! toward their own habits.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::MergeInput;
use super::trust::SiteRecord;
use crate::Ablation;
use crate::statistics::compute_mean;

/// The share of an absent site's support that is remembered for one more round.
const RETENTION: f32 = 0.9;
/// A site with less support than this for every action is forgotten.
const MIN_SUPPORT: f32 = 1e-3;

/// Each site's mean support for each action, when it last contributed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Presence(BTreeMap<String, Vec<f32>>);

impl Presence {
    /// Adds this round, and returns for each action the share of the fleet's support that has contributed to it.
    pub fn update_shares(&mut self, input: MergeInput, records: &BTreeMap<String, SiteRecord>) -> Vec<f32> {
        let action_count = input.probes.actions.get_column_count();
        let retention = if input.probes.settings.is_ablated(Ablation::Presence) { 0.0 } else { RETENTION };
        self.0.values_mut().flatten().for_each(|support| *support *= retention);
        self.0.retain(|_, supports| supports.iter().any(|&support| support > MIN_SUPPORT));
        for site in input.contributions {
            let trust = records.get(site.site).map_or(1.0, SiteRecord::get_trust);
            let measure_support = |action| {
                let estimates = site.scores.estimates.iter().skip(action).step_by(action_count);
                trust * compute_mean(estimates.map(|estimate| estimate.get_support()))
            };
            self.0.insert(site.site.into(), (0..action_count).map(measure_support).collect());
        }
        let compute_share = |action: usize| {
            let present: f32 = input.contributions.iter().map(|site| self.0[site.site][action]).sum();
            let total: f32 = self.0.values().filter_map(|supports| supports.get(action)).sum();
            (present + MIN_SUPPORT) / (total + MIN_SUPPORT)
        };
        (0..action_count).map(compute_share).collect()
    }
}
