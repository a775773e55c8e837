//! The quorum, the merge and the check of a sealed round.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use anyhow::Context;
use bytes::Bytes;
use pessimist_learn::{
    Candidate, Contribution, Diagnosis, EvaluationStates, GlobalModel, MergeInput, RoundPosition, merge_contributions,
};
use pessimist_ledger::{
    Blob, Command, Evidence, RefusalReason, Rejection, Round, RoundStatus, ScoredVersion, SealedRound, Submission,
    UsedUpload,
};
use pessimist_nn::Policy;
use pessimist_site_policy::{Verdict, find_effect_signs, opposes_effect_signs};
use pessimist_types::SiteId;

use crate::check::{MergeFindings, Scores};
use crate::{Check, FleetCheck, ScoredUpload, catch_panic};

pub struct RoundInput<'a> {
    pub sealed: &'a SealedRound,
    /// The states that the uploads were scored on.
    pub evaluation_states: &'a EvaluationStates,
    /// In the order of `sealed.receipts`.
    pub uploads: Vec<Result<Arc<ScoredUpload>, Rejection>>,
    /// The numbers and models of `sealed.compared_versions`.
    pub models: &'a [(u64, GlobalModel)],
    pub check: Check<'a>,
    /// See [`MergeInput::revoked_sites`].
    pub revoked_sites: &'a [&'a str],
}

/// A round's result, which becomes a command once its blobs are stored.
pub struct Decision {
    round: Round,
    check_id: String,
    rejected: Vec<(SiteId, Rejection)>,
    merged: Result<Merged, (RefusalReason, String)>,
}

struct Merged {
    model: GlobalModel,
    fleet: Option<FleetCheck>,
    findings: MergeFindings,
    /// The model, the merge state, and the merge state after a refusal.
    blobs: [Bytes; 3],
    used: Vec<UsedUpload>,
    /// The result of [`find_effect_signs`], which needs three voters.
    effect_signs: Option<Vec<i8>>,
    /// `None` until the candidate has been checked.
    scores: Option<Result<Scores, String>>,
}

/// Merges and checks in one call.
pub fn decide_round(input: RoundInput) -> Decision {
    let mut decision = merge_round(&input);
    decision.check_candidate(&input);
    decision
}

/// Builds the candidate. The caller can store its blobs during [`Decision::check_candidate`].
pub fn merge_round(input: &RoundInput) -> Decision {
    let SealedRound { run, round, receipts, .. } = input.sealed;
    let rejected = receipts.iter().zip(&input.uploads);
    Decision {
        round: round.clone(),
        check_id: run.baselines.as_ref().expect("a round opens after its run's baselines").check_id.clone(),
        rejected: rejected
            .filter_map(|(receipt, upload)| Some((receipt.site.clone(), upload.clone().err()?)))
            .collect(),
        merged: catch_panic(|| merge_uploads(input))
            .unwrap_or_else(|| Err((RefusalReason::MergeFailed, "the merge panicked".into()))),
    }
}

