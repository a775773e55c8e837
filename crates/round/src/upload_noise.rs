//! Adds noise to an upload's sums over rows. Two exact sums that differ by one row would give that row's value, be they
//! of two columns or of two uploads. See `journal/decisions/site/row-disclosure.md`.

use std::slice::SliceIndex;

use pessimist_nn::TensorMap;
use pessimist_task::disclosure::{SelectiveColumns, find_common_ranges};
use pessimist_task::schema::Slot;
use pessimist_task::{Log, Task};
use pessimist_types::Hash;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;

/// The noise's standard deviation in a sum over all rows, in widths of the column.
const MOMENT_NOISE_FACTOR: f32 = 1.0;
/// The same for a sum over one cluster of rows. It is lower, since a node does not know the cluster of a row.
const CLUSTER_NOISE_FACTOR: f32 = 0.25;
/// A column's least width, in standard deviations. A column that is constant in most rows has no common range.
const MIN_WIDTH_SCALE_COUNT: f32 = 4.0;
/// Bounds the relative noise of a column that varies much more in the log than in the sample.
const MAX_RELATIVE_NOISE: f32 = 0.25;
/// The most rows in all clusters of a mixture, and of a gain model.
const MIXTURE_ROW_COUNT: usize = 3072;
const GAIN_MODEL_ROW_COUNT: usize = 40_000;
/// The fewest rows in a cluster's mean.
const MIN_CLUSTER_ROW_COUNT: f32 = 16.0;
/// The largest index or count of steps in a tensor of coefficients. Every `f32` from 2^23 on is a whole number.
const MAX_EXACT_INTEGER: f32 = u16::MAX as f32;
/// The tensors of coefficients that are linear in a column, or in its moments.
const COEFFICIENT_NAMES: [&str; 6] = [
    "evaluator.response",
    "evaluator.margin_usage",
    "evaluator.gradient",
    "evaluator.curvature",
    "constraint_effects",
    "origin_inputs",
];

/// The noise for the uploads from one sample of a log.
pub struct UploadNoise {
    /// A hash of the sample. No node knows it, and a repeated upload has the same noise, so a mean does not remove that.
    secret: Hash,
    row_count: usize,
    /// The width of each observation's and each action's common range, in the log or the sample if that is greater.
    observation_widths: Vec<f32>,
    action_widths: Vec<f32>,
    selective_columns: SelectiveColumns,
    /// The coverage of each observation whose extremes may be one row's values.
    coverages: Vec<(usize, [f32; 2])>,
}

/// The width and the standard deviation of a column. Both are 0 for a constant one, which stays exact.
#[derive(Clone, Copy)]
struct Spread {
    width: f32,
    scale: f32,
    /// See [`SelectiveColumns::get_noise_factor`].
    factor: f32,
}

fn hash_values(values: &[f32]) -> Hash {
    Hash::digest_bytes(&values.iter().flat_map(|value| value.to_le_bytes()).collect::<Vec<_>>())
}

fn read_values(tensors: &TensorMap, name: &str) -> Vec<f32> {
    tensors.get_tensor(name).expect("every upload has this tensor").get_values().to_vec()
}

impl UploadNoise {
    /// `sample` holds the rows of `log` that the learner trains on.
    pub fn new(task: &Task, log: &Log, sample: &Log) -> Self {
        let selective_columns = SelectiveColumns::new(task);
        let coverages = selective_columns.list_coverages(task, log, sample);
        let list_widths = |blocks: [&[f32]; 2], column_count| {
            let ranges = blocks.map(|values| find_common_ranges(values, column_count));
            let measure_width =
                |column: usize| ranges.iter().map(|ranges| ranges[column][1] - ranges[column][0]).fold(0.0, f32::max);
            (0..column_count).map(measure_width).collect()
        };
        Self {
            // Without the rewards, since an upload must not depend on the level of the costs.
            secret: Hash::digest_bytes(&[hash_values(&sample.observations).0, hash_values(&sample.actions).0].concat()),
            row_count: sample.count_rows(),
            observation_widths: list_widths([&log.observations, &sample.observations], sample.observation_count),
            action_widths: list_widths([&log.actions, &sample.actions], sample.action_count),
            selective_columns,
            coverages,
        }
    }

