//! Randomized trials: blocks of hours go to the policy or to the plant's own controller, and the policy's setpoints
//! are dithered. A trial only records and randomizes; the supervisor bounds what acts.

mod config;
mod own_rows;
mod record_names;
mod schedule;
mod state;

pub use config::TrialConfig;
pub(crate) use own_rows::DitherCorrelation;
pub use own_rows::OwnRows;
pub(crate) use record_names::RecordNames;
pub use schedule::Schedule;
pub(crate) use schedule::{GROUP_BLOCK_COUNT, OPENING_BLOCK_COUNT};
pub use state::TrialState;
pub(crate) use state::{ObservationScale, partition_observations};
