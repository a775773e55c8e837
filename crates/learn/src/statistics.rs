//! Small statistical formulas. Each returns 0 for an empty input.

use pessimist_nn::Matrix;
pub use pessimist_stats::{compute_mean, compute_quantile, sum_deviations};

/// The fraction of its target's variance that a regression must explain to be used.
pub(crate) const MIN_R_SQUARED: f32 = 0.75;
/// The quantile over sites or rows that counts as typical. It is robust to a quarter of faulty sites, and to half of
/// the sites never varying an action.
pub(crate) const TYPICAL_QUANTILE: f32 = 0.7;
/// The bound on an uploaded value's magnitude. It is far enough below `f32::MAX` for the merge to square and sum such
/// values.
pub const MAX_MAGNITUDE: f32 = 1e15;

pub(crate) fn are_bounded(values: &[f32]) -> bool {
    values.iter().all(|value| value.abs() < MAX_MAGNITUDE)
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

pub fn compute_median(values: impl IntoIterator<Item = f32>) -> f32 {
    compute_quantile(values, 0.5)
}

/// Takes `(value, weight)` pairs, and reorders them. Quickselect finds the least value that has half of the weight at or
/// below it.
pub fn compute_weighted_median(mut pairs: &mut [(f32, f32)]) -> f32 {
    let mut remaining_weight = 0.5 * pairs.iter().map(|pair| pair.1).sum::<f32>();
    let mut pivot = 0.0;
    while !pairs.is_empty() {
        pivot = pairs[pairs.len() / 2].0;
        let (mut lower_weight, mut equal_weight) = (0.0, 0.0);
        for &(value, weight) in pairs.iter() {
            lower_weight += weight * f32::from(value < pivot);
            equal_weight += weight * f32::from(value == pivot);
        }
        let is_lower = lower_weight >= remaining_weight;
        if !is_lower {
            remaining_weight -= lower_weight + equal_weight;
            if remaining_weight <= 0.0 {
                break;
            }
        }
        // The partition has no branches, since half of them would be mispredicted.
        let mut kept_count = 0;
        for index in 0..pairs.len() {
            let is_kept = if is_lower { pairs[index].0 < pivot } else { pairs[index].0 > pivot };
            pairs.swap(kept_count, index);
            kept_count += usize::from(is_kept);
        }
        pairs = &mut pairs[..kept_count];
    }
    pivot
}

pub fn compute_squared_distance(left: &[f32], right: &[f32]) -> f32 {
    left.iter().zip(right).map(|(left, right)| (left - right).powi(2)).sum()
}

/// Returns the median and the median absolute deviation from it.
pub fn compute_median_and_deviation(values: &[f32]) -> (f32, f32) {
    let median = compute_median(values.iter().copied());
    (median, compute_median(values.iter().map(|value| (value - median).abs())))
}

/// Rounds a positive `scale` to two significant bits.
pub fn round_scale(scale: f32) -> f32 {
    let grid = (scale.log2().floor() - 1.0).exp2();
    (scale / grid).round() * grid
}

pub fn compute_norm(values: &[f32]) -> f32 {
    values.iter().map(|value| value * value).sum::<f32>().sqrt()
}

#[cfg(test)]
mod tests {
    use rand::RngExt;

    use super::*;
    use crate::random::create_generator;

    #[test]
    fn the_weighted_median_equals_the_lower_median_of_repeated_values() {
        let generator = &mut create_generator(0, "test", 0);
        for length in (1..40).cycle().take(1000) {
            let mut draw_integer = |max: u8| f32::from(generator.random_range(1..=max));
            let mut pairs: Vec<_> = (0..length).map(|_| (draw_integer(20) - 10.0, draw_integer(4))).collect();
            let mut values: Vec<f32> = pairs.iter().flat_map(|&(value, count)| vec![value; count as usize]).collect();
            values.sort_by(f32::total_cmp);
            assert_eq!(compute_weighted_median(&mut pairs), values[(values.len() - 1) / 2], "{pairs:?}");
        }
    }
}
