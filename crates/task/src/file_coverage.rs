//! The period and the fields that each file contributes to a series, which tell a sensor outage from a lost export.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use jiff::Span;
use jiff::civil::{DateTime, Time};

use crate::report::convert_timestamp;
use crate::reward_rows::find_regular_interval;
use crate::schema::Slot;
use crate::settings::Settings;
use crate::table::Table;

pub(crate) const DAY_MICROSECONDS: i64 = 86_400_000_000;
/// An export that starts each file with the current values may stamp them up to this local time.
const LATEST_EXPORT_START: Time = Time::constant(0, 1, 0, 0);

pub(crate) struct FileCoverage {
    first_microseconds: i64,
    last_microseconds: i64,
    /// For each field, whether the file has a value of it.
    has_field: Vec<bool>,
}

/// `rows` are those of one series, sorted by time and not yet merged.
pub(crate) fn list_file_coverages(
    table: &Table,
    rows: Range<usize>,
    settings: &Settings,
    get_file_index: impl Fn(usize) -> u32,
) -> Vec<FileCoverage> {
    let mut coverages = HashMap::new();
    for row in rows {
        let time = table.timestamps[row];
        let coverage = coverages.entry(get_file_index(row)).or_insert_with(|| FileCoverage {
            first_microseconds: time,
            last_microseconds: time,
            has_field: vec![false; settings.fields.len()],
        });
        coverage.last_microseconds = time;
        for (index, field) in settings.schema.get_logged_fields() {
            coverage.has_field[index] = coverage.has_field[index] || !table.get_value(row, field.slot).is_nan();
        }
    }
    coverages.into_values().collect()
}

/// Returns the fields whose updates may be missing in a gap of the fields `gap_fields`. A field is exempt if only other
/// files hold it, and the gap lies inside a file of either, so that it is no missing period of both exports.
pub(crate) fn list_interrupted_fields(
    files: &[FileCoverage],
    gap_fields: &[usize],
    (start, end): (i64, i64),
    settings: &Settings,
) -> Vec<usize> {
    let has_gap_field = |file: &FileCoverage| gap_fields.iter().any(|&index| file.has_field[index]);
    let spans_gap = |file: &&FileCoverage| file.first_microseconds <= start && end <= file.last_microseconds;
    let is_interrupted = |&index: &usize| {
        files.iter().any(|file| file.has_field[index] && file.first_microseconds <= end && has_gap_field(file))
            || !files.iter().filter(spans_gap).any(|file| file.has_field[index] || has_gap_field(file))
    };
    (0..settings.fields.len()).filter(is_interrupted).collect()
}

/// Returns the local time of the first row of `file`, or midnight if it precedes [`LATEST_EXPORT_START`].
fn find_local_start(file: &FileCoverage, settings: &Settings) -> DateTime {
    let time = settings.time_zone.to_datetime(convert_timestamp(file.first_microseconds));
    if time.time() < LATEST_EXPORT_START { time.start_of_day() } else { time }
}

/// Returns the end of the period of `file`, if it and `next_file` start at the same local time of day, and `interval`
/// is about a whole number of days. Local days and months vary in length.
fn find_calendar_end(file: &FileCoverage, next_file: &FileCoverage, interval: i64, settings: &Settings) -> Option<i64> {
    let (start, next_start) = (find_local_start(file, settings), find_local_start(next_file, settings));
    let time_difference = start.time().duration_until(next_start.time()).as_micros().abs();
    let day_count = (interval + DAY_MICROSECONDS / 2) / DAY_MICROSECONDS;
    let period = match day_count {
        _ if time_difference > settings.tolerance_microseconds.into() => return None,
        _ if 12 * (interval - day_count * DAY_MICROSECONDS).abs() > interval.min(DAY_MICROSECONDS) => return None,
        28..=31 if start.day() == next_start.day() => Span::new().months(1),
        _ => Span::new().try_days(day_count).ok()?,
    };
    Some(settings.time_zone.to_timestamp(start.checked_add(period).ok()?).ok()?.as_microsecond())
}

/// Returns, in order, the periods for which the regular export of the field `field_index` lacks a file.
pub(crate) fn list_missing_periods(files: &[FileCoverage], field_index: usize, settings: &Settings) -> Vec<(i64, i64)> {
    let list_fields = |file: &FileCoverage| {
        let fields = settings.schema.get_logged_fields().filter(|(_, field)| field.slot != Slot::Terminal);
        fields.map(|(index, _)| index).filter(|&index| file.has_field[index]).collect::<Vec<_>>()
    };
    // A file of the export lacks the field if its value did not change.
    let export_fields: HashSet<_> =
        files.iter().filter(|file| file.has_field[field_index]).flat_map(list_fields).collect();
    let mut files: Vec<_> =
        files.iter().filter(|file| export_fields.iter().any(|&index| file.has_field[index])).collect();
    files.sort_by_key(|file| (file.first_microseconds, file.last_microseconds));
    let starts = files.windows(2).map(|pair| pair[1].first_microseconds - pair[0].first_microseconds);
    let intervals: Vec<_> = starts.filter(|&interval| interval > settings.step_microseconds).collect();
    let Some(interval) = find_regular_interval(&intervals) else { return Vec::new() };
    // A file's first row marks the start of its period only if the export stores a value at each step, or at a fixed
    // time of each period. Otherwise it is just the first change, and a period without a change may have no file.
    let is_sampled = |index: usize| settings.fields[index].hold_microseconds <= settings.step_microseconds;
    let is_whole_period = |distance: i64| {
        // Months differ in length, but start at the same time of day.
        let unit = interval.min(DAY_MICROSECONDS);
        (distance + settings.tolerance_microseconds) % unit <= 2 * settings.tolerance_microseconds
    };
    let has_whole_period = |pair: &[&FileCoverage]| {
        is_whole_period(pair[1].first_microseconds - pair[0].first_microseconds)
            || find_calendar_end(pair[0], pair[1], interval, settings).is_some()
    };
    let distinct_pairs = files
        .windows(2)
        .filter(|pair| pair[1].first_microseconds - pair[0].first_microseconds > settings.step_microseconds);
    let has_fixed_starts = 10 * distinct_pairs.filter(|pair| has_whole_period(pair)).count() >= 9 * intervals.len();
    let (mut periods, mut last_microseconds) = (Vec::new(), i64::MIN);
    for pair in files.windows(2) {
        let (file, next_file) = (pair[0], pair[1]);
        last_microseconds = last_microseconds.max(file.last_microseconds);
        let is_on_schedule = has_fixed_starts && has_whole_period(pair);
        if !is_on_schedule && !list_fields(file).into_iter().any(is_sampled) {
            continue;
        }
        let start =
            find_calendar_end(file, next_file, interval, settings).unwrap_or(file.first_microseconds + interval);
        // An export of only changes may omit an empty file, which must not cost the weeks until a rare change.
        let is_periodic = |index: usize| settings.fields[index].hold_microseconds < interval;
        let is_evident = next_file.has_field[field_index] || list_fields(file).into_iter().any(is_periodic);
        let is_usual_file = 4 * (last_microseconds - start) <= interval;
        if is_evident && is_usual_file && 4 * (next_file.first_microseconds - start) >= 3 * interval {
            // The missing file may start up to a step earlier than the others suggest.
            let earliest_start = start - settings.step_microseconds - settings.tolerance_microseconds;
            periods.push((earliest_start.max(last_microseconds), next_file.first_microseconds));
        }
    }
    periods
}
