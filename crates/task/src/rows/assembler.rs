//! Joins the lines of a live stream into rows, where a line holds only some of a step's values.

use std::collections::HashMap;

use crate::align::{HeldValues, find_grid_time};
use crate::read::LiveRow;
use crate::schema::Slot;
use crate::settings::Settings;
use crate::table::Table;

pub(super) enum Assembled {
    Row(LiveRow),
    /// More values of a row that has been returned, such as the setpoint that was decided on it.
    LateValues(LiveRow),
}

struct OpenRow {
    /// Holds exactly one row.
    table: Table,
    is_returned: bool,
    held_values: HeldValues,
    /// For each field, whether the row is incomplete without it.
    is_expected: Vec<bool>,
}

pub(super) struct Assembler<'a> {
    settings: &'a Settings,
    is_needed: &'a [bool],
    open_rows: HashMap<String, OpenRow>,
}

fn create_row(table: Table, series: &str) -> LiveRow {
    LiveRow { table, series: series.into(), later_timestamp: None, is_partial: true }
}

impl<'a> Assembler<'a> {
    /// `is_needed` says for each field whether a decision depends on it.
    pub fn new(settings: &'a Settings, is_needed: &'a [bool]) -> Self {
        Self { settings, is_needed, open_rows: HashMap::new() }
    }

    /// A row is returned once it has the sensors that the previous one had, or else when a later time arrives. Values
    /// that are stored on change always need the later time, since only that shows that they did not change.
    pub fn push_line(&mut self, mut line: LiveRow) -> Vec<Assembled> {
        if !line.is_partial {
            return vec![Assembled::Row(line)];
        }
        let Self { settings, is_needed, .. } = *self;
        let open = self.open_rows.entry(line.series.clone()).or_insert_with(|| OpenRow {
            table: line.table.clone(),
            is_returned: false,
            held_values: HeldValues::new(settings),
            is_expected: is_needed.to_vec(),
        });
        let open_time = open.table.timestamps[0];
        let is_past = line.table.timestamps[0] < open_time - settings.step_microseconds;
        let timestamp = line.later_timestamp.filter(|_| is_past).unwrap_or(line.table.timestamps[0]);
        line.table.timestamps[0] = timestamp;
        if settings.holds_values() {
            let rows = open.list_held_rows(timestamp - settings.tolerance_microseconds - 1, &line.series, settings);
            open.held_values.record_row(&line.table, 0, settings);
            // Tags report with different delays, but a time from before the held values means that the clock was set back.
            if timestamp > open_time || timestamp < open_time - settings.find_shortest_hold_microseconds() {
                open.table.timestamps[0] = timestamp;
            }
            return rows;
        }

        let fields = || settings.schema.get_logged_fields();
        let mut rows = Vec::new();
        if (timestamp - open_time).abs() > settings.tolerance_microseconds {
            for (index, field) in fields() {
                let had_sensor = settings.is_sensor(field)
                    && field.slot != Slot::Reward
                    && !open.table.get_value(0, field.slot).is_nan();
                open.is_expected[index] = had_sensor || is_needed[index] && !field.is_optional;
            }
            let table = std::mem::replace(&mut open.table, line.table.clone());
            if !std::mem::take(&mut open.is_returned) {
                rows.push(Assembled::Row(create_row(table, &line.series)));
            }
        }
        open.table.overwrite_values(0, &line.table, &settings.schema);
        // A feed may send a step's setpoint only after the advice on it, so no row waits for that.
        let is_complete = fields().all(|(index, field)| {
            !open.is_expected[index] || !settings.is_sensor(field) || !open.table.get_value(0, field.slot).is_nan()
        });
        if open.is_returned {
            rows.push(Assembled::LateValues(line));
        } else if is_complete {
            open.is_returned = true;
            rows.push(Assembled::Row(create_row(open.table.clone(), &line.series)));
        }
        rows
    }

    /// Returns the rows that are still open at the end of the stream.
    pub fn finish_rows(&mut self) -> Vec<Assembled> {
        let mut open_rows: Vec<_> = self.open_rows.drain().collect();
        open_rows.sort_by(|first, second| first.0.cmp(&second.0));
        let finish_row = |(series, open): (String, OpenRow)| match open.is_returned {
            _ if self.settings.holds_values() => open.list_held_rows(
                open.table.timestamps[0] + self.settings.tolerance_microseconds,
                &series,
                self.settings,
            ),
            false => vec![Assembled::Row(create_row(open.table, &series))],
            true => Vec::new(),
        };
        open_rows.into_iter().flat_map(finish_row).collect()
    }
}

impl OpenRow {
    /// Returns a row for each multiple of the step from the newest line to `last_time`, until a value expires.
    fn list_held_rows(&self, last_time: i64, series: &str, settings: &Settings) -> Vec<Assembled> {
        let timestamp = self.table.timestamps[0];
        let expiry = timestamp + settings.find_shortest_hold_microseconds() + settings.tolerance_microseconds;
        let grid_times =
            (find_grid_time(timestamp, settings)..=last_time.min(expiry)).step_by(settings.step_microseconds as usize);
        let create_held_row = |grid_time| {
            let mut table = Table::new(&settings.schema);
            table.push_row(grid_time);
            self.held_values.fill_row(&mut table, 0, settings);
            Assembled::Row(create_row(table, series))
        };
        grid_times.map(create_held_row).collect()
    }
}
