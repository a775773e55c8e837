//! Which sites the policy depends on, across runs.
//!
//! Few sites have logged the actions of a good policy, and only their critics know where its gain ends. The other sites
//! can neither maintain that policy nor refute it. So the merge compares each run's sites with those of earlier runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use pessimist_task::Role;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::merge::aggregation::MIN_VOTER_COUNT;
use crate::normalization::Normalizations;
use crate::statistics::compute_median;

/// The number of runs without a contribution after which a site's entry expires.
const MAX_ABSENT_RUN_COUNT: u32 = 30;
/// The least change of a column's mean between two runs, in the site's standard deviations, that shows a revised log.
/// Appended rows change it less.
const MIN_REVISION: f32 = 0.5;
/// The least change of a gradient's mean sign between two runs that shows revised rewards. The sign has then reversed.
const MIN_SIGN_REVISION: f32 = 1.0;
/// The fraction of an action's weight from which the correction of those sites' logs invalidates the policy.
const MIN_CORRECTED_FRACTION: f32 = 0.25;

/// Whether the logs on which an earlier run trained the policy are still there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PolicyBasis {
    /// They are, or the policy is from this run.
    Present,
    /// Sites with most of an action's weight are absent, or their logs have moved away from the other sites'.
    Missing,
    /// Logs that the policy depended on have moved toward the other sites'.
    Corrected,
}

/// The sites whose last contribution was usable, also if that was in an earlier run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SiteHistory {
    /// A clone shares the map until it changes, and each entry even then.
    entries: Arc<BTreeMap<String, Arc<SiteEntry>>>,
    /// Whether an earlier run has trained the policy.
    has_inherited_policy: bool,
    /// The last round that found [`PolicyBasis::Corrected`], or 0.
    pub correction_round: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct SiteEntry {
    /// The number of runs that have started since the contribution.
    run_count: u32,
    action_weights: Vec<f32>,
    gradient_signs: Vec<f32>,
    /// The logged mean of each observation, and then of each action.
    means: Vec<f32>,
}

/// A usable contribution.
pub(crate) struct WeightedSite<'a> {
    pub site: &'a str,
    /// For each action, the site's mean weight before normalization.
    pub action_weights: Vec<f32>,
    /// For each action, the mean sign of its gradient at the site's own logged actions, weighted by the magnitude.
    pub gradient_signs: Vec<f32>,
    pub moments: &'a Normalizations,
}

impl WeightedSite<'_> {
    fn create_entry(self) -> (String, Arc<SiteEntry>) {
        let means = [&self.moments.observation.mean[..], &self.moments.action.mean].concat();
        let Self { site, action_weights, gradient_signs, .. } = self;
        (site.into(), Arc::new(SiteEntry { run_count: 0, action_weights, gradient_signs, means }))
    }

    /// Returns the mean and the standard deviation of a column of [`SiteEntry::means`].
    fn get_moments(&self, column: usize) -> (f32, f32) {
        let Normalizations { observation, action } = self.moments;
        match column.checked_sub(observation.mean.len()) {
            Some(index) => (action.mean[index], action.scale[index]),
            None => (observation.mean[column], observation.scale[column]),
        }
    }

    /// Whether the log has other weather or load than at `entry`. Other seasons move every mean without any revision.
    fn has_other_disturbances(&self, entry: &SiteEntry, roles: &[Role]) -> bool {
        (0..roles.len()).filter(|&column| roles[column] == Role::Disturbance).any(|column| {
            let (mean, scale) = self.get_moments(column);
            scale > 0.0 && (mean - entry.means[column]).abs() > MIN_REVISION * scale
        })
    }
}

impl<'a> FromIterator<WeightedSite<'a>> for SiteHistory {
    fn from_iter<Sites: IntoIterator<Item = WeightedSite<'a>>>(sites: Sites) -> Self {
        Self { entries: Arc::new(sites.into_iter().map(WeightedSite::create_entry).collect()), ..Self::default() }
    }
}

impl SiteHistory {
    pub fn has_shape(&self, observation_count: usize, action_count: usize) -> bool {
        let expected = [action_count, action_count, observation_count + action_count];
        let get_shape = |entry: &SiteEntry| [&entry.action_weights, &entry.gradient_signs, &entry.means].map(Vec::len);
        self.entries.values().all(|entry| get_shape(entry) == expected)
    }

    pub fn start_run(&mut self, is_policy_trained: bool) {
        self.has_inherited_policy = is_policy_trained;
        let entries = Arc::make_mut(&mut self.entries);
        entries.values_mut().for_each(|entry| Arc::make_mut(entry).run_count += 1);
        entries.retain(|_, entry| entry.run_count <= MAX_ABSENT_RUN_COUNT);
    }

    pub fn contains_site(&self, site: &str) -> bool {
        self.entries.contains_key(site)
    }

    /// Returns whether from a quarter to half of the sites have not contributed since the run that trained the policy.
    /// If more are absent, the fleet has changed.
    pub fn lacks_quarter_of_sites(&self) -> bool {
        let (absent_count, count) =
            (self.entries.values().filter(|entry| entry.run_count > 0).count(), self.entries.len());
        self.has_inherited_policy && (2 * absent_count..=4 * absent_count).contains(&count)
    }

