//! Combines the sites' aggregate summaries: coordinates, roles, coverage and the distribution of probes.

use pessimist_task::Coverage;
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;

use super::{Contribution, MergeInput, SiteDiagnostics};
use crate::GlobalModel;
use crate::estimate::MAX_INPUT;
use crate::mixture::{Component, Mixture};
use crate::random::Generator;
use crate::scaling::{Coordinates, Scaling};
use crate::statistics::{compute_median, compute_quantile};
use crate::upload::Summary;

/// Bounds the size of the merge state.
const MAX_POOL_VALUE_COUNT: usize = 60_000;

/// The share of probes that come from logged states.
const LOGGED_SHARE: f32 = 0.1;

pub fn update_header(contributions: &[Contribution], evidence: &[SiteDiagnostics], model: &mut GlobalModel) {
    let summaries = contributions.iter().zip(evidence).filter(|(_, evidence)| !evidence.flagged);
    let summaries: Vec<&Summary> = summaries.map(|(contribution, _)| &contribution.scores.summary).collect();
    if summaries.is_empty() {
        return;
    }
    let header = &mut model.header;
    if !header.is_calibrated {
        let coordinates = Coordinates {
            observation: pool_scalings(&summaries, |summary| &summary.coordinates.observation),
            action: pool_scalings(&summaries, |summary| &summary.coordinates.action),
        };
        model.network = header.coordinates.convert_policy(&model.network, &coordinates);
        (header.coordinates, header.is_calibrated) = (coordinates, true);
    }
    // A site that never explores measures no influence, so an upper quantile decides.
    let get_influence = |index| compute_quantile(summaries.iter().map(|summary| summary.influences[index]), 0.7);
    header.influences.get_or_insert_with(|| (0..summaries[0].influences.len()).map(get_influence).collect());
    header.coverage = Coverage::compute_union([&pool_coverages(&summaries)].into_iter().chain(&header.coverage));
}

/// Returns the union of the sites' ranges, but at most half its width beyond what several sites confirm. Otherwise one
/// faulty sensor would make every plant's advice accept its values.
fn pool_coverages(summaries: &[&Summary]) -> Coverage {
    let sites: Vec<Vec<f32>> = summaries.iter().map(|summary| summary.coverage.to_values()).collect();
    let (count, width) = (sites.len(), sites[0].len() / 2);
    let outlier_count = if count < 3 { 0 } else { count.div_ceil(20) };
    let pool_bounds = |column: usize| {
        let [lows, highs] = [column, width + column].map(|index| {
            let mut bounds: Vec<f32> = sites.iter().map(|bounds| bounds[index]).collect();
            bounds.sort_by(f32::total_cmp);
            bounds
        });
        let (low, high) = (lows[outlier_count], highs[count - 1 - outlier_count]);
        let allowance = 0.5 * (high - low).max(0.0);
        (lows[0].max(low - allowance), highs[count - 1].min(high + allowance))
    };
    let (lows, highs): (Vec<f32>, Vec<f32>) = (0..width).map(pool_bounds).unzip();
    Coverage::from_values(&[lows, highs].concat())
}

/// Adds the typical variance within a site to the variance between sites, using quantiles against outliers.
fn pool_scalings(summaries: &[&Summary], get_scaling: impl Fn(&Summary) -> &Scaling) -> Scaling {
    let iterate_scalings = || summaries.iter().map(|summary| get_scaling(summary));
    let pool_column = |column: usize| {
        let mean = compute_median(iterate_scalings().map(|scaling| scaling.mean[column]));
        let within = compute_quantile(iterate_scalings().map(|scaling| scaling.deviation[column]), 0.7);
        let between = compute_quantile(iterate_scalings().map(|scaling| (scaling.mean[column] - mean).abs()), 0.7);
        (mean, within.hypot(between))
    };
    let (mean, deviation) = (0..get_scaling(summaries[0]).mean.len()).map(pool_column).unzip();
    Scaling { mean, deviation }
}

/// Draws the components of the next probes' distribution. Most are states that the policy visits at the sites with
/// the most weight. The rest are logged states, from which the policy has to recover. Earlier components stand in for
/// the sites that are absent from this round, in proportion to their support.
pub fn pool_states(
    input: MergeInput,
    evidence: &[SiteDiagnostics],
    present_share: f32,
    model: &GlobalModel,
    generator: &mut Generator,
) -> Mixture {
    let (mut components, mut weights): (Vec<Component>, Vec<f32>) = Default::default();
    for (contribution, evidence) in input.contributions.iter().zip(evidence) {
        let summary = &contribution.scores.summary;
        let conversion = summary.coordinates.observation.get_conversion(&model.header.coordinates.observation);

        for (mixture, share) in [(&summary.logged_states, LOGGED_SHARE), (&summary.visited_states, 1.0 - LOGGED_SHARE)]
        {
            let mixture = mixture.clone().normalize_states(&conversion);
            // The square root favors rare states, where a policy can lose the most.
            let total: f32 = mixture.components.iter().map(|component| component.weight.sqrt()).sum();
            for component in mixture.components.into_iter().filter(|component| component.is_within(3.0 * MAX_INPUT)) {
                weights.push(share * (evidence.weight * component.weight).sqrt() / total);
                components.push(component);
            }
        }
    }
    let Ok(distribution) = WeightedIndex::new(weights) else { return input.probes.state.states.clone() };
    let count = (MAX_POOL_VALUE_COUNT / Mixture::get_shape(model.count_observations())[1]).clamp(8, 512);
    let kept = input.probes.state.states.components.iter().take(((1.0 - present_share) * count as f32) as usize);
    let drawn = (kept.len()..count).map(|_| &components[generator.sample(&distribution)]);
    Mixture { components: drawn.chain(kept).cloned().collect() }
}
