//! Merges a response into the stored rows of its period: it can add a row or correct a value, but remove neither.

mod table;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::path::Path;

use pessimist_files::read_if_present;
use table::{Table, is_line_end, is_number, is_time, list_characters, split_cells, trim_cell};

/// How exporters print a value that the source does not have.
const NULL_CELLS: [&str; 7] = ["", "null", "none", "nan", "na", "n/a", "\\n"];
/// The first rows of each table, from which the key is chosen, are at most this many.
const SAMPLE_ROW_COUNT: usize = 100_000;

type Cells<'a> = Vec<&'a [u8]>;

pub(crate) enum Merge<'a> {
    Text {
        text: Cow<'a, [u8]>,
        /// The rows of `text` that the stored table lacked.
        new_row_count: u64,
        /// The stored rows that the response lacks, or that keep a value.
        kept_rows: Vec<&'a [u8]>,
    },
    /// A stored column has no counterpart in the response, so both must be kept.
    Incompatible,
}

/// What a response or a stored file holds, as far as its first bytes show.
pub(crate) struct Outline {
    pub has_rows: bool,
    pub header: Option<Vec<u8>>,
}

impl Outline {
    pub fn from_text(text: &[u8]) -> Self {
        let table = Table::parse_text(text);
        let header = table.list_header_lines().next().map(|line| trim_cell(line).into());
        Self { has_rows: !table.row_indexes.is_empty(), header }
    }
}

fn is_null(cell: &[u8]) -> bool {
    NULL_CELLS.iter().any(|null| list_characters(cell).map(|byte| byte.to_ascii_lowercase()).eq(null.bytes()))
}

fn extract_key<'a>(row: &Cells<'a>, columns: &[usize]) -> Cells<'a> {
    columns.iter().map(|&column| trim_cell(row[column])).collect()
}

/// Returns the columns that identify a row: its time, and such labels as tell the rows of one time apart.
///
/// A quality flag or the time of a correction changes with the value, so no column is added that the rows do not need.
fn select_key_columns(tables: &[Vec<Cells>; 2], candidates: &[usize]) -> Vec<usize> {
    let collect_keys = |rows: &[Cells<'_>], columns: &[usize]| -> HashSet<Vec<u8>> {
        rows.iter().map(|row| extract_key(row, columns).join(&0)).collect()
    };
    let count_keys = |columns: &[usize]| tables.iter().map(|rows| collect_keys(rows, columns).len()).sum::<usize>();
    let row_count = tables[0].len() + tables[1].len();
    let count_cells = |column: usize, is_counted: fn(&[u8]) -> bool| {
        tables.iter().flatten().filter(|row| is_counted(row[column])).count()
    };
    let rank_time_column = |&column: &usize| {
        let [stored, received] = tables.each_ref().map(|rows| collect_keys(rows, &[column]));
        let is_ordered = |rows: &Vec<Cells>| {
            let parse_number = |row: &Cells| {
                String::from_iter(list_characters(row[column]).map(char::from)).replace(',', ".").parse::<f64>().ok()
            };
            rows.iter().all(|row| is_number(row[column])) && rows.iter().map(parse_number).is_sorted()
        };
        let is_time_column = 2 * count_cells(column, is_time) > row_count;
        let is_numeric_time = !is_time_column && tables.iter().all(is_ordered);
        let shared_count = if is_time_column || is_numeric_time { stored.intersection(&received).count() } else { 0 };
        Reverse((is_time_column, is_numeric_time, shared_count))
    };
    let mut columns = Vec::from_iter(candidates.iter().copied().min_by_key(rank_time_column));
    loop {
        let repeated_count = row_count - count_keys(&columns);
        let is_label = |&column: &usize| {
            let is_reading: fn(&[u8]) -> bool = |cell| is_number(cell) && cell.iter().any(|byte| b".,".contains(byte));
            !columns.contains(&column)
                && (count_cells(column, is_reading) == 0 || 2 * count_keys(&[column]) <= row_count)
        };
        let rank_label = |column: usize| {
            let remaining_count = row_count - count_keys(&[&columns[..], &[column]].concat());
            let is_text = count_cells(column, is_number) == 0;
            // A label that leaves a few true duplicates comes before a reading that tells those apart too.
            (10 * remaining_count > repeated_count, !is_text, remaining_count, count_keys(&[column]), column)
        };
        let best = candidates
            .iter()
            .copied()
            .filter(is_label)
            .map(rank_label)
            .filter(|rank| 3 * rank.2 <= 2 * repeated_count)
            .min();
        // The two hours with equal local times are under a tenth of a day's rows.
        match best.filter(|_| 10 * repeated_count > row_count) {
            Some((.., column)) => columns.push(column),
            None => return columns,
        }
    }
}

