//! Detects a frozen sensor or feed from past rows only, so that a replay and a live stream agree.

use crate::schema::Slot;
use crate::sensors::{FROZEN_ROW_COUNT, can_rest, is_measurement, is_switched_off};
use crate::settings::Settings;
use crate::table::Table;

#[derive(Clone, Copy)]
pub(super) enum Frozen {
    /// The index of the field.
    Sensor(u32),
    Feed,
}

impl Frozen {
    pub fn describe_problem(self, settings: &Settings) -> String {
        match self {
            Self::Sensor(index) => {
                let name = &settings.schema.fields[index as usize].name;
                format!("{name} is frozen: it has not changed for {FROZEN_ROW_COUNT} steps")
            }
            Self::Feed => format!("the feed is frozen: no sensor has changed for {FROZEN_ROW_COUNT} steps"),
        }
    }
}

#[derive(Clone, Default)]
struct SensorState {
    field_index: usize,
    value: Option<f64>,
    /// When the sensor first had `value`, and on how many rows since.
    start_microseconds: i64,
    row_count: usize,
    /// The lowest and highest value so far.
    extremes: Option<(f64, f64)>,
    increase_count: usize,
    decrease_count: usize,
    /// The steps before `start_microseconds`, with at most [`FROZEN_ROW_COUNT`] for each value.
    earlier_step_count: usize,
}

/// Follows the sensors of one series that the observations depend on.
#[derive(Clone)]
pub(super) struct FrozenDetector {
    sensors: Vec<SensorState>,
    /// For each setpoint, its field index and since when it has been switched off.
    setpoints: Vec<(usize, Option<i64>)>,
}

impl FrozenDetector {
    pub fn new(settings: &Settings) -> Self {
        let schema = &settings.schema;
        let is_observed = schema
            .mark_dependencies(|slot| matches!(slot, Slot::Observation(_)) || schema.constraint_slots.contains(&slot));
        let sensors =
            schema.get_logged_fields().filter(|&(index, field)| is_observed[index] && settings.is_sensor(field));
        let setpoints = settings.list_setpoint_fields().map(|field| (schema.find_field_index(field.slot), None));
        let sensors = sensors.map(|(field_index, _)| SensorState { field_index, ..SensorState::default() });
        Self { sensors: sensors.collect(), setpoints: setpoints.collect() }
    }

    /// Must be called for each row of the series in order, before the absent fields are filled.
    pub fn push_row(&mut self, table: &Table, row: usize, settings: &Settings) -> Option<Frozen> {
        let timestamp = table.timestamps[row];
        // Rows may arrive more often than once a step.
        let min_microseconds =
            (FROZEN_ROW_COUNT as i64 - 1) * (settings.step_microseconds - settings.tolerance_microseconds);
        let (mut frozen, mut has_changing_sensor, mut has_constant_sensor) = (None, false, false);
        for (index, off_time) in &mut self.setpoints {
            let field = &settings.schema.fields[*index];
            if table.get_value(row, field.slot).is_finite() {
                *off_time = is_switched_off(field, table, row).then(|| off_time.unwrap_or(timestamp));
            }
        }
        for sensor in &mut self.sensors {
            let field = &settings.schema.fields[sensor.field_index];
            let value = table.get_value(row, field.slot);
            if !value.is_finite() {
                continue;
            }
            if sensor.value != Some(value) {
                let previous = sensor.value.replace(value).unwrap_or(value);
                sensor.increase_count += usize::from(value > previous);
                sensor.decrease_count += usize::from(value < previous);
                let step_count =
                    ((timestamp - sensor.start_microseconds) as f64 / settings.step_microseconds as f64).round();
                let step_count = sensor.row_count.min(step_count as usize);
                sensor.earlier_step_count += step_count.min(FROZEN_ROW_COUNT);
                let (min, max) = sensor.extremes.unwrap_or((value, value));
                sensor.extremes = Some((min.min(value), max.max(value)));
                (sensor.start_microseconds, sensor.row_count) = (timestamp, 0);
            }
            sensor.row_count += 1;
            let is_constant =
                sensor.row_count >= FROZEN_ROW_COUNT && timestamp - sensor.start_microseconds >= min_microseconds;
            has_changing_sensor |= !is_constant;
            if is_constant && !settings.fields[sensor.field_index].keeps_suspect_values {
                has_constant_sensor = true;
                let (min, max) = sensor.extremes.unwrap_or_default();
                // Equipment at its limit, or a heating curve at its floor, rests at the extreme of its fluctuations.
                let is_saturated = [min, max].contains(&value) && sensor.increase_count.min(sensor.decrease_count) > 0;
                // A tank's level rests from the moment that its pump stops.
                let mut off_times = self.setpoints.iter().filter_map(|&(_, off_time)| off_time);
                let is_explained = is_saturated
                    || can_rest(field, value, max - min)
                    || off_times.any(|time| (time - sensor.start_microseconds).abs() <= 2 * settings.step_microseconds);
                if !is_explained
                    && is_measurement(sensor.increase_count + sensor.decrease_count, sensor.earlier_step_count)
                {
                    frozen = frozen.or(Some(Frozen::Sensor(sensor.field_index as u32)));
                }
            }
        }
        frozen.or((has_constant_sensor && !has_changing_sensor).then_some(Frozen::Feed))
    }
}
