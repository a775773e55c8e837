//! The distributed-lag features through which offsets act on the reward and the sensors.

use pessimist_nn::Matrix;

use super::sample::Sample;
use crate::statistics::{compute_robust_correlation, compute_standard_deviation, copy_column, invert_scale};

/// The time constants of the moving averages, as fractions of the horizon.
const LAG_FRACTIONS: [f32; 4] = [0.0, 1.0 / 32.0, 1.0 / 8.0, 1.0 / 2.0];
pub const LAG_COUNT: usize = LAG_FRACTIONS.len();
/// The bound on the interaction terms, and so on the regression's size for a task with many actions and observations.
const MAX_INTERACTION_COUNT: usize = 48;

/// Returns the functions of each row on which an effect may depend: 1, and the standardized contexts.
pub fn evaluate_basis(sample: &Sample) -> Matrix {
    let contexts = sample.get_context_indices();
    let count = contexts.len().min(MAX_INTERACTION_COUNT / sample.log.action_count.max(LAG_COUNT));
    Matrix::from_fn(sample.log.count_rows(), 1 + count, |row, column| {
        column.checked_sub(1).map_or(1.0, |index| sample.states[(row, contexts[index])])
    })
}

/// One action's features: for each lag, the moving averages of the offset times each basis function; then a square.
#[derive(Clone, Copy)]
pub struct LagFilter {
    pub function_count: usize,
    /// 0 for an action without usable variation.
    pub inverse_scale: f32,
    /// Whether the offsets change within half the horizon.
    pub is_dithered: bool,
    /// Whether a sensor integrates the action. A constant offset then only saturates it, and gains come from timing.
    pub has_integrator: bool,
    rates: [f32; LAG_COUNT],
    /// The expected moving average per unit of the current offset, with which a segment starts.
    start_rates: [f32; LAG_COUNT],
}

impl LagFilter {
    pub fn new(sample: &Sample, function_count: usize, offsets: &Matrix, action: usize, is_usable: bool) -> Self {
        let offsets = &copy_column(offsets, action);
        let correlate_lag = |lag: usize| compute_robust_correlation(&offsets[lag..], &offsets[..offsets.len() - lag]);
        // A single step is its own steady state.
        let autocorrelation = if sample.has_only_single_steps() { 1.0 } else { correlate_lag(1) };
        let rates = LAG_FRACTIONS.map(|fraction| (1.0 + fraction * sample.horizon).recip());
        Self {
            function_count,
            inverse_scale: f32::from(is_usable) * invert_scale(compute_standard_deviation(offsets)),
            is_dithered: correlate_lag(offsets.len().min(sample.horizon as usize / 2)) < 0.3,
            has_integrator: sample.integrators.iter().any(|integrator| integrator.1 == action),
            rates,
            start_rates: rates.map(|rate| rate / (1.0 - (1.0 - rate) * autocorrelation)),
        }
    }

    pub fn is_usable(&self) -> bool {
        self.inverse_scale > 0.0
    }

    pub fn count_features(&self) -> usize {
        LAG_COUNT * self.function_count + 1
    }

    /// Returns the index of the basis function in a feature, or `None` for the square.
    pub fn get_function_index(&self, feature: usize) -> Option<usize> {
        (feature < LAG_COUNT * self.function_count).then_some(feature % self.function_count)
    }

    /// Returns the index among the features of all actions.
    pub fn get_feature_index(&self, action: usize, lag: usize, function: usize) -> usize {
        action * self.count_features() + lag * self.function_count + function
    }

    /// Advances `features` by one step.
    pub fn update_features(&self, features: &mut [f32], functions: &[f32], offset: f32, is_start: bool) {
        let offset = offset * self.inverse_scale;
        let (square, averages) = features.split_last_mut().expect("there are features");
        let rates = if is_start { self.start_rates } else { self.rates };
        for (averages, rate) in averages.chunks_exact_mut(self.function_count).zip(rates) {
            let decay = if is_start { 0.0 } else { 1.0 - rate };
            for (average, function) in averages.iter_mut().zip(functions) {
                *average = decay * *average + rate * offset * function;
            }
        }
        *square = offset * offset;
    }
}
