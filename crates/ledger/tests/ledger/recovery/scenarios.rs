//! What administrators and sites do around a recovery.

use pessimist_types::{RejectionReason, SiteHold, Upload, UploadStatus};

use super::*;

fn create_hold(site: usize, sequence: u64, is_held: bool) -> Command {
    let hold = SiteHold { sequence, is_held, withdrawn_at_ms: is_held.then_some(1) };
    Command::SiteLease(SiteLeaseCommand::SetHold { site: get_site_id(site), hold })
}

fn list_rollback_versions(ledger: &Harness) -> Vec<Option<u64>> {
    let targets = ledger.store.list_rollback_targets(10).unwrap();
    targets.iter().map(|target| (!target.is_withdrawal).then_some(target.version)).collect()
}

/// Returns `backup` after a recovery to which the sites 0 and 1 have reported, and that has ended unless site 2 is
/// awaited.
fn recover_without_site_2(backup: &Harness, is_late: bool) -> Harness {
    let mut ledger = backup.start_recovery(1);
    ledger.return_copies(&poll_sites(backup, 0..2), true);
    if is_late {
        ledger.finish_recovery(false);
    }
    ledger
}

#[test]
fn complete_source_continues_the_numbers_with_a_majority_unless_a_site_has_more() {
    let backup = create_backup();
    let (mut revoked, mut released) = (backup.clone(), backup.clone());
    revoked.set_site_status(2, SiteStatus::Revoked);
    revoked.enrol_site(3, "key 3");
    released.release_version(1);
    let later_epoch = backup.recover_with(1, &poll_sites(&backup, 0..3));
    for (epoch, seen, expected) in
        [(1, &backup, true), (2, &backup, true), (2, &later_epoch, false), (1, &revoked, false), (1, &released, false)]
    {
        let mut ledger = backup.clone();
        ledger.apply_recovery(RecoveryCommand::Start {
            epoch,
            wait_ms: WAIT_MS,
            source: SourceKind::SealedArchive,
            now_ms: 0,
            rule_revision: RECOVERY_RULE_REVISION,
        });
        ledger.return_copies(&poll_sites(seen, [0]), true);
        assert!(matches!(ledger.plan_recovery(&mut Planner::default(), 0), Action::Wait { .. }));
        ledger.return_copies(&poll_sites(seen, [1]), true);
        assert_eq!(matches!(ledger.plan_recovery(&mut Planner::default(), 0), Action::Propose(_)), expected);
        ledger.finish_recovery(false);
        assert_eq!(ledger.get_state().next_version == 3, expected);
    }
}

#[test]
fn witness_returns_a_hold_unless_the_plant_has_ended_it() {
    let backup = create_backup();
    let mut lost = backup.clone();
    lost.apply_valid(create_hold(0, 1, false));
    assert_eq!(lost.get_state().chain, backup.get_state().chain);
    lost.apply_valid(create_hold(0, 2, true));
    assert!(lost.get_state().chain.registry_index > backup.get_state().chain.registry_index);
    for (is_late, is_resumed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut ledger = recover_without_site_2(&backup, is_late);
        if is_resumed {
            ledger.apply_valid(create_hold(0, 3, false));
        }
        ledger.return_copies(&poll_sites(&lost, [2]), true);
        ledger.finish_recovery(false);
        assert_eq!(ledger.store.get_site_hold(&get_site_id(0)).unwrap().withdrawn_at_ms.is_none(), is_resumed);
    }
}

#[test]
fn release_is_withheld_until_resumed_and_for_good_if_a_site_has_seen_a_later_one() {
    let backup = create_backup();
    for reported_release in [1, 2] {
        let mut copies = poll_sites(&backup, 0..3);
        copies[0].history.release = reported_release;
        let mut ledger = backup.recover_with(1, &copies);
        assert!(ledger.store.is_release_withheld().unwrap());
        ledger.apply_valid(Command::SetReleaseHold { held: false });
        assert_eq!(ledger.store.is_release_withheld().unwrap(), reported_release == 2);
        ledger.release_version(2);
        assert!(!ledger.store.is_release_withheld().unwrap());
    }
}

