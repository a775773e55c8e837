//! The gain estimate, the veto, the trust region and the familiar states.

use pessimist_nn::Matrix;
use pessimist_safety::{FleetPrior, SiteModel, measure_variation};
use pessimist_task::{Bounds, Log, LoggedConstraint, Segment};
use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;
use rand::seq::SliceRandom;

use crate::fixture::*;

#[test]
fn interval_contains_the_true_gain() {
    let policy = derive_policy(&MODELS[0], -2.0);
    let (gain, expected) = (policy.verdict.estimated_gain.unwrap(), f64::from(2.0 * COST_PER_KELVIN));
    assert!(policy.verdict.is_adopted);
    assert!((compute_action(&policy, create_state(0.0, -2.0)).unwrap() - 78.0).abs() < 0.1);
    assert!(0.5 * expected < gain.lower && gain.lower < expected && expected < gain.upper, "{gain:?}");
}

#[test]
fn trust_region_bounds_a_bad_policy_on_both_sides() {
    for (margin, expected) in [(-30.0, 77.0..78.5), (30.0, 77.0..80.0)] {
        let action = compute_action(&derive_policy(&MODELS[0], margin), create_state(0.0, 0.0)).unwrap();
        assert!(expected.contains(&action), "margin {margin} gives {action}");
    }
}

#[test]
fn sensor_stays_within_its_logged_range() {
    let log = Plant { seed: 0, ..Plant::default() }.simulate_log();
    let lowest = (0..ROW_COUNT).map(|row| log.get_observation(row)[1]).fold(f32::MAX, f32::min);
    assert!(compute_action(&derive_policy(&MODELS[0], -30.0), create_state(14.0, 0.0)).unwrap() > lowest);
}

#[test]
fn plant_without_variation_adopts_only_on_its_peers_evidence() {
    let model = Plant { step: 0.0, margin: 15.0, ..Plant::default() }.fit_model();
    let alone = model.derive_site_policy(&create_policy(5.0), &FleetPrior::default()).unwrap();
    assert_eq!((alone.verdict.estimated_gain, compute_action(&alone, create_state(0.0, 15.0))), (None, None));

    let policy = derive_policy(&model, 5.0);
    assert!((compute_action(&policy, create_state(0.0, 5.0)).unwrap() - 85.0).abs() < 0.01);
    let gain = policy.verdict.estimated_gain.unwrap();
    assert!((gain.lower..gain.upper).contains(&f64::from(10.0 * COST_PER_KELVIN)), "{gain:?}");
}

#[test]
fn shuffled_setpoints_claim_no_gain() {
    let mut log = Plant::default().simulate_log();
    log.actions.shuffle(&mut ChaCha8Rng::seed_from_u64(0));
    let verdict = derive_policy(&SiteModel::from_log(&TASK, &log).unwrap(), -2.0).verdict;
    assert_eq!((verdict.is_adopted, verdict.estimated_gain), (false, None));
    assert!(verdict.reason.contains("responds to the logged supply"), "{}", verdict.reason);
}

#[test]
fn reversed_meter_vetoes() {
    let verdict = derive_policy(&Plant { meter_gain: -1.0, ..Plant::default() }.fit_model(), 2.0).verdict;
    assert_eq!((verdict.is_adopted, verdict.is_reward_suspect, verdict.estimated_gain), (false, true, None));
}

#[test]
fn short_logs_veto() {
    let (log, mut task) = (Plant::default().simulate_log(), TASK.clone());
    task.observations[1].role = None;
    for end_row in [2, 5, 40, 400] {
        let log = log.copy_segments(&[Segment { end_row, ..log.segments[0] }]);
        let verdict = derive_policy(&SiteModel::from_log(&task, &log).unwrap(), -2.0).verdict;
        assert!(!verdict.is_adopted && verdict.reason.contains("are needed"), "{verdict:?}");
    }
}

#[test]
fn only_familiar_states_are_valid() {
    let policy = derive_policy(&MODELS[0], -2.0);
    for (index, value, expected) in [
        (3, 115.0, None),
        (4, f32::NAN, None),
        (2, 0.0, Some(2)),
        (0, -30.0, Some(0)),
        (3, 95.0, Some(3)),
        (1, f32::NAN, Some(1)),
        (1, f32::INFINITY, Some(1)),
    ] {
        let mut state = create_state(-12.0, 0.0);
        state[index] = value;
        assert_eq!(policy.assess_states(&Matrix::from_slice(1, 5, &state)).unfamiliar_observations, [expected]);
        assert_eq!(compute_action(&policy, state).is_some(), expected.is_none());
    }
    // No flow is familiar on a warm day.
    assert!(compute_action(&policy, create_state(15.0, 0.0)).is_some());
}

