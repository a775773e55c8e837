//! The same readings give the same rows in import, a replay, a live feed and the values that `control` pushes, also
//! with gaps, damaged and late lines, a restart and a task change.

use std::collections::BTreeMap;

use pessimist_import::{Row, RowReader, import_log};
use pessimist_task::{Log, Task};
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;

use crate::live_feeds::{REPEATED_HOUR_SECONDS, format_local_time};
use crate::rows::read_file_rows;
use crate::support::write_files;

const TASK: &str = r#"
name = "agreement"
step_seconds = STEP
discount = 0.99
running = "load > 0"
observations = [
    { name = "outdoor", min = -40, max = 45 },
    { name = "load", min = 0, max = 5000 },
    { name = "trend", min = -9000, max = 9000, expression = "mean(load, 3) - lag(outdoor, 4) + hour_of_day" },
    { name = "previous_setpoint", min = 50, max = 120, expression = "lag(setpoint, 1)" },
]
actions = [{ name = "setpoint", min = 50, max = 120 }]
constraints = [{ name = "capacity", expression = "load", max = 950 }]
"#;
const TAGS: [&str; 4] = ["outdoor", "load", "setpoint", "reward"];
const STEP_COUNT: i64 = 48;
/// A restarted feed first repeats this many steps: the task's lag, and the longest interval between rows.
const HISTORY_STEP_COUNT: i64 = 4 + 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Layout {
    Wide,
    Long,
    JsonLines,
}

#[derive(Clone, Copy, Debug)]
enum TimeFormat {
    UnixSeconds,
    Local,
    SpreadsheetDays,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Hold {
    Nothing,
    Setpoint,
    Everything,
}

#[derive(Clone, Debug)]
struct Feed {
    step_seconds: i64,
    interval_seconds: i64,
    start_seconds: i64,
    layout: Layout,
    time_format: TimeFormat,
    hold: Hold,
    is_reward_summed: bool,
    /// Selects the values, and which are `Bad`.
    samples: Vec<u16>,
    /// The plant sends nothing in these steps.
    gap: std::ops::Range<i64>,
    restart_step: i64,
    /// The process before the restart has a task with another lag and no constraint.
    has_task_change: bool,
    /// A line that is cut inside its timestamp precedes this step's first row.
    damaged_step: Option<i64>,
    /// The previous two rows arrive again after each row of this step.
    late_step: Option<i64>,
}

prop_compose! {
    fn generate_feed()(
        step_seconds in select(&[300, 900, 3600][..]),
        (row_count, step_count) in select(&[(1, 1), (1, 1), (2, 1), (5, 1), (1, 2), (1, 3)][..]),
        phase_seconds in select(&[0, 47][..]),
        layout in select(&[Layout::Wide, Layout::Long, Layout::JsonLines][..]),
        time_format in select(&[TimeFormat::UnixSeconds, TimeFormat::Local, TimeFormat::SpreadsheetDays][..]),
        hold in select(&[Hold::Nothing, Hold::Setpoint, Hold::Everything][..]),
        is_reward_summed: bool,
        samples in prop::collection::vec(0..1000_u16, 251),
        gap_length in select(&[0, 6][..]),
        restart_step in 1..STEP_COUNT,
        has_task_change: bool,
        damaged_step in prop::option::of(1..STEP_COUNT),
        // Only a later row tells a resend from a clock reset.
        late_step in prop::option::of(1..STEP_COUNT - 3),
    ) -> Feed {
        let hold = if step_count > 1 { Hold::Everything } else { hold };
        // Import moves held rows to the grid, whereas a wide live row is answered at its own time.
        let phase_seconds = if hold == Hold::Everything { 0 } else { phase_seconds };
        let mut feed = Feed {
            step_seconds,
            interval_seconds: step_seconds * step_count / row_count,
            // Import skips a lone row in the repeated hour, so a feed that is slower than hourly starts after it.
            start_seconds: REPEATED_HOUR_SECONDS + phase_seconds
                + if step_seconds * step_count > 3600 { 86_400 } else { -12 * step_seconds },
            layout,
            time_format,
            hold,
            is_reward_summed: is_reward_summed && step_count == 1,
            samples,
            gap: 36..36 + gap_length,
            restart_step,
            has_task_change,
            damaged_step,
            late_step,
        };
        // Around the repeated hour, the local time of a late line, or of a hold's end, is ambiguous.
        let is_local = !matches!(time_format, TimeFormat::UnixSeconds);
        let is_clear = |&step: &i64| !is_local || !(step - 9..=step).any(|step| feed.is_ambiguous(step));
        (feed.late_step, feed.damaged_step) =
            (late_step.filter(is_clear), damaged_step.filter(|step| hold == Hold::Nothing || is_clear(step)));
        feed
    }
}

impl Feed {
    fn create_reader(&self) -> (Task, pessimist_import::PlantConfig, RowReader) {
        self.create_task_reader(TASK)
    }

