//! OPC UA sessions and node addresses, which the control service and history sources share.

mod certificates;
mod namespaces;
mod node;
mod session;

pub use node::Node;
pub use session::{OpenSession, SessionError, SessionOptions, fetch_server_certificate};

pub const TICKS_PER_SECOND: i64 = 10_000_000;
