//! Typed reads. The cost of each depends on its `limit` or on the site count, never on the number of rounds.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use pessimist_types::{Hash, Receipt, Release, SiteId, Upload};

use crate::codec::decode_record_prefix;
use crate::history::{HISTORY_FILES, LAST_MOVED_UPLOADS, get_moved_record, get_version_record, list_moved_range};
use crate::release_history::{count_version_1_releases, trace_rollback_targets};
use crate::tables::{self, BLOB_KINDS, get_blob_table};
use crate::{
    Blob, BlobKind, Change, EvidenceQueries, LedgerState, Manifest, MergedUpload, Node, NodeId, Order, ReadStore,
    Revision, Revocation, Round, RoundBase, RoundStatus, Run, RunSpec, Schedule, Site, StagingQueries, StoreError,
    StoreResult, Subject, TaskId, TaskQueries, Version, VersionKind, decompress_upload_list, is_fleet_check, is_stale,
};

fn parse_stored_version(bytes: &[u8]) -> StoreResult<Version> {
    Version::parse_manifest(bytes).map_err(|error| StoreError::Corrupt(error.to_string()))
}

/// The inputs of a merge.
#[derive(Debug, Clone)]
pub struct SealedRound {
    pub run: Run,
    pub round: Round,
    /// Sorted by site.
    pub receipts: Vec<Receipt>,
    /// The versions to score together with the candidate.
    pub compared_versions: Vec<Version>,
    /// The released version, if only the release rule needs its score. Without one, the round can still publish.
    pub optional_version: Option<u64>,
    pub released_version: Option<u64>,
}

/// The ledger's queries, available on every `ReadStore`.
pub trait Queries: ReadStore {
    fn get_state(&self) -> StoreResult<LedgerState> {
        let state: LedgerState = tables::STATE.get_record(self, &())?.unwrap_or_default();
        if self.get_task_id() == TaskId::FIRST {
            return Ok(state);
        }
        let first = tables::STATE.get_record(&self.select_task(TaskId::FIRST), &())?;
        Ok(state.with_cluster_fields(&first.unwrap_or_default()))
    }

    fn list_nodes(&self) -> StoreResult<Vec<Node>> {
        Ok(tables::NODES.get_record(self, &())?.unwrap_or_default())
    }

    /// Lists the nodes that have stored `blob` under their present ID or an earlier one, and so may still have it.
    fn list_possible_holders(&self, blob: &Blob) -> StoreResult<Vec<Node>> {
        let mut former_names = Vec::new();
        for id in &blob.holders {
            former_names.extend(tables::FORMER_NODES.get_record(self, id)?);
        }
        let mut nodes = self.list_nodes()?;
        nodes.retain(|node| blob.holders.contains(&node.id) || former_names.contains(&node.name));
        Ok(nodes)
    }

    fn list_leaving_workers(&self) -> StoreResult<Vec<NodeId>> {
        Ok(tables::LEAVING_WORKERS.get_record(self, &())?.unwrap_or_default())
    }

    /// Returns the nodes without the leaving workers, on which no new copy may depend.
    fn list_remaining_nodes(&self) -> StoreResult<Vec<Node>> {
        let (mut nodes, leaving_ids) = (self.list_nodes()?, self.list_leaving_workers()?);
        nodes.retain(|node| !leaving_ids.contains(&node.id));
        Ok(nodes)
    }

    fn get_schedule(&self) -> StoreResult<Option<Schedule>> {
        tables::SCHEDULE.get_record(self, &())
    }

    fn get_request_revision(&self) -> StoreResult<Revision> {
        let sequence = tables::SEQUENCE.get_record(self, &())?.unwrap_or(0);
        Ok(Revision { epoch: self.get_state()?.epoch, sequence })
    }

    /// Returns the `Revision::sequence` of the last change of `subject`, or 0.
    fn get_subject_sequence(&self, subject: &Subject) -> StoreResult<u64> {
        subject.find_sequence(self)
    }

