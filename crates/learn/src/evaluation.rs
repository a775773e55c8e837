//! Reduces an upload to what the merge needs, independently of the other uploads.

use half::bf16;
use pessimist_nn::{Matrix, Mlp, Precision, Tape, TensorMap, are_all_finite};
use serde::{Deserialize, Serialize};

use crate::constants::*;
use crate::encoding::CRITIC_EVALUATION;
use crate::upload::{Summary, Upload, read_standard_deviation};
use crate::{Error, EvaluationStates};

/// Bounds the size of the behavior estimates.
const MAX_DIAGNOSIS_STATE_COUNT: usize = 256;
/// Values stay far enough below `f32::MAX` for the merge to square and sum them.
const MAX_MAGNITUDE: f32 = 1e15;

/// One site's estimate for one action at one state, in the parent's coordinates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Estimate {
    /// The derivative of the return with respect to the action.
    pub gradient: f32,
    /// The negated second derivative.
    pub negated_hessian: f32,
    /// The mean absolute error of `gradient` on the site's rollouts.
    pub dispersion: f32,
    /// The mean logged action minus the policy's action.
    pub offset: f32,
    /// The standard deviation of the logged action.
    pub standard_deviation: f32,
}

impl Estimate {
    /// Returns the squared distance of the policy's action from the logged ones, in standard deviations.
    pub fn get_squared_distance(&self) -> f32 {
        (self.offset / self.standard_deviation).powi(2)
    }

    fn is_bounded(self) -> bool {
        let Self { gradient, negated_hessian, dispersion, offset, standard_deviation } = self;
        are_bounded(&[gradient, negated_hessian, dispersion, offset, standard_deviation, standard_deviation.recip()])
    }
}

/// Estimates in BF16, the precision that the critics run in, since the leader holds those of every site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Estimates(Vec<[[u8; 2]; 5]>);

impl Estimates {
    pub fn new(estimates: &[Estimate]) -> Self {
        let encode_estimate =
            |&Estimate { gradient, negated_hessian, dispersion, offset, standard_deviation }: &Estimate| {
                [gradient, negated_hessian, dispersion, offset, standard_deviation]
                    .map(|value| bf16::from_f32(value).to_le_bytes())
            };
        Self(estimates.iter().map(encode_estimate).collect())
    }

    #[inline]
    pub fn get_estimate(&self, index: usize) -> Estimate {
        let [gradient, negated_hessian, dispersion, offset, standard_deviation] =
            self.0[index].map(|bytes| bf16::from_le_bytes(bytes).to_f32());
        Estimate { gradient, negated_hessian, dispersion, offset, standard_deviation }
    }

    pub fn iterate_estimates(&self) -> impl ExactSizeIterator<Item = Estimate> {
        (0..self.0.len()).map(|index| self.get_estimate(index))
    }
}

fn are_bounded(values: &[f32]) -> bool {
    values.iter().all(|value| value.abs() < MAX_MAGNITUDE)
}

/// One upload's estimates at the evaluation states.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CriticEvaluation {
    /// Row-major, `[states, actions]`.
    pub(crate) estimates: Estimates,
    /// The same from the behavior critic, for the first states.
    pub(crate) behavior_estimates: Estimates,
    /// Each state's distance from the site's logged states.
    pub(crate) state_distances: Vec<f32>,
    pub(crate) summary: Summary,
    /// The upload's policy, with the inputs and outputs of the parent's network.
    pub(crate) policy: Option<Mlp>,
}

impl CriticEvaluation {
    /// Writes the format in which nodes of one learner version exchange evaluations.
    pub fn to_bytes(&self) -> Vec<u8> {
        CRITIC_EVALUATION.encode_value(self)
    }

    /// Reads [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Error> {
        CRITIC_EVALUATION.decode_value(bytes)
    }
}

/// Evaluates an upload's networks at `states`, on the calling thread. Values that overflow give [`Error::NonFinite`].
pub fn evaluate_upload(bytes: &[u8], states: &EvaluationStates) -> Result<CriticEvaluation, Error> {
    let EvaluationStates { parent, settings, .. } = states;
    let tensors = TensorMap::from_bytes(bytes)?;
    evaluate_networks(
        &Upload::from_tensors(&tensors, parent.count_observations(), parent.count_actions(), settings)?,
        states,
    )
}

