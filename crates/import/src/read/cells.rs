//! Turns value cells into numbers in the task's units, or into the marker that says why not.

use arrow_array::{Array, Float64Array, StringArray};
use unicode_normalization::UnicodeNormalization;

use super::RawRows;
use super::dialect::Dialect;
use super::number::{Readings, is_number, parse_boolean, parse_plain_number};
use super::source::{Batch, FileLabel, get_cell};
use crate::error::quote_cell;
use crate::schema::{Field, INVALID, MISSING, OUT_OF_RANGE};
use crate::settings::{FieldSettings, Settings};
use crate::units::{Conversion, StatedUnit, find_conversion, is_known_unit, is_same_unit, is_unit_suffix};
use crate::{ImportError, ImportErrorKind, ImportReport, SUBSTITUTED_SUFFIX, WarningKind};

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
        batch.cast_to_numbers(column, label).map(Self::Numbers)
    }

    pub fn is_number(&self, index: usize) -> bool {
        match self {
            Self::Text(cells) => is_number(get_cell(cells, index)),
            Self::Numbers(numbers) => numbers.is_valid(index),
        }
    }
}

/// Decodes the cells of one tag in one file.
pub(crate) struct CellDecoder<'a> {
    pub field: &'a Field,
    settings: &'a Settings,
    tag_index: usize,
    tag: &'a FieldSettings,
    /// The conversion from the unit that the file states, or else from the tag's.
    conversion: Conversion,
    /// Whether neither the site nor the header gives a unit, although the task does.
    lacks_unit: bool,
    dialect: Dialect,
    label: &'a FileLabel,
}

impl<'a> CellDecoder<'a> {
    pub fn new(
        settings: &'a Settings,
        tag_index: usize,
        stated_conversion: Option<Conversion>,
        dialect: Dialect,
        label: &'a FileLabel,
    ) -> Self {
        let tag = &settings.tags[tag_index];
        let conversion = stated_conversion.unwrap_or(tag.conversion);
        let lacks_unit = stated_conversion.is_none() && tag.is_unit_undeclared;
        Self {
            field: &settings.schema.fields[tag.field_index],
            settings,
            tag_index,
            tag,
            conversion,
            lacks_unit,
            dialect,
            label,
        }
    }

