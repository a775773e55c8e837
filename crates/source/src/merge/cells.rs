//! Joins the cells of a stored row and of the received row with its key. A stored number always keeps its stored unit,
//! unless `source.corrects_units` says otherwise.

use std::collections::BTreeMap;

use pessimist_import::{
    LogFormat, is_known_unit, is_other_unit, is_same_column_name, is_same_unit, is_unit_column_name, split_cell_unit,
};

use super::columns::{Column, decode_cell};
use super::key::is_fraction;
use super::quality::{QualityColumn, list_quality_columns};
use super::table::{is_number, is_time, is_zero, split_cells, split_line_end, trim_cell};
use super::{Cells, MergeRules, is_null};

/// Returns the number or the boolean that import reads in `cell`, without its unit.
fn find_reading(cell: &[u8]) -> Option<String> {
    let text = decode_cell(cell);
    if is_number(cell) { Some(text) } else { split_cell_unit(&text).0.map(String::from) }
}

pub(super) fn is_reading(cell: &[u8]) -> bool {
    is_number(cell) || find_reading(cell).is_some()
}

/// Returns the known unit in `cell`. The quotes of a JSON object are doubled in CSV.
fn find_cell_unit(cell: &[u8]) -> Option<String> {
    split_cell_unit(&decode_cell(cell).replace("\"\"", "\"")).1.map(String::from)
}

pub(super) fn clear_cells(row: &[u8], delimiter: u8, columns: impl IntoIterator<Item = usize>) -> Vec<u8> {
    let mut cells = Vec::from_iter(split_cells(row, delimiter));
    for column in columns {
        // The zero byte belongs to the delimiter in UTF-16.
        cells.get_mut(column).into_iter().for_each(|cell| *cell = if cell.contains(&0) { b"\0" } else { b"" });
    }
    [cells.join(&delimiter), split_line_end(row).1.into()].concat()
}

pub(super) struct CellMerger<'a> {
    columns: &'a [Column<'a>],
    received_count: usize,
    unit_columns: Vec<usize>,
    quality_columns: Vec<QualityColumn>,
    /// The columns of both tables outside the key, other than `quality_columns`.
    reading_columns: Vec<usize>,
    corrects_units: Option<bool>,
    format: Option<&'a LogFormat>,
    /// For a stored and a received unit, the numbers of converted readings and of those that recur unchanged.
    change_counts: BTreeMap<[String; 2], [usize; 2]>,
}

