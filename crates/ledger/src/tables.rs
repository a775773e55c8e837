//! The key layout: one prefix byte per table, then a key whose bytes sort in the table's order.
//!
//! | Prefixes | Tables |
//! |---|---|
//! | 0 to 59 | Those of this file. 44 to 47 are reserved for batches of uploads, and the other gaps are retired. |
//! | 60 to 69 | `records/task.rs` and `records/staging.rs`. The chain of decisions records 60 to 67. |
//! | 70 to 79 | `records/site_lease.rs` and `records/webhook.rs` |
//! | 80 to 89 | `history/mod.rs` |
//! | 96 | `records/savings.rs` |
//! | 100 to 127 | Those of ledger version 6 |
//! | 128 | The tables of the further tasks; see `task_view.rs` |
//!
//! Each task has its own copy of every table, except those that [`is_cluster_key`] names.

use std::marker::PhantomData;

use pessimist_types::{Hash, Receipt, Release, SiteId, Upload};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::records::{
    ARCHIVE_OUTAGE, AWAITED_WITNESSES, EXPERIMENT_ANNOUNCEMENT, KEY_POSITIONS, NOTIFICATIONS, ORIGIN_SUMMARIES,
    ORIGINS, SITE_CHANGES, SITE_TASKS, UNDECIDED_MODELS, WEBHOOK,
};
use crate::signing::RotatedKeys;
use crate::task_view::TASK_PREFIX;
use crate::{
    Blob, BlobKind, Change, Generation, LedgerState, Node, Order, ReadStore, Recovery, RegistryEntry, Response,
    Restore, RevocationList, Round, Row, Run, RunSpec, RunTrigger, Schedule, SigningKey, Site, SiteHistory, Store,
    StoreError, StoreResult, Subject, TaskId, TaskQueries, TaskRecovery, decode_value, encode_value,
};

