//! Background tasks of a running node.

use std::io;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use tokio::time::{sleep, timeout};

use crate::membership::leave_joint_configuration;
use crate::node::{HEARTBEAT_INTERVAL, Node};
use crate::poll::{POLL_INTERVAL, poll_nodes};
use crate::recovery::{check_epoch, refresh_fence, request_barrier};
use crate::session::{CALL_TIMEOUT, Session};
use crate::storage::Fault;
use crate::supervisor::Restart;
use crate::types::list_members;

const MEMBERSHIP_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Copies openraft's metrics into the status until openraft stops.
pub async fn publish_status(node: &Node, session: &Session) -> Restart {
    let mut receiver = session.raft.metrics();
    let mut published_membership = None;
    loop {
        let metrics = receiver.borrow_and_update().clone();
        if let Err(error) = metrics.running_state {
            return Fault::Other(format!("Raft stopped: {error}")).into();
        }
        session.update_last_contact();
        node.status.send_if_modified(|status| {
            let position =
                (metrics.current_leader, metrics.current_term, metrics.last_applied.map_or(0, |id| id.index));
            let has_new_position = position != (status.leader, status.term, status.applied_index);
            if position.0 == Some(metrics.id) && status.leader != position.0 {
                tracing::info!(node = node.config.node.name, term = metrics.current_term, "this node is the leader");
            }
            (status.leader, status.term, status.applied_index) = position;
            let has_new_membership = published_membership.as_ref() != Some(&metrics.membership_config);
            if has_new_membership {
                status.members = list_members(metrics.membership_config.membership());
                published_membership = Some(metrics.membership_config);
            }
            has_new_position || has_new_membership
        });
        if receiver.changed().await.is_err() {
            return Fault::Other("Raft stopped".into()).into();
        }
    }
}

/// Detects a newer epoch and the removal of this node's ID, neither of which a leader announces.
pub async fn watch_membership(node: &Node, session: &Session) -> Result<std::convert::Infallible, Restart> {
    let identity = session.storage.identity;
    loop {
        sleep(MEMBERSHIP_CHECK_INTERVAL).await;
        let poll = poll_nodes(node).await;
        check_epoch(&poll, identity.cluster)?;
        let metrics = session.get_metrics();
        if !metrics.state.is_leader() {
            if session.is_leaderless(MEMBERSHIP_CHECK_INTERVAL) {
                request_barrier(node, &poll, identity).await?;
                refresh_fence(node, &poll, identity).await;
            }
        } else if metrics.membership_config.get_joint_config().len() > 1
            && let Ok(Err(error)) = timeout(CALL_TIMEOUT, leave_joint_configuration(session)).await
        {
            tracing::warn!(%error, "cannot complete a membership change yet");
        }
    }
}

/// Enables elections, and starts one at once when the leader's process has stopped, or there has been no leader.
///
/// Timeouts must be long enough for an overloaded machine, but a closed port is no sign of overload. Skipping the
/// lease is safe because reads use ReadIndex, not the lease.
pub async fn manage_elections(node: &Node, session: &Session) -> std::convert::Infallible {
    // Once the log has reached the fence, the stored membership is recent, and checking the requests is sufficient.
    while !node.may_campaign(&session.storage) {
        sleep(POLL_INTERVAL).await;
    }
    session.raft.runtime_config().elect(true);
    let mut contested_vote = None;
    loop {
        sleep(POLL_INTERVAL).await;
        let metrics = session.get_metrics();
        let is_eligible = !metrics.state.is_leader() && contested_vote != Some(metrics.vote);
        if !is_eligible || !session.is_leaderless(2 * HEARTBEAT_INTERVAL) {
            continue;
        }
        let is_following = metrics.vote.is_committed();
        let may_campaign =
            if is_following { has_leader_stopped(node, session).await } else { metrics.current_term == 0 };
        if may_campaign && is_best_candidate(node, session).await {
            contested_vote = Some(metrics.vote);
            // An error means that Raft has stopped, which `publish_status` reports.
            if is_following {
                session
                    .raft
                    .handle_transfer_leader(TransferLeaderRequest::new(metrics.vote, metrics.id, None))
                    .await
                    .ok();
            } else {
                session.raft.trigger().elect(true).await.ok();
            }
        }
    }
}

async fn has_leader_stopped(node: &Node, session: &Session) -> bool {
    let metrics = session.get_metrics();
    let leader_id = metrics.vote.leader_id().node_id;
    let Some(record) = metrics.membership_config.get_node(&leader_id) else { return false };
    match node.transport.fetch_report(&node.transport.get_address(leader_id, &record.peer)).await {
        Ok(report) => {
            report.node_id != leader_id || !report.is_leader && report.vote <= Some(*metrics.vote.leader_id())
        }
        Err(error) => error.kind() == io::ErrorKind::ConnectionRefused,
    }
}

/// Whether a majority of voters has no leader, and this node has the most recent log among them.
async fn is_best_candidate(node: &Node, session: &Session) -> bool {
    let identity = session.storage.identity;
    let poll = poll_nodes(node).await;
    let voters = poll.get_voters(identity.cluster);
    let candidates: Vec<_> = poll
        .list_reports(identity.cluster)
        .filter(|report| report.is_leaderless && voters.iter().any(|voter| voter.id == report.node_id))
        .map(|report| (report.last_log_id, report.node_id))
        .collect();
    2 * candidates.len() > voters.len() && candidates.iter().max().is_some_and(|&(_, id)| id == identity.node_id)
}
