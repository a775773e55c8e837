//! Rows that `control` recorded, beside a historian's export.

use std::ops::Range;

use pessimist_import::{ImportReport, PlantConfig, RECORDED_LOG_PREAMBLE, RowReader, WarningKind, import_log};
use pessimist_task::{Log, Task};

use crate::support::*;

const FILE_SERIES: &str = "format.series_from_file_name = true\n";

/// Returns a row for each of `steps`, `phase_seconds` after the grid. Its load is its step.
fn create_export(steps: Range<i64>, phase_seconds: i64, [extra_names, extra_cells]: [&str; 2]) -> String {
    let format_line =
        |step| format!("{},{},{step},80,-1{extra_cells}\n", START_SECONDS + 300 * step + phase_seconds, step % 7);
    format!("{HEADER}{extra_names}\n{}", steps.map(format_line).collect::<String>())
}

fn create_recording(steps: Range<i64>, extra_columns: [&str; 2]) -> String {
    format!("{RECORDED_LOG_PREAMBLE}\n{}", create_export(steps, 0, extra_columns))
}

fn parse_plant(config: &str) -> PlantConfig {
    toml::from_str(config).unwrap()
}

fn import_texts(task: &str, texts: &[String], config: &str) -> (Log, ImportReport) {
    let (_directory, paths) = write_files(texts);
    import_log(&Task::parse_toml(task).unwrap(), &paths, &parse_plant(config)).unwrap()
}

