use std::fs;
use std::path::{Path, PathBuf};

use jiff::{SignedDuration, Timestamp};
use pessimist_advice::{
    Decision, FALLBACK_STEP_COUNT, LiveAdvisor, Status, SupervisorState, TrialConfig, TrialState, read_live_problem,
    read_pause_reason, record_resumption,
};
use pessimist_safety::VerdictKind;
use pessimist_task::Row;

use crate::support::*;

#[test]
fn a_running_advisor_follows_a_release_a_rollback_and_a_withdrawal() {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let path = directory.path().join("policy.onnx");
    let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, None, &path).unwrap();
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
    let advisor = LiveAdvisor::open_files(&TASK, &plant.reader, None, &path).unwrap();
    let mut advisor = advisor.with_withdrawal_check(move || checked_path.exists());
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
    let open_advisor = |plant: &Plant| LiveAdvisor::open_files(&TASK, &plant.reader, Some(&config), &path);
    let mut advisor = open_advisor(&plant).unwrap();
    plant.run_steps(15 * STEPS_PER_DAY, |row| advisor.decide_row(row));
    assert!(format!("{:#}", open_advisor(&plant).err().unwrap()).contains("another process advises"));
    drop(advisor);

    let mut advisor = open_advisor(&plant).unwrap();
    let decisions = plant.run_steps(STEPS_PER_DAY, |row| advisor.decide_row(row));
    let deviations = &plant.deviations[plant.deviations.len() - STEPS_PER_DAY..];
    assert!(deviations.iter().sum::<f64>() / (count_status(&decisions, Status::Ok) as f64) < -6.0);
    drop(advisor);

    fs::write(TrialState::get_path(&path), r#"{"format_version": 3}"#).unwrap();
    assert!(format!("{:#}", open_advisor(&plant).err().unwrap()).contains("format_version is 3"));
}

#[test]
fn a_fallback_and_a_spent_budget_survive_a_crash() {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let path = directory.path().join("policy.onnx");
    fs::write(&path, encode_site_policy(110.0, VerdictKind::Adopted, 1)).unwrap();
    let run_process = |plant: &mut Plant, step_count| {
        let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, None, &path).unwrap();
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
    use_disk: impl FnOnce(&mut Plant, LiveAdvisor),
) -> LiveAdvisor {
    let (directory, hidden_directory) = (path.parent().unwrap(), path.parent().unwrap().with_extension("hidden"));
    let advisor = LiveAdvisor::open_files(&TASK, &plant.reader, trial, path).unwrap();
    use_disk(plant, advisor);
    fs::rename(directory, &hidden_directory).unwrap();
    let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, trial, path).unwrap();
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
    assert_eq!(count_status(&decisions, Status::Baseline), FALLBACK_STEP_COUNT - 3);
    assert!(LiveAdvisor::open_files(&TASK, &plant.reader, Some(&config), &path).is_err());
}

#[test]
fn a_disk_that_is_mounted_late_keeps_its_trust_region() {
    let (mut plant, directory, config) = (Plant::new(""), tempfile::tempdir().unwrap(), create_trial_config());
    let path = directory.path().join("released/policy.onnx");
    let mut advisor = open_before_mount(&mut plant, &path, Some(&config), |plant, mut advisor| {
        fs::write(&path, encode_minimum_policy()).unwrap();
        plant.run_steps(15 * STEPS_PER_DAY, |row| advisor.decide_row(row));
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
    let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, Some(&config), &path).unwrap();
    let paths = [SupervisorState::get_path(&path), TrialState::get_path(&path)];
    let read_files = || paths.clone().map(|path| fs::read(path).unwrap());
    plant.run_steps(STEPS_PER_DAY, |row| advisor.decide_row(row));
    let copies = read_files();
    plant.run_steps(2 * STEPS_PER_DAY, |row| advisor.decide_row(row));
    advisor.save_state().unwrap();
    let expected = read_files();
    paths.iter().zip(copies).for_each(|(path, copy)| fs::write(path, copy).unwrap());
    advisor.save_state().unwrap();
    assert!(read_files() == expected);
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
        assert_eq!(decision.reason.as_deref(), Some("flow is frozen at 45.5"));
    }
    plant.stuck_reading = None;
    assert_eq!(plant.run_steps(20, |row| advisor.decide_row(row))[19].status, Status::Ok);
}

