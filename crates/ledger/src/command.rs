//! The ledger's inputs and outputs. A repeated command either changes nothing or is refused.

use pessimist_types::field_format::{since_format_2, since_format_3, since_format_5};
use pessimist_types::{Hash, Release, SiteId, Upload};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Baselines, Blob, BlobKind, ClusterVersion, EnrolmentToken, Evidence, HistoryFile, Node, NodeId, NodeRequest,
    ReceivedUpload, RecoveryCommand, RefusalReason, Rejection, Revision, Round, RoundStatus, Run, RunSpec, RunStatus,
    RunTrigger, Schedule, ScoredVersion, SigningKey, Site, SiteCertificate, SiteLeaseCommand, SiteSavings, SiteStatus,
    StagingCommand, Subject, SynchronizationStep, TaskCommand, TaskId, UploadHeader, Version, WebhookCommand,
};

/// One entry of the replicated log. Add variants only at the end (see `encode_value`).
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Replaces all nodes, workers included. The consensus layer applies this for every membership entry.
    SetReplicas {
        replicas: Vec<Node>,
    },
    /// Records repaired and lost copies of a live blob. Does nothing if the blob is no longer live.
    UpdateHolders {
        hash: Hash,
        added: Vec<NodeId>,
        removed: Vec<NodeId>,
    },

    /// Adds active sites whose certificates were issued outside the ledger. Known sites are unchanged.
    RegisterSites {
        sites: Vec<SiteId>,
    },
    /// Creates the site if necessary and replaces its enrolment token. Returns `Site`.
    InviteSite {
        site: SiteId,
        token: EnrolmentToken,
    },
    /// Consumes the token. Only a retry with the same key succeeds again. Returns `Site`.
    EnrolSite {
        site: SiteId,
        token_hash: Hash,
        certificate: SiteCertificate,
        now_ms: u64,
    },
    /// `presented_key_hash` is the key that authenticated the request. Returns `Site`.
    RenewCertificate {
        site: SiteId,
        presented_key_hash: Hash,
        certificate: SiteCertificate,
    },
    /// Suspends, resumes (`Active`) or revokes a site. Returns `Site`.
    SetSiteStatus {
        site: SiteId,
        status: SiteStatus,
    },

    /// Check the schedule with `Schedule::validate_fields` first: `apply_command` must not depend on a time zone
    /// database. Returns `Schedule`, unless it clears the schedule.
    SetSchedule {
        schedule: Option<Schedule>,
    },
    /// Returns `Run`, which is the existing one if the trigger was used before.
    StartRun {
        trigger: RunTrigger,
        spec: RunSpec,
        finish_by_ms: Option<u64>,
        now_ms: u64,
    },
    /// Publishes the first model of a new task. Returns `Version`.
    PublishInitialVersion {
        run: u64,
        model: Blob,
        check_id: String,
        score: f64,
        now_ms: u64,
    },
    /// Records fresh scores of the latest version, which `version` must name, and of the best one. Returns `Run`.
    RecordBaselines {
        run: u64,
        version: u64,
        baselines: Baselines,
    },
    /// Resolves all pending uploads and, unless cancelled, failed or held, releases the run's best trained version if
    /// it scores at least as high as the released policy. Returns `Run`.
    FinishRun {
        run: u64,
        status: RunStatus,
        detail: Option<String>,
        now_ms: u64,
    },

    /// `round` must be the next round number. Returns `Round`.
    OpenRound {
        run: u64,
        round: u64,
        now_ms: u64,
    },
    /// With a `defect` found by validation, the upload is recorded as rejected and needs no holders. Returns `Upload`.
    RecordUpload {
        header: UploadHeader,
        blob: Blob,
        defect: Option<Rejection>,
        now_ms: u64,
    },
    /// Returns `Round`.
    SealRound {
        round: u64,
        now_ms: u64,
    },
    /// Publishes a trained candidate that is known to pass the gate of an external check. Returns `Version`.
    Publish(Publication),
    /// Refuses a round that still has the status `expected_status`. An open round keeps its uploads pending. A sealed
    /// round rejects them, with `round_refused` unless `rejected` gives another reason. Returns `Round`.
    RefuseRound {
        round: u64,
        expected_status: RoundStatus,
        reason: RefusalReason,
        detail: Option<String>,
        candidate_score: Option<f64>,
        rejected: Vec<(SiteId, Rejection)>,
        now_ms: u64,
    },

    SetReleaseHold {
        held: bool,
    },
    /// Releases any trained version, even during a hold. `release` must be the next release number. Returns `Release`.
    ReleaseVersion {
        release: u64,
        version: u64,
        now_ms: u64,
    },

    /// Each retired command belonged to the restore before ledger version 5, and stops a replica that must apply it.
    RetiredStartEpoch,
    RetiredReportHistory,
    RetiredAdoptVersion,
    RetiredFinishRestore,

    /// Rejects an upload that cannot be scored, so that it no longer counts toward the open round's quorum. Does
    /// nothing if the upload is sealed or resolved.
    RejectUpload {
        site: SiteId,
        round: u64,
        rejection: Rejection,
    },
    /// Only in logs before version 5. Applies `command` if `subject` still has `revision`, and then increments that.
    IfUnchanged {
        subject: Subject,
        revision: u64,
        command: Box<Command>,
    },
    RetiredForgetModel,

    /// Moves the cluster from the version `previous` to `version`, and cancels the active run.
    /// `schedule_spec` replaces the schedule's.
    Upgrade {
        previous: ClusterVersion,
        #[serde(with = "since_format_2")]
        version: ClusterVersion,
        schedule_spec: Option<RunSpec>,
        now_ms: u64,
    },
    /// Only in logs before version 5, like `RotateSigningKey`. Does nothing if the ledger has a key.
    SetSigningKey {
        key: SigningKey,
    },
    /// Applies the gate to the candidate of the sealed round. Returns `Version`, or the refused `Round`.
    SubmitCandidate(Submission),
    /// Repeats the release `target`, which `Queries::list_rollback_targets` names, and holds it. Returns `Release`.
    RollBackRelease {
        release: u64,
        target: u64,
        now_ms: u64,
    },
    /// Returns the plants to their own controllers, and holds releases. Returns `Release`. During a recovery it
    /// has a higher number than `release`.
    WithdrawRelease {
        release: u64,
        now_ms: u64,
    },
    /// Records a failed run for a scheduled start that did not happen. Returns `Run`.
    RecordMissedStart {
        local_time: String,
        detail: String,
        now_ms: u64,
    },
    /// Revokes the certificates of an administrator or a node for good.
    RevokeIdentity {
        identity: String,
    },
    RetiredAdoptRevocations,

    /// Applies `command`, and records a `Change` if it had an effect. Returns what `command` returns.
    ByAdministrator {
        #[serde(with = "since_format_3")]
        administrator: String,
        command: Box<Command>,
        now_ms: u64,
    },
    /// Has no effect but the `Change` that an enclosing `ByAdministrator` records.
    RecordNodeRequest {
        request: NodeRequest,
        node: String,
    },
    RetiredAdoptOutcome,
    /// Like `ByAdministrator`, but refused if the administrator is revoked or the command's subject has changed since
    /// the request's revision. A duplicate gets the first response.
    AdministratorRequest(AdministratorRequest),
    RetiredAwaitSite,
    /// Adds a signing key, unless the newest has the same `access_hash`, which identifies the authority and the
    /// revoked identities.
    RotateSigningKey {
        key: SigningKey,
        access_hash: Hash,
    },
    RetiredAdoptLateDecisions,
    RetiredAttestSigner,
    RetiredAdoptTask,

    Task(TaskCommand),
    SiteLease(SiteLeaseCommand),
    Recovery(RecoveryCommand),
    /// Applies `command` to a further task. Without this wrapper, a command applies to the first.
    ForTask {
        task: TaskId,
        command: Box<Command>,
    },
    /// Applies each like `RecordUpload`. The refusal of one does not affect the others. Returns `RefusedUploads`.
    RecordUploads {
        uploads: Vec<ReceivedUpload>,
        now_ms: u64,
    },
    Staging(StagingCommand),
    Webhook(WebhookCommand),
    /// Replaces the rows of the oldest round that still has them by `file`, which every voter must hold.
    MoveRound {
        file: HistoryFile,
        blob: Blob,
    },
    RecordSavings(SiteSavings),
    /// One step of giving every replica the leader's rows. It is refused unless the cluster has `version`.
    Synchronize {
        version: ClusterVersion,
        attempt_id: u64,
        step: SynchronizationStep,
    },
    /// Takes the uploads of these sites and rounds out of the active round, sealed or not. They stay pending.
    DeferUploads {
        uploads: Vec<(SiteId, u64)>,
    },
    /// Adds these deferred uploads to the open round, as if they arrived now. Does nothing without one.
    ResumeUploads {
        uploads: Vec<(SiteId, u64)>,
        now_ms: u64,
    },
    /// While a worker is leaving, its copy of a new upload does not count.
    SetWorkerLeaving {
        id: NodeId,
        is_leaving: bool,
    },
}

