use std::fs;
use std::path::{Path, PathBuf};

use jiff::Timestamp;
use pessimist_import::Row;
use pessimist_site_policy::VerdictKind;
use pessimist_supervisor::{
    FALLBACK_STEP_COUNT, JournaledAdvisor, Status, SupervisorState, TrialConfig, TrialState, read_live_problem,
    read_pause_reason, record_resumption,
};

use crate::support::*;

#[test]
fn a_running_advisor_follows_a_release_a_rollback_and_a_withdrawal() {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let path = directory.path().join("policy.onnx");
    let mut advisor = open_advisor(&plant.reader, None, &path).unwrap();
    let mut get_status = || plant.run_steps(1, |row| advisor.decide_row(row))[0].status;
    assert_eq!(get_status(), Status::Baseline);
    for (bytes, expected) in [
        (encode_site_policy(110.0, VerdictKind::Adopted, 1), Status::Ok),
        (encode_site_policy(110.0, VerdictKind::Vetoed, 2), Status::Baseline),
        (b"damaged".to_vec(), Status::Declined),
        (encode_site_policy(110.0, VerdictKind::Adopted, 1), Status::Ok),
    ] {
        fs::write(&path, bytes).unwrap();
        assert_eq!(get_status(), expected);
    }
    fs::remove_file(&path).unwrap();
    assert_eq!(get_status(), Status::Baseline);
}

#[test]
fn a_running_advisor_follows_a_withdrawal_that_leaves_the_policy_file() {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let [path, hold_path] = ["policy.onnx", "hold.json"].map(|name| directory.path().join(name));
    fs::write(&path, encode_site_policy(110.0, VerdictKind::Adopted, 1)).unwrap();
    let checked_path = hold_path.clone();
    let advisor = open_advisor(&plant.reader, None, &path).unwrap();
    let mut advisor = advisor.with_lease_check(move || checked_path.exists().then(|| "withdrawn".into()));
    let mut get_status = || plant.run_steps(1, |row| advisor.decide_row(row))[0].status;
    assert_eq!(get_status(), Status::Ok);
    fs::write(&hold_path, "").unwrap();
    // The interval of the withdrawal check.
    std::thread::sleep(std::time::Duration::from_millis(100));
    assert_eq!(get_status(), Status::Baseline);
}