#[test]
fn a_disk_that_is_mounted_late_over_an_earlier_copy_refills_no_budget() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let state_path = SupervisorState::get_path(&path);
    let open_advisor = |plant: &Plant| LiveAdvisor::open_files(&TASK, &plant.reader, None, &path).unwrap();
    let run_process = |plant: &mut Plant, mut advisor: LiveAdvisor, step_count| {
        plant.run_steps(step_count, |row| advisor.decide_row(row));
        advisor.save_state().unwrap();
        serde_json::from_slice::<serde_json::Value>(&fs::read(&state_path).unwrap()).unwrap()
    };
    let [earlier_copy, mut stored] = [(); 2].map(|()| {
        let advisor = open_advisor(&plant);
        run_process(&mut plant, advisor, STEPS_PER_DAY)
    });
    let pointers = ["margins/0/spent_fraction", "loss/debt", "loss/yearly_debt"];
    let pointers = pointers.map(|pointer| format!("/series//supervisor/{pointer}"));
    pointers.iter().for_each(|pointer| *stored.pointer_mut(pointer).unwrap() = 0.5.into());

    fs::write(&state_path, earlier_copy.to_string()).unwrap();
    let mut advisor = open_advisor(&plant);
    plant.run_steps(2, |row| advisor.decide_row(row));
    fs::write(&state_path, stored.to_string()).unwrap();
    let merged = run_process(&mut plant, advisor, 0);
    assert_eq!(pointers.map(|pointer| merged.pointer(&pointer).unwrap().as_f64().unwrap()), [0.5; 3]);
}

#[test]
fn a_trial_with_other_blocks_can_be_moved_away_and_does_not_replace_the_new_one() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let (trial_path, backup_path) = (TrialState::get_path(&path), directory.path().join("backup"));
    let list_blocks = || TrialState::load_file(&path).unwrap().unwrap().list_block_end_times();
    let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, Some(&create_trial_config()), &path).unwrap();
    plant.run_steps(2 * STEPS_PER_DAY, |row| advisor.decide_row(row));
    drop(advisor);

    let config = TrialConfig { block_hours: Some(6.0), ..create_trial_config() };
    let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, Some(&config), &path).unwrap();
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
    for decide_row in [LiveAdvisor::decide_row, LiveAdvisor::decide_revocable_row] {
        let directory = tempfile::tempdir().unwrap();
        let (mut plant, path) = install_adopted_policy("", directory.path());
        let count_blocks = || TrialState::load_file(&path).unwrap().unwrap().list_block_end_times().len();
        let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, Some(&create_trial_config()), &path).unwrap();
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
        let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, Some(&config), &path).unwrap();
        let (state_path, steps_per_block) = (SupervisorState::get_path(&path), STEPS_PER_DAY / 4);
        plant.run_steps(steps_per_block, |row| advisor.decide_row_at(row, row.timestamp));
        for _ in 0..8 {
            if has_failures {
                fs::remove_file(&state_path).unwrap();
                fs::create_dir(&state_path).unwrap();
            }
            plant.run_steps(1, |row| advisor.decide_revocable_row(row));
            if has_failures {
                fs::remove_dir(&state_path).unwrap();
            }
            plant.run_steps(steps_per_block - 1, |row| advisor.decide_revocable_row(row));
        }
        TrialState::load_file(&path).unwrap().unwrap().list_block_end_times()
    });
    assert!(expected.len() >= 8, "{expected:?}");
    assert_eq!(actual, expected);
}

