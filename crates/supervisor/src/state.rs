//! The sum of a journal's records: the accounts of each series, and the times of its advice.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Context;
use pessimist_task::Log;
use serde::{Deserialize, Serialize};

use crate::accounts::{AccountParameters, Accounts, Event, LevelMeasurement};
use crate::ranges::RangeSet;
use crate::trial::RecordNames;
use crate::{TrialState, journal};

/// The most series with accounts. A further one replaces the longest idle one, so that episodes do not accumulate.
const MAX_SERIES_COUNT: usize = 1024;

/// What one row changed. A step has one record, and a further one for each later row that adds something.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub series: String,
    pub step: i64,
    pub events: Vec<Event>,
}

#[derive(Clone, Copy, Debug)]
pub struct LatestStep<'a> {
    pub series: &'a str,
    pub index: i64,
    /// The steps for which a row stands, which are several in a sparse feed.
    pub covered_step_count: usize,
    /// Whether a sudden loss keeps the policy from acting.
    pub has_loss_fallback: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SupervisorState {
    #[serde(rename = "terms")]
    pub(crate) parameters: AccountParameters,
    pub(crate) series: BTreeMap<String, Accounts>,
    /// The series of the latest step, among those that `parameters.loops` does not name.
    pub(crate) latest_series: Option<String>,
    /// For each series, the Unix microseconds in which the advice of completed steps may have affected the plant.
    pub(crate) advised_periods: BTreeMap<String, RangeSet>,
    /// The blocks of the latest schedule.
    pub(crate) trial: Option<TrialState>,
}

impl SupervisorState {
    pub(crate) fn apply_event(&mut self, series: &str, step_index: i64, event: &Event) {
        match event {
            Event::Parameters(parameters) => {
                self.series.values_mut().for_each(|accounts| accounts.apply_event(&self.parameters, step_index, event));
                // An opening state of release 0.4.0 lacks the flag.
                for (name, accounts) in &mut self.series {
                    accounts.needs_successor |= self.parameters.loops.contains(name);
                }
                let new_loops = parameters.loops.iter().filter(|name| !self.parameters.loops.contains(name));
                self.inherit_usage(&new_loops.filter(|_| !self.series.is_empty()).collect::<Vec<_>>());
                return self.parameters.clone_from(parameters);
            }
            Event::Blocks(blocks) => self.trial = self.complete_trial(Some((**blocks).clone())),
            Event::Step => self.prepare_step(series, step_index),
            _ => {}
        }
        if let Some(accounts) = self.series.get_mut(series) {
            accounts.apply_event(&self.parameters, step_index, event);
        }
    }

    /// Gives each of `names` that is not running the largest usage among the loops that it may be under a new name:
    /// the running series, and each idle one that no name has continued yet.
    fn inherit_usage(&mut self, names: &[impl AsRef<str>]) {
        let latest_index = self.series.values().filter_map(|other| other.step_index).max();
        let is_running =
            |other: &Accounts| other.step_index.map(|index| index + other.count_covered_steps() as i64) >= latest_index;
        let names = names.iter().map(AsRef::as_ref).filter(|&name| !self.series.get(name).is_some_and(is_running));
        let (names, mut usage): (Vec<_>, _) = (names.collect(), Accounts::default());
        for other in self.series.values_mut().filter(|_| !names.is_empty()) {
            if std::mem::take(&mut other.needs_successor) || is_running(other) {
                usage.merge_usage(other);
            }
        }
        names.into_iter().for_each(|name| self.series.entry(name.into()).or_default().merge_usage(&usage));
    }

    /// Returns the series whose accounts a step of `series` continues. A name that is new or has had a gap may be that
    /// of the same loop, unless it is declared as a separate one.
    pub(crate) fn find_predecessor(&self, series: &str, step_index: i64) -> Option<&String> {
        let is_continuous = self.series.get(series).is_some_and(|accounts| accounts.step_index == Some(step_index - 1));
        let is_declared = self.parameters.loops.iter().any(|name| name == series);
        self.latest_series.as_ref().filter(|&latest| latest != series && !is_continuous && !is_declared)
    }

    fn prepare_step(&mut self, series: &str, step_index: i64) {
        let predecessor_name = self.find_predecessor(series, step_index).cloned();
        let has_samples = self.series.get(series).is_some_and(|accounts| accounts.loss.has_samples());
        let predecessor = predecessor_name.and_then(|name| self.series.get_mut(&name)).map(|accounts| {
            let copy = accounts.clone();
            // The samples move on with the loop, unless both series run.
            if !has_samples && accounts.step_index < Some(step_index) {
                accounts.loss.discard_samples();
            }
            copy
        });
        self.complete_advice(series);
        let is_declared = self.parameters.loops.iter().any(|name| name == series);
        if !self.series.contains_key(series) && self.series.len() >= MAX_SERIES_COUNT {
            let oldest = self.series.iter().min_by_key(|(_, accounts)| accounts.step_index);
            let oldest_name = oldest.expect("there are series").0.clone();
            self.complete_advice(&oldest_name);
            self.series.remove(&oldest_name);
        }
        if !is_declared && (predecessor.is_some() || !self.series.contains_key(series)) {
            self.inherit_usage(&[series]);
        }
        let accounts = self.series.entry(series.into()).or_default();
        accounts.needs_successor = true;
        if let Some(predecessor) = predecessor {
            accounts.continue_series(&predecessor);
        }
        if self.latest_series.as_deref() != Some(series) && !is_declared {
            self.latest_series = Some(series.into());
        }
    }

