//! The steps of recorded rows, after the task has changed or beside an export with other times.

use pessimist_import::{PlantConfig, RECORDED_LOG_PREAMBLE, import_log};
use pessimist_task::{Log, Task};

use crate::rows::{create_reader, read_file_rows, read_live_rows};
use crate::support::{START_SECONDS, write_files};

const TASK: &str = "name = 'test'
    step_seconds = 300
    discount = 0.9
    observations = [{ name = 'load', min = 0, max = 5000 }]
    actions = [{ name = 'setpoint', min = 50, max = 120 }]\n";

/// Returns 60 rows. The `extra_name` column has the row's index, unless `extra_cell` replaces it.
fn format_rows(phase_seconds: i64, extra_name: &str, extra_cell: Option<&str>) -> String {
    let format_line = |row: i64| {
        let (time, extra_cell) =
            (START_SECONDS + 300 * row + phase_seconds, extra_cell.map_or(row.to_string(), Into::into));
        format!("{time},{},{},-{},{extra_cell}\n", 100 + row, 80 + 3 * (row % 3), 1 + row % 3)
    };
    format!("timestamp,load,setpoint,reward,{extra_name}\n{}", (0..60).map(format_line).collect::<String>())
}

fn format_recording() -> String {
    format!("{RECORDED_LOG_PREAMBLE}\n{}", format_rows(0, "pessimist_active", Some("0")))
}

fn import_texts(task: &str, texts: &[String], plant: &PlantConfig) -> Log {
    let (_directory, paths) = write_files(texts);
    import_log(&Task::parse_toml(task).unwrap(), &paths, plant).unwrap().0
}

#[test]
fn a_longer_step_aggregates_the_recorded_rows() {
    for (aggregation, expected_reward) in [("sum", -6.0), ("mean", -2.0)] {
        let plant = toml::from_str(&format!("format.reward_aggregation = '{aggregation}'")).unwrap();
        for texts in [vec![format_recording()], vec![format_recording(), format_rows(60, "other", None)]] {
            let log = import_texts(&TASK.replace("300", "900"), &texts, &plant);
            assert_eq!((&log.actions[..18], &log.rewards[..18]), (&[83.0; 18][..], &[expected_reward; 18][..]));
        }
    }
}

#[test]
fn a_recorded_row_starts_its_step_on_the_grid_of_a_held_export() {
    let config = "format = { hold_seconds = 3600, reward_aggregation = 'mean' }\nsignals.grid_offset_seconds = 240";
    let rows = read_file_rows(&create_reader(TASK, config), &format_recording());
    let steps: Vec<_> = rows.iter().map(|row| (row.timestamp.as_second() - START_SECONDS, row.action[0])).collect();
    assert_eq!(steps, (0..60).map(|row| (300 * row, (80 + 3 * (row % 3)) as f32)).collect::<Vec<_>>());
}

#[test]
fn an_export_completes_the_recorded_rows_at_any_phase() {
    let sensor_task = TASK.replace("5000 }", "5000 }, { name = 'extra', min = 0, max = 99, optional = true }");
    let expected: Vec<_> = (0..59).map(|row| row as f32).collect();
    for phase_seconds in [-2, 0, 2, 60, 150] {
        let texts = [format_recording(), format_rows(phase_seconds, "extra", None)];
        let log = import_texts(&sensor_task, &texts, &PlantConfig::default());
        assert_eq!((0..59).map(|row| log.get_observation(row)[1]).collect::<Vec<_>>(), expected, "{phase_seconds}");
        let log = import_texts(&format!("{TASK}columns.reward = 'extra'"), &texts, &PlantConfig::default());
        assert_eq!(log.rewards[..59], expected, "{phase_seconds}");
    }
}

#[test]
fn rows_that_were_recorded_without_a_series_column_continue_the_live_series() {
    let plant = PlantConfig { live_series: Some("main".into()), ..PlantConfig::default() };
    let texts = [format_recording(), format_rows(0, "loop", Some("main"))];
    let log = import_texts(&format!("{TASK}columns.series = 'loop'"), &texts, &plant);
    assert_eq!((log.segments.len(), log.rewards.len()), (1, 60));
}

#[test]
fn jitter_at_any_phase_skips_and_repeats_no_step_index() {
    for phase_seconds in (0..300).step_by(3) {
        let format_line =
            |row: i64| format!("{},{row},80,-1\n", START_SECONDS + 300 * row + phase_seconds + row * row % 5 / 2 - 1);
        let text = format!("timestamp,load,setpoint,reward\n{}", (0..30).map(format_line).collect::<String>());
        let reader = create_reader(TASK, "");
        for rows in [read_file_rows(&reader, &text), read_live_rows(&reader, &text)] {
            assert_eq!(rows.len(), 30);
            for pair in rows.windows(2) {
                assert_eq!(pair[1].step_index, pair[0].step_index + 1, "{phase_seconds}");
                assert_eq!(pair[1].settled_rewards, [(pair[0].step_index, -1.0)], "{phase_seconds}");
            }
        }
    }
}
