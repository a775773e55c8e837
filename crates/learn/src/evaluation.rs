//! Reduces an upload to what the merge needs, independently of the other uploads.

use half::bf16;
use pessimist_nn::{Matrix, Mlp, TensorMap, are_all_finite};
use serde::{Deserialize, Serialize};

use crate::behavior_summary::BehaviorSummary;
use crate::context::Origin;
use crate::encoding::CRITIC_EVALUATION;
use crate::normalization::{Normalization, replace_inputs};
use crate::placement::Placement;
use crate::pruning::predict_with_pruning;
use crate::random::create_generator;
use crate::statistics::are_bounded;
use crate::training::clamp_columns;
use crate::upload::{Architectures, Summary, Upload, read_standard_deviation};
use crate::{Error, EvaluationStates, SiteContext};

/// The approximate size of the random sample of sites that keep their whole context and score the candidate, in a
/// larger fleet. See `journal/decisions/learner/sampled-merge.md`.
pub const CONTEXT_SAMPLE_SIZE: usize = 500;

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
    /// Reads one row of a critic's and of a behavior model's outputs. The result is in the site's coordinates, for a
    /// policy whose action is 0.
    pub fn from_outputs(critic: &[f32], critic_scales: &[f32], behavior: &[f32], action: usize) -> Self {
        let (action_count, scale) = (critic_scales.len(), critic_scales[action]);
        let standard_deviation = read_standard_deviation(behavior, action);
        Self {
            gradient: critic[action] * scale,
            negated_hessian: critic[action_count + action] * scale / standard_deviation,
            dispersion: critic[2 * action_count + action].clamp(-6.0, 6.0).exp() * scale.abs(),
            offset: behavior[action],
            standard_deviation,
        }
    }

    /// Returns the squared distance of the policy's action from the logged ones, in standard deviations.
    pub fn get_squared_distance(&self) -> f32 {
        (self.offset / self.standard_deviation).powi(2)
    }

    fn is_bounded(self) -> bool {
        let Self { gradient, negated_hessian, dispersion, offset, standard_deviation } = self;
        are_bounded(&[gradient, negated_hessian, dispersion, offset, standard_deviation, standard_deviation.recip()])
    }
}

/// Estimates in BF16, since the leader holds those of every site.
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

/// One upload's estimates at its part of the evaluation states.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CriticEvaluation {
    /// The evaluation state of each row, in ascending order.
    pub(crate) state_indices: Vec<usize>,
    /// Row-major, `[rows, actions]`.
    pub(crate) estimates: Estimates,
    /// Each row's distance from the site's logged states.
    pub(crate) state_distances: Vec<f32>,
    /// The behavior critic's estimates at the first states, on which all sites are diagnosed.
    pub(crate) behavior_estimates: Estimates,
    /// The distance of each state of `behavior_estimates` from the site's logged states.
    pub(crate) diagnosis_distances: Vec<f32>,
    pub(crate) behavior_summary: BehaviorSummary,
    /// The upload's summary. In a large fleet, its mixtures are samples of the uploaded ones.
    pub(crate) summary: Summary,
    /// Whether the uploaded distribution of the logged states agrees with the uploaded moments.
    pub(crate) has_standardized_states: bool,
    /// The actions of the upload's policy, row-major `[rows, actions]`, while the parent is untrained.
    pub(crate) cloned_actions: Option<Vec<f32>>,
    /// The upload's policy, with the inputs and outputs of the parent's network. In a large fleet, only a sample of the
    /// sites keeps a behavior cloning policy.
    pub(crate) policy: Option<Mlp>,
    /// The site's origin. In a large fleet, only the sample of [`CONTEXT_SAMPLE_SIZE`] sites keeps it.
    pub(crate) origin: Option<Origin>,
    /// Maps the site's states to a relative network's inputs, with a scale of 0 for a hidden observation.
    pub(crate) relative_inputs: Option<Normalization>,
}

impl CriticEvaluation {
    /// Returns the site's context. Its origin needs [`EvaluationStates::is_site_sampled`] for [`CONTEXT_SAMPLE_SIZE`].
    pub fn get_context(&self) -> SiteContext {
        let effects = self.summary.constraints.as_ref().map(|site| site.effects.clone()).unwrap_or_default();
        SiteContext { profile: self.summary.statistics.profile.clone(), origin: self.origin.clone(), effects }
    }

    /// Returns the index of each estimate in the row-major `[states, actions]`.
    pub(crate) fn iterate_indices(&self, action_count: usize) -> impl Iterator<Item = usize> + Clone {
        self.state_indices.iter().flat_map(move |state| state * action_count..(state + 1) * action_count)
    }

    /// Writes the format in which nodes of one learner version exchange evaluations.
    pub fn to_bytes(&self) -> Vec<u8> {
        CRITIC_EVALUATION.encode_value(self)
    }

    /// Reads [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Error> {
        CRITIC_EVALUATION.decode_value(bytes)
    }
}

/// Evaluates the networks in the upload of `site` at `states`, on the calling thread. Values that overflow give
/// [`Error::NonFinite`].
pub fn evaluate_upload(tensors: &TensorMap, site: &str, states: &EvaluationStates) -> Result<CriticEvaluation, Error> {
    let EvaluationStates { parent, settings, .. } = states;
    let (observation_count, action_count) = (parent.count_observations(), parent.count_actions());
    let upload = Upload::from_tensors(tensors, observation_count, action_count, settings)?;
    let architecture = Architectures::new(observation_count, action_count, settings).critic;
    let predict_critic = |inputs: &Matrix| {
        let generator = &mut create_generator(settings.seed, &format!("pruning/{site}"), states.round);
        predict_with_pruning(&architecture, upload.critic, inputs, settings.calibration_count, generator)
    };
    evaluate_networks(&upload, &predict_critic, site, states)
}

