//! A network with its input scaling and action limits: the function that a policy file holds.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Error, Matrix, Mlp, Tape, are_all_finite};

/// The fraction of a step by which the last grid value may exceed `action_max` through rounding errors.
const STEP_TOLERANCE: f32 = 1e-3;
/// The magnitude above which an input counts as non-finite, since it could overflow in the network.
pub(crate) const MAX_INPUT_MAGNITUDE: f32 = 1e6;

/// Maps observations to actions, both in raw units:
///
/// ```text
/// input  = (observation - observation_offset) * observation_scale
/// action = clamp(center + network(input) * half_range, action_min, action_max)
/// ```
///
/// Network outputs of -1 and 1 map to `action_min` and `action_max`. An `observation_scale` of 0 hides a sensor.
#[derive(Clone, Debug, PartialEq)]
pub struct Policy {
    /// Stored in the ONNX file's `metadata_props`. The key `pessimist.architecture` is reserved and not stored.
    pub metadata: BTreeMap<String, String>,
    network: Mlp,
    observation_offset: Vec<f32>,
    observation_scale: Vec<f32>,
    action_space: ActionSpace,
    /// The lower and the upper bounds of the observations for which the policy is valid.
    valid_range: [Vec<f32>; 2],
}

/// The limits of each action, and the step of its grid from `min`. A step of 0 means continuous.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ActionSpace {
    pub min: Vec<f32>,
    pub max: Vec<f32>,
    pub steps: Vec<f32>,
}

impl ActionSpace {
    /// Clamps one row of actions to the limits, and rounds it to the steps.
    pub fn limit_actions(&self, actions: &mut [f32]) {
        for (index, value) in actions.iter_mut().enumerate() {
            let (min, max) = (self.min[index], self.max[index]);
            *value = value.clamp(min, max);
            if let Some((inverse_step, max_index)) = self.get_grid(index) {
                let step_index = ((*value - min) * inverse_step + 0.5).floor().min(max_index);
                *value = (min + step_index * self.steps[index]).min(max);
            }
        }
    }

    /// Returns the inverse step and the highest grid index of a stepped action.
    pub(crate) fn get_grid(&self, index: usize) -> Option<(f32, f32)> {
        let inverse_step = (self.steps[index] > 0.0).then(|| self.steps[index].recip())?;
        Some((inverse_step, ((self.max[index] - self.min[index]) * inverse_step + STEP_TOLERANCE).floor()))
    }
}

impl Policy {
    /// Refuses lengths that do not match `network`, non-finite values, and `action_min` above `action_max`.
    pub fn new(
        network: Mlp,
        observation_offset: Vec<f32>,
        observation_scale: Vec<f32>,
        action_min: Vec<f32>,
        action_max: Vec<f32>,
    ) -> Result<Self, Error> {
        let architecture = network.get_architecture();
        for (name, values, expected) in [
            ("parameters", network.get_parameters(), architecture.count_parameters()),
            ("observation_offset", &observation_offset, architecture.input_width),
            ("observation_scale", &observation_scale, architecture.input_width),
            ("action_min", &action_min, architecture.output_width),
            ("action_max", &action_max, architecture.output_width),
        ] {
            if values.len() != expected {
                return Err(Error::InvalidPolicy(format!("{name} has {} values, expected {expected}", values.len())));
            }
            if !are_all_finite(values) {
                return Err(Error::InvalidPolicy(format!("{name} holds a non-finite value")));
            }
        }
        if let Some((min, max)) = action_min.iter().zip(&action_max).find(|(min, max)| min > max) {
            return Err(Error::InvalidPolicy(format!("action_min {min} exceeds action_max {max}")));
        }
        let action_space = ActionSpace { steps: vec![0.0; action_min.len()], min: action_min, max: action_max };
        let valid_range = [f32::MIN, f32::MAX].map(|bound| vec![bound; observation_offset.len()]);
        Ok(Self {
            metadata: BTreeMap::new(),
            network,
            observation_offset,
            observation_scale,
            action_space,
            valid_range,
        })
    }

    /// Sets the lower and the upper bounds of the observations for which the policy is valid.
    pub fn with_valid_range(self, valid_range: [Vec<f32>; 2]) -> Result<Self, Error> {
        let count = self.get_observation_count();
        if valid_range.iter().any(|bounds| bounds.len() != count || !are_all_finite(bounds)) {
            return Err(Error::InvalidPolicy(format!("valid_range is {valid_range:?}, expected {count} finite pairs")));
        }
        Ok(Self { valid_range, ..self })
    }

    pub(crate) fn get_valid_range(&self) -> &[Vec<f32>; 2] {
        &self.valid_range
    }

