//! Completes the rows of a log whose values are stored on change, or less often than the step.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::StepBy;
use std::ops::{Range, RangeInclusive};

use crate::align::{aggregate_rewards, find_grid_time};
use crate::file_coverage::{DAY_MICROSECONDS, FileCoverage, list_interrupted_fields, list_missing_periods};
use crate::format::RewardAggregation;
use crate::read::{LostUpdate, MAX_ROW_COUNT};
use crate::report::{ImportReport, WarningKind, convert_timestamp, join_messages};
use crate::schema::{INVALID, MISSING, Slot};
use crate::settings::Settings;
use crate::table::{SeriesRows, Table, check_working_memory};

/// A gap beyond both of these may be a lost export. A logger's restart is shorter, and should not cost the weeks until a
/// setpoint's next change.
const MAX_HELD_GAP_MICROSECONDS: i64 = 3_600_000_000;
const MAX_HELD_GAP_STEP_COUNT: i64 = 3;

/// The indexes of the held fields by the start and the end of a period for which their export lacks a file.
type MissingFiles = BTreeMap<(i64, i64), BTreeSet<usize>>;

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

    /// Applies and removes those of `lost_updates` that precede `time`. They are sorted from the latest.
    fn apply_lost_updates(&mut self, lost_updates: &mut Vec<LostUpdate>, time: i64) {
        while let Some(update) = lost_updates.pop_if(|update| update.microseconds < time) {
            let (timestamp, value) = &mut self.0[update.field_index];
            if *timestamp <= update.microseconds && !value.is_nan() {
                *value = INVALID;
            }
        }
    }

    pub fn has_value(&self, field_index: usize) -> bool {
        !self.0[field_index].1.is_nan()
    }

    pub fn fill_row(&self, table: &mut Table, row: usize, settings: &Settings) {
        for (index, &(timestamp, value)) in self.0.iter().enumerate() {
            let max_age = settings.fields[index].hold_microseconds + settings.tolerance_microseconds;
            if !value.is_nan() && table.timestamps[row] - timestamp <= max_age {
                table.set_value(row, settings.schema.fields[index].slot, value);
            }
        }
    }

    /// Like [`Self::fill_row`], but never repeats a reward that is an amount.
    pub fn fill_live_row(&self, table: &mut Table, row: usize, settings: &Settings) {
        let reward = table.rewards[row];
        self.fill_row(table, row, settings);
        if settings.format.is_reward_summed() {
            table.rewards[row] = reward;
        }
    }
}

/// Returns a dense table, or why it would be too large. `file_coverages` has an entry for each of `all_series`.
/// `has_empty_file` is that of [`crate::read::RawRows`].
pub(crate) fn hold_values(
    table: &Table,
    all_series: &mut [SeriesRows],
    file_coverages: &[Vec<FileCoverage>],
    lost_updates: &[LostUpdate],
    has_empty_file: bool,
    settings: &Settings,
    report: &mut ImportReport,
) -> Result<Table, String> {
    let row_count: usize = all_series.iter().map(|series| count_held_rows(table, series.rows.clone(), settings)).sum();
    let cause = format!("hold_seconds gives {row_count} rows");
    if row_count as u64 > MAX_ROW_COUNT {
        return Err(format!("{cause}, over the limit of {MAX_ROW_COUNT}"));
    }
    let mut held_table = Table::new(&settings.schema);
    let reservation = held_table.reserve_rows(row_count, 0).and_then(|()| check_working_memory(row_count));
    reservation.map_err(|_| format!("the memory is full, because {cause}"))?;
    let mut missing_files = MissingFiles::new();
    for (series, files) in all_series.iter_mut().zip(file_coverages) {
        let start = held_table.count_rows();
        let mut lost_updates = list_lost_updates(table, series, files, lost_updates, settings);
        if !has_empty_file {
            lost_updates.extend(list_missing_file_updates(files, settings, &mut missing_files));
        }
        lost_updates.sort_unstable_by_key(|update| Reverse(update.microseconds));
        if settings.find_shortest_hold_microseconds() == 0 {
            append_logged_rows(table, series.rows.clone(), lost_updates, &mut held_table, settings);
        } else {
            append_grid_rows(table, series.rows.clone(), lost_updates, &mut held_table, settings);
        }
        series.rows = start..held_table.count_rows();
    }
    if !missing_files.is_empty() {
        report.add_warning(WarningKind::MissingFile, None, || describe_missing_files(&missing_files, settings));
    }
    Ok(held_table)
}

