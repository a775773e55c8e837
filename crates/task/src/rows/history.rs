//! The recent rows of each live series: as many as the task's expressions need.

use std::collections::HashMap;

use super::frozen::{Frozen, FrozenDetector};
use crate::align::{HeldValues, find_nearest_index};
use crate::derive::derive_fields;
use crate::read::LiveRow;
use crate::schema::Slot;
use crate::settings::Settings;
use crate::table::Table;

struct SeriesHistory {
    /// Rows as they were read, in time order.
    table: Table,
    held_values: HeldValues,
    frozen_detector: FrozenDetector,
}

pub(super) struct History {
    series: HashMap<String, SeriesHistory>,
    /// One more step than any expression needs, for the previous row's action and reward.
    step_count: usize,
    /// For each field, whether any row had a value. A sensor that stops reporting is missing, not absent.
    has_reported: Vec<bool>,
    pub is_absent: Vec<bool>,
}

impl History {
    pub fn new(settings: &Settings) -> Self {
        Self {
            series: HashMap::new(),
            step_count: 1 + settings.schema.count_history_steps().into_iter().max().unwrap_or(0),
            has_reported: vec![false; settings.fields.len()],
            is_absent: settings.schema.mark_absent_fields(|_| true),
        }
    }

    /// Copies the setpoints and the reward of `row` to the stored row that is one step earlier.
    pub fn complete_previous_row(&mut self, row: &LiveRow, settings: &Settings) {
        let Some(SeriesHistory { table, .. }) = self.series.get_mut(&row.series) else { return };
        let target = row.table.timestamps[0] - settings.step_microseconds;
        let Some(previous_row) = find_nearest_index(&table.timestamps, target, settings) else { return };
        for (_, field) in settings.schema.get_logged_fields() {
            if field.slot == Slot::Reward || settings.actions.iter().any(|action| action.name == field.name) {
                table.set_value(previous_row, field.slot, row.table.get_value(0, field.slot));
            }
        }
    }

    /// Adds the values of `line` to the newest row of its series.
    pub fn add_late_values(&mut self, line: &LiveRow, settings: &Settings) {
        if let Some(SeriesHistory { table, .. }) = self.series.get_mut(&line.series) {
            table.overwrite_values(table.count_rows() - 1, &line.table, &settings.schema);
        }
    }

    /// Stores `row`, and returns it after its predecessors, with all expressions evaluated.
    pub fn derive_chain(&mut self, row: &LiveRow, settings: &Settings) -> (Table, Option<Frozen>) {
        let LiveRow { table: row, series, later_timestamp, is_partial } = row;
        for (index, field) in settings.schema.get_logged_fields() {
            if !row.get_value(0, field.slot).is_nan() && !std::mem::replace(&mut self.has_reported[index], true) {
                self.is_absent = settings.schema.mark_absent_fields(|index| !self.has_reported[index]);
            }
        }
        let create_history = || SeriesHistory {
            table: Table::new(&settings.schema),
            held_values: HeldValues::new(settings),
            frozen_detector: FrozenDetector::new(settings),
        };
        let history = self.series.entry(series.clone()).or_insert_with(create_history);
        let is_past = |timestamp: i64| history.table.timestamps.last().is_some_and(|&last| timestamp < last);
        let timestamp = later_timestamp.filter(|_| is_past(row.timestamps[0])).unwrap_or(row.timestamps[0]);
        // After the clock was set back, the stored rows are not this row's past.
        if is_past(timestamp) {
            *history = create_history();
        }
        let SeriesHistory { table, held_values, frozen_detector } = history;
        let newest_row = table.append_row(row, 0);
        table.timestamps[newest_row] = timestamp;
        // A row that was assembled from several lines has its held values already.
        if settings.holds_values() && !is_partial {
            held_values.record_row(table, newest_row, settings);
            held_values.fill_row(table, newest_row, settings);
        }
        let frozen = frozen_detector.push_row(table, newest_row, settings);

        let find_predecessor = |&row: &usize| {
            let target = table.timestamps[row] - settings.step_microseconds;
            let predecessor = find_nearest_index(&table.timestamps[..row], target, settings)?;
            (predecessor..row).all(|row| !table.is_terminal(row)).then_some(predecessor)
        };
        let chain_rows = std::iter::successors(Some(newest_row), find_predecessor).take(self.step_count + 1);
        let mut chain = Table::new(&settings.schema);
        for row in chain_rows.collect::<Vec<_>>().into_iter().rev() {
            chain.append_row(table, row);
        }
        let row_count = chain.count_rows();
        derive_fields(&mut chain, 0..row_count, settings, &self.is_absent);

        let max_step_microseconds = settings.step_microseconds + settings.tolerance_microseconds;
        let expiry = timestamp.saturating_sub(max_step_microseconds.saturating_mul(self.step_count as i64));
        table.remove_first_rows(table.timestamps.partition_point(|&timestamp| timestamp < expiry));
        (chain, frozen)
    }
}
