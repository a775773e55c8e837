//! The effect of offsets on the reward, the controlled observations and the constraints.
//!
//! A partially linear model: a network explains each outcome by the disturbances, and a distributed-lag regression
//! explains the rest by the offsets. No controlled observation is a regressor, so a sensor that echoes an action cannot
//! absorb its effect. Standard errors come from leaving out whole periods.

use nalgebra::{DMatrix, DVector};
use pessimist_nn::Matrix;

use super::clusters::{CLUSTER_COUNT, compute_memberships};
use super::features::{Basis, LAG_COUNT, LagFilter};
use super::network::{Regression, predict_rows};
use super::sample::{Sample, invert_scale, standardize_rows};
use super::shrinkage::Shrinkage;
use crate::statistics::{
    add_scaled, compute_cross_products, compute_dot_product, compute_jackknife_error, compute_mean, compute_quantile,
    compute_standard_deviation, copy_column, multiply_matrices, select_columns, select_rows, solve_normal_equations,
};

const PERIOD_COUNT: usize = 32;
/// The decay of the moving sum over blocks where offsets change quickly. The steady-state effect is then fitted at low
/// frequencies, where the shape of the delay does not matter.
const SMOOTHING: f32 = 0.8;
/// Added to each cluster's variance, as a fraction of the mean, before blocks are weighted by its inverse.
const VARIANCE_FLOOR: f32 = 0.1;
const MAIN_RIDGE: f64 = 1e-4;
const INTERACTION_RIDGE: f64 = 1e-2;
/// The index of the reward among the outcomes. The observations and then the constraints follow.
pub const REWARD: usize = 0;

pub struct Effects {
    pub basis: Basis,
    pub filters: Vec<LagFilter>,
    /// `[features of all actions, outcomes]`, in raw units.
    pub coefficients: Matrix,
    /// The coefficients without each period.
    pub replicates: Vec<Matrix>,
}

impl Effects {
    pub fn from_sample(sample: &Sample, basis: Basis, offsets: &Matrix, is_usable: &[bool]) -> Self {
        let create_filter = |action| LagFilter::new(sample, &basis, offsets, action, is_usable[action]);
        let filters: Vec<LagFilter> = (0..is_usable.len()).map(create_filter).collect();
        let mut outcomes = collect_outcomes(sample);
        let (filter, outcome_count) = (filters[0], outcomes.get_column_count());
        let feature_count = filters.len() * filter.count_features();
        let coefficients = Matrix::create_zeros(feature_count, outcome_count);
        let mut effects = Self { basis, filters, coefficients, replicates: Vec::new() };
        if !is_usable.contains(&true) {
            return effects;
        }
        effects.subtract_disturbance_effects(sample, offsets, &mut outcomes);
        let (features, targets) = effects.average_blocks(sample, offsets, &outcomes);

        let block_count = features.get_row_count();
        let compute_moments = |period: usize| {
            let rows: Vec<_> =
                (period * block_count / PERIOD_COUNT..(period + 1) * block_count / PERIOD_COUNT).collect();
            let features = select_rows(&features, &rows);
            (
                compute_cross_products(&features, &features),
                compute_cross_products(&features, &select_rows(&targets, &rows)),
            )
        };
        let periods: Vec<_> = (0..PERIOD_COUNT).map(compute_moments).collect();
        let total = periods.iter().cloned().reduce(|sum, period| (sum.0 + period.0, sum.1 + period.1));
        let (gram, cross_products) = total.expect("there are periods");
        let get_ridge = |feature: usize| {
            let is_interaction = filter.get_function_index(feature % filter.count_features()) != Some(0);
            if feature < feature_count && is_interaction { INTERACTION_RIDGE } else { MAIN_RIDGE }
        };
        let solve_effects = |gram: DMatrix<f64>, cross_products: DMatrix<f64>| {
            // The sensors' changes are the last regressors, and only for the reward.
            let count = gram.nrows() - sample.controlled.len();
            let sensor_gram = gram.view((0, 0), (count, count)).into();
            let sensors = solve_normal_equations(sensor_gram, &cross_products.rows(0, count).into(), get_ridge);
            let reward = solve_normal_equations(gram, &cross_products.columns(REWARD, 1).into(), get_ridge);
            let select_solution = |outcome| if outcome == REWARD { &reward } else { &sensors };
            Matrix::from_fn(feature_count, outcome_count, |feature, outcome| {
                select_solution(outcome)[(feature, outcome)]
            })
        };
        effects.replicates =
            periods.iter().map(|period| solve_effects(&gram - &period.0, &cross_products - &period.1)).collect();
        effects.coefficients = solve_effects(gram, cross_products);
        for action in 0..is_usable.len() {
            (0..outcome_count).for_each(|outcome| effects.shrink_effect(action, outcome));
        }
        effects
    }

