//! An [`Advisor`] with its files: it follows the policy file, and appends each step to the journal before it returns
//! the step's setpoints.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use jiff::Timestamp;
use pessimist_import::{PlantConfig, Row, RowReader};
use pessimist_task::Task;

use crate::accounts::Event;
use crate::advisor::NO_POLICY_REASON;
use crate::calibration::get_supplement_path;
use crate::decision::Fallback;
use crate::journal::{FileVersion, Journal, create_lock_file, read_file_version};
use crate::monitors::Monitors;
use crate::{AdvicePolicy, Advisor, Decision, SupervisorConfig, SupervisorState, TrialConfig, TrialState};

/// The monitors are stored this often while rows arrive faster than in real time.
const SAVE_INTERVAL: Duration = Duration::from_secs(30);
/// The monitors of all series are one file, which is stored after `series count / MAX_SERIES_PER_ROW` current rows.
const MAX_SERIES_PER_ROW: usize = 4;
/// The time between two checks of the lease, which can end while the policy file stays. A check reads several files,
/// which is too slow for each row.
const LEASE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
pub struct AdvisorOptions {
    pub trial: Option<TrialConfig>,
    pub supervisor: SupervisorConfig,
    /// Whether no advice reaches the plant. The process then records the own controller's steps in files of its own,
    /// so that neither its config nor its feed affects the accounts of real advice.
    pub is_shadow: bool,
}

pub struct JournaledAdvisor {
    advisor: Advisor,
    /// In shadow mode, the copy of `advisor` that decides as if its advice were in force. It is never stored.
    shadow: Option<Advisor>,
    /// The copy of `advisor` that decides while a simulation repeats recorded steps. It ends with the first new step.
    replay: Option<Advisor>,
    has_new_step: bool,
    task: Task,
    reader: RowReader,
    policy_path: PathBuf,
    /// The path after which the stored states are named. It is `policy_path`, except in shadow mode.
    state_path: PathBuf,
    /// The versions of the policy file and of the calibration beside it, or why no policy may act. `None` before the
    /// first load.
    policy_version: Option<Result<[FileVersion; 2], String>>,
    check_lease: Box<dyn Fn() -> Option<String> + Send>,
    lease_checked_at: Instant,
    journal: Journal,
    /// The trial's file as this process last read or wrote it.
    trial_version: FileVersion,
    stored_trial: Option<TrialState>,
    /// When the monitors were last stored, or `None` while they must be stored at once.
    monitors_saved_at: Option<Instant>,
    /// The current rows since `monitors_saved_at`.
    unsaved_row_count: usize,
    /// The lock that admits only one process to the trial.
    trial_lock: Option<File>,
}

impl JournaledAdvisor {
    /// `policy_path` may be absent, and then the plant's own controller acts until it appears.
    pub fn open_files(
        task: &Task,
        reader: &RowReader,
        options: &AdvisorOptions,
        policy_path: &Path,
    ) -> anyhow::Result<Self> {
        let state_path = if options.is_shadow { &SupervisorState::get_shadow_path(policy_path) } else { policy_path };
        let mut this = Self {
            advisor: Advisor::with_config(task, reader, options.trial.as_ref(), &options.supervisor)?,
            shadow: None,
            replay: None,
            has_new_step: false,
            task: task.clone(),
            reader: reader.clone(),
            policy_path: policy_path.into(),
            state_path: state_path.into(),
            policy_version: None,
            check_lease: Box::new(|| None),
            lease_checked_at: Instant::now(),
            journal: Journal::open_directory(state_path)?,
            trial_version: Err(ErrorKind::Other),
            stored_trial: None,
            monitors_saved_at: None,
            unsaved_row_count: 0,
            trial_lock: None,
        };
        reader.set_sensor_history(Monitors::load_file(state_path).unwrap_or_default().sensor_history);
        this.follow_replaced_files()?;
        if !options.is_shadow {
            this.read_shadow_files();
        }
        this.shadow = options.is_shadow.then(|| this.advisor.clone());
        this.reload_policy();
        Ok(this)
    }

