//! Regression with a small network.

use pessimist_nn::{Adam, Architecture, Matrix, Mlp, Precision, Tape};
use rand::rngs::ChaCha8Rng;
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
        let input_count = self.inputs.get_column_count();
        self.fit_selected_inputs(input_count, &(0..input_count).collect::<Vec<_>>())
    }

    /// Returns a network of `input_count` inputs. `self.inputs` holds those at the ascending `indices`, and the others are 0.
    pub fn fit_selected_inputs(&self, input_count: usize, indices: &[usize]) -> Mlp {
        let generator = &mut ChaCha8Rng::seed_from_u64(0);
        let architecture = Architecture::new(input_count, &[self.width; 2], self.targets.get_column_count());
        let first_biases = architecture.iterate_layers().next().expect("there are three layers").get_bias_range();
        let mut network = Mlp::new(architecture, generator).expect("the widths are positive");
        // With zero biases, every unit would have its kink at the mean input.
        network.get_parameters_mut()[first_biases].fill_with(|| generator.random_range(-1.0..1.0));
        network.scale_output_layer(0.0);
        let mut selection = network.select_inputs(indices);
        self.train_network(&mut selection, generator);
        network.assign_selection(indices, &selection);
        network
    }

    /// Draws a minibatch, and starts loading its rows into the cache.
    fn draw_batch(&self, generator: &mut ChaCha8Rng) -> [usize; BATCH_SIZE] {
        // All indices are drawn before any is read, so that the cache misses overlap.
        let indices = [(); BATCH_SIZE].map(|()| generator.random_range(..self.rows.len()));
        let get_row = |index: usize| match self.autocorrelation > 0.0 {
            true => self.rows[indices[index & !1]] + index % 2,
            false => self.rows[indices[index]],
        };
        let rows = std::array::from_fn(get_row);
        self.inputs.prefetch_rows(&rows);
        self.targets.prefetch_rows(&rows);
        rows
    }

    fn train_network(&self, network: &mut Mlp, generator: &mut ChaCha8Rng) {
        let mut gradient = vec![0.0; network.get_parameters().len()];
        let (mut optimizer, mut tape) = (Adam::new(gradient.len(), LEARNING_RATE), Tape::new(Precision::Bf16));
        let (mut batch, mut errors) = (Matrix::default(), Matrix::default());
        let mut next_rows = None;
        let is_paired = self.autocorrelation > 0.0;
        for step in 0..self.step_count.min(self.rows.len()) {
            // Each minibatch is drawn one step early, so that its rows reach the cache during that step.
            let rows = next_rows.unwrap_or_else(|| self.draw_batch(generator));
            batch.copy_rows(self.inputs, &rows, self.inputs.get_column_count());
            errors.copy_rows(self.targets, &rows, self.targets.get_column_count());
            next_rows = Some(self.draw_batch(generator));
            let outputs = network.run_forward(&batch, &mut tape);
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
    }
}
