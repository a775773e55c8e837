//! Restores from a backup that is older than what the sites have seen.

use pessimist_ledger::*;

use crate::harness::*;

/// Returns a ledger restored from a backup at version 1, and the lost one, which released version 3 in round 3.
fn restore_backup() -> (Harness, Harness) {
    let mut lost = Harness::with_sites(2);
    lost.apply_valid(Command::SetSigningKey { key: SigningKey([7; 32]) });
    lost.start_run("task", 3);
    lost.open_round();
    lost.complete_round(0..2, 101.0);
    lost.record_uploads([0]);
    let mut restored = lost.clone();
    lost.complete_round(0..2, 102.0);
    lost.complete_round(0..2, 103.0);
    restored.now_ms += 1000;
    restored.apply_valid(Command::StartEpoch { epoch: 7, now_ms: restored.now_ms });
    (restored, lost)
}

fn create_report(site: usize) -> Command {
    let history = SiteHistory { version: Some(3), round: 3, release: 1 };
    Command::ReportHistory { site: get_site_id(site), history }
}

fn create_adoption(lost: &Harness, version: u64, has_model: bool) -> Command {
    let manifest = lost.store.get_manifest_bytes(version).unwrap().unwrap();
    let model = lost.store.get_blob(Manifest::parse_json(&manifest).unwrap().model_hash).unwrap();
    Command::AdoptVersion { manifest, model: model.filter(|_| has_model) }
}

/// Runs one more round, checks the whole chain, and returns the last version's number and round.
fn publish_next_version(ledger: &mut Harness) -> (u64, u64) {
    ledger.start_run("task", 1);
    ledger.open_round();
    ledger.complete_round(0..2, 104.0);
    let mut parent = None;
    for version in ledger.store.list_versions(0, 100).unwrap() {
        version.check_parent(parent.as_ref()).unwrap();
        parent = Some(version);
    }
    let manifest = parent.unwrap().manifest;
    assert!(ledger.store.get_upload_list(manifest.version).unwrap().is_some());
    (manifest.version, manifest.round.unwrap())
}

#[test]
fn complete_restore_adopts_the_lost_versions_and_leaves_no_gap() {
    let (mut ledger, lost) = restore_backup();
    assert_eq!(ledger.get_outcome(0, 2), None);
    assert_eq!(ledger.apply_invalid(ledger.create_start(create_spec("task", 1))), CommandError::Restoring);
    ledger.assert_outdated(create_adoption(&lost, 3, true));

    let finish = Command::FinishRestore { force: false, now_ms: ledger.now_ms };
    for command in [
        create_report(0),
        create_report(1),
        create_adoption(&lost, 2, false),
        create_adoption(&lost, 3, false),
        create_adoption(&lost, 3, true),
    ] {
        assert!(matches!(ledger.apply_invalid(finish.clone()), CommandError::RestoreIncomplete(_)));
        ledger.apply_valid(command);
    }
    ledger.apply_valid(finish);

    assert_eq!(ledger.store.get_latest_version(), lost.store.get_latest_version());
    assert_eq!((ledger.store.get_release().unwrap(), ledger.get_state().last_release), (None, 1));
    assert_eq!(publish_next_version(&mut ledger), (4, 4));
    assert_eq!((ledger.get_released_version(), ledger.get_state().hold_reason), (None, Some(HoldReason::Restore)));
}

#[test]
fn forced_restore_skips_every_number_that_a_silent_site_can_have_seen() {
    let (mut ledger, _) = restore_backup();
    ledger.apply_valid(Command::FinishRestore { force: true, now_ms: ledger.now_ms });
    let manifest = ledger.store.get_latest_version().unwrap().unwrap().manifest;
    assert_eq!((manifest.kind, manifest.parent_version, manifest.score), (VersionKind::Restored, Some(1), 101.0));
    // The 1,000 ms since the backup fit at most 101 rounds.
    assert_eq!(publish_next_version(&mut ledger), (105, 104));
}

#[test]
fn forgotten_model_is_supplied_again_or_replaced_by_the_best_one_that_survives() {
    let mut ledger = Harness::with_sites(2);
    ledger.start_run("task", 3);
    ledger.open_round();
    for score in [102.0, 101.0, 103.0] {
        ledger.complete_round(0..2, score);
    }
    let adoption = create_adoption(&ledger, 3, true);
    let forget = Command::ForgetModel { hash: ledger.store.get_version(3).unwrap().unwrap().manifest.model_hash };
    ledger.assert_outdated(forget.clone());
    let now_ms = ledger.now_ms;
    for command in [Command::StartEpoch { epoch: 7, now_ms }, create_report(0), create_report(1), forget] {
        ledger.apply_valid(command);
    }
    let finish = Command::FinishRestore { force: false, now_ms };
    assert!(matches!(ledger.apply_invalid(finish.clone()), CommandError::RestoreIncomplete(_)));

    let mut supplied = ledger.clone();
    supplied.apply_valid(adoption);
    supplied.apply_valid(finish);
    assert_eq!(supplied.get_state().best_version, Some(3));
    assert_eq!(publish_next_version(&mut supplied), (4, 4));

    ledger.apply_valid(Command::FinishRestore { force: true, now_ms });
    assert_eq!(ledger.store.get_latest_version().unwrap().unwrap().manifest.score, 102.0);
    assert!(publish_next_version(&mut ledger).0 > 4);
}

