//! A check that times out while the merge ranks the candidates for a task's first policy.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use pessimist_learn::{EvaluationStates, GlobalModel, MergeState, Settings};
use pessimist_ledger::{Command, Queries};
use pessimist_nn::{Policy, TensorMap};
use pessimist_round::{Check, RoundInput, UploadLayout, decide_round, score_upload};
use pessimist_task::Task;

use crate::harness::Harness;

const SITE_COUNT: usize = 6;
const TASK_TEXT: &str = r#"
name = "toy"
step_seconds = 1
discount = 0.9
columns = { timestamp = "timestamp", reward = "reward" }
observations = [{ name = "position", min = -1.0, max = 1.0 }]
actions = [{ name = "force", min = -1.0, max = 1.0 }]
"#;

/// Merges the rounds up to the first policy. Returns that round's number of calls, and the error of its check.
fn merge_first_policy(is_hung: impl Fn(usize) -> bool + Sync) -> (usize, Option<String>) {
    let task = Task::parse_toml(TASK_TEXT).unwrap();
    let settings = Settings::from_json(r#"{"probe_count": 64, "policy_step_count": 8}"#).unwrap();
    let mut ledger = Harness::with_open_round(SITE_COUNT);
    let mut decide_next_round = |model: &GlobalModel, state: &MergeState, check: Check| {
        ledger.record_uploads(0..ledger.get_last_round().quorum_size as usize);
        ledger.seal_round();
        let sealed = ledger.store.get_sealed_round().unwrap().unwrap();
        let evaluation_states = &EvaluationStates::new(model, state, None, &settings, sealed.round.round).unwrap();
        let uploads = sealed.receipts.iter().enumerate().map(|(site_index, receipt)| {
            let (mut tensors, seed) = (TensorMap::default(), site_index + 7 * receipt.round as usize);
            for (name, shape) in UploadLayout::new(&task, &settings).shapes {
                let compute_value = |index: usize| 0.01 + 0.001 * ((index * 31 + seed) % 97) as f32;
                tensors.insert_tensor(name, &shape, (0..shape.iter().product()).map(compute_value).collect::<Vec<_>>());
            }
            score_upload(&tensors.to_bytes(), &receipt.site, evaluation_states, &task).map(Arc::new)
        });
        let decision = decide_round(RoundInput {
            revoked_sites: &[],
            sealed: &sealed,
            evaluation_states,
            uploads: uploads.collect(),
            models: &[],
            check,
        });
        ledger.apply_valid(Command::SubmitCandidate(ledger.create_submission(1000.0)));
        ledger.open_round();
        decision
    };
    let model = GlobalModel::create_initial(&task, None, &settings).unwrap();
    let blobs = decide_next_round(&model, &MergeState::default(), Check::External(&|_| Ok(100.0))).list_blobs();

    let call_count = AtomicUsize::new(0);
    let score_policy = |_: &Policy| match is_hung(call_count.fetch_add(1, Ordering::Relaxed)) {
        true => Err(io::Error::new(io::ErrorKind::TimedOut, "timeout").into()),
        false => Ok(100.0),
    };
    let (model, state) = (GlobalModel::from_bytes(&blobs[0]).unwrap(), MergeState::decode_or_reset(&blobs[1]));
    let decision = decide_next_round(&model, &state, Check::External(&score_policy));
    assert!(GlobalModel::from_bytes(&decision.list_blobs()[0]).unwrap().is_trained());
    (call_count.into_inner(), decision.get_check_error().cloned())
}

#[test]
fn check_that_hangs_while_it_ranks_the_first_policies_is_called_once() {
    let (call_count, error) = merge_first_policy(|_| false);
    assert!(call_count >= 3 && error.is_none(), "the round must rank several policies: {call_count} calls, {error:?}");
    assert_eq!(merge_first_policy(|_| true), (1, Some("timeout".into())));
}

#[test]
fn check_that_hangs_only_on_the_second_ranked_policy_still_scores_the_candidate() {
    assert_eq!(merge_first_policy(|call_index| call_index == 1), (3, None));
}

#[test]
fn check_that_ranks_the_first_policies_blocks_no_thread_of_the_shared_pool() {
    let shared_threads = rayon::broadcast(|_| std::thread::current().id());
    // A call on such a thread counts as a timeout.
    let (call_count, error) = merge_first_policy(|_| shared_threads.contains(&std::thread::current().id()));
    assert!(call_count >= 3 && error.is_none(), "{call_count} calls, {error:?}");
}
