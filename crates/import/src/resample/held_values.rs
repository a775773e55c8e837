//! The newest value of each field in a series, for values that are stored only when they change.

use std::cmp::Reverse;

use super::outcome::Reading;
use crate::read::LostUpdate;
use crate::schema::{INVALID, MISSING, Slot};
use crate::settings::Settings;
use crate::table::Table;

#[derive(Clone)]
pub(crate) struct HeldValues {
    /// The latest reading of each field.
    readings: Vec<Reading>,
    /// The first row of the samples that is not recorded yet.
    pub next_row: usize,
    /// The updates that are not applied yet, sorted from the latest.
    lost_updates: Vec<LostUpdate>,
    /// For each field, the time of its latest applied update. A reading until then is outdated even if it arrives later.
    lost_times: Vec<i64>,
    tolerance_microseconds: i64,
}

impl HeldValues {
    pub fn new(settings: &Settings, next_row: usize, mut lost_updates: Vec<LostUpdate>) -> Self {
        lost_updates.sort_unstable_by_key(|update| Reverse(update.microseconds));
        let readings = vec![(i64::MIN, MISSING); settings.fields.len()];
        let lost_times = vec![i64::MIN; readings.len()];
        Self { readings, next_row, lost_updates, lost_times, tolerance_microseconds: settings.tolerance_microseconds }
    }

    /// Makes the field's readings until `microseconds` unknown afterwards.
    pub fn add_lost_update(&mut self, field_index: usize, microseconds: i64) {
        let updates = &mut self.lost_updates;
        if !updates.iter().any(|other| (other.field_index, other.microseconds) == (field_index, microseconds)) {
            let index = updates.partition_point(|other| other.microseconds > microseconds);
            updates.insert(index, LostUpdate { series: None, field_index, microseconds });
        }
    }

    /// Records the samples before `end_row`, and the updates that were lost before `time`. Status text replaces a held
    /// value too, since the sensor is then known to be unavailable.
    pub fn advance_to(&mut self, samples: &Table, end_row: usize, time: i64, settings: &Settings) {
        for row in self.next_row..end_row {
            if row > 0 && samples.is_terminal(row - 1) {
                self.readings.fill((i64::MIN, MISSING));
            }
            for (index, field) in settings.schema.get_logged_fields() {
                let value = samples.get_value(row, field.slot);
                if !value.is_nan() && field.slot != Slot::Terminal && samples.timestamps[row] >= self.readings[index].0
                {
                    let is_outdated = samples.timestamps[row] <= self.lost_times[index];
                    self.readings[index] = (samples.timestamps[row], if is_outdated { INVALID } else { value });
                }
            }
        }
        self.next_row = self.next_row.max(end_row);
        while let Some(update) = self.lost_updates.pop_if(|update| update.microseconds < time) {
            self.lost_times[update.field_index] = self.lost_times[update.field_index].max(update.microseconds);
            let (reading_time, value) = &mut self.readings[update.field_index];
            if *reading_time <= update.microseconds && !value.is_nan() {
                *value = INVALID;
            }
        }
    }

    /// Makes the values no newer than `time`, after the clock was set back to it, for samples that start anew.
    pub fn restart_at(&mut self, time: i64) {
        self.readings.iter_mut().for_each(|reading| reading.0 = reading.0.min(time));
        self.lost_times.fill(i64::MIN);
        self.next_row = 0;
    }

    pub fn find_reading(&self, field_index: usize) -> Option<Reading> {
        Some(self.readings[field_index]).filter(|(_, value)| !value.is_nan())
    }

    /// Returns the latest time of each update of a field that was lost before `end_time`, and is not applied yet.
    pub(super) fn list_lost_times(&self, field_index: usize, end_time: i64) -> impl Iterator<Item = i64> {
        let updates = self.lost_updates.iter().rev().take_while(move |update| update.microseconds < end_time);
        let updates = updates.filter(move |update| update.field_index == field_index);
        updates.map(|update| update.microseconds + self.tolerance_microseconds + 1)
    }

    /// Returns the values that have not expired at `time`. An amount is not held, since it would count again.
    pub fn list_values(&self, time: i64, settings: &Settings) -> impl Iterator<Item = (Slot, f64)> {
        settings.schema.get_logged_fields().filter_map(move |(index, field)| {
            let (reading_time, value) = self.find_reading(index)?;
            let is_amount = field.slot == Slot::Reward && settings.format.is_reward_summed();
            let max_age = settings.fields[index].hold_microseconds + self.tolerance_microseconds;
            (time - reading_time <= max_age && !is_amount).then_some((field.slot, value))
        })
    }
}
