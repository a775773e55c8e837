//! The Raft log, the vote and the node's identity.
//!
//! Compaction bounds the log, so all of it is also in memory and reads never touch the disk. One task writes, and
//! commits everything that was queued during the previous fsync in one transaction.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::{RangeBounds, RangeInclusive};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use pessimist_ledger::Command;
use redb::Durability;
use tokio::sync::{mpsc, oneshot};

use super::fault::{Fault, FaultLatch, StorageResult};
use super::runtime_record::RuntimeRecord;
use super::table::{Database, ReadRows, Row, create_index_key, decode_record, delete_rows, encode_record, put_row};
use crate::types::{Entry, Identity, LogId, StoredMembership, TypeConfig, Vote};

const IDENTITY_KEY: &[u8] = b"identity";
const VOTE_KEY: &[u8] = b"vote";
const PURGED_KEY: &[u8] = b"purged";
/// The random IDs of the last two transactions. A process can die after a commit, before it updates the runtime record.
const TRANSACTION_IDS_KEY: &[u8] = b"transaction-ids-v1";
const ENTRY_PREFIX: u8 = 0;
/// The size of the commands at which a message takes no further one. Most have 100 bytes to a few hundred kilobytes.
pub const MAX_BATCH_BYTES: usize = 1 << 20;

#[derive(Default)]
struct LogContents {
    vote: Option<Vote>,
    last_purged: Option<LogId>,
    entries: BTreeMap<u64, Entry>,
}

impl LogContents {
    fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.last_purged)
    }
}

/// Whether a later proposal comes from a node that had applied the entry at `index`.
fn has_commit_proof(entries: &BTreeMap<u64, Entry>, index: u64) -> bool {
    let is_proof =
        |entry: &Entry| matches!(&entry.payload, EntryPayload::Normal(proposal) if proposal.origin_index >= index);
    entries.range(index..).any(|(_, entry)| is_proof(entry))
}

pub fn count_command_bytes(entry: &Entry) -> usize {
    if let EntryPayload::Normal(proposal) = &entry.payload { proposal.command.len() } else { 0 }
}

fn is_publication(entry: &Entry) -> bool {
    let EntryPayload::Normal(proposal) = &entry.payload else { return false };
    matches!(
        pessimist_ledger::decode_value(&proposal.command),
        Ok(Command::PublishInitialVersion { .. } | Command::Publish(_) | Command::SubmitCandidate(_))
    )
}

struct Write {
    /// A half-open range of entry indexes.
    deleted: Option<(u64, u64)>,
    rows: Vec<Row>,
    on_durable: Box<dyn FnOnce(StorageResult<()>) + Send>,
}

#[derive(Clone)]
pub struct LogStore {
    contents: Arc<Mutex<LogContents>>,
    writes: mpsc::UnboundedSender<Write>,
}

impl LogStore {
    /// Returns the ID of the first transaction.
    pub fn create_file(path: &Path, identity: Identity) -> StorageResult<u64> {
        Self::initialize_database(&Database::create_file(path)?, identity)
    }

    pub(super) fn initialize_database(database: &Database, identity: Identity) -> StorageResult<u64> {
        let transaction_id = generate_transaction_id();
        database.run_transaction(Durability::Immediate, |table| {
            put_row(table, TRANSACTION_IDS_KEY, &encode_record(&[transaction_id; 2]))?;
            put_row(table, IDENTITY_KEY, &encode_record(&identity))
        })?;
        Ok(transaction_id)
    }

    /// Blocks while it loads the log. The file closes when the last clone is dropped.
    pub fn open_file(
        path: &Path,
        faults: FaultLatch,
        runtime_record: Arc<RuntimeRecord>,
    ) -> StorageResult<(Self, Identity)> {
        Self::open_database(Database::open_file(path)?, faults, runtime_record)
    }

    pub(super) fn open_database(
        database: Database,
        faults: FaultLatch,
        runtime_record: Arc<RuntimeRecord>,
    ) -> StorageResult<(Self, Identity)> {
        let table = database.open_read_table()?;
        let identity: Identity =
            table.get_record(IDENTITY_KEY)?.ok_or(Fault::Corrupt("the log has no identity".into()))?;
        let mut contents = LogContents {
            vote: table.get_record(VOTE_KEY)?,
            last_purged: table.get_record(PURGED_KEY)?,
            entries: BTreeMap::new(),
        };
        for row in table.scan_rows(&[ENTRY_PREFIX], &[ENTRY_PREFIX + 1])? {
            let entry: Entry = decode_record(&row?.1)?;
            contents.entries.insert(entry.log_id.index, entry);
        }
        let transaction_ids: Option<[u64; 2]> = table.get_record(TRANSACTION_IDS_KEY)?;
        drop(table);
        runtime_record.update_state(|state| {
            state.is_recovered &= transaction_ids.zip(state.transaction_id).is_some_and(|(ids, id)| ids.contains(&id));
            (state.node_id, state.transaction_id) = (identity.node_id, transaction_ids.map(|[_, last_id]| last_id));
        });
        let (writes, queue) = mpsc::unbounded_channel();
        tokio::task::spawn_blocking(move || run_writer(&database, queue, &faults, &runtime_record));
        Ok((Self { contents: Arc::new(Mutex::new(contents)), writes }, identity))
    }

