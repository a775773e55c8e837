//! Finds faulty sites. Each site has one vote, and no test uses the merge's weights, so a minority cannot win by being the
//! best supported. Only a round with too few voters uses the run's earlier rounds, so a corrected log is trusted at once.

use pessimist_task::Role;
use rayon::prelude::*;

use super::MergeInput;
use super::aggregation::MIN_VOTER_COUNT;
use super::fleet::{pool_moments, pool_partial_r_squared, scale_moments};
use super::identifiability::measure_identifiabilities;
use super::trust::measure_trusts;
use crate::normalization::Normalizations;
use crate::profile::SizeScaling;
use crate::reward_history::RewardHistory;
use crate::roles::{complete_roles, list_causes};
use crate::statistics::compute_median;
use crate::upload::{LogStatistics, MIN_REWARD_CHANGE};
use crate::{Contribution, Diagnosis};

/// The distance from the fleet's mean, in the fleet's standard deviations, beyond which a site's disturbance is an
/// outlier.
const MAX_UNIT_DISTANCE: f32 = 4.0;
/// The least factor by which a wrong unit raises a column's standard deviation. Fahrenheit gives 1.8.
const MIN_UNIT_SCALE_RATIO: f32 = 1.2;
/// The least factor by which a wrong unit changes a column's mean, if [`MIN_UNIT_SCALE_RATIO`] does not detect it.
const MIN_UNIT_FACTOR: f32 = 4.0;
/// The least decrease of an action's mean, in its standard deviations, that can explain a raised observation.
const MIN_ACTION_SHIFT: f32 = 0.5;
/// The least factor that several columns must share to indicate a plant of another size instead of a wrong unit.
const MIN_SIZE_FACTOR: f32 = 2.8;
/// The largest factor by which other conditions, such as another season, widen a disturbance.
const MAX_SEASONAL_FACTOR: f32 = 30.0;
/// The root mean square distance from the fleet's mean, in the fleet's standard deviations, from which a site's
/// disturbance shows that its log has other conditions.
const MIN_SEASONAL_DISTANCE: f32 = 1.3;
/// The gradient magnitude above which an upload is inconsistent, as a multiple of the typical site's.
const MAX_GRADIENT_RATIO: f32 = 30.0;
/// The floor of the typical site's gradient magnitude, in reward scales, so that a site that alone dithers is not
/// inconsistent.
const MIN_TYPICAL_GRADIENT: f32 = 0.1;
/// The most sites that a change of the reward is compared with by its age, which bounds the time in a large fleet.
const MAX_DATED_PEER_COUNT: usize = 256;

/// Returns each contribution's trust, which is 0 for a flagged site, and its most serious finding.
pub fn assess_sites(input: MergeInput, size_scaling: &SizeScaling) -> (Vec<f32>, Vec<Option<Diagnosis>>) {
    let mut statistics: Vec<_> = input.contributions.iter().map(|site| &site.scores.summary.statistics).collect();
    let run_sites = input.states.merge_state.list_run_sites(input.states.round, input.position.index_in_run);
    if statistics.len() < MIN_VOTER_COUNT {
        let is_absent = |name: &str| input.contributions.iter().all(|contribution| contribution.site != name);
        statistics.extend(run_sites.iter().filter(|(name, ..)| is_absent(name)).map(|&(_, statistics, _)| statistics));
    }
    let measure_votes = || {
        let evaluations: Vec<_> = input.contributions.iter().map(|site| site.scores).collect();
        let identifiabilities = measure_identifiabilities(&evaluations, input.get_active_site_count());
        let list_voters =
            |action: usize| (0..evaluations.len()).filter(|&site| identifiabilities[site][action] > 0.5).collect();
        let voters: Vec<Vec<usize>> = (0..input.states.parent.count_actions()).map(list_voters).collect();
        (measure_trusts(input.contributions, &voters), voters, identifiabilities)
    };
    let compare_units = || {
        let partial_r_squared = pool_partial_r_squared(&statistics);
        let roles = complete_roles(&input.states.parent.header.observations, &partial_r_squared);
        diagnose_units(&statistics, &roles, &partial_r_squared, size_scaling)
    };
    let ((trusts, voters, identifiabilities), unit_findings) = rayon::join(measure_votes, compare_units);
    // The absent sites' gradients are not recorded, so their earlier verdict stands.
    let find_earlier_reversal = |site: usize| {
        let voter_count = voters.iter().filter(|voters| voters.contains(&site)).map(Vec::len).max()?;
        let is_excluded =
            |&(name, _, is_excluded): &(&str, _, bool)| is_excluded && name == input.contributions[site].site;
        (voter_count < MIN_VOTER_COUNT && run_sites.iter().any(is_excluded)).then_some(Diagnosis::ReversedEffect)
    };
    let findings = [
        unit_findings,
        diagnose_uploads(input.contributions, &voters),
        trusts.iter().map(|&trust| explain_trust(trust).filter(|_| input.states.settings.diagnose_effects)).collect(),
        diagnose_reward_changes(&statistics, input.contributions),
        identifiabilities
            .iter()
            .map(|site| site.iter().all(|&value| value <= 0.5).then_some(Diagnosis::LowVariation))
            .collect(),
    ];
    let assess_site = |(site, trust): (usize, f32)| {
        let diagnosis = findings.iter().filter_map(|findings| findings[site]).min();
        let diagnosis =
            diagnosis.filter(|found| found.is_fault()).or_else(|| find_earlier_reversal(site)).or(diagnosis);
        (if diagnosis.is_some_and(Diagnosis::is_fault) { 0.0 } else { trust }, diagnosis)
    };
    trusts.into_par_iter().enumerate().map(assess_site).unzip()
}

