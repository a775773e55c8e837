//! Rows for advice, from files, live streams and pushed values.

use std::collections::BTreeMap;
use std::io::{BufReader, Read};

use pessimist_import::{Row, RowReader, import_log};
use pessimist_task::{Coverage, LogBuilder, Task};

use crate::expressions::add_observation;
use crate::headers::select_cells;
use crate::plants::{CONSTANTS, LARGE_PLANT, PLANT_TASK, SMALL_PLANT};
use crate::support::*;

pub fn create_reader(task: &str, config: &str) -> RowReader {
    RowReader::new(&Task::parse_toml(task).unwrap(), &toml::from_str(config).unwrap()).unwrap()
}

/// Returns a reader with the contracts that `log_text` proposes, as a site has them from its policy.
pub fn create_trained_reader(task: &str, config: &str, log_text: &str) -> RowReader {
    let (reader, (_directory, paths)) = (create_reader(task, config), write_files(&[log_text]));
    let (_, report) = import_log(&Task::parse_toml(task).unwrap(), &paths, &toml::from_str(config).unwrap()).unwrap();
    reader.set_proposed_signals(&report.proposed_signals);
    reader
}

/// Returns the first reward that was settled for each step, by its index.
pub fn collect_rewards(rows: &[Row]) -> BTreeMap<i64, f32> {
    rows.iter().rev().flat_map(|row| row.settled_rewards.iter().copied()).collect()
}

pub fn read_file_rows(reader: &RowReader, text: &str) -> Vec<Row> {
    let (_directory, paths) = write_files(&[text]);
    let table = reader.read_files(&paths).unwrap();
    (0..table.count_rows()).map(|index| table.get_row(index)).collect()
}

pub fn read_live_rows(reader: &RowReader, text: &str) -> Vec<Row> {
    reader.follow_stream(text.as_bytes()).unwrap().map(Result::unwrap).collect()
}

/// Moves the setpoints in the wide CSV `text` up by one row.
fn shift_setpoint_columns(reader: &RowReader, text: &str) -> String {
    let mut lines: Vec<Vec<_>> = text.lines().map(|line| line.split(',').collect()).collect();
    for tag in reader.list_tags().iter().filter(|tag| tag.is_setpoint) {
        if let Some(column) = lines[0].iter().position(|name| *name == tag.tag) {
            (2..lines.len()).for_each(|line| lines[line - 1][column] = lines[line][column]);
        }
    }
    lines.iter().map(|cells| cells.join(",") + "\n").collect()
}

/// Also checks that the same text as a live stream gives the same states. There, a row's own setpoints and reward are
/// the previous step's, so they are compared with those of the file's same row.
#[track_caller]
pub fn read_rows(reader: &RowReader, text: &str) -> Vec<Row> {
    let rows = read_file_rows(reader, text);
    let is_reward_logged = reader.list_tags().iter().any(|tag| tag.is_reward);
    let shift_outcome = |(index, row): (usize, &Row)| {
        let has_predecessor = rows[..index].last().is_some_and(|previous| previous.series == row.series)
            && row.previous_action.iter().chain([&row.previous_reward]).any(|value| !value.is_nan());
        let mut expected = row.clone();
        if has_predecessor {
            expected.previous_action = row.action.clone();
            expected.settled_rewards = vec![(row.step_index - 1, row.reward)];
            expected.settled_rewards.retain(|(_, reward)| reward.is_finite());
        }
        expected
    };
    let expected = match is_reward_logged {
        true => rows.iter().enumerate().map(shift_outcome).collect(),
        // A derived reward may read the setpoints.
        false => read_file_rows(reader, &shift_setpoint_columns(reader, text)),
    };
    // A replay proposes its contracts from the same text.
    reader.set_proposed_signals(&reader.read_files(&write_files(&[text]).1).unwrap().report.proposed_signals);
    let live_rows = read_live_rows(reader, text);
    assert_eq!(live_rows.len(), expected.len());
    describe_states(&live_rows)
        .iter()
        .zip(describe_states(&expected))
        .for_each(|(live, replayed)| assert_eq!(*live, replayed));
    assert_eq!(collect_rewards(&live_rows), collect_rewards(&expected));
    reader.set_proposed_signals(&Default::default());
    rows
}