#[test]
fn forced_restore_continues_from_the_best_model_that_survives() {
    let (mut ledger, lost) = restore_backup();
    for command in
        [create_report(0), create_report(1), create_adoption(&lost, 2, true), create_adoption(&lost, 3, false)]
    {
        ledger.apply_valid(command);
    }
    ledger.apply_valid(Command::FinishRestore { force: true, now_ms: ledger.now_ms });
    assert_eq!(ledger.store.get_latest_version().unwrap().unwrap().manifest.score, 102.0);
    assert_eq!(
        ledger.apply_invalid(Command::ReleaseVersion { release: 2, version: 3, now_ms: 0 }),
        CommandError::UnknownVersion(3)
    );
    assert!(publish_next_version(&mut ledger).0 > 3);
}

#[test]
fn adoption_cannot_replace_a_version_or_happen_outside_a_restore() {
    let (mut ledger, mut lost) = restore_backup();
    let mut manifest = lost.store.get_version(1).unwrap().unwrap().manifest;
    manifest.score += 1.0;
    let tampered = Command::AdoptVersion { manifest: serde_json::to_vec(&manifest).unwrap(), model: None };
    assert!(matches!(ledger.apply_invalid(tampered), CommandError::InvalidArgument(_)));
    ledger.assert_outdated(Command::StartEpoch { epoch: 7, now_ms: 0 });
    lost.assert_outdated(create_adoption(&lost, 3, true));
}

#[test]
fn site_cannot_return_an_edited_or_unsigned_version() {
    let (mut ledger, lost) = restore_backup();
    let text = String::from_utf8(lost.store.get_manifest_bytes(2).unwrap().unwrap()).unwrap();
    let unsigned = serde_json::to_string(&Manifest::parse_json(text.as_bytes()).unwrap()).unwrap();
    for manifest in [text.replace("102.0", "902.0"), unsigned] {
        let error = ledger.apply_invalid(Command::AdoptVersion { manifest: manifest.into_bytes(), model: None });
        assert!(error.to_string().contains("signature"), "{error}");
    }
}

#[test]
fn revocations_after_the_backup_return_from_any_site() {
    let (mut ledger, mut lost) = restore_backup();
    lost.set_site_status(1, SiteStatus::Revoked);
    lost.apply_valid(Command::RevokeIdentity { identity: "operator".into() });
    let list = lost.store.get_signed_revocations().unwrap().unwrap();
    let edited = Command::AdoptRevocations { list: list.replace("site-0001", "site-0000") };
    assert!(ledger.apply_invalid(edited).to_string().contains("signature"));

    ledger.apply_valid(Command::AdoptRevocations { list });
    let statuses = [0, 1].map(|site| ledger.store.get_site(&get_site_id(site)).unwrap().unwrap().status);
    assert_eq!(statuses, [SiteStatus::Active, SiteStatus::Revoked]);
    assert_eq!(ledger.get_state().restore.unwrap().awaited_sites, [get_site_id(0)]);
    assert_eq!(ledger.store.list_revoked_identities().unwrap(), ["operator"]);
}

#[test]
fn upload_that_was_pending_in_the_backup_gets_the_outcome_that_its_site_was_told() {
    let (mut ledger, lost) = restore_backup();
    let told = lost.store.get_upload(&get_site_id(0), 2).unwrap().unwrap();
    for impossible_version in [1, 5] {
        ledger.apply_invalid(Command::AdoptOutcome(Upload { version: Some(impossible_version), ..told.clone() }));
    }
    ledger.apply_valid(Command::AdoptOutcome(told.clone()));
    ledger.apply_valid(Command::AdoptOutcome(Upload { version: Some(3), ..told.clone() }));
    ledger.apply_valid(Command::FinishRestore { force: true, now_ms: ledger.now_ms });
    assert_eq!(ledger.get_outcome(0, 2), Some(Ok(2)));
    assert_eq!(ledger.store.get_upload(&get_site_id(0), 2).unwrap(), Some(told));
}

#[test]
fn unreported_outcome_is_run_finished_only_if_no_version_can_have_merged_the_upload() {
    for (force, expected) in [(false, RejectionReason::RunFinished), (true, RejectionReason::BytesLost)] {
        let (mut ledger, _) = restore_backup();
        for site in (0..2).filter(|_| !force) {
            let history = SiteHistory { version: Some(1), round: 2, release: 0 };
            ledger.apply_valid(Command::ReportHistory { site: get_site_id(site), history });
        }
        ledger.apply_valid(Command::FinishRestore { force, now_ms: ledger.now_ms });
        assert_eq!(ledger.get_outcome(0, 2), Some(Err(expected)));
        assert_eq!(ledger.record_upload(1, 2).reason, Some(expected));
    }
}

fn finish_restore(ledger: &mut Harness, force: bool) {
    ledger.apply_valid(Command::FinishRestore { force, now_ms: ledger.now_ms });
}

fn report_backup_history(ledger: &mut Harness, sites: std::ops::Range<usize>) {
    for site in sites {
        let history = SiteHistory { version: Some(1), round: 2, release: 0 };
        ledger.apply_valid(Command::ReportHistory { site: get_site_id(site), history });
    }
}

fn return_decisions(ledger: &mut Harness, lost: &Harness) {
    ledger.apply_valid(Command::AdoptRevocations { list: lost.store.get_signed_revocations().unwrap().unwrap() });
}

