//! The input of `local`, validated before any process starts.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use pessimist_check::ReferenceCheck;
use pessimist_ledger::SiteId;
use pessimist_site::{SiteLog, list_site_logs};
use pessimist_task::Task;

pub struct TaskDirectory {
    /// Absolute, as are the log paths.
    pub path: PathBuf,
    pub task: Task,
    pub site_logs: BTreeMap<SiteId, SiteLog>,
}

impl TaskDirectory {
    pub fn from_path(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let task = Task::load_file(path.join("task.toml"))?;
        ReferenceCheck::from_task(&task, &path)?;
        Ok(Self { site_logs: list_site_logs(&path)?, path, task })
    }
}
