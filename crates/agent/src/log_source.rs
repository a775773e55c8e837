//! Imports the site's log, and caches its analysis until the log or the task changes.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use pessimist_files::PRIVATE_MODE;
use pessimist_import::{WarningKind, hide_day_changes, import_log, list_log_files};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_site_store::{IMPORT_FILE, ImportRecord, SiteConfig, write_record};
use pessimist_task::disclosure::clip_selective_columns;
use pessimist_task::{Log, Task};
use pessimist_types::SiteId;

use crate::allocator::release_freed_memory;
use crate::background::Problem;
use crate::log_analysis::{LogAnalysis, check_advice_states, check_transition_count};
use crate::log_paths::check_log_paths;
use crate::training_config::{is_approved, restrict_plant_config};

const DAY_MS: i64 = 86_400_000;

/// The locked cache, from which an outdated analysis was removed, and the log's fingerprint at that time.
struct AnalysisCache<'a> {
    analysis: MutexGuard<'a, Option<Arc<LogAnalysis>>>,
    fingerprint: u64,
}

/// A log that awaits [`LogSource::analyze_import`].
pub(crate) struct ImportedLog<'a> {
    log: Log,
    /// An empty cache stays locked from before the import until the analysis is stored.
    cache: Option<AnalysisCache<'a>>,
}

/// The site's log. Its methods block, unless they say otherwise.
pub(crate) struct LogSource {
    pub(crate) site: SiteId,
    pub(crate) config: SiteConfig,
    /// The cached analysis. It is locked during an import, so that a caller waits for the result instead of repeating
    /// the work.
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

    /// Returns the age of the last import's newest row. It does not block.
    pub(crate) fn compute_age_days(&self) -> Option<u32> {
        let newest_row_ms = (*self.newest_row_ms.lock().unwrap_or_else(PoisonError::into_inner))?;
        Some(((get_now_ms() as i64 - newest_row_ms).max(0) / DAY_MS) as u32)
    }

    /// Names the sensors that were frozen at the end of the last import. It does not block.
    pub(crate) fn describe_frozen_sensors(&self) -> Option<String> {
        let names = self.frozen_columns.lock().unwrap_or_else(PoisonError::into_inner).join(", ");
        (!names.is_empty()).then(|| format!("a sensor is frozen in the log's newest rows ({names})"))
    }

    /// Returns a hash of the names, sizes, modes and times of the log's files, and of whether the stored states of the advice
    /// are readable. Unlike mtime, ctime also follows the owner and the ACL.
    pub(crate) fn compute_fingerprint(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        for path in list_log_files(&self.config.list_training_paths()).unwrap_or_default() {
            let metadata = path.metadata().ok().map(|metadata| {
                (metadata.len(), metadata.modified().ok(), metadata.mode(), metadata.ctime(), metadata.ctime_nsec())
            });
            (path, metadata).hash(&mut hasher);
        }
        check_advice_states(&self.config).is_ok().hash(&mut hasher);
        hasher.finish()
    }

