//! Finds the column of a response that continues each stored column.

use std::collections::HashSet;

use pessimist_import::{LogFormat, is_known_unit, is_same_column_name, is_same_unit, split_column_unit};

use super::key::is_sampled_time;
use super::table::{Table, is_number, is_time, is_zero, list_characters, split_cells, trim_cell};
use super::{Cells, is_null};

/// The share of a stored column's cells that must recur at their times for another header to count as its new name.
const MIN_RECURRING_SHARE: f64 = 0.9;

/// A column of the merged table.
pub(super) struct Column<'a> {
    pub header_cells: Cells<'a>,
    pub stored_index: Option<usize>,
    /// Whether a stored number could mean something else under the response's header.
    pub is_converted: bool,
    /// Whether the stored header stays, because only that states the unit of the same readings.
    pub keeps_stored_header: bool,
}

pub(super) struct JoinedColumns<'a> {
    /// The columns of the response, and then those that only the stored table has.
    pub columns: Vec<Column<'a>>,
    pub received_count: usize,
    /// The stored and the received unit of a column whose readings recur under another one.
    pub relabelled_units: Option<[String; 2]>,
}

pub(super) fn decode_cell(cell: &[u8]) -> String {
    String::from_utf8_lossy(&Vec::from_iter(list_characters(cell))).trim_start_matches(['\u{feff}', '\u{fffd}']).into()
}

/// Returns `None` unless import reads both headers as one tag, and then whether they state the same unit.
fn compare_headers(stored: &Cells, received: &Cells) -> Option<bool> {
    let names = [decode_cell(stored.first()?), decode_cell(received.first()?)];
    let [first, second] = [&names[0], &names[1]].map(|name| split_column_unit(name));
    is_same_column_name(first.0, second.0).then(|| first.1 == second.1 && stored[1..] == received[1..])
}

/// Returns the unit in a column's name, or in its cell of a row of units.
fn find_header_unit(cells: &Cells) -> Option<String> {
    let name = decode_cell(cells.first()?);
    let mut units = cells[1..].iter().map(|cell| decode_cell(cell).trim_matches(['[', ']', '(', ')']).to_owned());
    split_column_unit(&name).1.map(String::from).or_else(|| units.find(|unit| is_known_unit(unit)))
}

/// Takes the index and the header of a stored column, and those of a received one.
type MatchPredicate<'a> = dyn Fn(&(usize, Cells), (usize, &Cells)) -> bool + 'a;

/// The cells of a column that are neither null nor 0, which is equal in most units. Each has its row's time.
type TimedCells<'a> = HashSet<[&'a [u8]; 2]>;

/// `row_count` is that of both tables.
fn collect_timed_cells<'a>(table: &Table<'a>, time_column: usize, column: usize, row_count: usize) -> TimedCells<'a> {
    let get_cell = |row, index| trim_cell(split_cells(row, table.delimiter).nth(index).unwrap_or_default());
    let rows = table.list_rows().filter(|row| is_sampled_time(get_cell(row, time_column), row_count));
    let cells = rows.map(|row| [time_column, column].map(|index| get_cell(row, index)));
    cells.filter(|[_, cell]| !is_null(cell) && !is_zero(cell)).collect()
}

/// Two sensors can have the same constant reading, so that counts only if the columns `have_same_name`.
fn has_same_cells(stored: &TimedCells, received: &TimedCells, have_same_name: bool) -> bool {
    let times: HashSet<_> = received.iter().map(|[time, _]| time).collect();
    let comparable_count = stored.iter().filter(|[time, _]| times.contains(time)).count();
    let cells = Vec::from_iter(stored.intersection(received).map(|[_, cell]| *cell));
    cells.len() as f64 > MIN_RECURRING_SHARE * comparable_count as f64
        && (have_same_name || cells.iter().any(|cell| *cell != cells[0] || !is_number(cell)))
}

