//! The chain of decisions, from which a recovery replays what its backup lacks.
//!
//! A command is a *decision* if it writes a table that `tables::is_decision_key` names, or changes a site's status, key
//! or hold. Each decision extends one hash chain, whose head the nodes sign. The sites keep it in two forms, so that
//! what one of them stores does not depend on how many there are:
//!
//! - Every site keeps every [`DecisionRecord`], which holds the rows that concern the whole fleet.
//! - Each [`RegistryEntry`] is kept by its own site and by `WITNESS_COUNT` others. The head has a digest of all entries.

use pessimist_types::{Hash, SiteHold, SiteId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::tables::{CHAIN_HASHES, DECISION_RECORDS, LAST_AMBIGUOUS_DECISION, REGISTRY};
use crate::{
    Generation, Queries, ReadStore, SiteCertificate, SiteLeaseQueries, SiteStatus, StoreResult, TaskId, TaskQueries,
    encode_value,
};

/// The number of other enrolled sites that keep a site's registry entry. If half of the sites are unreachable at
/// random, a recovery loses a revocation with probability 2^-16.
pub const WITNESS_COUNT: usize = 16;
/// The most registry entries that one site keeps. It applies if most sites are revoked, since those keep nothing.
const MAX_WITNESSED_COUNT: usize = 4 * WITNESS_COUNT;
/// The size after which a page of records, or a record of the first checkpoint, ends. Its download takes 10 s at 50
/// kbit/s.
pub const RECORD_PAGE_BYTES: usize = 48 << 10;

/// A key of the ledger with its value, which is absent after a deletion.
pub type Row = (Vec<u8>, Option<Vec<u8>>);

/// The last decision. It has constant size.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChainHead {
    /// The authority under which the decision was made.
    pub generation: Generation,
    /// Counts the decisions from 1.
    pub index: u64,
    /// Covers the previous decision's hash, and the other fields.
    pub hash: Hash,
    pub records: RecordMark,
    /// The last decision after which the sites need their registry entries again.
    #[serde(rename = "roster_index")]
    pub registry_index: u64,
    /// The exclusive or of the hashes of all registry entries.
    #[serde(rename = "roster_digest")]
    pub registry_digest: Hash,
    /// The number of active and suspended sites.
    pub enrolled_count: u32,
}

/// Names the first `count` records.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecordMark {
    pub count: u64,
    /// The hash of the last one's bytes, or zero.
    pub hash: Hash,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct DecisionRecord {
    /// The records before this one.
    pub parent: RecordMark,
    pub generation: Generation,
    pub rows: Vec<Row>,
}

impl DecisionRecord {
    /// `bytes` are the encoding of this record.
    pub fn compute_mark(&self, bytes: &[u8]) -> RecordMark {
        RecordMark { count: self.parent.count.saturating_add(1), hash: Hash::digest_bytes(bytes) }
    }
}

/// The last decision on a site's status or key.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct RegistryEntry {
    pub site: SiteId,
    pub task: TaskId,
    pub status: SiteStatus,
    pub certificate: Option<SiteCertificate>,
    /// The decision's generation and index.
    pub position: (Generation, u64),
    /// Only in a statement, and only while the site holds releases. The digest omits it.
    pub hold: Option<SiteHold>,
}

impl RegistryEntry {
    pub(crate) fn compute_key(site: &SiteId) -> Hash {
        Hash::digest_bytes(site.as_str().as_bytes())
    }

    pub(crate) fn get_key_hash(&self) -> Option<Hash> {
        self.certificate.map(|certificate| certificate.key_hash)
    }

    /// Orders the entries of one site. A revocation from a list of release 0.3.0 has the position of the backup's
    /// entry.
    pub(crate) fn get_rank(&self) -> ((Generation, u64), bool) {
        (self.position, self.status == SiteStatus::Revoked)
    }

    /// Adds this entry to a `ChainHead::registry_digest`, or removes it. A renewal does not change the result.
    pub(crate) fn toggle_in_digest(&self, digest: Hash) -> Hash {
        let hash = Hash::digest_bytes(&encode_value(&(&self.site, self.status, self.get_key_hash()))[1..]);
        Hash(std::array::from_fn(|index| digest.0[index] ^ hash.0[index]))
    }
}

