//! An experiment starts from the release, and leaves production as it was.

use pessimist_ledger::*;
use pessimist_types::Hash;

use crate::harness::*;

fn create_start(ledger: &Harness, round_count: u32) -> Command {
    let trigger = RunTrigger::Experiment { request_id: ledger.get_state().last_run.to_string(), name: "wide".into() };
    Command::StartRun { trigger, spec: create_spec("task", round_count), finish_by_ms: None, now_ms: ledger.now_ms }
}

fn run_experiment(ledger: &mut Harness, scores: &[f64]) {
    ledger.apply_valid(create_start(ledger, scores.len() as u32));
    ledger.prepare_run();
    ledger.open_round();
    scores.iter().for_each(|&score| ledger.complete_round([0], score));
}

fn get_model(ledger: &Harness, version: u64) -> Hash {
    ledger.store.get_version(version).unwrap().unwrap().manifest.model_hash
}

/// Version 1 is released and the best, and version 2 is the latest.
fn create_production() -> Harness {
    let mut ledger = Harness::with_sites(1);
    ledger.complete_run(&[110.0, 109.0]);
    ledger
}

#[test]
fn production_continues_with_its_own_parent_gate_and_merge_state() {
    let mut ledger = create_production();
    let (merge_state, judgements) = (ledger.get_state().merge_state, ledger.store.list_judgements(&get_site_id(0)));
    for first_version in [3, 6] {
        run_experiment(&mut ledger, &[150.0, 200.0]);
        assert_eq!(get_model(&ledger, first_version), get_model(&ledger, 1));
        let run = ledger.get_last_run();
        assert!(run.has_succeeded() && run.release_outcome == Some(ReleaseOutcome::Experiment));
        assert_eq!((run.best.unwrap().score, run.released_baseline.unwrap().score), (200.0, 110.0));
    }
    assert_eq!((ledger.get_released_version(), ledger.store.list_judgements(&get_site_id(0))), (Some(1), judgements));
    let error = ledger.apply_invalid(Command::ReleaseVersion { release: 2, version: 8, now_ms: 0 });
    assert!(error.to_string().contains("experiment"), "{error}");

    ledger.start_run("task", 1);
    ledger.open_round();
    assert_eq!(get_model(&ledger, ledger.get_last_round().base_version), get_model(&ledger, 2));
    let Baselines { previous_score, best_score, .. } = ledger.get_last_run().baselines.unwrap();
    assert_eq!((previous_score, best_score), (109.0, 110.0));
    assert_eq!(ledger.store.list_merge_states().unwrap(), [merge_state.unwrap()]);
    assert_eq!(ledger.get_state().merge_state, merge_state);
    ledger.complete_round([0], 111.0);
    assert_eq!(ledger.get_released_version(), Some(10));
    assert_eq!(list_ledger_violations(&ledger.store).unwrap(), [""; 0]);
}

#[test]
fn experiment_neither_flags_a_site_nor_ends_its_flag() {
    let complete_run = |ledger: &mut Harness, is_flagged| {
        ledger.open_round();
        ledger.record_uploads([0]);
        ledger.seal_round();
        let mut submission = ledger.create_submission(110.0);
        submission.used[0].evidence.flagged = is_flagged;
        ledger.apply_valid(Command::SubmitCandidate(submission));
        ledger.finish_run(RunStatus::Completed);
        let statistics = ledger.store.get_site(&get_site_id(0)).unwrap().unwrap().statistics;
        (statistics.flagged_count, statistics.last_evidence.unwrap().flagged)
    };
    for is_flagged in [false, true] {
        let mut ledger = create_production();
        ledger.start_run("task", 1);
        let expected = complete_run(&mut ledger, is_flagged);
        assert_eq!(expected, (u64::from(is_flagged), is_flagged));
        ledger.apply_valid(create_start(&ledger, 1));
        ledger.prepare_run();
        assert_eq!(complete_run(&mut ledger, !is_flagged), expected);
    }
}