fn describe_missing_files(missing_files: &MissingFiles, settings: &Settings) -> String {
    let describe_period = |(&(start, end), field_indexes): (&(i64, i64), &BTreeSet<usize>)| {
        let names: Vec<_> = field_indexes.iter().map(|&index| settings.schema.fields[index].name.as_str()).collect();
        format!("{} from {} to {}", names.join(", "), convert_timestamp(start), convert_timestamp(end))
    };
    format!(
        "a regular export has no file for these periods, so its held values are dropped until their next reading. \
         If nothing changed in them, put that export's rows in one file:\n  {}",
        join_messages(&missing_files.iter().map(describe_period).collect::<Vec<_>>())
    )
}

/// Returns the series' part of `skipped_updates` and an update of each field that a long gap interrupts.
fn list_lost_updates(
    table: &Table,
    series: &SeriesRows,
    files: &[FileCoverage],
    skipped_updates: &[LostUpdate],
    settings: &Settings,
) -> Vec<LostUpdate> {
    let is_in_series = |update: &&LostUpdate| update.series.is_none_or(|index| index == series.series_index);
    let mut updates: Vec<_> = skipped_updates.iter().filter(is_in_series).cloned().collect();
    let (hold, tolerance) = (settings.find_shortest_hold_microseconds(), settings.tolerance_microseconds);
    let max_gap = hold.max(MAX_HELD_GAP_MICROSECONDS).max(MAX_HELD_GAP_STEP_COUNT * settings.step_microseconds);
    // Only the most frequent required columns count, since an optional one may come from another source.
    let fields = settings.schema.get_logged_fields().filter(|&(index, field)| {
        settings.fields[index].hold_microseconds == hold && !field.is_optional && field.slot != Slot::Terminal
    });
    let (gap_fields, slots): (Vec<_>, Vec<_>) = fields.map(|(index, field)| (index, field.slot)).unzip();
    let is_long_gap = |start: i64, end: i64| {
        let excess = end - start - max_gap - tolerance;
        excess > 0 && excess > measure_repeated_time(start, end, settings)
    };
    // The export before a gap extends until its next row is due.
    let gap_delay = (hold + tolerance).max(settings.step_microseconds - 1);
    let rows = series.rows.clone().filter(|&row| slots.iter().any(|&slot| !table.get_value(row, slot).is_nan()));
    let times = rows.map(|row| table.timestamps[row]);
    let gaps: Vec<_> = times.clone().zip(times.skip(1)).filter(|&(start, end)| is_long_gap(start, end)).collect();
    for &(start, end) in gaps.iter().filter(|&&gap| !is_scheduled_gap(gap, &gaps)) {
        let create_update = |field_index| LostUpdate { series: None, field_index, microseconds: start + gap_delay };
        updates
            .extend(list_interrupted_fields(files, &gap_fields, (start, end), settings).into_iter().map(create_update));
    }
    updates
}

/// Both occurrences of a repeated local hour may have been skipped, but their held values are kept.
fn measure_repeated_time(start: i64, end: i64, settings: &Settings) -> i64 {
    let get_offset = |time| i64::from(settings.time_zone.to_offset(convert_timestamp(time)).seconds()) * 1_000_000;
    2 * (get_offset(start) - get_offset(end)).max(0)
}

/// Returns an update of each held field for each file that its regular export lacks. The rows need not show a long gap
/// there, if the files are short or the sensors have their own. Adds the periods to `missing_files`.
fn list_missing_file_updates(
    files: &[FileCoverage],
    settings: &Settings,
    missing_files: &mut MissingFiles,
) -> Vec<LostUpdate> {
    let mut updates = Vec::new();
    for field_index in (0..settings.fields.len()).filter(|&index| settings.fields[index].hold_microseconds > 0) {
        let periods = list_missing_periods(files, field_index, settings);
        let is_lost = |&&(start, end): &&(i64, i64)| {
            end - start > 2 * measure_repeated_time(start, end, settings) && !is_scheduled_gap((start, end), &periods)
        };
        for &period in periods.iter().filter(is_lost) {
            updates.push(LostUpdate { series: None, field_index, microseconds: period.0 });
            missing_files.entry(period).or_default().insert(field_index);
        }
    }
    updates
}

