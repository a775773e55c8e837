//! Tasks for unlike plants: optional columns, constants, shutdowns, constraints, limits and shared columns.

use pessimist_import::{ImportError, ImportErrorKind, ImportReport, import_columns, import_log};
use pessimist_task::{Log, Task};

use crate::support::write_files;

pub const PLANT_TASK: &str = r#"
name = "plant"
step_seconds = 300
discount = 0.99
running = "flow > 0"
inputs = [
    { name = "supply", min = 0, max = 150, unit = "degC" },
    { name = "flow", min = 0, max = 100 },
    { name = "pressure", min = 0, max = 10, unit = "bar", optional = true },
]
observations = [
    { name = "outdoor", min = -40, max = 40 },
    { name = "design_temperature", min = -40, max = 0 },
    { name = "tank", min = 1, max = 9, optional = true },
    { name = "tank_square", min = 0, max = 99, optional = true, expression = "tank^2" },
]
actions = [
    { name = "offset", min = -10, max = 10, offset_from = "80 - outdoor", setpoint = "supply" },
    { name = "pump", min = 0, max = 1, step = 1, optional = true },
]
reward.expression = "-supply - pump"
constraints = [{ name = "customer_pressure", expression = "pressure", min = 0.5 }]
"#;
pub const CONSTANTS: &str = "constants.design_temperature = -12.5\n";
pub const SMALL_PLANT: &str = "timestamp,supply,flow,outdoor\n0,81,5,0\n300,88,5,-10\n600,70,5,10\n";
pub const LARGE_PLANT: &str =
    "timestamp,supply,flow,outdoor,pressure,tank,pump\n0,81,5,0,1,2,on\n300,88,5,-10,0.25,3,off\n600,70,5,10,,4,on\n";

fn import_plant(text: &str, config: &str) -> Result<(Log, ImportReport), ImportError> {
    let (_directory, paths) = write_files(&[text]);
    import_log(&Task::parse_toml(PLANT_TASK).unwrap(), &paths, &parse_plant(config))
}

pub fn parse_plant(config: &str) -> pessimist_import::PlantConfig {
    toml::from_str(&format!("{CONSTANTS}{config}")).unwrap()
}

#[test]
fn an_action_is_absent_without_the_sensor_that_it_requires() {
    let parse_task =
        |name| Task::parse_toml(&PLANT_TASK.replace("step = 1,", &format!("step = 1, requires = ['{name}'],")));
    for (text, is_absent) in [(LARGE_PLANT, false), (&LARGE_PLANT.replace("pressure", "unused"), true)] {
        let (_directory, paths) = write_files(&[text]);
        let (log, _) = import_log(&parse_task("pressure").unwrap(), &paths, &parse_plant("")).unwrap();
        assert_eq!(log.is_action_absent, [false, is_absent]);
    }
    assert!(parse_task("presure").unwrap_err().to_string().contains("not a column"));
}

#[test]
fn a_json_row_keeps_its_time_although_the_exports_name_it_otherwise() {
    let plant = parse_plant("format.columns.timestamp = 'Zeit'");
    let reader = pessimist_import::RowReader::new(&Task::parse_toml(PLANT_TASK).unwrap(), &plant).unwrap();
    let line = br#"{"timestamp": "2024-01-01T00:00:00Z", "supply": 81, "flow": 5, "outdoor": 0}"#;
    let row = reader.follow_stream(&line[..]).unwrap().next().unwrap().unwrap();
    assert_eq!(row.timestamp.to_string(), "2024-01-01T00:00:00Z");
}

#[test]
fn absent_columns_hold_placeholders_and_disable_their_constraints() {
    let (log, report) = import_plant(SMALL_PLANT, "").unwrap();
    assert_eq!(
        (log.get_observation(1), log.get_action(1), log.rewards[1]),
        (&[-10.0, -12.5, 1.0, 0.0][..], &[-2.0, 0.0][..], -88.0)
    );
    assert_eq!(
        (&log.is_observation_absent[..], &log.is_action_absent[..]),
        (&[false, false, true, true][..], &[false, true][..])
    );
    assert_eq!((log.get_action_range(0, 1), log.constraints.len()), ((0.0, 0.0), 0));
    assert_eq!(report.absent_columns, ["pressure", "tank", "tank_square", "pump", "customer_pressure"]);
    assert_eq!(
        import_plant(SMALL_PLANT, "format.columns.tank = 'LT1'").unwrap_err().kind,
        ImportErrorKind::MissingColumn
    );

    let columns = [("supply", &[81.0, 88.0, 70.0][..]), ("flow", &[5.0; 3]), ("outdoor", &[0.0, -10.0, 10.0])];
    let task = Task::parse_toml(PLANT_TASK).unwrap();
    assert_eq!(import_columns(&task, &parse_plant(""), &[0, 300, 600], &[], &columns).unwrap().0, log);
}

#[test]
fn an_optional_sensor_with_few_readings_does_not_cost_the_other_rows() {
    let (log, _) = import_plant(&LARGE_PLANT.replace(",2,", ",,").replace(",3,", ",Bad,"), "").unwrap();
    assert_eq!((log.count_transitions(), log.is_observation_absent[2]), (2, true));
}

#[test]
fn shutdowns_are_dropped() {
    let (log, report) = import_plant(&format!("{SMALL_PLANT}900,20,0,10\n1200,70,5,10\n1500,71,5,10\n"), "").unwrap();
    assert_eq!((log.count_transitions(), report.dropped_transitions.not_running), (3, 2));
}

