use std::fs;

use pessimist_advice::{LiveAdvisor, Status, TrialState};

use crate::support::*;

#[test]
fn a_running_advisor_follows_a_release_a_rollback_and_a_withdrawal() {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let path = directory.path().join("policy.onnx");
    let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, None, &path).unwrap();
    let mut get_status = || plant.run_steps(1, |row| advisor.decide_row(row))[0].status;
    assert_eq!(get_status(), Status::Baseline);
    for (bytes, expected) in [
        (encode_site_policy(true), Status::Ok),
        (encode_site_policy(false), Status::Baseline),
        (b"damaged".to_vec(), Status::Declined),
        (encode_site_policy(true), Status::Ok),
    ] {
        fs::write(&path, bytes).unwrap();
        assert_eq!(get_status(), expected);
    }
    fs::remove_file(&path).unwrap();
    assert_eq!(get_status(), Status::Baseline);
}

#[test]
fn a_trial_keeps_its_offsets_through_a_crash() {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let (path, config) = (directory.path().join("policy.onnx"), create_trial_config());
    fs::write(&path, encode_site_policy(false)).unwrap();
    let open_advisor = |plant: &Plant| LiveAdvisor::open_files(&TASK, &plant.reader, Some(&config), &path);
    let mut advisor = open_advisor(&plant).unwrap();
    plant.run_steps(15 * STEPS_PER_DAY, |row| advisor.decide_row(row));
    assert!(format!("{:#}", open_advisor(&plant).err().unwrap()).contains("another process runs this trial"));
    drop(advisor);

    let mut advisor = open_advisor(&plant).unwrap();
    let decisions = plant.run_steps(STEPS_PER_DAY, |row| advisor.decide_row(row));
    let deviations = &plant.deviations[plant.deviations.len() - STEPS_PER_DAY..];
    assert!(deviations.iter().sum::<f64>() / (count_status(&decisions, Status::Ok) as f64) < -6.0);
    drop(advisor);

    fs::write(TrialState::get_path(&path), r#"{"format_version": 2}"#).unwrap();
    assert!(format!("{:#}", open_advisor(&plant).err().unwrap()).contains("format_version is 2"));
}
