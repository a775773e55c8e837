//! Sums of piecewise linear functions of single observations.

use pessimist_stats::compute_quantile;
use serde::{Deserialize, Serialize};

use crate::regression::select_rows;
use crate::sample::Sample;

/// The quantiles of an observation at which a curve's slope may change.
const KNOT_LEVELS: [f32; 6] = [0.06, 0.2, 0.4, 0.6, 0.8, 0.94];
/// The fraction by which a curve's slope grows above the logged range, if the curve becomes stricter there. Losses are
/// convex.
const SLOPE_GROWTH: f32 = 0.6;
/// The most terms in a curve, which bounds the regression for a task with many observations.
const MAX_TERM_COUNT: usize = 72;

/// `max(observation, knot)`, or the observation itself without a knot.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Term {
    pub observation_index: usize,
    pub knot: Option<f32>,
}

impl Term {
    pub fn compute_value(self, observation: &[f32]) -> f32 {
        observation[self.observation_index].max(self.knot.unwrap_or(f32::MIN))
    }

    pub fn compute_series(self, sample: &Sample) -> Vec<f32> {
        (0..sample.count_rows()).map(|row| self.compute_value(sample.log.get_observation(row))).collect()
    }
}

pub fn list_terms(sample: &Sample, observation_indices: &[usize]) -> Vec<Term> {
    let rows = sample.spread_rows(4000, 0);
    let stride = (KNOT_LEVELS.len() * observation_indices.len()).div_ceil(MAX_TERM_COUNT);
    let mut terms = Vec::new();
    for &observation_index in observation_indices {
        let values = select_rows(&sample.copy_observation(observation_index), &rows);
        let find_quantile = |level: f32| compute_quantile(values.iter().copied(), level);
        let mut knots: Vec<f32> = KNOT_LEVELS.into_iter().skip(stride - 1).step_by(stride).map(find_quantile).collect();
        let (min, max) = (find_quantile(0.0), find_quantile(1.0));
        knots.retain(|&knot| min < knot && knot < max);
        knots.dedup();
        terms
            .extend([None].into_iter().chain(knots.into_iter().map(Some)).map(|knot| Term { observation_index, knot }));
    }
    terms
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Curve {
    pub intercept: f32,
    /// Each term with its weight.
    pub terms: Vec<(Term, f32)>,
}

impl Curve {
    /// Beyond the logged range of each observation, the curve continues only where `sign * curve` rises.
    pub fn restrict_extrapolation(&mut self, sample: &Sample, sign: f32) {
        for (linear_term, first_slope) in self.terms.clone().into_iter().filter(|(term, _)| term.knot.is_none()) {
            let index = linear_term.observation_index;
            let values = sample.copy_observation(index);
            let [min, max] = [0.001, 0.999].map(|level| compute_quantile(values.iter().copied(), level));
            let terms = self.terms.iter_mut().filter(|(term, _)| term.observation_index == index);
            let mut last_slope = 0.0;
            for (term, weight) in terms {
                term.knot = term.knot.or((sign * first_slope > 0.0).then_some(min));
                last_slope += *weight;
            }
            let change = last_slope * if sign * last_slope < 0.0 { -1.0 } else { SLOPE_GROWTH };
            self.terms.push((Term { observation_index: index, knot: Some(max) }, change));
            self.intercept -= change * max;
        }
    }

    pub fn compute_value(&self, observation: &[f32]) -> f32 {
        self.intercept + self.terms.iter().map(|(term, weight)| weight * term.compute_value(observation)).sum::<f32>()
    }
}
