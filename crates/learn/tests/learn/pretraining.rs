//! What a site keeps between runs saves time, and changes no result.

use std::ops::Range;

use pessimist_learn::{GlobalModel, RoundPosition, Settings, SiteLearner};
use pessimist_task::{Log, Role, Segment, Task};

use crate::fixture::{create_settings, create_task, generate_log};

const ROWS_PER_DAY: usize = 288;
const FIRST_RUN_ROW_COUNT: usize = 20_000;

fn create_task_with_roles() -> Task {
    let mut task = create_task();
    (task.observations[0].role, task.observations[1].role) = (Some(Role::Disturbance), Some(Role::Controlled));
    task
}

fn copy_rows(log: &Log, rows: Range<usize>) -> Log {
    let start_microseconds = rows.start as i64 * 60_000_000;
    log.copy_segments(&[Segment { start_microseconds, start_row: rows.start, end_row: rows.end, ..log.segments[0] }])
}

/// Returns the first upload, the state after it, and whether the pretraining in `saved_state` was reused.
fn train_first_round(log: &Log, seed: u64, saved_state: &[u8]) -> (Vec<u8>, Vec<u8>, bool) {
    let task = create_task_with_roles();
    let settings =
        Settings { seed, max_row_count: 30_000, dynamics_step_count: 20, critic_step_count: 20, ..create_settings() };
    let mut learner = SiteLearner::new(&task, log, &settings, "site").unwrap();
    let is_reused = learner.restore_pretraining(saved_state);
    let model = GlobalModel::create_initial(&task, None, &settings).unwrap();
    let upload = learner.train_round(&model, RoundPosition { index_in_run: 0, round_count: 1 }, &|| false).unwrap();
    (upload.to_bytes(), learner.save_state(), is_reused)
}

#[test]
fn consecutive_runs_mostly_reuse_the_pretraining_and_end_with_the_upload_of_a_new_site() {
    let log = generate_log(0, 30_000, 4.0, 1.0);
    for deleted_rows_per_day in [0, ROWS_PER_DAY] {
        let get_log = |day| copy_rows(&log, day * deleted_rows_per_day..FIRST_RUN_ROW_COUNT + day * ROWS_PER_DAY);
        let (mut upload, mut state, mut reuse_count) = (Vec::new(), Vec::new(), 0);
        for day in 0..12 {
            let run = train_first_round(&get_log(day), 0, &state);
            assert_ne!(run.0, upload, "day {day} has new rows");
            (upload, state, reuse_count) = (run.0, run.1, reuse_count + usize::from(run.2));
            if day >= 10 {
                assert_eq!(upload, train_first_round(&get_log(day), 0, &[]).0, "day {day}");
            }
        }
        // Each end of the period moves every 2,048 rows, so at most twice.
        assert!((7..11).contains(&reuse_count), "reuse_count {reuse_count}");
    }
}

#[test]
fn a_corrected_row_other_settings_or_an_unreadable_state_repeat_the_pretraining() {
    let log = generate_log(0, FIRST_RUN_ROW_COUNT, 4.0, 1.0);
    let (expected, state, _) = train_first_round(&log, 0, &[]);
    let mut wrong_log = log.clone();
    wrong_log.rewards[5000] = 1e3;
    for (name, state) in [
        ("wrong row", train_first_round(&wrong_log, 0, &[]).1),
        ("other seed", train_first_round(&log, 1, &[]).1),
        ("truncated", state[..1000].to_vec()),
        ("earlier format", [&[3], &state[1..]].concat()),
    ] {
        let (upload, _, is_reused) = train_first_round(&log, 0, &state);
        assert!(!is_reused && upload == expected, "{name}");
    }
}
