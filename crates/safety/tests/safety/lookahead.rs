//! Offsets whose effect arrives in other operating conditions.

use pessimist_safety::{FleetPrior, SiteModel};
use pessimist_task::LoggedConstraint;

use crate::fixture::*;

#[test]
fn offset_shrinks_before_a_period_with_a_small_margin() {
    let mut task = TASK.clone();
    task.discount = 0.995;
    task.constraints.push(serde_json::from_str(r#"{"name": "comfort", "expression": "delivered", "min": 0}"#).unwrap());
    let mut log = Plant { margin: 15.0, ..Plant::default() }.simulate_log();
    let values = (0..ROW_COUNT).map(|row| log.get_observation(row.saturating_sub(10))[1]).collect();
    log.constraints.push(LoggedConstraint { name: "comfort".into(), min: 88.0, max: f32::INFINITY, values });
    let model = SiteModel::from_log(&task, &log).unwrap();
    let mut policy = model.derive_site_policy(&create_policy(0.0), &FleetPrior::default()).unwrap();
    policy.verdict.is_adopted = true;
    let compute_offset = |outdoor: f32| compute_action(&policy, create_state(outdoor, 15.0)).unwrap() - 95.0 + outdoor;
    // The margin is `7 - outdoor`, and `outdoor` rises by up to 6 K in 80 steps.
    let offsets = [1.0, -10.0].map(compute_offset);
    assert!(offsets[0] > -0.5 && offsets[1] < -2.0, "{offsets:?}");
}