fn merge_uploads(input: &RoundInput) -> Result<Merged, (RefusalReason, String)> {
    let SealedRound { run, round, receipts, .. } = input.sealed;
    let usable: Vec<_> = receipts
        .iter()
        .zip(&input.uploads)
        .filter_map(|(receipt, upload)| Some((receipt, upload.as_ref().ok()?)))
        .collect();
    if usable.len() < round.quorum_size as usize {
        let cause = input.uploads.iter().find_map(|upload| upload.as_ref().err()?.detail.as_ref());
        let cause = cause.map(|cause| format!("; one rejection: {cause}")).unwrap_or_default();
        let detail = format!("{} uploads are usable, but the quorum is {}{cause}", usable.len(), round.quorum_size);
        return Err((RefusalReason::NoQuorum, detail));
    }
    let contributions: Vec<_> = (usable.iter())
        .map(|(receipt, upload)| Contribution {
            site: receipt.site.as_str(),
            staleness: (round.base_version - receipt.base_version) as u32,
            scores: &upload.evaluation,
        })
        .collect();
    let position = RoundPosition { index_in_run: round.index_in_run as usize, round_count: run.round_count as usize };
    let (timeout_error, has_score) = (OnceLock::new(), AtomicBool::new(false));
    // A timeout ends the ranking, since a check that hangs would cost another for each policy.
    let rank_policy = |policy: &Policy| {
        let (Check::External(score_policy), None) = (input.check, timeout_error.get()) else { return None };
        let score = score_policy(policy).inspect_err(|error| {
            tracing::warn!(error = format!("{error:#}"), "cannot rank a policy");
            if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::TimedOut) {
                timeout_error.get_or_init(|| format!("{error:#}"));
            }
        });
        has_score.fetch_or(score.is_ok(), Ordering::Relaxed);
        score.ok()
    };
    let merge_input = MergeInput {
        step_scale: round.step_scale as f32,
        check: matches!(input.check, Check::External(_)).then_some(&rank_policy),
        revoked_sites: input.revoked_sites,
        ..MergeInput::new(input.evaluation_states, &contributions, position)
    };
    // The ranking of the first policy's candidates waits for the check, which must not block other tasks' merges.
    let own_pool = (merge_input.check.is_some() && !input.evaluation_states.is_parent_trained())
        .then(|| rayon::ThreadPoolBuilder::new().build())
        .transpose()
        .map_err(|error| (RefusalReason::MergeFailed, error.to_string()))?;
    // Inside a rayon pool, the fit of a wide policy uses every core.
    let result = match own_pool {
        Some(pool) => pool.install(|| merge_contributions(merge_input)),
        None => rayon::scope(|_| merge_contributions(merge_input)),
    };
    let Candidate {
        model,
        merge_state,
        refusal_state,
        evidence,
        metrics,
        conflicting_actions,
        basis,
        correction_round,
    } = result.map_err(|error| (RefusalReason::MergeFailed, error.to_string()))?;

    tracing::debug!(round = round.round, ?evidence, "site diagnostics");
    let flagged_count = evidence.iter().filter(|site| site.flagged).count();
    tracing::info!(
        round = round.round,
        flagged_count,
        disputed_actions = ?conflicting_actions,
        ?basis,
        ?metrics,
        "uploads merged"
    );
    let gain_models =
        usable.iter().zip(&evidence).filter_map(|((_, upload), site)| Some((upload.gain_model.clone()?, site.flagged)));
    let fleet = FleetCheck::with_flags(gain_models.collect()).ok();
    let effects = usable.iter().zip(&evidence).map(|((_, upload), site)| (&upload.effect_votes[..], site.flagged));
    let effect_signs = find_effect_signs(&effects.collect::<Vec<_>>());
    let used = usable.iter().zip(evidence).map(|((receipt, upload), site)| {
        let is_opposed = effect_signs.as_ref().is_some_and(|signs| opposes_effect_signs(signs, &upload.mean_effects));
        UsedUpload {
            site: receipt.site.clone(),
            evidence: Evidence { weight: site.weight, disagreement: site.disagreement, flagged: site.flagged },
            diagnosis: match is_opposed && !site.diagnosis.is_some_and(Diagnosis::is_fault) {
                true => Some(Verdict::OPPOSITE_EFFECT.into()),
                false => site.diagnosis.map(|diagnosis| diagnosis.to_string()),
            },
        }
    });
    let encode_states = || rayon::join(|| merge_state.to_bytes(), || refusal_state.to_bytes());
    let ((state_bytes, refusal_bytes), used) = rayon::join(encode_states, || used.collect());
    rayon::spawn(move || drop((merge_state, refusal_state)));
    Ok(Merged {
        blobs: [model.to_bytes(), state_bytes, refusal_bytes].map(Bytes::from),
        model,
        used,
        effect_signs,
        fleet,
        findings: MergeFindings { basis, correction_round },
        scores: timeout_error.into_inner().filter(|_| !has_score.into_inner()).map(Err),
    })
}

impl Decision {
    /// Returns the files that must be durable before [`Self::into_command`]. The first is the candidate's model.
    pub fn list_blobs(&self) -> Vec<Bytes> {
        self.merged.iter().flat_map(|merged| merged.blobs.clone()).collect()
    }

    pub fn check_candidate(&mut self, input: &RoundInput) {
        if let Ok(merged @ Merged { scores: None, .. }) = &mut self.merged {
            let scores = catch_panic(|| {
                let fleet = merged.fleet.as_ref();
                input.check.score_models(fleet, &merged.model, input.models, input.sealed, merged.findings)
            });
            merged.scores = Some(scores.context("the check panicked").flatten().map_err(|error| format!("{error:#}")));
        }
    }

    pub fn get_score(&self) -> Option<f64> {
        Some(self.merged.as_ref().ok()?.scores.as_ref()?.as_ref().ok()?.candidate)
    }

    /// Returns the scores of the compared versions, which the caller may correct or remove.
    pub fn get_compared_scores(&mut self) -> Option<&mut Vec<ScoredVersion>> {
        Some(&mut self.merged.as_mut().ok()?.scores.as_mut()?.as_mut().ok()?.compared)
    }

    pub fn set_check_error(&mut self, cause: String) {
        if let Ok(merged) = &mut self.merged {
            merged.scores = Some(Err(cause));
        }
    }

    pub fn get_check_error(&self) -> Option<&String> {
        self.merged.as_ref().ok()?.scores.as_ref()?.as_ref().err()
    }

    /// `blobs` are the stored results of [`Self::list_blobs`], in the same order. Only a refusal needs the last.
    pub fn into_command(self, blobs: &[Blob], now_ms: u64) -> Command {
        let Self { round, check_id, rejected, merged } = self;
        match merged {
            Ok(Merged { model, used, effect_signs, scores, .. }) => Command::SubmitCandidate(Submission {
                round: round.round,
                parent_hash: round.base_hash,
                model: blobs[0].clone(),
                is_trained: model.is_trained() && !model.is_constant(),
                merge_state: Some(blobs[1].clone()),
                refusal_state: blobs.get(2).cloned(),
                check_id,
                compared_scores: scores.iter().flatten().flat_map(|scores| scores.compared.clone()).collect(),
                run_best_score: scores.iter().flatten().find_map(|scores| scores.run_best),
                unpaired_previous_score: scores.iter().flatten().find_map(|scores| scores.unpaired_previous),
                score: scores
                    .unwrap_or_else(|| Err("the candidate was not checked".into()))
                    .map(|scores| scores.candidate),
                used,
                effect_signs,
                rejected,
                now_ms,
            }),
            Err((reason, detail)) => Command::RefuseRound {
                round: round.round,
                expected_status: RoundStatus::Sealed,
                reason,
                detail: Some(detail),
                candidate_score: None,
                rejected,
                now_ms,
            },
        }
    }
}
