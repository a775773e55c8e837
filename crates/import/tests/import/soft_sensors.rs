//! Constraints that a site estimates because it lacks their sensor.

use pessimist_import::{ImportReport, PlantConfig, RowReader, import_log};
use pessimist_task::{Log, Task};

use crate::support::write_files;

const TASK: &str = r#"
name = "network"
step_seconds = 300
discount = 0.99
running = "flow > 0"
inputs = [{ name = "remote", min = 0, max = 99, optional = true }]
observations = [{ name = "flow", min = 0, max = 99 }]
actions = [{ name = "pump", min = 0, max = 99, optional = true, requires = ["remote"] }]
reward.expression = "-flow - pump"

[[constraints]]
name = "pressure"
expression = "remote"
min = 1
"#;
const SOFT_SENSOR: &str = "soft_sensor = { source = 'pump', loss = 'flow^2', constant = 'resistance', reserve = 0.25 }";

fn create_task() -> Task {
    Task::parse_toml(&format!("{TASK}{SOFT_SENSOR}")).unwrap()
}

fn parse_plant(config: &str) -> PlantConfig {
    toml::from_str(config).unwrap()
}

fn import_text(task: &Task, text: &str, config: &str) -> (Log, ImportReport) {
    let (_directory, paths) = write_files(&[text]);
    import_log(task, &paths, &parse_plant(config)).unwrap()
}

#[test]
fn a_soft_sensor_has_formulas_only_if_it_reads_observations_and_is_no_measurement() {
    let text = "timestamp,flow,pump\n0,1,4\n300,2,6\n600,3,8\n";
    assert_eq!(import_text(&create_task(), text, "").0.constraint_formulas[0].soft_sensor, None);

    let task =
        Task::parse_toml(&format!("{TASK}{SOFT_SENSOR}").replace("source = 'pump'", "source = '9 - flow'")).unwrap();
    let (log, report) = import_text(&task, text, "constants.resistance = 0.5\nlimits.pressure.min = 2");
    let formulas = &log.constraint_formulas[0];
    let values = formulas.soft_sensor.as_ref().unwrap().each_ref().map(|formula| formula.compute_value(&[3.0]));
    assert_eq!((values, formulas.min, formulas.soft_sensor_constant), ([6.0, 9.0], 2.0, Some(0.5)));
    assert!(log.constraints.is_empty() && log.is_action_absent[0] && report.estimated_constants.is_empty());

    let reader = RowReader::new(&task, &parse_plant("constants.resistance = 99")).unwrap();
    let rows: Vec<_> = reader.follow_stream(text.as_bytes()).unwrap().map(Result::unwrap).collect();
    assert!(rows.iter().all(|row| row.violation.is_none() && row.is_constraint_absent[0]));
}

#[test]
fn invalid_declarations_and_constants_are_refused() {
    for (valid, invalid, cause) in [
        ("'pump', loss", "'pomp', loss", "pressure.soft_sensor.source"),
        ("flow^2", "mean(flow, 3)", "cannot use lag, mean or next"),
        ("min = 1", "min = 1\nmax = 2", "exactly one of min and max"),
        ("0.25", "-1", "at least 0, not -1"),
        ("'resistance'", "'flow'", "used twice"),
    ] {
        let error = Task::parse_toml(&format!("{TASK}{SOFT_SENSOR}").replace(valid, invalid)).unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
    let error = RowReader::new(&create_task(), &parse_plant("constants.resistance = 0")).err().unwrap();
    assert!(error.to_string().contains("constants.resistance must be a positive number, not 0"), "{error}");
    assert_ne!(create_task().compute_hash(), Task::parse_toml(TASK).unwrap().compute_hash());
}
