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
    /// Partial lines with one time, which are copies of its first occurrence unless another tag continues to the second.
    deferred_lines: Vec<LiveRow>,
}

#[derive(Default)]
pub(super) struct RepeatedTimeResolver(HashMap<String, SeriesTimes>);

impl RepeatedTimeResolver {
    /// Gives `line` the occurrence that continues its series, and returns it after the deferred lines that it dates.
    /// Otherwise, returns it with the series' newest time as the error. Call it for every line.
    pub fn resolve_line(
        &mut self,
        mut line: LiveRow,
        settings: &Settings,
    ) -> Result<Vec<LiveRow>, Box<(LiveRow, Option<i64>)>> {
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
            (Some(_), None) => return Err((line, None).into()),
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
                match candidates.min_by_key(get_distance) {
                    Some(time) => time,
                    None if line.is_partial && continues_series(&later) => {
                        times.deferred_lines.retain(|other| other.later_timestamp == Some(later));
                        times.deferred_lines.truncate(settings.fields.len());
                        times.deferred_lines.push(line);
                        return Ok(Vec::new());
                    }
                    None => {
                        times.deferred_lines.clear();
                        return Err((line, Some(newest)).into());
                    }
                }
            }
        };
        match line.later_timestamp {
            Some(_) if time == earlier => times.first_readings.extend(readings),
            None if times.first_readings.keys().next().is_some_and(|key| (time - key.0).abs() > 86_400_000_000) => {
                times.first_readings.clear();
            }
            _ => {}
        }
        let mut lines = std::mem::take(&mut times.deferred_lines);
        // A line for one of their own tags shows that they were copies.
        let has_same_tag =
            |other: &LiveRow| fields.iter().any(|(_, field, _)| !other.table.get_value(0, field.slot).is_nan());
        if lines.iter().any(|other| other.later_timestamp != Some(time) || has_same_tag(other)) {
            lines.clear();
        }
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
        lines.iter_mut().chain([&mut line]).for_each(|line| line.table.timestamps[0] = time);
        lines.push(line);
        Ok(lines)
    }
}
