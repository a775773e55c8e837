//! Sorts the table and reduces it to chains: rows of one series that are one step apart.

use std::ops::Range;

use crate::format::{Duplicates, RewardAggregation};
use crate::read::{Origins, RawRows, SKIPPED_SERIES};
use crate::report::convert_timestamp;
use crate::schema::{MISSING, Slot};
use crate::settings::Settings;
use crate::table::{SeriesRows, Table};
use crate::{ImportError, ImportErrorKind, ImportReport, WarningKind};

pub(crate) struct AlignedRows {
    pub table: Table,
    /// They cover the table, in order. A terminal row is the last of its chain.
    pub chains: Vec<SeriesRows>,
    pub series_names: Vec<String>,
    /// The median distance between a series' rows in the files, for messages.
    pub row_interval_seconds: Option<f64>,
    /// For each field, whether it is optional and the site lacks it.
    pub is_absent: Vec<bool>,
    pub report: ImportReport,
}

impl AlignedRows {
    pub fn find_chain(&self, row: usize) -> &SeriesRows {
        &self.chains[self.chains.partition_point(|chain| chain.rows.end <= row)]
    }
}

pub(crate) fn align_rows(rows: RawRows, settings: &Settings) -> Result<AlignedRows, ImportError> {
    let RawRows { mut table, series_indexes, series_names, origins, mut report, .. } = rows;
    let (order, mut all_series) = sort_rows(&table, series_indexes, &series_names);
    table.permute_rows(&order);
    merge_duplicates(&mut table, &mut all_series, settings, (&order, &origins), &mut report)?;
    drop(order);
    let row_interval_seconds = find_row_interval_seconds(&table, &all_series);
    if settings.holds_values() {
        table = hold_values(&table, &mut all_series, settings);
    }
    let row_count = table.count_rows();
    let chains = select_chains(&mut table, &all_series, settings);
    report.skipped_rows.between_steps = row_count - table.count_rows();
    if let Some(interval) = row_interval_seconds.filter(|_| 10 * report.skipped_rows.between_steps > row_count) {
        report.add_warning(WarningKind::Resampled, None, || {
            let step = settings.task.step_seconds;
            format!("rows are typically {interval} s apart, so one row per step of {step} s is used")
        });
    }
    let is_absent = settings.schema.mark_absent_fields(|index| {
        (0..table.count_rows()).all(|row| table.get_value(row, settings.schema.fields[index].slot).is_nan())
    });
    Ok(AlignedRows { table, chains, series_names, row_interval_seconds, is_absent, report })
}

/// Returns the permutation that sorts by series name and time, with skipped rows last, and each series' rows.
fn sort_rows(table: &Table, series_indexes: Vec<u32>, series_names: &[String]) -> (Vec<u32>, Vec<SeriesRows>) {
    let skipped_index = series_names.len();
    let get_bucket = |series_index| if series_index == SKIPPED_SERIES { skipped_index } else { series_index as usize };
    let mut row_counts = vec![0; skipped_index + 1];
    series_indexes.iter().for_each(|&series_index| row_counts[get_bucket(series_index)] += 1);

    // Sorting by name makes the log independent of the order of rows and files. Length first puts "9" before "10".
    let mut series_order: Vec<_> = (0..skipped_index).filter(|&index| row_counts[index] > 0).collect();
    series_order.sort_by_key(|&index| (series_names[index].len(), &series_names[index]));
    let (mut all_series, mut next_rows) = (Vec::new(), vec![0; skipped_index + 1]);
    for series_index in series_order {
        let start = next_rows[skipped_index];
        (next_rows[series_index], next_rows[skipped_index]) = (start, start + row_counts[series_index]);
        all_series.push(SeriesRows { series_index, rows: start..start + row_counts[series_index] });
    }
    let mut order = vec![0; series_indexes.len()];
    for (row, series_index) in (0..).zip(series_indexes) {
        let next_row = &mut next_rows[get_bucket(series_index)];
        order[*next_row] = row;
        *next_row += 1;
    }
    for series in &all_series {
        order[series.rows.clone()].sort_unstable_by_key(|&row| (table.timestamps[row as usize], row));
    }
    (order, all_series)
}

