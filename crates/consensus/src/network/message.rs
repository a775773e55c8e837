//! The messages between nodes. Postcard is positional, so enums may only gain variants at their end.

use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use pessimist_ledger::NodeId;
use serde::{Deserialize, Deserializer, Serialize};
use serde_bytes::ByteBuf;

use crate::exclusion::Exclusion;
use crate::rules::Barrier;
use crate::types::{Cluster, Identity, LeaderId, LogId, NodeRecord, Proposal, SnapshotMeta, TypeConfig, Vote};
use crate::{Error, Member, Peer, Role};

/// A request, and the Raft address of its sender unless that is a command such as a backup.
pub type Envelope = (Option<String>, Request);

/// Every reply is a `Result<T, Error>`, where the variant's comment names `T`.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// `NodeReport`. The only request that a recovering node answers.
    GetReport,
    /// Refused unless the receiver has exactly this cluster ID, epoch and node ID.
    Call { target: Identity, call: Call },
    /// `()`, then the receiver sends its current ledger as chunks.
    DownloadLedger { target: Identity },
    /// `()`, then the sender sends chunks, then `SnapshotResponse`.
    InstallSnapshot { target: Identity, vote: Vote, meta: SnapshotMeta },
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Call {
    /// `Result<Option<LogId>, StreamAppendError>`.
    Append(AppendEntriesRequest<TypeConfig>),
    /// `VoteResponse`.
    Vote(VoteRequest<TypeConfig>),
    /// `VoteResponse`.
    PreVote(VoteRequest<TypeConfig>),
    /// `TransferLeaderResponse`.
    TransferLeader(TransferLeaderRequest<TypeConfig>),

    // Only a leader accepts the remaining calls.
    /// `Vec<ProposalResult>`.
    Propose(Vec<Proposal>),
    /// `u64`: the index that a linearizable read must wait for.
    GetReadIndex,
    /// `BarrierReply`.
    CommitBarrier { id: NodeId, record: NodeRecord },
    /// `bool`: whether the node is a member now. Adds an admitted node as a learner, or updates a member's addresses.
    Register { id: NodeId, record: NodeRecord },
    /// `()`. Makes a learner a voter, in place of any other with its name.
    Promote { id: NodeId },
    /// `bool`: false if the membership changed after `origin_index`, so that a delayed call cannot undo a later one.
    ChangeMembership { change: MembershipChange, origin_index: u64 },
}

impl Call {
    /// Returns the leader or candidate that sent one of Raft's own messages.
    pub fn find_raft_sender(&self) -> Option<NodeId> {
        let vote = match self {
            Self::Append(request) => &request.vote,
            Self::Vote(request) | Self::PreVote(request) => &request.vote,
            Self::TransferLeader(request) => request.from_leader(),
            _ => return None,
        };
        Some(vote.leader_id().node_id)
    }
}

/// An operator's change.
#[derive(Clone, Serialize, Deserialize)]
pub enum MembershipChange {
    Admit { peer: Peer, role: Role },
    Remove { name: String },
}

pub type ProposalResult = Result<ProposalReply, Error>;

#[derive(Clone, Serialize, Deserialize)]
pub struct ProposalReply {
    pub index: u64,
    pub response: ByteBuf,
}

#[derive(Serialize, Deserialize)]
pub enum BarrierReply {
    Committed(NodeBarrier),
    /// No entry was written. `is_admitted` tells whether the node could join under a new ID.
    NotMember {
        is_admitted: bool,
    },
}

pub type NodeBarrier = Barrier<Option<LeaderId>, Option<LogId>>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeReport {
    pub peer: Peer,
    /// Without a cluster, the ID that the node will take.
    pub node_id: NodeId,
    pub cluster: Option<Cluster>,
    pub incarnation: u64,
    pub has_history: bool,
    pub has_bootstrap_flag: bool,
    pub vote: Option<LeaderId>,
    pub last_log_id: Option<LogId>,
    /// The voters, and the replicas that are admitted or catching up.
    pub replicas: Vec<Member>,
    pub is_leader: bool,
    /// The node handles Raft messages, but has not heard from a leader for a few heartbeats.
    pub is_leaderless: bool,
    #[serde(deserialize_with = "deserialize_appended_field")]
    pub has_caught_up: bool,
    #[serde(deserialize_with = "deserialize_appended_field")]
    pub exclusion: Exclusion,
    /// The node has heard no leader, or as the leader no majority, for a few seconds.
    #[serde(deserialize_with = "deserialize_appended_field")]
    pub is_isolated: bool,
}

/// An older build ignores a message's trailing bytes, and its own messages end before this field.
fn deserialize_appended_field<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

impl NodeReport {
    pub fn get_identity(&self) -> Option<Identity> {
        Some(Identity { cluster: self.cluster?, node_id: self.node_id })
    }
}
