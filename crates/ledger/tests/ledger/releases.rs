//! The release rule, rollbacks and withdrawals.

use pessimist_ledger::*;
use pessimist_types::Release;

use crate::harness::*;

/// Completes a run of one round, whose candidate `edit_submission` changes.
fn complete_edited_run(
    ledger: &mut Harness,
    task_text: &str,
    score: f64,
    edit_submission: impl Fn(&mut Submission),
) -> Run {
    ledger.start_run(task_text, 1);
    ledger.open_round();
    ledger.record_uploads([0]);
    ledger.seal_round();
    let mut submission = ledger.create_submission(score);
    edit_submission(&mut submission);
    ledger.apply_valid(Command::SubmitCandidate(submission));
    ledger.finish_run(RunStatus::Completed);
    ledger.get_last_run()
}

fn create_release(ledger: &Harness, version: u64) -> Command {
    Command::ReleaseVersion { release: ledger.get_state().last_release + 1, version, now_ms: 0 }
}

fn roll_back_release(ledger: &mut Harness) -> Option<u64> {
    let target = ledger.store.list_rollback_targets(1).unwrap()[0].release;
    let command = Command::RollBackRelease { release: ledger.get_state().last_release + 1, target, now_ms: 0 };
    assert_eq!(ledger.apply_valid(command.clone()), ledger.apply_valid(command));
    ledger.get_released_version()
}

#[test]
fn run_releases_its_best_version_unless_it_is_cancelled_or_held() {
    let mut ledger = Harness::with_sites(1);
    ledger.complete_run(&[101.0, 103.0, 102.0]);
    assert_eq!(ledger.get_released_version(), Some(2));

    ledger.start_run("task", 2);
    ledger.open_round();
    ledger.complete_round([0], 104.0);
    ledger.finish_run(RunStatus::Cancelled);
    ledger.apply_valid(Command::SetReleaseHold { held: true });
    ledger.complete_run(&[105.0]);
    assert_eq!(ledger.get_released_version(), Some(2));

    ledger.apply_valid(Command::SetReleaseHold { held: false });
    ledger.complete_run(&[106.0]);
    assert_eq!(ledger.get_released_version(), Some(6));
}

#[test]
fn run_keeps_a_released_policy_that_scores_higher_on_the_same_task() {
    let mut ledger = Harness::with_sites(1);
    ledger.complete_run(&[110.0]);
    ledger.complete_run(&[109.0, 109.9]);
    assert_eq!((ledger.get_released_version(), ledger.get_last_run().released_version), (Some(1), None));
    ledger.complete_run(&[110.0]);
    assert_eq!(ledger.get_released_version(), Some(4));
}

#[test]
fn rollback_is_a_new_release_and_its_delayed_retry_changes_nothing() {
    let mut ledger = Harness::with_sites(1);
    ledger.complete_run(&[101.0, 102.0]);
    let rollback = Command::ReleaseVersion { release: 2, version: 1, now_ms: 0 };
    ledger.apply_valid(rollback.clone());
    ledger.complete_run(&[103.0]);
    ledger.apply_valid(rollback);

    let releases = ledger.store.list_releases(None, 10).unwrap();
    assert_eq!(
        releases.iter().map(|release| (release.release, release.version)).collect::<Vec<_>>(),
        [(3, 3), (2, 1), (1, 2)]
    );
    assert_eq!(
        ledger.apply_invalid(Command::ReleaseVersion { release: 4, version: 9, now_ms: 0 }),
        CommandError::UnknownVersion(9)
    );
}

#[test]
fn untrained_version_is_released_by_no_command() {
    let mut ledger = Harness::with_sites(1);
    let run = complete_edited_run(&mut ledger, "task", 100.0, |submission| submission.is_trained = false);
    assert_eq!((run.published_count, run.release_outcome), (1, Some(ReleaseOutcome::Untrained)));
    assert!(run.describe_failure().unwrap().contains("no trained policy"));

    ledger = ledger.start_recovery(1);
    ledger.finish_recovery(true);
    let versions = ledger.store.list_versions(0, 9).unwrap();
    assert_eq!(versions[2].manifest.kind, VersionKind::Restored);
    for version in versions {
        let error = ledger.apply_invalid(create_release(&ledger, version.manifest.version));
        assert!(error.to_string().contains("untrained"), "{error}");
    }
}

