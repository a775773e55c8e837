//! Gives a node with an empty disk an identity, in an existing cluster or a new one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use openraft::{EntryPayload, LogIdOptionExt};
use pessimist_ledger::{NodeId, RecoveryQueries};
use pessimist_protocol::runtime::run_blocking;
use serde_bytes::ByteBuf;
use tokio::time::sleep;

use crate::lifecycle::Restart;
use crate::node::{Node, State};
use crate::poll::{POLL_INTERVAL, Poll, poll_nodes};
use crate::storage::{StateMachine, Storage, StorageResult};
use crate::types::{Cluster, Entry, Identity, LeaderId, LogId, Membership, NodeRecord, generate_id};
use crate::{Config, Peer, Phase, Role};

/// A node that lists no other peer waits this long for a call from a cluster that has grown around it.
pub const SOLE_PEER_DELAY: Duration = Duration::from_secs(1);

/// Polls until it finds a cluster or may create one, and then creates the Raft state under a new node ID.
///
/// Another node can put the reported ID into a first membership at any time, so that ID must survive a restart.
pub async fn create_identity(node: &Arc<Node>) -> StorageResult<()> {
    let has_history = node.directory.has_history()?;
    let (mut node_id, mut is_reused) = (generate_id(), false);
    if !has_history && node.config.role == Role::Voter {
        let node = node.clone();
        let reserved_id = run_blocking(move || node.directory.reserve_id(&node.config.node.name, node_id)).await?;
        (node_id, is_reused) = (reserved_id, reserved_id != node_id);
    }
    node.replace_state(State::Empty { node_id, has_history });
    if node.config.bootstrap && node.config.peers.len() <= 1 {
        sleep(SOLE_PEER_DELAY).await;
    }
    let (cluster, membership) = loop {
        let poll = poll_nodes(node).await;
        if let Some(cluster) = poll.select_cluster(node) {
            let voters = poll.get_voters(cluster);
            if is_reused && !voters.is_empty() && voters.iter().all(|voter| voter.id != node_id) {
                (node_id, is_reused) = (generate_id(), false);
            }
            break (cluster, None);
        }
        if let Some(membership) = decide_bootstrap(&node.config, &poll) {
            tracing::info!("creating a cluster");
            break (
                Cluster { id: generate_id(), epoch: node.config.credentials.get_generation().epoch },
                Some(membership),
            );
        }
        node.set_phase(Phase::Recovering { waiting_for: poll.list_unreachable_names() });
        sleep(POLL_INTERVAL).await;
    };
    let node = node.clone();
    run_blocking(move || {
        let identity = Identity { cluster, node_id };
        if is_reused && membership.is_none() {
            // The disk may be an old copy of one that went on to vote under this ID, so the node recovers as such.
            return node.directory.write_storage(identity, |_| Ok(())).map(drop);
        }
        node.directory.create_storage(identity, |state_machine| match membership {
            Some(membership) => apply_initial_entries(state_machine, [EntryPayload::Membership(membership)]).map(drop),
            None => Ok(()),
        })
    })
    .await
}

/// Returns the first membership if no listed voter has ever been in a cluster, and this node is the first by name
/// among those that were started with the bootstrap flag.
fn decide_bootstrap(config: &Config, poll: &Poll) -> Option<Membership> {
    let reports: Vec<_> = config
        .peers
        .iter()
        .chain([&config.node])
        .map(|peer| poll.reports.iter().find(|report| report.peer.name == peer.name && !report.has_history))
        .collect::<Option<_>>()?;
    let creator = reports.iter().filter(|report| report.has_bootstrap_flag).map(|report| &report.peer.name).min()?;
    (config.role == Role::Voter && *creator == config.node.name).then(|| {
        let peers: BTreeMap<_, _> = reports.iter().map(|report| (report.node_id, report.peer.clone())).collect();
        create_membership(peers)
    })
}

pub fn create_membership(voters: BTreeMap<NodeId, Peer>) -> Membership {
    let voter_ids = BTreeSet::from_iter(voters.keys().copied());
    let create_record = |(id, peer)| (id, NodeRecord { peer, role: Role::Voter, is_placeholder: false });
    Membership::new(vec![voter_ids], BTreeMap::from_iter(voters.into_iter().map(create_record)))
        .expect("every voter has a record")
}

/// Begins a history with entries that are in the ledger but in no log, so that other nodes receive them in a snapshot.
pub fn apply_initial_entries(
    state_machine: &StateMachine,
    payloads: impl IntoIterator<Item = openraft::alias::EntryPayloadOf<crate::types::TypeConfig>>,
) -> StorageResult<Vec<Option<ByteBuf>>> {
    let first_index = state_machine.create_view()?.get_applied_state()?.last_log_id.next_index();
    // This leader ID sorts below every vote.
    let leader_id = LeaderId { term: 0, node_id: 0 };
    let entries =
        (first_index..).zip(payloads).map(|(index, payload)| Entry { log_id: LogId::new(leader_id, index), payload });
    state_machine.apply_entries(entries.collect())
}

/// A poll shows several clusters only after separate bootstraps, or after a restore of release 0.3.0 or earlier. A
/// recovered cluster has another authority, and so never meets its predecessor.
impl Poll {
    fn list_clusters(&self) -> impl Iterator<Item = Cluster> {
        self.reports.iter().filter_map(|report| report.cluster)
    }

    fn admits_node(&self, cluster: Cluster, node: &Node) -> bool {
        self.find_latest_report(cluster).is_some_and(|report| report.lists_member(&node.config.node))
    }

    /// Returns the cluster that a node without a log joins.
    pub fn select_cluster(&self, node: &Node) -> Option<Cluster> {
        self.list_clusters().max_by_key(|&cluster| {
            let (has_members, report_count) =
                (!self.get_replicas(cluster).is_empty(), self.list_reports(cluster).count());
            (
                has_members,
                self.admits_node(cluster, node),
                cluster.epoch,
                self.has_leader(cluster, None),
                report_count,
                cluster,
            )
        })
    }

    /// Whether a node that is out of `cluster` should open its storage again, to decide about another history.
    pub fn has_other_admission(&self, node: &Node, cluster: Cluster) -> bool {
        self.list_clusters().any(|other| other != cluster && self.admits_node(other, node))
    }
}

/// Tells whether `storage` is from a recovery, and the node has got back an authority of an earlier epoch.
pub fn is_recovery_abandoned(node: &Node, storage: &Storage) -> StorageResult<bool> {
    Ok(storage.identity.cluster.epoch > node.config.credentials.get_generation().epoch
        && storage.state_machine.create_view()?.has_recovered_epoch()?)
}

/// Returns an error if this node must leave its history for a working one that it prefers.
pub fn check_epoch(node: &Node, poll: &Poll, storage: &Storage) -> Result<(), Restart> {
    let (cluster, is_empty) = (storage.identity.cluster, storage.get_log_position()?.0.is_none());
    // The state of a finished recovery can have decisions, so outdated credentials alone do not make a node leave it.
    let is_working = |other: Cluster| other != cluster && poll.has_leader(other, None) && poll.admits_node(other, node);
    if is_recovery_abandoned(node, storage)? && poll.list_clusters().any(is_working) {
        return Err(Restart::Leave);
    }
    let is_successor = |other: Cluster| {
        other != cluster
            && poll.has_leader(other, None)
            && (is_empty || other.epoch > cluster.epoch && poll.admits_node(other, node))
    };
    if poll.select_cluster(node).is_some_and(is_successor) { Err(Restart::Leave) } else { Ok(()) }
}
