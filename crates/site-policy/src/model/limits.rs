//! The plant's limits, in the form that a site policy applies.

use pessimist_nn::{ActionSpace, Matrix};
use pessimist_task::{CompoundConstraint, ConstraintFormulas, Log};

use super::sample::Sample;
use crate::affine::AffineMap;
use crate::policy::LimitTests;
use crate::statistics::{compute_mean, compute_quantile, fit_least_squares, multiply_matrices};

/// The baseline's permitted distance outside the limits, beyond one step, as a fraction of the task's range. It covers
/// the baseline's error.
const BASELINE_TOLERANCE: f32 = 0.005;

pub fn find_action_space(sample: &Sample) -> ActionSpace {
    let limits = &sample.log.action_limits;
    let ranges = limits.iter().enumerate().map(|(action, limits)| {
        // Unless the plant states its maximum, its equipment may allow no more than was logged.
        let logged_max = f64::from(sample.copy_action(action).into_iter().fold(f32::MIN, f32::max));
        let is_stated = limits.range.max < f64::from(sample.task.actions[action].max)
            || limits.absolute.is_some_and(|bounds| bounds.max.is_finite());
        let max = if is_stated { limits.range.max } else { logged_max.max(limits.range.min).min(limits.range.max) };
        limits.shrink_to_steps((limits.range.min, max))
    });
    let (min, max) = ranges.map(|(min, max)| (min.min(max) as f32, max as f32)).unzip();
    ActionSpace { min, max, steps: limits.iter().map(|limits| limits.step.unwrap_or(0.0) as f32).collect() }
}

pub fn list_compound_constraints(log: &Log) -> Vec<CompoundConstraint> {
    let convert_constraint = |ConstraintFormulas { min, max, value, .. }: &ConstraintFormulas| {
        let formula = value.clone().filter(|formula| formula.list_observations().len() > 1)?;
        Some(CompoundConstraint { formula, min: *min, max: *max })
    };
    log.constraint_formulas.iter().filter_map(convert_constraint).collect()
}

pub fn fit_limit_tests(sample: &Sample) -> LimitTests {
    let (space, count) = (find_action_space(sample), sample.log.action_count);
    let mut tests = LimitTests {
        baseline_bounds: [space.min, space.max],
        bases: AffineMap::create_zeros(sample.means.len(), count),
        absolute_bounds: [f32::MIN, f32::MAX].map(|bound| vec![bound; count]),
    };
    for (action, variable) in sample.task.actions.iter().enumerate() {
        let tolerance = space.steps[action] + BASELINE_TOLERANCE * (variable.max - variable.min);
        tests.baseline_bounds[0][action] -= tolerance;
        tests.baseline_bounds[1][action] += tolerance;
        let Some(absolute) = sample.log.action_limits[action].absolute else { continue };
        // The base may need inputs that the policy does not get, so the bounds allow for a linear fit's largest errors.
        let bases = &sample.log.action_bases[action];
        let mean = compute_mean(bases.iter().copied());
        let targets = Matrix::from_fn(bases.len(), 1, |row, _| bases[row] - mean);
        let weights = fit_least_squares(&sample.states, &targets, 1e-8);
        let fits = multiply_matrices(&sample.states, &weights);
        for (side, bound) in [absolute.min, absolute.max].into_iter().enumerate() {
            let error = compute_quantile((0..bases.len()).map(|row| targets[(row, 0)] - fits[(row, 0)]), side as f32);
            tests.absolute_bounds[side][action] = (bound as f32 - error).clamp(f32::MIN, f32::MAX);
        }
        tests.bases.bias[action] = mean;
        (0..sample.means.len()).for_each(|input| tests.bases.weights[input * count + action] = weights[(input, 0)]);
    }
    tests
}
