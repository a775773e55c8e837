//! Rounds the values that change in every round to multiples of a power of two, so that their patches are small.
//!
//! F16 spends its bits on the smallest values, although only the absolute error affects a layer's output.
//! `journal/decisions/cluster/site-traffic.md` has the errors and the scores.

use pessimist_nn::{Mlp, TensorMap};

use crate::statistics::compute_median;

/// The least number of steps in a layer's median magnitude. The outputs then move by about 2% of their change in a round.
const MIN_STEPS_PER_MEDIAN: f32 = 32.0;
/// A file with a larger network is never sent as a patch, so rounding would gain nothing.
const MAX_PARAMETER_COUNT: usize = 128 << 10;
/// The step of a mixture of standardized states. It keeps the least diagonal entry of a factor, 0.001, above 0.
const MIXTURE_STEP: f32 = 1.0 / 1024.0;
const VISITED_STATES_NAME: &str = "visited_states";

/// Rounds the visited states of an upload. This must follow the upload's noise, which usually exceeds the step.
pub fn quantize_visited_states(tensors: &mut TensorMap) {
    let tensor = tensors.get_tensor(VISITED_STATES_NAME).expect("every upload has this tensor");
    let (shape, mut values) = (tensor.get_shape().to_vec(), tensor.get_values().to_vec());
    round_to_step(&mut values, MIXTURE_STEP);
    tensors.insert_tensor(VISITED_STATES_NAME, &shape, values);
}

/// `step` must be a power of two. Values that are not finite stay so.
fn round_to_step(values: &mut [f32], step: f32) {
    for value in values {
        // The sum turns -0 into 0, which a patch can write as a multiple.
        let rounded = (*value / step).round() * step + 0.0;
        if rounded.is_finite() {
            *value = rounded;
        }
    }
}

/// Rounds each layer to its own step.
pub fn quantize_network(network: &mut Mlp) {
    if network.get_parameters().len() > MAX_PARAMETER_COUNT {
        return;
    }
    for layer in network.get_architecture().clone().iterate_layers() {
        let parameters = network.get_parameters_mut();
        let magnitudes = parameters[layer.get_weight_range()].iter().filter(|weight| weight.is_normal());
        let max_step = compute_median(magnitudes.map(|weight| weight.abs())) / MIN_STEPS_PER_MEDIAN;
        let step = f32::from_bits(max_step.to_bits() & f32::INFINITY.to_bits());
        // Rounding can raise the median enough to double the step, and a policy that a merge keeps must not change.
        let is_rounded = parameters[layer.get_weight_range()].iter().all(|weight| (2.0 * weight / step).fract() == 0.0);
        if step.is_normal() && !is_rounded {
            round_to_step(&mut parameters[layer.get_weight_range()], step);
            round_to_step(&mut parameters[layer.get_bias_range()], step);
        }
    }
}

#[cfg(test)]
mod tests {
    use pessimist_nn::{Architecture, Matrix};

    use super::*;
    use crate::random::{create_generator, sample_normal};
    use crate::statistics::compute_root_mean_square;

    #[test]
    fn outputs_move_by_under_2_percent_at_any_scale_of_a_layer() {
        let generator = &mut create_generator(0, "test", 0);
        let mut inputs = Matrix::create_zeros(500, 9);
        inputs.as_mut_slice().fill_with(|| sample_normal(generator));
        inputs.iterate_rows_mut().for_each(|row| row[0] *= 1e-4);
        for factor in [0.0, 1e-6, 1.0, 1e6] {
            let mut network = Mlp::new(Architecture::new(9, &[64, 64], 3), generator).unwrap();
            network.scale_output_layer(factor);
            // The large weights of an input with a small scale must not make the others' step coarse.
            network.get_parameters_mut()[..9 * 64].iter_mut().step_by(9).for_each(|weight| *weight *= 1e4);
            let mut quantized = network.clone();
            quantize_network(&mut quantized);
            assert_ne!(quantized, network);
            let mut repeated = quantized.clone();
            quantize_network(&mut repeated);
            assert_eq!(repeated, quantized);
            let [expected, actual] =
                [network, quantized].map(|network| network.predict_rows(&inputs).as_slice().to_vec());
            let error = compute_root_mean_square(expected.iter().zip(actual).map(|(left, right)| left - right));
            assert!(error <= 0.02 * compute_root_mean_square(expected), "{factor}: {error}");
        }
    }

    #[test]
    fn extreme_values_keep_their_class() {
        let mut values = [f32::NAN, f32::INFINITY, f32::MAX, -1e-9, 0.001];
        round_to_step(&mut values, MIXTURE_STEP);
        assert_eq!(values.map(f32::to_bits), [f32::NAN, f32::INFINITY, f32::MAX, 0.0, MIXTURE_STEP].map(f32::to_bits));
    }
}
