//! The coordinator replica: blob store, round driver and HTTP API.

mod config;

pub use config::{CoordinatorConfig, NodeConfig, StorageConfig};
