//! Affine coordinates, and exact conversion of networks between them.

use pessimist_nn::{Architecture, Matrix, Mlp};
use pessimist_stats::compute_column_moments;
use pessimist_task::{Coverage, Log, Task, Variable};
use serde::{Deserialize, Serialize};

use crate::statistics::compute_root_mean_square;

/// The bound on a normalized observation that a site's networks receive.
pub(crate) const MAX_INPUT: f32 = 10.0;
/// A relative network's input for a full storage. A uniformly distributed level then has variance 1.
pub(crate) const MAX_STORAGE_INPUT: f32 = 1.732;
/// The distance of an input from its trained mean, in scales, beyond which a network's output is arbitrary.
const MAX_EXTRAPOLATION_DISTANCE: f32 = 32.0;
/// The change of the first layer's preactivations below which an input is harmless even beyond
/// [`MAX_EXTRAPOLATION_DISTANCE`], as when a wider normalization returns.
const MAX_PREACTIVATION_SHIFT: f32 = 2.0;

/// Defines `normalized = (raw - mean) / scale` for each column.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Normalization {
    pub mean: Vec<f32>,
    pub scale: Vec<f32>,
}

impl Normalization {
    pub fn create_identity(width: usize) -> Self {
        Self { mean: vec![0.0; width], scale: vec![1.0; width] }
    }

    /// Maps each variable's range to -1 to 1.
    pub fn from_limits(variables: &[Variable]) -> Self {
        Self {
            mean: variables.iter().map(|variable| 0.5 * variable.max + 0.5 * variable.min).collect(),
            scale: variables.iter().map(|variable| 0.5 * variable.max - 0.5 * variable.min).collect(),
        }
    }

    /// Returns the mean and the standard deviation of the row-major `values`. A constant column gets scale 0.
    pub fn measure_moments(values: &[f32], column_count: usize) -> Self {
        let [mean, deviations] = compute_column_moments(values, column_count);
        let scale = (0..column_count).map(|column| match deviations[column] {
            scale if scale > 1e-6 * mean[column].abs() + 1e-30 => scale as f32,
            _ => 0.0,
        });
        Self { scale: scale.collect(), mean: mean.iter().map(|&mean| mean as f32).collect() }
    }

    /// Makes moments usable as a normalization.
    pub fn replace_zero_scales(&self) -> Self {
        let get_scale =
            |(&scale, mean): (&f32, &f32)| if scale >= f32::MIN_POSITIVE { scale } else { mean.abs().max(1.0) };
        Self { mean: self.mean.clone(), scale: self.scale.iter().zip(&self.mean).map(get_scale).collect() }
    }

    pub fn is_valid(&self) -> bool {
        self.mean.len() == self.scale.len()
            && self.mean.iter().all(|mean| mean.is_finite())
            && self.scale.iter().all(|&scale| scale.is_normal() && scale > 0.0)
    }

    /// Returns each observation's normalized lower and upper bound.
    pub fn normalize_coverage(&self, coverage: &Coverage) -> Vec<[f32; 2]> {
        let bounds = coverage.to_values();
        let (lows, highs) = bounds.split_at(self.mean.len());
        let normalize_bounds = |column: usize| {
            [lows[column], highs[column].max(lows[column])].map(|raw| self.normalize_value(column, raw))
        };
        (0..lows.len()).map(normalize_bounds).collect()
    }

    #[inline]
    pub fn normalize_value(&self, column: usize, raw: f32) -> f32 {
        (raw - self.mean[column]) / self.scale[column]
    }

    #[inline]
    pub fn denormalize_value(&self, column: usize, normalized: f32) -> f32 {
        normalized * self.scale[column] + self.mean[column]
    }

    pub fn normalize_rows(&self, values: &mut [f32]) {
        for row in values.chunks_exact_mut(self.mean.len()) {
            for ((value, mean), scale) in row.iter_mut().zip(&self.mean).zip(&self.scale) {
                *value = (*value - mean) / scale;
            }
        }
    }

    /// Returns each variable's normalized minimum and maximum.
    pub fn normalize_limits(&self, variables: &[Variable]) -> Vec<[f32; 2]> {
        let normalize_limits = |(column, variable): (usize, &Variable)| {
            [variable.min, variable.max].map(|raw| self.normalize_value(column, raw))
        };
        variables.iter().enumerate().map(normalize_limits).collect()
    }

    pub fn normalize_matrix(&self, raw: &Matrix) -> Matrix {
        let mut normalized = raw.clone();
        self.normalize_rows(normalized.as_mut_slice());
        normalized
    }

    pub fn denormalize_matrix(&self, normalized: &Matrix) -> Matrix {
        Matrix::from_fn(normalized.get_row_count(), self.mean.len(), |row, column| {
            self.denormalize_value(column, normalized[(row, column)])
        })
    }

