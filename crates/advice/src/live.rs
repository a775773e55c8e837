//! An advisor that follows the policy file and stores its trial's state.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use pessimist_task::{Row, RowReader, Task};

use crate::{AdvicePolicy, Advisor, Decision, TrialConfig, TrialState};

/// The inode, size and change time of a file, or why they are unknown.
type FileVersion = Result<(u64, u64, i64, i64), ErrorKind>;

pub struct LiveAdvisor {
    advisor: Advisor,
    task: Task,
    policy_path: PathBuf,
    policy_version: FileVersion,
    /// The trial's number of blocks and fallbacks when its state was last stored.
    saved_event_count: usize,
    /// Two processes would overwrite each other's blocks.
    _trial_lock: Option<File>,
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
        let lock_path = policy_path.with_extension("trial.lock");
        let lock_trial = |_| {
            lock_path.parent().map(fs::create_dir_all).transpose()?;
            let file = File::create(&lock_path)?;
            file.try_lock().context("another process runs this trial")?;
            anyhow::Ok(file)
        };
        let lock = trial.map(lock_trial).transpose().with_context(|| format!("cannot lock {}", lock_path.display()))?;
        if lock.is_some() {
            advisor.restore_trial_state(TrialState::load_file(policy_path)?);
        }
        let mut live = Self {
            saved_event_count: advisor.count_trial_events(),
            advisor,
            task: task.clone(),
            policy_path: policy_path.into(),
            policy_version: Err(ErrorKind::NotFound),
            _trial_lock: lock,
        };
        live.reload_policy();
        Ok(live)
    }

    /// Loads the policy file if it was replaced or removed, and returns whether it was.
    pub fn reload_policy(&mut self) -> bool {
        let metadata = fs::metadata(&self.policy_path).map_err(|error| error.kind());
        let version = metadata.map(|file| (file.ino(), file.size(), file.ctime(), file.ctime_nsec()));
        if std::mem::replace(&mut self.policy_version, version) == version {
            return false;
        }
        match version {
            Err(ErrorKind::NotFound) => self.advisor.remove_policy(),
            _ => self.advisor.set_policy(AdvicePolicy::load_file(&self.policy_path, &self.task)),
        }
        true
    }

    pub fn get_advisor(&self) -> &Advisor {
        &self.advisor
    }

    /// Decides a row whose advice the plant is meant to follow.
    pub fn decide_row(&mut self, row: &Row) -> Decision {
        self.reload_policy();
        let decision = self.advisor.decide_row(row);
        // A block that is not on record would later count as the plant's own operation.
        match (self.advisor.count_trial_events() != self.saved_event_count).then(|| self.save_state()) {
            Some(Err(error)) => Decision {
                timestamp: decision.timestamp,
                series: decision.series,
                ..Decision::decline_row(decision.setpoints.len(), Some(format!("{error:#}")))
            },
            _ => decision,
        }
    }

    /// Gives the site policy's advice for a row that is not acted on, and so is no part of the trial.
    pub fn preview_row(&mut self, row: &Row) -> Decision {
        self.reload_policy();
        self.advisor.preview_rows(std::slice::from_ref(row)).remove(0)
    }

    pub fn save_state(&mut self) -> anyhow::Result<()> {
        self.advisor.get_trial_state().map(|state| state.save_file(&self.policy_path)).transpose()?;
        self.saved_event_count = self.advisor.count_trial_events();
        Ok(())
    }
}
