//! Exports whose files or rows deviate from a fixed interval.

use pessimist_import::{ImportReport, WarningKind};

use crate::support::*;

#[test]
fn a_missing_daily_file_at_a_change_of_daylight_saving_time_ends_a_hold() {
    // Day 0 is 15 March 2025, and day 15 has 23 hours.
    let get_start_step = |day: i64| 288 * day - if day > 15 { 12 } else { 0 };
    let get_seconds = |step: i64| 1_741_993_200 + 300 * step;
    let lines: String = (0..20 * 288).map(|step| format!("{},3,{},-1\n", get_seconds(step), step / 12)).collect();
    let sensors = format!("timestamp,outdoor_temperature,load,reward\n{lines}");
    let format_day = |day: i64| format!("timestamp,setpoint\n{},{}\n", get_seconds(get_start_step(day)), 70 + day % 5);
    let format = "time_zone = 'Europe/Copenhagen'\nkeep_suspect_values = true\ncolumns.setpoint.hold_seconds = 864000";
    for missing_day in [10, 16] {
        let files: Vec<_> =
            (0..20).filter(|&day| day != missing_day).map(format_day).chain([sensors.clone()]).collect();
        let loads = list_loads(&import_files(TASK, &files, format).unwrap().0);
        let has_noon_row = |day: i64| loads.contains(&((get_start_step(day) / 12 + 12) as f32));
        assert!(has_noon_row(missing_day - 1) && has_noon_row(missing_day + 1));
        assert!(!has_noon_row(missing_day), "the setpoint outlives the missing file of day {missing_day}");
    }
}

#[test]
fn a_missing_monthly_file_ends_a_hold_for_exactly_its_month() {
    let zone = jiff::tz::TimeZone::get("Europe/Copenhagen").unwrap();
    let get_start = |month| zone.to_timestamp(jiff::civil::date(2025, month, 1).at(0, 0, 0, 0)).unwrap().as_second();
    let format_step = |seconds: i64| format!("{seconds},3,{},-1\n", seconds / 3600 % 10_000);
    let lines: String = (get_start(1)..get_start(7)).step_by(3600).map(format_step).collect();
    let sensors = format!("timestamp,outdoor_temperature,load,reward\n{lines}");
    // The export stamps its first rows up to 42 s late.
    let format_month =
        |month: i8| format!("timestamp,setpoint\n{},7{month}\n", get_start(month) + i64::from(month) * 7);
    let task = TASK.replace("step_seconds = 300", "step_seconds = 3600");
    let format = "time_zone = 'Europe/Copenhagen'\nkeep_suspect_values = true\ncolumns.setpoint.hold_seconds = 9000000";
    let count_transitions = |months: &[i8]| {
        let files: Vec<_> = months.iter().copied().map(format_month).chain([sensors.clone()]).collect();
        import_files(&task, &files, format).unwrap().1.transition_count as i64
    };
    let lost_count = count_transitions(&[1, 2, 3, 4, 5, 6]) - count_transitions(&[1, 2, 4, 5, 6]);
    let expected_count = (get_start(4) - get_start(3)) / 3600;
    assert!((expected_count..expected_count + 3).contains(&lost_count), "{lost_count} of {expected_count}");
}

#[test]
fn a_missing_file_ends_a_hold_in_an_export_that_starts_at_another_local_time() {
    let zone = jiff::tz::TimeZone::get("Europe/Copenhagen").unwrap();
    let task = TASK.replace("step_seconds = 300", "step_seconds = 3600");
    let format = "time_zone = 'Europe/Copenhagen'\nkeep_suspect_values = true\ncolumns.setpoint.hold_seconds = 9000000";
    // Daylight saving time starts on 30 March, and ends on 26 October.
    let (day, week, month) = (jiff::Span::new().days(1), jiff::Span::new().weeks(1), jiff::Span::new().months(1));
    for (period, first_month, first_day) in [(day, 3, 26), (day, 10, 22), (week, 3, 3), (month, 1, 1), (month, 1, 15)] {
        let first_start = jiff::civil::date(2025, first_month, first_day).at(6, 0, 0, 0);
        let get_start = |index: i64| zone.to_timestamp(first_start + period * index).unwrap().as_second();
        let format_step = |seconds: i64| format!("{seconds},3,{},-1\n", seconds / 3600 % 1000);
        let lines: String = (get_start(0)..get_start(8)).step_by(3600).map(format_step).collect();
        let sensors = format!("timestamp,outdoor_temperature,load,reward\n{lines}");
        let count_transitions = |missing_index: Option<i64>| {
            let format_file = |index: i64| format!("timestamp,setpoint\n{},7{index}\n", get_start(index));
            let files = (0..8).filter(|&index| Some(index) != missing_index).map(format_file);
            import_files(&task, &files.chain([sensors.clone()]).collect::<Vec<_>>(), format).unwrap().1.transition_count
        };
        let complete_count = count_transitions(None);
        assert_eq!(complete_count as i64, (get_start(8) - get_start(0)) / 3600 - 1);
        for index in 1..7 {
            let lost_count = (complete_count - count_transitions(Some(index))) as i64;
            let expected_count = (get_start(index + 1) - get_start(index)) / 3600;
            let context = format!("{lost_count} of {expected_count}, for file {index} of {period} from {first_start}");
            assert!((expected_count..expected_count + 3).contains(&lost_count), "{context}");
        }
    }
}