fn invite_site(ledger: &mut Harness, site: usize, token: &str) {
    let token = EnrolmentToken { hash: hash_text(token), expires_at_ms: u64::MAX };
    ledger.apply_valid(Command::InviteSite { site: get_site_id(site), token });
}

/// The key is named after the token.
fn create_enrolment(site: usize, token: &str) -> Command {
    let certificate = SiteCertificate { key_hash: hash_text(token), expires_at_ms: u64::MAX };
    Command::EnrolSite { site: get_site_id(site), token_hash: hash_text(token), certificate, now_ms: 0 }
}

#[test]
fn restore_begins_again_for_a_site_that_the_backup_lacks() {
    for has_ended in [false, true] {
        let (mut ledger, lost) = restore_backup();
        report_backup_history(&mut ledger, 0..2);
        if has_ended {
            finish_restore(&mut ledger, false);
            ledger.start_run("task", 1);
            ledger.open_round();
            ledger.apply_valid(Command::AwaitSite { site: get_site_id(2), now_ms: ledger.now_ms });
            assert_eq!(ledger.get_last_run().status, RunStatus::Cancelled);
        }
        invite_site(&mut ledger, 2, "token");
        ledger.apply_valid(create_enrolment(2, "token"));
        assert_eq!(ledger.get_state().restore.unwrap().awaited_sites, [get_site_id(2)]);
        for command in [create_adoption(&lost, 2, false), create_adoption(&lost, 3, true), create_report(2)] {
            ledger.apply_valid(command);
        }
        finish_restore(&mut ledger, false);
        assert_eq!(publish_next_version(&mut ledger).0, 4);
        ledger.apply_valid(Command::AwaitSite { site: get_site_id(3), now_ms: ledger.now_ms });
        assert_eq!(ledger.get_state().restore, None);
    }
}

#[test]
fn repeated_restore_needs_a_late_site_and_does_not_renew_the_hold() {
    let (mut ledger, _) = restore_backup();
    let mut forced = ledger.clone();
    finish_restore(&mut forced, true);
    assert!(!forced.store.can_await_site(&get_site_id(2)).unwrap());

    report_backup_history(&mut ledger, 0..2);
    finish_restore(&mut ledger, false);
    ledger.apply_valid(Command::SetReleaseHold { held: false });
    invite_site(&mut ledger, 2, "token");
    ledger.apply_valid(create_enrolment(2, "token"));
    assert_eq!(ledger.get_state().restore, None);
    ledger.apply_valid(Command::AwaitSite { site: get_site_id(2), now_ms: ledger.now_ms });
    report_backup_history(&mut ledger, 2..3);
    finish_restore(&mut ledger, false);
    assert_eq!(ledger.get_state().hold_reason, None);
}

#[test]
fn restore_waits_for_a_suspended_site() {
    let mut ledger = Harness::with_sites(2);
    ledger.set_site_status(1, SiteStatus::Suspended);
    ledger.apply_valid(Command::StartEpoch { epoch: 7, now_ms: ledger.now_ms });
    assert_eq!(ledger.get_state().restore.unwrap().awaited_sites, [0, 1].map(get_site_id));
}

#[test]
fn forced_restore_reuses_no_number_although_the_clock_is_behind_the_backup() {
    let (mut ledger, _) = restore_backup();
    ledger.apply_valid(Command::StartEpoch { epoch: 8, now_ms: ledger.get_state().last_allocated_at_ms - 1 });
    finish_restore(&mut ledger, true);
    assert!(ledger.get_state().latest_version > Some(1_000_000));
}

#[test]
fn second_restore_replaces_the_versions_that_the_first_abandoned() {
    let (mut first, abandoned) = restore_backup();
    let mut second = first.clone();
    finish_restore(&mut first, true);
    let (latest_version, _) = publish_next_version(&mut first);
    second.apply_valid(Command::StartEpoch { epoch: 8, now_ms: second.now_ms });
    for (lost, version) in [(&abandoned, 2), (&abandoned, 3), (&first, latest_version - 1), (&first, latest_version)] {
        second.apply_valid(create_adoption(lost, version, true));
    }
    second.assert_outdated(create_adoption(&abandoned, 2, true));
    second.apply_valid(create_report(0));
    second.apply_valid(create_report(1));
    finish_restore(&mut second, false);
    assert_eq!(second.store.list_versions(0, 100), first.store.list_versions(0, 100));
    assert_eq!(publish_next_version(&mut second).0, latest_version + 1);
}

#[test]
fn withdrawal_after_the_backup_returns_although_its_version_is_lost() {
    let (mut ledger, mut lost) = restore_backup();
    let outdated = lost.clone();
    lost.apply_valid(Command::WithdrawRelease { release: 2, now_ms: lost.now_ms });
    return_decisions(&mut ledger, &lost);
    return_decisions(&mut ledger, &outdated);
    finish_restore(&mut ledger, true);
    let withdrawal = ledger.store.get_withdrawal().unwrap().unwrap();
    assert_eq!(withdrawal.release, 2);
    assert_eq!(ledger.store.get_version(withdrawal.version).unwrap().unwrap().hash, withdrawal.hash);
}

