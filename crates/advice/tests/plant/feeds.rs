//! Live feeds with several rows in each step, or with a sensor that the log lacked.

use jiff::{SignedDuration, Timestamp};
use pessimist_advice::{AdvicePolicy, Advisor, Decision, LiveAdvisor, Status, TrialConfig};
use pessimist_safety::VerdictKind::{Adopted, Vetoed};
use pessimist_task::{PlantConfig, Row, RowReader, Task};

use crate::support::*;

/// The plant's own supply at the load of `request_supply` is 82.
const INITIAL_SUPPLY: f64 = 100.0;

fn create_ramped_plant() -> (Plant, Advisor) {
    let plant = Plant::new("limits.supply.ramp_per_hour = 12");
    let advisor = plant.create_advisor(&encode_site_policy(110.0, Adopted, 1), None);
    (plant, advisor)
}

fn request_supply(plant: &mut Plant, advisor: &mut Advisor, seconds: i64, supply: f64) -> Option<f64> {
    let noise = 1e-5 * seconds as f64;
    let values = [("load", 0.6 + noise), ("flow", 60.0 + noise), ("surplus", 12.0 + noise), ("supply", supply)];
    let timestamp = Timestamp::from_second(30 * 86_400 + seconds).unwrap();
    advisor.decide_row(&plant.reader.push_values(timestamp, "", &values)).setpoints[0]
}

#[test]
fn a_ramp_holds_over_time_at_any_row_rate() {
    for interval_seconds in [1, 10, 60, 100, 300] {
        let ((mut plant, mut advisor), mut supply) = (create_ramped_plant(), INITIAL_SUPPLY);
        for seconds in (0..3600).step_by(interval_seconds) {
            supply = request_supply(&mut plant, &mut advisor, seconds, supply).unwrap();
            assert_eq!(supply, INITIAL_SUPPLY - (1 + seconds / 300) as f64, "{interval_seconds} {seconds}");
        }
    }
}

#[test]
fn jitter_costs_no_ramp_step_and_early_rows_gain_none() {
    let jittered_times = (0..12).map(|step| 300 * step + [20, -20][step as usize % 2]).collect();
    let [early_times, repeated_times] = [240, 0].map(|interval| (0..15).map(|index| interval * index).collect());
    let cases: [(Vec<i64>, _); 3] = [(jittered_times, 12.0), (early_times, 12.0), (repeated_times, 1.0)];
    for (times, expected_change) in cases {
        let (mut plant, mut advisor) = create_ramped_plant();
        let follow_advice = |supply, &seconds| request_supply(&mut plant, &mut advisor, seconds, supply).unwrap();
        assert_eq!(times.iter().fold(INITIAL_SUPPLY, follow_advice), INITIAL_SUPPLY - expected_change, "{times:?}");
    }
}

#[test]
fn a_held_setpoint_follows_an_operator_a_restart_and_a_veto() {
    let (mut plant, mut earlier) = create_ramped_plant();
    assert_eq!(request_supply(&mut plant, &mut earlier, 0, 100.0), Some(99.0));
    let mut advisor = plant.create_advisor(&encode_site_policy(110.0, Adopted, 1), None);
    let stored_state = serde_json::to_string(earlier.get_supervisor_state()).unwrap();
    advisor.restore_states(serde_json::from_str(&stored_state).unwrap(), None);
    assert_eq!(request_supply(&mut plant, &mut advisor, 60, 99.0), Some(99.0));
    assert_eq!(request_supply(&mut plant, &mut advisor, 120, 110.0), Some(109.0));
    assert_eq!(request_supply(&mut plant, &mut advisor, 180, 109.0), Some(109.0));
    advisor.set_policy(pessimist_advice::AdvicePolicy::from_onnx(&encode_site_policy(110.0, Vetoed, 2), &TASK));
    assert_eq!(request_supply(&mut plant, &mut advisor, 240, 109.0), None);
}

