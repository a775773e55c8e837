//! Routes that decide which version the plants use.

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use pessimist_ledger::{Command, Queries, Release, Subject};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::{HoldRequest, PageQuery, ReleaseRequest};
use utoipa_axum::routes;

use super::access::OperatorCaller;
use super::{CoordinatorState, Routes, clamp_page_size, convert_to_upper_bound};
use crate::error::Result;
use crate::state::propose_for;

pub fn create_routes() -> Routes {
    Routes::new().routes(routes!(list_releases, release_version)).routes(routes!(set_release_hold))
}

/// List releases
#[utoipa::path(
    get, path = "/v1/releases", tag = "operator", params(PageQuery),
    responses((status = OK, description = "One page, newest first", body = Vec<Release>)),
)]
async fn list_releases(
    State(coordinator): CoordinatorState,
    _: OperatorCaller,
    Query(page): Query<PageQuery>,
) -> Result<Json<Vec<Release>>> {
    let (before, limit) = (convert_to_upper_bound(page.from), clamp_page_size(page.limit));
    coordinator.read_ledger(|ledger| ledger.list_releases(before, limit)).map(Json)
}

/// Release a version
///
/// Any version can be released, even during a hold. A rollback releases an earlier one.
#[utoipa::path(post, path = "/v1/releases", tag = "operator", responses((status = OK, description = "The release", body = Release)))]
async fn release_version(
    State(coordinator): CoordinatorState,
    _: OperatorCaller,
    Json(request): Json<ReleaseRequest>,
) -> Result<Json<Release>> {
    let ReleaseRequest { release, version } = request;
    // After a restore, the ledger can name an earlier model that no node has.
    coordinator.load_version_blob(coordinator.get_version(version)?.manifest.model_hash).await?;
    Ok(Json(propose_for!(Release, coordinator, Command::ReleaseVersion { release, version, now_ms: get_now_ms() })))
}

/// Hold or resume automatic releases
#[utoipa::path(put, path = "/v1/release-hold", tag = "operator", responses((status = NO_CONTENT, description = "Done")))]
async fn set_release_hold(
    State(coordinator): CoordinatorState,
    _: OperatorCaller,
    Json(request): Json<HoldRequest>,
) -> Result<StatusCode> {
    let guard = coordinator.guard_subject(Subject::ReleaseHold)?;
    coordinator
        .propose_command(guard(Command::SetReleaseHold { held: request.held }))
        .await
        .map(|_| StatusCode::NO_CONTENT)
}