#[test]
fn history_before_the_first_current_row_is_no_part_of_the_trial() {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let path = directory.path().join("policy.onnx");
    fs::write(&path, encode_minimum_policy()).unwrap();
    let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, Some(&create_trial_config()), &path).unwrap();
    plant.is_following = false;
    let mut timestamp = jiff::Timestamp::now() - jiff::SignedDuration::from_hours(72);
    plant.run_steps(3 * STEPS_PER_DAY, |row| {
        timestamp += jiff::SignedDuration::from_mins(5);
        advisor.decide_row(&Row { timestamp, ..row.clone() })
    });
    // The last three rows are current, and may span two blocks.
    assert!((1..=2).contains(&TrialState::load_file(&path).unwrap().unwrap().list_block_end_times().len()));
}

#[test]
fn a_punctual_row_of_a_delayed_feed_erases_no_block() {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let path = directory.path().join("policy.onnx");
    fs::write(&path, encode_minimum_policy()).unwrap();
    let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, Some(&create_trial_config()), &path).unwrap();
    let count_blocks = || TrialState::load_file(&path).unwrap().unwrap().list_block_end_times().len();
    plant.is_following = false;
    let delay = jiff::SignedDuration::from_mins(12);
    plant.run_steps(3 * STEPS_PER_DAY, |row| advisor.decide_row_at(row, row.timestamp + delay));
    let block_count = count_blocks();
    plant.run_steps(1, |row| advisor.decide_row_at(row, row.timestamp));
    assert!(block_count > 2 && count_blocks() >= block_count, "{block_count} blocks, then {}", count_blocks());
}

#[test]
fn a_stale_row_changes_no_record_of_a_trial() {
    let mut plant = Plant::new("");
    let mut advisor = plant.start_trial();
    plant.run_days(3, &mut advisor);
    let mut latest_row = Row::default();
    plant.run_steps(1, |row| {
        latest_row = row.clone();
        advisor.decide_row(row)
    });
    let encode_records = |advisor: &pessimist_advice::Advisor| {
        let state = serde_json::to_value(advisor.get_supervisor_state()).unwrap();
        let supervisor = state["series"][""]["supervisor"].clone();
        assert!(supervisor.is_object());
        (supervisor, serde_json::to_value(advisor.get_trial_state()).unwrap())
    };
    let expected = encode_records(&advisor);
    latest_row.timestamp -= jiff::SignedDuration::from_hours(20 * 24);
    assert_eq!(advisor.decide_row(&latest_row).status, Status::Declined);
    assert_eq!(encode_records(&advisor), expected);
}

#[test]
fn advised_periods_survive_a_restart_and_a_new_task() {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let path = directory.path().join("policy.onnx");
    fs::write(&path, encode_site_policy(80.0, VerdictKind::Adopted, 1)).unwrap();
    let open_advisor = |plant: &Plant| LiveAdvisor::open_files(&TASK, &plant.reader, None, &path).unwrap();
    let read_state = || serde_json::to_value(SupervisorState::load_file(&path).unwrap()).unwrap();
    let mut advisor = open_advisor(&plant);
    plant.run_steps(STEPS_PER_DAY, |row| advisor.decide_row(row));
    advisor.save_state().unwrap();
    drop(advisor);
    let mut state = read_state();
    assert!(state["advised_periods"][""][0].is_object());
    for task_hash in [TASK.compute_hash(), "earlier".into()] {
        state["task_hash"] = task_hash.into();
        serde_json::from_value::<SupervisorState>(state.clone()).unwrap().save_file(&path).unwrap();
        open_advisor(&plant).save_state().unwrap();
        assert_eq!(read_state()["advised_periods"], state["advised_periods"]);
    }
}

#[test]
fn a_lasting_sensor_fault_is_reported_without_its_reading() {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let path = directory.path().join("policy.onnx");
    fs::write(&path, encode_site_policy(110.0, VerdictKind::Adopted, 1)).unwrap();
    let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, None, &path).unwrap();
    let expected = "live advice is declined because of the readings of load";
    for (stuck_reading, expected) in [(None, None), (Some((0, 0.61)), Some(expected)), (None, None)] {
        plant.stuck_reading = stuck_reading;
        plant.run_steps(STEPS_PER_DAY, |row| advisor.decide_row(row));
        assert_eq!(read_live_problem(&path).unwrap().as_deref(), expected);
    }
}

