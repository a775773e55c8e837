//! Contracts are proposed once, and a person confirms those that excuse a constant reading.

use pessimist_import::{ImportReport, PlantConfig, RowReader, import_log, insert_signals};
use pessimist_task::Task;

use crate::support::write_files;

const TASK: &str = "name = 'stored'
step_seconds = 3600
discount = 0.9
observations = [{ name = 'flow', min = 0, max = 900 }, { name = 'outdoor', min = -40, max = 45 }]
actions = [{ name = 'setpoint', min = 50, max = 120 }]";

/// The flow stays at its maximum for 100 of every 300 steps from `first_idle_step` on.
fn import_steps(plant: &PlantConfig, step_count: usize, first_idle_step: usize) -> ImportReport {
    let format_line = |step: usize| {
        let flow = if step >= first_idle_step && step % 300 < 100 { 500 } else { 100 + step * 37 % 101 };
        format!("{},{flow},{},{},-{}\n", 3600 * step, (step * 7 % 31) as i64 - 15, 60 + step % 11, 1 + step % 5)
    };
    let lines: String = (0..step_count).map(format_line).collect();
    let (_directory, paths) = write_files(&[format!("timestamp,flow,outdoor,setpoint,reward\n{lines}")]);
    let task = Task::parse_toml(TASK).unwrap();
    let report = import_log(&task, &paths, plant).unwrap().1;
    plant.store_signals(&task, &report).unwrap();
    report
}

#[test]
fn later_rows_do_not_relax_a_stored_contract() {
    let directory = tempfile::tempdir().unwrap();
    let mut plant = PlantConfig { signals_path: Some(directory.path().join("signals.json")), ..Default::default() };
    import_steps(&plant, 100, 900);
    assert!(!directory.path().join("signals.json").exists(), "a log of under a week was stored");
    let first_report = import_steps(&plant, 900, 900);
    let report = import_steps(&plant, 3000, 900);
    assert_eq!(report.proposed_signals, first_report.proposed_signals);
    assert_eq!(report.columns[0].suspect_count, 700);
    plant.equipment_changed = toml::Value::from("1970-01-01").try_into().unwrap();
    assert_eq!(import_steps(&plant, 3000, 900).columns[0].suspect_count, 0);
}

#[test]
fn a_proposed_idle_value_is_unconfirmed_until_the_config_declares_or_omits_it() {
    let proposal = import_steps(&PlantConfig::default(), 3000, 0).proposed_signals;
    let find_key = |config: &str| {
        let reader = RowReader::new(&Task::parse_toml(TASK).unwrap(), &toml::from_str(config).unwrap()).unwrap();
        reader.set_proposed_signals(&proposal);
        reader.find_unconfirmed_key()
    };
    assert_eq!(find_key("").as_deref(), Some("signals.columns.flow.rests_at"));
    let config = insert_signals("# Kept.\nlogs = []\n[signals]\nmax_gap_seconds = 1", &proposal).unwrap();
    assert!(config.starts_with("# Kept.\nlogs = []\n\n[signals]\ncolumns.flow = {"), "{config}");
    assert_eq!(find_key(&config), None);
    let corrected_config = config.replace(", rests_at = [500.0]", "");
    assert_eq!(find_key(&corrected_config), None);
    assert_eq!(import_steps(&toml::from_str(&corrected_config).unwrap(), 3000, 0).columns[0].suspect_count, 1000);
}

#[test]
fn a_signed_sensor_that_often_passes_zero_is_not_idle_there() {
    let report = import_steps(&PlantConfig::default(), 900, 900);
    assert_eq!(report.proposed_signals.get_contract("outdoor").rests_at, None);
}

/// The flow stays at `rest_value` for 100 of every 300 `steps`.
fn count_suspect_rows(plant: &PlantConfig, steps: std::ops::Range<usize>, rest_value: usize) -> usize {
    let format_line = |step: usize| {
        let flow = rest_value - if step % 300 < 100 { 0 } else { 300 + step * 37 % 101 };
        format!("{},{flow},{},{},-{}\n", 3600 * step, step * 7 % 31, 60 + step % 11, 1 + step % 5)
    };
    let lines: String = steps.map(format_line).collect();
    let (_directory, paths) = write_files(&[format!("timestamp,flow,outdoor,setpoint,reward\n{lines}")]);
    let task = Task::parse_toml(TASK).unwrap();
    let report = import_log(&task, &paths, plant).unwrap().1;
    plant.store_signals(&task, &report).unwrap();
    report.columns[0].suspect_count
}

