//! Clusters with an archive in a directory. Every stop is a power loss, unless a test keeps the runtime records.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;

use openraft::EntryPayload;
use openraft::async_runtime::WatchReceiver;
use pessimist_archive::Location;
use pessimist_files::copy_directory;
use pessimist_ledger::Queries;
use pessimist_protocol::pki::BackupKey;
use tokio::time::timeout;

use super::cluster::{TestCluster, read_sites, register_site, replace_directory};
use super::recovery::{ELECTION_DURATION, save_disk_of_running_node};
use crate::types::Membership;
use crate::{ArchiveSource, Role, get_runtime_record_path, open_ledger_file};

impl TestCluster {
    pub async fn start_cluster(voter_count: usize, has_archive: bool) -> Self {
        if has_archive { Self::start_with_archive(voter_count).await } else { Self::start_voters(voter_count).await }
    }

    async fn start_with_archive(voter_count: usize) -> Self {
        let cluster = Self::start_voters(voter_count).await;
        fs::create_dir(cluster.get_archive_path()).unwrap();
        let attach_archive = async || cluster.get_node(0).attach_archive(cluster.get_archive_location()).await.ok();
        cluster.wait_until("the archive is attached", attach_archive).await;
        cluster.wait_for_archive(true).await;
        cluster
    }

    fn get_archive_path(&self) -> PathBuf {
        self.directory.path().join("archive")
    }

    fn get_archive_location(&self) -> Location {
        format!("file://{}", self.get_archive_path().display()).parse().unwrap()
    }

    pub fn set_archive_reachable(&self, is_reachable: bool) {
        let (path, hidden_path) = (self.get_archive_path(), self.directory.path().join("hidden-archive"));
        match (is_reachable, hidden_path.exists()) {
            // A write that was in progress can have created the directory again.
            (true, true) => {
                while fs::rename(&hidden_path, &path).is_err() {
                    fs::remove_dir_all(&path).ok();
                }
            }
            (false, false) => fs::rename(path, hidden_path).unwrap(),
            _ => {}
        }
    }

    pub async fn wait_for_archive(&self, is_current: bool) {
        let is_expected =
            |node: &crate::Consensus| node.get_archive_status().is_some_and(|status| status.is_current == is_current);
        self.wait_until("the archive has the expected state", async || {
            self.nodes.iter().flatten().all(is_expected).then_some(())
        })
        .await;
    }

    async fn open_archive(&self) -> ArchiveSource {
        let root_directory = self.directory.path().join("root");
        self.root.save_files(&root_directory).unwrap();
        let key = BackupKey::load_directory(&root_directory).unwrap();
        ArchiveSource::open_location(&self.get_archive_location(), &key, |_| true).await.unwrap().unwrap()
    }

    pub async fn read_archived_sites(&self) -> Vec<String> {
        let path = self.directory.path().join("downloaded.redb");
        self.open_archive().await.download_ledger(&path).await.unwrap();
        let sites = open_ledger_file(&path).unwrap().list_sites(None, usize::MAX).unwrap();
        sites.into_iter().map(|site| site.id.to_string()).collect()
    }

    fn get_epoch_path(&self) -> PathBuf {
        let mut paths = fs::read_dir(self.get_archive_path()).unwrap().map(|entry| entry.unwrap().path());
        paths.find(|path| path.is_dir()).unwrap().join("epoch-0")
    }

    fn count_archived_objects(&self, kind: &str) -> usize {
        fs::read_dir(self.get_epoch_path().join(kind)).unwrap().count()
    }

    /// Stops a node, and returns its runtime record. Its disk is saved for `resume_memory_snapshot`.
    pub async fn take_memory_snapshot(&mut self, index: usize) -> Vec<u8> {
        self.stop_node(index).await;
        self.save_disk(index);
        fs::read(self.get_record_path(index)).unwrap()
    }

    pub fn resume_memory_snapshot(&mut self, index: usize, record: &[u8]) {
        self.roll_back_disk(index);
        fs::write(self.get_record_path(index), record).unwrap();
        self.start_node(index);
    }

