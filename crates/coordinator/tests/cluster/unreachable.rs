//! Pending uploads whose holders do not answer or leave the cluster.

use std::fs;
use std::path::Path;
use std::time::Duration;

use pessimist_ledger::{Round, RoundStatus, RunStatus};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::AddNodeRequest;
use pessimist_types::{Hash, RejectionReason, Upload, UploadStatus};

use crate::harness::{Cluster, get_site_id, wait_until};

const REPLICA_COUNT: usize = 3;
const FIRST_WORKER: usize = REPLICA_COUNT;

async fn send_upload_to(cluster: &Cluster, node_index: usize, site_index: usize, round: &Round) -> Upload {
    let bytes = cluster.create_tensors(site_index, round).await.to_bytes();
    let (site, hash) = (get_site_id(site_index), Hash::digest_bytes(&bytes));
    let path = format!("/v1/sites/{site}/uploads/{}?hash={hash}&size_bytes={}", round.round, bytes.len());
    let reply = cluster.call_available_node(&cluster.sites[site_index], node_index, "PUT", &path, bytes.into()).await;
    serde_json::from_slice(&reply.unwrap()).unwrap()
}

async fn get_status(cluster: &Cluster, upload: &Upload) -> UploadStatus {
    cluster.administrator.get_upload(&upload.receipt.site, upload.receipt.round).await.unwrap().status
}

/// Restarts the replicas, which discards the scores in their memory, and calls `edit_disks` while all nodes are down.
fn restart_without_workers(cluster: &mut Cluster, edit_disks: impl FnOnce(&Cluster)) {
    (0..cluster.configs.len()).for_each(|index| cluster.stop_node(index));
    edit_disks(cluster);
    (0..REPLICA_COUNT).for_each(|index| cluster.start_node(index));
}

/// Completes the quorum of round 1 with an upload whose only copy is on the stopped worker, and returns that upload.
async fn reach_quorum_with_unreachable_upload(cluster: &mut Cluster) -> Upload {
    let round = cluster.wait_until_opened(1).await;
    // With three replicas up, their copies can be complete before the worker's, which is then no holder.
    cluster.stop_node(REPLICA_COUNT - 1);
    let upload = send_upload_to(cluster, FIRST_WORKER, 0, &round).await;
    restart_without_workers(cluster, |cluster| {
        let replicas = cluster.list_holders(&upload).into_iter().filter(|&holder| holder < REPLICA_COUNT);
        replicas.for_each(|holder| fs::remove_file(cluster.get_upload_path(holder, &upload)).unwrap());
    });
    cluster.send_upload(1, &round).await;
    upload
}

#[tokio::test]
async fn round_merges_every_upload_after_all_workers_have_stopped() {
    let mut cluster = Cluster::start_with(REPLICA_COUNT, 3, 20, |_| {}).await;
    cluster.start_run(1).await;
    let (round, mut uploads) = (cluster.wait_until_opened(1).await, Vec::new());
    for site_index in 0..round.quorum_size as usize - 1 {
        let upload = send_upload_to(&cluster, FIRST_WORKER + site_index % 3, site_index, &round).await;
        let holders = cluster.list_holders(&upload);
        assert!(holders.len() >= 2 && holders[0] < REPLICA_COUNT, "the holders are {holders:?}");
        uploads.push(upload);
    }
    restart_without_workers(&mut cluster, |_| {});
    assert_eq!(cluster.complete_round(1).await.status, RoundStatus::Published);
    for upload in uploads {
        assert_eq!(get_status(&cluster, &upload).await, UploadStatus::Merged);
    }
}

#[tokio::test]
async fn worker_beside_a_sole_replica_stores_a_copy_on_both() {
    let cluster = Cluster::start_with(1, 1, 3, |_| {}).await;
    cluster.start_run(1).await;
    let upload = send_upload_to(&cluster, 1, 0, &cluster.wait_until_opened(1).await).await;
    assert_eq!(cluster.list_holders(&upload), [0, 1]);
}