    fn create_task_reader(&self, task_text: &str) -> (Task, pessimist_import::PlantConfig, RowReader) {
        let task = Task::parse_toml(&task_text.replace("STEP", &self.step_seconds.to_string())).unwrap();
        let hold_seconds = self.interval_seconds.max(self.step_seconds);
        let hold = match self.hold {
            Hold::Nothing => String::new(),
            Hold::Setpoint => format!("columns.setpoint.hold_seconds = {hold_seconds}"),
            Hold::Everything => format!("hold_seconds = {hold_seconds}"),
        };
        let aggregation = if self.is_reward_summed { "sum" } else { "mean" };
        let config = format!("[format]\ntime_zone = 'Europe/Berlin'\nreward_aggregation = '{aggregation}'\n{hold}");
        // A stream's first whole day could also be a second.
        let needs_unit = matches!(self.time_format, TimeFormat::SpreadsheetDays);
        let unit = if needs_unit { "\ntimestamp_unit = 'spreadsheet_days'" } else { "" };
        let plant = toml::from_str(&(config + unit)).unwrap();
        let reader = RowReader::new(&task, &plant).unwrap();
        (task, plant, reader)
    }

    fn format_time(&self, elapsed_seconds: i64) -> String {
        let seconds = self.start_seconds + elapsed_seconds;
        let local_time = format_local_time(seconds);
        match self.time_format {
            TimeFormat::UnixSeconds => seconds.to_string(),
            TimeFormat::Local => local_time,
            TimeFormat::SpreadsheetDays => {
                let local_seconds = format!("{local_time}Z").parse::<jiff::Timestamp>().unwrap().as_second();
                (25_569.0 + local_seconds as f64 / 86_400.0).to_string()
            }
        }
    }

    /// Returns the cells of a log's row, whose setpoint and reward follow its sensors.
    fn list_cells(&self, elapsed_seconds: i64) -> [String; 4] {
        let get_sample = |index: i64| self.samples[index.rem_euclid(self.samples.len() as i64) as usize];
        let row = elapsed_seconds.div_euclid(self.interval_seconds);
        let decision = elapsed_seconds.div_euclid(self.interval_seconds.max(self.step_seconds));
        [
            if get_sample(3 * row) < 20 { "Bad".into() } else { (get_sample(3 * row) % 40).to_string() },
            get_sample(3 * row + 1).saturating_sub(20).to_string(),
            (60 + get_sample(7 * decision) % 50).to_string(),
            format!("-{}", 1 + get_sample(3 * row + 2) % 8),
        ]
    }