    /// Calls `update_values` with `range` of the tensor `name`, and a source of standard normal numbers. Those depend on
    /// the values, so that the noise of two different tensors does not cancel.
    fn update_tensor(
        &self,
        tensors: &mut TensorMap,
        name: &str,
        range: impl SliceIndex<[f32], Output = [f32]> + Clone,
        update_values: impl FnOnce(&mut [f32], &mut dyn FnMut() -> f32),
    ) {
        let mut values = read_values(tensors, name);
        let shape = tensors.get_tensors()[name].get_shape().to_vec();
        let seed =
            Hash::digest_bytes(&[&self.secret.0, &hash_values(&values[range.clone()]).0, name.as_bytes()].concat());
        let mut generator = ChaCha8Rng::from_seed(seed.0);
        update_values(&mut values[range], &mut || generator.sample(StandardNormal));
        tensors.insert_tensor(name, &shape, values);
    }

    fn perturb_moments(
        &self,
        tensors: &mut TensorMap,
        name: &str,
        common_widths: &[f32],
        get_slot: fn(usize) -> Slot,
    ) -> Vec<Spread> {
        let mut spreads = Vec::new();
        self.update_tensor(tensors, name, .., |values, draw_normal| {
            let (means, scales) = values.split_at_mut(common_widths.len());
            for ((mean, scale), &common_width) in means.iter_mut().zip(scales).zip(common_widths) {
                let width = common_width.max(MIN_WIDTH_SCALE_COUNT * *scale);
                let factor = self.selective_columns.get_noise_factor(get_slot(spreads.len()));
                spreads.push(Spread { width, scale: *scale, factor });
                if *scale > 0.0 {
                    let row_weight = MOMENT_NOISE_FACTOR * factor / self.row_count as f32;
                    *mean += row_weight * width * draw_normal();
                    // One row adds at most about `width^2 / row_count` to the variance.
                    *scale *=
                        ((0.5 * row_weight * (width / *scale).powi(2)).min(MAX_RELATIVE_NOISE) * draw_normal()).exp();
                }
            }
        });
        spreads
    }

    /// Returns the noise in the mean of a cluster with `weight`, in widths. An unused cluster has none.
    fn compute_cluster_noise(&self, weight: f32, max_row_count: usize) -> f32 {
        let row_count = (weight * self.row_count.min(max_row_count) as f32).max(MIN_CLUSTER_ROW_COUNT);
        if weight > 0.0 { CLUSTER_NOISE_FACTOR / row_count } else { 0.0 }
    }

    /// Each row of a mixture is a weight, a mean and a packed triangular factor, in standard deviations.
    fn perturb_mixture(&self, tensors: &mut TensorMap, name: &str, spreads: &[Spread]) {
        let factor_columns = (0..spreads.len()).flat_map(|column| std::iter::repeat_n(column, column + 1));
        let columns: Vec<usize> = (0..spreads.len()).chain(factor_columns).collect();
        self.update_tensor(tensors, name, .., |values, draw_normal| {
            for component in values.chunks_exact_mut(1 + columns.len()) {
                let noise = self.compute_cluster_noise(component[0], MIXTURE_ROW_COUNT);
                for (value, &column) in component[1..].iter_mut().zip(&columns) {
                    let Spread { width, scale, factor } = spreads[column];
                    if scale > 0.0 {
                        let deviation = (noise * width / scale).min(MAX_RELATIVE_NOISE);
                        *value += deviation * factor * draw_normal();
                        // The merge flags a mixture that is much wider than its moments. The column has `column + 2` values.
                        *value /= (1.0 + (column + 2) as f32 * deviation.powi(2) * (factor.powi(2) - 1.0)).sqrt();
                    }
                }
            }
        });
    }