#[test]
fn a_trial_keeps_its_offsets_through_a_crash() {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let (path, config) = (directory.path().join("policy.onnx"), create_trial_config());
    fs::write(&path, encode_minimum_policy()).unwrap();
    let start_process = |plant: &Plant| open_advisor(&plant.reader, Some(&config), &path);
    let mut advisor = start_process(&plant).unwrap();
    plant.run_steps(15 * STEPS_PER_DAY, |row| advisor.decide_row(row));
    plant.run_steps(1, |row| advisor.decide_row_at(row, row.timestamp));
    assert!(format!("{:#}", start_process(&plant).err().unwrap()).contains("another process advises"));
    drop(advisor);

    let mut advisor = start_process(&plant).unwrap();
    let decisions = plant.run_steps(STEPS_PER_DAY, |row| advisor.decide_row(row));
    let deviations = &plant.deviations[plant.deviations.len() - STEPS_PER_DAY..];
    assert!(deviations.iter().sum::<f64>() / (count_status(&decisions, Status::Ok) as f64) < -6.0);
    drop(advisor);

    fs::write(TrialState::get_path(&path), r#"{"format_version": 3}"#).unwrap();
    assert!(format!("{:#}", start_process(&plant).err().unwrap()).contains("format_version is 3"));
}

#[test]
fn a_fallback_and_an_exhausted_budget_survive_a_crash() {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let path = directory.path().join("policy.onnx");
    fs::write(&path, encode_site_policy(110.0, VerdictKind::Adopted, 1)).unwrap();
    let run_process = |plant: &mut Plant, step_count| {
        let mut advisor = open_advisor(&plant.reader, None, &path).unwrap();
        plant.run_steps(step_count, |row| advisor.decide_row(row))
    };
    plant.stuck_reading = Some((2, -1.0));
    run_process(&mut plant, 1);
    plant.stuck_reading = None;
    assert_eq!(count_status(&run_process(&mut plant, 20), Status::Baseline), FALLBACK_STEP_COUNT - 1);

    plant.advice_cost = 1.0;
    run_process(&mut plant, 2 * STEPS_PER_DAY);
    assert_eq!(run_process(&mut plant, 1)[0].reason.as_deref(), Some("the loss budget is spent"));
}

/// Runs `use_disk`, hides its directory, and returns an advisor that started before the directory came back.
fn open_before_mount(
    plant: &mut Plant,
    path: &Path,
    trial: Option<&TrialConfig>,
    use_disk: impl FnOnce(&mut Plant, JournaledAdvisor),
) -> JournaledAdvisor {
    let (directory, hidden_directory) = (path.parent().unwrap(), path.parent().unwrap().with_extension("hidden"));
    let advisor = open_advisor(&plant.reader, trial, path).unwrap();
    use_disk(plant, advisor);
    fs::rename(directory, &hidden_directory).unwrap();
    let mut advisor = open_advisor(&plant.reader, trial, path).unwrap();
    plant.run_steps(2, |row| advisor.decide_row(row));
    fs::remove_dir_all(directory).unwrap();
    fs::rename(&hidden_directory, directory).unwrap();
    advisor
}

#[test]
fn a_disk_that_is_mounted_late_keeps_its_trial_its_fallback_and_its_lock() {
    let (mut plant, directory, config) = (Plant::new(""), tempfile::tempdir().unwrap(), create_trial_config());
    let path = directory.path().join("released/policy.onnx");
    let list_blocks = || TrialState::load_file(&path).unwrap().unwrap().list_block_end_times();
    let mut expected = Vec::new();
    let mut advisor = open_before_mount(&mut plant, &path, Some(&config), |plant, mut advisor| {
        fs::write(&path, encode_minimum_policy()).unwrap();
        plant.run_steps(3 * STEPS_PER_DAY, |row| advisor.decide_row(row));
        while plant.run_steps(1, |row| advisor.decide_row(row))[0].status == Status::Ok {}
        while plant.run_steps(1, |row| advisor.decide_row(row))[0].status != Status::Ok {}
        plant.stuck_reading = Some((2, -1.0));
        plant.run_steps(1, |row| advisor.decide_row(row));
        plant.stuck_reading = None;
        expected = list_blocks();
    });
    let decisions = plant.run_steps(FALLBACK_STEP_COUNT, |row| advisor.decide_row(row));
    assert_eq!(list_blocks(), expected);
    assert_eq!(count_status(&decisions, Status::Baseline), FALLBACK_STEP_COUNT - 1);
    assert!(open_advisor(&plant.reader, Some(&config), &path).is_err());
}

#[test]
fn a_disk_that_is_mounted_late_keeps_its_trust_region() {
    let (mut plant, directory, config) = (Plant::new(""), tempfile::tempdir().unwrap(), create_trial_config());
    let path = directory.path().join("released/policy.onnx");
    let mut advisor = open_before_mount(&mut plant, &path, Some(&config), |plant, mut advisor| {
        fs::write(&path, encode_minimum_policy()).unwrap();
        plant.run_steps(15 * STEPS_PER_DAY, |row| advisor.decide_row(row));
        advisor.save_state().unwrap();
    });
    let decisions = plant.run_steps(STEPS_PER_DAY, |row| advisor.decide_row(row));
    let deviations = &plant.deviations[plant.deviations.len() - STEPS_PER_DAY..];
    assert!(deviations.iter().sum::<f64>() / (count_status(&decisions, Status::Ok) as f64) < -6.0);
}

#[test]
fn earlier_copies_of_the_states_take_nothing_from_a_running_trial() {
    let (mut plant, directory, config) = (Plant::new(""), tempfile::tempdir().unwrap(), create_trial_config());
    let path = directory.path().join("policy.onnx");
    fs::write(&path, encode_minimum_policy()).unwrap();
    let mut advisor = open_advisor(&plant.reader, Some(&config), &path).unwrap();
    let paths = [SupervisorState::get_path(&path), TrialState::get_path(&path)];
    let read_files = || paths.clone().map(|path| fs::read(path).unwrap());
    plant.run_steps(STEPS_PER_DAY, |row| advisor.decide_row(row));
    let copies = read_files();
    plant.run_steps(2 * STEPS_PER_DAY, |row| advisor.decide_row(row));
    advisor.save_state().unwrap();
    let read_states = || (SupervisorState::load_file(&path).unwrap(), TrialState::load_file(&path).unwrap());
    let expected = read_states();
    paths.iter().zip(copies).for_each(|(path, copy)| fs::write(path, copy).unwrap());
    advisor.save_state().unwrap();
    assert!(read_states() == expected);
}

#[test]
fn a_disk_that_is_mounted_late_keeps_a_frozen_sensor() {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let path = directory.path().join("released/policy.onnx");
    let mut advisor = open_before_mount(&mut plant, &path, None, |plant, mut advisor| {
        fs::write(&path, encode_site_policy(110.0, VerdictKind::Adopted, 1)).unwrap();
        plant.run_steps(100, |row| advisor.decide_row(row));
        plant.stuck_reading = Some((1, 45.5));
        plant.run_steps(100, |row| advisor.decide_row(row));
        advisor.save_state().unwrap();
    });
    for decision in plant.run_steps(100, |row| advisor.decide_row(row)) {
        assert!(decision.reason.as_ref().unwrap().starts_with("flow is frozen at 45.5;"), "{decision:?}");
    }
    plant.stuck_reading = None;
    assert_eq!(plant.run_steps(20, |row| advisor.decide_row(row))[19].status, Status::Ok);
}

#[test]
fn a_trial_with_other_blocks_can_be_moved_away_and_does_not_replace_the_new_one() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let (trial_path, backup_path) = (TrialState::get_path(&path), directory.path().join("backup"));
    let list_blocks = || TrialState::load_file(&path).unwrap().unwrap().list_block_end_times();
    let mut advisor = open_advisor(&plant.reader, Some(&create_trial_config()), &path).unwrap();
    plant.run_steps(2 * STEPS_PER_DAY, |row| advisor.decide_row(row));
    drop(advisor);

    let config = TrialConfig { block_hours: Some(6.0), ..create_trial_config() };
    let mut advisor = open_advisor(&plant.reader, Some(&config), &path).unwrap();
    let reason = plant.run_steps(1, |row| advisor.decide_row(row)).remove(0).reason.unwrap();
    assert!(reason.contains("away to start a new trial"), "{reason}");
    fs::rename(&trial_path, &backup_path).unwrap();
    advisor.save_state().unwrap();
    assert!(!trial_path.exists());
    assert!(count_status(&plant.run_steps(2 * STEPS_PER_DAY, |row| advisor.decide_row(row)), Status::Ok) > 0);

    let (expected, backup) = (list_blocks(), fs::read(&backup_path).unwrap());
    assert!(expected.len() <= 9, "{expected:?}");
    fs::rename(&backup_path, &trial_path).unwrap();
    advisor.save_state().unwrap();
    assert_eq!(list_blocks(), expected);
    assert!(fs::read_dir(&directory).unwrap().any(|entry| fs::read(entry.unwrap().path()).unwrap() == backup));
    assert!(count_status(&plant.run_steps(2 * STEPS_PER_DAY, |row| advisor.decide_row(row)), Status::Ok) > 0);
}

