//! Dates the live lines whose local time occurs twice. A line that does not continue its series is declined, since a
//! feed that resends an hour, or starts in it, has the same times as one that has reached the second occurrence.

use std::collections::HashMap;

use crate::read::LiveRow;
use crate::settings::Settings;

#[derive(Default)]
struct SeriesTimes {
    newest_time: Option<i64>,
    /// The distance between the two newest times.
    interval: i64,
    /// The newest time of each field.
    field_times: HashMap<usize, i64>,
    /// The bits of the sensors' readings in the first occurrence, by time and field.
    first_readings: HashMap<(i64, usize), u64>,
}

#[derive(Default)]
pub(super) struct RepeatedTimeResolver(HashMap<String, SeriesTimes>);

impl RepeatedTimeResolver {
    /// Gives `line` the occurrence that continues its series. Otherwise, returns the series' newest time as the error.
    /// Call it for every line.
    pub fn resolve_line(&mut self, line: &mut LiveRow, settings: &Settings) -> Result<(), Option<i64>> {
        let times = self.0.entry(line.series.clone()).or_default();
        let fields = settings
            .schema
            .get_logged_fields()
            .map(|(index, field)| (index, field, line.table.get_value(0, field.slot)));
        let fields: Vec<_> = fields.filter(|(.., value)| !value.is_nan()).collect();
        // A source may complete a row's setpoints after it has first sent the row.
        let sensors = fields.iter().filter(|(_, field, _)| line.is_partial || settings.is_sensor(field));
        let (earlier, tolerance) = (line.table.timestamps[0], settings.tolerance_microseconds);
        let readings: Vec<_> = sensors.map(|&(index, _, value)| ((earlier, index), value.to_bits())).collect();
        let time = match (line.later_timestamp, times.newest_time) {
            (None, _) => earlier,
            (Some(_), None) => return Err(None),
            (Some(later), Some(newest)) => {
                // A feed may miss a row, but an hour's silence fits both occurrences.
                let interval = times.interval.min(later - earlier).max(settings.step_microseconds);
                let max_interval = (2 * interval).min((later - earlier) / 2).max(interval);
                let continues_series = |time: &i64| {
                    let is_new =
                        |(index, ..): &(usize, _, _)| times.field_times.get(index).is_none_or(|other| other < time);
                    (newest - tolerance..=newest + max_interval + tolerance).contains(time) && fields.iter().all(is_new)
                };
                // A line with the readings of the first occurrence is a copy of that, if its time could be either.
                let is_copy = !readings.is_empty()
                    && readings.iter().all(|(key, bits)| times.first_readings.get(key) == Some(bits));
                let candidates = [Some(earlier), Some(later).filter(|_| !is_copy || later <= newest + tolerance)];
                // With steps of over an hour, both can continue the series.
                let candidates = candidates.into_iter().flatten().filter(continues_series);
                let get_distance = |time: &i64| (time - newest).abs().min((time - newest - interval).abs());
                candidates.min_by_key(get_distance).ok_or(Some(newest))?
            }
        };
        match line.later_timestamp {
            Some(_) if time == earlier => times.first_readings.extend(readings),
            None if times.first_readings.keys().next().is_some_and(|key| (time - key.0).abs() > 86_400_000_000) => {
                times.first_readings.clear();
            }
            _ => {}
        }
        line.table.timestamps[0] = time;
        for (index, ..) in fields {
            times.field_times.entry(index).and_modify(|other| *other = time.max(*other)).or_insert(time);
        }
        if let Some(newest) = times.newest_time.filter(|&newest| time > newest + tolerance) {
            times.interval = time - newest;
        }
        if line.later_timestamp.is_some()
            || times.newest_time.is_none_or(|newest| time > newest || time < newest - 86_400_000_000)
        {
            times.newest_time = Some(time);
        }
        Ok(())
    }
}
