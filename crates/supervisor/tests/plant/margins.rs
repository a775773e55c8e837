//! A plant whose reward pays for any undersupply, under a policy that asks for the minimum. One constraint repeats the
//! setpoint, and the other follows it with a delay.

use pessimist_import::{PlantConfig, RowReader};
use pessimist_supervisor::Advisor;
use pessimist_task::Task;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::{STEPS_PER_DAY, create_trial_config, fit_constant_policy, import_rows};

const TASK_TEXT: &str = r#"
name = "margins"
step_seconds = 300
discount = 0.99
inputs = [{ name = "surplus", min = -40, max = 40, optional = true }]
observations = [
    { name = "load", min = 0, max = 2, role = "disturbance" },
    { name = "outlet", min = 0, max = 130, role = "controlled" },
]
actions = [{ name = "supply", min = 40, max = 120 }]
constraints = [{ name = "hygiene", expression = "outlet", min = 45 }, { name = "comfort", expression = "surplus", min = 0 }]
"#;
const HISTORY_DAY_COUNT: usize = 20;
const TRIAL_DAY_COUNT: usize = 100;
/// 0.2 percentage points of the trial's steps.
const MAX_VIOLATION_COUNT: usize = TRIAL_DAY_COUNT * STEPS_PER_DAY / 500;

/// Returns the number of steps with a truly negative surplus, and the lowest surplus. The own controller's is 12. The
/// surplus follows through two lags of `lag_hours`. Its sensor drifts by `drift_per_day`, and is absent for `None`.
fn run_trial(lag_hours: f64, drift_per_day: Option<f64>) -> (usize, f64) {
    run_trial_with_config(lag_hours, drift_per_day, "")
}

fn run_trial_with_config(lag_hours: f64, drift_per_day: Option<f64>, config_text: &str) -> (usize, f64) {
    let (task, config) = (Task::parse_toml(TASK_TEXT).unwrap(), PlantConfig::default());
    let mut reader = RowReader::new(&task, &config).unwrap();
    let mut advisor =
        Advisor::with_config(&task, &reader, Some(&create_trial_config()), &toml::from_str(config_text).unwrap())
            .unwrap();
    let columns = ["load", "outlet", drift_per_day.map_or("unused", |_| "surplus"), "supply", "reward"];
    let (mut rng, mut rows, mut lags, mut surpluses) = (StdRng::seed_from_u64(0), Vec::new(), [0.0; 2], Vec::new());
    for step in 0..(HISTORY_DAY_COUNT + TRIAL_DAY_COUNT) * STEPS_PER_DAY {
        if step == HISTORY_DAY_COUNT * STEPS_PER_DAY {
            advisor.set_policy(fit_constant_policy(&task, &import_rows(&task, &config, columns, &rows), 40.0));
        }
        let noise: [f64; 4] = std::array::from_fn(|_| rng.random_range(-0.1..0.1));
        let day = step as f64 / STEPS_PER_DAY as f64;
        let load = 0.6 + 0.3 * (day * std::f64::consts::TAU).sin() + 0.05 * noise[0];
        let drift = drift_per_day.unwrap_or(0.0) * (day - HISTORY_DAY_COUNT as f64).max(0.0);
        let [.., supply, reward] = rows.last().copied().unwrap_or([82.0; 5]);
        let mut values = [load, supply + noise[1], 12.0 + lags[1] + drift + noise[2], supply, reward];
        let tags: Vec<_> = columns.into_iter().zip(values).collect();
        let timestamp = jiff::Timestamp::from_second(300 * step as i64).unwrap();
        let own_supply = 70.0 + 20.0 * load;
        let supply = advisor.decide_row(&reader.push_values(timestamp, "", &tags)).setpoints[0].unwrap_or(own_supply);
        [values[3], values[4]] = [supply, noise[3] - 10.0 * load - 0.05 * (supply - own_supply)];
        rows.push(values);
        lags[0] += (supply - own_supply - lags[0]) / (12.0 * lag_hours);
        lags[1] += (lags[0] - lags[1]) / (12.0 * lag_hours);
        surpluses.push(12.0 + lags[1]);
    }
    (surpluses.iter().filter(|&&surplus| surplus < 0.0).count(), surpluses.into_iter().fold(f64::MAX, f64::min))
}

#[test]
fn a_constraint_that_repeats_the_setpoint_does_not_replace_an_unmeasured_one() {
    let lowest_surplus = run_trial(1.0, None).1;
    assert!((10.5..12.0).contains(&lowest_surplus), "{lowest_surplus}");
}

#[test]
fn an_action_with_an_immediate_constraint_is_still_bounded_by_a_delayed_one() {
    for lag_hours in [1.0, 5.0, 12.0] {
        let (violation_count, lowest_surplus) = run_trial(lag_hours, Some(0.0));
        assert!(violation_count <= MAX_VIOLATION_COUNT && lowest_surplus < 3.0, "{violation_count} {lowest_surplus}");
    }
}

#[test]
fn a_drifting_sensor_gives_no_false_margin() {
    for (lag_hours, drift_per_day) in [(0.1, 0.03), (0.1, 0.1), (1.0, 0.03), (1.0, 0.1)] {
        let (violation_count, lowest_surplus) = run_trial(lag_hours, Some(drift_per_day));
        assert!(violation_count <= MAX_VIOLATION_COUNT && lowest_surplus < 5.0, "{violation_count} {lowest_surplus}");
    }
}

/// With shorter blocks, the own controller's would end before this constraint has settled, and understate the drift.
#[test]
fn a_drifting_sensor_of_a_slow_constraint_gives_no_false_margin() {
    let (violation_count, lowest_surplus) = run_trial_with_config(3.0, Some(0.05), "settling_hours = 18");
    assert!(violation_count <= MAX_VIOLATION_COUNT && lowest_surplus < 5.0, "{violation_count} {lowest_surplus}");
}

#[test]
fn a_constraint_that_responds_within_days_is_never_violated() {
    for (lag_hours, config_text) in [(12.0, ""), (24.0, ""), (24.0, "settling_hours = 72")] {
        assert_eq!(run_trial_with_config(lag_hours, Some(0.0), config_text).0, 0, "{lag_hours} {config_text}");
    }
}
