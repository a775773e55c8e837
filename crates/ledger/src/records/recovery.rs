//! The commands and the progress of a recovery. `apply/recovery.rs` has the protocol.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use pessimist_types::field_format::{AddedField, is_omitted, since_format_4};
use pessimist_types::{Hash, Judgement, Release, SiteId, Upload};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::tables::{
    GENERATIONS, RECOVERY, REGISTRY, RELEASES, REPORTS, RETURNED_REGISTRY, REVOKED_IDENTITIES, RUNS, TASK_RECOVERY,
    Table, UNRECORDED_ROWS, is_restriction_key,
};
use crate::{
    ArchivedState, Blob, ChainHead, DecisionQueries, Generation, LedgerState, LostDecision, Queries, ReadStore,
    RecordMark, RegistryEntry, Row, RunStatus, SiteStatus, StoreResult, TaskId, TaskQueries, Version,
};

/// After a recovery that may have missed a number, versions, rounds and releases continue at `epoch * EPOCH_STRIDE`. At
/// 50 rounds a day, a cluster needs 54 years to use that many numbers.
pub const EPOCH_STRIDE: u64 = 1_000_000;
/// The highest epoch, which keeps `epoch * EPOCH_STRIDE` below `Manifest::MAX_NUMBER`. Earlier releases used the Unix
/// time as the epoch.
pub const MAX_EPOCH: u64 = 1 << 32;
/// The rules of a new recovery. One that an earlier build began keeps its own, so that its log replays unchanged.
pub const RECOVERY_RULE_REVISION: u32 = 1;

/// The position of the source from which each epoch was recovered. Release 0.4.0 recorded none.
pub(crate) const ORIGINS: Table<u64, LogPosition> = Table::new(100);
/// The sites whose status or key has changed during the recovery in progress.
pub(crate) const SITE_CHANGES: Table<SiteId, SiteChange> = Table::new(101);
/// The models of which the last recovery could not tell whether it has lost them, since a node was unreachable.
pub(crate) const UNDECIDED_MODELS: Table<(), BTreeSet<Hash>> = Table::new(102);
/// The hash of a site's key from an earlier epoch, and the position of the last entry that had it there. A change of
/// the status moves the site's entry into the current epoch, but does not outrank a lost replacement of that key.
pub(crate) const KEY_POSITIONS: Table<SiteId, (Option<Hash>, (Generation, u64))> = Table::new(103);
/// Has the keys of `ORIGINS`.
pub(crate) const ORIGIN_SUMMARIES: Table<u64, OriginSummary> = Table::new(104);

/// The end of a replica's log. A log with a later position has every committed entry of one with an earlier position.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub epoch: u64,
    /// The term and the node ID of the leader that appended the last entry.
    pub leader: (u64, u64),
    pub index: u64,
}

/// Orders a recovery's source and a backup of release 0.4.0, whose header has no `LogPosition`.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct OriginSummary {
    /// The index of the source's last decision.
    pub decision_index: u64,
    /// The source has every commit of its epoch.
    pub is_complete: bool,
    /// The hash of the source's ledger file, if it is such a backup itself.
    pub ledger_checksum: Option<Hash>,
}

/// What a recovery starts from.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum SourceKind {
    /// A backup, which has only committed entries.
    Backup,
    /// An archive that no replica can extend any more, and whose end no version and no later epoch can have followed
    /// unknown to over half of the sites.
    SealedArchive,
    /// A replica's disk, whose log can end with entries that were never committed.
    Disk(LogPosition),
}

