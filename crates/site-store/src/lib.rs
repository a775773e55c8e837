//! A site's config, and the state in its data directory. The agent, `control`, `advise` and the plant's page share them.
//!
//! This crate never contacts the cluster. The agent passes the cluster's answers to [`PolicyStore`], and a live process
//! asks [`LeaseCheck`] whether a policy may act.

mod candidate_usage;
mod clearance;
mod clock;
mod config;
mod history;
mod known_tasks;
mod lease;
mod lease_directory;
mod plant_mode;
mod policy_directory;
mod policy_store;
mod records;
mod sent_uploads;
mod sharing;
mod site_state;
mod storage;
mod trial_log;
mod upgrade;
mod warning_limiter;

pub use candidate_usage::{UsageRecorder, read_candidate_usage};
pub use clearance::{Clearance, METER_VERIFIED_KEY};
pub use clock::BootTime;
pub use config::SiteConfig;
pub use history::{HISTORY_FILE, HistoryHeader, HistoryWriter, Record, read_history};
pub use known_tasks::{find_later_revision, record_task};
pub use lease::LeaseCheck;
pub use plant_mode::{ModeLock, find_plant_mode};
pub use policy_directory::{
    POLICY_FILE, PolicyDirectory, PolicyFiles, SHARED_POLICY_FILE, TASK_FILE, compute_task_hash,
};
pub use policy_store::{PolicyCommand, PolicyStatus, PolicyStore};
pub use records::{
    COST_COLUMNS_FILE, HealthRecord, IMPORT_FILE, ImportRecord, LogInventory, PolicyRecord, SENT_HEALTH_FILE,
    SENT_UPLOAD_FILE, UploadRecord, read_record, write_record,
};
pub use sent_uploads::{list_sent_uploads, record_sent_upload};
pub use sharing::{
    is_consent_narrowed, list_cost_names, list_shared_columns, list_task_columns, read_cost_columns,
    record_checked_columns, record_cost_columns, record_outbox_consent, record_upload_columns, upgrade_shared_columns,
    write_shared_columns,
};
pub use site_state::{PollContext, STATE_FILE, StateStore};
pub use storage::{DECISIONS_FILE, Slot, Storage, read_outbox};
pub use trial_log::TrialLog;
pub use warning_limiter::WarningLimiter;
