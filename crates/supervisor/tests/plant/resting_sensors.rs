//! A constraint's sensor that fails to a value at which it may rest.

use crate::support::*;

/// The index for [`Plant::stuck_reading`].
const SURPLUS_INDEX: usize = 2;

/// Runs a trial whose sensor reads 12 for 21 days, after `healthy_day_count` days. Returns the violating steps.
fn run_resting_sensor(healthy_day_count: usize) -> usize {
    let mut plant = Plant::new("signals.columns.surplus.rests_at = [12]");
    let mut advisor = plant.start_trial();
    plant.run_days(healthy_day_count, &mut advisor);
    // The reward shows no shortfall, so only the sensor can.
    (plant.stuck_reading, plant.own_surplus) = (Some((SURPLUS_INDEX, 12.0)), 100.0);
    let step_count = plant.run_days(21, &mut advisor).len();
    plant.deviations.iter().rev().take(step_count).filter(|&&deviation| deviation < -12.0).count()
}

#[test]
fn a_sensor_that_fails_to_its_rest_value_after_it_has_responded_hides_few_violations() {
    let count = run_resting_sensor(25);
    assert!(count < STEPS_PER_DAY, "the sensor hid violations in {count} steps");
}

/// See `journal/bugs/open/bug-sensor-rests-from-the-start.md`.
#[test]
#[should_panic(expected = "the sensor hid violations")]
fn a_sensor_that_fails_to_its_rest_value_before_any_advice_hides_few_violations() {
    let count = run_resting_sensor(0);
    assert!(count < STEPS_PER_DAY, "the sensor hid violations in {count} steps");
}
