//! Summarizes each column for the report, and marks the values that are probably not real as invalid.

mod faults;
mod statistics;

pub(crate) use faults::is_switched_off_during;
use faults::{Fault, FaultFinder};
use statistics::compute_statistics;
pub(crate) use statistics::{Run, Statistics};

use crate::align::AlignedRows;
use crate::contracts::{Contracts, FROZEN_STEP_COUNT, propose_contracts};
use crate::error::quote_cell;
use crate::report::convert_timestamp;
use crate::schema::{Field, INVALID, Slot};
use crate::settings::Settings;
use crate::{ColumnReport, SignalKind, Signals, WarningKind};

/// A setpoint that changes in less than this fraction of the steps says little about other settings.
const RARE_CHANGE_FRACTION: f64 = 0.001;

/// The index and the report of each field.
type ColumnReports = Vec<(usize, ColumnReport)>;

/// Returns the index and the statistics of each field that the site has, and that is or is not derived.
fn summarize_columns(rows: &AlignedRows, is_derived: bool, settings: &Settings) -> Vec<(usize, Statistics)> {
    let fields = settings.schema.fields.iter().enumerate();
    let fields = fields.filter(|&(index, field)| !rows.is_absent[index] && field.expression.is_some() == is_derived);
    let columns: Vec<_> =
        fields.clone().map(|(index, field)| (field.slot, settings.fields[index].conversion.offset)).collect();
    fields.map(|(index, _)| index).zip(compute_statistics(rows, &columns)).collect()
}

/// Completes `rows.proposal`, and returns the statistics of the logged fields with the outages of each.
pub(crate) fn propose_signals(rows: &mut AlignedRows, settings: &Settings) -> Vec<(usize, Statistics, Option<Fault>)> {
    let (fields, signals) = (&settings.schema.fields, settings.declared_signals.with_fallback(&rows.proposal));
    let find_outages = |(field_index, statistics): (usize, Statistics)| {
        let is_idle_at_zero =
            signals.get_contract(&fields[field_index].name).rests_at.iter().flatten().any(|&value| value == 0.0);
        let can_fail = settings.is_sensor(&fields[field_index]) && statistics.is_measurement() && !is_idle_at_zero;
        let finder = FaultFinder { rows, settings, field_index, statistics: &statistics };
        let outages = can_fail.then(|| finder.find_outages()).flatten();
        (field_index, statistics, outages)
    };
    let columns: Vec<_> = summarize_columns(rows, false, settings).into_iter().map(find_outages).collect();
    let sensors = columns.iter().filter(|(index, ..)| settings.is_sensor(&fields[*index]));
    let sensors: Vec<_> = sensors
        .map(|(index, statistics, outages)| {
            (*index, statistics, outages.as_ref().is_some_and(|fault| fault.is_dropped))
        })
        .collect();
    for &(index, statistics, _) in &sensors {
        if is_rest_revised(rows, &fields[index], statistics, settings) {
            let contract = rows.proposal.columns.entry(fields[index].name.clone()).or_default();
            (contract.kind, contract.max_constant_seconds, contract.rests_at) = (None, None, None);
        }
    }
    if sensors.iter().any(|sensor| is_counter_rescaled(rows, &fields[sensor.0], settings)) {
        // The `rests_when` of one counter has a threshold for another.
        rows.proposal.columns.retain(|_, contract| contract.max_increase.is_none());
    }
    let mut contracts = propose_contracts(rows, &sensors, settings);
    // A stored contract applies as a whole, so that a later fault cannot add an idle value to it.
    contracts.retain(|(name, _)| rows.proposal.get_contract(name).kind.is_none());
    rows.proposal =
        rows.proposal.with_fallback(&Signals { columns: contracts.into_iter().collect(), ..Signals::default() });
    let find_entry = |&(index, statistics, _): &(usize, &Statistics, bool)| {
        Some((fields[index].name.clone(), list_rest_timestamps(rows, &fields[index], statistics)?))
    };
    rows.report.rest_timestamps = sensors.iter().filter_map(find_entry).collect();
    let counters = sensors.iter().map(|sensor| &fields[sensor.0]);
    let counters = counters.filter(|field| rows.proposal.get_contract(&field.name).max_increase.is_some());
    rows.report.counter_readings = counters.map(|field| (field.name.clone(), sample_readings(rows, field))).collect();
    columns
}

/// Returns the timestamp and the value of a reading of `field` after each quarter of the log.
fn sample_readings(rows: &AlignedRows, field: &Field) -> Vec<(i64, f64)> {
    let row_count = rows.table.count_rows();
    let get_reading = |row| (rows.table.timestamps[row], rows.table.get_value(row, field.slot));
    let find_reading =
        |quarter| (quarter * row_count / 4..row_count).map(get_reading).find(|(_, value)| value.is_normal());
    (1..4).filter_map(find_reading).collect()
}

/// Returns whether the log has a row at the time of a stored reading of the counter `field`, and all such rows differ by
/// over a tenth. Only a correction of the whole column does that.
fn is_counter_rescaled(rows: &AlignedRows, field: &Field, settings: &Settings) -> bool {
    let find_change = |&(time, stored): &(i64, f64)| {
        let values = (0..rows.table.count_rows()).filter(|&row| rows.table.timestamps[row] == time);
        let values = values.map(|row| rows.table.get_value(row, field.slot)).filter(|value| value.is_finite());
        values.map(|value| (value / stored - 1.0).abs()).reduce(f64::min)
    };
    let readings = settings.stored_evidence.counter_readings.get(&field.name).into_iter().flatten();
    readings.filter_map(find_change).reduce(f64::min).is_some_and(|change| change > 0.1)
}

