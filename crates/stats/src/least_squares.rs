//! Least squares by the normal equations, in double precision.

use nalgebra::{Cholesky, DMatrix, DMatrixView, Dim, Dyn, Matrix, OMatrix, Storage};

/// Returns `left * transpose(right)` without a copy of `right`. With a sample in each column, these are the sums of
/// the products of the rows.
pub fn multiply_by_transpose(left: &DMatrix<f64>, right: &DMatrix<f64>) -> DMatrix<f64> {
    if right.is_empty() {
        return DMatrix::zeros(left.nrows(), right.nrows());
    }
    left * DMatrixView::<f64, Dyn, Dyn>::from_slice_with_strides(
        right.as_slice(),
        right.ncols(),
        right.nrows(),
        right.nrows(),
        1,
    )
}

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
    fn product_with_a_transpose_has_the_bits_of_the_product_with_a_copy() {
        // nalgebra has one algorithm for dimensions up to 5, and another for larger ones.
        for (left_count, right_count, sample_count) in
            [(8, 8, 700), (8, 2, 700), (1, 9, 30), (9, 1, 4), (3, 0, 5), (3, 2, 0)]
        {
            let [left, right] = [left_count, right_count].map(|count| {
                DMatrix::from_fn(count, sample_count, |row, column| ((count + 31 * row + column) as f64).sin())
            });
            assert_eq!(multiply_by_transpose(&left, &right), &left * right.transpose());
        }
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