/// Returns `None` if no table can hold the rows of both.
pub(super) fn join_columns<'a>(
    stored: &Table<'a>,
    received: &Table<'a>,
    format: Option<&LogFormat>,
) -> Option<JoinedColumns<'a>> {
    let stored_headers = stored.list_columns()?;
    let mut unmatched = Vec::from_iter(stored_headers.iter().cloned().enumerate());
    let create_column =
        |header_cells| Column { header_cells, stored_index: None, is_converted: false, keeps_stored_header: false };
    let mut columns = Vec::from_iter(received.list_columns()?.into_iter().map(create_column));
    let mut match_columns = |columns: &mut [Column], is_match: &MatchPredicate| {
        for (index, column) in columns.iter_mut().enumerate().filter(|(_, column)| column.stored_index.is_none()) {
            let position = unmatched.iter().position(|stored| is_match(stored, (index, &column.header_cells)));
            column.stored_index = position.map(|position| unmatched.remove(position).0);
        }
    };
    match_columns(&mut columns, &|(_, old), (_, new)| old == new);
    match_columns(&mut columns, &|(_, old), (_, new)| compare_headers(old, new) == Some(true));

    let first_row = Vec::from_iter(split_cells(stored.list_rows().next()?, stored.delimiter));
    let find_shared_time = |(index, column): (usize, &Column)| {
        column.stored_index.filter(|&index| first_row.get(index).copied().is_some_and(is_time)).zip(Some(index))
    };
    let time_columns = columns.iter().enumerate().find_map(find_shared_time);
    if let Some((stored_time, received_time)) = time_columns {
        // Each column is read at most once, and only if the headers differ.
        let create_cache = |count| vec![std::cell::OnceCell::new(); count];
        let (stored_cache, received_cache) = (create_cache(stored_headers.len()), create_cache(columns.len()));
        let row_count = stored.row_indexes.len() + received.row_indexes.len();
        for have_same_name in [true, false] {
            match_columns(&mut columns, &|(old_index, old), (new_index, new)| {
                compare_headers(old, new).is_some() == have_same_name
                    && has_same_cells(
                        stored_cache[*old_index]
                            .get_or_init(|| collect_timed_cells(stored, stored_time, *old_index, row_count)),
                        received_cache[new_index]
                            .get_or_init(|| collect_timed_cells(received, received_time, new_index, row_count)),
                        have_same_name,
                    )
            });
        }
    }
    let mut relabelled_units = None;
    for column in &mut columns {
        let Some(old) = column.stored_index.map(|index| &stored_headers[index]) else { continue };
        match [old, &column.header_cells].map(find_header_unit) {
            [Some(_), None] if old.len() == column.header_cells.len() => column.keeps_stored_header = true,
            [Some(old), new] if new.as_ref().is_none_or(|new| !is_same_unit(&old, new)) => {
                relabelled_units = Some([old, new.unwrap_or("none".into())]);
            }
            [None, Some(new)] => {
                let declared_unit = old.first().and_then(|name| format?.find_declared_unit(&decode_cell(name)));
                relabelled_units =
                    declared_unit.filter(|old| !is_same_unit(old, &new)).map(|old| [old, new]).or(relabelled_units);
            }
            _ => {}
        }
    }
    columns.iter_mut().for_each(|column| column.is_converted = column.stored_index.is_none());
    match_columns(&mut columns, &|(_, old), (_, new)| compare_headers(old, new).is_some());
    columns.iter_mut().for_each(|column| column.is_converted &= column.stored_index.is_some());

    let is_addable = |(_, cells): &(usize, Cells)| {
        cells.len() == received.header_indexes.len()
            && columns.iter().all(|column| column.header_cells.first() != cells.first())
    };
    let is_compatible = unmatched.is_empty() || unmatched.iter().all(is_addable) && time_columns.is_some();
    let received_count = columns.len();
    let create_dropped_column =
        |(index, cells)| Column { stored_index: Some(index), keeps_stored_header: true, ..create_column(cells) };
    columns.extend(unmatched.into_iter().map(create_dropped_column));
    let joined = JoinedColumns { columns, received_count, relabelled_units };
    (stored.delimiter == received.delimiter && is_compatible).then_some(joined)
}
