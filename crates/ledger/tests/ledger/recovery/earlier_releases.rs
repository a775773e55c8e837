//! A cluster that was lost before its upgrade from release 0.3.0, whose sites have only signed manifests and lists.

use super::*;

const KEY: [u8; 32] = [7; 32];

/// Three sites, and version 2 as release 1.
fn create_earlier_backup() -> Harness {
    let mut ledger = Harness::with_version_1(0);
    ledger.apply_valid(crate::upgrade::create_upgrade(4));
    ledger.apply_valid(Command::SetSigningKey { key: SigningKey(KEY) });
    (0..3).for_each(|index| ledger.enrol_site(index, &format!("key {index}")));
    ledger.complete_fleet_run(&[101.0, 102.0]);
    ledger
}

fn upgrade_ledger(mut ledger: Harness) -> Harness {
    let previous = ledger.get_state().version;
    let version = ClusterVersion { ledger: FORMAT_VERSION, ..previous };
    ledger.apply_valid(Command::Upgrade { previous, version, schedule_spec: None, now_ms: 0 });
    ledger
}

/// Returns the manifests and the list of a history with version 3, its withdrawal, and revocations of site 2 and a
/// node.
fn create_lost_texts(backup: &Harness) -> (Harness, Vec<String>) {
    let mut lost = backup.clone();
    lost.complete_fleet_run(&[103.0]);
    lost.withdraw_release();
    let revocations = serde_json::json!([
        {"Identity": "node c"},
        {"SiteKey": {"site": get_site_id(1), "key_hash": hash_text("earlier key"), "epoch": 0, "index": 1}},
        {"SiteKey": {"site": get_site_id(2), "key_hash": hash_text("key 2"), "epoch": 0, "index": 2}},
    ]);
    let body = format!(r#"{{"revocations":{revocations},"releases":{}"#, serde_json::json!(lost.list_releases()[..1]));
    let list = format!(r#"{body},"signature":"{}"}}"#, blake3::keyed_hash(&KEY, body.as_bytes()));
    let manifest = String::from_utf8(lost.store.get_manifest_bytes(3).unwrap().unwrap()).unwrap();
    (lost, vec![manifest, list])
}

#[test]
fn signed_versions_return_to_a_recovery_and_signed_restrictions_also_after_its_end() {
    let backup = create_earlier_backup();
    let (lost, texts) = create_lost_texts(&backup);
    for is_late in [false, true] {
        let mut ledger = upgrade_ledger(backup.start_recovery(1));
        if is_late {
            ledger.finish_recovery(true);
        }
        for _ in 0..2 {
            ledger.apply_recovery(RecoveryCommand::OfferSignedTexts { texts: texts.clone(), now_ms: 0 });
        }
        ledger.finish_recovery(true);
        assert_eq!(ledger.store.get_version(3) == lost.store.get_version(3), !is_late);
        assert_eq!((ledger.get_released_version(), ledger.list_releases().len()), (None, 2));
        assert_eq!(ledger.store.list_revoked_identities().unwrap(), ["node c"]);
        assert_eq!([1, 2].map(|index| get_site(&ledger, index).status), [SiteStatus::Active, SiteStatus::Revoked]);
        ledger.complete_fleet_run(&[104.0]);
    }
}

#[test]
fn edited_text_and_one_without_the_backups_newest_key_change_nothing() {
    let backup = create_earlier_backup();
    let (_, texts) = create_lost_texts(&backup);
    let edited = texts.iter().map(|text| text.replace("103.0", "903.0").replace("node c", "node a")).collect();
    let mut rotated = backup.clone();
    rotated.apply_valid(Command::RotateSigningKey { key: SigningKey([1; 32]), access_hash: hash_text("access") });
    for (backup, texts) in [(backup, edited), (rotated, texts)] {
        let mut ledger = upgrade_ledger(backup.start_recovery(1));
        ledger.apply_recovery(RecoveryCommand::OfferSignedTexts { texts, now_ms: 0 });
        ledger.finish_recovery(true);
        assert_eq!((ledger.store.get_version(3).unwrap(), ledger.get_released_version()), (None, Some(2)));
        assert_eq!(
            (ledger.store.list_revoked_identities().unwrap(), ledger.get_state().active_site_count),
            (Vec::new(), 3)
        );
    }
}

#[test]
fn chain_of_the_upgraded_cluster_replaces_what_a_list_has_returned() {
    let backup = create_earlier_backup();
    let (mut lost, texts) = create_lost_texts(&backup);
    lost.release_version(2);
    lost.enrol_site(2, "later key");
    let lost = upgrade_ledger(lost);
    for is_list_first in [false, true] {
        let mut ledger = upgrade_ledger(backup.start_recovery(1));
        ledger.return_copies(&poll_sites(&lost, (0..3).filter(|_| !is_list_first)), true);
        ledger.apply_recovery(RecoveryCommand::OfferSignedTexts { texts: texts.clone(), now_ms: 0 });
        ledger.return_copies(&poll_sites(&lost, 0..3), true);
        ledger.finish_recovery(false);
        assert_eq!((ledger.list_versions(), ledger.list_releases()), (lost.list_versions(), lost.list_releases()));
        assert_eq!(get_site(&ledger, 2).status, SiteStatus::Active);
    }
}

#[test]
fn recovery_of_the_first_release_is_attributed_and_invalidates_its_tokens() {
    let mut ledger = Harness::with_version_1(1);
    let token = EnrolmentToken { hash: hash_text("unused"), expires_at_ms: u64::MAX };
    ledger.apply_valid(Command::InviteSite { site: get_site_id(1), token });
    let start = RecoveryCommand::Start {
        epoch: 7,
        wait_ms: 0,
        source: SourceKind::Backup,
        now_ms: 0,
        rule_revision: RECOVERY_RULE_REVISION,
    };
    ledger.apply_valid(Command::Recovery(start).with_administrator("root".into(), 0));
    let ledger = upgrade_ledger(ledger);
    assert_eq!(ledger.store.list_changes(None, 9).unwrap()[0].kind, ChangeKind::Restore);
    assert_eq!(get_site(&ledger, 1).token, None);
}
