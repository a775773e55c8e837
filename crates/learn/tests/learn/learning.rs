//! Whole runs on tasks with known optima.

use pessimist_learn::{Method, Settings, SiteContext};
use pessimist_nn::Matrix;
use pessimist_task::{Log, LogBuilder, Role, Task, Variable};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;

use crate::fixture::{Fleet, compute_action, create_settings, create_task, generate_log, generate_logs, measure_cost};

#[test]
fn the_policy_beats_every_operator_at_any_reward_scale() {
    for reward_factor in [1e-6, 1.0, 1e6] {
        let mut fleet = Fleet::new(&create_task(), &generate_logs(4, reward_factor), create_settings());
        let candidate = fleet.run_rounds(16, |_, _| ());
        let cost = measure_cost(&candidate.model.get_policy());
        assert!(cost < 2.0, "cost {cost} at reward_factor {reward_factor}");
        assert!((candidate.evidence.iter().map(|evidence| evidence.weight).sum::<f32>() - 1.0).abs() < 1e-3);
        assert!(candidate.evidence.iter().all(|evidence| !evidence.flagged));
    }
}

#[test]
fn other_policy_widths_keep_what_the_policy_has_learned() {
    for (method, policy_widths) in [(Method::Ensemble, vec![24]), (Method::Fedavg, vec![24, 24])] {
        let (task, logs) = (create_task(), generate_logs(4, 1.0));
        let mut fleet = Fleet::new(&task, &logs, Settings { method, ..create_settings() });
        let earlier_cost = measure_cost(&fleet.run_rounds(4, |_, _| ()).model.get_policy());
        fleet.settings.policy_widths = policy_widths;
        fleet.replace_logs(&task, &logs);
        let policy = fleet.run_rounds(1, |_, _| ()).model.get_policy();
        assert_eq!(policy.get_network().get_architecture().hidden_widths, fleet.settings.policy_widths);
        let cost = measure_cost(&policy);
        assert!(cost < earlier_cost, "{method:?}: cost {cost} after {earlier_cost}");
    }
}

#[test]
fn the_policy_halves_the_best_operators_cost_on_several_seeds_with_fewer_gradient_steps() {
    for seed in 7200..7208 {
        let settings = Settings { seed, dynamics_step_count: 150, critic_step_count: 100, ..create_settings() };
        let logs = [0, 1, 2, 3].map(|site| generate_log(4 * seed + site, 3000, 4.0 + site as f32, 1.0));
        let cost =
            measure_cost(&Fleet::new(&create_task(), &logs, settings).run_rounds(16, |_, _| ()).model.get_policy());
        // The best operator costs about 16.
        assert!(cost < 8.0, "cost {cost} on seed {seed}");
    }
}

#[test]
#[should_panic(expected = "the site trained no policy")]
fn each_of_several_equal_plants_trains_a_policy_of_its_own() {
    let mut fleet = Fleet::new(&create_task(), &generate_logs(4, 1.0), create_settings());
    let model = fleet.run_rounds(3, |_, _| ()).model;
    let policy = fleet.learners[0].adapt_policy(&model).unwrap();
    assert!(policy != model.get_policy(), "the site trained no policy");
    assert!(measure_cost(&policy) <= measure_cost(&model.get_policy()));
}

#[test]
fn the_best_version_of_every_baseline_beats_the_operators() {
    for method in [Method::EnsembleMin, Method::EnsembleMean, Method::Fedavg, Method::Fedora, Method::SingleSite] {
        let mut fleet = Fleet::new(&create_task(), &generate_logs(3, 1.0), Settings { method, ..create_settings() });
        fleet.run_rounds(16, |_, _| ());
        let cost = fleet.models.iter().map(|model| measure_cost(&model.get_policy())).fold(f32::MAX, f32::min);
        assert!(cost < 4.0, "{method} costs {cost}");
    }
}