/// Decides whether an offered chain replaces the records that it contradicts.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum ChainRank {
    /// The generation of a signed chain's last record, and its length.
    Signed(Generation, u64),
    /// The chain of a replica's replaced state, which replaces only records that may be uncommitted.
    Disk(LogPosition),
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum RecoveryCommand {
    /// Records that the nodes have an authority of `generation`, unless the chain has that or a later one.
    RecordGeneration(Generation),
    /// Stops the cluster. The caller has verified the decision's signature, and that the ledger lacks it.
    RecordLostDecision(LostDecision),
    /// Begins a recovery in `epoch`, and cancels the active run.
    Start {
        epoch: u64,
        wait_ms: u64,
        source: SourceKind,
        now_ms: u64,
        #[serde(default, with = "AddedField::<101>")]
        rule_revision: u32,
    },
    /// Begins the last recovery again, if `RecoveryQueries::can_reopen_recovery` holds for the verified `head`.
    Reopen { head: ChainHead, now_ms: u64 },
    /// Offers consecutive records of a chain.
    OfferRecords { records: Vec<Vec<u8>>, rank: ChainRank, now_ms: u64 },
    /// Offers the contents of a verified `Statement`.
    OfferRegistry { head: ChainHead, entries: Vec<RegistryEntry>, now_ms: u64 },
    /// Offers what an administrator has decided during an earlier recovery, which may never have ended.
    OfferRestrictions { restrictions: Restrictions, now_ms: u64 },
    /// Offers manifests in ascending order, and then lists of revocations, that release 0.2.0 or 0.3.0 has signed.
    OfferSignedTexts { texts: Vec<String>, now_ms: u64 },
    /// Supplies the model of a recovered version.
    AdoptModel { version: u64, model: Blob },
    /// Records that no node has the model `hash`.
    ForgetModel { hash: Hash },
    /// Records that the holder of `key_hash` refuses earlier epochs, and has returned all that it keeps.
    /// `outcomes` are what the site was told of its uploads that are pending in the restored state.
    ReportSite { site: SiteId, key_hash: Hash, history: SiteHistory, outcomes: Vec<Upload> },
    /// Needs the reports of over half of the sites, or `force`. Does nothing outside a recovery.
    Finish { force: bool, now_ms: u64 },
    /// Records that a node has signed the chain up to `mark`. Does nothing if the ledger lacks those records.
    ConfirmRecords { mark: RecordMark },
    /// Follows `Start`, and records the position of its source.
    RecordOrigin(LogPosition),
    /// Replaces `RecoveryQueries::list_undecided_models`. After the recovery's end, it only removes hashes.
    SetUndecidedModels { hashes: BTreeSet<Hash> },
    /// Follows `RecordOrigin`.
    RecordOriginSummary(OriginSummary),
    /// Follows every entry that the archive can have while it still appears current, and precedes its suspension.
    /// It also follows a `Start` from a `SealedArchive`, which the new epoch may never reach.
    BeginArchiveOutage(ArchivedState),
    /// Records the last decision that each of these sites has stored.
    ConfirmOutageWitnesses { decision_indexes: BTreeMap<SiteId, u64> },
    /// The archive has recorded its suspension, or is being detached.
    EndArchiveOutage,
    /// Must be applied before the start of the task's next experiment is proposed. The archive then has it, or the start
    /// follows `BeginArchiveOutage`.
    AnnounceExperiment,
    /// Adds what `site` was told of its uploads after the recovery's source, in ascending order. It ignores those outside
    /// `RecoveryQueries::find_lost_rounds`.
    ReturnUploads { site: SiteId, uploads: Vec<Upload> },
}

/// What a recovery needs in order to apply a change of a site on top of an entry that returns later.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SiteChange {
    /// The site's entry in the restored state.
    pub restored: Option<RegistryEntry>,
    /// An administrator has set the status.
    pub has_status: bool,
    /// The site has enrolled.
    pub has_key: bool,
}

impl SiteChange {
    /// Returns the entry that results if the change, which has produced `own`, follows `returned`.
    fn apply_to_entry(&self, own: &RegistryEntry, returned: &RegistryEntry) -> RegistryEntry {
        let mut entry = own.clone();
        if self.restored.as_ref().is_some_and(|restored| restored.get_rank() >= returned.get_rank()) {
            return entry;
        }
        if !self.has_key {
            entry.certificate = returned.certificate;
        }
        match returned.status {
            // Only an enrolment ends a revocation, and only an administrator ends a suspension.
            SiteStatus::Revoked if !self.has_key => entry.status = returned.status,
            SiteStatus::Suspended if !self.has_status => entry.status = returned.status,
            _ if !self.has_status => entry.status = SiteStatus::Active,
            _ => {}
        }
        entry
    }
}

