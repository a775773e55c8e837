//! Rewards from a meter that is not updated in every step.

use jiff::Timestamp;
use pessimist_import::{PlantConfig, RowReader, import_columns};
use pessimist_task::{Log, Task};

const TASK: &str = r#"
name = "test"
step_seconds = 300
discount = 0.99
inputs = [{ name = "fuel", min = 0, max = 1e9 }, { name = "pump", min = 0, max = 1e9 }]
observations = [{ name = "load", min = 0, max = 100 }]
actions = [{ name = "setpoint", min = 0, max = 100 }]
reward.expression = "load + fuel - next(fuel) + 0.000001 * (pump - next(pump))"
"#;
const ROW_COUNT: usize = 1200;

/// Returns a reproducible value between 0 and 1.
fn draw_uniform(row: usize, stream: u8) -> f64 {
    (((row + 1) as f64 * (12.9898 + f64::from(stream))).sin() * 43_758.545).rem_euclid(1.0)
}

fn get_load(row: usize) -> f64 {
    10.0 + draw_uniform(row, 0)
}

/// Returns the meter of a plant whose true reward is -1 in every step.
fn read_meter(row: usize) -> f64 {
    (0..row).map(|row| get_load(row) + 1.0).sum()
}

/// Returns an hourly meter whose every fifth reading is a step late.
fn read_meter_with_jitter(row: usize) -> f64 {
    read_meter((0..=row).rfind(|row| row % 60 == 1 || (row % 12 == 0 && row % 60 != 0)).unwrap_or(0))
}

