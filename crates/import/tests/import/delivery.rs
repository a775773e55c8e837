//! The steps depend on the readings and the contracts, but not on how the readings are delivered.

use std::collections::BTreeMap;
use std::io::{BufReader, Read};

use pessimist_import::{PlantConfig, Row, RowReader, import_log};
use pessimist_task::{Log, Task};
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;

use crate::support::write_files;

const TASK: &str = r#"
name = "delivery"
step_seconds = 300
discount = 0.99
inputs = [{ name = "meter", min = 0, max = 1e9 }]
observations = [
    { name = "outdoor", min = -40, max = 45 },
    { name = "load", min = 0, max = 5000 },
    { name = "trend", min = -9000, max = 9000, expression = "mean(load, 3) - lag(outdoor, 4)" },
]
actions = [{ name = "setpoint", min = 50, max = 120 }]
constraints = [{ name = "capacity", expression = "load", max = 950 }]
reward.expression = "meter - next(meter)"
"#;
const TAGS: [&str; 4] = ["outdoor", "load", "setpoint", "meter"];
const START_SECONDS: i64 = 1_700_000_100;
const STEP_COUNT: i64 = 90;

#[derive(Clone, Debug)]
struct Delivery {
    interval_seconds: i64,
    meter_interval_seconds: i64,
    is_long: bool,
    /// The sensor `outdoor` freezes in these steps.
    frozen_steps: std::ops::Range<i64>,
    gap_steps: std::ops::Range<i64>,
    values: Vec<u16>,
    /// Selects the orders, the cuts and what is resent.
    choices: Vec<usize>,
}

prop_compose! {
    fn generate_delivery()(
        interval_seconds in select(&[60, 100, 150, 300][..]),
        meter_interval_seconds in select(&[300, 900, 3600][..]),
        is_long: bool,
        (frozen_start, frozen_length) in (0..STEP_COUNT, select(&[0, 20][..])),
        (gap_start, gap_length) in (20..STEP_COUNT, select(&[0, 1, 7][..])),
        values in prop::collection::vec(0..1000_u16, 101),
        choices in prop::collection::vec(0..1000_usize, 97),
    ) -> Delivery {
        let (frozen_steps, gap_steps) = (frozen_start..frozen_start + frozen_length, gap_start..gap_start + gap_length);
        Delivery { interval_seconds, meter_interval_seconds, is_long, frozen_steps, gap_steps, values, choices }
    }
}

/// Returns at most the next of its sizes in each read.
struct ChunkedInput<'a>(&'a [u8], std::iter::Cycle<std::slice::Iter<'a, usize>>);

impl Read for ChunkedInput<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        let length = buffer.len().min(1 + self.1.next().unwrap() % 50);
        self.0.read(&mut buffer[..length])
    }
}

impl Delivery {
    fn get_choice(&self, index: usize) -> usize {
        self.choices[index % self.choices.len()]
    }

    fn parse_files(&self) -> (Task, PlantConfig) {
        let config = format!(
            "[signals]\ngrid_offset_seconds = 0\n[signals.columns]
            outdoor = {{ kind = 'sample', max_constant_seconds = 3000 }}
            load = {{ kind = 'sample', max_constant_seconds = 0 }}
            meter = {{ kind = 'counter', interval_seconds = {}, max_constant_seconds = 20000, max_increase = 1e6 }}",
            self.meter_interval_seconds
        );
        (Task::parse_toml(TASK).unwrap(), toml::from_str(&config).unwrap())
    }

    /// Returns the lines of each timestamp.
    fn list_samples(&self) -> Vec<Vec<String>> {
        let format_sample = |elapsed: i64| {
            let get_value = |index: i64| i64::from(self.values[index as usize % self.values.len()]);
            let meter_seconds = elapsed - elapsed % self.meter_interval_seconds;
            let outdoor = if self.frozen_steps.contains(&(elapsed / 300)) { 7 } else { get_value(elapsed) % 40 };
            let values = [
                outdoor,
                get_value(elapsed + 1),
                60 + get_value(elapsed / 300) % 50,
                meter_seconds + get_value(meter_seconds) % 200,
            ];
            match self.is_long {
                true => TAGS
                    .iter()
                    .zip(values)
                    .map(|(tag, value)| format!("{},{tag},{value}\n", START_SECONDS + elapsed))
                    .collect(),
                false => {
                    vec![format!("{},{}\n", START_SECONDS + elapsed, values.map(|value| value.to_string()).join(","))]
                }
            }
        };
        let times = (0..300 * STEP_COUNT).step_by(self.interval_seconds as usize);
        times.filter(|elapsed| !self.gap_steps.contains(&(elapsed / 300))).map(format_sample).collect()
    }

    fn format_text(&self, samples: &[Vec<String>]) -> String {
        let header = if self.is_long { "tag,value".into() } else { TAGS.join(",") };
        format!("timestamp,{header}\n{}", samples.concat().concat())
    }

    /// Rotates the lines of each timestamp, and follows some with a copy of up to 30 earlier timestamps.
    fn disturb_samples(&self, samples: &[Vec<String>]) -> Vec<Vec<String>> {
        let mut disturbed = Vec::new();
        for (index, lines) in samples.iter().enumerate() {
            let mut lines = lines.clone();
            let rotation = self.get_choice(index) % lines.len();
            lines.rotate_left(rotation);
            disturbed.push(lines);
            if self.get_choice(index + 1) < 100 {
                let start = index.saturating_sub(self.get_choice(index + 2) % 30);
                disturbed.extend_from_slice(&samples[start..=index.min(start + self.get_choice(index + 3) % 30)]);
            }
        }
        disturbed
    }

