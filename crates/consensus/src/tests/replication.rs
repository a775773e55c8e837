//! Bootstrap, proposals, reads and failover.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use pessimist_ledger::{Command, Queries, Response, RunStatus, SiteStatus};
use pessimist_protocol::pki;

use super::cluster::{TestCluster, read_sites, register_site};
use crate::compaction::{CHECKPOINT_ENTRY_COUNT, RETAINED_BYTES, RETAINED_ENTRY_COUNT};
use crate::network::{Call, Transport};
use crate::node::LEADER_LEASE;
use crate::types::{Cluster, Identity, Proposal};
use crate::{Consensus, Error, Role};

#[tokio::test]
async fn every_replica_commits_and_reads() {
    for voter_count in [1, 3, 5] {
        let cluster = TestCluster::start_voters(voter_count).await;
        for index in 0..voter_count {
            let name = format!("site-{index}");
            cluster.commit_site(index, &name).await;
            let local_site = cluster.get_node(index).read_ledger(|ledger| ledger.get_site(&name.parse().unwrap()));
            assert!(local_site.unwrap().unwrap().is_some(), "propose returns after the local apply");
            assert_eq!(cluster.read_sites((index + 1) % voter_count).await.len(), index + 1);
        }
        let ledger_nodes = cluster.get_node(0).read_ledger(|ledger| ledger.list_nodes()).unwrap().unwrap();
        assert_eq!(ledger_nodes.len(), voter_count);
    }
}

#[tokio::test]
async fn bootstrap_needs_every_peer_and_only_one_flag() {
    let mut cluster = TestCluster::new(3);
    cluster.configs[0].bootstrap = false;
    cluster.configs[2].bootstrap = false;
    cluster.start_node(0);
    cluster.start_node(1);
    cluster.wait_until_waiting_for(1, 2).await;
    assert_eq!(cluster.get_node(1).get_status().cluster_id, None);
    cluster.start_node(2);
    cluster.wait_for_complete_membership().await;
}

#[tokio::test]
async fn stopped_leader_is_replaced() {
    let mut cluster = TestCluster::start_voters(3).await;
    cluster.commit_site(0, "before").await;
    let order = cluster.sort_by_leadership().await;
    cluster.stop_node(order[0]).await;
    cluster.commit_site(order[1], "during").await;
    cluster.start_node(order[0]);
    cluster.assert_sites_everywhere(&["before", "during"]).await;
}

#[tokio::test]
async fn isolated_leader_serves_no_stale_read() {
    let cluster = TestCluster::start_voters(3).await;
    let order = cluster.sort_by_leadership().await;
    cluster.isolate_node(order[0]);
    cluster.commit_site(order[1], "majority").await;
    let old_leader = cluster.get_node(order[0]);
    let (read, write) = tokio::join!(read_sites(old_leader), register_site(old_leader, "minority"));
    assert!(matches!((read, write), (Err(Error::Unavailable(_)), Err(Error::Unavailable(_)))));
    cluster.heal_network();
    cluster.assert_sites_everywhere(&["majority"]).await;
}

#[tokio::test]
async fn leader_that_cannot_receive_is_replaced() {
    let cluster = TestCluster::start_voters(3).await;
    let order = cluster.sort_by_leadership().await;
    cluster.block_link(order[1], order[0]);
    cluster.block_link(order[2], order[0]);
    cluster.commit_site(order[1], "site").await;
    cluster.heal_network();
    cluster.assert_sites_everywhere(&["site"]).await;
}

#[tokio::test]
async fn majority_on_links_slower_than_the_lease_elects_a_leader_and_later_regains_its_timeouts() {
    let cluster = TestCluster::start_voters(5).await;
    cluster.commit_site(0, "before").await;
    let order = cluster.sort_by_leadership().await;
    cluster.set_round_trip(Duration::from_millis(1500));
    order[..2].iter().for_each(|&index| cluster.isolate_node(index));
    cluster.commit_site(order[2], "during").await;
    assert_eq!(cluster.read_sites(order[3]).await.len(), 2);

    cluster.set_round_trip(Duration::ZERO);
    cluster.heal_network();
    let is_unscaled = |node: &Consensus| node.scale_timeout(LEADER_LEASE) == LEADER_LEASE;
    let are_all_unscaled = async || cluster.nodes.iter().flatten().all(is_unscaled).then_some(());
    cluster.wait_until("the usual timeouts return", are_all_unscaled).await;
    cluster.assert_sites_everywhere(&["before", "during"]).await;
}

