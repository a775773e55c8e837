//! The reference log in the standardized form that the models read.

use std::ops::Range;

use pessimist_nn::Matrix;
use pessimist_task::{Log, Role};

/// Changes are weaker inputs than levels, so that the models do not depend on them much.
const DISTURBANCE_CHANGE_SCALE: f32 = 1.0 / 3.0;
/// Each action has an exponential moving average at each of these rates, since its effect may reach no sensor for many
/// steps.
const MEMORY_RATES: [f32; 2] = [0.3, 0.08];

/// The logged distribution of one quantity.
#[derive(Clone, Copy)]
pub(super) struct Distribution {
    pub mean: f32,
    pub deviation: f32,
    pub min: f32,
    pub max: f32,
}

impl Distribution {
    pub fn from_values(values: impl Iterator<Item = f32> + Clone) -> Self {
        let count = values.clone().count().max(1) as f64;
        let mean = values.clone().map(f64::from).sum::<f64>() / count;
        let variance = values.clone().map(|value| (f64::from(value) - mean).powi(2)).sum::<f64>() / count;
        let (min, max) = values.fold((f32::MAX, f32::MIN), |(min, max), value| (min.min(value), max.max(value)));
        Self { mean: mean as f32, deviation: variance.sqrt() as f32, min, max }
    }

    /// A quantity that is constant in the log is hidden, since nothing can be learned about it.
    pub fn normalize_value(&self, value: f32) -> f32 {
        if self.min < self.max { (value - self.mean) / self.deviation } else { 0.0 }
    }

    pub fn denormalize_value(&self, value: f32) -> f32 {
        self.mean + value * self.deviation
    }
}

/// Standardizes each column, and returns its former distribution.
pub(super) fn normalize_columns(matrix: &mut Matrix) -> Vec<Distribution> {
    let distributions: Vec<_> = (0..matrix.get_column_count())
        .map(|column| Distribution::from_values((0..matrix.get_row_count()).map(|row| matrix[(row, column)])))
        .collect();
    for row in matrix.iterate_rows_mut() {
        row.iter_mut().zip(&distributions).for_each(|(value, column)| *value = column.normalize_value(*value));
    }
    distributions
}

pub(super) fn update_averages(averages: &mut [f32], action: &[f32]) {
    for (averages, rate) in averages.chunks_exact_mut(action.len()).zip(MEMORY_RATES) {
        averages.iter_mut().zip(action).for_each(|(average, value)| *average += rate * (value - *average));
    }
}

/// One row per transition.
pub(super) struct Transitions {
    /// The columns are `[observations, actions, next change of each disturbance, averages of past actions]`.
    pub inputs: Matrix,
    /// The raw distribution of each column of `inputs` before the averages.
    pub distributions: Vec<Distribution>,
    /// The change of each controlled observation, in the unit of `inputs`. It is 0 in a terminal transition. If
    /// none is controlled, there is one column of zeros, since a network needs an output.
    pub changes: Matrix,
    pub rewards: Vec<f32>,
    pub terminals: Vec<bool>,
    /// The rows of each of the log's segments.
    pub segments: Vec<Range<usize>>,
    pub action_columns: Range<usize>,
    pub controlled_columns: Vec<usize>,
    pub disturbance_columns: Vec<usize>,
}

impl Transitions {
    pub fn new(log: &Log, roles: &[Role]) -> Self {
        let (controlled_columns, disturbance_columns): (Vec<usize>, Vec<usize>) =
            (0..roles.len()).partition(|&column| roles[column] == Role::Controlled);
        let (mut inputs, mut changes, mut rewards) = (Vec::new(), Vec::new(), Vec::new());
        let (mut terminals, mut segments) = (Vec::new(), Vec::new());
        for segment in &log.segments {
            segments.push(rewards.len()..rewards.len() + segment.get_transition_rows().len());
            for row in segment.get_transition_rows() {
                let [state, next_state] = [row, (row + 1).min(segment.end_row - 1)].map(|row| log.get_observation(row));
                let get_change = |&column: &usize| next_state[column] - state[column];
                inputs.extend(state.iter().chain(log.get_action(row)));
                inputs.extend(disturbance_columns.iter().map(get_change));
                changes.extend(controlled_columns.iter().map(get_change));
                rewards.push(log.rewards[row]);
                terminals.push(row + 1 == segment.end_row);
            }
        }
        let action_columns = log.observation_count..log.observation_count + log.action_count;
        let mut inputs = Matrix::from_vec(rewards.len(), action_columns.end + disturbance_columns.len(), inputs);
        let distributions = normalize_columns(&mut inputs);
        let mut rows = Vec::new();
        for segment in &segments {
            let mut averages = inputs.get_row(segment.start)[action_columns.clone()].repeat(MEMORY_RATES.len());
            for input in segment.clone().map(|row| inputs.get_row(row)) {
                rows.extend(&input[..action_columns.end]);
                rows.extend(input[action_columns.end..].iter().map(|change| change * DISTURBANCE_CHANGE_SCALE));
                rows.extend(&averages);
                update_averages(&mut averages, &input[action_columns.clone()]);
            }
        }
        let inputs = Matrix::from_vec(rewards.len(), rows.len() / rewards.len(), rows);
        let changes = Matrix::from_fn(rewards.len(), controlled_columns.len().max(1), |row, index| {
            controlled_columns.get(index).map_or(0.0, |&column| {
                Distribution { mean: 0.0, ..distributions[column] }
                    .normalize_value(changes[row * controlled_columns.len() + index])
            })
        });
        Self {
            inputs,
            distributions,
            changes,
            rewards,
            terminals,
            segments,
            action_columns,
            controlled_columns,
            disturbance_columns,
        }
    }

    pub fn count_rows(&self) -> usize {
        self.rewards.len()
    }

    pub fn has_disturbances(&self) -> bool {
        !self.disturbance_columns.is_empty()
    }
}
