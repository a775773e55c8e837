//! A file as batches of Arrow columns, whatever its format.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{ArrayRef, Float64Array, StringArray};

use super::arrays::{convert_to_numbers, convert_to_text};
use super::container::{Content, DocumentName};
use super::csv::{CsvSource, TextKind};
use super::layout::Layout;
use super::lost_updates::DamagedRow;
use super::parquet::ParquetFile;
use super::text::has_invalid_bytes;
use crate::error::quote_cell;
use crate::settings::Settings;
use crate::{ImportError, ImportErrorKind, ImportReport, LogFormat};

/// The rows of one batch. With 20 columns, it fits in a core's L2 cache together with the table rows that it fills.
pub(crate) const BATCH_ROW_COUNT: usize = 2048;

/// The most rows of a log. Row indexes are `u32`, which halves the memory that sorting needs.
pub(crate) const MAX_ROW_COUNT: u64 = 2_000_000_000;

/// A file's name, and what its errors count.
#[derive(Clone)]
pub(crate) struct FileLabel {
    pub name: String,
    /// "line" for text, "row" for Parquet.
    pub position_noun: &'static str,
}

impl FileLabel {
    /// Line 0 stands for the whole file.
    pub fn describe_line(&self, line: u64) -> String {
        if line == 0 { self.name.clone() } else { format!("{}, {} {line}", self.name, self.position_noun) }
    }

    pub fn check_row_count(&self, row_count: u64) -> Result<(), ImportError> {
        if row_count > MAX_ROW_COUNT {
            return Err(self.create_size_error(format!("the log has over {MAX_ROW_COUNT} rows")));
        }
        Ok(())
    }

    pub fn create_size_error(&self, cause: String) -> ImportError {
        ImportError::from_size_limit(&self.name, cause)
    }

    pub fn create_read_error(&self, cause: impl std::fmt::Display) -> ImportError {
        ImportError::from_unreadable_file(&self.name, cause)
    }

    /// Returns false if `text` was not valid in the file's encoding. That is an error, unless control characters show
    /// that it is binary damage and not text.
    pub fn check_encoding(&self, text: &str, line: u64, report: &mut ImportReport) -> bool {
        let is_valid = !has_invalid_bytes(text);
        if !is_valid && !text.contains(|character: char| character.is_control() && !character.is_whitespace()) {
            report.add_error(ImportErrorKind::InvalidEncoding, None, || {
                format!(
                    "{}: {} has bytes that are not valid in the file's encoding; set format.encoding, for example to \
                     \"windows-1252\"",
                    self.describe_line(line),
                    quote_cell(text)
                )
            });
        }
        is_valid
    }
}

pub(crate) enum SkipCause {
    /// A header or a row of units, which has been applied to the rows after it.
    Header,
    NotData(String),
    Truncated,
    Damaged(String),
}

/// Consecutive rows under one header.
pub(crate) struct Batch {
    pub layout: Arc<Layout>,
    /// The columns that the layout uses, by their index in the file.
    pub columns: BTreeMap<usize, ArrayRef>,
    /// For each row, its line in a text file or its row number in a Parquet file, from 1.
    pub lines: Vec<u64>,
    /// The lines that were left out.
    pub skipped_rows: Vec<(u64, SkipCause)>,
    /// What remains of the damaged ones among them, if a file has held values.
    pub damaged_rows: Vec<DamagedRow>,
}

impl Batch {
    pub fn new(layout: Arc<Layout>) -> Self {
        Self { layout, columns: BTreeMap::new(), lines: Vec::new(), skipped_rows: Vec::new(), damaged_rows: Vec::new() }
    }

    /// Includes the rows that were left out.
    pub fn count_rows(&self) -> usize {
        self.lines.len() + self.skipped_rows.len()
    }

    /// Returns the row at `index`, whose time or series is unusable.
    pub fn extract_damaged_row(&self, index: usize) -> DamagedRow {
        let format_cell =
            |column| Some(get_cell(&convert_to_text(&self.columns.get(&column)?.slice(index, 1))?, 0).to_string());
        let cells: Vec<_> =
            (0..self.layout.names.len()).map(|column| format_cell(column).unwrap_or_default()).collect();
        DamagedRow { line: self.lines[index], intact_count: cells.len(), cells }
    }

    /// Returns a column as text, if it is stored as text.
    pub fn find_text(&self, column: usize) -> Option<&StringArray> {
        self.columns[&column].as_string_opt()
    }

    pub fn cast_to_numbers(&self, column: usize, label: &FileLabel) -> Result<Float64Array, ImportError> {
        convert_to_numbers(&self.columns[&column]).ok_or_else(|| self.create_type_error(column, label))
    }

    pub fn cast_to_text(&self, column: usize, label: &FileLabel) -> Result<StringArray, ImportError> {
        convert_to_text(&self.columns[&column]).ok_or_else(|| self.create_type_error(column, label))
    }

    fn create_type_error(&self, column: usize, label: &FileLabel) -> ImportError {
        let (name, data_type) = (quote_cell(&self.layout.names[column]), self.columns[&column].data_type());
        let message = format!("{}: the column {name} has the unexpected type {data_type}", label.name);
        ImportError::new(ImportErrorKind::InvalidValue, message)
    }
}

/// Returns a cell without surrounding spaces and quotes, and an empty string for null.
#[inline]
pub(crate) fn get_cell(cells: &StringArray, index: usize) -> &str {
    use arrow_array::Array;
    if cells.is_null(index) { "" } else { trim_cell(cells.value(index)) }
}

/// A CSV parser leaves the quotes on a field that follows a delimiter and a space.
#[inline]
pub(crate) fn trim_cell(cell: &str) -> &str {
    let is_plain = |byte: &u8| byte.is_ascii_graphic() && *byte != b'"';
    if cell.as_bytes().first().is_some_and(is_plain) && cell.as_bytes().last().is_some_and(is_plain) {
        return cell;
    }
    let cell = cell.trim();
    cell.strip_prefix('"').and_then(|cell| cell.strip_suffix('"')).map_or(cell, str::trim)
}

pub(crate) struct Source<'a> {
    pub label: FileLabel,
    /// Whether it starts with [`crate::RECORDED_LOG_PREAMBLE`].
    pub is_recorded: bool,
    /// The normalized names from the file with [`crate::TYPED_SOURCE_EXTENSION`], if the source has one.
    pub text_column_names: Option<Vec<String>>,
    pub is_sheet: bool,
    /// A comma for formats that have no delimiter.
    pub delimiter: u8,
    pub batches: Box<dyn Iterator<Item = Result<Batch, ImportError>> + 'a>,
}

impl<'a> Source<'a> {
    pub fn open_document<'b: 'a>(
        name: &DocumentName,
        content: std::io::Result<Content<'b>>,
        settings: &'a Settings,
    ) -> Result<Self, ImportError> {
        match content.map_err(|cause| ImportError::from_unreadable_file(&name.path, cause))? {
            Content::Text(input) => CsvSource::open_file(input, name, TextKind::File, settings),
            Content::Sheet(input) => CsvSource::open_file(input, name, TextKind::Sheet, settings),
            Content::Parquet(file) => ParquetFile::open_file(file, &name.path)?.select_columns(&name.stem, settings),
        }
    }

    pub fn get_format<'b>(&self, settings: &'b Settings) -> &'b LogFormat {
        if self.is_recorded { &settings.recorded_format } else { &settings.format }
    }
}
