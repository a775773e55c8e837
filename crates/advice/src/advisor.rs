//! The decision for each row, with no I/O: the policy proposes, the trial randomizes, and the supervisor bounds.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::ensure;
use jiff::Timestamp;
use pessimist_task::{Row, RowReader, SensorHistory, Task};

use crate::decision::Fallback;
use crate::policy::Proposal;
use crate::repetitions::{ReceivedRows, Repetition};
use crate::rewind::RewindTracker;
use crate::setpoints::Setpoints;
use crate::settings::Settings;
use crate::state::{RowOrder, SeriesState};
use crate::step::CurrentStep;
use crate::supervisor::Request;
use crate::warm_up::FeedSpeed;
use crate::{AdvicePolicy, Decision, Schedule, Status, SupervisorState, TrialConfig, TrialState};

const NO_POLICY_REASON: &str = "no policy is released";

#[derive(Clone)]
pub struct Advisor {
    setpoints: Setpoints,
    step_seconds: f64,
    trial: Option<TrialConfig>,
    /// The amplitudes of `trial`. Those in `settings` are 0 where the policy allows no exploration.
    amplitudes: Vec<f64>,
    settings: Settings,
    /// Whether every block is the policy's, with no dither.
    is_evaluation_mode: bool,
    policy: Result<Arc<AdvicePolicy>, Fallback>,
    trial_state: Option<TrialState>,
    /// Whether `trial_state` has the schedule of the config and the latest policy. Otherwise it only mirrors its file.
    is_trial_accepted: bool,
    /// True from a block whose advice never reached the plant until the next advice. The trial records no block
    /// meanwhile, since the own controller's blocks alone would bias the saving.
    is_trial_suspended: bool,
    state: SupervisorState,
    /// The stored state of each series whose history is being read. `state` has a temporary copy meanwhile.
    histories: BTreeMap<String, (SeriesState, FeedSpeed)>,
    /// By series. They are apart from `state`, whose series a stored state can replace.
    received_rows: BTreeMap<String, ReceivedRows>,
    /// By series. Its copies of their states are discarded when anything but a row changes those.
    rewinds: BTreeMap<String, RewindTracker>,
    /// Counts the changes of control and the trial's blocks, after each of which the states must be stored.
    event_count: usize,
    step_count: usize,
}

impl Advisor {
    /// Returns an advisor with no policy, for the plant that `reader` describes.
    pub fn new(task: &Task, reader: &RowReader, trial: Option<&TrialConfig>) -> anyhow::Result<Self> {
        let settings = Settings::new(task, reader, trial.unwrap_or(&TrialConfig::default()))?;
        Ok(Self {
            setpoints: Setpoints::new(task, reader),
            step_seconds: task.step_seconds,
            trial: trial.cloned(),
            amplitudes: settings.amplitudes.clone(),
            settings,
            is_evaluation_mode: false,
            policy: Err(Fallback::Baseline(NO_POLICY_REASON.into())),
            trial_state: None,
            is_trial_accepted: false,
            is_trial_suspended: false,
            state: SupervisorState::new(task.compute_hash(), reader.get_equipment_change_time()),
            histories: BTreeMap::new(),
            received_rows: BTreeMap::new(),
            rewinds: BTreeMap::new(),
            event_count: 0,
            step_count: 0,
        })
    }

    /// Continues from stored states. Call it before [`Self::set_policy`].
    pub fn restore_states(&mut self, state: SupervisorState, trial_state: Option<TrialState>) {
        self.state.restore_from(state);
        self.trial_state = trial_state;
    }

    /// Adds the states that another process has stored for the same plant. Unless `keeps_trial`, a `trial_state` of
    /// `None` removes the trial.
    pub(crate) fn merge_states(&mut self, state: SupervisorState, trial_state: Option<TrialState>, keeps_trial: bool) {
        self.rewinds.clear();
        self.swap_history_states();
        self.state.merge_from(&self.settings, state);
        self.swap_history_states();
        match (&mut self.trial_state, trial_state) {
            (Some(own), Some(stored)) if own.schedule == stored.schedule => own.merge_from(stored),
            (_, None) if keeps_trial => {}
            (own, stored) => *own = stored,
        }
    }

