//! Whatever the readings, the feed's period, the names and the configs are, the accounts bound a loss and stay readable.

use std::fs;
use std::path::Path;

use pessimist_import::{Row, RowReader, import_columns};
use pessimist_site_policy::VerdictKind;
use pessimist_supervisor::{
    AdvicePolicy, Advisor, AdvisorOptions, Decision, JournaledAdvisor, Status, SupervisorState, read_pause_reason,
};
use pessimist_task::{Log, Task};
use rand::prelude::*;

use crate::files::install_adopted_policy;
use crate::losses::start_with_price;
use crate::supervisor::MEAN_DAILY_COST;
use crate::support::*;

const MARKERS: [f32; 7] = [f32::MIN, f32::MAX, -1e20, -999_999.0, -9999.0, 9999.0, -999.0];
const VIOLATION_REASON: &str = "the violation budget is spent";

fn replace_reward(row: &Row, reward: f32) -> Row {
    Row { previous_reward: reward, settled_rewards: Vec::new(), ..row.clone() }
}

fn count_advised_steps(decisions: &[Decision]) -> usize {
    decisions.iter().filter(|decision| decision.reason.is_none()).count()
}

/// Returns the relative loss of 14 days in which advice costs 20% more.
fn measure_loss(plant: &mut Plant, decide_row: impl FnMut(&Row) -> Decision) -> f64 {
    (plant.advice_cost, plant.true_saving) = (1.2, 0.0);
    plant.run_steps(14 * STEPS_PER_DAY, decide_row);
    -plant.true_saving / (14.0 * MEAN_DAILY_COST)
}

fn create_adopted_policy(task: &Task, log: &Log) -> anyhow::Result<AdvicePolicy> {
    let mut policy = fit_model(task, log).derive_site_policy(&create_constant_policy(task, 110.0))?;
    policy.verdict.kind = VerdictKind::Adopted;
    AdvicePolicy::from_onnx(&policy.to_onnx(), task)
}

#[test]
fn a_run_of_markers_causes_no_long_pause_and_hides_no_later_loss() {
    for (seed, marker) in (0..).zip(MARKERS) {
        let ((mut plant, mut advisor), mut rng) = (start_with_price(1.0), StdRng::seed_from_u64(seed));
        plant.run_steps(rng.random_range(0..STEPS_PER_DAY), |row| advisor.decide_row(row));
        plant.run_until_advice(&mut advisor);
        plant.run_steps(rng.random_range(2..40), |row| advisor.decide_row(&replace_reward(row, marker)));
        plant.run_days(17, &mut advisor);
        assert!(count_advised_steps(&plant.run_days(3, &mut advisor)) > STEPS_PER_DAY, "marker {marker}");
        let loss = measure_loss(&mut plant, |row| advisor.decide_row(row));
        assert!(loss < 0.04, "marker {marker}: {loss}");
    }
}

#[test]
fn any_rewards_gaps_and_names_keep_the_state_readable() {
    for seed in 0..6 {
        let ((mut plant, mut advisor), mut rng) = (start_with_price(1.0), StdRng::seed_from_u64(seed));
        let path = &tempfile::tempdir().unwrap();
        let (path, mut shift, mut series) = (&path.path().join("policy.onnx"), 0, 0);
        for _ in 0..20 {
            let [fault_rate, gap_rate] = [(); 2].map(|()| *[0.0, 0.02, 0.5, 1.0].choose(&mut rng).unwrap());
            let scale = 10_f32.powi(*[-30, 1, 3, 4, 5, 10, 38].choose(&mut rng).unwrap());
            series += usize::from(rng.random_bool(0.2));
            plant.run_steps(100, |row| {
                shift += i64::from(rng.random_bool(gap_rate)) * rng.random_range(0..30);
                let reward =
                    if rng.random_bool(fault_rate) { scale * rng.random_range(-3.0..3.0) } else { row.previous_reward };
                advisor
                    .decide_row(&Row { series: series.to_string(), ..shift_row(&replace_reward(row, reward), shift) })
            });
            advisor.get_supervisor_state().save_file(path).unwrap();
            assert_eq!(&SupervisorState::load_file(path).unwrap(), advisor.get_supervisor_state(), "seed {seed}");
        }
    }
}

