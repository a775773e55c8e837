//! Timestamps, time zones and sampling intervals.

use jiff::Timestamp;
use pessimist_import::WarningKind;

use crate::support::*;

const BERLIN: &str = "time_zone = 'Europe/Berlin'";

fn format_time(seconds: i64, zone: &str, pattern: &str) -> String {
    Timestamp::from_second(seconds).unwrap().in_tz(zone).unwrap().strftime(pattern).to_string()
}

fn replace_timestamps(create_timestamp: impl Fn(i64) -> String) -> String {
    transform_lines(|lines| {
        for (step, line) in (0..).zip(lines) {
            line.replace_range(..20, &format!("\"{}\"", create_timestamp(START_SECONDS + 300 * step)));
        }
    })
}

#[test]
fn timestamp_spellings_are_read() {
    let local_patterns = [
        "%F %T",
        "%FT%R",
        "%F %T.000",
        "%Y/%m/%d %R",
        "%d.%m.%Y %T",
        "%d.%m.%y %R",
        "%-d.%-m.%Y %H.%M",
        "%d/%m/%Y %R",
        "%d-%m-%Y %T",
        "%-m/%-d/%Y %-I:%M:%S %p",
        "%m/%d/%y %R",
        "%d %b %Y %R",
        "%d-%b-%y %T",
        "%B %d, %Y, %-I:%M %p",
        "%b %-d, %Y, %-I:%M:%S\u{202f}%p",
        "%a %b %d %T %Z %Y",
        "%A, %d %B %Y %T",
        "%d.%m.%Y %T,000",
        "%d.%m.%Y %T:000",
        "%d. Mär %Y %R Uhr",
        "%F %T,0000000",
        "%F %T %Z",
        "%F-%H.%M.%S.000000",
        "%Y%m%dT%H%M%S",
        "%Y%m%d %H%M",
        "%Y%m%d%H%M",
        "%Y%m%d%H%M%S",
        "%Y-%jT%T",
        "%Y%jT%H%M",
        "%G-W%V-%uT%R",
    ];
    for pattern in local_patterns {
        assert_clean(replace_timestamps(|seconds| format_time(seconds, "Europe/Berlin", pattern)), BERLIN);
    }
    for pattern in [
        "%FT%T%:z",
        "%F %T%z",
        "%F %T %z",
        "%d.%m.%Y %R %:z",
        "%s",
        "%s000",
        "%s.0",
        "%Y%m%dT%H%M%S%z",
        "%Y-%jT%T%:z",
        "%d/%m/%Y %T%:z",
        "%a, %d %b %Y %T %z",
        "%F %T GMT%:z",
        "%F %T %z %Z",
        "%FT%T[%Q]",
        "%F %T %Q",
    ] {
        assert_clean(replace_timestamps(|seconds| format_time(seconds, "Asia/Kolkata", pattern)), BERLIN);
    }
    assert_clean(replace_timestamps(|seconds| format_time(seconds, "UTC", "%F %T UTC")), BERLIN);
    assert_clean(replace_timestamps(|seconds| ((seconds + 3600) as f64 / 86400.0 + 25569.0).to_string()), BERLIN);
    assert_clean(
        replace_timestamps(|seconds| format!("{:.4}", ((seconds + 3600) as f64 / 86400.0 + 25569.0) * 1e6)),
        BERLIN,
    );
    assert_clean(replace_timestamps(|seconds| format!("{}0000000", seconds + 11_644_473_600)), BERLIN);
    assert_clean(replace_timestamps(|seconds| format!("{}0000000", seconds + 3600 + 62_135_596_800)), BERLIN);
    assert_clean(CLEAN_CSV.replace("timestamp", "Timestamp (UTC)").replace('Z', ""), BERLIN);
    let indian = replace_timestamps(|seconds| format_time(seconds, "Asia/Kolkata", "%F %T %Z"));
    assert_refused(&indian, "", &["IST", "format.time_zone"]);
    assert_clean(&indian, "time_zone = 'Asia/Calcutta'");
    let midnight = create_indexed_csv(["2024-03-14T23:55", "2024-03-14T24:00", "2024-03-15T00:05"]);
    assert_eq!(import_file(midnight, "").unwrap().1.transition_count, 2);
    let compact = replace_timestamps(|seconds| format_time(seconds, "UTC", "%Y%m%d%H%M"));
    assert_clean(compact, "timestamp_format = '%Y%m%d%H%M'");
    let separate = CLEAN_CSV.replace("timestamp", "day,time").replace("2024-03-14T", "14/03/2024,").replace('Z', "");
    assert_refused(&separate, "columns.timestamp = 'time'", &["line 2", "format.date_column"]);
    assert_clean(separate, "date_column = 'day'\ncolumns.timestamp = 'time'");
}

