//! Messages of the calls that sites make.

use std::collections::BTreeMap;

use pessimist_ledger::{LedgerState, Round, RunSpec, SiteProgress, SiteStatus};
use pessimist_types::{Hash, Lease, Release, SiteHealth, SiteHold, Upload};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{DecisionCursor, DecisionUpdate, SignedStatement};

/// On a reply, asks the client to prefer the other nodes for a while.
pub const AVOID_HEADER: &str = "Pessimist-Avoid";

/// The body of `POST /v1/poll`, which is both a site's long poll and its heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct PollRequest {
    /// The `revision` of the last reply. The node waits up to `wait_ms` while the current one equals it.
    pub revision: Option<String>,
    pub wait_ms: u64,
    /// The node answers `unavailable` instead of an older version (P4).
    pub highest_seen: Option<VersionMark>,
    /// Present from the start of a round's download to the acknowledgement of its upload.
    pub progress: Option<SiteProgress>,
    pub health: SiteHealth,
    /// A random number that the agent draws when it starts. It reveals two agents that use one certificate.
    pub instance_id: Option<u32>,
    /// Absent for a site that keeps no decisions, which a recovery counts as not having reported.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub decisions: Option<DecisionCursor>,
    /// The sender is a command and not the site's agent, so the poll is no heartbeat.
    pub is_from_command: bool,
    /// The releases whose policies the site has stored, at most 4. The lease decides on each.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub stored_releases: Vec<Release>,
    /// The plant's own hold. The ledger stores it if its `sequence` is higher than the stored one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hold: Option<SiteHold>,
}

/// A position in the history. Positions are ordered by epoch, then by version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct VersionMark {
    /// The epoch in the version's manifest.
    pub epoch: u64,
    pub version: u64,
}

/// The reply to `POST /v1/poll`: a linearizable view, whose size does not depend on the number of sites.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteView {
    pub revision: String,
    pub epoch: u64,
    /// A recovery is in progress, so the view may lack decisions.
    pub is_restoring: bool,
    pub site_status: SiteStatus,
    /// The number of active sites.
    #[serde(default)]
    #[serde(rename = "roster_size")]
    pub active_site_count: u32,
    pub active_run: Option<u64>,
    /// The round that is open or sealed.
    pub round: Option<Round>,
    pub latest_version: Option<u64>,
    /// The hash of the latest version's manifest.
    pub latest_hash: Option<Hash>,
    /// The stored text of that manifest, if `highest_seen` is an earlier version.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub latest_manifest: Option<String>,
    pub release: Option<Release>,
    /// What may act at this site. During a restore it can only narrow an earlier lease.
    #[serde(default)]
    pub lease: Option<Lease>,
    /// A restore may have lost the withdrawal of `release`, so a site that lacks it must not install it.
    #[serde(default)]
    pub is_release_withheld: bool,
    /// Present instead of `release` while the plants must use their own controllers.
    #[serde(default)]
    pub withdrawal: Option<Release>,
    /// The inclusive ranges of the release numbers that were withdrawn or rolled back. Their policies must not run.
    #[serde(default)]
    pub undone_releases: Vec<[u64; 2]>,
    /// The learner version whose uploads the cluster accepts.
    #[serde(default)]
    pub learner_version: Option<u32>,
    /// The revoked nodes, as `node NAME`, which the site refuses from then on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revoked_nodes: Vec<String>,
    /// What the request's `decisions` lack.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decisions: Option<DecisionUpdate>,
    /// The withdrawals and revocations in force, if `decisions` does not reach the last record. Keep them until a later
    /// page.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restrictions: Option<SignedStatement>,
    /// The bundle of the next run's task, for `GET /v1/tasks/{bundle}`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub active_task: Option<Hash>,
    /// The bundles of the proposed tasks. The site reports on each in `SiteHealth::task_checks`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub proposed_tasks: Vec<Hash>,
    /// This site's most recently recorded upload.
    pub last_upload: Option<Upload>,
    /// The API addresses of all replicas and workers, sorted.
    pub node_addresses: Vec<String>,
    /// Those of `node_addresses` that the site should prefer.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shard_addresses: Vec<String>,
}

impl SiteView {
    /// Changes only when a site has something to do, so that the other sites' uploads do not end its long poll.
    pub fn compute_revision(state: &LedgerState, site_status: SiteStatus) -> String {
        let fields = (state.epoch, state.restore.is_some(), state.active_run, state.last_round, state.last_release);
        // During a run, the next round brings the other decisions.
        let record_count = state.active_run.is_none().then_some(state.chain.records.count);
        let decisions = (record_count, state.release_held, state.revocation_count, state.version.ledger);
        let text = format!("{fields:?}{site_status:?}{decisions:?}");
        format!("{:.16}", Hash::digest_bytes(text.as_bytes()))
    }
}

/// The reply to `GET /v1/runs/{run}/description`. It never changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RunDescription {
    pub run: u64,
    pub spec: RunSpec,
    /// The names and shapes of the F32 or F16 tensors that an upload must hold.
    pub upload_layout: BTreeMap<String, Vec<usize>>,
    pub max_upload_bytes: u64,
}

/// The query of `PUT /v1/sites/{site}/uploads/{round}`. The body is the file from `offset` to its end.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct UploadQuery {
    /// BLAKE3 of the whole file.
    pub hash: Hash,
    pub size_bytes: u64,
    /// 0, or the `received_bytes` that the same node reported.
    #[serde(default)]
    pub offset: u64,
    /// Makes the body a patch against the site's upload of this round. A node that lacks that one answers `not_found`.
    /// Round 0 stands for an empty file.
    pub base_round: Option<u64>,
}

/// The query of `GET /v1/sites/{site}/uploads/{round}/transfer`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TransferQuery {
    pub hash: Hash,
}

/// Where an interrupted upload continues.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TransferStatus {
    /// How much of the file this node holds.
    pub received_bytes: u64,
    /// Present if the ledger has an upload for this site and round, with any hash.
    pub upload: Option<Upload>,
}

/// The query of `GET /v1/versions/{version}/model`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DownloadQuery {
    /// The number of leading bytes to omit.
    #[serde(default)]
    pub offset: u64,
    /// The node waits this long (at most 30,000) for the version to be published.
    #[serde(default)]
    pub wait_ms: u64,
    /// The hash of a model that the caller has. The reply can then be a patch against it.
    pub base_hash: Option<Hash>,
    /// The caller also reads the patch format that follows each tensor by its name.
    #[serde(default)]
    pub tensor_patch: bool,
}

/// The body of `POST /v1/enrol`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EnrolRequest {
    /// A PKCS #10 request in PEM.
    pub signing_request: String,
    /// The name in the site's `task.toml`. A first enrolment is refused if it is that of another task than the token's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub task_name: Option<String>,
}

/// The reply to `POST /v1/enrol` and `POST /v1/renew`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct IssuedCertificate {
    /// In PEM.
    pub certificate: String,
}

/// The reply to `GET /v1/manifests`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ManifestList {
    /// The exact stored text of each manifest, oldest first. A version's hash is BLAKE3 of this text.
    pub manifests: Vec<String>,
}

/// The reply to `GET /v1/next-task`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NextTask {
    pub task_text: String,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn upgrade_of_the_ledger_changes_the_revision() {
        let [previous, upgraded] = [2, 3].map(|ledger| {
            let version = pessimist_ledger::ClusterVersion { ledger, learner: None };
            SiteView::compute_revision(&LedgerState { version, ..LedgerState::default() }, SiteStatus::Active)
        });
        assert_ne!(previous, upgraded);
    }
}