/// `predict_critic` evaluates `upload.critic`.
pub(crate) fn evaluate_networks<Critic>(
    upload: &Upload<Critic>,
    predict_critic: &dyn Fn(&Matrix) -> Matrix,
    site_id: &str,
    states: &EvaluationStates,
) -> Result<CriticEvaluation, Error> {
    let Summary { statistics, logged_states, visited_states, .. } = &upload.summary;
    // The seed does not depend on the upload, so a site cannot choose its sample.
    let generator = &mut create_generator(states.settings.seed, &format!("evaluation/{site_id}"), states.round);
    let state_indices = states.select_states(generator);
    let action_count = states.parent.count_actions();
    let site = statistics.moments.replace_zero_scales();
    if ![&statistics.moments.observation, &statistics.moments.action]
        .iter()
        .all(|moments| are_bounded(&moments.mean) && are_bounded(&moments.scale))
    {
        return Err(Error::NonFinite("the square of the upload's moments".into()));
    }
    if !are_bounded(&statistics.coverage.to_values()) {
        return Err(Error::NonFinite("the square of the upload's coverage".into()));
    }
    let compute_estimates =
        |predict_critic: &dyn Fn(&Matrix) -> Matrix, critic_scales: &[f32], placement: &Placement| {
            let Placement { inputs, actions, action_scales, .. } = placement;
            let outputs = predict_critic(inputs);
            let mut estimates = Vec::with_capacity(actions.as_slice().len());
            for (row, behavior) in upload.behavior.predict_rows(inputs).iterate_rows().enumerate() {
                estimates.extend(action_scales.iter().enumerate().map(|(action, scale)| {
                    let estimate = Estimate::from_outputs(outputs.get_row(row), critic_scales, behavior, action);
                    Estimate {
                        gradient: estimate.gradient / scale,
                        negated_hessian: estimate.negated_hessian / (scale * scale),
                        dispersion: estimate.dispersion / scale,
                        offset: (estimate.offset - actions[(row, action)]) * scale,
                        standard_deviation: estimate.standard_deviation * scale,
                    }
                }));
            }
            Estimates::new(&estimates)
        };
    let [diagnosis_placement, placement] = Placement::create_pair(upload, states, &state_indices)?;

    let policy = upload.policy.as_ref().filter(|_| !states.parent.is_relative()).map(|policy| {
        // The site has trained with 0 for an absent observation, which can be far from the fleet's mean.
        let get_constant = |column| statistics.profile.is_absent(column).then_some(0.0);
        let policy = replace_inputs(policy, states.parent.count_observations(), get_constant);
        states.parent.convert_site_network(&policy, &statistics.profile, &site)
    });
    if policy.as_ref().is_some_and(|policy| !are_all_finite(policy.get_parameters())) {
        return Err(Error::NonFinite("the upload's policy in the fleet's units".into()));
    }
    let mut cloned_actions = policy.as_ref().filter(|_| !states.parent.is_trained()).map(|policy| {
        let get_input = |row: usize, column| states.inputs[(state_indices[row], column)];
        let inputs = Matrix::from_fn(state_indices.len(), states.inputs.get_column_count(), get_input);
        policy.predict_rows(&inputs)
    });
    if cloned_actions.as_ref().is_some_and(|actions| !are_bounded(actions.as_slice())) {
        return Err(Error::NonFinite("the output of the upload's policy".into()));
    }
    cloned_actions.iter_mut().for_each(|actions| clamp_columns(actions, &states.parent.get_action_ranges()));
    let (scales, behavior_scales) = upload.critic_scales.split_at(action_count);
    let sampling_rate = states.get_sampling_rate();
    let behavior_estimates =
        compute_estimates(&|inputs| upload.behavior_critic.predict_rows(inputs), behavior_scales, &diagnosis_placement);
    let evaluation = CriticEvaluation {
        estimates: compute_estimates(predict_critic, scales, &placement),
        state_distances: placement.distances,
        state_indices,
        behavior_summary: BehaviorSummary::new(&behavior_estimates, &diagnosis_placement.distances, action_count),
        behavior_estimates,
        diagnosis_distances: diagnosis_placement.distances,
        // Each sample follows the weights with which `pool_distributions` draws from that mixture.
        summary: Summary {
            statistics: statistics.clone(),
            logged_states: logged_states.resample_components(sampling_rate, |weight| weight, generator),
            visited_states: visited_states.resample_components(sampling_rate, f32::sqrt, generator),
            constraints: upload.summary.constraints.clone(),
            ..upload.summary
        },
        has_standardized_states: logged_states.is_standardized(),
        cloned_actions: cloned_actions.map(|actions| actions.as_slice().to_vec()),
        origin: upload.origin.clone().filter(|_| states.is_site_sampled(site_id, CONTEXT_SAMPLE_SIZE)),
        relative_inputs: upload.origin.as_ref().map(|origin| origin.inputs.clone()),
        policy: policy.filter(|_| {
            states.settings.method.has_local_policies()
                || states.is_site_sampled(site_id, states.settings.critics_per_state)
        }),
    };
    if !evaluation
        .estimates
        .iterate_estimates()
        .chain(evaluation.behavior_estimates.iterate_estimates())
        .all(Estimate::is_bounded)
    {
        return Err(Error::NonFinite("the output of the upload's networks".into()));
    }
    Ok(evaluation)
}
