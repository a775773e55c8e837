//! Restore and override.

use pessimist_ledger::Queries;

use super::cluster::TestCluster;
use crate::{Phase, download_ledger, open_ledger_file, override_quorum, restore_ledger};

async fn assert_epoch_everywhere(cluster: &TestCluster, epoch: u64) {
    for index in cluster.list_running_indexes() {
        cluster.wait_for_status(index, |status| status.epoch == epoch).await;
    }
    cluster.wait_for_complete_membership().await;
    assert_eq!(cluster.get_node(0).read_ledger(|ledger| ledger.get_state()).unwrap().unwrap().epoch, epoch);
}

#[tokio::test]
async fn restore_replaces_the_state_of_every_replica() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.commit_site(0, "saved").await;
    let path = cluster.directory.path().join("backup.redb");
    download_ledger(&cluster.configs[1], &path).await.unwrap();
    cluster.commit_site(0, "unsaved").await;
    let config = cluster.configs[0].clone();
    let restore_backup = async || restore_ledger(&config, open_ledger_file(&path).unwrap()).await;

    assert!(restore_backup().await.unwrap_err().to_string().contains("a running replica uses"));
    cluster.stop_node(0).await;
    cluster.commit_site(1, "unsaved").await;
    assert!(restore_backup().await.unwrap_err().to_string().contains("leads a working cluster"));

    cluster.stop_all_nodes().await;
    cluster.wipe_disk(1);
    let epoch = restore_backup().await.unwrap();
    cluster.start_stopped_nodes();
    assert_epoch_everywhere(&cluster, epoch).await;
    cluster.assert_sites_everywhere(&["saved"]).await;
}

#[tokio::test]
async fn disk_from_just_after_an_override_does_not_continue_alone() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.stop_all_nodes().await;
    let epoch = override_quorum(&cluster.configs[0]).await.unwrap();
    cluster.save_disk(0);
    cluster.start_stopped_nodes();
    assert_epoch_everywhere(&cluster, epoch).await;
    cluster.commit_site(0, "acknowledged").await;
    cluster.stop_all_nodes().await;

    cluster.roll_back_disk(0);
    cluster.start_node(0);
    let expected = Phase::Recovering { waiting_for: vec!["node-1".into(), "node-2".into()] };
    cluster.wait_for_status(0, |status| status.phase == expected).await;
    cluster.start_stopped_nodes();
    cluster.assert_sites_everywhere(&["acknowledged"]).await;
}

#[tokio::test]
async fn override_continues_from_the_most_recent_log() {
    let mut cluster = TestCluster::start_voters(3).await;
    let [holder, lost, lagging] = cluster.sort_by_leadership().await[..] else { unreachable!() };
    cluster.stop_node(lagging).await;
    cluster.commit_site(holder, "acknowledged").await;
    cluster.stop_all_nodes().await;
    cluster.start_node(holder);
    cluster.wait_for_status(holder, |status| status.node_id.is_some()).await;
    assert!(override_quorum(&cluster.configs[lagging]).await.unwrap_err().to_string().contains("more recent log"));

    cluster.stop_node(holder).await;
    cluster.start_node(lagging);
    let epoch = override_quorum(&cluster.configs[holder]).await.unwrap();
    cluster.start_node(holder);
    cluster.commit_site(lagging, "later").await;
    cluster.start_node(lost);
    assert_epoch_everywhere(&cluster, epoch).await;
    cluster.assert_sites_everywhere(&["acknowledged", "later"]).await;
}
