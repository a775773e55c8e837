//! The crate's error type.

use serde::{Deserialize, Serialize};

/// A failed call. After `Unavailable`, a proposed command may or may not have been applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("the replica is recovering and waits for {}", format_names(.waiting_for))]
    Recovering { waiting_for: Vec<String> },
    #[error("the cluster is unavailable: {0}")]
    Unavailable(String),
    #[error("the replica's disk is full; it resumes when space is freed")]
    DiskFull,
    #[error("the replica's storage failed: {0}")]
    Storage(String),
    /// Repeating the call does not help.
    #[error("{0}")]
    InvalidRequest(String),
}

impl Error {
    pub(crate) fn from_isolation() -> Self {
        Self::from_unavailable("this node has no contact with a quorum of replicas")
    }

    pub(crate) fn from_unavailable(cause: impl ToString) -> Self {
        Self::Unavailable(cause.to_string())
    }
}

fn format_names(names: &[String]) -> String {
    if names.is_empty() { "a leader".into() } else { names.join(", ") }
}
