//! Refuses a log in which the readings of two sources, such as two meters, would form one signal.
//!
//! A label is a row's cell in an unused column, or its file. A label is a source if its readings alternate with the
//! others, on their own clock or at their own level. A label that lasts for several rows, or recurs irregularly in a
//! regular log, is a state of one source, such as that of a burner.

use std::collections::{BTreeMap, BTreeSet};

use pessimist_stats::compute_quantile;

use super::Origins;
use super::cells::Cells;
use super::source::get_cell;
use crate::error::quote_cell;
use crate::format::Duplicates;
use crate::resample::Grid;
use crate::schema::Slot;
use crate::settings::Settings;
use crate::table::{SeriesRows, Table};
use crate::{ImportErrorKind, ImportReport};

/// The most distinct cells in a column of labels. A column with more is a measurement or a row number.
const MAX_LABEL_COUNT: usize = 128;
/// The same, if one of them is a fraction, like the name `1.2`.
const MAX_FRACTION_LABEL_COUNT: usize = 8;
/// Up to `MAX_WINDOW_COUNT` evenly spaced windows of at least `WINDOW_ROW_COUNT` rows are checked.
const WINDOW_ROW_COUNT: usize = 2048;
const MAX_WINDOW_COUNT: usize = 16;
/// The fewest changes between labels in a window that can show interleaved sources.
const MIN_ALTERNATION_COUNT: usize = 12;
const HOUR_MICROSECONDS: i64 = 3_600_000_000;
pub(super) const SOURCE_REMEDY: &str = "Keep one with format.select, such as { name = \"east\" }, or give the task a \
    series column. If they are one signal, set format.duplicates to \"first\" or \"last\"";

/// An unused column that may say which source a row is from.
#[derive(Default)]
pub(crate) struct LabelColumn {
    /// The hash and the text of each distinct cell.
    cells: Vec<(u64, String)>,
    /// For each table row before sorting, an index into `cells`, or `u8::MAX`.
    pub labels: Vec<u8>,
    is_measurement: bool,
}

impl LabelColumn {
    pub(super) fn list_texts(&self) -> impl Iterator<Item = &String> {
        self.cells.iter().map(|(_, text)| text)
    }

    /// Gives the table rows from `start_row` on the labels of `cells` at `indexes`.
    pub(super) fn record_cells(&mut self, start_row: usize, cells: &Cells, indexes: &[usize]) {
        if self.is_measurement {
            return;
        }
        self.labels.resize(start_row, u8::MAX);
        for &index in indexes {
            let add_byte = |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
            let hash = match cells {
                Cells::Text(cells) => get_cell(cells, index).bytes().fold(1, add_byte),
                Cells::Numbers(numbers) => numbers.value(index).to_bits(),
            };
            let label = self.cells.iter().position(|cell| cell.0 == hash).unwrap_or(self.cells.len());
            if label == self.cells.len() {
                let text = match cells {
                    Cells::Text(cells) => get_cell(cells, index).into(),
                    Cells::Numbers(numbers) => numbers.value(index).to_string(),
                };
                if label == MAX_LABEL_COUNT || label >= MAX_FRACTION_LABEL_COUNT && is_fraction(&text) {
                    *self = Self { is_measurement: true, ..Self::default() };
                    return;
                }
                self.cells.push((hash, text));
            }
            self.labels.push(label as u8);
        }
    }
}

pub(super) fn is_fraction(cell: &str) -> bool {
    cell.contains(['.', ',']) && cell.replace(',', ".").parse::<f64>().is_ok_and(|number| number.fract() != 0.0)
}

/// Returns true if the first `cells` of a column start with a fraction, and are too many different ones for labels.
pub(super) fn is_measurement<'a>(cells: impl Iterator<Item = &'a str>) -> bool {
    let mut cells = cells.take(WINDOW_ROW_COUNT).peekable();
    cells.peek().is_some_and(|cell| is_fraction(cell)) && BTreeSet::from_iter(cells).len() > MAX_FRACTION_LABEL_COUNT
}

