//! The saving that a trial measured: the logged reward minus what the plant's own controller would have earned.
//!
//! A regression predicts the latter. Its error is measured on the randomly chosen baseline blocks and subtracted
//! (augmented inverse probability weighting), so a poor regression widens the interval but does not bias it. Half a
//! block after the policy's blocks is not used as baseline, since heat is carried into it; its cost still counts
//! against the policy.

mod assignments;
mod periods;
mod prediction;
mod quantities;
#[cfg(test)]
mod tests;
mod validity;
mod violations;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

pub use assignments::{TrialAssignments, TrialSource};
use jiff::Timestamp;
use jiff::tz::TimeZone;
pub use periods::SavingsEstimator;
use pessimist_task::Log;
use prediction::{PredictedWindow, predict_baseline};
pub use quantities::SavingsSum;
use serde::{Deserialize, Serialize};
pub use validity::MeasurementError;
pub use violations::{RECENT_DAY_COUNT, RecentPeriod, ViolationRates, is_violation_rise};

use crate::interval::Estimate;
use crate::{Interval, TrialState};

/// The fewest baseline blocks from which a saving is measured. Any month of a trial has as many.
const MIN_BASELINE_BLOCK_COUNT: usize = 5;
/// The part of the transient in a baseline block's first half that may remain in its second.
const TRANSIENT_FRACTION: f64 = 0.3;
/// How much of the saving a late trend can hide, as a multiple of that trend. It holds for a first-order lag of up to
/// two thirds of a block.
const LATE_TREND_FACTOR: f64 = 3.0;
const MICROSECONDS_PER_DAY: f64 = 86_400e6;

/// A positive value is a saving. The intervals are 90% confidence sequences.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MeasuredSavings {
    /// The days of the trial for which the log has usable rows.
    pub trial_days: f64,
    /// The part of `trial_days` that the trial's state does not record.
    pub reconstructed_days: f64,
    /// The days of the trial without a usable row, as with a missing file, a stuck meter or a reading beyond the task's
    /// range. They are not counted in the saving. A stop of the plant counts only for the whole blocks that it covers.
    pub missing_days: f64,
    /// The fraction of the trial's steps that are in the policy's blocks.
    pub policy_share: f64,
    pub block_count: usize,
    pub baseline_block_count: usize,
    /// How often control was returned early in the recorded blocks. It is known only for the whole trial.
    pub fallback_count: Option<usize>,
    /// The total saving, in the reward's unit.
    pub total: Interval,
    /// What the policy's blocks would have cost under the plant's own controller, in the reward's unit.
    pub baseline_cost: f64,
    /// `total` as a percentage of `baseline_cost`.
    pub percent: Interval,
    pub standard_error_percent: f64,
    /// The baseline blocks from which that error is estimated, which may lie outside the period.
    #[serde(skip)]
    sample_count: usize,
    /// Absent if the plant measures no constraint, or the period lacks the blocks of one side.
    pub violations: Option<ViolationChange>,
}

/// The percentages of the steps in which any measured constraint was violated.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViolationChange {
    pub baseline_percent: f64,
    pub policy_percent: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct MonthlySavings {
    /// YYYY-MM.
    pub month: String,
    #[serde(flatten)]
    pub savings: MeasuredSavings,
}

impl MeasuredSavings {
    /// Measures the whole trial, by the months of UTC. Returns `None` after a [`MeasurementError`].
    pub fn from_log(log: &Log, state: &TrialState) -> Option<Self> {
        SavingsEstimator::fit_log(
            log,
            &TrialAssignments::from_state(state, log, state.step_microseconds),
            &TimeZone::UTC,
        )
        .ok()?
        .measure_trial()
    }
}

#[derive(Clone, Copy, Default)]
struct WeightedSum {
    sum: f64,
    weight: f64,
}

impl WeightedSum {
    fn add_value(&mut self, value: f64, weight: f64) {
        self.sum += weight * value;
        self.weight += weight;
    }

    fn compute_mean(self) -> Option<f64> {
        (self.weight > 0.0).then(|| self.sum / self.weight)
    }
}

