//! Scoring: reduces an upload to what the merge needs, independently of the other uploads.

use pessimist_nn::{Mlp, TensorMap, are_all_finite};
use serde::{Deserialize, Serialize};

use crate::encoding::CRITIC_EVALUATION;
use crate::estimate::{Estimate, MAX_INPUT, SiteNetworks};
use crate::upload::{Summary, Upload};
use crate::{Error, EvaluationStates, Method};

/// Larger local policies are not ranked as starting points, since the leader holds the scores of every site.
const MAX_CANDIDATE_PARAMETER_COUNT: usize = 100_000;
/// Estimates stay far enough below `f32::MAX` for the merge to square and sum them.
const MAX_ESTIMATE: f32 = 1e15;

/// One upload's estimates at the probes, in the parent's coordinates.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CriticEvaluation {
    /// Row-major, `[probes, actions]`.
    pub(crate) estimates: Vec<Estimate>,
    /// Each probe's distance from the site's logged states.
    pub(crate) state_distances: Vec<f32>,
    pub(crate) summary: Summary,
    /// The local policy, if this round's merge can use it.
    pub(crate) policy: Option<Mlp>,
}

impl CriticEvaluation {
    pub fn to_bytes(&self) -> Vec<u8> {
        CRITIC_EVALUATION.encode_value(self)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Error> {
        CRITIC_EVALUATION.decode_value(bytes)
    }
}

/// Evaluates an upload's networks at `probes`, on the calling thread. Networks that overflow give
/// [`Error::NonFinite`].
pub fn evaluate_upload(bytes: &[u8], probes: &EvaluationStates) -> Result<CriticEvaluation, Error> {
    let (parent, settings) = (&probes.parent, &probes.settings);
    let tensors = TensorMap::from_bytes(bytes)?;
    let upload = Upload::from_tensors(&tensors, parent, settings)?;
    let (fleet, site) = (&parent.header.coordinates, &upload.summary.coordinates);

    let mut observations = fleet.observation.get_conversion(&site.observation).normalize_matrix(&probes.observations);
    observations.as_mut_slice().iter_mut().for_each(|value| *value = value.clamp(-MAX_INPUT, MAX_INPUT));
    let networks =
        SiteNetworks { critics: &upload.critics, behavior: &upload.behavior, critic_scale: upload.critic_scale };
    let estimates =
        networks.compute_estimates(&observations, &probes.actions, &fleet.action.get_conversion(&site.action));
    let is_usable = |&Estimate { slopes, curvature, offset, deviation }: &Estimate| {
        [slopes[0], slopes[1], curvature, offset, deviation, deviation.recip()].iter().all(|x| x.abs() < MAX_ESTIMATE)
    };
    if !estimates.iter().all(is_usable) {
        return Err(Error::NonFinite("the output of the upload's networks".into()));
    }

    let needs_policy = match settings.method {
        Method::Fedavg | Method::Fedora | Method::SingleSite => true,
        _ => probes.state.is_starting() && upload.policy.get_parameters().len() <= MAX_CANDIDATE_PARAMETER_COUNT,
    };
    let policy = needs_policy.then(|| upload.convert_policy(parent)).transpose()?;
    if policy.as_ref().is_some_and(|policy| !are_all_finite(policy.get_parameters())) {
        return Err(Error::NonFinite("the upload's policy in the fleet's units".into()));
    }
    let logged_states = upload.summary.logged_states.clone();
    let logged_states = logged_states.normalize_states(&site.observation.get_conversion(&fleet.observation));
    let state_distances = logged_states.measure_distances(&probes.observations);
    Ok(CriticEvaluation { estimates, state_distances, summary: upload.summary, policy })
}