    fn is_administrator_revoked(&self, name: &str) -> StoreResult<bool> {
        Ok(self.list_revoked_identities()?.contains(&format!("operator {name}")))
    }

    /// Returns the number that an `IfUnchanged` command on `subject` must name.
    fn get_revision(&self, subject: &Subject) -> StoreResult<u64> {
        Ok(tables::REVISIONS.get_record(self, subject)?.unwrap_or(0))
    }

    fn get_site(&self, site: &SiteId) -> StoreResult<Option<Site>> {
        tables::SITES.get_record(self, site)
    }

    fn list_sites(&self, after: Option<&SiteId>, limit: usize) -> StoreResult<Vec<Site>> {
        tables::SITES.list_after(self, after, limit)
    }

    fn get_run(&self, run: u64) -> StoreResult<Option<Run>> {
        tables::RUNS.get_record(self, &run)
    }

    fn get_run_spec(&self, run: u64) -> StoreResult<Option<RunSpec>> {
        tables::RUN_SPECS.get_record(self, &run)
    }

    /// Returns a text of the task `task_hash` from a run or the schedule. It may read all runs.
    fn find_task_text(&self, task_hash: Hash) -> StoreResult<Option<String>> {
        let spec = match self.list_runs(None, usize::MAX)?.iter().find(|run| run.task_hash == task_hash) {
            Some(run) => self.get_run_spec(run.run)?,
            None => self.get_schedule()?.map(|schedule| schedule.spec).filter(|spec| spec.task_hash == task_hash),
        };
        Ok(spec.map(|spec| spec.task_text))
    }

    /// Returns the text that a site returned for `task_hash`. Only the fields that the hash covers are authentic.
    fn get_returned_task_text(&self, task_hash: Hash) -> StoreResult<Option<String>> {
        tables::RETURNED_TASKS.get_record(self, &task_hash)
    }

    /// Lists runs, newest first.
    fn list_runs(&self, before: Option<u64>, limit: usize) -> StoreResult<Vec<Run>> {
        tables::RUNS.list_before(self, before.as_ref(), limit)
    }

    fn get_round(&self, round: u64) -> StoreResult<Option<Round>> {
        tables::ROUNDS.get_record(self, &round)
    }

    fn get_round_base(&self, round: u64) -> StoreResult<Option<RoundBase>> {
        self.get_value(&tables::ROUNDS.encode_key(&round))?.as_deref().map(decode_record_prefix).transpose()
    }

    /// Lists rounds in ascending order. Like `get_round`, it omits the `missing_sites` that are in history files.
    fn list_rounds(&self, from: u64, limit: usize) -> StoreResult<Vec<Round>> {
        tables::ROUNDS.list_from(self, &from, limit)
    }

    /// Tells whether no upload for `round` is pending and none can become pending. Once true, it stays true.
    fn is_round_settled(&self, round: u64) -> StoreResult<bool> {
        let state = self.get_state()?;
        Ok(match self.get_round_base(round)? {
            Some(round) => {
                state.active_run != Some(round.run) || is_stale(round.base_version, state.latest_version.unwrap_or(0))
            }
            None => round <= state.last_round,
        })
    }

    fn get_upload(&self, site: &SiteId, round: u64) -> StoreResult<Option<Upload>> {
        match get_recent_upload(self, site, round)? {
            None => get_moved_record(self, round, tables::UPLOADS, &(round, site.clone())),
            upload => Ok(upload),
        }
    }

    /// Lists all uploads by round, then by site.
    fn list_uploads(&self, after: Option<(u64, SiteId)>, limit: usize) -> StoreResult<Vec<Upload>> {
        let start = after.as_ref().map(|key| tables::UPLOADS.encode_successor(key));
        let (first_round, start) =
            (after.map_or(0, |(round, _)| round), start.unwrap_or(tables::UPLOADS.encode_key(&0)));
        list_upload_range(self, first_round..=u64::MAX, start, limit)
    }

