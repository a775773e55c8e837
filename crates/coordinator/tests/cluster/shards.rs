//! Shards take the sites and their uploads off the replicas.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use pessimist_ledger::RoundStatus;
use pessimist_protocol::wire::{ErrorCode, PollRequest, SiteView};
use pessimist_types::UploadStatus;

use crate::harness::{Cluster, get_site_id, wait_until};
use crate::uploads::{format_upload_path, put_upload};

const REPLICA_COUNT: usize = 3;

async fn start_cluster(replica_count: usize, shard_count: usize, site_count: usize) -> Cluster {
    let cluster = Cluster::start_with(replica_count, shard_count, site_count, |config| {
        config.shard = config.get_own_node().unwrap().worker;
    })
    .await;
    for index in 0..cluster.configs.len() {
        wait_until("the node knows every shard", async || {
            let reply = cluster.call_node(&cluster.sites[0], index, "POST", "/v1/poll", "{}".into()).await.ok()?;
            (serde_json::from_slice::<SiteView>(&reply).unwrap().shard_addresses.len() == shard_count).then_some(())
        })
        .await;
    }
    cluster
}

#[tokio::test]
async fn sites_and_their_uploads_move_to_the_shards_and_administrators_do_not() {
    let cluster = start_cluster(REPLICA_COUNT, 2, 160).await;
    let status = cluster.call_node(&cluster.administrator, REPLICA_COUNT, "GET", "/v1/status", Bytes::new()).await;
    assert_eq!(status.unwrap_err().code, ErrorCode::Unavailable);

    cluster.start_run(1).await;
    let (round, mut site_indexes) = (cluster.wait_until_opened(1).await, 0..);
    // After a missed ping on a busy machine, copies go to a replica for some seconds.
    wait_until("an upload is only on the shards", async || {
        let site_index = site_indexes.next().unwrap();
        tokio::time::sleep(Duration::from_secs(2 * site_index.min(1) as u64)).await;
        cluster.sites[site_index].poll_cluster(&PollRequest::default()).await.unwrap();
        let holders = cluster.list_holders(&cluster.send_upload(site_index, &round).await);
        (holders == [REPLICA_COUNT, REPLICA_COUNT + 1]).then_some(())
    })
    .await;
}

#[tokio::test]
async fn site_of_a_large_fleet_multiplexes_its_requests_and_leaves_a_stopped_node() {
    let mut cluster = start_cluster(REPLICA_COUNT, 1, 1).await;
    cluster.administrator.register_sites((0..1000).map(get_site_id).collect()).await.unwrap();
    cluster.start_run(1).await;
    let round = cluster.wait_until_opened(1).await;
    let (site, request) = (cluster.sites[0].pin_address(cluster.get_address(REPLICA_COUNT)), PollRequest::default());
    wait_until("the shard answers", async || site.poll_cluster(&request).await.ok()).await;
    // With a connection for each, the node would close those beyond the 64 of a key.
    let request = PollRequest {
        revision: Some(cluster.sites[0].poll_cluster(&request).await.unwrap().revision),
        wait_ms: 300,
        ..request
    };
    let poll_concurrently = async || try_join_all((0..100).map(|_| site.poll_cluster(&request))).await.ok();
    wait_until("the shard answers all polls", poll_concurrently).await;

    cluster.stop_node(REPLICA_COUNT);
    assert_eq!(cluster.send_upload(0, &round).await.status, UploadStatus::Pending);
}

#[tokio::test]
async fn uploads_of_a_lost_shard_are_merged_and_its_sites_continue() {
    let mut cluster = start_cluster(REPLICA_COUNT, 2, 10).await;
    cluster.start_run(1).await;
    let round = cluster.wait_until_opened(1).await;
    let send_upload = async |cluster: &Cluster, site_index, node_index| {
        let bytes = cluster.create_tensors(site_index, &round).await.to_bytes();
        put_upload(cluster, node_index, site_index, &format_upload_path(site_index, 1, &bytes), &bytes).await.unwrap()
    };
    for upload in join_all((0..5).map(|site_index| send_upload(&cluster, site_index, REPLICA_COUNT))).await {
        assert!(cluster.list_holders(&upload).len() >= 2);
    }

    cluster.stop_node(REPLICA_COUNT);
    // The remaining shard puts its second copy on a replica.
    assert!(cluster.list_holders(&send_upload(&cluster, 5, REPLICA_COUNT + 1).await)[0] < REPLICA_COUNT);
    assert_eq!(cluster.wait_until_closed(1).await.status, RoundStatus::Published);
    for site_index in 0..6 {
        let upload = cluster.sites[site_index].get_upload(&get_site_id(site_index), 1).await.unwrap();
        assert_eq!(upload.status, UploadStatus::Merged);
    }
}

#[tokio::test]
async fn upload_gets_all_its_copies_elsewhere_once_the_removal_of_its_shard_has_begun() {
    let mut cluster = start_cluster(1, 1, 10).await;
    cluster.start_run(1).await;
    let round = cluster.wait_until_opened(1).await;
    let send_to_shard = async |cluster: &Cluster, site_index| {
        let bytes = cluster.create_tensors(site_index, &round).await.to_bytes();
        put_upload(cluster, 1, site_index, &format_upload_path(site_index, 1, &bytes), &bytes).await.unwrap()
    };
    // A slow write is repeated on the replica.
    let mut site_indexes = 1..;
    wait_until("an upload is only on the shard", async || {
        (cluster.list_holders(&send_to_shard(&cluster, site_indexes.next().unwrap()).await) == [1]).then_some(())
    })
    .await;
    cluster.stop_node(1);
    // The removal cannot finish while the only copy is unreachable, even if the replica has no ping of the shard.
    cluster.stop_node(0);
    cluster.start_node(0);
    cluster.wait_until_ready(0).await;
    let path = format!("/v1/nodes/{}", cluster.configs[1].name);
    cluster.call_node(&cluster.administrator, 0, "DELETE", &path, Bytes::new()).await.unwrap_err();
    cluster.start_node(1);
    cluster.wait_until_ready(1).await;
    assert_eq!(cluster.list_holders(&send_to_shard(&cluster, 0).await), [0, 1]);
}
