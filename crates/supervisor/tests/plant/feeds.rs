//! Live feeds with several rows in each step, or with a sensor that the log lacked.

use jiff::{SignedDuration, Timestamp};
use pessimist_import::{PlantConfig, Row, RowReader};
use pessimist_site_policy::VerdictKind::Adopted;
use pessimist_supervisor::{AdvicePolicy, Advisor, JournaledAdvisor, Status};
use pessimist_task::Task;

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
            assert_eq!(supply, INITIAL_SUPPLY - (1 + (seconds + 3) / 300) as f64, "{interval_seconds} {seconds}");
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
        policy.verdict.kind = pessimist_site_policy::VerdictKind::InsufficientEvidence;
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
    let mut advisor = JournaledAdvisor::open_files(&task, &reader, &Default::default(), &policy_path).unwrap();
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
            read_accounts(advisor.get_supervisor_state())["loss"]["debts"]["year"].as_f64().unwrap_or(0.0)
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

/// See `journal/bugs/fixed/import/bug-overlapping-feed-hides-loss.md`.
#[test]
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
