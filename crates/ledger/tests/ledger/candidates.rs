//! Submitted candidates: the fleet check's scores, and what a refusal keeps.

use pessimist_ledger::*;

use crate::harness::*;

fn start_fleet_run(ledger: &mut Harness, task_text: &str, round_count: u32) {
    ledger.check_id = "fleet-1";
    ledger.start_run(task_text, round_count);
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
fn refused_candidate_that_beats_its_parent_lengthens_the_step() {
    let mut ledger = Harness::with_sites(1);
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
        ledger.run_night(&[101.0]);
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
