//! The monthly totals of the cost and of a task's metrics, and their sums over months and sites.

use std::ops::Range;

use anyhow::{Context, anyhow, ensure};
use jiff::Timestamp;
use pessimist_task::{Log, Metric, Task};
use pessimist_types::{MonthlyTotal, QuantityTotals};
use serde::Serialize;

use super::periods::sum_months;
use super::{MonthlySavings, SavingsEstimator, TrialAssignments, TrialSource};
use crate::Interval;
use crate::interval::{Estimate, MAX_AMOUNT};

impl SavingsEstimator<'_> {
    /// Measures the months of `period` for the cost, and then for each of the task's metrics. `import_log` reads the
    /// plant's rows under a metric's task. An error says why one metric has no figure.
    pub fn measure_quantities(
        &self,
        task: &Task,
        source: TrialSource,
        period: Range<Timestamp>,
        import_log: impl Fn(&Task) -> anyhow::Result<Log>,
    ) -> Vec<anyhow::Result<QuantityTotals>> {
        let list_totals = |estimator: &SavingsEstimator, name: &str, unit: &str| {
            let months = estimator.measure_months(period.clone());
            let excess_count = months.len().saturating_sub(QuantityTotals::MAX_MONTH_COUNT);
            let months = months.into_iter().skip(excess_count).map(convert_month).collect();
            QuantityTotals { name: name.into(), unit: unit.into(), months }
        };
        let measure_metric = |metric: &Metric| {
            let log = import_log(&task.select_metric(metric))?;
            ensure!(log.rewards.iter().any(|&value| value != 0.0), "it is always 0, as without an optional input");
            let assignments = TrialAssignments::load_files(source, task, &log)?.context("the log shows no trial")?;
            let estimator =
                SavingsEstimator::fit_log(&log, &assignments, &self.time_zone).map_err(|error| anyhow!("{error}"))?;
            Ok(list_totals(&estimator, &metric.name, &metric.unit))
        };
        let cost = list_totals(self, Metric::COST_NAME, task.reward_unit.as_deref().unwrap_or("reward units"));
        let metrics = (task.metrics.iter()).map(|metric| {
            measure_metric(metric).with_context(|| format!("the metric {:?} has no figure", metric.name))
        });
        [Ok(cost)].into_iter().chain(metrics).collect()
    }
}

pub(super) fn convert_month(MonthlySavings { month, savings }: MonthlySavings) -> MonthlyTotal {
    let Interval { mean, lower, upper } = savings.total;
    MonthlyTotal {
        month,
        trial_days: savings.trial_days,
        saving: mean,
        lower,
        upper,
        standard_error: savings.standard_error_percent / 100.0 * savings.baseline_cost,
        sample_count: savings.sample_count as u32,
        baseline: savings.baseline_cost,
    }
}

/// The sum of monthly totals of one quantity.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct SavingsSum {
    pub saving: Interval,
    pub baseline: f64,
    /// Summed over the sites.
    pub trial_days: f64,
}

fn convert_total(total: &MonthlyTotal) -> Estimate {
    Estimate {
        interval: Interval { mean: total.saving, lower: total.lower, upper: total.upper },
        standard_error: total.standard_error,
        sample_count: total.sample_count as usize,
    }
}

impl SavingsSum {
    /// Returns false for a total that no measurement gives, and that would leave its sums without an interval.
    pub fn accepts_total(total: &MonthlyTotal) -> bool {
        convert_total(total).is_summable() && total.baseline < MAX_AMOUNT
    }

    /// `sites` has the totals of each site. Each month and site draws its own baseline blocks, so their random errors
    /// are independent.
    pub fn from_totals(sites: &[Vec<&MonthlyTotal>]) -> Option<Self> {
        let sum_site = |totals: &Vec<_>| sum_months(&totals.iter().copied().map(convert_total).collect::<Vec<_>>());
        Some(Self {
            saving: Estimate::sum_independent(&sites.iter().map(sum_site).collect::<Option<Vec<_>>>()?)?.interval,
            baseline: sites.iter().flatten().map(|total| total.baseline).sum(),
            trial_days: sites.iter().flatten().map(|total| total.trial_days).sum(),
        })
    }
}
