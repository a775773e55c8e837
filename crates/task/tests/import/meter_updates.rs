//! Rewards from a meter that is not updated in every step.

use jiff::Timestamp;
use pessimist_task::{Log, PlantConfig, RowReader, Segment, Task, import_columns};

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

fn import_meters(read_fuel: impl Fn(usize) -> f64, read_pump: impl Fn(usize) -> f64) -> Log {
    let list_values = |get_value: &dyn Fn(usize) -> f64| (0..ROW_COUNT).map(get_value).collect::<Vec<_>>();
    let columns = [
        ("fuel", list_values(&read_fuel)),
        ("pump", list_values(&read_pump)),
        ("load", list_values(&get_load)),
        ("setpoint", list_values(&|row| draw_uniform(row, 1))),
    ];
    let columns = columns.each_ref().map(|(name, values)| (*name, &values[..]));
    let seconds: Vec<_> = (0..ROW_COUNT as i64).map(|row| 300 * row).collect();
    import_columns(&Task::parse_toml(TASK).unwrap(), &PlantConfig::default(), &seconds, &[], &columns).unwrap().0
}

#[track_caller]
fn assert_true_rewards(log: Log) {
    let rewards = log.average_meter_intervals().rewards;
    assert!(rewards.iter().all(|reward| (reward + 1.0).abs() < 1e-4), "{rewards:?}");
}

#[test]
fn averaging_restores_the_rewards_of_a_periodic_meter() {
    for step_count in [2, 3, 12] {
        let log = import_meters(|row| read_meter(row - row % step_count), |row| read_meter(row - row % 5));
        assert_eq!(log.count_transitions(), ROW_COUNT - 1);
        // Import keeps the logged rewards for the supervisor and the savings.
        assert_eq!(log.rewards[0], get_load(0) as f32);
        assert_true_rewards(log.copy_segments(&[Segment { start_row: 7, end_row: 100, ..log.segments[0] }]));
        assert_true_rewards(log);
    }
}

#[test]
fn averaging_restores_the_rewards_of_a_meter_whose_period_changes() {
    assert_true_rewards(import_meters(|row| read_meter(if row < 600 { row - row % 12 } else { row }), read_meter));
}

#[track_caller]
fn assert_rounding_error_is_averaged(resolution: f64) {
    let log = import_meters(|row| (read_meter(row) / resolution).floor() * resolution, read_meter);
    let averaged = log.clone().average_meter_intervals().rewards;
    let error = averaged.iter().fold(0_f32, |error, reward| error.max((reward + 1.0).abs()));
    assert!(f64::from(error) < resolution / 12.0, "the rounding error remains: {error}");
    let first_row = log.is_meter_updated.iter().position(|&is_updated| is_updated).unwrap();
    let end_row = (first_row + 1..ROW_COUNT).rfind(|&row| averaged[row] != averaged[row - 1]).unwrap();
    let [expected, actual] = [&log.rewards, &averaged].map(|rewards| rewards[first_row..end_row].iter().sum::<f32>());
    assert!((actual - expected).abs() < 0.1, "the sum is {actual}, expected {expected}");
}

#[test]
fn averaging_reduces_the_rounding_error_of_a_coarse_meter_and_keeps_the_sum() {
    [25.0, 50.0].into_iter().for_each(assert_rounding_error_is_averaged);
}

/// See journal/bugs/open/bug-hourly-meter-misleads-learner.md.
#[test]
#[should_panic(expected = "the rounding error remains")]
fn averaging_reduces_the_rounding_error_of_a_coarse_meter_that_advances_in_most_steps() {
    assert_rounding_error_is_averaged(13.0);
}

#[test]
fn a_frozen_hourly_meter_is_dropped_instead_of_averaged() {
    let log = import_meters(|row| read_meter(if (600..900).contains(&row) { 600 } else { row - row % 12 }), read_meter);
    assert!(log.count_transitions() < ROW_COUNT - 250, "{} transitions", log.count_transitions());
    assert_true_rewards(log);
}

#[test]
fn other_meters_keep_their_rewards() {
    let count_steps = |is_on: fn(usize) -> bool| move |row| 20.0 * (0..row).filter(|&row| is_on(row)).count() as f64;
    let logs = [
        ("a continuous meter", import_meters(read_meter, read_meter)),
        ("a negligible hourly meter", import_meters(|row| read_meter(row + 1), |row| read_meter(row - row % 12))),
        ("a meter that is read every two hours", import_meters(|row| read_meter(row - row % 24), read_meter)),
        ("an hourly meter with jitter", import_meters(read_meter_with_jitter, read_meter)),
        ("a cycling burner", import_meters(count_steps(|row| row % 8 < 2), read_meter)),
        ("pulses that the action causes", import_meters(count_steps(|row| draw_uniform(row, 1) > 0.8), read_meter)),
    ];
    for (description, log) in logs {
        assert!(log.is_meter_updated.is_empty(), "{description}");
        assert_eq!(log.clone().average_meter_intervals(), log, "{description}");
    }
}

/// See journal/bugs/open/bug-hourly-meter-misleads-learner.md.
#[test]
#[should_panic(expected = "the meter is not recognized")]
fn averaging_restores_the_rewards_of_an_hourly_meter_with_jitter() {
    let log = import_meters(read_meter_with_jitter, read_meter);
    assert!(!log.is_meter_updated.is_empty(), "the meter is not recognized");
    assert_true_rewards(log);
}

/// Returns the previous rewards from the second hour of a live feed. `fuel` gains 30 per step, and is reset to 0 at
/// `reset_seconds`.
fn list_live_rewards(interval_seconds: usize, update_seconds: i64, reset_seconds: i64) -> Vec<f32> {
    let mut reader = RowReader::new(&Task::parse_toml(TASK).unwrap(), &PlantConfig::default()).unwrap();
    let push_row = |seconds: i64| {
        let fuel = 0.1 * ((seconds - seconds % update_seconds) % reset_seconds) as f64;
        let values = [("fuel", fuel), ("pump", seconds as f64), ("load", 10.0), ("setpoint", 50.0)];
        reader.push_values(Timestamp::from_second(seconds).unwrap(), "", &values).previous_reward
    };
    (0..6 * 3600).step_by(interval_seconds).map(push_row).collect::<Vec<_>>().split_off(3600 / interval_seconds + 1)
}

fn is_expected_reward(reward: &f32) -> bool {
    (reward + 20.0).abs() < 0.01
}

/// See `journal/bugs/open/bug-two-minute-feed-hides-metered-loss.md`.
#[test]
fn a_live_feed_whose_interval_does_not_divide_the_step_has_rewards() {
    for interval_seconds in [61, 90, 120, 240, 305] {
        let rewards = list_live_rewards(interval_seconds, 1, i64::MAX);
        assert!(rewards.iter().all(is_expected_reward), "{interval_seconds}: {rewards:?}");
        // Neither a reset nor a slow meter may give a wrong reward.
        for (update_seconds, reset_seconds) in [(1, 9000), (900, i64::MAX)] {
            let rewards = list_live_rewards(interval_seconds, update_seconds, reset_seconds);
            let is_valid = |reward: &f32| reward.is_nan() || is_expected_reward(reward);
            assert!(rewards.iter().all(is_valid), "{interval_seconds}: {rewards:?}");
        }
    }
}

#[test]
#[should_panic(expected = "the feed has no rewards")]
fn such_a_feed_has_rewards_from_a_meter_that_is_updated_once_in_a_step() {
    assert!(list_live_rewards(120, 300, i64::MAX).iter().all(|reward| reward.is_finite()), "the feed has no rewards");
}
