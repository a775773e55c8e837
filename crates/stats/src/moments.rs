//! Moments and quantiles in either precision. Sums are in double precision, and an empty input gives 0.

/// `f32` or `f64`.
pub trait Real: Copy + Into<f64> {
    /// An integer in the order of `total_cmp`, which is cheaper to compare.
    type SortKey: Ord + Copy;

    fn from_f64(value: f64) -> Self;

    fn to_sort_key(self) -> Self::SortKey;

    fn from_sort_key(key: Self::SortKey) -> Self;
}

macro_rules! implement_real {
    ($float:ty, $key:ty) => {
        impl Real for $float {
            type SortKey = $key;

            #[inline]
            fn from_f64(value: f64) -> Self {
                value as $float
            }

            #[inline]
            fn to_sort_key(self) -> $key {
                let bits = self.to_bits().cast_signed();
                bits ^ (bits >> (<$key>::BITS - 1) & <$key>::MAX)
            }

            #[inline]
            fn from_sort_key(key: $key) -> Self {
                // Inverting the magnitude of a negative number is its own inverse.
                Self::from_bits(Self::from_bits(key.cast_unsigned()).to_sort_key().cast_unsigned())
            }
        }
    };
}

implement_real!(f32, i32);
implement_real!(f64, i64);

pub fn compute_mean<T: Real>(values: impl IntoIterator<Item = T>) -> T {
    let (sum, count) = values.into_iter().fold((0.0, 0_usize), |(sum, count), value| (sum + value.into(), count + 1));
    T::from_f64(sum / count.max(1) as f64)
}

/// Returns the order statistic nearest to `level`, which is between 0 and 1.
pub fn compute_quantile<T: Real>(values: impl IntoIterator<Item = T>, level: T) -> T {
    let mut keys: Vec<_> = values.into_iter().map(T::to_sort_key).collect();
    let Some(last_index) = keys.len().checked_sub(1) else { return T::from_f64(0.0) };
    let index = (level.into() * last_index as f64).round() as usize;
    T::from_sort_key(*keys.select_nth_unstable(index).1)
}

/// Returns the mean of each term over the pairs. Each sum is limited by the latency of its additions, so several
/// take the time of one.
fn average_terms<T: Real, const N: usize>(
    left: &[T],
    right: &[T],
    get_terms: impl Fn(f64, f64) -> [f64; N],
) -> [f64; N] {
    debug_assert_eq!(left.len(), right.len(), "lengths of left and right");
    let mut sums = [0.0; N];
    for (&left, &right) in left.iter().zip(right) {
        sums.iter_mut().zip(get_terms(left.into(), right.into())).for_each(|(sum, term)| *sum += term);
    }
    sums.map(|sum| sum / left.len().max(1) as f64)
}

/// Returns the variance of `left`, that of `right`, and their covariance.
fn compute_second_moments<T: Real>(left: &[T], right: &[T]) -> [f64; 3] {
    let [left_mean, right_mean] = average_terms(left, right, |left, right| [left, right]);
    average_terms(left, right, |left, right| {
        let (left, right) = (left - left_mean, right - right_mean);
        [left * left, right * right, left * right]
    })
}

pub fn compute_covariance<T: Real>(left: &[T], right: &[T]) -> f64 {
    compute_second_moments(left, right)[2]
}

pub fn compute_standard_deviation<T: Real>(values: &[T]) -> T {
    T::from_f64(compute_covariance(values, values).sqrt())
}

/// Returns 0 if either side is constant or not finite.
pub fn compute_correlation<T: Real>(left: &[T], right: &[T]) -> T {
    let [left_variance, right_variance, covariance] = compute_second_moments(left, right);
    let scale = (left_variance * right_variance).sqrt();
    T::from_f64(if scale.is_normal() { covariance / scale } else { 0.0 })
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

/// Returns the means and the standard deviations of the columns of the row-major `values`.
pub fn compute_column_moments(values: &[f32], column_count: usize) -> [Vec<f64>; 2] {
    let row_count = (values.len() / column_count.max(1)).max(1) as f64;
    let sums = sum_deviations(values, &vec![0.0; column_count], |value| value);
    let means: Vec<f64> = sums.iter().map(|sum| sum / row_count).collect();
    let squares = sum_deviations(values, &means, |deviation| deviation * deviation);
    [means, squares.iter().map(|sum| (sum / row_count).sqrt()).collect()]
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

    #[test]
    fn quantiles_follow_the_total_order() {
        let sorted = [f32::NEG_INFINITY, -2.5, -1e-40, -0.0, 0.0, 1e-40, 7.0, f32::INFINITY, f32::NAN];
        let shuffled = [4, 8, 1, 6, 3, 0, 7, 2, 5].map(|index| sorted[index]);
        for (index, expected) in sorted.into_iter().enumerate() {
            let level = index as f32 / 8.0;
            assert_eq!(compute_quantile(shuffled, level).to_bits(), expected.to_bits());
            assert_eq!(
                compute_quantile(shuffled.map(f64::from), level.into()).to_bits(),
                f64::from(expected).to_bits()
            );
        }
    }
}
