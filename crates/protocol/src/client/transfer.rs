//! Resumable uploads and downloads. The first attempt for a small file transfers only a patch against the previous one.

use std::convert::Infallible;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use pessimist_ledger::Manifest;
use pessimist_types::{Hash, SiteId, Upload};
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Body, Method, RequestBuilder};
use tokio::time::Instant;

use super::exchange::Activity;
use super::shared_link::{SharedLink, UploadPermit};
use super::{Client, ClientError, Failure};
use crate::patch::{self, apply_patch, create_patch, create_tensor_patch};
use crate::wire::{DownloadQuery, ErrorCode, TransferQuery, TransferStatus, UploadQuery};

/// The unit in which a request body shows progress.
const CHUNK_BYTES: usize = 64 * 1024;
/// The slowest supported link for large uploads, 1 Mbit/s.
const MIN_BYTES_PER_SECOND: u64 = 125_000;
/// The failed patches of one upload after which a large fleet's site sends the whole file, which can be resumed.
const MAX_FAILED_PATCH_COUNT: usize = 2;

#[derive(Clone, Default)]
pub(super) struct PatchBases {
    /// With its round, and the address of the node that has acknowledged it and so has a copy.
    upload: Option<(u64, String, Bytes)>,
    model: Option<(Hash, Bytes)>,
    /// The last model arrived in that format, so the cluster reads it too. Release 0.4.0 does not.
    uses_tensor_patches: bool,
}

impl ClientError {
    /// Whether [`Client::download_model`] has failed because of an outage, and not because of a wrong or missing model.
    pub fn is_download_outage(&self) -> bool {
        let (Self::Unavailable(causes) | Self::Misconfigured(causes)) = self else { return false };
        !causes.values().any(|cause| cause.is_invalid_blob)
    }
}

impl Client {
    /// Sends an upload and returns the ledger's record for (`site`, `round`).
    ///
    /// The record has another hash if the site had already sent other bytes for this round. Pass `is_retry` if these
    /// bytes may have been sent before: then, as after any failure, the node is first asked what is still missing.
    pub async fn send_upload(
        &self,
        site: &SiteId,
        round: u64,
        contents: Bytes,
        is_retry: bool,
    ) -> Result<Upload, ClientError> {
        self.send_upload_with_progress(site, round, contents, is_retry, &Arc::default()).await
    }

    /// Like [`Self::send_upload`], and keeps the number of bytes that no connection has taken in `unsent_bytes`.
    pub async fn send_upload_with_progress(
        &self,
        site: &SiteId,
        round: u64,
        contents: Bytes,
        mut is_retry: bool,
        unsent_bytes: &Arc<AtomicUsize>,
    ) -> Result<Upload, ClientError> {
        let path = &format!("/v1/sites/{site}/uploads/{round}");
        let (hash, size_bytes, contents) = (Hash::digest_bytes(&contents), contents.len() as u64, &contents);
        let failed_patch_count = &AtomicUsize::new(0);
        let result = self.run_with_failover(|address| {
            let is_retry = std::mem::replace(&mut is_retry, true);
            let transfer = async move |address: &str| {
                let query = UploadQuery { hash, size_bytes, offset: 0, base_round: None };
                // In a large fleet, a file without a base waits for the reply, and not in the network's queues.
                let has_base = self.lock_patch_bases().upload.as_ref().is_some_and(|(_, holder, _)| holder == address);
                let (mut needs_status, mut previous_offset) = (is_retry || self.is_multiplexed() && !has_base, None);
                loop {
                    let mut offset = 0;
                    if std::mem::replace(&mut needs_status, true) {
                        let status = self.fetch_transfer_status(address, path, hash).await?;
                        if let Some(upload) = status.upload {
                            return Ok(upload);
                        }
                        offset = status.received_bytes.min(size_bytes);
                    }
                    // There the usual cause of a retry is a busy node, which whole files would make busier.
                    let can_repeat_patch =
                        self.is_multiplexed() && failed_patch_count.load(Ordering::Relaxed) < MAX_FAILED_PATCH_COUNT;
                    if (!is_retry || can_repeat_patch) && (offset, previous_offset) == (0, None) {
                        let result = self.send_patch(address, path, query, contents, unsent_bytes).await;
                        if matches!(result, Err(Failure::Transient(_))) {
                            failed_patch_count.fetch_add(1, Ordering::Relaxed);
                        }
                        if let Some(upload) = result? {
                            return Ok(upload);
                        }
                    }
                    let activity = Activity::new(Duration::ZERO);
                    let request = match contents.len() {
                        ..=patch::MAX_FILE_BYTES => self.build_request(Method::PUT, address, path),
                        _ => self.build_separate_request(Method::PUT, address, path),
                    };
                    let request = request.query(&UploadQuery { offset, ..query });
                    let request =
                        attach_body(request, contents.slice(offset as usize..), &activity, unsent_bytes.clone());
                    let result = self.fetch_json(address, request, &activity).await;
                    // Only this node has the received part, so a stalled connection is replaced while that part grows.
                    let has_timed_out = result.is_err() && Instant::now() >= self.get_idle_deadline(&activity);
                    if !has_timed_out || previous_offset.replace(offset) >= Some(offset) {
                        return result;
                    }
                }
            };
            async move {
                let permit = OptionFuture::from(self.find_shared_link(&address).map(SharedLink::admit_upload)).await;
                let upload: Upload = transfer(&address).await?;
                permit.into_iter().for_each(UploadPermit::record_acknowledgement);
                let is_base = upload.receipt.hash == hash && contents.len() <= patch::MAX_FILE_BYTES;
                self.lock_patch_bases().upload = is_base.then(|| (round, address, contents.clone()));
                Ok(upload)
            }
        });
        match result.await {
            Err(ClientError::Refused(error)) if error.code == ErrorCode::UploadConflict && error.upload.is_some() => {
                Ok(*error.upload.expect("checked by the guard"))
            }
            result => result,
        }
    }