    fn import_parts(&self, parts: &[&[Vec<String>]]) -> Log {
        let ((task, plant), texts) = (self.parse_files(), parts.iter().map(|part| self.format_text(part)));
        let (_directory, paths) = write_files(&texts.collect::<Vec<_>>());
        import_log(&task, &paths, &plant).unwrap().0
    }

    fn create_reader(&self) -> RowReader {
        let (task, plant) = self.parse_files();
        RowReader::new(&task, &plant).unwrap()
    }

    fn follow_samples(&self, reader: &RowReader, samples: &[Vec<String>]) -> Vec<Row> {
        let text = self.format_text(samples);
        reader
            .follow_stream(BufReader::new(ChunkedInput(text.as_bytes(), self.choices.iter().cycle())))
            .unwrap()
            .map(Result::unwrap)
            .collect()
    }
}

/// Returns what a supervisor takes from `rows`, by step: the first row, and the first settled reward.
fn collect_steps(rows: &[Row], first_step: i64) -> (BTreeMap<i64, String>, BTreeMap<i64, f32>) {
    let (mut first_rows, mut rewards) = (BTreeMap::new(), BTreeMap::new());
    for row in rows.iter().rev() {
        first_rows.insert(row.step_index, format!("{:?}", Row { settled_rewards: Vec::new(), ..row.clone() }));
        rewards.extend(row.settled_rewards.iter().copied());
    }
    (first_rows.split_off(&first_step), rewards.split_off(&first_step))
}

#[track_caller]
fn assert_steps_equal(actual_rows: &[Row], expected_rows: &[Row], first_step: i64) {
    let [actual, expected] = [actual_rows, expected_rows].map(|rows| collect_steps(rows, first_step));
    actual.0.iter().zip(&expected.0).for_each(|(actual, expected)| assert_eq!(actual, expected));
    assert_eq!((actual.0.len(), actual.1), (expected.0.len(), expected.1));
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 48,
        rng_seed: RngSeed::Fixed(2),
        failure_persistence: None,
        max_shrink_iters: 0,
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_log_is_the_same_in_any_files_that_overlap_in_any_order(delivery in generate_delivery()) {
        let samples = delivery.list_samples();
        let mut cuts: Vec<_> = (0..4).map(|index| delivery.get_choice(index) % samples.len()).chain([0, samples.len()]).collect();
        cuts.sort();
        cuts.dedup();
        let extend_part = |cut: &[usize]| &samples[cut[0].saturating_sub(delivery.get_choice(cut[0]) % 9)..cut[1]];
        let mut parts: Vec<_> = cuts.windows(2).map(extend_part).map(|part| delivery.disturb_samples(part)).collect();
        let rotation = delivery.get_choice(5) % parts.len();
        parts.rotate_left(rotation);
        parts[0].reverse();
        let expected = delivery.import_parts(&[&samples]);
        assert!(expected.count_transitions() > 8);
        let actual = delivery.import_parts(&parts.iter().map(Vec::as_slice).collect::<Vec<_>>());
        assert_eq!(format!("{actual:?}"), format!("{expected:?}"));
    }

    #[test]
    fn a_feed_gives_the_same_steps_if_it_resends_and_reorders_lines(delivery in generate_delivery()) {
        let samples = delivery.list_samples();
        let [actual, expected] =
            [&delivery.disturb_samples(&samples), &samples].map(|samples| delivery.follow_samples(&delivery.create_reader(), samples));
        // The first row is answered before the feed has shown that it sends a setpoint.
        assert_steps_equal(&actual, &expected, START_SECONDS / 300 + 1);
    }

    #[test]
    fn a_feed_settles_the_rewards_of_its_log(delivery in generate_delivery()) {
        let samples = delivery.list_samples();
        let (log, rewards) = (delivery.import_parts(&[&samples]), collect_steps(&delivery.follow_samples(&delivery.create_reader(), &samples), 0).1);
        for row in log.segments.iter().flat_map(|segment| segment.start_row..segment.end_row - 1) {
            let step_index = (log.timestamps[row + 1] / 1_000_000 + 3).div_euclid(300) - 1;
            assert_eq!(rewards.get(&step_index), Some(&log.rewards[row]), "{step_index}");
        }
    }

    #[test]
    fn a_restarted_feed_gives_the_same_steps_after_it_resends_two_hours(delivery in generate_delivery()) {
        let (samples, reader) = (delivery.list_samples(), delivery.create_reader());
        let restart_index = 1 + delivery.get_choice(0) % (samples.len() - 1);
        let restart_step = delivery.follow_samples(&reader, &samples[..restart_index]).last().unwrap().step_index + 1;
        let (history, restarted_reader) = (serde_json::to_string(&reader.get_sensor_history()).unwrap(), delivery.create_reader());
        restarted_reader.set_sensor_history(serde_json::from_str(&history).unwrap());
        let resent_samples = &samples[restart_index.saturating_sub(7200 / delivery.interval_seconds as usize)..];
        let actual = delivery.follow_samples(&restarted_reader, resent_samples);
        assert_steps_equal(&actual, &delivery.follow_samples(&delivery.create_reader(), &samples), restart_step);
    }
}
