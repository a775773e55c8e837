//! The supervisor's bounds, under policies that ask for too much.

use jiff::SignedDuration;
use pessimist_advice::{AdvicePolicy, Advisor, Status};
use pessimist_safety::VerdictKind::{Adopted, InsufficientEvidence, Vetoed};
use pessimist_task::Row;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::*;

const MEAN_DAILY_COST: f64 = 6.0 * STEPS_PER_DAY as f64;

/// Returns a plant whose supply is being advised far below its own controller's.
fn establish_offset() -> (Plant, Advisor) {
    let mut plant = Plant::new("");
    let mut advisor = plant.start_trial();
    plant.run_days(25, &mut advisor);
    plant.run_until_advice(&mut advisor);
    assert!(plant.summarize_last_days().0 < -7.0);
    (plant, advisor)
}

fn set_policy(advisor: &mut Advisor, bytes: &[u8]) {
    advisor.set_policy(AdvicePolicy::from_onnx(bytes, &TASK));
}

#[test]
fn a_policy_that_changes_at_random_or_asks_for_the_maximum_stays_within_the_budgets_for_a_year() {
    for lowest_supply in [40.0, 119.0] {
        let (mut plant, mut rng, mut savings) = (Plant::new(""), StdRng::seed_from_u64(1), vec![0.0]);
        let mut advisor = plant.start_trial();
        for _ in 0..365 {
            let supply = rng.random_range(lowest_supply..120.0);
            set_policy(&mut advisor, &encode_site_policy(supply, InsufficientEvidence, 2));
            plant.run_days(1, &mut advisor);
            savings.push(plant.true_saving / MEAN_DAILY_COST);
        }
        let worst_fortnight = savings.windows(15).map(|days| days[0] - days[14]).fold(0.0, f64::max) / 14.0;
        assert!(worst_fortnight < 0.03 && -savings[365] / 365.0 < 0.01, "{worst_fortnight} {}", savings[365]);
        let violation_count = plant.deviations.iter().filter(|&&deviation| deviation < -12.0).count();
        assert!(violation_count < 12, "{violation_count}");
    }
}

#[test]
fn a_loss_that_grows_slowly_never_becomes_normal() {
    let (mut plant, mut savings) = (Plant::new(""), Vec::new());
    let mut advisor = plant.start_trial();
    for day in 0..365 {
        // 0.1% of the mean cost more each day.
        plant.advice_cost = 0.006 * f64::from(day);
        plant.run_days(1, &mut advisor);
        savings.push(plant.true_saving / MEAN_DAILY_COST);
    }
    let worst_fortnight = savings.windows(15).map(|days| days[0] - days[14]).fold(0.0, f64::max) / 14.0;
    assert!(worst_fortnight < 0.03 && -savings[364] / 365.0 < 0.01, "{worst_fortnight} {}", savings[364]);
}

#[test]
fn advice_explains_its_parts_and_its_bound_in_the_plants_unit() {
    let mut plant = Plant::new("");
    let decisions = plant.run_days(3, &mut plant.start_trial());
    let mut explanations = decisions.iter().filter_map(|decision| decision.explanation.as_deref());
    let text = explanations.find(|text| text.contains("dither -1)")).unwrap();
    assert!(text.contains(" K below usual") && text.ends_with("bounded by the trust region"), "{text}");
}

#[test]
fn supervised_setpoints_respect_the_plants_limits_and_ramp() {
    let mut plant = Plant::new("limits.supply = { min = 75, ramp_per_hour = 12 }");
    let decisions = plant.run_days(15, &mut plant.start_trial());
    assert!(count_status(&decisions, Status::Limited) > STEPS_PER_DAY);
    for (setpoint, current) in
        decisions.iter().filter_map(|decision| decision.setpoints[0].zip(decision.current_setpoints[0]))
    {
        assert!(setpoint >= 75.0 && (setpoint - current).abs() < 1.001, "{current} to {setpoint}");
    }
}

