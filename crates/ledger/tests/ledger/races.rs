//! Scripts for the races between uploads, seals, publications and leaders. Five sites have a quorum of three.

use pessimist_ledger::*;
use pessimist_types::RejectionReason::*;
use pessimist_types::UploadStatus;

use crate::harness::*;

#[test]
fn retry_after_a_lost_acknowledgement_gets_the_same_receipt_at_any_later_time() {
    let mut ledger = Harness::with_open_round(5);
    let receipt = ledger.record_upload(0, 1).receipt;
    ledger.now_ms += 1000;
    assert_eq!(ledger.record_upload(0, 1).receipt, receipt);
    assert_eq!(ledger.get_last_round().reported_count, 1);

    ledger.complete_round(1..3, 101.0);
    ledger.finish_run(RunStatus::Cancelled);
    let upload = ledger.record_upload(0, 1);
    assert_eq!((upload.receipt, upload.version), (receipt, Some(1)));
}

#[test]
fn other_bytes_under_the_same_key_get_a_conflict_with_the_first_receipt() {
    let mut ledger = Harness::with_open_round(5);
    let first = ledger.record_upload(0, 1);
    let second = Command::RecordUpload {
        header: ledger.create_header(0, 1),
        blob: create_blob("other"),
        defect: None,
        now_ms: 0,
    };
    assert_eq!(ledger.apply_invalid(second), CommandError::UploadConflict(Box::new(first)));
}

#[test]
fn batch_checks_each_upload_by_itself_and_counts_a_duplicate_once() {
    let mut ledger = Harness::with_open_round(5);
    let create_upload = |site, name| ReceivedUpload {
        header: ledger.create_header(site, 1),
        blob: create_blob(name),
        defect: None,
        is_absent_from_file: false,
    };
    let mut uploads = [(0, "a"), (0, "a"), (0, "b"), (1, "c"), (2, "d")].map(|(site, name)| create_upload(site, name));
    uploads[3].blob.holders.truncate(1);
    let response = ledger.apply_valid(Command::RecordUploads { uploads: uploads.into(), now_ms: ledger.now_ms });
    let conflict = CommandError::UploadConflict(ledger.store.get_upload(&get_site_id(0), 1).unwrap().unwrap().into());
    let too_few_copies = CommandError::TooFewCopies { actual: 1, required: 2 };
    assert_eq!(response, Response::RefusedUploads(vec![(2, conflict), (3, too_few_copies)]));
    assert_eq!(ledger.get_last_round().reported_count, 2);
    assert_eq!(ledger.store.get_upload(&get_site_id(1), 1), Ok(None));
}

#[test]
fn rejection_after_scoring_leaves_the_quorum_only_before_the_seal() {
    let create_rejection =
        |site, round| Command::RejectUpload { site: get_site_id(site), round, rejection: NonFinite.into() };
    let mut ledger = Harness::with_open_round(5);
    ledger.record_uploads(0..3);
    for (site, round) in [(0, 1), (0, 1), (1, 2)] {
        ledger.apply_valid(create_rejection(site, round));
    }
    assert_eq!(ledger.apply_invalid(ledger.create_seal()), CommandError::NoQuorum { actual: 2, required: 3 });

    ledger.record_upload(3, 1);
    ledger.seal_round();
    ledger.apply_valid(create_rejection(1, 1));
    ledger.publish_version(101.0);
    assert_eq!((ledger.get_outcome(0, 1), ledger.get_outcome(1, 1)), (Some(Err(NonFinite)), Some(Ok(1))));
}

#[test]
fn delayed_update_cannot_undo_a_later_one_of_the_same_subject() {
    let create_update =
        |subject, revision, command| Command::IfUnchanged { subject, revision, command: Box::new(command) };
    let create_hold = |revision, held| create_update(Subject::ReleaseHold, revision, Command::SetReleaseHold { held });
    let mut ledger = Harness::with_sites(1);
    ledger.apply_valid(create_hold(0, false));
    ledger.apply_valid(create_hold(1, true));
    assert_eq!(ledger.apply_invalid(create_hold(0, false)), CommandError::ConcurrentUpdate);
    assert!(ledger.get_state().release_held);
    let suspension = Command::SetSiteStatus { site: get_site_id(0), status: SiteStatus::Suspended };
    ledger.apply_valid(create_update(Subject::Site(get_site_id(0)), 0, suspension));
    assert_eq!(ledger.get_state().active_site_count, 0);
}