#[test]
fn further_rows_of_a_step_change_no_decision_of_a_trial() {
    let run_trial = |rows_per_step: i64| {
        let mut plant = Plant::new("");
        let mut advisor = plant.start_trial();
        let mut decide_step = |row: &Row| {
            let decision = advisor.decide_row(row);
            for minute in 1..rows_per_step {
                let timestamp = row.timestamp + SignedDuration::from_mins(minute);
                assert_eq!(advisor.decide_row(&Row { timestamp, ..row.clone() }).setpoints, decision.setpoints);
            }
            decision
        };
        let mut decisions = plant.run_steps(8 * STEPS_PER_DAY, &mut decide_step);
        plant.advice_cost = 5.0;
        decisions.extend(plant.run_steps(2 * STEPS_PER_DAY, decide_step));
        decisions
    };
    let decisions = run_trial(5);
    assert!(decisions == run_trial(1) && count_status(&decisions, Status::Ok) > 2 * STEPS_PER_DAY);
    assert!(decisions.iter().flat_map(|decision| &decision.reason).any(|reason| reason.contains("the reward fell")));
}

#[test]
fn the_dither_of_a_step_is_that_of_its_first_row() {
    let mut plant = Plant::new("");
    let mut advisor = plant.start_trial();
    let decisions = plant.run_steps(2 * STEPS_PER_DAY, |row| {
        let [first, .., last] = [1, 2, 3, 4, 5].map(|minute| {
            advisor.decide_row(&Row { timestamp: row.timestamp + SignedDuration::from_mins(minute), ..row.clone() })
        });
        assert!(first.status != last.status || first.setpoints == last.setpoints, "{first:?} {last:?}");
        first
    });
    assert!(count_status(&decisions, Status::Ok) > STEPS_PER_DAY / 2);
}

/// Gives the rewards of a meter that is read in every third step, less a term of 100 per step that is known in each.
#[derive(Default)]
struct StepwiseMeter {
    step_count: usize,
    unread_amount: f32,
}

impl StepwiseMeter {
    fn convert_reward(&mut self, reward: f32) -> f32 {
        (self.step_count, self.unread_amount) = (self.step_count + 1, self.unread_amount + reward - 100.0);
        100.0 + if self.step_count.is_multiple_of(3) { std::mem::take(&mut self.unread_amount) } else { 0.0 }
    }
}

#[test]
fn a_meter_that_is_not_read_in_every_step_hides_no_loss_and_gives_no_false_alarm() {
    for advice_cost in [0.0, 1.1] {
        let (mut plant, mut meter) = (Plant::new(""), StepwiseMeter::default());
        let mut log = plant.import_log();
        log.rewards.iter_mut().for_each(|reward| *reward = meter.convert_reward(*reward));
        let mut policy = fit_model(&TASK, &log).derive_site_policy(&create_constant_policy(&TASK, 40.0)).unwrap();
        policy.verdict.kind = pessimist_safety::VerdictKind::InsufficientEvidence;
        let mut advisor = plant.create_advisor(&policy.to_onnx(), Some(&create_trial_config()));
        plant.advice_cost = advice_cost;
        let decisions = plant.run_steps(14 * STEPS_PER_DAY, |row| {
            advisor.decide_row(&Row { previous_reward: meter.convert_reward(row.previous_reward), ..row.clone() })
        });
        // The own controller costs about 6 per step.
        let loss_fraction = -plant.true_saving / (6.0 * decisions.len() as f64);
        assert!(loss_fraction < 0.03, "the loss is {loss_fraction} with advice_cost {advice_cost}");
        let reasons = decisions.iter().flat_map(|decision| &decision.reason);
        let alarm_count = reasons.filter(|reason| reason.contains("prediction") || reason.contains("budget")).count();
        assert_eq!(alarm_count > 0, advice_cost > 0.0, "{alarm_count}");
    }
}

const OFFSET_TASK: &str = r#"
name = "offset"
step_seconds = 300
discount = 0.99
observations = [
    { name = "load", min = 0, max = 2, role = "disturbance" },
    { name = "surplus", min = -40, max = 40, role = "controlled", optional = true },
]
actions = [{ name = "offset", min = -15, max = 15, offset_from = "70 + 20 * load", setpoint = "supply" }]
constraints = [{ name = "comfort", expression = "surplus", min = 0 }]
"#;

