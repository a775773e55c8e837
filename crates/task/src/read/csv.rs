//! Delimited text. A header is a line that names the task's columns. It decides the delimiter, and it applies until
//! the next header.

use std::io::{BufReader, Cursor, Read};
use std::sync::Arc;

use arrow_array::ArrayRef;
use arrow_array::builder::StringBuilder;

use super::layout::{Layout, LayoutError};
use super::lost_updates::DamagedRow;
use super::number::is_number;
use super::row_lengths::{RowLength, RowLengths};
use super::source::{BATCH_ROW_COUNT, Batch, FileLabel, SkipCause, Source, trim_cell};
use super::text::{DELIMITERS, LineReader, MAX_LINE_BYTES, Record, TextEncoding};
use super::timestamp::{has_clock_time, resembles_timestamp};
use super::unit_rows::{fill_missing_units, find_short_unit_row, find_unit_row_above};
use crate::settings::Settings;
use crate::units::{is_unit_cell, resembles_unit};
use crate::{ImportError, ImportErrorKind, LogFormat, RECORDED_LOG_PREAMBLE};

pub(crate) const MAX_HEADER_LINE: u64 = 100;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum TextKind {
    File,
    /// Rows omit their trailing empty cells.
    Sheet,
    /// Each line is a batch, and none is read ahead.
    Stream,
}

pub(crate) struct CsvSource<'a> {
    lines: LineReader<'a>,
    record: Record,
    kind: TextKind,
    label: FileLabel,
    settings: &'a Settings,
    format: &'a LogFormat,
    pub layout: Arc<Layout>,
    /// The line of a later header that lacks the task's columns. The rows under it cannot be assigned to them.
    unusable_header_line: Option<u64>,
    has_rows: bool,
    /// The lines since the last row of data, which may state the units of the next header.
    preamble: Vec<String>,
    /// The lines above the first header that state no units of its columns, until a line between rows states some.
    ignored_preamble: Vec<Vec<String>>,
    /// Whether the layout's units are from above its header, so that a row below it takes precedence.
    has_preamble_units: bool,
    row_lengths: RowLengths,
    has_ended: bool,
}