#[test]
fn a_trial_records_no_block_while_its_states_cannot_be_stored() {
    for decide_row in [JournaledAdvisor::decide_row, |advisor: &mut JournaledAdvisor, row: &Row| {
        advisor.decide_row_at(row, row.timestamp)
    }] {
        let directory = tempfile::tempdir().unwrap();
        let (mut plant, path) = install_adopted_policy("", directory.path());
        let count_blocks = || TrialState::load_file(&path).unwrap().unwrap().list_block_end_times().len();
        let mut advisor = open_advisor(&plant.reader, Some(&create_trial_config()), &path).unwrap();
        plant.run_steps(1, |row| advisor.decide_row_at(row, row.timestamp));
        plant.run_steps(STEPS_PER_DAY, |row| decide_row(&mut advisor, row));
        let (block_count, advised_hours) = (count_blocks(), read_advised_hours(&path));
        let state_path = SupervisorState::get_path(&path);
        fs::remove_file(&state_path).unwrap();
        fs::create_dir(&state_path).unwrap();
        let decisions = plant.run_steps(2 * STEPS_PER_DAY, |row| decide_row(&mut advisor, row));
        assert_eq!(count_status(&decisions, Status::Declined), decisions.len());
        fs::remove_dir(&state_path).unwrap();
        advisor.save_state().unwrap();
        assert_eq!((count_blocks(), read_advised_hours(&path)), (block_count, advised_hours));
        plant.run_steps(3 * STEPS_PER_DAY, |row| decide_row(&mut advisor, row));
        assert!(count_blocks() > block_count);
    }
}

