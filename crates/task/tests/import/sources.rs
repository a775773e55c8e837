//! Tags and units that a file states outside its header, and rows of several sources in one log.

use pessimist_task::{ImportError, Log, PlantConfig, import_log};

use crate::support::*;

const STEP_COUNT: i64 = 40;

fn get_load(step: i64) -> f32 {
    (900 + step * step % 17) as f32
}

fn format_rows(format_step: impl Fn(i64, i64) -> String) -> String {
    (0..STEP_COUNT).map(|step| format_step(step, START_SECONDS + 300 * step) + "\n").collect()
}

#[track_caller]
fn assert_loads(result: Result<(Log, pessimist_task::ImportReport), ImportError>) {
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

/// See `journal/bugs/open/bug-unused-column-refuses-log.md`.
#[test]
#[should_panic(expected = "load has readings of two series")]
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

/// See `journal/bugs/open/bug-unused-column-refuses-log.md`.
#[test]
#[should_panic(expected = "is in F if that letter or word is a unit")]
fn an_unused_flag_of_t_and_f_is_no_unit() {
    let rows = format_rows(|step, time| {
        let cells = format!("outdoor_temperature,3 load,{} setpoint,80 reward,-1", get_load(step));
        let lines = cells.split(' ').map(|cells| format!("{time},{cells},{}", if step == 9 { "T" } else { "F" }));
        lines.collect::<Vec<_>>().join("\n")
    });
    assert_loads(import_file(format!("timestamp,tag,value,substituted\n{rows}"), ""));
}

/// See `journal/bugs/open/bug-legend-unit-ignored.md`.
#[test]
#[should_panic(expected = r##"ignored: ["load,Heat output [MW]", "# load: MW", "2,load,MW"]"##)]
fn a_unit_in_any_form_of_legend_is_applied_or_questioned() {
    let rows = format_rows(|step, time| format!("{time},3,{},80,-1", get_load(step) / 1e3));
    let is_ignored = |legend: &&str| {
        import_file(format!("{legend}\nExported by,EMS\n{HEADER}\n{rows}"), "")
            .is_ok_and(|(log, _)| list_loads(&log)[0] < 1.0)
    };
    let legends = ["load,Heat output,MW", "load,Heat output [MW]", "# load: MW", "2,load,MW"];
    let ignored: Vec<_> = legends.into_iter().filter(is_ignored).collect();
    assert!(ignored.is_empty(), "ignored: {ignored:?}");
}

/// See `journal/bugs/open/bug-jitter-loses-transitions.md`.
#[test]
#[should_panic(expected = "jitter drops transitions")]
fn a_fine_log_with_jitter_keeps_nine_in_ten_transitions_without_a_key() {
    let get_latency = |index: i64| index * index * 7919 % 1009 % 7;
    let csv = create_indexed_csv((0..3000).map(|index| START_SECONDS + 10 * index + get_latency(index)));
    let transition_count = import_file(csv, "reward_aggregation = 'mean'").unwrap().1.transition_count;
    assert!(transition_count >= 90, "jitter drops transitions: {transition_count} of 99 remain");
}
