//! Advice on replayed logs and live streams.

use std::io::{BufReader, Read};

use pessimist_task::{Advice, Advisor, Coverage, LogBuilder, PolicyFunction, Task};

use crate::expressions::add_observation;
use crate::support::*;

/// Sets the setpoint to the last observation divided by ten.
fn select_actions<const OBSERVATION_COUNT: usize>(observations: &[f32]) -> Vec<f32> {
    observations.iter().skip(OBSERVATION_COUNT - 1).step_by(OBSERVATION_COUNT).map(|value| value / 10.0).collect()
}

/// The fleet has seen outdoor temperatures from -10 to 10, and anything else from 0 to 2000.
fn create_advisor(task: &str, format: &str, limits: &str) -> Advisor<'static> {
    let task = Task::parse_toml(&task.replace("min = 50, max = 120", "min = 0, max = 200")).unwrap();
    let count = task.observations.len();
    let coverage = Coverage::from_values(&[&[-10.0, 0.0, 0.0][..count], &[10.0, 2000.0, 2000.0][..count]].concat());
    let (format, limits) = (toml::from_str(format).unwrap(), toml::from_str(limits).unwrap());
    let policy: PolicyFunction = if count == 2 { &select_actions::<2> } else { &select_actions::<3> };
    Advisor::new(&task, &format, &limits, coverage, policy).unwrap()
}

fn summarize_advice(advice: impl IntoIterator<Item = Advice>) -> Vec<String> {
    let summarize =
        |advice: Advice| advice.outcome.map_or_else(|reason| reason, |answer| format!("{:.2}", answer.setpoints[0]));
    advice.into_iter().map(summarize).collect()
}

/// Also checks that the same text as a live stream gets the same advice.
fn collect_advice(advisor: &Advisor, text: &str) -> Vec<String> {
    let (_directory, paths) = write_files(&[text]);
    let replayed: Vec<_> = advisor.replay_log(&paths, |batch| batch).unwrap().flatten().collect();
    assert_eq!(advisor.follow_stream(text.as_bytes()).unwrap().collect::<Vec<_>>(), replayed);
    summarize_advice(replayed)
}

#[test]
fn advice_sees_the_same_derived_observations_as_import() {
    let task = add_observation("mean(load, 5) + lag(setpoint, 3) + hour_of_day");
    let times = (0..60).filter(|&step| step != 9).map(|step| jiff::Timestamp::from_second(1_729_983_600 + 300 * step));
    let text = create_indexed_csv(
        times.map(|time| time.unwrap().in_tz("Europe/Berlin").unwrap().strftime("%F %T").to_string()),
    );
    let format = "time_zone = 'Europe/Berlin'";
    let (log, _) = import_files(&task, &[&text], format).unwrap();
    let expected = (0..log.count_rows()).map(|row| format!("{:.2}", select_actions::<3>(log.get_observation(row))[0]));
    let (declined, answered): (Vec<_>, Vec<_>) = collect_advice(&create_advisor(&task, format, ""), &text)
        .into_iter()
        .partition(|text| text.starts_with("derived"));
    assert_eq!(answered, expected.collect::<Vec<_>>());
    assert_eq!(declined, ["derived needs 4 earlier steps"; 8]);
}

#[test]
fn a_replay_of_many_batches_keeps_the_order_of_its_rows() {
    let loads = (0..150_000).map(|step| (step, step % 1999));
    let rows: String = loads.clone().map(|(step, load)| format!("{},1,{load}\n", 300 * step)).collect();
    let advice = collect_advice(&create_advisor(TASK, "", ""), &format!("timestamp,outdoor_temperature,load\n{rows}"));
    assert!(advice.into_iter().eq(loads.map(|(_, load)| format!("{:.2}", load as f32 / 10.0))));
}

#[test]
fn setpoints_respect_limits_and_ramps_in_the_plants_units() {
    assert_eq!(
        collect_advice(&create_advisor(TASK, "", "setpoint = { min = 86, max = 125 }"), CLEAN_CSV),
        ["120.05", "125.00", "90.00", "86.00"]
    );
    let ramp = "setpoint = { max = 82, ramp_per_hour = 12 }";
    assert_eq!(collect_advice(&create_advisor(TASK, "", ramp), CLEAN_CSV), ["81.00", "81.00", "82.00", "80.00"]);

    let text = "timestamp,outdoor_temperature,load,setpoint\n0,1,1000,211\n300,1,600,210\n";
    let advisor = create_advisor(TASK, "columns.setpoint.unit = 'degF'", "setpoint.ramp_per_hour = 24");
    assert_eq!(collect_advice(&advisor, text), ["212.00", "209.00"]);
}

#[test]
fn a_ramp_without_a_reachable_setpoint_is_declined() {
    let advisor = create_advisor(TASK, "", "setpoint = { max = 90, ramp_per_hour = 12 }");
    let reasons = collect_advice(&advisor, &format!("{HEADER}\n0,1,900,,\n9000,1,900,110,\n"));
    assert!(reasons[0].contains("current value is unknown") && reasons[1].contains("too far outside"), "{reasons:?}");
}

#[test]
fn unseen_and_unusable_states_are_declined() {
    let text = "timestamp,outdoor_temperature,load\n0,10.5,900\n300,25,900\n600,99,900\n900,1,Bad\n1200,,900\n";
    let expected = [
        "90.00",
        "outdoor_temperature is 25, outside what the fleet has seen (-10 to 10)",
        "outdoor_temperature is outside the task's range",
        "load has no valid reading",
        "outdoor_temperature is missing",
    ];
    assert_eq!(collect_advice(&create_advisor(TASK, "", ""), text), expected);
}

#[test]
fn a_stream_continues_after_an_unreadable_line() {
    let advisor = create_advisor(TASK, "", "");
    let csv = "timestamp,outdoor_temperature,load\n0,\"1,900\nnoon,1,900\n\n600,1,900";
    let json = "{\"load\": 800\n{\"timestamp\": \"x1\", \"load\": 9}\n{\"outdoor_temperature\": 1.5, \"load\": 900}\n";
    for text in [csv, json] {
        let answers = summarize_advice(advisor.follow_stream(text.as_bytes()).unwrap());
        assert!(answers[..2].iter().all(|reason| reason.starts_with("standard input, line")), "{answers:?}");
        assert_eq!(answers[2..], ["90.00"]);
    }
}

#[test]
fn a_row_is_answered_before_the_next_arrives() {
    struct BlockingInput;
    impl Read for BlockingInput {
        fn read(&mut self, _: &mut [u8]) -> std::io::Result<usize> {
            panic!("a live stream would block here")
        }
    }
    let advisor = create_advisor(TASK, "", "");
    for text in ["timestamp,outdoor_temperature,load\r\n0,1,900\r\n", "{\"outdoor_temperature\": 1, \"load\": 900}\n"] {
        let advice = advisor.follow_stream(BufReader::new(text.as_bytes().chain(BlockingInput))).unwrap();
        assert_eq!(summarize_advice(advice.take(1)), ["90.00"]);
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
    let fleet = Coverage::compute_union(&[summarize_site(0.0), summarize_site(-8.0)]).unwrap();
    let fleet = Coverage::from_json(&fleet.to_json(), 2).unwrap();
    let find_index = |observation: [f32; 2]| fleet.find_unseen_value(&observation).map(|(index, ..)| index);
    assert_eq!(
        [[-8.0, 512.0], [10.0, 512.0], [12.0, 512.0], [0.0, 4000.0]].map(find_index),
        [None, None, Some(0), Some(1)]
    );
}
