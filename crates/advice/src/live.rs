//! An advisor that follows the policy file, and stores its states beside it.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use jiff::Timestamp;
use pessimist_task::{PlantConfig, Row, RowReader, Task};

use crate::calibration::get_supplement_path;
use crate::repetitions::Repetition;
use crate::warm_up::WarmUp;
use crate::{AdvicePolicy, Advisor, Decision, SupervisorState, TrialConfig, TrialState};

/// The states are also stored this often, so that repeated crashes cannot refill a budget.
const SAVE_INTERVAL: Duration = Duration::from_secs(30);
/// A withdrawal need not change the policy file. Its check reads several files, which is too slow for each row.
const WITHDRAWAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A row is current if it is within this many steps of the system clock.
const CURRENT_STEP_COUNT: f64 = 2.0;

/// The inode, size and change time of a file, or why they are unknown.
type FileVersion = Result<(u64, u64, i64, i64), ErrorKind>;

/// What is needed to revoke the latest decision.
struct Checkpoint {
    advisor: Advisor,
    row: Row,
    is_current: bool,
}

pub struct LiveAdvisor {
    advisor: Advisor,
    task: Task,
    reader: RowReader,
    policy_path: PathBuf,
    /// Of the policy and of the calibration beside it. `None` before the first load.
    policy_version: Option<[FileVersion; 2]>,
    /// Whether the policy file must count as absent.
    is_withdrawn: Box<dyn Fn() -> bool + Send>,
    withdrawal_checked_at: Instant,
    /// Of the supervisor's and the trial's state, as this process last read or wrote them.
    state_versions: [FileVersion; 2],
    saved_event_count: usize,
    saved_step_count: usize,
    saved_at: Instant,
    /// Whether the latest decision was declined since the states could not be read or written.
    has_storage_failed: bool,
    warm_up: Option<WarmUp>,
    checkpoint: Option<Checkpoint>,
    /// False while the process has only observed the plant.
    has_decided: bool,
    /// The holder stores the states. Without a trial, further processes start from them, and store theirs whenever
    /// the lock is free.
    lock: Option<File>,
}

impl LiveAdvisor {
    /// `policy_path` may be absent, and then the plant's own controller acts until it appears.
    pub fn open_files(
        task: &Task,
        reader: &RowReader,
        trial: Option<&TrialConfig>,
        policy_path: &Path,
    ) -> anyhow::Result<Self> {
        let mut advisor = Advisor::new(task, reader, trial)?;
        let lock = lock_states(policy_path, trial.is_some())?;
        let state_versions = read_state_versions(policy_path);
        let trial_state = trial.map(|_| TrialState::load_file(policy_path)).transpose()?.flatten();
        let state = SupervisorState::load_file(policy_path)?;
        reader.set_sensor_history(state.sensor_history.clone());
        advisor.restore_states(state, trial_state);
        let mut live = Self {
            warm_up: Some(WarmUp::new(advisor.clone())),
            checkpoint: None,
            advisor,
            task: task.clone(),
            reader: reader.clone(),
            policy_path: policy_path.into(),
            policy_version: None,
            is_withdrawn: Box::new(|| false),
            withdrawal_checked_at: Instant::now(),
            state_versions,
            saved_event_count: 0,
            saved_step_count: 0,
            has_decided: false,
            saved_at: Instant::now(),
            has_storage_failed: false,
            lock,
        };
        live.reload_policy();
        Ok(live)
    }

    /// `is_withdrawn` is called before a policy file is used, since an earlier copy can bring a withdrawn one back,
    /// and while it is used, since its removal can fail.
    pub fn with_withdrawal_check(mut self, is_withdrawn: impl Fn() -> bool + Send + 'static) -> Self {
        (self.is_withdrawn, self.policy_version) = (Box::new(is_withdrawn), None);
        self.reload_policy();
        self
    }

