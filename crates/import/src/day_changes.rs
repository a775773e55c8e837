//! Hides the rewards that a task could single out by reading the day at two offsets.

use crate::disclosure::find_reward_day_offsets;
use crate::report::convert_timestamp;
use crate::settings::find_time_zone;
use crate::{Log, PlantConfig, Task};

/// Replaces each reward whose offsets can have different days by the last other one. `plant` has imported `log`.
pub fn hide_day_changes(task: &Task, plant: &PlantConfig, log: &mut Log) {
    let Some((min_offset, max_offset)) = find_reward_day_offsets(task) else { return };
    let zone = plant.format.time_zone.as_deref().map(|name| find_time_zone(name).expect("import has found the zone"));
    let zone = zone.unwrap_or(jiff::tz::TimeZone::UTC);
    // The half steps cover a row that is early or late.
    let offsets =
        [min_offset as f64 - 0.5, max_offset as f64 + 0.5].map(|offset| (offset * task.step_seconds * 1e6) as i64);
    let has_one_day = |time: &i64| {
        let [first, second] = offsets.map(|offset| zone.to_datetime(convert_timestamp(time - offset)).date());
        first == second
    };
    let mut last_reward = log.timestamps.iter().position(has_one_day).map_or(0.0, |row| log.rewards[row]);
    for (time, reward) in log.timestamps.iter().zip(&mut log.rewards) {
        last_reward = if has_one_day(time) { *reward } else { last_reward };
        *reward = last_reward;
    }
}