/// Returns an adopted policy that keeps the offset at 0. Its log has no reading of `surplus`.
fn encode_offset_policy(task: &Task) -> Vec<u8> {
    let create_row = |step| {
        let load = 0.6 + 0.3 * (f64::from(step) / 46.0).sin() + 0.2 * (f64::from(step) / 7.0).sin();
        [load, 0.0, -10.0 * load]
    };
    let rows: Vec<_> = (0..4000).map(create_row).collect();
    let log = import_rows(task, &PlantConfig::default(), ["load", "offset", "reward"], &rows);
    let mut policy = fit_model(task, &log).derive_site_policy(&create_constant_policy(task, 0.0)).unwrap();
    policy.verdict.kind = Adopted;
    policy.to_onnx()
}

#[test]
fn an_offsets_absolute_ramp_holds_between_grid_times() {
    let task = Task::parse_toml(OFFSET_TASK).unwrap();
    let policy = encode_offset_policy(&task);
    // Returns the advised offset and supply of each row that has advice. The base falls by 0.8 K per step.
    let follow_advice = |limits: &str, times: Vec<i64>| {
        let mut reader = RowReader::new(&task, &toml::from_str(limits).unwrap()).unwrap();
        let (mut advisor, mut offset) = (Advisor::new(&task, &reader, None).unwrap(), 8.0);
        advisor.set_policy(AdvicePolicy::from_onnx(&policy, &task));
        let advise_row = |seconds: i64| {
            let values = [("load", 0.8 - 0.04 * seconds as f64 / 300.0), ("offset", offset)];
            let decision =
                advisor.decide_row(&reader.push_values(Timestamp::from_second(seconds).unwrap(), "", &values));
            offset = decision.setpoints[0]?;
            Some([offset, decision.absolute_setpoints[0]?])
        };
        times.into_iter().map_while(advise_row).collect::<Vec<_>>()
    };
    let limits = "limits.supply.ramp_per_hour = 6";
    let jittered_times = (0..8).map(|step| 300 * step + [20, -20][step as usize % 2]).collect();
    for (times, rows_per_step) in [(jittered_times, 1), ((0..2400).step_by(60).collect(), 5)] {
        let advice = follow_advice(limits, times);
        assert_eq!(advice.len(), 8 * rows_per_step);
        for (row, [_, supply]) in advice.iter().enumerate() {
            assert!((supply - advice[0][1] + 0.5 * (row / rows_per_step) as f64).abs() < 1e-3, "{row}: {advice:?}");
        }
    }
    // Cancelling the base must not exceed the offset's own ramp either.
    let advice =
        follow_advice(&format!("{limits}\nlimits.offset.ramp_per_hour = 4.8"), (0..2400).step_by(60).collect());
    assert_eq!(advice.len(), 40);
    for (step, rows) in advice.chunks(5).enumerate().skip(1) {
        let [first_offset, first_supply] = advice[5 * step - 1];
        let is_within_ramps = |[offset, supply]: &[f64; 2]| {
            (offset - first_offset).abs() < 0.401 && (supply - first_supply).abs() < 0.501
        };
        assert!(rows.iter().all(is_within_ramps), "{step}: {advice:?}");
    }
}

#[test]
fn a_bad_sensor_that_the_log_lacked_blocks_no_advice_but_its_violation_does() {
    let (task, directory) = (Task::parse_toml(OFFSET_TASK).unwrap(), tempfile::tempdir().unwrap());
    let policy_path = directory.path().join("policy.onnx");
    std::fs::write(&policy_path, encode_offset_policy(&task)).unwrap();
    let reader = RowReader::new(&task, &PlantConfig::default()).unwrap();
    let mut advisor = LiveAdvisor::open_files(&task, &reader, None, &policy_path).unwrap();
    let text = "timestamp,load,offset,surplus\n0,0.6,0,Bad\n300,0.61,0,5\n600,0.62,0,\n900,0.63,0,-1\n";
    let rows = reader.follow_stream(text.as_bytes()).unwrap();
    let statuses: Vec<_> = rows.map(|row| advisor.decide_row(&row.unwrap()).status).collect();
    assert_eq!(statuses, [Status::Ok, Status::Ok, Status::Ok, Status::Baseline]);
}