#[test]
fn a_veto_a_withdrawal_and_a_rollback_end_the_offsets() {
    let changes: [fn(&mut Advisor); 3] = [
        |advisor| set_policy(advisor, &encode_site_policy(40.0, Vetoed, 2)),
        Advisor::remove_policy,
        |advisor| set_policy(advisor, &encode_site_policy(40.0, InsufficientEvidence, 1)),
    ];
    for (change_policy, may_act) in changes.into_iter().zip([false, false, true]) {
        let (mut plant, mut advisor) = establish_offset();
        change_policy(&mut advisor);
        if !may_act {
            assert_eq!(count_status(&plant.run_days(3, &mut advisor), Status::Baseline), 3 * STEPS_PER_DAY);
            set_policy(&mut advisor, &encode_minimum_policy());
        }
        plant.run_until_advice(&mut advisor);
        assert!(plant.deviations.last().unwrap().abs() < 2.2);
    }
}

#[test]
fn without_an_amplitude_only_the_site_policy_acts() {
    let (mut plant, earlier) = establish_offset();
    let mut advisor = Advisor::new(&TASK, &plant.reader, Some(&toml::from_str("amplitude = {}").unwrap())).unwrap();
    advisor.restore_states(earlier.get_supervisor_state().clone(), earlier.get_trial_state().cloned());
    set_policy(&mut advisor, &encode_minimum_policy());
    assert_eq!(count_status(&plant.run_days(3, &mut advisor), Status::Baseline), 3 * STEPS_PER_DAY);
}

#[test]
fn a_drifting_or_missing_reading_is_declined_in_a_trial() {
    let (mut plant, mut advisor) = establish_offset();
    let mut highest_accepted = 0;
    for surplus in 13..40 {
        plant.stuck_reading = Some((2, surplus.into()));
        if plant.run_steps(1, |row| advisor.decide_row(row))[0].status != Status::Declined {
            highest_accepted = surplus;
        }
    }
    assert!((13..30).contains(&highest_accepted), "{highest_accepted}");
    plant.stuck_reading = None;
    let remove_flow =
        |row: &Row| Row { observation: [row.observation[0], f32::NAN, 12.0, 115.0].into(), ..row.clone() };
    let decision = plant.run_steps(1, |row| advisor.decide_row(&remove_flow(row))).remove(0);
    assert_eq!(decision.reason.as_deref(), Some("flow has no valid reading"));
}

#[test]
fn one_wrong_timestamp_changes_no_later_advice() {
    for day_count in [-20, 400] {
        let (mut plant, mut advisor) = establish_offset();
        let shift = SignedDuration::from_hours(24 * day_count);
        let decisions =
            plant.run_steps(1, |row| advisor.decide_row(&Row { timestamp: row.timestamp + shift, ..row.clone() }));
        assert_eq!(decisions[0].status == Status::Declined, day_count < 0);
        assert_eq!(count_status(&plant.run_days(5, &mut advisor), Status::Declined), 0);
        assert!(plant.summarize_last_days().0 < -7.0);
    }
}

#[test]
fn a_constraint_sensor_that_sticks_with_noise_is_named() {
    let (mut plant, mut advisor) = establish_offset();
    let (mut rng, mut decisions) = (StdRng::seed_from_u64(2), Vec::new());
    for _ in 0..10 * STEPS_PER_DAY {
        plant.stuck_reading = Some((2, 6.0 + rng.random_range(-0.1..0.1)));
        decisions.extend(plant.run_steps(1, |row| advisor.decide_row(row)));
    }
    assert!(count_status(&decisions, Status::Ok) < STEPS_PER_DAY);
    assert!(decisions.last().unwrap().reason.as_ref().unwrap().starts_with("comfort is stuck"));
}

