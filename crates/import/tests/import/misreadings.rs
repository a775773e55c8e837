//! Exports that look valid line by line. Each must give the right values, drop and count them, or be refused.

use jiff::Timestamp;
use pessimist_import::{ImportReport, WarningKind};
use pessimist_task::Log;

use crate::support::*;

fn format_time(seconds: i64) -> Timestamp {
    Timestamp::from_second(START_SECONDS + seconds).unwrap()
}

/// Returns `header`, and the lines that `format_row` gives for each index.
fn create_csv(header: &str, row_count: i64, format_row: impl Fn(i64) -> String) -> String {
    format!("{header}\n{}\n", (0..row_count).map(format_row).collect::<Vec<_>>().join("\n"))
}

/// Returns a row whose load is 1000 plus `index`.
fn format_row(seconds: i64, index: i64, reward: &str) -> String {
    format!("{},{},{},{},{reward}", format_time(seconds), index % 7 + 2, 1000 + index, 60 + index % 50)
}

fn get_range(report: &ImportReport, name: &str) -> (f32, f32) {
    let column = report.columns.iter().find(|column| column.name == name).unwrap();
    (column.min.unwrap(), column.max.unwrap())
}

fn list_transition_rewards(log: &Log) -> Vec<f32> {
    log.segments.iter().flat_map(|segment| &log.rewards[segment.start_row..segment.end_row - 1]).copied().collect()
}

/// Returns a long layout with three steps. `format_load` gives the lines of the load at a time.
fn create_long_csv(header: &str, format_load: impl Fn(Timestamp) -> String) -> String {
    create_csv(header, 3, |index| {
        let time = format_time(300 * index);
        format!("{}\noutdoor_temperature,{time},3\nsetpoint,{time},80\nreward,{time},-1", format_load(time))
    })
}

#[test]
fn one_held_column_keeps_the_rows_that_are_off_the_multiples_of_the_step() {
    let csv = create_csv(HEADER, 40, |index| format_row(300 * index + 47 * i64::from(index >= 10), index, "-1"));
    let (log, report) = import_file(&csv, "columns.load.hold_seconds = 3600").unwrap();
    assert_eq!((report.transition_count, log), (38, import_file(&csv, "").unwrap().0));
}

#[test]
fn reward_stays_with_the_setpoint_of_its_row_at_any_phase() {
    for (phase, aggregation) in [(0, "sum"), (120, "sum"), (120, "mean"), (290, "sum")] {
        let csv = create_csv(HEADER, 20, |index| format_row(300 * index + phase, index, &(60 + index).to_string()));
        let (log, _) = import_file(csv, &format!("hold_seconds = 600\nreward_aggregation = '{aggregation}'")).unwrap();
        assert!(log.count_rows() >= 19 && log.actions[..18] == log.rewards[..18], "{phase}, {aggregation}: {log:?}");
    }
}

#[test]
fn lost_update_ends_a_held_value() {
    let format = "time_zone = 'Europe/Berlin'\nhold_seconds = 600\ncolumns.setpoint.hold_seconds = 86400";
    let start = "2024-10-26T23:00Z".parse::<Timestamp>().unwrap().as_second() - START_SECONDS;
    let list_setpoints = |update: &str| {
        let header = format!("tag,timestamp,value\nsetpoint,{},70\nsetpoint,{update}", format_time(start));
        let csv = create_csv(&header, 48, |index| {
            let time = format_time(start + 300 * index);
            format!("outdoor_temperature,{time},3\nload,{time},900\nreward,{time},-1")
        });
        import_file(csv, format).unwrap().0.actions
    };
    for value in ["NaN", ""] {
        assert_eq!(list_setpoints(&format!("2024-10-27 00:00Z,{value}")), [70.0; 13]);
    }
    assert_eq!(list_setpoints("2024-10-27 02:30,90"), [[70.0; 19].as_slice(), &[90.0; 18]].concat());
}

#[test]
fn sum_of_a_step_is_complete_or_dropped_at_any_outage() {
    for format in ["", "hold_seconds = 900", "columns.load.hold_seconds = 900"] {
        for (start, length, has_row) in
            (100..105).flat_map(|start| (1..9).map(move |length| (start, length, length % 2 == 0)))
        {
            let csv = create_csv(HEADER, 201, |index| match ((start..start + length).contains(&index), has_row) {
                (true, false) => String::new(),
                (is_missing, _) => format_row(60 * index, index, if is_missing { "" } else { "-1" }),
            });
            let (log, _) = import_file(csv, &format!("reward_aggregation = 'sum'\n{format}")).unwrap();
            let rewards = list_transition_rewards(&log);
            assert!(rewards.len() >= 35 && rewards.iter().all(|&reward| reward == -5.0), "{format}: {start}, {length}");
        }
    }
}

