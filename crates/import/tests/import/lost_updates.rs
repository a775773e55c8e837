//! Held values whose update may have been in a damaged or missing part of the log.

use std::io::Write;
use std::ops::Range;

use crate::support::*;

/// With the sensors' own times, and with rows at the multiples of the step.
const FORMATS: [&str; 2] =
    ["columns.setpoint.hold_seconds = 864000", "hold_seconds = 300\ncolumns.setpoint.hold_seconds = 864000"];

fn get_seconds(step: i64) -> i64 {
    START_SECONDS + 300 * step
}

/// The setpoint is 70 from step 0 and 80 from step 90. `extra_line` ends step 40, with that step's time for `TIME`.
fn create_long_csv(steps: Range<i64>, extra_line: &str) -> String {
    let format_step = |step| {
        let last_line = match step {
            0 => "TIME,setpoint,70",
            40 => extra_line,
            90 => "TIME,setpoint,80",
            _ => "",
        };
        format!("TIME,outdoor_temperature,3\nTIME,load,{step}\nTIME,reward,-1\n{last_line}\n")
            .replace("TIME", &get_seconds(step).to_string())
    };
    format!("timestamp,tag,value\n{}", steps.map(format_step).collect::<String>())
}

/// Returns whether the setpoint is held at step 80. It must be known before the damage and after the next update.
#[track_caller]
fn is_setpoint_held(files: &[String], format: &str) -> bool {
    let loads = list_loads(&import_files(TASK, files, format).unwrap().0);
    assert!(loads.contains(&20.0) && loads.contains(&95.0), "{loads:?}");
    loads.contains(&80.0)
}

#[test]
fn a_damaged_line_ends_the_holds_of_the_tags_that_it_may_name() {
    let updates =
        ["TIME,setpoint", "TIME,setp", "TIME,", "17104", "TIME,setpoint,90,5", "TIME,setpoint,\"9", "17#4,setpoint,90"];
    let other_lines =
        ["TIME,load", "TIME,lo", "TIME,pump", "TIME,load,4,5", "17#4,load,40", "Page 2", "120 rows", "--"];
    for format in FORMATS {
        for line in updates.iter().chain(&other_lines) {
            let csv = create_long_csv(0..100, line);
            let mut reversed_lines: Vec<_> = csv.lines().collect();
            reversed_lines[1..].reverse();
            for csv in [reversed_lines.join("\n") + "\n", csv] {
                assert_eq!(is_setpoint_held(&[csv], format), other_lines.contains(line), "{line}, {format}");
            }
        }
    }
}

#[test]
fn a_damaged_wide_row_ends_a_hold_unless_its_cell_is_empty_or_in_another_series() {
    for (cells, expected) in [("a,9", false), ("a,90,3", false), ("a,", false), ("a,,3", true), ("b,90,3", true)] {
        let format_step = |step| match step {
            40 => format!("{},{cells}\n", get_seconds(step)),
            _ => format!("{},a,{},3,{step},-1\n", get_seconds(step), if step % 90 == 0 { "70" } else { "" }),
        };
        let rows: String = (0..100).map(format_step).collect();
        let csv = format!("timestamp,series,setpoint,outdoor_temperature,load,reward\n{rows}");
        assert_eq!(is_setpoint_held(&[csv], FORMATS[0]), expected, "{cells}");
    }
}

#[test]
fn a_footer_ends_no_hold_if_the_time_is_not_the_first_column() {
    let csv = create_long_csv(0..100, "End of page");
    let lines = csv.lines().map(|line| if line.contains(',') { format!("id,{line}\n") } else { format!("{line}\n") });
    assert!(is_setpoint_held(&[lines.collect()], FORMATS[0]));
}

#[test]
fn a_missing_export_ends_the_holds_but_a_short_gap_does_not() {
    for format in FORMATS {
        for (next_step, expected) in [(33, true), (42, false), (70, false)] {
            let files = [create_long_csv(0..30, ""), create_long_csv(next_step..100, "")];
            assert_eq!(is_setpoint_held(&files, format), expected, "{next_step}, {format}");
        }
    }
}

