//! The site agent: it trains on the site's log in each round, uploads the result, and keeps the released policy.
//!
//! [`state`] makes every decision and does no I/O. The other modules carry the decisions out. The agent has no shutdown
//! procedure, because it may be killed at any instant anyway.

mod agent;
pub mod audit;
mod config;
mod heartbeat;
mod history;
pub mod progress;
mod site_logs;
pub mod state;
mod storage;
mod trainer;

pub use agent::{create_client, run_agent};
pub use config::SiteConfig;
pub use heartbeat::SiteRevoked;
pub use site_logs::{SiteLog, list_site_logs};
