//! Tasks. Their tables have the prefixes 60 to 69.

use pessimist_types::field_format::AddedField;
use pessimist_types::{Hash, SiteId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::tables::Table;
use crate::task_view::TASK_PREFIX;
use crate::{Blob, BlobKind, ChangeKind, Order, Queries, ReadStore, StoreResult, TaskId, TaskView};

/// Keyed by `TaskRevision::bundle`. A row never changes.
pub(crate) const TASK_REVISIONS: Table<Hash, TaskRevision> = Table::new(60);
/// The bundle that is proposed under each name.
pub(crate) const PROPOSED_TASKS: Table<String, Hash> = Table::new(61);
pub(crate) const ACTIVE_TASK: Table<(), TaskActivation> = Table::new(62);
/// Only a further task has it. The first has the name of its active revision.
pub(crate) const TASK_NAME: Table<(), String> = Table::new(63);
/// A site without an entry belongs to the first task.
pub(crate) const SITE_TASKS: Table<SiteId, TaskId> = Table::new(36);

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

/// Adds `--task` to each command in backticks that would otherwise apply to the first task.
pub fn add_task_to_hints(text: &str, task_name: &str) -> String {
    const PREFIXES: [&str; 7] =
        ["releases ", "runs ", "schedule ", "tasks activate", "tasks show", "sites list", "status"];
    let Ok(name) = shlex::try_quote(task_name) else { return text.into() };
    let qualify_part = |part: &str| {
        let arguments = part.strip_prefix("pessimist ").filter(|arguments| !arguments.contains("--task"));
        match arguments.is_some_and(|arguments| PREFIXES.iter().any(|prefix| arguments.starts_with(prefix))) {
            true => format!("{part} --task {name}"),
            false => part.into(),
        }
    };
    text.split('`').map(qualify_part).collect::<Vec<_>>().join("`")
}

/// The default task of runs and of the schedule.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct TaskActivation {
    pub bundle: Hash,
    /// The last run that had started when an administrator last chose the task.
    pub last_run: u64,
    /// The run whose release has activated the task since then, or 0.
    #[serde(default, with = "AddedField::<1>")]
    pub released_run: u64,
    /// The last run for which an administrator has chosen this task while it was active, or 0.
    #[serde(default, with = "AddedField::<20>")]
    pub chosen_run: u64,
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
    /// Adds a further task, unless one has that name.
    Create {
        name: String,
    },
    /// Deletes a further task without history.
    Remove {
        name: String,
    },
}

impl TaskCommand {
    /// Returns the `kind` and the `description` of the administrator's `Change`, if the command needs one.
    pub(crate) fn describe_change(&self) -> Option<(ChangeKind, String)> {
        match self {
            Self::Propose { bundle } => Some((ChangeKind::ProposeTask, format!("proposed task {bundle:.12}"))),
            Self::Discard { bundle } => Some((ChangeKind::ProposeTask, format!("discarded task {bundle:.12}"))),
            Self::Activate { bundle } => Some((ChangeKind::ActivateTask, format!("activated task {bundle:.12}"))),
            Self::Create { name } => Some((ChangeKind::ProposeTask, format!("created task {name}"))),
            Self::Remove { name } => Some((ChangeKind::ProposeTask, format!("removed task {name}"))),
            Self::Store { .. } | Self::Import { .. } => None,
        }
    }
}

pub trait TaskQueries: ReadStore {
    fn select_task(&self, task: TaskId) -> TaskView<&Self> {
        TaskView { store: self, task }
    }

    /// Lists the first task, and then the further ones.
    fn list_task_ids(&self) -> StoreResult<Vec<TaskId>> {
        let (mut tasks, mut start) = (vec![TaskId::FIRST], vec![TASK_PREFIX]);
        while let Some((key, _)) = self.scan_stored_range(&start, &[TASK_PREFIX + 1], Order::Ascending, 1)?.pop() {
            let task = TaskId::split_key(&key).0;
            tasks.push(task);
            start = task.compute_end_key();
        }
        Ok(tasks)
    }

    fn has_task(&self, task: TaskId) -> StoreResult<bool> {
        Ok(task == TaskId::FIRST
            || !self.scan_stored_range(&task.prepend_id(&[]), &task.compute_end_key(), Order::Ascending, 1)?.is_empty())
    }

    /// Returns the task that has the name `name`. A name that is only proposed for the first task selects that one.
    fn find_task(&self, name: &str) -> StoreResult<Option<TaskId>> {
        for task in self.list_task_ids()?.into_iter().rev() {
            if task == TaskId::from_name(name) || self.select_task(task).get_task_name()? == name {
                return Ok(Some(task));
            }
        }
        Ok(PROPOSED_TASKS.get_record(&self.select_task(TaskId::FIRST), &name.into())?.map(|_| TaskId::FIRST))
    }

    /// Returns the ID as text if a recovery has lost the name, or if the first task has no revision yet.
    fn get_task_name(&self) -> StoreResult<String> {
        if let Some(name) = TASK_NAME.get_record(self, &())? {
            return Ok(name);
        }
        Ok(self.get_active_task()?.map_or_else(|| self.get_task_id().to_string(), |revision| revision.name))
    }

    fn get_site_task(&self, site: &SiteId) -> StoreResult<TaskId> {
        Ok(SITE_TASKS.get_record(self, site)?.unwrap_or(TaskId::FIRST))
    }

    /// Lists the live merge states of all tasks.
    fn list_merge_states(&self) -> StoreResult<Vec<Hash>> {
        Ok(self.list_blobs(BlobKind::MergeState, None, usize::MAX)?.into_iter().map(|blob| blob.hash).collect())
    }

    fn get_task_revision(&self, bundle: Hash) -> StoreResult<Option<TaskRevision>> {
        TASK_REVISIONS.get_record(self, &bundle)
    }

    fn get_task_activation(&self) -> StoreResult<Option<TaskActivation>> {
        ACTIVE_TASK.get_record(self, &())
    }

    fn get_active_task(&self) -> StoreResult<Option<TaskRevision>> {
        self.get_task_activation()?.map(|active| TASK_REVISIONS.get_existing(self, &active.bundle)).transpose()
    }

    /// Lists the bundles of all revisions that were ever stored.
    fn list_bundles(&self) -> StoreResult<Vec<Hash>> {
        Ok(TASK_REVISIONS.list_all(self)?.into_iter().map(|revision| revision.bundle).collect())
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