    /// A live row carries the setpoint and the reward of the interval that it ends.
    fn format_text(&self, steps: std::ops::Range<i64>, is_live: bool) -> String {
        let mut text = match self.layout {
            Layout::Long => "timestamp,tag,value\n".into(),
            Layout::JsonLines if is_live => String::new(),
            _ => format!("timestamp,{}\n", TAGS.join(",")),
        };
        let mut sent_rows = Vec::<String>::new();
        for elapsed in (0..STEP_COUNT * self.step_seconds).step_by(self.interval_seconds as usize) {
            let step = elapsed / self.step_seconds;
            if !steps.contains(&step) || self.gap.contains(&step) {
                // A much older row may be a clock reset, which `delivery.rs` covers.
                sent_rows.clear();
                continue;
            }
            let (time, mut cells) = (self.format_time(elapsed), self.list_cells(elapsed));
            if is_live {
                cells[2..].clone_from_slice(&self.list_cells(elapsed - self.interval_seconds)[2..]);
            }
            let pairs = TAGS.into_iter().zip(&cells);
            let lines: String = match self.layout {
                Layout::Long if self.restart_step % 2 == 0 => {
                    pairs.map(|(tag, cell)| format!("{time},{tag},{cell}\n")).collect()
                }
                Layout::Long => pairs.rev().map(|(tag, cell)| format!("{time},{tag},{cell}\n")).collect(),
                Layout::JsonLines if is_live => {
                    let members: String = pairs.map(|(tag, cell)| format!(", {tag:?}: {cell:?}")).collect();
                    format!("{{\"timestamp\": {time:?}{members}}}\n")
                }
                _ => format!("{time},{}\n", cells.join(",")),
            };
            if self.damaged_step.is_some_and(|damaged| elapsed == damaged * self.step_seconds) {
                text += &format!("{}\n", &lines[..4]);
            }
            text += &lines;
            if self.late_step == Some(step) {
                text += &sent_rows[sent_rows.len().saturating_sub(2)..].concat();
            }
            sent_rows.push(lines);
        }
        text
    }

    /// Follows the live feed of `steps`, in which only a damaged or a late line may be declined.
    fn read_valid_rows(&self, reader: &RowReader, steps: std::ops::Range<i64>) -> Vec<Row> {
        let has_fault = self.damaged_step.into_iter().chain(self.late_step).any(|step| steps.contains(&step));
        let text = self.format_text(steps, true);
        let results = reader.follow_stream(text.as_bytes()).unwrap();
        results.filter(|result| result.is_ok() || !has_fault).map(Result::unwrap).collect()
    }

    /// Pushes the readings of each step's start, with the previous step's setpoint and reward, as `control` does.
    fn push_rows(&self) -> Vec<Row> {
        let (.., mut reader) = self.create_reader();
        let push_row = |step: i64| {
            let elapsed = step * self.step_seconds;
            let [cells, previous_cells] = [elapsed, elapsed - self.step_seconds].map(|time| self.list_cells(time));
            let values =
                cells[..2].iter().chain(&previous_cells[2..]).map(|cell| cell.parse().unwrap_or(f64::INFINITY));
            let timestamp = jiff::Timestamp::from_second(self.start_seconds + elapsed).unwrap();
            reader.push_values(timestamp, "", &TAGS.into_iter().zip(values).collect::<Vec<_>>())
        };
        (0..STEP_COUNT).filter(|step| !self.gap.contains(step)).map(push_row).collect()
    }

    /// Returns the first step that the restarted feed sends. It needs two lines before the repeated hours to date them.
    fn find_history_start(&self) -> i64 {
        (0..=self.restart_step - HISTORY_STEP_COUNT).rev().find(|&step| !self.is_ambiguous(step)).unwrap_or(0)
    }

    fn is_ambiguous(&self, step: i64) -> bool {
        (1 - 2 * self.interval_seconds..7200)
            .contains(&(self.start_seconds + step * self.step_seconds - REPEATED_HOUR_SECONDS))
    }

    fn get_step(&self, row: &Row) -> i64 {
        (row.timestamp.as_second() - self.start_seconds) / self.step_seconds
    }

