//! Every step that can get setpoints is monitored, and every violation that advice causes is charged.

use std::fs;

use jiff::SignedDuration;
use pessimist_advice::{
    Advisor, Decision, LiveAdvisor, MeasuredSavings, Status, ViolationRates, supplement_calibration,
};
use pessimist_safety::{SitePolicy, VerdictKind};
use pessimist_task::Row;
use rand::prelude::*;

use crate::support::*;

fn encode_adopted_policy() -> Vec<u8> {
    encode_site_policy(110.0, VerdictKind::Adopted, 1)
}

fn sum_margin_fields(advisor: &Advisor, key: &str) -> f64 {
    let state = serde_json::to_value(advisor.get_supervisor_state()).unwrap();
    let margins = state["series"][""]["supervisor"]["margins"].as_array().unwrap();
    margins.iter().map(|margin| margin[key].as_f64().unwrap()).sum()
}

/// The whole spending, for upper bounds. Lower bounds use `spent_fraction` alone, which also limits the offsets.
fn sum_spent_fractions(advisor: &Advisor) -> f64 {
    sum_margin_fields(advisor, "spent_fraction") + sum_margin_fields(advisor, "excess_fraction")
}

fn replace_constraint(row: &Row, value: f32) -> Row {
    Row { constraints: vec![value], violation: Some("comfort".into()), ..row.clone() }
}

/// Returns a trial whose latest step got advice.
fn start_active_trial() -> (Plant, Advisor) {
    let mut plant = Plant::new("");
    let mut advisor = plant.start_trial();
    plant.run_days(3, &mut advisor);
    plant.run_until_advice(&mut advisor);
    (plant, advisor)
}

#[test]
fn an_unreadable_constraint_that_recurs_under_advice_spends_the_budget() {
    let (mut plant, advisor) = start_active_trial();
    let (mut advisor, mut is_advised) = (advisor.copy_for_evaluation(), true);
    plant.run_steps(STEPS_PER_DAY, |row| {
        let decision = advisor.decide_row(&if is_advised { replace_constraint(row, f32::NAN) } else { row.clone() });
        is_advised = decision.reason.is_none();
        decision
    });
    let spent_fraction = sum_margin_fields(&advisor, "spent_fraction");
    assert!(spent_fraction > 0.05, "{spent_fraction}");
}

#[test]
fn an_isolated_sensor_failure_spends_no_budget() {
    let (mut plant, mut advisor) = start_active_trial();
    for step_count in [1, 5, 200] {
        plant.run_steps(step_count, |row| advisor.decide_row(&replace_constraint(row, f32::NAN)));
        assert_eq!(sum_spent_fractions(&advisor), 0.0);
        plant.run_days(2, &mut advisor);
        plant.run_until_advice(&mut advisor);
    }
}

#[test]
fn recurring_faults_of_a_constraints_sensor_are_no_violations() {
    for reading in [f64::NAN, 9999.0] {
        let (mut plant, mut advisor) = start_active_trial();
        for _ in 0..5 {
            plant.stuck_reading = Some((2, reading));
            plant.run_steps(3, |row| advisor.decide_row(row));
            plant.stuck_reading = None;
            plant.run_until_advice(&mut advisor);
        }
        assert_eq!(sum_spent_fractions(&advisor), 0.0, "{reading}");
    }
}

/// Returns the advisor after `day_count` days, and the setpoint's change at each start of advice. `is_missing` takes
/// the number of consecutive advised steps.
fn run_with_missing_readings(day_count: usize, mut is_missing: impl FnMut(usize) -> bool) -> (Advisor, Vec<f64>) {
    let mut changes = Vec::new();
    let (mut plant, advisor) = start_active_trial();
    let (mut advisor, mut advised_step_count) = (advisor.copy_for_evaluation(), 1);
    plant.run_steps(day_count * STEPS_PER_DAY, |row| {
        let missing_row = Row { is_constraint_missing: vec![true], ..replace_constraint(row, f32::NAN) };
        let decision = advisor.decide_row(if is_missing(advised_step_count) { &missing_row } else { row });
        advised_step_count = if decision.reason.is_none() { advised_step_count + 1 } else { 0 };
        if let (1, Some(setpoint)) = (advised_step_count, decision.setpoints[0]) {
            changes.push((setpoint - f64::from(row.previous_action[0])).abs());
        }
        decision
    });
    (advisor, changes)
}

fn measure_gap_spending(is_missing: impl FnMut(usize) -> bool) -> f64 {
    sum_spent_fractions(&run_with_missing_readings(60, is_missing).0)
}