    pub(crate) fn get_accepted_schedule(&self) -> Option<&Schedule> {
        self.trial_state.as_ref().filter(|_| self.is_trial_accepted).map(|state| &state.schedule)
    }

    pub(crate) fn has_trial(&self) -> bool {
        self.trial.is_some()
    }

    /// A restarted feed may begin with rows that the stored state has accounted for. They would count twice, and the
    /// policy's setpoints in them as the own controller's. So the stored state returns once the feed reaches its time,
    /// or runs in real time, as after a corrected clock. Call it before `row`, which arrived at `now`, is observed.
    pub(crate) fn track_history(&mut self, row: &Row, now: Timestamp) {
        if let Some(series) = self.state.series.get(&row.series).filter(|series| series.is_stored_after(row)) {
            self.histories.insert(row.series.clone(), (series.clone(), FeedSpeed::default()));
        }
        if let Some((stored, speed)) = self.histories.get_mut(&row.series)
            && (!stored.is_stored_after(row)
                || speed.detect_live_feed(now, row.timestamp, self.step_seconds) == Some(true))
        {
            let series = self.state.get_series(&row.series);
            std::mem::swap(series, stored);
            series.supervisor.merge_fallbacks(std::mem::take(&mut stored.supervisor));
            self.histories.remove(&row.series);
            self.rewinds.remove(&row.series);
        }
    }

    pub(crate) fn is_reading_history(&self) -> bool {
        !self.histories.is_empty()
    }

    /// Exchanges the temporary states with the stored ones.
    pub(crate) fn swap_history_states(&mut self) {
        for (name, (stored, _)) in &mut self.histories {
            std::mem::swap(self.state.get_series(name), stored);
        }
    }

    /// Forgets the blocks and the advice since `earlier`, a copy of this advisor, except for the row of each series at
    /// `kept_microseconds`. Violations since then still count.
    pub(crate) fn restore_records(&mut self, earlier: &Self, kept_microseconds: &BTreeMap<String, i64>) {
        let advised_rows: Vec<_> =
            kept_microseconds.iter().filter(|&(series, &time)| self.state.is_advised(series, time)).collect();
        self.state.advised_periods.clone_from(&earlier.state.advised_periods);
        advised_rows.into_iter().for_each(|(series, &time)| self.state.record_advice(&self.settings, series, time));
        if let Some(state) = &mut self.trial_state {
            state.restore_blocks(earlier.trial_state.as_ref(), kept_microseconds);
        }
        self.event_count += 1;
    }

    /// Marks the records that [`Self::restore_records`] would forget with `earlier`. `None` removes the marks.
    pub(crate) fn mark_warm_up_records(&mut self, earlier: Option<&Self>) {
        self.state.mark_warm_up_periods(earlier.map(|earlier| &earlier.state));
        if let Some(state) = &mut self.trial_state {
            match earlier {
                Some(earlier) => state.mark_warm_up_blocks(earlier.trial_state.as_ref()),
                None => state.clear_warm_up_marks(),
            }
        }
    }

    /// After an error, all rows are declined with its message.
    pub fn set_policy(&mut self, policy: anyhow::Result<AdvicePolicy>) {
        let policy = policy.and_then(|policy| self.start_trial(&policy).map(|()| Arc::new(policy)));
        if let Ok(policy) = &policy {
            let is_rollback = policy.origin.rolls_back(std::mem::replace(&mut self.state.policy_origin, policy.origin));
            self.settings.amplitudes = policy.restrict_amplitudes(&self.amplitudes);
            if is_rollback || policy.check_verdict(self.settings.has_exploration()).is_err() {
                self.reset_regions();
            }
        }
        self.policy = policy.map_err(|error| Fallback::Declined(format!("{error:#}")));
    }

    /// Applies the limits and the constraints' bounds of `reader` from the next row on.
    pub(crate) fn set_limits(&mut self, task: &Task, reader: &RowReader) {
        self.setpoints = Setpoints::new(task, reader);
        self.settings.constraint_bounds = reader.get_constraint_bounds().to_vec();
    }

