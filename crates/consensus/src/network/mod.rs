//! The transport between nodes: length-prefixed postcard messages over mutual TLS, one call at a time per connection.

mod batch_limit;
mod connection;
mod message;
mod raft_client;
mod send_progress;
mod service;
mod transport;

pub use connection::MAX_MESSAGE_BYTES;
pub use message::{BarrierReply, Call, MembershipChange, NodeBarrier, NodeReport, ProposalResult};
pub use raft_client::RaftClientFactory;
pub use service::{handle_call, serve_connections};
pub use transport::{Transport, is_closed_reply};
