//! The periods that a log's files cover. A hold ends wherever its source's coverage does, since an update may be lost.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp};

use crate::read::LostUpdate;
use crate::report::{convert_timestamp, join_messages};
use crate::schema::Slot;
use crate::settings::Settings;
use crate::table::Table;
use crate::{ImportReport, SignalContract, Signals, WarningKind};

const DAY_MICROSECONDS: i64 = 86_400_000_000;
/// The longest gap that ends no hold without `max_gap_seconds`, such as a logger's restart.
const MAX_GAP_STEP_COUNT: i64 = 4;
/// A logger that pauses this many times within its files has lost no export.
const MIN_PAUSE_COUNT: usize = 3;
/// The longest gap that counts as a logger's pause.
const MAX_PAUSE_MICROSECONDS: i64 = 3_600_000_000;
/// An export that starts each file with the current values may stamp them this late.
const MAX_START_DELAY_MICROSECONDS: i64 = 60_000_000;

/// The first and the last time of a file, a gap or a missing period.
type Period = (i64, i64);

struct FileCoverage {
    period: Period,
    /// For each field, whether the file has a value of it.
    has_field: Vec<bool>,
}

/// The files of one series, sorted by time, and the gaps in its most frequent required columns.
pub(crate) struct Coverage {
    files: Vec<FileCoverage>,
    gap_fields: Vec<usize>,
    gaps: Vec<Period>,
}

/// The periods of which an export has one file each.
pub(crate) struct ExportPeriod {
    start: DateTime,
    zone: TimeZone,
    span: Span,
}

impl ExportPeriod {
    pub fn from_contract(contract: &SignalContract, zone: &TimeZone) -> Result<Option<Self>, String> {
        let Some(text) = contract.export_period.as_deref().filter(|&text| text != "none") else { return Ok(None) };
        // The first of January 2001 was a Monday, so it starts a day, a week and a month.
        let start_text = contract.export_start.as_deref().unwrap_or("2001-01-01");
        let (start, zone) = match start_text.parse::<Timestamp>() {
            Ok(timestamp) => (Ok(TimeZone::UTC.to_datetime(timestamp)), TimeZone::UTC),
            Err(_) => (start_text.parse(), zone.clone()),
        };
        let start = start
            .map_err(|_| format!("export_start must be a time such as \"2026-03-01T06:00\", not {start_text:?}"))?;
        let period = text.parse().ok().map(|span| Self { start, zone, span });
        match period
            .filter(|period| period.get_start(0).is_some_and(|start| period.get_start(1) >= Some(start + 1_000_000)))
        {
            None => Err(format!("export_period must be \"none\" or a duration such as \"1 day\", not {text:?}")),
            period => Ok(period),
        }
    }

    /// Local days and months vary in length, so each start is computed by the calendar.
    fn get_start(&self, index: i64) -> Option<i64> {
        let start = self.start.checked_add(self.span.checked_mul(index).ok()?).ok()?;
        Some(self.zone.to_timestamp(start).ok()?.as_microsecond())
    }

    /// Returns the period that has `time`.
    fn find_period(&self, time: i64) -> Option<Period> {
        let mut index = (time - self.get_start(0)?) / (self.get_start(1)? - self.get_start(0)?);
        while self.get_start(index)? > time {
            index -= 1;
        }
        while self.get_start(index + 1)? <= time {
            index += 1;
        }
        self.get_start(index).zip(self.get_start(index + 1))
    }
}

fn is_inside_file(files: &[&FileCoverage], (start, end): Period) -> bool {
    files.iter().any(|file| file.period.0 <= start && end <= file.period.1)
}

/// Decides which gaps end the held values, in a log and in a live feed.
pub(crate) struct GapRule {
    max_gap_microseconds: i64,
    stop_seconds: Option<[f64; 2]>,
}

impl GapRule {
    pub fn new(signals: &Signals, settings: &Settings) -> Self {
        let default_gap = MAX_GAP_STEP_COUNT * settings.step_microseconds;
        let max_gap_microseconds = signals.max_gap_seconds.map_or(default_gap, |seconds| (seconds * 1e6) as i64);
        Self { max_gap_microseconds, stop_seconds: signals.stop_seconds }
    }

    fn is_stop(&self, (start, end): Period) -> bool {
        self.stop_seconds.is_some_and(|[min, max]| (min..=max).contains(&((end - start) as f64 / 1e6)))
    }