#[test]
fn overlapping_exports_with_and_without_milliseconds_count_each_reward_once() {
    let csv = create_csv(HEADER, 51, |index| format_row(60 * index, index, "-1"));
    let (log, _) = import_files(TASK, &[csv.replace("Z,", ".400Z,"), csv], "reward_aggregation = 'sum'").unwrap();
    assert_eq!(list_transition_rewards(&log), [-5.0; 10]);
}

#[test]
fn finer_rewards_in_a_part_of_the_log_need_an_aggregation() {
    let csv = create_csv(HEADER, 231, |index| match index {
        ..200 => format_row(300 * index, index, "-5"),
        _ => format_row(60_000 + 60 * (index - 200), index, "-1"),
    });
    assert_refused(&csv, "", &["60 s apart", "format.reward_aggregation"]);
    assert_eq!(list_transition_rewards(&import_file(&csv, "reward_aggregation = 'sum'").unwrap().0), [-5.0; 206]);
    let task = format!("{TASK}reward.expression = '-load'");
    let error = import_files(
        &task,
        &[create_csv(HEADER, 30, |index| format_row(60 * index, index, ""))],
        "reward_aggregation = 'sum'",
    );
    assert!(error.unwrap_err().to_string().contains("computes the reward from one row"));
}

#[test]
fn counter_that_restarts_every_day_gives_no_positive_reward() {
    let task =
        format!("{TASK}inputs = [{{ name = 'meter', min = 0, max = 1e9 }}]\nreward.expression = 'meter - next(meter)'");
    let csv = create_csv(&HEADER.replace("reward", "meter"), 2880, |index| {
        format_row(300 * index, index, &(index % 288 / 36).to_string())
    });
    let (_, report) = import_files(&task, &[csv], "").unwrap();
    assert_eq!(get_range(&report, "reward"), (-1.0 / 36.0, -1.0 / 36.0));
    // A day loses the steps after its last update, and its readings of 0.
    assert!(report.transition_count >= 2160 && find_warning(&report, WarningKind::MeterReset).is_some());
}

#[test]
fn bad_readings_that_hide_the_first_update_after_a_reset_change_no_reward() {
    let task =
        format!("{TASK}inputs = [{{ name = 'meter', min = 0, max = 1e9 }}]\nreward.expression = 'meter - next(meter)'");
    for bad_steps in [0..37, 0..50, 20..71, 30..72, 36..40] {
        let csv = create_csv(&HEADER.replace("reward", "meter"), 2880, |index| {
            let is_bad = bad_steps.contains(&(index % 288));
            format_row(300 * index, index, &if is_bad { "Bad".into() } else { (index % 288 / 36).to_string() })
        });
        let (_, report) = import_files(&task, &[csv], "").unwrap();
        assert_eq!(get_range(&report, "reward"), (-1.0 / 36.0, -1.0 / 36.0), "{bad_steps:?}");
    }
}

#[test]
fn bad_readings_that_hide_an_update_change_no_reward() {
    let task =
        format!("{TASK}inputs = [{{ name = 'meter', min = 0, max = 1e9 }}]\nreward.expression = 'meter - next(meter)'");
    // Each case has a period, and its steps without a reading.
    for (period, bad_steps) in [(288, 36..71), (288, 30..40), (36, 35..36), (36, 1..36)] {
        let csv = create_csv(&HEADER.replace("reward", "meter"), 2880, |index| {
            let is_bad = bad_steps.contains(&(index % period));
            format_row(300 * index, index, &if is_bad { "Bad".into() } else { (index / 36).to_string() })
        });
        let (_directory, paths) = crate::support::write_files(&[csv]);
        let plant = toml::from_str("signals.columns.meter = { kind = 'counter', interval_seconds = 10800 }").unwrap();
        let task = pessimist_task::Task::parse_toml(&task).unwrap();
        let (_, report) = pessimist_import::import_log(&task, &paths, &plant).unwrap();
        assert_eq!(get_range(&report, "reward"), (-1.0 / 36.0, -1.0 / 36.0), "{bad_steps:?}");
        assert!(report.transition_count > 2300, "{bad_steps:?}: {}", report.transition_count);
    }
}