#[test]
fn ambiguous_dates_are_refused_or_settled_by_the_log() {
    let ambiguous = create_indexed_csv(["01/02/2024 10:00", "01/02/2024 10:05"]);
    assert_refused(&ambiguous, "", &["log0.csv, line 2", "01/02/2024", "date_order"]);
    let find_start =
        |files: &[&str], format| import_files(TASK, files, format).unwrap().1.first_timestamp.unwrap().to_string();
    assert_eq!(find_start(&[&ambiguous], "date_order = 'day_first'"), "2024-02-01T10:00:00Z");
    assert_eq!(find_start(&[&ambiguous], "date_order = 'month_first'"), "2024-01-02T10:00:00Z");
    assert_eq!(find_start(&[&ambiguous, &create_indexed_csv(["03/13/2024 10:00"])], ""), "2024-01-02T10:00:00Z");
    // The first date that settles the order comes after 12 days, in the second batch.
    let weeks = create_indexed_csv((0..4000).map(|step| format_time(1_706_745_600 + 300 * step, "UTC", "%d/%m/%Y %R")));
    assert_eq!(find_start(&[&weeks], ""), "2024-02-01T00:00:00Z");
    assert_refused(create_indexed_csv(["13/02/2024 10:00", "02/14/2024 10:00"]), "", &["line 3", "02/14/2024"]);
}

#[test]
fn rows_are_sorted_and_duplicates_resolved() {
    assert_clean(transform_lines(|lines| lines.reverse()), "");
    assert_clean(transform_lines(|lines| lines.swap(0, 2)), "");
    assert_eq!(assert_clean(transform_lines(|lines| lines.extend(lines.clone())), "").skipped_rows.duplicate, 4);
    let conflicting = transform_lines(|lines| lines.push(lines[1].replace("81.5", "90")));
    assert_refused(&conflicting, "", &["log0.csv, line 6: setpoint is 90", "81.5", "log0.csv, line 3"]);
    assert_clean(&conflicting, "duplicates = 'first'");
    assert_eq!(import_file(&conflicting, "duplicates = 'last'").unwrap().0.actions, [80.0, 90.0, 79.0, 78.5]);
}

/// Returns Berlin's local times for the six hours from `start`.
fn list_local_times(start: &str, interval_seconds: usize) -> Vec<String> {
    let start = start.parse::<Timestamp>().unwrap().as_second();
    let times = (start..start + 6 * 3600).step_by(interval_seconds);
    times.map(|seconds| format_time(seconds, "Europe/Berlin", "%d.%m.%Y %R")).collect()
}

#[test]
fn both_daylight_saving_changes_keep_the_chain() {
    for start in ["2024-03-30T22:00Z", "2024-10-26T22:00Z"] {
        for step_seconds in [300, 3600] {
            let task = TASK.replace("300", &step_seconds.to_string());
            let oldest_first = create_indexed_csv(list_local_times(start, step_seconds));
            let newest_first: Vec<_> = oldest_first.lines().take(1).chain(oldest_first.lines().rev()).collect();
            for text in [&oldest_first, &newest_first.join("\n")] {
                let (log, report) = import_files(&task, &[text], BERLIN).unwrap();
                assert_eq!(list_loads(&log), (0..6 * 3600 / step_seconds).map(|row| row as f32).collect::<Vec<_>>());
                assert_eq!((log.segments.len(), report.first_timestamp), (1, start.parse().ok()));
            }
        }
    }
}

#[test]
fn autumn_change_in_a_long_layout_with_interleaved_series_and_two_years() {
    let times = [list_local_times("2023-10-28T22:00Z", 300), list_local_times("2024-10-26T22:00Z", 300)].concat();
    let mut text = String::from("series,tag,timestamp,value\n");
    for (tag, offset) in [("outdoor_temperature", None), ("load", Some(0)), ("setpoint", Some(50)), ("reward", None)] {
        for (index, time) in times.iter().enumerate() {
            let value = offset.map_or(0, |offset| offset + index % 70);
            text += &format!("a,{tag},{time},{value}\nb,{tag},{time},{value}\n");
        }
    }
    let (log, _) = import_file(text, BERLIN).unwrap();
    assert_eq!(list_loads(&log), (0..288).map(|row| (row % 144 % 70) as f32).collect::<Vec<_>>());
    assert_eq!(log.segments.len(), 4);
}

