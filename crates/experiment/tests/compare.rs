//! Whole runs on small seeded fleets.

use std::fs;
use std::ops::Range;

use anyhow::Result;
use clap::Parser;
use pessimist_experiment::{Experiment, evaluate_site_policies};
use pessimist_heating_sim::field::FieldFleet;
use pessimist_heating_sim::{Fleet, FleetSettings, Form, PolicyScorer, Scenario};
use pessimist_import::write_parquet;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use serde_json::Value;

/// A budget that exercises the code without learning anything.
const TINY_RUN: &str = r#"--rounds 3 --settings {"dynamics_step_count":5,"rollout_count":4,"rollout_length":16,"critic_step_count":5,"policy_step_count":20,"probe_count":64}"#;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    experiment: Experiment,
}

/// Returns each run's result.
fn run_experiment(arguments: &str) -> Result<Vec<Value>> {
    let mut output = Vec::new();
    let words = ["compare", "--json"].into_iter().chain(arguments.split_whitespace());
    Arguments::try_parse_from(words)?.experiment.execute_runs(&mut output)?;
    Ok(serde_json::Deserializer::from_slice(&output).into_iter().collect::<Result<_, _>>()?)
}

fn run_comparison(arguments: &str) -> Value {
    run_experiment(arguments).unwrap().remove(0)
}

fn get_number(result: &Value, key: &str) -> f64 {
    result[key].as_f64().unwrap()
}

#[test]
fn wrong_meters_pollute_the_mean_but_not_the_method() {
    let fleet = "--sites 16 --scale 0.1 --rounds 16 --scenario wrong-meter --seed 7";
    let (result, baseline) = (run_comparison(fleet), run_comparison(&format!("{fleet} --method ensemble-mean")));
    let gain = &result["gain_over_best_plant"];
    assert!(get_number(gain, "mean") > 2.0 * get_number(gain, "standard_error"), "{gain}");
    assert!(get_number(&result, "score") > get_number(&baseline, "score") + 1.0, "{}", baseline["score"]);
    assert_eq!((&result["faulty_sites"], &result["flagged_faulty_sites"]), (&4.into(), &4.into()));
    assert!(get_number(&result, "flagged_other_sites") <= 1.0);
}

/// The seeds were chosen before the first run. Do not replace one that fails.
fn assert_policy_beats_best_operator(scenario: &str, seeds: Range<u64>) {
    for seed in seeds {
        let result = run_comparison(&format!("--sites 12 --scale 0.1 --rounds 16 --no-check {scenario} --seed {seed}"));
        let gain = &result["gain_over_best_plant"];
        assert!(get_number(gain, "mean") > 2.0 * get_number(gain, "standard_error"), "{gain} on seed {seed}");
        assert_eq!(result["flagged_other_sites"], 0, "seed {seed}");
    }
}

#[test]
fn wrong_meters_at_the_best_run_quarter_leave_the_policy_above_the_best_operator() {
    assert_policy_beats_best_operator("--scenario wrong-meter --dominant-faults", 7200..7203);
}

#[test]
fn poor_sites_with_the_largest_logs_leave_the_policy_above_the_best_operator() {
    assert_policy_beats_best_operator("--scenario poor-largest", 7200..7203);
}

/// The fleet check does not see this loss, so it would release any version that overshoots. See
/// `journal/bugs/open/bug-quarter-errs-near-the-policy.md`.
#[test]
fn rewards_without_unmet_demand_at_the_widest_explorers_leave_the_release_above_the_best_operator() {
    let fleet = "--sites 12 --scale 0.1 --scenario unmetered-shortfall --dominant-faults --seed 8106";
    let gain = &run_comparison(&format!("{fleet} --rounds 10 --fleet-check"))["gain_over_best_plant"];
    assert!(get_number(gain, "mean") > 2.0 * get_number(gain, "standard_error"), "{gain}");
}

