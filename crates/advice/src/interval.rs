//! Intervals that stay valid however often the result is read.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The probability that the interval ever excludes the true value.
const ERROR_PROBABILITY: f64 = 0.1;
/// The precision of the mixture over standardised effects. This value gives narrow intervals for 6 to 100 blocks.
const MIXTURE_PRECISION: f64 = 1.0;
/// See `journal/trials.md`.
const CARRY_OVER_FRACTION: f64 = 0.3;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Interval {
    pub mean: f64,
    pub lower: f64,
    pub upper: f64,
}

impl Interval {
    /// Returns the confidence sequence of the scale-invariant Gaussian mixture martingale, a sequential t-test, or
    /// `None` while `sample_count` is too small for it to be finite.
    pub(crate) fn from_mean(mean: f64, standard_error: f64, sample_count: usize) -> Option<Self> {
        let count = sample_count as f64;
        let total_precision = count + MIXTURE_PRECISION;
        let threshold = (ERROR_PROBABILITY.powi(2) * MIXTURE_PRECISION / total_precision).powf(count.recip());
        let fraction = (1.0 - threshold) * total_precision / count;
        let radius = standard_error * ((count - 1.0) * fraction / (1.0 - fraction)).sqrt();
        (fraction < 1.0 && (mean + radius).is_finite()).then_some(Self {
            mean,
            lower: mean - radius,
            upper: mean + radius,
        })
    }

    /// Effects that outlast half a block make the baseline blocks resemble the policy's, and so understate a difference.
    pub(crate) fn allow_carry_over(self) -> Self {
        let bias = CARRY_OVER_FRACTION * self.mean;
        Self { lower: self.lower + bias.min(0.0), upper: self.upper + bias.max(0.0), ..self }
    }
}

impl fmt::Display for Interval {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { mean, lower, upper } = self;
        let digits = (1.0 - (upper - lower).log10().floor()).clamp(0.0, 6.0) as usize;
        write!(formatter, "{mean:.digits$} ({lower:.digits$} to {upper:.digits$})")
    }
}

/// The part of a measured saving that a site reports to the alliance. It reveals no cost.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PercentEstimate {
    pub percent: Interval,
    pub standard_error_percent: f64,
    pub baseline_block_count: usize,
}

impl PercentEstimate {
    /// Returns the mean over plants, which randomise independently, with Satterthwaite's degrees of freedom.
    pub fn pool_plants(plants: &[Self]) -> Option<Self> {
        let sum_plants = |get_value: fn(&Self) -> f64| plants.iter().map(get_value).sum::<f64>();
        let variance = sum_plants(|plant| plant.standard_error_percent.powi(2));
        let spread =
            sum_plants(|plant| plant.standard_error_percent.powi(4) / (plant.baseline_block_count as f64 - 1.0));
        let min_count = plants.iter().map(|plant| plant.baseline_block_count).min()?;
        let effective_count = ((1.0 + variance * variance / spread).round() as usize).max(min_count);
        let (mean, standard_error_percent) =
            (sum_plants(|plant| plant.percent.mean) / plants.len() as f64, variance.sqrt() / plants.len() as f64);
        Some(Self {
            percent: Interval::from_mean(mean, standard_error_percent, effective_count)?.allow_carry_over(),
            standard_error_percent,
            baseline_block_count: sum_plants(|plant| plant.baseline_block_count as f64) as usize,
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn looking_after_every_sample_rarely_finds_a_saving_that_does_not_exist() {
        let mut rng = StdRng::seed_from_u64(0);
        let mut is_ever_positive = || {
            let (mut sum, mut square_sum) = (0.0, 0.0);
            (1..200).any(|count| {
                let value: f64 = (0..6).map(|_| rng.random_range(-1.0..1.0)).sum();
                (sum, square_sum) = (sum + value, square_sum + value * value);
                let mean = sum / count as f64;
                let standard_error = ((square_sum / count as f64 - mean * mean) / (count - 1) as f64).sqrt();
                Interval::from_mean(mean, standard_error, count).is_some_and(|interval| interval.lower > 0.0)
            })
        };
        let error_count = (0..4000).filter(|_| is_ever_positive()).count();
        assert!((40..200).contains(&error_count), "{error_count}");
    }

    #[test]
    fn pooling_four_plants_halves_the_standard_error() {
        let plants = [1.0, 2.0, 3.0, 6.0].map(|mean| PercentEstimate {
            percent: Interval::from_mean(mean, 1.0, 11).unwrap(),
            standard_error_percent: 1.0,
            baseline_block_count: 11,
        });
        assert_eq!(
            PercentEstimate::pool_plants(&plants).unwrap().percent,
            Interval::from_mean(3.0, 0.5, 41).unwrap().allow_carry_over()
        );
        assert_eq!(PercentEstimate::pool_plants(&[]), None);
    }
}
