//! Pools the sites' statistics: sizes, normalizations, roles, constants and coverage.

use pessimist_task::{Coverage, Role};
use rayon::prelude::*;

use super::aggregation::MIN_VOTER_COUNT;
use crate::GlobalModel;
use crate::normalization::{Normalization, Normalizations};
use crate::profile::SizeScaling;
use crate::roles::complete_roles;
use crate::statistics::{
    MAX_MAGNITUDE, TYPICAL_QUANTILE, compute_median, compute_median_and_deviation, compute_quantile, round_scale,
};
use crate::upload::{LogStatistics, MIN_RELATIVE_VARIATION};

/// The quantile over sites at which an effect that few sites show is measured. A sensor may respond only near a limit,
/// where few operators run but a good policy does.
const RARE_EFFECT_QUANTILE: f32 = 0.85;
/// The weight of the effect at [`RARE_EFFECT_QUANTILE`], relative to the typical site's.
const RARE_EFFECT_FACTOR: f32 = 0.2;
/// The spread over sites of the logarithm of a column's magnitude above which the column measures a plant's size.
const MIN_SIZE_SPREAD: f32 = 0.45;
/// The fraction of the sites that must confirm an end of the fleet's range. The range extends at most half its width
/// beyond that end.
const COVERAGE_TAIL_FRACTION: f32 = 0.05;
/// The largest standard deviation of a column that counts as a site's constant, as a fraction of its mean.
const MAX_CONSTANT_VARIATION: f32 = 0.005;
/// The least variation that identifies an action's effect, as a fraction of the action's standard deviation over a
/// whole log.
const MIN_ABSOLUTE_VARIATION: f32 = 0.03;

/// Returns the sizes of `sites`, or those of a trained `model` if `absent_sites` account for the difference. Their
/// statistics are from an earlier run and may be outdated, so they never cause a change.
pub fn update_size_scaling(
    sites: &[&LogStatistics],
    absent_sites: &[&LogStatistics],
    model: &GlobalModel,
) -> SizeScaling {
    let current = &model.header.size_scaling;
    let is_unchanged = model.is_trained()
        && !absent_sites.is_empty()
        && find_size_scaling(&[sites, absent_sites].concat(), model).observations == current.observations;
    if is_unchanged { current.clone() } else { find_size_scaling(sites, model) }
}

/// Finds the observations whose magnitudes differ widely between `sites`, all in the same proportion.
fn find_size_scaling(sites: &[&LogStatistics], model: &GlobalModel) -> SizeScaling {
    let roles = complete_roles(&model.header.observations, &pool_partial_r_squared(sites));
    let get_logarithm = |site: &LogStatistics, index| {
        site.profile.get_magnitude(index).filter(|&magnitude| magnitude > 0.0).map(f32::ln)
    };
    let summarize_sites = |get_value: &dyn Fn(&LogStatistics) -> Option<f32>| {
        compute_median_and_deviation(&sites.iter().filter_map(|site| get_value(site)).collect::<Vec<_>>())
    };
    let get_spread = |index| summarize_sites(&|site| get_logarithm(site, index)).1;
    let get_minority_spread = |get_value: &dyn Fn(&LogStatistics) -> Option<f32>| {
        measure_minority_spread(sites.iter().filter_map(|site| get_value(site)).collect())
    };
    // Most plants may have similar sizes. Operators alone can spread a controlled observation at the others.
    let differs_widely = |index: usize| match model.header.observations[index].role {
        Some(Role::Controlled) => get_spread(index) > MIN_SIZE_SPREAD,
        _ => get_minority_spread(&|site| get_logarithm(site, index)) > MIN_SIZE_SPREAD,
    };
    let is_size = |&index: &usize| {
        let is_positive = |site: &&&LogStatistics| {
            (f32::MIN_POSITIVE..site.moments.observation.mean[index]).contains(&site.moments.observation.scale[index])
        };
        2 * sites.iter().filter(is_positive).count() > sites.len()
            && !model.header.observations[index].optional
            && differs_widely(index)
    };
    let list_proportional = |size: usize| -> Vec<usize> {
        let is_proportional = |&index: &usize| {
            let spread = get_minority_spread(&|site| Some(get_logarithm(site, index)? - get_logarithm(site, size)?));
            index != size && 2.0 * spread < get_minority_spread(&|site| get_logarithm(site, index))
        };
        [size].into_iter().chain((0..roles.len()).filter(is_proportional)).collect()
    };
    // The operators move a controlled observation, so it measures size only together with another that differs widely.
    let is_disturbance = |observations: &[usize]| roles[observations[0]] == Role::Disturbance;
    // Several sensors of one setpoint's margin are proportional to each other too, and to the setpoint.
    let is_set_by_operators = |index: usize| {
        let is_proportional = |action: usize| {
            let get_ratio = |site: &LogStatistics| {
                let Normalization { mean, scale } = &site.moments.action;
                Some(get_logarithm(site, index)? - mean[action].hypot(scale[action]).max(f32::MIN_POSITIVE).ln())
            };
            2.0 * summarize_sites(&get_ratio).1 < get_spread(index)
        };
        roles[index] == Role::Controlled && (0..model.count_actions()).any(is_proportional)
    };
    let is_varying = |index: usize| sites.iter().any(|site| site.get_constant(index).is_none());
    let groups = (0..roles.len())
        .rev()
        .filter(is_size)
        .map(list_proportional)
        .filter(|group| group[1..].iter().any(|&index| differs_widely(index)) || is_disturbance(group))
        .filter(|group| group.iter().any(|&index| is_varying(index) && !is_set_by_operators(index)));
    let observations = groups.max_by_key(|group| (group.len(), is_disturbance(group)));
    observations.map_or_else(SizeScaling::default, |observations| SizeScaling {
        unit_magnitude: summarize_sites(&|site| get_logarithm(site, observations[0])).0.round().exp(),
        observations,
    })
}

