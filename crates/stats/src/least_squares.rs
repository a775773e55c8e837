//! Least squares by the normal equations, in double precision.

use nalgebra::{Cholesky, DMatrix, Dim, Dyn, Matrix, OMatrix, Storage};

/// A factorized Gram matrix, `transpose(features) * features`, which solves for any number of targets.
pub struct LeastSquares(Cholesky<f64, Dyn>);

impl LeastSquares {
    /// `gram` includes the caller's ridge penalty. Returns `None` if it is not finite or not positive definite.
    pub fn factorize_gram(gram: DMatrix<f64>) -> Option<Self> {
        gram.iter().all(|entry| entry.is_finite()).then(|| gram.cholesky().map(Self))?
    }

    /// Takes `transpose(features) * targets`, and returns the `[features, targets]` coefficients.
    pub fn compute_coefficients<Columns: Dim>(
        &self,
        cross_products: &Matrix<f64, Dyn, Columns, impl Storage<f64, Dyn, Columns>>,
    ) -> OMatrix<f64, Dyn, Columns> {
        self.0.solve(cross_products)
    }
}

#[cfg(test)]
mod tests {
    use nalgebra::DVector;

    use super::*;

    #[test]
    fn exact_line_is_recovered() {
        let features = DMatrix::from_row_slice(3, 2, &[1.0, 0.0, 1.0, 1.0, 1.0, 2.0]);
        let targets = DVector::from_row_slice(&[3.0, 5.0, 7.0]);
        let solver = LeastSquares::factorize_gram(features.tr_mul(&features)).unwrap();
        let coefficients = solver.compute_coefficients(&features.tr_mul(&targets));
        assert!((coefficients - DVector::from_row_slice(&[3.0, 2.0])).norm() < 1e-12);
    }

    #[test]
    fn singular_or_non_finite_gram_has_no_solver() {
        for last_entry in [1.0, f64::NAN, f64::INFINITY] {
            assert!(
                LeastSquares::factorize_gram(DMatrix::from_row_slice(2, 2, &[1.0, 1.0, 1.0, last_entry])).is_none()
            );
        }
    }
}
