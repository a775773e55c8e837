//! A restore that follows a restore from an older backup.

use pessimist_ledger::*;

use crate::harness::*;

const SITE_COUNT: usize = 4;

/// Returns a backup from before a rotation of the signing key, and the restore of one from after it.
fn create_backups() -> (Harness, Harness) {
    let mut older = Harness::with_sites(SITE_COUNT);
    older.apply_valid(Command::SetSigningKey { key: SigningKey([7; 32]) });
    complete_run(&mut older, 101.0);
    let mut newer = older.clone();
    newer.apply_valid(Command::RotateSigningKey { key: SigningKey([1; 32]), access_hash: Hash([1; 32]) });
    newer.apply_valid(Command::StartEpoch { epoch: 9, now_ms: newer.now_ms });
    (older, newer)
}

fn complete_run(ledger: &mut Harness, score: f64) {
    ledger.start_run("task", 1);
    ledger.open_round();
    ledger.complete_round(0..SITE_COUNT, score);
}

fn finish_restore(ledger: &mut Harness, site_count: usize) {
    for site in (0..site_count).map(get_site_id) {
        ledger.apply_valid(Command::ReportHistory { site, history: SiteHistory::default() });
    }
    ledger.apply_valid(Command::FinishRestore { force: site_count < SITE_COUNT, now_ms: ledger.now_ms });
}

/// Restores `backup` as `epoch` unless that is 0. Returns the manifest of version 2, and a list that revokes `identity`.
fn create_documents(backup: &Harness, epoch: u64, identity: &str) -> [String; 2] {
    let mut ledger = backup.clone();
    if epoch > 0 {
        ledger.apply_valid(Command::StartEpoch { epoch, now_ms: ledger.now_ms });
        finish_restore(&mut ledger, SITE_COUNT);
    }
    complete_run(&mut ledger, 102.0);
    ledger.apply_valid(Command::RevokeIdentity { identity: identity.into() });
    let manifest = String::from_utf8(ledger.store.get_manifest_bytes(2).unwrap().unwrap()).unwrap();
    [manifest, ledger.store.get_signed_revocations().unwrap().unwrap()]
}

fn attest_signer(ledger: &mut Harness, sites: impl IntoIterator<Item = usize>, document: &str) {
    for site in sites.into_iter().map(get_site_id) {
        ledger.apply_valid(Command::AttestSigner { site, document: document.into() });
    }
}

fn adopt_version(ledger: &mut Harness, manifest: &str) -> bool {
    ledger.apply_command(Command::AdoptVersion { manifest: manifest.into(), model: None }).is_ok()
}

fn list_revoked_identities(ledger: &Harness) -> Vec<String> {
    ledger.store.list_revoked_identities().unwrap()
}

#[test]
fn newer_backup_accepts_the_history_of_a_cluster_restored_from_an_older_one() {
    let (older, mut newer) = create_backups();
    let [manifest, list] = create_documents(&older, 7, "operator first");
    attest_signer(&mut newer, [0, 0], &list);
    attest_signer(&mut newer, [0, 1], &manifest);
    assert!(!adopt_version(&mut newer, &manifest) && list_revoked_identities(&newer).is_empty());
    attest_signer(&mut newer, [2], &manifest);
    assert!(adopt_version(&mut newer, &manifest));
    assert_eq!(list_revoked_identities(&newer), ["operator first"]);
    assert_eq!(newer.get_state().restore.unwrap().confirmed_epochs, [7]);
}

#[test]
fn attestations_confirm_neither_another_epoch_nor_that_of_the_rotation() {
    let (older, mut newer) = create_backups();
    // Sites that were offline since the rotation hold a list without its signature.
    for epoch in [0, 7] {
        attest_signer(&mut newer, 0..SITE_COUNT, &create_documents(&older, epoch, "operator first")[1]);
    }
    for epoch in [0, 8] {
        let [manifest, list] = create_documents(&older, epoch, "operator victim");
        attest_signer(&mut newer, [0], &list);
        assert!(!adopt_version(&mut newer, &manifest));
    }
    let [manifest, list] = create_documents(&older, 7, "operator other").map(|text| text.replacen('{', "{ ", 1));
    attest_signer(&mut newer, 0..SITE_COUNT, &list);
    assert!(!adopt_version(&mut newer, &manifest));
    assert_eq!(list_revoked_identities(&newer), ["operator first"]);
}

#[test]
fn only_an_unreported_site_attests_after_the_first_round() {
    let (older, mut newer) = create_backups();
    let [_, list] = create_documents(&older, 7, "operator first");
    attest_signer(&mut newer, [0], &list);
    finish_restore(&mut newer, 3);
    attest_signer(&mut newer, [1], &list);
    complete_run(&mut newer, 102.0);
    attest_signer(&mut newer, [2], &list);
    assert!(list_revoked_identities(&newer).is_empty());
    attest_signer(&mut newer, [3], &list);
    attest_signer(&mut newer, [0], &create_documents(&older, 7, "operator victim")[1]);
    assert_eq!(list_revoked_identities(&newer), ["operator first"]);
}

