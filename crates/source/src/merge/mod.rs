//! Merges a response into the stored rows of its period: it can add a row or correct a value, but remove neither.
//!
//! [`columns`] pairs the columns, [`key`] pairs the rows, and [`cells`] joins the cells of a pair. What has no
//! counterpart stays, and stays under its own header if the response's would change its meaning.

mod cells;
#[cfg(test)]
mod change_tests;
mod columns;
#[cfg(test)]
mod format_tests;
mod key;
mod offsets;
mod other_syntax;
mod quality;
mod table;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod unit_tests;

use std::borrow::Cow;
use std::collections::{HashMap, HashSet, VecDeque};
use std::ffi::OsStr;
use std::io;
use std::path::Path;

use cells::{CellMerger, clear_cells, is_reading};
use columns::{JoinedColumns, decode_cell, join_columns};
use key::{extract_key, is_imported_time_header, select_key_columns};
pub(crate) use offsets::adopt_offsets;
use other_syntax::{UnrepeatedRows, find_changed_legend_units, find_unrepeated_rows};
use pessimist_files::read_if_present;
use pessimist_import::{LogFormat, is_same_column_name};
use table::{Table, is_number, list_characters, split_cells, split_line_end, trim_cell};

/// The letters with which exporters print a value that the source does not have, as in `#N/A`, `(null)` or `-`.
const NULL_WORDS: [&str; 10] = ["", "null", "none", "nil", "nan", "nat", "na", "nodata", "missing", "undefined"];
/// Import's default for `format.value_column`.
const VALUE_COLUMN: &str = "value";

/// The file with this extension beside a row directory lists the files that a warning has called outdated.
pub(crate) const OUTDATED_EXTENSION: &str = "outdated";

type Cells<'a> = Vec<&'a [u8]>;

/// What the kind of a source says about its responses.
#[derive(Clone, Copy, Default)]
pub(crate) struct MergeRules<'a> {
    /// A response can end within a row without an error, as when a command's input is cut.
    pub may_be_cut: bool,
    /// The [`Merge::unconfirmed_line`] of the previous response. A cut does not recur at the same byte.
    pub confirmed_line: &'a [u8],
    /// See [`crate::SourceConfig::corrects_units`].
    pub corrects_units: Option<bool>,
    pub format: Option<&'a LogFormat>,
}

pub(crate) struct Merge<'a> {
    pub text: Cow<'a, [u8]>,
    /// The rows of `text` that the stored table lacked.
    pub new_row_count: u64,
    /// The stored rows that the response lacks, or that keep a value.
    pub kept_rows: Vec<&'a [u8]>,
    /// The `kept_rows` under their stored header, if `text` cannot hold them.
    pub earlier_text: Option<Vec<u8>>,
    /// The response's last line, if it was ignored although it may be a correction.
    pub unconfirmed_line: Option<&'a [u8]>,
    /// An error's message, if stored readings recur under another unit. A correction and a new meter both look like that.
    pub unit_question: Option<String>,
    /// Stored readings have got another unit, as those of the other periods may have.
    pub has_corrected_unit: bool,
}

