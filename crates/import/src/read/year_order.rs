//! Detects dates whose two-digit year comes first, which are read with their day and year swapped.

use std::collections::BTreeSet;

use jiff::civil::Date;
use jiff::tz::Offset;

use crate::report::convert_timestamp;
use crate::{ImportErrorKind, ImportReport};

/// The fewest days by which a wrong year moves a date.
const MIN_SHIFT_DAYS: i32 = 364;

#[derive(Default)]
pub(super) struct YearEvidence {
    /// The first file that has any of `two_digit_dates`.
    file_name: Option<String>,
    /// The dates that were read as day, month and a two-digit year.
    two_digit_dates: BTreeSet<Date>,
    /// The first and the last date of each other file.
    other_dates: BTreeSet<Date>,
    /// Whether such a date has points, which no year-first format uses.
    pub has_points: bool,
}

/// Returns the first and the last UTC date of `timestamps`.
pub(super) fn list_outer_dates(timestamps: &[i64]) -> impl Iterator<Item = Date> {
    let times = timestamps.iter().min().into_iter().chain(timestamps.iter().max());
    times.map(|&time| Offset::UTC.to_datetime(convert_timestamp(time)).date())
}

pub(super) fn report_leading_year(file_name: &str, cause: &str, report: &mut ImportReport) {
    report.add_error(ImportErrorKind::AmbiguousTime, None, || {
        format!(
            "{file_name}: {cause}, so the year probably comes first; set format.timestamp_format, for example to \
             \"%y/%m/%d %H:%M\""
        )
    });
}

fn swap_day_and_year(date: &Date) -> Option<Date> {
    Date::new(2000 + i16::from(date.day()), date.month(), (date.year() % 100) as i8).ok()
}

impl YearEvidence {
    pub fn record_file(&mut self, name: &str, two_digit_dates: &BTreeSet<Date>, timestamps: &[i64]) {
        if two_digit_dates.is_empty() {
            self.other_dates.extend(list_outer_dates(timestamps));
        } else {
            self.file_name.get_or_insert_with(|| name.into());
            self.two_digit_dates.extend(two_digit_dates);
        }
    }

    /// A log of one date is the same text in both orders.
    pub fn check_single_date(&self, report: &mut ImportReport) {
        let is_single = self.two_digit_dates.len() == 1 && self.other_dates.is_empty() && !self.has_points;
        let Some((name, date)) = self.file_name.as_ref().zip(self.two_digit_dates.first().filter(|_| is_single)) else {
            return;
        };
        if let Some(swapped) = swap_day_and_year(date).filter(|swapped| swapped != date) {
            report.add_error(ImportErrorKind::AmbiguousTime, None, || {
                format!(
                    "{name}: its only date is {date}, or {swapped} if the year comes first; set format.date_order to \
                     \"day_first\", or format.timestamp_format, for example to \"%y/%m/%d %H:%M\""
                )
            });
        }
    }

    /// Refuses the log if reading the year first shortens its period by a year or more. That reading spreads ordinary
    /// dates over one year for each day of the month.
    pub fn check_period(&self, report: &mut ImportReport) {
        let swapped_dates: Option<BTreeSet<_>> = self.two_digit_dates.iter().map(swap_day_and_year).collect();
        let (Some(name), Some(swapped_dates)) = (&self.file_name, swapped_dates) else { return };
        let [day_count, swapped_day_count] = [&self.two_digit_dates, &swapped_dates].map(|dates| {
            let dates: BTreeSet<Date> = dates | &self.other_dates;
            dates.first().zip(dates.last()).map_or(0, |(&first, &last)| (last - first).get_days())
        });
        if day_count - swapped_day_count >= MIN_SHIFT_DAYS && day_count > 2 * swapped_day_count {
            let cause = format!("the log spans {day_count} days, but {swapped_day_count} with day and year swapped");
            report_leading_year(name, &cause, report);
        }
    }
}