/// Returns what is known before each row's decision, as text so that NaN compares equal.
fn describe_states(rows: &[Row]) -> Vec<String> {
    let select_state = |row: &Row| Row {
        action: Vec::new(),
        reward: 0.0,
        previous_reward: 0.0,
        settled_rewards: Vec::new(),
        ..row.clone()
    };
    rows.iter().map(|row| format!("{:?}", select_state(row))).collect()
}

pub fn list_problems(rows: &[Row]) -> Vec<&str> {
    rows.iter().map(|row| row.problem.as_deref().unwrap_or_default()).collect()
}

pub fn convert_to_long_layout(text: &str) -> String {
    let (header, body) = text.split_once('\n').unwrap();
    let lines = body.lines().flat_map(|line| {
        let (timestamp, values) = line.split_once(',').unwrap();
        header.split(',').skip(1).zip(values.split(',')).map(move |(tag, value)| format!("{timestamp},{tag},{value}\n"))
    });
    format!("timestamp,tag,value\n{}", lines.collect::<String>())
}

#[test]
fn rows_have_the_same_derived_observations_as_import_in_every_layout() {
    let task = add_observation("mean(load, 5) + lag(setpoint, 3) + hour_of_day");
    let times = (0..60).filter(|&step| step != 9).map(|step| jiff::Timestamp::from_second(1_729_983_600 + 300 * step));
    let wide = create_indexed_csv(
        times.map(|time| time.unwrap().in_tz("Europe/Berlin").unwrap().strftime("%F %T").to_string()),
    );
    let (log, _) = import_files(&task, &[&wide], "time_zone = 'Europe/Berlin'").unwrap();
    for text in [convert_to_long_layout(&wide), wide] {
        let rows = read_rows(&create_reader(&task, "format.time_zone = 'Europe/Berlin'"), &text);
        let (unusable, usable): (Vec<_>, Vec<_>) = rows.into_iter().partition(|row| row.problem.is_some());
        assert_eq!(usable.into_iter().flat_map(|row| row.observation).collect::<Vec<_>>(), log.observations);
        assert_eq!(list_problems(&unusable), ["derived needs 4 earlier steps"; 8]);
    }
}

#[test]
fn a_stream_may_have_time_columns_units_and_new_headers() {
    let reader = create_reader(TASK, "format.columns.load.unit = 'kW'");
    let expected = describe_states(&read_rows(&reader, CLEAN_CSV));
    let megawatts =
        "timestamp,load,outdoor_temperature,setpoint,reward\n,MW,°C,°C,\n2024-03-14T10:15Z,0.8505,3,78.5,-2";
    for text in [select_cells(0..4, &[0, 1, 0, 2, 0, 3, 0, 4]), select_cells(0..3, &[0, 1, 2, 3, 4]) + megawatts] {
        assert_eq!(describe_states(&read_rows(&reader, &text)), expected);
    }
}

#[test]
fn a_stream_may_send_values_only_when_they_change() {
    let text = "tag,timestamp,value\nsetpoint,-30,80\noutdoor_temperature,-20,1\nload,1,10\npump,5,1\n\
                load,410,11\nload,590,12\nload,1000,Bad\nload,1400,13\nload,1500,14\n";
    let rows = read_rows(&create_reader(TASK, "format.hold_seconds = 2000"), text);
    assert_eq!(
        format!("{:?}", rows.iter().map(|row| row.observation[1]).collect::<Vec<_>>()),
        "[10.0, 10.0, 12.0, 12.0, NaN, 14.0]"
    );
}

#[test]
fn live_setpoints_belong_to_the_previous_step() {
    let mut reader = create_reader(&add_observation("lag(setpoint, 1)"), "");
    let expected = describe_states(&read_file_rows(&reader, CLEAN_CSV));
    let format_line = |step: usize| {
        let ([temperature, load, ..], [.., setpoint, reward]) = (ROWS[step], ROWS[step.saturating_sub(1)]);
        format!("\n{},{temperature},{load},{setpoint},{reward}", START_SECONDS + 300 * step as i64)
    };
    let stream = format!("{HEADER}{}", (0..4).map(format_line).collect::<String>());
    for text in [convert_to_long_layout(&stream), stream] {
        let rows = read_live_rows(&reader, &text);
        assert_eq!(describe_states(&rows), expected);
        assert!(collect_rewards(&rows).into_values().eq(ROWS[..3].iter().map(|row| row[3])));
    }
    let push_row = |step: usize| {
        let ([temperature, load, ..], [.., setpoint, reward]) = (ROWS[step], ROWS[step.saturating_sub(1)]);
        let values: Vec<_> =
            HEADER.split(',').skip(1).zip([temperature, load, setpoint, reward].map(f64::from)).collect();
        reader.push_values(jiff::Timestamp::from_second(START_SECONDS + 300 * step as i64).unwrap(), "", &values)
    };
    assert_eq!(describe_states(&[0, 1, 2, 3].map(push_row)), expected);
}

