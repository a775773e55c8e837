//! Routes that read versions. Hashed documents are served as the exact bytes that were hashed.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::http::header::{CONTENT_TYPE, HeaderName};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use bytes::Bytes;
use pessimist_learn::GlobalModel;
use pessimist_ledger::{Evidence, EvidenceQueries, MergedUpload, Queries, StoreResult, Version, is_stale};
use pessimist_nn::TensorMap;
use pessimist_protocol::wire::{DownloadQuery, ErrorCode, MAX_WAIT_MS, ManifestList, PageQuery};
use pessimist_types::SiteId;
use serde::Serialize;
use tokio::time::{Instant, timeout_at};
use utoipa_axum::routes;

use super::access::{AdministratorCaller, ReadCaller, find_authorized_site};
use super::connection_socket::ConnectionSocket;
use super::openapi::Binary;
use super::{CoordinatorState, Routes, clamp_page_size};
use crate::error::{Error, Result};
use crate::ledger_reader::{TaskLedger, wait_for_change};
use crate::state::Coordinator;

/// A page up to this size, such as an agent needs in a run, does not wait behind audits.
const SMALL_PAGE_SIZE: u64 = 64;
const JSON_HEADER: [(HeaderName, &str); 1] = [(CONTENT_TYPE, "application/json")];

pub fn create_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_versions))
        .routes(routes!(get_version))
        .routes(routes!(list_manifests))
        .routes(routes!(get_upload_list))
        .routes(routes!(get_compressed_upload_list))
        .routes(routes!(get_evidence_list))
        .routes(routes!(download_model))
        .routes(routes!(download_policy))
}

async fn run_queued_read(
    coordinator: &Arc<Coordinator>,
    caller: &ReadCaller,
    create_reply: impl FnOnce(&Arc<Coordinator>) -> Result<Vec<u8>> + Send + 'static,
) -> Result<Bytes> {
    let queue = coordinator.admission.get_read_queue(caller);
    let coordinator = coordinator.clone();
    queue.run_read(move || create_reply(&coordinator)).await
}

/// Replies with what `convert_versions` makes of the versions of `page`.
async fn read_version_page<T: Serialize + 'static>(
    coordinator: Arc<Coordinator>,
    caller: ReadCaller,
    page: PageQuery,
    convert_versions: fn(&TaskLedger, Vec<Version>) -> StoreResult<T>,
) -> Result<impl IntoResponse> {
    let (from, limit) = (page.from.unwrap_or(0), clamp_page_size(page.limit));
    let create_reply = move |coordinator: &Arc<Coordinator>| {
        let reply = coordinator.read_ledger(|ledger| convert_versions(ledger, ledger.list_versions(from, limit)?))?;
        Ok(serde_json::to_vec(&reply).expect("a manifest has no maps"))
    };
    let remaining_count = coordinator.read_ledger(|ledger| ledger.get_state())?.next_version.saturating_sub(from);
    if remaining_count.min(limit as u64) <= SMALL_PAGE_SIZE {
        return Ok((JSON_HEADER, create_reply(&coordinator)?.into()));
    }
    Ok((JSON_HEADER, run_queued_read(&coordinator, &caller, create_reply).await?))
}

/// Replies with the form of the upload list that `get_bytes` returns.
async fn read_upload_list(
    coordinator: &Arc<Coordinator>,
    caller: &ReadCaller,
    version: u64,
    get_bytes: fn(&TaskLedger, u64) -> StoreResult<Option<Vec<u8>>>,
) -> Result<Bytes> {
    let is_site = matches!(caller, ReadCaller::Site(_));
    run_queued_read(coordinator, caller, move |coordinator| {
        let bytes = coordinator.read_history_blocking(|ledger| get_bytes(ledger, version))?;
        let bytes = bytes.ok_or_else(|| Error::from_missing_item(format!("the upload list of version {version}")))?;
        if is_site && coordinator.read_history_blocking(|ledger| ledger.has_evidence_in_upload_list(version))? {
            let message = format!("the upload list of version {version} shows other sites' weights and flags");
            return Err(Error::new(ErrorCode::Forbidden, message));
        }
        Ok(bytes)
    })
    .await
}

async fn load_model(coordinator: &Coordinator, version: u64) -> Result<Bytes> {
    let hash = coordinator.get_version(version)?.manifest.model_hash;
    let model = coordinator.read_ledger(|ledger| ledger.get_blob(hash))?;
    model.ok_or_else(|| Error::from_missing_item(format!("since a restore, the model of version {version}")))?;
    coordinator.served_models.lock().insert(hash);
    coordinator.replicator.load_version_blob(hash).await
}

/// Refuses a site a model from before it joined, unless that model is in use. Models of learner version 2 describe
/// single plants.
fn check_site_access(coordinator: &Coordinator, site: &SiteId, version: u64, model: &[u8]) -> Result<()> {
    // The record of the site's first round lists its missing sites, so a fleet's downloads must not decode it.
    if !is_stale(version, coordinator.read_ledger(|ledger| ledger.get_state())?.latest_version.unwrap_or(0)) {
        return Ok(());
    }
    let (first_base_version, release) = coordinator.read_ledger(|ledger| {
        let first_round = ledger.get_site(site)?.map_or(u64::MAX, |site| site.first_round);
        let base_version = ledger.list_rounds(first_round, 1)?.pop().map(|round| round.base_version);
        Ok((base_version.or(ledger.get_state()?.latest_version), ledger.get_release()?))
    })?;
    if !is_stale(version, first_base_version.unwrap_or(0))
        || release.is_some_and(|release| release.version == version)
        || !TensorMap::from_bytes(model).is_ok_and(|tensors| tensors.get_tensor("fleet_prior").is_ok())
    {
        return Ok(());
    }
    let message = format!("the model of version {version} describes single plants, and predates this site");
    Err(Error::new(ErrorCode::Forbidden, message))
}

