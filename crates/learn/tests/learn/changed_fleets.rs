//! The sizes and the file without a context, when logs or sites change between runs.

use pessimist_learn::{GlobalModel, SiteContext};
use pessimist_task::{Log, LogBuilder, Task};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::absent_sites::run_without_sites;
use crate::contexts;
use crate::fixture::{Fleet, compute_action, create_settings};
use crate::unlike_plants::{create_pump_task, generate_pump_log};

/// Returns whether the merge finds sizes in four plants, two of which have larger flows and pressures by `factors`.
fn has_sizes(factors: [f32; 2]) -> bool {
    let text = r#"
        name = "network"
        step_seconds = 60
        discount = 0.5
        observations = [{ name = "flow", min = 0, max = 99 }, { name = "pressure", min = 0, max = 99 }]
        actions = [{ name = "speed", min = 0, max = 1 }]
    "#;
    let task = Task::parse_toml(text).unwrap();
    let generate_log = |site: u64| {
        let (mut builder, mut rng) = (LogBuilder::new(&task), ChaCha8Rng::seed_from_u64(site));
        builder.start_segment("pump", 0);
        let mut level = 1.0;
        for _ in 0..2000 {
            let speed: f32 = rng.random();
            let observation = factors.map(|factor| level * if site < 2 { 1.0 } else { factor });
            builder.push_row(&observation, &[speed], -(speed - 0.5).powi(2), false);
            level = 0.5 + speed;
        }
        builder.build_log()
    };
    let logs: Vec<Log> = (0..4).map(generate_log).collect();
    let model = Fleet::new(&task, &logs, create_settings()).run_rounds(3, |_, _| ()).model;
    let get_policy = |site: usize| model.get_site_policy(&SiteContext::from_log(&logs[site]));
    get_policy(0) != get_policy(3)
}

/// See journal/bugs/fixed/learner/bug-backfilled-log-releases-costlier-policy.md.
#[test]
fn controlled_sensors_are_sizes_only_if_two_differ_widely() {
    assert_eq!([[1.5, 1.65], [1.65, 1.65]].map(has_sizes), [false, true]);
}

#[test]
fn end_of_the_sizes_keeps_the_policy_of_equal_plants() {
    let task = create_pump_task("");
    let [earlier_logs, logs]: [Vec<Log>; 2] = [[6.0, 6.0, 20.0, 20.0], [20.0; 4]]
        .map(|sizes| (0..).zip(sizes).map(|(seed, size)| generate_pump_log(&task, seed, size, true)).collect());
    let mut fleet = Fleet::new(&task, &earlier_logs, create_settings());
    let compute_speeds = |model: &GlobalModel, log| {
        [5.0, 10.0, 15.0].map(|load| compute_action(&model.get_site_policy(&SiteContext::from_log(log)), &[load, 0.5]))
    };
    let expected = compute_speeds(&fleet.run_rounds(6, |_, _| ()).model, &logs[0]);
    fleet.replace_logs(&task, &logs);
    let model = fleet.run_rounds(1, |_, _| ()).model;
    let speeds = compute_speeds(&model, &logs[0]);
    assert_eq!(compute_speeds(&model, &earlier_logs[0]), speeds, "the model still has sizes");
    assert!(
        speeds.iter().zip(expected).all(|(speed, expected)| (speed - expected).abs() < 0.02),
        "{speeds:?} {expected:?}"
    );
}

/// See journal/bugs/fixed/learner/bug-absence-worsens-shared-file.md.
#[test]
fn file_without_a_context_stays_while_a_quarter_of_the_sites_is_absent() {
    let mut fleet =
        Fleet::new(&contexts::create_task(), &contexts::generate_logs(contexts::DESIGNS), create_settings());
    fleet.run_rounds(4, |_, _| ());
    let measure_change = |absent_sites: &[usize]| {
        let earlier = fleet.model.get_policy();
        assert!(!run_without_sites(&mut fleet, 2, absent_sites), "the merge keeps the whole policy");
        let later = fleet.model.get_policy();
        let observations = [[0.4, 3.0], [0.6, 6.0], [0.8, 10.0]];
        let changes =
            observations.map(|state| (compute_action(&later, &state) - compute_action(&earlier, &state)).abs());
        changes.into_iter().fold(0.0, f32::max)
    };
    // A kept network is rounded again in the new run's coordinates.
    let changes = [&[0, 7][..], &[7], &[]].map(measure_change);
    assert_eq!(changes.map(|change| change < 0.02), [true, false, false], "changes {changes:?}");
}