    /// Returns the time after which held values are unknown, if the `gap` ends them.
    pub fn find_hold_end(&self, gap @ (start, end): Period, settings: &Settings) -> Option<i64> {
        let (step, tolerance) = (settings.step_microseconds, settings.tolerance_microseconds);
        let hold = settings.find_shortest_hold_microseconds();
        let max_gap = self.max_gap_microseconds.max(hold).max(step).saturating_add(tolerance);
        let is_long = end - start > max_gap && end - start - measure_repeated_time(gap, settings) > max_gap;
        // The export before a gap extends until its next row is due.
        (is_long && !self.is_stop(gap)).then(|| start + (hold + tolerance).max(step - 1))
    }
}

/// Both occurrences of a repeated local hour may have been skipped, but their held values are kept.
fn measure_repeated_time((start, end): Period, settings: &Settings) -> i64 {
    let get_offset = |time| i64::from(settings.time_zone.to_offset(convert_timestamp(time)).seconds());
    2_000_000 * (get_offset(start) - get_offset(end)).max(0)
}

/// Returns the most frequent required fields, whose gaps count. An optional column may come from another source.
pub(crate) fn list_gap_fields(settings: &Settings) -> impl Iterator<Item = usize> {
    let hold = settings.find_shortest_hold_microseconds();
    let fields = settings.schema.get_logged_fields();
    let fields = fields.filter(|(_, field)| field.slot != Slot::Terminal && !field.is_optional);
    fields.map(|(index, _)| index).filter(move |&index| settings.fields[index].hold_microseconds == hold)
}

impl Coverage {
    /// `rows` are those of one series, sorted by time and not yet merged.
    pub fn new(table: &Table, rows: Range<usize>, settings: &Settings, get_file_index: impl Fn(usize) -> u32) -> Self {
        let fields = || settings.schema.get_logged_fields().filter(|(_, field)| field.slot != Slot::Terminal);
        let hold = settings.find_shortest_hold_microseconds();
        let gap_fields: Vec<_> = list_gap_fields(settings).collect();
        let (mut files, mut gaps, mut previous_time) = (HashMap::new(), Vec::new(), None);
        for row in rows {
            let time = table.timestamps[row];
            let create_file = || FileCoverage { period: (time, time), has_field: vec![false; settings.fields.len()] };
            let file = files.entry(get_file_index(row)).or_insert_with(create_file);
            file.period.1 = time;
            let has_value = |index: usize| !table.get_value(row, settings.schema.fields[index].slot).is_nan();
            fields().for_each(|(index, _)| file.has_field[index] = file.has_field[index] || has_value(index));
            if gap_fields.iter().any(|&index| has_value(index))
                && let Some(start) = previous_time.replace(time)
                && time - start > hold.max(settings.step_microseconds) + settings.tolerance_microseconds
            {
                gaps.push((start, time));
            }
        }
        let mut files: Vec<_> = files.into_values().collect();
        files.sort_by_key(|file| file.period);
        Self { files, gap_fields, gaps }
    }

    /// Returns the files of the export that has the field. One of them lacks it if its value did not change.
    fn list_export_files(&self, field_index: usize) -> Vec<&FileCoverage> {
        let mut is_exported = vec![false; self.files.first().map_or(0, |file| file.has_field.len())];
        for file in self.files.iter().filter(|file| file.has_field[field_index]) {
            is_exported.iter_mut().zip(&file.has_field).for_each(|(is_exported, has_field)| *is_exported |= has_field);
        }
        self.files.iter().filter(|file| file.has_field.iter().zip(&is_exported).any(|(has, is)| has & is)).collect()
    }

