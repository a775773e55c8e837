//! Restores and overrides that meet a working cluster, a more recent log, or each other.

use std::fs;
use std::path::PathBuf;
use std::time::Instant;

use pessimist_ledger::{Command, SiteStatus};
use pessimist_protocol::pki::{self, Authority, DEFAULT_CERTIFICATE_LIFETIME};
use pessimist_protocol::runtime::get_now_ms;

use super::cluster::TestCluster;
use crate::network::REPORT_TIMEOUT;
use crate::poll::poll_until;
use crate::{
    Config, Phase, Role, Status, apply_archived_log, download_ledger, open_ledger_file, override_quorum, restore_ledger,
};

async fn create_backup(cluster: &TestCluster) -> PathBuf {
    cluster.commit_site(0, "saved").await;
    let path = cluster.directory.path().join("backup.redb");
    // A stall can start an election, during which a download fails.
    cluster.wait_until("the backup is saved", async || download_ledger(&cluster.configs[0], &path).await.ok()).await;
    path
}

async fn restore_backup(config: &Config, path: &std::path::Path) -> u64 {
    restore_ledger(config, open_ledger_file(path).unwrap()).await.unwrap()
}

/// Returns the configuration of a node that lists no other.
fn create_sole_config(cluster: &TestCluster, index: usize) -> Config {
    let mut config = cluster.configs[index].clone();
    config.peers.retain(|peer| *peer == config.node);
    config
}

/// Runs `command` while every other node drops the packets of commands, as behind a partition.
async fn run_in_partition<T>(cluster: &TestCluster, command: impl Future<Output = T>) -> T {
    let set_blocked = |is_blocked| {
        for consensus in cluster.nodes.iter().flatten() {
            consensus.node.transport.faults.are_commands_blocked.send_replace(is_blocked);
        }
    };
    set_blocked(true);
    let result = command.await;
    set_blocked(false);
    result
}

async fn wait_for_epoch(cluster: &TestCluster, epoch: u64) {
    for index in cluster.list_running_indexes() {
        cluster.wait_for_status(index, |status| status.epoch == epoch).await;
    }
    cluster.wait_for_complete_membership().await;
}

fn list_archives(cluster: &TestCluster, index: usize) -> Vec<PathBuf> {
    let paths = fs::read_dir(&cluster.configs[index].data_directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|path| path.to_string_lossy().contains("consensus.replaced-")).collect();
    paths.sort();
    paths
}

#[tokio::test]
async fn restore_on_a_removed_replica_leaves_the_cluster_alone() {
    let mut cluster = TestCluster::start_voters(3).await;
    let path = create_backup(&cluster).await;
    cluster.wait_until("the removal commits", async || cluster.get_node(0).remove_node("node-2").await.ok()).await;
    cluster.commit_site(0, "unsaved").await;
    cluster.stop_node(2).await;
    cluster.wipe_disk(2);
    cluster.configs[2] = create_sole_config(&cluster, 2);
    cluster.configs[2].is_sole_replica = true;
    restore_backup(&cluster.configs[2], &path).await;
    cluster.start_node(2);
    cluster.wait_for_status(2, Status::is_ready).await;

    // Both a restarted replica and one with an empty disk poll the removed node before they continue.
    cluster.stop_node(0).await;
    cluster.start_node(0);
    let is_decided = |status: &Status| status.is_ready() || status.epoch > 0;
    cluster.wait_for_status(0, is_decided).await;
    let index = cluster.add_config(Role::Worker);
    assert_eq!(cluster.get_node(0).get_status().epoch, 0);
    cluster.get_node(0).admit_node(cluster.configs[index].node.clone(), Role::Worker).await.unwrap();
    cluster.start_node(index);
    for index in [0, 1, index] {
        assert_eq!(Vec::from_iter(cluster.read_sites(index).await), ["saved", "unsaved"]);
    }
    assert_eq!(Vec::from_iter(cluster.read_sites(2).await), ["saved"]);
}

