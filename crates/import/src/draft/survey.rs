//! Reads exports once, and keeps an evenly spaced sample of each tag's cells as text.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{BufReader, Read};
use std::path::PathBuf;

use super::header::{ExportHeader, get_cell};
use crate::files::LogFiles;
use crate::read::arrays::convert_to_text;
use crate::read::container::{Content, DocumentName, visit_documents};
use crate::read::csv::{MAX_DATED_LINE_COUNT, MAX_HEADER_LINE};
use crate::read::parquet::ParquetFile;
use crate::read::text::{DELIMITERS, LineReader, MAX_LINE_BYTES, Record, TextEncoding, has_invalid_bytes};
use crate::read::time_spelling::DateJoiner;
use crate::read::timestamp::has_clock_time;
use crate::{ImportError, ImportErrorKind};

/// The most samples that are kept of one tag.
const MAX_SAMPLE_COUNT: usize = 1024;
/// The most tags in an export. With `MAX_SAMPLE_COUNT`, it bounds the memory at about 400 MB.
const MAX_TAG_COUNT: usize = 2000;
/// The most distinct quality cells or sources that are counted.
const MAX_QUALITY_COUNT: usize = 100;
/// The longest cell that can be a timestamp or a number.
const MAX_CELL_BYTES: usize = 100;

pub(super) struct Reading {
    pub time: String,
    pub value: String,
}

/// A reading and the one that follows it in the file, in the same series.
pub(super) struct Sample {
    pub reading: Reading,
    pub next: Option<Reading>,
    /// `None` if the tag has no quality column.
    pub quality: Option<String>,
}

#[derive(Default)]
pub(super) struct TagSample {
    pub name: String,
    /// The tag's cell in a row or column of units.
    pub unit: String,
    pub samples: Vec<Sample>,
    reading_count: usize,
    /// One in `2^halving_count` readings is sampled.
    halving_count: u32,
    /// The series of the newest sample, until that has its successor.
    open_series: Option<String>,
}

#[derive(Default)]
pub(super) struct Survey {
    pub timestamp_names: Vec<String>,
    pub series_name: Option<String>,
    /// The values of keys such as `tag_column` under `[format]`.
    pub column_settings: BTreeMap<&'static str, String>,
    pub qualities: Vec<String>,
    pub has_file_without_quality: bool,
    /// The name of a column that may say which source a row is from, and the row count of each source.
    pub sources: Option<(String, BTreeMap<String, usize>)>,
    /// A column's name, by the tag that a legend gives it.
    pub legend_names: HashMap<String, String>,
    pub tags: Vec<TagSample>,
    /// The names of the wide layouts' value columns, empty ones included.
    pub column_names: BTreeSet<String>,
    tag_indexes: HashMap<String, usize>,
    date_joiner: DateJoiner,
    /// Whether a file is delimited by another character than the comma.
    pub has_other_delimiter: bool,
    pub skipped_files: Vec<String>,
}

impl Survey {
    pub fn from_files(paths: &[PathBuf], encoding: TextEncoding) -> Result<Self, ImportError> {
        let files = LogFiles::from_paths(paths)?;
        let (mut survey, mut errors) = (Self { skipped_files: files.skipped, ..Self::default() }, Vec::new());
        for path in &files.paths {
            visit_documents(path, &mut |name, content| {
                let result = match content {
                    Ok(Content::Text(input)) => survey.read_text(input, name, encoding, None),
                    Ok(Content::Sheet(input)) => survey.read_text(input, name, encoding, Some(b',')),
                    Ok(Content::Parquet(file)) => {
                        ParquetFile::open_file(file, &name.path).and_then(|file| survey.read_parquet(file, name))
                    }
                    Err(cause) => Err(ImportError::from_unreadable_file(&name.path, cause)),
                };
                errors.extend(result.err());
            });
        }
        if errors.iter().any(|error| survey.tags.is_empty() || !error.is_skippable) {
            return Err(ImportError::combine_errors(errors));
        }
        survey.skipped_files.extend(errors.iter().map(ToString::to_string));
        Ok(survey)
    }