    /// Loads the policy file if it was replaced or removed, and returns whether it was.
    pub fn reload_policy(&mut self) -> bool {
        let mut version =
            [&self.policy_path, &get_supplement_path(&self.policy_path)].map(|path| read_file_version(path));
        if self.policy_version != Some(version) || self.withdrawal_checked_at.elapsed() >= WITHDRAWAL_CHECK_INTERVAL {
            self.withdrawal_checked_at = Instant::now();
            if (self.is_withdrawn)() {
                version[0] = Err(ErrorKind::NotFound);
            }
        }
        if self.policy_version.replace(version) == Some(version) {
            return false;
        }
        match version[0] {
            Err(ErrorKind::NotFound) => self.advisor.remove_policy(),
            _ => self.advisor.set_policy(
                AdvicePolicy::load_file(&self.policy_path, &self.task)
                    .inspect(|policy| self.reader.set_untrained_columns(policy.get_absent_columns())),
            ),
        }
        true
    }

    /// Applies the limits of `plant`, and returns the reader that must give the later rows.
    pub fn replace_limits(&mut self, plant: &PlantConfig) -> anyhow::Result<RowReader> {
        self.reader = self.reader.replace_limits(plant)?;
        self.advisor.set_limits(&self.task, &self.reader);
        Ok(self.reader.clone())
    }

    pub fn get_advisor(&self) -> &Advisor {
        &self.advisor
    }

    /// Decides a row whose advice the plant is meant to follow.
    pub fn decide_row(&mut self, row: &Row) -> Decision {
        self.decide_row_at(row, Timestamp::now())
    }

    /// Like [`Self::decide_row`], for a row that arrives at the system time `now`.
    pub fn decide_row_at(&mut self, row: &Row, now: Timestamp) -> Decision {
        self.decide_and_save(row, now, false)
    }

    /// Like [`Self::decide_row`], but [`Self::revoke_decision`] may follow.
    pub fn decide_revocable_row(&mut self, row: &Row) -> Decision {
        self.decide_and_save(row, Timestamp::now(), true)
    }

    /// Takes back the preceding [`Self::decide_revocable_row`], whose advice has certainly not reached the plant.
    pub fn revoke_decision(&mut self) {
        if self.checkpoint.is_some() {
            self.restore_checkpoint(true);
            // The save stays due after a failure.
            self.save_state_if_due(false).ok();
        }
    }

    fn restore_checkpoint(&mut self, suspends_trial: bool) {
        if let Some(Checkpoint { advisor, row, is_current }) = self.checkpoint.take() {
            self.advisor.revoke_decision(advisor, &row, is_current, suspends_trial);
        }
    }

    fn decide_and_save(&mut self, row: &Row, now: Timestamp, is_revocable: bool) -> Decision {
        let merge_result = self.follow_replaced_files();
        // The reader has judged `row` without the stored sensor history.
        let row = match &merge_result {
            Ok(Some(problem)) => &Row { problem: Some(problem.clone()), ..row.clone() },
            _ => row,
        };
        let is_current = self.is_row_current(row, now);
        if let Some(warm_up) = self.warm_up.take_if(|_| is_current).filter(|warm_up| !warm_up.is_followed()) {
            self.advisor.restore_records(&warm_up.initial_advisor, &BTreeMap::new());
        }
        if let Some(warm_up) = &mut self.warm_up {
            match warm_up.speed.detect_live_feed(now, row.timestamp, self.task.step_seconds) {
                Some(true) => self.warm_up = None,
                Some(false) => warm_up.discard_history(&mut self.advisor),
                None => {}
            }
        }
        self.has_decided = true;
        self.reload_policy();
        self.advisor.track_history(row, now);
        // A checkpoint copies the states of all series, which is too slow for each row of a large feed.
        let needs_checkpoint = is_revocable || self.has_storage_failed || merge_result.is_err();
        self.checkpoint =
            needs_checkpoint.then(|| Checkpoint { advisor: self.advisor.clone(), row: row.clone(), is_current });
        let repetition = self.advisor.find_repetition(row);
        let decision = self.advisor.decide_timed_row(row, is_current);
        if let Some(warm_up) = self.warm_up.as_mut().filter(|_| repetition != Some(Repetition::Superseded)) {
            // The setpoints in a repeated row are no reaction to its own advice.
            if repetition.is_none() {
                warm_up.count_followed_setpoints(&decision);
            }
            warm_up.record_decision(&decision, row.timestamp, now);
        }
        // Advice that is not on record would later count as the plant's own operation.
        let result =
            merge_result.and_then(|_| self.save_state_if_due(self.advisor.has_ramp() && decision.reason.is_none()));
        self.has_storage_failed = result.is_err();
        if self.has_storage_failed {
            // Each decision is revoked until a save succeeds, in either kind of block, so a suspension is unnecessary.
            self.restore_checkpoint(false);
        }
        match result {
            Err(error) => Decision {
                timestamp: decision.timestamp,
                series: decision.series,
                ..Decision::decline_row(decision.setpoints.len(), Some(format!("{error:#}")))
            },
            Ok(()) => decision,
        }
    }