/// Returns for each column of `received` the equal one of `stored`, unless a stored column is left over.
fn match_columns(stored: &Table, received: &Table) -> Option<Vec<Option<usize>>> {
    let mut stored_columns = Vec::from_iter(stored.list_columns()?.into_iter().map(Some));
    let find_column = |name: Cells| {
        let index = stored_columns.iter().position(|stored| stored.as_ref() == Some(&name))?;
        stored_columns[index] = None;
        Some(index)
    };
    let columns = received.list_columns()?.into_iter().map(find_column).collect();
    (stored.delimiter == received.delimiter && stored_columns.iter().all(Option::is_none)).then_some(columns)
}

/// Removes one equal row from each side for as long as there is one. Returns for each stored row that of `received`.
fn match_equal_rows(stored: &Table, received: &Table) -> Vec<Option<usize>> {
    let mut indexes = HashMap::<_, VecDeque<_>>::new();
    received
        .list_rows()
        .enumerate()
        .for_each(|(index, row)| indexes.entry(trim_cell(row)).or_default().push_back(index));
    stored.list_rows().map(|row| indexes.get_mut(trim_cell(row))?.pop_front()).collect()
}

pub(crate) fn merge_rows<'a>(stored_text: &'a [u8], received_text: &'a [u8]) -> Merge<'a> {
    let (stored, received) = (Table::parse_text(stored_text), Table::parse_text(received_text));
    let (stored_rows, received_rows) = (Vec::from_iter(stored.list_rows()), Vec::from_iter(received.list_rows()));
    let has_same_header = stored.list_header_lines().map(trim_cell).eq(received.list_header_lines().map(trim_cell));
    let mut matches =
        if has_same_header { match_equal_rows(&stored, &received) } else { vec![None; stored_rows.len()] };
    let count_new_rows = |matches: &[Option<usize>]| (received_rows.len() - matches.iter().flatten().count()) as u64;
    let list_kept_rows = |matches: &[Option<usize>]| {
        Vec::from_iter(stored_rows.iter().zip(matches).filter(|(_, index)| index.is_none()).map(|(row, _)| *row))
    };
    if count_new_rows(&matches) == 0 {
        return Merge::Text { text: stored_text.into(), new_row_count: 0, kept_rows: list_kept_rows(&matches) };
    } else if matches.iter().all(Option::is_some) {
        let new_row_count = count_new_rows(&matches);
        return Merge::Text { text: received_text.into(), new_row_count, kept_rows: Vec::new() };
    }
    let Some(columns) = match_columns(&stored, &received) else { return Merge::Incompatible };

    // Both give a row in the columns of `received`.
    let delimiter = received.delimiter;
    let split_received = |row: &'a [u8]| {
        let mut cells: Cells = split_cells(row, delimiter).collect();
        cells.resize(cells.len().max(columns.len()), b"");
        cells
    };
    let split_stored = |row: &'a [u8]| {
        let cells = split_received(row);
        Cells::from_iter(columns.iter().map(|column| column.map_or(&b""[..], |column| cells[column])))
    };
    let samples = [
        stored_rows.iter().take(SAMPLE_ROW_COUNT).map(|row| split_stored(row)).collect(),
        received_rows.iter().take(SAMPLE_ROW_COUNT).map(|row| split_received(row)).collect(),
    ];
    let key_columns =
        select_key_columns(&samples, &Vec::from_iter((0..columns.len()).filter(|&index| columns[index].is_some())));
    drop(samples);

    let matched_indexes: HashSet<usize> = matches.iter().flatten().copied().collect();
    let mut unmatched = HashMap::<_, VecDeque<_>>::new();
    for (index, row) in received_rows.iter().enumerate().filter(|(index, _)| !matched_indexes.contains(index)) {
        unmatched.entry(extract_key(&split_received(row), &key_columns)).or_default().push_back(index);
    }
    let line_end = &received_rows[0][received_rows[0].iter().position(is_line_end).unwrap_or(received_rows[0].len())..];
    let format_row = |cells: Cells| [cells.join(&delimiter), line_end.into()].concat();
    // The order of the rows tells the two autumn hours apart, so a kept row follows its stored predecessor.
    let (mut insertions, mut completed_rows) = (HashMap::<usize, Vec<u8>>::new(), HashMap::new());
    let (mut kept_rows, mut next_index) = (Vec::new(), 0);
    for (row, matched_index) in stored_rows.iter().zip(&mut matches) {
        if matched_index.is_none() {
            let stored_cells = split_stored(row);
            *matched_index = unmatched.get_mut(&extract_key(&stored_cells, &key_columns)).and_then(VecDeque::pop_front);
            let Some(index) = *matched_index else {
                let text =
                    if has_same_header && row.ends_with(line_end) { row.to_vec() } else { format_row(stored_cells) };
                insertions.entry(next_index).or_default().extend(text);
                kept_rows.push(*row);
                continue;
            };
            let mut cells = split_received(received_rows[index]);
            let expired = cells.iter_mut().zip(stored_cells).filter(|(new, old)| is_null(new) && is_number(old));
            if expired.map(|(new, old)| *new = old).count() > 0 {
                completed_rows.insert(index, format_row(cells));
                kept_rows.push(*row);
            }
        }
        next_index = matched_index.map_or(next_index, |index| index + 1);
    }

    let (first_line, mut text) = (received.row_indexes[0], Vec::with_capacity(received_text.len()));
    text.extend(received.lines[..first_line].concat());
    for (index, row) in received_rows.iter().enumerate() {
        text.extend(insertions.remove(&index).unwrap_or_default());
        text.extend_from_slice(completed_rows.get(&index).map_or(row, Vec::as_slice));
    }
    text.extend(insertions.remove(&received_rows.len()).unwrap_or_default());
    text.extend(received.lines[first_line + received_rows.len()..].concat());
    Merge::Text { text: text.into(), new_row_count: count_new_rows(&matches), kept_rows }
}

/// Whether `copy`, an earlier text of the fetched file at `path`, has a row that no file of its directory has.
pub fn has_lost_rows(path: &Path, copy: &[u8]) -> io::Result<bool> {
    let current = read_if_present(path)?.unwrap_or_default();
    let mut rows: HashSet<_> = match (current != copy).then(|| merge_rows(copy, &current)) {
        None => return Ok(false),
        Some(Merge::Text { kept_rows, .. }) => kept_rows.into_iter().map(trim_cell).collect(),
        Some(Merge::Incompatible) => Table::parse_text(copy).list_rows().map(trim_cell).collect(),
    };
    // A new fetch may have stored the rows under other periods.
    let entries = path.parent().and_then(|directory| directory.read_dir().ok()).into_iter().flatten();
    for entry in entries.take(if rows.is_empty() { 0 } else { usize::MAX }) {
        let text = read_if_present(&entry?.path())?.unwrap_or_default();
        let present: HashSet<_> = Table::parse_text(&text).list_rows().map(trim_cell).collect();
        rows.retain(|row| !present.contains(row));
    }
    Ok(!rows.is_empty())
}
