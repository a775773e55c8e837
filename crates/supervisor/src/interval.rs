//! Intervals that stay valid however often the result is read.

use std::fmt;

use pessimist_types::GainInterval;
use serde::{Deserialize, Serialize};

/// The probability that the interval ever excludes the true value.
const ERROR_PROBABILITY: f64 = 0.1;
/// The precision of the mixture over standardised effects. This value gives narrow intervals for 6 to 100 blocks.
const MIXTURE_PRECISION: f64 = 1.0;
/// The fraction of a measured effect that its carry-over into the baseline blocks may hide. It exceeds the largest mean
/// understatement in `journal/decisions/supervisor/measured-savings.md`.
const CARRY_OVER_FRACTION: f64 = 0.15;
/// The bound on each term of a sum, whose fourth power must stay finite.
pub(crate) const MAX_AMOUNT: f64 = 1e50;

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

    /// Returns `None` unless the result is finite. `factor` is positive.
    pub fn scale_bounds(self, factor: f64) -> Option<Self> {
        let [mean, lower, upper] = [self.mean, self.lower, self.upper].map(|value| factor * value);
        (upper - lower).is_finite().then_some(Self { mean, lower, upper })
    }

    /// Returns the number of decimals that show the width with two significant digits.
    pub fn count_decimals(&self) -> usize {
        (1.0 - (self.upper - self.lower).log10().floor()).clamp(0.0, 6.0) as usize
    }

    /// Effects that outlast half a block make the baseline blocks resemble the policy's, and so understate a difference.
    /// `hidden_amount` is a measurement of that. Stored energy can bias it either way, by up to `allowance`.
    pub(crate) fn allow_carry_over(self, allowance: f64, hidden_amount: f64) -> Self {
        let sign = self.mean.signum();
        let bias = sign * (CARRY_OVER_FRACTION * self.mean.abs()).max(sign * hidden_amount);
        Self { lower: self.lower + bias.min(-allowance), upper: self.upper + bias.max(allowance), ..self }
    }
}

impl From<Interval> for GainInterval {
    fn from(Interval { mean, lower, upper }: Interval) -> Self {
        Self { mean, lower, upper }
    }
}

impl fmt::Display for Interval {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let digits = self.count_decimals();
        // Adding 0 removes the sign of a value that rounds to 0.
        let scale = 10f64.powi(digits as i32);
        let [mean, lower, upper] =
            [self.mean, self.lower, self.upper].map(|value| (value * scale).round() / scale + 0.0);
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
    fn convert_estimate(&self) -> Estimate {
        Estimate {
            interval: self.percent,
            standard_error: self.standard_error_percent,
            sample_count: self.baseline_block_count,
        }
    }

    /// Returns false for values that no measurement gives.
    pub fn is_valid(&self) -> bool {
        self.convert_estimate().is_summable() && u32::try_from(self.baseline_block_count).is_ok()
    }

    /// Returns the mean over the valid `plants`, which randomise independently.
    pub fn pool_plants(plants: &[Self]) -> Option<Self> {
        let plants: Vec<_> = plants.iter().filter(|plant| plant.is_valid()).collect();
        let sum = Estimate::sum_independent(&plants.iter().map(|plant| plant.convert_estimate()).collect::<Vec<_>>())?;
        Some(Self {
            percent: sum.interval.scale_bounds((plants.len() as f64).recip())?,
            standard_error_percent: sum.standard_error / plants.len() as f64,
            baseline_block_count: plants.iter().map(|plant| plant.baseline_block_count).sum(),
        })
    }
}

/// `interval` covers the random error, and an allowance for carry-over.
#[derive(Clone, Copy)]
pub(crate) struct Estimate {
    pub interval: Interval,
    pub standard_error: f64,
    pub sample_count: usize,
}

impl Estimate {
    /// Returns whether any number of such estimates have a sum. One that a faulty site has sent may have none.
    pub fn is_summable(&self) -> bool {
        let Interval { mean, lower, upper } = self.interval;
        [mean, lower, upper, self.standard_error].iter().all(|value| value.abs() < MAX_AMOUNT)
            && Interval::from_mean(mean, self.standard_error, self.sample_count).is_some()
    }

    /// Uses Satterthwaite's degrees of freedom.
    pub fn sum_independent(terms: &[Self]) -> Option<Self> {
        let sum_terms = |get_value: fn(&Self) -> f64| terms.iter().map(get_value).sum::<f64>();
        let variance = sum_terms(|term| term.standard_error.powi(2));
        let spread = sum_terms(|term| term.standard_error.powi(4) / (term.sample_count as f64 - 1.0));
        let min_count = terms.iter().map(|term| term.sample_count).min()?;
        Self::sum_samples(terms, ((1.0 + variance * variance / spread).round() as usize).max(min_count))
    }

    /// Sums independent `terms`, whose variances together rest on `sample_count` samples.
    pub fn sum_samples(terms: &[Self], sample_count: usize) -> Option<Self> {
        let variance: f64 = terms.iter().map(|term| term.standard_error.powi(2)).sum();
        let mean = terms.iter().map(|term| term.interval.mean).sum();
        let mut interval = Interval::from_mean(mean, variance.sqrt(), sample_count)?;
        // An allowance for carry-over is a bias, which does not shrink with the number of terms.
        for term in terms {
            let random = Interval::from_mean(term.interval.mean, term.standard_error, term.sample_count)?;
            interval.lower += (term.interval.lower - random.lower).min(0.0);
            interval.upper += (term.interval.upper - random.upper).max(0.0);
        }
        Some(Self { interval, standard_error: variance.sqrt(), sample_count })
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
    fn pooling_four_plants_halves_the_standard_error_but_not_the_allowance() {
        let plants = [1.0, 2.0, 3.0, 6.0].map(|mean| PercentEstimate {
            percent: Interval::from_mean(mean, 1.0, 11).unwrap().allow_carry_over(2.0, 0.0),
            standard_error_percent: 1.0,
            baseline_block_count: 11,
        });
        let expected = Interval::from_mean(3.0, 0.5, 41).unwrap().allow_carry_over(2.0, 0.0);
        let pooled = PercentEstimate::pool_plants(&plants).unwrap().percent;
        assert!((pooled.lower - expected.lower).abs() + (pooled.upper - expected.upper).abs() < 1e-9, "{pooled}");
        assert_eq!(PercentEstimate::pool_plants(&[]), None);
    }
}
