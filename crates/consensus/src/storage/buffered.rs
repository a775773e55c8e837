//! The ledger's table, whose transactions stay in memory until a flush.
//!
//! A redb transaction copies each page that it changes, and an upload changes four that no other upload of its entry
//! shares. A flush writes each page once, omits the rows that were deleted meanwhile, and does not delay transactions.
//! The log replays what a crash loses. See journal/decisions/cluster/raft-storage.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use itertools::{EitherOrBoth, Itertools};
use parking_lot::Mutex;
use pessimist_ledger::Order;
use redb::Durability;
use serde::de::DeserializeOwned;

use super::fault::StorageResult;
use super::flushed::{FlushedTable, RowIterator};
use super::table::{Database, Row, append_checksum, decode_record, verify_checksum};
use super::write_buffer::{Write, WriteBuffer};

/// The size of the buffered rows at which a transaction first waits for a flush. A running node flushes far earlier.
const MAX_BUFFERED_BYTES: usize = 256 << 20;

/// The rows after one transaction. Later transactions and flushes do not change them.
#[derive(Clone)]
pub struct TableState {
    table: Arc<FlushedTable>,
    /// What `table` lacks, oldest first. Only the last one can grow.
    buffers: Vec<Arc<WriteBuffer>>,
    /// States of this process with equal numbers have equal rows, since all tables share one counter.
    pub transaction_number: u64,
}

fn allocate_transaction_number() -> u64 {
    static NEXT_NUMBER: AtomicU64 = AtomicU64::new(1);
    NEXT_NUMBER.fetch_add(1, Ordering::Relaxed)
}

impl TableState {
    pub fn get_row(&self, key: &[u8]) -> StorageResult<Option<Vec<u8>>> {
        let verify_row = |stored: Option<&[u8]>| stored.map(|stored| verify_checksum(key, stored)).transpose();
        let mut buffers = self.buffers.iter().rev();
        let row = buffers.find_map(|buffer| buffer.read_row(key, self.transaction_number, verify_row));
        row.unwrap_or_else(|| self.table.get_row(key))
    }

    pub fn get_record<T: DeserializeOwned>(&self, key: &[u8]) -> StorageResult<Option<T>> {
        self.get_row(key)?.map(|bytes| decode_record(&bytes)).transpose()
    }

    /// Returns the rows with `start <= key < end`.
    pub fn scan_rows<'a>(&'a self, start: &'a [u8], end: &'a [u8], order: Order) -> StorageResult<RowIterator<'a>> {
        let rows = self.table.scan_rows(start, end, order)?;
        Ok(self.buffers.iter().fold(rows, |rows, buffer| {
            merge_writes(rows, buffer.scan_writes(start, Some(end), order, self.transaction_number), order)
        }))
    }

    fn count_buffered_bytes(&self) -> usize {
        self.buffers.iter().map(|buffer| buffer.get_size_bytes()).sum()
    }

    fn get_last_buffer(&self) -> &WriteBuffer {
        self.buffers.last().expect("a flush adds a buffer before it removes the others")
    }
}

/// Returns `rows` after `writes`. Both are in `order`.
fn merge_writes<'a>(rows: RowIterator<'a>, writes: impl Iterator<Item = Write> + 'a, order: Order) -> RowIterator<'a> {
    let compare_keys = move |row: &StorageResult<Row>, (key, _): &Write| match (row, order) {
        (Ok(row), Order::Ascending) => row.0.cmp(key),
        (Ok(row), Order::Descending) => key.cmp(&row.0),
        (Err(_), _) => std::cmp::Ordering::Less,
    };
    Box::new(rows.merge_join_by(writes, compare_keys).filter_map(|pair| match pair {
        EitherOrBoth::Left(row) => Some(row),
        EitherOrBoth::Right((key, stored)) | EitherOrBoth::Both(_, (key, stored)) => {
            Some(verify_checksum(&key, &stored?).map(|value| (key, value)))
        }
    }))
}

/// Its writes are discarded unless it is committed.
pub struct Transaction {
    /// Includes the writes so far.
    pub state: TableState,
    is_committed: bool,
}

impl Transaction {
    pub fn put_row(&mut self, key: &[u8], value: &[u8]) {
        self.write_row(key, Some(append_checksum(key, value).into()));
    }

    pub fn delete_row(&mut self, key: &[u8]) {
        self.write_row(key, None);
    }

