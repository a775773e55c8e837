//! Timestamps as text, as numbers and as Arrow types.

use std::collections::{BTreeSet, HashMap};
use std::sync::LazyLock;

use arrow_array::cast::AsArray;
use arrow_array::types::TimestampMicrosecondType;
use jiff::civil::{Date, DateTime, Time};
use jiff::fmt::strtime::BrokenDownTime;
use jiff::fmt::temporal::{Pieces, PiecesOffset};
use jiff::tz::{AmbiguousOffset, Offset, TimeZone, TimeZoneDatabase};
use jiff::{SignedDuration, Timestamp};
use regex::Regex;

use super::header_zone::HeaderZone;
use super::layout::{ColumnGroup, Layout};
use super::numeric_time::{convert_number, infer_unit_from_magnitude, parse_numeric_timestamp};
use super::source::{Batch, FileLabel, get_cell};
use super::swapped_dates::SwapEvidence;
use super::time_spelling::{
    AMBIGUOUS_ZONES, DateJoiner, Spelling, find_fixed_width_pattern, list_date_patterns, list_time_patterns, parse_zone,
};
use crate::ImportError;
use crate::format::{DateOrder, TimestampUnit};
use crate::report::convert_timestamp;

/// The largest magnitude of a Unix time. It covers the years -4000 to 8000, and leaves room for arithmetic with steps
/// and offsets.
const MAX_MICROSECONDS: f64 = 1.9e17;
/// After this many searches in a row found no pattern, only cells of another length are searched for.
const MAX_FAILED_SEARCH_COUNT: usize = 1000;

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

