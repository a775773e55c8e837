//! Routes that send uploads and read their outcomes.

use std::future::ready;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use futures::{StreamExt, stream};
use pessimist_ledger::Queries;
use pessimist_protocol::wire::{PageQuery, SitePageQuery, TransferQuery, TransferStatus, UploadQuery};
use pessimist_types::{SiteId, Upload, UploadStatus};
use tokio::sync::oneshot;
use utoipa_axum::routes;

use super::access::{AdministratorCaller, ReadCaller, SiteCaller};
use super::openapi::Binary;
use super::{CoordinatorState, Routes, clamp_page_size};
use crate::blob::{BlobKey, MAX_SEGMENT_UPLOAD_BYTES};
use crate::error::{Error, Result};

pub fn create_routes() -> Routes {
    Routes::new()
        .routes(routes!(send_upload, get_upload))
        .routes(routes!(get_transfer))
        .routes(routes!(list_site_uploads))
        .routes(routes!(list_round_uploads))
}

/// Send an upload
///
/// `round` is the round that was open when training began. The body is a safetensors file with the F32 or F16 tensors
/// of the run description's `upload_layout`, all finite, and these strings in `__metadata__`: `format_version` ("1"),
/// `site`, `round`, `base_version` and `base_hash` (both from the round), and `task_hash` (from the run).
///
/// docs/method.md explains the tensors. Any finite values are accepted here, and networks whose outputs overflow are
/// rejected as `non_finite` in the merge.
///
/// 200 is the acknowledgement: the record is committed and, if its status is `pending`, the bytes are on the disks of
/// f+1 nodes. A file that has the declared hash but is malformed, non-finite, stale or for a finished run also gets
/// 200, with the status `rejected` and a reason. The same site, round and hash return the same receipt on any node.
///
/// These record nothing: `upload_conflict` (another hash for this site and round), `conflict` (a future round),
/// `too_large` (above `max_upload_bytes`), `transfer_failed` (a short body, a wrong hash or offset), `forbidden` (the
/// path or the metadata names another site) and `invalid_request` (the metadata names another round).
#[utoipa::path(
    put, path = "/v1/sites/{site}/uploads/{round}", tag = "site", params(UploadQuery),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = OK, description = "The upload's record", body = Upload)),
)]
async fn send_upload(
    State(coordinator): CoordinatorState,
    caller: SiteCaller,
    Path((site, round)): Path<(SiteId, u64)>,
    Query(query): Query<UploadQuery>,
    body: Body,
) -> Result<Json<Upload>> {
    caller.require_own_site(&site)?;
    // The wait precedes the test for a conflict, so a request that waited for another file of its round stores nothing.
    let request_slot = coordinator.partial_uploads.acquire_request_slot(&site).await;
    let upload_slot = coordinator.admission.admit_upload(query.size_bytes).await?;
    let (slot_sender, mut slot_receiver) = oneshot::channel();
    let (node, uploader) = (coordinator.clone(), site.clone());
    let record_arrival = stream::once(async move { slot_sender.send(node.admission.record_upload_arrival(&uploader)) });
    let body = Body::from_stream(body.into_data_stream().chain(record_arrival.filter_map(|_| ready(None))));
    // A separate task is not cancelled when the connection breaks, so it keeps a partial body and commits a whole one.
    let task = tokio::spawn(async move {
        let _slots = (request_slot, upload_slot);
        let result = coordinator.ingest_upload(&caller.certificate, site, round, query, body).await;
        // The latency of a large upload shows its size, and that of a rejected one may lack the copy.
        if let Ok(slot) = slot_receiver.try_recv()
            && query.size_bytes <= MAX_SEGMENT_UPLOAD_BYTES
            && result.as_ref().is_ok_and(|upload| upload.status == UploadStatus::Pending)
        {
            slot.record_latency();
        }
        result
    });
    task.await?.map(Json)
}

/// Get an upload's receipt and outcome
#[utoipa::path(
    get, path = "/v1/sites/{site}/uploads/{round}", tags = ["site", "operator"],
    responses((status = OK, description = "The upload's record", body = Upload)),
)]
async fn get_upload(
    State(coordinator): CoordinatorState,
    caller: ReadCaller,
    Path((site, round)): Path<(SiteId, u64)>,
) -> Result<Json<Upload>> {
    caller.require_site_access(&site)?;
    let upload = coordinator.get_upload(&site, round).await?;
    upload.map(Json).ok_or_else(|| Error::from_missing_item(format!("the upload of site {site} for round {round}")))
}

/// Find where an interrupted upload continues
///
/// The offset is valid only on the answering node, until it restarts or the site starts another upload there. The call
/// ends any request that is still sending this upload to the node.
///
/// A busy node delays the reply until it has capacity for the upload, or answers `busy` after 10 s. So the sites of a
/// large fleet make this call before each upload that is not a patch.
#[utoipa::path(
    get, path = "/v1/sites/{site}/uploads/{round}/transfer", tag = "site", params(TransferQuery),
    responses((status = OK, description = "The state of the transfer", body = TransferStatus)),
)]
async fn get_transfer(
    State(coordinator): CoordinatorState,
    caller: SiteCaller,
    Path((site, round)): Path<(SiteId, u64)>,
    Query(query): Query<TransferQuery>,
) -> Result<Json<TransferStatus>> {
    caller.require_own_site(&site)?;
    let key = BlobKey::for_upload(coordinator.task, round, query.hash);
    let received_bytes = coordinator.partial_uploads.get_resume_offset(&site, key).await;
    let upload = coordinator.get_upload(&site, round).await?;
    if upload.is_none() {
        coordinator.admission.grant_upload(site).await?;
    }
    Ok(Json(TransferStatus { received_bytes, upload }))
}

/// List a site's uploads
///
/// The last recorded comes first. The next page starts at the last item's `previous_round`.
#[utoipa::path(
    get, path = "/v1/sites/{site}/uploads", tags = ["site", "operator"], params(PageQuery),
    responses((status = OK, description = "One page", body = Vec<Upload>)),
)]
async fn list_site_uploads(
    State(coordinator): CoordinatorState,
    caller: ReadCaller,
    Path(site): Path<SiteId>,
    Query(page): Query<PageQuery>,
) -> Result<Json<Vec<Upload>>> {
    caller.require_site_access(&site)?;
    coordinator
        .read_ledger(|ledger| ledger.get_site(&site))?
        .ok_or_else(|| Error::from_missing_item(format!("site {site}")))?;
    let limit = clamp_page_size(page.limit);
    let queue = coordinator.admission.get_read_queue(&caller);
    coordinator.read_history(queue, move |ledger| ledger.list_site_uploads(&site, page.from, limit)).await.map(Json)
}

/// List the uploads whose training began in a round
#[utoipa::path(
    get, path = "/v1/rounds/{round}/uploads", tag = "operator", params(SitePageQuery),
    responses((status = OK, description = "One page, sorted by site", body = Vec<Upload>)),
)]
async fn list_round_uploads(
    State(coordinator): CoordinatorState,
    _: AdministratorCaller,
    Path(round): Path<u64>,
    Query(page): Query<SitePageQuery>,
) -> Result<Json<Vec<Upload>>> {
    let limit = clamp_page_size(page.limit);
    let queue = &coordinator.admission.administrator_reads;
    coordinator
        .read_history(queue, move |ledger| ledger.list_round_uploads(round, page.after.as_ref(), limit))
        .await
        .map(Json)
}