/// See `journal/bugs/fixed/learner/bug-noisy-site-disables-shared-range.md`.
#[test]
fn one_noisy_log_beside_a_faulty_quarter_leaves_the_release_above_the_best_operator() {
    let directory = tempfile::tempdir().unwrap();
    let settings = FleetSettings { site_count: 12, scale: 0.1, seed: 73000, ..FleetSettings::default() };
    let settings = FleetSettings { scenario: Scenario::UnmeteredShortfall, dominant_faults: true, ..settings };
    let fleet = Fleet::new(settings).unwrap();
    fleet.write_directory(directory.path()).unwrap();

    // Site 2 is honest. Only its logged setpoints have the noise.
    let (mut log, task, mut rng) = (fleet.generate_site_log(2), fleet.create_task(), ChaCha8Rng::seed_from_u64(0));
    for actions in log.actions.chunks_mut(log.action_count) {
        for (action, (deviation, min, max)) in actions.iter_mut().zip([(9.0, -5.0, 45.0), (0.25, -0.2, 1.2)]) {
            *action = (*action + deviation * rng.sample::<f32, _>(StandardNormal)).clamp(min, max);
        }
    }
    write_parquet(&task, &log, &directory.path().join("sites/site-002.parquet")).unwrap();
    let result = run_comparison(&format!("{} --rounds 10 --fleet-check --seed 73000", directory.path().display()));
    let share = get_number(&result, "headroom_share");
    assert!(share > 0.0, "the release loses to the best operator: headroom_share {share}");
}

/// See `journal/bugs/fixed/learner/bug-quarter-with-shifted-curve.md`.
#[test]
fn a_quarter_with_a_shifted_heating_curve_leaves_the_policy_near_the_best_operator() {
    let directory = tempfile::tempdir().unwrap();
    let fleet = Fleet::new(FleetSettings { site_count: 12, scale: 0.1, seed: 6, ..FleetSettings::default() }).unwrap();
    fleet.write_directory(directory.path()).unwrap();

    // These sites have the skilled operators. Their curve is 5 K too high, so their offsets and margins are 5 K too low.
    let task = fleet.create_task();
    for index in [1, 2, 9] {
        let mut log = fleet.generate_site_log(index);
        for (value, variable) in log.observations.iter_mut().zip(task.observations.iter().cycle()) {
            match variable.name.as_str() {
                "required_temperature" => *value = (*value + 5.0).min(variable.max),
                name if name.ends_with("_margin") => *value -= 5.0,
                _ => {}
            }
        }
        log.actions.iter_mut().step_by(log.action_count).for_each(|offset| *offset = (*offset - 5.0).max(-5.0));
        write_parquet(&task, &log, &directory.path().join(format!("sites/site-{index:03}.parquet"))).unwrap();
    }
    let result = run_comparison(&format!("{} --no-check --seed 6", directory.path().display()));
    // The best operator's own plant may lose.
    let [plant_share, share] = ["plants_no_worse_share", "headroom_share"].map(|key| get_number(&result, key));
    assert!(plant_share > 0.8 && share > -0.6, "plants_no_worse_share {plant_share}, headroom_share {share}");
}

/// See `journal/bugs/open/bug-far-shifted-quarter-without-roles.md`.
#[test]
#[should_panic(expected = "correct plants lose")]
fn a_quarter_with_far_shifted_setpoints_harms_no_other_plant_without_declared_roles() {
    let directory = tempfile::tempdir().unwrap();
    let settings =
        FleetSettings { site_count: 12, scale: 0.1, seed: 9307, form: Form::Hard, ..FleetSettings::default() };
    let fleet = Fleet::new(settings).unwrap();
    fleet.write_directory(directory.path()).unwrap();

    // These sites have the skilled operators, and log the supply 10 K too low.
    let task = fleet.create_task();
    for index in [2, 8, 11] {
        let mut log = fleet.generate_site_log(index);
        let observations = log.observations.iter_mut().zip(task.observations.iter().cycle());
        for (value, variable) in observations.chain(log.actions.iter_mut().zip(task.actions.iter().cycle())) {
            if variable.name.contains("supply") || variable.name == "delivered_temperature" {
                *value = (*value - 10.0).max(variable.min);
            }
        }
        write_parquet(&task, &log, &directory.path().join(format!("sites/site-{index:03}.parquet"))).unwrap();
    }
    let result = run_comparison(&format!("{} --no-check --rounds 8 --seed 9307", directory.path().display()));
    let [plant_share, share] = ["plants_no_worse_share", "headroom_share"].map(|key| get_number(&result, key));
    assert!(plant_share >= 0.75, "correct plants lose: plants_no_worse_share {plant_share}, headroom_share {share}");
}

