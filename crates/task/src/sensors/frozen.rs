//! When a constant reading counts as frozen. Import and live rows share these rules.

use serde::{Deserialize, Serialize};

use crate::Role;
use crate::schema::{Field, Slot};
use crate::settings::Settings;
use crate::table::Table;
use crate::units::find_quantity;

/// Six hours of five-minute steps.
pub(crate) const FROZEN_ROW_COUNT: usize = 72;
/// The limit for a sensor whose resolution hides small changes.
pub(crate) const COARSE_FROZEN_ROW_COUNT: usize = 8 * FROZEN_ROW_COUNT;
/// A meter is frozen after this many times its longest recent interval between two increases.
const METER_INTERVAL_FACTOR: f64 = 4.0;
const METER_INTERVAL_HALF_LIFE_STEPS: f64 = 2016.0;
/// A noisy meter is frozen after this many decreases within [`METER_NOISE_FACTOR`] usual increases of one reading.
const METER_NOISE_DECREASE_COUNT: usize = 8;
const METER_NOISE_FACTOR: f64 = 10.0;

/// How often and how far a sensor's reading changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ChangeStatistics {
    /// Counts at most [`FROZEN_ROW_COUNT`] steps of each constant run, so that a frozen sensor keeps its class.
    pub step_count: usize,
    pub change_count: usize,
    pub change_sum: f64,
    pub min: f64,
    pub max: f64,
}

impl ChangeStatistics {
    /// Returns true if the value changes as often as a measurement. A flag or a tariff is mostly constant.
    pub fn is_measurement(&self) -> bool {
        10 * self.change_count >= self.step_count.max(FROZEN_ROW_COUNT)
    }

    /// Returns true if a steady process gives a constant reading, as with a resolution of 0.5 K.
    pub fn is_coarse(&self, field: &Field) -> bool {
        // The mean change of a reading that often repeats is about its resolution.
        let resolution = self.change_sum / self.change_count as f64;
        let min_resolution = (0.002 * (field.max - field.min)).min(0.01 * self.max.abs().max(self.min.abs()));
        3 * self.change_count < 2 * self.step_count && resolution >= min_resolution
    }

    /// Returns the number of equal readings that make the sensor frozen, or `None` if any number is normal.
    pub fn find_frozen_row_count(&self, field: &Field, settings: &Settings) -> Option<usize> {
        if self.is_measurement() && !self.is_coarse(field) {
            return Some(FROZEN_ROW_COUNT);
        }
        // A control loop can hold its temperature for a season, but the weather changes.
        (is_weather(field, settings) && 10 * self.change_count >= FROZEN_ROW_COUNT).then_some(COARSE_FROZEN_ROW_COUNT)
    }

    /// Returns true if a process can stay at the value of `row`: near a bound, at 0, or at a setpoint, as a readback or
    /// a tight control loop does. A signed power or flow is 0 while it is off, but a temperature, a pressure or a
    /// disturbance is not.
    pub fn can_rest(&self, field: &Field, table: &Table, row: usize, settings: &Settings) -> bool {
        let value = table.get_value(row, field.slot);
        let is_intensive = matches!(find_field_quantity(field), Some("temperature" | "pressure"));
        let crosses_zero = field.min < 0.0 && 0.0 < field.max && (is_intensive || is_disturbance(field, settings));
        let is_setpoint = |setpoint: &Field| (table.get_value(row, setpoint.slot) - value).abs() <= 1e-4 * value.abs();
        !is_weather(field, settings) && (value - field.min).min(field.max - value) <= 0.01 * (self.max - self.min)
            || if value == 0.0 { !crosses_zero } else { settings.list_setpoint_fields().any(is_setpoint) }
    }
}

/// The weather is no equipment, so it neither holds a temperature nor saturates at one.
pub(crate) fn is_weather(field: &Field, settings: &Settings) -> bool {
    is_disturbance(field, settings) && find_field_quantity(field) == Some("temperature")
}