    fn read_text(
        &mut self,
        input: impl Read,
        DocumentName { path: name, stem }: &DocumentName,
        encoding: TextEncoding,
        delimiter: Option<u8>,
    ) -> Result<(), ImportError> {
        let create_error = |cause| ImportError::from_unreadable_file(name, cause);
        let mut lines = LineReader::new(BufReader::new(input), encoding).map_err(create_error)?;
        let (mut first_lines, mut byte_count) = (Vec::new(), 0);
        let mut dated_count = 0;
        while lines.line < MAX_HEADER_LINE + 100
            && dated_count < 2 * MAX_DATED_LINE_COUNT
            && byte_count <= MAX_LINE_BYTES
            && lines.read_line().map_err(create_error)?
        {
            byte_count += lines.text.len();
            dated_count += usize::from(has_clock_time(&lines.text));
            first_lines.push(lines.text.clone());
        }
        let mut record = Record::new(delimiter.unwrap_or_else(|| detect_delimiter(&first_lines)));
        self.has_other_delimiter |= record.delimiter != b',';
        let split_line = |line: &String| if record.split_text(line) { record.list_names() } else { Vec::new() };
        let rows: Vec<_> = first_lines.iter().map(split_line).collect();
        let header = self.find_header(&rows, name, stem)?;
        let count_fields =
            |row: &Vec<String>| row.iter().rposition(|cell| !cell.is_empty()).map_or(0, |index| index + 1);
        let data_rows = rows[header.row_index + 1..].iter().filter(|row| row.iter().any(|cell| has_clock_time(cell)));
        // Import refuses such rows, whose columns may all be shifted.
        if let Some(count) = data_rows.map(count_fields).min().filter(|count| *count > header.names.len()) {
            let cause =
                format!("the rows have {count} fields, but the header has {}; name each column", header.names.len());
            return Err(ImportError::from_unreadable_file(name, cause));
        }
        for row in &rows[header.row_index + 1..] {
            self.add_row(&header, |column| get_cell(row, column), name)?;
        }
        while lines.read_line().map_err(create_error)? {
            if record.split_text(&lines.text) {
                self.add_row(&header, |column| record.get_cell(column).trim(), name)?;
            }
        }
        Ok(())
    }

    fn read_parquet(
        &mut self,
        file: ParquetFile,
        DocumentName { path: name, stem }: &DocumentName,
    ) -> Result<(), ImportError> {
        let (names, units) = (file.list_names(), file.list_units());
        // Formatting a number costs far more than reading it, so a large file contributes the start of each batch.
        let max_row_count = (1 << 28) / file.count_rows().max(1) + 64;
        let mut header = None;
        for columns in file.read_columns((0..names.len()).collect())? {
            let columns = columns?;
            let row_count = columns.first().map_or(0, |column| column.len()).min(max_row_count as usize);
            let columns: Vec<_> = columns.iter().map(|column| convert_to_text(&column.slice(0, row_count))).collect();
            for index in 0..row_count {
                let cells = columns.iter().map(|cells| cells.as_ref().map_or("", |cells| cells.value(index)));
                let row: Vec<_> = cells.map(String::from).collect();
                let header = match &mut header {
                    Some(header) => header,
                    None => {
                        header.insert(self.find_header(&[names.clone(), units.clone(), row.clone()], name, stem)?)
                    }
                };
                self.add_row(header, |column| &row[column], name)?;
            }
        }
        Ok(())
    }

    fn find_header(&mut self, rows: &[Vec<String>], name: &str, stem: &str) -> Result<ExportHeader, ImportError> {
        let Some(header) = ExportHeader::from_rows(rows, stem) else {
            let is_utf_16 = rows.iter().flatten().any(|cell| cell.contains('\0'));
            let hint = if is_utf_16 { "; if it is UTF-16 text, pass --encoding utf-16le" } else { "" };
            return Err(ImportError::from_unreadable_file(
                name,
                format!("it has no header with a time column, followed by rows{hint}"),
            ));
        };
        let get_name = |column: Option<usize>| Some(header.names[column?].clone());
        self.timestamp_names.extend(get_name(header.timestamp).filter(|name| !self.timestamp_names.contains(name)));
        self.series_name = self.series_name.take().or(get_name(header.series));
        self.column_names.extend(header.values.iter().map(|columns| columns.name.clone()));
        self.legend_names.extend(header.legend_names.iter().cloned());
        let first_values = header.values.first();
        for (key, column) in [
            ("date_column", header.date),
            ("tag_column", header.tag),
            ("value_column", header.tag.and(first_values).map(|columns| columns.value)),
        ] {
            self.column_settings.extend(get_name(column).map(|name| (key, name)));
        }
        self.column_settings.extend(header.quality_name.clone().map(|name| ("quality_column", name)));
        self.has_file_without_quality |= header.quality_name.is_none();
        self.tags.iter_mut().for_each(|tag| tag.open_series = None);
        Ok(header)
    }

