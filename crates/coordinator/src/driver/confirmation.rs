//! Confirms that the scores with which a candidate is compared still hold under the reference command (P5).
//!
//! No watch of files covers all of a command's inputs, such as subdirectories, installed packages or a database.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use pessimist_check::ReferenceCheck;
use pessimist_ledger::{Baselines, Queries, Run, check_gate, is_within_tolerance};

use super::Driver;
use super::baselines::score_model;

/// The rounding error of a deterministic command, relative to the score or to 1.
const ROUNDING_TOLERANCE: f64 = 1e-6;
/// A score that moves this many times further than between two consecutive calls has not moved by noise.
const MIN_CHANGE_TO_NOISE_RATIO: f64 = 100.0;

fn is_reproduced(left: f64, right: f64) -> bool {
    (left - right).abs() <= ROUNDING_TOLERANCE * left.abs().max(1.0)
}

/// Whether the difference between two consecutive scores of one model can explain `change`.
fn is_noise(change: f64, first_score: f64, second_score: f64) -> bool {
    MIN_CHANGE_TO_NOISE_RATIO * (first_score - second_score).abs() > change.abs()
}

/// Whether a candidate with `score` overtakes a version, or passes the gate, only after its fall from `earlier` to `current`.
fn is_decisive_fall(score: f64, earlier: f64, current: f64) -> bool {
    score < earlier && (score > current || is_within_tolerance(score, current) && !is_within_tolerance(score, earlier))
}

impl Driver {
    /// Scores the parent again, and outdates `check` if an earlier version's score has changed against the `score` of
    /// `candidate`. Returns why a candidate that passes the gate must be refused, if the command is not deterministic.
    pub(super) async fn confirm_baselines(
        &self,
        check: &Arc<ReferenceCheck>,
        run: &Run,
        candidate: Bytes,
        score: f64,
    ) -> anyhow::Result<Option<anyhow::Error>> {
        if !check.is_command() || check.is_outdated() {
            return Ok(None);
        }
        let result = self.compare_current_scores(check, run, candidate, score).await;
        // The gate's own refusal keeps its reason.
        if check_gate(score, get_baselines(run)).is_ok() { result } else { Ok(None) }
    }

    async fn compare_current_scores(
        &self,
        check: &Arc<ReferenceCheck>,
        run: &Run,
        candidate: Bytes,
        score: f64,
    ) -> anyhow::Result<Option<anyhow::Error>> {
        let baselines = get_baselines(run);
        let is_refused = check_gate(score, baselines).is_err();
        let state = self.coordinator.read_ledger(|ledger| ledger.get_state())?;
        let (parent, best) = state.latest_version.zip(state.best_version).expect("a sealed round has a parent");
        let score_again = async |version| {
            self.score_version(check, version).await.with_context(|| format!("cannot score version {version} again"))
        };
        let parent_score = score_again(parent).await?;
        if is_reproduced(parent_score, baselines.previous_score) {
            // The parent's stored score is newer than the others.
            if !check.is_drift_ignored() {
                return Ok(None);
            }
        } else {
            // New baselines would be as noisy as the stored ones.
            let repeated_score = score_again(parent).await?;
            if is_noise(parent_score - baselines.previous_score, parent_score, repeated_score) {
                return Ok((!is_within_tolerance(score, parent_score.min(repeated_score))).then(|| {
                    anyhow!(
                        "the reference command scored the candidate {score}, and then version {parent} {parent_score} \
                         and {repeated_score}; give it a fixed random seed"
                    )
                }));
            }
        }
        let others = run.best.into_iter().chain(run.released_baseline).map(|scored| (scored.version, scored.score));
        let earlier_scores: BTreeMap<_, _> =
            others.chain([(best, baselines.best_score), (parent, baselines.previous_score)]).collect();
        for (version, earlier) in earlier_scores.into_iter().rev() {
            let current = if version == parent { parent_score } else { score_again(version).await? };
            // A faulty command can give all policies one score, which would pass any candidate.
            if is_reproduced(current, earlier) || is_reproduced(current, score) {
                continue;
            }
            if is_decisive_fall(score, earlier, current) {
                // Such a fault can also have started after the candidate's call.
                if !is_noise(current - earlier, score, score_model(check.clone(), candidate.clone()).await?) {
                    // With the repeats spent, the stored scores apply, which are stricter.
                    check.record_unwatched_change().ok();
                }
            } else if current > score && !is_refused {
                if score >= earlier || !is_within_tolerance(score, current) {
                    let cause = format!("the reference command scored version {version} {earlier}, and now {current}");
                    return Ok(check.record_unwatched_change().context(cause).err());
                }
                // A version that the candidate does not overtake is compared with later candidates too.
                check.record_drift();
            }
            if check.is_outdated() {
                break;
            }
        }
        Ok(None)
    }
}

fn get_baselines(run: &Run) -> &Baselines {
    run.baselines.as_ref().expect("a round opens after its run's baselines")
}
