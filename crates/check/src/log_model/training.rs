//! Fits networks and linear maps to the rows of a matrix.

use nalgebra::DMatrix;
use pessimist_nn::{Activation, Adam, Architecture, Matrix, Mlp, Precision, Tape};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

const BATCH_ROW_COUNT: usize = 128;
const LEARNING_RATE: f32 = 5e-3;
const WARM_UP_STEP_COUNT: f32 = 50.0;
const WEIGHT_DECAY: f32 = 0.03;
const RIDGE: f64 = 1e-3;
/// Whitening amplifies no direction more than one with this variance.
const WHITENING_FLOOR: f64 = 0.02;

/// `widths` holds the hidden layers and then the output. `write_gradient(row, output, gradient)` writes the derivative
/// of one row's loss with respect to the output.
pub(super) fn train_network(
    inputs: &Matrix,
    widths: &[usize],
    step_count: usize,
    seed: u64,
    write_gradient: impl Fn(usize, &[f32], &mut [f32]),
) -> Mlp {
    let (&output_width, hidden_widths) = widths.split_last().expect("widths has an output layer");
    let architecture = Architecture::new(inputs.get_column_count(), hidden_widths, output_width)
        .with_hidden_activation(Activation::Silu);
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut network = Mlp::new(architecture, &mut rng).expect("the architecture is valid");
    network.scale_output_layer(0.1);
    let mut optimizer = Adam::new(network.get_parameters().len(), LEARNING_RATE);
    optimizer.weight_decay = WEIGHT_DECAY;
    let (mut batch, mut output_gradient) = (Matrix::default(), Matrix::create_zeros(BATCH_ROW_COUNT, output_width));
    let (mut gradient, mut tape) = (vec![0.0; network.get_parameters().len()], Tape::new(Precision::Bf16));
    for step in 0..step_count {
        let rows: [usize; BATCH_ROW_COUNT] = std::array::from_fn(|_| rng.random_range(0..inputs.get_row_count()));
        batch.gather_rows(inputs, &rows, inputs.get_column_count());
        let outputs = network.run_forward(&batch, &mut tape).iterate_rows();
        for ((row, output), gradient) in rows.into_iter().zip(outputs).zip(output_gradient.iterate_rows_mut()) {
            write_gradient(row, output, gradient);
        }
        network.run_backward(&mut tape, &output_gradient, Some(&mut gradient), None);
        let warm_up = ((step + 1) as f32 / WARM_UP_STEP_COUNT).min(1.0);
        optimizer.learning_rate = LEARNING_RATE * warm_up * (1.0 - step as f32 / step_count as f32);
        optimizer.apply_gradient(network.get_parameters_mut(), &gradient);
    }
    network
}

/// Solves a ridge regression without an intercept.
pub(super) fn fit_linear_map(inputs: &Matrix, targets: &Matrix) -> Mlp {
    let width = inputs.get_column_count();
    let covariance = compute_moments(inputs, inputs) + DMatrix::identity(width, width) * RIDGE;
    let factorization = covariance.cholesky().expect("a ridge system is positive definite");
    create_linear_map(&factorization.solve(&compute_moments(inputs, targets)))
}

/// Returns a linear map that amplifies the directions in which the centered `inputs` vary little.
pub(super) fn fit_whitening(inputs: &Matrix) -> Mlp {
    let mut spectrum = compute_moments(inputs, inputs).symmetric_eigen();
    spectrum.eigenvalues.apply(|variance| *variance = (*variance + WHITENING_FLOOR).sqrt().recip());
    create_linear_map(&spectrum.recompose())
}

/// Returns the mean product of each column of `left` with each column of `right`.
fn compute_moments(left: &Matrix, right: &Matrix) -> DMatrix<f64> {
    let [left, right] = [left, right].map(|matrix| {
        DMatrix::from_column_slice(matrix.get_column_count(), matrix.get_row_count(), matrix.as_slice()).cast::<f64>()
    });
    &left * right.transpose() / left.ncols() as f64
}

/// nalgebra's column-major `[input, output]` is the network's row-major `[output, input]`.
fn create_linear_map(weights: &DMatrix<f64>) -> Mlp {
    let parameters = weights.iter().map(|&weight| weight as f32).chain(vec![0.0; weights.ncols()]).collect();
    Mlp::from_parameters(Architecture::new(weights.nrows(), &[], weights.ncols()), parameters)
        .expect("the shapes match")
}
