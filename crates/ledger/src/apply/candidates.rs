//! The gate (P5): a checked candidate becomes a version or a refused round.

use super::rounds::Refusal;
use super::versions::sanitize_evidence;
use super::{Failure, Ledger, Outcome, require, truncate_detail};
use crate::queries::get_existing_version;
use crate::rules::{MIN_STEP_SCALE, is_within_tolerance};
use crate::store::ReadOnlyStore;
use crate::tables::{RUNS, SEALED, SITES};
use crate::{
    Baselines, BlobKind, CommandError, Publication, Queries, ReadStore, RefusalReason, Response, RoundStatus, Run,
    ScoredVersion, Store, StoreResult, Submission, TaskId, TaskView, UsedUpload, check_gate, is_fleet_check,
    update_step_scale,
};

/// The most by which a minority of false evaluators can raise a fleet score. A version with a smaller lead over the
/// best version does not replace it.
const MAX_MINORITY_SHIFT: f64 = 0.01;

/// Tells whether the gate would refuse `submission` now. Only then does the ledger use its `refusal_state`.
pub fn is_candidate_refused(store: &impl ReadStore, submission: &Submission) -> StoreResult<bool> {
    let mut view = TaskView { store: &mut ReadOnlyStore(store) as &mut dyn Store, task: TaskId::FIRST };
    let mut ledger = Ledger { store: &mut view, state: store.get_state()?, visited_tasks: Default::default() };
    let reason = ledger.load_round(submission.round).and_then(|round| {
        let (mut run, mut baselines) = ledger.load_gate(&round, submission.parent_hash, &submission.check_id)?;
        ledger.apply_gate(submission, &mut run, &mut baselines)
    });
    match reason {
        Err(Failure::Store(error)) => Err(error),
        reason => Ok(matches!(reason, Ok(Some(_)))),
    }
}

