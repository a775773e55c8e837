//! Reduces one upload to what the merge and the fleet check need.

use anyhow::Context;
use pessimist_learn::{CONTEXT_SAMPLE_SIZE, CriticEvaluation, Error, EvaluationStates, evaluate_upload};
use pessimist_ledger::Rejection;
use pessimist_nn::TensorMap;
use pessimist_site_policy::GainModel;
use pessimist_task::Task;
use pessimist_types::{RejectionReason, SiteId};

use crate::{UploadFile, catch_panic};

const MEAN_EFFECTS_NAME: &str = "mean_effects";
const EFFECT_VOTES_NAME: &str = "effect_votes";

/// An upload's estimates at one round's evaluation states. It is never stored, and travels only between nodes of one
/// `ClusterVersion`.
pub struct ScoredUpload {
    pub(crate) evaluation: CriticEvaluation,
    /// `None` if the site is not in the fleet check's sample, or its gain model is invalid.
    pub(crate) gain_model: Option<GainModel>,
    /// [`GainModel::list_mean_effects`], or zeros if the gain model is invalid.
    pub(crate) mean_effects: Vec<f32>,
    /// [`GainModel::list_effect_votes`], or zeros if the gain model is invalid.
    pub(crate) effect_votes: Vec<f32>,
}

impl ScoredUpload {
    fn new(
        evaluation: CriticEvaluation,
        gain_model: Option<GainModel>,
        [mean_effects, effect_votes]: [Vec<f32>; 2],
    ) -> Self {
        let gain_model = gain_model.map(|gain_model| gain_model.with_context(evaluation.get_context()));
        Self { evaluation, gain_model, mean_effects, effect_votes }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut tensors = TensorMap::default();
        self.gain_model.iter().for_each(|gain_model| gain_model.insert_tensors(&mut tensors));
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
            GainModel::from_tensors(&tensors, task).ok(),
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

/// Evaluates the upload of `site` at `states`, on the calling thread.
pub fn score_upload(
    bytes: &[u8],
    site: &SiteId,
    states: &EvaluationStates,
    task: &Task,
) -> Result<ScoredUpload, Rejection> {
    let result = catch_panic(|| {
        let upload = UploadFile::from_bytes(bytes)?;
        let gain_model = upload.decode_gain_model(task);
        let effects = [GainModel::list_mean_effects, GainModel::list_effect_votes]
            .map(|list_effects| gain_model.as_ref().map_or(vec![0.0; task.actions.len()], list_effects));
        let gain_model = gain_model.filter(|_| states.is_site_sampled(site.as_str(), CONTEXT_SAMPLE_SIZE));
        Ok(ScoredUpload::new(evaluate_upload(&upload.tensors, site.as_str(), states)?, gain_model, effects))
    });
    result
        .unwrap_or_else(|| Err(Error::Malformed("scoring the upload panicked".into())))
        .map_err(|error| create_rejection(&error))
}
