//! How often a log violates its constraints. A plant's page and its heartbeat share the rule for a rise.

use std::ops::Range;

use jiff::Timestamp;
use pessimist_task::{Log, LoggedConstraint};
use pessimist_types::ViolationRise;

use super::{MICROSECONDS_PER_DAY, TrialAssignments, WeightedSum};

/// The length of a [`RecentPeriod`].
pub const RECENT_DAY_COUNT: u32 = 14;
/// A rate has risen if it exceeds the baseline's by the baseline's own rate, clamped to these percentage points.
const RISE_POINTS: [f64; 2] = [0.2, 1.0];

/// The last [`RECENT_DAY_COUNT`] days of a log, and of its part before the system time. They differ only if a fast
/// clock has dated rows in the future, and then either may hold the newest rows.
pub struct RecentPeriod([Range<i64>; 2]);

impl RecentPeriod {
    pub fn from_log(log: &Log) -> Self {
        let rows = log.segments.iter().flat_map(|segment| segment.get_transition_rows());
        let duration = (f64::from(RECENT_DAY_COUNT) * MICROSECONDS_PER_DAY) as i64;
        Self([i64::MAX, Timestamp::now().as_microsecond()].map(|end| {
            let last_time = rows.clone().map(|row| log.timestamps[row]).filter(|&time| time < end).max();
            last_time.map_or(end, |time| time - duration + 1)..end
        }))
    }

    pub fn contains_time(&self, microseconds: i64) -> bool {
        self.0.iter().any(|period| period.contains(&microseconds))
    }
}

/// Percentages of the steps in which one constraint's value is known. Each is absent if there are none.
#[derive(Clone, Debug, PartialEq)]
pub struct ViolationRates {
    pub constraint: String,
    /// Under the plant's own controller: outside the trial, and in its baseline blocks once they have settled. Without
    /// a trial the log does not show who acted, so these are the steps before the recent ones.
    pub baseline_percent: Option<f64>,
    /// The rate in the settled baseline blocks alone, weighted to the seasons of the policy's blocks as in a saving.
    pub block_percent: Option<f64>,
    /// The rate in the policy's blocks.
    pub policy_percent: Option<f64>,
    /// The rate in the log's [`RecentPeriod`].
    pub recent_percent: Option<f64>,
}

impl ViolationRates {
    /// Returns the rates of each constraint that the plant measures.
    pub fn measure_constraints(log: &Log, assignments: Option<&TrialAssignments>) -> Vec<Self> {
        Self::measure_since(log, assignments, i64::MIN)
    }

    /// [`Self::measure_constraints`] for the steps from the Unix time `start_microseconds` on.
    pub fn measure_since(log: &Log, assignments: Option<&TrialAssignments>, start_microseconds: i64) -> Vec<Self> {
        let schedules = || assignments.into_iter().flat_map(|current| [current].into_iter().chain(&current.earlier));
        let rows = log.segments.iter().flat_map(|segment| {
            segment.get_transition_rows().map(|row| (row, segment.series_index, log.timestamps[row]))
        });
        let recent_period = RecentPeriod::from_log(log);
        let mut sums = vec![[WeightedSum::default(); 4]; log.constraints.len()];
        let mut add_step = |series_index, time: i64, find_violation: &dyn Fn(usize) -> Option<bool>| {
            if time < start_microseconds {
                return;
            }
            let is_recent = recent_period.contains_time(time);
            let is_baseline =
                assignments.map_or(!is_recent, |_| schedules().all(|trial| trial.is_settled(series_index, time)));
            let assignment = schedules().find_map(|trial| trial.find_assignment(series_index, time));
            let is_policy = assignment.is_some_and(|block| block.is_policy);
            let block_weight = schedules().map(|trial| trial.get_baseline_weight(series_index, time)).sum();
            let weights = [is_baseline.into(), block_weight, is_policy.into(), f64::from(is_recent)];
            for (index, sums) in sums.iter_mut().enumerate() {
                let Some(is_violated) = find_violation(index) else { continue };
                for (sum, weight) in sums.iter_mut().zip(weights) {
                    sum.add_value(100.0 * f64::from(is_violated), weight);
                }
            }
        };
        for (row, series_index, time) in rows {
            add_step(series_index, time, &|index| check_constraint(&log.constraints[index], row));
        }
        for step in &log.omitted_steps {
            add_step(step.series_index, step.microseconds, &|index| step.is_violated[index]);
        }
        let create_rates = |(constraint, sums): (&LoggedConstraint, [WeightedSum; 4])| {
            let [baseline_percent, block_percent, policy_percent, recent_percent] = sums.map(WeightedSum::compute_mean);
            Self {
                constraint: constraint.name.clone(),
                baseline_percent,
                block_percent,
                policy_percent,
                recent_percent,
            }
        };
        log.constraints.iter().zip(sums).map(create_rates).collect()
    }

    pub fn find_rise(&self) -> Option<ViolationRise> {
        let (baseline_percent, recent_percent) = self.baseline_percent.zip(self.recent_percent)?;
        is_violation_rise(baseline_percent, recent_percent).then(|| ViolationRise {
            constraint: self.constraint.clone(),
            baseline_percent,
            recent_percent,
        })
    }
}

pub fn is_violation_rise(baseline_percent: f64, percent: f64) -> bool {
    percent - baseline_percent > baseline_percent.clamp(RISE_POINTS[0], RISE_POINTS[1])
}

/// Returns `None` if the constraint's value is unknown.
fn check_constraint(constraint: &LoggedConstraint, row: usize) -> Option<bool> {
    (!constraint.values[row].is_nan()).then(|| constraint.get_violation(row) > 0.0)
}

/// Returns `None` if no constraint's value is known.
pub(super) fn has_violation(log: &Log, row: usize) -> Option<bool> {
    log.constraints.iter().filter_map(|constraint| check_constraint(constraint, row)).max()
}
