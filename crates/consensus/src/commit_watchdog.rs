//! Ends the term of a leader whose heartbeats arrive although no change commits, because large packets are lost.
//!
//! Slow disks delay commits too, and would also delay an election, so only a probe that writes nothing counts as evidence.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::future::join_all;
use pessimist_ledger::NodeId;
use tokio::time::sleep;

use crate::network::{Call, IDLE_TIMEOUT};
use crate::node::{LEADER_LEASE, Node};
use crate::session::Session;
use crate::types::Identity;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Fills a jumbo frame.
const PROBE_PADDING_BYTES: usize = 10_000;
/// A link of 8 kbit/s delivers the padding in this time.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// A node abandons a call after `IDLE_TIMEOUT`, so the probes that it sends for the leader must end earlier.
const MAX_REQUESTED_PROBE_TIMEOUT: Duration = IDLE_TIMEOUT.saturating_sub(CHECK_INTERVAL);
/// Covers the followers' lease and a few elections.
const SUSPENSION_DURATION: Duration = LEADER_LEASE.saturating_mul(5);

/// For each other voter that answers a node's small requests, whether it also answers the padded one.
pub type ProbeResults = BTreeMap<NodeId, bool>;

pub async fn end_term_while_stalled(node: &Node, session: &Session) -> Infallible {
    loop {
        let (position, had_uncommitted_entry) = (find_commit_position(session), has_uncommitted_entry(session));
        let is_stalled = || find_commit_position(session) == position;
        session.has_delayed_proposal.store(false, Ordering::Relaxed);
        sleep(CHECK_INTERVAL).await;
        let is_change_waiting = had_uncommitted_entry || session.has_delayed_proposal.load(Ordering::Relaxed);
        let Some((term, _)) = position.filter(|_| is_change_waiting && is_stalled()) else { continue };
        // Later entries may be on their way to a successor, which waits for them.
        let last_index = session.get_metrics().last_log_index;
        let results = probe_all_links(node, session).await;
        if !is_stalled() {
            continue;
        }
        let metrics = session.get_metrics();
        let majority_count = metrics.membership_config.voter_ids().count() / 2 + 1;
        let lost_count = results[&metrics.id].values().filter(|&&is_delivered| !is_delivered).count();
        let has_last_entry = |id: &NodeId| {
            let matched = metrics.replication.as_ref().and_then(|replication| *replication.get(id)?);
            matched.map(|log_id| log_id.index) >= last_index
        };
        if let Some(successor) = list_successors(&results, metrics.id, majority_count).find(has_last_entry) {
            tracing::error!(term, successor, "this leader's links lose large packets; passing the leadership");
            // An error means that Raft has stopped, which `publish_status` reports.
            session.raft.trigger().transfer_leader(successor).await.ok();
        } else if has_uncommitted_entry(session) && lost_count >= majority_count {
            // A transfer needs the leader's last entry, but these voters can elect a successor that lacks it.
            tracing::error!(
                term,
                "this leader's large packets are lost; suspending its heartbeats to force an election"
            );
            let duration = node.transport.scale_timeout(SUSPENSION_DURATION);
            node.suspend_appends(term, Instant::now() + duration);
        }
    }
}

/// Tells the leader of a proposal that it has not answered, since it cannot know of one that does not reach it.
pub async fn report_delayed_proposal(node: &Node, session: &Session) -> Infallible {
    loop {
        sleep(CHECK_INTERVAL).await;
        let leader_id = node.status.borrow().leader;
        let members = node.status.borrow().members.clone();
        if let Some(leader) = members.iter().find(|member| Some(member.id) == leader_id) {
            session.call_member::<()>(node, leader, Call::ReportDelayedProposal).await.ok();
        }
    }
}

/// Returns the term and the commit index if this node leads.
fn find_commit_position(session: &Session) -> Option<(u64, Option<u64>)> {
    let metrics = session.get_metrics();
    metrics.state.is_leader().then_some((metrics.current_term, metrics.local_committed.map(|log_id| log_id.index)))
}

fn has_uncommitted_entry(session: &Session) -> bool {
    let metrics = session.get_metrics();
    metrics.last_log_index > metrics.local_committed.map(|log_id| log_id.index)
}