#[test]
fn run_without_a_version_names_its_last_refusal() {
    let run = complete_edited_run(&mut Harness::with_sites(1), "task", 0.0, |submission| {
        submission.score = Err("no simulator".into())
    });
    assert_eq!(
        run.describe_failure().unwrap(),
        "run 1 released nothing, because it published no version (1 of 1 rounds ran, and 1 were refused): no simulator"
    );
}

#[test]
fn changed_task_replaces_the_release_only_after_a_comparison() {
    let mut original = Harness::with_sites(1);
    original.complete_run(&[110.0]);
    for (released_score, expected_outcome, expected_version) in [
        (None, ReleaseOutcome::NotCompared, 1),
        (Some(102.0), ReleaseOutcome::NotBetter, 1),
        (Some(100.0), ReleaseOutcome::Released, 3),
    ] {
        let mut ledger = original.clone();
        let run = complete_edited_run(&mut ledger, "other task", 101.0, |submission| {
            submission.compared_scores =
                Vec::from_iter(released_score.map(|score| ScoredVersion { version: 1, score }));
        });
        assert_eq!(
            (run.release_outcome, ledger.get_released_version()),
            (Some(expected_outcome), Some(expected_version))
        );
        assert_eq!(run.has_succeeded(), released_score.is_some());
    }
}

#[test]
fn score_from_a_faulty_check_does_not_outlive_its_run() {
    let mut ledger = Harness::with_sites(1);
    ledger.complete_run(&[900.0, 901.0]);
    ledger.apply_valid(create_release(&ledger, 1));
    ledger.apply_valid(ledger.create_start(create_spec("task", 1)));
    let baselines =
        Baselines { check_id: CHECK_ID.into(), previous_score: 100.0, best_score: 100.0, ..Baselines::default() };
    ledger.apply_valid(Command::RecordBaselines { run: 2, version: 2, baselines });
    ledger.open_round();
    ledger.record_uploads([0]);
    ledger.seal_round();
    let mut submission = ledger.create_submission(101.0);
    assert_eq!(submission.compared_scores, [ScoredVersion { version: 1, score: 900.0 }]);
    submission.compared_scores[0].score = 99.0;
    ledger.apply_valid(Command::SubmitCandidate(submission));
    ledger.finish_run(RunStatus::Completed);
    assert_eq!(ledger.get_released_version(), Some(3));
}

#[test]
fn rollback_returns_to_each_earlier_release_except_untrained_ones() {
    let mut ledger = Harness::with_version_1(1);
    ledger.complete_run(&[101.0]);
    ledger.complete_run(&[102.0; 7]);
    for version in [2, 0, 8, 5] {
        ledger.apply_valid(create_release(&ledger, version));
    }
    ledger.apply_valid(crate::upgrade::create_upgrade(FORMAT_VERSION));
    assert_eq!([(); 4].map(|()| roll_back_release(&mut ledger).unwrap()), [8, 2, 8, 1]);
    assert_eq!(ledger.store.list_rollback_targets(1).unwrap(), []);
    assert_eq!(ledger.get_state().hold_reason, Some(HoldReason::Rollback));
}

#[test]
fn rollback_skips_what_a_rollback_of_version_1_undid() {
    for (is_version_1, expected) in [(true, vec![2, 1]), (false, vec![2, 3, 2, 1])] {
        let mut ledger = if is_version_1 { Harness::with_version_1(1) } else { Harness::with_sites(1) };
        [101.0, 102.0, 103.0].into_iter().for_each(|score| ledger.complete_run(&[score]));
        // Under version 1 this is how a rollback was stored. Under later versions it is a release that can be undone.
        ledger.apply_valid(create_release(&ledger, 2));
        if is_version_1 {
            ledger.apply_valid(crate::upgrade::create_upgrade(FORMAT_VERSION));
        }
        ledger.complete_run(&[104.0]);
        let versions: Vec<_> = expected.iter().map(|_| roll_back_release(&mut ledger).unwrap()).collect();
        assert_eq!(versions, expected);
        assert_eq!(ledger.store.list_rollback_targets(1).unwrap(), []);
    }
}

