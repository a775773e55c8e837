//! One site's estimate for one action at one state.

use pessimist_nn::{Architecture, Matrix, Mlp, Precision, Tape};
use serde::{Deserialize, Serialize};

use crate::Settings;
use crate::scaling::Scaling;
use crate::training::create_architecture;

/// A site's networks see observations within this many of its standard deviations.
pub const MAX_INPUT: f32 = 10.0;

/// The outputs are each action's slope, then each action's curvature.
pub fn create_critic_architecture(observation_count: usize, action_count: usize, settings: &Settings) -> Architecture {
    create_architecture(observation_count, &settings.critic_widths, 2 * action_count)
}

/// The outputs are each logged action's mean, then the logarithm of each standard deviation. Each action has 24
/// units of its own in each hidden layer.
pub fn create_behavior_architecture(observation_count: usize, action_count: usize) -> Architecture {
    create_architecture(observation_count, &[24 * action_count; 2], 2 * action_count)
}

#[inline]
pub fn read_behavior_deviation(output: &[f32], action: usize) -> f32 {
    output[output.len() / 2 + action].clamp(-6.0, 6.0).exp()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Estimate {
    /// Each twin's derivative of the return with respect to the action.
    pub slopes: [f32; 2],
    /// The negated second derivative, averaged over the twins.
    pub curvature: f32,
    /// The mean logged action minus the policy's action.
    pub offset: f32,
    /// The standard deviation of the logged action.
    pub deviation: f32,
}

impl Estimate {
    pub fn get_mean_slope(&self) -> f32 {
        0.5 * (self.slopes[0] + self.slopes[1])
    }

    /// Returns the squared distance of the policy's action from the logged ones, in standard deviations.
    pub fn get_squared_distance(&self) -> f32 {
        (self.offset / self.deviation).powi(2)
    }

    /// Returns how well the site's log covers the policy's action, from 0 to 1.
    pub fn get_support(&self) -> f32 {
        (-0.5 * self.get_squared_distance()).exp()
    }
}

/// The networks of one site, in its own coordinates.
pub struct SiteNetworks<'a, Parameters> {
    pub critics: &'a [Mlp<Parameters>; 2],
    pub behavior: &'a Mlp<Parameters>,
    /// The reward that one unit of the critics' outputs stands for.
    pub critic_scale: f32,
}

impl<Parameters: AsRef<[f32]>> SiteNetworks<'_, Parameters> {
    /// Returns one estimate for each value of `actions`. `observations` are in the site's coordinates. `actions` and
    /// the result are in the caller's, which `action_scaling` normalizes to the site's.
    pub fn compute_estimates(
        &self,
        observations: &Matrix,
        actions: &Matrix,
        action_scaling: &Scaling,
    ) -> Vec<Estimate> {
        let mut tape = Tape::new(Precision::Bf16);
        let critics = self.critics.each_ref().map(|critic| critic.predict_output(observations, &mut tape).clone());
        let behaviors = self.behavior.predict_rows(observations);
        let action_count = actions.get_column_count();
        let mut estimates = Vec::with_capacity(actions.as_slice().len());
        for (row, behavior) in behaviors.iterate_rows().enumerate() {
            estimates.extend(action_scaling.deviation.iter().enumerate().map(|(action, unit)| {
                let curvatures = critics.each_ref().map(|critic| critic[(row, action_count + action)]);
                Estimate {
                    slopes: critics.each_ref().map(|critic| critic[(row, action)] * self.critic_scale / unit),
                    curvature: 0.5 * (curvatures[0] + curvatures[1]) * self.critic_scale / (unit * unit),
                    offset: action_scaling.denormalize_value(action, behavior[action]) - actions[(row, action)],
                    deviation: read_behavior_deviation(behavior, action) * unit,
                }
            }));
        }
        estimates
    }
}
