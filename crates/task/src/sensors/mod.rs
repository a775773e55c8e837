//! Summarizes each column for the report, and marks the values that are probably not real as invalid.

mod faults;
pub(crate) mod frozen;
mod statistics;

use faults::{Fault, FaultFinder};
pub(crate) use faults::{JUMP_FACTOR, MAX_OUTAGE_FRACTION, METER_JUMP_FACTOR};
use frozen::FROZEN_ROW_COUNT;
use statistics::{Statistics, compute_statistics};

use crate::align::AlignedRows;
use crate::error::quote_cell;
use crate::report::convert_timestamp;
use crate::schema::{Field, INVALID, Slot};
use crate::settings::Settings;
use crate::{ColumnReport, WarningKind};

/// A setpoint that changes on fewer of the steps says little about other settings.
const RARE_CHANGE_FRACTION: f64 = 0.001;

/// Inspects the fields that the site has and `is_selected` selects. Returns the index and the report of each.
pub(crate) fn inspect_columns(
    rows: &mut AlignedRows,
    settings: &Settings,
    is_selected: impl Fn(&Field) -> bool,
) -> Vec<(usize, ColumnReport)> {
    let fields = &settings.schema.fields;
    let indexes: Vec<_> =
        (0..fields.len()).filter(|&index| !rows.is_absent[index] && is_selected(&fields[index])).collect();
    let get_column = |&index: &usize| (fields[index].slot, settings.fields[index].conversion.offset);
    let all_statistics = compute_statistics(rows, &indexes.iter().map(get_column).collect::<Vec<_>>());
    let mut reports = Vec::new();
    for (field_index, statistics) in indexes.into_iter().zip(&all_statistics) {
        let field = &fields[field_index];
        check_variation(rows, settings, field, statistics);
        let mut report = statistics.create_report(&field.name);
        if !settings.fields[field_index].keeps_suspect_values {
            let faults = FaultFinder { rows, settings, field_index, statistics }.find_faults();
            faults.iter().for_each(|fault| apply_fault(rows, field, fault));
            if faults.iter().any(|fault| fault.is_dropped) {
                let invalid_count = report.invalid_count;
                report = compute_statistics(rows, &[get_column(&field_index)])[0].create_report(&field.name);
                report.suspect_count = report.invalid_count - invalid_count;
            }
        }
        reports.push((field_index, report));
    }
    reports
}

fn apply_fault(rows: &mut AlignedRows, field: &Field, fault: &Fault) {
    let (name, first_row) = (&field.name, fault.rows[0].start);
    let mut location = convert_timestamp(rows.table.timestamps[first_row]).to_string();
    let series = &rows.series_names[rows.find_chain(first_row).series_index];
    if !series.is_empty() {
        location += &format!(" in series {}", quote_cell(series));
    }
    let row_count: usize = fault.rows.iter().map(ExactSizeIterator::len).sum();
    let outcome = if fault.is_dropped {
        fault.rows.iter().cloned().flatten().for_each(|row| rows.table.set_value(row, field.slot, INVALID));
        if fault.kind == WarningKind::FrozenSensor && is_current(rows, field, fault) {
            rows.report.frozen_columns.push(name.clone());
        }
        let table = if field.expression.is_none() { format!("format.columns.{name}") } else { "format".into() };
        format!("are dropped; if they are real, set {table}.keep_suspect_values = true")
    } else {
        format!("are kept, as too frequent for a fault; format.columns.{name}.missing_values would drop them")
    };
    rows.report.add_warning(fault.kind, Some(name), || {
        format!(
            "{name} {} {location}. {row_count} values in {} such periods {outcome}",
            fault.description,
            fault.rows.len()
        )
    });
}

/// Returns true if a series that reaches the end of the log has no usable value of `field` after `fault`.
fn is_current(rows: &AlignedRows, field: &Field, fault: &Fault) -> bool {
    const MAX_SERIES_DELAY_MICROSECONDS: i64 = 86_400_000_000;
    let timestamps = &rows.table.timestamps;
    // A fast clock may have dated earlier rows in the future, so the log may also end at the system time.
    [i64::MAX, jiff::Timestamp::now().as_microsecond()].into_iter().any(|max_time| {
        let end_time = timestamps.iter().copied().filter(|&time| time <= max_time).max().unwrap_or(0);
        fault.rows.iter().filter(|fault_rows| timestamps[fault_rows.start] <= max_time).any(|fault_rows| {
            let later_times = &timestamps[fault_rows.start..rows.find_series_rows(fault_rows.start).end];
            let end_row = fault_rows.start + later_times.iter().take_while(|&&time| time <= max_time).count();
            end_time - timestamps[end_row - 1] <= MAX_SERIES_DELAY_MICROSECONDS
                && !(fault_rows.end..end_row).any(|row| rows.table.get_value(row, field.slot).is_finite())
        })
    })
}

fn check_variation(rows: &mut AlignedRows, settings: &Settings, field: &Field, statistics: &Statistics) {
    let (AlignedRows { table, report, .. }, name) = (rows, &field.name);
    let Statistics { change_count, step_count, min, max, .. } = *statistics;
    // An input may be a price.
    let is_measured = !matches!(field.slot, Slot::Input(_)) || settings.schema.count_difference_steps(field.slot) > 0;
    if settings.is_sensor(field) && is_measured && change_count == 0 && step_count >= FROZEN_ROW_COUNT {
        let format_message = || format!("{name} never changes within a series; if it is a sensor, it is frozen");
        report.add_warning(WarningKind::FrozenSensor, Some(name), format_message);
    }
    let Slot::Action(index) = field.slot else { return };
    if (change_count as f64) < RARE_CHANGE_FRACTION * step_count as f64 {
        report.add_warning(WarningKind::ConstantSetpoint, Some(name), || {
            let variation = match change_count {
                0 => "never varies".to_string(),
                _ => format!("changes on only {change_count} of {step_count} steps"),
            };
            format!("the setpoint {name} {variation}, so this log cannot show what other values do")
        });
    }
    let is_between = |row| min < table.get_value(row, field.slot) && table.get_value(row, field.slot) < max;
    if settings.task.actions[index].step.is_none()
        && (min, max) == (field.min, field.max)
        && !(0..table.count_rows()).any(is_between)
    {
        report.add_warning(WarningKind::TwoValuedAction, Some(name), || {
            format!(
                "the action {name} is only ever {min} or {max}, but the task treats it as continuous; for an on/off \
                 action, give it step = {} in the task",
                max - min
            )
        });
    }
}
