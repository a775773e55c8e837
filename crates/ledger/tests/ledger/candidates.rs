//! Submitted candidates: the fleet check's scores, and what a refusal keeps.

use pessimist_ledger::*;
use pessimist_types::RejectionReason;

use crate::harness::*;

fn start_fleet_run(ledger: &mut Harness, task_text: &str, round_count: u32) {
    ledger.check_id = "fleet-1";
    ledger.start_run(task_text, round_count);
}

/// Until version 4, a run's check could be replaced. Such entries must still replay.
fn create_version_4_ledger() -> Harness {
    let mut ledger = Harness::with_version_1(1);
    let previous = ledger.get_state().version;
    let version = ClusterVersion { ledger: 4, ..previous };
    ledger.apply_valid(Command::Upgrade { previous, version, schedule_spec: None, now_ms: ledger.now_ms });
    ledger
}

/// Seals a round whose sites give the candidate `score`, and version `n` the score `version_scores[n]`.
fn create_fleet_submission(ledger: &mut Harness, score: f64, version_scores: &[f64]) -> Submission {
    ledger.open_round();
    ledger.record_uploads([0]);
    ledger.seal_round();
    let mut submission = ledger.create_submission(score);
    submission.compared_scores.iter_mut().for_each(|scored| scored.score = version_scores[scored.version as usize]);
    submission
}

fn run_fleet_round(ledger: &mut Harness, score: f64, version_scores: &[f64]) -> Option<RefusalReason> {
    let submission = create_fleet_submission(ledger, score, version_scores);
    ledger.apply_valid(Command::SubmitCandidate(submission));
    ledger.get_last_round().reason
}

#[test]
fn fleet_gate_uses_only_the_scores_of_the_candidates_own_round() {
    let mut ledger = Harness::with_sites(1);
    start_fleet_run(&mut ledger, "task", 4);
    assert_eq!(run_fleet_round(&mut ledger, -0.5, &[-1.0]), None);
    assert_eq!(run_fleet_round(&mut ledger, -0.91, &[-1.0, -0.9]), None);
    let manifest = ledger.store.get_latest_version().unwrap().unwrap().manifest;
    assert_eq!((manifest.parent_score, manifest.best_score), (Some(-0.9), Some(-0.9)));
    assert_eq!(run_fleet_round(&mut ledger, -0.8, &[-1.0, -0.8, -0.7]), Some(RefusalReason::BelowPrevious));
    assert_eq!(run_fleet_round(&mut ledger, -0.8, &[-1.0, -0.7, -0.8]), Some(RefusalReason::BelowBest));
    ledger.finish_run(RunStatus::Completed);
    assert_eq!(ledger.get_released_version(), Some(1));

    start_fleet_run(&mut ledger, "task", 1);
    let mut worse = ledger.clone();
    for (ledger, released_score, expected_version) in [(&mut ledger, -0.96, 3), (&mut worse, -0.94, 1)] {
        assert_eq!(run_fleet_round(ledger, -0.95, &[-1.0, released_score, -0.96]), None);
        ledger.finish_run(RunStatus::Completed);
        assert_eq!(ledger.get_released_version(), Some(expected_version));
    }
}

#[test]
fn fleet_run_releases_its_last_version_within_a_point_of_its_highest_that_beats_the_release() {
    let mut ledger = Harness::with_sites(1);
    let mut scores = vec![-1.0];
    for (run_scores, expected_version) in [([-0.9, -0.904, -0.908, -0.912], 3), ([-0.904, -0.902, -0.906, -0.91], 7)] {
        start_fleet_run(&mut ledger, "task", 4);
        for score in run_scores {
            assert_eq!(run_fleet_round(&mut ledger, score, &scores), None);
            scores.push(score);
        }
        ledger.finish_run(RunStatus::Completed);
        assert_eq!(ledger.get_released_version(), Some(expected_version));
    }
}

#[test]
fn only_a_lead_that_no_minority_can_cause_replaces_the_best_version() {
    for (previous_score, expected_version) in [(-0.895, 1), (-0.885, 2)] {
        let mut ledger = Harness::with_sites(1);
        start_fleet_run(&mut ledger, "task", 3);
        assert_eq!(run_fleet_round(&mut ledger, -0.9, &[-1.0]), None);
        assert_eq!(run_fleet_round(&mut ledger, -0.903, &[-1.0, -0.9]), None);
        assert_eq!(run_fleet_round(&mut ledger, -0.902, &[-1.0, -0.9, previous_score]), None);
        assert_eq!(ledger.get_state().best_version, Some(expected_version));
    }
}