    /// Returns the column's values if decoding would leave every one unchanged, which is the usual case in Parquet.
    pub fn find_clean_values<'b>(&self, cells: &'b Cells, rows: &mut RawRows) -> Option<&'b [f64]> {
        let (Cells::Numbers(numbers), Field { min, max, .. }) = (cells, self.field) else { return None };
        let is_clean = numbers.null_count() == 0
            && self.conversion == Conversion::IDENTITY
            && self.tag.numeric_markers.is_empty()
            && numbers.values().iter().fold(true, |is_clean, value| is_clean & (min <= value) & (value <= max));
        if is_clean && self.lacks_unit {
            numbers
                .values()
                .iter()
                .step_by(16)
                .for_each(|&number| rows.unit_usages[self.tag_index].unitless_mean.add_value(number));
        }
        is_clean.then_some(numbers.values())
    }

    #[inline(always)]
    pub fn decode_cell(&self, cells: &Cells, index: usize, line: u64, rows: &mut RawRows) -> f64 {
        let (number, cell_conversion) = match cells {
            Cells::Numbers(numbers) if numbers.is_null(index) => return MISSING,
            Cells::Numbers(numbers) => (numbers.value(index), None),
            Cells::Text(cells) => {
                let cell = get_cell(cells, index);
                match parse_plain_number(cell, self.dialect.decimal_mark) {
                    Some(number) if !(self.dialect.is_point_ambiguous() && cell.contains('.')) => {
                        rows.unit_usages[self.tag_index].has_plain_cell = true;
                        (number, None)
                    }
                    _ => self.decode_text(cell, line, rows),
                }
            }
        };
        let conversion = cell_conversion.unwrap_or(self.conversion);
        let value = self.tag.convert_number(self.field, number, conversion);
        rows.unit_usages[self.tag_index].is_analog |= value.is_finite() && number != 0.0 && number != 1.0;
        if self.lacks_unit && cell_conversion.is_none() && value < INVALID {
            rows.unit_usages[self.tag_index].unitless_mean.add_value(conversion.convert_value(number));
        } else if self.tag.is_unit_undeclared && value.is_finite() {
            rows.unit_usages[self.tag_index].stated_mean.add_value(value);
        }
        if value == OUT_OF_RANGE {
            let reading = conversion.convert_value(number);
            self.warn_out_of_range(reading, line, &mut rows.report);
            return self.tag.invalidate_unbounded_side(self.field, value, reading);
        }
        value
    }

    #[cold]
    fn warn_out_of_range(&self, value: f64, line: u64, report: &mut ImportReport) {
        let Field { name, min, max, .. } = self.field;
        report.add_warning(WarningKind::OutOfRange, Some(name), || {
            let (location, value, min, max) = (self.label.describe_line(line), value as f32, *min as f32, *max as f32);
            format!("{location}: {name} is {value:?}, outside the task's range of {min:?} to {max:?}")
        });
    }

    /// Returns the number or marker in `cell`, and the conversion from the unit that the cell states.
    #[cold]
    fn decode_text(&self, cell: &str, line: u64, rows: &mut RawRows) -> (f64, Option<Conversion>) {
        let invalid = (INVALID, None);
        if cell.is_empty() {
            return (MISSING, None);
        }
        if let Some(number) = cell.strip_suffix(SUBSTITUTED_SUFFIX) {
            if !self.settings.is_sensor(self.field) {
                return self.decode_text(number, line, rows);
            }
            rows.report.add_warning(WarningKind::StatusText, Some(&self.field.name), || {
                format!(
                    "{}: {} was entered by hand or is at a limit; if it is no measurement, such as a price, give its \
                     entry of source.nodes max_age_seconds = inf",
                    self.label.describe_line(line),
                    self.field.name
                )
            });
            return invalid;
        }
        let has_fullwidth_digits = cell.contains(|character| ('０'..='９').contains(&character));
        if has_fullwidth_digits {
            return self.decode_text(&cell.nfkc().collect::<String>(), line, rows);
        }
        let is_marker = self.tag.markers.iter().any(|marker| marker.matches_text(cell));
        if is_marker || !self.label.check_encoding(cell, line, &mut rows.report) {
            return invalid;
        }
        let is_dimension = |unit: &str| is_known_unit(unit) && !is_same_unit(unit, "fraction");
        let has_dimension = self.field.unit.as_deref().is_some_and(is_dimension) && !self.tag.is_scaled;
        let is_analog = rows.unit_usages[self.tag_index].is_analog && (self.field.min < 0.0 || self.field.max > 1.0);
        if let Some(value) = parse_boolean(cell).filter(|_| !has_dimension && !is_analog) {
            return (value, None);
        }
        let is_unit = |symbol: &str| is_unit_suffix(symbol) || self.field.unit.as_deref() == Some(symbol);
        let Some(readings) = Readings::parse_cell(cell).filter(|number| is_unit(number.suffix)) else {
            rows.report.add_warning(WarningKind::StatusText, Some(&self.field.name), || {
                format!("{}: {} is {}, not a number", self.label.describe_line(line), self.field.name, quote_cell(cell))
            });
            return invalid;
        };
        let usage = &mut rows.unit_usages[self.tag_index];
        usage.has_plain_cell |= readings.suffix.is_empty();
        if readings.suffix.eq_ignore_ascii_case("K") && (self.field.unit.is_none() || self.tag.is_scaled) {
            usage.unconverted_suffix_location.get_or_insert_with(|| self.label.describe_line(line));
        }
        // Import never reads a withheld column, so nothing has required it to have the mark of the others.
        let own_mark = readings.find_decimal_mark().filter(|_| self.field.is_withheld);
        let mark =
            own_mark.or(self.dialect.comma_cell_mark.filter(|_| cell.contains(','))).or(self.dialect.decimal_mark);
        match readings.select_value(cell, mark, self.dialect.is_point_ambiguous()) {
            Ok(number) => (number, self.resolve_unit(StatedUnit::from_cell(readings.suffix), line, rows)),
            Err(_) if self.field.is_withheld => invalid,
            Err(cause) => {
                self.add_error(ImportErrorKind::InvalidValue, line, &format!("{} {cause}", quote_cell(cell)), rows);
                invalid
            }
        }
    }

    /// Returns the conversion for a column's `name` and for its `cell` in a row or column of units.
    pub fn resolve_header_unit(&self, name: &str, cell: &str, line: u64, rows: &mut RawRows) -> Option<Conversion> {
        if !(self.label.check_encoding(name, line, &mut rows.report)
            && self.label.check_encoding(cell, line, &mut rows.report))
        {
            return None;
        }
        let name_unit = StatedUnit::from_name(name, self.field.unit.as_deref()).filter(|_| name != self.field.name);
        let cell_unit = StatedUnit::from_cell(cell);
        if let (Some(first), Some(second)) = (name_unit, cell_unit)
            && first.is_certain
            && is_known_unit(first.symbol)
            && !is_same_unit(first.symbol, second.symbol)
        {
            let cause =
                format!("is in {} by its name, but in {} by its row of units", first.symbol, quote_cell(second.symbol));
            self.add_error(ImportErrorKind::UnexpectedUnit, line, &cause, rows);
        }
        self.resolve_unit(cell_unit.or(name_unit), line, rows)
    }

    pub fn resolve_unit(&self, unit: Option<StatedUnit>, line: u64, rows: &mut RawRows) -> Option<Conversion> {
        let unit = unit?;
        self.convert_unit(unit, line, rows).unwrap_or_else(|cause| {
            self.add_error(ImportErrorKind::UnexpectedUnit, line, &cause, rows);
            // The likely conversion keeps this error from causing out-of-range values too.
            self.field.unit.as_ref().and_then(|task_unit| find_conversion(unit.symbol, task_unit).ok())
        })
    }

    /// Returns `None` if `unit` does not apply, so that the site's settings do.
    fn convert_unit(&self, unit: StatedUnit, line: u64, rows: &mut RawRows) -> Result<Option<Conversion>, String> {
        let (StatedUnit { symbol, is_certain }, tag, name) = (unit, self.tag, &self.field.name);
        let Some(task_unit) = self.field.unit.as_ref().filter(|_| !tag.is_scaled) else {
            if !is_certain {
                return Ok(None);
            }
            let first_symbol = rows.unit_usages[self.tag_index].first_symbol.get_or_insert_with(|| symbol.into());
            if !is_same_unit(first_symbol, symbol) {
                return Err(format!(
                    "is in {} here, but in {} earlier in the log; to convert between them, the task needs a unit for \
                     it, and format.columns.{name} a unit instead of scale and offset",
                    quote_cell(symbol),
                    quote_cell(first_symbol)
                ));
            }
            if !tag.is_scaled && is_known_unit(symbol) {
                rows.report.add_warning(WarningKind::UnknownUnit, Some(name), || {
                    let location = self.label.describe_line(line);
                    format!(
                        "{location}: {name} is in {symbol}, and is not converted, because the task gives it no unit"
                    )
                });
            }
            return Ok(None);
        };
        let Ok(conversion) = find_conversion(symbol, task_unit) else {
            if !is_certain || tag.unit.is_some() && tag.tag.contains(symbol) {
                return Ok(None);
            }
            return Err(format!(
                "is in {}, which cannot be converted to {task_unit}; set format.columns.{name}.scale to the factor, \
                 or to 1 if that text is not a unit",
                quote_cell(symbol)
            ));
        };
        let conversion = Conversion { scale: conversion.scale.copysign(tag.conversion.scale), ..conversion };
        match &tag.unit {
            _ if conversion == tag.conversion => {}
            None if !is_certain => {
                return Err(format!(
                    "is in {symbol} if that letter or word is a unit, but {task_unit} is expected; set \
                     format.columns.{name}.unit"
                ));
            }
            Some(_) if !is_certain => return Ok(None),
            declared_unit => {
                let describe_statement = || format!("{}: {name} is in {symbol}", self.label.describe_line(line));
                rows.report.add_warning(WarningKind::ConvertedUnit, Some(name), || {
                    format!(
                        "{}, not in {}, and is converted as stated there",
                        describe_statement(),
                        declared_unit.as_ref().unwrap_or(task_unit)
                    )
                });
                if declared_unit.is_none() {
                    rows.unit_usages[self.tag_index]
                        .undeclared_unit
                        .get_or_insert_with(|| (describe_statement(), conversion));
                }
            }
        }
        Ok(Some(conversion))
    }

    fn add_error(&self, kind: ImportErrorKind, line: u64, cause: &str, rows: &mut RawRows) {
        let name = &self.field.name;
        rows.report.add_error(kind, Some(name), || format!("{}: {name} {cause}", self.label.describe_line(line)));
    }
}
