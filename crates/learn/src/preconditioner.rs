//! Adam in the eigenbasis of each layer's gradient covariance (SOAP: Vyas et al., 2024).
//!
//! A small regression network's units are strongly correlated, which slows plain Adam. The bases are measured once per
//! fit, so no optimizer state outlives a round.

use nalgebra::DMatrix;
use pessimist_nn::{Adam, Architecture, Layer, Matrix, Mlp, Tape};

/// An orthonormal basis, as the linear networks that convert rows to it and back.
struct Basis {
    forward: Mlp,
    inverse: Mlp,
}

impl Basis {
    fn from_covariance(covariance: DMatrix<f32>) -> Self {
        let width = covariance.nrows();
        let normalized =
            &covariance / (covariance.trace() + f32::MIN_POSITIVE) + DMatrix::identity(width, width) * 1e-9;
        // The iteration limit is reached only by a diverged network's NaN gradients.
        let spectrum = normalized.try_symmetric_eigen(1e-5, 100 * width);
        let vectors = spectrum.map_or(DMatrix::identity(width, width), |spectrum| spectrum.eigenvectors);
        let [forward, inverse] = [&vectors, &vectors.transpose()].map(|columns| {
            let parameters = columns.iter().copied().chain(vec![0.0; width]).collect();
            Mlp::from_parameters(Architecture::new(width, &[], width), parameters).expect("the shapes match")
        });
        Self { forward, inverse }
    }
}

struct LayerOptimizer {
    layer: Layer,
    inputs: Basis,
    outputs: Basis,
    adam: Adam,
}

pub struct PreconditionedAdam {
    layers: Vec<LayerOptimizer>,
    tape: Tape,
    buffer: Matrix,
    update: Matrix,
}

impl PreconditionedAdam {
    /// Measures the bases on a few minibatch `gradients`.
    pub fn new(architecture: &Architecture, gradients: &[Vec<f32>]) -> Self {
        let create_optimizer = |layer: Layer| {
            let (input_width, output_width) = (layer.input_width + 1, layer.output_width);
            let (mut inputs, mut outputs) =
                (DMatrix::zeros(input_width, input_width), DMatrix::zeros(output_width, output_width));
            let mut rows = Matrix::default();
            for gradient in gradients {
                read_layer(&layer, gradient, &mut rows);
                let columns = DMatrix::from_column_slice(input_width, output_width, rows.as_slice());
                inputs += &columns * columns.transpose();
                outputs += columns.transpose() * &columns;
            }
            let adam = Adam::new(input_width * output_width, 0.0);
            LayerOptimizer {
                layer,
                inputs: Basis::from_covariance(inputs),
                outputs: Basis::from_covariance(outputs),
                adam,
            }
        };
        let layers = architecture.layers().map(create_optimizer).collect();
        Self { layers, tape: Tape::default(), buffer: Matrix::default(), update: Matrix::default() }
    }

    pub fn apply_gradient(&mut self, parameters: &mut [f32], gradient: &[f32], learning_rate: f32) {
        let Self { layers, tape, buffer, update } = self;
        for LayerOptimizer { layer, inputs, outputs, adam } in layers {
            read_layer(layer, gradient, buffer);
            transpose_matrix(inputs.forward.predict(buffer, tape), buffer);
            let rotated = outputs.forward.predict(buffer, tape);
            update.resize(rotated.row_count(), rotated.column_count());
            update.as_mut_slice().fill(0.0);
            adam.learning_rate = learning_rate;
            adam.apply_gradient(update.as_mut_slice(), rotated.as_slice());
            transpose_matrix(outputs.inverse.predict(update, tape), buffer);
            let (weights, biases) = parameters[layer.weight_range().start..].split_at_mut(layer.weight_range().len());
            let units = weights.chunks_exact_mut(layer.input_width).zip(biases);
            for ((weights, bias), changes) in units.zip(inputs.inverse.predict(buffer, tape).rows()) {
                weights.iter_mut().zip(changes).for_each(|(weight, change)| *weight += change);
                *bias += changes[layer.input_width];
            }
        }
    }
}

/// Writes one row per output unit into `rows`: its weights, then its bias.
fn read_layer(layer: &Layer, values: &[f32], rows: &mut Matrix) {
    rows.resize(layer.output_width, layer.input_width + 1);
    let units = values[layer.weight_range()].chunks_exact(layer.input_width).zip(&values[layer.bias_range()]);
    for (row, (weights, &bias)) in rows.rows_mut().zip(units) {
        row[..layer.input_width].copy_from_slice(weights);
        row[layer.input_width] = bias;
    }
}

fn transpose_matrix(source: &Matrix, target: &mut Matrix) {
    let width = source.column_count();
    target.resize(width, source.row_count());
    for (column, row) in target.rows_mut().enumerate() {
        row.iter_mut().zip(source.as_slice().chunks_exact(width)).for_each(|(value, source)| *value = source[column]);
    }
}
