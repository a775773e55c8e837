//! Whole nights on tasks with known optima.

use pessimist_learn::{GlobalModel, Method, Settings, infer_roles};
use pessimist_nn::Matrix;
use pessimist_task::{Coverage, Log, LogBuilder, Role, Task};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::fixture::{Fleet, change_tensor, create_settings, create_task, generate_log, measure_cost};

/// The best operator has margin 4, and so costs about 16.
fn generate_logs(site_count: usize, reward_factor: f32) -> Vec<Log> {
    (0..site_count).map(|index| generate_log(index as u64, 3000, 4.0 + (index % 4) as f32, reward_factor)).collect()
}

#[test]
fn the_policy_beats_every_operator_at_any_reward_scale() {
    for reward_factor in [1e-6, 1.0, 1e6] {
        let mut fleet = Fleet::new(&create_task(), &generate_logs(4, reward_factor), create_settings());
        let candidate = fleet.run_night(16, |_, _| ());
        let cost = measure_cost(&candidate.model.get_policy());
        assert!(cost < 2.0, "cost {cost} at reward_factor {reward_factor}");
        assert!((candidate.evidence.iter().map(|evidence| evidence.weight).sum::<f32>() - 1.0).abs() < 1e-3);
        assert!(candidate.evidence.iter().all(|evidence| !evidence.flagged));
    }
}

#[test]
fn the_best_version_of_every_baseline_beats_the_operators() {
    for method in [Method::EnsembleMin, Method::EnsembleMean, Method::Fedavg, Method::Fedora, Method::SingleSite] {
        let mut fleet = Fleet::new(&create_task(), &generate_logs(3, 1.0), Settings { method, ..create_settings() });
        fleet.run_night(16, |_, _| ());
        let cost = fleet.models.iter().map(|model| measure_cost(&model.get_policy())).fold(f32::MAX, f32::min);
        assert!(cost < 4.0, "{method} costs {cost}");
    }
}

#[test]
fn the_policy_stays_near_the_data() {
    // The optimum is 10 standard deviations below the logged setpoints.
    let logs: Vec<Log> = (0..3).map(|seed| generate_log(seed, 3000, 40.0, 1.0)).collect();
    let policy = Fleet::new(&create_task(), &logs, create_settings()).run_night(20, |_, _| ()).model.get_policy();
    let margin = policy.compute_actions(&Matrix::from_slice(1, 2, &[80.0, 112.0]))[(0, 0)] - 80.0;
    assert!((24.0..38.0).contains(&margin), "margin {margin}");
}

#[test]
fn flipped_and_scaled_critics_are_flagged_and_harmless() {
    let mut fleet = Fleet::new(&create_task(), &generate_logs(12, 1.0), create_settings());
    let candidate = fleet.run_night(16, |site, upload| {
        change_tensor(upload, "critic_scale", |scale| scale * [-1.0, 100.0].get(site).unwrap_or(&1.0));
    });
    let flagged: Vec<_> = candidate.evidence.iter().filter(|evidence| evidence.flagged).collect();
    assert_eq!(flagged.iter().map(|evidence| &evidence.site).collect::<Vec<_>>(), ["site-0", "site-1"]);
    assert!(flagged.iter().all(|evidence| evidence.weight == 0.0));
    let cost = measure_cost(&candidate.model.get_policy());
    assert!(cost < 2.0, "cost {cost}");
}

#[test]
fn sites_with_false_high_returns_do_not_hide_the_best_starting_policy() {
    // Only the first site has a good operator, and the last six log their costs as gains.
    let create_log =
        |index| generate_log(index, 3000, if index == 0 { 3.0 } else { 7.0 }, [1.0, -1.0][index as usize / 16]);
    let mut fleet = Fleet::new(&create_task(), &(0..22).map(create_log).collect::<Vec<_>>(), create_settings());
    fleet.has_check = true;
    // Of 33 rounds, three are warm-up rounds. The first has no probes, and the second picks the starting policy.
    fleet.run_night(33, |_, _| ());
    let [first_cost, second_cost] = [1, 2].map(|index| measure_cost(&fleet.models[index].get_policy()));
    assert!(first_cost > 30.0 && second_cost < 15.0, "costs {first_cost} and {second_cost}");
}

#[test]
fn finite_garbage_from_a_minority_is_harmless() {
    let mut fleet = Fleet::new(&create_task(), &generate_logs(12, 1.0), create_settings());
    let candidate = fleet.run_night(16, |site, upload| {
        if let Some(&value) = [0.0, 1e-30, 0.01, 3e38].get(site) {
            let names: Vec<String> = upload.get_tensors().keys().cloned().collect();
            names.iter().for_each(|name| change_tensor(upload, name, |_| value));
        }
    });
    let honest_logs = &generate_logs(12, 1.0)[4..];
    let honest_candidate = Fleet::new(&create_task(), honest_logs, create_settings()).run_night(16, |_, _| ());
    let [cost, honest_cost] =
        [&candidate, &honest_candidate].map(|candidate| measure_cost(&candidate.model.get_policy()));
    assert!(cost < 2.0_f32.min(honest_cost + 1.0), "cost {cost}, and {honest_cost} with only the honest sites");
    assert!(candidate.evidence.iter().all(|evidence| evidence.weight.is_finite() && evidence.disagreement.is_finite()));
}

