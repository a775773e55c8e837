//! The messages between nodes. Postcard is positional, so a change needs a new `PROTOCOL_VERSION`.

use std::collections::BTreeMap;

use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use pessimist_ledger::NodeId;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::archive::{ArchiveReport, Position};
use crate::rules::Barrier;
use crate::types::{Cluster, Identity, LeaderId, LogId, NodeRecord, Proposal, SnapshotMeta, TypeConfig, Vote};
use crate::{Error, Member, Peer, Role};

/// A request and its sender. A command such as a backup has no sender.
#[derive(Serialize, Deserialize)]
pub struct Envelope<R> {
    pub sender_address: Option<String>,
    pub request: R,
    /// The sender's ID and generation.
    pub sender: Option<(NodeId, u64)>,
    /// The highest generation that the sender knows for each node. It shows a receiver, before it answers, that a copy
    /// of its data directory has superseded it.
    pub known_generations: BTreeMap<NodeId, u64>,
}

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
    /// `Result<Option<LogId>, StreamAppendError>`. With an archive, the receiver may apply entries up to the position.
    Append(AppendEntriesRequest<TypeConfig>, Option<Position>),
    /// `VoteResponse`.
    Vote(VoteRequest<TypeConfig>),
    /// `VoteResponse`.
    PreVote(VoteRequest<TypeConfig>),
    /// `TransferLeaderResponse`.
    TransferLeader(TransferLeaderRequest<TypeConfig>),

    // Only a leader accepts these calls.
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

/// A change that an administrator or the leader's coordinator asks for.
#[derive(Clone, Serialize, Deserialize)]
pub enum MembershipChange {
    Admit { peer: Peer, role: Role },
    Remove { name: String },
    SwapRoles { replica_name: String, standby_name: String },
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
    /// The voters, the standbys, and the replicas that are admitted or catching up.
    pub replicas: Vec<Member>,
    pub is_leader: bool,
    /// The node handles Raft messages, but has not heard from a leader for a few heartbeats.
    pub is_leaderless: bool,
    pub has_caught_up: bool,
    /// The node has heard no leader, or as the leader no majority, for a few seconds.
    pub is_isolated: bool,
    pub known_generations: BTreeMap<NodeId, u64>,
    /// The replicas that are not voters in this log, but may be in another one.
    pub possible_voters: Vec<Member>,
    pub workers: Vec<Member>,
    pub generation: Option<u64>,
    /// The node handles Raft messages.
    pub is_running: bool,
    pub archive: Option<ArchiveReport>,
}

impl NodeReport {
    pub fn lists_member(&self, peer: &Peer) -> bool {
        let mut peers = self.replicas.iter().chain(&self.workers).map(|member| &member.peer);
        peers.any(|other| other.name == peer.name && other.consensus_address == peer.consensus_address)
    }

    pub fn get_identity(&self) -> Option<Identity> {
        Some(Identity { cluster: self.cluster?, node_id: self.node_id })
    }
}