    fn get_record_path(&self, index: usize) -> PathBuf {
        get_runtime_record_path(&self.configs[index].runtime_directory, &self.configs[index].node.consensus_address)
    }
}

pub async fn assert_no_read(cluster: &TestCluster, index: usize) {
    let result = timeout(3 * ELECTION_DURATION, cluster.read_sites(index)).await;
    assert!(result.is_err(), "the node answered with {result:?}");
}

#[tokio::test]
async fn every_confirmed_command_is_archived_and_compaction_bounds_the_archive() {
    let cluster = TestCluster::start_with_archive(3).await;
    let mut expected = Vec::new();
    for index in 0..150 {
        expected.push(format!("site-{index:03}"));
        cluster.commit_site(index % 3, &expected[index]).await;
        if index < 5 {
            assert_eq!(cluster.read_archived_sites().await, expected);
        }
    }
    let is_compacted =
        || cluster.count_archived_objects("segments") < 100 && cluster.count_archived_objects("snapshots") <= 3;
    let compact_archive = async || {
        cluster.commit_site(0, "site-000").await;
        is_compacted().then_some(())
    };
    cluster.wait_until("the archive is compacted", compact_archive).await;
    assert_eq!(cluster.read_archived_sites().await, expected);
}

async fn reboot_beside_unreachable_replicas(voter_count: usize, running_count: usize) {
    let mut cluster = TestCluster::start_with_archive(voter_count).await;
    for index in running_count..voter_count {
        cluster.stop_node(index).await;
    }
    cluster.commit_site(0, "1").await;
    cluster.stop_node(0).await;
    cluster.start_node(0);
    cluster.commit_site(0, "2").await;
    cluster.stop_all_nodes().await;
    (0..running_count).for_each(|index| cluster.start_node(index));
    cluster.commit_site(0, "3").await;

    // The unreachable replicas return, one with an empty disk, as others become unreachable and all machines reboot.
    cluster.stop_all_nodes().await;
    if running_count < voter_count {
        cluster.wipe_disk(running_count);
    }
    (voter_count / 2..voter_count).for_each(|index| cluster.start_node(index));
    cluster.commit_site(voter_count - 1, "4").await;
    cluster.start_stopped_nodes();
    cluster.wait_for_complete_membership().await;
    cluster.assert_sites_everywhere(&["1", "2", "3", "4"]).await;
}

#[tokio::test]
async fn every_majority_commits_after_reboots_beside_unreachable_replicas() {
    let sizes = [(1, 1), (3, 2), (5, 3), (5, 4), (7, 5)];
    futures::future::join_all(
        sizes.map(|(voter_count, running_count)| reboot_beside_unreachable_replicas(voter_count, running_count)),
    )
    .await;
}

#[tokio::test]
async fn majority_with_a_rejoining_replica_commits_at_each_step_of_its_return() {
    let reboot_at_step = async |is_joint: bool| {
        let mut cluster = TestCluster::start_with_archive(3).await;
        let [leader, follower, rejoining] = cluster.sort_by_leadership().await[..] else { unreachable!() };
        cluster.stop_node(rejoining).await;
        cluster.wipe_disk(rejoining);
        cluster.hook.is_blocked.send_replace(true);
        cluster.start_node(rejoining);
        cluster
            .wait_until("it has caught up", async || (!cluster.hook.calls.lock().unwrap().is_empty()).then_some(()))
            .await;
        if is_joint {
            let voter_ids = [leader, follower, rejoining].map(|index| cluster.get_node_id(index));
            let raft = cluster.get_node(leader).node.get_session().unwrap().raft.clone();
            let membership = raft.metrics().borrow_watched().membership_config.membership().clone();
            let configs = vec![membership.voter_ids().collect(), voter_ids.into()];
            let nodes: BTreeMap<_, _> = membership.nodes().map(|(&id, record)| (id, record.clone())).collect();
            raft.append_membership(Membership::new(configs, nodes).unwrap(), EntryPayload::Blank, []).await.unwrap();
        }
        cluster.stop_all_nodes().await;
        cluster.hook.is_blocked.send_replace(false);
        [follower, rejoining].into_iter().for_each(|index| cluster.start_node(index));
        cluster.commit_site(rejoining, "site").await;
        cluster.start_node(leader);
        cluster.wait_for_complete_membership().await;
    };
    tokio::join!(reboot_at_step(false), reboot_at_step(true));
}

