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

/// `result` is the present score of the version of `manifest`, or why it has none.
pub(super) fn describe_changed_score(manifest: &Manifest, result: Result<f64, &Error>) -> String {
    let Manifest { version, score: published_score, .. } = manifest;
    let change = match result {
        Ok(score) => format!("scores version {version} {score}"),
        Err(error) => format!("gives version {version} no score ({error})"),
    };
    format!(
        "the reference command {change}, but it was published with {published_score}; if its simulator was changed on \
         purpose, run `pessimist tasks activate`"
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
        let (noise, disagreement) = tokio::join!(
            self.detect_noise(check, model_hash, score),
            self.count_votes(run, model_hash, Some(score), score)
        );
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
        let (parent_score, disagreement) =
            tokio::join!(score_parent, self.count_votes(run, model_hash, Some(score), score));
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
                _ => describe_changed_score(parent, Ok(parent_score)),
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

    /// Returns the score that a majority gives a model which this node scores `own_score`, or `None` if there is none.
    pub(super) async fn find_majority_score(&self, run: u64, model_hash: Hash, own_score: f64) -> Result<Option<f64>> {
        let disagreement = self.count_votes(run, model_hash, Some(own_score), own_score).await?;
        Ok(disagreement.map_or(Some(own_score), |disagreement| disagreement.majority_score))
    }

    /// Returns whether a majority still gives a version the score that it was published with. `own_score` is `None` if
    /// this node gives it no score. The leadership then passes to a node of the majority, if that agrees on any score.
    pub(super) async fn is_published_score_reproduced(
        &self,
        run: u64,
        manifest: &Manifest,
        own_score: Option<f64>,
    ) -> Result<bool> {
        let disagreement = self.count_votes(run, manifest.model_hash, own_score, manifest.score).await?;
        let majority_score = disagreement.as_ref().map_or(Some(manifest.score), |votes| votes.majority_score);
        if own_score.is_none() && majority_score.is_some() {
            let request =
                HealthCheckRequest { task: self.coordinator.task, run, model_hash: Some(manifest.model_hash) };
            let cause = format!("cannot score version {}", manifest.version);
            self.try_leadership_transfer(request, majority_score, &cause).await?;
        }
        Ok(disagreement.is_none())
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

    /// Returns `None` as soon as a majority of the voters, this node included with `own_score`, gives the model
    /// `score`. Fails while the voters that do not answer could decide.
    async fn count_votes(
        &self,
        run: u64,
        model_hash: Hash,
        own_score: Option<f64>,
        score: f64,
    ) -> Result<Option<ScoreDisagreement>> {
        let (voters, request) = (
            self.coordinator.consensus.get_status().get_voters(),
            HealthCheckRequest { task: self.coordinator.task, run, model_hash: Some(model_hash) },
        );
        let others = voters.iter().filter(|voter| voter.peer.name != self.coordinator.config.name);
        let mut replies: FuturesUnordered<_> = others
            .map(async |voter| (&voter.peer.name, retry_check(|| self.request_score(voter, &request)).await))
            .collect();
        let (mut scores, mut causes, mut unanswered_count) = (Vec::from_iter(own_score), Vec::new(), 0);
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
                    let is_undecided =
                        find_majority(unanswered_count).is_some() || has_majority(&scores, score, unanswered_count);
                    if majority_score.is_none() && is_undecided {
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