/// The withdrawals and revocations of a recovery in progress. They enter the chain only at its end, so until then the
/// sites keep them apart. So does a site that has yet to receive the records of those in force.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Restrictions {
    pub generation: Generation,
    pub rows: Vec<Row>,
    pub entries: Vec<RegistryEntry>,
}

/// A recovery in progress.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Restore {
    pub started_at_ms: u64,
    /// Unused since ledger version 5, like the bounds and `confirmed_epochs`.
    #[serde(default, skip_serializing_if = "is_omitted")]
    pub highest_seen: SiteHistory,
    /// The enrolled sites that have not reported. Only the status fills it in.
    pub awaited_sites: Vec<SiteId>,
    #[serde(default, skip_serializing_if = "is_omitted")]
    pub version_bound: u64,
    #[serde(default, skip_serializing_if = "is_omitted")]
    pub round_bound: u64,
    #[serde(default, with = "since_format_4", skip_serializing_if = "is_omitted")]
    pub confirmed_epochs: Vec<u64>,
}

/// The highest numbers that a site has seen.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteHistory {
    pub version: Option<u64>,
    pub round: u64,
    /// The release number, or 0.
    pub release: u64,
}

/// The recovery that began the current epoch.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Recovery {
    /// How long it waits for the other sites once over half have reported.
    pub wait_ms: u64,
    /// The latest head that the backup or any site has.
    pub best_head: ChainHead,
    /// The number of records that are known to be committed. The later ones are from disks.
    pub committed_count: u64,
    /// The latest position of those disks.
    pub disk_position: LogPosition,
    /// Two chains have contradicted each other, so they may have used one number twice.
    pub has_fork: bool,
    /// The source has every commit, and no site has returned a decision that contradicts that.
    pub is_complete: bool,
    /// The generation and the records that its end has continued, unless it skipped numbers.
    pub continued_chain: Option<(Generation, RecordMark)>,
    #[serde(default, with = "AddedField::<102>")]
    pub rule_revision: u32,
    /// When it skipped the numbers, while the first version under the new ones waits for the witnesses of an outage.
    #[serde(default, with = "AddedField::<103>")]
    pub deferred_copy_at_ms: Option<u64>,
}

/// What that recovery has lost of one task.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TaskRecovery {
    /// A site has seen a later release than the last recovered one, which may have been a withdrawal.
    pub has_unknown_release: bool,
    /// See `Lease::lost_judgement`.
    pub lost_judgement: Option<Judgement>,
    /// The last round of the recovered history. It is 0 if the source has every upload, or if a fork may have used the
    /// number of a round twice.
    #[serde(default, with = "AddedField::<104>")]
    pub last_recovered_round: u64,
}

/// What the sites of one task have reported.
#[derive(Debug, Clone, Default, PartialEq)]
pub(crate) struct TaskProgress {
    /// The highest release number that a site has reported.
    pub reported_release: u64,
    pub last_round: u64,
    reported_count: usize,
    known_count: usize,
    /// The sites that were enrolled before this recovery changed any.
    prior_count: usize,
    /// Those of them that have reported with their key from that time.
    prior_reported_count: usize,
    /// Those of them that this recovery has revoked.
    revoked_count: usize,
    /// Those of the revoked ones that had reported, and so refuse an earlier cluster.
    revoked_reported_count: usize,
}

/// What a recovery has learned so far.
#[derive(Debug, Clone, PartialEq)]
pub struct RecoveryProgress {
    pub awaited_sites: Vec<SiteId>,
    /// Over half of the enrolled sites of each task have reported, so an earlier cluster can close no further round.
    pub has_majority: bool,
    /// The recovered site registry is that of the latest head. Otherwise the recovery may not know every site.
    pub is_registry_complete: bool,
    /// The same holds without the changes during this recovery.
    is_prior_registry_complete: bool,
    /// A number after the recovered ones may be in use, although every site has reported.
    pub has_lost_numbers: bool,
    /// A site has seen a round that no record implies, as one of a run after a backup of release 0.3.0.
    pub has_lost_rounds: bool,
    /// The sites that have not reported have nothing that the ledger lacks.
    pub is_source_complete: bool,
    pub wait_ms: u64,
    pub(crate) registry: Vec<RegistryEntry>,
    pub(crate) tasks: BTreeMap<TaskId, TaskProgress>,
}

