//! A period has one saving, whoever sums it and whatever its blocks' lengths were.

use std::path::Path;

use jiff::Timestamp;
use jiff::tz::TimeZone;
use pessimist_import::Row;
use pessimist_supervisor::{
    AdviceHistory, AdvisorOptions, JournaledAdvisor, SavingsEstimator, SavingsSum, SupervisorState, TrialAssignments,
    TrialSource, TrialState, ViolationRates,
};

use crate::support::*;

fn measure_log<T>(plant: &Plant, policy_path: &Path, measure: impl Fn(&SavingsEstimator, TrialSource) -> T) -> T {
    let (log, source) = (plant.import_log(), TrialSource { config: None, policy_path, site_id: None, start: None });
    let assignments = TrialAssignments::load_files(source, &TASK, &log).unwrap().unwrap();
    measure(&SavingsEstimator::fit_log(&log, &assignments, &TimeZone::fixed(jiff::tz::offset(2))).unwrap(), source)
}

fn run_process(plant: &mut Plant, path: &Path, settling_hours: Option<f64>, day_count: usize) {
    let mut options =
        AdvisorOptions { trial: settling_hours.is_none().then(create_trial_config), ..Default::default() };
    options.supervisor.settling_hours = settling_hours;
    let mut advisor = JournaledAdvisor::open_files(&TASK, &plant.reader, &options, path).unwrap();
    plant.run_steps(day_count * STEPS_PER_DAY, |row| advisor.decide_row(row));
}

fn run_trial(directory: &Path, day_count: usize) -> (Plant, std::path::PathBuf) {
    let (mut plant, path) = (Plant::new(""), directory.join("policy.onnx"));
    std::fs::write(&path, encode_site_policy(40.0, pessimist_site_policy::VerdictKind::Adopted, 1)).unwrap();
    run_process(&mut plant, &path, None, day_count);
    (plant, path)
}

#[test]
fn the_sum_of_the_shared_months_has_the_periods_interval() {
    let directory = tempfile::tempdir().unwrap();
    let (plant, path) = run_trial(directory.path(), 75);
    measure_log(&plant, &path, |estimator, source| {
        for days in [0..200, 25..35, 31..90, 50..93] {
            let [start, end] = [days.start, days.end].map(|day| Timestamp::from_second(86_400 * day).unwrap());
            let cost = estimator.measure_quantities(&TASK, source, start..end, |_| unreachable!()).remove(0).unwrap();
            let sum = SavingsSum::from_totals(&[cost.months.iter().collect()]).unwrap().saving;
            let total = estimator.measure_period(start..end).unwrap().total;
            assert!(
                (sum.lower - total.lower).abs() + (sum.upper - total.upper).abs() < 1e-6,
                "{days:?}: {sum} {total}"
            );
        }
    });
}

#[test]
fn months_outlast_changes_of_the_block_length() {
    let directory = tempfile::tempdir().unwrap();
    let (mut plant, path) = run_trial(directory.path(), 45);
    let measure_february = |plant: &Plant| {
        let months = measure_log(plant, &path, |estimator, _| estimator.measure_months(estimator.get_period()));
        months.into_iter().find(|month| month.month == "1970-02").unwrap().savings
    };
    let (expected, backup) = (measure_february(&plant), std::fs::read(TrialState::get_path(&path)).unwrap());
    // The first change leaves too few blocks of the new length for a figure.
    for (settling_hours, day_count, measured_days) in [(6.0, 4, 45.0), (6.0, 30, 79.0), (5.0, 20, 99.0)] {
        run_process(&mut plant, &path, Some(settling_hours), day_count);
        assert!(TrialState::continues_copy(&path, &backup));
        let february = measure_february(&plant);
        assert!(february.trial_days == 28.0 && (february.total.mean / expected.total.mean - 1.0).abs() < 0.05);
        let savings = measure_log(&plant, &path, |estimator, _| estimator.measure_trial().unwrap());
        assert!((measured_days - 2.0..=measured_days).contains(&savings.trial_days), "{savings:?}");
        assert!((savings.total.lower..savings.total.upper).contains(&plant.true_saving), "{savings:?}");
    }
}