#[test]
fn a_declined_row_gives_an_absolute_ramp_no_second_move_in_its_step() {
    let task = Task::parse_toml(OFFSET_TASK).unwrap();
    let mut reader = RowReader::new(&task, &toml::from_str("limits.supply.ramp_per_hour = 6").unwrap()).unwrap();
    let (mut advisor, mut offset) = (Advisor::new(&task, &reader, None).unwrap(), 8.0);
    advisor.set_policy(AdvicePolicy::from_onnx(&encode_offset_policy(&task), &task));
    let mut first_supply = None;
    for seconds in (0..2400).step_by(60) {
        // The base falls by 0.8 K per step, and is unknown in one row of each step.
        let has_load = seconds % 300 != [120, 240][seconds as usize / 300 % 2];
        let load = if has_load { 0.8 - 0.04 * seconds as f64 / 300.0 } else { f64::NAN };
        let values = [("load", load), ("offset", offset)];
        let decision = advisor.decide_row(&reader.push_values(Timestamp::from_second(seconds).unwrap(), "", &values));
        assert_eq!(decision.setpoints[0].is_some(), has_load, "{decision:?}");
        offset = decision.setpoints[0].unwrap_or(offset);
        if let Some(supply) = decision.absolute_setpoints[0] {
            let expected = *first_supply.get_or_insert(supply) - 0.5 * (seconds / 300) as f64;
            assert!((supply - expected).abs() < 1e-3, "{seconds}: {supply}, not {expected}");
        }
    }
}

#[test]
fn a_declined_row_gives_a_ramp_no_second_move_in_its_step() {
    for declined_seconds in (10..300).step_by(10) {
        for interval_seconds in [10, 60, 300] {
            let ((mut plant, mut advisor), mut supply) = (create_ramped_plant(), INITIAL_SUPPLY);
            for seconds in (0..1800).step_by(10) {
                if seconds % 300 == declined_seconds {
                    let timestamp = Timestamp::from_second(30 * 86_400 + seconds).unwrap();
                    let row = plant.reader.push_values(timestamp, "", &[("surplus", 12.0 + 1e-5 * seconds as f64)]);
                    assert_eq!(advisor.decide_row(&row).status, Status::Declined);
                } else if seconds % interval_seconds == 0 {
                    supply = request_supply(&mut plant, &mut advisor, seconds, supply).unwrap();
                    let min_supply = INITIAL_SUPPLY - (1 + seconds / 300) as f64;
                    assert!(supply >= min_supply, "{declined_seconds} {interval_seconds} {seconds}: {supply}");
                }
            }
        }
    }
}

#[test]
fn a_violation_between_the_rows_of_a_held_feed_starts_a_fallback() {
    let plant = Plant::new("format.hold_seconds = 900");
    for (surplus, expected) in [(5, Status::Ok), (-5, Status::Baseline)] {
        let mut advisor = plant.create_advisor(&encode_site_policy(110.0, Adopted, 1), None);
        let text = format!(
            "timestamp,tag,value\n0,load,0.6\n0,flow,60\n0,surplus,12\n0,supply,82\n30,surplus,{surplus}\n\
             270,surplus,12\n600,load,0.61"
        );
        let rows = plant.reader.follow_stream(text.as_bytes()).unwrap();
        let statuses: Vec<_> = rows.map(|row| advisor.decide_row(&row.unwrap()).status).collect();
        assert_eq!(statuses, [Status::Ok, expected, expected]);
    }
}

