//! Recognizes the rows that a feed repeats after a reconnection, or because its queries overlap.

use std::collections::VecDeque;

use super::Row;
use crate::read::LiveRow;
use crate::settings::Settings;

/// The results of a series' latest rows in time order, each with the bits of the readings that it arrived with.
#[derive(Default)]
pub(super) struct RecentRows(VecDeque<(Row, Vec<u64>)>);

impl RecentRows {
    /// Returns the result of the row that `row` repeats, if that precedes the newest. Other readings at an earlier time
    /// mean that the clock was set back.
    pub fn find_original(&self, row: &LiveRow, settings: &Settings) -> Option<&Row> {
        let timestamp = row.table.timestamps[0];
        self.0.back().filter(|(newest, _)| timestamp < newest.timestamp.as_microsecond())?;
        let bits = row.list_reading_bits(settings);
        let original = self.0.iter().find(|entry| entry.0.timestamp.as_microsecond() == timestamp && entry.1 == bits);
        original.map(|(result, _)| result)
    }

    /// Adds `row` with its `result`, and keeps the rows of the `retention_microseconds` up to it.
    pub fn record_row(&mut self, row: &LiveRow, result: &Row, retention_microseconds: i64, settings: &Settings) {
        if self.0.back().is_some_and(|(newest, _)| result.timestamp < newest.timestamp) {
            self.0.clear();
        }
        let expiry = result.timestamp.as_microsecond().saturating_sub(retention_microseconds);
        self.0.drain(..self.0.partition_point(|(earlier, _)| earlier.timestamp.as_microsecond() < expiry));
        self.0.push_back((result.clone(), row.list_reading_bits(settings)));
    }
}
