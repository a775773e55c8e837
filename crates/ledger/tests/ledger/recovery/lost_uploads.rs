//! The records of uploads that the sites return after a recovery from a backup.

use pessimist_types::{Receipt, Upload, UploadStatus};

use super::*;

fn list_uploads(ledger: &Harness) -> Vec<Upload> {
    ledger.store.list_site_uploads(&get_site_id(0), None, usize::MAX).unwrap()
}

fn return_uploads(ledger: &mut Harness, uploads: &[Upload]) {
    let uploads = uploads.iter().rev().cloned().collect();
    ledger.apply_recovery(RecoveryCommand::ReturnUploads { site: get_site_id(0), uploads });
}

#[test]
fn site_returns_its_own_uploads_once_and_only_those_that_fit_the_recovered_versions() {
    let backup = create_backup();
    let mut lost = backup.clone();
    lost.complete_fleet_run(&[103.0, 104.0]);
    let (uploads, mut restoring) = (list_uploads(&lost), backup.start_recovery(1));
    return_uploads(&mut restoring, &uploads);
    assert_eq!(list_uploads(&restoring), list_uploads(&backup));

    let recovered = backup.recover_with(1, &poll_sites(&lost, 0..3));
    let last = &uploads[0];
    for false_upload in [
        Upload { receipt: Receipt { site: get_site_id(1), ..last.receipt.clone() }, ..last.clone() },
        Upload { receipt: Receipt { round: last.receipt.round + 1, ..last.receipt.clone() }, ..last.clone() },
        Upload { receipt: Receipt { base_version: 0, ..last.receipt.clone() }, ..last.clone() },
        Upload { version: last.version.map(|version| version + 1), ..last.clone() },
        Upload { version: uploads[1].version, ..last.clone() },
        Upload { status: UploadStatus::Rejected, ..last.clone() },
    ] {
        let mut ledger = recovered.clone();
        return_uploads(&mut ledger, std::slice::from_ref(&false_upload));
        assert!(ledger.store == recovered.store, "{false_upload:?}");
    }

    let mut ledger = recovered.clone();
    for _ in 0..2 {
        return_uploads(&mut ledger, &uploads);
        assert_eq!(list_uploads(&ledger), uploads);
        assert_eq!(get_site(&ledger, 0).statistics.merged_count, get_site(&lost, 0).statistics.merged_count);
    }

    let mut ledger = recovered;
    return_uploads(&mut ledger, &[Upload { status: UploadStatus::Pending, version: None, ..last.clone() }]);
    assert_eq!(ledger.get_outcome(0, last.receipt.round), Some(Err(RejectionReason::BytesLost)));
}

#[test]
fn site_returns_no_upload_for_a_number_that_an_earlier_recovery_has_skipped() {
    let backup = create_backup();
    let mut skipped = backup.start_recovery(1);
    skipped.finish_recovery(true);
    skipped.complete_fleet_run(&[103.0]);
    let mut ledger = backup.recover_with(2, &poll_sites(&skipped, 0..3));
    let last = list_uploads(&skipped).remove(0);
    let (receipt, reason) = (Receipt { round: 500, ..last.receipt.clone() }, Some(RejectionReason::Stale));
    let rejected = Upload { receipt, status: UploadStatus::Rejected, version: None, reason, ..last.clone() };
    return_uploads(&mut ledger, &[last.clone(), rejected]);
    assert_eq!((ledger.store.get_upload(&get_site_id(0), 500).unwrap(), list_uploads(&ledger).remove(0)), (None, last));
}

#[test]
fn site_adds_no_upload_to_a_complete_archive_without_an_active_run() {
    let mut archived = create_backup();
    archived.start_run("task", 1);
    archived.open_round();
    archived.complete_round(1..3, 103.0);
    let (last, round) = (list_uploads(&archived).remove(0), archived.get_state().last_round);
    let (receipt, reason) = (Receipt { round, ..last.receipt.clone() }, Some(RejectionReason::Stale));
    let upload = Upload { receipt, status: UploadStatus::Rejected, version: None, reason, ..last };
    for (source, is_accepted) in [(SourceKind::Backup, true), (SourceKind::SealedArchive, false)] {
        let (mut ledger, now_ms, rule_revision) = (archived.clone(), archived.now_ms, RECOVERY_RULE_REVISION);
        ledger.apply_recovery(RecoveryCommand::Start { epoch: 1, wait_ms: WAIT_MS, source, now_ms, rule_revision });
        ledger.return_copies(&poll_sites(&archived, 0..3), true);
        ledger.finish_recovery(false);
        let receipt = Receipt { received_at_ms: u64::MAX, ..upload.receipt.clone() };
        return_uploads(&mut ledger, &[Upload { receipt, ..upload.clone() }]);
        assert_eq!(ledger.store.get_upload(&get_site_id(0), round).unwrap().is_some(), is_accepted);
        assert_eq!(
            get_site(&ledger, 0).statistics.last_upload_at_ms,
            get_site(&archived, 0).statistics.last_upload_at_ms
        );
    }
}
