//! Linear tests of whether a state resembles the logged ones.
//!
//! The first test of each observation bounds its value. The second bounds its residual given the disturbances, which
//! detects an unfamiliar combination of familiar values, such as no flow on a cold day.

use pessimist_nn::Matrix;

use super::sample::{Sample, invert_scale};
use crate::policy::{AffineMap, StateTests};
use crate::statistics::{
    compute_correlation, compute_mean, compute_quantile, compute_slope, copy_column, fit_least_squares, select_columns,
    select_rows,
};

const TAIL: f32 = 0.0002;
/// The bounds of a value and of a residual are widened by these fractions of their distance.
const MARGINS: [f32; 2] = [0.05, 0.2];
/// The least margin, in standard deviations of the observation.
const MIN_MARGIN: f32 = 0.1;
/// A constant observation may differ by this fraction.
const CONSTANT_TOLERANCE: f32 = 0.01;

pub struct Familiarity {
    tests: StateTests,
    /// For each observation, the standardized bounds of the constraints that depend on it alone.
    constraint_bounds: Vec<(f32, f32)>,
}

impl Familiarity {
    pub fn from_sample(sample: &Sample) -> Self {
        let constraint_bounds = (0..sample.means.len()).map(|index| convert_constraints(sample, index)).collect();
        Self { tests: fit_state_tests(sample), constraint_bounds }
    }

    /// Returns tests that a logged state passes after adding any row of `shifts`, unless it violates a constraint.
    pub fn create_tests(&self, shifts: &Matrix) -> StateTests {
        let shifts = Matrix::from_fn(shifts.get_row_count(), self.tests.scales.len(), |row, column| {
            shifts[(row, column)] * invert_scale(self.tests.scales[column])
        });
        let mut tests = self.tests.clone();
        for row in self.tests.map.transform_rows(&shifts).iterate_rows() {
            for (test, shift) in row.iter().enumerate() {
                tests.lower[test] = tests.lower[test].min(self.tests.lower[test] + shift);
                tests.upper[test] = tests.upper[test].max(self.tests.upper[test] + shift);
            }
        }
        for (test, &(min, max)) in self.constraint_bounds.iter().enumerate() {
            (tests.lower[test], tests.upper[test]) = (tests.lower[test].max(min), tests.upper[test].min(max));
        }
        tests
    }
}

fn convert_constraints(sample: &Sample, observation: usize) -> (f32, f32) {
    let mut bounds = (f32::MIN, f32::MAX);
    for constraint in &sample.log.constraints {
        let rows = sample.spread_rows(4000).into_iter().filter(|&row| constraint.values[row].is_finite());
        let (values, states): (Vec<f32>, Vec<f32>) =
            rows.map(|row| (constraint.values[row], sample.states[(row, observation)])).unzip();
        if compute_correlation(&values, &states).abs() > 0.9999 {
            let slope = compute_slope(&values, &states);
            let intercept = compute_mean(states) - slope * compute_mean(values);
            let [first, second] = [constraint.min, constraint.max].map(|bound| intercept + slope * bound);
            bounds = (bounds.0.max(first.min(second)), bounds.1.min(first.max(second)));
        }
    }
    bounds
}

fn fit_state_tests(sample: &Sample) -> StateTests {
    let count = sample.means.len();
    let states = select_rows(&sample.states, &sample.spread_rows(40_000));
    let mut map = AffineMap::create_zeros(count, 2 * count);
    for index in 0..count {
        map.weights[index * 2 * count + index] = 1.0;
        map.weights[index * 2 * count + count + index] = 1.0;
        let others: Vec<usize> = sample.get_context_indices().iter().copied().filter(|&other| other != index).collect();
        let coefficients =
            fit_least_squares(&select_columns(&states, &others), &select_columns(&states, &[index]), 1e-3);
        for (other, coefficient) in others.iter().zip(coefficients.as_slice()) {
            map.weights[other * 2 * count + count + index] = -coefficient;
        }
    }
    let values = map.transform_rows(&states);
    let find_bounds = |test: usize| {
        let [low, high] = [TAIL, 1.0 - TAIL].map(|level| compute_quantile(copy_column(&values, test), level));
        let margin = (MARGINS[test / count] * (high - low)).max(MIN_MARGIN);
        (low - margin, high + margin)
    };
    let (lower, upper) = (0..2 * count).map(find_bounds).unzip();
    let select_scale = |index: usize| match (sample.log.is_observation_absent[index], sample.scales[index]) {
        (true, _) => 0.0,
        (false, 0.0) => CONSTANT_TOLERANCE / MIN_MARGIN * sample.means[index].abs().max(1e-3),
        (false, scale) => scale,
    };
    StateTests { means: sample.means.clone(), scales: (0..count).map(select_scale).collect(), map, lower, upper }
}