#[test]
fn withdrawal_returns_to_a_ledger_without_versions() {
    let mut lost = Harness::with_sites(1);
    lost.apply_valid(Command::SetSigningKey { key: SigningKey([7; 32]) });
    let mut ledger = recover_versions(&lost, &lost, &[]);
    lost.run_night(&[101.0]);
    lost.apply_valid(Command::WithdrawRelease { release: 2, now_ms: lost.now_ms });
    finish_restore(&mut ledger, true);
    return_decisions(&mut ledger, &lost);
    let withdrawal = ledger.store.get_withdrawal().unwrap().unwrap();
    assert_eq!((withdrawal.release, withdrawal.get_named_version()), (2, None));
}

#[test]
fn release_after_the_backup_returns_only_with_its_model() {
    for has_model in [false, true] {
        let (mut ledger, lost) = restore_backup();
        return_decisions(&mut ledger, &lost);
        ledger.apply_valid(create_adoption(&lost, 2, false));
        ledger.apply_valid(create_adoption(&lost, 3, has_model));
        finish_restore(&mut ledger, true);
        let expected = lost.store.get_release().unwrap().filter(|_| has_model);
        assert_eq!((ledger.store.get_release().unwrap(), ledger.get_state().last_release), (expected, 1));
    }
}

#[test]
fn restored_release_is_withheld_until_resumed_and_for_good_if_a_site_knows_a_later_one() {
    for reported_release in [1, 2] {
        let (_, mut ledger) = restore_backup();
        ledger.apply_valid(Command::StartEpoch { epoch: 7, now_ms: ledger.now_ms });
        let history = SiteHistory { version: Some(3), round: 3, release: reported_release };
        ledger.apply_valid(Command::ReportHistory { site: get_site_id(0), history });
        finish_restore(&mut ledger, true);
        assert!(ledger.store.is_release_withheld().unwrap());

        let mut released = ledger.clone();
        released.apply_valid(Command::ReleaseVersion { release: reported_release + 1, version: 3, now_ms: 0 });
        assert!(!released.store.is_release_withheld().unwrap());
        ledger.apply_valid(Command::SetReleaseHold { held: false });
        assert_eq!(ledger.store.is_release_withheld().unwrap(), reported_release == 2);
    }
}

#[test]
fn token_that_was_used_after_the_backup_stays_invalid() {
    let (_, mut lost) = restore_backup();
    invite_site(&mut lost, 2, "first");
    lost.apply_valid(create_enrolment(2, "first"));
    lost.set_site_status(2, SiteStatus::Revoked);
    invite_site(&mut lost, 2, "second");
    let mut ledger = lost.clone();
    lost.apply_valid(create_enrolment(2, "second"));
    lost.set_site_status(2, SiteStatus::Revoked);

    ledger.apply_valid(Command::StartEpoch { epoch: 7, now_ms: ledger.now_ms });
    return_decisions(&mut ledger, &lost);
    assert_eq!(ledger.apply_invalid(create_enrolment(2, "second")), CommandError::TokenInvalid);
}

#[test]
fn revocation_of_a_renewed_key_ends_the_key_in_the_backup_but_no_later_enrolment() {
    let (_, mut lost) = restore_backup();
    invite_site(&mut lost, 2, "first");
    lost.apply_valid(create_enrolment(2, "first"));
    let mut ledger = lost.clone();
    let certificate = SiteCertificate { key_hash: hash_text("renewed"), expires_at_ms: u64::MAX };
    let (site, presented_key_hash) = (get_site_id(2), hash_text("first"));
    lost.apply_valid(Command::RenewCertificate { site, presented_key_hash, certificate });
    lost.set_site_status(2, SiteStatus::Revoked);

    ledger.apply_valid(Command::StartEpoch { epoch: 7, now_ms: ledger.now_ms });
    let mut enrolled = ledger.clone();
    invite_site(&mut enrolled, 2, "second");
    enrolled.apply_valid(create_enrolment(2, "second"));
    for (mut ledger, expected) in [(ledger, SiteStatus::Revoked), (enrolled, SiteStatus::Active)] {
        return_decisions(&mut ledger, &lost);
        assert_eq!(ledger.store.get_site(&get_site_id(2)).unwrap().unwrap().status, expected);
    }
}

#[test]
fn revocation_ends_the_wait_for_a_site_that_the_backup_lacks() {
    let (mut ledger, mut lost) = restore_backup();
    invite_site(&mut lost, 2, "token");
    lost.apply_valid(create_enrolment(2, "token"));
    lost.set_site_status(2, SiteStatus::Revoked);
    report_backup_history(&mut ledger, 0..2);
    let revocation = Command::SetSiteStatus { site: get_site_id(2), status: SiteStatus::Revoked };
    assert_eq!(ledger.apply_invalid(revocation.clone()), CommandError::UnknownSite(get_site_id(2)));
    ledger.apply_valid(Command::AwaitSite { site: get_site_id(2), now_ms: ledger.now_ms });

    let list = lost.store.get_signed_revocations().unwrap().unwrap();
    for command in [Command::AdoptRevocations { list }, revocation] {
        let mut ledger = ledger.clone();
        ledger.apply_valid(command);
        assert_eq!(ledger.get_state().restore.unwrap().awaited_sites, []);
        finish_restore(&mut ledger, false);
    }
}