    /// Shows the supervisor a step in which the plant takes no advice.
    pub fn observe_row(&mut self, row: &Row) {
        // A save and the next decision repeat it.
        self.follow_replaced_files().ok();
        self.reload_policy();
        let now = Timestamp::now();
        self.advisor.track_history(row, now);
        self.advisor.observe_timed_row(row, self.is_row_current(row, now));
        // The save stays due after a failure, and the next decision is declined with its error.
        self.save_state_if_due(false).ok();
    }

    fn is_row_current(&self, row: &Row, now: Timestamp) -> bool {
        now.duration_since(row.timestamp).as_secs_f64().abs() <= CURRENT_STEP_COUNT * self.task.step_seconds
    }

    fn save_state_if_due(&mut self, has_moved_ramp: bool) -> anyhow::Result<()> {
        // A ramp's move in a live feed is stored at once, so that a restart within the step cannot repeat it. Otherwise
        // one save covers a step of all series, since each save writes them all.
        let series_count = self.advisor.get_supervisor_state().series.len();
        let min_step_count = if has_moved_ramp { 1 } else { series_count };
        let is_new_step =
            self.warm_up.is_none() && self.advisor.count_steps() >= self.saved_step_count + min_step_count;
        let is_due = is_new_step
            || self.advisor.count_events() != self.saved_event_count
            || self.saved_at.elapsed() > SAVE_INTERVAL;
        if is_due { self.save_state() } else { Ok(()) }
    }

    /// Gives the site policy's advice for a row that is not acted on, and so is no part of a trial.
    pub fn preview_row(&mut self, row: &Row) -> Decision {
        self.reload_policy();
        self.advisor.preview_rows(std::slice::from_ref(row)).remove(0)
    }

    /// The lock's holder can find other states too, as on a disk that is mounted late, or after a copy from a backup.
    /// Describes a sensor that only those states show to be frozen.
    pub fn follow_replaced_files(&mut self) -> anyhow::Result<Option<String>> {
        let Some(lock) = &self.lock else { return Ok(None) };
        // The handle of a file system that was mounted again may have no metadata, and then holds no lock.
        let files = lock.metadata().ok().zip(fs::metadata(get_lock_path(&self.policy_path)).ok());
        let is_locked =
            files.is_some_and(|(locked, current)| (current.dev(), current.ino()) == (locked.dev(), locked.ino()));
        if !is_locked && self.policy_path.exists() {
            self.lock = lock_states(&self.policy_path, self.advisor.has_trial())?;
        }
        self.merge_stored_states()
    }

    /// Adds the stored states that this process has not read, so that a save loses nothing. Describes a sensor that
    /// only they show to be frozen.
    fn merge_stored_states(&mut self) -> anyhow::Result<Option<String>> {
        let versions = read_state_versions(&self.policy_path);
        if versions == self.state_versions {
            return Ok(None);
        }
        let state = SupervisorState::load_file(&self.policy_path)?;
        let mut trial_state = if self.advisor.has_trial() { TrialState::load_file(&self.policy_path)? } else { None };
        let schedule = self.advisor.get_accepted_schedule();
        let keeps_trial = schedule.is_some();
        if trial_state.take_if(|stored| schedule.is_some_and(|schedule| *schedule != stored.schedule)).is_some() {
            // The two records cannot be merged, and the next save must not destroy the stored one.
            let path = TrialState::get_path(&self.policy_path);
            let archive_path = path.with_extension(format!("{}.json", Timestamp::now().as_millisecond()));
            fs::rename(&path, archive_path).with_context(|| format!("cannot move {} away", path.display()))?;
            // The running trial has no file until the next save.
            self.saved_event_count = usize::MAX;
        }
        let initial_advisor = self.warm_up.as_mut().map(|warm_up| &mut warm_up.initial_advisor);
        let earlier_advisor = self.checkpoint.as_mut().map(|checkpoint| &mut checkpoint.advisor);
        for advisor in [Some(&mut self.advisor), initial_advisor, earlier_advisor].into_iter().flatten() {
            advisor.merge_states(state.clone(), trial_state.clone(), keeps_trial);
        }
        if trial_state.is_some() || self.advisor.has_trial() && !keeps_trial {
            // Loading the policy checks the trial's schedule.
            self.policy_version = None;
        }
        self.state_versions = versions;
        Ok(self.reader.merge_sensor_history(state.sensor_history))
    }

