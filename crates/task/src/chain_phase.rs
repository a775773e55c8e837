//! Keeps the phase of the steps across a gap in a log with several rows per step. A chain with another phase would pair
//! each setpoint with a transition that partly belongs to the next one.

use std::collections::HashMap;
use std::ops::Range;

use crate::align::find_nearest_index;
use crate::held_rows::has_own_value;
use crate::reward_rows::find_regular_interval;
use crate::schema::Slot;
use crate::settings::Settings;
use crate::table::Table;

/// Bounds the rows that are skipped to restore a phase, and the gap across which a phase off the multiples is kept.
pub(crate) const MAX_SEARCH_STEP_COUNT: i64 = 12;

/// Returns, in order, the periods in which one file has several rows per step. Interleaved exports with one row per step
/// each have none. `rows` are those of one series, sorted by time and not yet merged.
pub(crate) fn list_fine_periods(
    table: &Table,
    rows: Range<usize>,
    settings: &Settings,
    get_file_index: impl Fn(usize) -> u32,
) -> Vec<Range<i64>> {
    let step = settings.step_microseconds;
    let (mut periods, mut last_times, mut previous_time) = (Vec::<Range<i64>>::new(), HashMap::new(), None);
    for row in rows.filter(|&row| has_own_value(table, row, settings)) {
        let time = table.timestamps[row];
        // A file's first row continues the previous file, since a logger may write a file for each row.
        let last_time = last_times.entry(get_file_index(row)).or_insert(previous_time.unwrap_or(time));
        previous_time = Some(time);
        // Rows within the tolerance may be the tags of one sample.
        if time - *last_time <= settings.tolerance_microseconds {
            continue;
        }
        let start = std::mem::replace(last_time, time);
        if 4 * (time - start) <= 3 * step {
            match periods.last_mut() {
                Some(period) if start <= period.end + step => period.end = time,
                _ => periods.push(start..time),
            }
        }
    }
    periods
}

/// Returns true if the distances between `times` are multiples of `interval`, so that a late row cannot be mistaken for a
/// missing one.
fn has_low_jitter(times: &[i64], interval: i64) -> bool {
    let is_irregular = |pair: &&[i64]| (pair[1] - pair[0] + interval / 4) % interval > interval / 2;
    6 * times.windows(2).filter(is_irregular).count() < times.len()
}

/// Returns true if `row` has each required value that `other_row` has.
fn has_values_of_row(table: &Table, row: usize, other_row: usize, settings: &Settings) -> bool {
    let fields = settings.schema.get_logged_fields().filter(|(_, field)| !field.is_optional);
    // Where values are held, a step takes its reward from any of its rows.
    let is_required = |&slot: &Slot| slot != Slot::Terminal && (slot != Slot::Reward || !settings.holds_values());
    let mut slots = fields.map(|(_, field)| field.slot).filter(is_required);
    slots.all(|slot| !table.get_value(row, slot).is_nan() || table.get_value(other_row, slot).is_nan())
}

/// Returns the first of `rows` that can start a chain a whole number of steps from `anchor_microseconds`.
///
/// It must be a row of a regular export in one of `fine_periods`, and have the values of the first of `rows`. The rows of
/// another source, such as an optional tag or those that `is_recorded` selects by their time, do not make the other phases
/// redundant.
pub(crate) fn find_row_in_phase(
    table: &Table,
    rows: Range<usize>,
    anchor_microseconds: i64,
    fine_periods: &[Range<i64>],
    is_recorded: impl Fn(i64) -> bool,
    settings: &Settings,
) -> Option<usize> {
    let (step, start_time) = (settings.step_microseconds, table.timestamps[rows.start]);
    let earliest_time = start_time - settings.tolerance_microseconds;
    let first_time = earliest_time + (anchor_microseconds - earliest_time).rem_euclid(step);
    let end_time = first_time.saturating_add(step.saturating_mul(MAX_SEARCH_STEP_COUNT + 1));
    let times = &table.timestamps[rows.clone()];
    let times = &times[..times.partition_point(|&time| time < end_time)];
    let list_step_starts = || (0..MAX_SEARCH_STEP_COUNT).map(|step_count| first_time + step_count * step);
    let find_step_rows = |time| {
        let index = find_nearest_index(times, time, settings)?;
        Some(index..=find_nearest_index(times, times[index] + step, settings)?)
    };
    let is_exported = |index: usize| has_own_value(table, rows.start + index, settings) && !is_recorded(times[index]);
    let interval = list_step_starts().find_map(|time| {
        let step_times = &times[find_step_rows(time).filter(|indexes| is_exported(*indexes.start()))?];
        find_regular_interval(&step_times.windows(2).map(|pair| pair[1] - pair[0]).collect::<Vec<_>>())
    })?;
    if !has_low_jitter(times, interval) {
        return None;
    }
    let find_sample = |time: i64| {
        let index = times.partition_point(|&other| other <= time - interval / 2);
        (*times.get(index)? < time + interval / 2 && is_exported(index)).then_some(index)
    };
    let is_fine = |time: i64| {
        let period = fine_periods.get(fine_periods.partition_point(|period| period.end <= time));
        period.is_some_and(|period| period.start < time + step)
    };
    let is_complete = |index: usize| has_values_of_row(table, rows.start + index, rows.start, settings);
    let time = list_step_starts().find(|&time| {
        is_fine(time) && find_sample(time).is_some_and(is_complete) && find_sample(time + step).is_some()
    })?;
    // Jitter beyond the tolerance also ends a chain, and so often that keeping the phase would halve the transitions.
    if time == first_time && find_step_rows(time).is_none() {
        return None;
    }
    let row = rows.start + find_sample(time)?;
    (!(rows.start..row).any(|row| table.is_terminal(row))).then_some(row)
}