#[test]
fn list_of_the_restored_epoch_does_not_displace_the_withdrawal_of_a_late_site() {
    let (_, mut lost) = restore_backup();
    let mut ledger = lost.clone();
    lost.apply_valid(Command::WithdrawRelease { release: 2, now_ms: lost.now_ms });
    ledger.apply_valid(Command::StartEpoch { epoch: 7, now_ms: ledger.now_ms });
    (0..2).for_each(|site| _ = ledger.apply_valid(create_report(site)));
    finish_restore(&mut ledger, false);
    let restored = ledger.clone();
    ledger.apply_valid(Command::AwaitSite { site: get_site_id(2), now_ms: ledger.now_ms });
    for source in [&restored, &lost, &restored] {
        return_decisions(&mut ledger, source);
    }
    finish_restore(&mut ledger, true);
    assert_eq!(ledger.store.get_withdrawal().unwrap(), lost.store.get_withdrawal().unwrap());
}

#[test]
fn rollback_after_the_backup_undoes_its_releases_although_its_model_is_lost() {
    for has_later_release in [false, true] {
        let (mut ledger, mut lost) = restore_backup();
        let now_ms = lost.now_ms;
        lost.apply_valid(Command::ReleaseVersion { release: 2, version: 2, now_ms });
        lost.apply_valid(Command::RollBackRelease { release: 3, target: 1, now_ms });
        if has_later_release {
            lost.apply_valid(Command::ReleaseVersion { release: 4, version: 1, now_ms });
        }
        return_decisions(&mut ledger, &lost);
        ledger.apply_valid(create_adoption(&lost, 2, false));
        ledger.apply_valid(create_adoption(&lost, 3, false));
        finish_restore(&mut ledger, true);
        let ranges = list_undone_releases(&ledger.store.list_releases(None, usize::MAX).unwrap());
        assert_eq!(ranges, [if has_later_release { [2, 2] } else { [1, 2] }]);
        assert_eq!(ledger.get_released_version(), has_later_release.then_some(1));
    }
}

#[test]
fn returned_withdrawal_replaces_an_uncommitted_release_with_its_number() {
    let (_, mut lost) = restore_backup();
    let (mut ledger, now_ms) = (lost.clone(), lost.now_ms);
    ledger.apply_valid(Command::ReleaseVersion { release: 2, version: 2, now_ms });
    lost.apply_valid(Command::WithdrawRelease { release: 2, now_ms: now_ms + 1 });
    ledger.apply_valid(Command::StartEpoch { epoch: 7, now_ms: now_ms + 2 });
    return_decisions(&mut ledger, &lost);
    finish_restore(&mut ledger, true);
    assert_eq!(ledger.store.get_withdrawal().unwrap(), lost.store.get_withdrawal().unwrap());
}

/// Returns a restored ledger that has the key "first" of site 2, and the lost one.
fn restore_with_enrolled_site() -> (Harness, Harness) {
    let (_, mut lost) = restore_backup();
    invite_site(&mut lost, 2, "first");
    lost.apply_valid(create_enrolment(2, "first"));
    let mut ledger = lost.clone();
    ledger.apply_valid(Command::StartEpoch { epoch: 7, now_ms: ledger.now_ms });
    (0..2).for_each(|site| _ = ledger.apply_valid(create_report(site)));
    (ledger, lost)
}

#[test]
fn restore_waits_for_a_site_that_enrolled_again_until_it_reports_or_is_revoked() {
    let (mut ledger, mut lost) = restore_with_enrolled_site();
    invite_site(&mut lost, 2, "second");
    lost.apply_valid(create_enrolment(2, "second"));
    return_decisions(&mut ledger, &lost);
    assert_eq!(ledger.get_state().restore.unwrap().awaited_sites, [get_site_id(2)]);
    assert!(!ledger.store.get_site(&get_site_id(2)).unwrap().unwrap().accepts_key(hash_text("first")));

    let [mut enrolled, mut revoked] = [ledger.clone(), ledger.clone()];
    invite_site(&mut enrolled, 2, "third");
    enrolled.apply_valid(create_enrolment(2, "third"));
    enrolled.apply_valid(create_report(2));
    return_decisions(&mut enrolled, &lost);
    revoked.set_site_status(2, SiteStatus::Revoked);
    return_decisions(&mut revoked, &lost);
    lost.set_site_status(2, SiteStatus::Revoked);
    return_decisions(&mut ledger, &lost);
    for mut ledger in [enrolled, revoked, ledger] {
        assert!(!ledger.store.has_lost_enrolment(&get_site_id(2), hash_text("second")).unwrap());
        finish_restore(&mut ledger, false);
    }
}

#[test]
fn later_key_of_a_revoked_site_shows_a_lost_enrolment() {
    let (mut ledger, mut lost) = restore_with_enrolled_site();
    lost.set_site_status(2, SiteStatus::Revoked);
    return_decisions(&mut ledger, &lost);
    finish_restore(&mut ledger, false);
    let is_lost = |key| ledger.store.has_lost_enrolment(&get_site_id(2), hash_text(key)).unwrap();
    assert_eq!(["first", "second"].map(is_lost), [false, true]);
}

/// A known issue: epochs come from the clock, and a lower one cannot be told from an outdated restore.
#[test]
#[should_panic(expected = "not from before the restore")]
fn restore_accepts_the_history_of_an_earlier_restore_under_a_fast_clock() {
    let mut backup = Harness::with_sites(2);
    publish_next_version(&mut backup);
    let [mut first, mut second] = [7_200, 7].map(|epoch| {
        let mut ledger = backup.clone();
        ledger.apply_valid(Command::StartEpoch { epoch, now_ms: ledger.now_ms });
        ledger
    });
    report_backup_history(&mut first, 0..2);
    finish_restore(&mut first, false);
    let (version, _) = publish_next_version(&mut first);
    second.apply_valid(create_adoption(&first, version, true));
}

