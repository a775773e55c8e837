//! Tags and units that a file states outside its header, and rows of several sources in one log.

use pessimist_import::{ImportError, PlantConfig, import_log};
use pessimist_task::Log;

use crate::support::*;

const STEP_COUNT: i64 = 40;

fn get_load(step: i64) -> f32 {
    (900 + step * step % 17) as f32
}

fn format_rows(format_step: impl Fn(i64, i64) -> String) -> String {
    (0..STEP_COUNT).map(|step| format_step(step, START_SECONDS + 300 * step) + "\n").collect()
}

#[track_caller]
fn assert_loads(result: Result<(Log, pessimist_import::ImportReport), ImportError>) {
    let loads = list_loads(&result.unwrap_or_else(|error| panic!("{error}")).0);
    assert!(loads.iter().map(|load| load.round()).eq((0..STEP_COUNT).map(get_load)), "{loads:?}");
}

/// `Point_1` is the load in MW, and the setpoint follows `extra_count` other points.
fn create_report(steps: std::ops::Range<i64>, extra_count: usize) -> String {
    let tags = ["HX.LOAD,MW", "HX.OUTDOOR,", "HX.COST,"].map(String::from).into_iter();
    let tags: Vec<_> =
        tags.chain((0..extra_count).map(|index| format!("HX.ROOM{index},"))).chain(["HX.SP,".into()]).collect();
    let legend: String =
        tags.iter().zip(1..).map(|(tag, number)| format!("Point_{number}:,{tag},5 minutes\n")).collect();
    let names: String = (1..=tags.len()).map(|number| format!(",Point_{number}")).collect();
    let format_row = |step| {
        format!("{},{},3,-1,{}80\n", START_SECONDS + 300 * step, get_load(step) / 1e3, "55,".repeat(extra_count))
    };
    format!("Trend report\n{legend}\ntimestamp{names}\n{}", steps.map(format_row).collect::<String>())
}