impl Ledger<'_> {
    pub(super) fn submit_candidate(&mut self, submission: Submission) -> Outcome<Response> {
        let round = self.load_round(submission.round)?;
        if round.status == RoundStatus::Refused {
            return Ok(Response::Round(round));
        }
        if let Some(existing) = self.find_published_version(&round, &submission.model)? {
            return Ok(Response::Version(existing));
        }
        let (mut run, mut baselines) = self.load_gate(&round, submission.parent_hash, &submission.check_id)?;
        for UsedUpload { site, .. } in &submission.used {
            require!(SEALED.get_record(self.store, site)?.is_some(), Outdated, "site {site} has no sealed upload");
        }
        let earlier_scores = run.best.zip(run.released_baseline);
        let reason = self.apply_gate(&submission, &mut run, &mut baselines)?;
        let Submission { parent_hash, model, merge_state, refusal_state, check_id, used, rejected, now_ms, .. } =
            submission;
        let score = *submission.score.as_ref().unwrap_or(&f64::NAN);
        if is_fleet_check(&check_id) && self.has_version_3_rules() {
            match find_best_loss(&run, score).filter(|_| reason.is_none() && submission.is_trained) {
                // With `run.best` cleared, `save_publication` makes the candidate the run's best version.
                Some(loss) => (run.best, run.best_loss) = (None, loss),
                None => limit_lead_over_release(&mut run, earlier_scores),
            }
        }
        let Some(reason) = reason else {
            // The manifest records the parent's own score. The candidate has passed a comparison that is no easier.
            if let Some(own_score) = submission.unpaired_previous_score.filter(|_| self.has_version_5_rules()) {
                baselines.previous_score = baselines.previous_score.min(own_score);
            }
            let publication = Publication {
                round: round.round,
                parent_hash,
                model,
                merge_state,
                check_id,
                score,
                used: used.iter().map(|upload| (upload.site.clone(), upload.evidence)).collect(),
                rejected,
                now_ms,
            };
            let version = self.save_publication(round, run, baselines, publication, submission.is_trained)?;
            self.save_judgements(submission.round, &used, submission.effect_signs.as_deref())?;
            self.save_diagnostics(used, false)?;
            return Ok(Response::Version(version));
        };
        if let Some(blob) = &refusal_state {
            self.check_copies(BlobKind::MergeState, blob)?;
            self.replace_merge_state(refusal_state)?;
        }
        let detail = submission.score.err().unwrap_or_else(|| describe_refusal(score, &baselines));
        let (is_improvement, step_scale) = (score.is_finite() && score > baselines.previous_score, run.step_scale);
        run.baselines = Some(baselines);
        let refusal = Refusal { reason, detail: Some(detail), candidate_score: Some(score), rejected };
        let round = self.save_refusal(&mut run, round, refusal, now_ms)?;
        // A refused improvement means that new scores have put the parent itself over 2% below the best version. Only a
        // longer step can close that gap, so the step scale grows as after a publication.
        if is_improvement {
            run.step_scale = update_step_scale(step_scale, true);
        }
        RUNS.put_record(self.store, &run.run, &run)?;
        self.save_judgements(submission.round, &used, submission.effect_signs.as_deref())?;
        self.save_diagnostics(used, true)?;
        Ok(Response::Round(round))
    }

    /// Updates the scores in `run` and `baselines`, and returns why the candidate is refused. It writes no row.
    fn apply_gate(
        &mut self,
        submission: &Submission,
        run: &mut Run,
        baselines: &mut Baselines,
    ) -> Outcome<Option<RefusalReason>> {
        if submission.score.is_ok() {
            self.update_scores(run, baselines, &submission.compared_scores)?;
            if let (Some(best), Some(score)) =
                (&mut run.best, submission.run_best_score.filter(|score| score.is_finite()))
            {
                best.score = score;
            }
        }

        if let Some(own_score) = submission.unpaired_previous_score.filter(|_| self.has_version_5_rules()) {
            baselines.previous_score = baselines.previous_score.max(own_score);
        }

        let score = *submission.score.as_ref().unwrap_or(&f64::NAN);
        let reason = self
            .find_refusal_reason(run, score, baselines)?
            .or_else(|| check_unpaired_score(run, baselines, score, submission.unpaired_previous_score?));
        Ok(reason)
    }

    /// Applies [`check_gate`] under the rules of the cluster's version.
    pub(super) fn find_refusal_reason(
        &self,
        run: &Run,
        score: f64,
        baselines: &Baselines,
    ) -> Outcome<Option<RefusalReason>> {
        let reason = check_gate(score, baselines).err();
        let refuses_recovery = !is_within_tolerance(score, baselines.best_score)
            && baselines.best_score - score > self.find_max_recovery_gap(run, &baselines.check_id)?;
        Ok(reason.or(refuses_recovery.then_some(RefusalReason::BelowBest)))
    }

    /// Returns how far below the best version a candidate may score if it is no worse than its parent.
    ///
    /// False evaluators can pass off each small drop as a gain, so the gap of the run's first version must not grow.
    fn find_max_recovery_gap(&self, run: &Run, check_id: &str) -> Outcome<f64> {
        if !self.has_version_3_rules() {
            return Ok(0.0);
        }
        if run.published_count == 0 {
            return Ok(f64::INFINITY);
        }
        let first =
            get_existing_version(self.store, self.state.next_version - u64::from(run.published_count))?.manifest;
        // A gap in the units of a replaced check is not comparable. The new check is a command, whose scores no site
        // influences.
        if first.check_id != check_id {
            return Ok(f64::INFINITY);
        }
        Ok(first.best_score.map_or(0.0, |best_score| best_score - first.score))
    }

    /// Replaces the scores that the gate and the release rule compare with by those of this round.
    fn update_scores(&mut self, run: &mut Run, baselines: &mut Baselines, scores: &[ScoredVersion]) -> Outcome<()> {
        let find_score =
            |version| scores.iter().copied().find(|scored| scored.version == version && scored.score.is_finite());
        let released = self.store.get_release()?.and_then(|release| find_score(release.version));
        if !is_fleet_check(&baselines.check_id) {
            run.released_baseline = released.or(run.released_baseline);
            return Ok(());
        }
        let require_score = |version| {
            let describe_error = || format!("compared_scores has no finite score of version {version}");
            find_score(version).ok_or_else(|| CommandError::InvalidArgument(describe_error()))
        };
        let (latest, best) =
            self.state.latest_version.zip(self.state.best_version).expect("a sealed round has a parent");
        let previous = require_score(latest)?;
        let select_better =
            |left: ScoredVersion, right: ScoredVersion| if right.score > left.score { right } else { left };
        run.best = run.best.map(|best| require_score(best.version)).transpose()?;
        let current_best = require_score(best)?;
        let best = run.best.into_iter().chain([previous]).fold(current_best, select_better);
        run.released_baseline = released;
        baselines.previous_score = previous.score;
        baselines.best_score = best.score;
        if best.score > current_best.score + MAX_MINORITY_SHIFT {
            self.state.best_version = Some(best.version);
        }
        Ok(())
    }

    /// Keeps what the merge found out about each site. A publication has already counted the flags.
    fn save_diagnostics(&mut self, used: Vec<UsedUpload>, is_refused: bool) -> Outcome<()> {
        for upload in used.into_iter().filter(|_| self.state.production.is_none()) {
            let mut site = SITES.get_existing(self.store, &upload.site)?;
            if is_refused || site.statistics.last_diagnosis != upload.diagnosis {
                site.statistics.flagged_count += u64::from(is_refused && upload.evidence.flagged);
                site.statistics.last_evidence = Some(sanitize_evidence(upload.evidence));
                site.statistics.last_diagnosis = truncate_detail(upload.diagnosis);
                SITES.put_record(self.store, &site.id, &site)?;
            }
        }
        Ok(())
    }
}