#[test]
fn experiment_needs_a_release() {
    let mut ledger = Harness::with_sites(1);
    assert!(ledger.apply_invalid(create_start(&ledger, 1)).to_string().contains("there is none"));
}

#[test]
fn recovery_from_an_earlier_backup_does_not_make_an_experiment_the_parent() {
    let backup = create_production();
    let mut lost = backup.clone();
    run_experiment(&mut lost, &[150.0]);
    for source in [&backup, &lost] {
        let mut ledger = source.start_recovery(1);
        ledger.return_records(&lost);
        ledger.finish_recovery(true);
        ledger.start_run("task", 1);
        ledger.open_round();
        assert_eq!(get_model(&ledger, ledger.get_last_round().base_version), get_model(&ledger, 2));
        assert_eq!(list_ledger_violations(&ledger.store).unwrap(), [""; 0]);
    }
}

#[test]
fn recovery_after_the_return_to_production_keeps_its_best_version() {
    let mut lost = create_production();
    run_experiment(&mut lost, &[150.0]);
    lost.complete_run(&[108.0]);
    let mut ledger = lost.start_recovery(1);
    ledger.finish_recovery(true);
    assert_eq!(get_model(&ledger, ledger.get_state().best_version.unwrap()), get_model(&ledger, 1));
}

#[test]
fn recovery_without_a_model_since_an_experiment_continues_the_earlier_production() {
    let backup = create_production();
    let mut lost = backup.clone();
    for score in [110.5, 110.6] {
        lost.complete_run(&[score]);
        run_experiment(&mut lost, &[150.0]);
    }
    let mut resumed = lost.clone();
    resumed.complete_run(&[111.0]);
    for history in [lost, resumed] {
        let mut ledger = backup.start_recovery(1);
        ledger.return_records(&history);
        ledger.finish_recovery(true);
        ledger.start_run("task", 1);
        ledger.open_round();
        assert_eq!(get_model(&ledger, ledger.get_last_round().base_version), get_model(&ledger, 1));
    }
}

#[test]
fn scheduled_run_cancels_an_experiment() {
    let mut ledger = create_production();
    let (start_time, time_zone, spec) = ("09:00".into(), "UTC".into(), create_spec("task", 1));
    let schedule = Schedule { start_time, finish_by_time: None, time_zone, effective_from_ms: ledger.now_ms, spec };
    let now_ms = schedule.find_next_start(ledger.now_ms).unwrap().start_at_ms;
    ledger.apply_valid(Command::SetSchedule { schedule: Some(schedule) });
    ledger.apply_valid(create_start(&ledger, 1));
    let input = PlannerInput { now_ms, activity: &Default::default() };
    while let Action::Propose(command) = Planner::default().plan_next_action(&ledger.store, &input).unwrap() {
        ledger.apply_valid(command);
    }
    let runs = ledger.store.list_runs(None, 2).unwrap();
    assert_eq!([runs[1].status, runs[0].status], [RunStatus::Cancelled, RunStatus::Running]);
    assert!(matches!(runs[0].trigger, RunTrigger::Scheduled { .. }));
}

/// journal/bugs/open/bug-experiment-copies-pass-no-gate.md
#[test]
#[should_panic(expected = "scores 109 after 200")]
fn no_version_around_an_experiment_scores_over_2_percent_below_the_one_before() {
    let mut ledger = create_production();
    run_experiment(&mut ledger, &[200.0]);
    ledger.start_run("task", 1);
    ledger.open_round();
    for pair in ledger.store.list_versions(0, usize::MAX).unwrap().windows(2) {
        let (previous, next) = (&pair[0].manifest, &pair[1].manifest);
        let (version, score, previous_score) = (next.version, next.score, previous.score);
        assert!(is_within_tolerance(score, previous_score), "version {version} scores {score} after {previous_score}");
    }
}
