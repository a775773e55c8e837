//! The journal has one record for each step, however the rows arrive, and the budgets are its sum.

use std::fs;
use std::path::Path;

use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use pessimist_import::{Row, RowReader};
use pessimist_supervisor::{
    AdvicePolicy, AdvisorOptions, Decision, FALLBACK_STEP_COUNT, JournaledAdvisor, MeasuredSavings, SavingsEstimator,
    Status, SupervisorState, TrialAssignments, TrialSource, TrialState, read_pause_reason,
};
use rand::prelude::*;
use serde_json::Value;

use crate::files::{install_adopted_policy, read_advised_hours};
use crate::support::*;

const SERIES_NAMES: [&str; 2] = ["north", "south"];

/// How a feed sends the same rows.
#[derive(Clone, Copy, Debug, Default)]
struct Delivery {
    /// The probabilities in each step.
    resend: f64,
    reorder: f64,
    restart: f64,
    /// The rows of this many steps arrive together.
    chunk_step_count: i64,
}

fn list_recorded_steps(path: &Path) -> Vec<(String, i64)> {
    let text = fs::read_to_string(SupervisorState::get_path(path)).unwrap();
    let records = text.lines().skip(1).map(|line| serde_json::from_str::<Value>(line).unwrap());
    let records = records.filter(|record| record["events"].as_array().unwrap().contains(&"step".into()));
    records.map(|record| (record["series"].as_str().unwrap_or("").into(), record["step"].as_i64().unwrap())).collect()
}

/// Runs two loops through violations, gaps, a stop and a loss. Returns each step's decisions and the final accounts.
fn run_feed(scenario_seed: u64, delivery: Delivery) -> (Vec<Decision>, Value) {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("limits.supply.ramp_per_hour = 120", directory.path());
    let options = AdvisorOptions {
        trial: (scenario_seed % 2 == 1).then(create_trial_config),
        supervisor: toml::from_str("loops = ['north', 'south']\nsettling_hours = 2").unwrap(),
        is_shadow: false,
    };
    // An advisor restores the sensor history of its reader.
    let reader = Plant::new("").reader;
    let start_process = || JournaledAdvisor::open_files(&TASK, &reader, &options, &path).unwrap();
    let [mut scenario, mut rng] = [scenario_seed, 100 + scenario_seed].map(StdRng::seed_from_u64);
    let (mut process, mut sent_rows, mut decisions) = (None, Vec::<Row>::new(), Vec::new());
    for step in 0..400 {
        plant.advice_cost = if step > 250 { 3.0 } else { 0.0 };
        plant.stuck_reading = [(2, -1.0), (2, f64::NAN), (4, f64::NAN)].get(scenario.random_range(0..150)).copied();
        let (is_running, has_later_violation) = (!scenario.random_bool(0.01), scenario.random_bool(0.01));
        plant.run_steps(1, |row| {
            if rng.random_bool(delivery.restart) {
                process = None;
            }
            let advisor = process.get_or_insert_with(start_process);
            let delay = 5 * (-row.step_index).rem_euclid(delivery.chunk_step_count.max(1));
            let now = row.timestamp + SignedDuration::from_mins(delay);
            let mut names = SERIES_NAMES;
            if rng.random_bool(delivery.reorder) {
                names.reverse();
            }
            let mut answers = names.map(|name| {
                if rng.random_bool(delivery.resend) {
                    let mut resent_rows = sent_rows[rng.random_range(0..=sent_rows.len())..].to_vec();
                    resent_rows.retain(|earlier| earlier.step_index < row.step_index - 1);
                    resent_rows.shuffle(&mut rng);
                    for mut earlier in resent_rows {
                        // The historian has revised them.
                        (earlier.observation[1], earlier.previous_reward) =
                            (rng.random(), earlier.previous_reward - 1.0);
                        assert_eq!(advisor.decide_row_at(&earlier, now).setpoints, [None]);
                    }
                }
                let row = Row { series: name.into(), is_running, ..row.clone() };
                let decision = advisor.decide_row_at(&row, now);
                if rng.random_bool(delivery.resend) {
                    assert_eq!(advisor.decide_row_at(&row, now), decision);
                }
                sent_rows.push(row.clone());
                if has_later_violation {
                    let timestamp = row.timestamp + SignedDuration::from_mins(2);
                    sent_rows.push(Row { timestamp, ..replace_constraint(&row, -2.0) });
                    assert_eq!(advisor.decide_row_at(sent_rows.last().unwrap(), now).setpoints, [None]);
                }
                decision
            });
            answers.sort_by_key(|decision| decision.series.clone());
            decisions.extend(answers.clone());
            answers[0].clone()
        });
    }
    let stored = SupervisorState::load_file(&path).unwrap();
    assert_eq!(&stored, process.unwrap().get_advisor().get_supervisor_state(), "the journal's sum differs");
    let mut steps = list_recorded_steps(&path);
    steps.sort();
    let first = 20 * STEPS_PER_DAY as i64;
    let expected = SERIES_NAMES.iter().flat_map(|name| (first..first + 400).map(|step| (name.to_string(), step)));
    assert!(steps.into_iter().eq(expected), "a step has no record, or several");
    let is_charged =
        |decision: &Decision| stored.is_advised(&decision.series, decision.timestamp.unwrap().as_microsecond());
    assert!(decisions.iter().all(|decision| decision.reason.is_some() || is_charged(decision)));
    (decisions, serde_json::to_value(stored).unwrap()["series"].take())
}

