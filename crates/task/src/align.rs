//! Sorts the table and reduces it to chains: rows of one series that are one step apart.

use std::collections::TryReserveError;
use std::ops::Range;

use crate::chain_phase::{MAX_SEARCH_STEP_COUNT, find_row_in_phase, list_fine_periods};
use crate::diagnosis::is_finer_than_step;
use crate::file_coverage::list_file_coverages;
use crate::format::{Duplicates, RewardAggregation};
pub(crate) use crate::held_rows::HeldValues;
use crate::held_rows::{aggregate_present_rewards, hold_values};
use crate::read::ambiguity::{check_daylight_saving, check_year_order};
use crate::read::{Origins, RawRows, SKIPPED_SERIES};
use crate::report::convert_timestamp;
use crate::reward_rows::{find_fine_reward_interval, invalidate_incomplete_sums};
use crate::schema::{MISSING, Slot};
use crate::settings::Settings;
use crate::table::{SeriesRows, Table, check_working_memory};
use crate::{ImportError, ImportErrorKind, ImportReport, WarningKind};

pub(crate) struct AlignedRows {
    pub table: Table,
    /// They cover the table, in order. A terminal row is the last of its chain.
    pub chains: Vec<SeriesRows>,
    pub series_names: Vec<String>,
    /// [`RawRows::policy_times`], sorted.
    pub policy_times: Vec<(usize, i64)>,
    /// The median distance between a series' rows in the files, for messages.
    pub row_interval_seconds: Option<f64>,
    /// The same for the rows that have a reward, or their interval in a period with several in each step.
    pub reward_interval_seconds: Option<f64>,
    /// For each field, whether it is optional and the site lacks it.
    pub is_absent: Vec<bool>,
    /// For each field, the files or headers that lack it.
    pub lacking_locations: Vec<Vec<String>>,
    /// The file's name, or the number of files.
    pub log_name: String,
    pub report: ImportReport,
}

impl AlignedRows {
    pub fn find_chain(&self, row: usize) -> &SeriesRows {
        &self.chains[self.chains.partition_point(|chain| chain.rows.end <= row)]
    }

    /// Returns all rows of the series that `row` belongs to.
    pub fn find_series_rows(&self, row: usize) -> Range<usize> {
        let (earlier, later) = self.chains.split_at(self.chains.partition_point(|chain| chain.rows.end <= row));
        let is_same_series = |chain: &&SeriesRows| chain.series_index == later[0].series_index;
        let first = earlier.iter().rev().take_while(is_same_series).last().unwrap_or(&later[0]);
        first.rows.start..later.iter().take_while(is_same_series).last().unwrap_or(first).rows.end
    }
}