    pub fn remove_policy(&mut self) {
        self.reset_regions();
        self.policy = Err(Fallback::Baseline(NO_POLICY_REASON.into()));
    }

    fn reset_regions(&mut self) {
        let stored_states = self.histories.values_mut().map(|(stored, _)| stored);
        self.state.series.values_mut().chain(stored_states).for_each(|series| series.supervisor.reset_region());
        self.rewinds.clear();
        self.event_count += 1;
    }

    fn start_trial(&mut self, policy: &AdvicePolicy) -> anyhow::Result<()> {
        let Some(config) = &self.trial else { return Ok(()) };
        let (site_id, observations) = policy.describe_site()?;
        let schedule = Schedule::new(config, site_id, self.step_seconds);
        let state = self.trial_state.get_or_insert_with(|| TrialState::new(schedule.clone()));
        self.is_trial_accepted = state.schedule == schedule;
        ensure!(
            self.is_trial_accepted,
            "the stored trial is for {}, not {schedule}; restore trial.block_hours and the site's policy, or move the \
             .trial.json file beside the policy away to start a new trial",
            state.schedule
        );
        state.task_hash = self.state.task_hash.clone();
        (state.observations, state.step_microseconds) = (observations, self.settings.step_microseconds);
        Ok(())
    }

    /// Returns why the policy that was last set cannot be used.
    pub fn get_policy_error(&self) -> Option<&str> {
        if let Err(Fallback::Declined(reason)) = &self.policy { Some(reason) } else { None }
    }

    pub fn get_trial_state(&self) -> Option<&TrialState> {
        self.trial_state.as_ref()
    }

    pub fn get_supervisor_state(&self) -> &SupervisorState {
        &self.state
    }

    pub(crate) fn set_sensor_history(&mut self, history: SensorHistory) {
        self.state.sensor_history = history;
    }

    pub(crate) fn count_events(&self) -> usize {
        self.event_count
    }

    pub(crate) fn has_ramp(&self) -> bool {
        self.setpoints.has_ramp()
    }

    pub(crate) fn count_steps(&self) -> usize {
        self.step_count
    }

    /// Returns a copy that acts as in the policy's blocks, without the dither, at any time, so that a simulator can
    /// score it.
    pub fn copy_for_evaluation(&self) -> Self {
        let (received_rows, rewinds) = Default::default();
        let mut copy = Self { is_evaluation_mode: true, received_rows, rewinds, ..self.clone() };
        copy.state.series.values_mut().for_each(|series| series.reset_clock());
        copy
    }

    /// Decides a row whose advice the plant is meant to follow.
    pub fn decide_row(&mut self, row: &Row) -> Decision {
        self.decide_timed_row(row, false)
    }

    /// `is_current` is whether the system clock confirms the timestamp of `row`.
    pub(crate) fn decide_timed_row(&mut self, row: &Row, is_current: bool) -> Decision {
        let order = self.advance_clock(row, is_current);
        let suspended_state = self.trial_state.as_ref().filter(|_| self.is_trial_suspended).cloned();
        let decision =
            self.supervise_row(row, order).unwrap_or_else(|fallback| self.setpoints.return_control(row, fallback));
        self.is_trial_suspended &= decision.reason.is_some();
        if self.is_trial_suspended {
            self.trial_state = suspended_state;
        }
        if order == RowOrder::Resent(Repetition::Superseded) {
            return decision;
        }
        let series = self.state.get_series(&row.series);
        let is_declined = decision.status == Status::Declined && (row.is_running || row.problem.is_some());
        if !matches!(order, RowOrder::SameStep | RowOrder::Resent(_)) || !is_declined {
            series.record_decline(&self.settings, decision.reason.as_deref().filter(|_| is_declined));
        }
        self.event_count += usize::from(series.detect_event(&self.settings, row, decision.reason.is_none()));
        decision
    }

