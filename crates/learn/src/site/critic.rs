//! One of a site's twin critics, in dueling form:
//!
//! ```text
//! Q(s, policy(s) + d) = V(s) + sum over actions j of (slope_j(s) d_j - curvature_j(s) d_j^2 / 2)
//! ```
//!
//! Only the advantage stream is uploaded, so the value levels of different sites never meet.

use pessimist_nn::{Matrix, Mlp};
use serde::{Deserialize, Serialize};

use super::rollout::{Simulator, Step, take_columns};
use super::targets::{Bootstrap, Targets, compute_targets, count_value_columns};
use super::transitions::Columns;
use crate::estimate::create_critic_architecture;
use crate::random::{Generator, sample_normal};
use crate::scaling::Scaling;
use crate::statistics::{compute_mean, compute_norm, compute_root_mean_square};
use crate::training::{Fit, ScaledNetwork, create_architecture, scale_learning_rate};
use crate::{Ablation, Settings};

/// The noise on the advantage stream's inputs, in standard deviations. It keeps the critic smooth just outside this
/// site's states, where the probes from other sites lie.
const INPUT_JITTER: f32 = 0.04;
/// Slope errors beyond this many typical slopes count linearly.
const HUBER_LIMIT: f32 = 5.0;
/// State derivatives are clipped at this multiple of the last round's mean norm.
const CLIP_FACTOR: f32 = 10.0;

#[derive(Clone, Serialize, Deserialize)]
pub struct Critic {
    /// The value and its state derivatives.
    value: ScaledNetwork,
    /// The slopes, then the curvatures.
    advantage: ScaledNetwork,
    /// The mean norm of the last targets' state derivatives.
    typical_norm: f32,
}

impl Critic {
    pub fn new(columns: &Columns, settings: &Settings, generator: &mut Generator) -> Self {
        let value = create_architecture(columns.count_state_columns(), &[64, 64], count_value_columns(columns));
        let advantage = create_critic_architecture(columns.observation_count, columns.action_count, settings);
        let (value, advantage) = (ScaledNetwork::new(value, generator), ScaledNetwork::new(advantage, generator));
        Self { value, advantage, typical_norm: f32::INFINITY }
    }

    pub fn get_advantage_network(&self) -> Mlp {
        self.advantage.get_raw_network()
    }

    /// Learns from one batch of rollouts, and returns their targets. `max_norm` bounds the state derivatives.
    pub fn fit_rollouts(
        &mut self,
        simulator: &Simulator,
        steps: &[Step],
        max_norm: f32,
        fit: Fit,
        generator: &mut Generator,
    ) -> Targets {
        let (bootstrap, max_norm) =
            (Bootstrap::from_simulator(simulator), max_norm.min(CLIP_FACTOR * self.typical_norm));
        let targets = compute_targets(simulator, steps, &self.value.get_raw_network(), bootstrap, max_norm);
        self.typical_norm = compute_mean(targets.values.iterate_rows().map(|row| compute_norm(&row[1..]))) + 1e-6;
        self.fit_values(&targets, bootstrap, fit, generator);
        self.fit_slopes(&targets, simulator, fit, generator);
        targets
    }

    fn fit_values(&mut self, targets: &Targets, bootstrap: Bootstrap, fit: Fit, generator: &mut Generator) {
        let mut scaling = Scaling::fit_values(targets.values.as_slice(), &self.value.output_scaling);
        scaling.deviation.iter_mut().for_each(|deviation| *deviation += 1e-6);
        let values = scaling.normalize_matrix(&targets.values);
        self.value.set_output_scaling(scaling);
        // A value that is differentiated has to be accurate, so it gets more steps and the whole network.
        let (step_count, column_count) = match bootstrap {
            Bootstrap::PredictedDerivative => (fit.step_count.div_ceil(2), values.get_column_count()),
            Bootstrap::DifferentiatedValue => (fit.step_count * 3 / 2, 1),
        };
        Fit { step_count, ..fit }.fit_targets(
            &mut self.value.network,
            &targets.states,
            &take_columns(&values, column_count),
            generator,
        );
    }

    /// A curvature from earlier rollouts, such as the barrier's, would otherwise shorten the steps for many rounds.
    fn reset_curvatures(&mut self, action_count: usize) {
        let network = &mut self.advantage.network;
        let layer = network.get_architecture().iterate_layers().last().expect("a network has a layer");
        let parameters = network.get_parameters_mut();
        parameters[layer.get_weight_range()][action_count * layer.input_width..].fill(0.0);
        parameters[layer.get_bias_range()][action_count..].fill(0.0);
    }

    /// Regresses each slope target on the state and on the exploration noise, whose coefficient is the curvature.
    fn fit_slopes(&mut self, targets: &Targets, simulator: &Simulator, fit: Fit, generator: &mut Generator) {
        let Columns { observation_count, action_count, .. } = *simulator.columns;
        let get_column = |matrix: &Matrix, action| matrix.iterate_rows().map(|row| row[action]).collect::<Vec<f32>>();
        let measure_slopes =
            |action| 1.5 * compute_mean(get_column(&targets.slopes, action).into_iter().map(f32::abs)) + 1e-6;
        let measure_noise = |action| compute_root_mean_square(get_column(&targets.noise, action)).max(1e-3);
        let (slope_units, noise_units): (Vec<f32>, Vec<f32>) =
            (0..action_count).map(|at| (measure_slopes(at), measure_noise(at))).unzip();
        let curvature_units = slope_units.iter().zip(&noise_units).map(|(slope, noise)| slope / noise);
        let deviation = slope_units.iter().copied().chain(curvature_units).collect();
        self.advantage.set_output_scaling(Scaling { mean: vec![0.0; 2 * action_count], deviation });
        if !simulator.settings.is_ablated(Ablation::CurvatureReset) {
            self.reset_curvatures(action_count);
        }

        let mut observations = take_columns(&targets.states, observation_count);
        if !simulator.settings.is_ablated(Ablation::CriticJitter) {
            observations.as_mut_slice().iter_mut().for_each(|value| *value += INPUT_JITTER * sample_normal(generator));
        }
        let fit = Fit {
            learning_rate: scale_learning_rate(fit.learning_rate, self.advantage.network.get_architecture()),
            ..fit
        };
        fit.train_network(
            &mut self.advantage.network,
            &observations,
            &targets.slopes,
            generator,
            |row, output, gradient| {
                for action in 0..action_count {
                    let offset = targets.noise[(row, action)] / noise_units[action];
                    let slope = output[action] - output[action_count + action] * offset;
                    let error =
                        (slope - targets.slopes[(row, action)] / slope_units[action]).clamp(-HUBER_LIMIT, HUBER_LIMIT);
                    (gradient[action], gradient[action_count + action]) = (error, -error * offset);
                }
            },
        );
    }
}
