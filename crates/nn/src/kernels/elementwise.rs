//! Parameter updates, and the check for non-finite values.

use super::vector::Vector;

/// The magnitude below which an Adam moment has no effect beside Adam's epsilon. Moments decay toward 0 for a unit that
/// is never active, and subnormal arithmetic is slow on many CPUs.
const SMALLEST_MOMENT: f32 = 1e-30;

/// One Adam update, with the bias corrections folded into `step_size` and `epsilon`.
pub struct AdamStep<'a> {
    pub parameters: &'a mut [f32],
    pub gradient: &'a [f32],
    pub first_moments: &'a mut [f32],
    pub second_moments: &'a mut [f32],
    pub decays: [f32; 2],
    pub step_size: f32,
    pub epsilon: f32,
    /// The factor that weight decay applies to the parameters.
    pub retention: f32,
}

// The loops below work on unaligned slices of any length, and the compiler vectorizes them.

pub fn apply_adam<V: Vector>(step: AdamStep) {
    let AdamStep { decays: [first_decay, second_decay], step_size, epsilon, retention, .. } = step;
    V::run_with_features(
        #[inline(always)]
        move || {
            let flush_to_zero = |moment: f32| if moment.abs() < SMALLEST_MOMENT { 0.0 } else { moment };
            let moments = step.first_moments.iter_mut().zip(step.second_moments);
            for ((parameter, &gradient), (first, second)) in step.parameters.iter_mut().zip(step.gradient).zip(moments)
            {
                let mean = flush_to_zero(first_decay * *first + (1.0 - first_decay) * gradient);
                let variance = flush_to_zero(second_decay * *second + (1.0 - second_decay) * gradient * gradient);
                *parameter = *parameter * retention - step_size * mean / (variance.sqrt() + epsilon);
                (*first, *second) = (mean, variance);
            }
        },
    );
}

pub fn blend_values<V: Vector>(target: &mut [f32], source: &[f32], rate: f32) {
    V::run_with_features(
        #[inline(always)]
        move || {
            for (target, source) in target.iter_mut().zip(source) {
                *target += rate * (source - *target);
            }
        },
    );
}

pub fn are_all_finite<V: Vector>(values: &[f32]) -> bool {
    V::run_with_features(
        #[inline(always)]
        move || {
            let mut largest_magnitude = 0;
            for value in values {
                largest_magnitude = value.abs().to_bits().max(largest_magnitude);
            }
            largest_magnitude < f32::INFINITY.to_bits()
        },
    )
}