fn list_columns(read_fuel: impl Fn(usize) -> f64, read_pump: impl Fn(usize) -> f64) -> [(&'static str, Vec<f64>); 4] {
    let list_values = |get_value: &dyn Fn(usize) -> f64| (0..ROW_COUNT).map(get_value).collect::<Vec<_>>();
    let setpoints = list_values(&|row| draw_uniform(row, 1));
    [
        ("fuel", list_values(&read_fuel)),
        ("pump", list_values(&read_pump)),
        ("load", list_values(&get_load)),
        ("setpoint", setpoints),
    ]
}

/// Also checks that a live feed of the same readings settles the same rewards, each in time.
#[track_caller]
fn import_meters(read_fuel: impl Fn(usize) -> f64, read_pump: impl Fn(usize) -> f64) -> Log {
    let (task, columns) = (Task::parse_toml(TASK).unwrap(), list_columns(read_fuel, read_pump));
    let columns = columns.each_ref().map(|(name, values)| (*name, &values[..]));
    let seconds: Vec<_> = (0..ROW_COUNT as i64).map(|row| 300 * row).collect();
    let (log, report) = import_columns(&task, &PlantConfig::default(), &seconds, &[], &columns).unwrap();
    let mut reader = RowReader::new(&task, &PlantConfig::default()).unwrap();
    reader.set_proposed_signals(&report.proposed_signals);
    let mut live_rewards = Vec::new();
    for (index, &seconds) in seconds.iter().enumerate() {
        let values = columns.map(|(name, values)| (name, values[index]));
        let row = reader.push_values(Timestamp::from_second(seconds).unwrap(), "", &values);
        assert!(row.settled_rewards.iter().all(|entry| row.step_index - entry.0 <= row.reward_delay_step_count as i64));
        live_rewards.extend(row.settled_rewards);
    }
    // The last update may be a step late, and then waits for the next.
    let logged_rewards = list_rewards(&log);
    assert!(logged_rewards.starts_with(&live_rewards) && logged_rewards.len() - live_rewards.len() <= 25);
    log
}

/// Returns the index and the reward of each transition.
fn list_rewards(log: &Log) -> Vec<(i64, f32)> {
    let rows = log.segments.iter().flat_map(|segment| segment.get_transition_rows());
    rows.map(|row| (log.timestamps[row] / 300_000_000, log.rewards[row])).collect()
}

/// A reading is up to `resolution` too low.
#[track_caller]
fn assert_true_rewards(log: &Log, min_transition_count: usize, resolution: f32) {
    let rewards: Vec<_> = list_rewards(log).into_iter().map(|(_, reward)| reward).collect();
    assert!(rewards.len() >= min_transition_count, "{} transitions", rewards.len());
    assert!(rewards.iter().all(|reward| (reward + 1.0).abs() < 1e-4 + resolution / 12.0), "{rewards:?}");
    let sum_error = rewards.iter().map(|reward| reward + 1.0).sum::<f32>();
    assert!(sum_error.abs() < 0.1 + resolution, "the sum is wrong by {sum_error}");
}

#[test]
fn interpolation_restores_the_rewards_of_a_periodic_meter() {
    for step_count in [2, 3, 12, 24, 48] {
        let log = import_meters(|row| read_meter(row - row % step_count), |row| read_meter(row - row % 5));
        assert_true_rewards(&log, ROW_COUNT - 2 * step_count.max(12), 0.0);
    }
}

#[test]
fn interpolation_restores_the_rewards_of_a_meter_whose_period_changes() {
    let log = import_meters(|row| read_meter(if row < 600 { row - row % 12 } else { row }), read_meter);
    assert_true_rewards(&log, ROW_COUNT - 24, 0.0);
}

/// See journal/bugs/fixed/import/bug-hourly-meter-misleads-learner.md.
#[test]
fn interpolation_reduces_the_rounding_error_of_a_coarse_meter_and_keeps_the_sum() {
    for resolution in [13.0, 25.0, 50.0] {
        let log = import_meters(|row| (read_meter(row) / resolution).floor() * resolution, read_meter);
        assert_true_rewards(&log, ROW_COUNT - 30, resolution as f32);
    }
}

/// See journal/bugs/fixed/import/bug-hourly-meter-misleads-learner.md.
#[test]
fn interpolation_restores_the_rewards_of_an_hourly_meter_with_jitter() {
    assert_true_rewards(&import_meters(read_meter_with_jitter, read_meter), ROW_COUNT - 26, 0.0);
}

#[test]
fn a_frozen_hourly_meter_is_dropped_instead_of_interpolated() {
    let log = import_meters(|row| read_meter(if (600..900).contains(&row) { 600 } else { row - row % 12 }), read_meter);
    assert!(log.count_transitions() < ROW_COUNT - 300, "{} transitions", log.count_transitions());
    assert_true_rewards(&log, ROW_COUNT - 340, 0.0);
}

#[test]
fn other_meters_keep_their_rewards() {
    let count_steps = |is_on: fn(usize) -> bool| move |row| 20.0 * (0..row).filter(|&row| is_on(row)).count() as f64;
    let meters: [(&str, &dyn Fn(usize) -> f64); 3] = [
        ("a continuous meter", &read_meter),
        ("a cycling burner", &count_steps(|row| row % 8 < 2)),
        ("pulses that the action causes", &count_steps(|row| draw_uniform(row, 1) > 0.8)),
    ];
    for (description, read_fuel) in meters {
        // The pump's hourly meter is too small to delay the reward.
        let rewards = list_rewards(&import_meters(read_fuel, |row| read_meter(row - row % 12)));
        let is_logged = |&(index, reward): &(i64, f32)| {
            let row = index as usize;
            (f64::from(reward) - (get_load(row) + read_fuel(row) - read_fuel(row + 1))).abs() < 1e-3
        };
        assert!(rewards.len() == ROW_COUNT - 1 && rewards.iter().all(is_logged), "{description}");
    }
}

/// Returns the rewards of six hours of a live feed. `fuel` gains 30 per step, and is reset to 0 at `reset_seconds`.
fn list_live_rewards(interval_seconds: usize, update_seconds: i64, reset_seconds: i64) -> Vec<(i64, f32)> {
    let config = toml::from_str("signals.columns.fuel.kind = 'counter'").unwrap();
    let mut reader = RowReader::new(&Task::parse_toml(TASK).unwrap(), &config).unwrap();
    let push_row = |seconds: i64| {
        let fuel = 0.1 * ((seconds - seconds % update_seconds) % reset_seconds) as f64;
        let values = [("fuel", fuel), ("pump", 0.0), ("load", 10.0), ("setpoint", 50.0)];
        reader.push_values(Timestamp::from_second(seconds).unwrap(), "", &values).settled_rewards
    };
    (0..6 * 3600).step_by(interval_seconds).flat_map(push_row).collect()
}

/// See `journal/bugs/fixed/import/bug-two-minute-feed-hides-metered-loss.md`.
#[test]
fn a_live_feed_whose_interval_does_not_divide_the_step_has_the_whole_cost() {
    for interval_seconds in [61, 90, 120, 240, 305] {
        for (update_seconds, reset_seconds) in [(1, i64::MAX), (300, i64::MAX), (900, i64::MAX), (1, 9000)] {
            let steps = list_live_rewards(interval_seconds, update_seconds, reset_seconds);
            let rewards: Vec<_> = steps.into_iter().map(|(_, reward)| reward).collect();
            let (mean, context) =
                (rewards.iter().sum::<f32>() / rewards.len() as f32, format!("{interval_seconds} {update_seconds}"));
            assert!(rewards.len() >= 65 && rewards.iter().all(|&reward| reward < 0.0), "{context}: {rewards:?}");
            // The last step ends up to a row's interval after its time.
            assert!((mean + 20.0).abs() < 0.6, "{context}: {mean}");
        }
    }
}

#[test]
fn each_reward_of_such_a_feed_is_that_of_its_own_interval() {
    for (interval, reset_seconds) in
        [61, 90, 120, 240].into_iter().flat_map(|interval| [(interval, i64::MAX), (interval, 9000)])
    {
        // A step starts at the first row of its cell, which starts one tolerance early.
        let get_start = |index: i64| (300 * index - 3 + interval - 1).div_euclid(interval) * interval;
        for (index, reward) in list_live_rewards(interval as usize, 1, reset_seconds) {
            let expected = 10.0 - 0.1 * (get_start(index + 1) - get_start(index)) as f32;
            assert!((reward - expected).abs() < 0.01, "step {index} at an interval of {interval}: {reward}");
        }
    }
}

#[test]
fn a_periodic_meter_is_a_counter_in_a_log_of_any_length() {
    for (row_count, period) in [(20_000, 12), (20_000, 3), (45_000, 15)] {
        let list_values = |get_value: &dyn Fn(usize) -> f64| (0..row_count).map(get_value).collect::<Vec<_>>();
        let (fuel, load) = (list_values(&|row| (row - row % period) as f64), list_values(&get_load));
        let setpoints = list_values(&|row| draw_uniform(row, 1));
        let columns = [("fuel", &fuel[..]), ("pump", &fuel), ("load", &load), ("setpoint", &setpoints)];
        let seconds: Vec<_> = (0..row_count as i64).map(|row| 300 * row).collect();
        let task = Task::parse_toml(TASK).unwrap();
        let log = import_columns(&task, &PlantConfig::default(), &seconds, &[], &columns).unwrap().0;
        assert_eq!(log.signals.get_contract("fuel").kind, Some(pessimist_task::SignalKind::Counter), "{period}");
    }
}
