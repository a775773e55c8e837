//! What the coordinator keeps between rounds, beside the model.

use std::collections::BTreeMap;
use std::sync::Arc;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::context::SiteConstraints;
use crate::encoding::{
    MERGE_STATE, MERGE_STATE_VERSION_2, MERGE_STATE_VERSION_3, MERGE_STATE_VERSION_4, encode_field, encode_map,
};
use crate::mixture::Mixture;
use crate::site_history::{SiteHistory, WeightedSite};
use crate::upload::{LogStatistics, Summary};
use crate::{Error, GlobalModel};

/// The factor by which an absent site's support decays in each round.
const ABSENCE_DECAY_FACTOR: f32 = 0.9;

/// What the coordinator stores beside a version. Sites never download it. Version 0 has the default.
///
/// Clones share the sites' data until one changes it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MergeState {
    /// The distribution of the next evaluation states, in the version's coordinates.
    pub(crate) distribution: Mixture,
    /// The sites that have contributed in the current run, so that the fleet's statistics include absent ones.
    records: Arc<BTreeMap<String, SiteRecord>>,
    pub(crate) run: RunFindings,
    /// For the sites of `records` and `history`, if the task has constraints.
    constraints: Arc<BTreeMap<String, SiteConstraints>>,
    /// Whether `distribution` holds the inputs of a relative network.
    pub(crate) is_relative: bool,
    pub(crate) history: SiteHistory,
}

/// What the current run's earlier rounds have found. Like the records, it ends with the run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RunFindings {
    /// The indices of the actions that are restricted to the operators' range. Their conflict does not show inside that
    /// range, so it is remembered.
    pub conflicting_actions: Vec<usize>,
    /// Whether the first round changed the sizes of a trained policy, and no later one has proposed to correct them.
    pub has_new_sizes: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct SiteRecord {
    /// The round of the site's last contribution.
    round: u64,
    statistics: Arc<LogStatistics>,
    /// The site's mean weight before normalization, or `None` if it was excluded.
    support: Option<f32>,
}

impl SiteRecord {
    /// Returns whether this is from an earlier round of the run whose `round` has `index_in_run`.
    fn is_from_run(&self, round: u64, index_in_run: usize) -> bool {
        (round.saturating_sub(index_in_run as u64)..round).contains(&self.round)
    }
}

impl MergeState {
    pub(crate) fn from_distribution(distribution: Mixture) -> Self {
        Self { distribution, ..Self::default() }
    }

    /// Writes the stored format.
    pub fn to_bytes(&self) -> Vec<u8> {
        let Self { distribution, records, run, constraints, is_relative, history } = self;
        let ((records, constraints), history) =
            rayon::join(|| (encode_map(records), encode_map(constraints)), || encode_field(history));
        let fields = [
            vec![encode_field(distribution)],
            records,
            vec![encode_field(run)],
            constraints,
            vec![encode_field(is_relative), history],
        ];
        MERGE_STATE.join_fields(fields.into_iter().flatten())
    }

    /// Returns the state without the sites' data. Uploads get the same scores with it.
    pub(crate) fn remove_sites(&self) -> Self {
        Self { is_relative: self.is_relative, ..Self::from_distribution(self.distribution.clone()) }
    }