#[test]
fn chunking_resending_reordering_and_restarts_change_no_decision_and_no_budget() {
    for seed in 0..4 {
        let (expected_decisions, expected_accounts) = run_feed(seed, Delivery::default());
        let has_reason =
            |text| expected_decisions.iter().flat_map(|decision| &decision.reason).any(|reason| reason.contains(text));
        assert!(
            has_reason("comfort")
                && has_reason("the reward fell")
                && count_status(&expected_decisions, Status::Ok) > 50
        );
        let delivery = Delivery { resend: 0.05, reorder: 0.5, restart: 0.05, chunk_step_count: 3 * (seed as i64 + 1) };
        let (decisions, accounts) = run_feed(seed, delivery);
        let difference = decisions.iter().zip(&expected_decisions).find(|(actual, expected)| actual != expected);
        assert_eq!(difference, None, "seed {seed}");
        assert_eq!(accounts, expected_accounts, "seed {seed}");
    }
}

#[test]
fn a_long_journal_is_replaced_by_its_sum() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let mut advisor = open_advisor(&plant.reader, None, &path).unwrap();
    plant.run_steps(20 * STEPS_PER_DAY, |row| advisor.decide_row(row));
    assert!((1000..4096).contains(&list_recorded_steps(&path).len()));
    assert_eq!(&SupervisorState::load_file(&path).unwrap(), advisor.get_advisor().get_supervisor_state());
}

#[test]
fn a_record_that_a_crash_has_cut_or_zeroed_loses_no_other() {
    for tail in [&b"{\"step\":57"[..], b"\0\0\0\0", b"{\"st\0\0\0\"]}\n"] {
        let directory = tempfile::tempdir().unwrap();
        let (mut plant, path) = install_adopted_policy("", directory.path());
        for _ in 0..2 {
            let mut advisor = open_advisor(&plant.reader, None, &path).unwrap();
            assert_eq!(count_status(&plant.run_steps(12, |row| advisor.decide_row(row)), Status::Ok), 12);
            let journal_path = SupervisorState::get_path(&path);
            fs::write(&journal_path, [&fs::read(&journal_path).unwrap(), tail].concat()).unwrap();
            assert_eq!(&SupervisorState::load_file(&path).unwrap(), advisor.get_advisor().get_supervisor_state());
        }
    }
}