#[tokio::test]
async fn override_refuses_a_replica_that_was_started_on_an_empty_disk() {
    let mut cluster = TestCluster::start_voters(3).await;
    for index in [0, 1] {
        cluster.stop_node(index).await;
        cluster.wipe_disk(index);
    }
    cluster.start_node(0);
    cluster.wait_for_status(0, |status| status.cluster_id.is_some()).await;
    cluster.stop_all_nodes().await;
    assert!(override_quorum(&cluster.configs[0]).await.unwrap_err().to_string().contains("has no Raft state"));
}

#[tokio::test]
async fn guard_refuses_beside_a_majority_that_has_no_leader_or_refuses_its_certificate() {
    let mut cluster = TestCluster::start_voters(3).await;
    let path = create_backup(&cluster).await;
    cluster.stop_all_nodes().await;
    (1..3).for_each(|index| cluster.start_node(index));
    for index in [1, 2] {
        cluster.wait_until_waiting_for(index, 0).await;
    }
    let mut foreign_config = cluster.configs[0].clone();
    let (directory, identity) =
        (cluster.directory.path().join("foreign"), pki::Identity::new(pki::Role::Node, "node-0"));
    foreign_config.credentials = Authority::generate_self_signed()
        .unwrap()
        .issue_credentials(&directory, &identity, &["localhost:1".into()], DEFAULT_CERTIFICATE_LIFETIME)
        .unwrap();
    for (config, expected) in [
        (&cluster.configs[0], "a majority of its cluster run"),
        (&create_sole_config(&cluster, 0), "a majority of its cluster run"),
        (&foreign_config, "runs, but gives no report"),
    ] {
        let restore_result = restore_ledger(config, open_ledger_file(&path).unwrap()).await;
        for error in [restore_result.unwrap_err(), override_quorum(config).await.unwrap_err()] {
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
    let error = download_ledger(&foreign_config, &path).await.unwrap_err();
    assert!(error.to_string().contains("runs, but gives no report"), "{error}");
}

#[tokio::test]
async fn epoch_that_began_behind_a_partition_yields_to_the_working_cluster() {
    for is_restore in [false, true] {
        let mut cluster = TestCluster::start_voters(3).await;
        let path = create_backup(&cluster).await;
        cluster.stop_node(0).await;
        if is_restore {
            run_in_partition(&cluster, restore_backup(&cluster.configs[0], &path)).await;
        } else {
            run_in_partition(&cluster, override_quorum(&cluster.configs[0])).await.unwrap();
        }
        cluster.commit_site(1, "acknowledged").await;
        cluster.start_node(0);
        cluster.assert_sites_everywhere(&["acknowledged", "saved"]).await;
        wait_for_epoch(&cluster, 0).await;
    }
}

#[tokio::test]
async fn override_keeps_what_a_returning_majority_acknowledged() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.keeps_runtime_records = true;
    cluster.stop_all_nodes().await;
    let epoch = override_quorum(&cluster.configs[0]).await.unwrap();
    (1..3).for_each(|index| cluster.start_node(index));
    cluster.commit_site(1, "acknowledged").await;
    cluster.start_node(0);
    wait_for_epoch(&cluster, epoch).await;
    cluster.assert_sites_everywhere(&["acknowledged"]).await;
}

#[tokio::test]
async fn override_continues_from_a_more_recent_log_that_was_stopped() {
    for has_own_override in [false, true] {
        let mut cluster = TestCluster::start_voters(3).await;
        let [holder, lost, lagging] = cluster.sort_by_leadership().await[..] else { unreachable!() };
        cluster.stop_node(lagging).await;
        cluster.commit_site(holder, "acknowledged").await;
        cluster.stop_all_nodes().await;
        cluster.wipe_disk(lost);
        if has_own_override {
            override_quorum(&cluster.configs[holder]).await.unwrap();
        }
        override_quorum(&cluster.configs[lagging]).await.unwrap();
        cluster.start_node(holder);
        cluster.wait_for_status(holder, |status| status.cluster_id.is_some()).await;
        cluster.start_stopped_nodes();
        cluster.wait_for_complete_membership().await;
        cluster.assert_sites_everywhere(&["acknowledged"]).await;
    }
}

#[tokio::test]
async fn override_waits_for_a_more_recent_log_that_answers_late() {
    // After a reboot, a fence takes two polls. Each poll sends two requests.
    for (has_rebooted, lost_poll_count) in [(false, 1), (true, 1), (true, 2)] {
        let mut cluster = TestCluster::start_voters(3).await;
        let [holder, lost, lagging] = cluster.sort_by_leadership().await[..] else { unreachable!() };
        cluster.stop_node(lagging).await;
        cluster.commit_site(holder, "acknowledged").await;
        cluster.stop_all_nodes().await;
        cluster.wipe_disk(lost);
        override_quorum(&cluster.configs[lagging]).await.unwrap();
        if has_rebooted {
            cluster.delete_runtime_record(lagging);
        }
        cluster.start_stopped_nodes();
        cluster.isolate_node(holder);
        cluster.wait_for_requests(lagging, 2 * (lost_poll_count + 1)).await;
        cluster.heal_network();
        cluster.wait_for_complete_membership().await;
        cluster.assert_sites_everywhere(&["acknowledged"]).await;
    }
}

#[tokio::test]
async fn pending_restore_yields_only_to_a_majority_that_has_recorded_a_change_since() {
    for has_change in [true, false] {
        let mut cluster = TestCluster::start_voters(3).await;
        cluster.keeps_runtime_records = true;
        let path = create_backup(&cluster).await;
        cluster.stop_all_nodes().await;
        let epoch = restore_backup(&cluster.configs[0], &path).await;
        (1..3).for_each(|index| cluster.start_node(index));
        cluster.commit_site(1, "later").await;
        if has_change {
            let command = Command::SetSiteStatus { site: "later".parse().unwrap(), status: SiteStatus::Suspended }
                .with_operator("operator".into(), get_now_ms());
            let propose_change = async || cluster.get_node(1).propose_command(command.clone()).await.ok();
            cluster.wait_until("the change commits", propose_change).await;
        }
        cluster.wait_for_requests(1, 50).await;
        cluster.start_node(0);
        cluster.wait_for_complete_membership().await;
        assert_eq!(cluster.get_node(0).get_status().epoch, if has_change { 0 } else { epoch });
        cluster.assert_sites_everywhere(if has_change { &["later", "saved"] } else { &["saved"] }).await;
    }
}

#[tokio::test]
async fn restores_on_all_replicas_end_in_one_cluster() {
    let mut cluster = TestCluster::start_voters(3).await;
    let path = create_backup(&cluster).await;
    cluster.stop_all_nodes().await;
    // Concurrent restores nearly always begin in the same second, and so have the same epoch.
    let copy_path = |index: usize| path.with_extension(index.to_string());
    let restores = (0..3).map(async |index| {
        fs::copy(&path, copy_path(index)).unwrap();
        restore_backup(&cluster.configs[index], &copy_path(index)).await
    });
    let epochs = futures::future::join_all(restores).await;
    cluster.start_stopped_nodes();
    cluster.wait_for_complete_membership().await;
    assert!(epochs.contains(&cluster.get_node(0).get_status().epoch));
    cluster.commit_site(0, "later").await;
    cluster.assert_sites_everywhere(&["later", "saved"]).await;
}

#[tokio::test]
async fn restore_that_starts_late_yields_to_the_one_that_has_done_work() {
    let mut cluster = TestCluster::start_voters(3).await;
    let path = create_backup(&cluster).await;
    cluster.stop_all_nodes().await;
    let epoch = restore_backup(&cluster.configs[0], &path).await;
    while restore_backup(&cluster.configs[2], &path).await <= epoch {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    }
    (0..2).for_each(|index| cluster.start_node(index));
    cluster.wait_for_status(1, |status| status.epoch == epoch && status.is_ready()).await;
    cluster.commit_site(1, "acknowledged").await;
    cluster.start_node(2);
    cluster.assert_sites_everywhere(&["acknowledged", "saved"]).await;
    wait_for_epoch(&cluster, epoch).await;
}

/// Node 0 continues alone, and the other two continue the old epoch. Both sides acknowledge a command.
async fn create_fork() -> TestCluster {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.keeps_runtime_records = true;
    cluster.stop_all_nodes().await;
    cluster.configs[0] = create_sole_config(&cluster, 0);
    override_quorum(&cluster.configs[0]).await.unwrap();
    cluster.start_node(0);
    cluster.commit_site(0, "new").await;
    cluster.stop_node(0).await;
    (1..3).for_each(|index| cluster.start_node(index));
    cluster.commit_site(1, "old").await;
    cluster.start_node(0);
    for index in [1, 2] {
        cluster.wait_for_status(index, |status| status.phase == Phase::Removed).await;
    }
    cluster
}

async fn admit_old_majority(cluster: &TestCluster) {
    for index in [1, 2] {
        let admit_node =
            async || cluster.get_node(0).admit_node(cluster.configs[index].node.clone(), Role::Voter).await;
        cluster.wait_until("the admission commits", async || admit_node().await.ok()).await;
    }
    cluster.wait_for_complete_membership().await;
}

#[tokio::test]
async fn replaced_history_stops_and_stays_restorable() {
    let mut cluster = create_fork().await;
    assert_eq!(cluster.get_node(1).get_status().epoch, 0);
    let model_path = cluster.configs[1].data_directory.join("blobs/versions/hash");
    fs::create_dir_all(model_path.parent().unwrap()).unwrap();
    fs::write(&model_path, "model").unwrap();
    admit_old_majority(&cluster).await;
    fs::remove_file(model_path).unwrap();
    cluster.stop_all_nodes().await;
    override_quorum(&cluster.configs[1]).await.unwrap();

    let [archive, _] = &list_archives(&cluster, 1)[..] else { panic!("expected one archive for each epoch") };
    assert_eq!(fs::read(archive.join("blobs/versions/hash")).unwrap(), b"model");
    let path = cluster.directory.path().join("copy.redb");
    fs::copy(archive.join("ledger.redb"), &path).unwrap();
    apply_archived_log(archive, &path).unwrap();
    let epoch = restore_backup(&cluster.configs[1], &path).await;
    cluster.start_stopped_nodes();
    wait_for_epoch(&cluster, epoch).await;
    cluster.assert_sites_everywhere(&["old"]).await;
}

/// A known issue: neither side of the fork can know of the other, and two ledgers cannot be merged.
#[tokio::test]
#[should_panic(expected = "the ledger lacks a command")]
async fn fork_after_an_override_keeps_the_commands_of_both_sides() {
    let cluster = create_fork().await;
    admit_old_majority(&cluster).await;
    assert_eq!(Vec::from_iter(cluster.read_sites(0).await), ["new", "old"], "the ledger lacks a command");
}

#[tokio::test]
async fn worker_joins_a_new_epoch_after_its_admission() {
    let mut cluster = TestCluster::start_voters(3).await;
    let worker = cluster.add_config(Role::Worker);
    let peer = cluster.configs[worker].node.clone();
    cluster.get_node(0).admit_node(peer.clone(), Role::Worker).await.unwrap();
    cluster.start_node(worker);
    cluster.wait_for_complete_membership().await;
    for index in 0..3 {
        cluster.stop_node(index).await;
    }
    let epoch = override_quorum(&cluster.configs[0]).await.unwrap();
    cluster.start_stopped_nodes();
    cluster.wait_for_status(worker, |status| status.phase == Phase::Removed).await;
    let admit_node = async || cluster.get_node(0).admit_node(peer.clone(), Role::Worker).await.ok();
    cluster.wait_until("the admission commits", admit_node).await;
    wait_for_epoch(&cluster, epoch).await;
}

#[tokio::test]
async fn running_worker_does_not_cancel_a_restore() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.keeps_runtime_records = true;
    let worker = cluster.add_config(Role::Worker);
    cluster.get_node(0).admit_node(cluster.configs[worker].node.clone(), Role::Worker).await.unwrap();
    cluster.start_node(worker);
    cluster.wait_for_complete_membership().await;
    let path = create_backup(&cluster).await;
    for index in 0..3 {
        cluster.stop_node(index).await;
    }
    let epoch = restore_backup(&cluster.configs[0], &path).await;
    // A poll compares the ages in reports that are created up to 2 s apart.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    (1..3).for_each(|index| cluster.start_node(index));
    cluster.commit_site(worker, "unsaved").await;
    cluster.start_node(0);
    cluster.wait_for_status(0, Status::is_ready).await;
    assert_eq!(cluster.get_node(0).get_status().epoch, epoch);
}

