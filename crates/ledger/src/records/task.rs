//! Tasks. Their tables have the prefixes 60 to 69.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::tables::Table;
use crate::{Blob, ChangeKind, Hash, Queries, ReadStore, StoreResult, Subject};

/// Keyed by `TaskRevision::bundle`. A row never changes.
pub(crate) const TASK_REVISIONS: Table<Hash, TaskRevision> = Table::new(60);
/// The bundle that is proposed under each name.
pub(crate) const PROPOSED_TASKS: Table<String, Hash> = Table::new(61);
pub(crate) const ACTIVE_TASK: Table<(), TaskActivation> = Table::new(62);

/// One immutable state of a task and its reference files.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TaskRevision {
    /// The BLAKE3 hash of the tar archive with task.toml and the reference files.
    pub bundle: Hash,
    /// The `name` in task.toml.
    pub name: String,
    pub task_hash: Hash,
    /// The text of task.toml.
    pub task_text: String,
}

impl TaskRevision {
    /// The message for a revision that is in `TaskQueries::list_lost_bundles`.
    pub fn describe_lost_files(&self) -> String {
        format!(
            "a recovery has lost the files of task {:?}, so it cannot run; repeat `pessimist tasks propose`",
            self.name
        )
    }
}

/// The default task of runs and of the schedule.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct TaskActivation {
    pub bundle: Hash,
    /// The last run that had started when an operator last chose the task.
    pub last_run: u64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum TaskCommand {
    /// Records a revision and the copies of its archive, so that the other commands and a `RunSpec` can name it.
    Store {
        revision: TaskRevision,
        archive: Blob,
    },
    /// Replaces the proposal under the revision's name.
    Propose {
        bundle: Hash,
    },
    /// Does nothing unless `bundle` is proposed.
    Discard {
        bundle: Hash,
    },
    Activate {
        bundle: Hash,
    },
    /// Like `Activate`, but does nothing if a task is active.
    Import {
        bundle: Hash,
    },
}

impl TaskCommand {
    /// See `Command::get_subject`.
    pub(crate) fn get_subject(&self) -> Option<Subject> {
        matches!(self, Self::Propose { .. } | Self::Discard { .. } | Self::Activate { .. }).then_some(Subject::Task)
    }

    /// Returns the `kind` and the `description` of the operator's `Change`, if the command needs one.
    pub(crate) fn describe_change(&self) -> Option<(ChangeKind, String)> {
        match self {
            Self::Propose { bundle } => Some((ChangeKind::ProposeTask, format!("proposed task {bundle:.12}"))),
            Self::Discard { bundle } => Some((ChangeKind::ProposeTask, format!("discarded task {bundle:.12}"))),
            Self::Activate { bundle } => Some((ChangeKind::ActivateTask, format!("activated task {bundle:.12}"))),
            Self::Store { .. } | Self::Import { .. } => None,
        }
    }
}

pub trait TaskQueries: ReadStore {
    fn get_task_revision(&self, bundle: Hash) -> StoreResult<Option<TaskRevision>> {
        TASK_REVISIONS.get_record(self, &bundle)
    }

    fn get_task_activation(&self) -> StoreResult<Option<TaskActivation>> {
        ACTIVE_TASK.get_record(self, &())
    }

    fn get_active_task(&self) -> StoreResult<Option<TaskRevision>> {
        self.get_task_activation()?.map(|active| TASK_REVISIONS.get_existing(self, &active.bundle)).transpose()
    }

    /// Lists the proposals in the order of their names.
    fn list_proposed_bundles(&self) -> StoreResult<Vec<Hash>> {
        PROPOSED_TASKS.list_all(self)
    }

    /// Lists the active and the proposed bundles whose archives a recovery has lost.
    fn list_lost_bundles(&self) -> StoreResult<Vec<Hash>> {
        let mut lost_bundles = Vec::new();
        for bundle in
            self.get_task_activation()?.map(|active| active.bundle).into_iter().chain(self.list_proposed_bundles()?)
        {
            if self.get_blob(bundle)?.is_none() {
                lost_bundles.push(bundle);
            }
        }
        Ok(lost_bundles)
    }

    fn list_proposed_tasks(&self) -> StoreResult<Vec<TaskRevision>> {
        self.list_proposed_bundles()?.iter().map(|bundle| TASK_REVISIONS.get_existing(self, bundle)).collect()
    }
}

impl<S: ReadStore + ?Sized> TaskQueries for S {}
