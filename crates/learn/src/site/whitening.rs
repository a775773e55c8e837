//! A linear map that amplifies the directions in which a network's inputs vary little.
//!
//! Gradient descent is slow to use such directions, and they hold the differences, such as a setpoint minus its sensor,
//! that drive a plant.

use nalgebra::DMatrix;
use pessimist_nn::{Architecture, Matrix, Mlp};
use serde::{Deserialize, Serialize};

use crate::training::predict_rows;
use crate::{Ablation, Settings};

const MAX_SAMPLE_ROW_COUNT: usize = 32_768;
/// The floor is at least this divided by the row count, since a small log does not determine the weak directions.
const SMALL_LOG_FLOOR: f64 = 200.0;

/// One layer with symmetric weights and no bias.
#[derive(Clone, Serialize, Deserialize)]
pub struct Whitening(Mlp);

impl Whitening {
    /// Amplifies no direction of `inputs` more than one whose variance is `floor`.
    pub fn fit(inputs: &Matrix, floor: f64, settings: &Settings) -> Self {
        let floor = if settings.is_ablated(Ablation::Whitening) { 1e6 } else { floor };
        let floor = floor.max(SMALL_LOG_FLOOR / inputs.get_row_count() as f64);
        let (width, stride) = (inputs.get_column_count(), inputs.get_row_count().div_ceil(MAX_SAMPLE_ROW_COUNT));
        let samples = DMatrix::from_fn(inputs.get_row_count() / stride, width, |row, column| {
            f64::from(inputs[(row * stride, column)])
        });
        let mut spectrum = (samples.transpose() * &samples / samples.nrows() as f64).symmetric_eigen();
        spectrum.eigenvalues.apply(|variance| *variance = ((1.0 + floor) / (variance.max(0.0) + floor)).sqrt());
        let parameters = spectrum.recompose().iter().map(|&value| value as f32).chain(vec![0.0; width]).collect();
        Self(Mlp::from_parameters(Architecture::new(width, &[], width), parameters).expect("the shapes match"))
    }

    pub fn transform_rows(&self, inputs: &Matrix) -> Matrix {
        predict_rows(&self.0, inputs)
    }

    /// Returns a network that takes the original inputs, from one that takes whitened inputs.
    pub fn fold_into(&self, network: &Mlp) -> Mlp {
        let layer = network.get_architecture().iterate_layers().next().expect("a network has a layer");
        let weights = &network.get_parameters()[layer.get_weight_range()];
        let weights = self.transform_rows(&Matrix::from_slice(layer.output_width, layer.input_width, weights));
        let mut folded = network.clone();
        folded.get_parameters_mut()[layer.get_weight_range()].copy_from_slice(weights.as_slice());
        folded
    }
}