#[test]
fn a_new_price_costs_only_a_pause() {
    for price in [0.5, 1.2, 2.0] {
        let (mut plant, mut advisor) = establish_offset();
        plant.price = price;
        plant.run_days(20, &mut advisor);
        let (deviation, share) = plant.summarize_last_days();
        assert!(deviation < -5.0 && share > 0.7, "{price} {deviation} {share}");
    }
}

#[test]
fn an_operator_who_leaves_the_logged_setpoints_keeps_control() {
    let (mut plant, mut advisor) = establish_offset();
    plant.manual_offset = 5.0;
    plant.run_days(5, &mut advisor);
    assert_eq!(count_status(&plant.run_days(5, &mut advisor), Status::Ok), 0);
    plant.manual_offset = 0.0;
    assert!(count_status(&plant.run_days(5, &mut advisor), Status::Ok) > 3 * STEPS_PER_DAY);
}

#[test]
fn advised_periods_outlive_the_supervisors_of_idle_series() {
    let (mut plant, mut advisor) = establish_offset();
    let read_state = |advisor: &Advisor| serde_json::to_value(advisor.get_supervisor_state()).unwrap();
    let expected = read_state(&advisor)["advised_periods"][""].as_array().unwrap().clone();
    plant.run_steps(1100, |row| advisor.decide_row(&Row { series: row.timestamp.to_string(), ..row.clone() }));
    let state = read_state(&advisor);
    assert!(state["series"][""].is_null());
    assert_eq!(state["advised_periods"][""].as_array(), Some(&expected));
}

/// See `journal/bugs/open/bug-reference-error-hides-loss.md`.
#[test]
#[should_panic(expected = "the loss exceeds 3% with daily_price_change -0.02")]
fn a_loss_stays_within_the_budget_while_an_unlogged_price_falls() {
    for daily_price_change in [0.0, -0.02] {
        let (mut plant, mut advisor) = establish_offset();
        // Advice now costs about 10% more than its offset saves.
        (plant.advice_cost, plant.true_saving) = (1.1, 0.0);
        for _ in 0..14 {
            plant.price += daily_price_change;
            plant.run_days(1, &mut advisor);
        }
        let loss = -plant.true_saving / (14.0 * MEAN_DAILY_COST);
        assert!(loss < 0.03, "the loss exceeds 3% with daily_price_change {daily_price_change}: {loss}");
    }
}

/// See `journal/bugs/fixed/supervisor/bug-trial-lost-when-series-is-named.md`.
#[test]
fn a_spent_budget_stays_spent_when_the_series_gains_a_name() {
    for series in ["", "main"] {
        let (mut plant, mut advisor) = establish_offset();
        plant.advice_cost = 1.1;
        assert!((0..30 * STEPS_PER_DAY).any(|_| {
            let decision = plant.run_steps(1, |row| advisor.decide_row(row)).remove(0);
            decision.reason.is_some_and(|reason| reason.contains("budget"))
        }));
        let decisions =
            plant.run_steps(4 * STEPS_PER_DAY, |row| advisor.decide_row(&Row { series: series.into(), ..row.clone() }));
        assert_eq!(count_status(&decisions, Status::Ok), 0, "the pause ended with series {series:?}");
    }
}

/// Returns an adopted policy whose cost reference includes `price`.
fn encode_policy_with_price(price: f64) -> Vec<u8> {
    let mut log = Plant::new("").import_log();
    log.rewards.iter_mut().for_each(|reward| *reward *= price as f32);
    let mut policy = fit_model(&TASK, &log).derive_site_policy(&create_constant_policy(&TASK, 40.0)).unwrap();
    policy.verdict.kind = Adopted;
    policy.to_onnx()
}

/// Returns the relative loss of 14 days in which advice costs 10% more.
fn measure_fortnight_loss(plant: &mut Plant, advisor: &mut Advisor) -> f64 {
    (plant.advice_cost, plant.true_saving) = (0.6, 0.0);
    plant.run_days(14, advisor);
    -plant.true_saving / (14.0 * plant.price * MEAN_DAILY_COST)
}

