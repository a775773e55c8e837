//! Collects the inputs of [`rules`] after a start.

use tokio::time::sleep;

use crate::Phase;
use crate::exclusion::{Exclusion, set_stage};
use crate::network::{BarrierReply, Call, NodeBarrier, NodeReport};
use crate::node::Node;
use crate::poll::{POLL_INTERVAL, Poll, poll_nodes};
use crate::rules::{self, BarrierDecision, ExclusionStage, Fence, Report};
use crate::startup::SOLE_PEER_DELAY;
use crate::storage::Storage;
use crate::supervisor::Restart;
use crate::types::{Cluster, Identity, LeaderId, LogId, Vote};

type NodeFence = Fence<Option<LeaderId>, Option<LogId>>;

/// Returns when the node may handle Raft messages under its stored ID.
pub async fn recover_node(node: &Node, storage: &Storage) -> Result<(), Restart> {
    let cluster = storage.identity.cluster;
    let (last_log_id, membership) = storage.get_log_position()?;
    if membership.nodes().count() == 1 && node.config.peers.len() <= 1 {
        sleep(SOLE_PEER_DELAY).await;
    }
    let fence = loop {
        let poll = poll_nodes(node).await;
        check_epoch(&poll, cluster)?;
        // With an exclusion, no leader can commit without this node.
        if !poll.has_stored_exclusion(cluster) {
            let barrier = request_barrier(node, &poll, storage.identity).await?;
            let has_other_source = barrier.is_some() || poll.list_awaited_names(cluster).is_empty();
            if has_other_source && node.get_exclusion().stage == ExclusionStage::Stored {
                set_stage(node, storage, ExclusionStage::Inactive).await?;
                node.set_exclusion(Exclusion::default());
                continue;
            }
            match barrier.map(|barrier| rules::decide_after_barrier(last_log_id, barrier)) {
                Some(BarrierDecision::Resume(fence)) => break fence,
                Some(BarrierDecision::Rejoin) => return Err(Restart::Discard("its log was rolled back".into())),
                None => {}
            }
        }
        if let Some(fence) = repeat_poll(node, &poll, storage.identity).await {
            break fence;
        }
        node.set_phase(Phase::Recovering { waiting_for: poll.list_awaited_names(cluster) });
        sleep(POLL_INTERVAL).await;
    };
    if let Some(leader_id) = fence.vote.filter(|&vote| Some(vote) > storage.log.get_vote().map(|own| *own.leader_id()))
    {
        // An uncommitted vote is only a promise. It cannot make this node a leader again.
        storage.log.write_vote(Vote::new(leader_id.term, leader_id.node_id)).await?;
    }
    node.set_fence(fence.last_log_id);
    Ok(())
}

pub fn check_epoch(poll: &Poll, cluster: Cluster) -> Result<(), Restart> {
    if poll.has_newer_epoch(cluster) {
        return Err(Restart::Discard("a restore or an override started a newer epoch".into()));
    }
    Ok(())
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
    if !first_poll.list_awaited_names(cluster).is_empty() {
        return None;
    }
    let second_poll = &poll_nodes(node).await;
    let binds_this_node = |NodeReport { exclusion, .. }: &NodeReport| {
        exclusion.stage.binds_partners() && exclusion.remaining_ids.contains(&identity.node_id)
    };
    if !second_poll.has_stored_exclusion(cluster) && second_poll.reports.iter().any(binds_this_node) {
        return None;
    }
    let voters = second_poll.list_required_voters(cluster);
    let list_reports = |poll: &Poll| -> Vec<_> {
        let convert_report = |report: &NodeReport| {
            let is_same_history = report.cluster == Some(cluster);
            Report {
                incarnation: report.incarnation,
                vote: report.vote.filter(|_| is_same_history),
                last_log_id: report.last_log_id.filter(|_| is_same_history),
            }
        };
        voters.iter().map(|voter| poll.find_report(voter).map(convert_report)).collect()
    };
    rules::decide_from_reports(&list_reports(first_poll), &list_reports(second_poll))
}
