//! Gaussian mixtures: the aggregate summaries of states that sites upload in place of rows.

use std::collections::{HashMap, HashSet};

use nalgebra::{DMatrix, DVector};
use pessimist_nn::{Architecture, Matrix, Mlp};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use serde::{Deserialize, Serialize};

use crate::normalization::Normalization;
use crate::random::{Generator, sample_normal};
use crate::statistics::{compute_norm, compute_squared_distance};

/// The standard deviation that is added to each component when distances are measured, so that a constant column does
/// not make them infinite.
pub(crate) const MIXTURE_BANDWIDTH: f32 = 0.15;
/// The most Gaussians in a mixture.
const MAX_COMPONENT_COUNT: usize = 16;
/// The most values in a mixture, which bounds its size for a task with many observations.
const MAX_VALUE_COUNT: usize = 24_000;
/// The most rows that a mixture is fitted to.
const SAMPLE_SIZE: usize = 3072;
/// The number of distinct log rows that a cluster needs. The mean of fewer would be close to a single row.
const MIN_CLUSTER_SIZE: usize = 16;
/// The number of k-means iterations.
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

    /// Makes every sample of `column` equal to `value`.
    pub fn set_constant(&mut self, column: usize, value: f32) {
        self.mean[column] = value;
        self.factor[column * (column + 1) / 2..][..=column].fill(0.0);
    }

    /// Draws a deviation from the mean, conditional on none in `fixed_columns`.
    pub fn sample_deviation(&self, fixed_columns: &[usize], generator: &mut Generator) -> Vec<f32> {
        let width = self.mean.len();
        let factor =
            DMatrix::from_fn(width, width, |row, column| *self.get_factor_row(row).get(column).unwrap_or(&0.0));
        let mut noise = DVector::from_fn(width, |_, _| sample_normal(generator));
        let varying: Vec<usize> =
            fixed_columns.iter().copied().filter(|&column| factor[(column, column)] != 0.0).collect();
        if !varying.is_empty() {
            let basis = factor.select_rows(&varying).transpose().qr().q();
            noise -= &basis * basis.tr_mul(&noise);
        }
        (factor * noise).data.into()
    }

    pub fn compute_covariance(&self, row: usize, column: usize) -> f64 {
        let pairs = self.get_factor_row(row).iter().zip(self.get_factor_row(column));
        pairs.map(|(&left, &right)| f64::from(left) * f64::from(right)).sum()
    }

    fn get_factor_row(&self, row: usize) -> &[f32] {
        &self.factor[row * (row + 1) / 2..][..=row]
    }
}

/// Returns the Cholesky factor of `covariance + bandwidth^2 I`.
pub fn factorize_covariance(covariance: DMatrix<f64>, bandwidth: f64) -> Option<DMatrix<f64>> {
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
        Self::fit_derived_states(states, |index| index, width, generator)
    }

    /// Like [`Self::fit_states`], for states that repeat or nearly repeat log rows. `get_log_row` maps a state's index
    /// to its log row. No log row has over one part in [`MIN_CLUSTER_SIZE`] of a Gaussian's weight. Below that, every
    /// state counts, since rollouts that replay one row visit different states.
    pub fn fit_derived_states(
        states: &Matrix,
        get_log_row: impl Fn(usize) -> usize,
        width: usize,
        generator: &mut Generator,
    ) -> Self {
        let indices =
            rand::seq::index::sample(generator, states.get_row_count(), SAMPLE_SIZE.min(states.get_row_count()))
                .into_vec();
        let mut samples = Matrix::default();
        samples.gather_rows(states, &indices, width);
        let rows: Vec<&[f32]> = samples.iterate_rows().collect();
        let cluster_count = Self::get_shape(width)[0].min(rows.len() / (4 * MIN_CLUSTER_SIZE)).max(1);
        let mut centers = choose_centers(&rows, cluster_count, generator);
        let count_log_rows =
            |cluster: &[usize]| cluster.iter().map(|&index| get_log_row(indices[index])).collect::<HashSet<_>>().len();
        let limit_copies = |cluster: &[usize]| -> Vec<&[f32]> {
            let (max_copy_count, mut copy_counts) = (count_log_rows(cluster) / MIN_CLUSTER_SIZE, HashMap::new());
            let is_kept = |&&index: &&usize| {
                let copy_count = copy_counts.entry(get_log_row(indices[index])).or_insert(0);
                *copy_count += 1;
                *copy_count <= max_copy_count
            };
            cluster.iter().filter(is_kept).map(|&index| rows[index]).collect()
        };
        let mut clusters = Vec::new();
        for _ in 0..ITERATION_COUNT {
            clusters = vec![Vec::new(); centers.len()];
            for (index, distances) in compute_relative_distances(&samples, &centers).iterate_rows().enumerate() {
                let least = distances.iter().copied().fold(f32::INFINITY, f32::min);
                clusters[distances.iter().position(|&distance| distance == least).unwrap_or(0)].push(index);
            }
            clusters.retain(|cluster| count_log_rows(cluster) >= MIN_CLUSTER_SIZE);
            if clusters.is_empty() {
                break;
            }
            let get_center = |cluster: &Vec<usize>| {
                (0..width)
                    .map(|column| cluster.iter().map(|&index| rows[index][column]).sum::<f32>() / cluster.len() as f32)
                    .collect()
            };
            centers = clusters.iter().map(get_center).collect();
        }
        let fit_cluster = |cluster: &Vec<usize>| {
            Component::fit_rows(&limit_copies(cluster), cluster.len() as f32 / rows.len() as f32)
        };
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

    /// Draws `fraction` of the components in proportion to `get_weight(weight)`, and gives them equal weights.
    pub fn resample_components(&self, fraction: f64, get_weight: fn(f32) -> f32, generator: &mut Generator) -> Self {
        let count = (fraction * self.components.len() as f64).ceil() as usize;
        let distribution = WeightedIndex::new(self.components.iter().map(|component| get_weight(component.weight)));
        let Some(distribution) = distribution.ok().filter(|_| count < self.components.len()) else {
            return self.clone();
        };
        let draw_component = |_| Component {
            weight: (count as f32).recip(),
            ..self.components[generator.sample(&distribution)].clone()
        };
        Self { components: (0..count).map(draw_component).collect() }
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

/// Returns the squared distance of each row from each center, less the row's squared norm, as one matrix product.
fn compute_relative_distances(rows: &Matrix, centers: &[Vec<f32>]) -> Matrix {
    let weights = centers.iter().flatten().map(|value| -2.0 * value);
    let parameters: Vec<f32> = weights.chain(centers.iter().map(|center| compute_norm(center).powi(2))).collect();
    let architecture = Architecture::new(rows.get_column_count(), &[], centers.len());
    Mlp::from_parameters(architecture, parameters).expect("the shapes match").predict_rows(rows)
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
    fn copies_of_a_log_row_count_once_in_a_component() {
        let generator = &mut create_generator(0, "test", 0);
        // Log row 0 is an outlier with 300 copies. Of the 19 other rows near it, each has one.
        for neighbor_count in [0, 19] {
            let mut values = vec![50.0; 300];
            values.extend(vec![51.0; neighbor_count]);
            values.extend((0..300).map(|_| sample_normal(generator)));
            let states = Matrix::from_vec(values.len(), 1, values);
            let mixture = Mixture::fit_derived_states(&states, |index| index.saturating_sub(299), 1, generator);
            assert!(!mixture.components.is_empty());
            assert!(mixture.components.iter().all(|component| (component.mean[0] - 50.0).abs() > 0.9), "{mixture:?}");
        }
    }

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
