//! A small task, its clean log, and assertions on imports.

use std::path::PathBuf;

use pessimist_import::{ImportError, ImportReport, PlantConfig, WarningKind, import_log};
use pessimist_task::{Log, LogBuilder, Task};
use tempfile::TempDir;

pub const TASK: &str = r#"
name = "test"
step_seconds = 300
discount = 0.99
columns = { series = "series", terminal = "terminal" }
observations = [
    { name = "outdoor_temperature", min = -40, max = 45, unit = "degC" },
    { name = "load", min = 0, max = 5000, unit = "kW" },
]
actions = [{ name = "setpoint", min = 50, max = 120, unit = "degC" }]
"#;

/// 2024-03-14T10:00:00Z
pub const START_SECONDS: i64 = 1_710_410_400;

pub const ROWS: [[f32; 4]; 4] =
    [[-1.5, 1200.5, 80.0, -0.25], [-2.5, 1300.25, 81.5, -0.5], [0.75, 900.0, 79.0, -1.0], [3.0, 850.5, 78.5, -2.0]];

pub fn parse_task() -> Task {
    Task::parse_toml(TASK).unwrap()
}

/// Returns [`ROWS`] as one series without a name.
pub fn build_clean_log() -> Log {
    let mut builder = LogBuilder::new(&parse_task());
    builder.start_segment("", START_SECONDS);
    ROWS.iter().for_each(|row| builder.push_row(&row[..2], &row[2..3], row[3], false));
    builder.build_log()
}

pub fn write_files(contents: &[impl AsRef<[u8]>]) -> (TempDir, Vec<PathBuf>) {
    let directory = tempfile::tempdir().unwrap();
    let paths: Vec<_> = (0..contents.len()).map(|index| directory.path().join(format!("log{index}.csv"))).collect();
    paths.iter().zip(contents).for_each(|(path, content)| std::fs::write(path, content).unwrap());
    (directory, paths)
}

pub fn import_files(
    task: &str,
    contents: &[impl AsRef<[u8]>],
    format: &str,
) -> Result<(Log, ImportReport), ImportError> {
    let plant = PlantConfig { format: toml::from_str(format).unwrap(), ..PlantConfig::default() };
    let (directory, _) = write_files(contents);
    import_log(&Task::parse_toml(task).unwrap(), &[directory.path()], &plant)
}

pub fn import_file(content: impl AsRef<[u8]>, format: &str) -> Result<(Log, ImportReport), ImportError> {
    import_files(TASK, &[content], format)
}

#[track_caller]
pub fn assert_clean(content: impl AsRef<[u8]>, format: &str) -> ImportReport {
    let context = String::from_utf8_lossy(content.as_ref()).into_owned();
    let (log, report) = import_file(content, format).unwrap_or_else(|error| panic!("{error}\n{context}"));
    assert_eq!(log, build_clean_log(), "{context}");
    report
}

#[track_caller]
pub fn assert_refused(content: impl AsRef<[u8]>, format: &str, expected_parts: &[&str]) {
    let message = import_file(content, format).expect_err("the log should be refused").to_string();
    for part in expected_parts {
        assert!(message.contains(part), "{message:?} lacks {part:?}");
    }
}

/// Asserts that one row is skipped as damaged, and which loads are left.
#[track_caller]
pub fn assert_damaged(content: impl AsRef<[u8]>, expected_loads: &[f32], expected_parts: &[&str]) {
    let (log, report) = import_file(content, "").unwrap();
    assert_eq!((&list_loads(&log)[..], report.damaged_row_count), (expected_loads, 1));
    let message = find_warning(&report, WarningKind::DamagedRows).unwrap();
    assert!(expected_parts.iter().all(|part| message.contains(part)), "{message}");
}

pub const HEADER: &str = "timestamp,outdoor_temperature,load,setpoint,reward";

/// [`ROWS`] as text.
pub const CLEAN_CSV: &str = "\
timestamp,outdoor_temperature,load,setpoint,reward
2024-03-14T10:00:00Z,-1.5,1200.5,80,-0.25
2024-03-14T10:05:00Z,-2.5,1300.25,81.5,-0.5
2024-03-14T10:10:00Z,0.75,900,79,-1
2024-03-14T10:15:00Z,3,850.5,78.5,-2
";

/// Returns [`CLEAN_CSV`] with `transform` applied to its data lines.
pub fn transform_lines(transform: impl FnOnce(&mut Vec<String>)) -> String {
    let mut lines: Vec<_> = CLEAN_CSV.lines().skip(1).map(String::from).collect();
    transform(&mut lines);
    format!("{HEADER}\n{}\n", lines.join("\n"))
}

/// Returns a log with a row for each timestamp, whose load is the row's index in the file.
pub fn create_indexed_csv(timestamps: impl IntoIterator<Item = impl std::fmt::Display>) -> String {
    let lines = timestamps.into_iter().enumerate().map(|(index, timestamp)| format!("{timestamp},1,{index},80,-1\n"));
    format!("{HEADER}\n{}", lines.collect::<String>())
}

pub fn list_loads(log: &Log) -> Vec<f32> {
    (0..log.count_rows()).map(|row| log.get_observation(row)[1]).collect()
}

/// Returns the loads of the rows that start a transition.
pub fn list_transition_loads(log: &Log) -> Vec<f32> {
    log.segments
        .iter()
        .flat_map(|segment| segment.get_transition_rows())
        .map(|row| log.get_observation(row)[1])
        .collect()
}

pub fn import_with_config(
    task: &str,
    contents: &[impl AsRef<[u8]>],
    config: &str,
) -> Result<(Log, ImportReport), ImportError> {
    let (directory, _) = write_files(contents);
    import_log(&Task::parse_toml(task).unwrap(), &[directory.path()], &toml::from_str(config).unwrap())
}

pub fn find_warning(report: &ImportReport, kind: WarningKind) -> Option<&str> {
    report.warnings.iter().find(|warning| warning.kind == kind).map(|warning| warning.message.as_str())
}