    /// Returns, by time, what a decision reads of each row that the feed sent at the start of a step.
    fn describe_rows(&self, rows: &[Row], first_step: i64) -> BTreeMap<i64, String> {
        let period_seconds = self.interval_seconds.max(self.step_seconds);
        // A damaged line may have changed a held value. A log then lacks the setpoint that the next live row reports.
        let damaged_step = self.damaged_step.filter(|_| self.hold != Hold::Nothing);
        let find_previous_row = |step: i64| if step == self.gap.end { self.gap.start } else { step } - 3;
        let ended_holds = damaged_step.map_or(0..0, |step| find_previous_row(step)..step + HISTORY_STEP_COUNT);
        let is_selected = |row: &&Row| {
            (row.timestamp.as_second() - self.start_seconds) % period_seconds == 0
                && self.get_step(row) >= first_step
                && !self.gap.contains(&self.get_step(row))
                && !ended_holds.contains(&self.get_step(row))
        };
        let describe_row = |row: &Row| {
            // A slower feed does not tell the reward of a single step, and import distrusts a held log's sum after a gap.
            let is_unknown = self.interval_seconds > self.step_seconds
                || self.is_reward_summed
                    && self.hold != Hold::Nothing
                    && !self.gap.is_empty()
                    && self.get_step(row) == self.gap.end + 1;
            let previous_reward = if is_unknown { 0.0 } else { row.previous_reward };
            let row = Row {
                action: Vec::new(),
                reward: 0.0,
                previous_reward,
                settled_rewards: Vec::new(),
                earlier_violation: None,
                ..row.clone()
            };
            (row.timestamp.as_second(), format!("{row:?}"))
        };
        // The first answer counts, since the supervisor declines a resent step that the reader answers again.
        rows.iter().rev().filter(is_selected).map(describe_row).collect()
    }
}

/// Returns the observation of each of the log's rows, by its time.
fn index_observations(log: &Log, step_seconds: i64) -> BTreeMap<i64, &[f32]> {
    let rows = log.segments.iter().flat_map(|segment| {
        segment.get_rows().zip((segment.start_microseconds / 1_000_000..).step_by(step_seconds as usize))
    });
    rows.map(|(row, seconds)| (seconds, log.get_observation(row))).collect()
}

#[track_caller]
fn assert_rows_equal(actual: &BTreeMap<i64, String>, expected: &BTreeMap<i64, String>) {
    assert_eq!(actual.keys().collect::<Vec<_>>(), expected.keys().collect::<Vec<_>>());
    actual.values().zip(expected.values()).for_each(|(actual, expected)| assert_eq!(actual, expected));
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 400,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        max_shrink_iters: 50,
        ..ProptestConfig::default()
    })]

    #[test]
    fn import_replay_and_live_feeds_agree_at_any_row_rate_and_across_a_restart(feed in generate_feed()) {
        let (task, plant, reader) = feed.create_reader();
        let log_text = feed.format_text(0..STEP_COUNT, false);
        let replayed_rows = read_file_rows(&reader, &log_text);
        let (_directory, paths) = write_files(&[&log_text]);
        let log = import_log(&task, &paths, &plant).unwrap().0;
        let observations = index_observations(&log, feed.step_seconds);
        let replayed_observations: BTreeMap<_, _> =
            replayed_rows.iter().map(|row| (row.timestamp.as_second(), &row.observation[..])).collect();
        assert!(observations.iter().all(|(seconds, observation)| replayed_observations[seconds] == *observation));

        let live_rows = feed.read_valid_rows(&reader, 0..STEP_COUNT);
        assert_rows_equal(&feed.describe_rows(&live_rows, 0), &feed.describe_rows(&replayed_rows, 0));

        // `control` aggregates its polls to one row per step itself, and holds no value.
        if feed.interval_seconds == feed.step_seconds && feed.hold == Hold::Nothing {
            let pushed_rows = feed.push_rows();
            assert_rows_equal(&feed.describe_rows(&pushed_rows, 0), &feed.describe_rows(&replayed_rows, 0));
        }

        let earlier_task = TASK.replace("outdoor, 4", "outdoor, 1").replace("constraints", "# constraints");
        let earlier_reader = if feed.has_task_change { feed.create_task_reader(&earlier_task).2 } else { reader };
        feed.read_valid_rows(&earlier_reader, 0..feed.restart_step);
        let stored_history = serde_json::to_string(&earlier_reader.get_sensor_history()).unwrap();
        let (.., restarted_reader) = feed.create_reader();
        restarted_reader.set_sensor_history(serde_json::from_str(&stored_history).unwrap());
        let [actual, expected] = [feed.read_valid_rows(&restarted_reader, feed.find_history_start()..STEP_COUNT), replayed_rows];
        assert_rows_equal(&feed.describe_rows(&actual, feed.restart_step), &feed.describe_rows(&expected, feed.restart_step));
    }
}
