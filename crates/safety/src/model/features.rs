//! The distributed-lag features through which offsets act on the reward and the sensors.

use pessimist_nn::Matrix;

use super::clusters::{CLUSTER_COUNT, compute_memberships};
use super::sample::{Sample, invert_scale};
use crate::policy::AffineMap;
use crate::statistics::{
    compute_cross_products, compute_mean, compute_quantile, compute_robust_correlation, compute_standard_deviation,
    copy_column, select_rows,
};

/// The time constants of the moving averages, as fractions of the horizon.
pub const LAG_FRACTIONS: [f32; 4] = [0.0, 1.0 / 32.0, 1.0 / 8.0, 1.0 / 2.0];
pub const LAG_COUNT: usize = LAG_FRACTIONS.len();
const MAX_COMPONENT_COUNT: usize = 11;
/// Bounds the regression's size for a task with many actions.
const MAX_INTERACTION_COUNT: usize = 48;
/// Gives the clusters' memberships about as much variance as a few observations.
const MEMBERSHIP_SCALE: f32 = 2.0;

/// Functions of the operating conditions on which an effect may depend: 1, and principal components of the context
/// and the cluster memberships.
pub struct Basis {
    context_indices: Vec<usize>,
    pub clusters: AffineMap,
    projection: AffineMap,
}

impl Basis {
    pub fn new(sample: &Sample, clusters: AffineMap) -> Self {
        let context_indices = sample.get_context_indices().to_vec();
        let mut basis = Self { context_indices, clusters, projection: AffineMap::create_zeros(0, 0) };
        let inputs = basis.expand_states(&select_rows(&sample.states, &sample.spread_rows(8192)));
        let (row_count, input_count) = (inputs.get_row_count(), inputs.get_column_count());
        let means: Vec<f32> = (0..input_count).map(|column| compute_mean(copy_column(&inputs, column))).collect();
        let centered = Matrix::from_fn(row_count, input_count, |row, column| inputs[(row, column)] - means[column]);
        let eigen = (compute_cross_products(&centered, &centered) / row_count as f64).symmetric_eigen();
        let mut components: Vec<usize> = (0..input_count).filter(|&index| eigen.eigenvalues[index] > 1e-3).collect();
        components.sort_by(|&left, &right| eigen.eigenvalues[right].total_cmp(&eigen.eigenvalues[left]));
        components.truncate(MAX_COMPONENT_COUNT.min(MAX_INTERACTION_COUNT / sample.log.action_count));
        let width = 1 + components.len();
        basis.projection = AffineMap::create_zeros(input_count, width);
        basis.projection.bias[0] = 1.0;
        for (output, &component) in (1..).zip(&components) {
            for (input, mean) in means.iter().enumerate() {
                let weight = (eigen.eigenvectors[(input, component)] / eigen.eigenvalues[component].sqrt()) as f32;
                basis.projection.weights[input * width + output] = weight;
                basis.projection.bias[output] -= weight * mean;
            }
        }
        basis
    }

    pub fn count_functions(&self) -> usize {
        self.projection.bias.len()
    }

    pub fn evaluate_functions(&self, states: &Matrix) -> Matrix {
        let (width, mut values) = (states.get_column_count(), Vec::new());
        for chunk in states.as_slice().chunks(1024 * width) {
            let inputs = self.expand_states(&Matrix::from_slice(chunk.len() / width, width, chunk));
            values.extend_from_slice(self.projection.transform_rows(&inputs).as_slice());
        }
        Matrix::from_vec(states.get_row_count(), self.count_functions(), values)
    }

    fn expand_states(&self, states: &Matrix) -> Matrix {
        let memberships = compute_memberships(&self.clusters, states);
        Matrix::from_fn(states.get_row_count(), CLUSTER_COUNT + self.context_indices.len(), |row, column| match column
            .checked_sub(CLUSTER_COUNT)
        {
            Some(index) => states[(row, self.context_indices[index])],
            None => MEMBERSHIP_SCALE * memberships[(row, column)],
        })
    }
}

/// One action's features: for each lag, the moving averages of the offset times each basis function, and a square.
#[derive(Clone, Copy)]
pub struct LagFilter {
    function_count: usize,
    /// 0 for an action without usable variation.
    pub inverse_scale: f32,
    /// The offsets' autocorrelation at half the horizon.
    pub persistence: f32,
    /// Whether the action fills a store. A constant offset then only empties or fills it, and gains come from timing.
    pub fills_store: bool,
    /// Squares are not extrapolated beyond this standardized offset.
    square_limit: f32,
    rates: [f32; LAG_COUNT],
    /// The expected moving average per unit of the current offset, with which a segment starts.
    start_rates: [f32; LAG_COUNT],
}

impl LagFilter {
    pub fn new(sample: &Sample, basis: &Basis, offsets: &Matrix, action: usize, is_usable: bool) -> Self {
        let (offsets, fills_store) = (&copy_column(offsets, action), sample.fills_store(action));
        let inverse_scale = if is_usable { invert_scale(compute_standard_deviation(offsets)) } else { 0.0 };
        let square_limit = 1.3 * inverse_scale * compute_quantile(offsets.iter().map(|offset| offset.abs()), 0.995);
        let correlate_lag = |lag: usize| compute_robust_correlation(&offsets[lag..], &offsets[..offsets.len() - lag]);
        let autocorrelation = correlate_lag(1);
        let persistence = f32::from(is_usable) * correlate_lag(offsets.len().min(sample.horizon as usize / 2));
        let rates = LAG_FRACTIONS.map(|fraction| (1.0 + fraction * sample.horizon).recip());
        let start_rates = rates.map(|rate| rate / (1.0 - (1.0 - rate) * autocorrelation));
        Self {
            function_count: basis.count_functions(),
            inverse_scale,
            persistence,
            fills_store,
            square_limit,
            rates,
            start_rates,
        }
    }

    pub fn is_dithered(&self) -> bool {
        self.persistence < 0.3
    }

    pub fn count_features(&self) -> usize {
        LAG_COUNT * (self.function_count + 1)
    }

    /// Returns the index of the basis function in a feature, or `None` for a square.
    pub fn get_function_index(&self, feature: usize) -> Option<usize> {
        (feature < LAG_COUNT * self.function_count).then_some(feature % self.function_count)
    }

    pub fn get_feature_index(&self, lag: usize, function: usize) -> usize {
        lag * self.function_count + function
    }

    /// Returns the indices of the squares that remain under a constant offset.
    pub fn list_level_squares(&self) -> [usize; 3] {
        [0, 2, 3].map(|lag| LAG_COUNT * self.function_count + lag)
    }

    /// Advances `features` by one step.
    pub fn update_features(&self, features: &mut [f32], functions: &[f32], offset: f32, is_start: bool) {
        let offset = offset * self.inverse_scale;
        let (averages, squares) = features.split_at_mut(LAG_COUNT * self.function_count);
        for (lag, averages) in averages.chunks_exact_mut(self.function_count).enumerate() {
            let (rate, decay) =
                if is_start { (self.start_rates[lag], 0.0) } else { (self.rates[lag], 1.0 - self.rates[lag]) };
            for (average, function) in averages.iter_mut().zip(functions) {
                *average = decay * *average + rate * offset * function;
            }
            squares[lag] = averages[0].abs().min(self.square_limit).powi(2);
        }
        // The cost of moving an actuator depends on the offset's change.
        squares[1] = (offset - averages[self.function_count]).abs().min(self.square_limit).powi(2);
    }
}