#[test]
fn upload_for_a_future_round_is_not_acknowledged() {
    let mut ledger = Harness::with_open_round(5);
    let header = UploadHeader { round: 2, ..ledger.create_header(0, 1) };
    assert_eq!(ledger.apply_invalid(ledger.create_upload(header)), CommandError::UnknownRound(2));
    assert_eq!(ledger.store.get_upload(&get_site_id(0), 2).unwrap(), None);
}

#[test]
fn copy_on_a_node_that_was_replaced_before_the_commit_does_not_count() {
    let mut ledger = Harness::with_open_round(5);
    ledger.record_uploads(0..3);
    ledger.seal_round();
    ledger.apply_valid(create_voters(&[1, 3, 4]));

    let expected = CommandError::TooFewCopies { actual: 1, required: 2 };
    assert_eq!(ledger.apply_invalid(ledger.create_upload(ledger.create_header(3, 1))), expected);
    assert_eq!(ledger.apply_invalid(Command::Publish(ledger.create_publication(101.0))), expected);
}

#[test]
fn worker_may_hold_an_upload_but_not_a_model() {
    let mut ledger = Harness::with_open_round(1);
    let mut replicas = ledger.store.list_nodes().unwrap();
    replicas[1].role = NodeRole::Worker;
    ledger.apply_valid(Command::SetReplicas { replicas });
    ledger.record_uploads(0..1);
    ledger.seal_round();
    let error = ledger.apply_invalid(Command::Publish(ledger.create_publication(101.0)));
    assert_eq!(error, CommandError::TooFewCopies { actual: 1, required: 2 });
}

#[test]
fn new_upload_cannot_depend_on_a_leaving_worker() {
    let mut ledger = Harness::with_open_round(5);
    let mut replicas = ledger.store.list_nodes().unwrap();
    replicas[1].role = NodeRole::Worker;
    ledger.apply_valid(Command::SetReplicas { replicas });
    // The mark does not apply to the voter 1.
    for id in [2, 1] {
        ledger.apply_valid(Command::SetWorkerLeaving { id, is_leaving: true });
    }
    let error = ledger.apply_invalid(ledger.create_upload(ledger.create_header(0, 1)));
    assert_eq!(error, CommandError::TooFewCopies { actual: 1, required: 2 });
    ledger.apply_valid(Command::SetWorkerLeaving { id: 2, is_leaving: false });
    ledger.record_uploads(0..1);
}

#[test]
fn repair_that_commits_after_the_merge_does_not_revive_the_blob() {
    let mut ledger = Harness::with_open_round(5);
    let hash = ledger.record_upload(0, 1).receipt.hash;
    let repair = Command::UpdateHolders { hash, added: vec![3], removed: vec![1] };
    ledger.apply_valid(repair.clone());
    assert_eq!(ledger.store.get_blob(hash).unwrap().unwrap().holders, [2, 3]);

    ledger.complete_round(1..3, 101.0);
    ledger.apply_valid(repair);
    assert_eq!(ledger.store.get_blob(hash).unwrap(), None);
}

#[test]
fn upload_that_commits_just_after_the_seal_joins_the_next_round() {
    let mut ledger = Harness::with_open_round(5);
    ledger.record_uploads(0..3);
    ledger.seal_round();
    assert_eq!(ledger.record_upload(3, 1).receipt.target_round, 2);
    ledger.publish_version(101.0);
    assert_eq!(ledger.get_outcome(3, 1), None);

    ledger.open_round();
    ledger.complete_round(0..2, 102.0);
    assert_eq!(ledger.get_outcome(3, 1), Some(Ok(2)));
}

#[test]
fn only_the_newest_upload_of_a_site_is_merged_in_either_order_of_arrival() {
    for rounds in [[1, 2], [2, 1]] {
        let mut ledger = Harness::with_open_round(5);
        ledger.complete_round(0..3, 101.0);
        for round in rounds {
            ledger.record_upload(4, round);
        }
        assert_eq!(ledger.get_last_round().reported_count, 1);
        ledger.complete_round(0..2, 102.0);
        assert_eq!([ledger.get_outcome(4, 1), ledger.get_outcome(4, 2)], [Some(Err(Superseded)), Some(Ok(2))]);
    }
}

