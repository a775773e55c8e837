//! The Raft state on disk: `consensus/log.redb` and `consensus/ledger.redb` in the data directory.
//!
//! The directory `consensus` appears and disappears only by rename, so it is either complete or absent.

mod apply;
mod fault;
mod log;
mod state_machine;
mod table;
mod view;

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use openraft::LogIdOptionExt;
use pessimist_protocol::files::sync_directory;

pub use self::fault::{Fault, FaultLatch, StorageResult};
pub use self::log::LogStore;
pub use self::state_machine::{Snapshot, SnapshotData, StagedLedger, StateMachine};
pub use self::table::{Database, Row};
pub use self::view::LedgerView;
use crate::Error;
use crate::types::{Identity, LogId, StoredMembership};

const LOG_FILE: &str = "log.redb";
const LEDGER_FILE: &str = "ledger.redb";
const TEMPORARY_PREFIX: &str = "incoming-";

/// Exclusive access to the Raft state in a data directory.
pub struct DataDirectory {
    path: PathBuf,
    lock: File,
}

impl DataDirectory {
    pub fn acquire_lock(path: &Path) -> Result<Self, Error> {
        let describe_error = |error| Error::Storage(format!("cannot open {}: {error}", path.display()));
        fs::create_dir_all(path).map_err(describe_error)?;
        // Locking the directory itself needs no free space.
        let lock = File::open(path).map_err(describe_error)?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { path: path.into(), lock }),
            Err(TryLockError::Error(error)) => Err(describe_error(error)),
            Err(TryLockError::WouldBlock) => {
                Err(Error::InvalidRequest(format!("a running replica uses {}; stop it first", path.display())))
            }
        }
    }

    pub fn release_lock(&self) {
        // On failure, the lock is released when the process exits.
        self.lock.unlock().ok();
    }

    fn get_state_path(&self) -> PathBuf {
        self.path.join("consensus")
    }

    fn get_discarded_path(&self) -> PathBuf {
        self.path.join("consensus.discarded")
    }

    /// Whether this directory has ever belonged to a cluster.
    pub fn has_history(&self) -> StorageResult<bool> {
        Ok(self.get_state_path().try_exists()? || self.get_discarded_path().try_exists()?)
    }

    pub fn get_available_bytes(&self) -> StorageResult<u64> {
        let statistics = rustix::fs::statvfs(&self.path).map_err(io::Error::from)?;
        Ok(statistics.f_bavail * statistics.f_frsize)
    }

    /// Returns `None` if there is no Raft state. It must run on a blocking thread of a Tokio runtime.
    pub fn open_storage(&self) -> StorageResult<Option<Storage>> {
        let directory = self.get_state_path();
        if !directory.try_exists()? || fs::read_dir(&directory)?.next().is_none() {
            return Ok(None);
        }
        for entry in fs::read_dir(&directory)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(TEMPORARY_PREFIX) {
                fs::remove_file(entry.path())?;
            }
        }
        let faults = FaultLatch::default();
        let (log, identity) = LogStore::open_file(&directory.join(LOG_FILE), faults.clone())?;
        let ledger_path = directory.join(LEDGER_FILE);
        let state_machine = StateMachine::new(Database::open_file(&ledger_path)?, &ledger_path, faults.clone());
        Ok(Some(Storage { identity, log, state_machine, faults }))
    }

    /// Replaces the Raft state with an empty log and a copy of `ledger`, which `initialize` may then change.
    pub fn create_storage(
        &self,
        identity: Identity,
        ledger: Option<&LedgerView>,
        initialize: impl FnOnce(&StateMachine) -> StorageResult<()>,
    ) -> StorageResult<()> {
        let directory = self.path.join("consensus.new");
        remove_directory(&directory)?;
        fs::create_dir(&directory)?;
        LogStore::create_file(&directory.join(LOG_FILE), identity)?;
        let ledger_path = directory.join(LEDGER_FILE);
        let staged =
            StagedLedger::create_file(&ledger_path, |sink| ledger.map_or(Ok(()), |view| view.visit_chunks(sink)))?;
        let state_machine =
            StateMachine::new(staged.persist_database(&ledger_path)?, &ledger_path, FaultLatch::default());
        initialize(&state_machine)?;
        state_machine.make_durable()?;
        drop(state_machine);
        self.discard_storage()?;
        fs::rename(&directory, self.get_state_path())?;
        sync_parent_directory(&directory)
    }

    /// Moves the Raft state aside. An operator can still inspect it, and it prevents a later bootstrap.
    pub fn discard_storage(&self) -> StorageResult<()> {
        if self.get_state_path().try_exists()? {
            remove_directory(&self.get_discarded_path())?;
            fs::rename(self.get_state_path(), self.get_discarded_path())?;
            sync_parent_directory(&self.get_state_path())?;
        }
        Ok(())
    }
}

fn remove_directory(path: &Path) -> StorageResult<()> {
    if path.try_exists()? {
        fs::remove_dir_all(path)?;
    }
    Ok(())
}

fn sync_parent_directory(path: &Path) -> StorageResult<()> {
    Ok(sync_directory(path.parent().expect("path is inside a directory"))?)
}

#[derive(Clone)]
pub struct Storage {
    pub identity: Identity,
    pub log: LogStore,
    pub state_machine: StateMachine,
    pub faults: FaultLatch,
}

impl Storage {
    /// Returns the last log ID and the effective membership. The ledger can be ahead of the log after a snapshot.
    pub fn get_log_position(&self) -> StorageResult<(Option<LogId>, StoredMembership)> {
        let applied = self.state_machine.create_view()?.get_applied_state()?;
        let membership = self.log.find_membership(applied.last_log_id.next_index()).unwrap_or(applied.last_membership);
        Ok((self.log.get_last_log_id().max(applied.last_log_id), membership))
    }
}

#[cfg(test)]
mod tests {
    use openraft::testing::log::{StoreBuilder, Suite};
    use tempfile::TempDir;

    use super::*;
    use crate::types::{Cluster, TypeConfig};

    struct TemporaryStorage;

    impl StoreBuilder<TypeConfig, LogStore, StateMachine, TempDir> for TemporaryStorage {
        async fn build(&self) -> Result<(TempDir, LogStore, StateMachine), openraft::StorageError<TypeConfig>> {
            let temporary = TempDir::new().unwrap();
            let directory = DataDirectory::acquire_lock(temporary.path()).unwrap();
            let identity = Identity { cluster: Cluster { id: 1, epoch: 0 }, node_id: 1 };
            directory.create_storage(identity, None, |_| Ok(())).unwrap();
            let storage = directory.open_storage().unwrap().unwrap();
            Ok((temporary, storage.log, storage.state_machine))
        }
    }

    #[tokio::test]
    async fn storage_passes_the_openraft_suite() {
        Suite::test_all(TemporaryStorage).await.unwrap();
    }
}
