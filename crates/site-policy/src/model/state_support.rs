//! Linear tests of whether a state resembles the logged ones.
//!
//! The first test of each observation bounds its value. The second bounds its residual given the disturbances, which
//! detects an unfamiliar combination of familiar values, such as no flow on a cold day.

use pessimist_nn::Matrix;
use pessimist_task::{ConstraintFormulas, LoggedConstraint};

use super::sample::Sample;
use crate::affine::AffineMap;
use crate::policy::StateTests;
use crate::statistics::{
    compute_correlation, compute_mean, compute_quantile, compute_slope, copy_column, fit_least_squares, invert_scale,
    select_rows,
};

/// The fraction of the logged rows beyond each end of a test's range, before it is widened.
const TAIL: f32 = 0.0002;
/// The fractions of their width by which the range of a value and the range of a residual are widened.
const MARGINS: [f32; 2] = [0.05, 0.2];
/// The least margin, in standard deviations of the observation.
const MIN_MARGIN: f32 = 0.1;
/// The relative tolerance of an observation that is constant in the log.
const CONSTANT_TOLERANCE: f32 = 0.01;
/// The multiple of a predicted sensor change that the tests allow for.
const CHANGE_FACTOR: f32 = 1.5;
/// The distance from a constraint's bound at which control returns to the plant, as a fraction of the median distance.
/// Operators react before a violation, and the baseline does not.
const BUFFER_FRACTION: f32 = 0.3;
/// The largest fraction of the logged rows that may lie within the buffer of [`BUFFER_FRACTION`].
const BUFFER_TAIL: f32 = 0.01;
/// The relative tolerance for the rounding errors of a standardized bound and of a runtime's standardized state.
const ROUNDING_TOLERANCE: f32 = 16.0 * f32::EPSILON;
/// The quantiles of a sensor that show saturation if they are within [`MIN_MARGIN`] of each other.
const SATURATION_LEVELS: [f32; 2] = [0.95, 0.998];
/// The least ratio between the row counts at a saturated end of a sensor's range and at the next reading. A sensor with a
/// coarse resolution has many rows at every reading.
const MIN_SATURATION_RATIO: usize = 2;

/// The bounds that the constraints put on one standardized observation.
#[derive(Clone, Copy)]
pub struct ConstraintRange {
    pub exact: [f32; 2],
    /// The bounds less a buffer, for a policy that does not know where the constraint binds.
    buffered: [f32; 2],
}

/// Returns tests that a logged state passes after adding any row of `changes`, unless it is at a constraint.
pub fn create_state_tests(sample: &Sample, changes: &Matrix, ranges: &[ConstraintRange]) -> StateTests {
    let mut tests = fit_state_tests(sample);
    let changes =
        tests.map.transform_rows(&Matrix::from_fn(changes.get_row_count(), tests.scales.len(), |row, column| {
            CHANGE_FACTOR * changes[(row, column)] * invert_scale(tests.scales[column])
        }));
    for (test, (lower, upper)) in tests.lower.iter_mut().zip(&mut tests.upper).enumerate() {
        let [min, max] = ranges.get(test).map_or([f32::MIN, f32::MAX], |range| range.buffered);
        *lower = min.max(*lower + copy_column(&changes, test).into_iter().fold(0.0, f32::min));
        *upper = max.min(*upper + copy_column(&changes, test).into_iter().fold(0.0, f32::max));
    }
    tests
}

/// A sensor that stays at an end of its range shows a limit, such as a fully open valve. Unless constraints measure the
/// harm beyond it, even the baseline's error can be costly there. Ends that hold most rows are the usual readings instead.
fn find_saturation_bounds(sample: &Sample, observation: usize) -> [f32; 2] {
    const UNBOUNDED: [f32; 2] = [f32::MIN, f32::MAX];
    if sample.measures_constraints() || sample.is_integrator(observation) || !sample.controlled.contains(&observation) {
        return UNBOUNDED;
    }
    let readings: Vec<f32> =
        sample.spread_rows(4000).into_iter().map(|row| sample.states[(row, observation)]).collect();
    let [min, max] = [-1.0, 1.0].map(|sign: f32| {
        let values = readings.iter().map(|reading| sign * reading);
        let [inner, outer] = SATURATION_LEVELS.map(|level| compute_quantile(values.clone(), level));
        let count_rows = |end: f32| values.clone().filter(|value| (end - MIN_MARGIN..=end).contains(value)).count();
        let next_reading = values.clone().filter(|&value| value < outer - MIN_MARGIN).fold(f32::MIN, f32::max);
        let is_saturated =
            outer - inner < MIN_MARGIN && count_rows(outer) > MIN_SATURATION_RATIO * count_rows(next_reading);
        sign * if is_saturated { inner - 2.0 * MIN_MARGIN } else { f32::MAX }
    });
    let accepted_count = readings.iter().filter(|reading| (min..=max).contains(reading)).count();
    if 2 * accepted_count > readings.len() { [min, max] } else { UNBOUNDED }
}

