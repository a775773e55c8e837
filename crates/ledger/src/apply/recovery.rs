//! Recovery from a backup or from one replica's disk. It selects a chain of decisions, and merges nothing.
//!
//! 1. The root key signs an authority for a new epoch. Each site moves to it, and so refuses every earlier cluster.
//! 2. The site then returns its chain. The one with the latest generation wins, and among those the longest.
//!    A record that only disks have may be uncommitted, and gives way to a signed chain or to a later log.
//! 3. A chain that loses contributes only its revocations and withdrawals, as does one that arrives after the end.
//! 4. The recovery ends with over half of each task's sites. Numbers continue only if every site has reported, and has seen no
//!    later one.
//! 5. A site that no report has named begins the recovery again, unless a further decision has been recorded.
//!
//! The crate `pessimist-cluster-sim` has a model of these steps.

use std::collections::BTreeMap;

use pessimist_types::{Hash, Judgement, Release, SiteId};

use super::sites::create_site;
use super::{Failure, Ledger, Outcome, require};
use crate::queries::get_existing_version;
use crate::records::{
    KEY_POSITIONS, ORIGIN_SUMMARIES, ORIGINS, SITE_CHANGES, SITE_HOLDS, SiteChange, TASK_NAME, UNDECIDED_MODELS,
    compute_progress,
};
use crate::tables::{
    ABANDONED_ROWS, APPLIED_REVERSALS, DECIDED_STATE, DECISION_RECORDS, GENERATIONS, MANIFESTS, RECOVERY, REGISTRY,
    RELEASES, REPLACED_ROWS, REPORTS, RETAINED_SUSPENSIONS, RETURNED_REGISTRY, REVOKED_IDENTITIES, ROUNDS, RUNS,
    TASK_RECOVERY, UNRECORDED_ROWS, UPLOAD_LISTS, WITHHELD_RELEASE, get_blob_table, is_decision_key,
    is_restriction_key,
};
use crate::{
    ArchiveOutageQueries, Blob, BlobKind, ChainHead, ChainRank, CommandError, DecisionQueries, DecisionRecord,
    EPOCH_STRIDE, Generation, HoldReason, LedgerState, LogPosition, MAX_EPOCH, Manifest, Queries, ReadStore, Recovery,
    RecoveryCommand, RecoveryQueries, RegistryEntry, Restore, Restrictions, Round, Row, Run, RunStatus, Site,
    SiteStatus, SourceKind, Store, Subject, TaskId, TaskProgress, TaskQueries, TaskRecovery, VersionKind, decode_value,
    encode_value,
};

const CANCELLATION_DETAIL: &str = "the cluster was restored";

/// Returns the last run whose judgements the sites were told.
fn find_judged_run(store: &impl ReadStore) -> Outcome<Option<Run>> {
    let runs = store.list_runs(None, usize::MAX)?;
    Ok(runs
        .into_iter()
        .find(|run| run.status != RunStatus::Running && run.published_count > 0 && run.get_experiment().is_none()))
}