#[test]
fn a_corrupt_file_of_only_a_held_tag_ends_its_hold() {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
    writeln!(encoder, "timestamp,tag,value\n{},setpoint,90", get_seconds(40)).unwrap();
    let mut archive = encoder.finish().unwrap();
    archive.truncate(archive.len() - 4);
    let (log, _) = import_files(TASK, &[create_long_csv(0..100, "").into_bytes(), archive], FORMATS[0]).unwrap();
    assert!(!list_loads(&log).contains(&80.0), "the setpoint outlives its corrupt file");
}

fn compress_bytes(bytes: &[u8], level: flate2::Compression) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), level);
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

/// Returns archives of `csv` that fail to decode after its first row.
fn list_corrupt_archives(csv: &str) -> Vec<Vec<u8>> {
    let remove_suffix = |bytes: Vec<u8>, byte_count: usize| bytes[..bytes.len() - byte_count].to_vec();
    let mut wrong_checksum = compress_bytes(csv.as_bytes(), flate2::Compression::default());
    *wrong_checksum.iter_mut().nth_back(5).unwrap() ^= 1;
    let truncated_text = remove_suffix(compress_bytes(csv.as_bytes(), flate2::Compression::none()), 10);

    let (mut builder, mut header) = (tar::Builder::new(Vec::new()), tar::Header::new_gnu());
    header.set_size(csv.len() as u64);
    builder.append_data(&mut header, "setpoints.csv", csv.as_bytes()).unwrap();
    let truncated_tar = remove_suffix(compress_bytes(&builder.into_inner().unwrap(), flate2::Compression::none()), 600);

    let mut writer = zip::ZipWriter::new(std::io::Cursor::new(Vec::new()));
    writer.start_file("setpoints.csv", zip::write::SimpleFileOptions::default()).unwrap();
    writer.write_all(csv.as_bytes()).unwrap();
    let mut zip_archive = writer.finish().unwrap().into_inner();
    let directory_start = zip_archive.windows(4).position(|bytes| bytes == b"PK\x01\x02").unwrap();
    // The member's checksum is at offset 16 of its directory record.
    zip_archive[directory_start + 16] ^= 1;
    vec![wrong_checksum, truncated_text, truncated_tar, zip_archive]
}

#[test]
fn a_corrupt_archive_ends_only_the_holds_that_its_decodable_rows_update() {
    let format_row = |step, tag| format!("{},{tag},90\n", get_seconds(step));
    for format in FORMATS {
        for (tag, row_count, expected) in [("setpoint", 1, false), ("setpoint", 3000, false), ("pump", 1, true)] {
            let csv =
                format!("timestamp,tag,value\n{}{}", format_row(40, tag), format_row(41, "fan").repeat(row_count));
            for (index, archive) in list_corrupt_archives(&csv).into_iter().enumerate() {
                let (log, report) = import_files(TASK, &[archive, create_long_csv(0..100, "").into()], format).unwrap();
                let is_kept = [38.0, 80.0, 95.0].map(|load| list_loads(&log).contains(&load));
                assert_eq!(is_kept, [true, expected, true], "{tag}, {row_count}, archive {index}, {format}");
                assert!(!report.skipped_files.is_empty() && report.damaged_row_count == 0, "{report:?}");
            }
        }
    }
}

#[test]
fn a_corrupt_copy_of_an_intact_file_ends_no_hold() {
    for format in FORMATS {
        for offset_seconds in [-2, 0, 2, 100] {
            let csv = create_long_csv(0..100, &format!("{},setpoint,90", get_seconds(40) + offset_seconds));
            let expected = import_files(TASK, &[&csv], format).unwrap().0;
            for archive in list_corrupt_archives(&csv) {
                let (log, _) = import_files(TASK, &[archive, csv.clone().into()], format).unwrap();
                assert_eq!(list_loads(&log), list_loads(&expected), "{offset_seconds}, {format}");
            }
        }
    }
}

#[test]
fn a_corrupt_file_takes_the_date_order_of_the_others_and_ends_holds_only_in_its_series() {
    let format_row = |step: i64, series: &str| {
        let (date, setpoint) = (if step < 288 { "03/12" } else { "03/13" }, if step == 0 { "70" } else { "" });
        format!("{date}/2024 {:02}:{:02},{series},{setpoint},3,{},-1\n", step / 12 % 24, step % 12 * 5, step % 100)
    };
    let rows: String = (0..300).flat_map(|step| ["a", "b"].map(|series| format_row(step, series))).collect();
    let csv = format!("timestamp,series,setpoint,outdoor_temperature,load,reward\n{rows}");
    let archive = list_corrupt_archives("timestamp,series,setpoint\n03/12/2024 10:00,b,90\n").swap_remove(0);
    let format = format!("{}\nkeep_suspect_values = true", FORMATS[0]);
    let (_, report) = import_files(TASK, &[archive, csv.into()], &format).unwrap();
    assert_eq!(report.transition_count, 299 + 120);
}

