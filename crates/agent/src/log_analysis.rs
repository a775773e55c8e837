//! The measurements and models that are computed once from a log, for training, checking and releasing.

use std::sync::{Arc, Mutex};

use anyhow::anyhow;
use pessimist_learn::{MIN_TRANSITION_COUNT, SiteLearner};
use pessimist_site_policy::{GainModel, SiteModel};
use pessimist_site_store::{SiteConfig, TrialLog};
use pessimist_supervisor::{SupervisorState, TrialState, fit_site_model};
use pessimist_task::{Columns, Log, Metric, Signals, Task};
use pessimist_types::{SavingsReport, ViolationRise};

use crate::background::Problem;
use crate::training_config::restrict_plant_config;

type ImportKey = (String, Columns, Signals, Vec<Metric>, Option<String>);

/// Tasks with equal keys read the same data from a log, and measure the same savings. The hash omits the other parts.
fn compute_import_key(task: &Task) -> ImportKey {
    (task.compute_hash(), task.columns.clone(), task.signals.clone(), task.metrics.clone(), task.reward_unit.clone())
}

/// What is kept of a log after it is dropped.
pub(crate) struct LogAnalysis {
    import_key: ImportKey,
    fingerprint: u64,
    pub(crate) transition_count: u64,
    /// The error says why the stored states of the advice are unreadable.
    site_model: Result<SiteModel, String>,
    pub(crate) gain_model: GainModel,
    pub(crate) measured_savings: Option<SavingsReport>,
    pub(crate) violation_rises: Vec<ViolationRise>,
    /// The learner of the last run on this log, until the site's policy is derived with it.
    pub(crate) learner: Mutex<Option<Arc<Mutex<SiteLearner>>>>,
}

impl LogAnalysis {
    /// Measures the trial and fits the site's models. `fingerprint` is that of the files from which `log` was read.
    pub(crate) fn from_log(
        config: &SiteConfig,
        site_id: &str,
        task: &Task,
        log: &Log,
        fingerprint: u64,
    ) -> Result<Self, Problem> {
        let trial = TrialLog::load_files(config, restrict_plant_config(config, task)?, site_id, task, log);
        let trial = trial.inspect_err(|error| tracing::warn!("cannot measure the trial's savings: {error:#}")).ok();
        let violation_rates = trial.iter().flat_map(|trial| trial.measure_violations());
        // Without the states, advised rows would count as the own controller's. The critics do not distinguish them.
        let site_model = match check_advice_states(config) {
            Ok(()) => Ok(fit_site_model(config.get_trial().as_ref(), &config.get_policy_path(), site_id, task, log)
                .map_err(Problem::from_training_error)?),
            Err(error) => Err(format!("{error:#}")),
        };
        Ok(Self {
            import_key: compute_import_key(task),
            fingerprint,
            transition_count: log.count_transitions() as u64,
            gain_model: site_model
                .as_ref()
                .map_or_else(|_| GainModel::create_zeros(task), |model| model.get_gain_model().clone()),
            site_model,
            measured_savings: trial.as_ref().and_then(|trial| trial.report_savings(config, site_id, task)),
            violation_rises: violation_rates.filter_map(|rates| rates.find_rise()).collect(),
            learner: Mutex::default(),
        })
    }

    pub(crate) fn is_current(&self, task: &Task, fingerprint: u64) -> bool {
        self.import_key == compute_import_key(task) && self.fingerprint == fingerprint
    }

    pub(crate) fn get_site_model(&self) -> Result<&SiteModel, Problem> {
        let summary = "the supervisor's or the trial's state is unreadable, so the site trains but derives no policy";
        self.site_model.as_ref().map_err(|cause| Problem::new(summary, anyhow!("{cause}")))
    }

    pub(crate) fn check_upload_size(&self) -> Result<(), Problem> {
        check_transition_count(self.transition_count)
    }
}

/// Refuses a log whose statistics would be close to its rows.
pub(crate) fn check_transition_count(transition_count: u64) -> Result<(), Problem> {
    if transition_count >= MIN_TRANSITION_COUNT as u64 {
        return Ok(());
    }
    let summary = format!("the log is too small to hide its rows; an upload needs {MIN_TRANSITION_COUNT} transitions");
    Err(Problem::new(summary, anyhow!("transition_count is {transition_count}")))
}

/// Fails if the supervisor's or the trial's state is unreadable.
pub(crate) fn check_advice_states(config: &SiteConfig) -> anyhow::Result<()> {
    let policy_path = config.get_policy_path();
    TrialState::load_file(&policy_path)?;
    SupervisorState::load_file(&policy_path).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_changed_metric_unit_or_contract_needs_another_analysis() {
        let compute_key = |line: &str| {
            let text = "name = 'tank'
                step_seconds = 300
                discount = 0.9
                observations = [{ name = 'level', min = 0, max = 100 }]
                actions = [{ name = 'inflow', min = 0, max = 100 }]";
            compute_import_key(&Task::parse_toml(&format!("{text}\n{line}")).unwrap())
        };
        for line in [
            "metrics = [{ name = 'water', unit = 'm3', expression = 'inflow' }]",
            "reward_unit = 'DKK'",
            "signals.columns.level.rests_at = [0]",
        ] {
            assert!(compute_key(line) != compute_key(""), "{line}");
        }
    }
}