/// Returns the largest deviation from the median that more than a quarter of `values` reach, and at least two if there
/// are three or more. So neither a quarter of the sites nor one outvoted site can make equal plants seem unlike.
fn measure_minority_spread(mut values: Vec<f32>) -> f32 {
    let median = compute_median(values.iter().copied());
    values.iter_mut().for_each(|value| *value = (*value - median).abs());
    values.sort_unstable_by(|left, right| right.total_cmp(left));
    values.get((values.len() / 4).max(usize::from(values.len() >= MIN_VOTER_COUNT))).copied().unwrap_or(0.0)
}

/// A site that never varies its actions measures no effect, so an upper quantile decides.
pub fn pool_partial_r_squared(sites: &[&LogStatistics]) -> Vec<f32> {
    let pool_values = |index| {
        let find_quantile = |level| compute_quantile(sites.iter().map(|site| site.partial_r_squared[index]), level);
        find_quantile(TYPICAL_QUANTILE).max(RARE_EFFECT_FACTOR * find_quantile(RARE_EFFECT_QUANTILE))
    };
    (0..sites[0].partial_r_squared.len()).into_par_iter().map(pool_values).collect()
}

/// Returns each action's standard deviation at a typical site, and at least a fraction of that over a whole log.
pub fn pool_action_variations(sites: &[&LogStatistics]) -> Vec<f32> {
    let pool_variations = |action: usize| {
        let variation = compute_quantile(sites.iter().map(|site| site.action_variations[action]), TYPICAL_QUANTILE);
        let scale = compute_quantile(sites.iter().map(|site| site.moments.action.scale[action]), TYPICAL_QUANTILE);
        variation.max(MIN_ABSOLUTE_VARIATION / MIN_RELATIVE_VARIATION * scale)
    };
    (0..sites[0].action_variations.len()).map(pool_variations).collect()
}

/// Returns the observations that are constant at most `sites`, with different values.
pub fn find_site_constants(sites: &[&LogStatistics]) -> Vec<usize> {
    let is_site_constant = |&observation: &usize| {
        let values: Vec<f32> = sites.iter().filter_map(|site| site.get_constant(observation)).collect();
        2 * values.len() > sites.len() && values.iter().any(|&value| value != values[0])
    };
    (0..sites.first().map_or(0, |site| site.moments.observation.mean.len()))
        .into_par_iter()
        .filter(is_site_constant)
        .collect()
}

