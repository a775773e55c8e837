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

/// The rows on which feedback is tested, and what all actions' tests read of the controlled observations there.
pub struct FeedbackTest<'a> {
    sample: &'a Sample,
    /// The prediction of each controlled observation from the disturbances.
    sensor_fits: Matrix,
    rows: Vec<usize>,
    sensors: Vec<SensorTerms>,
}

/// One controlled observation at each tested row. The pairs are of that row and the one before it.
struct SensorTerms {
    values: Vec<[f32; 2]>,
    fits: Vec<[f32; 2]>,
    /// The value minus its fit, and the change of that after a delay.
    levels: Vec<f32>,
    changes: Vec<f32>,
}

impl<'a> FeedbackTest<'a> {
    pub fn new(sample: &'a Sample, sensor_fits: Matrix) -> Self {
        let mut rows = sample.list_inner_rows(STATISTIC_ROW_COUNT, 2);
        rows.retain(|&row| sample.is_own_row[row] && sample.is_own_row[row - 2]);
        let (delay, last_row) = (1 + (sample.horizon / 16.0) as usize, sample.log.count_rows() - 1);
        let collect_terms = |index: usize| {
            let get_value = |row: usize| sample.states[(row, sample.controlled[index])];
            let get_residual = |row: usize| get_value(row) - sensor_fits[(row, index)];
            SensorTerms {
                values: rows.iter().map(|&row| [get_value(row), get_value(row - 1)]).collect(),
                fits: rows.iter().map(|&row| [sensor_fits[(row, index)], sensor_fits[(row - 1, index)]]).collect(),
                levels: rows.iter().map(|&row| get_residual(row)).collect(),
                changes: rows
                    .iter()
                    .map(|&row| get_residual((row + delay).min(last_row)) - get_residual(row))
                    .collect(),
            }
        };
        let sensors = (0..sensor_fits.get_column_count()).map(collect_terms).collect();
        Self { sample, sensor_fits, rows, sensors }
    }

    /// `actions` is one standardized action, and `action_fits` predicts it from the disturbances.
    pub fn select_terms(&self, actions: &[f32], action_fits: &[f32]) -> Feedback {
        let Self { sample, sensor_fits, rows, sensors } = self;
        let collect_rows =
            |values: &Matrix, lag: usize| rows.iter().map(|&row| values[(row - lag, 0)]).collect::<Vec<_>>();
        let get_residual =
            |row: usize, index: usize| sample.states[(row, sample.controlled[index])] - sensor_fits[(row, index)];
        let noise_correlation = (rows.len() as f32).sqrt().recip();
        let mut offsets = Matrix::from_fn(actions.len(), 1, |row, _| actions[row] - action_fits[row]);
        let mut selected: Vec<usize> = Vec::new();
        loop {
            let autocorrelation = compute_robust_correlation(&collect_rows(&offsets, 0), &collect_rows(&offsets, 1));
            let held_offsets = collect_rows(&sample.smooth_rows(&offsets, sample.horizon / 16.0), 0);
            // The fits are free regressors: noise in a disturbance's sensor is common to all residuals. Each candidate
            // fills in the columns 3 and 4 of `controls` with its own fits, and column 1 of `targets`.
            let mut controls = Matrix::create_zeros(rows.len(), 8 + 2 * selected.len());
            for (position, (controls, &row)) in controls.iterate_rows_mut().zip(rows).enumerate() {
                controls[..3].copy_from_slice(&[1.0, actions[row - 1], actions[row - 2]]);
                controls[5..8].copy_from_slice(&action_fits[row - 2..=row]);
                for (pair, &other) in controls[8..].as_chunks_mut().0.iter_mut().zip(&selected) {
                    *pair = sensors[other].values[position];
                }
            }
            let mut targets = Matrix::from_fn(rows.len(), 2, |position, _| actions[rows[position]]);
            let test_candidate = |index: usize| {
                let SensorTerms { values, fits, levels, changes } = &sensors[index];
                controls.iterate_rows_mut().zip(fits).for_each(|(controls, fits)| controls[3..5].copy_from_slice(fits));
                for (targets, [value, previous]) in targets.iterate_rows_mut().zip(values) {
                    targets[1] = value - autocorrelation * previous;
                }
                let residuals = compute_residuals(&controls, &targets);
                let [innovations, surprises] = [0, 1].map(|column| copy_column(&residuals, column));
                let correlation = compute_correlation(&innovations, &surprises).abs();
                let gain = compute_slope(&surprises, &innovations);

                // Controllers use negative feedback, so a positive loop gain indicates an echo.
                let response = compute_slope(&held_offsets, levels);
                let is_echo = gain.signum() * compute_correlation(&innovations, changes) > 3.0 * noise_correlation
                    || gain * response > MAX_LOOP_GAIN
                    || autocorrelation > MAX_INDIRECT_AUTOCORRELATION;
                let is_feedback = correlation > FEEDBACK_SIGNIFICANCE * noise_correlation
                    && gain.abs() * compute_standard_deviation(levels) > MIN_FEEDBACK_EFFECT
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
                return Feedback { observations, autocorrelation };
            };
            (0..actions.len()).for_each(|row| offsets[(row, 0)] -= gain * get_residual(row, index));
            selected.push(index);
        }
    }
}
