//! Resumable uploads and downloads.

use std::convert::Infallible;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use pessimist_ledger::{Hash, Manifest, SiteId, Upload};
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Body, Method, RequestBuilder};

use super::exchange::Activity;
use super::{Client, ClientError, Failure};
use crate::wire::{DownloadQuery, ErrorCode, TransferQuery, TransferStatus, UploadQuery};

const CHUNK_BYTES: usize = 64 * 1024;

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
        mut is_retry: bool,
    ) -> Result<Upload, ClientError> {
        let path = &format!("/v1/sites/{site}/uploads/{round}");
        let (hash, size_bytes, contents) = (Hash::digest_bytes(&contents), contents.len() as u64, &contents);
        let result = self.run_with_failover(|address| {
            let is_retry = std::mem::replace(&mut is_retry, true);
            async move {
                let activity = Activity::new(Duration::ZERO);
                let mut offset = 0;
                if is_retry {
                    let request = self.build_request(Method::GET, &address, &format!("{path}/transfer"));
                    let status: TransferStatus =
                        self.fetch_json(&address, request.query(&TransferQuery { hash }), &activity).await?;
                    if let Some(upload) = status.upload {
                        return Ok(upload);
                    }
                    offset = status.received_bytes.min(size_bytes);
                }
                let request = self.build_request(Method::PUT, &address, path);
                let request = request.query(&UploadQuery { hash, size_bytes, offset });
                let request = attach_body(request, contents.slice(offset as usize..), &activity);
                self.fetch_json(&address, request, &activity).await
            }
        });
        match result.await {
            Err(ClientError::Refused(error)) if error.code == ErrorCode::UploadConflict && error.upload.is_some() => {
                Ok(*error.upload.expect("checked by the guard"))
            }
            result => result,
        }
    }

    /// Returns the model that `manifest` names, verified against its hash.
    pub async fn download_model(&self, manifest: &Manifest) -> Result<Vec<u8>, ClientError> {
        let path = &format!("/v1/versions/{}/model", manifest.version);
        let received = &Mutex::new(Vec::new());
        let lock_received = || received.lock().expect("lock is not poisoned");
        self.run_with_failover(|address| async move {
            let query = DownloadQuery { offset: lock_received().len() as u64 };
            let request = self.build_request(Method::GET, &address, path).query(&query);
            let append_chunk = |chunk: Bytes| lock_received().extend_from_slice(&chunk);
            self.stream_response(&address, request, &Activity::new(Duration::ZERO), append_chunk).await?;
            let model = std::mem::take(&mut *lock_received());
            if Hash::digest_bytes(&model) != manifest.model_hash {
                return Err(Failure::Transient(format!("the model of version {} has a wrong hash", manifest.version)));
            }
            Ok(model)
        })
        .await
    }

    /// During a restore, supplies the model of a version whose manifest the cluster has.
    pub async fn restore_model(&self, version: u64, model: Bytes) -> Result<(), ClientError> {
        let (path, model) = (&format!("/v1/restore/models/{version}"), &model);
        self.run_with_failover(|address| async move {
            let activity = Activity::new(Duration::ZERO);
            let request = attach_body(self.build_request(Method::PUT, &address, path), model.clone(), &activity);
            self.fetch_bytes(&address, request, &activity).await.map(drop)
        })
        .await
    }
}

/// Streams `contents` without copying, and counts each chunk that the connection takes as progress.
fn attach_body(request: RequestBuilder, contents: Bytes, activity: &Activity) -> RequestBuilder {
    let (activity, length) = (activity.clone(), contents.len());
    let chunks = (0..length).step_by(CHUNK_BYTES).map(move |start| {
        activity.record_progress();
        Ok::<_, Infallible>(contents.slice(start..length.min(start + CHUNK_BYTES)))
    });
    request.header(CONTENT_LENGTH, length).body(Body::wrap_stream(futures::stream::iter(chunks)))
}
