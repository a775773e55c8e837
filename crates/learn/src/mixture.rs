//! Gaussian mixtures: the aggregate summaries of states that sites upload in place of rows.

use nalgebra::{DMatrix, DVector};
use pessimist_nn::{Architecture, Matrix, Mlp};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use serde::{Deserialize, Serialize};

use crate::constants::*;
use crate::normalization::Normalization;
use crate::random::{Generator, sample_normal};
use crate::statistics::compute_squared_distance;

const MAX_COMPONENT_COUNT: usize = 16;
/// Bounds a mixture's size for tasks with many observations.
const MAX_VALUE_COUNT: usize = 24_000;
/// The most rows that a mixture is fitted to.
const SAMPLE_SIZE: usize = 3072;
/// A cluster with fewer rows is left out, since its mean would be close to a single row.
const MIN_CLUSTER_SIZE: usize = 16;
const ITERATION_COUNT: usize = 4;

/// One Gaussian.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Component {
    pub weight: f32,
    pub mean: Vec<f32>,
    /// The covariance's lower Cholesky factor, packed by rows.
    factor: Vec<f32>,
}

impl Component {
    fn fit_rows(rows: &[&[f32]], weight: f32) -> Option<Self> {
        let mut samples = DMatrix::from_fn(rows.len(), rows[0].len(), |row, column| f64::from(rows[row][column]));
        let mean = samples.row_mean();
        samples.row_iter_mut().for_each(|mut row| row -= &mean);
        let factor = factorize_covariance(samples.tr_mul(&samples) / rows.len() as f64, 1e-3)?;
        let factor =
            (0..mean.len()).flat_map(|row| (0..=row).map(move |column| (row, column))).map(|index| factor[index]);
        let (factor, mean) = (factor.map(|value| value as f32), mean.iter().map(|&value| value as f32));
        Some(Self { weight, mean: mean.collect(), factor: factor.collect() })
    }

    /// Returns whether no mean or factor entry exceeds `limit` in magnitude.
    pub fn is_within(&self, limit: f32) -> bool {
        self.mean.iter().chain(&self.factor).all(|value| value.abs() <= limit)
    }

    fn get_factor_row(&self, row: usize) -> &[f32] {
        &self.factor[row * (row + 1) / 2..][..=row]
    }
}

