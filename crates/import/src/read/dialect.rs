//! Decides what single cells leave open, by reading ahead until the file settles it.
//!
//! One `13/02/2024` makes dates day-first, and one `2,5` makes commas decimal. An unsettled `1.234` is a fraction only
//! in a comma-delimited file. A mark that another file settles separates thousands only if both have the same header.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use super::container::Visitor;
use super::number::Readings;
use super::numeric_time::{detect_unit, parse_numeric_timestamp};
use super::source::{Batch, FileLabel, Source, get_cell};
use super::timestamp::{SLASHED_DATE, find_date_order};
use crate::format::{DateOrder, DecimalMark, TimestampUnit};
use crate::settings::Settings;
use crate::{ImportError, LogFormat};

/// What a file leaves undecided stays `None`, and a cell that depends on it is refused as ambiguous.
#[derive(Clone, Copy)]
pub(crate) struct Dialect {
    pub decimal_mark: Option<DecimalMark>,
    /// Replaces `decimal_mark` for a cell with a comma.
    pub comma_cell_mark: Option<DecimalMark>,
    pub date_order: Option<DateOrder>,
    pub timestamp_unit: Option<TimestampUnit>,
    delimiter: u8,
}

/// What one document shows by itself.
struct Sample {
    dialect: Dialect,
    names: Vec<String>,
    /// Whether a value has a point or a comma. They are complete only while the decimal mark is undecided.
    has_point: bool,
    has_comma: bool,
}

/// Returns the value on which all of `values` agree.
fn find_unanimous_value<T: PartialEq>(mut values: impl Iterator<Item = T>) -> Option<T> {
    values.next().filter(|first| values.all(|value| value == *first))
}

impl Dialect {
    pub fn new(format: &LogFormat, delimiter: u8) -> Self {
        let LogFormat { decimal_mark, date_order, timestamp_unit, .. } = *format;
        Self { decimal_mark, comma_cell_mark: None, date_order, timestamp_unit, delimiter }
    }

    /// Returns the dialect of a typed source's column of numbers. A cell with a comma was stored while it was text.
    pub fn adapt_to_number_column(self, format: &LogFormat) -> Self {
        Self {
            decimal_mark: Some(DecimalMark::Point),
            comma_cell_mark: format.decimal_mark.or(self.decimal_mark),
            ..self
        }
    }

    /// Returns true if `1.234` could be either number. Locales with decimal commas do not delimit by commas.
    pub fn is_point_ambiguous(&self) -> bool {
        self.decimal_mark.is_none() && self.delimiter != b','
    }

    /// Returns the dialect of each readable document, by its path.
    pub fn detect_all(
        paths: &[PathBuf],
        visit_documents: fn(&Path, Visitor),
        settings: &Settings,
    ) -> HashMap<String, Self> {
        let mut samples = Vec::new();
        for path in paths {
            visit_documents(path, &mut |name, content| {
                // Reading the document reports its errors.
                let source = Source::open_document(name, content, settings);
                if let Ok(sample) = source.and_then(|source| Self::sample_source(source, settings)) {
                    samples.push((name.path.clone(), sample));
                }
            });
        }
        // One day's export can be ambiguous by itself, so it follows the other files if they agree.
        let date_order = find_unanimous_value(samples.iter().filter_map(|(_, sample)| sample.dialect.date_order));
        let mut marks = HashMap::<_, Vec<_>>::new();
        for (_, Sample { dialect, names, .. }) in &samples {
            for names in [Some(names), None] {
                marks.entry((dialect.delimiter, names)).or_default().extend(dialect.decimal_mark);
            }
        }
        let marks: HashMap<_, _> =
            marks.into_iter().map(|(key, marks)| (key, find_unanimous_value(marks.into_iter()))).collect();
        let complete_dialect = |Sample { dialect, names, has_point, has_comma }: &Sample| {
            let has_other_mark = |mark| if mark == DecimalMark::Point { *has_comma } else { *has_point };
            // Only another file of the same export can show that a mark separates thousands.
            let own_mark = marks[&(dialect.delimiter, Some(names))];
            let other_mark = marks[&(dialect.delimiter, None)].filter(|&mark| !has_other_mark(mark));
            let decimal_mark = dialect.decimal_mark.or(own_mark).or(other_mark);
            Self { date_order: dialect.date_order.or(date_order), decimal_mark, ..*dialect }
        };
        samples.iter().map(|(path, sample)| (path.clone(), complete_dialect(sample))).collect()
    }

    pub fn detect_decimal_mark(&mut self, batch: &Batch, settings: &Settings) {
        self.decimal_mark =
            self.decimal_mark.or_else(|| find_decimal_mark(batch, &list_shared_columns(batch, settings)));
    }

