//! Lost and corrupt copies, membership changes, and deletion.

use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, io};

use bytes::Bytes;
use pessimist_ledger::RoundStatus;
use pessimist_protocol::wire::PageQuery;
use pessimist_protocol::{Client, ClientOptions};
use pessimist_types::{Hash, RejectionReason};

use crate::harness::{Cluster, get_site_id, has_content, wait_until};

async fn list_model_hashes(cluster: &Cluster) -> Vec<Hash> {
    let versions = cluster.administrator.list_versions(PageQuery::default()).await.unwrap();
    versions.into_iter().map(|version| version.manifest.model_hash).collect()
}

async fn wait_for_models(cluster: &Cluster, node_index: usize, hashes: &[Hash]) {
    let has_models = || hashes.iter().all(|hash| has_content(cluster.get_model_path(node_index, *hash), *hash));
    wait_until("the node has every model", async || has_models().then_some(())).await;
}

#[tokio::test]
async fn every_replica_gets_every_version_and_repairs_corrupt_files() {
    let mut cluster = Cluster::start_with_sites(3).await;
    cluster.start_run(2).await;
    cluster.complete_round(1).await;
    let upload = cluster.send_upload(0, &cluster.wait_until_opened(2).await).await;
    let hashes = list_model_hashes(&cluster).await;
    for node_index in 0..3 {
        wait_for_models(&cluster, node_index, &hashes).await;
    }

    let holder = cluster.list_holders(&upload)[0];
    cluster.stop_node(holder);
    fs::write(cluster.get_upload_path(holder, &upload), "corrupt").unwrap();
    fs::write(cluster.get_model_path(holder, hashes[0]), "corrupt").unwrap();
    fs::remove_file(cluster.get_model_path(holder, hashes[1])).unwrap();
    cluster.start_node(holder);
    let model =
        cluster.call_available_node(&cluster.sites[0], holder, "GET", "/v1/versions/0/model", Bytes::new()).await;
    assert_eq!(Hash::digest_bytes(&model.unwrap()), hashes[0]);
    wait_for_models(&cluster, holder, &hashes).await;
    wait_until("the upload is repaired", async || cluster.list_holders(&upload).contains(&holder).then_some(())).await;
}

#[tokio::test]
async fn model_that_is_served_from_memory_is_repaired_on_the_disk() {
    let cluster = Cluster::start_with_sites(1).await;
    cluster.start_run(2).await;
    cluster.complete_round(1).await;
    let hashes = list_model_hashes(&cluster).await;
    wait_for_models(&cluster, 0, &hashes).await;
    let download_model = async || {
        let model =
            cluster.call_available_node(&cluster.sites[0], 0, "GET", "/v1/versions/0/model", Bytes::new()).await;
        assert_eq!(Hash::digest_bytes(&model.unwrap()), hashes[0]);
    };
    download_model().await;
    // A read at offset 0 of this file fails with EIO, like one of a bad sector.
    let make_unreadable = |path| fs::remove_file(&path).and_then(|()| symlink("/proc/self/mem", path));
    let damages: [fn(PathBuf) -> io::Result<()>; 3] =
        [|path| fs::write(path, "corrupt"), fs::remove_file, make_unreadable];
    for damage_file in damages {
        damage_file(cluster.get_model_path(0, hashes[0])).unwrap();
        download_model().await;
        wait_for_models(&cluster, 0, &hashes).await;
    }
}

#[tokio::test]
async fn wiped_replica_has_its_copies_before_it_serves_again() {
    let mut cluster = Cluster::start_with_sites(3).await;
    cluster.start_run(2).await;
    cluster.complete_round(1).await;
    let upload = cluster.send_upload(0, &cluster.wait_until_opened(2).await).await;
    let holders = cluster.list_holders(&upload);
    cluster.stop_node(holders[0]);
    fs::remove_dir_all(&cluster.configs[holders[0]].data_directory).unwrap();
    cluster.start_node(holders[0]);
    cluster.wait_until_ready(holders[0]).await;
    assert!(cluster.list_holders(&upload).len() >= 2);
    for hash in list_model_hashes(&cluster).await {
        assert!(has_content(cluster.get_model_path(holders[0], hash), hash));
    }

    cluster.stop_node(holders[1]);
    assert_eq!(cluster.complete_round(2).await.version, Some(2));
    assert_eq!(cluster.administrator.get_upload(&get_site_id(0), 2).await.unwrap().version, Some(2));
}

#[tokio::test]
async fn copies_move_off_a_removed_node_and_off_an_unreachable_one() {
    let mut cluster = Cluster::start_with(3, 2, 3, |_| {}).await;
    cluster.start_run(1).await;
    let round = cluster.wait_until_opened(1).await;
    let bytes = cluster.create_tensors(0, &round).await.to_bytes();
    let path = format!("/v1/sites/site 0/uploads/1?hash={}&size_bytes={}", Hash::digest_bytes(&bytes), bytes.len());
    let reply = cluster.call_available_node(&cluster.sites[0], 4, "PUT", &path, bytes.into()).await.unwrap();
    let upload = serde_json::from_slice(&reply).unwrap();
    let count_holders = |cluster: &Cluster, excluded: &[usize]| {
        cluster.list_holders(&upload).iter().filter(|holder| !excluded.contains(holder)).count()
    };

    cluster.administrator.remove_node("node-4").await.unwrap();
    assert!(count_holders(&cluster, &[4]) >= 2);
    cluster.stop_node(4);
    let stopped = cluster.list_holders(&upload)[0];
    cluster.stop_node(stopped);
    wait_until("the copy is replaced", async || (count_holders(&cluster, &[4, stopped]) >= 2).then_some(())).await;
    assert_eq!(cluster.complete_round(1).await.status, RoundStatus::Published);
}