#[test]
fn a_legend_gives_the_tags_and_units_of_numbered_columns() {
    let columns =
        "columns = { load = 'Point_1', outdoor_temperature = 'Point_2', reward = 'Point_3', setpoint = 'TAG' }";
    assert_loads(import_file(create_report(0..STEP_COUNT, 300), &columns.replace("TAG", "Point_304")));
    let reports = [create_report(0..20, 0), create_report(20..STEP_COUNT, 1)];
    for files in [reports.to_vec(), vec![reports.concat()]] {
        let error = import_files(TASK, &files, &columns.replace("TAG", "Point_4")).unwrap_err().to_string();
        assert!(error.contains(r#""Point_4" is "HX.ROOM0", but "HX.SP""#), "{error}");
        let result = import_files(TASK, &files, &columns.replace("TAG", "HX.SP"));
        assert_eq!(result.as_ref().unwrap().0.actions, [80.0; STEP_COUNT as usize]);
        assert_loads(result);
    }
}

#[test]
fn a_file_with_one_tag_has_it_in_its_name() {
    let load_exports =
        [("", "Value (MW)", ""), ("Unit: MW\n", "Value", ""), ("Units,MW\n", "Value", ""), ("", "Value,Info", ",MW")];
    for (preamble, names, suffix) in load_exports {
        let directory = tempfile::tempdir().unwrap();
        let write_file = |name: &str, text: String| std::fs::write(directory.path().join(name), text).unwrap();
        let rows = format_rows(|step, time| format!("{time},{}{suffix}", get_load(step) / 1e3));
        write_file("Load_2024-03.csv", format!("{preamble}Timestamp,{names}\n{rows}"));
        for (name, value) in [("outdoor_temperature", 3), ("setpoint", 80), ("reward", -1), ("load2", 5)] {
            write_file(
                &format!("{name}.csv"),
                format!("Timestamp,Value\n{}", format_rows(|_, time| format!("{time},{value}"))),
            );
        }
        assert_loads(import_log(&parse_task(), &[directory.path()], &PlantConfig::default()));
    }
}

#[test]
fn a_unit_in_the_title_of_a_file_with_one_tag_is_questioned() {
    let others =
        format!("timestamp,outdoor_temperature,setpoint,reward\n{}", format_rows(|_, time| format!("{time},3,80,-1")));
    let rows = format_rows(|step, time| format!("{time},{}", get_load(step) / 1e3));
    let files = [others, format!("Heat output (MW)\n\ntimestamp,load\n{rows}")];
    assert!(import_files(TASK, &files, "").unwrap_err().to_string().contains("format.columns.load.unit"));
    assert_loads(import_files(TASK, &files, "columns.load.unit = 'MW'"));
}

#[test]
fn a_unit_applies_in_any_part_of_a_name_and_in_any_column() {
    let format_wide = |name: &str, suffix: &str| {
        let rows = format_rows(|step, time| format!("{time};3;80;-1;{}{suffix}", get_load(step) * 1e3));
        format!("timestamp;outdoor_temperature;setpoint;reward;{name}\n{rows}")
    };
    assert_loads(import_file(format_wide("power,W,inst-value,0,0,0", ""), "columns.load = 'power,W,inst-value,0,0,0'"));
    assert_loads(import_file(format_wide("load;info", ";watts"), ""));
    assert_refused(format_wide("power_W_avg", ""), "columns.load = 'power_W_avg'", &["is in W", "load.unit"]);
    assert_refused(format_wide("load;zone", ";W"), "", &["is in W", "load.unit"]);
    for [load_cell, other_cell] in [["MW", "state"], ["Heat output (MW)", "Boiler F"]] {
        let others = |time| {
            ["outdoor_temperature,3", "setpoint,80", "reward,-1"].map(|cells| format!("{time},{other_cell},{cells}\n"))
        };
        let rows = format_rows(|step, time| {
            format!("{}{time},{load_cell},load,{}", others(time).concat(), get_load(step) / 1e3)
        });
        assert_loads(import_file(format!("timestamp,_measurement,tag,value\n{rows}"), ""));
    }
}

#[test]
fn a_long_layout_may_have_a_value_in_a_column_of_its_own() {
    let format_csv = |extra_line: &str| {
        let lines = "outdoor_temperature,3,\nTIME,reward,-1,\nTIME,climate.a,heat,80".to_string() + extra_line;
        let rows = format_rows(|step, time| {
            format!("TIME,load,{},\nTIME,{lines}", get_load(step)).replace("TIME", &time.to_string())
        });
        format!("timestamp,entity_id,state,temperature\n{rows}")
    };
    let format = "tag_column = 'entity_id'\nvalue_column = 'state'\ncolumns.setpoint.tag = 'temperature'";
    assert_loads(import_file(format_csv(""), format));
    let csv = format_csv("\nTIME,climate.b,heat,80");
    assert_refused(&csv, format, &["two series", "climate.a", "climate.b"]);
    assert_loads(import_file(csv, &format!("{format}\ncolumns.setpoint.select.entity_id = 'climate.a'")));
}

#[test]
fn two_meters_never_form_one_series() {
    // Each case has the column that names the meter, the second meter's delay, and the excess of its load.
    for (name, delay, excess) in
        [("meter id", 5, 900.0), ("Serial No", 140, 1.0), ("remark", 5, 1.0), ("remark", 140, 900.0)]
    {
        let [east, west] = [("east", 0, 0.0), ("west", delay, excess)].map(|(meter, delay, excess)| {
            let rows =
                format_rows(|step, time| format!("{},3,{},80,-1,{meter}", time + delay, get_load(step) + excess));
            format!("{HEADER},{name}\n{rows}")
        });
        for files in [vec![east.clone() + &west], vec![east, west]] {
            let format = "reward_aggregation = 'mean'";
            let error = import_files(TASK, &files, format).unwrap_err().to_string();
            assert!(error.contains("two series") && error.contains("format.select"), "{error}");
            assert_loads(import_files(TASK, &files, &format!("{format}\nselect = {{ '{name}' = 'east' }}")));
        }
    }
}

#[test]
fn a_row_number_or_a_replaced_meter_is_no_second_series() {
    let rows = format_rows(|step, time| format!("{time},3,{},80,-1,{step},{}", get_load(step), step / 20));
    assert_loads(import_file(format!("{HEADER},id,serial\n{rows}"), ""));
}

#[test]
fn an_unused_measurement_whose_name_ends_like_an_identifier_is_no_second_series() {
    for (name, cells) in [("dew point", ["-0.1", "-0.2"]), ("pressure sensor", ["4", "\"3,9\""])] {
        let format_row = |minute: i64| {
            format!("{},3,{},80,-1,{}\n", START_SECONDS + 60 * minute, get_load(minute / 5), cells[minute as usize % 2])
        };
        let rows: String = (0..5 * STEP_COUNT).map(format_row).collect();
        assert_loads(import_file(format!("{HEADER},{name}\n{rows}"), "reward_aggregation = 'mean'"));
    }
}

#[test]
fn a_second_meter_that_starts_later_is_refused_unless_it_replaces_the_first() {
    let import_meters = |east_steps: std::ops::Range<i64>| {
        let files = [("east", east_steps, 20, 1.0), ("west", 500..1000, 5, 3.0)].map(|(meter, steps, delay, gain)| {
            let format_row =
                |step| format!("{},3,{},80,-1,{meter}\n", START_SECONDS + 300 * step + delay, gain * get_load(step));
            format!("{HEADER},meter_id\n{}", steps.map(format_row).collect::<String>())
        });
        import_files(TASK, &files, "reward_aggregation = 'mean'").map(|(_, report)| report.transition_count)
    };
    let error = import_meters(0..1000).unwrap_err().to_string();
    assert!(error.contains(r#""east" and "west""#), "{error}");
    assert!(import_meters(0..520).unwrap() > 990);
}

/// See `journal/bugs/fixed/import/bug-unused-column-refuses-log.md`.
#[test]
fn an_unused_measurement_in_whole_numbers_is_no_second_series() {
    let format_row =
        |minute: i64| format!("{},,{},,,{}\n", START_SECONDS + 60 * minute, get_load(minute / 5), 400 + minute % 2);
    let loads: String = (0..5 * STEP_COUNT).map(format_row).collect();
    let others = format_rows(|_, time| format!("{time},3,80,-1"));
    let files = [
        format!("{HEADER},pressure sensor\n{loads}"),
        format!("timestamp,outdoor_temperature,setpoint,reward\n{others}"),
    ];
    assert_loads(import_files(TASK, &files, "reward_aggregation = 'mean'"));
}

/// See `journal/bugs/fixed/import/bug-unused-column-refuses-log.md`.
#[test]
fn an_unused_flag_of_t_and_f_is_no_unit() {
    let rows = format_rows(|step, time| {
        let cells = format!("outdoor_temperature,3 load,{} setpoint,80 reward,-1", get_load(step));
        let lines = cells.split(' ').map(|cells| format!("{time},{cells},{}", if step == 9 { "T" } else { "F" }));
        lines.collect::<Vec<_>>().join("\n")
    });
    assert_loads(import_file(format!("timestamp,tag,value,substituted\n{rows}"), ""));
}

/// Returns a reproducible value between -1 and 1.
fn draw_noise(index: i64) -> f64 {
    2.0 * ((index as f64 * 12.9898).sin() * 43_758.545).rem_euclid(1.0) - 1.0
}

/// Returns a row of a load with a daily cycle and noise, with `cell` in the last column.
fn format_reading(seconds: i64, gain: f64, cell: impl std::fmt::Display) -> String {
    let load = gain * (900.0 + 200.0 * (seconds as f64 / 13_751.0).sin() + 20.0 * draw_noise(seconds));
    format!("{},3,{load:.1},80,-1,{cell}\n", START_SECONDS + seconds)
}

/// Imports `files` of rows at a step of 900 s. Their last column has `name`.
fn import_readings(name: &str, files: &[String]) -> Result<usize, String> {
    let files: Vec<_> = files.iter().map(|rows| format!("{HEADER},{name}\n{rows}")).collect();
    let result = import_files(&TASK.replace("= 300", "= 900"), &files, "reward_aggregation = 'mean'");
    result.map(|(_, report)| report.transition_count).map_err(|error| error.to_string())
}

/// See `journal/bugs/fixed/import/bug-two-meters-merge-under-unknown-column.md`.
#[test]
fn two_meters_are_refused_at_any_rate_and_under_any_name() {
    let list_times = |interval: i64, delay: i64| (0..172_800 / interval).map(move |index| interval * index + delay);
    let lossy_times = list_times(300, 70).filter(|&time| draw_noise(time + 1) < 0.5).collect();
    let random_times = |offset| (0..172_800).filter(|time| draw_noise(time + offset) > 0.993).collect();
    // Each case has the times of both meters, and the second one's gain.
    let cases: [(Vec<_>, Vec<_>, _); 9] = [
        (list_times(300, 0).collect(), list_times(300, 150).collect(), 1.05),
        (list_times(300, 0).collect(), list_times(300, 20).collect(), 1.0),
        (list_times(60, 0).collect(), list_times(900, 30).collect(), 3.0),
        (list_times(60, 0).collect(), list_times(60, 30).skip(2000).collect(), 0.5),
        (list_times(300, 0).collect(), list_times(288, 1).collect(), 1.1),
        (list_times(300, 0).collect(), lossy_times, 1.1),
        (random_times(1_000_000), random_times(2_000_000), 3.0),
        (list_times(60, 20).collect(), list_times(3600, 0).collect(), 3.0),
        (list_times(300, 0).collect(), list_times(300, 110).collect(), 1.0),
    ];
    for (index, (first_times, mut second_times, gain)) in cases.into_iter().enumerate() {
        second_times.retain(|time| first_times.binary_search(time).is_err());
        for (name, [first, second]) in [("asset", ["east", "west"]), ("x", ["20011234", "20019876"])] {
            let files = [(&first_times, 1.0, first), (&second_times, gain, second)].map(|(times, gain, cell)| {
                times.iter().map(|&time| format_reading(time, gain, cell)).collect::<String>()
            });
            let error = import_readings(name, &[files.concat()]).expect_err(&format!("case {index}"));
            assert!(error.contains(&format!("{first:?} and {second:?} in the column {name:?}")), "{index}: {error}");
        }
    }
}

#[test]
fn two_meters_of_one_tag_are_refused_in_a_long_layout() {
    let rows = format_rows(|step, time| {
        let others =
            ["outdoor_temperature,3", "setpoint,80", "reward,-1"].map(|cells| format!("{time},{cells},plant\n"));
        let load = get_load(step);
        format!("{}{},load,{load},A1\n{},load,{},B2", others.concat(), time + 30, time + 180, load + 40.0)
    });
    let csv = format!("timestamp,tag,value,devEUI\n{rows}");
    assert_refused(csv, "hold_seconds = 600", &[r#""A1" and "B2" in the column "devEUI""#]);
}

#[test]
fn two_meters_are_refused_without_a_column_that_names_them() {
    let format_meter =
        |delay: i64, gain| (0..600_i64).map(|index| format_reading(300 * index + delay, gain, "")).collect();
    let error = import_readings("remark", &[format_meter(0, 1.0), format_meter(100, 1.05)]).unwrap_err();
    assert!(error.contains("log0.csv and"), "{error}");
    let files: [String; 2] = [format_meter(0, 1.0), format_meter(100, 3.0)];
    assert!(import_readings("remark", &[files.concat()]).unwrap_err().contains("two levels"));
}

#[test]
fn a_serial_number_in_a_file_name_is_no_date() {
    let directory = tempfile::tempdir().unwrap();
    let rows = format_rows(|_, time| format!("{time},900,80,-1"));
    std::fs::write(directory.path().join("plant.csv"), format!("timestamp,load,setpoint,reward\n{rows}")).unwrap();
    for (serial, steps) in [(20_011_234, 0..20), (20_019_876, 20..40)] {
        let rows: String = steps.map(|step| format!("{},3\n", START_SECONDS + 300 * step)).collect();
        let path = directory.path().join(format!("outdoor_temperature_{serial}.csv"));
        std::fs::write(path, format!("timestamp,value\n{rows}")).unwrap();
    }
    let error = import_log(&parse_task(), &[directory.path()], &PlantConfig::default()).unwrap_err().to_string();
    assert!(error.contains("outdoor_temperature\" is missing"), "{error}");
}

/// See `journal/bugs/fixed/import/bug-unused-column-refuses-log.md`.
#[test]
fn a_state_of_one_source_is_no_second_series() {
    type GetState<'a> = &'a dyn Fn(i64) -> (f64, i64);
    let states: [(&str, GetState); 6] = [
        ("host", &|row| (1.0, row % 2)),
        ("active_source", &|row| (1.0, i64::from(draw_noise(row) > 0.0))),
        ("minute", &|row| (1.0, row % 15)),
        ("boiler_id", &|row| if draw_noise(row) > 0.0 { (1.0, 1) } else { (0.3, 2) }),
        ("burner", &|row| if row % 10 < 4 { (1.0, 1) } else { (0.1, 0) }),
        ("stage", &|row| if row % 4 < 2 { (1.0, 1) } else { (0.5, 0) }),
    ];
    for (name, get_state) in states {
        for max_latency in [0.0, 4.0, 20.0] {
            let format_row = |row: i64| {
                let (gain, cell) = get_state(row);
                format_reading(60 * row + (max_latency * draw_noise(-row).abs()) as i64, gain, cell)
            };
            assert_eq!(import_readings(name, &[(0..6000).map(format_row).collect()]), Ok(399), "{name}");
        }
    }
}

/// Two meters that are polled in turn give the same file. See `journal/decisions/import/sources-and-units.md`.
#[test]
fn a_periodic_flag_that_moves_the_load_is_read_once_duplicates_is_set() {
    let format_row = |row: i64| format_reading(60 * row, [1.0, 0.3][row as usize % 2], row % 2);
    let files = [format!("{HEADER},stage\n{}", (0..600).map(format_row).collect::<String>())];
    let error = import_files(TASK, &files, "reward_aggregation = 'mean'").unwrap_err().to_string();
    assert!(error.contains(r#"in the column "stage""#) && error.contains("format.duplicates"), "{error}");
    let (_, report) = import_files(TASK, &files, "reward_aggregation = 'mean'\nduplicates = 'first'").unwrap();
    assert_eq!(report.transition_count, 119);
}

/// See `journal/bugs/fixed/import/bug-short-gaps-end-held-setpoints.md`.
#[test]
fn two_exports_of_the_same_tags_form_one_series() {
    for interval in [300_i64, 900] {
        let format_export =
            |delay: i64| (0..600_i64).map(|row| format_reading(interval * row + delay, 1.0, "")).collect();
        let expected = import_readings("remark", &[format_export(0)]).unwrap();
        assert_eq!(import_readings("remark", &[format_export(0), format_export(30)]), Ok(expected));
    }
}

/// See `journal/bugs/fixed/import/bug-short-gaps-end-held-setpoints.md`.
#[test]
fn a_legend_may_reword_a_description_but_not_describe_another_tag() {
    let import_legends = |name: &str, descriptions: [&str; 2]| {
        let files = [0, 1].map(|index| {
            let format_row = |step| format!("{},3,{},80,-1\n", START_SECONDS + 300 * step, get_load(step));
            let rows: String = (20 * index..20 * index + 20).map(format_row).collect();
            format!("{name},{}\n{}\n{rows}", descriptions[index as usize], HEADER.replace("load", name))
        });
        import_files(TASK, &files, &format!("columns.load = '{name}'"))
    };
    assert_loads(import_legends("QE101", ["Heat output", "Network load"]));
    assert_loads(import_legends("Point_1", ["Heat out", "Heat output, total"]));
    for (name, descriptions) in [("Point_1", ["Heat output", "Gas input"]), ("CH7", ["HX.LOAD", "HX.GAS"])] {
        assert!(import_legends(name, descriptions).unwrap_err().to_string().contains("the legend says"));
    }
}

/// Returns the load that 0.5 is read as, or `None` if its unit is questioned. A declared unit must then settle it.
#[track_caller]
fn import_half_load(text: &str) -> Option<f32> {
    match import_file(text, "") {
        Ok((log, _)) => Some(list_loads(&log)[0]),
        Err(error) => {
            assert!(error.to_string().contains("format.columns.load.unit"), "{error}");
            assert_eq!(list_loads(&import_file(text, "columns.load.unit = 'MW'").unwrap().0)[0], 500.0, "{text}");
            None
        }
    }
}

/// See `journal/bugs/fixed/import/bug-legend-unit-ignored.md`.
#[test]
fn a_unit_in_any_form_of_legend_is_applied_or_questioned() {
    let wide = format!("{HEADER}\n{}", format_rows(|_, time| format!("{time},3,0.5,80,-1")));
    let certain_legends = [
        "load,Heat output,MW",
        "load,Heat output [MW]",
        "# load: MW",
        "2,load,MW",
        "MW,Load",
        "load.unit=MW",
        "load/MW",
        "{'load': 'MW'}",
        "load <MW>",
        "load - Heat output - MW",
        "Units: outdoor_temperature=°C; load=MW",
        "Columns: load (MW), setpoint (°C)",
        "Tag,load\nUnit,MW\nTag,grid\nUnit,kW",
        "Unit,kW\nTag,grid\nUnit,MW\nTag,load",
    ];
    let uncertain_legends = [
        "The load is measured in MW.",
        "All power values in MW",
        "Power unit: MW",
        "Column 3: MW",
        "Units: °C / MW",
        "AI3,load,300,MW",
        "Channel,3,load,0,5,MW",
        "Leistung in MW",
        "Values: MW",
        "Enhed: MW",
        "Heat load [MW]",
        "Heat load,MW,300",
        "Heat load in MW at substation: 3",
    ];
    let unrelated_legends = [
        "Design load: 45 MW",
        "grid,Import,MW",
        "Rated power,45,MW",
        "Alarm limit,load,45,MW",
        "Peak load,45,MW",
        "Peak load [MW],1.2",
        "Mean load in MW: 0.9",
        "setpoint,Follows the load,°C",
    ];
    let cases = [(&certain_legends[..], Some(500.0)), (&uncertain_legends, None), (&unrelated_legends, Some(0.5))];
    for table in [crate::rows::convert_to_long_layout(&wide), wide.clone()] {
        for (legends, expected) in cases {
            for legend in legends {
                assert_eq!(import_half_load(&format!("{legend}\nExported by,EMS\n{table}")), expected, "{legend}");
            }
        }
        assert_eq!(import_half_load(&format!("{table}\n# load: MW\n")), None, "a footer");
        assert_eq!(import_half_load(&format!("{table}\nPeak load [MW],1.2\n")), Some(0.5), "a summary");
    }
    let descriptions = "Time,Outdoor air [°C],Heat output [MW],Target [°C],Margin";
    assert_eq!(import_half_load(&format!("{descriptions}\n{wide}")), None);
    assert_eq!(import_half_load(&wide.replacen('\n', &format!("\n{descriptions}\n"), 1)), None);
}

/// See `journal/bugs/fixed/import/bug-legend-unit-ignored.md`.
#[test]
fn a_column_of_units_on_either_side_is_applied_or_questioned() {
    for (names, cells, expected) in [
        ("uom,load", "MW,0.5", Some(500.0)),
        ("load,status,uom", "0.5,Good,MW", Some(500.0)),
        ("grid,uom,load", "7,MW,0.5", None),
        ("load,grid,flow,uom", "0.5,7,7,MW", None),
        ("uom,load,uom2,grid", "MW,0.5,kW,7", None),
        ("grid,uom,load,uom2", "7,MW,0.5,kW", Some(0.5)),
        ("load,grid,flow,unit_of_load", "0.5,7,7,MW", None),
        ("grid,grid_unit,load", "7,MW,0.5", Some(0.5)),
        ("load,flow_unit,flow", "0.5,m3/h,7", Some(0.5)),
    ] {
        let rows = format_rows(|_, time| format!("{time},{cells},3,80,-1"));
        let text = format!("timestamp,{names},outdoor_temperature,setpoint,reward\n{rows}");
        assert_eq!(import_half_load(&text), expected, "{names}");
    }
}

#[test]
fn a_unit_in_a_legend_of_its_own_file_is_questioned() {
    let table = format!("{HEADER}\n{}", format_rows(|step, time| format!("{time},3,{},80,-1", get_load(step) / 1e3)));
    for legend in ["load: MW\n", "Tag;Description;Unit\nsetpoint;Supply;°C\nload;Heat output;MW\n"] {
        let error = import_files(TASK, &[legend, &table], "").unwrap_err().to_string();
        assert!(error.contains("log0.csv: load is in MW") && error.contains("format.columns.load.unit"), "{error}");
        assert_loads(import_files(TASK, &[legend, &table], "columns.load.unit = 'MW'"));
        assert_loads(import_files(TASK, &[legend, &table.replace("load", "load [MW]")], ""));
    }
    for legend in ["load: kW\n", "grid: MW\n", "Unit: MW\n"] {
        assert!(import_files(TASK, &[legend, &table], "").is_ok(), "{legend}");
    }
}

#[test]
fn a_unit_in_a_remark_or_after_a_factor_is_applied_or_questioned() {
    let format_table = |name: &str, cell: &str| {
        format!("{HEADER},{name}\n{}", format_rows(|_, time| format!("{time},3,0.5,80,-1,{cell}")))
    };
    let mut texts = vec![format_table("remark", "load in MW"), format_table("eu", "MW")];
    texts.extend(
        ["load in 1000 kW", "Name,load\nEU,MW"].map(|legend| format!("{legend}\n{}", format_table("remark", ""))),
    );
    let ignored: Vec<_> = (0..texts.len()).filter(|&index| import_half_load(&texts[index]) == Some(0.5)).collect();
    assert!(ignored.is_empty(), "ignored: {ignored:?}");
}

#[test]
fn a_remark_that_gives_no_other_unit_is_not_questioned() {
    for remark in ["load in kW", "peak load in MW", "pump in service", "load in manual", "load in °C"] {
        let rows = format_rows(|step, time| format!("{time},3,{},80,-1,{remark}", get_load(step)));
        assert_loads(import_file(format!("{HEADER},remark\n{rows}"), ""));
    }
}

#[test]
fn two_meters_whose_names_are_fractions_are_refused() {
    let format_meter = |delay: i64, gain, name| -> String {
        (0..600_i64).map(|index| format_reading(1800 * index + delay, gain, name)).collect()
    };
    let rows = format_meter(0, 1.0, "1.1") + &format_meter(900, 1.5, "1.2");
    import_readings("meter", &[rows]).expect_err("the meters are merged");
}

#[test]
fn initials_that_spell_a_unit_convert_no_rows() {
    let format_row = |step, time| format!("{time},3,{},{},80,-1", get_load(step), ["MW", "JK"][step as usize / 20]);
    let text = format!("timestamp,outdoor_temperature,load,operator,setpoint,reward\n{}", format_rows(format_row));
    assert_loads(import_file(text, "columns.load.unit = 'kW'"));
}

/// See `journal/bugs/fixed/import/bug-jitter-loses-transitions.md`.
#[test]
fn a_fine_log_with_jitter_keeps_as_many_transitions_as_a_search_for_exact_steps() {
    for (max_latency, min_count) in [(10.0, 1493), (20.0, 1381), (40.0, 1346)] {
        let format_row = |row: i64| format_reading(60 * row + (max_latency * draw_noise(row).abs()) as i64, 1.0, "");
        let count = import_readings("remark", &[(0..15 * 1500).map(format_row).collect()]).unwrap();
        assert!(count >= min_count, "{count} transitions with max_latency {max_latency}");
    }
}