/// See `journal/bugs/open/bug-restore-ignores-later-sites.md`.
#[test]
#[should_panic(expected = "version 2 has a second manifest")]
fn restore_reuses_no_number_that_only_a_silent_later_site_has_seen() {
    let (mut ledger, lost) = restore_backup();
    report_backup_history(&mut ledger, 0..2);
    finish_restore(&mut ledger, false);
    let (version, _) = publish_next_version(&mut ledger);
    assert!(lost.store.get_manifest_bytes(version).unwrap().is_none(), "version {version} has a second manifest");
}

/// Applies a rollback to the first target, and returns the released version.
fn roll_back_release(ledger: &mut Harness) -> Option<u64> {
    let (release, target) = (ledger.get_state().last_release + 1, ledger.store.list_rollback_targets(1).unwrap()[0]);
    ledger.apply_valid(Command::RollBackRelease { release, target: target.release, now_ms: ledger.now_ms });
    ledger.get_released_version()
}

/// Returns a ledger with one site, after one run with `scores` under the check `check_id`.
fn create_signed_ledger(check_id: &'static str, scores: &[f64]) -> Harness {
    let mut ledger = Harness { check_id, ..Harness::with_sites(1) };
    ledger.apply_valid(Command::SetSigningKey { key: SigningKey([7; 32]) });
    ledger.run_night(scores);
    ledger
}

/// Starts a restore of `backup`, and returns all manifests of `lost` and then the models of `model_versions`.
fn recover_versions(backup: &Harness, lost: &Harness, model_versions: &[u64]) -> Harness {
    let mut ledger = backup.clone();
    ledger.apply_valid(Command::StartEpoch { epoch: 7, now_ms: ledger.now_ms });
    (ledger.get_state().next_version..lost.get_state().next_version)
        .for_each(|version| _ = ledger.apply_valid(create_adoption(lost, version, false)));
    model_versions.iter().for_each(|&version| _ = ledger.apply_valid(create_adoption(lost, version, true)));
    ledger
}

#[test]
fn returned_releases_are_known_during_the_restore_if_they_undo_one() {
    let mut lost = create_signed_ledger(CHECK_ID, &[101.0]);
    let mut ledger = recover_versions(&lost, &lost, &[]);
    let recorded = ledger.store.list_releases(None, usize::MAX);
    lost.run_night(&[102.0]);
    return_decisions(&mut ledger, &lost);
    assert_eq!(ledger.store.list_known_releases(0), recorded);

    lost.apply_valid(Command::WithdrawRelease { release: 3, now_ms: lost.now_ms });
    return_decisions(&mut ledger, &lost);
    assert_eq!(list_undone_releases(&ledger.store.list_known_releases(0).unwrap()), [[1, 2]]);
    assert_eq!(ledger.store.list_known_releases(1), recorded);
}

#[test]
fn repeated_rollback_goes_further_back_from_a_release_whose_record_is_lost() {
    for is_withdrawal in [false, true] {
        let backup = create_signed_ledger(CHECK_ID, &[101.0]);
        let mut lost = backup.clone();
        lost.run_night(&[102.0]);
        match is_withdrawal {
            true => _ = lost.apply_valid(Command::WithdrawRelease { release: 3, now_ms: lost.now_ms }),
            false => lost.run_night(&[103.0]),
        }
        assert_eq!(roll_back_release(&mut lost), Some(2));

        let mut ledger = recover_versions(&backup, &lost, &[2, lost.get_state().latest_version.unwrap()]);
        return_decisions(&mut ledger, &lost);
        report_backup_history(&mut ledger, 0..1);
        finish_restore(&mut ledger, false);
        assert_eq!(roll_back_release(&mut ledger.clone()), Some(1));
        ledger.apply_valid(Command::SetReleaseHold { held: false });
        ledger.run_night(&[104.0]);
        assert_eq!([(); 2].map(|()| roll_back_release(&mut ledger)), [Some(2), Some(1)]);
    }
}

#[test]
fn restore_compares_no_scores_of_different_checks_or_fleet_rounds() {
    for (first_check, second_check) in [(CHECK_ID, "fleet"), ("fleet", "fleet")] {
        // The later rounds score version 1 anew, and versions 2 and 3 as -0.9 and -0.901.
        for (rescored, expected) in [(-0.95, 2), (-0.899, 1)] {
            let backup = create_signed_ledger(first_check, &[101.0]);
            let mut lost = Harness { check_id: second_check, ..backup.clone() };
            lost.start_run("task", 2);
            for score in [-0.9, -0.901] {
                lost.open_round();
                lost.record_uploads([0]);
                lost.seal_round();
                let mut submission = lost.create_submission(score);
                submission.compared_scores.iter_mut().find(|scored| scored.version == 1).unwrap().score = rescored;
                lost.apply_valid(Command::SubmitCandidate(submission));
            }
            assert_eq!(lost.get_state().best_version, Some(expected));

            for model_versions in [[2, 3], [3, 2]] {
                let mut ledger = recover_versions(&backup, &lost, &model_versions);
                assert_eq!(ledger.get_state().best_version, Some(expected));
                let hash = lost.store.get_version(2).unwrap().unwrap().manifest.model_hash;
                ledger.apply_valid(Command::ForgetModel { hash });
                assert_eq!(ledger.get_state().best_version, Some(if expected == 2 { 3 } else { 1 }));
            }
        }
    }
}