#[tokio::test]
async fn admission_of_a_node_with_a_restored_backup_leaves_the_cluster_alone() {
    for is_established in [true, false] {
        let mut cluster = TestCluster::start_voters(3).await;
        let path = create_backup(&cluster).await;
        cluster.wait_until("the removal commits", async || cluster.get_node(0).remove_node("node-2").await.ok()).await;
        cluster.commit_site(0, "unsaved").await;
        cluster.stop_all_nodes().await;
        cluster.wipe_disk(2);
        if is_established {
            cluster.configs[2] = create_sole_config(&cluster, 2);
            cluster.configs[2].is_sole_replica = true;
        }
        restore_backup(&cluster.configs[2], &path).await;
        cluster.start_stopped_nodes();
        if is_established {
            cluster.wait_for_status(2, Status::is_ready).await;
        }
        let admit_node = async || cluster.get_node(0).admit_node(cluster.configs[2].node.clone(), Role::Voter).await;
        cluster.wait_until("the admission commits", async || admit_node().await.ok()).await;

        // A restarted replica polls the admitted node before it continues.
        cluster.stop_node(0).await;
        cluster.start_node(0);
        cluster.wait_for_status(0, |status| status.is_ready() || status.phase == Phase::Removed).await;
        assert!(cluster.get_node(0).get_status().is_ready());
        assert_eq!(Vec::from_iter(cluster.read_sites(0).await), ["saved", "unsaved"]);
    }
}