/// See `journal/bugs/fixed/learner/bug-offline-quarter-beside-poor-explorers.md`.
#[test]
fn poor_explorers_leave_the_policy_near_the_best_operator_without_three_honest_sites() {
    let directory = tempfile::tempdir().unwrap();
    let settings = FleetSettings { site_count: 12, scale: 0.1, seed: 73060, ..FleetSettings::default() };
    let fleet = Fleet::new(FleetSettings { scenario: Scenario::PoorExploring, ..settings }).unwrap();
    fleet.write_directory(directory.path()).unwrap();
    for index in [1, 9, 11] {
        fs::remove_file(directory.path().join(format!("sites/site-{index:03}.parquet"))).unwrap();
    }
    let result = run_comparison(&format!("{} --rounds 8 --no-check --seed 73060", directory.path().display()));
    // The six other honest sites reach about -0.1 by themselves.
    let share = get_number(&result, "headroom_share");
    assert!(share > -0.5, "the shared policy is far below the best operator: headroom_share {share}");
}

/// See `journal/bugs/fixed/learner/bug-offline-quarter-beside-poor-explorers.md`.
#[test]
fn policy_beats_the_best_present_operator_without_three_honest_sites() {
    let result = run_comparison(
        "--sites 12 --scale 0.1 --rounds 16 --no-check --scenario poor-exploring --absent 3 --seed 31007",
    );
    let share = get_number(&result, "headroom_share");
    assert!(share > 0.0, "the policy loses to the best present operator: headroom_share {share}");
}

#[test]
fn shared_policy_beats_the_best_operator_in_small_fleets_of_unlike_plants() {
    for seed in 7100..7104 {
        let result = run_comparison(&format!("--form field --sites 6 --scale 0.3 --no-check --seed {seed}"));
        let gain = &result["gain_over_best_plant"];
        assert!(get_number(gain, "mean") > 0.0, "the shared policy loses to the best operator on seed {seed}: {gain}");
    }
}

#[test]
#[should_panic(expected = "below version 0.2.0")]
fn small_standard_fleet_scores_as_well_as_with_version_0_2_0() {
    let share = get_number(&run_comparison("--sites 12 --scale 0.1 --no-check --seed 7100"), "headroom_share");
    // Differences under 0.05 are noise.
    assert!(share > 0.72 - 0.05, "headroom_share {share} is below version 0.2.0's 0.72");
}

/// See `journal/bugs/fixed/learner/bug-decline-after-peak.md`.
#[test]
fn policy_keeps_its_peak_score_without_a_check() {
    for seed in [0, 3] {
        let result = run_comparison(&format!("--form hard --sites 12 --scale 0.1 --no-check --seed {seed}"));
        let peak = result["curve"].as_array().unwrap().iter().filter_map(Value::as_f64).fold(f64::MIN, f64::max);
        let headroom = get_number(&result, "ceiling") - get_number(&result, "best_operator");
        let decline = (peak - get_number(&result, "last_score")) / headroom;
        assert!(decline < 0.05, "the policy ends {decline} of the headroom below its peak on seed {seed}");
    }
}

#[test]
fn task_directory_gives_the_same_run_as_the_fleet_in_memory() {
    let directory = tempfile::tempdir().unwrap();
    let fleet = Fleet::new(FleetSettings { site_count: 4, scale: 0.01, ..FleetSettings::default() }).unwrap();
    fleet.write_directory(directory.path()).unwrap();
    let from_files = run_comparison(&format!("{} {TINY_RUN}", directory.path().display()));
    assert_eq!(
        from_files["episode_scores"],
        run_comparison(&format!("--sites 4 --scale 0.01 {TINY_RUN}"))["episode_scores"]
    );
}

#[test]
fn site_config_describes_its_log() {
    let directory = tempfile::tempdir().unwrap();
    let fleet = Fleet::new(FleetSettings { site_count: 2, scale: 0.01, ..FleetSettings::default() }).unwrap();
    fleet.write_directory(directory.path()).unwrap();
    let arguments = format!("{} --no-check {TINY_RUN}", directory.path().display());
    let expected = run_comparison(&arguments)["episode_scores"].clone();

    // The site logs its supply offset in units of 2 K.
    let (mut log, path) = (fleet.generate_site_log(0), directory.path().join("sites").join(&fleet.sites[0].id));
    log.actions.iter_mut().step_by(log.action_count).for_each(|offset| *offset *= 0.5);
    write_parquet(&fleet.create_task(), &log, &path.with_extension("parquet")).unwrap();
    assert_ne!(run_comparison(&arguments)["episode_scores"], expected);
    fs::write(path.with_extension("toml"), "format.columns.supply_offset.scale = 2").unwrap();
    assert_eq!(run_comparison(&arguments)["episode_scores"], expected);
}

