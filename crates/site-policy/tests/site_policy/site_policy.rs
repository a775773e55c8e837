//! The gain estimate, the veto, the trust region and the familiar states.

use pessimist_nn::Matrix;
use pessimist_site_policy::{
    SiteModel, Verdict, VerdictKind, find_effect_signs, measure_variation, opposes_effect_signs,
};
use pessimist_task::{Bounds, Log, LoggedConstraint, Segment};
use rand::rngs::ChaCha8Rng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;

#[test]
fn interval_contains_the_true_gain() {
    let policy = derive_policy(&MODELS[0], -2.0);
    let (gain, expected) = (policy.verdict.estimated_gain.unwrap(), f64::from(2.0 * COST_PER_KELVIN));
    assert!(policy.verdict.is_adopted());
    assert!((compute_action(&policy, create_state(0.0, -2.0)).unwrap() - 78.0).abs() < 0.1);
    assert!(0.5 * expected < gain.lower && gain.lower < expected && expected < gain.upper, "{gain:?}");
}

#[test]
fn trust_region_bounds_a_bad_policy_on_both_sides() {
    let [low, high] =
        [-30.0, 30.0].map(|margin| compute_action(&derive_policy(&MODELS[0], margin), create_state(0.0, 0.0)));
    assert!(low.is_some_and(|action| (77.8..78.5).contains(&action)) && high.is_none(), "{low:?}, {high:?}");
}

#[test]
fn sensor_stays_within_its_logged_range() {
    let log = Plant { seed: 0, ..Plant::default() }.simulate_log();
    let lowest = (0..ROW_COUNT).map(|row| log.get_observation(row)[1]).fold(f32::MAX, f32::min);
    assert!(compute_action(&derive_policy(&MODELS[0], -30.0), create_state(14.0, 0.0)).unwrap() > lowest);
}

#[test]
fn plant_without_variation_may_only_run_a_trial() {
    let policy = derive_policy(&Plant { step: 0.0, margin: 15.0, ..Plant::default() }.fit_model(), 5.0);
    assert_eq!((policy.verdict.kind, policy.verdict.estimated_gain), (VerdictKind::InsufficientEvidence, None));
    assert_eq!(compute_action(&policy, create_state(0.0, 15.0)), None);
    let assessment = policy.assess_states(&Matrix::from_slice(1, 5, &create_state(0.0, 15.0)));
    assert!((assessment.baseline[(0, 0)] - 95.0).abs() < 0.1 && (assessment.shared[(0, 0)] - 85.0).abs() < 0.01);
}

#[test]
fn shuffled_setpoints_claim_no_gain() {
    let mut log = Plant::default().simulate_log();
    log.actions.shuffle(&mut ChaCha8Rng::seed_from_u64(0));
    let verdict = derive_policy(&SiteModel::from_log(&TASK, &log).unwrap(), -2.0).verdict;
    assert_eq!((verdict.kind, verdict.estimated_gain), (VerdictKind::Vetoed, None));
    assert!(verdict.reason.contains("responds to the logged supply"), "{}", verdict.reason);
}

#[test]
fn reversed_meter_is_not_adopted_and_only_a_wrong_log_vetoes() {
    let model = Plant { meter_gain: -1.0, ..Plant::default() }.fit_model();
    let policy = derive_policy(&model, 2.0);
    for (diagnosis, expected) in [
        (None, VerdictKind::Adopted),
        (Some("low_variation"), VerdictKind::Adopted),
        (Some("unusual_plant"), VerdictKind::Adopted),
        (Some("step_change"), VerdictKind::Vetoed),
        (Some("drift"), VerdictKind::Vetoed),
        (Some("inconsistent_upload"), VerdictKind::Vetoed),
        (Some(Verdict::OPPOSITE_EFFECT), VerdictKind::Uncleared),
        (Some("reversed_effect"), VerdictKind::Vetoed),
        (Some("wrong_unit"), VerdictKind::Vetoed),
    ] {
        let mut verdict = policy.verdict.clone();
        verdict.apply_diagnosis(diagnosis);
        assert_eq!(verdict.kind, expected, "{diagnosis:?}");
    }
}