/// Returns the plant and the path of an adopted policy in `directory`.
fn install_adopted_policy(config_text: &str, directory: &Path) -> (Plant, PathBuf) {
    let path = directory.join("policy.onnx");
    fs::write(&path, encode_site_policy(110.0, VerdictKind::Adopted, 1)).unwrap();
    (Plant::new(config_text), path)
}

/// Returns the total duration of the stored advised periods.
fn read_advised_hours(path: &Path) -> f64 {
    let state = serde_json::to_value(SupervisorState::load_file(path).unwrap()).unwrap();
    let periods = state["advised_periods"][""].as_array().into_iter().flatten();
    periods.map(|period| (period["end"].as_f64().unwrap() - period["start"].as_f64().unwrap()) / 3.6e9).sum()
}

#[test]
fn a_process_that_only_reads_history_stores_no_advice_and_no_block() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, Some(&create_trial_config()), &path).unwrap();
    plant.is_following = false;
    assert!(
        count_status(&plant.run_steps(4 * STEPS_PER_DAY, |row| advisor.decide_row(row)), Status::Ok) > STEPS_PER_DAY
    );
    advisor.save_state().unwrap();
    assert_eq!(read_advised_hours(&path), 0.0);
    assert!(TrialState::load_file(&path).unwrap().unwrap().list_block_end_times().is_empty());
}

#[test]
fn a_trial_records_no_block_while_its_advice_cannot_be_written() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, Some(&create_trial_config()), &path).unwrap();
    // A current row ends the warm-up, whose unfollowed advice is never recorded.
    plant.run_steps(1, |row| advisor.decide_row_at(row, row.timestamp));
    let mut run_days = |day_count: usize, is_written: bool| {
        plant.is_following = is_written;
        plant.run_steps(day_count * STEPS_PER_DAY, |row| {
            let decision = advisor.decide_revocable_row(row);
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
    let (block_count, _) = run_days(3, false);
    assert_eq!(run_days(6, false), (block_count, advised_hours));
    assert!(run_days(9, true).0 >= block_count + initial_block_count);
}

#[test]
fn history_that_a_restarted_feed_repeats_does_not_change_the_supervisor() {
    for trial in [Some(create_trial_config()), None] {
        let directory = tempfile::tempdir().unwrap();
        let (mut plant, path) = install_adopted_policy("", directory.path());
        let open_advisor =
            |plant: &Plant| LiveAdvisor::open_files(&TASK, &plant.reader, trial.as_ref(), &path).unwrap();
        let read_supervisor = || {
            serde_json::to_value(SupervisorState::load_file(&path).unwrap()).unwrap()["series"][""]["supervisor"].take()
        };
        let (mut advisor, mut rows) = (open_advisor(&plant), Vec::new());
        plant.run_steps(2 * STEPS_PER_DAY, |row| {
            rows.push(row.clone());
            advisor.decide_row(row)
        });
        advisor.save_state().unwrap();
        drop(advisor);
        let (expected, now) = (read_supervisor(), rows[rows.len() - 1].timestamp);
        // The first process ends during the history. The lags of such rows are unknown.
        for end_index in [rows.len() - 50, rows.len()] {
            let mut advisor = open_advisor(&plant);
            for row in &mut rows[100..end_index] {
                (row.observation[1], row.problem) = (f32::NAN, Some("flow needs 500 earlier steps".into()));
                advisor.decide_row_at(row, now);
            }
            advisor.save_state().unwrap();
            assert_eq!(read_supervisor(), expected, "{end_index}");
        }
    }
}

/// See `journal/bugs/fixed/supervisor/bug-resent-rows-move-setpoint.md`.
#[test]
fn repeated_rows_with_unknown_lags_do_not_change_a_running_supervisor() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let (mut advisor, mut rows) = (LiveAdvisor::open_files(&TASK, &plant.reader, None, &path).unwrap(), Vec::new());
    plant.run_steps(2 * STEPS_PER_DAY, |row| {
        rows.push(row.clone());
        advisor.decide_row(row)
    });
    let read_supervisor = |advisor: &LiveAdvisor| {
        serde_json::to_value(advisor.get_advisor().get_supervisor_state()).unwrap()["series"][""]["supervisor"].take()
    };
    let expected = read_supervisor(&advisor);
    for row in &mut rows[2 * STEPS_PER_DAY - 30..] {
        (row.observation[1], row.problem) = (f32::NAN, Some("flow needs 500 earlier steps".into()));
        advisor.decide_row(row);
    }
    assert_eq!(read_supervisor(&advisor), expected);
}

#[test]
fn a_clock_that_was_set_back_during_a_restart_is_no_history() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let mut latest_microseconds = 0;
    for offset_hours in [5, 0] {
        let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, None, &path).unwrap();
        plant.run_steps(5, |row| {
            let timestamp = row.timestamp + SignedDuration::from_hours(offset_hours);
            latest_microseconds = timestamp.as_microsecond();
            advisor.decide_row_at(&Row { timestamp, ..row.clone() }, timestamp)
        });
    }
    let state = serde_json::to_value(SupervisorState::load_file(&path).unwrap()).unwrap();
    assert_eq!(state["series"][""]["supervisor"]["previous"]["microseconds"], latest_microseconds);
}