#[test]
fn run_recovers_step_by_step_after_new_scores_put_its_parent_far_below_the_best() {
    let mut ledger = Harness::with_sites(1);
    start_fleet_run(&mut ledger, "task", 2);
    assert_eq!(run_fleet_round(&mut ledger, -0.9, &[-1.0]), None);
    assert_eq!(run_fleet_round(&mut ledger, -0.91, &[-1.0, -0.9]), None);
    ledger.finish_run(RunStatus::Completed);

    let mut scores = vec![-1.0, -0.8, -0.91];
    for (score, expected_release) in [(-0.91, 1), (-0.88, 1), (-0.83, 1), (-0.79, 6)] {
        start_fleet_run(&mut ledger, "task", 2);
        let lower_score = scores[scores.len() - 1] - 0.001;
        assert_eq!(run_fleet_round(&mut ledger, lower_score, &scores), Some(RefusalReason::BelowBest));
        assert_eq!(run_fleet_round(&mut ledger, score, &scores), None);
        let round = ledger.get_last_round().round;
        assert_eq!(ledger.get_outcome(0, round - 1), Some(Err(RejectionReason::RoundRefused)));
        assert_eq!(ledger.get_outcome(0, round), Some(Ok(scores.len() as u64)));
        ledger.finish_run(RunStatus::Completed);
        assert_eq!(ledger.get_released_version(), Some(expected_release));
        scores.push(score);
    }
}

#[test]
fn drops_that_pass_as_gains_do_not_compound_within_a_run() {
    for (first_gap, expected_published_count) in [(0.0, 4), (0.1, 1)] {
        let mut ledger = Harness::with_sites(1);
        start_fleet_run(&mut ledger, "task", 2);
        assert_eq!(run_fleet_round(&mut ledger, -0.9, &[-1.0]), None);
        assert_eq!(run_fleet_round(&mut ledger, -0.901, &[-1.0, -0.9]), None);
        ledger.finish_run(RunStatus::Completed);

        start_fleet_run(&mut ledger, "task", 10);
        let mut published_count = 0;
        for _ in 0..10 {
            // Each candidate is 0.005 further from the best version, but its paired score beats its parent's.
            let score = -0.901 - first_gap - 0.005 * f64::from(published_count);
            let mut scores = [score - 0.001; 13];
            scores[1] = -0.9;
            published_count += u32::from(run_fleet_round(&mut ledger, score, &scores).is_none());
        }
        assert_eq!(published_count, expected_published_count, "first_gap {first_gap}");
    }
}

#[test]
fn recovery_continues_while_the_gap_is_within_that_of_the_runs_first_version() {
    let mut ledger = Harness::with_sites(1);
    start_fleet_run(&mut ledger, "task", 2);
    assert_eq!(run_fleet_round(&mut ledger, -0.9, &[-1.0]), None);
    assert_eq!(run_fleet_round(&mut ledger, -0.91, &[-1.0, -0.9]), None);
    ledger.finish_run(RunStatus::Completed);

    start_fleet_run(&mut ledger, "task", 3);
    let mut scores = vec![-1.0, -0.8, -0.91];
    for (score, best_score) in [(-0.9, -0.8), (-0.88, -0.8), (-0.875, -0.78)] {
        scores[1] = best_score;
        assert_eq!(run_fleet_round(&mut ledger, score, &scores), None, "score {score}");
        scores.push(score);
    }
}

#[test]
fn run_without_a_better_candidate_keeps_the_release_and_succeeds() {
    let mut ledger = Harness::with_sites(1);
    start_fleet_run(&mut ledger, "task", 1);
    let mut without_release = ledger.clone();
    assert_eq!(run_fleet_round(&mut ledger, -0.9, &[-1.0]), None);
    ledger.finish_run(RunStatus::Completed);
    start_fleet_run(&mut ledger, "task", 1);
    let mut without_score = ledger.clone();
    let mut other_task = ledger.clone();
    other_task.finish_run(RunStatus::Cancelled);
    start_fleet_run(&mut other_task, "other task", 1);

    for (ledger, score, expected) in [
        (&mut without_release, -1.1, false),
        (&mut without_score, f64::NAN, false),
        (&mut other_task, -1.1, false),
        (&mut ledger, -1.1, true),
    ] {
        assert!(run_fleet_round(ledger, score, &[-1.0, -0.9, -1.0]).is_some());
        ledger.finish_run(RunStatus::Completed);
        let run = ledger.get_last_run();
        assert_eq!((run.release_outcome, run.has_succeeded()), (Some(ReleaseOutcome::NothingPublished), expected));
    }
    assert_eq!(ledger.get_released_version(), Some(1));
    assert!(ledger.get_last_run().describe_outcome().contains("the current release stays"));
}

