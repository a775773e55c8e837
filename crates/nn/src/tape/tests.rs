//! Checks every supported instruction set against a scalar `f64` network and its finite differences.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::ShardedTrainer;
use super::streaming::compute_with_kernels;
use crate::trainer::SerialTrainer;
use crate::{Activation, Architecture, InstructionSet, Matrix, Mlp, Precision, Tape, TensorMap, Trainer};

fn create_tapes(precision: Precision) -> impl Iterator<Item = (InstructionSet, Tape)> {
    InstructionSet::ALL
        .into_iter()
        .filter_map(move |set| Some((set, Tape { kernels: set.find_kernels()?, ..Tape::new(precision) })))
}

fn convert_to_f64(values: &[f32]) -> Vec<f64> {
    values.iter().map(|&value| value.into()).collect()
}

fn compute_dot_product(left: &[f64], right: &[f64]) -> f64 {
    left.iter().zip(right).map(|(left, right)| left * right).sum()
}

fn evaluate_reference(architecture: &Architecture, parameters: &[f64], input: &[f64]) -> Vec<f64> {
    architecture.iterate_layers().fold(input.to_vec(), |input, layer| {
        let (weights, biases) = (&parameters[layer.get_weight_range()], &parameters[layer.get_bias_range()]);
        let output: Vec<f64> = (0..layer.output_width)
            .map(|row| biases[row] + compute_dot_product(&weights[row * input.len()..], &input))
            .collect();
        let apply_activation = |value: f64| match layer.activation {
            Activation::Identity => value,
            Activation::Relu => value.max(0.0),
            Activation::Tanh => value.tanh(),
            Activation::Silu => value / (1.0 + (-value).exp()),
        };
        output.into_iter().map(apply_activation).collect()
    })
}

fn compute_numeric_gradient(origin: &[f64], function: impl Fn(&[f64]) -> f64) -> Vec<f64> {
    const STEP: f64 = 1e-8;
    let (base, mut point) = (function(origin), origin.to_vec());
    let differentiate_coordinate = |index: usize| {
        point[index] += STEP;
        let derivative = (function(&point) - base) / STEP;
        point[index] = origin[index];
        derivative
    };
    (0..origin.len()).map(differentiate_coordinate).collect()
}

/// Compares the largest error with `tolerance` times the largest expected magnitude.
#[track_caller]
fn assert_close(actual: &[f32], expected: &[f64], tolerance: f64, context: &str) {
    assert_eq!(actual.len(), expected.len(), "{context}");
    let limit = tolerance * expected.iter().fold(0.01, |largest, value| value.abs().max(largest));
    for (index, (&actual, expected)) in actual.iter().zip(expected).enumerate() {
        assert!((f64::from(actual) - expected).abs() <= limit, "{context}: [{index}] is {actual}, expected {expected}");
    }
}

struct Case {
    network: Mlp,
    input: Matrix,
    output_gradient: Matrix,
}

impl Case {
    fn new(architecture: &Architecture, row_count: usize) -> Self {
        let mut rng = StdRng::seed_from_u64(row_count as u64);
        let mut network = Mlp::new(architecture.clone(), &mut rng).unwrap();
        network.get_parameters_mut().iter_mut().for_each(|parameter| *parameter += rng.random_range(-0.2..0.2));
        let mut sample_matrix = |width| Matrix::from_fn(row_count, width, |_, _| rng.random_range(-1.0..1.0));
        Self {
            network,
            input: sample_matrix(architecture.input_width),
            output_gradient: sample_matrix(architecture.output_width),
        }
    }

    /// Returns the output, the parameter gradient and the input gradient.
    fn run_passes(&self, tape: &mut Tape) -> [Vec<f32>; 3] {
        let output = self.network.run_forward(&self.input, tape).as_slice().to_vec();
        let (mut parameter_gradient, mut input_gradient) =
            (vec![f32::NAN; self.network.get_parameters().len()], Matrix::default());
        self.network.run_backward(
            tape,
            &self.output_gradient,
            Some(&mut parameter_gradient),
            Some(&mut input_gradient),
        );
        [output, parameter_gradient, input_gradient.as_slice().to_vec()]
    }