    /// Returns the ONNX file's output `is_valid`: whether `observation` is finite and within the valid range.
    pub fn is_valid(&self, observation: &[f32]) -> bool {
        observation.iter().enumerate().all(|(index, value)| {
            ((value - self.observation_offset[index]) * self.observation_scale[index]).abs() < MAX_INPUT_MAGNITUDE
                && (self.valid_range[0][index]..=self.valid_range[1][index]).contains(value)
        })
    }

    /// Rounds each action to the nearest `action_min + n * step` within its limits. A step of 0 means continuous.
    pub fn with_action_steps(self, steps: Vec<f32>) -> Result<Self, Error> {
        let action_count = self.get_action_count();
        if steps.len() != action_count || steps.iter().any(|&step| step != 0.0 && !(step > 0.0 && step.is_normal())) {
            let message =
                format!("the action steps are {steps:?}, expected {action_count} finite values of at least 0");
            return Err(Error::InvalidPolicy(message));
        }
        Ok(Self { action_space: ActionSpace { steps, ..self.action_space }, ..self })
    }

    /// Returns the same function, limited to `min` and `max` in place of the current limits. The steps count from `min`.
    pub fn with_action_limits(self, min: Vec<f32>, max: Vec<f32>) -> Result<Self, Error> {
        let Self { metadata, network, observation_offset, observation_scale, action_space: old, valid_range } = self;
        let mut policy = Self::new(network, observation_offset, observation_scale, min, max)?;
        let layer = policy.network.get_architecture().iterate_layers().last().expect("a network has a layer");
        let parameters = policy.network.get_parameters_mut();
        for action in 0..old.min.len() {
            let [(old_center, old_half_range), (center, half_range)] = [&old, &policy.action_space]
                .map(|space| compute_center_and_half_range(space.min[action], space.max[action]));
            // An action with one permitted value does not depend on its output.
            if half_range > 0.0 {
                let factor = old_half_range / half_range;
                let weights = &mut parameters[layer.get_weight_range()][action * layer.input_width..];
                weights[..layer.input_width].iter_mut().for_each(|weight| *weight *= factor);
                let bias = &mut parameters[layer.get_bias_range()][action];
                *bias = *bias * factor + (old_center - center) / half_range;
            }
        }
        Self { metadata, valid_range, ..policy }.with_action_steps(old.steps)
    }

    pub fn get_action_space(&self) -> &ActionSpace {
        &self.action_space
    }

    pub fn get_network(&self) -> &Mlp {
        &self.network
    }

    pub fn get_observation_count(&self) -> usize {
        self.observation_offset.len()
    }

    pub fn get_action_count(&self) -> usize {
        self.action_space.min.len()
    }

    pub fn get_observation_offset(&self) -> &[f32] {
        &self.observation_offset
    }

    pub fn get_observation_scale(&self) -> &[f32] {
        &self.observation_scale
    }

    pub fn get_action_min(&self) -> &[f32] {
        &self.action_space.min
    }

    pub fn get_action_max(&self) -> &[f32] {
        &self.action_space.max
    }

    /// Returns one row of actions for each row of `observations`. A non-finite value gives NaN actions here, whereas
    /// the ONNX file replaces it by its `observation_offset`.
    pub fn compute_actions(&self, observations: &Matrix) -> Matrix {
        self.compute_actions_with_tape(observations, &mut Tape::default())
    }

    /// [`Self::compute_actions`] for loops: the network's scratch memory is reused.
    pub fn compute_actions_with_tape(&self, observations: &Matrix, tape: &mut Tape) -> Matrix {
        assert_eq!(observations.get_column_count(), self.get_observation_count(), "observation count");
        let mut input = observations.clone();
        for row in input.iterate_rows_mut() {
            for ((value, offset), scale) in row.iter_mut().zip(&self.observation_offset).zip(&self.observation_scale) {
                *value = (*value - offset) * scale;
            }
        }
        let mut actions = self.network.predict_output(&input, tape).clone();
        for (row, observation) in actions.iterate_rows_mut().zip(observations.iterate_rows()) {
            for ((value, &min), &max) in row.iter_mut().zip(&self.action_space.min).zip(&self.action_space.max) {
                let (center, half_range) = compute_center_and_half_range(min, max);
                *value = *value * half_range + center;
            }
            self.action_space.limit_actions(row);
            if !observation.iter().fold(true, |are_finite, value| are_finite & value.is_finite()) {
                row.fill(f32::NAN);
            }
        }
        actions
    }
}

pub(crate) fn compute_center_and_half_range(min: f32, max: f32) -> (f32, f32) {
    (0.5 * max + 0.5 * min, 0.5 * max - 0.5 * min)
}