#[test]
fn comparisons_with_a_later_candidate_do_not_release_a_version_that_was_worse() {
    let mut ledger = Harness::with_sites(1);
    start_fleet_run(&mut ledger, "task", 1);
    assert_eq!(run_fleet_round(&mut ledger, -0.9, &[-1.0]), None);
    ledger.finish_run(RunStatus::Completed);
    start_fleet_run(&mut ledger, "task", 2);
    assert_eq!(run_fleet_round(&mut ledger, -0.904, &[-1.0, -0.9]), None);
    assert_eq!(run_fleet_round(&mut ledger, -0.905, &[-1.0, -0.9, -0.898]), None);
    ledger.finish_run(RunStatus::Completed);
    assert_eq!(ledger.get_released_version(), Some(1));
}

#[test]
fn recovery_continues_after_the_check_is_replaced_during_a_run() {
    let mut ledger = create_version_4_ledger();
    ledger.start_run("task", 3);
    let submit_candidate = |ledger: &mut Harness, score| {
        ledger.open_round();
        ledger.record_uploads([0]);
        ledger.seal_round();
        ledger.apply_valid(Command::SubmitCandidate(ledger.create_submission(score)));
        ledger.get_last_round().reason
    };
    assert_eq!([110.0, 109.0].map(|score| submit_candidate(&mut ledger, score)), [None, None]);
    ledger.check_id = "edited check";
    let baselines = Baselines {
        check_id: ledger.check_id.into(),
        previous_score: 500.0,
        best_score: 900.0,
        ..Baselines::default()
    };
    ledger.apply_valid(Command::RecordBaselines { run: 1, version: 2, baselines });
    assert_eq!(submit_candidate(&mut ledger, 600.0), None);
}

#[test]
fn run_of_mostly_failed_checks_fails_despite_a_refusal_by_the_gate() {
    let mut ledger = Harness::with_sites(1);
    ledger.complete_run(&[110.0]);
    ledger.start_run("task", 3);
    for score in [50.0, f64::NAN, f64::NAN] {
        assert!(run_fleet_round(&mut ledger, score, &[100.0, 110.0]).is_some());
    }
    ledger.finish_run(RunStatus::Completed);
    assert!(!ledger.get_last_run().has_succeeded());
}

#[test]
fn run_keeps_its_best_version_when_the_check_is_replaced() {
    let mut ledger = create_version_4_ledger();
    ledger.complete_run(&[110.0]);
    ledger.start_run("task", 3);
    for score in [109.9, 108.0] {
        assert_eq!(run_fleet_round(&mut ledger, score, &[100.0, 110.0]), None);
    }
    let run_best = Some(ScoredVersion { version: 2, score: 1099.0 });
    let baselines = Baselines {
        check_id: "edited".into(),
        previous_score: 1080.0,
        best_score: 1100.0,
        run_best,
        ..Baselines::default()
    };
    ledger.apply_valid(Command::RecordBaselines { run: 2, version: 3, baselines });
    assert_eq!(ledger.get_last_run().best, run_best);
}

#[test]
fn version_2_refuses_a_recovery_and_lengthens_the_step() {
    let mut ledger = Harness::with_version_1(1);
    let previous = ledger.get_state().version;
    let version = ClusterVersion { ledger: 2, ..previous };
    ledger.apply_valid(Command::Upgrade { previous, version, schedule_spec: None, now_ms: ledger.now_ms });
    start_fleet_run(&mut ledger, "task", 5);
    assert_eq!(run_fleet_round(&mut ledger, -0.9, &[-1.0]), None);
    assert_eq!(run_fleet_round(&mut ledger, -0.91, &[-1.0, -0.9]), None);
    for score in [-0.94, -0.925] {
        assert_eq!(run_fleet_round(&mut ledger, score, &[-1.0, -0.9, -0.93]), Some(RefusalReason::BelowBest));
    }
    ledger.open_round();
    assert_eq!(ledger.get_last_round().step_scale, 0.75);
}

