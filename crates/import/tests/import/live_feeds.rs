//! Live feeds with local or numeric times, held values and columns that the policy's log lacked.

use pessimist_import::{Row, RowReader, import_log};
use pessimist_task::Task;

use crate::expressions::add_observation;
use crate::plants::{PLANT_TASK, parse_plant};
use crate::rows::*;
use crate::support::*;

/// 2024-10-27T00:00:00Z, the first 02:00 in Berlin.
pub const REPEATED_HOUR_SECONDS: i64 = 1_729_987_200;

pub fn format_local_time(seconds: i64) -> String {
    jiff::Timestamp::from_second(seconds).unwrap().in_tz("Europe/Berlin").unwrap().strftime("%F %T").to_string()
}

fn list_seconds(rows: &[Row]) -> Vec<i64> {
    rows.iter().map(|row| row.timestamp.as_second()).collect()
}

#[test]
fn a_live_feed_tells_the_two_autumn_hours_apart() {
    // The step, and the minutes from the first 02:00 to each row.
    let cases = [
        (3600, vec![-120, -60, 0, 60, 120]),
        (3600, vec![-60, -30, 0, 30, 60, 90, 120]),
        (7200, vec![-180, -60, 60, 180]),
        (300, vec![-120, -60, 0, 60, 120]),
        (300, (-10..130).step_by(5).filter(|&minute| minute != 60).collect()),
    ];
    for (step_seconds, minutes) in cases {
        let task = TASK.replace("step_seconds = 300", &format!("step_seconds = {step_seconds}"));
        let reader = create_reader(&task, "format.time_zone = 'Europe/Berlin'");
        let expected: Vec<_> = minutes.iter().map(|minute| REPEATED_HOUR_SECONDS + 60 * minute).collect();
        let wide = create_indexed_csv(expected.iter().map(|&seconds| format_local_time(seconds)));
        for text in [convert_to_long_layout(&wide), wide] {
            assert_eq!(list_seconds(&read_live_rows(&reader, &text)), expected, "{step_seconds} {text}");
        }
    }
}

/// Returns the times of the answered rows and their true times. A row's load is its step from the first 02:00.
fn follow_autumn_steps(steps: impl Iterator<Item = i64>, is_long: bool) -> Vec<[i64; 2]> {
    let format_line = |step: i64| {
        format!(
            "\n{},{},{},80,-1",
            format_local_time(REPEATED_HOUR_SECONDS + 300 * step),
            step as f64 / 9.0,
            step + 100
        )
    };
    let text = format!("{HEADER}{}", steps.map(format_line).collect::<String>());
    let text = if is_long { convert_to_long_layout(&text) } else { text };
    let reader = create_reader(TASK, "format.time_zone = 'Europe/Berlin'");
    let rows = reader.follow_stream(text.as_bytes()).unwrap().flatten().filter(|row| row.problem.is_none());
    rows.map(|row| [row.timestamp.as_second(), REPEATED_HOUR_SECONDS + 300 * (row.observation[1] as i64 - 100)])
        .collect()
}

/// See `journal/bugs/fixed/import/bug-repeated-row-in-autumn-hour-misdated.md`.
#[test]
fn no_resent_row_is_misdated_in_the_autumn_hours() {
    for (overlap_count, is_long) in (0..26).flat_map(|count| [(count, false), (count, true)]) {
        let times = follow_autumn_steps((-24..48).flat_map(|step| step - overlap_count..=step), is_long);
        assert!(times.iter().all(|[actual, expected]| actual == expected), "{overlap_count} {is_long}");
        let is_answered = |step: i64| times.iter().any(|[time, _]| *time == REPEATED_HOUR_SECONDS + 300 * step);
        assert!((-24..48).all(is_answered), "{overlap_count} {is_long}");
    }
}

/// See `journal/bugs/fixed/import/bug-stream-starts-in-second-autumn-hour.md`.
#[test]
fn a_feed_that_starts_or_resumes_in_the_autumn_hours_is_declined_until_they_end() {
    for steps in [(0..30).collect::<Vec<_>>(), (14..30).collect(), [-5].into_iter().chain(14..30).collect()] {
        let times = follow_autumn_steps(steps.iter().copied(), false);
        let expected =
            steps.iter().filter(|step| !(0..24).contains(*step)).map(|step| [REPEATED_HOUR_SECONDS + 300 * step; 2]);
        assert_eq!(times, expected.collect::<Vec<_>>());
    }
}

