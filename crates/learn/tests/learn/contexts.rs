//! Plants whose constraints bind at different setpoints.

use pessimist_learn::{GlobalModel, MergeState, Method, Policy, Settings, SiteContext, adapt_policy};
use pessimist_task::{Log, LogBuilder, LoggedConstraint, Task};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::fixture::{Fleet, change_tensor, compute_action, create_settings};

/// The setpoint that each plant needs at the mean load.
pub const DESIGNS: [f32; 8] = [50.0, 85.0, 60.0, 75.0, 55.0, 80.0, 65.0, 70.0];
/// These plants run a script with a surplus of 20, and the others have one of about 6.
const STALE_SITES: [usize; 2] = [0, 1];

pub fn create_task() -> Task {
    let text = r#"
        name = "supply"
        step_seconds = 300
        discount = 0.8
        observations = [
            { name = "load", min = 0, max = 2, role = "disturbance" },
            { name = "surplus", min = -100, max = 100, role = "controlled" },
        ]
        actions = [{ name = "supply", min = 20, max = 130 }]
        constraints = [{ name = "comfort", expression = "surplus", min = 0 }]
    "#;
    Task::parse_toml(text).unwrap()
}

fn compute_demand(design: f32, load: f32) -> f32 {
    design + 20.0 * (load - 0.6)
}

/// Each unit of surplus costs, and no reward shows a deficit. No observation describes the design.
fn generate_log(site: usize, design: f32) -> Log {
    let (mut builder, mut rng) = (LogBuilder::new(&create_task()), ChaCha8Rng::seed_from_u64(site as u64));
    let (mut margin, mut surpluses) = (20.0, vec![20.0]);
    builder.start_segment("loop", 0);
    for step in 0..4000 {
        if step % 40 == 0 && !STALE_SITES.contains(&site) {
            margin = rng.random_range(3.0..9.0);
        }
        let load = 0.6 + 0.3 * (step as f32 / 110.0).sin() + 0.1 * (step as f32 / 37.0).sin();
        let reward = -load - 0.05 * margin + rng.random_range(-0.02..0.02);
        builder.push_row(&[load, surpluses[step]], &[compute_demand(design, load) + margin], reward, false);
        surpluses.push(margin + rng.random_range(-0.1..0.1));
    }
    surpluses.pop();
    let constraint = LoggedConstraint { name: "comfort".into(), min: 0.0, max: f32::INFINITY, values: surpluses };
    Log { constraints: vec![constraint], ..builder.build_log() }
}

pub fn generate_logs(designs: [f32; 8]) -> Vec<Log> {
    designs.into_iter().enumerate().map(|(site, design)| generate_log(site, design)).collect()
}

/// Returns the surplus at which `policy` settles.
fn find_surplus(policy: &Policy, design: f32, load: f32) -> f32 {
    (0..20).fold(6.0, |surplus, _| compute_action(policy, &[load, surplus]) - compute_demand(design, load))
}

fn assert_sites_run_near_their_limits(fleet: &mut Fleet) {
    for (site, (learner, design)) in fleet.learners.iter_mut().zip(DESIGNS).enumerate() {
        // A stale site's limit assumes the fleet's largest gain, which leaves a part of its surplus.
        let max_surplus = if STALE_SITES.contains(&site) { 6.0 } else { 4.0 };
        for policy in [learner.get_shared_policy(&fleet.model).unwrap(), learner.adapt_policy(&fleet.model).unwrap()] {
            for load in [0.4, 0.8] {
                let surplus = find_surplus(&policy, design, load);
                assert!((0.0..max_surplus).contains(&surplus), "surplus {surplus} at site {site} and load {load}");
            }
        }
    }
}

#[test]
fn unlike_and_stale_plants_run_near_their_own_limits_with_one_set_of_weights() {
    let (task, logs) = (create_task(), generate_logs(DESIGNS));
    let mut fleet = Fleet::new(&task, &logs, create_settings());
    let model = fleet.run_rounds(8, |_, _| ()).model;
    assert!(model.is_relative());
    assert_sites_run_near_their_limits(&mut fleet);
    // A site that has lost its state gets the same policy.
    assert_eq!(fleet.learners[0].adapt_policy(&model), adapt_policy(&task, &logs[0], "site-0", &model, &[]));
    // Without a context, the policy stays among the plants' demands.
    let supply = compute_action(&model.get_policy(), &[0.6, 3.0]);
    assert!((55.0..85.0).contains(&supply), "supply {supply}");
    assert_eq!(compute_action(&model.get_site_policy(&SiteContext::from_log(&logs[2])), &[0.6, 3.0]), supply);
}