#[tokio::test]
async fn repeated_proposal_is_applied_once() {
    let cluster = TestCluster::start_voters(1).await;
    cluster.commit_site(0, "site").await;
    let consensus = cluster.get_node(0);
    let create_command = |status| Command::SetSiteStatus { site: "site".parse().unwrap(), status };
    let command = pessimist_ledger::encode_value(&create_command(SiteStatus::Suspended)).into();
    let proposal = Proposal { origin_index: 1, nonce: 1, command };
    let session = consensus.node.get_current_session().unwrap();
    let first = session.commit_proposal(&consensus.node, proposal.clone()).await.unwrap();
    assert!(matches!(consensus.propose_command(create_command(SiteStatus::Active)).await, Ok(Response::Site(_))));
    let second = session.commit_proposal(&consensus.node, proposal).await.unwrap();
    assert_eq!(first, second);
    let site = consensus.read_ledger(|ledger| ledger.get_site(&"site".parse().unwrap())).unwrap().unwrap().unwrap();
    assert_eq!(site.status, SiteStatus::Active);
}

#[tokio::test]
async fn node_behind_the_compacted_log_receives_a_snapshot() {
    let mut cluster = TestCluster::start_voters(3).await;
    let order = cluster.sort_by_leadership().await;
    let node_id = cluster.get_node_id(order[2]);
    cluster.stop_node(order[2]).await;
    let entry_count = RETAINED_ENTRY_COUNT + 2 * CHECKPOINT_ENTRY_COUNT;
    let commit_site = async |index| cluster.commit_site(order[0], &format!("site-{}", index % 5_000)).await;
    futures::stream::iter(0..entry_count).for_each_concurrent(1_000, commit_site).await;
    for &index in &order[..2] {
        let session = cluster.get_node(index).node.get_current_session().unwrap();
        let is_compacted = async || session.get_metrics().purged.filter(|log_id| log_id.index > 100);
        cluster.wait_until("the log is compacted", is_compacted).await;
    }
    cluster.start_node(order[2]);
    assert_eq!(cluster.read_sites(order[2]).await.len(), 5_000);
    assert_eq!(cluster.get_node_id(order[2]), node_id);
    cluster.stop_all_nodes().await;
    cluster.start_stopped_nodes();
    assert_eq!(cluster.read_sites(order[2]).await.len(), 5_000);
}

/// Commits more bytes than the log retains, makes a checkpoint, and returns an index before those bytes.
async fn exceed_retained_bytes(cluster: &TestCluster) -> u64 {
    const COMMAND_BYTES: usize = 1 << 20;
    let node = cluster.get_node(0);
    let start_index = node.get_status().applied_index;
    for _ in 0..RETAINED_BYTES / COMMAND_BYTES + 2 {
        let detail = Some("x".repeat(COMMAND_BYTES));
        let command = Command::FinishRun { run: 1, status: RunStatus::Failed, detail, now_ms: 0 };
        cluster.wait_until("a command commits", async || node.propose_command(command.clone()).await.ok()).await;
    }
    make_checkpoint(cluster).await;
    start_index
}

async fn make_checkpoint(cluster: &TestCluster) {
    cluster.commit_site(0, "site").await;
    let session = cluster.get_node(0).node.get_current_session().unwrap();
    let applied = session.get_metrics().last_applied;
    let has_checkpoint = async || {
        session.raft.trigger().snapshot().await.unwrap();
        (session.get_metrics().snapshot >= applied).then_some(())
    };
    cluster.wait_until("the ledger is durable", has_checkpoint).await;
}