#[test]
fn only_the_newest_row_of_a_history_before_a_delayed_feed_is_stored() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, Some(&create_trial_config()), &path).unwrap();
    let list_blocks = || TrialState::load_file(&path).unwrap().unwrap().list_block_end_times();
    plant.is_following = false;
    // The plant has 20 days of rows, so the history ends 25 minutes before it is sent.
    let start = Timestamp::from_second(24 * 86_400 + 1200).unwrap();
    plant.run_steps(4 * STEPS_PER_DAY, |row| advisor.decide_row_at(row, start));
    advisor.save_state().unwrap();
    let blocks = list_blocks();
    assert_eq!(blocks.len(), 1);
    plant.run_steps(2 * STEPS_PER_DAY, |row| advisor.decide_row_at(row, row.timestamp + SignedDuration::from_mins(25)));
    assert!(list_blocks().len() > 2 && list_blocks()[0] == blocks[0], "{:?}", list_blocks());
    assert!((12.0..60.0).contains(&read_advised_hours(&path)), "{}", read_advised_hours(&path));
}

#[test]
fn the_extension_of_a_fallback_survives_a_crash() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let mut run_process = |stuck_reading, step_count| {
        let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, None, &path).unwrap();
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
        let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, None, &path).unwrap();
        for seconds in times {
            let values = [("load", 0.6), ("flow", 60.0), ("surplus", 12.0), ("supply", supply)];
            let row = plant.reader.push_values(Timestamp::from_second(30 * 86_400 + seconds).unwrap(), "", &values);
            supply = advisor.decide_row_at(&row, row.timestamp).setpoints[0].unwrap();
        }
        assert_eq!(supply, 98.0);
    }
}

#[test]
fn a_second_process_stores_both_states_once_the_first_has_ended() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let reader = plant.reader.clone();
    let open_advisor = || LiveAdvisor::open_files(&TASK, &reader, None, &path).unwrap();
    let (mut first, mut second, mut observer) = (open_advisor(), open_advisor(), open_advisor());
    plant.run_steps(STEPS_PER_DAY, |row| first.decide_row(row));
    drop(first);
    let hours = read_advised_hours(&path);
    plant.run_steps(2 * STEPS_PER_DAY, |row| second.decide_row(row));
    second.save_state().unwrap();
    assert!(hours >= 12.0 && read_advised_hours(&path) >= hours + 48.0, "{hours} {}", read_advised_hours(&path));

    // A restart of the first process gets the lock again, and its spent budget outlasts the others' saves.
    let mut first = open_advisor();
    plant.advice_cost = 1.0;
    plant.run_steps(2 * STEPS_PER_DAY, |row| first.decide_row(row));
    drop(first);
    for advisor in [&mut second, &mut observer] {
        advisor.save_state().unwrap();
        assert_eq!(read_pause_reason(&path).unwrap().as_deref(), Some("the loss budget is spent"));
    }
}