    /// Sets the mark of a typed source at a site with decimal commas. Returns true if a cell in the columns with
    /// `text_names` has decided. The comma applies to those unless they rule it out, so `4.104` is 4104.
    fn select_typed_mark(&mut self, batch: &Batch, text_names: &[String], settings: &Settings) -> bool {
        let mut columns = list_shared_columns(batch, settings);
        columns.retain(|&column| text_names.contains(&crate::normalize_name(&batch.layout.names[column])));
        let mut cells = columns.iter().flat_map(|&column| list_text_cells(batch, column));
        let has_mark = cells.any(|cell| cell.contains(['.', ',']) && Readings::parse_cell(cell).is_some());
        let default_mark = if has_mark { DecimalMark::Comma } else { DecimalMark::Point };
        self.decimal_mark = find_decimal_mark(batch, &columns).or(Some(default_mark));
        has_mark || columns.is_empty()
    }

    fn sample_source(source: Source, settings: &Settings) -> Result<Sample, ImportError> {
        let mut dialect = Self::new(source.get_format(settings), source.delimiter);
        // Only a text column of a typed source can have the decimal comma of the site's exports.
        let mut text_names = source.text_column_names.filter(|_| dialect.decimal_mark == Some(DecimalMark::Comma));
        let (mut names, mut has_point, mut has_comma) = (Vec::new(), false, false);
        for batch in source.batches {
            let batch = batch?;
            if batch.lines.is_empty() {
                continue;
            }
            let dates: Vec<_> = list_date_cells(&batch).collect();
            if dialect.timestamp_unit.is_none() {
                let sample = list_numeric_timestamps(&batch, &source.label)?;
                let tolerance_seconds = settings.tolerance_microseconds as f64 / 1e6;
                dialect.timestamp_unit = detect_unit(sample, settings.task.step_seconds, tolerance_seconds);
            }
            dialect.date_order = dialect.date_order.or_else(|| dates.iter().find_map(|cell| find_date_order(cell)));
            dialect.detect_decimal_mark(&batch, settings);
            text_names.take_if(|names| dialect.select_typed_mark(&batch, names, settings));
            names.clone_from(&batch.layout.names);
            let cells =
                list_shared_columns(&batch, settings).into_iter().flat_map(|column| list_text_cells(&batch, column));
            for cell in cells.filter(|cell| cell.contains(['.', ',']) && cell.contains(char::is_numeric)) {
                (has_point, has_comma) = (has_point || cell.contains('.'), has_comma || cell.contains(','));
            }

            let has_text_values =
                batch.layout.list_value_columns().iter().any(|&column| batch.find_text(column).is_some());
            let needs_order = dialect.date_order.is_none() && dates.iter().any(|cell| SLASHED_DATE.is_match(cell));
            let needs_mark = dialect.decimal_mark.is_none() || text_names.is_some();
            if !(needs_order || has_text_values && needs_mark) {
                break;
            }
        }
        Ok(Sample { dialect, names, has_point, has_comma })
    }
}

/// Returns the value columns that import reads too. A withheld one must not change how those are read.
fn list_shared_columns(batch: &Batch, settings: &Settings) -> Vec<usize> {
    let is_withheld = |tag_index: usize| settings.schema.fields[settings.tags[tag_index].field_index].is_withheld;
    let values = batch.layout.groups.iter().flat_map(|group| &group.values);
    values.filter(|value| !value.tag_index.is_some_and(is_withheld)).map(|value| value.column).collect()
}

fn list_date_cells(batch: &Batch) -> impl Iterator<Item = &str> {
    let columns = batch.layout.groups.iter().map(|group| group.date.unwrap_or(group.timestamp));
    columns.flat_map(|column| list_text_cells(batch, column))
}

pub(super) fn list_numeric_timestamps(batch: &Batch, label: &FileLabel) -> Result<Vec<f64>, ImportError> {
    let column = batch.layout.groups[0].timestamp;
    Ok(if batch.columns[&column].data_type().is_numeric() {
        batch.cast_to_numbers(column, label)?.iter().flatten().collect()
    } else {
        list_date_cells(batch).filter_map(parse_numeric_timestamp).collect()
    })
}

fn list_text_cells(batch: &Batch, column: usize) -> impl Iterator<Item = &str> {
    let cells = batch.find_text(column).into_iter();
    cells.flat_map(|cells| (0..batch.lines.len()).map(|index| get_cell(cells, index)))
}

/// Takes the majority, so that an error names the odd cell and not all the others.
fn find_decimal_mark(batch: &Batch, value_columns: &[usize]) -> Option<DecimalMark> {
    /// The most cells of one column that count toward the decimal mark.
    const MAX_CELL_COUNT_PER_COLUMN: usize = 50;
    let (mut point_count, mut comma_count) = (0, 0);
    for &column in value_columns {
        let cells = list_text_cells(batch, column).filter(|cell| cell.contains(['.', ',']));
        for mark in
            cells.filter_map(|cell| Readings::parse_cell(cell)?.find_decimal_mark()).take(MAX_CELL_COUNT_PER_COLUMN)
        {
            *if mark == DecimalMark::Point { &mut point_count } else { &mut comma_count } += 1;
        }
    }
    if comma_count > point_count { Some(DecimalMark::Comma) } else { (point_count > 0).then_some(DecimalMark::Point) }
}
