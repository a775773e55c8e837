//! The input of `local`, validated before any process starts.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use pessimist_agent::{SiteLog, list_site_logs};
use pessimist_reference_check::{ReferenceCheck, Sandbox, TaskBundle};
use pessimist_task::Task;
use pessimist_types::SiteId;

pub struct TaskDirectory {
    /// Absolute, as are the log paths.
    pub path: PathBuf,
    pub task: Task,
    pub bundle: Arc<TaskBundle>,
    pub site_logs: BTreeMap<SiteId, SiteLog>,
}

impl TaskDirectory {
    pub fn from_path(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let bundle = Arc::new(TaskBundle::from_path(&path)?);
        ReferenceCheck::from_bundle(bundle.clone(), Sandbox::allow_everything())?;
        Ok(Self { site_logs: list_site_logs(&path)?, path, task: bundle.get_task().clone(), bundle })
    }
}