/// Returns the used hours of violations and of unreadable constraints, and then the fortnight's and the year's debt.
fn read_usage(path: &Path, series: usize) -> [f64; 4] {
    let state = serde_json::to_value(SupervisorState::load_file(path).unwrap()).unwrap();
    // JSON has no number that is not finite.
    let read_number = |key: &str| state.pointer(&format!("/series/{series}/{key}")).unwrap().as_f64().unwrap();
    ["allowances/0", "allowances/1", "loss/debts/fortnight", "loss/debts/year"].map(read_number)
}

#[test]
fn no_readings_restarts_names_or_settings_lower_what_was_spent() {
    /// The largest refill rate of the two allowances under `SETTINGS`.
    const MAX_REFILL_RATE: f64 = 0.02;
    const SETTINGS: [&str; 5] =
        ["", "settling_hours = 1", "settling_hours = 30", "violation_percent = 1", "unreadable_percent = 1"];
    let mut max_usage = [0.0; 4];
    for seed in 0..6 {
        let (directory, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(seed));
        let (mut plant, path) = install_adopted_policy("", directory.path());
        let (mut shift, mut series, mut earlier_usage) = (0, 0, [0.0, 0.0, 0.0, f64::MIN]);
        for phase in 0..15 {
            let [fault_rate, gap_rate] = [(); 2].map(|()| *[0.0, 0.02, 0.02, 0.5, 1.0].choose(&mut rng).unwrap());
            let scale = 10_f32.powi(*[-30, 1, 2, 3, 5, 38].choose(&mut rng).unwrap());
            let (settings, is_shadow) = (SETTINGS.choose(&mut rng).unwrap(), phase > 0 && rng.random_bool(0.2));
            series += usize::from(!is_shadow && rng.random_bool(0.3));
            let (mut process, start_shift) = (open_process(&path, "", settings, is_shadow), shift);
            let mut decide_row =
                |row: &Row, shift| process.decide_row(&Row { series: series.to_string(), ..shift_row(row, shift) });
            // Only a reward can revise a loss.
            plant.run_steps(1, |row| decide_row(&replace_reward(row, f32::NAN), shift));
            let initial_usage = read_usage(&path, series);
            plant.run_steps(100, |row| {
                shift += i64::from(rng.random_bool(gap_rate)) * rng.random_range(0..12);
                let row = match (rng.random_bool(fault_rate), rng.random_range(0..4)) {
                    (false, _) => row.clone(),
                    (true, 0) => replace_constraint(row, rng.random_range(-3.0..-1.0)),
                    (true, 1) => Row { is_constraint_missing: vec![true], ..replace_constraint(row, f32::NAN) },
                    (true, _) => replace_reward(row, scale * rng.random_range(-3.0..3.0)),
                };
                (0..rng.random_range(0..3)).fold(decide_row(&row, shift), |_, _| decide_row(&row, shift))
            });
            let (usage, refill) =
                (read_usage(&path, series), MAX_REFILL_RATE * (101 + shift - start_shift) as f64 / 12.0);
            for index in 0..4 {
                let is_kept = if index < 2 {
                    usage[index] + refill >= earlier_usage[index]
                } else {
                    initial_usage[index] >= earlier_usage[index]
                };
                assert!(is_kept, "seed {seed}, phase {phase}: {earlier_usage:?}, {initial_usage:?}, {usage:?}");
                max_usage[index] = usage[index].max(max_usage[index]);
            }
            assert!(!is_shadow || usage == earlier_usage, "seed {seed}, phase {phase}");
            earlier_usage = usage;
        }
    }
    assert!(max_usage.iter().all(|&usage| usage > 0.5), "{max_usage:?}");
}