#[tokio::test]
async fn minority_does_not_continue_from_the_archive() {
    let mut cluster = TestCluster::start_with_archive(3).await;
    cluster.commit_site(0, "site").await;
    cluster.stop_all_nodes().await;
    cluster.start_node(0);
    assert_no_read(&cluster, 0).await;
    cluster.start_node(1);
    cluster.assert_sites_everywhere(&["site"]).await;
}

#[tokio::test]
async fn old_or_empty_disk_beside_an_unreachable_replica_loses_nothing() {
    for is_wiped in [false, true] {
        let mut cluster = TestCluster::start_with_archive(3).await;
        save_disk_of_running_node(&mut cluster, 0).await;
        cluster.stop_node(1).await;
        // The archive is compacted meanwhile, so both nodes need its snapshot in the second case.
        for _ in 0..if is_wiped { 50 } else { 1 } {
            cluster.commit_site(0, "site").await;
        }
        cluster.stop_all_nodes().await;
        if is_wiped {
            cluster.wipe_disk(0)
        } else {
            cluster.roll_back_disk(0)
        }
        (0..2).for_each(|index| cluster.start_node(index));
        cluster.assert_sites_everywhere(&["site"]).await;
        cluster.start_node(2);
        cluster.wait_for_complete_membership().await;
    }
}

#[tokio::test]
async fn entry_survives_the_rollback_of_every_disk() {
    let mut cluster = TestCluster::start_with_archive(3).await;
    cluster.stop_all_nodes().await;
    (0..3).for_each(|index| cluster.save_disk(index));
    cluster.start_stopped_nodes();
    cluster.commit_site(0, "acknowledged").await;
    cluster.stop_all_nodes().await;
    (0..3).for_each(|index| cluster.roll_back_disk(index));
    cluster.start_stopped_nodes();
    cluster.assert_sites_everywhere(&["acknowledged"]).await;
}

#[tokio::test]
async fn entry_survives_a_memory_snapshot_while_its_other_holder_is_down() {
    let mut cluster = TestCluster::start_with_archive(3).await;
    cluster.keeps_runtime_records = true;
    let [holder, resumed, lagging] = cluster.sort_by_leadership().await[..] else { unreachable!() };
    cluster.stop_node(lagging).await;
    let record = cluster.take_memory_snapshot(resumed).await;
    cluster.start_node(resumed);
    cluster.commit_site(holder, "acknowledged").await;
    cluster.stop_all_nodes().await;

    cluster.resume_memory_snapshot(resumed, &record);
    cluster.start_node(lagging);
    cluster.assert_sites_everywhere(&["acknowledged"]).await;
}

/// The copy and the original each form a quorum with one peer, and never hear of each other.
#[tokio::test]
async fn replica_that_runs_twice_forks_nothing() {
    let mut cluster = TestCluster::start_with_archive(3).await;
    let [original, follower, other] = cluster.sort_by_leadership().await[..] else { unreachable!() };
    cluster.stop_node(other).await;
    cluster.commit_site(original, "first").await;
    let copy = cluster.add_config(Role::Voter);
    cluster.configs[copy].node.name = cluster.configs[original].node.name.clone();
    replace_directory(&cluster.get_state_directory(original), &cluster.get_state_directory(copy));
    for index in [original, follower] {
        cluster.blocked_links.extend([other, copy].into_iter().flat_map(|peer| [(index, peer), (peer, index)]));
    }
    cluster.start_stopped_nodes();
    cluster.commit_site(other, "second").await;
    assert!(cluster.read_sites(follower).await.contains("second"), "the first quorum answered from its own history");
    cluster.commit_site(follower, "third").await;
    assert_eq!(Vec::from_iter(cluster.read_sites(other).await), ["first", "second", "third"]);
}

