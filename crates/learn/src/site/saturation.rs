//! State-dependent action limits, for observations that one action drives directly, such as a tank's level.
//!
//! An empty tank ignores a command to discharge. A smooth model misses that edge, and a policy would then learn to
//! discharge forever. So the models see the effective action: the nearest one that keeps the observation in range.

use nalgebra::{Matrix3, Vector3};
use pessimist_stats::LeastSquares;

use super::transitions::{Columns, Successor, Transitions};
use crate::statistics::MIN_R_SQUARED;

/// The number of rows that must equal an observation's logged extreme for it to count as a physical bound.
const MIN_BOUND_ROW_COUNT: usize = 10;

/// `next observation = autoregression * observation + gain * action + drift`, in the site's coordinates.
pub struct Saturation {
    pub observation: usize,
    pub action: usize,
    autoregression: f32,
    gain: f32,
    drift: f32,
    /// The observation's least and greatest possible value.
    pub bounds: [f32; 2],
}

impl Saturation {
    /// Returns the nearest action to `action` that keeps the next observation within its bounds.
    pub fn limit_action(&self, observations: &[f32], action: f32) -> f32 {
        let [low, high] = self.bounds;
        let next = self.autoregression * observations[self.observation] + self.gain * action + self.drift;
        action + (next.min(high).max(low) - next) / self.gain
    }

    /// Returns whether this describes `observation`, and that keeps its value for ten steps or more.
    pub fn is_integrator(&self, observation: usize) -> bool {
        self.observation == observation && self.autoregression >= 0.9
    }

    /// Returns the derivative of a limited action with respect to the observation.
    pub fn get_limit_derivative(&self) -> f32 {
        -self.autoregression / self.gain
    }
}

/// Returns the bounds of an observation: an extreme that many of its `values` share, or else the task's `limits`.
fn find_bounds(values: &[f32], limits: [f32; 2]) -> [f32; 2] {
    let extremes = [values.iter().copied().fold(f32::MAX, f32::min), values.iter().copied().fold(f32::MIN, f32::max)];
    let is_bound = |extreme: f32| values.iter().filter(|&&value| value == extreme).count() >= MIN_BOUND_ROW_COUNT;
    [0, 1].map(|side| if is_bound(extremes[side]) { extremes[side] } else { limits[side] })
}

/// Finds the directly driven observations, and replaces the actions in `transitions` by the effective ones.
/// `limits` holds the task's range for each observation.
pub fn apply_saturations(transitions: &mut Transitions, limits: &[[f32; 2]]) -> Vec<Saturation> {
    let columns = &transitions.columns.clone();
    let mut saturations = Vec::new();
    // One pass over the wide rows, since each would otherwise be a cache miss for each observation.
    let controlled_values = transitions.inputs.select_columns(&columns.controlled);
    for (outcome, &observation) in columns.controlled.iter().enumerate() {
        let values: Vec<f32> = controlled_values.iterate_rows().map(|row| row[outcome]).collect();
        let bounds = find_bounds(&values, limits[observation]);
        saturations.extend(
            (0..columns.action_count)
                .filter_map(|action| fit_saturation(transitions, columns, bounds, outcome, action)),
        );
    }
    for input in transitions.inputs.iterate_rows_mut() {
        for saturation in &saturations {
            let column = columns.get_actions().start + saturation.action;
            input[column] = saturation.limit_action(input, input[column]);
        }
    }
    saturations
}

fn fit_saturation(
    transitions: &Transitions,
    columns: &Columns,
    bounds: [f32; 2],
    outcome: usize,
    action: usize,
) -> Option<Saturation> {
    let observation = columns.controlled[outcome];
    let ([low, high], stride) = (bounds, transitions.count_rows().div_ceil(8192));
    let (mut gram, mut products, mut squares) = (Matrix3::<f64>::zeros(), Vector3::zeros(), 0.0);
    for row in (0..transitions.count_rows()).step_by(stride) {
        let (input, change) = (transitions.inputs.get_row(row), transitions.outcomes[(row, outcome)]);
        let is_interior = (low + 1e-3..high - 1e-3).contains(&(input[observation] + change));
        if is_interior && transitions.successors[row] != Successor::Terminal {
            let features = Vector3::new(input[observation], input[columns.get_actions().start + action], 1.0).cast();
            gram += features * features.transpose();
            products += features * f64::from(change);
            squares += f64::from(change).powi(2);
        }
    }
    let solution = LeastSquares::factorize_gram(gram.resize(3, 3, 0.0))?.compute_coefficients(&products.rows(0, 3));
    let unexplained = squares - solution.dot(&products);
    let variance = squares - products.z.powi(2) / gram.m33;
    let [autoregression, gain, drift] = [1.0 + solution[0], solution[1], solution[2]].map(|value| value as f32);
    let is_direct = gram.m33 >= 100.0 && unexplained < f64::from(1.0 - MIN_R_SQUARED) * variance && gain.abs() > 1e-4;
    is_direct.then_some(Saturation { observation, action, autoregression, gain, drift, bounds })
}