/// See `journal/bugs/fixed/import/bug-held-value-survives-damage.md`.
#[test]
fn an_undecodable_file_that_may_update_a_held_value_is_refused() {
    let csv = format!("timestamp,tag,value\n{},setpoint,90\n", get_seconds(40));
    let archive = compress_bytes(csv.as_bytes(), flate2::Compression::default())[..16].to_vec();
    let error = import_files(TASK, &[create_long_csv(0..100, "").into_bytes(), archive], FORMATS[0]).unwrap_err();
    assert!(error.to_string().contains("log1.csv is corrupt, and may have changed a held value"), "{error}");
}

/// Imports `day_count` days of sensors, whose load is the day, beside `files`.
fn list_loads_beside_sensors(day_count: i64, files: impl Iterator<Item = Vec<u8>>) -> Vec<f32> {
    list_loads(&import_beside_sensors(day_count, files, ""))
}

/// `contract` has the keys of the setpoint's.
fn import_beside_sensors(day_count: i64, files: impl Iterator<Item = Vec<u8>>, contract: &str) -> pessimist_task::Log {
    let format_step = |step| format!("{},3,{},-1\n", get_seconds(step), step / 288);
    let lines: String = (0..day_count * 288).map(format_step).collect();
    let files: Vec<_> = files.chain([format!("timestamp,outdoor_temperature,load,reward\n{lines}").into()]).collect();
    let config =
        format!("[format]\n{}\nkeep_suspect_values = true\n[signals.columns.setpoint]\n{contract}", FORMATS[0]);
    import_with_config(TASK, &files, &config).unwrap().0
}

fn create_setpoint_file(day: i64) -> Vec<u8> {
    format!("timestamp,setpoint\n{},{}\n", get_seconds(288 * day), 70 + day).into()
}

#[test]
fn a_corrupt_file_of_a_daily_export_ends_a_hold_for_its_day() {
    let files = (0..6).map(|day| if day == 3 { b"\x1f\x8b\x08".into() } else { create_setpoint_file(day) });
    let loads = list_transition_loads(&import_beside_sensors(6, files, ""));
    assert!(loads.len() == 5 * 288 - 1 && !loads.contains(&3.0), "{}", loads.len());
}

#[test]
fn an_export_that_is_complete_without_a_file_for_each_day_ends_no_hold() {
    let create_empty_file = || b"timestamp,setpoint\n".to_vec();
    let with_empty_file = (0..6).map(|day| if day == 3 { create_empty_file() } else { create_setpoint_file(day) });
    assert_eq!(list_loads_beside_sensors(6, with_empty_file).len(), 6 * 288);
    let weekdays = (0..22).filter(|day| day % 7 < 5).map(create_setpoint_file);
    assert_eq!(import_beside_sensors(22, weekdays, "export_period = 'none'").count_rows(), 22 * 288);
    let irregular_days = [0, 1, 4, 6, 11].into_iter().map(create_setpoint_file);
    assert_eq!(list_loads_beside_sensors(12, irregular_days).len(), 12 * 288);
    // One file holds the days 2 to 4, or repeats the whole period.
    for (days, long_file_days) in [(&[0, 1, 5, 6, 7][..], [2, 4]), (&[0, 1, 2, 4, 5, 6, 7], [0, 7])] {
        let files = days.iter().copied().map(create_setpoint_file);
        let long_file = long_file_days.map(create_setpoint_file).concat();
        assert_eq!(list_loads_beside_sensors(8, files.chain([long_file])).len(), 8 * 288, "{long_file_days:?}");
    }
}

