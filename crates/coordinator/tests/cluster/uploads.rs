//! The upload path: receipts, copies, defects, resumption and full disks.

use bytes::Bytes;
use futures::future::join_all;
use pessimist_ledger::RoundStatus;
use pessimist_protocol::wire::{ApiError, ErrorCode, PollRequest, TransferStatus};
use pessimist_types::{Hash, RejectionReason, SiteHealth, Upload, UploadStatus};

use crate::harness::{Cluster, get_site_id};

pub fn format_upload_path(site_index: usize, round: u64, bytes: &[u8]) -> String {
    format!(
        "/v1/sites/{}/uploads/{round}?hash={}&size_bytes={}",
        get_site_id(site_index),
        Hash::digest_bytes(bytes),
        bytes.len()
    )
}

pub async fn put_upload(
    cluster: &Cluster,
    node_index: usize,
    site_index: usize,
    path: &str,
    body: &[u8],
) -> Result<Upload, ApiError> {
    let reply = cluster
        .call_available_node(&cluster.sites[site_index], node_index, "PUT", path, Bytes::copy_from_slice(body))
        .await;
    Ok(serde_json::from_slice(&reply?).unwrap())
}

#[tokio::test]
async fn same_upload_gets_one_receipt_on_every_node_and_other_bytes_conflict() {
    let cluster = Cluster::start_with_sites(5).await;
    cluster.start_run(1).await;
    let round = cluster.wait_until_opened(1).await;
    let bytes = cluster.create_tensors(0, &round).await.to_bytes();
    let path = format_upload_path(0, 1, &bytes);
    let replies = join_all([0, 0, 1, 2].map(|node_index| put_upload(&cluster, node_index, 0, &path, &bytes))).await;
    let upload = replies[0].clone().unwrap();
    assert!(replies.iter().all(|reply| reply.as_ref() == Ok(&upload)));
    assert_eq!(upload.status, UploadStatus::Pending);
    assert!(cluster.list_holders(&upload).len() >= 2);

    let error = put_upload(&cluster, 1, 0, &format_upload_path(0, 1, b"other"), b"other").await.unwrap_err();
    assert_eq!((error.code, error.upload), (ErrorCode::UploadConflict, Some(Box::new(upload))));
}

#[tokio::test]
async fn conflicting_uploads_beyond_the_limit_of_a_site_are_not_stored() {
    let cluster = Cluster::start_with_sites(5).await;
    cluster.start_run(1).await;
    let round = cluster.wait_until_opened(1).await;
    let mut tensors = cluster.create_tensors(0, &round).await;
    let create_request = |index: usize| {
        tensors.metadata.insert("attempt".into(), index.to_string());
        let bytes = tensors.to_bytes();
        (format_upload_path(0, 1, &bytes), bytes)
    };
    let requests: Vec<_> = (0..32).map(create_request).collect();
    let replies = join_all(requests.iter().map(|(path, bytes)| put_upload(&cluster, 0, 0, path, bytes))).await;
    assert_eq!(replies.iter().flatten().count(), 1);
    assert!(
        replies.iter().filter_map(|reply| reply.as_ref().err()).all(|error| error.code == ErrorCode::UploadConflict)
    );

    let mut upload = replies.into_iter().flatten().next().unwrap();
    let is_stored = |(_, bytes): &&(String, Vec<u8>)| {
        upload.receipt.hash = Hash::digest_bytes(bytes);
        !cluster.list_holders(&upload).is_empty()
    };
    let stored_count = requests.iter().filter(is_stored).count();
    assert!((1..=4).contains(&stored_count), "{stored_count} files are stored");
}

