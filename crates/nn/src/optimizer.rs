//! Parameter updates.

use crate::kernels::{AdamStep, get_kernels};
use crate::{Error, TensorMap};

const FIRST_DECAY: f32 = 0.9;
const SECOND_DECAY: f32 = 0.999;
const EPSILON: f32 = 1e-8;

/// Adam (Kingma and Ba, 2015) with the paper's constants and decoupled weight decay (Loshchilov and Hutter, 2019).
#[derive(Clone, Debug, PartialEq)]
pub struct Adam {
    pub learning_rate: f32,
    pub weight_decay: f32,
    /// Saturates at 2^24, long after the bias correction has reached 1.
    step_count: f32,
    first_moments: Vec<f32>,
    second_moments: Vec<f32>,
}

impl Adam {
    pub fn new(parameter_count: usize, learning_rate: f32) -> Self {
        let zeros = vec![0.0; parameter_count];
        Self { learning_rate, weight_decay: 0.0, step_count: 0.0, first_moments: zeros.clone(), second_moments: zeros }
    }

    /// Takes one descent step.
    pub fn apply_gradient(&mut self, parameters: &mut [f32], gradient: &[f32]) {
        assert_eq!(parameters.len(), self.first_moments.len(), "parameter count");
        assert_eq!(gradient.len(), parameters.len(), "gradient length");
        self.step_count += 1.0;
        let correction = (1.0 - SECOND_DECAY.powf(self.step_count)).sqrt();
        (get_kernels().apply_adam)(AdamStep {
            parameters,
            gradient,
            first_moments: &mut self.first_moments,
            second_moments: &mut self.second_moments,
            decays: [FIRST_DECAY, SECOND_DECAY],
            step_size: self.learning_rate * correction / (1.0 - FIRST_DECAY.powf(self.step_count)),
            epsilon: EPSILON * correction,
            retention: 1.0 - self.learning_rate * self.weight_decay,
        });
    }

    /// Stores the moments and the step count as tensors whose names start with `prefix`.
    pub fn save_state<'a>(&'a self, prefix: &str, tensors: &mut TensorMap<'a>) {
        tensors.insert_vector(format!("{prefix}.step_count"), vec![self.step_count]);
        tensors.insert_vector(format!("{prefix}.first_moments"), &self.first_moments);
        tensors.insert_vector(format!("{prefix}.second_moments"), &self.second_moments);
    }

    /// Loads what [`Self::save_state`] stored. An error leaves `self` unchanged.
    pub fn restore_state(&mut self, prefix: &str, tensors: &TensorMap) -> Result<(), Error> {
        let shape = [self.first_moments.len()];
        let step_count = tensors.get_values(&format!("{prefix}.step_count"), &[1])?;
        let first_moments = tensors.get_values(&format!("{prefix}.first_moments"), &shape)?;
        let second_moments = tensors.get_values(&format!("{prefix}.second_moments"), &shape)?;
        self.step_count = step_count[0];
        self.first_moments.copy_from_slice(first_moments);
        self.second_moments.copy_from_slice(second_moments);
        Ok(())
    }
}

/// Polyak averaging: moves `target` toward `source` by the fraction `rate`.
pub fn blend_parameters(target: &mut [f32], source: &[f32], rate: f32) {
    assert_eq!(target.len(), source.len(), "parameter count");
    (get_kernels().blend_values)(target, source, rate);
}