#[test]
fn a_loss_account_that_was_stored_with_nulls_opens_exhausted() {
    let directory = tempfile::tempdir().unwrap();
    let ((_, advisor), path) = (start_with_price(1.0), &directory.path().join("policy.onnx"));
    advisor.get_supervisor_state().save_file(path).unwrap();
    let mut stored: serde_json::Value =
        serde_json::from_slice(&fs::read(SupervisorState::get_path(path)).unwrap()).unwrap();
    stored["series"][""]["loss"]["debts"]["fortnight"].take();
    fs::write(SupervisorState::get_path(path), format!("{stored}\n")).unwrap();
    assert_eq!(read_pause_reason(path).unwrap().as_deref(), Some("the loss budget is spent"));
}

#[test]
fn wrong_rewards_in_the_log_widen_no_budget() {
    for (reward, row_count) in [(-999_999.0, 12), (-999.0, 288), (1e20, 40)] {
        let mut plant = Plant::new("");
        let mut log = plant.import_log();
        log.rewards[3000..3000 + row_count].fill(reward);
        let mut policy = fit_model(&TASK, &log).derive_site_policy(&create_constant_policy(&TASK, 110.0)).unwrap();
        policy.verdict.kind = VerdictKind::Adopted;
        let mut advisor = plant.create_advisor(&policy.to_onnx(), None);
        let loss = measure_loss(&mut plant, |row| advisor.decide_row(row));
        assert!(loss < 0.04, "{row_count} rewards of {reward}: {loss}");
    }
}

#[test]
fn import_drops_a_repeated_marker_in_the_reward() {
    let log = Plant::new("").import_log();
    let copy_column = |index: usize| (0..5000).map(|row| f64::from(log.get_observation(row)[index])).collect();
    let mut rewards: Vec<_> = log.rewards[..5000].iter().map(|&reward| f64::from(reward)).collect();
    rewards[3000..3012].fill(-999_999.0);
    let values: [Vec<_>; 5] = [
        copy_column(0),
        copy_column(1),
        copy_column(2),
        log.actions[..5000].iter().map(|&value| value.into()).collect(),
        rewards,
    ];
    let names = ["load", "flow", "surplus", "supply", "reward"];
    let columns: Vec<_> = names.into_iter().zip(values.iter().map(Vec::as_slice)).collect();
    let (config, times) =
        (toml::from_str("constants.design_temperature = 115").unwrap(), Vec::from_iter((0..5000).map(|row| 300 * row)));
    let (log, _) = import_columns(&TASK, &config, &times, &[], &columns).unwrap();
    let mut rows = log.segments.iter().flat_map(|segment| segment.get_transition_rows());
    assert!(log.count_transitions() > 4900 && rows.all(|row| log.rewards[row] > -100.0));
}

#[test]
fn an_optional_meter_of_the_log_is_needed_live() {
    let task = Task::parse_toml(
        r#"name = "test"
        step_seconds = 300
        discount = 0.9
        observations = [{ name = "load", min = 0, max = 2, role = "disturbance" }]
        actions = [{ name = "supply", min = 40, max = 120 }]
        inputs = [{ name = "fuel", min = 0, max = 99 }, { name = "pump", min = 0, max = 99, optional = true }]
        reward.expression = "-next(fuel) - next(pump)""#,
    )
    .unwrap();
    let names = ["load", "supply", "fuel", "pump"];
    let create_row = |step: usize| {
        let load = 1.0 + 0.5 * (step as f64 / 50.0).sin();
        [load, 70.0 + 20.0 * load, 10.0 * load, load]
    };
    let rows: Vec<_> = (0..20 * STEPS_PER_DAY).map(create_row).collect();
    let short_rows: Vec<_> = rows.iter().map(|&[load, supply, fuel, _]| [load, supply, fuel]).collect();
    let logs = [
        import_rows(&task, &Default::default(), ["load", "supply", "fuel"], &short_rows),
        import_rows(&task, &Default::default(), names, &rows),
    ];
    for (is_logged, is_reported) in [(true, false), (true, true), (false, false)] {
        let mut reader = RowReader::new(&task, &Default::default()).unwrap();
        let mut advisor = Advisor::new(&task, &reader, None).unwrap();
        advisor.set_policy(create_adopted_policy(&task, &logs[usize::from(is_logged)]));
        for step in rows.len()..rows.len() + 20 {
            let tags: Vec<_> = names.into_iter().zip(create_row(step)).take(3 + usize::from(is_reported)).collect();
            let row = reader.push_values(jiff::Timestamp::from_second(300 * step as i64).unwrap(), "", &tags);
            let expected =
                (is_logged && !is_reported).then_some("pump has no reading, although the logged reward includes it");
            assert_eq!(advisor.decide_row(&row).reason.as_deref(), expected);
        }
    }
}