#[test]
fn undecidable_local_times_are_not_guessed() {
    let mut times = list_local_times("2024-10-26T22:00Z", 300);
    assert_refused(create_indexed_csv(&times), "", &["line 38", "line 26", "format.time_zone"]);
    times.drain(24..36);
    let (log, report) = import_file(create_indexed_csv(&times), BERLIN).unwrap();
    assert_eq!((log.count_transitions(), report.skipped_rows.daylight_saving), (23 + 23, 12));
    assert!(find_warning(&report, WarningKind::DaylightSaving).unwrap().contains("line 26"));

    let spring = create_indexed_csv(["2024-03-31 01:55", "2024-03-31 02:30", "2024-03-31 03:00"]);
    let (log, report) = import_file(spring, BERLIN).unwrap();
    assert_eq!(list_loads(&log), [0.0, 2.0]);
    assert!(find_warning(&report, WarningKind::DaylightSaving).unwrap().contains("line 3"));
}

#[test]
fn faster_sampling_uses_the_rows_on_the_step() {
    let text = transform_lines(|lines| {
        let minutes = (-3..18).filter(|minute| minute % 5 != 0);
        lines.extend(
            minutes.map(|minute| format!("{},9,9,99,-1", Timestamp::from_second(START_SECONDS + 60 * minute).unwrap())),
        );
    });
    assert_refused(&text, "", &["60 s apart", "format.reward_aggregation"]);
    let held = import_file(&text, "reward_aggregation = 'sum'\nhold_seconds = 600").unwrap().0;
    assert_eq!(held.rewards[..3], [-4.25, -4.5, -5.0]);
    let report = assert_clean(&text, "reward_aggregation = 'first'");
    assert_eq!(
        (report.skipped_rows.between_steps, report.dropped_transitions.gap),
        (16, 1),
        "the first cell starts late"
    );
    assert!(find_warning(&report, WarningKind::Resampled).unwrap().contains("60 s"));
    assert_eq!(import_file(&text, "reward_aggregation = 'sum'").unwrap().0.rewards[..3], [-4.25, -4.5, -5.0]);
    assert_eq!(import_file(&text, "reward_aggregation = 'mean'").unwrap().0.rewards[..3], [-0.85, -0.9, -1.0]);

    let changing_interval = create_indexed_csv([0, 300, 400, 500, 600, 750, 900, 1200]);
    assert_eq!(
        list_loads(&import_file(changing_interval, "reward_aggregation = 'first'").unwrap().0),
        [0.0, 1.0, 4.0, 6.0, 7.0]
    );
}

#[test]
fn jitter_is_tolerated_and_gaps_break_the_chain() {
    let (log, report) = import_file(create_indexed_csv([17, 318, 616, 1217, 1517, 1830, 9000]), "").unwrap();
    assert_eq!(list_loads(&log), [0.0, 1.0, 2.0, 3.0, 4.0]);
    assert_eq!((log.count_transitions(), report.dropped_transitions.gap), (3, 3));
}

#[test]
fn slower_sampling_needs_holding() {
    let text = create_indexed_csv([0, 900, 1800, 9000, 9900]);
    assert_refused(&text, "", &["log0.csv", "900 s apart", "step_seconds is 300", "hold_seconds"]);
    let (log, _) = import_file(&text, "hold_seconds = 600").unwrap();
    assert_eq!(list_loads(&log), [0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3, 4].map(|load| load as f32));
    assert_eq!(log.segments.len(), 2);
}

#[test]
fn values_stored_on_change_are_held_until_they_expire_or_fail() {
    let text = "tag,timestamp,value\nsetpoint,-50000,80\nreward,-7,-1\noutdoor_temperature,-20,1\nload,-1,10\n\
                load,410,11\nload,590,12\nload,1000,Bad\nload,1400,13\nreward,1700,-1\nload,2400,14\n";
    assert_refused(text, "", &["format.hold_seconds"]);
    let (log, report) = import_file(text, "hold_seconds = 2000\ncolumns.setpoint.hold_seconds = 86400").unwrap();
    assert_eq!(list_loads(&log), [10.0, 10.0, 12.0, 12.0, 13.0, 13.0]);
    assert_eq!(report.dropped_transitions.invalid_value, 2);
}