#[test]
fn the_policy_stays_near_the_data() {
    // The optimum is 10 standard deviations below the logged setpoints.
    let logs: Vec<Log> = (0..3).map(|seed| generate_log(seed, 3000, 40.0, 1.0)).collect();
    let policy = Fleet::new(&create_task(), &logs, create_settings()).run_rounds(20, |_, _| ()).model.get_policy();
    let margin = policy.compute_actions(&Matrix::from_slice(1, 2, &[80.0, 112.0]))[(0, 0)] - 80.0;
    assert!((24.0..38.0).contains(&margin), "margin {margin}");
}

#[test]
fn tiny_and_constant_logs_finish_a_run() {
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
        let candidate = Fleet::new(&create_task(), &[log], create_settings()).run_rounds(4, |_, _| ());
        assert!(measure_cost(&candidate.model.get_policy()).is_finite());
    }
}

#[test]
fn roles_are_inferred_and_declared_ones_are_kept() {
    let (mut task, logs) = (create_task(), [generate_log(0, 5000, 4.0, 1.0)]);
    let infer_roles =
        |task: &Task| Fleet::new(task, &logs, create_settings()).run_rounds(1, |_, _| ()).model.get_roles().unwrap();
    assert_eq!(infer_roles(&task), [Role::Disturbance, Role::Controlled]);
    task.observations[0].role = Some(Role::Controlled);
    assert_eq!(infer_roles(&task), [Role::Controlled, Role::Controlled]);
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
    let policy = Fleet::new(&task, &logs, create_settings()).run_rounds(16, |_, _| ()).model.get_policy();
    for mut position in [-0.7, 0.7] {
        for _ in 0..200 {
            position =
                advance_position(position, policy.compute_actions(&Matrix::from_slice(1, 1, &[position]))[(0, 0)]);
            assert!(position.abs() < 1.0, "position {position}");
        }
    }
}

/// Returns the first and the last site's speed at a load of 0.25. Site `index` logs a level of `get_level(index)` plus noise
/// of up to `level_range`, and its best speed is the load. Where that is `None`, it is 1 less the load.
fn learn_speeds(get_level: fn(u8) -> Option<f32>, level_range: f32) -> [f32; 2] {
    let mut task = create_task();
    task.discount = 0.5;
    task.observations =
        vec![Variable::new("load", 0.0, 1.0), Variable { optional: true, ..Variable::new("level", 0.0, 100.0) }];
    task.actions = vec![Variable::new("speed", 0.0, 1.0)];
    let generate_site_log = |index: u8| {
        let (mut builder, mut generator) = (LogBuilder::new(&task), ChaCha8Rng::seed_from_u64(index.into()));
        builder.start_segment("pump", 0);
        for _ in 0..2000 {
            let [load, noise, speed]: [f32; 3] = generator.random();
            let (level, best_speed) =
                get_level(index).map_or((0.0, 1.0 - load), |level| (level + level_range * noise, load));
            builder.push_row(&[load, level], &[speed], -(speed - best_speed).powi(2), false);
        }
        Log { is_observation_absent: vec![false, get_level(index).is_none()], ..builder.build_log() }
    };
    let logs: Vec<Log> = (0..6).map(generate_site_log).collect();
    let model = Fleet::new(&task, &logs, create_settings()).run_rounds(12, |_, _| ()).model;
    [&logs[0], &logs[5]]
        .map(|log| compute_action(&model.get_site_policy(&SiteContext::from_log(log)), &[0.25, log.observations[1]]))
}

/// See `journal/bugs/fixed/learner/bug-small-constant-stops-training.md`.
#[test]
fn a_small_constant_does_not_prevent_training() {
    let speeds = [learn_speeds(|_| Some(0.002), 0.0), learn_speeds(|index| Some(1e-4 + 1e-5 * f32::from(index)), 0.0)];
    assert!(speeds.as_flattened().iter().all(|speed| (speed - 0.25).abs() < 0.1), "speeds {speeds:?}");
}

