//! The scalar type of the dynamics, so that one implementation serves both simulation and differentiation.

use std::ops::{Add, Div, Mul, Sub};

pub(crate) trait Real:
    Copy
    + From<f32>
    + Add<Output = Self>
    + Sub<Output = Self>
    + Mul<Output = Self>
    + Div<Output = Self>
    + Add<f32, Output = Self>
    + Sub<f32, Output = Self>
    + Mul<f32, Output = Self>
{
    fn get_value(self) -> f32;

    /// Applies a function that has the given `value` and `derivative` at `self`.
    fn apply_function(self, value: f32, derivative: f32) -> Self;

    /// Clamps to `[low, high]`. NaN stays NaN, so that a broken policy gets no finite score.
    fn clamp_to(self, low: f32, high: f32) -> Self {
        let value = self.get_value();
        self.apply_function(value.clamp(low, high), f32::from(low < value && value < high))
    }

    fn clamp_below(self, low: f32) -> Self {
        self.clamp_to(low, f32::INFINITY)
    }

    fn compute_square_root(self) -> Self {
        let root = self.get_value().sqrt();
        self.apply_function(root, 0.5 / root)
    }

    fn compute_sigmoid(self) -> Self {
        let sigmoid = 1.0 / (1.0 + (-self.get_value()).exp());
        self.apply_function(sigmoid, sigmoid * (1.0 - sigmoid))
    }

    /// Returns `max(self, 0)`, smoothed over about `width`.
    fn compute_softplus(self, width: f32) -> Self {
        let scaled = self.get_value() / width;
        if scaled > 15.0 {
            return self;
        }
        let exponential = scaled.max(-30.0).exp();
        self.apply_function(width * (1.0 + exponential).ln(), exponential / (1.0 + exponential))
    }
}

impl Real for f32 {
    fn get_value(self) -> f32 {
        self
    }

    fn apply_function(self, value: f32, _derivative: f32) -> Self {
        value
    }
}
