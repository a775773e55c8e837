//! What a survey shows about an export's syntax, and about each tag's unit, values and sampling.

use std::collections::{HashMap, HashSet};

use jiff::tz::TimeZone;

use super::matching::has_setpoint_qualifier;
use super::survey::{Reading, Survey, TagSample};
use crate::error::quote_cell;
use crate::format::{DateOrder, DecimalMark};
use crate::read::layout::normalize_name;
use crate::read::number::{Readings, parse_boolean};
use crate::read::numeric_time::{detect_unit, parse_numeric_timestamp};
use crate::read::timestamp::{Instant, SLASHED_DATE, TimestampError, TimestampParser, find_date_order};
use crate::settings::DEFAULT_TOLERANCE_FRACTION;
use crate::units::{StatedUnit, is_known_unit, is_unit_suffix, strip_unit};
use crate::{ImportError, ImportErrorKind};

/// The steps that are proposed for values that are stored on change.
const USUAL_STEP_SECONDS: [f64; 8] = [1.0, 10.0, 60.0, 300.0, 600.0, 900.0, 1800.0, 3600.0];

/// The largest jitter of regular timestamps, as a fraction of their period. Twice that stays below half a period, so no
/// row can be taken for its neighbor.
const MAX_JITTER_FRACTION: f64 = 0.2;

pub(super) struct TagProfile {
    /// The name without a unit in brackets, so that it still matches if the unit changes.
    pub name: String,
    pub unit: Option<String>,
    /// The sampled values, sorted and without spikes.
    pub values: Vec<f64>,
    /// The seconds from each sampled reading to the next, sorted.
    intervals: Vec<f64>,
    /// The Unix time of each sampled reading.
    seconds: Vec<f64>,
    /// The name of its column, if a legend gives the tag.
    legend_name: Option<String>,
    /// Whether it counts up.
    pub is_meter: bool,
}

pub(super) struct ExportProfile<'a> {
    pub survey: &'a Survey,
    /// The tags with numeric values.
    pub tags: Vec<TagProfile>,
    /// Empty if the export has no quality column, or its values are not known ones.
    pub good_qualities: Vec<&'a str>,
    pub has_local_times: bool,
    /// A date or a number whose reading the export does not settle.
    pub ambiguous_date: Option<&'a str>,
    pub ambiguous_number: Option<&'a str>,
    /// The task's step, or the one that suits the export.
    pub step_seconds: f64,
}

fn get_quantile(sorted: &[f64], fraction: f64) -> Option<f64> {
    sorted.get((fraction * sorted.len() as f64) as usize).copied()
}

fn list_good_qualities(survey: &Survey) -> Vec<&str> {
    let known: &[&str] = match survey.column_settings.get("quality_column").map(|name| name.to_lowercase()).as_deref() {
        Some("validity") => &["1"],
        Some("good" | "isgood") => &["true", "1"],
        Some("questionable") => &["false", "0"],
        Some("status") if !survey.qualities.iter().any(|quality| ["1", "192"].contains(&quality.as_str())) => {
            &["good", "ok", "0"]
        }
        _ => &["good", "ok", "192"],
    };
    survey
        .qualities
        .iter()
        .map(String::as_str)
        .filter(|quality| known.contains(&quality.to_lowercase().trim_matches(['{', '}'])))
        .collect()
}

