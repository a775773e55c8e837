//! The client side of the node-to-node routes in `api::internal`.

use std::time::Duration;

use bytes::Bytes;
use pessimist_ledger::{Hash, NodeId};
use pessimist_protocol::wire::{ApiError, ErrorCode, NodeHealth};
use reqwest::{Body, Method, RequestBuilder, StatusCode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{ClockReading, Peer};
use crate::blob::BlobKey;
use crate::driver::{HealthCheckRequest, InstalledCheck};
use crate::error::{Error, Result};
use crate::heartbeats::Heartbeat;
use crate::scoring::{ScoreOutcome, ScoreRequest};

/// Hedging bypasses a slow node much sooner. These timeouts only end a request that has no alternative.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);
const WORK_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Debug, Serialize, Deserialize)]
pub struct PingQuery {
    /// Older heartbeats are omitted from the reply.
    pub max_age_ms: u64,
    /// From the previous reply, whose heartbeats are omitted too.
    pub heartbeat_cursor: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PingReply {
    pub health: NodeHealth,
    pub heartbeats: Vec<Heartbeat>,
    pub heartbeat_cursor: Option<u64>,
    pub scoring_thread_count: usize,
    pub clock: Option<ClockReading>,
    /// The nodes to which this one can relay a copy.
    #[serde(default)]
    pub reachable_names: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CopyQuery {
    pub size_bytes: u64,
    /// The name of another node that is to store the copy.
    pub relay_to: Option<String>,
}

/// Confirms a durable copy.
#[derive(Debug, Serialize, Deserialize)]
pub struct CopyReply {
    pub node_id: NodeId,
}

impl Peer {
    pub async fn send_ping(&self, query: PingQuery, timeout: Duration) -> Result<PingReply> {
        self.fetch_json(self.build_request(Method::GET, "ping", timeout).query(&query)).await
    }

    /// Stores a durable copy, and returns the current ID of the node that holds it.
    pub async fn send_copy(&self, key: BlobKey, query: CopyQuery, body: Body) -> Result<NodeId> {
        let request = self.build_request(Method::PUT, "blob", TRANSFER_TIMEOUT).query(&key).query(&query).body(body);
        Ok(self.fetch_json::<CopyReply>(request).await?.node_id)
    }

    /// Makes the node verify its copy, or fetch one if it has none, and returns the node's current ID.
    pub async fn ensure_copy(&self, key: BlobKey) -> Result<NodeId> {
        let request = self.build_request(Method::POST, "blob", TRANSFER_TIMEOUT).query(&key);
        Ok(self.fetch_json::<CopyReply>(request).await?.node_id)
    }

    /// Returns the node's copy, which the caller must check against the hash.
    pub async fn download_blob(&self, key: BlobKey) -> Result<Bytes> {
        Ok(self.fetch_response(self.build_request(Method::GET, "blob", TRANSFER_TIMEOUT).query(&key)).await?.1)
    }

    /// Makes the node verify and repair its version blobs, and returns those that it could not get.
    pub async fn synchronize_versions(&self) -> Result<Vec<Hash>> {
        self.fetch_json(self.build_request(Method::POST, "synchronize", WORK_TIMEOUT)).await
    }

    pub async fn request_scores(&self, request: &ScoreRequest) -> Result<ScoreOutcome> {
        match self.fetch_response(self.build_request(Method::POST, "scores", WORK_TIMEOUT).json(request)).await? {
            (StatusCode::OK, scores) => Ok(Ok(scores)),
            (_, rejection) => self.parse_json(&rejection).map(Err),
        }
    }

    /// Returns the text of the node's task.toml, if it can read one.
    pub async fn fetch_installed_task(&self, timeout: Duration) -> Result<Option<String>> {
        self.fetch_json(self.build_request(Method::GET, "task", timeout)).await
    }

    /// Returns the node's files for the reference command of `run`, if it has that command.
    pub async fn fetch_installed_check(&self, run: u64) -> Result<Option<InstalledCheck>> {
        self.fetch_json(self.build_request(Method::GET, &format!("check/{run}"), WORK_TIMEOUT)).await
    }

    /// Returns the score that the node's own reference check gives.
    pub async fn request_health_check(&self, request: &HealthCheckRequest) -> Result<f64> {
        self.fetch_json(self.build_request(Method::POST, "trial", WORK_TIMEOUT).json(request)).await
    }

    fn build_request(&self, method: Method, route: &str, timeout: Duration) -> RequestBuilder {
        self.http.request(method, format!("https://{}/v1/internal/{route}", self.address)).timeout(timeout)
    }

    async fn fetch_response(&self, request: RequestBuilder) -> Result<(StatusCode, Bytes)> {
        let exchange = async {
            let response = request.send().await?;
            Ok::<_, reqwest::Error>((response.status(), response.bytes().await?))
        };
        let (status, body) = exchange
            .await
            .map_err(|error| self.create_error(ErrorCode::Unavailable, anyhow::Error::new(error).root_cause()))?;
        if status.is_success() {
            return Ok((status, body));
        }
        let error: ApiError = self.parse_json(&body)?;
        Err(self.create_error(error.code, error.message))
    }

    async fn fetch_json<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        self.parse_json(&self.fetch_response(request).await?.1)
    }

    fn parse_json<T: DeserializeOwned>(&self, body: &[u8]) -> Result<T> {
        serde_json::from_slice(body)
            .map_err(|error| self.create_error(ErrorCode::Unavailable, format!("invalid reply: {error}")))
    }

    pub fn create_error(&self, code: ErrorCode, cause: impl std::fmt::Display) -> Error {
        Error::new(code, format!("node {}: {cause}", self.name))
    }
}