impl<'a> Merge<'a> {
    fn new(text: impl Into<Cow<'a, [u8]>>, new_row_count: u64, kept_rows: Vec<&'a [u8]>) -> Self {
        Self {
            text: text.into(),
            new_row_count,
            kept_rows,
            earlier_text: None,
            unconfirmed_line: None,
            unit_question: None,
            has_corrected_unit: false,
        }
    }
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

fn format_unit_question([old, new]: [String; 2], alternative: &str) -> String {
    format!(
        "[source] has changed the unit of stored readings from {old} to {new}, but not their values. Set \
         source.corrects_units = true if {old} was wrong; if it was right, {alternative}"
    )
}

fn is_null(cell: &[u8]) -> bool {
    let is_punctuation = |byte: &u8| byte.is_ascii() && !byte.is_ascii_alphanumeric() && *byte != b'%';
    let word = || list_characters(cell).filter(|byte| !is_punctuation(byte)).map(|byte| byte.to_ascii_lowercase());
    NULL_WORDS.iter().any(|null| word().eq(null.bytes())) || list_characters(cell).eq(*b"\\N")
}

/// Returns `text` without its last line, if that is only the start of a stored row. Also returns that line if it has all
/// cells of the last stored row, since a correction from 900 to 90 looks the same.
fn remove_cut_row<'a>(text: &'a [u8], stored: &Table, rules: MergeRules) -> (&'a [u8], Option<&'a [u8]>) {
    let contents = split_line_end(text).0;
    let start = contents.iter().rposition(|byte| b"\r\n".contains(byte)).map_or(0, |index| index + 1);
    let line = trim_cell(&contents[start..]);
    let mut continuations = stored.list_rows().filter_map(|row| trim_cell(row).strip_prefix(line)).peekable();
    let is_cut = continuations.peek().is_some() && continuations.all(|rest| !rest.is_empty());
    if !(is_cut && rules.may_be_cut) || line == rules.confirmed_line {
        return (text, None);
    }
    let count_cells = |row| split_cells(row, stored.delimiter).count();
    let is_shortened = |row| trim_cell(row).starts_with(line) && count_cells(row) == count_cells(&contents[start..]);
    let unconfirmed_line = stored.list_rows().last().is_some_and(is_shortened).then_some(line);
    (&text[..start + usize::from(text.get(start) == Some(&0))], unconfirmed_line)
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

pub(crate) fn merge_rows<'a>(stored_text: &'a [u8], received_text: &'a [u8], rules: MergeRules) -> Merge<'a> {
    let stored = Table::parse_text(stored_text);
    let (received_text, unconfirmed_line) = remove_cut_row(received_text, &stored, rules);
    Merge { unconfirmed_line, ..merge_tables((stored_text, &stored), received_text, rules) }
}

fn merge_tables<'a>(
    (stored_text, stored): (&'a [u8], &Table<'a>),
    received_text: &'a [u8],
    rules: MergeRules,
) -> Merge<'a> {
    let received = Table::parse_text(received_text);
    let (stored_rows, received_rows) = (Vec::from_iter(stored.list_rows()), Vec::from_iter(received.list_rows()));
    let has_same_header = stored.list_header_lines().map(trim_cell).eq(received.list_header_lines().map(trim_cell));
    let mut matches = if has_same_header { match_equal_rows(stored, &received) } else { vec![None; stored_rows.len()] };
    let count_new_rows = |matches: &[Option<usize>]| (received_rows.len() - matches.iter().flatten().count()) as u64;
    let list_kept_rows = |matches: &[Option<usize>]| {
        Vec::from_iter(stored_rows.iter().zip(matches).filter(|(_, index)| index.is_none()).map(|(row, _)| *row))
    };
    // A column has one unit, so no file can hold the readings of both.
    let ask_about_units = |units| {
        let unit_question = Some(format_unit_question(units, "make the source convert its earlier readings"));
        Merge { unit_question, ..Merge::new(stored_text, 0, stored_rows.clone()) }
    };
    let separate_tables = |UnrepeatedRows { rows, text, relabelled_units }| {
        let has_corrected_unit = relabelled_units.is_some();
        if let Some(units) = relabelled_units.filter(|_| rules.corrects_units != Some(true)) {
            return ask_about_units(units);
        }
        let new_row_count = received_rows.len().saturating_sub(stored_rows.len()) as u64;
        let earlier_text = (!rows.is_empty()).then(|| match text == stored_rows.concat() {
            true => stored_text.into(),
            false => [stored.lines[..stored.row_indexes[0]].concat(), text].concat(),
        });
        Merge { earlier_text, has_corrected_unit, ..Merge::new(received_text, new_row_count, rows) }
    };
    let legend_units = find_changed_legend_units(stored, &received);
    if let Some(units) = legend_units.clone() {
        // Converted readings differ from the stored ones.
        if matches.iter().flatten().count() <= stored_rows.len().min(received_rows.len()) / 2 {
            return separate_tables(find_unrepeated_rows(stored, &received, rules));
        } else if rules.corrects_units != Some(true) {
            return ask_about_units(units);
        }
    } else if count_new_rows(&matches) == 0 {
        return Merge::new(stored_text, 0, list_kept_rows(&matches));
    } else if matches.iter().all(Option::is_some) {
        return Merge::new(received_text, count_new_rows(&matches), Vec::new());
    }
    let Some(JoinedColumns { columns, received_count, relabelled_units }) =
        join_columns(stored, &received, rules.format)
    else {
        return separate_tables(find_unrepeated_rows(stored, &received, rules));
    };
    if let Some(units) = relabelled_units.clone().filter(|_| rules.corrects_units != Some(true)) {
        return ask_about_units(units);
    }

    // Both give a row in `columns`.
    let (delimiter, has_more_columns) = (received.delimiter, columns.len() > received_count);
    let split_received = |row: &'a [u8]| {
        let mut cells: Cells = split_cells(row, delimiter).collect();
        cells.resize(cells.len().max(columns.len()), b"");
        cells
    };
    let split_stored = |row: &'a [u8]| {
        let cells = split_received(row);
        Cells::from_iter(columns.iter().map(|column| column.stored_index.map_or(&b""[..], |index| cells[index])))
    };
    let list_rows = |side: usize| {
        let rows = [&stored_rows, &received_rows][side].iter();
        rows.map(move |row| if side == 0 { split_stored(row) } else { split_received(row) })
    };
    let shared_columns = Vec::from_iter((0..received_count).filter(|&index| columns[index].stored_index.is_some()));
    let is_imported_time = |column: usize| is_imported_time_header(&columns[column].header_cells, rules.format);
    if has_more_columns {
        // Without one of the stored rows' labels, no received row says which of them it continues.
        let stored_columns = Vec::from_iter(shared_columns.iter().copied().chain(received_count..columns.len()));
        let stored_key = select_key_columns(|_| list_rows(0), &stored_columns, is_imported_time);
        let lacks_label = stored_key.iter().skip(1).any(|&column| column >= received_count);
        // A new column may replace a long table's values, which would then be empty in the new rows without an error.
        let has_numbers = |side, column: usize| list_rows(side).any(|row| is_number(row[column]));
        let is_value_column = |&column: &usize| {
            columns[column].header_cells.iter().any(|name| is_same_column_name(&decode_cell(name), VALUE_COLUMN))
        };
        let replaces_values = || {
            !shared_columns.iter().any(is_value_column)
                && (received_count..columns.len()).any(|column| has_numbers(0, column))
                && (0..received_count).any(|column| !shared_columns.contains(&column) && has_numbers(1, column))
        };
        if lacks_label || stored_key.len() > 1 && replaces_values() {
            return separate_tables(UnrepeatedRows::from_table(stored));
        }
    }
    let key_columns = select_key_columns(list_rows, &shared_columns, is_imported_time);
    let reading_columns = Vec::from_iter(shared_columns.iter().copied().filter(|column| !key_columns.contains(column)));
    let converted_columns = Vec::from_iter((0..received_count).filter(|&column| columns[column].is_converted));
    let mut cell_merger = CellMerger::new(&columns, received_count, reading_columns, rules);
    // It has the stored rows whose reading in a converted column the response lacks.
    let mut earlier_rows = Vec::new();

    let matched_indexes: HashSet<usize> = matches.iter().flatten().copied().collect();
    let mut unmatched = HashMap::<_, VecDeque<_>>::new();
    for (index, row) in received_rows.iter().enumerate().filter(|(index, _)| !matched_indexes.contains(index)) {
        unmatched.entry(extract_key(&split_received(row), &key_columns)).or_default().push_back(index);
    }
    let line_end = split_line_end(received_rows[0]).1;
    let format_row = |cells: Cells| [cells.join(&delimiter), line_end.into()].concat();
    // The order of the rows tells the two autumn hours apart, so a kept row follows its stored predecessor.
    let (mut insertions, mut completed_rows) = (HashMap::<usize, Vec<u8>>::new(), HashMap::new());
    let (mut kept_rows, mut next_index) = (Vec::new(), 0);
    for (row, matched_index) in stored_rows.iter().zip(&mut matches) {
        if matched_index.is_none() {
            let stored_cells = split_stored(row);
            *matched_index = unmatched.get_mut(&extract_key(&stored_cells, &key_columns)).and_then(VecDeque::pop_front);
            let Some(index) = *matched_index else {
                if !converted_columns.is_empty() {
                    earlier_rows.extend_from_slice(row);
                } else if has_same_header && row.ends_with(line_end) {
                    insertions.entry(next_index).or_default().extend_from_slice(row);
                } else {
                    insertions.entry(next_index).or_default().extend(format_row(stored_cells));
                }
                kept_rows.push(*row);
                continue;
            };
            let received_cells = split_received(received_rows[index]);
            let cells = cell_merger.complete_cells(received_cells.clone(), &stored_cells);
            let lacks_reading = converted_columns
                .iter()
                .any(|&column| is_reading(stored_cells[column]) && cell_merger.is_absent(&cells, column));
            if lacks_reading {
                let replaced_columns = cell_merger.list_replaced_columns(&cells, &stored_cells).into_iter();
                let stored_indexes = replaced_columns.filter_map(|column| columns[column].stored_index);
                earlier_rows.extend(clear_cells(row, delimiter, stored_indexes));
            }
            kept_rows.extend((lacks_reading || cells != received_cells).then_some(*row));
            if cells != received_cells {
                completed_rows.insert(index, format_row(cells));
            }
        }
        next_index = matched_index.map_or(next_index, |index| index + 1);
    }

    let keeps_stored_header = columns.iter().any(|column| column.keeps_stored_header);
    let (first_line, mut text) = (received.row_indexes[0], Vec::with_capacity(received_text.len()));
    for (index, line) in received.lines[..first_line].iter().enumerate() {
        match received.header_indexes.iter().position(|header| *header == index).filter(|_| keeps_stored_header) {
            Some(position) => {
                let stored_cells = split_stored(stored.lines[stored.header_indexes[position]]);
                let cells = columns.iter().zip(stored_cells).zip(split_received(line));
                let cells = cells.map(|((column, old), new)| if column.keeps_stored_header { old } else { new });
                text.extend(format_row(cells.collect()));
            }
            None => text.extend_from_slice(line),
        }
    }
    for (index, row) in received_rows.iter().enumerate() {
        text.extend(insertions.remove(&index).unwrap_or_default());
        let padded_row = || has_more_columns.then(|| format_row(split_received(row)));
        text.extend_from_slice(completed_rows.remove(&index).or_else(padded_row).as_deref().unwrap_or(row));
    }
    text.extend(insertions.remove(&received_rows.len()).unwrap_or_default());
    text.extend(received.lines[first_line + received_rows.len()..].concat());
    let earlier_text =
        (!earlier_rows.is_empty()).then(|| [stored.lines[..stored.row_indexes[0]].concat(), earlier_rows].concat());
    let units = cell_merger.find_relabelled_units().or(relabelled_units).or(legend_units);
    let has_corrected_unit = units.is_some() && rules.corrects_units == Some(true);
    let unit_question =
        units.filter(|_| !has_corrected_unit).map(|units| format_unit_question(units, "set it to false"));
    Merge { earlier_text, unit_question, has_corrected_unit, ..Merge::new(text, count_new_rows(&matches), kept_rows) }
}

