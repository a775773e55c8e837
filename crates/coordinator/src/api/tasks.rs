//! Routes for the tasks in the ledger.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::StatusCode;
use pessimist_ledger::{Command, Queries, StoreResult, TaskCommand, TaskId, TaskQueries, TaskRevision};
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::{
    ActivateTaskRequest, ErrorCode, NextTask, ProposalQuery, TaskList, TaskQuery, TaskSummary,
};
use pessimist_reference_check::TaskBundle;
use pessimist_types::Hash;
use utoipa_axum::routes;

use super::access::{AdministratorCaller, ReadCaller};
use super::{CoordinatorState, Routes};
use crate::error::{Error, Result};
use crate::ledger_reader::TaskLedger;
use crate::state::Coordinator;

/// The only route whose body may exceed axum's default limit.
pub const TASKS_PATH: &str = "/v1/tasks";

pub fn create_routes() -> Routes {
    Routes::new()
        .routes(routes!(propose_task, list_tasks))
        .layer(DefaultBodyLimit::max(TaskBundle::MAX_BYTES))
        .routes(routes!(get_task, discard_task))
        .routes(routes!(download_task))
        .routes(routes!(remove_task))
        .routes(routes!(activate_task))
        .routes(routes!(get_next_task))
}

/// Propose a task
///
/// It replaces the proposal with the same name, and that task's agents check it. A name that no task has creates a
/// further task, whose first revision is active at once. With `task`, the first task can get another name. The
/// answering node first loads its reference log and check.
#[utoipa::path(
    post, path = "/v1/tasks", tag = "operator", params(ProposalQuery),
    request_body(content = Vec<u8>, content_type = "application/x-tar", description = "task.toml and the reference files, up to 256 MiB"),
    responses((status = OK, description = "The revision", body = TaskRevision)),
)]
async fn propose_task(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Query(ProposalQuery { approval }): Query<ProposalQuery>,
    Query(TaskQuery { task }): Query<TaskQuery>,
    archive: Bytes,
) -> Result<Json<TaskRevision>> {
    coordinator.require_own_version()?;
    let approver = coordinator.clone();
    let (bundle, is_approved) = run_blocking(move || {
        // The comparison of `blake3::Hash` takes constant time.
        let is_approved = (approver.authority.as_ref().zip(approval))
            .is_some_and(|(authority, approval)| authority.approve_task(&archive) == approval.0);
        let bundle = TaskBundle::from_archive(&archive).map_err(Error::from_invalid_input)?;
        if is_approved {
            require_installed_program(&approver, &bundle)?;
        }
        Ok::<_, Error>((bundle, is_approved))
    })
    .await?;
    let name = bundle.get_task().name.clone();
    let (coordinator, is_new) = match task {
        Some(_) => (coordinator, false),
        None => select_proposed_task(&coordinator, &name).await?,
    };
    if !is_approved && bundle.get_task().reference.command.is_some() {
        require_active_command(&coordinator, &bundle).await?;
    }
    let (revision, bytes) = coordinator.validate_task(bundle).await?;
    if is_new {
        let command = Command::Task(TaskCommand::Create { name });
        coordinator
            .select_task(TaskId::FIRST)
            .with_administrator(&administrator)
            .with_step(0)
            .propose_command(command)
            .await?;
    }
    let (bundle, is_further) = (revision.bundle, coordinator.task != TaskId::FIRST);
    coordinator.commit_task(&revision, bytes).await?;
    let command = match coordinator.read_ledger(|ledger| ledger.get_task_activation())? {
        None if is_further && revision.name == coordinator.read_ledger(|ledger| ledger.get_task_name())? => {
            TaskCommand::Activate { bundle }
        }
        _ => TaskCommand::Propose { bundle },
    };
    coordinator.with_administrator(&administrator).propose_command(Command::Task(command)).await?;
    Ok(Json(revision))
}

/// Every replica needs the command's software, and only a replica accepts a new command.
fn require_installed_program(coordinator: &Coordinator, bundle: &TaskBundle) -> Result<()> {
    let result = coordinator.config.create_sandbox().find_missing_program(bundle);
    let result = result.map_err(|error| Error::new(ErrorCode::Unavailable, format!("cannot copy the task: {error:#}")));
    let Some(cause) = result? else { return Ok(()) };
    Err(Error::from_invalid_input(format!(
        "reference.command cannot start on the node {}: {cause}; correct it, or install its software on every replica",
        coordinator.credentials.get_identity().name
    )))
}

/// Returns the task that a proposal with `name` belongs to, and whether that task must be created.
async fn select_proposed_task(first: &Arc<Coordinator>, name: &str) -> Result<(Arc<Coordinator>, bool)> {
    let has_first = first.find_active_task().await?.is_some()
        || !first.read_ledger(|ledger| ledger.list_proposed_bundles())?.is_empty();
    Ok(match first.read_ledger(|ledger| ledger.find_task(name))? {
        Some(TaskId::FIRST) => (first.clone(), false),
        None if !has_first => (first.clone(), false),
        // A repeated creation restores a name that a recovery has lost.
        Some(task) => {
            (first.select_task(task), first.select_task(task).read_ledger(|ledger| ledger.get_task_name())? != name)
        }
        None => (first.select_task(TaskId::from_name(name)), true),
    })
}