    /// Reads [`Self::to_bytes`], and the formats of releases 0.2.0 to 0.4.0.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Error> {
        let read_version_2 = |(distribution, records)| (distribution, records, RunFindings::default());
        let read_version_3 = |(distribution, records, run)| (distribution, records, run, Arc::default(), false);
        let earlier_fields = (MERGE_STATE_VERSION_2.decode_value(bytes).map(read_version_2))
            .or_else(|_| MERGE_STATE_VERSION_3.decode_value(bytes))
            .map(read_version_3)
            .or_else(|_| MERGE_STATE_VERSION_4.decode_value(bytes));
        let Ok((distribution, records, run, constraints, is_relative)) = earlier_fields else {
            return MERGE_STATE.decode_value(bytes);
        };
        let state = Self { distribution, records, run, constraints, is_relative, ..Self::default() };
        let usable_sites = state.records.iter().filter_map(|(site, record)| {
            let moments = &record.statistics.moments;
            let [action_weights, gradient_signs] =
                [record.support?, 0.0].map(|value| vec![value; moments.action.mean.len()]);
            Some(WeightedSite { site, action_weights, gradient_signs, moments })
        });
        Ok(Self { history: usable_sites.collect(), ..state })
    }

    /// Returns the default for bytes of another version or damaged ones. One round rebuilds the state.
    pub fn decode_or_reset(bytes: &[u8]) -> Self {
        Self::from_bytes(bytes).unwrap_or_default()
    }

    pub(crate) fn matches_model(&self, model: &GlobalModel) -> bool {
        let expected = (model.count_observations(), model.count_actions());
        let mut moments = self.records.values().map(|record| &record.statistics.moments);
        self.is_relative == model.is_relative()
            && self.distribution.components.iter().all(|component| component.mean.len() == expected.0)
            && self.history.has_shape(expected.0, expected.1)
            && moments.all(|moments| (moments.observation.mean.len(), moments.action.mean.len()) == expected)
    }

    /// Records this round's sites, and drops the records of earlier runs, whose logs may since have been corrected.
    /// An absent site's constraints stay as long as its entry in `history`.
    pub(crate) fn record_statistics<'a>(
        &mut self,
        round: u64,
        index_in_run: usize,
        is_parent_trained: bool,
        sites: impl Iterator<Item = (&'a str, &'a Summary)>,
    ) {
        Arc::make_mut(&mut self.records).retain(|_, record| record.is_from_run(round, index_in_run));
        if self.records.is_empty() {
            self.run = RunFindings::default();
            self.history.start_run(is_parent_trained);
        }
        let is_kept = |site: &String| self.records.contains_key(site) || self.history.contains_site(site);
        // Within a run, every site with constraints has a record or an entry, and reports the same data each round.
        if !self.constraints.par_iter().all(|(site, _)| is_kept(site)) {
            Arc::make_mut(&mut self.constraints).retain(|site, _| is_kept(site));
        }
        let find_changes = |(site, Summary { statistics, constraints, .. }): (&'a str, &'a Summary)| {
            let earlier = self.records.get(site).map(|record| &record.statistics);
            let statistics = earlier
                .filter(|earlier| ***earlier == *statistics)
                .map_or_else(|| statistics.clone().into(), Arc::clone);
            (site, statistics, constraints.as_ref().filter(|&new| self.constraints.get(site) != Some(new)))
        };
        let changes: Vec<_> = sites.collect::<Vec<_>>().into_par_iter().map(find_changes).collect();
        let records = Arc::make_mut(&mut self.records);
        for (site, statistics, constraints) in changes {
            if let Some(constraints) = constraints {
                Arc::make_mut(&mut self.constraints).insert(site.into(), constraints.clone());
            }
            records.insert(site.into(), SiteRecord { round, statistics, support: None });
        }
    }

    /// Records the support of the ensemble's members, and returns their fraction of all recorded support. Few sites
    /// have logged the actions of a good policy, and without them the others would move it toward their own actions.
    pub(crate) fn record_supports<'a>(&mut self, round: u64, members: impl Iterator<Item = (&'a str, f32)>) -> f32 {
        let mut present_support = f32::MIN_POSITIVE;
        let records = Arc::make_mut(&mut self.records);
        for (site, support) in members {
            records.get_mut(site).expect("every contribution has a record").support = Some(support);
            present_support += support;
        }
        let get_support =
            |record: &SiteRecord| Some(record.support? * ABSENCE_DECAY_FACTOR.powi((round - record.round) as i32));
        present_support / self.records.values().filter_map(get_support).sum::<f32>().max(present_support)
    }

    /// Returns each site of the run's earlier rounds, its statistics, and whether its last contribution was excluded.
    pub(crate) fn list_run_sites(&self, round: u64, index_in_run: usize) -> Vec<(&str, &LogStatistics, bool)> {
        let records = self.records.iter().filter(|(_, record)| record.is_from_run(round, index_in_run));
        records.map(|(site, record)| (site.as_str(), &*record.statistics, record.support.is_none())).collect()
    }

    /// Returns the statistics of the usable sites that have no record in `next_state`: in a run's first merge, those
    /// that have not uploaded yet.
    pub(crate) fn list_dropped_statistics(&self, next_state: &Self) -> Vec<&LogStatistics> {
        let records = self.records.iter().filter(|(site, _)| !next_state.records.contains_key(*site));
        records.filter(|(_, record)| record.support.is_some()).map(|(_, record)| &*record.statistics).collect()
    }

    pub(crate) fn list_usable_constraints(&self) -> Vec<&SiteConstraints> {
        self.history.iterate_sites().filter_map(|site| self.constraints.get(site)).collect()
    }

    pub(crate) fn list_statistics(&self) -> Vec<&LogStatistics> {
        self.records.values().map(|record| &*record.statistics).collect()
    }

    pub(crate) fn list_usable_statistics(&self) -> Vec<&LogStatistics> {
        self.records.values().filter(|record| record.support.is_some()).map(|record| &*record.statistics).collect()
    }
}
