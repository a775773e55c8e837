//! The Raft state on disk: `consensus/log.redb` and `consensus/ledger.redb` in the data directory.
//!
//! The directory `consensus` appears and disappears only by rename, so it is either complete or absent.

mod apply;
mod backend;
mod buffered;
mod fault;
mod flushed;
mod log;
mod replaced;
mod reserve;
mod row_cache;
mod runtime_record;
mod simulated;
mod state_machine;
mod table;
mod view;
mod write_buffer;

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use openraft::LogIdOptionExt;
use pessimist_files::{FileLock, PUBLIC_MODE, sync_directory, write_atomically};
use pessimist_ledger::NodeId;

pub use self::buffered::BufferedDatabase;
pub use self::fault::{Fault, FaultLatch, StorageResult};
pub use self::log::{LogStore, MAX_BATCH_BYTES, count_command_bytes};
pub use self::replaced::{apply_stored_log, list_replaced_states};
pub use self::runtime_record::{RuntimeRecord, get_runtime_directory, get_runtime_record_path};
pub use self::simulated::SimulatedStorage;
pub use self::state_machine::{Snapshot, SnapshotData, StagedLedger, StateMachine};
pub use self::table::{Database, Row};
pub use self::view::LedgerView;
use crate::archive::Gate;
use crate::types::{Identity, LogId, StoredMembership, list_members};
use crate::{Config, Error, Member, Role};

const LOG_FILE: &str = "log.redb";
const LEDGER_FILE: &str = "ledger.redb";
/// Where the blob store keeps the models and the history files.
const BLOB_DIRECTORY: &str = "blobs/versions";
/// Beside `consensus`, until that exists. It holds the node's name and ID.
const RESERVED_ID_FILE: &str = "reserved-node-id";
const TEMPORARY_PREFIX: &str = "incoming-";

/// Exclusive access to the Raft state in a data directory.
pub struct DataDirectory {
    path: PathBuf,
    lock: FileLock,
    pub runtime_record: Arc<RuntimeRecord>,
}

impl DataDirectory {
    pub fn from_config(config: &Config) -> Result<Self, Error> {
        let mut directory = Self::acquire_lock(&config.data_directory)?;
        #[cfg(target_os = "linux")]
        if let Err(error) = directory.rewrite_copy_on_write_files() {
            tracing::warn!(%error, "cannot turn off copy-on-write for the Raft files; a full disk can stop commits");
        }
        let path = get_runtime_record_path(&config.runtime_directory, &config.node.consensus_address);
        match RuntimeRecord::open_file(&path, &config.data_directory) {
            Ok(record) => directory.runtime_record = record.into(),
            Err(error) => tracing::warn!(
                path = %path.display(), %error,
                "cannot keep the runtime record; every restart of this node recovers as after a power loss"
            ),
        }
        Ok(directory)
    }

    fn acquire_lock(path: &Path) -> Result<Self, Error> {
        let describe_error = |error| Error::Storage(format!("cannot open {}: {error}", path.display()));
        fs::create_dir_all(path).map_err(describe_error)?;
        // Locking the directory itself needs no free space.
        match FileLock::try_acquire(File::open(path).map_err(describe_error)?) {
            Ok(lock) => Ok(Self { path: path.into(), lock, runtime_record: Arc::default() }),
            Err(TryLockError::Error(error)) => Err(describe_error(error)),
            Err(TryLockError::WouldBlock) => {
                Err(Error::InvalidRequest(format!("a running replica uses {}; stop it first", path.display())))
            }
        }
    }

    pub fn release_lock(&self) {
        self.lock.release_lock();
    }

    /// Withdraws the proof that the disk is current.
    pub fn require_recovery(&self) {
        self.runtime_record.update_state(|state| state.is_recovered = false);
    }

    fn get_state_path(&self) -> PathBuf {
        self.path.join("consensus")
    }

    fn get_discarded_path(&self) -> PathBuf {
        self.path.join("consensus.discarded")
    }

    /// Whether this directory has ever belonged to a cluster.
    pub fn has_history(&self) -> StorageResult<bool> {
        Ok(self.get_state_path().try_exists()?
            || self.get_discarded_path().try_exists()?
            || self.has_replaced_state()?)
    }