/// Returns a feed that sends each `period`-th row, at a plant that follows each advice until the next.
fn create_sparse_feed(period: i64, mut decide_row: impl FnMut(&Row) -> Decision) -> impl FnMut(&Row) -> Decision {
    let (mut decision, mut settled_rewards) = (Decision::decline_row(1, Some(String::new())), Vec::new());
    let mut sent_load = 0.0;
    move |row| {
        settled_rewards.extend(&row.settled_rewards);
        if row.step_index % period == 0 {
            decision = decide_row(&Row { settled_rewards: std::mem::take(&mut settled_rewards), ..row.clone() });
            sent_load = row.observation[0];
        }
        // The plant holds the offset from its own curve.
        let setpoint = decision.setpoints[0].map(|supply| supply + 20.0 * f64::from(row.observation[0] - sent_load));
        Decision { setpoints: vec![setpoint], ..decision.clone() }
    }
}

#[test]
fn a_sparse_feed_is_charged_by_elapsed_time() {
    for period in [2, 5, 12] {
        let start_plant = || {
            let plant = Plant::new("");
            let advisor = plant.create_advisor(&encode_adopted_policy(), None);
            (plant, advisor)
        };
        let (mut plant, mut advisor) = start_plant();
        let mut feed = create_sparse_feed(period, |row| advisor.decide_row(row));
        let decisions = plant.run_steps(14 * STEPS_PER_DAY, &mut feed);
        assert!(count_advised_steps(&decisions) > 10 * STEPS_PER_DAY, "period {period}: harmless advice was paused");
        let loss = measure_loss(&mut plant, &mut feed);
        assert!(loss < 0.04, "period {period}: {loss}");

        let (mut plant, mut advisor) = start_plant();
        let feed = create_sparse_feed(period, |row| advisor.decide_row(&replace_reward(row, f32::NAN)));
        let count = count_advised_steps(&plant.run_steps(14 * STEPS_PER_DAY, feed));
        assert!(count <= STEPS_PER_DAY + 36, "period {period}: {count} advised steps without a reward");

        let ((mut plant, mut advisor), mut was_advised, mut count) = (start_plant(), false, 0);
        let feed = create_sparse_feed(period, |row| {
            count += i64::from(was_advised) * period;
            let violating_row = replace_constraint(row, -1.0 - 0.01 * (row.step_index % 17) as f32);
            let decision = advisor.decide_row(if was_advised { &violating_row } else { row });
            was_advised = decision.reason.is_none();
            decision
        });
        plant.run_steps(14 * STEPS_PER_DAY, feed);
        assert!(count < 10 * 12, "period {period}: {count} violating steps");
    }
}

fn open_process(path: &Path, plant_text: &str, supervisor_text: &str, is_shadow: bool) -> JournaledAdvisor {
    let config = toml::from_str(&format!("constants.design_temperature = 115\n{plant_text}")).unwrap();
    let options = AdvisorOptions { trial: None, supervisor: toml::from_str(supervisor_text).unwrap(), is_shadow };
    JournaledAdvisor::open_files(&TASK, &RowReader::new(&TASK, &config).unwrap(), &options, path).unwrap()
}

/// Runs the loops `names`, and returns the reason of the last one's last step. With `is_violating`, that loop violates
/// its constraint after each advice.
fn run_loops(plant: &mut Plant, process: &mut JournaledAdvisor, names: &[&str], is_violating: bool) -> Option<String> {
    let mut was_advised = false;
    let decisions = plant.run_steps(if is_violating { 6 * STEPS_PER_DAY } else { 15 }, |row| {
        let (name, others) = names.split_last().unwrap();
        others.iter().for_each(|&other| drop(process.decide_row(&Row { series: other.into(), ..row.clone() })));
        let violating_row = replace_constraint(row, -1.0 - 0.01 * (row.step_index % 17) as f32);
        let row = if is_violating && was_advised { violating_row } else { row.clone() };
        let decision = process.decide_row(&Row { series: name.to_string(), ..row });
        was_advised = decision.reason.is_none();
        decision
    });
    decisions.last().unwrap().reason.clone()
}