impl Command {
    pub fn with_task(self, task: TaskId) -> Self {
        if task == TaskId::FIRST { self } else { Self::ForTask { task, command: Box::new(self) } }
    }

    pub fn with_administrator(self, administrator: String, now_ms: u64) -> Self {
        Self::ByAdministrator { administrator, command: Box::new(self), now_ms }
    }

    /// Lists the models, tasks, merge states and history files that the command can make live.
    pub fn list_version_blobs(&self) -> Vec<(BlobKind, Hash)> {
        let (model, merge_states) = match self {
            Self::ByAdministrator { command, .. }
            | Self::ForTask { command, .. }
            | Self::IfUnchanged { command, .. }
            | Self::AdministratorRequest(AdministratorRequest { command, .. }) => return command.list_version_blobs(),
            Self::MoveRound { blob, .. } => return vec![(BlobKind::History, blob.hash)],
            Self::PublishInitialVersion { model, .. }
            | Self::Recovery(RecoveryCommand::AdoptModel { model, .. })
            | Self::Task(TaskCommand::Store { archive: model, .. }) => (model, [&None, &None]),
            Self::Publish(Publication { model, merge_state, .. }) => (model, [merge_state, &None]),
            Self::SubmitCandidate(Submission { model, merge_state, refusal_state, .. }) => {
                (model, [merge_state, refusal_state])
            }
            _ => return Vec::new(),
        };
        let merge_states = merge_states.into_iter().flatten().map(|blob| (BlobKind::MergeState, blob.hash));
        merge_states.chain([(BlobKind::Model, model.hash)]).collect()
    }

