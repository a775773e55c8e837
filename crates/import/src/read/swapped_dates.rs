//! Detects a file that a spreadsheet with the other date order opened and saved. It converts the days 1 to 12 to date
//! cells, with day and month swapped, and keeps the other days as text.

use std::collections::BTreeSet;

use jiff::civil::Date;

use crate::{ImportErrorKind, ImportReport};

/// The length of the shortest day, on which daylight saving starts.
pub(super) const MIN_DAY_MICROSECONDS: i64 = 23 * 3_600_000_000;

#[derive(Clone, Default)]
pub(super) struct SwapEvidence {
    /// The dates of date cells, which arrive as ISO 8601 or as spreadsheet days.
    converted_dates: BTreeSet<Date>,
    text_dates: BTreeSet<Date>,
    /// A date is of the kind that such a conversion would not give it.
    is_refuted: bool,
    /// The first and the last date of each file that is no sheet.
    pub other_dates: BTreeSet<Date>,
}

fn swap_day_and_month(date: &Date) -> Date {
    jiff::civil::date(date.year(), date.day(), date.month())
}

pub(super) fn report_swapped_date(name: &str, [date, swapped]: [Date; 2], report: &mut ImportReport) {
    report.add_error(ImportErrorKind::AmbiguousTime, None, || {
        format!(
            "{name}: the date {date} is probably {swapped}, because a spreadsheet with another date order swaps day and \
             month on the days 1 to 12; import the original export instead"
        )
    });
}

impl SwapEvidence {
    pub fn record_date(&mut self, date: Date, is_converted: bool) {
        self.is_refuted |= is_converted != (date.day() <= 12);
        if !self.is_refuted {
            if is_converted { &mut self.converted_dates } else { &mut self.text_dates }.insert(date);
        }
    }

    pub fn merge_evidence(&mut self, other: &Self) {
        self.is_refuted |= other.is_refuted;
        self.converted_dates.extend(&other.converted_dates);
        self.text_dates.extend(&other.text_dates);
    }

    /// For the merged evidence of several sheets. They may differ in format, so the swapped reading must also fill most
    /// days of its period.
    pub fn find_swapped_date_across_sheets(&self) -> Option<[Date; 2]> {
        let swapped_dates: BTreeSet<_> = self.converted_dates.iter().map(swap_day_and_month).collect();
        let (dates, spanned_dates, min_converted_count) = if self.text_dates.is_empty() {
            // The sheets could be monthly additions to another export, unless the swapped reading has its period.
            if self.count_spanned_days(&self.other_dates).is_some_and(|count| count < swapped_dates.len()) {
                return None;
            }
            (self.find_asymmetric_date()?, &swapped_dates | &self.other_dates, 2)
        } else {
            (self.find_swapped_date(false)?, swapped_dates, 3)
        };
        let date_count = self.converted_dates.len() + self.text_dates.len();
        let is_filled = 4 * date_count > 3 * self.count_spanned_days(&spanned_dates)?;
        (self.converted_dates.len() >= min_converted_count && is_filled).then_some(dates)
    }

    /// A log of one date cell has the same bytes as a swapped one of another day.
    pub fn check_single_date(&self, name: &str, report: &mut ImportReport) {
        let is_single = self.converted_dates.len() == 1 && self.text_dates.is_empty() && self.other_dates.is_empty();
        if let Some([date, swapped]) = self.find_asymmetric_date().filter(|_| is_single) {
            report.add_error(ImportErrorKind::AmbiguousTime, None, || {
                format!(
                    "{name}: its only date is {date}, or {swapped} if a spreadsheet has swapped its day and month; \
                     if {date} is right, set format.date_order to confirm that"
                )
            });
        }
    }

    /// Returns the last date that a swap would change, and its swapped reading.
    fn find_asymmetric_date(&self) -> Option<[Date; 2]> {
        let date = self.converted_dates.iter().rfind(|date| date.day() != date.month()).filter(|_| !self.is_refuted)?;
        Some([*date, swap_day_and_month(date)])
    }

    /// Includes the text dates.
    fn count_spanned_days(&self, dates: &BTreeSet<Date>) -> Option<usize> {
        let all_dates = || dates.iter().chain(&self.text_dates).copied();
        Some((all_dates().max()? - all_dates().min()?).get_days() as usize + 1)
    }

    /// Returns a date and its swapped reading, if that reading fits the file at least as well. `is_sheet` accepts
    /// evidence without text dates, which a log of only the days 1 to 12 lacks.
    pub fn find_swapped_date(&self, is_sheet: bool) -> Option<[Date; 2]> {
        let dates = self.find_asymmetric_date()?;
        let swapped_dates: BTreeSet<_> = self.converted_dates.iter().map(swap_day_and_month).collect();
        let count_spanned_days = |dates| self.count_spanned_days(dates);
        let is_swapped = if self.text_dates.is_empty() {
            is_sheet && swapped_dates.len() > 1 && count_spanned_days(&swapped_dates)? == swapped_dates.len()
        } else {
            count_spanned_days(&swapped_dates)? <= count_spanned_days(&self.converted_dates)?
        };
        is_swapped.then_some(dates)
    }
}