#[test]
fn relative_timestamps_with_fractional_steps() {
    let task = TASK.replace("300", "0.05");
    for (scale, format) in [(0.05, ""), (50.0, ""), (1.0, "timestamp_unit = 'steps'")] {
        let text = create_indexed_csv((0..200).map(|step| step as f32 * scale));
        assert_eq!(import_files(&task, &[text], format).unwrap().0.count_transitions(), 199);
    }
}

#[test]
fn terminal_rows_have_no_successor() {
    let rows = ["0,1,0,80,-1,no", "300,1,1,80,-2,TRUE", "600,1,2,80,-3,1", "900,1,3,80,-4,", "1200,1,4,,,0"];
    let (log, report) = import_file(format!("{HEADER},terminal\n{}", rows.join("\n")), "").unwrap();
    let segments: Vec<_> = log.segments.iter().map(|segment| (segment.get_rows(), segment.is_terminal)).collect();
    assert_eq!(segments, [(0..2, true), (2..3, true), (3..5, false)]);
    assert_eq!((report.transition_count, log.rewards), (4, vec![-1.0, -2.0, -3.0, -4.0, -4.0]));
}

#[test]
fn local_and_utc_times_need_a_zone_if_the_task_reads_the_clock() {
    let (task, files) = (
        crate::expressions::add_observation("hour_of_day"),
        [CLEAN_CSV.into(), CLEAN_CSV.replace("14T", "15T").replace('Z', "")],
    );
    assert!(import_files(&task, &files, "").unwrap_err().to_string().contains("set format.time_zone"));
    let (log, _) = import_files(&task, &files, BERLIN).unwrap();
    assert_eq!([log.get_observation(0)[2], log.get_observation(4)[2]], [11.0, 10.0]);
}

#[test]
fn a_time_zone_is_required_only_where_it_changes_a_result() {
    let local = CLEAN_CSV.replace('Z', "");
    let assert_zone_error = |message: String, cause: &str| {
        assert!(message.contains(cause) && message.contains("set format.time_zone"), "{message}");
    };
    assert_clean(&local, "");
    import_files(TASK, &[&local, &CLEAN_CSV.replace("14T", "16T")], "").unwrap();
    let error = import_files(TASK, &[&local, &CLEAN_CSV.replace("T10", "T11")], "").unwrap_err();
    assert_zone_error(error.to_string(), "log1.csv has timestamps with one");

    let create_gap = |date| create_indexed_csv(["01:50", "01:55", "03:00"].map(|time| format!("{date} {time}")));
    import_file(create_gap("2024-03-30"), "").unwrap();
    for format in ["", "hold_seconds = 7200"] {
        assert_zone_error(import_file(create_gap("2024-03-31"), format).unwrap_err().to_string(), "daylight saving");
    }

    let (_directory, paths) = write_files(&[&local]);
    let create_reader = |task: &str, keys| crate::rows::create_reader(task, &format!("logs = {paths:?}\n{keys}"));
    let read_live_row =
        |task: &str| create_reader(task, "").follow_stream(CLEAN_CSV.as_bytes()).unwrap().next().unwrap();
    read_live_row(TASK).unwrap();
    assert_zone_error(
        read_live_row(&crate::expressions::add_observation("hour_of_day")).unwrap_err(),
        "standard input",
    );
    assert_zone_error(create_reader(TASK, "has_trial = true").read_files(&paths).err().unwrap().to_string(), "trial");
    assert_zone_error(create_reader(TASK, "").check_log_conventions().unwrap_err().to_string(), "recorded in UTC");
    create_reader(TASK, "has_trial = true\nformat.time_zone = 'UTC'").check_log_conventions().unwrap();
}