/// Lists the first task, and then the further ones by name.
pub(super) fn list_task_summaries(ledger: &TaskLedger) -> StoreResult<Vec<TaskSummary>> {
    let mut summaries = Vec::new();
    for task in ledger.list_task_ids()? {
        let view = ledger.select_task(task);
        let state = view.get_state()?;
        summaries.push(TaskSummary {
            name: view.get_task_name()?,
            active_site_count: state.active_site_count,
            run: view.list_runs(None, 1)?.pop(),
            latest_version: state.latest_version,
            release: view.get_release()?,
            release_held: state.release_held,
            start_time: view.get_schedule()?.map(|schedule| format!("{} {}", schedule.start_time, schedule.time_zone)),
        });
    }
    summaries[1..].sort_by(|left, right| left.name.cmp(&right.name));
    Ok(summaries)
}

/// Remove a further task
///
/// It is refused for a task that has had a run or an enrolled site.
#[utoipa::path(delete, path = "/v1/task-names/{name}", tag = "operator", responses((status = NO_CONTENT, description = "Done")))]
async fn remove_task(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Path(name): Path<String>,
) -> Result<StatusCode> {
    coordinator.with_administrator(&administrator).propose_command(Command::Task(TaskCommand::Remove { name })).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// An administrator's key alone must not run new code on the replicas.
async fn require_active_command(coordinator: &Coordinator, bundle: &TaskBundle) -> Result<()> {
    if let Some(active) = coordinator.read_ledger(|ledger| ledger.get_active_task())?
        && coordinator.load_bundle(&active).await?.has_same_command(bundle)
    {
        return Ok(());
    }
    if coordinator.authority.is_none() {
        return Err(Error::new(ErrorCode::Unavailable, "only a replica can accept a new reference command"));
    }
    Err(Error::from_invalid_input(
        "a new reference command, or a change of its files, needs the cluster's current authority; pass its directory to \
         `pessimist tasks propose --authority`",
    ))
}

/// List the active and the proposed tasks
#[utoipa::path(get, path = "/v1/tasks", tag = "operator", responses((status = OK, description = "The tasks", body = TaskList)))]
async fn list_tasks(State(coordinator): CoordinatorState, _: AdministratorCaller) -> Result<Json<TaskList>> {
    // A new cluster may not have imported its task yet.
    if let Err(error) = coordinator.require_active_task().await {
        tracing::debug!(%error, "no task is active");
    }
    let list = coordinator.read_ledger(|ledger| {
        Ok(TaskList {
            active: ledger.get_active_task()?,
            proposed: ledger.list_proposed_tasks()?,
            lost_bundles: ledger.list_lost_bundles()?,
        })
    });
    list.map(Json)
}

/// Get a revision of a task
#[utoipa::path(get, path = "/v1/tasks/{bundle}", tags = ["site", "operator"], responses((status = OK, description = "The revision", body = TaskRevision)))]
async fn get_task(
    State(coordinator): CoordinatorState,
    _: ReadCaller,
    Path(bundle): Path<Hash>,
) -> Result<Json<TaskRevision>> {
    coordinator.get_task_revision(bundle).map(Json)
}

/// Download a task's files
#[utoipa::path(
    get, path = "/v1/tasks/{bundle}/archive", tag = "operator",
    responses((status = OK, description = "The archive whose hash is `bundle`", body = Vec<u8>, content_type = "application/x-tar")),
)]
async fn download_task(
    State(coordinator): CoordinatorState,
    _: AdministratorCaller,
    Path(bundle): Path<Hash>,
) -> Result<Bytes> {
    let bundle = coordinator.load_bundle(&coordinator.get_task_revision(bundle)?).await?;
    coordinator.admission.administrator_reads.run_read(move || Ok(bundle.to_archive().into())).await
}

/// Discard a proposed task
#[utoipa::path(delete, path = "/v1/tasks/{bundle}", tag = "operator", responses((status = NO_CONTENT, description = "Done")))]
async fn discard_task(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Path(bundle): Path<Hash>,
) -> Result<StatusCode> {
    coordinator
        .with_administrator(&administrator)
        .propose_command(Command::Task(TaskCommand::Discard { bundle }))
        .await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Activate a task
///
/// Later runs and the schedule use it. A task with another name than the released policy's is refused.
#[utoipa::path(put, path = "/v1/active-task", tag = "operator", responses((status = NO_CONTENT, description = "Done")))]
async fn activate_task(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Json(ActivateTaskRequest { bundle }): Json<ActivateTaskRequest>,
) -> Result<StatusCode> {
    coordinator
        .with_administrator(&administrator)
        .propose_command(Command::Task(TaskCommand::Activate { bundle }))
        .await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Get the task that the next run would use
#[utoipa::path(get, path = "/v1/next-task", tags = ["site", "operator"], responses((status = OK, description = "The active task", body = NextTask)))]
async fn get_next_task(State(coordinator): CoordinatorState, caller: ReadCaller) -> Result<Json<NextTask>> {
    let revision = match caller {
        ReadCaller::Administrator => Some(coordinator.require_active_task().await?),
        // A failing import must not be repeated for every site.
        ReadCaller::Site(_) => coordinator.read_ledger(|ledger| ledger.get_active_task())?,
    };
    let revision = revision.ok_or_else(|| Error::new(ErrorCode::Unavailable, "the cluster has no task yet"))?;
    Ok(Json(NextTask { task_text: revision.task_text }))
}
