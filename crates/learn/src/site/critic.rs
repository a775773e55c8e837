//! A site's critic, in dueling form, with the action gradient g and the negated Hessian diagonal h:
//!
//! ```text
//! Q(s, policy(s) + d) = V(s) + sum over actions j of (g_j(s) d_j - h_j(s) d_j^2 / 2)
//! ```
//!
//! Only the advantage stream is uploaded, so the value levels of different sites never meet.

use pessimist_nn::{Architecture, Mlp};
use rand::RngExt;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::gradients::{Bootstrap, Targets, compute_targets, count_value_columns};
use super::rollout::{Environment, Rollout};
use super::transitions::Columns;

use crate::normalization::Normalization;
use crate::random::Generator;
use crate::statistics::{compute_column_root_mean_squares, compute_mean, compute_norm};
use crate::training::{
    HUBER_LIMIT, LEARNING_RATE, MEDIUM_WIDTHS, ScaledNetwork, TrainingOptions, create_architecture,
    scale_learning_rate, take_columns,
};

/// The number of rounds over which one rollout is spread, after a run's first round.
const ROUNDS_PER_ROLLOUT: usize = 2;
/// The divisor of `Settings::critic_step_count` after a run's first round.
const TRACKING_STEP_DIVISOR: usize = 2;
/// The norm at which state derivatives are clipped, as a multiple of the last round's mean norm.
const MAX_DERIVATIVE_RATIO: f32 = 10.0;
/// The weight of the loss of a critic's dispersion outputs, relative to that of its gradient outputs.
const DISPERSION_LOSS_WEIGHT: f32 = 0.1;
/// The scale of a critic's output, as a multiple of its targets' mean magnitude.
const SCALE_FACTOR: f32 = 1.5;

#[derive(Clone, Serialize, Deserialize)]
pub struct Critic {
    /// The value and its state derivatives.
    value: ScaledNetwork,
    /// Each g, then each h times the standard deviation of the logged action, then the logarithm of each g's dispersion.
    advantage: ScaledNetwork,
    /// The mean norm of the last targets' state derivatives.
    typical_norm: f32,
    /// Where the last rollouts stopped.
    rollouts: Vec<Rollout>,
}

impl Critic {
    pub fn new(columns: &Columns, advantage: Architecture, generator: &mut Generator) -> Self {
        let value = create_architecture(columns.count_state_columns(), &MEDIUM_WIDTHS, count_value_columns(columns));
        Self {
            value: ScaledNetwork::new(value, generator),
            advantage: ScaledNetwork::new(advantage, generator),
            typical_norm: f32::INFINITY,
            rollouts: Vec::new(),
        }
    }

    /// Returns the advantage stream, whose outputs are multiples of [`Self::get_scales`].
    pub fn get_network(&self) -> &Mlp {
        &self.advantage.network
    }

    /// Returns a scale for each action.
    pub fn get_scales(&self) -> &[f32] {
        let scales = &self.advantage.output_normalization.scale;
        &scales[..scales.len() / 3]
    }

    /// Returns the mean magnitude of the last targets for the gradient of `action`.
    pub fn get_typical_gradient(&self, action: usize) -> f32 {
        self.get_scales()[action] / SCALE_FACTOR
    }

    /// Learns from one batch of whole rollouts. Returns their targets, and the loss of the action gradients.
    pub fn train_on_rollouts(
        &mut self,
        environment: &Environment,
        options: TrainingOptions,
        generator: &mut Generator,
    ) -> (Targets, f32) {
        self.rollouts = environment.start_rollouts(generator);
        let result = self.train_on_steps(environment, environment.settings.rollout_length, options, generator);
        // Every later part then has rollouts of all ages.
        for rollout in &mut self.rollouts {
            rollout.remaining_step_count = generator.random_range(1..=environment.settings.rollout_length);
        }
        result
    }

    /// [`Self::train_on_rollouts`] for a policy that has changed little since the last call. The critic then only has
    /// to track it, so the last rollouts continue for a part of their length, and the fits get fewer steps.
    pub fn continue_training(
        &mut self,
        environment: &Environment,
        options: TrainingOptions,
        generator: &mut Generator,
    ) -> (Targets, f32) {
        if self.rollouts.is_empty() || Bootstrap::from_environment(environment) == Bootstrap::DifferentiatedValue {
            return self.train_on_rollouts(environment, options, generator);
        }
        let options = TrainingOptions { step_count: options.step_count.div_ceil(TRACKING_STEP_DIVISOR), ..options };
        self.train_on_steps(
            environment,
            environment.settings.rollout_length.div_ceil(ROUNDS_PER_ROLLOUT),
            options,
            generator,
        )
    }

