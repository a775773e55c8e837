//! Bounds the delayed actions by the smallest recent margins, without a measured sensitivity.
//!
//! A margin that responds over many hours filters the dither out, so `response` finds no barrier for it, and it keeps
//! falling after a fallback. See journal/comfort-violations.md.

use super::response::MarginResponse;
use super::{Design, Sample};
use crate::regression::{compute_dot, compute_mean};

/// The candidate time constants, in blocks, of two lags in series between an action and a margin.
const LAG_BLOCK_FRACTIONS: [f64; 4] = [0.01, 0.075, 0.2, 0.4];
/// A margin bounds the actions for this many blocks, so that the bound covers the daily cycle.
const MEMORY_BLOCK_COUNT: i64 = 6;
/// The usable fraction of the deviation at which a margin is predicted to be 0.
const USABLE_FRACTION: f64 = 0.7;

/// The headroom that one margin leaves to one action.
#[derive(Clone)]
pub(super) struct Headroom {
    pub action: usize,
    margin: usize,
    lag_block_fraction: f64,
    /// The margin's change per unit of the action if the action caused all of the margin's variation.
    max_sensitivity: f64,
}

impl Headroom {
    /// Selects the dithered action and the lag that correlate best with `margin`. Returns `None` if it is not measured.
    pub fn from_samples(design: &Design, samples: &[Sample], margin: usize) -> Option<Self> {
        let measured = samples.iter().filter(|sample| sample.margins[margin] != 0.0);
        let first_sample = measured.clone().next()?;
        let margins = subtract_mean(measured.clone().map(|sample| sample.margins[margin].into()).collect());
        let fit_lag = |(action, lag_block_fraction): (usize, f64)| {
            let mut lags = [f64::from(first_sample.action[action]); 2];
            let advance_lags = |sample: &Sample| {
                design.advance_lags(&mut lags, &[lag_block_fraction; 2], sample.action[action].into());
                lags[1]
            };
            let actions = subtract_mean(measured.clone().map(advance_lags).collect());
            let [action_norm, margin_norm] = [&actions, &margins].map(|values| compute_dot(values, values).sqrt());
            let max_sensitivity = margin_norm / action_norm;
            let headroom = Self { action, margin, lag_block_fraction, max_sensitivity };
            (compute_dot(&actions, &margins).abs() / action_norm, headroom)
        };
        let actions = (0..design.amplitudes.len()).filter(|&action| design.amplitudes[action] > 0.0);
        let candidates = actions.flat_map(|action| LAG_BLOCK_FRACTIONS.map(|fraction| (action, fraction)));
        let fits = candidates.map(fit_lag).filter(|fit| fit.1.max_sensitivity.is_normal());
        Some(fits.max_by(|left, right| left.0.total_cmp(&right.0))?.1)
    }

    /// Returns false if an immediate action protects the margin. The bound holds in both directions, because the
    /// measured sign of a slow response is unreliable.
    pub fn is_applicable(&self, responses: &[MarginResponse]) -> bool {
        !responses.get(self.margin).is_some_and(MarginResponse::has_immediate_action)
    }

    /// Returns the bound on the size of the action's deviation in `current`, which follows `samples`.
    pub fn compute_bound(&self, design: &Design, samples: &[Sample], current: &Sample) -> f64 {
        let find_start = |block_count: i64| current.microseconds - block_count * design.schedule.block_microseconds;
        // The earlier samples only initialize the lags.
        let first_index = samples.partition_point(|sample| sample.microseconds < find_start(MEMORY_BLOCK_COUNT + 2));
        let gain = design.compute_lag_gain(self.lag_block_fraction);
        let (mut lags, mut bound) = ([0.0_f64; 2], f64::MAX);
        for sample in samples[first_index..].iter().chain([current]) {
            let margin = f64::from(sample.margins[self.margin]);
            if margin != 0.0 && sample.microseconds >= find_start(MEMORY_BLOCK_COUNT) {
                bound = bound.min(lags[1].abs() + margin / self.max_sensitivity);
            }
            lags[0] += gain * (f64::from(sample.is_followed) * f64::from(sample.deviations[self.action]) - lags[0]);
            lags[1] += gain * (lags[0] - lags[1]);
        }
        USABLE_FRACTION * bound.max(0.0)
    }
}

fn subtract_mean(values: Vec<f64>) -> Vec<f64> {
    let mean = compute_mean(values.iter().copied());
    values.into_iter().map(|value| value - mean).collect()
}
