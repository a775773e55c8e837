//! Reads the reward's meters one step before a live row, where the feed has no row at that time.

use crate::meter_updates::list_meter_fields;
use crate::settings::Settings;
use crate::table::Table;

/// A meter with a new reading in this many consecutive rows is updated about as often as the feed. Interpolating a
/// slower one would count some of its updates twice and others not at all.
const MIN_INCREASE_COUNT: usize = 12;

#[derive(Clone, Default)]
pub(super) struct MeterInterpolator {
    /// The latest consecutive rows in which every meter increased.
    increase_count: usize,
}

impl MeterInterpolator {
    /// Call it once for each row, when that is the last of `table`.
    pub fn record_row(&mut self, table: &Table, settings: &Settings) {
        let row = table.count_rows() - 1;
        if row == 0 || table.timestamps[row] == table.timestamps[row - 1] {
            return;
        }
        let has_increased = |slot| {
            let increase = table.get_value(row, slot) - table.get_value(row - 1, slot);
            increase.is_finite() && increase > 0.0
        };
        let mut slots = list_meter_fields(&settings.schema).map(|field| field.slot).peekable();
        let is_continuous = slots.peek().is_some()
            && slots.all(has_increased)
            && 2 * (table.timestamps[row] - table.timestamps[row - 1]) <= 3 * settings.step_microseconds
            && !table.is_terminal(row - 1);
        self.increase_count = if is_continuous { self.increase_count + 1 } else { 0 };
    }

    /// Returns a row one step before the last of `table`, and that last row. The first has interpolated meters, the
    /// sensors of the row before its time, and the setpoints that the last row reports for the step.
    pub fn interpolate_step(&self, table: &Table, settings: &Settings) -> Option<Table> {
        let newest_row = table.count_rows() - 1;
        let start = table.timestamps[newest_row] - settings.step_microseconds;
        let row = table.timestamps.partition_point(|&time| time <= start).checked_sub(1)?;
        let interval_count = table.timestamps[row..].windows(2).filter(|times| times[0] < times[1]).count();
        if self.increase_count < MIN_INCREASE_COUNT.max(interval_count) {
            return None;
        }
        let fraction =
            (start - table.timestamps[row]) as f64 / (table.timestamps[row + 1] - table.timestamps[row]) as f64;
        let mut step = table.extract_row(row);
        step.timestamps[0] = start;
        for field in list_meter_fields(&settings.schema) {
            let [earlier, later] = [row, row + 1].map(|row| table.get_value(row, field.slot));
            step.set_value(0, field.slot, earlier + fraction * (later - earlier));
        }
        for field in settings.list_setpoint_fields() {
            step.set_value(0, field.slot, table.get_value(newest_row, field.slot));
        }
        step.append_row(table, newest_row);
        Some(step)
    }
}
