//! A feed with gaps, damaged lines and late lines gives the steps that a replay of the same lines does.

use std::collections::BTreeMap;

use pessimist_import::Row;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::rows::{create_reader, read_file_rows};

const TASK: &str = r#"
name = "faults"
step_seconds = 300
discount = 0.99
inputs = [{ name = "pressure", min = 0, max = 10 }]
observations = [{ name = "load", min = 0, max = 5000 }, { name = "price", min = 0, max = 999 }]
actions = [{ name = "setpoint", min = 50, max = 120 }]
constraints = [{ name = "customer", expression = "pressure", min = 0.5 }]
"#;
const CONFIG: &str = "signals.max_gap_seconds = 900
    [format.columns]
    price.hold_seconds = 86400
    pressure.hold_seconds = 86400
    setpoint.hold_seconds = 86400";
const STEP_COUNT: usize = 200;

#[derive(Clone, Copy, Debug)]
enum Event {
    Nothing,
    NewPrice,
    /// The line of a new price keeps this many bytes.
    TruncatedPrice(usize),
    TruncatedLoad,
    /// This many steps have no lines.
    Gap(usize),
}

fn generate_event() -> impl Strategy<Value = Event> {
    prop_oneof![
        60 => Just(Event::Nothing),
        10 => Just(Event::NewPrice),
        1 => (3..27_usize).prop_map(Event::TruncatedPrice),
        1 => Just(Event::TruncatedLoad),
        2 => (1..8_usize).prop_map(Event::Gap),
    ]
}

fn format_line(seconds: usize, tag: &str, value: impl std::fmt::Display) -> String {
    format!("{tag},{},{value}\n", jiff::Timestamp::from_second(1_700_000_100 + seconds as i64).unwrap())
}

fn format_feed(events: &[Event]) -> String {
    let (mut text, mut next_step) = (String::from("tag,timestamp,value\n"), 0);
    for (step, &event) in [Event::NewPrice].iter().chain(events).enumerate() {
        let [price, load] =
            [("price", step), ("load", 100 + step)].map(|(tag, value)| format_line(300 * step, tag, value));
        let others = format_line(300 * step, "pressure", 2) + &format_line(300 * step, "setpoint", 80);
        text += &match event {
            _ if step < next_step => continue,
            Event::Nothing => others + &load,
            Event::NewPrice => others + &price + &load,
            Event::TruncatedPrice(length) => format!("{others}{}\n{load}", &price[..length]),
            Event::TruncatedLoad => format!("{others}{}\n", &load[..25]),
            Event::Gap(count) => {
                next_step = step + count;
                continue;
            }
        };
    }
    text
}

fn follow_feed(config: &str, text: &str) -> Vec<Row> {
    create_reader(TASK, config).follow_stream(text.as_bytes()).unwrap().flatten().collect()
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 100,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        max_shrink_iters: 500,
        ..ProptestConfig::default()
    })]

    #[test]
    fn gaps_and_damaged_lines_end_the_same_holds_as_in_a_replay(
        events in prop::collection::vec(generate_event(), STEP_COUNT)
    ) {
        // A replay refuses a file with many damaged lines.
        let text = format_feed(&[&events[..], &[Event::Nothing; 3 * STEP_COUNT]].concat());
        let describe_rows = |rows: Vec<Row>| -> BTreeMap<_, _> {
            rows.iter().map(|row| (row.timestamp, format!("{:?}", row.observation))).collect()
        };
        let expected = describe_rows(read_file_rows(&create_reader(TASK, CONFIG), &text));
        let actual = describe_rows(follow_feed(CONFIG, &text));
        prop_assert_eq!(actual.len(), expected.len());
        for (actual, expected) in actual.iter().zip(&expected) {
            prop_assert_eq!(actual, expected);
        }
    }

    #[test]
    fn each_violation_is_reported_once_however_late_or_often_its_lines_arrive(
        delay_seconds in 0..3000_usize,
        resend_seconds in prop::option::of(1..3000_usize),
        start_seconds in 10..140_usize,
        duration_seconds in 10..140_usize,
        is_setpoint_held: bool,
    ) {
        let mut lines = vec![(0, format_line(0, "pressure", 2) + &format_line(0, "price", 1))];
        for time in (0..60 * 300).step_by(300) {
            lines.push((time, format_line(time, "setpoint", 80) + &format_line(time, "load", time / 10)));
        }
        for step in [12, 24, 36] {
            let start = 300 * step + start_seconds;
            for (time, value) in [(start, 0.1), (start + duration_seconds, 2.0)] {
                // The link sends a step's lines together.
                let arrival_time = start + duration_seconds + delay_seconds;
                for delay in [0].into_iter().chain(resend_seconds) {
                    lines.push((arrival_time + delay, format_line(time, "pressure", value)));
                }
            }
        }
        lines.sort_by_key(|line| line.0);
        let text: String = ["tag,timestamp,value\n"].into_iter().chain(lines.iter().map(|line| &*line.1)).collect();
        let config = if is_setpoint_held { CONFIG } else { CONFIG.rsplit_once('\n').unwrap().0 };
        let rows = follow_feed(config, &text);
        let count = rows.iter().filter(|row| row.violation.is_some() || row.earlier_violation.is_some()).count();
        prop_assert_eq!(count, 3);
    }
}

#[test]
fn a_refused_line_or_a_truncated_json_line_ends_the_hold_of_its_tag() {
    let format_object = |step: usize, tag: &str, value: &str| {
        format!("{{\"tag\": {tag:?}, \"timestamp\": {}, \"value\": {value}}}\n", 1_700_000_100 + 300 * step)
    };
    for (line, expected) in [
        (format_object(2, "price", "7"), "7"),
        (format_object(2, "price", "7").replace('}', ""), "NaN"),
        ("{\"tag\": \"pri\n".into(), "NaN"),
        (format_object(2, "load", "7").replace('}', ""), "5"),
        ("reconnected\n".into(), "5"),
        ("{\"tag\": \"price\", \"timestamp\": \"01/02/2023 10:00\", \"value\": 7}\n".into(), "NaN"),
    ] {
        let mut lines: Vec<_> = (0..9).map(|step| format_object(step, "load", "100")).collect();
        lines.insert(2, line.clone());
        let rows = follow_feed(CONFIG, &(format_object(0, "price", "5") + &lines.concat()));
        assert_eq!(rows.last().unwrap().observation[1].to_string(), expected, "{line}");
    }
}