/// Lists the voters that exchange large packets with a majority, if a lost probe shows why `leader_id` does not.
///
/// Where the fault is at the receivers, no voter qualifies. A successor would then commit nothing, and serve no read.
fn list_successors(
    results: &BTreeMap<NodeId, ProbeResults>,
    leader_id: NodeId,
    majority_count: usize,
) -> impl Iterator<Item = NodeId> {
    let get_result = |source: NodeId, destination: NodeId| results.get(&source)?.get(&destination).copied();
    // The results of both directions, for each voter.
    let list_links = move |id| results.keys().map(move |&other| [get_result(id, other), get_result(other, id)]);
    let has_majority = move |id| 1 + list_links(id).filter(|link| *link == [Some(true); 2]).count() >= majority_count;
    let is_impaired = !has_majority(leader_id) && list_links(leader_id).any(|link| link.contains(&Some(false)));
    results.keys().copied().filter(move |&id| is_impaired && has_majority(id))
}

/// Returns the results of this node, and of each other voter that sends its own probes on request.
async fn probe_all_links(node: &Node, session: &Session) -> BTreeMap<NodeId, ProbeResults> {
    let (identity, transport) = (session.storage.identity, &node.transport);
    let requests = list_other_voters(node, session).into_iter().map(async |(node_id, address)| {
        node.check_not_excluded(node_id).ok()?;
        let target = Identity { node_id, ..identity };
        let call = transport.send_call(&address, target, Call::ProbeVoters, PROBE_TIMEOUT + CHECK_INTERVAL);
        Some((node_id, run_while_answering(node, &address, call).await?.ok()?))
    });
    let (own_results, replies) =
        tokio::join!(probe_voters(node, session, transport.scale_timeout(PROBE_TIMEOUT)), join_all(requests));
    replies.into_iter().flatten().chain([(identity.node_id, own_results)]).collect()
}

pub async fn probe_voters_for_leader(node: &Node, session: &Session) -> ProbeResults {
    probe_voters(node, session, node.transport.scale_timeout(PROBE_TIMEOUT).min(MAX_REQUESTED_PROBE_TIMEOUT)).await
}

async fn probe_voters(node: &Node, session: &Session, timeout: Duration) -> ProbeResults {
    let probes = list_other_voters(node, session).into_iter().map(async |(id, address)| {
        let probe = node.transport.send_padded_probe(&address, PROBE_PADDING_BYTES, timeout);
        match run_while_answering(node, &address, probe).await? {
            Ok(()) => Some((id, true)),
            Err(error) => (error.kind() == std::io::ErrorKind::TimedOut).then_some((id, false)),
        }
    });
    join_all(probes).await.into_iter().flatten().collect()
}

/// Returns the ID and the address of each.
fn list_other_voters(node: &Node, session: &Session) -> Vec<(NodeId, String)> {
    let metrics = session.get_metrics();
    let membership = &metrics.membership_config;
    let find_address = |id| Some((id, node.transport.get_address(id, &membership.get_node(&id)?.peer)));
    membership.voter_ids().filter(|&id| id != metrics.id).filter_map(find_address).collect()
}

/// Returns `None` once a small request to `address` fails, as in an outage or a pause.
async fn run_while_answering<T>(node: &Node, address: &str, request: impl Future<Output = T>) -> Option<T> {
    let wait_for_failure = async {
        while node.transport.fetch_report(address).await.is_ok() {
            sleep(CHECK_INTERVAL / 4).await;
        }
    };
    tokio::select! {
        biased;
        () = wait_for_failure => None,
        result = request => Some(result),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn successor_needs_a_lost_probe_of_the_leader_and_a_majority_of_working_links() {
        // Voter 0 leads, and voter 4 is down. Each case tells which probes are lost, by their source and destination.
        type LossPredicate = fn(NodeId, NodeId) -> bool;
        let cases: [(LossPredicate, &[NodeId]); 7] = [
            (|_, _| false, &[]),
            (|_, _| true, &[]),
            (|source, destination| source == 0 && destination == 1, &[]),
            (|source, destination| source == 0 && destination > 1, &[1, 2, 3]),
            (|_, destination| destination == 0, &[1, 2, 3]),
            (|_, destination| destination > 1, &[]),
            (|source, destination| source / 2 != destination / 2, &[]),
        ];
        for (index, (is_lost, expected)) in cases.into_iter().enumerate() {
            let probe_others =
                |source| (0..4).filter(|&id| id != source).map(|id| (id, !is_lost(source, id))).collect();
            let results = (0..4).map(|source| (source, probe_others(source))).collect();
            assert_eq!(Vec::from_iter(list_successors(&results, 0, 3)), expected, "case {index}");
        }
    }
}
