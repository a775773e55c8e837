//! Background work that keeps a node's files, certificate and leadership in order.

mod archive;
mod credentials;
mod history;
mod leadership;
mod load;
mod membership;
mod recovery;
mod renewal;
mod repair;
mod retention;
mod slow_disk;
mod staging;
mod standby;
mod webhook;

pub use archive::maintain_archive;
pub use credentials::{get_joined_marker_path, maintain_credentials, write_joined_marker};
pub use history::{maintain_history_copies, move_old_rounds};
pub use leadership::step_down_while_impaired;
pub use load::monitor_load;
pub use membership::{MembershipHook, require_no_last_copy, serve_membership_requests, synchronize_all_files};
pub use renewal::renew_own_certificate;
pub use repair::{maintain_own_copies, maintain_upload_copies, scrub_periodically};
pub use retention::{sweep_uploads, sweep_version_blobs};
pub use slow_disk::monitor_disk_latency;
pub use staging::{decide_candidates, roll_back_on_alarm};
pub use standby::assign_standbys;
pub use webhook::{deliver_notifications, report_stale_archive};
