//! A timer sends the rows since its last start, and the plant holds the last answer.

use std::fs;

use pessimist_advice::{Decision, LiveAdvisor};
use pessimist_safety::VerdictKind;
use pessimist_task::Row;

use crate::support::*;

const BATCH_ROW_COUNT: usize = 12;

/// Returns the number of violating steps in a week, if advice violates the constraint from its third consecutive step.
fn count_violations(is_restarted: bool) -> usize {
    let (mut plant, directory) = (Plant::new(""), tempfile::tempdir().unwrap());
    let path = directory.path().join("policy.onnx");
    fs::write(&path, encode_site_policy(110.0, VerdictKind::Adopted, 1)).unwrap();
    // An advisor clears the rows of its reader.
    let (reader, mut advisor) = (Plant::new("").reader, None);
    let (mut rows, mut held_decision) = (Vec::<Row>::new(), Decision::decline_row(1, None));
    let (mut advised_step_count, mut violation_count) = (0, 0);
    plant.run_steps(7 * STEPS_PER_DAY, |row| {
        let mut batch_row = row.clone();
        advised_step_count = held_decision.setpoints[0].map_or(0, |_| advised_step_count + 1);
        if advised_step_count >= 3 {
            batch_row.constraints[0] = -1.0 - 0.01 * rows.len() as f32;
            violation_count += 1;
        }
        rows.push(batch_row);
        if rows.len() == BATCH_ROW_COUNT {
            advisor.take_if(|_| is_restarted);
            let advisor = advisor.get_or_insert_with(|| LiveAdvisor::open_files(&TASK, &reader, None, &path).unwrap());
            rows.drain(..).for_each(|batch_row| held_decision = advisor.decide_row_at(&batch_row, row.timestamp));
            if is_restarted {
                advisor.save_state().unwrap();
            }
        }
        held_decision.clone()
    });
    violation_count
}

/// See `journal/bug-piped-history-spends-budgets.md`.
#[test]
fn a_process_for_each_batch_spends_the_violation_budget_like_one_process() {
    let [expected, actual] = [false, true].map(count_violations);
    assert!(expected > 0 && actual <= expected + BATCH_ROW_COUNT, "{actual} violating steps, expected {expected}");
}