    /// Deletes the rows with `start <= key < end`.
    pub fn delete_rows(&mut self, start: &[u8], end: &[u8]) -> StorageResult<()> {
        let rows: Vec<_> = self.state.scan_rows(start, end, Order::Ascending)?.try_collect()?;
        rows.iter().for_each(|(key, _)| self.delete_row(key));
        Ok(())
    }

    fn write_row(&mut self, key: &[u8], stored: Option<Box<[u8]>>) {
        self.state.get_last_buffer().write_row(key, stored, self.state.transaction_number);
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        if !self.is_committed {
            self.state.get_last_buffer().discard_transaction(self.state.transaction_number);
        }
    }
}

pub struct BufferedDatabase {
    /// The state after the last commit.
    state: Mutex<Arc<TableState>>,
    /// Held by whoever is about to replace `state`.
    write_lock: Mutex<()>,
    flush_lock: Mutex<()>,
    database: Database,
}

impl BufferedDatabase {
    pub fn new(database: Database) -> StorageResult<Self> {
        let (table, transaction_number) =
            (FlushedTable::new(database.open_read_table()?).into(), allocate_transaction_number());
        let state = Mutex::new(Arc::new(TableState { table, buffers: vec![Arc::default()], transaction_number }));
        Ok(Self { state, write_lock: Mutex::default(), flush_lock: Mutex::default(), database })
    }

    pub fn get_state(&self) -> Arc<TableState> {
        self.state.lock().clone()
    }

    pub fn count_buffered_bytes(&self) -> usize {
        self.get_state().count_buffered_bytes()
    }

    /// Readers see all writes of `function` at once, and none if it fails.
    pub fn run_transaction<T>(&self, function: impl FnOnce(&mut Transaction) -> StorageResult<T>) -> StorageResult<T> {
        if self.count_buffered_bytes() >= MAX_BUFFERED_BYTES {
            self.flush_buffers(Durability::None)?;
        }
        let _guard = self.write_lock.lock();
        let state = TableState { transaction_number: allocate_transaction_number(), ..(*self.get_state()).clone() };
        let mut transaction = Transaction { state, is_committed: false };
        let result = function(&mut transaction)?;
        transaction.is_committed = true;
        *self.state.lock() = Arc::new(transaction.state.clone());
        Ok(result)
    }

    /// Writes all committed transactions to the file, in one transaction of redb.
    pub fn flush_buffers(&self, durability: Durability) -> StorageResult<()> {
        let _guard = self.flush_lock.lock();
        let flushed = self.update_state(|state| state.buffers.push(Arc::default()));
        self.database.run_transaction(durability, |table| {
            let scan_writes = |buffer| WriteBuffer::scan_writes(buffer, &[], None, Order::Ascending, u64::MAX);
            for (key, stored) in flushed.buffers.iter().map(Arc::as_ref).flat_map(scan_writes) {
                match stored {
                    Some(stored) => table.insert(key.as_slice(), stored.as_slice())?,
                    None => table.remove(key.as_slice())?,
                };
            }
            Ok(())
        })?;
        let table = FlushedTable::new(self.database.open_read_table()?).into();
        self.update_state(|state| {
            state.table = table;
            state.buffers.drain(..flushed.buffers.len());
        });
        Ok(())
    }

    /// Returns the previous state, so that no lock is held while its buffers are freed.
    fn update_state(&self, update: impl FnOnce(&mut TableState)) -> Arc<TableState> {
        let _guard = self.write_lock.lock();
        let mut state = (*self.get_state()).clone();
        update(&mut state);
        std::mem::replace(&mut *self.state.lock(), Arc::new(state))
    }
}

