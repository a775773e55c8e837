//! What the ledger stores. The same types appear as JSON in the HTTP API.

mod archive_outage;
mod change;
mod cluster;
mod decision;
mod evidence;
mod recovery;
mod release;
mod round;
mod run;
mod savings;
mod site;
mod site_lease;
mod staging;
mod task;
mod upload;
mod version;
mod webhook;

pub use archive_outage::*;
pub use change::*;
pub use cluster::*;
pub use decision::*;
pub use evidence::*;
pub use recovery::*;
pub use release::*;
pub use round::*;
pub use run::*;
pub use savings::*;
pub use site::*;
pub use site_lease::*;
pub use staging::*;
pub use task::*;
pub use upload::*;
pub use version::*;
pub use webhook::*;