#[derive(Clone, Copy)]
enum LabelKind<'a> {
    Column(&'a str, &'a LabelColumn),
    /// Two exports of one tag have their own clocks too, so only their levels count.
    File,
    /// Whether a reading is in the upper half of its step's range. That separates any signal, so it needs wide levels.
    Level,
}

#[derive(Clone, Copy)]
struct Reading {
    time: i64,
    value: f64,
    label: u32,
}

/// A reading that follows one with another label.
struct Alternation {
    time: i64,
    other_label: u32,
    /// The time from the previous reading of all to the next.
    span: f64,
    /// The changes from the previous reading with the same label, from the previous one of all, and to the next.
    own_change: f64,
    entry_change: f64,
    exit_change: f64,
}

#[derive(Default)]
struct LabelReadings {
    latest: Option<Reading>,
    intervals: Vec<f64>,
    alternations: Vec<Alternation>,
}

/// Returns true if `min_fraction` of `intervals` are within 10% of their median.
fn is_regular(intervals: &[f64], min_fraction: f64) -> bool {
    let median = compute_quantile(intervals.iter().copied(), 0.5);
    let count = intervals.iter().filter(|&interval| 10.0 * (interval - median).abs() <= median).count();
    count as f64 >= min_fraction * intervals.len() as f64
}

/// Returns true if `intervals` are those of one clock with jitter. The uneven intervals of two clocks cancel in pairs.
fn has_jitter(intervals: &[f64]) -> bool {
    let measure_spread = |count: usize| {
        let sums = intervals.windows(count).map(|window| window.iter().sum::<f64>());
        compute_quantile(sums.clone(), 0.9) - compute_quantile(sums, 0.1)
    };
    measure_spread(1) <= compute_quantile(intervals.iter().copied(), 0.5).min(1.5 * measure_spread(2))
}

impl LabelReadings {
    fn has_clock(&self) -> bool {
        is_regular(&self.intervals, 0.6)
    }

    fn count_alternations(&self, is_counted: impl Fn(&Alternation) -> bool) -> usize {
        self.alternations.iter().filter(|alternation| is_counted(alternation)).count()
    }

    /// Returns true if the changes from the other labels are typically `factor` times those within this one.
    fn exceeds_own_change(&self, factor: f64) -> bool {
        let own_change = compute_quantile(self.alternations.iter().map(|entry| entry.own_change.abs()), 0.5);
        let entry_change = compute_quantile(self.alternations.iter().map(|entry| entry.entry_change.abs()), 0.5);
        own_change > 0.0 && entry_change > factor * own_change
    }

    /// In one signal, the more recent reading is the closer one at least half of the time. This is a sign test at five
    /// standard deviations.
    fn is_closer_to_itself(&self) -> bool {
        let closer_count = self.count_alternations(|entry| entry.own_change.abs() < entry.entry_change.abs());
        let farther_count = self.count_alternations(|entry| entry.own_change.abs() > entry.entry_change.abs());
        closer_count > 2 * farther_count && (closer_count - farther_count).pow(2) > 25 * (closer_count + farther_count)
    }

    /// Returns true if the readings are nearly always on one side of the others. A counter continues in that direction.
    fn has_offset(&self) -> bool {
        [1.0, -1.0].into_iter().any(|sign| {
            10 * self.count_alternations(|entry| sign * entry.entry_change > 0.0) >= 9 * self.alternations.len()
                && 4 * self.count_alternations(|entry| sign * entry.exit_change < 0.0) >= self.alternations.len()
        })
    }
}

