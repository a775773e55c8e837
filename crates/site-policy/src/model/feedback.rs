//! Finds the controlled observations that the plant's controller reacts to.
//!
//! The test uses an action's innovation: its residual given its own past. Its level would not do, since a sensor that
//! follows a persistent offset is correlated with it in both directions of time.

use pessimist_nn::Matrix;

use super::sample::{STATISTIC_ROW_COUNT, Sample};
use crate::statistics::{
    compute_correlation, compute_residuals, compute_robust_correlation, compute_slope, compute_standard_deviation,
    copy_column,
};

/// The most controlled observations that one action's baseline may read.
const MAX_FEEDBACK_COUNT: usize = 4;
/// The t-statistic that a feedback term needs.
const FEEDBACK_SIGNIFICANCE: f32 = 6.0;
/// The part of an action that a feedback term must explain, in standard deviations of the action.
const MIN_FEEDBACK_EFFECT: f32 = 0.05;
/// The partial correlation above which a sensor's present value explains the action, which an echo cannot do.
const DIRECT_CORRELATION: f32 = 0.5;
/// The offsets' autocorrelation above which feedback needs [`DIRECT_CORRELATION`]. Their innovations are then so small
/// that real feedback would reach it.
const MAX_INDIRECT_AUTOCORRELATION: f32 = 0.95;
/// The positive loop gain above which a sensor counts as an echo of the action.
const MAX_LOOP_GAIN: f32 = 0.3;
/// The bound on the autocorrelation in the baseline's loss, which keeps some weight on the action's level.
const MAX_AUTOCORRELATION: f32 = 0.9;

/// The controlled observations that a controller reacts to.
#[derive(Default)]
pub struct Feedback {
    pub observations: Vec<usize>,
    /// The autocorrelation of the offsets that the feedback does not explain.
    pub autocorrelation: f32,
}

impl Feedback {
    /// `actions` is one standardized action. `action_fits` and `sensor_fits` predict it and the controlled observations
    /// from the disturbances.
    pub fn select_terms(sample: &Sample, actions: &[f32], action_fits: &[f32], sensor_fits: &Matrix) -> Self {
        let mut rows = sample.list_inner_rows(STATISTIC_ROW_COUNT, 2);
        rows.retain(|&row| sample.is_own_row[row] && sample.is_own_row[row - 2]);
        let collect_rows =
            |get_value: &dyn Fn(usize) -> f32| rows.iter().map(|&row| get_value(row)).collect::<Vec<_>>();
        let get_sensor = |row: usize, index: usize| sample.states[(row, sample.controlled[index])];
        let get_residual = |row: usize, index: usize| get_sensor(row, index) - sensor_fits[(row, index)];
        let noise_correlation = (rows.len() as f32).sqrt().recip();
        let delay = 1 + (sample.horizon / 16.0) as usize;
        let mut offsets = Matrix::from_fn(actions.len(), 1, |row, _| actions[row] - action_fits[row]);
        let mut selected: Vec<usize> = Vec::new();
        loop {
            let [current, previous] = [0, 1].map(|lag| collect_rows(&|row| offsets[(row - lag, 0)]));
            let autocorrelation = compute_robust_correlation(&current, &previous);
            let held_offsets = sample.smooth_rows(&offsets, sample.horizon / 16.0);
            let test_candidate = |index: usize| {
                // The fits are free regressors: noise in a disturbance's sensor is common to all residuals.
                let list_controls = |&row: &usize| {
                    let own = [
                        1.0,
                        actions[row - 1],
                        actions[row - 2],
                        sensor_fits[(row, index)],
                        sensor_fits[(row - 1, index)],
                    ];
                    let others =
                        selected.iter().flat_map(move |&other| [get_sensor(row, other), get_sensor(row - 1, other)]);
                    own.into_iter().chain(action_fits[row - 2..=row].iter().copied()).chain(others)
                };
                let controls =
                    Matrix::from_vec(rows.len(), 8 + 2 * selected.len(), rows.iter().flat_map(list_controls).collect());
                let list_targets = |&row: &usize| {
                    [actions[row], get_sensor(row, index) - autocorrelation * get_sensor(row - 1, index)]
                };
                let targets = Matrix::from_vec(rows.len(), 2, rows.iter().flat_map(list_targets).collect());
                let residuals = compute_residuals(&controls, &targets);
                let [innovations, surprises] = [0, 1].map(|column| copy_column(&residuals, column));
                let correlation = compute_correlation(&innovations, &surprises).abs();
                let gain = compute_slope(&surprises, &innovations);

                // Controllers use negative feedback, so a positive loop gain indicates an echo.
                let levels = collect_rows(&|row| get_residual(row, index));
                let changes = collect_rows(&|row| {
                    get_residual((row + delay).min(actions.len() - 1), index) - get_residual(row, index)
                });
                let response = compute_slope(&collect_rows(&|row| held_offsets[(row, 0)]), &levels);
                let is_echo = gain.signum() * compute_correlation(&innovations, &changes) > 3.0 * noise_correlation
                    || gain * response > MAX_LOOP_GAIN
                    || autocorrelation > MAX_INDIRECT_AUTOCORRELATION;
                let is_feedback = correlation > FEEDBACK_SIGNIFICANCE * noise_correlation
                    && gain.abs() * compute_standard_deviation(&levels) > MIN_FEEDBACK_EFFECT
                    && (correlation > DIRECT_CORRELATION || !is_echo);
                is_feedback.then_some((correlation, gain, index))
            };
            let candidates = (0..sensor_fits.get_column_count())
                .filter(|index| !selected.contains(index) && selected.len() < MAX_FEEDBACK_COUNT);
            let Some((_, gain, index)) =
                candidates.filter_map(test_candidate).max_by(|left, right| left.0.total_cmp(&right.0))
            else {
                let observations = selected.iter().map(|&index| sample.controlled[index]).collect();
                let autocorrelation =
                    if selected.is_empty() { 0.0 } else { autocorrelation.clamp(0.0, MAX_AUTOCORRELATION) };
                return Self { observations, autocorrelation };
            };
            (0..actions.len()).for_each(|row| offsets[(row, 0)] -= gain * get_residual(row, index));
            selected.push(index);
        }
    }
}
