//! Offsets whose effect arrives in other operating conditions, with and without the constraint critic.

use pessimist_constraint::{FleetEffects, SiteEffects};
use pessimist_site_policy::{SiteModel, SitePolicy, VerdictKind};
use pessimist_task::{Constraint, Log, Task};

use crate::fixture::*;

const BOUND: f32 = 78.0;

/// The constraint is on `95 - outdoor`, ten steps late.
fn simulate_constrained_plant(plant: Plant, min: f32) -> (Task, Log) {
    add_constraint(Plant { margin: 15.0, ..plant }.simulate_log(), |row| row[1], min)
}

/// Runs `policy` in the weather of `log`. Returns the mean offset and the number of violations that `log` does not have.
fn run_closed_loop(policy: &SitePolicy, log: &Log) -> (f32, usize) {
    let (mut delivered, mut offset_sum, mut violation_count) = (95.0, 0.0, 0);
    for row in 0..ROW_COUNT {
        let outdoor = log.get_observation(row)[0];
        let supply = compute_action(policy, [outdoor, delivered, 15.0 - outdoor, 115.0, 0.0]).unwrap_or(95.0 - outdoor);
        delivered += 0.3 * (supply - delivered);
        offset_sum += supply - (95.0 - outdoor);
        violation_count += usize::from(
            delivered < log.constraints[0].min
                && log.get_observation((row + 1) % ROW_COUNT)[1] >= log.constraints[0].min,
        );
    }
    (offset_sum / ROW_COUNT as f32, violation_count)
}

#[test]
fn logged_offset_shrinks_before_a_period_with_a_small_margin() {
    let (mut task, log) = simulate_constrained_plant(Plant { step: 3.0, ..Plant::default() }, 88.0);
    task.discount = 0.995;
    // Without this constraint's sensor, the critic's limit does not replace the logged offsets.
    task.constraints.push(Constraint { name: "unmeasured".into(), ..task.constraints[0].clone() });
    let model = SiteModel::from_log(&task, &log).unwrap();
    let mut policy = model.derive_site_policy(&create_policy(0.0)).unwrap();
    policy.verdict.kind = VerdictKind::Adopted;
    assert!(!policy.has_open_side(0));
    let compute_offset = |outdoor: f32| compute_action(&policy, create_state(outdoor, 15.0)).unwrap() - 95.0 + outdoor;
    // `outdoor` rises by up to 6 K in 80 steps.
    let offsets = [1.0, -10.0].map(compute_offset);
    assert!(offsets[0] > -0.5 && offsets[1] < -1.5, "{offsets:?}");
}

#[test]
fn limit_keeps_the_constraint_against_a_policy_that_asks_for_the_minimum() {
    let (task, log) = simulate_constrained_plant(Plant::default(), BOUND);
    let policy = derive_policy(&SiteModel::from_log(&task, &log).unwrap(), -40.0);
    let (offset, violation_count) = run_closed_loop(&SitePolicy::from_onnx(&policy.to_onnx()).unwrap(), &log);
    // The logged offsets reach 2 K.
    assert!(offset < -8.0 && violation_count <= ROW_COUNT / 500, "{offset} K, {violation_count} violations");
}

#[test]
fn limit_adds_no_violations_where_the_own_controller_has_many() {
    let (mut task, log) = simulate_constrained_plant(Plant::default(), 88.0);
    task.discount = 0.995;
    let (offset, violation_count) =
        run_closed_loop(&derive_policy(&SiteModel::from_log(&task, &log).unwrap(), -15.0), &log);
    assert!(offset < -2.0 && violation_count <= ROW_COUNT / 500, "{offset} K, {violation_count} violations");
}

#[test]
fn plant_that_never_varied_its_setpoint_uses_its_margin_with_the_fleets_effects() {
    let measure_site = |seed| {
        let (task, log) = simulate_constrained_plant(Plant { seed, ..Plant::default() }, BOUND);
        SiteEffects::from_log(&task, &log)
    };
    let (task, log) = simulate_constrained_plant(Plant { step: 0.0, ..Plant::default() }, BOUND);
    let (model, mut shared) = (SiteModel::from_log(&task, &log).unwrap(), create_policy(-40.0));
    assert_eq!(model.derive_site_policy(&shared).unwrap().verdict.kind, VerdictKind::InsufficientEvidence);

    FleetEffects::merge_sites(&[0, 1, 2].map(measure_site).each_ref()).write_metadata(&mut shared.metadata);
    let policy = model.derive_site_policy(&shared).unwrap();
    let (offset, violation_count) = run_closed_loop(&policy, &log);
    assert!(offset < -8.0 && violation_count <= ROW_COUNT / 500, "{offset} K, {violation_count} violations");
    let (estimate, gain) = (policy.verdict.estimated_gain.unwrap(), f64::from(-COST_PER_KELVIN * offset));
    assert!((estimate.lower..estimate.upper).contains(&gain), "{estimate:?} for {gain}");
}
