//! The network of the shared policy file, where plants differ in size or sensors.
//!
//! A file that serves every plant cannot tell a large plant from a high load, nor which sensors a plant lacks. So it
//! imitates the policy without the size-dependent observations and the absence flags.

use pessimist_nn::Matrix;

use super::aggregation::AggregateEstimate;
use super::ensemble::{Ensemble, Member};
use crate::constants::*;
use crate::normalization::is_input_ignored;
use crate::random::Generator;
use crate::states::MAX_STATE;
use crate::statistics::compute_weighted_mean;
use crate::training::{clamp_columns, compute_actions, fit_policy_asymmetrically};
use crate::{Error, EvaluationStates, GlobalModel, MergeState};

/// Biases the imitation toward the side on which operators keep their margin.
///
/// Without a constant that describes its design, a plant is recognized by the sensors that follow its setpoints. A plant
/// that has drifted then resembles another design, so errors accumulate. Toward the margin that wastes a little, and
/// in the other direction it ends in a failure that no log shows.
pub struct SafetyBias {
    /// For each action, the sign of the margin's side, or 0.
    directions: Vec<f32>,
    /// The change toward that side that returns each action to the nearest plants' logs. It is row-major
    /// `[states, actions]`, at the parent's states and in its coordinates.
    offsets: Vec<f32>,
}

impl SafetyBias {
    /// Returns `None` if site constants describe the designs, or no action has a margin.
    pub fn new(ensemble: &Ensemble, estimates: &[AggregateEstimate]) -> Option<Self> {
        let action_count = ensemble.input.states.parent.count_actions();
        let directions: Vec<f32> =
            (0..action_count).map(|action| find_margin_direction(&ensemble.members, action)).collect();
        let offsets = (estimates.iter().zip(directions.iter().cycle()))
            .map(|(estimate, direction)| direction * (direction * estimate.support_offset).max(0.0))
            .collect();
        (!ensemble.has_design_constant && directions.iter().any(|&direction| direction != 0.0))
            .then_some(Self { directions, offsets })
    }
}

/// Operators forgo a gain to keep a margin, so its side is opposite to the gradient at most logged actions.
fn find_margin_direction(members: &[Member], action: usize) -> f32 {
    let mean_sign = compute_weighted_mean(members.iter().flat_map(|member| {
        let (scores, identifiabilities) = (member.contribution.scores, &member.identifiabilities);
        let estimates = scores.behavior_estimates.iterate_estimates().skip(action).step_by(identifiabilities.len());
        estimates.zip(&scores.diagnosis_distances).map(move |(estimate, distance)| {
            (estimate.gradient.signum(), identifiabilities[action] / (STATE_DISTANCE_OFFSET + distance))
        })
    }));
    if mean_sign.abs() > MIN_VOTE_MARGIN { -mean_sign.signum() } else { 0.0 }
}

/// Fits `model.size_independent_network`, or removes it if all plants have the same size and sensors.
pub fn fit_size_independent_policy(
    model: &mut GlobalModel,
    merge_state: &MergeState,
    parent_states: &EvaluationStates,
    bias: Option<SafetyBias>,
    generator: &mut Generator,
) -> Result<(), Error> {
    let previous_network = model.size_independent_network.take();
    let EvaluationStates { parent, settings, round, .. } = parent_states;
    let mut observations = EvaluationStates::new(model, merge_state, None, settings, *round)?.observations;
    let sizes = &model.header.size_scaling.observations;
    if sizes.is_empty() && !observations.as_slice().iter().any(|value| value.is_nan()) {
        return Ok(());
    }
    let (source, target) = (&parent.header.normalizations, &model.header.normalizations);
    if bias.is_some() {
        observations =
            source.observation.get_conversion(&target.observation).normalize_matrix(&parent_states.observations);
        clamp_columns(&mut observations, &vec![[-MAX_STATE, MAX_STATE]; model.count_observations()]);
    }
    let (mut inputs, action_ranges) = (model.encode_states(&observations), model.get_action_ranges());
    let mut actions = compute_actions(&model.network, &inputs, &action_ranges);
    let mut error_weights = vec![[1.0; 2]; action_ranges.len()];
    // Over many fits, the feedback of a network that is never reset departs from the policy's between the states.
    let previous_network = previous_network.filter(|_| parent.is_trained() && bias.is_none());
    let step_count = settings.policy_step_count * if bias.is_some() { BIASED_IMITATION_STEP_FACTOR } else { 1 };
    if let Some(SafetyBias { directions, offsets }) = bias {
        let scales = source.action.get_conversion(&target.action).scale;
        for ((action, offset), scale) in actions.as_mut_slice().iter_mut().zip(offsets).zip(scales.iter().cycle()) {
            *action += offset / scale;
        }
        clamp_columns(&mut actions, &action_ranges);
        let get_weight = |error_sign: f32| if error_sign > 0.0 { SAFE_ERROR_WEIGHT } else { 1.0 };
        error_weights = directions.iter().map(|&direction| [-direction, direction].map(get_weight)).collect();
    }
    hide_inputs(&mut inputs, model);
    let mut network = previous_network.unwrap_or_else(|| model.network.clone());
    let variations = model.header.action_variations.iter().flatten().zip(&target.action.scale);
    for (weights, (variation, scale)) in error_weights.iter_mut().zip(variations) {
        *weights = weights.map(|weight| weight * (variation / scale).max(MIN_ACTION_SCALE).powi(-2));
    }
    let budget = (step_count, 0.5);
    fit_policy_asymmetrically(&mut network, &inputs, &actions, &action_ranges, &error_weights, budget, generator);
    model.size_independent_network = Some(network);
    Ok(())
}

/// Sets the sizes, the absence flags and the inputs that the policy ignores to 0.
fn hide_inputs(inputs: &mut Matrix, model: &GlobalModel) {
    let (count, sizes) = (model.count_observations(), &model.header.size_scaling.observations);
    let is_hidden =
        |input: &usize| *input >= count || sizes.contains(input) || is_input_ignored(&model.network, *input);
    let hidden: Vec<usize> = (0..inputs.get_column_count()).filter(is_hidden).collect();
    inputs.iterate_rows_mut().for_each(|input| hidden.iter().for_each(|&index| input[index] = 0.0));
}