impl RecoveryProgress {
    /// Tells whether no further site can add anything.
    pub fn has_all_sites(&self) -> bool {
        let is_registry_known = self.is_registry_complete || self.is_prior_registry_complete;
        self.has_majority && (self.is_source_complete || self.awaited_sites.is_empty() && is_registry_known)
    }

    /// Tells whether no site can have seen a number that it has not reported. A replaced or revoked key reports none.
    pub(crate) fn has_all_numbers(&self) -> bool {
        self.is_source_complete || self.has_all_sites() && self.is_registry_complete
    }

    pub(crate) fn count_sites(&self) -> u32 {
        self.registry.len() as u32
    }

    /// Describes what the recovery waits for, if anything.
    pub fn describe_gap(&self) -> Option<String> {
        let cause = match self.awaited_sites.first() {
            _ if self.has_all_sites() => return None,
            Some(site) => format!("{} sites have not reported, including {site}", self.awaited_sites.len()),
            None if self.registry.is_empty() => "no site has reported".into(),
            None => "no site has returned the last decision on some other site".into(),
        };
        Some(match self.has_majority {
            true => format!("{cause}; the recovery ends {} s after over half had reported", self.wait_ms / 1000),
            false => format!("{cause}; the recovery needs over half of the sites"),
        })
    }
}

/// The queries about a recovery, available on every `ReadStore`.
pub trait RecoveryQueries: ReadStore {
    /// Tells whether the last recovery still lacks what the holder of `key_hash` keeps. It can have ended.
    fn is_report_due(&self, site: &SiteId, key_hash: Hash) -> StoreResult<bool> {
        let has_recovery = RECOVERY.get_record(self, &())?.is_some() || self.get_state()?.restore.is_some();
        Ok(has_recovery && REPORTS.get_record(self, &(key_hash, site.clone()))?.is_none())
    }

    /// Tells whether a recovery has begun this ledger's epoch. A restore of release 0.3.0 or earlier issued no authority.
    fn has_recovered_epoch(&self) -> StoreResult<bool> {
        Ok(RECOVERY.get_record(self, &())?.is_some())
    }

    /// Returns the position of the source from which the first epoch after `epoch` was recovered, if it is recorded.
    fn find_origin_after(&self, epoch: u64) -> StoreResult<Option<LogPosition>> {
        Ok(ORIGINS.list_after(self, Some(&epoch), 1)?.pop())
    }

    /// Returns the summary of the same source as `find_origin_after`.
    fn find_origin_summary_after(&self, epoch: u64) -> StoreResult<Option<OriginSummary>> {
        Ok(ORIGIN_SUMMARIES.list_after(self, Some(&epoch), 1)?.pop())
    }

    /// Lists the models that the last recovery may have lost. `ForgetModel` accepts them after its end too.
    fn list_undecided_models(&self) -> StoreResult<BTreeSet<Hash>> {
        Ok(UNDECIDED_MODELS.get_record(self, &())?.unwrap_or_default())
    }

    /// Lists the models of all tasks' versions that have no record of their copies. A backup can still have them.
    fn list_forgotten_models(&self) -> StoreResult<BTreeSet<Hash>> {
        let mut hashes = BTreeSet::new();
        for task in self.list_task_ids()? {
            for Version { manifest, .. } in self.select_task(task).list_versions(0, usize::MAX)? {
                if self.get_blob(manifest.model_hash)?.is_none() {
                    hashes.insert(manifest.model_hash);
                }
            }
        }
        Ok(hashes)
    }

    /// Lists the versions whose models a recovery has lost.
    ///
    /// A recovery without an origin has not forgotten all of them, so each earlier version can be among them.
    fn list_lost_versions(&self) -> StoreResult<Vec<u64>> {
        let (epoch, mut versions) = (self.get_state()?.epoch, Vec::new());
        let (has_origin, undecided) = (ORIGINS.get_record(self, &epoch)?.is_some(), self.list_undecided_models()?);
        for Version { manifest, .. } in self.list_versions(0, usize::MAX)? {
            let is_decided = has_origin && !undecided.contains(&manifest.model_hash);
            if manifest.epoch < epoch && !(is_decided && self.get_blob(manifest.model_hash)?.is_some()) {
                versions.push(manifest.version);
            }
        }
        Ok(versions)
    }

