//! A reference check for an alliance without a simulator: the policy runs in models learned from the reference log.
//!
//! Disturbances such as weather are replayed from the log, and the models predict only what the actions influence.
//! Each model of an ensemble runs every episode by itself. The models agree where the log has data and drift apart
//! elsewhere, so their spread is subtracted from the score. `journal/log-only-check.md` has the measurements.

mod encoding;
mod support;
mod training;

use anyhow::{Result, ensure};
use pessimist_nn::{Matrix, Mlp, Policy, Tape};
use pessimist_task::{Log, Task};
use rayon::prelude::*;

use self::encoding::Encoding;
use self::support::ConditionalRanges;
use self::training::{Transition, train_network};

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
    
}

pub(crate) struct LogModel {
    log: Log,
    encoding: Encoding,
    networks: Vec<Mlp>,
    ranges: [ConditionalRanges; 2],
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
        let networks = (0..knob("MEMBERS", 5.0) as u64).into_par_iter().map(|seed| train_dynamics(&log, &encoding, seed)).collect();
let (state_columns, action_columns) = (0..log.observation_count, log.observation_count..log.observation_count + log.action_count);
let given = if knob("AGD",0.0)>0.0 { encoding.disturbance_indexes.clone() } else { state_columns.collect() };
let ranges = [ConditionalRanges::train(&log, &encoding, given, action_columns.collect()),
ConditionalRanges::train(&log, &encoding, encoding.disturbance_indexes.clone(), encoding.controlled_indexes.clone())];
        let episodes = select_episodes(&log, task.discount, encoding.has_disturbances());
        if knob("DEBUG",0.0)>0.0 { eprintln!("{:?}", encoding.controlled_indexes); }
Ok(Self { log, encoding, networks, ranges, episodes })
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
            mean - knob("PENALTY", 0.0) * variance.sqrt()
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
        let debug = knob("DEBUG",0.0)>0.0; let mut range_tape = Tape::default(); let [pa, ps, pw] = [knob("PA", 0.0), knob("PS", 0.0), knob("POW", 1.0)].map(|v| v as f32);
let (mut returns, mut survivals) = (vec![0.0; episodes.len()], vec![1.0; episodes.len()]);
        for step in 0..episodes.iter().map(|episode| episode.step_count).max().unwrap_or(0) {
            let mut actions = policy.act_with_tape(&states, &mut policy_tape);
if debug && std::ptr::eq(network, &self.networks[0]) {
  let act: Vec<_> = episodes.iter().enumerate().filter(|(_, e)| step < e.step_count).collect();
  for (i, e) in &act { actions.row_mut(*i).copy_from_slice(log.get_action(e.start_row + step)); }
  if [1, 10, 50, 200].contains(&step) { let errs: Vec<_> = encoding.controlled_indexes.iter().map(|&c| (act.iter().map(|(i, e)| (states[(*i, c)] - log.get_observation(e.start_row + step)[c]).powi(2)).sum::<f32>() / act.len() as f32).sqrt()).collect(); eprintln!("{step} {errs:.3?}"); }
}
            let active_episodes = || episodes.iter().enumerate().filter(|(_, episode)| step < episode.step_count);
            // Without disturbances nothing is read from this row, and an episode may outlast its segment.
            let get_logged_next = |episode: &Episode| log.get_observation((episode.start_row + step + 1).min(log.count_rows() - 1));
            for (index, episode) in active_episodes() {
                let (state, action) = (states.row(index), actions.row(index));
                encoding.write_input(state, action, get_logged_next(episode),  inputs.row_mut(index));
            }
            let mut distances = [vec![0.0; episodes.len()], vec![0.0; episodes.len()]];
for (ranges, distances) in self.ranges.iter().zip(&mut distances) { ranges.add_distances(&inputs, &mut range_tape, distances); }
let outputs = network.predict(&inputs, &mut model_tape);
            for (index, episode) in active_episodes() {
                let outcome = encoding.apply_output(outputs.row(index), get_logged_next(episode), states.row_mut(index));
                returns[index] += survivals[index] * f64::from(outcome.reward - encoding.get_reward_deviation() * (pa * distances[0][index].powf(pw) + ps * distances[1][index].powf(pw)));
                survivals[index] *= f64::from(1.0 - outcome.terminal_probability);
            }
        }
        returns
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
    train_network(log, &widths, knob("STEPS", 20000.0) as usize, seed, write_input, write_gradient)
}

/// Cuts the log into stretches of twice the discount's horizon, and returns an even sample of them.
fn select_episodes(log: &Log, discount: f64, has_disturbances: bool) -> Vec<Episode> {
    let horizon = (2.0 / (1.0 - discount)).min(knob("H", MAX_HORIZON_STEPS)).round() as usize;
    let mut episodes = Vec::new();
    for segment in &log.segments {
        for start_row in segment.get_transition_rows().step_by(horizon) {
            let step_count = if has_disturbances { horizon.min((segment.end_row - 1 - start_row).max(1)) } else { horizon };
            episodes.push(Episode { start_row, step_count });
        }
    }
    let count = episodes.len().min(knob("EP", MAX_EPISODE_COUNT as f64) as usize);
    (0..count).map(|index| episodes[index * episodes.len() / count]).collect()
}