#[test]
fn limits_steps_and_constraints_bind() {
    let mut log: Log = Plant::default().simulate_log();
    (log.action_limits[0].range.min, log.action_limits[0].step) = (75.0, Some(2.0));
    let values = (0..ROW_COUNT).map(|row| 2.0 * log.get_observation(row)[2]).collect();
    log.constraints.push(LoggedConstraint { name: "flow".into(), min: f32::NEG_INFINITY, max: 50.0, values });
    let mut policy = derive_policy(&SiteModel::from_log(&TASK, &log).unwrap(), -2.4);
    policy.verdict.is_adopted = true;
    let actions = [10.0, 4.0, 0.0, -9.9, -10.1].map(|outdoor| compute_action(&policy, create_state(outdoor, 0.0)));
    // At 10 C, the plant's own 70 is far below the limit.
    assert_eq!(actions, [None, Some(76.0), Some(78.0), Some(88.0), None]);
}

#[test]
fn absolute_limit_of_an_offset_action_binds() {
    let mut log = Plant::default().simulate_log();
    log.action_bases[0] = (0..ROW_COUNT).map(|row| 2.0 * log.get_observation(row)[0]).collect();
    log.action_limits[0].absolute = Some(Bounds { min: 75.0, max: f64::INFINITY, max_change_per_step: None });
    let mut policy = derive_policy(&SiteModel::from_log(&TASK, &log).unwrap(), -2.0);
    policy.verdict.is_adopted = true;
    // The absolute setpoint is 78 plus the outdoor temperature.
    assert_eq!(
        [-2.0, -4.0].map(|outdoor| compute_action(&policy, create_state(outdoor, 0.0)).is_some()),
        [true, false]
    );
}

#[test]
fn trial_widens_the_region_and_keeps_the_baseline() {
    fn is_reserved(row: usize) -> bool {
        (row / 50).is_multiple_of(6)
    }
    let get_trial_offset =
        |row| if is_reserved(row) || row < ROW_COUNT / 2 { 0.0 } else { -9.0 + (row / 7 % 3) as f32 };
    let log = Plant { step: 0.0, get_trial_offset, ..Plant::default() }.simulate_log();
    let model = SiteModel::from_trial_log(&TASK, &log, &|_, time| is_reserved(time as usize / 300_000_000)).unwrap();
    let policy = model.derive_site_policy(&create_policy(-8.0), &FleetPrior::default()).unwrap();
    let assessment = policy.assess_states(&Matrix::from_slice(1, 5, &create_state(-6.0, -8.0)));
    assert!(policy.verdict.is_adopted);
    assert!((assessment.baseline[(0, 0)] - 86.0).abs() < 0.2, "{assessment:?}");
    assert!((assessment.action[(0, 0)] - 78.0).abs() < 1.1, "{assessment:?}");
}

#[test]
fn baseline_keeps_a_curve_that_the_controller_follows_in_rare_jumps() {
    let mut log = Plant::default().simulate_log();
    log.actions = (0..ROW_COUNT).map(|row| 80.0 - 12.0 * ((row / 40 * 40 + 20) as f32 / 150.0).sin()).collect();
    let policy = derive_policy(&SiteModel::from_log(&TASK, &log).unwrap(), 0.0);
    let baseline = policy.assess_states(&Matrix::from_slice(1, 5, &create_state(-8.0, 0.0))).baseline[(0, 0)];
    assert!((baseline - 88.0).abs() < 1.0, "{baseline}");
}

#[test]
fn seasonal_switch_is_not_usable_variation() {
    let mut log = Plant::default().simulate_log();
    log.actions = (0..ROW_COUNT).map(|row| 80.0 - 10.0 * (row as f32 / 150.0).sin().signum()).collect();
    let log = log.copy_segments(&[Segment { end_row: 2500, ..log.segments[0] }]);
    let variation = &measure_variation(&TASK, &log).unwrap()[0];
    assert_eq!((variation.independent_change_count, variation.is_usable), (5, false));
}

#[test]
fn echo_is_found_without_declared_roles() {
    let mut task = TASK.clone();
    task.observations.iter_mut().for_each(|variable| variable.role = None);
    let model = SiteModel::from_log(&task, &Plant::default().simulate_log()).unwrap();
    let policy = model.derive_site_policy(&create_policy(0.0), &FleetPrior::default()).unwrap();
    assert_eq!([0, 1].map(|index| policy.is_disturbance(index)), [true, false]);
}

#[test]
fn heating_curve_is_not_usable_variation() {
    // Offsets that are uniform on -2 to 2 have a variance of 2.
    for (step, expected) in [(0.0, 0.0), (1.0, 2.0_f32.sqrt())] {
        let variation = &measure_variation(&TASK, &Plant { step, ..Plant::default() }.simulate_log()).unwrap()[0];
        assert!((variation.standard_deviation - expected).abs() < 0.15, "{variation}");
        assert_eq!(variation.is_usable, step > 0.0);
    }
}