/// Returns the labels that alternate with others among `readings`, which have distinct and ascending times, and whether
/// those times are regular. A source has a reading at least every `max_interval` microseconds, or every
/// `max_extra_interval` if its readings come between the usual ones, which those of a state do not.
fn list_candidates(
    readings: &[Reading],
    [max_interval, max_extra_interval]: [i64; 2],
) -> (BTreeMap<u32, LabelReadings>, bool) {
    let mut labels = BTreeMap::<u32, LabelReadings>::new();
    for triple in readings.windows(3) {
        let [previous, reading @ Reading { time, value, label }, next] = *triple else { continue };
        let own = labels.entry(label).or_default();
        let Some(latest) = own.latest.replace(reading) else { continue };
        own.intervals.push((time - latest.time) as f64);
        own.alternations.extend((previous.label != label).then_some(Alternation {
            time,
            other_label: previous.label,
            span: (next.time - previous.time) as f64,
            own_change: value - latest.value,
            entry_change: value - previous.value,
            exit_change: next.value - value,
        }));
    }
    // A meter that replaces another overlaps it only briefly.
    let duration = readings.last().map_or(0, |last| last.time - readings[0].time);
    labels.retain(|_, LabelReadings { intervals, alternations, .. }| {
        alternations.len() >= MIN_ALTERNATION_COUNT.max(intervals.len() / 2)
            && 4 * (alternations[alternations.len() - 1].time - alternations[0].time) >= duration
    });
    let intervals: Vec<_> = readings.windows(2).map(|pair| (pair[1].time - pair[0].time) as f64).collect();
    labels.retain(|_, own| {
        let interval = compute_quantile(own.intervals.iter().copied(), 0.5) as i64;
        let span = compute_quantile(own.alternations.iter().map(|entry| entry.span), 0.5);
        let is_extra = || own.has_clock() && span < 1.5 * compute_quantile(intervals.iter().copied(), 0.5);
        interval <= max_interval || interval <= max_extra_interval && is_extra()
    });
    let has_one_clock = labels.is_empty() || is_regular(&intervals, 0.8) || has_jitter(&intervals);
    labels.retain(|_, own| !has_one_clock || own.has_clock());
    (labels, has_one_clock)
}

/// Returns the labels of two sources.
fn find_sources(labels: &BTreeMap<u32, LabelReadings>, has_one_clock: bool, kind: LabelKind) -> Option<[u32; 2]> {
    // Readings that are seconds apart must agree better than those of a whole interval, or else may be of two sensors.
    let has_two_clocks = !has_one_clock
        && matches!(kind, LabelKind::Column(..))
        && labels.len() > 1
        && labels.values().all(|own| is_regular(&own.intervals, 0.8) && own.exceeds_own_change(0.9));
    let is_source = |own: &LabelReadings| match kind {
        LabelKind::Level => own.has_clock() && own.exceeds_own_change(4.0),
        _ if own.has_clock() => has_two_clocks || own.is_closer_to_itself() || own.has_offset(),
        _ => own.exceeds_own_change(4.0),
    };
    labels.iter().find(|(_, own)| is_source(own)).map(|(&label, own)| [label, own.alternations[0].other_label])
}