pub const ROTATED_KEYS: Table<(), RotatedKeys> = Table::new(0);
pub const STATE: Table<(), LedgerState> = Table::new(1);
pub const NODES: Table<(), Vec<Node>> = Table::new(2);
pub const SCHEDULE: Table<(), Schedule> = Table::new(3);
pub const SITES: Table<SiteId, Site> = Table::new(4);
/// Each site's newest upload that is neither sealed nor resolved.
pub const WAITING: Table<SiteId, Receipt> = Table::new(5);
/// The uploads of the sealed round.
pub const SEALED: Table<SiteId, Receipt> = Table::new(6);
pub const RUNS: Table<u64, Run> = Table::new(7);
pub const RUN_SPECS: Table<u64, RunSpec> = Table::new(8);
pub const RUNS_BY_TRIGGER: Table<RunTrigger, u64> = Table::new(9);
pub const ROUNDS: Table<u64, Round> = Table::new(10);
/// The exact bytes that were hashed.
pub const MANIFESTS: Table<u64, Vec<u8>> = Table::new(11);
/// The exact bytes that were hashed, compressed with DEFLATE. Empty once they are in a history file.
pub const UPLOAD_LISTS: Table<u64, Vec<u8>> = Table::new(12);
pub const RELEASES: Table<u64, Release> = Table::new(13);
/// Keyed by the hash of the check ID and the hash of the model. Only the rules of version 1 use it.
pub const SCORES: Table<(Hash, Hash), f64> = Table::new(14);
pub const ISSUED_TOKENS: Table<Hash, ()> = Table::new(15);
/// The prefixes 16 to 18 belong to `get_blob_table`.
pub const REVISIONS: Table<Subject, u64> = Table::new(19);
pub const SIGNING_KEY: Table<(), SigningKey> = Table::new(20);
pub const REVOCATIONS: Table<(), RevocationList> = Table::new(21);
pub const CHANGES: Table<u64, Change> = Table::new(22);
/// The sites that the active round counts, and that were suspended or revoked since it opened.
pub const DEPARTED_SITES: Table<SiteId, SiteId> = Table::new(23);
/// The uploads that were pending in a restored state, until the recovery ends.
pub const INTERRUPTED: Table<(u64, SiteId), Receipt> = Table::new(24);
/// Before version 5: the restore that began the current epoch, if it ended without skipping numbers.
pub const FINISHED_RESTORE: Table<(), Restore> = Table::new(27);
/// The last release number before a restore, until the administrator resumes releases.
pub const WITHHELD_RELEASE: Table<(), u64> = Table::new(28);
/// `Revision::sequence`.
pub const SEQUENCE: Table<(), u64> = Table::new(29);
/// The sequence number of each subject's last change.
pub const SUBJECT_SEQUENCES: Table<Subject, u64> = Table::new(30);
/// The sequence number and the response, by `AdministratorRequest::id`.
pub const ANSWERED_REQUESTS: Table<Hash, (u64, Response)> = Table::new(31);
/// Keyed by round and site. Old rounds move to history files.
pub const UPLOADS: Table<(u64, SiteId), Upload> = Table::new(32);
/// The suspended sites that are revoked only because a restore lost their next key. Normally empty.
pub const RETAINED_SUSPENSIONS: Table<SiteId, ()> = Table::new(33);
pub const TASK_RECOVERY: Table<(), TaskRecovery> = Table::new(34);
/// Before version 5: the withdrawals and rollbacks of a lost history that returned after a later release, and so have
/// no record.
pub const LOST_REVERSALS: Table<(), Vec<Release>> = Table::new(35);
/// Before version 5: the texts of the tasks whose runs a restore lost, by their hashes.
pub const RETURNED_TASKS: Table<Hash, String> = Table::new(40);
/// Keyed by the identity. Before version 5, `REVOCATIONS` held them.
pub const REVOKED_IDENTITIES: Table<String, String> = Table::new(43);
/// `STATE`, without the fields that are no decisions.
pub const DECIDED_STATE: Table<(), LedgerState> = Table::new(48);
/// The latest generation of each epoch.
pub const GENERATIONS: Table<u64, Generation> = Table::new(49);
/// `ChainHead::hash`, by index.
pub const CHAIN_HASHES: Table<u64, Hash> = Table::new(50);
/// The exact bytes of each `DecisionRecord`, numbered from 1.
pub const DECISION_RECORDS: Table<u64, Vec<u8>> = Table::new(51);
/// What each record has overwritten, so that a recovery can undo it.
pub const REPLACED_ROWS: Table<u64, Vec<Row>> = Table::new(52);
/// Keyed by `RegistryEntry::compute_key`.
pub const REGISTRY: Table<Hash, RegistryEntry> = Table::new(53);
pub const RECOVERY: Table<(), Recovery> = Table::new(54);
/// The sites that have reported to the last recovery, by the hash of their key and their name.
pub const REPORTS: Table<(Hash, SiteId), (SiteId, Hash, SiteHistory)> = Table::new(55);
/// The latest entry that the statements of each generation have returned for each site.
pub const RETURNED_REGISTRY: Table<(Generation, SiteId), (Generation, RegistryEntry)> = Table::new(56);
/// The keys and values of the releases and revocations in chains that have lost, and the returned holds, by the hash of
/// the entry.
pub const ABANDONED_ROWS: Table<Hash, (Generation, Vec<u8>, Vec<u8>)> = Table::new(57);
/// The number and time of each lost withdrawal or rollback that this epoch has repeated.
pub const APPLIED_REVERSALS: Table<(u64, u64), ()> = Table::new(58);
/// The earlier state of the decision rows that a recovery has written itself, by their keys.
pub const UNRECORDED_ROWS: Table<Vec<u8>, Row> = Table::new(59);
/// The workers whose removal has begun.
pub const LEAVING_WORKERS: Table<(), Vec<u64>> = Table::new(115);
/// The name of each node ID that has left the membership. A node that rejoins under a new ID can still have its files.
pub const FORMER_NODES: Table<u64, String> = Table::new(119);
/// The index of the last decision of which the replicas of release 0.4.0 can have computed different hashes.
pub const LAST_AMBIGUOUS_DECISION: Table<(), u64> = Table::new(120);
/// The ID of the unfinished attempt of `synchronization.rs`.
pub const SYNCHRONIZATION_ATTEMPT: Table<(), u64> = Table::new(121);
/// The leader's rows from which this replica's differ, by their keys.
pub const SYNCHRONIZED_ROWS: Table<Vec<u8>, Row> = Table::new(122);
/// The pending uploads that no round counts, since their only copies are unreachable. A site has at most one.
pub const DEFERRED: Table<SiteId, Receipt> = Table::new(123);

