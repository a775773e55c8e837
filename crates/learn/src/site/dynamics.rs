//! A site's models of its own dynamics and rewards. They give the critics their targets, and never leave the site.
//!
//! An outcome is a sum of three terms. A baseline takes the part of the reward that the disturbances alone predict.
//! A linear regression takes what it can of the rest, and extrapolates better than a network. A network for each twin
//! fits the remainder, which is small, so that its errors are small too.

use nalgebra::DMatrix;
use pessimist_nn::{Architecture, Matrix, Mlp};
use serde::{Deserialize, Serialize};

use super::transitions::{Columns, Successor, Transitions};
use crate::random::Generator;
use crate::scaling::Scaling;
use crate::statistics::{compute_column_root_mean_squares, compute_mean};
use crate::training::{Fit, create_architecture, create_network};
use crate::{Ablation, Settings};

const MAX_REGRESSION_ROW_COUNT: usize = 32_768;
const RIDGE: f64 = 1e-3;
/// Whitening amplifies no direction of the inputs more than one with this variance.
const WHITENING_FLOOR: f64 = 0.02;
/// The floor is at least this divided by the row count, since a small log does not determine the weak directions.
const SMALL_LOG_FLOOR: f64 = 200.0;
/// Errors beyond this many standard deviations count linearly. Cliffs are rare, so a low limit would hide them.
const HUBER_LIMIT: f32 = 5.0;
/// The weight of the termination loss, whose positive examples are rare.
const TERMINAL_WEIGHT: f32 = 3.0;
const FOLD_COUNT: usize = 10;
/// Folds consist of blocks, since adjacent rows are nearly equal. A prime length does not alias with a daily cycle.
const BLOCK_ROW_COUNT: usize = 37;

/// The terms that the twins share.
#[derive(Clone, Serialize, Deserialize)]
pub struct Trend {
    baseline: Mlp,
    pub linear: Mlp,
    /// Maps an input to the networks' features.
    whitening: Mlp,
}

/// What the trend leaves for the networks to fit.
pub struct Residuals {
    /// The whitened inputs.
    pub features: Matrix,
    /// Standardized, one row per transition.
    pub values: Matrix,
    pub deviations: Vec<f32>,
    pub baselines: Vec<f32>,
}

impl Trend {
    pub fn fit_transitions(
        transitions: &Transitions,
        columns: &Columns,
        settings: &Settings,
        generator: &mut Generator,
    ) -> Self {
        let reward_column = columns.controlled.len();
        let mean_reward = compute_mean(transitions.outcomes.iterate_rows().map(|outcome| outcome[reward_column]));
        let mut baseline = create_network(create_architecture(columns.observation_count, &[64, 64], 1), generator);
        *baseline.get_parameters_mut().last_mut().expect("the output has a bias") = mean_reward;
        let disturbances = transitions.get_observations(columns.observation_count, &columns.disturbances);
        if !columns.disturbances.is_empty() && !settings.is_ablated(Ablation::RewardBaseline) {
            let fit = Fit::new((transitions.count_rows() / 32).clamp(100, 1500), 5e-3);
            fit.train_network(
                &mut baseline,
                &disturbances,
                &transitions.outcomes,
                generator,
                |row, output, gradient| {
                    gradient[0] = (output[0] - transitions.outcomes[(row, reward_column)]).clamp(-0.5, 0.5);
                },
            );
        }
        let linear = fit_linear_model(transitions, baseline.predict_rows(&disturbances).as_slice());
        Self {
            baseline,
            linear,
            whitening: fit_whitening(
                &transitions.inputs,
                if settings.is_ablated(Ablation::Whitening) {
                    1e6
                } else {
                    WHITENING_FLOOR.max(SMALL_LOG_FLOOR / transitions.count_rows() as f64)
                },
            ),
        }
    }

    /// Returns a network that takes model inputs, from one that takes features.
    pub fn fold_whitening(&self, network: &Mlp) -> Mlp {
        let layer = network.get_architecture().iterate_layers().next().expect("a network has a layer");
        let weights = Matrix::from_slice(
            layer.output_width,
            layer.input_width,
            &network.get_parameters()[layer.get_weight_range()],
        );
        let mut folded = network.clone();
        // The whitening matrix is symmetric.
        folded.get_parameters_mut()[layer.get_weight_range()]
            .copy_from_slice(self.whitening.predict_rows(&weights).as_slice());
        folded
    }