    /// Returns the ID that an earlier process reserved for the node `name`, or else durably reserves `new_id`.
    pub fn reserve_id(&self, name: &str, new_id: NodeId) -> StorageResult<NodeId> {
        let path = self.path.join(RESERVED_ID_FILE);
        let text = fs::read_to_string(&path).unwrap_or_default();
        if let Some(id) = text.strip_prefix(&format!("{name} ")).and_then(|id| id.parse().ok()) {
            return Ok(id);
        }
        write_atomically(&path, format!("{name} {new_id}").as_bytes(), PUBLIC_MODE)?;
        Ok(new_id)
    }

    pub fn get_available_bytes(&self) -> StorageResult<u64> {
        let statistics = rustix::fs::statvfs(&self.path).map_err(io::Error::from)?;
        Ok(statistics.f_bavail * statistics.f_frsize)
    }

    /// Returns `None` if there is no Raft state. It must run on a blocking thread of a Tokio runtime.
    pub fn open_storage(&self) -> StorageResult<Option<Storage>> {
        let directory = self.get_state_path();
        if !directory.try_exists()? || fs::read_dir(&directory)?.next().is_none() {
            self.require_recovery();
            return Ok(None);
        }
        // A node whose Raft state is deleted later must take a new ID.
        if self.path.join(RESERVED_ID_FILE).try_exists()? {
            fs::remove_file(self.path.join(RESERVED_ID_FILE))?;
        }
        for entry in fs::read_dir(&directory)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(TEMPORARY_PREFIX) {
                fs::remove_file(entry.path())?;
            }
        }
        let faults = FaultLatch::default();
        let (log, identity) =
            LogStore::open_file(&directory.join(LOG_FILE), faults.clone(), self.runtime_record.clone())?;
        let ledger_path = directory.join(LEDGER_FILE);
        let state_machine = StateMachine::new(Database::open_file(&ledger_path)?, &ledger_path, faults.clone())?;
        let state_machine = state_machine.with_node_storage(Gate::new(log.clone()), &self.path.join(BLOB_DIRECTORY))?;
        Ok(Some(Storage { identity, log, state_machine, faults }))
    }

    /// Replaces the Raft state with an empty log and an empty ledger, which `initialize` may then change.
    pub fn create_storage(
        &self,
        identity: Identity,
        initialize: impl FnOnce(&StateMachine) -> StorageResult<()>,
    ) -> StorageResult<()> {
        let transaction_id = self.write_storage(identity, initialize)?;
        // A new ID has made no promises.
        self.runtime_record.update_state(|state| {
            (state.node_id, state.transaction_id) = (identity.node_id, Some(transaction_id));
            state.mark_recovered(None);
        });
        Ok(())
    }

    /// Like [`Self::create_storage`], but leaves the state unproven. Returns the ID of the log's transaction.
    pub fn write_storage(
        &self,
        identity: Identity,
        initialize: impl FnOnce(&StateMachine) -> StorageResult<()>,
    ) -> StorageResult<u64> {
        let directory = self.path.join("consensus.new");
        let transaction_id = write_state(&directory, identity, None, initialize)?;
        self.move_to_replaced_directory()?;
        fs::rename(&directory, self.get_state_path())?;
        sync_parent_directory(&directory)?;
        Ok(transaction_id)
    }

    /// Without a Raft state, takes the one that a recovery has written for `epoch`. Returns whether there was one.
    ///
    /// An administrator may have copied it twice, so it recovers like any old disk.
    pub fn take_recovered_state(&self, epoch: u64) -> StorageResult<bool> {
        let path = get_recovered_path(&self.path, epoch);
        let is_present = path.try_exists()?;
        if is_present {
            fs::rename(&path, self.get_state_path())?;
            sync_parent_directory(&path)?;
        }
        Ok(is_present)
    }

    /// Moves aside a Raft state that its cluster no longer needs. An administrator can still inspect it, and it
    /// prevents a later bootstrap.
    pub fn discard_storage(&self) -> StorageResult<()> {
        if self.get_state_path().try_exists()? {
            remove_directory(&self.get_discarded_path())?;
            fs::rename(self.get_state_path(), self.get_discarded_path())?;
            sync_parent_directory(&self.get_state_path())?;
        }
        Ok(())
    }

    /// Deletes a Raft state that has no log. The directory keeps its history.
    pub fn delete_storage(&self) -> StorageResult<()> {
        if !self.get_discarded_path().try_exists()? && !self.has_replaced_state()? {
            return self.discard_storage();
        }
        let directory = self.path.join("consensus.new");
        remove_directory(&directory)?;
        fs::rename(self.get_state_path(), &directory)?;
        remove_directory(&directory)
    }
}

