//! Pools the sites' statistics: sizes, normalizations, roles, coverage and the distribution of states.

use pessimist_task::{Coverage, Role};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;

use super::MergeInput;
use super::ensemble::Participation;
use crate::GlobalModel;
use crate::constants::*;
use crate::mixture::{Component, Mixture};
use crate::normalization::{Normalization, Normalizations};
use crate::profile::SizeScaling;
use crate::random::Generator;
use crate::roles::complete_roles;
use crate::statistics::{compute_median, compute_median_and_deviation, compute_quantile};
use crate::upload::LogStatistics;

/// Bounds the size of the merge state.
const MAX_POOL_VALUE_COUNT: usize = 60_000;

/// Finds the observations whose magnitudes differ widely between `sites`, all in the same proportion.
pub fn find_size_scaling(sites: &[&LogStatistics], model: &GlobalModel) -> SizeScaling {
    let roles = complete_roles(&model.header.observations, &pool_partial_r_squared(sites));
    let get_logarithm = |site: &LogStatistics, index| {
        site.profile.get_magnitude(index).filter(|&magnitude| magnitude > 0.0).map(f32::ln)
    };
    let summarize_sites = |get_value: &dyn Fn(&LogStatistics) -> Option<f32>| {
        compute_median_and_deviation(&sites.iter().filter_map(|site| get_value(site)).collect::<Vec<_>>())
    };
    let get_spread = |index| summarize_sites(&|site| get_logarithm(site, index)).1;
    let is_size = |&index: &usize| {
        let is_positive = |site: &&&LogStatistics| {
            (f32::MIN_POSITIVE..site.moments.observation.mean[index]).contains(&site.moments.observation.scale[index])
        };
        2 * sites.iter().filter(is_positive).count() > sites.len()
            && !model.header.observations[index].optional
            && get_spread(index) > MIN_SIZE_SPREAD
    };
    let list_proportional = |size: usize| -> Vec<usize> {
        let is_proportional = |&index: &usize| {
            let (_, spread) = summarize_sites(&|site| Some(get_logarithm(site, index)? - get_logarithm(site, size)?));
            index != size && 2.0 * spread < get_spread(index)
        };
        [size].into_iter().chain((0..roles.len()).filter(is_proportional)).collect()
    };
    // The operators move a controlled observation, so it measures size only together with another.
    let is_disturbance = |observations: &[usize]| roles[observations[0]] == Role::Disturbance;
    let groups = (0..roles.len())
        .rev()
        .filter(is_size)
        .map(list_proportional)
        .filter(|group| group.len() > 1 || is_disturbance(group));
    let observations = groups.max_by_key(|group| (group.len(), is_disturbance(group)));
    observations.map_or_else(SizeScaling::default, |observations| SizeScaling {
        unit_magnitude: summarize_sites(&|site| get_logarithm(site, observations[0])).0.exp(),
        observations,
    })
}

/// A site that never varies its actions measures no effect, so an upper quantile decides.
pub fn pool_partial_r_squared(sites: &[&LogStatistics]) -> Vec<f32> {
    let pool_values =
        |index| compute_quantile(sites.iter().map(|site| site.partial_r_squared[index]), TYPICAL_QUANTILE);
    (0..sites[0].partial_r_squared.len()).map(pool_values).collect()
}

/// Returns the moments that `site` would have at size 1, with a mean of NaN for an absent observation.
pub fn scale_moments(site: &LogStatistics, size_scaling: &SizeScaling) -> Normalizations {
    site.moments.scale_observations(|index| get_inverse_size(site, size_scaling, index))
}

fn get_inverse_size(site: &LogStatistics, size_scaling: &SizeScaling, index: usize) -> f32 {
    if site.profile.is_absent(index) { f32::NAN } else { size_scaling.get_factor(&site.profile, index).recip() }
}