/// See `journal/bugs/fixed/learner/bug-small-constant-stops-training.md`.
#[test]
fn an_optional_observation_far_from_zero_is_learned_with_and_without_its_sensor() {
    let speeds = learn_speeds(|index| (index < 3).then_some(20.0), 1.0);
    assert!((speeds[0] - 0.25).abs() < 0.1 && (speeds[1] - 0.75).abs() < 0.1, "speeds {speeds:?}");
}

/// Runs a run in which `dither_count` of `site_count` sites dither a speed that is 0.15 above the best. The others vary
/// it `variation_ratio` times less, partly in reaction to a disturbance that is not logged and raises the reward.
/// Returns the policy's error, which is 0.15 for the operators, and the number of flagged sites.
fn train_with_dithering_sites(site_count: u64, dither_count: u64, variation_ratio: f32) -> (f32, usize) {
    let mut task = create_task();
    task.discount = 0.5;
    task.observations = vec![Variable { role: Some(Role::Disturbance), ..Variable::new("load", 0.0, 1.0) }];
    task.actions = vec![Variable::new("speed", 0.0, 1.0)];
    let compute_error = |speed: f32, load: f32| speed - 0.35 - 0.2 * load;
    let generate_site_log = |index: u64| {
        let (mut builder, mut rng) = (LogBuilder::new(&task), ChaCha8Rng::seed_from_u64(index));
        builder.start_segment("pump", 0);
        for _ in 0..2000 {
            let load: f32 = rng.random();
            let [disturbance, noise]: [f32; 2] = std::array::from_fn(|_| rng.sample(StandardNormal));
            let deviation = if index < dither_count { noise } else { 0.7 * (disturbance + noise) / variation_ratio };
            let speed = (0.5 + 0.2 * load + 0.1 * deviation).clamp(0.0, 1.0);
            builder.push_row(&[load], &[speed], 0.02 * disturbance - compute_error(speed, load).powi(2), false);
        }
        builder.build_log()
    };
    let logs: Vec<Log> = (0..site_count).map(generate_site_log).collect();
    let candidate = Fleet::new(&task, &logs, create_settings()).run_rounds(6, |_, _| ());
    let error = compute_error(compute_action(&candidate.model.get_policy(), &[0.5]), 0.5);
    (error, candidate.evidence.iter().filter(|site| site.flagged).count())
}

fn assert_dithering_sites_improve_policy(site_count: u64, dither_count: u64, variation_ratio: f32) {
    let (error, flagged_count) = train_with_dithering_sites(site_count, dither_count, variation_ratio);
    assert!(
        error.abs() < 0.1 && flagged_count == 0,
        "the dithering sites are outvoted, {dither_count} of {site_count}: error {error}, flagged_count {flagged_count}"
    );
}

/// See `journal/bugs/fixed/learner/bug-narrow-majority-outvotes-dithering-sites.md`.
#[test]
fn five_dithering_sites_of_twelve_outvote_confounded_sites_with_a_quarter_of_their_variation() {
    assert_dithering_sites_improve_policy(12, 5, 4.0);
}

#[test]
fn three_dithering_sites_of_nine_outvote_confounded_sites_with_a_quarter_of_their_variation() {
    assert_dithering_sites_improve_policy(9, 3, 4.0);
}

#[test]
fn four_or_five_dithering_sites_of_twelve_outvote_confounded_sites_with_a_third_of_their_variation() {
    assert_dithering_sites_improve_policy(12, 4, 3.0);
    assert_dithering_sites_improve_policy(12, 5, 3.0);
}

/// See `journal/bugs/fixed/learner/bug-narrow-majority-outvotes-dithering-sites.md`.
/// These logs also arise if the nine sites' effect is real, and the three have reversed meters.
#[test]
fn three_dithering_sites_of_twelve_are_outvoted_like_reversed_meters() {
    let (error, _) = train_with_dithering_sites(12, 3, 4.0);
    assert!(error > 0.15, "the policy follows a quarter of the sites: error {error}");
}
