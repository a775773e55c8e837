//! Unlike plants with a tank, whose operators keep it nearly half full.

use pessimist_task::{Log, LogBuilder, LoggedConstraint, Task};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::fixture::{Fleet, compute_action, create_settings};

const DESIGNS: [f32; 4] = [50.0, 85.0, 60.0, 75.0];

fn create_task() -> Task {
    let text = r#"
        name = "storage"
        step_seconds = 300
        discount = 0.8
        observations = [
            { name = "load", min = 0, max = 2, role = "disturbance" },
            { name = "surplus", min = -100, max = 100, role = "controlled" },
            { name = "level", min = 0, max = 1, role = "controlled" },
        ]
        actions = [{ name = "supply", min = 20, max = 130 }, { name = "charge", min = -1, max = 1 }]
        constraints = [{ name = "comfort", expression = "surplus", min = 0 }]
    "#;
    Task::parse_toml(text).unwrap()
}

/// The level follows the load, so it predicts the supply in the log.
fn generate_log(site: usize) -> Log {
    let (mut builder, mut rng) = (LogBuilder::new(&create_task()), ChaCha8Rng::seed_from_u64(site as u64));
    let (mut margin, mut level, mut surpluses) = (6.0, 0.5, vec![6.0]);
    builder.start_segment("loop", 0);
    for step in 0..4000 {
        margin = if step % 40 == 0 { rng.random_range(3.0..9.0) } else { margin };
        let load = 0.6 + 0.3 * (step as f32 / 110.0).sin();
        let charge = 0.5 + 0.1 * (load - 0.6) - level + rng.random_range(-0.05..0.05);
        let (supply, reward) = (DESIGNS[site] + 20.0 * (load - 0.6) + margin, -load - 0.05 * margin);
        builder.push_row(&[load, surpluses[step], level], &[supply, charge], reward, false);
        surpluses.push(margin + rng.random_range(-0.1..0.1));
        level += 0.05 * charge;
    }
    surpluses.pop();
    let constraint = LoggedConstraint { name: "comfort".into(), min: 0.0, max: f32::INFINITY, values: surpluses };
    Log { constraints: vec![constraint], ..builder.build_log() }
}

#[test]
fn a_level_that_no_log_has_does_not_move_a_setpoint_from_its_limit() {
    let mut fleet = Fleet::new(&create_task(), &[0, 1, 2, 3].map(generate_log), create_settings());
    let model = fleet.run_rounds(4, |_, _| ()).model;
    assert!(model.is_relative());
    for (learner, design) in fleet.learners.iter_mut().zip(DESIGNS) {
        let policy = learner.get_shared_policy(&model).unwrap();
        let surpluses = [0.0, 0.5, 1.0].map(|level| compute_action(&policy, &[0.6, 3.0, level]) - design);
        assert!(surpluses.iter().all(|surplus| (-1.0..4.0).contains(surplus)), "{surpluses:?} at design {design}");
    }
}

#[test]
fn the_shared_policy_keeps_a_sites_own_limits() {
    let mut logs = [0, 1, 2, 3].map(generate_log);
    logs[0].action_limits[0].range.min = 48.0;
    let mut fleet = Fleet::new(&create_task(), &logs, create_settings());
    let model = fleet.run_rounds(3, |_, _| ()).model;
    let policy = fleet.learners[0].get_shared_policy(&model).unwrap();
    assert_eq!(compute_action(&policy, &[0.3, 3.0, 0.5]), 48.0);
    assert!((54.0..62.0).contains(&compute_action(&policy, &[0.85, 3.0, 0.5])));
}