#[test]
fn a_late_violation_is_charged_once() {
    let mut plant = Plant::new("");
    let (mut advisor, mut rows) = (plant.create_advisor(&encode_adopted_policy(), None), Vec::new());
    plant.run_steps(20, |row| {
        rows.push(row.clone());
        advisor.decide_row(row)
    });
    for _ in 0..3 {
        advisor.decide_row(&replace_constraint(&rows[17], -1.0));
        assert_eq!(read_allowances(&advisor)[0], 1.0 / 12.0);
    }
    assert_eq!(
        count_status(&plant.run_steps(20, |row| advisor.decide_row(row)), Status::Baseline),
        FALLBACK_STEP_COUNT
    );
}

#[test]
fn history_and_future_rows_get_no_setpoints_and_use_no_budget() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let mut advisor = open_advisor(&plant.reader, Some(&create_trial_config()), &path).unwrap();
    let now = Timestamp::from_second(25 * 86_400 + 7500).unwrap();
    plant.price = 1.2;
    let decisions = plant.run_steps(5 * STEPS_PER_DAY, |row| {
        assert!(advisor.decide_row_at(&shift_row(row, 100_000), now).reason.unwrap().contains("in the future"));
        let is_violated = (72..96).contains(&(row.step_index % STEPS_PER_DAY as i64));
        let violating_row = replace_constraint(row, -1.0 - 0.01 * (row.step_index % 17) as f32);
        advisor.decide_row_at(if is_violated { &violating_row } else { row }, now)
    });
    assert!(decisions.iter().all(|decision| decision.reason.as_ref().unwrap().contains("max_delay_seconds")));
    assert_eq!((read_allowances(advisor.get_advisor()), read_advised_hours(&path)), ([0.0; 4], 0.0));
    assert!(TrialState::load_file(&path).unwrap().unwrap().list_block_end_times().is_empty());
    let decisions = plant.run_steps(2 * STEPS_PER_DAY, |row| advisor.decide_row_at(row, row.timestamp));
    assert!(count_interruptions(&decisions) == 0 && count_status(&decisions, Status::Ok) > 0);
}

#[test]
fn a_step_of_the_clock_shortens_no_fallback_and_hides_no_loss() {
    for shift in [0, 6, 12, 105_120, -2, -12, -288] {
        let directory = tempfile::tempdir().unwrap();
        let (mut plant, path) = install_adopted_policy("", directory.path());
        let mut advisor = open_advisor(&plant.reader, None, &path).unwrap();
        let mut decide_row = |row: Row| advisor.decide_row_at(&row, row.timestamp);
        plant.run_steps(30, |row| decide_row(row.clone()));
        plant.run_steps(1, |row| decide_row(replace_constraint(row, -1.0)));
        let decisions = plant.run_steps(40, |row| decide_row(shift_row(row, shift)));
        // After a setback within the clocks' tolerance, the repeated steps are declined.
        let expected = if shift == -2 { 13 } else { 11 };
        assert_eq!(decisions.iter().position(|decision| decision.status == Status::Ok), Some(expected), "{shift}");
        plant.price = 3.0;
        assert!(count_status(&plant.run_steps(60, |row| decide_row(shift_row(row, shift))), Status::Ok) < 12);
    }
}

#[test]
fn no_sequence_of_wrong_timestamps_gets_advice_that_is_not_charged() {
    for seed in 0..6 {
        let (mut plant, mut rng) = (Plant::new(""), StdRng::seed_from_u64(seed));
        let mut advisor = plant.create_advisor(&encode_adopted_policy(), None);
        let (mut shift, mut advised_step_count, mut violation_count) = (0, 0, 0);
        plant.run_steps(30 * STEPS_PER_DAY, |row| {
            if rng.random_bool(0.002) {
                shift = *[0, -4, -144, -1000, 200, 100_000].choose(&mut rng).unwrap();
            }
            if rng.random_bool(0.002) {
                advisor.decide_row(&shift_row(row, rng.random_range(-2000..2000)));
            }
            violation_count += usize::from(advised_step_count >= 3);
            let row = if advised_step_count >= 3 { replace_constraint(row, -1.0) } else { row.clone() };
            let decision = advisor.decide_row(&shift_row(&row, shift));
            advised_step_count = decision.setpoints[0].map_or(0, |_| advised_step_count + 1);
            decision
        });
        assert!((7 * 12..9 * 12).contains(&violation_count), "seed {seed}: {violation_count}");
    }
}