    /// Returns the latest generation from before the last recovery.
    fn get_recovered_generation(&self) -> StoreResult<Generation> {
        Ok(GENERATIONS.list_before(self, Some(&self.get_state()?.epoch), 1)?.pop().unwrap_or_default())
    }

    /// Tells whether the recovery in progress has the records up to `mark`, but only from a disk.
    fn has_unconfirmed_records(&self, mark: RecordMark) -> StoreResult<bool> {
        let committed_count = RECOVERY.get_record(self, &())?.unwrap_or_default().committed_count;
        Ok(self.get_state()?.restore.is_some() && mark.count > committed_count && self.has_records(mark)?)
    }

    /// Returns the rounds for which `site` can still return an upload that the last recovery has lost. Each record names
    /// the site's previous one, so its first new upload ends that.
    fn find_lost_rounds(&self, site: &SiteId) -> StoreResult<RangeInclusive<u64>> {
        let recovery = TASK_RECOVERY.get_record(self, &())?.unwrap_or_default();
        let last_round = self.get_site(site)?.and_then(|site| site.statistics.last_upload_round);
        let is_final = self.get_state()?.restore.is_none();
        Ok(last_round.unwrap_or(0) + 1..=if is_final { recovery.last_recovered_round } else { 0 })
    }

    /// Tells whether the last recovery has skipped the numbers, and has yet to publish a version under the new ones.
    fn is_copy_deferred(&self) -> StoreResult<bool> {
        Ok(RECOVERY.get_record(self, &())?.is_some_and(|recovery| recovery.deferred_copy_at_ms.is_some()))
    }

    /// Tells whether a recovery has ended, and can still skip the numbers that a site unknown to it has seen. Only the
    /// first version of an epoch may skip.
    fn can_skip_numbers(&self) -> StoreResult<bool> {
        let state = self.get_state()?;
        Ok(state.restore.is_none()
            && RECOVERY.get_record(self, &())?.is_some()
            && self.get_latest_version()?.is_none_or(|latest| latest.manifest.epoch < state.epoch))
    }

    /// Tells whether `head` disproves that the last recovery had every site, and its end is still the last record.
    fn can_reopen_recovery(&self, head: &ChainHead) -> StoreResult<bool> {
        let LedgerState { epoch, restore, chain, .. } = self.get_state()?;
        let Recovery { best_head, continued_chain, .. } = RECOVERY.get_record(self, &())?.unwrap_or_default();
        Ok(restore.is_none()
            && continued_chain
                .is_some_and(|(_, records)| records.count > 0 && records.count + 1 == chain.records.count)
            && head.generation.epoch < epoch
            && (head.generation, head.index) > (best_head.generation, best_head.index))
    }

    /// Returns what the statements of the latest generation have told the recovery in progress about `site`.
    fn find_returned_entry(&self, site: &SiteId) -> StoreResult<Option<RegistryEntry>> {
        let generation = RECOVERY.get_record(self, &())?.unwrap_or_default().best_head.generation;
        Ok(RETURNED_REGISTRY.get_record(self, &(generation, site.clone()))?.map(|(_, entry)| entry))
    }

    fn has_returned_key(&self, site: &SiteId, key_hash: Hash) -> StoreResult<bool> {
        Ok(self.find_returned_entry(site)?.is_some_and(|entry| entry.get_key_hash() == Some(key_hash)))
    }

    /// Returns what `site` must keep, if anything.
    fn find_restrictions(&self, site: &SiteId) -> StoreResult<Option<Restrictions>> {
        self.select_restrictions(self.list_witnessed_entries(site)?)
    }

