//! Keeps the phase of the steps across a gap in a log with several rows per step. A chain with another phase would pair
//! each setpoint with a transition that partly belongs to the next one.

use std::ops::Range;

use crate::align::find_nearest_index;
use crate::held_rows::has_own_value;
use crate::reward_rows::find_regular_interval;
use crate::settings::Settings;
use crate::table::Table;

/// Bounds the rows that are skipped to restore a phase.
const MAX_SEARCH_STEP_COUNT: i64 = 12;

/// Returns the first of `rows` that can start a chain a whole number of steps from `anchor_microseconds`.
///
/// It must be a row of a regular export with several rows per step. The rows of another source, such as an optional tag
/// or those that `is_recorded` selects by their time, do not make the other phases redundant.
pub(crate) fn find_row_in_phase(
    table: &Table,
    rows: Range<usize>,
    anchor_microseconds: i64,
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
    let find_sample = |time: i64| {
        let index = times.partition_point(|&other| other <= time - interval / 2);
        (*times.get(index)? < time + interval / 2 && is_exported(index)).then_some(index)
    };
    let time = list_step_starts().find(|&time| find_sample(time).and(find_sample(time + step)).is_some())?;
    // Jitter beyond the tolerance also ends a chain, and so often that keeping the phase would halve the transitions.
    if time == first_time && find_step_rows(time).is_none() {
        return None;
    }
    let row = rows.start + find_sample(time)?;
    (!(rows.start..row).any(|row| table.is_terminal(row))).then_some(row)
}
