//! One instant has several texts, since a source prints it in a time zone that may change.

use std::borrow::Cow;
use std::collections::HashMap;

use jiff::Timestamp;

use super::table::{Table, split_cells, split_line_end, trim_cell};

fn parse_instant(cell: &[u8]) -> Option<Timestamp> {
    std::str::from_utf8(trim_cell(cell)).ok()?.parse().ok()
}

/// Returns the cell of each instant in `column`, or `None` if an instant has two, as when tags come from two loggers.
fn collect_spellings<'a>(table: &Table<'a>, column: usize) -> Option<HashMap<Timestamp, &'a [u8]>> {
    let mut spellings = HashMap::new();
    for cell in table.list_rows().filter_map(|row| split_cells(row, table.delimiter).nth(column)) {
        if parse_instant(cell).is_some_and(|instant| *spellings.entry(instant).or_insert(cell) != cell) {
            return None;
        }
    }
    Some(spellings)
}

/// Returns `stored_text` with each time written as in `received_text`, if that has the same instant with another offset.
/// A column in which one table has two spellings of an instant stays, since its spelling is part of a row's identity.
pub(crate) fn adopt_offsets<'a>(stored_text: &'a [u8], received_text: &[u8]) -> Cow<'a, [u8]> {
    let [stored, received] = [stored_text, received_text].map(Table::parse_text);
    let list_time_columns = |table: &Table| {
        let cells = table.list_rows().take(1).flat_map(|row| split_cells(row, table.delimiter));
        Vec::from_iter(cells.enumerate().filter(|(_, cell)| parse_instant(cell).is_some()).map(|(column, _)| column))
    };
    // For each column of times, the received cell of each instant.
    let mut spellings = HashMap::<_, HashMap<_, _>>::new();
    for (stored_column, column) in list_time_columns(&stored).into_iter().zip(list_time_columns(&received)) {
        let cells = collect_spellings(&stored, stored_column).and_then(|_| collect_spellings(&received, column));
        spellings.extend(cells.map(|cells| (stored_column, cells)));
    }
    let find_spelling = |column, cell: &[u8]| {
        spellings.get(&column)?.get(&parse_instant(cell)?).copied().filter(|spelling| *spelling != cell)
    };
    let list_cells = |line| split_cells(line, stored.delimiter).enumerate();
    if !stored.list_rows().flat_map(list_cells).any(|(column, cell)| find_spelling(column, cell).is_some()) {
        return stored_text.into();
    }
    let format_line = |line| {
        let cells = Vec::from_iter(list_cells(line).map(|(column, cell)| find_spelling(column, cell).unwrap_or(cell)));
        [cells.join(&stored.delimiter), split_line_end(line).1.into()].concat()
    };
    Vec::from_iter(stored.lines.iter().copied().flat_map(format_line)).into()
}