#[tokio::test]
async fn restore_behind_a_partition_yields_after_the_working_replicas_restart() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.keeps_runtime_records = true;
    let path = create_backup(&cluster).await;
    cluster.stop_node(0).await;
    run_in_partition(&cluster, restore_backup(&cluster.configs[0], &path)).await;
    cluster.commit_site(1, "acknowledged").await;
    let restored_at = std::time::Instant::now();
    let is_saved = async || {
        let history = crate::service_history::ServiceHistory::read_file(&cluster.configs[1].data_directory)?;
        let identity = cluster.get_node(1).node.find_storage()?.identity;
        let last = history.list_intervals(identity.cluster, std::time::Instant::now()).pop()?;
        (u128::from(last.end_age_ms) + 2_000 < restored_at.elapsed().as_millis()).then_some(())
    };
    cluster.wait_until("the saved interval covers the restore", is_saved).await;
    cluster.stop_all_nodes().await;
    (1..3).for_each(|index| cluster.start_node(index));
    cluster.wait_until_all_ready().await;
    cluster.start_node(0);
    let sites = Vec::from_iter(cluster.read_sites(0).await);
    assert_eq!(sites, ["acknowledged", "saved"], "the restore replaced the working cluster");
}

async fn start_backup_test(cluster: &mut TestCluster, index: usize, path: &std::path::Path) {
    cluster.wipe_disk(index);
    cluster.configs[index] = Config { is_sole_replica: true, ..create_sole_config(cluster, index) };
    restore_backup(&cluster.configs[index], path).await;
    cluster.start_node(index);
    cluster.wait_for_status(index, Status::is_ready).await;
}

