//! Empirical Bayes shrinkage of how an effect depends on the operating conditions.
//!
//! The trust region follows the estimated effects, so without shrinkage it would turn their noise into estimated gain.

use nalgebra::{DMatrix, DVector};

/// The least prior standard deviation of an interaction, as a fraction of the mean effect.
const MIN_INTERACTION_SCALE: f64 = 0.1;
/// The prior standard deviation of the mean effect, as a multiple of an interaction's.
const MEAN_EFFECT_SCALE: f64 = 20.0;
/// The number of prior variances that are compared, each twice the one before it.
const CANDIDATE_COUNT: i32 = 20;

pub struct Shrinkage {
    /// Maps an estimate to the posterior mean.
    pub mean_map: DMatrix<f64>,
    /// Maps the estimate's errors to errors with the posterior covariance.
    pub error_map: DMatrix<f64>,
}

impl Shrinkage {
    /// `estimate` has one value per basis function, the mean effect first. `replicates` has a column per period.
    pub fn from_replicates(estimate: &DVector<f64>, replicates: &DMatrix<f64>) -> Option<Self> {
        let (count, period_count) = replicates.shape();
        let scale_mean =
            |factor| DMatrix::from_diagonal(&DVector::from_fn(count, |row, _| if row == 0 { factor } else { 1.0 }));
        let (whitening, coloring) = (scale_mean(MEAN_EFFECT_SCALE.recip()), scale_mean(MEAN_EFFECT_SCALE));
        let errors =
            &whitening * DMatrix::from_fn(count, period_count, |row, period| replicates[(row, period)] - estimate[row]);
        if !errors.norm().is_normal() {
            return None;
        }
        let eigen = (&errors * errors.transpose()).symmetric_eigen();
        let variances = eigen.eigenvalues.abs();
        let values = eigen.eigenvectors.transpose() * &whitening * estimate;
        let compute_deviance = |prior: &f64| {
            variances
                .zip_map(&values, |variance, value| (variance + prior).ln() + value * value / (variance + prior))
                .sum()
        };
        let min_prior = (MIN_INTERACTION_SCALE * estimate[0].hypot(MEAN_EFFECT_SCALE * errors.row(0).norm())).powi(2);
        let candidates = (0..CANDIDATE_COUNT).map(|exponent| min_prior * 2.0_f64.powi(exponent));
        let prior = candidates.min_by(|left, right| compute_deviance(left).total_cmp(&compute_deviance(right)))?;
        let [mean_map, error_map] = [1.0, 0.5].map(|exponent| {
            let factors =
                DMatrix::from_diagonal(&variances.map(|variance| (prior / (prior + variance)).powf(exponent)));
            &coloring * &eigen.eigenvectors * factors * eigen.eigenvectors.transpose() * &whitening
        });
        Some(Self { mean_map, error_map })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mean effect is exactly 10, so the least prior variance is 1. The interaction's error variance is 2.
    fn fit_shrinkage(interaction: f64) -> Shrinkage {
        let replicates = DMatrix::from_row_slice(2, 2, &[10.0, 10.0, interaction - 1.0, interaction + 1.0]);
        Shrinkage::from_replicates(&DVector::from_vec(vec![10.0, interaction]), &replicates).unwrap()
    }

    #[test]
    fn interaction_shrinks_by_the_prior_fraction_of_the_variance() {
        let Shrinkage { mean_map, error_map } = fit_shrinkage(1.0);
        assert!((mean_map - DMatrix::from_row_slice(2, 2, &[1.0, 0.0, 0.0, 1.0 / 3.0])).norm() < 1e-9);
        assert!((error_map[(1, 1)].powi(2) - 1.0 / 3.0).abs() < 1e-9);
    }

    #[test]
    fn clear_interaction_raises_the_prior() {
        // The likelihood is largest near a prior variance of 16 * 16 / 2.
        assert!((fit_shrinkage(16.0).mean_map[(1, 1)] - 128.0 / 130.0).abs() < 1e-9);
    }
}