#[test]
fn a_live_ramp_never_starts_from_an_earlier_rows_setpoint() {
    let reader = create_reader(TASK, "limits.setpoint.ramp_per_hour = 12");
    for cell in ["1000", "Bad", ""] {
        let rows = read_live_rows(&reader, &format!("{HEADER}\n0,1,900,80,0\n300,1,900,{cell},0\n"));
        let cause = reader.get_actions()[0].limit_value(&rows[1], 80.0).unwrap_err();
        assert!(cause.contains("current value is unknown"), "{cause}");
    }
}

#[test]
fn a_live_ramp_on_an_absolute_setpoint_counts_the_change_of_its_base() {
    let task = r#"
        name = "offset"
        step_seconds = 300
        discount = 0.9
        observations = [{ name = "outdoor", min = -40, max = 40 }]
        actions = [{ name = "offset", min = -15, max = 15, offset_from = "90 - outdoor", setpoint = "supply" }]
    "#;
    let reader = create_reader(task, "limits.supply.ramp_per_hour = 12");
    let rows = read_live_rows(&reader, "timestamp,outdoor,offset\n0,0,0\n300,4,2\n");
    // The supply in force is 90 + 2, and the base is now 86.
    assert_eq!([-15.0, 15.0].map(|value| reader.get_actions()[0].limit_value(&rows[1], value)), [Ok(5.0), Ok(7.0)]);
}

#[test]
fn a_live_step_gets_the_rewards_of_all_its_rows() {
    let lines: String = (0..6).map(|minute| format!("\n{},1,900,80,-{minute}", 60 * minute)).collect();
    for (aggregation, expected) in [("sum", -15.0), ("mean", -3.0)] {
        let reader = create_reader(TASK, &format!("format.reward_aggregation = '{aggregation}'"));
        assert_eq!(read_live_rows(&reader, &format!("{HEADER}{lines}"))[5].previous_reward, expected);
    }
}

#[test]
fn a_live_sum_with_a_missing_summand_is_unknown() {
    let reader = create_reader(TASK, "format.reward_aggregation = 'sum'");
    for line in ["", "\n120,1,900,80,"] {
        let text =
            format!("{HEADER}\n0,1,900,80,-1\n60,1,900,80,-1{line}\n180,1,900,80,-1\n240,1,900,80,-1\n300,1,900,80,-1");
        let row = read_live_rows(&reader, &text).pop().unwrap();
        assert!(row.previous_reward.is_nan() && row.reward.is_nan(), "{row:?}");
    }
}

const OFFSET_TASK: &str = r#"
    name = "offset"
    step_seconds = 300
    discount = 0.9
    observations = [{ name = "outdoor", min = -40, max = 40 }]
    actions = [{ name = "offset", min = -15, max = 15, offset_from = "90 - outdoor", setpoint = "supply" }]
    constraints = [{ name = "heat", expression = "outdoor", max = 30 }]
"#;

#[test]
fn a_reading_beyond_the_range_counts_only_on_a_bounded_side() {
    let reader = create_reader(OFFSET_TASK, "");
    let rows = read_rows(&reader, "timestamp,outdoor,offset\n0,0,0\n300,-9999,0\n600,Bad,0\n900,50,0\n");
    assert_eq!(rows.iter().map(|row| row.is_constraint_missing[0]).collect::<Vec<_>>(), [false, true, true, false]);
}