/// Decides a current row of `series`, at `seconds` after day 30.
fn decide_series_row(plant: &mut Plant, advisor: &mut LiveAdvisor, series: &str, seconds: i64, surplus: f64) -> Status {
    let values = [("load", 0.6), ("flow", 60.0), ("surplus", surplus), ("supply", 100.0)];
    let row = plant.reader.push_values(Timestamp::from_second(30 * 86_400 + seconds).unwrap(), series, &values);
    advisor.decide_row_at(&row, row.timestamp).status
}

#[test]
fn a_second_process_keeps_the_fallback_that_the_first_has_stored() {
    for (series, seconds) in [("south", 300), ("north", 0), ("north", 320), ("north", 600)] {
        let directory = tempfile::tempdir().unwrap();
        let (mut plant, path) = install_adopted_policy("", directory.path());
        let reader = plant.reader.clone();
        let open_advisor = || LiveAdvisor::open_files(&TASK, &reader, None, &path).unwrap();
        let mut first = open_advisor();
        assert_eq!(decide_series_row(&mut plant, &mut first, "north", 0, 12.0), Status::Ok);
        let mut second = open_advisor();
        decide_series_row(&mut plant, &mut first, "north", 300, -1.0);
        drop(first);
        decide_series_row(&mut plant, &mut second, series, seconds, 12.0);
        second.save_state().unwrap();
        let status = decide_series_row(&mut plant, &mut open_advisor(), "north", 900, 12.0);
        assert_eq!(status, Status::Baseline, "{series} {seconds}");
    }
}

#[test]
fn many_series_without_a_ramp_are_stored_once_in_a_step() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, None, &path).unwrap();
    let mut count_saves = |seconds| {
        let is_saved = |index: &usize| {
            decide_series_row(&mut plant, &mut advisor, &index.to_string(), seconds, 12.0);
            fs::remove_file(SupervisorState::get_path(&path)).is_ok()
        };
        (0..20).filter(is_saved).count()
    };
    assert_eq!([0, 300, 600].map(&mut count_saves)[1..], [1, 1]);
}

#[test]
fn a_local_withdrawal_ends_the_offsets_also_while_no_advice_runs() {
    for observed_step_count in [1, 0] {
        let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
        let (mut earlier, path) = (plant.start_trial(), directory.path().join("policy.onnx"));
        plant.run_days(25, &mut earlier);
        plant.run_until_advice(&mut earlier);
        assert!(*plant.deviations.last().unwrap() < -5.0);
        earlier.get_supervisor_state().save_file(&path).unwrap();
        earlier.get_trial_state().unwrap().save_file(&path).unwrap();
        let open_advisor =
            |plant: &Plant| LiveAdvisor::open_files(&TASK, &plant.reader, Some(&create_trial_config()), &path).unwrap();
        // `policy withdraw` has removed the file, and `policy resume` installs it again.
        for _ in 0..observed_step_count {
            let mut advisor = open_advisor(&plant);
            plant.run_steps(1, |row| advisor.decide_row(row));
            advisor.save_state().unwrap();
        }
        record_resumption(&path).unwrap();
        fs::write(&path, encode_minimum_policy()).unwrap();
        let mut advisor = open_advisor(&plant);
        assert_eq!(plant.run_steps(24, |row| advisor.decide_row(row))[23].status, Status::Ok);
        let offset = plant.deviations.last().unwrap();
        assert!(offset.abs() < 2.2, "the offset survived with observed_step_count {observed_step_count}: {offset}");
    }
}

