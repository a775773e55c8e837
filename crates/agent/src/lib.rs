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
//! | `cost-columns.json` | The columns that the first task used only for its reward |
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
mod candidate_usage;
mod clearance;
mod config;
mod decisions;
mod heartbeat;
mod history;
mod host;
mod known_tasks;
mod lease;
mod limits_watcher;
mod log_source;
mod plant_mode;
mod policy_command;
mod policy_directory;
mod policy_store;
pub mod progress;
pub mod records;
mod report;
mod sharing;
mod site_logs;
mod site_policy;
mod site_state;
pub mod state;
mod storage;
mod trainer;
mod trial_log;
mod upgrade;

pub use agent::{RestartRequired, create_client, lock_credentials, run_agent_from_file};
pub use background::get_hosted_site_label;
pub use candidate_usage::UsageRecorder;
pub use config::SiteConfig;
pub use heartbeat::SiteRevoked;
pub use history::read_history;
pub use host::host_sites;
pub use known_tasks::record_task;
pub use lease::LeaseCheck;
pub use limits_watcher::LimitsWatcher;
pub use plant_mode::ModeLock;
pub use policy_command::run_policy_command;
pub use policy_directory::{POLICY_FILE, PolicyDirectory, SHARED_POLICY_FILE};
pub use policy_store::{PolicyCommand, PolicyStatus, PolicyStore};
pub use sharing::{
    create_training_config, list_shared_columns, list_task_columns, record_cost_columns, upgrade_shared_columns,
    write_shared_columns,
};
pub use site_logs::{SiteLog, list_site_logs};
pub use storage::read_outbox;
pub use trial_log::TrialLog;