    /// Returns the normalization that normalizes values in `self`'s coordinates to `target`'s coordinates.
    pub fn get_conversion(&self, target: &Self) -> Self {
        let columns = 0..self.mean.len();
        Self {
            mean: columns.clone().map(|column| self.normalize_value(column, target.mean[column])).collect(),
            scale: columns.map(|column| target.scale[column] / self.scale[column]).collect(),
        }
    }

    /// Rewrites the first layer of `network` to take inputs in `target`'s coordinates instead of `self`'s.
    fn convert_input_layer(&self, network: &mut Mlp, target: &Self) {
        let conversion = self.get_conversion(target);
        let layer = network.get_architecture().iterate_layers().next().expect("a network has a layer");
        let parameters = &mut network.get_parameters_mut()[..layer.get_bias_range().end];
        let (weights, biases) = parameters.split_at_mut(layer.get_bias_range().start);
        for (row, bias) in weights.chunks_exact_mut(layer.input_width).zip(biases) {
            for (input, weight) in row.iter_mut().enumerate().take(self.mean.len()) {
                *bias += *weight * conversion.mean[input];
                *weight *= conversion.scale[input];
            }
        }
    }

    /// Returns whether the typical values of `column` in `target` are in the range of a network in `self`'s coordinates.
    pub fn is_in_trained_range(&self, target: &Self, column: usize) -> bool {
        self.measure_distance(target, column) <= MAX_EXTRAPOLATION_DISTANCE
    }

    /// Returns how many of `self`'s scales the typical values of `column` in `target` lie from `self`'s mean.
    fn measure_distance(&self, target: &Self, column: usize) -> f32 {
        self.normalize_value(column, target.mean[column]).abs() + target.scale[column] / self.scale[column]
    }

    /// Replaces by 0 each of `columns` at whose typical values in `target` the output of `network` is arbitrary, as after
    /// the repair of a stuck sensor. The shared policy reads an absent input as `target`'s mean, and a fit does not recover
    /// from the weights that the conversion would give.
    pub fn reset_extrapolated_inputs(&self, network: &mut Mlp, target: &Self, columns: &[usize]) {
        let layer = network.get_architecture().iterate_layers().next().expect("a network has a layer");
        let is_extrapolated = |column: usize| {
            let rows = network.get_parameters()[layer.get_weight_range()].chunks_exact(layer.input_width);
            let distance = self.measure_distance(target, column);
            distance > MAX_EXTRAPOLATION_DISTANCE
                && distance * compute_root_mean_square(rows.map(|row| row[column])) > MAX_PREACTIVATION_SHIFT
        };
        let get_constant = |input| (columns.contains(&input) && is_extrapolated(input)).then_some(0.0);
        *network = replace_inputs(network, layer.input_width, get_constant);
    }

    /// Prepares `network` for a conversion to `target`. An absent input is 0 in all coordinates, so its flag must cancel the
    /// bias that the conversion adds. The flags of `optional_columns` follow the observations.
    pub fn compensate_absent_inputs(&self, network: &mut Mlp, target: &Self, optional_columns: &[usize]) {
        let conversion = self.get_conversion(target);
        let layer = network.get_architecture().iterate_layers().next().expect("a network has a layer");
        for row in network.get_parameters_mut()[layer.get_weight_range()].chunks_exact_mut(layer.input_width) {
            for (flag, &column) in (self.mean.len()..).zip(optional_columns) {
                row[flag] -= row[column] * conversion.mean[column];
            }
        }
    }

    /// Rewrites the last layer of `network` to give outputs in `target`'s coordinates instead of `self`'s.
    pub fn convert_output_layer(&self, network: &mut Mlp, target: &Self) {
        let conversion = self.get_conversion(target);
        let layer = network.get_architecture().iterate_layers().last().expect("a network has a layer");
        let parameters = network.get_parameters_mut();
        let rows = parameters[layer.get_weight_range()].chunks_exact_mut(layer.input_width);
        for (row, scale) in rows.zip(&conversion.scale) {
            row.iter_mut().for_each(|weight| *weight /= scale);
        }
        conversion.normalize_rows(&mut parameters[layer.get_bias_range()]);
    }
}

/// The coordinates in which a site, or the fleet, expresses observations and actions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Normalizations {
    pub observation: Normalization,
    pub action: Normalization,
}

impl Normalizations {
    pub fn create_identity(observation_count: usize, action_count: usize) -> Self {
        let [observation, action] = [observation_count, action_count].map(Normalization::create_identity);
        Self { observation, action }
    }

