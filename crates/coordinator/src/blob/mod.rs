//! The content-addressed files of one node.
//!
//! A blob is written to `staging/`, checked against its hash, fsynced, and renamed to its final path, so a file
//! outside `staging/` was complete when it was written. Disks can still corrupt it, so every read checks the hash.
//! Small uploads share such files; see `segments`.

mod buffers;
mod copies;
mod disk;
mod partial;
#[cfg(test)]
mod segment_tests;
mod segments;
mod store;
mod sweep;
#[cfg(test)]
mod tests;
mod writer;

use std::num::ParseIntError;
use std::str::FromStr;
use std::{fmt, io};

pub use buffers::{BufferPool, LoadedBlob};
pub use copies::{PatchBase, UploadCopy};
pub use disk::DiskFault;
pub use partial::PartialUploads;
use pessimist_ledger::TaskId;
use pessimist_types::Hash;
pub use segments::MAX_SEGMENT_UPLOAD_BYTES;
use serde::{Deserialize, Serialize};
pub use store::BlobStore;
pub use sweep::RoundUsage;
pub use writer::{BlobWriter, StagedBlob};

/// Names a round among those of all tasks. Its text is the name of the directory with its uploads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct RoundKey {
    pub task: TaskId,
    pub number: u64,
}

impl fmt::Display for RoundKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.task {
            TaskId::FIRST => write!(formatter, "{}", self.number),
            task => write!(formatter, "{}-{task}", self.number),
        }
    }
}

impl FromStr for RoundKey {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        let (number, task) = text.split_once('-').unwrap_or((text, "0"));
        Ok(Self { task: TaskId(u64::from_str_radix(task, 16)?), number: number.parse()? })
    }
}

impl From<RoundKey> for String {
    fn from(round: RoundKey) -> Self {
        round.to_string()
    }
}

impl TryFrom<String> for RoundKey {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<Self, ParseIntError> {
        text.parse()
    }
}

/// Names a blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlobKey {
    pub hash: Hash,
    /// The round of an upload. It is `None` for the model or the merge state of a version.
    pub round: Option<RoundKey>,
}

impl BlobKey {
    pub fn for_upload(task: TaskId, number: u64, hash: Hash) -> Self {
        Self { hash, round: Some(RoundKey { task, number }) }
    }

    pub fn for_version(hash: Hash) -> Self {
        Self { hash, round: None }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum BlobError {
    #[error("this node has no valid copy of blob {0}")]
    NotFound(Hash),
    #[error("the body has BLAKE3 hash {actual}, but {expected} was declared")]
    HashMismatch { expected: Hash, actual: Hash },
    #[error("the body is longer than the declared size of {size_bytes} bytes")]
    TooLong { size_bytes: u64 },
    #[error("the body ended after {offset} of the declared {size_bytes} bytes")]
    Incomplete { offset: u64, size_bytes: u64 },
    #[error("the transfer cannot resume at offset {requested}, because this node has {available} bytes")]
    WrongOffset { requested: u64, available: u64 },
    #[error("a batch of copies must have uploads of exactly one round")]
    MixedRounds,
    #[error("the node's disk is full")]
    DiskFull,
    #[error("blob storage failed: {0}")]
    Io(io::Error),
}

impl From<io::Error> for BlobError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull,
            _ => Self::Io(error),
        }
    }
}

impl From<tokio::task::JoinError> for BlobError {
    fn from(error: tokio::task::JoinError) -> Self {
        Self::Io(error.into())
    }
}