#[test]
fn the_coordinator_builds_the_policy_that_the_site_builds() {
    let mut fleet = Fleet::new(&create_task(), &generate_logs(DESIGNS), create_settings());
    fleet.run_rounds(4, |_, _| ());
    let position = pessimist_learn::RoundPosition { index_in_run: 4, round_count: 5 };
    let upload = fleet.learners[0].train_round(&fleet.model, position, &|| false).unwrap();
    let evaluation = pessimist_learn::evaluate_upload(&upload, "site-0", &fleet.create_states(4)).unwrap();
    let expected = fleet.learners[0].get_shared_policy(&fleet.model).unwrap();
    assert_eq!(fleet.model.get_site_policy(&evaluation.get_context()), expected);
}

#[test]
fn false_origins_at_a_quarter_of_the_sites_do_not_move_the_others() {
    let mut fleet = Fleet::new(&create_task(), &generate_logs(DESIGNS), create_settings());
    fleet.run_rounds(8, |site, upload| {
        for name in ["origin", "origin_inputs", "origin_limits", "constraint_effects"] {
            change_tensor(upload, name, |value| [-1e4, 3e38].get(site).map_or(value, |factor| factor * value.signum()));
        }
    });
    assert_sites_run_near_their_limits(&mut fleet);
}

#[test]
fn equal_plants_keep_an_absolute_policy_until_their_limits_differ() {
    let task = create_task();
    let mut fleet = Fleet::new(&task, &generate_logs([65.0; 8]), create_settings());
    let model = fleet.run_rounds(4, |_, _| ()).model;
    assert!(!model.is_relative() && !model.lacks_origins(&task, &fleet.settings));
    fleet.replace_logs(&task, &generate_logs(DESIGNS));
    fleet.run_rounds(8, |_, _| ());
    assert_sites_run_near_their_limits(&mut fleet);
}

/// See `journal/bugs/fixed/learner/bug-upgraded-fleet-keeps-old-policy.md`.
#[test]
fn an_absolute_policy_at_unlike_limits_starts_anew_as_a_relative_one() {
    let (task, logs, settings) = (create_task(), generate_logs(DESIGNS), create_settings());
    let baseline_settings = Settings { method: Method::Fedavg, ..create_settings() };
    let mut fleet = Fleet::new(&task, &logs, baseline_settings.clone());
    let model = fleet.run_rounds(3, |_, _| ()).model;
    assert!(model.lacks_origins(&task, &settings) && !model.lacks_origins(&task, &baseline_settings));
    assert!(!model.reset_policy().is_trained());

    let mut fleet = Fleet { model: model.reset_policy(), state: fleet.state, ..Fleet::new(&task, &logs, settings) };
    assert!(!fleet.run_rounds(8, |_, _| ()).model.lacks_origins(&task, &fleet.settings));
    assert_sites_run_near_their_limits(&mut fleet);
}

#[test]
fn a_relative_model_continues_without_constraints_under_a_baseline_and_with_other_widths() {
    let (task, logs) = (create_task(), generate_logs(DESIGNS));
    let mut fleet = Fleet::new(&task, &logs, create_settings());
    let (model, state) = (fleet.run_rounds(4, |_, _| ()).model, fleet.state.clone());

    let converted = model.convert_to_task(&Task { constraints: Vec::new(), ..task.clone() }, &[0, 1]).unwrap();
    let converted = GlobalModel::from_bytes(&converted.to_bytes()).unwrap();
    assert!(!converted.is_relative());
    assert_eq!(compute_action(&converted.get_policy(), &[0.6, 3.0]), compute_action(&model.get_policy(), &[0.6, 3.0]));

    let continue_run = |settings: Settings, state: MergeState| {
        let mut fleet = Fleet { model: model.clone(), state, ..Fleet::new(&task, &logs, settings) };
        fleet.run_rounds(4, |_, _| ());
        fleet
    };
    assert!(!continue_run(Settings { method: Method::Fedavg, ..create_settings() }, state.clone()).model.is_relative());
    assert_sites_run_near_their_limits(&mut continue_run(
        Settings { policy_widths: vec![12; 3], ..create_settings() },
        state,
    ));
}

/// No other site would gain from more surplus, so only the site's own policy can find that.
#[test]
fn a_site_whose_cost_falls_with_the_surplus_leaves_its_limit_by_itself() {
    let mut logs = generate_logs(DESIGNS);
    let surpluses = logs[2].constraints[0].values.clone();
    logs[2].rewards.iter_mut().zip(&surpluses[1..]).for_each(|(reward, surplus)| *reward += 0.1 * surplus);
    let mut fleet = Fleet::new(&create_task(), &logs, create_settings());
    let model = fleet.run_rounds(6, |_, _| ()).model;
    let [shared, anchored] = [fleet.learners[2].get_shared_policy(&model), fleet.learners[2].adapt_policy(&model)]
        .map(|policy| find_surplus(&policy.unwrap(), DESIGNS[2], 0.6));
    assert!(shared < 4.0 && (shared + 2.0..12.0).contains(&anchored), "surpluses {shared} and {anchored}");
    let other = find_surplus(&fleet.learners[3].adapt_policy(&model).unwrap(), DESIGNS[3], 0.6);
    assert!(other < 4.0, "surplus {other}");
}
