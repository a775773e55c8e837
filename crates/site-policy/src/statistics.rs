//! Matrix helpers and least squares.

use nalgebra::{DMatrix, DMatrixView};
use pessimist_nn::Matrix;
pub use pessimist_stats::*;

/// The correlation after the largest fifth of each side's magnitudes is clipped.
pub fn compute_robust_correlation(left: &[f32], right: &[f32]) -> f32 {
    let [left, right] = [left, right].map(|values| {
        let limit = compute_quantile(values.iter().map(|value| value.abs()), 0.8);
        values.iter().map(|value| value.max(-limit).min(limit)).collect::<Vec<_>>()
    });
    compute_correlation(&left, &right)
}

pub fn compute_dot_product(left: &[f32], right: &[f32]) -> f32 {
    left.iter().zip(right).map(|(left, right)| left * right).sum()
}

pub fn add_scaled(sums: &mut [f32], factor: f32, values: &[f32]) {
    sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += factor * value);
}

pub fn copy_column(matrix: &Matrix, column: usize) -> Vec<f32> {
    (0..matrix.get_row_count()).map(|row| matrix[(row, column)]).collect()
}

pub fn select_columns(matrix: &Matrix, columns: &[usize]) -> Matrix {
    Matrix::from_fn(matrix.get_row_count(), columns.len(), |row, index| matrix[(row, columns[index])])
}

pub fn select_rows(matrix: &Matrix, rows: &[usize]) -> Matrix {
    Matrix::from_fn(rows.len(), matrix.get_column_count(), |index, column| matrix[(rows[index], column)])
}

/// Multiplies by a row-major `table` with `column_count` columns.
pub fn multiply_by_table(left: &Matrix, table: &[f32], column_count: usize) -> Matrix {
    let (row_count, inner_count) = (left.get_row_count(), left.get_column_count());
    // A row-major matrix is the transpose of a column-major one with the same values.
    let product = DMatrixView::from_slice(table, column_count, inner_count)
        * DMatrixView::from_slice(left.as_slice(), inner_count, row_count);
    Matrix::from_slice(row_count, column_count, product.as_slice())
}

pub fn multiply_matrices(left: &Matrix, right: &Matrix) -> Matrix {
    multiply_by_table(left, right.as_slice(), right.get_column_count())
}

/// Returns `transpose(left) * right`.
pub fn compute_cross_products(left: &Matrix, right: &Matrix) -> DMatrix<f64> {
    let [left, right] = [left, right].map(|matrix| {
        let values = matrix.as_slice().iter().map(|&value| f64::from(value));
        DMatrix::from_iterator(matrix.get_column_count(), matrix.get_row_count(), values)
    });
    left * right.transpose()
}

/// Returns `[features, targets]` coefficients. Feature `i` is penalized by `get_ridge(i)` times its sum of squares.
pub fn solve_normal_equations(
    mut gram: DMatrix<f64>,
    cross_products: &DMatrix<f64>,
    get_ridge: impl Fn(usize) -> f64,
) -> Matrix {
    for index in 0..gram.nrows() {
        gram[(index, index)] += get_ridge(index) * gram[(index, index)] + 1e-6;
    }
    // Only non-finite input can make the penalized matrix indefinite. It gives NaN, which no test of evidence passes.
    let solution = LeastSquares::factorize_gram(gram)
        .map_or(cross_products * f64::NAN, |solver| solver.compute_coefficients(cross_products));
    Matrix::from_fn(solution.nrows(), solution.ncols(), |row, column| solution[(row, column)] as f32)
}

pub fn fit_least_squares(features: &Matrix, targets: &Matrix, ridge: f64) -> Matrix {
    let gram = compute_cross_products(features, features);
    solve_normal_equations(gram, &compute_cross_products(features, targets), |_| ridge)
}

/// Returns the part of `targets` that no linear function of `features` explains.
pub fn compute_residuals(features: &Matrix, targets: &Matrix) -> Matrix {
    let predictions = multiply_matrices(features, &fit_least_squares(features, targets, 1e-8));
    let mut residuals = targets.clone();
    add_scaled(residuals.as_mut_slice(), -1.0, predictions.as_slice());
    residuals
}

pub fn compute_slope(inputs: &[f32], outputs: &[f32]) -> f32 {
    (compute_covariance(inputs, outputs) / compute_covariance(inputs, inputs)) as f32
}

/// Returns 0 for a `scale` of 0, which hides a constant observation.
pub fn invert_scale(scale: f32) -> f32 {
    if scale > 0.0 { scale.recip() } else { 0.0 }
}

pub fn standardize_rows(observations: &mut Matrix, means: &[f32], scales: &[f32]) {
    for row in observations.iterate_rows_mut() {
        for ((value, mean), &scale) in row.iter_mut().zip(means).zip(scales) {
            *value = (*value - mean) * invert_scale(scale);
        }
    }
}

/// Returns the means and the standard deviations. That of a column which varies only by rounding is 0.
pub fn standardize_columns(matrix: &mut Matrix) -> (Vec<f32>, Vec<f32>) {
    let measure_column = |column| {
        let values = copy_column(matrix, column);
        let (mean, scale) = (compute_mean(values.iter().copied()), compute_standard_deviation(&values));
        (mean, if scale > 1e-6 * mean.abs() + 1e-20 { scale } else { 0.0 })
    };
    let (means, scales): (Vec<f32>, Vec<f32>) = (0..matrix.get_column_count()).map(measure_column).unzip();
    standardize_rows(matrix, &means, &scales);
    (means, scales)
}