#[test]
fn no_sequence_of_wrong_timestamps_credits_a_loss() {
    for seed in 0..6 {
        let (mut plant, mut rng, mut shift) = (Plant::new(""), StdRng::seed_from_u64(seed), 0);
        let mut advisor = plant.create_advisor(&encode_adopted_policy(), None);
        plant.advice_cost = 0.6;
        plant.run_steps(28 * STEPS_PER_DAY, |row| {
            if rng.random_bool(0.002) {
                shift = *[0, -4, -144, -1000, 200, 100_000].choose(&mut rng).unwrap();
            }
            if rng.random_bool(0.002) {
                advisor.decide_row(&shift_row(row, rng.random_range(-2000..2000)));
            }
            advisor.decide_row(&shift_row(row, shift))
        });
        // Without the budgets, it is 8%.
        let loss = -plant.true_saving / (28.0 * crate::supervisor::MEAN_DAILY_COST);
        assert!(loss < 0.03, "seed {seed}: {loss}");
    }
}

#[test]
fn shadow_mode_makes_the_same_decisions_and_uses_no_budget() {
    let [(expected, advised_hours), (decisions, shadow_hours)] = [false, true].map(|is_shadow| {
        let directory = tempfile::tempdir().unwrap();
        let (mut plant, path) = install_adopted_policy("", directory.path());
        let options = AdvisorOptions { is_shadow, ..AdvisorOptions::default() };
        let mut advisor = JournaledAdvisor::open_files(&TASK, &plant.reader, &options, &path).unwrap();
        plant.is_following = false;
        let mut decisions = Vec::new();
        for day in 0..25 {
            decisions.extend(plant.run_steps(STEPS_PER_DAY - 7, |row| advisor.decide_row(row)));
            decisions
                .extend(plant.run_steps(1, |row| advisor.decide_row(&Row { previous_reward: -60.0, ..row.clone() })));
            decisions.extend(plant.run_steps(6, |row| advisor.decide_row(&replace_constraint(row, -1.0 - day as f32))));
        }
        assert_eq!(read_pause_reason(&path).unwrap().is_none(), is_shadow);
        (decisions, read_advised_hours(&path))
    });
    assert!(decisions[..5 * STEPS_PER_DAY] == expected[..5 * STEPS_PER_DAY]);
    assert!(count_status(&decisions[20 * STEPS_PER_DAY..], Status::Ok) > 3 * STEPS_PER_DAY);
    assert!(advised_hours > 100.0 && shadow_hours == 0.0);
}

#[test]
fn revoked_advice_is_not_charged_and_no_copy_depends_on_it() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let mut advisor = open_advisor(&plant.reader, None, &path).unwrap();
    let read_copy = || fs::read(SupervisorState::get_path(&path)).unwrap();
    assert_eq!(plant.run_steps(1, |row| advisor.decide_row(row))[0].status, Status::Ok);
    let first_copy = read_copy();
    advisor.revoke_decision();
    plant.run_steps(1, |row| advisor.decide_row(&replace_constraint(row, -1.0)));
    assert_eq!((read_allowances(advisor.get_advisor()), read_advised_hours(&path)), ([0.0; 4], 0.0));
    assert!(SupervisorState::continues_copy(&path, &first_copy));

    plant.run_steps(100, |row| advisor.decide_row(row));
    let later_copy = read_copy();
    fs::write(SupervisorState::get_path(&path), first_copy).unwrap();
    assert!(!SupervisorState::continues_copy(&path, &later_copy));
}