/// Returns the moments that `site` would have at size 1, with a mean of NaN for an absent observation.
pub fn scale_moments(site: &LogStatistics, size_scaling: &SizeScaling) -> Normalizations {
    site.moments.scale_observations(|index| get_inverse_size(site, size_scaling, index))
}

fn get_inverse_size(site: &LogStatistics, size_scaling: &SizeScaling, index: usize) -> f32 {
    if site.profile.is_absent(index) { f32::NAN } else { size_scaling.get_factor(&site.profile, index).recip() }
}

/// Replaces the statistics in `model` by those of `sites`. Each site's policy stays the same function, except that it
/// ignores each optional input whose readings have moved far beyond its trained range, until it is trained further.
/// `is_input_kept` exempts a column. Its second argument is whether any site's readings remain in that range.
pub fn update_statistics(
    model: &mut GlobalModel,
    sites: &[&LogStatistics],
    mut size_scaling: SizeScaling,
    is_input_kept: impl Fn(usize, bool) -> bool,
) {
    if sites.is_empty() {
        return;
    }
    let (is_trained, header) = (model.is_trained(), &mut model.header);
    if size_scaling.observations.first() == header.size_scaling.observations.first() {
        size_scaling.unit_magnitude = header.size_scaling.unit_magnitude;
    }
    if is_trained && size_scaling.observations != header.size_scaling.observations {
        // Other sizes cannot keep every site's policy, but they keep that of a site of the median size.
        header.normalizations = header.normalizations.scale_observations(|column| {
            let compute_ratio = |site: &&LogStatistics| {
                header.size_scaling.get_factor(&site.profile, column) / size_scaling.get_factor(&site.profile, column)
            };
            compute_median(sites.iter().map(compute_ratio))
        });
    }
    let moments: Vec<Normalizations> = sites.par_iter().map(|site| scale_moments(site, &size_scaling)).collect();
    let (mut normalizations, coverage) =
        round_statistics(&pool_moments(&moments), &pool_coverages(sites, &size_scaling), sites);
    let (mut bounds, earlier_bounds) = (coverage.to_values(), header.coverage.as_ref().map(Coverage::to_values));
    let (count, earlier) = (header.observations.len(), &header.normalizations.observation);
    // The plants that have such a sensor may return.
    for column in (0..count).filter(|&column| sites.iter().all(|site| site.profile.is_absent(column))) {
        normalizations.observation.mean[column] = earlier.mean[column];
        normalizations.observation.scale[column] = earlier.scale[column];
        for index in [column, count + column] {
            bounds[index] = earlier_bounds.as_ref().map_or(bounds[index], |earlier| earlier[index]);
        }
    }
    let optional_columns: Vec<_> = (0..count).filter(|&column| header.observations[column].optional).collect();
    let may_reset = |&column: &usize| {
        !is_input_kept(column, moments.iter().any(|site| earlier.is_in_trained_range(&site.observation, column)))
    };
    let reset_columns: Vec<_> = optional_columns.iter().copied().filter(may_reset).collect();
    // A relative network has coordinates of its own, which never change.
    if header.action_units.is_empty() {
        earlier.reset_extrapolated_inputs(&mut model.network, &normalizations.observation, &reset_columns);
        earlier.compensate_absent_inputs(&mut model.network, &normalizations.observation, &optional_columns);
        model.network = header.normalizations.convert_policy(&model.network, &normalizations);
    }
    if let Some(network) = &mut model.context_free_network {
        earlier.reset_extrapolated_inputs(network, &normalizations.observation, &reset_columns);
        *network = header.normalizations.convert_policy(network, &normalizations);
    }
    header.normalizations = normalizations;
    header.partial_r_squared = Some(pool_partial_r_squared(sites));
    header.coverage = Some(Coverage::from_values(&bounds));
    header.size_scaling = size_scaling;
    header.site_constants = find_site_constants(sites);
    header.action_variations = Some(pool_action_variations(sites));
}

