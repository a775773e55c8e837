//! The rows and blocks from which the heartbeat and the plant's page measure savings and violations.

use std::borrow::Cow;

use pessimist_advice::{Objection, SavingsEstimator, TrialAssignments, TrialSource, ViolationRates};
use pessimist_protocol::wire::SavingsReport;
use pessimist_task::{Log, PlantConfig, Task, import_log};

use crate::{POLICY_FILE, SiteConfig};

pub struct TrialLog<'a> {
    log: Cow<'a, Log>,
    /// Absent if no trial has run.
    assignments: Option<TrialAssignments>,
}

impl<'a> TrialLog<'a> {
    /// `training_log` was imported with `plant`, and lacks the rows before `equipment_changed`. Their saving still
    /// counts, so they are read again.
    pub fn load_files(
        config: &SiteConfig,
        plant: PlantConfig,
        site_id: &str,
        task: &Task,
        training_log: &'a Log,
    ) -> anyhow::Result<Self> {
        let log = match plant {
            PlantConfig { equipment_changed: None, .. } => Cow::Borrowed(training_log),
            plant => Cow::Owned(
                import_log(task, &config.list_log_paths(), &PlantConfig { equipment_changed: None, ..plant })?.0,
            ),
        };
        let policy_path = &config.get_released_directory().join(POLICY_FILE);
        let trial = config.get_trial();
        let source = TrialSource { config: trial.as_ref(), policy_path, site_id: Some(site_id), start: None };
        Ok(Self { assignments: TrialAssignments::load_files(source, task, &log)?, log })
    }

    pub fn has_trial(&self) -> bool {
        self.assignments.is_some()
    }

    pub fn fit_estimator(&self) -> Result<SavingsEstimator<'_>, Objection> {
        SavingsEstimator::fit_log(&self.log, self.assignments.as_ref().ok_or(Objection::TooFewBlocks)?)
    }

    pub fn measure_violations(&self) -> Vec<ViolationRates> {
        ViolationRates::measure_constraints(&self.log, self.assignments.as_ref())
    }

    pub(crate) fn report_savings(&self) -> Option<SavingsReport> {
        let savings = self.fit_estimator().ok()?.measure_trial()?;
        Some(SavingsReport {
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
