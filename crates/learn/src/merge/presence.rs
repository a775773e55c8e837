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
        let present_sites = input.contributions.iter().map(|site| {
            let trust = records.get(site.site).map_or(1.0, SiteRecord::get_trust);
            let measure_support = |action| {
                let estimates = site.scores.estimates.iter().skip(action).step_by(action_count);
                trust * compute_mean(estimates.map(|estimate| estimate.get_support()))
            };
            (site.site, (0..action_count).map(measure_support).collect())
        });
        self.add_round(&present_sites.collect::<Vec<_>>(), retention)
    }

    /// `present_sites` holds at least one site, with its support for each action.
    fn add_round(&mut self, present_sites: &[(&str, Vec<f32>)], retention: f32) -> Vec<f32> {
        self.0.values_mut().flatten().for_each(|support| *support *= retention);
        self.0.retain(|_, supports| supports.iter().any(|&support| support > MIN_SUPPORT));
        self.0.extend(present_sites.iter().map(|(site, supports)| (site.to_string(), supports.clone())));
        let compute_share = |action: usize| {
            let present: f32 = present_sites.iter().map(|(_, supports)| supports[action]).sum();
            let total: f32 = self.0.values().filter_map(|supports| supports.get(action)).sum();
            (present + MIN_SUPPORT) / (total + MIN_SUPPORT)
        };
        (0..present_sites[0].1.len()).map(compute_share).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_absent_site_lowers_the_share_of_the_actions_that_it_supports_until_it_is_forgotten() {
        let sites = [("average", vec![0.1, 0.5]), ("skilled", vec![0.8, 0.0])];
        let mut presence = Presence::default();
        assert_eq!(presence.add_round(&sites, 0.5), [1.0, 1.0]);
        let shares = presence.add_round(&sites[..1], 0.5);
        assert!((shares[0] - 0.1 / (0.1 + 0.4)).abs() < 0.01 && shares[1] == 1.0, "{shares:?}");
        assert!((0..10).any(|_| presence.add_round(&sites[..1], 0.5) == [1.0, 1.0]));
    }
}