#[test]
fn similar_tag_in_a_long_layout_is_another_tag() {
    for (tag, other) in [("load", "load (2)"), ("load", "load (SP)"), ("load", "load[raw]"), ("TT1_11", "TT11_1")] {
        for lines in [[(tag, 900), (other, 70)], [(other, 70), (tag, 900)]] {
            let csv = create_long_csv("tag,timestamp,value", |time| {
                lines.map(|(name, value)| format!("{name},{time},{value}")).join("\n")
            });
            let (log, report) = import_file(csv, &format!("columns.load = '{tag}'")).unwrap();
            assert_eq!((list_loads(&log), report.skipped_rows.other_tag), (vec![900.0; 3], 3), "{lines:?}");
        }
    }
    let csv = create_long_csv("tag,timestamp,value", |time| format!("load (avg),{time},900"));
    assert_eq!(list_loads(&import_file(csv, "").unwrap().0), [900.0; 3]);
    let csv = create_long_csv("tag,timestamp,value", |time| format!("load (avg),{time},900\nload (SP),{time},70"));
    assert_eq!(list_loads(&import_file(csv, "").unwrap().0), [900.0; 3]);
    let csv = create_long_csv("tag,timestamp,value", |time| format!("load (avg),{time},900\nload (raw),{time},900"));
    assert_refused(csv, "", &["both match load"]);
}

#[test]
fn unit_of_a_long_layouts_value_column_applies() {
    let others = create_long_csv("tag,timestamp,value", |_| String::new());
    for header in ["tag,timestamp,value [MW]", "tag,timestamp,value\n,,MW"] {
        let loads = create_csv(header, 3, |index| format!("load,{},2", format_time(300 * index)));
        assert_eq!(list_loads(&import_files(TASK, &[&others, &loads], "").unwrap().0), [2000.0; 3], "{header}");
    }
}

#[test]
fn each_value_takes_its_own_time_and_quality_column() {
    let format = "quality_column = 'quality'\ngood_quality = ['Good']";
    for (prefix, roles, suffix) in
        [("", "vtq", ""), ("row,plant,", "tvq", ""), ("", "tvq", ",operator,shift"), ("", "qvt", "")]
    {
        for naming in ["repeated", "pandas", "tag"] {
            let tags = ["outdoor_temperature", "load", "setpoint", "reward"];
            let format_line = |format_cell: &dyn Fn(usize, char) -> String| {
                let cells: Vec<_> =
                    (0..4).flat_map(|tag| roles.chars().map(move |role| format_cell(tag, role))).collect();
                format!("{prefix}{}{suffix}", cells.join(","))
            };
            let header = format_line(&|tag, role| match (role, naming) {
                ('v', _) => tags[tag].into(),
                ('q', "tag") => format!("{} quality", tags[tag]),
                (_, "pandas") if tag > 0 => format!("{}.{tag}", if role == 't' { "timestamp" } else { "quality" }),
                _ => if role == 't' { "timestamp" } else { "quality" }.into(),
            });
            // The load's export starts two steps later, and its last reading is bad.
            let csv = create_csv(&header, 6, |index| {
                format_line(&|tag, role| match role {
                    't' => format_time(300 * (index + if tag == 1 { 2 } else { 0 })).to_string(),
                    'q' => if (tag, index) == (1, 3) { "Bad" } else { "Good" }.into(),
                    _ => [index, index + 2, 80, -1][tag].to_string(),
                })
            });
            let (log, _) = import_file(csv, format).unwrap_or_else(|error| panic!("{header}: {error}"));
            assert_eq!(log.observations, [2.0, 2.0, 3.0, 3.0, 4.0, 4.0], "{header}");
        }
    }
}

#[test]
fn short_row_is_damaged_unless_the_export_omits_empty_fields() {
    let header = "timestamp,reward,setpoint,outdoor_temperature,load,comment";
    let create_log = |row_count, get_end: fn(i64) -> &'static str| {
        create_csv(header, row_count, |index| format!("{},-1,80,3,{}", format_time(300 * index), get_end(index)))
    };
    assert_damaged(create_log(5, |index| if index == 2 { "9" } else { "900,a" }), &[900.0; 4], &["fewer fields"]);
    let (_, report) = import_file(create_log(50, |index| if index % 9 == 8 { "900,a" } else { "900" }), "").unwrap();
    assert_eq!(report.transition_count, 49);
    assert_refused(
        create_log(300, |index| if index < 50 { "900,a" } else { "7" }),
        "",
        &["250 of 300 rows are damaged"],
    );
}

