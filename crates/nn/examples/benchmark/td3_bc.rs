//! TD3+BC (Fujimoto and Gu, 2021) on random transitions: the update that `benchmarks/peers/train_jax.py` also runs.

use pessimist_nn::{Activation, Adam, Architecture, Error, Matrix, Mlp, Precision, Tape, blend_parameters};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;

use crate::{ACTION_COUNT, OBSERVATION_COUNT, count_weights};

const BATCH_SIZE: usize = 256;
const TRANSITION_COUNT: usize = 150_000;
const INPUT_WIDTH: usize = OBSERVATION_COUNT + ACTION_COUNT;
const DISCOUNT: f32 = 0.99;
const TARGET_RATE: f32 = 0.005;
const LEARNING_RATE: f32 = 3e-4;
const NOISE_SCALE: f32 = 0.2;
const NOISE_LIMIT: f32 = 0.5;
const VALUE_WEIGHT: f32 = 2.5;

struct TrainedNetwork {
    online: Mlp,
    target: Mlp,
    optimizer: Adam,
    gradient: Vec<f32>,
}

impl TrainedNetwork {
    fn new(architecture: Architecture, rng: &mut SmallRng) -> Result<Self, Error> {
        let online = Mlp::new(architecture, rng)?;
        let gradient = vec![0.0; online.get_parameters().len()];
        Ok(Self { target: online.clone(), online, optimizer: Adam::new(gradient.len(), LEARNING_RATE), gradient })
    }

    fn descend_gradient(&mut self, tape: &mut Tape, output_gradient: &Matrix) {
        self.online.run_backward(tape, output_gradient, Some(&mut self.gradient), None);
        self.optimizer.apply_gradient(self.online.get_parameters_mut(), &self.gradient);
    }
}

pub struct Trainer {
    rng: SmallRng,
    /// A row holds the observations, the actions and the reward. The next row holds the next observations.
    log: Matrix,
    actor: TrainedNetwork,
    critics: [TrainedNetwork; 2],
    actor_tape: Tape,
    critic_tape: Tape,
    observations: Matrix,
    inputs: Matrix,
    policy_inputs: Matrix,
    input_gradient: Matrix,
}

impl Trainer {
    pub fn new(critic: Architecture, precision: Precision) -> Result<Self, Error> {
        let mut rng = SmallRng::seed_from_u64(0);
        let actor = Architecture::new(OBSERVATION_COUNT, &critic.hidden_widths, ACTION_COUNT);
        Ok(Self {
            log: Matrix::from_fn(TRANSITION_COUNT + 1, INPUT_WIDTH + 1, |_, column| match column {
                OBSERVATION_COUNT..INPUT_WIDTH => rng.random_range(-1.0..1.0),
                _ => rng.sample(StandardNormal),
            }),
            actor: TrainedNetwork::new(actor.with_output_activation(Activation::Tanh), &mut rng)?,
            critics: [TrainedNetwork::new(critic.clone(), &mut rng)?, TrainedNetwork::new(critic, &mut rng)?],
            actor_tape: Tape::new(precision),
            critic_tape: Tape::new(precision),
            observations: Matrix::create_zeros(BATCH_SIZE, OBSERVATION_COUNT),
            inputs: Matrix::create_zeros(BATCH_SIZE, INPUT_WIDTH),
            policy_inputs: Matrix::create_zeros(BATCH_SIZE, INPUT_WIDTH),
            input_gradient: Matrix::default(),
            rng,
        })
    }

    /// Counts the matrix products only, averaged over a pair of steps.
    pub fn count_flops_per_step(&self) -> usize {
        let [actor, critic] = [&self.actor, &self.critics[0]].map(|network| network.online.get_architecture());
        // Training is three products a layer, except that the first layer needs no input gradient.
        let count_training = |network: &Architecture| {
            3 * count_weights(network)
                - network.iterate_layers().next().map_or(0, |layer| layer.get_weight_range().len())
        };
        let critic_update = count_weights(actor) + 2 * count_weights(critic) + 2 * count_training(critic);
        let actor_update = count_training(actor) + 2 * count_weights(critic);
        BATCH_SIZE * (2 * critic_update + actor_update)
    }