    pub fn compute_residuals(&self, transitions: &Transitions, columns: &Columns) -> Residuals {
        let disturbances = transitions.get_observations(columns.observation_count, &columns.disturbances);
        let baselines = self.baseline.predict_rows(&disturbances).as_slice().to_vec();
        let mut values = self.linear.predict_rows(&transitions.inputs);
        let reward_column = columns.controlled.len();
        for (row, (residuals, outcome)) in
            values.iterate_rows_mut().zip(transitions.outcomes.iterate_rows()).enumerate()
        {
            residuals.iter_mut().zip(outcome).for_each(|(residual, outcome)| *residual = outcome - *residual);
            residuals[reward_column] -= baselines[row];
            if transitions.successors[row] == Successor::Terminal {
                residuals[..reward_column].fill(0.0);
            }
        }
        let deviation = compute_column_root_mean_squares(&values).iter().map(|size| size + 1e-5).collect();
        let scaling = Scaling { mean: vec![0.0; reward_column + 1], deviation };
        scaling.normalize_rows(values.as_mut_slice());
        Residuals {
            features: self.whitening.predict_rows(&transitions.inputs),
            values,
            deviations: scaling.deviation,
            baselines,
        }
    }
}

/// Returns a symmetric linear map that amplifies the directions in which `inputs` vary little. Gradient descent is
/// slow to use such directions, and they hold the differences, such as a setpoint minus its sensor, that drive a plant.
fn fit_whitening(inputs: &Matrix, floor: f64) -> Mlp {
    let (width, stride) = (inputs.get_column_count(), inputs.get_row_count().div_ceil(MAX_REGRESSION_ROW_COUNT));
    let samples = DMatrix::from_fn(inputs.get_row_count() / stride, width, |row, column| {
        f64::from(inputs[(row * stride, column)])
    });
    let mut spectrum = (samples.transpose() * &samples / samples.nrows() as f64).symmetric_eigen();

    spectrum.eigenvalues.apply(|variance| *variance = ((1.0 + floor) / (variance.max(0.0) + floor)).sqrt());
    let parameters = spectrum.recompose().iter().map(|&value| value as f32).chain(vec![0.0; width]).collect();
    Mlp::from_parameters(Architecture::new(width, &[], width), parameters).expect("the shapes match")
}

/// Solves a ridge regression of the outcomes, less the `baselines` of the reward, on the inputs.
fn fit_linear_model(transitions: &Transitions, baselines: &[f32]) -> Mlp {
    let (input_width, output_width) = (transitions.inputs.get_column_count(), transitions.outcomes.get_column_count());
    let rows = (0..transitions.count_rows()).filter(|&row| transitions.successors[row] != Successor::Terminal);
    let rows: Vec<usize> = rows.step_by(transitions.count_rows().div_ceil(MAX_REGRESSION_ROW_COUNT)).collect();
    let get_input =
        |index: usize, column: usize| transitions.inputs.get_row(rows[index]).get(column).map_or(1.0, |&x| x.into());
    let inputs: DMatrix<f64> = DMatrix::from_fn(rows.len(), input_width + 1, get_input);
    let outcomes = DMatrix::from_fn(rows.len(), output_width, |index, column| {
        let baseline = if column + 1 == output_width { baselines[rows[index]] } else { 0.0 };
        f64::from(transitions.outcomes[(rows[index], column)] - baseline)
    });
    let penalty = DMatrix::identity(input_width + 1, input_width + 1) * (RIDGE * rows.len() as f64 + 1.0);
    let factorization =
        (inputs.transpose() * &inputs + penalty).cholesky().expect("a ridge system is positive definite");
    let solution = factorization.solve(&(inputs.transpose() * outcomes));
    // nalgebra's column-major `[input, output]` is the network's row-major `[output, input]`.
    let (weights, biases) = (solution.rows(0, input_width), solution.row(input_width));
    let parameters = weights.iter().chain(&biases).map(|&value| value as f32).collect();
    Mlp::from_parameters(Architecture::new(input_width, &[], output_width), parameters).expect("the shapes match")
}

