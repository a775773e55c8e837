//! A coordinator node: blob store, HTTP API, scoring and round driver, around the replicated ledger.
//!
//! ```text
//! site -> api -> ingest -> replicator (blob here and on f peers) -> ledger
//!                                                                     |  on the leader
//!                    publish <- driver (merge, gate) <- scoring <-----+
//! ```
//!
//! `blob`, `peers`, `replicator` and `scoring` each use only the earlier ones, and none of them uses `Coordinator`.
//!
//! A replica and a worker run the same code. A worker never votes or leads, and keeps no versions.

// A stack frame holds several copies of the futures that it polls, and a worker thread has 2 MB.
#![warn(clippy::large_futures)]

mod allocator;
mod api;
mod backup;
mod batcher;
mod blob;
mod block_cache;
mod cache;
mod config;
mod driver;
mod error;
mod health;
mod heartbeats;
mod history_reads;
mod ingest;
mod ledger_reader;
mod maintenance;
mod metrics;
mod patches;
mod peers;
mod refusal;
mod replicator;
mod run_context;
mod run_inputs;
mod scoring;
mod server;
mod state;
mod task_handles;
mod tasks;

pub use allocator::{SplitAllocator, configure_allocator};
pub use api::generate_openapi_json;
pub use backup::{BackupSummary, RecoverySource, create_backup};
pub use blob::{BlobKey, BlobStore};
pub use config::{CoordinatorConfig, NodeConfig, SandboxConfig, StorageConfig};
pub use maintenance::write_joined_marker;
pub use server::run_coordinator;
