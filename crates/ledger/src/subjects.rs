//! What each administrator's command reads and writes. A request is refused if any of that has changed since the
//! revision that its sender saw.

use pessimist_types::SiteId;
use serde::{Deserialize, Serialize};

use crate::tables::SUBJECT_SEQUENCES;
use crate::{Command, NodeRequest, Queries, ReadStore, StagingCommand, StoreResult, TaskCommand, TaskId, TaskQueries};

/// A value that administrators overwrite.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Subject {
    /// The hold, and the release that an administrator chose.
    ReleaseHold,
    Schedule,
    /// A site's task, status, key and enrolment token.
    Site(SiteId),
    /// Since ledger version 3, like `Node`.
    ActiveRun,
    /// A node's membership.
    Node(String),
    /// The proposed and the active task.
    Task,
    Archive,
    /// The staging policy and the sites' tags.
    Staging,
    Webhook,
    /// Since ledger version 6, like the following. A site loses its tags when it moves to another task.
    SiteTags(SiteId),
    /// The removal of a further task. Every request to that task reads it.
    TaskRemoval(TaskId),
    /// All subjects of a further task. It is only read.
    TaskContents(TaskId),
}

impl Subject {
    /// Returns the `Revision::sequence` of the last change, or 0.
    pub(crate) fn find_sequence(&self, store: &(impl ReadStore + ?Sized)) -> StoreResult<u64> {
        let get_sequence = |task| Ok(SUBJECT_SEQUENCES.get_record(&store.select_task(task), self)?.unwrap_or(0));
        match *self {
            // A request to any task can name the site.
            Self::Site(_) | Self::SiteTags(_) if store.get_state()?.version.ledger >= 6 => {
                store.list_task_ids()?.into_iter().try_fold(0, |last, task| Ok(get_sequence(task)?.max(last)))
            }
            Self::TaskRemoval(_) => get_sequence(TaskId::FIRST),
            Self::TaskContents(task) => {
                Ok(SUBJECT_SEQUENCES.list_all(&store.select_task(task))?.into_iter().max().unwrap_or(0))
            }
            _ => get_sequence(store.get_task_id()),
        }
    }
}

impl std::fmt::Display for Subject {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::ReleaseHold => write!(formatter, "the release or its hold"),
            Self::Schedule => write!(formatter, "the schedule"),
            Self::Site(site) => write!(formatter, "site {site}"),
            Self::ActiveRun => write!(formatter, "the active run"),
            Self::Node(name) => write!(formatter, "node {name}"),
            Self::Task | Self::TaskContents(_) => write!(formatter, "the task"),
            Self::Archive => write!(formatter, "the archive"),
            Self::Staging => write!(formatter, "the staging policy or a site's tags"),
            Self::Webhook => write!(formatter, "the webhook"),
            Self::SiteTags(site) => write!(formatter, "a tag of site {site}"),
            Self::TaskRemoval(_) => write!(formatter, "the list of tasks"),
        }
    }
}

#[derive(Debug, Default)]
pub struct Subjects {
    pub written: Vec<Subject>,
    /// The further subjects whose later change the command could undo, or must not ignore.
    pub read: Vec<Subject>,
}

impl Subjects {
    fn from_written(subject: Subject) -> Self {
        Self { written: vec![subject], read: Vec::new() }
    }

    fn with_written(mut self, subjects: impl IntoIterator<Item = Subject>) -> Self {
        self.written.extend(subjects);
        self
    }

    fn with_read(mut self, subjects: impl IntoIterator<Item = Subject>) -> Self {
        self.read.extend(subjects);
        self
    }

    /// Before ledger version 6, a command had only its first written subject, and a task's removal had none.
    pub(crate) fn into_version_5(self) -> Self {
        let first = self.written.into_iter().next().filter(|subject| !matches!(subject, Subject::TaskRemoval(_)));
        Self::default().with_written(first)
    }
}