fn explain_trust(trust: f32) -> Option<Diagnosis> {
    match trust {
        0.0 => Some(Diagnosis::ReversedEffect),
        ..0.5 => Some(Diagnosis::UnusualPlant),
        _ => None,
    }
}

/// Compares the mean and the standard deviation of each site's columns with the fleet's.
fn diagnose_units(
    sites: &[&LogStatistics],
    roles: &[Role],
    partial_r_squared: &[f32],
    size_scaling: &SizeScaling,
) -> Vec<Option<Diagnosis>> {
    let moments: Vec<Normalizations> = sites.par_iter().map(|site| scale_moments(site, size_scaling)).collect();
    let join_columns = |Normalizations { observation, action }: &Normalizations| -> Vec<(f32, f32)> {
        [observation, action]
            .iter()
            .flat_map(|part| part.mean.iter().copied().zip(part.scale.iter().copied()))
            .collect()
    };
    let fleet = join_columns(&pool_moments(&moments));
    let columns: Vec<Vec<(f32, f32)>> = moments.par_iter().map(join_columns).collect();
    // A constant describes a plant, and may have any value.
    let is_comparable = |column: usize| {
        columns.iter().filter(|site| site[column].1 > 0.0).count() >= MIN_VOTER_COUNT.max(sites.len() / 2)
    };
    let comparable: Vec<usize> = (0..fleet.len()).into_par_iter().filter(|&column| is_comparable(column)).collect();
    let typical_scales: Vec<f32> = (0..fleet.len())
        .into_par_iter()
        .map(|column| compute_median(columns.iter().map(|site| site[column].1).filter(|&scale| scale > 0.0)))
        .collect();
    let is_disturbance = |column: usize| roles.get(column) == Some(&Role::Disturbance);
    let diagnose_site = |site: &Vec<(f32, f32)>| {
        let is_outlying = |&column: &usize| {
            site[column].1 > 0.0
                && is_outlier(site[column], fleet[column], typical_scales[column], is_disturbance(column))
        };
        let (mut outliers, others): (Vec<usize>, Vec<usize>) = comparable.iter().copied().partition(is_outlying);
        let has_other_conditions = others.iter().any(|&column| {
            let ((mean, scale), (fleet_mean, fleet_scale)) = (site[column], fleet[column]);
            is_disturbance(column)
                && scale > 0.0
                && (mean - fleet_mean).hypot(scale) > MIN_SEASONAL_DISTANCE * fleet_scale
        });
        outliers.retain(|&column| {
            !is_disturbance(column) || !is_explained_by_conditions(site[column], fleet[column], has_other_conditions)
        });
        let size = outliers.first().map(|&column| site[column].0 / fleet[column].0)?;
        // A plant of another size has several columns with one factor, among them a disturbance such as its load.
        let mut factors =
            outliers.iter().flat_map(|&column| [site[column].0 / fleet[column].0, site[column].1 / fleet[column].1]);
        let is_size = outliers.len() > 1
            && size.max(size.recip()) > MIN_SIZE_FACTOR
            && outliers.iter().any(|&column| is_disturbance(column))
            && factors.all(|factor| (0.5..2.0).contains(&(factor / size)));
        // Far lower actions, as in a successful trial, can raise a controlled observation as a larger unit would.
        let is_low = |action: usize| {
            let ((mean, scale), (fleet_mean, fleet_scale)) = (site[roles.len() + action], fleet[roles.len() + action]);
            fleet_mean.abs() - mean.abs() > MIN_ACTION_SHIFT * scale
                && (mean - fleet_mean).hypot(scale) > MAX_UNIT_DISTANCE * fleet_scale
        };
        let is_raised = |&column: &usize| {
            roles.get(column) == Some(&Role::Controlled)
                && (1.0..MIN_UNIT_FACTOR).contains(&(site[column].0 / fleet[column].0))
                && list_causes(partial_r_squared, roles.len(), column).any(is_low)
        };
        let diagnosis = if is_size { Diagnosis::UnusualPlant } else { Diagnosis::WrongUnit };
        (!outliers.iter().all(is_raised)).then_some(diagnosis)
    };
    columns.par_iter().map(diagnose_site).collect()
}

