//! Restarts before every node has stored the new cluster.

use super::cluster::{TestCluster, replace_directory};
use super::recovery::ELECTION_DURATION;

#[tokio::test]
async fn cluster_forms_after_a_power_loss_at_which_only_its_creator_had_stored_it() {
    for port_offset in [0, 100] {
        let mut cluster = TestCluster::new(3);
        for index in [1, 2] {
            cluster.start_node(index);
            let faults = &cluster.get_node(index).node.transport.faults;
            faults.blocked_requests.send_replace([cluster.configs[0].node.consensus_address.clone()].into());
        }
        cluster.start_node(0);
        cluster.wait_for_status(0, |status| status.cluster_id.is_some()).await;
        cluster.stop_all_nodes().await;
        assert!([1, 2].iter().all(|&index| !cluster.get_state_directory(index).exists()));

        cluster.shift_ports(port_offset);
        cluster.start_stopped_nodes();
        cluster.wait_for_complete_membership().await;
        cluster.commit_site(1, "site").await;
    }
}

#[tokio::test]
async fn entry_survives_a_disk_from_before_the_creation_while_its_other_holder_is_down() {
    let mut cluster = TestCluster::new(3);
    cluster.keeps_runtime_records = true;
    let (holder, damaged, lagging) = (0, 1, 2);
    cluster.start_node(damaged);
    cluster.wait_for_requests(damaged, 1).await;
    let (data_path, saved_path) =
        (cluster.configs[damaged].data_directory.clone(), cluster.directory.path().join("saved"));
    replace_directory(&data_path, &saved_path);
    cluster.start_stopped_nodes();
    cluster.wait_for_complete_membership().await;
    cluster.isolate_node(lagging);
    cluster.commit_site(holder, "acknowledged").await;
    cluster.stop_node(holder).await;
    cluster.stop_node(damaged).await;
    replace_directory(&saved_path, &data_path);
    cluster.heal_network();
    cluster.start_node(damaged);

    cluster.wait_until_waiting_for(damaged, holder).await;
    let read = tokio::time::timeout(ELECTION_DURATION, cluster.read_sites(lagging)).await;
    assert!(read.is_err(), "a leader without the entry was elected");
    cluster.start_node(holder);
    cluster.wait_for_complete_membership().await;
    cluster.assert_sites_everywhere(&["acknowledged"]).await;
}
