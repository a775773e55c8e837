//! What the supervisors of a plant's series keep across restarts. It is stored beside the policy file.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::Context;
use jiff::Timestamp;
use pessimist_files::{decode_versioned, read_versioned, write_versioned};
use pessimist_task::{Row, SensorHistory};
use serde::{Deserialize, Serialize};

use crate::policy::PolicyOrigin;
use crate::repetitions::Repetition;
use crate::settings::{HOURS_PER_DAY, Settings};
use crate::step::CurrentStep;
use crate::supervisor::Supervisor;

const FORMAT_VERSION: u32 = 1;
/// Beyond this, the supervisor that has been idle longest is forgotten, so that episodes do not accumulate.
const MAX_SERIES_COUNT: usize = 1024;
/// A repetition of an older step than these is observed again.
const MAX_FINGERPRINT_COUNT: usize = 288;
/// Rows that are declined for this long are reported as a problem of the site.
const PROBLEM_HOURS: f64 = 12.0;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SupervisorState {
    pub(crate) task_hash: String,
    equipment_changed: Option<Timestamp>,
    pub(crate) policy_origin: PolicyOrigin,
    pub(crate) sensor_history: SensorHistory,
    pub(crate) series: BTreeMap<String, SeriesState>,
    /// For each series, the times in which an advised offset may have affected the plant, in ascending order.
    pub(crate) advised_periods: BTreeMap<String, Vec<Range<i64>>>,
    /// For each series, the start of a period that only the latest advice supports. A warm-up or a failed write to the
    /// plant can still remove it.
    #[serde(default)]
    provisional_starts: BTreeMap<String, i64>,
    /// For each series, the starts of the periods that an unfinished warm-up has added.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    warm_up_starts: BTreeMap<String, BTreeSet<i64>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SeriesState {
    pub supervisor: Supervisor,
    #[serde(default)]
    pub step: CurrentStep,
    /// The time of the latest row, and of the latest that directly followed another. One wrong timestamp does not
    /// move the second.
    latest_microseconds: i64,
    confirmed_microseconds: Option<i64>,
    /// The duration of the consecutive rows that were not later than that.
    late_hours: f64,
    /// The time of the latest [`RowOrder::New`] row, which a corrected clock can put before both of those times.
    #[serde(default)]
    new_step_microseconds: Option<i64>,
    /// Hashes of the time and the observation of the latest new steps. They tell a repetition from a corrected clock.
    #[serde(default)]
    fingerprints: VecDeque<u32>,
    /// For how long the rows of the running plant have been declined, and the sensor that the latest reason names.
    declined_hours: f64,
    declined_sensor: Option<String>,
    /// The latest row's block, whether it got advice, and the step in which its fallback ends.
    #[serde(skip)]
    phase: (i64, bool, Option<i64>),
    /// Whether this process has had a row of the series since it read this state from the file.
    #[serde(skip)]
    is_observed: bool,
    /// The number of [`RowOrder::New`] rows since then.
    #[serde(skip)]
    new_step_count: i64,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum RowOrder {
    New,
    /// A further row of the current step.
    SameStep,
    /// A restarted feed repeats rows, with their readings.
    Repeated,
    /// This process has had the same row before.
    Resent(Repetition),
    /// More than a block older than an earlier row.
    Stale,
}

fn compute_fingerprint(row: &Row) -> u32 {
    let mut hasher = DefaultHasher::new();
    row.timestamp.as_microsecond().hash(&mut hasher);
    row.observation.iter().for_each(|value| value.to_bits().hash(&mut hasher));
    hasher.finish() as u32
}

impl SeriesState {
    /// `is_current` is whether the timestamp of `row` is trusted, however old.
    pub fn advance_clock(&mut self, settings: &Settings, row: &Row, is_current: bool) -> RowOrder {
        let now = row.timestamp.as_microsecond();
        let fingerprint = compute_fingerprint(row);
        self.is_observed = true;
        let order = match self.step.includes_row(settings, now) {
            true => RowOrder::SameStep,
            false => match self.classify_step(settings, now, is_current) {
                // A repetition that precedes the reader's rows has unknown lags, and so another fingerprint.
                RowOrder::Repeated if row.problem.is_none() && !self.fingerprints.contains(&fingerprint) => {
                    RowOrder::New
                }
                order => order,
            },
        };
        if order == RowOrder::New {
            self.new_step_count += 1;
            self.fingerprints.push_front(fingerprint);
            self.fingerprints.truncate(MAX_FINGERPRINT_COUNT);
            if let Some(earlier) = self.new_step_microseconds.replace(now)
                && !settings.is_next_step(earlier, now)
            {
                self.supervisor.continue_fallback(earlier + settings.step_microseconds, now);
            }
        }
        if order != RowOrder::Stale {
            self.step.record_row(settings, now);
        }
        order
    }

    /// Like [`Self::advance_clock`], but a row that this process has had before moves neither the clock nor the step.
    pub fn classify_repetition(
        &mut self,
        settings: &Settings,
        row: &Row,
        is_current: bool,
        repetition: Repetition,
    ) -> RowOrder {
        self.is_observed = true;
        let is_stale = self.compute_age(row.timestamp.as_microsecond()) > settings.block_microseconds;
        if is_stale && !is_current { RowOrder::Stale } else { RowOrder::Resent(repetition) }
    }

    fn compute_age(&self, microseconds: i64) -> i64 {
        self.confirmed_microseconds.map_or(-1, |confirmed| confirmed - microseconds)
    }

    fn classify_step(&mut self, settings: &Settings, now: i64, is_current: bool) -> RowOrder {
        let age = self.compute_age(now);
        let is_stale = age > settings.block_microseconds;
        // A clock that stays behind for a day was wrong before.
        let is_reset = (is_stale && is_current) || self.late_hours > HOURS_PER_DAY;
        if age >= 0 && !is_reset {
            self.late_hours += settings.steps_per_hour.recip();
            return if is_stale { RowOrder::Stale } else { RowOrder::Repeated };
        }
        if is_current || is_reset || settings.is_next_step(self.latest_microseconds, now) {
            self.confirmed_microseconds = Some(now);
        }
        self.late_hours = 0.0;
        self.latest_microseconds = now;
        RowOrder::New
    }

    /// Keeps the fallbacks of both states. The rest is that of the one with a spent budget, or else of the newer one,
    /// unless only `stored` has given advice. `has_unshared_advice` is, for this state and for `stored`, whether it has
    /// advice that the other lacks, and so spending too.
    fn merge_from(
        &mut self,
        settings: &Settings,
        mut stored: Self,
        is_only_stored_advised: bool,
        has_unshared_advice: [bool; 2],
    ) {
        let get_priority = |series: &Self| (series.supervisor.get_pause_reason().is_some(), series.latest_microseconds);
        if !self.is_observed {
            *self = stored;
            return;
        }
        // As after a restart, only the steps that this process has seen count towards a stored fallback.
        if let Some((stored_time, own_time)) = stored.new_step_microseconds.zip(self.new_step_microseconds)
            && self.new_step_count > 0
        {
            let due_time = stored_time + self.new_step_count * settings.step_microseconds;
            if !settings.is_next_step(due_time - settings.step_microseconds, own_time) {
                stored.supervisor.continue_fallback(due_time, own_time);
            }
        }
        let prefers_stored = is_only_stored_advised || get_priority(&stored) > get_priority(self);
        if prefers_stored {
            std::mem::swap(self, &mut stored);
            // The steps that this process has seen were no step of the clock.
            (self.is_observed, self.new_step_microseconds) = (true, stored.new_step_microseconds);
            self.new_step_count = stored.new_step_count;
        }
        if has_unshared_advice[usize::from(!prefers_stored)] {
            self.supervisor.merge_spending(&stored.supervisor);
        }
        self.supervisor.merge_fallbacks(stored.supervisor);
    }

    /// Returns whether this state is from an earlier process, which observed a later row than `row`.
    pub fn is_stored_after(&self, row: &Row) -> bool {
        !self.is_observed && self.confirmed_microseconds > Some(row.timestamp.as_microsecond())
    }

    pub fn reset_clock(&mut self) {
        (self.confirmed_microseconds, self.new_step_microseconds, self.step) = (None, None, CurrentStep::default());
    }

    /// Returns whether `row` begins a block, begins or extends a fallback, or changes who controls the plant.
    pub fn detect_event(&mut self, settings: &Settings, row: &Row, is_advised: bool) -> bool {
        let block_index = row.timestamp.as_microsecond().div_euclid(settings.block_microseconds);
        let fallback = self.supervisor.find_fallback(row);
        let end_index = fallback.map(|(period, _)| period.end.div_euclid(settings.step_microseconds));
        let phase = (block_index, is_advised, end_index);
        std::mem::replace(&mut self.phase, phase) != phase
    }

    /// `reason` is why a row of the running plant was declined, if it was.
    pub fn record_decline(&mut self, settings: &Settings, reason: Option<&str>) {
        self.declined_hours = reason.map_or(0.0, |_| self.declined_hours + settings.steps_per_hour.recip());
        let first_word = reason.and_then(|reason| reason.split(' ').next());
        self.declined_sensor = settings.column_names.iter().find(|name| Some(name.as_str()) == first_word).cloned();
    }
}

impl SupervisorState {
    pub(crate) fn new(task_hash: String, equipment_changed: Option<Timestamp>) -> Self {
        Self { task_hash, equipment_changed, ..Self::default() }
    }

    /// Takes over `stored`. Supervisors that ran under another task or other equipment start anew, but the
    /// log's rows remain advised.
    pub(crate) fn restore_from(&mut self, stored: Self) {
        self.advised_periods = stored.advised_periods;
        (self.policy_origin, self.series) = (stored.policy_origin, stored.series);
        if (stored.task_hash, stored.equipment_changed) != (self.task_hash.clone(), self.equipment_changed) {
            self.series.values_mut().for_each(|series| (series.supervisor, series.step) = Default::default());
        }
    }

    /// Adds the advised periods of `stored`, which another process wrote, and merges the states of each series.
    pub(crate) fn merge_from(&mut self, settings: &Settings, stored: Self) {
        let mut other = Self::new(self.task_hash.clone(), self.equipment_changed);
        other.restore_from(stored);
        // A process that has given no advice has spent no budget, however recent its rows are.
        let has_advice = |state: &Self| state.advised_periods.values().any(|periods| !periods.is_empty());
        let is_only_stored_advised = has_advice(&other) && !has_advice(self);
        if self.policy_origin == PolicyOrigin::default() {
            self.policy_origin = other.policy_origin;
        }
        let compare_advice =
            |name: &String| [self.has_advice_beyond(&other, name), other.has_advice_beyond(self, name)];
        let unshared_advice: Vec<_> = other.series.keys().map(compare_advice).collect();
        for (name, mut all_periods) in other.advised_periods {
            let periods = self.advised_periods.entry(name).or_default();
            all_periods.append(periods);
            all_periods.sort_by_key(|period| period.start);
            for period in all_periods {
                match periods.last_mut().filter(|last| last.end >= period.start) {
                    Some(last) => last.end = last.end.max(period.end),
                    None => periods.push(period),
                }
            }
        }
        for ((name, mut series), has_unshared_advice) in other.series.into_iter().zip(unshared_advice) {
            // The merged state has this process's policy origin, so no later process would notice the rollback.
            if self.policy_origin.rolls_back(other.policy_origin) {
                series.supervisor.reset_region();
            }
            self.get_series(&name).merge_from(settings, series, is_only_stored_advised, has_unshared_advice);
        }
    }

    /// Returns whether an advised period of `series` is within none of those of `other`.
    fn has_advice_beyond(&self, other: &Self, series: &str) -> bool {
        let other_periods = other.advised_periods.get(series).map_or(&[][..], Vec::as_slice);
        self.advised_periods.get(series).into_iter().flatten().any(|period| {
            let index = other_periods.partition_point(|other| other.start <= period.start);
            other_periods[..index].last().is_none_or(|other| other.end < period.end)
        })
    }

    /// A feed's only series that gains or loses its name is the same control loop, so its budgets stay spent and its
    /// fallbacks continue. It could also be one of several loops, so it does not get the trust region.
    pub(crate) fn inherit_supervisor(&mut self, name: &str) {
        if let Some((earlier_name, series)) = self.series.first_key_value().filter(|_| self.series.len() == 1)
            && earlier_name.is_empty() != name.is_empty()
        {
            let mut supervisor = series.supervisor.clone();
            supervisor.reset_region();
            self.get_series(name).supervisor = supervisor;
        }
    }

    pub(crate) fn get_series(&mut self, name: &str) -> &mut SeriesState {
        if !self.series.contains_key(name) {
            if self.series.len() >= MAX_SERIES_COUNT {
                let oldest = self.series.iter().min_by_key(|(_, series)| series.latest_microseconds);
                let oldest_name = oldest.expect("there are series").0.clone();
                self.series.remove(&oldest_name);
            }
            self.series.insert(name.into(), SeriesState::default());
        }
        self.series.get_mut(name).expect("the series was inserted")
    }

    pub(crate) fn record_advice(&mut self, settings: &Settings, series: &str, microseconds: i64) {
        let periods = self.advised_periods.entry(series.into()).or_default();
        let end = microseconds + settings.block_microseconds / 2;
        let index = periods.partition_point(|period| period.start <= microseconds);
        match periods[..index].last_mut().filter(|period| period.end >= microseconds) {
            Some(period) => {
                period.end = period.end.max(end);
                self.provisional_starts.remove(series);
            }
            None => {
                periods.insert(index, microseconds..end);
                self.provisional_starts.insert(series.into(), microseconds);
            }
        }
    }

    /// Returns whether advice may have affected the row of `series` at this Unix time.
    pub(crate) fn is_advised(&self, series: &str, microseconds: i64) -> bool {
        let Some(periods) = self.advised_periods.get(series) else { return false };
        let index = periods.partition_point(|period| period.start <= microseconds);
        periods[..index].last().is_some_and(|period| period.contains(&microseconds))
    }

    /// Marks the periods that `initial`, the state before an unfinished warm-up, lacks. `None` removes the marks.
    pub(crate) fn mark_warm_up_periods(&mut self, initial: Option<&Self>) {
        let Some(initial) = initial else { return self.warm_up_starts.clear() };
        for (series, periods) in &self.advised_periods {
            let starts = periods.iter().map(|period| period.start).filter(|&start| !initial.is_advised(series, start));
            self.warm_up_starts.entry(series.clone()).or_default().extend(starts);
        }
    }

    /// Returns whether the state beside `policy_path` has all advice that `copy`, an earlier file, has on record.
    pub fn continues_copy(policy_path: &Path, copy: &[u8]) -> bool {
        let Ok(earlier) = decode_versioned::<Self>(copy, 1..=FORMAT_VERSION) else { return true };
        let Ok(current) = Self::load_file(policy_path) else { return false };
        earlier.advised_periods.iter().all(|(series, periods)| {
            let is_provisional = |start| {
                earlier.provisional_starts.get(series) == Some(&start)
                    || earlier.warm_up_starts.get(series).is_some_and(|starts| starts.contains(&start))
            };
            periods.iter().all(|period| is_provisional(period.start) || current.is_advised(series, period.start))
        })
    }

    pub fn get_path(policy_path: &Path) -> PathBuf {
        policy_path.with_extension("supervisor.json")
    }

    /// Returns the initial state if no advice has been given with `policy_path`.
    pub fn load_file(policy_path: &Path) -> anyhow::Result<Self> {
        Ok(read_versioned(&Self::get_path(policy_path), 1..=FORMAT_VERSION)
            .context("the supervisor's state is unusable; restore it from a backup, or delete it to start anew")?
            .unwrap_or_default())
    }

    pub fn save_file(&self, policy_path: &Path) -> anyhow::Result<()> {
        Ok(write_versioned(&Self::get_path(policy_path), FORMAT_VERSION, self)?)
    }
}

/// Describes a lasting problem of the live advice with `policy_path`. The text has no reading, so it may be shared.
pub fn read_live_problem(policy_path: &Path) -> anyhow::Result<Option<String>> {
    let state = SupervisorState::load_file(policy_path)?;
    let series = state.series.values().find(|series| series.declined_hours >= PROBLEM_HOURS);
    Ok(series.map(|series| match &series.declined_sensor {
        Some(name) => format!("live advice is declined because of the readings of {name}"),
        None => "live advice is declined; its output at the plant gives the reason".into(),
    }))
}

/// Says why the supervisor of a series with `policy_path` has paused the policy, if one has.
pub fn read_pause_reason(policy_path: &Path) -> anyhow::Result<Option<String>> {
    let state = SupervisorState::load_file(policy_path)?;
    Ok(state.series.values().find_map(|series| series.supervisor.get_pause_reason()).map(String::from))
}
