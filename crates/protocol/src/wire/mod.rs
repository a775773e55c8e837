//! The JSON messages of the HTTP API. The ledger's records appear in them unchanged.
//!
//! Receivers ignore unknown fields, so that replicas and agents can be upgraded one at a time.

mod administrator;
mod bounded_list;
mod decisions;
mod error;
mod node_health;
mod site;
mod staging;
mod webhook;

pub use administrator::*;
pub use decisions::*;
pub use error::*;
pub use node_health::*;
pub use site::*;
pub use staging::*;
pub use webhook::*;

/// The most items that one list request returns.
pub const MAX_PAGE_SIZE: usize = 1000;
/// The longest that a node holds a long poll.
pub const MAX_WAIT_MS: u64 = 30_000;