/// Compares the candidate's fleet score with its parent's unpaired score, as ledger versions before 5 did. If the loss
/// remained at `MIN_STEP_SCALE`, it sets `has_false_evaluators`, which skips the comparison for the rest of the run.
/// Since version 5, the gate has refused such a candidate before this call.
fn check_unpaired_score(
    run: &mut Run,
    baselines: &mut Baselines,
    score: f64,
    previous_score: f64,
) -> Option<RefusalReason> {
    if run.has_false_evaluators || !previous_score.is_finite() || is_within_tolerance(score, previous_score) {
        return None;
    }
    run.has_false_evaluators = run.step_scale <= MIN_STEP_SCALE;
    baselines.previous_score = previous_score;
    baselines.best_score = baselines.best_score.max(previous_score);
    Some(RefusalReason::BelowPrevious)
}

/// Returns the new [`Run::best_loss`] if a candidate with a fleet `score` is to replace the run's best version.
///
/// The fleet score is flat where the policy leaves the logged actions, and cannot rank versions that differ by less
/// than `MAX_MINORITY_SHIFT`. Among those, the later version is preferred for its longer training, if it scores at
/// least as high as the release.
fn find_best_loss(run: &Run, score: f64) -> Option<f64> {
    let Some(best) = run.best else { return Some(0.0) };
    let loss = (run.best_loss + best.score - score).max(0.0);
    let reaches_release_score = run.released_baseline.is_none_or(|released| score >= released.score);
    (score >= best.score || (loss < MAX_MINORITY_SHIFT && reaches_release_score)).then_some(loss)
}

/// Raises the released version's score, so that the run's best version leads it by no more than in the previous round.
/// Only the candidate's score is corrected for false evaluators, who could otherwise widen that lead afterwards.
/// `earlier_scores` are those of both versions before this round.
fn limit_lead_over_release(run: &mut Run, earlier_scores: Option<(ScoredVersion, ScoredVersion)>) {
    if let (Some(best), Some(released), Some((earlier_best, earlier_released))) =
        (run.best, &mut run.released_baseline, earlier_scores)
        && released.version == earlier_released.version
    {
        released.score = released.score.max(best.score - (earlier_best.score - earlier_released.score));
    }
}

fn describe_refusal(score: f64, baselines: &Baselines) -> String {
    let [candidate, previous, best] = [score, baselines.previous_score, baselines.best_score].map(|score| score as f32);
    format!(
        "the candidate scored {candidate}, the previous version {previous} and the best {best}; the limit is 2% below either"
    )
}