    /// Adds the stops and the export periods that this series shows to `proposal`. `has_empty_file` says that a file
    /// has only a header, which may stand for any period without a change.
    pub fn propose_contracts(&self, has_empty_file: bool, settings: &Settings, proposal: &mut Signals) {
        let files = self.gap_fields.first().map_or(Vec::new(), |&index| self.list_export_files(index));
        let file_duration = files.iter().map(|file| file.period.1 - file.period.0).min().unwrap_or(0);
        // A gap between two files that could hold a third is a lost export, even if that recurs.
        let is_stop = |&&(start, end): &&Period| {
            let is_long = end - start > MAX_GAP_STEP_COUNT * settings.step_microseconds;
            is_long
                && (is_inside_file(&files, (start, end)) || end - start < file_duration)
                && is_recurring((start, end), &self.gaps)
        };
        let stop_seconds = self.gaps.iter().filter(is_stop).map(|(start, end)| (end - start) as f64 / 1e6);
        let range = stop_seconds.clone().reduce(f64::min).zip(stop_seconds.reduce(f64::max));
        let range = range.map(|(shortest, longest)| [(0.9 * shortest).floor(), (1.1 * longest).ceil()]);
        proposal.stop_seconds = proposal.stop_seconds.or(range);
        let step = settings.step_microseconds;
        let is_pause = |&&(start, end): &&Period| {
            (MAX_GAP_STEP_COUNT * step + settings.tolerance_microseconds + 1..=MAX_PAUSE_MICROSECONDS + step)
                .contains(&(end - start))
                && is_inside_file(&files, (start, end))
        };
        let pause_seconds = self.gaps.iter().filter(is_pause).map(|(start, end)| ((end - start) as f64 / 1e6).ceil());
        if pause_seconds.clone().count() >= MIN_PAUSE_COUNT {
            proposal.max_gap_seconds = pause_seconds.chain(proposal.max_gap_seconds).reduce(f64::max);
        }

        for index in list_held_fields(settings).filter(|_| !has_empty_file) {
            let name = &settings.schema.fields[index].name;
            let mut starts: Vec<_> = self.list_export_files(index).iter().map(|file| file.period.0).collect();
            starts.dedup_by(|later, earlier| *later - *earlier <= settings.step_microseconds);
            if proposal.get_contract(name).export_period.is_none()
                && let Some(period) =
                    [true, false].into_iter().find_map(|is_local| propose_period(&starts, is_local, settings))
            {
                let contract = proposal.columns.entry(name.clone()).or_default();
                (contract.export_period, contract.export_start) = (period.export_period, period.export_start);
            }
        }
    }

    /// Returns an update of each held field wherever this series' coverage ends, and adds it to `ended_holds`.
    pub fn list_lost_updates(
        &self,
        signals: &Signals,
        settings: &Settings,
        ended_holds: &mut EndedHolds,
    ) -> Vec<LostUpdate> {
        let (tolerance, rule) = (settings.tolerance_microseconds, GapRule::new(signals, settings));
        // A proposed limit describes the pauses within files. A gap between two files is a lost export.
        let rule_between_files =
            GapRule { stop_seconds: signals.stop_seconds, ..GapRule::new(&settings.declared_signals, settings) };
        let files = self.gap_fields.first().map_or(Vec::new(), |&index| self.list_export_files(index));
        let mut updates = Vec::new();
        for field_index in list_held_fields(settings) {
            let mut end_hold = |period, microseconds| {
                updates.push(LostUpdate { series: None, field_index, microseconds });
                ended_holds.0.entry(period).or_default().insert(field_index);
            };
            for &gap in &self.gaps {
                let rule = if is_inside_file(&files, gap) { &rule } else { &rule_between_files };
                if let Some(time) = rule.find_hold_end(gap, settings).filter(|_| self.is_interrupted(field_index, gap))
                {
                    end_hold(gap, time);
                }
            }
            let contract = signals.get_contract(&settings.schema.fields[field_index].name);
            let Ok(Some(export_period)) = ExportPeriod::from_contract(contract, &settings.time_zone) else { continue };
            let mut last_time = i64::MIN;
            for pair in self.list_export_files(field_index).windows(2) {
                last_time = last_time.max(pair[0].period.1);
                let next_start = pair[1].period.0;
                let next_period = export_period.find_period(last_time + tolerance);
                let next_period = next_period.and_then(|(_, end)| export_period.find_period(end));
                if let Some((start, _)) = next_period.filter(|&(start, end)| {
                    end <= next_start + tolerance
                        && next_start - start > 2 * measure_repeated_time((start, next_start), settings)
                        && !rule.is_stop((last_time, next_start))
                }) {
                    end_hold((start, next_start), start - tolerance);
                }
            }
        }
        updates
    }

    /// A field is exempt from a gap if only other files hold it, and the gap lies inside a file of either export.
    fn is_interrupted(&self, field_index: usize, (start, end): Period) -> bool {
        let has_gap_field = |file: &FileCoverage| self.gap_fields.iter().any(|&index| file.has_field[index]);
        let mut spanning_files = self.files.iter().filter(|file| file.period.0 <= start && end <= file.period.1);
        self.files.iter().any(|file| file.has_field[field_index] && file.period.0 <= end && has_gap_field(file))
            || !spanning_files.any(|file| file.has_field[field_index] || has_gap_field(file))
    }
}

