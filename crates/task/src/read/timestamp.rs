//! Timestamps as text, as numbers and as Arrow types.

use std::sync::LazyLock;

use jiff::civil::{DateTime, Time};
use jiff::fmt::strtime::BrokenDownTime;
use jiff::fmt::temporal::{Pieces, PiecesOffset};
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use jiff::{SignedDuration, Timestamp};
use regex::Regex;

use crate::format::{DateOrder, TimestampUnit};
use crate::settings::Settings;

const DAY_MICROSECONDS: f64 = 86_400e6;
/// The spreadsheet day number of 1970-01-01.
const SPREADSHEET_EPOCH_DAYS: f64 = 25_569.0;
/// The years -4000 to 8000, which leaves room for arithmetic with steps and offsets.
const MAX_MICROSECONDS: f64 = 1.9e17;

/// A timestamp in Unix microseconds, as far as one cell determines it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Instant {
    Unique(i64),
    /// A local time that occurs twice when daylight saving ends.
    Repeated {
        earlier: i64,
        later: i64,
    },
    /// A local time that is skipped when daylight saving starts.
    Nonexistent,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum TimestampError {
    Empty,
    Unrecognized,
    AmbiguousDateOrder,
}

pub(crate) struct TimestampParser<'a> {
    settings: &'a Settings,
    date_order: Option<DateOrder>,
    unit: Option<TimestampUnit>,
    /// Candidate strptime formats, the last successful one first.
    formats: Vec<String>,
}

impl<'a> TimestampParser<'a> {
    pub fn new(settings: &'a Settings, date_order: Option<DateOrder>, unit: Option<TimestampUnit>) -> Self {
        let formats =
            settings.format.timestamp_format.clone().map_or_else(|| list_formats(date_order), |text| vec![text]);
        Self { settings, date_order, unit, formats }
    }

    pub fn parse_text(&mut self, cell: &str) -> Result<Instant, TimestampError> {
        if cell.is_empty() {
            return Err(TimestampError::Empty);
        }
        if self.settings.format.timestamp_format.is_none() {
            if let Some(number) = parse_numeric_timestamp(cell) {
                return self.convert_number(number);
            }
            if let Some(instant) = self.parse_iso_8601(cell) {
                return instant;
            }
            if self.date_order.is_none() && SLASHED_DATE.is_match(cell) {
                let order = find_date_order(cell).ok_or(TimestampError::AmbiguousDateOrder)?;
                *self = Self::new(self.settings, Some(order), self.unit);
            }
        }
        let parse_with_format = |format: &String| {
            // %Y also accepts a two-digit year, as a year of the first century.
            let parts = BrokenDownTime::parse(format, cell).ok().filter(|parts| parts.year() >= Some(1000))?;
            let offset = parts.offset().or(format.ends_with(['Z', 'C']).then_some(Offset::UTC));
            Some((parts.to_datetime().ok()?, offset))
        };
        let found =
            self.formats.iter().enumerate().find_map(|(index, format)| Some((index, parse_with_format(format)?)));
        let (index, (date_time, offset)) = found.ok_or(TimestampError::Unrecognized)?;
        self.formats[..=index].rotate_right(1);
        self.convert_date_time(date_time, offset)
    }

    fn parse_iso_8601(&self, cell: &str) -> Option<Result<Instant, TimestampError>> {
        // Building jiff's error costs more than a parse, so text that starts otherwise is not offered to it.
        cell.as_bytes().get(..4).filter(|year| year.iter().all(u8::is_ascii_digit))?;
        let pieces = Pieces::parse(cell).ok()?;
        let date_time = pieces.date().to_datetime(pieces.time().unwrap_or(Time::midnight()));
        Some(self.convert_date_time(date_time, pieces.offset().as_ref().map(PiecesOffset::to_numeric_offset)))
    }

    fn convert_date_time(&self, date_time: DateTime, offset: Option<Offset>) -> Result<Instant, TimestampError> {
        let timestamp =
            offset.unwrap_or(Offset::UTC).to_timestamp(date_time).map_err(|_| TimestampError::Unrecognized)?;
        self.convert_microseconds(timestamp.as_microsecond(), offset.is_none())
    }

    pub fn convert_number(&self, number: f64) -> Result<Instant, TimestampError> {
        if number.is_nan() {
            return Err(TimestampError::Empty);
        }
        let unit = self.unit.unwrap_or_else(|| guess_unit_from_magnitude(number));
        let is_local = unit == TimestampUnit::SpreadsheetDays;
        let microseconds = if is_local {
            // Spreadsheets keep times to the millisecond, and the rest is rounding.
            ((number - SPREADSHEET_EPOCH_DAYS) * DAY_MICROSECONDS / 1e3).round() * 1e3
        } else {
            (number * get_unit_microseconds(unit, self.settings)).round()
        };
        self.convert_microseconds(microseconds as i64, is_local)
    }