#[test]
fn a_trial_pauses_and_books_no_saving_while_its_reward_has_failed_to_zero() {
    for day_count in [0, 4] {
        let mut plant = Plant::new("");
        plant.reader.set_sensor_history(Default::default());
        let mut advisor = plant.start_trial();
        plant.run_days(day_count, &mut advisor);
        let read_debt = |advisor: &Advisor| {
            let state = serde_json::to_value(advisor.get_supervisor_state()).unwrap();
            state["series"][""]["supervisor"]["loss"]["yearly_debt"].as_f64().unwrap_or(0.0)
        };
        let debt = read_debt(&advisor);
        plant.stuck_reading = Some((4, 0.0));
        let decisions = plant.run_days(8, &mut advisor);
        assert_eq!(count_status(&decisions[26..], Status::Declined), decisions.len() - 26, "{day_count}");
        assert!(read_debt(&advisor) > debt - 1.5, "{debt} {}", read_debt(&advisor));
        plant.stuck_reading = None;
        assert!(count_status(&plant.run_days(5, &mut advisor), Status::Ok) > STEPS_PER_DAY);
    }
}

/// See `journal/bugs/open/bug-overlapping-feed-hides-loss.md`.
#[test]
fn overlapping_queries_change_no_decision_of_their_newest_rows() {
    let policy = encode_site_policy(110.0, Adopted, 1);
    for (trial, rows_per_step) in [(None, 5), (Some(create_trial_config()), 5), (None, 1)] {
        let run_feed = |query_row_count: usize| {
            let (mut plant, mut rows) = (Plant::new("limits.supply.ramp_per_hour = 120"), Vec::new());
            let mut advisor = plant.create_advisor(&policy, trial.as_ref());
            let mut decide_step = |row: &Row| {
                let send_query = |minute| {
                    rows.push(Row { timestamp: row.timestamp + SignedDuration::from_mins(minute), ..row.clone() });
                    let mut query = rows[rows.len().saturating_sub(query_row_count)..].to_vec();
                    // The first row of a long query has no lags.
                    if query.len() > 10 {
                        query[0].observation[1] = f32::NAN;
                    }
                    query.iter().map(|row| advisor.decide_row(row)).collect::<Vec<_>>().pop().unwrap()
                };
                (0..rows_per_step).map(send_query).collect::<Vec<_>>().remove(0)
            };
            let mut decisions = plant.run_steps(STEPS_PER_DAY / 2, &mut decide_step);
            plant.stuck_reading = Some((2, -1.0));
            decisions.extend(plant.run_steps(1, &mut decide_step));
            (plant.stuck_reading, plant.advice_cost) = (None, 3.0);
            decisions.extend(plant.run_steps(STEPS_PER_DAY, decide_step));
            (decisions, serde_json::to_value(advisor.get_supervisor_state()).unwrap())
        };
        let (expected, expected_state) = run_feed(1);
        assert!(expected.iter().flat_map(|decision| &decision.reason).any(|reason| reason.contains("the reward fell")));
        for query_row_count in [2, 15] {
            let (decisions, state) = run_feed(query_row_count);
            assert!(decisions == expected, "rows_per_step {rows_per_step}, query_row_count {query_row_count}");
            let pointer = "/series//supervisor/margins";
            assert_eq!(state.pointer(pointer).unwrap(), expected_state.pointer(pointer).unwrap());
        }
    }
}

/// Sends one-minute rows whose advice costs 50% more, and asserts that the supervisor detects the loss.
/// `list_resent_rows` gets all earlier rows, and returns those that precede the next one.
fn assert_loss_is_detected(mut list_resent_rows: impl FnMut(&[Row]) -> Vec<Row>) {
    let (mut plant, mut rows) = (Plant::new(""), Vec::new());
    let mut advisor = plant.create_advisor(&encode_site_policy(110.0, Adopted, 1), None);
    let mut decide_step = |row: &Row, has_overlap: bool| {
        if has_overlap {
            list_resent_rows(&rows).iter().for_each(|row| drop(advisor.decide_row(row)));
        }
        let send_row = |minute| {
            rows.push(Row { timestamp: row.timestamp + SignedDuration::from_mins(minute), ..row.clone() });
            advisor.decide_row(rows.last().unwrap())
        };
        (0..5).map(send_row).collect::<Vec<_>>().remove(0)
    };
    plant.run_steps(2 * STEPS_PER_DAY, |row| decide_step(row, false));
    plant.advice_cost = 3.0;
    let decisions = plant.run_steps(STEPS_PER_DAY / 2, |row| decide_step(row, true));
    let mut reasons = decisions.iter().flat_map(|decision| &decision.reason);
    assert!(reasons.any(|reason| reason.contains("the reward fell")), "the supervisor missed the loss");
}

