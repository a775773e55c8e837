//! Tells the two occurrences of a local time in a stream apart, without reading ahead.

use std::collections::HashMap;

use jiff::Timestamp;

use crate::read::LiveRow;
use crate::settings::Settings;

/// The latest time of a sequence of lines, and its distance from the time before.
#[derive(Clone, Copy)]
struct Cadence {
    timestamp: i64,
    interval: i64,
}

impl Cadence {
    fn selects_later(self, earlier: i64, later: i64, newest: i64, settings: &Settings) -> bool {
        // An hourly feed has the same local time twice in a row. A faster one that does so has repeated a line.
        let is_due = |interval: i64| (later - self.timestamp - interval).abs() <= (later - earlier) / 20;
        // The interval between two changes of a value does not predict the next change.
        let is_periodic = !settings.holds_values() && newest - self.timestamp < settings.step_microseconds;
        let is_repeated = earlier <= self.timestamp + settings.tolerance_microseconds;
        // The interval may span a gap, after which the step is the better guess.
        earlier < self.timestamp
            || (is_repeated || is_periodic) && is_due(self.interval)
            || is_due(self.interval.min(settings.step_microseconds))
    }
}

#[derive(Default)]
struct SeriesTimes {
    /// The timestamp of the newest line, and the system time at which it arrived.
    newest_times: Option<(i64, i64)>,
    /// Whether a line's local time has had only one occurrence.
    has_unique_time: bool,
    /// By the index of the field for partial lines, since each tag has its own sequence.
    cadences: HashMap<Option<usize>, Cadence>,
    first_rows: FirstRows,
}

/// The whole rows that were dated in the latest first occurrence.
#[derive(Default)]
struct FirstRows {
    /// By the bits of a row's readings.
    timestamps: HashMap<Vec<u64>, i64>,
    /// Readings that recur at another time do not identify a row.
    has_recurring_readings: bool,
}

impl FirstRows {
    fn contains_row(&self, readings: &[u64], timestamp: i64) -> bool {
        !self.has_recurring_readings && self.timestamps.get(readings) == Some(&timestamp)
    }

    /// `shift` is the duration of an occurrence.
    fn record_row(&mut self, readings: Vec<u64>, timestamp: i64, shift: i64) {
        if self.timestamps.values().next().is_some_and(|other| (timestamp - other).abs() > shift) {
            *self = Self::default();
        }
        self.has_recurring_readings |=
            self.timestamps.insert(readings, timestamp).is_some_and(|other| other != timestamp);
    }
}

#[derive(Default)]
pub(super) struct RepeatedTimeResolver(HashMap<String, SeriesTimes>);