#[test]
fn release_whose_model_is_lost_is_replaced_by_the_next_run_and_cannot_be_chosen() {
    let backup = create_backup();
    let mut lost = backup.clone();
    lost.complete_fleet_run(&[103.0]);
    let mut ledger = backup.start_recovery(1);
    ledger.return_copies(&poll_sites(&lost, 0..3), false);
    ledger.finish_recovery(false);
    let release = ledger.get_state().last_release + 1;
    let error = ledger.apply_invalid(Command::ReleaseVersion { release, version: 3, now_ms: 0 });
    assert_eq!(error, CommandError::UnknownVersion(3));
    ledger.apply_valid(Command::SetReleaseHold { held: false });
    ledger.complete_fleet_run(&[104.0]);
    assert_eq!(ledger.get_last_run().release_outcome, Some(ReleaseOutcome::Released));
}

#[test]
fn rollback_skips_a_release_whose_model_is_lost() {
    let backup = create_backup();
    let mut lost = backup.clone();
    lost.complete_fleet_run(&[103.0]);
    lost.complete_fleet_run(&[104.0]);
    let mut ledger = backup.recover_with(1, &poll_sites(&lost, 0..3));
    ledger.roll_back_release();
    assert_eq!(ledger.get_released_version(), Some(2));
}

#[test]
fn repeated_rollback_goes_further_back_after_a_recovery() {
    let mut backup = create_backup();
    backup.complete_fleet_run(&[103.0]);
    let mut lost = backup.clone();
    lost.withdraw_release();
    lost.roll_back_release();
    let mut ledger = backup.recover_with(1, &poll_sites(&lost, 0..3));
    assert_eq!((ledger.get_released_version(), list_rollback_versions(&ledger)), (Some(3), vec![Some(2)]));
    ledger.apply_valid(Command::SetReleaseHold { held: false });
    ledger.complete_fleet_run(&[104.0]);
    assert_eq!(list_rollback_versions(&ledger), [Some(3), Some(2)]);
}

#[test]
fn rollback_does_not_return_to_a_release_whose_withdrawal_came_after_a_later_release() {
    let backup = create_backup();
    let mut lost = backup.clone();
    lost.withdraw_release();
    let mut ledger = recover_without_site_2(&backup, true);
    ledger.release_version(1);
    ledger.return_copies(&poll_sites(&lost, [2]), false);
    assert_eq!((ledger.get_released_version(), list_rollback_versions(&ledger)[0]), (Some(1), None));

    // The late site now has only the recovered chain.
    let second = backup.recover_with(2, &poll_sites(&ledger, 0..3));
    assert_eq!(second.list_releases(), ledger.list_releases());
}

#[test]
fn rollback_to_a_withdrawal_names_the_version_that_it_takes_back() {
    let mut ledger = create_backup();
    ledger.withdraw_release();
    ledger.release_version(1);
    ledger.roll_back_release();
    assert_eq!(ledger.store.get_withdrawal().unwrap().unwrap().get_named_version(), Some(1));
    assert_eq!(list_rollback_versions(&ledger), [Some(2)]);
}

#[test]
fn only_a_withdrawal_is_released_during_a_recovery_and_its_rollback_returns_the_lost_release() {
    let backup = create_backup();
    let mut lost = backup.clone();
    lost.complete_fleet_run(&[103.0]);
    let mut ledger = backup.start_recovery(1);
    let release = ledger.withdraw_release().release + 1;
    ledger.return_copies(&poll_sites(&lost, 0..3), true);
    assert_eq!(list_undone_releases(&ledger.list_releases()), [[1, release - 2]]);
    for command in [
        Command::ReleaseVersion { release, version: 1, now_ms: 0 },
        Command::RollBackRelease { release, target: 1, now_ms: 0 },
    ] {
        assert_eq!(ledger.apply_invalid(command), CommandError::Restoring);
    }
    ledger.finish_recovery(false);
    ledger.roll_back_release();
    assert_eq!(ledger.get_released_version(), Some(3));
}

