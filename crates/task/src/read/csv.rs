//! Delimited text. The header is the first line that names the task's columns, and it decides the delimiter.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::sync::Arc;

use arrow_array::ArrayRef;
use arrow_array::builder::StringBuilder;
use encoding_rs_io::DecodeReaderBytesBuilder;

use super::layout::{Layout, LayoutError};
use super::source::{BATCH_ROW_COUNT, Batch, FileLabel, Source, explain_layout_error, trim_cell};
use crate::settings::Settings;
use crate::{ImportError, ImportErrorKind};

const DELIMITERS: [u8; 4] = *b",;\t|";
const MAX_HEADER_LINE: u64 = 100;
/// Bounds the memory that a file without line ends, or with an unclosed quote, can take.
pub(crate) const MAX_RECORD_BYTES: u64 = 1 << 20;

pub(crate) struct CsvSource {
    reader: csv::Reader<std::io::Take<Box<dyn Read>>>,
    label: FileLabel,
    header_line: u64,
    column_count: usize,
    used_columns: Vec<usize>,
}

impl CsvSource {
    pub fn open_file(file: File, path: &Path, settings: &Settings) -> Result<Source, ImportError> {
        let label = FileLabel { name: path.display().to_string(), position_noun: "line" };
        let mut text = open_text(file, settings);
        let (layout, delimiter, header_line) = find_header(&mut text, &label, settings)?;
        let text: Box<dyn Read> = Box::new(text);
        let batches = Box::new(Self {
            reader: create_parser(delimiter).from_reader(text.take(0)),
            label: label.clone(),
            header_line,
            column_count: layout.names.len(),
            used_columns: layout.list_used_columns(),
        });
        Ok(Source { label, layout, header_line, batches })
    }

    fn read_batch(&mut self) -> Result<Option<Batch>, ImportError> {
        let create_builder = || StringBuilder::with_capacity(BATCH_ROW_COUNT, 16 * BATCH_ROW_COUNT);
        let mut builders: Vec<_> = self.used_columns.iter().map(|_| create_builder()).collect();
        let (mut batch, mut record) = (Batch::default(), csv::StringRecord::new());
        while batch.lines.len() + batch.truncated_lines.len() < BATCH_ROW_COUNT {
            let Some(line) = self.read_record(&mut record)? else { break };
            let is_empty = |cell: &str| trim_cell(cell).is_empty();
            if record.iter().all(is_empty) {
                continue;
            }
            if record.len() > self.column_count && !record.iter().skip(self.column_count).all(is_empty) {
                let counts = format!("the row has {} fields, but the header has {}", record.len(), self.column_count);
                return Err(self
                    .label
                    .create_error(line, format!("{counts}; quote values that contain the delimiter")));
            }
            if self.used_columns.last().is_some_and(|&column| column >= record.len()) {
                batch.truncated_lines.push(line);
                continue;
            }
            for (builder, &column) in builders.iter_mut().zip(&self.used_columns) {
                builder.append_value(&record[column]);
            }
            batch.lines.push(line);
        }
        let columns = builders.iter_mut().map(|builder| Arc::new(builder.finish()) as ArrayRef);
        batch.columns = self.used_columns.iter().copied().zip(columns).collect();
        Ok((!batch.lines.is_empty() || !batch.truncated_lines.is_empty()).then_some(batch))
    }

    /// Returns the line on which the record starts.
    fn read_record(&mut self, record: &mut csv::StringRecord) -> Result<Option<u64>, ImportError> {
        let start_line = self.reader.position().line();
        self.reader.get_mut().set_limit(MAX_RECORD_BYTES);
        let result = self.reader.read_record(record);
        let create_error = |cause: &str| self.label.create_error(self.header_line + start_line, cause);
        if self.reader.get_ref().limit() == 0 {
            return Err(create_error("the row is longer than 1 MiB; check for an unclosed quote"));
        }
        if !result.map_err(|cause| create_error(&cause.to_string()))? {
            return Ok(None);
        }
        let end_line = self.reader.position().line() - 1;
        if end_line == start_line {
            return Ok(Some(self.header_line + end_line));
        }
        // A stray quote swallows the following rows into one field. A multi-line comment has no such rows in it.
        let is_row = |text: &str| {
            DELIMITERS.iter().any(|&delimiter| text.matches(char::from(delimiter)).count() + 1 >= self.column_count)
        };
        if record.iter().any(|cell| cell.ends_with('\n') && record.len() < self.column_count)
            || record.iter().flat_map(|cell| cell.lines().skip(1)).any(is_row)
        {
            return Err(create_error("a quote is not closed"));
        }
        Ok(Some(self.header_line + end_line - record.as_slice().matches('\n').count() as u64))
    }
}

