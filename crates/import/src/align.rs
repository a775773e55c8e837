//! Sorts the table and reduces it to chains: the consecutive steps of one series.

use std::collections::TryReserveError;
use std::ops::Range;

use crate::contracts::coverage::{Coverage, EndedHolds};
use crate::contracts::{propose_amount_interval, propose_grid_offset};
use crate::diagnosis::{find_fine_reward_interval, is_finer_than_step};
use crate::format::Duplicates;
use crate::read::ambiguity::{check_daylight_saving, check_year_order};
use crate::read::sources::check_sources;
use crate::read::{LostUpdate, MAX_ROW_COUNT, Origins, RawRows, SKIPPED_SERIES};
use crate::report::convert_timestamp;
use crate::resample::{Convention, Grid, HeldValues, Resampler, SampleOrigin, append_step};
use crate::settings::Settings;
use crate::table::{SeriesRows, Table, check_working_memory};
use crate::{ImportError, ImportErrorKind, ImportReport, Signals, WarningKind};

pub(crate) struct AlignedRows {
    pub table: Table,
    /// The ranges of consecutive steps, which cover the table in order. A terminal row is the last of its chain.
    pub chains: Vec<SeriesRows>,
    pub series_names: Vec<String>,
    /// The stored contracts, and those that this log proposes beside them.
    pub proposal: Signals,
    /// [`RawRows::policy_times`], sorted.
    pub policy_times: Vec<(usize, i64)>,
    /// The median distance between a series' rows in the files, for messages.
    pub row_interval_seconds: Option<f64>,
    /// The median distance between the rows that have a reward, or their interval in a period with several in each
    /// step.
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

    /// Returns the chains of each series.
    pub fn list_series_chains(&self) -> Vec<Vec<Range<usize>>> {
        let all_series = self.chains.chunk_by(|first, second| first.series_index == second.series_index);
        all_series.map(|chains| chains.iter().map(|chain| chain.rows.clone()).collect()).collect()
    }

    /// Returns all rows of the series that `row` belongs to.
    pub fn find_series_rows(&self, row: usize) -> Range<usize> {
        let (earlier, later) = self.chains.split_at(self.chains.partition_point(|chain| chain.rows.end <= row));
        let is_same_series = |chain: &&SeriesRows| chain.series_index == later[0].series_index;
        let first = earlier.iter().rev().take_while(is_same_series).last().unwrap_or(&later[0]);
        first.rows.start..later.iter().take_while(is_same_series).last().unwrap_or(first).rows.end
    }
}

