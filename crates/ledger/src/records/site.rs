//! Sites.

use std::collections::BTreeSet;

use pessimist_types::field_format::{since_format_2, since_format_5};
use pessimist_types::{Hash, RejectionReason, SiteId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Evidence;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SiteStatus {
    /// Has an enrolment token that it has not used.
    #[default]
    Invited,
    /// Counts toward quorums.
    Active,
    Suspended,
    /// Can return only through a new enrolment token.
    Revoked,
}

impl SiteStatus {
    pub fn receives_releases(self) -> bool {
        matches!(self, Self::Active | Self::Suspended)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteCertificate {
    /// The hash of the certificate's public key.
    pub key_hash: Hash,
    pub expires_at_ms: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EnrolmentToken {
    /// Identifies the token, for example by the hash of its certificate.
    pub hash: Hash,
    pub expires_at_ms: u64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Site {
    pub id: SiteId,
    pub status: SiteStatus,
    /// The first round that counts the site since it last became active.
    pub first_round: u64,
    /// The unused enrolment token.
    pub token: Option<EnrolmentToken>,
    /// Absent for a site that was registered with a certificate issued outside the ledger.
    pub certificate: Option<SiteCertificate>,
    /// The key that requested the last renewal. It stays valid, since the reply may have been lost.
    pub previous_key_hash: Option<Hash>,
    pub statistics: SiteStatistics,
    #[serde(default, with = "since_format_5")]
    pub tags: BTreeSet<String>,
}

impl Site {
    pub(crate) fn has_enrolled(&self) -> bool {
        self.status.receives_releases() || self.certificate.is_some() || self.statistics.last_upload_round.is_some()
    }

    /// Tells whether a certificate with this public key may act as the site.
    pub fn accepts_key(&self, key_hash: Hash) -> bool {
        matches!(self.status, SiteStatus::Active | SiteStatus::Suspended)
            && (self.certificate.is_none_or(|certificate| certificate.key_hash == key_hash)
                || self.previous_key_hash == Some(key_hash))
    }
}

/// Totals over the site's whole history.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteStatistics {
    pub merged_count: u64,
    pub rejected_count: u64,
    pub flagged_count: u64,
    /// The round of the upload that was recorded last.
    pub last_upload_round: Option<u64>,
    pub last_upload_at_ms: Option<u64>,
    pub last_merged_version: Option<u64>,
    /// From the last merge that used the site, even if the gate refused its candidate.
    pub last_evidence: Option<Evidence>,
    pub last_rejection: Option<RejectionReason>,
    /// The learner's explanation of `last_evidence`, such as `wrong_unit`.
    #[serde(default, with = "since_format_2")]
    pub last_diagnosis: Option<String>,
    /// The part of `rejected_count` that the site did not cause, such as the uploads of a refused round.
    #[serde(default, with = "since_format_2")]
    pub unused_count: u64,
}
