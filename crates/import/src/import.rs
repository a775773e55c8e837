//! The import pipeline.

use std::path::Path;

use crate::align::{AlignedRows, align_rows};
use crate::constants::estimate_constants;
use crate::contracts::settle_rewards;
use crate::derive::{clip_averaged_products, copy_trained_fields, derive_rows, derive_running};
use crate::diagnosis::{check_reward_interval, explain_empty_log, report_lacking_files};
use crate::files::LogFiles;
use crate::read::ambiguity::Purpose;
use crate::read::{RawRows, SKIPPED_SERIES, read_files};
use crate::schema::{INVALID, OUT_OF_RANGE, Slot};
use crate::sensors::{inspect_derived_columns, inspect_logged_columns};
use crate::settings::Settings;
use crate::transitions::build_log;
use crate::{ImportError, ImportErrorKind, ImportReport, Log, PlantConfig, Task, WarningKind};

/// The first line of a log that Pessimist recorded itself: wide UTF-8 CSV with RFC 3339 times, in the plant's tags and
/// units. The site's settings for the syntax of its exports do not apply to it.
pub const RECORDED_LOG_PREAMBLE: &str = "# pessimist recorded log, format 1";

/// Precedes a tag in the name of a recorded column. That column holds the reading at the step's start, for the sensors
/// that are mapped to a setpoint's tag. The tag's own column holds the setpoint's mean over the step.
pub const READING_COLUMN_PREFIX: &str = "pessimist_reading_";

/// Reads one site's log from files, or directories of them. A log without transitions is an error.
pub fn import_log(
    task: &Task,
    paths: &[impl AsRef<Path>],
    plant: &PlantConfig,
) -> Result<(Log, ImportReport), ImportError> {
    let settings = Settings::from_incomplete_config(task, plant)?;
    let is_required = settings.schema.mark_dependencies(|slot| {
        !matches!(slot, Slot::Input(index) if index < task.inputs.len()) || settings.schema.is_soft_sensor_input(slot)
    });
    import_rows(read_files(LogFiles::from_paths(paths)?, &settings, &is_required, Purpose::Training)?, &settings)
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
    let settings = Settings::from_incomplete_config(task, plant)?;
    import_rows(RawRows::from_columns(&settings, timestamps_seconds, series, columns), &settings)
}

fn import_rows(mut rows: RawRows, settings: &Settings) -> Result<(Log, ImportReport), ImportError> {
    if let Some(time) = settings.equipment_change_time {
        rows.skip_former_equipment(time.as_microsecond());
    }
    // Without a series column, live rows have the empty series, and trials and supervisors store that name.
    if let Some(index) = rows.live_series_index.filter(|_| settings.series_tags.is_empty()) {
        rows.series_names[index].clear();
    }
    let exported_cells = find_exported_cells(&rows, settings);
    let mut rows = align_rows(rows, &settings.stored_signals, settings)?;
    check_reward_interval(&mut rows, settings);
    exclude_sparse_sensors(&mut rows, settings, &exported_cells);
    derive_running(&mut rows, settings);
    // Faults are marked first, so that they reach every lag, mean and difference that reads them.
    let (mut columns, contracts) = inspect_logged_columns(&mut rows, settings);
    report_lacking_files(&mut rows, settings, &columns);
    derive_rows(&mut rows, settings);
    estimate_constants(&mut rows, settings);
    // Rewards read the exact products, and observations read the counters as logged.
    let clipped_table = clip_averaged_products(&rows, settings);
    for chains in rows.list_series_chains() {
        settle_rewards(&mut rows.table, &chains, &contracts, &rows.is_absent, settings);
    }
    if let Some(clipped_table) = clipped_table {
        copy_trained_fields(&clipped_table, &mut rows.table, settings);
    }
    columns.extend(inspect_derived_columns(&mut rows, settings));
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
    report.errors.extend_from_slice(&settings.site_value_errors);
    Ok((log, report.check_errors()?))
}