fn remove_series_column(task: &str) -> String {
    task.replace(r#"series = "series", "#, "")
}

#[test]
fn an_optional_tag_that_the_export_lacks_drops_no_transition() {
    let add_input =
        |key: &str| format!("inputs = [{{ name = 'pump', min = 0, max = 9, optional = true }}]\n{key}{TASK}");
    let tasks = [
        add_input("reward.expression = '-load - pump'"),
        add_input("running = 'pump > 0'"),
        TASK.replace("actions = [", "actions = [{ name = 'pump', min = 0, max = 9, optional = true }, "),
    ];
    for task in tasks {
        let texts = [create_export(0..30, 0, ["", ""]), create_recording(30..40, [",pump", ",2"])];
        let (_, report) = import_texts(&task, &texts, "");
        assert_eq!(report.transition_count, 39, "{task}");
        assert!(report.absent_columns.contains(&"pump".into()));
    }
}

#[test]
fn an_optional_setpoint_that_is_blank_while_the_plant_is_stopped_stays_present() {
    let task = TASK.replace("actions = [", "actions = [{ name = 'pump', min = 0, max = 9, optional = true }, ");
    let texts = [create_export(0..30, 0, [",pump", ","]), create_export(30..40, 0, [",pump", ",2"])];
    let (log, report) = import_texts(&format!("running = 'load >= 30'{task}"), &texts, "");
    assert_eq!((report.transition_count, log.is_action_absent), (9, vec![false; 2]));
}

#[test]
fn a_sparse_column_that_only_a_constraint_reads_stays_present() {
    let task = format!(
        "inputs = [{{ name = 'pump', min = 0, max = 9, optional = true }}]\n\
         constraints = [{{ name = 'capacity', expression = 'pump', max = 5 }}]{TASK}"
    );
    let texts = [create_export(0..30, 0, ["", ""]), create_recording(30..40, [",pump", ",2"])];
    let (log, report) = import_texts(&task, &texts, "");
    assert_eq!((report.transition_count, log.constraints.len()), (39, 1));
}

#[test]
fn recorded_rows_with_an_empty_series_continue_an_export_without_one() {
    let texts = [create_export(0..10, 0, ["", ""]), create_recording(8..20, [",series", ","])];
    let (log, report) = import_texts(TASK, &texts, "");
    assert_eq!((report.transition_count, log.series_names), (19, vec![String::new()]));
}

#[test]
fn recorded_and_live_rows_continue_the_series_of_the_only_file() {
    let texts = [create_export(0..10, 0, ["", ""]), create_recording(5..20, [",pessimist_active", ",1"])];
    for task in [TASK.into(), remove_series_column(TASK)] {
        let (_directory, paths) = write_files(&texts);
        let plant = PlantConfig { logs: paths[..1].into(), ..parse_plant(FILE_SERIES) };
        let task = Task::parse_toml(&task).unwrap();
        let (log, report) = import_log(&task, &paths, &plant).unwrap();
        assert_eq!((report.transition_count, log.is_policy_action.iter().filter(|&&flag| flag).count()), (19, 15));
        let reader = RowReader::new(&task, &plant).unwrap();
        let live_row = reader.follow_stream(CLEAN_CSV.as_bytes()).unwrap().next().unwrap().unwrap();
        // With a series column, live rows may also state the file's name, so the log keeps it.
        let expected_name = if task.columns.series.is_some() { "log0" } else { "" };
        assert_eq!((log.series_names, live_row.series), (vec![expected_name.into()], String::new()));
        assert_eq!(reader.read_files(&paths).unwrap().count_rows(), 20);
    }
}

#[test]
fn control_series_selects_one_of_several_files() {
    let task = Task::parse_toml(&remove_series_column(TASK)).unwrap();
    let export = create_export(0..10, 0, ["", ""]);
    let (_directory, paths) = write_files(&[export.clone(), export, create_recording(5..20, ["", ""])]);
    let plant = PlantConfig { logs: paths[..2].into(), has_trial: true, ..parse_plant(FILE_SERIES) };
    let reader = RowReader::new(&task, &plant).unwrap();
    for error in [reader.check_log_conventions().err(), reader.follow_stream(CLEAN_CSV.as_bytes()).err()] {
        assert!(error.unwrap().to_string().contains("set control.series"));
    }
    let plant = PlantConfig { live_series: Some("log1".into()), ..plant };
    RowReader::new(&task, &plant).unwrap().check_log_conventions().unwrap();
    let (log, report) = import_log(&task, &paths, &plant).unwrap();
    assert_eq!((report.transition_count, log.series_names), (9 + 19, vec![String::new(), "log0".into()]));
}

#[test]
fn an_export_off_the_grid_gives_one_row_per_step_beside_recorded_rows() {
    for (recorded_steps, phase_seconds) in [(0..40, 120), (10..40, 120), (10..60, 20), (10..60, 280)] {
        let texts = [create_export(0..40, phase_seconds, ["", ""]), create_recording(recorded_steps.clone(), ["", ""])];
        let (log, report) = import_texts(TASK, &texts, "");
        let loads = list_loads(&log);
        assert_eq!(loads, (0..recorded_steps.end).map(|step| step as f32).collect::<Vec<_>>());
        assert!(report.transition_count + 2 >= loads.len() && log.rewards.iter().all(|&reward| reward == -1.0));
        assert_eq!(find_warning(&report, WarningKind::Resampled), None);
    }
}

#[test]
fn a_sensor_on_a_setpoints_tag_is_imported_from_its_own_recorded_column() {
    let recording = create_recording(0..3, [",pessimist_reading_setpoint", ",71.25"]);
    let (log, _) = import_texts(TASK, &[recording], "format.columns.load = 'setpoint'");
    assert_eq!((list_loads(&log), log.actions), (vec![71.25; 3], vec![80.0; 3]));
}

#[test]
fn control_refuses_a_tag_whose_name_states_a_unit_that_live_values_would_not_get() {
    let check_entry = |entry: &str| {
        let plant = parse_plant(&format!("format.columns.outdoor_temperature = {entry}"));
        RowReader::new(&parse_task(), &plant).unwrap().check_log_conventions()
    };
    for entry in ["'Outdoor [degF]'", "{ tag = 'Outdoor [degF]', unit = 'degC' }"] {
        let error = check_entry(entry).unwrap_err().to_string();
        assert!(error.contains("Outdoor [degF]") && error.contains("outdoor_temperature.unit"), "{error}");
    }
    for entry in [
        "'Outdoor [degC]'",
        "'BLR1.TT(2)'",
        "{ tag = 'Outdoor [degF]', unit = 'degF' }",
        "{ tag = 'Outdoor [degF]', scale = 0.5556, offset = -32 }",
        "['Outdoor [degF]', 'Outdoor']",
    ] {
        check_entry(entry).unwrap();
    }
}

#[test]
fn recorded_rows_are_read_after_the_timestamps_tag_has_changed() {
    let texts = [create_export(0..30, 0, ["", ""]).replace("timestamp", "Zeit"), create_recording(30..40, ["", ""])];
    assert_eq!(import_texts(TASK, &texts, "format.columns.timestamp = 'Zeit'").1.transition_count, 39);
}

#[test]
fn a_sparse_input_of_the_reward_or_of_running_is_not_read_as_zero() {
    for key in ["reward.expression = '-pump'", "running = 'pump > 0'"] {
        let task = format!("inputs = [{{ name = 'pump', min = 0, max = 9, optional = true }}]\n{key}{TASK}");
        let exports = [create_export(0..30, 0, [",pump", ","]), create_export(30..40, 0, [",pump", ",2"])];
        let recordings =
            [create_recording(0..30, [",pump", ",unavailable"]), create_recording(30..40, [",pump", ",2"])];
        for texts in [exports, recordings] {
            let (_, report) = import_texts(&task, &texts, "");
            assert_eq!((report.transition_count, report.absent_columns), (9, vec![]), "{key}");
        }
    }
}

#[test]
fn the_series_of_live_rows_does_not_depend_on_a_file_name() {
    let (_directory, paths) = write_files(&[create_export(0..10, 0, ["", ""])]);
    let plant = PlantConfig { logs: paths, ..parse_plant(FILE_SERIES) };
    let reader = RowReader::new(&Task::parse_toml(TASK).unwrap(), &plant).unwrap();
    assert_eq!(reader.follow_stream(CLEAN_CSV.as_bytes()).unwrap().next().unwrap().unwrap().series, "");
}

#[test]
fn a_step_that_was_recorded_after_a_clock_correction_replaces_the_misdated_one() {
    let format_line = |step: i64, cells: &str| format!("{},{cells}\n", START_SECONDS + 300 * step);
    let mut text = create_recording(0..10, ["", ""]);
    text.extend((5..15).map(|step| format_line(step, if step == 7 { "1,50,unavailable,-2" } else { "1,50,70,-2" })));
    let (log, report) = import_texts(TASK, &[text], "");
    assert_eq!((report.row_count, report.skipped_rows.duplicate, report.transition_count), (20, 5, 13));
    for row in log.segments.iter().flat_map(|segment| segment.get_transition_rows()) {
        let is_corrected = log.timestamps[row] >= 1_000_000 * (START_SECONDS + 300 * 5);
        assert_eq!((log.get_action(row)[0], log.rewards[row]), if is_corrected { (70.0, -2.0) } else { (80.0, -1.0) });
    }
}
