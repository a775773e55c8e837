//! Bounds a soft sensor's loss at a site without the sensor, from the sites that have it.
//!
//! A *drop* is the difference between the soft sensor's source and the constraint at a site's median loss. Unlike the
//! constant, it does not depend on the site's size. An *envelope* is the largest drop that a site's own operation has
//! covered, which needs no sensor.

use pessimist_stats::{compute_covariance, compute_quantile};
use serde::{Deserialize, Serialize};

/// The number of sites with the sensor that a bound needs. A single site could be wrong unnoticed.
const MIN_SITE_COUNT: usize = 2;
/// The distance of the bound above the median drop, in standard deviations, for a large fleet.
const DEVIATION_COUNT: f32 = 1.25;
/// A fleet of `n` sites widens the bound's deviation by `1 + SMALL_FLEET_TERM / n`, as Student's prediction interval
/// does.
const SMALL_FLEET_TERM: f32 = 2.0;
/// The least standard deviation of a drop's logarithm, since a few sites can agree by chance.
const MIN_DEVIATION: f32 = 0.15;
/// The largest spread of the drops above their median, as a multiple of the spread below it.
const MAX_SPREAD_RATIO: f32 = 2.0;
/// The ridge penalty that shrinks [`DropBound::exponent`] toward 1.
const EXPONENT_RIDGE: f32 = 0.5;
/// The permitted values of [`DropBound::exponent`].
const EXPONENT_RANGE: [f32; 2] = [0.5, 1.0];

/// What a site with the sensor reports. Both values are positive.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Calibration {
    pub drop: f32,
    pub envelope: f32,
}

impl Calibration {
    pub fn is_valid(self) -> bool {
        [self.drop, self.envelope].iter().all(|value| value.ln().is_finite())
    }
}

/// An upper prediction bound on a site's drop.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DropBound {
    /// The bound is `factor * envelope ^ exponent`.
    factor: f32,
    exponent: f32,
}

impl DropBound {
    /// `sites` must be valid. `round_up` is applied to each parameter.
    pub fn merge_sites(sites: &[Calibration], round_up: fn(f32) -> f32) -> Option<Self> {
        if sites.len() < MIN_SITE_COUNT {
            return None;
        }
        let (drops, envelopes): (Vec<f32>, Vec<f32>) =
            sites.iter().map(|site| (site.drop.ln(), site.envelope.ln())).unzip();
        let sum_products = |values| compute_covariance(&envelopes, values) as f32 * sites.len() as f32 + EXPONENT_RIDGE;
        let exponent =
            round_up((sum_products(&drops) / sum_products(&envelopes)).clamp(EXPONENT_RANGE[0], EXPONENT_RANGE[1]));
        // The spread is measured above the median, so sites that report too little cannot narrow it. That below the
        // median bounds it, so sites that report too much cannot widen it without limit.
        let residuals = drops.iter().zip(&envelopes).map(|(drop, envelope)| drop - exponent * envelope);
        let [low, median, high] = [0.16, 0.5, 0.84].map(|level| compute_quantile(residuals.clone(), level));
        let spread = (high - median).min(MAX_SPREAD_RATIO * (median - low));
        let deviation = (1.0 + SMALL_FLEET_TERM / sites.len() as f32) * spread.max(MIN_DEVIATION);
        Some(Self { factor: round_up((median + DEVIATION_COUNT * deviation).exp()), exponent })
    }

    /// The result is at least `envelope`, since without the sensor a wasteful operator and a large loss give the same log.
    pub fn predict_drop(self, envelope: f32) -> f32 {
        (self.factor * envelope.powf(self.exponent)).max(envelope)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn merge_drops<const N: usize>(drops: [f32; N]) -> DropBound {
        DropBound::merge_sites(&drops.map(|drop| Calibration { drop, envelope: 4.0 }), |value| value).unwrap()
    }

    #[test]
    fn a_fleet_of_small_losses_does_not_lower_a_large_envelope() {
        assert_eq!(merge_drops([1.0; 8]).predict_drop(20.0), 20.0);
    }

    #[test]
    fn a_quarter_that_reports_too_little_does_not_hide_a_drop_above_the_envelope() {
        assert!(merge_drops([1e-3, 1e-3, 5.0, 5.0, 6.0, 6.0, 7.0, 7.0]).predict_drop(4.0) > 7.0);
    }

    #[test]
    fn one_of_two_sites_cannot_lower_the_bound_below_the_others_drop() {
        for (drop, envelope) in [(1e-3, 4.0), (1e-3, 1e-3), (4.0, 1e3), (1e3, 1e3), (1e-3, 1e3)] {
            let sites = [Calibration { drop: 6.0, envelope: 4.0 }, Calibration { drop, envelope }];
            let bound = DropBound::merge_sites(&sites, |value| value).unwrap().predict_drop(4.0);
            assert!(bound > 6.0, "the bound is {bound} beside drop {drop} and envelope {envelope}");
        }
    }

    #[test]
    fn a_minority_that_reports_too_much_does_not_raise_the_bound_without_limit() {
        for bound in [merge_drops([3.0, 3.3, 1e3]), merge_drops([3.0, 3.0, 3.2, 3.2, 3.4, 3.4, 1e3, 1e3])] {
            assert!(bound.predict_drop(4.0) < 6.0, "{bound:?}");
        }
    }
}