    /// Updates the critics twice, then the actor and the target networks once. Returns the last critic loss.
    pub fn run_step_pair(&mut self) -> f32 {
        self.update_critics();
        let critic_loss = self.update_critics();
        self.update_actor();
        for network in self.critics.iter_mut().chain([&mut self.actor]) {
            blend_parameters(network.target.get_parameters_mut(), network.online.get_parameters(), TARGET_RATE);
        }
        critic_loss
    }

    fn update_critics(&mut self) -> f32 {
        let indices: [usize; BATCH_SIZE] = std::array::from_fn(|_| self.rng.random_range(0..TRANSITION_COUNT));
        self.inputs.gather_rows(&self.log, &indices, INPUT_WIDTH);
        self.observations.gather_rows(&self.log, &indices.map(|index| index + 1), OBSERVATION_COUNT);
        let rewards = indices.map(|index| self.log[(index, INPUT_WIDTH)]);
        let next_actions = self.actor.target.predict_output(&self.observations, &mut self.actor_tape);
        concatenate_columns(&self.observations, next_actions, &mut self.policy_inputs);
        for action in self.policy_inputs.iterate_rows_mut().flat_map(|row| &mut row[OBSERVATION_COUNT..]) {
            let noise = NOISE_SCALE * self.rng.sample::<f32, _>(StandardNormal);
            *action = (*action + noise.clamp(-NOISE_LIMIT, NOISE_LIMIT)).clamp(-1.0, 1.0);
        }
        let mut targets = [f32::INFINITY; BATCH_SIZE];
        for critic in &self.critics {
            let values = critic.target.predict_output(&self.policy_inputs, &mut self.critic_tape).as_slice();
            for ((target, value), reward) in targets.iter_mut().zip(values).zip(rewards) {
                *target = target.min(reward + DISCOUNT * value);
            }
        }
        let mut loss = 0.0;
        for critic in &mut self.critics {
            let mut errors = critic.online.run_forward(&self.inputs, &mut self.critic_tape).clone();
            for (value, target) in errors.as_mut_slice().iter_mut().zip(targets) {
                loss += (*value - target).powi(2) / BATCH_SIZE as f32;
                *value = 2.0 * (*value - target) / BATCH_SIZE as f32;
            }
            critic.descend_gradient(&mut self.critic_tape, &errors);
        }
        loss
    }

    fn update_actor(&mut self) {
        for (observation, input) in self.observations.iterate_rows_mut().zip(self.inputs.iterate_rows()) {
            observation.copy_from_slice(&input[..OBSERVATION_COUNT]);
        }
        let actions = self.actor.online.run_forward(&self.observations, &mut self.actor_tape);
        concatenate_columns(&self.observations, actions, &mut self.policy_inputs);
        let critic = &self.critics[0].online;
        let values = critic.run_forward(&self.policy_inputs, &mut self.critic_tape);
        let weight = -VALUE_WEIGHT / values.as_slice().iter().map(|value| value.abs()).sum::<f32>();
        let value_gradient = Matrix::from_vec(BATCH_SIZE, 1, vec![weight; BATCH_SIZE]);
        critic.run_backward(&mut self.critic_tape, &value_gradient, None, Some(&mut self.input_gradient));
        let action_gradient = Matrix::from_fn(BATCH_SIZE, ACTION_COUNT, |row, action| {
            let index = (row, OBSERVATION_COUNT + action);
            let cloning_error = self.policy_inputs[index] - self.inputs[index];
            self.input_gradient[index] + 2.0 * cloning_error / (BATCH_SIZE * ACTION_COUNT) as f32
        });
        self.actor.descend_gradient(&mut self.actor_tape, &action_gradient);
    }
}

fn concatenate_columns(observations: &Matrix, actions: &Matrix, inputs: &mut Matrix) {
    for ((input, observation), action) in
        inputs.iterate_rows_mut().zip(observations.iterate_rows()).zip(actions.iterate_rows())
    {
        input[..OBSERVATION_COUNT].copy_from_slice(observation);
        input[OBSERVATION_COUNT..INPUT_WIDTH].copy_from_slice(action);
    }
}
