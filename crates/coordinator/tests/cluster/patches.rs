//! Uploads and models that travel as patches.

use bytes::Bytes;
use pessimist_protocol::patch::{apply_patch, create_patch, create_tensor_patch};
use pessimist_protocol::wire::ErrorCode;
use pessimist_types::{Hash, UploadStatus};

use crate::harness::{Cluster, get_site_id, wait_until};
use crate::uploads::{format_upload_path, put_upload};

#[tokio::test]
async fn patched_upload_is_stored_whole_and_one_without_its_base_is_sent_again() {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    cluster.start_run(3).await;
    let first_round = cluster.wait_until_opened(1).await;
    cluster.send_upload(0, &first_round).await;
    let second_round = cluster.wait_until_opened(2).await;
    let base = cluster.create_tensors(0, &first_round).await.to_bytes();
    let file = cluster.create_tensors(0, &second_round).await.to_bytes();
    let send_patch = async |base: &[u8], base_round| {
        let path = format!("{}&base_round={base_round}", format_upload_path(0, 2, &file));
        put_upload(&cluster, 0, 0, &path, &create_patch(base, &file).unwrap()).await
    };
    assert_eq!(send_patch(&base, 2).await.unwrap_err().code, ErrorCode::NotFound);
    assert_eq!(send_patch(&[], 1).await.unwrap_err().code, ErrorCode::TransferFailed);
    let upload = send_patch(&base, 1).await.unwrap();
    assert_eq!((upload.receipt.hash, cluster.list_holders(&upload)), (Hash::digest_bytes(&file), vec![0]));

    // The client's base is its upload of round 1.
    let third_round = cluster.wait_until_opened(3).await;
    std::fs::remove_dir_all(cluster.configs[0].data_directory.join("blobs/uploads/1")).unwrap();
    assert_ne!(cluster.send_upload(0, &third_round).await.status, UploadStatus::Rejected);
}

#[tokio::test]
async fn model_is_a_patch_only_against_a_version_in_use() {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    cluster.start_run(4).await;
    for round in 1..=4 {
        cluster.complete_round(round).await;
    }
    let fetch_model = async |version, query: String| {
        let path = format!("/v1/versions/{version}/model?{query}");
        cluster.call_available_node(&cluster.sites[0], 0, "GET", &path, Bytes::new()).await.unwrap()
    };
    let (base, model) = (fetch_model(3, String::new()).await, fetch_model(4, String::new()).await);
    let patch = fetch_model(4, format!("base_hash={}", Hash::digest_bytes(&base))).await;
    let tensor_patch = fetch_model(4, format!("base_hash={}&tensor_patch=true", Hash::digest_bytes(&base))).await;
    // An agent of 0.4.0 reads only the first.
    for (patch, magic) in [(patch, b"PSMPATCH"), (tensor_patch, b"PSMPATC2")] {
        assert!(patch.starts_with(magic));
        assert_eq!(apply_patch(&base, &patch).unwrap(), model);
    }
    let outdated_hash = Hash::digest_bytes(&fetch_model(0, String::new()).await);
    assert_eq!(fetch_model(4, format!("base_hash={outdated_hash}")).await, model);

    for (version, expected) in [(3, base), (4, model)] {
        let manifest = cluster.administrator.get_version(version).await.unwrap().manifest;
        assert_eq!(cluster.sites[0].download_model(&manifest).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn patch_becomes_two_whole_copies_with_or_without_the_second_base() {
    let cluster = Cluster::start_with(3, 0, 1, |_| {}).await;
    cluster.start_run(4).await;
    // The first base is the empty file of round 0.
    let mut base = Vec::new();
    for number in 1..=3 {
        let file = cluster.create_tensors(0, &cluster.wait_until_opened(number).await).await.to_bytes();
        if number == 3 {
            for config in &cluster.configs[1..] {
                std::fs::remove_dir_all(config.data_directory.join("blobs/uploads/2")).ok();
            }
        }
        let path = format!("{}&base_round={}", format_upload_path(0, number, &file), number - 1);
        let upload = put_upload(&cluster, 0, 0, &path, &create_tensor_patch(&base, &file).unwrap()).await;
        assert!(cluster.list_holders(&upload.unwrap()).len() >= 2, "round {number}");
        wait_until("the first node has the next base", async || {
            let upload = cluster.sites[0].get_upload(&get_site_id(0), number).await.ok()?;
            cluster.find_upload_path(0, &upload)
        })
        .await;
        base = file;
    }
    let metrics = cluster.call_available_node(&cluster.administrator, 0, "GET", "/metrics", Bytes::new()).await;
    let metrics = String::from_utf8(metrics.unwrap().into()).unwrap();
    let resent_count = metrics.lines().find_map(|line| line.strip_prefix("pessimist_resent_copies_total "));
    assert_ne!(resent_count.unwrap(), "0");
}
