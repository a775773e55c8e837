//! What the coordinator supplies to start a node.

use std::net::SocketAddr;
use std::path::PathBuf;

use futures::future::BoxFuture;
use pessimist_protocol::pki::Credentials;
use serde::{Deserialize, Serialize};

use crate::{Consensus, Member};

/// How other nodes reach a node. The name outlives a disk loss, unlike the node ID.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    pub name: String,
    /// `host:port` of the HTTP API.
    pub api_address: String,
    /// `host:port` of the Raft transport.
    pub consensus_address: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    #[default]
    Voter,
    /// A permanent Raft learner.
    Worker,
    /// A replica that does not vote until it swaps roles with a voter. Only the membership assigns this role, to a node
    /// that is configured as a `Voter`.
    Standby,
}

#[derive(Clone)]
pub struct Config {
    /// The Raft log and the ledger are in its subdirectory `consensus`.
    pub data_directory: PathBuf,
    /// A directory on a tmpfs, for the record that proves `data_directory` current after a restart of the process.
    pub runtime_directory: PathBuf,
    /// Local socket of the Raft transport.
    pub listen_address: SocketAddr,
    pub node: Peer,
    pub role: Role,
    /// The voters of a new cluster. An existing cluster stores its membership, and these are only polled.
    pub peers: Vec<Peer>,
    /// Create a cluster if every node in `peers` reports that it has never been in one.
    pub bootstrap: bool,
    /// The administrator confirms that no other replica has joined since the disk was written.
    pub is_sole_replica: bool,
    /// One process starts all replicas, and never two under one name. A name then proves what otherwise only an address
    /// does: that the process and the disk of an earlier node with that name are gone.
    pub has_unique_names: bool,
    pub credentials: Credentials,
}

/// Lets the blob store take part in membership changes.
pub trait BlobHook: Send + Sync + 'static {
    /// Succeeds when every live blob has enough copies on `members`, the future voters and the workers.
    ///
    /// It is called on a joining node before its promotion, where an error is retried, and on the node that handles
    /// a removal. The future is polled on the Raft thread, so it must not block.
    fn prepare_voters(&self, consensus: Consensus, members: Vec<Member>) -> BoxFuture<'static, Result<(), String>>;
}
