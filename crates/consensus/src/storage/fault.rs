//! Storage failures, classified by how the node recovers from them.

use std::io;

use tokio::sync::watch;

use crate::Error;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("the disk is full")]
    DiskFull,
    /// A checksum failed or a file is missing. The node discards its Raft state.
    ///
    /// A failure that every replica could have, such as a command that this build cannot decode, must be `Other`.
    #[error("the Raft state is corrupt: {0}")]
    Corrupt(String),
    /// A call that began before the storage was closed still holds it.
    #[error("the storage is still open")]
    InUse,
    /// The node reopens its storage, which verifies all checksums.
    #[error("{0}")]
    Other(String),
}

pub type StorageResult<T> = Result<T, Fault>;

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind::{FileTooLarge, InvalidData, QuotaExceeded, StorageFull, UnexpectedEof};
        match error.kind() {
            StorageFull | QuotaExceeded | FileTooLarge => Self::DiskFull,
            // redb reports a damaged header and a truncated file with these kinds.
            InvalidData | UnexpectedEof => Self::Corrupt(error.to_string()),
            _ => Self::Other(error.to_string()),
        }
    }
}

impl From<tokio::task::JoinError> for Fault {
    fn from(error: tokio::task::JoinError) -> Self {
        Self::Other(error.to_string())
    }
}

impl From<redb::Error> for Fault {
    fn from(error: redb::Error) -> Self {
        match error {
            redb::Error::Io(error) => error.into(),
            redb::Error::DatabaseAlreadyOpen => Self::InUse,
            redb::Error::Corrupted(cause) => Self::Corrupt(cause),
            error => Self::Other(error.to_string()),
        }
    }
}

macro_rules! convert_redb_errors {
    ($($name:ident),*) => {$(
        impl From<redb::$name> for Fault {
            fn from(error: redb::$name) -> Self {
                redb::Error::from(error).into()
            }
        }
    )*};
}

convert_redb_errors!(CommitError, DatabaseError, SetDurabilityError, StorageError, TableError, TransactionError);

impl From<Fault> for Error {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::DiskFull => Self::DiskFull,
            fault => Self::Storage(fault.to_string()),
        }
    }
}

impl From<Fault> for io::Error {
    fn from(fault: Fault) -> Self {
        Self::other(fault)
    }
}

/// Keeps the first fault of an open storage for `lifecycle`, because openraft reduces errors to text.
#[derive(Clone, Default)]
pub struct FaultLatch(watch::Sender<Option<Fault>>);

impl FaultLatch {
    pub fn record_failure<T>(&self, result: StorageResult<T>) -> StorageResult<T> {
        result.inspect_err(|fault| {
            self.0.send_modify(|first_fault| {
                first_fault.get_or_insert_with(|| fault.clone());
            })
        })
    }

    pub async fn wait_for_fault(&self) -> Fault {
        let mut receiver = self.0.subscribe();
        let first_fault = receiver.wait_for(Option::is_some).await.expect("self holds the sender");
        first_fault.clone().expect("the predicate held")
    }
}
