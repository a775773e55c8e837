//! Cluster-wide state: counters, nodes and blob holders.

use pessimist_types::field_format::{since_format_2, since_format_5};
use pessimist_types::{Hash, SiteId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ChainHead, EPOCH_STRIDE, HoldReason, LostDecision, NodeId, Restore};

/// The counters and pointers of one task, with those of the cluster. It has constant size.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LedgerState {
    /// 0 until the first recovery.
    pub epoch: u64,
    /// Set during a recovery, when no run starts.
    pub restore: Option<Restore>,
    /// The highest run number used, or 0. The same holds for `last_round` and `last_release`.
    pub last_run: u64,
    pub last_round: u64,
    pub last_release: u64,
    pub active_run: Option<u64>,
    /// The round that is open or sealed.
    pub active_round: Option<u64>,
    pub latest_version: Option<u64>,
    /// One more than `latest_version`, except after a recovery that skipped numbers.
    pub next_version: u64,
    /// The earliest version that uploads may be trained from: the last one that was not a merge.
    pub first_policy_version: u64,
    /// The best-scoring version of the current policy.
    pub best_version: Option<u64>,
    /// The merge state that belongs to the latest version.
    pub merge_state: Option<Hash>,
    /// The number of active sites.
    #[serde(rename = "roster_size")]
    pub active_site_count: u32,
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
    /// Counts the revoked keys and identities, each of which the sites must learn of at once.
    #[serde(default, with = "since_format_2")]
    pub revocation_count: u64,
    #[serde(default, with = "since_format_5")]
    pub chain: ChainHead,
    /// While set, the cluster serves no site and accepts no change.
    #[serde(default, with = "since_format_5")]
    pub lost_decision: Option<LostDecision>,
    /// Set from an experiment's start until the next production run's.
    #[serde(default, with = "since_format_5")]
    pub production: Option<ProductionHead>,
    /// The merge state that belongs to `production`.
    #[serde(default, with = "since_format_5")]
    pub production_merge_state: Option<Hash>,
}

/// Where the next production run continues.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProductionHead {
    pub latest_version: u64,
    pub best_version: Option<u64>,
}

impl LedgerState {
    /// Returns this state with those fields of `cluster` that all tasks share.
    pub(crate) fn with_cluster_fields(&self, cluster: &Self) -> Self {
        let Self { epoch, version, revocation_count, chain, .. } = *cluster;
        let (restore, lost_decision) = (cluster.restore.clone(), cluster.lost_decision.clone());
        Self { epoch, restore, version, revocation_count, chain, lost_decision, ..self.clone() }
    }

    /// Continues after every number that an epoch before `epoch` can have used.
    pub(crate) fn skip_numbers(&mut self, epoch: u64) {
        for number in [&mut self.next_version, &mut self.last_round, &mut self.last_release] {
            *number = (epoch * EPOCH_STRIDE).max(*number);
        }
    }

    /// Returns this state with those fields of `local` that are no decisions, and that the chain therefore omits.
    pub(crate) fn with_local_fields(&self, local: &Self) -> Self {
        let Self { epoch, last_round, active_round, merge_state, active_site_count, last_allocated_at_ms, .. } = *local;
        let Self { version, revocation_count, chain, production_merge_state, .. } = *local;
        let (restore, lost_decision) = (local.restore.clone(), local.lost_decision.clone());
        Self {
            epoch,
            restore,
            last_round,
            active_round,
            merge_state,
            production_merge_state,
            active_site_count,
            last_allocated_at_ms,
            version,
            revocation_count,
            chain,
            lost_decision,
            ..self.clone()
        }
    }
}

/// The formats and rules that a build implements, or that a cluster uses.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterVersion {
    /// The version of the ledger's records, commands and rules.
    pub ledger: u8,
    /// The version of the learner's uploads, scores and default settings. Absent until a new cluster's first leader
    /// sets it.
    pub learner: Option<u32>,
}

/// The first release records no version.
impl Default for ClusterVersion {
    fn default() -> Self {
        Self { ledger: 1, learner: Some(1) }
    }
}

/// An entry of the list of revocations before ledger version 5.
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

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    Voter,
    /// An admitted node that has not joined, or a replica that is catching up.
    Learner,
    /// Stores and scores uploads, and never votes.
    Worker,
    /// Keeps the ledger and every version, and votes once it has replaced a dead replica.
    Standby,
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
    /// The records of an old round. Live forever.
    History,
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