    pub(crate) fn get_release_number(&self) -> Option<u64> {
        match *self {
            Self::ReleaseVersion { release, .. }
            | Self::RollBackRelease { release, .. }
            | Self::WithdrawRelease { release, .. }
            | Self::Staging(StagingCommand::Promote { release, .. } | StagingCommand::Reject { release, .. }) => {
                Some(release)
            }
            _ => None,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct AdministratorRequest {
    #[serde(with = "since_format_3")]
    pub administrator: String,
    /// The same in all attempts. Absent if the sender named no revision.
    pub id: Option<Hash>,
    /// The revision that the sender saw, or else the one at the request's arrival.
    pub revision: Revision,
    pub command: Box<Command>,
    pub now_ms: u64,
}

/// A candidate that passed the gate. `used` and `rejected` must partition the sealed uploads.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Publication {
    pub round: u64,
    pub parent_hash: Hash,
    pub model: Blob,
    pub merge_state: Option<Blob>,
    pub check_id: String,
    pub score: f64,
    pub used: Vec<(SiteId, Evidence)>,
    pub rejected: Vec<(SiteId, Rejection)>,
    pub now_ms: u64,
}

/// A merged and checked candidate. `used` and `rejected` must partition the sealed uploads.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Submission {
    pub round: u64,
    pub parent_hash: Hash,
    pub model: Blob,
    pub is_trained: bool,
    /// The merge state after a publication.
    pub merge_state: Option<Blob>,
    /// The merge state after a refusal, if it differs from the current one.
    pub refusal_state: Option<Blob>,
    pub check_id: String,
    /// The candidate's score, or why the check failed.
    pub score: Result<f64, String>,
    /// The scores of `SealedRound::compared_versions`. For the fleet check, the same sites gave all scores.
    pub compared_scores: Vec<ScoredVersion>,
    pub used: Vec<UsedUpload>,
    pub rejected: Vec<(SiteId, Rejection)>,
    pub now_ms: u64,
    /// The fleet check's score of the run's best version, without the allowance for false evaluators. That allowance
    /// protects what the plants have. Between two candidates of one run, it would only favor the earlier one.
    #[serde(default, with = "since_format_3")]
    pub run_best_score: Option<f64>,
    /// The fleet check's score of the previous version, computed like `score` and not from the evaluators' differences.
    #[serde(default, with = "since_format_3")]
    pub unpaired_previous_score: Option<f64>,
    /// See `Judgement::effect_signs`. Absent if the merge had fewer than three voters.
    #[serde(default, with = "since_format_5")]
    pub effect_signs: Option<Vec<i8>>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct UsedUpload {
    pub site: SiteId,
    pub evidence: Evidence,
    pub diagnosis: Option<String>,
}

/// The result of a command.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Done,
    Site(Site),
    Run(Run),
    Round(Round),
    Upload(Upload),
    Version(Version),
    Release(Release),
    /// The command changed nothing.
    Error(CommandError),
    /// An `AdministratorRequest` about a node may be carried out while this is its subject's sequence number.
    Accepted(u64),
    /// By index in the batch. The other uploads have their records in the ledger.
    RefusedUploads(Vec<(usize, CommandError)>),
    Schedule(Schedule),
}

impl Response {
    pub fn into_result(self) -> Result<Self, CommandError> {
        match self {
            Self::Error(error) => Err(error),
            response => Ok(response),
        }
    }
}

/// Why a command was refused. Every replica reaches the same one.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum CommandError {
    #[error("{0}")]
    InvalidArgument(String),
    /// The command was based on a state that has since changed. Read the ledger again.
    #[error("{0}")]
    Outdated(String),
    #[error("site {0} is not enrolled")]
    UnknownSite(SiteId),
    #[error("site {0} is revoked or has a newer key; enrol it again with a new token")]
    SiteRevoked(SiteId),
    #[error(
        "the enrolment token was already used or was replaced, predates a restore, or is from a revoked operator; ask \
         for a new one"
    )]
    TokenInvalid,
    #[error("the enrolment token has expired; ask the operator for a new one")]
    TokenExpired,
    #[error("run {0} does not exist")]
    UnknownRun(u64),
    #[error("run {0} is still active; wait for it or cancel it")]
    RunActive(u64),
    #[error("round {0} has not been opened")]
    UnknownRound(u64),
    #[error("version {0} does not exist or its model was lost")]
    UnknownVersion(u64),
    /// Final. Holds the existing upload.
    #[error("site {} already has an upload with hash {} for round {}", .0.receipt.site, .0.receipt.hash, .0.receipt.round)]
    UploadConflict(Box<Upload>),
    #[error("the blob is on {actual} current nodes, but {required} are required")]
    TooFewCopies { actual: u32, required: u32 },
    #[error("{actual} sites have a usable upload, but the quorum is {required}")]
    NoQuorum { actual: u32, required: u32 },
    #[error("the candidate does not pass the gate: {0:?}")]
    GateFailed(RefusalReason),
    #[error("a recovery is in progress; see `pessimist status`")]
    Restoring,
    #[error("the recovery is incomplete: {0}")]
    RestoreIncomplete(String),
    #[error("another request changed the same setting at the same time; repeat this one")]
    ConcurrentUpdate,
    #[error("the certificate of operator {0} is revoked; ask for new credentials")]
    AdministratorRevoked(String),
}

impl CommandError {
    pub fn from_later_change(subject: &Subject) -> Self {
        Self::Outdated(format!("{subject} changed after the request was made; check the state before you repeat it"))
    }
}
