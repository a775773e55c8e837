//! Changing the cluster's version. It is an entry of the log, so all replicas change their rules at the same index.

use pessimist_types::Hash;

use super::{Ledger, Outcome, require};
use crate::tables::{
    DECIDED_STATE, DECISION_RECORDS, FINISHED_RESTORE, LAST_AMBIGUOUS_DECISION, ROTATED_KEYS, SCHEDULE, SIGNING_KEY,
};
use crate::{
    ChainHead, ClusterVersion, CommandError, DecisionRecord, FORMAT_VERSION, Queries, RunSpec, RunStatus, Schedule,
    SigningKey, StoreError, StoreResult, UPGRADE_CANCELLATION_DETAIL, decode_value,
};

/// A replica that lacks the rules of `version` must stop, not refuse the command.
pub(super) fn check_supported(version: ClusterVersion) -> StoreResult<()> {
    if version.ledger > FORMAT_VERSION {
        return Err(StoreError::NewerFormat { found: version.ledger, supported: FORMAT_VERSION });
    }
    Ok(())
}

impl Ledger<'_> {
    pub(super) fn upgrade_cluster(
        &mut self,
        previous: ClusterVersion,
        version: ClusterVersion,
        schedule_spec: Option<RunSpec>,
        now_ms: u64,
    ) -> Outcome<()> {
        require!(previous == self.state.version, Outdated, "the cluster's version has changed");
        require!(version.ledger >= previous.ledger, InvalidArgument, "the ledger version cannot decrease");
        check_supported(version)?;
        self.state.version = version;
        self.reject_interrupted_uploads()?;
        self.invalidate_revoked_administrators_tokens()?;
        if previous.ledger < 5 && self.has_version_5_rules() {
            self.migrate_revocations()?;
            self.create_registry(1)?;
        }
        if previous.ledger == 5 && self.has_version_6_rules() {
            self.accept_forked_hashes()?;
            self.run_in_each_task(Self::migrate_activation)?;
        }
        self.run_in_each_task(|ledger| {
            if let Some(run) = ledger.state.active_run.filter(|_| previous.learner.is_some()) {
                ledger.finish_run(run, RunStatus::Cancelled, Some(UPGRADE_CANCELLATION_DETAIL.into()), now_ms)?;
            }
            Ok(())
        })?;
        if let Some((schedule, mut spec)) = self.store.get_schedule()?.zip(schedule_spec) {
            if self.has_version_6_rules() {
                spec.bundle = schedule.spec.bundle;
            }
            SCHEDULE.put_record(self.store, &(), &Schedule { spec, ..schedule })?;
        }
        Ok(())
    }

    /// If release 0.4.0 has upgraded this ledger, its replicas can have hashed their first checkpoint in different
    /// encodings. A site can then hold another hash of any decision so far, which may have stopped the cluster.
    fn accept_forked_hashes(&mut self) -> Outcome<()> {
        let Some(bytes) = DECISION_RECORDS.get_record(self.store, &1)? else { return Ok(()) };
        let checkpoint: DecisionRecord = decode_value(&bytes)?;
        if checkpoint.rows.iter().any(|(key, value)| value.is_some() && !DECIDED_STATE.has_key(key)) {
            let ChainHead { generation, index, .. } = self.state.chain;
            LAST_AMBIGUOUS_DECISION.put_record(self.store, &(), &index)?;
            self.state.lost_decision.take_if(|lost| lost.generation == generation && lost.index <= index);
        }
        Ok(())
    }

    pub(super) fn rotate_signing_key(&mut self, key: SigningKey, access_hash: Hash) -> Outcome<()> {
        let mut rotated = ROTATED_KEYS.get_record(self.store, &())?.unwrap_or_default();
        let has_epoch_version =
            self.store.get_latest_version()?.is_some_and(|last| last.manifest.epoch == self.state.epoch);
        let may_adopt_versions = self.state.restore.is_some()
            || FINISHED_RESTORE.get_record(self.store, &())?.is_some() && !has_epoch_version;
        if rotated.access_hash != Some(access_hash)
            && SIGNING_KEY.get_record(self.store, &())?.is_some()
            && !may_adopt_versions
        {
            rotated.keys.push(key);
            rotated.access_hash = Some(access_hash);
            ROTATED_KEYS.put_record(self.store, &(), &rotated)?;
        }
        Ok(())
    }

    pub(super) fn set_signing_key(&mut self, key: SigningKey) -> Outcome<()> {
        // A key that is newer than the backup would refuse every version that the sites hold.
        if self.state.restore.is_some() {
            return Err(CommandError::Restoring.into());
        }
        if SIGNING_KEY.get_record(self.store, &())?.is_none() {
            SIGNING_KEY.put_record(self.store, &(), &key)?;
        }
        Ok(())
    }
}
