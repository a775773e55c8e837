//! Models of how the controlled observations, the reward and termination respond to actions.

use pessimist_nn::{Matrix, Mlp, Tape};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use rayon::prelude::*;

use super::baseline::Baseline;
use super::training::{fit_linear_map, fit_whitening, train_network};
use super::transitions::{Distribution, Transitions, normalize_columns};

const MEMBER_COUNT: u64 = 4;
const EXAMPLE_COUNT: usize = 200_000;
const MAX_STEP_COUNT: usize = 20_000;
/// The largest standard deviation of the noise on controlled observations, in their logged standard deviations.
const MAX_NOISE: f32 = 0.1;
/// Errors beyond this many standard deviations count linearly.
const HUBER_LIMIT: f32 = 5.0;

pub(super) struct Member {
    /// Predicts what the linear map leaves of each change.
    dynamics: Mlp,
    /// Predicts the standardized residual of the reward, and the log-odds that the step is terminal.
    reward: Mlp,
}

pub(super) struct Ensemble {
    pub members: Vec<Member>,
    /// Many sensors follow a setpoint linearly, and a linear map stays exact beyond the log.
    linear_map: Mlp,
    remainders: Vec<Distribution>,
    /// Costs depend on differences of correlated inputs, such as a setpoint and the value that it must exceed.
    whitening: Mlp,
    reward_residual: Distribution,
    has_terminals: bool,
}

pub(super) struct Outcome {
    /// The reward less the baseline.
    pub residual: f32,
    pub terminal_probability: f32,
}

/// Examples whose controlled observations are perturbed, and whose changes lead back to the logged next state. Without
/// them a rollout's errors accumulate until redundant sensors contradict each other (Sanchez-Gonzalez et al., 2020).
/// Example `index` comes from transition `index % row_count`.
fn create_noisy_examples(transitions: &Transitions, max_noise: f32) -> (Matrix, Matrix) {
    let (row_count, mut rng) = (transitions.count_rows(), ChaCha8Rng::seed_from_u64(0));
    let [mut inputs, mut changes] = [&transitions.inputs, &transitions.changes].map(|matrix| {
        let width = matrix.get_column_count();
        Matrix::from_fn(EXAMPLE_COUNT.max(row_count), width, |index, column| matrix[(index % row_count, column)])
    });
    for (input, changes) in inputs.iterate_rows_mut().zip(changes.iterate_rows_mut()) {
        let deviation = max_noise * rng.random::<f32>().powi(2);
        for (change, &column) in changes.iter_mut().zip(&transitions.controlled_columns) {
            let noise = deviation * rng.sample::<f32, _>(StandardNormal);
            input[column] += noise;
            *change -= noise;
        }
    }
    (inputs, changes)
}

fn compute_probability(log_odds: f32) -> f32 {
    1.0 / (1.0 + (-log_odds).exp())
}

impl Ensemble {
    pub fn from_transitions(transitions: &Transitions, baseline: &Baseline) -> Self {
        let (row_count, terminals) = (transitions.count_rows(), &transitions.terminals);
        let (has_terminals, reward_residual) = (terminals.contains(&true), baseline.residual_distribution);
        let (inputs, mut targets) = create_noisy_examples(transitions, MAX_NOISE);
        let linear_map = fit_linear_map(&inputs, &targets);
        let trends = linear_map.predict_rows(&inputs);
        targets.as_mut_slice().iter_mut().zip(trends.as_slice()).for_each(|(target, trend)| *target -= trend);
        let remainders = normalize_columns(&mut targets);
        // The reward gets less noise, which would blur steep costs.
        let reward_inputs = create_noisy_examples(transitions, MAX_NOISE / 2.0).0;
        let whitening = fit_whitening(&reward_inputs);
        let reward_inputs = whitening.predict_rows(&reward_inputs);

        let step_count = row_count.min(MAX_STEP_COUNT);
        let train_dynamics = |seed| {
            train_network(&inputs, &[64, 64, 64, remainders.len()], step_count, seed, |index, output, gradient| {
                let weight = f32::from(!terminals[index % row_count]);
                for ((gradient, output), target) in gradient.iter_mut().zip(output).zip(targets.get_row(index)) {
                    *gradient = weight * (output - target).clamp(-HUBER_LIMIT, HUBER_LIMIT);
                }
            })
        };
        let train_reward = |seed| {
            train_network(&reward_inputs, &[64, 64, 64, 2], step_count, seed, |index, output, gradient| {
                let row = index % row_count;
                gradient[0] = output[0] - reward_residual.normalize_value(baseline.residuals[row]);
                gradient[1] = f32::from(has_terminals) * (compute_probability(output[1]) - f32::from(terminals[row]));
            })
        };
        let train_member = |seed| {
            let (dynamics, reward) = rayon::join(|| train_dynamics(seed), || train_reward(MEMBER_COUNT + seed));
            Member { dynamics, reward }
        };
        let members = (0..MEMBER_COUNT).into_par_iter().map(train_member).collect();
        Self { members, linear_map, remainders, whitening, reward_residual, has_terminals }
    }

    pub fn iterate_parameters(&self) -> impl Iterator<Item = &f32> {
        self.members.iter().flat_map(|member| [&member.dynamics, &member.reward]).flat_map(Mlp::get_parameters)
    }

    /// Returns the change of each controlled observation, for each row of `inputs`.
    pub fn predict_changes(&self, member: &Member, inputs: &Matrix, [linear_tape, tape]: &mut [Tape; 2]) -> Matrix {
        let trends = self.linear_map.predict_output(inputs, linear_tape);
        let outputs = member.dynamics.predict_output(inputs, tape);
        Matrix::from_fn(inputs.get_row_count(), self.remainders.len(), |row, index| {
            trends[(row, index)] + self.remainders[index].denormalize_value(outputs[(row, index)])
        })
    }

    pub fn predict_outcomes(
        &self,
        member: &Member,
        inputs: &Matrix,
        [linear_tape, tape]: &mut [Tape; 2],
    ) -> Vec<Outcome> {
        let outputs = member.reward.predict_output(self.whitening.predict_output(inputs, linear_tape), tape);
        let read_outcome = |output: &[f32]| Outcome {
            residual: self.reward_residual.denormalize_value(output[0]),
            terminal_probability: if self.has_terminals { compute_probability(output[1]) } else { 0.0 },
        };
        outputs.iterate_rows().map(read_outcome).collect()
    }
}