#[test]
fn upload_is_merged_two_versions_late_but_not_three() {
    let mut ledger = Harness::with_open_round(10);
    ledger.complete_round(0..6, 101.0);
    ledger.complete_round(0..6, 102.0);
    ledger.record_upload(7, 1);
    ledger.record_uploads(0..6);
    ledger.seal_round();
    // This one is fresh enough on arrival, and the publication makes it stale.
    assert_eq!(ledger.record_upload(8, 1).status, UploadStatus::Pending);
    assert!(!ledger.store.is_round_settled(1).unwrap());
    ledger.publish_version(103.0);
    ledger.record_upload(9, 1);

    assert_eq!([7, 8, 9].map(|site| ledger.get_outcome(site, 1)), [Some(Ok(3)), Some(Err(Stale)), Some(Err(Stale))]);
    assert_eq!([1, 2].map(|round| ledger.store.is_round_settled(round).unwrap()), [true, false]);
}

#[test]
fn upload_with_a_false_base_or_a_defect_is_recorded_as_rejected() {
    let mut ledger = Harness::with_open_round(5);
    ledger.complete_round(2..5, 101.0);
    let wrong_hash = UploadHeader { base_hash: hash_text("fork"), ..ledger.create_header(0, 2) };
    let later_base = UploadHeader { round: 1, ..ledger.create_header(0, 2) };
    assert_eq!([wrong_hash, later_base].map(|header| ledger.record_header(header).reason), [Some(Malformed); 2]);

    let blob = Blob { holders: Vec::new(), ..create_blob("NaN") };
    ledger.apply_valid(Command::RecordUpload {
        header: ledger.create_header(1, 2),
        blob,
        defect: Some(NonFinite.into()),
        now_ms: 0,
    });
    assert_eq!(ledger.get_outcome(1, 2), Some(Err(NonFinite)));
    assert_eq!(ledger.get_last_round().reported_count, 0);
}

#[test]
fn round_seals_at_60_percent_but_not_at_59() {
    let mut ledger = Harness::with_open_round(100);
    ledger.record_uploads(0..59);
    assert_eq!(ledger.apply_invalid(ledger.create_seal()), CommandError::NoQuorum { actual: 59, required: 60 });
    ledger.record_uploads([59]);
    ledger.seal_round();
    assert_eq!([0, 1, 2, 3, 120, 121].map(compute_quorum_size), [1, 1, 2, 2, 72, 73]);
}

#[test]
fn timeout_loses_to_the_upload_that_completes_the_quorum() {
    let mut ledger = Harness::with_open_round(5);
    ledger.record_uploads(0..2);
    let timeout = ledger.create_refusal(RefusalReason::NoQuorum);
    ledger.record_uploads([2]);
    ledger.assert_outdated(timeout.clone());
    ledger.seal_round();
    ledger.assert_outdated(timeout);
}

#[test]
fn timeout_keeps_the_uploads_pending_for_the_next_round() {
    let mut ledger = Harness::with_open_round(5);
    ledger.record_uploads(0..2);
    ledger.apply_valid(ledger.create_refusal(RefusalReason::NoQuorum));
    ledger.open_round();
    ledger.complete_round([2], 101.0);
    assert_eq!([ledger.get_outcome(0, 1), ledger.get_outcome(2, 2)], [Some(Ok(1)); 2]);
}

#[test]
fn two_leaders_merge_one_round_and_only_the_first_publishes() {
    let mut ledger = Harness::with_open_round(5);
    ledger.record_uploads(0..3);
    ledger.seal_round();
    let [first, second] = [101.0, 102.0].map(|score| Command::Publish(ledger.create_publication(score)));
    let refusal = ledger.create_refusal(RefusalReason::CheckFailed);

    let response = ledger.apply_valid(first.clone());
    ledger.assert_outdated(second);
    ledger.assert_outdated(refusal);
    assert_eq!(ledger.apply_valid(first), response);
    assert_eq!(ledger.get_state().latest_version, Some(1));
}