    /// Lists the uploads that were trained in `round`, by site.
    fn list_round_uploads(&self, round: u64, after: Option<&SiteId>, limit: usize) -> StoreResult<Vec<Upload>> {
        let table = tables::UPLOADS;
        let start =
            after.map_or_else(|| table.encode_key(&round), |site| table.encode_successor(&(round, site.clone())));
        list_upload_range(self, round..=round, start, limit)
    }

    /// Lists a site's uploads, last recorded first. The next page starts at the last entry's `previous_round`.
    ///
    /// The last recorded one needs no history file.
    fn list_site_uploads(&self, site: &SiteId, start_round: Option<u64>, limit: usize) -> StoreResult<Vec<Upload>> {
        follow_uploads(self, site, start_round, limit, |round| self.get_upload(site, round))
    }

    /// Like `list_site_uploads`, but ends before the first upload that only a history file has.
    fn list_recent_site_uploads(&self, site: &SiteId, limit: usize) -> StoreResult<Vec<Upload>> {
        follow_uploads(self, site, None, limit, |round| get_recent_upload(self, site, round))
    }

    /// Lists the unresolved uploads of the active run. A site has at most three.
    fn list_pending_uploads(&self) -> StoreResult<Vec<Receipt>> {
        Ok([self.list_queued_uploads()?, self.list_deferred_uploads()?].concat())
    }

    /// Lists the pending uploads that are not deferred, sealed or not.
    fn list_queued_uploads(&self) -> StoreResult<Vec<Receipt>> {
        Ok([self.list_sealed_uploads()?, tables::WAITING.list_all(self)?].concat())
    }

    fn list_deferred_uploads(&self) -> StoreResult<Vec<Receipt>> {
        tables::DEFERRED.list_all(self)
    }

    /// Lists the uploads that were pending in a restored state and have no outcome yet.
    fn list_interrupted_uploads(&self) -> StoreResult<Vec<Receipt>> {
        tables::INTERRUPTED.list_all(self)
    }

    /// Lists the uploads of the sealed round, by site.
    fn list_sealed_uploads(&self) -> StoreResult<Vec<Receipt>> {
        tables::SEALED.list_all(self)
    }

    fn get_sealed_round(&self) -> StoreResult<Option<SealedRound>> {
        let state = self.get_state()?;
        let Some(round) = self.get_round(state.last_round)?.filter(|round| round.status == RoundStatus::Sealed) else {
            return Ok(None);
        };
        let run = tables::RUNS.get_existing(self, &round.run)?;
        let mut numbers = list_rescored_versions(&state, &run);
        let scored_release = run.released_baseline.filter(|_| numbers.is_empty()).map(|scored| scored.version);
        let released_version = self.get_release()?.map(|release| release.version);
        let optional_version =
            released_version.filter(|&number| Some(number) != scored_release && numbers.insert(number));
        let compared_versions =
            numbers.into_iter().map(|number| get_existing_version(self, number)).collect::<StoreResult<_>>()?;
        let receipts = self.list_sealed_uploads()?;
        Ok(Some(SealedRound { run, round, receipts, compared_versions, optional_version, released_version }))
    }

    /// Returns the bytes whose hash identifies the version.
    fn get_manifest_bytes(&self, version: u64) -> StoreResult<Option<Vec<u8>>> {
        tables::MANIFESTS.get_record(self, &version)
    }

    fn get_version(&self, version: u64) -> StoreResult<Option<Version>> {
        self.get_manifest_bytes(version)?.as_deref().map(parse_stored_version).transpose()
    }

    fn get_latest_version(&self) -> StoreResult<Option<Version>> {
        self.get_state()?.latest_version.map_or(Ok(None), |version| self.get_version(version))
    }

    /// Lists versions in ascending order.
    fn list_versions(&self, from: u64, limit: usize) -> StoreResult<Vec<Version>> {
        tables::MANIFESTS.list_from(self, &from, limit)?.iter().map(|bytes| parse_stored_version(bytes)).collect()
    }

