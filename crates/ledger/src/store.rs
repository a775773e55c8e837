//! The ordered key-value storage that the ledger runs over.

use std::collections::BTreeMap;

use pessimist_types::Hash;

use crate::{FileRange, TaskId};

/// A local failure. The replica must stop, because other replicas may have applied the same command.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("ledger storage failed: {0}")]
    Backend(String),
    #[error("ledger data is corrupt: {0}")]
    Corrupt(String),
    #[error("ledger data has format version {found}, but this build reads up to {supported}; upgrade this replica")]
    NewerFormat { found: u8, supported: u8 },
    #[error(
        "the log has a restore that an earlier release had not saved when it was killed; start that release on all \
         replicas, stop it with SIGTERM, and upgrade again"
    )]
    UnappliedRestore,
    /// Only a query returns it, and the replica continues.
    #[error("this node has no valid copy of the history file {0}")]
    MissingHistory(Hash),
}

pub type StoreResult<T> = Result<T, StoreError>;

/// A key and its value.
pub type Entry = (Vec<u8>, Vec<u8>);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Order {
    Ascending,
    Descending,
}

/// A consistent view of the ledger's keys, in bytewise order.
pub trait ReadStore {
    fn get_value(&self, key: &[u8]) -> StoreResult<Option<Vec<u8>>>;

    /// Returns the first `limit` entries, in `order`, with `start <= key < end`. Callers ensure `start <= end`.
    fn scan_range(&self, start: &[u8], end: &[u8], order: Order, limit: usize) -> StoreResult<Vec<Entry>>;

    /// Returns the verified `range` of the history file `hash`.
    fn read_history(&self, hash: Hash, _range: &FileRange) -> StoreResult<Vec<u8>> {
        Err(StoreError::MissingHistory(hash))
    }

    /// Only `TaskView` overrides this and the following methods, which bypass its translation of keys.
    fn get_task_id(&self) -> TaskId {
        TaskId::FIRST
    }

    fn get_stored_value(&self, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        self.get_value(key)
    }

    fn scan_stored_range(&self, start: &[u8], end: &[u8], order: Order, limit: usize) -> StoreResult<Vec<Entry>> {
        self.scan_range(start, end, order, limit)
    }
}

/// A write transaction. Reads must see earlier writes, and the writes of one `apply_command` must commit atomically.
pub trait Store: ReadStore {
    fn put_value(&mut self, key: &[u8], value: &[u8]) -> StoreResult<()>;

    fn delete_key(&mut self, key: &[u8]) -> StoreResult<()>;
}

/// Lets a rule of `apply` that writes nothing run on a view.
pub(crate) struct ReadOnlyStore<'a, View>(pub &'a View);

impl<View: ReadStore> ReadStore for ReadOnlyStore<'_, View> {
    fn get_value(&self, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        self.0.get_value(key)
    }

    fn scan_range(&self, start: &[u8], end: &[u8], order: Order, limit: usize) -> StoreResult<Vec<Entry>> {
        self.0.scan_range(start, end, order, limit)
    }
}

impl<View: ReadStore> Store for ReadOnlyStore<'_, View> {
    fn put_value(&mut self, key: &[u8], _: &[u8]) -> StoreResult<()> {
        self.delete_key(key)
    }

    fn delete_key(&mut self, key: &[u8]) -> StoreResult<()> {
        Err(StoreError::Backend(format!("a read-only view cannot change the key {key:?}")))
    }
}

/// An in-memory store for tests, simulations and in-process experiments.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct MemoryStore(BTreeMap<Vec<u8>, Vec<u8>>);

impl ReadStore for MemoryStore {
    fn get_value(&self, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        Ok(self.0.get(key).cloned())
    }

    fn scan_range(&self, start: &[u8], end: &[u8], order: Order, limit: usize) -> StoreResult<Vec<Entry>> {
        let entries = self.0.range(start.to_vec()..end.to_vec()).map(|(key, value)| (key.clone(), value.clone()));
        Ok(match order {
            Order::Ascending => entries.take(limit).collect(),
            Order::Descending => entries.rev().take(limit).collect(),
        })
    }
}

impl Store for MemoryStore {
    fn put_value(&mut self, key: &[u8], value: &[u8]) -> StoreResult<()> {
        self.0.insert(key.to_vec(), value.to_vec());
        Ok(())
    }

    fn delete_key(&mut self, key: &[u8]) -> StoreResult<()> {
        self.0.remove(key);
        Ok(())
    }
}
