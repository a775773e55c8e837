//! The site agent: it trains on the site's log in each round, uploads the result, and derives the plant's policy.
//!
//! [`state`] makes every decision and does no I/O. The other modules carry the decisions out. The agent has no shutdown
//! procedure, because it may be killed at any instant anyway.
//!
//! | In the data directory | Contents |
//! |---|---|
//! | `released/`, `latest/` | The policy that the plant runs, and the newest release, which may wait for approval |
//! | `state.json` | The plant's hold or withdrawal, the versions of the last lease, and each task's last flag and clearance |
//! | `task.toml`, `import.json`, `tasks/` | The last run's task, the last import's report, and each task that the site has seen |
//! | `sent-upload.json`, `sent-health.json` | An upload's layout, and the heartbeat's contents |
//! | `cost-columns.json` | The columns that a task has first read only for its reward |
//! | `sent-uploads.txt` | The round and the hash of each upload, for the audit. The credentials have a copy |
//! | `outbox-consent.json` | `shared_columns` and `share_costs` at the last upload. If they are narrower now, the round is trained again |
//! | `history.jsonl` | Every manifest, receipt and release. An end that a crash left incomplete moves to `history.incomplete-*` |
//! | `signals.json` | The contracts that the log first proposed |
//! | `decisions.bin` | The cluster's signed decisions |
//! | `learner.bin` | The learner's state, which can be recomputed |
//! | Other `*.bin` | The last upload, and the models that a recovery gets back |

mod agent;
mod allocator;
pub mod audit;
mod background;
pub mod backup;
mod decisions;
mod heartbeat;
mod host;
mod log_analysis;
mod log_paths;
mod log_source;
mod policy_command;
pub mod progress;
mod report;
mod site_logs;
mod site_policy;
pub mod state;
mod trainer;
mod training_config;

pub use agent::{RestartRequired, create_client, lock_credentials, open_policy_store, run_agent_from_file};
pub use background::get_hosted_site_label;
pub use heartbeat::SiteRevoked;
pub use host::host_sites;
pub use log_paths::check_log_paths;
pub use policy_command::run_policy_command;
pub use report::predict_health;
pub use site_logs::{SiteLog, list_site_logs};
pub use training_config::{ANY_TASK, create_training_config};