#[test]
fn a_saving_and_the_advised_rows_depend_neither_on_the_series_name_nor_on_the_order_of_observations() {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let policy_path = &directory.path().join("policy.onnx");
    std::fs::write(policy_path, encode_minimum_policy()).unwrap();
    let mut advisor = open_advisor(&plant.reader, Some(&create_trial_config()), policy_path).unwrap();
    plant.run_steps(30 * STEPS_PER_DAY, |row| advisor.decide_row(&Row { series: "old".into(), ..row.clone() }));
    let supervisor_state = &SupervisorState::load_file(policy_path).unwrap();
    let measure_task = |task: &pessimist_task::Task, name: &str| {
        let mut log = plant.import_task_log(task);
        log.series_names = vec![name.into()];
        let source = TrialSource { config: None, policy_path, site_id: None, start: None };
        let assignments = TrialAssignments::load_files(source, task, &log).unwrap().unwrap();
        let savings = SavingsEstimator::fit_log(&log, &assignments, &TimeZone::UTC).unwrap().measure_trial().unwrap();
        let model = AdviceHistory { trial: None, trial_state: None, supervisor_state }.fit_site_model("", task, &log);
        (savings.total.mean, model.unwrap().metadata["pessimist.calibration"].clone())
    };
    let (expected, mut reordered_task) = (measure_task(&TASK, "old"), TASK.clone());
    assert!(measure_task(&TASK, "new") == expected);
    reordered_task.observations.rotate_left(1);
    assert!((measure_task(&reordered_task, "old").0 / expected.0 - 1.0).abs() < 1e-3);
}

#[test]
fn a_trial_with_default_blocks_continues_under_another_step() {
    let directory = tempfile::tempdir().unwrap();
    let ((plant, path), mut task) = (run_trial(directory.path(), 1), TASK.clone());
    task.step_seconds = 600.0;
    let model = fit_model(&task, &plant.import_log());
    std::fs::write(&path, model.derive_site_policy(&create_constant_policy(&task, 40.0)).unwrap().to_onnx()).unwrap();
    let reader = pessimist_import::RowReader::new(&task, &Default::default()).unwrap();
    let options = AdvisorOptions { trial: Some(create_trial_config()), ..Default::default() };
    let advisor = JournaledAdvisor::open_files(&task, &reader, &options, &path).unwrap();
    assert_eq!(advisor.get_advisor().get_policy_error(), None);
}

#[test]
fn violations_before_the_start_hide_no_rise() {
    let mut plant = Plant::new("");
    let mut run_days = |day_count: usize, period: usize| {
        for step in 0..day_count * STEPS_PER_DAY {
            plant.own_surplus = if step % period == 1 { -2.0 } else { 12.0 };
            plant.run_steps(1, |_| pessimist_supervisor::Decision::decline_row(1, None));
        }
    };
    [(20, 4), (20, 1), (14, 20)].into_iter().for_each(|(day_count, period)| run_days(day_count, period));
    let has_rise = |start| ViolationRates::measure_since(&plant.import_log(), None, start)[0].find_rise().is_some();
    assert_eq!([0, 40 * 86_400_000_000].map(has_rise), [false, true]);
}

fn read_trial_record(policy_path: &Path) -> serde_json::Value {
    serde_json::from_slice(&std::fs::read(TrialState::get_path(policy_path)).unwrap()).unwrap()
}

#[test]
fn the_archived_record_of_another_site_leaves_the_saving() {
    let directory = tempfile::tempdir().unwrap();
    let (plant, path) = run_trial(directory.path(), 15);
    let measure_saving = || measure_log(&plant, &path, |estimator, _| estimator.measure_trial().unwrap().total.mean);
    let (expected, mut record) = (measure_saving(), read_trial_record(&path));
    record["schedule"]["site_id"] = "other".into();
    std::fs::write(path.with_extension("trial.1700000000000.json"), record.to_string()).unwrap();
    assert_eq!(measure_saving(), expected);
}

#[test]
fn a_loop_without_advice_gets_no_record_of_a_loop_that_the_log_lacks() {
    let directory = tempfile::tempdir().unwrap();
    let (plant, policy_path) = &run_trial(directory.path(), 15);
    let (mut log, mut record) = (plant.import_log(), read_trial_record(policy_path));
    log.series_names = vec![String::new(), "east".into()];
    for mut segment in log.segments.clone() {
        segment.series_index = 1;
        log.segments.push(segment);
    }
    let measure_baseline_cost = || {
        let source = TrialSource { config: None, policy_path, site_id: None, start: None };
        let assignments = TrialAssignments::load_files(source, &TASK, &log).unwrap().unwrap();
        SavingsEstimator::fit_log(&log, &assignments, &TimeZone::UTC).unwrap().measure_trial().unwrap().baseline_cost
    };
    let expected = measure_baseline_cost();
    record["series"]["south"] = record["series"][""].clone();
    std::fs::write(TrialState::get_path(policy_path), record.to_string()).unwrap();
    assert_eq!(measure_baseline_cost(), expected);
}
