//! The methods that the default one is compared with. They share its site learner and its first policy.

use pessimist_nn::{Mlp, Policy, TensorMap, blend_parameters};

use super::initialization::RANKED_POLICY_COUNT;
use crate::evaluation::evaluate_networks;
use crate::merge::aggregation::AggregateEstimate;
use crate::merge::distribution::pool_distributions;
use crate::merge::ensemble::{Ensemble, Participation};
use crate::merge::fleet;
use crate::merge::initialization::find_best_policy;
use crate::merge::update::{compute_step_size, improve_policy};
use crate::merge::widths::convert_policy_widths;
use crate::model::Phase;
use crate::random::Generator;
use crate::statistics::{compute_mean, compute_root_mean_square};
use crate::upload::{LogStatistics, Upload};
use crate::{
    Contribution, Error, EvaluationStates, GlobalModel, MergeInput, MergeState, Method, RoundPosition, Settings,
    SiteContext,
};

impl Method {
    /// Returns whether sites improve and upload policies of their own.
    pub(crate) fn has_local_policies(self) -> bool {
        matches!(self, Self::Fedavg | Self::Fedora | Self::SingleSite)
    }
}

/// Returns the local policy of an upload for `model`, in the site's raw units. `settings.method` must be `fedavg`,
/// `fedora` or `single-site`.
pub fn read_local_policy(tensors: &TensorMap, model: &GlobalModel, settings: &Settings) -> Result<Policy, Error> {
    let upload = Upload::from_tensors(tensors, model.count_observations(), model.count_actions(), settings)?;
    let policy = upload.policy.ok_or_else(|| Error::Malformed("tensor \"policy\" is missing".into()))?;
    model.create_policy(policy, &upload.summary.statistics.moments.replace_zero_scales())
}

/// Returns the model of a fleet that consists of one site, with `policy` in that site's coordinates.
pub fn create_single_site_model(model: &GlobalModel, statistics: &LogStatistics, policy: &Mlp) -> GlobalModel {
    let mut model = model.clone();
    fleet::update_statistics(&mut model, &[statistics], Default::default(), |_, _| false);
    model.network = model.convert_site_network(policy, &statistics.profile, &statistics.moments.replace_zero_scales());
    model.header.phase = Phase::Improvement;
    model
}

/// Takes the coordinator's step from `model` with the critic of `upload` alone. The result is in the site's coordinates.
pub fn improve_local_policy(
    model: &GlobalModel,
    upload: &Upload,
    settings: &Settings,
    position: RoundPosition,
    generator: &mut Generator,
) -> Result<Mlp, Error> {
    let settings = &Settings { policy_step_count: settings.policy_step_count.div_ceil(4), ..settings.clone() };
    let create_states = |state| EvaluationStates::new(model, &state, None, settings, position.index_in_run as u64);
    let evaluate_critic =
        |states: &EvaluationStates| evaluate_networks(upload, &|inputs| upload.critic.predict_rows(inputs), "", states);
    let states = create_states(MergeState::default())?;
    let contributions = [Contribution { site: "", staleness: 0, scores: &evaluate_critic(&states)? }];
    let participations = [Participation { weight: 1.0, disagreement: 0.0 }];
    let distribution = pool_distributions(
        MergeInput::new(&states, &contributions, position),
        &[None],
        &participations,
        1.0,
        model,
        generator,
    );

    let states = create_states(MergeState::from_distribution(distribution))?;
    let contributions = [Contribution { site: "", staleness: 0, scores: &evaluate_critic(&states)? }];
    let input = MergeInput::new(&states, &contributions, position);
    let ensemble = Ensemble::new(input, &[1.0]);
    let estimates = ensemble.aggregate_estimates(1.0);
    let mut model = convert_policy_widths(&states).unwrap_or_else(|| model.clone());
    improve_policy(&mut model.network, &ensemble, &estimates, &[], compute_step_size(&ensemble, 1.0), generator);
    let LogStatistics { profile, moments, .. } = &upload.summary.statistics;
    Ok(model.get_site_network(&SiteContext::from_profile(profile.clone()), &moments.replace_zero_scales()))
}

