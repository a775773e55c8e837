//! Constraints that a site estimates because it lacks their sensor.

use pessimist_task::{ImportReport, Log, PlantConfig, Row, RowReader, Task, WarningKind, import_log};

use crate::support::{find_warning, write_files};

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

/// The flow is 2. The pump is at 3 on 30% of the rows, at 5 on 20%, and else at 9. Then a policy holds it at 2.
fn create_log(own_row_count: usize, policy_row_count: usize) -> String {
    let format_row = |row: usize| {
        let own_pump = [3, 3, 3, 5, 5].get(row % 10).unwrap_or(&9);
        let (pump, is_active) = if row < own_row_count { (own_pump, 0) } else { (&2, 1) };
        format!("{},2,{pump},{is_active}\n", 300 * row)
    };
    let rows: String = (0..own_row_count + policy_row_count).map(format_row).collect();
    format!("timestamp,flow,pump,pessimist_active\n{rows}")
}

fn estimate_constant(text: &str, config: &str) -> Option<f64> {
    import_text(&create_task(), text, config).1.estimated_constants.get("resistance").copied()
}

fn read_live_rows(text: &str, config: &str) -> Vec<Row> {
    let reader = RowReader::new(&create_task(), &parse_plant(config)).unwrap();
    reader.follow_stream(text.as_bytes()).unwrap().map(Result::unwrap).collect()
}

#[test]
fn a_log_gains_only_the_estimate_from_the_setpoint_in_force() {
    let text = "timestamp,flow,pump\n0,1,4\n300,2,6\n600,3,8\n";
    let (mut log, report) = import_text(&create_task(), text, "constants.resistance = 0.5");
    let estimate = log.estimated_constraints.pop().unwrap();
    assert!(estimate.values[0].is_nan());
    assert_eq!((estimate.min, &estimate.values[1..]), (1.0, &[1.75, 1.25][..]));
    assert_eq!(report.estimated_constraints, ["pressure"]);
    assert!(log.constraints.is_empty() && log.is_action_absent[0]);
    for task in [create_task(), Task::parse_toml(TASK).unwrap()] {
        let constraint_formulas = log.constraint_formulas.clone();
        assert_eq!(log, Log { constraint_formulas, ..import_text(&task, text, "").0 });
    }
}

#[test]
fn a_live_estimate_needs_the_constant_and_its_readings_and_is_no_violation() {
    let text = "timestamp,flow,pump\n0,2,4\n300,3,5\n600,3,\n900,,5\n1200,0,5\n";
    let rows = read_live_rows(text, "constants.resistance = 0.5");
    let estimates: Vec<_> =
        rows.iter().map(|row| row.is_constraint_estimated[0].then_some(row.constraints[0])).collect();
    assert_eq!(estimates, [Some(1.75), Some(0.25), None, None, None]);
    assert!(rows.iter().all(|row| row.violation.is_none() && row.is_constraint_absent[0] && row.is_action_absent[0]));
    for config in ["", "constants.resistance = 0.5\nshared_columns = ['flow']"] {
        assert!(read_live_rows(text, config).iter().all(|row| !row.is_constraint_estimated[0]), "{config}");
    }
    let mut reader = RowReader::new(&create_task(), &parse_plant("constants.resistance = 0.5")).unwrap();
    assert_eq!(reader.push_values(Default::default(), "", &[("flow", 2.0), ("pump", 4.0)]).constraints, [1.75]);
}

#[test]
fn a_sensor_takes_precedence() {
    let text = "timestamp,flow,pump,remote\n0,1,4,3\n300,2,6,\n";
    let (log, _) = import_text(&create_task(), text, "constants.resistance = 0.5");
    assert_eq!((log.constraints[0].values[0], log.estimated_constraints.len()), (3.0, 0));
    let rows = read_live_rows(text, "constants.resistance = 0.5");
    assert_eq!(rows[0].constraints, [3.0]);
    assert_eq!(
        (rows[1].violation.as_deref(), rows[1].is_constraint_estimated[0]),
        (Some("pressure is missing"), false)
    );
}

#[test]
fn the_constant_is_a_low_quantile_at_the_sites_bound() {
    let text = create_log(2_100, 0);
    assert_eq!(estimate_constant(&text, ""), Some(1.0));
    assert_eq!(estimate_constant(&text, "limits.pressure.min = 2"), Some(0.75));
    let task = Task::parse_toml(&(TASK.replace("min = 1", "max = 11") + SOFT_SENSOR)).unwrap();
    let (log, report) = import_text(&task, &text, "constants.resistance = 0.25");
    assert_eq!((report.estimated_constants["resistance"], log.estimated_constraints[0].values[1]), (0.5, 4.25));
}

#[test]
fn a_policys_rows_do_not_lower_the_constant() {
    let text = create_log(2_100, 2_100);
    assert_eq!(estimate_constant(&text, ""), Some(1.0));
    assert_eq!(estimate_constant(&text, "constants.resistance = 0.5"), Some(1.0));
    assert_eq!(estimate_constant(&text.replace("pessimist_active", "unused"), "constants.resistance = 1"), None);
}

#[test]
fn a_short_or_violating_log_gives_no_constant() {
    for (row_count, config, cause) in [(100, "", "99 of the 2000 rows"), (2_100, "limits.pressure.min = 6", "over 40%")]
    {
        let (_, report) = import_text(&create_task(), &create_log(row_count, 0), config);
        assert!(report.estimated_constants.is_empty());
        assert!(find_warning(&report, WarningKind::AbsentColumn).unwrap().contains(cause), "{:?}", report.warnings);
    }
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