    /// Returns `known_best`, or else the best version of the policy of `latest` whose model the ledger has. It may read
    /// all of that policy's versions.
    fn find_best_version_with_model(&self, latest: Option<u64>, known_best: Option<u64>) -> StoreResult<Option<u64>> {
        let mut best: Option<Manifest> = None;
        for manifest in list_lineage(self, latest)? {
            if get_blob_table(BlobKind::Model).get_record(self, &manifest.model_hash)?.is_none() {
                continue;
            }
            if known_best == Some(manifest.version) {
                return Ok(known_best);
            }
            if best.as_ref().map_or(Ok(true), |earlier| is_better_version(self, &manifest, earlier))? {
                best = Some(manifest);
            }
        }
        Ok(best.map(|manifest| manifest.version))
    }

    /// Returns the bytes that `Manifest::upload_list_hash` covers. A version adopted from a site has none.
    fn get_upload_list_bytes(&self, version: u64) -> StoreResult<Option<Vec<u8>>> {
        let bytes = self.get_compressed_upload_list(version)?.map(|bytes| decompress_upload_list(version, &bytes));
        bytes.transpose().map_err(|error| StoreError::Corrupt(error.to_string()))
    }

    fn get_compressed_upload_list(&self, version: u64) -> StoreResult<Option<Vec<u8>>> {
        get_version_record(self, tables::UPLOAD_LISTS, version)
    }

    /// Tells whether `version` has an upload list, without reading a history file.
    fn has_upload_list(&self, version: u64) -> StoreResult<bool> {
        Ok(self.get_value(&tables::UPLOAD_LISTS.encode_key(&version))?.is_some())
    }

    /// Returns the upload list with its evidence.
    fn get_upload_list(&self, version: u64) -> StoreResult<Option<Vec<MergedUpload>>> {
        let Some((version, bytes)) = self.get_version(version)?.zip(self.get_upload_list_bytes(version)?) else {
            return Ok(None);
        };
        let mut uploads = version.parse_upload_list(&bytes).map_err(|error| StoreError::Corrupt(error.to_string()))?;
        let evidence = self.get_evidence_list(version.manifest.version)?.unwrap_or_default();
        uploads.iter_mut().zip(evidence).for_each(|(upload, evidence)| upload.evidence = evidence);
        Ok(Some(uploads))
    }

    /// Returns a live blob: a pending upload, the current merge state, a model or a history file.
    fn get_blob(&self, hash: Hash) -> StoreResult<Option<Blob>> {
        BLOB_KINDS.into_iter().find_map(|kind| get_blob_table(kind).get_record(self, &hash).transpose()).transpose()
    }

    fn list_blobs(&self, kind: BlobKind, after: Option<Hash>, limit: usize) -> StoreResult<Vec<Blob>> {
        get_blob_table(kind).list_after(self, after.as_ref(), limit)
    }

    /// Returns the release that all plants but the pilots should use now. There is none after a withdrawal.
    fn get_release(&self) -> StoreResult<Option<Release>> {
        Ok(self.get_fleet_decision()?.filter(|release| !release.is_withdrawal))
    }

    /// Tells whether sites must not newly install the last release, since a restore may have lost its withdrawal.
    fn is_release_withheld(&self) -> StoreResult<bool> {
        self.get_release()?.map_or(Ok(false), |release| self.is_withheld(&release))
    }

    /// Returns the withdrawal that is in effect.
    fn get_withdrawal(&self) -> StoreResult<Option<Release>> {
        Ok(self.get_fleet_decision()?.filter(|release| release.is_withdrawal))
    }

