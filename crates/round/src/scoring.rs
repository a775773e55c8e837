//! Reduces one upload to what the merge and the fleet check need.

use anyhow::Context;
use pessimist_learn::{CONTEXT_SAMPLE_SIZE, CriticEvaluation, Error, EvaluationStates, evaluate_upload};
use pessimist_ledger::Rejection;
use pessimist_nn::TensorMap;
use pessimist_site_policy::Evaluator;
use pessimist_task::Task;
use pessimist_types::{RejectionReason, SiteId};

use crate::{UploadFile, catch_panic};

const MEAN_EFFECTS_NAME: &str = "mean_effects";
const EFFECT_VOTES_NAME: &str = "effect_votes";

/// It is never stored, and travels only between nodes of one `ClusterVersion`.
pub struct ScoredUpload {
    pub(crate) evaluation: CriticEvaluation,
    /// `None` if the site is not in the fleet check's sample, or its evaluator is invalid.
    pub(crate) evaluator: Option<Evaluator>,
    /// [`Evaluator::list_mean_effects`], or zeros if the evaluator is invalid.
    pub(crate) mean_effects: Vec<f32>,
    /// The same for [`Evaluator::list_effect_votes`].
    pub(crate) effect_votes: Vec<f32>,
}

impl ScoredUpload {
    fn new(
        evaluation: CriticEvaluation,
        evaluator: Option<Evaluator>,
        [mean_effects, effect_votes]: [Vec<f32>; 2],
    ) -> Self {
        let evaluator = evaluator.map(|evaluator| evaluator.with_context(evaluation.get_context()));
        Self { evaluation, evaluator, mean_effects, effect_votes }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut tensors = TensorMap::default();
        self.evaluator.iter().for_each(|evaluator| evaluator.insert_tensors(&mut tensors));
        tensors.insert_vector(MEAN_EFFECTS_NAME, &self.mean_effects);
        tensors.insert_vector(EFFECT_VOTES_NAME, &self.effect_votes);
        let tensors = tensors.to_bytes();
        [&(tensors.len() as u64).to_le_bytes()[..], &tensors, &self.evaluation.to_bytes()].concat()
    }

    pub fn from_bytes(bytes: &[u8], task: &Task) -> anyhow::Result<Self> {
        let parts = bytes
            .split_first_chunk()
            .and_then(|(length, rest)| rest.split_at_checked(u64::from_le_bytes(*length) as usize));
        let (tensors, evaluation) = parts.context("the scores are truncated")?;
        let tensors = TensorMap::from_bytes(tensors)?;
        let read_vector = |name| tensors.get_values(name, &[task.actions.len()]).map(<[f32]>::to_vec);
        Ok(Self::new(
            CriticEvaluation::from_bytes(evaluation)?,
            Evaluator::from_tensors(&tensors, task).ok(),
            [read_vector(MEAN_EFFECTS_NAME)?, read_vector(EFFECT_VOTES_NAME)?],
        ))
    }
}

/// Converts the learner's verdict on an upload into the ledger's.
pub fn create_rejection(error: &Error) -> Rejection {
    let reason =
        if matches!(error, Error::NonFinite(_)) { RejectionReason::NonFinite } else { RejectionReason::Malformed };
    Rejection { reason, detail: Some(error.to_string()) }
}

/// Runs on the calling thread.
pub fn score_upload(
    bytes: &[u8],
    site: &SiteId,
    states: &EvaluationStates,
    task: &Task,
) -> Result<ScoredUpload, Rejection> {
    let result = catch_panic(|| {
        let upload = UploadFile::from_bytes(bytes)?;
        let evaluator = upload.decode_evaluator(task);
        let effects = [Evaluator::list_mean_effects, Evaluator::list_effect_votes]
            .map(|list_effects| evaluator.as_ref().map_or(vec![0.0; task.actions.len()], list_effects));
        let evaluator = evaluator.filter(|_| states.is_site_sampled(site.as_str(), CONTEXT_SAMPLE_SIZE));
        Ok(ScoredUpload::new(evaluate_upload(&upload.tensors, site.as_str(), states)?, evaluator, effects))
    });
    result
        .unwrap_or_else(|| Err(Error::Malformed("scoring the upload panicked".into())))
        .map_err(|error| create_rejection(&error))
}
