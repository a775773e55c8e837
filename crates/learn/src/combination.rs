//! Combines the critics of an ensemble into a lower confidence bound on the advantage of a step.

use crate::estimate::Estimate;
use crate::statistics::{compute_weighted_mean, compute_weighted_median};
use crate::{Ablation, Settings};

/// How much the other actions' distances from the logged ones reduce the support for one action.
const CROSS_ACTION_WEIGHT: f32 = 0.3;
/// A slope counts as at most this many robust standard deviations from the median.
const OUTLIER_LIMIT: f32 = 3.0;
/// Shrinks the regression of slopes on offsets where the sites' offsets, in standard deviations, vary less than this.
const OFFSET_VARIANCE_FLOOR: f32 = 0.3;
/// The state distance at which the critics have half of their weight.
const UNFAMILIAR_DISTANCE: f32 = 6.0;

/// One site's twin critics as part of an ensemble.
pub struct Member<'a> {
    /// Row-major, `[probes, actions]`.
    pub estimates: &'a [Estimate],
    /// For each estimate, how well the site's log covers the state and the policy's action, from 0 to 1.
    pub supports: Vec<f32>,
    /// For each action, the precision of the slopes relative to the other sites'.
    pub precisions: Vec<f32>,
    pub trust: f32,
}

impl<'a> Member<'a> {
    /// `state_weights` holds how well the site's log covers each probe, from 0 to 1.
    pub fn new(estimates: &'a [Estimate], state_weights: &[f32], trust: f32, settings: &Settings) -> Self {
        let action_count = estimates.len() / state_weights.len();
        let sharpness = if settings.is_ablated(Ablation::SupportWeights) { 0.0 } else { 0.5 };
        let mut supports = Vec::with_capacity(estimates.len());
        for (row, state_weight) in estimates.chunks_exact(action_count).zip(state_weights) {
            let total_distance: f32 = row.iter().map(|estimate| estimate.get_squared_distance().min(25.0)).sum();
            let cross_distance = CROSS_ACTION_WEIGHT * total_distance / action_count as f32;
            // The floors keep every support above 0, so that a direction to the data exists at any distance.
            supports.extend(row.iter().map(|estimate| {
                state_weight.max(1e-10)
                    * (-sharpness * (estimate.get_squared_distance() + cross_distance).min(60.0)).exp()
            }));
        }
        Self { estimates, supports, precisions: vec![1.0; action_count], trust }
    }

    /// Returns the weight of the estimate at `index`.
    pub fn get_weight(&self, index: usize) -> f32 {
        self.trust * self.supports[index] * self.precisions[index % self.precisions.len()]
    }
}

/// The ensemble's view of one action at one probe.
#[derive(Clone, Copy, Debug)]
pub struct CombinedEstimate {
    /// The robust weighted mean of the slopes.
    pub slope: f32,
    pub median: f32,
    /// The robust standard deviation of the slopes.
    pub spread: f32,
    /// The slope of the lower bound on the advantage, in the direction where that is positive; otherwise 0.
    pub lower_bound: f32,
    pub curvature: f32,
    pub total_weight: f32,
    /// The effective number of sites among which the weight is divided.
    pub site_count: f32,
    /// The effective number of sites that have logged the policy's action.
    pub support: f32,
    /// How well the fleet's logs cover the state, from 0 to 1.
    pub familiarity: f32,
    /// The offset to the nearest logged actions, in their standard deviations.
    pub data_direction: f32,
    /// The standard deviation of the logged actions at the supporting sites.
    pub deviation: f32,
}

impl CombinedEstimate {
    /// Combines the estimates at `index`. `state_distance` is the probe's distance from the fleet's logged states.
    pub fn new(members: &[Member], index: usize, state_distance: f32, settings: &Settings) -> Self {
        let weighted: Vec<(&Estimate, f32)> =
            members.iter().map(|member| (&member.estimates[index], member.get_weight(index))).collect();
        let total_weight = weighted.iter().map(|(_, weight)| weight).sum::<f32>().max(f32::MIN_POSITIVE);
        let weighted: Vec<_> = weighted.into_iter().filter(|&(_, weight)| weight > 1e-5 * total_weight).collect();
        let slopes = weighted.iter().flat_map(|&(estimate, weight)| estimate.slopes.map(|slope| (slope, weight)));
        let (slope, median, spread) = summarize_slopes(slopes.collect());
        let slope = match settings.is_ablated(Ablation::ExtrapolationCorrection) {
            true => slope,
            false => slope + estimate_extrapolation_bias(&weighted, median, spread),
        };
        let concentration: f32 = weighted.iter().map(|(_, weight)| (weight / total_weight).powi(2)).sum();
        let standard_error = spread * concentration.sqrt();
        let get_support = |member: &Member| member.trust * member.estimates[index].get_support();
        Self {
            slope,
            median,
            spread,
            lower_bound: slope.signum() * (slope.abs() - settings.pessimism * standard_error).max(0.0),
            curvature: average_estimates(&weighted, |estimate| estimate.curvature).max(0.0),
            total_weight,
            site_count: concentration.max(1e-6).recip(),
            support: members.iter().map(get_support).sum(),
            familiarity: 1.0 / (1.0 + (state_distance / UNFAMILIAR_DISTANCE).powi(4)),
            data_direction: find_data_direction(members, index),
            deviation: average_estimates(&weighted, |estimate| estimate.deviation.ln()).exp(),
        }
    }
}

