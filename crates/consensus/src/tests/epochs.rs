//! The first state of a recovered epoch.

use std::path::{Path, PathBuf};

use pessimist_ledger::{Blob, Command, Queries, RecoveryCommand, RoundTiming, RunSpec, RunTrigger};
use pessimist_protocol::pki::{DEFAULT_CERTIFICATE_LIFETIME, Generation};
use pessimist_types::Hash;
use tokio::time::timeout;

use super::cluster::TestCluster;
use super::recovery::ELECTION_DURATION;
use crate::{Phase, apply_stored_log, create_epoch, download_ledger, open_ledger_file};

async fn assert_epoch_everywhere(cluster: &TestCluster, epoch: u64) {
    for index in cluster.list_running_indexes() {
        cluster.wait_for_status(index, |status| status.epoch == epoch).await;
    }
    cluster.wait_for_complete_membership().await;
    assert_eq!(cluster.get_node(0).read_ledger(|ledger| ledger.get_state()).unwrap().unwrap().epoch, epoch);
}

/// Gives the nodes `indexes` an authority of `epoch`, and that epoch's first state from the ledger in `path`.
fn recover_nodes(cluster: &mut TestCluster, indexes: &[usize], path: &Path, epoch: u64) {
    let (authority, mut replicas) =
        (cluster.root.issue_authority(Generation { epoch, rotation: 0 }).unwrap(), Vec::new());
    for &index in indexes {
        let config = &mut cluster.configs[index];
        let (directory, identity) = (config.credentials.get_directory().unwrap(), config.credentials.get_identity());
        config.credentials =
            authority.issue_credentials(directory, &identity, &[], DEFAULT_CERTIFICATE_LIFETIME).unwrap();
        replicas.push((config.node.clone(), config.data_directory.clone()));
    }
    for &index in indexes {
        cluster.configs[index].peers = replicas.iter().map(|(peer, _)| peer.clone()).collect();
    }
    let command = Command::Recovery(RecoveryCommand::Start {
        epoch,
        wait_ms: 0,
        source: pessimist_ledger::SourceKind::Backup,
        now_ms: 0,
        rule_revision: pessimist_ledger::RECOVERY_RULE_REVISION,
    });
    create_epoch(&open_ledger_file(path).unwrap(), epoch, &[command], true, &replicas).unwrap();
}

fn recover_cluster(cluster: &mut TestCluster, path: &Path, epoch: u64) {
    recover_nodes(cluster, &[0, 1, 2], path, epoch);
}

async fn create_backup(cluster: &TestCluster) -> PathBuf {
    let path = cluster.directory.path().join("backup.redb");
    download_ledger(&cluster.configs[1], &path).await.unwrap();
    path
}

/// Returns the path of a ledger with the rest of the log in the Raft state `name` of the stopped node `index`.
async fn copy_state(cluster: &TestCluster, index: usize, name: &str) -> PathBuf {
    let (directory, path) =
        (cluster.configs[index].data_directory.join(name), cluster.directory.path().join("copy.redb"));
    std::fs::copy(directory.join("ledger.redb"), &path).unwrap();
    tokio::task::spawn_blocking(move || apply_stored_log(&directory, &path).map(|()| path)).await.unwrap().unwrap()
}

async fn copy_survivor(cluster: &TestCluster, index: usize) -> PathBuf {
    copy_state(cluster, index, "consensus").await
}

#[tokio::test]
async fn recovery_replaces_the_state_of_every_replica_and_keeps_it_aside() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.commit_site(0, "saved").await;
    let path = create_backup(&cluster).await;
    cluster.commit_site(0, "unsaved").await;
    cluster.stop_all_nodes().await;
    cluster.wipe_disk(1);
    recover_cluster(&mut cluster, &path, 1);
    cluster.start_stopped_nodes();
    assert_epoch_everywhere(&cluster, 1).await;
    cluster.assert_sites_everywhere(&["saved"]).await;

    cluster.stop_all_nodes().await;
    let names = std::fs::read_dir(&cluster.configs[0].data_directory).unwrap().map(|entry| entry.unwrap().file_name());
    let name = names.filter_map(|name| name.into_string().ok()).find(|name| name.starts_with("consensus.replaced-"));
    let path = copy_state(&cluster, 0, &name.unwrap()).await;
    recover_cluster(&mut cluster, &path, 2);
    cluster.start_stopped_nodes();
    assert_epoch_everywhere(&cluster, 2).await;
    cluster.assert_sites_everywhere(&["saved", "unsaved"]).await;
}