    /// Updates the monitors with a row that gets no advice and is no part of a trial.
    pub(crate) fn observe_timed_row(&mut self, row: &Row, is_current: bool) {
        let order = self.advance_clock(row, is_current);
        // The error only says why the row would get no advice.
        self.observe_row(row, order).ok();
        self.event_count += usize::from(self.state.get_series(&row.series).detect_event(&self.settings, row, false));
    }

    /// Continues from `earlier`, the copy of this advisor from before it decided `row`, as if `row` was only observed.
    /// With `suspends_trial`, a block that the decision began suspends the trial.
    pub(crate) fn revoke_decision(&mut self, earlier: Self, row: &Row, is_current: bool, suspends_trial: bool) {
        let list_blocks = |advisor: &Self| advisor.trial_state.as_ref().map(TrialState::list_block_end_times);
        let is_trial_suspended =
            earlier.is_trial_suspended || suspends_trial && list_blocks(self) != list_blocks(&earlier);
        *self = Self { is_trial_suspended, event_count: self.event_count + 1, ..earlier };
        self.observe_timed_row(row, is_current);
    }

    pub(crate) fn find_repetition(&self, row: &Row) -> Option<Repetition> {
        self.received_rows.get(&row.series)?.find_repetition(row)
    }

    fn advance_clock(&mut self, row: &Row, is_current: bool) -> RowOrder {
        let is_trusted = is_current || self.trial.is_none();
        self.state.inherit_supervisor(&row.series);
        let repetition = self.find_repetition(row);
        if let Some(received_rows) = self.received_rows.get(&row.series) {
            let (tracker, series) =
                (self.rewinds.entry(row.series.clone()).or_default(), self.state.get_series(&row.series));
            let is_restored = tracker.observe_row(&self.settings, series, received_rows, row, repetition.is_some());
            self.event_count += usize::from(is_restored);
        }
        if let Some(repetition) = repetition {
            return self.state.get_series(&row.series).classify_repetition(&self.settings, row, is_trusted, repetition);
        }
        let order = self.state.get_series(&row.series).advance_clock(&self.settings, row, is_trusted);
        // A stale row is not observed, so its repetition must be classified again.
        if order != RowOrder::Stale {
            self.received_rows.entry(row.series.clone()).or_default().record_row(row);
        }
        if self.received_rows.len() > self.state.series.len() {
            self.received_rows.retain(|name, _| self.state.series.contains_key(name));
            self.rewinds.retain(|name, _| self.state.series.contains_key(name));
        }
        self.step_count += usize::from(order == RowOrder::New);
        order
    }

    /// Updates the monitors, and returns the policy with its proposal for `row`.
    fn observe_row(&mut self, row: &Row, order: RowOrder) -> Result<(Arc<AdvicePolicy>, Proposal), Fallback> {
        let (settings, supervisor) = (&self.settings, &mut self.state.get_series(&row.series).supervisor);
        if order == RowOrder::Stale {
            return Err(Fallback::Declined("the timestamp is more than a block before an earlier row's".into()));
        }
        row.earlier_violation.iter().for_each(|sample| supervisor.check_constraints(settings, sample));
        if order != RowOrder::Resent(Repetition::Superseded) {
            supervisor.check_constraints(settings, row);
        }
        let policy = self.policy.clone()?;
        let explored_ranges = if settings.has_exploration() { supervisor.get_explored_ranges() } else { &[] };
        let proposal = policy.propose_action(&row.observation, explored_ranges);
        let calibration = policy
            .get_calibration()
            .or_else(|refusal| check_row(row).and(proposal.check_support()).and(Err(refusal)))?;
        if let Some(sample) = row.earlier_violation.as_ref().filter(|_| order != RowOrder::Repeated) {
            supervisor.defer_violation(settings, sample);
        }
        match order {
            RowOrder::New => supervisor.observe_row(settings, calibration, row, &proposal.baseline),
            RowOrder::SameStep => supervisor.defer_violation(settings, row),
            RowOrder::Repeated | RowOrder::Resent(_) | RowOrder::Stale => {}
        }
        Ok((policy, proposal))
    }