/// The saving of one schedule's blocks within one month.
struct Part {
    estimate: Estimate,
    baseline_cost: f64,
    trial_days: f64,
    reconstructed_days: f64,
    step_count: f64,
    policy_step_count: f64,
    /// The start of each block, and whether it measures the baseline.
    blocks: Vec<(i64, bool)>,
    /// The percentages of violated steps under the own controller and under the policy.
    violations: [WeightedSum; 2],
}

/// The regression over the blocks of one schedule.
struct ScheduleFit<'a> {
    log: &'a Log,
    assignments: &'a TrialAssignments,
    /// Each with the number of the trial's steps for which one of its steps stands as baseline.
    windows: Vec<(PredictedWindow, f64)>,
    /// The residuals per step of the settled windows, by block. Series share the weather, so they count together.
    baseline_blocks: BTreeMap<i64, WeightedSum>,
    /// The mean of those residuals.
    bias: f64,
    /// The size of the mean residual in the unsettled half of the baseline blocks, as a fraction of the mean cost. One
    /// month's few blocks would overstate it by their noise.
    relative_transient: f64,
    /// See [`Self::estimate_late_trend`].
    late_trend: Option<[f64; 2]>,
}

impl<'a> ScheduleFit<'a> {
    fn fit_blocks(log: &'a Log, assignments: &'a TrialAssignments) -> Option<Self> {
        if log.observation_count != assignments.is_disturbance.len() {
            return None;
        }
        let windows = predict_baseline(log, assignments)?;
        let mut settled_shares: BTreeMap<_, WeightedSum> = BTreeMap::new();
        for PredictedWindow { window, .. } in &windows {
            let share = settled_shares.entry((window.series_index, window.block_index)).or_default();
            share.add_value(window.is_settled.into(), window.rows.len() as f64);
        }
        let attach_weight = |predicted: PredictedWindow| {
            let PredictedWindow { window, assignment, .. } = &predicted;
            let share = settled_shares[&(window.series_index, window.block_index)];
            // A few settled steps beside a gap must not stand for their whole block.
            let probability = assignment.baseline_probability * (share.sum / share.weight).max(0.5);
            let weight = f64::from(window.is_settled) / probability;
            (predicted, weight)
        };
        let windows: Vec<_> = windows.into_iter().map(attach_weight).collect();
        let (mut baseline_blocks, mut residuals) = (BTreeMap::<_, WeightedSum>::new(), WeightedSum::default());
        for (PredictedWindow { window, prediction, .. }, weight) in windows.iter().filter(|(_, weight)| *weight > 0.0) {
            let step_count = window.rows.len() as f64;
            for sum in [baseline_blocks.entry(window.block_index).or_default(), &mut residuals] {
                sum.add_value((window.reward - prediction) / step_count, weight * step_count);
            }
        }
        let bias = residuals.compute_mean().filter(|_| baseline_blocks.len() >= MIN_BASELINE_BLOCK_COUNT)?;
        let (mut transient, mut cost) = (WeightedSum::default(), WeightedSum::default());
        for (PredictedWindow { window, assignment, prediction }, _) in &windows {
            let step_count = window.rows.len() as f64;
            cost.add_value((prediction / step_count + bias).abs(), step_count);
            if !assignment.is_policy && !window.is_settled {
                transient.add_value((window.reward - prediction) / step_count - bias, step_count);
            }
        }
        let relative_transient = transient.compute_mean().unwrap_or(0.0).abs() / cost.compute_mean()?;
        let estimator = Self { log, assignments, windows, baseline_blocks, bias, relative_transient, late_trend: None };
        Some(Self { late_trend: estimator.estimate_late_trend(), ..estimator })
    }

    /// Returns the time from the trial's first usable row to the end of its last.
    fn get_period(&self) -> Range<Timestamp> {
        let spans = self.windows.iter().map(|(predicted, _)| self.get_span(predicted));
        let [start, end] = [spans.clone().map(|span| span.start).min(), spans.map(|span| span.end).max()]
            .map(|time| time.and_then(|time| Timestamp::from_microsecond(time).ok()).unwrap_or(Timestamp::MAX));
        start..end
    }

