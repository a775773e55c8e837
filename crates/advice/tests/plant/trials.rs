use pessimist_advice::{Advisor, Decision, Interval, MeasuredSavings, OwnRows, Schedule, Status};

use crate::support::*;

fn run_trial(plant: &mut Plant, day_count: usize) -> (Advisor, Vec<Decision>) {
    let mut advisor = plant.create_advisor(&encode_site_policy(false), Some(&create_trial_config()));
    let decisions = plant.run_steps(day_count * STEPS_PER_DAY, |row| advisor.decide_row(row));
    (advisor, decisions)
}

fn measure_trial(plant: &Plant, advisor: &Advisor) -> MeasuredSavings {
    MeasuredSavings::from_log(&plant.import_log(), advisor.get_trial_state().unwrap()).unwrap()
}

/// Returns the mean deviation of the advised steps in the last five days, and their fraction.
fn summarize_last_days(plant: &Plant) -> (f64, f64) {
    let advised = plant.deviations.iter().rev().take(5 * STEPS_PER_DAY).filter(|&&deviation| deviation != 0.0);
    let count = advised.clone().count() as f64;
    (advised.sum::<f64>() / count, count / (5 * STEPS_PER_DAY) as f64)
}

#[test]
fn a_vetoed_plant_without_variation_approaches_its_constraint_and_measures_the_saving() {
    let mut plant = Plant::new("");
    let (advisor, decisions) = run_trial(&mut plant, 30);
    let first_day = &plant.deviations[20 * STEPS_PER_DAY..][..STEPS_PER_DAY];
    assert!(first_day.iter().all(|deviation| deviation.abs() < 1.2));
    assert!(plant.deviations.iter().all(|&deviation| deviation > -12.0));
    let (deviation, share) = summarize_last_days(&plant);
    assert!(deviation < -9.0 && share > 0.7, "{deviation} {share}");
    let Interval { lower, upper, .. } = measure_trial(&plant, &advisor).total;
    let truth = plant.true_saving;
    assert!(0.8 * truth < lower && lower < truth && truth < upper, "{lower} {truth} {upper}");

    let schedule = Schedule::new(&create_trial_config(), "", TASK.step_seconds);
    let is_reserved =
        |decision: &&Decision| schedule.is_reserved_for_baseline("", decision.timestamp.unwrap().as_microsecond());
    let statuses: Vec<_> = decisions.iter().filter(is_reserved).map(|decision| decision.status).collect();
    assert!(statuses.len() > decisions.len() / 7 && !statuses.contains(&Status::Ok));
}

#[test]
fn a_cliff_that_only_the_reward_shows_costs_little() {
    let mut plant = Plant::new("limits.comfort.min = -39");
    run_trial(&mut plant, 40);
    let shortfall: f64 = plant.deviations.iter().map(|deviation| (-12.0 - deviation).max(0.0)).sum();
    assert!(shortfall < 30.0 && plant.true_saving > 2000.0, "{shortfall} {}", plant.true_saving);
}

#[test]
fn a_violation_and_a_frozen_sensor_each_return_control() {
    for (reading, step_count, expected) in [(-1.0, 1, "fallback: comfort is -1"), (12.05, 4, "surplus is frozen")] {
        let mut plant = Plant::new("");
        let (mut advisor, _) = run_trial(&mut plant, 8);
        while plant.run_steps(1, |row| advisor.decide_row(row))[0].status != Status::Ok {}
        plant.stuck_reading = Some((2, reading));
        let decisions = plant.run_steps(200, |row| advisor.decide_row(row));
        assert!(decisions[step_count - 1].reason.as_ref().unwrap().starts_with(expected), "{:?}", &decisions[..4]);
        assert_eq!(count_status(&decisions[step_count..], Status::Ok), 0);
    }
}

#[test]
fn a_measured_loss_shrinks_the_policys_share() {
    let mut plant = Plant::new("");
    plant.advice_cost = 1.0;
    let (advisor, _) = run_trial(&mut plant, 20);
    assert!(summarize_last_days(&plant).1 < 0.3);
    assert!(measure_trial(&plant, &advisor).percent.upper < 0.0);
}

#[test]
fn ignored_advice_does_not_drift_and_shows_no_saving() {
    let mut plant = Plant::new("");
    plant.is_following = false;
    let (advisor, decisions) = run_trial(&mut plant, 20);
    let changes = decisions.iter().filter_map(|decision| Some(decision.setpoints[0]? - decision.current_setpoints[0]?));
    assert!(changes.map(f64::abs).fold(0.0, f64::max) < 3.0);
    let Interval { lower, upper, .. } = measure_trial(&plant, &advisor).percent;
    assert!((-1.0..0.0).contains(&lower) && (0.0..1.0).contains(&upper), "{lower} {upper}");
}

#[test]
fn the_log_alone_shows_where_the_trial_began() {
    let mut plant = Plant::new("");
    for day_count in [0, 10] {
        run_trial(&mut plant, day_count);
        let own_rows = OwnRows::from_log(&create_trial_config(), "", &TASK, &plant.import_log());
        let steps = (0..).zip(&plant.deviations[1..]).filter(|(step, _)| own_rows.contains_row("", step * 300_000_000));
        assert!(steps.clone().count() >= 15 * STEPS_PER_DAY);
        assert_eq!(steps.filter(|(_, deviation)| **deviation != 0.0).count(), 0);
    }
}

#[test]
fn the_saving_until_an_end_time_counts_only_the_earlier_blocks() {
    let mut plant = Plant::new("");
    let (advisor, _) = run_trial(&mut plant, 20);
    let (log, state) = (plant.import_log(), advisor.get_trial_state().unwrap());
    let end_times = state.list_block_end_times();
    let results = MeasuredSavings::measure_until(&log, state, &[end_times[3], end_times[29], i64::MAX]);
    assert_eq!(results[0], None);
    assert_eq!(results[1].as_ref().unwrap().block_count, 30);
    assert_eq!(results[2], Some(measure_trial(&plant, &advisor)));
    assert!(end_times.len() > 30);
}

#[test]
fn a_margin_that_responds_over_many_hours_is_not_violated() {
    let mut plant = Plant::new("");
    let mut advisor = plant.create_advisor(&encode_site_policy(false), Some(&create_trial_config()));
    // The reward shows no shortfall, so only the constraint bounds the search.
    plant.own_surplus = 100.0;
    let (mut lags, mut violation_count) = ([0.0; 2], 0);
    for step in 0..40 * STEPS_PER_DAY {
        lags[0] += (plant.deviations.last().unwrap() - lags[0]) / 60.0;
        lags[1] += (lags[0] - lags[1]) / 60.0;
        let surplus = 12.0 + lags[1] + 1.5 * (step as f64 / 46.0).sin();
        violation_count += usize::from(surplus < 0.0);
        plant.stuck_reading = Some((2, surplus));
        plant.run_steps(1, |row| advisor.decide_row(row));
    }
    let deviation = summarize_last_days(&plant).0;
    assert!(violation_count == 0 && deviation < -5.0, "{violation_count} {deviation}");
}