#[test]
fn a_failed_save_at_the_start_of_each_block_drops_no_block() {
    let [expected, actual] = [false, true].map(|has_failures| {
        let directory = tempfile::tempdir().unwrap();
        let (mut plant, path) = install_adopted_policy("", directory.path());
        let config = TrialConfig { block_hours: Some(6.0), ..create_trial_config() };
        let mut advisor = open_advisor(&plant.reader, Some(&config), &path).unwrap();
        let (state_path, steps_per_block) = (SupervisorState::get_path(&path), STEPS_PER_DAY / 4);
        plant.run_steps(steps_per_block, |row| advisor.decide_row_at(row, row.timestamp));
        for _ in 0..8 {
            if has_failures {
                fs::remove_file(&state_path).unwrap();
                fs::create_dir(&state_path).unwrap();
            }
            plant.run_steps(1, |row| advisor.decide_row(row));
            if has_failures {
                fs::remove_dir(&state_path).unwrap();
            }
            plant.run_steps(steps_per_block - 1, |row| advisor.decide_row(row));
        }
        TrialState::load_file(&path).unwrap().unwrap().list_block_end_times()
    });
    assert!(expected.len() >= 8, "{expected:?}");
    assert_eq!(actual, expected);
}

#[test]
fn a_lasting_sensor_fault_is_reported_without_its_reading() {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let path = directory.path().join("policy.onnx");
    fs::write(&path, encode_site_policy(110.0, VerdictKind::Adopted, 1)).unwrap();
    let mut advisor = open_advisor(&plant.reader, None, &path).unwrap();
    let expected = "live advice is declined because of the readings of load";
    for (stuck_reading, expected) in [(None, None), (Some((0, 0.61)), Some(expected)), (None, None)] {
        plant.stuck_reading = stuck_reading;
        plant.run_steps(STEPS_PER_DAY, |row| advisor.decide_row(row));
        advisor.save_state().unwrap();
        assert_eq!(read_live_problem(&path).unwrap().as_deref(), expected);
    }
}

/// Returns the plant and the path of an adopted policy in `directory`.
pub fn install_adopted_policy(config_text: &str, directory: &Path) -> (Plant, PathBuf) {
    let path = directory.join("policy.onnx");
    fs::write(&path, encode_site_policy(110.0, VerdictKind::Adopted, 1)).unwrap();
    (Plant::new(config_text), path)
}

/// Returns the total duration of the stored advised periods.
pub fn read_advised_hours(path: &Path) -> f64 {
    let state = serde_json::to_value(SupervisorState::load_file(path).unwrap()).unwrap();
    let periods = state["advised_periods"][""].as_array().into_iter().flatten();
    periods.map(|period| (period["end"].as_f64().unwrap() - period["start"].as_f64().unwrap()) / 3.6e9).sum()
}

#[test]
fn the_extension_of_a_fallback_survives_a_crash() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let mut run_process = |stuck_reading, step_count| {
        let mut advisor = open_advisor(&plant.reader, None, &path).unwrap();
        plant.stuck_reading = stuck_reading;
        plant.run_steps(step_count, |row| advisor.decide_row(row))
    };
    run_process(Some((2, -1.0)), 5);
    assert_eq!(count_status(&run_process(None, 20), Status::Baseline), FALLBACK_STEP_COUNT - 1);
}

#[test]
fn a_ramp_moves_once_in_a_step_with_a_crash() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("limits.supply.ramp_per_hour = 12", directory.path());
    let mut supply = 100.0;
    for times in [[0, 290, 300], [310, 320, 330]] {
        let mut advisor = open_advisor(&plant.reader, None, &path).unwrap();
        for seconds in times {
            let values = [("load", 0.6), ("flow", 60.0), ("surplus", 12.0), ("supply", supply)];
            let row = plant.reader.push_values(Timestamp::from_second(30 * 86_400 + seconds).unwrap(), "", &values);
            supply = advisor.decide_row_at(&row, row.timestamp).setpoints[0].unwrap();
        }
        assert_eq!(supply, 98.0);
    }
}