    /// Measures a period within one month. Returns `None` if the log has no usable row of the policy's blocks in it.
    fn measure_part(&self, period: Range<i64>) -> Option<Part> {
        let (mut total, mut step_count, mut policy_reward) = (0.0, 0.0, WeightedSum::default());
        let mut cost = 0.0;
        let mut violations = [WeightedSum::default(); 2];
        let mut add_violation = |series_index: usize, time: i64, is_violated: Option<bool>| {
            if let Some((assignment, is_violated)) =
                self.assignments.find_assignment(series_index, time).zip(is_violated)
            {
                let weight = self.assignments.get_baseline_weight(series_index, time) + f64::from(assignment.is_policy);
                violations[usize::from(assignment.is_policy)].add_value(100.0 * f64::from(is_violated), weight);
            }
        };
        // For each block, the number of the period's steps for which it stands as baseline.
        let mut block_weights: BTreeMap<i64, f64> = BTreeMap::new();
        for (predicted @ PredictedWindow { window, assignment, prediction }, weight) in &self.windows {
            let rows = self.select_rows(predicted, &period);
            if rows.is_empty() {
                continue;
            }
            let (count, baseline_reward) = (rows.len() as f64, prediction / window.rows.len() as f64 + self.bias);
            let residual = window.reward / window.rows.len() as f64 - baseline_reward;
            total += (1.0 - weight) * count * residual;
            (step_count, cost) = (step_count + count, cost + count * baseline_reward.abs());
            *block_weights.entry(window.block_index).or_default() += weight * count;
            if assignment.is_policy {
                policy_reward.add_value(baseline_reward, count);
            }
            for row in rows {
                add_violation(window.series_index, self.log.timestamps[row], violations::has_violation(self.log, row));
            }
        }
        for step in self.log.omitted_steps.iter().filter(|step| period.contains(&step.microseconds)) {
            add_violation(step.series_index, step.microseconds, step.is_violated.iter().copied().max().flatten());
        }
        let (variance, sample_count) = self.estimate_variance(&block_weights, step_count)?;
        let baseline_cost = policy_reward.sum.abs();
        let allowance = TRANSIENT_FRACTION * self.relative_transient * cost;
        let hidden_saving = LATE_TREND_FACTOR * self.late_trend.map_or(0.0, |[trend, _]| trend) * policy_reward.weight;
        let total =
            Interval::from_mean(total, variance.sqrt(), sample_count)?.allow_carry_over(allowance, hidden_saving);
        let count_days = |is_selected: fn(&PredictedWindow) -> bool| self.count_days(&period, is_selected);
        let block_microseconds = self.assignments.schedule.block_microseconds;
        (baseline_cost > 0.0).then(|| Part {
            estimate: Estimate { interval: total, standard_error: variance.sqrt(), sample_count },
            baseline_cost,
            trial_days: count_days(|_| true),
            reconstructed_days: count_days(|predicted| predicted.assignment.is_reconstructed),
            step_count,
            policy_step_count: policy_reward.weight,
            blocks: block_weights.iter().map(|(index, &weight)| (index * block_microseconds, weight > 0.0)).collect(),
            violations,
        })
    }

    /// Returns the variance of a period's total, and the number of baseline blocks that it is estimated from.
    fn estimate_variance(&self, block_weights: &BTreeMap<i64, f64>, step_count: f64) -> Option<(f64, usize)> {
        let (first, last) = (*block_weights.first_key_value()?.0, *block_weights.last_key_value()?.0);
        let mut sample: Vec<_> = self.baseline_blocks.iter().collect();
        sample.sort_by_key(|&(index, _)| (first - index).max(index - last));
        sample
            .truncate(self.baseline_blocks.range(first..=last).count().max(SavingsEstimator::MIN_VARIANCE_BLOCK_COUNT));
        let sum_sample =
            |get_term: &dyn Fn(&WeightedSum) -> f64| sample.iter().map(|(_, block)| get_term(block)).sum::<f64>();
        let block_variance = sum_sample(&|block| (block.sum - self.bias * block.weight).powi(2))
            / sum_sample(&|block| block.weight.powi(2))
            / (1.0 - (self.baseline_blocks.len() as f64).recip());
        // Steps for which none of the period's baseline blocks stands keep the regression's error, which may persist.
        let unmatched_step_count = step_count - block_weights.values().sum::<f64>();
        let square_sum: f64 = block_weights.values().chain([&unmatched_step_count]).map(|weight| weight * weight).sum();
        // The variance is that of means over half a block, which understates a shorter period's.
        let min_step_count = self.assignments.schedule.block_microseconds / self.assignments.step_microseconds / 2;
        Some((block_variance * square_sum.max(min_step_count.pow(2) as f64), sample.len()))
    }