#[test]
fn an_offset_applies_from_any_part_of_the_time_columns_name() {
    let rows = create_indexed_csv(["2024-07-01 12:00", "2024-07-01 12:05"]);
    let import_hour = |csv: String, format: &str| {
        let result = import_file(csv, &format!("{BERLIN}\n{format}")).map_err(|error| error.to_string());
        result.map(|(_, report)| report.first_timestamp.unwrap().as_second() / 3600 % 24)
    };
    let import_name = |name: &str| {
        import_hour(rows.replace("timestamp", &format!("\"{name}\"")), &format!("columns.timestamp = '{name}'"))
    };
    for (names, expected_hour) in [
        (&["UTC Date/Time", "UTC-Zeit", "timestamp_utc_start", "Time (UTC) Start", "Time (UTC, ISO)"][..], 12),
        (&["timeUtcStart", "UTCDATE", "timestamputc", "timegmt", "Dutch meter time (GMT)"], 12),
        (&["Time (+01:00)", "Time [+0100]", "UTC+1 time", "Time (UTC + 1h)", "time_utc_plus_1"], 11),
        (&["Time (UTC−05:00)", "Time (GMT-5, end)"], 17),
        (&["Dutch time", "time_mgmt", "OUTCOME_TIME", "Time (t-1)", "Time (UTC+1/+2)", "Time (UTC+1/UTC+2)"], 10),
        (&["Time (UTC+01:00) Brussels, Copenhagen", "Time (UTC+01:00) Berlin", "Time (UTC+1 with DST)"], 10),
    ] {
        for name in names {
            assert_eq!(import_name(name), Ok(expected_hour), "{name}");
        }
    }
    for name in ["Time (UTC+5.5)", "Time (UTC+25)", "Time (UTC - 5 min)", "Time (UTC+02:00) Helsinki, Kyiv"] {
        assert!(import_name(name).unwrap_err().contains("column's name"), "{name}");
    }
    let split_rows = rows.replace("timestamp", "Date (UTC),timestamp").replace("-01 ", "-01,");
    assert_eq!(import_hour(split_rows, "date_column = 'Date'"), Ok(12));
    assert_eq!(import_hour(rows.replacen('\n', "\n[UTC],°C,kW,°C,\n", 1), ""), Ok(12));
}

/// Returns the UTC hour of 12:00 on the first day of `month`, in the time column `name`.
fn import_noon_hour(name: &str, zone: &str, month: u8) -> i64 {
    let rows = create_indexed_csv(["2024-07-01 12:00", "2024-07-01 12:05"]).replace("-07-", &format!("-{month:02}-"));
    let format = format!("time_zone = '{zone}'\ncolumns.timestamp = '{name}'");
    let (_, report) = import_file(rows.replace("timestamp", &format!("\"{name}\"")), &format).unwrap();
    report.first_timestamp.unwrap().as_second() / 3600 % 24
}

#[test]
fn a_label_of_the_site_zone_is_no_fixed_offset() {
    for (name, zone, expected_hours) in [
        ("Time (GMT Standard Time)", "Europe/London", [12, 11]),
        ("Time (UTC+00:00) Dublin, Edinburgh", "Europe/Dublin", [12, 11]),
        ("Time (GMT/IST)", "Europe/Dublin", [12, 11]),
        ("Time (UTC+01:00) Wien", "Europe/Vienna", [11, 10]),
        ("Time (UTC+1, CET/CEST)", "Europe/Berlin", [11, 10]),
        ("Time (Europe/Berlin +01:00)", "Europe/Berlin", [11, 10]),
        ("Time (GMT+02:00) Europe/Berlin", "Europe/Berlin", [11, 10]),
        ("Local time (UTC+1) start", "Europe/Berlin", [11, 10]),
        ("Time (UTC converted to local)", "Europe/Berlin", [11, 10]),
        ("Time (00:00 -23:59)", "Europe/Berlin", [11, 10]),
        ("Time (GMT-05:00) Eastern Time", "America/New_York", [17, 16]),
        ("Time (UTC+5.5)", "Asia/Kolkata", [6, 6]),
    ] {
        assert_eq!([1, 7].map(|month| import_noon_hour(name, zone, month)), expected_hours, "{name}");
    }
}

#[test]
fn a_zone_applies_among_unknown_words() {
    let cases = [
        ("UTC at the gateway", "Europe/Berlin", 12),
        ("Time (Etc/GMT-1)", "Europe/Berlin", 11),
        ("Time (local, not UTC)", "Europe/Berlin", 10),
        ("Time (BST/GMT)", "Europe/London", 11),
    ];
    let misread_count = cases.iter().filter(|(name, zone, hour)| import_noon_hour(name, zone, 7) != *hour).count();
    assert!(misread_count == 0, "misread names: {misread_count}");
}