#[test]
fn only_a_later_equipment_change_resets_the_accounts() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let first_text = "equipment_changed = 1970-01-05";
    run_loops(&mut plant, &mut open_process(&path, first_text, "", false), &[""], true);
    for (text, is_shadow, is_reset) in [
        ("", false, false),
        (first_text, false, false),
        ("equipment_changed = 1970-01-05\nformat.time_zone = 'America/Chicago'", false, false),
        ("equipment_changed = 1970-01-02", false, false),
        (first_text, false, false),
        ("equipment_changed = 1970-01-10", true, false),
        ("equipment_changed = 1970-01-10", false, true),
    ] {
        run_loops(&mut plant, &mut open_process(&path, text, "", is_shadow), &[""], false);
        let expected = (!is_reset).then_some(VIOLATION_REASON);
        assert_eq!(read_pause_reason(&path).unwrap().as_deref(), expected, "{text:?}, is_shadow {is_shadow}");
    }
}

#[test]
fn a_shadow_process_changes_no_file_of_real_advice() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let mut process = open_process(&path, "", "", false);
    plant.run_steps(3 * STEPS_PER_DAY, |row| process.decide_row(row));
    let read_files =
        || ["supervisor.json", "monitors.json", "trial.json"].map(|name| fs::read(path.with_extension(name)).unwrap());
    let (expected, mut shadow) = (read_files(), open_process(&path, "", "settling_hours = 2", true));
    let decisions = plant.run_steps(100, |row| shadow.decide_row(&replace_constraint(row, -1.0)));
    shadow.save_state().unwrap();
    assert!(count_status(&decisions, Status::Ok) == 0 && read_files() == expected);
}

#[test]
fn a_loop_that_is_renamed_after_a_pause_keeps_its_usage() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let open_loops = |loops: &[&str]| open_process(&path, "", &format!("loops = {loops:?}"), false);
    run_loops(&mut plant, &mut open_loops(&["south", "old"]), &["south", "old"], false);
    run_loops(&mut plant, &mut open_loops(&["south", "north"]), &["south", "north"], true);
    // Each entry has the loops during the pause, the later ones, and the new name.
    for (paused_loops, loops, name) in [
        (&["south", "north"][..], &["south", "north-1"][..], "north-1"),
        (&["south"], &["south", "old"], "old"),
        (&["south", "old"], &["south", "old", "north-2"], "north-2"),
        (&["south"], &["south"], "undeclared"),
        (&["south"], &["south", "north-3"], "north-3"),
    ] {
        let reason = run_loops(&mut plant, &mut open_loops(paused_loops), &["south"], false);
        assert_ne!(reason.as_deref(), Some(VIOLATION_REASON));
        let reason = run_loops(&mut plant, &mut open_loops(loops), &["south", name], false);
        assert_eq!(reason.as_deref(), Some(VIOLATION_REASON), "{name}");
    }
}

#[test]
fn an_undeclared_loop_that_is_renamed_beside_another_keeps_its_usage() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let mut process = open_process(&path, "", "", false);
    run_loops(&mut plant, &mut process, &["south", "old"], false);
    run_loops(&mut plant, &mut process, &["south", "north"], true);
    for name in ["north-1", "old"] {
        assert_ne!(run_loops(&mut plant, &mut process, &["south"], false).as_deref(), Some(VIOLATION_REASON));
        let reason = run_loops(&mut plant, &mut process, &["south", name], false);
        assert_eq!(reason.as_deref(), Some(VIOLATION_REASON), "{name}");
    }
}

