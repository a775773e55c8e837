//! Turns value cells into numbers in the task's units, or into the marker that says why not.

use arrow_array::cast::AsArray;
use arrow_array::types::Float64Type;
use arrow_array::{Array, ArrayRef, Float64Array, StringArray};
use arrow_schema::DataType;

use super::layout::split_unit;
use super::number::{Readings, parse_boolean, parse_plain_number};
use super::source::{Batch, FileLabel, get_cell};
use crate::error::quote_cell;
use crate::format::DecimalMark;
use crate::schema::{Field, INVALID, MISSING, OUT_OF_RANGE};
use crate::settings::{FieldSettings, Settings};
use crate::units::{Conversion, is_expected_unit, is_other_unit};
use crate::{ImportError, ImportReport, WarningKind};

/// One column of a batch.
pub(crate) enum Cells {
    Text(StringArray),
    Numbers(Float64Array),
}

impl Cells {
    pub fn new(batch: &Batch, column: usize, label: &FileLabel) -> Result<Self, ImportError> {
        if let Some(cells) = batch.find_text(column) {
            return Ok(Self::Text(cells.clone()));
        }
        let numbers: ArrayRef = batch.cast_column(column, &DataType::Float64, label)?;
        Ok(Self::Numbers(numbers.as_primitive::<Float64Type>().clone()))
    }

    pub fn is_number(&self, index: usize) -> bool {
        match self {
            Self::Text(cells) => {
                Readings::parse_cell(get_cell(cells, index)).is_some_and(|number| number.suffix.is_empty())
            }
            Self::Numbers(numbers) => numbers.is_valid(index),
        }
    }
}

/// Decodes the cells of one field in one file.
pub(crate) struct CellDecoder<'a> {
    pub field: &'a Field,
    field_settings: &'a FieldSettings,
    decimal_mark: Option<DecimalMark>,
    label: &'a FileLabel,
}

impl<'a> CellDecoder<'a> {
    pub fn new(settings: &'a Settings, field_index: usize, mark: Option<DecimalMark>, label: &'a FileLabel) -> Self {
        let (field, field_settings) = (&settings.schema.fields[field_index], &settings.fields[field_index]);
        Self { field, field_settings, decimal_mark: mark, label }
    }

    /// Returns the column's values if decoding would leave every one unchanged, which is the usual case in Parquet.
    pub fn find_clean_values<'b>(&self, cells: &'b Cells) -> Option<&'b [f64]> {
        let (Cells::Numbers(numbers), Field { min, max, .. }) = (cells, self.field) else { return None };
        let FieldSettings { conversion, numeric_markers, .. } = self.field_settings;
        let is_clean = numbers.null_count() == 0
            && *conversion == Conversion::IDENTITY
            && numeric_markers.is_empty()
            && numbers.values().iter().fold(true, |is_clean, value| is_clean & (min <= value) & (value <= max));
        is_clean.then_some(numbers.values())
    }

    #[inline(always)]
    pub fn decode_cell(
        &self,
        cells: &Cells,
        index: usize,
        line: u64,
        report: &mut ImportReport,
    ) -> Result<f64, ImportError> {
        let number = match cells {
            Cells::Numbers(numbers) if numbers.is_null(index) => MISSING,
            Cells::Numbers(numbers) => numbers.value(index),
            Cells::Text(cells) => match parse_plain_number(get_cell(cells, index), self.decimal_mark) {
                Some(number) => number,
                None => self.decode_text(get_cell(cells, index), line, report)?,
            },
        };
        let value = self.field_settings.decode_number(self.field, number);
        if value == OUT_OF_RANGE {
            self.warn_out_of_range(self.field_settings.conversion.convert_value(number), line, report);
        }
        Ok(value)
    }

    #[cold]
    fn warn_out_of_range(&self, value: f64, line: u64, report: &mut ImportReport) {
        let Field { name, min, max, .. } = self.field;
        report.add_warning(WarningKind::OutOfRange, Some(name), || {
            let (location, value, min, max) = (self.label.describe_line(line), value as f32, *min as f32, *max as f32);
            format!("{location}: {name} is {value:?}, outside the task's range of {min:?} to {max:?}")
        });
    }

    #[cold]
    fn decode_text(&self, cell: &str, line: u64, report: &mut ImportReport) -> Result<f64, ImportError> {
        let FieldSettings { markers, unit, .. } = self.field_settings;
        if cell.is_empty() {
            return Ok(MISSING);
        }
        if markers.iter().any(|marker| marker.matches_text(cell)) {
            return Ok(INVALID);
        }
        if let Some(value) = parse_boolean(cell) {
            return Ok(value);
        }
        if let Some(readings) = Readings::parse_cell(cell) {
            self.check_unit(readings.suffix, line)?;
            if readings.suffix.is_empty() || is_expected_unit(readings.suffix, unit.as_deref()) {
                let value = readings.select_value(cell, self.decimal_mark);
                return value.map_err(|cause| self.create_error(line, &format!("{} {cause}", quote_cell(cell))));
            }
        }
        report.add_warning(WarningKind::StatusText, Some(&self.field.name), || {
            format!("{}: {} is {}, not a number", self.label.describe_line(line), self.field.name, quote_cell(cell))
        });
        Ok(INVALID)
    }

    /// Refuses a header, unit row or cell suffix that names another unit than the settings expect.
    pub fn check_unit(&self, text: &str, line: u64) -> Result<(), ImportError> {
        let symbol = split_unit(text).map_or(text, |(_, symbol)| symbol);
        match &self.field_settings.unit {
            Some(expected) if is_other_unit(symbol, expected) => {
                let remedy = format!("set format.columns.{}.unit", self.field.name);
                Err(self.create_error(line, &format!("is in {symbol}, but {expected} is expected; {remedy}")))
            }
            _ => Ok(()),
        }
    }

    /// Text in brackets that is no known unit may be a remark, so it is only a warning.
    pub fn check_header_unit(&self, header: &str, line: u64, report: &mut ImportReport) -> Result<(), ImportError> {
        let Some((_, symbol)) = split_unit(header) else { return Ok(()) };
        self.check_unit(header, line)?;
        if let Some(expected) = &self.field_settings.unit
            && !symbol.eq_ignore_ascii_case(expected)
            && !is_expected_unit(symbol, Some(expected))
        {
            let (name, location) = (&self.field.name, self.label.describe_line(line));
            report.add_warning(WarningKind::UnknownUnit, Some(name), || {
                format!(
                    "{location}: the column {} is read as {expected}; if it has another unit, set \
                     format.columns.{name}.scale",
                    quote_cell(header)
                )
            });
        }
        Ok(())
    }

    fn create_error(&self, line: u64, cause: &str) -> ImportError {
        self.label.create_error(line, format!("{} {cause}", self.field.name)).with_task_column(&self.field.name)
    }
}
