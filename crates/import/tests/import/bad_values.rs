//! Missing, invalid and out-of-range values.

use pessimist_import::{DroppedTransitions, ImportReport, WarningKind};

use crate::support::*;

#[test]
fn a_bad_observation_drops_both_of_its_transitions() {
    let create_counts = |missing_value, invalid_value, out_of_range| DroppedTransitions {
        missing_value,
        invalid_value,
        out_of_range,
        ..Default::default()
    };
    let cases = [
        ("", create_counts(2, 0, 0)),
        ("NaN", create_counts(2, 0, 0)),
        ("I/O Timeout", create_counts(0, 2, 0)),
        ("[-11059] No Good Data For Calculation", create_counts(0, 2, 0)),
        ("12 alarms", create_counts(0, 2, 0)),
        ("-", create_counts(0, 2, 0)),
        ("inf", create_counts(0, 2, 0)),
        ("-9999", create_counts(0, 2, 0)),
        ("253", create_counts(0, 2, 0)),
        ("6553.5", create_counts(0, 0, 2)),
    ];
    for (cell, expected) in cases {
        let format = "missing_values = [-9999]\ncolumns.load.missing_values = ['253']";
        let (log, report) = import_file(CLEAN_CSV.replace("1300.25", cell), format).unwrap();
        assert_eq!((list_loads(&log), report.dropped_transitions), (vec![900.0, 850.5], expected), "{cell}");
    }
}

#[test]
fn a_bad_action_drops_only_its_own_transition() {
    let (log, report) = import_file(CLEAN_CSV.replace("81.5", "Bad Input"), "").unwrap();
    let rows: Vec<_> = log.segments.iter().flat_map(|segment| segment.get_transition_rows()).collect();
    assert_eq!((rows, list_loads(&log)), (vec![0, 2], vec![1200.5, 1300.25, 900.0, 850.5]));
    assert_eq!(report.columns[2].invalid_count, 1);
    assert!(
        find_warning(&report, WarningKind::StatusText)
            .unwrap()
            .ends_with("line 3: setpoint is \"Bad Input\", not a number")
    );
}

#[test]
fn rounding_at_a_bound_is_clamped() {
    assert_eq!(import_file(CLEAN_CSV.replace("81.5", "120.00001"), "").unwrap().0.actions[1], 120.0);
}

#[test]
fn a_log_without_transitions_names_the_column() {
    assert_refused(
        CLEAN_CSV,
        "columns.setpoint.offset = 273",
        &["no transitions", "setpoint", "4 out-of-range", "line 2"],
    );
}

#[test]
fn safe_summaries_quote_nothing_from_the_log() {
    let cases = [
        CLEAN_CSV.replace("2024-03-14T", "canary 4711"),
        CLEAN_CSV.replace("load", "canary4711"),
        transform_lines(|lines| lines.push(lines[0].replace("1200.5", "4711"))),
        CLEAN_CSV.replace("1300.25", "canary4711").replace("900", "canary4711"),
    ];
    for text in cases {
        let error = import_file(text, "").unwrap_err();
        assert!(error.to_string().contains("4711"), "{error}");
        assert!(!error.get_safe_summary().contains(|character: char| character.is_ascii_digit()));
    }
}

/// Imports 600 steps of smooth signals, after `distort` has changed each row's load and setpoint.
fn import_signals(distort: impl Fn(usize, f32, f32) -> (f32, f32)) -> ImportReport {
    let lines = (0..600).map(|step| {
        let wave = (step as f32 / 20.0).sin();
        let (load, setpoint) = distort(step, 1000.0 + 300.0 * wave, 80.0 + (step / 100) as f32);
        format!("a,false,{},{wave:.1},{load},{setpoint},{wave}\n", 300 * step)
    });
    import_file(format!("series,terminal,{HEADER}\n{}", lines.collect::<String>()), "").unwrap().1
}

#[test]
fn healthy_signals_get_no_warning() {
    assert_eq!(import_signals(|_, load, setpoint| (load, setpoint)).warnings, []);
    // A load that falls to zero smoothly and stays there, and one that is switched.
    assert_eq!(import_signals(|_, load, setpoint| ((load - 1100.0).max(0.0), setpoint)).warnings, []);
    assert_eq!(import_signals(|step, _, setpoint| ((step / 100 % 3) as f32, setpoint)).warnings, []);
    // A load that saturates twice for 100 steps, and a readback of the setpoint while that is constant.
    assert_eq!(
        import_signals(|step, load, setpoint| (if step % 300 < 100 { 1400.0 } else { load }, setpoint)).warnings,
        []
    );
    assert_eq!(import_signals(|step, load, _| [if step < 100 { 80.0 } else { load / 12.0 }; 2].into()).warnings, []);
    // A value that wraps around.
    assert_eq!(import_signals(|step, _, setpoint| ((step % 96) as f32, setpoint)).warnings, []);
    // A load that the setpoint switches off.
    assert_eq!(
        import_signals(|step, load, _| if step % 200 / 5 == 9 { (0.0, 50.0) } else { (load, 80.0) }).warnings,
        []
    );
}