#[test]
fn live_numeric_timestamps_have_the_unit_that_import_finds() {
    let reader = create_reader(TASK, "");
    let list_times = |times: &[f64]| list_seconds(&read_live_rows(&reader, &create_indexed_csv(times)));
    for first_day in [45306.125, 45306.25] {
        let days: Vec<_> = (0..400).map(|step| first_day + f64::from(step) / 288.0).collect();
        let expected = list_seconds(&read_file_rows(&reader, &create_indexed_csv(&days)));
        assert_eq!((list_times(&days), expected[0] / 86_400), (expected, 19_737));
    }
    let json = r#"{"timestamp": 45306.25, "outdoor_temperature": 1, "load": 900}"#;
    assert_eq!(list_seconds(&read_live_rows(&reader, json)), [1_705_298_400]);
    assert_eq!(list_times(&[0.0, 300_000.0, 600_000.0]), [0, 300, 600]);
    assert_eq!(list_times(&[1.7e12, 1.7e9 + 300.0]), [1_700_000_000, 1_700_000_300]);
}

#[test]
fn wide_live_rows_are_held_until_they_expire() {
    let reader = create_reader(&add_observation("lag(load, 4)"), "format.hold_seconds = 1000");
    let rows = read_live_rows(&reader, &create_indexed_csv([0, 910, 1790, 2700, 9000, 9900, 10_800]));
    let lags: Vec<_> = rows.iter().map(|row| row.observation[2]).collect();
    assert_eq!(format!("{lags:?}"), "[NaN, NaN, 0.0, 1.0, NaN, NaN, 4.0]");
}

#[test]
fn a_held_meter_shares_its_increase_among_the_steps_between_two_rows() {
    let task = format!("inputs = [{{ name = 'gas', min = 0, max = 99 }}]\nreward.expression = 'gas - next(gas)'{TASK}");
    let reader = create_reader(&task, "format.hold_seconds = 900\nsignals.columns.gas.kind = 'counter'");
    let text = format!("{}\n0,1,900,80,0\n300,1,900,80,1\n1200,1,900,80,7", HEADER.replace("reward", "gas"));
    assert!(collect_rewards(&read_live_rows(&reader, &text)).into_values().eq([-1.0, -2.0, -2.0, -2.0]));
}

#[test]
fn a_held_column_leaves_live_rows_at_the_times_of_the_others() {
    let text = "tag,timestamp,value\nsetpoint,10,80\nload,47,1\noutdoor_temperature,47,5\nsetpoint,100,81\n\
                load,347,2\noutdoor_temperature,347,5\nsetpoint,340,82\nload,647,3\noutdoor_temperature,647,5\n";
    let rows = read_live_rows(&create_reader(TASK, "format.columns.setpoint.hold_seconds = 3600"), text);
    assert_eq!(list_seconds(&rows), [47, 347, 647]);
    assert_eq!(rows.iter().map(|row| row.action[0]).collect::<Vec<_>>(), [80.0, 81.0, 82.0]);
}

#[test]
fn a_column_that_the_policys_log_lacked_can_only_stop_the_policy() {
    let (_directory, paths) =
        write_files(&["timestamp,supply,flow,outdoor,pressure\n0,81,5,0,Bad\n300,88,5,-10,Bad\n"]);
    let plant = parse_plant("");
    let task = Task::parse_toml(PLANT_TASK).unwrap();
    let absent_columns = import_log(&task, &paths, &plant).unwrap().0.absent_columns;
    assert_eq!(absent_columns, ["pressure", "tank", "pump"]);
    let reader = RowReader::new(&task, &plant).unwrap();
    reader.set_untrained_columns(&absent_columns);
    let lines = ["Bad", "1", "", "0.25", "Bad"].into_iter().zip(0..);
    let lines = lines.map(|(cell, step)| format!("{},80,5,0,{cell},2,1\n", 300 * step));
    let text = format!("timestamp,supply,flow,outdoor,pressure,tank,pump\n{}", lines.collect::<String>());
    let rows = read_rows(&reader, &text);
    let list_flags = |get_flag: fn(&Row) -> bool| rows.iter().map(get_flag).collect::<Vec<_>>();
    assert_eq!(list_flags(|row| row.violation.is_some()), [false, false, false, true, false]);
    assert_eq!(list_flags(|row| row.is_constraint_absent[0]), [true, false, true, false, true]);
    // The supervisor compares the reward with that of the log, which had no pump.
    assert!(rows.iter().all(|row| row.reward == -80.0 && row.is_observation_absent[2] && row.is_action_absent[1]));
}

