//! Timestamps that are numbers.

use jiff::civil::DateTime;
use jiff::tz::Offset;

use crate::format::TimestampUnit::{self, *};

const DAY_SECONDS: f64 = 86_400.0;
/// The spreadsheet day number of 1970-01-01.
const SPREADSHEET_EPOCH_DAYS: f64 = 25_569.0;

pub(crate) fn parse_numeric_timestamp(cell: &str) -> Option<f64> {
    if !cell.bytes().all(|byte| byte.is_ascii_digit() || b"+-.,eE".contains(&byte)) {
        return None;
    }
    cell.parse().or_else(|_| cell.replace(',', ".").parse()).ok()
}

/// Returns the microseconds since 1970-01-01, and whether they count on the site's clock instead of in UTC.
#[inline]
pub(crate) fn convert_number(number: f64, unit: TimestampUnit, step_seconds: f64) -> Option<(i64, bool)> {
    // These sources keep times to the millisecond, and the rest is rounding.
    let round_seconds = |seconds: f64| (seconds * 1e3).round() * 1e3;
    let microseconds = match unit {
        Seconds => number * 1e6,
        Milliseconds => number * 1e3,
        Microseconds => number,
        Nanoseconds => number * 1e-3,
        Steps => number * (step_seconds * 1e6),
        SpreadsheetDays => round_seconds((number - SPREADSHEET_EPOCH_DAYS) * DAY_SECONDS),
        SpreadsheetMicrodays => round_seconds((number / 1e6 - SPREADSHEET_EPOCH_DAYS) * DAY_SECONDS),
        Filetime => round_seconds(number / 1e7 - 11_644_473_600.0),
        DotnetTicks => round_seconds(number / 1e7 - 62_135_596_800.0),
        CalendarDigits => parse_calendar_digits(number)? as f64,
    };
    let is_local = matches!(unit, SpreadsheetDays | SpreadsheetMicrodays | DotnetTicks | CalendarDigits);
    Some((microseconds.round() as i64, is_local))
}

/// Reads `YYYYMMDD`, `YYYYMMDDhhmm` or `YYYYMMDDhhmmss`.
fn parse_calendar_digits(number: f64) -> Option<i64> {
    let is_recent = |digits: &f64| (1980e10..2100e10).contains(digits);
    let digits = [number * 1e6, number * 1e2, number].into_iter().find(is_recent)? as i64;
    let [month, day, hour, minute, second] =
        [8, 6, 4, 2, 0].map(|exponent| (digits / 10_i64.pow(exponent) % 100) as i8);
    let time = DateTime::new((digits / 10_000_000_000) as i16, month, day, hour, minute, second, 0).ok()?;
    Some(Offset::UTC.to_timestamp(time).ok()?.as_microsecond())
}

/// Times of this century have a different magnitude in each unit.
pub(crate) fn infer_unit_from_magnitude(number: f64) -> TimestampUnit {
    match number.abs() {
        6.3e17..6.7e17 => DotnetTicks,
        1.2e17..1.6e17 => Filetime,
        1e17.. => Nanoseconds,
        1e14.. => Microseconds,
        1e11.. if parse_calendar_digits(number).is_some() => CalendarDigits,
        1e11.. => Milliseconds,
        3e10..8e10 => SpreadsheetMicrodays,
        _ => Seconds,
    }
}

fn may_be_days(number: f64, step_seconds: f64) -> bool {
    (3e4..8e4).contains(&number) && step_seconds >= 10.0
}

/// The first distinct numeric timestamps of a stream, which cannot be read ahead.
#[derive(Default)]
pub(crate) struct StreamSample(Vec<f64>);

impl StreamSample {
    /// The number of timestamps that complete the sample.
    const MAX_LENGTH: usize = 64;

    pub fn is_complete(&self) -> bool {
        self.0.len() >= Self::MAX_LENGTH
    }

    /// Returns the only number so far, if it is both a second of an episode's first day and a spreadsheet's date.
    pub fn find_ambiguous_number(&self, step_seconds: f64) -> Option<f64> {
        let [number] = self.0[..] else { return None };
        (may_be_days(number, step_seconds) && number.fract() == 0.0).then_some(number)
    }

    /// Adds `numbers`, and returns the unit of the sample if its magnitude does not give it.
    pub fn detect_unit(
        &mut self,
        numbers: Vec<f64>,
        step_seconds: f64,
        tolerance_seconds: f64,
    ) -> Option<TimestampUnit> {
        for number in numbers.into_iter().filter(|number| number.is_finite()) {
            if !self.0.contains(&number) {
                self.0.push(number);
            }
        }
        let first = *self.0.first()?;
        if may_be_days(first, step_seconds) && self.0.iter().all(|number| (number - first).abs() < 1.0) {
            return Some(SpreadsheetDays);
        }
        detect_unit(self.0.clone(), step_seconds, tolerance_seconds)
            .filter(|&unit| self.0.iter().all(|&number| unit != infer_unit_from_magnitude(number)))
    }
}

/// Returns the unit of numeric timestamps, given a sample of them.
///
/// A unit in which most of the sample is one step apart wins, which covers times that count from an episode's start.
pub(crate) fn detect_unit(mut sample: Vec<f64>, step_seconds: f64, tolerance_seconds: f64) -> Option<TimestampUnit> {
    sample.retain(|number| number.is_finite());
    sample.sort_by(f64::total_cmp);
    sample.dedup();
    let is_majority =
        |is_match: &dyn Fn(&&[f64]) -> bool| 2 * sample.windows(2).filter(is_match).count() >= sample.len();
    let is_step_apart = |&unit: &TimestampUnit| {
        let get_seconds =
            |number| convert_number(number, unit, step_seconds).map_or(f64::NAN, |time| time.0 as f64 / 1e6);
        is_majority(&|pair| (get_seconds(pair[1]) - get_seconds(pair[0]) - step_seconds).abs() <= tolerance_seconds)
    };
    let median = *sample.get(sample.len() / 2)?;
    let has_day_fractions = may_be_days(median, step_seconds) && is_majority(&|pair| pair[1] - pair[0] < 0.05);
    let units = [Seconds, Milliseconds, Microseconds, Nanoseconds, SpreadsheetDays, CalendarDigits];
    let default_unit = if has_day_fractions { SpreadsheetDays } else { infer_unit_from_magnitude(median) };
    Some(units.into_iter().find(is_step_apart).unwrap_or(default_unit))
}