impl<'a> ExportProfile<'a> {
    pub fn from_survey(
        survey: &'a Survey,
        time_zone: Option<TimeZone>,
        step_seconds: Option<f64>,
    ) -> Result<Self, ImportError> {
        let samples = survey.tags.iter().flat_map(|tag| &tag.samples);
        let readings = samples.flat_map(|sample| [&sample.reading].into_iter().chain(&sample.next));
        let times = readings.clone().map(|reading| reading.time.as_str());
        let numbers =
            readings.filter_map(|reading| Some((reading.value.as_str(), Readings::parse_cell(&reading.value)?)));
        let decimal_mark = numbers.clone().find_map(|(_, number)| number.find_decimal_mark());
        let is_ambiguous =
            |(cell, number): &(&str, Readings)| number.select_value(cell, None, survey.has_other_delimiter).is_err();
        let date_order = times.clone().find_map(find_date_order);

        let assumed_step = step_seconds.unwrap_or(300.0);
        let mut parser = TimestampParser::new(time_zone, assumed_step);
        // Either order gives the right intervals within a day.
        parser.date_order = date_order.or(Some(DateOrder::DayFirst));
        let numeric_times = times.clone().take(2048).filter_map(parse_numeric_timestamp).collect();
        parser.unit = detect_unit(numeric_times, assumed_step, DEFAULT_TOLERANCE_FRACTION * assumed_step);
        let good_qualities = list_good_qualities(survey);
        let mut name_counts = HashMap::new();
        for name in survey.tags.iter().map(|tag| &tag.name).chain(&survey.column_names).collect::<HashSet<_>>() {
            *name_counts.entry(normalize_name(strip_unit(name).unwrap_or(name))).or_insert(0) += 1;
        }
        let profile_tag = |tag: &TagSample| {
            let mut profile = TagProfile::from_sample(tag, &mut parser, decimal_mark, &good_qualities)?;
            // Only the unit tells "Heat [MW]" from "Heat [MWh]".
            if name_counts.get(&normalize_name(&profile.name)).is_some_and(|&count| count > 1) {
                profile.name.clone_from(&tag.name);
            }
            Some(TagProfile { legend_name: survey.legend_names.get(&tag.name).cloned(), ..profile })
        };
        let tags: Vec<_> = survey.tags.iter().filter_map(profile_tag).collect();
        let Some(usual_step) = propose_step(&tags) else {
            let example = times.clone().next().map(|time| format!("; its first timestamp is {}", quote_cell(time)));
            let is_zone_ambiguous = times
                .clone()
                .next()
                .is_some_and(|time| matches!(parser.parse_text(time), Err(TimestampError::AmbiguousZone)));
            let hint = if is_zone_ambiguous {
                ", whose zone abbreviation is ambiguous; pass --time-zone, which becomes format.time_zone"
            } else {
                ""
            };
            let message = format!(
                "the export has no numeric tag with two readable timestamps{}{hint}",
                example.unwrap_or_default()
            );
            return Err(ImportError::new(ImportErrorKind::NoTransitions, message));
        };
        Ok(Self {
            survey,
            tags,
            good_qualities,
            has_local_times: parser.has_seen_local_time,
            ambiguous_date: times.take_while(|_| date_order.is_none()).find(|time| SLASHED_DATE.is_match(time)),
            ambiguous_number: numbers.take_while(|_| decimal_mark.is_none()).find(is_ambiguous).map(|(cell, _)| cell),
            step_seconds: step_seconds.unwrap_or(usual_step),
        })
    }
}

fn propose_step(tags: &[TagProfile]) -> Option<f64> {
    let mut intervals: Vec<_> = tags.iter().filter_map(|tag| Some((tag.get_interval(0.5)?, tag))).collect();
    intervals.sort_by(|first, second| first.0.total_cmp(&second.0));
    let (interval, tag) = *intervals.get(intervals.len().saturating_sub(1) / 2)?;
    let usual_step = USUAL_STEP_SECONDS.into_iter().find(|&step| 1.5 * step >= interval);
    Some(usual_step.filter(|&step| !tag.is_regular() || (step - interval).abs() < 0.02 * step).unwrap_or(interval))
}