/// redb makes its last commit durable when it closes, so a stopped node has nothing to replay.
impl Drop for BufferedDatabase {
    fn drop(&mut self) {
        if self.count_buffered_bytes() > 0
            && let Err(fault) = self.flush_buffers(Durability::None)
        {
            tracing::debug!(%fault, "cannot flush the ledger; the next start applies the log again");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::storage::Fault;

    type Model = BTreeMap<Vec<u8>, Vec<u8>>;

    const KEY_COUNT: u16 = 600;

    fn draw_key(random: &mut StdRng) -> Vec<u8> {
        // Some keys exceed the inline size, and some are prefixes of others.
        random.random_range(0..KEY_COUNT).to_be_bytes().repeat([1, 30][random.random_range(0..2)])
    }

    fn assert_rows(state: &TableState, expected: &Model, random: &mut StdRng) {
        let mut keys = [draw_key(random), draw_key(random)];
        keys.sort();
        for (start, end) in [(&keys[0][..], &keys[1][..]), (&keys[0], &keys[0]), (&[], &[u8::MAX])] {
            let scan_rows = |order| state.scan_rows(start, end, order).unwrap().map(Result::unwrap).collect_vec();
            let rows = expected.range(start.to_vec()..end.to_vec()).map(|(key, value)| (key.clone(), value.clone()));
            assert_eq!(scan_rows(Order::Ascending), rows.clone().collect_vec());
            assert_eq!(scan_rows(Order::Descending), rows.rev().collect_vec());
        }
        assert_eq!(state.get_row(&keys[0]).unwrap().as_ref(), expected.get(&keys[0]));
    }

    fn write_random_rows(transaction: &mut Transaction, model: &mut Model, random: &mut StdRng) {
        for _ in 0..random.random_range(0..200) {
            let key = draw_key(random);
            match random.random_range(0..100) {
                0 => {
                    let end = [key[0], key[1].saturating_add(20)].to_vec().max(key.clone());
                    transaction.delete_rows(&key, &end).unwrap();
                    model.retain(|other, _| !(&key..&end).contains(&other));
                }
                1..30 => {
                    transaction.delete_row(&key);
                    model.remove(&key);
                }
                _ => {
                    let value = vec![random.random(); random.random_range(0..3)];
                    transaction.put_row(&key, &value);
                    model.insert(key, value);
                }
            }
        }
    }

    fn create_database() -> (tempfile::TempDir, BufferedDatabase) {
        let directory = tempfile::TempDir::new_in("/dev/shm").unwrap();
        let database = Database::create_file(&directory.path().join("table.redb")).unwrap();
        (directory, BufferedDatabase::new(database).unwrap())
    }

    #[test]
    fn each_state_keeps_its_rows_through_commits_failures_flushes_and_a_restart() {
        let ((directory, database), random) = (create_database(), &mut StdRng::seed_from_u64(0));
        let (mut model, mut history) = (Model::new(), Vec::new());
        for index in 0..60 {
            let mut next_model = model.clone();
            let result = database.run_transaction(|transaction| {
                write_random_rows(transaction, &mut next_model, random);
                assert_rows(&transaction.state, &next_model, random);
                assert_rows(&database.get_state(), &model, random);
                if index % 5 == 3 { Err(Fault::DiskFull) } else { Ok(()) }
            });
            model = result.map_or(model, |()| next_model);
            match index % 7 {
                // A failed flush leaves its buffers for the next one.
                1 => drop(database.update_state(|state| state.buffers.push(Arc::default()))),
                5 => {
                    database.flush_buffers(Durability::None).unwrap();
                    assert_eq!(database.count_buffered_bytes(), 0);
                }
                _ => {}
            }
            history.push((database.get_state(), model.clone()));
        }
        history.into_iter().for_each(|(state, model)| assert_rows(&state, &model, random));
        assert!(database.count_buffered_bytes() > 0);
        drop(database);
        let database = BufferedDatabase::new(Database::open_file(&directory.path().join("table.redb")).unwrap());
        assert_rows(&database.unwrap().get_state(), &model, random);
    }

    #[test]
    fn transactions_during_flushes_are_kept() {
        let ((_directory, database), random) = (create_database(), &mut StdRng::seed_from_u64(1));
        let mut model = Model::new();
        std::thread::scope(|scope| {
            let flusher = scope.spawn(|| (0..30).for_each(|_| database.flush_buffers(Durability::None).unwrap()));
            while !flusher.is_finished() {
                let write_rows = |transaction: &mut _| {
                    write_random_rows(transaction, &mut model, random);
                    Ok(())
                };
                database.run_transaction(write_rows).unwrap();
                assert_rows(&database.get_state(), &model, random);
            }
        });
    }

    #[test]
    fn buffers_are_flushed_at_their_limit() {
        let ((_directory, database), value) = (create_database(), vec![0; MAX_BUFFERED_BYTES / 64]);
        for _ in 0..65 {
            database
                .run_transaction(|transaction| {
                    transaction.put_row(b"key", &value);
                    Ok(())
                })
                .unwrap();
        }
        assert!(database.count_buffered_bytes() < 2 * value.len());
    }
}
