//! Advice for a stream of rows. Each series keeps as many recent rows as its expressions need.

use std::collections::HashMap;
use std::io::BufRead;

use super::{Advice, Advisor, Step};
use crate::ImportError;
use crate::align::{HeldValues, find_nearest_index};
use crate::derive::derive_fields;
use crate::read::{LiveReader, LiveRow};
use crate::table::Table;

struct SeriesHistory {
    /// Rows as they were read, in time order.
    table: Table,
    held_values: HeldValues,
}

pub(super) struct LiveAdvisor<'a> {
    advisor: &'a Advisor<'a>,
    reader: LiveReader<'a>,
    histories: HashMap<String, SeriesHistory>,
    /// One more step than any expression needs, for the setpoint that a ramp starts from.
    history_step_count: usize,
}

impl<'a> LiveAdvisor<'a> {
    pub fn open_stream(advisor: &'a Advisor, input: impl BufRead + 'a) -> Result<Self, ImportError> {
        let is_required = advisor.settings.schema.mark_dependencies(|slot| advisor.is_needed(slot));
        Ok(Self {
            advisor,
            reader: LiveReader::open_stream(input, &advisor.settings, &is_required)?,
            histories: HashMap::new(),
            history_step_count: 1 + advisor.history_step_counts.iter().max().unwrap_or(&0),
        })
    }

    fn advise_live_row(&mut self, LiveRow { table: row, series, later_timestamp }: LiveRow) -> Advice {
        let settings = &self.advisor.settings;
        let create_history =
            || SeriesHistory { table: Table::new(&settings.task), held_values: HeldValues::new(settings) };
        let history = self.histories.entry(series.clone()).or_insert_with(create_history);
        let is_past = |timestamp: i64| history.table.timestamps.last().is_some_and(|&last| timestamp < last);
        let timestamp = later_timestamp.filter(|_| is_past(row.timestamps[0])).unwrap_or(row.timestamps[0]);
        // After the clock was set back, the stored rows are not this row's past.
        if is_past(timestamp) {
            *history = create_history();
        }
        let SeriesHistory { table, held_values } = history;
        let newest_row = table.append_row(&row, 0);
        table.timestamps[newest_row] = timestamp;
        if settings.holds_values() {
            held_values.record_row(table, newest_row, settings);
            held_values.fill_row(table, newest_row, settings);
        }

        let find_predecessor = |&row: &usize| {
            let target = table.timestamps[row] - settings.step_microseconds;
            let predecessor = find_nearest_index(&table.timestamps[..row], target, settings)?;
            (predecessor..row).all(|row| !table.is_terminal(row)).then_some(predecessor)
        };
        let chain_rows = std::iter::successors(Some(newest_row), find_predecessor).take(self.history_step_count + 1);
        let mut chain = Table::new(&settings.task);
        for row in chain_rows.collect::<Vec<_>>().into_iter().rev() {
            chain.append_row(table, row);
        }
        let row_count = chain.count_rows();
        derive_fields(&mut chain, 0..row_count, settings);

        let max_step_microseconds = settings.step_microseconds + settings.tolerance_microseconds;
        let expiry = timestamp.saturating_sub(max_step_microseconds.saturating_mul(self.history_step_count as i64));
        table.remove_first_rows(table.timestamps.partition_point(|&timestamp| timestamp < expiry));
        let step = Step { row: row_count - 1, chain_start: 0, series_index: 0 };
        self.advisor.advise_steps(&chain, &[series], &[step]).remove(0)
    }
}

impl Iterator for LiveAdvisor<'_> {
    type Item = Advice;

    fn next(&mut self) -> Option<Advice> {
        Some(match self.reader.next()? {
            Ok(row) => self.advise_live_row(row),
            Err(cause) => Advice { timestamp: None, series: String::new(), outcome: Err(cause) },
        })
    }
}