/// Returns true if the gap recurs among the sorted `gaps` on three consecutive days or weeks, as a plant's stop does.
fn is_scheduled_gap((start, end): (i64, i64), gaps: &[(i64, i64)]) -> bool {
    // A stop's times vary, but by less than a lost daily export adds to it.
    let min_overlap = end - start - (end - start).min(DAY_MICROSECONDS) / 2;
    let has_recurrence = |days: i64| {
        let [start, end] = [start, end].map(|time| time + days * DAY_MICROSECONDS);
        let later_gaps = gaps[gaps.partition_point(|gap| gap.1 <= start)..].iter();
        later_gaps.take_while(|gap| gap.0 < end).any(|gap| gap.1.min(end) - gap.0.max(start) >= min_overlap)
    };
    let day_pairs = [[-2, -1], [-1, 1], [1, 2], [-14, -7], [-7, 7], [7, 14]];
    day_pairs.into_iter().any(|days| days.into_iter().all(has_recurrence))
}

fn count_held_rows(table: &Table, rows: Range<usize>, settings: &Settings) -> usize {
    match settings.find_shortest_hold_microseconds() {
        0 => rows.filter(|&row| is_step_row(table, row, settings)).count(),
        hold => rows.clone().map(|row| list_grid_times(table, row..rows.end, hold, settings).size_hint().0).sum(),
    }
}

fn is_step_row(table: &Table, row: usize, settings: &Settings) -> bool {
    has_own_value(table, row, settings) || table.is_terminal(row)
}

/// Returns the multiples of the step at which the first of `rows` is the newest row, and has not expired.
fn list_grid_times(
    table: &Table,
    rows: Range<usize>,
    hold_microseconds: i64,
    settings: &Settings,
) -> StepBy<RangeInclusive<i64>> {
    let (row, tolerance) = (rows.start, settings.tolerance_microseconds);
    let timestamp = table.timestamps[row];
    let expiry = timestamp + hold_microseconds + tolerance;
    let is_last = row + 1 == rows.end || table.is_terminal(row);
    let last_time = if is_last { timestamp + tolerance } else { table.timestamps[row + 1] - tolerance - 1 };
    (find_grid_time(timestamp, settings)..=last_time.min(expiry)).step_by(settings.step_microseconds as usize)
}

/// Returns true if `row` has a value of a required column that is not held. Such rows give the steps their times.
pub(crate) fn has_own_value(table: &Table, row: usize, settings: &Settings) -> bool {
    let list_slots = || {
        let fields = settings.schema.get_logged_fields();
        let fields =
            fields.filter(|&(index, field)| settings.fields[index].hold_microseconds == 0 && !field.is_optional);
        fields.map(|(_, field)| field.slot).filter(|&slot| slot != Slot::Terminal)
    };
    // Rewards can have their own times, between those of the sensors.
    let has_sensor = list_slots().any(|slot| slot != Slot::Reward);
    list_slots().any(|slot| (slot != Slot::Reward || !has_sensor) && !table.get_value(row, slot).is_nan())
}

/// A required column that is not held has values only at its own times, so those are the times of the rows.
fn append_logged_rows(
    table: &Table,
    rows: Range<usize>,
    mut lost_updates: Vec<LostUpdate>,
    held_table: &mut Table,
    settings: &Settings,
) {
    let mut held_values = HeldValues::new(settings);
    let is_kept = |row: &usize| is_step_row(table, *row, settings);
    for row in rows.clone() {
        held_values.record_row(table, row, settings);
        if is_kept(&row) {
            let held_row = held_table.append_row(table, row);
            held_values.apply_lost_updates(&mut lost_updates, table.timestamps[row]);
            held_values.fill_row(held_table, held_row, settings);
            if settings.format.reward_aggregation.is_some() {
                let next_row = (row + 1..rows.end).find(is_kept);
                let end = find_step_end(table, row..rows.end, next_row, settings);
                set_step_reward(held_table, held_row, &table.rewards[row..end], settings);
            }
        }
        if table.is_terminal(row) {
            held_values = HeldValues::new(settings);
        }
    }
}

