//! Ridge regression on standardized series.

use nalgebra::{DMatrix, DVector};
use pessimist_stats::LeastSquares;

/// Features at selected rows. Each is standardized, and the last one is the constant.
pub struct Design {
    /// `[rows, features]`.
    pub matrix: DMatrix<f64>,
    means: Vec<f64>,
    inverse_scales: Vec<f64>,
}

impl Design {
    /// Each of `columns` has `row_count` values.
    pub fn from_columns(row_count: usize, columns: impl Iterator<Item = Vec<f32>>) -> Self {
        let (mut values, mut means, mut inverse_scales) = (Vec::new(), Vec::new(), Vec::new());
        for column in columns {
            let column = DVector::from_iterator(row_count, column.into_iter().map(f64::from));
            let (mean, scale) = (column.mean(), column.variance().sqrt());
            // Below this, the variation is rounding error.
            let inverse_scale = if scale > 1e-6 * mean.abs() { scale.recip() } else { 0.0 };
            values.extend(column.iter().map(|value| (value - mean) * inverse_scale));
            means.push(mean);
            inverse_scales.push(inverse_scale);
        }
        values.extend(std::iter::repeat_n(1.0, row_count));
        Self { matrix: DMatrix::from_vec(row_count, means.len() + 1, values), means, inverse_scales }
    }

    /// Returns the `[features, targets]` coefficients. `get_ridge` gives a feature's penalty per unit of weight.
    pub fn fit_weighted(
        &self,
        targets: &DMatrix<f64>,
        weights: &DVector<f64>,
        get_ridge: impl Fn(usize) -> f64,
    ) -> DMatrix<f64> {
        let mut weighted = self.matrix.transpose();
        weighted.column_iter_mut().zip(weights).for_each(|(mut row, &weight)| row *= weight);
        let (mut gram, total_weight) = (&weighted * &self.matrix, weights.sum());
        (0..self.means.len()).for_each(|index| gram[(index, index)] += get_ridge(index) * total_weight);
        match LeastSquares::factorize_gram(gram) {
            Some(solver) => solver.compute_coefficients(&(weighted * targets)),
            None => DMatrix::zeros(self.matrix.ncols(), targets.ncols()),
        }
    }

    pub fn fit_targets(&self, targets: &DMatrix<f64>, ridge: f64) -> DMatrix<f64> {
        self.fit_weighted(targets, &DVector::repeat(self.matrix.nrows(), 1.0), |_| ridge)
    }

    pub fn compute_residuals(&self, targets: DMatrix<f64>, ridge: f64) -> DMatrix<f64> {
        let fits = &self.matrix * self.fit_targets(&targets, ridge);
        targets - fits
    }

    /// Returns the weights of the original columns, and the intercept.
    pub fn convert_coefficients(&self, coefficients: &[f64]) -> (Vec<f64>, f64) {
        let weights: Vec<f64> =
            coefficients.iter().zip(&self.inverse_scales).map(|(left, right)| left * right).collect();
        let shift: f64 = weights.iter().zip(&self.means).map(|(weight, mean)| weight * mean).sum();
        (weights, coefficients[self.means.len()] - shift)
    }
}

pub fn select_rows(series: &[f32], rows: &[usize]) -> Vec<f32> {
    rows.iter().map(|&row| series[row]).collect()
}

pub fn create_column(values: &[f32]) -> DMatrix<f64> {
    DMatrix::from_iterator(values.len(), 1, values.iter().copied().map(f64::from))
}