#[test]
fn restore_invalidates_the_unused_tokens_of_its_backup() {
    let current = Harness::with_sites(1);
    for mut ledger in [current.clone(), Harness::with_version_1(1)] {
        invite_site(&mut ledger, 1, "first");
        ledger.apply_valid(Command::StartEpoch { epoch: 7, now_ms: ledger.now_ms });
        let (previous, version) = (ledger.get_state().version, current.get_state().version);
        let has_token = ledger.store.get_site(&get_site_id(1)).unwrap().unwrap().token.is_some();
        assert_eq!(has_token, previous != version, "earlier rules must keep the token");
        ledger.apply_valid(Command::Upgrade { previous, version, schedule_spec: None, now_ms: ledger.now_ms });
        assert_eq!(ledger.apply_invalid(create_enrolment(1, "first")), CommandError::TokenInvalid);
        invite_site(&mut ledger, 1, "second");
        ledger.apply_valid(create_enrolment(1, "second"));
    }
}

#[test]
fn suspension_in_the_backup_outlasts_a_lost_enrolment_but_no_revocation() {
    let (_, mut lost) = restore_with_enrolled_site();
    lost.set_site_status(2, SiteStatus::Suspended);
    let mut ledger = recover_versions(&lost, &lost, &[]);
    let enrol_site = |ledger: &mut Harness, token| {
        invite_site(ledger, 2, token);
        ledger.apply_valid(create_enrolment(2, token));
        ledger.store.get_site(&get_site_id(2)).unwrap().unwrap().status
    };
    assert_eq!(["second", "third"].map(|token| enrol_site(&mut lost, token)), [SiteStatus::Suspended; 2]);
    return_decisions(&mut ledger, &lost);

    let mut revoked = ledger.clone();
    revoked.set_site_status(2, SiteStatus::Revoked);
    assert_eq!(enrol_site(&mut revoked, "fourth"), SiteStatus::Active);
    assert_eq!(enrol_site(&mut ledger, "fourth"), SiteStatus::Suspended);
    ledger.set_site_status(2, SiteStatus::Active);
    assert_eq!(enrol_site(&mut ledger, "fifth"), SiteStatus::Active);
}

#[test]
fn decisions_of_a_late_site_apply_once_and_undo_nothing_of_the_restored_cluster() {
    let (mut ledger, mut lost) = restore_with_enrolled_site();
    lost.set_site_status(2, SiteStatus::Revoked);
    lost.apply_valid(Command::WithdrawRelease { release: 2, now_ms: lost.now_ms });
    let list = lost.store.get_signed_revocations().unwrap().unwrap();
    finish_restore(&mut ledger, true);
    ledger.apply_valid(Command::SetReleaseHold { held: false });
    ledger.assert_outdated(Command::AdoptRevocations { list: list.replace("site-0002", "site-0000") });

    let mut continued = ledger.clone();
    continued.apply_valid(Command::ReleaseVersion { release: 2, version: 2, now_ms: lost.now_ms + 1 });
    invite_site(&mut continued, 2, "second");
    continued.apply_valid(create_enrolment(2, "second"));
    for (mut ledger, expected) in
        [(ledger, (SiteStatus::Revoked, None, true)), (continued, (SiteStatus::Active, Some(2), false))]
    {
        return_decisions(&mut ledger, &lost);
        let status = ledger.store.get_site(&get_site_id(2)).unwrap().unwrap().status;
        assert_eq!((status, ledger.get_released_version(), ledger.get_state().release_held), expected);
        ledger.assert_outdated(Command::AdoptRevocations { list: list.clone() });
    }
}

