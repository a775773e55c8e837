//! Which versions and revocations a restored ledger accepts from sites.

use pessimist_ledger::*;

use crate::harness::*;

fn create_ledger(has_key: bool) -> Harness {
    let mut ledger = Harness::with_sites(2);
    if has_key {
        ledger.apply_valid(Command::SetSigningKey { key: SigningKey([7; 32]) });
    }
    ledger.start_run("task", 3);
    ledger.open_round();
    ledger.complete_round(0..2, 101.0);
    ledger
}

fn rotate_key(ledger: &mut Harness, byte: u8) {
    ledger.apply_valid(Command::RotateSigningKey { key: SigningKey([byte; 32]), access_hash: Hash([byte; 32]) });
}

/// Publishes version 2 and revokes `identity`. Returns the commands with which a site returns both.
fn continue_ledger(mut ledger: Harness, score: f64, identity: &str) -> [Command; 2] {
    ledger.complete_round(0..2, score);
    ledger.apply_valid(Command::RevokeIdentity { identity: identity.into() });
    [
        Command::AdoptVersion { manifest: ledger.store.get_manifest_bytes(2).unwrap().unwrap(), model: None },
        Command::AdoptRevocations { list: ledger.store.get_signed_revocations().unwrap().unwrap_or_default() },
    ]
}

fn restore_ledger(mut backup: Harness) -> Harness {
    backup.apply_valid(Command::StartEpoch { epoch: 7, now_ms: backup.now_ms });
    backup
}

#[test]
fn backup_after_a_rotation_refuses_what_the_earlier_keys_signed() {
    let mut stolen = create_ledger(true);
    rotate_key(&mut stolen, 1);
    let mut backup = stolen.clone();
    rotate_key(&mut backup, 2);
    let mut guessed = stolen.clone();
    rotate_key(&mut guessed, 3);
    let mut restored = restore_ledger(backup);
    for thief in [stolen, guessed] {
        let [version, revocations] = continue_ledger(thief, 902.0, "operator victim");
        assert!(restored.apply_invalid(version).to_string().contains("signature"));
        restored.apply_valid(revocations);
        assert!(restored.store.list_revoked_identities().unwrap().is_empty());
    }
}

#[test]
fn rotation_adds_no_member_to_a_manifest() {
    let list_members = |rotation_count| {
        let mut ledger = create_ledger(true);
        (0..rotation_count).for_each(|byte| rotate_key(&mut ledger, byte));
        ledger.complete_round(0..2, 102.0);
        let bytes = ledger.store.get_manifest_bytes(2).unwrap().unwrap();
        let members: serde_json::Map<_, _> = serde_json::from_slice(&bytes).unwrap();
        members.keys().cloned().collect::<Vec<_>>()
    };
    assert_eq!(list_members(2), list_members(0));
}

#[test]
fn backups_from_before_and_after_rotations_accept_the_later_history() {
    let mut lost = create_ledger(true);
    let mut backups = vec![lost.clone()];
    for byte in 1..12 {
        rotate_key(&mut lost, byte);
        backups.push(lost.clone());
    }
    let commands = continue_ledger(lost, 102.0, "node c");
    for mut restored in backups.into_iter().map(restore_ledger) {
        rotate_key(&mut restored, 99);
        for command in commands.clone() {
            restored.apply_valid(command);
        }
        assert_eq!(restored.get_state().latest_version, Some(2));
        assert_eq!(restored.store.list_revoked_identities().unwrap(), ["node c"]);
    }
}

#[test]
#[should_panic(expected = "a ledger without a key adopted a forged version")]
fn backup_without_a_key_refuses_one_sites_forged_version() {
    let backup = create_ledger(false);
    let [forged_version, _] = continue_ledger(backup.clone(), 902.0, "operator victim");
    let result = restore_ledger(backup).apply_command(forged_version);
    assert!(result.is_err(), "a ledger without a key adopted a forged version");
}

/// See `journal/bugs/open/bug-signing-key-not-rotated.md`.
#[test]
#[should_panic(expected = "the older backup adopted a forged version")]
fn backup_before_a_rotation_refuses_what_the_earlier_key_signed_after_it() {
    let backup = create_ledger(true);
    let mut lost = backup.clone();
    rotate_key(&mut lost, 1);
    let [_, revocations] = continue_ledger(lost, 102.0, "node c");
    let [forged_version, _] = continue_ledger(backup.clone(), 902.0, "operator victim");
    let mut restored = restore_ledger(backup);
    restored.apply_valid(revocations);
    assert!(restored.apply_command(forged_version).is_err(), "the older backup adopted a forged version");
}

