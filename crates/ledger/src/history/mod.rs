//! Moves the rows that grow with both the sites and the rounds out of the ledger, into one immutable file a round.
//!
//! These are a settled round's uploads, its missing sites, and its version's upload list and evidence. The queries
//! read them through [`ReadStore::read_history`]. A command never does, since a replica can lack a file for a while.
//! See `journal/decisions/cluster/long-history.md`.

mod file;

use pessimist_types::{Hash, SiteId, Upload, UploadStatus};
use serde::de::DeserializeOwned;

pub(crate) use self::file::digest_rows;
pub use self::file::{FileRange, HistoryFile, MAGIC as HISTORY_MAGIC};
use crate::records::EVIDENCE_LISTS;
use crate::tables::{Key, ROUNDS, Table, UPLOAD_LISTS, UPLOADS};
use crate::{Entry, Order, Queries, ReadStore, Round, StoreError, StoreResult, decode_value, decompress_upload_list};

/// By round.
pub(crate) const HISTORY_FILES: Table<u64, HistoryFile> = Table::new(80);
/// Each site's last upload at the time when that was moved. Every poll needs the site's last one.
pub(crate) const LAST_MOVED_UPLOADS: Table<SiteId, Upload> = Table::new(82);

/// Returns the rows that the file of `round` takes, sorted by key, or `None` if they can still change.
pub(crate) fn list_movable_rows(store: &(impl ReadStore + ?Sized), round: &Round) -> StoreResult<Option<Vec<Entry>>> {
    let state = store.get_state()?;
    let is_final = state.version.ledger >= 5 && state.restore.is_none() && round.round < state.last_round;
    if !is_final || !store.is_round_settled(round.round)? {
        return Ok(None);
    }
    let [start, end] = [round.round, round.round + 1].map(|number| UPLOADS.encode_key(&number));
    let mut rows = store.scan_range(&start, &end, Order::Ascending, usize::MAX)?;
    for (_, value) in &rows {
        if decode_value::<Upload>(value)?.status == UploadStatus::Pending {
            return Ok(None);
        }
    }
    let mut keys = vec![ROUNDS.encode_key(&round.round)];
    // A recovery can give the number of a round's version to another.
    if let Some(version) = round.version
        && store.get_version(version)?.is_some_and(|version| version.manifest.round == Some(round.round))
    {
        keys.extend([UPLOAD_LISTS.encode_key(&version), EVIDENCE_LISTS.encode_key(&version)]);
    }
    for key in keys {
        rows.extend(store.get_value(&key)?.map(|value| (key, value)));
    }
    rows.sort_by(|left, right| left.0.cmp(&right.0));
    Ok(Some(rows))
}

/// Lists the values between two encoded keys in `file`.
pub(crate) fn list_moved_range<V: DeserializeOwned>(
    store: &(impl ReadStore + ?Sized),
    file: &HistoryFile,
    (start, end): (&[u8], &[u8]),
    limit: usize,
) -> StoreResult<Vec<V>> {
    let rows = file.scan_rows(|range| store.read_history(file.hash, range), start, end, limit)?;
    rows.iter().map(|(_, value)| decode_value(value)).collect()
}

/// Returns `None` if `round` was not moved, or has no such record.
pub(crate) fn get_moved_record<K: Key, V: serde::Serialize + DeserializeOwned>(
    store: &(impl ReadStore + ?Sized),
    round: u64,
    table: Table<K, V>,
    key: &K,
) -> StoreResult<Option<V>> {
    let Some(file) = HISTORY_FILES.get_record(store, &round)? else { return Ok(None) };
    Ok(list_moved_range(store, &file, (&table.encode_key(key), &table.encode_successor(key)), 1)?.pop())
}

/// Returns the record of `version` in `table`, from the ledger or from its round's file.
///
/// An empty row in `UPLOAD_LISTS`, which no DEFLATE stream is, marks a moved version.
pub(crate) fn get_version_record<V: serde::Serialize + DeserializeOwned>(
    store: &(impl ReadStore + ?Sized),
    table: Table<u64, V>,
    version: u64,
) -> StoreResult<Option<V>> {
    if !is_version_moved(store, version)? {
        return table.get_record(store, &version);
    }
    let round = store.get_version(version)?.and_then(|version| version.manifest.round);
    let round = round.ok_or_else(|| StoreError::Corrupt(format!("the moved version {version} has no round")))?;
    get_moved_record(store, round, table, &version)
}

