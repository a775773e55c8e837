//! Lets the constraint critic's limits, instead of the logged offsets, bound the actions that they guard.

use pessimist_constraint::{ConstraintCritic, FleetEffects, Side, SiteEffects, sample_log};
use pessimist_nn::Matrix;
use pessimist_stats::{compute_mean, compute_quantile};
use pessimist_task::{Log, Task};

use super::sample::Sample;
use super::state_support::ConstraintRange;
use crate::policy::{Parameters, SitePolicy};
use crate::statistics::copy_column;

/// The tolerance, in standard deviations, that keeps a reading at an end of the task's range valid despite rounding.
const RANGE_TOLERANCE: f32 = 0.01;

/// The distance, in standard deviations, by which a sensor that feeds back into a limit may leave its logged range on
/// the safe side.
const FEEDBACK_EXTENSION: f32 = 2.0;

/// The distance by which a disturbance may leave its logged range under strong feedback, as a multiple of the median
/// change of its extreme between consecutive days.
const DISTURBANCE_EXTENSION: f32 = 12.0;
/// The least number of rows that count as a day for [`DISTURBANCE_EXTENSION`].
const MIN_DAY_ROW_COUNT: usize = 8;

/// What is needed to fit and apply a critic once a release brings the fleet's effects.
pub struct Guard {
    task: Task,
    /// Empty for a task without constraints.
    log: Log,
    /// The constraints' bounds on each observation.
    ranges: Vec<ConstraintRange>,
    is_integrator: Vec<bool>,
    /// [`measure_extensions`] of each observation.
    disturbance_extensions: Vec<[f32; 2]>,
}

impl Guard {
    pub fn new(sample: &Sample, ranges: Vec<ConstraintRange>) -> Self {
        let Sample { task, log, .. } = sample;
        Self {
            task: task.clone(),
            log: if task.constraints.is_empty() { log.copy_segments(&[]) } else { sample_log(log) },
            is_integrator: (0..ranges.len()).map(|index| sample.is_integrator(index)).collect(),
            disturbance_extensions: (0..ranges.len()).map(|index| measure_extensions(sample, index)).collect(),
            ranges,
        }
    }

    pub fn fit_critic(&self, fleet: &FleetEffects) -> ConstraintCritic {
        ConstraintCritic::from_log(&self.task, &self.log, &SiteEffects::from_log(&self.task, &self.log), fleet)
    }

    /// Replaces the trust region on `sides` by the critic's limits, and the sensors' logged ranges by the constraints.
    pub fn open_sides(&self, parameters: &mut Parameters, sides: Vec<(usize, Side)>) {
        if sides.is_empty() {
            return;
        }
        let Parameters { critic, offset_bounds, state_tests: tests, action_space, is_disturbance, .. } = parameters;
        let action_count = self.task.actions.len();
        for &(action, side) in &sides {
            let width = side.get_sign() * (self.task.actions[action].max - self.task.actions[action].min);
            offset_bounds[side as usize].iter_mut().skip(action).step_by(action_count).for_each(|bound| *bound = width);
        }
        // Feedback on every action also makes up for weather that the log lacks.
        let has_feedback = (0..action_count).all(|action| {
            action_space.min[action] == action_space.max[action]
                || sides.iter().any(|&(other, side)| other == action && critic.has_strong_feedback(action, side))
        });
        let count = self.ranges.len();
        for index in (0..count).filter(|&index| !self.is_integrator[index]) {
            let (variable, mean, scale) = (&self.task.observations[index], tests.means[index], tests.scales[index]);
            // Without a declared role, the fleet's effects may show a response that this log alone does not.
            let is_disturbance = is_disturbance[index] && (variable.role.is_some() || critic.reads_observation(index));
            if !self.is_varying(index) || (is_disturbance && !has_feedback) {
                continue;
            }
            for (side, bounds, end) in
                [(Side::Lower, &mut tests.lower, variable.min), (Side::Upper, &mut tests.upper, variable.max)]
            {
                let sign = side.get_sign();
                let mut bound =
                    (sign * (end - mean) / scale + RANGE_TOLERANCE).min(sign * self.ranges[index].exact[side as usize]);
                if is_disturbance {
                    bound = bound.min(sign * bounds[index] + self.disturbance_extensions[index][side as usize]);
                }
                // A failed sensor must not widen a limit, but a limit may ask for more than the own controller ever did.
                if !is_disturbance && critic.is_loosened_by(&tests.means, index, sign * scale) {
                    let extension =
                        if critic.list_load_observations().contains(&index) { 0.0 } else { FEEDBACK_EXTENSION };
                    bound = bound.min(sign * bounds[index] + extension);
                }
                bounds[index] = sign * bound;
                bounds[count + index] = sign * f32::MAX;
            }
        }
        parameters.open_sides = sides;
    }

    fn is_varying(&self, index: usize) -> bool {
        let get_value = |row: usize| self.log.get_observation(row)[index];
        (1..self.log.count_rows()).any(|row| get_value(row) != get_value(0))
    }
}

/// Returns how far below and above its logged range the fits to a disturbance hold, in its standard deviations.
///
/// Only an extreme that changes from day to day identifies a slope there. One that changes rarely, as a tariff's does, is
/// confounded with the season, so its slope is arbitrary.
fn measure_extensions(sample: &Sample, observation: usize) -> [f32; 2] {
    let day_row_count = ((86_400.0 / sample.task.step_seconds) as usize).max(MIN_DAY_ROW_COUNT);
    let values = copy_column(&sample.states, observation);
    Side::ALL.map(|side| {
        let find_extreme = |day: &[f32]| day.iter().map(|value| side.get_sign() * value).fold(f32::MIN, f32::max);
        let extremes: Vec<f32> = values.chunks_exact(day_row_count).map(find_extreme).collect();
        DISTURBANCE_EXTENSION * compute_quantile(extremes.windows(2).map(|pair| (pair[1] - pair[0]).abs()), 0.5)
    })
}

/// Returns the gain per step of the actions that have an open side, at logged `observations` whose rewards have the
/// magnitudes `reward_sizes`.
pub fn estimate_limited_gain(policy: &SitePolicy, observations: &Matrix, reward_sizes: &[f32]) -> f32 {
    let (critic, assessment) = (policy.get_critic(), policy.assess_states(observations));
    let estimate_gain = |row: usize, action: usize| {
        let (baseline, mut value) = (assessment.baseline[(row, action)], assessment.action[(row, action)]);
        // In a logged state, feedback asks for a larger offset than it will settle at.
        for side in Side::ALL.into_iter().filter(|&side| critic.has_limit(action, side)) {
            let (limit, sign) =
                (critic.find_steady_limit(action, side, observations.get_row(row), baseline), side.get_sign());
            value = if sign * (limit - baseline) < 0.0 { limit } else { sign * (sign * value).min(sign * limit) };
        }
        critic.get_reward_gain(action) * reward_sizes[row] * (value - baseline)
    };
    let sum_gains = |row: usize| {
        let actions = (0..policy.get_action_count())
            .filter(|&action| policy.has_open_side(action) && assessment.is_supported(row));
        actions.map(|action| estimate_gain(row, action)).sum::<f32>()
    };
    compute_mean((0..reward_sizes.len()).map(sum_gains))
}
