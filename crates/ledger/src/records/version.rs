//! Versions and their manifests.

use pessimist_types::field_format::{is_omitted, since_format_2, since_format_5};
use pessimist_types::{Hash, SiteId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VersionKind {
    /// A new start: version 0, or the first after a change of the task or its check, or around an experiment. Its score
    /// is not comparable with its parent's, and it is never released.
    #[default]
    Initial,
    Merged,
    /// Repeats an earlier model after a restore that could not recover the whole history.
    Restored,
}

/// A version's header, of constant size. The version's hash is the BLAKE3 hash of its stored JSON bytes.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Manifest {
    pub format_version: u32,
    pub version: u64,
    pub kind: VersionKind,
    pub epoch: u64,
    pub parent_version: Option<u64>,
    pub parent_hash: Option<Hash>,
    pub run: u64,
    pub round: Option<u64>,
    pub task_hash: Hash,
    pub model_signature: String,
    pub model_hash: Hash,
    pub model_size_bytes: u64,
    pub check_id: String,
    pub score: f64,
    /// The scores that the gate compared `score` with.
    pub parent_score: Option<f64>,
    pub best_score: Option<f64>,
    #[serde(rename = "roster_size")]
    pub active_site_count: u32,
    pub upload_count: u32,
    /// The hash of the stored JSON array of `MergedUpload`, which is sorted by site.
    pub upload_list_hash: Hash,
    pub published_at_ms: u64,
    /// True if the version is not the initial one, but still has its policy. It is omitted when false, so that
    /// the builds of ledger version 1 compute the same hashes.
    #[serde(default, with = "since_format_2", skip_serializing_if = "is_omitted")]
    pub is_untrained: bool,
    /// The name of the experiment that the version belongs to. Such a version is never released.
    #[serde(default, with = "since_format_5", skip_serializing_if = "is_omitted")]
    pub experiment: Option<String>,
    /// The version whose model this one repeats, at the start of an experiment or of the production run after one.
    #[serde(default, with = "since_format_5", skip_serializing_if = "is_omitted")]
    pub source_version: Option<u64>,
}

impl Manifest {
    pub fn is_releasable(&self) -> bool {
        self.kind != VersionKind::Initial && !self.is_untrained && self.experiment.is_none()
    }
}

/// A manifest with its hash.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Version {
    pub hash: Hash,
    pub manifest: Manifest,
}

/// How the merge treated one site.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Evidence {
    pub weight: f32,
    /// How often the site disagreed with the ensemble.
    pub disagreement: f32,
    pub flagged: bool,
}

/// An entry of a version's upload list.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MergedUpload {
    pub site: SiteId,
    pub round: u64,
    pub hash: Hash,
    pub base_version: u64,
    /// The stored list has it only in versions from before ledger version 5.
    #[serde(default)]
    pub evidence: Evidence,
}