    fn shrink_effect(&mut self, action: usize, outcome: usize) {
        let (filter, count) = (self.filters[action], self.basis.count_functions());
        let get_cell =
            |lag, function| (action * filter.count_features() + filter.get_feature_index(lag, function), outcome);
        let read_lags = |matrix: &Matrix| {
            DMatrix::from_fn(count, LAG_COUNT, |function, lag| f64::from(matrix[get_cell(lag, function)]))
        };
        let estimate = read_lags(&self.coefficients);
        let sums: Vec<DVector<f64>> =
            self.replicates.iter().map(|replicate| read_lags(replicate).column_sum()).collect();
        let Some(shrinkage) = Shrinkage::from_replicates(&estimate.column_sum(), &DMatrix::from_columns(&sums)) else {
            return;
        };
        for matrix in self.replicates.iter_mut().chain([&mut self.coefficients]) {
            let shrunk = &shrinkage.mean_map * &estimate + &shrinkage.error_map * (read_lags(matrix) - &estimate);
            for (index, value) in shrunk.iter().enumerate() {
                matrix[get_cell(index / count, index % count)] = *value as f32;
            }
        }
    }

    /// Returns `[rows, outcomes]`: the logged outcomes minus the effects of `offsets`.
    pub fn estimate_baseline_outcomes(&self, sample: &Sample, offsets: &Matrix) -> Matrix {
        let (mut outcomes, functions) = (collect_outcomes(sample), self.basis.evaluate_functions(&sample.states));
        let mut current = vec![0.0; self.coefficients.get_row_count()];
        for segment in &sample.log.segments {
            for rows in segment.get_rows().collect::<Vec<_>>().chunks(1024) {
                let mut features = Matrix::create_zeros(rows.len(), current.len());
                for (&row, features) in rows.iter().zip(features.iterate_rows_mut()) {
                    self.update_features(
                        &mut current,
                        functions.get_row(row),
                        offsets.get_row(row),
                        row == segment.start_row,
                    );
                    features.copy_from_slice(&current);
                }
                for (&row, effects) in rows.iter().zip(multiply_matrices(&features, &self.coefficients).iterate_rows())
                {
                    add_scaled(outcomes.get_row_mut(row), -1.0, effects);
                }
            }
        }
        outcomes
    }

    /// Advances the features of all actions by one step.
    pub fn update_features(&self, features: &mut [f32], functions: &[f32], offsets: &[f32], is_start: bool) {
        let parts = features.chunks_exact_mut(self.filters[0].count_features());
        for ((filter, features), &offset) in self.filters.iter().zip(parts).zip(offsets) {
            filter.update_features(features, functions, offset, is_start);
        }
    }

    /// Returns the effect of a unit offset through the first `lag_count` lags, and its standard error. With all lags,
    /// it is the steady-state effect. `functions` may omit trailing basis functions, whose mean is 0.
    pub fn estimate_effect(&self, functions: &[f32], action: usize, outcome: usize, lag_count: usize) -> (f32, f32) {
        let filter = &self.filters[action];
        let sum_lags = |coefficients: &Matrix| {
            let get_term = |index: usize| {
                let (lag, function) = (index / functions.len(), index % functions.len());
                let feature = action * filter.count_features() + filter.get_feature_index(lag, function);
                functions[function] * coefficients[(feature, outcome)]
            };
            filter.inverse_scale * (0..lag_count * functions.len()).map(get_term).sum::<f32>()
        };
        (
            sum_lags(&self.coefficients),
            compute_jackknife_error(&self.replicates.iter().map(sum_lags).collect::<Vec<_>>()),
        )
    }