#[test]
fn one_faulty_sensor_does_not_widen_the_coverage() {
    let candidate =
        Fleet::new(&create_task(), &generate_logs(4, 1.0), create_settings()).run_night(1, |site, upload| {
            change_tensor(upload, "coverage", |bound| if site == 0 { 100.0 * bound } else { bound });
        });
    let coverage = Coverage::from_json(&candidate.model.get_policy().metadata[Coverage::METADATA_KEY], 2).unwrap();
    assert_eq!(coverage.find_unseen_value(&[80.0, 84.0]), None);
    assert!(coverage.find_unseen_value(&[80.0, 400.0]).is_some());
}

/// Returns whether each version of a night keeps the margin, under a check that gives each round's score.
fn list_margins(get_score: fn(usize) -> f64) -> Vec<bool> {
    let mut task = create_task();
    task.observations[0].role = Some(Role::Disturbance);
    let mut fleet = Fleet::new(&task, &generate_logs(2, 1.0), create_settings());
    fleet.get_score = Some(get_score);
    fleet.run_night(10, |_, _| ());
    let has_margin = |model: &GlobalModel| String::from_utf8_lossy(&model.to_bytes()).contains(r#"has_margin\":true"#);
    fleet.models.iter().map(has_margin).collect()
}

#[test]
fn the_margin_returns_only_if_its_trial_lowers_the_score() {
    let count_without = |margins: &[bool]| margins.iter().filter(|has_margin| !**has_margin).count();
    let (rising, falling) = (list_margins(|round| round as f64), list_margins(|round| -(round as f64)));
    assert!(rising[0] && count_without(&rising) == 8, "{rising:?}");
    assert!(falling[9] && count_without(&falling) == 1, "{falling:?}");
}

#[test]
fn uploads_of_zeros_still_merge() {
    let candidate = Fleet::new(&create_task(), &generate_logs(2, 1.0), create_settings()).run_night(4, |_, upload| {
        let names: Vec<String> = upload.get_tensors().keys().cloned().collect();
        names.iter().for_each(|name| change_tensor(upload, name, |_| 0.0));
    });
    assert!(measure_cost(&candidate.model.get_policy()).is_finite());
}

#[test]
fn tiny_and_constant_logs_finish_a_night() {
    let build_constant_log = |row_count, is_terminal| {
        let mut builder = LogBuilder::new(&create_task());
        builder.start_segment("loop", 0);
        (0..row_count).for_each(|_| builder.push_row(&[80.0, 80.0], &[80.0], 0.0, is_terminal));
        builder.build_log()
    };
    for log in [
        generate_log(0, 2, 4.0, 1.0),
        generate_log(0, 40, 4.0, 1.0),
        build_constant_log(1, true),
        build_constant_log(900, false),
    ] {
        let candidate = Fleet::new(&create_task(), &[log], create_settings()).run_night(4, |_, _| ());
        assert!(measure_cost(&candidate.model.get_policy()).is_finite());
    }
}

#[test]
fn roles_are_inferred_and_declared_ones_are_kept() {
    let (mut task, log) = (create_task(), generate_log(0, 5000, 4.0, 1.0));
    assert_eq!(infer_roles(&task, &log), [Role::Disturbance, Role::Controlled]);
    task.observations[0].role = Some(Role::Controlled);
    assert_eq!(infer_roles(&task, &log), [Role::Controlled, Role::Controlled]);
}

/// The reward is 1 in every step, so only the terminal flags show what is good.
#[test]
fn the_policy_learns_to_avoid_termination() {
    let text = r#"
        name = "balance"
        step_seconds = 1
        discount = 0.95
        observations = [{ name = "position", min = -2, max = 2 }]
        actions = [{ name = "force", min = -1, max = 1 }]
    "#;
    let task = Task::parse_toml(text).unwrap();
    let advance_position = |position: f32, force: f32| 1.1 * position + 0.3 * force;
    let generate_log = |seed| {
        let (mut builder, mut rng, mut position) = (LogBuilder::new(&task), ChaCha8Rng::seed_from_u64(seed), 0.0);
        builder.start_segment("episodes", 0);
        for _ in 0..3000 {
            let force = rng.random_range(-1.0..1.0);
            let next = advance_position(position, force);
            builder.push_row(&[position], &[force], 1.0, next.abs() > 1.0);
            position = if next.abs() > 1.0 { rng.random_range(-0.5..0.5) } else { next };
        }
        builder.build_log()
    };
    let logs: Vec<Log> = (0..3).map(generate_log).collect();
    let policy = Fleet::new(&task, &logs, create_settings()).run_night(16, |_, _| ()).model.get_policy();
    for mut position in [-0.7, 0.7] {
        for _ in 0..200 {
            position =
                advance_position(position, policy.compute_actions(&Matrix::from_slice(1, 1, &[position]))[(0, 0)]);
            assert!(position.abs() < 1.0, "position {position}");
        }
    }
}