/// List versions
#[utoipa::path(
    get, path = "/v1/versions", tags = ["site", "operator"], params(PageQuery),
    responses((status = OK, description = "One page, oldest first", body = Vec<Version>)),
)]
async fn list_versions(
    State(coordinator): CoordinatorState,
    caller: ReadCaller,
    Query(page): Query<PageQuery>,
) -> Result<impl IntoResponse> {
    read_version_page(coordinator, caller, page, |_, versions| Ok(versions)).await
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
    caller: ReadCaller,
    Query(page): Query<PageQuery>,
) -> Result<impl IntoResponse> {
    read_version_page(coordinator, caller, page, |ledger, versions| {
        let mut manifests = Vec::new();
        for version in versions {
            let bytes = ledger.get_manifest_bytes(version.manifest.version)?;
            manifests.extend(bytes.map(|bytes| String::from_utf8_lossy(&bytes).into_owned()));
        }
        Ok(ManifestList { manifests })
    })
    .await
}

/// Get the uploads that a version used
///
/// The hash of the body is the manifest's `upload_list_hash`. Only the lists from before ledger version 5 have
/// `evidence`, and sites cannot read those.
#[utoipa::path(
    get, path = "/v1/versions/{version}/uploads", tags = ["site", "operator"],
    responses((status = OK, description = "The stored list, sorted by site", body = Vec<MergedUpload>)),
)]
async fn get_upload_list(
    State(coordinator): CoordinatorState,
    caller: ReadCaller,
    Path(version): Path<u64>,
) -> Result<impl IntoResponse> {
    let reply =
        read_upload_list(&coordinator, &caller, version, |ledger, version| ledger.get_upload_list_bytes(version));
    Ok((JSON_HEADER, reply.await?))
}

/// Get the uploads that a version used, compressed
#[utoipa::path(
    get, path = "/v1/versions/{version}/uploads.deflate", tags = ["site", "operator"],
    responses((status = OK, description = "The stored list as raw DEFLATE (RFC 1951)", body = Binary, content_type = "application/octet-stream")),
)]
async fn get_compressed_upload_list(
    State(coordinator): CoordinatorState,
    caller: ReadCaller,
    Path(version): Path<u64>,
) -> Result<Bytes> {
    read_upload_list(&coordinator, &caller, version, |ledger, version| ledger.get_compressed_upload_list(version)).await
}

/// Get how a version's merge treated each site
#[utoipa::path(
    get, path = "/v1/versions/{version}/evidence", tag = "operator",
    responses((status = OK, description = "One entry for each of the upload list, in its order", body = Vec<Evidence>)),
)]
async fn get_evidence_list(
    State(coordinator): CoordinatorState,
    _: AdministratorCaller,
    Path(version): Path<u64>,
) -> Result<impl IntoResponse> {
    let reply = run_queued_read(&coordinator, &ReadCaller::Administrator, move |coordinator| {
        let uploads = coordinator.read_history_blocking(|ledger| ledger.get_upload_list(version))?;
        let uploads = uploads.ok_or_else(|| Error::from_missing_item(format!("the evidence of version {version}")))?;
        let evidence: Vec<_> = uploads.iter().map(|upload| upload.evidence).collect();
        Ok(serde_json::to_vec(&evidence).expect("evidence has no maps"))
    });
    Ok((JSON_HEADER, reply.await?))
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
    caller: ReadCaller,
    Extension(socket): Extension<ConnectionSocket>,
    Path(version): Path<u64>,
    Query(DownloadQuery { offset, wait_ms, base_hash, tensor_patch }): Query<DownloadQuery>,
) -> Result<Bytes> {
    let deadline = Instant::now() + Duration::from_millis(wait_ms.min(MAX_WAIT_MS));
    // The next round or the end of the run follows each publication, and signals the polls.
    let mut signal = coordinator.poll_signal.subscribe();
    while Instant::now() < deadline && coordinator.read_ledger(|ledger| ledger.get_state())?.next_version <= version {
        timeout_at(deadline, wait_for_change(&mut signal)).await.ok();
    }
    let model = load_model(&coordinator, version).await?;
    if let ReadCaller::Site(caller) = caller {
        // A site's first cycle has no base, and includes its preparation.
        let is_training =
            base_hash.is_some() && coordinator.read_ledger(|ledger| ledger.get_state())?.active_run.is_some();
        coordinator.admission.admit_download(socket, is_training.then_some(&caller.id)).await?;
        // The site may have been revoked during the wait.
        find_authorized_site(&coordinator, &caller.certificate)?;
        check_site_access(&coordinator, &caller.id, version, &model)?;
    }
    if offset > model.len() as u64 {
        return Err(Error::from_invalid_input(format!("offset is {offset}, but the model has {} bytes", model.len())));
    }
    if let Some(base_hash) = base_hash.filter(|_| offset == 0)
        && let Some(patch) = coordinator.find_model_patch(base_hash, version, &model, tensor_patch).await
    {
        return Ok(patch);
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
    caller: ReadCaller,
    Path(version): Path<u64>,
) -> Result<Bytes> {
    let bytes = load_model(&coordinator, version).await?;
    run_queued_read(&coordinator, &caller, move |_| {
        // The bytes match their hash, so a retry cannot succeed.
        let model = GlobalModel::from_bytes(&bytes).map_err(|error| Error::new(ErrorCode::Conflict, error))?;
        Ok(model.get_policy().to_onnx())
    })
    .await
}
