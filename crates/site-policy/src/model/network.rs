//! Regression with a small network.

use pessimist_nn::{Adam, Architecture, Matrix, Mlp, Tape};
use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

/// The number of rows in a minibatch.
const BATCH_SIZE: usize = 128;
/// Adam's learning rate before the warm-up and the linear decay are applied.
const LEARNING_RATE: f32 = 1e-2;
/// The error, in standard deviations of the target, beyond which the loss is linear.
const HUBER_LIMIT: f32 = 1.0;

pub struct Regression<'a> {
    pub inputs: &'a Matrix,
    /// The standardized targets.
    pub targets: &'a Matrix,
    pub rows: &'a [usize],
    pub width: usize,
    pub step_count: usize,
    /// If positive, the loss of the single target is on
    /// `error[row + 1] - autocorrelation * error[row]` (Cochrane and Orcutt, 1949).
    pub autocorrelation: f32,
}

impl Regression<'_> {
    pub fn fit_network(&self) -> Mlp {
        let generator = &mut ChaCha8Rng::seed_from_u64(0);
        let (input_count, output_count) = (self.inputs.get_column_count(), self.targets.get_column_count());
        let architecture = Architecture::new(input_count, &[self.width; 2], output_count);
        let first_biases = architecture.iterate_layers().next().expect("there are three layers").get_bias_range();
        let mut network = Mlp::new(architecture, generator).expect("the widths are positive");
        // With zero biases, every unit would have its kink at the mean input.
        network.get_parameters_mut()[first_biases].fill_with(|| generator.random_range(-1.0..1.0));
        network.scale_output_layer(0.0);
        let mut gradient = vec![0.0; network.get_parameters().len()];
        let (mut optimizer, mut tape) = (Adam::new(gradient.len(), LEARNING_RATE), Tape::default());
        let (mut batch, mut errors) = (Matrix::default(), Matrix::default());
        let mut rows = [0; BATCH_SIZE];
        let is_paired = self.autocorrelation > 0.0;
        for step in 0..self.step_count.min(self.rows.len()) {
            for index in 0..BATCH_SIZE {
                let row = *self.rows.choose(generator).expect("there is a row for each step");
                rows[index] = if is_paired && index % 2 == 1 { rows[index - 1] + 1 } else { row };
            }
            batch.gather_rows(self.inputs, &rows, input_count);
            let outputs = network.run_forward(&batch, &mut tape);
            errors.gather_rows(self.targets, &rows, output_count);
            errors
                .as_mut_slice()
                .iter_mut()
                .zip(outputs.as_slice())
                .for_each(|(value, output)| *value = output - *value);
            let limit_error = |error: f32| error.clamp(-HUBER_LIMIT, HUBER_LIMIT);
            for [first, second] in errors.as_mut_slice().as_chunks_mut().0 {
                *second = limit_error(*second - self.autocorrelation * *first);
                *first = if is_paired { -self.autocorrelation * *second } else { limit_error(*first) };
            }
            network.run_backward(&mut tape, &errors, Some(&mut gradient), None);
            let progress = step as f32 / self.step_count.min(self.rows.len()) as f32;
            optimizer.learning_rate = LEARNING_RATE * (1.0 - progress).min((step + 1) as f32 / 30.0);
            optimizer.apply_gradient(network.get_parameters_mut(), &gradient);
        }
        network
    }
}

/// Predicts in chunks, so that the hidden layers' memory does not grow with the rows.
pub fn predict_rows(network: &Mlp, inputs: &Matrix) -> Matrix {
    let (width, mut tape, mut outputs) = (inputs.get_column_count(), Tape::default(), Vec::new());
    for values in inputs.as_slice().chunks(1024 * width) {
        let chunk = Matrix::from_slice(values.len() / width, width, values);
        outputs.extend_from_slice(network.predict_output(&chunk, &mut tape).as_slice());
    }
    Matrix::from_vec(inputs.get_row_count(), network.get_architecture().output_width, outputs)
}