#[tokio::test]
async fn defective_uploads_are_recorded_with_their_reason() {
    let cluster = Cluster::start_with_sites(6).await;
    cluster.start_run(1).await;
    let round = cluster.wait_until_opened(1).await;
    let mut truncated = cluster.create_tensors(0, &round).await.to_bytes();
    truncated.truncate(truncated.len() - 4);
    let mut non_finite = cluster.create_tensors(1, &round).await.to_bytes();
    non_finite.last_chunk_mut::<4>().unwrap().copy_from_slice(&f32::NAN.to_le_bytes());
    let mut extra_tensor = cluster.create_tensors(2, &round).await;
    extra_tensor.insert_vector("rows", vec![1.0]);
    let mut wrong_base = cluster.create_tensors(3, &round).await;
    wrong_base.metadata.insert("base_hash".into(), Hash::digest_bytes(b"other").to_string());
    let mut other_learner = cluster.create_tensors(5, &round).await;
    other_learner.metadata.insert("learner_version".into(), "99".into());
    let cases = [
        (truncated, RejectionReason::Malformed),
        (non_finite, RejectionReason::NonFinite),
        (extra_tensor.to_bytes(), RejectionReason::Malformed),
        (wrong_base.to_bytes(), RejectionReason::Malformed),
        (Vec::new(), RejectionReason::Malformed),
        (other_learner.to_bytes(), RejectionReason::WrongLearnerVersion),
    ];
    for (site_index, (bytes, expected_reason)) in cases.into_iter().enumerate() {
        let upload =
            put_upload(&cluster, 0, site_index, &format_upload_path(site_index, 1, &bytes), &bytes).await.unwrap();
        assert_eq!((upload.status, upload.reason), (UploadStatus::Rejected, Some(expected_reason)));
        assert!(upload.detail.is_some());
    }
}

#[tokio::test]
async fn agent_before_release_0_4_0_is_reported_as_outdated() {
    let cluster = Cluster::start_with(1, 0, 2, |_| {}).await;
    for (site, version) in cluster.sites.iter().zip(["0.3.0", env!("CARGO_PKG_VERSION")]) {
        let health = SiteHealth { agent_version: version.into(), ..SiteHealth::default() };
        site.poll_cluster(&PollRequest { health, ..PollRequest::default() }).await.unwrap();
    }
    let reports = cluster.administrator.list_sites().await.unwrap();
    let problems: Vec<_> = reports.into_iter().map(|report| report.health.unwrap().problem).collect();
    assert!(matches!(&problems[..], [Some(problem), None] if problem.starts_with("must upgrade")), "{problems:?}");
}

#[tokio::test]
async fn malformed_upload_keeps_its_reason_after_the_run_ends() {
    let cluster = Cluster::start_with_sites(1).await;
    let run = cluster.start_run(1).await;
    cluster.wait_until_opened(1).await;
    cluster.administrator.cancel_run(run.run).await.unwrap();
    let upload = put_upload(&cluster, 0, 0, &format_upload_path(0, 1, b"text"), b"text").await.unwrap();
    assert_eq!(upload.reason, Some(RejectionReason::Malformed));
}

#[tokio::test]
async fn upload_with_a_wrong_layout_is_malformed_after_a_cancellation() {
    let cluster = Cluster::start_with_sites(1).await;
    let run = cluster.start_run(1).await;
    let mut tensors = cluster.create_tensors(0, &cluster.wait_until_opened(1).await).await;
    tensors.insert_vector("rows", vec![1.0]);
    tensors.metadata.remove("learner_version");
    cluster.administrator.cancel_run(run.run).await.unwrap();
    let bytes = tensors.to_bytes();
    let upload = put_upload(&cluster, 0, 0, &format_upload_path(0, 1, &bytes), &bytes).await.unwrap();
    assert_eq!(upload.reason, Some(RejectionReason::Malformed));
}

#[tokio::test]
async fn upload_that_overflows_in_scoring_is_rejected_and_does_not_count_toward_the_seal() {
    let cluster = Cluster::start_with_sites(3).await;
    cluster.start_run(1).await;
    let round = cluster.wait_until_opened(1).await;
    let mut tensors = cluster.create_tensors(0, &round).await;
    for (name, tensor) in tensors.get_tensors().clone() {
        tensors.insert_tensor(name, tensor.get_shape(), vec![1e38; tensor.get_values().len()]);
    }
    cluster.sites[0].send_upload(&get_site_id(0), 1, tensors.to_bytes().into(), false).await.unwrap();
    cluster.send_upload(1, &round).await;
    assert_eq!(cluster.wait_until_rejected(0, 1).await, RejectionReason::NonFinite);

    cluster.send_upload(2, &round).await;
    assert_eq!(cluster.wait_until_closed(1).await.status, RoundStatus::Published);
    assert_eq!(cluster.administrator.get_upload(&get_site_id(1), 1).await.unwrap().version, Some(1));
}

