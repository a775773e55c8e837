//! Moments, quantiles and least squares.

mod least_squares;
mod moments;

pub use least_squares::LeastSquares;
pub use moments::{
    Real, compute_correlation, compute_covariance, compute_mean, compute_quantile, compute_standard_deviation,
};
