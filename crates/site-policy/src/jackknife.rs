//! Standard errors and held-out estimates from leaving out one period of a log at a time.

use crate::statistics::{compute_mean, compute_standard_deviation, invert_scale};

pub struct Jackknife {
    /// The estimate from all periods.
    pub value: f32,
    /// The estimates without each period.
    pub replicates: Vec<f32>,
}

impl Jackknife {
    pub fn compute_error(&self) -> f32 {
        compute_standard_deviation(&self.replicates) * (self.replicates.len().saturating_sub(1) as f32).sqrt()
    }

    /// Returns the t-statistic, or 0 without an error estimate.
    pub fn compute_statistic(&self) -> f32 {
        self.value * invert_scale(self.compute_error())
    }

    /// Returns the mean of `select_offset(gradient) * gradient`, where each period alone supplies the second gradient,
    /// as its pseudo-value, and the other periods the first. Selecting noise then gains nothing.
    pub fn cross_validate_gain(&self, select_offset: impl Fn(f32) -> f32) -> f32 {
        let center = compute_mean(self.replicates.iter().copied());
        let factor = self.replicates.len() as f32 - 1.0;
        compute_mean(
            self.replicates.iter().map(|&other| select_offset(other) * (self.value + factor * (center - other))),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn estimate_mean(values: [f32; 4]) -> Jackknife {
        let sum: f32 = values.iter().sum();
        Jackknife { value: sum / 4.0, replicates: values.iter().map(|value| (sum - value) / 3.0).collect() }
    }

    #[test]
    fn error_of_a_mean_is_the_usual_standard_error() {
        // The sample variance is 4, so the standard error is 2 / sqrt(4).
        let mean = estimate_mean([2.0, 2.0, 2.0, 6.0]);
        assert!((mean.compute_error() - 1.0).abs() < 1e-6 && (mean.compute_statistic() - 3.0).abs() < 1e-5);
    }

    #[test]
    fn sign_that_one_period_decides_has_no_held_out_gain() {
        // Both means are 1. Without any one of the second case's periods, the sign is opposite to that period's.
        for (values, expected) in [([0.5, 1.5, 0.5, 1.5], 1.0), ([-1.0, -1.0, -1.0, 7.0], -2.5)] {
            assert!((estimate_mean(values).cross_validate_gain(f32::signum) - expected).abs() < 1e-5);
        }
    }
}