/// `stored` has the contracts that were proposed before.
pub(crate) fn align_rows(rows: RawRows, stored: &Signals, settings: &Settings) -> Result<AlignedRows, ImportError> {
    let RawRows {
        mut table,
        series_indexes,
        series_names,
        origins,
        lacking_locations,
        mut policy_times,
        lost_updates,
        has_empty_file,
        label_columns,
        undecodable_files,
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
    check_sources((&table, &all_series), (&order, &origins), &label_columns, settings, &mut report);
    drop(label_columns);
    let get_export_index = |row: usize| origins.get_export_index(order[row]);
    let fine_reward_interval_seconds = find_fine_reward_interval(&table, &all_series, settings, get_export_index);
    let coverages: Vec<_> = (all_series.iter().filter(|_| settings.holds_values()))
        .map(|series| Coverage::new(&table, series.rows.clone(), settings, get_export_index))
        .collect();
    let sample_origins = merge_duplicates(&mut table, &mut all_series, settings, (&order, &origins), &mut report)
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
    let row_interval_seconds = find_interval_seconds(&table, &all_series, 0, |row| sample_origins[row].is_exported)
        .or_else(|| find_interval_seconds(&table, &all_series, 0, |_| true));
    let has_reward = |row: usize| sample_origins[row].is_exported && !table.rewards[row].is_nan();
    let reward_interval_seconds = fine_reward_interval_seconds
        .or_else(|| find_interval_seconds(&table, &all_series, settings.tolerance_microseconds, has_reward));

    let mut proposal = Signals::default();
    coverages.iter().for_each(|coverage| coverage.propose_contracts(has_empty_file, settings, &mut proposal));
    if let Some(series) = all_series.iter().max_by_key(|series| series.rows.len()) {
        proposal.grid_offset_seconds = propose_grid_offset(&table, series.rows.clone(), settings);
        propose_amount_interval(&table, series.rows.clone(), settings, &mut proposal);
    }
    let proposal = stored.with_fallback(&proposal);
    let (signals, mut ended_holds) = (settings.declared_signals.with_fallback(&proposal), EndedHolds::default());
    let list_lost_updates = |(coverage, series): (&Coverage, &SeriesRows)| {
        let updates =
            lost_updates.iter().filter(|update| update.series.is_none_or(|index| index == series.series_index));
        updates.cloned().chain(coverage.list_lost_updates(&signals, settings, &mut ended_holds)).collect()
    };
    let lost_updates = coverages.iter().zip(&all_series).map(list_lost_updates).collect();
    // A gap or a missing period already ends the holds where such a file belongs.
    if let Some(name) = undecodable_files.first().filter(|_| ended_holds.is_empty()) {
        report.add_error(ImportErrorKind::UnreadableFile, None, || {
            format!("{name} is corrupt, and may have changed a held value at any time; export it again, or remove it")
        });
    }
    ended_holds.report_periods(settings, &mut report);
    let row_count = table.count_rows();
    let chains = resample_table(&mut table, &all_series, (&sample_origins, lost_updates), &signals, settings)
        .map_err(|cause| ImportError::from_size_limit(&log_name, cause))?;
    if settings.find_shortest_hold_microseconds() == 0 {
        report.skipped_rows.between_steps = row_count - table.count_rows();
    }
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
        proposal,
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

/// Merges rows with the same timestamp, and rows within the tolerance that fill different columns. Returns the origin
/// of each remaining row.
fn merge_duplicates(
    table: &mut Table,
    all_series: &mut [SeriesRows],
    settings: &Settings,
    (order, origins): (&[u32], &Origins),
    report: &mut ImportReport,
) -> Result<Vec<SampleOrigin>, TryReserveError> {
    let (mut kept_count, mut sample_origins) = (0_usize, Vec::with_capacity(table.count_rows()));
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
            let is_recorded = origins.is_recorded(order[row]);
            if !is_close || overlaps && distance > 0 && !is_copy() {
                table.copy_row(row, kept_count);
                sample_origins.push(SampleOrigin { is_recorded, is_exported: !is_recorded });
                (kept_count, kept_source) = (kept_count + 1, row);
                continue;
            }
            // A sparse table needs cells for the values that the kept row gains.
            table.reserve_rows(0, settings.schema.fields.len())?;
            sample_origins[kept_row].is_recorded |= is_recorded;
            sample_origins[kept_row].is_exported |= !is_recorded;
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
    Ok(sample_origins)
}

/// Returns the median distance between the rows that `is_selected` selects, among distances over `min_microseconds`.
fn find_interval_seconds(
    table: &Table,
    all_series: &[SeriesRows],
    min_microseconds: i64,
    is_selected: impl Fn(usize) -> bool,
) -> Option<f64> {
    /// The approximate number of intervals from which their median is estimated.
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

/// Splits the steps `rows` of one series where a step is missing or terminal.
pub(crate) fn split_chains(steps: &Table, rows: Range<usize>, grid: Grid) -> Vec<Range<usize>> {
    let is_last = |&row: &usize| {
        row + 1 == rows.end
            || steps.is_terminal(row)
            || !grid.is_consecutive(steps.timestamps[row], steps.timestamps[row + 1])
    };
    let mut start = rows.start;
    rows.clone().filter(is_last).map(|last| std::mem::replace(&mut start, last + 1)..last + 1).collect()
}

/// Returns an empty table for the steps of `samples` with held values, or why it would be too large.
fn reserve_held_steps(
    samples: &Table,
    all_series: &[SeriesRows],
    grid: Grid,
    settings: &Settings,
) -> Result<Table, String> {
    let hold_step_count = settings.find_shortest_hold_microseconds() / grid.step + 1;
    let count_steps = |series: &SeriesRows| {
        let indexes = samples.timestamps[series.rows.clone()].iter().map(|&time| grid.find_index(time));
        1 + indexes.clone().zip(indexes.skip(1)).map(|(index, next)| (next - index).min(hold_step_count)).sum::<i64>()
    };
    let row_count = all_series.iter().map(count_steps).sum::<i64>() as usize;
    let cause = format!("hold_seconds gives {row_count} rows");
    if row_count as u64 > MAX_ROW_COUNT {
        return Err(format!("{cause}, over the limit of {MAX_ROW_COUNT}"));
    }
    let mut steps = Table::new(&settings.schema);
    let reservation = steps.reserve_rows(row_count, 0).and_then(|()| check_working_memory(row_count));
    reservation.map(|()| steps).map_err(|_| format!("the memory is full, because {cause}"))
}

/// Replaces the samples in `table` by their steps, and returns the chains. With held values, `lost_updates` has an
/// entry for each of `all_series`. Without them, there are no more steps than samples, so this works in place.
fn resample_table(
    table: &mut Table,
    all_series: &[SeriesRows],
    (sample_origins, lost_updates): (&[SampleOrigin], Vec<Vec<LostUpdate>>),
    signals: &Signals,
    settings: &Settings,
) -> Result<Vec<SeriesRows>, String> {
    let grid = Grid::new(settings, signals.grid_offset_seconds);
    let mut resampler = Resampler::new(settings, grid, Convention::Leading, settings.find_shortest_hold_microseconds());
    resampler.set_amount_interval(signals);
    resampler.origins = sample_origins;
    let mut held_steps =
        settings.holds_values().then(|| reserve_held_steps(table, all_series, grid, settings)).transpose()?;
    let (mut chains, mut step_count, mut lost_updates) = (Vec::new(), 0, lost_updates.into_iter());
    let (mut boundaries, mut values) = (Vec::new(), Vec::new());
    for &SeriesRows { series_index, ref rows } in all_series {
        let range = (i64::MIN..=i64::MAX, table.timestamps[rows.end - 1]);
        boundaries.clear();
        resampler.visit_boundaries(table, rows.clone(), range, |step| boundaries.push(step));
        let amounts = resampler.list_amounts(table, rows.clone());
        let mut held_values = HeldValues::new(settings, rows.start, lost_updates.next().unwrap_or_default());
        for (index, &boundary) in boundaries.iter().enumerate() {
            resampler.compute_step((table, rows.end), &amounts, &boundaries[index..], &mut held_values, &mut values);
            if let Some(steps) = &mut held_steps {
                append_step(steps, table, boundary, &values);
            } else {
                table.copy_row(boundary.row as usize, step_count + index);
                values.iter().for_each(|&(slot, value)| table.set_value(step_count + index, slot, value));
            }
        }
        let rows = step_count..step_count + boundaries.len();
        step_count = rows.end;
        let series_chains = split_chains(held_steps.as_ref().unwrap_or(table), rows, grid);
        chains.extend(series_chains.into_iter().map(|rows| SeriesRows { series_index, rows }));
    }
    match held_steps {
        Some(steps) => *table = steps,
        None => table.set_row_count(step_count),
    }
    Ok(chains)
}
