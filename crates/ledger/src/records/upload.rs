//! Uploads and their outcomes.

use pessimist_types::{Hash, RejectionReason, SiteId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Blob;

/// The identity fields inside an upload's hashed bytes.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UploadHeader {
    pub site: SiteId,
    /// The round that was open when training began.
    pub round: u64,
    pub base_version: u64,
    /// The hash of the base version's manifest.
    pub base_hash: Hash,
    pub task_hash: Hash,
}

/// An upload that a node has validated. With a `defect`, it is recorded as rejected and needs no holders.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ReceivedUpload {
    pub header: UploadHeader,
    pub blob: Blob,
    pub defect: Option<Rejection>,
    /// The node has found that the round's history file, which never changes, has no upload of this site.
    pub is_absent_from_file: bool,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Rejection {
    pub reason: RejectionReason,
    pub detail: Option<String>,
}

impl From<RejectionReason> for Rejection {
    fn from(reason: RejectionReason) -> Self {
        Self { reason, detail: None }
    }
}