    pub fn iterate_sites(&self) -> impl Iterator<Item = &str> {
        self.entries.keys().map(String::as_str)
    }

    pub fn remove_site(&mut self, site: &str) {
        Arc::make_mut(&mut self.entries).remove(site);
    }

    /// Records the usable `sites` of `round`. Revisions are sought only with the observations' `roles`. While the basis
    /// is missing, a site whose log has moved away keeps its earlier entry, as an absent one does.
    pub fn record_sites(&mut self, round: u64, sites: Vec<WeightedSite>, roles: Option<Vec<Role>>) -> PolicyBasis {
        let roles = roles.filter(|_| self.has_inherited_policy);
        let revisions = roles.map_or(vec![0.0; sites.len()], |roles| self.measure_revisions(&sites, &roles));
        let list_sites = |is_listed: fn(f32) -> bool| -> BTreeMap<_, _> {
            let listed = sites.iter().zip(&revisions).filter(|(_, revision)| is_listed(**revision));
            listed.map(|(site, _)| (site.site, &site.action_weights)).collect()
        };
        let (corrected, present) = (list_sites(|revision| revision > 0.0), list_sites(|revision| revision >= 0.0));
        let sum_weights = |action: usize, is_counted: &dyn Fn(&str) -> bool| -> f32 {
            let entries = self.entries.iter().filter(|(site, _)| is_counted(site));
            entries.map(|(_, entry)| entry.action_weights[action]).sum()
        };
        let is_missing = |site: &str| !present.contains_key(site);
        let has_corrected_weight = |action| {
            sum_weights(action, &|site| corrected.contains_key(site))
                > MIN_CORRECTED_FRACTION * sum_weights(action, &|_| true)
        };
        let has_missing_weight =
            |action: usize| sum_weights(action, &is_missing) > present.values().map(|weights| weights[action]).sum();
        let mut actions = 0..sites.first().map_or(0, |site| site.action_weights.len());
        // If the missing sites outnumber the present ones, the fleet has changed, and needs its own policy.
        let is_same_fleet = self.iterate_sites().filter(|site| is_missing(site)).count() <= present.len();
        let basis = if actions.clone().any(has_corrected_weight) {
            (self.has_inherited_policy, self.correction_round) = (false, round);
            PolicyBasis::Corrected
        } else if self.has_inherited_policy && is_same_fleet && actions.any(has_missing_weight) {
            PolicyBasis::Missing
        } else {
            PolicyBasis::Present
        };
        let recorded = sites.into_par_iter().zip(revisions);
        let recorded = recorded.filter(|(_, revision)| basis != PolicyBasis::Missing || *revision >= 0.0);
        let entries: Vec<_> = recorded.map(|(site, _)| site.create_entry()).collect();
        Arc::make_mut(&mut self.entries).extend(entries);
        basis
    }

    /// Returns, for each of `sites`, how much nearer to the fleet's medians its revised columns are than in an earlier
    /// run, in its standard deviations. Only the columns that an operator moves count, and no change that most sites share.
    /// Rewards are not uploaded, so a gradient that has turned toward or away from a distant median counts for them.
    fn measure_revisions(&self, sites: &[WeightedSite], roles: &[Role]) -> Vec<f32> {
        let find_entry = |site: &WeightedSite| {
            let entry = self.entries.get(site.site);
            entry.filter(|entry| entry.run_count > 0 && !site.has_other_disturbances(entry, roles))
        };
        let returned: Vec<_> =
            (0..).zip(sites).filter_map(|(index, site)| Some((index, site, find_entry(site)?))).collect();
        let column_count = returned.first().map_or(0, |(_, _, entry)| entry.means.len());
        let is_majority = returned.len() >= MIN_VOTER_COUNT && 2 * returned.len() > sites.len();
        let mut revisions = vec![0.0; sites.len()];
        for column in (0..column_count).filter(|&column| roles.get(column) != Some(&Role::Disturbance)) {
            let median = compute_median(self.entries.values().map(|entry| entry.means[column]));
            let changes = returned.iter().map(|(_, site, entry)| site.get_moments(column).0 - entry.means[column]);
            let shared_change = if is_majority { compute_median(changes) } else { 0.0 };
            for &(index, site, entry) in &returned {
                let ((mean, scale), earlier_mean) = (site.get_moments(column), entry.means[column]);
                let own_change = (mean - earlier_mean).abs().min((mean - shared_change - earlier_mean).abs());
                if scale > 0.0 && own_change > MIN_REVISION * scale {
                    revisions[index] += ((earlier_mean - median).abs() - (mean - shared_change - median).abs()) / scale;
                }
                let Some(action) = column.checked_sub(roles.len()) else { continue };
                let sign_change = site.gradient_signs[action] - entry.gradient_signs[action];
                if sign_change.abs() > MIN_SIGN_REVISION && (median - earlier_mean).abs() > scale {
                    revisions[index] += sign_change * (median - earlier_mean).signum();
                }
            }
        }
        revisions
    }
}
