//! Moments, quantiles and least squares.

mod least_squares;
mod moments;

pub use least_squares::{LeastSquares, multiply_by_transpose};
pub use moments::{
    Real, compute_column_moments, compute_correlation, compute_covariance, compute_mean, compute_quantile,
    compute_standard_deviation, sum_deviations,
};
