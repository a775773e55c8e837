//! The ledger's storage traits on a redb table.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use pessimist_ledger::{FileRange, LogPosition, Order, ReadStore, Store, StoreError, StoreResult};
use pessimist_types::Hash;

use super::buffered::{BufferedDatabase, TableState, Transaction};
use super::fault::{FaultLatch, StorageResult};
use super::row_cache::get_cached_row;
use super::table::Row;
use crate::archive::ArchiveState;
use crate::types::SnapshotMeta;

/// The last applied entry and membership.
pub const APPLIED_KEY: &[u8] = &[0];
pub const ARCHIVE_KEY: &[u8] = &[0, 0];
/// Prefix of the responses to recent proposals.
pub const RESPONSE_PREFIX: u8 = 1;
const LEDGER_PREFIX: u8 = 2;
/// The size after which a chunk of a ledger transfer ends.
const CHUNK_BYTES: usize = 256 << 10;

/// The ledger at one log index. Later entries do not change it.
#[derive(Clone)]
pub struct LedgerView {
    table: Arc<TableState>,
    faults: FaultLatch,
    /// Keeps the file open after a snapshot has replaced it.
    _database: Arc<BufferedDatabase>,
    /// Holds the history files. A copy of a ledger has none.
    blob_directory: Option<Arc<Path>>,
    fetch_history: Option<Arc<dyn Fn(Hash) -> Option<Bytes> + Send + Sync>>,
}

impl LedgerView {
    pub(crate) fn new(database: Arc<BufferedDatabase>, faults: FaultLatch, blob_directory: Option<Arc<Path>>) -> Self {
        Self { table: database.get_state(), faults, _database: database, blob_directory, fetch_history: None }
    }

    /// Views of this process with equal IDs have equal rows.
    pub fn get_state_id(&self) -> u64 {
        self.table.transaction_number
    }

    /// Returns a view that calls `fetch_file` for each read of a history file that this node lacks, or has damaged.
    pub fn with_history_source(&self, fetch_file: impl Fn(Hash) -> Option<Bytes> + Send + Sync + 'static) -> Self {
        Self { fetch_history: Some(Arc::new(fetch_file)), ..self.clone() }
    }

    /// Returns a view whose queries fail as soon as they need a history file.
    pub fn without_history(&self) -> Self {
        Self { blob_directory: None, fetch_history: None, ..self.clone() }
    }

    fn read_own_history(&self, hash: Hash, range: &FileRange) -> Option<Vec<u8>> {
        let mut bytes = vec![0; range.size_bytes as usize];
        let file = File::open(self.blob_directory.as_ref()?.join(hash.to_string())).ok()?;
        file.read_exact_at(&mut bytes, range.offset).ok()?;
        (Hash::digest_bytes(&bytes) == range.hash).then_some(bytes)
    }

    pub(crate) fn get_applied_state(&self) -> StorageResult<SnapshotMeta> {
        self.faults.record_failure(read_applied_state(&self.table))
    }

    /// Returns the position of the last applied entry. `epoch` is that of this ledger's state.
    pub fn get_log_position(&self, epoch: u64) -> Result<LogPosition, crate::Error> {
        let last_log_id = self.get_applied_state()?.last_log_id;
        let (leader, index) =
            last_log_id.map(|id| ((id.leader_id.term, id.leader_id.node_id), id.index)).unwrap_or_default();
        Ok(LogPosition { epoch, leader, index })
    }

    pub(crate) fn get_archive_state(&self) -> StorageResult<Option<ArchiveState>> {
        self.faults.record_failure(self.table.get_record(ARCHIVE_KEY))
    }

    /// Passes every row to `consume_chunk`, in key order, until that returns false.
    pub(crate) fn visit_chunks(&self, mut consume_chunk: impl FnMut(Vec<Row>) -> bool) -> StorageResult<()> {
        let mut rows =
            self.faults.record_failure(self.table.scan_rows(APPLIED_KEY, &[LEDGER_PREFIX + 1], Order::Ascending))?;
        loop {
            let mut chunk = Vec::new();
            let mut byte_count = 0;
            while byte_count < CHUNK_BYTES
                && let Some((key, value)) = self.faults.record_failure(rows.next().transpose())?
            {
                byte_count += key.len() + value.len();
                chunk.push((key, value));
            }
            if chunk.is_empty() || !consume_chunk(chunk) {
                return Ok(());
            }
        }
    }
}

pub fn read_applied_state(table: &TableState) -> StorageResult<SnapshotMeta> {
    Ok(table.get_record(APPLIED_KEY)?.unwrap_or_default())
}

pub struct LedgerWriter<'a> {
    pub transaction: &'a mut Transaction,
    pub faults: &'a FaultLatch,
}

fn add_prefix(key: &[u8]) -> Vec<u8> {
    [&[LEDGER_PREFIX], key].concat()
}

fn convert_result<T>(faults: &FaultLatch, result: StorageResult<T>) -> StoreResult<T> {
    faults.record_failure(result).map_err(|fault| StoreError::Backend(fault.to_string()))
}

fn scan_ledger(table: &TableState, start: &[u8], end: &[u8], order: Order, limit: usize) -> StorageResult<Vec<Row>> {
    let (start, end) = (add_prefix(start), add_prefix(end));
    let remove_prefix = |(mut key, value): Row| {
        key.remove(0);
        (key, value)
    };
    table.scan_rows(&start, &end, order)?.take(limit).map(|row| row.map(remove_prefix)).collect()
}

impl ReadStore for LedgerView {
    fn get_value(&self, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        convert_result(&self.faults, get_cached_row(self.get_state_id(), key, || self.table.get_row(&add_prefix(key))))
    }

    fn scan_range(&self, start: &[u8], end: &[u8], order: Order, limit: usize) -> StoreResult<Vec<Row>> {
        convert_result(&self.faults, scan_ledger(&self.table, start, end, order, limit))
    }

    fn read_history(&self, hash: Hash, range: &FileRange) -> StoreResult<Vec<u8>> {
        let read_other_copy = || range.extract_bytes(&self.fetch_history.as_ref()?(hash)?);
        self.read_own_history(hash, range).or_else(read_other_copy).ok_or(StoreError::MissingHistory(hash))
    }
}

impl ReadStore for LedgerWriter<'_> {
    fn get_value(&self, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        convert_result(self.faults, self.transaction.state.get_row(&add_prefix(key)))
    }

    fn scan_range(&self, start: &[u8], end: &[u8], order: Order, limit: usize) -> StoreResult<Vec<Row>> {
        convert_result(self.faults, scan_ledger(&self.transaction.state, start, end, order, limit))
    }
}

impl Store for LedgerWriter<'_> {
    fn put_value(&mut self, key: &[u8], value: &[u8]) -> StoreResult<()> {
        self.transaction.put_row(&add_prefix(key), value);
        Ok(())
    }

    fn delete_key(&mut self, key: &[u8]) -> StoreResult<()> {
        self.transaction.delete_row(&add_prefix(key));
        Ok(())
    }
}
