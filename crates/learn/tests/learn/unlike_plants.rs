//! Sizes, absent columns, limits, constraints and stepped actions.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use pessimist_learn::{Candidate, GlobalModel, Policy, Settings, SiteContext, SiteProfile, TensorMap, adapt_policy};
use pessimist_task::{Log, LogBuilder, LoggedConstraint, Role, Task, Variable};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use crate::fixture::{Fleet, change_tensor, compute_action, create_settings, create_task, generate_logs, measure_cost};

fn train_model(task: &Task, logs: &[Log]) -> GlobalModel {
    let candidate = Fleet::new(task, logs, create_settings()).run_rounds(12, |_, _| ());
    assert!(candidate.evidence.iter().all(|site| !site.flagged), "{:?}", candidate.evidence);
    candidate.model
}

pub fn create_pump_task(action_keys: &str) -> Task {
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
pub fn generate_pump_log(task: &Task, seed: u64, size: f32, has_sensor: bool) -> Log {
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

/// The best speed is the load, whether the wind sensor reads within `sensor_range` or is absent.
fn generate_sensor_log(task: &Task, seed: u64, sensor_range: Option<[f32; 2]>) -> Log {
    let (mut log, [min, max]) = (generate_pump_log(task, seed, 1.0, true), sensor_range.unwrap_or_default());
    log.observations.iter_mut().skip(1).step_by(2).for_each(|wind| *wind = min + *wind * (max - min));
    Log { is_observation_absent: vec![false, sensor_range.is_none()], ..log }
}

#[test]
fn model_keeps_its_policies_in_a_task_with_added_reordered_or_newly_required_observations() {
    let task = create_pump_task("");
    let logs = [2.0, 6.0, 20.0, 60.0, 200.0].map(|size| generate_pump_log(&task, size as u64, size, size > 10.0));
    let model = Fleet::new(&task, &logs, create_settings()).run_rounds(5, |_, _| ()).model;
    for is_wind_optional in [true, false] {
        let observations = vec![
            Variable { optional: true, ..Variable::new("sun", 0.0, 9.0) },
            Variable { optional: is_wind_optional, ..task.observations[1].clone() },
            task.observations[0].clone(),
        ];
        let converted = model.convert_to_task(&Task { observations, ..task.clone() }, &[2, 1]).unwrap();
        let converted = GlobalModel::from_bytes(&converted.to_bytes()).unwrap();
        let mut policies = vec![(model.get_policy(), converted.get_policy())];
        for log in logs.iter().filter(|log| is_wind_optional || !log.is_observation_absent[1]) {
            let profile = SiteProfile::from_log(log);
            let converted_profile = SiteProfile::from_values(&[-1.0, profile.to_values()[1], profile.to_values()[0]]);
            let [context, converted_context] = [profile, converted_profile].map(SiteContext::from_profile);
            policies.push((model.get_site_policy(&context), converted.get_site_policy(&converted_context)));
        }
        for (expected, actual) in policies {
            let (expected, actual) =
                (compute_action(&expected, &[1.5, 0.2]), compute_action(&actual, &[7.0, 0.2, 1.5]));
            assert!((actual - expected).abs() < 1e-5, "speed {actual}, expected {expected}");
        }
    }
}

#[test]
fn inherited_policy_learns_to_use_a_wider_action_range() {
    let (task, logs) = (create_task(), generate_logs(4, 1.0));
    let earlier_task = Task { actions: vec![Variable::new("setpoint", 90.0, 200.0)], ..task.clone() };
    let earlier = Fleet::new(&earlier_task, &logs, create_settings()).run_rounds(4, |_, _| ()).model;
    let mut fleet = Fleet::new(&task, &logs, create_settings());
    fleet.model = GlobalModel::from_bytes(&earlier.convert_to_task(&task, &[0, 1]).unwrap().to_bytes()).unwrap();
    assert_eq!(measure_cost(&fleet.model.get_policy()), measure_cost(&earlier.get_policy()));
    let policy = fleet.run_rounds(12, |_, _| ()).model.get_policy();
    assert_eq!(policy.get_action_min(), [0.0]);
    assert!(measure_cost(&policy) < 16.0, "cost {}, expected less than the best operator's", measure_cost(&policy));
}

#[test]
fn inherited_range_is_kept_in_the_first_round_and_after_repeated_refusals() {
    let (task, logs) = (create_task(), generate_logs(4, 1.0));
    let earlier_task = Task { actions: vec![Variable::new("setpoint", 90.0, 200.0)], ..task.clone() };
    let earlier = Fleet::new(&earlier_task, &logs, create_settings()).run_rounds(3, |_, _| ());
    for (step_scale, expected) in [(0.25, &[90.0, 90.0][..]), (0.5, &[90.0, 80.0]), (1.0, &[90.0, 0.0]), (1.0, &[0.0])]
    {
        let (model, state) = (earlier.model.convert_to_task(&task, &[0, 1]).unwrap(), earlier.merge_state.clone());
        let mut fleet = Fleet { model, state, step_scale, ..Fleet::new(&task, &logs, create_settings()) };
        fleet.run_rounds(expected.len(), |_, _| ());
        let minima: Vec<f32> = fleet.models.iter().map(|model| model.get_policy().get_action_min()[0]).collect();
        assert_eq!(minima, expected, "step_scale {step_scale}");
    }
}

#[test]
fn plants_whose_sizes_differ_100_fold_get_the_same_policy_in_their_own_units() {
    let (task, sizes) = (create_pump_task(""), [2.0, 6.0, 20.0, 60.0, 200.0]);
    let logs = sizes.map(|size| generate_pump_log(&task, size as u64, size, true));
    let model = train_model(&task, &logs);
    for (size, log) in sizes.iter().zip(&logs) {
        let policy = model.get_site_policy(&SiteContext::from_log(log));
        for load in [0.25, 0.75] {
            let speed = compute_action(&policy, &[size * load, 0.5]);
            assert!((speed - load).abs() < 0.06, "speed {speed} at load {load} and size {size}");
            assert!((compute_action(&model.get_policy(), &[size * load, 0.5]) - 0.5).abs() < 0.1);
        }
    }
}

#[test]
fn sizes_are_found_although_half_of_the_plants_have_similar_ones() {
    assert_sizes_are_found([2.0, 6.0, 18.0, 19.0, 20.0, 21.0, 22.0, 60.0, 200.0]);
}

#[test]
fn sizes_are_found_if_two_of_six_plants_are_large() {
    assert_sizes_are_found([18.0, 19.0, 20.0, 21.0, 280.0, 330.0]);
}

#[test]
fn sizes_are_found_in_a_fleet_of_two() {
    assert_sizes_are_found([20.0, 200.0]);
}

#[test]
fn a_wrong_unit_at_a_quarter_of_the_plants_is_no_size() {
    let task = create_pump_task("");
    for (site_count, faulty_count) in [(3, 1), (8, 2)] {
        let generate_log = |site| generate_pump_log(&task, site, if site < faulty_count { 1000.0 } else { 1.0 }, true);
        let logs: Vec<Log> = (0..site_count).map(generate_log).collect();
        let evidence = Fleet::new(&task, &logs, create_settings()).run_rounds(3, |_, _| ()).evidence;
        assert!((0..).zip(&evidence).all(|(index, site)| site.flagged == (index < faulty_count)), "{evidence:?}");
    }
}

fn assert_sizes_are_found<const SITE_COUNT: usize>(sizes: [f32; SITE_COUNT]) {
    let task = create_pump_task("");
    let logs = sizes.map(|size| generate_pump_log(&task, size as u64, size, true));
    let model = train_model(&task, &logs);
    for (size, log) in sizes.iter().zip(&logs) {
        let policy = model.get_site_policy(&SiteContext::from_log(log));
        for load in [0.25, 0.75] {
            let speed = compute_action(&policy, &[size * load, 0.5]);
            assert!((speed - load).abs() < 0.06, "speed {speed} at load {load} and size {size}");
        }
    }
}

#[test]
fn a_site_policy_ignores_an_absent_observation_and_suits_sites_without_it() {
    let task = create_pump_task("");
    let logs: Vec<Log> = (0..6).map(|seed| generate_pump_log(&task, seed, 1.0, seed < 3)).collect();
    let model = train_model(&task, &logs);
    let [present, absent] = [0, 5].map(|site| model.get_site_policy(&SiteContext::from_log(&logs[site])));
    assert_eq!(compute_action(&absent, &[0.25, 0.0]), compute_action(&absent, &[0.25, 1.0]));
    let speeds = [&present, &absent].map(|policy| compute_action(policy, &[0.25, 0.5]));
    assert!((speeds[0] - 0.25).abs() < 0.1 && (speeds[1] - 0.75).abs() < 0.1, "speeds {speeds:?}");
}

#[test]
fn one_step_episodes_give_the_best_action_and_no_flag() {
    let task = create_pump_task("");
    let logs = [0, 1, 2, 3].map(|seed| {
        let (mut builder, mut rng) = (LogBuilder::new(&task), ChaCha8Rng::seed_from_u64(seed));
        builder.start_segment("batches", 0);
        for _ in 0..2000 {
            let [load, wind, speed, noise]: [f32; 4] = rng.random();
            builder.push_row(&[load, wind], &[speed], 0.05 * noise - (speed - load).powi(2), true);
        }
        builder.build_log()
    });
    let policy = train_model(&task, &logs).get_policy();
    for load in [0.25, 0.75] {
        let speed = compute_action(&policy, &[load, 0.5]);
        assert!((speed - load).abs() < 0.06, "speed {speed} at load {load}");
    }
}

#[test]
fn an_on_off_action_is_learned_and_stays_on_or_off() {
    let task = create_pump_task(", step = 1");
    let policy = train_model(&task, &[0, 1, 2].map(|seed| generate_pump_log(&task, seed, 1.0, true))).get_policy();
    assert_eq!([0.1, 0.35, 0.65, 0.9].map(|load| compute_action(&policy, &[load, 0.5])), [0.0, 0.0, 1.0, 1.0]);
}

fn create_declared_task() -> Task {
    let mut task = create_task();
    task.observations[0].role = Some(Role::Disturbance);
    task
}

fn add_margin_constraint(log: &mut Log) {
    let values = log.observations.chunks(2).map(|state| state[1] - state[0]).collect();
    log.constraints.push(LoggedConstraint { name: "margin".into(), min: 3.0, max: f32::INFINITY, values });
}

/// Returns the temperature at which the policy settles at a demand of 80. Without a constraint, 80 is best.
fn find_steady_temperature(policy: &Policy) -> f32 {
    (0..50)
        .fold(84.0, |temperature, _| temperature + 0.3 * (compute_action(policy, &[80.0, temperature]) - temperature))
}

#[test]
fn a_constraint_that_no_reward_prices_binds_the_policy() {
    let mut logs = generate_logs(4, 1.0);
    let train_policy = |logs: &[Log]| train_model(&create_declared_task(), logs).get_policy();
    assert!(find_steady_temperature(&train_policy(&logs)) < 81.5);
    logs.iter_mut().for_each(add_margin_constraint);
    let temperature = find_steady_temperature(&train_policy(&logs));
    assert!((83.0..85.5).contains(&temperature), "temperature {temperature}");
}

#[test]
fn a_site_keeps_its_own_constraint_and_a_stale_one_follows_the_fleet() {
    let mut logs = generate_logs(6, 1.0);
    add_margin_constraint(&mut logs[0]);
    logs[1].actions = logs[1].observations.chunks(2).map(|state| state[0] + 30.0).collect();
    logs[1].observations.chunks_mut(2).for_each(|state| state[1] = state[0] + 30.0);
    logs[1].rewards.fill(-900.0);
    let mut task = create_declared_task();
    task.constraints =
        serde_json::from_str(r#"[{"name": "margin", "expression": "temperature - demand", "min": 3}]"#).unwrap();
    let mut fleet = Fleet::new(&task, &logs, create_settings());
    let model = fleet.run_rounds(12, |_, _| ()).model;
    // The rounds that a site has trained do not change its policy.
    assert_eq!(fleet.learners[0].adapt_policy(&model), adapt_policy(&task, &logs[0], "site-0", &model, &[]));
    let temperatures = [0, 1, 2, 3, 4, 5]
        .map(|site| find_steady_temperature(&adapt_policy(&task, &logs[site], "site", &model, &[]).unwrap()));
    assert!((83.0..85.5).contains(&temperatures[0]), "{temperatures:?}");
    assert!(temperatures[1..].iter().all(|temperature| (temperature - 80.0).abs() < 1.5), "{temperatures:?}");
}

#[test]
fn a_policy_follows_the_trend_in_a_constant_and_reveals_no_single_plant() {
    let mut task = create_pump_task("");
    let template = task.observations.split_off(1).remove(0);
    task.observations.extend((0..12).map(|index| Variable {
        name: format!("constant_{index}"),
        optional: false,
        ..template.clone()
    }));
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut states: Vec<[f32; 13]> = (0..24).map(|_| rng.random()).collect();
    states.iter_mut().enumerate().for_each(|(site, state)| state[1] = site as f32 / 24.0);
    // Only the first constant matters, and one plant is run 0.3 above the trend.
    let (get_trend, unusual_site) = (|state: &[f32; 13]| 0.2 + 0.4 * state[1], 12);
    let generate_log = |(site, state): (usize, &[f32; 13])| {
        let (mut builder, mut state) = (LogBuilder::new(&task), *state);
        let best_speed = get_trend(&state) + 0.3 * f32::from(site == unusual_site);
        builder.start_segment("pump", 0);
        for _ in 0..600 {
            let excess = rng.random_range(0.0..0.08);
            state[0] = rng.random();
            builder.push_row(&state, &[best_speed + excess], -excess * excess, false);
        }
        builder.build_log()
    };
    let model = train_model(&task, &states.iter().enumerate().map(generate_log).collect::<Vec<_>>());
    let description = &TensorMap::from_bytes(&model.to_bytes()).unwrap().metadata["description"].clone();
    let policy = model.get_policy();
    for (site, state) in states.iter().enumerate() {
        let excess = compute_action(&policy, state) - get_trend(state);
        assert!(excess.abs() < 0.04, "site {site} has an excess of {excess}, and its operator 0.04");
        assert!(state[2..].iter().all(|constant| !description.contains(&constant.to_string())), "site {site}");
    }
    let is_read = |&column: &usize| {
        let mut state = states[0];
        state[column] += 0.5;
        compute_action(&policy, &state) != compute_action(&policy, &states[0])
    };
    // One irrelevant constant in 40 correlates with an action by chance.
    assert!(is_read(&1) && (2..13).filter(is_read).count() < 3);
}

/// Each kelvin of supply costs, and the constraint binds 12 K below the script. A trial has tried up to 8 K less.
fn generate_trial_log(task: &Task, seed: u64) -> Log {
    let (mut builder, mut rng) = (LogBuilder::new(task), ChaCha8Rng::seed_from_u64(seed));
    let (mut offset, mut surpluses) = (0.0, Vec::new());
    builder.start_segment("loop", 0);
    for step in 0..10_000 {
        let (load, surplus) = (compute_load(step), 12.0 + offset + rng.random_range(-0.1..0.1));
        if step >= 5000 && step % 48 == 0 {
            offset = if rng.random_bool(0.25) { 0.0 } else { rng.random_range(-8.0..-2.0) };
        }
        let reward = -10.0 * load - 0.05 * offset + rng.random_range(-0.17..0.17);
        builder.push_row(&[load, surplus], &[70.0 + 20.0 * load + offset], reward, false);
        surpluses.push(surplus);
    }
    let constraint = LoggedConstraint { name: "comfort".into(), min: 0.0, max: f32::INFINITY, values: surpluses };
    Log { constraints: vec![constraint], ..builder.build_log() }
}

fn compute_load(step: usize) -> f32 {
    let angle = std::f32::consts::TAU * step as f32 / 288.0;
    0.6 + 0.2 * angle.sin() + 0.3 * (angle / 4.3).sin()
}

#[test]
fn a_site_policy_that_reaches_a_constraint_keeps_its_saving() {
    let text = r#"
        name = "trial"
        step_seconds = 300
        discount = 0.95
        observations = [
            { name = "load", min = 0, max = 2, role = "disturbance" },
            { name = "surplus", min = -40, max = 40, role = "controlled" },
        ]
        actions = [{ name = "supply", min = 40, max = 120 }]
        constraints = [{ name = "comfort", expression = "surplus", min = 0 }]
    "#;
    let task = Task::parse_toml(text).unwrap();
    let assert_policy_saves = |seed| {
        let mut fleet = Fleet::new(&task, &[generate_trial_log(&task, seed)], Settings { seed, ..Settings::default() });
        let model = fleet.run_rounds(2, |_, _| ()).model;
        let (policy, mut offset) = (fleet.learners[0].adapt_policy(&model).unwrap(), 0.0);
        for step in 0..1300 {
            let load = compute_load(step);
            offset = compute_action(&policy, &[load, 12.0 + offset]) - 70.0 - 20.0 * load;
            assert!(offset < 0.0, "offset {offset} at step {step} on seed {seed}");
        }
    };
    (0..16).into_par_iter().for_each(assert_policy_saves);
}

/// The first two sites pay three times the price, at which the best speed is the lowest instead of the highest.
fn generate_price_logs(task: &Task, site_count: u64) -> Vec<Log> {
    generate_logs_with_price_effect(task, site_count, |speed, price| speed - 3.5 + 0.15 * price)
}

/// `compute_error` takes the speed and the price. The cost is the square of its result.
fn generate_logs_with_price_effect(task: &Task, site_count: u64, compute_error: fn(f32, f32) -> f32) -> Vec<Log> {
    let generate_log = |seed| {
        let (mut builder, mut rng) = (LogBuilder::new(task), ChaCha8Rng::seed_from_u64(seed));
        let mean_price = if seed < 2 { 30.0 } else { 10.0 };
        builder.start_segment("pump", 0);
        for _ in 0..2000 {
            let [price, wind, speed]: [f32; 3] = rng.random();
            let price = mean_price * (0.8 + 0.4 * price);
            builder.push_row(&[price, wind], &[speed], -compute_error(speed, price).powi(2), false);
        }
        builder.build_log()
    };
    (0..site_count).map(generate_log).collect()
}

/// As a size, the price hides why the expensive sites disagree, so they are flagged. The other sites show no size.
#[test]
fn a_fleet_gets_a_first_policy_although_sizes_and_flags_depend_on_each_other() {
    let task = create_pump_task("");
    for (site_count, round_count) in [(6, 6), (5, 6), (6, 2)] {
        let logs = generate_price_logs(&task, site_count);
        let mut fleet = Fleet::new(&task, &logs, create_settings());
        fleet.run_rounds(round_count, |_, _| ());
        let first_index = fleet.models.iter().position(GlobalModel::is_trained);
        assert!(matches!(first_index, Some(1 | 2)), "{first_index:?} with {site_count} sites and {round_count} rounds");
        for _ in 0..2 {
            let model = fleet.run_rounds(6, |_, _| ()).model;
            let speed = compute_action(&model.get_site_policy(&SiteContext::from_log(&logs[2])), &[10.0, 0.5]);
            assert!(speed > 0.7, "speed {speed} with {site_count} sites and {round_count} rounds");
        }
    }
}

/// See journal/bugs/open/bug-first-policy-never-initialized.md.
#[test]
fn a_high_price_is_no_reason_for_a_flag() {
    let task = create_pump_task("");
    let logs = generate_price_logs(&task, 6);
    let mut fleet = Fleet::new(&task, &logs, create_settings());
    fleet.run_rounds(6, |_, _| ());
    for run in 2..5 {
        let Candidate { model, evidence, .. } = fleet.run_rounds(6, |_, _| ());
        assert!(evidence.iter().all(|site| !site.flagged), "a site is flagged in run {run}: {evidence:?}");
        let speeds = [10.0, 30.0].map(|price| compute_action(&model.get_policy(), &[price, 0.5]));
        assert!(speeds[0] > 0.7 && speeds[1] < 0.3, "speeds {speeds:?} in run {run}");
    }
}

/// The best speed is 1 at the low price and 0.6 at the high one, so every site's mean gradient is positive. See
/// journal/bugs/open/bug-first-policy-never-initialized.md.
#[test]
#[should_panic(expected = "the shared policy ignores the price")]
fn a_high_price_that_reverses_no_gradient_is_no_size() {
    let task = create_pump_task("");
    let logs = generate_logs_with_price_effect(&task, 6, |speed, price| speed - 1.2 + 0.02 * price);
    let policy = Fleet::new(&task, &logs, create_settings()).run_rounds(12, |_, _| ()).model.get_policy();
    let speeds = [10.0, 30.0].map(|price| compute_action(&policy, &[price, 0.5]));
    assert!(speeds[0] - speeds[1] > 0.1, "the shared policy ignores the price: speeds {speeds:?}");
}

/// Returns a fleet that has trained on equal plants, and now has logs of plants of `sizes`.
fn create_resized_fleet(sizes: [f32; 7], change_logs: fn(&mut [Log])) -> (Fleet, Vec<Log>) {
    let task = create_pump_task("");
    let [earlier_logs, mut logs]: [Vec<Log>; 2] = [[20.0; 7], sizes]
        .map(|sizes| (0..).zip(sizes).map(|(seed, size)| generate_pump_log(&task, seed, size, true)).collect());
    let mut fleet = Fleet::new(&task, &earlier_logs, create_settings());
    fleet.run_rounds(3, |_, _| ());
    change_logs(&mut logs);
    fleet.replace_logs(&task, &logs);
    (fleet, logs)
}

#[test]
fn a_reversed_meter_does_not_undo_the_new_sizes_of_a_later_run() {
    let (mut fleet, logs) = create_resized_fleet([20.0, 5.0, 10.0, 20.0, 30.0, 50.0, 80.0], |logs| {
        logs[0].rewards.iter_mut().for_each(|reward| *reward = -*reward)
    });
    let Candidate { model, evidence, .. } = fleet.run_rounds(12, |_, _| ());
    assert!((0..).zip(&evidence).all(|(index, site)| site.flagged == (index == 0)), "{evidence:?}");
    let speed = compute_action(&model.get_site_policy(&SiteContext::from_log(&logs[6])), &[20.0, 0.5]);
    assert!((speed - 0.25).abs() < 0.06, "speed {speed} at a quarter of the load");
}

/// See journal/bugs/open/bug-first-policy-never-initialized.md.
#[test]
fn large_plants_in_a_later_run_are_not_flagged() {
    let (mut fleet, _) = create_resized_fleet([20.0, 20.0, 20.0, 20.0, 20.0, 280.0, 330.0], |_| ());
    let evidence = fleet.run_rounds(6, |_, _| ()).evidence;
    assert!(evidence.iter().all(|site| !site.flagged), "a large plant is flagged: {evidence:?}");
}

#[test]
fn sizes_are_withdrawn_if_the_large_plants_are_flagged_with_them_too() {
    let (mut fleet, logs) = create_resized_fleet([20.0, 20.0, 20.0, 20.0, 20.0, 280.0, 330.0], |_| ());
    let upload_count = AtomicUsize::new(0);
    fleet.run_rounds(4, |index, upload| {
        if upload_count.fetch_add(1, Ordering::Relaxed) >= logs.len() && index >= 5 {
            change_tensor(upload, "critic_scale", |scale| -scale);
        }
    });
    let results: Vec<_> = fleet.models[3..].iter().map(|model| has_sizes(model, &logs)).collect();
    assert_eq!(results, [true, false, false, false]);
}

/// Returns whether the first and the last plant of `logs` get different speeds at an equal load.
fn has_sizes(model: &GlobalModel, logs: &[Log]) -> bool {
    let compute_speed = |log| compute_action(&model.get_site_policy(&SiteContext::from_log(log)), &[15.0, 0.5]);
    compute_speed(&logs[0]) != compute_speed(&logs[logs.len() - 1])
}

/// See journal/bugs/fixed/cluster/bug-slow-site-changes-sizes.md.
#[test]
fn a_site_that_misses_the_first_round_does_not_change_the_sizes() {
    let task = create_pump_task("");
    let sizes = [20.0, 20.0, 20.0, 20.0, 20.0, 280.0, 330.0];
    let logs: Vec<_> = (0..).zip(sizes).map(|(seed, size)| generate_pump_log(&task, seed, size, true)).collect();
    let has_sizes = |model: &GlobalModel| has_sizes(model, &logs);
    let mut fleet = Fleet::new(&task, &logs, create_settings());
    assert!(has_sizes(&fleet.run_rounds(3, |_, _| ()).model));
    assert!(has_sizes(&fleet.run_rounds(3, |_, _| ()).model));
    let is_late = AtomicBool::new(true);
    let omit_first_upload = |index, upload: &mut TensorMap| {
        if index == 6 && is_late.swap(false, Ordering::Relaxed) {
            *upload = TensorMap::default();
        }
    };
    assert!(has_sizes(&fleet.run_rounds(3, omit_first_upload).model), "the sizes depend on the first round's sites");

    // Sites that have left keep the sizes for one run only.
    fleet.replace_logs(&task, &logs[..5]);
    assert_eq!([(); 2].map(|()| has_sizes(&fleet.run_rounds(3, |_, _| ()).model)), [true, false]);
}

#[test]
fn plants_keep_their_policies_when_the_holders_of_an_optional_sensor_change() {
    let mut task = create_pump_task("");
    task.observations[1].max = 100.0;
    let generate_log = |seed, sensor_offset: Option<f32>| {
        let mut log = generate_pump_log(&task, seed, 1.0, sensor_offset.is_some());
        log.observations.iter_mut().skip(1).step_by(2).for_each(|wind| *wind += sensor_offset.unwrap_or(0.0));
        log
    };
    // The only holder leaves, is replaced by another, or joins.
    for offsets in [[Some(45.0), None], [Some(45.0), Some(40.0)], [None, Some(45.0)]] {
        let [earlier_logs, later_logs] =
            offsets.map(|offset| [generate_log(0, offset), generate_log(1, None), generate_log(2, None)]);
        let mut fleet = Fleet::new(&task, &earlier_logs, create_settings());
        let earlier = fleet.run_rounds(4, |_, _| ()).model;
        fleet.replace_logs(&task, &later_logs);
        fleet.step_scale = 1.0 / 16.0;
        let later = fleet.run_rounds(1, |_, _| ()).model;
        for log in &earlier_logs[..2] {
            let [expected, actual] = [&earlier, &later].map(|model| {
                compute_action(&model.get_site_policy(&SiteContext::from_log(log)), log.get_observation(0))
            });
            assert!((actual - expected).abs() < 0.05, "{offsets:?}: speed {actual}, expected {expected}");
        }
    }
}

#[test]
fn first_policy_imitates_the_plants_that_lack_an_optional_sensor() {
    let mut task = create_task();
    task.observations.push(Variable { optional: true, ..Variable::new("return_temperature", 0.0, 100.0) });
    for holder_count in [1, 0] {
        let add_column = |(site, log): (usize, Log)| {
            let get_value = |row: usize| if site < holder_count { 45.0 + (row % 5) as f32 } else { 0.0 };
            let rows = log.observations.chunks(2).enumerate();
            let observations = rows.flat_map(|(row, state)| [state[0], state[1], get_value(row)]).collect();
            let is_observation_absent = vec![false, false, site >= holder_count];
            Log { observations, observation_count: 3, is_observation_absent, ..log }
        };
        let logs: Vec<_> = generate_logs(4, 1.0).into_iter().enumerate().map(add_column).collect();
        let model = Fleet::new(&task, &logs, create_settings()).run_rounds(2, |_, _| ()).model;
        let policy = model.get_site_policy(&SiteContext::from_log(&logs[3]));
        // The operators keep margins of 4 to 7.
        for demand in [76.0, 80.0, 84.0] {
            let margin = compute_action(&policy, &[demand, demand + 5.0, 0.0]) - demand;
            assert!((2.0..8.0).contains(&margin), "holder_count {holder_count}: margin {margin} at demand {demand}");
        }
    }
}

#[test]
fn policies_stay_accurate_after_the_repair_of_a_stuck_optional_sensor() {
    let mut task = create_pump_task("");
    task.observations[1].max = 100.0;
    let generate_log = |seed, sensor_range| generate_sensor_log(&task, seed, sensor_range);
    let generate_fleet_logs = |[first, second]: [_; 2]| {
        [generate_log(0, first), generate_log(1, second), generate_log(2, None), generate_log(3, None)]
    };
    let (stuck_range, repaired_range) = (Some([0.0, 0.01]), Some([42.0, 48.0]));
    // The stuck sensor is repaired, or a second plant gets a working one.
    for ranges in [[repaired_range, None], [stuck_range, repaired_range]] {
        let mut fleet = Fleet::new(&task, &generate_fleet_logs([stuck_range, None]), create_settings());
        fleet.run_rounds(8, |_, _| ());
        let logs = generate_fleet_logs(ranges);
        fleet.replace_logs(&task, &logs);
        let model = fleet.run_rounds(3, |_, _| ()).model;
        // The ONNX file reads an absent observation as the offset.
        let mut cases = vec![(model.get_policy(), model.get_policy().get_observation_offset()[1])];
        for log in &logs[..3] {
            cases.push((model.get_site_policy(&SiteContext::from_log(log)), log.get_observation(0)[1]));
        }
        for (index, (policy, wind)) in cases.iter().enumerate() {
            for load in [0.2, 0.5, 0.8] {
                let speed = compute_action(policy, &[load, *wind]);
                assert!((speed - load).abs() < 0.1, "{ranges:?}, case {index}: speed {speed}, expected {load}");
            }
        }
    }
}

/// See `journal/bugs/fixed/learner/bug-absent-sensor-shifts-policies.md`.
#[test]
fn shared_policy_stays_accurate_when_a_working_sensor_joins_a_stuck_one_in_a_run_of_one_round() {
    let mut task = create_pump_task("");
    task.observations[1].max = 100.0;
    let mut logs = [0, 1, 2, 3].map(|seed| generate_sensor_log(&task, seed, (seed == 0).then_some([0.0, 0.01])));
    let mut fleet = Fleet::new(&task, &logs, create_settings());
    fleet.run_rounds(8, |_, _| ());
    logs[1] = generate_sensor_log(&task, 1, Some([42.0, 48.0]));
    fleet.replace_logs(&task, &logs);
    fleet.run_rounds(1, |_, _| ());
    let policy = fleet.run_rounds(2, |_, _| ()).model.get_policy();
    for load in [0.2, 0.5, 0.8] {
        let speed = compute_action(&policy, &[load, 45.0]);
        assert!(
            (speed - load).abs() < 0.1,
            "the shared policy extrapolates the stuck sensor's input: speed {speed}, expected {load}"
        );
    }
}

/// Trains a fleet in which one plant's best speed is its wind, from 0 to 1, and runs a run at `step_scale` after a
/// plant with a wind of 50 to 51 has joined. Returns the shared policy's slope in the wind, relative to that before,
/// and whether its network still reads the wind.
fn measure_remaining_sensor_effect(
    is_holder_present: bool,
    has_check: bool,
    step_scale: f32,
    round_count: usize,
) -> (f32, bool) {
    let mut task = create_pump_task("");
    task.observations[1].max = 100.0;
    let generate_log = |seed, wind_offset: Option<f32>| {
        let (mut builder, mut rng) = (LogBuilder::new(&task), ChaCha8Rng::seed_from_u64(seed));
        builder.start_segment("pump", 0);
        for _ in 0..2000 {
            let [load, wind, speed]: [f32; 3] = rng.random();
            builder.push_row(
                &[load, wind_offset.map_or(0.0, |offset| wind + offset)],
                &[speed],
                -(speed - wind).powi(2),
                false,
            );
        }
        Log { is_observation_absent: vec![false, wind_offset.is_none()], ..builder.build_log() }
    };
    let measure_slope = |model: &GlobalModel| {
        compute_action(&model.get_policy(), &[0.5, 0.8]) - compute_action(&model.get_policy(), &[0.5, 0.2])
    };
    let mut logs = vec![generate_log(0, Some(0.0)), generate_log(1, None)];
    let mut fleet = Fleet::new(&task, &logs, create_settings());
    let earlier_slope = measure_slope(&fleet.run_rounds(20, |_, _| ()).model);
    assert!(earlier_slope > 0.1, "the policy did not learn the sensor: slope {earlier_slope}");
    logs.extend([generate_log(2, None), generate_log(3, Some(50.0))]);
    fleet.replace_logs(&task, &logs[usize::from(!is_holder_present)..]);
    (fleet.has_check, fleet.step_scale) = (has_check, step_scale);
    let Candidate { model, evidence, .. } = fleet.run_rounds(round_count, |_, _| ());
    assert!(model.get_policy().get_observation_offset()[1] > 20.0, "the pooled mean did not move: {evidence:?}");
    let policy = model.get_policy();
    let layer = policy.get_network().get_architecture().iterate_layers().next().unwrap();
    let is_read = policy.get_network().get_parameters()[layer.get_weight_range()].chunks(2).any(|row| row[1] != 0.0);
    (measure_slope(&model) / earlier_slope, is_read)
}

/// See `journal/bugs/fixed/learner/bug-absent-sensor-shifts-policies.md`.
#[test]
fn retry_keeps_an_optional_sensor_when_a_plant_joins_with_distant_readings() {
    for case @ (is_holder_present, has_check, step_scale, round_count) in [(true, false, 0.5, 2), (true, false, 1.0, 1)]
    {
        let (effect, _) = measure_remaining_sensor_effect(is_holder_present, has_check, step_scale, round_count);
        assert!(effect > 0.5, "{case:?}: {effect} of the sensor's effect remains");
    }
}

#[test]
fn retry_only_under_the_fleet_check_resets_an_optional_sensor_whose_trained_range_no_plant_reads() {
    assert_eq!(measure_remaining_sensor_effect(false, false, 0.25, 1), (0.0, false));
    assert!(measure_remaining_sensor_effect(false, true, 0.25, 1).1);
    // A second round trains the input on its new range, which leaves a small effect at the earlier one.
    let (effect, _) = measure_remaining_sensor_effect(false, false, 0.25, 2);
    assert!(effect.abs() < 0.02, "{effect} of the sensor's effect remains");
    assert!(measure_remaining_sensor_effect(false, true, 0.25, 2).1);
}
