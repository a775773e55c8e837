//! A standby that replaces a voter.

use tokio::time::timeout;

use super::cluster::TestCluster;
use super::recovery::ELECTION_DURATION;
use crate::Role;

const STANDBY_INDEX: usize = 3;

async fn start_with_standby() -> TestCluster {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.add_config(Role::Voter);
    cluster.start_node(STANDBY_INDEX);
    let admit_standby =
        async || cluster.get_node(0).admit_node(cluster.configs[STANDBY_INDEX].node.clone(), Role::Standby).await.ok();
    cluster.wait_until("the admission commits", admit_standby).await;
    cluster.wait_for_complete_membership().await;
    cluster
}

async fn swap_roles(cluster: &TestCluster, replica_index: usize, standby_index: usize) {
    let [replica, standby] = [replica_index, standby_index].map(|index| &cluster.configs[index].node.name);
    let node = cluster.get_node(standby_index);
    let swap = async || node.swap_roles(replica, standby, node.get_status().applied_index).await.ok();
    cluster.wait_until("the swap commits", swap).await;
}

/// Waits until every running node has applied a membership of all four nodes, in which only `standby_index` does not vote.
async fn wait_for_standby(cluster: &TestCluster, standby_index: usize) {
    let expected = Vec::from_iter((0..4).map(|index| index != standby_index));
    for index in cluster.list_running_indexes() {
        cluster
            .wait_for_status(index, |status| {
                Vec::from_iter(status.members.iter().map(|member| member.is_voter)) == expected
            })
            .await;
        cluster.read_sites(index).await;
    }
}

#[tokio::test]
async fn replaced_replica_delays_no_reboot_and_returns_as_a_standby_with_any_disk() {
    let mut cluster = start_with_standby().await;
    cluster.commit_site(0, "first").await;
    cluster.stop_node(2).await;
    swap_roles(&cluster, 2, STANDBY_INDEX).await;
    wait_for_standby(&cluster, 2).await;
    cluster.commit_site(0, "second").await;
    cluster.stop_all_nodes().await;
    [0, 1, STANDBY_INDEX].into_iter().for_each(|index| cluster.start_node(index));
    cluster.assert_sites_everywhere(&["first", "second"]).await;
    for is_wiped in [false, true] {
        if is_wiped {
            cluster.stop_node(2).await;
            cluster.wipe_disk(2);
        }
        cluster.start_node(2);
        cluster.wait_for_complete_membership().await;
        wait_for_standby(&cluster, 2).await;
    }
    cluster.assert_sites_everywhere(&["first", "second"]).await;
}

#[tokio::test]
async fn old_disk_and_replaced_replica_form_no_quorum() {
    let mut cluster = start_with_standby().await;
    cluster.stop_node(1).await;
    cluster.save_disk(1);
    cluster.start_node(1);
    cluster.wait_for_complete_membership().await;
    cluster.keeps_runtime_records = true;
    cluster.stop_node(2).await;
    cluster.keeps_runtime_records = false;
    swap_roles(&cluster, 2, STANDBY_INDEX).await;
    wait_for_standby(&cluster, 2).await;
    cluster.commit_site(0, "site").await;
    cluster.stop_all_nodes().await;

    // Both disks name the nodes 0, 1 and 2 as the voters.
    cluster.roll_back_disk(1);
    [1, 2].into_iter().for_each(|index| cluster.start_node(index));
    cluster.wait_until_waiting_for(1, 0).await;
    assert!(timeout(ELECTION_DURATION, cluster.read_sites(2)).await.is_err(), "the old voters formed a quorum");
    cluster.start_node(0);
    cluster.wait_until_waiting_for(1, STANDBY_INDEX).await;
    cluster.start_node(STANDBY_INDEX);
    cluster.assert_sites_everywhere(&["site"]).await;
    wait_for_standby(&cluster, 2).await;
}

#[tokio::test]
async fn swap_is_undone_before_the_promotion_and_replaces_even_the_leader() {
    let cluster = start_with_standby().await;
    let leader_index = cluster.sort_by_leadership().await[0];
    cluster.hook.is_blocked.send_replace(true);
    swap_roles(&cluster, leader_index, STANDBY_INDEX).await;
    cluster.wait_until("the hook is called", async || cluster.hook.calls.lock().unwrap().pop()).await;
    let possible_voters = cluster.get_node(STANDBY_INDEX).node.create_report().unwrap().possible_voters;
    assert_eq!(possible_voters[0].peer.name, "node-3");
    swap_roles(&cluster, STANDBY_INDEX, leader_index).await;
    cluster.hook.is_blocked.send_replace(false);
    let call = crate::network::Call::Promote { id: cluster.get_node_id(STANDBY_INDEX) };
    let node = &cluster.get_node(STANDBY_INDEX).node;
    assert!(node.get_current_session().unwrap().call_leader::<()>(node, call).await.is_err());
    wait_for_standby(&cluster, STANDBY_INDEX).await;

    swap_roles(&cluster, leader_index, STANDBY_INDEX).await;
    wait_for_standby(&cluster, leader_index).await;
}
