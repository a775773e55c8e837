//! Written rows in memory, with the value that each transaction has left, so that readers need no copy of the rows.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::RwLock;
use pessimist_ledger::Order;
use smallvec::SmallVec;

/// The most rows that a scan copies while it holds the lock.
const MAX_CHUNK_ROW_COUNT: usize = 256;

/// A search compares the usual keys without following a pointer.
type Key = SmallVec<[u8; 40]>;
/// Ascending by the transaction's number. A deleted row has no value.
type Versions = SmallVec<[(u64, Option<Box<[u8]>>); 2]>;
/// A key, and its value unless the row was deleted.
pub type Write = (Vec<u8>, Option<Vec<u8>>);

#[derive(Default)]
pub struct WriteBuffer {
    rows: RwLock<BTreeMap<Key, Versions>>,
    size_bytes: AtomicUsize,
}

fn select_version(versions: &Versions, transaction_number: u64) -> Option<Option<&[u8]>> {
    let count = versions.partition_point(|(number, _)| *number <= transaction_number);
    Some(versions[..count].last()?.1.as_deref())
}

impl WriteBuffer {
    /// Estimates the memory that the rows take.
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes.load(Ordering::Relaxed)
    }

    /// `transaction_number` must be at least that of every earlier write.
    pub fn write_row(&self, key: &[u8], value: Option<Box<[u8]>>, transaction_number: u64) {
        let size_bytes = size_of::<(Key, Versions)>() + value.as_deref().map_or(0, <[u8]>::len);
        let mut rows = self.rows.write();
        let versions = rows.entry(Key::from_slice(key)).or_default();
        match versions.last_mut() {
            Some((number, earlier))
                if *number == transaction_number
                    && earlier.as_ref().map(|value| value.len()) == value.as_ref().map(|value| value.len()) =>
            {
                *earlier = value
            }
            _ => {
                versions.push((transaction_number, value));
                self.size_bytes.fetch_add(size_bytes, Ordering::Relaxed);
            }
        }
    }

    /// Removes the writes of `transaction_number`, which must be the last.
    pub fn discard_transaction(&self, transaction_number: u64) {
        self.rows
            .write()
            .values_mut()
            .for_each(|versions| versions.retain(|(number, _)| *number != transaction_number));
    }

    /// Passes the last write of `key` up to `transaction_number` to `read`, if there is one.
    pub fn read_row<T>(&self, key: &[u8], transaction_number: u64, read: impl FnOnce(Option<&[u8]>) -> T) -> Option<T> {
        select_version(self.rows.read().get(key)?, transaction_number).map(read)
    }

    /// Returns the last write up to `transaction_number` of each key with `start <= key < end`.
    pub fn scan_writes(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        order: Order,
        transaction_number: u64,
    ) -> impl Iterator<Item = Write> + use<'_> {
        let mut remaining = (
            Bound::Included(Key::from_slice(start)),
            end.map_or(Bound::Unbounded, |end| Bound::Excluded(Key::from_slice(end))),
        );
        // Most scans need only their first row.
        let (mut chunk_size, mut is_finished) = (2, end.is_some_and(|end| start >= end));
        let read_chunk = move || {
            if is_finished {
                return None;
            }
            let rows = self.rows.read();
            let range = rows.range::<Key, _>((remaining.0.as_ref(), remaining.1.as_ref()));
            let (chunk, bound): (Vec<_>, _) = match order {
                Order::Ascending => (range.take(chunk_size).collect(), &mut remaining.0),
                Order::Descending => (range.rev().take(chunk_size).collect(), &mut remaining.1),
            };
            *bound = Bound::Excluded(chunk.last()?.0.clone());
            (is_finished, chunk_size) = (chunk.len() < chunk_size, MAX_CHUNK_ROW_COUNT.min(4 * chunk_size));
            let copy_write = |(key, versions): (&Key, _)| {
                Some((key.to_vec(), select_version(versions, transaction_number)?.map(<[u8]>::to_vec)))
            };
            Some(Vec::from_iter(chunk.into_iter().filter_map(copy_write)))
        };
        std::iter::from_fn(read_chunk).flatten()
    }
}
