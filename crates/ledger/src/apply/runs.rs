//! Starting and finishing runs, and releases.

use super::rounds::Refusal;
use super::versions::validate_check_id;
use super::{Ledger, Outcome, require, truncate_detail};
use crate::queries::{find_policy, get_existing_version};
use crate::tables::{RELEASES, RUN_SPECS, RUNS, RUNS_BY_TRIGGER, SCHEDULE, WAITING};
use crate::{
    Baselines, CommandError, Queries, RefusalReason, RejectionReason, Release, Run, RunSpec, RunStatus, RunTrigger,
    Schedule, ScoredVersion,
};

impl Ledger<'_> {
    pub(super) fn load_active_run(&self, number: u64) -> Outcome<Run> {
        let run = self.store.get_run(number)?.ok_or(CommandError::UnknownRun(number))?;
        require!(run.status == RunStatus::Running, Outdated, "run {number} has finished");
        Ok(run)
    }

    pub(super) fn set_schedule(&mut self, schedule: Option<Schedule>) -> Outcome<()> {
        let Some(schedule) = schedule else { return Ok(SCHEDULE.delete_record(self.store, &())?) };
        schedule.spec.validate_fields()?;
        Ok(SCHEDULE.put_record(self.store, &(), &schedule)?)
    }

    pub(super) fn start_run(
        &mut self,
        trigger: RunTrigger,
        spec: RunSpec,
        finish_by_ms: Option<u64>,
        now_ms: u64,
    ) -> Outcome<Run> {
        if let Some(existing) = RUNS_BY_TRIGGER.get_record(self.store, &trigger)? {
            return Ok(RUNS.get_existing(self.store, &existing)?);
        }
        spec.validate_fields()?;
        match &trigger {
            RunTrigger::Manual { request_id } => {
                require!((1..=128).contains(&request_id.len()), InvalidArgument, "request_id must have 1 to 128 bytes");
            }
            RunTrigger::Scheduled { .. } => {
                let is_current = self.store.get_schedule()?.is_some_and(|schedule| schedule.spec == spec);
                require!(is_current, Outdated, "the schedule has changed");
            }
        }
        if self.state.restore.is_some() {
            return Err(CommandError::Restoring.into());
        }
        if let Some(active_run) = self.state.active_run {
            return Err(CommandError::RunActive(active_run).into());
        }

        let run = Run {
            run: self.state.last_run + 1,
            trigger,
            status: RunStatus::Running,
            detail: None,
            task_hash: spec.task_hash,
            model_signature: spec.model_signature.clone(),
            round_count: spec.round_count,
            timing: spec.timing,
            started_at_ms: now_ms,
            finish_by_ms,
            finished_at_ms: None,
            first_round: self.state.last_round + 1,
            published_count: 0,
            refused_count: 0,
            baselines: None,
            step_scale: 1.0,
            best: None,
            released_version: None,
        };
        RUNS.put_record(self.store, &run.run, &run)?;
        RUN_SPECS.put_record(self.store, &run.run, &spec)?;
        RUNS_BY_TRIGGER.put_record(self.store, &run.trigger, &run.run)?;
        self.state.last_run = run.run;
        self.state.active_run = Some(run.run);
        Ok(run)
    }

    pub(super) fn record_baselines(&mut self, run: u64, version: u64, mut baselines: Baselines) -> Outcome<Run> {
        let mut run = self.load_active_run(run)?;
        if run.baselines.as_ref().is_some_and(|recorded| recorded.check_id == baselines.check_id) {
            return Ok(run);
        }
        let Some((latest, best)) = find_policy(self.store, &self.state, &run)?.filter(|(latest, _)| *latest == version)
        else {
            return Err(CommandError::Outdated(format!(
                "version {version} is not the latest of run {}'s policy",
                run.run
            ))
            .into());
        };
        let Baselines { previous_score, best_score, .. } = baselines;
        let is_finite = previous_score.is_finite() && best_score.is_finite();
        require!(is_finite, InvalidArgument, "the baseline scores {previous_score} and {best_score} must be finite");
        validate_check_id(&baselines.check_id)?;

        for (version, score) in [(best, best_score), (latest, previous_score)] {
            let model_hash = get_existing_version(self.store, version)?.manifest.model_hash;
            self.cache_score(&baselines.check_id, model_hash, score)?;
        }
        if best == latest || previous_score > best_score {
            self.state.best_version = Some(latest);
            baselines.best_score = previous_score;
        }
        // If the check changed during the run, the earlier scores are not comparable with the later ones.
        if run.best.is_some() {
            let best = self.state.best_version.filter(|best| best + u64::from(run.published_count) > latest);
            run.best = Some(match best {
                Some(version) => ScoredVersion { version, score: baselines.best_score },
                None => ScoredVersion { version: latest, score: previous_score },
            });
        }
        run.baselines = Some(baselines);
        RUNS.put_record(self.store, &run.run, &run)?;
        Ok(run)
    }

    pub(super) fn finish_run(
        &mut self,
        number: u64,
        status: RunStatus,
        detail: Option<String>,
        now_ms: u64,
    ) -> Outcome<Run> {
        let mut run = self.store.get_run(number)?.ok_or(CommandError::UnknownRun(number))?;
        if run.status != RunStatus::Running {
            return Ok(run);
        }
        let is_justified = match status {
            RunStatus::Running => false,
            RunStatus::Completed => run.count_closed_rounds() == run.round_count,
            RunStatus::DeadlineReached => run.finish_by_ms.is_some_and(|finish_by_ms| now_ms >= finish_by_ms),
            RunStatus::Cancelled | RunStatus::Failed => true,
        };
        require!(is_justified, InvalidArgument, "run {number} cannot finish with the status {status:?}");

        if let Some(round) = self.find_active_round()? {
            let refusal = Refusal {
                reason: RefusalReason::RunFinished,
                detail: None,
                candidate_score: None,
                rejected: Vec::new(),
            };
            self.save_refusal(&mut run, round, refusal, now_ms)?;
        }
        for receipt in WAITING.list_all(self.store)? {
            self.resolve_upload(WAITING, &receipt, RejectionReason::RunFinished.into())?;
        }
        if matches!(status, RunStatus::Completed | RunStatus::DeadlineReached)
            && !self.state.release_held
            && let Some(best) = run.best
            && self.find_released_score(&run)?.is_none_or(|released_score| best.score >= released_score)
        {
            self.append_release(self.state.last_release + 1, best.version, Some(number), now_ms)?;
            run.released_version = Some(best.version);
        }
        run.status = status;
        run.detail = truncate_detail(detail);
        run.finished_at_ms = Some(now_ms);
        RUNS.put_record(self.store, &number, &run)?;
        self.state.active_run = None;
        Ok(run)
    }

    /// Returns the released policy's score, if it is for the task of `run` and the run's check has scored it.
    fn find_released_score(&self, run: &Run) -> Outcome<Option<f64>> {
        let (Some(release), Some(baselines)) = (self.store.get_release()?, &run.baselines) else { return Ok(None) };
        let manifest = get_existing_version(self.store, release.version)?.manifest;
        let score = self.store.get_cached_score(&baselines.check_id, manifest.model_hash)?;
        Ok(score.filter(|_| manifest.task_hash == run.task_hash))
    }

    pub(super) fn release_version(&mut self, number: u64, version: u64, now_ms: u64) -> Outcome<Release> {
        if let Some(existing) = RELEASES.get_record(self.store, &number)?.filter(|release| release.version == version) {
            return Ok(existing);
        }
        if self.state.restore.is_some() {
            return Err(CommandError::Restoring.into());
        }
        require!(number == self.state.last_release + 1, Outdated, "release {number} is not the next release");
        if !self.has_model(version)? {
            return Err(CommandError::UnknownVersion(version).into());
        }
        self.append_release(number, version, None, now_ms)
    }

    pub(super) fn append_release(
        &mut self,
        number: u64,
        version: u64,
        run: Option<u64>,
        now_ms: u64,
    ) -> Outcome<Release> {
        let hash = get_existing_version(self.store, version)?.hash;
        let release = Release { release: number, version, hash, run, released_at_ms: now_ms };
        RELEASES.put_record(self.store, &number, &release)?;
        self.state.last_release = number;
        Ok(release)
    }
}
