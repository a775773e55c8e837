//! The archive: a copy of the log outside the cluster, which decides what the history is.
//!
//! **While the archive is active, no node applies an entry before it is in a segment, and a segment can be created only
//! once.** Every ledger is then a prefix of the archived history, whatever Raft forgets.
//!
//! - `state` is the replicated state: which archive, and in which mode.
//! - `gate` holds back each entry until it is released.
//! - `history` reads and writes segments, snapshots and blobs.
//! - `writer` archives the leader's committed entries, and `control` suspends and resumes the archive.
//! - `rebuild` lets a blocked majority start a new Raft cluster from the archive's head.
//! - `source` reads an archive for `pessimist recover`.
//!
//! See `journal/decisions/cluster/archive.md`.

mod control;
mod gate;
mod history;
mod rebuild;
mod source;
mod state;
mod writer;

pub use control::{ArchiveStatus, BlobSource};
pub use gate::Gate;
pub use rebuild::{ArchiveReport, NO_NODE, is_established, rebuild_storage, watch_history};
pub use source::{ArchiveSource, read_attached_blob};
pub use state::{ArchiveCommand, ArchiveState, Position, advance_state, create_recovery_payload, is_archive_command};

use crate::storage::Fault;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveError {
    #[error(transparent)]
    Store(#[from] pessimist_archive::Error),
    #[error(transparent)]
    Storage(#[from] Fault),
    #[error("`pessimist recover` has sealed it, and so replaced this cluster")]
    Sealed,
    #[error("it has changes that this cluster lacks; if that lasts, run `pessimist recover` with its URL")]
    Diverged,
    #[error("it has lost objects")]
    Incomplete,
    #[error("its replies take over {} s", control::SLOW_REQUEST.as_secs())]
    Slow,
    #[error("{0}")]
    Other(String),
}

type ArchiveResult<T> = Result<T, ArchiveError>;

impl From<tokio::task::JoinError> for ArchiveError {
    fn from(error: tokio::task::JoinError) -> Self {
        Self::Other(error.to_string())
    }
}

impl From<pessimist_ledger::StoreError> for ArchiveError {
    fn from(error: pessimist_ledger::StoreError) -> Self {
        Self::Storage(error.into())
    }
}
