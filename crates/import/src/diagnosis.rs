//! Explains what is wrong with a log as a whole, and names the setting that corrects it.

use crate::align::AlignedRows;
use crate::report::join_messages;
use crate::schema::Slot;
use crate::settings::Settings;
use crate::table::{SeriesRows, Table};
use crate::{ColumnReport, ImportErrorKind, ImportReport, WarningKind};

/// Leaves room for values that are stored about once a step, but not at fixed times.
pub(crate) fn is_finer_than_step(interval_seconds: f64, step_seconds: f64) -> bool {
    interval_seconds < 0.85 * step_seconds
}

/// Returns the interval, in seconds, of the first period in which one file has several rewards in each step.
pub(crate) fn find_fine_reward_interval(
    table: &Table,
    all_series: &[SeriesRows],
    settings: &Settings,
    get_file_index: impl Fn(usize) -> u32,
) -> Option<f64> {
    /// This many equal intervals show a logger's rate, and not a burst of changes.
    const REGULAR_INTERVAL_COUNT: usize = 12;
    all_series.iter().filter(|_| settings.format.reward_aggregation.is_none()).find_map(|series| {
        let mut rows = series.rows.clone().filter(|&row| !table.rewards[row].is_nan());
        let (mut previous_row, mut usual_interval, mut count) = (rows.next()?, 0.0, 0);
        rows.find_map(|row| {
            let interval =
                Some((table.timestamps[row] - table.timestamps[previous_row]) as f64 / 1e6).filter(|&x| x > 0.0)?;
            if !is_finer_than_step(interval, settings.task.step_seconds)
                || get_file_index(row) != get_file_index(previous_row)
            {
                count = 0;
            } else if 4.0 * (interval - usual_interval).abs() <= usual_interval {
                count += 1;
            } else {
                (usual_interval, count) = (interval, 1);
            }
            previous_row = row;
            (count == REGULAR_INTERVAL_COUNT).then_some(usual_interval)
        })
    })
}

pub(crate) fn check_reward_interval(rows: &mut AlignedRows, settings: &Settings) {
    let step = settings.task.step_seconds;
    if let Some(interval) = rows.reward_interval_seconds.filter(|&interval| is_finer_than_step(interval, step))
        && settings.format.reward_aggregation.is_none()
    {
        rows.report.add_error(ImportErrorKind::InvalidSettings, Some(&settings.task.columns.reward), || {
            format!(
                "the rewards are typically {interval} s apart, but step_seconds is {step}; set \
                 format.reward_aggregation to \"sum\" for an amount per row, \"mean\" for a rate, or \"first\""
            )
        });
    }
    let schema = &settings.schema;
    let uses_differences = schema.fields.iter().any(|field| schema.count_difference_steps(field.slot) > 0);
    if settings.format.is_reward_summed()
        && settings.task.reward.is_some()
        && !uses_differences
        && rows.row_interval_seconds.is_some_and(|interval| is_finer_than_step(interval, step))
    {
        rows.report.add_error(ImportErrorKind::InvalidSettings, Some(&settings.task.columns.reward), || {
            "format.reward_aggregation is \"sum\", but the task computes the reward from one row of each step; \
             export its inputs once a step, or remove the setting if they are rates"
                .into()
        });
    }
}

/// Another file may hold a column for the same times, so a file's lack of it matters only if values are missing.
pub(crate) fn report_lacking_files(rows: &mut AlignedRows, settings: &Settings, columns: &[(usize, ColumnReport)]) {
    for (index, ColumnReport { name, missing_count, min, .. }) in columns {
        let locations = &rows.lacking_locations[*index];
        if *missing_count > 0 && min.is_some() && !locations.is_empty() {
            rows.report.add_warning(WarningKind::AbsentColumn, Some(name), || {
                format!(
                    "{name} is missing on {missing_count} rows. If its tag changed, list the tags, oldest first, as \
                     format.columns.{name} = [\"...\", \"...\"]. These lack the column {:?}:\n  {}",
                    settings.fields[*index].tag,
                    join_messages(locations)
                )
            });
        }
    }
}

/// Returns the causes that the report's errors do not already give.
pub(crate) fn explain_empty_log(
    report: &ImportReport,
    row_interval_seconds: Option<f64>,
    settings: &Settings,
) -> Vec<String> {
    let (dropped, step) = (&report.dropped_transitions, settings.task.step_seconds);
    if report.row_count == 0 {
        return vec!["it is empty".into()];
    }
    let Some(interval) = row_interval_seconds else {
        if report.skipped_rows.before_equipment_change > 0 {
            return vec!["its rows are older than equipment_changed".into()];
        }
        let warning = report.warnings.iter().find(|warning| warning.kind != WarningKind::AbsentColumn);
        let warning = warning.map(|warning| format!(" ({})", warning.message));
        return vec![format!("no series has two rows{}", warning.unwrap_or_default())];
    };
    let unusable_count = dropped.missing_value + dropped.invalid_value + dropped.out_of_range;
    let has_missing_column = report.errors.iter().any(|error| error.kind == ImportErrorKind::MissingColumn);
    let count_missing =
        |column: &ColumnReport| if has_missing_column && column.min.is_none() { 0 } else { column.missing_count };
    let count_unusable =
        |column: &ColumnReport| count_missing(column) + column.invalid_count + column.out_of_range_count;
    let is_logged = |column: &&ColumnReport| {
        settings.schema.get_logged_fields().any(|(_, field)| field.name == column.name && field.slot != Slot::Terminal)
    };
    // A derived column inherits the faults of those that it reads, so only its own range can be a cause.
    let logged_out_of_range_count: usize =
        report.columns.iter().filter(is_logged).map(|column| column.out_of_range_count).sum();
    let is_candidate =
        |column: &&ColumnReport| is_logged(column) || column.out_of_range_count > 2 * logged_out_of_range_count;
    let mut columns: Vec<_> = report.columns.iter().filter(is_candidate).collect();
    let max_count = columns.iter().map(|column| count_unusable(column)).max().unwrap_or(0);
    columns.retain(|column| 2 * count_unusable(column) > max_count.max(unusable_count / 4));

    let mut causes = Vec::new();
    for ColumnReport { name, missing_count, invalid_count, out_of_range_count, .. } in &columns {
        let warning = report.warnings.iter().find(|warning| warning.column.as_ref() == Some(name));
        let example = warning.filter(|_| invalid_count + out_of_range_count >= *missing_count);
        let example = example.map(|warning| format!(" ({})", warning.message)).unwrap_or_default();
        causes.push(format!(
            "{name} has {missing_count} missing, {invalid_count} invalid and {out_of_range_count} out-of-range \
             values{example}"
        ));
    }
    if unusable_count + dropped.history + dropped.not_running == 0 {
        causes.push(format!(
            "its rows are typically {interval} s apart, but step_seconds is {step}. Export it at that interval; or set \
             format.hold_seconds if values are stored only when they change, or format.timestamp_unit if the \
             timestamps are numbers in another unit, such as \"steps\""
        ));
    } else if columns.iter().any(|column| count_missing(column) > 0) {
        causes.push("if values are stored only when they change, set format.hold_seconds".into());
    }
    if causes.is_empty() && report.errors.is_empty() {
        causes.push(match &settings.task.running {
            Some(running) if dropped.not_running > 0 => {
                format!("running = {running:?} is never true on two consecutive rows")
            }
            _ => "no series has enough consecutive usable rows for the task's lags and means".into(),
        });
    }
    causes
}
