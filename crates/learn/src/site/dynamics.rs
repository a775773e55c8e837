//! A site's model of its own dynamics and rewards. It gives the critics their targets, and never leaves the site.
//!
//! An outcome is the sum of a linear regression, which extrapolates better than a network, and a network that fits the
//! regression's residuals.

use nalgebra::DMatrix;
use pessimist_nn::{Architecture, Matrix, Mlp, are_all_finite};
use pessimist_stats::multiply_by_transpose;
use serde::{Deserialize, Serialize};

use super::training_set::TrainingSet;
use super::transitions::{Successor, Transitions};
use crate::normalization::Normalization;
use crate::random::Generator;
use crate::statistics::{compute_column_root_mean_squares, compute_mean};
use crate::training::{
    HUBER_LIMIT, MAX_REGRESSION_ROW_COUNT, TrainingOptions, copy_samples, create_architecture, create_network,
    fit_ridge_regression, take_rows,
};

/// The variance floor of the input whitening, which bounds its gain in the weakest directions.
const MIN_WHITENED_VARIANCE: f32 = 0.02;
/// The row count below which [`MIN_WHITENED_VARIANCE`] grows in inverse proportion, since a short log does not
/// determine the weak directions.
const SMALL_LOG_ROW_COUNT: f32 = 10_000.0;
/// The weight of the reward's loss, relative to that of all other outcomes together.
const REWARD_LOSS_WEIGHT: f32 = 0.5;
/// The weight decay of a network that explains none of the reward's residuals. A network that fits noise gets the sign
/// of a small effect wrong; see `journal/decisions/supervisor/closed-loop.md`.
const MAX_WEIGHT_DECAY: f32 = 1.3;
/// The weight of the termination loss, whose positive examples are rare.
const TERMINAL_LOSS_WEIGHT: f32 = 3.0;
/// The floor of an outcome's held-out mean squared error, by whose root its loss is divided.
pub const MIN_OUTCOME_VARIANCE: f32 = 0.003;

#[derive(Clone, Serialize, Deserialize)]
pub struct DynamicsModel {
    linear: Mlp,
    /// Maps an input to the network's features.
    pub whitening: Mlp,
    /// The outputs are the standardized residuals, then the logit of termination.
    pub network: Mlp,
    held_out_errors: [f32; 2],
}

/// The terms of a [`DynamicsModel`], both as functions of its inputs.
pub struct DynamicsNetworks<'a> {
    pub linear: &'a Mlp,
    pub residual: Mlp,
}

/// Transitions with what the linear regression leaves for the network to fit.
pub struct Dataset {
    pub transitions: Transitions,
    /// Standardized, one row per transition.
    pub residuals: Matrix,
    pub residual_scales: Vec<f32>,
    /// The fraction of each outcome's variance that is in `residuals`.
    residual_fractions: Vec<f32>,
    pub has_terminals: bool,
}

impl DynamicsModel {
    pub fn new(transitions: &Transitions, hidden_widths: &[usize], generator: &mut Generator) -> Self {
        let columns = &transitions.columns;
        let mut network = create_network(
            create_architecture(columns.count_input_columns(), hidden_widths, columns.get_reward() + 2),
            generator,
        );
        let terminal_rate = transitions.get_terminal_rate().clamp(1e-12, 0.999);
        *network.get_parameters_mut().last_mut().expect("the output has a bias") =
            (terminal_rate / (1.0 - terminal_rate)).ln();
        let variance_floor = MIN_WHITENED_VARIANCE * (SMALL_LOG_ROW_COUNT / transitions.count_rows() as f32).max(1.0);
        Self {
            linear: fit_ridge_regression(&transitions.inputs, &transitions.outcomes, |row| {
                transitions.successors[row] != Successor::Terminal
            }),
            whitening: fit_whitening(&transitions.inputs, variance_floor.into()),

            network,
            held_out_errors: [1.0; 2],
        }
    }

    pub fn create_dataset(&self, transitions: Transitions) -> Dataset {
        let reward_column = transitions.columns.get_reward();
        let mut residuals = self.linear.predict_rows(&transitions.inputs);
        for ((residual, outcome), &successor) in
            residuals.iterate_rows_mut().zip(transitions.outcomes.iterate_rows()).zip(&transitions.successors)
        {
            residual.iter_mut().zip(outcome).for_each(|(residual, outcome)| *residual = outcome - *residual);
            if successor == Successor::Terminal {
                residual[..reward_column].fill(0.0);
            }
        }
        let scale = compute_column_root_mean_squares(&residuals).iter().map(|size| size + 1e-5).collect();
        let normalization = Normalization { mean: vec![0.0; reward_column + 1], scale };
        normalization.normalize_rows(residuals.as_mut_slice());
        let outcome_scales = Normalization::measure_moments(transitions.outcomes.as_slice(), reward_column + 1)
            .replace_zero_scales()
            .scale;
        Dataset {
            residuals,
            residual_fractions: normalization
                .scale
                .iter()
                .zip(outcome_scales)
                .map(|(residual, outcome)| (residual / outcome).powi(2))
                .collect(),
            residual_scales: normalization.scale,
            has_terminals: transitions.get_terminal_rate() > 0.0,
            transitions,
        }
    }

