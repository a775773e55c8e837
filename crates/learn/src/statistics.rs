//! Small statistical formulas. Each returns 0 for an empty input.

use pessimist_nn::Matrix;

pub fn compute_mean(values: impl IntoIterator<Item = f32>) -> f32 {
    compute_weighted_mean(values.into_iter().map(|value| (value, 1.0)))
}

/// Takes `(value, weight)` pairs.
pub fn compute_weighted_mean(pairs: impl IntoIterator<Item = (f32, f32)>) -> f32 {
    let (mut sum, mut total_weight) = (0.0, 0.0);
    for (value, weight) in pairs {
        sum += f64::from(value) * f64::from(weight);
        total_weight += f64::from(weight);
    }
    if total_weight > 0.0 { (sum / total_weight) as f32 } else { 0.0 }
}

pub fn compute_root_mean_square(values: impl IntoIterator<Item = f32>) -> f32 {
    let (mut sum, mut count) = (0.0, 0_usize);
    for value in values {
        sum += f64::from(value).powi(2);
        count += 1;
    }
    (sum / count.max(1) as f64).sqrt() as f32
}

/// Returns the root mean square of each column, in one pass over `matrix`.
pub fn compute_column_root_mean_squares(matrix: &Matrix) -> Vec<f32> {
    let squares = sum_deviations(matrix.as_slice(), &vec![0.0; matrix.get_column_count()], |value| value * value);
    squares.iter().map(|sum| (sum / matrix.get_row_count().max(1) as f64).sqrt() as f32).collect()
}

/// Sums `get_term(value - center)` over each column of the row-major `values`.
pub fn sum_deviations(values: &[f32], centers: &[f64], get_term: impl Fn(f64) -> f64) -> Vec<f64> {
    let mut sums = vec![0.0; centers.len()];
    for row in values.chunks_exact(centers.len().max(1)) {
        for ((sum, &value), center) in sums.iter_mut().zip(row).zip(centers) {
            *sum += get_term(f64::from(value) - center);
        }
    }
    sums
}

/// Returns the order statistic nearest to `level`, which is between 0 and 1.
pub fn compute_quantile(values: impl IntoIterator<Item = f32>, level: f32) -> f32 {
    let mut values: Vec<f32> = values.into_iter().collect();
    if values.is_empty() {
        return 0.0;
    }
    let index = (level * (values.len() - 1) as f32).round() as usize;
    *values.select_nth_unstable_by(index, f32::total_cmp).1
}

pub fn compute_median(values: impl IntoIterator<Item = f32>) -> f32 {
    compute_quantile(values, 0.5)
}

/// Takes `(value, weight)` pairs, and sorts them.
pub fn compute_weighted_median(pairs: &mut [(f32, f32)]) -> f32 {
    pairs.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
    let mut remaining_weight = 0.5 * pairs.iter().map(|pair| pair.1).sum::<f32>();
    for &(value, weight) in pairs.iter() {
        remaining_weight -= weight;
        if remaining_weight <= 0.0 {
            return value;
        }
    }
    0.0
}

pub fn compute_squared_distance(left: &[f32], right: &[f32]) -> f32 {
    left.iter().zip(right).map(|(left, right)| (left - right).powi(2)).sum()
}

/// Returns the median and the median absolute deviation from it.
pub fn compute_median_and_deviation(values: &[f32]) -> (f32, f32) {
    let median = compute_median(values.iter().copied());
    (median, compute_median(values.iter().map(|value| (value - median).abs())))
}

pub fn compute_norm(values: &[f32]) -> f32 {
    values.iter().map(|value| value * value).sum::<f32>().sqrt()
}