fn get_recovered_path(data_directory: &Path, epoch: u64) -> PathBuf {
    data_directory.join(format!("consensus.epoch-{epoch}"))
}

/// Writes the state for [`DataDirectory::take_recovered_state`]: a copy of `ledger`, which `initialize` may then
/// change.
pub fn write_recovered_state(
    data_directory: &Path,
    identity: Identity,
    ledger: &LedgerView,
    initialize: impl FnOnce(&StateMachine) -> StorageResult<()>,
) -> StorageResult<()> {
    write_state(&get_recovered_path(data_directory, identity.cluster.epoch), identity, Some(ledger), initialize)
        .map(drop)
}

/// Returns the ID of the log's transaction.
fn write_state(
    directory: &Path,
    identity: Identity,
    ledger: Option<&LedgerView>,
    initialize: impl FnOnce(&StateMachine) -> StorageResult<()>,
) -> StorageResult<u64> {
    remove_directory(directory)?;
    fs::create_dir_all(directory)?;
    let transaction_id = LogStore::create_file(&directory.join(LOG_FILE), identity)?;
    let ledger_path = directory.join(LEDGER_FILE);
    let staged = StagedLedger::create_file(&ledger_path, |sink| ledger.map_or(Ok(()), |view| view.visit_chunks(sink)))?;
    let state_machine =
        StateMachine::from_buffered(staged.persist_database(&ledger_path)?, &ledger_path, FaultLatch::default());
    initialize(&state_machine)?;
    state_machine.make_durable()?;
    Ok(transaction_id)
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
    pub fn get_gate(&self) -> &Gate {
        self.state_machine.gate.as_ref().expect("`open_storage` adds it")
    }

    /// Returns the last log ID and the effective membership. The ledger can be ahead of the log after a snapshot.
    pub fn get_log_position(&self) -> StorageResult<(Option<LogId>, StoredMembership)> {
        let applied = self.state_machine.create_view()?.get_applied_state()?;
        let membership =
            self.log.list_memberships(applied.last_log_id.next_index()).pop().unwrap_or(applied.last_membership);
        Ok((self.log.get_last_log_id().max(applied.last_log_id), membership))
    }

    /// Returns the name under which the membership lists this storage's node ID.
    pub fn find_owner_name(&self) -> StorageResult<Option<String>> {
        Ok(self.get_log_position()?.1.get_node(&self.identity.node_id).map(|record| record.peer.name.clone()))
    }

    /// Returns the replicas that have joined and await their promotion, and those whose removal may be uncommitted.
    pub fn list_possible_voters(&self) -> StorageResult<Vec<Member>> {
        let applied = self.state_machine.create_view()?.get_applied_state()?;
        let mut memberships = self.log.list_memberships(applied.last_log_id.next_index());
        memberships.insert(0, applied.last_membership);
        let effective = memberships.pop().expect("the list has the applied membership");
        let mut members = memberships.pop().map(|previous| list_members(previous.membership())).unwrap_or_default();
        members.retain(|member| member.is_voter && effective.voter_ids().all(|id| id != member.id));
        members.extend(list_members(effective.membership()).into_iter().filter(|member| {
            let has_joined = effective.get_node(&member.id).is_some_and(|record| !record.is_placeholder);
            has_joined && member.role == Role::Voter && !member.is_voter
        }));
        Ok(members)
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
            directory.create_storage(identity, |_| Ok(())).unwrap();
            let storage = directory.open_storage().unwrap().unwrap();
            Ok((temporary, storage.log, storage.state_machine))
        }
    }

    #[tokio::test]
    async fn storage_passes_the_openraft_suite() {
        Suite::test_all(TemporaryStorage).await.unwrap();
    }
}
