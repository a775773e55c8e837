//! The baselines that merge policies instead of critics.

use pessimist_nn::{Mlp, blend_parameters};

use super::start::{CANDIDATE_COUNT, find_best_policy};
use super::{MergeInput, SiteDiagnostics};
use crate::statistics::{compute_mean, compute_root_mean_square};
use crate::{GlobalModel, Method};

/// Averages the local policies' parameters: equally for FedAvg (McMahan et al., 2017), and by the value that each site
/// reports for FEDORA (Rengarajan et al., 2024). Values are standardized, so the temperature suits any reward scale.
pub fn average_policies(input: MergeInput, model: &mut GlobalModel, evidence: &mut [SiteDiagnostics]) {
    let settings = &input.probes.settings;
    let temperature = if settings.method == Method::Fedora { settings.value_temperature } else { 0.0 };
    let iterate_values = || input.contributions.iter().map(|contribution| contribution.scores.summary.policy_value);
    let (mean, max) = (compute_mean(iterate_values()), iterate_values().fold(f32::MIN, f32::max));
    let deviation = compute_root_mean_square(iterate_values().map(|value| value - mean)).max(f32::MIN_POSITIVE);
    let (mut average, mut total_weight) = (model.network.clone(), 0.0);
    for ((contribution, value), evidence) in input.contributions.iter().zip(iterate_values()).zip(evidence.iter_mut()) {
        evidence.weight = 0.0;
        if let Some(policy) = &contribution.scores.policy
            && policy.get_architecture() == average.get_architecture()
        {
            evidence.weight = (temperature * (value - max) / deviation).max(-30.0).exp();
            total_weight += evidence.weight;
            blend_parameters(average.get_parameters_mut(), policy.get_parameters(), evidence.weight / total_weight);
        }
    }
    evidence.iter_mut().for_each(|evidence| evidence.weight /= total_weight.max(f32::MIN_POSITIVE));
    blend_parameters(model.network.get_parameters_mut(), average.get_parameters(), input.step_scale);
}

/// Keeps the best of the parent's policy and a few local ones. The sites take turns, since a check can be slow.
pub fn select_local_policy(input: MergeInput, model: &mut GlobalModel, evidence: &mut [SiteDiagnostics]) {
    let site_count = input.contributions.len();
    let count = CANDIDATE_COUNT.max(site_count.div_ceil(10)).min(site_count);
    let sites = (0..count).map(|index| (input.position.index_in_run * count + index) % site_count);
    let (sites, mut candidates): (Vec<usize>, Vec<&Mlp>) =
        sites.filter_map(|site| Some((site, input.contributions[site].scores.policy.as_ref()?))).unzip();
    candidates.push(&model.network);
    let best = input.check.map_or(0, |check| find_best_policy(&candidates, model, check));
    if let Some(&best_site) = sites.get(best) {
        evidence.iter_mut().enumerate().for_each(|(site, evidence)| evidence.weight = f32::from(site == best_site));
    }
    (model.network, model.header.is_started) = (candidates[best].clone(), true);
}