pub(crate) fn evaluate_networks(upload: &Upload, states: &EvaluationStates) -> Result<CriticEvaluation, Error> {
    let statistics = &upload.summary.statistics;
    let action_count = states.parent.count_actions();
    let fleet = states.parent.get_site_normalizations(&statistics.profile);
    let site = statistics.moments.replace_zero_scales();
    let to_site = fleet.observation.get_conversion(&site.observation);
    let action_to_site = fleet.action.get_conversion(&site.action);

    // Where either the state or the site lacks an observation, it gets the site's mean.
    let observations = Matrix::from_fn(states.count_states(), to_site.mean.len(), |row, column| {
        let value = states.observations[(row, column)];
        if value.is_nan() || statistics.profile.is_absent(column) { to_site.mean[column] } else { value }
    });
    let logged_states =
        upload.summary.logged_states.clone().normalize_states(&site.observation.get_conversion(&fleet.observation));

    // The networks have learned nothing about an observation that is constant at the site.
    let get_input = |row, column| match statistics.moments.observation.scale[column] > 0.0 {
        true => to_site.normalize_value(column, observations[(row, column)]).clamp(-MAX_INPUT, MAX_INPUT),
        false => 0.0,
    };
    let compute_estimates = |critic: &Mlp, critic_scales: &[f32], state_count: usize| {
        let inputs = Matrix::from_fn(state_count, to_site.mean.len(), get_input);
        let mut tape = Tape::new(Precision::Bf16);
        let outputs = critic.predict_output(&inputs, &mut tape);
        let mut estimates = Vec::with_capacity(state_count * action_count);
        for (row, behavior) in upload.behavior.predict_rows(&inputs).iterate_rows().enumerate() {
            estimates.extend(action_to_site.scale.iter().enumerate().map(|(action, scale)| Estimate {
                gradient: outputs[(row, action)] * critic_scales[action] / scale,
                negated_hessian: outputs[(row, action_count + action)] * critic_scales[action]
                    / (scale * scale * read_standard_deviation(behavior, action)),
                dispersion: outputs[(row, 2 * action_count + action)].clamp(-6.0, 6.0).exp()
                    * critic_scales[action].abs()
                    / scale,
                offset: action_to_site.denormalize_value(action, behavior[action]) - states.actions[(row, action)],
                standard_deviation: read_standard_deviation(behavior, action) * scale,
            }));
        }
        Estimates::new(&estimates)
    };
    let mut state_distances = logged_states.measure_distances(&observations);
    for (distance, state) in state_distances.iter_mut().zip(states.observations.iterate_rows()) {
        let mismatches =
            state.iter().enumerate().filter(|(column, value)| value.is_nan() != statistics.profile.is_absent(*column));
        *distance += ABSENCE_DISTANCE * mismatches.count() as f32;
    }
    let (scales, behavior_scales) = upload.critic_scales.split_at(action_count);
    let evaluation = CriticEvaluation {
        estimates: compute_estimates(&upload.critic, scales, states.count_states()),
        behavior_estimates: compute_estimates(
            &upload.behavior_critic,
            behavior_scales,
            states.count_states().min(MAX_DIAGNOSIS_STATE_COUNT),
        ),
        state_distances,
        summary: upload.summary.clone(),
        policy: upload
            .policy
            .as_ref()
            .map(|policy| states.parent.convert_site_network(policy, &statistics.profile, &site)),
    };
    if !evaluation
        .estimates
        .iterate_estimates()
        .chain(evaluation.behavior_estimates.iterate_estimates())
        .all(Estimate::is_bounded)
    {
        return Err(Error::NonFinite("the output of the upload's networks".into()));
    }
    if ![&site.observation, &site.action]
        .iter()
        .all(|moments| are_bounded(&moments.mean) && are_bounded(&moments.scale))
    {
        return Err(Error::NonFinite("the square of the upload's moments".into()));
    }
    if evaluation.policy.as_ref().is_some_and(|policy| !are_all_finite(policy.get_parameters())) {
        return Err(Error::NonFinite("the upload's policy in the fleet's units".into()));
    }
    Ok(evaluation)
}
