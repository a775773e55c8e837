//! Background tasks of a running node.

use std::io;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use pessimist_ledger::Queries;
use tokio::time::{sleep, timeout};

use crate::archive::NO_NODE;
use crate::failure_detector::FailureDetector;
use crate::lifecycle::Restart;
use crate::membership::leave_joint_configuration;
use crate::node::{HEARTBEAT_INTERVAL, Node};
use crate::poll::{POLL_INTERVAL, Poll, poll_nodes, poll_until};
use crate::recovery::{refresh_fence, request_barrier};
use crate::session::{CALL_TIMEOUT, Session};
use crate::startup::check_epoch;
use crate::storage::Fault;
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
                let members = list_members(metrics.membership_config.membership());
                // A changed record outdates the address that the member announced before it moved.
                for member in &members {
                    if status.members.iter().any(|previous| previous.id == member.id && previous.peer != member.peer) {
                        node.transport.record_address(member.id, &member.peer);
                    }
                }
                status.members = members;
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
        check_epoch(node, &poll, &session.storage)?;
        let metrics = session.get_metrics();
        if !metrics.state.is_leader() {
            if session.is_leaderless(MEMBERSHIP_CHECK_INTERVAL) {
                request_barrier(node, &poll, identity).await?;
                refresh_fence(node, &poll, identity).await;
            }
        } else if metrics.membership_config.get_joint_config().len() > 1
            && let Ok(Err(error)) =
                timeout(node.transport.scale_timeout(CALL_TIMEOUT), leave_joint_configuration(session)).await
        {
            tracing::warn!(%error, "cannot complete a membership change yet");
        }
    }
}

/// Enables elections, and starts one early when the leader has stopped or become unreachable, or there has been no
/// leader.
///
/// openraft's fixed timeouts must be long enough for an overloaded machine. Skipping the lease is safe because reads
/// use ReadIndex, not the lease.
pub async fn manage_elections(node: &Node, session: &Session) -> std::convert::Infallible {
    // Once the log has reached the fence, the stored membership is recent, and checking the requests is sufficient.
    while !node.may_campaign(&session.storage) {
        sleep(POLL_INTERVAL).await;
    }
    session.raft.runtime_config().elect(true);
    let (mut contested_vote, mut detector) = (None, FailureDetector::default());
    loop {
        detector.wait_for_tick(|| observe_leader(node, session)).await;
        let metrics = session.get_metrics();
        let is_eligible = !metrics.state.is_leader() && contested_vote != Some(metrics.vote);
        if !is_eligible || !session.is_leaderless(2 * HEARTBEAT_INTERVAL) {
            continue;
        }
        let is_following = metrics.vote.is_committed();
        let may_campaign = if is_following {
            has_leader_stopped(node, session, &mut detector).await
        } else {
            metrics.vote.leader_id().node_id == NO_NODE || metrics.current_term == 0
        };
        if may_campaign && is_best_candidate(node, session).await && session.is_leaderless(2 * HEARTBEAT_INTERVAL) {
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

fn observe_leader(node: &Node, session: &Session) -> (u64, Duration) {
    let term = node.status.borrow().term;
    (term, session.update_last_contact())
}

async fn has_leader_stopped(node: &Node, session: &Session, detector: &mut FailureDetector) -> bool {
    let metrics = session.get_metrics();
    let leader_id = metrics.vote.leader_id().node_id;
    let Some(record) = metrics.membership_config.get_node(&leader_id) else { return false };
    let address = node.transport.get_address(leader_id, &record.peer);
    let state = session.storage.state_machine.create_view().ok().and_then(|ledger| ledger.get_state().ok());
    let active_site_count = state.map_or(0, |state| state.active_site_count);
    let wait_for_timeout = async {
        // The probe gets at least one tick, and a node with slow links keeps openraft's timeouts.
        detector.wait_for_tick(|| observe_leader(node, session)).await;
        while !detector.has_timed_out(active_site_count) || *node.transport.timeout_factor.borrow() > 1 {
            detector.wait_for_tick(|| observe_leader(node, session)).await;
        }
    };
    let reply = tokio::select! {
        biased;
        reply = node.transport.fetch_report(&address) => reply,
        () = wait_for_timeout => return true,
    };
    match reply {
        Ok(report) => {
            report.node_id != leader_id || !report.is_leader && report.vote <= Some(*metrics.vote.leader_id())
        }
        Err(error) => error.kind() == io::ErrorKind::ConnectionRefused || detector.has_timed_out(active_site_count),
    }
}

/// Whether a majority of voters has no leader, and this node has the most recent log among them.
async fn is_best_candidate(node: &Node, session: &Session) -> bool {
    let identity = session.storage.identity;
    let has_leaderless_majority = |poll: &Poll| poll.has_majority(identity.cluster, |report| report.is_leaderless);
    let poll = poll_until(node, has_leaderless_majority).await;
    let candidates = poll.list_voter_reports(identity.cluster).filter(|report| report.is_leaderless);
    let best = candidates.max_by_key(|report| (report.last_log_id, report.node_id));
    has_leaderless_majority(&poll) && best.is_some_and(|report| report.node_id == identity.node_id)
}
