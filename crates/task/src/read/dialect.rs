//! Decides what single cells leave open, by reading ahead until the file settles it.

use std::path::PathBuf;

use arrow_array::cast::AsArray;
use arrow_array::types::Float64Type;
use arrow_schema::DataType;

use super::number::Readings;
use super::source::{Batch, Source, get_cell};
use super::timestamp::{SLASHED_DATE, detect_unit, find_date_order, parse_numeric_timestamp};
use crate::ImportError;
use crate::format::{DateOrder, DecimalMark, TimestampUnit};
use crate::settings::Settings;

/// What a file leaves undecided stays `None`, and a cell that depends on it is refused as ambiguous.
#[derive(Clone, Copy)]
pub(crate) struct Dialect {
    pub decimal_mark: Option<DecimalMark>,
    pub date_order: Option<DateOrder>,
    pub timestamp_unit: Option<TimestampUnit>,
}

impl Dialect {
    pub fn from_settings(settings: &Settings) -> Self {
        let format = &settings.format;
        Self { decimal_mark: format.decimal_mark, date_order: format.date_order, timestamp_unit: format.timestamp_unit }
    }

    /// Returns one dialect for each path.
    pub fn detect_all(paths: &[PathBuf], settings: &Settings) -> Result<Vec<Self>, ImportError> {
        let detect_dialect = |path: &PathBuf| Self::from_source(Source::open_file(path, settings)?, settings);
        let mut dialects = paths.iter().map(detect_dialect).collect::<Result<Vec<_>, _>>()?;
        // One day's export can be ambiguous by itself, so it follows the other files if they agree.
        let mut orders: Vec<_> = dialects.iter().filter_map(|dialect| dialect.date_order).collect();
        orders.dedup();
        if let [order] = orders[..] {
            dialects.iter_mut().for_each(|dialect| dialect.date_order = Some(order));
        }
        Ok(dialects)
    }

    fn from_source(source: Source, settings: &Settings) -> Result<Self, ImportError> {
        let Source { layout, label, batches, .. } = source;
        let mut dialect = Self::from_settings(settings);
        let value_columns = layout.list_value_columns();
        for (batch_index, batch) in batches.enumerate() {
            let batch = batch?;
            let dates: Vec<_> = list_text_cells(&batch, layout.date.unwrap_or(layout.timestamp)).collect();
            if batch_index == 0 && dialect.timestamp_unit.is_none() {
                let sample = if batch.columns[&layout.timestamp].data_type().is_numeric() {
                    let numbers = batch.cast_column(layout.timestamp, &DataType::Float64, &label)?;
                    numbers.as_primitive::<Float64Type>().iter().flatten().collect()
                } else {
                    dates.iter().filter_map(|cell| parse_numeric_timestamp(cell)).collect()
                };
                dialect.timestamp_unit = detect_unit(sample, settings);
            }
            dialect.date_order = dialect.date_order.or_else(|| dates.iter().find_map(|cell| find_date_order(cell)));
            dialect.decimal_mark = dialect.decimal_mark.or_else(|| find_decimal_mark(&batch, &value_columns));

            let has_text_values = value_columns.iter().any(|&column| batch.find_text(column).is_some());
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
