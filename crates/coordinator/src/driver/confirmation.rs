//! Confirms that the scores with which a candidate is compared still hold under the reference command (P5).
//!
//! No watch of files covers all of a command's inputs, such as subdirectories, installed packages or a database.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use pessimist_check::ReferenceCheck;
use pessimist_ledger::{Queries, Run, check_gate, is_within_tolerance};

use super::Driver;

/// The rounding error of a deterministic command, relative to the score or to 1.
const ROUNDING_TOLERANCE: f64 = 1e-6;
/// A score that moves this many times further than between two consecutive calls has not moved by noise.
const MIN_CHANGE_TO_NOISE_RATIO: f64 = 100.0;

fn is_reproduced(left: f64, right: f64) -> bool {
    (left - right).abs() <= ROUNDING_TOLERANCE * left.abs().max(1.0)
}

impl Driver {
    /// Scores the parent again, and outdates `check` if a changed score of an earlier version exceeds the candidate's `score`.
    /// Returns why the candidate must be refused, if the command is not deterministic.
    pub(super) async fn confirm_baselines(
        &self,
        check: &Arc<ReferenceCheck>,
        run: &Run,
        score: f64,
    ) -> anyhow::Result<Option<anyhow::Error>> {
        let baselines = run.baselines.as_ref().expect("a round opens after its run's baselines");
        if !check.is_command() || check.is_outdated() || check_gate(score, baselines).is_err() {
            return Ok(None);
        }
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
            if MIN_CHANGE_TO_NOISE_RATIO * (parent_score - repeated_score).abs()
                > (parent_score - baselines.previous_score).abs()
            {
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
            // A fall below `score` is ignored: a faulty command's low scores would pass any later candidate.
            if current > score && !is_reproduced(current, score) && !is_reproduced(current, earlier) {
                if score >= earlier || !is_within_tolerance(score, current) {
                    let cause = format!("the reference command scored version {version} {earlier}, and now {current}");
                    return Ok(check.record_unwatched_change().context(cause).err());
                }
                // A version that the candidate does not overtake is compared with later candidates too.
                check.record_drift();
                if check.is_outdated() {
                    break;
                }
            }
        }
        Ok(None)
    }
}