    /// Lists the withdrawals and trained versions with a model that [`trace_rollback_targets`] finds. It reads all
    /// releases and runs.
    fn list_rollback_targets(&self, limit: usize) -> StoreResult<Vec<Release>> {
        let mut releases = self.list_releases(None, usize::MAX)?;
        releases.retain(|release| !release.is_staged);
        let (runs, changes) = (self.list_runs(None, usize::MAX)?, self.list_changes(None, usize::MAX)?);
        let (mut targets, lost_reversals) = (Vec::new(), self.list_lost_reversals()?);
        for release in trace_rollback_targets(&releases, count_version_1_releases(&releases, &runs, &changes)) {
            let is_undone = lost_reversals.iter().any(|reversal| reversal.undoes_earlier_release(&release));
            let is_releasable = || {
                let manifest = get_existing_version(self, release.version)?.manifest;
                StoreResult::Ok(manifest.is_releasable() && self.get_blob(manifest.model_hash)?.is_some())
            };
            if targets.len() < limit && (release.is_withdrawal || !is_undone && is_releasable()?) {
                targets.push(release);
            }
        }
        Ok(targets)
    }

    fn list_revoked_identities(&self) -> StoreResult<Vec<String>> {
        let get_identity = |revocation| match revocation {
            Revocation::Identity(identity) => Some(identity),
            Revocation::SiteKey { .. } => None,
        };
        let list = tables::REVOCATIONS.get_record(self, &())?.unwrap_or_default();
        let earlier = list.revocations.into_iter().filter_map(get_identity);
        Ok(earlier.chain(tables::REVOKED_IDENTITIES.list_all(self)?).collect())
    }

    /// Lists the withdrawals and rollbacks that a site returned after a later release. No policy that they undid may
    /// run.
    fn list_lost_reversals(&self) -> StoreResult<Vec<Release>> {
        Ok(tables::LOST_REVERSALS.get_record(self, &())?.unwrap_or_default())
    }

    /// Lists the administrators' changes, newest first.
    fn list_changes(&self, before: Option<u64>, limit: usize) -> StoreResult<Vec<Change>> {
        tables::CHANGES.list_before(self, before.as_ref(), limit)
    }

    /// Lists the administrators' changes in ascending order.
    fn list_changes_after(&self, after: Option<u64>, limit: usize) -> StoreResult<Vec<Change>> {
        tables::CHANGES.list_after(self, after.as_ref(), limit)
    }

    /// Lists releases, newest first.
    fn list_releases(&self, before: Option<u64>, limit: usize) -> StoreResult<Vec<Release>> {
        tables::RELEASES.list_before(self, before.as_ref(), limit)
    }
}

impl<S: ReadStore + ?Sized> Queries for S {}

/// Lists the uploads of `rounds` from the key `start` on, from the history files and the ledger.
fn list_upload_range(
    store: &(impl ReadStore + ?Sized),
    rounds: RangeInclusive<u64>,
    start: Vec<u8>,
    limit: usize,
) -> StoreResult<Vec<Upload>> {
    let (table, mut round, mut uploads) = (tables::UPLOADS, *rounds.start(), Vec::<Upload>::new());
    // No site's name starts with this byte.
    let end = [table.encode_key(rounds.end()), vec![u8::MAX]].concat();
    while uploads.len() < limit
        && let Some(file) = HISTORY_FILES.list_from(store, &round, 1)?.pop().filter(|file| rounds.contains(&file.round))
    {
        uploads.extend(list_moved_range(store, &file, (&start, &end), limit - uploads.len())?);
        round = file.round + 1;
    }
    uploads.extend(table.list_range(store, Some(start), Some(end), Order::Ascending, limit)?);
    uploads.sort_by(|Upload { receipt: left, .. }, Upload { receipt: right, .. }| {
        (left.round, left.site.as_str()).cmp(&(right.round, right.site.as_str()))
    });
    uploads.truncate(limit);
    Ok(uploads)
}

fn get_recent_upload(store: &(impl ReadStore + ?Sized), site: &SiteId, round: u64) -> StoreResult<Option<Upload>> {
    match tables::UPLOADS.get_record(store, &(round, site.clone()))? {
        None => Ok(LAST_MOVED_UPLOADS.get_record(store, site)?.filter(|upload| upload.receipt.round == round)),
        upload => Ok(upload),
    }
}