#[tokio::test]
async fn upload_stays_pending_until_its_unreachable_holder_returns() {
    let mut cluster = Cluster::start_with(REPLICA_COUNT, 1, 3, |_| {}).await;
    cluster.start_run(1).await;
    let upload = reach_quorum_with_unreachable_upload(&mut cluster).await;
    // This outlasts every timeout of a transfer.
    tokio::time::sleep(Duration::from_secs(70)).await;
    assert_eq!(get_status(&cluster, &upload).await, UploadStatus::Pending);
    cluster.start_node(FIRST_WORKER);
    assert_eq!(cluster.wait_until_closed(1).await.status, RoundStatus::Published);
    assert_eq!(get_status(&cluster, &upload).await, UploadStatus::Merged);
}

#[tokio::test]
async fn archive_gives_up_no_upload_of_a_worker_because_an_unrelated_replica_is_down() {
    let directory = tempfile::tempdir().unwrap();
    let archive = format!("file://{}", directory.path().display()).parse().ok();
    let mut cluster =
        Cluster::start_with(REPLICA_COUNT, 1, 3, |config| config.initial_archive.clone_from(&archive)).await;
    let address = cluster.get_address(0).to_owned();
    wait_until("it is attached", async || cluster.administrator.get_node_health(&address).await.ok()?.archive).await;
    cluster.start_run(1).await;
    let upload = reach_quorum_with_unreachable_upload(&mut cluster).await;
    cluster.stop_node(REPLICA_COUNT - 1);
    // This outlasts the 15 s after which a round continues without the copies of a stopped replica.
    tokio::time::sleep(Duration::from_secs(30)).await;
    assert_eq!(get_status(&cluster, &upload).await, UploadStatus::Pending);
}

#[tokio::test]
async fn run_ends_at_its_finish_time_while_a_holder_is_unreachable() {
    let mut cluster = Cluster::start_with(REPLICA_COUNT, 1, 3, |_| {}).await;
    let finish_by_ms = Some(get_now_ms() + 45_000);
    let run = cluster.administrator.start_run(Cluster::create_run_parameters(1), finish_by_ms).await.unwrap();
    reach_quorum_with_unreachable_upload(&mut cluster).await;
    assert_eq!(cluster.wait_until_finished(run.run).await.status, RunStatus::DeadlineReached);
    assert_eq!(cluster.wait_until_rejected(0, 1).await, RejectionReason::RunFinished);
}

#[tokio::test]
async fn upload_that_its_holders_have_lost_is_rejected_although_another_node_is_unreachable() {
    let mut cluster = Cluster::start_with(REPLICA_COUNT, 1, 3, |_| {}).await;
    cluster.stop_node(FIRST_WORKER);
    cluster.start_run(1).await;
    let round = cluster.wait_until_opened(1).await;
    let upload = cluster.send_upload(0, &round).await;
    restart_without_workers(&mut cluster, |cluster| {
        for holder in cluster.list_holders(&upload) {
            fs::remove_file(cluster.get_upload_path(holder, &upload)).unwrap();
        }
    });
    cluster.send_upload(1, &round).await;
    assert_eq!(cluster.wait_until_rejected(0, 1).await, RejectionReason::BytesLost);
}

#[tokio::test]
async fn uploads_move_off_a_worker_before_an_admission_replaces_it() {
    let cluster = Cluster::start_with(REPLICA_COUNT, 1, 3, |_| {}).await;
    cluster.start_run(1).await;
    let upload = send_upload_to(&cluster, FIRST_WORKER, 0, &cluster.wait_until_opened(1).await).await;
    let node = cluster.configs[FIRST_WORKER].get_own_node().unwrap();
    let request = AddNodeRequest {
        standby: false,
        api_address: node.api_address.replace(":91", ":93"),
        raft_address: node.raft_address.replace(":92", ":94"),
        worker: true,
    };
    let is_replaced = async || {
        let nodes = cluster.administrator.get_status().await.unwrap().nodes;
        nodes.iter().all(|member| member.address != node.api_address).then_some(())
    };
    tokio::select! {
        result = cluster.administrator.add_node(&node.name, &request) => panic!("no node runs there, but got {result:?}"),
        () = wait_until("the worker is replaced", is_replaced) => {}
    }
    let holders = cluster.list_holders(&upload);
    assert!(holders.iter().filter(|&&holder| holder < REPLICA_COUNT).count() >= 2, "the holders are {holders:?}");
}

