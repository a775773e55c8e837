//! Layer normalization and parameter updates.

use super::vector::{Vector, cast_rows, cast_rows_mut};

const LAYER_NORM_EPSILON: f32 = 1e-5;
/// Adam's moments decay toward 0 for a unit that is never active, and subnormal arithmetic is slow on many CPUs.
/// Moments below this have no effect beside Adam's epsilon.
const SMALLEST_MOMENT: f32 = 1e-30;

/// Layer normalization (Ba et al., 2016) of one panel.
pub struct Normalization<'a> {
    pub gains: &'a [f32],
    pub shifts: &'a [f32],
    /// The smallest output: 0 for ReLU, negative infinity for no activation.
    pub floor: f32,
    /// One row per feature, normalized in place, and a last row that receives the reciprocal standard deviations.
    pub values: &'a mut [f32],
    pub output: &'a mut [f32],
}

pub fn normalize<V: Vector, const N: usize>(Normalization { gains, shifts, floor, values, output }: Normalization) {
    let (scale_row, rows) = cast_rows_mut::<V, N>(values).split_last_mut().expect("values has a row of scales");
    V::run_with_features(
        #[inline(always)]
        move || {
            let share = V::splat((rows.len() as f32).recip());
            let (mut means, mut scales) = ([V::zeroed(); N], [V::zeroed(); N]);
            for row in rows.iter() {
                for vector in 0..N {
                    means[vector] = means[vector].add_product(row[vector], share);
                }
            }
            for row in rows.iter() {
                for vector in 0..N {
                    let deviation = row[vector] - means[vector];
                    scales[vector] = scales[vector].add_product(deviation, deviation);
                }
            }
            for scale in &mut scales {
                *scale = V::splat(1.0) / V::splat(LAYER_NORM_EPSILON).add_product(*scale, share).sqrt();
            }
            *scale_row = scales;
            let parameters = gains.iter().zip(shifts);
            for ((row, output), (&gain, &shift)) in rows.iter_mut().zip(cast_rows_mut::<V, N>(output)).zip(parameters) {
                for vector in 0..N {
                    let normalized = (row[vector] - means[vector]) * scales[vector];
                    row[vector] = normalized;
                    output[vector] =
                        V::splat(shift).add_product(normalized, V::splat(gain)).clamp_below(V::splat(floor));
                }
            }
        },
    );
}

/// The backward pass of a [`Normalization`].
pub struct NormalizationGradient<'a> {
    pub gains: &'a [f32],
    /// What the forward pass left in `values`.
    pub normalized: &'a [f32],
    pub deltas: &'a [f32],
    pub input_deltas: &'a mut [f32],
}

pub fn backpropagate_normalization<V: Vector, const N: usize>(gradient: NormalizationGradient) {
    let NormalizationGradient { gains, normalized, deltas, input_deltas } = gradient;
    let (&scales, rows) = cast_rows::<V, N>(normalized).split_last().expect("normalized has a row of scales");
    let (deltas, input_deltas) = (cast_rows::<V, N>(deltas), cast_rows_mut::<V, N>(input_deltas));
    V::run_with_features(
        #[inline(always)]
        move || {
            let share = (rows.len() as f32).recip();
            let (mut means, mut projections) = ([V::zeroed(); N], [V::zeroed(); N]);
            for ((row, deltas), &gain) in rows.iter().zip(deltas).zip(gains) {
                for vector in 0..N {
                    let delta = deltas[vector] * V::splat(gain * share);
                    means[vector] = means[vector] + delta;
                    projections[vector] = projections[vector].add_product(delta, row[vector]);
                }
            }
            for (((row, deltas), &gain), output) in rows.iter().zip(deltas).zip(gains).zip(input_deltas) {
                for vector in 0..N {
                    let correction = means[vector].add_product(row[vector], projections[vector]);
                    output[vector] = (deltas[vector] * V::splat(gain) - correction) * scales[vector];
                }
            }
        },
    );
}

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
            let flush = |moment: f32| if moment.abs() < SMALLEST_MOMENT { 0.0 } else { moment };
            let moments = step.first_moments.iter_mut().zip(step.second_moments);
            for ((parameter, &gradient), (first, second)) in step.parameters.iter_mut().zip(step.gradient).zip(moments)
            {
                let mean = flush(first_decay * *first + (1.0 - first_decay) * gradient);
                let variance = flush(second_decay * *second + (1.0 - second_decay) * gradient * gradient);
                *parameter = *parameter * retention - step_size * mean / (variance.sqrt() + epsilon);
                (*first, *second) = (mean, variance);
            }
        },
    );
}

pub fn blend<V: Vector>(target: &mut [f32], source: &[f32], rate: f32) {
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
