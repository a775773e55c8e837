//! Changes of the cluster's version.

use pessimist_ledger::*;
use pessimist_types::{Hash, RejectionReason};

use crate::harness::*;

pub fn create_upgrade(ledger: u8) -> Command {
    let version = ClusterVersion { ledger, learner: Some(2) };
    Command::Upgrade { previous: ClusterVersion::default(), version, schedule_spec: None, now_ms: 0 }
}

#[test]
fn upgrade_cancels_the_active_run_once() {
    let mut ledger = Harness::with_version_1(1);
    ledger.complete_run(&[101.0]);
    ledger.start_run("task", 1);
    ledger.open_round();
    ledger.record_uploads([0]);

    ledger.apply_valid(create_upgrade(FORMAT_VERSION));
    assert_eq!(ledger.get_outcome(0, 2), Some(Err(RejectionReason::RunFinished)));
    ledger.apply_valid(Command::WithdrawRelease { release: 2, now_ms: 0 });
    ledger.start_run("task", 1);
    ledger.assert_outdated(create_upgrade(FORMAT_VERSION));
}

#[test]
fn replica_stops_at_an_upgrade_beyond_its_rules() {
    let result = apply_command(&mut Harness::with_version_1(1).store, create_upgrade(FORMAT_VERSION + 1));
    assert_eq!(result, Err(StoreError::NewerFormat { found: FORMAT_VERSION + 1, supported: FORMAT_VERSION }));
}

#[test]
fn upgrade_removes_the_tokens_of_an_administrator_that_was_revoked_before() {
    let mut ledger = Harness::with_version_1(1);
    ledger.apply_valid(create_upgrade(3));
    let token = EnrolmentToken { hash: Hash::digest_bytes(b"token"), expires_at_ms: u64::MAX };
    ledger.apply_valid(Command::InviteSite { site: get_site_id(0), token }.with_administrator("revoked".into(), 1));
    ledger.apply_valid(Command::RevokeIdentity { identity: "operator revoked".into() });
    assert!(ledger.store.get_site(&get_site_id(0)).unwrap().unwrap().token.is_some());

    let previous = ledger.get_state().version;
    let version = ClusterVersion { ledger: FORMAT_VERSION, ..previous };
    ledger.apply_valid(Command::Upgrade { previous, version, schedule_spec: None, now_ms: 0 });
    assert_eq!(ledger.store.get_site(&get_site_id(0)).unwrap().unwrap().token, None);
}