/// Returns a network whose outputs are the residuals and then the logit of termination.
pub fn create_residual_network(transitions: &Transitions, widths: &[usize], generator: &mut Generator) -> Mlp {
    let (input_width, output_width) =
        (transitions.inputs.get_column_count(), transitions.outcomes.get_column_count() + 1);
    let mut network = create_network(create_architecture(input_width, widths, output_width), generator);
    let terminal_rate = transitions.get_terminal_rate().clamp(1e-12, 0.999);
    *network.get_parameters_mut().last_mut().expect("the output has a bias") =
        (terminal_rate / (1.0 - terminal_rate)).ln();
    network
}

pub fn compute_terminal_probability(logit: f32) -> f32 {
    1.0 / (1.0 + (-logit.max(-30.0)).exp())
}

/// Returns the gradient steps of one round: at most about eight passes over the log, against overfitting.
pub fn count_round_steps(transitions: &Transitions, settings: &Settings) -> usize {
    settings.dynamics_step_count.min((transitions.count_rows() / 16).max(100))
}

/// A residual network's loss on a site's transitions.
struct Loss<'a> {
    transitions: &'a Transitions,
    residuals: &'a Residuals,
    reward_column: usize,
    reward_weight: f32,
    has_terminals: bool,
}

impl<'a> Loss<'a> {
    fn new(transitions: &'a Transitions, residuals: &'a Residuals) -> Self {
        let reward_column = residuals.values.get_column_count() - 1;
        // The reward gets a third of the loss however many observations there are.
        let reward_weight = 0.5 * reward_column.max(2) as f32;
        Self {
            transitions,
            residuals,
            reward_column,
            reward_weight,
            has_terminals: transitions.get_terminal_rate() > 0.0,
        }
    }

    fn write_errors(&self, row: usize, output: &[f32], errors: &mut [f32]) {
        for ((error, output), target) in errors.iter_mut().zip(output).zip(self.residuals.values.get_row(row)) {
            *error = (output - target).clamp(-HUBER_LIMIT, HUBER_LIMIT);
        }
        if self.has_terminals {
            let is_terminal = self.transitions.successors[row] == Successor::Terminal;
            let probability = compute_terminal_probability(output[self.reward_column + 1]);
            errors[self.reward_column + 1] = TERMINAL_WEIGHT * (probability - f32::from(is_terminal));
            if is_terminal {
                errors[..self.reward_column].fill(0.0);
            }
        }
    }

    fn write_gradient(&self, row: usize, output: &[f32], gradient: &mut [f32]) {
        self.write_errors(row, output, gradient);
        gradient[self.reward_column] *= self.reward_weight;
    }

    /// Returns the mean loss of each of `networks` on `rows`.
    fn evaluate_networks(&self, networks: [&Mlp; 2], rows: &[usize]) -> [f32; 2] {
        let features = &self.residuals.features;
        let features =
            Matrix::from_fn(rows.len(), features.get_column_count(), |index, column| features[(rows[index], column)]);
        networks.map(|network| {
            let mut errors = vec![0.0; self.reward_column + 2];
            compute_mean(rows.iter().zip(network.predict_rows(&features).iterate_rows()).map(|(&row, output)| {
                self.write_errors(row, output, &mut errors);
                errors[self.reward_column] *= self.reward_weight.sqrt();
                errors.iter().map(|error| error * error).sum()
            }))
        })
    }
}

/// With a `validation_fold`, that fold's rows are held out, and a fit that raises their loss is discarded.
pub fn train_residual_network(
    network: &mut Mlp,
    transitions: &Transitions,
    residuals: &Residuals,
    validation_fold: Option<usize>,
    fit: Fit,
    generator: &mut Generator,
) {
    let loss = Loss::new(transitions, residuals);
    // Folds count from the end, so that a log of a few rows holds none out.
    let is_held_out = |row: usize| validation_fold == Some(FOLD_COUNT - 1 - row / BLOCK_ROW_COUNT % FOLD_COUNT);
    let previous_network = validation_fold.map(|_| network.clone());
    fit.train_network(network, &residuals.features, &residuals.values, generator, |row, output, gradient| {
        if is_held_out(row) { gradient.fill(0.0) } else { loss.write_gradient(row, output, gradient) }
    });
    if let Some(previous_network) = previous_network {
        let rows: Vec<usize> = (0..transitions.count_rows()).filter(|&row| is_held_out(row)).collect();
        let [current_loss, previous_loss] = loss.evaluate_networks([network, &previous_network], &rows);
        if current_loss > previous_loss {
            *network = previous_network;
        }
    }
}
