//! Finds the columns that identify a row: one time, and the labels that tell the rows of one time apart.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use pessimist_import::{LogFormat, is_same_column_name};

use super::Cells;
use super::columns::decode_cell;
use super::table::{is_number, is_time, list_characters, trim_cell};

/// About this many rows decide. They are all rows of some of the times.
const SAMPLE_ROW_COUNT: usize = 20_000;
/// The rows from which a column's kind is judged.
const KIND_ROW_COUNT: usize = 100;
/// Among fewer times, a tag may occur only once too.
const MIN_ID_TIME_COUNT: usize = 20;

/// The default of a task's `columns.timestamp`. A fetch needs no task, so it knows no other name.
const TIMESTAMP_COLUMN: &str = "timestamp";

/// The stored and the received rows.
type Tables<'a> = [Vec<Cells<'a>>; 2];

pub(super) fn extract_key<'a>(row: &Cells<'a>, columns: &[usize]) -> Cells<'a> {
    columns.iter().map(|&column| trim_cell(row[column])).collect()
}

/// Selects the same times in both tables, which together have `row_count` rows.
pub(super) fn is_sampled_time(time: &[u8], row_count: usize) -> bool {
    let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(trim_cell(time));
    hash.is_multiple_of((row_count / SAMPLE_ROW_COUNT + 1) as u64)
}

fn collect_keys<'a>(rows: &[Cells<'a>], columns: &[usize]) -> HashSet<Cells<'a>> {
    rows.iter().map(|row| extract_key(row, columns)).collect()
}

/// Counts the rows that repeat a key of their own table.
fn count_repeats(tables: &Tables, columns: &[usize]) -> usize {
    tables.iter().map(|rows| rows.len() - collect_keys(rows, columns).len()).sum()
}

fn has_mostly(tables: &Tables, column: usize, is_match: fn(&[u8]) -> bool) -> bool {
    let cells =
        Vec::from_iter(tables.iter().flatten().map(|row| row[column]).filter(|cell| !trim_cell(cell).is_empty()));
    2 * cells.iter().filter(|cell| is_match(cell)).count() > cells.len()
}

pub(super) fn is_fraction(cell: &[u8]) -> bool {
    is_number(cell) && cell.iter().any(|byte| b".,".contains(byte))
}

/// Returns the columns of times. Without one, it returns the first ascending number, such as a step or a day.
fn list_time_columns(tables: &Tables, candidates: &[usize]) -> Vec<usize> {
    let columns = Vec::from_iter(candidates.iter().copied().filter(|&column| has_mostly(tables, column, is_time)));
    let is_ascending = |&column: &usize| {
        let parse_number = |row: &Cells| {
            String::from_iter(list_characters(row[column]).map(char::from)).replace(',', ".").parse::<f64>().ok()
        };
        has_mostly(tables, column, is_number) && tables.iter().all(|rows| rows.iter().map(parse_number).is_sorted())
    };
    let find_number = || candidates.iter().copied().find(is_ascending).or(candidates.first().copied());
    if columns.is_empty() { Vec::from_iter(find_number()) } else { columns }
}

/// Whether each value of `label` occurs beside another one, in rows of one table with the same `key`.
fn has_only_concurrent_values(tables: &Tables, label: usize, key: &[usize]) -> bool {
    let mut groups = HashMap::<_, HashSet<_>>::new();
    for (side, row) in tables.iter().enumerate().flat_map(|(side, rows)| rows.iter().map(move |row| (side, row))) {
        groups.entry((side, extract_key(row, key))).or_default().insert(trim_cell(row[label]));
    }
    let concurrent_values: HashSet<_> = groups.values().filter(|values| values.len() > 1).flatten().collect();
    groups.values().flatten().all(|value| concurrent_values.contains(value))
}