/// Tells whether all tasks share the table of `key`.
pub fn is_cluster_key(key: &[u8]) -> bool {
    const PREFIXES: &[u8] = &[
        ROTATED_KEYS.prefix,
        NODES.prefix,
        ISSUED_TOKENS.prefix,
        get_blob_table(BlobKind::Upload).prefix,
        get_blob_table(BlobKind::MergeState).prefix,
        get_blob_table(BlobKind::Model).prefix,
        get_blob_table(BlobKind::History).prefix,
        SIGNING_KEY.prefix,
        REVOCATIONS.prefix,
        SEQUENCE.prefix,
        SITE_TASKS.prefix,
        REVOKED_IDENTITIES.prefix,
        GENERATIONS.prefix,
        CHAIN_HASHES.prefix,
        DECISION_RECORDS.prefix,
        REPLACED_ROWS.prefix,
        REGISTRY.prefix,
        RECOVERY.prefix,
        REPORTS.prefix,
        RETURNED_REGISTRY.prefix,
        ABANDONED_ROWS.prefix,
        UNRECORDED_ROWS.prefix,
        ORIGINS.prefix,
        SITE_CHANGES.prefix,
        UNDECIDED_MODELS.prefix,
        KEY_POSITIONS.prefix,
        ORIGIN_SUMMARIES.prefix,
        ARCHIVE_OUTAGE.prefix,
        AWAITED_WITNESSES.prefix,
        WEBHOOK.prefix,
        NOTIFICATIONS.prefix,
        LEAVING_WORKERS.prefix,
        FORMER_NODES.prefix,
        LAST_AMBIGUOUS_DECISION.prefix,
        TASK_PREFIX,
    ];
    key.first().is_some_and(|prefix| PREFIXES.contains(prefix))
}

/// Tells whether the chain records each write of `key`. Every site stores the chain, so the size of these tables must
/// not depend on the number of sites.
pub fn is_decision_key(key: &[u8]) -> bool {
    const PREFIXES: [u8; 11] = [
        SCHEDULE.prefix,
        RUNS.prefix,
        RUN_SPECS.prefix,
        RUNS_BY_TRIGGER.prefix,
        MANIFESTS.prefix,
        RELEASES.prefix,
        WITHHELD_RELEASE.prefix,
        REVOKED_IDENTITIES.prefix,
        DECIDED_STATE.prefix,
        GENERATIONS.prefix,
        EXPERIMENT_ANNOUNCEMENT.prefix,
    ];
    TaskId::split_key(key).1.first().is_some_and(|prefix| PREFIXES.contains(prefix) || (60..=67).contains(prefix))
}

/// Tells whether `key` is one of the decision rows that can end a policy or an access.
pub fn is_restriction_key(key: &[u8]) -> bool {
    RELEASES.has_key(key) || REVOKED_IDENTITIES.has_key(key)
}

/// Lists the rows of all tasks for which [`is_decision_key`] holds, in the order of their stored keys.
pub fn list_decision_rows(store: &(impl ReadStore + ?Sized)) -> StoreResult<Vec<Row>> {
    let mut rows = Vec::new();
    for task in store.list_task_ids()? {
        let is_own = |prefix| task == TaskId::FIRST || !is_cluster_key(&[prefix]);
        for prefix in (0..TASK_PREFIX).filter(|&prefix| is_decision_key(&[prefix]) && is_own(prefix)) {
            let entries = store.select_task(task).scan_range(&[prefix], &[prefix + 1], Order::Ascending, usize::MAX)?;
            rows.extend(entries.into_iter().map(|(key, value)| (task.qualify_key(&key).into_owned(), Some(value))));
        }
    }
    Ok(rows)
}

/// Returns the table of live blobs of one kind, so that repair can list uploads without reading all models.
pub const fn get_blob_table(kind: BlobKind) -> Table<Hash, Blob> {
    Table::new(if let BlobKind::History = kind { 81 } else { 16 + kind as u8 })
}

pub const BLOB_KINDS: [BlobKind; 4] = [BlobKind::Upload, BlobKind::MergeState, BlobKind::Model, BlobKind::History];

pub trait Key {
    fn append_to(&self, bytes: &mut Vec<u8>);
}

impl Key for () {
    fn append_to(&self, _: &mut Vec<u8>) {}
}

impl Key for u64 {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self.to_be_bytes());
    }
}

impl Key for Hash {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self.0);
    }
}

impl Key for SiteId {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self.as_str().as_bytes());
    }
}

impl Key for String {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self.as_bytes());
    }
}

impl Key for Vec<u8> {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self);
    }
}

impl Key for Generation {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        (self.epoch, self.rotation).append_to(bytes);
    }
}

impl Key for RunTrigger {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        let (tag, text) = match self {
            Self::Manual { request_id } | Self::Experiment { request_id, .. } => (0, request_id),
            Self::Scheduled { local_time } => (1, local_time),
        };
        bytes.push(tag);
        bytes.extend(text.as_bytes());
    }
}

