//! The site's log, and the models of the plant that are fitted to it once for training, checking and releasing.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::anyhow;
use pessimist_advice::{Interval, measure_savings};
use pessimist_learn::SiteProfile;
use pessimist_ledger::SiteId;
use pessimist_protocol::files::PRIVATE_MODE;
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::{GainInterval, SavingsReport};
use pessimist_safety::SiteModel;
use pessimist_task::{Log, Task, import_log, list_log_files};

use crate::SiteConfig;
use crate::background::Problem;
use crate::policy_store::POLICY_FILE;
use crate::records::{IMPORT_FILE, ImportRecord, write_record};
use crate::sharing::{record_first_columns, restrict_plant_config};

/// An upload describes up to 16 clusters of states, and each must average at least 16 rows.
const MIN_TRANSITION_COUNT: u64 = 256;

/// What is kept of a log after it is dropped.
pub(crate) struct LogAnalysis {
    task_hash: String,
    fingerprint: u64,
    pub(crate) transition_count: u64,
    pub(crate) profile: SiteProfile,
    pub(crate) site_model: SiteModel,
    pub(crate) measured_savings: Option<SavingsReport>,
}

impl LogAnalysis {
    /// Refuses a log whose statistics would be close to its rows.
    pub(crate) fn check_upload_size(&self) -> Result<(), Problem> {
        if self.transition_count >= MIN_TRANSITION_COUNT {
            return Ok(());
        }
        let summary =
            format!("the log is too small to hide its rows; an upload needs {MIN_TRANSITION_COUNT} transitions");
        Err(Problem::new(summary, anyhow!("transition_count is {}", self.transition_count)))
    }
}

/// All methods block.
pub(crate) struct LogSource {
    pub(crate) site: SiteId,
    pub(crate) config: SiteConfig,
    /// It is locked during an import, so that a caller waits for the result instead of repeating the work.
    last_analysis: Mutex<Option<Arc<LogAnalysis>>>,
}

impl LogSource {
    pub(crate) fn new(site: SiteId, config: SiteConfig) -> Self {
        Self { site, config, last_analysis: Mutex::default() }
    }

    /// Returns a hash of the names, sizes and modification times of the log's files.
    pub(crate) fn compute_fingerprint(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        for path in list_log_files(&self.config.list_log_paths()).unwrap_or_default() {
            let metadata = path.metadata().ok().map(|metadata| (metadata.len(), metadata.modified().ok()));
            (path, metadata).hash(&mut hasher);
        }
        hasher.finish()
    }

    /// Imports the log only if it or the task has changed.
    pub(crate) fn analyze_log(&self, task: &Task) -> Result<Arc<LogAnalysis>, Problem> {
        Ok(self.update_analysis(task)?.0)
    }

    /// The first success fixes the default of `shared_columns`.
    pub(crate) fn import_for_upload(&self, task: &Task) -> Result<(Log, Arc<LogAnalysis>), Problem> {
        let (analysis, log) = self.update_analysis(task)?;
        analysis.check_upload_size()?;
        record_first_columns(&self.config, task).map_err(Problem::from_storage_error)?;
        Ok((log.map_or_else(|| self.import_files(task), Ok)?, analysis))
    }

    /// Also returns the log if it had to be imported.
    fn update_analysis(&self, task: &Task) -> Result<(Arc<LogAnalysis>, Option<Log>), Problem> {
        let mut last_analysis = self.last_analysis.lock().unwrap_or_else(PoisonError::into_inner);
        let (task_hash, fingerprint) = (task.compute_hash(), self.compute_fingerprint());
        last_analysis.take_if(|analysis| analysis.task_hash != task_hash || analysis.fingerprint != fingerprint);
        if let Some(analysis) = &*last_analysis {
            return Ok((analysis.clone(), None));
        }
        let log = self.import_files(task)?;
        let analysis = LogAnalysis {
            task_hash,
            fingerprint,
            transition_count: log.count_transitions() as u64,
            profile: SiteProfile::from_log(&log),
            site_model: self
                .config
                .fit_site_model(self.site.as_str(), task, &log)
                .map_err(Problem::from_training_error)?,
            measured_savings: self.measure_savings(&log),
        };
        Ok((last_analysis.insert(Arc::new(analysis)).clone(), Some(log)))
    }

    fn import_files(&self, task: &Task) -> Result<Log, Problem> {
        let plant = restrict_plant_config(&self.config, task)?;
        let result = import_log(task, &self.config.list_log_paths(), &plant);
        let report = result.as_ref().map_or_else(|error| error.report.as_deref(), |(_, report)| Some(report));
        let record = ImportRecord {
            imported_at_ms: get_now_ms(),
            task_hash: task.compute_hash(),
            report: serde_json::json!(report),
            error: result.as_ref().err().map(ToString::to_string),
        };
        if let Err(error) = write_record(&self.config.data_directory.join(IMPORT_FILE), &record, PRIVATE_MODE) {
            tracing::warn!("{error:#}");
        }
        let (log, report) = result.map_err(|error| Problem::new(error.get_safe_summary(), error))?;
        report.warnings.iter().for_each(|warning| tracing::warn!("{}", warning.message));
        Ok(log)
    }

    fn measure_savings(&self, log: &Log) -> Option<SavingsReport> {
        let savings = measure_savings(log, &self.config.get_released_directory().join(POLICY_FILE))
            .inspect_err(|error| tracing::warn!("cannot measure the trial's savings: {error:#}"))
            .ok()??;
        let convert_interval =
            |interval: Interval| GainInterval::from_finite(interval.mean, interval.lower, interval.upper);
        Some(SavingsReport {
            percent: convert_interval(savings.percent)?,
            standard_error_percent: savings.standard_error_percent,
            baseline_block_count: savings.baseline_block_count as u64,
            trial_days: savings.trial_days,
            total: convert_interval(savings.total),
        })
    }
}