#[test]
fn withdrawal_holds_releases_and_a_later_rollback_returns_to_it() {
    let mut ledger = Harness::with_sites(1);
    ledger.complete_run(&[101.0]);
    ledger.apply_valid(Command::WithdrawRelease { release: 2, now_ms: 0 });
    assert_eq!(roll_back_release(&mut ledger.clone()), Some(1));
    ledger.complete_run(&[102.0]);
    assert_eq!(
        (ledger.get_released_version(), ledger.get_last_run().release_outcome),
        (None, Some(ReleaseOutcome::Held))
    );

    ledger.apply_valid(Command::SetReleaseHold { held: false });
    ledger.complete_run(&[103.0]);
    assert_eq!((ledger.get_released_version(), ledger.store.get_withdrawal().unwrap()), (Some(3), None));
    assert_eq!(roll_back_release(&mut ledger), None);
    assert_eq!(ledger.store.get_withdrawal().unwrap().unwrap().release, 4);
}

#[test]
fn offset_in_the_score_widens_the_gate_but_releases_no_worse_policy() {
    let mut ledger = Harness::with_sites(1);
    ledger.complete_run(&[1e6 + 10.0, 1e6 - 500.0]);
    ledger.complete_run(&[1e6 + 9.0]);
    assert_eq!((ledger.get_state().latest_version, ledger.get_released_version()), (Some(3), Some(1)));
}

#[test]
fn release_stays_undone_until_its_version_is_released_again() {
    let mut ledger = Harness::with_sites(1);
    [101.0, 102.0, 103.0].into_iter().for_each(|score| ledger.complete_run(&[score]));
    for (command, expected) in [
        (Command::RollBackRelease { release: 4, target: 2, now_ms: 0 }, [false, false, true]),
        (Command::RollBackRelease { release: 5, target: 1, now_ms: 0 }, [false, true, true]),
        (Command::ReleaseVersion { release: 6, version: 3, now_ms: 0 }, [false, true, false]),
        (Command::WithdrawRelease { release: 7, now_ms: 0 }, [true, true, true]),
        (Command::RollBackRelease { release: 8, target: 6, now_ms: 0 }, [true, true, false]),
    ] {
        ledger.apply_valid(command.clone());
        let ranges = list_undone_releases(&ledger.store.list_releases(None, usize::MAX).unwrap());
        let is_undone = |release| ranges.iter().any(|&[first, last]| (first..=last).contains(&release));
        assert_eq!([1, 2, 3].map(is_undone), expected, "{command:?}");
    }
}

#[test]
fn rollback_undoes_every_release_of_the_version_that_it_takes_back() {
    let mut ledger = Harness::with_sites(1);
    [101.0, 102.0].into_iter().for_each(|score| ledger.complete_run(&[score]));
    ledger.apply_valid(Command::ReleaseVersion { release: 3, version: 1, now_ms: 0 });
    let list_ranges = |ledger: &Harness| list_undone_releases(&ledger.store.list_releases(None, usize::MAX).unwrap());
    assert_eq!(roll_back_release(&mut ledger), Some(2));
    assert_eq!(list_ranges(&ledger), [[3, 3], [1, 1]]);
    assert_eq!(roll_back_release(&mut ledger), Some(1));
    assert_eq!(list_ranges(&ledger), [[4, 4], [2, 2]]);
}

#[test]
fn withdrawal_and_rollback_undo_releases_whose_records_a_restore_lost() {
    let create_release = |release, version| Release { release, version, ..Release::default() };
    let (first, after_restore, newest) = (create_release(1, 10), create_release(5, 50), create_release(7, 70));
    for (reversal, expected) in [
        (Release { is_withdrawal: true, ..create_release(6, 50) }, vec![[1, 5]]),
        (Release { restored_release: Some(1), ..create_release(6, 10) }, vec![[2, 5]]),
        (Release { restored_release: Some(2), ..create_release(6, 20) }, vec![[3, 5]]),
        (Release { restored_release: Some(4), ..create_release(6, 40) }, vec![[5, 5]]),
        (create_release(6, 60), vec![]),
    ] {
        assert_eq!(list_undone_releases(&[newest, reversal, after_restore, first]), expected, "{reversal:?}");
    }
}
