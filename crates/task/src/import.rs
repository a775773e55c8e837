//! The import pipeline.

use std::path::Path;

use crate::align::{AlignedRows, align_rows};
use crate::derive::{derive_rows, derive_running};
use crate::diagnosis::{check_reward_interval, explain_empty_log, report_lacking_files};
use crate::files::LogFiles;
use crate::read::{RawRows, read_files};
use crate::schema::{OUT_OF_RANGE, Slot};
use crate::sensors::inspect_columns;
use crate::settings::Settings;
use crate::transitions::build_log;
use crate::{ImportError, ImportErrorKind, ImportReport, Log, PlantConfig, Task, WarningKind};

/// The first line of a log that Pessimist recorded itself: wide UTF-8 CSV with RFC 3339 times, in the plant's tags and
/// units. The site's settings for the syntax of its exports do not apply to it.
pub const RECORDED_LOG_PREAMBLE: &str = "# pessimist recorded log, format 1";

/// Reads one site's log from files, or directories of them. A log without transitions is an error.
pub fn import_log(
    task: &Task,
    paths: &[impl AsRef<Path>],
    plant: &PlantConfig,
) -> Result<(Log, ImportReport), ImportError> {
    let settings = Settings::new(task, plant)?;
    let is_required =
        settings.schema.mark_dependencies(|slot| !matches!(slot, Slot::Input(index) if index < task.inputs.len()));
    import_rows(read_files(LogFiles::from_paths(paths)?, &settings, &is_required)?, &settings)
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
    import_rows(RawRows::from_columns(&settings, timestamps_seconds, series, columns), &settings)
}

fn import_rows(rows: RawRows, settings: &Settings) -> Result<(Log, ImportReport), ImportError> {
    let mut rows = align_rows(rows, settings);
    check_reward_interval(&mut rows, settings);
    exclude_sparse_sensors(&mut rows, settings);
    derive_running(&mut rows, settings);
    // Faults are marked first, so that they reach every lag, mean and difference that reads them.
    let mut columns = inspect_columns(&mut rows, settings, |field| field.expression.is_none());
    report_lacking_files(&mut rows, settings, &columns);
    derive_rows(&mut rows, settings);
    columns.extend(inspect_columns(&mut rows, settings, |field| field.expression.is_some()));
    columns.sort_by_key(|&(index, _)| index);
    rows.report.columns = columns.into_iter().map(|(_, column)| column).collect();
    let absent_fields = settings.schema.fields.iter().zip(&rows.is_absent).filter(|&(_, &is_absent)| is_absent);
    rows.report.absent_columns = absent_fields.map(|(field, _)| field.name.clone()).collect();

    let (name, row_interval_seconds) = (rows.log_name.clone(), rows.row_interval_seconds);
    let has_rows = rows.table.count_rows() > 0;
    let (log, mut report) = build_log(rows, settings);
    if report.transition_count == 0 && (has_rows || report.errors.is_empty()) {
        let causes = explain_empty_log(&report, row_interval_seconds, settings);
        if !causes.is_empty() {
            report.add_error(ImportErrorKind::NoTransitions, None, || {
                format!("{name} has no transitions: {}", causes.join(".\n  "))
            });
        }
    }
    Ok((log, report.check_errors()?))
}

/// Treats an optional sensor as absent if it is unusable on most rows, which would otherwise all be dropped.
fn exclude_sparse_sensors(rows: &mut AlignedRows, settings: &Settings) {
    let (schema, row_count) = (&settings.schema, rows.table.count_rows());
    let is_observed = schema.mark_dependencies(|slot| matches!(slot, Slot::Observation(_)));
    let is_essential = schema.mark_dependencies(|slot| match slot {
        Slot::Input(_) => Some(slot) == schema.running_slot || schema.base_slots.contains(&Some(slot)),
        Slot::Observation(_) => !schema.fields[schema.find_field_index(slot)].is_optional,
        _ => true,
    });
    let mut is_missing = rows.is_absent.clone();
    for (index, field) in schema.get_logged_fields() {
        if !field.is_optional || is_missing[index] || !is_observed[index] || is_essential[index] {
            continue;
        }
        // Values out of range point to a wrong unit, which must not pass for an absent sensor.
        let values = (0..row_count).map(|row| rows.table.get_value(row, field.slot));
        let reading_count = values.filter(|&value| value.is_finite() || value == OUT_OF_RANGE).count();
        if 2 * reading_count < row_count {
            is_missing[index] = true;
            rows.report.add_warning(WarningKind::AbsentColumn, Some(&field.name), || {
                format!(
                    "the optional column {0} has readings on only {reading_count} of {row_count} rows, so it is not \
                     used; to use it and drop the other rows, give its tag as format.columns.{0}",
                    field.name
                )
            });
        }
    }
    rows.is_absent = schema.mark_absent_fields(|index| is_missing[index]);
}

/// Reads the task's public reference log, if it has one. Its columns have the task's names and units.
pub fn import_reference_log(task: &Task, task_directory: &Path) -> Result<Option<Log>, ImportError> {
    let Some(path) = &task.reference.log else { return Ok(None) };
    Ok(Some(import_log(task, &[task_directory.join(path)], &PlantConfig::default())?.0))
}