#[tokio::test]
async fn round_merges_every_upload_after_a_worker_and_a_replica_have_stopped() {
    let mut cluster = Cluster::start_with(REPLICA_COUNT, 1, 20, |_| {}).await;
    cluster.start_run(1).await;
    let (round, mut uploads) = (cluster.wait_until_opened(1).await, Vec::new());
    for site_index in 0..round.quorum_size as usize - 1 {
        let upload = send_upload_to(&cluster, site_index % (REPLICA_COUNT + 1), site_index, &round).await;
        let holders = cluster.list_holders(&upload);
        assert!(holders.iter().filter(|&&holder| holder < REPLICA_COUNT).count() >= 2, "the holders are {holders:?}");
        uploads.push(upload);
    }
    restart_without_workers(&mut cluster, |_| {});
    for index in 0..REPLICA_COUNT {
        cluster.wait_until_ready(index).await;
    }
    cluster.stop_node(cluster.find_leader().await);
    assert_eq!(cluster.complete_round(1).await.status, RoundStatus::Published);
    for upload in uploads {
        assert_eq!(get_status(&cluster, &upload).await, UploadStatus::Merged);
    }
}

/// Starts a run whose upload of site 0 has its only copy on the stopped replica 1, beside an archive in `directory`.
async fn start_with_upload_on_stopped_replica(directory: &Path) -> (Cluster, Round, Upload) {
    let archive = format!("file://{}", directory.display()).parse().ok();
    let mut cluster =
        Cluster::start_with(REPLICA_COUNT, 0, 3, |config| config.initial_archive.clone_from(&archive)).await;
    let address = cluster.get_address(0).to_owned();
    wait_until("it is attached", async || cluster.administrator.get_node_health(&address).await.ok()?.archive).await;
    cluster.start_run(2).await;
    let round = cluster.wait_until_opened(1).await;
    cluster.stop_node(2);
    let upload = send_upload_to(&cluster, 0, 0, &round).await;
    [0, 1].into_iter().for_each(|index| cluster.stop_node(index));
    fs::remove_file(cluster.get_upload_path(0, &upload)).unwrap();
    [0, 2].into_iter().for_each(|index| cluster.start_node(index));
    (cluster, round, upload)
}

#[tokio::test]
async fn upload_with_an_intact_copy_on_a_stopped_replica_is_not_lost() {
    let directory = tempfile::tempdir().unwrap();
    let (mut cluster, round, upload) = start_with_upload_on_stopped_replica(directory.path()).await;
    cluster.send_upload(1, &round).await;
    assert_eq!(cluster.wait_until_closed(1).await.status, RoundStatus::Refused);
    assert_eq!(get_status(&cluster, &upload).await, UploadStatus::Pending, "replica 1 has an intact copy");
    cluster.start_node(1);
    assert_eq!(cluster.wait_until_closed(2).await.status, RoundStatus::Published);
    assert_eq!(get_status(&cluster, &upload).await, UploadStatus::Merged);
}

#[tokio::test]
async fn round_publishes_without_an_upload_on_a_stopped_replica_and_the_next_merges_it() {
    let directory = tempfile::tempdir().unwrap();
    let (mut cluster, round, upload) = start_with_upload_on_stopped_replica(directory.path()).await;
    tokio::join!(cluster.send_upload(1, &round), cluster.send_upload(2, &round));
    assert_eq!(cluster.wait_until_closed(1).await.status, RoundStatus::Published);
    assert_eq!(get_status(&cluster, &upload).await, UploadStatus::Pending);
    cluster.start_node(1);
    cluster.send_upload(1, &cluster.wait_until_opened(2).await).await;
    assert_eq!(cluster.wait_until_closed(2).await.status, RoundStatus::Published);
    assert_eq!(get_status(&cluster, &upload).await, UploadStatus::Merged);
}
