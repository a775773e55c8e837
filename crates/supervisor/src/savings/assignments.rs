//! Which of a log's blocks belonged to a trial, and to whom.
//!
//! The trial's state records that. Where it does not, as after the plant's PC was replaced, the dither in the log shows
//! that a trial ran, and the schedule gives the blocks that are always the baseline's.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use jiff::Timestamp;
use pessimist_site_policy::SitePolicy;
use pessimist_task::{Log, Role, Task, Variable};

use crate::trial::{DitherCorrelation, GROUP_BLOCK_COUNT};
use crate::{Schedule, SupervisorState, TrialConfig, TrialState};

/// What identifies a plant's trial.
#[derive(Clone, Copy)]
pub struct TrialSource<'a> {
    pub config: Option<&'a TrialConfig>,
    /// The state is beside this file. Either may be absent.
    pub policy_path: &'a Path,
    /// Used if both are absent.
    pub site_id: Option<&'a str>,
    /// If given, unrecorded blocks count from this time, whether or not the log shows a dither.
    pub start: Option<Timestamp>,
}

#[derive(Clone, Copy)]
pub(super) struct Assignment {
    pub is_policy: bool,
    pub baseline_probability: f64,
    pub is_reconstructed: bool,
}

pub struct TrialAssignments {
    pub(super) schedule: Schedule,
    pub(super) step_microseconds: i64,
    /// For each observation.
    pub(super) is_disturbance: Vec<bool>,
    /// The index and the name of each observation that the policy is not meant to change.
    pub(super) delivery_observations: Vec<(usize, String)>,
    /// The indices of the blocks in the state, whether or not the log has their rows.
    pub(super) recorded_blocks: Vec<i64>,
    pub(super) fallback_count: Option<usize>,
    /// The largest fraction of the cost that the supervisor has found advice to add over days.
    pub(super) lasting_cost: Option<f64>,
    /// The assignment of each block, by the indices of the log's series and of the block.
    pub(super) blocks: BTreeMap<(usize, i64), Assignment>,
    /// The blocks of the plant's earlier schedules. No two schedules' blocks overlap.
    pub(super) earlier: Vec<Self>,
}

impl TrialAssignments {
    /// Returns `None` if there is no state, and `log` shows no trial either.
    pub fn load_files(source: TrialSource, task: &Task, log: &Log) -> anyhow::Result<Option<Self>> {
        let supervisor_state = SupervisorState::load_file(source.policy_path)?;
        let state = supervisor_state.complete_trial(TrialState::load_file(source.policy_path)?);
        let mut states = Vec::from_iter(state.clone());
        // Another site's record is archived too, if it was copied beside the policy.
        let is_own =
            |other: &TrialState| state.as_ref().is_some_and(|state| state.schedule.site_id == other.schedule.site_id);
        for archived in TrialState::load_archived_files(source.policy_path)?.into_iter().filter(is_own) {
            match states.iter_mut().find(|other| other.schedule == archived.schedule) {
                Some(other) => other.merge_from(archived),
                None => states.push(archived),
            }
        }
        let load_schedule = |source, state| Self::from_schedule(source, task, log, state, &supervisor_state);
        let Some(mut current) = load_schedule(source, states.first()) else { return Ok(None) };
        let earlier_source = TrialSource { config: None, ..source };
        let mut earlier: Vec<_> =
            states.iter().skip(1).flat_map(|state| load_schedule(earlier_source, Some(state))).collect();
        // The schedule changed within a block of each, so neither describes all of its rows.
        let spans: Vec<_> = [&current].into_iter().chain(&earlier).map(Self::list_recorded_spans).collect();
        for (index, assignments) in [&mut current].into_iter().chain(&mut earlier).enumerate() {
            let others = spans.iter().enumerate().filter(|&(other, _)| other != index);
            others.flat_map(|(_, spans)| spans).for_each(|span| assignments.remove_blocks(span));
        }
        let lasting_costs = supervisor_state.series.values().filter_map(|accounts| accounts.loss.get_lasting_cost());
        Ok(Some(Self { earlier, lasting_cost: lasting_costs.reduce(f64::max), ..current }))
    }

    /// Returns the Unix microseconds of each recorded block.
    pub(super) fn list_recorded_spans(&self) -> Vec<Range<i64>> {
        let duration = self.schedule.block_microseconds;
        self.recorded_blocks.iter().map(|index| index * duration..(index + 1) * duration).collect()
    }

    fn remove_blocks(&mut self, span: &Range<i64>) {
        let indexes = self.schedule.find_block_index(span.start)..=self.schedule.find_block_index(span.end - 1);
        self.blocks.retain(|(_, index), _| !indexes.contains(index));
    }

