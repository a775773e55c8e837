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
    matrix.as_slice().chunks_exact(matrix.get_column_count()).map(|row| row[column]).collect()
}

pub fn select_rows(matrix: &Matrix, rows: &[usize]) -> Matrix {
    let mut copy = Matrix::default();
    copy.copy_rows(matrix, rows, matrix.get_column_count());
    copy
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

/// Returns `transpose(features) * features` and `transpose(features) * targets`.
pub fn compute_normal_equations(features: &Matrix, targets: &Matrix) -> (DMatrix<f64>, DMatrix<f64>) {
    let [features, targets] = [features, targets].map(|matrix| {
        let values = matrix.as_slice().iter().map(|&value| f64::from(value));
        DMatrix::from_vec(matrix.get_column_count(), matrix.get_row_count(), values.collect())
    });
    (multiply_by_transpose(&features, &features), multiply_by_transpose(&features, &targets))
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
    let (gram, cross_products) = compute_normal_equations(features, targets);
    solve_normal_equations(gram, &cross_products, |_| ridge)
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
    let factors: Vec<f32> = scales.iter().copied().map(invert_scale).collect();
    for row in observations.iterate_rows_mut() {
        for ((value, mean), factor) in row.iter_mut().zip(means).zip(&factors) {
            *value = (*value - mean) * factor;
        }
    }
}

/// Returns the means and the standard deviations. That of a column which varies only by rounding is 0.
pub fn standardize_columns(matrix: &mut Matrix) -> (Vec<f32>, Vec<f32>) {
    let [means, scales] = compute_column_moments(matrix.as_slice(), matrix.get_column_count());
    let measure_column = |column: usize| {
        let (mean, scale) = (means[column] as f32, scales[column] as f32);
        (mean, if scale > 1e-6 * mean.abs() + 1e-20 { scale } else { 0.0 })
    };
    let (means, scales): (Vec<f32>, Vec<f32>) = (0..matrix.get_column_count()).map(measure_column).unzip();
    standardize_rows(matrix, &means, &scales);
    (means, scales)
}