    pub fn from_limits(task: &Task) -> Self {
        Self {
            observation: Normalization::from_limits(&task.observations),
            action: Normalization::from_limits(&task.actions),
        }
    }

    pub fn measure_moments(log: &Log) -> Self {
        Self {
            observation: Normalization::measure_moments(&log.observations, log.observation_count),
            action: Normalization::measure_moments(&log.actions, log.action_count),
        }
    }

    pub fn replace_zero_scales(&self) -> Self {
        Self { observation: self.observation.replace_zero_scales(), action: self.action.replace_zero_scales() }
    }

    /// Returns the normalizations of data in which each observation is multiplied by `get_factor(index)`.
    pub fn scale_observations(&self, get_factor: impl Fn(usize) -> f32) -> Self {
        let scale_values =
            |values: &[f32]| values.iter().enumerate().map(|(index, value)| value * get_factor(index)).collect();
        let Normalization { mean, scale } = &self.observation;
        Self {
            observation: Normalization { mean: scale_values(mean), scale: scale_values(scale) },
            action: self.action.clone(),
        }
    }

    /// Returns a network that computes the same raw function as `policy`, in `target`'s coordinates.
    pub fn convert_policy(&self, policy: &Mlp, target: &Self) -> Mlp {
        let mut converted = policy.clone();
        self.observation.convert_input_layer(&mut converted, &target.observation);
        self.action.convert_output_layer(&mut converted, &target.action);
        converted
    }
}

/// Returns `network` with `input_count` inputs. An input for which `get_constant` gives a value is replaced by that
/// value, and an added input is ignored.
pub fn replace_inputs(network: &Mlp, input_count: usize, get_constant: impl Fn(usize) -> Option<f32>) -> Mlp {
    let layer = network.get_architecture().iterate_layers().next().expect("a network has a layer");
    let (weights, rest) = network.get_parameters().split_at(layer.get_bias_range().start);
    let mut parameters = [&vec![0.0; layer.output_width * input_count], rest].concat();
    for (unit, row) in weights.chunks_exact(layer.input_width).enumerate() {
        for (input, &weight) in row.iter().enumerate() {
            match get_constant(input) {
                Some(constant) => parameters[layer.output_width * input_count + unit] += weight * constant,
                None => parameters[unit * input_count..][..input_count][input] = weight,
            }
        }
    }
    let architecture = Architecture { input_width: input_count, ..network.get_architecture().clone() };
    Mlp::from_parameters(architecture, parameters).expect("the shapes match")
}

/// Returns `network` with `input_count` inputs, in which each former input is at its entry of `indices`, or is replaced
/// by 0 if that is `None`. The other inputs are ignored.
pub fn move_inputs(network: &Mlp, input_count: usize, indices: &[Option<usize>]) -> Mlp {
    let mut moved = replace_inputs(network, input_count, |_| Some(0.0));
    let layer = network.get_architecture().iterate_layers().next().expect("a network has a layer");
    let rows = network.get_parameters()[layer.get_weight_range()].chunks_exact(layer.input_width);
    for (source, target) in rows.zip(moved.get_parameters_mut().chunks_exact_mut(input_count)) {
        for (&weight, index) in source.iter().zip(indices) {
            index.iter().for_each(|&index| target[index] = weight);
        }
    }
    moved
}

/// Returns whether every weight of `input` in the first layer of `network` is 0.
pub fn is_input_ignored(network: &Mlp, input: usize) -> bool {
    let layer = network.get_architecture().iterate_layers().next().expect("a network has a layer");
    network.get_parameters()[layer.get_weight_range()].chunks_exact(layer.input_width).all(|row| row[input] == 0.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::create_generator;
    use crate::training::create_architecture;

    #[test]
    fn a_converted_policy_gives_the_same_raw_actions() {
        let create_coordinates = |shift: f32, factor: f32| Normalizations {
            observation: Normalization { mean: vec![shift, 2.0], scale: vec![factor, 3.0] },
            action: Normalization { mean: vec![-shift], scale: vec![2.0 * factor] },
        };
        let compute_action = |policy: &Mlp, coordinates: &Normalizations| {
            let input = coordinates.observation.normalize_matrix(&Matrix::from_slice(1, 2, &[1.5, -4.0]));
            coordinates.action.denormalize_value(0, policy.predict_rows(&input)[(0, 0)])
        };
        let (source, target) = (create_coordinates(1.0, 2.0), create_coordinates(-7.0, 0.3));
        let policy = Mlp::new(create_architecture(2, &[5, 3], 1), &mut create_generator(0, "test", 0)).unwrap();
        let converted = source.convert_policy(&policy, &target);
        assert!((compute_action(&policy, &source) - compute_action(&converted, &target)).abs() < 1e-4);
    }
}
