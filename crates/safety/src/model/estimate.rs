//! The gain of a site policy over the baseline, with its uncertainty.

use super::SiteModel;
use super::effects::REWARD;
use super::sample::invert_scale;
use crate::region::{EXTRAPOLATION_DISCOUNT, TrustRegion};
use crate::statistics::{compute_dot_product, compute_jackknife_error, compute_robust_moments, copy_column};
use crate::{GainEstimate, SitePolicy};

/// The 95% quantile of Student's t for the jackknife's 31 degrees of freedom.
const INTERVAL_QUANTILE: f32 = 1.7;
/// The standard deviation of the model's bias, as a fraction of the gain.
const MODEL_ERROR: f32 = 0.22;
/// The part of the peers' spread that is due to real differences. The rest is their estimation error.
const PEER_SPREAD_FRACTION: f32 = 0.7;
/// [`MODEL_ERROR`] for a store, whose ends the linear model lacks.
const STORE_MODEL_ERROR: f32 = 0.4;
/// The standard deviation of [`EXTRAPOLATION_DISCOUNT`].
const EXTRAPOLATION_ERROR: f32 = 0.2;

/// The baseline imitates the plant's controller to about this fraction of the offsets' standard deviation.
const BASELINE_ERROR: f32 = 0.1;
/// Added for offsets that are held for long, since few of them average out.
const HELD_BASELINE_ERROR: f32 = 0.12;
/// The policy follows the gradient's estimation errors, which adds about this fraction of them to its estimated gain.
const SELECTION_BIAS: f32 = 0.2;
/// The worth of manual changes, as a fraction of the effect of one standard deviation of them.
const MANUAL_VALUE: f32 = 0.7;
/// Offsets above this fraction of the action's range probably have a purpose that the baseline misses.
const LARGE_OFFSET_FRACTION: f32 = 0.06;
/// Standard deviations that are subtracted from an action's gain when its width is chosen.
const RISK_AVERSION: f32 = 0.5;

/// A gain as a fraction of today's cost.
#[derive(Clone, Copy, Debug)]
pub struct Gain {
    mean: f32,
    /// What the gradient alone predicts.
    linear: f32,
    /// Downwards and upwards. Independent between actions.
    sampling_errors: [f32; 2],
    /// Common to the actions.
    systematic_error: f32,
}

impl Gain {
    pub fn sum_actions(gains: &[Self], baseline_error: f32) -> Self {
        let sum_errors =
            |side: usize| gains.iter().fold(baseline_error, |sum, gain| gain.sampling_errors[side].hypot(sum));
        Self {
            mean: gains.iter().map(|gain| gain.mean).sum(),
            linear: gains.iter().map(|gain| gain.linear).sum(),
            sampling_errors: [0, 1].map(sum_errors),
            systematic_error: gains.iter().map(|gain| gain.systematic_error).sum(),
        }
    }

    /// Returns the fraction of the linear gain that is expected.
    pub fn compute_realized_fraction(&self) -> f32 {
        if self.mean > 0.0 { (self.mean / self.linear.abs()).min(1.0) } else { 0.0 }
    }

    pub fn compute_merit(&self) -> f32 {
        self.mean - RISK_AVERSION * self.sampling_errors[0].hypot(self.systematic_error)
    }

    pub fn to_estimate(self, reward_scale: f32) -> GainEstimate {
        let [below, above] = self.sampling_errors.map(|error| INTERVAL_QUANTILE * error.hypot(self.systematic_error));
        let [mean, lower, upper] = [0.0, -below, above].map(|shift| f64::from((self.mean + shift) * reward_scale));
        GainEstimate { mean, lower, upper }
    }
}

impl SiteModel {
    /// Returns the gain that justifies giving up the operators' manual changes. Where no constraint is measured, those
    /// may be all that protects the customers, and a policy that barely exceeds them is near some limit. The
    /// latter also holds for dither at a site that leads the fleet.
    pub(super) fn estimate_manual_value(&self, region: &TrustRegion) -> f32 {
        let has_constraint = self.summary.sensors[self.is_disturbance.len()..].iter().any(|sensor| sensor.is_guarded);
        let estimate_value = |action: usize| {
            self.summary.average_clusters(|cluster| {
                let local = &self.summary.clusters[cluster].actions[action];
                local.offset_scale * region.gradients[(cluster, action)].hypot(local.gradient_error)
            })
        };
        let is_manual =
            |&action: &usize| !has_constraint && (region.is_at_frontier || !self.effects.filters[action].is_dithered());
        MANUAL_VALUE * (0..self.baselines.len()).filter(is_manual).map(estimate_value).sum::<f32>()
    }