/// Merges rows with the same timestamp, and rows within the tolerance that fill different columns.
fn merge_duplicates(
    table: &mut Table,
    all_series: &mut [SeriesRows],
    settings: &Settings,
    (order, origins): (&[u32], &Origins),
    report: &mut ImportReport,
) -> Result<(), ImportError> {
    let mut kept_count = 0_usize;
    for series in all_series {
        let (start, mut kept_source) = (kept_count, 0);
        for row in series.rows.clone() {
            let kept_row = kept_count.saturating_sub(1);
            let distance =
                if kept_count > start { table.timestamps[row] - table.timestamps[kept_row] } else { i64::MAX };
            let is_filled = |row, slot| !table.get_value(row, slot).is_nan();
            let is_close = distance <= settings.tolerance_microseconds;
            let mut slots = settings.schema.fields.iter().map(|field| field.slot);
            let overlaps = is_close && slots.any(|slot| is_filled(row, slot) && is_filled(kept_row, slot));
            if !is_close || overlaps && distance > 0 {
                table.copy_row(row, kept_count);
                (kept_count, kept_source) = (kept_count + 1, row);
                continue;
            }
            report.skipped_rows.duplicate += usize::from(overlaps);
            for field in &settings.schema.fields {
                let (kept, other) = (table.get_value(kept_row, field.slot), table.get_value(row, field.slot));
                let conflicts = kept.is_finite() && other.is_finite() && kept != other;
                if conflicts && settings.format.duplicates == Duplicates::Error {
                    let [location, kept_location] = [row, kept_source].map(|row| origins.describe_row(order[row]));
                    let message = format!(
                        "{location}: {} is {} at {}, but {} in the row that starts at {kept_location}. If these are \
                         local times, set format.time_zone; if they are different control loops or episodes, add a \
                         series column; otherwise set format.duplicates to \"first\" or \"last\"",
                        field.name,
                        other as f32,
                        convert_timestamp(table.timestamps[row]),
                        kept as f32
                    );
                    return Err(ImportError::new(ImportErrorKind::ConflictingRows, message));
                }
                let replaces = conflicts && settings.format.duplicates == Duplicates::Last;
                if replaces || kept.is_nan() || other.is_finite() && !kept.is_finite() {
                    table.set_value(kept_row, field.slot, other);
                }
            }
        }
        series.rows = start..kept_count;
    }
    table.set_row_count(kept_count);
    Ok(())
}

fn find_row_interval_seconds(table: &Table, all_series: &[SeriesRows]) -> Option<f64> {
    const SAMPLE_COUNT: usize = 1000;
    let pairs = all_series.iter().flat_map(|series| table.timestamps[series.rows.clone()].windows(2));
    let mut intervals: Vec<_> =
        pairs.step_by(1 + table.count_rows() / SAMPLE_COUNT).map(|pair| pair[1] - pair[0]).collect();
    intervals.sort_unstable();
    intervals.get(intervals.len() / 2).map(|&interval| interval as f64 / 1e6)
}

/// Returns the first multiple of the step that is not before `timestamp`, within the tolerance.
fn find_grid_time(timestamp: i64, settings: &Settings) -> i64 {
    let earliest = timestamp - settings.tolerance_microseconds;
    earliest + (-earliest).rem_euclid(settings.step_microseconds)
}

/// The newest value of each field in a series, for values that are stored only when they change.
#[derive(Clone)]
pub(crate) struct HeldValues(Vec<(i64, f64)>);

impl HeldValues {
    pub fn new(settings: &Settings) -> Self {
        Self(vec![(0, MISSING); settings.fields.len()])
    }

    /// Status text replaces a held value too, since the sensor is then known to be unavailable.
    pub fn record_row(&mut self, table: &Table, row: usize, settings: &Settings) {
        for (held, field) in self.0.iter_mut().zip(&settings.schema.fields) {
            let value = table.get_value(row, field.slot);
            if !value.is_nan() && field.slot != Slot::Terminal {
                *held = (table.timestamps[row], value);
            }
        }
    }

    pub fn fill_row(&self, table: &mut Table, row: usize, settings: &Settings) {
        for (index, &(timestamp, value)) in self.0.iter().enumerate() {
            let max_age = settings.fields[index].hold_microseconds + settings.tolerance_microseconds;
            if !value.is_nan() && table.timestamps[row] - timestamp <= max_age {
                table.set_value(row, settings.schema.fields[index].slot, value);
            }
        }
    }
}

