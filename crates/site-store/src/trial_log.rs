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
    /// Also has `equipment_changed`, which `plant` lacks.
    reader: RowReader,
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
        let reader = RowReader::new(task, &plant)?;
        let log = match plant.equipment_changed.take() {
            None => Cow::Borrowed(training_log),
            Some(_) => Cow::Owned(import_log(task, &config.list_training_paths(), &plant)?.0),
        };
        let policy_path = &config.get_policy_path();
        let trial = config.get_trial();
        let source = TrialSource { config: trial.as_ref(), policy_path, site_id: Some(site_id), start: None };
        Ok(Self { assignments: TrialAssignments::load_files(source, task, &log)?, log, plant, reader })
    }

    pub fn has_trial(&self) -> bool {
        self.assignments.is_some()
    }

    pub fn fit_estimator(&self) -> Result<SavingsEstimator<'_>, MeasurementError> {
        let assignments = self.assignments.as_ref().ok_or(MeasurementError::TooFewBlocks)?;
        SavingsEstimator::fit_log(&self.log, assignments, self.reader.get_time_zone())
    }

    /// The former equipment's violations are no baseline for the present one.
    pub fn measure_violations(&self) -> Vec<ViolationRates> {
        let start = self.reader.get_equipment_change_time().map_or(i64::MIN, |time| time.as_microsecond());
        ViolationRates::measure_since(&self.log, self.assignments.as_ref(), start)
    }

    /// A metric takes another import, so only a site that shares its totals measures them.
    pub fn report_savings(&self, config: &SiteConfig, site_id: &str, task: &Task) -> Option<SavingsReport> {
        let estimator = self.fit_estimator().ok()?;
        let (savings, mut quantities) = (estimator.measure_trial()?, Vec::new());
        if config.share_costs {
            let (policy_path, trial) = (&config.get_policy_path(), config.get_trial());
            let source = TrialSource { config: trial.as_ref(), policy_path, site_id: Some(site_id), start: None };
            let import_metric = |task: &Task| Ok(import_log(task, &config.list_training_paths(), &self.plant)?.0);
            for result in estimator.measure_quantities(task, source, estimator.get_period(), import_metric) {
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