/// Imports half a year in which the setpoint changes at the start of each month but March. `file_row_count` is the
/// number of changes in each file.
fn import_monthly_changes(file_row_count: usize, has_empty_file: bool, signals: &str) -> ImportReport {
    let zone = jiff::tz::TimeZone::get("Europe/Copenhagen").unwrap();
    let get_start = |month| zone.to_timestamp(jiff::civil::date(2025, month, 1).at(0, 0, 0, 0)).unwrap().as_second();
    let format_step = |seconds: i64| format!("{seconds},3,{},-1\n", seconds / 3600 % 1000);
    let lines: String = (get_start(1)..get_start(7)).step_by(3600).map(format_step).collect();
    let changes = [1, 2, 4, 5, 6].map(|month| format!("{},7{month}\n", get_start(month)));
    let files = changes.chunks(file_row_count).map(|rows| format!("timestamp,setpoint\n{}", rows.concat()));
    let files = files.chain(has_empty_file.then(|| "timestamp,setpoint\n".to_string()));
    let files: Vec<_> = files.chain([format!("timestamp,outdoor_temperature,load,reward\n{lines}")]).collect();
    let task = TASK.replace("step_seconds = 300", "step_seconds = 3600");
    let format = "time_zone = 'Europe/Copenhagen'\nkeep_suspect_values = true\ncolumns.setpoint.hold_seconds = 9000000";
    import_with_config(&task, &files, &format!("{signals}\n[format]\n{format}")).unwrap().1
}

#[test]
fn the_period_of_a_missing_file_is_reported() {
    let report = import_monthly_changes(1, false, "");
    let message = find_warning(&report, WarningKind::MissingFile).unwrap();
    assert!(message.ends_with("\n  setpoint from 2025-02-28T23:00:00Z to 2025-03-31T22:00:00Z"), "{message}");
    for complete_report in [import_monthly_changes(5, false, ""), import_monthly_changes(1, true, "")] {
        assert_eq!(find_warning(&complete_report, WarningKind::MissingFile), None);
        assert_eq!(complete_report.transition_count, 181 * 24 - 2);
    }
}

/// See `journal/bugs/fixed/import/bug-complete-monthly-export-loses-rows.md`.
#[test]
fn a_complete_export_of_monthly_changes_keeps_a_month_without_a_change() {
    let signals = "signals.columns.setpoint.export_period = 'none'";
    let [count, expected_count] =
        [1, 5].map(|row_count| import_monthly_changes(row_count, false, signals).transition_count);
    assert_eq!(count, expected_count, "a month without a change is dropped");
}

/// See `journal/bugs/fixed/import/bug-extra-rows-disable-phase-search.md`.
#[test]
fn a_fine_log_with_extra_rows_keeps_its_phase_after_a_missing_row() {
    for has_extra_rows in [false, true] {
        let is_logged =
            |seconds: &i64| (seconds % 60 == 0 && seconds / 60 != 50) || (has_extra_rows && seconds % 420 == 205);
        let format_row = |seconds| format!("{},1,{seconds},80,-1\n", START_SECONDS + seconds);
        let lines: String = (0..5000).filter(is_logged).map(format_row).collect();
        let loads = list_loads(&import_file(format!("{HEADER}\n{lines}"), "reward_aggregation = 'mean'").unwrap().0);
        assert!(loads.iter().all(|load| load % 300.0 == 0.0), "the phase moved with has_extra_rows = {has_extra_rows}");
    }
}
