//! Releases, holds, and what a run released.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HoldReason {
    Operator,
    Rollback,
    Withdrawal,
    /// The lost history may have had a hold or a later release.
    Restore,
}

/// What a finished run did about the release.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReleaseOutcome {
    Released,
    /// The released policy scores higher than the run's best.
    NotBetter,
    Held,
    /// The run's check has no score for the released policy, as after a change of the task's columns.
    NotCompared,
    Untrained,
    NothingPublished,
    /// The run was cancelled or failed.
    Aborted,
    /// It was released to the pilots.
    Staged,
    /// The pilots still have an earlier candidate.
    Waiting,
    Experiment,
}