/// Returns a plant whose journal beside the returned policy has an exhausted loss budget.
fn exhaust_loss_budget(directory: &Path) -> (Plant, std::path::PathBuf) {
    let (mut plant, path) = install_adopted_policy("", directory);
    let mut advisor = open_advisor(&plant.reader, None, &path).unwrap();
    plant.advice_cost = 1.0;
    plant.run_steps(3 * STEPS_PER_DAY, |row| advisor.decide_row(row));
    advisor.save_state().unwrap();
    (plant, path)
}

#[test]
fn an_exhausted_budget_and_the_advised_periods_survive_a_new_task_and_lost_monitors() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = exhaust_loss_budget(directory.path());
    let (mut task, advised_hours) = (TASK.clone(), read_advised_hours(&path));
    task.discount = 0.98;
    let mut policy =
        fit_model(&task, &plant.import_log()).derive_site_policy(&create_constant_policy(&task, 110.0)).unwrap();
    policy.verdict.kind = pessimist_site_policy::VerdictKind::Adopted;
    assert!(AdvicePolicy::from_onnx(&policy.to_onnx(), &TASK).is_err());
    fs::write(&path, policy.to_onnx()).unwrap();
    for _ in 0..2 {
        let reader = RowReader::new(&task, &Default::default()).unwrap();
        let mut advisor = JournaledAdvisor::open_files(&task, &reader, &AdvisorOptions::default(), &path).unwrap();
        let decisions = plant.run_steps(STEPS_PER_DAY / 2, |row| advisor.decide_row(row));
        assert!(decisions.iter().all(|decision| decision.reason.as_deref() == Some("the loss budget is spent")));
        fs::write(path.with_extension("monitors.json"), "damaged").unwrap();
    }
    assert_eq!(read_advised_hours(&path), advised_hours);
}