impl Key for Subject {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        // The first byte is the format in which the key was introduced.
        bytes.extend(postcard::to_extend(self, vec![1]).expect("a subject has no sequence"));
    }
}

/// `A` must have a fixed length.
impl<A: Key, B: Key> Key for (A, B) {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        self.0.append_to(bytes);
        self.1.append_to(bytes);
    }
}

pub struct Table<K, V> {
    prefix: u8,
    types: PhantomData<(K, V)>,
}

// A derived implementation would require the same of `K` and `V`.
impl<K, V> Clone for Table<K, V> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<K, V> Copy for Table<K, V> {}

impl<K: Key, V: Serialize + DeserializeOwned> Table<K, V> {
    pub const fn new(prefix: u8) -> Self {
        Self { prefix, types: PhantomData }
    }

    /// Encodes a key, or the first component of one.
    pub fn encode_key(&self, key: &impl Key) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(48);
        bytes.push(self.prefix);
        key.append_to(&mut bytes);
        bytes
    }

    pub fn get_record(&self, store: &(impl ReadStore + ?Sized), key: &K) -> StoreResult<Option<V>> {
        store.get_value(&self.encode_key(key))?.map(|bytes| decode_value(&bytes)).transpose()
    }

    /// Gets a record that another record refers to.
    pub fn get_existing(&self, store: &(impl ReadStore + ?Sized), key: &K) -> StoreResult<V> {
        self.get_record(store, key)?.ok_or_else(|| {
            let name = std::any::type_name::<V>();
            StoreError::Corrupt(format!("the {name} with key {:02x?} is missing", self.encode_key(key)))
        })
    }

    pub fn put_record(&self, store: &mut (impl Store + ?Sized), key: &K, value: &V) -> StoreResult<()> {
        store.put_value(&self.encode_key(key), &encode_value(value))
    }

    pub fn delete_record(&self, store: &mut (impl Store + ?Sized), key: &K) -> StoreResult<()> {
        store.delete_key(&self.encode_key(key))
    }

    /// `key` can be the stored key of any task.
    pub fn has_key(&self, key: &[u8]) -> bool {
        TaskId::split_key(key).1.first() == Some(&self.prefix)
    }

    /// Empties the table, and returns its values.
    pub fn take_all(&self, store: &mut (impl Store + ?Sized)) -> StoreResult<Vec<V>> {
        let entries = store.scan_range(&[self.prefix], &[self.prefix + 1], Order::Ascending, usize::MAX)?;
        entries.iter().map(|(key, bytes)| store.delete_key(key).and_then(|()| decode_value(bytes))).collect()
    }

    /// Lists the values between two encoded keys. An absent bound is the table's own.
    pub fn list_range(
        &self,
        store: &(impl ReadStore + ?Sized),
        start: Option<Vec<u8>>,
        end: Option<Vec<u8>>,
        order: Order,
        limit: usize,
    ) -> StoreResult<Vec<V>> {
        let start = start.unwrap_or_else(|| vec![self.prefix]);
        let end = end.unwrap_or_else(|| vec![self.prefix + 1]);
        store.scan_range(&start, &end, order, limit)?.iter().map(|(_, bytes)| decode_value(bytes)).collect()
    }

    /// Returns the smallest encoded key that is greater than `key`.
    pub fn encode_successor(&self, key: &K) -> Vec<u8> {
        let mut bytes = self.encode_key(key);
        bytes.push(0);
        bytes
    }

    pub fn list_after(
        &self,
        store: &(impl ReadStore + ?Sized),
        after: Option<&K>,
        limit: usize,
    ) -> StoreResult<Vec<V>> {
        self.list_range(store, after.map(|key| self.encode_successor(key)), None, Order::Ascending, limit)
    }

    pub fn list_from(&self, store: &(impl ReadStore + ?Sized), from: &K, limit: usize) -> StoreResult<Vec<V>> {
        self.list_range(store, Some(self.encode_key(from)), None, Order::Ascending, limit)
    }

    /// Lists in descending order.
    pub fn list_before(
        &self,
        store: &(impl ReadStore + ?Sized),
        before: Option<&K>,
        limit: usize,
    ) -> StoreResult<Vec<V>> {
        self.list_range(store, None, before.map(|key| self.encode_key(key)), Order::Descending, limit)
    }

    /// Only for tables whose size is bounded by the site count.
    pub fn list_all(&self, store: &(impl ReadStore + ?Sized)) -> StoreResult<Vec<V>> {
        self.list_after(store, None, usize::MAX)
    }
}
