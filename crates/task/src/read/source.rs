//! A file as batches of Arrow columns, whatever its format.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Read, Seek};
use std::path::Path;

use arrow_array::cast::AsArray;
use arrow_array::{ArrayRef, StringArray};
use arrow_schema::DataType;

use super::csv::CsvSource;
use super::layout::{Layout, LayoutError, describe_names};
use super::parquet::ParquetSource;
use crate::settings::Settings;
use crate::{ImportError, ImportErrorKind};

/// A batch of 20 columns then fits in a core's L2 cache together with the table rows that it fills.
pub(crate) const BATCH_ROW_COUNT: usize = 2048;

/// Row indexes are `u32`, which halves the memory that sorting needs.
const MAX_ROW_COUNT: u64 = 2_000_000_000;

/// A file's name, and what its errors count.
#[derive(Clone)]
pub(crate) struct FileLabel {
    pub name: String,
    /// "line" for text, "row" for Parquet.
    pub position_noun: &'static str,
}

impl FileLabel {
    pub fn describe_line(&self, line: u64) -> String {
        format!("{}, {} {line}", self.name, self.position_noun)
    }

    pub fn check_row_count(&self, row_count: u64) -> Result<(), ImportError> {
        if row_count > MAX_ROW_COUNT {
            return Err(self.create_size_error(format!("the log has over {MAX_ROW_COUNT} rows")));
        }
        Ok(())
    }

    pub fn create_size_error(&self, cause: String) -> ImportError {
        ImportError::new(ImportErrorKind::TooLarge, format!("{}: {cause}; export a shorter period", self.name))
    }

    pub fn create_error(&self, line: u64, cause: impl std::fmt::Display) -> ImportError {
        ImportError::new(ImportErrorKind::InvalidValue, format!("{}: {cause}", self.describe_line(line)))
    }
}

#[derive(Default)]
pub(crate) struct Batch {
    /// The columns that the layout uses, by their index in the file.
    pub columns: BTreeMap<usize, ArrayRef>,
    /// For each row, its line in a text file or its row number in a Parquet file, from 1.
    pub lines: Vec<u64>,
    /// Lines that were left out because they lack fields.
    pub truncated_lines: Vec<u64>,
}

impl Batch {
    /// Returns a column as text, if it is stored as text.
    pub fn find_text(&self, column: usize) -> Option<&StringArray> {
        self.columns[&column].as_string_opt()
    }

    pub fn cast_column(&self, column: usize, data_type: &DataType, label: &FileLabel) -> Result<ArrayRef, ImportError> {
        arrow_cast::cast(&self.columns[&column], data_type).map_err(|cause| {
            ImportError::new(ImportErrorKind::InvalidValue, format!("{}, column {}: {cause}", label.name, column + 1))
        })
    }

    pub fn cast_to_text(&self, column: usize, label: &FileLabel) -> Result<StringArray, ImportError> {
        Ok(self.cast_column(column, &DataType::Utf8, label)?.as_string().clone())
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

pub(crate) struct Source {
    pub label: FileLabel,
    pub layout: Layout,
    /// The line of the header.
    pub header_line: u64,
    pub batches: Box<dyn Iterator<Item = Result<Batch, ImportError>>>,
}

impl Source {
    /// Tells the format by the file's content, since historians give text exports any extension.
    pub fn open_file(path: &Path, settings: &Settings) -> Result<Self, ImportError> {
        let create_error = |cause: &dyn std::fmt::Display| ImportError::from_unreadable_file(path, cause);
        let mut file = File::open(path).map_err(|cause| create_error(&cause))?;
        let mut magic = Vec::new();
        (&file).take(4).read_to_end(&mut magic).and_then(|_| file.rewind()).map_err(|cause| create_error(&cause))?;
        match magic[..] {
            [] => Err(create_error(&"the file is empty")),
            [b'P', b'A', b'R', b'1'] => ParquetSource::open_file(file, path, settings),
            [b'P', b'K', 3, 4] | [0xd0, 0xcf, 0x11, 0xe0] | [0x1f, 0x8b, ..] => {
                Err(create_error(&"it is a spreadsheet or an archive; save it as CSV or Parquet"))
            }
            _ => CsvSource::open_file(file, path, settings),
        }
    }
}

/// Explains why `names`, found at `location`, are not the header that the task needs.
pub(crate) fn explain_layout_error(error: LayoutError, location: &str, names: &[String]) -> ImportError {
    match error {
        LayoutError::Ambiguous(cause) => {
            ImportError::new(ImportErrorKind::InvalidValue, format!("{location}: {cause}"))
        }
        LayoutError::NotHeader { missing_tag, setting, .. } => ImportError::new(
            ImportErrorKind::MissingColumn,
            format!(
                "{location}: the column {missing_tag:?} is missing; if it has another name, give that as \
                 format.{setting}. The columns are {}",
                describe_names(names)
            ),
        ),
    }
}
