//! Minibatch gradient descent, shared by every network in this crate.

use std::ops::Range;

use nalgebra::DMatrix;
use pessimist_nn::{Activation, Architecture, Matrix, Mlp, Precision, count_trainer_threads, create_trainer};
use pessimist_stats::{LeastSquares, multiply_by_transpose};
use rand::RngExt;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::normalization::Normalization;
use crate::random::{Generator, copy_generator};

/// The number of rows in a minibatch.
const BATCH_SIZE: usize = 128;
/// The base learning rate, for a network whose hidden layers have at most 64 units.
pub const LEARNING_RATE: f32 = 8e-3;
/// The number of steps over which the learning rate rises from 0, since Adam starts each fit without moments.
const WARMUP_STEP_COUNT: f32 = 16.0;
/// The number of steps over which the learning rate falls to 0 after a stop request, so that a site that is always late
/// still learns.
const COOLDOWN_STEP_COUNT: f32 = 32.0;
/// The least and the most steps for a network that is fitted once. Between them, it gets a step for every two rows.
const PREPROCESSING_STEP_COUNTS: [usize; 2] = [300, 2000];
/// The hidden widths of the small auxiliary networks, which no setting describes.
pub const SMALL_WIDTHS: [usize; 2] = [32, 32];
/// The hidden widths of the larger auxiliary networks.
pub const MEDIUM_WIDTHS: [usize; 2] = [64, 64];
/// The error, in standard deviations, beyond which a loss is linear. Large costs are rare, so a low limit would hide
/// them.
pub const HUBER_LIMIT: f32 = 5.0;
/// The loss weight of a policy output that exceeds an action limit while its target is that limit.
const SATURATED_OUTPUT_WEIGHT: f32 = 0.02;
/// The ridge penalty of a linear regression, per row.
const RIDGE_PENALTY: f32 = 1e-3;
/// The learning rate of a policy update of step size 1, relative to [`LEARNING_RATE`].
const POLICY_LEARNING_RATE_FACTOR: f32 = 0.5;
/// The most rows in a regression or a covariance, which bounds its time.
pub const MAX_REGRESSION_ROW_COUNT: usize = 32_768;
/// The number of steps between two applications of the weight decay, which saves passes over the weights.
const DECAY_INTERVAL: usize = 16;
/// The number of consecutive rows that [`draw_runs`] takes at once.
const RUN_ROW_COUNT: usize = 16;
/// The number of scattered rows whose cache misses overlap when they are copied.
const PREFETCH_ROW_COUNT: usize = 64;

/// Networks are differentiated with respect to their inputs, so the activation is smooth.
pub fn create_architecture(input_width: usize, hidden_widths: &[usize], output_width: usize) -> Architecture {
    Architecture::new(input_width, hidden_widths, output_width).with_hidden_activation(Activation::Silu)
}

/// Returns `factor` times the learning rate of a network whose widths are a setting. Wider layers need a lower one.
pub fn scale_learning_rate(factor: f32, network: &Architecture) -> f32 {
    factor * LEARNING_RATE * 64.0 / network.hidden_widths.iter().fold(64, |max, &width| width.max(max)) as f32
}

/// Returns a random network whose output starts at zero.
pub fn create_network(architecture: Architecture, generator: &mut Generator) -> Mlp {
    let mut network = Mlp::new(architecture, generator).expect("`Settings::validate_fields` checked the widths");
    network.scale_output_layer(0.0);
    network
}

/// A site's agent trains outside any rayon pool, and so on one thread. The coordinator merges inside one.
fn count_threads() -> usize {
    rayon::current_thread_index().map_or(1, |_| rayon::current_num_threads())
}

/// The budget of one fit. The learning rate falls linearly to zero, which removes the minibatch noise.
#[derive(Clone, Copy)]
pub struct TrainingOptions<'a> {
    pub step_count: usize,
    pub learning_rate: f32,
    /// Decoupled from the gradient, as in AdamW. The output's bias does not decay.
    pub weight_decay: f32,
    pub precision: Precision,
    pub should_stop: &'a dyn Fn() -> bool,
}