#[test]
fn header_and_units_are_recognized_in_any_script() {
    for name in ["Время", "Ημερομηνία", "日期时间"] {
        let csv = transform_lines(|lines| {
            lines.splice(
                3..,
                [
                    format!("{name},load,outdoor_temperature,setpoint,reward"),
                    "2024-03-14T10:15:00Z,850.5,3,78.5,-2".into(),
                ],
            );
        });
        assert_clean(csv.replace("timestamp", name), &format!("columns.timestamp = '{name}'"));
    }
    for cell in ["Ед. изм.", "UTC+01:00"] {
        let csv = transform_lines(|lines| lines.insert(0, format!("{cell},,W,,")));
        assert_eq!(list_loads(&import_file(csv, "").unwrap().0)[2], 0.9, "{cell}");
    }
}

#[test]
fn row_of_unreadable_units_is_refused() {
    let (header, rows) = CLEAN_CSV.split_once('\n').unwrap();
    for (unit, expected) in [(&b"\xb0F"[..], "format.encoding"), (b"*F", "scale")] {
        assert_refused([header.as_bytes(), b"\n,", unit, b",,,\n", rows.as_bytes()].concat(), "", &[expected]);
    }
}

#[test]
fn decimal_comma_of_another_export_does_not_make_a_point_separate_thousands() {
    let import_costs = |delimiter: &str| {
        let plant = create_csv("timestamp;outdoor_temperature;load;setpoint", 3, |index| {
            format!("{};\"2,5\";900;80", format_time(300 * index))
        });
        let costs = create_csv("timestamp;reward", 3, |index| format!("{};-40.123", format_time(300 * index)));
        import_files(TASK, &[plant, costs].map(|csv| csv.replace(';', delimiter)), "")
    };
    assert_eq!(import_costs(",").unwrap().0.rewards, [-40.123; 3]);
    assert!(import_costs(";").unwrap_err().to_string().contains("ambiguous"));
}

#[test]
fn status_text_in_an_analog_column_is_no_boolean() {
    for (task, text) in [(TASK.into(), "On"), (TASK.into(), "F"), (TASK.replace("45, unit = \"degC\"", "45"), "Off")] {
        let (_, report) = import_files(&task, &[CLEAN_CSV.replace(",3,", &format!(",{text},"))], "").unwrap();
        assert_eq!(report.dropped_transitions.invalid_value, 1, "{text}");
    }
}

#[test]
fn observation_equals_the_decimal_that_it_was_logged_as() {
    let csv = create_csv(HEADER, 4, |index| format!("{},0.7,0.1,80,-1", format_time(300 * index)));
    for running in ["outdoor_temperature >= 0.7", "outdoor_temperature == 0.7", "load <= 0.1"] {
        let result = import_files(&format!("{TASK}running = '{running}'"), &[&csv], "");
        assert_eq!(result.unwrap().1.transition_count, 3, "{running}");
    }
}

#[test]
fn leading_two_digit_year_is_refused_until_the_format_is_given() {
    let create_log = |pattern| create_indexed_csv((0..600).map(|index| format_time(300 * index).strftime(pattern)));
    for pattern in ["%y/%m/%d %H:%M", "%y.%m.%d %H:%M"] {
        assert_refused(create_log(pattern), "", &["the year probably comes first", "format.timestamp_format"]);
        let (_, report) = import_file(create_log(pattern), &format!("timestamp_format = '{pattern}'")).unwrap();
        assert_eq!(report.first_timestamp, Some(format_time(0)));
    }
    assert_eq!(import_file(create_log("%d/%m/%y %H:%M"), "").unwrap().1.first_timestamp, Some(format_time(0)));
}

#[test]
fn leading_two_digit_year_is_refused_if_other_days_show_it() {
    let create_day = |date: &str| create_indexed_csv(["12:00", "12:05"].map(|time| format!("{date} {time}")));
    let import_days = |dates: &[&str]| {
        import_files(TASK, &dates.iter().map(|date| create_day(date)).collect::<Vec<_>>(), "").map(|(log, _)| log)
    };
    for dates in [
        &["24/03/14", "24/03/15"][..],
        &["24.03.14", "24.04.02", "24.05.20"],
        &["2024-03-13", "24/03/14"],
        &["22/03/24", "2022-03-20", "2022-03-30"],
    ] {
        let message = import_days(dates).expect_err(dates[0]).to_string();
        assert!(message.contains("the year probably comes first"), "{message}");
    }
    for dates in [
        &["14/03/24", "15/03/24"][..],
        &["2024-03-24", "25.03.24", "2024-03-26"],
        &["25.12.24", "2025-01-01", "2025-12-31"],
        &["25.01.24", "2025-01-01", "2026-12-31"],
        &["01.01.22", "01.01.23", "01.01.24", "2024-03-01"],
        &["24.03.22", "25.03.23", "26.03.24"],
    ] {
        assert_eq!(import_days(dates).unwrap().count_transitions(), dates.len(), "{dates:?}");
    }
}