#[test]
fn a_long_row_waits_for_the_setpoint_in_force_and_the_reward() {
    let wide = format!("{HEADER}\n0,1,900,80,-1\n300,1,900,81,-2\n600,1,900,90,-3\n900,1,900,,-4\n1200,1,900,70,-5");
    for config in ["", "format.columns.setpoint.hold_seconds = 100"] {
        let reader = create_reader(TASK, &format!("limits.setpoint.ramp_per_hour = 12\n{config}"));
        let rows = read_live_rows(&reader, &convert_to_long_layout(&wide));
        let outcomes: Vec<_> = rows[1..4].iter().map(|row| (row.previous_action[0], row.previous_reward)).collect();
        assert_eq!(format!("{outcomes:?}"), "[(81.0, -2.0), (90.0, -3.0), (NaN, -4.0)]", "{config}");
        assert_eq!((rows.len(), rows[0].action[0]), (5, 80.0));
    }
}

#[test]
fn no_row_waits_for_a_later_change_of_a_held_setpoint_or_for_an_occasional_reward() {
    let reader = create_reader(TASK, "format.columns.setpoint.hold_seconds = 3600\nlimits.setpoint.ramp_per_hour = 12");
    let mut text = "timestamp,tag,value\n-100,setpoint,79\n".to_string();
    for step in 0..8 {
        let time = 300 * step;
        // An unreadable line marks the point by which the row must have been returned.
        text += &format!("{time},outdoor_temperature,1\n{time},load,900\nnoon,load,1\n{},setpoint,8{step}\n", time + 1);
        text += &if step % 3 == 1 { format!("{time},reward,-1\n") } else { String::new() };
    }
    let results: Vec<_> = reader.follow_stream(text.as_bytes()).unwrap().collect();
    let setpoints: Vec<_> = results.iter().step_by(2).map(|row| row.as_ref().unwrap().action[0]).collect();
    assert_eq!(setpoints, [79.0, 80.0, 81.0, 82.0, 83.0, 84.0, 85.0, 86.0]);
}

/// Returns a wide feed with a row at each of `times`, and a cost of 1 per second.
fn format_summed_feed(times: &[i64]) -> String {
    let lines = times.windows(2).map(|pair| format!("\n{},1,900,80,{}", pair[1], pair[0] - pair[1]));
    format!("{HEADER}{}", lines.collect::<String>())
}

#[test]
fn a_summed_reward_covers_one_step_in_any_layout_and_at_any_intervals() {
    let regular: Vec<_> = (0..200).map(|minute| 60 * minute).collect();
    let with_steps =
        (0..40).flat_map(|step| [0, 20 + step % 7, 90 + step, 250].map(|time| 300 * step + time)).collect();
    let without_steps = (0..200).map(|index| 71 * index + index * index % 67).collect();
    let interval = "signals.columns.reward.interval_seconds = 200";
    for (times, interval) in [(regular, ""), (with_steps, interval), (without_steps, interval)] {
        let wide = format_summed_feed(&times);
        let long = convert_to_long_layout(&wide);
        let hold = "format.hold_seconds = 900";
        for (text, hold) in [(&wide, ""), (&long, ""), (&wide, hold), (&long, hold)] {
            let reader = create_reader(TASK, &format!("format.reward_aggregation = 'sum'\n{hold}\n{interval}"));
            let rewards: Vec<_> = collect_rewards(&read_live_rows(&reader, text)).into_values().skip(1).collect();
            let (sum, context) = (rewards.iter().sum::<f32>(), format!("{:?} {hold} {rewards:?}", &times[..5]));
            assert!(rewards.len() as i64 >= times[times.len() - 1] / 300 - 2, "{context}");
            // Without a row at each step, an amount counts in the step in which it arrives.
            assert!((sum + 300.0 * rewards.len() as f32).abs() <= 140.0, "{context}");
            assert!(times[1] == 72 || rewards.iter().all(|&reward| reward == -300.0), "{context}");
        }
    }
}

#[test]
fn the_last_summand_before_a_step_does_not_replace_the_missing_ones() {
    let lines = (0..=10).chain([15]).map(|minute| format!("\n{},1,900,80,-1", 60 * minute));
    let reader = create_reader(TASK, "format.reward_aggregation = 'sum'");
    let row = read_live_rows(&reader, &format!("{HEADER}{}", lines.collect::<String>())).pop().unwrap();
    assert!(row.previous_reward.is_nan() && row.reward.is_nan(), "{row:?}");
}

