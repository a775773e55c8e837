//! The decision for each row, with no I/O: the policy proposes, the schedule randomizes, the accounts permit, and the
//! supervisor bounds.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::ensure;
use jiff::Timestamp;
use pessimist_import::{Row, RowReader};
use pessimist_task::Task;

use crate::accounts::{Advice, Allowance, Event, FALLBACK_STEP_COUNT, LevelMeasurement, StepOrder};
use crate::decision::Fallback;
use crate::monitors::Monitors;
use crate::policy::Proposal;
use crate::setpoints::Setpoints;
use crate::settings::{Settings, list_ramps};
use crate::state::Record;
use crate::supervisor::{Handover, Request, Step};
use crate::trial::OPENING_BLOCK_COUNT;
use crate::{AdvicePolicy, Decision, Schedule, Status, SupervisorConfig, SupervisorState, TrialConfig, TrialState};

pub(crate) const NO_POLICY_REASON: &str = "no policy is released";
/// How far a row's timestamp may be ahead of the clock. It is below the smallest offset of a time zone.
const MAX_LEAD_MICROSECONDS: i64 = 600_000_000;

#[derive(Clone)]
pub struct Advisor {
    setpoints: Setpoints,
    /// Shares its state with the reader of the rows, which must read them as the policy's log was read.
    reader: RowReader,
    step_seconds: f64,
    /// The trial's config, or the default without amplitudes unless `has_trial`.
    trial: TrialConfig,
    has_trial: bool,
    /// The amplitudes of `trial`. Those in `settings` are 0 where the policy allows no exploration.
    amplitudes: Vec<f64>,
    settings: Settings,
    /// Whether every block is the policy's, with no dither.
    is_evaluation_mode: bool,
    policy: Result<Arc<AdvicePolicy>, Fallback>,
    pub(crate) trial_state: Option<TrialState>,
    /// Whether `trial_state` has the schedule of the config and the latest policy. Otherwise it only mirrors its file.
    pub(crate) is_trial_accepted: bool,
    /// Changes only through [`Self::apply_event`] and [`Self::adopt_state`].
    state: SupervisorState,
    /// Whether `state` has the account parameters of `settings` and `policy`.
    are_parameters_current: bool,
    /// What the latest row has changed in `state`.
    pub(crate) record: Record,
    pub(crate) monitors: Monitors,
    /// The level that shadow mode has last measured for each series.
    pub(crate) shadow_levels: BTreeMap<String, LevelMeasurement>,
    /// For each series of a replay, the step of its latest violation and the cause.
    previewed_violations: BTreeMap<String, (i64, String)>,
}

impl Advisor {
    /// Returns an advisor with no policy, for the plant that `reader` describes.
    pub fn new(task: &Task, reader: &RowReader, trial: Option<&TrialConfig>) -> anyhow::Result<Self> {
        Self::with_config(task, reader, trial, &SupervisorConfig::default())
    }

    pub fn with_config(
        task: &Task,
        reader: &RowReader,
        trial: Option<&TrialConfig>,
        config: &SupervisorConfig,
    ) -> anyhow::Result<Self> {
        let (has_trial, trial) = (trial.is_some(), trial.cloned().unwrap_or_default());
        config.validate_values(&trial, task.step_seconds)?;
        let trial = config.apply_to_trial(&trial);
        let settings = Settings::new(task, reader, &trial, config)?;
        let (task_hash, equipment_changed) = (task.compute_hash(), settings.equipment_changed);
        Ok(Self {
            setpoints: Setpoints::new(task, reader),
            reader: reader.clone(),
            step_seconds: task.step_seconds,
            trial,
            has_trial,
            amplitudes: settings.amplitudes.clone(),
            settings,
            is_evaluation_mode: false,
            policy: Err(Fallback::Baseline(NO_POLICY_REASON.into())),
            trial_state: None,
            is_trial_accepted: false,
            state: SupervisorState::default(),
            are_parameters_current: false,
            record: Record::default(),
            monitors: Monitors { task_hash, equipment_changed, ..Monitors::default() },
            shadow_levels: BTreeMap::new(),
            previewed_violations: BTreeMap::new(),
        })
    }

