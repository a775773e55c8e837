//! Restoring from a backup, or from one surviving replica, without reusing a version or round number.
//!
//! The restored ledger may be older than what the sites know. They report their highest numbers and return the
//! manifests that they verified. If a site stays silent, the ledger skips all numbers that it could have seen.

use std::collections::BTreeSet;

use super::{Ledger, Outcome, require};
use crate::queries::get_existing_version;
use crate::tables::{
    FINISHED_RESTORE, MANIFESTS, RESTORE_WITHDRAWAL, RETURNED_TASKS, ROUNDS, SITES, WITHHELD_RELEASE, get_blob_table,
};
use crate::{
    Blob, BlobKind, CommandError, Hash, HoldReason, Manifest, Queries, ReadStore, Restore, Round, RunStatus,
    SiteHistory, SiteId, SiteStatus, StoreResult, Version, VersionKind, is_fleet_check,
};

/// A lower bound on the duration of a round, which needs four durable commits, a merge and a reference check.
const MIN_ROUND_MS: u64 = 10;
/// The assumed age of a restored state whose last round is in the clock's future: a year.
const UNKNOWN_AGE_MS: u64 = 365 * 24 * 3_600_000;

/// Describes what a restore still needs, if anything.
pub fn describe_restore_gap(store: &(impl ReadStore + ?Sized), restore: &Restore) -> StoreResult<Option<String>> {
    let latest = store.get_latest_version()?.map(|version| version.manifest);
    Ok(if let Some(site) = restore.awaited_sites.first() {
        Some(format!("{} sites have not reported, including {site}", restore.awaited_sites.len()))
    } else if let Some(version) = restore.highest_seen.version
        && latest.as_ref().is_none_or(|latest| latest.version < version)
    {
        Some(format!("a site has seen version {version}, which has not been recovered"))
    } else if let Some(latest) = latest
        && store.get_blob(latest.model_hash)?.is_none()
    {
        Some(format!("the model of version {} has not been recovered", latest.version))
    } else {
        None
    })
}