/// Takes the mean and the standard deviation of one column at a site and in the fleet, and the median site's
/// standard deviation.
fn is_outlier(
    (mean, scale): (f32, f32),
    (fleet_mean, fleet_scale): (f32, f32),
    typical_scale: f32,
    is_disturbance: bool,
) -> bool {
    // Operators move the other columns, so those differ more between sites.
    let max_distance = if is_disturbance { MAX_UNIT_DISTANCE } else { 2.0 * MAX_UNIT_DISTANCE };
    let is_far = (mean - fleet_mean).hypot(scale) > max_distance * fleet_scale;
    // Another unit also changes the standard deviation, or as kelvins do, multiplies the mean.
    let is_larger = scale > MIN_UNIT_SCALE_RATIO * fleet_scale || mean.abs() > MIN_UNIT_FACTOR * fleet_mean.abs();
    // A smaller unit divides both by one factor, whereas an operator with a small margin reduces only the mean.
    let is_smaller = fleet_mean.abs() > 2.0 * fleet_scale
        && mean.abs() > scale
        && MIN_UNIT_FACTOR * mean.abs() < fleet_mean.abs()
        && MIN_UNIT_FACTOR * scale < typical_scale;
    // A site that alone varies its actions, as in a trial, widens a column around the same mean.
    let is_shifted =
        is_disturbance || (mean - fleet_mean).abs() > scale.max((MIN_UNIT_SCALE_RATIO - 1.0) * fleet_mean.abs());
    is_far && is_larger && is_shifted || is_smaller
}

/// Returns whether a site's conditions explain an outlying disturbance better than a unit does. The pairs are as in
/// [`is_outlier`]. `has_other_conditions` tells whether another of the site's disturbances differs from the fleet's.
fn is_explained_by_conditions(
    (mean, scale): (f32, f32),
    (fleet_mean, fleet_scale): (f32, f32),
    has_other_conditions: bool,
) -> bool {
    let (distance, factor) = ((mean - fleet_mean).abs(), scale / fleet_scale);
    // A unit also multiplies a mean that is clearly not 0, whereas an hourly price varies around the level of a tariff.
    let is_only_wider = fleet_mean.abs() > 2.0 * fleet_scale
        && distance < 2.0 * scale
        && (0.5..2.0).contains(&(mean / fleet_mean))
        && factor > 2.0 * mean / fleet_mean;
    // The log of more seasons includes the fleet's values.
    let is_superset = distance < scale && factor < MAX_SEASONAL_FACTOR;
    // Another season shifts a column far less than kelvins do.
    let is_only_shifted = (MIN_UNIT_FACTOR.recip()..MIN_UNIT_SCALE_RATIO).contains(&factor)
        && distance < 2.0 * MAX_UNIT_DISTANCE * fleet_scale;
    is_only_wider || is_only_shifted || has_other_conditions && is_superset
}