#[test]
fn fleet_candidate_without_finite_compared_scores_is_invalid() {
    let mut ledger = Harness::with_sites(1);
    start_fleet_run(&mut ledger, "task", 1);
    let submission = create_fleet_submission(&mut ledger, 500.0, &[f64::NAN]);
    for command in [
        Command::SubmitCandidate(Submission { compared_scores: Vec::new(), ..submission.clone() }),
        Command::SubmitCandidate(submission),
        Command::Publish(ledger.create_publication(500.0)),
    ] {
        assert!(ledger.apply_invalid(command).to_string().contains("compared_scores"));
    }
}

#[test]
fn fleet_check_compares_a_task_with_new_columns_with_the_logged_operation() {
    for (score, expected_version) in [(-1.01, 1), (-0.99, 3)] {
        let mut ledger = Harness::with_sites(1);
        ledger.complete_run(&[101.0]);
        start_fleet_run(&mut ledger, "task with a new sensor", 1);
        assert_eq!(run_fleet_round(&mut ledger, score, &[-1.0, f64::NAN, -1.0]), None);
        ledger.finish_run(RunStatus::Completed);
        assert_eq!(ledger.get_released_version(), Some(expected_version));
    }
}

#[test]
fn refusal_keeps_the_diagnostics_and_neither_outcome_counts_a_rejected_site() {
    for (score, expected_state) in [(101.0, "merge state 1"), (90.0, "refusal state 1")] {
        let mut ledger = Harness::with_open_round(3);
        ledger.record_uploads(0..3);
        ledger.seal_round();
        let mut submission = ledger.create_submission(score);
        submission.rejected.push((submission.used.pop().unwrap().site, RejectionReason::NonFinite.into()));
        submission.used[0].evidence.flagged = true;
        submission.used[0].diagnosis = Some("wrong_unit".into());
        ledger.apply_valid(Command::SubmitCandidate(submission));

        let statistics = ledger.store.get_site(&get_site_id(0)).unwrap().unwrap().statistics;
        assert_eq!((statistics.flagged_count, statistics.last_diagnosis.as_deref()), (1, Some("wrong_unit")));
        assert!(statistics.last_evidence.unwrap().flagged);
        assert_eq!(ledger.get_state().merge_state, Some(hash_text(expected_state)));
        assert_eq!(ledger.get_last_round().reported_count, 2);
    }
}

#[test]
fn untrained_version_is_not_released_when_the_check_is_replaced() {
    let mut ledger = create_version_4_ledger();
    ledger.start_run("task", 3);
    for (score, is_trained) in [(101.0, false), (100.5, true), (100.4, true)] {
        let submission = create_fleet_submission(&mut ledger, score, &[100.0, 101.0, 100.5]);
        ledger.apply_valid(Command::SubmitCandidate(Submission { is_trained, ..submission }));
    }
    let baselines = Baselines {
        check_id: "edited".into(),
        previous_score: 1004.0,
        best_score: 1010.0,
        run_best: Some(ScoredVersion { version: 2, score: 1005.0 }),
        ..Baselines::default()
    };
    ledger.apply_valid(Command::RecordBaselines { run: 1, version: 3, baselines });
    ledger.finish_run(RunStatus::Completed);
    assert_eq!(ledger.get_released_version(), Some(2));
}

#[test]
fn run_keeps_its_check() {
    let mut ledger = Harness::with_open_round(1);
    let baselines = Baselines { check_id: "edited".into(), ..Baselines::default() };
    ledger.assert_outdated(Command::RecordBaselines { run: 1, version: 0, baselines });
    let (model, check_id) = (create_blob("model"), "edited".into());
    ledger.assert_outdated(Command::PublishInitialVersion { run: 1, model, check_id, score: 1.0, now_ms: 0 });
}

#[test]
fn parents_own_fleet_score_gates_every_round_and_is_the_one_in_the_manifest() {
    let mut ledger = Harness::with_sites(1);
    start_fleet_run(&mut ledger, "task", 20);
    assert_eq!(run_fleet_round(&mut ledger, -0.9, &[-1.0]), None);
    for (own_score, expected_version) in [(-0.8, None); 10].into_iter().chain([(-0.905, Some(2))]) {
        let submission = create_fleet_submission(&mut ledger, -0.9, &[-1.0, -0.895]);
        ledger.apply_valid(Command::SubmitCandidate(Submission {
            unpaired_previous_score: Some(own_score),
            ..submission
        }));
        assert_eq!(ledger.get_last_round().version, expected_version);
    }
    assert_eq!(ledger.store.get_latest_version().unwrap().unwrap().manifest.parent_score, Some(-0.905));
}
