//! The period and the fields that each file contributes to a series, which tell a sensor outage from a lost export.

use std::collections::HashMap;
use std::ops::Range;

use crate::settings::Settings;
use crate::table::Table;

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
