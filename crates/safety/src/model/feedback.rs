//! Finds which observations an action influences, and which ones the plant's controller reacts to.
//!
//! Both tests use an action's innovation: its residual given its own past. Its level would not do, since a sensor that
//! follows a persistent offset is correlated with it in both directions of time.

use pessimist_nn::Matrix;

use super::sample::Sample;
use crate::statistics::{
    compute_correlation, compute_covariance, compute_residuals, compute_standard_deviation, copy_column,
};

const MAX_ROW_COUNT: usize = 40_000;
const MAX_FEEDBACK_COUNT: usize = 4;
/// The t-statistic that a feedback term needs.
const FEEDBACK_SIGNIFICANCE: f32 = 6.0;
/// The part of an action that a feedback term must explain, in standard deviations of the action.
const MIN_FEEDBACK_EFFECT: f32 = 0.05;
/// Above this partial correlation, a sensor's present value explains the action, which an echo cannot.
const DIRECT_CORRELATION: f32 = 0.5;
const MAX_LOOP_GAIN: f32 = 0.3;
/// Keeps some weight on the level in the baseline's loss.
const MAX_AUTOCORRELATION: f32 = 0.9;
const MIN_RESPONSE_CORRELATION: f32 = 0.2;

/// Returns rows that have at least `margin` rows of their segment on each side.
fn list_inner_rows(sample: &Sample, count: usize, margin: usize) -> Vec<usize> {
    let mut rows = sample.spread_rows(count);
    rows.sort_unstable();
    rows.retain(|&row| {
        let segment = sample.log.find_segment(row);
        segment.start_row + margin <= row && row + margin < segment.end_row
    });
    rows
}

/// Returns those of `observations` that respond to an action with a delay of up to a quarter of the horizon.
pub fn find_delayed_responses(sample: &Sample, observations: &[usize]) -> Vec<usize> {
    let Sample { log, states, .. } = sample;
    let max_delay = (sample.horizon / 4.0) as usize;
    let rows = list_inner_rows(sample, 8000, max_delay + 1);
    let list_controls = |&row: &usize| {
        [&[1.0], states.get_row(row), states.get_row(row - 1), log.get_action(row - 1)].concat()
    };
    let control_count = 1 + 2 * log.observation_count + log.action_count;
    let controls = Matrix::from_vec(rows.len(), control_count, rows.iter().flat_map(list_controls).collect());
    let actions = Matrix::from_fn(rows.len(), log.action_count, |index, action| log.get_action(rows[index])[action]);
    let innovations = compute_residuals(&controls, &actions);
    let is_response = |observation: usize, action: usize| {
        let innovations = copy_column(&innovations, action);
        let correlate_change = |shift: usize| {
            let get_value = |row: usize| states[(row + shift - max_delay, observation)];
            let changes: Vec<f32> = rows.iter().map(|&row| get_value(row + 1) - get_value(row)).collect();
            compute_correlation(&changes, &innovations).abs()
        };
        // A timer and a scheduled observation are correlated in both directions of time.
        let [before, after] = [0..max_delay, max_delay..2 * max_delay].map(|shifts| shifts.map(correlate_change).fold(0.0, f32::max));
        after > MIN_RESPONSE_CORRELATION.max(2.0 * before)
    };
    let responds = |&observation: &usize| (0..log.action_count).any(|action| is_response(observation, action));
    observations.iter().copied().filter(responds).collect()
}

/// The controlled observations that a controller reacts to.
#[derive(Default)]
pub struct Feedback {
    pub observations: Vec<usize>,
    /// Of the offsets that remain.
    pub autocorrelation: f32,
}

