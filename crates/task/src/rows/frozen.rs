//! Detects a frozen sensor or feed from past rows only, so that a replay and a live stream agree.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::zero_runs::ZeroRuns;
use crate::schema::{INVALID, Slot};
use crate::sensors::METER_JUMP_FACTOR;
use crate::sensors::frozen::{
    COARSE_FROZEN_ROW_COUNT, ChangeStatistics, FROZEN_ROW_COUNT, MeterTimeout, NoisyRun, is_cumulative,
    is_regularly_constant, is_repetition, is_switched_off, is_weather,
};
use crate::settings::Settings;
use crate::table::Table;

/// The increases that show a meter beyond doubt. A daily cycle does not rise for a day of five-minute steps.
const MIN_METER_INCREASE_COUNT: usize = 288;
/// Earlier decreases were a fault if this many increases follow them: a week of five-minute steps.
const METER_RECOVERY_INCREASE_COUNT: usize = 2016;

#[derive(Clone, Copy)]
pub(super) enum Frozen {
    /// The index of the field, and its value.
    Sensor(u32, f32),
    Feed,
}

impl Frozen {
    pub fn describe_problem(self, settings: &Settings) -> String {
        match self {
            Self::Sensor(index, value) => {
                format!("{} is frozen at {value}", settings.schema.fields[index as usize].name)
            }
            Self::Feed => format!("the feed is frozen: no sensor has changed for {FROZEN_ROW_COUNT} steps"),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct SensorState {
    /// The bits of the newest reading. Parsing it from JSON could round it to another number.
    value_bits: Option<u64>,
    /// When the sensor first had that reading, and on how many rows since.
    start_microseconds: i64,
    row_count: usize,
    /// The time of the latest row that was no repetition.
    newest_microseconds: Option<i64>,
    /// Whether a setpoint was switched off as that run started, and still is.
    is_switched_off: bool,
    /// Whether nothing explains the current run, and how many long such runs have ended.
    is_unexplained: bool,
    unexplained_run_count: usize,
    /// Covers the steps before `start_microseconds`.
    changes: ChangeStatistics,
    decrease_count: usize,
    consecutive_increase_count: usize,
    meter_timeout: MeterTimeout,
    noisy_run: NoisyRun,
    zero_runs: ZeroRuns,
    /// An exponential moving average.
    mean_increase: f64,
}

impl SensorState {
    /// Continues from `stored` if it covers more steps, unless that would end a fault. Returns whether it does.
    pub fn merge_from(&mut self, stored: Self) -> bool {
        let get_coverage = |state: &Self| (state.changes.step_count, state.row_count);
        let is_replaced = !self.is_unexplained && get_coverage(&stored) > get_coverage(self);
        if is_replaced {
            *self = stored;
        }
        is_replaced
    }

    fn is_frozen(&self) -> bool {
        self.is_unexplained && !is_regularly_constant(self.unexplained_run_count, self.changes.step_count)
    }

    /// Returns the steps since `start_microseconds`. Rows may arrive more or less often than once a step.
    fn count_steps(&self, timestamp: i64, settings: &Settings) -> usize {
        let step_count = (timestamp - self.start_microseconds) as f64 / settings.step_microseconds as f64;
        self.row_count.min(step_count.round() as usize)
    }

    /// Returns whether the row at `timestamp` is the nearest to a whole step after `start_microseconds`, or later.
    fn has_lasted_step(&self, timestamp: i64, settings: &Settings) -> bool {
        let duration = timestamp - self.start_microseconds;
        self.row_count > 0 && duration + duration / (2 * self.row_count as i64) >= settings.step_microseconds
    }

    fn count_increases(&self) -> usize {
        self.changes.change_count - self.decrease_count
    }

    /// Returns true if a meter's `value` is noise around a constant reading. It then stays out of the statistics.
    fn record_meter_noise(&mut self, value: f64) -> bool {
        let previous = self.value_bits.map_or(value, f64::from_bits);
        self.noisy_run.record_change(previous, value, self.mean_increase);
        if self.noisy_run.is_suspect() {
            self.value_bits = Some(value.to_bits());
        }
        self.noisy_run.is_suspect()
    }

    /// Ends the current run, which lasted `step_count` steps. Returns true if a meter would not make this change.
    fn record_change(&mut self, value: f64, step_count: usize) -> bool {
        let Some(previous) = self.value_bits.replace(value.to_bits()).map(f64::from_bits) else {
            (self.changes.min, self.changes.max) = (value, value);
            return false;
        };
        let (change, changes) = (value - previous, &mut self.changes);
        self.zero_runs.record_change(change, (previous == 0.0 && !self.is_switched_off).then_some(step_count), changes);
        changes.step_count += step_count.clamp(1, FROZEN_ROW_COUNT);
        changes.change_count += 1;
        changes.change_sum += change.abs();
        (changes.min, changes.max) = (changes.min.min(value), changes.max.max(value));
        self.unexplained_run_count += usize::from(self.is_unexplained && step_count >= FROZEN_ROW_COUNT);
        if change < 0.0 {
            (self.decrease_count, self.consecutive_increase_count) = (self.decrease_count + 1, 0);
            return true;
        }
        self.consecutive_increase_count += 1;
        if self.consecutive_increase_count == METER_RECOVERY_INCREASE_COUNT {
            self.decrease_count = 0;
        }
        self.meter_timeout.record_interval(step_count);
        let mean_increase = if self.mean_increase > 0.0 { self.mean_increase } else { change };
        let max_increase = METER_JUMP_FACTOR * mean_increase;
        self.mean_increase = 0.99 * mean_increase + 0.01 * change.min(max_increase);
        change > max_increase
    }
}

#[derive(Clone)]
struct Sensor {
    field_index: usize,
    /// Whether the task uses its differences, as it does a meter's.
    is_differenced: bool,
    /// Whether an observation or a constraint depends on it.
    is_observed: bool,
    state: SensorState,
}

/// Follows the sensors of one series that the task's observations, constraints or reward depend on.
#[derive(Clone)]
pub(super) struct FrozenDetector {
    sensors: Vec<Sensor>,
    /// For each setpoint, its field index and since when it has been switched off.
    setpoints: Vec<(usize, Option<i64>)>,
    /// The latest time at which the reward or one of its inputs was a suspect 0.
    suspect_zero_time: Option<i64>,
}

impl FrozenDetector {
    /// `states` are from [`Self::list_states`].
    pub fn new(settings: &Settings, mut states: BTreeMap<String, SensorState>) -> Self {
        let schema = &settings.schema;
        let is_observed = schema.mark_dependencies(|slot| {
            matches!(slot, Slot::Observation(_))
                || schema.constraint_slots.contains(&slot)
                || schema.is_soft_sensor_input(slot)
        });
        let is_in_reward = schema.mark_dependencies(|slot| slot == Slot::Reward);
        let fields = schema
            .get_logged_fields()
            .filter(|&(index, field)| (is_observed[index] || is_in_reward[index]) && settings.is_sensor(field));
        let sensors = fields.map(|(field_index, field)| Sensor {
            field_index,
            is_differenced: schema.count_difference_steps(field.slot) > 0,
            is_observed: is_observed[field_index],
            state: states.remove(&field.name).unwrap_or_default(),
        });
        let setpoints = settings.list_setpoint_fields().map(|field| (schema.find_field_index(field.slot), None));
        Self { sensors: sensors.collect(), setpoints: setpoints.collect(), suspect_zero_time: None }
    }

    /// Returns each sensor's state by its name in the task.
    pub fn list_states(&self, settings: &Settings) -> BTreeMap<String, SensorState> {
        let get_name = |sensor: &Sensor| settings.schema.fields[sensor.field_index].name.clone();
        self.sensors.iter().map(|sensor| (get_name(sensor), sensor.state.clone())).collect()
    }

    /// Merges `states` from [`Self::list_states`]. Returns a sensor whose newest reading continues a stored fault.
    pub fn merge_states(
        &mut self,
        mut states: BTreeMap<String, SensorState>,
        is_untrained: &[bool],
        settings: &Settings,
    ) -> Option<Frozen> {
        let mut frozen = None;
        for Sensor { field_index, state, .. } in &mut self.sensors {
            let Some(stored) = states.remove(&settings.schema.fields[*field_index].name) else { continue };
            let frozen_bits = state.value_bits.filter(|_| state.value_bits == stored.value_bits && stored.is_frozen());
            if state.merge_from(stored) && !is_untrained[*field_index] {
                frozen =
                    frozen.or(frozen_bits.map(|bits| Frozen::Sensor(*field_index as u32, f64::from_bits(bits) as f32)));
            }
        }
        frozen
    }

    /// Returns true if a suspect 0 may be part of the reward of the step that ends at `timestamp`.
    pub fn has_suspect_zero(&self, timestamp: i64, settings: &Settings) -> bool {
        self.suspect_zero_time.is_some_and(|time| 2 * (timestamp - time) <= 3 * settings.step_microseconds)
    }

    /// Must be called for each row of the series in order, after `running` and before other expressions are evaluated.
    /// Invalidates a frozen input and a meter's reset, so that no reward is computed from them. Reports no field that
    /// `is_untrained` marks, since the policy does not need it.
    pub fn push_row(
        &mut self,
        table: &mut Table,
        row: usize,
        is_untrained: &[bool],
        settings: &Settings,
    ) -> Option<Frozen> {
        let (timestamp, is_stopped) = (table.timestamps[row], table.is_stopped(row, &settings.schema));
        for (index, off_time) in &mut self.setpoints {
            let field = &settings.schema.fields[*index];
            if table.get_value(row, field.slot).is_finite() {
                *off_time = is_switched_off(field, table, row).then(|| off_time.unwrap_or(timestamp));
            }
        }
        let (mut frozen, mut has_changing_sensor, mut has_constant_sensor) = (None, false, false);
        for Sensor { field_index, is_differenced, is_observed, state } in &mut self.sensors {
            let field = &settings.schema.fields[*field_index];
            let value = table.get_value(row, field.slot);
            if !value.is_finite() {
                continue;
            }
            let is_repeated = state.newest_microseconds.is_some_and(|time| is_repetition(timestamp, time, settings));
            if !is_repeated {
                state.newest_microseconds = Some(timestamp);
            }
            // The step back to an earlier row, as where a feed's queries overlap, is no decrease of a meter.
            if timestamp < state.start_microseconds && state.value_bits.is_some() {
                state.value_bits = Some(value.to_bits());
            }
            let fault = (!is_untrained[*field_index]).then_some(Frozen::Sensor(*field_index as u32, value as f32));
            let is_meter = *is_differenced
                && state.meter_timeout.is_known()
                && is_cumulative(state.count_increases(), state.decrease_count);
            if is_meter
                && !settings.fields[*field_index].keeps_suspect_values
                && state.count_increases() >= MIN_METER_INCREASE_COUNT
                && state.record_meter_noise(value)
            {
                let is_frozen = state.noisy_run.is_frozen() && !is_stopped;
                frozen = frozen.or(fault.filter(|_| is_frozen));
                if !matches!(field.slot, Slot::Observation(_)) {
                    table.set_value(row, field.slot, INVALID);
                }
                continue;
            }
            let has_changed = state.value_bits.map(f64::from_bits) != Some(value);
            if has_changed
                && state.value_bits.map(f64::from_bits) == Some(0.0)
                && state.count_steps(timestamp, settings) >= FROZEN_ROW_COUNT
            {
                state.zero_runs.record_long_run(state.start_microseconds..timestamp);
            }
            let run_step_count = state.count_steps(timestamp, settings);
            // The statistics already include a repeated change.
            let learner = if is_repeated { &mut state.clone() } else { &mut *state };
            let is_reset = has_changed && learner.record_change(value, run_step_count) && is_meter;
            state.value_bits = Some(value.to_bits());
            if has_changed || is_stopped || timestamp < state.start_microseconds {
                (state.start_microseconds, state.row_count, state.is_switched_off) = (timestamp, 0, false);
            }
            let step_count = state.count_steps(timestamp, settings);
            let has_lasted_step = state.has_lasted_step(timestamp, settings);
            state.row_count += 1;
            // A tank's level is constant from the moment that its pump stops.
            state.is_switched_off = self.setpoints.iter().filter_map(|&(_, off_time)| off_time).any(|time| {
                state.is_switched_off || (time - state.start_microseconds).abs() <= 2 * settings.step_microseconds
            });
            has_changing_sensor |= *is_observed && step_count + 1 < FROZEN_ROW_COUNT;
            if settings.fields[*field_index].keeps_suspect_values {
                continue;
            }

            let changes = state.changes;
            // An input that was never a measurement belongs to equipment that is not in use.
            let is_cost = !*is_observed && !*is_differenced && (field.slot == Slot::Reward || changes.is_measurement());
            if is_cost && value == 0.0 && !state.is_switched_off && state.zero_runs.is_suspect(step_count, &changes) {
                self.suspect_zero_time = Some(timestamp);
            }
            let feed_row_count = if changes.is_coarse(field) { COARSE_FROZEN_ROW_COUNT } else { FROZEN_ROW_COUNT };
            has_constant_sensor |= *is_observed && step_count + 1 >= feed_row_count;
            let is_unexpected = if is_meter {
                state.meter_timeout.is_exceeded(step_count)
            } else {
                // Equipment at its limit, or a heating curve at its floor, stays at the extreme of its fluctuations.
                // A failed sensor often reads 0 too, but not on a schedule. A run that began off schedule stays frozen.
                let is_saturated = (value != 0.0 || !state.is_unexplained && state.zero_runs.is_weekly_rest(timestamp))
                    && !is_weather(field, settings)
                    && [changes.min, changes.max].contains(&value)
                    && state.count_increases().min(state.decrease_count) > 0;
                step_count + 1 >= FROZEN_ROW_COUNT
                    && changes
                        .find_frozen_row_count(field, settings)
                        .is_some_and(|row_count| step_count + 1 >= row_count)
                    && !is_saturated
                    && !changes.can_rest(field, table, row, settings)
            };
            state.is_unexplained = is_unexpected && !state.is_switched_off;
            let is_frozen = state.is_frozen();
            frozen = frozen.or(fault.filter(|_| is_frozen));
            // Until its timeout, a stuck meter would otherwise report steps without any cost.
            let is_suspect =
                is_meter && has_lasted_step && !state.is_switched_off && state.meter_timeout.increases_every_step();
            if (is_frozen || is_suspect || is_reset) && !matches!(field.slot, Slot::Observation(_)) {
                table.set_value(row, field.slot, INVALID);
            }
        }
        frozen.or((has_constant_sensor && !has_changing_sensor).then_some(Frozen::Feed))
    }
}
