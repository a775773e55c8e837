//! Writes a sheet's cells as text that has one reading.

use std::fmt::{self, Write};

use calamine::DataRef;
use jiff::SignedDuration;
use jiff::civil::{DateTime, date};

use super::SheetRow;
use super::number_format::NumberFormat;
use crate::read::text::MAX_LINE_BYTES;
use crate::read::timestamp::resembles_timestamp;

const DAY_MILLISECONDS: i64 = 86_400_000;
/// A serial number below this, in 1927, is a time of day that was filled down past midnight.
const MIN_DATE_DAY_COUNT: i64 = 10_000;

#[derive(Clone)]
pub(super) struct SheetCell<'a> {
    pub value: DataRef<'a>,
    pub format: &'a NumberFormat,
}

impl SheetCell<'_> {
    pub fn is_numeric(&self) -> bool {
        matches!(self.value, DataRef::Int(_) | DataRef::Float(_) | DataRef::DateTime(_))
    }

    /// Returns true for a number or a time, also one that is stored as text.
    pub fn is_data(&self) -> bool {
        self.is_numeric() || self.find_text().is_some_and(resembles_timestamp)
    }

    fn find_text(&self) -> Option<&str> {
        match &self.value {
            DataRef::SharedString(text) => Some(text),
            DataRef::String(text) | DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => Some(text),
            _ => None,
        }
    }

    /// Returns the milliseconds since the workbook's epoch, and whether the cell has a date.
    fn find_time(&self) -> Option<(i64, bool)> {
        let DataRef::DateTime(time) = &self.value else { return None };
        let milliseconds = (time.as_f64() * DAY_MILLISECONDS as f64).round() as i64;
        Some((
            milliseconds,
            milliseconds / DAY_MILLISECONDS >= if self.format.has_date { 1 } else { MIN_DATE_DAY_COUNT },
        ))
    }

    /// 1.25 becomes 125e-2, which has one reading whatever decimal mark the site's text cells use.
    fn write_number(&self, number: &str, text: &mut String) -> fmt::Result {
        let (integer, fraction) = number.split_once('.').unwrap_or((number, ""));
        match self.format.exponent - fraction.len() as i32 {
            0 => write!(text, "{integer}{fraction}")?,
            exponent => write!(text, "{integer}{fraction}e{exponent}")?,
        }
        self.format.unit.iter().try_for_each(|unit| write!(text, " {{{}}}", unit.replace([',', '"', '\r', '\n'], " ")))
    }
}

pub(super) struct RowWriter {
    epoch: DateTime,
    /// The day and the time of the newest row whose time was not 24 hours.
    previous_time: Option<(Option<i64>, i64)>,
}

impl RowWriter {
    pub fn new(has_1904_epoch: bool) -> Self {
        Self { epoch: if has_1904_epoch { date(1904, 1, 1) } else { date(1899, 12, 30) }.into(), previous_time: None }
    }

    pub fn write_row(&mut self, row: &SheetRow, text: &mut String) -> fmt::Result {
        let mut previous_column = 0;
        for (&column, cell) in row {
            // The text reader refuses such a line, and every cell could repeat one long shared string.
            if text.len() > MAX_LINE_BYTES {
                break;
            }
            text.extend(std::iter::repeat_n(',', (column - previous_column) as usize));
            previous_column = column;
            match &cell.value {
                DataRef::Error(error) => write!(text, "{error}")?,
                DataRef::Bool(flag) => write!(text, "{flag}")?,
                DataRef::Int(number) => cell.write_number(&number.to_string(), text)?,
                DataRef::Float(number) => cell.write_number(&number.to_string(), text)?,
                DataRef::DateTime(_) => self.write_time(cell, row, text)?,
                _ => write!(
                    text,
                    "\"{}\"",
                    cell.find_text().unwrap_or_default().replace('"', "\"\"").replace(['\r', '\n'], " ")
                )?,
            }
        }
        Ok(())
    }

    fn write_time(&mut self, cell: &SheetCell, row: &SheetRow, text: &mut String) -> fmt::Result {
        let (milliseconds, has_date) = cell.find_time().unwrap_or_default();
        let Ok(time) = self.epoch.checked_add(SignedDuration::from_millis(milliseconds)) else {
            return write!(text, "#NUM!");
        };
        if has_date {
            let has_time = cell.format.has_time || milliseconds % DAY_MILLISECONDS != 0;
            return write!(text, "{}", time.strftime(if has_time { "%F %T%.3f" } else { "%F" }));
        }
        let day =
            row.values().filter_map(SheetCell::find_time).find(|time| time.1).map(|time| time.0 / DAY_MILLISECONDS);
        if milliseconds != DAY_MILLISECONDS {
            self.previous_time = Some((day, milliseconds));
        } else if self.previous_time.is_none_or(|previous| day <= previous.0 && previous.1 < DAY_MILLISECONDS) {
            // In a column that was filled down, the row would have the next day's date instead.
            return write!(text, "24:00:00.000");
        }
        write!(text, "{}", time.strftime("%T%.3f"))
    }
}
