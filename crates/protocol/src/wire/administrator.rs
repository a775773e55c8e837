//! Messages of the calls that administrators make.

use pessimist_ledger::{
    LedgerState, Node, Round, RoundTiming, Run, Schedule, Site, SiteProgress, SiteStatus, StagingPolicy, TaskRevision,
    Version,
};
use pessimist_types::{Hash, Release, SiteHealth, SiteId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{NodeReport, WebhookStatus};

/// Carries `ClusterStatus::revision` in an administrator's change.
pub const REVISION_HEADER: &str = "Pessimist-Revision";

/// The query that selects the task of an administrator's call.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TaskQuery {
    /// The task's name. The default is the task of the site in the path, or else the first task. A site always gets its
    /// own.
    pub task: Option<String>,
}

/// The query of `POST /v1/tasks`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ProposalQuery {
    /// Required for a reference command, unless it and its files are the active task's. `pessimist tasks propose`
    /// computes it from the authority's key.
    pub approval: Option<Hash>,
}

/// The query of a list that is keyed by a number.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PageQuery {
    /// The first number to return, in the list's order. The default is the start of the list.
    pub from: Option<u64>,
    /// The default and maximum are 1000.
    pub limit: Option<usize>,
}

/// The query of a list that is sorted by site.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SitePageQuery {
    /// The last site of the previous page.
    pub after: Option<SiteId>,
    /// The default and maximum are 1000.
    pub limit: Option<usize>,
}

/// The query of `GET /v1/status`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct StatusQuery {
    /// The node waits up to `wait_ms` until its applied index exceeds this.
    pub after_index: Option<u64>,
    #[serde(default)]
    pub wait_ms: u64,
}

/// One task in the overview of all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TaskSummary {
    pub name: String,
    #[serde(rename = "roster_size")]
    pub active_site_count: u32,
    /// The last run, active or not.
    pub run: Option<Run>,
    pub latest_version: Option<u64>,
    pub release: Option<Release>,
    pub release_held: bool,
    /// The schedule's local time and zone.
    pub start_time: Option<String>,
}

/// A linearizable summary of the cluster and of one task.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// The task that the other fields describe.
    #[serde(default)]
    pub task_name: String,
    /// The first task, and then the further ones by name.
    #[serde(default)]
    pub tasks: Vec<TaskSummary>,
    pub applied_index: u64,
    /// The leader's name.
    pub leader: Option<String>,
    /// The value of the header `Pessimist-Revision` for a change that is based on this status. Absent until every node
    /// runs 0.3.0 or later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revision: Option<String>,
    pub nodes: Vec<Node>,
    /// From the answering node's pings, so not linearizable. The same holds for `live_site_count`.
    #[serde(default)]
    pub node_reports: Vec<NodeReport>,
    /// The sites that sent a heartbeat within the last run's `liveness_timeout_ms`.
    #[serde(default)]
    pub live_site_count: u32,
    pub state: LedgerState,
    /// The last run, active or not. The same holds for `round`.
    pub run: Option<Run>,
    /// It omits `missing_sites` if they are more than 1,000. `GET /v1/rounds` has them.
    pub round: Option<Round>,
    pub latest_version: Option<Version>,
    /// The release of all sites but the pilots.
    pub release: Option<Release>,
    /// The release that only the pilots have.
    #[serde(default)]
    pub candidate: Option<Release>,
    #[serde(default)]
    pub staging_policy: Option<StagingPolicy>,
    #[serde(default)]
    pub webhook: Option<WebhookStatus>,
    /// The inclusive ranges of the release numbers that were withdrawn or rolled back. Nodes before 0.3.0 omit it.
    #[serde(default)]
    pub undone_releases: Option<Vec<[u64; 2]>>,
    pub schedule: Option<Schedule>,
    /// Why the restore in progress cannot end by itself yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restore_gap: Option<String>,
}

impl ClusterStatus {
    /// During a restore, returns the highest release number that a site has reported, if the ledger ends before it.
    pub fn find_unrecorded_release(&self) -> Option<u64> {
        let number = self.state.restore.as_ref()?.highest_seen.release;
        (number > self.state.last_release).then_some(number)
    }

    /// Returns the number of the last release that the ledger or, during a restore, a site knows.
    pub fn get_last_release(&self) -> u64 {
        self.find_unrecorded_release().unwrap_or(self.state.last_release)
    }

    /// Like [`Self::get_last_release`], but only a pilot should have the candidate.
    pub fn get_site_release(&self, site: &Site) -> u64 {
        let is_pilot = self.staging_policy.as_ref().is_some_and(|policy| policy.is_pilot(site));
        match self.candidate {
            Some(_) if !is_pilot => self.release.map_or(0, |release| release.release),
            _ => self.get_last_release(),
        }
    }

