//! Every step that can get setpoints is monitored, and every violation that advice causes is charged.

use std::fs;

use jiff::SignedDuration;
use pessimist_import::Row;
use pessimist_site_policy::{SitePolicy, VerdictKind};
use pessimist_supervisor::{Advisor, Decision, MeasuredSavings, Status, ViolationRates, supplement_calibration};

use crate::support::*;

/// Returns a trial whose latest step got advice.
pub fn start_active_trial() -> (Plant, Advisor) {
    let mut plant = Plant::new("");
    let mut advisor = plant.start_trial();
    plant.run_days(3, &mut advisor);
    plant.run_until_advice(&mut advisor);
    (plant, advisor)
}

#[test]
fn a_plant_operator_keeps_control_of_a_pinned_action() {
    let mut plant = Plant::new("limits.supply = { min = 80, max = 80 }");
    let model = fit_model(&TASK, &plant.import_log());
    let mut policy = model.derive_site_policy(&create_constant_policy(&TASK, 80.0)).unwrap();
    policy.verdict.kind = VerdictKind::Adopted;
    assert!(policy.is_action_fixed(0));
    let mut advisor = plant.create_advisor(&policy.to_onnx(), None);
    for (manual_offset, expected) in [(0.0, false), (25.0, true)] {
        plant.manual_offset = manual_offset;
        plant.run_steps(200, |row| advisor.decide_row(&Row { problem: Some("flow is missing".into()), ..row.clone() }));
        let reason = plant.run_steps(1, |row| advisor.decide_row(row)).remove(0).reason.unwrap_or_default();
        assert_eq!(reason.contains("the operator has moved supply"), expected, "{reason}");
    }
}

#[test]
fn a_violation_within_a_step_is_charged_also_if_it_stops_the_plant() {
    for is_running in [true, false] {
        let (mut plant, mut advisor) = start_active_trial();
        plant.run_steps(1, |row| {
            let decision = advisor.decide_row(row);
            let timestamp = row.timestamp + SignedDuration::from_mins(1);
            advisor.decide_row(&Row { timestamp, ..replace_constraint(row, -1.0) });
            decision
        });
        plant.run_steps(1, |row| advisor.decide_row(&Row { is_running, ..row.clone() }));
        assert!(read_allowances(&advisor)[0] > 0.08, "is_running = {is_running}");
    }
}

#[test]
fn a_plant_operator_keeps_control_without_a_trial() {
    let mut plant = Plant::new("");
    let mut advisor = plant.create_advisor(&encode_adopted_policy(), None);
    plant.run_until_advice(&mut advisor);
    plant.manual_offset = 7.0;
    plant.run_steps(200, |row| advisor.decide_row(&Row { problem: Some("flow is missing".into()), ..row.clone() }));
    for decision in plant.run_days(1, &mut advisor) {
        assert_eq!(decision.reason.as_deref(), Some("the operator has moved supply outside its logged range"));
    }
}

#[test]
fn a_policy_without_a_calibration_acts_only_with_that_of_a_newer_one() {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let path = directory.path().join("policy.onnx");
    let mut policy = SitePolicy::from_onnx(&encode_adopted_policy()).unwrap();
    policy.metadata.remove("pessimist.calibration").unwrap();
    fs::write(&path, policy.to_onnx()).unwrap();
    let mut advisor = open_advisor(&plant.reader, None, &path).unwrap();
    let mut run_steps = |plant: &mut Plant| -> Vec<Decision> { plant.run_steps(60, |row| advisor.decide_row(row)) };
    assert_eq!(count_status(&run_steps(&mut plant), Status::Declined), 60);

    supplement_calibration(&path, &encode_site_policy(80.0, VerdictKind::Adopted, 2)).unwrap();
    assert_eq!(count_status(&run_steps(&mut plant), Status::Ok), 60);
    plant.price = 3.0;
    assert!(count_status(&run_steps(&mut plant), Status::Ok) < 12);
}

#[test]
fn a_violation_beyond_the_sensors_range_is_reported() {
    let (mut plant, config) = (Plant::new(""), toml::from_str("violation_percent = 5").unwrap());
    let mut advisor = Advisor::with_config(&TASK, &plant.reader, Some(&create_trial_config()), &config).unwrap();
    // Unless the own controller has had such gaps too, their cost could explain the saving.
    for step in 0..20 * STEPS_PER_DAY {
        plant.stuck_reading = (step % 144 < 12).then_some((2, 50.0));
        plant.run_steps(1, |_| Decision::decline_row(1, None));
    }
    crate::supervisor::set_policy(&mut advisor, &encode_minimum_policy());
    plant.run_days(3, &mut advisor);
    for _ in 0..20 {
        plant.run_days(1, &mut advisor);
        plant.run_until_advice(&mut advisor);
        plant.stuck_reading = Some((2, -50.0));
        plant.run_steps(12, |row| advisor.decide_row(row));
        plant.stuck_reading = None;
    }
    let log = plant.import_log();
    let savings = MeasuredSavings::from_log(&log, advisor.get_trial_state().unwrap()).unwrap();
    assert!((2.5..6.0).contains(&savings.violations.unwrap().policy_percent), "{savings:?}");
    assert!((0.8..1.0).contains(&savings.missing_days), "{savings:?}");
    assert!(ViolationRates::measure_constraints(&log, None)[0].recent_percent.unwrap() > 2.5);
}

