//! Logs in which a policy has acted, or the plant has changed.

use pessimist_nn::Matrix;
use pessimist_site_policy::{SiteModel, SitePolicy, VerdictKind};
use pessimist_task::{Log, Task};

use crate::fixture::*;

/// In the second half, a policy holds 7 to 9 K less in five of six blocks.
fn simulate_trial(step: f32) -> Log {
    fn is_policy_row(row: usize) -> bool {
        row >= ROW_COUNT / 2 && !(row / 50).is_multiple_of(6)
    }
    let get_trial_offset = |row| f32::from(is_policy_row(row)) * ((row / 7 % 3) as f32 - 9.0);
    let log = Plant { step, get_trial_offset, ..Plant::default() }.simulate_log();
    Log { is_policy_action: (0..ROW_COUNT).map(is_policy_row).collect(), ..log }
}

fn derive_from_log(task: &Task, log: &Log) -> SitePolicy {
    derive_policy(&SiteModel::from_log(task, log).unwrap(), -8.0)
}

/// Returns the baseline and the action where the own controller's curve is at 86.
fn assess_cold_state(policy: &SitePolicy) -> [f32; 2] {
    let assessment = policy.assess_states(&Matrix::from_slice(1, 5, &create_state(-6.0, -8.0)));
    [assessment.baseline[(0, 0)], assessment.action[(0, 0)]]
}

#[test]
fn trial_widens_the_region_and_keeps_the_baseline() {
    let policy = derive_from_log(&TASK, &simulate_trial(0.0));
    let [baseline, action] = assess_cold_state(&policy);
    assert!(policy.verdict.is_adopted());
    assert!((baseline - 86.0).abs() < 0.2 && (action - 78.0).abs() < 1.1, "{baseline}, {action}");
}

#[test]
fn trial_does_not_widen_the_region_without_a_constraints_sensor() {
    let log = simulate_trial(1.0);
    let (task, _) = add_constraint(log.clone(), |row| row[1], 0.0);
    let [baseline, action] = assess_cold_state(&derive_from_log(&task, &log));
    assert!((baseline - 86.0).abs() < 0.5 && (83.0..86.0).contains(&action), "{baseline}, {action}");
}

#[test]
fn cheaper_boiler_at_the_start_of_a_trial_is_not_the_policys_gain() {
    let mut log = simulate_trial(0.0);
    let expected = derive_from_log(&TASK, &log).verdict.estimated_gain.unwrap().mean;
    log.rewards[ROW_COUNT / 2..].iter_mut().for_each(|reward| *reward += 1.0);
    let actual = derive_from_log(&TASK, &log).verdict.estimated_gain.unwrap().mean;
    assert!((actual / expected - 1.0).abs() < 0.1, "{actual}, expected {expected}");
}

#[test]
fn recent_violations_or_another_own_setpoint_end_the_adoption() {
    let (task, log) = add_constraint(Plant::default().simulate_log(), |row| row[1], 50.0);
    assert!(derive_from_log(&task, &log).verdict.is_adopted());
    let mut violating_log = log;
    violating_log.constraints[0].values[ROW_COUNT - 50..].fill(49.0);
    let get_trial_offset = |row| 10.0 * f32::from(row > ROW_COUNT - 400);
    let moved_log = Plant { get_trial_offset, ..Plant::default() }.simulate_log();
    for (log, expected) in
        [(violating_log, "comfort was violated in 1.33% of the last 13.0 logged days"), (moved_log, "own supply has")]
    {
        let verdict = derive_from_log(&task, &log).verdict;
        assert!(verdict.kind == VerdictKind::InsufficientEvidence && verdict.reason.contains(expected), "{verdict:?}");
    }
}