#[test]
fn a_held_absolute_setpoint_does_not_follow_its_base() {
    let reader = create_reader(OFFSET_TASK, "limits.supply.ramp_per_hour = 12");
    let rows = read_live_rows(&reader, "timestamp,outdoor,offset\n0,0,0\n60,4,0\n");
    let supply = rows[1].action_bases[0] + reader.get_actions()[0].hold_setpoint(&rows[1], 0.0).unwrap();
    assert!((supply - 90.0).abs() <= 1.0, "the absolute setpoint moved within the step, to {supply}");
}

fn list_setpoints(reader: &RowReader, text: &str, action_index: usize, value: f32) -> Vec<String> {
    let action = &reader.get_actions()[action_index];
    let format_setpoint = |row: &Row| match action.limit_value(row, value) {
        Ok(value) => format!("{:.1}", action.convert_to_plant_unit(row, value)),
        Err(cause) => cause,
    };
    read_rows(reader, text).iter().map(format_setpoint).collect()
}

#[test]
fn setpoints_respect_limits_ramps_and_steps_in_the_plants_units() {
    let reader = create_reader(TASK, "limits.setpoint = { max = 82, ramp_per_hour = 12 }");
    assert_eq!(list_setpoints(&reader, CLEAN_CSV, 0, 100.0), ["81.0", "81.0", "82.0", "80.0"]);
    let causes = list_setpoints(&reader, &format!("{HEADER}\n0,1,900,,\n9000,1,900,110,\n"), 0, 80.0);
    assert!(causes[0].contains("current value is unknown") && causes[1].contains("too far outside"), "{causes:?}");

    let text = "timestamp,outdoor_temperature,load,setpoint\n0,1,1000,211\n300,1,600,210\n";
    let reader = create_reader(TASK, "format.columns.setpoint.unit = 'degF'\nlimits.setpoint.ramp_per_hour = 24");
    assert_eq!([100.0, 60.0].map(|value| list_setpoints(&reader, text, 0, value).remove(1)), ["212.0", "209.0"]);

    let reader = create_reader(PLANT_TASK, &format!("{CONSTANTS}limits.supply = {{ min = 74, max = 92 }}"));
    assert_eq!(reader.get_actions()[0].tag.as_deref(), Some("supply"));
    assert_eq!(list_setpoints(&reader, LARGE_PLANT, 0, 3.0), ["83.0", "92.0", "74.0"]);
    assert_eq!([0.4, 0.6].map(|value| list_setpoints(&reader, LARGE_PLANT, 1, value).remove(0)), ["0.0", "1.0"]);
}

#[test]
fn a_ramp_that_would_freeze_a_stepped_action_is_refused() {
    let plant = crate::plants::parse_plant("limits.pump.ramp_per_hour = 6");
    let error = RowReader::new(&Task::parse_toml(PLANT_TASK).unwrap(), &plant).err().unwrap();
    assert!(error.to_string().contains("lets pump change by 0.5 per step"), "{error}");
    let reader = create_reader(PLANT_TASK, &format!("{CONSTANTS}limits.pump.ramp_per_hour = 12"));
    assert_eq!(list_setpoints(&reader, LARGE_PLANT, 1, 0.0), ["0.0"; 3]);
}

#[test]
fn an_offset_is_converted_as_a_difference() {
    let task = TASK.replace(
        r#"min = 50, max = 120, unit = "degC""#,
        "min = -30, max = 30, unit = 'degC', offset_from = '80', setpoint = 'supply'",
    );
    let reader = create_reader(&task, "format.columns.setpoint.unit = 'degF'");
    let text = "timestamp,outdoor_temperature,load,setpoint\n0,1,1000,9\n";
    assert_eq!(read_rows(&reader, text)[0].action, [5.0]);
    assert_eq!(list_setpoints(&reader, text, 0, -5.0), ["-9.0"]);
}

#[test]
fn constraints_are_checked_where_the_plant_has_their_sensors() {
    let reader = create_reader(PLANT_TASK, CONSTANTS);
    let list_violations =
        |text| read_rows(&reader, text).into_iter().map(|row| row.violation.unwrap_or_default()).collect::<Vec<_>>();
    assert_eq!(list_violations(SMALL_PLANT), [""; 3]);
    assert_eq!(
        list_violations(LARGE_PLANT),
        ["", "customer_pressure is 0.25, below its minimum of 0.5", "customer_pressure is missing"]
    );
    let rows = read_rows(&reader, &SMALL_PLANT.replace("88,5", "88,0"));
    assert_eq!(rows.iter().map(|row| row.is_running).collect::<Vec<_>>(), [true, false, true]);
}

