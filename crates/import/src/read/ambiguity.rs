//! Requires a unit or a time zone in the site's config only where the files leave a result open.
//!
//! A column needs `unit` if a doubtful statement would change its values: a sentence, a footer, one letter, a legend in
//! another sheet or file, or a unit that may belong to another column. Local times need `time_zone` in a trial, under
//! `control`, beside times with an offset, or if they show daylight saving.

use jiff::tz::{AmbiguousOffset, TimeZone};

use super::RawRows;
use super::cells::CellDecoder;
use super::dialect::Dialect;
use super::source::FileLabel;
use super::sources::SOURCE_REMEDY;
use super::year_order::report_leading_year;
use crate::align::find_nearest_index;
use crate::error::quote_cell;
use crate::report::convert_timestamp;
use crate::settings::{Settings, find_time_zone};
use crate::units::Conversion;
use crate::{ImportErrorKind, ImportReport};

const HOUR_MICROSECONDS: i64 = 3_600_000_000;
/// The largest offset of any time zone from UTC.
const MAX_UTC_OFFSET_MICROSECONDS: i64 = 14 * HOUR_MICROSECONDS;
/// One zone for each common daylight saving rule.
const DAYLIGHT_SAVING_ZONES: [&str; 6] =
    ["Europe/London", "Europe/Berlin", "Europe/Helsinki", "America/New_York", "Australia/Sydney", "Pacific/Auckland"];
/// The smallest ratio between two units that a value's size can tell apart. The seasons can change a value by a smaller
/// factor.
const MIN_DISTINCT_UNIT_FACTOR: f64 = 10.0;

#[derive(Clone, Copy, Default)]
pub(crate) struct RunningMean {
    sum: f64,
    count: usize,
}

impl RunningMean {
    pub fn add_value(&mut self, value: f64) {
        (self.sum, self.count) = (self.sum + value, self.count + 1);
    }

    fn get_mean(self) -> Option<f64> {
        (self.count > 0).then(|| self.sum / self.count as f64)
    }
}

/// The units that the files have stated for one tag.
#[derive(Clone, Default)]
pub(crate) struct UnitUsage {
    /// Only for a tag that is not converted.
    pub first_symbol: Option<String>,
    /// The first statement of another unit than the task's, if the site declares none, and its conversion.
    pub undeclared_unit: Option<(String, Conversion)>,
    /// The mean of the values with a stated unit, after conversion.
    pub stated_mean: RunningMean,
    pub unitless_mean: RunningMean,
    /// Whether a usable reading was neither 0 nor 1. Text such as `Off` is then a status, and not a boolean.
    pub is_analog: bool,
    /// Where a cell ended in a `K` that no conversion applied to, and whether any cell was only a number.
    pub unconverted_suffix_location: Option<String>,
    pub has_plain_cell: bool,
}

impl UnitUsage {
    /// Returns true if some values state no unit, and could need `conversion` too.
    fn has_ambiguous_values(&self, conversion: Conversion) -> bool {
        let Some(unitless) = self.unitless_mean.get_mean() else { return false };
        let Some(stated) = self.stated_mean.get_mean() else { return true };
        let is_proportional = conversion.offset == 0.0;
        let compute_distance =
            |value: f64| if is_proportional { (value / stated).ln().abs() } else { (value - stated).abs() };
        let is_distinct =
            !is_proportional || conversion.scale.abs().max(conversion.scale.abs().recip()) >= MIN_DISTINCT_UNIT_FACTOR;
        !(is_distinct && 2.0 * compute_distance(unitless) < compute_distance(conversion.convert_value(unitless)))
    }
}

/// The first of the files with one kind of timestamp, and the period that they cover.
#[derive(Clone)]
pub(crate) struct FilePeriod {
    pub name: String,
    pub first_microseconds: i64,
    pub last_microseconds: i64,
}

impl FilePeriod {
    pub fn new(name: &str) -> Self {
        Self { name: name.into(), first_microseconds: i64::MAX, last_microseconds: i64::MIN }
    }

    pub fn add_timestamps(&mut self, timestamps: &[i64]) {
        self.first_microseconds = timestamps.iter().copied().fold(self.first_microseconds, i64::min);
        self.last_microseconds = timestamps.iter().copied().fold(self.last_microseconds, i64::max);
    }
}

/// What rows are read for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    Training,
    /// Setpoints are returned without a unit.
    Advice,
    /// Values also arrive without a unit, and are recorded in UTC.
    Control,
}

/// `control` records each value under its current tag. Import applies a unit in that name, but the live value does not.
fn check_recorded_header(rows: &mut RawRows, settings: &Settings) {
    let dialect = Dialect::new(&settings.recorded_format, b',');
    for (tag_index, tag) in settings.tags.iter().enumerate() {
        if tag.tag != settings.fields[tag.field_index].tag {
            continue;
        }
        let label = FileLabel { name: format!("the tag {}", quote_cell(&tag.tag)), position_noun: "line" };
        let decoder = CellDecoder::new(settings, tag_index, None, dialect, &label);
        if let (Some(conversion), Some(unit)) = (decoder.resolve_header_unit(&tag.tag, "", 0, rows), &tag.unit)
            && conversion != tag.conversion
        {
            let name = &decoder.field.name;
            rows.report.add_error(ImportErrorKind::UnexpectedUnit, Some(name), || {
                format!(
                    "{} states another unit than format.columns.{name}.unit, {unit}; correct one of them",
                    label.name
                )
            });
        }
    }
}