#[test]
fn reversed_meter_is_refused_without_a_diagnosis_and_every_meter_without_a_clearance() {
    let sites: Vec<_> = MODELS.iter().map(|site| site.get_gain_model().list_effect_votes()).collect();
    let signs = find_effect_signs(&Vec::from_iter(sites.iter().map(|effects| (&effects[..], false))));
    let reversed = Plant { meter_gain: -1.0, ..Plant::default() }.fit_model();
    for (model, margin, signs, expected) in [
        (&MODELS[0], -2.0, signs.as_deref(), VerdictKind::Adopted),
        (&reversed, 2.0, signs.as_deref(), VerdictKind::Uncleared),
        (&MODELS[0], -2.0, None, VerdictKind::Uncleared),
        (&reversed, 2.0, None, VerdictKind::Uncleared),
    ] {
        let mut verdict = derive_policy(model, margin).verdict;
        assert!(verdict.is_adopted(), "{verdict:?}");
        verdict.apply_clearance(signs, &model.get_gain_model().list_mean_effects());
        assert_eq!(verdict.kind, expected, "margin {margin}, signs {signs:?}");
    }
}

#[test]
fn noise_in_the_reward_does_not_count_as_a_reversed_meter() {
    let fit_evaluator = |meter_gain: f32, noise: f32| {
        let (mut log, generator) =
            (Plant { meter_gain, ..Plant::default() }.simulate_log(), &mut ChaCha8Rng::seed_from_u64(0));
        log.rewards.iter_mut().for_each(|reward| *reward += noise * generator.random_range(-1.0..1.0));
        let (task, log) = add_constraint(log, |row| row[1], 0.0);
        SiteModel::from_log(&task, &log).unwrap().get_gain_model().clone()
    };
    // One of the two mirrored errors gives the effect the wrong sign.
    let noisy_sites = [-30.0, 30.0].map(|noise| fit_evaluator(0.1, noise));
    assert!(noisy_sites.iter().any(|site| site.list_effect_votes()[0] > 0.0));
    assert!(noisy_sites.iter().all(|site| !opposes_effect_signs(&[-1], &site.list_mean_effects())));
    assert!(opposes_effect_signs(&[-1], &fit_evaluator(-1.0, 0.5).list_mean_effects()));
}

#[test]
fn short_logs_veto() {
    let (log, mut task) = (Plant::default().simulate_log(), TASK.clone());
    task.observations[1].role = None;
    for end_row in [2, 5, 40, 400] {
        let log = log.copy_segments(&[Segment { end_row, ..log.segments[0] }]);
        let verdict = derive_policy(&SiteModel::from_log(&task, &log).unwrap(), -2.0).verdict;
        assert!(!verdict.is_adopted() && verdict.reason.contains("are needed"), "{verdict:?}");
    }
}

fn split_into_episodes(log: &Log) -> Log {
    let create_episode = |row| Segment { start_row: row, end_row: row + 1, is_terminal: true, ..log.segments[0] };
    log.copy_segments(&(0..log.count_rows()).map(create_episode).collect::<Vec<_>>())
}