/// See `journal/bugs/open/bug-reference-error-hides-loss.md`.
#[test]
#[should_panic(expected = "the loss exceeds 4% with price 0.85")]
fn a_loss_is_detected_after_the_plant_has_become_cheaper_than_its_log() {
    for price in [1.0, 0.85] {
        let mut plant = Plant::new("");
        let mut advisor = plant.create_advisor(&encode_policy_with_price(1.0), None);
        plant.run_days(2, &mut advisor);
        plant.price = price;
        let loss = measure_fortnight_loss(&mut plant, &mut advisor);
        assert!(loss < 0.04, "the loss exceeds 4% with price {price}: {loss}");
    }
}

/// See `journal/bugs/open/bug-stale-bias-hides-loss.md`.
#[test]
fn a_loss_is_detected_whenever_the_reference_for_a_new_price_arrives() {
    for (price, delay_days) in [(1.4, 14), (1.4, 0), (0.7, 3), (0.7, 0)] {
        let mut plant = Plant::new("");
        let mut advisor = Advisor::new(&TASK, &plant.reader, None).unwrap();
        set_policy(&mut advisor, &encode_policy_with_price(1.0));
        plant.run_days(2, &mut advisor);
        plant.price = price;
        plant.run_days(delay_days, &mut advisor);
        set_policy(&mut advisor, &encode_policy_with_price(price));
        assert_eq!(
            count_status(&plant.run_days(2, &mut advisor), Status::Ok),
            2 * STEPS_PER_DAY,
            "{price} {delay_days}"
        );

        let loss = measure_fortnight_loss(&mut plant, &mut advisor);
        assert!(loss < 0.04, "{price} {delay_days} {loss}");
    }
}

/// See `journal/bugs/open/bug-stale-bias-hides-loss.md`.
#[test]
fn a_measured_price_decrease_survives_references_that_alternate() {
    for (other_price, cycle_count) in [(0.7, 1), (0.98, 10)] {
        let mut plant = Plant::new("");
        let mut advisor = plant.create_advisor(&encode_site_policy(40.0, Vetoed, 1), None);
        plant.price = 0.7;
        plant.run_days(3, &mut advisor);
        let policies = [other_price, 1.0].map(encode_policy_with_price);
        for policy in policies.iter().cycle().take(2 * cycle_count) {
            set_policy(&mut advisor, policy);
            assert_eq!(count_status(&plant.run_days(1, &mut advisor), Status::Ok), STEPS_PER_DAY, "{other_price}");
        }
        let loss = measure_fortnight_loss(&mut plant, &mut advisor);
        assert!(loss < 0.04, "{other_price} {loss}");
    }
}

#[test]
fn advice_resumes_after_a_price_that_decreased_returns_with_its_reference() {
    let mut plant = Plant::new("");
    let mut advisor = plant.create_advisor(&encode_site_policy(40.0, Vetoed, 1), None);
    plant.price = 0.7;
    plant.run_days(3, &mut advisor);
    for price in [0.7, 1.0] {
        plant.price = price;
        set_policy(&mut advisor, &encode_policy_with_price(price));
        // A price increase of this size that no reference includes pauses advice for up to 7 days.
        plant.run_days(8, &mut advisor);
        assert_eq!(count_status(&plant.run_days(4, &mut advisor), Status::Ok), 4 * STEPS_PER_DAY, "{price}");
    }
}

/// The live reward keeps the price 1 while a reference with `reference_price` replaces the first one.
fn assert_loss_is_detected(reference_price: f64) {
    let mut plant = Plant::new("");
    let mut advisor = plant.create_advisor(&encode_policy_with_price(1.0), None);
    plant.run_days(2, &mut advisor);
    set_policy(&mut advisor, &encode_policy_with_price(reference_price));
    let loss = measure_fortnight_loss(&mut plant, &mut advisor);
    assert!(loss < 0.04, "the loss exceeds 4% with reference_price {reference_price}: {loss}");
}