#[tokio::test]
async fn backup_ignores_a_backup_test_on_a_removed_replica() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.wait_until("the removal commits", async || cluster.get_node(2).remove_node("node-0").await.ok()).await;
    cluster.stop_node(0).await;
    cluster.commit_site(2, "saved").await;
    let (path, removed_config) = (cluster.directory.path().join("backup.redb"), cluster.configs[0].clone());
    cluster.wait_until("the backup is saved", async || download_ledger(&removed_config, &path).await.ok()).await;
    start_backup_test(&mut cluster, 0, &path).await;
    cluster.stop_node(1).await;
    let error = download_ledger(&cluster.configs[1], &path).await.expect_err("the test's ledger was saved");
    assert!(matches!(error, crate::Error::Unavailable(_)), "{error}");
}

/// Moves node-2 to another machine. Returns the cluster and the index of that machine.
async fn start_cluster_with_moved_replica() -> (TestCluster, usize) {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.stop_node(2).await;
    let moved = cluster.add_config(Role::Voter);
    cluster.configs[moved].node.name = "node-2".into();
    cluster.configs[moved].credentials = cluster.configs[2].credentials.clone();
    let peer = cluster.configs[moved].node.clone();
    cluster.configs[moved].peers[2] = peer.clone();
    let admit_node = async || cluster.get_node(0).admit_node(peer.clone(), Role::Voter).await.ok();
    cluster.wait_until("the admission commits", admit_node).await;
    cluster.start_node(moved);
    cluster.wait_for_complete_membership().await;
    (cluster, moved)
}