    fn lock_cache(&self, task: &Task) -> AnalysisCache<'_> {
        let mut analysis = self.last_analysis.lock().unwrap_or_else(PoisonError::into_inner);
        let fingerprint = self.compute_fingerprint();
        analysis.take_if(|analysis| !analysis.is_current(task, fingerprint));
        AnalysisCache { analysis, fingerprint }
    }

    pub(crate) fn import_log(&self, task: &Task) -> Result<ImportedLog<'_>, Problem> {
        let cache = Some(self.lock_cache(task)).filter(|cache| cache.analysis.is_none());
        Ok(ImportedLog { log: self.import_files(task)?, cache })
    }

    /// Reuses the cached analysis if it describes the imported log.
    pub(crate) fn analyze_import(&self, task: &Task, import: ImportedLog) -> Result<(Log, Arc<LogAnalysis>), Problem> {
        let (log, mut cache) = (import.log, import.cache.unwrap_or_else(|| self.lock_cache(task)));
        // An import skips an unreadable file, which the fingerprint does not show.
        let analysis =
            match cache.analysis.take().filter(|cached| cached.transition_count == log.count_transitions() as u64) {
                Some(cached) => cached,
                None => LogAnalysis::from_log(&self.config, self.site.as_str(), task, &log, cache.fingerprint)?.into(),
            };
        Ok((log, cache.analysis.insert(analysis).clone()))
    }

    /// Imports the log only if it or the task has changed.
    pub(crate) fn analyze_log(&self, task: &Task) -> Result<Arc<LogAnalysis>, Problem> {
        let cache = self.lock_cache(task);
        if let Some(analysis) = &*cache.analysis {
            return Ok(analysis.clone());
        }
        let import = ImportedLog { log: self.import_files(task)?, cache: Some(cache) };
        Ok(self.analyze_import(task, import)?.1)
    }

    pub(crate) fn import_files(&self, task: &Task) -> Result<Log, Problem> {
        let plant = restrict_plant_config(&self.config, task)?;
        let is_fetch_complete =
            self.config.source.iter().all(|source| source.get_completion_path(&self.config.data_directory).exists());
        let (inventory, emptied_error) = check_log_paths(&self.config);
        let mut result =
            emptied_error.map_or_else(|| import_log(task, &self.config.list_training_paths(), &plant), Err);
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
        // A wrong clock may have dated some rows in the future. Local times can be up to a day ahead.
        let max_ms = get_now_ms() as i64 + DAY_MS;
        let times_ms = result.iter().flat_map(|(log, _)| &log.timestamps).map(|microseconds| microseconds / 1000);
        let last_past_ms = times_ms.filter(|time_ms| *time_ms <= max_ms).max();
        let last_ms = report.and_then(|report| Some(report.last_timestamp?.as_millisecond()));
        *self.newest_row_ms.lock().unwrap_or_else(PoisonError::into_inner) =
            last_ms.filter(|time_ms| *time_ms <= max_ms).or(last_past_ms).or(last_ms);
        let record = ImportRecord {
            imported_at_ms: get_now_ms(),
            task_hash: task.compute_hash(),
            report: serde_json::json!(report),
            inventory,
            error: result.as_ref().err().map(ToString::to_string),
        };
        if let Err(error) = write_record(&self.config.data_directory.join(IMPORT_FILE), &record, PRIVATE_MODE) {
            tracing::warn!("{error:#}");
        }
        let (mut log, report) = result.map_err(|error| Problem::new(error.get_safe_summary(), error))?;
        report.warnings.iter().for_each(|warning| tracing::warn!("{}", warning.message));
        clip_selective_columns(task, &mut log);
        if !is_approved(&self.config, task) {
            hide_day_changes(task, &plant, &mut log);
        }
        // The analysis cannot reuse all of the import's freed buffers, which would add to the peak of a large log.
        release_freed_memory();
        Ok(log)
    }

    /// Returns the transition count if the site could train on `task`. It leaves the last analysis and the import's record as they are.
    pub(crate) fn check_task(&self, task: &Task) -> Result<u64, Problem> {
        let plant = restrict_plant_config(&self.config, task)?;
        // One import at a time bounds the agent's memory.
        let _guard = self.last_analysis.lock().unwrap_or_else(PoisonError::into_inner);
        let result = import_log(task, &self.config.list_training_paths(), &plant);
        let (log, _) = result.map_err(|error| Problem::new(error.get_safe_summary(), error))?;
        let transition_count = log.count_transitions() as u64;
        check_transition_count(transition_count).map(|()| transition_count)
    }

    /// Whether every file has the series column of `task`. `None` if the task has none, or no file can be read.
    pub(crate) fn has_series_column(&self, task: &Task) -> Option<bool> {
        let (name, plant) = (task.columns.series.as_ref()?, restrict_plant_config(&self.config, task).ok()?);
        let report = match import_log(task, &self.config.list_training_paths(), &plant) {
            Ok((_, report)) => report,
            Err(error) => *error.report?,
        };
        let mut warnings = report.warnings.iter().filter(|warning| warning.kind == WarningKind::AbsentColumn);
        Some(!warnings.any(|warning| warning.column.as_ref() == Some(name)))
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

    fn import_rows(columns: &str, format: &str) -> Log {
        let directory = tempfile::tempdir().unwrap();
        let log_path = directory.path().join("log.csv");
        // The rows are from 29 March until 2 April 1970.
        let format_row = |step: usize| format!("{},{},{},1\n", 300 * (87 * 288 + step), 40 + step % 7, 50 + step % 11);
        let rows: String = (0..1440).map(format_row).collect();
        std::fs::write(&log_path, format!("timestamp,level,inflow,reward\n{rows}")).unwrap();
        let text =
            format!("shared_columns = ['level', 'inflow', 'reward']\nformat.timestamp_unit = 'seconds'\n{format}");
        let config = SiteConfig {
            data_directory: directory.path().into(),
            logs: vec![log_path],
            ..toml::from_str(&text).unwrap()
        };
        let task =
            Task::parse_toml(&TASK_TEXT.replace(r#"observations = [{ name = "level", min = 0, max = 100 }]"#, columns));
        LogSource::new("north".parse().unwrap(), config)
            .import_files(&task.unwrap())
            .map_err(|problem| problem.cause)
            .unwrap()
    }

    #[test]
    fn seasonal_price_that_cancels_except_at_midnight_selects_no_row() {
        let columns = "observations = [{ name = 'level', min = 0, max = 100 }]
            inputs = [
                { name = 'price', min = 0, max = 100, expression = '40 + 10 * (day_of_year < 90)' },
                { name = 'step_cost', min = 0, max = 1e5, expression = 'price * lag(level, 1)' },
            ]
            reward.expression = 'price * level - next(step_cost)'";
        for zone in ["UTC", "Asia/Kolkata"] {
            let format = format!("format.time_zone = '{zone}'");
            let count_selected_rows =
                |format: &str| import_rows(columns, format).rewards.iter().filter(|reward| **reward != 0.0).count();
            assert_eq!(count_selected_rows(&format), 0);
            assert_eq!(count_selected_rows(&format!("{format}\napproved_tasks = ['*']")), 1);
        }
    }

    #[test]
    fn difference_from_a_clamped_clock_selects_no_row() {
        let columns = "inputs = [{ name = 'clamped', min = 0, max = 25999.9, expression = 'CLOCK' }]
            observations = [{ name = 'masked', min = -1e9, max = 1e9, expression = 'CLOCK - clamped' }]";
        let log = import_rows(&columns.replace("CLOCK", "288 * day_of_year + 12 * hour_of_day"), "");
        assert_eq!(log.observations, [0.0; 657]);
    }
}
