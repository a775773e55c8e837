//! Affine coordinates, and exact conversion of networks between them.

use pessimist_nn::{Matrix, Mlp};
use pessimist_task::{Log, Task, Variable};
use serde::{Deserialize, Serialize};

use crate::statistics::sum_deviations;

/// Defines `normalized = (raw - mean) / deviation` for each column.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scaling {
    pub mean: Vec<f32>,
    pub deviation: Vec<f32>,
}

impl Scaling {
    pub fn create_identity(width: usize) -> Self {
        Self { mean: vec![0.0; width], deviation: vec![1.0; width] }
    }

    /// Maps each variable's range to -1 to 1.
    pub fn from_limits(variables: &[Variable]) -> Self {
        Self {
            mean: variables.iter().map(|variable| 0.5 * variable.max + 0.5 * variable.min).collect(),
            deviation: variables.iter().map(|variable| 0.5 * variable.max - 0.5 * variable.min).collect(),
        }
    }

    /// Measures the row-major `values`. A constant column gets its deviation from `default`.
    pub fn fit_values(values: &[f32], default: &Self) -> Self {
        let width = default.mean.len();
        let row_count = (values.len() / width.max(1)).max(1) as f64;
        let sums = sum_deviations(values, &vec![0.0; width], |deviation| deviation);
        let mean: Vec<f64> = sums.iter().map(|sum| sum / row_count).collect();
        let squares = sum_deviations(values, &mean, |deviation| deviation * deviation);
        let deviation = (0..width).map(|column| match (squares[column] / row_count).sqrt() {
            deviation if deviation > 1e-6 * mean[column].abs() + 1e-30 => deviation as f32,
            _ => default.deviation[column],
        });
        Self { deviation: deviation.collect(), mean: mean.iter().map(|&mean| mean as f32).collect() }
    }

    pub fn is_valid(&self) -> bool {
        self.mean.iter().all(|mean| mean.is_finite())
            && self.deviation.iter().all(|&deviation| deviation.is_normal() && deviation > 0.0)
    }

    #[inline]
    pub fn normalize_value(&self, column: usize, raw: f32) -> f32 {
        (raw - self.mean[column]) / self.deviation[column]
    }

    #[inline]
    pub fn denormalize_value(&self, column: usize, normalized: f32) -> f32 {
        normalized * self.deviation[column] + self.mean[column]
    }

    pub fn normalize_rows(&self, values: &mut [f32]) {
        for row in values.chunks_exact_mut(self.mean.len()) {
            for ((value, mean), deviation) in row.iter_mut().zip(&self.mean).zip(&self.deviation) {
                *value = (*value - mean) / deviation;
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

    /// Returns the scaling that normalizes values in `self`'s coordinates to `target`'s coordinates.
    pub fn get_conversion(&self, target: &Self) -> Self {
        let columns = 0..self.mean.len();
        Self {
            mean: columns.clone().map(|column| self.normalize_value(column, target.mean[column])).collect(),
            deviation: columns.map(|column| target.deviation[column] / self.deviation[column]).collect(),
        }
    }

    /// Rewrites the first layer of `network` to take inputs in `target`'s coordinates instead of `self`'s.
    fn convert_input_layer(&self, network: &mut Mlp, target: &Self) {
        let conversion = self.get_conversion(target);
        let layer = network.get_architecture().iterate_layers().next().expect("a network has a layer");
        let parameters = &mut network.get_parameters_mut()[..layer.get_bias_range().end];
        let (weights, biases) = parameters.split_at_mut(layer.get_bias_range().start);
        for (row, bias) in weights.chunks_exact_mut(layer.input_width).zip(biases) {
            for (input, weight) in row.iter_mut().enumerate() {
                *bias += *weight * conversion.mean[input];
                *weight *= conversion.deviation[input];
            }
        }
    }

    /// Rewrites the last layer of `network` to give outputs in `target`'s coordinates instead of `self`'s.
    pub fn convert_output_layer(&self, network: &mut Mlp, target: &Self) {
        let conversion = self.get_conversion(target);
        let layer = network.get_architecture().iterate_layers().last().expect("a network has a layer");
        let parameters = network.get_parameters_mut();
        let rows = parameters[layer.get_weight_range()].chunks_exact_mut(layer.input_width);
        for (row, deviation) in rows.zip(&conversion.deviation) {
            row.iter_mut().for_each(|weight| *weight /= deviation);
        }
        conversion.normalize_rows(&mut parameters[layer.get_bias_range()]);
    }
}

/// The coordinates in which a site, or the fleet, expresses observations and actions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Coordinates {
    pub observation: Scaling,
    pub action: Scaling,
}

impl Coordinates {
    pub fn from_limits(task: &Task) -> Self {
        Self { observation: Scaling::from_limits(&task.observations), action: Scaling::from_limits(&task.actions) }
    }

    /// Measures `log`. Its constant columns keep the deviations of `self`.
    pub fn fit_log(&self, log: &Log) -> Self {
        Self {
            observation: Scaling::fit_values(&log.observations, &self.observation),
            action: Scaling::fit_values(&log.actions, &self.action),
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::create_generator;
    use crate::training::create_architecture;

    #[test]
    fn a_converted_policy_gives_the_same_raw_actions() {
        let create_coordinates = |shift: f32, factor: f32| Coordinates {
            observation: Scaling { mean: vec![shift, 2.0], deviation: vec![factor, 3.0] },
            action: Scaling { mean: vec![-shift], deviation: vec![2.0 * factor] },
        };
        let compute_action = |policy: &Mlp, coordinates: &Coordinates| {
            let input = coordinates.observation.normalize_matrix(&Matrix::from_slice(1, 2, &[1.5, -4.0]));
            coordinates.action.denormalize_value(0, policy.predict_rows(&input)[(0, 0)])
        };
        let (source, target) = (create_coordinates(1.0, 2.0), create_coordinates(-7.0, 0.3));
        let policy = Mlp::new(create_architecture(2, &[5, 3], 1), &mut create_generator(0, "test", 0)).unwrap();
        let converted = source.convert_policy(&policy, &target);
        assert!((compute_action(&policy, &source) - compute_action(&converted, &target)).abs() < 1e-4);
    }
}
