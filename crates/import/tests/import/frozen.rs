//! Frozen sensors and meters, which live rows and import must judge alike.

use pessimist_import::{Row, WarningKind};

use crate::rows::{create_reader, create_trained_reader, read_live_rows, read_rows};
use crate::support::*;

const METER_TASK: &str = r#"
name = "test"
step_seconds = 300
discount = 0.99
running = "flow > 0"
inputs = [{ name = "meter", min = 0, max = 1e9 }, { name = "price", min = -1e3, max = 1e3 }]
observations = [
    { name = "outdoor", min = -50, max = 50, unit = "degC", role = "disturbance" },
    { name = "supply", min = 0, max = 150, unit = "degC", optional = true },
    { name = "flow", min = 0, max = 5000 },
]
actions = [{ name = "setpoint", min = 50, max = 120 }]
constraints = [{ name = "minimum_supply", expression = "supply", min = 60 }]
reward.expression = "price * (meter - next(meter))"
"#;
const METER: usize = 0;
const PRICE: usize = 1;
const OUTDOOR: usize = 2;
const SUPPLY: usize = 3;
const FLOW: usize = 4;

fn format_log(steps: std::ops::Range<u32>, distort: impl Fn(f64, &mut [f64; 5])) -> String {
    let lines = steps.map(f64::from).map(|step| {
        let noise = (step * step).sin();
        let mut values = [1000.0 + step, 40.0, 3.0 + 2.0 * (step / 46.0).sin(), 78.3 + 0.2 * noise, 300.0 + noise];
        distort(step, &mut values);
        format!("{},{},80\n", 300.0 * step, values.map(|value| value.to_string()).join(","))
    });
    format!("timestamp,meter,price,outdoor,supply,flow,setpoint\n{}", lines.collect::<String>())
}

/// Returns the first live row's problem with its step, after checking that import names the same column.
#[track_caller]
fn find_frozen_column(distort: impl Fn(f64, &mut [f64; 5])) -> Option<(usize, String)> {
    let text = format_log(0..900, distort);
    let rows = read_rows(&create_reader(METER_TASK, ""), &text);
    let get_column = |row: Row| Some(row.problem?.split(" is frozen").next()?.to_string());
    let frozen = rows.into_iter().enumerate().find_map(|(step, row)| Some((step, get_column(row)?)));
    let report = import_files(METER_TASK, &[text], "").unwrap().1;
    assert_eq!(report.frozen_columns.first(), frozen.as_ref().map(|(_, column)| column));
    let mut warnings = report.warnings.into_iter();
    let imported =
        warnings.find(|warning| warning.kind == WarningKind::FrozenSensor).and_then(|warning| warning.column);
    assert_eq!(imported, frozen.clone().map(|(_, column)| column));
    frozen
}

#[test]
fn a_stuck_meter_is_named_after_four_of_its_usual_intervals() {
    assert_eq!(find_frozen_column(|step, values| values[METER] = step.min(200.0)), Some((204, "meter".into())));
    let read_coarse_meter = |step: f64| (step / 20.0).floor();
    assert_eq!(find_frozen_column(|step, values| values[METER] = read_coarse_meter(step)), None);
    assert_eq!(
        find_frozen_column(|step, values| values[METER] = read_coarse_meter(step.min(200.0))),
        Some((280, "meter".into()))
    );
}

#[test]
fn rows_that_are_dated_in_the_future_do_not_hide_a_frozen_meter() {
    let future_step = (jiff::Timestamp::now().as_second() / 300) as u32 + 100_000;
    let texts = [
        format_log(0..900, |step, values| values[METER] = step.min(200.0)),
        format_log(future_step..future_step + 3, |step, values| values[METER] = 100.0 + step - f64::from(future_step)),
    ];
    assert_eq!(import_files(METER_TASK, &texts, "").unwrap().1.frozen_columns, ["meter"]);
}