#[test]
fn a_plain_utc_is_applied_ignored_or_refused_by_the_words_around_it() {
    for (names, zone, expected_hour) in [
        (&["Time (UTC) at the gateway", "timestamp_utc_gateway", "GMT of the reading"][..], "Europe/Berlin", 12),
        (
            &["Time (UTC, not local)", "Time (UTC time zone)", "Local time in UTC", "Time (Etc/UTC)"],
            "Europe/Berlin",
            12,
        ),
        (&["Time without UTC offset", "UTC to CET", "Time (UTC+DST)", "Zeit (nicht UTC)"], "Europe/Berlin", 10),
        (&["Time (UTC/GMT +1)", "Time UTC (+1)", "Time (UTC) Europe/Berlin"], "Europe/Berlin", 10),
        (&["date_time_gmt_01_00", "Date.Time..GMT.01.00", "timestamp_utc_1", "Time UTC1"], "Europe/Berlin", 10),
        (&["Time (GMT 1)", "Time_UTC_01_00_Amsterdam_Berlin", "Time_UTC_p1", "Time (UTC＋1)"], "Europe/Berlin", 10),
        (&["time_utc_00_00", "timestamp_utc_5min", "Time (UTC) 2024"], "Europe/Berlin", 12),
        (&["Time UTC (15 min)", "Time (UTC, 15 min)", "timestamp_utc_15_min_avg"], "Europe/Berlin", 12),
        (&["UTC (5-minute start)", "Time UTC [10 minutes]"], "Europe/Berlin", 12),
        (&["time_utc_1_15_min", "time_gmt_01_00_5min", "time_utc_3_minsk"], "Europe/Berlin", 10),
        (&["Time (UTC/GMT +60 min)", "Time UTC (+60 min)"], "Europe/Berlin", 10),
        (&["Time (UTC/GMT)"], "Europe/Berlin", 12),
        (&["Time (Etc/GMT+5)"], "Europe/Berlin", 17),
        (&["Time (UTC) Dublin, Lisbon", "Time (GMT) London", "Time (BST or GMT)"], "Europe/London", 11),
        (&["Date/GMT", "UTC at the gateway"], "Europe/London", 12),
        (&["Time (UTC, see manual)"], "UTC", 12),
    ] {
        for name in names {
            assert_eq!(import_noon_hour(name, zone, 7), expected_hour, "{name}");
        }
    }
    let csv = create_indexed_csv(["2024-07-01 12:00", "2024-07-01 12:05"]);
    for name in ["timestamp (UTC omregnet til dansk tid)", "timestamp (BST/GMT)", "timestamp (GMT Standard Time)"] {
        assert_refused(csv.replace("timestamp", name), BERLIN, &["column's name"]);
    }
}

#[test]
fn a_fine_log_returns_to_the_multiples_of_the_step_after_a_short_gap() {
    for missing_minutes in [&[20][..], &[20, 21], &[20, 21, 22, 23], &[18, 19, 20], &[20, 25], &[20, 30], &[0], &[5]] {
        let minutes = (0..101).filter(|minute| !missing_minutes.contains(minute));
        let rows: String =
            minutes.map(|minute| format!("{},1,{minute},80,-1\n", START_SECONDS + 60 * minute)).collect();
        let loads = list_loads(&import_file(format!("{HEADER}\n{rows}"), "reward_aggregation = 'mean'").unwrap().0);
        // Two late starts in a row are one step apart too.
        let is_first_of_cell =
            |load: &f32| (*load as i64 / 5 * 5..*load as i64).all(|minute| missing_minutes.contains(&minute));
        let is_aligned = loads.len() >= 18 && loads.iter().all(is_first_of_cell);
        assert!(is_aligned, "rows are off the multiples without {missing_minutes:?}: {loads:?}");
    }
}

#[test]
fn a_fine_log_that_is_off_the_multiples_keeps_its_phase_after_a_gap() {
    for (phase_seconds, missing_minutes) in [(30, 20..21), (137, 20..24), (137, 5..6), (30, 18..42), (137, 0..0)] {
        let minutes = (0..101).filter(|minute| !missing_minutes.contains(minute));
        let format_row = |minute: i64| {
            format!("{},1,{minute},{},-1\n", START_SECONDS + phase_seconds + 60 * minute, 80 + minute / 5)
        };
        let csv = format!("{HEADER}\n{}", minutes.map(format_row).collect::<String>());
        let loads = list_loads(&import_file(csv, "reward_aggregation = 'mean'").unwrap().0);
        // Without minute 5, minute 0 starts no transition.
        let minutes = (if missing_minutes.start == 5 { 10 } else { 0 }..101).step_by(5);
        let expected: Vec<_> =
            minutes.filter(|minute| !missing_minutes.contains(minute)).map(|minute| minute as f32).collect();
        assert_eq!(loads, expected, "phase_seconds {phase_seconds}, without {missing_minutes:?}");
    }
}

