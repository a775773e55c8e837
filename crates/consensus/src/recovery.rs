//! Collects the inputs of [`rules`] after a start.

use std::convert::Infallible;

use tokio::time::sleep;

use crate::archive::is_established;
use crate::lifecycle::Restart;
use crate::network::{BarrierReply, Call, NodeBarrier, NodeReport};
use crate::node::Node;
use crate::poll::{POLL_INTERVAL, Poll, poll_nodes, poll_until};
use crate::rules::{self, BarrierDecision, Fence, Report};
use crate::startup::{SOLE_PEER_DELAY, check_epoch};
use crate::storage::{Fault, Storage, StorageResult};
use crate::types::{Identity, LeaderId, LogId, Vote};
use crate::{Member, Phase};

type NodeFence = Fence<Option<LeaderId>, Option<LogId>>;

/// Returns when the node may handle Raft messages under its stored ID.
pub async fn recover_node(node: &Node, storage: &Storage) -> Result<(), Restart> {
    let runtime_record = &node.directory.runtime_record;
    if runtime_record.read_state(|state| state.is_recovered) {
        // A cluster that was just rebuilt can do nothing that the archive does not confirm.
        if !is_established(storage) {
            return Ok(());
        }
        return confirm_runtime_record(node, storage).await;
    }
    let fence = obtain_fence(node, storage).await?;
    if let Some(leader_id) = fence.vote.filter(|&vote| Some(vote) > storage.log.get_vote().map(|own| *own.leader_id()))
    {
        // An uncommitted vote is only a promise. It cannot make this node a leader again.
        storage.log.write_vote(Vote::new(leader_id.term, leader_id.node_id)).await?;
    }
    // No copy of the disk that predates this recovery may match the runtime record.
    storage.log.flush_writes().await?;
    runtime_record.update_state(|state| state.mark_recovered(fence.last_log_id));
    Ok(())
}

/// The runtime record covers only this machine. A majority knows of a recovery on another machine.
async fn confirm_runtime_record(node: &Node, storage: &Storage) -> Result<(), Restart> {
    let cluster = storage.identity.cluster;
    let is_sufficient = |poll: &Poll| {
        let may_have_grown = poll.get_voters(cluster).len() == 1 && !poll.list_awaited_names(cluster).is_empty();
        poll.has_leader(cluster, None) || poll.has_majority(cluster, |_| true) && !may_have_grown
    };
    loop {
        let poll = poll_until(node, is_sufficient).await;
        check_not_duplicate(node, &poll, storage.identity)?;
        check_epoch(node, &poll, storage)?;
        check_not_superseded(node)?;
        if is_sufficient(&poll) {
            return Ok(());
        }
        node.set_phase(Phase::Recovering { waiting_for: poll.list_awaited_names(cluster) });
        sleep(POLL_INTERVAL).await;
    }
}

fn check_not_superseded(node: &Node) -> Result<(), Restart> {
    if node.is_superseded() {
        tracing::warn!("this node has started on another machine since it recovered here; its disk may be old");
        return Err(Restart::Superseded);
    }
    Ok(())
}

/// A copy of the directory can start while this process is paused or cut off.
pub async fn watch_generation(node: &Node) -> Result<Infallible, Restart> {
    loop {
        check_not_superseded(node)?;
        sleep(POLL_INTERVAL).await;
    }
}