/// Returns the Cholesky factor of `covariance + bandwidth^2 I`.
fn factorize_covariance(covariance: DMatrix<f64>, bandwidth: f64) -> Option<DMatrix<f64>> {
    let width = covariance.nrows();
    Some((covariance + DMatrix::identity(width, width) * bandwidth.powi(2)).cholesky()?.unpack())
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mixture {
    pub components: Vec<Component>,
}

impl Mixture {
    /// Returns `[component count, values per component]` for states of `width` observations.
    pub fn get_shape(width: usize) -> [usize; 2] {
        let value_count = 1 + width + width * (width + 1) / 2;
        [(MAX_VALUE_COUNT / value_count).clamp(1, MAX_COMPONENT_COUNT), value_count]
    }

    /// Clusters the first `width` columns of `states` with k-means++, and fits one Gaussian to each cluster.
    pub fn fit_states(states: &Matrix, width: usize, generator: &mut Generator) -> Self {
        let indices =
            rand::seq::index::sample(generator, states.get_row_count(), SAMPLE_SIZE.min(states.get_row_count()));
        let rows: Vec<&[f32]> = indices.iter().map(|index| &states.get_row(index)[..width]).collect();
        let cluster_count = Self::get_shape(width)[0].min(rows.len() / (4 * MIN_CLUSTER_SIZE)).max(1);
        let mut centers = choose_centers(&rows, cluster_count, generator);
        let mut clusters = Vec::new();
        for _ in 0..ITERATION_COUNT {
            clusters = vec![Vec::new(); centers.len()];
            for &row in &rows {
                let distances = centers.iter().map(|center| compute_squared_distance(row, center)).enumerate();
                clusters[distances.min_by(|left, right| left.1.total_cmp(&right.1)).map_or(0, |best| best.0)].push(row);
            }
            clusters.retain(|cluster| cluster.len() >= MIN_CLUSTER_SIZE);
            if clusters.is_empty() {
                break;
            }
            let get_center = |cluster: &Vec<&[f32]>| {
                (0..width)
                    .map(|column| cluster.iter().map(|row| row[column]).sum::<f32>() / cluster.len() as f32)
                    .collect()
            };
            centers = clusters.iter().map(get_center).collect();
        }
        let fit_cluster =
            |cluster: &Vec<&[f32]>| Component::fit_rows(cluster, cluster.len() as f32 / rows.len() as f32);
        Self { components: clusters.iter().filter_map(fit_cluster).collect() }
    }

    /// Writes the shape of [`Self::get_shape`], padded with components of weight 0.
    pub fn to_values(&self, width: usize) -> Vec<f32> {
        let mut values = Vec::new();
        for component in &self.components {
            values.push(component.weight);
            values.extend(component.mean.iter().chain(&component.factor));
        }
        values.resize(Self::get_shape(width).iter().product(), 0.0);
        values
    }

    pub fn from_values(values: &[f32], width: usize) -> Self {
        let rows = values.chunks_exact(Self::get_shape(width)[1]).filter(|row| row[0] > 0.0);
        let read_component = |row: &[f32]| Component {
            weight: row[0].min(1.0),
            mean: row[1..=width].to_vec(),
            factor: row[1 + width..].to_vec(),
        };
        Self { components: rows.map(read_component).collect() }
    }

    /// Returns whether the mean square of the states is near 1 or less, as it is in a site's own coordinates.
    pub fn is_standardized(&self) -> bool {
        let get_mean_square = |component: &Component| {
            let sum: f32 = component.mean.iter().chain(&component.factor).map(|value| value * value).sum();
            component.weight * sum / component.mean.len() as f32
        };
        self.components.iter().map(get_mean_square).sum::<f32>() < 4.0
    }

    /// Returns the distribution of the states that `normalization` normalizes.
    pub fn normalize_states(mut self, normalization: &Normalization) -> Self {
        for component in &mut self.components {
            normalization.normalize_rows(&mut component.mean);
            let scales = normalization.scale.iter().enumerate();
            let scales = scales.flat_map(|(row, scale)| std::iter::repeat_n(scale, row + 1));
            component.factor.iter_mut().zip(scales).for_each(|(value, scale)| *value /= scale);
        }
        self
    }

    /// Draws `count` states, taking the components in turn. The mixture must not be empty.
    pub fn sample_states(&self, count: usize, generator: &mut Generator) -> Matrix {
        let width = self.components[0].mean.len();
        let (mut states, mut noise) = (Matrix::create_zeros(count, width), vec![0.0; width]);
        for (state, component) in states.iterate_rows_mut().zip(self.components.iter().cycle()) {
            noise.fill_with(|| sample_normal(generator));
            for (index, value) in state.iter_mut().enumerate() {
                let terms = component.get_factor_row(index).iter().zip(&noise).map(|(factor, noise)| factor * noise);
                *value = component.mean[index] + terms.sum::<f32>();
            }
        }
        states
    }

    /// Returns, for each of `states`, the squared Mahalanobis distance per observation to the nearest component.
    /// It is about 1 or less for states that the mixture covers.
    pub fn measure_distances(&self, states: &Matrix) -> Vec<f32> {
        let width = states.get_column_count();
        let mut distances = vec![f32::MAX; states.get_row_count()];
        for whitening in self.components.iter().filter_map(create_whitening) {
            for (distance, row) in distances.iter_mut().zip(whitening.predict_rows(states).iterate_rows()) {
                *distance = distance.min(row.iter().map(|value| value * value).sum::<f32>() / width as f32);
            }
        }
        distances
    }
}

/// Returns the linear map from a state to its standardized offset from `component`.
fn create_whitening(component: &Component) -> Option<Mlp> {
    let width = component.mean.len();
    let get_entry = |row, column| component.get_factor_row(row).get(column).map_or(0.0, |&value| f64::from(value));
    let factor = DMatrix::from_fn(width, width, get_entry);
    let factor = factorize_covariance(&factor * factor.transpose(), f64::from(MIXTURE_BANDWIDTH))?;
    let inverse = factor.solve_lower_triangular(&DMatrix::identity(width, width))?;
    let bias = -&inverse * DVector::from_iterator(width, component.mean.iter().map(|&mean| f64::from(mean)));
    let parameters = inverse.transpose().iter().chain(&bias).map(|&value| value as f32).collect();
    Mlp::from_parameters(Architecture::new(width, &[], width), parameters).ok()
}

fn choose_centers(rows: &[&[f32]], count: usize, generator: &mut Generator) -> Vec<Vec<f32>> {
    let mut centers = vec![rows[0].to_vec()];
    let mut distances = vec![f32::MAX; rows.len()];
    while centers.len() < count {
        for (distance, row) in distances.iter_mut().zip(rows) {
            *distance = distance.min(compute_squared_distance(row, &centers[centers.len() - 1]));
        }
        let Ok(distribution) = WeightedIndex::new(&distances) else { break };
        centers.push(rows[generator.sample(distribution)].to_vec());
    }
    centers
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::create_generator;

    #[test]
    fn a_mixture_keeps_correlations_and_holds_no_single_row() {
        let generator = &mut create_generator(0, "test", 0);
        let mut values: Vec<f32> = (0..2000).flat_map(|_| [sample_normal(generator); 2]).collect();
        values.extend([50.0, -50.0]);
        let mixture = Mixture::fit_states(&Matrix::from_vec(2001, 2, values), 2, generator);
        assert_eq!(Mixture::from_values(&mixture.to_values(2), 2), mixture);
        assert!(mixture.components.iter().all(|component| component.mean[0].abs() < 10.0));
        let distances = mixture.measure_distances(&Matrix::from_slice(2, 2, &[1.0, 1.0, 1.0, -1.0]));
        assert!(distances[0] < 1.0 && distances[1] > 10.0 * distances[0], "{distances:?}");
        let samples = mixture.sample_states(160, generator);
        assert!(samples.iterate_rows().filter(|state| (state[0] - state[1]).abs() < 0.1).count() >= 150);
    }
}