#[tokio::test]
async fn disk_from_before_the_growth_elects_nobody_and_the_last_replica_needs_no_removed_one() {
    let mut cluster = TestCluster::start_with_archive(1).await;
    save_disk_of_running_node(&mut cluster, 0).await;
    cluster.wait_until_all_ready().await;
    for _ in 0..2 {
        let index = cluster.add_config(Role::Voter);
        let peer = cluster.configs[index].node.clone();
        cluster
            .wait_until("it is admitted", async || cluster.get_node(0).admit_node(peer.clone(), Role::Voter).await.ok())
            .await;
        cluster.start_node(index);
        cluster.wait_for_complete_membership().await;
    }
    cluster.commit_site(0, "acknowledged").await;
    cluster.stop_all_nodes().await;
    cluster.roll_back_disk(0);
    cluster.start_node(0);
    assert_no_read(&cluster, 0).await;
    cluster.start_stopped_nodes();
    cluster.wait_for_complete_membership().await;

    for name in ["node-1", "node-2"] {
        cluster.wait_until("it is removed", async || cluster.get_node(0).remove_node(name).await.ok()).await;
    }
    cluster.stop_all_nodes().await;
    cluster.list_all_nodes_as_peers();
    cluster.start_node(0);
    cluster.assert_sites_everywhere(&["acknowledged"]).await;
}

#[tokio::test]
async fn cluster_continues_without_its_archive_and_never_rebuilds_from_an_outdated_one() {
    let mut cluster = TestCluster::start_with_archive(3).await;
    save_disk_of_running_node(&mut cluster, 0).await;
    cluster.wait_for_archive(true).await;
    cluster.set_archive_reachable(false);
    cluster.commit_site(0, "first").await;
    cluster.wait_for_archive(false).await;
    cluster.stop_node(1).await;
    cluster.commit_site(0, "second").await;
    cluster.stop_all_nodes().await;

    // Only the unreachable node has the second entry, and only node 1 knows of the suspension.
    cluster.roll_back_disk(0);
    cluster.set_archive_reachable(true);
    (0..2).for_each(|index| cluster.start_node(index));
    assert_no_read(&cluster, 0).await;
    cluster.start_node(2);
    cluster.assert_sites_everywhere(&["first", "second"]).await;
    cluster.wait_for_archive(true).await;
    assert_eq!(cluster.read_archived_sites().await, ["first", "second"]);
}

#[tokio::test]
async fn majority_without_its_archive_waits_for_the_archive_or_the_unreachable_replica() {
    let mut cluster = TestCluster::start_with_archive(3).await;
    cluster.stop_node(2).await;
    cluster.set_archive_reachable(false);
    assert!(timeout(3 * ELECTION_DURATION, cluster.commit_site(0, "site")).await.is_err());
    cluster.set_archive_reachable(true);
    cluster.commit_site(0, "site").await;
}

#[tokio::test]
async fn emptied_or_outdated_archive_is_written_again() {
    let cluster = TestCluster::start_with_archive(3).await;
    let (path, copy_path) = (cluster.get_archive_path(), cluster.directory.path().join("copy"));
    cluster.commit_site(0, "site-0").await;
    copy_directory(&path, &copy_path, &[]).unwrap();
    let mut expected = vec!["site-0".to_owned()];
    for is_emptied in [false, true] {
        for is_replaced in [false, true] {
            if is_replaced {
                fs::rename(&path, cluster.directory.path().join(format!("replaced-{is_emptied}"))).unwrap();
                if is_emptied { fs::create_dir(&path) } else { fs::rename(&copy_path, &path) }.unwrap();
            }
            expected.push(format!("site-{}", expected.len()));
            cluster.commit_site(0, expected.last().unwrap()).await;
        }
        // The command was applied before the suspension that released it.
        cluster.read_sites(0).await;
        cluster.wait_for_archive(true).await;
        assert_eq!(cluster.read_archived_sites().await, expected);
    }
}