    /// Shadow mode may have seen a new price or a failed sensor. Its files only restrict advice, so unusable ones are
    /// ignored.
    fn read_shadow_files(&mut self) {
        let shadow_path = SupervisorState::get_shadow_path(&self.policy_path);
        let state = SupervisorState::load_file(&shadow_path).unwrap_or_default();
        self.advisor.shadow_levels = state.list_level_measurements();
        if state.get_latest_step_time() > self.advisor.get_supervisor_state().get_latest_step_time()
            && let Some(monitors) = Monitors::load_file(&shadow_path)
        {
            let mut history = self.reader.get_sensor_history();
            history.merge_newer(monitors.sensor_history.clone());
            self.reader.set_sensor_history(history);
            self.advisor.monitors.adopt_sensors(monitors);
        }
    }

    /// `check_lease` returns why the policy file must count as absent, if it must. It is called before a file is used,
    /// since an earlier copy can bring a withdrawn one back, and while it is used, since its removal can fail.
    pub fn with_lease_check(mut self, check_lease: impl Fn() -> Option<String> + Send + 'static) -> Self {
        (self.check_lease, self.policy_version) = (Box::new(check_lease), None);
        self.reload_policy();
        self
    }

    /// Loads the policy file if it was replaced or removed, and returns whether it was.
    pub fn reload_policy(&mut self) -> bool {
        let mut version =
            match [&self.policy_path, &get_supplement_path(&self.policy_path)].map(|path| read_file_version(path)) {
                [Err(ErrorKind::NotFound), _] => Err(NO_POLICY_REASON.into()),
                versions => Ok(versions),
            };
        let has_file = version.is_ok();
        let is_known = self.policy_version.as_ref() == Some(&version);
        if has_file && (!is_known || self.lease_checked_at.elapsed() >= LEASE_CHECK_INTERVAL) {
            self.lease_checked_at = Instant::now();
            version = (self.check_lease)().map_or(version, Err);
        }
        if self.policy_version.as_ref() == Some(&version) {
            return false;
        }
        let policy = version.clone().map_err(Fallback::Baseline).and_then(|_| {
            let policy = AdvicePolicy::load_file(&self.policy_path, &self.task);
            let policy = policy.map_err(|error| Fallback::Declined(format!("{error:#}")))?;
            Ok(Arc::new(policy))
        });
        self.iterate_advisors().for_each(|advisor| match &version {
            // A lease also lacks after each reboot. If a withdrawal has ended it, the next policy's origin shows that.
            Err(reason) if has_file => advisor.suspend_policy(reason.clone()),
            _ => advisor.set_shared_policy(policy.clone()),
        });
        (self.policy_version, self.monitors_saved_at) = (Some(version), None);
        true
    }

    /// Applies the limits of `plant`, and returns the reader that must give the later rows.
    pub fn replace_limits(&mut self, plant: &PlantConfig) -> anyhow::Result<RowReader> {
        self.reader = self.reader.replace_limits(plant)?;
        let (task, reader) = (self.task.clone(), self.reader.clone());
        self.iterate_advisors().for_each(|advisor| advisor.set_limits(&task, &reader));
        Ok(self.reader.clone())
    }

    pub fn get_advisor(&self) -> &Advisor {
        &self.advisor
    }

    /// Decides a row of a simulation, whose rows are the clock. Its journal survives a crash, but not a power loss.
    pub fn decide_row(&mut self, row: &Row) -> Decision {
        self.process_row(row, None, true)
    }

    /// Decides a row that arrives at the time `now`.
    pub fn decide_row_at(&mut self, row: &Row, now: Timestamp) -> Decision {
        self.process_row(row, Some(now), true)
    }

    /// Records a step in which the plant takes no advice, and returns the site policy's cautious advice for it.
    pub fn preview_row_at(&mut self, row: &Row, now: Timestamp) -> Decision {
        self.process_row(row, Some(now), false)
    }