#[test]
fn a_violation_of_held_values_between_two_rows_reaches_the_next_row() {
    let constraint = "{ name = 'capacity', expression = 'load + 10 * outdoor_temperature', max = 950 }";
    let task = format!("running = 'load > 0'\nconstraints = [{constraint}]{TASK}");
    let cases = [
        ("30,load,990\n270,load,900", true),
        ("30,load,990\n31,load,900", true),
        ("30,load,990\n60,load,0", true),
        ("30,load,930\n270,load,900", false),
        ("30,load,Bad\n270,load,900", false),
        // The values of one sample change together.
        ("30,load,990\n31,outdoor_temperature,-9", false),
    ];
    for config in [
        "format.hold_seconds = 900",
        "format.columns.load.hold_seconds = 900\nformat.columns.outdoor_temperature.hold_seconds = 900",
    ] {
        for (lines, expected) in cases {
            let text = format!(
                "timestamp,tag,value\n0,setpoint,80\n0,load,900\n0,outdoor_temperature,1\n{lines}\n300,setpoint,80\n600,setpoint,80"
            );
            let rows = read_live_rows(&create_reader(&task, config), &text);
            let violations: Vec<_> = rows.iter().map(|row| row.earlier_violation.is_some()).collect();
            assert_eq!(violations, [false, expected, false], "{config} {lines}");
            assert!(rows.iter().all(|row| row.violation.is_none()));
        }
    }
}

/// See `journal/bugs/fixed/import/bug-trial-continues-on-zero-reward.md`.
#[test]
fn a_zero_in_the_reward_is_unknown_unless_the_cost_may_be_idle() {
    let metered_task =
        format!("inputs = [{{ name = 'gas', min = 0, max = 500 }}]\nreward.expression = '-0.01 * gas - load'{TASK}");
    // The log is the first 400 steps of the feed.
    let count_rewards = |task: &str, tag: &str, get_values: &dyn Fn(usize) -> [usize; 2]| {
        let format_line = |step: usize| {
            let [setpoint, value] = get_values(step);
            format!("\n{},{},{},{setpoint},{value}", 300 * step, step % 9, 900 + step % 7)
        };
        let [log_text, text] =
            [400, 600].map(|count| HEADER.replace("reward", tag) + &(0..count).map(format_line).collect::<String>());
        collect_rewards(&read_live_rows(&create_trained_reader(task, "", &log_text), &text)).range(400..).count()
    };
    for (task, tag) in [(TASK, "reward"), (&metered_task, "gas")] {
        let fail_at_400 = |step: usize, value: usize| if step < 400 { value } else { 0 };
        assert_eq!(count_rewards(task, tag, &|step| [80, fail_at_400(step, 100 + step % 2)]), 0);
        assert_eq!(count_rewards(task, tag, &|step| [80, fail_at_400(step, 5 + step % 3)]), 0);
        let switch_off = |step| [50 + fail_at_400(step, 30), fail_at_400(step, 100 + step % 2)];
        assert_eq!(count_rewards(task, tag, &switch_off), 199);
        assert_eq!(count_rewards(task, tag, &|step| [80, (100 + step % 2) * usize::from(step % 100 < 60)]), 199);
    }
}

#[test]
fn a_tag_that_is_sent_on_change_does_not_skip_the_first_autumn_hour() {
    for (step_minutes, change_minutes) in [(5, [-180, -60, 0]), (60, [-180, -60, 0]), (1, [-60, 0, 2])] {
        let task = TASK.replace("step_seconds = 300", &format!("step_seconds = {}", 60 * step_minutes));
        let config = "format.time_zone = 'Europe/Berlin'\nformat.columns.setpoint.hold_seconds = 20000";
        let (mut text, mut expected) = ("timestamp,tag,value\n".to_string(), Vec::new());
        for minute in (-240..=180).step_by(step_minutes) {
            let seconds = REPEATED_HOUR_SECONDS + 60 * minute;
            let time = format_local_time(seconds);
            text += &if change_minutes.contains(&minute) { format!("{time},setpoint,80\n") } else { String::new() };
            text += &format!("{time},load,{}\n{time},outdoor_temperature,{}\n", 900 + minute, minute as f64 / 9.0);
            expected.push(seconds);
        }
        let rows: Vec<_> = create_reader(&task, config).follow_stream(text.as_bytes()).unwrap().flatten().collect();
        assert_eq!(list_seconds(&rows), expected, "{step_minutes}");
    }
}