    /// Returns a lower confidence bound of the reward lost per squared unit of a constant offset.
    pub fn estimate_curvature(&self, action: usize) -> f32 {
        let filter = &self.filters[action];
        let sum_squares = |coefficients: &Matrix| {
            let get_coefficient = |feature| coefficients[(action * filter.count_features() + feature, REWARD)];
            filter.list_level_squares().map(get_coefficient).iter().sum::<f32>() * filter.inverse_scale.powi(2)
        };
        let error = compute_jackknife_error(&self.replicates.iter().map(sum_squares).collect::<Vec<_>>());
        (-sum_squares(&self.coefficients) - error).max(0.0)
    }

    /// Returns the largest t-statistic of the action's mean effect on any outcome.
    pub fn measure_significance(&self, action: usize) -> f32 {
        let compute_statistic = |index: usize| {
            let (effect, error) = self.estimate_effect(&[1.0], action, index / LAG_COUNT, 1 + index % LAG_COUNT);
            effect.abs() * invert_scale(error)
        };
        (0..LAG_COUNT * self.coefficients.get_column_count()).map(compute_statistic).fold(0.0, f32::max)
    }

    /// Subtracts each outcome's predicted value without offsets. The network is trained with the offsets as inputs, so
    /// that it does not attribute a long-held offset's effect to the weather of those days.
    fn subtract_disturbance_effects(&self, sample: &Sample, offsets: &Matrix, outcomes: &mut Matrix) {
        let disturbances = select_columns(&sample.states, &sample.disturbances);
        let [recent, earlier] = [0.1, 0.5].map(|fraction| sample.smooth_rows(&disturbances, fraction * sample.horizon));
        let held_offsets = sample.smooth_rows(offsets, sample.horizon / 8.0);
        let successors = list_successors(sample);
        let (offset_count, mut values) = (2 * self.filters.len(), Vec::new());
        for (row, &successor) in successors.iter().enumerate() {
            for (action, filter) in self.filters.iter().enumerate() {
                values
                    .extend([offsets, &held_offsets].map(|matrix| 0.5 * filter.inverse_scale * matrix[(row, action)]));
            }
            for (column, &value) in disturbances.get_row(row).iter().enumerate() {
                let others = [disturbances[(successor, column)], recent[(row, column)], earlier[(row, column)]];
                values.push(value);
                values.extend(others.map(|other| other - value));
            }
        }
        let mut inputs = Matrix::from_vec(successors.len(), values.len() / successors.len(), values);
        let measure_column = |column| {
            let values = copy_column(outcomes, column);
            (compute_mean(values.iter().copied()), compute_standard_deviation(&values))
        };
        let (means, scales): (Vec<f32>, Vec<f32>) = (0..outcomes.get_column_count()).map(measure_column).unzip();
        standardize_rows(outcomes, &means, &scales);
        let rows = &sample.list_linked_rows();
        let network =
            Regression { inputs: &inputs, targets: outcomes, rows, width: 64, step_count: 5000, autocorrelation: 0.0 }
                .fit_network();
        inputs.iterate_rows_mut().for_each(|row| row[..offset_count].fill(0.0));
        for (row, predictions) in outcomes.iterate_rows_mut().zip(predict_rows(&network, &inputs).iterate_rows()) {
            for ((value, prediction), scale) in row.iter_mut().zip(predictions).zip(&scales) {
                *value = (*value - prediction) * scale;
            }
        }
    }