#[test]
fn a_late_first_change_or_a_day_without_a_change_is_no_missing_file() {
    let list_late_steps = |day: i64| if day % 9 == 4 { vec![240, 264] } else { vec![0, 72, 240] };
    let list_morning_steps = |day: i64| if [3, 8, 9].contains(&day) { Vec::new() } else { vec![day * 11 % 36] };
    for list_steps in [list_late_steps, list_morning_steps] {
        let format_file = |day: i64| {
            let format_change = |step: &i64| format!("{},{}\n", get_seconds(288 * day + step), 70 + day);
            let lines: String = list_steps(day).iter().map(format_change).collect();
            (!lines.is_empty()).then(|| format!("timestamp,setpoint\n{lines}").into())
        };
        assert_eq!(list_loads_beside_sensors(16, (0..16).filter_map(format_file)).len(), 16 * 288);
    }
}

#[test]
fn a_missing_file_of_a_half_hourly_export_ends_a_hold() {
    for format in FORMATS {
        for missing_index in [None, Some(5)] {
            let indexes = (0..17).filter(|&index| Some(index) != missing_index);
            let files: Vec<_> = indexes.map(|index| create_long_csv(6 * index..6 * index + 6, "")).collect();
            assert_eq!(is_setpoint_held(&files, format), missing_index.is_none());
        }
    }
}

#[test]
fn a_missing_setpoint_file_ends_a_hold_although_one_sensor_file_spans_it() {
    let lines: String = (0..5 * 288).map(|step| format!("{},3,{},-1\n", get_seconds(step), step / 288)).collect();
    let sensors = format!("timestamp,outdoor_temperature,load,reward\n{lines}");
    // Each day has its own file of setpoints, except day 2.
    let format_day = |day: i64| format!("timestamp,setpoint\n{},{}\n", get_seconds(288 * day), 70 + day);
    let files: Vec<_> = [0, 1, 3, 4].map(format_day).into_iter().chain([sensors]).collect();
    let loads = list_transition_loads(&import_files(TASK, &files, FORMATS[0]).unwrap().0);
    assert!(loads.contains(&0.0) && loads.contains(&4.0), "{loads:?}");
    assert!(!loads.contains(&2.0), "the setpoint outlives its missing file");
}

/// See `journal/bugs/fixed/import/bug-held-value-survives-damage.md`.
#[test]
fn a_missing_export_of_under_an_hour_ends_a_hold() {
    for step_count in [24, 6] {
        let files = [create_long_csv(0..30, ""), create_long_csv(30 + step_count..100, "")];
        assert!(!is_setpoint_held(&files, FORMATS[0]), "the setpoint outlives a gap of {step_count} steps");
    }
}

/// See `journal/bugs/fixed/import/bug-held-value-survives-damage.md`.
#[test]
fn a_missing_file_of_changes_at_varying_times_ends_a_hold() {
    for step_range in [1, 36] {
        let format_file = |day: i64| {
            format!("timestamp,setpoint\n{},{}\n", get_seconds(288 * day + day * 11 % step_range), 70 + day).into()
        };
        let (files, contract) = (
            (0..16).filter(|&day| day != 8).map(format_file),
            "export_period = '1 day'\nexport_start = '2024-01-01T10:00'",
        );
        let loads = list_transition_loads(&import_beside_sensors(16, files, contract));
        assert!(loads.contains(&7.0) && loads.contains(&10.0), "{loads:?}");
        let row_count = loads.iter().filter(|&&load| load == 8.0).count();
        assert!(row_count == 0, "the setpoint outlives its missing file with step_range {step_range}: {row_count}");
    }
}

/// See `journal/bugs/fixed/import/bug-gaps-end-held-values.md`.
#[test]
fn missing_exports_of_the_same_weekday_end_a_hold() {
    let format_day = |day: i64| {
        let format_step = |step| format!("{},{},3,{day},-1\n", get_seconds(step), if step == 0 { "70" } else { "" });
        let lines: String = (288 * day..288 * (day + 1)).map(format_step).collect();
        format!("timestamp,setpoint,outdoor_temperature,load,reward\n{lines}")
    };
    for missing_days in [[7, 12, 21], [7, 14, 21]] {
        let files: Vec<_> = (0..25).filter(|day| !missing_days.contains(day)).map(format_day).collect();
        let loads = list_loads(&import_files(TASK, &files, FORMATS[0]).unwrap().0);
        assert!(loads.contains(&6.0), "{loads:?}");
        assert!(!loads.contains(&8.0), "the setpoint outlives the missing days {missing_days:?}");
    }
}