pub(crate) fn check_ambiguities(rows: &mut RawRows, settings: &Settings, purpose: Purpose) {
    if purpose == Purpose::Control {
        check_recorded_header(rows, settings);
    }
    for (tag, usage) in settings.tags.iter().zip(&rows.unit_usages) {
        let Some(location) = usage.unconverted_suffix_location.as_ref().filter(|_| usage.has_plain_cell) else {
            continue;
        };
        let name = &settings.schema.fields[tag.field_index].name;
        rows.report.add_error(ImportErrorKind::UnexpectedUnit, Some(name), || {
            format!("{location}: only some cells of {name} end in K, which may mean thousands; export plain numbers")
        });
    }
    for (spellings, tag) in rows.tag_spellings.iter().zip(&settings.tags) {
        let Some([first, second]) = spellings.find_rival_names().map(|names| names.map(quote_cell)) else { continue };
        let name = &settings.schema.fields[tag.field_index].name;
        rows.report.add_error(ImportErrorKind::MissingColumn, Some(name), || {
            format!("the tags {first} and {second} both match {name}; give one as format.columns.{name}")
        });
    }
    for (tags, tag) in rows.attribute_tags.iter().zip(&settings.tags) {
        let Some([first, second]) = tags.find_rival_names().map(|names| names.map(quote_cell)) else { continue };
        let name = &settings.schema.fields[tag.field_index].name;
        rows.report.add_error(ImportErrorKind::ConflictingRows, None, || {
            format!("{name} has readings of two series, with the tags {first} and {second}. {SOURCE_REMEDY}")
        });
    }
    for (usage, tag) in rows.unit_usages.iter().zip(&settings.tags) {
        let Some((statement, conversion)) = &usage.undeclared_unit else { continue };
        let field = &settings.schema.fields[tag.field_index];
        let subject = match purpose {
            _ if settings.limited_columns.contains(&field.name) => "its [limits]",
            Purpose::Control => "its live values",
            Purpose::Advice if !settings.is_sensor(field) => "the advice for it",
            _ if usage.has_ambiguous_values(*conversion) => "its values that state none",
            _ => continue,
        };
        rows.report.add_error(ImportErrorKind::UnexpectedUnit, Some(&field.name), || {
            format!("{statement}, so the unit of {subject} is ambiguous; give it as format.columns.{}.unit", field.name)
        });
    }

    let Some(local) = rows.local_period.as_ref().filter(|_| settings.format.time_zone.is_none()) else { return };
    let is_adjacent = |zoned: &FilePeriod| {
        let gap = local
            .first_microseconds
            .max(zoned.first_microseconds)
            .saturating_sub(local.last_microseconds.min(zoned.last_microseconds));
        gap <= MAX_UTC_OFFSET_MICROSECONDS + settings.step_microseconds
    };
    let cause = match &rows.zoned_period {
        _ if settings.has_trial => "the trial's schedule is in UTC".into(),
        _ if purpose == Purpose::Control => "live rows are recorded in UTC".into(),
        Some(zoned) if settings.schema.uses_clock() || is_adjacent(zoned) => {
            format!("{} has timestamps with one", zoned.name)
        }
        _ => return,
    };
    require_time_zone(&local.name, &cause, &mut rows.report);
}

fn require_time_zone(file_name: &str, cause: &str, report: &mut ImportReport) {
    report.add_error(ImportErrorKind::AmbiguousTime, None, || {
        format!("{file_name} has local times without a UTC offset, but {cause}; set format.time_zone")
    });
}

/// Finds the hour that local times skip in spring. The hour that they repeat in autumn gives conflicting rows.
pub(crate) fn check_daylight_saving(
    timestamps: &[i64],
    local: &FilePeriod,
    settings: &Settings,
    report: &mut ImportReport,
) {
    let step = settings.step_microseconds + settings.tolerance_microseconds;
    let gap_range = HOUR_MICROSECONDS.max(step) + 1..=HOUR_MICROSECONDS + step;
    for (&before, &after) in timestamps.iter().zip(timestamps.iter().skip(1)) {
        if !gap_range.contains(&(after - before))
            || !(local.first_microseconds..local.last_microseconds).contains(&before)
        {
            continue;
        }
        let times =
            [before, before.midpoint(after), after].map(|time| TimeZone::UTC.to_datetime(convert_timestamp(time)));
        let skips_hour = |zone: TimeZone| {
            times.map(|time| matches!(zone.to_ambiguous_timestamp(time).offset(), AmbiguousOffset::Gap { .. }))
                == [false, true, false]
        };
        if DAYLIGHT_SAVING_ZONES.into_iter().flat_map(find_time_zone).any(skips_hour) {
            let cause = format!("they skip an hour after {}, as daylight saving does", times[0]);
            return require_time_zone(&local.name, &cause, report);
        }
    }
}

/// Finds dates whose two-digit year comes first. Read as a day, it makes each day continue one year later.
pub(crate) fn check_year_order(timestamps: &[i64], file_name: &str, settings: &Settings, report: &mut ImportReport) {
    let max_interval = settings.step_microseconds + settings.tolerance_microseconds;
    let continues_next_year = |last_time: i64, interval: i64| {
        let [last, next] =
            [last_time, last_time + interval].map(|time| settings.time_zone.to_datetime(convert_timestamp(time)));
        let date = last.date().with().year(last.year() + 1).build().ok().filter(|_| next.date() != last.date())?;
        let time = settings.time_zone.to_timestamp(date.to_datetime(next.time())).ok()?.as_microsecond();
        let index = find_nearest_index(timestamps, time, settings)?;
        (timestamps[index] - timestamps[index.checked_sub(1)?] > max_interval).then_some(())
    };
    let is_misread = |times: &[i64]| {
        times[2] - times[1] > max_interval
            && times[1] - times[0] <= max_interval
            && continues_next_year(times[1], times[1] - times[0]).is_some()
    };
    if timestamps.windows(3).any(is_misread) {
        report_leading_year(file_name, "the dates jump by a year at midnight", report);
    }
}
