//! Missing, invalid and out-of-range values.

use pessimist_task::{DroppedTransitions, ImportReport, WarningKind};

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
        CLEAN_CSV.replace("2024-03-14T10:05:00Z", "canary 4711"),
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
    // A load that falls to zero smoothly and rests there, and one that is switched.
    assert_eq!(import_signals(|_, load, setpoint| ((load - 1100.0).max(0.0), setpoint)).warnings, []);
    assert_eq!(import_signals(|step, _, setpoint| ((step / 100 % 3) as f32, setpoint)).warnings, []);
}

#[test]
fn suspect_signals_get_a_warning() {
    let frozen =
        import_signals(|step, load, setpoint| (if (100..250).contains(&step) { 777.0 } else { load }, setpoint));
    let message = find_warning(&frozen, WarningKind::FrozenSensor).unwrap();
    assert!(message.starts_with("load stays at 777 for 150 steps from 1970-01-01T08:20:00Z"), "{message}");
    let dead = import_signals(|_, _, setpoint| (777.0, setpoint));
    assert!(find_warning(&dead, WarningKind::FrozenSensor).unwrap().starts_with("load never changes"));

    let outages = import_signals(|step, load, setpoint| (if step % 200 / 5 == 9 { 0.0 } else { load }, setpoint));
    assert!(find_warning(&outages, WarningKind::OutageZeros).unwrap().contains("3 such jumps"));

    let scripted = import_signals(|_, load, _| (load, 95.0));
    assert!(find_warning(&scripted, WarningKind::ConstantSetpoint).unwrap().contains("setpoint never varies"));
    assert!([frozen, dead, outages, scripted].iter().all(|report| report.warnings.len() == 1));
}

#[test]
fn a_meter_reset_in_the_reward_gets_a_warning() {
    let task = format!("{TASK}reward.expression = 'load - next(load)'");
    let import_meter = |reset_step: usize| {
        let lines = (0..2000).map(|step| {
            let reading = if step < reset_step { 4000.0 } else { 0.0 } + 0.1 * step as f64 + 0.01 * (step % 2) as f64;
            format!("{},1,{reading},80,0\n", 300 * step)
        });
        import_files(&task, &[format!("{HEADER}\n{}", lines.collect::<String>())], "").unwrap().1
    };
    assert_eq!(find_warning(&import_meter(2000), WarningKind::RewardSpike), None);
    let report = import_meter(1000);
    let message = find_warning(&report, WarningKind::RewardSpike).unwrap();
    assert!(message.starts_with("reward jumps by 4000") && message.contains("1970-01-04T11:"), "{message}");
}
