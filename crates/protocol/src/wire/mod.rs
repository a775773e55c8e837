//! The JSON messages of the HTTP API. The ledger's records appear in them unchanged.
//!
//! Receivers ignore unknown fields, so that replicas and agents can be upgraded one at a time.

mod error;
mod operator;
mod site;

pub use error::*;
pub use operator::*;
pub use site::*;

/// The most items that one list request returns.
pub const MAX_PAGE_SIZE: usize = 1000;
/// The longest that a node holds a long poll.
pub const MAX_WAIT_MS: u64 = 30_000;