    /// Returns the weighted block means of the features and of `residuals`. The features are followed by the basis functions
    /// and by each controlled observation's change. Those absorb the cost of filling a store, such as a pipe's heat,
    /// which has no part in the steady state.
    fn average_blocks(&self, sample: &Sample, offsets: &Matrix, residuals: &Matrix) -> (Matrix, Matrix) {
        let (blocks, functions) = (sample.list_blocks(), self.basis.evaluate_functions(&sample.states));
        let feature_count = self.coefficients.get_row_count();
        let mut current = vec![0.0; feature_count + functions.get_column_count()];
        let mut features = Matrix::create_zeros(blocks.len(), current.len() + sample.controlled.len());
        let mut targets = Matrix::create_zeros(blocks.len(), residuals.get_column_count());
        let is_first = |index: usize| sample.log.find_segment(blocks[index].start).start_row == blocks[index].start;
        for (index, block) in blocks.iter().enumerate() {
            let previous_row = block.start - usize::from(!is_first(index));
            for (column, sensor) in (current.len()..).zip(&sample.controlled) {
                features[(index, column)] =
                    residuals[(block.end - 1, 1 + sensor)] - residuals[(previous_row, 1 + sensor)];
            }
            for row in block.clone() {
                let is_start = row == block.start && is_first(index);
                self.update_features(&mut current, functions.get_row(row), offsets.get_row(row), is_start);
                current[feature_count..].copy_from_slice(functions.get_row(row));
                add_scaled(features.get_row_mut(index), (block.len() as f32).recip(), &current);
                add_scaled(targets.get_row_mut(index), (block.len() as f32).recip(), residuals.get_row(row));
            }
        }
        let smoothing = SMOOTHING * (1.0 - self.filters.iter().map(|filter| filter.persistence).fold(0.0, f32::max));
        for matrix in [&mut features, &mut targets] {
            for index in (0..blocks.len()).filter(|&index| !is_first(index)) {
                let previous = matrix.get_row(index - 1).to_vec();
                add_scaled(matrix.get_row_mut(index), smoothing, &previous);
            }
        }
        let centers: Vec<usize> = blocks.iter().map(|block| block.start.midpoint(block.end)).collect();
        let weights = self.compute_weights(&select_rows(&sample.states, &centers), &copy_column(&targets, REWARD));
        for matrix in [&mut features, &mut targets] {
            for (row, weight) in matrix.iterate_rows_mut().zip(&weights) {
                row.iter_mut().for_each(|value| *value *= weight);
            }
        }
        (features, targets)
    }

    /// Returns weights inversely proportional to the standard deviation of `residuals` in similar `states`.
    fn compute_weights(&self, states: &Matrix, residuals: &[f32]) -> Vec<f32> {
        let memberships = compute_memberships(&self.basis.clusters, states);
        let inverse_scale = invert_scale(compute_standard_deviation(residuals));
        let (mut variances, mut counts) = ([1.0; CLUSTER_COUNT], [1.0; CLUSTER_COUNT]);
        for (row, residual) in memberships.iterate_rows().zip(residuals) {
            add_scaled(&mut variances, (residual * inverse_scale).powi(2), row);
            add_scaled(&mut counts, 1.0, row);
        }
        variances.iter_mut().zip(counts).for_each(|(variance, count)| *variance /= count);
        memberships
            .iterate_rows()
            .map(|row| (compute_dot_product(row, &variances) + VARIANCE_FLOOR).powf(-0.5))
            .collect()
    }
}

/// Returns each row's successor, or the row itself at the end of a segment.
fn list_successors(sample: &Sample) -> Vec<usize> {
    let segments = sample.log.segments.iter();
    segments.flat_map(|segment| segment.get_rows().map(|row| (row + 1).min(segment.end_row - 1))).collect()
}

/// Returns `[rows, outcomes]`: the reward, and the next row's controlled observations and constraint values. The
/// columns of other observations, and of constraints that the site lacks, are 0.
pub fn collect_outcomes(sample: &Sample) -> Matrix {
    let Sample { task, log, .. } = sample;
    let mut outcomes = Matrix::create_zeros(log.count_rows(), 1 + log.observation_count + task.constraints.len());
    // The limits are wide, since rare large costs are what shows a cliff. They only bound a meter's glitch.
    let [low, high] = [0.01, 0.99].map(|level| compute_quantile(log.rewards.iter().copied(), level));
    let successors = list_successors(sample);
    for (row, &successor) in successors.iter().enumerate() {
        outcomes[(row, REWARD)] = log.rewards[row].clamp(low - 3.0 * (high - low), high + 3.0 * (high - low));
        sample.controlled.iter().for_each(|&index| outcomes[(row, 1 + index)] = log.get_observation(successor)[index]);
    }
    let lost_reward = sample.horizon * compute_mean(log.rewards.iter().copied()).max(0.0);
    for segment in log.segments.iter().filter(|segment| segment.is_terminal) {
        outcomes[(segment.end_row - 1, REWARD)] = log.rewards[segment.end_row - 1] - lost_reward;
    }
    for (column, declared) in (1 + log.observation_count..).zip(&task.constraints) {
        let Some(logged) = log.constraints.iter().find(|logged| logged.name == declared.name) else { continue };
        let mut known_value = compute_mean(logged.values.iter().copied().filter(|value| value.is_finite()));
        for (row, &successor) in successors.iter().enumerate() {
            known_value = if logged.values[successor].is_finite() { logged.values[successor] } else { known_value };
            outcomes[(row, column)] = known_value;
        }
    }
    outcomes
}