/// A median or an extreme over the sites is one site's value, and every site downloads the model. So scales are
/// rounded to two significant bits, and means and the ranges of constants to multiples of the scale.
fn round_statistics(
    moments: &Normalizations,
    coverage: &Coverage,
    sites: &[&LogStatistics],
) -> (Normalizations, Coverage) {
    let mut moments = moments.clone();
    // The networks' weights would overflow in the conversion from such a scale to the next round's.
    moments.observation.scale.iter_mut().filter(|scale| **scale < MAX_MAGNITUDE.recip()).for_each(|scale| *scale = 0.0);
    let mut normalizations = moments.replace_zero_scales();
    for Normalization { mean, scale } in [&mut normalizations.observation, &mut normalizations.action] {
        for (mean, scale) in mean.iter_mut().zip(scale) {
            *scale = round_scale(*scale);
            *mean = (*mean / *scale).round() * *scale;
        }
    }
    let (mut bounds, scales) = (coverage.to_values(), &normalizations.observation.scale);
    for column in find_site_constants(sites) {
        let (scale, upper_index) = (scales[column], scales.len() + column);
        bounds[column] = (bounds[column] / scale).floor() * scale;
        bounds[upper_index] = (bounds[upper_index] / scale).ceil() * scale;
    }
    (normalizations, Coverage::from_values(&bounds))
}

/// Adds the typical variance within a site to the variance between sites, using quantiles against outliers.
pub fn pool_moments(sites: &[Normalizations]) -> Normalizations {
    let pool_columns = |get_moments: fn(&Normalizations) -> &Normalization| {
        let pool_column = |column: usize| {
            let iterate_sites = || sites.iter().map(get_moments).filter(|site| site.mean[column].is_finite());
            let mean = compute_median(iterate_sites().map(|site| site.mean[column]));
            let get_scale = |level| {
                let within = compute_quantile(iterate_sites().map(|site| site.scale[column]), level);
                within.hypot(compute_quantile(iterate_sites().map(|site| (site.mean[column] - mean).abs()), level))
            };
            (
                mean,
                if get_scale(TYPICAL_QUANTILE) > 1e-4 * mean.abs() {
                    get_scale(TYPICAL_QUANTILE)
                } else {
                    get_scale(1.0).max(1e-2 * mean.abs())
                },
            )
        };
        let (mean, scale) = (0..get_moments(&sites[0]).mean.len()).into_par_iter().map(pool_column).unzip();
        Normalization { mean, scale }
    };
    Normalizations { observation: pool_columns(|site| &site.observation), action: pool_columns(|site| &site.action) }
}

/// Returns the union of the sites' ranges, but at most half its width beyond what several sites confirm, so that one
/// faulty sensor does not widen it.
fn pool_coverages(sites: &[&LogStatistics], size_scaling: &SizeScaling) -> Coverage {
    let site_bounds: Vec<Vec<f32>> = sites.par_iter().map(|site| site.coverage.to_values()).collect();
    let observation_count = site_bounds[0].len() / 2;
    let pool_bounds = |column: usize| {
        let [lows, highs] = [column, observation_count + column].map(|index| {
            let bounds = sites
                .iter()
                .zip(&site_bounds)
                .map(|(site, bounds)| bounds[index] * get_inverse_size(site, size_scaling, column));
            bounds.filter(|bound| bound.is_finite()).collect::<Vec<f32>>()
        });
        // A site's constant describes its plant, so every value counts.
        let is_constant = sites.iter().all(|site| {
            site.moments.observation.scale[column]
                <= MAX_CONSTANT_VARIATION * site.moments.observation.mean[column].abs()
        });
        let outlier_count = if lows.len() < MIN_VOTER_COUNT || is_constant {
            0.0
        } else {
            (COVERAGE_TAIL_FRACTION * lows.len() as f32).ceil()
        };
        let level = outlier_count / lows.len().saturating_sub(1).max(1) as f32;
        let [min, low] = [0.0, level].map(|level| compute_quantile(lows.iter().copied(), level));
        let [max, high] = [1.0, 1.0 - level].map(|level| compute_quantile(highs.iter().copied(), level));
        let tolerance = 0.5 * (high - low).max(0.0);
        (min.max(low - tolerance), max.min(high + tolerance))
    };
    let (lows, highs): (Vec<f32>, Vec<f32>) = (0..observation_count).into_par_iter().map(pool_bounds).unzip();
    Coverage::from_values(&[lows, highs].concat())
}
