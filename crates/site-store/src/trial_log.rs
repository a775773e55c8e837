//! The rows and blocks from which the heartbeat and the plant's page measure savings and violations.

use std::borrow::Cow;

use pessimist_import::{PlantConfig, RowReader, import_log};
use pessimist_supervisor::{MeasurementError, SavingsEstimator, TrialAssignments, TrialSource, ViolationRates};
use pessimist_task::{Log, Task};
use pessimist_types::SavingsReport;

use crate::SiteConfig;

pub struct TrialLog<'a> {
    log: Cow<'a, Log>,
    /// Absent if no trial has run.
    assignments: Option<TrialAssignments>,
    plant: PlantConfig,
}

impl<'a> TrialLog<'a> {
    /// `training_log` was imported with `plant`, and lacks the rows before `equipment_changed`. Their saving still
    /// counts, so they are read again.
    pub fn load_files(
        config: &SiteConfig,
        mut plant: PlantConfig,
        site_id: &str,
        task: &Task,
        training_log: &'a Log,
    ) -> anyhow::Result<Self> {
        let log = match plant.equipment_changed.take() {
            None => Cow::Borrowed(training_log),
            Some(_) => Cow::Owned(import_log(task, &config.list_log_paths(), &plant)?.0),
        };
        let policy_path = &config.get_policy_path();
        let trial = config.get_trial();
        let source = TrialSource { config: trial.as_ref(), policy_path, site_id: Some(site_id), start: None };
        Ok(Self { assignments: TrialAssignments::load_files(source, task, &log)?, log, plant })
    }

    pub fn has_trial(&self) -> bool {
        self.assignments.is_some()
    }

    pub fn fit_estimator(&self) -> Result<SavingsEstimator<'_>, MeasurementError> {
        SavingsEstimator::fit_log(&self.log, self.assignments.as_ref().ok_or(MeasurementError::TooFewBlocks)?)
    }

    pub fn measure_violations(&self) -> Vec<ViolationRates> {
        ViolationRates::measure_constraints(&self.log, self.assignments.as_ref())
    }

    /// A metric takes another import, so only a site that shares its totals measures them.
    pub fn report_savings(&self, config: &SiteConfig, site_id: &str, task: &Task) -> Option<SavingsReport> {
        let estimator = self.fit_estimator().ok()?;
        let (savings, mut quantities) = (estimator.measure_trial()?, Vec::new());
        if config.share_costs {
            let (policy_path, trial) = (&config.get_policy_path(), config.get_trial());
            let source = TrialSource { config: trial.as_ref(), policy_path, site_id: Some(site_id), start: None };
            let reader = RowReader::new(task, &self.plant).ok()?;
            let import_metric = |task: &Task| Ok(import_log(task, &config.list_log_paths(), &self.plant)?.0);
            let period = (estimator.get_period(), reader.get_time_zone());
            for result in estimator.measure_quantities(task, source, period, import_metric) {
                quantities.extend(result.inspect_err(|error| tracing::warn!("{error:#}")));
            }
        }
        Some(SavingsReport {
            quantities,
            percent: savings.percent.into(),
            standard_error_percent: savings.standard_error_percent,
            baseline_block_count: savings.baseline_block_count as u64,
            trial_days: savings.trial_days,
            total: Some(savings.total.into()),
            baseline_cost: Some(savings.baseline_cost),
            violation_percent: savings.violations.map(|change| [change.baseline_percent, change.policy_percent]),
        })
    }
}
