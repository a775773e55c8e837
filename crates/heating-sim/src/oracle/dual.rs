//! Forward-mode automatic differentiation of one simulator step.

use std::array;
use std::ops::{Add, Div, Mul, Sub};

use crate::real::Real;

/// A value with its partial derivatives with respect to `N` variables.
#[derive(Clone, Copy)]
pub(super) struct Dual<const N: usize> {
    value: f32,
    pub partials: [f32; N],
}

impl<const N: usize> Dual<N> {
    pub fn create_variable(value: f32, variable_index: usize) -> Self {
        Self { value, partials: array::from_fn(|index| f32::from(index == variable_index)) }
    }

    /// Applies a function of two arguments that has the given `value` and `derivatives`.
    #[inline]
    fn apply_binary_function(self, other: Self, value: f32, derivatives: (f32, f32)) -> Self {
        let partials = array::from_fn(|i| derivatives.0 * self.partials[i] + derivatives.1 * other.partials[i]);
        Self { value, partials }
    }
}

impl<const N: usize> From<f32> for Dual<N> {
    fn from(value: f32) -> Self {
        Self { value, partials: [0.0; N] }
    }
}

impl<const N: usize> Real for Dual<N> {
    fn get_value(self) -> f32 {
        self.value
    }

    #[inline]
    fn apply_function(self, value: f32, derivative: f32) -> Self {
        Self { value, partials: self.partials.map(|partial| partial * derivative) }
    }
}

/// Implements an operator for `Dual` and `f32` right-hand sides, given its derivatives in both operands.
macro_rules! implement_operator {
    ($trait:ident, $method:ident, |$left:pat_param, $right:pat_param| $derivatives:expr) => {
        impl<const N: usize> $trait for Dual<N> {
            type Output = Self;

            #[inline]
            fn $method(self, other: Self) -> Self {
                let ($left, $right) = (self.value, other.value);
                self.apply_binary_function(other, self.value.$method(other.value), $derivatives)
            }
        }

        impl<const N: usize> $trait<f32> for Dual<N> {
            type Output = Self;

            #[inline]
            fn $method(self, other: f32) -> Self {
                let ($left, $right) = (self.value, other);
                self.apply_function(self.value.$method(other), $derivatives.0)
            }
        }
    };
}

implement_operator!(Add, add, |_, _| (1.0, 1.0));
implement_operator!(Sub, sub, |_, _| (1.0, -1.0));
implement_operator!(Mul, mul, |left, right| (right, left));
implement_operator!(Div, div, |left, right| (1.0 / right, -left / (right * right)));