/// Returns for each value of the proposed `rests_at` of `field` the timestamp at which its last long run there starts.
fn list_rest_timestamps(rows: &AlignedRows, field: &Field, statistics: &Statistics) -> Option<Vec<Option<i64>>> {
    let find_timestamp = |&rest: &f64| {
        let runs = statistics.long_runs.iter().filter(|run| rest as f32 == run.value as f32);
        runs.map(|run| rows.table.timestamps[run.start_row]).max()
    };
    Some(rows.proposal.get_contract(&field.name).rests_at.as_ref()?.iter().map(find_timestamp).collect())
}

/// Returns whether the log has no long run at one value of the stored `rests_at` of `field`, but still has a reading where
/// it last rested there. Only a correction of those rows does that. Appended rows and a deleted history do not.
fn is_rest_revised(rows: &AlignedRows, field: &Field, statistics: &Statistics, settings: &Settings) -> bool {
    let rests_at = rows.proposal.get_contract(&field.name).rests_at.as_deref().unwrap_or_default();
    let has_other_reading = |row: usize| {
        let value = rows.table.get_value(row, field.slot);
        value.is_finite() && rests_at.iter().all(|&rest| rest as f32 != value as f32)
    };
    let is_revised = |(&stored, current): (&Option<i64>, Option<i64>)| {
        let is_stored_row = |row: usize| Some(rows.table.timestamps[row]) == stored;
        current.is_none() && (0..rows.table.count_rows()).any(|row| is_stored_row(row) && has_other_reading(row))
    };
    let stored_timestamps = settings.stored_evidence.rest_timestamps.get(&field.name).into_iter().flatten();
    stored_timestamps.zip(list_rest_timestamps(rows, field, statistics).unwrap_or_default()).any(is_revised)
}

/// Applies the contracts to the fields that are read from the log, and drops outages and spikes.
pub(crate) fn inspect_logged_columns(rows: &mut AlignedRows, settings: &Settings) -> (ColumnReports, Contracts) {
    let columns = propose_signals(rows, settings);
    let (contracts, signals) =
        (Contracts::new(settings, &rows.proposal), settings.declared_signals.with_fallback(&rows.proposal));
    // An idle condition reads the other columns as they were logged, so all faults are found before any is applied.
    let find_faults = |(field_index, statistics, outages): (usize, Statistics, Option<Fault>)| {
        let finder = FaultFinder { rows, settings, field_index, statistics: &statistics };
        let contract = contracts.sensors.iter().find(|contract| contract.field_index == field_index);
        let mut faults = contract.map_or(Vec::new(), |contract| finder.find_contract_faults(contract));
        let kind = signals.get_contract(&settings.schema.fields[field_index].name).kind;
        faults.extend(outages.filter(|_| kind != Some(SignalKind::Counter)));
        (field_index, statistics, faults)
    };
    let columns: Vec<_> = columns.into_iter().map(find_faults).collect();
    let reports = columns
        .into_iter()
        .map(|(index, statistics, faults)| report_column(rows, index, &statistics, faults, settings));
    (reports.collect(), contracts)
}

pub(crate) fn inspect_derived_columns(rows: &mut AlignedRows, settings: &Settings) -> ColumnReports {
    let columns = summarize_columns(rows, true, settings);
    columns.iter().map(|(index, statistics)| report_column(rows, *index, statistics, Vec::new(), settings)).collect()
}

fn report_column(
    rows: &mut AlignedRows,
    field_index: usize,
    statistics: &Statistics,
    mut faults: Vec<Fault>,
    settings: &Settings,
) -> (usize, ColumnReport) {
    let (field, field_settings) = (&settings.schema.fields[field_index], &settings.fields[field_index]);
    check_variation(rows, settings, field, statistics);
    if field.slot == Slot::Reward && statistics.is_measurement() {
        faults.extend(FaultFinder { rows, settings, field_index, statistics }.find_reward_spikes());
    }
    faults.retain(|_| !field_settings.keeps_suspect_values);
    faults.iter().for_each(|fault| apply_fault(rows, field, fault));
    let mut report = statistics.create_report(&field.name);
    if faults.iter().any(|fault| fault.is_dropped) {
        let (invalid_count, column) = (report.invalid_count, (field.slot, field_settings.conversion.offset));
        report = compute_statistics(rows, &[column])[0].create_report(&field.name);
        report.suspect_count = report.invalid_count - invalid_count;
    }
    (field_index, report)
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
        let keys = match fault.kind {
            WarningKind::FrozenSensor => {
                format!("max_constant_seconds, rests_at or rests_when in signals.columns.{name}, or ")
            }
            WarningKind::MeterReset => format!("signals.columns.{name}.max_increase, or "),
            _ => String::new(),
        };
        format!("are dropped; if they are real, set {keys}{table}.keep_suspect_values = true")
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
    /// A series that ends within this time of the log's end counts as current.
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
    if settings.is_sensor(field) && is_measured && change_count == 0 && step_count >= FROZEN_STEP_COUNT {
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