#[test]
fn a_disk_that_is_mounted_late_over_an_earlier_copy_refills_no_budget() {
    let [directory, other_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (mut plant, exhausted_path) = exhaust_loss_budget(other_directory.path());
    let (mut earlier_plant, path) = install_adopted_policy("", directory.path());
    let mut advisor = open_advisor(&plant.reader, None, &path).unwrap();
    earlier_plant.run_steps(100, |row| advisor.decide_row(row));
    assert_eq!(plant.run_steps(2, |row| advisor.decide_row(row))[1].status, Status::Ok);
    fs::copy(SupervisorState::get_path(&exhausted_path), SupervisorState::get_path(&path)).unwrap();
    assert_eq!(
        plant.run_steps(1, |row| advisor.decide_row(row))[0].reason.as_deref(),
        Some("the loss budget is spent")
    );
    assert_eq!(&SupervisorState::load_file(&path).unwrap(), advisor.get_advisor().get_supervisor_state());
}

#[test]
fn the_journal_completes_a_lost_record_of_the_blocks() {
    let (mut plant, directory, config) = (Plant::new(""), tempfile::tempdir().unwrap(), create_trial_config());
    let policy_path = &directory.path().join("policy.onnx");
    fs::write(policy_path, encode_minimum_policy()).unwrap();
    let mut advisor = open_advisor(&plant.reader, Some(&config), policy_path).unwrap();
    plant.run_steps(20 * STEPS_PER_DAY, |row| advisor.decide_row(row));
    let log = plant.import_log();
    let expected = MeasuredSavings::from_log(&log, &TrialState::load_file(policy_path).unwrap().unwrap());
    fs::remove_file(TrialState::get_path(policy_path)).unwrap();
    let source = TrialSource { config: Some(&config), policy_path, site_id: None, start: None };
    let assignments = TrialAssignments::load_files(source, &TASK, &log).unwrap().unwrap();
    assert_eq!(
        SavingsEstimator::fit_log(&log, &assignments, &TimeZone::UTC).unwrap().measure_trial(),
        Some(expected.unwrap())
    );
}

/// Release 0.3.0 wrote the files after 25 days of this plant's trial, and a violation in the last step.
#[test]
fn the_states_of_format_version_1_are_continued() {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let path = directory.path().join("policy.onnx");
    let stored_text = include_str!("stored/supervisor-v1.json");
    let stored: Value = serde_json::from_str(stored_text).unwrap();
    fs::write(&path, encode_minimum_policy()).unwrap();
    fs::write(SupervisorState::get_path(&path), stored_text).unwrap();
    fs::write(TrialState::get_path(&path), include_str!("stored/trial-v2.json")).unwrap();
    let (advised_hours, blocks) = (read_advised_hours(&path), TrialState::load_file(&path).unwrap().unwrap());
    assert!(advised_hours > 400.0);

    plant.run_steps(25 * STEPS_PER_DAY, |_| Decision::decline_row(1, None));
    let mut advisor = open_advisor(&plant.reader, Some(&create_trial_config()), &path).unwrap();
    let decisions = plant.run_steps(FALLBACK_STEP_COUNT, |row| advisor.decide_row(row));
    assert_eq!(count_status(&decisions, Status::Baseline), FALLBACK_STEP_COUNT - 1);
    plant.run_steps(12, |row| advisor.decide_row(row));
    assert!(*plant.deviations.last().unwrap() < -5.0, "the trust region was lost");
    let used_fraction = stored["series"][""]["supervisor"]["margins"][0]["spent_fraction"].as_f64().unwrap();
    assert!(used_fraction > 0.01 && read_allowances(advisor.get_advisor())[0] > 7.0 * used_fraction - 0.01);
    let end_times = TrialState::load_file(&path).unwrap().unwrap().list_block_end_times();
    assert!(read_advised_hours(&path) >= advised_hours && end_times.starts_with(&blocks.list_block_end_times()));
    assert_eq!(fs::read_to_string(path.with_extension("supervisor.v1.json")).unwrap(), stored_text);

    let mut exhausted = stored;
    exhausted["series"][""]["supervisor"]["loss"]["is_spent"] = true.into();
    fs::write(SupervisorState::get_path(&path), exhausted.to_string()).unwrap();
    assert_eq!(read_pause_reason(&path).unwrap().as_deref(), Some("the loss budget is spent"));
}

#[test]
fn a_simulation_that_starts_again_gets_advice_and_changes_no_account() {
    let directory = tempfile::tempdir().unwrap();
    let (_, path) = install_adopted_policy("", directory.path());
    let [expected, replayed] = [(); 2].map(|()| {
        let mut plant = Plant::new("");
        let mut advisor = open_advisor(&plant.reader, None, &path).unwrap();
        let advised_count = count_status(&plant.run_steps(50, |row| advisor.decide_row(row)), Status::Ok);
        (advised_count, SupervisorState::load_file(&path).unwrap())
    });
    assert!(expected.0 == 50 && replayed == expected, "{replayed:?}");
}

#[test]
fn a_renamed_loop_keeps_its_exhausted_budget() {
    for later_loops in ["['north']", "['boiler']", "['north', 'boiler']", "[]"] {
        let directory = tempfile::tempdir().unwrap();
        let (mut plant, path) = install_adopted_policy("", directory.path());
        plant.advice_cost = 1.0;
        let [_, decisions] =
            [("['north']", "north", 3), (later_loops, "boiler", 1)].map(|(loops, series, day_count)| {
                let supervisor = toml::from_str(&format!("loops = {loops}")).unwrap();
                let options = AdvisorOptions { supervisor, ..AdvisorOptions::default() };
                let mut advisor = JournaledAdvisor::open_files(&TASK, &plant.reader, &options, &path).unwrap();
                let decide_row = |row: &Row| advisor.decide_row(&Row { series: series.into(), ..row.clone() });
                plant.run_steps(day_count * STEPS_PER_DAY, decide_row)
            });
        assert_eq!(count_status(&decisions, Status::Ok), 0, "loops = {later_loops}");
    }
}
