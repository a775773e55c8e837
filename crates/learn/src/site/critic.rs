//! One of a site's twin critics, in dueling form:
//!
//! ```text
//! Q(s, policy(s) + d) = V(s) + sum over actions j of (slope_j(s) d_j - curvature_j(s) d_j^2 / 2)
//! ```
//!
//! Only the advantage stream is uploaded, so the value levels of different sites never meet.

use pessimist_nn::{Matrix, Mlp};
use serde::{Deserialize, Serialize};

use super::rollout::take_columns;
use super::targets::{Targets, count_value_columns};
use super::transitions::Columns;
use crate::Settings;
use crate::estimate::create_critic_architecture;
use crate::random::Generator;
use crate::scaling::Scaling;
use crate::statistics::{compute_mean, compute_root_mean_square};
use crate::step::scale_learning_rate;
use crate::training::{Fit, ScaledNetwork, create_architecture};

#[derive(Clone, Serialize, Deserialize)]
pub struct Critic {
    /// The value and its state derivatives.
    value: ScaledNetwork,
    /// The slopes, then the curvatures.
    advantage: ScaledNetwork,
    /// The mean norm of the last targets' state derivatives.
    typical_norm: Option<f32>,
}

impl Critic {
    pub fn new(columns: &Columns, settings: &Settings, generator: &mut Generator) -> Self {
        let value = create_architecture(columns.count_state_columns(), &[64, 64], count_value_columns(columns));
        let advantage = create_critic_architecture(columns.observation_count, columns.action_count, settings);
        let (value, advantage) = (ScaledNetwork::new(value, generator), ScaledNetwork::new(advantage, generator));
        Self { value, advantage, typical_norm: None }
    }

    pub fn get_value_network(&self) -> Mlp {
        self.value.get_raw_network()
    }

    pub fn get_advantage_network(&self) -> Mlp {
        self.advantage.get_raw_network()
    }

    /// Returns the limit for the state derivatives of the next targets.
    pub fn get_max_norm(&self, discount: f32, settings: &Settings) -> f32 {
        let ceiling = settings.x("hard_clip", 2.0) / (1.0 - discount);
        self.typical_norm.map_or(ceiling, |norm| ceiling.min(settings.x("clip", 10.0) * norm))
    }

    pub fn fit_targets(
        &mut self,
        targets: &Targets,
        columns: &Columns,
        fit: Fit,
        settings: &Settings,
        generator: &mut Generator,
    ) {
        let norms = targets.values.rows().map(|row| row[1..].iter().map(|value| value * value).sum::<f32>().sqrt());
        self.typical_norm = Some(compute_mean(norms) + 1e-6);
        let huber = settings.x("critic_huber", 5.0);

        let mut scaling = Scaling::fit(targets.values.as_slice(), &self.value.output_scaling);
        scaling.deviation.iter_mut().for_each(|deviation| *deviation += 1e-6);
        let values = scaling.normalize_matrix(&targets.values);
        self.value.set_output_scaling(scaling);
        let value_fit = Fit { step_count: fit.step_count.div_ceil(2), ..fit };
        let derivative_weight = 1.0 - settings.x("from_value", 0.0);
        let value_fit =
            Fit { step_count: (value_fit.step_count as f32 * settings.x("value_steps", 1.0)) as usize, ..value_fit };
        value_fit.train_network(&mut self.value.network, &targets.states, generator, |row, output, gradient| {
            for (column, (gradient, target)) in gradient.iter_mut().zip(values.row(row)).enumerate() {
                *gradient = (output[column] - target) * if column == 0 { 1.0 } else { derivative_weight };
            }
        });

        let action_count = columns.action_count;
        let measure_columns = |matrix: &Matrix| -> Vec<f32> {
            (0..action_count).map(|at| compute_root_mean_square(matrix.rows().map(|row| row[at])) + 1e-6).collect()
        };
        let noise_units = measure_columns(&targets.noise);
        let slope_units: Vec<f32> = (0..action_count)
            .map(|at| 1.5 * compute_mean(targets.slopes.rows().map(|row| row[at].abs())) + 1e-6)
            .collect();
        let curvature_units = slope_units.iter().zip(&noise_units).map(|(slope, noise)| slope / noise.max(1e-3));
        let deviation = slope_units.iter().copied().chain(curvature_units).collect();
        self.advantage.set_output_scaling(Scaling { mean: vec![0.0; 2 * action_count], deviation });
        let mut observations = take_columns(&targets.states, columns.observation_count);
        let jitter = settings.x("critic_jitter", 0.2);
        if jitter > 0.0 {
            observations.as_mut_slice().iter_mut().for_each(|x| *x += jitter * crate::random::sample_normal(generator));
        }
        let fit = Fit { is_preconditioned: settings.x("soap_critic", 0.0) > 0.0, ..fit };
        let fit =
            Fit { learning_rate: scale_learning_rate(fit.learning_rate, self.advantage.network.architecture()), ..fit };
        fit.train_network(&mut self.advantage.network, &observations, generator, |row, output, gradient| {
            for action in 0..action_count {
                let offset = targets.noise[(row, action)] / noise_units[action].max(1e-3);
                let slope = output[action] - output[action_count + action] * offset;
                let error = (slope - targets.slopes[(row, action)] / slope_units[action]).clamp(-huber, huber);
                (gradient[action], gradient[action_count + action]) = (error, -error * offset);
            }
        });
    }
}
