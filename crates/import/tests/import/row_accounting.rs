//! Every input row is used with its own values, or counted under a reason.

use pessimist_import::{DroppedTransitions, SkippedRows};
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;

use crate::support::*;

/// Returns the lines for the sample at `seconds`, whose load is that time in minutes. Most values of `fault` stand for none.
fn format_lines(seconds: i64, series: &str, fault: u8) -> Vec<String> {
    let (time, load) = (START_SECONDS + seconds, seconds / 60);
    let format_line = |outdoor: &str| format!("{time},{series},{outdoor},{load},80,-1");
    let line = format_line(&(load % 7).to_string());
    match fault {
        0 | 1 => Vec::new(),
        2 => vec![line.clone(), line],
        3 => vec![format!("{time},{series},1")],
        4 => vec![line, format!("Total,{series},1,2,3,4")],
        5 => vec![format!("{time},,1,{load},80,-1")],
        6 => vec![format_line("")],
        7 => vec![format_line("Bad")],
        8 => vec![format_line("900")],
        _ => vec![line],
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, max_shrink_iters: 50, ..Default::default() })]

    #[test]
    fn every_row_is_used_or_counted(
        interval_seconds in select(&[60, 150, 300][..]),
        phase_seconds in select(&[0, 47, 120][..]),
        faults in prop::collection::vec(0..90_u8, 100..300),
        series_count in 1..3_usize,
        file_count in 1..4_usize,
        is_reversed: bool,
    ) {
        let samples = faults.iter().enumerate().map(|(index, &fault)| {
            let seconds = phase_seconds + interval_seconds * (index / series_count) as i64;
            format_lines(seconds, ["a", "b"][index % series_count], fault)
        });
        let mut lines: Vec<_> = samples.flatten().collect();
        if is_reversed {
            lines.reverse();
        }
        let format_file = |lines: &[String]| format!("timestamp,series,outdoor_temperature,load,setpoint,reward\n{}\n", lines.join("\n"));
        let files: Vec<_> = lines.chunks(lines.len().div_ceil(file_count)).map(format_file).collect();
        let (log, report) = import_files(TASK, &files, "reward_aggregation = 'mean'").unwrap();

        let SkippedRows { not_data, other_tag, duplicate, daylight_saving, between_steps, before_equipment_change } =
            report.skipped_rows;
        let skipped_count = not_data + other_tag + duplicate + daylight_saving + between_steps + before_equipment_change;
        let DroppedTransitions { gap, history, not_running, missing_value, invalid_value, out_of_range } =
            report.dropped_transitions;
        let dropped_count = gap + history + not_running + missing_value + invalid_value + out_of_range;
        assert_eq!(report.row_count, lines.len());
        // The last row of each series starts no transition.
        assert_eq!(skipped_count + dropped_count + report.transition_count + series_count, lines.len());

        for segment in &log.segments {
            let start_seconds = segment.start_microseconds / 1_000_000 - START_SECONDS;
            // A step starts later in its cell only if the earlier rows are missing.
            for earlier_seconds in (start_seconds - start_seconds % 300..start_seconds).filter(|_| phase_seconds == 0) {
                let prefix = format!("{},{},{}", START_SECONDS + earlier_seconds, log.series_names[segment.series_index], earlier_seconds / 60 % 7);
                assert!(!lines.contains(&format!("{prefix},{},80,-1", earlier_seconds / 60)), "{start_seconds}");
            }
            for (row, seconds) in segment.get_rows().zip((start_seconds..).step_by(300)) {
                assert_eq!(log.get_observation(row), [seconds / 60 % 7, seconds / 60].map(|value| value as f32));
            }
        }
    }
}
