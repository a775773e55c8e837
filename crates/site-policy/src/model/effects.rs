//! The effect of offsets on the reward, the controlled observations and the constraints.
//!
//! A partially linear model: a network explains each outcome by the disturbances, and a distributed-lag regression
//! explains the rest by the offsets. No controlled observation is a regressor, so a sensor that echoes an action cannot
//! absorb its effect. Standard errors come from leaving out whole periods.

use nalgebra::{DMatrix, DVector};
use pessimist_nn::Matrix;

use super::features::{LAG_COUNT, LagFilter};
use super::network::Regression;
use super::sample::Sample;
use super::shrinkage::Shrinkage;
use crate::affine::{AffineMap, CLUSTER_COUNT};
use crate::jackknife::Jackknife;
use crate::statistics::{
    add_scaled, compute_dot_product, compute_mean, compute_normal_equations, compute_quantile, compute_residuals,
    compute_standard_deviation, copy_column, invert_scale, multiply_matrices, select_rows, solve_normal_equations,
    standardize_columns,
};

/// The number of periods that the jackknife leaves out in turn.
const PERIOD_COUNT: usize = 32;
/// The decay of the moving sum over blocks where offsets change quickly. The steady-state effect is then fitted at low
/// frequencies, where the shape of the delay does not matter.
const SMOOTHING: f32 = 0.8;
/// The variance that is added to each cluster's before blocks are weighted by its inverse, as a fraction of the mean
/// variance.
const VARIANCE_FLOOR: f32 = 0.1;
/// The relative ridge penalty of an offset's mean effect.
const MAIN_RIDGE: f64 = 1e-4;
/// The relative ridge penalty of an effect's dependence on the operating conditions.
const INTERACTION_RIDGE: f64 = 1e-2;
/// The index of the reward among the outcomes. The observations and then the constraints follow.
pub const REWARD: usize = 0;

pub struct Effects {
    pub filters: Vec<LagFilter>,
    /// `[features of all actions, outcomes]`, in raw units.
    pub coefficients: Matrix,
    /// The coefficients without each period.
    pub replicates: Vec<Matrix>,
}