impl Iterator for CsvSource {
    type Item = Result<Batch, ImportError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_batch().transpose()
    }
}

/// Returns `input` as UTF-8 in which every line ends in LF, the last one included.
pub(crate) fn open_text<R: Read>(input: R, settings: &Settings) -> impl BufRead + use<R> {
    let decoder = DecodeReaderBytesBuilder::new().encoding(Some(settings.encoding)).bom_override(true).build(input);
    BufReader::new(LineEndNormalizer { input: decoder, follows_return: false }.chain(&b"\n"[..]))
}

/// Returns `None` for an empty line.
pub(crate) fn split_line(line: &[u8], delimiter: u8) -> Option<csv::StringRecord> {
    create_parser(delimiter).from_reader(line).records().next()?.ok()
}

fn create_parser(delimiter: u8) -> csv::ReaderBuilder {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    builder
}

/// Returns the layout, the delimiter and the header's line.
pub(crate) fn find_header(
    text: &mut impl BufRead,
    label: &FileLabel,
    settings: &Settings,
) -> Result<(Layout, u8, u64), ImportError> {
    let create_error = |cause: &dyn std::fmt::Display| {
        ImportError::new(ImportErrorKind::UnreadableFile, format!("cannot read {}: {cause}", label.name))
    };
    let (mut best_candidate, mut has_ended) = (None, false);
    let mut text = text.take(MAX_RECORD_BYTES);
    for line in 1..=MAX_HEADER_LINE {
        let mut bytes = Vec::new();
        has_ended = text.read_until(b'\n', &mut bytes).map_err(|cause| create_error(&cause))? == 0;
        if text.limit() == 0 {
            best_candidate.get_or_insert(((0, 0), create_error(&"its first line is longer than 1 MiB")));
            break;
        }
        for delimiter in DELIMITERS {
            let Some(record) = split_line(&bytes, delimiter) else { continue };
            let names: Vec<_> = record.iter().map(|name| trim_cell(name.trim_start_matches('#')).to_string()).collect();
            let error = match Layout::from_header(&names, settings) {
                Ok(layout) => return Ok((layout, delimiter, line)),
                Err(error) => error,
            };
            let rank = match error {
                LayoutError::NotHeader { match_count, .. } => (match_count, names.len()),
                LayoutError::Ambiguous(_) => (usize::MAX, 0),
            };
            if best_candidate.as_ref().is_none_or(|(best_rank, _)| rank > *best_rank) {
                best_candidate = Some((rank, explain_layout_error(error, &label.describe_line(line), &names)));
            }
        }
    }
    let has_reached_line_limit = !has_ended && text.limit() > 0;
    Err(match best_candidate {
        Some(((0, _), error)) if has_reached_line_limit => {
            ImportError::new(error.kind, format!("{error}. None of the first {MAX_HEADER_LINE} lines is a header"))
        }
        Some((_, error)) => error,
        None if has_reached_line_limit => {
            create_error(&format!("none of the first {MAX_HEADER_LINE} lines is a header"))
        }
        None => create_error(&"it is empty"),
    })
}

/// Turns CRLF and CR into LF, because the CSV parser counts only LF as a line.
struct LineEndNormalizer<R> {
    input: R,
    follows_return: bool,
}

impl<R: Read> Read for LineEndNormalizer<R> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        loop {
            let read_count = self.input.read(buffer)?;
            if !self.follows_return && !buffer[..read_count].contains(&b'\r') {
                return Ok(read_count);
            }
            let mut kept_count = 0;
            for index in 0..read_count {
                let byte = buffer[index];
                buffer[kept_count] = if byte == b'\r' { b'\n' } else { byte };
                kept_count += usize::from(!(self.follows_return && byte == b'\n'));
                self.follows_return = byte == b'\r';
            }
            if kept_count > 0 || read_count == 0 {
                return Ok(kept_count);
            }
        }
    }
}