    pub fn get_networks(&self) -> DynamicsNetworks<'_> {
        let layer = self.network.get_architecture().iterate_layers().next().expect("a network has a layer");
        let mut residual = self.network.clone();
        let weights = &mut residual.get_parameters_mut()[layer.get_weight_range()];
        // The whitening matrix is symmetric.
        let folded = self.whitening.predict_rows(&Matrix::from_slice(layer.output_width, layer.input_width, weights));
        weights.copy_from_slice(folded.as_slice());
        DynamicsNetworks { linear: &self.linear, residual }
    }

    /// Returns the unexplained fraction of the variance of the state changes and of the reward, on held-out rows.
    pub fn get_held_out_errors(&self) -> [f32; 2] {
        self.held_out_errors
    }

    /// Trains `network`, which replaces the model's unless it has diverged or has a higher loss on the held-out rows.
    pub fn train_network(
        &mut self,
        mut network: Mlp,
        set: &TrainingSet,
        options: TrainingOptions,
        generator: &mut Generator,
    ) {
        let reward_column = set.dataset.transitions.columns.get_reward();
        let errors = set.measure_errors(&network);
        // A noisy sensor must not take the network's capacity from an outcome that can be fitted closely.
        let mut weights: Vec<f32> = errors.iter().map(|error| (error + MIN_OUTCOME_VARIANCE).sqrt().recip()).collect();
        weights[reward_column] *= REWARD_LOSS_WEIGHT * reward_column.max(2) as f32;
        weights[reward_column + 1] = 1.0;

        let draw_batch = |indices: &mut [usize]| set.order.draw_batch(indices, generator);
        options.train_on_batches(&mut network, &set.features, &set.residuals, draw_batch, |index, output, gradient| {
            set.write_errors(index, output, gradient);
            gradient.iter_mut().zip(&weights).for_each(|(gradient, weight)| *gradient *= weight);
        });
        let compute_loss =
            |errors: &[f32]| errors.iter().zip(&weights).map(|(error, weight)| error * weight).sum::<f32>();
        let (mut errors, trained_errors) = (set.measure_errors(&self.network), set.measure_errors(&network));
        if compute_loss(&trained_errors) <= compute_loss(&errors) && are_all_finite(network.get_parameters()) {
            (self.network, errors) = (network, trained_errors);
        }
        let get_fraction = |column: usize| errors[column] * set.dataset.residual_fractions[column];
        self.held_out_errors = [compute_mean((0..reward_column).map(get_fraction)), get_fraction(reward_column)];
    }
}

impl TrainingSet<'_> {
    /// Returns the weight decay that suits the noise which `network` leaves in the held-out rewards.
    pub fn choose_weight_decay(&self, network: &Mlp) -> f32 {
        let column = self.dataset.transitions.columns.get_reward();
        MAX_WEIGHT_DECAY * self.measure_errors(network)[column].min(1.0).powi(3)
    }

    /// Writes the derivative of the Huber loss of each residual, and of the logistic loss of termination.
    fn write_errors(&self, index: usize, output: &[f32], errors: &mut [f32]) {
        for ((error, output), target) in errors.iter_mut().zip(output).zip(self.residuals.get_row(index)) {
            *error = (output - target).clamp(-HUBER_LIMIT, HUBER_LIMIT);
        }
        let Dataset { transitions, has_terminals, .. } = self.dataset;
        if *has_terminals {
            let reward_column = transitions.columns.get_reward();
            let is_terminal = transitions.successors[self.order.rows[index]] == Successor::Terminal;
            errors[reward_column + 1] = TERMINAL_LOSS_WEIGHT
                * (compute_terminal_probability(output[reward_column + 1]) - f32::from(is_terminal));
            if is_terminal {
                errors[..reward_column].fill(0.0);
            }
        }
    }

    /// Returns the mean squared error of each output of `network` on the held-out rows.
    fn measure_errors(&self, network: &Mlp) -> Vec<f32> {
        let indices: Vec<usize> = (self.order.training_count..self.order.rows.len()).collect();
        let outputs = network.predict_rows(&take_rows(&self.features, &indices, 0..self.features.get_column_count()));
        let mut errors = Matrix::create_zeros(indices.len(), outputs.get_column_count());
        for ((&index, output), errors) in indices.iter().zip(outputs.iterate_rows()).zip(errors.iterate_rows_mut()) {
            self.write_errors(index, output, errors);
        }
        compute_column_root_mean_squares(&errors).iter().map(|error| error * error).collect()
    }
}

pub fn compute_terminal_probability(logit: f32) -> f32 {
    1.0 / (1.0 + (-logit.max(-30.0)).exp())
}

/// Returns a symmetric linear map that amplifies the directions in which `inputs` vary little. Gradient descent is
/// slow to use such directions, and they hold the differences, such as a setpoint minus its sensor, that drive a plant.
fn fit_whitening(inputs: &Matrix, variance_floor: f64) -> Mlp {
    let (width, stride) = (inputs.get_column_count(), inputs.get_row_count().div_ceil(MAX_REGRESSION_ROW_COUNT));
    let rows: Vec<usize> = (0..inputs.get_row_count() / stride).map(|index| index * stride).collect();
    let samples = copy_samples(inputs, &rows, &[]);
    // The floor is added first, since the decomposition can give NaN for a matrix with many zero rows.
    let covariance = multiply_by_transpose(&samples, &samples) / samples.ncols() as f64;
    let mut spectrum = (covariance + DMatrix::identity(width, width) * variance_floor).symmetric_eigen();
    spectrum.eigenvalues.apply(|variance| *variance = ((1.0 + variance_floor) / variance.max(variance_floor)).sqrt());
    let parameters = spectrum.recompose().iter().map(|&value| value as f32).chain(vec![0.0; width]).collect();
    Mlp::from_parameters(Architecture::new(width, &[], width), parameters).expect("the shapes match")
}