/// Returns the next policy under any method but [`Method::Ensemble`].
pub fn merge_policies(input: MergeInput, ensemble: &Ensemble, generator: &mut Generator) -> Mlp {
    match input.states.settings.method {
        Method::Fedavg => average_policies(input, 0.0),
        Method::Fedora => average_policies(input, input.states.settings.value_temperature),
        Method::SingleSite => select_local_policy(input),
        // The least advantage of a step up comes from the least gradient, and of a step down from the greatest.
        Method::EnsembleMin => follow_gradients(input, ensemble, generator, |gradients| {
            gradients.iter().copied().fold(f32::MAX, f32::min).max(0.0)
                + gradients.into_iter().fold(f32::MIN, f32::max).min(0.0)
        }),
        Method::EnsembleMean => follow_gradients(input, ensemble, generator, compute_mean),
        Method::Ensemble => unreachable!("the default method is not a baseline"),
    }
}

/// Takes the default method's step along `combine_gradients` of all contributions.
fn follow_gradients(
    input: MergeInput,
    ensemble: &Ensemble,
    generator: &mut Generator,
    combine_gradients: fn(Vec<f32>) -> f32,
) -> Mlp {
    let action_count = input.states.parent.count_actions();
    let mut gradients = vec![Vec::new(); input.states.count_states() * action_count];
    for Contribution { scores, .. } in input.contributions {
        for (index, estimate) in scores.iterate_indices(action_count).zip(scores.estimates.iterate_estimates()) {
            gradients[index].push(estimate.gradient);
        }
    }
    let replace_gradient = |(estimate, gradients): (AggregateEstimate, Vec<f32>)| AggregateEstimate {
        gradient: if gradients.is_empty() { 0.0 } else { combine_gradients(gradients) },
        standard_error: 0.0,
        ..estimate
    };
    let estimates: Vec<_> =
        ensemble.aggregate_estimates(1.0).into_iter().zip(gradients).map(replace_gradient).collect();
    let mut policy = input.states.parent.network.clone();
    improve_policy(&mut policy, ensemble, &estimates, &[], compute_step_size(ensemble, 1.0), generator);
    policy
}

/// Averages the local policies' parameters: equally for FedAvg (McMahan et al., 2017), and by the value that each site
/// reports for FEDORA (Rengarajan et al., 2024). Values are standardized, so `temperature` suits any reward scale.
fn average_policies(input: MergeInput, temperature: f32) -> Mlp {
    let iterate_values = || input.contributions.iter().map(|contribution| contribution.scores.summary.policy_value);
    let (mean, max) = (compute_mean(iterate_values()), iterate_values().fold(f32::MIN, f32::max));
    let scale = compute_root_mean_square(iterate_values().map(|value| value - mean)).max(f32::MIN_POSITIVE);
    let mut result = input.states.parent.network.clone();
    let (mut average, mut total_weight) = (result.clone(), 0.0);
    for (contribution, value) in input.contributions.iter().zip(iterate_values()) {
        if let Some(policy) = &contribution.scores.policy
            && policy.get_architecture() == average.get_architecture()
        {
            let weight = (temperature * (value - max) / scale).max(-30.0).exp();
            total_weight += weight;
            blend_parameters(average.get_parameters_mut(), policy.get_parameters(), weight / total_weight);
        }
    }
    blend_parameters(result.get_parameters_mut(), average.get_parameters(), input.step_scale);
    result
}

/// Keeps the best of the parent's policy and a few local ones. The sites take turns, since a check can be slow.
fn select_local_policy(input: MergeInput) -> Mlp {
    let parent = &input.states.parent;
    let site_count = input.contributions.len();
    let count = RANKED_POLICY_COUNT.max(site_count.div_ceil(10)).min(site_count);
    let sites = (0..count).map(|index| (input.position.index_in_run * count + index) % site_count);
    let policies = sites.filter_map(|site| input.contributions[site].scores.policy.as_ref());
    let candidates: Vec<&Mlp> = policies.chain([&parent.network]).collect();
    candidates[input.check.and_then(|check| find_best_policy(&candidates, input, check)).unwrap_or(0)].clone()
}
