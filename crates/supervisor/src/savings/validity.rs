//! Checks whether anything else could explain a measured saving. The blocks are randomized, so the policy causes any
//! difference between its blocks and the baseline's.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use nalgebra::{DMatrix, DVector};
use pessimist_stats::{LeastSquares, compute_mean};
use pessimist_task::Log;

use super::prediction::PredictedWindow;
use super::{SavingsEstimator, ScheduleFit, TrialAssignments};
use crate::trial::GROUP_BLOCK_COUNT;

/// The difference, in standard errors, that invalidates a measurement. It is high, since each reading of the saving
/// repeats the tests.
const MIN_SCORE: f64 = 3.5;
/// The difference, in standard errors, that vetoes the policy. A veto ends the trial, so no later block could refute a
/// chance finding.
const MIN_VETO_SCORE: f64 = 5.0;
/// The smallest difference between the fractions of unknown steps that could explain a saving.
const MIN_DIFFERENCE: f64 = 0.002;

/// Why a trial gives no measured saving.
#[derive(Clone, Debug, PartialEq)]
pub enum MeasurementError {
    TooFewBlocks,
    /// The fractions of the steps without a usable row, in the baseline's blocks and in the policy's.
    UnknownSteps([f64; 2]),
    /// The observation, and the fraction by which it is lower under the policy.
    LowerDelivery(String, f64),
    UnsettledBaseline,
    /// The fraction of the cost that advice adds over days.
    LastingCost(f64),
}

impl fmt::Display for MeasurementError {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::TooFewBlocks => write!(formatter, "the log holds too few of the trial's baseline blocks"),
            Self::UnknownSteps(fractions) => {
                let [baseline, policy] = fractions.map(|fraction| 100.0 * fraction);
                write!(
                    formatter,
                    "{policy:.1}% of the steps in the policy's blocks and {baseline:.1}% in the baseline's are stopped or \
                     have no usable row, and their cost could explain a saving; `pessimist check-log` names the causes"
                )
            }
            Self::LowerDelivery(name, fraction) => write!(
                formatter,
                "`{name}` is {:.0}% lower in the policy's blocks, so undelivered service could explain a saving; if the \
                 policy is meant to lower it, give it the role \"controlled\"",
                100.0 * fraction
            ),
            Self::UnsettledBaseline => write!(
                formatter,
                "the cost still changes at the end of the blocks, which biases a saving; raise \
                 `supervisor.settling_hours` or `trial.block_hours`"
            ),
            Self::LastingCost(fraction) => write!(
                formatter,
                "advice raises the cost by about {:.0}% over days, as by fouling, which the baseline blocks are too \
                 short to show; inspect the plant, and set `equipment_changed` once the cause is removed",
                100.0 * fraction
            ),
        }
    }
}

fn is_in_second_half(predicted: &PredictedWindow, block_microseconds: i64) -> bool {
    predicted.window.start_microseconds.rem_euclid(block_microseconds) >= block_microseconds / 2
}

impl SavingsEstimator<'_> {
    /// Returns an [`MeasurementError::LowerDelivery`] that is clear enough to veto the site's policy.
    pub(crate) fn find_undersupply(log: &Log, assignments: &TrialAssignments) -> Option<MeasurementError> {
        ScheduleFit::fit_blocks(log, assignments)?.check_deliveries(MIN_VETO_SCORE).err()
    }
}