    fn supervise_row(&mut self, row: &Row, order: RowOrder) -> Result<Decision, Fallback> {
        let earlier_fallback_count = self.state.get_series(&row.series).supervisor.fallback_count;
        let (policy, mut proposal) = self.observe_row(row, order)?;
        let (settings, microseconds) = (&self.settings, row.timestamp.as_microsecond());
        let (series, calibration) = (self.state.get_series(&row.series), policy.get_calibration()?);
        let verdict = policy.check_verdict(settings.has_exploration());

        let (mut is_policy_block, mut dither_levels) = (true, vec![0.0; proposal.baseline.len()]);
        let is_randomized = verdict.is_ok() && !self.is_evaluation_mode;
        if let (Some(config), Some(state), true) = (&self.trial, &mut self.trial_state, is_randomized) {
            is_policy_block = state.record_row(
                &row.series,
                microseconds,
                series.supervisor.fallback_count - earlier_fallback_count,
                series.supervisor.has_clear_saving(),
            );
            // The supervisor pairs one dither with each step's response, so it must not change within the step.
            let step_microseconds = series.step.first_microseconds.unwrap_or(microseconds);
            let hold_index =
                step_microseconds.div_euclid((1e6 * config.get_hold_seconds(self.step_seconds)).round() as i64);
            for (action, level) in dither_levels.iter_mut().enumerate() {
                *level = state.schedule.draw_dither_level(&row.series, action, hold_index);
            }
        }
        check_row(row).and(verdict)?;
        series.supervisor.check_permission(settings, calibration, row)?;
        // The fallback that a superseded row began may have been forgotten.
        if let Some(violation) = &row.violation {
            return Err(Fallback::Baseline(format!("fallback: {violation}")));
        }
        proposal.check_support()?;
        if !is_policy_block {
            return Err(Fallback::Baseline("the trial assigns this block to the plant's own controller".into()));
        }
        series.supervisor.correct_baseline(settings, &mut proposal.baseline);
        let request = Request { baseline: &proposal.baseline, offsets: proposal.list_offsets(settings), dither_levels };
        let grants = series.supervisor.bound_request(settings, calibration, row, &request);
        let (action, decision) = self.setpoints.recommend_grants(row, &proposal, &grants, &series.step)?;
        if order != RowOrder::Resent(Repetition::Superseded) {
            series.step.record_advice(
                &decision.setpoints,
                self.setpoints.has_ramp(),
                self.setpoints.list_ramp_origins(row),
            );
            series.supervisor.record_action(settings, &action, &grants, proposal.predict_gain(&action));
        }
        self.state.record_advice(settings, &row.series, microseconds);
        Ok(decision)
    }

    /// Gives the site policy's cautious advice for rows that are not acted on.
    pub fn preview_rows(&mut self, rows: &[Row]) -> Vec<Decision> {
        let policy = match self.policy.clone() {
            Ok(policy) => policy,
            Err(fallback) => {
                return rows.iter().map(|row| self.setpoints.return_control(row, fallback.clone())).collect();
            }
        };
        let proposals = policy.propose_actions(&rows.iter().map(|row| &row.observation[..]).collect::<Vec<_>>(), &[]);
        let preview_row = |(row, proposal): (&Row, Proposal)| {
            self.preview_row(row, &policy, &proposal)
                .unwrap_or_else(|fallback| self.setpoints.return_control(row, fallback))
        };
        rows.iter().zip(proposals).map(preview_row).collect()
    }

    fn preview_row(&mut self, row: &Row, policy: &AdvicePolicy, proposal: &Proposal) -> Result<Decision, Fallback> {
        let supervisor = &mut self.state.get_series(&row.series).supervisor;
        supervisor.check_constraints(&self.settings, row);
        check_row(row)?;
        supervisor.check_fallback(row)?;
        proposal.check_support()?;
        policy.check_verdict(false)?;
        Ok(self.setpoints.recommend_action(row, proposal, &proposal.action, &[], &CurrentStep::default())?.1)
    }
}

fn check_row(row: &Row) -> Result<(), Fallback> {
    match &row.problem {
        Some(problem) => Err(Fallback::Declined(problem.clone())),
        None if !row.is_running => Err(Fallback::Declined("the plant is not running".into())),
        None => Ok(()),
    }
}