/// Starts with `time_column` and all `labels`, and removes each one that the rows do not need, likely readings first.
/// A quality flag changes with the value, so it must not stay.
fn reduce_key(tables: &Tables, time_column: usize, labels: &[usize]) -> Vec<usize> {
    let mut labels = labels.to_vec();
    let count_distinct = |columns: &[usize]| tables.iter().map(|rows| collect_keys(rows, columns).len()).sum::<usize>();
    let (row_count, time_count) = (tables[0].len() + tables[1].len(), count_distinct(&[time_column]));
    // A text that is new in each row of many times, such as a UUID, would replace every label.
    let is_row_id = |column| {
        time_count > MIN_ID_TIME_COUNT
            && !has_mostly(tables, column, is_number)
            && count_repeats(tables, &[column]) == 0
    };
    labels.sort_by_cached_key(|&column| {
        let distinct_count = tables.iter().map(|rows| collect_keys(rows, &[column]).len()).max();
        Reverse((is_row_id(column), has_mostly(tables, column, is_number), distinct_count, column))
    });
    let (mut columns, mut readings) = ([&[time_column], &labels[..]].concat(), Vec::new());
    // The two hours with equal local times are under a tenth of a day's rows, and only their readings differ.
    let max_repeat_count = count_repeats(tables, &columns) + row_count / 10;
    for label in labels {
        let remaining = Vec::from_iter(columns.iter().copied().filter(|&column| column != label));
        // A row that was sent twice has equal readings, so it is no conflict.
        let count_conflicts = |key: &[usize]| count_distinct(&[key, &readings].concat()) - count_distinct(key);
        // A rare label explains most conflicts. A flag that differs within the repeated hour explains few.
        let explains_conflicts = || count_conflicts(&remaining) > 2 * count_conflicts(&columns);
        // Two series may have equal readings too, but a flag then has a further value for a correction.
        let explains_repeats = || {
            count_repeats(tables, &remaining) > 2 * count_repeats(tables, &columns)
                && has_only_concurrent_values(tables, label, &remaining)
        };
        let is_rare_label = || !has_mostly(tables, label, is_number) && (explains_conflicts() || explains_repeats());
        if time_count == row_count || !(count_repeats(tables, &remaining) > max_repeat_count || is_rare_label()) {
            columns = remaining;
            readings.extend(Some(label).filter(|&label| time_count < row_count && !is_row_id(label)));
        }
    }
    columns
}

/// Whether import reads a row's date from the column with `header_cells`.
pub(super) fn is_imported_time_header(header_cells: &Cells, format: Option<&LogFormat>) -> bool {
    let Some(format) = format else { return false };
    let names =
        format.get_date_column().map_or_else(|| format.list_tag_names(TIMESTAMP_COLUMN), |name| vec![name.into()]);
    header_cells.iter().any(|cell| names.iter().any(|name| is_same_column_name(&decode_cell(cell), name)))
}

/// `list_rows` returns the stored rows for 0, and the received ones for 1. Both have the `candidates`.
///
/// Of several times, the key has the one that import reads. If its name is unknown, it has the one under which most
/// rows recur, and then the earliest.
pub(super) fn select_key_columns<'a, I: ExactSizeIterator<Item = Cells<'a>>>(
    list_rows: impl Fn(usize) -> I,
    candidates: &[usize],
    is_imported_time: impl Fn(usize) -> bool,
) -> Vec<usize> {
    let time_columns =
        list_time_columns(&[0, 1].map(|side| list_rows(side).take(KIND_ROW_COUNT).collect()), candidates);
    let labels = Vec::from_iter(candidates.iter().copied().filter(|column| !time_columns.contains(column)));
    let row_count = list_rows(0).len() + list_rows(1).len();
    let rank_time_column = |&time_column: &usize| {
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        let is_sampled = |row: &Cells| is_sampled_time(row[time_column], row_count);
        let tables = [0, 1].map(|side| list_rows(side).filter(is_sampled).collect());
        let columns = reduce_key(&tables, time_column, &labels);
        let has_reading = columns[1..].iter().any(|&column| has_mostly(&tables, column, is_fraction));
        let count_recurrences = |columns: &[usize]| {
            let hash_keys =
                |side| HashSet::<_>::from_iter(list_rows(side).map(|row| hasher.hash_one(extract_key(&row, columns))));
            if time_columns.len() > 1 { hash_keys(0).intersection(&hash_keys(1)).count() } else { 0 }
        };
        let unchanged_count = count_recurrences(&[&[time_column], &labels[..]].concat());
        // Only the text of a time that starts with its year has the order of the times.
        let is_later = |row: &Cells| {
            let time = trim_cell(row[time_column]);
            time.iter().take(4).all(u8::is_ascii_digit)
                && extract_key(row, &time_columns).into_iter().any(|other| other.len() == time.len() && other < time)
        };
        let is_mostly_later = 2 * tables[1].iter().filter(|row| is_later(row)).count() > tables[1].len();
        let is_unique = 10 * count_repeats(&tables, &columns) <= tables[0].len() + tables[1].len();
        let is_unfit = has_reading || !is_unique;
        // Without an unchanged row, the tables may not overlap, and any recurrence may be by chance.
        let is_update_time = unchanged_count == 0 && is_mostly_later;
        let counts = Reverse((unchanged_count, count_recurrences(&columns)));
        ((is_unfit, !is_imported_time(time_column), is_update_time, counts, is_mostly_later), columns)
    };
    time_columns
        .iter()
        .map(rank_time_column)
        .min_by_key(|(rank, _)| *rank)
        .map(|(_, columns)| columns)
        .unwrap_or_default()
}
