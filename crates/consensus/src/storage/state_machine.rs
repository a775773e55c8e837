//! The ledger as openraft's state machine.
//!
//! Applying writes only to memory, because the log can replay it. A snapshot is not a copy: building one makes the table
//! durable so that the log can be compacted, and sending one streams a read transaction.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, RwLock};
use std::time::{Duration, Instant};

use futures::{Stream, StreamExt};
use openraft::alias::SnapshotOf;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftSnapshotBuilder};
use pessimist_protocol::runtime::run_blocking;
use redb::Durability;
use serde_bytes::ByteBuf;
use tempfile::TempPath;

use super::buffered::BufferedDatabase;
use super::fault::{FaultLatch, StorageResult};
use super::table::{Database, Row, put_row};
use super::view::{ARCHIVE_KEY, LedgerView, LedgerWriter, read_applied_state};
use super::{TEMPORARY_PREFIX, sync_parent_directory};
use crate::archive::{ArchiveCommand, ArchiveState, Gate};
use crate::types::{Entry, LogId, SnapshotMeta, StoredMembership, TypeConfig};

const MAX_APPLY_BATCH: usize = 1024;

pub enum SnapshotData {
    /// This node's ledger.
    Local(Box<LedgerView>),
    Received(StagedLedger),
}

pub type Snapshot = SnapshotOf<TypeConfig, SnapshotData>;

/// A durable ledger file that is deleted unless it is persisted.
pub struct StagedLedger {
    database: BufferedDatabase,
    path: TempPath,
}

impl StagedLedger {
    /// Writes the rows that `produce_chunks` passes to its argument into a new file next to `destination`.
    pub fn create_file(
        destination: &Path,
        produce_chunks: impl FnOnce(&mut dyn FnMut(Vec<Row>) -> bool) -> StorageResult<()>,
    ) -> StorageResult<Self> {
        let directory = destination.parent().expect("destination is a file");
        let path = tempfile::Builder::new().prefix(TEMPORARY_PREFIX).tempfile_in(directory)?.into_temp_path();
        let database = Database::create_file(&path)?;
        database.run_transaction(Durability::Immediate, |table| {
            let mut result = Ok(());
            produce_chunks(&mut |chunk| {
                result = chunk.iter().try_for_each(|(key, value)| put_row(table, key, value));
                result.is_ok()
            })?;
            result
        })?;
        Ok(Self { database: BufferedDatabase::new(database)?, path })
    }

    /// Applies those of `entries` that follow the last applied one, and returns the archive's state after them.
    pub fn append_entries(&self, mut entries: Vec<Entry>) -> StorageResult<Option<ArchiveState>> {
        self.database.run_transaction(|transaction| {
            let next_index = read_applied_state(&transaction.state)?.last_log_id.next_index();
            entries.retain(|entry| entry.log_id.index >= next_index);
            LedgerWriter { transaction, faults: &FaultLatch::default() }.apply_entries(entries)
        })?;
        self.database.flush_buffers(Durability::Immediate)?;
        self.database.get_state().get_record(ARCHIVE_KEY)
    }

    /// Atomically replaces `destination`.
    pub fn persist_database(self, destination: &Path) -> StorageResult<BufferedDatabase> {
        self.path.persist(destination).map_err(io::Error::from)?;
        sync_parent_directory(destination)?;
        Ok(self.database)
    }
}

#[derive(Clone)]
pub struct StateMachine {
    database: Arc<RwLock<Arc<BufferedDatabase>>>,
    path: PathBuf,
    faults: FaultLatch,
    /// The time spent applying entries since the last checkpoint.
    replay_duration: Arc<Mutex<Duration>>,
    /// Absent outside a node's storage, as is `blob_directory`.
    pub(super) gate: Option<Gate>,
    blob_directory: Option<Arc<Path>>,
}

impl StateMachine {
    pub fn new(database: Database, path: &Path, faults: FaultLatch) -> StorageResult<Self> {
        Ok(Self::from_buffered(BufferedDatabase::new(database)?, path, faults))
    }

    pub(super) fn from_buffered(database: BufferedDatabase, path: &Path, faults: FaultLatch) -> Self {
        let database = Arc::new(RwLock::new(Arc::new(database)));
        Self { database, path: path.into(), faults, replay_duration: Arc::default(), gate: None, blob_directory: None }
    }

    /// Estimates how long a restart after a crash would apply entries again.
    pub fn get_replay_duration(&self) -> Duration {
        *self.replay_duration.lock().expect("no holder panics")
    }