/// Replaces the statistics in `model` by those of `sites`. Each site's policy stays the same function.
pub fn update_statistics(model: &mut GlobalModel, sites: &[&LogStatistics], mut size_scaling: SizeScaling) {
    if sites.is_empty() {
        return;
    }
    let header = &mut model.header;
    if size_scaling.observations.first() == header.size_scaling.observations.first() {
        size_scaling.unit_magnitude = header.size_scaling.unit_magnitude;
    }
    let moments: Vec<Normalizations> = sites.iter().map(|site| scale_moments(site, &size_scaling)).collect();
    let normalizations = pool_moments(&moments).replace_zero_scales();
    model.network = header.normalizations.convert_policy(&model.network, &normalizations);
    model.size_independent_network = model
        .size_independent_network
        .as_ref()
        .map(|network| header.normalizations.convert_policy(network, &normalizations));
    header.normalizations = normalizations;
    header.partial_r_squared = Some(pool_partial_r_squared(sites));
    header.coverage = Some(pool_coverages(sites, &size_scaling));
    header.size_scaling = size_scaling;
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
        let (mean, scale) = (0..get_moments(&sites[0]).mean.len()).map(pool_column).unzip();
        Normalization { mean, scale }
    };
    Normalizations { observation: pool_columns(|site| &site.observation), action: pool_columns(|site| &site.action) }
}

/// Returns the union of the sites' ranges, but at most half its width beyond what several sites confirm, so that one
/// faulty sensor does not widen it.
fn pool_coverages(sites: &[&LogStatistics], size_scaling: &SizeScaling) -> Coverage {
    let site_bounds: Vec<Vec<f32>> = sites.iter().map(|site| site.coverage.to_values()).collect();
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
    let (lows, highs): (Vec<f32>, Vec<f32>) = (0..observation_count).map(pool_bounds).unzip();
    Coverage::from_values(&[lows, highs].concat())
}

/// Draws the components of the next evaluation states' distribution. Most are states that the policy visits at the
/// sites with the most weight. The rest are logged states, from which the policy has to recover. Earlier components
/// represent the sites that are absent from this round.
pub fn pool_distributions(
    input: MergeInput,
    participations: &[Participation],
    participation_rate: f32,
    model: &GlobalModel,
    generator: &mut Generator,
) -> Mixture {
    let (mut components, mut weights): (Vec<Component>, Vec<f32>) = Default::default();
    for (contribution, participation) in
        input.contributions.iter().zip(participations).filter(|(_, site)| site.weight > 0.0)
    {
        let summary = &contribution.scores.summary;
        let LogStatistics { profile, moments, .. } = &summary.statistics;
        let conversion = moments
            .observation
            .replace_zero_scales()
            .get_conversion(&model.get_site_normalizations(profile).observation);
        let site_weight = participation.weight + MIN_STATE_SUPPLY / participations.len() as f32;
        for (mixture, fraction) in
            [(&summary.logged_states, LOGGED_STATE_FRACTION), (&summary.visited_states, 1.0 - LOGGED_STATE_FRACTION)]
        {
            let mixture = mixture.clone().normalize_states(&conversion);
            // The square root favors rare states, where a policy can lose the most.
            let total: f32 = mixture.components.iter().map(|component| component.weight.sqrt()).sum();
            for mut component in mixture.components.into_iter().filter(|component| component.is_within(3.0 * MAX_INPUT))
            {
                let means = component.mean.iter_mut().enumerate();
                means.filter(|(index, _)| profile.is_absent(*index)).for_each(|(_, mean)| *mean = f32::NAN);
                weights.push(fraction * (site_weight * component.weight).sqrt() / total);
                components.push(component);
            }
        }
    }
    let conversion =
        input.states.parent.header.normalizations.observation.get_conversion(&model.header.normalizations.observation);
    let previous = input.states.merge_state.distribution.clone().normalize_states(&conversion);
    let Ok(distribution) = WeightedIndex::new(weights) else { return previous };
    let count = (MAX_POOL_VALUE_COUNT / Mixture::get_shape(model.count_observations())[1]).clamp(8, 512);
    let kept = previous.components.iter().take(((1.0 - participation_rate) * count as f32) as usize);
    let drawn = (kept.len()..count).map(|_| &components[generator.sample(&distribution)]);
    Mixture { components: drawn.chain(kept).cloned().collect() }
}