impl ScheduleFit<'_> {
    pub(super) fn check_trial(&self) -> Result<(), MeasurementError> {
        self.check_unknown_steps(&(i64::MIN..i64::MAX))?;
        self.check_deliveries(MIN_SCORE)?;
        self.assignments
            .lasting_cost
            .map_or_else(|| self.check_settling(), |cost| Err(MeasurementError::LastingCost(cost)))
    }

    fn check_deliveries(&self, min_score: f64) -> Result<(), MeasurementError> {
        let mut observations = self.assignments.delivery_observations.iter();
        observations.try_for_each(|(index, name)| self.check_delivery(*index, name, min_score))
    }

    /// Returns the windows of each series and block.
    fn group_windows(&self) -> BTreeMap<(usize, i64), Vec<&PredictedWindow>> {
        let mut blocks = BTreeMap::<_, Vec<_>>::new();
        for (predicted, _) in &self.windows {
            blocks.entry((predicted.window.series_index, predicted.window.block_index)).or_default().push(predicted);
        }
        blocks
    }

    pub(super) fn check_unknown_steps(&self, period: &Range<i64>) -> Result<(), MeasurementError> {
        self.check_regular_gaps(period)?;
        self.check_rare_gaps(period)
    }

    /// Too few baseline blocks could prove that rare gaps depend on the policy. So the own controller must have had as
    /// many, in those blocks or outside the trial, unless they are too short to hold the saving.
    ///
    /// The longest gaps count as outages, and so does any that outlasts a group of blocks.
    fn check_rare_gaps(&self, period: &Range<i64>) -> Result<(), MeasurementError> {
        /// The most that an unknown step may have cost beyond the usual cost, as a multiple of the usual cost.
        const MAX_EXTRA_COST: f64 = 4.0;
        let Self { log, assignments, .. } = self;
        // The steps outside the trial, in the baseline's blocks, and in those of the policy within `period`.
        let classify_step = |series_index: usize, time: i64| match assignments.find_assignment(series_index, time) {
            None => Some(0),
            Some(assignment) if assignment.is_policy => period.contains(&time).then_some(2),
            Some(_) => Some(1),
        };
        let (mut step_counts, mut gaps) = ([0.0; 3], <[Vec<f64>; 3]>::default());
        for (index, segment) in log.segments.iter().enumerate() {
            let times = &log.timestamps[segment.start_row..segment.end_row];
            for class in times.iter().filter_map(|&time| classify_step(segment.series_index, time)) {
                step_counts[class] += 1.0;
            }
            let next = log.segments.get(index + 1).filter(|next| next.series_index == segment.series_index);
            let start = times[times.len() - 1];
            if let Some(length) = next.map(|next| log.timestamps[next.start_row] - start)
                && let Some(class) = classify_step(segment.series_index, start + assignments.step_microseconds)
                && length <= GROUP_BLOCK_COUNT * assignments.schedule.block_microseconds
            {
                gaps[class].push(length as f64 / assignments.step_microseconds as f64);
            }
        }
        // Each fraction comes with its standard error.
        let [history, baseline, policy] = [0, 1, 2].map(|class| {
            gaps[class].sort_by(f64::total_cmp);
            let outage_count = if class == 2 { 2 } else { 1 };
            gaps[class].truncate(gaps[class].len().saturating_sub(outage_count));
            let lengths = DVector::from_column_slice(&gaps[class]);
            [lengths.sum(), lengths.norm()].map(|sum| sum / (step_counts[class] + lengths.sum()).max(1.0))
        });
        let excess = policy[0] - (history[0] + 2.0 * history[1]).max(baseline[0] + 2.0 * baseline[1]);
        let windows = self.windows.iter().map(|(predicted, _)| predicted).filter(|predicted| {
            predicted.assignment.is_policy && period.contains(&predicted.window.start_microseconds)
        });
        let [reward, expected_reward] =
            windows.fold([0.0; 2], |[reward, expected], PredictedWindow { window, prediction, .. }| {
                [reward + window.reward, expected + prediction + self.bias * window.rows.len() as f64]
            });
        let could_explain = excess > MIN_DIFFERENCE && MAX_EXTRA_COST * excess > (reward / expected_reward - 1.0).abs();
        if could_explain { Err(MeasurementError::UnknownSteps([baseline[0], policy[0]])) } else { Ok(()) }
    }

    /// Compares the blocks' unknown fractions by their ranks, so that an outage masks no smaller, regular difference.
    fn check_regular_gaps(&self, period: &Range<i64>) -> Result<(), MeasurementError> {
        let duration = self.assignments.schedule.block_microseconds;
        let step_count = (duration / self.assignments.step_microseconds) as f64;
        let blocks = self.group_windows().into_iter().filter(|((_, index), _)| period.contains(&(index * duration)));
        let describe_block = |(_, windows): (_, Vec<&PredictedWindow>)| {
            let known_count: usize = windows.iter().map(|predicted| predicted.window.rows.len()).sum();
            ((1.0 - known_count as f64 / step_count).max(0.0), windows[0].assignment.is_policy)
        };
        let mut blocks: Vec<_> = blocks.map(describe_block).collect();
        blocks.sort_by(|left, right| left.0.total_cmp(&right.0));
        let count = blocks.len() as f64;
        let (mut start, mut policy_sum, mut square_sum) = (0.0, 0.0, 0.0);
        for ties in blocks.chunk_by(|left, right| left.0 == right.0) {
            let centered_rank = start + (ties.len() as f64 - count) / 2.0;
            policy_sum += centered_rank * ties.iter().filter(|block| block.1).count() as f64;
            (start, square_sum) = (start + ties.len() as f64, square_sum + ties.len() as f64 * centered_rank.powi(2));
        }
        let policy_count = blocks.iter().filter(|block| block.1).count() as f64;
        let variance = policy_count * (count - policy_count) / (count * (count - 1.0)) * square_sum;
        let fractions = [false, true]
            .map(|is_policy| compute_mean(blocks.iter().filter(|block| block.1 == is_policy).map(|block| block.0)));
        let differs =
            policy_sum.abs() > MIN_SCORE * variance.sqrt() && (fractions[1] - fractions[0]).abs() > MIN_DIFFERENCE;
        if differs { Err(MeasurementError::UnknownSteps(fractions)) } else { Ok(()) }
    }

    /// Regresses the observation's mean in the second half of each block on the other disturbances and the policy.
    fn check_delivery(&self, observation_index: usize, name: &str, min_score: f64) -> Result<(), MeasurementError> {
        /// The relative fall of a delivery that lower losses on the way to the customers can explain.
        const MAX_FALL: f64 = 0.04;
        let duration = self.assignments.schedule.block_microseconds;
        let (mut features, mut targets) = (Vec::new(), Vec::new());
        for ((_, block_index), windows) in self.group_windows() {
            let late_windows = windows.iter().filter(|late| is_in_second_half(late, duration));
            let rows: Vec<_> = late_windows.flat_map(|late| late.window.rows.clone()).collect();
            let find_mean =
                |index: usize| compute_mean(rows.iter().map(|&row| f64::from(self.log.get_observation(row)[index])));
            let others = (0..self.log.observation_count)
                .filter(|&index| self.assignments.is_disturbance[index] && index != observation_index);
            if !rows.is_empty() {
                let age = (block_index - self.windows[0].0.window.block_index) as f64;
                features.extend([f64::from(windows[0].assignment.is_policy), 1.0]);
                features.extend(others.map(find_mean).chain([age]).flat_map(|value| [value, value * value]));
                targets.push(find_mean(observation_index));
            }
        }
        // A signed value is no amount.
        if targets.is_empty() || targets.iter().any(|&value| value <= 0.0) {
            return Ok(());
        }
        let policy_share = compute_mean(features.iter().step_by(features.len() / targets.len()).copied());
        let Some([effect, error]) = estimate_effect(&features, &targets) else { return Ok(()) };
        let fall = -effect / (compute_mean(targets) - effect * policy_share);
        let is_lower = -effect > min_score * error && fall > MAX_FALL;
        if is_lower { Err(MeasurementError::LowerDelivery(name.into(), fall)) } else { Ok(()) }
    }

    fn check_settling(&self) -> Result<(), MeasurementError> {
        /// The largest acceptable trend, as a fraction of the saving per step. A larger one makes the midpoint
        /// misleading, although the interval allows for it.
        const MAX_TREND_FRACTION: f64 = 0.2;
        /// The trend, in standard errors, from which it is significant.
        const MIN_TREND_SCORE: f64 = 2.5;
        /// The largest acceptable fading, as a fraction of the saving per step. A cost that builds up with a time
        /// constant of five blocks, as fouling does, cancels the whole saving at this rate.
        const MAX_FADING_FRACTION: f64 = 0.04;
        /// The fading, in standard errors, from which it is significant.
        const MIN_FADING_SCORE: f64 = 3.0;
        let policy_windows = self.windows.iter().filter(|(predicted, _)| predicted.assignment.is_policy);
        let saving = compute_mean(policy_windows.map(|(predicted, _)| compute_residual(predicted) - self.bias));
        let is_unsettled = self.late_trend.is_some_and(|[trend, error]| {
            trend * saving.signum() > (MIN_TREND_SCORE * error).max(MAX_TREND_FRACTION * saving.abs())
                || saving > 0.0 && -trend > (MIN_FADING_SCORE * error).max(MAX_FADING_FRACTION * saving)
        });
        if is_unsettled { Err(MeasurementError::UnsettledBaseline) } else { Ok(()) }
    }

    /// Returns the saving per step that still appears, or fades, in the second half of a block after a change of
    /// control, and its standard error.
    pub(super) fn estimate_late_trend(&self) -> Option<[f64; 2]> {
        let duration = self.assignments.schedule.block_microseconds;
        let (mut features, mut rises, mut switch_count) = (Vec::new(), Vec::new(), 0);
        for ((series_index, index), windows) in self.group_windows() {
            let mut late_windows = windows.iter().filter(|late| is_in_second_half(late, duration));
            let earlier = self.assignments.find_assignment(series_index, (index - 1) * duration);
            let Some(((first, last), earlier)) = late_windows.next().zip(late_windows.next_back()).zip(earlier) else {
                continue;
            };
            let switch = f64::from(windows[0].assignment.is_policy) - f64::from(earlier.is_policy);
            let changes = self.list_covariates(last).into_iter().zip(self.list_covariates(first));
            features.extend([switch].into_iter().chain(changes.map(|(last, first)| last - first)));
            rises.push(compute_residual(last) - compute_residual(first));
            switch_count += usize::from(switch != 0.0);
        }
        estimate_effect(&features, &rises).filter(|_| switch_count >= SavingsEstimator::MIN_VARIANCE_BLOCK_COUNT)
    }

    /// Returns a window's means of what moves its residual within a block: the prediction, whose scale errs after a
    /// change of price, the disturbances, the stored energy, and the actions with their dither.
    fn list_covariates(&self, PredictedWindow { window, prediction, .. }: &PredictedWindow) -> Vec<f64> {
        let mut sums = vec![0.0; 2 * self.log.observation_count + self.log.action_count];
        for row in window.rows.clone() {
            let disturbances = self.log.get_observation(row).iter().zip(&self.assignments.is_disturbance);
            let values = disturbances.map(|(&value, &is_disturbance)| if is_disturbance { value } else { 0.0 });
            let pairs = self.log.get_observation(row + 1).iter().zip(self.log.get_observation(row));
            let values =
                values.chain(pairs.map(|(next, value)| next - value)).chain(self.log.get_action(row).iter().copied());
            sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += f64::from(value));
        }
        sums.into_iter().chain([*prediction]).map(|sum| sum / window.rows.len() as f64).collect()
    }
}

