//! What a dynamics network reads and predicts.
//!
//! It reads the state, the action and the disturbances' next change. It predicts the change of each
//! controlled observation, the reward, and the log-odds that the step is terminal.

use pessimist_task::{Log, Role};

/// The reward is what is scored, so its error counts more than an observation's.
const REWARD_WEIGHT: f32 = 30.0;

/// The logged distribution of one quantity.
#[derive(Clone, Copy)]
struct Distribution {
    mean: f32,
    deviation: f32,
    min: f32,
    max: f32,
}

impl Distribution {
    fn measure(values: impl Iterator<Item = f32> + Clone) -> Self {
        let count = values.clone().count().max(1) as f64;
        let mean = values.clone().map(f64::from).sum::<f64>() / count;
        let variance = values.clone().map(|value| (f64::from(value) - mean).powi(2)).sum::<f64>() / count;
        let (min, max) = values.fold((f32::MAX, f32::MIN), |(min, max), value| (min.min(value), max.max(value)));
        Self { mean: mean as f32, deviation: variance.sqrt() as f32, min, max }
    }

    /// A quantity that is constant in the log is hidden, since nothing can be learned about it.
    fn normalize(&self, value: f32) -> f32 {
        if self.deviation > 0.0 { (value - self.mean) / self.deviation } else { 0.0 }
    }

    fn denormalize(&self, value: f32) -> f32 {
        self.mean + value * self.deviation
    }
}

pub(super) struct Outcome {
    pub reward: f32,
    pub terminal_probability: f32,
}

pub(super) struct Encoding {
    observations: Vec<Distribution>,
    changes: Vec<Distribution>,
    actions: Vec<Distribution>,
    reward: Distribution,
    disturbance_indexes: Vec<usize>,
    controlled_indexes: Vec<usize>,

    has_terminals: bool,
}

impl Encoding {
    pub fn new(log: &Log, roles: &[Role]) -> Self {
        let rows = log.segments.iter().flat_map(|segment| segment.get_transition_rows());
        let rows_with_successor = log.segments.iter().flat_map(|segment| segment.start_row..segment.end_row - 1);
        let measure_observation =
            |index| Distribution::measure((0..log.count_rows()).map(|row| log.get_observation(row)[index]));
        let measure_change = |index: usize| {
            let get_change = |row| log.get_observation(row + 1)[index] - log.get_observation(row)[index];
            Distribution::measure(rows_with_successor.clone().map(get_change))
        };
        let measure_action = |index| Distribution::measure(rows.clone().map(|row| log.get_action(row)[index]));
        let list_indexes = |role| (0..roles.len()).filter(|&index| roles[index] == role).collect();
        Self {
            observations: (0..log.observation_count).map(measure_observation).collect(),
            changes: (0..log.observation_count).map(measure_change).collect(),
            actions: (0..log.action_count).map(measure_action).collect(),
            reward: Distribution::measure(rows.clone().map(|row| log.rewards[row])),
            disturbance_indexes: list_indexes(Role::Disturbance),
            controlled_indexes: list_indexes(Role::Controlled),
            has_terminals: log.segments.iter().any(|segment| segment.is_terminal),
        }
    }

    pub fn has_disturbances(&self) -> bool {
        !self.disturbance_indexes.is_empty()
    }

    pub fn get_reward_deviation(&self) -> f32 {
        self.reward.deviation
    }

    pub fn count_inputs(&self) -> usize {
        self.observations.len() + self.actions.len() + self.disturbance_indexes.len()
    }

    pub fn count_outputs(&self) -> usize {
        self.controlled_indexes.len() + 2
    }

    pub fn find_constant_action(&self) -> Option<usize> {
        self.actions.iter().position(|action| action.min == action.max)
    }

    pub fn normalize_action(&self, action: &[f32]) -> impl Iterator<Item = f32> {
        self.actions.iter().zip(action).map(|(distribution, &value)| distribution.normalize(value))
    }

    /// Writes the normalized state to the start of `input`.
    pub fn write_state(&self, state: &[f32], input: &mut [f32]) {
        for ((slot, distribution), &value) in input.iter_mut().zip(&self.observations).zip(state) {
            *slot = distribution.normalize(value);
        }
    }

    /// Reads only the disturbances of `next_state`.
    pub fn write_input(&self, state: &[f32], action: &[f32], next_state: &[f32], input: &mut [f32]) {
        self.write_state(state, input);
        let changes = self.disturbance_indexes.iter().map(|&index| self.normalize_change(state, next_state, index));
        let values = self.normalize_action(action).chain(changes);

        input[state.len()..].iter_mut().zip(values).for_each(|(slot, value)| *slot = value);
    }

    /// Writes the gradient of the loss of one transition. A terminal transition has no `next_state`.
    pub fn write_gradient(
        &self,
        output: &[f32],
        state: &[f32],
        next_state: Option<&[f32]>,
        reward: f32,
        gradient: &mut [f32],
    ) {
        let count = self.controlled_indexes.len();
        for (column, &index) in self.controlled_indexes.iter().enumerate() {
            gradient[column] =
                next_state.map_or(0.0, |next| output[column] - self.normalize_change(state, next, index));
        }
        gradient[count] = REWARD_WEIGHT * (output[count] - self.reward.normalize(reward));
        gradient[count + 1] = self.read_terminal_probability(output) - f32::from(next_state.is_none());
    }

    /// Advances `state` by one step, taking the disturbances from `logged_next_state`.
    pub fn apply_output(&self, output: &[f32], logged_next_state: &[f32], state: &mut [f32]) -> Outcome {
        for (&index, &change) in self.controlled_indexes.iter().zip(output) {
            let Distribution { min, max, .. } = self.observations[index];
            state[index] = (state[index] + self.changes[index].denormalize(change)).clamp(min, max);
        }
        self.disturbance_indexes.iter().for_each(|&index| state[index] = logged_next_state[index]);
        // A policy cannot earn more by leaving the data than any logged step earned.
        let reward = self.reward.denormalize(output[self.controlled_indexes.len()]).min(self.reward.max);
        Outcome { reward, terminal_probability: self.read_terminal_probability(output) }
    }

    fn normalize_change(&self, state: &[f32], next_state: &[f32], index: usize) -> f32 {
        self.changes[index].normalize(next_state[index] - state[index])
    }

    fn read_terminal_probability(&self, output: &[f32]) -> f32 {
        if self.has_terminals { 1.0 / (1.0 + (-output[output.len() - 1]).exp()) } else { 0.0 }
    }
}
