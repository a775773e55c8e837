//! Routes for runs, their rounds and their schedule.

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use pessimist_ledger::{Command, HistoryQueries, Queries, Response, Round, Run, RunStatus, RunTrigger, Schedule};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::{PageQuery, RunDescription, ScheduleRequest, StartRunRequest};
use utoipa_axum::routes;

use super::access::{AdministratorCaller, ReadCaller};
use super::{CoordinatorState, Routes, clamp_page_size, convert_to_upper_bound};
use crate::error::{Error, Result};
use crate::state::propose_for;

pub fn create_routes() -> Routes {
    Routes::new()
        .routes(routes!(start_run, list_runs))
        .routes(routes!(get_run))
        .routes(routes!(get_run_description))
        .routes(routes!(cancel_run))
        .routes(routes!(list_rounds))
        .routes(routes!(set_schedule, clear_schedule))
}

/// Start a run
///
/// One run of each task is active at a time. It continues the latest version, or records a new start if the task or its
/// check has changed. A run of another task than the active one activates that task by releasing a version.
#[utoipa::path(post, path = "/v1/runs", tag = "operator", responses((status = OK, description = "The run", body = Run)))]
async fn start_run(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Json(request): Json<StartRunRequest>,
) -> Result<Json<Run>> {
    let StartRunRequest { request_id, parameters, finish_by_ms, finish_within_ms, experiment } = request;
    let finish_by_ms = match finish_within_ms {
        Some(duration_ms) => Some(coordinator.peers.get_confirmed_time_ms()?.saturating_add(duration_ms)),
        None => finish_by_ms,
    };
    let spec = coordinator.create_run_spec(parameters).await?;
    let trigger = match experiment {
        Some(name) => {
            coordinator.announce_experiment().await?;
            RunTrigger::Experiment { request_id, name }
        }
        None => RunTrigger::Manual { request_id },
    };
    let command = Command::StartRun { trigger, spec, finish_by_ms, now_ms: get_now_ms() };
    Ok(Json(propose_for!(Run, coordinator.with_administrator(&administrator), command)))
}

/// List runs
#[utoipa::path(
    get, path = "/v1/runs", tag = "operator", params(PageQuery),
    responses((status = OK, description = "One page, newest first", body = Vec<Run>)),
)]
async fn list_runs(
    State(coordinator): CoordinatorState,
    _: AdministratorCaller,
    Query(page): Query<PageQuery>,
) -> Result<Json<Vec<Run>>> {
    coordinator
        .read_ledger(|ledger| ledger.list_runs(convert_to_upper_bound(page.from), clamp_page_size(page.limit)))
        .map(Json)
}

/// Get a run
#[utoipa::path(get, path = "/v1/runs/{run}", tag = "operator", responses((status = OK, description = "The run", body = Run)))]
async fn get_run(
    State(coordinator): CoordinatorState,
    _: AdministratorCaller,
    Path(run): Path<u64>,
) -> Result<Json<Run>> {
    let record = coordinator.read_ledger(|ledger| ledger.get_run(run))?;
    record.map(Json).ok_or_else(|| Error::from_missing_item(format!("run {run}")))
}

/// Get what a site needs in order to train in a run
#[utoipa::path(
    get, path = "/v1/runs/{run}/description", tags = ["site", "operator"],
    responses((status = OK, description = "The task, the settings and the upload layout", body = RunDescription)),
)]
async fn get_run_description(
    State(coordinator): CoordinatorState,
    _: ReadCaller,
    Path(run): Path<u64>,
) -> Result<Json<RunDescription>> {
    let context = coordinator.get_run_context(run).await?;
    Ok(Json(RunDescription {
        run,
        spec: context.spec.clone(),
        upload_layout: context.layout.shapes.clone(),
        max_upload_bytes: context.get_max_upload_bytes(),
    }))
}

/// Cancel a run
///
/// Its pending uploads are rejected, and nothing is released. A finished run is returned unchanged.
#[utoipa::path(post, path = "/v1/runs/{run}/cancel", tag = "operator", responses((status = OK, description = "The run", body = Run)))]
async fn cancel_run(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Path(run): Path<u64>,
) -> Result<Json<Run>> {
    let command = Command::FinishRun { run, status: RunStatus::Cancelled, detail: None, now_ms: get_now_ms() };
    Ok(Json(propose_for!(Run, coordinator.with_administrator(&administrator), command)))
}

/// List rounds
#[utoipa::path(
    get, path = "/v1/rounds", tag = "operator", params(PageQuery),
    responses((status = OK, description = "One page, oldest first", body = Vec<Round>)),
)]
async fn list_rounds(
    State(coordinator): CoordinatorState,
    _: AdministratorCaller,
    Query(page): Query<PageQuery>,
) -> Result<Json<Vec<Round>>> {
    let (from, limit) = (page.from.unwrap_or(0), clamp_page_size(page.limit));
    let queue = &coordinator.admission.administrator_reads;
    coordinator.read_history(queue, move |ledger| ledger.list_complete_rounds(from, limit)).await.map(Json)
}

/// Schedule a nightly run
///
/// Each run uses the task that is active at its start. A task that the request chooses becomes the active one.
#[utoipa::path(put, path = "/v1/schedule", tag = "operator", responses((status = OK, description = "The schedule", body = Schedule)))]
async fn set_schedule(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Json(request): Json<ScheduleRequest>,
) -> Result<Json<Schedule>> {
    let ScheduleRequest { start_time, finish_by_time, time_zone, parameters } = request;
    let spec = coordinator.create_run_spec(parameters).await?;
    let effective_from_ms = coordinator.peers.get_confirmed_time_ms()?;
    let schedule = Schedule { start_time, finish_by_time, time_zone, effective_from_ms, spec };
    schedule.validate_fields()?;
    let command = Command::SetSchedule { schedule: Some(schedule.clone()) };
    match coordinator.with_administrator(&administrator).propose_command(command).await? {
        Response::Schedule(stored) => Ok(Json(stored)),
        // The first attempt was answered before ledger version 6.
        _ => Ok(Json(schedule)),
    }
}

/// Remove the schedule
#[utoipa::path(delete, path = "/v1/schedule", tag = "operator", responses((status = NO_CONTENT, description = "Done")))]
async fn clear_schedule(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
) -> Result<StatusCode> {
    coordinator
        .with_administrator(&administrator)
        .propose_command(Command::SetSchedule { schedule: None })
        .await
        .map(|_| StatusCode::NO_CONTENT)
}