fn compute_residual(PredictedWindow { window, prediction, .. }: &PredictedWindow) -> f64 {
    (window.reward - prediction) / window.rows.len() as f64
}

/// Regresses `targets` on `features`, which has a row for each. Returns the first feature's coefficient and its standard
/// error, or `None` if there are too few rows.
fn estimate_effect(features: &[f64], targets: &[f64]) -> Option<[f64; 2]> {
    /// The fewest residual degrees of freedom with which a regression's standard error is used.
    const MIN_FREEDOM_COUNT: usize = 8;
    let features = DMatrix::from_row_slice(targets.len(), features.len().checked_div(targets.len())?, features);
    let freedom_count = features.nrows().checked_sub(features.ncols()).filter(|&count| count >= MIN_FREEDOM_COUNT)?;
    let (targets, mut gram) = (DVector::from_column_slice(targets), features.tr_mul(&features));
    // The ridge term admits constant and repeated features.
    gram.set_diagonal(&gram.map_diagonal(|entry| entry * (1.0 + 1e-9) + 1e-12));
    let solver = LeastSquares::factorize_gram(gram)?;
    let coefficients = solver.compute_coefficients(&features.tr_mul(&targets));
    let inverse_column = solver.compute_coefficients(&DVector::from_fn(features.ncols(), |row, _| f64::from(row == 0)));
    let variance = (&targets - &features * &coefficients).norm_squared() / freedom_count as f64 * inverse_column[0];
    Some([coefficients[0], variance.sqrt()])
}