#[test]
fn standard_offset_in_a_header_is_ambiguous_in_summer() {
    let import_log = |name: &str, tag: &str, month: &str| {
        let csv = create_indexed_csv(["00", "05"].map(|minute| format!("2024-{month}-01 12:{minute}")));
        let result = import_file(
            csv.replace("timestamp", name),
            &format!("time_zone = 'Europe/Berlin'\ncolumns.timestamp = '{tag}'"),
        );
        result.map(|(_, report)| report.first_timestamp.unwrap().strftime("%H").to_string())
    };
    let name = "Time (UTC+01:00)";
    assert!(import_log(name, "Time", "07").unwrap_err().to_string().contains("standard offset"));
    for (name, tag, month, expected) in [
        (name, "Time", "01", "11"),
        (name, name, "07", "11"),
        ("UTC time", "UTC time", "07", "12"),
        ("mgmt_time", "mgmt_time", "07", "10"),
    ] {
        assert_eq!(import_log(name, tag, month).unwrap(), expected, "{name}, {tag}, {month}");
    }
}

#[test]
fn missing_row_or_cell_hides_neither_a_frozen_sensor_nor_an_outage() {
    for (value, end, kind) in [("1234.5", 700, WarningKind::FrozenSensor), ("0", 410, WarningKind::OutageZeros)] {
        for has_row in [false, true] {
            let csv = create_csv(HEADER, 1000, |index| {
                let load = match index {
                    _ if !(400..end).contains(&index) => (1000 + index % 97).to_string(),
                    _ if index % 50 != 0 => value.into(),
                    _ if has_row => "Bad".into(),
                    _ => return String::new(),
                };
                format!("{},{},{load},80,-1", format_time(300 * index), index % 7)
            });
            let (_, report) = import_file(csv, "").unwrap();
            assert!(find_warning(&report, kind).is_some(), "{value}, {has_row}");
            assert_eq!(get_range(&report, "load"), (1000.0, 1096.0), "{value}, {has_row}");
        }
    }
}

#[test]
fn reward_is_counted_once_beside_a_setpoint_that_is_stored_on_change() {
    let csv = create_csv(HEADER, 100, |index| {
        let setpoint = if index % 10 == 0 { "80" } else { "" };
        format!("{},3,{},{setpoint},-1", format_time(300 * index + 120), 1000 + index)
    });
    let (log, _) = import_file(csv, "hold_seconds = 3600\nreward_aggregation = 'sum'").unwrap();
    assert_eq!(list_transition_rewards(&log), [-1.0; 98]);
}

#[test]
fn sensor_outage_beside_finer_rewards_loses_only_its_steps() {
    let sensors = create_csv("timestamp,outdoor_temperature,load,setpoint", 50, |index| match index {
        10 | 11 => String::new(),
        _ => format!("{},3,{},80", format_time(300 * index), 1000 + index),
    });
    let rewards = create_csv("timestamp,reward", 250, |index| format!("{},-1", format_time(60 * index + 30)));
    let format = "reward_aggregation = 'sum'\ncolumns.setpoint.hold_seconds = 3600";
    assert_eq!(list_transition_rewards(&import_files(TASK, &[sensors, rewards], format).unwrap().0), [-5.0; 46]);
}

#[test]
fn renamed_tag_keeps_the_rows_of_both_names() {
    let csv = create_long_csv("tag,timestamp,value", |time| {
        format!("{},{time},900", if time < format_time(600) { "load (avg)" } else { "load" })
    });
    assert_eq!(list_loads(&import_file(csv, "").unwrap().0), [900.0; 3]);
}

#[test]
fn footers_metadata_and_an_empty_last_column_are_no_damage() {
    let csv = create_csv(&format!("{HEADER},comment\nAccess,R,R,R/W,R,"), 400, |index| {
        let end = if index < 16 { "," } else { "\nEnd of record" };
        format_row(300 * index, index, "-1") + end
    });
    assert_eq!(import_file(csv, "").unwrap().1.transition_count, 399);
}

