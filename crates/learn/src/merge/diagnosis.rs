//! Finds faulty sites. Each site has one vote, and no test uses the merge's weights or an earlier round, so a minority
//! cannot win by being the best supported, and a corrected log is trusted at once.

use pessimist_task::Role;
use rayon::prelude::*;

use super::MergeInput;
use super::fleet::{pool_moments, pool_partial_r_squared, scale_moments};
use crate::constants::*;
use crate::evaluation::Estimate;
use crate::normalization::Normalizations;
use crate::profile::SizeScaling;
use crate::roles::complete_roles;
use crate::statistics::{compute_mean, compute_median, compute_quantile};
use crate::upload::LogStatistics;
use crate::{Contribution, Diagnosis};

/// Bounds the time of the comparisons in a large fleet.
const MAX_PEER_COUNT: usize = 64;

/// Returns, for each contribution and action, how well the logged variation identifies the action's effect, from 0 to 1.
pub fn measure_identifiabilities(input: MergeInput) -> Vec<Vec<f32>> {
    let sites = list_statistics(input);
    let compute_threshold = |action: usize| {
        let variation = compute_quantile(sites.iter().map(|site| site.action_variations[action]), TYPICAL_QUANTILE);
        let scale = compute_quantile(sites.iter().map(|site| site.moments.action.scale[action]), TYPICAL_QUANTILE);
        (MIN_RELATIVE_VARIATION * variation).max(MIN_ABSOLUTE_VARIATION * scale).max(f32::MIN_POSITIVE)
    };
    let thresholds: Vec<f32> = (0..input.states.parent.count_actions()).map(compute_threshold).collect();
    let compute_identifiability =
        |(variation, threshold): (&f32, &f32)| (1.0 + (threshold / variation).powi(4)).recip().max(1e-3);
    sites
        .iter()
        .map(|site| site.action_variations.iter().zip(&thresholds).map(compute_identifiability).collect())
        .collect()
}

fn list_statistics(input: MergeInput<'_>) -> Vec<&LogStatistics> {
    input.contributions.iter().map(|contribution| &contribution.scores.summary.statistics).collect()
}

/// Returns the most serious finding for each contribution.
pub fn diagnose_sites(input: MergeInput, size_scaling: &SizeScaling) -> Vec<Option<Diagnosis>> {
    let statistics = list_statistics(input);
    let identifiabilities = measure_identifiabilities(input);
    let list_voters =
        |action: usize| (0..statistics.len()).filter(|&site| identifiabilities[site][action] > 0.5).collect();
    let voters: Vec<Vec<usize>> = (0..input.states.parent.count_actions()).map(list_voters).collect();
    let roles = complete_roles(&input.states.parent.header.observations, &pool_partial_r_squared(&statistics));
    let findings = [
        diagnose_units(&statistics, &roles, size_scaling),
        diagnose_uploads(input.contributions, &voters),
        diagnose_effects(input.contributions, &voters),
        diagnose_reward_changes(&statistics),
        identifiabilities
            .iter()
            .map(|site| site.iter().all(|&value| value <= 0.5).then_some(Diagnosis::LowVariation))
            .collect(),
    ];
    (0..statistics.len()).map(|site| findings.iter().filter_map(|findings| findings[site]).min()).collect()
}

