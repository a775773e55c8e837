//! The release rule, and the administrator's releases, rollbacks and withdrawals.

use pessimist_types::{Hash, Release};

use super::{Ledger, Outcome, require};
use crate::queries::get_existing_version;
use crate::tables::{RELEASES, SCORES};
use crate::{
    CommandError, EPOCH_STRIDE, FLEET_BASELINE_SCORE, HoldReason, Queries, ReleaseOutcome, Run, RunStatus,
    StagingQueries, is_fleet_check,
};

impl Ledger<'_> {
    pub(super) fn set_release_hold(&mut self, reason: Option<HoldReason>) {
        self.state.release_held = reason.is_some();
        self.state.hold_reason = reason.filter(|_| !self.has_version_1_rules());
    }

    /// Applies the release rule to `run`, which has its final status. The caller saves `run`.
    pub(super) fn release_best_version(&mut self, run: &mut Run, now_ms: u64) -> Outcome<()> {
        let mut outcome = self.decide_release(run)?;
        if let (ReleaseOutcome::Released, Some(best)) = (outcome, run.best) {
            if self.stage_release(best.version, Some(run.run), now_ms)?.is_staged {
                outcome = ReleaseOutcome::Staged;
            }
            run.released_version = Some(best.version);
        }
        run.release_outcome = Some(outcome).filter(|_| !self.has_version_1_rules());
        Ok(())
    }

    fn decide_release(&self, run: &Run) -> Outcome<ReleaseOutcome> {
        if !matches!(run.status, RunStatus::Completed | RunStatus::DeadlineReached) {
            return Ok(ReleaseOutcome::Aborted);
        }
        let (Some(best), Some(baselines)) = (run.best, &run.baselines) else {
            return Ok(if run.published_count > 0 {
                ReleaseOutcome::Untrained
            } else {
                ReleaseOutcome::NothingPublished
            });
        };
        if run.get_experiment().is_some() {
            return Ok(ReleaseOutcome::Experiment);
        }
        if self.state.release_held {
            return Ok(ReleaseOutcome::Held);
        }
        if self.store.get_active_candidate()?.is_some() {
            return Ok(ReleaseOutcome::Waiting);
        }
        let release = self.store.get_release()?.filter(|release| Some(release.version) != baselines.forbidden_version);
        let Some(release) = release else { return Ok(ReleaseOutcome::Released) };
        let released = get_existing_version(self.store, release.version)?.manifest;
        let is_same_task = released.task_hash == run.task_hash;
        let required_score = if self.has_version_1_rules() {
            let key = (Hash::digest_bytes(baselines.check_id.as_bytes()), released.model_hash);
            SCORES.get_record(self.store, &key)?.filter(|_| is_same_task).unwrap_or(f64::NEG_INFINITY)
        } else if release.version == best.version {
            return Ok(ReleaseOutcome::NotBetter);
        } else if let Some(scored) = run.released_baseline.filter(|scored| scored.version == release.version) {
            scored.score
        } else if self.has_version_6_rules()
            && !is_fleet_check(&baselines.check_id)
            && released.check_id == baselines.check_id
            && release.version >= self.state.first_policy_version
        {
            // The release has changed since the last merge. A change of the scores would have begun a new policy.
            released.score
        } else if !is_same_task && is_fleet_check(&baselines.check_id) {
            // The old policy cannot run on the new columns, but the logs show how the plants operate today.
            FLEET_BASELINE_SCORE
        } else {
            return Ok(ReleaseOutcome::NotCompared);
        };
        Ok(if best.score >= required_score { ReleaseOutcome::Released } else { ReleaseOutcome::NotBetter })
    }

    pub(super) fn release_version(&mut self, number: u64, version: u64, now_ms: u64) -> Outcome<Release> {
        let is_same = |release: &Release| release.version == version && !release.is_withdrawal;
        if let Some(existing) = self.find_repeated_release(number, is_same)? {
            return Ok(existing);
        }
        self.check_releasable(version)?;
        self.stage_release(version, None, now_ms)
    }

    /// Releases `version` to the pilots, or without a staging policy to all sites.
    fn stage_release(&mut self, version: u64, run: Option<u64>, now_ms: u64) -> Outcome<Release> {
        let is_staged = self.store.get_staging_policy()?.is_some();
        self.append_release(Release { run, is_staged, ..self.create_release(version, now_ms)? })
    }

    pub(super) fn roll_back_release(&mut self, number: u64, target: u64, now_ms: u64) -> Outcome<Release> {
        if let Some(existing) = self.find_repeated_release(number, |release| release.restored_release.is_some())? {
            return Ok(existing);
        }
        let target = RELEASES
            .get_record(self.store, &target)?
            .filter(|target| !target.is_staged)
            .ok_or_else(|| CommandError::InvalidArgument(format!("release {target} does not exist")))?;
        if !target.is_withdrawal {
            self.check_releasable(target.version)?;
        }
        // Every withdrawal names the version that it takes from the plants.
        let current = self.store.list_releases(None, 1)?.pop();
        let Release { version, hash, .. } =
            current.filter(|_| target.is_withdrawal && self.has_version_5_rules()).unwrap_or(target);
        self.set_release_hold(Some(HoldReason::Rollback));
        self.append_release(Release {
            version,
            hash,
            is_withdrawal: target.is_withdrawal,
            restored_release: Some(target.get_origin()),
            ..self.create_next_record(now_ms)
        })
    }

    pub(super) fn withdraw_release(&mut self, number: u64, now_ms: u64) -> Outcome<Release> {
        if self.state.restore.is_some() {
            return self.withdraw_during_recovery(now_ms);
        }
        if let Some(existing) = self.find_repeated_release(number, |release| release.is_withdrawal)? {
            return Ok(existing);
        }
        let withdrawal = self.create_withdrawal(self.state.latest_version, now_ms)?;
        self.set_release_hold(Some(HoldReason::Withdrawal));
        self.append_release(withdrawal)
    }

    /// Takes the epoch's first number, so that the withdrawal follows every release that a site can return. A recovery
    /// makes no other release, so a repetition gets the same withdrawal.
    fn withdraw_during_recovery(&mut self, now_ms: u64) -> Outcome<Release> {
        self.set_release_hold(Some(HoldReason::Withdrawal));
        let release = self.state.epoch * EPOCH_STRIDE;
        match self.store.get_withdrawal()?.filter(|withdrawal| withdrawal.release >= release) {
            Some(withdrawal) => Ok(withdrawal),
            // The withdrawal names no version, since the recovery can still replace any version.
            None => {
                let next = self.create_next_record(now_ms);
                self.append_release(Release { release: release.max(next.release), is_withdrawal: true, ..next })
            }
        }
    }

    /// Returns a withdrawal of the last released version, or of `default_version` if nothing was released. After a
    /// restore it may name no version, since plants can hold a release whose record is lost.
    fn create_withdrawal(&self, default_version: Option<u64>, now_ms: u64) -> Outcome<Release> {
        let released_version = self.store.list_releases(None, 1)?.pop().and_then(|last| last.get_named_version());
        let release = match released_version.or(default_version) {
            Some(version) => self.create_release(version, now_ms)?,
            None if self.state.epoch > 0 && self.has_version_3_rules() => self.create_next_record(now_ms),
            None => return Err(CommandError::InvalidArgument("there is no version to withdraw".into()).into()),
        };
        Ok(Release { is_withdrawal: true, ..release })
    }

    /// Returns the result of an earlier attempt of an administrator's command, or checks that `number` can be released
    /// now.
    pub(super) fn find_repeated_release(
        &self,
        number: u64,
        is_same: impl Fn(&Release) -> bool,
    ) -> Outcome<Option<Release>> {
        if let Some(existing) = RELEASES.get_record(self.store, &number)?.filter(is_same) {
            return Ok(Some(existing));
        }
        if self.state.restore.is_some() {
            return Err(CommandError::Restoring.into());
        }
        require!(number == self.state.last_release + 1, Outdated, "release {number} is not the next release");
        Ok(None)
    }

    pub(super) fn check_releasable(&self, version: u64) -> Outcome<()> {
        if !self.has_model(version)? {
            return Err(CommandError::UnknownVersion(version).into());
        }
        let manifest = get_existing_version(self.store, version)?.manifest;
        let is_production = manifest.experiment.is_none();
        require!(is_production, InvalidArgument, "version {version} belongs to an experiment and cannot be released");
        if let Some(source) = manifest.source_version.filter(|_| !manifest.is_releasable()) {
            let message = format!("version {version} only repeats version {source}; release that one");
            return Err(CommandError::InvalidArgument(message).into());
        }
        let is_releasable = self.has_version_1_rules() || manifest.is_releasable();
        require!(is_releasable, InvalidArgument, "version {version} is untrained and cannot be released");
        Ok(())
    }

    fn create_release(&self, version: u64, now_ms: u64) -> Outcome<Release> {
        let hash = get_existing_version(self.store, version)?.hash;
        Ok(Release { version, hash, ..self.create_next_record(now_ms) })
    }

    fn create_next_record(&self, now_ms: u64) -> Release {
        Release { release: self.state.last_release + 1, released_at_ms: now_ms, ..Release::default() }
    }

    pub(super) fn append_release(&mut self, release: Release) -> Outcome<Release> {
        RELEASES.put_record(self.store, &release.release, &release)?;
        self.state.last_release = release.release;
        if !release.is_reversal() {
            self.activate_released_task(release.version)?;
        }
        Ok(release)
    }
}