/// Returns a table with a row at each multiple of the step, holding each field's newest value.
fn hold_values(table: &Table, all_series: &mut [SeriesRows], settings: &Settings) -> Table {
    let (step, tolerance) = (settings.step_microseconds, settings.tolerance_microseconds);
    let value_fields =
        settings.schema.get_logged_fields().filter(|(_, field)| field.slot != Slot::Terminal && !field.is_optional);
    let shortest_hold = value_fields.map(|(index, _)| settings.fields[index].hold_microseconds).min().unwrap_or(0);
    let mut held_table = Table::new(&settings.schema);
    for series in all_series {
        let (start, mut held_values) = (held_table.count_rows(), HeldValues::new(settings));
        for row in series.rows.clone() {
            held_values.record_row(table, row, settings);
            let timestamp = table.timestamps[row];
            let expiry = timestamp + shortest_hold + tolerance;
            let is_last = row + 1 == series.rows.end || table.is_terminal(row);
            let last_time = if is_last { timestamp + tolerance } else { table.timestamps[row + 1] - tolerance - 1 };
            for grid_time in (find_grid_time(timestamp, settings)..=last_time.min(expiry)).step_by(step as usize) {
                let held_row = held_table.push_row(grid_time);
                held_values.fill_row(&mut held_table, held_row, settings);
            }
            if table.is_terminal(row) && held_table.count_rows() > start {
                held_table.set_value(held_table.count_rows() - 1, Slot::Terminal, 1.0);
                held_values = HeldValues::new(settings);
            }
        }
        series.rows = start..held_table.count_rows();
    }
    held_table
}

/// Returns the index of the timestamp nearest to `target`, if it is within the tolerance. `timestamps` is sorted.
pub(crate) fn find_nearest_index(timestamps: &[i64], target: i64, settings: &Settings) -> Option<usize> {
    if timestamps.first() == Some(&target) {
        return Some(0);
    }
    let index = timestamps.partition_point(|&timestamp| timestamp < target);
    let get_distance = |&index: &usize| (timestamps[index] - target).abs();
    let nearest = (index.saturating_sub(1)..timestamps.len().min(index + 1)).min_by_key(get_distance);
    nearest.filter(|index| get_distance(index) <= settings.tolerance_microseconds)
}

/// Keeps one row per step and returns the chains.
fn select_chains(table: &mut Table, all_series: &[SeriesRows], settings: &Settings) -> Vec<SeriesRows> {
    let step = settings.step_microseconds;
    let (mut chains, mut kept_count) = (Vec::new(), 0);
    for &SeriesRows { series_index, rows: Range { mut start, end } } in all_series {
        let find_row = |table: &Table, start: usize, target| {
            find_nearest_index(&table.timestamps[start..end], target, settings).map(|index| start + index)
        };
        let find_successor = |table: &Table, row: usize| find_row(table, row + 1, table.timestamps[row] + step);
        while start < end {
            // In a log with several rows per step, the rows at multiples of the step are the ones that other sites
            // and a coarser export have.
            let grid_row = find_row(table, start, find_grid_time(table.timestamps[start], settings));
            let is_usable =
                |&row: &usize| find_successor(table, row).is_some() && !(start..row).any(|row| table.is_terminal(row));
            let (chain_start, mut row) = (kept_count, grid_row.filter(is_usable).unwrap_or(start));
            loop {
                let successor = find_successor(table, row);
                let step_rows = row..successor.unwrap_or(row + 1);
                let terminal_row = step_rows.clone().find(|&row| table.is_terminal(row));
                let step_rows = row..terminal_row.map_or(step_rows.end, |terminal_row| terminal_row + 1);
                table.copy_row(row, kept_count);
                if step_rows.len() > 1 {
                    let reward = aggregate_rewards(&table.rewards[step_rows.clone()], settings);
                    table.set_value(kept_count, Slot::Reward, reward);
                    table.set_value(kept_count, Slot::Terminal, terminal_row.is_some().into());
                }
                (kept_count, row) = (kept_count + 1, step_rows.end);
                if terminal_row.is_some() || successor.is_none() {
                    break;
                }
            }
            chains.push(SeriesRows { series_index, rows: chain_start..kept_count });
            // The rest of the last step belongs to the chain, unless a new chain starts there.
            start = row;
            let last_time = table.timestamps[kept_count - 1];
            while start < end && table.timestamps[start] < last_time + step && !table.is_terminal(start) {
                if table.is_terminal(kept_count - 1) || find_successor(table, start).is_some() {
                    break;
                }
                start += 1;
            }
        }
    }
    table.set_row_count(kept_count);
    chains
}

fn aggregate_rewards(rewards: &[f32], settings: &Settings) -> f64 {
    let sum: f64 = rewards.iter().copied().map(f64::from).sum();
    match settings.format.reward_aggregation {
        RewardAggregation::First => rewards[0].into(),
        RewardAggregation::Mean => sum / rewards.len() as f64,
        RewardAggregation::Sum => sum,
    }
}
