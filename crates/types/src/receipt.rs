//! The receipt of an upload, and its outcome.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Hash, SiteId};

/// The acknowledgement of an upload. It never changes.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    pub site: SiteId,
    pub round: u64,
    pub hash: Hash,
    pub base_version: u64,
    pub size_bytes: u64,
    pub received_at_ms: u64,
    /// The first round that can merge the upload. It is greater than `round` for a late upload.
    pub target_round: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UploadStatus {
    Pending,
    Merged,
    Rejected,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RejectionReason {
    /// Trained from a version more than two older than the latest.
    Stale,
    /// The site sent an upload for a later round before this one was sealed.
    Superseded,
    Malformed,
    NonFinite,
    WrongTask,
    RoundRefused,
    RunFinished,
    SiteRevoked,
    SiteSuspended,
    /// No node has a valid copy. After a restore, `detail` says that a version of the lost history may have merged it.
    BytesLost,
    /// Trained by another version of the learner than the cluster uses.
    WrongLearnerVersion,
}

impl RejectionReason {
    /// Tells whether a usable upload was rejected for a cause other than its site.
    pub fn is_unused(self) -> bool {
        matches!(self, Self::RoundRefused | Self::RunFinished | Self::Superseded | Self::BytesLost)
    }
}

/// A receipt and its outcome. The status changes once, from `pending`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Upload {
    pub receipt: Receipt,
    pub status: UploadStatus,
    /// The version that merged the upload.
    pub version: Option<u64>,
    pub reason: Option<RejectionReason>,
    pub detail: Option<String>,
    /// The round of the site's previously recorded upload, which links a site's history without an index.
    pub previous_round: Option<u64>,
}
