//! The site's log, and the models of the plant that are fitted to it once for training, checking and releasing.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::anyhow;
use pessimist_files::PRIVATE_MODE;
use pessimist_import::{WarningKind, import_log, list_log_files};
use pessimist_learn::{MIN_TRANSITION_COUNT, SiteLearner};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_site_policy::{GainModel, SiteModel};
use pessimist_site_store::{
    IMPORT_FILE, ImportRecord, POLICY_FILE, SiteConfig, TrialLog, record_upload_columns, write_record,
};
use pessimist_supervisor::{SupervisorState, TrialState};
use pessimist_task::{Columns, Log, Task};
use pessimist_types::{SavingsReport, SiteId, ViolationRise};

use crate::background::Problem;
use crate::training_config::restrict_plant_config;

const DAY_MS: i64 = 86_400_000;

type ImportKey = (String, Columns);

/// Tasks with equal keys read the same data from a log. The hash alone omits `[columns]`.
fn compute_import_key(task: &Task) -> ImportKey {
    (task.compute_hash(), task.columns.clone())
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
    pub(crate) fn get_site_model(&self) -> Result<&SiteModel, Problem> {
        let summary = "the supervisor's or the trial's state is unreadable, so the site trains but derives no policy";
        self.site_model.as_ref().map_err(|cause| Problem::new(summary, anyhow!("{cause}")))
    }

    pub(crate) fn check_upload_size(&self) -> Result<(), Problem> {
        check_transition_count(self.transition_count)
    }
}

/// Refuses a log whose statistics would be close to its rows.
fn check_transition_count(transition_count: u64) -> Result<(), Problem> {
    if transition_count >= MIN_TRANSITION_COUNT as u64 {
        return Ok(());
    }
    let summary = format!("the log is too small to hide its rows; an upload needs {MIN_TRANSITION_COUNT} transitions");
    Err(Problem::new(summary, anyhow!("transition_count is {transition_count}")))
}

/// Its methods block, unless they say otherwise.
pub(crate) struct LogSource {
    pub(crate) site: SiteId,
    pub(crate) config: SiteConfig,
    /// It is locked during an import, so that a caller waits for the result instead of repeating the work.
    last_analysis: Mutex<Option<Arc<LogAnalysis>>>,
    /// The task's names of the sensors that were frozen in the newest rows of the last import.
    frozen_columns: Mutex<Vec<String>>,
    /// The Unix time of the newest row of the last import.
    newest_row_ms: Mutex<Option<i64>>,
}

impl LogSource {
    pub(crate) fn new(site: SiteId, config: SiteConfig) -> Self {
        let (last_analysis, frozen_columns, newest_row_ms) = Default::default();
        Self { site, config, last_analysis, frozen_columns, newest_row_ms }
    }

    /// It returns at once.
    pub(crate) fn compute_age_days(&self) -> Option<u32> {
        let newest_row_ms = (*self.newest_row_ms.lock().unwrap_or_else(PoisonError::into_inner))?;
        Some(((get_now_ms() as i64 - newest_row_ms).max(0) / DAY_MS) as u32)
    }

    /// It returns at once.
    pub(crate) fn describe_frozen_sensors(&self) -> Option<String> {
        let names = self.frozen_columns.lock().unwrap_or_else(PoisonError::into_inner).join(", ");
        (!names.is_empty()).then(|| format!("a sensor is frozen in the log's newest rows ({names})"))
    }

    /// Returns a hash of the names, sizes, modes and times of the log's files, and of whether the stored states of the advice
    /// are readable. Unlike mtime, ctime also follows the owner and the ACL.
    pub(crate) fn compute_fingerprint(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        for path in list_log_files(&self.config.list_log_paths()).unwrap_or_default() {
            let metadata = path.metadata().ok().map(|metadata| {
                (metadata.len(), metadata.modified().ok(), metadata.mode(), metadata.ctime(), metadata.ctime_nsec())
            });
            (path, metadata).hash(&mut hasher);
        }
        self.check_advice_states().is_ok().hash(&mut hasher);
        hasher.finish()
    }

