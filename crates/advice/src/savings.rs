//! The saving that a trial measured: the logged reward minus what the plant's own controller would have earned.
//!
//! A regression on the rows in which that controller acted predicts the latter. Its error is measured on the randomly
//! chosen baseline blocks, each held out of the fit, and is subtracted, so a poor regression widens the interval but
//! does not bias it. Half a block after the policy's blocks is not used as baseline, since heat is carried into it; its
//! cost still counts against the policy.

use std::collections::BTreeMap;
use std::path::Path;

use pessimist_task::Log;
use serde::{Deserialize, Serialize};

use crate::covariates::Covariates;
use crate::regression::{RegressionRow, add_scaled, compute_dot, compute_quantile, fit_folds};
use crate::{Interval, TrialState};

const FOLD_COUNT: i64 = 8;
const MIN_BASELINE_BLOCK_COUNT: usize = 8;
/// Rows are summed over periods of this fraction of a block, so that sensor noise does not attenuate the fit.
const PERIODS_PER_BLOCK: i64 = 6;
const KNOT_ROW_COUNT: usize = 20_000;
/// The weight of rows from outside the trial, which may be from other seasons or from before a change to the plant.
const HISTORY_WEIGHT: f64 = 0.1;
/// Rare costly hours are often absent from the baseline blocks, whose variance then understates the error.
const HEAVY_TAIL_FACTOR: f64 = 1.15;

/// A positive value is a saving. The intervals are 90% confidence sequences.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MeasuredSavings {
    pub trial_days: f64,
    /// The fraction of the trial's steps that are in the policy's blocks.
    pub policy_share: f64,
    pub block_count: usize,
    pub baseline_block_count: usize,
    /// How often a constraint or a drop in the reward returned control.
    pub fallback_count: usize,
    /// Over the whole trial, in the reward's unit.
    pub total: Interval,
    /// `total` as a percentage of what the policy's blocks would have cost under the plant's own controller.
    pub percent: Interval,
    pub standard_error_percent: f64,
}

/// Consecutive steps of one series within one block.
struct Period {
    block_index: i64,
    /// Whether the block is the policy's, and the probability that it was not. `None` outside the trial.
    assignment: Option<(bool, f64)>,
    /// Whether the plant's own controller acts, and has done so for half a block.
    is_settled: bool,
    step_count: f64,
    reward: f64,
    features: Vec<f64>,
}

/// Returns `None` if no trial has run with `policy_path`, or `log` holds too few of its blocks.
pub fn measure_savings(log: &Log, policy_path: &Path) -> anyhow::Result<Option<MeasuredSavings>> {
    Ok(TrialState::load_file(policy_path)?.and_then(|state| MeasuredSavings::from_log(log, &state)))
}

impl MeasuredSavings {
    pub fn from_log(log: &Log, state: &TrialState) -> Option<Self> {
        Self::from_periods(list_periods(log, state)?.iter(), state)
    }

    /// Measures the blocks that begin before each of `end_times`, in Unix microseconds, with one pass over `log`.
    pub fn measure_until(log: &Log, state: &TrialState, end_times: &[i64]) -> Vec<Option<Self>> {
        let periods = list_periods(log, state).unwrap_or_default();
        let measure_blocks = |end_time: &i64| {
            let last_block_index = state.schedule.find_block_index(end_time - 1);
            Self::from_periods(periods.iter().filter(|period| period.block_index <= last_block_index), state)
        };
        end_times.iter().map(measure_blocks).collect()
    }

