//! From a sealed round to the command that publishes or refuses it.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use pessimist_check::ReferenceCheck;
use pessimist_learn::{Candidate, Contribution, MergeInput, Probes, RoundPosition, Scores, merge_contributions};
use pessimist_ledger::{
    Command, Evidence, Hash, Publication, Queries, Receipt, RefusalReason, Rejection, Round, RoundStatus, SiteId,
    check_gate,
};
use pessimist_nn::Policy;
use pessimist_protocol::runtime::{get_now_ms, run_blocking};
use pessimist_protocol::wire::{DriverPhase, ErrorCode};

use super::baselines::score_model;
use super::{Driver, TrialRequest};
use crate::error::{Error, Result};

/// A sealed round's uploads, split by whether they could be scored.
#[derive(Default)]
struct ScoredUploads {
    usable: Vec<(Receipt, Arc<Scores>)>,
    rejected: Vec<(SiteId, Rejection)>,
}

impl Driver {
    pub(super) async fn merge_round(&self, round: u64) -> Result<Command> {
        let (coordinator, start) = (&self.coordinator, Instant::now());
        let round = self.get_round(round)?;
        let context = coordinator.get_run_context(round.run).await?;
        let check = context.get_reference_check().await?;

        self.set_phase(DriverPhase::Scoring);
        let collector = self.get_collector(&round).await?;
        let receipts = coordinator.read_ledger(|ledger| ledger.list_sealed_uploads())?;
        let outcomes = collector.collect_scores(&receipts).await;
        let ScoredUploads { usable, rejected } = split_uploads(receipts, outcomes);
        let start = coordinator.metrics.record_phase("scoring", start);
        let refuse_round = |reason, detail: String, candidate_score| Command::RefuseRound {
            round: round.round,
            expected_status: RoundStatus::Sealed,
            reason,
            detail: Some(detail),
            candidate_score,
            rejected: rejected.clone(),
            now_ms: get_now_ms(),
        };
        if usable.len() < round.quorum_size as usize {
            let detail = format!("{} uploads are usable, but the quorum is {}", usable.len(), round.quorum_size);
            return Ok(refuse_round(RefusalReason::NoQuorum, detail, None));
        }

        self.set_phase(DriverPhase::Merging);
        let sites: Vec<SiteId> = usable.iter().map(|(receipt, _)| receipt.site.clone()).collect();
        let job = (collector.round_scores.clone(), round.clone(), check.clone());
        let baselines = coordinator.read_ledger(|ledger| ledger.get_run(round.run))?.and_then(|run| run.baselines);
        let baselines = baselines.ok_or_else(|| Error::new(ErrorCode::Conflict, "the run has no baselines"))?;
        let parent_score = baselines.previous_score;
        // Inside the rayon pool, the fit of a wide policy uses every core.
        let merge_job = move || {
            rayon::scope(|_| {
                merge_uploads(&job.0.probes, &usable, &job.1, context.spec.round_count, &job.2, parent_score)
            })
        };
        let candidate = match run_blocking(merge_job).await {
            Ok(candidate) => candidate,
            Err(error) => return Ok(refuse_round(RefusalReason::MergeFailed, format!("{error:#}"), None)),
        };
        let start = coordinator.metrics.record_phase("merging", start);

        // The blobs are stored during the check. Those of a refused candidate are never served, and are swept.
        self.set_phase(DriverPhase::Checking);
        let model_bytes = Bytes::from(candidate.model.to_bytes());
        let model_hash = Hash::digest_bytes(&model_bytes);
        let (score, model, merge_state) = tokio::join!(
            self.score_candidate(&check, model_hash, model_bytes.clone()),
            coordinator.store_version_blob(model_bytes),
            coordinator.store_version_blob(candidate.merge_state.to_bytes().into()),
        );
        coordinator.metrics.record_phase("checking", start);
        let score = match score? {
            Ok(score) => score,
            Err(error) => {
                let detail = format!("{error:#}");
                self.try_handover(TrialRequest { run: round.run, model_hash: Some(model_hash) }, &detail).await?;
                return Ok(refuse_round(RefusalReason::CheckFailed, detail, None));
            }
        };
        if let Err(reason) = check_gate(score, &baselines) {
            let [candidate, previous, best] =
                [score, baselines.previous_score, baselines.best_score].map(|score| score as f32);
            let detail =
                format!("the candidate scored {candidate}, the previous version {previous} and the best {best}");
            return Ok(refuse_round(reason, detail, Some(score)));
        }

        self.set_phase(DriverPhase::Publishing);
        let evidence = candidate.evidence.iter().map(|evidence| Evidence {
            weight: evidence.weight,
            disagreement: evidence.disagreement,
            flagged: evidence.flagged,
        });
        Ok(Command::Publish(Publication {
            round: round.round,
            parent_hash: round.base_hash,
            model: model?,
            merge_state: Some(merge_state?),
            check_id: check.get_id().to_owned(),
            score,
            used: sites.into_iter().zip(evidence).collect(),
            rejected,
            now_ms: get_now_ms(),
        }))
    }

    /// The inner error is the check's own failure, which refuses the round.
    async fn score_candidate(
        &self,
        check: &Arc<ReferenceCheck>,
        model_hash: Hash,
        model: Bytes,
    ) -> Result<anyhow::Result<f64>> {
        if let Some(score) =
            self.coordinator.read_ledger(|ledger| ledger.get_cached_score(check.get_id(), model_hash))?
        {
            return Ok(Ok(score));
        }
        Ok(score_model(check.clone(), model).await)
    }
}

fn split_uploads(receipts: Vec<Receipt>, outcomes: Vec<Result<Arc<Scores>, Rejection>>) -> ScoredUploads {
    let mut uploads = ScoredUploads::default();
    for (receipt, outcome) in receipts.into_iter().zip(outcomes) {
        match outcome {
            Ok(scores) => uploads.usable.push((receipt, scores)),
            Err(rejection) => uploads.rejected.push((receipt.site, rejection)),
        }
    }
    uploads
}

fn merge_uploads(
    probes: &Probes,
    uploads: &[(Receipt, Arc<Scores>)],
    round: &Round,
    round_count: u32,
    check: &ReferenceCheck,
    parent_score: f64,
) -> anyhow::Result<Candidate> {
    let contributions: Vec<_> = uploads
        .iter()
        .map(|(receipt, scores)| Contribution {
            site: receipt.site.as_str(),
            staleness: (round.base_version - receipt.base_version) as u32,
            scores,
        })
        .collect();
    Ok(merge_contributions(MergeInput {
        probes,
        contributions: &contributions,
        step_scale: round.step_scale as f32,
        position: RoundPosition { index_in_run: round.index_in_run as usize, round_count: round_count as usize },
        check: Some(&|policy: &Policy| check.score_policy(policy).ok()),
        independent_parent_score: check.is_independent().then_some(parent_score),
    })?)
}
