//! Compares two tables whose delimiters, encodings or lines above the rows differ.

use std::collections::HashMap;

use pessimist_import::{is_other_unit, list_legend_units};

use super::cells::{CellMerger, clear_cells};
use super::columns::{Column, decode_cell};
use super::key::{extract_key, is_imported_time_header, select_key_columns};
use super::table::{Table, is_number, split_cells};
use super::{Cells, MergeRules, is_null};

fn decode_cells(table: &Table, line: &[u8]) -> Vec<String> {
    split_cells(line, table.delimiter).map(decode_cell).collect()
}

/// Returns the stored and the received unit of a column, if the legends give it different ones.
pub(super) fn find_changed_legend_units(stored: &Table, received: &Table) -> Option<[String; 2]> {
    let names = Vec::from_iter(stored.list_header_lines().flat_map(|line| decode_cells(stored, line)));
    let [old_units, new_units] = [stored, received].map(|table| {
        let indexes =
            (0..table.row_indexes.first().copied().unwrap_or(0)).filter(|index| !table.header_indexes.contains(index));
        list_legend_units(&Vec::from_iter(indexes.map(|index| decode_cell(table.lines[index]))), &names)
    });
    old_units
        .into_iter()
        .zip(new_units)
        .filter_map(|(old, new)| Some([old?, new?]))
        .find(|[old, new]| is_other_unit(old, new))
}

/// Returns for each stored column the received one with its name. Only a column of numbers may lack one: without a
/// stored text, such as a unit or a tag, the received numbers may have another meaning.
fn pair_columns(stored: &Table, received: &Table) -> Option<Vec<Option<usize>>> {
    let (stored_columns, received_columns) = (stored.list_columns()?, received.list_columns()?);
    let list_names =
        |cells: &Cells| Vec::from_iter(cells.iter().map(|cell| decode_cell(cell)).filter(|name| !name.is_empty()));
    let received_names = Vec::from_iter(received_columns.iter().map(list_names));
    let find_column = |cells: &Cells| {
        let names = list_names(cells);
        // Either header may have a further row, such as a title or the units.
        let is_match = |others: &Vec<String>| {
            let [shorter, longer] = if names.len() < others.len() { [&names, others] } else { [others, &names] };
            !shorter.is_empty() && shorter.iter().all(|name| longer.contains(name))
        };
        let mut indexes = (0..received_names.len()).filter(|&index| is_match(&received_names[index]));
        indexes.next().filter(|_| indexes.next().is_none())
    };
    let has_only_numbers = |column| {
        let mut cells = stored.list_rows().filter_map(|row| split_cells(row, stored.delimiter).nth(column));
        cells.all(|cell| is_number(cell) || is_null(cell))
    };
    let pair_column =
        |(column, cells)| Some(find_column(cells)).filter(|index| index.is_some() || has_only_numbers(column));
    stored_columns.iter().enumerate().map(pair_column).collect()
}

/// The stored rows that no received row replaces. A copy of any other would conflict with its next correction.
pub(super) struct UnrepeatedRows<'a> {
    pub rows: Vec<&'a [u8]>,
    /// The `rows` without the numbers that the response has.
    pub text: Vec<u8>,
    /// See [`CellMerger::find_relabelled_units`].
    pub relabelled_units: Option<[String; 2]>,
}

impl<'a> UnrepeatedRows<'a> {
    pub fn from_table(stored: &Table<'a>) -> Self {
        let rows = Vec::from_iter(stored.list_rows());
        Self { text: rows.concat(), rows, relabelled_units: None }
    }
}

/// A received row replaces a stored one only if a merge in one syntax would take no cell from that.
pub(super) fn find_unrepeated_rows<'a>(stored: &Table<'a>, received: &Table, rules: MergeRules) -> UnrepeatedRows<'a> {
    let (Some(received_columns), Some(headers)) = (pair_columns(stored, received), stored.list_columns()) else {
        return UnrepeatedRows::from_table(stored);
    };
    let replace_decimal_comma = |cell: &String| match cell.trim_start_matches(['+', '-']).starts_with(char::is_numeric)
    {
        true => cell.replace(',', "."),
        false => cell.clone(),
    };
    let columns = Vec::from_iter(0..received_columns.len());
    let stored_columns = Vec::from_iter(columns.iter().copied().map(Some));
    let texts = [(stored, &stored_columns), (received, &received_columns)].map(|(table, columns)| {
        let select_cells = |row| {
            let cells = decode_cells(table, row);
            Vec::from_iter(columns.iter().map(|&column| {
                column.and_then(|index| cells.get(index)).map(replace_decimal_comma).unwrap_or_default()
            }))
        };
        Vec::from_iter(table.list_rows().map(select_cells))
    });
    let list_rows = |side: usize| texts[side].iter().map(|row| Cells::from_iter(row.iter().map(String::as_bytes)));
    let is_imported_time = |column: usize| is_imported_time_header(&headers[column], rules.format);
    let key_columns = select_key_columns(list_rows, &columns, is_imported_time);
    let mut received_rows = HashMap::<_, Vec<_>>::new();
    list_rows(1).rev().for_each(|row| received_rows.entry(extract_key(&row, &key_columns)).or_default().push(row));
    let reading_columns = Vec::from_iter(columns.iter().copied().filter(|column| !key_columns.contains(column)));
    let create_column = |(index, header_cells)| Column {
        header_cells,
        stored_index: Some(index),
        is_converted: false,
        keeps_stored_header: false,
    };
    let columns = Vec::from_iter(headers.into_iter().enumerate().map(create_column));
    // The response is stored unchanged, so it cannot get the stored units that `corrects_units = false` would keep.
    let rules = MergeRules { corrects_units: rules.corrects_units.filter(|corrects_units| *corrects_units), ..rules };
    let mut merger = CellMerger::new(&columns, columns.len(), reading_columns, rules);
    let (mut rows, mut text) = (Vec::new(), Vec::new());
    for (row, cells) in stored.list_rows().zip(list_rows(0)) {
        let replaced_columns = match received_rows.get_mut(&extract_key(&cells, &key_columns)).and_then(Vec::pop) {
            Some(successor) if merger.complete_cells(successor.clone(), &cells) == successor => continue,
            Some(successor) => merger.list_replaced_columns(&successor, &cells),
            None => Vec::new(),
        };
        rows.push(row);
        text.extend(clear_cells(row, stored.delimiter, replaced_columns));
    }
    UnrepeatedRows { rows, text, relabelled_units: merger.find_relabelled_units() }
}