impl RepeatedTimeResolver {
    /// Gives `line` its second time if that is the one which continues its series. Call it for every line.
    pub fn resolve_line(&mut self, line: &mut LiveRow, now: Timestamp, settings: &Settings) {
        let SeriesTimes { newest_times, has_unique_time, cadences, first_rows } =
            self.0.entry(line.series.clone()).or_default();
        let fields = settings.schema.get_logged_fields();
        let filled_fields = fields.filter(|(_, field)| !line.table.get_value(0, field.slot).is_nan());
        let keys: Vec<_> =
            if line.is_partial { filled_fields.map(|(index, _)| Some(index)).collect() } else { vec![None] };
        let (earlier, now) = (line.table.timestamps[0], now.as_microsecond());
        *has_unique_time |= line.later_timestamp.is_none();
        let readings = (line.later_timestamp.is_some() && !line.is_partial).then(|| line.list_reading_bits(settings));
        let is_later = |&later: &i64| {
            let has_advanced = |newest: i64| {
                earlier < newest - settings.step_microseconds || later <= newest + settings.tolerance_microseconds
            };
            let mut cadences = keys.iter().filter_map(|key| cadences.get(key));
            let (shift, tolerance) = (later - earlier, (later - earlier) / 20);
            match *newest_times {
                Some((newest, arrival)) => {
                    let (interval, elapsed) = (earlier - newest, now - arrival);
                    let matches_arrival = (newest + elapsed - later).abs() <= tolerance;
                    // The readings may recur in the second occurrence by chance, but there the line would be due.
                    let is_resent =
                        readings.as_ref().is_some_and(|readings| first_rows.contains_row(readings, earlier))
                            && !matches_arrival
                            && later - newest > settings.step_microseconds + tolerance
                            && cadences.clone().all(|cadence| later - cadence.timestamp > cadence.interval + tolerance);
                    if is_resent {
                        return false;
                    }
                    // Lines that arrive in real time are no history, so the smaller delay is the probable one.
                    let has_started_late = !*has_unique_time
                        && (1..=2 * elapsed).contains(&interval)
                        && (-tolerance..shift - tolerance).contains(&(now - later));
                    // A feed that sends only changes can be silent for the whole first occurrence.
                    let has_skipped_hour = settings.holds_values()
                        && interval > settings.step_microseconds + settings.tolerance_microseconds
                        && matches_arrival;
                    has_advanced(newest)
                        || has_started_late
                        || has_skipped_hour
                        || cadences.any(|cadence| cadence.selects_later(earlier, later, newest, settings))
                }
                // Only the system clock can show that a series starts in the second occurrence.
                None => (later - now).abs() <= tolerance,
            }
        };
        let timestamp = line.later_timestamp.filter(is_later).unwrap_or(earlier);
        if let Some((readings, later)) = readings.zip(line.later_timestamp).filter(|_| timestamp == earlier) {
            first_rows.record_row(readings, earlier, later - earlier);
        }
        (line.table.timestamps[0], *newest_times) = (timestamp, Some((timestamp, now)));
        for key in keys {
            let cadence = cadences.entry(key).or_insert(Cadence { timestamp, interval: settings.step_microseconds });
            if timestamp != cadence.timestamp {
                *cadence = Cadence { timestamp, interval: timestamp - cadence.timestamp };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::schema::Slot;
    use crate::table::Table;
    use crate::{PlantConfig, Task};

    /// Each line has its first possible time and its arrival, in seconds from the start of the repeated hour. Returns the
    /// resolved times.
    fn resolve_lines(config: &str, lines: &[(i64, i64)]) -> Vec<i64> {
        resolve_readings(config, lines.iter().map(|&(seconds, now_seconds)| (seconds, now_seconds, f64::NAN)))
    }

    /// Like [`resolve_lines`], for lines that also have a reading.
    fn resolve_readings(config: &str, lines: impl Iterator<Item = (i64, i64, f64)>) -> Vec<i64> {
        let task = "name = 'test'\nstep_seconds = 300\ndiscount = 0.9\n\
                    observations = [{ name = 'load', min = 0, max = 9 }]\n\
                    actions = [{ name = 'setpoint', min = 0, max = 9 }]";
        let (task, plant): (_, PlantConfig) = (Task::parse_toml(task).unwrap(), toml::from_str(config).unwrap());
        let settings = Settings::from_incomplete_config(&task, &plant).unwrap();
        let mut resolver = RepeatedTimeResolver::default();
        let resolve_line = |(seconds, now_seconds, reading): (i64, i64, f64)| {
            let mut table = Table::new(&settings.schema);
            table.push_row(1_000_000 * seconds);
            table.set_value(0, Slot::Observation(0), reading);
            let later_timestamp = (0..3600).contains(&seconds).then_some(1_000_000 * (seconds + 3600));
            let mut line =
                LiveRow { table, series: String::new(), later_timestamp, is_partial: false, prorated_sum: None };
            resolver.resolve_line(&mut line, Timestamp::from_second(now_seconds).unwrap(), &settings);
            line.table.timestamps[0] / 1_000_000
        };
        lines.map(resolve_line).collect()
    }

    fn convert_to_local_seconds(seconds: i64) -> i64 {
        if (3600..7200).contains(&seconds) { seconds - 3600 } else { seconds }
    }

    /// Each step sends its row after the `overlap_count` earlier ones. Returns the number of misdated lines.
    fn count_misdated_lines(overlap_count: i64, is_piped: bool) -> usize {
        let lines = (-24..48).flat_map(|step| (step - overlap_count..=step).map(move |row| (300 * row, 300 * step)));
        let readings = lines.clone().map(|(seconds, now_seconds)| {
            (convert_to_local_seconds(seconds), if is_piped { 1_000_000 } else { now_seconds }, seconds as f64)
        });
        resolve_readings("", readings).into_iter().zip(lines).filter(|(actual, line)| *actual != line.0).count()
    }

    #[test]
    fn resent_rows_keep_their_times_in_both_occurrences() {
        for overlap_count in 0..12 {
            for is_piped in [false, true] {
                assert_eq!(count_misdated_lines(overlap_count, is_piped), 0, "{overlap_count}, {is_piped}");
            }
        }
    }

    /// Open: see `journal/bugs/open/bug-repeated-row-in-autumn-hour-misdated.md`.
    #[test]
    #[should_panic(expected = "an overlap of one hour is misdated")]
    fn a_resent_hour_keeps_its_times() {
        assert_eq!(count_misdated_lines(12, false), 0, "an overlap of one hour is misdated");
    }

    #[test]
    fn constant_readings_reach_the_second_occurrence() {
        // The last cases have an outage.
        for (interval, gap, is_piped) in [
            (60, 0..0, true),
            (300, 0..0, true),
            (900, 0..0, true),
            (3600, 0..0, true),
            (300, 1500..4200, false),
            (300, 2700..4200, true),
        ] {
            let times = (-7200..10_800).step_by(interval).filter(|seconds| !gap.contains(seconds));
            let lines = times
                .clone()
                .map(|seconds| (convert_to_local_seconds(seconds), if is_piped { 1_000_000 } else { seconds }, 1.0));
            assert_eq!(resolve_readings("", lines), times.collect::<Vec<_>>(), "{interval}");
        }
    }

    #[test]
    fn a_first_line_has_the_second_time_only_if_that_is_the_current_time() {
        for (now_seconds, expected) in [(2, 0), (3602, 3600), (3590, 3600), (4500, 0), (1_000_000, 0)] {
            assert_eq!(resolve_lines("", &[(0, now_seconds)]), [expected], "{now_seconds}");
        }
    }

    #[test]
    fn a_feed_that_starts_in_the_second_hour_is_corrected_once_it_runs_in_real_time() {
        assert_eq!(resolve_lines("", &[(0, 4500), (300, 4800), (600, 5100)]), [0, 3900, 4200]);
        // A delayed feed in the first hour, history, and a feed whose delay of over an hour is known.
        for lines in [[(0, 900), (300, 1200)], [(0, 4500), (300, 4500)], [(-300, 4200), (0, 4500)]] {
            assert_eq!(resolve_lines("", &lines), lines.map(|line| line.0));
        }
    }

    /// Open: see `journal/bugs/open/bug-stream-starts-in-second-autumn-hour.md`.
    #[test]
    #[should_panic(expected = "the first line is an hour early with delay_seconds 900")]
    fn a_delayed_feed_that_starts_in_the_second_hour_is_dated_in_it() {
        for delay_seconds in [60, 900] {
            let times = resolve_lines("", &[0, 300, 600].map(|seconds| (seconds, 3600 + seconds + delay_seconds)));
            assert_eq!(times[1..], [3900, 4200]);
            assert_eq!(times[0], 3600, "the first line is an hour early with delay_seconds {delay_seconds}");
        }
    }

    #[test]
    fn a_held_feed_that_was_silent_in_the_first_hour_continues_in_the_second() {
        let config = "format.hold_seconds = 9000";
        assert_eq!(resolve_lines(config, &[(-1000, -990), (700, 4320), (900, 4520)]), [-1000, 4300, 4500]);
        // A change in the first hour, history, and batches that are sent once an hour.
        for lines in [[(-1000, -990), (700, 720)], [(-1000, 4320), (700, 4320)], [(-60, 0), (0, 3600)]] {
            assert_eq!(resolve_lines(config, &lines), lines.map(|line| line.0));
        }
    }
}