    /// Continues from `state`, which includes this advisor's. The supervisors of the series that it knows better are
    /// taken from `stored_monitors`.
    pub(crate) fn adopt_state(&mut self, state: SupervisorState, stored_monitors: Option<Monitors>) {
        let count_steps =
            |state: &SupervisorState, name: &str| state.series.get(name).map(|series| series.count_steps());
        if let Some(stored) = stored_monitors {
            self.monitors.adopt_series(stored, |name| count_steps(&state, name) > count_steps(&self.state, name));
        }
        (self.state, self.are_parameters_current) = (state, false);
    }

    /// If `policy` is an error, all rows are declined with its message.
    pub fn set_policy(&mut self, policy: anyhow::Result<AdvicePolicy>) {
        self.set_shared_policy(policy.map(Arc::new).map_err(|error| Fallback::Declined(format!("{error:#}"))));
    }

    pub fn remove_policy(&mut self) {
        self.set_shared_policy(Err(Fallback::Baseline(NO_POLICY_REASON.into())));
    }

    /// Stops the policy for a cause that says nothing about it, so the trust regions stay.
    pub(crate) fn suspend_policy(&mut self, reason: String) {
        self.policy = Err(Fallback::Baseline(reason));
    }

    /// [`Fallback::Baseline`] stands for a withdrawal, and ends the offsets.
    pub(crate) fn set_shared_policy(&mut self, policy: Result<Arc<AdvicePolicy>, Fallback>) {
        if let Ok(policy) = &policy {
            policy.configure_reader(&self.reader);
            self.settings.sensor_contracts = self.reader.list_declared_contracts();
        }
        let start_schedule = |policy: Arc<AdvicePolicy>| match self.start_schedule(&policy) {
            Ok(()) => Ok(policy),
            Err(error) => Err(Fallback::Declined(format!("{error:#}"))),
        };
        (self.policy, self.are_parameters_current) = (policy.and_then(start_schedule), false);
        let ends_offsets = match &self.policy {
            Ok(policy) => {
                self.settings.amplitudes = policy.restrict_amplitudes(&self.amplitudes);
                policy.origin.rolls_back(std::mem::replace(&mut self.monitors.policy_origin, policy.origin))
                    || policy.check_verdict(self.settings.has_exploration()).is_err()
            }
            Err(fallback) => matches!(fallback, Fallback::Baseline(_)),
        };
        if ends_offsets {
            self.monitors.series.values_mut().for_each(|series| series.supervisor.reset_region());
        }
    }

    /// Applies the limits and the constraints' bounds of `reader` from the next row on.
    pub(crate) fn set_limits(&mut self, task: &Task, reader: &RowReader) {
        self.setpoints = Setpoints::new(task, reader);
        self.settings.ramps = list_ramps(reader);
        self.settings.constraint_bounds = reader.get_constraint_bounds().to_vec();
    }

