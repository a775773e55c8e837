//! Pools the sites' summaries of their states into the distribution of the next evaluation states.

use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rayon::prelude::*;

use super::MergeInput;
use super::ensemble::Participation;
use crate::mixture::{Component, Mixture};
use crate::normalization::{MAX_INPUT, Normalization};
use crate::random::Generator;
use crate::states::count_diagnosis_rows;
use crate::upload::LogStatistics;
use crate::{Contribution, Diagnosis, EvaluationStates, GlobalModel};

/// The fraction of evaluation states that come from the logs instead of the rollouts.
const LOGGED_STATE_FRACTION: f32 = 0.1;
/// The most values in the pooled state distribution, which bounds the size of the merge state.
const MAX_POOL_VALUE_COUNT: usize = 60_000;

/// The first components are logged states, at which the sites are compared. Most others are states that the policy
/// visits at the trusted sites. Every site supplies equally many, so none can move the states at which it is diagnosed.
/// Earlier components represent the sites that are absent from this round.
pub fn pool_distributions(
    input: MergeInput,
    diagnoses: &[Option<Diagnosis>],
    participations: &[Participation],
    participation_rate: f32,
    model: &GlobalModel,
    generator: &mut Generator,
) -> Mixture {
    let convert_mixtures = |Contribution { scores, .. }: &Contribution| {
        [&scores.summary.logged_states, &scores.summary.visited_states].map(|mixture| {
            match scores.relative_inputs.as_ref().filter(|_| model.is_relative()) {
                Some(inputs) => convert_to_relative_components(mixture, inputs),
                None => convert_components(mixture, &scores.summary.statistics, model),
            }
        })
    };
    let mixtures: Vec<_> = input.contributions.par_iter().map(convert_mixtures).collect();
    let (mut diagnosis_pool, mut training_pool) = (Vec::new(), Vec::new());
    for (([logged, visited], diagnosis), participation) in mixtures.iter().zip(diagnoses).zip(participations) {
        if !matches!(diagnosis, Some(Diagnosis::WrongUnit | Diagnosis::InconsistentUpload)) {
            diagnosis_pool.extend(logged.iter().map(|component| (component, component.weight)));
        }
        if participation.weight > 0.0 {
            for (components, fraction) in [(logged, LOGGED_STATE_FRACTION), (visited, 1.0 - LOGGED_STATE_FRACTION)] {
                // The square root favors rare states, where a policy can lose the most.
                let total: f32 = components.iter().map(|component| component.weight.sqrt()).sum();
                for component in components {
                    let weight = fraction * component.weight.sqrt() / total;
                    training_pool.push((component, weight));
                }
            }
        }
    }
    let previous = convert_previous_distribution(input.states, model);
    let count = (MAX_POOL_VALUE_COUNT / Mixture::get_shape(model.count_observations())[1]).clamp(8, 512);
    let training_count = count - count_diagnosis_rows(count);
    let kept = previous.components.iter().skip(count_diagnosis_rows(count));
    let kept = kept.take(((1.0 - participation_rate) * training_count as f32) as usize);
    let mut draw_components = |pool: &[(&Component, f32)], count: usize| -> Option<Vec<Component>> {
        let distribution = WeightedIndex::new(pool.iter().map(|(_, weight)| weight)).ok()?;
        Some((0..count).map(|_| pool[generator.sample(&distribution)].0.clone()).collect())
    };
    let logged = draw_components(&diagnosis_pool, count - training_count);
    match logged.zip(draw_components(&training_pool, training_count - kept.len())) {
        Some((logged, drawn)) => Mixture { components: logged.into_iter().chain(drawn).chain(kept.cloned()).collect() },
        None => previous,
    }
}

/// Returns the parent's distribution in the coordinates of `model`.
fn convert_previous_distribution(states: &EvaluationStates, model: &GlobalModel) -> Mixture {
    let distribution = states.merge_state.distribution.clone();
    let [source, target] = [&states.parent, model].map(|model| &model.header.normalizations.observation);
    match (states.parent.is_relative(), model.is_relative()) {
        (false, false) => distribution.normalize_states(&source.get_conversion(target)),
        (true, true) => distribution,
        _ => Mixture::default(),
    }
}

/// Returns the components of a site's `mixture` as inputs of a relative network.
fn convert_to_relative_components(mixture: &Mixture, inputs: &Normalization) -> Vec<Component> {
    let mut components = mixture.clone().normalize_states(&inputs.replace_zero_scales()).components;
    let hidden_columns = (0..inputs.scale.len()).filter(|&column| inputs.scale[column] < f32::MIN_POSITIVE);
    components.retain_mut(|component| {
        hidden_columns.clone().for_each(|column| component.set_constant(column, 0.0));
        component.is_within(3.0 * MAX_INPUT)
    });
    components
}

/// Returns the components of a site's `mixture` in the coordinates of `model`.
fn convert_components(mixture: &Mixture, site: &LogStatistics, model: &GlobalModel) -> Vec<Component> {
    let fleet = model.get_site_normalizations(&site.profile).observation;
    let conversion = site.moments.observation.replace_zero_scales().get_conversion(&fleet);
    let mut components = mixture.clone().normalize_states(&conversion).components;
    // A site's scale of a constant or absent column is arbitrary, so its converted spread must not drop a component.
    let absent_columns = (0..model.count_observations()).filter(|&column| site.profile.is_absent(column));
    let constants = (0..model.count_observations())
        .filter_map(|column| Some((column, fleet.normalize_value(column, site.get_constant(column)?))));
    components.retain_mut(|component| {
        constants.clone().for_each(|(column, value)| component.set_constant(column, value));
        absent_columns.clone().for_each(|column| component.set_constant(column, 0.0));
        let is_bounded = component.is_within(3.0 * MAX_INPUT);
        absent_columns.clone().for_each(|column| component.set_constant(column, f32::NAN));
        is_bounded
    });
    components
}
