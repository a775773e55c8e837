//! Decides what single cells leave open, by reading ahead until the file settles it.

use std::collections::HashMap;
use std::path::PathBuf;

use super::container::visit_documents;
use super::number::Readings;
use super::numeric_time::{detect_unit, parse_numeric_timestamp};
use super::source::{Batch, Source, get_cell};
use super::timestamp::{SLASHED_DATE, find_date_order};
use crate::format::{DateOrder, DecimalMark, TimestampUnit};
use crate::settings::Settings;
use crate::{ImportError, LogFormat};

/// What a file leaves undecided stays `None`, and a cell that depends on it is refused as ambiguous.
#[derive(Clone, Copy)]
pub(crate) struct Dialect {
    pub decimal_mark: Option<DecimalMark>,
    pub date_order: Option<DateOrder>,
    pub timestamp_unit: Option<TimestampUnit>,
    delimiter: u8,
}

/// Returns the value on which all of `values` agree.
fn find_unanimous_value<T: PartialEq>(mut values: impl Iterator<Item = T>) -> Option<T> {
    values.next().filter(|first| values.all(|value| value == *first))
}

impl Dialect {
    pub fn new(format: &LogFormat, delimiter: u8) -> Self {
        let LogFormat { decimal_mark, date_order, timestamp_unit, .. } = *format;
        Self { decimal_mark, date_order, timestamp_unit, delimiter }
    }

    /// Returns true if `1.234` could be either number. Locales with decimal commas do not delimit by commas.
    pub fn is_point_ambiguous(&self) -> bool {
        self.decimal_mark.is_none() && self.delimiter != b','
    }

    /// Returns the dialect of each readable document, by its path.
    pub fn detect_all(paths: &[PathBuf], settings: &Settings) -> HashMap<String, Self> {
        let mut dialects = HashMap::new();
        for path in paths {
            visit_documents(path, &mut |name, content| {
                // Reading the document reports its errors.
                let source = Source::open_document(name, content, settings);
                if let Ok(dialect) = source.and_then(|source| Self::from_source(source, settings)) {
                    dialects.insert(name.path.clone(), dialect);
                }
            });
        }
        // One day's export can be ambiguous by itself, so it follows the other files if they agree.
        let date_order = find_unanimous_value(dialects.values().filter_map(|dialect| dialect.date_order));
        for delimiter in super::text::DELIMITERS {
            let mut group: Vec<_> = dialects.values_mut().filter(|dialect| dialect.delimiter == delimiter).collect();
            let decimal_mark = find_unanimous_value(group.iter().filter_map(|dialect| dialect.decimal_mark));
            for dialect in &mut group {
                dialect.date_order = dialect.date_order.or(date_order);
                dialect.decimal_mark = dialect.decimal_mark.or(decimal_mark);
            }
        }
        dialects
    }

    pub fn detect_decimal_mark(&mut self, batch: &Batch) {
        self.decimal_mark = self.decimal_mark.or_else(|| find_decimal_mark(batch, &batch.layout.list_value_columns()));
    }

    fn from_source(source: Source, settings: &Settings) -> Result<Self, ImportError> {
        let mut dialect = Self::new(source.get_format(settings), source.delimiter);
        for batch in source.batches {
            let batch = batch?;
            if batch.lines.is_empty() {
                continue;
            }
            let date_columns = batch.layout.groups.iter().map(|group| group.date.unwrap_or(group.timestamp));
            let dates: Vec<_> = date_columns.flat_map(|column| list_text_cells(&batch, column)).collect();
            if dialect.timestamp_unit.is_none() {
                let column = batch.layout.groups[0].timestamp;
                let sample = if batch.columns[&column].data_type().is_numeric() {
                    batch.cast_to_numbers(column, &source.label)?.iter().flatten().collect()
                } else {
                    dates.iter().filter_map(|cell| parse_numeric_timestamp(cell)).collect()
                };
                let tolerance_seconds = settings.tolerance_microseconds as f64 / 1e6;
                dialect.timestamp_unit = detect_unit(sample, settings.task.step_seconds, tolerance_seconds);
            }
            dialect.date_order = dialect.date_order.or_else(|| dates.iter().find_map(|cell| find_date_order(cell)));
            dialect.detect_decimal_mark(&batch);

            let has_text_values =
                batch.layout.list_value_columns().iter().any(|&column| batch.find_text(column).is_some());
            let needs_order = dialect.date_order.is_none() && dates.iter().any(|cell| SLASHED_DATE.is_match(cell));
            if !(needs_order || has_text_values && dialect.decimal_mark.is_none()) {
                break;
            }
        }
        Ok(dialect)
    }
}

fn list_text_cells(batch: &Batch, column: usize) -> impl Iterator<Item = &str> {
    let cells = batch.find_text(column).into_iter();
    cells.flat_map(|cells| (0..batch.lines.len()).map(|index| get_cell(cells, index)))
}

/// Takes the majority, so that an error names the odd cell and not all the others.
fn find_decimal_mark(batch: &Batch, value_columns: &[usize]) -> Option<DecimalMark> {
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
