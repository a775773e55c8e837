//! Attaches and detaches the archive.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use pessimist_archive::Location;
use pessimist_ledger::{NodeRequest, Queries};
use pessimist_protocol::wire::ErrorCode;
use utoipa_axum::routes;

use super::access::AdministratorCaller;
use super::{CoordinatorState, Routes};
use crate::error::{Error, Result};
use crate::maintenance::synchronize_all_files;

pub fn create_routes() -> Routes {
    Routes::new().routes(routes!(attach_archive, detach_archive))
}

/// Attach an archive
///
/// The body is its URL. It protects the cluster once `archive.is_current` is true in the nodes' health.
#[utoipa::path(
    put, path = "/v1/archive", tag = "operator", request_body(content = String, content_type = "application/json"),
    responses((status = NO_CONTENT, description = "Done")),
)]
async fn attach_archive(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Json(url): Json<String>,
) -> Result<StatusCode> {
    let location: Location = url.parse().map_err(|error: String| Error::new(ErrorCode::InvalidRequest, error))?;
    let (url, attachment) = (location.to_string(), Box::pin(coordinator.consensus.attach_archive(location)));
    coordinator.change_membership(&administrator, NodeRequest::AttachArchive, &url, attachment).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Detach the archive
///
/// Its objects stay. The call needs either the archive or every replica.
#[utoipa::path(delete, path = "/v1/archive", tag = "operator", responses((status = NO_CONTENT, description = "Done")))]
async fn detach_archive(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
) -> Result<StatusCode> {
    let detach = async {
        // The archive can have the last copy of a file, and no node reads it afterwards.
        let fetch_files = async {
            synchronize_all_files(&coordinator, &coordinator.read_ledger(|ledger| ledger.list_nodes())?).await
        };
        fetch_files.await.map_err(|error| pessimist_consensus::Error::Unavailable(error.to_string()))?;
        coordinator.consensus.detach_archive().await
    };
    coordinator.change_membership(&administrator, NodeRequest::DetachArchive, "", Box::pin(detach)).await?;
    Ok(StatusCode::NO_CONTENT)
}
