//! The saving of any period is the sum of its calendar months, since the alliance has only those. So every command and
//! page gives the same interval for the same days.

use std::collections::BTreeSet;
use std::ops::Range;

use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};
use pessimist_task::Log;

use super::{
    MeasuredSavings, MeasurementError, MonthlySavings, Part, ScheduleFit, TrialAssignments, ViolationChange,
    WeightedSum, count_covered_days,
};
use crate::interval::Estimate;

/// Measures any period of a plant's blocks. The savings of consecutive periods add up to that of their union.
pub struct SavingsEstimator<'a> {
    /// One for each block length that gives a figure. There is at least one.
    fits: Vec<ScheduleFit<'a>>,
    /// The blocks of the other lengths, in Unix microseconds.
    unmeasured_spans: Vec<Range<i64>>,
    fallback_count: Option<usize>,
    pub(super) time_zone: TimeZone,
}

fn convert_period(period: &Range<Timestamp>) -> Range<i64> {
    period.start.as_microsecond()..period.end.as_microsecond()
}

/// Sums estimates of one plant, each of which has its own baseline blocks. Their squares add up as in one sample.
pub(super) fn sum_months(terms: &[Estimate]) -> Option<Estimate> {
    /// The baseline blocks of a month in which the own controller has one default block in twelve.
    const MIN_MONTHLY_BLOCK_COUNT: usize = 6;
    // A term that borrows blocks for its variance shares them with its neighbors, which adds no degrees of freedom.
    let count_own_blocks = |term: &Estimate| match term.sample_count {
        // The whole fit has no more.
        ..SavingsEstimator::MIN_VARIANCE_BLOCK_COUNT => 0,
        SavingsEstimator::MIN_VARIANCE_BLOCK_COUNT => MIN_MONTHLY_BLOCK_COUNT,
        count => count,
    };
    let largest_count = terms.iter().map(|term| term.sample_count).max()?;
    Estimate::sum_samples(terms, largest_count.max(terms.iter().map(count_own_blocks).sum()))
}

impl<'a> SavingsEstimator<'a> {
    /// A period with fewer baseline blocks borrows the nearest ones to estimate its variance.
    pub const MIN_VARIANCE_BLOCK_COUNT: usize = 8;

    /// `time_zone` defines the months. The blocks of earlier schedules count too, each with its own fit.
    pub fn fit_log(
        log: &'a Log,
        assignments: &'a TrialAssignments,
        time_zone: &TimeZone,
    ) -> Result<Self, MeasurementError> {
        let (mut fits, mut unmeasured_spans, mut fallback_count) = (Vec::new(), Vec::new(), assignments.fallback_count);
        for (index, blocks) in [assignments].into_iter().chain(&assignments.earlier).enumerate() {
            let fit = ScheduleFit::fit_blocks(log, blocks).ok_or(MeasurementError::TooFewBlocks);
            match fit.and_then(|fit| fit.check_trial().map(|()| fit)) {
                Ok(fit) => fits.push(fit),
                Err(error) if index == 0 && error != MeasurementError::TooFewBlocks => return Err(error),
                Err(_) => unmeasured_spans.extend(blocks.list_recorded_spans()),
            }
        }
        if let Some(count) = &mut fallback_count {
            *count += assignments.earlier.iter().filter_map(|blocks| blocks.fallback_count).sum::<usize>();
        }
        let estimator = Self { fits, unmeasured_spans, fallback_count, time_zone: time_zone.clone() };
        if estimator.fits.is_empty() { Err(MeasurementError::TooFewBlocks) } else { Ok(estimator) }
    }

    /// Returns the time from the first usable row of the measured blocks to the end of the last.
    pub fn get_period(&self) -> Range<Timestamp> {
        let periods = self.fits.iter().map(ScheduleFit::get_period);
        periods.reduce(|left, right| left.start.min(right.start)..left.end.max(right.end)).expect("there is a fit")
    }

    /// Returns what could explain a saving in `period`, although not in the whole trial.
    pub fn check_period(&self, period: &Range<Timestamp>) -> Result<(), MeasurementError> {
        self.fits.iter().try_for_each(|fit| fit.check_unknown_steps(&convert_period(period)))
    }