#[test]
fn every_staged_condition_changes_the_result() {
    let compute_score =
        |flags| run_comparison(&format!("--sites 8 --scale 0.005 --no-check {TINY_RUN} {flags}"))["score"].clone();
    let mut scores = vec![compute_score("")];
    for flags in [
        "--scenario byzantine",
        "--scenario low-participation",
        "--scenario slow-best",
        "--noise-critics",
        "--no-reference-log",
        "--pooled",
        "--staleness 1",
        "--form hard",
    ] {
        let score = compute_score(flags);
        assert!(!scores.contains(&score), "{flags} gave an earlier score, {score}");
        scores.push(score);
    }
}

#[test]
fn absent_sites_neither_train_nor_supply_the_best_operator() {
    let run_fleet = |count| run_experiment(&format!("--sites 8 --scale 0.005 --no-check {TINY_RUN} --absent {count}"));
    let [whole, reduced] = [0, 5].map(|count| run_fleet(count).unwrap().remove(0));
    assert_eq!(reduced["sites"].as_array().unwrap().len(), 3);
    assert!(get_number(&reduced, "best_operator") < get_number(&whole, "best_operator"));
    assert!(run_fleet(6).unwrap_err().to_string().contains("only 6 sites"));
}

#[test]
fn cost_change_reaches_the_next_run() {
    let results =
        run_experiment(&format!("--sites 3 --scale 0.01 --nights 3 --change-costs-after 2 {TINY_RUN}")).unwrap();
    assert_eq!(results[0]["best_operator"], results[1]["best_operator"]);
    assert_ne!(results[1]["best_operator"], results[2]["best_operator"]);
    assert!(results[1]["score_before_adaptation"].is_null() && results[2]["score_before_adaptation"].is_number());
}

#[test]
fn single_site_results_are_reused_for_unchanged_sites_only() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = format!("--sites 4 --scale 0.01 --single-site {} {TINY_RUN}", directory.path().display());
    let count_results = || directory.path().read_dir().unwrap().count();
    assert_eq!(run_comparison(&arguments)["best_single_site"], run_comparison(&arguments)["best_single_site"]);
    assert_eq!(count_results(), 4);
    run_comparison(&format!("{arguments} --scenario poor-exploring"));
    assert_eq!(count_results(), 5);
    run_comparison(&format!("{arguments} --seed 1"));
    assert_eq!(count_results(), 9);
}

#[test]
fn field_run_reports_each_estimate_beside_the_truth() {
    let result = run_comparison(
        "--form field --sites 4 --scale 0.3 --with dither --rounds 20 --scenario wrong-unit --poor 1 --alone",
    );
    assert_eq!(result["faulty_sites"], 1);
    for deployment in [&result, &result["alone"]] {
        let sites = deployment["sites"].as_array().unwrap();
        let changes = sites.iter().map(|site| get_number(site, "cost_change_percent"));
        assert_eq!(changes.reduce(f64::max), Some(get_number(deployment, "worst_plant_cost_change_percent")));
        assert!(get_number(deployment, "ceiling_cost_change_percent") < 0.0);
        assert!(get_number(deployment, "cost_change_percent") < -0.2, "{deployment}");
        assert!(get_number(deployment, "worst_plant_cost_change_percent") < 1.0, "{deployment}");
        for site in sites {
            assert_eq!(site["adopted"], get_number(site, "control_percent") > 0.0, "{site}");
        }
    }
}

#[test]
fn plant_without_a_site_policy_has_the_cost_of_its_own_operator() {
    let fleet = FieldFleet::new(FleetSettings { form: Form::Field, site_count: 2, ..Default::default() }).unwrap();
    let evaluation = evaluate_site_policies(&PolicyScorer::from_field_fleet(&fleet), &[None, None]).unwrap();
    assert_eq!((evaluation.score, evaluation.cost_change_percent), (evaluation.own_operators, 0.0));
}

#[test]
fn run_without_a_trained_policy_fails() {
    let error = run_experiment("--sites 2 --scale 0.01 --no-reference-log --rounds 1").unwrap_err();
    assert!(error.to_string().contains("no trained policy"), "{error}");
}

#[test]
fn unknown_setting_is_refused_by_name() {
    let error = run_experiment(r#"--settings {"widht":3}"#).unwrap_err();
    assert!(format!("{error:#}").contains("widht"));
}