#[test]
fn unusable_states_have_a_problem() {
    let text = "timestamp,outdoor_temperature,load\n0,10.5,900\n600,99,900\n900,1,Bad\n1200,,900\n";
    let expected = [
        "",
        "outdoor_temperature is outside the task's range",
        "load has no valid reading",
        "outdoor_temperature is missing",
    ];
    assert_eq!(list_problems(&read_rows(&create_reader(TASK, ""), text)), expected);
    let (_directory, paths) = write_files(&[format!("{HEADER},series\n0,1,1,80,0,\n")]);
    assert!(create_reader(TASK, "").read_files(&paths).err().unwrap().to_string().contains("its series is empty"));
}

#[test]
fn frozen_sensors_and_feeds_have_a_problem() {
    let find_first_problem = |get_values: &dyn Fn(usize) -> [usize; 3]| {
        let format_line =
            |step: usize| format!("{},{},0\n", 300 * step, get_values(step).map(|value| value.to_string()).join(","));
        let rows = read_rows(
            &create_reader(TASK, ""),
            &format!("{HEADER}\n{}", (0..200).map(format_line).collect::<String>()),
        );
        rows.into_iter().enumerate().find_map(|(step, row)| Some(format!("{step}: {}", row.problem?)))
    };
    assert!(
        find_first_problem(&|step| [step % 9, 100 + step.min(100), 80]).unwrap().starts_with("171: load is frozen")
    );
    let lines: String = (0..80).map(|step| format!("\n{},5,100,80,0", 300 * step)).collect();
    let rows = read_live_rows(&create_reader(TASK, ""), &format!("{HEADER}{lines}"));
    assert_eq!(list_problems(&rows[70..72]), ["", "the feed is frozen: no sensor changes"]);
    assert_eq!(find_first_problem(&|step| [step % 9, 100, 80]), None);
    assert_eq!(find_first_problem(&|step| [step % 9, 100 + step.min(100), if step < 100 { 80 } else { 50 }]), None);
}

#[test]
fn a_frozen_feed_has_a_problem_after_72_steps_with_the_contracts_of_its_log() {
    let format_line = |step: usize, time: f64| {
        format!(
            "\n{},{:.2},{:.1},80,0",
            300 * step,
            5.0 + 9.0 * (0.02 * time).sin(),
            500.0 + 300.0 * (0.03 * time).cos()
        )
    };
    let log_lines: String = (0..2000).map(|step| format_line(step, step as f64)).collect();
    let reader = create_trained_reader(TASK, "", &format!("{HEADER}{log_lines}"));
    let lines: String = (2000..2080).map(|step| format_line(step, 2000.0)).collect();
    let rows = read_live_rows(&reader, &format!("{HEADER}{lines}"));
    let first_index =
        rows.iter().position(|row| row.problem.as_ref().is_some_and(|problem| problem.contains("frozen")));
    assert!(matches!(first_index, Some(71 | 72)), "{first_index:?}");
}

#[test]
fn a_stream_continues_after_an_unreadable_line() {
    let reader = create_reader(TASK, "");
    let csv = "timestamp,outdoor_temperature,load\n0,\"1,900\nnoon,1,900\n\n600,1.5,900";
    let json = "{\"load\": 800\n{\"timestamp\": \"x1\", \"load\": 9}\n{\"outdoor_temperature\": 1.5, \"load\": 900}\n";
    for text in [csv, json] {
        let [Err(first), Err(second), Ok(row)] =
            &reader.follow_stream(text.as_bytes()).unwrap().collect::<Vec<_>>()[..]
        else {
            panic!("expected two errors and a row from {text}");
        };
        assert!(first.starts_with("standard input, line") && second.starts_with("standard input, line"));
        assert_eq!(row.observation, [1.5, 900.0]);
    }
}

