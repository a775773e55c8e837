//! Reads a live stream of CSV or JSON Lines one row at a time, with the same decoding as a file.

use std::io::{BufRead, Read};
use std::sync::Arc;

use arrow_array::{ArrayRef, Float64Array, StringArray};
use serde_json::Value;

use super::csv::{MAX_RECORD_BYTES, find_header, open_text, split_line};
use super::dialect::Dialect;
use super::file_reader::FileReader;
use super::layout::{Layout, ValueColumns, describe_names};
use super::source::{Batch, FileLabel, explain_layout_error, trim_cell};
use super::{RawRows, check_columns};
use crate::settings::Settings;
use crate::table::Table;
use crate::{ImportError, ImportErrorKind};

pub(crate) struct LiveRow {
    /// Holds exactly one row.
    pub table: Table,
    pub series: String,
    /// The second occurrence, if the row's local time occurs twice.
    pub later_timestamp: Option<i64>,
}

enum Syntax {
    Csv { layout: Layout, delimiter: u8 },
    JsonLines,
}

/// Each line is parsed by itself, so that a malformed one cannot affect or delay the next.
pub(crate) struct LiveReader<'a> {
    settings: &'a Settings,
    text: Box<dyn BufRead + 'a>,
    label: FileLabel,
    syntax: Syntax,
    line: u64,
}

impl<'a> LiveReader<'a> {
    pub fn open_stream(
        input: impl Read + 'a,
        settings: &'a Settings,
        is_required: &[bool],
    ) -> Result<Self, ImportError> {
        let label = FileLabel { name: "standard input".into(), position_noun: "line" };
        let mut text = Box::new(open_text(input, settings));
        if text.fill_buf().is_ok_and(|bytes| bytes.trim_ascii_start().starts_with(b"{")) {
            return Ok(Self { settings, text, label, syntax: Syntax::JsonLines, line: 0 });
        }
        let (layout, delimiter, line) = find_header(&mut text, &label, settings)?;
        let reader = Self { settings, text, label, syntax: Syntax::Csv { layout: layout.clone(), delimiter }, line };
        let hint = format!("The columns are {}", describe_names(&layout.names));
        let (_, mut rows) = reader.create_file_reader(layout)?;
        check_columns(&mut rows, settings, is_required, &hint)?;
        Ok(reader)
    }

    fn create_file_reader(&self, layout: Layout) -> Result<(FileReader<'a>, RawRows), ImportError> {
        if let ValueColumns::Long { .. } = layout.values {
            let message = "live advice needs one row per timestamp, not the long layout of one row per tag";
            return Err(ImportError::new(ImportErrorKind::MissingColumn, message));
        }
        let (mut rows, dialect) = (RawRows::new(self.settings), Dialect::from_settings(self.settings));
        let reader = FileReader::new(self.settings, dialect, self.label.clone(), layout, "", &mut rows);
        reader.check_header_units(self.line, &mut rows.report)?;
        Ok((reader, rows))
    }

    fn split_cells(&self, bytes: &[u8]) -> Result<(Layout, Vec<ArrayRef>), ImportError> {
        let create_text = |text: &str| Arc::new(StringArray::from(vec![text])) as ArrayRef;
        if let Syntax::Csv { layout, delimiter } = &self.syntax {
            let record = split_line(bytes, *delimiter).unwrap_or_default();
            let is_too_short = layout.list_used_columns().last().is_some_and(|&column| column >= record.len());
            if is_too_short || record.iter().skip(layout.names.len()).any(|cell| !trim_cell(cell).is_empty()) {
                let cause = format!("the row has {} fields, but the header has {}", record.len(), layout.names.len());
                return Err(self.label.create_error(self.line, cause));
            }
            return Ok((layout.clone(), record.iter().map(create_text).collect()));
        }
        let mut object: serde_json::Map<_, _> = serde_json::from_slice(bytes)
            .map_err(|cause| self.label.create_error(self.line, format!("it is not a JSON object ({cause})")))?;
        let timestamp_tag = &self.settings.timestamp_tag;
        if !object.keys().any(|key| key.eq_ignore_ascii_case(timestamp_tag)) {
            object.insert(timestamp_tag.clone(), jiff::Timestamp::now().to_string().into());
        }
        let names: Vec<_> = object.keys().cloned().collect();
        let layout = Layout::from_header(&names, self.settings)
            .map_err(|error| explain_layout_error(error, &self.label.describe_line(self.line), &names))?;
        let cells = object.values().map(|value| match value {
            Value::Null => create_text(""),
            Value::String(text) => create_text(text),
            Value::Number(number) if number.is_f64() => Arc::new(Float64Array::from(vec![number.as_f64()])),
            other => create_text(&other.to_string()),
        });
        Ok((layout, cells.collect()))
    }

    fn decode_line(&self, bytes: &[u8]) -> Result<LiveRow, ImportError> {
        let (layout, cells) = self.split_cells(bytes)?;
        let (mut reader, mut rows) = self.create_file_reader(layout)?;
        let batch =
            Batch { columns: cells.into_iter().enumerate().collect(), lines: vec![self.line], ..Batch::default() };
        reader.read_batch(&batch, &mut rows)?;
        match rows.series_names.pop() {
            Some(series) => Ok(LiveRow {
                table: rows.table,
                series,
                later_timestamp: reader.repeated_rows.pop().map(|row| row.later),
            }),
            None => {
                let warning = rows.report.warnings.pop().expect("a skipped row has a warning");
                Err(ImportError::new(ImportErrorKind::InvalidValue, warning.message))
            }
        }
    }
}

impl Iterator for LiveReader<'_> {
    /// The error says why the line could not be read.
    type Item = Result<LiveRow, String>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut bytes = Vec::new();
        while bytes.trim_ascii().is_empty() {
            bytes.clear();
            self.line += 1;
            match (&mut self.text).take(MAX_RECORD_BYTES).read_until(b'\n', &mut bytes) {
                Ok(0) => return None,
                Ok(_) if bytes.ends_with(b"\n") => {}
                // The rest of the stream cannot be split into rows reliably.
                result => {
                    self.text = Box::new(std::io::empty());
                    let cause = result.map_or_else(|cause| cause.to_string(), |_| "it is longer than 1 MiB".into());
                    return Some(Err(self.label.create_error(self.line, cause).to_string()));
                }
            }
        }
        Some(self.decode_line(&bytes).map_err(|error| error.to_string()))
    }
}