pub(crate) fn align_rows(rows: RawRows, settings: &Settings) -> Result<AlignedRows, ImportError> {
    let RawRows {
        mut table,
        series_indexes,
        series_names,
        origins,
        lacking_locations,
        mut policy_times,
        lost_updates,
        has_empty_file,
        local_period,
        zoned_period,
        two_digit_year_file,
        mut report,
        ..
    } = rows;
    let log_name = origins.describe_files();
    policy_times.sort_unstable();
    let (order, mut all_series) = sort_rows(&table, series_indexes, &series_names);
    table.permute_rows(&order);
    let get_file_index = |row: usize| origins.get_file_index(order[row]);
    let fine_reward_interval_seconds = find_fine_reward_interval(&table, &all_series, settings, get_file_index);
    let file_coverages: Vec<_> = (all_series.iter().filter(|_| settings.holds_values()))
        .map(|series| list_file_coverages(&table, series.rows.clone(), settings, get_file_index))
        .collect();
    let fine_periods: Vec<_> = all_series
        .iter()
        .map(|series| list_fine_periods(&table, series.rows.clone(), settings, get_file_index))
        .collect();
    let is_exported = merge_duplicates(&mut table, &mut all_series, settings, (&order, &origins), &mut report)
        .map_err(|_| {
            ImportError::from_size_limit(&log_name, format!("the memory is full after {} rows", order.len()))
        })?;
    drop(order);
    if let Some(file_name) = two_digit_year_file {
        for series in &all_series {
            check_year_order(&table.timestamps[series.rows.clone()], &file_name, settings, &mut report);
        }
    }
    if settings.format.time_zone.is_none() {
        local_period.iter().for_each(|period| check_daylight_saving(&table.timestamps, period, settings, &mut report));
        if settings.schema.uses_clock() && zoned_period.is_some() {
            let format_message =
                || "the task uses the local time of day, but format.time_zone is not set, so UTC is used".into();
            report.add_warning(WarningKind::NoTimeZone, None, format_message);
        }
    }
    // A recorded row between two rows of an export is another sample of the same step, and no sign of a finer rate.
    let row_interval_seconds = find_interval_seconds(&table, &all_series, 0, |row| is_exported[row])
        .or_else(|| find_interval_seconds(&table, &all_series, 0, |_| true));
    let has_reward = |row: usize| is_exported[row] && !table.rewards[row].is_nan();
    let reward_interval_seconds = fine_reward_interval_seconds
        .or_else(|| find_interval_seconds(&table, &all_series, settings.tolerance_microseconds, has_reward));
    let list_recorded_times = |series: &SeriesRows| {
        series.rows.clone().filter(|&row| !is_exported[row]).map(|row| table.timestamps[row]).collect()
    };
    let recorded_times: Vec<_> = all_series.iter().map(list_recorded_times).collect();
    if settings.format.is_reward_summed() {
        invalidate_incomplete_sums(&mut table, &all_series, settings);
    }
    if settings.holds_values() {
        table =
            hold_values(&table, &mut all_series, &file_coverages, &lost_updates, has_empty_file, settings, &mut report)
                .map_err(|cause| ImportError::from_size_limit(&log_name, cause))?;
    }
    let row_count = table.count_rows();
    let chains = select_chains(&mut table, &all_series, &recorded_times, &fine_periods, settings);
    report.skipped_rows.between_steps = row_count - table.count_rows();
    if let Some(interval) =
        row_interval_seconds.filter(|&interval| is_finer_than_step(interval, settings.task.step_seconds))
        && 10 * report.skipped_rows.between_steps > row_count
    {
        report.add_warning(WarningKind::Resampled, None, || {
            let step = settings.task.step_seconds;
            format!("rows are typically {interval} s apart, so one row per step of {step} s is used")
        });
    }
    let is_absent = settings.schema.mark_absent_fields(|index| {
        (0..table.count_rows()).all(|row| table.get_value(row, settings.schema.fields[index].slot).is_nan())
    });
    Ok(AlignedRows {
        table,
        chains,
        series_names,
        policy_times,
        row_interval_seconds,
        reward_interval_seconds,
        is_absent,
        lacking_locations,
        log_name,
        report,
    })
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

/// Merges rows with the same timestamp, and rows within the tolerance that fill different columns. Returns for each
/// remaining row whether a file has it that `control` did not record.
fn merge_duplicates(
    table: &mut Table,
    all_series: &mut [SeriesRows],
    settings: &Settings,
    (order, origins): (&[u32], &Origins),
    report: &mut ImportReport,
) -> Result<Vec<bool>, TryReserveError> {
    let (mut kept_count, mut is_exported) = (0_usize, Vec::with_capacity(table.count_rows()));
    for series in all_series {
        let (start, mut kept_source) = (kept_count, 0);
        for row in series.rows.clone() {
            // After its clock is set back, `control` records other steps with the same timestamps. The later one
            // replaces the earlier as a whole, since a merged row would describe neither.
            if row + 1 < series.rows.end
                && table.timestamps[row + 1] == table.timestamps[row]
                && origins.is_recorded(order[row])
                && origins.get_file_index(order[row + 1]) == origins.get_file_index(order[row])
            {
                report.skipped_rows.duplicate += 1;
                continue;
            }
            let kept_row = kept_count.saturating_sub(1);
            let distance =
                if kept_count > start { table.timestamps[row] - table.timestamps[kept_row] } else { i64::MAX };
            let is_filled = |row, slot| !table.get_value(row, slot).is_nan();
            let is_close = distance <= settings.tolerance_microseconds;
            let mut slots = settings.schema.fields.iter().map(|field| field.slot);
            let overlaps = is_close && slots.any(|slot| is_filled(row, slot) && is_filled(kept_row, slot));
            // Overlapping exports can differ in whether they state fractions of a second.
            let is_copy = || {
                let is_equal = |slot| table.get_value(row, slot) == table.get_value(kept_row, slot);
                let mut slots = settings.schema.fields.iter().map(|field| field.slot);
                distance < 1_000_000.min(settings.step_microseconds / 2)
                    && origins.get_file_index(order[row]) != origins.get_file_index(order[kept_source])
                    && slots.all(|slot| !is_filled(row, slot) || !is_filled(kept_row, slot) || is_equal(slot))
            };
            if !is_close || overlaps && distance > 0 && !is_copy() {
                table.copy_row(row, kept_count);
                is_exported.push(!origins.is_recorded(order[row]));
                (kept_count, kept_source) = (kept_count + 1, row);
                continue;
            }
            // A sparse table needs cells for the values that the kept row gains.
            table.reserve_rows(0, settings.schema.fields.len())?;
            is_exported[kept_row] |= !origins.is_recorded(order[row]);
            report.skipped_rows.duplicate += usize::from(overlaps);
            for field in &settings.schema.fields {
                let (kept, other) = (table.get_value(kept_row, field.slot), table.get_value(row, field.slot));
                let conflicts = kept.is_finite() && other.is_finite() && kept != other;
                // A recorded row holds what the policy saw and did, so it wins over a historian's sample.
                let duplicates = match conflicts.then(|| [kept_source, row].map(|row| origins.is_recorded(order[row])))
                {
                    Some([_, true]) => Duplicates::Last,
                    Some([true, false]) | None => Duplicates::First,
                    Some([false, false]) => settings.format.duplicates,
                };
                if duplicates == Duplicates::Error {
                    report.add_error(ImportErrorKind::ConflictingRows, None, || {
                    let [location, kept_location] = [row, kept_source].map(|row| origins.describe_row(order[row]));
                    format!(
                        "{location}: {} is {} at {}, but {} in the row that starts at {kept_location}. If these are \
                         local times, set format.time_zone; if they are different control loops or episodes, add a \
                         series column; otherwise set format.duplicates to \"first\" or \"last\"",
                        field.name,
                        other as f32,
                        convert_timestamp(table.timestamps[row]),
                        kept as f32
                    )});
                }
                let replaces = duplicates == Duplicates::Last;
                if replaces || kept.is_nan() || other.is_finite() && !kept.is_finite() {
                    table.set_value(kept_row, field.slot, other);
                }
            }
        }
        series.rows = start..kept_count;
    }
    table.set_row_count(kept_count);
    check_working_memory(kept_count)?;
    Ok(is_exported)
}

/// Returns the median distance between the rows that `is_selected` selects, among distances over `min_microseconds`.
fn find_interval_seconds(
    table: &Table,
    all_series: &[SeriesRows],
    min_microseconds: i64,
    is_selected: impl Fn(usize) -> bool,
) -> Option<f64> {
    const SAMPLE_COUNT: usize = 1000;
    let (mut intervals, mut next_sample_row) = (Vec::new(), 0);
    for series in all_series {
        let mut rows = series.rows.clone();
        loop {
            rows.start = rows.start.max(next_sample_row);
            let Some((first, second)) = rows.find(|&row| is_selected(row)).zip(rows.find(|&row| is_selected(row)))
            else {
                break;
            };
            intervals.push(table.timestamps[second] - table.timestamps[first]);
            (rows.start, next_sample_row) = (second, first + table.count_rows() / SAMPLE_COUNT);
        }
    }
    intervals.retain(|&interval| interval > min_microseconds);
    intervals.sort_unstable();
    intervals.get(intervals.len() / 2).map(|&interval| interval as f64 / 1e6)
}

/// Returns the first multiple of the step that is not before `timestamp`, within the tolerance.
pub(crate) fn find_grid_time(timestamp: i64, settings: &Settings) -> i64 {
    let earliest = timestamp - settings.tolerance_microseconds;
    earliest + (-earliest).rem_euclid(settings.step_microseconds)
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

/// Keeps one row per step and returns the chains. `recorded_times` has, for each of `all_series`, the times that only
/// `control` recorded, and `fine_periods` the result of [`list_fine_periods`].
fn select_chains(
    table: &mut Table,
    all_series: &[SeriesRows],
    recorded_times: &[Vec<i64>],
    fine_periods: &[Vec<Range<i64>>],
    settings: &Settings,
) -> Vec<SeriesRows> {
    let step = settings.step_microseconds;
    let (mut chains, mut kept_count) = (Vec::new(), 0);
    for (&SeriesRows { series_index, rows: Range { mut start, end } }, (recorded_times, fine_periods)) in
        all_series.iter().zip(recorded_times.iter().zip(fine_periods))
    {
        let is_recorded = |time| recorded_times.binary_search(&time).is_ok();
        let mut previous_time = None;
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
            // A log that is off the multiples keeps the phase of its previous chain, unless a long gap suggests that
            // the controller restarted.
            let is_recent = |&time: &i64| (table.timestamps[start] - time) / step < MAX_SEARCH_STEP_COUNT;
            let mut anchors = std::iter::once(0).chain(previous_time.filter(is_recent));
            let find_later_row =
                |anchor| find_row_in_phase(table, start..end, anchor, fine_periods, is_recorded, settings);
            let first_row = grid_row.filter(is_usable).or_else(|| anchors.find_map(find_later_row));
            let (chain_start, mut row) = (kept_count, first_row.unwrap_or(start));
            loop {
                let successor = find_successor(table, row);
                let step_rows = row..successor.unwrap_or(row + 1);
                let terminal_row = step_rows.clone().find(|&row| table.is_terminal(row));
                let step_rows = row..terminal_row.map_or(step_rows.end, |terminal_row| terminal_row + 1);
                table.copy_row(row, kept_count);
                if step_rows.len() > 1 {
                    let rewards = &table.rewards[step_rows.clone()];
                    let reward = match settings.holds_values() {
                        true => aggregate_present_rewards(rewards, settings).unwrap_or(MISSING),
                        false => aggregate_rewards(rewards, settings),
                    };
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
            previous_time = (!table.is_terminal(kept_count - 1)).then_some(last_time);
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

pub(crate) fn aggregate_rewards(rewards: &[f32], settings: &Settings) -> f64 {
    let sum: f64 = rewards.iter().copied().map(f64::from).sum();
    match settings.format.reward_aggregation {
        None | Some(RewardAggregation::First) => rewards[0].into(),
        Some(RewardAggregation::Mean) => sum / rewards.len() as f64,
        Some(RewardAggregation::Sum) => sum,
    }
}