impl Effects {
    /// `functions` are those of `evaluate_basis`, and `outcomes` those of [`collect_outcomes`].
    pub fn from_sample(
        sample: &Sample,
        clusters: &AffineMap,
        [functions, offsets, outcomes]: [&Matrix; 3],
        is_usable: &[bool],
    ) -> Self {
        let create_filter =
            |action| LagFilter::new(sample, functions.get_column_count(), offsets, action, is_usable[action]);
        let filters: Vec<LagFilter> = (0..is_usable.len()).map(create_filter).collect();
        let (filter, outcome_count) = (filters[0], outcomes.get_column_count());
        let feature_count = filters.len() * filter.count_features();
        let coefficients = Matrix::create_zeros(feature_count, outcome_count);
        let mut effects = Self { filters, coefficients, replicates: Vec::new() };
        if !is_usable.contains(&true) {
            return effects;
        }
        let residuals = effects.subtract_disturbance_effects(sample, offsets, outcomes.clone());
        let (features, targets) = effects.average_blocks(sample, clusters, [functions, offsets, &residuals]);

        let block_count = features.get_row_count();
        let compute_moments = |period: usize| {
            let rows: Vec<_> =
                (period * block_count / PERIOD_COUNT..(period + 1) * block_count / PERIOD_COUNT).collect();
            // Each period has its own level, or a new boiler during a trial would count as the offsets' effect.
            let levels = Matrix::from_fn(rows.len(), 1, |index, _| features[(rows[index], feature_count)]);
            let [features, targets] =
                [&features, &targets].map(|matrix| compute_residuals(&levels, &select_rows(matrix, &rows)));
            compute_normal_equations(&features, &targets)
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
        let (filter, count) = (self.filters[action], self.filters[action].function_count);
        let get_cell = |lag, function| (filter.get_feature_index(action, lag, function), outcome);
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

    /// Subtracts the effects of `offsets` from the logged `outcomes`, which leaves the outcomes under the baseline.
    pub fn subtract_offset_effects(
        &self,
        sample: &Sample,
        functions: &Matrix,
        offsets: &Matrix,
        mut outcomes: Matrix,
    ) -> Matrix {
        let mut current = vec![0.0; self.coefficients.get_row_count()];
        for segment in &sample.log.segments {
            for start_row in segment.get_rows().step_by(1024) {
                let mut features = Matrix::create_zeros((segment.end_row - start_row).min(1024), current.len());
                for (row, features) in (start_row..).zip(features.iterate_rows_mut()) {
                    let is_start = row == segment.start_row;
                    self.update_features(&mut current, functions.get_row(row), offsets.get_row(row), is_start);
                    features.copy_from_slice(&current);
                }
                let effects = multiply_matrices(&features, &self.coefficients);
                add_scaled(
                    &mut outcomes.as_mut_slice()[start_row * effects.get_column_count()..],
                    -1.0,
                    effects.as_slice(),
                );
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

    /// Returns the effect of a unit offset through the first `lag_count` lags. With all lags,
    /// it is the steady-state effect. `functions` may omit trailing basis functions, whose mean is 0.
    pub fn estimate_effect(&self, functions: &[f32], action: usize, outcome: usize, lag_count: usize) -> Jackknife {
        let filter = &self.filters[action];
        let sum_lags = |coefficients: &Matrix| {
            let get_term = |index: usize| {
                let (lag, function) = (index / functions.len(), index % functions.len());
                functions[function] * coefficients[(filter.get_feature_index(action, lag, function), outcome)]
            };
            filter.inverse_scale * (0..lag_count * functions.len()).map(get_term).sum::<f32>()
        };
        self.apply_jackknife(sum_lags)
    }

    pub fn apply_jackknife(&self, compute_value: impl Fn(&Matrix) -> f32) -> Jackknife {
        Jackknife {
            value: compute_value(&self.coefficients),
            replicates: self.replicates.iter().map(compute_value).collect(),
        }
    }

    /// Returns a lower confidence bound of the reward lost per squared unit of a constant offset.
    pub fn estimate_curvature(&self, action: usize) -> f32 {
        let filter = &self.filters[action];
        let square = self.apply_jackknife(|matrix| matrix[(filter.get_feature_index(action, LAG_COUNT, 0), REWARD)]);
        (-square.value - square.compute_error()).max(0.0) * filter.inverse_scale.powi(2)
    }

    /// Returns the largest t-statistic of the action's mean effect on any outcome.
    pub fn measure_significance(&self, action: usize) -> f32 {
        let compute_statistic = |index: usize| {
            self.estimate_effect(&[1.0], action, index / LAG_COUNT, 1 + index % LAG_COUNT).compute_statistic().abs()
        };
        (0..LAG_COUNT * self.coefficients.get_column_count()).map(compute_statistic).fold(0.0, f32::max)
    }

    /// Subtracts each outcome's predicted value without offsets. The network is trained with the offsets as inputs, so
    /// that it does not attribute a long-held offset's effect to the weather of those days.
    fn subtract_disturbance_effects(&self, sample: &Sample, offsets: &Matrix, mut outcomes: Matrix) -> Matrix {
        let disturbances = sample.states.select_columns(&sample.disturbances);
        let [recent, earlier] = [0.1, 0.5].map(|fraction| sample.smooth_rows(&disturbances, fraction * sample.horizon));
        let held_offsets = sample.smooth_rows(offsets, sample.horizon / 8.0);
        let successors = list_successors(sample);
        let offset_count = 2 * self.filters.len();
        let mut values = Vec::with_capacity(successors.len() * (offset_count + 4 * sample.disturbances.len()));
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
        let (_, scales) = standardize_columns(&mut outcomes);
        let rows = &sample.list_outcome_rows();
        let network =
            Regression { inputs: &inputs, targets: &outcomes, rows, width: 64, step_count: 5000, autocorrelation: 0.0 }
                .fit_network();
        inputs.iterate_rows_mut().for_each(|row| row[..offset_count].fill(0.0));
        for (row, predictions) in outcomes.iterate_rows_mut().zip(network.predict_rows(&inputs).iterate_rows()) {
            for ((value, prediction), scale) in row.iter_mut().zip(predictions).zip(&scales) {
                *value = (*value - prediction) * scale;
            }
        }
        outcomes
    }

    /// Returns the weighted block means of the features and of `residuals`. The features are followed by the basis
    /// functions and by each controlled observation's change. Those absorb the cost of stored energy, such as a pipe's
    /// heat, which has no part in the steady state.
    fn average_blocks(
        &self,
        sample: &Sample,
        clusters: &AffineMap,
        [functions, offsets, residuals]: [&Matrix; 3],
    ) -> (Matrix, Matrix) {
        let blocks = sample.list_blocks();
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
        if self.filters.iter().any(|filter| filter.is_usable() && filter.is_dithered) {
            for matrix in [&mut features, &mut targets] {
                for index in (0..blocks.len()).filter(|&index| !is_first(index)) {
                    let previous = matrix.get_row(index - 1).to_vec();
                    add_scaled(matrix.get_row_mut(index), SMOOTHING, &previous);
                }
            }
        }
        let centers: Vec<usize> = blocks.iter().map(|block| block.start.midpoint(block.end)).collect();
        let weights = Self::compute_weights(
            &clusters.compute_memberships(&select_rows(&sample.states, &centers)),
            &copy_column(&targets, REWARD),
        );
        for matrix in [&mut features, &mut targets] {
            for (row, weight) in matrix.iterate_rows_mut().zip(&weights) {
                row.iter_mut().for_each(|value| *value *= weight);
            }
        }
        (features, targets)
    }

    /// Returns weights inversely proportional to the standard deviation of `residuals` in the same clusters.
    fn compute_weights(memberships: &Matrix, residuals: &[f32]) -> Vec<f32> {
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