/// See `journal/bugs/open/bug-stale-bias-hides-loss.md`.
#[test]
fn a_loss_is_detected_while_only_the_reference_has_a_higher_price() {
    for reference_price in [1.0, 1.4] {
        assert_loss_is_detected(reference_price);
    }
}

#[test]
fn advice_continues_while_only_the_reference_has_a_higher_price_and_after_the_live_reward_gets_it() {
    for (delay_step_count, max_pause_day_count) in [(0, 0), (24, 0), (3 * STEPS_PER_DAY, 8)] {
        let mut plant = Plant::new("");
        let mut advisor = plant.create_advisor(&encode_policy_with_price(1.0), None);
        plant.run_days(2, &mut advisor);
        set_policy(&mut advisor, &encode_policy_with_price(1.4));
        let decisions = plant.run_steps(delay_step_count, |row| advisor.decide_row(row));
        assert_eq!(count_status(&decisions, Status::Ok), delay_step_count);
        plant.price = 1.4;
        plant.run_days(max_pause_day_count, &mut advisor);
        assert_eq!(count_status(&plant.run_days(4, &mut advisor), Status::Ok), 4 * STEPS_PER_DAY, "{delay_step_count}");
    }
}

#[test]
fn a_loss_is_detected_after_the_policy_file_of_a_higher_price_is_copied_back() {
    for price in [0.5, 0.7, 0.85] {
        let mut plant = Plant::new("");
        plant.price = price;
        let mut advisor = plant.create_advisor(&encode_policy_with_price(price), None);
        plant.run_days(2, &mut advisor);
        set_policy(&mut advisor, &encode_policy_with_price(1.0));
        assert_eq!(count_status(&plant.run_days(2, &mut advisor), Status::Ok), 2 * STEPS_PER_DAY, "{price}");
        // The budgets are fractions of the reference's cost.
        let loss = price * measure_fortnight_loss(&mut plant, &mut advisor);
        assert!(loss < 0.03, "the loss is {loss} with price {price}");
    }
}

/// See `journal/bugs/open/bug-stale-bias-hides-loss.md`.
#[test]
#[should_panic(expected = "the loss exceeds 4% with reference_price 1.1:")]
fn a_loss_is_detected_while_only_the_reference_has_a_slightly_higher_price() {
    for reference_price in [1.0, 1.1] {
        assert_loss_is_detected(reference_price);
    }
}

/// See `journal/bugs/open/bug-stale-bias-hides-loss.md`.
#[test]
#[should_panic(expected = "the loss exceeds 4%")]
fn a_loss_is_detected_while_the_first_reference_has_a_higher_price() {
    let mut plant = Plant::new("");
    let mut advisor = plant.create_advisor(&encode_policy_with_price(1.4), None);
    let loss = measure_fortnight_loss(&mut plant, &mut advisor);
    assert!(loss < 0.04, "the loss exceeds 4%: {loss}");
}

/// Advice costs 30% more, which looks like the new price. See `journal/bugs/open/bug-stale-bias-hides-loss.md`.
#[test]
#[should_panic(expected = "the loss exceeds 4% with delay_day_count 0:")]
fn a_loss_is_detected_if_it_starts_with_the_reference_of_a_higher_price() {
    for delay_day_count in [1, 0] {
        let mut plant = Plant::new("");
        let mut advisor = plant.create_advisor(&encode_policy_with_price(1.0), None);
        plant.run_days(2, &mut advisor);
        set_policy(&mut advisor, &encode_policy_with_price(1.3));
        plant.run_days(delay_day_count, &mut advisor);
        (plant.advice_cost, plant.true_saving) = (1.8, 0.0);
        plant.run_days(14, &mut advisor);
        let loss = -plant.true_saving / (14.0 * MEAN_DAILY_COST);
        assert!(loss < 0.04, "the loss exceeds 4% with delay_day_count {delay_day_count}: {loss}");
    }
}
