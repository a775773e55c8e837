//! The objects of an archive, in an S3-compatible bucket or a directory.
//!
//! This crate knows where objects are and how they are encrypted. `pessimist-consensus` decides what they contain.

mod directory;
mod encryption;
mod location;
mod requests;
mod store;

pub use encryption::Key;
pub use location::Location;
pub use store::{Store, forbid_archives};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the object {0} exists")]
    AlreadyExists(String),
    #[error("the object {0} is missing")]
    NotFound(String),
    #[error("the object {0} is damaged")]
    Damaged(String),
    #[error("{0}")]
    Unavailable(String),
}

pub type Result<T> = std::result::Result<T, Error>;