    fn run_reference(&self) -> [Vec<f64>; 3] {
        let (architecture, parameters) =
            (self.network.get_architecture(), convert_to_f64(self.network.get_parameters()));
        let (mut output, mut parameter_gradient, mut input_gradient) = (vec![], vec![0.0; parameters.len()], vec![]);
        for (input, output_gradient) in
            self.input.iterate_rows().map(convert_to_f64).zip(self.output_gradient.iterate_rows().map(convert_to_f64))
        {
            let compute_loss = |parameters: &[f64], input: &[f64]| {
                compute_dot_product(&evaluate_reference(architecture, parameters, input), &output_gradient)
            };
            output.extend(evaluate_reference(architecture, &parameters, &input));
            input_gradient.extend(compute_numeric_gradient(&input, |input| compute_loss(&parameters, input)));
            let terms = compute_numeric_gradient(&parameters, |parameters| compute_loss(parameters, &input));
            parameter_gradient.iter_mut().zip(terms).for_each(|(sum, term)| *sum += term);
        }
        [output, parameter_gradient, input_gradient]
    }
}

#[test]
fn passes_match_finite_differences() {
    use Activation::{Identity, Relu, Silu, Tanh};
    // Each tape is reused across shapes, so stale lanes would show.
    let mut tapes: Vec<_> = create_tapes(Precision::F32).collect();
    for (architecture, row_counts) in [
        (Architecture::new(22, &[17, 11], 1), &[70, 1][..]),
        (Architecture::new(5, &[7], 4).with_output_activation(Tanh), &[600, 256, 0, 63]),
        (Architecture::new(3, &[9, 6, 5], 2), &[300, 2]),
        (Architecture::new(4, &[8, 3], 3).with_hidden_activation(Tanh), &[65]),
        (Architecture::new(1, &[5], 6).with_hidden_activation(Identity).with_output_activation(Relu), &[64]),
        (Architecture::new(6, &[13, 8], 5).with_hidden_activation(Silu).with_output_activation(Silu), &[270]),
        (Architecture::new(2, &[7, 4], 1).with_hidden_activation(Silu), &[66]),
        (Architecture::new(7, &[], 2), &[130]),
        (Architecture::new(0, &[4], 2), &[70]),
    ] {
        for &row_count in row_counts {
            let case = Case::new(&architecture, row_count);
            let expected = case.run_reference();
            for (set, tape) in &mut tapes {
                for (index, (actual, expected)) in case.run_passes(tape).iter().zip(&expected).enumerate() {
                    assert_close(
                        actual,
                        expected,
                        3e-5,
                        &format!("{set:?}, {architecture:?}, {row_count} rows, result {index}"),
                    );
                }
            }
        }
    }
}

#[test]
fn partial_passes_equal_the_full_pass() {
    let case = Case::new(&Architecture::new(6, &[70, 65], 2), 300);
    for (set, mut tape) in create_tapes(Precision::F32).chain(create_tapes(Precision::Bf16)) {
        let [output, parameter_gradient, input_gradient] = case.run_passes(&mut tape);
        let (mut parameters_only, mut inputs_only) = (vec![0.0; parameter_gradient.len()], Matrix::default());
        case.network.run_backward(&mut tape, &case.output_gradient, Some(&mut parameters_only), None);
        case.network.run_backward(&mut tape, &case.output_gradient, None, Some(&mut inputs_only));
        assert_eq!(parameters_only, parameter_gradient, "{set:?}");
        assert_eq!(inputs_only.as_slice(), input_gradient, "{set:?}");
        assert_eq!(case.network.predict_output(&case.input, &mut tape).as_slice(), output, "{set:?}");
        let last_row = Matrix::from_slice(1, 6, case.input.get_row(299));
        assert_eq!(case.network.predict_output(&last_row, &mut tape).as_slice(), &output[598..], "{set:?}");
    }
}