    /// Tells whether the release `number` was withdrawn or rolled back.
    pub fn is_release_undone(&self, number: u64) -> bool {
        match (&self.undone_releases, self.release) {
            (Some(ranges), _) => ranges.iter().any(|&[first, last]| (first..=last).contains(&number)),
            (None, _) if number >= self.state.last_release => false,
            (None, Some(current)) => current.restored_release.is_some_and(|target| target < number),
            (None, None) => true,
        }
    }
}

/// A site's record, and its last heartbeat since the answering node started.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteReport {
    #[serde(flatten)]
    pub site: Site,
    pub seen_at_ms: Option<u64>,
    pub progress: Option<SiteProgress>,
    pub health: Option<SiteHealth>,
    /// Heartbeats of several agents alternated within the last minute.
    #[serde(default)]
    pub has_duplicate_agents: bool,
}

/// What to train. The node validates it and derives the `RunSpec`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RunParameters {
    /// The name of a proposed task. The default is the active task.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub task: Option<String>,
    /// Replaces that task's task.toml, but not its reference files or command.
    #[serde(default)]
    pub task_text: Option<String>,
    /// The learner's settings as JSON text. Absent settings take their defaults.
    #[serde(default)]
    pub learner_settings: Option<String>,
    pub round_count: u32,
    #[serde(default)]
    pub timing: RoundTiming,
}

/// The reply to `GET /v1/ledger-digest`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LedgerDigest {
    pub applied_index: u64,
    /// A hash of the rows of each table that has any, by the table's number.
    pub tables: std::collections::BTreeMap<u8, Hash>,
}

/// The reply to `GET /v1/tasks`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TaskList {
    /// The default of runs, and the schedule's task.
    pub active: Option<TaskRevision>,
    /// Sorted by name.
    pub proposed: Vec<TaskRevision>,
    /// The bundles among them whose files a recovery has lost.
    #[serde(default)]
    pub lost_bundles: Vec<Hash>,
}

impl TaskList {
    /// Returns why no run of the active task can start, if a recovery has lost its files.
    pub fn describe_lost_files(&self) -> Option<String> {
        self.active
            .as_ref()
            .filter(|task| self.lost_bundles.contains(&task.bundle))
            .map(TaskRevision::describe_lost_files)
    }
}

/// The body of `PUT /v1/active-task`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ActivateTaskRequest {
    pub bundle: Hash,
}

/// The body of `POST /v1/runs`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StartRunRequest {
    /// A retry with the same ID returns the same run.
    pub request_id: String,
    pub parameters: RunParameters,
    #[serde(default)]
    pub finish_by_ms: Option<u64>,
    /// Replaces `finish_by_ms` with a duration on the cluster's clock.
    #[serde(default)]
    pub finish_within_ms: Option<u64>,
    /// Makes the run an experiment with this name. It starts from the release, releases nothing, and is no later run's
    /// parent. A scheduled run cancels it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub experiment: Option<String>,
}

/// The body of `PUT /v1/schedule`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ScheduleRequest {
    /// Local time, HH:MM.
    pub start_time: String,
    #[serde(default)]
    pub finish_by_time: Option<String>,
    /// An IANA name, such as Europe/Helsinki.
    pub time_zone: String,
    pub parameters: RunParameters,
}

/// The body of `POST /v1/sites`, for sites whose certificates were issued without a token.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RegisterSitesRequest {
    pub sites: Vec<SiteId>,
}

/// The body of `POST /v1/sites/{site}/token`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TokenRequest {
    pub lifetime_seconds: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TokenReply {
    pub token: String,
    pub expires_at_ms: u64,
}

/// The body of `PUT /v1/sites/{site}/status`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteStatusRequest {
    pub status: SiteStatus,
}

/// The body of `PUT /v1/release-hold`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HoldRequest {
    pub held: bool,
}

/// The body of `POST /v1/releases`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReleaseRequest {
    /// The next release number, which makes a retry harmless.
    pub release: u64,
    pub version: u64,
}

/// The body of `POST /v1/releases/rollback`, `withdrawal` and `promotion`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NextReleaseRequest {
    /// The next release number, which makes a retry harmless.
    pub release: u64,
}

/// The body of `PUT /v1/nodes/{name}`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AddNodeRequest {
    pub api_address: String,
    pub raft_address: String,
    /// A worker stores and scores uploads, and never votes.
    #[serde(default)]
    pub worker: bool,
    /// A standby keeps the ledger and every version, and replaces a dead replica. It cannot be a worker.
    #[serde(default)]
    pub standby: bool,
}

/// The body of `POST /v1/restore/finish`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FinishRestoreRequest {
    /// Finish although sites have not reported, and skip every version number that they can have seen.
    pub force: bool,
}
