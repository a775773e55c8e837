//! Raft states that another history has replaced. Each has the layout of a backup, and only an administrator deletes
//! it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use openraft::LogIdOptionExt;
use pessimist_protocol::runtime::get_system_time_ms;

use super::{
    BLOB_DIRECTORY, DataDirectory, Database, FaultLatch, LOG_FILE, LogStore, StateMachine, StorageResult,
    sync_parent_directory,
};

const REPLACED_PREFIX: &str = "consensus.replaced-";

/// Lists the oldest first.
pub fn list_replaced_states(data_directory: &Path) -> std::io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(data_directory)?.flatten();
    let entries = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(REPLACED_PREFIX));
    let mut paths = Vec::from_iter(entries.map(|entry| entry.path()));
    paths.sort();
    Ok(paths)
}

impl DataDirectory {
    pub(super) fn has_replaced_state(&self) -> StorageResult<bool> {
        Ok(!list_replaced_states(&self.path)?.is_empty())
    }

    /// Moves the Raft state to a new directory, with hard links to the blobs, since the blob store deletes those that
    /// the new history does not name.
    pub fn move_to_replaced_directory(&self) -> StorageResult<()> {
        let state_path = self.get_state_path();
        if !state_path.try_exists()? {
            return Ok(());
        }
        if let Err(error) = link_files(&self.path.join(BLOB_DIRECTORY), &state_path.join(BLOB_DIRECTORY)) {
            tracing::warn!(%error, "cannot link the models of the replaced Raft state");
        }
        let create_path = |number: u64| self.path.join(format!("{REPLACED_PREFIX}{number}"));
        let path: PathBuf =
            (get_system_time_ms()..).map(create_path).find(|path| !path.exists()).expect("endless range");
        fs::rename(state_path, &path)?;
        sync_parent_directory(&path)?;
        tracing::warn!(
            path = %path.display(),
            "kept the replaced Raft state, which may hold later changes; `pessimist recover` accepts it as a backup"
        );
        Ok(())
    }
}

fn link_files(source: &Path, destination: &Path) -> std::io::Result<()> {
    if !source.try_exists()? {
        return Ok(());
    }
    fs::create_dir_all(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let link = destination.join(entry.file_name());
        if !link.exists()
            && let Err(error) = fs::hard_link(entry.path(), link)
            && entry.path().exists()
        {
            return Err(error);
        }
    }
    pessimist_files::sync_directory(destination)
}

/// If `directory` has a log, applies the rest of its log to `ledger_path`, which is a copy of its ledger.
///
/// It must run on a thread of a Tokio runtime.
pub fn apply_stored_log(directory: &Path, ledger_path: &Path) -> Result<(), crate::Error> {
    let log_path = directory.join(LOG_FILE);
    if !log_path.exists() {
        return Ok(());
    }
    let apply_log = || {
        // Opening a log writes to its file.
        let log_copy = tempfile::NamedTempFile::new_in(ledger_path.parent().expect("ledger_path is a file"))?;
        fs::copy(log_path, &log_copy)?;
        let (log, _) = LogStore::open_file(log_copy.path(), FaultLatch::default(), Arc::default())?;
        let state_machine = StateMachine::new(Database::open_file(ledger_path)?, ledger_path, FaultLatch::default())?;
        let start_index = state_machine.create_view()?.get_applied_state()?.last_log_id.next_index();
        state_machine.apply_entries(log.list_recoverable_entries(start_index))?;
        state_machine.make_durable()
    };
    Ok(apply_log()?)
}