#[test]
fn switch_keeps_its_booleans_after_a_fraction() {
    let task = TASK.replace("min = -40, max = 45, unit = \"degC\"", "min = 0, max = 1, unit = \"on/off\"");
    let csv = create_csv(HEADER, 3, |index| {
        format!("{},{},900,80,-1", format_time(300 * index), ["0.5", "On", "Off"][index as usize])
    });
    assert_eq!(import_files(&task, &[csv], "").unwrap().0.observations, [0.5, 900.0, 1.0, 900.0, 0.0, 900.0]);
}

#[test]
fn level_that_drains_is_no_meter() {
    let task =
        format!("{TASK}inputs = [{{ name = 'level', min = 0, max = 100 }}]\nreward.expression = 'next(level) - level'");
    let csv = create_csv(&HEADER.replace("reward", "level"), 800, |index| {
        format_row(300 * index, index, &(10 + 5 * (index % 16)).to_string())
    });
    assert_eq!(import_files(&task, &[csv], "").unwrap().1.transition_count, 799);
}

#[test]
fn file_with_the_same_header_settles_a_thousands_point() {
    let files = [(0, "\"1.200,5\""), (300, "1.200")]
        .map(|(seconds, load)| format!("{HEADER}\n{},3,{load},80,-1\n", format_time(seconds)));
    assert_eq!(list_loads(&import_files(TASK, &files, "").unwrap().0), [1200.5, 1200.0]);
}

#[test]
fn trailing_time_columns_are_found_beside_unused_tags_and_a_comment() {
    let tags = ["first", "outdoor_temperature", "load", "setpoint", "reward", "last"];
    let header = tags.map(|tag| format!("{tag},quality,timestamp")).join(",") + ",comment";
    let csv = create_csv(&header, 4, |index| {
        let format_tag = |(step, value): (i64, i64)| format!("{value},Good,{}", format_time(300 * step));
        [(index + 1, 0), (index, index), (index, index), (index, 80), (index, -1), (index, 0)].map(format_tag).join(",")
            + ",a"
    });
    assert_eq!(import_file(csv, "").unwrap().0.observations, [0.0, 0.0, 1.0, 1.0, 2.0, 2.0, 3.0, 3.0]);
}

#[test]
fn rewards_during_a_sensor_outage_are_not_added_to_the_row_before_it() {
    let csv = create_csv(HEADER, 100, |index| match index {
        40..60 => format!("{},,,,-1", format_time(300 * index)),
        _ => format_row(300 * index, index, "-1"),
    });
    let (log, _) = import_file(csv, "reward_aggregation = 'sum'\ncolumns.setpoint.hold_seconds = 3600").unwrap();
    assert_eq!(log.rewards, [-1.0; 80]);
}

#[test]
fn short_row_is_damaged_in_an_export_that_writes_its_empty_fields() {
    let csv = create_csv("timestamp,reward,setpoint,outdoor_temperature,load,comment", 100, |index| {
        format!("{},-1,80,3,{}", format_time(300 * index), if index == 50 { "9" } else { "900," })
    });
    assert_damaged(csv, &[900.0; 99], &["fewer fields"]);
}

#[test]
fn daily_counter_with_a_high_first_step_gives_no_positive_reward() {
    let task =
        format!("{TASK}inputs = [{{ name = 'meter', min = 0, max = 1e9 }}]\nreward.expression = 'meter - next(meter)'");
    let csv = create_csv(&HEADER.replace("reward", "meter"), 2880, |index| {
        format_row(300 * index, index, &(3 + index % 288 / 24).to_string())
    });
    assert_eq!(get_range(&import_files(&task, &[csv], "").unwrap().1, "reward"), (-1.0 / 24.0, -1.0 / 24.0));
}

#[test]
fn stream_ignores_a_similar_tag_whose_first_reading_is_the_newest() {
    let reader = crate::rows::create_reader(TASK, "format.hold_seconds = 3600");
    let csv = create_csv("tag,timestamp,value", 4, |index| {
        let [time, later_time] = [-100, -50].map(|offset| format_time(300 * index + offset));
        let other = if index == 1 { format!("\nload (SP),{later_time},70") } else { String::new() };
        format!("load,{time},900\noutdoor_temperature,{time},3\nsetpoint,{time},80\nreward,{time},-1{other}")
    });
    let loads: Vec<_> = reader.follow_stream(csv.as_bytes()).unwrap().map(|row| row.unwrap().observation[1]).collect();
    assert!(loads.len() >= 3 && loads.iter().all(|&load| load == 900.0), "{loads:?}");
}