fn average_estimates(weighted: &[(&Estimate, f32)], get_value: impl Fn(&Estimate) -> f32) -> f32 {
    compute_weighted_mean(weighted.iter().map(|&(estimate, weight)| (get_value(estimate), weight)))
}

/// A model flattens a discontinuity that lies beyond its data, so its slope points too far away from that data. At the edge of
/// the fleet's logs all sites err in one direction, and a mean does not remove that. This regresses the slopes on the
/// sites' offsets, and returns the change from their mean offset to none. It only ever points toward the data.
fn estimate_extrapolation_bias(weighted: &[(&Estimate, f32)], median: f32, spread: f32) -> f32 {
    let get_offset = |estimate: &Estimate| (estimate.offset / estimate.deviation).clamp(-4.0, 4.0);
    let (mean_offset, limit) = (average_estimates(weighted, get_offset), OUTLIER_LIMIT * spread);
    let variance = average_estimates(weighted, |estimate| (get_offset(estimate) - mean_offset).powi(2));
    let covariance = average_estimates(weighted, |estimate| {
        (get_offset(estimate) - mean_offset) * (estimate.get_mean_slope() - median).clamp(-limit, limit)
    });
    -mean_offset * (covariance / (variance + OFFSET_VARIANCE_FLOOR)).min(0.0)
}

/// Weights the sites by the action alone. State weights would pull a hot plant toward the hot operators' setpoints.
fn find_data_direction(members: &[Member], index: usize) -> f32 {
    compute_weighted_mean(members.iter().map(|member| {
        let estimate = &member.estimates[index];
        let weight = member.trust * (-0.5 * estimate.get_squared_distance().min(150.0)).exp();
        ((estimate.offset / estimate.deviation).clamp(-3.0, 3.0), weight)
    }))
}

/// Returns the robust mean, the median and the spread of `(slope, weight)` pairs. The fleet's cost is a mean over
/// plants, so the estimate is a mean too, with outliers moved toward the median.
fn summarize_slopes(mut slopes: Vec<(f32, f32)>) -> (f32, f32, f32) {
    if let [(first, _), (second, _)] = slopes[..] {
        // The twins of one site have no majority.
        return (0.5 * (first + second), 0.5 * (first + second), (first - second).abs());
    }
    let median = compute_weighted_median(&mut slopes);
    let mut distances: Vec<_> = slopes.iter().map(|&(slope, weight)| ((slope - median).abs(), weight)).collect();
    let spread = 1.48 * compute_weighted_median(&mut distances);
    let limit = OUTLIER_LIMIT * spread;
    let differences = slopes.iter().map(|&(slope, weight)| ((slope - median).clamp(-limit, limit), weight));
    (median + compute_weighted_mean(differences), median, spread)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_estimate(slope: f32, offset: f32) -> [Estimate; 1] {
        [Estimate { slopes: [slope - 1.0, slope + 1.0], curvature: 0.0, offset, deviation: 1.0 }]
    }

    fn combine_estimates(estimates: &[[Estimate; 1]]) -> CombinedEstimate {
        let settings = Settings { pessimism: 1.0, ..Settings::default() };
        let members: Vec<Member> = estimates.iter().map(|site| Member::new(site, &[1.0], 1.0, &settings)).collect();
        CombinedEstimate::new(&members, 0, 0.0, &settings)
    }

    #[test]
    fn the_bound_rises_toward_the_mean_as_sites_are_added() {
        let get_bound = |site_count| {
            let estimates: Vec<_> =
                (0..site_count).map(|index| create_estimate(1.0 + (index % 2) as f32, 0.0)).collect();
            combine_estimates(&estimates).lower_bound
        };
        assert_eq!(get_bound(1), 0.0);
        assert!(get_bound(4) < get_bound(16) && get_bound(16) < get_bound(400));
        assert!((get_bound(400) - 1.5).abs() < 0.1);
    }

    #[test]
    fn slopes_that_grow_with_the_distance_from_the_data_are_discounted() {
        let get_slope = |sign: f32| {
            let offsets = [0.5, 1.0, 1.5, 2.0, 2.5];
            combine_estimates(&offsets.map(|offset| create_estimate(sign * offset, offset))).slope
        };
        // Both fleets have the same weights, but only the first points away from its data.
        assert!(get_slope(-1.0) > -0.7 * get_slope(1.0));
    }

    #[test]
    fn neither_an_unsupported_majority_nor_an_extreme_minority_sets_the_direction() {
        let mut estimates = vec![create_estimate(5.0, 0.0); 6];
        estimates.push(create_estimate(-1e9, 0.0));
        estimates.extend([create_estimate(-5.0, 6.0); 50]);
        assert!(combine_estimates(&estimates).lower_bound > 1.0);
    }
}