impl Ledger<'_> {
    /// A recovery covers all tasks, and reads the stored keys of the chain's rows, which only the first task's view
    /// shows.
    pub(super) fn apply_recovery_command(&mut self, command: RecoveryCommand) -> Outcome<()> {
        let is_of_task = matches!(command, RecoveryCommand::AdoptModel { .. } | RecoveryCommand::AnnounceExperiment);
        if self.store.task != TaskId::FIRST && !is_of_task {
            return self.run_in_task(TaskId::FIRST, |ledger| ledger.apply_recovery_command(command));
        }
        self.dispatch_recovery_command(command)?;
        self.publish_deferred_copies()
    }

    fn dispatch_recovery_command(&mut self, command: RecoveryCommand) -> Outcome<()> {
        match command {
            RecoveryCommand::RecordGeneration(generation) => self.record_generation(generation),
            RecoveryCommand::RecordLostDecision(decision) => {
                self.state.lost_decision.get_or_insert(decision);
                Ok(())
            }
            RecoveryCommand::Start { epoch, wait_ms, source, now_ms, rule_revision } => {
                self.start_recovery(epoch, wait_ms, source, now_ms)?;
                self.update_recovery(|recovery| recovery.rule_revision = rule_revision)
            }
            RecoveryCommand::Reopen { head, now_ms } => self.reopen_recovery(head, now_ms),
            RecoveryCommand::OfferRecords { records, rank, now_ms } => self.offer_records(records, rank, now_ms),
            RecoveryCommand::OfferRegistry { head, entries, now_ms } => self.offer_registry(head, entries, now_ms),
            RecoveryCommand::OfferSignedTexts { texts, now_ms } => self.offer_signed_texts(texts, now_ms),
            RecoveryCommand::OfferRestrictions { restrictions, now_ms } => {
                self.offer_restrictions(restrictions, now_ms)
            }
            RecoveryCommand::AdoptModel { version, model } => self.adopt_model(version, model),
            RecoveryCommand::ForgetModel { hash } => {
                let is_undecided = self.store.list_undecided_models()?.contains(&hash);
                require!(self.state.restore.is_some() || is_undecided, Outdated, "no recovery is in progress");
                Ok(get_blob_table(BlobKind::Model).delete_record(self.store, &hash)?)
            }
            RecoveryCommand::ReportSite { site, key_hash, history, outcomes } => {
                self.run_in_site_task(&site, |ledger| {
                    let is_known = ledger.store.get_site(&site)?.is_some_and(|known| known.accepts_key(key_hash));
                    let mut own_outcomes =
                        outcomes.into_iter().filter(|upload| is_known && upload.receipt.site == site);
                    own_outcomes.try_for_each(|upload| ledger.adopt_outcome(upload))
                })?;
                Ok(REPORTS.put_record(self.store, &(key_hash, site.clone()), &(site, key_hash, history))?)
            }
            RecoveryCommand::Finish { force, now_ms } => self.finish_recovery(force, now_ms),
            RecoveryCommand::ConfirmRecords { mark } => match self.store.has_unconfirmed_records(mark)? {
                true => self.update_recovery(|recovery| recovery.committed_count = mark.count),
                false => Ok(()),
            },
            RecoveryCommand::RecordOrigin(position) => {
                Ok(ORIGINS.put_record(self.store, &self.state.epoch, &position)?)
            }
            RecoveryCommand::RecordOriginSummary(summary) => {
                Ok(ORIGIN_SUMMARIES.put_record(self.store, &self.state.epoch, &summary)?)
            }
            RecoveryCommand::BeginArchiveOutage(archived) => self.begin_archive_outage(archived),
            RecoveryCommand::ConfirmOutageWitnesses { decision_indexes } => {
                self.confirm_outage_witnesses(decision_indexes)
            }
            RecoveryCommand::ReturnUploads { site, uploads } => {
                self.run_in_site_task(&site, |ledger| ledger.adopt_lost_uploads(&site, uploads))
            }
            RecoveryCommand::AnnounceExperiment => self.announce_experiment(),
            RecoveryCommand::EndArchiveOutage => self.end_archive_outage(),
            RecoveryCommand::SetUndecidedModels { mut hashes } => {
                if self.state.restore.is_none() {
                    hashes = &hashes & &self.store.list_undecided_models()?;
                }
                Ok(UNDECIDED_MODELS.put_record(self.store, &(), &hashes)?)
            }
        }
    }

    fn start_recovery(&mut self, epoch: u64, wait_ms: u64, source: SourceKind, now_ms: u64) -> Outcome<()> {
        require!(epoch > self.state.epoch, Outdated, "epoch {epoch} is not greater than epoch {}", self.state.epoch);
        require!(epoch <= MAX_EPOCH, InvalidArgument, "epoch {epoch} is greater than {MAX_EPOCH}");
        self.run_in_each_task(|ledger| ledger.interrupt_task(now_ms))?;
        self.create_registry(0)?;
        REPORTS.take_all(self.store)?;
        self.end_archive_outage()?;
        // If an earlier recovery is unfinished, the new one keeps its best head and its committed count.
        let unfinished = RECOVERY.get_record(self.store, &())?.filter(|_| self.state.restore.is_some());
        let (committed_count, disk_position) = match source {
            SourceKind::Disk(position) => (0, position),
            _ => (self.state.chain.records.count, LogPosition::default()),
        };
        let recovery = unfinished.unwrap_or(Recovery {
            best_head: self.state.chain,
            committed_count,
            disk_position,
            ..Recovery::default()
        });
        let is_complete = source == SourceKind::SealedArchive && self.state.restore.is_none();
        RECOVERY.put_record(self.store, &(), &Recovery { wait_ms, is_complete, ..recovery })?;
        (self.state.epoch, self.state.lost_decision) = (epoch, None);
        self.state.restore = Some(Restore { started_at_ms: now_ms, ..Restore::default() });
        Ok(())
    }

    fn interrupt_task(&mut self, now_ms: u64) -> Outcome<()> {
        self.interrupt_pending_uploads()?;
        self.invalidate_restored_tokens()?;
        let active_round = self.state.active_round;
        self.cancel_last_run(now_ms)?;
        if let Some(number) = active_round {
            let detail = Some("the round was active in the restored state, and may have published a version".into());
            let round = Round { detail, missing_sites: None, ..self.load_round(number)? };
            ROUNDS.put_record(self.store, &number, &round)?;
        }
        APPLIED_REVERSALS.take_all(self.store)?;
        if self.state.restore.is_none() {
            TASK_RECOVERY.delete_record(self.store, &())?;
        }
        Ok(())
    }

    /// Resumes the last recovery. It deletes the record of that recovery's end, and marks the record's rows as
    /// unrecorded, so that the next end records them again.
    fn reopen_recovery(&mut self, head: ChainHead, now_ms: u64) -> Outcome<()> {
        let recovery = RECOVERY.get_record(self.store, &())?.unwrap_or_default();
        let (Some(chain), true) = (recovery.continued_chain, self.store.can_reopen_recovery(&head)?) else {
            return Ok(());
        };
        let number = self.state.chain.records.count;
        for row in REPLACED_ROWS.get_existing(self.store, &number)? {
            UNRECORDED_ROWS.put_record(self.store, &row.0, &row)?;
        }
        DECISION_RECORDS.delete_record(self.store, &number)?;
        REPLACED_ROWS.delete_record(self.store, &number)?;
        (self.state.chain.generation, self.state.chain.records) = chain;
        self.state.restore = Some(Restore { started_at_ms: now_ms, ..Restore::default() });
        self.update_recovery(|recovery| (recovery.best_head, recovery.is_complete) = (head, false))
    }

    /// Precedes each change of the status or the key of `site`, so that a recovery applies it on top of what returns.
    pub(super) fn record_site_change(&mut self, site: &SiteId, update: impl FnOnce(&mut SiteChange)) -> Outcome<()> {
        if self.state.restore.is_none() || !self.has_version_6_rules() {
            return Ok(());
        }
        let key = RegistryEntry::compute_key(site);
        let entry = REGISTRY.get_record(self.store, &key)?;
        let first_change = SiteChange { restored: entry.clone(), has_status: false, has_key: false };
        let mut change = SITE_CHANGES.get_record(self.store, site)?.unwrap_or(first_change);
        update(&mut change);
        SITE_CHANGES.put_record(self.store, site, &change)?;
        // A change to the restored status writes no entry, but it too follows every entry that can return.
        if let Some(entry) = entry {
            self.save_key_position(&entry)?;
            let position = (Generation { epoch: self.state.epoch, rotation: 0 }, 0);
            REGISTRY.put_record(self.store, &key, &RegistryEntry { position, ..entry })?;
        }
        Ok(())
    }

    /// Precedes the replacement of `entry` by one of the current epoch.
    pub(super) fn save_key_position(&mut self, entry: &RegistryEntry) -> Outcome<()> {
        if self.has_version_6_rules() && entry.position.0.epoch < self.state.epoch {
            KEY_POSITIONS.put_record(self.store, &entry.site, &(entry.get_key_hash(), entry.position))?;
        }
        Ok(())
    }

    fn find_key_position(&self, entry: &RegistryEntry) -> Outcome<(Generation, u64)> {
        let saved = KEY_POSITIONS.get_record(self.store, &entry.site)?;
        Ok(saved.filter(|(key_hash, _)| *key_hash == entry.get_key_hash()).map_or(entry.position, |saved| saved.1))
    }

    fn cancel_last_run(&mut self, now_ms: u64) -> Outcome<()> {
        if let Some(run) = RUNS.get_record(self.store, &self.state.last_run)? {
            self.finish_run(run.run, RunStatus::Cancelled, Some(CANCELLATION_DETAIL.into()), now_ms)?;
        }
        Ok(())
    }

    fn update_recovery(&mut self, update: impl FnOnce(&mut Recovery)) -> Outcome<()> {
        let mut recovery = RECOVERY.get_record(self.store, &())?.unwrap_or_default();
        update(&mut recovery);
        Ok(RECOVERY.put_record(self.store, &(), &recovery)?)
    }

    fn update_task_recovery(&mut self, update: impl FnOnce(&mut TaskRecovery)) -> Outcome<()> {
        let mut recovery = TASK_RECOVERY.get_record(self.store, &())?.unwrap_or_default();
        update(&mut recovery);
        Ok(TASK_RECOVERY.put_record(self.store, &(), &recovery)?)
    }

    fn offer_records(&mut self, records: Vec<Vec<u8>>, rank: ChainRank, now_ms: u64) -> Outcome<()> {
        let mut unknown_records = Vec::new();
        for bytes in records {
            let record: DecisionRecord =
                decode_value(&bytes).map_err(|error| CommandError::InvalidArgument(error.to_string()))?;
            require!(record.rows.iter().all(|(key, _)| is_decision_key(key)), InvalidArgument, "a row is no decision");
            if !self.store.has_records(record.compute_mark(&bytes))? {
                unknown_records.push((record, bytes));
            }
        }
        let Some(parent) = unknown_records.first().map(|(record, _)| record.parent) else { return Ok(()) };
        let own = self.state.chain;
        let Recovery { committed_count, disk_position, .. } = RECOVERY.get_record(self.store, &())?.unwrap_or_default();
        let keeps_committed = parent.count >= committed_count;
        let is_preferred = match rank {
            ChainRank::Signed(generation, count) => {
                (generation, count) > (own.generation, own.records.count)
                    || (keeps_committed && generation == own.generation)
            }
            ChainRank::Disk(position) => keeps_committed && position > disk_position,
        };
        if self.state.restore.is_some() && (parent == own.records || is_preferred) {
            require!(self.store.has_records(parent)?, Outdated, "record {} is not in the chain", parent.count);
            self.adopt_records(parent.count, unknown_records)?;
            let count = self.state.chain.records.count;
            return self.update_recovery(|recovery| match rank {
                ChainRank::Signed(..) => recovery.committed_count = count,
                ChainRank::Disk(position) => recovery.disk_position = disk_position.max(position),
            });
        }
        unknown_records.iter().try_for_each(|(record, _)| self.reserve_release_numbers(record))?;
        unknown_records.into_iter().try_for_each(|(record, _)| self.abandon_record(record))?;
        if self.state.restore.is_some() {
            return Ok(());
        }
        self.run_in_each_task(|ledger| {
            if ledger.store.can_skip_numbers()? {
                ledger.cancel_last_run(now_ms)?;
                ledger.state.skip_numbers(ledger.state.epoch);
                ledger.continue_versions(now_ms)?;
            }
            Ok(())
        })?;
        self.apply_abandoned_rows(now_ms)
    }

    /// A site installs only a higher number than it has, so after the recovery's end, the next release or withdrawal must
    /// follow each one in a `record` that a late site returns.
    fn reserve_release_numbers(&mut self, record: &DecisionRecord) -> Outcome<()> {
        let has_rule = RECOVERY.get_record(self.store, &())?.is_some_and(|recovery| recovery.rule_revision >= 1);
        if !has_rule || self.state.restore.is_some() || self.is_generation_replaced(record.generation)? {
            return Ok(());
        }
        for (key, value) in record.rows.iter().filter(|(key, _)| RELEASES.has_key(key)) {
            let task = TaskId::split_key(key).0;
            if let Some(value) = value
                && self.store.has_task(task)?
            {
                let number = decode_value::<Release>(value)?.release;
                self.run_in_task(task, |ledger| {
                    ledger.state.last_release = ledger.state.last_release.max(number);
                    Ok(())
                })?;
            }
        }
        Ok(())
    }

    /// Undoes the records after the first `kept_count`, and applies `records` in their place.
    fn adopt_records(&mut self, kept_count: u64, records: Vec<(DecisionRecord, Vec<u8>)>) -> Outcome<()> {
        let undone_numbers = (kept_count + 1..=self.state.chain.records.count).rev();
        let mut restored_rows = BTreeMap::new();
        for number in undone_numbers.clone() {
            restored_rows.extend(REPLACED_ROWS.get_existing(self.store, &number)?);
        }
        // A checkpoint has no parent record, so only a comparison of the manifests shows whether its chain continues
        // this ledger.
        for (key, value) in
            records.iter().flat_map(|(record, _)| &record.rows).filter(|(key, _)| MANIFESTS.has_key(key))
        {
            let known = restored_rows.get(key).cloned().map_or_else(|| self.store.get_value(key), Ok)?;
            // The first byte is the format in which the row was written.
            let is_same =
                known.is_none_or(|known| value.as_ref().is_some_and(|value| value.get(1..) == known.get(1..)));
            require!(
                is_same,
                InvalidArgument,
                "the backup has other versions than the chain; it is of another history"
            );
        }

        for number in undone_numbers {
            self.abandon_record(decode_value(&DECISION_RECORDS.get_existing(self.store, &number)?)?)?;
            DECISION_RECORDS.delete_record(self.store, &number)?;
            REPLACED_ROWS.delete_record(self.store, &number)?;
        }
        for row in restored_rows {
            if MANIFESTS.has_key(&row.0) {
                let (task, key) = TaskId::split_key(&row.0);
                self.store.delete_key(&task.qualify_key(&UPLOAD_LISTS.encode_key(&key[1..].to_vec())))?;
            }
            self.replace_row(row)?;
        }
        let mut judged_runs = BTreeMap::new();
        for task in self.store.list_task_ids()? {
            judged_runs.extend(find_judged_run(&self.store.select_task(task))?.map(|run| (task, run)));
        }
        for (record, bytes) in records {
            let mark = record.compute_mark(&bytes);
            let replaced_rows: Outcome<Vec<_>> = record.rows.into_iter().map(|row| self.replace_row(row)).collect();
            REPLACED_ROWS.put_record(self.store, &mark.count, &Vec::from_iter(replaced_rows?.into_iter().rev()))?;
            DECISION_RECORDS.put_record(self.store, &mark.count, &bytes)?;
            (self.state.chain.generation, self.state.chain.records) = (record.generation, mark);
        }
        self.update_recovery(|recovery| recovery.is_complete = false)?;
        self.run_in_each_task(|ledger| ledger.adopt_decided_state(judged_runs.get(&ledger.store.task)))
    }

    /// `judged_run` is the result of `find_judged_run` before the adoption.
    fn adopt_decided_state(&mut self, judged_run: Option<&Run>) -> Outcome<()> {
        let latest_version = self.state.latest_version;
        // A further task has no row if all its records were undone. The first lacks it until a checkpoint is complete.
        let initial = (self.store.task != TaskId::FIRST).then(LedgerState::default);
        if let Some(decided) = DECIDED_STATE.get_record(self.store, &())?.or(initial) {
            self.state = decided.with_local_fields(&self.state);
        }
        self.state.active_run = None;
        let lost_run = find_judged_run(self.store)?.filter(|run| Some(run) != judged_run);
        let lost_judgement = lost_run.map(|Run { task_hash, run, first_round: round, .. }| Judgement {
            task_hash,
            run,
            round,
            finding: Some(Judgement::LOST_FINDING.into()),
            effect_signs: None,
        });
        self.update_task_recovery(|recovery| {
            recovery.lost_judgement = lost_judgement.or(recovery.lost_judgement.take())
        })?;
        // An administrator's withdrawal during this recovery has a higher number than every record.
        let last_release = self.store.list_releases(None, 1)?.pop().unwrap_or_default();
        self.state.last_release = self.state.last_release.max(last_release.release);
        if self.state.latest_version != latest_version {
            self.set_merge_states(None, None)?;
        }
        Ok(())
    }

    /// Writes or deletes the row `key`, and returns its previous value in the chain, which omits unrecorded changes.
    fn replace_row(&mut self, (key, value): Row) -> Outcome<Row> {
        let earlier_value = match UNRECORDED_ROWS.get_record(self.store, &key)? {
            Some((_, value)) => UNRECORDED_ROWS.delete_record(self.store, &key).map(|()| value)?,
            None => self.store.get_value(&key)?,
        };
        match value {
            Some(value) => self.store.put_value(&key, &value)?,
            None => self.store.delete_key(&key)?,
        }
        Ok((key, earlier_value))
    }

    fn abandon_record(&mut self, record: DecisionRecord) -> Outcome<()> {
        self.abandon_rows(record.generation, record.rows)?;
        self.update_recovery(|recovery| recovery.has_fork = true)
    }

    /// Keeps the revocations and withdrawals among the rows of a discarded chain. They are applied later, unless a
    /// rotation has replaced their generation.
    pub(super) fn abandon_rows(&mut self, generation: Generation, rows: Vec<Row>) -> Outcome<()> {
        for (key, value) in rows {
            if let Some(value) = value.filter(|_| is_restriction_key(&key) || SITE_HOLDS.has_key(&key)) {
                let row = (generation, key, value);
                ABANDONED_ROWS.put_record(self.store, &Hash::digest_bytes(&encode_value(&row)), &row)?;
            }
        }
        Ok(())
    }

    fn offer_restrictions(
        &mut self,
        Restrictions { generation, rows, entries }: Restrictions,
        now_ms: u64,
    ) -> Outcome<()> {
        self.abandon_rows(generation, rows)?;
        if self.state.restore.is_some() {
            return self.stage_entries(generation, entries);
        }
        entries.iter().try_for_each(|entry| self.repeat_revocation(generation, entry))?;
        self.apply_abandoned_rows(now_ms)
    }

    /// Tells whether a rotation has replaced `generation`. Its key may then be stolen, and the rotated authority
    /// continued the same chain, so none of the discarded decisions of `generation` is applied.
    fn is_generation_replaced(&self, generation: Generation) -> Outcome<bool> {
        Ok(GENERATIONS.get_record(self.store, &generation.epoch)?.is_some_and(|latest| latest > generation))
    }

    pub(super) fn apply_abandoned_rows(&mut self, now_ms: u64) -> Outcome<()> {
        for (generation, key, value) in ABANDONED_ROWS.take_all(self.store)? {
            if self.is_generation_replaced(generation)? {
                continue;
            }
            if REVOKED_IDENTITIES.has_key(&key) {
                self.revoke_identity(decode_value(&value)?)?;
            } else if SITE_HOLDS.has_key(&key) {
                let (site, hold) = decode_value(&value)?;
                self.run_in_task(TaskId::split_key(&key).0, |ledger| ledger.save_hold(&site, hold))?;
            } else if let Some(reversal) = Some(decode_value::<Release>(&value)?).filter(Release::is_reversal) {
                self.run_in_task(TaskId::split_key(&key).0, |ledger| ledger.repeat_reversal(reversal, now_ms))?;
            }
        }
        Ok(())
    }

    /// Records a lost withdrawal or rollback as a withdrawal, which undoes at least as much and needs no model.
    ///
    /// It keeps its number if that is free, so that the releases since the recovery stand.
    fn repeat_reversal(&mut self, lost: Release, now_ms: u64) -> Outcome<()> {
        let key = (lost.release, lost.released_at_ms);
        let known = RELEASES.get_record(self.store, &lost.release)?;
        if known.is_some_and(|known| known.is_reversal() && known.released_at_ms == lost.released_at_ms)
            || APPLIED_REVERSALS.get_record(self.store, &key)?.is_some()
        {
            return Ok(());
        }
        APPLIED_REVERSALS.put_record(self.store, &key, &())?;
        let (release, released_at_ms) = if known.is_none() { key } else { (self.state.last_release + 1, now_ms) };
        let is_known = self.store.get_version(lost.version)?.is_some_and(|version| version.hash == lost.hash);
        let (version, hash) =
            if is_known && lost.is_withdrawal { (lost.version, lost.hash) } else { Default::default() };
        let withdrawal = Release { release, version, hash, released_at_ms, is_withdrawal: true, ..Release::default() };
        RELEASES.put_record(self.store, &release, &withdrawal)?;
        self.state.last_release = self.state.last_release.max(release);
        if self.store.get_withdrawal()? == Some(withdrawal) {
            self.set_release_hold(Some(HoldReason::Withdrawal));
        }
        Ok(())
    }

    fn offer_registry(&mut self, head: ChainHead, entries: Vec<RegistryEntry>, now_ms: u64) -> Outcome<()> {
        let create_row = |RegistryEntry { site, task, hold, .. }: &RegistryEntry| {
            (task.qualify_key(&SITE_HOLDS.encode_key(site)).into_owned(), hold.map(|hold| encode_value(&(site, hold))))
        };
        self.abandon_rows(head.generation, entries.iter().map(create_row).collect())?;
        if self.state.restore.is_none() {
            entries.iter().try_for_each(|entry| self.repeat_revocation(head.generation, entry))?;
            return self.apply_abandoned_rows(now_ms);
        }
        let is_known = self.store.has_decision(head.index, head.hash)? || head.generation < self.state.chain.generation;
        self.stage_entries(head.generation, entries)?;
        self.update_recovery(|recovery| {
            recovery.is_complete &= is_known;
            recovery.best_head = std::cmp::max_by_key(head, recovery.best_head, |head| (head.generation, head.index));
        })
    }

    pub(super) fn stage_entries(&mut self, generation: Generation, entries: Vec<RegistryEntry>) -> Outcome<()> {
        for entry in entries {
            let key = (generation, entry.site.clone());
            if RETURNED_REGISTRY
                .get_record(self.store, &key)?
                .is_none_or(|(_, known)| known.get_rank() < entry.get_rank())
            {
                // The site's further requests to this recovery need its task.
                if self.can_claim_site(entry.task, &entry.site)? {
                    self.run_in_task(entry.task, |ledger| ledger.claim_site(&entry.site))?;
                }
                RETURNED_REGISTRY.put_record(self.store, &key, &(generation, entry))?;
            }
        }
        Ok(())
    }

    /// Revokes the site if `lost`, which was signed in `generation`, has revoked or replaced its current key. Repeats a
    /// later suspension too.
    pub(super) fn repeat_revocation(&mut self, generation: Generation, lost: &RegistryEntry) -> Outcome<()> {
        let Some(known) = REGISTRY.get_record(self.store, &RegistryEntry::compute_key(&lost.site))? else {
            return Ok(());
        };
        let is_revoked = match lost.get_key_hash() == known.get_key_hash() {
            // With the same key, a revocation applies whatever its position, since only a new key ends one.
            true => lost.status == SiteStatus::Revoked,
            false => lost.position > self.find_key_position(&known)?,
        };
        if known.status == SiteStatus::Revoked || self.is_generation_replaced(generation)? {
            return Ok(());
        }
        if known.task != self.store.task {
            return self.run_in_task(known.task, |ledger| ledger.repeat_revocation(generation, lost));
        }
        if is_revoked {
            // A token that the site has now is from after the recovery, and stays valid.
            self.save_site(self.load_site(&lost.site)?, SiteStatus::Revoked)?;
            self.state.revocation_count += 1;
            if lost.status == SiteStatus::Suspended {
                RETAINED_SUSPENSIONS.put_record(self.store, &lost.site, &())?;
            }
        } else if lost.status == SiteStatus::Suspended && lost.position > known.position {
            self.set_site_status(&lost.site, SiteStatus::Suspended)?;
        }
        Ok(())
    }

    fn adopt_model(&mut self, version: u64, model: Blob) -> Outcome<()> {
        let is_expected = self.store.get_version(version)?.is_some_and(|known| known.manifest.model_hash == model.hash);
        require!(is_expected, InvalidArgument, "the model is not that of version {version}");
        self.check_copies(BlobKind::Model, &model)?;
        self.save_blob(BlobKind::Model, model)
    }

    fn finish_recovery(&mut self, force: bool, now_ms: u64) -> Outcome<()> {
        if self.state.restore.is_none() {
            return Ok(());
        }
        self.save_state()?;
        let progress = compute_progress(self.store, &self.state)?;
        if !(progress.has_majority || force) {
            return Err(CommandError::RestoreIncomplete(progress.describe_gap().unwrap_or_default()).into());
        }
        let Recovery { best_head, has_fork, rule_revision, .. } =
            RECOVERY.get_record(self.store, &())?.unwrap_or_default();
        self.state.chain.index = self.state.chain.index.max(best_head.index);
        // Without the latest model, a version is published before any site has stored a record of this epoch.
        let mut has_latest_model = true;
        self.run_in_each_task(|ledger| {
            has_latest_model &= ledger.state.latest_version.map_or(Ok(true), |latest| ledger.has_model(latest))?;
            Ok(())
        })?;
        let is_gapless = progress.has_all_numbers() && !progress.has_lost_numbers && has_latest_model;
        let continued_chain = is_gapless.then_some((self.state.chain.generation, self.state.chain.records));
        self.update_recovery(|recovery| recovery.continued_chain = continued_chain)?;
        for (&task, &TaskProgress { last_round, .. }) in &progress.tasks {
            self.run_in_task(task, |ledger| {
                let epoch = ledger.state.epoch;
                ledger.state.last_round = last_round.max(u64::from(progress.has_lost_rounds) * epoch * EPOCH_STRIDE);
                if rule_revision >= 1 {
                    // During a run, the archive can have missed an upload whose site has not learned of the outage.
                    let is_interrupted = RUNS.get_record(ledger.store, &ledger.state.last_run)?.is_some_and(|run| {
                        run.status == RunStatus::Running || run.detail.as_deref() == Some(CANCELLATION_DETAIL)
                    });
                    let has_all_uploads = progress.is_source_complete && !is_interrupted;
                    let last_round = if has_fork || has_all_uploads { 0 } else { last_round };
                    ledger.update_task_recovery(|recovery| recovery.last_recovered_round = last_round)?;
                }
                if !is_gapless {
                    ledger.state.skip_numbers(epoch);
                }
                ledger.cancel_last_run(now_ms)
            })?;
        }
        for entry in progress.registry {
            let task = if self.can_claim_site(entry.task, &entry.site)? {
                entry.task
            } else {
                self.store.get_site_task(&entry.site)?
            };
            self.run_in_task(task, |ledger| ledger.recover_site(entry.clone()))?;
            self.save_key_position(&entry)?;
        }
        SITE_CHANGES.take_all(self.store)?;
        for (generation, entry) in RETURNED_REGISTRY.take_all(self.store)? {
            self.repeat_revocation(generation, &entry)?;
        }
        self.remove_nameless_tasks()?;
        self.run_in_each_task(Self::recover_pilot_tags)?;
        self.run_in_each_task(|ledger| ledger.continue_versions(now_ms))?;
        self.apply_abandoned_rows(now_ms)?;
        self.record_generation(Generation { epoch: self.state.epoch, rotation: 0 })?;
        self.state.restore = None;
        self.run_in_each_task(|ledger| {
            ledger
                .hold_recovered_release(progress.tasks.get(&ledger.store.task).map_or(0, |task| task.reported_release))
        })
    }

    /// The record of a task's removal deletes only its decision rows, which include its name.
    fn remove_nameless_tasks(&mut self) -> Outcome<()> {
        for task in self.store.list_task_ids()?.into_iter().skip(1) {
            let view = self.store.select_task(task);
            if self.has_version_6_rules() && TASK_NAME.get_record(&view, &())?.is_none() {
                // A task whose name is merely lost has runs or enrolled sites, and its removal is refused.
                if let Err(Failure::Store(error)) = self.remove_task(&view.get_task_name()?) {
                    return Err(error.into());
                }
            }
        }
        Ok(())
    }

    /// If two histories have enrolled the name under different tasks, it stays in this ledger's task, and is revoked.
    fn recover_site(
        &mut self,
        RegistryEntry { site: id, task, status, certificate, .. }: RegistryEntry,
    ) -> Outcome<()> {
        self.claim_site(&id)?;
        let status = if task == self.store.task { status } else { SiteStatus::Revoked };
        let site = self.store.get_site(&id)?.unwrap_or_else(|| create_site(id));
        let get_key_hash = |site: &Site| site.certificate.map(|certificate| certificate.key_hash);
        let recovered = Site { certificate, previous_key_hash: None, ..site.clone() };
        self.save_site(if get_key_hash(&site) == get_key_hash(&recovered) { site } else { recovered }, status).map(drop)
    }

    fn hold_recovered_release(&mut self, reported_release: u64) -> Outcome<()> {
        let recovered_release = self.store.list_releases(None, 1)?.pop().unwrap_or_default().release;
        self.update_task_recovery(|recovery| recovery.has_unknown_release = reported_release > recovered_release)?;
        self.reject_interrupted_uploads()?;
        self.outdate_requests(&Subject::ReleaseHold)?;
        // No site may have learned of the last hold or withdrawal.
        self.set_release_hold(Some(HoldReason::Restore));
        Ok(WITHHELD_RELEASE.put_record(self.store, &(), &self.state.last_release)?)
    }

    fn publish_deferred_copies(&mut self) -> Outcome<()> {
        let skipped_at_ms = RECOVERY.get_record(self.store, &())?.and_then(|recovery| recovery.deferred_copy_at_ms);
        let (Some(now_ms), false) = (skipped_at_ms, self.store.lacks_outage_witnesses()?) else { return Ok(()) };
        self.update_recovery(|recovery| recovery.deferred_copy_at_ms = None)?;
        self.run_in_each_task(|ledger| ledger.continue_versions(now_ms))
    }

    /// Makes the latest version one that has a model and directly precedes the next, since merges count their staleness
    /// by subtraction. If no model of the current policy survives, the next run starts a new policy.
    fn continue_versions(&mut self, now_ms: u64) -> Outcome<()> {
        let Some(latest) = self.state.latest_version else { return Ok(()) };
        self.state.best_version = self.store.find_best_version_with_model(Some(latest), self.state.best_version)?;
        let Some(best) = self.state.best_version else { return Ok(()) };
        if self.state.next_version == latest + 1 {
            return Ok(());
        }
        // A further recovery from the same archive would continue its numbers, and give a site an older version.
        if self.store.lacks_outage_witnesses()?
            && RECOVERY.get_record(self.store, &())?.is_some_and(|recovery| recovery.rule_revision >= 1)
        {
            return self.update_recovery(|recovery| recovery.deferred_copy_at_ms = Some(now_ms));
        }
        let best = get_existing_version(self.store, best)?.manifest;
        let manifest = Manifest {
            kind: VersionKind::Restored,
            is_untrained: !best.is_releasable(),
            round: None,
            parent_score: None,
            best_score: None,
            active_site_count: 0,
            ..best
        };
        self.append_version(manifest, &[], now_ms)?;
        self.state.best_version = self.state.latest_version;
        self.replace_merge_state(None)
    }
}