    /// Takes back the latest row's advice, which has certainly not reached the plant. After a failure it stays charged.
    pub fn revoke_decision(&mut self) {
        self.run_locked(|this| {
            this.read_changes()?;
            this.advisor.revoke_advice();
            this.journal.append_record(this.advisor.get_supervisor_state(), &this.advisor.record, true)
        })
        .ok();
    }

    fn process_row(&mut self, row: &Row, now: Option<Timestamp>, is_enabled: bool) -> Decision {
        let mut is_observed = false;
        let result = self.run_locked(|this| {
            // The reader has judged `row` without the stored sensor history.
            let frozen_row = this.read_changes()?.map(|problem| Row { problem: Some(problem), ..row.clone() });
            this.reload_policy();
            // The repair may replace a file of the previous format, which holds the monitors too.
            if this.monitors_saved_at.is_none() {
                this.store_monitors()?;
            }
            this.journal.repair_file(this.advisor.get_supervisor_state())?;
            is_observed = true;
            let decision = this.decide_in_mode(frozen_row.as_ref().unwrap_or(row), now, is_enabled);
            this.store_row(row, now)?;
            Ok(decision)
        });
        result.unwrap_or_else(|error| {
            // The step still counts, and reaches the journal when that can be written again.
            if !is_observed {
                self.advisor.observe_timed_row(row, now).ok();
            } else if self.advisor.record.events.contains(&Event::Step) {
                self.advisor.revoke_advice();
            }
            self.journal.mark_incomplete();
            let decision = Decision::decline_row(self.task.actions.len(), Some(format!("{error:#}")));
            Decision { timestamp: Some(row.timestamp), series: row.series.clone(), ..decision }
        })
    }

    fn decide_in_mode(&mut self, row: &Row, now: Option<Timestamp>, is_enabled: bool) -> Decision {
        if is_enabled && self.shadow.is_none() {
            let decision = self.advisor.decide_timed_row(row, now);
            self.has_new_step |= self.advisor.record.events.contains(&Event::Step);
            self.replay.take_if(|_| self.has_new_step);
            let is_replayed = now.is_none() && !self.has_new_step && self.advisor.is_superseded(row);
            return match is_replayed {
                true => self.replay.get_or_insert_with(|| self.advisor.copy_without_clock()).decide_row(row),
                false => decision,
            };
        }
        // Advice that is not in force uses no budget, so it is never paused for that.
        if let Some(shadow) =
            self.shadow.as_mut().filter(|shadow| shadow.get_supervisor_state().get_pause_reason().is_some())
        {
            *shadow = self.advisor.clone();
        }
        // The error only says why the row would get no advice.
        self.advisor.observe_timed_row(row, now).ok();
        match &mut self.shadow {
            Some(shadow) => shadow.decide_timed_row(row, now),
            None => self.advisor.preview_rows(std::slice::from_ref(row)).remove(0),
        }
    }

    fn iterate_advisors(&mut self) -> impl Iterator<Item = &mut Advisor> {
        self.shadow.iter_mut().chain(&mut self.replay).chain([&mut self.advisor])
    }

    fn run_locked<T>(&mut self, operation: impl FnOnce(&mut Self) -> anyhow::Result<T>) -> anyhow::Result<T> {
        self.journal.acquire_lock()?;
        let result = operation(self);
        self.journal.release_lock();
        result
    }

    /// Reads what another process has stored, or a disk that was mounted late holds.
    pub fn follow_replaced_files(&mut self) -> anyhow::Result<()> {
        self.run_locked(Self::read_changes).map(drop)
    }