/// Compares the mean and the standard deviation of each site's columns with the fleet's.
fn diagnose_units(sites: &[&LogStatistics], roles: &[Role], size_scaling: &SizeScaling) -> Vec<Option<Diagnosis>> {
    let moments: Vec<Normalizations> = sites.iter().map(|site| scale_moments(site, size_scaling)).collect();
    let join_columns = |Normalizations { observation, action }: &Normalizations| -> Vec<(f32, f32)> {
        [observation, action]
            .iter()
            .flat_map(|part| part.mean.iter().copied().zip(part.scale.iter().copied()))
            .collect()
    };
    let fleet = join_columns(&pool_moments(&moments));
    let columns: Vec<Vec<(f32, f32)>> = moments.iter().map(join_columns).collect();
    // A constant describes a plant, and may have any value.
    let is_comparable = |column: usize| {
        columns.iter().filter(|site| site[column].1 > 0.0).count() >= MIN_VOTER_COUNT.max(sites.len() / 2)
    };
    let comparable: Vec<usize> = (0..fleet.len()).filter(|&column| is_comparable(column)).collect();
    let is_disturbance = |column: usize| roles.get(column) == Some(&Role::Disturbance);
    let diagnose_site = |site: &Vec<(f32, f32)>| {
        let is_outlying =
            |&column: &usize| site[column].1 > 0.0 && is_outlier(site[column], fleet[column], is_disturbance(column));
        let outliers: Vec<usize> = comparable.iter().copied().filter(is_outlying).collect();
        let size = outliers.first().map(|&column| site[column].0 / fleet[column].0)?;
        // A plant of another size has several columns with one factor, among them a disturbance such as its load.
        let mut factors =
            outliers.iter().flat_map(|&column| [site[column].0 / fleet[column].0, site[column].1 / fleet[column].1]);
        let is_size = outliers.len() > 1
            && size.max(size.recip()) > MIN_SIZE_FACTOR
            && outliers.iter().any(|&column| is_disturbance(column))
            && factors.all(|factor| (0.5..2.0).contains(&(factor / size)));
        Some(if is_size { Diagnosis::UnusualPlant } else { Diagnosis::WrongUnit })
    };
    columns.iter().map(diagnose_site).collect()
}

/// Takes the mean and the standard deviation of one column at a site and in the fleet.
fn is_outlier((mean, scale): (f32, f32), (fleet_mean, fleet_scale): (f32, f32), is_disturbance: bool) -> bool {
    // Operators move the other columns, so those differ more between sites.
    let max_distance = if is_disturbance { MAX_UNIT_DISTANCE } else { 2.0 * MAX_UNIT_DISTANCE };
    let is_far = (mean - fleet_mean).hypot(scale) > max_distance * fleet_scale;
    // Another unit also changes the standard deviation, or as kelvins do, multiplies the mean.
    let is_larger = scale > MIN_UNIT_SCALE_RATIO * fleet_scale || mean.abs() > MIN_UNIT_FACTOR * fleet_mean.abs();
    let is_smaller = fleet_mean.abs() > 2.0 * fleet_scale
        && mean.abs() > scale
        && MIN_UNIT_FACTOR * mean.abs() < fleet_mean.abs()
        && MIN_UNIT_FACTOR * scale < fleet_scale;
    // A site that alone varies its actions, as in a trial, widens a column around the same mean.
    let is_shifted =
        is_disturbance || (mean - fleet_mean).abs() > scale.max((MIN_UNIT_SCALE_RATIO - 1.0) * fleet_mean.abs());
    is_far && is_larger && is_shifted || is_smaller
}

/// Finds uploads whose state distribution contradicts their own moments, or whose gradients dwarf the other sites'.
fn diagnose_uploads(sites: &[Contribution], voters: &[Vec<usize>]) -> Vec<Option<Diagnosis>> {
    let measure_magnitude = |site: &Contribution| {
        compute_median(
            site.scores
                .behavior_estimates
                .iterate_estimates()
                .map(|estimate| (estimate.gradient * estimate.standard_deviation).abs()),
        )
    };
    let magnitudes: Vec<f32> = sites.iter().map(measure_magnitude).collect();
    let typical_magnitude = compute_median(voters.iter().flatten().map(|&site| magnitudes[site]));
    let diagnose_site = |(site, &magnitude): (&Contribution, &f32)| {
        let is_inflated = sites.len() >= MIN_VOTER_COUNT
            && typical_magnitude > 0.0
            && magnitude > MAX_GRADIENT_RATIO * typical_magnitude;
        (is_inflated || !site.scores.summary.logged_states.is_standardized()).then_some(Diagnosis::InconsistentUpload)
    };
    sites.iter().zip(&magnitudes).map(diagnose_site).collect()
}

