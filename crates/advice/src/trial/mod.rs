//! Randomised trials of a policy against the plant's own controller.

mod config;
mod schedule;

pub use config::TrialConfig;
pub use schedule::Schedule;
