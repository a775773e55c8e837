//! Moments, quantiles and least squares.

use nalgebra::DMatrix;
pub use pessimist_learn::statistics::{compute_mean, compute_quantile};
use pessimist_nn::Matrix;

pub fn compute_standard_deviation(values: &[f32]) -> f32 {
    compute_covariance(values, values).sqrt() as f32
}

pub fn compute_covariance(left: &[f32], right: &[f32]) -> f64 {
    let [left_mean, right_mean] = [left, right].map(|values| compute_mean(values.iter().copied()));
    let products = left.iter().zip(right).map(|(x, y)| f64::from(x - left_mean) * f64::from(y - right_mean));
    products.sum::<f64>() / left.len().max(1) as f64
}

/// Returns 0 if either side is constant.
pub fn compute_correlation(left: &[f32], right: &[f32]) -> f32 {
    let scale = (compute_covariance(left, left) * compute_covariance(right, right)).sqrt();
    (compute_covariance(left, right) / scale.max(f64::MIN_POSITIVE)) as f32
}

/// The correlation after the largest fifth of each side's magnitudes is clipped.
pub fn compute_robust_correlation(left: &[f32], right: &[f32]) -> f32 {
    let [left, right] = [left, right].map(|values| {
        let limit = compute_quantile(values.iter().map(|value| value.abs()), 0.8);
        values.iter().map(|value| value.max(-limit).min(limit)).collect::<Vec<_>>()
    });
    compute_correlation(&left, &right)
}

/// Returns the median, and for each side the standard deviation of a normal distribution with the same 10% tail.
pub fn compute_robust_moments(values: &[f32]) -> (f32, [f32; 2]) {
    let [low, median, high] = [0.1, 0.5, 0.9].map(|level| compute_quantile(values.iter().copied(), level));
    (median, [median - low, high - median].map(|distance| distance / 1.28))
}

/// Limits `values` to three median absolute deviations from their median, which no minority can widen at will.
pub fn winsorize_values(values: &[f32]) -> Vec<f32> {
    let median = compute_quantile(values.iter().copied(), 0.5);
    let limit = 3.0 * compute_quantile(values.iter().map(|value| (value - median).abs()), 0.5);
    values.iter().map(|value| value.max(median - limit).min(median + limit)).collect()
}

/// Returns the standard error of an estimate from its leave-one-period-out `replicates`.
pub fn compute_jackknife_error(replicates: &[f32]) -> f32 {
    compute_standard_deviation(replicates) * (replicates.len().saturating_sub(1) as f32).sqrt()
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

pub fn multiply_matrices(left: &Matrix, right: &Matrix) -> Matrix {
    // A row-major matrix is the transpose of a column-major one with the same values.
    let [left, right] = [left, right]
        .map(|matrix| DMatrix::from_column_slice(matrix.get_column_count(), matrix.get_row_count(), matrix.as_slice()));
    let product = right * left;
    Matrix::from_slice(product.ncols(), product.nrows(), product.as_slice())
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
    let solution = gram.cholesky().map_or(cross_products * f64::NAN, |factor| factor.solve(cross_products));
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

/// Rises linearly from 0 at `start` to 1 at `end`.
pub fn compute_ramp(value: f32, [start, end]: [f32; 2]) -> f32 {
    ((value - start) / (end - start)).clamp(0.0, 1.0)
}