    fn lock_contents(&self) -> MutexGuard<'_, LogContents> {
        self.contents.lock().expect("no holder panics")
    }

    pub fn get_vote(&self) -> Option<Vote> {
        self.lock_contents().vote
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.lock_contents().get_last_log_id()
    }

    pub fn has_entry(&self, log_id: LogId) -> bool {
        self.lock_contents().entries.get(&log_id.index).is_some_and(|entry| entry.log_id == log_id)
    }

    /// Returns those entries of `indexes` that the log has. The range may be empty.
    pub fn list_entries(&self, indexes: RangeInclusive<u64>) -> Vec<Entry> {
        let entries = &self.lock_contents().entries;
        let entries = entries.range(indexes.start()..).take_while(|(index, _)| indexes.contains(index));
        entries.map(|(_, entry)| entry.clone()).collect()
    }

    /// Returns the lowest index from which the commands before `end_index` have at most `max_bytes`, or 0 if all do.
    pub fn find_suffix_start(&self, end_index: u64, max_bytes: usize) -> u64 {
        let mut byte_count = 0;
        let exceeds_limit = |(_, entry): &(&u64, &Entry)| {
            byte_count += count_command_bytes(entry);
            byte_count > max_bytes
        };
        self.lock_contents().entries.range(..end_index).rfind(exceeds_limit).map_or(0, |(index, _)| index + 1)
    }

    pub fn count_bytes(&self, indexes: RangeInclusive<u64>) -> usize {
        let entries = &self.lock_contents().entries;
        let entries = entries.range(indexes.start()..).take_while(|(index, _)| indexes.contains(index));
        entries.map(|(_, entry)| count_command_bytes(entry)).sum()
    }

    pub fn find_last_index(&self, start_index: u64, predicate: impl Fn(&Entry) -> bool) -> Option<u64> {
        self.lock_contents().entries.range(start_index..).rfind(|(_, entry)| predicate(entry)).map(|(&index, _)| index)
    }

    /// Atomically makes this the log of another cluster, with `entries` after `last_purged`.
    pub async fn replace_log(
        &self,
        identity: Identity,
        vote: Vote,
        last_purged: LogId,
        entries: Vec<Entry>,
    ) -> StorageResult<()> {
        let mut rows = vec![
            (IDENTITY_KEY.into(), encode_record(&identity)),
            (VOTE_KEY.into(), encode_record(&vote)),
            (PURGED_KEY.into(), encode_record(&last_purged)),
        ];
        rows.extend(
            entries.iter().map(|entry| (create_index_key(ENTRY_PREFIX, entry.log_id.index), encode_record(entry))),
        );
        let entries = entries.into_iter().map(|entry| (entry.log_id.index, entry)).collect();
        *self.lock_contents() = LogContents { vote: Some(vote), last_purged: Some(last_purged), entries };
        self.write_durably(Some((0, u64::MAX)), rows).await
    }

    /// Whether another log with `log_ids` contradicts an entry of this one that is known to be committed.
    ///
    /// `applied_index` can be far behind after a restart.
    pub fn has_committed_conflict(&self, log_ids: impl IntoIterator<Item = LogId>, applied_index: u64) -> bool {
        let entries = &self.lock_contents().entries;
        let is_conflict = |id: &LogId| entries.get(&id.index).is_some_and(|entry| entry.log_id != *id);
        log_ids
            .into_iter()
            .find(is_conflict)
            .is_some_and(|LogId { index, .. }| index <= applied_index || has_commit_proof(entries, index))
    }

    /// Returns the membership entries from `start_index` on.
    pub fn list_memberships(&self, start_index: u64) -> Vec<StoredMembership> {
        let find_membership = |entry: &Entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(StoredMembership::new(Some(entry.log_id), membership.clone())),
            _ => None,
        };
        self.lock_contents().entries.range(start_index..).filter_map(|(_, entry)| find_membership(entry)).collect()
    }

    /// Returns the entries from `start_index` on, for a new epoch. Any of them may have been acknowledged.
    ///
    /// A publication that is not known to be committed becomes blank, since another leader may have published another
    /// version under its number. If it did commit, the sites that saw it return it.
    pub fn list_recoverable_entries(&self, start_index: u64) -> Vec<Entry> {
        let entries = &self.lock_contents().entries;
        let recover_entry = |(&index, entry): (&u64, &Entry)| {
            if is_publication(entry) && !has_commit_proof(entries, index) {
                Entry { log_id: entry.log_id, payload: EntryPayload::Blank }
            } else {
                entry.clone()
            }
        };
        entries.range(start_index..).map(recover_entry).collect()
    }

    pub async fn write_vote(&self, vote: Vote) -> StorageResult<()> {
        self.lock_contents().vote = Some(vote);
        self.write_durably(None, vec![(VOTE_KEY.into(), encode_record(&vote))]).await
    }

    /// Returns when all earlier writes are durable.
    pub async fn flush_writes(&self) -> StorageResult<()> {
        self.write_durably(None, Vec::new()).await
    }

    async fn write_durably(&self, deleted: Option<(u64, u64)>, rows: Vec<Row>) -> StorageResult<()> {
        let (sender, receiver) = oneshot::channel();
        self.enqueue_write(deleted, rows, |result| drop(sender.send(result)))?;
        receiver.await.map_err(|_| create_stopped_fault())?
    }

    fn enqueue_write(
        &self,
        deleted: Option<(u64, u64)>,
        rows: Vec<Row>,
        on_durable: impl FnOnce(StorageResult<()>) + Send + 'static,
    ) -> StorageResult<()> {
        let write = Write { deleted, rows, on_durable: Box::new(on_durable) };
        self.writes.send(write).map_err(|_| create_stopped_fault())
    }
}

