//! Weighted ridge regression by the normal equations.

use nalgebra::{Cholesky, DMatrix, DVector, Dyn};

/// The ridge penalty as a fraction of each feature's sum of squares, so that no feature needs scaling.
const RELATIVE_PENALTY: f64 = 1e-4;

/// The weighted sum of the outer products of feature vectors. Only the lower triangle is filled.
#[derive(Clone)]
struct GramMatrix(Vec<f64>);

/// The Cholesky factor of a penalised [`GramMatrix`], or `None` if its sums overflowed.
#[derive(Clone)]
pub(crate) struct Factor(Option<Cholesky<f64, Dyn>>);

impl GramMatrix {
    pub fn new(feature_count: usize) -> Self {
        Self(vec![0.0; feature_count * feature_count])
    }

    /// A negative `weight` removes a row that was added before.
    pub fn add_row(&mut self, features: &[f64], weight: f64) {
        for (index, row) in self.0.chunks_exact_mut(features.len()).enumerate() {
            if features[index] != 0.0 {
                add_scaled(row, &features[..=index], weight * features[index]);
            }
        }
    }

    pub fn add_penalty(&mut self) {
        let count = self.0.len().isqrt();
        for entry in self.0.iter_mut().step_by(count + 1) {
            // A feature that is always 0 gets the coefficient 0.
            *entry = if *entry > 0.0 { *entry * (1.0 + RELATIVE_PENALTY) } else { 1.0 };
        }
    }

    pub fn compute_factor(self) -> Factor {
        let count = self.0.len().isqrt();
        Factor(DMatrix::from_row_slice(count, count, &self.0).cholesky())
    }
}

impl Factor {
    /// Returns the inverse of the penalised Gram matrix times `vector`.
    pub fn solve_system(&self, vector: &[f64]) -> Vec<f64> {
        self.0
            .as_ref()
            .map_or(vec![0.0; vector.len()], |factor| factor.solve(&DVector::from_column_slice(vector)).data.into())
    }
}

pub(crate) struct RegressionRow {
    pub features: Vec<f64>,
    pub weight: f64,
    /// The errors of consecutive rows with the same value may be correlated.
    pub cluster: i64,
}

/// Rows whose features are shared by several targets.
pub(crate) struct Regression {
    rows: Vec<RegressionRow>,
    pub factor: Factor,
}

#[derive(Clone)]
pub(crate) struct Fit {
    pub coefficients: Vec<f64>,
    pub residuals: Vec<f64>,
    /// Each cluster's contribution to the coefficients' error.
    influences: Vec<Vec<f64>>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Estimate {
    pub mean: f64,
    pub variance: f64,
}

impl Regression {
    /// `rows` must not be empty.
    pub fn new(rows: Vec<RegressionRow>) -> Self {
        let mut gram = GramMatrix::new(rows[0].features.len());
        rows.iter().for_each(|row| gram.add_row(&row.features, row.weight));
        gram.add_penalty();
        Self { rows, factor: gram.compute_factor() }
    }

    /// One iteration toward a fit with Cauchy errors of this `scale`.
    pub fn downweight_outliers(mut self, residuals: &[f64], scale: f64) -> Self {
        for (row, residual) in self.rows.iter_mut().zip(residuals) {
            row.weight = (1.0 + (residual / scale.max(f64::MIN_POSITIVE)).powi(2)).recip();
        }
        Self::new(self.rows)
    }