    fn get_span(&self, PredictedWindow { window, .. }: &PredictedWindow) -> Range<i64> {
        window.start_microseconds
            ..window.start_microseconds + window.rows.len() as i64 * self.assignments.step_microseconds
    }

    fn select_rows(&self, predicted: &PredictedWindow, period: &Range<i64>) -> Range<usize> {
        let span = self.get_span(predicted);
        let [start, end] = [period.start, period.end].map(|time| {
            let elapsed = time.clamp(span.start, span.end).abs_diff(span.start);
            predicted.window.rows.start + elapsed.div_ceil(self.assignments.step_microseconds as u64) as usize
        });
        start..end
    }

    /// Returns the part of `period` that the selected windows of any series cover.
    fn count_days(&self, period: &Range<i64>, is_selected: fn(&PredictedWindow) -> bool) -> f64 {
        let windows = self.windows.iter().map(|(predicted, _)| predicted).filter(|predicted| is_selected(predicted));
        count_covered_days(windows.map(|predicted| self.get_span(predicted)).collect(), period)
    }

    fn count_missing_days(&self, period: &Range<i64>) -> f64 {
        let logged: BTreeSet<_> = self.windows.iter().map(|(predicted, _)| predicted.window.block_index).collect();
        let duration = self.assignments.schedule.block_microseconds;
        let get_block_span = |index: &i64| index * duration..(index + 1) * duration;
        let missing = self.assignments.recorded_blocks.iter().filter(|index| !logged.contains(index));
        // The first and the last block may extend beyond the trial.
        let Range { start, end } = self.get_period();
        let expected = logged.iter().map(get_block_span);
        let expected: Vec<_> =
            expected.map(|span| span.start.max(start.as_microsecond())..span.end.min(end.as_microsecond())).collect();
        let mut known: Vec<_> = self.windows.iter().map(|(predicted, _)| self.get_span(predicted)).collect();
        known.extend(self.log.stopped_periods.iter().cloned());
        // A shorter gap is jitter of the timestamps.
        let gaps =
            list_gaps(known).filter(|gap| gap.end.abs_diff(gap.start) > self.assignments.step_microseconds as u64 / 2);
        let gaps = gaps.flat_map(|gap| {
            let overlapping = expected[expected.partition_point(|span| span.end <= gap.start)..].iter();
            let overlapping = overlapping.take_while(move |span| span.start < gap.end);
            overlapping.map(move |span| span.start.max(gap.start)..span.end.min(gap.end))
        });
        let steps = (self.log.omitted_steps.iter())
            .filter(|step| {
                step.is_out_of_range && self.assignments.find_assignment(step.series_index, step.microseconds).is_some()
            })
            .map(|step| step.microseconds..step.microseconds + self.assignments.step_microseconds);
        count_covered_days(missing.map(get_block_span).chain(gaps).chain(steps).collect(), period)
    }
}

/// Returns the ranges between `spans` that none of them covers.
fn list_gaps(mut spans: Vec<Range<i64>>) -> impl Iterator<Item = Range<i64>> {
    spans.sort_by_key(|span| span.start);
    let mut position = spans.first().map_or(0, |span| span.start);
    let find_gap = move |span: Range<i64>| {
        let gap = position..span.start;
        position = position.max(span.end);
        (!gap.is_empty()).then_some(gap)
    };
    spans.into_iter().filter_map(find_gap)
}

/// Returns the length of the union of `spans` within `period`. Both are in microseconds.
fn count_covered_days(mut spans: Vec<Range<i64>>, period: &Range<i64>) -> f64 {
    spans.sort_by_key(|span| span.start);
    let (mut covered, mut position) = (0, period.start);
    for span in spans {
        let end = span.end.min(period.end).max(position);
        covered += (end - span.start.max(position)).max(0);
        position = end;
    }
    covered as f64 / MICROSECONDS_PER_DAY
}
