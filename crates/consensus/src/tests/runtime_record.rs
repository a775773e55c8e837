//! Restarts of a process within one boot, and the old disks that the runtime record must not vouch for.

use tokio::time::timeout;

use super::cluster::{TestCluster, read_sites};
use super::recovery::{ELECTION_DURATION, save_disk_of_running_node};
use crate::{Phase, Role};

async fn start_cluster(voter_count: usize) -> TestCluster {
    let mut cluster = TestCluster::start_voters(voter_count).await;
    cluster.keeps_runtime_records = true;
    cluster
}

#[tokio::test]
async fn any_majority_of_restarted_processes_commits() {
    for voter_count in [1, 3, 5] {
        let mut cluster = start_cluster(voter_count).await;
        for (first_index, site) in [(0, "first"), (voter_count / 2, "second")] {
            cluster.stop_all_nodes().await;
            (first_index..=first_index + voter_count / 2).for_each(|index| cluster.start_node(index));
            cluster.commit_site(first_index, site).await;
        }
        cluster.assert_sites_everywhere(&["first", "second"]).await;
    }
}

#[tokio::test]
async fn record_of_the_previous_machine_proves_nothing() {
    let mut cluster = start_cluster(3).await;
    let [holder, moved, lagging] = cluster.sort_by_leadership().await[..] else { unreachable!() };
    cluster.stop_node(moved).await;
    cluster.save_disk(moved);
    let previous_config = cluster.configs[moved].clone();
    cluster.configs[moved].data_directory = cluster.directory.path().join("other-machine");
    cluster.configs[moved].runtime_directory = cluster.runtime_directory.path().join("other-machine");
    cluster.roll_back_disk(moved);
    cluster.start_node(moved);
    cluster.wait_until_all_ready().await;
    cluster.stop_node(lagging).await;
    cluster.commit_site(holder, "acknowledged").await;
    cluster.stop_all_nodes().await;

    cluster.configs[moved] = previous_config;
    cluster.start_node(lagging);
    cluster.start_node(moved);
    let read = timeout(ELECTION_DURATION, cluster.read_sites(lagging)).await;
    assert!(read.is_err(), "a leader without the entry was elected");
    cluster.start_node(holder);
    cluster.assert_sites_everywhere(&["acknowledged"]).await;
}

#[tokio::test]
async fn sole_replica_needs_a_confirmation_after_a_power_loss_and_cannot_grow_with_it() {
    let mut cluster = TestCluster::start_voters(1).await;
    cluster.commit_site(0, "site").await;
    cluster.stop_node(0).await;
    cluster.start_node(0);
    cluster.wait_for_status(0, |status| status.phase == Phase::Unconfirmed).await;
    cluster.stop_node(0).await;
    cluster.configs[0].is_sole_replica = true;
    cluster.start_node(0);
    cluster.assert_sites_everywhere(&["site"]).await;
    let index = cluster.add_config(Role::Voter);
    let error = cluster.get_node(0).admit_node(cluster.configs[index].node.clone(), Role::Voter).await.unwrap_err();
    assert!(error.to_string().contains("without --sole-replica"), "{error}");
}

/// Saves the disk of node 0 after `admitted_count` admissions. Its configuration never lists another node.
async fn grow_cluster(admitted_count: usize) -> TestCluster {
    let mut cluster = start_cluster(1).await;
    for count in 0..2 {
        if count == admitted_count {
            save_disk_of_running_node(&mut cluster, 0).await;
        }
        let index = cluster.add_config(Role::Voter);
        cluster.get_node(0).admit_node(cluster.configs[index].node.clone(), Role::Voter).await.unwrap();
    }
    cluster.start_stopped_nodes();
    cluster.wait_for_complete_membership().await;
    cluster.commit_site(0, "acknowledged").await;
    cluster.assert_sites_everywhere(&["acknowledged"]).await;
    cluster.stop_all_nodes().await;
    cluster.roll_back_disk(0);
    cluster
}

#[tokio::test]
async fn disk_and_configuration_from_before_the_growth_elect_nobody() {
    for (admitted_count, is_power_loss) in [(0, false), (0, true), (1, true)] {
        let mut cluster = grow_cluster(admitted_count).await;
        if is_power_loss {
            cluster.delete_runtime_record(0);
        }
        cluster.start_node(0);
        cluster.wait_for_status(0, |status| status.phase == Phase::Unconfirmed).await;
        assert!(read_sites(cluster.get_node(0)).await.unwrap_err().to_string().contains("--sole-replica"));
        cluster.start_stopped_nodes();
        cluster.assert_sites_everywhere(&["acknowledged"]).await;
    }
}

#[tokio::test]
async fn disk_from_before_the_growth_keeps_its_fence_when_it_is_alone_again() {
    let mut cluster = grow_cluster(0).await;
    // The others answer polls, but cannot complete their own recovery.
    let addresses = Vec::from_iter(cluster.configs.iter().map(|config| config.node.consensus_address.clone()));
    for index in [1, 2] {
        cluster.delete_runtime_record(index);
        cluster.start_node(index);
        cluster.get_node(index).node.transport.faults.blocked_requests.send_replace([addresses[0].clone()].into());
    }
    cluster.start_node(0);
    let has_fence = async || {
        cluster.get_node(0).node.record_caller(addresses[1].clone());
        cluster.get_node(0).node.check_fence(None).err()
    };
    cluster.wait_until("node 0 has a fence", has_fence).await;
    for stopped_indexes in [&[1, 2][..], &[0]] {
        for &index in stopped_indexes {
            cluster.stop_node(index).await;
        }
        if cluster.nodes[0].is_none() {
            cluster.start_node(0);
        }
        assert!(timeout(ELECTION_DURATION, cluster.read_sites(0)).await.is_err(), "the old disk elected itself");
    }
    cluster.start_stopped_nodes();
    cluster.assert_sites_everywhere(&["acknowledged"]).await;
}