#[test]
fn a_reading_that_goes_missing_only_under_advice_spends_the_budget() {
    for delay_step_count in [1, 6] {
        let (advisor, changes) = run_with_missing_readings(4, |step_count| step_count >= delay_step_count);
        let spent_fraction = sum_margin_fields(&advisor, "spent_fraction");
        // The charge is proportional to the offset, which each violation reduces.
        let [first_sum, last_sum] = [&changes[..5], &changes[changes.len() - 5..]].map(|part| part.iter().sum::<f64>());
        assert!(spent_fraction > 0.0 && last_sum < 0.25 * first_sum, "{spent_fraction} {changes:?}");
    }
}

#[test]
fn readings_that_go_missing_at_random_or_on_a_schedule_spend_no_budget() {
    for (seed, probability) in [(1, 0.003), (2, 0.02), (3, 0.05), (4, 0.15)] {
        let mut rng = StdRng::seed_from_u64(seed);
        assert_eq!(measure_gap_spending(|_| rng.random_bool(probability)), 0.0, "{probability}");
    }
    for period in [12, 15, 24, 36, 48, STEPS_PER_DAY] {
        let mut step_indexes = 0..;
        assert_eq!(measure_gap_spending(|_| step_indexes.next().unwrap() % period < 2), 0.0, "{period}");
    }
}

#[test]
fn scheduled_gaps_that_pause_at_night_spend_no_budget() {
    for (period, active_step_count) in [(24, 192), (24, 144), (18, 144), (18, 216), (15, 120)] {
        let mut step_indexes = (0..STEPS_PER_DAY).cycle();
        let is_missing = |_| step_indexes.next().is_some_and(|index| index < active_step_count && index % period == 0);
        assert_eq!(measure_gap_spending(is_missing), 0.0, "{period} {active_step_count}");
    }
}

/// See journal/bugs/open/bug-scheduled-gaps-spend-violation-budget.md.
#[test]
#[should_panic(expected = "independent gaps spent the budget")]
fn scheduled_gaps_with_two_pauses_per_day_spend_no_budget() {
    let mut step_indexes = (0..STEPS_PER_DAY).cycle();
    let is_missing = |_| step_indexes.next().is_some_and(|index| [24, 39, 168].contains(&index));
    assert_eq!(measure_gap_spending(is_missing), 0.0, "independent gaps spent the budget");
}

#[test]
fn an_operator_keeps_control_of_a_pinned_action() {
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
fn repeated_outages_of_the_feed_spend_no_budget() {
    let (mut plant, mut advisor) = start_active_trial();
    for _ in 0..5 {
        plant.run_steps(1, |row| {
            advisor.decide_row(&Row { observation: vec![f32::NAN; 4], ..replace_constraint(row, f32::NAN) })
        });
        plant.run_until_advice(&mut advisor);
    }
    assert_eq!(sum_spent_fractions(&advisor), 0.0);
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
        assert!(sum_margin_fields(&advisor, "spent_fraction") > 0.005, "is_running = {is_running}");
    }
}