#[test]
fn suspect_signals_are_dropped_and_reported() {
    let frozen =
        import_signals(|step, load, setpoint| (if (100..250).contains(&step) { 777.0 } else { load }, setpoint));
    let message = find_warning(&frozen, WarningKind::FrozenSensor).unwrap();
    assert!(message.starts_with("load stays at 777 for 150 steps from 1970-01-01T08:20:00Z"), "{message}");
    let dead = import_signals(|_, _, setpoint| (777.0, setpoint));
    assert!(find_warning(&dead, WarningKind::FrozenSensor).unwrap().starts_with("load never changes"));

    let outages = import_signals(|step, load, setpoint| (if step % 200 / 5 == 9 { 0.0 } else { load }, setpoint));
    assert!(
        find_warning(&outages, WarningKind::OutageZeros).unwrap().contains("15 values in 3 such periods are dropped")
    );

    let scripted = import_signals(|_, load, _| (load, 95.0));
    assert!(find_warning(&scripted, WarningKind::ConstantSetpoint).unwrap().contains("setpoint never varies"));
    let transition_counts = [&frozen, &dead, &outages, &scripted].map(|report| report.transition_count);
    assert_eq!(transition_counts, [599 - 151, 599, 599 - 3 * 6, 599]);
    assert!([frozen, dead, outages, scripted].iter().all(|report| report.warnings.len() == 1));
}

#[test]
fn equipment_that_is_often_off_keeps_its_zeros() {
    let report = import_signals(|step, load, setpoint| (if step % 100 < 40 { 0.0 } else { load }, setpoint));
    assert_eq!(report.transition_count, 599);
    assert!(find_warning(&report, WarningKind::OutageZeros).unwrap().contains("are kept"));
}

#[test]
fn outage_zeros_are_found_in_both_units_and_can_be_kept() {
    for (unit, usual, outage) in [("K", 300.0, "273.15"), ("degF", 80.0, "0")] {
        let format_cell =
            |step| if step / 4 == 8 { outage.into() } else { (usual + 0.1 * f64::from(step % 5)).to_string() };
        let lines: String = (0..60).map(|step| format!("{},{},1,80,-1\n", 300 * step, format_cell(step))).collect();
        let (text, format) = (format!("{HEADER}\n{lines}"), format!("columns.outdoor_temperature.unit = '{unit}'"));
        let (_, report) = import_file(&text, &format).unwrap();
        assert_eq!((report.transition_count, report.columns[0].suspect_count), (54, 4));
        assert!(find_warning(&report, WarningKind::OutageZeros).unwrap().contains(&format!("[{outage}]")));
        let (_, report) = import_file(&text, &format!("keep_suspect_values = true\n{format}")).unwrap();
        assert_eq!(report.transition_count, 59);
    }
}

/// Returns the rewards that are trained on, for 2,000 steps of a load and a reward column.
fn list_rewards(task: &str, get_values: impl Fn(usize) -> (f64, f64)) -> Vec<f32> {
    let lines = (0..2000).map(|step| format!("{},1,{},80,{}\n", 300 * step, get_values(step).0, get_values(step).1));
    let (log, _) = import_files(task, &[format!("{HEADER}\n{}", lines.collect::<String>())], "").unwrap();
    log.segments.iter().flat_map(|segment| segment.get_transition_rows()).map(|row| log.rewards[row]).collect()
}

#[test]
fn meter_faults_are_dropped() {
    let task = format!("{TASK}reward.expression = 'load - next(load)'");
    let read_meter = |step: usize| 10.0 + step as f64;
    let faults: [(&dyn Fn(usize) -> f64, usize); 5] = [
        (&read_meter, 0),
        (&|step| read_meter(step % 1000), 2),
        (&|step| read_meter(step) + if step < 1000 { 0.0 } else { 2000.0 }, 2),
        (&|step| if (5..8).contains(&step) { 0.0 } else { read_meter(step) }, 4),
        (&|step| read_meter(if (500..550).contains(&step) { 500 } else { step }), 51),
    ];
    for (read_faulty_meter, dropped_count) in faults {
        assert_eq!(list_rewards(&task, |step| (read_faulty_meter(step), 0.0)), vec![-1.0; 1999 - dropped_count]);
    }
    // A boiler that is idle, and a peak boiler that starts.
    let read_real_meter = |step: usize| 0.01 * step.max(300) as f64 + 4.0 * step.saturating_sub(1900) as f64;
    assert_eq!(list_rewards(&task, |step| (read_real_meter(step), 0.0)).len(), 1999);
}

#[test]
fn reward_spikes_are_dropped_and_lasting_costs_are_kept() {
    let find_lowest_reward = |steps: std::ops::Range<usize>, reward: f64| {
        let rewards =
            list_rewards(TASK, |step| (1.0, if steps.contains(&step) { reward } else { (step as f64).sin() - 2.0 }));
        (rewards.len(), rewards.into_iter().fold(0.0, f32::min).round())
    };
    assert_eq!(find_lowest_reward(700..701, -3.4e38), (1998, -3.0));
    assert_eq!(find_lowest_reward(700..702, -5000.0), (1997, -3.0));
    assert_eq!(find_lowest_reward(700..706, -5000.0), (1999, -5000.0));
    assert_eq!(find_lowest_reward(700..701, -400.0), (1999, -400.0));
    assert_eq!(find_lowest_reward(700..701, 400.0), (1998, -3.0));
}