#[test]
fn a_row_is_returned_before_the_next_line_arrives() {
    struct BlockingInput;
    impl Read for BlockingInput {
        fn read(&mut self, _: &mut [u8]) -> std::io::Result<usize> {
            panic!("a live stream would block here")
        }
    }
    let reader = create_reader(TASK, "");
    let texts = [
        "timestamp,outdoor_temperature,load\r\n0,1,900\r\n",
        "{\"outdoor_temperature\": 1, \"load\": 900}\n",
        "timestamp,tag,value\n0,load,900\n0,outdoor_temperature,1\n",
        "{\"timestamp\": 0, \"tag\": \"load\", \"value\": 900}\n\
         {\"timestamp\": 0, \"tag\": \"outdoor_temperature\", \"value\": 1}\n",
    ];
    for text in texts {
        let mut rows = reader.follow_stream(BufReader::new(text.as_bytes().chain(BlockingInput))).unwrap();
        assert_eq!(rows.next().unwrap().unwrap().observation, [1.0, 900.0]);
    }
}

#[test]
fn coverage_ignores_spikes_and_copies_no_logged_value() {
    let summarize_site = |offset: f32| {
        let mut builder = LogBuilder::new(&parse_task());
        builder.start_segment("", 0);
        for row in 0..10_000 {
            builder.push_row(
                &[offset + (row % 11) as f32, if row == 77 { 4000.0 } else { 512.0 }],
                &[80.0],
                0.0,
                false,
            );
        }
        Coverage::from_log(&builder.build_log())
    };
    assert_eq!(summarize_site(0.0).to_values(), [-0.125, 511.875, 10.125, 512.125]);
    let coverage = Coverage::from_json(&summarize_site(-8.0).to_json(), 2).unwrap();
    let find_index = |observation: [f32; 2]| coverage.find_unseen_value(&observation).map(|(index, ..)| index);
    assert_eq!(
        [[-8.0, 512.0], [2.0, 512.0], [3.0, 512.0], [0.0, 4000.0]].map(find_index),
        [None, None, Some(0), Some(1)]
    );
}

/// See `journal/bugs/fixed/import/bug-partial-reward-sum-hides-loss.md`.
#[test]
fn a_live_sum_with_a_missing_summand_is_unknown_in_an_irregular_feed() {
    let sum_rewards = |config: &str, lost_seconds| {
        let reader = create_reader(TASK, &format!("format.reward_aggregation = 'sum'\n{config}"));
        let times = (0..10).flat_map(|step| [0, 10, 70, 170].map(|offset| 300 * step + offset)).chain([3000]);
        let lines: String =
            times.filter(|&time| time != lost_seconds).map(|time| format!("\n{time},1,900,80,-1")).collect();
        read_live_rows(&reader, &format!("{HEADER}{lines}")).pop().unwrap().previous_reward
    };
    let declared = "signals.columns.reward.interval_seconds = 130";
    assert_eq!(sum_rewards(declared, -1), -4.0);
    // Without a declared interval, no step of such a feed shows that it is complete.
    for (config, lost_seconds) in [(declared, 2770), (declared, 2870), ("", 2770), ("", 2710), ("", -1)] {
        assert!(sum_rewards(config, lost_seconds).is_nan(), "{config:?} without {lost_seconds}");
    }
}

/// See `journal/bugs/fixed/import/bug-partial-reward-sum-hides-loss.md`.
#[test]
fn a_live_sum_with_a_missing_summand_is_unknown_in_a_held_feed() {
    let reader = create_reader(TASK, "format.reward_aggregation = 'sum'\nformat.hold_seconds = 300");
    let [complete_sum, partial_sum] = [None, Some(2820)].map(|lost_seconds| {
        let times = (0..=3000).step_by(60).filter(|&seconds| Some(seconds) != lost_seconds);
        let lines: String = times.map(|seconds| format!("\n{seconds},1,900,80,-1")).collect();
        read_live_rows(&reader, &format!("{HEADER}{lines}")).pop().unwrap().previous_reward
    });
    assert_eq!(complete_sum, -5.0);
    assert!(partial_sum.is_nan() || partial_sum == -5.0, "the partial sum passed for the step's reward: {partial_sum}");
}

/// See `journal/bugs/fixed/supervisor/bug-zero-omitting-feed-hides-loss.md`.
#[test]
fn a_held_feed_that_omits_its_zeros_has_rewards() {
    let config =
        "format.reward_aggregation = 'sum'\nformat.hold_seconds = 300\nsignals.columns.reward.interval_seconds = 300";
    let reader = create_reader(TASK, config);
    let [complete_sum, sparse_sum] = ["0", ""].map(|zero_text| {
        let format_line =
            |seconds| format!("\n{seconds},1,900,80,{}", if seconds % 300 == 120 { zero_text } else { "-1" });
        let lines: String = (0..=6000).step_by(60).map(format_line).collect();
        read_live_rows(&reader, &format!("{HEADER}{lines}")).pop().unwrap().previous_reward
    });
    assert_eq!(complete_sum, -4.0);
    assert!(sparse_sum == complete_sum, "no step has a reward: {sparse_sum}");
}