fn move_tag_first(csv: &str) -> String {
    let format_line = |line: &str| match line.split(',').collect::<Vec<_>>()[..] {
        [time, tag, value] => format!("{tag},{time},{value}\n"),
        _ => format!("{line}\n"),
    };
    csv.lines().map(format_line).collect()
}

#[test]
fn a_footer_between_rows_ends_no_hold() {
    for footer in ["(48 rows)", "-----", "[End of data]", "\x1a", "2024-02-01 06:00 Page 1", "Plant 1, Hall, Town, DK"]
    {
        let csv = create_long_csv(0..100, footer);
        for csv in [move_tag_first(&csv), csv] {
            assert!(is_setpoint_held(&[csv], FORMATS[0]), "{footer}");
        }
    }
    for line in ["setp", "setpoint [°", "\0\0\0\x01"] {
        assert!(!is_setpoint_held(&[move_tag_first(&create_long_csv(0..100, line))], FORMATS[0]), "{line}");
    }
}

#[test]
fn a_total_or_the_text_of_another_tag_ends_no_hold() {
    for (line, expected) in [
        ("Average 01.01.2024,setpoint,70", true),
        ("KW 1,setpoint,70", true),
        ("TIME,alarm,High temperature, boiler 1", true),
        ("TIME,setpTIME,load,40", false),
        ("Mar 1# 2024,setpoint,90", false),
    ] {
        assert_eq!(is_setpoint_held(&[create_long_csv(0..100, line)], FORMATS[0]), expected, "{line}");
    }
}

#[test]
fn an_autumn_hour_that_is_logged_once_ends_no_hold() {
    let format_step = |step| {
        format!(
            "2024-10-27 {:02}:{:02},{},3,{step},-1\n",
            step / 12,
            step % 12 * 5,
            if step % 90 == 0 { "70" } else { "" }
        )
    };
    let rows: String = (0..100).map(format_step).collect();
    let files = [format!("timestamp,setpoint,outdoor_temperature,load,reward\n{rows}")];
    for format in FORMATS {
        assert!(is_setpoint_held(&files, &format!("time_zone = 'Europe/Berlin'\n{format}")), "{format}");
    }
}

#[test]
fn a_recurring_stop_ends_no_hold_unless_an_export_is_missing_too() {
    for (period_days, running_hours) in [(1, 20), (7, 120)] {
        let is_running = |step: &i64| step / 12 % (24 * period_days) < running_hours - step / (288 * period_days) % 2;
        for missing_day in [None, Some(14)] {
            let steps = (0..25 * 288).filter(is_running).filter(|step| Some(step / 288) != missing_day);
            let format_step =
                |step| format!("{},{},3,{},-1\n", get_seconds(step), if step == 0 { "70" } else { "" }, step / 288);
            let rows: String = steps.map(format_step).collect();
            let csv = format!("timestamp,setpoint,outdoor_temperature,load,reward\n{rows}");
            let loads = list_loads(&import_files(TASK, &[csv], "columns.setpoint.hold_seconds = 2592000").unwrap().0);
            assert_eq!([10.0, 22.0].map(|day| loads.contains(&day)), [true, missing_day.is_none()], "{period_days}");
        }
    }
}

#[test]
fn a_final_cell_is_a_footer_if_its_line_is_terminated() {
    for (ending, expected) in [("120\n", true), ("2024-02-01\r\n\r\n", true), ("120\n\x1a", true), ("171", false)] {
        let files = [create_long_csv(0..40, "") + ending, create_long_csv(40..100, "")];
        assert_eq!(is_setpoint_held(&files, FORMATS[0]), expected, "{ending}");
    }
}

#[test]
fn a_missing_export_ends_a_hold_that_began_after_the_last_sensor_row() {
    // A later reading shows that the setpoint was still logged during the gap.
    for (delay_seconds, expected) in [(150, false), (900, true)] {
        let update = format!("{},setpoint,75\n", get_seconds(29) + delay_seconds);
        let files = [create_long_csv(0..30, "") + &update, create_long_csv(70..100, "")];
        for format in FORMATS {
            assert_eq!(is_setpoint_held(&files, format), expected, "{delay_seconds}, {format}");
        }
    }
}

#[test]
fn a_bare_row_count_between_rows_ends_no_hold() {
    assert!(is_setpoint_held(&[create_long_csv(0..100, "120")], FORMATS[0]), "the row count ends the hold");
}

