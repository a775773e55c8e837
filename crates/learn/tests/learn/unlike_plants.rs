//! Sizes, absent columns, limits, constraints and stepped actions.

use pessimist_learn::{GlobalModel, SiteProfile};
use pessimist_task::{Log, LogBuilder, LoggedConstraint, Role, Task};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::fixture::{Fleet, compute_action, create_settings, create_task, generate_logs};

fn train_model(task: &Task, logs: &[Log]) -> GlobalModel {
    let candidate = Fleet::new(task, logs, create_settings()).run_night(12, |_, _| ());
    assert!(candidate.evidence.iter().all(|site| !site.flagged), "{:?}", candidate.evidence);
    candidate.model
}

fn create_pump_task(action_keys: &str) -> Task {
    let text = format!(
        r#"
        name = "pump"
        step_seconds = 60
        discount = 0.5
        observations = [
            {{ name = "load", min = 0, max = 1000, role = "disturbance" }},
            {{ name = "wind", min = 0, max = 1, role = "disturbance", optional = true }},
        ]
        actions = [{{ name = "speed", min = 0, max = 1 {action_keys} }}]
        "#
    );
    Task::parse_toml(&text).unwrap()
}

/// The best speed is the load as a fraction of `size` at a site with a wind sensor, and 1 less that fraction elsewhere.
fn generate_pump_log(task: &Task, seed: u64, size: f32, has_sensor: bool) -> Log {
    let (mut builder, mut rng) = (LogBuilder::new(task), ChaCha8Rng::seed_from_u64(seed));
    builder.start_segment("pump", 0);
    for _ in 0..2000 {
        let [load, wind, speed]: [f32; 3] = rng.random();
        let speed = if task.actions[0].step.is_some() { speed.round() } else { speed };
        let (wind, best_speed) = if has_sensor { (wind, load) } else { (0.0, 1.0 - load) };
        builder.push_row(&[size * load, wind], &[speed], -size * (speed - best_speed).powi(2), false);
    }
    Log { is_observation_absent: vec![false, !has_sensor], ..builder.build_log() }
}

#[test]
fn plants_whose_sizes_differ_100_fold_get_the_same_policy_in_their_own_units() {
    let (task, sizes) = (create_pump_task(""), [2.0, 6.0, 20.0, 60.0, 200.0]);
    let logs = sizes.map(|size| generate_pump_log(&task, size as u64, size, true));
    let model = train_model(&task, &logs);
    for (size, log) in sizes.iter().zip(&logs) {
        let policy = model.get_site_policy(&SiteProfile::from_log(log));
        for load in [0.25, 0.75] {
            let speed = compute_action(&policy, &[size * load, 0.5]);
            assert!((speed - load).abs() < 0.06, "speed {speed} at load {load} and size {size}");
            assert!((compute_action(&model.get_policy(), &[size * load, 0.5]) - 0.5).abs() < 0.1);
        }
    }
}

#[test]
fn a_site_policy_ignores_an_absent_observation_and_suits_sites_without_it() {
    let task = create_pump_task("");
    let logs: Vec<Log> = (0..6).map(|seed| generate_pump_log(&task, seed, 1.0, seed < 3)).collect();
    let model = train_model(&task, &logs);
    let [present, absent] = [0, 5].map(|site| model.get_site_policy(&SiteProfile::from_log(&logs[site])));
    assert_eq!(compute_action(&absent, &[0.25, 0.0]), compute_action(&absent, &[0.25, 1.0]));
    let speeds = [&present, &absent].map(|policy| compute_action(policy, &[0.25, 0.5]));
    assert!((speeds[0] - 0.25).abs() < 0.1 && (speeds[1] - 0.75).abs() < 0.1, "speeds {speeds:?}");
}

#[test]
fn an_on_off_action_is_learned_and_stays_on_or_off() {
    let task = create_pump_task(", step = 1");
    let policy = train_model(&task, &[0, 1, 2].map(|seed| generate_pump_log(&task, seed, 1.0, true))).get_policy();
    assert_eq!([0.1, 0.35, 0.65, 0.9].map(|load| compute_action(&policy, &[load, 0.5])), [0.0, 0.0, 1.0, 1.0]);
}

/// Returns the temperature at which the policy settles at a demand of 80. Without a constraint, 80 is best.
fn find_steady_temperature(logs: &[Log]) -> f32 {
    let mut task = create_task();
    task.observations[0].role = Some(Role::Disturbance);
    let policy = train_model(&task, logs).get_policy();
    (0..50)
        .fold(84.0, |temperature, _| temperature + 0.3 * (compute_action(&policy, &[80.0, temperature]) - temperature))
}

#[test]
fn a_constraint_that_no_reward_prices_binds_the_policy() {
    let mut logs = generate_logs(4, 1.0);
    assert!(find_steady_temperature(&logs) < 81.5);
    for log in &mut logs {
        let values = log.observations.chunks(2).map(|state| state[1] - state[0]).collect();
        log.constraints.push(LoggedConstraint { name: "margin".into(), min: 3.0, max: f32::INFINITY, values });
    }
    let temperature = find_steady_temperature(&logs);
    assert!((83.0..85.5).contains(&temperature), "temperature {temperature}");
}
