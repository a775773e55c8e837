//! Passes the leadership on when this node cannot drive rounds although its Raft heartbeats continue.
//!
//! Nothing here reads the ledger or waits for the driver, since a stalled disk can block both.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use pessimist_consensus::Member;
use pessimist_protocol::wire::NodeProblemKind;

use crate::blob::DiskFault;
use crate::health::UNREADY_KINDS;
use crate::state::Coordinator;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How long a leader must be impaired to step down. After a pause of this process, its pings need this time to succeed
/// again.
const STEP_DOWN_DELAY: Duration = Duration::from_secs(3);
/// Replaces `STEP_DOWN_DELAY` while the impairment persists after a transfer, to limit the elections when no replica
/// can do better.
const REPEATED_STEP_DOWN_DELAY: Duration = Duration::from_secs(15);
/// The most failures to replicate a version blob that do not impair a leader. One failure can be a restart, and the
/// merge that precedes the next attempt can outlast `STEP_DOWN_DELAY`.
const MAX_FAILED_STORE_COUNT: u32 = 1;

pub async fn step_down_while_impaired(coordinator: Arc<Coordinator>) {
    let (mut impaired_since, mut delay, mut attempt_count) = (None, STEP_DOWN_DELAY, 0);
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let status = coordinator.consensus.get_status();
        let voters = status.get_voters();
        let Some(cause) = coordinator.find_impairment(&voters) else {
            (impaired_since, delay, attempt_count) = (None, STEP_DOWN_DELAY, 0);
            continue;
        };
        if !status.is_leader() {
            (impaired_since, attempt_count) = (None, 0);
            continue;
        }
        if impaired_since.get_or_insert_with(Instant::now).elapsed() < delay {
            continue;
        }
        let successors = coordinator.list_successors(&voters);
        let Some(successor) = successors.iter().cycle().nth(attempt_count) else { continue };
        tracing::error!(
            cause,
            successor = successor.peer.name,
            "this node cannot drive rounds; passing the leadership"
        );
        if let Err(error) = coordinator.consensus.transfer_leadership(successor.id).await {
            tracing::warn!(%error, "cannot pass the leadership");
        }
        (impaired_since, delay, attempt_count) = (None, REPEATED_STEP_DOWN_DELAY, attempt_count + 1);
    }
}

/// Whether a replica that reaches `other_count` of the other `voters` forms a majority with them.
fn is_majority(other_count: usize, voters: &[Member]) -> bool {
    other_count >= voters.len() / 2
}

impl Coordinator {
    /// Returns why this node could not drive rounds.
    fn find_impairment(&self, voters: &[Member]) -> Option<String> {
        if let Some(DiskFault::Failing { cause }) = self.blobs.find_disk_fault() {
            return Some(format!("its storage has failed: {cause}"));
        }
        if let Some(cause) = self.slow_disk_cause.lock().clone() {
            return Some(cause);
        }
        // Pings are small, so they can pass a link that loses every large packet.
        let tasks = self.list_tasks().unwrap_or_default();
        let failure_count =
            tasks.iter().map(|task| task.replicator.failed_store_count.load(Ordering::Relaxed)).max().unwrap_or(0);
        if failure_count > MAX_FAILED_STORE_COUNT {
            return Some(format!("it has failed {failure_count} times to copy a model to a majority of the replicas"));
        }
        let peers = voters.iter().map(|voter| self.peers.get_member_peer(voter));
        let count =
            peers.filter(|peer| !self.peers.is_own_peer(peer) && !self.peers.is_persistently_unreachable(peer)).count();
        (!is_majority(count, voters)).then(|| format!("it reaches only {count} other replicas on their API ports"))
    }

    /// Returns the other voters that answer on their Raft ports and report no impairment, the best first.
    ///
    /// Without API links a voter's state is unknown. Each leader then tries the next name after its own, so that
    /// impaired replicas do not pass the leadership only among themselves.
    pub fn list_successors(&self, voters: &[Member]) -> Vec<Member> {
        let unreachable_names = self.consensus.get_contact().unreachable_names;
        let reports_impairment = |voter: &Member| {
            let peer = self.peers.get_member_peer(voter);
            !self.peers.is_persistently_unreachable(&peer)
                && peer.last_ping.lock().as_ref().is_some_and(|ping| {
                    let has_problem = ping.health.problems.iter().any(|problem| match problem.kind {
                        // A leader with a full disk stores its blobs on other nodes.
                        NodeProblemKind::DiskFull => false,
                        NodeProblemKind::DiskSlow => true,
                        kind => UNREADY_KINDS.contains(&kind),
                    });
                    let count = voters.iter().filter(|other| ping.reachable_names.contains(&other.peer.name)).count();
                    has_problem || !is_majority(count, voters)
                })
        };
        let mut successors = voters.to_vec();
        successors.retain(|voter| {
            voter.peer.name != self.config.name
                && !unreachable_names.contains(&voter.peer.name)
                && !reports_impairment(voter)
        });
        successors.sort_by_cached_key(|voter| {
            let name = voter.peer.name.clone();
            (self.peers.is_persistently_unreachable(&self.peers.get_member_peer(voter)), name < self.config.name, name)
        });
        successors
    }
}