#[test]
fn a_start_without_a_lease_keeps_the_trust_region() {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let (path, trial) = (directory.path().join("policy.onnx"), create_trial_config());
    fs::write(&path, encode_minimum_policy()).unwrap();
    let read_region = || {
        let text = fs::read(path.with_extension("monitors.json")).unwrap();
        serde_json::from_slice::<serde_json::Value>(&text).unwrap()["series"][""]["supervisor"]["region"].take()
    };
    let [expected, actual] = [None, Some("no lease")].map(|problem| {
        let process = open_advisor(&plant.reader, Some(&trial), &path).unwrap();
        let mut process = process.with_lease_check(move || problem.map(String::from));
        let decisions = plant.run_steps(STEPS_PER_DAY, |row| process.decide_row(row));
        assert_eq!(count_advised_steps(&decisions) > 0, problem.is_none());
        process.save_state().unwrap();
        read_region()
    });
    assert_eq!(actual, expected);
}

/// Returns the fraction of 100 days in which the loss budget is spent, and the largest relative loss of 14 days. An
/// unlogged load moves the cost by a sixth with a time constant of 12 hours, also in the log.
fn run_with_unlogged_load(seed: u64, advice_cost: f64) -> [f64; 2] {
    let (mut rng, mut load, retention) = (StdRng::seed_from_u64(seed), 0.0_f32, (-1.0_f32 / 144.0).exp());
    let mut draw_load = move || {
        load = retention * load + (3.0 * (1.0 - retention * retention)).sqrt() * rng.random_range(-1.0..1.0);
        load
    };
    let mut plant = Plant::new("");
    let mut log = plant.import_log();
    log.rewards.iter_mut().for_each(|reward| *reward -= draw_load());
    let mut advisor = Advisor::new(&TASK, &plant.reader, None).unwrap();
    advisor.set_policy(create_adopted_policy(&TASK, &log));
    plant.advice_cost = advice_cost;
    let (mut paused_count, mut savings) = (0, vec![0.0]);
    for _ in 0..100 {
        let decisions = plant.run_steps(STEPS_PER_DAY, |row| {
            advisor.decide_row(&replace_reward(row, row.previous_reward - draw_load()))
        });
        paused_count +=
            decisions.iter().filter(|decision| decision.reason.as_deref() == Some("the loss budget is spent")).count();
        savings.push(plant.true_saving);
    }
    let max_loss = savings.windows(15).map(|days| days[0] - days[14]).fold(0.0, f64::max);
    [paused_count as f64 / (100 * STEPS_PER_DAY) as f64, max_loss / (14.0 * MEAN_DAILY_COST)]
}

/// See `journal/bugs/open/bug-reference-error-pauses-harmless-advice.md`.
#[test]
#[should_panic(expected = "harmless advice was paused")]
fn an_unlogged_load_pauses_little_harmless_advice() {
    let fraction = (0..3).map(|seed| run_with_unlogged_load(seed, 0.0)[0]).sum::<f64>() / 3.0;
    assert!(fraction < 0.05, "harmless advice was paused in a fraction {fraction} of the steps");
}

#[test]
fn an_unlogged_load_hides_no_loss() {
    for seed in 0..4 {
        let [_, loss] = run_with_unlogged_load(seed, 0.6);
        assert!(loss < 0.07, "seed {seed}: {loss}");
    }
}

#[test]
fn fouling_stays_within_the_budgets() {
    let ((mut plant, mut advisor), mut fouling, mut loss) = (start_with_price(1.0), [0.0; 2], 0.0);
    plant.run_steps(42 * STEPS_PER_DAY, |row| {
        // Advice saves 2% at once, and fouls the plant by up to 14% with a time constant of two days.
        let decision = advisor.decide_row(&replace_reward(row, row.previous_reward - fouling[1]));
        let share = f32::from(decision.reason.is_none());
        fouling[0] += (share - fouling[0]) / (2 * STEPS_PER_DAY) as f32;
        fouling[1] = 6.0 * (0.14 * fouling[0] - 0.02 * share);
        loss += f64::from(fouling[1]) / (42.0 * MEAN_DAILY_COST);
        decision
    });
    assert!(loss < 0.05, "fouling has lost a fraction {loss} of the cost");
}

