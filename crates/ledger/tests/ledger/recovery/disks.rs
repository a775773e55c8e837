//! Recoveries beside a deposed leader's disk, whose log ends with decisions that were never committed.

use super::*;

const DEPOSED_POSITION: LogPosition = LogPosition { epoch: 0, leader: (1, 0), index: 90 };
const COMMITTED_POSITION: LogPosition = LogPosition { epoch: 0, leader: (2, 0), index: 80 };

/// Returns the common ledger, the deposed leader's longer one, and the committed one.
fn create_fork() -> [Harness; 3] {
    let common = create_backup();
    let (mut deposed, mut committed) = (common.clone(), common.clone());
    [1, 2, 1].into_iter().for_each(|version| deposed.release_version(version));
    committed.withdraw_release();
    committed.release_version(2);
    [common, deposed, committed]
}

fn start_from_disk(disk: &Harness, position: LogPosition) -> Harness {
    let (mut ledger, source) = (disk.clone(), SourceKind::Disk(position));
    ledger.apply_recovery(RecoveryCommand::Start {
        epoch: 1,
        wait_ms: WAIT_MS,
        source,
        now_ms: disk.now_ms,
        rule_revision: RECOVERY_RULE_REVISION,
    });
    ledger
}

fn offer_disk(ledger: &mut Harness, disk: &Harness, position: LogPosition) {
    let (records, rank) = (list_records(disk), ChainRank::Disk(position));
    ledger.apply_recovery(RecoveryCommand::OfferRecords { records, rank, now_ms: ledger.now_ms });
}

#[test]
fn later_log_wins_whichever_disk_is_the_source_or_is_offered_first() {
    let [common, deposed, committed] = create_fork();
    let disks = [(&deposed, DEPOSED_POSITION), (&committed, COMMITTED_POSITION)];
    for [first, second] in [disks, [disks[1], disks[0]]] {
        let mut from_backup = common.start_recovery(1);
        offer_disk(&mut from_backup, first.0, first.1);
        for mut ledger in [from_backup, start_from_disk(first.0, first.1)] {
            offer_disk(&mut ledger, second.0, second.1);
            assert_eq!(list_records(&ledger), list_records(&committed));
            ledger.finish_recovery(true);
        }
    }
}

#[test]
fn shorter_signed_chain_replaces_the_records_that_only_a_disk_has() {
    let [_, deposed, committed] = create_fork();
    let mut ledger = start_from_disk(&deposed, DEPOSED_POSITION);
    ledger.return_copies(&poll_sites(&committed, 0..3), true);
    assert_eq!(list_records(&ledger), list_records(&committed));
    ledger.finish_recovery(false);
}

#[test]
fn no_disk_replaces_a_record_of_a_backup_or_of_a_signed_chain() {
    let [common, deposed, committed] = create_fork();
    let mut from_disk = start_from_disk(&common, LogPosition::default());
    from_disk.return_records(&committed);
    for mut ledger in [from_disk, committed.start_recovery(1)] {
        offer_disk(&mut ledger, &deposed, LogPosition { leader: (9, 0), ..DEPOSED_POSITION });
        assert_eq!(list_records(&ledger), list_records(&committed));
    }
}

#[test]
fn neither_a_disk_nor_a_shorter_signed_chain_replaces_confirmed_records_of_the_source() {
    let [_, longer, shorter] = create_fork();
    let mut ledger = start_from_disk(&longer, DEPOSED_POSITION);
    ledger.apply_recovery(RecoveryCommand::ConfirmRecords { mark: longer.get_state().chain.records });
    offer_disk(&mut ledger, &shorter, COMMITTED_POSITION);
    ledger.return_records(&shorter);
    assert_eq!(list_records(&ledger), list_records(&longer));
}
