//! `tasks/`: the text of each task that the site has run, checked or installed. One site.toml serves them all.

use std::path::{Path, PathBuf};

use anyhow::Context;
use pessimist_files::{PUBLIC_MODE, inherit_owner};
use pessimist_task::Task;
use pessimist_types::Hash;
use serde::{Deserialize, Serialize};

use crate::records::{read_record, write_record};

const DIRECTORY_NAME: &str = "tasks";

#[derive(Serialize, Deserialize)]
struct TaskRecord {
    task_text: String,
    /// The version from which the site last started to train on this text.
    base_version: Option<u64>,
}

fn get_directory(data_directory: &Path) -> PathBuf {
    data_directory.join(DIRECTORY_NAME)
}

/// `base_version` is given for the task of a run. A failure is only logged, since a full disk must not stop the caller.
pub fn record_task(data_directory: &Path, task_text: &str, base_version: Option<u64>) {
    let directory = get_directory(data_directory);
    let path = directory.join(format!("{:.16}.json", Hash::digest_bytes(task_text.as_bytes())));
    let write_task = || {
        if base_version.is_none() && read_record::<TaskRecord>(&path).is_ok_and(|record| record.is_some()) {
            return Ok(());
        }
        std::fs::create_dir(&directory).or_else(|error| if directory.is_dir() { Ok(()) } else { Err(error) })?;
        write_record(&path, &TaskRecord { task_text: task_text.into(), base_version }, PUBLIC_MODE)?;
        // Root may run `check-log`.
        anyhow::Ok(inherit_owner(&directory)?)
    };
    if let Err(error) = write_task().with_context(|| format!("cannot record the task in {}", directory.display())) {
        tracing::warn!("{error:#}");
    }
}

/// Skips a damaged record, and a task that this build cannot read.
fn read_tasks(data_directory: &Path) -> impl Iterator<Item = (Task, TaskRecord)> {
    let has_directory = !data_directory.as_os_str().is_empty();
    let entries = has_directory.then(|| std::fs::read_dir(get_directory(data_directory)).ok()).flatten();
    entries.into_iter().flatten().filter_map(|entry| {
        let record: TaskRecord = read_record(&entry.ok()?.path()).ok()??;
        Some((Task::parse_toml(&record.task_text).ok()?, record))
    })
}

pub(crate) fn list_tasks(data_directory: &Path) -> Vec<Task> {
    read_tasks(data_directory).map(|(task, _)| task).collect()
}

/// Lists the texts, most recently trained first.
pub(crate) fn list_recorded_texts(data_directory: &Path) -> Vec<String> {
    let mut records: Vec<_> = read_tasks(data_directory).map(|(_, record)| record).collect();
    records.sort_by_key(|record| std::cmp::Reverse(record.base_version));
    records.into_iter().map(|record| record.task_text).collect()
}

/// Returns the task and its text from the last run after `version` that had the hash of `task`. It differs only in
/// what the hash omits, such as `[columns]`.
pub fn find_later_revision(data_directory: &Path, task: &Task, version: u64) -> Option<(Task, String)> {
    let hash = task.compute_hash();
    let later = read_tasks(data_directory)
        .filter(|(other, record)| record.base_version >= Some(version) && other.compute_hash() == hash);
    later.max_by_key(|(_, record)| record.base_version).map(|(task, record)| (task, record.task_text))
}
