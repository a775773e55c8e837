//! Old disks beside an unreachable or removed replica.

use std::fs;

use futures::future::join_all;

use super::archive::assert_no_read;
use super::cluster::TestCluster;
use crate::storage::Database;
use crate::{Phase, Role};

/// Saves the disks of the nodes 0 and 1 after they have committed without the stopped node 2.
async fn save_disks_beside_unreachable_replica(has_archive: bool) -> TestCluster {
    let mut cluster = TestCluster::start_cluster(3, has_archive).await;
    cluster.keeps_runtime_records = true;
    cluster.stop_node(2).await;
    cluster.commit_site(0, "first").await;
    cluster.stop_all_nodes().await;
    for index in 0..2 {
        cluster.save_disk(index);
        cluster.start_node(index);
    }
    cluster.wait_until_all_ready().await;
    cluster
}

/// Node 1 becomes unreachable as node 2 returns. After a commit, node 2 becomes unreachable, and node 0 gets its
/// earlier disk.
async fn roll_back_after_two_outages(has_archive: bool, is_power_loss: bool) {
    let mut cluster = save_disks_beside_unreachable_replica(has_archive).await;
    cluster.stop_node(1).await;
    cluster.start_node(2);
    cluster.commit_site(0, "second").await;
    cluster.stop_all_nodes().await;
    cluster.roll_back_disk(0);
    if is_power_loss {
        (0..3).for_each(|index| cluster.delete_runtime_record(index));
    }
    cluster.start_node(1);
    // The second start finds a record that matches the old disk's last transaction.
    for _ in 0..2 {
        cluster.start_node(0);
        if has_archive {
            cluster.assert_sites_everywhere(&["first", "second"]).await;
        } else {
            assert_no_read(&cluster, 0).await;
        }
        cluster.stop_node(0).await;
    }
    cluster.start_stopped_nodes();
    cluster.assert_sites_everywhere(&["first", "second"]).await;
}

#[tokio::test]
async fn old_disk_loses_nothing_whichever_replica_was_unreachable() {
    let cases = [(false, false), (false, true), (true, false), (true, true)];
    join_all(cases.map(|(has_archive, is_power_loss)| roll_back_after_two_outages(has_archive, is_power_loss))).await;
}

#[tokio::test]
async fn replica_that_returns_from_a_partition_counts_at_once() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.isolate_node(2);
    cluster.commit_site(0, "first").await;
    cluster.stop_node(1).await;
    cluster.heal_network();
    cluster.commit_site(2, "second").await;
    cluster.assert_sites_everywhere(&["first", "second"]).await;
}

/// Without an archive, a memory snapshot is outside the fault model.
#[tokio::test]
async fn replica_keeps_committed_entries_that_the_leader_lacks() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.keeps_runtime_records = true;
    cluster.stop_node(1).await;
    let record = cluster.take_memory_snapshot(0).await;
    cluster.start_node(0);
    for name in ["first", "second"] {
        cluster.commit_site(2, name).await;
    }
    let last_term = cluster.get_node(2).node.create_report().unwrap().vote.unwrap().term;
    cluster.stop_all_nodes().await;
    cluster.resume_memory_snapshot(0, &record);
    cluster.start_node(1);
    // With a higher vote, node 2 could win an election, and the other two would keep their states aside instead.
    loop {
        cluster.commit_site(0, "fork").await;
        if cluster.get_node(0).get_status().term > last_term + 1 {
            break;
        }
        cluster.stop_all_nodes().await;
        (0..2).for_each(|index| cluster.start_node(index));
    }
    cluster.start_node(2);
    let find_state = async || {
        let mut paths = fs::read_dir(&cluster.configs[2].data_directory).unwrap().map(|entry| entry.unwrap().path());
        paths.find(|path| path.to_string_lossy().contains("consensus.replaced-"))
    };
    assert!(cluster.wait_until("node 2 has kept its state", find_state).await.join("log.redb").exists());
    cluster.wait_for_complete_membership().await;
    cluster.assert_sites_everywhere(&["fork"]).await;
}

async fn roll_back_beside_removed_replica(has_archive: bool, is_power_loss: bool) {
    let mut cluster = save_disks_beside_unreachable_replica(has_archive).await;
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
    cluster.commit_site(0, "second").await;
    cluster.keeps_runtime_records = !is_power_loss;
    cluster.stop_all_nodes().await;
    for index in 0..2 {
        cluster.roll_back_disk(index);
        cluster.start_node(index);
    }
    assert_no_read(&cluster, 0).await;
    cluster.stop_node(1).await;
    (3..5).for_each(|index| cluster.start_node(index));
    cluster.assert_sites_everywhere(&["first", "second"]).await;
}

#[tokio::test]
async fn old_disk_and_removed_replica_form_no_quorum() {
    let cases = [(false, false), (false, true), (true, true)];
    join_all(cases.map(|(has_archive, is_power_loss)| roll_back_beside_removed_replica(has_archive, is_power_loss)))
        .await;
}

#[tokio::test]
async fn four_of_seven_admit_a_rebooted_replica() {
    let mut cluster = TestCluster::start_voters(7).await;
    for index in [5, 6, 0] {
        cluster.stop_node(index).await;
    }
    cluster.start_node(0);
    cluster.commit_site(0, "site").await;
}

#[tokio::test]
async fn sole_disk_of_the_previous_release_elects_nobody_after_the_growth() {
    let mut cluster = TestCluster::start_voters(1).await;
    cluster.stop_node(0).await;
    // Release 0.2.0 did not write this row.
    Database::open_file(&cluster.get_state_directory(0).join("log.redb"))
        .unwrap()
        .run_transaction(redb::Durability::Immediate, |table| Ok(table.remove(&b"transaction-ids-v1"[..]).map(drop)?))
        .unwrap();
    cluster.save_disk(0);
    cluster.keeps_runtime_records = true;
    for is_sole_replica in [true, false] {
        cluster.stop_all_nodes().await;
        cluster.configs[0].is_sole_replica = is_sole_replica;
        cluster.start_node(0);
        cluster.wait_until_all_ready().await;
    }
    cluster.keeps_runtime_records = false;
    let index = cluster.add_config(Role::Voter);
    cluster.get_node(0).admit_node(cluster.configs[index].node.clone(), Role::Voter).await.unwrap();
    cluster.start_node(index);
    cluster.wait_for_complete_membership().await;
    cluster.stop_all_nodes().await;
    cluster.roll_back_disk(0);
    cluster.start_node(0);
    cluster.wait_for_status(0, |status| status.phase == Phase::Unconfirmed).await;
    assert_no_read(&cluster, 0).await;
}
