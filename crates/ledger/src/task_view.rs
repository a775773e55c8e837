//! Separates the tasks of a cluster. A [`TaskView`] shows one task's rows under the keys of `tables.rs`, together with
//! the cluster-wide tables. So every rule and query is written for one task, and cannot read or write another's rows.
//!
//! The first task's keys are stored unchanged, so a store is itself the view of that task. Those of a further task
//! follow [`TASK_PREFIX`] and its ID. Such a task exists while it has a row.

use std::borrow::Cow;
use std::fmt;
use std::ops::{Deref, DerefMut};

use pessimist_types::Hash;
use serde::{Deserialize, Serialize};

use crate::tables::is_cluster_key;
use crate::{Entry, FileRange, Order, ReadStore, Store, StoreResult};

/// The first byte of each stored key of a further task.
pub(crate) const TASK_PREFIX: u8 = 128;

/// Identifies a task. It follows from the name, so a task that is created again after a recovery has its earlier ID.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId(pub u64);

impl TaskId {
    /// The task that a cluster begins with, whatever its name.
    pub const FIRST: Self = Self(0);

    pub fn from_name(name: &str) -> Self {
        let bytes = Hash::digest_bytes(name.as_bytes()).0;
        Self(u64::from_be_bytes(*bytes.first_chunk().expect("a hash has 32 bytes")).clamp(1, u64::MAX - 1))
    }

    /// Converts a key of this task's view into the stored one.
    pub fn qualify_key(self, key: &[u8]) -> Cow<'_, [u8]> {
        if self == Self::FIRST || is_cluster_key(key) { key.into() } else { self.prepend_id(key).into() }
    }

    /// Reverses `qualify_key`. A cluster-wide key belongs to the first task.
    pub fn split_key(key: &[u8]) -> (Self, &[u8]) {
        match key.split_first_chunk::<9>() {
            Some((&[TASK_PREFIX, ref id @ ..], rest)) => (Self(u64::from_be_bytes(*id)), rest),
            _ => (Self::FIRST, key),
        }
    }

    pub(crate) fn prepend_id(self, key: &[u8]) -> Vec<u8> {
        [&[TASK_PREFIX][..], &self.0.to_be_bytes(), key].concat()
    }

    /// Returns a key that is greater than all of this further task, and less than those of the next.
    pub(crate) fn compute_end_key(self) -> Vec<u8> {
        self.prepend_id(&[u8::MAX])
    }
}

impl fmt::Display for TaskId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// `S` is a reference to a store. To write, it must be the underlying one and not another view.
#[derive(Debug, Clone, Copy)]
pub struct TaskView<S> {
    pub store: S,
    pub task: TaskId,
}

impl<S: Deref<Target: ReadStore>> ReadStore for TaskView<S> {
    fn get_value(&self, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        self.store.get_stored_value(&self.task.qualify_key(key))
    }

    /// The range must lie within one table.
    fn scan_range(&self, start: &[u8], end: &[u8], order: Order, limit: usize) -> StoreResult<Vec<Entry>> {
        let Cow::Owned(stored_start) = self.task.qualify_key(start) else {
            return self.store.scan_stored_range(start, end, order, limit);
        };
        let mut entries = self.store.scan_stored_range(&stored_start, &self.task.prepend_id(end), order, limit)?;
        entries.iter_mut().for_each(|(key, _)| drop(key.drain(..stored_start.len() - start.len())));
        Ok(entries)
    }

    fn read_history(&self, hash: Hash, range: &FileRange) -> StoreResult<Vec<u8>> {
        self.store.read_history(hash, range)
    }

    fn get_task_id(&self) -> TaskId {
        self.task
    }

    fn get_stored_value(&self, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        self.store.get_stored_value(key)
    }

    fn scan_stored_range(&self, start: &[u8], end: &[u8], order: Order, limit: usize) -> StoreResult<Vec<Entry>> {
        self.store.scan_stored_range(start, end, order, limit)
    }
}

impl<S: DerefMut<Target: Store>> Store for TaskView<S> {
    fn put_value(&mut self, key: &[u8], value: &[u8]) -> StoreResult<()> {
        self.store.put_value(&self.task.qualify_key(key), value)
    }

    fn delete_key(&mut self, key: &[u8]) -> StoreResult<()> {
        self.store.delete_key(&self.task.qualify_key(key))
    }
}
