//! A soft partition of the operating conditions. Tables with one row per cluster are interpolated with it.

use pessimist_nn::Matrix;

use super::sample::Sample;
use crate::affine::{AffineMap, CLUSTER_COUNT};
use crate::statistics::{add_scaled, compute_dot_product, compute_mean, select_rows};

/// The number of k-means iterations.
const ITERATION_COUNT: usize = 12;
/// The decrease of a cluster's logit at the mean squared distance of a row from its own cluster's center.
const SHARPNESS: f32 = 1.5;

/// Runs k-means, and returns the map from standardized observations to the clusters' logits.
pub fn fit_clusters(sample: &Sample) -> AffineMap {
    let points = select_rows(&sample.copy_contexts(), &sample.spread_rows(4096));
    let point_count = points.get_row_count();
    let mut centers = select_rows(&points, &(0..CLUSTER_COUNT).map(|index| index % point_count).collect::<Vec<_>>());
    let mut distances = vec![0.0; point_count];
    for _ in 0..ITERATION_COUNT {
        let (mut sums, mut counts) = (centers.clone(), [1.0; CLUSTER_COUNT]);
        for (row, distance) in distances.iter_mut().enumerate() {
            let point = points.get_row(row);
            let measure_distance =
                |index| centers.get_row(index).iter().zip(point).map(|(x, y)| (x - y) * (x - y)).sum::<f32>();
            let candidates = (0..CLUSTER_COUNT).map(|index| (measure_distance(index), index));
            let nearest = candidates.min_by(|left, right| left.0.total_cmp(&right.0)).expect("there are clusters");
            add_scaled(sums.get_row_mut(nearest.1), 1.0, point);
            counts[nearest.1] += 1.0;
            *distance = nearest.0;
        }
        centers =
            Matrix::from_fn(CLUSTER_COUNT, sums.get_column_count(), |row, column| sums[(row, column)] / counts[row]);
    }
    // The point's own squared norm is common to all logits, so the rest of the squared distance is affine.
    let precision = SHARPNESS / compute_mean(distances).max(0.01);
    let mut map = AffineMap::create_zeros(sample.means.len(), CLUSTER_COUNT);
    for cluster in 0..CLUSTER_COUNT {
        let center = centers.get_row(cluster);
        map.bias[cluster] = -precision * compute_dot_product(center, center);
        for (value, column) in center.iter().zip(sample.get_context_indices()) {
            map.weights[column * CLUSTER_COUNT + cluster] = 2.0 * precision * value;
        }
    }
    map
}
