//! A reference check for an alliance without a simulator: the policy runs in models learned from the reference log.
//!
//! Disturbances such as weather are replayed from the log, and the models predict only what the actions influence.
//! The models cannot know what happens outside the log, so steps beyond its envelope are penalized, as in MOPO
//! (Yu et al., 2020). `journal/log-only-check.md` has the measurements behind the constants.

mod baseline;
mod ensemble;
mod envelope;
mod roles;
mod training;
mod transitions;

use std::ops::Range;

use anyhow::{Result, bail, ensure};
use pessimist_nn::{Matrix, Policy, Tape};
use pessimist_task::{Log, Task};
use rayon::prelude::*;

use self::baseline::Baseline;
use self::ensemble::{Ensemble, Member};
use self::envelope::Envelope;
use self::transitions::{Distribution, Transitions, update_averages};

/// Change this with anything that changes a score but not the networks, because scores are cached by check ID.
const VERSION: u32 = 2;
const MIN_TRANSITION_COUNT: usize = 2_000;
const MAX_EPISODE_COUNT: usize = 128;
const MAX_HORIZON_STEPS: f64 = 500.0;
/// The mean absolute deviations of the reward that a step loses for each unit of excess over the envelope.
const PENALTY_WEIGHT: f32 = 6.0;
/// The mean number of planes tested per step. A larger envelope is tested at an interval of several steps.
const PLANES_PER_STEP: usize = 64;
/// The logged reward's mean is moved to within this many standard deviations of 0: see `compute_score_offset`.
const MAX_SCORE_LEVEL: f32 = 3.0;
/// How far a controlled observation may leave its logged range, in standard deviations.
const RANGE_MARGIN: f32 = 1.0;
/// A logged extreme is a physical bound, such as an empty tank, if this many rows hold exactly that value.
const MIN_BOUND_ROW_COUNT: usize = 10;

/// A stretch of the log whose first state and disturbances a rollout uses.
#[derive(Clone, Debug)]
struct Episode {
    start_row: usize,
    /// The steps before these let the policy replace the operator's state with its own.
    scored_steps: Range<usize>,
}

pub(crate) struct LogModel {
    transitions: Transitions,
    baseline: Baseline,
    ensemble: Ensemble,
    envelope: Envelope,
    episodes: Vec<Episode>,
    /// The standardized range of each controlled observation.
    bounds: Vec<[f32; 2]>,
    reward: Distribution,
}

impl LogModel {
    /// The result does not depend on the number of threads.
    pub fn from_log(task: &Task, log: &Log) -> Result<Self> {
        let transition_count = log.count_transitions();
        ensure!(
            transition_count >= MIN_TRANSITION_COUNT,
            "the log-only check needs {MIN_TRANSITION_COUNT} transitions, but reference.log has {transition_count}"
        );
        let transitions = Transitions::new(log, &roles::vote_on_roles(task, log));
        let actions = &transitions.distributions[transitions.action_columns.clone()];
        if let Some(index) = actions.iter().position(|action| action.min == action.max) {
            bail!("{} never varies in reference.log, so the log-only check cannot judge it", task.actions[index].name);
        }
        let baseline = Baseline::from_transitions(&transitions);
        Ok(Self {
            ensemble: Ensemble::from_transitions(&transitions, &baseline),
            envelope: Envelope::from_transitions(&transitions, &baseline),
            episodes: select_episodes(&transitions, task.discount),
            bounds: transitions.controlled_columns.iter().map(|&column| find_bounds(&transitions, column)).collect(),
            reward: Distribution::from_values(transitions.rewards.iter().copied()),
            transitions,
            baseline,
        })
    }

    /// The ID covers the trained weights, so scores from a CPU that rounds differently are never compared with these.
    pub fn compute_id(&self) -> String {
        let mut hasher = blake3::Hasher::new();
        hasher.update(format!("{:?}", self.episodes).as_bytes());
        for parameter in self.ensemble.iterate_parameters().chain(&self.baseline.means) {
            hasher.update(&parameter.to_le_bytes());
        }
        format!("log-{VERSION}-{}", &hasher.finalize().to_hex()[..16])
    }

    /// Returns the mean penalized reward per step, less the offset.
    pub fn score_policy(&self, policy: &Policy) -> Result<f64> {
        let actual = (policy.get_observation_count(), policy.get_action_count());
        let expected = (self.transitions.action_columns.start, self.transitions.action_columns.len());
        ensure!(
            actual == expected,
            "the policy has (observations, actions) = {actual:?}, but the task has {expected:?}"
        );
        let totals: Vec<_> = self.ensemble.members.par_iter().map(|member| self.run_episodes(member, policy)).collect();
        let step_count: usize = self.episodes.iter().map(|episode| episode.scored_steps.len()).sum();
        Ok(totals.iter().sum::<f64>() / (step_count * totals.len()) as f64 - self.compute_score_offset())
    }