    fn perturb_cluster_means(&self, tensors: &mut TensorMap, name: &str, spreads: &[Spread]) {
        let weights = read_values(tensors, "evaluator.weight");
        self.update_tensor(tensors, name, .., |values, draw_normal| {
            for (means, &weight) in values.chunks_exact_mut(spreads.len()).zip(&weights) {
                let noise = self.compute_cluster_noise(weight, GAIN_MODEL_ROW_COUNT);
                means
                    .iter_mut()
                    .zip(spreads)
                    .for_each(|(mean, spread)| *mean += noise * spread.width * spread.factor * draw_normal());
            }
        });
    }

    /// The tensor `name` starts with each observation's root mean square, which is negative for an absent one.
    fn perturb_profile(&self, tensors: &mut TensorMap, name: &str, spreads: &[Spread]) {
        self.update_tensor(tensors, name, ..spreads.len(), |values, draw_normal| {
            for (magnitude, spread) in values.iter_mut().zip(spreads).filter(|(magnitude, _)| **magnitude > 0.0) {
                let ratio = spread.width / *magnitude;
                let noise = MOMENT_NOISE_FACTOR * spread.factor * ratio * (1.0 + 0.5 * ratio) / self.row_count as f32;
                *magnitude *= (noise.min(MAX_RELATIVE_NOISE) * draw_normal()).exp();
            }
        });
    }

    /// One row changes a coefficient by about `1 / sqrt(row_count)` of its standard error. A small whole number is an
    /// index, a flag or a count of steps, and stays exact.
    fn perturb_coefficients(
        &self,
        tensors: &mut TensorMap,
        name: &str,
        range: impl SliceIndex<[f32], Output = [f32]> + Clone,
    ) {
        let noise = (self.row_count as f32).sqrt().recip();
        self.update_tensor(tensors, name, range, |values, draw_normal| {
            for value in values.iter_mut().filter(|value| value.fract() != 0.0 || value.abs() > MAX_EXACT_INTEGER) {
                *value = (*value * (noise * draw_normal()).exp()).clamp(f32::MIN, f32::MAX);
            }
        });
    }

    /// `tensors` are those of a whole upload, with its gain model.
    pub fn perturb_statistics(&self, tensors: &mut TensorMap) {
        let observations =
            self.perturb_moments(tensors, "observation_moments", &self.observation_widths, Slot::Observation);
        let actions = self.perturb_moments(tensors, "action_moments", &self.action_widths, Slot::Action);
        self.update_tensor(tensors, "coverage", .., |bounds, _| {
            for &(index, [low, high]) in &self.coverages {
                (bounds[index], bounds[observations.len() + index]) = (low, high);
            }
        });
        self.perturb_mixture(tensors, "logged_states", &observations);
        self.perturb_mixture(tensors, "visited_states", &observations);
        self.perturb_cluster_means(tensors, "evaluator.state", &observations);
        self.perturb_cluster_means(tensors, "evaluator.baseline", &actions);
        self.perturb_profile(tensors, "evaluator.profile", &observations);
        self.perturb_profile(tensors, "statistics", &observations);
        let partial_r_squared_range = observations.len()..observations.len() * (1 + actions.len());
        self.perturb_coefficients(tensors, "statistics", partial_r_squared_range);
        for name in COEFFICIENT_NAMES {
            if tensors.get_tensors().contains_key(name) {
                self.perturb_coefficients(tensors, name, ..);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_small_whole_number_stays_exact() {
        let text = "name = 'tank'\nstep_seconds = 300\ndiscount = 0.9
            observations = [{ name = 'level', min = 0, max = 1 }]
            actions = [{ name = 'inflow', min = 0, max = 1 }]";
        let noise = UploadNoise::new(&Task::parse_toml(text).unwrap(), &Log::default(), &Log::default());
        let noise = UploadNoise { row_count: 600, ..noise };
        let (values, mut tensors) = ([2.0, 256.0, 0.5, 1e7, -1e12], TensorMap::default());
        tensors.insert_vector("constraint_effects", values.to_vec());
        noise.perturb_coefficients(&mut tensors, "constraint_effects", ..);
        let uploaded_values = read_values(&tensors, "constraint_effects");
        let is_exact: Vec<_> = values.iter().zip(&uploaded_values).map(|(value, uploaded)| value == uploaded).collect();
        assert_eq!(is_exact, [true, true, false, false, false]);
    }
}
