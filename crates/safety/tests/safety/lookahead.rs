//! Offsets whose effect arrives in other operating conditions.

use pessimist_safety::SiteModel;

use crate::fixture::*;

#[test]
fn offset_shrinks_before_a_period_with_a_small_margin() {
    let (mut task, log) = add_constraint(Plant { margin: 15.0, ..Plant::default() }.simulate_log(), |row| row[1], 88.0);
    task.discount = 0.995;
    let model = SiteModel::from_log(&task, &log).unwrap();
    let mut policy = model.derive_site_policy(&create_policy(0.0)).unwrap();
    policy.verdict.kind = pessimist_safety::VerdictKind::Adopted;
    let compute_offset = |outdoor: f32| compute_action(&policy, create_state(outdoor, 15.0)).unwrap() - 95.0 + outdoor;
    // The margin is `7 - outdoor`, and `outdoor` rises by up to 6 K in 80 steps.
    let offsets = [1.0, -10.0].map(compute_offset);
    assert!(offsets[0] > -0.5 && offsets[1] < -2.0, "{offsets:?}");
}