    pub fn fit_targets(&self, targets: &[f64]) -> Fit {
        let solve_moments = |rows: &[RegressionRow], targets: &mut dyn Iterator<Item = &f64>| {
            let mut moments = vec![0.0; rows[0].features.len()];
            for (row, target) in rows.iter().zip(targets) {
                add_scaled(&mut moments, &row.features, row.weight * target);
            }
            self.factor.solve_system(&moments)
        };
        let coefficients = solve_moments(&self.rows, &mut targets.iter());
        let compute_residual = |(row, target): (&RegressionRow, _)| target - compute_dot(&row.features, &coefficients);
        let residuals: Vec<_> = self.rows.iter().zip(targets).map(compute_residual).collect();
        let mut remaining = residuals.iter();
        let clusters = self.rows.chunk_by(|left, right| left.cluster == right.cluster);
        let influences = clusters.map(|rows| solve_moments(rows, &mut remaining)).collect();
        Fit { coefficients, residuals, influences }
    }
}

/// Returns, for each predicate in `folds`, the coefficients fitted without its rows.
pub(crate) fn fit_folds<Predicate: Fn(&RegressionRow) -> bool>(
    rows: &[RegressionRow],
    targets: &[f64],
    folds: impl Iterator<Item = Predicate>,
) -> Vec<Vec<f64>> {
    let feature_count = rows[0].features.len();
    let add_rows = |(mut gram, mut moments): (GramMatrix, Vec<f64>), get_sign: &dyn Fn(&RegressionRow) -> f64| {
        for (row, target) in rows.iter().zip(targets).filter(|(row, _)| get_sign(row) != 0.0) {
            gram.add_row(&row.features, get_sign(row) * row.weight);
            add_scaled(&mut moments, &row.features, get_sign(row) * row.weight * target);
        }
        (gram, moments)
    };
    let mut total = add_rows((GramMatrix::new(feature_count), vec![0.0; feature_count]), &|_| 1.0);
    total.0.add_penalty();
    let sums = folds.map(|is_held_out| add_rows(total.clone(), &|row| -f64::from(is_held_out(row))));
    sums.map(|(gram, moments)| gram.compute_factor().solve_system(&moments)).collect()
}

/// The coefficients without each cluster. Unlike a [`Fit`], it does not understate the errors if rows are few.
#[derive(Clone)]
pub(crate) struct Jackknife(Vec<Vec<f64>>);

impl Jackknife {
    pub fn new(rows: &[RegressionRow], targets: &[f64]) -> Self {
        let clusters = rows.chunk_by(|left, right| left.cluster == right.cluster).map(|rows| rows[0].cluster);
        Self(fit_folds(rows, targets, clusters.map(|cluster| move |row: &RegressionRow| row.cluster == cluster)))
    }

    /// Estimates the sum of the coefficients at `indices`.
    pub fn estimate_sum(&self, indices: &[usize]) -> Estimate {
        let sums = self.0.iter().map(|fit| indices.iter().map(|&index| fit[index]).sum::<f64>());
        let mean = compute_mean(sums.clone());
        Estimate { mean, variance: sums.map(|sum| (sum - mean).powi(2)).sum() }
    }
}

impl Estimate {
    /// Returns the mean in standard errors, or 0 if there was nothing to estimate the error from.
    pub fn get_score(self) -> f64 {
        if self.variance > 0.0 { self.mean / self.variance.sqrt() } else { 0.0 }
    }
}

impl Fit {
    /// The variance is robust to correlation within clusters.
    pub fn estimate_coefficient(&self, index: usize) -> Estimate {
        let variance = self.influences.iter().map(|influence| influence[index].powi(2)).sum();
        Estimate { mean: self.coefficients[index], variance }
    }
}

pub(crate) fn add_scaled(sums: &mut [f64], values: &[f64], factor: f64) {
    sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += factor * value);
}

pub(crate) fn compute_dot(left: &[f64], right: &[f64]) -> f64 {
    left.iter().zip(right).map(|(left, right)| left * right).sum()
}

/// Returns NaN for no values.
pub(crate) fn compute_mean(values: impl IntoIterator<Item = f64>) -> f64 {
    let (sum, count) = values.into_iter().fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / count
}

/// Returns NaN for no values.
pub(crate) fn compute_quantile(values: impl IntoIterator<Item = f64>, fraction: f64) -> f64 {
    let mut values: Vec<_> = values.into_iter().collect();
    let Some(last_index) = values.len().checked_sub(1) else { return f64::NAN };
    *values.select_nth_unstable_by((fraction * last_index as f64) as usize, f64::total_cmp).1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_rows_in_a_cluster_do_not_narrow_the_standard_error() {
        let create_row = |index: i64| RegressionRow { features: vec![1.0, 0.0], weight: 1.0, cluster: index / 2 };
        let fit = Regression::new((0..4).map(create_row).collect()).fit_targets(&[1.0, 1.0, 5.0, 5.0]);
        let [mean, score] = [fit.coefficients[0], fit.estimate_coefficient(0).get_score()];
        assert!((mean - 3.0).abs() < 1e-3 && (score - 3.0 / 2f64.sqrt()).abs() < 1e-3, "{mean} {score}");
    }
}
