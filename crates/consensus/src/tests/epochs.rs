//! Restore and override.

use pessimist_ledger::{Blob, Command, Hash, Queries, RoundTiming, RunSpec, RunTrigger};
use tokio::time::timeout;

use super::cluster::TestCluster;
use super::recovery::ELECTION_DURATION;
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
    // A leader whose lease has just lapsed is found as part of a running majority instead.
    let error = restore_backup().await.unwrap_err().to_string();
    assert!(error.contains("leads a working cluster") || error.contains("a majority of its cluster run"), "{error}");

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
async fn new_epoch_waits_while_a_majority_can_continue_the_old_one() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.keeps_runtime_records = true;
    cluster.stop_all_nodes().await;
    let epoch = override_quorum(&cluster.configs[0]).await.unwrap();
    // The others answer the polls of node 0, but cannot read its epoch.
    for index in [1, 2] {
        cluster.start_node(index);
        let faults = &cluster.get_node(index).node.transport.faults;
        faults.blocked_requests.send_replace([cluster.configs[0].node.consensus_address.clone()].into());
    }
    cluster.start_node(0);
    cluster.wait_for_requests(0, 20).await;
    let expected = Phase::Recovering { waiting_for: vec!["node-1".into(), "node-2".into()] };
    assert_eq!(cluster.get_node(0).get_status().phase, expected);
    cluster.heal_network();
    assert_epoch_everywhere(&cluster, epoch).await;
}

#[tokio::test]
async fn power_loss_just_after_an_override_needs_all_replicas_but_no_operator() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.stop_all_nodes().await;
    let epoch = override_quorum(&cluster.configs[0]).await.unwrap();
    cluster.delete_runtime_record(0);
    (0..2).for_each(|index| cluster.start_node(index));
    cluster.wait_for_status(0, |status| status.phase == Phase::Unconfirmed).await;
    cluster.start_node(2);
    assert_epoch_everywhere(&cluster, epoch).await;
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
    let previous_id = log.find_last_command_id();
    let is_appended = async || (log.find_last_command_id() > previous_id).then_some(());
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
async fn override_omits_a_publication_unless_it_is_known_to_be_committed() {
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
        let epoch = override_quorum(&cluster.configs[leader]).await.unwrap();
        cluster.start_stopped_nodes();
        assert_epoch_everywhere(&cluster, epoch).await;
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

/// See `journal/bugs/open/bug-sole-replica-waits-for-removed-replicas.md`.
#[tokio::test]
#[should_panic(expected = "the replica waits for the removed ones")]
async fn only_remaining_replica_restarts_without_the_removed_ones() {
    let mut cluster = shrink_to_one_replica().await;
    cluster.start_node(0);
    let result = timeout(ELECTION_DURATION, cluster.assert_sites_everywhere(&["saved"])).await;
    result.expect("the replica waits for the removed ones");
}
