//! Makes the replicas' rows equal before an upgrade, and lets an audit compare them.
//!
//! Replicas that stopped at different entries have applied the rest with different builds, and so can hold one value in
//! different encodings, on which hashes depend. The leader therefore sends all its rows through the log. Each replica
//! collects those that differ from its own, and writes them in one entry. Any other command in between cancels the
//! attempt. See `journal/decisions/cluster/ledger-version-6.md`.

use std::collections::BTreeMap;

use pessimist_types::Hash;
use serde::{Deserialize, Serialize};

use crate::tables::{SYNCHRONIZATION_ATTEMPT, SYNCHRONIZED_ROWS};
use crate::{CommandError, Entry, Order, ReadStore, Response, Store, StoreResult, TaskId};

/// The size after which a page ends.
const PAGE_BYTES: usize = 256 << 10;
/// The number of rows that one scan reads.
const SCAN_ROW_COUNT: usize = 64;
/// Greater than every key.
const END_KEY: &[u8] = &[u8::MAX];

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum SynchronizationStep {
    /// Replaces any unfinished attempt.
    Begin,
    /// All of the leader's rows with `start <= key < end`.
    Page { start: Vec<u8>, end: Vec<u8>, rows: Vec<Entry> },
    /// Follows the last page.
    Finish,
}

fn is_temporary_key(key: &[u8]) -> bool {
    SYNCHRONIZATION_ATTEMPT.has_key(key) || SYNCHRONIZED_ROWS.has_key(key)
}

/// Returns the rows from the key `start` on, with the key at which the next page starts, or `None` after the last page.
pub fn read_page(store: &impl ReadStore, start: &[u8]) -> StoreResult<Option<(Vec<Entry>, Vec<u8>)>> {
    if start == END_KEY {
        return Ok(None);
    }
    let (mut rows, mut end, mut byte_count) = (Vec::new(), start.to_vec(), 0);
    loop {
        let scanned_rows = store.scan_stored_range(&end, END_KEY, Order::Ascending, SCAN_ROW_COUNT)?;
        if scanned_rows.is_empty() {
            return Ok(Some((rows, END_KEY.into())));
        }
        for (key, value) in scanned_rows {
            end = [&key[..], &[0]].concat();
            byte_count += key.len() + value.len();
            rows.extend((!is_temporary_key(&key)).then_some((key, value)));
            if byte_count >= PAGE_BYTES {
                return Ok(Some((rows, end)));
            }
        }
    }
}

/// Returns a hash of the rows of each table in all tasks, by the table's prefix.
pub fn digest_tables(store: &impl ReadStore) -> StoreResult<BTreeMap<u8, Hash>> {
    let (mut hashers, mut start) = (BTreeMap::<u8, blake3::Hasher>::new(), Vec::new());
    while let Some((rows, end)) = read_page(store, &start)? {
        for (key, value) in rows {
            let hasher = hashers.entry(TaskId::split_key(&key).1[0]).or_default();
            for bytes in [key, value] {
                hasher.update(&(bytes.len() as u64).to_le_bytes()).update(&bytes);
            }
        }
        start = end;
    }
    Ok(hashers.into_iter().map(|(prefix, hasher)| (prefix, Hash(hasher.finalize().into()))).collect())
}

pub(crate) fn cancel_attempt(store: &mut impl Store) -> StoreResult<()> {
    if SYNCHRONIZATION_ATTEMPT.get_record(store, &())?.is_some() {
        SYNCHRONIZATION_ATTEMPT.delete_record(store, &())?;
        SYNCHRONIZED_ROWS.take_all(store)?;
    }
    Ok(())
}

pub(crate) fn apply_step(
    store: &mut impl Store,
    has_expected_version: bool,
    attempt_id: u64,
    step: SynchronizationStep,
) -> StoreResult<Response> {
    let is_current = SYNCHRONIZATION_ATTEMPT.get_record(store, &())? == Some(attempt_id);
    if !has_expected_version || !is_current && step != SynchronizationStep::Begin {
        return Ok(Response::Error(CommandError::Outdated("the ledger has changed during its synchronization".into())));
    }
    match step {
        SynchronizationStep::Begin => {
            cancel_attempt(store)?;
            SYNCHRONIZATION_ATTEMPT.put_record(store, &(), &attempt_id)?;
        }
        SynchronizationStep::Page { start, end, rows } => {
            let mut own_rows = BTreeMap::from_iter(store.scan_range(&start, &end, Order::Ascending, usize::MAX)?);
            own_rows.retain(|key, _| !is_temporary_key(key));
            for (key, value) in rows {
                if own_rows.remove(&key).as_ref() != Some(&value) {
                    SYNCHRONIZED_ROWS.put_record(store, &key.clone(), &(key, Some(value)))?;
                }
            }
            for key in own_rows.into_keys() {
                SYNCHRONIZED_ROWS.put_record(store, &key.clone(), &(key, None))?;
            }
        }
        SynchronizationStep::Finish => {
            for (key, value) in SYNCHRONIZED_ROWS.take_all(store)? {
                match value {
                    Some(value) => store.put_value(&key, &value)?,
                    None => store.delete_key(&key)?,
                }
            }
            cancel_attempt(store)?;
        }
    }
    Ok(Response::Done)
}