#[tokio::test]
async fn failed_requests_record_nothing_and_a_partial_body_resumes() {
    let cluster = Cluster::start_with_sites(5).await;
    cluster.start_run(1).await;
    let round = cluster.wait_until_opened(1).await;
    let bytes = cluster.create_tensors(0, &round).await.to_bytes();
    let path = format_upload_path(0, 1, &bytes);
    let other_site = cluster.create_tensors(1, &round).await.to_bytes();
    let other_round = cluster.create_tensors(0, &pessimist_ledger::Round { round: 9, ..round }).await.to_bytes();
    let oversized = vec![0; 20 << 20];
    for (path, body, expected_code) in [
        (format_upload_path(0, 2, &bytes), &bytes[..], ErrorCode::Conflict),
        (format_upload_path(0, 1, &oversized), &oversized, ErrorCode::TooLarge),
        (path.clone(), &oversized, ErrorCode::TooLarge),
        (path.clone(), &other_site, ErrorCode::TransferFailed),
        (format!("{path}&offset=5"), &bytes[5..], ErrorCode::TransferFailed),
        (format_upload_path(1, 1, &other_site), &other_site, ErrorCode::Forbidden),
        (format_upload_path(0, 1, &other_site), &other_site, ErrorCode::Forbidden),
        (format_upload_path(0, 1, &other_round), &other_round, ErrorCode::InvalidRequest),
        ("/v1/sites/site 0/uploads/1?hash=x&size_bytes=1".into(), &bytes, ErrorCode::InvalidRequest),
        (path.clone(), &bytes[..1000], ErrorCode::TransferFailed),
    ] {
        assert_eq!(put_upload(&cluster, 0, 0, &path, body).await.unwrap_err().code, expected_code, "{path}");
    }

    let transfer_path = format!("/v1/sites/site 0/uploads/1/transfer?hash={}", Hash::digest_bytes(&bytes));
    let reply = cluster.call_available_node(&cluster.sites[0], 0, "GET", &transfer_path, Bytes::new()).await.unwrap();
    assert_eq!(
        serde_json::from_slice::<TransferStatus>(&reply).unwrap(),
        TransferStatus { received_bytes: 1000, upload: None }
    );
    let upload = put_upload(&cluster, 0, 0, &format!("{path}&offset=1000"), &bytes[1000..]).await.unwrap();
    assert_eq!(upload.status, UploadStatus::Pending);
    assert!(cluster.list_holders(&upload).len() >= 2);
}

#[tokio::test]
async fn upload_avoids_a_full_disk_and_is_not_acknowledged_without_enough_copies() {
    let fill_disk = |config: &mut pessimist_coordinator::CoordinatorConfig| {
        if config.name == "node-2" {
            config.storage.reserved_bytes = u64::MAX / 2;
        }
    };
    let mut cluster = Cluster::start_with(3, 0, 5, fill_disk).await;
    cluster.start_run(1).await;
    let round = cluster.wait_until_opened(1).await;
    assert_eq!(cluster.list_holders(&cluster.send_upload(0, &round).await), [0, 1]);

    cluster.stop_node(1);
    let bytes = cluster.create_tensors(1, &round).await.to_bytes();
    for node_index in [0, 2] {
        let result = put_upload(&cluster, node_index, 1, &format_upload_path(1, 1, &bytes), &bytes).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::DiskFull);
    }
    assert_eq!(cluster.administrator.list_round_uploads(1).await.unwrap().len(), 1);
}

#[tokio::test]
async fn workers_take_store_and_score_uploads() {
    let cluster = Cluster::start_with(1, 2, 3, |_| {}).await;
    cluster.start_run(1).await;
    let round = cluster.wait_until_opened(1).await;
    for (site_index, node_index) in [(0, 1), (1, 2)] {
        let bytes = cluster.create_tensors(site_index, &round).await.to_bytes();
        let upload =
            put_upload(&cluster, node_index, site_index, &format_upload_path(site_index, 1, &bytes), &bytes).await;
        assert!(cluster.list_holders(&upload.unwrap()).contains(&node_index));
    }
    assert_eq!(cluster.wait_until_closed(1).await.status, RoundStatus::Published);
    let metrics = cluster.call_node(&cluster.administrator, 2, "GET", "/metrics", Bytes::new()).await.unwrap();
    assert!(String::from_utf8_lossy(&metrics).contains("pessimist_scoring_seconds_count 1\n"));
}
