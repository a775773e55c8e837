//! Routes that read versions. Hashed documents are served as the exact bytes that were hashed.

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use bytes::Bytes;
use pessimist_learn::GlobalModel;
use pessimist_ledger::{MergedUpload, Queries, Version};
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::{DownloadQuery, ErrorCode, ManifestList, PageQuery};
use utoipa_axum::routes;

use super::access::ReadCaller;
use super::openapi::Binary;
use super::{CoordinatorState, Routes, clamp_page_size};
use crate::error::{Error, Result};
use crate::state::Coordinator;

pub fn create_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_versions))
        .routes(routes!(get_version))
        .routes(routes!(list_manifests))
        .routes(routes!(get_upload_list))
        .routes(routes!(download_model))
        .routes(routes!(download_policy))
}

async fn load_model(coordinator: &Coordinator, version: u64) -> Result<Bytes> {
    let hash = coordinator.get_version(version)?.manifest.model_hash;
    let model = coordinator.read_ledger(|ledger| ledger.get_blob(hash))?;
    model.ok_or_else(|| Error::from_missing_item(format!("since a restore, the model of version {version}")))?;
    coordinator.served_models.lock().insert(hash);
    coordinator.load_version_blob(hash).await
}

/// List versions
#[utoipa::path(
    get, path = "/v1/versions", tags = ["site", "operator"], params(PageQuery),
    responses((status = OK, description = "One page, oldest first", body = Vec<Version>)),
)]
async fn list_versions(
    State(coordinator): CoordinatorState,
    _: ReadCaller,
    Query(page): Query<PageQuery>,
) -> Result<Json<Vec<Version>>> {
    coordinator
        .read_ledger(|ledger| ledger.list_versions(page.from.unwrap_or(0), clamp_page_size(page.limit)))
        .map(Json)
}

/// Get a version
#[utoipa::path(
    get, path = "/v1/versions/{version}", tags = ["site", "operator"],
    responses((status = OK, description = "The manifest and its hash", body = Version)),
)]
async fn get_version(
    State(coordinator): CoordinatorState,
    _: ReadCaller,
    Path(version): Path<u64>,
) -> Result<Json<Version>> {
    coordinator.get_version(version).map(Json)
}

/// List the stored text of manifests
///
/// Each text is a JSON `Manifest`. Its hash is the version's hash, and the next manifest's `parent_hash`.
#[utoipa::path(
    get, path = "/v1/manifests", tags = ["site", "operator"], params(PageQuery),
    responses((status = OK, description = "One page, oldest first", body = ManifestList)),
)]
async fn list_manifests(
    State(coordinator): CoordinatorState,
    _: ReadCaller,
    Query(page): Query<PageQuery>,
) -> Result<Json<ManifestList>> {
    coordinator.read_ledger(|ledger| {
        let mut manifests = Vec::new();
        for version in ledger.list_versions(page.from.unwrap_or(0), clamp_page_size(page.limit))? {
            let bytes = ledger.get_manifest_bytes(version.manifest.version)?;
            manifests.extend(bytes.map(|bytes| String::from_utf8_lossy(&bytes).into_owned()));
        }
        Ok(Json(ManifestList { manifests }))
    })
}

/// Get the uploads that a version used
///
/// The hash of the body is the manifest's `upload_list_hash`.
#[utoipa::path(
    get, path = "/v1/versions/{version}/uploads", tags = ["site", "operator"],
    responses((status = OK, description = "The stored list, sorted by site", body = Vec<MergedUpload>)),
)]
async fn get_upload_list(
    State(coordinator): CoordinatorState,
    _: ReadCaller,
    Path(version): Path<u64>,
) -> Result<impl IntoResponse> {
    let bytes = coordinator.read_ledger(|ledger| ledger.get_upload_list_bytes(version))?;
    let bytes = bytes.ok_or_else(|| Error::from_missing_item(format!("the upload list of version {version}")))?;
    Ok(([(CONTENT_TYPE, "application/json")], bytes))
}

/// Download a version's model
///
/// The model is what sites train from. The hash of the whole file is the manifest's `model_hash`.
#[utoipa::path(
    get, path = "/v1/versions/{version}/model", tags = ["site", "operator"], params(DownloadQuery),
    responses((status = OK, description = "A safetensors file", body = Binary, content_type = "application/octet-stream")),
)]
async fn download_model(
    State(coordinator): CoordinatorState,
    _: ReadCaller,
    Path(version): Path<u64>,
    Query(DownloadQuery { offset }): Query<DownloadQuery>,
) -> Result<Bytes> {
    let model = load_model(&coordinator, version).await?;
    if offset > model.len() as u64 {
        return Err(Error::from_invalid_input(format!("offset is {offset}, but the model has {} bytes", model.len())));
    }
    Ok(model.slice(offset as usize..))
}

/// Download a version's policy as ONNX
#[utoipa::path(
    get, path = "/v1/versions/{version}/policy.onnx", tags = ["site", "operator"],
    responses((status = OK, description = "An ONNX file", body = Binary, content_type = "application/octet-stream")),
)]
async fn download_policy(
    State(coordinator): CoordinatorState,
    _: ReadCaller,
    Path(version): Path<u64>,
) -> Result<Vec<u8>> {
    let bytes = load_model(&coordinator, version).await?;
    run_blocking(move || {
        // The bytes match their hash, so a retry cannot succeed.
        let model = GlobalModel::from_bytes(&bytes).map_err(|error| Error::new(ErrorCode::Conflict, error))?;
        Ok(model.get_policy().to_onnx())
    })
    .await
}