    fn from_schedule(
        source: TrialSource,
        task: &Task,
        log: &Log,
        state: Option<&TrialState>,
        supervisor_state: &SupervisorState,
    ) -> Option<Self> {
        // `log` has the step of `task`, which may have changed since the trial.
        let step_microseconds = (1e6 * task.step_seconds).round() as i64;
        let mut assignments = match (state, source.config) {
            (Some(state), _) => Self::from_state(state, log, step_microseconds),
            (None, None) => return None,
            (None, Some(config)) => {
                let policy =
                    std::fs::read(source.policy_path).ok().and_then(|bytes| SitePolicy::from_onnx(&bytes).ok());
                let policy = policy.filter(|policy| policy.get_observation_count() == log.observation_count);
                let site_id = policy.as_ref().and_then(|policy| policy.metadata.get("site_id"));
                let site_id = site_id.map(String::as_str).or(source.site_id)?;
                let list_roles = |policy: &SitePolicy| {
                    (0..log.observation_count).map(|index| policy.is_disturbance(index)).collect()
                };
                Self {
                    schedule: Schedule::new(config, site_id, task.step_seconds),
                    step_microseconds,
                    is_disturbance: policy.as_ref().map(list_roles).unwrap_or_default(),
                    delivery_observations: Vec::new(),
                    recorded_blocks: Vec::new(),
                    fallback_count: None,
                    lasting_cost: None,
                    blocks: BTreeMap::new(),
                    earlier: Vec::new(),
                }
            }
        };
        if state.is_some() || assignments.is_disturbance.len() != log.observation_count {
            // The task may have reordered or replaced its observations since the state was stored.
            let is_disturbance = |variable: &Variable| {
                let stored =
                    state.iter().flat_map(|state| &state.observations).find(|other| other.name == variable.name);
                stored.map_or(variable.role == Some(Role::Disturbance), |stored| stored.is_disturbance)
            };
            assignments.is_disturbance = task.observations.iter().map(is_disturbance).collect();
        }
        // A task that names its controlled observations may leave a load without a role, since supply changes it a little.
        let has_roles = task.observations.iter().any(|variable| variable.role == Some(Role::Controlled));
        for (index, variable) in task.observations.iter().enumerate() {
            if variable.role != Some(Role::Controlled) && (has_roles || assignments.is_disturbance[index]) {
                assignments.delivery_observations.push((index, variable.name.clone()));
            }
        }
        if let Some(config) = source.config {
            let dither = DitherCorrelation::from_log(config, &assignments.schedule, task, log);
            assignments.reconstruct_blocks(log, &dither, source.start);
            if assignments.blocks.values().any(|assignment| assignment.is_reconstructed) {
                assignments.reassign_advised_blocks(log, supervisor_state);
            }
        }
        (state.is_some() || !assignments.blocks.is_empty()).then_some(assignments)
    }

    /// Returns whether the log lacks the rows of most blocks that the state records.
    pub fn is_log_partial(&self) -> bool {
        2 * self.blocks.len() < self.recorded_blocks.len()
    }

    pub(super) fn from_state(state: &TrialState, log: &Log, step_microseconds: i64) -> Self {
        let schedule = &state.schedule;
        let end_times = state.list_block_end_times().into_iter();
        let mut assignments = Self {
            schedule: schedule.clone(),
            step_microseconds,
            is_disturbance: state.observations.iter().map(|observation| observation.is_disturbance).collect(),
            delivery_observations: Vec::new(),
            fallback_count: Some(state.count_fallbacks()),
            lasting_cost: None,
            recorded_blocks: end_times.map(|time| schedule.find_block_index(time - 1)).collect(),
            blocks: BTreeMap::new(),
            earlier: Vec::new(),
        };
        let names = state.match_names(log);
        assignments.assign_blocks(log, |series, time| {
            let (is_policy, baseline_probability) = state.find_log_assignment(&names, series, time)?;
            Some(Assignment { is_policy, baseline_probability, is_reconstructed: false })
        });
        assignments
    }

