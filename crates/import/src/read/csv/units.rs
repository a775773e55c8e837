//! Reads the units that delimited text states in its preamble, or in a row beside its header.

use std::sync::Arc;

use super::{CsvSource, TextKind};
use crate::read::layout::Layout;
use crate::read::legend::find_file_unit;
use crate::read::number::is_number;
use crate::read::source::trim_cell;
use crate::read::text::Record;
use crate::read::unit_rows::{fill_missing_units, find_short_unit_row, find_unit_row_above};
use crate::units::{is_unit_cell, resembles_unit};
use crate::{ImportError, ImportErrorKind};

impl CsvSource<'_> {
    /// Adds the units in the preamble to the layout, and returns the cells of its lines.
    pub(super) fn read_legend(&mut self, precedes_header: bool) -> Vec<Vec<String>> {
        if self.preamble.is_empty() {
            return Vec::new();
        }
        let mut record = Record::new(self.record.delimiter);
        let split_line = |text: &String| {
            record.split_text(text);
            record.list_cells().map(String::from).collect()
        };
        let rows: Vec<_> = self.preamble.iter().map(split_line).collect();
        let mut layout = Layout::clone(&self.layout);
        layout.add_legend_units(&rows, precedes_header, self.settings);
        if layout.legend_units != self.layout.legend_units || layout.remarked_units != self.layout.remarked_units {
            self.layout = Arc::new(layout);
        }
        rows
    }

    /// Returns the cells of the preamble's lines.
    pub(super) fn read_preamble_units(&mut self) -> Vec<Vec<String>> {
        let (rows, preamble) = (self.read_legend(true), std::mem::take(&mut self.preamble));
        if let Some(index) = find_unit_row_above(&rows, self.layout.names.len(), self.kind == TextKind::Sheet) {
            self.record.split_text(&preamble[index]);
            self.has_preamble_units = self.read_unit_row();
        }
        rows
    }

    /// Only for the first header. Between rows, any line of units applies that was not ignored there.
    pub(super) fn read_short_unit_row(&mut self, rows: &[Vec<String>]) -> Result<(), ImportError> {
        let row = find_short_unit_row(rows, &self.layout, self.settings).filter(|_| !self.has_preamble_units);
        let Some(row) = row else { return Ok(()) };
        let Some(field_index) = row.ambiguous_field_index else {
            self.layout = Arc::new(Layout { units: rows[row.index].clone(), ..Layout::clone(&self.layout) });
            self.has_preamble_units = true;
            return Ok(());
        };
        if !self.has_unit_row_below().map_err(|cause| self.label.create_read_error(cause))? {
            let name = &self.settings.schema.fields[field_index].name;
            let message = format!(
                "{}: the line that starts with {:?} may or may not state the unit of {name}; give it as \
                 format.columns.{name}.unit or, if the files differ, in brackets after the column's name",
                self.label.name, rows[row.index][0]
            );
            return Err(ImportError::new(ImportErrorKind::UnexpectedUnit, message));
        }
        Ok(())
    }

    /// Applies a line such as `Unit: kW` above the header, if the file has only one tag.
    pub(super) fn read_file_unit(&mut self, rows: &[Vec<String>]) {
        let [column] = self.layout.list_value_columns()[..] else { return };
        let is_narrow = self.layout.names.iter().filter(|name| !name.is_empty()).count() <= 4;
        if let Some(unit) = find_file_unit(rows)
            .filter(|_| self.layout.units.is_empty() && is_narrow && self.layout.groups[0].tag.is_none())
        {
            let units = (0..=column).map(|other| if other == column { unit.clone() } else { String::new() }).collect();
            (self.layout, self.has_preamble_units) = (Arc::new(Layout { units, ..Layout::clone(&self.layout) }), true);
        }
    }

    fn has_unit_row_below(&mut self) -> std::io::Result<bool> {
        let line = if self.kind == TextKind::Stream { None } else { self.lines.peek_line(0)? };
        self.record.split_text(line.unwrap_or_default());
        Ok(self.record.list_cells().any(is_unit_cell))
    }

    /// Returns true if the record is a row of units, which then apply to the rows after it, or an ignored one.
    pub(super) fn read_unit_row(&mut self) -> bool {
        let cells =
            || self.layout.list_value_columns().into_iter().map(|column| trim_cell(self.record.get_cell(column)));
        let is_first = !self.has_rows && (self.layout.units.is_empty() || self.has_preamble_units);
        let is_unit = |cell: &str| is_unit_cell(cell) || is_first && resembles_unit(cell);
        if !cells().any(is_unit) || cells().any(|cell| is_number(cell) && cell != "1") {
            return false;
        }
        let mut units: Vec<_> = self.record.list_cells().map(String::from).collect();
        if self.has_rows {
            // Concatenated exports repeat their preamble, which means the same each time.
            if self.ignored_preamble.contains(&units) {
                return true;
            }
            self.ignored_preamble.clear();
        }
        if std::mem::take(&mut self.has_preamble_units) {
            fill_missing_units(&mut units, &self.layout);
        }
        self.layout = Arc::new(Layout { units, line: self.lines.line, ..Layout::clone(&self.layout) });
        true
    }
}