#[test]
fn the_files_that_root_writes_belong_to_the_directorys_owner() {
    use std::os::unix::fs::{MetadataExt, chown};
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    // Only root can give a file away, and any other user owns the directory already.
    let expected = if fs::metadata(&path).unwrap().uid() == 0 { 65534 } else { fs::metadata(&path).unwrap().uid() };
    [directory.path(), &path].into_iter().for_each(|path| chown(path, Some(expected), None).unwrap());
    let mut process = open_advisor(&plant.reader, Some(&create_trial_config()), &path).unwrap();
    plant.run_steps(2, |row| process.decide_row(row));
    let owners = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().metadata().unwrap().uid());
    assert_eq!(owners.collect::<Vec<_>>(), [expected; 6]);
}

#[test]
fn a_price_that_fell_in_shadow_mode_hides_no_loss() {
    for earlier_day_count in [0, 4] {
        let directory = tempfile::tempdir().unwrap();
        let (mut plant, path) = install_adopted_policy("", directory.path());
        let mut process = open_process(&path, "", "", false);
        plant.run_steps(earlier_day_count * STEPS_PER_DAY, |row| process.decide_row(row));
        (plant.price, plant.is_following, process) = (0.6, false, open_process(&path, "", "", true));
        plant.run_steps(3 * STEPS_PER_DAY, |row| process.decide_row(row));
        (plant.is_following, process) = (true, open_process(&path, "", "", false));
        (plant.advice_cost, plant.true_saving) = (3.0, 0.0);
        let decisions = plant.run_steps(14 * STEPS_PER_DAY, |row| process.decide_row(row));
        let loss = -plant.true_saving / (14.0 * plant.price * MEAN_DAILY_COST);
        assert!(count_advised_steps(&decisions[..STEPS_PER_DAY]) > 0);
        assert!(loss < 0.04, "after {earlier_day_count} days of advice: {loss}");
    }
}

#[test]
fn a_sensor_that_froze_in_shadow_mode_stays_frozen_in_real_advice() {
    for earlier_step_count in [0, 50] {
        let directory = tempfile::tempdir().unwrap();
        let (mut plant, path) = install_adopted_policy("", directory.path());
        let run_process = |plant: &mut Plant, is_shadow, step_count| {
            plant.use_task(&TASK);
            let options = AdvisorOptions { is_shadow, ..AdvisorOptions::default() };
            let mut process = JournaledAdvisor::open_files(&TASK, &plant.reader, &options, &path).unwrap();
            let decisions = plant.run_steps(step_count, |row| process.decide_row(row));
            process.save_state().unwrap();
            decisions
        };
        run_process(&mut plant, false, earlier_step_count);
        plant.is_following = false;
        run_process(&mut plant, true, 100);
        plant.stuck_reading = Some((2, 12.05));
        assert_eq!(run_process(&mut plant, true, STEPS_PER_DAY).last().unwrap().status, Status::Declined);
        assert_eq!(count_status(&run_process(&mut plant, false, 50), Status::Declined), 50);
    }
}

#[test]
fn two_outages_are_no_sparse_feed() {
    for row_count in 1..4 {
        let (mut plant, mut advisor) = start_with_price(1.0);
        plant.run_until_advice(&mut advisor);
        for _ in 0..2 {
            plant.run_steps(48, |_| Decision::decline_row(1, None));
            plant.run_steps(row_count, |row| advisor.decide_row(row));
        }
        let [.., unknown_hours, _] = read_allowances(&advisor);
        assert!(unknown_hours < 0.5, "{row_count} rows between the outages: {unknown_hours} hours");
        assert_eq!(advisor.get_supervisor_state().get_pause_reason(), None);
    }
}

#[test]
fn two_markers_within_the_settling_time_cause_no_long_pause() {
    for distance in [14, 30, 55] {
        let (mut plant, mut advisor) = start_with_price(1.0);
        plant.run_until_advice(&mut advisor);
        for step_count in [distance - 1, 17 * STEPS_PER_DAY] {
            plant.run_steps(1, |row| advisor.decide_row(&replace_reward(row, -20_000.0)));
            plant.run_steps(step_count, |row| advisor.decide_row(row));
        }
        assert!(count_advised_steps(&plant.run_days(3, &mut advisor)) > STEPS_PER_DAY, "{distance} steps apart");
    }
}