    fn check_advice_states(&self) -> anyhow::Result<()> {
        let policy_path = self.config.get_released_directory().join(POLICY_FILE);
        TrialState::load_file(&policy_path)?;
        SupervisorState::load_file(&policy_path).map(drop)
    }

    /// Imports the log only if it or the task has changed.
    pub(crate) fn analyze_log(&self, task: &Task) -> Result<Arc<LogAnalysis>, Problem> {
        Ok(self.update_analysis(task, None)?.0)
    }

    /// The first success fixes the default of `shared_columns`.
    pub(crate) fn import_for_upload(&self, task: &Task) -> Result<(Log, Arc<LogAnalysis>), Problem> {
        let (analysis, log) = match self.update_analysis(task, None)? {
            (_, None) => self.update_analysis(task, Some(self.import_files(task)?))?,
            result => result,
        };
        analysis.check_upload_size()?;
        record_upload_columns(&self.config, task).map_err(Problem::from_storage_error)?;
        Ok((log.expect("the log was imported"), analysis))
    }

    /// Returns an analysis of `log`, which it imports if there is neither a `log` nor a current analysis.
    fn update_analysis(&self, task: &Task, log: Option<Log>) -> Result<(Arc<LogAnalysis>, Option<Log>), Problem> {
        let mut last_analysis = self.last_analysis.lock().unwrap_or_else(PoisonError::into_inner);
        let (import_key, fingerprint) = (compute_import_key(task), self.compute_fingerprint());
        last_analysis.take_if(|analysis| {
            // An import skips an unreadable file, which the fingerprint does not show.
            let has_other_rows =
                log.as_ref().is_some_and(|log| log.count_transitions() as u64 != analysis.transition_count);
            analysis.import_key != import_key || analysis.fingerprint != fingerprint || has_other_rows
        });
        if let Some(analysis) = &*last_analysis {
            return Ok((analysis.clone(), log));
        }
        let log = log.map_or_else(|| self.import_files(task), Ok)?;
        let trial = self.load_trial(task, &log)?;
        let violation_rates = trial.iter().flat_map(|trial| trial.measure_violations());
        // Without the states, advised rows would count as the own controller's. The critics do not distinguish them.
        let site_model = match self.check_advice_states() {
            Ok(()) => {
                Ok(self.config.fit_site_model(self.site.as_str(), task, &log).map_err(Problem::from_training_error)?)
            }
            Err(error) => Err(format!("{error:#}")),
        };
        let analysis = LogAnalysis {
            import_key,
            fingerprint,
            transition_count: log.count_transitions() as u64,
            gain_model: site_model
                .as_ref()
                .map_or_else(|_| GainModel::create_zeros(task), |model| model.get_gain_model().clone()),
            site_model,
            measured_savings: trial
                .as_ref()
                .and_then(|trial| trial.report_savings(&self.config, self.site.as_str(), task)),
            violation_rises: violation_rates.filter_map(|rates| rates.find_rise()).collect(),
            learner: Mutex::default(),
        };
        Ok((last_analysis.insert(Arc::new(analysis)).clone(), Some(log)))
    }

