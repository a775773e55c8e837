//! Evaluates a very wide network at many inputs through a pruned copy (He et al., 2017: channel pruning).
//!
//! With a few dozen inputs, a wide layer's units are nearly linear combinations of a few of them. The whole network
//! runs at a sample of the inputs, and each layer of the copy is regressed on the one before it to reproduce that run.
//! `journal/decisions/learner/wide-critics.md` has the errors.

use pessimist_nn::{Architecture, Matrix, Mlp, Tensor, compute_preactivations};

use crate::normalization::Normalization;
use crate::random::Generator;
use crate::statistics::are_bounded;
use crate::training::fit_ridge_regression;

/// The width of a pruned network's hidden layers.
const PRUNED_WIDTH: usize = 192;
/// The parameter count from which a network is pruned. A smaller one costs less to evaluate than to prune.
const MIN_PRUNED_PARAMETER_COUNT: usize = 500_000;

/// Returns the outputs of a network with a linear last layer. They are exact unless the network is large and `inputs`
/// has over twice `calibration_count` rows.
pub fn predict_with_pruning(
    architecture: &Architecture,
    parameters: &Tensor,
    inputs: &Matrix,
    calibration_count: usize,
    generator: &mut Generator,
) -> Matrix {
    let row_count = inputs.get_row_count();
    if architecture.count_parameters() < MIN_PRUNED_PARAMETER_COUNT || row_count <= 2 * calibration_count {
        return compute_preactivations(architecture, parameters, inputs, 0).pop().expect("there is an output layer");
    }
    let rows = rand::seq::index::sample(generator, row_count, calibration_count).into_vec();
    let select_rows = |matrix: &Matrix| {
        let mut sample = Matrix::create_zeros(rows.len(), matrix.get_column_count());
        sample.gather_rows(matrix, &rows, matrix.get_column_count());
        sample
    };
    let preactivations = compute_preactivations(architecture, parameters, &select_rows(inputs), PRUNED_WIDTH);
    let mut values = inputs.clone();
    for (layer, targets) in architecture.iterate_layers().zip(preactivations) {
        if !are_bounded(values.as_slice()) {
            return Matrix::from_fn(row_count, architecture.output_width, |_, _| f32::NAN);
        }
        let moments = Normalization::measure_moments(values.as_slice(), values.get_column_count());
        moments.replace_zero_scales().normalize_rows(values.as_mut_slice());
        let linear = fit_ridge_regression(&select_rows(&values), &targets, |_| true);
        let pruned_layer = linear.get_architecture().clone().with_output_activation(layer.activation);
        values = Mlp::from_parameters(pruned_layer, linear.get_parameters())
            .expect("the shapes match")
            .predict_rows(&values);
    }
    values
}

#[cfg(test)]
mod tests {
    use pessimist_nn::TensorMap;

    use super::*;
    use crate::random::{create_generator, sample_normal};
    use crate::statistics::compute_squared_distance;
    use crate::training::create_architecture;

    fn predict_outputs(parameter_factor: f32, calibration_count: usize) -> Vec<f32> {
        let generator = &mut create_generator(0, "test", 0);
        let network = Mlp::new(create_architecture(6, &[720, 720], 2), generator).unwrap();
        let inputs = Matrix::from_fn(1500, 6, |_, _| sample_normal(generator));
        let parameters: Vec<f32> = network.get_parameters().iter().map(|value| parameter_factor * value).collect();
        let mut tensors = TensorMap::default();
        tensors.insert_vector("critic", parameters);
        let tensor = tensors.get_tensor("critic").unwrap();
        predict_with_pruning(network.get_architecture(), tensor, &inputs, calibration_count, generator)
            .as_slice()
            .into()
    }

    #[test]
    fn a_pruned_network_is_within_10_percent_of_the_whole_one() {
        let [pruned, exact] = [512, 1500].map(|count| predict_outputs(1.5, count));
        let error = (compute_squared_distance(&pruned, &exact) / compute_squared_distance(&exact, &[0.0; 3000])).sqrt();
        assert!(error > 0.0 && error < 0.1, "relative error {error}");
    }

    #[test]
    fn an_overflow_reaches_the_outputs() {
        assert!([1e6, 1e30].iter().all(|&factor| !are_bounded(&predict_outputs(factor, 512))));
    }
}