    fn from_periods<'a>(periods: impl Iterator<Item = &'a Period> + Clone, state: &TrialState) -> Option<Self> {
        let fits = fit_baseline(periods.clone())?;
        let (mut step_count, mut policy_step_count, mut residual_sum, mut policy_cost) = (0.0, 0.0, 0.0, 0.0);
        // For each block, the inverse-probability weighted residual and step count of its settled periods.
        let mut blocks: BTreeMap<i64, [f64; 2]> = BTreeMap::new();
        for period in periods {
            let Some((is_policy, baseline_probability)) = period.assignment else { continue };
            let prediction = compute_dot(&period.features, &fits[period.block_index.rem_euclid(FOLD_COUNT) as usize]);
            step_count += period.step_count;
            residual_sum += period.reward - prediction;
            policy_step_count += f64::from(is_policy) * period.step_count;
            policy_cost += f64::from(is_policy) * prediction;
            let weight = f64::from(period.is_settled) / baseline_probability;
            add_scaled(
                blocks.entry(period.block_index).or_default(),
                &[period.reward - prediction, period.step_count],
                weight,
            );
        }
        let block_count = blocks.len();
        blocks.retain(|_, [_, weight]| *weight > 0.0);
        let count = Some(blocks.len()).filter(|&count| count >= MIN_BASELINE_BLOCK_COUNT)?;
        let [residual, weight] = [0, 1].map(|index| blocks.values().map(|sums| sums[index]).sum::<f64>());
        let bias = residual / weight;
        let compute_influence = |sums: &[f64; 2]| (sums[0] - bias * sums[1]) / (weight - sums[1]);
        let variance: f64 = blocks.values().map(|sums| compute_influence(sums).powi(2)).sum();
        let (total, standard_error) =
            (residual_sum - bias * step_count, HEAVY_TAIL_FACTOR * variance.sqrt() * step_count);
        let percent_factor = 100.0 / (policy_cost + bias * policy_step_count).abs();
        Some(Self {
            trial_days: block_count as f64 * state.schedule.block_microseconds as f64 / 86_400e6,
            policy_share: policy_step_count / step_count,
            block_count,
            baseline_block_count: count,
            fallback_count: state.series.values().map(|series| series.fallback_count).sum(),
            total: Interval::from_mean(total, standard_error, count)?.allow_carry_over(),
            percent: Interval::from_mean(percent_factor * total, percent_factor * standard_error, count)?
                .allow_carry_over(),
            standard_error_percent: percent_factor * standard_error,
        })
    }
}

fn list_periods(log: &Log, state: &TrialState) -> Option<Vec<Period>> {
    if log.count_rows() == 0 || log.observation_count != state.observations.len() {
        return None;
    }
    let knot_rows = (0..log.count_rows()).step_by(log.count_rows().div_ceil(KNOT_ROW_COUNT) | 1);
    let knot_rows: Vec<_> = knot_rows.map(|row| (log.get_observation(row), f64::from(log.rewards[row]))).collect();
    let covariates = Covariates::new(&knot_rows, &state.observations, true);
    let (schedule, mut periods, mut features) = (&state.schedule, Vec::new(), Vec::new());
    for segment in &log.segments {
        let name = &log.series_names[segment.series_index];
        let is_baseline = |time| state.find_assignment(name, time).is_none_or(|(is_policy, _)| !is_policy);
        let get_time =
            |row: usize| segment.start_microseconds + (row - segment.start_row) as i64 * state.step_microseconds;
        let find_period = |row: usize| schedule.find_block_index(PERIODS_PER_BLOCK * get_time(row));
        let rows: Vec<_> = (segment.start_row..segment.end_row - 1).collect();
        for rows in rows.chunk_by(|&left, &right| find_period(left) == find_period(right)) {
            let (time, mut sums) = (get_time(rows[0]), Vec::new());
            for &row in rows {
                features.clear();
                let [observation, next_observation] = [row, row + 1].map(|row| log.get_observation(row));
                covariates.append_disturbance_features(observation, &mut features);
                // With constant coefficients these sum to 0 over the trial, so a gain from the timing of storage still counts.
                features.extend(next_observation.iter().zip(observation).map(|(next, value)| f64::from(next - value)));
                sums.resize(features.len(), 0.0);
                add_scaled(&mut sums, &features, 1.0);
            }
            periods.push(Period {
                block_index: schedule.find_block_index(time),
                assignment: state.find_assignment(name, time),
                is_settled: is_baseline(time) && is_baseline(time - schedule.block_microseconds / 2),
                step_count: rows.len() as f64,
                reward: rows.iter().map(|&row| f64::from(log.rewards[row])).sum(),
                features: sums,
            });
        }
    }
    Some(periods)
}

/// Returns the coefficients for each fold of blocks, fitted on the other folds' settled periods.
fn fit_baseline<'a>(periods: impl Iterator<Item = &'a Period> + Clone) -> Option<Vec<Vec<f64>>> {
    let settled = periods.filter(|period| period.is_settled);
    // A meter glitch in the history would spoil every prediction.
    let max_reward = 3.0 * compute_quantile(settled.clone().map(|period| period.reward.abs()), 0.99);
    let convert_period = |period: &Period| {
        let weight = if period.assignment.is_some() { 1.0 } else { HISTORY_WEIGHT };
        (RegressionRow { features: period.features.clone(), weight, cluster: period.block_index }, period.reward)
    };
    let (rows, targets): (Vec<_>, Vec<_>) =
        settled.filter(|period| period.reward.abs() <= max_reward).map(convert_period).unzip();
    let folds = (0..FOLD_COUNT).map(|fold| move |row: &RegressionRow| row.cluster.rem_euclid(FOLD_COUNT) == fold);
    (!rows.is_empty()).then(|| fit_folds(&rows, &targets, folds))
}