#[test]
fn late_withdrawal_applies_without_any_version_and_after_two_recoveries_with_rotations() {
    let mut backup = Harness::with_sites(0);
    (0..3).for_each(|index| backup.enrol_site(index, &format!("key {index}")));
    let mut lost = backup.clone();
    lost.complete_fleet_run(&[101.0]);
    lost.withdraw_release();
    lost.apply_valid(Command::RevokeIdentity { identity: "node c".into() });
    let mut ledger = backup;
    for epoch in [1, 2] {
        ledger = ledger.start_recovery(epoch);
        ledger.finish_recovery(true);
        ledger.apply_recovery(RecoveryCommand::RecordGeneration(Generation { epoch, rotation: 1 }));
        let mut ledger = ledger.clone();
        ledger.return_copies(&poll_sites(&lost, [0]), false);
        let withdrawal = ledger.store.get_withdrawal().unwrap().unwrap();
        assert_eq!((withdrawal.release, withdrawal.get_named_version()), (2, None));
        assert_eq!(ledger.store.list_revoked_identities().unwrap(), ["node c"]);
    }
}

#[test]
fn returned_withdrawal_ends_a_release_of_the_backup_that_has_its_number() {
    let mut backup = create_backup();
    let mut lost = backup.clone();
    // The backup is a disk whose last entry was never committed.
    backup.release_version(1);
    lost.now_ms += 1;
    lost.withdraw_release();
    assert_eq!(backup.recover_with(1, &poll_sites(&lost, 0..3)).get_released_version(), None);
}

#[test]
fn recovery_waits_for_a_suspended_site_and_for_the_later_key_of_a_site() {
    let mut backup = create_backup();
    backup.set_site_status(1, SiteStatus::Suspended);
    let mut lost = backup.clone();
    lost.enrol_site(2, "later key");
    let mut ledger = backup.start_recovery(1);
    ledger.return_copies(&[poll_ledger(&backup, 2), poll_ledger(&lost, 0)], true);
    assert_eq!(ledger.store.assess_recovery().unwrap().unwrap().awaited_sites, [1, 2].map(get_site_id));
    let is_returned = |key| ledger.store.has_returned_key(&get_site_id(2), hash_text(key)).unwrap();
    assert_eq!(["key 2", "later key"].map(is_returned), [false, true]);
}

#[test]
fn administrator_revokes_an_awaited_site_that_the_backup_lacks() {
    let backup = create_backup();
    let mut lost = backup.clone();
    lost.enrol_site(3, "key 3");
    let mut ledger = backup.start_recovery(1);
    ledger.return_copies(&poll_sites(&lost, 0..3), true);
    ledger.set_site_status(3, SiteStatus::Revoked);
    assert_eq!(ledger.store.assess_recovery().unwrap().unwrap().awaited_sites, []);
    ledger.finish_recovery(false);
    assert_eq!(get_site(&ledger, 3).status, SiteStatus::Revoked);
}

#[test]
fn returned_revocation_spares_a_token_and_an_enrolment_of_the_recovered_cluster() {
    let backup = create_backup();
    let mut lost = backup.clone();
    (0..2).for_each(|index| lost.set_site_status(index, SiteStatus::Revoked));
    for is_late in [false, true] {
        let mut ledger = recover_without_site_2(&backup, is_late);
        ledger.enrol_site(0, "later key");
        let (site, token_hash) = (get_site_id(1), hash_text("token"));
        let token = EnrolmentToken { hash: token_hash, expires_at_ms: u64::MAX };
        ledger.apply_valid(Command::InviteSite { site: site.clone(), token });
        ledger.return_copies(&poll_sites(&lost, [2]), true);
        ledger.finish_recovery(true);
        assert_eq!([0, 1].map(|index| get_site(&ledger, index).status), [SiteStatus::Active, SiteStatus::Revoked]);
        let certificate = SiteCertificate { key_hash: hash_text("new key"), expires_at_ms: u64::MAX };
        ledger.apply_valid(Command::EnrolSite { site, token_hash, certificate, now_ms: 0 });
    }
}