    pub fn measure_trial(&self) -> Option<MeasuredSavings> {
        let savings = self.measure_period(Timestamp::MIN..Timestamp::MAX)?;
        Some(MeasuredSavings { fallback_count: self.fallback_count, ..savings })
    }

    /// Measures the part of `period` in each calendar month.
    pub fn measure_months(&self, period: Range<Timestamp>) -> Vec<MonthlySavings> {
        let measure_month = |(month, period)| Some(MonthlySavings { month, savings: self.measure_period(period)? });
        self.split_period(&period).into_iter().filter_map(measure_month).collect()
    }

    /// Returns the name of each month with its part of `period`.
    fn split_period(&self, period: &Range<Timestamp>) -> Vec<(String, Range<Timestamp>)> {
        let Range { start, end } = self.get_period();
        let [first_day, last_day] = [start, end].map(|time| self.time_zone.to_datetime(time).date());
        let cut_month = |month: jiff::civil::Date| {
            let [start, end] =
                [month, month.saturating_add(1.month())].map(|date| self.time_zone.to_timestamp(date.into()).ok());
            let part = start?.max(period.start)..end?.min(period.end);
            (!part.is_empty()).then(|| (month.strftime("%Y-%m").to_string(), part))
        };
        let months = first_day.first_of_month().series(1.month()).take_while(|&month| month <= last_day);
        months.filter_map(cut_month).collect()
    }

    /// Returns `None` if the log has no usable row of the policy's blocks in `period`, or [`Self::check_period`] fails.
    /// A month for which it fails counts as missing.
    pub fn measure_period(&self, period: Range<Timestamp>) -> Option<MeasuredSavings> {
        self.check_period(&period).ok()?;
        let mut missing_days = count_covered_days(self.unmeasured_spans.clone(), &convert_period(&period));
        missing_days += self.fits.iter().map(|fit| fit.count_missing_days(&convert_period(&period))).sum::<f64>();
        let (mut parts, mut estimates) = (Vec::new(), Vec::new());
        for (_, month) in self.split_period(&period) {
            let month_parts = self.fits.iter().filter_map(|fit| fit.measure_part(convert_period(&month)));
            let month_parts: Vec<_> = month_parts.collect();
            if month != period && self.check_period(&month).is_err() {
                missing_days += month_parts.iter().map(|part| part.trial_days).sum::<f64>();
            } else {
                estimates.extend(sum_months(&month_parts.iter().map(|part| part.estimate).collect::<Vec<_>>()));
                parts.extend(month_parts);
            }
        }
        let Estimate { interval: total, standard_error, sample_count } = sum_months(&estimates)?;
        let sum_parts = |get_value: fn(&Part) -> f64| parts.iter().map(get_value).sum::<f64>();
        let (baseline_cost, blocks) =
            (sum_parts(|part| part.baseline_cost), parts.iter().flat_map(|part| &part.blocks));
        let [baseline_percent, policy_percent] = [0, 1].map(|index| {
            let sums = parts.iter().map(|part| part.violations[index]);
            WeightedSum { sum: sums.clone().map(|sum| sum.sum).sum(), weight: sums.map(|sum| sum.weight).sum() }
                .compute_mean()
        });
        Some(MeasuredSavings {
            trial_days: sum_parts(|part| part.trial_days),
            reconstructed_days: sum_parts(|part| part.reconstructed_days),
            missing_days,
            policy_share: sum_parts(|part| part.policy_step_count) / sum_parts(|part| part.step_count),
            block_count: BTreeSet::from_iter(blocks.clone().map(|(start, _)| start)).len(),
            baseline_block_count: BTreeSet::from_iter(blocks.filter(|(_, is_baseline)| *is_baseline)).len(),
            fallback_count: None,
            total,
            baseline_cost,
            percent: total.scale_bounds(100.0 / baseline_cost)?,
            standard_error_percent: 100.0 / baseline_cost * standard_error,
            sample_count,
            violations: (baseline_percent.zip(policy_percent))
                .map(|(baseline_percent, policy_percent)| ViolationChange { baseline_percent, policy_percent }),
        })
    }
}
