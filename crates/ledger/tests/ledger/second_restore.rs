//! A restore that follows a restore from an older backup.

use pessimist_ledger::*;

use crate::harness::*;

#[test]
#[should_panic(expected = "the newer backup refused the restored cluster's version")]
fn newer_backup_accepts_the_history_of_a_cluster_restored_from_an_older_one() {
    let mut older = Harness::with_sites(2);
    older.apply_valid(Command::SetSigningKey { key: SigningKey([7; 32]) });
    older.start_run("task", 3);
    older.open_round();
    older.complete_round(0..2, 101.0);
    let mut newer = older.clone();
    newer.apply_valid(Command::RotateSigningKey { key: SigningKey([1; 32]), access_hash: Hash([1; 32]) });
    // A cluster restored from `older` signs with that backup's keys.
    older.complete_round(0..2, 102.0);
    let manifest = older.store.get_manifest_bytes(2).unwrap().unwrap();
    newer.apply_valid(Command::StartEpoch { epoch: 7, now_ms: newer.now_ms });
    let result = newer.apply_command(Command::AdoptVersion { manifest, model: None });
    assert!(result.is_ok(), "the newer backup refused the restored cluster's version");
}