#[test]
fn suspension_outlasts_a_lost_enrolment_but_no_revocation() {
    let mut backup = create_backup();
    backup.set_site_status(0, SiteStatus::Suspended);
    let mut lost = backup.clone();
    lost.enrol_site(0, "lost key");
    for (is_late, is_revoked) in [(false, false), (true, false), (true, true)] {
        let mut ledger = recover_without_site_2(&backup, is_late);
        ledger.return_copies(&poll_sites(&lost, [2]), true);
        ledger.finish_recovery(false);
        assert!(!get_site(&ledger, 0).accepts_key(hash_text("key 0")));
        if is_revoked {
            ledger.set_site_status(0, SiteStatus::Revoked);
        }
        ledger.enrol_site(0, "later key");
        assert_eq!(get_site(&ledger, 0).status, if is_revoked { SiteStatus::Active } else { SiteStatus::Suspended });
    }
}

#[test]
fn one_site_returns_the_suspension_of_another() {
    let backup = create_backup();
    let mut lost = backup.clone();
    lost.set_site_status(0, SiteStatus::Suspended);
    for is_late in [false, true] {
        let mut ledger = recover_without_site_2(&backup, is_late);
        ledger.return_copies(&poll_sites(&lost, [2]), true);
        ledger.finish_recovery(false);
        assert_eq!(get_site(&ledger, 0).status, SiteStatus::Suspended);
    }
}

#[test]
fn recovery_begins_again_for_a_site_that_no_report_named_until_the_next_decision() {
    let backup = create_backup();
    let mut lost = backup.clone();
    lost.enrol_site(3, "key 3");
    lost.complete_fleet_run(&[103.0]);
    let reopening = RecoveryCommand::Reopen { head: lost.get_state().chain, now_ms: 0 };
    for is_withdrawn in [false, true] {
        let mut ledger = backup.start_recovery(1);
        if is_withdrawn {
            ledger.withdraw_release();
        }
        ledger.return_copies(&poll_sites(&backup, 0..3), true);
        ledger.finish_recovery(false);
        let (mut continued, first_copies) = (ledger.clone(), poll_sites(&ledger, 0..2));
        continued.start_run("task", 1);
        continued.apply_recovery(reopening.clone());
        assert_eq!(continued.get_state().restore, None);

        ledger.apply_recovery(reopening.clone());
        assert!(matches!(ledger.plan_recovery(&mut Planner::default(), 0), Action::Wait { .. }));
        ledger.return_copies(&poll_sites(&lost, [3]), true);
        ledger.finish_recovery(false);
        ledger.apply_recovery(reopening.clone());
        assert_eq!((ledger.list_versions(), ledger.get_state().active_site_count), (lost.list_versions(), 4));
        assert_eq!(ledger.get_released_version(), Some(3).filter(|_| !is_withdrawn));
        assert!(ledger.store.has_decision(first_copies[0].head.index, first_copies[0].head.hash).unwrap());
        ledger.complete_fleet_run(&[104.0]);
        assert_eq!(ledger.get_state().latest_version, Some(4));

        // A site may still have the record of the first end.
        let second = backup.recover_with(2, &[first_copies, poll_sites(&ledger, 2..4)].concat());
        assert_eq!(second.list_versions()[..5], ledger.list_versions());
    }
}