    /// Returns the standard deviation of the gain from replacing the plant's controller by the baseline.
    pub(super) fn estimate_baseline_error(&self, region: &TrustRegion) -> f32 {
        let estimate_error = |action: usize| {
            (BASELINE_ERROR + HELD_BASELINE_ERROR * self.effects.filters[action].persistence)
                * self.summary.average_clusters(|cluster| {
                    let local = &self.summary.clusters[cluster].actions[action];
                    let relative_scale =
                        local.offset_scale / (LARGE_OFFSET_FRACTION * self.summary.actions[action].task_range);
                    relative_scale.powi(2).max(1.0)
                        * local.offset_scale
                        * region.gradients[(cluster, action)].hypot(local.gradient_error)
                })
        };
        (0..self.baselines.len()).map(estimate_error).fold(0.0, f32::hypot)
    }
}

/// Returns the gain from each action: a precision-weighted mean of what the site's effects and its peers' predict.
pub fn estimate_gains(model: &SiteModel, policy: &SitePolicy, region: &TrustRegion) -> Vec<Gain> {
    let effects = &model.effects;
    let trajectory = model.replay.run_policy(policy, effects, region);
    let estimate_gain = |action: usize| {
        let filter = &effects.filters[action];
        let count = filter.count_features();
        let predict_gain = |coefficients: &pessimist_nn::Matrix| {
            let get_term = |index: usize| {
                trajectory.features[action * count + index] * coefficients[(action * count + index, REWARD)]
            };
            let (mut level, mut timing, mut squares) = (0.0_f32, 0.0, 0.0_f32);
            for index in 0..count {
                match filter.get_function_index(index) {
                    Some(0) => level += get_term(index),
                    Some(_) => timing += get_term(index),
                    None => squares += get_term(index),
                }
            }
            // Neither increasing returns nor draining a store can last, so they count only as losses.
            let level = if filter.fills_store { level.min(0.0) } else { level };
            (level + timing + squares.min(0.0)) * invert_scale(model.reward_scale)
        };
        let own_error = compute_jackknife_error(&effects.replicates.iter().map(predict_gain).collect::<Vec<_>>());
        let offsets = copy_column(&trajectory.offsets, action);
        let peer_gains: Vec<f32> = region.peers[action]
            .iter()
            .filter(|peer| peer.is_near)
            .map(|peer| compute_dot_product(&peer.gradients, &offsets))
            .collect();
        let (fleet_gain, fleet_errors) = compute_robust_moments(&peer_gains);
        let extrapolated_gain = compute_dot_product(
            &copy_column(&region.gradients, action),
            &copy_column(&trajectory.extrapolations, action),
        );
        let magnitudes: Vec<f32> = offsets.iter().map(|offset| offset.abs()).collect();
        let bias = SELECTION_BIAS * compute_dot_product(&copy_column(&region.gradient_errors, action), &magnitudes);
        let own_weight = region.own_weights[action];
        let mean = own_weight * (predict_gain(&effects.coefficients) - bias) + (1.0 - own_weight) * fleet_gain
            - EXTRAPOLATION_DISCOUNT * extrapolated_gain.abs();
        Gain {
            mean,
            linear: compute_dot_product(&copy_column(&region.gradients, action), &offsets),
            sampling_errors: fleet_errors
                .map(|error| (own_weight * own_error).hypot((1.0 - own_weight) * PEER_SPREAD_FRACTION * error)),
            systematic_error: (if filter.fills_store { STORE_MODEL_ERROR } else { MODEL_ERROR } * mean)
                .hypot(EXTRAPOLATION_ERROR * extrapolated_gain),
        }
    };
    (0..effects.filters.len()).map(estimate_gain).collect()
}
