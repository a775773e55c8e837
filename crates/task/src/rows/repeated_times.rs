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
    newest_timestamp: Option<i64>,
    /// By the index of the field for partial lines, since each tag has its own sequence.
    cadences: HashMap<Option<usize>, Cadence>,
}

#[derive(Default)]
pub(super) struct RepeatedTimeResolver(HashMap<String, SeriesTimes>);

impl RepeatedTimeResolver {
    /// Gives `line` its second time if that is the one which continues its series. Call it for every line.
    pub fn resolve_line(&mut self, line: &mut LiveRow, now: Timestamp, settings: &Settings) {
        let SeriesTimes { newest_timestamp, cadences } = self.0.entry(line.series.clone()).or_default();
        let fields = settings.schema.get_logged_fields();
        let filled_fields = fields.filter(|(_, field)| !line.table.get_value(0, field.slot).is_nan());
        let keys: Vec<_> =
            if line.is_partial { filled_fields.map(|(index, _)| Some(index)).collect() } else { vec![None] };
        let earlier = line.table.timestamps[0];
        let is_later = |&later: &i64| {
            let has_advanced = |newest: i64| {
                earlier < newest - settings.step_microseconds || later <= newest + settings.tolerance_microseconds
            };
            let mut cadences = keys.iter().filter_map(|key| cadences.get(key));
            match *newest_timestamp {
                Some(newest) => {
                    has_advanced(newest)
                        || cadences.any(|cadence| cadence.selects_later(earlier, later, newest, settings))
                }
                // Only the system clock can show that a series starts in the second occurrence.
                None => (later - now.as_microsecond()).abs() <= (later - earlier) / 20,
            }
        };
        let timestamp = line.later_timestamp.filter(is_later).unwrap_or(earlier);
        (line.table.timestamps[0], *newest_timestamp) = (timestamp, Some(timestamp));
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
    use crate::table::Table;
    use crate::{PlantConfig, Task};

    #[test]
    fn a_first_line_has_the_second_time_only_if_that_is_the_current_time() {
        let task = "name = 'test'\nstep_seconds = 300\ndiscount = 0.9\n\
                    observations = [{ name = 'load', min = 0, max = 9 }]\n\
                    actions = [{ name = 'setpoint', min = 0, max = 9 }]";
        let task = Task::parse_toml(task).unwrap();
        let settings = Settings::from_incomplete_config(&task, &PlantConfig::default()).unwrap();
        let later = 3_600_000_000;
        for (now_seconds, expected) in [(2, 0), (3602, later), (3590, later), (4500, 0), (1_000_000, 0)] {
            let mut table = Table::new(&settings.schema);
            table.push_row(0);
            let mut line = LiveRow {
                table,
                series: String::new(),
                later_timestamp: Some(later),
                is_partial: false,
                prorated_sum: None,
            };
            let now = Timestamp::from_second(now_seconds).unwrap();
            RepeatedTimeResolver::default().resolve_line(&mut line, now, &settings);
            assert_eq!(line.table.timestamps[0], expected, "{now_seconds}");
        }
    }
}