#[test]
fn bf16_approximates_f32() {
    for (widths, row_count) in [(&[64, 64][..], 256), (&[67, 131, 97], 130), (&[96, 65], 300)] {
        // Tanh, because rounding switches ReLU units near 0 on or off, which changes single gradients by a step.
        let case = Case::new(&Architecture::new(5, widths, 2).with_hidden_activation(Activation::Tanh), row_count);
        for ((set, mut tape), (_, mut f32_tape)) in create_tapes(Precision::Bf16).zip(create_tapes(Precision::F32)) {
            let (actual, expected) = (case.run_passes(&mut tape), case.run_passes(&mut f32_tape));
            assert_eq!(actual != expected, set == InstructionSet::Avx512Bf16);
            for (actual, expected) in actual.iter().zip(expected) {
                assert_close(actual, &convert_to_f64(&expected), 1e-2, &format!("{set:?}, {widths:?}"));
            }
        }
    }
}

#[test]
fn bf16_inputs_and_weight_gradients_approximate_f32_at_any_input_width() {
    // These widths give whole, partial and overlapping blocks of one to four vectors.
    for input_width in [16, 17, 31, 32, 47, 64, 79, 96, 113, 130] {
        let architecture = Architecture::new(input_width, &[65, 33], 2).with_hidden_activation(Activation::Tanh);
        let case = Case::new(&architecture, 130);
        for precision in [Precision::Bf16, Precision::Bf16Inputs] {
            for ((set, mut tape), (_, mut f32_tape)) in create_tapes(precision).zip(create_tapes(Precision::F32)) {
                let (actual, expected) = (case.run_passes(&mut tape), case.run_passes(&mut f32_tape));
                let has_bf16 = set == InstructionSet::Avx512Bf16;
                assert_eq!(
                    actual[0] != expected[0],
                    has_bf16 && precision == Precision::Bf16Inputs && input_width >= 64
                );
                assert_eq!(actual[1] != expected[1], has_bf16);
                for (actual, expected) in actual.iter().zip(expected) {
                    assert_close(actual, &convert_to_f64(&expected), 1e-2, &format!("{set:?}, {input_width} inputs"));
                }
            }
        }
    }
}

#[test]
fn x86_forward_passes_are_bit_identical() {
    let architecture = Architecture::new(22, &[300, 64], 2).with_output_activation(Activation::Tanh);
    let case = Case::new(&architecture, 100);
    let tapes = create_tapes(Precision::F32).filter(|(set, _)| *set != InstructionSet::Portable);
    let outputs: Vec<_> =
        tapes.map(|(_, mut tape)| case.network.predict_output(&case.input, &mut tape).clone()).collect();
    assert!(outputs.windows(2).all(|pair| pair[0] == pair[1]));
}

#[test]
fn tanh_is_accurate_and_bounded() {
    let architecture = Architecture::new(1, &[], 1).with_output_activation(Activation::Tanh);
    let network = Mlp::from_parameters(architecture, vec![1.0, 0.0]).unwrap();
    let points: Vec<f32> =
        (-12_000..=12_000).map(|index| index as f32 / 1000.0).chain([f32::MIN, f32::INFINITY]).collect();
    let expected: Vec<f64> = convert_to_f64(&points).into_iter().map(f64::tanh).collect();
    for (set, mut tape) in create_tapes(Precision::F32) {
        let actual = network.predict_output(&Matrix::from_slice(points.len(), 1, &points), &mut tape).as_slice();
        assert_close(actual, &expected, 5e-7, &format!("{set:?}"));
        assert!(actual.iter().all(|value| value.abs() <= 1.0));
    }
}

