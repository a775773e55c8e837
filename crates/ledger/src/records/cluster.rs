//! Cluster-wide state: counters, nodes, blob holders and restores.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::codec::{since_format_2, since_format_4};
use crate::{Hash, HoldReason, NodeId, Release, SiteId};

/// The ledger's counters and pointers. It has constant size.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LedgerState {
    /// 0 until the first restore or override.
    pub epoch: u64,
    /// Set from `StartEpoch` to `FinishRestore`. No run starts in between.
    pub restore: Option<Restore>,
    /// The highest run number used, or 0. The same holds for `last_round` and `last_release`.
    pub last_run: u64,
    pub last_round: u64,
    pub last_release: u64,
    pub active_run: Option<u64>,
    /// The round that is open or sealed.
    pub active_round: Option<u64>,
    pub latest_version: Option<u64>,
    /// One more than `latest_version`, except after a restore that skipped numbers.
    pub next_version: u64,
    /// The earliest version that uploads may be trained from: the last one that was not a merge.
    pub first_policy_version: u64,
    /// The best-scoring version of the current policy.
    pub best_version: Option<u64>,
    /// The merge state that belongs to the latest version.
    pub merge_state: Option<Hash>,
    /// The number of active sites.
    pub roster_size: u32,
    /// While true, a finished run releases nothing.
    pub release_held: bool,
    /// When a round number or a version number was last allocated.
    pub last_allocated_at_ms: u64,
    /// Raised by `Upgrade`.
    #[serde(default, with = "since_format_2")]
    pub version: ClusterVersion,
    /// Why `release_held` is true.
    #[serde(default, with = "since_format_2")]
    pub hold_reason: Option<HoldReason>,
    /// The length of the revocation list.
    #[serde(default, with = "since_format_2")]
    pub revocation_count: u64,
}

/// The formats and rules that a build implements, or that a cluster uses.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterVersion {
    /// The version of the ledger's records, commands and rules.
    pub ledger: u8,
    /// The version of the learner's uploads, scores and default settings. Absent until a new cluster's first leader sets it.
    pub learner: Option<u32>,
}

/// The first release records no version.
impl Default for ClusterVersion {
    fn default() -> Self {
        Self { ledger: 1, learner: Some(1) }
    }
}

/// The progress of a restore.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Restore {
    pub started_at_ms: u64,
    /// The maximum over the sites' reports.
    pub highest_seen: SiteHistory,
    /// The enrolled sites that have not reported.
    pub awaited_sites: Vec<SiteId>,
    /// Upper bounds on the numbers that the lost history can have used.
    pub version_bound: u64,
    pub round_bound: u64,
    /// The epochs that signed without this ledger's newest key, and that a majority of the sites has attested.
    #[serde(default, with = "since_format_4")]
    pub confirmed_epochs: Vec<u64>,
}

/// An entry of the list that sites keep for the cluster, so that a restore from an older backup undoes no revocation.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Revocation {
    Identity(String),
    /// The site was revoked, or enrolled with another key. The epoch and list index distinguish repeated revocations.
    SiteKey {
        site: SiteId,
        key_hash: Option<Hash>,
        epoch: u64,
        index: u64,
    },
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RevocationList {
    pub revocations: Vec<Revocation>,
}

/// The signed JSON text that sites keep for a restore.
#[derive(Serialize, Deserialize)]
pub(crate) struct SignedDecisions {
    pub revocations: Vec<Revocation>,
    #[serde(default)]
    pub epoch: u64,
    /// The last release, and every withdrawal and rollback, newest first.
    #[serde(default)]
    pub releases: Vec<Release>,
    /// The sites in `revocations` that have enrolled again.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub enrolled_sites: BTreeSet<SiteId>,
    /// See `Queries::list_lost_reversals`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_reversals: Vec<Release>,
    /// It was signed during a restore, so `releases` lacks those of the lost history.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_restoring: bool,
}

/// The highest numbers that a site has seen.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteHistory {
    pub version: Option<u64>,
    pub round: u64,
    /// The release number, or 0.
    pub release: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    Voter,
    /// An admitted node that has not joined, or a replica that is catching up.
    Learner,
    /// Stores and scores uploads, and never votes.
    Worker,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Node {
    #[schema(value_type = u64)]
    pub id: NodeId,
    pub name: String,
    pub address: String,
    pub role: NodeRole,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BlobKind {
    /// Live until the upload is resolved.
    Upload,
    /// Live until the next version is published.
    MergeState,
    /// Live forever.
    Model,
}

/// A file and the nodes that have fsynced it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Blob {
    pub hash: Hash,
    pub size_bytes: u64,
    #[schema(value_type = Vec<u64>)]
    pub holders: Vec<NodeId>,
}

/// Returns how many nodes must hold a blob: f+1 for an odd number of voters, and a majority in general.
pub fn count_required_copies(nodes: &[Node]) -> usize {
    nodes.iter().filter(|node| node.role == NodeRole::Voter).count() / 2 + 1
}