impl<'a> CellMerger<'a> {
    pub fn new(
        columns: &'a [Column<'a>],
        received_count: usize,
        mut reading_columns: Vec<usize>,
        MergeRules { corrects_units, format, .. }: MergeRules<'a>,
    ) -> Self {
        let is_unit_column = |&index: &usize| {
            columns[index].header_cells.first().is_some_and(|name| is_unit_column_name(&decode_cell(name)))
        };
        let unit_columns = (0..columns.len()).filter(is_unit_column).collect();
        let mut quality_columns = list_quality_columns(columns, format);
        reading_columns.retain(|&index| quality_columns.iter().all(|column| column.index != index));
        quality_columns.retain(|column| column.index < received_count && columns[column.index].stored_index.is_some());
        for column in &mut quality_columns {
            column.described_columns.retain(|index| reading_columns.contains(index));
        }
        Self {
            columns,
            quality_columns,
            received_count,
            unit_columns,
            reading_columns,
            corrects_units,
            format,
            change_counts: BTreeMap::new(),
        }
    }

    /// Whether import reads neither a value nor a status in `row[column]`.
    pub fn is_absent(&self, row: &Cells, column: usize) -> bool {
        // A wide table has the tag in its header, and a long one in its row.
        let labels = || self.columns[column].header_cells.iter().chain(row);
        let is_cell_tag = |tag: &str| labels().any(|label| is_same_column_name(&decode_cell(label), tag));
        is_null(row[column])
            || self.format.is_some_and(|format| format.is_missing_value(&decode_cell(row[column]), is_cell_tag))
    }

    /// Returns the columns in which a number of `cells` would conflict with a copy of the `stored` row, now or after a
    /// correction. An equal integer may be a label that the copy needs, such as a tag or a series.
    pub fn list_replaced_columns(&self, cells: &Cells, stored: &Cells) -> Vec<usize> {
        let has_same_units = self.unit_columns.iter().all(|&column| cells[column] == stored[column]);
        let is_replaced = |&column: &usize| {
            let is_measurement = is_fraction(cells[column]) && !is_time(cells[column]);
            (self.columns[column].is_converted || cells[column] != stored[column] || is_measurement && has_same_units)
                && is_number(cells[column])
                && !self.is_absent(cells, column)
        };
        self.reading_columns.iter().copied().filter(is_replaced).collect()
    }

    /// Returns the received `cells` with what only the `stored` ones have: a number, a dropped column, or the unit of an
    /// unchanged reading. A restored number keeps a bad quality flag. A converted column takes nothing from `stored`.
    pub fn complete_cells<'b>(&mut self, mut cells: Cells<'b>, stored: &Cells<'b>) -> Cells<'b> {
        let is_equal = |column: usize| trim_cell(cells[column]) == trim_cell(stored[column]);
        // In a column of units, `F` is no boolean.
        let has_reading = |column, cell| is_number(cell) || !self.unit_columns.contains(&column) && is_reading(cell);
        let is_good = |cell| self.format.is_some_and(|format| format.is_good_quality(&decode_cell(cell)));
        let is_received = |&column: &usize| has_reading(column, cells[column]) && !self.is_absent(&cells, column);
        // A number under a bad flag, such as an error code, was no reading. It must not invalidate the received ones.
        let is_validated = |flag: &&QualityColumn| {
            !flag.is_repeated
                && !is_good(stored[flag.index])
                && is_good(cells[flag.index])
                && flag.described_columns.iter().any(is_received)
        };
        let validated_flags = Vec::from_iter(self.quality_columns.iter().filter(is_validated));
        let is_restorable = |&column: &usize| {
            !is_equal(column)
                && self.is_absent(&cells, column)
                && has_reading(column, stored[column])
                && self.quality_columns.iter().all(|flag| flag.index != column)
                && validated_flags.iter().all(|flag| !flag.described_columns.contains(&column))
        };
        let restored_columns = Vec::from_iter((0..self.received_count).filter(is_restorable));
        let is_restored = |column: usize| restored_columns.binary_search(&column).is_ok();
        let readings = || self.reading_columns.iter().copied();
        let is_changed = |column: usize| {
            !is_equal(column)
                && has_reading(column, cells[column])
                && find_reading(cells[column]) != find_reading(stored[column])
        };
        let has_same_numbers = !readings().any(is_changed);
        let is_nonzero = |column: usize| {
            find_reading(cells[column]).is_some_and(|text| is_number(text.as_bytes()) && !is_zero(text.as_bytes()))
        };
        let has_restored_number = readings().any(is_restored);
        let is_converted = self.columns.iter().any(|column| column.is_converted);
        let mut kept_columns = Vec::from_iter((0..self.columns.len()).filter(|&column| {
            // A dropped unit would contradict that of a converted column's header.
            let is_outdated = self.columns[column].is_converted || is_converted && self.unit_columns.contains(&column);
            !is_outdated && (column >= self.received_count || is_restored(column))
        }));
        // Import also reads a unit in any other text beside a value, and after a number.
        let states_units = |&column: &usize| {
            let find_unit = |row: &Cells| find_cell_unit(Some(row[column]).filter(|cell| !is_number(cell))?);
            self.unit_columns.contains(&column)
                || find_unit(stored).is_some_and(|old| find_unit(&cells).is_some_and(|new| is_other_unit(&old, &new)))
        };
        for column in (0..self.received_count).filter(|&column| !is_equal(column)).filter(states_units) {
            let units = [stored[column], cells[column]].map(trim_cell);
            if units.into_iter().any(is_number) {
                // A column such as `active_units` has readings.
                continue;
            } else if !is_converted && has_restored_number {
                // The unit may be that of the restored number or of a received one, so all readings stay as stored.
                kept_columns.extend(readings().chain([column]));
                continue;
            }
            // Import has read a stored reading without a unit in the one that site.toml declares.
            let find_declared_unit = |cell: &&[u8]| self.format?.find_declared_unit(&decode_cell(cell));
            let mut labels = stored.iter().filter(|cell| !is_null(cell));
            let [stored_unit, new] = units.map(|cell| find_cell_unit(cell).unwrap_or_else(|| decode_cell(cell)));
            let old = match is_null(units[0]) {
                true => labels.find_map(find_declared_unit).filter(|old| !is_same_unit(old, &new)),
                false => Some(stored_unit),
            };
            let Some(old) = old else { continue };
            if is_null(units[1]) || self.corrects_units == Some(false) {
                kept_columns.extend(has_same_numbers.then_some(column));
            } else if is_known_unit(&old) && !is_same_unit(&old, &new) {
                kept_columns.extend((has_same_numbers && self.corrects_units.is_none()).then_some(column));
                self.change_counts.entry([old, new]).or_default()[usize::from(has_same_numbers)] +=
                    usize::from(readings().any(is_nonzero));
            }
        }
        for QualityColumn { index, described_columns, .. } in &self.quality_columns {
            let describes_restored = described_columns.iter().copied().any(is_restored);
            let is_flag_absent = is_null(cells[*index]) && !is_good(cells[*index]);
            let is_kept = match describes_restored {
                true => is_flag_absent || !is_good(stored[*index]),
                false => is_flag_absent && (is_reading(stored[*index]) || has_same_numbers && is_good(stored[*index])),
            };
            kept_columns.extend(is_kept.then_some(*index));
        }
        kept_columns.into_iter().for_each(|column| cells[column] = stored[column]);
        cells
    }

    /// Returns a stored unit, and the received one under which most of its readings recur unchanged.
    pub fn find_relabelled_units(&self) -> Option<[String; 2]> {
        let (units, _) = self.change_counts.iter().find(|(_, [converted, unchanged])| unchanged > converted)?;
        Some(units.clone())
    }
}
