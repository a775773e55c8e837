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
    assert_eq!(ledger.get_outcome(0, 2), Some(Err(RejectionReason::RunFinished)));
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
fn site_cannot_hand_back_an_edited_or_unsigned_version() {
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