fn read_stored_supervisor(path: &Path) -> serde_json::Value {
    serde_json::to_value(SupervisorState::load_file(path).unwrap()).unwrap()["series"][""]["supervisor"].take()
}

/// See `journal/bugs/open/bug-piped-history-spends-budgets.md`.
#[test]
#[should_panic(expected = "the history changed the supervisor")]
fn piped_history_counts_as_the_own_controllers_in_the_budgets() {
    for ends_with_current_row in [false, true] {
        let [expected, actual] = [false, true].map(|is_decided| {
            let directory = tempfile::tempdir().unwrap();
            let (mut plant, path) = install_adopted_policy("", directory.path());
            let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, None, &path).unwrap();
            (plant.is_following, plant.price, plant.manual_offset) = (false, 1.2, -1.0);
            for (stuck_reading, step_count) in [(None, 100), (Some((2, -1.0)), 3), (None, 100), (Some((2, -2.0)), 1)] {
                plant.stuck_reading = stuck_reading;
                plant.run_steps(step_count, |row| {
                    match is_decided {
                        true => drop(advisor.decide_row(row)),
                        false => advisor.observe_row(row),
                    }
                    Decision::decline_row(1, None)
                });
            }
            plant.stuck_reading = None;
            if ends_with_current_row {
                let decisions = plant.run_steps(1, |row| advisor.decide_row_at(row, row.timestamp));
                assert_eq!(decisions[0].status, Status::Baseline);
            }
            advisor.save_state().unwrap();
            read_stored_supervisor(&path)
        });
        assert_eq!(actual, expected, "the history changed the supervisor");
    }
}

/// See `journal/bugs/open/bug-piped-history-spends-budgets.md`.
#[test]
#[should_panic(expected = "the history's violations paused advice")]
fn the_own_controllers_violations_in_a_piped_history_do_not_pause_advice() {
    for has_violations in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let (mut plant, path) = install_adopted_policy("", directory.path());
        let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, None, &path).unwrap();
        plant.is_following = false;
        for index in 0..5 * STEPS_PER_DAY {
            let is_violated =
                has_violations && index < 4 * STEPS_PER_DAY && (72..96).contains(&(index % STEPS_PER_DAY));
            plant.stuck_reading = is_violated.then_some((2, -1.0 - 0.01 * (index % 17) as f64));
            plant.run_steps(1, |row| advisor.decide_row(row));
        }
        plant.is_following = true;
        let decision = plant.run_steps(12, |row| advisor.decide_row_at(row, row.timestamp)).pop().unwrap();
        let is_paused = has_violations && decision.reason.as_deref() == Some("the violation budget is spent");
        assert!(!is_paused, "the history's violations paused advice");
        assert_eq!(decision.status, Status::Ok);
    }
}

#[test]
fn a_delayed_feed_with_a_process_for_each_row_is_charged_for_its_advice() {
    let [expected, actual] = [false, true].map(|is_restarted| {
        let directory = tempfile::tempdir().unwrap();
        let (mut plant, path) = install_adopted_policy("", directory.path());
        // An advisor clears the rows of its reader.
        let (reader, mut advisor) = (Plant::new("").reader, None);
        plant.advice_cost = 1.0;
        plant.run_steps(20, |row| {
            advisor.take_if(|_| is_restarted);
            let advisor = advisor.get_or_insert_with(|| LiveAdvisor::open_files(&TASK, &reader, None, &path).unwrap());
            let decision = advisor.decide_row_at(row, row.timestamp + SignedDuration::from_mins(25));
            advisor.save_state().unwrap();
            decision
        });
        read_stored_supervisor(&path)["loss"]["debt"].as_f64().unwrap()
    });
    assert!(expected > 0.0 && (actual - expected).abs() < 1e-9, "{actual} {expected}");
}

