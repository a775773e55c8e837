//! A reference check for an alliance without a simulator: the policy runs in models learned from the reference log.
//!
//! Disturbances such as weather are replayed from the log, and the models predict only what the actions influence.
//! Each model of an ensemble runs every episode by itself. The models agree where the log has data and drift apart
//! elsewhere, so their spread is subtracted from the score. `journal/log-only-check.md` has the measurements.

mod dynamics;
mod training;

use anyhow::{Result, ensure};
use pessimist_nn::{Matrix, Mlp, Policy, Tape};
use pessimist_task::{Log, Task};
use rayon::prelude::*;

use self::dynamics::Encoding;
use self::training::train_network;

pub(crate) fn knob(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

/// Change this with anything that changes a score but not the networks, because scores are cached by check ID.
const VERSION: u32 = 1;
const MIN_TRANSITION_COUNT: usize = 2_000;
const MAX_EPISODE_COUNT: usize = 256;
const MAX_HORIZON_STEPS: f64 = 500.0;

/// A logged state to start from.
#[derive(Clone, Copy, Debug)]
struct Episode {
    start_row: usize,
    step_count: usize,
    series_index: usize,
}

pub(crate) struct LogModel {
    log: Log,
    encoding: Encoding,
    networks: Vec<Mlp>,
    episodes: Vec<Episode>,
}

impl LogModel {
    /// Trains the ensemble. The result does not depend on the number of threads.
    pub fn train(task: &Task, log: Log) -> Result<Self> {
        let transition_count = log.count_transitions();
        ensure!(
            transition_count >= MIN_TRANSITION_COUNT,
            "the log-only check needs at least {MIN_TRANSITION_COUNT} transitions in reference.log, not {transition_count}"
        );
        let encoding = Encoding::new(&log, &pessimist_learn::infer_roles(task, &log));
        let networks = (0..knob("MEMBERS", 5.0) as u64).into_par_iter().map(|seed| train_network(&log, &encoding, seed)).collect();
        let episodes = select_episodes(&log, task.discount, encoding.has_disturbances());
        Ok(Self { log, encoding, networks, episodes })
    }

    /// The ID covers the trained weights, so scores from a CPU that rounds differently are never compared with these.
    pub fn compute_id(&self) -> String {
        let mut hasher = blake3::Hasher::new();
        hasher.update(format!("{:?}", self.episodes).as_bytes());
        for parameter in self.networks.iter().flat_map(Mlp::parameters) {
            hasher.update(&parameter.to_le_bytes());
        }
        format!("log-{VERSION}-{}", &hasher.finalize().to_hex()[..16])
    }

    /// Returns a lower estimate of the mean reward per step.
    pub fn score_policy(&self, policy: &Policy) -> Result<f64> {
        let (actual, expected) =
            ((policy.observation_count(), policy.action_count()), (self.log.observation_count, self.log.action_count));
        ensure!(actual == expected, "the policy has (observations, actions) = {actual:?}, but the task has {expected:?}");
        let returns: Vec<_> = self.networks.par_iter().map(|network| self.run_episodes(network, policy)).collect();
        let member_count = returns.len() as f64;
        let estimate_return = |episode_index: usize| {
            let values = || returns.iter().map(|returns| returns[episode_index]);
            let mean = values().sum::<f64>() / member_count;
            let variance = values().map(|value| (value - mean).powi(2)).sum::<f64>() / (member_count - 1.0);
            mean - knob("PENALTY", 1.0) * variance.sqrt()
        };
        let step_count: usize = self.episodes.iter().map(|episode| episode.step_count).sum();
        Ok((0..self.episodes.len()).map(estimate_return).sum::<f64>() / step_count as f64)
    }

    /// Returns each episode's sum of rewards, weighted by the probability that it has not terminated.
    fn run_episodes(&self, network: &Mlp, policy: &Policy) -> Vec<f64> {
        let Self { log, encoding, episodes, .. } = self;
        let mut states = Matrix::from_fn(episodes.len(), log.observation_count, |index, column| {
            log.get_observation(episodes[index].start_row)[column]
        });
        let mut inputs = Matrix::zeros(episodes.len(), encoding.count_inputs());
        let (mut policy_tape, mut model_tape) = (Tape::default(), Tape::default());
        let (mut returns, mut survivals) = (vec![0.0; episodes.len()], vec![1.0; episodes.len()]);
        for step in 0..episodes.iter().map(|episode| episode.step_count).max().unwrap_or(0) {
            let actions = policy.act_with_tape(&states, &mut policy_tape);
            let active_episodes = || episodes.iter().enumerate().filter(|(_, episode)| step < episode.step_count);
            // Without disturbances nothing is read from this row, and an episode may outlast its segment.
            let get_logged_next = |episode: &Episode| log.get_observation((episode.start_row + step + 1).min(log.count_rows() - 1));
            for (index, episode) in active_episodes() {
                let (state, action) = (states.row(index), actions.row(index));
                encoding.write_input(state, action, get_logged_next(episode), episode.series_index, inputs.row_mut(index));
            }
            let outputs = network.predict(&inputs, &mut model_tape);
            for (index, episode) in active_episodes() {
                let outcome = encoding.apply_output(outputs.row(index), get_logged_next(episode), states.row_mut(index));
                returns[index] += survivals[index] * f64::from(outcome.reward);
                survivals[index] *= f64::from(1.0 - outcome.terminal_probability);
            }
        }
        returns
    }
}

/// Cuts the log into stretches of twice the discount's horizon, and returns an even sample of them.
fn select_episodes(log: &Log, discount: f64, has_disturbances: bool) -> Vec<Episode> {
    let horizon = (2.0 / (1.0 - discount)).min(MAX_HORIZON_STEPS).round() as usize;
    let mut episodes = Vec::new();
    for segment in &log.segments {
        for start_row in segment.get_transition_rows().step_by(horizon) {
            let step_count = if has_disturbances { horizon.min((segment.end_row - 1 - start_row).max(1)) } else { horizon };
            episodes.push(Episode { start_row, step_count, series_index: segment.series_index });
        }
    }
    let count = episodes.len().min(MAX_EPISODE_COUNT);
    (0..count).map(|index| episodes[index * episodes.len() / count]).collect()
}