/// The top bit fixes the length of the encoding, so that a seed of the simulation always gives the same pages.
fn generate_transaction_id() -> u64 {
    rand::random::<u64>() | 1 << 63
}

fn create_stopped_fault() -> Fault {
    Fault::Other("the log writer has stopped".into())
}

/// Stops at the first failure, because a later write would leave a hole in the log.
fn run_writer(
    database: &Database,
    mut queue: mpsc::UnboundedReceiver<Write>,
    faults: &FaultLatch,
    runtime_record: &RuntimeRecord,
) {
    let mut batch = Vec::new();
    while queue.blocking_recv_many(&mut batch, usize::MAX) > 0 {
        let transaction_id = generate_transaction_id();
        let previous_id = runtime_record.read_state(|state| state.transaction_id).unwrap_or(transaction_id);
        let result = faults.record_failure(database.run_transaction(Durability::Immediate, |table| {
            for write in &batch {
                if let Some((start, end)) = write.deleted {
                    delete_rows(table, &create_index_key(ENTRY_PREFIX, start), &create_index_key(ENTRY_PREFIX, end))?;
                }
                write.rows.iter().try_for_each(|(key, value)| put_row(table, key, value))?;
            }
            put_row(table, TRANSACTION_IDS_KEY, &encode_record(&[previous_id, transaction_id]))
        }));
        if result.is_ok() {
            runtime_record.update_state(|state| state.transaction_id = Some(transaction_id));
        }
        batch.drain(..).for_each(|write| (write.on_durable)(result.clone()));
        if result.is_err() {
            // A write that is sent while the receiver is dropped would stay in the channel, and never complete.
            queue.close();
            while let Some(write) = queue.blocking_recv() {
                (write.on_durable)(result.clone());
            }
            return;
        }
    }
}

impl RaftLogReader<TypeConfig> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug>(&mut self, range: R) -> io::Result<Vec<Entry>> {
        let contents = self.lock_contents();
        // `BTreeMap::range` panics on an inverted range, so only the start bound is passed to it.
        let entries = contents.entries.range((range.start_bound(), std::ops::Bound::Unbounded));
        Ok(entries.take_while(|(index, _)| range.contains(index)).map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut entries = Vec::new();
        let mut byte_count = 0;
        for (&index, entry) in self.lock_contents().entries.range(start..) {
            if index >= end || byte_count >= MAX_BATCH_BYTES {
                break;
            }
            byte_count += count_command_bytes(entry);
            entries.push(entry.clone());
        }
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_vote())
    }
}

impl RaftLogStorage<TypeConfig> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<TypeConfig>> {
        let last_log_id = self.get_last_log_id();
        Ok(LogState { last_purged_log_id: self.lock_contents().last_purged, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        Ok(self.write_vote(*vote).await?)
    }

    async fn append<I: IntoIterator<Item = Entry>>(
        &mut self,
        entries: I,
        callback: IOFlushed<TypeConfig>,
    ) -> io::Result<()> {
        let mut rows = Vec::new();
        let mut contents = self.lock_contents();
        for entry in entries {
            rows.push((create_index_key(ENTRY_PREFIX, entry.log_id.index), encode_record(&entry)));
            contents.entries.insert(entry.log_id.index, entry);
        }
        drop(contents);
        Ok(self.enqueue_write(None, rows, |result| callback.io_completed(result.map_err(Into::into)))?)
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.lock_contents().entries.split_off(&last_log_id.next_index());
        // The ledger's file could otherwise become durable first, and contradict the old entries after a crash.
        Ok(self.write_durably(Some((last_log_id.next_index(), u64::MAX)), Vec::new()).await?)
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        let mut contents = self.lock_contents();
        contents.entries = contents.entries.split_off(&(log_id.index + 1));
        contents.last_purged = Some(log_id);
        drop(contents);
        // Nothing waits for a purge: if it is lost, the next start or checkpoint repeats it.
        Ok(self.enqueue_write(Some((0, log_id.index + 1)), vec![(PURGED_KEY.into(), encode_record(&log_id))], drop)?)
    }
}