#[test]
fn nan_input_reaches_only_its_own_output() {
    let mut case = Case::new(&Architecture::new(4, &[64, 64], 1).with_output_activation(Activation::Tanh), 70);
    case.input[(3, 2)] = f32::NAN;
    for (set, mut tape) in create_tapes(Precision::F32).chain(create_tapes(Precision::Bf16)) {
        let output = case.network.predict_output(&case.input, &mut tape);
        assert!((0..70).all(|row| output[(row, 0)].is_nan() == (row == 3)), "{set:?}");
    }
}

#[test]
#[should_panic(expected = "backward requires")]
fn backward_after_predict_panics() {
    let (case, mut tape) = (Case::new(&Architecture::new(2, &[3], 1), 4), Tape::default());
    case.network.predict_output(&case.input, &mut tape);
    case.network.run_backward(&mut tape, &case.output_gradient, None, None);
}

#[test]
fn sharded_training_gives_the_bits_of_serial_training() {
    let rng = &mut StdRng::seed_from_u64(0);
    for (activation, row_count) in [(Activation::Silu, 128), (Activation::Relu, 70)] {
        let architecture = Architecture::new(5, &[101, 67, 130, 9], 14).with_hidden_activation(activation);
        let initial = Mlp::new(architecture.clone(), rng).unwrap();
        let input = Matrix::from_fn(row_count, 5, |_, _| rng.random_range(-1.0..1.0));
        let train_network = |trainer: &mut dyn Trainer| {
            let mut network = initial.clone();
            for _ in 0..3 {
                let output = trainer.run_forward(&network, &input).clone();
                trainer.descend_gradient(&mut network, &output, 0.01);
            }
            network
        };
        for (set, tape) in create_tapes(Precision::Bf16) {
            let expected = train_network(&mut SerialTrainer::new(tape.clone(), architecture.count_parameters()));
            assert!(expected != initial);
            for shard_count in [1, 2, 3, 16] {
                let actual = train_network(&mut ShardedTrainer::new(tape.clone(), &architecture, shard_count));
                assert!(actual == expected, "{set:?}, {activation:?}, {shard_count} shards");
            }
        }
    }
}

#[test]
fn prediction_of_a_small_batch_gives_the_bits_of_a_recorded_pass() {
    let rng = &mut StdRng::seed_from_u64(0);
    let network = Mlp::new(Architecture::new(5, &[70, 70], 6).with_hidden_activation(Activation::Silu), rng).unwrap();
    for (set, mut tape) in create_tapes(Precision::F32).chain(create_tapes(Precision::Bf16)) {
        for row_count in [1, 31, 32, 33] {
            let input = Matrix::from_fn(row_count, 5, |_, _| rng.random_range(-1.0..1.0));
            let expected = network.run_forward(&input, &mut tape).clone();
            assert_eq!(*network.predict_output(&input, &mut tape), expected, "{set:?}, {row_count} rows");
        }
    }
}

#[test]
fn a_streamed_network_gives_the_same_bits_on_every_x86_instruction_set() {
    let architecture = Architecture::new(5, &[401, 263, 20], 3).with_hidden_activation(Activation::Silu);
    let Case { network, input, .. } = Case::new(&architecture, 520);
    let mut tensors = TensorMap::default();
    tensors.insert_half_precision_vector("network", network.get_parameters());
    let network = tensors.get_network("network", &architecture).unwrap();
    let expected = convert_to_f64(network.predict_rows(&input).as_slice());
    let mut x86_outputs = Vec::new();
    for (set, tape) in create_tapes(Precision::F32) {
        let output =
            compute_with_kernels(&tape.kernels, &architecture, tensors.get_tensor("network").unwrap(), &input, 7);
        assert_close(output[3].as_slice(), &expected, 0.01, &format!("{set:?}"));
        x86_outputs.extend((set != InstructionSet::Portable).then_some(output));
    }
    assert!(x86_outputs.iter().all(|output| *output == x86_outputs[0]));
}