    fn train_on_steps(
        &mut self,
        environment: &Environment,
        step_count: usize,
        options: TrainingOptions,
        generator: &mut Generator,
    ) -> (Targets, f32) {
        let steps = environment.run_rollouts(&mut self.rollouts, step_count, options.should_stop, generator);
        let bootstrap = Bootstrap::from_environment(environment);
        // One standard deviation of the state is worth at most a few of the reward in each step of the horizon.
        let max_norm = (2.0 / (1.0 - environment.task_discount)).min(MAX_DERIVATIVE_RATIO * self.typical_norm);
        let targets = compute_targets(environment, &steps, &self.value.get_raw_network(), bootstrap, max_norm);
        self.typical_norm = compute_mean(targets.values.iterate_rows().map(|row| compute_norm(&row[1..]))) + 1e-6;
        self.fit_values(&targets, bootstrap, options, generator);
        let loss = self.fit_action_gradients(&targets, environment.get_columns(), options, generator);
        if environment.settings.noise_critics && environment.policy.is_some() {
            // This leaves a random function of about the same magnitude.
            self.advantage.network.get_parameters_mut().shuffle(generator);
        }
        (targets, loss)
    }

    fn fit_values(
        &mut self,
        targets: &Targets,
        bootstrap: Bootstrap,
        options: TrainingOptions,
        generator: &mut Generator,
    ) {
        let mut normalization =
            Normalization::measure_moments(targets.values.as_slice(), targets.values.get_column_count());
        normalization.scale.iter_mut().for_each(|scale| *scale += 1e-6);
        let values = normalization.normalize_matrix(&targets.values);
        self.value.set_output_normalization(normalization);
        // A value that is differentiated has to be accurate, so it gets more steps and the whole network.
        let (step_count, column_count) = match bootstrap {
            Bootstrap::PredictedDerivative => (options.step_count.div_ceil(2), values.get_column_count()),
            Bootstrap::DifferentiatedValue => (options.step_count * 3 / 2, 1),
        };
        TrainingOptions { step_count, ..options }.fit_targets(
            &mut self.value.network,
            &targets.states,
            &take_columns(&values, 0..column_count),
            generator,
        );
    }

    /// Regresses each action gradient on the state and on the exploration noise, whose coefficient gives h.
    fn fit_action_gradients(
        &mut self,
        targets: &Targets,
        columns: &Columns,
        options: TrainingOptions,
        generator: &mut Generator,
    ) -> f32 {
        let action_count = columns.action_count;
        let measure_scale = |action| {
            SCALE_FACTOR
                * compute_mean(targets.action_gradients.iterate_rows().map(|row: &[f32]| f32::abs(row[action])))
                + 1e-6
        };
        let scales: Vec<f32> = (0..action_count).map(measure_scale).collect();
        let noise_scales: Vec<f32> =
            compute_column_root_mean_squares(&targets.noise).iter().map(|scale| scale.max(0.05)).collect();
        let create_normalization = |hessian_scales: Vec<f32>| Normalization {
            mean: vec![0.0; 3 * action_count],
            scale: [scales.clone(), hessian_scales, vec![1.0; action_count]].concat(),
        };
        self.advantage.set_output_normalization(create_normalization(
            scales.iter().zip(&noise_scales).map(|(scale, noise)| scale / noise).collect(),
        ));

        // An h from earlier rollouts, such as that of a penalty, would otherwise shorten the steps for many rounds.
        let network = &mut self.advantage.network;
        let layer = network.get_architecture().iterate_layers().last().expect("a network has a layer");
        network.get_parameters_mut()[layer.get_weight_range()]
            [action_count * layer.input_width..2 * action_count * layer.input_width]
            .fill(0.0);
        network.get_parameters_mut()[layer.get_bias_range()][action_count..2 * action_count].fill(0.0);

        let observations = take_columns(&targets.states, 0..columns.observation_count);
        let learning_rate = scale_learning_rate(options.learning_rate / LEARNING_RATE, network.get_architecture());
        let (mut squared_error, mut squared_target) = (0.0, f32::MIN_POSITIVE);
        // A Huber loss on `g - h * noise`, and a Laplace likelihood for the dispersion.
        TrainingOptions { learning_rate, ..options }.train_network(
            network,
            &observations,
            &targets.action_gradients,
            generator,
            |row, output, gradient| {
                for action in 0..action_count {
                    let offset = targets.noise[(row, action)] / noise_scales[action];
                    let target = targets.action_gradients[(row, action)] / scales[action];
                    let error = output[action] - output[action_count + action] * offset - target;
                    gradient[action] = error.clamp(-HUBER_LIMIT, HUBER_LIMIT);
                    gradient[action_count + action] = -gradient[action] * offset;
                    gradient[2 * action_count + action] = (DISPERSION_LOSS_WEIGHT
                        * (1.0 - error.abs() / output[2 * action_count + action].exp().max(1e-6)))
                    .max(-1.0);
                    squared_error += error * error;
                    squared_target += target * target;
                }
            },
        );
        self.advantage.set_output_normalization(create_normalization(scales.clone()));
        (squared_error / squared_target).min(1e6)
    }
}