/// Finds uploads whose state distribution contradicts their own moments, or whose gradients far exceed the other
/// sites'.
fn diagnose_uploads(sites: &[Contribution], voters: &[Vec<usize>]) -> Vec<Option<Diagnosis>> {
    let magnitudes: Vec<f32> = sites.iter().map(|site| site.scores.behavior_summary.gradient_magnitude).collect();
    let typical_magnitude = compute_median(voters.iter().flatten().map(|&site| magnitudes[site]));
    let diagnose_site = |(site, &magnitude): (&Contribution, &f32)| {
        let is_inflated = sites.len() >= MIN_VOTER_COUNT
            && magnitude > MAX_GRADIENT_RATIO * typical_magnitude.max(MIN_TYPICAL_GRADIENT);
        (is_inflated || !site.scores.has_standardized_states).then_some(Diagnosis::InconsistentUpload)
    };
    sites.iter().zip(&magnitudes).map(diagnose_site).collect()
}

/// A change that many sites share is one of prices, and no fault. So is one that they share as far as their logs could
/// show it, or that too few logs could show. `sites` begins with the statistics of `contributions`.
fn diagnose_reward_changes(sites: &[&LogStatistics], contributions: &[Contribution]) -> Vec<Option<Diagnosis>> {
    let get_size = |site: usize| sites[site].reward_change.get_size();
    let get_history = |site: usize| contributions.get(site)?.scores.summary.reward_history;
    let find_threshold = |sizes: Vec<f32>| 2.0 * (MIN_REWARD_CHANGE + compute_median(sizes));
    let threshold = find_threshold((0..sites.len()).map(get_size).collect());
    let find_comparable_size = |site: usize, other: usize| match get_history(site).zip(get_history(other)) {
        Some((own @ RewardHistory { periods_since_step: Some(count), .. }, history)) => {
            history.can_show_step(&own, count).then(|| get_size(other))
        }
        Some((own, history)) => {
            let length_ratio = own.get_period_length() / history.get_period_length();
            Some(get_size(other).max(length_ratio * sites[other].reward_change.drift.abs()))
        }
        None => Some(get_size(other)),
    };
    let is_unshared = |site: usize| {
        let others =
            (0..sites.len()).step_by(sites.len().div_ceil(MAX_DATED_PEER_COUNT)).filter(|&other| other != site);
        let sizes: Vec<f32> =
            others.filter_map(|other| find_comparable_size(site, other)).chain([get_size(site)]).collect();
        sizes.len() >= MIN_VOTER_COUNT && get_size(site) > find_threshold(sizes)
    };
    let diagnose_site = |site: usize| {
        let kind = if sites[site].reward_change.step == 0.0 { Diagnosis::Drift } else { Diagnosis::StepChange };
        (get_size(site) > threshold && is_unshared(site)).then_some(kind)
    };
    (0..sites.len()).into_par_iter().map(diagnose_site).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_unit_is_an_outlier_and_a_trial_is_not() {
        let sites = [(113.0, 0.18), (318.0, 0.1), (4.5, 0.01), (44.0, 2.0)];
        assert_eq!(sites.map(|site| is_outlier(site, (45.0, 0.1), 0.1, false)), [true, true, true, false]);
    }

    #[test]
    fn other_conditions_explain_a_disturbance_only_where_no_unit_fits() {
        // The site's and the fleet's moments, and the results without and with other conditions.
        for (name, site, fleet, expected) in [
            ("irradiance of a whole year", (120.0, 177.0), (15.0, 30.0), [false, true]),
            ("irradiance in milliwatts", (15e3, 30e3), (15.0, 30.0), [false, false]),
            ("hourly price", (75.0, 25.0), (60.0, 1.0), [true, true]),
            ("price in another currency", (450.0, 7.5), (60.0, 1.0), [false, false]),
            ("temperature in summer", (19.0, 4.0), (2.0, 4.0), [true, true]),
            ("temperature in Fahrenheit", (35.6, 7.2), (2.0, 4.0), [false, false]),
            ("temperature in kelvins", (275.0, 4.0), (2.0, 4.0), [false, false]),
        ] {
            assert!(is_outlier(site, fleet, fleet.1, true), "{name}");
            assert_eq!([false, true].map(|flag| is_explained_by_conditions(site, fleet, flag)), expected, "{name}");
        }
    }

    #[test]
    fn a_small_margin_is_no_outlier() {
        let results = [(0.13, 0.07), (0.07, 0.009)].map(|site| is_outlier(site, (0.68, 0.3), 0.09, false));
        assert_eq!(results, [false, true]);
    }
}