    /// Looks for a trial in each span without a recorded block.
    fn reconstruct_blocks(&mut self, log: &Log, dither: &DitherCorrelation, known_start: Option<Timestamp>) {
        let schedule = self.schedule.clone();
        let duration = schedule.block_microseconds;
        let starts = [i64::MIN].into_iter().chain(self.recorded_blocks.iter().map(|index| (index + 1) * duration));
        let ends = self.recorded_blocks.iter().map(|index| index * duration).chain([i64::MAX]);
        let gaps = starts.zip(ends).filter(|(start, end)| start < end);
        let find_trial = |(gap_start, end): (i64, i64)| {
            let dither_start = dither.find_start(gap_start..end);
            let start = known_start.map(|start| start.as_microsecond().max(gap_start)).or(dither_start)?;
            let thinning_start = dither_start.map_or(Some(start), |start| dither.find_thinning_start(start..end));
            // The dither may have been small in the first such block.
            Some((start..end, thinning_start.map_or(end, |time| time - 2 * GROUP_BLOCK_COUNT * duration)))
        };
        let trials: Vec<_> = gaps.filter_map(find_trial).collect();
        // The policy's share may have been lower. A baseline block that counts as the policy's adds 0 to the total.
        self.assign_blocks(log, |series, time| {
            let last_time = time + duration - 1;
            let (_, thinning_start) = trials.iter().find(|(span, _)| span.contains(&last_time))?;
            let policy_block_count = GROUP_BLOCK_COUNT - i64::from(last_time < *thinning_start);
            let (is_policy, baseline_probability) =
                schedule.assign_block(series, schedule.find_block_index(time), policy_block_count);
            Some(Assignment { is_policy, baseline_probability, is_reconstructed: true })
        });
    }

    /// Gives the policy each reconstructed block in which advice is on record, as during a pause of the trial.
    ///
    /// If that concerns most baseline blocks, the reconstruction is discarded: the trial had another `block_hours`, on
    /// which the dither does not depend.
    fn reassign_advised_blocks(&mut self, log: &Log, supervisor_state: &SupervisorState) {
        let duration = self.schedule.block_microseconds;
        let (names, mut baseline_count, mut advised_count) = (supervisor_state.match_names(log), 0, 0);
        for (&(series_index, index), assignment) in &mut self.blocks {
            if assignment.is_reconstructed && !assignment.is_policy {
                // The previous block's advice is on record for half a block longer.
                let mut times =
                    (index * duration + duration / 2..(index + 1) * duration).step_by(self.step_microseconds as usize);
                assignment.is_policy = times.any(|time| {
                    names
                        .list_names(&log.series_names[series_index])
                        .any(|name| supervisor_state.is_advised(name, time))
                });
                baseline_count += 1;
                advised_count += usize::from(assignment.is_policy);
            }
        }
        if 2 * advised_count > baseline_count {
            self.blocks.retain(|_, assignment| !assignment.is_reconstructed);
        }
    }

    /// `find_assignment` takes the series and the start of each block that `log` touches.
    fn assign_blocks(&mut self, log: &Log, find_assignment: impl Fn(&str, i64) -> Option<Assignment>) {
        for segment in &log.segments {
            let [first, last] =
                [segment.start_row, segment.end_row - 1].map(|row| self.schedule.find_block_index(log.timestamps[row]));
            // The block before the first one carries heat into it.
            for index in first - 1..=last {
                let series = &log.series_names[segment.series_index];
                let assignment = find_assignment(series, index * self.schedule.block_microseconds);
                self.blocks.extend(assignment.map(|assignment| ((segment.series_index, index), assignment)));
            }
        }
    }

    /// Returns `None` outside the trial.
    pub(super) fn find_assignment(&self, series_index: usize, microseconds: i64) -> Option<Assignment> {
        self.blocks.get(&(series_index, self.schedule.find_block_index(microseconds))).copied()
    }

    /// Returns the number of the policy's steps for which this step stands as baseline, so that rates under both
    /// controllers refer to the same seasons. It is 0 unless the step is in a settled part of a baseline block.
    pub(super) fn get_baseline_weight(&self, series_index: usize, microseconds: i64) -> f64 {
        let assignment = self.find_assignment(series_index, microseconds);
        assignment.filter(|_| self.is_settled(series_index, microseconds)).map_or(0.0, |assignment| {
            let block_start = microseconds - microseconds.rem_euclid(self.schedule.block_microseconds);
            let settled_share = if self.is_settled(series_index, block_start) { 1.0 } else { 0.5 };
            (assignment.baseline_probability.recip() - 1.0) / settled_share
        })
    }

    /// Returns whether the plant's own controller acts, and has done so for half a block.
    pub(super) fn is_settled(&self, series_index: usize, microseconds: i64) -> bool {
        [microseconds, microseconds - self.schedule.block_microseconds / 2]
            .into_iter()
            .all(|time| self.find_assignment(series_index, time).is_none_or(|assignment| !assignment.is_policy))
    }
}