    fn start_schedule(&mut self, policy: &AdvicePolicy) -> anyhow::Result<()> {
        let (site_id, observations) = match policy.describe_site() {
            Err(_) if !self.has_trial => return Ok(()),
            result => result?,
        };
        let mut schedule = Schedule::new(&self.trial, site_id, self.step_seconds);
        if self.trial_state.is_none() {
            self.trial_state = self.state.trial.clone().filter(|copy| copy.schedule == schedule);
        }
        // The blocks of a trial go on when only its dither ends.
        if let Some(stored) = self.trial_state.as_ref().filter(|_| !self.has_trial && self.trial.block_hours.is_none())
            && stored.step_microseconds == self.settings.step_microseconds
        {
            schedule = stored.schedule.clone();
        }
        // The default block length follows the task's step, which is not the site's choice.
        let follows_step = |stored: &TrialState| {
            self.trial.block_hours.is_none() && stored.step_microseconds != self.settings.step_microseconds
        };
        self.trial_state.take_if(|stored| {
            stored.schedule != schedule && (stored.is_implicit || !self.has_trial || follows_step(stored))
        });
        let state = self.trial_state.get_or_insert_with(|| TrialState::new(schedule.clone()));
        self.is_trial_accepted = state.schedule == schedule;
        ensure!(
            self.is_trial_accepted,
            "the stored trial is for {}, not {schedule}; restore trial.block_hours and the site's policy, or move the \
             .trial.json file beside the policy away to start a new trial",
            state.schedule
        );
        self.settings.set_block_length(schedule.block_microseconds);
        state.is_implicit &= !self.has_trial;
        state.task_hash = self.monitors.task_hash.clone();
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

    pub(crate) fn has_trial(&self) -> bool {
        self.has_trial
    }

    /// Returns a copy that acts as in the policy's blocks, without the dither, at any time, so that a simulator can
    /// score it.
    pub fn copy_for_evaluation(&self) -> Self {
        Self { is_evaluation_mode: true, ..self.copy_without_clock() }
    }

    /// Returns a copy for which every step is new.
    pub(crate) fn copy_without_clock(&self) -> Self {
        let mut copy = self.clone();
        copy.state.series.values_mut().for_each(|accounts| accounts.reset_clock());
        copy
    }

    /// Decides a row whose advice the plant is meant to follow. The time is that of the rows, as in a simulation.
    pub fn decide_row(&mut self, row: &Row) -> Decision {
        self.decide_timed_row(row, None)
    }

    /// `now` is the time of the row's arrival, unless the rows are the clock.
    pub(crate) fn decide_timed_row(&mut self, row: &Row, now: Option<Timestamp>) -> Decision {
        let count_fallbacks =
            |state: &SupervisorState| state.series.get(&row.series).map_or(0, |series| series.fallback_count);
        let earlier_count = count_fallbacks(&self.state);
        let result = self.observe_timed_row(row, now).and_then(|(policy, proposal)| {
            let verdict = policy.check_verdict(self.settings.has_exploration());
            let is_policy_block =
                verdict.is_ok() && self.assign_block(row, count_fallbacks(&self.state) - earlier_count);
            check_row(row).and(verdict)?;
            self.advise_row(row, &policy, proposal, is_policy_block)
        });
        let decision = result.unwrap_or_else(|fallback| self.setpoints.return_control(row, fallback));
        let is_declined = decision.status == Status::Declined && (row.is_running || row.problem.is_some());
        if let Some(monitor) = self.monitors.series.get_mut(&row.series)
            && (self.record.events.contains(&Event::Step) || !is_declined)
        {
            monitor.record_decline(&self.settings, decision.reason.as_deref().filter(|_| is_declined));
        }
        decision
    }

    /// Returns whether a later step than that of `row`, which was observed last, has begun.
    pub(crate) fn is_superseded(&self, row: &Row) -> bool {
        self.state.series.get(&row.series).is_some_and(|accounts| accounts.step_index != Some(row.step_index))
    }

    /// Returns whether a row that arrives at `now` is young enough for advice.
    pub(crate) fn is_current(&self, row: &Row, now: Timestamp) -> bool {
        now.as_microsecond() - row.timestamp.as_microsecond() <= self.settings.max_delay_microseconds
    }

    /// Takes back the advice of the latest row, which has certainly not reached the plant.
    pub(crate) fn revoke_advice(&mut self) {
        self.record.events.clear();
        self.apply_event(Event::Revocation);
    }

    fn apply_event(&mut self, event: Event) {
        self.state.apply_event(&self.record.series, self.record.step, &event);
        self.record.events.push(event);
    }

    /// Records all that `row` shows. Returns the policy with its proposal, or why the row cannot get advice.
    pub(crate) fn observe_timed_row(
        &mut self,
        row: &Row,
        now: Option<Timestamp>,
    ) -> Result<(Arc<AdvicePolicy>, Proposal), Fallback> {
        self.record = Record { series: row.series.clone(), step: row.step_index, events: Vec::new() };
        let delay = now.map(|now| now.as_microsecond() - row.timestamp.as_microsecond());
        if delay.is_some_and(|delay| delay < -MAX_LEAD_MICROSECONDS) {
            return Err(Fallback::Declined(
                "the timestamp is in the future; check the clocks and the time zone".into(),
            ));
        }
        let order = self.begin_step(row, delay);
        row.earlier_violation.iter().for_each(|sample| self.record_violation(sample, order, false));
        self.record_violation(row, order, order == StepOrder::New);
        if order == StepOrder::Superseded {
            return Err(Fallback::Declined("a later step has begun".into()));
        }
        let is_confirmed = row.problem.is_none();
        if !row.is_running && (order == StepOrder::New || is_confirmed && self.state.series[&row.series].accepts_stop())
        {
            self.apply_event(Event::Stopped { is_confirmed });
        }
        let result = self.observe_outcome(row, order == StepOrder::New);
        if now.is_some_and(|now| !self.is_current(row, now)) {
            return Err(Fallback::Declined(
                "the row is older than supervisor.max_delay_seconds; a simulator must set PESSIMIST_CLOCK=feed".into(),
            ));
        }
        result
    }

    /// `delay` is the row's age in microseconds, if there is a clock.
    fn begin_step(&mut self, row: &Row, delay: Option<i64>) -> StepOrder {
        if !std::mem::replace(&mut self.are_parameters_current, true) {
            let calibration = self.policy.as_ref().ok().and_then(|policy| policy.get_calibration().ok());
            let parameters = self.state.parameters.derive_parameters(&self.settings, calibration, row.timestamp);
            if parameters != self.state.parameters {
                self.apply_event(Event::Parameters(parameters.into()));
            }
        }
        // A recorded step can be in the future only if the clock was set back.
        let latest_index = self.state.series.get(&row.series).and_then(|accounts| accounts.step_index);
        let lead = latest_index.map(|index| (index - row.step_index - 1) * self.settings.step_microseconds);
        if lead.zip(delay).is_some_and(|(lead, delay)| lead - delay > MAX_LEAD_MICROSECONDS) {
            self.apply_event(Event::Epoch);
        }
        let order = self.state.series.get(&row.series).map_or(StepOrder::New, |accounts| {
            accounts.classify_step(&self.state.parameters, row.step_index, delay.is_some())
        });
        if !self.monitors.series.contains_key(&row.series) {
            let predecessor = self.state.find_predecessor(&row.series, row.step_index);
            let supervisor = predecessor.and_then(|name| self.monitors.series.get(name));
            let supervisor = supervisor.map(|monitor| monitor.supervisor.create_successor()).unwrap_or_default();
            self.monitors.series.retain(|name, _| self.state.series.contains_key(name));
            self.monitors.series.entry(row.series.clone()).or_default().supervisor = supervisor;
        }
        if order == StepOrder::New {
            self.apply_event(Event::Step);
        }
        order
    }

    /// Charges a step once for each kind of violation. The fallback of a later row covers as many whole steps.
    fn record_violation(&mut self, row: &Row, order: StepOrder, is_first_row: bool) {
        let Some(cause) = row.violation.as_ref().filter(|_| row.is_running) else { return };
        let is_measured = |(index, &(min, max)): (usize, &(f32, f32))| {
            !row.is_constraint_absent[index]
                && !row.is_constraint_missing[index]
                && !(min..=max).contains(&row.constraints[index])
        };
        let is_measured = self.settings.constraint_bounds.iter().enumerate().any(is_measured);
        let allowance = if is_measured { Allowance::Violation } else { Allowance::UnreadableConstraint };
        if self.state.series[&self.record.series].accepts_violation(allowance, self.record.step) {
            let fallback_step_count = FALLBACK_STEP_COUNT + usize::from(!is_first_row && order != StepOrder::New);
            self.apply_event(Event::Violation { allowance, cause: cause.clone(), fallback_step_count });
            if let Some(monitor) =
                self.monitors.series.get_mut(&self.record.series).filter(|_| is_measured && !is_first_row)
            {
                monitor.supervisor.defer_violation(row);
            }
        }
    }

    /// Another process with the same policy may have recorded the step, and then `is_new` is false.
    fn observe_outcome(&mut self, row: &Row, is_new: bool) -> Result<(Arc<AdvicePolicy>, Proposal), Fallback> {
        let policy = self.policy.clone()?;
        let supervisor = &mut self.monitors.series.get_mut(&row.series).expect("the step has begun").supervisor;
        supervisor.record_rewards(row);
        let explored_ranges = if self.settings.has_exploration() { supervisor.get_explored_ranges() } else { &[] };
        let proposal = policy.propose_action(&row.observation, explored_ranges);
        let calibration = policy
            .get_calibration()
            .or_else(|refusal| check_row(row).and(proposal.check_support()).and(Err(refusal)))?;
        if is_new || !supervisor.has_observed_step(row.step_index) {
            let (settings, parameters, accounts) =
                (&self.settings, &self.state.parameters, &self.state.series[&row.series]);
            let reference_event = supervisor.follow_reference(calibration, accounts);
            let (baseline, has_meters) = (&proposal.baseline, self.reader.find_unreported_meter().is_none());
            let step = Step { settings, calibration, row, baseline, parameters, accounts, has_meters };
            let reward_events = supervisor.observe_row(step).into_iter().filter(|_| is_new);
            reference_event.into_iter().chain(reward_events).for_each(|event| self.apply_event(event));
        }
        Ok((policy, proposal))
    }

    /// Records the block of `row`, and returns whether it is the policy's.
    fn assign_block(&mut self, row: &Row, new_fallback_count: usize) -> bool {
        let Some(state) = self.trial_state.as_mut().filter(|_| !self.is_evaluation_mode) else { return true };
        if !self.has_trial && state.series.is_empty() && compute_opening_time_left(&self.state, state) > 0 {
            return true;
        }
        let accounts = &self.state.series[&row.series];
        let (microseconds, has_clear_saving) = (row.timestamp.as_microsecond(), accounts.loss.has_clear_saving());
        // While no advice reaches the plant, a block is no trial of the policy.
        if accounts.revoked_step_count > 2 * self.settings.settling_step_count {
            return state.is_policy_block(&row.series, microseconds, has_clear_saving);
        }
        let is_changed = new_fallback_count > 0 || !state.has_block(&row.series, microseconds);
        let is_policy_block = state.record_row(&row.series, microseconds, new_fallback_count, has_clear_saving);
        if is_changed {
            let blocks = state.subtract_copy(self.state.trial.as_ref());
            self.apply_event(Event::Blocks(blocks.into()));
        }
        is_policy_block
    }

    fn advise_row(
        &mut self,
        row: &Row,
        policy: &AdvicePolicy,
        mut proposal: Proposal,
        is_policy_block: bool,
    ) -> Result<Decision, Fallback> {
        let (settings, calibration) = (&self.settings, policy.get_calibration()?);
        let (parameters, accounts) = (&self.state.parameters, &self.state.series[&row.series]);
        let supervisor = &mut self.monitors.series.get_mut(&row.series).expect("the step has begun").supervisor;
        supervisor.check_sensors(settings)?;
        let permission = accounts.check_fallback().and(accounts.check_balances(parameters, settings.has_exploration()));
        // A baseline block measures the own controller alone, so its handover comes before it.
        let is_block_ending = |(handover, state): (&Handover, &TrialState)| {
            let duration = handover.step_count * settings.step_microseconds;
            let end_time = row.timestamp.as_microsecond() + duration;
            (!state.series.is_empty() || compute_opening_time_left(&self.state, state) <= duration)
                && !state.is_policy_block(&row.series, end_time, accounts.loss.has_clear_saving())
        };
        let trial_state = self.trial_state.as_ref().filter(|_| !self.is_evaluation_mode);
        let is_ending = supervisor.handover.as_ref().zip(trial_state).is_some_and(is_block_ending);
        // The series may have had another name in shadow mode.
        let latest_level = || self.shadow_levels.values().max_by_key(|level| level.microseconds);
        let is_level_outdated = self.shadow_levels.get(&row.series).or_else(latest_level).is_some_and(|&level| {
            calibration.reference.is_some()
                && level.microseconds <= row.timestamp.as_microsecond()
                && accounts.loss.is_level_outdated(parameters, level)
        });
        let needs_baseline =
            (is_level_outdated || accounts.loss.is_baseline_overdue(parameters)) && !self.is_evaluation_mode;
        let can_hand_over = is_policy_block && accounts.has_advice_within(1) && !accounts.has_recent_violation();
        let handover_offsets = (supervisor.handover.as_mut())
            .filter(|handover| {
                can_hand_over && (handover.has_begun || is_ending || needs_baseline || permission.is_err())
            })
            .and_then(|handover| handover.continue_offsets(row.step_index, accounts.loss.cumulative_loss));
        if handover_offsets.is_none() {
            permission?;
        }
        supervisor.check_plant(settings, calibration, row)?;
        if let Some(name) = self.reader.find_unreported_meter() {
            return Err(Fallback::Declined(format!("{name} has no reading, although the logged reward includes it")));
        }
        proposal.check_support()?;
        if !is_policy_block || is_ending && handover_offsets.is_none() {
            let owner = if self.has_trial { "trial" } else { "supervisor" };
            return Err(Fallback::Baseline(format!("the {owner} assigns this block to the plant's own controller")));
        }
        if needs_baseline && handover_offsets.is_none() {
            return Err(Fallback::Baseline("the plant's own controller acts until its cost is measured again".into()));
        }

        // The supervisor pairs one dither with each step's response, so it must not change within the step.
        let earlier_advice = accounts.advice.as_ref();
        let microseconds = earlier_advice.map_or(row.timestamp.as_microsecond(), |advice| advice.microseconds);
        let hold_index = microseconds.div_euclid((1e6 * self.trial.get_hold_seconds(self.step_seconds)).round() as i64);
        let schedule = self.trial_state.as_ref().filter(|_| self.has_trial && !self.is_evaluation_mode);
        let draw_level =
            |action| schedule.map_or(0.0, |state| state.schedule.draw_dither_level(&row.series, action, hold_index));
        supervisor.correct_baseline(settings, &mut proposal.baseline);
        let request = Request {
            baseline: &proposal.baseline,
            is_handover: handover_offsets.is_some(),
            offsets: handover_offsets.unwrap_or_else(|| proposal.list_offsets(settings)),
            dither_levels: (0..proposal.baseline.len()).map(draw_level).collect(),
            has_clear_saving: accounts.loss.has_clear_saving(),
        };
        let bounded_offsets = supervisor.bound_request(settings, calibration, row, &request);
        let (action, decision) = self.setpoints.recommend_offsets(row, &proposal, &bounded_offsets, earlier_advice)?;
        supervisor.record_action(settings, &action, &bounded_offsets);
        if !request.is_handover {
            let start = (row.step_index, accounts.loss.cumulative_loss);
            supervisor.handover = Handover::from_advice(settings, start, &bounded_offsets, &proposal.unit_gains);
        }
        let advice = match earlier_advice {
            Some(earlier) => Advice { setpoints: decision.setpoints.clone(), ..earlier.clone() },
            None => {
                let reference = calibration.reference.as_ref();
                let gain = reference.map(|reference| (proposal.predict_gain(&action) / reference.mean_cost) as f32);
                Advice {
                    microseconds,
                    setpoints: decision.setpoints.clone(),
                    ramp_origins: self.setpoints.list_ramp_origins(row),
                    expected_gain: gain.filter(|gain| gain.is_finite()).unwrap_or(0.0),
                }
            }
        };
        // A ramp starts from the step's latest setpoints. Without one, the step's first advice is all that counts.
        if earlier_advice.is_none_or(|earlier| self.setpoints.has_ramp() && *earlier != advice) {
            self.apply_event(Event::Advice(advice));
        }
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
        if let Some(cause) = row.violation.clone().filter(|_| row.is_running) {
            self.previewed_violations.insert(row.series.clone(), (row.step_index, cause));
        }
        check_row(row)?;
        self.state.series.get(&row.series).map_or(Ok(()), |accounts| accounts.check_fallback())?;
        if let Some((step_index, cause)) = self.previewed_violations.get(&row.series)
            && (0..FALLBACK_STEP_COUNT as i64).contains(&(row.step_index - step_index))
        {
            return Err(Fallback::Baseline(format!("fallback: {cause}")));
        }
        proposal.check_support()?;
        policy.check_verdict(false)?;
        Ok(self.setpoints.recommend_action(row, proposal, &proposal.action, &[], None)?.1)
    }
}

/// Returns the microseconds of advice after which the blocks of a plant without a trial begin.
fn compute_opening_time_left(state: &SupervisorState, trial_state: &TrialState) -> i64 {
    let advised_time: i64 = state.advised_periods.values().map(|periods| periods.count_values()).sum();
    OPENING_BLOCK_COUNT * trial_state.schedule.block_microseconds - advised_time
}

fn check_row(row: &Row) -> Result<(), Fallback> {
    match &row.problem {
        Some(problem) => Err(Fallback::Declined(problem.clone())),
        None if !row.is_running => Err(Fallback::Declined("the plant is not running".into())),
        None => Ok(()),
    }
}
