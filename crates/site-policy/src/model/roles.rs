//! Infers which observations the actions influence, where the task does not say.
//!
//! The learner has its own inference. The veto must not share its errors, and here a wrong role makes a plant worse.

use pessimist_nn::Matrix;

use super::sample::Sample;
use crate::statistics::{add_scaled, compute_correlation, compute_residuals, compute_standard_deviation, copy_column};

/// The length of a period with its own linear model. The plant's response to the weather changes with the season.
const PERIOD_ROW_COUNT: usize = 4000;
/// The most periods that are fitted.
const MAX_PERIOD_COUNT: usize = 16;
/// The correlation between an action's innovation and an observation's later change that shows a response.
const MIN_CORRELATION: f32 = 0.05;
/// The z-score that a response's correlation needs in addition to [`MIN_CORRELATION`].
const MIN_SIGNIFICANCE: f32 = 4.0;
/// The relative size of a column's residual below which the column is deterministic, like a clock.
const MIN_RESIDUAL_FRACTION: f32 = 0.05;

/// Moves each of `candidates` that responds to an action from the sample's disturbances to its controlled observations.
pub fn assign_roles(sample: &mut Sample, candidates: &[usize]) {
    // The long stride finds slow responses to rare steps.
    for stride in [1, sample.count_block_steps()] {
        let responses = find_responses(sample, stride);
        let is_controlled = |index: &mut usize| candidates.contains(index) && responses.contains(index);
        sample.controlled.extend(sample.disturbances.extract_if(.., is_controlled));
    }
    sample.controlled.sort_unstable();
}

/// Returns the disturbances whose changes correlate with an action's earlier change over `stride` steps, given the past.
fn find_responses(sample: &Sample, stride: usize) -> Vec<usize> {
    let Sample { log, disturbances, .. } = sample;
    let delays = [1, 1 + sample.horizon as usize / 16, sample.horizon as usize / 4];
    let rows = sample.list_inner_rows(log.count_rows(), delays[2]);
    let period_count = (rows.len() / PERIOD_ROW_COUNT).max(1);
    let periods = rows.chunks(1 + rows.len() / period_count).step_by(period_count.div_ceil(MAX_PERIOD_COUNT));
    let parts: Vec<[Matrix; 2]> = periods.map(|rows| measure_changes(sample, rows, stride, delays)).collect();
    let width = log.action_count + delays.len() * disturbances.len();
    let [changes, residuals] = [0, 1].map(|index| {
        let values = parts.iter().map(|part| part[index].as_slice()).collect::<Vec<_>>().concat();
        Matrix::from_vec(values.len() / width, width, values)
    });
    let select_random = |column: usize| {
        let limit = MIN_RESIDUAL_FRACTION * compute_standard_deviation(&copy_column(&changes, column));
        Some(copy_column(&residuals, column)).filter(|values| compute_standard_deviation(values) > limit)
    };
    let innovations: Vec<Vec<f32>> = (0..log.action_count).filter_map(select_random).collect();
    let independent_count = (residuals.get_row_count() / stride) as f32;
    let threshold = MIN_CORRELATION.max(MIN_SIGNIFICANCE / independent_count.sqrt());
    let responds = |&position: &usize| {
        let columns = (0..delays.len()).map(|delay| log.action_count + position * delays.len() + delay);
        let mut changes = columns.filter_map(select_random);
        changes.any(|change| innovations.iter().any(|action| compute_correlation(action, &change).abs() > threshold))
    };
    (0..disturbances.len()).filter(responds).map(|position| disturbances[position]).collect()
}

/// Returns the actions' last changes and the disturbances' later ones, and their residuals given the past.
fn measure_changes(sample: &Sample, rows: &[usize], stride: usize, delays: [usize; 3]) -> [Matrix; 2] {
    let Sample { log, states, disturbances, .. } = sample;
    let (mut controls, mut changes) = (Vec::new(), Vec::new());
    for &row in rows {
        controls.extend([&[1.0], states.get_row(row - stride), log.get_action(row - stride)].concat());
        controls.extend(disturbances.iter().map(|&index| states[(row, index)]));
        changes.extend(log.get_action(row).iter().zip(log.get_action(row - stride)).map(|(new, old)| new - old));
        for &index in disturbances {
            changes.extend(delays.map(|delay| states[(row + delay, index)] - states[(row, index)]));
        }
    }
    let control_count = 1 + log.observation_count + log.action_count + disturbances.len();
    let controls = Matrix::from_vec(rows.len(), control_count, controls);
    let changes = Matrix::from_vec(rows.len(), log.action_count + delays.len() * disturbances.len(), changes);
    let [features, targets] = [&controls, &changes].map(|matrix| subtract_daily_profile(sample, rows, matrix));
    [changes, compute_residuals(&features, &targets)]
}

/// Subtracts the mean at each time of day, since a timer would otherwise seem to cause a daily peak.
fn subtract_daily_profile(sample: &Sample, rows: &[usize], values: &Matrix) -> Matrix {
    let period = (86_400.0 / sample.task.step_seconds).round() as usize;
    let mut centered = values.clone();
    if (2..rows.len() / 4).contains(&period) {
        let find_phase = |row: usize| {
            let step = sample.get_microseconds(row) as f64 * 1e-6 / sample.task.step_seconds;
            (step.round() as i64).rem_euclid(period as i64) as usize
        };
        let (mut sums, mut counts) = (Matrix::create_zeros(period, values.get_column_count()), vec![0.0; period]);
        for (index, &row) in rows.iter().enumerate() {
            add_scaled(sums.get_row_mut(find_phase(row)), 1.0, values.get_row(index));
            counts[find_phase(row)] += 1.0;
        }
        for (index, &row) in rows.iter().enumerate() {
            add_scaled(centered.get_row_mut(index), -1.0 / counts[find_phase(row)], sums.get_row(find_phase(row)));
        }
    }
    centered
}
