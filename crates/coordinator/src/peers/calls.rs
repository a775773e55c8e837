//! The client side of the node-to-node routes in `api::internal`.

use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use pessimist_ledger::{NodeId, decode_value, encode_value};
use pessimist_protocol::wire::{ApiError, ErrorCode};
use pessimist_types::Hash;
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Body, Method, RequestBuilder};
use serde::de::DeserializeOwned;

use super::{
    CopyQuery, CopyReply, FileSet, HealthCheckRequest, Peer, PingReply, Progress, ScoreBatch, ScoreOutcome, ScoreReply,
};
use crate::blob::{BlobKey, UploadCopy};
use crate::error::{Error, Result};
use crate::heartbeats::{HeartbeatCursor, HeartbeatPage};

/// How long a transfer may make no progress. Hedging bypasses a slow node much sooner, so this ends only a request that
/// has no alternative.
const TRANSFER_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The timeout of a request that makes the other node compute or repair.
const WORK_TIMEOUT: Duration = Duration::from_secs(600);
/// The permits for concurrent copies to one peer. A copy takes one permit for each byte of its largest upload, up to
/// `MAX_PERMITS_PER_COPY`: 8 large uploads, or 38 batches of the default size.
pub(super) const COPY_PERMIT_COUNT: usize = 2 << 20;
const MAX_PERMITS_PER_COPY: usize = 256 << 10;
/// The unit in which a copy shows progress.
const CHUNK_BYTES: usize = 64 << 10;

/// A small upload, and the patch in which its site sent it.
#[derive(Clone)]
pub struct SmallUpload {
    pub key: BlobKey,
    pub bytes: Bytes,
    pub patch: Option<UploadCopy>,
}

impl SmallUpload {
    fn to_whole_copy(&self) -> UploadCopy {
        UploadCopy { key: self.key, base: None, content: self.bytes.clone() }
    }
}

/// What one request copies: a blob, or a batch of small uploads under the key of the first.
pub struct BlobCopy {
    pub key: BlobKey,
    /// Determines the holders.
    pub placement_hash: Hash,
    body: Bytes,
    /// Empty for a blob.
    uploads: Vec<SmallUpload>,
    /// The hash of a version blob, and the delta from it to `body`.
    pub delta: Option<(Hash, Bytes)>,
}

impl BlobCopy {
    pub fn from_blob(key: BlobKey, bytes: Bytes) -> Self {
        Self { key, placement_hash: key.hash, body: bytes, uploads: Vec::new(), delta: None }
    }

    pub fn from_uploads(uploads: Vec<SmallUpload>, placement_hash: Hash) -> Self {
        let copies = uploads.iter().map(|upload| upload.patch.clone().unwrap_or_else(|| upload.to_whole_copy()));
        Self {
            key: uploads[0].key,
            placement_hash,
            body: encode_value(&Vec::from_iter(copies)).into(),
            uploads,
            delta: None,
        }
    }

    pub fn count_bytes(&self) -> u64 {
        self.body.len() as u64
    }
}

impl Peer {
    pub async fn send_ping(&self, timeout: Duration) -> Result<PingReply> {
        self.fetch_json(self.ping_http.get(self.format_url("ping")).timeout(timeout)).await
    }

    pub async fn fetch_heartbeats(&self, cursor: HeartbeatCursor) -> Result<HeartbeatPage> {
        let body = self.download_body(self.build_untimed_request(Method::GET, "heartbeats").query(&cursor)).await?;
        HeartbeatPage::from_bytes(&body).map_err(|error| self.create_error(ErrorCode::Unavailable, error))
    }

    /// Stores a durable copy, and returns the current ID of the node that holds it.
    pub async fn send_copy(&self, copy: &BlobCopy, relay_to: Option<String>) -> Result<NodeId> {
        let (BlobCopy { key, body, uploads, .. }, _pending_copy) = (copy, self.copy_backlog.add_copy());
        // A round's publication must not wait behind the next round's uploads.
        let _permits = if key.round.is_some() {
            let largest_bytes = uploads.iter().map(|upload| upload.bytes.len()).max().unwrap_or(body.len());
            let permits = self.copy_permits.acquire_many(largest_bytes.min(MAX_PERMITS_PER_COPY) as u32);
            let permits = self.run_until_idle(&self.copy_progress, permits.map(|permits| Ok(permits.ok()))).await?;
            self.copy_counters.upload_count.inc_by(uploads.len().max(1) as u64);
            permits
        } else {
            None
        };
        let send_body = |body: Bytes, base_hash| {
            let query = CopyQuery {
                size_bytes: body.len() as u64,
                relay_to: relay_to.clone(),
                is_batch: !uploads.is_empty(),
                base_hash,
            };
            let starts = (0..body.len()).step_by(CHUNK_BYTES);
            let chunks = starts.map(move |start| Ok(body.slice(start..body.len().min(start + CHUNK_BYTES))));
            self.stream_copy(*key, query, futures::stream::iter(chunks))
        };
        if let Some((base_hash, delta)) = &copy.delta {
            let reply = send_body(delta.clone(), Some(*base_hash)).await?;
            if reply.missing_indices.is_empty() {
                return Ok(reply.node_id);
            }
        }
        let CopyReply { node_id, missing_indices } = send_body(body.clone(), None).await?;
        if !missing_indices.is_empty() {
            let missing_uploads = missing_indices.iter().filter_map(|&index| uploads.get(index));
            let whole_copies = Vec::from_iter(missing_uploads.map(SmallUpload::to_whole_copy));
            self.copy_counters.missing_base_count.inc_by(whole_copies.len() as u64);
            if send_body(encode_value(&whole_copies).into(), None).await?.node_id != node_id {
                return Err(self.create_error(ErrorCode::Unavailable, "its disk was replaced during the copy"));
            }
        }
        Ok(node_id)
    }