impl TrainingOptions<'_> {
    pub fn new(step_count: usize, learning_rate: f32) -> Self {
        Self { step_count, learning_rate, weight_decay: 0.0, precision: Precision::Bf16, should_stop: &|| false }
    }

    /// Returns the options of a small network's only fit. A small log gets fewer steps, against overfitting.
    pub fn from_row_count(row_count: usize) -> Self {
        Self::new((row_count / 2).clamp(PREPROCESSING_STEP_COUNTS[0], PREPROCESSING_STEP_COUNTS[1]), LEARNING_RATE)
    }

    /// Trains `network` on uniformly drawn rows of `inputs`. `write_gradient(row, output, gradient)` writes the
    /// derivative of one row's loss with respect to the output. The rows of `targets`, which it reads, are prefetched.
    pub fn train_network(
        &self,
        network: &mut Mlp,
        inputs: &Matrix,
        targets: &Matrix,
        generator: &mut Generator,
        write_gradient: impl FnMut(usize, &[f32], &mut [f32]),
    ) {
        let draw_rows = |rows: &mut [usize]| draw_uniform_rows(rows, inputs, generator);
        self.train_on_batches(network, inputs, targets, draw_rows, write_gradient);
    }

    /// [`Self::train_network`] on the minibatches that `draw_rows` selects.
    pub fn train_on_batches(
        &self,
        network: &mut Mlp,
        inputs: &Matrix,
        targets: &Matrix,
        mut draw_rows: impl FnMut(&mut [usize]),
        mut write_gradient: impl FnMut(usize, &[f32], &mut [f32]),
    ) {
        let mut trainer = create_trainer(network.get_architecture(), self.precision, count_threads());
        let mut batch = Matrix::create_zeros(BATCH_SIZE, inputs.get_column_count());
        let mut output_gradient = Matrix::create_zeros(BATCH_SIZE, network.get_architecture().output_width);
        // Each minibatch is drawn one step early, so that its rows reach the cache during that step.
        let mut draw_batch = || {
            let mut rows = [0; BATCH_SIZE];
            draw_rows(&mut rows);
            inputs.prefetch_rows(&rows);
            targets.prefetch_rows(&rows);
            rows
        };
        let mut next_rows = None;
        let mut cooldown = 1.0;
        for step in 0..self.step_count {
            if cooldown < 1.0 || (self.should_stop)() {
                cooldown -= COOLDOWN_STEP_COUNT.recip();
                if cooldown <= 0.0 {
                    return;
                }
            }
            let rows = next_rows.unwrap_or_else(&mut draw_batch);
            batch.copy_rows(inputs, &rows, inputs.get_column_count());
            let is_last = step + 1 == self.step_count || cooldown <= COOLDOWN_STEP_COUNT.recip();
            next_rows = (!is_last).then(&mut draw_batch);
            let outputs = trainer.run_forward(network, &batch);
            for ((row, output), gradient) in
                rows.into_iter().zip(outputs.iterate_rows()).zip(output_gradient.iterate_rows_mut())
            {
                write_gradient(row, output, gradient);
            }
            let warmup = ((step + 1) as f32 / WARMUP_STEP_COUNT).min(1.0);
            let learning_rate = self.learning_rate * warmup * cooldown * (1.0 - step as f32 / self.step_count as f32);
            trainer.descend_gradient(network, &output_gradient, learning_rate);
            if self.weight_decay > 0.0 && step % DECAY_INTERVAL == 0 {
                let factor = (-self.weight_decay * learning_rate * DECAY_INTERVAL as f32).exp();
                let output_bias_count = network.get_architecture().output_width;
                network
                    .get_parameters_mut()
                    .iter_mut()
                    .rev()
                    .skip(output_bias_count)
                    .for_each(|value| *value *= factor);
            }
        }
    }

    /// Minimizes the squared error between `targets` and as many outputs as it has columns.
    pub fn fit_targets(&self, network: &mut Mlp, inputs: &Matrix, targets: &Matrix, generator: &mut Generator) {
        self.train_network(network, inputs, targets, generator, |row, output, gradient| {
            for ((gradient, output), target) in gradient.iter_mut().zip(output).zip(targets.get_row(row)) {
                *gradient = output - target;
            }
        });
    }
}

fn draw_uniform_rows(rows: &mut [usize], inputs: &Matrix, generator: &mut Generator) {
    rows.fill_with(|| generator.random_range(0..inputs.get_row_count()));
}

