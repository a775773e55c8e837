//! Routes that decide which version the plants use.

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use pessimist_learn::GlobalModel;
use pessimist_ledger::{Command, Queries, StagingCommand};
use pessimist_protocol::runtime::{get_now_ms, run_blocking};
use pessimist_protocol::wire::{ErrorCode, HoldRequest, MAX_PAGE_SIZE, NextReleaseRequest, PageQuery, ReleaseRequest};
use pessimist_types::Release;
use utoipa_axum::routes;

use super::access::AdministratorCaller;
use super::{CoordinatorState, Routes, clamp_page_size, convert_to_upper_bound};
use crate::error::{Error, Result};
use crate::state::{Coordinator, propose_for};

pub fn create_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_releases, release_version))
        .routes(routes!(roll_back_release))
        .routes(routes!(withdraw_release))
        .routes(routes!(set_release_hold))
}

/// List releases
#[utoipa::path(
    get, path = "/v1/releases", tag = "operator", params(PageQuery),
    responses((status = OK, description = "One page, newest first", body = Vec<Release>)),
)]
async fn list_releases(
    State(coordinator): CoordinatorState,
    _: AdministratorCaller,
    Query(page): Query<PageQuery>,
) -> Result<Json<Vec<Release>>> {
    let (before, limit) = (convert_to_upper_bound(page.from), clamp_page_size(page.limit));
    coordinator.read_ledger(|ledger| ledger.list_releases(before, limit)).map(Json)
}

/// Release a version
///
/// Any trained version can be released, even during a hold. Under a staging policy it replaces the pilots' candidate.
#[utoipa::path(post, path = "/v1/releases", tag = "operator", responses((status = OK, description = "The release", body = Release)))]
async fn release_version(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Json(request): Json<ReleaseRequest>,
) -> Result<Json<Release>> {
    let ReleaseRequest { release, version } = request;
    check_releasable(&coordinator, version).await?;
    Ok(Json(propose_for!(
        Release,
        coordinator.with_administrator(&administrator),
        Command::ReleaseVersion { release, version, now_ms: get_now_ms() }
    )))
}

/// After a restore, the ledger can name a model that no node has. Manifests of ledger version 1 lack `is_untrained`.
async fn check_releasable(coordinator: &Coordinator, version: u64) -> Result<()> {
    let bytes = coordinator.replicator.load_version_blob(coordinator.get_version(version)?.manifest.model_hash).await?;
    let model = run_blocking(move || GlobalModel::from_bytes(&bytes).map_err(Error::from_invalid_input)).await?;
    let describe_error = || Error::from_invalid_input(format!("version {version} is untrained and cannot be released"));
    model.is_trained().then_some(()).ok_or_else(describe_error)
}

/// Undo the last release or withdrawal, and hold releases
///
/// A candidate's pilots return to what the other sites have. A second rollback goes further back. Untrained versions
/// and lost models are skipped.
#[utoipa::path(post, path = "/v1/releases/rollback", tag = "operator", responses((status = OK, description = "The release", body = Release)))]
async fn roll_back_release(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Json(NextReleaseRequest { release }): Json<NextReleaseRequest>,
) -> Result<Json<Release>> {
    let previous = coordinator.read_ledger(|ledger| ledger.list_releases(Some(release), 1))?.pop();
    if previous.is_some_and(|previous| previous.is_staged) {
        let command = StagingCommand::Reject { release, cause: None, now_ms: coordinator.get_reversal_time_ms()? };
        return Ok(Json(propose_for!(
            Release,
            coordinator.with_administrator(&administrator),
            Command::Staging(command)
        )));
    }
    let (last_release, existing, targets) = coordinator.read_ledger(|ledger| {
        let existing = ledger.list_releases(release.checked_add(1), 1)?.pop();
        Ok((ledger.get_state()?.last_release, existing, ledger.list_rollback_targets(MAX_PAGE_SIZE)?))
    })?;
    if let Some(existing) =
        existing.filter(|existing| existing.release == release && existing.restored_release.is_some())
    {
        return Ok(Json(existing));
    }
    if release != last_release + 1 {
        return Err(Error::new(ErrorCode::Conflict, format!("release {release} is not the next release")));
    }
    for target in targets {
        if !target.is_withdrawal {
            match check_releasable(&coordinator, target.version).await {
                Err(error) if !error.get_code().is_retryable() => continue,
                result => result?,
            }
        }
        let command =
            Command::RollBackRelease { release, target: target.release, now_ms: coordinator.get_reversal_time_ms()? };
        return Ok(Json(propose_for!(Release, coordinator.with_administrator(&administrator), command)));
    }
    let message = "no trained version was released before; `pessimist releases withdraw` returns the plants to their own controllers";
    Err(Error::new(ErrorCode::Conflict, message))
}

/// Return all plants to their own controllers, and hold releases
///
/// During a restore, the withdrawal's number skips all that the lost history can have used.
#[utoipa::path(post, path = "/v1/releases/withdrawal", tag = "operator", responses((status = OK, description = "The withdrawal", body = Release)))]
async fn withdraw_release(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Json(NextReleaseRequest { release }): Json<NextReleaseRequest>,
) -> Result<Json<Release>> {
    let command = Command::WithdrawRelease { release, now_ms: coordinator.get_reversal_time_ms()? };
    Ok(Json(propose_for!(Release, coordinator.with_administrator(&administrator), command)))
}

impl Coordinator {
    /// A restore orders releases by time, so a rollback or withdrawal is never dated before one that a wrong clock
    /// dated.
    pub fn get_reversal_time_ms(&self) -> Result<u64> {
        let releases = self.read_ledger(|ledger| ledger.list_releases(None, usize::MAX))?;
        Ok(releases.iter().map(|release| release.released_at_ms).fold(get_now_ms(), u64::max))
    }
}

/// Hold or resume automatic releases
#[utoipa::path(put, path = "/v1/release-hold", tag = "operator", responses((status = NO_CONTENT, description = "Done")))]
async fn set_release_hold(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Json(request): Json<HoldRequest>,
) -> Result<StatusCode> {
    coordinator
        .with_administrator(&administrator)
        .propose_command(Command::SetReleaseHold { held: request.held })
        .await
        .map(|_| StatusCode::NO_CONTENT)
}