/// See journal/bugs/fixed/import/bug-corrected-log-keeps-stored-contract.md.
#[test]
fn corrected_column_gets_a_new_contract() {
    let directory = tempfile::tempdir().unwrap();
    let plant = PlantConfig { signals_path: Some(directory.path().join("signals.json")), ..Default::default() };
    let counts = [500, 505, 505, 500].map(|rest_value| count_suspect_rows(&plant, 0..3000, rest_value));
    assert_eq!(counts, [0; 4], "the stored contract drops corrected rows");
}

#[test]
fn log_without_the_rows_of_a_stored_rest_gets_no_new_contract() {
    let directory = tempfile::tempdir().unwrap();
    let plant = PlantConfig { signals_path: Some(directory.path().join("signals.json")), ..Default::default() };
    assert_eq!(count_suspect_rows(&plant, 0..3000, 500), 0);
    assert_eq!([(); 2].map(|()| count_suspect_rows(&plant, 3000..6000, 505)), [1000; 2]);
}

#[test]
fn rescaled_column_that_also_rests_at_zero_gets_a_new_contract() {
    let directory = tempfile::tempdir().unwrap();
    let plant = PlantConfig { signals_path: Some(directory.path().join("signals.json")), ..Default::default() };
    let task = Task::parse_toml(TASK).unwrap();
    for factor in [1.0, 1.05] {
        let format_line = |step: usize| {
            let flow = if step % 300 < 100 { 500 * (step / 300 % 2) } else { 100 + step * 37 % 101 };
            let (flow, setpoint) = (factor * flow as f64, if flow == 0 { 50 } else { 60 + step % 11 });
            format!("{},{flow:.2},{},{setpoint},-{}\n", 3600 * step, step * 7 % 31, 1 + step % 5)
        };
        let lines: String = (0..7200).map(format_line).collect();
        let (_directory, paths) = write_files(&[format!("timestamp,flow,outdoor,setpoint,reward\n{lines}")]);
        let report = import_log(&task, &paths, &plant).unwrap().1;
        plant.store_signals(&task, &report).unwrap();
        let rests_at = report.proposed_signals.get_contract("flow").rests_at.clone().unwrap();
        assert!(rests_at.contains(&0.0) && rests_at.contains(&(500.0 * factor)), "{rests_at:?}");
    }
}

#[test]
fn rescaled_counter_gets_a_new_contract_but_later_rows_relax_none() {
    let directory = tempfile::tempdir().unwrap();
    let plant = PlantConfig { signals_path: Some(directory.path().join("signals.json")), ..Default::default() };
    let text = format!(
        "{TASK}\ninputs = [{{ name = 'meter', min = 0, max = 1e9 }}]\nreward.expression = 'meter - next(meter)'"
    );
    let task = Task::parse_toml(&text).unwrap();
    let count_transitions = |step_count: usize, get_factor: &dyn Fn(usize) -> usize| {
        let mut count = 0;
        let format_line = |step: usize| {
            count += get_factor(step) * (1 + step % 5);
            format!("{},{},{},{},{count}\n", 3600 * step, 100 + step * 37 % 101, step * 7 % 31, 60 + step % 11)
        };
        let lines: String = (0..step_count).map(format_line).collect();
        let (_directory, paths) = write_files(&[format!("timestamp,flow,outdoor,setpoint,meter\n{lines}")]);
        let report = import_log(&task, &paths, &plant).unwrap().1;
        plant.store_signals(&task, &report).unwrap();
        report.transition_count
    };
    assert_eq!(count_transitions(900, &|_| 1), 899);
    assert!(count_transitions(3000, &|step| if step < 900 { 1 } else { 1000 }) < 900);
    assert_eq!(count_transitions(3000, &|_| 10_000), 2999);
}
