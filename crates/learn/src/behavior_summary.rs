//! What the merge needs from one site's behavior estimates alone. Scoring computes it, so that a sealed round need not.

use std::iter::repeat_n;

use serde::{Deserialize, Serialize};

use crate::evaluation::Estimates;
use crate::merge::ensemble::{STATE_WEIGHT_EXPONENT, compute_state_weight};
use crate::statistics::{compute_median, compute_weighted_mean};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct BehaviorSummary {
    pub actions: Vec<ActionSummary>,
    /// The median change of the return for one standard deviation of a logged action, as at the site's own states.
    pub gradient_magnitude: f32,
}

/// The first three fields are medians over the diagnosis states.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ActionSummary {
    /// The change of the return for one standard deviation of the logged action.
    pub effect_size: f32,
    /// The mean logged action, minus the policy's action.
    pub offset: f32,
    /// The logged action's standard deviation.
    pub standard_deviation: f32,
    /// The gradient's mean sign near the site's own states, weighted by its magnitude.
    pub gradient_sign: f32,
}

impl BehaviorSummary {
    /// `estimates` has `action_count` entries for each of `state_distances`.
    pub fn new(estimates: &Estimates, state_distances: &[f32], action_count: usize) -> Self {
        let estimates: Vec<_> = estimates.iterate_estimates().collect();
        let state_weights: Vec<_> = state_distances
            .iter()
            .map(|&distance| compute_state_weight(distance, 0.0, STATE_WEIGHT_EXPONENT))
            .collect();
        let summarize_action = |action| {
            let estimates = estimates.iter().skip(action).step_by(action_count);
            let signs = (estimates.clone().zip(&state_weights))
                .map(|(estimate, weight)| (estimate.gradient.signum(), estimate.gradient.abs() * weight));
            ActionSummary {
                effect_size: compute_median(
                    estimates.clone().map(|estimate| estimate.gradient * estimate.standard_deviation),
                ),
                offset: compute_median(estimates.clone().map(|estimate| estimate.offset)),
                standard_deviation: compute_median(estimates.map(|estimate| estimate.standard_deviation)),
                gradient_sign: compute_weighted_mean(signs),
            }
        };
        // An honest critic's gradient can grow in proportion to the distance from its log.
        let distances = state_distances.iter().flat_map(|distance| repeat_n(distance.max(1.0).sqrt(), action_count));
        let magnitudes = estimates.iter().zip(distances).map(|(estimate, distance)| {
            // Beyond its log, a behavior model extrapolates the deviation exponentially, so the fleet's, 1, bounds it.
            let max_deviation = if distance > 1.0 { 1.0 } else { f32::MAX };
            estimate.gradient.abs() * estimate.standard_deviation.min(max_deviation) / distance
        });
        Self {
            actions: (0..action_count).map(summarize_action).collect(),
            gradient_magnitude: compute_median(magnitudes),
        }
    }
}
