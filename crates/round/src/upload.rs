//! Reduces one upload to what the merge and the fleet check need.

use std::panic::{AssertUnwindSafe, catch_unwind};

use pessimist_learn::{CriticEvaluation, Error, EvaluationStates, evaluate_upload};
use pessimist_ledger::{Rejection, RejectionReason};
use pessimist_task::Task;
use serde::{Deserialize, Serialize};

/// It is never stored, and travels only between nodes of one `ClusterVersion`.
#[derive(Serialize, Deserialize)]
pub struct ScoredUpload {
    pub(crate) evaluation: CriticEvaluation,
}

impl ScoredUpload {
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("plain data serializes")
    }

    pub fn from_bytes(bytes: &[u8]) -> anyhow::Result<Self> {
        Ok(postcard::from_bytes(bytes)?)
    }
}

/// Converts the learner's verdict on an upload into the ledger's.
pub fn create_rejection(error: &Error) -> Rejection {
    let reason =
        if matches!(error, Error::NonFinite(_)) { RejectionReason::NonFinite } else { RejectionReason::Malformed };
    Rejection { reason, detail: Some(error.to_string()) }
}

/// Runs on the calling thread. An upload that causes a panic would do so on every node, so it is rejected.
pub fn score_upload(bytes: &[u8], states: &EvaluationStates, _task: &Task) -> Result<ScoredUpload, Rejection> {
    let result = catch_unwind(AssertUnwindSafe(|| Ok(ScoredUpload { evaluation: evaluate_upload(bytes, states)? })));
    result
        .unwrap_or_else(|_| Err(Error::Malformed("scoring the upload panicked".into())))
        .map_err(|error| create_rejection(&error))
}