/// Fits a copy of `network` to each of `target_sets` in parallel. The results are those of consecutive calls of
/// [`TrainingOptions::fit_targets`].
pub fn fit_network_copies(
    network: &Mlp,
    inputs: &Matrix,
    target_sets: &[Matrix],
    (step_count, learning_rate): (usize, f32),
    generator: &mut Generator,
) -> Vec<Mlp> {
    let reserve_draws = |_| {
        let start = copy_generator(generator);
        (0..step_count).for_each(|_| draw_uniform_rows(&mut [0; BATCH_SIZE], inputs, generator));
        start
    };
    let generators: Vec<Generator> = target_sets.iter().map(reserve_draws).collect();
    let fit_copy = |(targets, mut generator): (&Matrix, Generator)| {
        let mut copy = network.clone();
        TrainingOptions::new(step_count, learning_rate).fit_targets(&mut copy, inputs, targets, &mut generator);
        copy
    };
    // One fit of a wide network already occupies the threads.
    match count_trainer_threads(network.get_architecture(), rayon::current_num_threads()) {
        1 => target_sets.par_iter().zip(generators).map(fit_copy).collect(),
        _ => target_sets.iter().zip(generators).map(fit_copy).collect(),
    }
}

/// Fills `rows` with runs of consecutive rows of `range`, which must be in random order. Single rows of a large matrix
/// would each cost a page table walk and a cache miss.
pub fn draw_runs(rows: &mut [usize], range: Range<usize>, generator: &mut Generator) {
    for run in rows.chunks_mut(RUN_ROW_COUNT) {
        let sequence = (generator.random_range(range.clone())..range.end).chain(range.clone().cycle());
        run.iter_mut().zip(sequence).for_each(|(row, value)| *row = value);
    }
}

/// A network whose outputs are normalized by the latest targets, so that one learning rate suits any reward scale
/// (PopArt: van Hasselt et al., 2016).
#[derive(Clone, Serialize, Deserialize)]
pub struct ScaledNetwork {
    pub network: Mlp,
    pub output_normalization: Normalization,
}

impl ScaledNetwork {
    pub fn new(architecture: Architecture, generator: &mut Generator) -> Self {
        let output_normalization = Normalization::create_identity(architecture.output_width);
        Self { network: create_network(architecture, generator), output_normalization }
    }

    /// Changes the output scaling and keeps the function.
    pub fn set_output_normalization(&mut self, output_normalization: Normalization) {
        self.output_normalization.convert_output_layer(&mut self.network, &output_normalization);
        self.output_normalization = output_normalization;
    }

    /// Returns the network with the scaling folded into its last layer.
    pub fn get_raw_network(&self) -> Mlp {
        let mut network = self.network.clone();
        let identity = Normalization::create_identity(self.output_normalization.mean.len());
        self.output_normalization.convert_output_layer(&mut network, &identity);
        network
    }
}

/// Clamps each column of `values` to its `[min, max]`.
pub fn clamp_columns(values: &mut Matrix, ranges: &[[f32; 2]]) {
    for row in values.iterate_rows_mut() {
        row.iter_mut().zip(ranges).for_each(|(value, &[min, max])| *value = value.clamp(min, max));
    }
}

/// Evaluates `policy` and clamps its outputs to `action_ranges`.
pub fn compute_actions(policy: &Mlp, inputs: &Matrix, action_ranges: &[[f32; 2]]) -> Matrix {
    let mut actions = policy.predict_rows(inputs);
    clamp_columns(&mut actions, action_ranges);
    actions
}

/// Returns the derivative of a policy's squared error. An `output` beyond a limit already gives that limit, so it gets
/// only a small weight, which keeps it near enough to return.
pub fn compute_action_error(output: f32, target: f32, [min, max]: [f32; 2]) -> f32 {
    (output - target) * if output.clamp(min, max) == target { SATURATED_OUTPUT_WEIGHT } else { 1.0 }
}

/// Fits `policy` to `targets`, with the error of each action in units of its `scales`. A fit also changes the policy
/// between the states, so a short step gets a low learning rate.
pub fn fit_policy(
    policy: &mut Mlp,
    inputs: &Matrix,
    targets: &Matrix,
    action_ranges: &[[f32; 2]],
    scales: &[f32],
    budget: (usize, f32),
    generator: &mut Generator,
) {
    let get_weight = |action: usize, _| scales[action].powi(-2);
    fit_weighted_policy(policy, inputs, targets, action_ranges, get_weight, budget, generator);
}