#[test]
fn a_sensor_that_stays_beyond_its_range_is_no_violation() {
    let mut plant = Plant::new("");
    for stuck_reading in [Some((2, -50.0)), None] {
        plant.stuck_reading = stuck_reading;
        plant.run_steps(2 * STEPS_PER_DAY, |_| Decision::decline_row(1, None));
    }
    assert_eq!(ViolationRates::measure_constraints(&plant.import_log(), None)[0].recent_percent, Some(0.0));
}

/// The reader's test `a_zero_in_the_reward_is_unknown_unless_the_cost_may_be_idle` covers an input of the reward.
#[test]
fn a_trial_pauses_while_its_reward_has_failed_to_zero() {
    let (mut plant, mut advisor) = start_active_trial();
    plant.stuck_reading = Some((4, 0.0));
    let decisions = plant.run_steps(8 * STEPS_PER_DAY, |row| advisor.decide_row(row));
    assert_eq!(count_status(&decisions[STEPS_PER_DAY / 12..], Status::Ok), 0);
}

/// See journal/bugs/fixed/supervisor/bug-small-offsets-exceed-violation-budget.md.
#[test]
fn a_trial_whose_rows_arrive_in_hourly_batches_keeps_the_violation_budget() {
    let mut plant = Plant::new("");
    let mut advisor = plant.start_trial();
    let (mut rows, mut held_decision) = (Vec::new(), pessimist_supervisor::Decision::decline_row(1, None));
    let (mut advised_step_count, mut violation_count) = (0, 0);
    plant.run_steps(21 * STEPS_PER_DAY, |row| {
        advised_step_count = held_decision.setpoints[0].map_or(0, |_| advised_step_count + 1);
        let is_violating = advised_step_count >= 3;
        violation_count += usize::from(is_violating);
        rows.push(if is_violating { replace_constraint(row, -1.0 - 0.01 * rows.len() as f32) } else { row.clone() });
        if rows.len() == STEPS_PER_DAY / 24 {
            rows.drain(..).for_each(|row| held_decision = advisor.decide_row(&row));
        }
        held_decision.clone()
    });
    // The budget is 7 hours. Its refill and the last batch add under 3.
    let hours = 24.0 * violation_count as f64 / STEPS_PER_DAY as f64;
    assert!(hours <= 10.0, "the violations exceed the budget: {hours} hours, {:?} used", read_allowances(&advisor));
}

#[test]
fn violations_under_any_offset_keep_the_budget_with_and_without_a_trial() {
    for (has_trial, batch_size) in [(true, 1), (true, 12), (false, 1), (false, 12)] {
        let mut plant = Plant::new("");
        let mut advisor =
            if has_trial { plant.start_trial() } else { plant.create_advisor(&encode_adopted_policy(), None) };
        // A trial finds its barrier in this time.
        plant.run_days(15, &mut advisor);
        let (mut rows, mut held_decision) = (Vec::new(), Decision::decline_row(1, None));
        let (mut advised_step_count, mut violation_count) = (0, 0);
        plant.run_steps(21 * STEPS_PER_DAY, |row| {
            advised_step_count = held_decision.setpoints[0].map_or(0, |_| advised_step_count + 1);
            violation_count += usize::from(advised_step_count >= 3);
            let surplus = -1.0 - 0.01 * (violation_count % 17) as f32;
            rows.push(if advised_step_count >= 3 { replace_constraint(row, surplus) } else { row.clone() });
            if rows.len() == batch_size {
                rows.drain(..).for_each(|row| held_decision = advisor.decide_row(&row));
            }
            held_decision.clone()
        });
        let hours = 24.0 * violation_count as f64 / STEPS_PER_DAY as f64;
        assert!((7.0..=10.0).contains(&hours), "has_trial {has_trial}, batch_size {batch_size}: {hours} hours");
    }
}

#[test]
fn advice_keeps_the_violation_budget_if_the_own_controller_violates_too() {
    let mut plant = Plant::new("");
    let mut advisor = plant.create_advisor(&encode_adopted_policy(), None);
    let (mut phases, mut advised_step_count, mut added_count) = ((0..STEPS_PER_DAY).rev().cycle(), 0, 0);
    plant.run_steps(30 * STEPS_PER_DAY, |row| {
        let phase = phases.next().unwrap();
        let (is_own, is_caused) = (phase < 6, advised_step_count >= 3);
        added_count += usize::from(is_caused && !is_own);
        let violating_row = replace_constraint(row, -1.0 - 0.01 * (phase % 17) as f32);
        let decision = advisor.decide_row(if is_own || is_caused { &violating_row } else { row });
        advised_step_count = decision.setpoints[0].map_or(0, |_| advised_step_count + 1);
        decision
    });
    let hours = 24.0 * added_count as f64 / STEPS_PER_DAY as f64;
    assert!(hours <= 10.0, "the added violations exceed the budget: {hours} hours");
}