/// Existing data directories and backups hold this layout. If this test fails, follow the rules in `codec.rs`.
#[test]
fn record_of_the_rotated_keys_is_unchanged() {
    let mut ledger = create_ledger(true);
    rotate_key(&mut ledger, 1);
    let expected = encode_value(&(Some(Hash([1; 32])), vec![SigningKey([1; 32])]));
    assert_eq!(ledger.store.get_value(&[0]).unwrap(), Some(expected));
}

#[test]
fn late_site_returns_its_revocation_after_two_restores_and_a_rotation() {
    let mut ledger = create_ledger(true);
    let mut lost = ledger.clone();
    lost.apply_valid(Command::RevokeIdentity { identity: "node c".into() });
    let list = lost.store.get_signed_revocations().unwrap().unwrap();
    for restore_count in [1, 2] {
        ledger.apply_valid(Command::StartEpoch { epoch: restore_count.into(), now_ms: ledger.now_ms });
        ledger.apply_valid(Command::FinishRestore { force: true, now_ms: ledger.now_ms });
        rotate_key(&mut ledger, restore_count);
        let mut restored = ledger.clone();
        restored.apply_valid(Command::AdoptLateDecisions { site: get_site_id(0), list: list.clone() });
        let is_revoked = restored.store.list_revoked_identities().unwrap() == ["node c"];
        assert!(is_revoked, "the late site's revocation is lost with restore_count {restore_count}");
    }
}

#[test]
fn second_restore_exempts_only_the_site_that_the_first_one_missed_from_the_newer_key() {
    let mut ledger = create_ledger(true);
    let mut lost = ledger.clone();
    lost.apply_valid(Command::RevokeIdentity { identity: "node c".into() });
    lost.apply_valid(Command::WithdrawRelease { release: 1, now_ms: lost.now_ms });
    let list = lost.store.get_signed_revocations().unwrap().unwrap();
    // Site 0 misses only the first restore, and site 1 only the second.
    for (epoch, reporting_site) in [(1, 1), (2, 0)] {
        ledger.apply_valid(Command::StartEpoch { epoch, now_ms: ledger.now_ms });
        ledger.apply_valid(Command::ReportHistory { site: get_site_id(reporting_site), history: Default::default() });
        ledger.apply_valid(Command::FinishRestore { force: true, now_ms: ledger.now_ms });
        rotate_key(&mut ledger, epoch as u8);
    }
    let create_command = |site| Command::AdoptLateDecisions { site: get_site_id(site), list: list.clone() };
    ledger.apply_valid(create_command(1));
    assert!(ledger.store.list_revoked_identities().unwrap().is_empty());
    ledger.apply_valid(create_command(0));
    assert_eq!(ledger.store.list_revoked_identities().unwrap(), ["node c"]);
    assert!(ledger.store.get_withdrawal().unwrap().is_some());
    ledger.assert_outdated(create_command(0));
}

/// See `journal/bugs/open/bug-revoked-site-counts-against-attestation.md`.
#[test]
#[should_panic(expected = "the revoked site prevents the attestation")]
fn only_site_of_a_restored_cluster_attests_its_history() {
    let mut older = create_ledger(true);
    let mut newer = older.clone();
    rotate_key(&mut newer, 1);
    older.apply_valid(Command::StartEpoch { epoch: 7, now_ms: older.now_ms });
    older.apply_valid(Command::FinishRestore { force: true, now_ms: older.now_ms });
    older.set_site_status(1, SiteStatus::Revoked);
    let document = older.store.get_signed_revocations().unwrap().unwrap();
    newer.apply_valid(Command::StartEpoch { epoch: 9, now_ms: newer.now_ms });
    newer.apply_valid(Command::AttestSigner { site: get_site_id(0), document });
    let status = newer.store.get_site(&get_site_id(1)).unwrap().unwrap().status;
    assert_eq!(status, SiteStatus::Revoked, "the revoked site prevents the attestation");
}
