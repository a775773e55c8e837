//! The gate (P5): a checked candidate becomes a version or a refused round.

use super::rounds::Refusal;
use super::versions::sanitize_evidence;
use super::{Ledger, Outcome, require, truncate_detail};
use crate::tables::{RUNS, SEALED, SITES};
use crate::{
    Baselines, BlobKind, CommandError, Publication, Queries, Response, RoundStatus, Run, ScoredVersion, Submission,
    UsedUpload, check_gate, is_fleet_check, update_step_scale,
};

/// False evaluators can raise a published version's fleet score by this much, so a smaller lead does not make it the best.
const MAX_MINORITY_SHIFT: f64 = 0.01;

impl Ledger<'_> {
    pub(super) fn submit_candidate(&mut self, submission: Submission) -> Outcome<Response> {
        let Submission { parent_hash, model, merge_state, refusal_state, check_id, used, rejected, now_ms, .. } =
            submission;
        let round = self.load_round(submission.round)?;
        if round.status == RoundStatus::Refused {
            return Ok(Response::Round(round));
        }
        if let Some(existing) = self.find_published_version(&round, &model)? {
            return Ok(Response::Version(existing));
        }
        let (mut run, mut baselines) = self.load_gate(&round, parent_hash, &check_id)?;
        for UsedUpload { site, .. } in &used {
            require!(SEALED.get_record(self.store, site)?.is_some(), Outdated, "site {site} has no sealed upload");
        }
        if submission.score.is_ok() {
            self.update_scores(&mut run, &mut baselines, &submission.compared_scores)?;
        }

        let score = *submission.score.as_ref().unwrap_or(&f64::NAN);
        let Err(reason) = check_gate(score, &baselines) else {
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
            self.save_diagnostics(used, false)?;
            return Ok(Response::Version(version));
        };
        if let Some(blob) = &refusal_state {
            self.check_copies(BlobKind::MergeState, blob)?;
            self.replace_merge_state(refusal_state)?;
        }
        let detail = submission.score.err().unwrap_or_else(|| {
            let [candidate, previous, best] =
                [score, baselines.previous_score, baselines.best_score].map(|score| score as f32);
            format!("the candidate scored {candidate}, the previous version {previous} and the best {best}; the limit is 2% below either")
        });
        let (is_improvement, step_scale) = (score.is_finite() && score > baselines.previous_score, run.step_scale);
        run.baselines = Some(baselines);
        let refusal = Refusal { reason, detail: Some(detail), candidate_score: Some(score), rejected };
        let round = self.save_refusal(&mut run, round, refusal, now_ms)?;
        // New scores have put the parent itself outside the gate. Only a longer step can return from there.
        if is_improvement {
            run.step_scale = update_step_scale(step_scale, true);
        }
        RUNS.put_record(self.store, &run.run, &run)?;
        self.save_diagnostics(used, true)?;
        Ok(Response::Round(round))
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
        let incumbent = require_score(best)?;
        let best = run.best.into_iter().chain([previous]).fold(incumbent, select_better);
        run.released_baseline = released;
        baselines.previous_score = previous.score;
        baselines.best_score = best.score;
        if best.score > incumbent.score + MAX_MINORITY_SHIFT {
            self.state.best_version = Some(best.version);
        }
        Ok(())
    }

    /// Keeps what the merge found out about each site. A publication has already counted the flags.
    fn save_diagnostics(&mut self, used: Vec<UsedUpload>, is_refused: bool) -> Outcome<()> {
        for upload in used {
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
