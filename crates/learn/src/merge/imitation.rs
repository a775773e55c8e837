//! The network of the policy file without a context.
//!
//! A file that serves every plant cannot tell a large plant from a high load, and knows neither a plant's limits nor
//! which sensors it lacks. So it imitates the sites' policies without the size-dependent observations and the absence flags.

use pessimist_nn::Matrix;
use rayon::prelude::*;

use super::MergeInput;
use super::update::MIN_ACTION_SCALE;
use crate::normalization::{MAX_INPUT, is_input_ignored};
use crate::random::{Generator, create_generator, sample_normal};
use crate::states::MAX_STATE;
use crate::training::{clamp_columns, compute_actions, create_network, fit_weighted_policy};
use crate::{Contribution, Error, EvaluationStates, GlobalModel, MergeState};

/// The most sites whose policies are imitated, which bounds the time of building them.
const MAX_SITE_COUNT: usize = 64;
/// The noise on the sensors, in the fleet's standard deviations. With exact sensors, the imitation of a relative
/// network would copy its last action from one.
const SENSOR_NOISE_SCALE: f32 = 0.35;
/// The noise on the site constants, in the fleet's standard deviations. Only they show where a plant's constraints
/// bind, so more noise would put the policy beyond its limits.
const CONSTANT_NOISE_SCALE: f32 = 0.03;
/// The weight of an error away from a limit. A relative policy runs at its limits, where an error to the other side violates one.
const SAFE_ERROR_WEIGHT: f32 = 0.03;

/// Returns whether `model` keeps its context-free network. A fit to fewer plants generalizes worse, and the fleet check
/// scores only the policies with a context. A large fleet fills the sample without its absent sites.
pub fn is_context_free_policy_kept(input: MergeInput, model: &GlobalModel, merge_state: &MergeState) -> bool {
    input.check.is_none()
        && input.contributions.len() < MAX_SITE_COUNT
        && merge_state.history.lacks_quarter_of_sites()
        && model.context_free_network.is_some()
        && model.header.size_scaling.observations == input.states.parent.header.size_scaling.observations
}

/// Fits `model.context_free_network`, or removes it if the policy needs no context. `sites` are the usable ones.
pub fn fit_context_free_policy(
    model: &mut GlobalModel,
    merge_state: &MergeState,
    parent_states: &EvaluationStates,
    sites: &[Contribution],
    generator: &mut Generator,
) -> Result<(), Error> {
    let previous_network = model.context_free_network.take().filter(|_| parent_states.parent.is_trained());
    let EvaluationStates { settings, round, .. } = parent_states;
    let action_ranges = model.get_absolute_action_ranges();
    let (mut inputs, actions, network) = if model.is_relative() {
        let (observations, actions) = sample_site_policies(model, sites, parent_states);
        (
            model.encode_states(&observations),
            actions,
            create_network(model.network.get_architecture().clone(), generator),
        )
    } else {
        let EvaluationStates { observations, inputs, actions, .. } =
            EvaluationStates::new(model, merge_state, None, settings, *round)?;
        if model.header.size_scaling.observations.is_empty()
            && !observations.as_slice().iter().any(|value| value.is_nan())
        {
            return Ok(());
        }
        (inputs, actions, model.network.clone())
    };
    hide_inputs(&mut inputs, model);
    let mut network = previous_network.unwrap_or(network);
    let variations = model.header.action_variations.iter().flatten().zip(&model.header.normalizations.action.scale);
    let scales: Vec<f32> = variations.map(|(variation, scale)| (variation / scale).max(MIN_ACTION_SCALE)).collect();
    if inputs.get_row_count() > 0 {
        let get_weight = |action: usize, error: f32| {
            let is_safe = model.is_relative() && model.header.constraints.get_limit_sign(action) * error > 0.0;
            scales[action].powi(-2) * if is_safe { SAFE_ERROR_WEIGHT } else { 1.0 }
        };
        fit_weighted_policy(
            &mut network,
            &inputs,
            &actions,
            &action_ranges,
            get_weight,
            (settings.policy_step_count, 0.5),
            generator,
        );
    }
    model.context_free_network = Some(network);
    Ok(())
}

/// Returns states that the policies of `sites` visit, and their actions there, in the fleet's absolute coordinates.
fn sample_site_policies(model: &GlobalModel, sites: &[Contribution], states: &EvaluationStates) -> (Matrix, Matrix) {
    let is_sampled = |site: &&Contribution| {
        site.scores.origin.is_some() && !site.scores.summary.visited_states.components.is_empty()
    };
    let sites: Vec<_> = sites.iter().filter(is_sampled).collect();
    let sites: Vec<_> = sites.iter().step_by(sites.len().div_ceil(MAX_SITE_COUNT).max(1)).collect();
    let sample_site = |Contribution { site, scores, .. }: &&&Contribution| {
        let generator = &mut create_generator(states.settings.seed, &format!("imitation/{site}"), states.round);
        let (statistics, context) = (&scores.summary.statistics, scores.get_context());
        let fleet = model.get_site_normalizations(&statistics.profile);
        let conversion = statistics.moments.observation.replace_zero_scales().get_conversion(&fleet.observation);
        let state_count = states.settings.probe_count.div_ceil(sites.len());
        let mut observations =
            conversion.normalize_matrix(&scores.summary.visited_states.sample_states(state_count, generator));
        clamp_columns(&mut observations, &vec![[-MAX_STATE, MAX_STATE]; model.count_observations()]);
        let network = model.get_site_network(&context, &fleet);
        let actions = compute_actions(&network, &observations, &model.get_absolute_action_ranges());
        let is_visible = |column| context.origin.as_ref().is_some_and(|origin| origin.is_visible(column));
        for state in observations.iterate_rows_mut() {
            for (column, value) in state.iter_mut().enumerate() {
                let scale = statistics.get_constant(column).map_or(SENSOR_NOISE_SCALE, |_| CONSTANT_NOISE_SCALE);
                let noise = if is_visible(column) { 0.0 } else { scale * sample_normal(generator) };
                *value = if statistics.profile.is_absent(column) {
                    f32::NAN
                } else {
                    (*value + noise).clamp(-MAX_INPUT, MAX_INPUT)
                };
            }
        }
        actions.as_slice().iter().all(|action| action.is_finite()).then_some((observations, actions))
    };
    let (observations, actions): (Vec<Matrix>, Vec<Matrix>) = sites.par_iter().filter_map(sample_site).unzip();
    let join_rows = |matrices: Vec<Matrix>, width: usize| {
        let values: Vec<f32> = matrices.iter().flat_map(Matrix::as_slice).copied().collect();
        Matrix::from_vec(values.len() / width, width, values)
    };
    (join_rows(observations, model.count_observations()), join_rows(actions, model.count_actions()))
}

/// Sets the sizes, the absence flags and the inputs that an absolute policy ignores to 0.
fn hide_inputs(inputs: &mut Matrix, model: &GlobalModel) {
    let (count, sizes) = (model.count_observations(), &model.header.size_scaling.observations);
    let is_ignored = |input| !model.is_relative() && is_input_ignored(&model.network, input);
    let is_hidden = |input: &usize| *input >= count || sizes.contains(input) || is_ignored(*input);
    let hidden: Vec<usize> = (0..inputs.get_column_count()).filter(is_hidden).collect();
    inputs.iterate_rows_mut().for_each(|input| hidden.iter().for_each(|&index| input[index] = 0.0));
}