/// Open: see `journal/bugs/open/bug-newer-backup-refuses-restored-history.md`.
#[test]
#[should_panic(expected = "the revocation is lost with attesting_site_count 2")]
fn newer_backup_recovers_a_revocation_that_half_of_the_sites_saw() {
    for attesting_site_count in [3, 2] {
        let (older, mut newer) = create_backups();
        let [_, list] = create_documents(&older, 7, "operator first");
        attest_signer(&mut newer, 0..attesting_site_count, &list);
        finish_restore(&mut newer, SITE_COUNT);
        let is_revoked = list_revoked_identities(&newer) == ["operator first"];
        assert!(is_revoked, "the revocation is lost with attesting_site_count {attesting_site_count}");
    }
}

/// Forces a restore of `older`, and then one of a backup that is a day newer. No site reports.
fn check_forced_restores_reuse_no_number(mut older: Harness) {
    let mut newer = older.clone();
    newer.now_ms += 24 * 3_600_000;
    complete_run(&mut newer, 102.0);
    older.now_ms = newer.now_ms + 60_000;
    older.apply_valid(Command::StartEpoch { epoch: 7, now_ms: older.now_ms });
    finish_restore(&mut older, 0);
    complete_run(&mut older, 103.0);
    newer.apply_valid(Command::StartEpoch { epoch: 9, now_ms: older.now_ms + 60_000 });
    finish_restore(&mut newer, 0);
    let (lost, restored) = (older.get_state(), newer.get_state());
    assert!(restored.latest_version > lost.latest_version, "the second restore is below the lost versions");
    assert!(restored.last_round > lost.last_round, "the second restore is below the lost rounds");
}

#[test]
fn forced_restore_of_a_newer_backup_skips_the_numbers_of_an_earlier_forced_restore() {
    check_forced_restores_reuse_no_number(create_backups().0);
}

#[test]
#[should_panic(expected = "the second restore is below the lost versions")]
fn forced_restore_skips_the_numbers_of_a_forced_restore_from_before_the_first_version() {
    check_forced_restores_reuse_no_number(Harness::with_sites(SITE_COUNT));
}

/// Rolls back the second release of version 1 after the backup. Tells whether the restore undoes its first release.
fn is_first_release_undone(has_model: bool) -> bool {
    let (mut lost, _) = create_backups();
    complete_run(&mut lost, 102.0);
    let mut restored = lost.clone();
    lost.apply_valid(Command::ReleaseVersion { release: 3, version: 1, now_ms: lost.now_ms });
    lost.apply_valid(Command::RollBackRelease { release: 4, target: 2, now_ms: lost.now_ms });
    restored.apply_valid(Command::StartEpoch { epoch: 7, now_ms: lost.now_ms });
    if !has_model {
        let hash = restored.store.get_version(1).unwrap().unwrap().manifest.model_hash;
        restored.apply_valid(Command::ForgetModel { hash });
    }
    restored.apply_valid(Command::AdoptRevocations { list: lost.store.get_signed_revocations().unwrap().unwrap() });
    finish_restore(&mut restored, SITE_COUNT);
    assert_eq!(restored.get_released_version(), Some(2));
    list_undone_releases(&restored.store.list_releases(None, usize::MAX).unwrap()) == [[3, 3], [1, 1]]
}

#[test]
fn returned_rollback_undoes_every_release_of_its_version() {
    assert!(is_first_release_undone(true));
}

#[test]
#[should_panic(expected = "release 1 is not undone")]
fn returned_rollback_undoes_every_release_of_a_version_whose_model_is_lost() {
    assert!(is_first_release_undone(false), "release 1 is not undone");
}

#[test]
#[should_panic(expected = "the third withdrawal is below the lost one")]
fn withdrawal_during_a_third_restore_follows_those_of_two_earlier_ones() {
    let restore_and_withdraw = |ledger: &mut Harness, epoch: u64, now_ms: u64| {
        ledger.apply_valid(Command::StartEpoch { epoch, now_ms });
        ledger.apply_valid(Command::WithdrawRelease { release: ledger.get_state().last_release + 1, now_ms });
        finish_restore(ledger, 0);
        ledger.get_state().last_release
    };
    let (mut backup, _) = create_backups();
    backup.now_ms += 240 * 3_600_000;
    complete_run(&mut backup, 102.0);
    let (mut lost, now_ms) = (backup.clone(), backup.now_ms);
    restore_and_withdraw(&mut lost, 7, now_ms + 60_000);
    let lost_release = restore_and_withdraw(&mut lost, 8, now_ms + 120_000);
    let release = restore_and_withdraw(&mut backup, 9, now_ms + 180_000);
    assert!(release > lost_release, "the third withdrawal is below the lost one");
}
