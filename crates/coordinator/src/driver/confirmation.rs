//! A reference command's score counts only if a majority of the replicas reproduces it (P5).
//!
//! The bundle fixes the command's files, but not the software that is installed on each machine.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pessimist_ledger::{Manifest, is_within_tolerance};
use pessimist_protocol::wire::ErrorCode;
use pessimist_reference_check::ReferenceCheck;
use pessimist_types::Hash;

use super::Driver;
use super::baselines::{retry_check, score_with_retries};
use crate::error::{Error, Result};
use crate::peers::HealthCheckRequest;

/// The relative difference that two machines' scores of one policy may have, which is a tenth of the gate's tolerance.
/// Different processors round differently, and a simulator amplifies that.
const MACHINE_TOLERANCE: f64 = 0.002;
/// The relative difference that two scores of one policy may have on one machine, where only the order of parallel sums
/// varies.
const ROUNDING_TOLERANCE: f64 = 1e-6;

/// Why a score does not count.
pub(super) type ScoreRefusal = Option<String>;

fn is_rounding_error(left: f64, right: f64) -> bool {
    (left - right).abs() <= ROUNDING_TOLERANCE * left.abs().max(1.0)
}

/// Returns whether two machines with the same simulator can give one policy both scores.
pub(super) fn is_reproduced(left: f64, right: f64) -> bool {
    is_rounding_error(left, right) || (left - right).abs() <= MACHINE_TOLERANCE * left.abs()
}

pub(super) fn describe_changed_score(manifest: &Manifest, score: f64) -> String {
    format!(
        "the reference command scores version {} {score}, but it was published with {}; if its simulator was changed on \
         purpose, run `pessimist tasks activate`",
        manifest.version, manifest.score
    )
}

impl Driver {
    /// Confirms this node's `score` of a model on which a run will start.
    pub(super) async fn confirm_first_score(
        &self,
        check: &Arc<ReferenceCheck>,
        run: u64,
        model_hash: Hash,
        score: f64,
    ) -> Result<ScoreRefusal> {
        if !check.is_command() {
            return Ok(None);
        }
        let (noise, disagreement) =
            tokio::join!(self.detect_noise(check, model_hash, score), self.count_votes(run, model_hash, score));
        match noise? {
            Some(cause) => Ok(Some(cause)),
            None => self.yield_to_majority(run, model_hash, disagreement?).await,
        }
    }

    /// Confirms this node's `score` of a candidate, and that its simulator is still the one that scored `parent`.
    pub(super) async fn confirm_candidate_score(
        &self,
        check: &Arc<ReferenceCheck>,
        run: u64,
        parent: &Manifest,
        model_hash: Hash,
        score: f64,
    ) -> Result<ScoreRefusal> {
        let score_parent = async {
            score_with_retries(check, self.coordinator.replicator.load_version_blob(parent.model_hash).await?).await
        };
        let (parent_score, disagreement) = tokio::join!(score_parent, self.count_votes(run, model_hash, score));
        let cause = match parent_score {
            Ok(parent_score) if is_reproduced(parent.score, parent_score) => {
                // The ledger compares with the published score, which another machine may have rounded down.
                if is_within_tolerance(score, parent.score) && !is_within_tolerance(score, parent_score) {
                    return Ok(Some(format!("this node scores the candidate {score}, and its parent {parent_score}")));
                }
                return self.yield_to_majority(run, model_hash, disagreement?).await;
            }
            Ok(parent_score) => match self.detect_noise(check, parent.model_hash, parent_score).await {
                Ok(Some(cause)) => cause,
                _ => describe_changed_score(parent, parent_score),
            },
            Err(error) if error.get_code() == ErrorCode::InvalidRequest => {
                format!("cannot score version {} again: {error}", parent.version)
            }
            Err(error) => return Err(error),
        };
        let request = HealthCheckRequest { task: self.coordinator.task, run, model_hash: Some(parent.model_hash) };
        self.try_leadership_transfer(request, Some(parent.score), &cause).await?;
        Ok(Some(cause))
    }

    async fn detect_noise(&self, check: &Arc<ReferenceCheck>, model_hash: Hash, score: f64) -> Result<ScoreRefusal> {
        let repeated =
            score_with_retries(check, self.coordinator.replicator.load_version_blob(model_hash).await?).await?;
        Ok((!is_rounding_error(score, repeated)).then(|| {
            format!(
                "the reference command gave one policy the scores {score} and {repeated}; give it a fixed random seed"
            )
        }))
    }

    /// Returns `None` as soon as a majority of the voters, this node included, gives the model `score`. Fails while
    /// the voters that do not answer could decide.
    async fn count_votes(&self, run: u64, model_hash: Hash, score: f64) -> Result<Option<ScoreDisagreement>> {
        let (voters, request) = (
            self.coordinator.consensus.get_status().get_voters(),
            HealthCheckRequest { task: self.coordinator.task, run, model_hash: Some(model_hash) },
        );
        let others = voters.iter().filter(|voter| voter.peer.name != self.coordinator.config.name);
        let mut replies: FuturesUnordered<_> = others
            .map(async |voter| (&voter.peer.name, retry_check(|| self.request_score(voter, &request)).await))
            .collect();
        let (mut scores, mut causes, mut unanswered_count) = (vec![score], Vec::new(), 0);
        let has_majority = |scores: &[f64], score, added_count: usize| {
            2 * (scores.iter().filter(|&&other| is_reproduced(score, other)).count() + added_count) > voters.len()
        };
        while !has_majority(&scores, score, 0) {
            match replies.next().await {
                Some((name, Ok(other))) => {
                    scores.push(other);
                    causes.push(format!("node {name}: {other}"));
                }
                Some((_, Err(error))) => {
                    unanswered_count += usize::from(error.get_code() != ErrorCode::InvalidRequest);
                    causes.push(error.to_string());
                }
                None => {
                    let cause =
                        format!("no majority of the replicas reproduces the score {score} ({})", causes.join("; "));
                    let find_majority =
                        |count| scores.iter().copied().find(|&other| has_majority(&scores, other, count));
                    let majority_score = find_majority(0);
                    if majority_score.is_none() && find_majority(unanswered_count).is_some() {
                        return Err(Error::new(ErrorCode::Unavailable, cause));
                    }
                    return Ok(Some(ScoreDisagreement { cause, majority_score }));
                }
            }
        }
        Ok(None)
    }

    /// Passes the leadership on if a majority agrees on another score.
    async fn yield_to_majority(
        &self,
        run: u64,
        model_hash: Hash,
        disagreement: Option<ScoreDisagreement>,
    ) -> Result<ScoreRefusal> {
        let Some(ScoreDisagreement { cause, majority_score }) = disagreement else { return Ok(None) };
        if majority_score.is_some() {
            let request = HealthCheckRequest { task: self.coordinator.task, run, model_hash: Some(model_hash) };
            self.try_leadership_transfer(request, majority_score, &cause).await?;
        }
        Ok(Some(cause))
    }
}

struct ScoreDisagreement {
    cause: String,
    majority_score: Option<f64>,
}