impl Instant {
    pub fn find_earliest_time(self) -> Option<i64> {
        match self {
            Self::Unique(time) | Self::Repeated { earlier: time, .. } => Some(time),
            Self::Nonexistent => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum TimestampError {
    Empty,
    Unrecognized,
    AmbiguousDateOrder,
    AmbiguousZone,
    AmbiguousHeaderOffset,
    UnusableHeaderZone,
    TimeWithoutDate,
}

type ParseResult = Result<Instant, TimestampError>;

#[derive(Clone, Default)]
pub(crate) struct TimestampParser {
    /// The zone of local times. Without one, they are read as UTC.
    time_zone: Option<TimeZone>,
    /// The offset that the column's name states, as in "Time (UTC)". It overrides `time_zone`.
    header_zone: Option<HeaderZone>,
    /// The site's names for the time column. One that states an offset confirms it.
    pub declared_names: Vec<String>,
    step_seconds: f64,
    pub custom_format: Option<String>,
    pub date_order: Option<DateOrder>,
    pub unit: Option<TimestampUnit>,
    /// The strptime pattern that read the previous cell, and whether it did so without [`Spelling`].
    pattern: String,
    is_pattern_exact: bool,
    /// The consecutive searches that found no pattern, by the length of the cell.
    failed_search_counts: HashMap<usize, usize>,
    date_joiner: DateJoiner,
    pub(super) swap_evidence: SwapEvidence,
    /// The dates that were read as day, month and a two-digit year.
    pub(super) two_digit_year_dates: BTreeSet<Date>,
    pub has_seen_offset: bool,
    pub has_seen_local_time: bool,
}

impl TimestampParser {
    pub fn new(time_zone: Option<TimeZone>, step_seconds: f64) -> Self {
        Self { time_zone, step_seconds, ..Self::default() }
    }

    pub fn has_seen_date(&self) -> bool {
        self.has_seen_offset || self.has_seen_local_time
    }

    fn set_header_zone(&mut self, layout: &Layout, group: &ColumnGroup) {
        let columns = [group.timestamp].into_iter().chain(group.date);
        let mut names = columns.flat_map(|column| [layout.names.get(column), layout.units.get(column)]).flatten();
        self.header_zone = names.find_map(|name| HeaderZone::parse_name(name, self.declared_names.contains(name)));
    }

    pub fn has_date_with_points(&self) -> bool {
        self.pattern.starts_with("%d.")
    }

    pub fn has_two_digit_year(&self) -> bool {
        self.pattern.contains("/%y") || self.pattern.contains(".%y")
    }

    /// `date` was read with `self.pattern`.
    fn record_pattern_date(&mut self, date: Date) {
        self.swap_evidence.record_date(date, false);
        if self.pattern.starts_with("%d/%m/%y") || self.pattern.starts_with("%d.%m.%y") {
            self.two_digit_year_dates.insert(date);
        }
    }

    /// Returns true if the site's zone is on daylight saving at `microseconds`, and `offset` is its standard offset.
    fn is_standard_offset_in_summer(&self, microseconds: i64, offset: Offset) -> bool {
        let time = Timestamp::UNIX_EPOCH + SignedDuration::from_micros(microseconds);
        self.time_zone.as_ref().is_some_and(|zone| {
            let next_offset = || zone.following(time).next().map(|transition| transition.offset());
            zone.to_offset(time) > offset && next_offset() == Some(offset)
        })
    }

    fn is_site_time_utc(&self, microseconds: i64) -> bool {
        self.time_zone.as_ref().is_none_or(|zone| zone.to_offset(convert_timestamp(microseconds)) == Offset::UTC)
    }

    /// Returns the offset of a local time by its column's name, or `None` if `time_zone` applies.
    fn find_header_offset(&self, local_microseconds: i64) -> Result<Option<Offset>, TimestampError> {
        let is_summer = |offset| self.is_standard_offset_in_summer(subtract_offset(local_microseconds, offset), offset);
        let is_site_offset = |offset: Offset, is_standard: bool| {
            let has_offset = |zone: &TimeZone, days: i64| {
                let info = zone.to_offset_info(convert_timestamp(local_microseconds + days * 86_400_000_000));
                // Only the hours of a label such as "+5.5" are parsed.
                info.offset().seconds() / 3600 == offset.seconds() / 3600 && !(is_standard && info.dst().is_dst())
            };
            let zone = self.time_zone.as_ref();
            zone.is_none_or(|zone| [0, -182, 182, -91, 91].into_iter().any(|days| has_offset(zone, days)))
        };
        match self.header_zone {
            None => Ok(None),
            Some(HeaderZone::FixedOrStandard(offset)) if is_summer(offset) => {
                Err(TimestampError::AmbiguousHeaderOffset)
            }
            Some(HeaderZone::Fixed(offset) | HeaderZone::FixedOrStandard(offset)) => Ok(Some(offset)),
            Some(HeaderZone::Standard(offset)) if is_site_offset(offset, true) => Ok(None),
            Some(HeaderZone::Label(offset)) if is_site_offset(offset, false) => Ok(None),
            Some(HeaderZone::Greenwich) => Ok((!is_site_offset(Offset::UTC, false)).then_some(Offset::UTC)),
            Some(HeaderZone::UncertainUtc) if self.is_site_time_utc(local_microseconds) => Ok(None),
            // UTC is no local zone, so it does not contradict the offset.
            Some(HeaderZone::Label(offset)) if self.time_zone.as_ref().and_then(TimeZone::iana_name) == Some("UTC") => {
                Ok(Some(offset))
            }
            Some(_) => Err(TimestampError::UnusableHeaderZone),
        }
    }

    pub(super) fn parse_column(
        &mut self,
        batch: &Batch,
        group: &ColumnGroup,
        label: &FileLabel,
    ) -> Result<Vec<ParseResult>, ImportError> {
        let (column, indexes) = (group.timestamp, 0..batch.lines.len());
        self.set_header_zone(&batch.layout, group);
        if let Some(date_column) = group.date {
            let (dates, times) = (batch.cast_to_text(date_column, label)?, batch.cast_to_text(column, label)?);
            let parse_cells = |index| {
                let text = self.date_joiner.join_cells(date_column, get_cell(&dates, index), get_cell(&times, index));
                self.parse_text(&text)
            };
            return Ok(indexes.map(parse_cells).collect());
        }
        if let Some(values) = batch.columns[&column].as_primitive_opt::<TimestampMicrosecondType>() {
            let is_local = values.timezone().is_none();
            let convert_value =
                |value: Option<i64>| self.convert_microseconds(value.ok_or(TimestampError::Empty)?, is_local);
            return Ok(values.iter().map(convert_value).collect());
        }
        if batch.columns[&column].data_type().is_numeric() && self.custom_format.is_none() {
            let values = batch.cast_to_numbers(column, label)?;
            let convert_value = |value: Option<f64>| self.convert_number(value.ok_or(TimestampError::Empty)?);
            return Ok(values.iter().map(convert_value).collect());
        }
        let cells = batch.cast_to_text(column, label)?;
        // A long layout repeats each timestamp for every tag.
        let mut previous = ("", Err(TimestampError::Empty));
        let parse_cell = |index| {
            let cell = get_cell(&cells, index);
            if cell != previous.0 {
                previous = (cell, self.parse_text(cell));
            }
            previous.1
        };
        Ok(indexes.map(parse_cell).collect())
    }

    pub fn parse_text(&mut self, cell: &str) -> ParseResult {
        if cell.is_empty() {
            return Err(TimestampError::Empty);
        }
        if let Some(format) = &self.custom_format {
            let literal_offset = (format.ends_with('Z') || format.ends_with("UTC")).then_some(Offset::UTC);
            return match parse_pattern(format, cell) {
                Some((date_time, offset)) => {
                    self.swap_evidence.record_date(date_time.date(), false);
                    self.convert_date_time(date_time, offset.or(literal_offset))
                }
                // A workbook's date cells arrive as ISO 8601 whatever their display format.
                None if cell.contains('-') => self.parse_iso_8601(cell).unwrap_or(Err(TimestampError::Unrecognized)),
                None => Err(TimestampError::Unrecognized),
            };
        }
        if let Some((date_time, _)) = self.is_pattern_exact.then(|| parse_pattern(&self.pattern, cell)).flatten() {
            self.record_pattern_date(date_time.date());
            return self.convert_date_time(date_time, None);
        }
        if let Some(number) = parse_numeric_timestamp(cell) {
            return self.convert_number(number);
        }
        self.parse_iso_8601(cell).unwrap_or_else(|| self.parse_spelling(cell))
    }

    fn parse_iso_8601(&mut self, cell: &str) -> Option<ParseResult> {
        // Building jiff's error costs more than a parse, so text that starts otherwise is not offered to it.
        cell.as_bytes().get(..4).filter(|year| year.iter().all(u8::is_ascii_digit))?;
        let pieces = Pieces::parse(cell).ok()?;
        let date_time = pieces.date().to_datetime(pieces.time().unwrap_or(Time::midnight()));
        self.swap_evidence.record_date(pieces.date(), true);
        let offset = pieces.offset().as_ref().map(PiecesOffset::to_numeric_offset);
        if offset.is_none() && pieces.time_zone_annotation().is_some() {
            let zone = pieces.to_time_zone_with(&TimeZoneDatabase::bundled()).ok()??;
            return Some(self.convert_zoned_time(date_time, &zone));
        }
        Some(self.convert_date_time(date_time, offset))
    }

    fn parse_spelling(&mut self, cell: &str) -> ParseResult {
        let Spelling { text, zone, is_end_of_day } = Spelling::from_cell(cell);
        let mut date_time = match parse_pattern(&self.pattern, &text) {
            Some((date_time, _)) => date_time,
            None => self.search_patterns(&text, cell)?,
        };
        self.record_pattern_date(date_time.date());
        if is_end_of_day {
            date_time = date_time.tomorrow().map_err(|_| TimestampError::Unrecognized)?;
        }
        let Some(zone) = zone else { return self.convert_date_time(date_time, None) };
        if let Some(offset) = self.find_site_offset(date_time, &zone).or(parse_zone(&zone)) {
            return self.convert_date_time(date_time, Some(offset));
        }
        match TimeZoneDatabase::bundled().get(&zone) {
            Ok(zone) => self.convert_zoned_time(date_time, &zone),
            Err(_) if AMBIGUOUS_ZONES.contains(&zone.as_str()) => Err(TimestampError::AmbiguousZone),
            Err(_) => Err(TimestampError::Unrecognized),
        }
    }

    /// Finds and remembers the pattern for `text`, the simplified spelling of `cell`.
    fn search_patterns(&mut self, text: &str, cell: &str) -> Result<DateTime, TimestampError> {
        if self.date_order.is_none() && SLASHED_DATE.is_match(text) {
            self.date_order = Some(find_date_order(text).ok_or(TimestampError::AmbiguousDateOrder)?);
        }
        let (first_word, last_word) = (text.split(' ').next().unwrap_or(""), text.rsplit(' ').next().unwrap_or(""));
        if first_word.find(':').is_some_and(|index| index <= 2) {
            return Err(TimestampError::TimeWithoutDate);
        }
        let failed_count = self.failed_search_counts.entry(text.len().min(64)).or_default();
        *failed_count += 1;
        if *failed_count > MAX_FAILED_SEARCH_COUNT {
            return Err(TimestampError::Unrecognized);
        }
        let mut dates = list_date_patterns(self.date_order);
        dates.extend(find_fixed_width_pattern(first_word));
        // Java and C put the year last.
        let mut patterns = vec!["%b %d %H:%M:%S %Y".to_string()];
        for date in dates.into_iter().filter(|date| BrokenDownTime::parse_prefix(date, text).is_ok()) {
            patterns.push(date.into());
            patterns.extend(list_time_patterns(last_word).iter().map(|time| format!("{date} {time}")));
            patterns.extend(
                ["-%H.%M.%S%.f", "-%H:%M:%S%.f", "_%H:%M:%S%.f", "_%H-%M-%S"].map(|time| format!("{date}{time}")),
            );
        }
        let found = patterns.into_iter().find_map(|pattern| Some((parse_pattern(&pattern, text)?.0, pattern)));
        let (date_time, pattern) = found.ok_or(TimestampError::Unrecognized)?;
        *failed_count = 0;
        self.is_pattern_exact = parse_pattern(&pattern, cell).is_some();
        self.pattern = pattern;
        Ok(date_time)
    }

    /// Returns the offset for which the site's zone uses `abbreviation` at `date_time`.
    fn find_site_offset(&self, date_time: DateTime, abbreviation: &str) -> Option<Offset> {
        let zone = self.time_zone.as_ref()?;
        let candidates = zone.to_ambiguous_timestamp(date_time);
        [candidates.earlier().ok()?, candidates.later().ok()?].into_iter().find_map(|timestamp| {
            let info = zone.to_offset_info(timestamp);
            info.abbreviation().eq_ignore_ascii_case(abbreviation).then(|| info.offset())
        })
    }

    fn convert_date_time(&mut self, date_time: DateTime, offset: Option<Offset>) -> ParseResult {
        let timestamp =
            offset.unwrap_or(Offset::UTC).to_timestamp(date_time).map_err(|_| TimestampError::Unrecognized)?;
        self.convert_microseconds(timestamp.as_microsecond(), offset.is_none())
    }

    fn convert_zoned_time(&mut self, date_time: DateTime, zone: &TimeZone) -> ParseResult {
        match self.convert_date_time(date_time, Some(Offset::UTC))? {
            Instant::Unique(microseconds) => Ok(convert_local_time(microseconds, zone)),
            instant => Ok(instant),
        }
    }

    fn convert_number(&mut self, number: f64) -> ParseResult {
        if number.is_nan() {
            return Err(TimestampError::Empty);
        }
        let unit = self.unit.unwrap_or_else(|| infer_unit_from_magnitude(number));
        let (microseconds, is_local) =
            convert_number(number, unit, self.step_seconds).ok_or(TimestampError::Unrecognized)?;
        let instant = self.convert_microseconds(microseconds, is_local)?;
        if unit == TimestampUnit::SpreadsheetDays {
            self.swap_evidence.record_date(Offset::UTC.to_datetime(convert_timestamp(microseconds)).date(), true);
        }
        Ok(instant)
    }

    /// With `is_local`, `microseconds` counts from 1970-01-01 on the site's clock.
    #[inline]
    fn convert_microseconds(&mut self, microseconds: i64, is_local: bool) -> ParseResult {
        if (microseconds as f64).abs() > MAX_MICROSECONDS {
            return Err(TimestampError::Unrecognized);
        }
        if let Some(offset) = if is_local { self.find_header_offset(microseconds)? } else { Some(Offset::UTC) } {
            self.has_seen_offset = true;
            return Ok(Instant::Unique(subtract_offset(microseconds, offset)));
        }
        self.has_seen_local_time = true;
        Ok(self.time_zone.as_ref().map_or(Instant::Unique(microseconds), |zone| convert_local_time(microseconds, zone)))
    }
}

fn subtract_offset(microseconds: i64, offset: Offset) -> i64 {
    microseconds - i64::from(offset.seconds()) * 1_000_000
}

fn convert_local_time(microseconds: i64, zone: &TimeZone) -> Instant {
    let date_time = TimeZone::UTC.to_datetime(Timestamp::UNIX_EPOCH + SignedDuration::from_micros(microseconds));
    let apply_offset = |offset| subtract_offset(microseconds, offset);
    match zone.to_ambiguous_timestamp(date_time).offset() {
        AmbiguousOffset::Unambiguous { offset } => Instant::Unique(apply_offset(offset)),
        AmbiguousOffset::Fold { before, after } => {
            Instant::Repeated { earlier: apply_offset(before), later: apply_offset(after) }
        }
        AmbiguousOffset::Gap { .. } => Instant::Nonexistent,
    }
}

fn parse_pattern(pattern: &str, text: &str) -> Option<(DateTime, Option<Offset>)> {
    let parts = BrokenDownTime::parse(pattern, text).ok()?;
    // %Y also accepts a two-digit year, as a year of the first century.
    Some((parts.to_datetime().ok().filter(|date_time| date_time.year() >= 1000)?, parts.offset()))
}

/// A date whose first two numbers could each be the day, after an optional weekday.
pub(crate) static SLASHED_DATE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(?:[A-Za-z]+,? )?([0-9]{1,2})[/-]([0-9]{1,2})[/-][0-9]{2}").expect("the pattern is valid")
});

/// Returns the order of a slashed date, if one of its numbers cannot be a month.
pub(crate) fn find_date_order(cell: &str) -> Option<DateOrder> {
    let (_, numbers) = SLASHED_DATE.captures(cell)?.extract();
    match numbers.map(|number| number.parse().is_ok_and(|number: u8| number > 12)) {
        [true, false] => Some(DateOrder::DayFirst),
        [false, true] => Some(DateOrder::MonthFirst),
        _ => None,
    }
}

/// Returns true if `cell` contains something like "9:05".
pub(crate) fn has_clock_time(cell: &str) -> bool {
    // The offset in "Time (UTC+01:00)" is no time of day.
    let before_offset = &cell[..cell.find("UTC").or(cell.find("GMT")).unwrap_or(cell.len())];
    // Nor is the one in "Time (+01:00)", where a sign precedes the first digit and a bracket ends the name.
    let prefix = before_offset.split(|character: char| character.is_ascii_digit()).next().unwrap_or_default();
    if prefix.ends_with(['+', '-']) && cell.ends_with([')', ']']) {
        return false;
    }
    before_offset.as_bytes().windows(4).any(|bytes| matches!(bytes, [b'0'..=b'9', b':', b'0'..=b'5', b'0'..=b'9']))
}

/// A quick test that tells most timestamps from column names.
#[inline]
pub(crate) fn resembles_timestamp(cell: &str) -> bool {
    let is_date_byte = |byte: &u8| byte.is_ascii() && !byte.is_ascii_alphabetic();
    let starts_with_date = || cell.as_bytes().get(..8).is_some_and(|start| start.iter().all(is_date_byte));
    let is_numeric =
        || cell.contains(|character: char| character.is_ascii_digit()) && !cell.contains(char::is_alphabetic);
    starts_with_date() || has_clock_time(cell) || is_numeric()
}