    /// Estimates the memory of the applied writes that the next checkpoint moves to the file.
    pub fn count_buffered_bytes(&self) -> usize {
        self.get_database().count_buffered_bytes()
    }

    pub(super) fn with_node_storage(self, gate: Gate, blob_directory: &Path) -> StorageResult<Self> {
        let state_machine = Self { gate: Some(gate), blob_directory: Some(blob_directory.into()), ..self };
        state_machine.update_gate().map(|()| state_machine)
    }

    fn update_gate(&self) -> StorageResult<()> {
        if let Some(gate) = &self.gate {
            gate.record_applied(self.create_view()?.get_archive_state()?);
        }
        Ok(())
    }

    fn get_database(&self) -> Arc<BufferedDatabase> {
        self.database.read().expect("no holder panics").clone()
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn create_view(&self) -> StorageResult<LedgerView> {
        Ok(LedgerView::new(self.get_database(), self.faults.clone(), self.blob_directory.clone()))
    }

    pub fn apply_entries(&self, entries: Vec<Entry>) -> StorageResult<Vec<Option<ByteBuf>>> {
        let faults = &self.faults;
        // After a power loss, a recovery waits for a removed voter unless a disk shows that the removal was committed.
        // A node must likewise know the archive's mode without reaching the archive.
        let is_needed_early = |entry: &Entry| {
            matches!(entry.payload, EntryPayload::Membership(_)) || ArchiveCommand::from_entry(entry).is_some()
        };
        let needs_checkpoint = entries.iter().any(is_needed_early);
        let responses = self.get_database().run_transaction(|transaction| {
            let start = Instant::now();
            let responses = LedgerWriter { transaction, faults }.apply_entries(entries);
            *self.replay_duration.lock().expect("no holder panics") += start.elapsed();
            responses
        })?;
        if needs_checkpoint {
            self.make_durable()?;
        }
        self.update_gate().map(|()| responses)
    }

    pub fn install_ledger(&self, staged: StagedLedger) -> StorageResult<()> {
        let database = Arc::new(staged.persist_database(&self.path)?);
        let replaced = std::mem::replace(&mut *self.database.write().expect("no holder panics"), database);
        // Closing writes to the disk, so it happens after the lock is released.
        drop(replaced);
        self.update_gate()
    }

    pub fn make_durable(&self) -> StorageResult<()> {
        *self.replay_duration.lock().expect("no holder panics") = Duration::ZERO;
        self.get_database().flush_buffers(Durability::Immediate)
    }

    fn create_snapshot(&self) -> StorageResult<Snapshot> {
        let view = self.create_view()?;
        Ok(Snapshot { meta: view.get_applied_state()?, snapshot: SnapshotData::Local(Box::new(view)) })
    }

    async fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Self) -> StorageResult<T> + Send + 'static,
    ) -> io::Result<T> {
        let state_machine = self.clone();
        Ok(self.faults.record_failure(run_blocking(move || operation(&state_machine)).await)?)
    }
}

impl RaftSnapshotBuilder<TypeConfig> for StateMachine {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        self.run_operation(|state_machine| {
            // The view precedes the fsync, so that the log is never compacted past the durable state.
            let snapshot = state_machine.create_snapshot()?;
            state_machine.make_durable()?;
            Ok(snapshot)
        })
        .await
    }
}

impl RaftStateMachine<TypeConfig> for StateMachine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let meta = self.run_operation(Self::create_snapshot).await?.meta;
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        let mut batches = entries.ready_chunks(MAX_APPLY_BATCH);
        while let Some(batch) = batches.next().await {
            let (entries, responders): (Vec<_>, Vec<_>) = batch.into_iter().collect::<io::Result<_>>()?;
            if let Some(gate) = &self.gate
                && !self.faults.record_failure(gate.wait_for_release(&entries).await)?
            {
                return Err(io::Error::other("the storage was closed"));
            }
            let responses = self.run_operation(|state_machine| state_machine.apply_entries(entries)).await?;
            for (responder, response) in responders.into_iter().zip(responses) {
                if let Some(responder) = responder {
                    responder.send(response);
                }
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _meta: &SnapshotMeta, data: SnapshotData) -> io::Result<()> {
        self.run_operation(|state_machine| {
            let staged = match data {
                SnapshotData::Received(staged) => staged,
                SnapshotData::Local(view) => {
                    StagedLedger::create_file(&state_machine.path, |sink| view.visit_chunks(sink))?
                }
            };
            state_machine.install_ledger(staged)
        })
        .await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let snapshot = self.run_operation(Self::create_snapshot).await?;
        Ok(snapshot.meta.last_log_id.is_some().then_some(snapshot))
    }
}
