//! Old disks beside a replica that an operator has waived or removed.

use std::fs;

use tokio::time::timeout;

use super::cluster::TestCluster;
use super::exclusion::{start_cluster, wait_for_exclusion};
use super::recovery::{ELECTION_DURATION, save_disk_of_running_node};
use crate::Role;
use crate::storage::Database;

async fn wait_until_awaited(cluster: &TestCluster, index: usize, name: &str) {
    let is_awaited = || cluster.get_node(index).get_contact().awaited_names == [name];
    cluster.wait_until("the node waits for the silent one", async || is_awaited().then_some(())).await;
}

/// Saves the disks of the nodes 0 and 1 while they exclude the stopped node 2.
async fn save_disks_during_exclusion() -> TestCluster {
    let mut cluster = start_cluster(3).await;
    cluster.keeps_runtime_records = true;
    cluster.stop_node(2).await;
    wait_for_exclusion(&cluster, 2).await;
    cluster.stop_all_nodes().await;
    cluster.exclusion_delay = std::time::Duration::MAX;
    for index in 0..2 {
        cluster.save_disk(index);
        cluster.start_node(index);
    }
    cluster.wait_until_all_ready().await;
    cluster
}

/// The nodes 0 and 2 commit after a waiver of node 1. All stop, and the disks of 0 and 1 again exclude node 2.
///
/// Also returns the last term of node 2.
async fn revive_exclusion(is_power_loss: bool) -> (TestCluster, u64) {
    let mut cluster = save_disks_during_exclusion().await;
    cluster.stop_node(1).await;
    cluster.start_node(2);
    wait_until_awaited(&cluster, 0, "node-1").await;
    cluster.get_node(0).waive_voter("node-1").unwrap();
    for name in ["first", "second"] {
        cluster.commit_site(0, name).await;
    }
    let last_term = cluster.get_node(2).node.create_report().unwrap().vote.unwrap().term;
    cluster.stop_all_nodes().await;
    cluster.roll_back_disk(0);
    if is_power_loss {
        (0..3).for_each(|index| cluster.delete_runtime_record(index));
    }
    (cluster, last_term)
}

async fn assert_no_leader(cluster: &TestCluster, index: usize) {
    assert!(timeout(ELECTION_DURATION, cluster.read_sites(index)).await.is_err(), "old disks formed a quorum");
}

#[tokio::test]
async fn old_disk_and_waived_replica_wait_for_the_readmitted_one() {
    let (mut cluster, _) = revive_exclusion(false).await;
    cluster.start_node(1);
    // The second start finds a record that matches the old disk's last transaction.
    for _ in 0..2 {
        cluster.start_node(0);
        assert_no_leader(&cluster, 0).await;
        cluster.stop_node(0).await;
    }
    cluster.start_stopped_nodes();
    cluster.assert_sites_everywhere(&["first", "second"]).await;
}

#[tokio::test]
async fn log_of_an_excluded_replica_refutes_a_revived_exclusion() {
    let (mut cluster, _) = revive_exclusion(true).await;
    // Node 2 answers polls, but cannot win an election.
    cluster.start_node(2);
    let addresses = cluster.configs.iter().map(|config| config.node.consensus_address.clone()).collect();
    cluster.get_node(2).node.transport.faults.blocked_requests.send_replace(addresses);
    cluster.wait_until("node 2 answers", async || cluster.get_node(2).node.create_report().ok()).await;
    cluster.start_stopped_nodes();
    assert_no_leader(&cluster, 0).await;
    cluster.heal_network();
    cluster.assert_sites_everywhere(&["first", "second"]).await;
}

#[tokio::test]
#[should_panic(expected = "old disks formed a quorum")]
async fn old_disk_and_waived_replica_wait_after_a_power_loss() {
    let (mut cluster, _) = revive_exclusion(true).await;
    (0..2).for_each(|index| cluster.start_node(index));
    assert!(timeout(10 * ELECTION_DURATION, cluster.read_sites(0)).await.is_err(), "old disks formed a quorum");
}

#[tokio::test]
async fn replica_keeps_committed_entries_that_the_leader_lacks() {
    let (mut cluster, last_term) = revive_exclusion(true).await;
    cluster.keeps_runtime_records = false;
    // With a higher vote, node 2 could win an election, and the other two would keep their states aside instead.
    loop {
        (0..2).for_each(|index| cluster.start_node(index));
        cluster.commit_site(0, "fork").await;
        if cluster.get_node(0).get_status().term > last_term + 1 {
            break;
        }
        cluster.stop_all_nodes().await;
    }
    cluster.start_node(2);
    let find_archive = async || {
        let mut paths = fs::read_dir(&cluster.configs[2].data_directory).unwrap().map(|entry| entry.unwrap().path());
        paths.find(|path| path.to_string_lossy().contains("consensus.replaced-"))
    };
    let archive = cluster.wait_until("node 2 has kept its state", find_archive).await;
    assert!(archive.join("log.redb").exists());
    cluster.wait_for_complete_membership().await;
    cluster.assert_sites_everywhere(&["fork"]).await;
}