#[test]
fn a_held_feed_loses_only_the_sums_that_lack_a_summand() {
    for format in ["format.hold_seconds = 300", "format.columns.setpoint.hold_seconds = 3600"] {
        let reader = create_reader(TASK, &format!("format.reward_aggregation = 'sum'\n{format}"));
        let variants = [2760, 2820, 2940].into_iter().flat_map(|seconds| [(seconds, false), (seconds, true)]);
        for (blank_seconds, is_long) in variants {
            let format_line = |seconds: i64| {
                format!("\n{seconds},1,{seconds},80,{}", if seconds == blank_seconds { "" } else { "-1" })
            };
            let text = format!("{HEADER}{}", (0..=3660).step_by(60).map(format_line).collect::<String>());
            let text = if is_long {
                convert_to_long_layout(&text).replace(&format!("\n{blank_seconds},reward,\n"), "\n")
            } else {
                text
            };
            let rows = read_live_rows(&reader, &text);
            let get_sum = |load: f32| rows.iter().find(|row| row.observation[1] == load).unwrap().previous_reward;
            let [incomplete_sum, complete_sums @ ..] = [3000.0, 2700.0, 3300.0, 3600.0].map(get_sum);
            let context = format!("{format}, {blank_seconds}, {is_long}");
            assert_eq!(complete_sums, [-5.0; 3], "{context}");
            // A row that does not wait for its reward has the sum of an earlier interval of one step.
            assert!(incomplete_sum.is_nan() || incomplete_sum == -5.0, "{incomplete_sum}, {context}");
        }
    }
}

/// Returns the rows of a feed with a lag of 6 steps. Each of `samples` is a step's index and its load.
fn follow_lagged_feed(samples: impl Iterator<Item = (i64, i64)>, is_long: bool) -> Vec<Row> {
    let reader = create_reader(&add_observation("load - lag(load, 6) + lag(setpoint, 2)"), "");
    let lines: String =
        samples.map(|(step, load)| format!("\n{},1,{load},{},-{step}", 300 * step, 60 + step)).collect();
    let text = format!("{HEADER}{lines}");
    read_live_rows(&reader, &if is_long { convert_to_long_layout(&text) } else { text })
}

/// See `journal/bugs/fixed/supervisor/bug-repeated-live-rows-drop-history.md`.
#[test]
fn repeated_live_rows_change_no_later_row() {
    let create_sample = |step: i64| (step, step * step);
    for is_long in [false, true] {
        let expected = follow_lagged_feed((0..30).map(create_sample), is_long);
        for repeated_steps in (0..20).map(|start| start..20).chain([15..16, 14..18]) {
            let steps = (0..20).chain(repeated_steps.clone()).chain(20..30);
            let rows = follow_lagged_feed(steps.map(create_sample), is_long);
            let [actual, expected] = [&rows, &expected].map(|rows| format!("{:?}", &rows[rows.len() - 10..]));
            assert_eq!(actual, expected, "{is_long} {repeated_steps:?}");
        }
    }
}

/// See `journal/bugs/fixed/import/bug-overlapping-feed-hides-loss.md`.
#[test]
fn revised_readings_keep_the_lags() {
    let rows = follow_lagged_feed((0..20).chain(18..25).zip(900..), false);
    assert_eq!(list_problems(&rows[20..]), [""; 7]);
    // The revised loads of steps 18 and 19 are 920 and 921, and step 24 has 926.
    assert_eq!(rows[26].observation[2], 926.0 - 920.0 + 83.0);
}

#[test]
fn a_clock_that_is_set_back_beyond_the_lags_starts_a_new_history() {
    let rows = follow_lagged_feed((50..70).chain(0..7).zip(900..), false);
    assert_eq!(list_problems(&rows[20..]), [&["derived needs 6 earlier steps"; 6][..], &[""]].concat());
}