impl<'a> CsvSource<'a> {
    pub fn open_file(
        mut input: impl Read + 'a,
        name: &str,
        kind: TextKind,
        settings: &'a Settings,
    ) -> Result<Source<'a>, ImportError> {
        let label =
            FileLabel { name: name.into(), position_noun: if kind == TextKind::Sheet { "row" } else { "line" } };
        let mut start = Vec::new();
        (&mut input).take(64).read_to_end(&mut start).map_err(|cause| label.create_read_error(cause))?;
        let is_recorded = start.starts_with(RECORDED_LOG_PREAMBLE.as_bytes());
        let (format, encoding) = if is_recorded {
            (&settings.recorded_format, TextEncoding::UTF_8)
        } else {
            (&settings.format, settings.encoding)
        };
        let input = BufReader::new(Cursor::new(start).chain(input));
        let lines = LineReader::new(input, encoding).map_err(|cause| label.create_read_error(cause))?;
        let source = Self::read_header(lines, kind, &label, settings, format)?;
        Ok(Source {
            label,
            is_recorded,
            is_sheet: kind == TextKind::Sheet,
            delimiter: source.get_delimiter(),
            batches: Box::new(source),
        })
    }

    pub fn read_header(
        mut lines: LineReader<'a>,
        kind: TextKind,
        label: &FileLabel,
        settings: &'a Settings,
        format: &'a LogFormat,
    ) -> Result<Self, ImportError> {
        let (mut best_error, mut byte_count, mut preamble) = (None::<LayoutError>, 0, Vec::new());
        while lines.read_line().map_err(|cause| label.create_read_error(cause))? {
            byte_count += lines.text.len();
            if lines.line > MAX_HEADER_LINE || byte_count > MAX_LINE_BYTES {
                let cause = format!("none of the first {MAX_HEADER_LINE} lines and 1 MiB is a header");
                return Err(match best_error {
                    Some(error) if error.match_count > 0 => error.explain_error(label),
                    Some(error) => error.explain_error(label).append_message(&format!("; {cause}")),
                    None => label.create_read_error(cause),
                });
            }
            let mut result = parse_header(&lines, settings, format);
            // A spreadsheet's header cell may have its unit on a second line.
            if lines.text.matches('"').count() % 2 == 1 && result.is_err() && kind == TextKind::File {
                for delimiter in DELIMITERS {
                    let mut record = Record::new(delimiter);
                    if !record.split_text(&lines.text) && lines.join_quoted_lines(&mut record, 2).unwrap_or(false) {
                        result = parse_header(&lines, settings, format);
                    }
                }
            }
            match result {
                Ok((layout, record)) => {
                    let mut source = Self {
                        lines,
                        record,
                        kind,
                        label: label.clone(),
                        settings,
                        format,
                        layout: Arc::new(layout),
                        unusable_header_line: None,
                        has_rows: false,
                        preamble,
                        ignored_preamble: Vec::new(),
                        has_preamble_units: false,
                        row_lengths: RowLengths::default(),
                        has_ended: false,
                    };
                    let mut rows = source.read_preamble_units();
                    source.read_short_unit_row(&rows)?;
                    rows.retain(|row| *row != source.layout.units);
                    source.ignored_preamble = rows;
                    return Ok(source);
                }
                Err(_) if lines.text.trim().is_empty() => {}
                Err(error) => best_error = Some(error.select_closer(best_error)),
            }
            preamble.push(lines.text.clone());
        }
        Err(best_error.map_or_else(|| label.create_read_error("it is empty"), |error| error.explain_error(label)))
    }

    pub fn get_delimiter(&self) -> u8 {
        self.record.delimiter
    }

    /// Returns the cells of the preamble's lines.
    fn read_preamble_units(&mut self) -> Vec<Vec<String>> {
        let preamble = std::mem::take(&mut self.preamble);
        let split_line = |text: &String| {
            self.record.split_text(text);
            self.record.list_cells().map(String::from).collect()
        };
        let rows: Vec<_> = preamble.iter().map(split_line).collect();
        if let Some(index) = find_unit_row_above(&rows, self.layout.names.len(), self.kind == TextKind::Sheet) {
            self.record.split_text(&preamble[index]);
            self.has_preamble_units = self.read_unit_row();
        }
        rows
    }

    /// Only for the first header. Between rows, any line of units applies that was not ignored there.
    fn read_short_unit_row(&mut self, rows: &[Vec<String>]) -> Result<(), ImportError> {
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

    fn has_unit_row_below(&mut self) -> std::io::Result<bool> {
        let line = if self.kind == TextKind::Stream { None } else { self.lines.peek_line(0)? };
        self.record.split_text(line.unwrap_or_default());
        Ok(self.record.list_cells().any(is_unit_cell))
    }

    /// Returns true if the record is a row of units, which then apply to the rows after it, or an ignored one.
    fn read_unit_row(&mut self) -> bool {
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

    /// Returns true if the current line is a header or a row of units.
    fn read_layout_change(&mut self) -> bool {
        let cell = trim_cell(self.record.get_cell(self.layout.groups[0].timestamp));
        if resembles_timestamp(cell) || cell.is_empty() && self.record.list_cells().any(has_clock_time) {
            self.preamble.clear();
            return false;
        }
        // Matching a line against the tags takes 100 times as long as reading a row, so these skip it.
        let number_count = self.record.list_cells().filter(|cell| is_number(cell)).count();
        if 2 * number_count > self.record.count_cells() && !self.settings.tags.iter().any(|tag| is_number(&tag.tag)) {
            return false;
        }
        if self.record.list_cells().eq(self.layout.names.iter()) {
            (self.unusable_header_line, self.has_rows) = (None, false);
            return true;
        }
        let header = parse_header(&self.lines, self.settings, self.format);
        if header.is_err() && self.has_rows && self.preamble.len() < MAX_HEADER_LINE as usize {
            self.preamble.push(self.lines.text.clone());
        }
        match header {
            Ok((mut layout, record)) => {
                // A header that is repeated on each page need not repeat the units.
                if layout.names == self.layout.names {
                    layout.units.clone_from(&self.layout.units);
                }
                (self.layout, self.record, self.row_lengths) = (Arc::new(layout), record, RowLengths::default());
                (self.unusable_header_line, self.has_rows) = (None, false);
                self.read_preamble_units();
                true
            }
            Err(_) if self.read_unit_row() => true,
            Err(error) if self.has_rows && error.match_count > 0 && !self.record.list_cells().any(is_number) => {
                self.unusable_header_line = Some(self.lines.line);
                true
            }
            Err(_) => false,
        }
    }

    /// Returns the lengths of the rows after the current one, if they decide whether it was cut.
    fn peek_row_lengths(&mut self) -> std::io::Result<Vec<RowLength>> {
        let mut lengths = Vec::new();
        if self.kind == TextKind::File
            && self.record.count_cells() < self.layout.names.len()
            && self.row_lengths.needs_lookahead()
            && RowLength::classify_record(&self.record, &self.layout) == Some(RowLength::Short)
        {
            let mut record = Record::new(self.record.delimiter);
            for index in 0..RowLengths::LOOKAHEAD_LINE_COUNT {
                let Some(line) = self.lines.peek_line(index)? else { break };
                record.split_text(line);
                match RowLength::classify_record(&record, &self.layout) {
                    Some(length) => lengths.push(length),
                    None if record.list_cells().all(str::is_empty) => {}
                    // It may be a header with other columns.
                    None => break,
                }
            }
        }
        Ok(lengths)
    }

    fn check_record(&mut self, last_used_column: usize, later_rows: &[RowLength]) -> Result<(), SkipCause> {
        let (cell_count, column_count) = (self.record.count_cells(), self.layout.names.len());
        if let Some(line) = self.unusable_header_line {
            let cause = format!("the header on line {line} lacks the timestamp or all other columns");
            Err(SkipCause::Damaged(format!("{cause}; list each column's former and current tag in format.columns")))
        } else if cell_count > column_count && !self.record.list_cells().skip(column_count).all(str::is_empty) {
            Err(SkipCause::Damaged(format!("it has {cell_count} fields, but the header has {column_count}")))
        } else if self.kind == TextKind::Sheet
            || self.layout.groups.iter().any(|group| group.timestamp != self.layout.groups[0].timestamp)
        {
            Ok(())
        } else {
            let length = RowLength::classify_record(&self.record, &self.layout);
            let is_cut = length.is_some_and(|length| self.row_lengths.record_row(length, later_rows));
            match last_used_column < cell_count {
                true if !is_cut => Ok(()),
                true => Err(SkipCause::Damaged("it has fewer fields than the header".into())),
                false => Err(SkipCause::Truncated),
            }
        }
    }

    /// Skips the current record. `is_closed` is false if it ends before a cell that could not be read.
    fn skip_damaged_row(&self, line: u64, cause: SkipCause, is_closed: bool, batch: &mut Batch) {
        batch.skipped_rows.push((line, cause));
        if self.kind != TextKind::Stream && self.settings.holds_values() {
            let cells: Vec<_> = self.record.list_cells().map(|cell| trim_cell(cell).to_string()).collect();
            let is_aligned = self.unusable_header_line.is_none() && cells.len() <= self.layout.names.len();
            let intact_count = if is_aligned { cells.len() - usize::from(is_closed) } else { 0 };
            batch.damaged_rows.push(DamagedRow { line, cells, intact_count });
        }
    }

    fn read_batch(&mut self) -> std::io::Result<Batch> {
        let max_row_count = if self.kind == TextKind::Stream { 1 } else { BATCH_ROW_COUNT };
        let (mut batch, used_columns) = (Batch::new(self.layout.clone()), self.layout.list_used_columns());
        let create_builder = |_| StringBuilder::with_capacity(max_row_count, 16 * max_row_count);
        let mut builders: Vec<_> = used_columns.iter().map(create_builder).collect();
        let mut byte_count = 0;
        while batch.count_rows() < max_row_count && byte_count < 16 * MAX_LINE_BYTES {
            if !self.lines.read_line()? {
                self.has_ended = true;
                // A truncated file lacks its last terminator, so these are a footer, such as a row count.
                let is_footer = |row: &mut DamagedRow| {
                    row.cells.len() == 1
                        && row.intact_count == 0
                        && !row.has_binary_damage()
                        && Some(&row.line) > batch.lines.last()
                };
                while self.lines.is_terminated && batch.damaged_rows.pop_if(is_footer).is_some() {}
                break;
            }
            let line = self.lines.line;
            if self.lines.text.len() > MAX_LINE_BYTES {
                // Like binary damage, it may replace any row.
                self.record.split_text("\0");
                self.skip_damaged_row(line, SkipCause::Damaged("it is longer than 1 MiB".into()), true, &mut batch);
                continue;
            }
            let is_closed = self.record.split_text(&self.lines.text)
                || self.kind == TextKind::File
                    && self.lines.join_quoted_lines(&mut self.record, self.layout.names.len())?;
            byte_count += self.lines.text.len();
            if !is_closed {
                self.skip_damaged_row(line, SkipCause::Damaged("a quote is not closed".into()), false, &mut batch);
            } else if self.record.list_cells().all(str::is_empty) {
                continue;
            } else if !self.has_rows
                && let Some(name) = self.layout.find_merged_name(|column| trim_cell(self.record.get_cell(column)))
            {
                return Err(std::io::Error::other(format!(
                    "{name:?} spans several statistics in {} {line}; move that name to the column to read, such as the average",
                    self.label.position_noun
                )));
            } else if self.read_layout_change() {
                batch.skipped_rows.push((line, SkipCause::Header));
                if !batch.lines.is_empty() || batch.layout.names != self.layout.names {
                    break;
                }
                // Units that apply to no row must cause no error.
                batch.layout = self.layout.clone();
            } else if let later_rows = self.peek_row_lengths()?
                && let Err(cause) = self.check_record(used_columns[used_columns.len() - 1], &later_rows)
            {
                self.skip_damaged_row(line, cause, true, &mut batch);
            } else {
                for (builder, &column) in builders.iter_mut().zip(&used_columns) {
                    builder.append_value(self.record.get_cell(column));
                }
                batch.lines.push(line);
                (self.has_rows, self.has_preamble_units) = (true, false);
            }
        }
        let columns = builders.iter_mut().map(|builder| Arc::new(builder.finish()) as ArrayRef);
        batch.columns = used_columns.into_iter().zip(columns).collect();
        Ok(batch)
    }
}

impl Iterator for CsvSource<'_> {
    type Item = Result<Batch, ImportError>;

    fn next(&mut self) -> Option<Self::Item> {
        let result = (!self.has_ended).then(|| self.read_batch())?;
        self.has_ended |= result.is_err();
        Some(result.map_err(|cause| self.label.create_read_error(cause)))
    }
}

/// Tries the current line as a header with each delimiter.
fn parse_header(lines: &LineReader, settings: &Settings, format: &LogFormat) -> Result<(Layout, Record), LayoutError> {
    let mut best_error = None;
    let is_candidate = |&delimiter: &u8| delimiter == b',' || lines.text.contains(char::from(delimiter));
    for mut record in DELIMITERS.into_iter().filter(is_candidate).map(Record::new) {
        let names = if record.split_text(&lines.text) { record.list_names() } else { Vec::new() };
        match Layout::from_header(names, lines.line, settings, format) {
            Ok(layout) => return Ok((layout, record)),
            Err(error) => best_error = Some(error.select_closer(best_error)),
        }
    }
    Err(best_error.expect("the comma is always tried"))
}
