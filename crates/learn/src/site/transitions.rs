//! A site's transitions in the form that its dynamics models read.

use std::ops::Range;

use pessimist_nn::Matrix;
use pessimist_task::{Log, Role};
use serde::{Deserialize, Serialize};

use crate::scaling::{Coordinates, Scaling};
use crate::statistics::compute_column_root_mean_squares;
use crate::{Ablation, Settings};

/// Each controlled observation has a moving average at each of these rates. A rate of 1 gives its previous value.
const OBSERVATION_RATES: [f32; 2] = [1.0, 0.15];
/// The same for each action, whose effect may reach no sensor for many steps.
const ACTION_RATES: [f32; 2] = [0.3, 0.08];

/// The columns of a model input: `[observations, memory, actions, next change of each disturbance, recency]`. The
/// first two groups are the state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Columns {
    pub observation_count: usize,
    pub action_count: usize,
    pub controlled: Vec<usize>,
    pub disturbances: Vec<usize>,
    /// The source column and the rate of each exponential moving average. The averages stand in for state that no
    /// sensor shows, such as the temperature of water that is still in a pipe.
    pub memory: Vec<(usize, f32)>,
    has_recency: bool,
}

impl Columns {
    pub fn new(roles: &[Role], action_count: usize, settings: &Settings) -> Self {
        let (controlled, disturbances): (Vec<usize>, _) =
            (0..roles.len()).partition(|&at| roles[at] == Role::Controlled);
        let mut memory = Vec::new();
        if !settings.is_ablated(Ablation::Memory) {
            memory.extend(
                OBSERVATION_RATES.iter().flat_map(|&rate| controlled.iter().map(move |&source| (source, rate))),
            );
            let first_action = roles.len() + memory.len() + ACTION_RATES.len() * action_count;
            memory.extend(
                ACTION_RATES.iter().flat_map(|&rate| (0..action_count).map(move |at| (first_action + at, rate))),
            );
        }
        let has_recency = !settings.is_ablated(Ablation::Recency);
        Self { observation_count: roles.len(), action_count, controlled, disturbances, memory, has_recency }
    }

    pub fn get_memory(&self) -> Range<usize> {
        self.observation_count..self.observation_count + self.memory.len()
    }

    pub fn count_state_columns(&self) -> usize {
        self.get_memory().end
    }

    pub fn get_actions(&self) -> Range<usize> {
        self.count_state_columns()..self.count_state_columns() + self.action_count
    }

    pub fn get_disturbance_changes(&self) -> Range<usize> {
        self.get_actions().end..self.get_actions().end + self.disturbances.len()
    }

    pub fn count_input_columns(&self) -> usize {
        self.get_recency() + 1
    }

    /// Recency grows with a row's time. Rollouts set it to the newest row's, so they see today's plant and prices.
    pub fn get_recency(&self) -> usize {
        self.get_disturbance_changes().end
    }

    /// Moves each moving average in `memory` toward its source in `input`.
    pub fn update_memory(&self, memory: &mut [f32], input: &[f32]) {
        memory
            .iter_mut()
            .zip(&self.memory)
            .for_each(|(value, &(source, rate))| *value += rate * (input[source] - *value));
    }
}

/// What follows a transition in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Successor {
    NextRow,
    /// The segment ends, though the process went on.
    Unknown,
    Terminal,
}

/// One row per transition, in the site's coordinates.
pub struct Transitions {
    pub inputs: Matrix,
    /// The change of each controlled observation, then the reward.
    pub outcomes: Matrix,
    pub successors: Vec<Successor>,
    pub segment_starts: Vec<usize>,
    /// The unit of each disturbance change in `inputs`.
    pub change_deviations: Vec<f32>,
    /// Rewards in `outcomes` are divided by this, and not centered, since their level matters for termination.
    pub reward_deviation: f32,
}

impl Transitions {
    pub fn new(log: &Log, coordinates: &Coordinates, columns: &Columns) -> Self {
        let count = log.count_transitions();
        let mut inputs = Matrix::create_zeros(count, columns.count_input_columns());
        let mut outcomes = Matrix::create_zeros(count, columns.controlled.len() + 1);
        let (mut successors, mut segment_starts) = (Vec::with_capacity(count), Vec::new());
        let reward_deviation = Scaling::fit_values(&log.rewards, &Scaling::create_identity(1)).deviation[0];
        for segment in &log.segments {
            segment_starts.push(successors.len());
            let mut memory = Vec::new();
            for row in segment.get_transition_rows() {
                let (input, outcome) = (inputs.get_row_mut(successors.len()), outcomes.get_row_mut(successors.len()));
                let (observation, actions) = (0..columns.observation_count, columns.get_actions());
                input[observation.clone()].copy_from_slice(log.get_observation(row));
                coordinates.observation.normalize_rows(&mut input[observation]);
                input[actions.clone()].copy_from_slice(log.get_action(row));
                coordinates.action.normalize_rows(&mut input[actions]);
                if row == segment.start_row {
                    memory = columns.memory.iter().map(|&(source, _)| input[source]).collect();
                }
                input[columns.get_memory()].copy_from_slice(&memory);
                columns.update_memory(&mut memory, input);

                let (current, next) =
                    (log.get_observation(row), log.get_observation((row + 1).min(segment.end_row - 1)));
                let get_change =
                    |&index: &usize| (next[index] - current[index]) / coordinates.observation.deviation[index];
                let changes = input[columns.get_disturbance_changes()].iter_mut();
                changes.zip(&columns.disturbances).for_each(|(change, index)| *change = get_change(index));
                outcome.iter_mut().zip(&columns.controlled).for_each(|(change, index)| *change = get_change(index));
                outcome[columns.controlled.len()] = log.rewards[row] / reward_deviation;
                successors.push(Successor::NextRow);
            }
            if let Some(last) = successors.last_mut() {
                *last = if segment.is_terminal { Successor::Terminal } else { Successor::Unknown };
            }
        }
        for (row, input) in inputs.iterate_rows_mut().enumerate() {
            // The power gives the newest rows the finest resolution, and the offset centers the column.
            input[columns.get_recency()] =
                f32::from(columns.has_recency) * (((row + 1) as f32 / count as f32).powi(4) - 0.2);
        }
        // Changes are weaker inputs than levels, so that the models do not depend on them much.
        let sizes = compute_column_root_mean_squares(&inputs);
        let change_deviations: Vec<f32> =
            sizes[columns.get_disturbance_changes()].iter().map(|size| 3.0 * size + 1e-6).collect();
        for input in inputs.iterate_rows_mut() {
            let changes = input[columns.get_disturbance_changes()].iter_mut();
            changes.zip(&change_deviations).for_each(|(change, deviation)| *change /= deviation);
        }
        Self { inputs, outcomes, successors, segment_starts, change_deviations, reward_deviation }
    }

    pub fn count_rows(&self) -> usize {
        self.successors.len()
    }

    pub fn get_terminal_rate(&self) -> f32 {
        let terminal_count = self.successors.iter().filter(|&&successor| successor == Successor::Terminal).count();
        terminal_count as f32 / self.count_rows() as f32
    }

    /// Returns the observations, with zeros in all but the `visible` columns.
    pub fn get_observations(&self, observation_count: usize, visible: &[usize]) -> Matrix {
        let mut observations = Matrix::create_zeros(self.count_rows(), observation_count);
        for (observation, input) in observations.iterate_rows_mut().zip(self.inputs.iterate_rows()) {
            visible.iter().for_each(|&column| observation[column] = input[column]);
        }
        observations
    }
}