    /// The gate's tolerance is relative, so a large unavoidable cost would hide every regression. Returns the part of
    /// the mean reward that is far beyond the differences that operators made under equal disturbances.
    fn compute_score_offset(&self) -> f64 {
        let max_level = MAX_SCORE_LEVEL * self.baseline.residual_distribution.deviation;
        let offset = self.reward.mean - self.reward.mean.clamp(-max_level, max_level);
        // Where episodes terminate, the policy decides how much of the mean reward it earns.
        let is_unavoidable = self.transitions.has_disturbances() && !self.transitions.terminals.contains(&true);
        if is_unavoidable { offset.into() } else { 0.0 }
    }

    /// Returns the sum of all steps' rewards, each weighted by the probability that its episode has not terminated.
    fn run_episodes(&self, member: &Member, policy: &Policy) -> f64 {
        let Self { transitions, baseline, ensemble, envelope, episodes, .. } = self;
        let Transitions { distributions, action_columns, .. } = transitions;
        let mut inputs = Matrix::default();
        let start_rows: Vec<_> = episodes.iter().map(|episode| episode.start_row).collect();
        inputs.gather_rows(&transitions.inputs, &start_rows, transitions.inputs.get_column_count());
        let (mut policy_tape, mut dynamics_tapes, mut reward_tapes): (Tape, _, _) = Default::default();
        let (mut total, mut survivals) = (0.0, vec![1.0; episodes.len()]);
        let penalty_interval = envelope.count_planes().div_ceil(PLANES_PER_STEP);
        for step in 0..episodes.iter().map(|episode| episode.scored_steps.end).max().unwrap_or(0) {
            // Without disturbances an episode may outlast the log, but then every row has the same baseline.
            let get_row = |index: usize| (episodes[index].start_row + step).min(transitions.count_rows() - 1);
            for (index, input) in inputs.iterate_rows_mut().enumerate() {
                let columns =
                    transitions.disturbance_columns.iter().copied().chain(action_columns.end..distributions.len());
                columns.for_each(|column| input[column] = transitions.inputs[(get_row(index), column)]);
            }
            let observations = Matrix::from_fn(episodes.len(), action_columns.start, |index, column| {
                distributions[column].denormalize_value(inputs[(index, column)])
            });
            let actions = policy.compute_actions_with_tape(&observations, &mut policy_tape);
            for (input, action) in inputs.iterate_rows_mut().zip(actions.iterate_rows()) {
                for (column, &value) in action_columns.clone().zip(action) {
                    input[column] = distributions[column].normalize_value(value);
                }
            }
            let changes = ensemble.predict_changes(member, &inputs, &mut dynamics_tapes);
            let outcomes = ensemble.predict_outcomes(member, &inputs, &mut reward_tapes);
            for (index, (input, outcome)) in inputs.iterate_rows_mut().zip(outcomes).enumerate() {
                if episodes[index].scored_steps.contains(&step) {
                    // A policy cannot earn more by leaving the data than any logged step earned. Unlike `min`,
                    // `clamp` keeps a NaN.
                    let reward = (baseline.means[get_row(index)] + outcome.residual).clamp(f32::MIN, self.reward.max);
                    let excess =
                        if (step + index) % penalty_interval == 0 { envelope.measure_excess(input) } else { 0.0 };
                    let penalty =
                        PENALTY_WEIGHT * baseline.deviations[get_row(index)] * excess * penalty_interval as f32;
                    total += survivals[index] * f64::from(reward - penalty);
                }
                survivals[index] *= f64::from(1.0 - outcome.terminal_probability);
                for ((&column, &[min, max]), change) in
                    transitions.controlled_columns.iter().zip(&self.bounds).zip(changes.get_row(index))
                {
                    input[column] = (input[column] + change).clamp(min, max);
                }
                let (current, averages) = input.split_at_mut(distributions.len());
                update_averages(averages, &current[action_columns.clone()]);
            }
        }
        total
    }
}

fn find_bounds(transitions: &Transitions, column: usize) -> [f32; 2] {
    let distribution = transitions.distributions[column];
    [(distribution.min, -RANGE_MARGIN), (distribution.max, RANGE_MARGIN)].map(|(extreme, margin)| {
        let extreme = distribution.normalize_value(extreme);
        let row_count = transitions.inputs.iterate_rows().filter(|input| input[column] == extreme).count();
        if row_count >= MIN_BOUND_ROW_COUNT { extreme } else { extreme + margin }
    })
}

/// Cuts the log into stretches of twice the discount's horizon, and returns an even sample of them.
fn select_episodes(transitions: &Transitions, discount: f64) -> Vec<Episode> {
    let horizon = (2.0 / (1.0 - discount)).min(MAX_HORIZON_STEPS).round() as usize;
    let mut episodes = Vec::new();
    for segment in &transitions.segments {
        for start_row in segment.clone().step_by(horizon) {
            let step_count = horizon.min(segment.end - start_row);
            let scored_steps = if transitions.has_disturbances() { step_count / 4..step_count } else { 0..horizon };
            episodes.push(Episode { start_row, scored_steps });
        }
    }
    let count = episodes.len().min(MAX_EPISODE_COUNT);
    (0..count).map(|index| episodes[index * episodes.len() / count].clone()).collect()
}