/// See `journal/bugs/fixed/supervisor/bug-site-backup-refused-after-advise-start.md`.
#[test]
fn the_states_continue_a_copy_with_advice_that_was_taken_back() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let config = TrialConfig { block_hours: Some(4.0), ..create_trial_config() };
    let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, Some(&config), &path).unwrap();
    let read_files =
        || [SupervisorState::get_path(&path), TrialState::get_path(&path)].map(|path| fs::read(path).unwrap());
    let compare_copies = |[supervisor, trial]: &[Vec<u8>; 2]| {
        [SupervisorState::continues_copy(&path, supervisor), TrialState::continues_copy(&path, trial)]
    };
    plant.is_following = false;
    let mut copies = Vec::new();
    for _ in 0..6 {
        plant.run_steps(48, |row| advisor.decide_row_at(row, Timestamp::from_second(21 * 86_400 + 1200).unwrap()));
        advisor.save_state().unwrap();
        copies.push(read_files());
    }
    plant.run_steps(48, |_| Decision::decline_row(1, None));
    plant.run_steps(STEPS_PER_DAY / 2, |row| advisor.decide_row_at(row, row.timestamp));
    assert_eq!(copies.iter().map(compare_copies).collect::<Vec<_>>(), [[true; 2]; 6]);
    let later_copy = read_files();
    fs::write(SupervisorState::get_path(&path), &copies[0][0]).unwrap();
    fs::write(TrialState::get_path(&path), &copies[0][1]).unwrap();
    assert_eq!(compare_copies(&later_copy), [false; 2]);
}

/// See `journal/bugs/fixed/supervisor/bug-site-backup-refused-after-advise-start.md`.
#[test]
fn the_state_continues_a_copy_from_a_history_that_first_looked_followed() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = install_adopted_policy("", directory.path());
    let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, None, &path).unwrap();
    let now = Timestamp::from_second(21 * 86_400).unwrap();
    // The advice equals the own controller's supply until the operator lowers that.
    plant.is_following = false;
    plant.run_steps(12, |row| advisor.decide_row_at(row, now));
    advisor.save_state().unwrap();
    let copy = fs::read(SupervisorState::get_path(&path)).unwrap();
    assert!(SupervisorState::continues_copy(&path, &copy));

    // The surplus stays within the log's range, so that the rows still get advice.
    (plant.manual_offset, plant.own_surplus) = (-1.0, 13.0);
    plant.run_steps(STEPS_PER_DAY - 12, |row| advisor.decide_row_at(row, now));
    plant.run_steps(12, |row| advisor.decide_row_at(row, row.timestamp));
    advisor.save_state().unwrap();
    assert!(SupervisorState::continues_copy(&path, &copy), "the intact state does not continue its copy");
}

#[test]
fn the_records_of_a_followed_history_are_required_once_its_process_has_ended() {
    for is_final in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let (mut plant, path) = install_adopted_policy("", directory.path());
        let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, Some(&create_trial_config()), &path).unwrap();
        let paths = [SupervisorState::get_path(&path), TrialState::get_path(&path)];
        let read_files = || paths.each_ref().map(|path| fs::read(path).unwrap());
        let compare_copies = |[supervisor, trial]: &[Vec<u8>; 2]| {
            [SupervisorState::continues_copy(&path, supervisor), TrialState::continues_copy(&path, trial)]
        };
        let now = Timestamp::from_second(40 * 86_400).unwrap();
        advisor.save_state().unwrap();
        let initial_files = read_files();
        plant.run_steps(4 * STEPS_PER_DAY, |row| advisor.decide_row_at(row, now));
        if is_final { advisor.save_final_state() } else { advisor.save_state() }.unwrap();
        let copies = read_files();
        if is_final {
            paths.iter().zip(initial_files).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        } else {
            plant.is_following = false;
            plant.run_steps(8 * STEPS_PER_DAY, |row| advisor.decide_row_at(row, now));
            advisor.save_state().unwrap();
            assert_eq!(read_advised_hours(&path), 0.0);
        }
        assert_eq!(compare_copies(&copies), [!is_final; 2], "is_final {is_final}");
    }
}