/// Returns the status of node 0 while the former machine of node-2 tests a backup.
async fn run_backup_test_after_move(is_moved_replica_silent: bool) -> Status {
    let (mut cluster, moved) = start_cluster_with_moved_replica().await;
    let path = create_backup(&cluster).await;
    if is_moved_replica_silent {
        cluster.keeps_runtime_records = true;
        cluster.stop_node(moved).await;
    }
    start_backup_test(&mut cluster, 2, &path).await;

    // A restarted replica polls the former address before it continues.
    cluster.stop_node(0).await;
    let start = Instant::now();
    cluster.start_node(0);
    cluster.wait_for_status(0, |status| status.is_ready() || status.phase == Phase::Removed).await;
    // A stall can make one report time out. The replica was then silent for that poll, and the next must correct it.
    if !is_moved_replica_silent && start.elapsed() >= REPORT_TIMEOUT {
        cluster.wait_for_status(0, Status::is_ready).await;
    }
    cluster.get_node(0).get_status()
}

#[tokio::test]
async fn backup_test_on_the_former_machine_of_a_moved_replica_leaves_the_cluster_alone() {
    assert!(run_backup_test_after_move(false).await.is_ready());
}

#[tokio::test]
async fn sufficient_poll_waits_for_a_moved_replica_whose_former_machine_tests_a_backup() {
    let (mut cluster, moved) = start_cluster_with_moved_replica().await;
    let path = create_backup(&cluster).await;
    start_backup_test(&mut cluster, 2, &path).await;
    cluster.block_link(0, moved);
    let start = Instant::now();
    // Node 0, node 1 and the backup test answer.
    let poll = poll_until(&cluster.get_node(0).node, |poll| poll.reports.len() >= 3).await;
    let duration = start.elapsed();
    assert!(!poll.has_departed_replica() || duration >= REPORT_TIMEOUT, "the poll ended after {duration:?}");
}

/// See `journal/bugs/open/bug-backup-test-stops-cluster-after-move.md`.
#[tokio::test]
#[should_panic(expected = "the backup test stopped node 0")]
async fn backup_test_on_the_former_machine_of_a_silent_replica_leaves_the_cluster_alone() {
    assert_ne!(run_backup_test_after_move(true).await.phase, Phase::Removed, "the backup test stopped node 0");
}
