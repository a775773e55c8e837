//! Robust ridge regression, in double precision.

use nalgebra::{DMatrix, DVector};
use pessimist_stats::{LeastSquares, compute_quantile, multiply_by_transpose};

/// The ridge penalty as a fraction of each feature's sum of squares, so that no feature needs scaling.
const RELATIVE_PENALTY: f64 = 1e-4;
/// The relative ridge penalty of the features from `detail_index` on. Consecutive rows are alike, so a few hours in a
/// new season could otherwise determine them.
const DETAIL_PENALTY: f64 = 0.1;
/// The number of examples that are transposed at once, which stay in the cache.
const TRANSPOSED_ROW_COUNT: usize = 64;

/// Returns the coefficients for `examples` of features and a target. Outliers are clipped, so faults hardly move them.
pub(crate) fn fit_robustly(examples: impl Iterator<Item = (Vec<f64>, f64)>) -> Vec<f64> {
    fit_with_details(examples, usize::MAX)
}

/// [`fit_robustly`], where the features from `detail_index` on are shrunk strongly.
pub(crate) fn fit_with_details(examples: impl Iterator<Item = (Vec<f64>, f64)>, detail_index: usize) -> Vec<f64> {
    let (mut values, mut targets) = (Vec::new(), Vec::new());
    let min_example_count = examples.size_hint().0;
    for (features, target) in examples {
        if values.is_empty() {
            values.reserve(min_example_count * features.len());
        }
        values.extend(features);
        targets.push(target);
    }
    if values.is_empty() {
        return Vec::new();
    }
    let feature_count = values.len() / targets.len();
    let samples = DMatrix::from_vec(feature_count, targets.len(), values);
    let (mut gram, targets) = (multiply_by_transpose(&samples, &samples), DVector::from_vec(targets));
    let mut features = DMatrix::zeros(targets.len(), feature_count);
    for start in (0..targets.len()).step_by(TRANSPOSED_ROW_COUNT) {
        let count = TRANSPOSED_ROW_COUNT.min(targets.len() - start);
        features.rows_mut(start, count).tr_copy_from(&samples.columns(start, count));
    }
    drop(samples);
    // A feature that is always 0 gets the coefficient 0.
    for index in 0..feature_count {
        let (entry, penalty) =
            (&mut gram[(index, index)], if index < detail_index { RELATIVE_PENALTY } else { DETAIL_PENALTY });
        *entry = if *entry > 0.0 { *entry * (1.0 + penalty) } else { 1.0 };
    }
    let Some(solver) = LeastSquares::factorize_gram(gram) else { return vec![0.0; feature_count] };
    let mut coefficients = DVector::zeros(feature_count);
    for clipped_level in [1.0, 0.9, 0.9, 0.9] {
        let residuals = &targets - &features * &coefficients;
        let limit = compute_quantile(residuals.iter().map(|residual| residual.abs()), clipped_level);
        coefficients +=
            solver.compute_coefficients(&features.tr_mul(&residuals.map(|residual| residual.max(-limit).min(limit))));
    }
    coefficients.data.into()
}

pub(crate) fn add_scaled(sums: &mut [f64], values: &[f64], factor: f64) {
    sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += factor * value);
}

pub(crate) fn compute_dot(left: &[f64], right: &[f64]) -> f64 {
    left.iter().zip(right).map(|(left, right)| left * right).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outliers_hardly_move_a_robust_fit() {
        let create_example = |index: i32| {
            (vec![1.0, f64::from(index % 10)], 3.0 + 2.0 * f64::from(index % 10) + f64::from(index % 50 == 7) * 1000.0)
        };
        let coefficients = fit_robustly((0..1000).map(create_example));
        assert!((coefficients[0] - 3.0).abs() < 0.5 && (coefficients[1] - 2.0).abs() < 0.1, "{coefficients:?}");
    }
}
