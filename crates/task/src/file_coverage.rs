//! The period and the fields that each file contributes to a series, which tell a sensor outage from a lost export.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use crate::reward_rows::find_regular_interval;
use crate::schema::Slot;
use crate::settings::Settings;
use crate::table::Table;

pub(crate) const DAY_MICROSECONDS: i64 = 86_400_000_000;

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
    let has_fixed_starts =
        10 * intervals.iter().filter(|&&distance| is_whole_period(distance)).count() >= 9 * intervals.len();
    let (mut periods, mut last_microseconds) = (Vec::new(), i64::MIN);
    for pair in files.windows(2) {
        let (file, next_file) = (pair[0], pair[1]);
        last_microseconds = last_microseconds.max(file.last_microseconds);
        let is_on_schedule =
            has_fixed_starts && is_whole_period(next_file.first_microseconds - file.first_microseconds);
        if !is_on_schedule && !list_fields(file).into_iter().any(is_sampled) {
            continue;
        }
        let start = file.first_microseconds + interval;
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