#[test]
fn a_loss_is_detected_in_a_feed_that_resends_1440_rows() {
    assert_loss_is_detected(|rows| rows[rows.len() - 1440..].to_vec());
}

/// See `journal/bugs/open/bug-overlapping-feed-hides-loss.md`.
#[test]
fn a_loss_is_detected_in_a_feed_that_resends_1500_rows() {
    assert_loss_is_detected(|rows| rows[rows.len() - 1500..].to_vec());
}

/// See `journal/bugs/open/bug-overlapping-feed-hides-loss.md`.
#[test]
fn a_loss_is_detected_in_a_feed_that_resends_revised_readings() {
    assert_loss_is_detected(|rows| {
        let mut resent_rows = rows[rows.len() - 15..].to_vec();
        // The historian revises each reading after five minutes.
        resent_rows[..10].iter_mut().for_each(|row| row.observation[1] += 0.01);
        resent_rows
    });
}

/// Returns the decision of each step's first row, and the supervisor without its fallbacks. The plant has a violation and
/// then a loss. `list_resent_rows` gets all earlier one-minute rows, and returns those that precede a step.
fn run_resending_feed(
    trial: Option<&TrialConfig>,
    mut list_resent_rows: impl FnMut(&[Row]) -> Vec<Row>,
) -> (Vec<Decision>, serde_json::Value) {
    let (mut plant, mut rows) = (Plant::new(""), Vec::new());
    let mut advisor = plant.create_advisor(&encode_site_policy(110.0, Adopted, 1), trial);
    let mut decide_step = |row: &Row, has_overlap: bool| {
        if has_overlap {
            list_resent_rows(&rows).iter().for_each(|row| drop(advisor.decide_row(row)));
        }
        let send_row = |minute| {
            rows.push(Row { timestamp: row.timestamp + SignedDuration::from_mins(minute), ..row.clone() });
            advisor.decide_row(rows.last().unwrap())
        };
        (0..5).map(send_row).collect::<Vec<_>>().remove(0)
    };
    let mut decisions = plant.run_steps(2 * STEPS_PER_DAY, |row| decide_step(row, false));
    for (stuck_reading, advice_cost, step_count) in [(None, 0.0, 10), (Some((2, -1.0)), 0.0, 1), (None, 1.0, 40)] {
        (plant.stuck_reading, plant.advice_cost) = (stuck_reading, advice_cost);
        decisions.extend(plant.run_steps(step_count, |row| decide_step(row, true)));
    }
    (decisions, read_supervisor(&advisor))
}

fn read_supervisor(advisor: &Advisor) -> serde_json::Value {
    let mut state = serde_json::to_value(advisor.get_supervisor_state()).unwrap();
    state["series"][""]["supervisor"]["fallbacks"].take();
    state["series"][""]["supervisor"].take()
}

fn read_spent_fraction(supervisor: &serde_json::Value) -> f64 {
    ["spent_fraction", "excess_fraction"].map(|key| supervisor["margins"][0][key].as_f64().unwrap()).iter().sum()
}

/// Returns the last `row_count` of `rows`. The first `revised_count` of those differ from each earlier query's.
fn revise_rows(rows: &[Row], row_count: usize, revised_count: usize) -> Vec<Row> {
    let mut resent_rows = rows[rows.len() - row_count..].to_vec();
    resent_rows[..revised_count].iter_mut().for_each(|row| row.observation[1] += 1e-4 * rows.len() as f32);
    resent_rows
}