/// See `journal/bugs/fixed/import/bug-short-gap-shifts-import-grid.md`.
#[test]
fn a_fine_log_that_is_off_the_multiples_keeps_its_phase_after_a_long_gap() {
    for gap_minutes in [22, 72] {
        // The controller keeps running, and changes the setpoint in every fifth minute.
        let format_row =
            |minute: i64| format!("{},1,{minute},{},-1\n", START_SECONDS + 30 + 60 * minute, 80 + minute / 5 % 7);
        let rows: String = (0..50).chain(50 + gap_minutes..201).map(format_row).collect();
        let loads = list_loads(&import_file(format!("{HEADER}\n{rows}"), "reward_aggregation = 'mean'").unwrap().0);
        assert!(loads.len() >= 24, "{loads:?}");
        let is_in_phase = loads.iter().all(|load| load % 5.0 == 0.0);
        assert!(is_in_phase, "the phase moved after gap_minutes {gap_minutes}: {loads:?}");
    }
}

#[test]
fn rows_of_another_source_on_the_multiples_do_not_displace_an_export() {
    let task = TASK.replace("\n]", "\n{ name = 'wind', min = 0, max = 50, optional = true },\n]");
    for phase_seconds in [120, 150] {
        let export = create_indexed_csv((0..140).map(|step| START_SECONDS + 300 * step + phase_seconds));
        let format_recorded_row = |step: i64| format!("{},1,{step},80,-1\n", START_SECONDS + 300 * step);
        let rows: String = (0..140).filter(|step| step % 7 < 2).map(format_recorded_row).collect();
        let recorded = format!("{}\n{HEADER}\n{rows}", pessimist_import::RECORDED_LOG_PREAMBLE);
        let rows: String = (3..140).map(|step| format!("{},4\n", START_SECONDS + 300 * step)).collect();
        for other in [recorded, format!("timestamp,wind\n{rows}")] {
            let (_, report) = import_files(&task, &[&export, &other], "").unwrap();
            assert!(report.transition_count >= 139, "{} transitions beside {other}", report.transition_count);
        }
    }
}

#[test]
fn a_fine_log_follows_a_controller_that_restarts_at_another_minute() {
    for (restart_minute, setpoint_interval) in [(172, 5), (62, 5)] {
        let runs = [0..51, restart_minute..restart_minute + 51];
        let format_row = |(index, minute): (usize, i64)| {
            let setpoint = if index % setpoint_interval == 0 { "80" } else { "" };
            format!("{},1,{minute},{setpoint},-1\n", START_SECONDS + 30 + 60 * minute)
        };
        let rows: String = runs.clone().into_iter().flat_map(Iterator::enumerate).map(format_row).collect();
        let loads = list_loads(&import_file(format!("{HEADER}\n{rows}"), "reward_aggregation = 'mean'").unwrap().0);
        let expected: Vec<_> = runs.into_iter().flat_map(|run| run.step_by(5)).map(|minute| minute as f32).collect();
        assert_eq!(loads, expected, "restart_minute {restart_minute}, setpoint_interval {setpoint_interval}");
    }
}

#[test]
fn a_step_has_the_mean_of_its_setpoints_and_of_their_rewards() {
    // The controller restarts at minute 172, and each row repeats its setpoint.
    let get_setpoint = |minute: i64| 60 + (minute - if minute < 172 { 0 } else { 2 }) / 5 % 7 * 5;
    let format_row = |minute| format!("{},1,{minute},{1},-{1}\n", START_SECONDS + 60 * minute, get_setpoint(minute));
    let rows: String = (0..151).chain(172..223).map(format_row).collect();
    let (log, _) = import_file(format!("{HEADER}\n{rows}"), "reward_aggregation = 'mean'").unwrap();
    assert_eq!(log.count_transitions(), 30 + 9);
    for row in log.segments.iter().flat_map(|segment| segment.get_transition_rows()) {
        let minute = log.get_observation(row)[1] as i64;
        let expected = (minute..minute + 5).map(get_setpoint).sum::<i64>() as f32 / 5.0;
        assert_eq!((log.get_action(row)[0], log.rewards[row]), (expected, -expected), "minute {minute}");
    }
}