#[test]
fn unreported_or_impossible_outcome_is_run_finished_only_if_no_version_can_have_merged_the_upload() {
    let mut backup = create_backup();
    backup.start_run("task", 1);
    backup.open_round();
    backup.record_uploads([0]);
    let pending = backup.store.get_upload(&get_site_id(0), 3).unwrap().unwrap();
    for (site_count, expected) in [(3, RejectionReason::RunFinished), (2, RejectionReason::BytesLost)] {
        let (mut ledger, copies) = (backup.start_recovery(1), poll_sites(&backup, 0..site_count));
        ledger.return_copies(&copies, true);
        let SiteCopy { site, key_hash, history, .. } = copies[0].clone();
        let create_outcome =
            |version| Upload { status: UploadStatus::Merged, version: Some(version), ..pending.clone() };
        let outcomes = vec![create_outcome(2), create_outcome(6)];
        ledger.apply_recovery(RecoveryCommand::ReportSite { site, key_hash, history, outcomes });
        ledger.finish_recovery(false);
        assert_eq!(
            (ledger.get_outcome(0, 3), ledger.record_upload(1, 3).reason),
            (Some(Err(expected)), Some(expected))
        );
    }
}

#[test]
fn recovery_returns_the_active_task_and_names_its_lost_files() {
    let activate_task = |ledger: &mut Harness, text: &str| {
        let archive = create_blob(text);
        let bundle = archive.hash;
        let revision = TaskRevision { bundle, name: "heat".into(), task_hash: bundle, task_text: text.into() };
        ledger.apply_valid(Command::Task(TaskCommand::Store { revision, archive }));
        ledger.apply_valid(Command::Task(TaskCommand::Activate { bundle }));
    };
    let mut backup = create_backup();
    activate_task(&mut backup, "task");
    backup.apply_valid(Command::SetSchedule { schedule: Some(create_schedule("task")) });
    let mut lost = backup.clone();
    activate_task(&mut lost, "later task");
    lost.complete_fleet_run(&[103.0]);
    let mut ledger = backup.start_recovery(1);
    ledger.return_copies(&poll_sites(&lost, 0..3), true);
    ledger.apply_recovery(RecoveryCommand::Finish { force: false, now_ms: 0 });
    assert_eq!(ledger.store.get_schedule().unwrap().unwrap().spec.task_text, "later task");
    assert!(list_ledger_violations(&ledger.store).unwrap()[0].contains("lost the files of task \"heat\""));
    activate_task(&mut ledger, "later task");
    assert_eq!(list_ledger_violations(&ledger.store).unwrap(), [""; 0]);
}

/// Seed 1106 of the simulation has found this.
#[test]
fn late_revocation_of_a_site_without_a_key_follows_its_returned_suspension() {
    let backup = Harness::with_sites(3);
    let mut lost = backup.clone();
    lost.set_site_status(0, SiteStatus::Suspended);
    let mut ledger = backup.recover_with(1, &poll_sites(&lost, 0..2));
    lost.set_site_status(0, SiteStatus::Revoked);
    ledger.return_copies(&poll_sites(&lost, [2]), false);
    assert_eq!(get_site(&ledger, 0).status, SiteStatus::Revoked);
}

#[test]
fn late_replacement_of_a_key_outranks_a_change_of_status_but_no_enrolment() {
    let backup = create_backup();
    let mut lost = backup.clone();
    lost.set_site_status(2, SiteStatus::Revoked);
    lost.enrol_site(2, "replacement");
    for (is_after_end, has_enrolled) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut ledger = recover_without_site_2(&backup, is_after_end);
        ledger.set_site_status(2, SiteStatus::Suspended);
        ledger.set_site_status(2, SiteStatus::Active);
        if has_enrolled {
            ledger.enrol_site(2, "recovered");
        }
        ledger.finish_recovery(false);
        let (head, entries) = (lost.get_state().chain, lost.store.list_registry_entries().unwrap());
        ledger.apply_recovery(RecoveryCommand::OfferRegistry { head, entries, now_ms: 0 });
        let expected = if has_enrolled { SiteStatus::Active } else { SiteStatus::Revoked };
        assert_eq!(get_site(&ledger, 2).status, expected, "is_after_end = {is_after_end}");
    }
}