#[tokio::test]
async fn disks_from_a_suspension_answer_no_stale_read() {
    let mut cluster = TestCluster::start_with_archive(3).await;
    cluster.set_archive_reachable(false);
    cluster.wait_for_archive(false).await;
    cluster.keeps_runtime_records = true;
    let mut records = Vec::new();
    for index in 0..3 {
        records.push(cluster.take_memory_snapshot(index).await);
    }
    cluster.set_archive_reachable(true);
    (0..3).for_each(|index| cluster.start_node(index));
    cluster.wait_for_archive(true).await;
    cluster.commit_site(0, "north").await;
    for index in 0..3 {
        cluster.stop_node(index).await;
    }
    (0..3).for_each(|index| cluster.resume_memory_snapshot(index, &records[index]));
    for sites in futures::future::join_all((0..3).map(|index| cluster.read_sites(index))).await {
        assert_eq!(Vec::from_iter(sites), ["north"]);
    }
}

#[tokio::test]
async fn sealed_cluster_confirms_nothing() {
    let cluster = TestCluster::start_with_archive(3).await;
    cluster.commit_site(0, "before").await;
    let source = cluster.open_archive().await;
    cluster.commit_site(0, "between").await;
    assert!(source.seal_history().await.unwrap_err().to_string().contains("still writes"));
    cluster.open_archive().await.seal_history().await.unwrap();
    let (write, read) = tokio::join!(register_site(cluster.get_node(0), "after"), read_sites(cluster.get_node(1)));
    assert!(write.is_err() && read.is_err(), "{write:?} {read:?}");
    assert_eq!(cluster.read_archived_sites().await, ["before", "between"]);
}

#[tokio::test]
async fn detaching_needs_the_archive_or_every_replica() {
    for is_archive_lost in [false, true] {
        let mut cluster = TestCluster::start_with_archive(3).await;
        if is_archive_lost {
            cluster.set_archive_reachable(false)
        } else {
            cluster.stop_node(2).await
        }
        cluster.wait_until("it is detached", async || cluster.get_node(0).detach_archive().await.ok()).await;
        assert_eq!(cluster.get_node(0).get_archive_status(), None);
        cluster.commit_site(0, "site").await;
        cluster.set_archive_reachable(true);
        assert_eq!(cluster.read_archived_sites().await, [""; 0]);

        cluster.start_stopped_nodes();
        cluster
            .wait_until("it is attached", async || {
                cluster.get_node(1).attach_archive(cluster.get_archive_location()).await.ok()
            })
            .await;
        cluster.wait_for_archive(true).await;
        assert_eq!(BTreeSet::from_iter(cluster.read_archived_sites().await), cluster.read_sites(2).await);
    }
}

#[tokio::test]
async fn archive_that_can_only_be_read_is_suspended() {
    let cluster = TestCluster::start_with_archive(3).await;
    cluster.commit_site(0, "first").await;
    // No object can be created where a directory is, and listings omit an empty one.
    let next_number = cluster.count_archived_objects("segments");
    fs::create_dir(cluster.get_epoch_path().join(format!("segments/{next_number:020}"))).unwrap();
    cluster.commit_site(0, "second").await;
}

#[tokio::test]
async fn earlier_copy_of_the_archive_erases_nothing_after_a_power_loss() {
    let mut cluster = TestCluster::start_with_archive(3).await;
    let (path, copy_path) = (cluster.get_archive_path(), cluster.directory.path().join("copy"));
    cluster.commit_site(0, "first").await;
    cluster.stop_node(2).await;
    cluster.commit_site(0, "first").await;
    copy_directory(&path, &copy_path, &[]).unwrap();
    cluster.stop_all_nodes().await;
    (0..2).for_each(|index| cluster.save_disk(index));
    cluster.start_stopped_nodes();
    cluster.commit_site(0, "second").await;
    cluster.assert_sites_everywhere(&["first", "second"]).await;
    cluster.stop_all_nodes().await;
    // A power loss keeps the log, but not what was applied since the ledger's last fsync.
    for index in 0..2 {
        let saved_path = cluster.directory.path().join(format!("saved-{index}/ledger.redb"));
        fs::copy(saved_path, cluster.get_state_directory(index).join("ledger.redb")).unwrap();
    }
    fs::remove_dir_all(&path).unwrap();
    fs::rename(copy_path, path).unwrap();
    (0..2).for_each(|index| cluster.start_node(index));
    cluster.assert_sites_everywhere(&["first", "second"]).await;
    assert_eq!(cluster.read_archived_sites().await, ["first", "second"]);
}

