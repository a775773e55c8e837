//! How much each action varies for reasons other than the state.

use std::fmt;

use pessimist_nn::Matrix;
use pessimist_task::{Log, Task, check_available_memory};
use serde::Serialize;

use super::baseline::Baseline;
use super::sample::Sample;
use super::windows::select_windows;
use crate::Error;
use crate::statistics::{compute_mean, compute_quantile, compute_residuals, compute_standard_deviation, copy_column};

/// The least size of a usable offset, in standard deviations of the action. It is above the baseline's error.
const MIN_OFFSET_DEVIATIONS: f32 = 0.05;
/// The least size of a usable offset, as a fraction of the action's range.
const MIN_OFFSET_FRACTION: f32 = 0.006;
/// The number of independent changes that a usable variation needs.
const MIN_CHANGE_COUNT: usize = 8;
/// The peak memory per value of the sample. The regressions hold up to 34 `f32` for each value of the sample, and fewer
/// for each pair of its columns. The rest is for heap fragmentation.
const PEAK_BYTES_PER_VALUE: usize = 48 * size_of::<f32>();

/// The variation of one action that its usual dependence on the state does not explain.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Variation {
    pub action: String,
    /// In the task's unit.
    pub standard_deviation: f32,
    /// How often the unexplained part moved to a clearly different value.
    pub independent_change_count: usize,
    /// Whether the log can show the action's effect.
    pub is_usable: bool,
}

impl fmt::Display for Variation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { action, standard_deviation, independent_change_count, is_usable } = self;
        let conclusion = if *is_usable { "usable" } else { "too little to show its effect; a trial can add more" };
        let precision = (1.0 - standard_deviation.log10().floor()).clamp(0.0, 4.0) as usize;
        write!(
            formatter,
            "{action}: varies by {standard_deviation:.precision$} around its usual value, in \
             {independent_change_count} changes: {conclusion}"
        )
    }
}

/// Returns the usable variation of each action that the site has.
pub fn measure_variation(task: &Task, log: &Log) -> Result<Vec<Variation>, Error> {
    // The allocations below abort on failure.
    let row_count: usize = select_windows(log).iter().map(|window| window.get_rows().len()).sum();
    let column_count = log.observation_count + log.action_count + task.constraints.len() + 1;
    let byte_count = PEAK_BYTES_PER_VALUE * (row_count + column_count) * column_count;
    check_available_memory(byte_count).map_err(|_| {
        Error::Invalid(format!("the memory is full: another {} MiB must be free", byte_count.div_ceil(1 << 20)))
    })?;
    let sample = Sample::from_log(task, log)?;
    let baseline = Baseline::from_sample(&sample)?;
    let variations = summarize_offsets(&sample, &baseline.offsets).into_iter().zip(&log.is_action_absent);
    Ok(variations.filter(|(_, is_absent)| !**is_absent).map(|(variation, _)| variation).collect())
}

pub fn summarize_offsets(sample: &Sample, offsets: &Matrix) -> Vec<Variation> {
    // A block's median ignores the baseline's brief errors at the edges of a timer.
    let blocks = sample.list_blocks();
    let medians = Matrix::from_fn(blocks.len(), sample.log.action_count, |block, action| {
        compute_quantile(blocks[block].clone().map(|row| offsets[(row, action)]), 0.5)
    });
    // A controller that follows a filtered disturbance is deterministic too.
    let disturbances = sample.states.select_columns(&sample.disturbances);
    let history = [0.0, 0.1, 1.0].map(|fraction| sample.smooth_rows(&disturbances, fraction * sample.horizon));
    let features = Matrix::from_fn(blocks.len(), 3 * sample.disturbances.len(), |block, column| {
        compute_mean(blocks[block].clone().map(|row| history[column % 3][(row, column / 3)]))
    });
    let residuals = compute_residuals(&features, &medians);

    let summarize_action = |(action, variable): (usize, &pessimist_task::Variable)| {
        let (values, actions) = (copy_column(&residuals, action), sample.copy_action(action));
        let standard_deviation = compute_standard_deviation(&values);
        let threshold = (MIN_OFFSET_DEVIATIONS * compute_standard_deviation(&actions))
            .max(MIN_OFFSET_FRACTION * (variable.max - variable.min));
        // Around a seasonal switch, the offset also moves with the baseline while the action stays where it is.
        let levels: Vec<f32> =
            blocks.iter().map(|rows| compute_quantile(actions[rows.clone()].iter().copied(), 0.5)).collect();
        let (mut independent_change_count, mut apparent_change_count) = (0, 0);
        for block in (1..blocks.len()).filter(|&block| blocks[block - 1].end == blocks[block].start) {
            let change = medians[(block, action)] - medians[(block - 1, action)];
            if change.abs() > threshold {
                apparent_change_count += 1;
                independent_change_count += usize::from((levels[block] - levels[block - 1]) / change > 0.3);
            }
        }
        // A trial may be a small part of the log, so the period with the most variation decides.
        let compute_magnitude = |period: &[f32]| compute_quantile(period.iter().map(|value| value.abs()), 0.7);
        let magnitude =
            values.rchunks(256).filter(|period| period.len() >= 64).map(compute_magnitude).fold(0.0, f32::max);
        let is_usable =
            magnitude > threshold && independent_change_count >= MIN_CHANGE_COUNT.max(apparent_change_count / 3);
        Variation { action: variable.name.clone(), standard_deviation, independent_change_count, is_usable }
    };
    sample.task.actions.iter().enumerate().map(summarize_action).collect()
}
