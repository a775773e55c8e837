//! What a node reports about itself and its peers.

use pessimist_ledger::ClusterVersion;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The reply to `GET /v1/health`: what one node knows by itself, even without a quorum.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct NodeHealth {
    pub name: String,
    pub software_version: String,
    /// The newest formats that the node's build supports.
    pub supported_version: ClusterVersion,
    /// True if the node has recovered and knows a leader.
    pub is_ready: bool,
    /// Why the node is not ready, including whom it waits for.
    pub detail: Option<String>,
    pub leader: Option<String>,
    pub term: u64,
    pub applied_index: u64,
    pub free_disk_bytes: u64,
    pub certificate_expires_at_ms: u64,
    /// Present on the leader.
    pub driver_phase: Option<DriverPhase>,
}

/// What the leader's round driver is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DriverPhase {
    Idle,
    /// Creating the initial version or scoring the baselines of a run.
    Preparing,
    /// Waiting for the uploads of an open round.
    Collecting,
    /// Waiting for the last scores of a sealed round.
    Scoring,
    Merging,
    /// Running the reference check on the candidate, and storing it.
    Checking,
    Publishing,
}

/// What one node last heard from a member.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeReport {
    pub name: String,
    /// True if the member answered the last ping.
    pub is_reachable: bool,
    /// From the last ping that the member answered.
    pub health: Option<NodeHealth>,
}