fn is_disturbance(field: &Field, settings: &Settings) -> bool {
    matches!(field.slot, Slot::Observation(index) if settings.task.observations[index].role == Some(Role::Disturbance))
}

fn find_field_quantity(field: &Field) -> Option<&'static str> {
    field.unit.as_deref().and_then(find_quantity)
}

pub(crate) fn is_switched_off(setpoint: &Field, table: &Table, row: usize) -> bool {
    [0.0, setpoint.min].contains(&table.get_value(row, setpoint.slot))
}

/// Returns true if a live row at `timestamp` may have arrived before, as where a feed's queries overlap. A larger step
/// back from `newest_timestamp` counts as a change of the clock.
pub(crate) fn is_repetition(timestamp: i64, newest_timestamp: i64, settings: &Settings) -> bool {
    timestamp < newest_timestamp
        && (newest_timestamp - timestamp) / settings.step_microseconds < FROZEN_ROW_COUNT as i64
}

/// Returns true if a sensor with `run_count` long constant runs in `row_count` rows has them in normal operation.
pub(crate) fn is_regularly_constant(run_count: usize, row_count: usize) -> bool {
    run_count >= 10.max(row_count / 1000)
}

/// Returns true if a column whose differences the task uses is a cumulative meter: it almost never decreases.
pub(crate) fn is_cumulative(increase_count: usize, decrease_count: usize) -> bool {
    increase_count > 4 * decrease_count && decrease_count <= 2.max(increase_count / 20)
}

/// Returns true if a meter has restarted from 0, so that it holds at most one step's consumption.
pub(crate) fn is_restart(previous: f64, value: f64, usual_increase: f64) -> bool {
    previous.is_finite() && value < 0.5 * previous && (0.0..=1.5 * usual_increase).contains(&value)
}

/// Learns how long a cumulative meter of a running plant stays constant. That depends on its resolution and the load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct MeterTimeout {
    interval_count: usize,
    /// The longest interval between two increases, in steps, with exponential decay.
    longest_interval: f64,
}

impl MeterTimeout {
    pub fn is_known(&self) -> bool {
        10 * self.interval_count >= FROZEN_ROW_COUNT
    }

    /// Returns true if the meter is frozen after `step_count` steps without an increase.
    pub fn is_exceeded(&self, step_count: usize) -> bool {
        self.is_known() && step_count as f64 >= METER_INTERVAL_FACTOR * self.longest_interval
    }

    pub fn increases_every_step(&self) -> bool {
        self.longest_interval <= 1.0
    }

    pub fn record_interval(&mut self, step_count: usize) {
        let mut interval = step_count.max(1) as f64;
        // One long fault must not hide the next, yet a burner that cycles must raise the timeout.
        if self.is_exceeded(step_count) {
            interval = METER_INTERVAL_FACTOR * self.longest_interval;
        }
        let decay = (-interval / METER_INTERVAL_HALF_LIFE_STEPS).exp2();
        self.longest_interval = interval.max(decay * self.longest_interval);
        self.interval_count += 1;
    }
}

/// The readings of a meter that stay near the result of a decrease. A meter that is stuck behind a noisy transmitter
/// never repeats a value, and its decreases must not count against [`is_cumulative`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct NoisyRun {
    first_value: f64,
    decrease_count: usize,
}

impl NoisyRun {
    /// Returns true if `value` continues the run. Otherwise the run ends, and a decrease starts the next.
    pub fn record_change(&mut self, previous: f64, value: f64, usual_increase: f64) -> bool {
        let continues = self.decrease_count > 0
            && !is_restart(previous, value, usual_increase)
            && (value - self.first_value).abs() <= METER_NOISE_FACTOR * usual_increase;
        if !continues {
            *self = Self { first_value: value, decrease_count: 0 };
        }
        self.decrease_count += usize::from(value < previous);
        continues
    }

    /// A reset or a misreading is a single decrease.
    pub fn is_suspect(&self) -> bool {
        self.decrease_count > 1
    }

    pub fn is_frozen(&self) -> bool {
        self.decrease_count >= METER_NOISE_DECREASE_COUNT
    }
}