#[tokio::test]
async fn upload_without_any_copy_is_rejected_as_lost() {
    let mut cluster = Cluster::start_with(1, 0, 3, |_| {}).await;
    cluster.start_run(1).await;
    let upload = cluster.send_upload(0, &cluster.wait_until_opened(1).await).await;
    cluster.stop_node(0);
    fs::write(cluster.get_upload_path(0, &upload), "corrupt").unwrap();
    cluster.start_node(0);

    let round = cluster.wait_until_opened(1).await;
    cluster.send_upload(1, &round).await;
    assert_eq!(cluster.wait_until_rejected(0, 1).await, RejectionReason::BytesLost);
    cluster.send_upload(2, &round).await;
    assert_eq!(cluster.wait_until_closed(1).await.status, RoundStatus::Published);
}

#[tokio::test]
async fn round_of_a_cluster_with_an_archive_ends_when_an_upload_of_its_quorum_is_lost() {
    let directory = tempfile::tempdir().unwrap();
    let url = format!("file://{}", directory.path().display());
    let mut cluster = Cluster::start_with(1, 0, 3, |config| config.initial_archive = url.parse().ok()).await;
    let address = cluster.configs[0].get_own_node().unwrap().api_address.clone();
    wait_until("it is attached", async || cluster.administrator.get_node_health(&address).await.ok()?.archive).await;
    cluster.start_run(1).await;
    let round = cluster.wait_until_opened(1).await;
    let upload = cluster.send_upload(0, &round).await;
    cluster.stop_node(0);
    fs::write(cluster.get_upload_path(0, &upload), "corrupt").unwrap();
    cluster.start_node(0);
    cluster.send_upload(1, &round).await;
    assert_eq!(cluster.wait_until_closed(1).await.detail.unwrap(), "an upload of its quorum was lost");
}

#[tokio::test]
async fn sweep_deletes_settled_rounds_and_keeps_pending_uploads() {
    let cluster = Cluster::start_with(3, 0, 3, |config| config.storage.upload_retention_bytes = 0).await;
    let run = cluster.start_run(1).await;
    let resolved = cluster.send_upload(0, &cluster.wait_until_opened(1).await).await;
    cluster.administrator.cancel_run(run.run).await.unwrap();
    cluster.start_run(1).await;
    let pending = cluster.send_upload(0, &cluster.wait_until_opened(2).await).await;

    wait_until("the resolved upload is deleted", async || cluster.list_holders(&resolved).is_empty().then_some(()))
        .await;
    assert!(cluster.list_holders(&pending).len() >= 2);
    assert_eq!(cluster.complete_round(2).await.status, RoundStatus::Published);
}

#[tokio::test]
async fn sweep_skips_an_unreadable_round_directory() {
    let cluster = Cluster::start_with(1, 0, 3, |config| config.storage.upload_retention_bytes = 0).await;
    // Unlike a directory's mode, a link to itself also stops root.
    symlink("0", cluster.configs[0].data_directory.join("blobs/uploads/0")).unwrap();
    let run = cluster.start_run(1).await;
    let resolved = cluster.send_upload(0, &cluster.wait_until_opened(1).await).await;
    cluster.administrator.cancel_run(run.run).await.unwrap();
    wait_until("the resolved upload is deleted", async || cluster.list_holders(&resolved).is_empty().then_some(()))
        .await;
}

#[tokio::test]
async fn sweep_deletes_the_resolved_uploads_of_a_round_that_still_takes_late_ones() {
    let cluster = Cluster::start_with(1, 0, 5, |config| config.storage.upload_retention_bytes = 0).await;
    cluster.start_run(2).await;
    let round = cluster.wait_until_opened(1).await;
    cluster.set_check_behavior("echo 0");
    assert_eq!(cluster.complete_round(1).await.status, RoundStatus::Refused);
    let late = cluster.send_upload(4, &round).await;
    let resolved = cluster.administrator.get_upload(&get_site_id(0), 1).await.unwrap();

    wait_until("the resolved upload is deleted", async || cluster.list_holders(&resolved).is_empty().then_some(()))
        .await;
    assert_eq!(cluster.list_holders(&late), [0]);
}

#[tokio::test]
async fn model_that_the_running_majority_has_lost_is_no_download_outage() {
    let mut cluster = Cluster::start_with_sites(1).await;
    let run = cluster.start_run(1).await.run;
    cluster.complete_round(1).await;
    cluster.wait_until_finished(run).await;
    let manifest = cluster.administrator.get_status().await.unwrap().latest_version.unwrap().manifest;
    for index in 0..3 {
        wait_for_models(&cluster, index, &[manifest.model_hash]).await;
    }
    (0..3).for_each(|index| cluster.stop_node(index));
    let options = ClientOptions { retry_timeout: Duration::ZERO, ..ClientOptions::default() };
    let client = Client::new(cluster.administrator.get_credentials().clone(), options).unwrap();
    assert!(client.download_model(&manifest).await.unwrap_err().is_download_outage());

    for index in 0..2 {
        fs::write(cluster.get_model_path(index, manifest.model_hash), "corrupt").unwrap();
        cluster.start_node(index);
    }
    // The first replies can report an election.
    let error = wait_until("a replica reports the missing copy", async || {
        client.download_model(&manifest).await.err().filter(|error| error.to_string().contains("no valid copy"))
    })
    .await;
    assert!(!error.is_download_outage(), "{error}");
}
