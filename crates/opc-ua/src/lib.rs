//! OPC UA sessions and node addresses, which the control service and history sources share.

mod certificates;
mod namespaces;
mod node;
mod session;
mod status;

pub use node::Node;
pub use session::{OpenSession, SessionError, SessionOptions, fetch_server_certificate};
pub use status::check_measurement;

pub const TICKS_PER_SECOND: i64 = 10_000_000;
