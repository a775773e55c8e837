//! The queries, bodies and replies of the node-to-node routes.

use bytes::Bytes;
use pessimist_ledger::{NodeId, Rejection, TaskId};
use pessimist_protocol::wire::NodeHealth;
use pessimist_types::{Hash, SiteId};
use serde::{Deserialize, Serialize};

use super::{ClockReading, NodeLoad};
use crate::blob::BlobKey;

/// Its size does not depend on the number of sites, or on anything that they send.
#[derive(Debug, Serialize, Deserialize)]
pub struct PingReply {
    pub health: NodeHealth,
    pub scoring_thread_count: usize,
    pub clock: ClockReading,
    /// The nodes to which this one can relay a copy.
    pub reachable_names: Vec<String>,
    /// The voters that have not answered this node for some seconds, on their API port or on their Raft port.
    pub unreachable_names: Vec<String>,
    pub is_shard: bool,
    pub load: NodeLoad,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CopyQuery {
    pub size_bytes: u64,
    /// The name of another node that is to store the copy.
    pub relay_to: Option<String>,
    /// The body is a list of `UploadCopy`.
    pub is_batch: bool,
    /// The body is a `pessimist_protocol::delta` from this version blob.
    pub base_hash: Option<Hash>,
}

/// Confirms a durable copy.
#[derive(Debug, Serialize, Deserialize)]
pub struct CopyReply {
    pub node_id: NodeId,
    /// The patches of a batch that the node could not apply. It has not stored those uploads. A delta has the index 0.
    pub missing_indices: Vec<usize>,
}

/// The files that every replica keeps.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileSet {
    /// The models and the merge states.
    Versions,
    /// Copying a year of them takes minutes, so a new voter may lack them while a majority has them.
    History,
}

/// Asks a replica to load a run's reference files and to score a model.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HealthCheckRequest {
    pub task: TaskId,
    pub run: u64,
    /// Without it, the run's untrained model is scored.
    pub model_hash: Option<Hash>,
}

/// Everything that determines a round's evaluation states.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EvaluationKey {
    pub task: TaskId,
    pub run: u64,
    pub round: u64,
    pub active_site_count: u32,
    pub model_hash: Hash,
    pub merge_state_hash: Option<Hash>,
    pub reference_digest: Hash,
    /// Another build may draw other evaluation states.
    pub software_version: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScoreBatch {
    pub key: EvaluationKey,
    pub uploads: Vec<ScoreRequest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScoreRequest {
    pub site: SiteId,
    pub upload: BlobKey,
}

/// An encoded `ScoredUpload`, or why the upload cannot be merged.
pub type ScoreOutcome = Result<Bytes, Rejection>;
/// The outcome, or why the answering node has none.
pub type ScoreReply = Result<ScoreOutcome, String>;
