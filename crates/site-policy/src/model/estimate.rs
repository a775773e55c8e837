//! The gain of a site policy over the baseline, with its uncertainty. Gains are in reward units per step.

use pessimist_nn::Matrix;

use super::conditions::Condition;
use crate::jackknife::Jackknife;
use crate::policy::GainEstimate;
use crate::statistics::add_scaled;

/// The 95% quantile of Student's t for the jackknife's 31 degrees of freedom.
const INTERVAL_QUANTILE: f32 = 1.7;
/// The standard deviation of the model's bias, as a fraction of the gain.
const MODEL_ERROR: f32 = 0.25;
/// The uncertainty of the value of the own controller's offsets, as a fraction of the effect of their standard
/// deviation. They may have a purpose that the baseline misses, such as answering complaints.
const OWN_OFFSET_VALUE: f32 = 0.15;

/// Returns the gain that the gradients predict for one action's `offsets` in each cluster, and the loss by curvature.
pub fn estimate_action_gain(conditions: &[Condition], offsets: &Matrix, action: usize) -> (Jackknife, f32) {
    let (mut gain, mut loss) = (Jackknife { value: 0.0, replicates: Vec::new() }, 0.0);
    for Condition { cluster, weight, actions, .. } in conditions {
        let (offset, local) = (offsets[(*cluster, action)], &actions[action]);
        gain.value += weight * offset * local.gradient.value;
        gain.replicates.resize(local.gradient.replicates.len(), 0.0);
        add_scaled(&mut gain.replicates, weight * offset, &local.gradient.replicates);
        loss += weight * offset * offset * local.curvature;
    }
    (gain, loss)
}

pub fn create_interval(conditions: &[Condition], mean: f32, standard_error: f32) -> GainEstimate {
    let measure_effect = |condition: &Condition| {
        let effects = (condition.actions.iter())
            .map(|local| local.own_scale * local.gradient.value.hypot(local.gradient.compute_error()));
        condition.weight * effects.fold(0.0, f32::hypot)
    };
    let baseline_error = OWN_OFFSET_VALUE * conditions.iter().map(measure_effect).sum::<f32>();
    let radius = INTERVAL_QUANTILE * standard_error.hypot(baseline_error).hypot(MODEL_ERROR * mean);
    GainEstimate { mean: mean.into(), lower: (mean - radius).into(), upper: (mean + radius).into() }
}

/// Adds an independent gain to `estimate`. An estimate of 0 stands for actions that keep their baseline, without an error.
pub fn add_gain(estimate: GainEstimate, gain: f32, standard_error: f32) -> GainEstimate {
    let own_radius = if estimate.mean > 0.0 { estimate.upper - estimate.mean } else { 0.0 };
    let (mean, radius) =
        (estimate.mean + f64::from(gain), own_radius.hypot((INTERVAL_QUANTILE * standard_error).into()));
    GainEstimate { mean, lower: mean - radius, upper: mean + radius }
}