async fn obtain_fence(node: &Node, storage: &Storage) -> Result<NodeFence, Restart> {
    let cluster = storage.identity.cluster;
    let (last_log_id, membership) = storage.get_log_position()?;
    if membership.nodes().count() == 1 && node.config.peers.len() <= 1 {
        sleep(SOLE_PEER_DELAY).await;
    }
    loop {
        let poll = poll_nodes(node).await;
        check_not_duplicate(node, &poll, storage.identity)?;
        check_epoch(node, &poll, storage)?;
        // Every node that takes part in the fence then knows that a copy which still runs elsewhere is superseded.
        if poll.list_reports(cluster).any(|report| report.is_leader) || poll.list_awaited_names(cluster).is_empty() {
            node.directory.runtime_record.update_state(|state| state.raise_generation());
        }
        if let Some(barrier) = request_barrier(node, &poll, storage.identity).await? {
            return match rules::decide_after_barrier(last_log_id, barrier) {
                BarrierDecision::Resume(fence) => Ok(fence),
                BarrierDecision::Rejoin => Err(Restart::Discard("its log was rolled back".into())),
            };
        }
        if let Some(fence) = repeat_poll(node, &poll, storage.identity).await {
            return Ok(fence);
        }
        let waiting_for = poll.list_awaited_names(cluster);
        let is_unconfirmed = waiting_for.is_empty() && !may_trust_reports(node, &poll, storage.identity);
        node.set_phase(if is_unconfirmed { Phase::Unconfirmed } else { Phase::Recovering { waiting_for } });
        sleep(POLL_INTERVAL).await;
    }
}

fn may_trust_reports(node: &Node, poll: &Poll, identity: Identity) -> bool {
    let voter_ids = poll.get_voters(identity.cluster).into_iter().map(|voter| voter.id);
    node.config.is_sole_replica || !rules::is_sole_voter(identity.node_id, voter_ids)
}

/// A copy of a running node's directory would otherwise take over its vote, or be told that its own log is too short.
fn check_not_duplicate(node: &Node, poll: &Poll, identity: Identity) -> StorageResult<()> {
    let is_original = |report: &&NodeReport| {
        report.node_id == identity.node_id
            && report.peer.consensus_address != node.config.node.consensus_address
            && report.lists_member(&report.peer)
    };
    poll.list_reports(identity.cluster).find(is_original).map_or(Ok(()), |original| {
        let (path, address) = (node.config.data_directory.display(), &original.peer.consensus_address);
        Err(Fault::Other(format!("{path} is a copy of the data directory of the node that runs at {address}")))
    })
}

/// Returns `None` if no leader can commit, and an error if the leader's membership lacks this node's ID.
pub async fn request_barrier(node: &Node, poll: &Poll, identity: Identity) -> Result<Option<NodeBarrier>, Restart> {
    let call = Call::CommitBarrier { id: identity.node_id, record: node.get_record() };
    match poll.call_leader(node, identity.cluster, call).await {
        Ok(BarrierReply::Committed(barrier)) => Ok(Some(barrier)),
        Ok(BarrierReply::NotMember { is_admitted: true }) => {
            Err(Restart::Discard("its ID is no longer a member".into()))
        }
        Ok(BarrierReply::NotMember { is_admitted: false }) => Err(Restart::Removed(identity)),
        Err(_) => Ok(None),
    }
}

/// A fence can name an uncommitted entry whose only holder lost its disk later, and would then block every election.
pub async fn refresh_fence(node: &Node, poll: &Poll, identity: Identity) {
    if let Some(fence) = repeat_poll(node, poll, identity).await {
        node.lower_fence(fence.last_log_id);
    }
}

async fn repeat_poll(node: &Node, first_poll: &Poll, identity: Identity) -> Option<NodeFence> {
    let cluster = identity.cluster;
    // Either poll can be the first that a replica answers, and only `first_poll` has passed `check_epoch`.
    let is_complete =
        |poll: &Poll| poll.list_awaited_names(cluster).is_empty() && may_trust_reports(node, poll, identity);
    if !is_complete(first_poll) {
        return None;
    }
    let second_poll = &poll_nodes(node).await;
    if !is_complete(second_poll) {
        return None;
    }
    let replicas = second_poll.list_required_replicas(cluster);
    let list_reports = |poll: &Poll| -> Vec<_> {
        let find_report = |replica: &&Member| {
            let report = poll.find_report(replica)?;
            let is_same_history = report.cluster == Some(cluster);
            Some(Report {
                incarnation: report.incarnation,
                vote: report.vote.filter(|_| is_same_history),
                // No candidate could reach an entry that no voter holds.
                last_log_id: report.last_log_id.filter(|_| is_same_history && replica.is_voter),
            })
        };
        replicas.iter().map(find_report).collect()
    };
    rules::decide_from_reports(&list_reports(first_poll), &list_reports(second_poll))
}