#[test]
fn suspension_in_the_backup_outlasts_a_lost_enrolment_in_a_legacy_list() {
    let (_, mut lost) = restore_with_enrolled_site();
    lost.set_site_status(2, SiteStatus::Suspended);
    let mut ledger = recover_versions(&lost, &lost, &[]);
    invite_site(&mut lost, 2, "second");
    lost.apply_valid(create_enrolment(2, "second"));
    let decisions: serde_json::Value = lost.store.get_signed_revocations().unwrap().unwrap().parse().unwrap();
    let body = format!(r#"{{"revocations":{}"#, decisions["revocations"]);
    let list = format!(r#"{body},"signature":"{}"}}"#, blake3::keyed_hash(&[7; 32], body.as_bytes()));
    ledger.apply_valid(Command::AdoptRevocations { list });
    assert_eq!(ledger.store.get_site(&get_site_id(2)).unwrap().unwrap().status, SiteStatus::Revoked);
    invite_site(&mut ledger, 2, "third");
    ledger.apply_valid(create_enrolment(2, "third"));
    assert_eq!(ledger.store.get_site(&get_site_id(2)).unwrap().unwrap().status, SiteStatus::Suspended);
}

#[test]
fn withdrawal_during_a_restore_follows_every_lost_release() {
    let backup = create_signed_ledger(CHECK_ID, &[101.0]);
    let mut lost = backup.clone();
    lost.run_night(&[102.0]);
    lost.run_night(&[103.0]);
    let mut ledger = recover_versions(&backup, &lost, &[3]);
    assert_eq!(ledger.apply_invalid(Command::WithdrawRelease { release: 1, now_ms: 1 }), CommandError::Restoring);
    // A clock that is behind the lost history's must not matter.
    let command = Command::WithdrawRelease { release: 2, now_ms: 1 };
    let Response::Release(withdrawal) = ledger.apply_valid(command.clone()) else { panic!("expected a release") };
    assert!(withdrawal.release > lost.get_state().last_release);
    return_decisions(&mut ledger, &lost);
    assert_eq!(ledger.apply_valid(command), Response::Release(withdrawal));
    assert_eq!(list_undone_releases(&ledger.store.list_known_releases(0).unwrap()), [[1, withdrawal.release - 1]]);
    let release = withdrawal.release + 1;
    assert_eq!(
        ledger.apply_invalid(Command::ReleaseVersion { release, version: 1, now_ms: 2 }),
        CommandError::Restoring
    );

    report_backup_history(&mut ledger, 0..1);
    finish_restore(&mut ledger, false);
    assert_eq!(ledger.store.get_withdrawal().unwrap(), Some(withdrawal));
    assert!(!ledger.store.has_lost_decisions(&lost.store.get_signed_revocations().unwrap().unwrap()).unwrap());
    assert_eq!(roll_back_release(&mut ledger), Some(3));
}

#[test]
fn rollback_skips_a_release_whose_withdrawal_returned_after_a_later_release() {
    let backup = create_signed_ledger(CHECK_ID, &[101.0, 102.0]);
    let mut lost = backup.clone();
    lost.apply_valid(Command::WithdrawRelease { release: 2, now_ms: lost.now_ms });
    let mut ledger = recover_versions(&backup, &lost, &[]);
    finish_restore(&mut ledger, true);
    for (release, version) in [(2, 1), (3, ledger.get_state().latest_version.unwrap())] {
        ledger.apply_valid(Command::ReleaseVersion { release, version, now_ms: lost.now_ms + release });
    }
    let list_targets = |ledger: &Harness| {
        Vec::from_iter(ledger.store.list_rollback_targets(10).unwrap().into_iter().map(|target| target.release))
    };
    assert_eq!(list_targets(&ledger), [2, 1]);
    return_decisions(&mut ledger, &lost);
    assert_eq!(list_targets(&ledger), [2]);

    // The late site now holds only the restored cluster's list.
    for has_ended in [false, true] {
        let mut second = backup.clone();
        second.apply_valid(Command::StartEpoch { epoch: 8, now_ms: second.now_ms });
        if has_ended {
            finish_restore(&mut second, true);
        }
        return_decisions(&mut second, &ledger);
        assert_eq!(second.store.list_lost_reversals().unwrap(), [lost.store.get_withdrawal().unwrap().unwrap()]);
    }
}

#[test]
fn only_the_first_list_of_an_unreported_site_needs_no_signature_of_a_later_key() {
    let (mut ledger, mut lost) = restore_with_enrolled_site();
    lost.apply_valid(Command::RevokeIdentity { identity: "operator first".into() });
    lost.apply_valid(Command::WithdrawRelease { release: 2, now_ms: lost.now_ms });
    finish_restore(&mut ledger, true);
    ledger.apply_valid(Command::RotateSigningKey { key: SigningKey([1; 32]), access_hash: Hash([1; 32]) });
    let create_command = |site, list: &str| Command::AdoptLateDecisions { site: get_site_id(site), list: list.into() };
    let list = lost.store.get_signed_revocations().unwrap().unwrap();
    ledger.assert_outdated(Command::AdoptRevocations { list: list.clone() });
    ledger.assert_outdated(create_command(0, &list));

    let mut forged = ledger.clone();
    forged.apply_valid(create_command(2, &list.replace("first", "other")));
    assert!(forged.store.list_revoked_identities().unwrap().is_empty());

    ledger.apply_valid(create_command(2, &list));
    assert_eq!(ledger.store.list_revoked_identities().unwrap(), ["operator first"]);
    assert_eq!(ledger.store.get_withdrawal().unwrap(), lost.store.get_withdrawal().unwrap());
    ledger.assert_outdated(create_command(2, &list));
}

#[test]
fn returned_list_keeps_a_token_from_after_the_restore() {
    let (mut ledger, mut lost) = restore_with_enrolled_site();
    invite_site(&mut lost, 2, "second");
    lost.apply_valid(create_enrolment(2, "second"));
    invite_site(&mut ledger, 2, "third");
    return_decisions(&mut ledger, &lost);
    ledger.apply_valid(create_enrolment(2, "third"));
    assert_eq!(ledger.store.get_site(&get_site_id(2)).unwrap().unwrap().status, SiteStatus::Active);
}

#[test]
fn override_during_a_restore_keeps_waiting_for_a_site_that_the_backup_lacks() {
    let (mut ledger, _) = restore_backup();
    ledger.apply_valid(Command::AwaitSite { site: get_site_id(2), now_ms: ledger.now_ms });
    ledger.apply_valid(Command::StartEpoch { epoch: 8, now_ms: ledger.now_ms });
    assert_eq!(ledger.get_state().restore.unwrap().awaited_sites, [0, 1, 2].map(get_site_id));
}
