//! A cost that advice builds up over days, as fouling does. It also raises the cost of the baseline blocks, so the
//! smoother's states would attribute most of it to a higher price.
//!
//! Unlike a price, it falls a little in each baseline block and recovers over the following days. Its size is the
//! coefficient of a moving average of the advised time, estimated by generalized least squares: the smoother's filter
//! whitens that average as it does the residual (Durbin and Koopman, 2012, section 6.2).

use serde::{Deserialize, Serialize};

use crate::regression::add_scaled;
use crate::settings::HOURS_PER_DAY;

/// The time constants of the moving averages, in blocks. The first absorbs stored heat that settles somewhat more slowly
/// than declared, which would otherwise be extrapolated to days.
pub(super) const TIME_CONSTANT_BLOCKS: [f64; 2] = [0.7, 5.0];
/// The index of the moving average whose coefficient is the lasting cost.
pub(super) const SLOW: usize = 1;
/// The time constant with which evidence expires, since the policy and the plant change.
const EVIDENCE_HOURS: f64 = 180.0 * HOURS_PER_DAY;
/// The prior standard deviation of each coefficient, as a fraction of the cost.
const PRIOR_DEVIATION: f64 = 0.3;
/// The standard score from which long baseline blocks test a lasting cost.
const MIN_SUSPECTED_SCORE: f64 = 2.0;
/// The standard score from which a lasting cost invalidates a measured saving.
const MIN_PROBABLE_SCORE: f64 = 3.0;
/// The standard score from which a lasting cost is charged. It is high, since a test begins after a rise of the cost,
/// which noise also takes back, and since a paused plant gathers no evidence that could refute it.
const MIN_CHARGED_SCORE: f64 = 4.0;
/// The smallest lasting cost that counts, as a fraction of the cost.
const MIN_FRACTION: f64 = 0.01;
/// The length of a long baseline block, and the least time between two, in blocks.
const TEST_BLOCK_COUNT: f64 = 6.0;

/// The fraction of the cost that continuous advice adds over days, and its standard score.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LastingCost {
    fraction: f64,
    score: f64,
    /// Whether `score` has exceeded [`MIN_PROBABLE_SCORE`] since it was last below [`MIN_SUSPECTED_SCORE`]. Without this
    /// hysteresis, noise would turn a saving's figure on and off.
    #[serde(default)]
    was_probable: bool,
}

impl LastingCost {
    fn get_fraction(self, min_score: f64) -> Option<f64> {
        (self.score > min_score && self.fraction > MIN_FRACTION).then_some(self.fraction)
    }

    pub fn get_probable_fraction(self) -> Option<f64> {
        self.get_fraction(if self.was_probable { MIN_SUSPECTED_SCORE } else { MIN_PROBABLE_SCORE })
    }

    pub fn get_charged_fraction(self) -> f64 {
        self.get_fraction(MIN_CHARGED_SCORE).unwrap_or(0.0)
    }
}

/// While a lasting cost is suspected, long baseline blocks alternate with the usual schedule. In one of them, most of
/// such a cost fades, and a price stays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LastingCostTest {
    /// The blocks until the next long one may begin.
    remaining_block_count: f64,
}

impl LastingCostTest {
    /// A cost below the measured relative `gain` harms nobody, and is not worth a test. A test forgoes that gain, so
    /// a larger one needs a higher score.
    pub fn advance_time(&mut self, block_count: f64, cost: LastingCost, gain: f64) {
        const GAIN_PER_SCORE: f64 = 0.1;
        self.remaining_block_count = (self.remaining_block_count - block_count).max(0.0);
        let min_score = (gain / GAIN_PER_SCORE).clamp(MIN_SUSPECTED_SCORE, MIN_PROBABLE_SCORE);
        if self.remaining_block_count == 0.0 && cost.get_fraction(min_score) > Some(gain) {
            self.remaining_block_count = 2.0 * TEST_BLOCK_COUNT;
        }
    }

    pub fn needs_baseline(self) -> bool {
        self.remaining_block_count > TEST_BLOCK_COUNT
    }
}

/// For each moving average, the sums of its innovation times those of both averages and of the residual.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LastingCostEvidence([[f64; 3]; 2]);

impl LastingCostEvidence {
    /// `innovations` are those of the moving averages and then of the residual.
    pub fn add_sample(&mut self, innovations: [f64; 3], precision: f64, elapsed_hours: f64) {
        let retention = (-elapsed_hours / EVIDENCE_HOURS).exp();
        for (sums, innovation) in self.0.iter_mut().zip(innovations) {
            *sums = sums.map(|sum| retention * sum);
            add_scaled(sums, &innovations, precision * innovation);
        }
    }

    pub fn estimate_cost(&self, earlier: LastingCost) -> LastingCost {
        let [[fast_square, cross, fast_sum], [_, slow_square, slow_sum]] = self.0;
        let prior_precision = PRIOR_DEVIATION.powi(-2);
        let overlap = cross / (fast_square + prior_precision);
        let precision = slow_square + prior_precision - overlap * cross;
        let cost = (slow_sum - overlap * fast_sum) / precision;
        let was_probable = earlier.get_probable_fraction().is_some();
        LastingCost { fraction: cost, score: cost * precision.max(0.0).sqrt(), was_probable }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_probable_cost_remains_until_it_is_no_longer_suspected() {
        let mut cost = LastingCost::default();
        for (score, expected) in [(2.9, false), (3.5, true), (2.9, true), (2.1, true), (1.9, false), (2.9, false)] {
            // The precision is 100.
            let evidence = LastingCostEvidence([[0.0; 3], [0.0, 100.0 - PRIOR_DEVIATION.powi(-2), 10.0 * score]]);
            cost = evidence.estimate_cost(cost);
            assert_eq!(cost.get_probable_fraction().is_some(), expected, "{score}");
        }
    }
}