#[test]
fn an_operator_keeps_control_without_a_trial() {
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
fn a_loss_is_detected_after_a_clock_that_was_ahead() {
    for wrong_step_count in [1, 150] {
        let mut plant = Plant::new("");
        let mut advisor = plant.create_advisor(&encode_adopted_policy(), None);
        plant.run_days(1, &mut advisor);
        plant.run_steps(wrong_step_count, |row| {
            advisor.decide_row(&Row { timestamp: row.timestamp + SignedDuration::from_hours(8), ..row.clone() })
        });
        assert_eq!(count_status(&plant.run_steps(5, |row| advisor.decide_row(row)), Status::Ok), 5);
        plant.price = 3.0;
        assert!(count_status(&plant.run_steps(60, |row| advisor.decide_row(row)), Status::Ok) < 12);
    }
}

#[test]
fn a_step_of_the_clock_does_not_shorten_a_fallback() {
    for minute_count in [0, 30, 60, 525_600, -10, -60, -1440] {
        let mut plant = Plant::new("");
        let mut advisor = plant.create_advisor(&encode_adopted_policy(), None);
        plant.run_steps(30, |row| advisor.decide_row(row));
        plant.run_steps(1, |row| advisor.decide_row(&Row { violation: Some("comfort".into()), ..row.clone() }));
        let mut decisions = plant.run_steps(1, |row| advisor.decide_row(row));
        let shift = SignedDuration::from_mins(minute_count);
        decisions.extend(
            plant.run_steps(40, |row| advisor.decide_row(&Row { timestamp: row.timestamp + shift, ..row.clone() })),
        );
        let step_count = decisions.iter().position(|decision| decision.status == Status::Ok);
        // After a short setback, the clock passes through the original period again.
        let expected = if (-60..0).contains(&minute_count) { (11 - minute_count / 5) as usize } else { 11 };
        assert_eq!(step_count, Some(expected), "{minute_count}");
    }
}

#[test]
fn a_policy_without_a_calibration_acts_only_with_that_of_a_newer_one() {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let path = directory.path().join("policy.onnx");
    let mut policy = SitePolicy::from_onnx(&encode_adopted_policy()).unwrap();
    policy.metadata.remove("pessimist.calibration").unwrap();
    fs::write(&path, policy.to_onnx()).unwrap();
    let mut advisor = LiveAdvisor::open_files(&TASK, &plant.reader, None, &path).unwrap();
    let mut run_steps = |plant: &mut Plant| -> Vec<Decision> { plant.run_steps(60, |row| advisor.decide_row(row)) };
    assert_eq!(count_status(&run_steps(&mut plant), Status::Declined), 60);

    supplement_calibration(&path, &encode_site_policy(80.0, VerdictKind::Adopted, 2)).unwrap();
    assert_eq!(count_status(&run_steps(&mut plant), Status::Ok), 60);
    plant.price = 3.0;
    assert!(count_status(&run_steps(&mut plant), Status::Ok) < 12);
}

#[test]
fn a_violation_beyond_the_sensors_range_is_reported() {
    let (mut plant, mut advisor) = start_active_trial();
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

/// See `journal/bugs/open/bug-bad-quality-on-overrange.md`.
#[test]
#[should_panic(expected = "the rare violations spent no budget")]
fn a_reading_that_goes_missing_after_hours_of_advice_spends_the_budget() {
    let (advisor, changes) = run_with_missing_readings(30, |step_count| step_count >= 60);
    let spent_fraction = sum_margin_fields(&advisor, "spent_fraction");
    assert!(changes.len() > 20, "{changes:?}");
    assert!(spent_fraction > 0.0, "the rare violations spent no budget in {} fallbacks", changes.len());
}

/// See `journal/bugs/open/bug-trial-continues-on-zero-reward.md`.
#[test]
#[should_panic(expected = "the trial continued with cost_fraction 0.2")]
fn a_trial_pauses_while_a_small_input_of_its_reward_has_failed_to_zero() {
    for cost_fraction in [0.6, 0.2] {
        let (mut plant, mut advisor) = start_active_trial();
        let decisions = plant.run_steps(8 * STEPS_PER_DAY, |row| {
            let previous_reward = (1.0 - cost_fraction) * row.previous_reward;
            advisor.decide_row(&Row { previous_reward, has_suspect_zero: true, ..row.clone() })
        });
        let advised_count = count_status(&decisions[STEPS_PER_DAY..], Status::Ok);
        assert_eq!(advised_count, 0, "the trial continued with cost_fraction {cost_fraction} unmetered");
    }
}

/// See journal/bugs/open/bug-small-offsets-exceed-violation-budget.md.
#[test]
fn a_trial_whose_rows_arrive_in_hourly_batches_keeps_the_violation_budget() {
    let mut plant = Plant::new("");
    let mut advisor = plant.start_trial();
    let (mut rows, mut held_decision) = (Vec::new(), pessimist_advice::Decision::decline_row(1, None));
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
    assert!(hours <= 10.0, "the violations exceed the budget: {hours} hours, {} spent", sum_spent_fractions(&advisor));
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

/// The log has none of these violations, and the adopted policy's offsets are near 0.
#[test]
fn advice_continues_at_a_plant_whose_own_controller_violates_as_often() {
    for (has_trial, period, violating_step_count) in [(false, STEPS_PER_DAY, 6), (true, 7 * STEPS_PER_DAY, 36)] {
        let mut plant = Plant::new("");
        let mut advisor =
            if has_trial { plant.start_trial() } else { plant.create_advisor(&encode_adopted_policy(), None) };
        let mut phases = (0..period).rev().cycle();
        let decisions = plant.run_steps(90 * STEPS_PER_DAY, |row| match phases.next() {
            Some(phase) if phase < violating_step_count => {
                advisor.decide_row(&replace_constraint(row, -1.0 - 0.01 * (phase % 17) as f32))
            }
            _ => advisor.decide_row(row),
        });
        let advised_fraction = count_status(&decisions, Status::Ok) as f64 / decisions.len() as f64;
        assert!(advised_fraction > 0.75, "has_trial {has_trial}: {advised_fraction}");
    }
}

/// See journal/bugs/open/bug-small-offsets-exceed-violation-budget.md.
#[test]
#[should_panic(expected = "the added violations exceed the budget")]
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
