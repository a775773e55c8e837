//! Reduces one upload to what the merge and the fleet check need.

use anyhow::Context;
use pessimist_learn::{CriticEvaluation, Error, EvaluationStates, Settings, UploadLayout, evaluate_upload};
use pessimist_ledger::{Rejection, RejectionReason};
use pessimist_nn::TensorMap;
use pessimist_safety::Evaluator;
use pessimist_task::Task;

use crate::catch_panic;

/// It is never stored, and travels only between nodes of one `ClusterVersion`.
pub struct ScoredUpload {
    pub(crate) evaluation: CriticEvaluation,
    /// A site whose evaluator is invalid abstains from the fleet check.
    pub(crate) evaluator: Option<Evaluator>,
}

impl ScoredUpload {
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut tensors = TensorMap::default();
        self.evaluator.iter().for_each(|evaluator| evaluator.insert_tensor(&mut tensors));
        let tensors = tensors.to_bytes();
        [&(tensors.len() as u64).to_le_bytes()[..], &tensors, &self.evaluation.to_bytes()].concat()
    }

    pub fn from_bytes(bytes: &[u8], task: &Task) -> anyhow::Result<Self> {
        let parts = bytes
            .split_first_chunk()
            .and_then(|(length, rest)| rest.split_at_checked(u64::from_le_bytes(*length) as usize));
        let (tensors, evaluation) = parts.context("the scores are truncated")?;
        Ok(Self {
            evaluation: CriticEvaluation::from_bytes(evaluation)?,
            evaluator: Evaluator::from_tensors(&TensorMap::from_bytes(tensors)?, task).ok(),
        })
    }
}

/// Returns the learner's tensors and the evaluator.
pub fn get_upload_layout(task: &Task, settings: &Settings) -> UploadLayout {
    let mut layout = pessimist_learn::get_upload_layout(task, settings);
    layout.shapes.insert(Evaluator::TENSOR_NAME.into(), vec![Evaluator::count_values(task)]);
    layout
}

/// Converts the learner's verdict on an upload into the ledger's.
pub fn create_rejection(error: &Error) -> Rejection {
    let reason =
        if matches!(error, Error::NonFinite(_)) { RejectionReason::NonFinite } else { RejectionReason::Malformed };
    Rejection { reason, detail: Some(error.to_string()) }
}

/// Runs on the calling thread.
pub fn score_upload(bytes: &[u8], states: &EvaluationStates, task: &Task) -> Result<ScoredUpload, Rejection> {
    let result = catch_panic(|| {
        let evaluator = Evaluator::from_tensors(&TensorMap::from_bytes(bytes)?, task).ok();
        Ok(ScoredUpload { evaluation: evaluate_upload(bytes, states)?, evaluator })
    });
    result
        .unwrap_or_else(|| Err(Error::Malformed("scoring the upload panicked".into())))
        .map_err(|error| create_rejection(&error))
}
