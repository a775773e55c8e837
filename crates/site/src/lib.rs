//! The site agent: it trains on the site's log in each round, uploads the result, and derives the plant's policy.
//!
//! [`state`] makes every decision and does no I/O. The other modules carry the decisions out. The agent has no shutdown
//! procedure, because it may be killed at any instant anyway.

mod agent;
pub mod audit;
mod background;
mod config;
mod heartbeat;
mod history;
mod log_source;
mod policy_store;
pub mod progress;
pub mod records;
mod report;
mod sharing;
mod site_logs;
mod site_policy;
pub mod state;
mod storage;
mod trainer;

pub use agent::{create_client, run_agent};
pub use config::SiteConfig;
pub use heartbeat::SiteRevoked;
pub use history::read_history;
pub use policy_store::{POLICY_FILE, PolicyStatus, PolicyStore};
pub use site_logs::{SiteLog, list_site_logs};
