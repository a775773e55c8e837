//! The record of who changed what.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use pessimist_types::SiteId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    CreateRelease,
    RollBackRelease,
    WithdrawRelease,
    HoldReleases,
    ResumeReleases,
    StartRun,
    CancelRun,
    SetSchedule,
    ClearSchedule,
    RegisterSites,
    InviteSite,
    SuspendSite,
    ResumeSite,
    RevokeSite,
    RevokeKey,
    AddNode,
    RemoveNode,
    ResumeWithoutNode,
    Restore,
    FinishRestore,
    ProposeTask,
    ActivateTask,
    AttachArchive,
    DetachArchive,
    ConfigureReleases,
    TagSites,
    PromoteRelease,
    SetWebhook,
}

/// One change by an administrator. A request that changed nothing, such as a retry, has no record.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Change {
    /// Counts from 1.
    pub change: u64,
    /// The name in the administrator's certificate. A restore uses a node's, so it has the login name and the node.
    pub operator: String,
    pub changed_at_ms: u64,
    pub kind: ChangeKind,
    /// Completes a sentence that begins with the administrator, such as `withdrew version 4`.
    pub description: String,
    /// The run that was started or cancelled.
    pub run: Option<u64>,
    /// The release, rollback or withdrawal that was created.
    pub release: Option<u64>,
    pub site: Option<SiteId>,
}

impl Change {
    pub(crate) fn describe_node_addition(node: &str) -> String {
        format!("asked to add node {node}")
    }
}

/// A point in the history of what administrators can change. Its text is `EPOCH.SEQUENCE`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// A restore takes `sequence` back, and raises this.
    pub epoch: u64,
    /// Advances with each change of a `Subject`, and with each refusal that is recorded.
    pub sequence: u64,
}

impl fmt::Display for Revision {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.epoch, self.sequence)
    }
}

impl FromStr for Revision {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (epoch, sequence) = text.split_once('.').unwrap_or_default();
        Ok(Self { epoch: epoch.parse()?, sequence: sequence.parse()? })
    }
}

/// A request about a node or the archive. The consensus layer carries it out, so the ledger records it beforehand.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeRequest {
    Add,
    Remove,
    /// Only in logs of release 0.3.0 and earlier.
    ResumeWithout,
    /// `node` is the archive's URL.
    AttachArchive,
    DetachArchive,
}