    async fn fetch_transfer_status(&self, address: &str, path: &str, hash: Hash) -> Result<TransferStatus, Failure> {
        let request = self.build_request(Method::GET, address, &format!("{path}/transfer"));
        self.fetch_json(address, request.query(&TransferQuery { hash }), &Activity::new(Duration::ZERO)).await
    }

    fn lock_patch_bases(&self) -> MutexGuard<'_, PatchBases> {
        self.patch_bases.lock().expect("lock is not poisoned")
    }

    /// Returns `None` if the whole file must be sent.
    async fn send_patch(
        &self,
        address: &str,
        path: &str,
        query: UploadQuery,
        contents: &[u8],
        unsent_bytes: &Arc<AtomicUsize>,
    ) -> Result<Option<Upload>, Failure> {
        let PatchBases { upload: base, uses_tensor_patches, .. } = self.lock_patch_bases().clone();
        let (base_round, patch) = match base.filter(|(_, holder, _)| holder == address) {
            _ if contents.len() > patch::MAX_FILE_BYTES => return Ok(None),
            Some((round, _, base)) if uses_tensor_patches => (Some(round), create_tensor_patch(&base, contents)),
            Some((round, _, base)) => (Some(round), create_patch(&base, contents)),
            // Only in a large fleet is a quarter of the bytes worth more than a first attempt that can be resumed.
            None if self.is_multiplexed() => (Some(patch::EMPTY_BASE_ROUND), create_tensor_patch(&[], contents)),
            None => return Ok(None),
        };
        let Ok(patch) = patch else { return Ok(None) };
        let request = self.build_request(Method::PUT, address, path).query(&UploadQuery { base_round, ..query });
        let activity = Activity::new(Duration::ZERO);
        let request = attach_body(request, patch.into(), &activity, unsent_bytes.clone());
        match self.fetch_json(address, request, &activity).await {
            Err(Failure::Refused(error)) if error.code == ErrorCode::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    /// Applies `reply` to `base` if it is a patch, and keeps the model as the next base.
    fn decode_model(&self, base: Option<&(Hash, Bytes)>, reply: Vec<u8>) -> Result<Vec<u8>, Failure> {
        self.lock_patch_bases().uses_tensor_patches = reply.starts_with(patch::TENSOR_MAGIC);
        let model = match base.filter(|_| reply.starts_with(patch::MAGIC_PREFIX)) {
            Some((_, base)) => apply_patch(base, &reply).map_err(|error| Failure::Transient(error.to_string()))?,
            None => reply,
        };
        let is_base = model.len() <= patch::MAX_FILE_BYTES;
        self.lock_patch_bases().model = is_base.then(|| (Hash::digest_bytes(&model), Bytes::copy_from_slice(&model)));
        Ok(model)
    }

    /// Returns the model that `manifest` names, verified against its hash.
    pub async fn download_model(&self, manifest: &Manifest) -> Result<Vec<u8>, ClientError> {
        let path = &format!("/v1/versions/{}/model", manifest.version);
        let received = &Mutex::new(Vec::new());
        let lock_received = || received.lock().expect("lock is not poisoned");
        let base = &Mutex::new(self.lock_patch_bases().model.clone());
        self.run_with_failover(|address| async move {
            // A patch is not resumed, so no attempt asks for one after bytes have arrived.
            let (stored_base, base) = (base, base.lock().expect("lock is not poisoned").clone());
            let base_hash = base.as_ref().map(|(hash, _)| *hash);
            let query =
                DownloadQuery { offset: lock_received().len() as u64, wait_ms: 0, base_hash, tensor_patch: true };
            let request = self.build_request(Method::GET, &address, path).query(&query);
            let append_chunk = |chunk: Bytes| {
                stored_base.lock().expect("lock is not poisoned").take();
                lock_received().extend_from_slice(&chunk);
            };
            let result = self.stream_response(&address, request, &Activity::new(Duration::ZERO), append_chunk).await;
            let mut reply = std::mem::take(&mut *lock_received());
            if result.is_err() && !reply.iter().zip(patch::MAGIC_PREFIX).all(|(left, right)| left == right) {
                std::mem::swap(&mut reply, &mut lock_received());
            }
            let model = result.and_then(|()| self.decode_model(base.as_ref(), reply))?;
            if Hash::digest_bytes(&model) != manifest.model_hash {
                return Err(Failure::InvalidBlob(format!(
                    "the model of version {} has a wrong hash",
                    manifest.version
                )));
            }
            Ok(model)
        })
        .await
    }

    /// Returns the model of `version` as soon as it is published, or `not_found` after `timeout`. It is not verified.
    pub async fn wait_for_model(&self, version: u64, timeout: Duration) -> Result<Vec<u8>, ClientError> {
        let path = &format!("/v1/versions/{version}/model");
        self.run_with_failover(|address| async move {
            let base = self.lock_patch_bases().model.clone();
            let base_hash = base.as_ref().map(|(hash, _)| *hash);
            let query = DownloadQuery { offset: 0, wait_ms: timeout.as_millis() as u64, base_hash, tensor_patch: true };
            let request = self.build_request(Method::GET, &address, path).query(&query);
            self.decode_model(base.as_ref(), self.fetch_bytes(&address, request, &Activity::new(timeout)).await?)
        })
        .await
    }

    /// For a recovery, supplies the model of a version whose manifest the cluster has.
    pub async fn return_model(&self, version: u64, model: Bytes) -> Result<(), ClientError> {
        let (path, model) = (&format!("/v1/recovery/models/{version}"), &model);
        self.run_with_failover(|address| async move {
            let activity = Activity::new(Duration::ZERO);
            let request =
                attach_body(self.build_request(Method::PUT, &address, path), model.clone(), &activity, Arc::default());
            self.fetch_bytes(&address, request, &activity).await.map(drop)
        })
        .await
    }
}

/// Streams `contents` without copying, and counts each chunk that the connection takes as progress.
pub(super) fn attach_body(
    request: RequestBuilder,
    contents: Bytes,
    activity: &Activity,
    unsent_bytes: Arc<AtomicUsize>,
) -> RequestBuilder {
    let (activity, length) = (activity.clone(), contents.len());
    let chunks = (0..length).step_by(CHUNK_BYTES).map(move |start| {
        let end = length.min(start + CHUNK_BYTES);
        unsent_bytes.store(length - end, Ordering::Relaxed);
        // After the last chunk a timeout may cost the whole body, which the node could be replicating.
        let drain_seconds = if end == length { length as u64 / MIN_BYTES_PER_SECOND } else { 0 };
        activity.record_progress(Duration::from_secs(drain_seconds));
        Ok::<_, Infallible>(contents.slice(start..end))
    });
    request.header(CONTENT_LENGTH, length).body(Body::wrap_stream(futures::stream::iter(chunks)))
}