/// Returns the end of the rows whose rewards belong to the first of `rows`. A gap before `next_row` adds none.
fn find_step_end(table: &Table, rows: Range<usize>, next_row: Option<usize>, settings: &Settings) -> usize {
    if table.is_terminal(rows.start) {
        return rows.start + 1;
    }
    let end_time = table.timestamps[rows.start] + settings.step_microseconds;
    let tolerance = settings.tolerance_microseconds;
    next_row
        .filter(|&row| table.timestamps[row] <= end_time + tolerance)
        .unwrap_or_else(|| rows.start + table.timestamps[rows].partition_point(|&time| time < end_time - tolerance))
}

fn set_step_reward(held_table: &mut Table, held_row: usize, rewards: &[f32], settings: &Settings) {
    let reward = aggregate_present_rewards(rewards, settings);
    // A rate can be held, but an amount would be counted again.
    if reward.is_some() || settings.format.is_reward_summed() {
        held_table.set_value(held_row, Slot::Reward, reward.unwrap_or(MISSING));
    }
}

/// Appends a row at each multiple of the step, holding each field's newest value.
fn append_grid_rows(
    table: &Table,
    rows: Range<usize>,
    mut lost_updates: Vec<LostUpdate>,
    held_table: &mut Table,
    settings: &Settings,
) {
    let (step, shortest_hold) = (settings.step_microseconds, settings.find_shortest_hold_microseconds());
    let has_setpoint =
        |&row: &usize| settings.list_setpoint_fields().any(|field| !table.get_value(row, field.slot).is_nan());
    let reward_rows = || rows.clone().filter(|&row| !table.rewards[row].is_nan());
    let has_paired_rewards = 2 * reward_rows().filter(has_setpoint).count() > reward_rows().count();
    let (start, mut held_values) = (held_table.count_rows(), HeldValues::new(settings));
    for row in rows.clone() {
        held_values.record_row(table, row, settings);
        for grid_time in list_grid_times(table, row..rows.end, shortest_hold, settings) {
            let held_row = held_table.push_row(grid_time);
            held_values.apply_lost_updates(&mut lost_updates, grid_time);
            held_values.fill_row(held_table, held_row, settings);
            if matches!(settings.format.reward_aggregation, Some(RewardAggregation::Mean | RewardAggregation::Sum)) {
                let [first, end] = [grid_time, grid_time + step]
                    .map(|time| find_step_start(table, &rows, time, has_paired_rewards, settings));
                set_step_reward(held_table, held_row, &table.rewards[first..end], settings);
            }
        }
        if table.is_terminal(row) && held_table.count_rows() > start {
            held_table.set_value(held_table.count_rows() - 1, Slot::Terminal, 1.0);
            held_values = HeldValues::new(settings);
        }
    }
}

/// Returns the first row whose reward belongs to the step at `grid_time`. Where rewards are logged in the rows of their
/// setpoints, that is the row which the step takes its setpoint from.
fn find_step_start(
    table: &Table,
    rows: &Range<usize>,
    grid_time: i64,
    has_paired_rewards: bool,
    settings: &Settings,
) -> usize {
    let (timestamps, tolerance) = (&table.timestamps[rows.clone()], settings.tolerance_microseconds);
    let find_row = |time| rows.start + timestamps.partition_point(|&other| other < time);
    let earlier_rows =
        find_row(grid_time - settings.step_microseconds + tolerance + 1)..find_row(grid_time + tolerance + 1);
    let paired_row = earlier_rows.rev().find(|&row| has_paired_rewards && !table.rewards[row].is_nan());
    paired_row.into_iter().fold(find_row(grid_time - tolerance), usize::min)
}

/// Where values are held, a row without a reward is the update of another column.
pub(crate) fn aggregate_present_rewards(rewards: &[f32], settings: &Settings) -> Option<f64> {
    let rewards: Vec<_> = rewards.iter().copied().filter(|reward| !reward.is_nan()).collect();
    (!rewards.is_empty()).then(|| aggregate_rewards(&rewards, settings))
}
