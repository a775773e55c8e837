//! The pure state machine that enforces the five promises of docs/guarantees.md.
//!
//! [`apply_command`] turns a [`Command`] into writes to a [`Store`], [`Queries`] reads the result, and [`Planner`]
//! chooses the round driver's next command. Nothing here uses a clock, a socket or a disk: times arrive inside
//! commands, and tensors appear only as hashes.
//!
//! ```text
//! run:    StartRun -> (PublishInitialVersion) -> RecordBaselines -> rounds -> FinishRun -> release
//! round:  OpenRound -> RecordUpload ... -> SealRound -> SubmitCandidate or RefuseRound
//! upload: pending -> merged or rejected
//! ```

mod apply;
pub mod codec;
mod command;
mod export;
mod history;
mod ids;
mod manifest;
mod planner;
mod queries;
mod records;
mod release_history;
mod rules;
mod schedule;
mod signing;
mod store;
mod subjects;
mod synchronization;
mod tables;
mod task_view;
mod verification;

pub use apply::{apply_command, is_candidate_refused};
pub use codec::{FORMAT_VERSION, decode_value, encode_value};
pub use command::*;
pub use export::export_ledger;
pub use history::{FileRange, HISTORY_MAGIC, HistoryFile, HistoryQueries};
pub use ids::*;
pub use manifest::{ManifestError, decompress_upload_list};
pub use planner::*;
pub use queries::{Queries, SealedRound};
pub use records::*;
pub use release_history::{list_undone_releases, trace_rollback_targets};
pub use rules::*;
pub use schedule::ScheduledStart;
pub use signing::SigningKey;
pub use store::*;
pub use subjects::{Subject, Subjects};
pub use synchronization::{SynchronizationStep, digest_tables, read_page};
pub use task_view::{TaskId, TaskView};
pub use verification::list_ledger_violations;