    pub(crate) fn import_files(&self, task: &Task) -> Result<Log, Problem> {
        let plant = restrict_plant_config(&self.config, task)?;
        let is_fetch_complete =
            self.config.source.iter().all(|source| source.get_completion_path(&self.config.data_directory).exists());
        let mut result = import_log(task, &self.config.list_log_paths(), &plant);
        if let Ok((_, report)) = &mut result {
            plant.report_ignored_entries(task, report);
            // The stored contracts are final, so the newest months of an unfinished first fetch must not decide them.
            if is_fetch_complete || !self.config.has_fetched_rows() {
                plant.store_signals(task, report).unwrap_or_else(|error| tracing::warn!("{error}"));
            }
        }
        let report = result.as_ref().map_or_else(|error| error.report.as_deref(), |(_, report)| Some(report));
        *self.frozen_columns.lock().unwrap_or_else(PoisonError::into_inner) =
            report.map(|report| report.frozen_columns.clone()).unwrap_or_default();
        *self.newest_row_ms.lock().unwrap_or_else(PoisonError::into_inner) =
            report.and_then(|report| Some(report.last_timestamp?.as_millisecond()));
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

    /// Returns the transition count if the site could train on `task`. It leaves the last analysis and the import's record as they are.
    pub(crate) fn check_task(&self, task: &Task) -> Result<u64, Problem> {
        let plant = restrict_plant_config(&self.config, task)?;
        // One import at a time bounds the agent's memory.
        let _guard = self.last_analysis.lock().unwrap_or_else(PoisonError::into_inner);
        let result = import_log(task, &self.config.list_log_paths(), &plant);
        let (log, _) = result.map_err(|error| Problem::new(error.get_safe_summary(), error))?;
        let transition_count = log.count_transitions() as u64;
        check_transition_count(transition_count).map(|()| transition_count)
    }

    /// Whether every file has the series column of `task`. `None` if the task has none, or no file can be read.
    pub(crate) fn has_series_column(&self, task: &Task) -> Option<bool> {
        let (name, plant) = (task.columns.series.as_ref()?, restrict_plant_config(&self.config, task).ok()?);
        let report = match import_log(task, &self.config.list_log_paths(), &plant) {
            Ok((_, report)) => report,
            Err(error) => *error.report?,
        };
        let mut warnings = report.warnings.iter().filter(|warning| warning.kind == WarningKind::AbsentColumn);
        Some(!warnings.any(|warning| warning.column.as_ref() == Some(name)))
    }

    fn load_trial<'a>(&self, task: &Task, log: &'a Log) -> Result<Option<TrialLog<'a>>, Problem> {
        let plant = restrict_plant_config(&self.config, task)?;
        let result = TrialLog::load_files(&self.config, plant, self.site.as_str(), task, log);
        Ok(result.inspect_err(|error| tracing::warn!("cannot measure the trial's savings: {error:#}")).ok())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TASK_TEXT: &str = r#"
        name = "tank"
        step_seconds = 300
        discount = 0.9
        observations = [{ name = "level", min = 0, max = 100 }]
        actions = [{ name = "inflow", min = 0, max = 100 }]
    "#;

    #[test]
    fn fingerprint_follows_the_permissions_of_a_log() {
        use std::os::unix::fs::PermissionsExt;

        let log = tempfile::NamedTempFile::new().unwrap();
        let config = SiteConfig { logs: vec![log.path().into()], ..SiteConfig::default() };
        let source = LogSource::new("north".parse().unwrap(), config);
        let fingerprint = source.compute_fingerprint();
        log.as_file().set_permissions(std::fs::Permissions::from_mode(0o644)).unwrap();
        assert_ne!(source.compute_fingerprint(), fingerprint);
    }

    #[test]
    fn a_task_that_differs_only_in_its_columns_gets_its_own_analysis() {
        let directory = tempfile::tempdir().unwrap();
        let log_path = directory.path().join("log.csv");
        let format_row = |step: usize| {
            let corrected_reward = if step < 300 { format!("-{}", step % 5) } else { String::new() };
            format!("{},{},{},-{},{corrected_reward}\n", 300 * step, 40 + step % 7, 50 + step % 11, step % 3)
        };
        let rows: String = (0..401).map(format_row).collect();
        std::fs::write(&log_path, format!("timestamp,level,inflow,reward,corrected_reward\n{rows}")).unwrap();
        let config = SiteConfig {
            data_directory: directory.path().into(),
            logs: vec![log_path],
            shared_columns: Some(["level", "inflow", "reward", "corrected_reward"].map(String::from).into()),
            ..SiteConfig::default()
        };
        let source = LogSource::new("north".parse().unwrap(), config);
        let count_transitions = |column: &str| {
            let task = Task::parse_toml(&format!("{TASK_TEXT}columns.reward = {column:?}")).unwrap();
            source.analyze_log(&task).map_err(|problem| problem.cause).unwrap().transition_count
        };
        assert_eq!(["reward", "corrected_reward"].map(count_transitions), [400, 300]);
    }
}
