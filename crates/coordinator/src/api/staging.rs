//! Routes for staged releases.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use pessimist_ledger::{Command, StagingCommand, StagingPolicy, StagingQueries};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::{NextReleaseRequest, TagRequest};
use pessimist_types::Release;
use utoipa_axum::routes;

use super::access::AdministratorCaller;
use super::{CoordinatorState, Routes};
use crate::error::Result;
use crate::state::{Coordinator, propose_for};

pub fn create_routes() -> Routes {
    Routes::new()
        .routes(routes!(tag_sites))
        .routes(routes!(set_staging_policy, clear_staging_policy))
        .routes(routes!(promote_candidate))
}

async fn propose_change(
    coordinator: &Arc<Coordinator>,
    administrator: &AdministratorCaller,
    command: StagingCommand,
) -> Result<StatusCode> {
    // The tagged sites can belong to any task.
    let is_new_policy = matches!(command, StagingCommand::SetPolicy(Some(_)));
    for task in coordinator.list_tasks()? {
        let (policy, is_recorded) =
            task.read_ledger(|ledger| Ok((ledger.get_staging_policy()?, ledger.are_pilots_recorded()?)))?;
        if !is_recorded && (policy.is_some() || is_new_policy && task.task == coordinator.task) {
            task.propose_command(Command::Staging(StagingCommand::RecordPilots)).await?;
        }
    }
    coordinator.with_administrator(administrator).propose_command(Command::Staging(command)).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Add and remove tags of sites
///
/// It changes all of the sites or none.
#[utoipa::path(post, path = "/v1/site-tags", tag = "operator", responses((status = NO_CONTENT, description = "Done")))]
async fn tag_sites(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Json(TagRequest { sites, added, removed }): Json<TagRequest>,
) -> Result<StatusCode> {
    propose_change(&coordinator, &administrator, StagingCommand::TagSites { sites, added, removed }).await
}

/// Send each later release to the pilots first
#[utoipa::path(put, path = "/v1/staging-policy", tag = "operator", responses((status = NO_CONTENT, description = "Done")))]
async fn set_staging_policy(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Json(policy): Json<StagingPolicy>,
) -> Result<StatusCode> {
    propose_change(&coordinator, &administrator, StagingCommand::SetPolicy(Some(policy))).await
}

/// Send each later release to all sites at once
///
/// It is refused while the pilots have a candidate.
#[utoipa::path(delete, path = "/v1/staging-policy", tag = "operator", responses((status = NO_CONTENT, description = "Done")))]
async fn clear_staging_policy(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
) -> Result<StatusCode> {
    propose_change(&coordinator, &administrator, StagingCommand::SetPolicy(None)).await
}

/// Release the candidate to all sites
///
/// It needs no evidence from the pilots, and works during a hold.
#[utoipa::path(post, path = "/v1/releases/promotion", tag = "operator", responses((status = OK, description = "The release", body = Release)))]
async fn promote_candidate(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Json(NextReleaseRequest { release }): Json<NextReleaseRequest>,
) -> Result<Json<Release>> {
    let command = Command::Staging(StagingCommand::Promote { release, now_ms: get_now_ms() });
    Ok(Json(propose_for!(Release, coordinator.with_administrator(&administrator), command)))
}
