//! What a node reports about itself and its peers.

use pessimist_ledger::{ClusterVersion, Node};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The reply to `GET /v1/health`: what one node knows by itself, even without a quorum.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct NodeHealth {
    pub name: String,
    /// From the node's configuration.
    pub zone: Option<String>,
    pub software_version: String,
    /// The newest formats that the node's build supports.
    pub supported_version: ClusterVersion,
    /// True if the node has recovered, is in contact with a quorum, and can write to its disk.
    pub is_ready: bool,
    /// Why the node is not ready, including whom it waits for.
    pub detail: Option<String>,
    /// Everything that is wrong, including what leaves the node ready.
    pub problems: Vec<NodeProblem>,
    /// How far the system clock is ahead of the time that a majority of the replicas agree on.
    pub clock_offset_ms: Option<i64>,
    pub leader: Option<String>,
    pub term: u64,
    pub applied_index: u64,
    /// The last membership on the node's disk, which can be outdated or uncommitted.
    pub members: Vec<Node>,
    /// The epoch, term and log index of `members`.
    pub membership_position: [u64; 3],
    pub free_disk_bytes: u64,
    /// The longest time that a small durable write has taken in the last seconds.
    pub disk_latency_ms: Option<u64>,
    pub certificate_starts_at_ms: u64,
    pub certificate_expires_at_ms: u64,
    /// Present on the leader.
    pub driver_phase: Option<DriverPhase>,
    /// Present while an archive is attached.
    pub archive: Option<ArchiveHealth>,
}

impl NodeHealth {
    pub fn has_problem(&self, kind: NodeProblemKind) -> bool {
        self.problems.iter().any(|problem| problem.kind == kind)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ArchiveHealth {
    pub url: String,
    /// True if nothing is confirmed before it is archived. False until a new or failed archive has caught up.
    pub is_current: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeProblem {
    pub kind: NodeProblemKind,
    /// The cause, and the remedy if there is a command for it.
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeProblemKind {
    /// The node is starting, catching up, stopping or removed.
    NotJoined,
    /// The node cannot continue safely without an unreachable replica.
    AwaitedReplica,
    NoQuorum,
    DiskFull,
    DiskFailing,
    /// The node's disk is far slower than those of a majority, so it avoids the leadership, copies and clients.
    DiskSlow,
    /// Too few nodes can store an upload for it to be acknowledged.
    TooFewDisks,
    UnreachablePeers,
    WrongClock,
    /// The archive lacks confirmed changes.
    ArchiveBehind,
    /// The node cannot use the archive.
    ArchiveFailing,
    /// A kind that a newer node sent.
    #[serde(other)]
    Unknown,
}

/// What the leader's round driver is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DriverPhase {
    Idle,
    /// Creating the initial version or scoring the baselines of a run.
    Preparing,
    /// Waiting for the uploads of an open round.
    Collecting,
    /// Waiting for the last scores of a sealed round.
    Scoring,
    Merging,
    /// Running the reference check on the candidate, and storing it.
    Checking,
    Publishing,
}

/// What one node last heard from a member.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeReport {
    pub name: String,
    /// True if the member answered the last ping, and is not reported as unreachable on its Raft port.
    pub is_reachable: bool,
    /// From the last ping that the member answered.
    pub health: Option<NodeHealth>,
}