/// What the files that `control` did not record have of a column.
#[derive(Clone, Copy, PartialEq)]
enum ExportedCells {
    Empty,
    OnlyInvalid,
    Readings,
}

/// Returns an entry for each field. Only those of optional columns are meaningful.
fn find_exported_cells(rows: &RawRows, settings: &Settings) -> Vec<ExportedCells> {
    let mut cells = vec![ExportedCells::Empty; settings.schema.fields.len()];
    for (index, field) in settings.schema.get_logged_fields().filter(|(_, field)| field.is_optional) {
        for row in (0..rows.table.count_rows()).filter(|&row| rows.series_indexes[row] != SKIPPED_SERIES) {
            let value = rows.table.get_value(row, field.slot);
            if value.is_nan() || rows.origins.is_recorded(row as u32) {
                continue;
            }
            if value != INVALID {
                cells[index] = ExportedCells::Readings;
                break;
            }
            cells[index] = ExportedCells::OnlyInvalid;
        }
    }
    cells
}

/// Treats an optional column as absent if it is unusable on most rows of the running plant, which would otherwise all
/// be dropped.
fn exclude_sparse_sensors(rows: &mut AlignedRows, settings: &Settings, exported_cells: &[ExportedCells]) {
    let schema = &settings.schema;
    // Without one of these columns, the reward, `running` or another required value would be computed from a 0.
    let is_essential = schema.mark_dependencies(|slot| match slot {
        Slot::Input(_) => Some(slot) == schema.running_slot || schema.base_slots.contains(&Some(slot)),
        Slot::Observation(_) => !schema.fields[schema.find_field_index(slot)].is_optional,
        _ => true,
    });
    // A column that only a constraint reads drops no transition, so any reading of it is of use.
    let is_in_transition = schema.mark_dependencies(|slot| match slot {
        Slot::Input(_) => Some(slot) == schema.running_slot || schema.base_slots.contains(&Some(slot)),
        _ => true,
    });
    let mut is_missing = rows.is_absent.clone();
    let mut fields: Vec<_> = schema.get_logged_fields().collect();
    fields.retain(|&(index, field)| field.is_optional && !is_missing[index]);
    if !fields.is_empty() {
        // A column may be blank while the plant is stopped.
        derive_running(rows, settings);
    }
    for (index, field) in fields {
        if is_essential[index] && exported_cells[index] == ExportedCells::Readings {
            continue;
        }
        // Values out of range point to a wrong unit, which must not pass for an absent sensor. On an unbounded side of
        // a constraint, they are stored as `INVALID`.
        let counts_invalid = settings.fields[index].is_side_unbounded.contains(&true)
            && (rows.report.warnings.iter())
                .any(|warning| warning.kind == WarningKind::OutOfRange && warning.column.as_ref() == Some(&field.name));
        let is_reading = |value: f64| value.is_finite() || value == OUT_OF_RANGE || counts_invalid && !value.is_nan();
        let running_rows = (0..rows.table.count_rows()).filter(|&row| !rows.table.is_stopped(row, schema));
        let row_count = running_rows.clone().count();
        let values = running_rows.map(|row| rows.table.get_value(row, field.slot));
        let reading_count = values.clone().filter(|&value| is_reading(value)).count();
        // A tag that `control` read on most rows is not new, even if it has a value only while the plant runs.
        let is_established = is_essential[index]
            && exported_cells[index] == ExportedCells::Empty
            && 2 * values.filter(|value| !value.is_nan()).count() >= row_count;
        if 2 * reading_count < row_count && (is_in_transition[index] && !is_established || reading_count == 0) {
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
    // It has no config, so it holds each per_site input as a column, and keeps the task's bounds.
    let mut task = task.clone();
    task.inputs.iter_mut().for_each(|input| (input.per_site, input.estimate) = (false, None));
    task.constraints.iter_mut().for_each(|constraint| constraint.per_site = false);
    Ok(Some(import_log(&task, &[task_directory.join(path)], &PlantConfig::default())?.0))
}
