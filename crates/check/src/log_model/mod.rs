//! A reference check for an alliance without a simulator: the policy runs in models learned from the reference log.
//!
//! Disturbances such as weather are replayed from the log, and the models predict only what the actions influence.
//! The models cannot know what happens outside the log, so actions that it does not support are penalized, as in MOPO
//! (Yu et al., 2020). `journal/log-only-check.md` has the measurements behind the constants.

mod encoding;
mod support;
mod training;

use anyhow::{Result, bail, ensure};
use pessimist_nn::{Matrix, Mlp, Policy, Tape};
use pessimist_task::{Log, Task};
use rayon::prelude::*;

use self::encoding::Encoding;
use self::support::{measure_distance, train_support};
use self::training::{Transition, train_network};

/// Change this with anything that changes a score but not the networks, because scores are cached by check ID.
const VERSION: u32 = 1;
const MIN_TRANSITION_COUNT: usize = 2_000;
const MODEL_COUNT: u64 = 4;
const MAX_TRAINING_STEP_COUNT: usize = 20_000;
const MAX_EPISODE_COUNT: usize = 256;
const MAX_HORIZON_STEPS: f64 = 500.0;
/// Standard deviations of the logged reward that a step loses for each one that its action is outside the log.
const PENALTY_WEIGHT: f32 = 1.5;

/// A logged state to start from.
#[derive(Clone, Copy, Debug)]
struct Episode {
    start_row: usize,
    step_count: usize,
}

pub(crate) struct LogModel {
    log: Log,
    encoding: Encoding,
    models: Vec<Mlp>,
    support: Mlp,
    episodes: Vec<Episode>,
}

impl LogModel {
    /// The result does not depend on the number of threads.
    pub fn train(task: &Task, log: Log) -> Result<Self> {
        let transition_count = log.count_transitions();
        ensure!(
            transition_count >= MIN_TRANSITION_COUNT,
            "the log-only check needs {MIN_TRANSITION_COUNT} transitions, but reference.log has {transition_count}"
        );
        let encoding = Encoding::new(&log, &pessimist_learn::infer_roles(task, &log));
        if let Some(index) = encoding.find_constant_action() {
            bail!("{} never varies in reference.log, so the log-only check cannot judge it", task.actions[index].name);
        }
        let (models, support) = rayon::join(
            || (0..MODEL_COUNT).into_par_iter().map(|seed| train_dynamics(&log, &encoding, seed)).collect(),
            || train_support(&log, &encoding),
        );
        let episodes = select_episodes(&log, task.discount, encoding.has_disturbances());
        Ok(Self { log, encoding, models, support, episodes })
    }

    /// The ID covers the trained weights, so scores from a CPU that rounds differently are never compared with these.
    pub fn compute_id(&self) -> String {
        let mut hasher = blake3::Hasher::new();
        hasher.update(format!("{:?}", self.episodes).as_bytes());
        for parameter in self.models.iter().chain([&self.support]).flat_map(Mlp::get_parameters) {
            hasher.update(&parameter.to_le_bytes());
        }
        format!("log-{VERSION}-{}", &hasher.finalize().to_hex()[..16])
    }

    /// Returns the mean penalized reward per step.
    pub fn score_policy(&self, policy: &Policy) -> Result<f64> {
        let actual = (policy.get_observation_count(), policy.get_action_count());
        let expected = (self.log.observation_count, self.log.action_count);
        ensure!(
            actual == expected,
            "the policy has (observations, actions) = {actual:?}, but the task has {expected:?}"
        );
        let totals: Vec<_> = self.models.par_iter().map(|model| self.run_episodes(model, policy)).collect();
        let step_count: usize = self.episodes.iter().map(|episode| episode.step_count).sum();
        Ok(totals.iter().sum::<f64>() / (step_count * totals.len()) as f64)
    }

    /// Returns the sum of all steps' rewards, each weighted by the probability that its episode has not terminated.
    fn run_episodes(&self, model: &Mlp, policy: &Policy) -> f64 {
        let Self { log, encoding, episodes, .. } = self;
        let mut states = Matrix::from_fn(episodes.len(), log.observation_count, |index, column| {
            log.get_observation(episodes[index].start_row)[column]
        });
        let (mut model_inputs, mut support_inputs) =
            (Matrix::zeros(episodes.len(), encoding.count_inputs()), states.clone());
        let [mut policy_tape, mut model_tape, mut support_tape] = std::array::from_fn(|_| Tape::default());
        let (mut total, mut survivals) = (0.0, vec![1.0; episodes.len()]);
        for step in 0..episodes.iter().map(|episode| episode.step_count).max().unwrap_or(0) {
            let actions = policy.compute_actions_with_tape(&states, &mut policy_tape);
            // Without disturbances an episode may outlast the log, but then nothing is read from the logged row.
            let active_episodes =
                episodes.iter().enumerate().filter(|(_, episode)| step < episode.step_count).map(|(index, episode)| {
                    (index, log.get_observation((episode.start_row + step + 1).min(log.count_rows() - 1)))
                });
            for (index, logged_next_state) in active_episodes.clone() {
                encoding.write_input(
                    states.get_row(index),
                    actions.get_row(index),
                    logged_next_state,
                    model_inputs.get_row_mut(index),
                );
                encoding.write_state(states.get_row(index), support_inputs.get_row_mut(index));
            }
            let outputs = model.predict_output(&model_inputs, &mut model_tape);
            let supported_ranges = self.support.predict_output(&support_inputs, &mut support_tape);
            for (index, logged_next_state) in active_episodes {
                let outcome =
                    encoding.apply_output(outputs.get_row(index), logged_next_state, states.get_row_mut(index));
                let distance = measure_distance(encoding, supported_ranges.get_row(index), actions.get_row(index));
                let penalty = PENALTY_WEIGHT * encoding.get_reward_deviation() * distance;
                total += survivals[index] * f64::from(outcome.reward - penalty);
                survivals[index] *= f64::from(1.0 - outcome.terminal_probability);
            }
        }
        total
    }
}

fn train_dynamics(log: &Log, encoding: &Encoding, seed: u64) -> Mlp {
    let write_input = |step: &Transition, input: &mut [f32]| {
        encoding.write_input(step.state, step.action, step.next_state.unwrap_or(step.state), input);
    };
    let write_gradient = |step: &Transition, output: &[f32], gradient: &mut [f32]| {
        encoding.write_gradient(output, step.state, step.next_state, step.reward, gradient);
    };
    let widths = [encoding.count_inputs(), 96, 96, 96, encoding.count_outputs()];
    train_network(log, &widths, log.count_transitions().min(MAX_TRAINING_STEP_COUNT), seed, write_input, write_gradient)
}

/// Cuts the log into stretches of twice the discount's horizon, and returns an even sample of them.
fn select_episodes(log: &Log, discount: f64, has_disturbances: bool) -> Vec<Episode> {
    let horizon = (2.0 / (1.0 - discount)).min(MAX_HORIZON_STEPS).round() as usize;
    let mut episodes = Vec::new();
    for segment in &log.segments {
        for start_row in segment.get_transition_rows().step_by(horizon) {
            let step_count =
                if has_disturbances { horizon.min((segment.end_row - 1 - start_row).max(1)) } else { horizon };
            episodes.push(Episode { start_row, step_count });
        }
    }
    let count = episodes.len().min(MAX_EPISODE_COUNT);
    (0..count).map(|index| episodes[index * episodes.len() / count]).collect()
}