pub(crate) fn is_version_moved(store: &(impl ReadStore + ?Sized), version: u64) -> StoreResult<bool> {
    let bytes = store.get_value(&UPLOAD_LISTS.encode_key(&version))?;
    // The format's byte, and a length of 0.
    Ok(bytes.is_some_and(|bytes| matches!(bytes[..], [_, 0])))
}

/// The queries about history files, available on every `ReadStore`.
pub trait HistoryQueries: ReadStore {
    /// Returns the oldest round that is not moved, if `kept_count` rounds follow it.
    fn find_round_to_move(&self, kept_count: usize) -> StoreResult<Option<Round>> {
        let last_file = HISTORY_FILES.list_before(self, None, 1)?.pop();
        let start = ROUNDS.encode_key(&last_file.map_or(0, |file| file.round + 1));
        let limit = kept_count.saturating_add(1);
        let rows = self.scan_range(&start, &ROUNDS.encode_key(&u64::MAX), Order::Ascending, limit)?;
        rows.first().filter(|_| rows.len() == limit).map(|(_, value)| decode_value(value)).transpose()
    }

    /// Returns the file for `Command::MoveRound` with its bytes, or `None` while the round's rows can still change.
    fn create_history_file(&self, round: &Round) -> StoreResult<Option<(HistoryFile, Vec<u8>)>> {
        list_movable_rows(self, round)?.map(|rows| HistoryFile::encode_file(round.round, &rows)).transpose()
    }

    /// Tells whether the round of the history file in `bytes` was moved to another file that has all of its rows.
    fn is_history_file_superseded(&self, bytes: &[u8]) -> StoreResult<bool> {
        let [start, end] = [0, u64::MAX].map(|round| ROUNDS.encode_key(&round));
        let Some((_, value)) = HistoryFile::scan_unlisted_rows(bytes, &start, &end)?.pop() else { return Ok(false) };
        let file = HISTORY_FILES.get_record(self, &decode_value::<Round>(&value)?.round)?;
        let Some(file) = file.filter(|file| file.hash != Hash::digest_bytes(bytes)) else { return Ok(false) };
        let moved_rows = file.scan_rows(|range| self.read_history(file.hash, range), &[], &[u8::MAX], usize::MAX)?;
        let rows = HistoryFile::scan_unlisted_rows(bytes, &[], &[u8::MAX])?;
        Ok(rows.iter().all(|row| moved_rows.binary_search(row).is_ok()))
    }

    /// The ledger itself then has only those uploads for `round` that arrived, and were rejected, after the move.
    fn is_round_moved(&self, round: u64) -> StoreResult<bool> {
        Ok(HISTORY_FILES.get_record(self, &round)?.is_some())
    }

    fn list_history_files(&self) -> StoreResult<Vec<HistoryFile>> {
        HISTORY_FILES.list_from(self, &0, usize::MAX)
    }

    /// Like `Queries::list_rounds`, but with the `missing_sites` of moved rounds too.
    fn list_complete_rounds(&self, from: u64, limit: usize) -> StoreResult<Vec<Round>> {
        let complete_round = |round: Round| match round.missing_sites {
            Some(_) => Ok(round),
            None => Ok(get_moved_record(self, round.round, ROUNDS, &round.round)?.unwrap_or(round)),
        };
        self.list_rounds(from, limit)?.into_iter().map(complete_round).collect()
    }

    /// Does for the `bytes` of `file` what `list_ledger_violations` does for the ledger's own upload lists.
    fn find_history_violation(&self, file: &HistoryFile, bytes: &[u8]) -> StoreResult<Option<String>> {
        let rows = match file.decode_rows(bytes) {
            Ok(rows) => rows,
            Err(error) => return Ok(Some(error.to_string())),
        };
        let Some(number) = self.get_round(file.round)?.and_then(|round| round.version) else { return Ok(None) };
        let (key, is_moved) = (UPLOAD_LISTS.encode_key(&number), is_version_moved(self, number)?);
        let list = rows.iter().find(|row| is_moved && row.0 == key);
        let Some((version, (_, value))) = self.get_version(number)?.zip(list) else { return Ok(None) };
        let list = decompress_upload_list(number, &decode_value::<Vec<u8>>(value)?);
        Ok(list.and_then(|bytes| version.parse_upload_list(&bytes)).err().map(|error| error.to_string()))
    }
}

impl<S: ReadStore + ?Sized> HistoryQueries for S {}