#[test]
fn one_step_episodes_with_a_constraint_give_a_model_that_vetoes() {
    let (mut task, log) = add_constraint(Plant::default().simulate_log(), |observation| observation[1], 0.0);
    let log = split_into_episodes(&log);
    for role in [task.observations[1].role, None] {
        task.observations[1].role = role;
        let verdict = derive_policy(&SiteModel::from_log(&task, &log).unwrap(), -2.0).verdict;
        assert!(!verdict.is_adopted() && verdict.reason.contains("in the same episode"), "{verdict:?}");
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
    policy.verdict.kind = VerdictKind::Adopted;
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
    policy.verdict.kind = VerdictKind::Adopted;
    // The absolute setpoint is 78 plus the outdoor temperature.
    assert_eq!(
        [-2.0, -4.0].map(|outdoor| compute_action(&policy, create_state(outdoor, 0.0)).is_some()),
        [true, false]
    );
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
fn roles_inferred_from_rare_steps_find_the_echo_but_allow_only_a_trial() {
    let mut task = TASK.clone();
    task.observations.iter_mut().for_each(|variable| variable.role = None);
    let model = SiteModel::from_log(&task, &Plant::default().simulate_log()).unwrap();
    let policy = model.derive_site_policy(&create_policy(0.0)).unwrap();
    assert_eq!([0, 1].map(|index| policy.is_disturbance(index)), [true, false]);
    assert_eq!(policy.verdict.kind, VerdictKind::InsufficientEvidence);
    assert!(policy.verdict.reason.contains("role of outdoor"), "{}", policy.verdict.reason);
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

#[test]
fn control_returns_where_a_sensor_saturates_unless_constraints_guard_the_plant() {
    let mut log = Plant::default().simulate_log();
    log.observations.chunks_exact_mut(5).for_each(|state| state[2] = state[2].min(22.0));
    for ((task, log), expected) in
        [((TASK.clone(), log.clone()), false), (add_constraint(log, |row| row[1], 0.0), true)]
    {
        let policy = derive_policy(&SiteModel::from_log(&task, &log).unwrap(), -2.0);
        let is_valid = |outdoor| compute_action(&policy, create_state(outdoor, 0.0)).is_some();
        assert_eq!([-3.0, -7.0].map(is_valid), [true, expected]);
    }
}

#[test]
fn one_step_episodes_with_a_clear_gain_are_not_vetoed() {
    let mut log = Plant::default().simulate_log();
    log.actions.shuffle(&mut ChaCha8Rng::seed_from_u64(0));
    log.rewards = log.actions.iter().map(|supply| -COST_PER_KELVIN * supply).collect();
    let policy = derive_policy(&SiteModel::from_log(&TASK, &split_into_episodes(&log)).unwrap(), -2.0);
    assert!(policy.verdict.is_adopted(), "{:?}", policy.verdict);
    let (actions, _) = policy.compute_actions(&Matrix::from_slice(log.count_rows(), 5, &log.observations));
    let saving: f32 = log.actions.iter().zip(actions.as_slice()).map(|(logged, action)| logged - action).sum();
    let gain = f64::from(COST_PER_KELVIN * saving) / log.count_rows() as f64;
    let estimate = policy.verdict.estimated_gain.unwrap();
    assert!((estimate.lower..estimate.upper).contains(&gain), "the gain is {gain}, estimated as {estimate:?}");
}

/// See `journal/bugs/open/bug-policy-file-overrides-operator.md`.
#[test]
#[should_panic(expected = "the file added violations with heat_loss 3")]
fn policy_file_keeps_an_operators_compensation_for_a_fault() {
    const MIN_TEMPERATURE: f32 = 76.0;
    let policy = derive_policy(&MODELS[0], -2.0);
    // No sensor shows the fault, which cools the customers by `heat_loss`. The operator raises the supply by as much.
    for heat_loss in [0.0, 3.0] {
        let (mut delivered, mut violation_count) = (80.0 + heat_loss, 0);
        for _ in 0..100 {
            let supply = compute_action(&policy, create_state(0.0, delivered - 80.0)).unwrap_or(80.0 + heat_loss);
            delivered += 0.3 * (supply - delivered);
            violation_count += usize::from(delivered - heat_loss < MIN_TEMPERATURE);
        }
        assert_eq!(violation_count, 0, "the file added violations with heat_loss {heat_loss}");
    }
}

#[test]
fn estimated_gain_does_not_overstate_the_true_gain() {
    for model in MODELS.iter() {
        let gain = derive_policy(model, -2.0).verdict.estimated_gain.unwrap();
        let ratio = gain.mean / f64::from(2.0 * COST_PER_KELVIN);
        assert!((0.5..1.25).contains(&ratio), "{gain:?}");
    }
}

#[test]
fn a_meter_that_is_not_read_in_every_step_does_not_inflate_the_reward_scale() {
    let mut log = Plant::default().simulate_log();
    let compute_scale = |log: &_| derive_policy(&SiteModel::from_log(&TASK, log).unwrap(), -2.0).verdict.reward_scale;
    let expected = compute_scale(&log);
    log.rewards.iter_mut().zip([100.0, 100.0, -200.0].iter().cycle()).for_each(|(reward, error)| *reward += error);
    let actual = compute_scale(&log);
    assert!((actual - expected).abs() < 0.01 * expected, "the scale is {actual}, not {expected}");
}