#[tokio::test]
async fn leader_keeps_the_entries_after_a_snapshot_until_its_receiver_has_them() {
    let mut cluster = TestCluster::start_voters(1).await;
    let session = cluster.get_node(0).node.get_current_session().unwrap();
    let wait_for_purge = async |cluster: &TestCluster, index| {
        let is_purged = async || session.get_metrics().purged.filter(|log_id| log_id.index >= index);
        cluster.wait_until("the log is purged", is_purged).await.index
    };
    wait_for_purge(&cluster, exceed_retained_bytes(&cluster).await).await;

    let leader = cluster.get_node(0).clone();
    let faults = &leader.node.transport.faults;
    faults.are_snapshots_blocked.send_replace(true);
    let worker = cluster.add_config(Role::Worker);
    leader.admit_node(cluster.configs[worker].node.clone(), Role::Worker).await.unwrap();
    let earlier_index = leader.get_status().applied_index;
    cluster.start_node(worker);
    let has_begun = async || (faults.snapshot_count.load(Ordering::Relaxed) > 0).then_some(());
    cluster.wait_until("the transfer has begun", has_begun).await;
    let snapshot_index = exceed_retained_bytes(&cluster).await;
    assert!(wait_for_purge(&cluster, earlier_index).await <= snapshot_index);

    faults.are_snapshots_blocked.send_replace(false);
    cluster.assert_sites_everywhere(&["site"]).await;
    let has_released_pin = async || {
        make_checkpoint(&cluster).await;
        session.get_metrics().purged.filter(|log_id| log_id.index > snapshot_index)
    };
    cluster.wait_until("the pinned entries are purged", has_released_pin).await;
}

#[tokio::test]
async fn calls_need_the_exact_identity_and_a_node_certificate() {
    let cluster = TestCluster::start_voters(1).await;
    let address = &cluster.configs[0].node.consensus_address;
    let transport = Transport::new(&cluster.configs[0].credentials, None);
    let identity = transport.fetch_report(address).await.unwrap().get_identity().unwrap();
    let send_call = async |target| transport.send_call::<u64>(address, target, Call::GetReadIndex, Duration::MAX).await;
    send_call(identity).await.unwrap();
    for target in [
        Identity { node_id: identity.node_id + 1, ..identity },
        Identity { cluster: Cluster { id: identity.cluster.id + 1, ..identity.cluster }, ..identity },
        Identity { cluster: Cluster { epoch: 1, ..identity.cluster }, ..identity },
    ] {
        assert!(send_call(target).await.unwrap_err().to_string().contains("the call is for"));
    }
    for credentials in [
        cluster.issue_credentials(pki::Role::Site, "site"),
        cluster.issue_credentials(pki::Role::Operator, "operator"),
        TestCluster::new(1).configs[0].credentials.clone(),
    ] {
        assert!(Transport::new(&credentials, None).fetch_report(address).await.is_err());
    }
}

#[tokio::test]
async fn data_directory_and_port_are_exclusive() {
    let mut cluster = TestCluster::start_voters(1).await;
    let get_start_error = |config| Consensus::start_node(config, cluster.hook.clone()).err().unwrap().to_string();
    assert!(get_start_error(cluster.configs[0].clone()).contains("a running replica uses"));
    cluster.configs[0].data_directory.push("other");
    assert!(get_start_error(cluster.configs[0].clone()).contains("cannot listen on"));
}

#[tokio::test]
async fn follower_of_a_leader_without_a_majority_reports_no_quorum() {
    let cluster = TestCluster::start_voters(5).await;
    let leader = cluster.sort_by_leadership().await[0];
    let follower = (leader + 1) % 5;
    let has_quorum = || cluster.get_node(follower).get_contact().has_quorum;
    (2..5).for_each(|offset| cluster.isolate_node((leader + offset) % 5));
    cluster.wait_until("the follower has no quorum", async || (!has_quorum()).then_some(())).await;
    cluster.heal_network();
    cluster.wait_until("the follower has a quorum", async || has_quorum().then_some(())).await;
}

#[tokio::test]
async fn follower_of_a_leader_without_a_majority_reports_the_isolation() {
    let cluster = TestCluster::start_voters(5).await;
    let order = cluster.sort_by_leadership().await;
    order[2..].iter().for_each(|&index| cluster.isolate_node(index));
    assert_eq!(cluster.get_node(order[1]).wait_for_read_barrier().await, Err(crate::Error::from_isolation()));
}
