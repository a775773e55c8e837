//! Turns a nightly schedule into instants. The time zone database is compiled in, so this reads no files.

use jiff::civil::{Date, Time};
use jiff::tz::TimeZoneDatabase;
use jiff::{Timestamp, ToSpan};

use crate::{CommandError, Schedule};

/// How long after its start time a scheduled run without a finish-by time can still start.
const LATE_START_LIMIT_MS: u64 = 12 * 60 * 60 * 1000;

/// One run of a schedule.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ScheduledStart {
    /// YYYY-MM-DDTHH:MM. It identifies the run, even if a daylight-saving change repeats or skips that time.
    pub local_time: String,
    pub start_at_ms: u64,
    pub finish_by_ms: Option<u64>,
}

impl ScheduledStart {
    /// Tells whether the run should start at `now_ms`, if it has not started yet.
    pub fn is_due(&self, now_ms: u64) -> bool {
        (self.start_at_ms..self.finish_by_ms.unwrap_or(self.start_at_ms + LATE_START_LIMIT_MS)).contains(&now_ms)
    }
}

fn parse_time(name: &str, text: &str) -> Result<Time, CommandError> {
    Time::strptime("%H:%M", text)
        .map_err(|_| CommandError::InvalidArgument(format!("{name} {text:?} must be HH:MM, such as 22:30")))
}

impl Schedule {
    pub fn validate_fields(&self) -> Result<(), CommandError> {
        self.spec.validate_fields()?;
        self.find_next_start(self.effective_from_ms).map(drop)
    }

    /// Returns the first start after `now_ms`.
    pub fn find_next_start(&self, now_ms: u64) -> Result<ScheduledStart, CommandError> {
        let earliest_ms = now_ms.saturating_add(1).max(self.effective_from_ms);
        let start = self.list_nearby_starts(earliest_ms)?.into_iter().find(|start| start.start_at_ms >= earliest_ms);
        start.ok_or_else(|| CommandError::InvalidArgument(format!("the schedule has no start after {now_ms} ms")))
    }

    /// Returns the last start at or before `now_ms`, if the schedule was already in effect then.
    pub fn find_last_start(&self, now_ms: u64) -> Result<Option<ScheduledStart>, CommandError> {
        let starts = self.list_nearby_starts(now_ms)?;
        Ok(starts.into_iter().rfind(|start| (self.effective_from_ms..=now_ms).contains(&start.start_at_ms)))
    }

    fn list_nearby_starts(&self, now_ms: u64) -> Result<Vec<ScheduledStart>, CommandError> {
        // `TimeZone::get` prefers the system's database, which can differ between replicas and lack a zone.
        let time_zone = TimeZoneDatabase::bundled().get(&self.time_zone).map_err(|_| {
            CommandError::InvalidArgument(format!(
                "time_zone {:?} must be an IANA name, such as Europe/Helsinki",
                self.time_zone
            ))
        })?;
        let start_time = parse_time("start_time", &self.start_time)?;
        let finish_by_time = self.finish_by_time.as_ref().map(|text| parse_time("finish_by_time", text)).transpose()?;
        let convert_to_ms = |date: Date, time: Time| {
            time_zone.to_timestamp(date.to_datetime(time)).map(|instant| instant.as_millisecond().max(0) as u64)
        };
        let create_start = |day_offset: i64| -> Result<ScheduledStart, jiff::Error> {
            let now = Timestamp::from_millisecond(now_ms.try_into().unwrap_or(i64::MAX))?;
            let date = time_zone.to_datetime(now).date().checked_add(day_offset.days())?;
            let start_at_ms = convert_to_ms(date, start_time)?;
            let finish_by_ms = finish_by_time.map(|time| -> Result<u64, jiff::Error> {
                let finish_date = if time > start_time { date } else { date.tomorrow()? };
                let finish_ms = convert_to_ms(finish_date, time)?;
                // A start that daylight saving skips can move past the finish. The run then gets its usual duration.
                let duration = finish_date.to_datetime(time).duration_since(date.to_datetime(start_time));
                Ok(if finish_ms > start_at_ms { finish_ms } else { start_at_ms + duration.as_millis() as u64 })
            });
            let local_time = date.to_datetime(start_time).strftime("%Y-%m-%dT%H:%M").to_string();
            Ok(ScheduledStart { local_time, start_at_ms, finish_by_ms: finish_by_ms.transpose()? })
        };
        (-1..=1)
            .map(create_start)
            .collect::<Result<_, _>>()
            .map_err(|error| CommandError::InvalidArgument(error.to_string()))
    }
}