#[tokio::test]
async fn first_state_of_an_epoch_does_not_continue_alone_when_it_is_copied_again() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.stop_all_nodes().await;
    let path = copy_survivor(&cluster, 0).await;
    recover_cluster(&mut cluster, &path, 1);
    cluster.save_disk(0);
    cluster.start_stopped_nodes();
    assert_epoch_everywhere(&cluster, 1).await;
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
async fn recovered_replica_and_the_earlier_majority_ignore_each_other() {
    let mut cluster = TestCluster::start_voters(3).await;
    let path = create_backup(&cluster).await;
    cluster.stop_node(2).await;
    recover_nodes(&mut cluster, &[2], &path, 1);
    cluster.configs[2].is_sole_replica = true;
    cluster.start_node(2);
    cluster.commit_site(2, "recovered").await;
    cluster.commit_site(0, "earlier").await;
    for (index, epoch, name) in [(0, 0, "earlier"), (2, 1, "recovered")] {
        let sites = cluster.get_node(index).read_ledger(|ledger| ledger.list_sites(None, 9)).unwrap().unwrap();
        let names = Vec::from_iter(sites.iter().map(|site| site.id.as_str()));
        assert_eq!((cluster.get_node(index).get_status().epoch, names), (epoch, vec![name]));
    }
}

/// Starts a run, and returns the command that publishes its initial version.
async fn prepare_publication(cluster: &TestCluster, index: usize) -> Command {
    let (task_hash, timing) = (Hash::digest_bytes(b"task"), RoundTiming::default());
    let [task_text, learner_settings, model_signature] = ["task", "{}", "shape"].map(String::from);
    let spec =
        RunSpec { task_text, task_hash, learner_settings, model_signature, round_count: 1, timing, bundle: None };
    let trigger = RunTrigger::Manual { request_id: "run".into() };
    let start = Command::StartRun { trigger, spec, finish_by_ms: None, now_ms: 0 };
    let start_run = async || cluster.get_node(index).propose_command(start.clone()).await.ok();
    cluster.wait_until("the run starts", start_run).await.into_result().unwrap();
    let holders = (0..3).map(|index| cluster.get_node_id(index)).collect();
    let model = Blob { hash: Hash::digest_bytes(b"model"), size_bytes: 5, holders };
    Command::PublishInitialVersion { run: 1, model, check_id: "check".into(), score: 1.0, now_ms: 0 }
}

/// Starts Raft's append of `command` on the isolated node `index`, and returns when the entry is durable.
async fn append_uncommitted(cluster: &TestCluster, index: usize, command: Command) {
    let consensus = cluster.get_node(index);
    let log = consensus.node.find_storage().unwrap().log.clone();
    let previous_id = log.get_last_log_id();
    let is_appended = async || (log.get_last_log_id() > previous_id).then_some(());
    let propose_command = async {
        assert!(consensus.propose_command(command).await.is_err());
        std::future::pending().await
    };
    tokio::select! {
        () = propose_command => {}
        () = cluster.wait_until("the entry is in the log", is_appended) => log.flush_writes().await.unwrap(),
    }
}

#[tokio::test]
async fn recovery_omits_a_publication_unless_it_is_known_to_be_committed() {
    for is_committed in [false, true] {
        let mut cluster = TestCluster::start_voters(3).await;
        let publication = prepare_publication(&cluster, 0).await;
        let leader = cluster.sort_by_leadership().await[0];
        if is_committed {
            cluster.get_node(leader).propose_command(publication).await.unwrap().into_result().unwrap();
            cluster.commit_site(leader, "later").await;
        } else {
            cluster.isolate_node(leader);
            append_uncommitted(&cluster, leader, publication).await;
        }
        cluster.stop_all_nodes().await;
        let path = copy_survivor(&cluster, leader).await;
        recover_cluster(&mut cluster, &path, 1);
        cluster.start_stopped_nodes();
        assert_epoch_everywhere(&cluster, 1).await;
        let state = cluster.get_node(leader).read_ledger(|ledger| ledger.get_state()).unwrap().unwrap();
        assert_eq!((state.last_run, state.latest_version), (1, is_committed.then_some(0)));
    }
}

/// Removes the nodes 1 and 2, which stay in the configuration of node 0, and stops all nodes.
async fn shrink_to_one_replica() -> TestCluster {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.keeps_runtime_records = true;
    for (index, name) in [(2, "node-2"), (1, "node-1")] {
        cluster.wait_until("the removal commits", async || cluster.get_node(0).remove_node(name).await.ok()).await;
        cluster.stop_node(index).await;
    }
    cluster.commit_site(0, "saved").await;
    cluster.stop_node(0).await;
    cluster
}

/// The disk and the runtime record are the same if the cluster has since grown again from another machine.
#[tokio::test]
async fn only_remaining_replica_waits_for_the_replicas_in_its_configuration() {
    let mut cluster = shrink_to_one_replica().await;
    for is_sole_replica in [false, true] {
        cluster.configs[0].is_sole_replica = is_sole_replica;
        cluster.start_node(0);
        let expected = Phase::Recovering { waiting_for: vec!["node-1".into(), "node-2".into()] };
        cluster.wait_for_status(0, |status| status.phase == expected).await;
        assert!(timeout(ELECTION_DURATION, cluster.wait_until_all_ready()).await.is_err());
        cluster.stop_node(0).await;
    }
    cluster.configs[0].is_sole_replica = false;
    cluster.configs[0].peers.truncate(1);
    cluster.start_node(0);
    cluster.assert_sites_everywhere(&["saved"]).await;
}
