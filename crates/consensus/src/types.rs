//! The types that openraft is instantiated with.

use std::cmp::Ordering;
use std::fmt;

use openraft::alias;
use pessimist_ledger::NodeId;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::storage::StateMachine;
use crate::{Member, Peer, Role};

openraft::declare_raft_types!(
    pub TypeConfig:
        D = Proposal,
        // The encoded `Response`. `None` for an expired proposal and for Raft's own entries.
        R = Option<ByteBuf>,
        NodeId = NodeId,
        Node = NodeRecord,
);

pub type Raft = openraft::Raft<TypeConfig, StateMachine>;
pub type Entry = alias::EntryOf<TypeConfig>;
pub type LeaderId = alias::LeaderIdOf<TypeConfig>;
pub type LogId = alias::LogIdOf<TypeConfig>;
pub type Membership = alias::MembershipOf<TypeConfig>;
pub type SnapshotMeta = alias::SnapshotMetaOf<TypeConfig>;
pub type StoredMembership = alias::StoredMembershipOf<TypeConfig>;
pub type Vote = alias::VoteOf<TypeConfig>;

/// A ledger command with the identity that makes its retries idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    /// The proposer's applied index before the first attempt.
    pub origin_index: u64,
    pub nonce: u64,
    pub command: ByteBuf,
}

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "proposal {}/{}", self.origin_index, self.nonce)
    }
}

/// What the membership stores about a node ID.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub peer: Peer,
    pub role: Role,
    /// An administrator's admission created the ID. No process answers for it, and the admitted node replaces it.
    pub is_placeholder: bool,
}

/// One Raft history. Nodes of different histories exchange no Raft messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cluster {
    pub id: u64,
    pub epoch: u64,
}

impl Ord for Cluster {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.epoch, self.id).cmp(&(other.epoch, other.id))
    }
}

impl PartialOrd for Cluster {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Whom a data directory belongs to, and the addressee of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub cluster: Cluster,
    pub node_id: NodeId,
}

/// Returns a random ID of 53 bits, which JSON clients represent exactly.
pub fn generate_id() -> u64 {
    rand::random_range(1..1 << 53)
}

/// Lists the nodes by name. In a joint configuration, the voters of both sets are voters.
pub fn list_members(membership: &Membership) -> Vec<Member> {
    let mut members: Vec<_> = membership
        .nodes()
        .map(|(&id, record)| {
            let is_voter = membership.voter_ids().any(|voter| voter == id);
            // Release 0.2.0 let a voter store the role of a worker.
            let role = if is_voter && record.role == Role::Worker { Role::Voter } else { record.role };
            let is_holder = is_voter || role != Role::Voter && !record.is_placeholder;
            Member { id, peer: record.peer.clone(), role, is_voter, is_holder }
        })
        .collect();
    members.sort_by(|left, right| left.peer.name.cmp(&right.peer.name));
    members
}