#[tokio::test]
async fn replica_that_returns_without_the_current_state_lets_the_others_suspend_the_archive() {
    for is_wiped in [false, true] {
        let mut cluster = TestCluster::start_with_archive(3).await;
        cluster.stop_node(2).await;
        if is_wiped {
            cluster.wipe_disk(2);
        } else {
            cluster.stop_node(0).await;
            cluster.start_node(0);
        }
        cluster.commit_site(0, "first").await;
        cluster.set_archive_reachable(false);
        cluster.start_node(2);
        cluster.commit_site(2, "second").await;
        cluster.assert_sites_everywhere(&["first", "second"]).await;
    }
}

#[tokio::test]
async fn majority_fills_an_emptied_archive_without_the_unreachable_replica() {
    let mut cluster = TestCluster::start_with_archive(3).await;
    cluster.stop_node(2).await;
    cluster.commit_site(0, "first").await;
    cluster.set_archive_reachable(false);
    fs::create_dir_all(cluster.get_archive_path()).unwrap();
    cluster.commit_site(0, "second").await;
    assert_eq!(cluster.read_archived_sites().await, ["first", "second"]);
}

/// The stale quorum elects the removed replica, which cannot take part in a rebuild.
#[tokio::test]
async fn memory_snapshot_and_removed_replica_give_way_to_the_current_disks() {
    let mut cluster = TestCluster::start_with_archive(3).await;
    cluster.keeps_runtime_records = true;
    let record = cluster.take_memory_snapshot(0).await;
    cluster.commit_site(2, "first").await;
    cluster.stop_node(2).await;
    cluster.start_node(0);
    let index = cluster.add_config(Role::Voter);
    let peer = cluster.configs[index].node.clone();
    cluster
        .wait_until("it is admitted", async || cluster.get_node(1).admit_node(peer.clone(), Role::Voter).await.ok())
        .await;
    cluster.wait_until("it is removed", async || cluster.get_node(1).remove_node("node-2").await.ok()).await;
    cluster.start_node(index);
    cluster.wait_for_complete_membership().await;
    cluster.commit_site(1, "second").await;
    cluster.stop_all_nodes().await;

    cluster.resume_memory_snapshot(0, &record);
    cluster.start_node(2);
    assert_no_read(&cluster, 2).await;
    cluster.start_stopped_nodes();
    assert_eq!(Vec::from_iter(cluster.read_sites(0).await), ["first", "second"]);
}

#[tokio::test]
async fn lost_objects_that_return_with_later_numbers_hide_nothing() {
    let cluster = TestCluster::start_with_archive(3).await;
    for _ in 0..30 {
        cluster.commit_site(0, "first").await;
    }
    let epoch_path = cluster.get_epoch_path();
    let lost_path = cluster.directory.path().join("lost");
    fs::rename(epoch_path.join("segments"), &lost_path).unwrap();
    cluster.commit_site(0, "second").await;
    let last_name = fs::read_dir(&lost_path).unwrap().map(|entry| entry.unwrap().file_name()).max().unwrap();
    let later_number = last_name.to_str().unwrap().parse::<u64>().unwrap() + 100;
    fs::rename(lost_path.join(last_name), epoch_path.join(format!("segments/{later_number:020}"))).unwrap();
    let next_path = epoch_path.join(format!("segments/{:020}", later_number + 1));
    cluster.wait_until("the leader continues after it", async || next_path.exists().then_some(())).await;
    assert_eq!(cluster.read_archived_sites().await, ["first", "second"]);
}
