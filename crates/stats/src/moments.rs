//! Moments and quantiles in either precision. Sums are in double precision, and an empty input gives 0.

/// `f32` or `f64`.
pub trait Real: Copy + Into<f64> {
    fn from_f64(value: f64) -> Self;
}

impl Real for f32 {
    fn from_f64(value: f64) -> Self {
        value as f32
    }
}

impl Real for f64 {
    fn from_f64(value: f64) -> Self {
        value
    }
}

pub fn compute_mean<T: Real>(values: impl IntoIterator<Item = T>) -> T {
    let (sum, count) = values.into_iter().fold((0.0, 0_usize), |(sum, count), value| (sum + value.into(), count + 1));
    T::from_f64(sum / count.max(1) as f64)
}

/// Returns the order statistic nearest to `level`, which is between 0 and 1.
pub fn compute_quantile<T: Real>(values: impl IntoIterator<Item = T>, level: T) -> T {
    let mut values: Vec<T> = values.into_iter().collect();
    let Some(last_index) = values.len().checked_sub(1) else { return T::from_f64(0.0) };
    let index = (level.into() * last_index as f64).round() as usize;
    *values.select_nth_unstable_by(index, |&left, &right| left.into().total_cmp(&right.into())).1
}

pub fn compute_covariance<T: Real>(left: &[T], right: &[T]) -> f64 {
    let [left_mean, right_mean] = [left, right].map(|values| compute_mean(values.iter().map(|&value| value.into())));
    compute_mean(left.iter().zip(right).map(|(&left, &right)| (left.into() - left_mean) * (right.into() - right_mean)))
}

pub fn compute_standard_deviation<T: Real>(values: &[T]) -> T {
    T::from_f64(compute_covariance(values, values).sqrt())
}

/// Returns 0 if either side is constant or not finite.
pub fn compute_correlation<T: Real>(left: &[T], right: &[T]) -> T {
    let scale = (compute_covariance(left, left) * compute_covariance(right, right)).sqrt();
    T::from_f64(if scale.is_normal() { compute_covariance(left, right) / scale } else { 0.0 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formulas_give_known_values() {
        let values = [5.0_f32, 1.0, 1.0, 5.0];
        assert_eq!((compute_mean(values), compute_standard_deviation(&values)), (3.0, 2.0));
        assert_eq!([0.0, 0.4, 1.0].map(|level| compute_quantile([3.0, 1.0, 2.0], level)), [1.0, 2.0, 3.0]);
        assert_eq!([[0.0, 2.0, 2.0, 0.0], [7.0; 4]].map(|other| compute_correlation(&values, &other)), [-1.0, 0.0]);
        assert_eq!((compute_mean::<f64>([]), compute_quantile([], 0.5)), (0.0, 0.0));
    }
}
