//! The import pipeline.

use std::path::{Path, PathBuf};

use crate::align::{AlignedRows, align_rows};
use crate::derive::derive_fields;
use crate::plant::PlantSource;
use crate::read::{RawRows, read_files};
use crate::schema::Slot;
use crate::sensors::inspect_columns;
use crate::settings::Settings;
use crate::transitions::build_log;
use crate::{ImportError, ImportErrorKind, ImportReport, Log, PlantConfig, Task, WarningKind};

/// The first line of a log that Pessimist recorded itself: wide UTF-8 CSV with RFC 3339 times, in the plant's tags and
/// units. The site's settings for the syntax of its exports do not apply to it.
pub const RECORDED_LOG_PREAMBLE: &str = "# pessimist recorded log, format 1";

const LOG_EXTENSIONS: [&str; 5] = ["parquet", "pq", "csv", "tsv", "txt"];

/// Reads one site's log from Parquet and CSV files, or directories of them. A log without transitions is an error.
pub fn import_log(
    task: &Task,
    paths: &[impl AsRef<Path>],
    plant: &impl PlantSource,
) -> Result<(Log, ImportReport), ImportError> {
    let settings = Settings::new(task, &plant.to_plant_config())?;
    let is_required =
        settings.schema.mark_dependencies(|slot| !matches!(slot, Slot::Input(index) if index < task.inputs.len()));
    let files = list_log_files(paths)?;
    let name = if let [file] = &files[..] { file.display().to_string() } else { "the log".into() };
    import_rows(read_files(&files, &settings, &is_required)?, &settings, &name)
}

/// Imports a log from memory, as [`import_log`] would from a file. `columns` are by tag and in the plant's units, and
/// `series` may be empty. All other slices have one element for each row.
pub fn import_columns(
    task: &Task,
    plant: &PlantConfig,
    timestamps_seconds: &[i64],
    series: &[&str],
    columns: &[(&str, &[f64])],
) -> Result<(Log, ImportReport), ImportError> {
    let settings = Settings::new(task, plant)?;
    import_rows(RawRows::from_columns(&settings, timestamps_seconds, series, columns), &settings, "the log")
}

fn import_rows(rows: RawRows, settings: &Settings, name: &str) -> Result<(Log, ImportReport), ImportError> {
    let mut rows = derive_rows(rows, settings)?;
    inspect_columns(&mut rows, settings);
    let row_interval_seconds = rows.row_interval_seconds;
    let (log, report) = build_log(rows, settings);
    if report.transition_count > 0 {
        return Ok((log, report));
    }
    let cause = explain_empty_log(&report, row_interval_seconds, &settings.task);
    let mut error = ImportError::new(ImportErrorKind::NoTransitions, format!("{name} has no transitions: {cause}"));
    error.report = Some(Box::new(report));
    Err(error)
}

/// Reads the task's public reference log, if it has one. Its columns have the task's names and units.
pub fn import_reference_log(task: &Task, task_directory: &Path) -> Result<Option<Log>, ImportError> {
    let Some(path) = &task.reference.log else { return Ok(None) };
    Ok(Some(import_log(task, &[task_directory.join(path)], &PlantConfig::default())?.0))
}

/// Runs the stages that import and advice share.
pub(crate) fn derive_rows(rows: RawRows, settings: &Settings) -> Result<AlignedRows, ImportError> {
    let mut rows = align_rows(rows, settings)?;
    for chain in &rows.chains {
        derive_fields(&mut rows.table, chain.rows.clone(), settings, &rows.is_absent);
    }
    if settings.schema.uses_clock() && settings.format.time_zone.is_none() {
        let format_message =
            || "the task uses the local time of day, but format.time_zone is not set, so UTC is used".into();
        rows.report.add_warning(WarningKind::NoTimeZone, None, format_message);
    }
    Ok(rows)
}

/// Replaces each directory in `paths` by the log files under it, sorted by name. Hidden entries are left out.
pub fn list_log_files(paths: &[impl AsRef<Path>]) -> Result<Vec<PathBuf>, ImportError> {
    let mut files = Vec::new();
    for path in paths.iter().map(AsRef::as_ref) {
        if !path.is_dir() {
            files.push(path.into());
            continue;
        }
        let previous_count = files.len();
        let is_visible =
            |entry: &walkdir::DirEntry| entry.depth() == 0 || !entry.file_name().as_encoded_bytes().starts_with(b".");
        for entry in walkdir::WalkDir::new(path).sort_by_file_name().into_iter().filter_entry(is_visible) {
            let file = entry.map_err(|cause| ImportError::from_unreadable_file(path, cause))?.into_path();
            let extension = file.extension().unwrap_or_default();
            if file.is_file() && LOG_EXTENSIONS.iter().any(|known| extension.eq_ignore_ascii_case(known)) {
                files.push(file);
            }
        }
        if files.len() == previous_count {
            let cause = format!("the directory has no file that ends in {}", LOG_EXTENSIONS.join(", "));
            return Err(ImportError::from_unreadable_file(path, cause));
        }
    }
    if files.is_empty() {
        return Err(ImportError::new(ImportErrorKind::InvalidSettings, "no log file is given"));
    }
    Ok(files)
}

fn explain_empty_log(report: &ImportReport, row_interval_seconds: Option<f64>, task: &Task) -> String {
    let (dropped, step) = (&report.dropped_transitions, task.step_seconds);
    let worst_column = report.columns.iter().filter(|column| Some(&column.name) != task.columns.terminal.as_ref());
    let worst_column =
        worst_column.rev().max_by_key(|column| column.missing_count + column.invalid_count + column.out_of_range_count);
    match (row_interval_seconds, worst_column) {
        _ if report.row_count == 0 => "it is empty".into(),
        (_, Some(column)) if dropped.missing_value + dropped.invalid_value + dropped.out_of_range > 0 => format!(
            "{} has {} missing, {} invalid and {} out-of-range values{}",
            column.name,
            column.missing_count,
            column.invalid_count,
            column.out_of_range_count,
            match report.warnings.iter().find(|warning| warning.column.as_ref() == Some(&column.name)) {
                Some(warning) => format!(" ({})", warning.message),
                None => "; if values are stored only when they change, set format.hold_seconds".into(),
            }
        ),
        _ if dropped.history > 0 => "no series has enough consecutive rows for the task's lags and means".into(),
        (Some(interval), _) => format!(
            "its rows are typically {interval} s apart, but step_seconds is {step}. Export it at that interval; or set \
             format.hold_seconds if values are stored only when they change, or format.timestamp_unit if the \
             timestamps are numbers in another unit, such as \"steps\""
        ),
        (None, _) => match report.warnings.first() {
            Some(warning) => format!("no series has two rows ({})", warning.message),
            None => "no series has two rows".into(),
        },
    }
}