    /// Describes a sensor that only the stored monitors show to be frozen.
    fn read_changes(&mut self) -> anyhow::Result<Option<String>> {
        let mut problem = None;
        if self.journal.has_changed() {
            if self.advisor.has_trial() {
                // The lock file may have been replaced too.
                self.trial_lock = None;
                self.trial_lock = Some(lock_trial(&self.state_path)?);
            }
            let monitors = Monitors::load_file(&self.state_path);
            problem =
                monitors.as_ref().and_then(|stored| self.reader.merge_sensor_history(stored.sensor_history.clone()));
            let state = self.journal.merge_state(self.advisor.get_supervisor_state())?;
            self.advisor.adopt_state(state, monitors);
        }
        let version = read_file_version(&TrialState::get_path(&self.state_path));
        if version != self.trial_version {
            (self.stored_trial, self.trial_version) = (TrialState::load_file(&self.state_path)?, version);
            match (&mut self.advisor.trial_state, self.stored_trial.clone()) {
                (Some(own), Some(stored)) if own.schedule == stored.schedule => own.merge_from(stored),
                (Some(own), _) if self.advisor.is_trial_accepted && !own.series.is_empty() => {}
                // Loading the policy checks the schedule.
                (own, stored) => (*own, self.policy_version) = (stored, None),
            }
        }
        Ok(problem)
    }

    fn store_row(&mut self, row: &Row, now: Option<Timestamp>) -> anyhow::Result<()> {
        let events = &self.advisor.record.events;
        if events.is_empty() {
            return Ok(());
        }
        let has_violation = events.iter().any(|event| matches!(event, Event::Violation { .. }));
        let is_synced =
            now.is_some() && (has_violation || events.iter().any(|event| matches!(event, Event::Advice(_))));
        self.unsaved_row_count += usize::from(now.is_some_and(|now| self.advisor.is_current(row, now)));
        if self.unsaved_row_count * MAX_SERIES_PER_ROW >= self.advisor.monitors.series.len()
            || self.monitors_saved_at.is_none_or(|time| time.elapsed() > SAVE_INTERVAL)
        {
            self.store_monitors()?;
        }
        self.store_trial()?;
        self.journal.append_record(self.advisor.get_supervisor_state(), &self.advisor.record, is_synced)
    }

    fn store_monitors(&mut self) -> anyhow::Result<()> {
        self.advisor.monitors.sensor_history = self.reader.get_sensor_history();
        self.advisor.monitors.save_file(&self.state_path)?;
        (self.monitors_saved_at, self.unsaved_row_count) = (Some(Instant::now()), 0);
        Ok(())
    }

    fn store_trial(&mut self) -> anyhow::Result<()> {
        let is_due = |own: &&TrialState| match &self.stored_trial {
            Some(stored) if stored.schedule == own.schedule => stored.count_entries() != own.count_entries(),
            _ => self.advisor.has_trial() || !own.series.is_empty(),
        };
        let Some(own) = self.advisor.get_trial_state().filter(|_| self.advisor.is_trial_accepted).filter(is_due) else {
            return Ok(());
        };
        let path = TrialState::get_path(&self.state_path);
        if self.stored_trial.as_ref().is_some_and(|stored| stored.schedule != own.schedule) {
            // The two records cannot be merged, and the save must not destroy the stored one.
            let archive_path = TrialState::create_archive_path(&self.state_path);
            fs::rename(&path, archive_path).with_context(|| format!("cannot move {} away", path.display()))?;
        }
        own.save_file(&self.state_path)?;
        (self.stored_trial, self.trial_version) = (Some(own.clone()), read_file_version(&path));
        Ok(())
    }

    /// Stores the monitors too, as before an exit.
    pub fn save_state(&mut self) -> anyhow::Result<()> {
        self.run_locked(|this| {
            this.read_changes()?;
            this.store_monitors()?;
            this.store_trial()?;
            this.journal.repair_file(this.advisor.get_supervisor_state())
        })
    }
}

/// Versions 0.2.0 and 0.3.0 lock the same file.
fn lock_trial(policy_path: &Path) -> anyhow::Result<File> {
    let lock_path = policy_path.with_extension("trial.lock");
    let try_lock = || {
        let file = create_lock_file(&lock_path)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another process advises with this policy"),
            result => Ok(result.map(|()| file)?),
        }
    };
    try_lock().with_context(|| format!("cannot lock {}", lock_path.display()))
}