#[test]
fn a_complete_export_fills_the_gaps_of_an_interleaved_one() {
    let complete = create_indexed_csv((0..100).map(|step| START_SECONDS + 300 * step + 150));
    let format_row = |step: i64| format!("{},1,{step},80,-1\n", START_SECONDS + 300 * step);
    let incomplete = format!("{HEADER}\n{}", (0..100).filter(|step| step % 5 != 4).map(format_row).collect::<String>());
    let (_, report) = import_files(TASK, &[complete, incomplete], "reward_aggregation = 'mean'").unwrap();
    assert!(report.transition_count >= 98, "{} transitions", report.transition_count);
}

#[test]
fn a_fine_log_with_a_file_for_each_row_keeps_its_phase_after_a_gap() {
    let format_file = |minute: i64| format!("{HEADER}\n{},1,{minute},80,-1\n", START_SECONDS + 60 * minute);
    let files: Vec<_> = (0..31).filter(|&minute| minute != 15).map(format_file).collect();
    let loads = list_loads(&import_files(TASK, &files, "reward_aggregation = 'mean'").unwrap().0);
    assert_eq!(loads, [0.0, 5.0, 10.0, 20.0, 25.0, 30.0]);
}

#[test]
fn jitter_of_over_half_the_row_interval_is_no_missing_row() {
    let get_latency = |index: i64| index * index * 7919 % 1009 % 7;
    let csv = create_indexed_csv((0..3000).map(|index| START_SECONDS + 10 * index + get_latency(index)));
    let (_, report) = import_file(csv, "reward_aggregation = 'mean'").unwrap();
    assert!(report.transition_count >= 90, "{} transitions", report.transition_count);
}

#[test]
fn a_fine_log_with_latency_keeps_the_rows_before_the_first_punctual_one() {
    let get_latency = |minute| if minute == 20 { 3 } else { 5 };
    let csv = create_indexed_csv((0..41).map(|minute| START_SECONDS + 60 * minute + get_latency(minute)));
    let loads = list_loads(&import_file(csv, "reward_aggregation = 'mean'").unwrap().0);
    assert_eq!(loads, [0.0, 5.0, 10.0, 15.0, 20.0, 25.0, 30.0, 35.0, 40.0]);
}

fn import_fine_log_with_jitter() -> pessimist_task::Log {
    let get_latency = |minute| if minute % 23 == 5 { 12 } else { 4 };
    let csv = create_indexed_csv((0..1000).map(|minute| START_SECONDS + 60 * minute + get_latency(minute)));
    import_file(csv, "reward_aggregation = 'mean'").unwrap().0
}

#[test]
fn a_fine_log_with_jitter_beyond_the_tolerance_keeps_its_transitions() {
    let transition_count = import_fine_log_with_jitter().count_transitions();
    assert!(transition_count >= 195, "{transition_count}");
}

/// See `journal/bugs/fixed/import/bug-short-gap-shifts-import-grid.md`.
#[test]
fn a_fine_log_with_jitter_beyond_the_tolerance_keeps_its_phase() {
    assert!(list_loads(&import_fine_log_with_jitter()).iter().all(|load| load % 5.0 == 0.0), "jitter moved the phase");
}

#[test]
fn a_logger_with_latency_or_a_new_phase_keeps_its_rows() {
    // Only the fourth row is within the tolerance of a multiple of the step.
    let latencies = [5, 5, 4, 3, 4, 5, 5];
    let csv = create_indexed_csv((0..).zip(latencies).map(|(index, latency)| START_SECONDS + 300 * index + latency));
    assert_eq!(list_loads(&import_file(csv, "").unwrap().0).len(), latencies.len());
    let csv = create_indexed_csv([120, 420, 720, 900, 1200].map(|seconds| START_SECONDS + seconds));
    assert_eq!(list_loads(&import_file(csv, "").unwrap().0), [0.0, 1.0, 2.0, 3.0, 4.0]);
}

#[test]
fn utc_applies_before_a_number_that_is_no_offset() {
    for name in
        ["Time UTC 2024", "Time (UTC 2024)", "Time UTC 2024-07", "time_utc_20240701", "time_utc_15", "UTC (10 s)"]
    {
        assert_eq!(import_noon_hour(name, "Europe/Berlin", 7), 12, "UTC was ignored in {name}");
    }
    for name in ["time_utc_0100", "time_utc_010000", "time_utc_60", "time_utc_3600", "time_utc_1_2024", "UTC 1 start"] {
        assert_eq!(import_noon_hour(name, "Europe/Berlin", 7), 10, "the offset was ignored in {name}");
    }
}