#[test]
fn constraints_have_the_plants_bounds_in_the_tasks_unit() {
    let list_violations = |text: &str, config| {
        let (log, _) = import_plant(text, config).unwrap();
        [0, 1, 2].map(|row| log.constraints[0].get_violation(row))
    };
    assert_eq!(list_violations(LARGE_PLANT, ""), [0.0, 0.25, 0.0]);
    let text = LARGE_PLANT.replace(",1,", ",100,").replace("0.25", "25");
    assert_eq!(
        list_violations(&text, "format.columns.pressure.unit = 'kPa'\nlimits.customer_pressure.min = 125"),
        [0.25, 1.0, 0.0]
    );
}

#[test]
fn absolute_limits_bound_an_offset() {
    let (log, _) =
        import_plant(SMALL_PLANT, "limits = { supply = { min = 72, max = 92, ramp_per_hour = 24 }, offset.max = 8 }")
            .unwrap();
    assert_eq!([0, 1, 2].map(|row| log.get_action_range(row, 0)), [(-8.0, 8.0), (-10.0, 2.0), (2.0, 8.0)]);

    let sample = log.copy_segments(&[pessimist_task::Segment { start_row: 1, ..log.segments[0] }]);
    assert_eq!(sample.get_action_range(0, 0), (-10.0, 2.0));
    assert_ne!(log.compute_hash(), import_plant(SMALL_PLANT, "").unwrap().0.compute_hash());
    assert!(
        import_plant(SMALL_PLANT, "limits.offset.min = 70")
            .unwrap_err()
            .to_string()
            .contains("outside the task's range")
    );
}

#[test]
fn only_shared_columns_are_read() {
    let (log, _) = import_plant(LARGE_PLANT, "shared_columns = ['supply', 'Flow', 'outdoor']").unwrap();
    assert_eq!(log, import_plant(SMALL_PLANT, "").unwrap().0);
    let error = import_plant(LARGE_PLANT, "shared_columns = ['supply', 'outdoor']").unwrap_err();
    assert!(error.get_safe_summary().contains("does not share (flow)"), "{error}");
}

#[test]
fn a_shared_column_does_not_share_another_with_a_similar_name() {
    for (shared_name, other_name) in [("TT1_11", "TT11_1"), ("TTA_B", "TT_AB")] {
        let task = Task::parse_toml(&PLANT_TASK.replace("flow", other_name)).unwrap();
        let text = LARGE_PLANT.replace("flow", other_name).replace("tank", shared_name);
        let plant = parse_plant(&format!("shared_columns = ['supply', 'outdoor', '{shared_name}']"));
        let (_directory, paths) = write_files(&[text]);
        let error = import_log(&task, &paths, &plant).unwrap_err().to_string();
        assert!(error.contains(other_name) && error.contains("shared_columns"), "{error}");
    }
}

#[test]
fn a_similar_name_is_not_shared_if_the_shared_column_is_absent_or_has_a_unit() {
    let import_columns = |task_name: &str, [column_name, second_name]: [&str; 2]| {
        let task = Task::parse_toml(&PLANT_TASK.replace("flow", task_name)).unwrap();
        let (_directory, paths) = write_files(&[LARGE_PLANT.replace("flow", column_name).replace("tank", second_name)]);
        import_log(&task, &paths, &parse_plant("shared_columns = ['supply', 'outdoor', 'TTA_B']"))
    };
    for (name, second_name) in [("TT_AB", "TTA_B [bar]"), ("TTAB", "TTA_B [bar]"), ("TT_AB", "other")] {
        let error = import_columns(name, [name, second_name]).unwrap_err().to_string();
        assert!(error.contains("shared_columns"), "{error}");
    }
    for (task_name, column_name) in [("TT_AB", "TTA_B"), ("tta_b", "tta b"), ("ttab", "TTAB")] {
        import_columns(task_name, [column_name, "other"]).unwrap();
    }
}

#[test]
fn the_timestamps_entry_gives_only_a_tag() {
    import_plant(SMALL_PLANT, "format.columns.timestamp.tag = 'timestamp'").unwrap();
    let error = import_plant(SMALL_PLANT, "format.columns.timestamp.offset = 3600").unwrap_err().to_string();
    assert!(error.contains("format.columns.timestamp can give only a tag"), "{error}");
}

#[test]
fn the_keys_for_unlike_plants_are_validated_and_hashed() {
    let cases = [
        ("step = 1,", "step = 0.3,", "step = 0.5,"),
        (", setpoint = \"supply\"", "", ", setpoint = \"other\""),
        ("min = 0.5", "min = 2, max = 1", "min = 0.6"),
        ("flow > 0", "flw > 0", "flow > 1"),
        ("max = 9, optional = true", "max = 9, step = 1", "max = 9"),
    ];
    let task = Task::parse_toml(PLANT_TASK).unwrap();
    assert_eq!(Task::parse_toml(&toml::to_string(&task).unwrap()).unwrap(), task);
    for (old, invalid, valid) in cases {
        assert!(Task::parse_toml(&PLANT_TASK.replace(old, invalid)).is_err(), "{invalid}");
        assert_ne!(Task::parse_toml(&PLANT_TASK.replace(old, valid)).unwrap().compute_hash(), task.compute_hash());
    }
}
