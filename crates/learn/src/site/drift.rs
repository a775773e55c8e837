//! Removes a slow drift of the reward, as from fuel quality, which a model would attribute to lasting offsets.

use pessimist_nn::Matrix;

use super::transitions::Transitions;
use crate::normalization::Normalization;
use crate::statistics::compute_mean;
use crate::training::{fit_ridge_regression, take_columns};

/// The length of a period with its own reward level: a day of five-minute steps, which holds many values of a dither.
const PERIOD_ROW_COUNT: usize = 288;

pub fn remove_reward_drift(transitions: &mut Transitions) {
    let column = transitions.columns.get_reward();
    let rewards = subtract_drift(&transitions.inputs, &take_columns(&transitions.outcomes, column..column + 1));
    transitions.outcomes.iterate_rows_mut().zip(rewards).for_each(|(outcome, reward)| outcome[column] = reward);
}

/// Regresses `rewards` within periods, and subtracts each period's mean residual, less that of all rows.
fn subtract_drift(inputs: &Matrix, rewards: &Matrix) -> Vec<f32> {
    let regression = fit_ridge_regression(&center_periods(inputs), &center_periods(rewards), |_| true);
    let predictions = regression.predict_rows(inputs);
    let residuals = Matrix::from_fn(rewards.get_row_count(), 1, |row, _| rewards[(row, 0)] - predictions[(row, 0)]);
    let (level, deviations) = (compute_mean(residuals.as_slice().iter().copied()), center_periods(&residuals));
    (0..rewards.get_row_count()).map(|row| predictions[(row, 0)] + level + deviations[(row, 0)]).collect()
}

fn center_periods(matrix: &Matrix) -> Matrix {
    let (mut centered, width) = (matrix.clone(), matrix.get_column_count());
    for period in centered.as_mut_slice().chunks_mut(PERIOD_ROW_COUNT * width) {
        Normalization { scale: vec![1.0; width], ..Normalization::measure_moments(period, width) }
            .normalize_rows(period);
    }
    centered
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drift_that_coincides_with_an_offset_is_removed() {
        let row_count = 20 * PERIOD_ROW_COUNT;
        let is_late = |row: usize| f32::from(row >= row_count / 2);
        let inputs = Matrix::from_fn(row_count, 1, |row, _| (row / 24 % 3) as f32 - 4.0 * is_late(row));
        let rewards = Matrix::from_fn(row_count, 1, |row, _| -inputs[(row, 0)] - 10.0 * is_late(row));
        for (reward, input) in subtract_drift(&inputs, &rewards).into_iter().zip(inputs.as_slice()) {
            assert!((reward + input + 5.0).abs() < 0.05, "{reward} at {input}");
        }
    }
}