#[test]
fn processes_with_one_policy_share_its_journal() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let reader = plant.reader.clone();
    let start_process = || open_advisor(&reader, None, &path).unwrap();
    let (mut first, mut second, mut observer) = (start_process(), start_process(), start_process());
    plant.run_steps(STEPS_PER_DAY, |row| first.decide_row(row));
    drop(first);
    let hours = read_advised_hours(&path);
    plant.run_steps(2 * STEPS_PER_DAY, |row| second.decide_row(row));
    second.save_state().unwrap();
    assert!(hours >= 12.0 && read_advised_hours(&path) >= hours + 40.0, "{hours} {}", read_advised_hours(&path));

    // A restart of the first process gets the lock again, and its exhausted budget outlasts the others' saves.
    let mut first = start_process();
    plant.advice_cost = 1.0;
    plant.run_steps(2 * STEPS_PER_DAY, |row| first.decide_row(row));
    drop(first);
    for advisor in [&mut second, &mut observer] {
        advisor.save_state().unwrap();
        assert_eq!(read_pause_reason(&path).unwrap().as_deref(), Some("the loss budget is spent"));
    }
}

/// Decides a current row of `series`, at `seconds` after day 30.
fn decide_series_row(
    plant: &mut Plant,
    advisor: &mut JournaledAdvisor,
    series: &str,
    seconds: i64,
    surplus: f64,
) -> Status {
    let noise = 1e-5 * seconds as f64;
    let values = [("load", 0.6 + noise), ("flow", 60.0 + noise), ("surplus", surplus + noise), ("supply", 100.0)];
    let row = plant.reader.push_values(Timestamp::from_second(30 * 86_400 + seconds).unwrap(), series, &values);
    advisor.decide_row_at(&row, row.timestamp).status
}

#[test]
fn a_second_process_keeps_the_fallback_that_the_first_has_stored() {
    for (series, seconds) in [("south", 300), ("north", 0), ("north", 320), ("north", 600)] {
        let directory = tempfile::tempdir().unwrap();
        let (mut plant, path) = install_adopted_policy("", directory.path());
        let reader = plant.reader.clone();
        let start_process = || open_advisor(&reader, None, &path).unwrap();
        let mut first = start_process();
        assert_eq!(decide_series_row(&mut plant, &mut first, "north", 0, 12.0), Status::Ok);
        let mut second = start_process();
        decide_series_row(&mut plant, &mut first, "north", 300, -1.0);
        drop(first);
        decide_series_row(&mut plant, &mut second, series, seconds, 12.0);
        second.save_state().unwrap();
        let status = decide_series_row(&mut plant, &mut start_process(), "north", 900, 12.0);
        assert_eq!(status, Status::Baseline, "{series} {seconds}");
    }
}

/// Returns the advised offset after a restart, at a plant whose trial had reached a large one.
fn restart_established_trial(trial: &TrialConfig, change_files: impl FnOnce(&mut Plant, &Path)) -> Option<f64> {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let path = directory.path().join("policy.onnx");
    fs::write(&path, encode_minimum_policy()).unwrap();
    let mut advisor = open_advisor(&plant.reader, Some(&create_trial_config()), &path).unwrap();
    plant.run_steps(25 * STEPS_PER_DAY, |row| advisor.decide_row(row));
    assert!(plant.summarize_last_days().0 < -5.0);
    advisor.save_state().unwrap();
    drop(advisor);
    change_files(&mut plant, &path);
    let mut advisor = open_advisor(&plant.reader, Some(trial), &path).unwrap();
    let is_advised =
        (0..3 * STEPS_PER_DAY).any(|_| plant.run_steps(1, |row| advisor.decide_row(row))[0].reason.is_none());
    plant.deviations.last().copied().filter(|_| is_advised)
}

#[test]
fn without_an_amplitude_only_the_site_policy_acts() {
    assert_eq!(restart_established_trial(&toml::from_str("amplitude = {}").unwrap(), |_, _| {}), None);
}