#[test]
fn a_sensor_outage_ends_no_hold_of_a_complete_setpoint_file() {
    let csv = create_long_csv(0..30, "") + &create_long_csv(70..100, "");
    let files = [false, true].map(|is_setpoint_file| {
        let lines =
            csv.lines().filter(|line| line.starts_with("timestamp") || line.contains("setpoint") == is_setpoint_file);
        lines.collect::<Vec<_>>().join("\n") + "\n"
    });
    assert!(is_setpoint_held(&files, FORMATS[0]), "the outage ends the hold");
}

#[test]
fn a_gap_ends_a_hold_from_separate_files_only_if_both_exports_are_divided_there() {
    let select_lines = |csv: &str, is_setpoint_file: bool| {
        let is_selected = |line: &&str| line.starts_with("timestamp") || line.contains("setpoint") == is_setpoint_file;
        csv.lines().filter(is_selected).map(|line| format!("{line}\n")).collect::<String>()
    };
    let parts = [create_long_csv(0..30, ""), create_long_csv(70..100, "")];
    let exports = [vec![parts.concat()], parts.to_vec()];
    for format in FORMATS {
        for (sensor_index, setpoint_index) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            let sensors = exports[sensor_index].iter().map(|csv| select_lines(csv, false));
            let setpoints = exports[setpoint_index].iter().map(|csv| select_lines(csv, true));
            let is_held = is_setpoint_held(&sensors.chain(setpoints).collect::<Vec<_>>(), format);
            assert_eq!(is_held, sensor_index + setpoint_index < 2, "{sensor_index}, {setpoint_index}, {format}");
        }
    }
}

#[test]
fn a_bare_number_or_date_ends_a_hold_only_if_it_can_be_a_truncated_time() {
    // Midnight is at step 40.
    let format_step = |step: i64, pattern: &str| {
        let time = jiff::Timestamp::from_second(get_seconds(step + 128)).unwrap().strftime(pattern).to_string();
        format!("{time},{},3,{step},-1\n", if step % 90 == 0 { "70" } else { "" })
    };
    for (pattern, [earlier_date, date]) in
        [("%Y-%m-%d %H:%M", ["2024-03-14", "2024-03-15"]), ("%d.%m.%Y %H:%M", ["14.03.2024", "15.03.2024"])]
    {
        for (step, line, expected) in [
            (0, earlier_date, true),
            (40, earlier_date, true),
            (40, date, true),
            (40, "48", true),
            (50, "288", true),
            (50, "01.04.2024", true),
            (40, &date[..9], false),
            (50, &date[..2], false),
            (50, date, false),
            (50, &format!("{date} 0"), false),
        ] {
            let mut lines: Vec<_> = (0..100).map(|step| format_step(step, pattern)).collect();
            lines.insert(step, format!("{line}\n"));
            let csv = format!("timestamp,setpoint,outdoor_temperature,load,reward\n{}", lines.concat());
            assert_eq!(is_setpoint_held(&[csv], FORMATS[0]), expected, "{pattern}, {step}, {line}");
        }
    }
}

/// See `journal/bugs/fixed/import/bug-short-gaps-end-held-setpoints.md`.
#[test]
fn a_logger_that_often_pauses_within_its_file_ends_no_hold() {
    for (pause_count, expected) in [(1, false), (3, true)] {
        let exports = [0..30, 36..50, 50 + 2 * pause_count..60, 60 + 2 * pause_count..100]
            .map(|steps| create_long_csv(steps, ""));
        for format in FORMATS {
            assert_eq!(is_setpoint_held(&[exports.concat()], format), expected, "{pause_count}, {format}");
            assert!(!is_setpoint_held(&exports, format), "a gap between files is a lost export");
        }
    }
}

#[test]
fn pauses_within_a_file_excuse_no_lost_export() {
    let [first, second, third, fourth, fifth] =
        [0..8, 14..22, 28..30, 36..50, 56..100].map(|steps| create_long_csv(steps, ""));
    let earlier = [first, second, third, fourth].concat();
    for format in FORMATS {
        assert!(is_setpoint_held(&[earlier.clone() + &fifth], format), "{format}");
        assert!(!is_setpoint_held(&[earlier.clone(), fifth.clone()], format), "{format}");
    }
}
