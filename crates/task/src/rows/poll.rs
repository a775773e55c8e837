//! Evaluates the constraints and `running` for a sample between two steps.
//!
//! Such a sample has no row one step before it. As the current step's row its lags are too old, and as the next step's
//! they are too recent: a meter's difference is too large in one and too small in the other. So an expression with
//! history fails only if it does in both.

use jiff::Timestamp;

use super::history::Chain;
use super::{DerivedRows, Row, RowReader};
use crate::read::LiveRow;
use crate::report::convert_timestamp;
use crate::table::Table;

impl RowReader {
    /// Like [`Self::push_values`] for a sample during the step from `step_start`, but stores nothing.
    pub fn evaluate_poll(&self, step_start: Timestamp, series: &str, values: &[(&str, f64)]) -> Row {
        self.evaluate_sample(self.decode_values(step_start.as_microsecond(), series, values))
    }

    /// Returns the row of `sample`, the held values at a time after the newest row, if the running plant violates a
    /// constraint in it. A column that is not held has no value there, which is no violation.
    pub(super) fn find_held_violation(&self, mut sample: LiveRow) -> Option<Row> {
        let (schema, bounds) = (&self.settings.schema, &self.settings.constraint_bounds);
        let newest_row = self.lock_history().copy_newest_row(&sample.series).filter(|_| !bounds.is_empty())?;
        let is_in_running = schema.mark_dependencies(|slot| Some(slot) == schema.running_slot);
        for (index, field) in schema.get_logged_fields() {
            if is_in_running[index] && sample.table.get_value(0, field.slot).is_nan() {
                sample.table.set_value(0, field.slot, newest_row.get_value(0, field.slot));
            }
        }
        let timestamp = std::mem::replace(&mut sample.table.timestamps[0], newest_row.timestamps[0]);
        let row = Row { timestamp: convert_timestamp(timestamp), ..self.evaluate_sample(sample) };
        let is_violated = |(index, &(min, max)): (usize, &(f32, f32))| {
            !row.is_constraint_absent[index]
                && !row.is_constraint_missing[index]
                && !(min..=max).contains(&row.constraints[index])
        };
        (row.is_running && bounds.iter().enumerate().any(is_violated)).then_some(row)
    }

    /// The time of `sample` is the start of its step.
    fn evaluate_sample(&self, mut sample: LiveRow) -> Row {
        let mut derive_chain = |offset: i64| {
            let mut history = self.lock_history().copy_for_series(&sample.series);
            sample.table.timestamps[0] += offset;
            (history.derive_chain(&sample, &self.settings), history)
        };
        let (Chain { mut table, mut policy_table, .. }, history) = derive_chain(0);
        let (next_chain, _) = derive_chain(self.settings.step_microseconds);
        let running_slot = self.settings.schema.running_slot;
        let is_step_excluded = running_slot.is_some_and(|slot| table.get_value(table.count_rows() - 1, slot) == 0.0);
        self.remove_unconfirmed_failures(&mut table, &next_chain.table);
        if let Some((table, next_table)) = policy_table.as_mut().zip(next_chain.policy_table) {
            self.remove_unconfirmed_failures(table, &next_table);
        }
        let policy_rows =
            policy_table.as_ref().map(|table| DerivedRows { table, is_absent: &history.is_absent_for_policy });
        let rows = DerivedRows { table: &table, is_absent: &history.is_absent };
        let mut row = self.build_row(rows, policy_rows, table.count_rows() - 1, 0, &sample.series);
        // That the next step would be running does not make a violation count in this one, such as a start-up step.
        row.is_running &= !(is_step_excluded && row.violation.is_some());
        row
    }

    /// The last row of `table` is the sample as the current step's row, and that of `next_table` as the next step's.
    fn remove_unconfirmed_failures(&self, table: &mut Table, next_table: &Table) {
        let schema = &self.settings.schema;
        let (row, next_row) = (table.count_rows() - 1, next_table.count_rows() - 1);
        let has_history = |slot| self.history_step_counts[schema.find_field_index(slot)] > 0;
        for (&slot, &(min, max)) in schema.constraint_slots.iter().zip(&self.settings.constraint_bounds) {
            let clamp_to_bounds = |value: f64| value.max(min.into()).min(max.into());
            let (current, next) = (table.get_value(row, slot), next_table.get_value(next_row, slot));
            let value = match (current.is_finite(), next.is_finite()) {
                _ if !has_history(slot) => current,
                (true, true) => clamp_to_bounds(current).clamp(current.min(next), current.max(next)),
                (true, false) => clamp_to_bounds(current),
                (false, true) => clamp_to_bounds(next),
                (false, false) => current,
            };
            table.set_value(row, slot, value);
        }
        if let Some(slot) = schema.running_slot.filter(|&slot| has_history(slot)) {
            let next = next_table.get_value(next_row, slot);
            if next.is_finite() && next != 0.0 {
                table.set_value(row, slot, next);
            }
        }
    }
}