#[test]
fn a_late_setpoint_beside_a_held_sensor_is_no_row_of_its_own() {
    let format_step = |time: i64| format!("{time},load,900\n{time},outdoor_temperature,1\n{},setpoint,80\n", time + 20);
    let text = format!("timestamp,tag,value\n{}", [0, 300, 600].map(format_step).concat());
    let rows = read_live_rows(&create_reader(TASK, "format.columns.load.hold_seconds = 3600"), &text);
    assert_eq!(list_seconds(&rows), [0, 300, 600]);
    assert!(rows.iter().all(|row| row.problem.is_none()));
}

#[test]
fn a_frozen_sensor_that_the_policys_log_lacked_is_no_problem() {
    let task =
        TASK.replace("observations = [", "observations = [{ name = 'tank', min = 0, max = 99, optional = true }, ");
    let format_line = |step: usize| {
        let tank = 50.0 + 20.0 * (step.min(400) as f64 / 9.0).sin();
        format!("\n{},{},{},80,-1,{tank}", 300 * step, step % 9, 900 + step % 7)
    };
    let text = format!("{HEADER},tank{}", (0..800).map(format_line).collect::<String>());
    for untrained_columns in [vec![], vec!["tank".into()]] {
        let reader = create_reader(&task, "");
        reader.set_untrained_columns(&untrained_columns);
        let has_problem = read_rows(&reader, &text).iter().any(|row| row.problem.is_some());
        assert_eq!(has_problem, untrained_columns.is_empty());
    }
}

#[test]
fn a_long_row_waits_for_a_ramped_setpoint_that_is_sent_on_change_after_the_sensors() {
    let reader = create_reader(TASK, "format.columns.setpoint.hold_seconds = 3600\nlimits.setpoint.ramp_per_hour = 12");
    let mut text = "timestamp,tag,value\n".to_string();
    for step in 0..8 {
        let time = 300 * step;
        text += &format!("{time},outdoor_temperature,1\n{time},load,900\n");
        text += &if step % 3 == 0 { format!("{time},setpoint,8{step}\n") } else { String::new() };
    }
    let setpoints: Vec<_> = read_live_rows(&reader, &text)[1..].iter().map(|row| row.previous_action[0]).collect();
    assert_eq!(setpoints, [80.0, 80.0, 83.0, 83.0, 83.0, 86.0, 86.0]);
}

#[test]
fn a_held_long_feed_sums_rewards_whose_interval_does_not_divide_the_step() {
    let text = convert_to_long_layout(&format_summed_feed(&(0..100).map(|index| 120 * index).collect::<Vec<_>>()));
    let reader = create_reader(TASK, "format.reward_aggregation = 'sum'\nformat.hold_seconds = 900");
    let rewards: Vec<_> = read_live_rows(&reader, &text)[20..].iter().map(|row| row.previous_reward).collect();
    assert!(
        rewards.iter().all(|reward| (reward + 300.0).abs() <= 3.0),
        "the rewards do not cover one step each: {rewards:?}"
    );
}