fn follow_uploads(
    store: &(impl ReadStore + ?Sized),
    site: &SiteId,
    start_round: Option<u64>,
    limit: usize,
    get_upload: impl Fn(u64) -> StoreResult<Option<Upload>>,
) -> StoreResult<Vec<Upload>> {
    let mut next_round = match start_round {
        None => store.get_site(site)?.and_then(|site| site.statistics.last_upload_round),
        round => round,
    };
    let mut uploads = Vec::new();
    while uploads.len() < limit
        && let Some(round) = next_round
        && let Some(upload) = get_upload(round)?
    {
        next_round = upload.previous_round;
        uploads.push(upload);
    }
    Ok(uploads)
}

/// Returns a version that another record refers to.
pub(crate) fn get_existing_version(store: &(impl ReadStore + ?Sized), version: u64) -> StoreResult<Version> {
    parse_stored_version(&tables::MANIFESTS.get_existing(store, &version)?)
}

/// Lists the versions of the policy of `latest`, oldest first. Production's lineage passes over each experiment.
fn list_lineage(store: &(impl ReadStore + ?Sized), latest: Option<u64>) -> StoreResult<Vec<Manifest>> {
    let (mut next_version, mut manifests) = (latest, Vec::new());
    while let Some(Version { manifest, .. }) = next_version.map_or(Ok(None), |version| store.get_version(version))? {
        next_version = match manifest.kind {
            VersionKind::Merged => manifest.parent_version,
            _ => manifest.source_version.filter(|_| manifest.experiment.is_none()),
        };
        manifests.push(manifest);
    }
    manifests.reverse();
    Ok(manifests)
}

/// Compares two versions of one policy. Scores of two checks, or of two rounds of the fleet check, are not comparable.
/// `later` is then the better one, unless the gate scored `earlier` higher.
fn is_better_version(store: &(impl ReadStore + ?Sized), later: &Manifest, earlier: &Manifest) -> StoreResult<bool> {
    if later.check_id == earlier.check_id && !is_fleet_check(&later.check_id) {
        return Ok(later.score > earlier.score);
    }
    Ok(find_best_version_at(store, later)? != earlier.version)
}

/// Returns the best version at the publication of `manifest`. The scores within one manifest are comparable.
fn find_best_version_at(store: &(impl ReadStore + ?Sized), manifest: &Manifest) -> StoreResult<u64> {
    let mut manifest = manifest.clone();
    while let Some(parent) = manifest.parent_version.filter(|_| Some(manifest.score) < manifest.best_score) {
        if manifest.parent_score >= manifest.best_score {
            return Ok(parent);
        }
        manifest = get_existing_version(store, parent)?.manifest;
    }
    Ok(manifest.version)
}

/// Returns the latest and best version numbers of the policy that `run` trains, unless it needs a new one.
pub(crate) fn find_policy(
    store: &(impl ReadStore + ?Sized),
    state: &LedgerState,
    run: &Run,
) -> StoreResult<Option<(u64, u64)>> {
    let Some((latest, best)) = state.latest_version.zip(state.best_version) else { return Ok(None) };
    let manifest = get_existing_version(store, latest)?.manifest;
    // Since version 3, the merge gives the policy its new shape, so that the gate applies.
    let can_continue = state.version.ledger >= 3 || manifest.model_signature == run.model_signature;
    Ok((manifest.task_hash == run.task_hash && can_continue).then_some((latest, best)))
}

/// Returns the versions whose scores expire with each round of `run`: the latest, the best and the run's best.
pub(crate) fn list_rescored_versions(state: &LedgerState, run: &Run) -> BTreeSet<u64> {
    let is_fleet = run.baselines.as_ref().is_some_and(|baselines| is_fleet_check(&baselines.check_id));
    let versions = [state.latest_version, state.best_version, run.best.map(|best| best.version)];
    versions.into_iter().flatten().filter(|_| is_fleet).collect()
}
