//! The observable state of a node.

use pessimist_ledger::{Node, NodeId, NodeRole};
use serde::{Deserialize, Serialize};

use crate::{Error, Peer, Role};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// The node has not reached a leader since it started. `waiting_for` names the voters that do not answer.
    Recovering {
        waiting_for: Vec<String>,
    },
    /// The disk names this node as the only voter, and nothing proves that it predates no other replica.
    Unconfirmed,
    /// The node is catching up with the leader, or copying blobs before its promotion.
    Joining,
    Ready,
    DiskFull,
    /// The storage cannot be used. The node retries.
    Failed {
        cause: String,
    },
    /// An administrator removed the node from the cluster.
    Removed,
    Stopped,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    pub peer: Peer,
    pub role: Role,
    /// False for a worker, and for a replica that is admitted or catching up. A voter that has become a standby votes
    /// until its successor's promotion.
    pub is_voter: bool,
    /// Whether a blob on this node counts as a copy: true for a voter, and for a worker or standby that has joined.
    pub is_holder: bool,
}

impl From<Member> for Node {
    fn from(member: Member) -> Self {
        let role = match member.role {
            _ if !member.is_holder => NodeRole::Learner,
            Role::Worker => NodeRole::Worker,
            Role::Standby if !member.is_voter => NodeRole::Standby,
            Role::Voter | Role::Standby => NodeRole::Voter,
        };
        Self { id: member.id, name: member.peer.name, address: member.peer.api_address, role }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    pub cluster_id: Option<u64>,
    /// 0 until the first restore or override, then the Unix time of the latest one.
    pub epoch: u64,
    /// Changes, even in a running process, when the node discards its Raft state. IDs are never reused.
    pub node_id: Option<NodeId>,
    pub phase: Phase,
    pub leader: Option<NodeId>,
    pub term: u64,
    /// `Consensus::read_ledger` sees at least this entry.
    pub applied_index: u64,
    pub members: Vec<Member>,
}

impl Status {
    pub(crate) fn from_phase(phase: Phase) -> Self {
        let members = Vec::new();
        Self { cluster_id: None, epoch: 0, node_id: None, phase, leader: None, term: 0, applied_index: 0, members }
    }

    pub fn is_ready(&self) -> bool {
        self.phase == Phase::Ready
    }

    pub fn is_leader(&self) -> bool {
        self.is_ready() && self.leader == self.node_id
    }

    pub fn get_voters(&self) -> Vec<Member> {
        self.members.iter().filter(|member| member.is_voter).cloned().collect()
    }
}

impl Phase {
    pub const UNCONFIRMED_MESSAGE: &str = "this disk names no other voter, and may be an old copy (if the cluster has \
        other replicas, connect them; if no other has joined, start this one with --sole-replica)";

    /// Explains why a node in this phase has no current ledger.
    pub(crate) fn to_error(&self) -> Error {
        match self {
            Self::Recovering { waiting_for } => Error::Recovering { waiting_for: waiting_for.clone() },
            Self::Joining | Self::Ready => Error::Recovering { waiting_for: Vec::new() },
            Self::Unconfirmed => Error::from_unavailable(Self::UNCONFIRMED_MESSAGE),
            Self::Stopped => Error::Unavailable("the node has stopped".into()),
            Self::DiskFull => Error::DiskFull,
            Self::Failed { cause } => Error::Storage(cause.clone()),
            Self::Removed => Error::Unavailable("this node was removed from the cluster".into()),
        }
    }
}