#[test]
fn long_or_revised_queries_change_neither_a_new_decision_nor_the_supervisor() {
    type Query = fn(&[Row]) -> Vec<Row>;
    let queries: [Query; 5] = [
        |rows| revise_rows(rows, 1500, 0),
        |rows| revise_rows(rows, 15, 10),
        |rows| revise_rows(rows, 700, 690),
        |rows| revise_rows(rows, 30, 1)[..1].to_vec(),
        // The feed polls twice before the next row exists.
        |rows| [revise_rows(rows, 1500, 0), revise_rows(rows, 1500, 0)].concat(),
    ];
    for trial in [None, Some(create_trial_config())] {
        let (expected_decisions, expected_supervisor) = run_resending_feed(trial.as_ref(), |_| Vec::new());
        for (index, query) in queries.into_iter().enumerate() {
            let (decisions, supervisor) = run_resending_feed(trial.as_ref(), query);
            assert!(decisions == expected_decisions, "query {index}, trial {}", trial.is_some());
            assert_eq!(supervisor, expected_supervisor, "query {index}, trial {}", trial.is_some());
        }
    }
}

#[test]
fn queries_that_revise_every_row_charge_a_violation_once() {
    let [expected, spent_fraction] = [0, 30].map(|row_count| {
        read_spent_fraction(&run_resending_feed(None, |rows| revise_rows(rows, row_count, row_count)).1)
    });
    assert!(expected > 0.01 && (spent_fraction - expected).abs() < 1e-9, "{spent_fraction}, not {expected}");
}

#[test]
fn the_steps_after_a_setback_of_the_clock_still_count_when_it_has_caught_up() {
    for (setback_step_count, missing_step_index) in [(4, None), (12, None), (96, None), (96, Some(95)), (400, None)] {
        let mut plant = Plant::new("");
        let mut advisor = plant.create_advisor(&encode_site_policy(110.0, Adopted, 1), None);
        plant.run_days(2, &mut advisor);
        let shift = SignedDuration::from_mins(5 * setback_step_count);
        for index in 0..setback_step_count + 5 {
            plant.stuck_reading = (index == 1).then_some((2, -1.0));
            plant.run_steps(1, |row| match Some(index) == missing_step_index {
                true => Decision::decline_row(1, None),
                false => advisor.decide_row(&Row { timestamp: row.timestamp - shift, ..row.clone() }),
            });
        }
        let spent_fraction = read_spent_fraction(&read_supervisor(&advisor));
        assert!(spent_fraction > 0.005, "{setback_step_count} {missing_step_index:?}: {spent_fraction}");
    }
}

/// See `journal/bugs/open/bug-future-row-resets-supervisor.md`.
#[test]
fn no_sequence_of_wrong_timestamps_refunds_a_violation_or_a_loss() {
    /// Gets a step's index, and returns the index and the shift in steps of each row that is sent then.
    type Query = fn(i64) -> Vec<(i64, i64)>;
    let queries: [(&str, Query); 6] = [
        ("a future row in each query", |index| vec![(index, 0), (0, 100_000)]),
        ("a future row that is resent once", |index| match index {
            0 | 2 => vec![(0, 200), (index, 0)],
            _ => vec![(index, 0)],
        }),
        ("a future row that is resent at its time", |index| match index {
            0 | 200 => vec![(0, 200), (index, 0)],
            _ => vec![(index, 0)],
        }),
        ("a setback with an overlap", |index| {
            ((index - 3).max(0)..=index).map(|index| (index, -200 * i64::from(index > 5))).collect()
        }),
        ("two setbacks", |index| vec![(index, -144 * (i64::from(index > 5) + i64::from(index > 185)))]),
        ("a temporary setback", |index| vec![(index, -1000 * i64::from((5..205).contains(&index)))]),
    ];
    let mut refunds = Vec::new();
    for (name, query) in queries {
        let (mut plant, mut rows) = (Plant::new(""), Vec::new());
        let mut advisor = plant.create_advisor(&encode_site_policy(110.0, Adopted, 1), None);
        plant.run_days(2, &mut advisor);
        plant.advice_cost = 0.2;
        let mut history = Vec::new();
        for index in 0..1500 {
            plant.stuck_reading = (index % 50 == 20).then_some((2, -1.0));
            plant.run_steps(1, |row| {
                rows.push(row.clone());
                let send_row = |(row_index, shift): (i64, i64)| {
                    let row = &rows[row_index as usize];
                    let timestamp = row.timestamp + SignedDuration::from_mins(5 * shift);
                    ((row_index, -shift), advisor.decide_row(&Row { timestamp, ..row.clone() }))
                };
                query(index).into_iter().map(send_row).max_by_key(|(key, _)| *key).unwrap().1
            });
            let supervisor = read_supervisor(&advisor);
            history.push([read_spent_fraction(&supervisor), supervisor["loss"]["yearly_debt"].as_f64().unwrap()]);
        }
        // The limits exceed one step's refill and noise.
        for (budget_index, max_decrease) in [0.005, 0.05].into_iter().enumerate() {
            assert!(history[1499][budget_index] > 0.0 || name == queries[0].0, "{name}: nothing was charged");
            let decreases = history.windows(2).map(|pair| pair[0][budget_index] - pair[1][budget_index]);
            refunds
                .extend(decreases.filter(|&amount| amount > max_decrease).map(|amount| (name, budget_index, amount)));
        }
    }
    assert!(refunds.is_empty(), "{refunds:?}");
}