/// [`fit_policy`] with the factor `get_weight(action, error)` on each squared error.
pub fn fit_weighted_policy(
    policy: &mut Mlp,
    inputs: &Matrix,
    targets: &Matrix,
    action_ranges: &[[f32; 2]],
    get_weight: impl Fn(usize, f32) -> f32,
    (step_count, step_size): (usize, f32),
    generator: &mut Generator,
) {
    let learning_rate =
        scale_learning_rate(POLICY_LEARNING_RATE_FACTOR * step_size.min(1.0).sqrt(), policy.get_architecture());
    let write_gradient = |state, output: &[f32], gradient: &mut [f32]| {
        for (action, &range) in action_ranges.iter().enumerate() {
            let error = compute_action_error(output[action], targets[(state, action)], range);
            gradient[action] = get_weight(action, error) * error;
        }
    };
    TrainingOptions::new(step_count, learning_rate).train_network(policy, inputs, targets, generator, write_gradient);
}

/// Copies `columns` of `matrix`.
pub fn take_columns(matrix: &Matrix, columns: Range<usize>) -> Matrix {
    let mut copy = Matrix::create_zeros(matrix.get_row_count(), columns.len());
    copy.iterate_rows_mut()
        .zip(matrix.iterate_rows())
        .for_each(|(target, source)| target.copy_from_slice(&source[columns.clone()]));
    copy
}

/// Copies `columns` of `rows` of `matrix`.
pub fn take_rows(matrix: &Matrix, rows: &[usize], columns: Range<usize>) -> Matrix {
    let mut values = Vec::with_capacity(rows.len() * columns.len());
    rows.iter().for_each(|&row| values.extend_from_slice(&matrix.get_row(row)[columns.clone()]));
    Matrix::from_vec(rows.len(), columns.len(), values)
}

/// Returns a column for each of `rows` of `matrix`: that row, followed by `suffix`.
pub fn copy_samples(matrix: &Matrix, rows: &[usize], suffix: &[f64]) -> DMatrix<f64> {
    let length = matrix.get_column_count() + suffix.len();
    let mut values = Vec::with_capacity(rows.len() * length);
    for rows in rows.chunks(PREFETCH_ROW_COUNT) {
        matrix.prefetch_rows(rows);
        for &row in rows {
            values.extend(matrix.get_row(row).iter().map(|&value| f64::from(value)));
            values.extend_from_slice(suffix);
        }
    }
    DMatrix::from_vec(length, rows.len(), values)
}

/// Regresses `targets` on `inputs`, which are about standardized, over the rows for which `is_included` holds.
pub fn fit_ridge_regression(inputs: &Matrix, targets: &Matrix, is_included: impl Fn(usize) -> bool) -> Mlp {
    let (input_count, output_count) = (inputs.get_column_count(), targets.get_column_count());
    let stride = inputs.get_row_count() / MAX_REGRESSION_ROW_COUNT + 1;
    let rows: Vec<usize> = (0..inputs.get_row_count()).filter(|&row| is_included(row)).step_by(stride).collect();
    let (inputs, targets) = (copy_samples(inputs, &rows, &[1.0]), copy_samples(targets, &rows, &[]));
    let mut penalty =
        DMatrix::identity(input_count + 1, input_count + 1) * (f64::from(RIDGE_PENALTY) * rows.len() as f64 + 1.0);
    penalty[(input_count, input_count)] = 1e-6;
    let solver = LeastSquares::factorize_gram(multiply_by_transpose(&inputs, &inputs) + penalty)
        .expect("a ridge system is positive definite");
    let solution = solver.compute_coefficients(&multiply_by_transpose(&inputs, &targets));
    // nalgebra's column-major `[input, output]` is the network's row-major `[output, input]`.
    let (weights, biases) = (solution.rows(0, input_count), solution.row(input_count));
    let parameters = weights.iter().chain(&biases).map(|&value| value as f32).collect();
    Mlp::from_parameters(Architecture::new(input_count, &[], output_count), parameters).expect("the shapes match")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::create_generator;

    #[test]
    fn parallel_fits_equal_consecutive_ones() {
        let mut generator = create_generator(0, "test", 0);
        let network = create_network(create_architecture(3, &[8], 2), &mut generator);
        let [inputs, target_sets @ ..] =
            [3, 2, 2, 2].map(|width| Matrix::from_fn(50, width, |_, _| generator.random_range(-1.0..1.0)));
        let mut parallel_generator = copy_generator(&generator);
        let actual = fit_network_copies(&network, &inputs, &target_sets, (7, LEARNING_RATE), &mut parallel_generator);
        let expected = target_sets.map(|targets| {
            let mut copy = network.clone();
            TrainingOptions::new(7, LEARNING_RATE).fit_targets(&mut copy, &inputs, &targets, &mut generator);
            copy
        });
        assert_eq!(actual, expected);
        assert_eq!(parallel_generator.random::<u64>(), generator.random::<u64>());
    }
}