    fn add_row<'a>(
        &mut self,
        header: &ExportHeader,
        get_text: impl Fn(usize) -> &'a str,
        file_name: &str,
    ) -> Result<(), ImportError> {
        let get_optional = |column: Option<usize>| column.map_or("", &get_text);
        let (series, date) = (get_optional(header.series.or(header.identity)), get_optional(header.date));
        if let Some(column) = header.identity.filter(|_| header.series.is_none() && !series.is_empty()) {
            let (_, counts) = self.sources.get_or_insert_with(|| (header.names[column].clone(), BTreeMap::new()));
            if let Some(count) = counts.get_mut(series) {
                *count += 1;
            } else if counts.len() < MAX_QUALITY_COUNT {
                counts.insert(series.into(), 1);
            }
        }
        // A column with a new cell in each row names no source.
        let is_row_id = self.sources.as_ref().is_some_and(|(_, counts)| counts.len() == MAX_QUALITY_COUNT);
        let series = if is_row_id && header.series.is_none() { "" } else { series };
        for columns in &header.values {
            let (time, value, quality) =
                (get_text(columns.timestamp), get_text(columns.value), get_optional(columns.quality));
            let is_too_long = [date, time, value, quality].iter().any(|cell| cell.len() > MAX_CELL_BYTES);
            if value.is_empty() || is_too_long || !time.bytes().any(|byte| byte.is_ascii_digit()) {
                continue;
            }
            let is_new_quality = columns.quality.is_some() && !self.qualities.iter().any(|known| known == quality);
            if self.qualities.len() < MAX_QUALITY_COUNT && is_new_quality {
                self.qualities.push(quality.into());
            }
            let name = header.tag.map_or(columns.name.as_str(), |column| get_text(column));
            let unit = header.unit.map_or(get_cell(&header.units, columns.value), |column| get_text(column));
            let joined_time = header.date.map(|column| self.date_joiner.join_cells(column, date, time));
            let tag = self.find_tag(name, unit, file_name)?;
            let create_reading =
                || Reading { time: joined_time.as_deref().unwrap_or(time).into(), value: value.into() };
            if tag.open_series.take_if(|open_series| open_series == series).is_some() {
                tag.samples.last_mut().expect("a sample is open").next = Some(create_reading());
            }
            if tag.reading_count.trailing_zeros() >= tag.halving_count {
                if tag.samples.len() == MAX_SAMPLE_COUNT {
                    tag.samples = std::mem::take(&mut tag.samples).into_iter().step_by(2).collect();
                    tag.halving_count += 1;
                }
                tag.samples.push(Sample {
                    reading: create_reading(),
                    next: None,
                    quality: columns.quality.map(|_| quality.into()),
                });
                tag.open_series = Some(series.into());
            }
            tag.reading_count += 1;
        }
        Ok(())
    }

    fn find_tag(&mut self, name: &str, unit: &str, file_name: &str) -> Result<&mut TagSample, ImportError> {
        if let Some(&index) = self.tag_indexes.get(name) {
            return Ok(&mut self.tags[index]);
        }
        if has_invalid_bytes(name) || has_invalid_bytes(unit) {
            let message = format!(
                "{file_name}: the name or unit of {} has bytes that are not valid in the file's encoding; pass \
                 --encoding, for example windows-1252, which becomes format.encoding",
                crate::error::quote_cell(name)
            );
            return Err(ImportError::new(ImportErrorKind::InvalidEncoding, message));
        }
        if self.tags.len() == MAX_TAG_COUNT {
            let message = format!(
                "{file_name}: the export has over {MAX_TAG_COUNT} tags; export only those of the plant's control"
            );
            return Err(ImportError::new(ImportErrorKind::TooLarge, message));
        }
        self.tag_indexes.insert(name.into(), self.tags.len());
        self.tags.push(TagSample { name: name.into(), unit: unit.into(), ..TagSample::default() });
        Ok(self.tags.last_mut().expect("a tag was pushed"))
    }
}

/// Returns the delimiter that most lines have. The comma comes last, since it may also be a decimal mark.
fn detect_delimiter(lines: &[String]) -> u8 {
    let line_count = lines.iter().filter(|line| !line.trim().is_empty()).count();
    let count_lines = |&delimiter: &u8| lines.iter().filter(|line| line.contains(char::from(delimiter))).count();
    let others = DELIMITERS.into_iter().filter(|&delimiter| delimiter != b',');
    others.max_by_key(count_lines).filter(|delimiter| 2 * count_lines(delimiter) > line_count).unwrap_or(b',')
}
