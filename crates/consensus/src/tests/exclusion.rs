//! Power losses while a minority is silent.

use std::collections::BTreeMap;
use std::time::Duration;

use super::cluster::{TestCluster, register_site};
use super::recovery::ELECTION_DURATION;
use crate::Error;
use crate::exclusion::DEFAULT_EXCLUSION_DELAY;

pub async fn start_cluster(voter_count: usize) -> TestCluster {
    let mut cluster = TestCluster::new(voter_count);
    cluster.exclusion_delay = Duration::from_secs(1);
    cluster.start_stopped_nodes();
    cluster.wait_until_all_ready().await;
    cluster
}

pub async fn wait_for_exclusion(cluster: &TestCluster, remaining_count: usize) {
    let has_exclusion = |index| !cluster.get_node(index).get_contact().excluded_names.is_empty();
    cluster.wait_until("the exclusion is stored", async || (0..remaining_count).all(has_exclusion).then_some(())).await;
}

/// This is the part of readiness that `Status` lacks.
async fn wait_for_admission(cluster: &TestCluster) {
    let is_admitted = || cluster.nodes.iter().flatten().all(|node| node.get_contact().is_admitted);
    cluster.wait_until("every node is admitted", async || is_admitted().then_some(())).await;
}

#[tokio::test]
async fn replica_is_not_admitted_while_one_voter_blocks_it() {
    let mut cluster = start_cluster(3).await;
    cluster.keeps_runtime_records = true;
    cluster.stop_node(2).await;
    wait_for_exclusion(&cluster, 2).await;
    // Node 1 cannot read the release of node 0.
    let blocked_requests = &cluster.get_node(1).node.transport.faults.blocked_requests;
    blocked_requests.send_replace([cluster.configs[0].node.consensus_address.clone()].into());
    cluster.start_node(2);
    let has_readmitted = || cluster.get_node(0).node.get_exclusion() == Default::default();
    cluster.wait_until("node 0 has readmitted node 2", async || has_readmitted().then_some(())).await;
    cluster.wait_for_requests(2, 20).await;
    assert!(!cluster.get_node(2).get_contact().is_admitted);

    cluster.heal_network();
    wait_for_admission(&cluster).await;
    cluster.stop_node(0).await;
    cluster.commit_site(2, "site").await;
}

#[tokio::test]
async fn exclusion_of_one_of_five_grows_when_a_partner_dies() {
    let mut cluster = start_cluster(5).await;
    cluster.stop_node(4).await;
    wait_for_exclusion(&cluster, 4).await;
    cluster.stop_node(3).await;
    let excludes_both = |index| cluster.get_node(index).get_contact().excluded_names.len() == 2;
    cluster.wait_until("both are excluded", async || (0..3).all(excludes_both).then_some(())).await;
    cluster.stop_all_nodes().await;
    (0..3).for_each(|index| cluster.start_node(index));
    cluster.commit_site(0, "site").await;
    cluster.start_stopped_nodes();
    cluster.assert_sites_everywhere(&["site"]).await;
    wait_for_admission(&cluster).await;
}

#[tokio::test]
async fn one_or_all_remaining_replicas_restart_and_the_minority_returns() {
    for (voter_count, remaining_count) in [(3, 2), (5, 3), (5, 4)] {
        let mut cluster = start_cluster(voter_count).await;
        // Under load, a restart can outlast the shortened delay, and the exclusion would then grow.
        let delays: BTreeMap<_, _> =
            (0..remaining_count).map(|index| (cluster.get_node_id(index), DEFAULT_EXCLUSION_DELAY)).collect();
        let set_delays = |cluster: &TestCluster| {
            for consensus in cluster.nodes.iter().flatten() {
                consensus.node.transport.faults.exclusion_delays.send_replace(delays.clone());
            }
        };
        set_delays(&cluster);
        for index in remaining_count..voter_count {
            cluster.stop_node(index).await;
        }
        wait_for_exclusion(&cluster, remaining_count).await;
        cluster.stop_node(0).await;
        cluster.start_node(0);
        set_delays(&cluster);
        cluster.commit_site(0, "first").await;
        cluster.stop_all_nodes().await;
        (0..remaining_count).for_each(|index| cluster.start_node(index));
        set_delays(&cluster);
        cluster.commit_site(1, "second").await;

        cluster.wipe_disk(remaining_count);
        cluster.start_stopped_nodes();
        cluster.wait_for_complete_membership().await;
        wait_for_admission(&cluster).await;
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

#[tokio::test]
async fn two_silent_replicas_of_seven_are_excluded() {
    let mut cluster = TestCluster::start_voters(7).await;
    for index in [5, 6, 0] {
        cluster.stop_node(index).await;
    }
    // Before the exclusion, the four others admit a rebooted replica.
    cluster.start_node(0);
    cluster.commit_site(0, "before").await;

    let silent_ids = cluster.get_node(0).get_status().members.into_iter().skip(5).map(|member| member.id);
    let delays: BTreeMap<_, _> = silent_ids.map(|id| (id, Duration::from_secs(1))).collect();
    for consensus in cluster.nodes.iter().flatten() {
        consensus.node.transport.faults.exclusion_delays.send_replace(delays.clone());
    }
    let excludes_both = |index| cluster.get_node(index).get_contact().excluded_names.len() == 2;
    cluster.wait_until("both are excluded", async || (0..5).all(excludes_both).then_some(())).await;
    for index in 0..2 {
        cluster.stop_node(index).await;
    }
    (0..2).for_each(|index| cluster.start_node(index));
    cluster.commit_site(0, "during").await;
    cluster.start_stopped_nodes();
    cluster.assert_sites_everywhere(&["before", "during"]).await;
    wait_for_admission(&cluster).await;
}

/// Returns when node 0 commits, and panics if it still waits for `silent_name` after twice `ELECTION_DURATION`.
async fn assert_commit_without(cluster: &TestCluster, silent_name: &str) {
    let commit_site = async || {
        let result = tokio::time::timeout(2 * ELECTION_DURATION, cluster.commit_site(0, "site")).await;
        let is_waiting = result.is_err() && cluster.get_node(0).get_contact().awaited_names == [silent_name];
        assert!(!is_waiting, "the running majority waits for {silent_name}");
        result.ok()
    };
    cluster.wait_until("node 0 commits or waits", commit_site).await;
}

/// See `journal/bugs/open/bug-majority-waits-after-reboot.md`.
#[tokio::test]
#[should_panic(expected = "the running majority waits for node-2")]
async fn majority_commits_after_a_reboot_beside_a_replica_that_is_not_yet_excluded() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.stop_node(2).await;
    cluster.commit_site(0, "before").await;
    cluster.stop_node(0).await;
    cluster.start_node(0);
    assert_commit_without(&cluster, "node-2").await;
}

#[tokio::test]
#[should_panic(expected = "the running majority waits for node-1")]
async fn majority_commits_when_an_excluded_replica_returns_beside_a_silent_one() {
    let mut cluster = start_cluster(3).await;
    cluster.isolate_node(2);
    wait_for_exclusion(&cluster, 2).await;
    cluster.commit_site(0, "before").await;
    cluster.stop_node(1).await;
    cluster.heal_network();
    assert_commit_without(&cluster, "node-1").await;
}