#[test]
fn a_local_withdrawal_ends_the_offsets_also_while_no_advice_runs() {
    for observed_step_count in [1, 0] {
        let offset = restart_established_trial(&create_trial_config(), |plant, path| {
            // `policy withdraw` removes the file, and `policy resume` installs it again.
            fs::remove_file(path).unwrap();
            for _ in 0..observed_step_count {
                let mut advisor = open_advisor(&plant.reader, Some(&create_trial_config()), path).unwrap();
                plant.run_steps(1, |row| advisor.decide_row(row));
                advisor.save_state().unwrap();
            }
            record_resumption(path).unwrap();
            fs::write(path, encode_minimum_policy()).unwrap();
        });
        assert!(offset.unwrap().abs() < 2.2, "observed_step_count {observed_step_count}: {offset:?}");
    }
}

#[test]
fn a_held_setpoint_follows_a_plant_operator_a_restart_and_a_veto() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("limits.supply.ramp_per_hour = 12", directory.path());
    let mut request_supply = |seconds: i64, supply: f64| {
        let mut advisor = open_advisor(&plant.reader, None, &path).unwrap();
        let values = [("load", 0.6), ("flow", 60.0), ("surplus", 12.0), ("supply", supply)];
        let row = plant.reader.push_values(Timestamp::from_second(30 * 86_400 + seconds).unwrap(), "", &values);
        advisor.decide_row(&row).setpoints[0]
    };
    for (seconds, supply, expected) in [(0, 100.0, 99.0), (60, 99.0, 99.0), (120, 110.0, 109.0), (180, 109.0, 109.0)] {
        assert_eq!(request_supply(seconds, supply), Some(expected));
    }
    fs::write(&path, encode_site_policy(110.0, VerdictKind::Vetoed, 2)).unwrap();
    assert_eq!(request_supply(240, 109.0), None);
}

#[test]
fn a_trial_records_no_block_while_its_advice_cannot_be_written() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let mut advisor = open_advisor(&plant.reader, Some(&create_trial_config()), &path).unwrap();
    let mut run_days = |day_count: usize, is_written: bool| {
        plant.is_following = is_written;
        plant.run_steps(day_count * STEPS_PER_DAY, |row| {
            let decision = advisor.decide_row(row);
            if decision.reason.is_none() && !is_written {
                advisor.revoke_decision();
            }
            decision
        });
        advisor.save_state().unwrap();
        (TrialState::load_file(&path).unwrap().unwrap().list_block_end_times().len(), read_advised_hours(&path))
    };
    let (initial_block_count, advised_hours) = run_days(6, true);
    assert!(initial_block_count > 0 && advised_hours > 0.0);
    let (block_count, later_hours) = run_days(3, false);
    // The last written step's period is complete only once the next step has begun.
    assert!((advised_hours..advised_hours + 0.1).contains(&later_hours), "{advised_hours} {later_hours}");
    assert_eq!(run_days(6, false), (block_count, later_hours));
    assert!(run_days(9, true).0 >= block_count + initial_block_count);
}

#[test]
fn the_monitors_of_many_series_are_not_stored_for_each_row() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let (mut advisor, mut save_count) = (open_advisor(&plant.reader, None, &path).unwrap(), 0);
    plant.run_steps(2, |row| {
        save_count = 0;
        let decide_series = |index: usize| {
            let decision = advisor.decide_row_at(&Row { series: index.to_string(), ..row.clone() }, row.timestamp);
            save_count += usize::from(fs::remove_file(path.with_extension("monitors.json")).is_ok());
            decision
        };
        (0..40).map(decide_series).collect::<Vec<_>>().remove(0)
    });
    // A slow machine adds the saves that are due by time.
    assert!((4..10).contains(&save_count), "{save_count}");
}

#[test]
fn policy_with_a_changed_digit_in_its_calibration_is_refused() {
    let bytes = encode_adopted_policy();
    let find_text = |text: &[u8]| bytes.windows(text.len()).position(|window| window == text).unwrap();
    let (start, end) = (find_text(b"\"reference\":"), find_text(b"\"own_rates\":"));
    for index in (start..end).filter(|&index| bytes[index].is_ascii_digit()).step_by(7) {
        let mut damaged = bytes.clone();
        damaged[index] ^= 1;
        assert!(pessimist_supervisor::AdvicePolicy::from_onnx(&damaged, &TASK).is_err(), "byte {index}");
    }
}
