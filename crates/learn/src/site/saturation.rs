//! State-dependent action limits, for observations that one action drives directly, such as a tank's level.
//!
//! An empty tank ignores a command to discharge. A smooth model misses that edge, and a policy would then learn to
//! discharge forever. So the models see the effective action: the nearest one that keeps the observation in range.

use nalgebra::{Matrix3, Vector3};
use serde::{Deserialize, Serialize};

use super::transitions::{Columns, Successor, Transitions};

/// The share of an observation's changes that its own value and one action must explain.
const MIN_EXPLAINED_SHARE: f64 = 0.8;

/// `next observation = retention * observation + gain * action + drift`, in the site's coordinates.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Saturation {
    pub observation: usize,
    pub action: usize,
    retention: f32,
    gain: f32,
    drift: f32,
}

impl Saturation {
    /// Returns the nearest action to `action` that keeps the next observation within `[low, high]`.
    pub fn limit_action(&self, observations: &[f32], action: f32, [low, high]: [f32; 2]) -> f32 {
        let next = self.retention * observations[self.observation] + self.gain * action + self.drift;
        action + (next.min(high).max(low) - next) / self.gain
    }

    /// Returns the derivative of a limited action with respect to the observation.
    pub fn get_limit_slope(&self) -> f32 {
        -self.retention / self.gain
    }
}

/// Returns each observation's least and greatest logged value.
fn measure_ranges(transitions: &Transitions, observation_count: usize) -> Vec<[f32; 2]> {
    let mut ranges = vec![[f32::MAX, f32::MIN]; observation_count];
    for row in transitions.inputs.rows() {
        ranges.iter_mut().zip(row).for_each(|(range, &value)| *range = [range[0].min(value), range[1].max(value)]);
    }
    ranges
}

/// Finds the directly driven observations, and replaces the actions in `transitions` by the effective ones.
pub fn apply_saturations(transitions: &mut Transitions, columns: &Columns) -> Vec<Saturation> {
    let ranges = measure_ranges(transitions, columns.observation_count);
    let pairs = (0..columns.controlled.len()).flat_map(|at| (0..columns.action_count).map(move |action| (at, action)));
    let saturations: Vec<Saturation> =
        pairs.filter_map(|(outcome, action)| fit_saturation(transitions, columns, &ranges, outcome, action)).collect();
    for input in transitions.inputs.rows_mut() {
        for saturation in &saturations {
            let column = columns.get_actions().start + saturation.action;
            input[column] = saturation.limit_action(input, input[column], ranges[saturation.observation]);
        }
    }
    saturations
}

fn fit_saturation(
    transitions: &Transitions,
    columns: &Columns,
    ranges: &[[f32; 2]],
    outcome: usize,
    action: usize,
) -> Option<Saturation> {
    let observation = columns.controlled[outcome];
    let ([low, high], stride) = (ranges[observation], transitions.count_rows().div_ceil(8192));
    let (mut gram, mut products, mut squares) = (Matrix3::<f64>::zeros(), Vector3::zeros(), 0.0);
    for row in (0..transitions.count_rows()).step_by(stride) {
        let (input, change) = (transitions.inputs.row(row), transitions.outcomes[(row, outcome)]);
        let is_interior = (low + 1e-3..high - 1e-3).contains(&(input[observation] + change));
        if is_interior && transitions.successors[row] != Successor::Terminal {
            let features = Vector3::new(input[observation], input[columns.get_actions().start + action], 1.0).cast();
            gram += features * features.transpose();
            products += features * f64::from(change);
            squares += f64::from(change).powi(2);
        }
    }
    let solution = gram.cholesky()?.solve(&products);
    let unexplained = squares - solution.dot(&products);
    let variance = squares - products.z.powi(2) / gram.m33;
    let [retention, gain, drift] = [1.0 + solution.x, solution.y, solution.z].map(|value| value as f32);
    let is_direct = gram.m33 >= 100.0 && unexplained < (1.0 - MIN_EXPLAINED_SHARE) * variance && gain.abs() > 1e-4;
    is_direct.then_some(Saturation { observation, action, retention, gain, drift })
}