#[test]
fn paused_leader_cannot_publish_a_round_that_its_successor_refused() {
    let mut ledger = Harness::with_open_round(5);
    ledger.record_uploads(0..3);
    ledger.seal_round();
    let publication = Command::Publish(ledger.create_publication(101.0));
    ledger.apply_valid(ledger.create_refusal(RefusalReason::CheckFailed));
    ledger.open_round();
    ledger.record_uploads(0..3);
    ledger.seal_round();

    ledger.assert_outdated(publication);
    assert_eq!([ledger.get_outcome(0, 1), ledger.get_outcome(0, 2)], [Some(Err(RoundRefused)), None]);
}

#[test]
fn publication_must_partition_the_sealed_uploads_and_keep_a_quorum() {
    let mut ledger = Harness::with_open_round(5);
    ledger.record_uploads(0..4);
    ledger.seal_round();
    let valid = ledger.create_publication(101.0);
    let create_split = |used: &[usize], rejected: &[usize]| {
        Command::Publish(Publication {
            used: used.iter().map(|&site| (get_site_id(site), Evidence::default())).collect(),
            rejected: rejected.iter().map(|&site| (get_site_id(site), BytesLost.into())).collect(),
            ..valid.clone()
        })
    };
    ledger.assert_outdated(create_split(&[0, 1, 2], &[]));
    ledger.assert_outdated(create_split(&[0, 1, 2, 4], &[3]));
    ledger.assert_outdated(Command::Publish(Publication { parent_hash: hash_text("fork"), ..valid.clone() }));
    ledger.assert_outdated(Command::Publish(Publication { check_id: "other".into(), ..valid.clone() }));
    assert!(matches!(ledger.apply_invalid(create_split(&[0, 1, 1], &[2, 3])), CommandError::InvalidArgument(_)));
    assert_eq!(ledger.apply_invalid(create_split(&[0, 1], &[2, 3])), CommandError::NoQuorum { actual: 2, required: 3 });

    ledger.apply_valid(create_split(&[3, 0, 1], &[2]));
    let sites: Vec<_> =
        ledger.store.get_upload_list(1).unwrap().unwrap().into_iter().map(|upload| upload.site).collect();
    assert_eq!(sites, [0, 1, 3].map(get_site_id));
    assert_eq!(ledger.get_outcome(2, 1), Some(Err(BytesLost)));
}

#[test]
fn site_revoked_during_the_merge_forces_a_new_merge() {
    let mut ledger = Harness::with_open_round(5);
    ledger.record_uploads(0..4);
    ledger.seal_round();
    let publication = Command::Publish(ledger.create_publication(101.0));
    ledger.set_site_status(0, SiteStatus::Revoked);

    ledger.assert_outdated(publication);
    ledger.publish_version(101.0);
    assert_eq!([ledger.get_outcome(0, 1), ledger.get_outcome(1, 1)], [Some(Err(SiteRevoked)), Some(Ok(1))]);
}

#[test]
fn site_that_joins_during_a_round_does_not_count_towards_its_quorum() {
    let mut ledger = Harness::with_open_round(5);
    ledger.apply_valid(Command::RegisterSites { sites: vec![get_site_id(5)] });
    ledger.record_uploads([0, 1, 5]);
    assert_eq!(ledger.apply_invalid(ledger.create_seal()), CommandError::NoQuorum { actual: 2, required: 3 });

    ledger.complete_round([2], 101.0);
    let round = ledger.get_last_round();
    assert_eq!((round.active_site_count, round.quorum_size, round.reported_count), (6, 4, 1));
}

#[test]
fn cancellation_resolves_sealed_waiting_and_later_uploads() {
    let mut ledger = Harness::with_open_round(10);
    ledger.record_uploads(0..6);
    ledger.seal_round();
    ledger.record_upload(6, 1);
    let publication = Command::Publish(ledger.create_publication(101.0));
    ledger.finish_run(RunStatus::Cancelled);
    ledger.record_upload(7, 1);
    ledger.start_run("task", 5);
    ledger.open_round();
    ledger.record_upload(8, 1);

    ledger.assert_outdated(publication);
    assert_eq!([0, 6, 7, 8].map(|site| ledger.get_outcome(site, 1)), [Some(Err(RunFinished)); 4]);
    assert_eq!(ledger.store.list_blobs(BlobKind::Upload, None, 10).unwrap(), []);
}