impl Command {
    /// The match has no wildcard, so that a new command does not compile without its subjects.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn list_subjects(&self) -> Subjects {
        let (none, write) = (Subjects::default(), Subjects::from_written);
        match self {
            Self::SetReleaseHold { .. } | Self::RollBackRelease { .. } | Self::WithdrawRelease { .. } => {
                write(Subject::ReleaseHold)
            }
            // The staging policy and the tags decide which sites get the version.
            Self::ReleaseVersion { .. } => write(Subject::ReleaseHold).with_read([Subject::Staging]),
            Self::SetSchedule { schedule } => write(Subject::Schedule)
                .with_written(schedule.as_ref().and_then(|schedule| schedule.spec.bundle).map(|_| Subject::Task)),
            // The run's release activates the task that the request has chosen.
            Self::StartRun { spec, .. } => write(Subject::ActiveRun).with_written(spec.bundle.map(|_| Subject::Task)),
            Self::FinishRun { .. } => write(Subject::ActiveRun),
            Self::SetSiteStatus { site, .. } => write(Subject::Site(site.clone())),
            Self::InviteSite { site, .. } => {
                write(Subject::Site(site.clone())).with_read([Subject::SiteTags(site.clone())])
            }
            Self::RegisterSites { sites } => {
                // The handler records which of the sites it has changed.
                none.with_read(
                    sites.iter().flat_map(|site| [Subject::Site(site.clone()), Subject::SiteTags(site.clone())]),
                )
            }
            Self::RecordNodeRequest { request, node } => match request {
                NodeRequest::AttachArchive | NodeRequest::DetachArchive => write(Subject::Archive),
                NodeRequest::Add | NodeRequest::Remove | NodeRequest::ResumeWithout => {
                    write(Subject::Node(node.clone()))
                }
            },
            Self::RevokeIdentity { identity } => {
                none.with_written(identity.strip_prefix("node ").map(|name| Subject::Node(name.into())))
            }
            Self::Task(command) => match command {
                TaskCommand::Propose { .. } | TaskCommand::Discard { .. } | TaskCommand::Activate { .. } => {
                    write(Subject::Task)
                }
                TaskCommand::Create { name } => none.with_read([Subject::TaskRemoval(TaskId::from_name(name))]),
                TaskCommand::Remove { name } => {
                    let task = TaskId::from_name(name);
                    write(Subject::TaskRemoval(task)).with_read([Subject::TaskContents(task)])
                }
                TaskCommand::Store { .. } | TaskCommand::Import { .. } => none,
            },
            Self::Staging(command) => match command {
                StagingCommand::SetPolicy(_) => write(Subject::Staging),
                StagingCommand::RecordPilots => none,
                StagingCommand::TagSites { sites, .. } => {
                    write(Subject::Staging).with_written(sites.iter().cloned().map(Subject::SiteTags))
                }
                StagingCommand::Promote { .. }
                | StagingCommand::PromoteOnEvidence { .. }
                | StagingCommand::Reject { .. } => write(Subject::ReleaseHold),
            },
            Self::Webhook(_) => write(Subject::Webhook),
            // The request's epoch names the recovery.
            Self::Recovery(_) => none,
            // No administrator's request holds the following. Where one changes a subject, its handler records that.
            Self::SetReplicas { .. }
            | Self::UpdateHolders { .. }
            | Self::SetWorkerLeaving { .. }
            | Self::EnrolSite { .. }
            | Self::RenewCertificate { .. }
            | Self::PublishInitialVersion { .. }
            | Self::RecordBaselines { .. }
            | Self::OpenRound { .. }
            | Self::RecordUpload { .. }
            | Self::RecordUploads { .. }
            | Self::RejectUpload { .. }
            | Self::DeferUploads { .. }
            | Self::ResumeUploads { .. }
            | Self::SealRound { .. }
            | Self::Publish(_)
            | Self::SubmitCandidate(_)
            | Self::RefuseRound { .. }
            | Self::RecordMissedStart { .. }
            | Self::Upgrade { .. }
            | Self::Synchronize { .. }
            | Self::SetSigningKey { .. }
            | Self::RotateSigningKey { .. }
            | Self::SiteLease(_)
            | Self::MoveRound { .. }
            | Self::RecordSavings(_)
            | Self::IfUnchanged { .. }
            | Self::ByAdministrator { .. }
            | Self::AdministratorRequest(_)
            | Self::ForTask { .. }
            | Self::RetiredStartEpoch
            | Self::RetiredReportHistory
            | Self::RetiredAdoptVersion
            | Self::RetiredFinishRestore
            | Self::RetiredForgetModel
            | Self::RetiredAdoptRevocations
            | Self::RetiredAdoptOutcome
            | Self::RetiredAwaitSite
            | Self::RetiredAdoptLateDecisions
            | Self::RetiredAttestSigner
            | Self::RetiredAdoptTask => none,
        }
    }
}