    /// Returns the period that the advice of the current step affects. A revocation can still remove it.
    fn get_current_period(&self, series: &str) -> Option<std::ops::Range<i64>> {
        let start = self.series.get(series)?.advice.as_ref()?.microseconds;
        Some(start..start + self.parameters.settling_step_count as i64 * self.parameters.step_microseconds)
    }

    fn complete_advice(&mut self, series: &str) {
        if let Some(period) = self.get_current_period(series) {
            self.advised_periods.entry(series.into()).or_default().insert_range(period);
        }
    }

    /// Returns whether advice may have affected the row of `series` at this Unix time.
    pub fn is_advised(&self, series: &str, microseconds: i64) -> bool {
        self.advised_periods.get(series).is_some_and(|periods| periods.contains_value(microseconds))
            || self.get_current_period(series).is_some_and(|period| period.contains(&microseconds))
    }

    pub(crate) fn match_names(&self, log: &Log) -> RecordNames {
        let names = self.series.keys().chain(self.advised_periods.keys());
        let spans = names.filter_map(|name| {
            let completed = self.advised_periods.get(name).and_then(RangeSet::get_span);
            Some((name, completed.or_else(|| self.get_current_period(name))?))
        });
        // An advised row must not pass for the own controller's, so a possible rename counts.
        RecordNames::from_spans(log, &spans.collect(), |_| true)
    }

    /// Returns the Unix microseconds of the latest step of any series.
    pub(crate) fn get_latest_step_time(&self) -> Option<i64> {
        let latest_index = self.series.values().filter_map(|accounts| accounts.step_index).max()?;
        Some(latest_index * self.parameters.step_microseconds)
    }

    pub(crate) fn list_level_measurements(&self) -> BTreeMap<String, LevelMeasurement> {
        let measure_level = |(name, accounts): (&String, &Accounts)| {
            Some((name.clone(), accounts.loss.get_level_measurement(&self.parameters)?))
        };
        self.series.iter().filter_map(measure_level).collect()
    }

    /// Returns `trial` with the blocks of its schedule that only the journal has.
    pub(crate) fn complete_trial(&self, trial: Option<TrialState>) -> Option<TrialState> {
        match (trial, self.trial.clone()) {
            (Some(mut trial), Some(copy)) if trial.schedule == copy.schedule => {
                trial.merge_from(copy);
                Some(trial)
            }
            (trial, copy) => trial.or(copy),
        }
    }

    /// Says why a series has paused the policy. A series that has been continued under another name no longer counts.
    pub fn get_pause_reason(&self) -> Option<&'static str> {
        let latest_index = self.latest_series.as_ref().and_then(|name| self.series.get(name)?.step_index);
        let is_active = |(name, accounts): &(&String, &Accounts)| {
            self.parameters.loops.contains(name) || accounts.step_index.map(|index| index + 1) >= latest_index
        };
        self.series.iter().filter(is_active).find_map(|(_, accounts)| accounts.get_pause_reason(&self.parameters))
    }

    pub fn get_latest_step(&self) -> Option<LatestStep<'_>> {
        let (series, accounts) = self.series.get_key_value(self.latest_series.as_ref()?)?;
        Some(LatestStep {
            series,
            index: accounts.step_index?,
            covered_step_count: accounts.count_covered_steps(),
            has_loss_fallback: accounts.has_loss_fallback(),
        })
    }

    /// Adds what only `other`, an earlier reading of the journal's path, has recorded.
    pub(crate) fn merge_from(&mut self, mut other: Self) {
        if self.series.is_empty() && !other.series.is_empty() {
            (self.parameters, self.latest_series) = (other.parameters.clone(), other.latest_series.take());
        }
        self.trial = other.complete_trial(self.trial.take());
        for (name, periods) in &other.advised_periods {
            self.advised_periods.entry(name.clone()).or_default().insert_set(periods);
        }
        for (name, accounts) in other.series {
            match self.series.get_mut(&name) {
                Some(own) => own.merge_from(accounts),
                None => drop(self.series.insert(name, accounts)),
            }
        }
    }

    /// Returns whether the journal beside `policy_path` has all advice that `copy`, an earlier file, has on record.
    pub fn continues_copy(policy_path: &Path, copy: &[u8]) -> bool {
        let Ok(earlier) = journal::decode_journal(copy) else { return true };
        let Ok(current) = Self::load_file(policy_path) else { return false };
        let mut periods = earlier.state.advised_periods.iter();
        periods
            .all(|(series, periods)| current.advised_periods.get(series).is_some_and(|own| own.contains_set(periods)))
    }

    /// Returns the path that stands for the policy's in the names of shadow mode's files.
    pub(crate) fn get_shadow_path(policy_path: &Path) -> PathBuf {
        policy_path.with_extension("shadow.onnx")
    }

    pub fn get_path(policy_path: &Path) -> PathBuf {
        policy_path.with_extension("supervisor.json")
    }

    /// Returns the initial state if no advice has been given with `policy_path`.
    pub fn load_file(policy_path: &Path) -> anyhow::Result<Self> {
        Ok(journal::read_journal(&Self::get_path(policy_path))?.map(|journal| journal.state).unwrap_or_default())
    }

    /// Replaces the journal with one that opens with this state.
    pub fn save_file(&self, policy_path: &Path) -> anyhow::Result<()> {
        journal::write_opening(&Self::get_path(policy_path), self).context("cannot store the supervisor's journal")
    }
}

/// Says why the supervisor of a series with `policy_path` has paused the policy, if one has.
pub fn read_pause_reason(policy_path: &Path) -> anyhow::Result<Option<String>> {
    Ok(SupervisorState::load_file(policy_path)?.get_pause_reason().map(String::from))
}