/// Compares the signs of the behavior critics' gradients. `voters` holds the sites that vary each action.
fn diagnose_effects(sites: &[Contribution], voters: &[Vec<usize>]) -> Vec<Option<Diagnosis>> {
    let measure_rate = |site: usize, action: usize| {
        let iterate_peers = || {
            voters[action].iter().step_by(voters[action].len().div_ceil(MAX_PEER_COUNT)).filter(|&&peer| peer != site)
        };
        let estimates =
            sites[site].scores.behavior_estimates.iterate_estimates().enumerate().skip(action).step_by(voters.len());
        compute_mean(estimates.map(|(index, estimate)| {
            let peers: Vec<Estimate> =
                iterate_peers().map(|&peer| sites[peer].scores.behavior_estimates.get_estimate(index)).collect();
            f32::from(is_contradicted(&estimate, &peers))
        }))
    };
    let measure_max_rate = |site: usize| {
        let actions = (0..voters.len())
            .filter(|&action| voters[action].len() >= MIN_VOTER_COUNT && voters[action].contains(&site));
        actions.map(|action| measure_rate(site, action)).reduce(f32::max)
    };
    let rates: Vec<Option<f32>> = (0..sites.len()).into_par_iter().map(measure_max_rate).collect();
    // Where models are inaccurate or operators differ widely, honest sites contradict each other too.
    let typical_rate = compute_median(rates.iter().flatten().copied());
    let threshold = (MIN_CONTRADICTION_RATE + 2.0 * typical_rate).min(MAX_CONTRADICTION_RATE);
    let diagnose_rate = |rate: f32| match (rate - typical_rate) / (threshold - typical_rate).max(f32::EPSILON) {
        1.0.. => Some(Diagnosis::ReversedEffect),
        0.5.. => Some(Diagnosis::UnusualPlant),
        _ => None,
    };
    rates.iter().map(|rate| rate.and_then(diagnose_rate)).collect()
}

/// Returns whether the gradient of `own` has one sign throughout its logged actions, and most `peers` find the opposite
/// sign, at least one of them at actions that it shares with `own`.
fn is_contradicted(own: &Estimate, peers: &[Estimate]) -> bool {
    let sign = own.gradient.signum();
    let get_gradient = |site: &Estimate, offset: f32| {
        let radius = SHARED_ACTION_RADIUS * site.standard_deviation;
        sign * (site.gradient - site.negated_hessian.max(0.0) * (offset - site.offset).clamp(-radius, radius))
    };
    let edge = own.offset + sign * own.standard_deviation;
    // A peer whose actions all lie beyond the edge may have passed the maximum, which is no contradiction.
    let is_comparable = |peer: &&Estimate| {
        sign * (peer.offset - own.offset) < SHARED_ACTION_RADIUS * (own.standard_deviation + peer.standard_deviation)
    };
    let vote: f32 = peers.iter().map(|peer| get_gradient(peer, peer.offset).signum()).sum();
    let contradiction_count = peers.iter().filter(is_comparable).filter(|peer| get_gradient(peer, edge) < 0.0).count();
    get_gradient(own, edge) > 0.0 && vote < 0.0 && contradiction_count > 0
}

/// A change that many sites share is one of prices, and no fault.
fn diagnose_reward_changes(sites: &[&LogStatistics]) -> Vec<Option<Diagnosis>> {
    let get_size = |site: &&LogStatistics| site.reward_change.get_size();
    let threshold = MIN_REWARD_CHANGE + 2.0 * compute_median(sites.iter().map(get_size));
    let get_kind =
        |site: &LogStatistics| if site.reward_change.step == 0.0 { Diagnosis::Drift } else { Diagnosis::StepChange };
    sites.iter().map(|site| (get_size(site) > threshold).then(|| get_kind(site))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_unit_is_an_outlier_and_a_trial_is_not() {
        let sites = [(113.0, 0.18), (318.0, 0.1), (4.5, 0.01), (44.0, 2.0)];
        assert_eq!(sites.map(|site| is_outlier(site, (45.0, 0.1), false)), [true, true, true, false]);
    }

    #[test]
    fn only_a_peer_with_shared_actions_can_contradict_a_site() {
        let create_estimate =
            |gradient, offset| Estimate { gradient, offset, standard_deviation: 1.0, ..Estimate::default() };
        let results =
            [1.0, 5.0].map(|offset| is_contradicted(&create_estimate(1.0, 0.0), &[create_estimate(-1.0, offset); 3]));
        assert_eq!(results, [true, false]);
    }
}
