//! A network with its input scaling and action limits: the function that a policy file holds.

use std::collections::BTreeMap;

use crate::{Error, Matrix, Mlp, Tape, are_all_finite};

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
    action_min: Vec<f32>,
    action_max: Vec<f32>,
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
        Ok(Self { metadata: BTreeMap::new(), network, observation_offset, observation_scale, action_min, action_max })
    }

    pub fn get_network(&self) -> &Mlp {
        &self.network
    }

    pub fn get_observation_count(&self) -> usize {
        self.observation_offset.len()
    }

    pub fn get_action_count(&self) -> usize {
        self.action_min.len()
    }

    pub fn get_observation_offset(&self) -> &[f32] {
        &self.observation_offset
    }

    pub fn get_observation_scale(&self) -> &[f32] {
        &self.observation_scale
    }

    pub fn get_action_min(&self) -> &[f32] {
        &self.action_min
    }

    pub fn get_action_max(&self) -> &[f32] {
        &self.action_max
    }

    /// Returns one row of actions for each row of `observations`. A row with a NaN gives NaN actions.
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
        for row in actions.iterate_rows_mut() {
            for ((value, &min), &max) in row.iter_mut().zip(&self.action_min).zip(&self.action_max) {
                let (center, half_range) = compute_center_and_half_range(min, max);
                *value = (*value * half_range + center).clamp(min, max);
            }
        }
        actions
    }
}

pub(crate) fn compute_center_and_half_range(min: f32, max: f32) -> (f32, f32) {
    (0.5 * max + 0.5 * min, 0.5 * max - 0.5 * min)
}
