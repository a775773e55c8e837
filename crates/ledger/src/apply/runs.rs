//! Starting and finishing runs.

use pessimist_types::RejectionReason;

use super::rounds::Refusal;
use super::versions::validate_check_id;
use super::{Ledger, Outcome, require, truncate_detail};
use crate::queries::{find_policy, get_existing_version};
use crate::tables::{ROUNDS, RUN_SPECS, RUNS, RUNS_BY_TRIGGER, SCHEDULE};
use crate::{
    Baselines, CommandError, Queries, RefusalReason, ReleaseOutcome, Response, Round, Run, RunSpec, RunStatus,
    RunTrigger, Schedule, ScoredVersion, Subject,
};

impl Ledger<'_> {
    pub(super) fn load_active_run(&self, number: u64) -> Outcome<Run> {
        let run = self.store.get_run(number)?.ok_or(CommandError::UnknownRun(number))?;
        require!(run.status == RunStatus::Running, Outdated, "run {number} has finished");
        Ok(run)
    }

    pub(super) fn set_schedule(&mut self, schedule: Option<Schedule>) -> Outcome<Response> {
        let Some(mut schedule) = schedule else {
            SCHEDULE.delete_record(self.store, &())?;
            return Ok(Response::Done);
        };
        schedule.spec.validate_fields()?;
        let chosen_bundle = schedule.spec.bundle;
        self.resolve_task(&mut schedule.spec)?;
        // The schedule always has the active task.
        if let Some(bundle) = chosen_bundle {
            self.activate_task(bundle)?;
            self.outdate_requests(&Subject::Task)?;
        }
        SCHEDULE.put_record(self.store, &(), &schedule)?;
        Ok(if self.has_version_6_rules() { Response::Schedule(schedule) } else { Response::Done })
    }

    pub(super) fn start_run(
        &mut self,
        trigger: RunTrigger,
        mut spec: RunSpec,
        finish_by_ms: Option<u64>,
        now_ms: u64,
    ) -> Outcome<Run> {
        if let Some(existing) = RUNS_BY_TRIGGER.get_record(self.store, &trigger)? {
            return Ok(RUNS.get_existing(self.store, &existing)?);
        }
        spec.validate_fields()?;
        match &trigger {
            RunTrigger::Manual { request_id } | RunTrigger::Experiment { request_id, .. } => {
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
        let (chosen_bundle, conflict) = (spec.bundle, self.resolve_task(&mut spec)?);
        if let (Some(cause), RunTrigger::Manual { .. } | RunTrigger::Experiment { .. }) = (&conflict, &trigger) {
            return Err(CommandError::InvalidArgument(cause.clone()).into());
        }
        match &trigger {
            RunTrigger::Experiment { name, .. } => self.begin_experiment(name, self.check_experiment(name)?, now_ms)?,
            _ => self.resume_production(now_ms)?,
        }

        if let (Some(bundle), RunTrigger::Manual { .. }) = (chosen_bundle, &trigger) {
            self.record_task_choice(bundle)?;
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
            first_round: self.state.last_round + 1,
            step_scale: 1.0,
            ..Run::default()
        };
        RUNS.put_record(self.store, &run.run, &run)?;
        RUN_SPECS.put_record(self.store, &run.run, &spec)?;
        RUNS_BY_TRIGGER.put_record(self.store, &run.trigger, &run.run)?;
        self.state.last_run = run.run;
        self.state.active_run = Some(run.run);
        // Nobody would see the refusal of a scheduled start.
        match conflict {
            Some(cause) => self.finish_run(run.run, RunStatus::Failed, Some(cause), now_ms),
            None => Ok(run),
        }
    }

    pub(super) fn record_baselines(&mut self, run: u64, version: u64, mut baselines: Baselines) -> Outcome<Run> {
        let mut run = self.load_active_run(run)?;
        if run.baselines.as_ref().is_some_and(|recorded| recorded.check_id == baselines.check_id) {
            return Ok(run);
        }
        require!(run.baselines.is_none() || !self.has_version_5_rules(), Outdated, "run {} has another check", run.run);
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

        let released_version = self.store.get_release()?.map(|release| release.version);
        run.released_baseline =
            baselines.released.filter(|scored| Some(scored.version) == released_version && scored.score.is_finite());
        for (version, score) in [(best, best_score), (latest, previous_score)] {
            let model_hash = get_existing_version(self.store, version)?.manifest.model_hash;
            self.cache_score(&baselines.check_id, model_hash, score)?;
            if Some(version) == released_version && !self.has_version_1_rules() {
                run.released_baseline = Some(ScoredVersion { version, score });
            }
        }
        if best == latest || previous_score > best_score {
            self.state.best_version = Some(latest);
            baselines.best_score = previous_score;
        }
        // Before version 5, the check could change during a run. The earlier scores are not comparable with the later ones.
        if let Some(earlier_best) = run.best {
            let policy_best = self.state.best_version.filter(|best| best + u64::from(run.published_count) > latest);
            let candidates = [
                policy_best.map(|version| ScoredVersion { version, score: baselines.best_score }),
                Some(ScoredVersion { version: latest, score: previous_score }),
                baselines.run_best.filter(|scored| scored.version == earlier_best.version && scored.score.is_finite()),
            ];
            run.best = None;
            for scored in candidates.into_iter().flatten() {
                let is_releasable = !self.has_version_3_rules()
                    || get_existing_version(self.store, scored.version)?.manifest.is_releasable();
                if is_releasable && run.best.is_none_or(|best| scored.score > best.score) {
                    run.best = Some(scored);
                }
            }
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
        self.reject_unsealed_uploads(RejectionReason::RunFinished, |_| true)?;
        run.status = status;
        run.detail = truncate_detail(detail).map(|text| self.qualify_hints(text)).transpose()?;
        self.release_best_version(&mut run, now_ms)?;
        run.has_kept_release =
            run.release_outcome == Some(ReleaseOutcome::NothingPublished) && self.has_kept_better_release(&run)?;
        if matches!(run.release_outcome, Some(ReleaseOutcome::Untrained | ReleaseOutcome::NothingPublished)) {
            let last_rounds = ROUNDS.list_before(self.store, None, 2)?.into_iter().filter(|round| round.run == number);
            run.detail = run.detail.or(last_rounds.filter_map(|round| round.detail).next());
        }
        run.finished_at_ms = Some(now_ms);
        RUNS.put_record(self.store, &number, &run)?;
        self.state.active_run = None;
        if let Some(text) =
            run.describe_failure().filter(|_| status != RunStatus::Cancelled && run.get_experiment().is_none())
        {
            self.notify_task_event(crate::NotificationEvent::RunFailed, &text, now_ms)?;
        }
        Ok(run)
    }

    /// Tells whether most of the last run's rounds were scored and refused, while the plants have a policy for its task.
    fn has_kept_better_release(&self, run: &Run) -> Outcome<bool> {
        let Some(release) = self.store.get_release()?.filter(|_| self.has_version_3_rules()) else { return Ok(false) };
        let is_gate_refusal =
            |round: &Round| matches!(round.reason, Some(RefusalReason::BelowPrevious | RefusalReason::BelowBest));
        let rounds = ROUNDS.list_before(self.store, None, run.refused_count as usize)?;
        Ok(get_existing_version(self.store, release.version)?.manifest.task_hash == run.task_hash
            && 2 * rounds.iter().filter(|round| is_gate_refusal(round)).count() > rounds.len())
    }

    pub(super) fn record_missed_start(&mut self, local_time: String, detail: String, now_ms: u64) -> Outcome<Run> {
        let trigger = RunTrigger::Scheduled { local_time };
        require!(RUNS_BY_TRIGGER.get_record(self.store, &trigger)?.is_none(), Outdated, "the scheduled run exists");
        let schedule =
            self.store.get_schedule()?.ok_or_else(|| CommandError::Outdated("no run is scheduled".into()))?;
        let run = self.start_run(trigger, schedule.spec, None, now_ms)?;
        self.finish_run(run.run, RunStatus::Failed, Some(detail), now_ms)
    }
}