#[test]
fn a_shutdown_and_a_new_price_are_no_faults() {
    assert_eq!(find_frozen_column(|step, values| values[PRICE] = if step < 200.0 { 40.0 } else { 90.0 }), None);
    let shut_down = |step: f64, values: &mut [f64; 5]| {
        values[METER] -= step.clamp(200.0, 500.0);
        values[FLOW] *= f64::from(!(200.0..500.0).contains(&step));
    };
    assert_eq!(find_frozen_column(shut_down), None);
}

/// See `journal/bugs/fixed/import/bug-standby-boiler-stops-advice.md`.
#[test]
fn a_meter_is_not_frozen_while_a_second_meter_records_its_consumption() {
    let task = METER_TASK
        .replace("inputs = [", r#"inputs = [{ name = "second_meter", min = 0, max = 1e9 }, "#)
        .replace("next(meter)", "next(meter) + second_meter - next(second_meter)");
    // With the first `switch_step`, the second boiler never starts.
    for switch_step in [400, 200] {
        let log = format_log(0..400, |step, values| values[METER] = 1000.0 + step.min(switch_step as f64));
        let readings = (0..400_usize).map(|step| (1000 + step.saturating_sub(switch_step)).to_string());
        let cells = std::iter::once("second_meter".to_string()).chain(readings);
        let text: String = log.lines().zip(cells).map(|(line, cell)| format!("{line},{cell}\n")).collect();
        let rows = read_rows(&create_reader(&task, ""), &text);
        if let Some(problem) = rows.iter().find_map(|row| row.problem.as_ref()) {
            panic!("a row is declined with switch_step {switch_step}: {problem}");
        }
        assert!(rows[1..].iter().all(|row| row.previous_reward == -40.0), "switch_step {switch_step}");
    }
}

#[test]
fn no_reward_is_computed_from_a_meter_that_is_frozen_catches_up_or_is_replaced() {
    let text = format_log(0..400, |step, values| match step {
        100.0..150.0 => values[METER] = 1100.0,
        200.0..300.0 => values[METER] -= 1200.0,
        _ => {}
    });
    let rows = read_rows(&create_reader(METER_TASK, ""), &text);
    let wrong_steps =
        (0..400).filter(|&step| rows[step].previous_reward.is_finite() && rows[step].previous_reward != -40.0);
    assert_eq!(wrong_steps.count(), 0);
    assert_eq!(rows.iter().filter(|row| row.previous_reward == -40.0).count(), 399 - 51 - 2 * 2);
    let (log, report) = import_files(METER_TASK, &[text], "").unwrap();
    assert!(report.frozen_columns.is_empty(), "the meter has recovered");
    assert!(log.rewards.len() > 330 && log.rewards.iter().all(|&reward| reward == -40.0));
}

#[test]
fn a_meter_that_is_read_once_a_step_gives_a_reward_in_each_row_of_a_faster_feed() {
    let format_line = |minute: u32| {
        let noise = f64::from(minute * minute).sin();
        format!("{},{},40,{noise},{},{},80\n", 60 * minute, minute.min(2000) / 5, 78.0 + noise, 300.0 + noise)
    };
    let lines: String = (0..2010).map(format_line).collect();
    let text = format!("timestamp,meter,price,outdoor,supply,flow,setpoint\n{lines}");
    let rows = read_live_rows(&create_trained_reader(METER_TASK, "", &format_log(0..100, |_, _| {})), &text);
    assert!(rows[5..2005].iter().all(|row| row.previous_reward == -40.0));
    assert!(rows[2005..].iter().all(|row| row.previous_reward.is_nan()), "the stuck meter gives a reward");
}

#[test]
fn a_meter_that_sticks_with_noise_costs_only_its_own_rows() {
    let read_noise = |step: f64| 0.3 * (step * step).sin();
    let frozen = find_frozen_column(|step, values| {
        values[METER] = step.min(400.0) + f64::from(step > 400.0) * read_noise(step);
    });
    assert!(frozen.as_ref().is_some_and(|(step, name)| (400..430).contains(step) && name == "meter"), "{frozen:?}");

    // The fault covers most of the log. Later the meter is replaced, and then it sticks without noise.
    for start_step in [0.0, 400.0] {
        let text = format_log(0..7000, |step, values| {
            values[METER] -= step.clamp(start_step, 4400.0) - start_step + step.clamp(6800.0, 6900.0) - 6800.0;
            values[METER] += f64::from((start_step..4400.0).contains(&step)) * read_noise(step);
            values[METER] -= 3000.0 * f64::from(step > 6600.0);
        });
        let rows = read_rows(&create_reader(METER_TASK, ""), &text);
        let rewards = rows[4420..].iter().map(|row| row.previous_reward).filter(|reward| reward.is_finite());
        assert_eq!(rewards.collect::<Vec<_>>(), [-40.0; 2580 - 101 - 2]);
        let rewards = import_files(METER_TASK, &[text], "").unwrap().0.rewards;
        let right_count = rewards.iter().filter(|&&reward| reward == -40.0).count();
        assert!(right_count > start_step as usize + 2470 && rewards.len() <= right_count + 3, "{right_count}");
    }
}

#[test]
fn a_noisy_level_is_not_a_frozen_meter() {
    for amplitude in [0.0, 50.0] {
        let read_level = |step: f64| 500.0 + amplitude * (step / 46.0).sin() + 0.3 * (step * step).sin();
        assert_eq!(find_frozen_column(|step, values| values[METER] = read_level(step)), None);
    }
}

#[test]
fn a_steady_coarse_sensor_is_not_frozen() {
    for resolution in [0.5, 1.0] {
        // The reading alternates between neighboring values, and later holds the middle one.
        let read_offset = |step: f64, steady_steps: std::ops::Range<f64>| {
            if steady_steps.contains(&step) { 0.0 } else { resolution * (0.6 * (step * step).sin()).round() }
        };
        assert_eq!(find_frozen_column(|step, values| values[SUPPLY] = 78.0 + read_offset(step, 100.0..900.0)), None);
        assert_eq!(find_frozen_column(|step, values| values[OUTDOOR] = read_offset(step, 100.0..400.0)), None);
        let frozen = find_frozen_column(|step, values| values[OUTDOOR] = read_offset(step, 100.0..900.0)).unwrap();
        assert!((660..676).contains(&frozen.0), "the weather is not constant for two days: {frozen:?}");
    }
}

#[test]
fn a_signed_sensor_is_frozen_at_zero() {
    let frozen = find_frozen_column(|step, values| values[OUTDOOR] *= f64::from(step < 300.0));
    assert_eq!(frozen, Some((371, "outdoor".into())));
}

/// Returns whether import, and the newest live row, find a signed sensor with `unit` frozen after it has failed to 0.
fn detect_freeze_at_zero(unit: &str) -> [bool; 2] {
    let task = METER_TASK.replace(r#", unit = "degC", role = "disturbance""#, unit);
    let text = format_log(0..900, |step, values| values[OUTDOOR] *= f64::from(step < 500.0));
    let is_declined = read_rows(&create_reader(&task, ""), &text)[899].problem.is_some();
    [import_files(&task, &[text], "").unwrap().1.frozen_columns == ["outdoor"], is_declined]
}

#[test]
fn a_signed_power_is_idle_at_zero_only_if_it_has_recovered_from_that() {
    assert_eq!([", unit = 'bar'", ", unit = 'kW'"].map(detect_freeze_at_zero), [[true; 2]; 2]);
    let text =
        format_log(0..900, |step, values| values[OUTDOOR] *= f64::from(!(100.0..200.0).contains(&(step % 700.0))));
    let text = text.lines().take(890).collect::<Vec<_>>().join("\n");
    for (unit, expected) in [(", unit = 'bar'", 1), (", unit = 'kW'", 0)] {
        let task = METER_TASK.replace(r#", unit = "degC", role = "disturbance""#, unit);
        assert_eq!(import_files(&task, &[&text], "").unwrap().1.frozen_columns.len(), expected, "{unit}");
    }
}

/// Returns the number of declined live rows, from `first_step` on, if a signed pressure is 0 wherever `is_zero` holds.
/// In the site's log, it is 0 for 200 steps in each of `idle_week_count` weeks.
fn count_declined_zeros(idle_week_count: u32, config: &str, first_step: usize, is_zero: impl Fn(f64) -> bool) -> usize {
    let task = METER_TASK.replace(r#", unit = "degC", role = "disturbance""#, ", unit = 'bar'");
    let is_idle = |step: f64| (300.0..500.0).contains(&(step % 2016.0)) && step < f64::from(2016 * idle_week_count);
    let log_text =
        format_log(0..2600, |step, values| values[OUTDOOR] = (2.0 + (step * step).sin()) * f64::from(!is_idle(step)));
    let text = format_log(0..2600, |step, values| values[OUTDOOR] *= f64::from(!is_zero(step)));
    let rows = read_live_rows(&create_trained_reader(&task, config, &log_text), &text);
    rows[first_step..].iter().filter(|row| row.problem.is_some()).count()
}

/// See `journal/bugs/fixed/import/bug-resting-constraint-declined.md`.
#[test]
fn a_signed_pressure_may_be_zero_on_the_first_weekend_of_a_feed() {
    let is_weekend = |step| (300.0..500.0).contains(&(step % 2016.0));
    assert_eq!(count_declined_zeros(2, "", 0, is_weekend), 0);
    for contract in ["rests_at = [0]", "rests_when = 'day_of_week >= 4'", "max_constant_seconds = 86400"] {
        assert_eq!(count_declined_zeros(0, &format!("signals.columns.outdoor.{contract}"), 0, is_weekend), 0);
    }
}

/// See `journal/bugs/fixed/import/bug-resting-constraint-declined.md`.
#[test]
fn a_signed_pressure_that_fails_at_the_times_of_an_earlier_failure_is_frozen() {
    for (idle_week_count, start_step) in [(0, 1300), (0, 2316), (1, 2316), (1, 512)] {
        let is_zero = |step| (300.0..500.0).contains(&step) || step >= start_step as f64;
        let accepted_count = 2600 - start_step - count_declined_zeros(idle_week_count, "", start_step, is_zero);
        assert_eq!(accepted_count, 71, "the failure from step {start_step} passes for an idle period");
    }
}

/// See `journal/bugs/fixed/import/bug-signed-sensor-dead-at-zero-kept.md`.
#[test]
fn a_signed_temperature_without_a_unit_is_frozen_at_zero() {
    assert_eq!(detect_freeze_at_zero(""), [true; 2], "a failed sensor is kept");
}

#[test]
fn the_weather_is_frozen_also_at_an_extreme() {
    for value in [-20.0, 50.0] {
        let is_stuck = |step| (300.0..400.0).contains(&step) || step >= 700.0;
        let frozen =
            find_frozen_column(|step, values| values[OUTDOOR] = if is_stuck(step) { value } else { values[OUTDOOR] });
        assert_eq!(frozen, Some((371, "outdoor".into())));
    }
}

#[test]
fn the_sensor_history_carries_faults_across_a_restart() {
    let distort = |step: f64, values: &mut [f64; 5]| {
        if step >= 50.0 {
            (values[METER], values[SUPPLY]) = (1050.1, f64::NAN);
        }
    };
    let read_last_row = |history: &str, steps| {
        let reader =
            create_trained_reader(METER_TASK, "format.timestamp_unit = 'seconds'", &format_log(0..100, |_, _| {}));
        let text = format_log(steps, distort);
        reader.set_sensor_history(serde_json::from_str(history).unwrap());
        let row = reader.follow_stream(text.as_bytes()).unwrap().last().unwrap().unwrap();
        (row, serde_json::to_string(&reader.get_sensor_history()).unwrap())
    };
    let (row, _) = read_last_row(&read_last_row("{}", 0..100).1, 100..101);
    assert!(row.problem.unwrap().starts_with("meter is frozen"));
    assert_eq!((row.is_observation_absent[1], row.is_constraint_absent[0]), (false, false));
    let (row, _) = read_last_row("{}", 100..101);
    assert_eq!((row.is_observation_absent[1], row.is_constraint_absent[0]), (true, true));
}

/// See `journal/bugs/fixed/import/bug-sensor-frozen-at-an-extreme.md`.
#[test]
fn an_equipment_sensor_is_frozen_also_at_an_extreme() {
    for value in [300.25, 5000.0] {
        let frozen = find_frozen_column(|step, values| values[FLOW] = if step >= 300.0 { value } else { values[FLOW] });
        assert!(frozen.is_some_and(|(_, column)| column == "flow"), "flow is not frozen at {value}");
    }
}

#[test]
fn two_short_stops_of_a_meter_do_not_excuse_a_long_failure() {
    let periods = [100.0..106.0, 200.0..206.0, 400.0..800.0];
    for catches_up in [false, true] {
        let text = format_log(0..1000, |step, values| {
            let lost_periods = periods.iter().filter(|period| !catches_up || period.contains(&step));
            let lost_count: f64 = lost_periods.map(|period| step.clamp(period.start, period.end) - period.start).sum();
            values[METER] = 1000.0 + step - lost_count;
        });
        let (log, report) = import_files(METER_TASK, &[text], "").unwrap();
        assert!(find_warning(&report, WarningKind::FrozenSensor).is_some(), "catches_up {catches_up}");
        let transition_count = log.count_transitions();
        assert!((570..=600).contains(&transition_count), "catches_up {catches_up}: {transition_count}");
    }
}

/// See `journal/bugs/fixed/import/bug-repeated-meter-failures-count-as-rests.md`.
#[test]
fn repeated_failures_of_a_meter_and_a_dead_start_are_no_idle_periods() {
    let rate_task = METER_TASK.replace("price * (meter - next(meter))", "-price * meter");
    for starts in [&[400.0, 1100.0, 1900.0][..], &[0.0], &[0.0, 700.0, 1300.0, 2500.0]] {
        let is_dead = |step: f64| starts.iter().any(|start| (0.0..130.0).contains(&(step - start)));
        let count_lost_steps = |step: f64| starts.iter().map(|start| (step - start).clamp(0.0, 130.0)).sum::<f64>();
        type ReadMeter<'a> = &'a dyn Fn(f64) -> f64;
        let meters: [(&str, &str, ReadMeter); 3] = [
            ("a counter that stops", METER_TASK, &|step| step - count_lost_steps(step)),
            ("a counter that reads 0", METER_TASK, &|step| if is_dead(step) { 0.0 } else { 1000.0 + step }),
            ("a rate that reads 0", &rate_task, &|step| if is_dead(step) { 0.0 } else { 1.0 + 1e-3 * step.sin() }),
        ];
        for (description, task, read_meter) in meters {
            let text = format_log(0..3000, |step, values| values[METER] = read_meter(step));
            let log = import_files(task, &[text], "").unwrap().0;
            let wrong_count = log.rewards.iter().filter(|&reward| (reward + 40.0).abs() > 0.1).count();
            assert_eq!(wrong_count, 0, "{description}, from {starts:?}");
            assert!(log.count_transitions() > 2980 - 132 * starts.len(), "{description}, from {starts:?}");
        }
    }
}

#[test]
fn a_meter_that_is_idle_every_day_keeps_its_idle_periods() {
    let read_meter = |step: f64| 150.0 * (step / 288.0).floor() + (step % 288.0).min(150.0);
    for step_count in [5 * 288, 12 * 288] {
        let text = format_log(0..step_count, |step, values| values[METER] = read_meter(step));
        assert_eq!(import_files(METER_TASK, &[text], "").unwrap().1.transition_count, step_count as usize - 1);
    }
}
