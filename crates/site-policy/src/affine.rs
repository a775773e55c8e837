//! The affine maps of a site policy, which its ONNX graph applies too.

use pessimist_nn::Matrix;
use serde::{Deserialize, Serialize};

use crate::statistics::{add_scaled, multiply_by_table};

/// The number of clusters of operating conditions.
pub const CLUSTER_COUNT: usize = 48;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AffineMap {
    /// Row-major `[inputs, outputs]`.
    pub weights: Vec<f32>,
    pub bias: Vec<f32>,
}

impl AffineMap {
    pub fn create_zeros(input_count: usize, output_count: usize) -> Self {
        Self { weights: vec![0.0; input_count * output_count], bias: vec![0.0; output_count] }
    }

    pub fn transform_rows(&self, inputs: &Matrix) -> Matrix {
        let mut outputs = multiply_by_table(inputs, &self.weights, self.bias.len());
        outputs.iterate_rows_mut().for_each(|row| add_scaled(row, 1.0, &self.bias));
        outputs
    }

    /// Returns the softmax of each transformed row.
    pub fn compute_memberships(&self, states: &Matrix) -> Matrix {
        let mut memberships = self.transform_rows(states);
        for row in memberships.iterate_rows_mut() {
            let max = row.iter().copied().fold(f32::MIN, f32::max);
            let cutoff = max + f32::EPSILON.ln();
            row.iter_mut().for_each(|value| *value = if *value < cutoff { 0.0 } else { (*value - max).exp() });
            let inverse_sum = row.iter().sum::<f32>().recip();
            row.iter_mut().for_each(|value| *value *= inverse_sum);
        }
        memberships
    }
}
