//! The ledger, replicated with Raft.
//!
//! [`Consensus`] is the handle that the coordinator uses. Behind it, one thread runs openraft, the mutual-TLS
//! transport and the life cycle of the node, so that load on the HTTP API cannot delay a heartbeat:
//!
//! 1. `startup` opens the storage, and finds or creates the cluster.
//! 2. `recovery` obtains the fence that [`rules`] defines, unless the runtime record proves that the disk is current.
//! 3. `joining` catches up with the leader and, after a disk loss, becomes a voter under a new node ID.
//! 4. `monitor` reacts to a stopped leader and to a removal.
//!
//! With an `archive`, no entry is applied before it is archived, and a blocked majority continues from there.
//!
//! `lifecycle` runs these steps, and repeats them after a storage fault, or when `latency` changes the timeouts.

// The futures of `lifecycle` nest deeper than the default limit.
#![recursion_limit = "256"]

mod archive;
mod compaction;
mod config;
mod contact;
mod epoch;
mod error;
mod failure_detector;
mod handle;
mod joining;
mod latency;
mod lifecycle;
mod membership;
mod monitor;
mod network;
mod node;
mod poll;
mod recovery;
pub mod rules;
mod session;
mod startup;
mod status;
mod storage;
#[cfg(test)]
mod tests;
mod types;

pub use archive::{ArchiveError, ArchiveSource, ArchiveStatus, BlobSource, read_attached_blob};
pub use config::{BlobHook, Config, Peer, Role};
pub use contact::Contact;
pub use epoch::{create_epoch, download_ledger, open_ledger_file};
pub use error::Error;
pub use handle::Consensus;
pub use status::{Member, Phase, Status};
pub use storage::{
    LedgerView, SimulatedStorage, apply_stored_log, get_runtime_directory, get_runtime_record_path,
    list_replaced_states,
};