/// `samples` is sorted, and `order` has each row's index before that. `columns` are by their names.
pub(crate) fn check_sources(
    (samples, all_series): (&Table, &[SeriesRows]),
    (order, origins): (&[u32], &Origins),
    columns: &BTreeMap<String, LabelColumn>,
    settings: &Settings,
    report: &mut ImportReport,
) {
    let grid = Grid::new(settings, None);
    let list_windows = |SeriesRows { rows, .. }: &SeriesRows| {
        let (start, row_count, count) = (rows.start, rows.len(), (rows.len() / WINDOW_ROW_COUNT).max(1));
        (0..count).map(move |index| start + index * row_count / count..start + (index + 1) * row_count / count)
    };
    let windows: Vec<_> = all_series.iter().flat_map(list_windows).collect();
    let kinds = columns.iter().map(|(name, column)| LabelKind::Column(name, column));
    let kinds = kinds.chain([LabelKind::File, LabelKind::Level]);
    let get_label = |kind, row: usize| match kind {
        LabelKind::Column(_, column) => column.labels.get(order[row] as usize).map_or(u8::MAX, |&label| label).into(),
        LabelKind::File => origins.get_file_index(order[row]),
        LabelKind::Level => 0,
    };
    let checks = kinds.filter(|_| settings.format.duplicates == Duplicates::Error).flat_map(|kind| {
        windows.iter().step_by(windows.len().div_ceil(MAX_WINDOW_COUNT).max(1)).map(move |rows| (kind, rows.clone()))
    });
    for (kind, rows) in checks {
        let alternates = |&row: &usize| match kind {
            LabelKind::Level => 4 * (samples.timestamps[row] - samples.timestamps[row - 1]) < 3 * grid.step,
            _ => get_label(kind, row) != get_label(kind, row - 1),
        };
        if rows.clone().skip(1).filter(alternates).count() < MIN_ALTERNATION_COUNT {
            continue;
        }
        let exported_rows = rows.filter(|&row| !origins.is_recorded(order[row]));
        let exported_rows: Vec<_> = exported_rows.map(|row| (row, get_label(kind, row))).collect();
        let has_fractions =
            matches!(kind, LabelKind::Column(_, column) if column.list_texts().any(|text| is_fraction(text)));
        for (index, field) in settings.schema.get_logged_fields() {
            // An action may switch at every step, and a fraction that follows it is a measurement of the actuator.
            if has_fractions && matches!(field.slot, Slot::Action(_)) {
                continue;
            }
            // Amounts of a reward may be of several kinds.
            if field.slot == Slot::Terminal || field.slot == Slot::Reward && settings.format.is_reward_summed() {
                continue;
            }
            let create_reading = |&(row, label): &(usize, u32)| {
                let value = samples.get_value(row, field.slot);
                value.is_finite().then_some(Reading { time: samples.timestamps[row], value, label })
            };
            let mut readings: Vec<_> = exported_rows.iter().filter_map(create_reading).collect();
            readings.dedup_by_key(|reading| reading.time);
            if let LabelKind::Level = kind {
                assign_levels(&mut readings, grid);
            }
            let max_extra_interval = HOUR_MICROSECONDS + grid.step;
            let max_interval = settings.fields[index].hold_microseconds.min(max_extra_interval).max(2 * grid.step);
            let (candidates, has_one_clock) = list_candidates(&readings, [max_interval, max_extra_interval]);
            // If every row has this field, no other field's rows have a candidate either.
            if candidates.is_empty() && readings.len() == exported_rows.len() && !matches!(kind, LabelKind::Level) {
                break;
            }
            let Some(mut labels) = find_sources(&candidates, has_one_clock, kind) else { continue };
            labels.sort_unstable();
            let sources = match kind {
                LabelKind::Column(name, column) => {
                    let get_text = |label: u32| column.cells.get(label as usize).map_or("", |cell| cell.1.as_str());
                    let [first, second] = labels.map(get_text).map(quote_cell);
                    format!("{first} and {second} in the column {}", quote_cell(name))
                }
                LabelKind::File => labels.map(|index| origins.get_file_name(index)).join(" and "),
                LabelKind::Level => "which alternate between two levels".into(),
            };
            return report.add_error(ImportErrorKind::ConflictingRows, None, || {
                format!("{} has readings of two series, {sources}. {SOURCE_REMEDY}", field.name)
            });
        }
    }
}

fn assign_levels(readings: &mut [Reading], grid: Grid) {
    let is_same_step =
        |first: &Reading, second: &Reading| grid.find_step_index(first.time) == grid.find_step_index(second.time);
    for cell in readings.chunk_by_mut(is_same_step) {
        let [min, max] = [f64::min, f64::max].map(|select| cell.iter().map(|entry| entry.value).fold(f64::NAN, select));
        cell.iter_mut().for_each(|reading| reading.label = u32::from(2.0 * reading.value > min + max));
    }
}
