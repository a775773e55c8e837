//! Restarts while a minority is silent.

use std::time::Duration;

use super::cluster::{TestCluster, register_site};
use crate::Error;

async fn start_cluster(voter_count: usize) -> TestCluster {
    let mut cluster = TestCluster::new(voter_count);
    cluster.exclusion_delay = Duration::from_secs(1);
    cluster.start_stopped_nodes();
    cluster.wait_until_all_ready().await;
    cluster
}

async fn wait_for_exclusion(cluster: &TestCluster, remaining_count: usize) {
    let has_exclusion = |index| !cluster.get_node(index).get_contact().excluded_names.is_empty();
    cluster.wait_until("the exclusion is stored", async || (0..remaining_count).all(has_exclusion).then_some(())).await;
}

#[tokio::test]
async fn one_or_all_remaining_replicas_restart_and_the_minority_returns() {
    for (voter_count, remaining_count) in [(3, 2), (5, 3)] {
        let mut cluster = start_cluster(voter_count).await;
        for index in remaining_count..voter_count {
            cluster.stop_node(index).await;
        }
        wait_for_exclusion(&cluster, remaining_count).await;
        cluster.stop_node(0).await;
        cluster.start_node(0);
        cluster.commit_site(0, "first").await;
        cluster.stop_all_nodes().await;
        (0..remaining_count).for_each(|index| cluster.start_node(index));
        cluster.commit_site(1, "second").await;

        cluster.wipe_disk(remaining_count);
        cluster.start_stopped_nodes();
        cluster.wait_for_complete_membership().await;
        cluster.stop_node(0).await;
        cluster.commit_site(remaining_count, "third").await;
        cluster.assert_sites_everywhere(&["first", "second", "third"]).await;
    }
}

#[tokio::test]
async fn old_disk_catches_up_during_an_exclusion_and_waits_after_its_end() {
    let mut cluster = start_cluster(3).await;
    cluster.stop_node(2).await;
    wait_for_exclusion(&cluster, 2).await;
    cluster.stop_node(0).await;
    cluster.save_disk(0);
    cluster.start_node(0);
    cluster.commit_site(0, "during").await;
    cluster.stop_all_nodes().await;
    cluster.roll_back_disk(0);
    cluster.exclusion_delay = Duration::MAX;
    (0..2).for_each(|index| cluster.start_node(index));
    cluster.assert_sites_everywhere(&["during"]).await;

    // Only the nodes 0 and 2 get this entry, and node 0 then returns with the disk that excludes node 2.
    cluster.start_node(2);
    let has_ended = || (0..2).all(|index| cluster.get_node(index).node.get_exclusion() == Default::default());
    cluster.wait_until("the exclusion has ended", async || has_ended().then_some(())).await;
    cluster.wait_until_all_ready().await;
    cluster.stop_node(1).await;
    cluster.commit_site(0, "later").await;
    cluster.stop_all_nodes().await;
    cluster.roll_back_disk(0);
    for index in 0..2 {
        cluster.start_node(index);
    }
    for index in 0..2 {
        cluster.wait_for_requests(index, 20).await;
        cluster.wait_until_waiting_for(index, 2).await;
    }
    cluster.start_node(2);
    cluster.assert_sites_everywhere(&["during", "later"]).await;
}

#[tokio::test]
async fn excluded_replica_counts_in_no_quorum_until_the_operator_waives_the_missing_partner() {
    let mut cluster = start_cluster(3).await;
    cluster.isolate_node(2);
    wait_for_exclusion(&cluster, 2).await;
    cluster.commit_site(0, "before").await;
    cluster.stop_node(1).await;
    cluster.heal_network();
    let is_waiting = || cluster.get_node(0).get_contact().awaited_names == ["node-1"];
    cluster.wait_until("node 0 waits for its partner", async || is_waiting().then_some(())).await;
    assert!(cluster.get_node(0).wait_for_read_barrier().await.is_err());
    cluster.get_node(0).waive_voter("node-1").unwrap();
    cluster.assert_sites_everywhere(&["before"]).await;
}

#[tokio::test]
async fn waiver_resumes_a_majority_but_not_a_minority() {
    let mut cluster = TestCluster::start_voters(3).await;
    register_site(cluster.get_node(0), "site").await.unwrap();
    cluster.stop_all_nodes().await;
    cluster.start_node(0);
    cluster
        .wait_until("node 0 waits", async || (cluster.get_node(0).get_contact().awaited_names.len() == 2).then_some(()))
        .await;
    assert!(matches!(cluster.get_node(0).waive_voter("node-2"), Err(Error::InvalidRequest(_))));
    cluster.start_node(1);
    for index in 0..2 {
        cluster.wait_until_waiting_for(index, 2).await;
        cluster.get_node(index).waive_voter("node-2").unwrap();
    }
    cluster.assert_sites_everywhere(&["site"]).await;
}
