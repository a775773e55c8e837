//! What the ledger stores. The same types appear as JSON in the HTTP API.

mod change;
mod cluster;
mod evidence;
mod release;
mod round;
mod run;
mod site;
mod site_lease;
mod task;
mod upload;
mod version;

pub use change::*;
pub use cluster::*;
pub use evidence::*;
pub use release::*;
pub use round::*;
pub use run::*;
pub use site::*;
pub use site_lease::*;
pub use task::*;
pub use upload::*;
pub use version::*;