/// What a node signs for a site.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Statement {
    pub head: ChainHead,
    /// The records that the site has with this statement. They are fewer than the head's while it catches up.
    pub records: RecordMark,
    /// The entries that the site keeps. They are omitted while it has the current ones.
    #[serde(rename = "roster")]
    pub registry: Option<Vec<RegistryEntry>>,
}

/// A signed decision that the ledger lacks, although no recovery explains that.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LostDecision {
    /// The site that has shown it. Absent if the authority names it as the last decision before its rotation.
    pub site: Option<SiteId>,
    pub generation: Generation,
    pub index: u64,
}

impl std::fmt::Display for LostDecision {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { site, generation, index } = self;
        let witness = site.as_ref().map_or("its authority follows".into(), |site| format!("site {site} holds"));
        write!(
            formatter,
            "the cluster has stopped, since {witness} decision {index} of generation {generation}, which its \
             ledger lacks, as after a return to old disks; run `pessimist recover`"
        )
    }
}

/// The queries about the chain, available on every `ReadStore`.
pub trait DecisionQueries: ReadStore {
    /// Tells whether this ledger has made the decision itself, or descends from a backup that has it.
    fn has_decision(&self, index: u64, hash: Hash) -> StoreResult<bool> {
        let Some(own_hash) = CHAIN_HASHES.get_record(self, &index)? else { return Ok(index == 0) };
        Ok(own_hash == hash || LAST_AMBIGUOUS_DECISION.get_record(self, &())? >= Some(index))
    }

    fn has_records(&self, mark: RecordMark) -> StoreResult<bool> {
        Ok(mark.count == 0
            || DECISION_RECORDS
                .get_record(self, &mark.count)?
                .is_some_and(|bytes| Hash::digest_bytes(&bytes) == mark.hash))
    }

    /// Lists the records after the first `count`, up to about `RECORD_PAGE_BYTES`.
    fn list_decision_records(&self, count: u64) -> StoreResult<Vec<Vec<u8>>> {
        let (mut records, mut byte_count) = (Vec::new(), 0);
        for number in count + 1..=self.get_state()?.chain.records.count {
            if byte_count >= RECORD_PAGE_BYTES {
                break;
            }
            records.push(DECISION_RECORDS.get_existing(self, &number)?);
            byte_count += records.last().map_or(0, Vec::len);
        }
        Ok(records)
    }

    /// Lists the entry of `site`, and those that follow it on the ring of the sites' hashes, up to the
    /// `WITNESS_COUNT`th enrolled one. The hash separates sites with similar names, which often fail together.
    fn list_witnessed_entries(&self, site: &SiteId) -> StoreResult<Vec<RegistryEntry>> {
        let key = RegistryEntry::compute_key(site);
        let mut entries = REGISTRY.list_from(self, &key, MAX_WITNESSED_COUNT)?;
        let wrapped_entries = REGISTRY.list_after(self, None, MAX_WITNESSED_COUNT - entries.len())?;
        entries.extend(wrapped_entries.into_iter().take_while(|entry| RegistryEntry::compute_key(&entry.site) < key));
        let mut enrolled_indexes = (0..entries.len()).filter(|&index| entries[index].status.receives_releases());
        let last_index = enrolled_indexes.nth(WITNESS_COUNT);
        entries.truncate(last_index.map_or(usize::MAX, |index| index + 1));
        add_holds(self, entries)
    }

    fn list_registry_entries(&self) -> StoreResult<Vec<RegistryEntry>> {
        add_holds(self, REGISTRY.list_all(self)?)
    }
}

fn add_holds(store: &(impl ReadStore + ?Sized), mut entries: Vec<RegistryEntry>) -> StoreResult<Vec<RegistryEntry>> {
    for entry in &mut entries {
        entry.hold = Some(store.select_task(entry.task).get_site_hold(&entry.site)?).filter(|hold| hold.is_held);
    }
    Ok(entries)
}

impl<S: ReadStore + ?Sized> DecisionQueries for S {}