    /// Returns each task's last withdrawal or rollback and all revocations, for a site that lacks their records. They
    /// include what `find_restrictions` has told that site in this generation, since they replace it there.
    fn summarize_restrictions(&self, site: &SiteId) -> StoreResult<Option<Restrictions>> {
        let state = self.get_state()?;
        let mut keys =
            Vec::from_iter(REVOKED_IDENTITIES.list_all(self)?.iter().map(|name| REVOKED_IDENTITIES.encode_key(name)));
        for task in self.list_task_ids()? {
            let reversal =
                self.select_task(task).list_releases(None, usize::MAX)?.into_iter().find(Release::is_reversal);
            keys.extend(
                reversal.map(|reversal| task.qualify_key(&RELEASES.encode_key(&reversal.release)).into_owned()),
            );
        }
        if keys.is_empty() || state.restore.is_some() {
            return Ok(None);
        }
        let rows = keys
            .into_iter()
            .map(|key| self.get_stored_value(&key).map(|value| (key, value)))
            .collect::<StoreResult<_>>()?;
        let (generation, mut entries) = (state.chain.generation, self.list_witnessed_entries(site)?);
        entries.retain(|entry| entry.position.0 == generation);
        Ok(Some(Restrictions { generation, rows, entries }))
    }

    /// Returns the restrictions of the recovery in progress, with those of `entries` that it has changed.
    fn select_restrictions(&self, mut entries: Vec<RegistryEntry>) -> StoreResult<Option<Restrictions>> {
        let generation = Generation { epoch: self.get_state()?.epoch, rotation: 0 };
        let keys =
            UNRECORDED_ROWS.list_all(self)?.into_iter().map(|(key, _)| key).filter(|key| is_restriction_key(key));
        let rows: Vec<Row> =
            keys.map(|key| self.get_stored_value(&key).map(|value| (key, value))).collect::<StoreResult<_>>()?;
        entries.retain(|entry| entry.position.0 == generation);
        Ok((!rows.is_empty() || !entries.is_empty()).then_some(Restrictions { generation, rows, entries }))
    }

    /// Returns `None` outside a recovery. It reads all sites.
    fn assess_recovery(&self) -> StoreResult<Option<RecoveryProgress>> {
        let state = self.get_state()?;
        state.restore.as_ref().map(|_| compute_progress(self, &state)).transpose()
    }
}

impl<S: ReadStore + ?Sized> RecoveryQueries for S {}

/// Returns the ledger's site registry, updated from the statements of `generation`. Earlier ones may be forged.
fn merge_registry(store: &(impl ReadStore + ?Sized), generation: Generation) -> StoreResult<Vec<RegistryEntry>> {
    let mut registry =
        BTreeMap::from_iter(REGISTRY.list_all(store)?.into_iter().map(|entry| (entry.site.clone(), entry)));
    for (_, entry) in RETURNED_REGISTRY.list_all(store)?.into_iter().filter(|(signed, _)| *signed == generation) {
        if let Some((change, own)) = SITE_CHANGES.get_record(store, &entry.site)?.zip(registry.get_mut(&entry.site)) {
            *own = change.apply_to_entry(own, &entry);
        } else if registry.get(&entry.site).is_none_or(|known| known.get_rank() < entry.get_rank()) {
            registry.insert(entry.site.clone(), entry);
        }
    }
    Ok(registry.into_values().collect())
}

/// Returns the site's `entry` without the changes during the recovery in `epoch`, unless that has added the site.
fn find_prior_entry(
    store: &(impl ReadStore + ?Sized),
    entry: &RegistryEntry,
    epoch: u64,
) -> StoreResult<Option<RegistryEntry>> {
    if entry.position.0.epoch < epoch {
        return Ok(Some(entry.clone()));
    }
    let restored = SITE_CHANGES.get_record(store, &entry.site)?.and_then(|change| change.restored);
    Ok(store.find_returned_entry(&entry.site)?.into_iter().chain(restored).max_by_key(RegistryEntry::get_rank))
}