#[tokio::test]
async fn old_disk_and_removed_replica_form_no_quorum() {
    let mut cluster = save_disks_during_exclusion().await;
    for removed_name in ["node-2", "node-1"] {
        let index = cluster.add_config(Role::Voter);
        let peer = cluster.configs[index].node.clone();
        let admit_node = async || cluster.get_node(0).admit_node(peer.clone(), Role::Voter).await.ok();
        cluster.wait_until("the admission commits", admit_node).await;
        cluster.start_node(index);
        cluster.wait_until_all_ready().await;
        let remove_node = async || cluster.get_node(0).remove_node(removed_name).await.ok();
        cluster.wait_until("the removal commits", remove_node).await;
    }
    cluster.commit_site(0, "site").await;
    cluster.stop_all_nodes().await;
    for index in 0..2 {
        cluster.roll_back_disk(index);
        cluster.start_node(index);
    }
    assert_no_leader(&cluster, 0).await;
    cluster.stop_node(1).await;
    (3..5).for_each(|index| cluster.start_node(index));
    cluster.assert_sites_everywhere(&["site"]).await;
}

/// Node 0 commits without `lagging_index`, and gets its earlier disk. It and node 1 then wait for node 2.
async fn roll_back_beside_silent_replica(lagging_index: usize, is_power_loss: bool) -> TestCluster {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.keeps_runtime_records = true;
    save_disk_of_running_node(&mut cluster, 0).await;
    cluster.stop_node(lagging_index).await;
    cluster.commit_site(0, "site").await;
    cluster.assert_sites_everywhere(&["site"]).await;
    cluster.stop_all_nodes().await;
    cluster.roll_back_disk(0);
    if is_power_loss {
        cluster.delete_runtime_record(0);
    }
    (0..2).for_each(|index| cluster.start_node(index));
    wait_until_awaited(&cluster, 0, "node-2").await;
    cluster
}

#[tokio::test]
async fn waiver_is_refused_while_only_the_silent_replica_has_what_an_old_disk_lacks() {
    let mut cluster = roll_back_beside_silent_replica(1, false).await;
    let error = cluster.get_node(0).waive_voter("node-2").expect_err("the waiver loses the site");
    assert!(error.to_string().contains("the disk of node-0 is an old copy"), "{error}");
    cluster.start_node(2);
    cluster.assert_sites_everywhere(&["site"]).await;
}

#[tokio::test]
async fn waiver_is_accepted_if_a_running_replica_has_what_an_old_disk_lacks() {
    let cluster = roll_back_beside_silent_replica(2, false).await;
    cluster.get_node(0).waive_voter("node-2").unwrap();
    cluster.assert_sites_everywhere(&["site"]).await;
}

#[tokio::test]
#[should_panic(expected = "the waiver lost the site")]
async fn waiver_beside_an_old_disk_loses_nothing_after_a_power_loss() {
    let mut cluster = roll_back_beside_silent_replica(1, true).await;
    if cluster.get_node(0).waive_voter("node-2").is_err() {
        cluster.start_node(2);
    }
    assert!(cluster.read_sites(0).await.contains("site"), "the waiver lost the site");
}

#[tokio::test]
#[should_panic(expected = "old disks formed a quorum")]
async fn sole_disk_of_the_previous_release_elects_nobody_after_the_growth() {
    let mut cluster = TestCluster::start_voters(1).await;
    cluster.stop_node(0).await;
    // Release 0.2.0 did not write this row.
    Database::open_file(&cluster.get_state_directory(0).join("log.redb"))
        .unwrap()
        .run_transaction(redb::Durability::Immediate, |table| Ok(table.remove(&b"transaction-ids-v1"[..]).map(drop)?))
        .unwrap();
    cluster.save_disk(0);
    cluster.start_node(0);
    cluster.wait_until_all_ready().await;
    let index = cluster.add_config(Role::Voter);
    cluster.get_node(0).admit_node(cluster.configs[index].node.clone(), Role::Voter).await.unwrap();
    cluster.start_node(index);
    cluster.wait_for_complete_membership().await;
    cluster.stop_all_nodes().await;
    cluster.roll_back_disk(0);
    cluster.start_node(0);
    assert!(timeout(10 * ELECTION_DURATION, cluster.read_sites(0)).await.is_err(), "old disks formed a quorum");
}