pub(crate) fn list_held_fields(settings: &Settings) -> impl Iterator<Item = usize> {
    let fields = settings.schema.get_logged_fields().filter(|(_, field)| field.slot != Slot::Terminal);
    fields.map(|(index, _)| index).filter(|&index| settings.fields[index].hold_microseconds > 0)
}

/// Returns true if the gap recurs among the sorted `gaps` on three consecutive days or weeks, as a plant's stop does.
pub(super) fn is_recurring((start, end): Period, gaps: &[Period]) -> bool {
    // A stop's times vary, but by less than a lost daily export adds to it.
    let min_overlap = end - start - (end - start).min(DAY_MICROSECONDS) / 2;
    let has_recurrence = |days: i64| {
        let [start, end] = [start, end].map(|time| time + days * DAY_MICROSECONDS);
        let later_gaps = gaps[gaps.partition_point(|gap| gap.1 <= start)..].iter();
        later_gaps.take_while(|gap| gap.0 < end).any(|gap| gap.1.min(end) - gap.0.max(start) >= min_overlap)
    };
    let day_pairs = [[-2, -1], [-1, 1], [1, 2], [-14, -7], [-7, 7], [7, 14]];
    day_pairs.into_iter().any(|days| days.into_iter().all(has_recurrence))
}

/// Returns the period that most of the files' `starts` are apart, if nine in ten of them start such a period.
fn propose_period(starts: &[i64], is_local: bool, settings: &Settings) -> Option<SignalContract> {
    let zone = if is_local { settings.time_zone.clone() } else { TimeZone::UTC };
    let round_time = |time: i64| {
        let time = time + settings.tolerance_microseconds.min(MAX_START_DELAY_MICROSECONDS / 10);
        zone.to_datetime(convert_timestamp(time - time.rem_euclid(MAX_START_DELAY_MICROSECONDS)))
    };
    let mut pairs: Vec<_> = starts.windows(2).map(|pair| [pair[0], pair[1]].map(round_time)).collect();
    pairs.sort_by_key(|[start, end]| start.duration_until(*end));
    let [start, end] = *pairs.get(pairs.len().checked_sub(1).filter(|&count| count > 0)? / 2)?;
    let minute_count = start.duration_until(end).as_mins();
    let export_period = match minute_count % 1440 {
        0 if start.day() == end.day() && minute_count <= 31 * 1440 => "1 month".into(),
        0 if minute_count == 1440 => "1 day".into(),
        0 => format!("{} days", minute_count / 1440),
        _ => format!("{minute_count} minutes"),
    };
    let export_start = Some(format!("{start}{}", if is_local { "" } else { "Z" }));
    let contract = SignalContract { export_period: Some(export_period), export_start, ..SignalContract::default() };
    let period = ExportPeriod::from_contract(&contract, &settings.time_zone).ok()??;
    let is_on_time = |&&time: &&i64| {
        let time = time + settings.tolerance_microseconds;
        period
            .find_period(time)
            .is_some_and(|(start, _)| time - start < MAX_START_DELAY_MICROSECONDS + settings.tolerance_microseconds)
    };
    let is_usual = |[first, last]: &&[DateTime; 2]| {
        (first.duration_until(*last).as_mins() - minute_count).abs() <= minute_count / 8
    };
    (10 * starts.iter().filter(is_on_time).count() >= 9 * starts.len()
        && 3 * pairs.iter().filter(is_usual).count() >= 2 * pairs.len())
    .then_some(contract)
}

/// The indexes of the held fields by each period that their source does not cover.
#[derive(Default)]
pub(crate) struct EndedHolds(BTreeMap<Period, BTreeSet<usize>>);

impl EndedHolds {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn report_periods(&self, settings: &Settings, report: &mut ImportReport) {
        let describe_period = |(&(start, end), field_indexes): (&Period, &BTreeSet<usize>)| {
            let names: Vec<_> =
                field_indexes.iter().map(|&index| settings.schema.fields[index].name.as_str()).collect();
            format!("{} from {} to {}", names.join(", "), convert_timestamp(start), convert_timestamp(end))
        };
        if !self.is_empty() {
            report.add_warning(WarningKind::MissingFile, None, || {
                format!(
                    "the log has no rows or no file for these periods, so their held values are dropped until the next \
                     reading. If nothing can change in them, raise signals.max_gap_seconds, or set the column's \
                     export_period to \"none\":\n  {}",
                    join_messages(&self.0.iter().map(describe_period).collect::<Vec<_>>())
                )
            });
        }
    }
}