    /// With `is_local`, `microseconds` counts from 1970-01-01 on the site's clock.
    #[inline]
    pub fn convert_microseconds(&self, microseconds: i64, is_local: bool) -> Result<Instant, TimestampError> {
        if (microseconds as f64).abs() > MAX_MICROSECONDS {
            return Err(TimestampError::Unrecognized);
        }
        if !is_local || self.settings.format.time_zone.is_none() {
            return Ok(Instant::Unique(microseconds));
        }
        let date_time = TimeZone::UTC.to_datetime(Timestamp::UNIX_EPOCH + SignedDuration::from_micros(microseconds));
        let apply_offset = |offset: Offset| microseconds - i64::from(offset.seconds()) * 1_000_000;
        Ok(match self.settings.time_zone.to_ambiguous_timestamp(date_time).offset() {
            AmbiguousOffset::Unambiguous { offset } => Instant::Unique(apply_offset(offset)),
            AmbiguousOffset::Fold { before, after } => {
                Instant::Repeated { earlier: apply_offset(before), later: apply_offset(after) }
            }
            AmbiguousOffset::Gap { .. } => Instant::Nonexistent,
        })
    }
}

/// A date whose first two numbers could each be the day. Dates with points are always day-first.
pub(crate) static SLASHED_DATE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^([0-9]{1,2})[/-]([0-9]{1,2})[/-][0-9]{2}").expect("the pattern is valid"));

/// Returns the order of a slashed date, if one of its numbers cannot be a month.
pub(crate) fn find_date_order(cell: &str) -> Option<DateOrder> {
    let (_, numbers) = SLASHED_DATE.captures(cell)?.extract();
    match numbers.map(|number| number.parse().is_ok_and(|number: u8| number > 12)) {
        [true, false] => Some(DateOrder::DayFirst),
        [false, true] => Some(DateOrder::MonthFirst),
        _ => None,
    }
}

fn list_formats(date_order: Option<DateOrder>) -> Vec<String> {
    let mut dates = vec!["%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%d.%m.%Y", "%d.%m.%y"];
    dates.extend(["%d %b %Y", "%d %B %Y", "%d-%b-%Y", "%d-%b-%y", "%b %d, %Y", "%B %d, %Y"]);
    dates.extend(match date_order {
        Some(DateOrder::DayFirst) => &["%d/%m/%Y", "%d/%m/%y", "%d-%m-%Y"][..],
        Some(DateOrder::MonthFirst) => &["%m/%d/%Y", "%m/%d/%y", "%m-%d-%Y"],
        None => &[],
    });
    let times = ["%H:%M:%S%.f", "%H:%M", "%I:%M:%S%.f %p", "%I:%M %p", "%H.%M.%S", "%H.%M"];
    let mut formats: Vec<_> = dates.iter().map(|date| date.to_string()).collect();
    for zone in ["", " %:z", " %z", " Z", " UTC"] {
        for separator in [" ", ", ", "T"] {
            formats.extend(dates.iter().flat_map(|date| times.map(|time| format!("{date}{separator}{time}{zone}"))));
        }
    }
    formats
}

pub(crate) fn parse_numeric_timestamp(cell: &str) -> Option<f64> {
    if !cell.bytes().all(|byte| byte.is_ascii_digit() || b"+-.,eE".contains(&byte)) {
        return None;
    }
    cell.parse().or_else(|_| cell.replace(',', ".").parse()).ok()
}

fn get_unit_microseconds(unit: TimestampUnit, settings: &Settings) -> f64 {
    match unit {
        TimestampUnit::Seconds => 1e6,
        TimestampUnit::Milliseconds => 1e3,
        TimestampUnit::Microseconds => 1.0,
        TimestampUnit::Nanoseconds => 1e-3,
        TimestampUnit::SpreadsheetDays => DAY_MICROSECONDS,
        TimestampUnit::Steps => settings.task.step_seconds * 1e6,
    }
}

/// Unix times between 1973 and 5138 have a different magnitude in each unit.
fn guess_unit_from_magnitude(number: f64) -> TimestampUnit {
    match number.abs() {
        1e17.. => TimestampUnit::Nanoseconds,
        1e14.. => TimestampUnit::Microseconds,
        1e11.. => TimestampUnit::Milliseconds,
        _ => TimestampUnit::Seconds,
    }
}

/// Returns the unit of numeric timestamps, given a sample of them.
///
/// A unit in which most of the sample is one step apart wins, which covers times that count from an episode's start.
pub(crate) fn detect_unit(mut sample: Vec<f64>, settings: &Settings) -> Option<TimestampUnit> {
    use TimestampUnit::{Microseconds, Milliseconds, Nanoseconds, Seconds, SpreadsheetDays};
    sample.retain(|number| number.is_finite());
    sample.sort_by(f64::total_cmp);
    sample.dedup();
    let is_step_apart = |&unit: &TimestampUnit| {
        let scale = get_unit_microseconds(unit, settings);
        let step_error = |pair: &[f64]| ((pair[1] - pair[0]) * scale - settings.step_microseconds as f64).abs();
        let step_count = sample.windows(2).filter(|pair| step_error(pair) <= settings.tolerance_microseconds as f64);
        2 * step_count.count() >= sample.len()
    };
    let median = *sample.get(sample.len() / 2)?;
    let units = [Seconds, Milliseconds, Microseconds, Nanoseconds, SpreadsheetDays];
    Some(units.into_iter().find(is_step_apart).unwrap_or(guess_unit_from_magnitude(median)))
}
