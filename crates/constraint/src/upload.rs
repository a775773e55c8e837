//! [`SiteEffects`] as a tensor whose shape depends only on the task.

use pessimist_task::Task;

use crate::calibration::Calibration;
use crate::effects::{Effect, Outcome, SiteEffects};
use crate::lag::Lag;

/// The number of values in a row: its kind, the outcome's index, the action's index, three gains, the lag and a scale.
/// Kind 0 is padding.
const ROW_LENGTH: usize = 9;
const REWARD_KIND: u8 = 1;
const CONSTRAINT_KIND: u8 = 2;
const OBSERVATION_KIND: u8 = 3;
const CALIBRATION_KIND: u8 = 4;
const SOURCE_KIND: u8 = 5;

impl SiteEffects {
    /// Returns the tensor's length, which is 0 for a task without constraints.
    pub fn count_values(task: &Task) -> usize {
        let outcome_count = (1 + 2 * task.constraints.len() + task.observations.len()) * task.constraints.len().min(1);
        ROW_LENGTH * (task.actions.len() * outcome_count + task.constraints.len())
    }

    /// Returns [`Self::count_values`] finite values.
    pub fn to_values(&self, task: &Task) -> Vec<f32> {
        let mut values = Vec::new();
        for &Effect { action_index, outcome, gain, standard_error, max_gain, lag, action_scale } in &self.effects {
            let (kind, index) = match outcome {
                Outcome::Reward => (REWARD_KIND, 0),
                Outcome::Constraint(index) => (CONSTRAINT_KIND, index),
                Outcome::Source(index) => (SOURCE_KIND, index),
                Outcome::Observation(index) => (OBSERVATION_KIND, index),
            };
            values.extend([kind.into(), index as f32, action_index as f32, gain, standard_error, max_gain]);
            values.extend([lag.delay.into(), lag.time_constant.into(), action_scale]);
        }
        for (&index, &Calibration { drop, envelope }) in &self.calibrations {
            values.extend([CALIBRATION_KIND.into(), index as f32, 0.0, drop, envelope, 0.0, 0.0, 0.0, 0.0]);
        }
        values.resize(Self::count_values(task), 0.0);
        values
    }

    /// Accepts any values, and ignores the rows of an unknown kind.
    pub fn from_values(values: &[f32]) -> Self {
        let mut site = Self::default();
        for &[kind, index, action_index, gain, standard_error, max_gain, delay, time_constant, action_scale] in
            values.as_chunks::<ROW_LENGTH>().0
        {
            let outcome = match kind as u8 {
                REWARD_KIND => Outcome::Reward,
                CONSTRAINT_KIND => Outcome::Constraint(index as usize),
                OBSERVATION_KIND => Outcome::Observation(index as usize),
                SOURCE_KIND => Outcome::Source(index as usize),
                CALIBRATION_KIND => {
                    site.calibrations.insert(index as usize, Calibration { drop: gain, envelope: standard_error });
                    continue;
                }
                _ => continue,
            };
            let lag = Lag { delay: delay as u16, time_constant: time_constant as u16 };
            site.effects.push(Effect {
                action_index: action_index as usize,
                outcome,
                gain,
                standard_error,
                max_gain,
                lag,
                action_scale,
            });
        }
        site
    }
}
