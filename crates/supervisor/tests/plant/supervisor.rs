//! The supervisor's bounds, under policies that ask for too much.

use pessimist_import::Row;
use pessimist_site_policy::VerdictKind::{InsufficientEvidence, Vetoed};
use pessimist_supervisor::{AdvicePolicy, Advisor, Status};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::*;

pub const MEAN_DAILY_COST: f64 = 6.0 * STEPS_PER_DAY as f64;

/// Returns a plant whose supply is being advised far below its own controller's.
pub fn establish_offset() -> (Plant, Advisor) {
    let mut plant = Plant::new("");
    let mut advisor = plant.start_trial();
    plant.run_days(25, &mut advisor);
    plant.run_until_advice(&mut advisor);
    assert!(plant.summarize_last_days().0 < -7.0);
    (plant, advisor)
}

pub fn set_policy(advisor: &mut Advisor, bytes: &[u8]) {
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
        let decisions = plant.run_steps(1, |row| advisor.decide_row(&shift_row(row, day_count * STEPS_PER_DAY as i64)));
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
fn a_plant_operator_who_leaves_the_logged_setpoints_keeps_control() {
    let (mut plant, mut advisor) = establish_offset();
    plant.manual_offset = 5.0;
    plant.run_days(5, &mut advisor);
    assert_eq!(count_status(&plant.run_days(5, &mut advisor), Status::Ok), 0);
    plant.manual_offset = 0.0;
    assert!(count_status(&plant.run_days(5, &mut advisor), Status::Ok) > 3 * STEPS_PER_DAY);
}

#[test]
fn advised_periods_outlive_the_accounts_of_idle_series() {
    let (mut plant, mut advisor) = establish_offset();
    let microseconds = plant.run_steps(1, |row| advisor.decide_row(row))[0].timestamp.unwrap().as_microsecond();
    plant.run_steps(1100, |row| advisor.decide_row(&Row { series: row.timestamp.to_string(), ..row.clone() }));
    let state = advisor.get_supervisor_state();
    assert!(read_accounts(state).is_null() && state.is_advised("", microseconds));
}
