//! Passes the leadership on when this node cannot drive rounds although its Raft heartbeats continue.
//!
//! Nothing here reads the ledger or waits for the driver, since a stalled disk can block both.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use pessimist_consensus::Member;
use pessimist_protocol::wire::NodeProblemKind::{self, ArchiveFailing, DiskFull, DiskSlow, NoQuorum};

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
/// Replaces `STEP_DOWN_DELAY` for a failing archive. It gives the leader time to suspend the archive, which also helps
/// when no replica can use it.
const ARCHIVE_STEP_DOWN_DELAY: Duration = Duration::from_secs(10);
/// The most failures to replicate a version blob that do not impair a leader. One failure can be a restart, and the
/// merge that precedes the next attempt can outlast `STEP_DOWN_DELAY`.
const MAX_FAILED_STORE_COUNT: u32 = 1;

/// Why a leader cannot drive rounds.
struct Impairment {
    cause: String,
    /// A problem that can affect all replicas at once. Only a replica without it is a successor.
    shared_kind: Option<NodeProblemKind>,
}

pub async fn step_down_while_impaired(coordinator: Arc<Coordinator>) {
    let (mut impaired_since, mut delay, mut attempt_count) = (None, STEP_DOWN_DELAY, 0);
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let status = coordinator.consensus.get_status();
        let voters = status.get_voters();
        coordinator.lacks_api_links.store(coordinator.detect_missing_api_links(&voters), Ordering::Relaxed);
        let Some(Impairment { cause, shared_kind }) = coordinator.find_impairment(&voters) else {
            (impaired_since, delay, attempt_count) = (None, STEP_DOWN_DELAY, 0);
            continue;
        };
        if !status.is_leader() {
            (impaired_since, attempt_count) = (None, 0);
            continue;
        }
        let min_delay = if shared_kind == Some(ArchiveFailing) { ARCHIVE_STEP_DOWN_DELAY } else { Duration::ZERO };
        if impaired_since.get_or_insert_with(Instant::now).elapsed() < delay.max(min_delay) {
            continue;
        }
        let successors = coordinator.list_successors(&voters, shared_kind);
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
    /// Such a node answers polls, but can neither fetch a model nor store an upload's copies on the replicas.
    fn detect_missing_api_links(&self, voters: &[Member]) -> bool {
        let mut peers: Vec<_> = voters.iter().map(|voter| self.peers.get_member_peer(voter)).collect();
        peers.retain(|peer| !self.peers.is_own_peer(peer));
        let reached_count = peers.iter().filter(|peer| !self.peers.is_persistently_unreachable(peer)).count();
        reached_count < peers.len().min((voters.len() / 2).max(1)) && self.consensus.get_contact().has_quorum
    }

    fn find_impairment(&self, voters: &[Member]) -> Option<Impairment> {
        if let Some(cause) = self.find_own_fault(voters) {
            return Some(Impairment { cause, shared_kind: None });
        }
        // The reference check needs a copy of the task on this disk.
        if self.blobs.is_full_without_checks() {
            return Some(Impairment { cause: "its disk is full".into(), shared_kind: Some(DiskFull) });
        }
        // Only the leader writes the archive, and nothing is applied before that while the archive is current.
        // A successor would start a slow write again, and no follower can tell whether it would be faster.
        let archive = self.consensus.get_archive_status().filter(|archive| archive.is_current && !archive.is_slow)?;
        let error = archive.error?;
        Some(Impairment { cause: format!("it cannot use the archive: {error}"), shared_kind: Some(ArchiveFailing) })
    }

    /// Returns a fault of this node's storage or links.
    fn find_own_fault(&self, voters: &[Member]) -> Option<String> {
        if let Some(DiskFault::Failing { cause }) = self.blobs.find_disk_fault() {
            return Some(format!("its storage has failed: {cause}"));
        }
        if let Some(cause) = self.slow_disk_cause.lock().clone() {
            return Some(cause);
        }
        if self.load.lock().is_slow {
            return Some("its process is stopped for most of the time".into());
        }
        // Pings are small, so they can pass a link that loses every large packet.
        let tasks = self.list_tasks().unwrap_or_default();
        let failure_count =
            tasks.iter().map(|task| task.replicator.failed_store_count.load(Ordering::Relaxed)).max().unwrap_or(0);
        if failure_count > MAX_FAILED_STORE_COUNT {
            return Some(format!("it has failed {failure_count} times to copy a model to a majority of the replicas"));
        }
        let mut peers: Vec<_> = voters.iter().map(|voter| self.peers.get_member_peer(voter)).collect();
        peers.retain(|peer| !self.peers.is_own_peer(peer) && !self.peers.is_persistently_unreachable(peer));
        if !is_majority(peers.len(), voters) {
            return Some(format!("it reaches only {} other replicas on their API ports", peers.len()));
        }
        // Heartbeats use the leader's own connections, whereas each read and proposal needs one from the follower.
        let unreachable_names = self.consensus.get_contact().unreachable_names;
        peers.retain(|peer| !unreachable_names.contains(&peer.name));
        peers.retain(|peer| {
            peer.last_ping.lock().as_ref().is_none_or(|ping| !ping.unreachable_names.contains(&self.config.name))
        });
        (!is_majority(peers.len(), voters))
            .then(|| format!("only {} other replicas have both links to it in both directions", peers.len()))
    }

    /// Returns the other voters that answer on their Raft ports and report no impairment, the best first.
    ///
    /// Without API links a voter's state is unknown. Each leader then tries the next name after its own, so that
    /// impaired replicas do not pass the leadership only among themselves.
    pub fn list_successors(&self, voters: &[Member], shared_kind: Option<NodeProblemKind>) -> Vec<Member> {
        let unreachable_names = self.consensus.get_contact().unreachable_names;
        let reports_impairment = |voter: &Member| {
            let peer = self.peers.get_member_peer(voter);
            !self.peers.is_persistently_unreachable(&peer)
                && peer.last_ping.lock().as_ref().is_some_and(|ping| {
                    let has_problem = ping.health.problems.iter().any(|problem| match problem.kind {
                        kind if Some(kind) == shared_kind => true,
                        // A leader with a full disk stores its blobs on other nodes.
                        DiskFull => false,
                        DiskSlow => true,
                        // The cause may be this leader, and the voter's links are counted below.
                        NoQuorum => false,
                        kind => UNREADY_KINDS.contains(&kind),
                    });
                    let is_reached =
                        |name| ping.reachable_names.contains(name) && !ping.unreachable_names.contains(name);
                    let count = voters.iter().filter(|other| is_reached(&other.peer.name)).count();
                    has_problem || ping.load.is_slow || !is_majority(count, voters)
                })
        };
        let mut successors = voters.to_vec();
        successors.retain(|voter| {
            voter.peer.name != self.config.name
                && !unreachable_names.contains(&voter.peer.name)
                && !reports_impairment(voter)
                && (shared_kind.is_none() || self.peers.get_member_peer(voter).health.is_reachable())
        });
        successors.sort_by_cached_key(|voter| {
            let name = voter.peer.name.clone();
            (self.peers.is_persistently_unreachable(&self.peers.get_member_peer(voter)), name < self.config.name, name)
        });
        successors
    }
}