    pub fn save_state(&mut self) -> anyhow::Result<()> {
        self.write_states(false)
    }

    /// Like [`Self::save_state`], when no row follows. A warm-up then removes none of the stored records.
    pub fn save_final_state(&mut self) -> anyhow::Result<()> {
        self.write_states(true)
    }

    fn write_states(&mut self, is_final: bool) -> anyhow::Result<()> {
        self.follow_replaced_files()?;
        // The lock is only borrowed, so that a restart of its holder gets it back.
        let borrows_lock = self.lock.is_none() && self.has_decided;
        let borrowed_lock = if borrows_lock { lock_states(&self.policy_path, false)? } else { None };
        if borrowed_lock.is_some() {
            self.merge_stored_states()?;
        }
        if self.lock.is_some() || borrowed_lock.is_some() {
            self.advisor.set_sensor_history(self.reader.get_sensor_history());
            let unfinished_warm_up = self.warm_up.as_ref().filter(|warm_up| warm_up.is_followed() && !is_final);
            self.advisor.mark_warm_up_records(unfinished_warm_up.map(|warm_up| &warm_up.initial_advisor));
            let mut advisor = Cow::Borrowed(&self.advisor);
            if let Some(warm_up) = self.warm_up.as_ref().filter(|warm_up| !warm_up.is_followed()) {
                warm_up.discard_history(advisor.to_mut());
            }
            if advisor.is_reading_history() {
                advisor.to_mut().swap_history_states();
            }
            advisor.get_supervisor_state().save_file(&self.policy_path)?;
            // If the trial's save fails, a merge of this file would bring the revoked advice back.
            self.state_versions[0] = read_state_versions(&self.policy_path)[0];
            advisor.get_trial_state().map(|state| state.save_file(&self.policy_path)).transpose()?;
            self.state_versions = read_state_versions(&self.policy_path);
        }
        (self.saved_event_count, self.saved_step_count) = (self.advisor.count_events(), self.advisor.count_steps());
        self.saved_at = Instant::now();
        Ok(())
    }
}

fn read_file_version(path: &Path) -> FileVersion {
    let metadata = fs::metadata(path).map_err(|error| error.kind());
    metadata.map(|file| (file.ino(), file.size(), file.ctime(), file.ctime_nsec()))
}

fn read_state_versions(policy_path: &Path) -> [FileVersion; 2] {
    [SupervisorState::get_path(policy_path), TrialState::get_path(policy_path)].map(|path| read_file_version(&path))
}

/// Version 0.2.0 locks the same file.
fn get_lock_path(policy_path: &Path) -> PathBuf {
    policy_path.with_extension("trial.lock")
}

/// Returns `None` if another process holds the lock, unless it `is_required`.
fn lock_states(policy_path: &Path, is_required: bool) -> anyhow::Result<Option<File>> {
    let lock_path = get_lock_path(policy_path);
    let try_lock = || -> anyhow::Result<_> {
        lock_path.parent().map(fs::create_dir_all).transpose()?;
        let file = File::create(&lock_path)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if is_required => bail!("another process advises with this policy"),
            Err(TryLockError::WouldBlock) => Ok(None),
            result => Ok(result.map(|()| Some(file))?),
        }
    };
    try_lock().with_context(|| format!("cannot lock {}", lock_path.display()))
}
