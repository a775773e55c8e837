//! How each constraint's value moves in the plant's log.

use pessimist_stats::{compute_mean, compute_quantile};
use pessimist_task::{Log, LoggedConstraint, Task};
use serde::{Deserialize, Serialize};

use super::{USUAL_TAIL, find_central_range, get_recent_rows, subsample_rows};
use crate::covariates::Covariates;
use crate::regression::{compute_dot, fit_robustly};
use crate::trial::ObservationScale;

/// The time constant of the moving average that stands for a delayed effect.
const DELAY_HOURS: f64 = 3.0;
/// A constraint repeats a setpoint if they usually differ by less than this fraction of the action's range.
const MAX_SETPOINT_DIFFERENCE: f64 = 0.01;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ConstraintProfile {
    /// The 90th percentile of the value's absolute change within an hour, under the own controller.
    pub hourly_change: f64,
    pub violation_rate: f64,
    /// The lasting effect of a unit of each action. It is empty if the log cannot tell the actions apart.
    pub effects: Vec<f64>,
    /// Whether the value only repeats a setpoint, and so says nothing about the customers.
    pub repeats_setpoint: bool,
    /// Whether the log has the constraint's sensors, so that the policy may rely on them.
    #[serde(default)]
    pub is_measured: bool,
    pub usual_values: Option<UsualValues>,
}

/// Predicts a constraint's value under the own controller from the disturbances.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct UsualValues {
    covariates: Covariates,
    coefficients: Vec<f64>,
    residual_range: [f64; 2],
}

impl UsualValues {
    /// `examples` are observations with the constraint's value, and there must be at least one.
    fn from_examples(examples: &[(&[f32], f64)], scales: &[ObservationScale]) -> Self {
        let mut fit =
            Self { covariates: Covariates::new(examples, scales), coefficients: Vec::new(), residual_range: [0.0; 2] };
        fit.coefficients = fit_robustly(examples.iter().map(|&(state, value)| (fit.list_features(state), value)));
        let residuals: Vec<_> = examples.iter().map(|&(state, value)| value - fit.predict_range(state)[0]).collect();
        Self { residual_range: find_central_range(&residuals, USUAL_TAIL), ..fit }
    }

    fn list_features(&self, observation: &[f32]) -> Vec<f64> {
        let mut features = Vec::new();
        self.covariates.append_disturbance_features(observation, &mut features);
        features
    }

    pub fn predict_range(&self, observation: &[f32]) -> [f64; 2] {
        let prediction = compute_dot(&self.list_features(observation), &self.coefficients);
        self.residual_range.map(|residual| prediction + residual)
    }
}

/// Returns one profile for each of the task's constraints. `own_rows` are a sample of the own controller's.
/// `disturbances` is `None` if the actions do not vary apart from them.
pub(super) fn describe_constraints(
    task: &Task,
    log: &Log,
    own_rows: &[usize],
    scales: &[ObservationScale],
    disturbances: Option<&[usize]>,
    steps_per_hour: f64,
) -> Vec<ConstraintProfile> {
    let features = disturbances.map_or(Vec::new(), |indices| list_effect_features(log, indices, steps_per_hour));
    let describe_constraint = |logged: &LoggedConstraint| {
        let find_quantile = |level: f64, compute_difference: &dyn Fn(usize) -> f32| {
            let differences = own_rows.iter().map(|&row| f64::from(compute_difference(row).abs()));
            compute_quantile(differences.filter(|difference| difference.is_finite()), level)
        };
        let repeats_action = |(index, action): (usize, &pessimist_task::Variable)| {
            find_quantile(0.5, &|row| logged.values[row + 1] - log.get_action(row)[index])
                < MAX_SETPOINT_DIFFERENCE * f64::from(action.max - action.min)
        };
        let compute_change =
            |row: usize| logged.values[row] - logged.values[row.saturating_sub(steps_per_hour as usize)];
        let examples = features.iter().map(|(row, features)| (features.clone(), f64::from(logged.values[*row])));
        let mut effects = fit_robustly(examples.filter(|(_, value)| value.is_finite()));
        effects.truncate(log.action_count);
        let own_examples = own_rows.iter().map(|&row| (log.get_observation(row), f64::from(logged.values[row])));
        let own_examples: Vec<_> = own_examples.filter(|(_, value)| value.is_finite()).collect();
        ConstraintProfile {
            hourly_change: find_quantile(0.9, &compute_change),
            violation_rate: compute_mean(own_rows.iter().map(|&row| (logged.get_violation(row) > 0.0).into())),
            effects,
            repeats_setpoint: task.actions.iter().enumerate().any(repeats_action),
            is_measured: true,
            usual_values: (!own_examples.is_empty()).then(|| UsualValues::from_examples(&own_examples, scales)),
        }
    };
    let find_constraint = |name: &String| log.constraints.iter().find(|logged| &logged.name == name);
    task.constraints
        .iter()
        .map(|constraint| find_constraint(&constraint.name).map(describe_constraint).unwrap_or_default())
        .collect()
}

/// Returns recent rows with their delayed actions, followed by a quadratic in each disturbance. All are centered.
fn list_effect_features(log: &Log, disturbances: &[usize], steps_per_hour: f64) -> Vec<(usize, Vec<f64>)> {
    let rows = subsample_rows(&get_recent_rows(log).collect::<Vec<_>>());
    let find_mean = |get_value: &dyn Fn(usize) -> f32| compute_mean(rows.iter().map(|&row| f64::from(get_value(row))));
    let action_means: Vec<_> =
        (0..log.action_count).map(|index| find_mean(&|row| log.get_action(row)[index])).collect();
    let means: Vec<_> = disturbances.iter().map(|&index| find_mean(&|row| log.get_observation(row)[index])).collect();
    let (mut delayed_actions, mut next_row) = (vec![0.0; log.action_count], rows[0]);
    let list_features = |&row: &usize| {
        for earlier_row in std::mem::replace(&mut next_row, row)..row {
            for ((delayed, &action), mean) in
                delayed_actions.iter_mut().zip(log.get_action(earlier_row)).zip(&action_means)
            {
                *delayed += (f64::from(action) - mean - *delayed) / (DELAY_HOURS * steps_per_hour);
            }
        }
        let values =
            disturbances.iter().zip(&means).map(|(&index, mean)| f64::from(log.get_observation(row)[index]) - mean);
        (
            row,
            delayed_actions
                .iter()
                .copied()
                .chain(values.flat_map(|value| [value, value * value]))
                .chain([1.0])
                .collect(),
        )
    };
    rows.iter().map(list_features).collect()
}
