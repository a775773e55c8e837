//! Rounds.

use pessimist_types::field_format::{is_omitted, since_format_3};
use pessimist_types::{Hash, SiteId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RoundStatus {
    Open,
    Sealed,
    Published,
    Refused,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RefusalReason {
    /// Fewer than 60% of the active sites had a usable upload.
    NoQuorum,
    /// The candidate scored more than 2% below the previous version.
    BelowPrevious,
    /// The candidate scored more than 2% below the best version.
    BelowBest,
    /// The reference check failed, timed out or gave a non-finite score.
    CheckFailed,
    MergeFailed,
    /// The run ended first.
    RunFinished,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Round {
    pub round: u64,
    pub run: u64,
    /// Counts from 0.
    pub index_in_run: u32,
    pub status: RoundStatus,
    /// The latest version when the round opened. Sites train from it, and it is the candidate's parent.
    pub base_version: u64,
    /// The hash of that version's manifest.
    pub base_hash: Hash,
    #[serde(rename = "roster_size")]
    pub active_site_count: u32,
    pub quorum_size: u32,
    /// The number of distinct sites with an eligible upload. Uploads that the merge rejected do not count.
    pub reported_count: u32,
    pub step_scale: f64,
    pub opened_at_ms: u64,
    pub quorum_at_ms: Option<u64>,
    pub sealed_at_ms: Option<u64>,
    pub closed_at_ms: Option<u64>,
    /// The version that the round published.
    pub version: Option<u64>,
    pub candidate_score: Option<f64>,
    pub reason: Option<RefusalReason>,
    pub detail: Option<String>,
    /// The sites that were active when the round opened and had no usable upload when it closed, sorted. Absent until
    /// then, and for rounds before ledger version 3.
    #[serde(default, with = "since_format_3", skip_serializing_if = "is_omitted")]
    pub missing_sites: Option<Vec<SiteId>>,
}

/// The first fields of a [`Round`]. A late upload needs only these, and a closed round lists thousands of missing sites.
#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
pub struct RoundBase {
    pub round: u64,
    pub run: u64,
    pub index_in_run: u32,
    pub status: RoundStatus,
    pub base_version: u64,
    pub base_hash: Hash,
}

impl Round {
    pub fn has_quorum(&self) -> bool {
        self.reported_count >= self.quorum_size
    }

    pub(crate) fn set_reported_count(&mut self, reported_count: u32, now_ms: u64) {
        self.reported_count = reported_count;
        if self.has_quorum() {
            self.quorum_at_ms.get_or_insert(now_ms);
        }
    }
}