pub(crate) fn compute_progress(
    store: &(impl ReadStore + ?Sized),
    state: &LedgerState,
) -> StoreResult<RecoveryProgress> {
    let Recovery { wait_ms, best_head, has_fork, is_complete, rule_revision, .. } =
        RECOVERY.get_record(store, &())?.unwrap_or_default();
    let registry = merge_registry(store, best_head.generation)?;
    let (mut tasks, mut task_states) = (BTreeMap::new(), BTreeMap::new());
    for task in BTreeSet::from_iter(store.list_task_ids()?.into_iter().chain(registry.iter().map(|entry| entry.task))) {
        let view = store.select_task(task);
        let task_state = view.get_state()?;
        // The opening of a round is no decision, so an active run may have opened one more than it has closed.
        let last_round = RUNS.get_record(&view, &task_state.last_run)?.map_or(0, |run| {
            run.first_round + u64::from(run.count_closed_rounds()) - u64::from(run.status != RunStatus::Running)
        });
        tasks.insert(task, TaskProgress { last_round: last_round.max(task_state.last_round), ..Default::default() });
        task_states.insert(task, task_state);
    }
    let mut reports = BTreeMap::<SiteId, Vec<_>>::new();
    for (site, key_hash, history) in REPORTS.list_all(store)? {
        reports.entry(site).or_default().push((key_hash, history));
    }

    let find_report = |entry: &RegistryEntry| {
        let mut own_reports = reports.get(&entry.site).into_iter().flatten();
        own_reports.find(|(key_hash, _)| entry.get_key_hash().is_none_or(|expected| expected == *key_hash))
    };
    let (mut has_replaced_sites, mut prior_digest) = (false, Hash::default());
    for entry in registry.iter().filter(|_| rule_revision >= 1) {
        let prior = find_prior_entry(store, entry, state.epoch)?;
        prior_digest = prior.iter().fold(prior_digest, |digest, prior| prior.toggle_in_digest(digest));
        let prior = prior.filter(|prior| prior.status.receives_releases());
        let (task, is_enrolled) = (tasks.entry(entry.task).or_default(), entry.status.receives_releases());
        has_replaced_sites |=
            prior.as_ref().map(RegistryEntry::get_key_hash) != is_enrolled.then(|| entry.get_key_hash());
        if let Some(prior) = prior {
            task.prior_count += 1;
            task.prior_reported_count += usize::from(find_report(&prior).is_some());
            task.revoked_count += usize::from(!is_enrolled);
            task.revoked_reported_count += usize::from(!is_enrolled && find_report(&prior).is_some());
        }
    }
    // The witnesses of an outage are among the archived sites, and a new key has witnessed nothing.
    let may_lack_witness = has_replaced_sites
        && tasks.values().any(|task| task.prior_count > 0 && 2 * task.prior_reported_count <= task.prior_count);

    let mut has_lost_numbers = has_fork || best_head.records != state.chain.records;
    let (mut awaited_sites, mut reported_count, mut has_lost_rounds) = (Vec::new(), 0, false);
    for entry in registry.iter().filter(|entry| entry.status.receives_releases()) {
        let (task, state) = (tasks.entry(entry.task).or_default(), &task_states[&entry.task]);
        task.known_count += 1;
        match find_report(entry) {
            Some((_, SiteHistory { version, round, release })) => {
                reported_count += 1;
                task.reported_count += 1;
                has_lost_numbers |= *version > state.latest_version || *release > state.last_release;
                has_lost_rounds |= *round > task.last_round;
                task.reported_release = task.reported_release.max(*release);
            }
            None => awaited_sites.push(entry.site.clone()),
        }
    }
    let digest = registry.iter().fold(Hash::default(), |digest, entry| entry.toggle_in_digest(digest));
    let is_registry_complete = digest == best_head.registry_digest;
    let known_count =
        reported_count + awaited_sites.len() + tasks.values().map(|task| task.revoked_count).sum::<usize>();
    let unknown_count =
        if is_registry_complete { 0 } else { (best_head.enrolled_count as usize).saturating_sub(known_count) };
    // A revoked site can still train for an earlier cluster, and each that the site registry lacks may belong to any task.
    let has_task_majority = |task: &TaskProgress| {
        task.known_count == 0
            || 2 * (task.reported_count + task.revoked_reported_count)
                > task.known_count + task.revoked_count + unknown_count
    };
    let has_majority = reported_count > 0 && tasks.values().all(has_task_majority);
    Ok(RecoveryProgress {
        awaited_sites,
        has_majority,
        is_registry_complete,
        is_prior_registry_complete: rule_revision >= 1 && prior_digest == best_head.registry_digest,
        has_lost_numbers,
        has_lost_rounds,
        is_source_complete: is_complete && !has_lost_numbers && !has_lost_rounds && !may_lack_witness,
        wait_ms,
        registry,
        tasks,
    })
}