/// See `journal/bugs/fixed/import/bug-misread-time.md`.
#[test]
fn leading_two_digit_year_is_not_misread_in_a_log_of_one_day() {
    let csv = create_indexed_csv((0..100).map(|index| format_time(300 * index).strftime("%y/%m/%d %H:%M")));
    if let Ok((_, report)) = import_file(csv, "") {
        assert_eq!(report.first_timestamp, Some(format_time(0)), "the year was read as the day");
    }
}

#[test]
fn tag_of_a_setpoint_is_not_read_as_an_absent_sensor() {
    let header = HEADER.replace("load", "load (SP)");
    let result = import_file(create_csv(&header, 5, |index| format_row(300 * index, index, "-1")), "");
    assert!(result.is_err(), "the setpoint's tag was read as the sensor");
    let csv = create_long_csv("tag,timestamp,value", |time| format!("load [kW] (SP),{time},900"));
    assert_refused(csv, "", &["\"load\" is missing", "load [kW] (SP)"]);
    assert_clean(CLEAN_CSV.replace("load", "load (SP)"), "columns.load = 'load (SP)'");
    assert_clean(CLEAN_CSV.replace("load,setpoint", "load (PV),TC1 (SP)"), "columns.setpoint = 'TC1'");
    let shared_format = "columns = { load = 'TC1', setpoint = 'TC1' }";
    let task = TASK.replace("kW", "degC");
    let (log, _) = import_files(&task, &[CLEAN_CSV.replace("setpoint", "TC1 (SP)")], shared_format).unwrap();
    assert_eq!(list_loads(&log), log.actions);
}

#[test]
fn short_row_is_damaged_near_the_start_of_an_export_that_writes_its_empty_fields() {
    for truncated_index in [50, 10] {
        let csv = create_csv("timestamp,reward,setpoint,outdoor_temperature,load,comment", 100, |index| {
            format!("{},-1,80,3,{}", format_time(300 * index), if index == truncated_index { "9" } else { "900," })
        });
        let loads = list_loads(&import_file(csv, "").unwrap().0);
        assert!(!loads.contains(&9.0), "the truncated value in row {truncated_index} was read");
    }
}

/// See `journal/bugs/fixed/import/bug-wrong-column.md`.
#[test]
fn a_last_line_that_is_truncated_in_its_last_field_is_not_read() {
    let csv = create_csv("timestamp,reward,setpoint,outdoor_temperature,load", 100, |index| {
        format!("{},-1,80,3,{}", format_time(300 * index), 800 + index)
    });
    let loads = list_loads(&import_file(csv.trim_end().strip_suffix('9').unwrap(), "").unwrap().0);
    assert!(!loads.contains(&89.0), "the truncated last value was read");
    // Only a declaration settles a last field of the usual length.
    for (format, expected_count) in [("", 100), ("terminates_lines = false", 100), ("terminates_lines = true", 99)] {
        assert_eq!(list_loads(&import_file(csv.trim_end(), format).unwrap().0).len(), expected_count, "{format}");
    }
}

#[test]
fn name_over_several_statistics_gives_no_minimum_in_any_language() {
    for labels in [
        "Min,Avg,Max",
        "Lo,Norm,Hi",
        "Lägsta,Medel,Högsta",
        "Pienin,Keskiarvo,Suurin",
        "Мин.,Сред.,Макс.",
        "最小值,平均值,最大值",
        "Valeur mini,Moyenne,Valeur maxi",
        "Mínimo,Media,Máximo",
        "15 min min,15 min avg,15 min max",
        "Sensor 1 min,Sensor 1 avg,Sensor 1 max",
        "Minute minimum,Minute average,Minute maximum",
    ] {
        let header = format!("timestamp,reward,setpoint,outdoor_temperature,load,,\n,,,,{labels}");
        let csv = create_csv(&header, 5, |index| format!("{},-1,80,3,800,900,1000", format_time(300 * index)));
        let has_minimum = import_file(csv, "").is_ok_and(|(log, _)| list_loads(&log).contains(&800.0));
        assert!(!has_minimum, "the minimum was read under {labels}");
    }
    for labels in [
        "Medel,Lägsta,Högsta",
        "Wert,Minimum,Maximum",
        "Ist,Soll,Grenze",
        "Load,Hi,Lo",
        "Historian,Lo,Hi",
        "Wert [l/min],Max,Status",
        "Minute average,Max,Min",
        "Minutenmittel,Max,Min",
        "15 min avg,15 min max,15 min min",
        "5-min mean,5-min max,Status",
    ] {
        let header = format!("timestamp,reward,setpoint,outdoor_temperature,load,,\n,,,,{labels}");
        let csv = create_csv(&header, 5, |index| format!("{},-1,80,3,900,800,1000", format_time(300 * index)));
        assert_eq!(list_loads(&import_file(csv, "").unwrap().0), [900.0; 5], "{labels}");
    }
}