/// Whether `copy`, an earlier text of the fetched file at `path`, has a row that no file of its directory has.
pub fn has_lost_rows(path: &Path, copy: &[u8], format: &LogFormat) -> io::Result<bool> {
    // A warning has told the engineer to delete such a file in order to drop its rows.
    let list_path = path.parent().unwrap_or(path).with_extension(OUTDATED_EXTENSION);
    let outdated_names = read_if_present(&list_path)?.unwrap_or_default();
    if outdated_names
        .split(|byte| *byte == b'\n')
        .any(|name| Some(name) == path.file_name().map(OsStr::as_encoded_bytes))
    {
        return Ok(false);
    }
    let current = read_if_present(path)?.unwrap_or_default();
    if current == copy {
        return Ok(false);
    }
    let rules = MergeRules { corrects_units: Some(true), format: Some(format), ..MergeRules::default() };
    let copy = adopt_offsets(copy, &current);
    let Merge { kept_rows, earlier_text, .. } = merge_rows(&copy, &current, rules);
    // An earlier file has the kept rows without the numbers that `current` has.
    let earlier_text = earlier_text.filter(|text| Table::parse_text(text).row_indexes.len() >= kept_rows.len());
    let mut rows: HashSet<_> = kept_rows.into_iter().map(trim_cell).collect();
    // A new fetch may have stored the rows under other periods.
    let entries = path.parent().and_then(|directory| directory.read_dir().ok()).into_iter().flatten();
    for entry in entries.take(if rows.is_empty() { 0 } else { usize::MAX }) {
        let other_path = entry?.path();
        let text = read_if_present(&other_path)?.unwrap_or_default();
        let is_earlier_file = other_path != path && other_path.with_extension("").file_stem() == path.file_stem();
        if is_earlier_file
            && earlier_text.as_ref().is_some_and(|rows| merge_rows(rows, &text, rules).kept_rows.is_empty())
        {
            return Ok(false);
        }
        let present: HashSet<_> = Table::parse_text(&text).list_rows().map(trim_cell).collect();
        rows.retain(|row| !present.contains(row));
    }
    Ok(!rows.is_empty())
}