    /// Like [`Self::send_copy`], but starts at once, since a relay's sender is already connected.
    pub async fn stream_copy(
        &self,
        key: BlobKey,
        query: CopyQuery,
        chunks: impl Stream<Item = Result<Bytes, axum::Error>> + Send + 'static,
    ) -> Result<CopyReply> {
        let progress = Progress::default();
        let observers = [progress.clone(), self.copy_progress.clone()];
        let body = Body::wrap_stream(chunks.inspect(move |_| observers.iter().for_each(Progress::record_progress)));
        let request = self.build_untimed_request(Method::PUT, "blob").query(&key).query(&query);
        let reply = self.fetch_json::<CopyReply>(request.header(CONTENT_LENGTH, query.size_bytes).body(body));
        self.run_until_idle(&progress, reply).await
    }

    /// Makes the node verify its copy, or fetch one if it has none, and returns the node's current ID.
    pub async fn ensure_copy(&self, key: BlobKey) -> Result<NodeId> {
        // The node's download shows no progress here, so it is awaited while the node answers pings.
        let request = self.build_request(Method::POST, "blob", WORK_TIMEOUT).query(&key);
        tokio::select! {
            reply = self.fetch_json::<CopyReply>(request) => Ok(reply?.node_id),
            () = self.wait_until_unreachable_for(TRANSFER_IDLE_TIMEOUT) => Err(self.create_idle_error()),
        }
    }

    /// Returns the node's copy, which the caller must check against the hash.
    pub async fn download_blob(&self, key: BlobKey) -> Result<Bytes> {
        self.download_body(self.build_untimed_request(Method::GET, "blob").query(&key)).await
    }

    async fn download_body(&self, request: RequestBuilder) -> Result<Bytes> {
        let progress = Progress::default();
        self.run_until_idle(&progress, self.fetch_with_progress(request, &progress)).await
    }

    /// Makes the node repair its `files`, and returns those that it could not get.
    pub async fn synchronize_files(&self, files: FileSet) -> Result<Vec<Hash>> {
        self.fetch_json(self.build_request(Method::POST, "synchronize", WORK_TIMEOUT).json(&files)).await
    }

    /// Makes the node offer the chains of its replaced states to the recovery.
    pub async fn request_replaced_chains(&self) -> Result<()> {
        self.request_offer("replaced-chains").await
    }

    /// Makes the node supply the models that only its replaced states have.
    pub async fn request_replaced_models(&self) -> Result<()> {
        self.request_offer("replaced-models").await
    }

    async fn request_offer(&self, route: &str) -> Result<()> {
        tokio::select! {
            reply = self.fetch_response(self.build_request(Method::POST, route, WORK_TIMEOUT)) => reply.map(drop),
            () = self.wait_until_unreachable_for(TRANSFER_IDLE_TIMEOUT) => Err(self.create_idle_error()),
        }
    }

    /// Returns one result for each of `batch.uploads`.
    pub async fn request_scores(&self, batch: &ScoreBatch) -> Result<Vec<Result<ScoreOutcome>>> {
        let body = self.fetch_response(self.build_request(Method::POST, "scores", WORK_TIMEOUT).json(batch)).await?;
        let replies: Vec<ScoreReply> =
            decode_value(&body).map_err(|error| self.create_error(ErrorCode::Unavailable, error))?;
        let convert_reply = |reply: ScoreReply| reply.map_err(|cause| self.create_error(ErrorCode::Unavailable, cause));
        Ok(replies.into_iter().map(convert_reply).collect())
    }

    /// Makes the node serve its `initial_task` as a version blob, and returns the hash.
    pub async fn stage_initial_task(&self) -> Result<Hash> {
        self.fetch_json(self.build_request(Method::POST, "initial-task", TRANSFER_IDLE_TIMEOUT)).await
    }