#[test]
fn rare_short_rows_are_damaged_but_runs_and_frequent_ones_are_read() {
    let count_damaged_rows = |row_count, is_short: &dyn Fn(i64) -> bool| {
        let csv = create_csv(&format!("{HEADER},comment"), row_count, |index| {
            format_row(300 * index, index, if is_short(index) { "-1" } else { "-1," })
        });
        import_file(csv, "").unwrap().1.damaged_row_count
    };
    assert_eq!(count_damaged_rows(5, &|index| index == 0), 1);
    assert_eq!(count_damaged_rows(200, &|index| [3, 9, 100, 110].contains(&index)), 4);
    assert_eq!(count_damaged_rows(200, &|index| (index + 1) / 16 % 2 == 1), 0);
    assert_eq!(count_damaged_rows(200, &|index| index % 4 == 0), 0);
    assert_eq!(count_damaged_rows(200, &|index| index < 100), 0);
}

/// See `journal/bugs/fixed/import/bug-misread-time.md`.
#[test]
fn leading_two_digit_year_is_not_misread_if_the_day_is_a_later_year() {
    let csv = create_indexed_csv(["22/03/24 12:00", "22/03/24 12:05"]);
    if let Ok((_, report)) = import_file(csv, "") {
        let year = report.first_timestamp.unwrap().strftime("%Y").to_string();
        assert!(year == "2022", "22/03/24 was dated {year}");
    }
}

/// See `journal/bugs/fixed/import/bug-merged-header-reads-minimum.md`.
#[test]
fn name_over_statistics_with_unknown_labels_gives_no_minimum() {
    for labels in ["Low,Mean,High", "Lo,Norm,Hi", "Bottom,Center,Top"] {
        let header = format!("timestamp,reward,setpoint,outdoor_temperature,load,,\n,,,,{labels}");
        let csv = create_csv(&header, 5, |index| format!("{},-1,80,3,800,900,1000", format_time(300 * index)));
        assert_refused(&csv, "", &["format.columns.load.label"]);
        let format = format!("columns.load.label = '{}'", labels.split(',').nth(1).unwrap());
        assert_eq!(list_loads(&import_file(csv, &format).unwrap().0), [900.0; 5], "{labels}");
    }
}

#[test]
fn one_day_with_a_two_digit_year_is_day_first_if_it_has_points_or_is_declared_so() {
    for (date, expected) in [("25.03.24", "2024-03-25"), ("14/03/24", "2024-03-14"), ("27.06.26", "2026-06-27")] {
        let csv = create_indexed_csv(["12:00", "12:05"].map(|time| format!("{date} {time}")));
        if date.contains('/') {
            assert_refused(&csv, "", &["2024-03-14, or 2014-03-24", "format.date_order"]);
        }
        let format = if date.contains('/') { "date_order = 'day_first'" } else { "" };
        let first_timestamp = import_file(csv, format).unwrap().1.first_timestamp.unwrap();
        assert_eq!(first_timestamp.strftime("%F").to_string(), expected);
    }
}

#[test]
fn optional_column_is_read_as_a_numbered_set_and_reported_as_a_setpoint() {
    let task = TASK.replace("unit = \"kW\"", "optional = true");
    for (name, is_setpoint) in [("load (Set 1)", false), ("load (data set 2)", false), ("load [SP1]", true)] {
        let long_csv = create_long_csv("tag,timestamp,value", |time| format!("{name},{time},900"));
        for csv in [CLEAN_CSV.replace("load", name), long_csv] {
            let (_, report) = import_files(&task, &[csv], "").unwrap();
            let has_load = report.columns.iter().any(|column| column.name == "load" && column.min.is_some());
            let has_warning = report.warnings.iter().any(|warning| warning.message.contains("names a setpoint"));
            assert_eq!((has_load, has_warning), (!is_setpoint, is_setpoint), "{name}");
        }
    }
}