impl Feedback {
    /// `actions` is one standardized action. `action_fits` and `sensor_fits` predict it and the controlled observations
    /// from the disturbances.
    pub fn select_terms(sample: &Sample, is_own_row: &[bool], actions: &[f32], action_fits: &[f32], sensor_fits: &Matrix) -> Self {
        let mut rows = list_inner_rows(sample, MAX_ROW_COUNT, 2);
        rows.retain(|&row| is_own_row[row] && is_own_row[row - 2]);
        let collect_rows = |get_value: &dyn Fn(usize) -> f32| rows.iter().map(|&row| get_value(row)).collect::<Vec<_>>();
        let get_sensor = |row: usize, index: usize| sample.states[(row, sample.controlled[index])];
        let get_residual = |row: usize, index: usize| get_sensor(row, index) - sensor_fits[(row, index)];
        let noise_correlation = (rows.len() as f32).sqrt().recip();
        let delay = 1 + (sample.horizon / 16.0) as usize;
        let mut offsets = Matrix::from_fn(actions.len(), 1, |row, _| actions[row] - action_fits[row]);
        let mut selected: Vec<usize> = Vec::new();
        loop {
            let [current, previous] = [0, 1].map(|lag| collect_rows(&|row| offsets[(row - lag, 0)]));
            let autocorrelation = compute_correlation(&current, &previous);
            let held_offsets = sample.smooth_rows(&offsets, sample.horizon / 16.0);
            let test_candidate = |index: usize| {
                // The fits are free regressors: noise in a disturbance's sensor is common to all residuals.
                let list_controls = |&row: &usize| {
                    let own = [1.0, actions[row - 1], actions[row - 2], sensor_fits[(row, index)], sensor_fits[(row - 1, index)]];
                    let others = selected.iter().flat_map(move |&other| [get_sensor(row, other), get_sensor(row - 1, other)]);
                    own.into_iter().chain(action_fits[row - 2..=row].iter().copied()).chain(others)
                };
                let controls = Matrix::from_vec(rows.len(), 8 + 2 * selected.len(), rows.iter().flat_map(list_controls).collect());
                let list_targets = |&row: &usize| [actions[row], get_sensor(row, index) - autocorrelation * get_sensor(row - 1, index)];
                let targets = Matrix::from_vec(rows.len(), 2, rows.iter().flat_map(list_targets).collect());
                let residuals = compute_residuals(&controls, &targets);
                let [innovations, surprises] = [0, 1].map(|column| copy_column(&residuals, column));
                let correlation = compute_correlation(&innovations, &surprises).abs();
                let gain = compute_slope(&surprises, &innovations);

                // Controllers use negative feedback, so a positive loop gain indicates an echo.
                let levels = collect_rows(&|row| get_residual(row, index));
                let changes = collect_rows(&|row| get_residual((row + delay).min(actions.len() - 1), index) - get_residual(row, index));
                let response = compute_slope(&collect_rows(&|row| held_offsets[(row, 0)]), &levels);
                let is_echo = gain.signum() * compute_correlation(&innovations, &changes) > 3.0 * noise_correlation
                    || gain * response > MAX_LOOP_GAIN;
                let is_feedback = correlation > FEEDBACK_SIGNIFICANCE * noise_correlation
                    && gain.abs() * compute_standard_deviation(&levels) > MIN_FEEDBACK_EFFECT
                    && (correlation > DIRECT_CORRELATION || !is_echo);
                is_feedback.then_some((correlation, gain, index))
            };
            let candidates = (0..sensor_fits.get_column_count()).filter(|index| !selected.contains(index) && selected.len() < MAX_FEEDBACK_COUNT);
            let Some((_, gain, index)) = candidates.filter_map(test_candidate).max_by(|left, right| left.0.total_cmp(&right.0)) else {
                let observations = selected.iter().map(|&index| sample.controlled[index]).collect();
                let autocorrelation = if selected.is_empty() { 0.0 } else { autocorrelation.min(MAX_AUTOCORRELATION) };
                return Self { observations, autocorrelation };
            };
            (0..actions.len()).for_each(|row| offsets[(row, 0)] -= gain * get_residual(row, index));
            selected.push(index);
        }
    }
}

fn compute_slope(inputs: &[f32], outputs: &[f32]) -> f32 {
    (compute_covariance(inputs, outputs) / compute_covariance(inputs, inputs)) as f32
}
