//! The smooth activations. ReLU is fused into the products instead.

use std::f32::consts::{LN_2, LOG2_E};

use bytemuck::cast_slice_mut;

use super::vector::Vector;

/// The bound on the sigmoid's base-2 exponent. It keeps the sigmoid above 1e-12, so that products with it do not become
/// subnormal.
const MAX_EXPONENT: f32 = 40.0;
/// Adding this rounds a value to an integer `n` and leaves the biased exponent `n + 127` in the low bits.
const ROUNDING_OFFSET: f32 = ((3 << 22) + 127) as f32;
/// The Taylor series of `2^x`. Its relative error for `|x| <= 0.5` is below 2e-7.
const EXP2_COEFFICIENTS: [f32; 7] = {
    let (mut coefficients, mut power) = ([1.0; 7], 1);
    while power < 7 {
        coefficients[power] = coefficients[power - 1] * LN_2 / power as f32;
        power += 1;
    }
    coefficients
};

/// Returns the logistic function of `slope * value`.
#[inline(always)]
fn compute_sigmoid<V: Vector>(value: V, slope: f32) -> V {
    let exponent = value * V::broadcast_value(-slope * LOG2_E);
    let exponent =
        exponent.clamp_below(V::broadcast_value(-MAX_EXPONENT)).clamp_above(V::broadcast_value(MAX_EXPONENT));
    let rounded = exponent + V::broadcast_value(ROUNDING_OFFSET);
    let fraction = exponent - (rounded - V::broadcast_value(ROUNDING_OFFSET));
    let mut series = V::broadcast_value(EXP2_COEFFICIENTS[6]);
    for &coefficient in EXP2_COEFFICIENTS[..6].iter().rev() {
        series = V::broadcast_value(coefficient).add_product(series, fraction);
    }
    V::broadcast_value(1.0) / V::broadcast_value(1.0).add_product(series, rounded.shift_into_exponent())
}

/// Returns the activation and its derivative.
#[inline(always)]
fn compute_activation<V: Vector, const IS_TANH: bool>(value: V) -> (V, V) {
    let one = V::broadcast_value(1.0);
    if IS_TANH {
        let output = V::broadcast_value(-1.0).add_product(compute_sigmoid(value, 2.0), V::broadcast_value(2.0));
        (output, one - output * output)
    } else {
        let sigmoid = compute_sigmoid(value, 1.0);
        let output = value * sigmoid;
        (output, sigmoid.add_product(output, one - sigmoid))
    }
}

/// Applies tanh or SiLU to `values` in place, and stores the derivatives if requested.
pub fn apply_activation<V: Vector, const IS_TANH: bool>(values: &mut [f32], derivatives: Option<&mut [f32]>) {
    let values = cast_slice_mut::<f32, V>(values);
    V::run_with_features(
        #[inline(always)]
        move || match derivatives {
            Some(derivatives) => {
                for (value, derivative) in values.iter_mut().zip(cast_slice_mut::<f32, V>(derivatives)) {
                    (*value, *derivative) = compute_activation::<V, IS_TANH>(*value);
                }
            }
            None => {
                for value in values {
                    *value = compute_activation::<V, IS_TANH>(*value).0;
                }
            }
        },
    );
}