#[test]
fn a_revised_reward_in_a_long_query_does_not_charge_the_other_rows_again() {
    let [expected, actual] = [0, 1500].map(|row_count| {
        let list_resent_rows = |rows: &[Row]| {
            let mut resent_rows = revise_rows(rows, row_count, 0);
            // The historian revises the reward of each overlapping step after five minutes.
            let revised_count = rows.len() - 2 * 5 * STEPS_PER_DAY;
            resent_rows.iter_mut().rev().take(revised_count).skip(5).for_each(|row| row.previous_reward -= 0.001);
            resent_rows
        };
        run_resending_feed(None, list_resent_rows).1
    });
    assert_eq!(read_spent_fraction(&actual), read_spent_fraction(&expected));
    // Each reward is charged once more, when it is revised.
    let [expected, actual] = [expected, actual].map(|supervisor| supervisor["loss"]["debt"].as_f64().unwrap());
    assert!((expected..2.0 * expected).contains(&actual), "debt {actual}, and {expected} without the queries");
}

/// See `journal/bugs/open/bug-overlapping-feed-hides-loss.md`.
#[test]
#[should_panic(expected = "revision 0.001: Some(\"mean_load needs 71 earlier steps")]
fn a_short_query_with_revised_readings_keeps_a_long_window() {
    let observation =
        r#"{ name = "mean_load", expression = "mean(load, 72)", min = 0, max = 2, role = "disturbance" },"#;
    let task = Task::parse_toml(&OFFSET_TASK.replace("]\nactions", &format!("{observation}\n]\nactions"))).unwrap();
    for revision in [0.0, 0.001] {
        let mut reader = RowReader::new(&task, &PlantConfig::default()).unwrap();
        let mut push_row = |step: i64, revision: f64| {
            let values = [("load", 0.6 + 1e-3 * step as f64 + revision), ("offset", 0.0)];
            reader.push_values(Timestamp::from_second(300 * step).unwrap(), "", &values).problem
        };
        (0..100).for_each(|step| drop(push_row(step, 0.0)));
        (97..100).for_each(|step| drop(push_row(step, revision)));
        let problem = push_row(100, 0.0);
        assert!(problem.is_none(), "revision {revision}: {problem:?}");
    }
}

/// See `journal/bugs/open/bug-future-row-resets-supervisor.md`.
#[test]
#[should_panic(expected = "the revised rewards were charged again")]
fn queries_that_revise_every_reward_charge_a_loss_once() {
    let [expected, actual] = [0, 15].map(|row_count| {
        let list_resent_rows = |rows: &[Row]| {
            let mut resent_rows = revise_rows(rows, row_count, row_count.saturating_sub(5));
            resent_rows.iter_mut().for_each(|row| row.previous_reward -= 1e-6 * rows.len() as f32);
            resent_rows
        };
        run_resending_feed(None, list_resent_rows).1["loss"]["debt"].as_f64().unwrap()
    });
    assert!(actual < 1.1 * expected, "the revised rewards were charged again: debt {actual}, not {expected}");
}
