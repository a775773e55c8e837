//! Checks the times of rewards that are logged more often than the step.

use std::ops::Range;

use crate::align::find_grid_time;
use crate::diagnosis::is_finer_than_step;
use crate::schema::{INVALID, Slot};
use crate::settings::Settings;
use crate::table::{SeriesRows, Table};

/// This many equal intervals show a logger's rate, and not a burst of changes.
pub(crate) const REGULAR_INTERVAL_COUNT: usize = 12;

fn is_fine(interval_microseconds: i64, settings: &Settings) -> bool {
    is_finer_than_step(interval_microseconds as f64 / 1e6, settings.task.step_seconds)
}

fn is_similar(interval: i64, usual_interval: i64) -> bool {
    4 * (interval - usual_interval).abs() <= usual_interval
}

/// Returns true if a logger with `usual_interval` has missed a reward of a step during `interval`.
pub(crate) fn has_missing_reward(interval: i64, usual_interval: i64, settings: &Settings) -> bool {
    is_long(interval, usual_interval) && is_fine(usual_interval, settings)
}

fn is_long(interval: i64, usual_interval: i64) -> bool {
    2 * interval > 3 * usual_interval
}

fn list_reward_rows(table: &Table, rows: Range<usize>) -> impl Iterator<Item = usize> {
    rows.filter(|&row| !table.rewards[row].is_nan())
}

/// Returns the interval, in seconds, of the first period in which one file has several rewards in each step.
pub(crate) fn find_fine_reward_interval(
    table: &Table,
    all_series: &[SeriesRows],
    settings: &Settings,
    get_file_index: impl Fn(usize) -> u32,
) -> Option<f64> {
    all_series.iter().find_map(|series| {
        let mut rows = list_reward_rows(table, series.rows.clone());
        let (mut previous_row, mut usual_interval, mut count) = (rows.next()?, 0, 0);
        rows.find_map(|row| {
            let interval = table.timestamps[row] - table.timestamps[previous_row];
            if interval == 0 {
                return None;
            }
            if !is_fine(interval, settings) || get_file_index(row) != get_file_index(previous_row) {
                count = 0;
            } else if is_similar(interval, usual_interval) {
                count += 1;
            } else {
                (usual_interval, count) = (interval, 1);
            }
            previous_row = row;
            (count == REGULAR_INTERVAL_COUNT).then_some(usual_interval as f64 / 1e6)
        })
    })
}

/// Makes the sum of a step unusable if the logger missed some of its rewards, which would look like a saving.
pub(crate) fn invalidate_incomplete_sums(table: &mut Table, all_series: &[SeriesRows], settings: &Settings) {
    for series in all_series {
        let rows: Vec<_> = list_reward_rows(table, series.rows.clone()).collect();
        let intervals: Vec<_> =
            rows.windows(2).map(|pair| table.timestamps[pair[1]] - table.timestamps[pair[0]]).collect();
        for (index, &interval) in intervals.iter().enumerate() {
            let earlier = &intervals[index.saturating_sub(REGULAR_INTERVAL_COUNT)..index];
            let later = &intervals[index + 1..intervals.len().min(index + 1 + REGULAR_INTERVAL_COUNT)];
            if !earlier.iter().chain(later).any(|&other| is_long(interval, other)) || table.is_terminal(rows[index]) {
                continue;
            }
            // The longer rate counts, so that a change of the rate is no outage.
            let usual_interval = [earlier, later].into_iter().filter_map(find_regular_interval).max();
            if !usual_interval.is_some_and(|usual| has_missing_reward(interval, usual, settings)) {
                continue;
            }
            // With held values a step can start inside the gap, and on the grid at the row before it.
            let (time, is_on_grid) =
                (table.timestamps[rows[index + 1]], settings.find_shortest_hold_microseconds() > 0);
            let starts_step = is_on_grid && find_grid_time(time, settings) <= time + settings.tolerance_microseconds;
            let last_index = index + usize::from(settings.holds_values() && !starts_step);
            for &row in &rows[index.saturating_sub(is_on_grid.into())..=last_index] {
                table.set_value(row, Slot::Reward, INVALID);
            }
        }
    }
}

/// Returns the median of `intervals`, if most are close to it.
pub(crate) fn find_regular_interval(intervals: &[i64]) -> Option<i64> {
    let mut intervals = intervals.to_vec();
    intervals.sort_unstable();
    let median = *intervals.get(intervals.len() / 2)?;
    let regular_count = intervals.iter().filter(|&&interval| is_similar(interval, median)).count();
    (intervals.len() > 1 && 3 * regular_count >= 2 * intervals.len()).then_some(median)
}