impl Ledger<'_> {
    pub(super) fn start_epoch(&mut self, epoch: u64, now_ms: u64) -> Outcome<()> {
        require!(epoch > self.state.epoch, Outdated, "epoch {epoch} is not greater than epoch {}", self.state.epoch);
        self.interrupt_pending_uploads()?;
        self.invalidate_restored_tokens()?;
        let active_round = self.state.active_round;
        if let Some(run) = self.state.active_run {
            self.finish_run(run, RunStatus::Cancelled, Some("the cluster was restored".into()), now_ms)?;
        }
        if let Some(number) = active_round {
            let detail = Some("the round was active in the restored state, and may have published a version".into());
            let round = Round { detail, missing_sites: None, ..self.load_round(number)? };
            ROUNDS.put_record(self.store, &number, &round)?;
        }
        let age_ms = now_ms.checked_sub(self.state.last_allocated_at_ms).unwrap_or(UNKNOWN_AGE_MS);
        let lost_round_bound = age_ms / MIN_ROUND_MS + 1;
        // The lost history may have skipped numbers in a restore from an older backup. All backups share the first
        // version, so a bound that counts from it exceeds that of every earlier restore.
        let first_version = self.store.list_versions(0, 1)?.pop();
        let cluster_age_ms = first_version.map_or(0, |first| now_ms.saturating_sub(first.manifest.published_at_ms));
        let shared_bound = cluster_age_ms / MIN_ROUND_MS + 1;
        // A suspended site receives versions too, and the lost history may have resumed it.
        let mut sites = SITES.list_all(self.store)?;
        sites.retain(|site| matches!(site.status, SiteStatus::Active | SiteStatus::Suspended));
        // An unfinished restore can wait for sites whose enrolment it lost.
        let earlier_sites = self.state.restore.iter().flat_map(|restore| restore.awaited_sites.clone());
        let awaited_sites: BTreeSet<_> = sites.into_iter().map(|site| site.id).chain(earlier_sites).collect();
        FINISHED_RESTORE.delete_record(self.store, &())?;
        RESTORE_WITHDRAWAL.delete_record(self.store, &())?;
        self.state.epoch = epoch;
        self.state.restore = Some(Restore {
            started_at_ms: now_ms,
            highest_seen: self.state.restore.as_ref().map(|restore| restore.highest_seen).unwrap_or_default(),
            awaited_sites: awaited_sites.into_iter().collect(),
            version_bound: shared_bound.max(self.state.next_version + lost_round_bound),
            round_bound: shared_bound.max(self.state.last_round + lost_round_bound),
            confirmed_epochs: Vec::new(),
        });
        Ok(())
    }

    pub(super) fn await_site(&mut self, site: SiteId, now_ms: u64) -> Outcome<()> {
        if !self.store.can_await_site(&site)? {
            return Ok(());
        }
        if let Some(run) = self.state.active_run {
            let detail = format!("the restore began again, to recover the history of site {site}");
            self.finish_run(run, RunStatus::Cancelled, Some(detail), now_ms)?;
        }
        let restore = match &mut self.state.restore {
            Some(restore) => restore,
            absent => absent.insert(FINISHED_RESTORE.get_existing(self.store, &())?),
        };
        restore.awaited_sites.push(site);
        Ok(())
    }

    pub(super) fn report_history(&mut self, site: &SiteId, history: SiteHistory) -> Outcome<()> {
        self.load_site(site)?;
        let Some(restore) = &mut self.state.restore else { return Ok(()) };
        let highest_number = history.round.max(history.release).max(history.version.unwrap_or(0));
        let limit = Manifest::MAX_NUMBER / 2;
        require!(highest_number <= limit, InvalidArgument, "the reported number {highest_number} exceeds {limit}");
        restore.awaited_sites.retain(|awaited| awaited != site);
        let highest = &mut restore.highest_seen;
        highest.version = highest.version.max(history.version);
        highest.round = highest.round.max(history.round);
        highest.release = highest.release.max(history.release);
        Ok(())
    }

    pub(super) fn adopt_version(&mut self, bytes: Vec<u8>, model: Option<Blob>) -> Outcome<Version> {
        require!(self.state.restore.is_some(), Outdated, "no restore is in progress");
        let version =
            Version::parse_manifest(&bytes).map_err(|error| CommandError::InvalidArgument(error.to_string()))?;
        let manifest = &version.manifest;
        let existing = self.store.get_version(manifest.version)?;
        let mut abandoned_versions = Vec::new();
        if let Some(existing) = &existing {
            require!(existing.hash == version.hash, InvalidArgument, "version {} has another hash", manifest.version);
        } else {
            let is_signed = self.load_required_keys(manifest.epoch)?.is_none_or(|keys| keys.verify_json(&bytes));
            require!(is_signed, InvalidArgument, "the manifest of version {} has no valid signature", manifest.version);
            abandoned_versions = self.list_abandoned_versions(manifest)?;
            let parent = match manifest.parent_version {
                _ if abandoned_versions.is_empty() => self.store.get_latest_version()?,
                Some(parent) => self.store.get_version(parent)?,
                None => None,
            };
            version.check_parent(parent.as_ref()).map_err(|error| CommandError::Outdated(error.to_string()))?;
            let is_earlier = manifest.epoch < self.state.epoch
                && manifest.version.max(manifest.run).max(manifest.round.unwrap_or(0)) <= Manifest::MAX_NUMBER / 2;
            require!(is_earlier, InvalidArgument, "version {} is not from before the restore", manifest.version);
        }
        if let Some(model) = &model {
            require!(
                model.hash == manifest.model_hash,
                InvalidArgument,
                "the model is not that of version {}",
                manifest.version
            );
            self.check_copies(BlobKind::Model, model)?;
        }

        if existing.is_none() {
            for number in &abandoned_versions {
                MANIFESTS.delete_record(self.store, number)?;
            }
            let next_version = self.state.next_version;
            self.save_manifest(manifest, &bytes)?;
            self.state.next_version = self.state.next_version.max(next_version);
            self.state.last_run = self.state.last_run.max(manifest.run);
            self.state.last_round = self.state.last_round.max(manifest.round.unwrap_or(0));
            self.replace_merge_state(None)?;
            if manifest.kind != VersionKind::Merged {
                self.state.best_version = None;
            }
        }
        if let Some(model) = model {
            self.save_blob(BlobKind::Model, model)?;
            let best = self.state.best_version.map(|best| get_existing_version(self.store, best)).transpose()?;
            if manifest.version >= self.state.first_policy_version
                && best.map_or(Ok(true), |best| self.is_better_version(manifest, &best.manifest))?
            {
                self.state.best_version = Some(manifest.version);
            }
        }
        Ok(version)
    }

    pub(super) fn adopt_task(&mut self, task_hash: Hash, task_text: String) -> Outcome<()> {
        if self.store.is_task_lost(task_hash)? {
            RETURNED_TASKS.put_record(self.store, &task_hash, &task_text)?;
        }
        Ok(())
    }

    /// Compares two versions of the current policy. Scores of two checks, or of two rounds of the fleet check, are not
    /// comparable. The later version is then the better one, unless the gate scored the earlier one higher.
    fn is_better_version(&self, manifest: &Manifest, other: &Manifest) -> Outcome<bool> {
        if !self.has_version_3_rules() || manifest.check_id == other.check_id && !is_fleet_check(&other.check_id) {
            Ok(manifest.score > other.score)
        } else if manifest.version > other.version {
            Ok(self.find_best_version_at(manifest)? != other.version)
        } else {
            Ok(self.find_best_version_at(other)? == manifest.version)
        }
    }

    /// Returns the best version at the publication of `manifest`. The scores within one manifest are comparable.
    fn find_best_version_at(&self, manifest: &Manifest) -> Outcome<u64> {
        let mut manifest = manifest.clone();
        while let Some(parent) = manifest.parent_version.filter(|_| Some(manifest.score) < manifest.best_score) {
            if manifest.parent_score >= manifest.best_score {
                return Ok(parent);
            }
            manifest = get_existing_version(self.store, parent)?.manifest;
        }
        Ok(manifest.version)
    }

    /// Returns the adopted versions after the parent of `manifest`, if an earlier restore replaced them with it.
    fn list_abandoned_versions(&self, manifest: &Manifest) -> Outcome<Vec<u64>> {
        if !self.has_version_3_rules() || manifest.kind == VersionKind::Merged {
            return Ok(Vec::new());
        }
        let releases = self.store.list_releases(None, usize::MAX)?;
        let first_version = manifest.parent_version.map_or(0, |parent| parent + 1);
        let mut numbers = Vec::new();
        for Version { manifest: other, .. } in self.store.list_versions(first_version, usize::MAX)? {
            if other.epoch >= manifest.epoch
                || other.version >= manifest.version
                || self.store.get_compressed_upload_list(other.version)?.is_some()
                || releases.iter().any(|release| release.get_named_version() == Some(other.version))
            {
                return Ok(Vec::new());
            }
            numbers.push(other.version);
        }
        Ok(numbers)
    }

    pub(super) fn forget_model(&mut self, hash: Hash) -> Outcome<()> {
        require!(self.state.restore.is_some(), Outdated, "no restore is in progress");
        get_blob_table(BlobKind::Model).delete_record(self.store, &hash)?;
        if let Some(best) = self.state.best_version
            && !self.has_model(best)?
        {
            let check_id = get_existing_version(self.store, best)?.manifest.check_id;
            self.state.best_version = self.find_best_version_with_model(&check_id)?;
        }
        Ok(())
    }

    /// The rules before version 3 prefer the versions that `check_id` scored.
    fn find_best_version_with_model(&self, check_id: &str) -> Outcome<Option<u64>> {
        let get_rank = |manifest: &Manifest| (manifest.check_id == check_id, manifest.score);
        let mut best: Option<Manifest> = None;
        for Version { manifest, .. } in self.store.list_versions(self.state.first_policy_version, usize::MAX)? {
            let is_better = |best: &Manifest| match self.has_version_3_rules() {
                true => self.is_better_version(&manifest, best),
                false => Ok(get_rank(&manifest) > get_rank(best)),
            };
            if self.has_model(manifest.version)? && best.as_ref().map_or(Ok(true), is_better)? {
                best = Some(manifest);
            }
        }
        Ok(best.map(|manifest| manifest.version))
    }

    pub(super) fn finish_restore(&mut self, force: bool, now_ms: u64) -> Outcome<()> {
        let Some(restore) = self.state.restore.clone() else { return Ok(()) };
        let gap = describe_restore_gap(self.store, &restore)?;
        if let Some(gap) = gap.clone().filter(|_| !force) {
            return Err(CommandError::RestoreIncomplete(gap).into());
        }

        let seen = restore.highest_seen;
        self.state.last_round = self.state.last_round.max(seen.round);
        if gap.is_some() {
            self.state.last_round = self.state.last_round.max(restore.round_bound);
            let highest_version = restore.version_bound.max(seen.version.unwrap_or(0));
            self.state.next_version = self.state.next_version.max(highest_version + 1);
        }
        if let Some(latest) = self.state.latest_version {
            if self.state.best_version.is_none() && self.has_model(latest)? {
                self.state.best_version = Some(latest);
            }
            if self.state.next_version > latest + 1 {
                self.republish_best_version(now_ms)?;
            }
        }
        let previous_release = self.state.last_release;
        self.adopt_returned_releases()?;
        self.adopt_deferred_reversals()?;
        // A bare number makes no release, because one site's report must not choose the policy of every plant.
        self.state.last_release = self.state.last_release.max(seen.release);
        self.state.restore = None;
        self.reject_interrupted_uploads()?;
        // A restore that began again and learned of no release must not undo the operator's `releases resume`.
        let is_repeated = FINISHED_RESTORE.get_record(self.store, &())?.is_some();
        let must_hold = !is_repeated || gap.is_some() || self.state.last_release > previous_release;
        if must_hold && !self.has_version_1_rules() {
            self.set_release_hold(Some(HoldReason::Restore));
        }
        if self.has_version_3_rules() {
            if must_hold {
                WITHHELD_RELEASE.put_record(self.store, &(), &self.state.last_release)?;
            }
            if !is_repeated {
                self.record_first_release()?;
            }
            self.record_unreported_sites(&restore.awaited_sites)?;
            match gap {
                Some(_) => FINISHED_RESTORE.delete_record(self.store, &())?,
                None => FINISHED_RESTORE.put_record(self.store, &(), &restore)?,
            }
        }
        Ok(())
    }

    /// Puts the best surviving model after the skipped numbers, so that merges still count their staleness by
    /// subtraction. If no model of the current policy survives, the next run starts a new policy.
    fn republish_best_version(&mut self, now_ms: u64) -> Outcome<()> {
        let Some(best) = self.state.best_version else { return Ok(()) };
        let best = get_existing_version(self.store, best)?.manifest;
        let manifest = Manifest {
            kind: VersionKind::Restored,
            is_untrained: !best.is_releasable() && !self.has_version_1_rules(),
            round: None,
            parent_score: None,
            best_score: None,
            roster_size: 0,
            ..best
        };
        self.append_version(manifest, &[], now_ms)?;
        self.state.best_version = self.state.latest_version;
        self.replace_merge_state(None)
    }
}