    /// Returns the score that the node's own reference check gives.
    pub async fn request_health_check(
        &self,
        request: &HealthCheckRequest,
        timeout_seconds: Option<f64>,
    ) -> Result<f64> {
        self.fetch_json(self.build_health_check(request, timeout_seconds)).await
    }

    /// `timeout_seconds` is that of the reference command. Its default fits `WORK_TIMEOUT`.
    fn build_health_check(&self, request: &HealthCheckRequest, timeout_seconds: Option<f64>) -> RequestBuilder {
        let command_time = Duration::try_from_secs_f64(2.0 * timeout_seconds.unwrap_or(0.0)).unwrap_or(Duration::MAX);
        self.build_request(Method::POST, "trial", WORK_TIMEOUT.saturating_add(command_time)).json(request)
    }

    fn build_request(&self, method: Method, route: &str, timeout: Duration) -> RequestBuilder {
        self.build_untimed_request(method, route).timeout(timeout)
    }

    fn build_untimed_request(&self, method: Method, route: &str) -> RequestBuilder {
        self.http.request(method, self.format_url(route))
    }

    fn format_url(&self, route: &str) -> String {
        format!("https://{}/v1/internal/{route}", self.address)
    }

    async fn run_until_idle<T>(&self, progress: &Progress, transfer: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            result = transfer => result,
            () = progress.wait_until_idle(TRANSFER_IDLE_TIMEOUT) => Err(self.create_idle_error()),
        }
    }

    async fn wait_until_unreachable_for(&self, duration: Duration) {
        loop {
            tokio::time::sleep(duration).await;
            if self.last_ping.lock().as_ref().is_none_or(|ping| ping.answered_at.elapsed() >= duration) {
                return;
            }
        }
    }

    fn create_idle_error(&self) -> Error {
        self.create_error(ErrorCode::Unavailable, format!("no progress for {} s", TRANSFER_IDLE_TIMEOUT.as_secs()))
    }

    async fn fetch_response(&self, request: RequestBuilder) -> Result<Bytes> {
        self.fetch_with_progress(request, &Progress::default()).await
    }

    async fn fetch_with_progress(&self, request: RequestBuilder, progress: &Progress) -> Result<Bytes> {
        let exchange = async {
            let response = request.send().await?;
            let status = response.status();
            let chunks = response
                .bytes_stream()
                .inspect_ok(|_| [progress, &self.reply_progress].into_iter().for_each(Progress::record_progress));
            Ok::<_, reqwest::Error>((status, Bytes::from(chunks.try_collect::<Vec<_>>().await?.concat())))
        };
        let (status, body) = exchange
            .await
            .map_err(|error| self.create_error(ErrorCode::Unavailable, anyhow::Error::new(error).root_cause()))?;
        if status.is_success() {
            return Ok(body);
        }
        let error: ApiError = self.parse_json(&body)?;
        Err(self.create_error(error.code, error.message))
    }

    async fn fetch_json<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        self.parse_json(&self.fetch_response(request).await?)
    }

    fn parse_json<T: DeserializeOwned>(&self, body: &[u8]) -> Result<T> {
        serde_json::from_slice(body)
            .map_err(|error| self.create_error(ErrorCode::Unavailable, format!("invalid reply: {error}")))
    }

    pub fn create_error(&self, code: ErrorCode, cause: impl std::fmt::Display) -> Error {
        Error::new(code, format!("node {}: {cause}", self.name))
    }
}

#[cfg(test)]
mod tests {
    use pessimist_protocol::pki::{Authority, DEFAULT_CERTIFICATE_LIFETIME, Identity, Role};

    use super::*;
    use crate::peers::PeerPool;

    #[test]
    fn health_check_outlasts_the_timeout_of_the_reference_command() {
        let (directory, authority) = (tempfile::tempdir().unwrap(), Authority::generate_self_signed().unwrap());
        let (identity, addresses) = (Identity::new(Role::Node, "a"), ["localhost:1".to_owned()]);
        let credentials = authority.issue_credentials(
            &directory.path().join("a"),
            &identity,
            &addresses,
            DEFAULT_CERTIFICATE_LIFETIME,
        );
        let peer = PeerPool::new(&credentials.unwrap()).unwrap().get_peer("a", &addresses[0]);
        for timeout_seconds in [1.0, 3600.0, 1e19] {
            let request = peer.build_health_check(
                &HealthCheckRequest { task: Default::default(), run: 1, model_hash: None },
                Some(timeout_seconds),
            );
            assert!(request.build().unwrap().timeout().unwrap().as_secs_f64() > timeout_seconds, "{timeout_seconds}");
        }
    }
}