impl TagProfile {
    fn from_sample(
        tag: &TagSample,
        parser: &mut TimestampParser,
        mark: Option<DecimalMark>,
        good_qualities: &[&str],
    ) -> Option<Self> {
        let name_unit = StatedUnit::from_name(&tag.name, None).filter(|unit| unit.is_certain);
        let has_brackets = tag.name.ends_with([']', ')']) && name_unit.is_some_and(|unit| is_known_unit(unit.symbol));
        let mut unit = StatedUnit::from_cell(&tag.unit).or(name_unit).map(|unit| unit.symbol.to_string());
        let mut parse_reading = |Reading { time, value }: &Reading| {
            let (Instant::Unique(time) | Instant::Repeated { earlier: time, .. }) = parser.parse_text(time).ok()?
            else {
                return None;
            };
            let value = parse_boolean(value).or_else(|| {
                let number = Readings::parse_cell(value).filter(|number| is_unit_suffix(number.suffix))?;
                unit = unit.take().or_else(|| Some(StatedUnit::from_cell(number.suffix)?.symbol.into()));
                number.select_value(value, mark, false).ok().or(number.with_point)
            });
            Some((time as f64 / 1e6, value.filter(|value| value.abs() < 1e30)?))
        };
        let (mut values, mut intervals, mut seconds, mut rates) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for sample in tag.samples.iter().filter(|sample| {
            good_qualities.is_empty()
                || sample.quality.as_deref().is_none_or(|quality| good_qualities.contains(&quality))
        }) {
            let Some((time, value)) = parse_reading(&sample.reading) else { continue };
            values.push(value);
            seconds.push(time);
            if let Some((next_time, next_value)) =
                sample.next.as_ref().and_then(&mut parse_reading).filter(|next| next.0 != time)
            {
                intervals.push(((next_time - time).abs() * 1e3).round() / 1e3);
                rates.push((next_value - value) / (next_time - time));
            }
        }
        values.sort_by(f64::total_cmp);
        intervals.sort_by(f64::total_cmp);
        let (low, high) = (get_quantile(&values, 0.02)?, get_quantile(&values, 0.98)?);
        let margin = (2.0 * (high - low)).max(0.5 * high.abs()).max(1.0);
        values.retain(|value| (low - margin..=high + margin).contains(value));
        let count_rates = |sign: f64| rates.iter().filter(|&rate| rate * sign > 0.0).count();
        let is_meter = count_rates(1.0) >= 10 + 50 * count_rates(-1.0);
        let name = strip_unit(&tag.name)
            .filter(|_| has_brackets && !has_setpoint_qualifier(&tag.name))
            .unwrap_or(&tag.name)
            .into();
        Some(Self { name, unit, values, intervals, seconds, legend_name: None, is_meter })
    }

    pub fn get_range(&self) -> (f64, f64) {
        (self.values[0], self.values[self.values.len() - 1])
    }

    /// Returns a quantile of the seconds between readings. `fraction` is below 1.
    pub fn get_interval(&self, fraction: f64) -> Option<f64> {
        get_quantile(&self.intervals, fraction)
    }

    fn is_regular(&self) -> bool {
        self.get_interval(0.05).zip(self.get_interval(0.95)).is_some_and(|(short, long)| long <= 1.02 * short)
    }

    /// Returns true if it has a reading at every step, at the same times as `reference`.
    pub fn is_on_steps(&self, reference: &Self, step_seconds: f64) -> bool {
        let Some(interval) = self.get_interval(0.5).filter(|_| self.is_regular()) else { return false };
        let period = step_seconds / (step_seconds / interval).round();
        let is_multiple = |seconds: f64| {
            (seconds - (seconds / period).round() * period).abs() <= DEFAULT_TOLERANCE_FRACTION * step_seconds
        };
        let aligned_count = self
            .seconds
            .iter()
            .filter(|&seconds| is_multiple(seconds - reference.seconds[0]) || reference.seconds.contains(seconds))
            .count();
        (period - interval).abs() <= 0.01 * period && 10 * aligned_count >= 9 * self.seconds.len()
    }

    /// Returns by how many seconds its intervals vary, if it has a reading at every step and the times of `reference`.
    pub fn measure_jitter(&self, reference: &Self, step_seconds: f64) -> Option<f64> {
        let period = step_seconds / (step_seconds / self.get_interval(0.5)?).round().max(1.0);
        let jitter = (period - self.get_interval(0.05)?).abs().max((self.get_interval(0.95)? - period).abs());
        // Jitter cancels over many rows, whereas another rate does not.
        let usual_intervals = self.intervals.iter().filter(|&interval| (interval - period).abs() < 0.5 * period);
        let mean_error =
            usual_intervals.clone().map(|interval| interval - period).sum::<f64>() / usual_intervals.count() as f64;
        let shared_count = self.seconds.iter().filter(|seconds| reference.seconds.contains(seconds)).count();
        (jitter <= MAX_JITTER_FRACTION * period
            && mean_error.abs() <= DEFAULT_TOLERANCE_FRACTION * period
            && 10 * shared_count >= 9 * self.seconds.len())
        .then_some(jitter)
    }

    pub fn describe_values(&self) -> String {
        let (min, max) = self.get_range();
        let values =
            format!("{} to {} {}", min as f32, max as f32, self.unit.as_deref().unwrap_or_default().escape_debug());
        let column = self.legend_name.as_ref().map(|name| format!(" in {}", quote_cell(name))).unwrap_or_default();
        format!("{}{column}", values.trim_end())
    }
}
