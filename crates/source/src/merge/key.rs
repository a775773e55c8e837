//! Finds the columns that identify a row: one time, and the labels that tell the rows of one time apart.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use super::Cells;
use super::table::{is_number, is_time, list_characters, trim_cell};

/// About this many rows decide. They are all rows of some of the times.
const SAMPLE_ROW_COUNT: usize = 20_000;
/// The rows from which a column's kind is judged.
const KIND_ROW_COUNT: usize = 100;

/// The stored and the received rows.
type Tables<'a> = [Vec<Cells<'a>>; 2];

pub(super) fn extract_key<'a>(row: &Cells<'a>, columns: &[usize]) -> Cells<'a> {
    columns.iter().map(|&column| trim_cell(row[column])).collect()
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

fn is_fraction(cell: &[u8]) -> bool {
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

/// Starts with `time_column` and all `labels`, and removes each one that the rows do not need, likely readings first.
/// A quality flag changes with the value, so it must not stay.
fn reduce_key(tables: &Tables, time_column: usize, labels: &[usize]) -> Vec<usize> {
    let mut labels = labels.to_vec();
    labels.sort_by_cached_key(|&column| {
        let distinct_count = tables.iter().map(|rows| collect_keys(rows, &[column]).len()).max();
        Reverse((has_mostly(tables, column, is_number), distinct_count, column))
    });
    let mut columns = [&[time_column], &labels[..]].concat();
    // The two hours with equal local times are under a tenth of a day's rows, and only their readings differ.
    let max_repeat_count = count_repeats(tables, &columns) + (tables[0].len() + tables[1].len()) / 10;
    let has_no_repeats = count_repeats(tables, &[time_column]) == 0;
    for label in labels {
        let remaining = Vec::from_iter(columns.iter().copied().filter(|&column| column != label));
        let is_needed = || match has_mostly(tables, label, is_number) {
            true => count_repeats(tables, &remaining) > max_repeat_count,
            false => count_repeats(tables, &remaining) > count_repeats(tables, &columns),
        };
        if has_no_repeats || !is_needed() {
            columns = remaining;
        }
    }
    columns
}

/// `list_rows` returns the stored rows for 0, and the received ones for 1. Both have the `candidates`.
///
/// Of several times, the key has the one under which most rows recur, and not that of an insertion or a correction.
pub(super) fn select_key_columns<'a, I: ExactSizeIterator<Item = Cells<'a>>>(
    list_rows: impl Fn(usize) -> I,
    candidates: &[usize],
) -> Vec<usize> {
    let time_columns =
        list_time_columns(&[0, 1].map(|side| list_rows(side).take(KIND_ROW_COUNT).collect()), candidates);
    let labels = Vec::from_iter(candidates.iter().copied().filter(|column| !time_columns.contains(column)));
    let divisor = ((list_rows(0).len() + list_rows(1).len()) / SAMPLE_ROW_COUNT + 1) as u64;
    let rank_time_column = |&time_column: &usize| {
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        let is_sampled = |row: &Cells| hasher.hash_one(trim_cell(row[time_column])).is_multiple_of(divisor);
        let tables = [0, 1].map(|side| list_rows(side).filter(is_sampled).collect());
        let columns = reduce_key(&tables, time_column, &labels);
        let has_reading = columns[1..].iter().any(|&column| has_mostly(&tables, column, is_fraction));
        let hash_keys =
            |side| list_rows(side).map(|row| hasher.hash_one(extract_key(&row, &columns))).collect::<HashSet<_>>();
        let recurring_count = if time_columns.len() > 1 { hash_keys(0).intersection(&hash_keys(1)).count() } else { 0 };
        let is_unique = 10 * count_repeats(&tables, &columns) <= tables[0].len() + tables[1].len();
        ((has_reading || !is_unique, Reverse(recurring_count)), columns)
    };
    time_columns
        .iter()
        .map(rank_time_column)
        .min_by_key(|(rank, _)| *rank)
        .map(|(_, columns)| columns)
        .unwrap_or_default()
}