/// Returns the standardized bounds of `constraint` if `observation` mirrors it, even if it reads other columns.
fn fit_mirrored_bounds(sample: &Sample, observation: usize, constraint: &LoggedConstraint) -> Option<[f32; 2]> {
    let pairs =
        sample.spread_rows(4000).into_iter().map(|row| (constraint.values[row], sample.states[(row, observation)]));
    let (values, states): (Vec<f32>, Vec<f32>) = pairs.filter(|(value, _)| value.is_finite()).unzip();
    (compute_correlation(&values, &states).abs() > 0.9999).then(|| {
        let slope = compute_slope(&values, &states);
        let [mean_value, mean_state] = [&values, &states].map(|column| compute_mean(column.iter().copied()));
        let [first, second] = [constraint.min, constraint.max].map(|bound| mean_state + slope * (bound - mean_value));
        // The regression is inexact, so the result is widened to the logged states that are on a bound.
        let pairs = values.iter().zip(&states).filter(|(value, _)| [constraint.min, constraint.max].contains(value));
        pairs.fold([first.min(second), first.max(second)], |[min, max], (_, &state)| [min.min(state), max.max(state)])
    })
}

/// Returns whether the site measures a constraint that one row's observations do not determine.
pub fn has_untestable_constraint(sample: &Sample) -> bool {
    let Sample { task, log, .. } = sample;
    let is_untestable = |(index, formulas): (usize, &ConstraintFormulas)| {
        let logged = log.constraints.iter().find(|logged| logged.name == task.constraints[index].name);
        logged.is_some_and(|logged| {
            formulas.value.is_none()
                && log.safe_ranges.iter().all(|range| range.constraint_index != index)
                && (0..log.observation_count)
                    .all(|observation| fit_mirrored_bounds(sample, observation, logged).is_none())
        })
    };
    log.constraint_formulas.iter().enumerate().any(is_untestable)
}

/// Returns the standardized bounds of the constraints that depend on `observation` alone.
pub fn convert_constraints(sample: &Sample, observation: usize) -> ConstraintRange {
    let (rows, scale) = (sample.spread_rows(4000), sample.scales[observation]);
    let ranges = sample.log.safe_ranges.iter().filter(|range| range.observation_index == observation && scale > 0.0);
    let exact_bounds =
        ranges.map(|range| [range.min, range.max].map(|bound| (bound - sample.means[observation]) / scale));
    let mirrored_bounds =
        sample.log.constraints.iter().filter_map(|logged| fit_mirrored_bounds(sample, observation, logged));
    let mut range =
        ConstraintRange { exact: [f32::MIN, f32::MAX], buffered: find_saturation_bounds(sample, observation) };
    for [min, max] in exact_bounds.chain(mirrored_bounds) {
        let states = rows.iter().map(|&row| sample.states[(row, observation)]);
        let distances = states.map(|state| (state - min).min(max - state).min(f32::MAX));
        let [median, rare] = [0.5, BUFFER_TAIL].map(|level| compute_quantile(distances.clone(), level));
        // A reading on a bound satisfies it, and for a flag or a count it is the usual one.
        let tolerance = |bound: f32| ROUNDING_TOLERANCE * (1.0 + bound.abs().min(f32::MAX));
        for (bounds, buffer) in
            [(&mut range.exact, 0.0), (&mut range.buffered, (BUFFER_FRACTION * median).min(rare).max(0.0))]
        {
            *bounds = [bounds[0].max(min + buffer - tolerance(min)), bounds[1].min(max - buffer + tolerance(max))];
        }
    }
    range
}

fn fit_state_tests(sample: &Sample) -> StateTests {
    let count = sample.means.len();
    let states = select_rows(&sample.states, &sample.spread_rows(40_000));
    let mut map = AffineMap::create_zeros(count, 2 * count);
    for index in 0..count {
        map.weights[index * 2 * count + index] = 1.0;
        map.weights[index * 2 * count + count + index] = 1.0;
        let others: Vec<usize> = sample.get_context_indices().iter().copied().filter(|&other| other != index).collect();
        let coefficients = fit_least_squares(&states.select_columns(&others), &states.select_columns(&[index]), 1e-3);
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