/// For each second up to `end_seconds`, `list_lines` returns whether each line is sent, and its tag and value.
fn format_long_feed(end_seconds: i64, list_lines: impl Fn(i64) -> Vec<(bool, &'static str)>) -> String {
    let format_lines =
        |time| list_lines(time).into_iter().filter(|line| line.0).map(move |(_, line)| format!("{time},{line}\n"));
    format!("timestamp,tag,value\n{}", (0..=end_seconds).flat_map(format_lines).collect::<String>())
}

#[test]
fn summed_rewards_at_their_own_times_cover_one_step_beside_a_held_setpoint() {
    let config = "format.reward_aggregation = 'sum'\nformat.columns.setpoint.hold_seconds = 9000";
    // As in import, a reward that is logged less often than the step counts whole.
    for (row_interval, reward_interval, expected) in
        [(300, 120, -2.5), (60, 120, -2.5), (300, 200, -1.5), (300, 400, -1.0)]
    {
        let text = format_long_feed(9000, |time| {
            let is_row = time % row_interval == 0;
            let reward_line = (time % reward_interval == 0, "reward,-1");
            vec![(time == 0, "setpoint,80"), reward_line, (is_row, "load,900"), (is_row, "outdoor_temperature,1")]
        });
        let rows = read_live_rows(&create_reader(TASK, config), &text);
        let rewards: Vec<_> = rows[15..].iter().map(|row| row.previous_reward).collect();
        let is_valid = |reward: &f32| *reward == expected || reward.is_nan() && reward_interval > 300;
        assert!(rewards.contains(&expected) && rewards.iter().all(is_valid), "{row_interval} {rewards:?}");
    }
}

#[test]
fn rows_within_a_step_lose_no_summed_rewards_beside_a_held_setpoint() {
    let reader = create_reader(TASK, "format.reward_aggregation = 'sum'\nformat.columns.setpoint.hold_seconds = 90000");
    for (row_interval, reward_interval, jitter) in
        [(60, 60, 5), (60, 60, 10), (150, 150, 10), (60, 120, 10), (60, 50, 0), (60, 90, 0), (30, 28, 0)]
    {
        let mut lines = vec![(0, "setpoint,80".to_string())];
        for time in (0..30_000).step_by(row_interval) {
            lines.extend(["load,900", "outdoor_temperature,1"].map(|line| (time, line.into())));
        }
        let compute_time = |index: i64| index * reward_interval + index.pow(3) % 101 % (2 * jitter + 1) - jitter;
        for index in 1..30_000 / reward_interval {
            lines.push((compute_time(index), format!("reward,{}", compute_time(index - 1) - compute_time(index))));
        }
        lines.sort_by_key(|line| line.0);
        let text: String = lines.iter().map(|(time, line)| format!("{time},{line}\n")).collect();
        let rows = read_live_rows(&reader, &format!("timestamp,tag,value\n{text}"));
        // A step whose rows were all returned before their rewards has no sum.
        let rewards: Vec<_> = rows[30..].iter().map(|row| row.previous_reward).filter(|sum| !sum.is_nan()).collect();
        assert!(20 * rewards.len() >= 19 * rows[30..].len(), "{row_interval} {reward_interval} {jitter}");
        let mean_reward = rewards.iter().sum::<f32>() / rewards.len() as f32;
        assert!((mean_reward + 300.0).abs() < 3.0, "{row_interval} {reward_interval} {jitter}: {mean_reward}");
    }
}

#[test]
fn jitter_does_not_bias_the_summed_reward_of_a_held_feed() {
    let times: Vec<_> = (0..400).map(|step| 300 * step + 100 + step * step % 41).collect();
    let reader = create_reader(TASK, "format.reward_aggregation = 'sum'\nformat.hold_seconds = 900");
    let rows = read_live_rows(&reader, &convert_to_long_layout(&format_summed_feed(&times)));
    let mean_reward = rows[10..390].iter().map(|row| row.previous_reward).sum::<f32>() / 380.0;
    assert!((mean_reward + 300.0).abs() < 1.0, "{mean_reward}");
}

#[test]
fn a_held_feed_is_answered_without_the_columns_that_only_training_needs() {
    let task = format!("inputs = [{{ name = 'gas', min = 0, max = 500 }}]\nreward.expression = '-gas'{TASK}");
    let config = "format.hold_seconds = 900\nformat.columns.gas.hold_seconds = 0";
    let expected: Vec<_> = (0..=3000).step_by(300).collect();
    for (setpoint_hold, has_setpoint) in [(0, true), (0, false), (900, true)] {
        let reader = create_reader(&task, &format!("{config}\nformat.columns.setpoint.hold_seconds = {setpoint_hold}"));
        for meter_outage in [0..4000, 1000..4000, 1000..1300, 0..2000, 0..0] {
            let text = format_long_feed(3000, |time| {
                let is_step = time % 300 == 0;
                let meter_line = (is_step && !meter_outage.contains(&time), "gas,7");
                let setpoint_line = (is_step && has_setpoint, "setpoint,80");
                vec![(is_step, "load,900"), (is_step, "outdoor_temperature,1"), setpoint_line, meter_line]
            });
            let rows = read_live_rows(&reader, &text);
            assert_eq!(list_seconds(&rows), expected, "{setpoint_hold} {has_setpoint} {meter_outage:?}");
            assert!(rows.iter().all(|row| row.problem.is_none()));
        }
        // While the meter reports, neither a late setpoint nor a multiple of the step adds a row.
        let text = format_long_feed(900, |time| {
            let [has_sensors, has_meter, is_late] = [10, 47, 67].map(|phase| time % 300 == phase);
            let setpoint_line = (is_late && has_setpoint, "setpoint,80");
            vec![(has_sensors, "load,900"), (has_sensors, "outdoor_temperature,1"), (has_meter, "gas,7"), setpoint_line]
        });
        assert_eq!(list_seconds(&read_live_rows(&reader, &text)), [47, 347, 647]);
        // Nor does a gap in the whole feed. Without the meter, rows continue after the clock was set back.
        for (times, tag) in [([0, 300, 600, 3000, 3300, 3600], "gas"), ([3000, 3300, 3600, 0, 300, 600], "unused")] {
            let format_step = |time| format!("{time},load,900\n{time},outdoor_temperature,1\n{time},{tag},7\n");
            let rows = read_live_rows(&reader, &format!("timestamp,tag,value\n{}", times.map(format_step).concat()));
            assert!(rows.len() <= 6 && list_seconds(&rows).ends_with(&times[3..]), "{:?}", list_seconds(&rows));
        }
    }
}

/// Returns the rows of a feed with a ramp and a held setpoint, and an error for each unreadable line among
/// `last_lines`.
fn follow_on_change_setpoint(contract: &str, last_lines: &str) -> Vec<Result<Row, String>> {
    let config = "format.columns.setpoint.hold_seconds = 3600\nlimits.setpoint.ramp_per_hour = 12";
    let reader = create_reader(TASK, &format!("{config}\n[signals.columns.setpoint]\n{contract}"));
    let sensor_lines = [0, 300, 600].map(|time| format!("{time},outdoor_temperature,1\n{time},load,900\n")).concat();
    let text = format!("timestamp,tag,value\n0,setpoint,80\n{sensor_lines}{last_lines}");
    reader.follow_stream(text.as_bytes()).unwrap().collect()
}

#[test]
fn a_ramped_setpoint_that_preceded_the_sensors_may_follow_them_at_its_next_change() {
    assert_eq!(follow_on_change_setpoint("", "600,setpoint,90")[2].as_ref().unwrap().previous_action, [90.0]);
}

/// See journal/bugs/fixed/import/bug-on-change-setpoint-delays-every-answer.md.
#[test]
fn a_row_without_a_change_of_the_ramped_setpoint_is_answered_at_once() {
    assert!(
        follow_on_change_setpoint("is_sent_first = true", "noon,load,1")[2].is_ok(),
        "the row waits for a later time"
    );
}

#[test]
fn a_trip_between_two_rows_is_a_violation_although_running_is_not_held() {
    let constraint = "{ name = 'load_range', expression = 'load', min = 100, max = 950 }";
    let task = format!("running = 'outdoor_temperature < 15'\nconstraints = [{constraint}]{TASK}");
    for lines in ["100,load,90\n160,load,0", "100,load,0", "100,load,90", "100,load,990"] {
        let text = format!(
            "timestamp,tag,value\n0,setpoint,80\n0,load,900\n0,outdoor_temperature,1\n{lines}\n\
             300,setpoint,80\n300,outdoor_temperature,16"
        );
        let rows = read_live_rows(&create_reader(&task, "format.columns.load.hold_seconds = 3600"), &text);
        assert!(rows[1].earlier_violation.is_some(), "{lines}");
    }
}

#[test]
fn an_unshared_column_counts_only_for_running_and_constraints() {
    let text = "name = 'tank'
        step_seconds = 300
        discount = 0.9
        running = 'pump'
        inputs = [{ name = 'pump', min = 0, max = 1, optional = true }]
        observations = [
            { name = 'load', min = 0, max = 9 },
            { name = 'level', min = 0, max = 9, optional = true },
            { name = 'wind', min = 0, max = 9, optional = true },
        ]
        actions = [{ name = 'inflow', min = 0, max = 9 }]
        constraints = [{ name = 'reserve', expression = 'level', min = 2 }]";
    let (task, plant) =
        (Task::parse_toml(text).unwrap(), toml::from_str("shared_columns = ['load', 'inflow', 'reward']").unwrap());
    let mut reader = RowReader::create_for_advice(&task, &plant).unwrap();
    let list_columns = |reader: &RowReader| reader.list_tags().into_iter().map(|tag| tag.column).collect::<Vec<_>>();
    assert_eq!(list_columns(&reader), ["pump", "load", "level", "inflow", "reward"]);
    assert_eq!(list_columns(&RowReader::new(&task, &plant).unwrap()), ["load", "inflow", "reward"]);

    let text = "timestamp,load,inflow,reward,pump,level,wind\n0,1,1,-1,1,3,1\n300,2,1,-1,1,1,2\n600,3,1,-1,0,3,3\n";
    let rows = read_rows(&reader, text);
    let get_state = |row: &Row| (row.is_running, row.violation.is_some());
    assert_eq!(rows.iter().map(get_state).collect::<Vec<_>>(), [(true, false), (true, true), (false, false)]);
    assert!(rows.iter().all(|row| row.is_observation_absent == [false, true, true]));
    assert_eq!(get_state(&read_rows(&reader, "timestamp,load,inflow,reward\n0,1,1,-1\n")[0]), (true, false));

    for (delay, line_index) in [(0, 3), (100, 3), (0, 1), (-100, 1)] {
        let format_step = |(step, level): (usize, i32)| {
            let time = 300 * (step as i64 + 1);
            let mut lines =
                vec![format!("{time},inflow,1\n"), format!("{time},load,{step}\n"), format!("{time},reward,-1\n")];
            lines.insert(line_index, format!("{},level,{level}\n", time + delay));
            lines.concat()
        };
        let lines: String = [3, 4, 1, 3].into_iter().enumerate().map(format_step).collect();
        let rows = read_live_rows(&reader, &format!("timestamp,tag,value\n{lines}"));
        let has_violation = |row: &Row| row.violation.is_some() || row.earlier_violation.is_some();
        assert_eq!(rows.iter().map(has_violation).collect::<Vec<_>>(), [false, false, delay <= 0, delay > 0]);
    }

    // The second step lacks a value, so the third's first line ends it.
    let text = "timestamp,tag,value\n0,level,3\n0,inflow,1\n0,load,1\n300,level,3\n300,inflow,1\n\
        600,level,1\n600,inflow,1\n600,load,2\n";
    assert!(read_live_rows(&reader, text)[2].violation.is_some());

    reader.set_untrained_columns(&[]);
    let row = reader.push_values(Default::default(), "", &[("load", 1.0), ("level", 1.0)]);
    assert!(row.violation.is_some() && row.is_observation_absent[1]);
}

#[test]
fn a_summed_reward_that_follows_the_sensors_of_every_fifth_row_is_not_lost() {
    let reader = create_reader(TASK, "format.reward_aggregation = 'sum'\nformat.columns.setpoint.hold_seconds = 9000");
    let text = format_long_feed(6000, |time| {
        let is_row = time % 60 == 0;
        let reward_line = (time % 300 == 0, "reward,-5");
        vec![(time == 0, "setpoint,80"), (is_row, "load,900"), (is_row, "outdoor_temperature,1"), reward_line]
    });
    assert!(collect_rewards(&read_live_rows(&reader, &text)).into_values().eq([-5.0; 19]));
}

#[test]
fn an_unshared_sensor_may_be_repeated_and_have_another_decimal_mark() {
    let constraint = "constraints = [{ name = 'customer', expression = 'remote', min = 60 }]";
    let task = format!("inputs = [{{ name = 'remote', min = 0, max = 99, optional = true }}]\n{constraint}{TASK}");
    let plant =
        toml::from_str("shared_columns = ['outdoor_temperature', 'load', 'setpoint', 'reward', 'terminal']").unwrap();
    let reader = RowReader::create_for_advice(&Task::parse_toml(&task).unwrap(), &plant).unwrap();
    for text in [
        format!("{HEADER},remote,remote\n0,1,900,80,-1,70,70\n300,1.250,900,80,-1,59.5,59.5\n"),
        format!("{HEADER},remote\n0,1,900,80,-1,\"70,5\"\n300,1.250,900,80,-1,\"59,5\"\n"),
        format!("{HEADER},remote\n0,1.5,900,80,-1,\"70,5\"\n300,1.250,900,80,-1,\"59,5\"\n"),
        format!("{HEADER},remote\n0,1,900,80,-1,\"70,500\"\n300,1.250,900,80,-1,\"59,5\"\n"),
    ] {
        let rows = read_rows(&reader, &text);
        assert_eq!((rows.len(), &rows[0].violation, rows[1].observation[0]), (2, &None, 1.25), "{text}");
        assert_eq!(rows[1].violation.as_deref(), Some("customer is 59.5, below its minimum of 60"));
    }
}

/// See `journal/bugs/fixed/import/bug-relative-seconds-read-as-days.md`.
#[test]
fn a_first_timestamp_that_may_be_seconds_or_days_is_declined_unless_its_unit_is_declared() {
    for (times, unit, expected) in [
        ([43_200.0, 43_500.0], "seconds", 43_200),
        ([43_210.0, 43_510.0], "seconds", 43_210),
        ([45_300.0, 45_300.0 + 1.0 / 288.0], "spreadsheet_days", 1_704_758_400),
    ] {
        let (reader, text) = (create_reader(TASK, ""), create_indexed_csv(times));
        let rows: Vec<_> = reader.follow_stream(text.as_bytes()).unwrap().collect();
        assert!(rows[0].as_ref().unwrap_err().contains("format.timestamp_unit"));
        assert_eq!(rows[1].as_ref().unwrap().timestamp.as_second(), expected + 300);
        let reader = create_reader(TASK, &format!("format.timestamp_unit = '{unit}'"));
        assert_eq!(list_seconds(&read_live_rows(&reader, &text)), [expected, expected + 300]);
    }
}
