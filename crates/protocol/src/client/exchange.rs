//! One request to one node, with stall detection.
//!
//! No fixed timeout suits both a paused replica and a 1 Mbit/s link. So a request that is silent for a second starts
//! pings, and is abandoned only when another node answers several pings and this node none. A slow link delays all
//! pings alike, and a busy node still answers its own. See journal/client-failover.md.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, FuturesUnordered};
use reqwest::{Method, RequestBuilder, Response};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::diagnosis::diagnose_error;
use super::{Client, Failure};
use crate::pki::Role;
use crate::wire::{ApiError, ErrorCode};

const SILENCE_BEFORE_PING: Duration = Duration::from_secs(1);
const PING_HEAD_START: Duration = Duration::from_millis(500);
/// A ping on a new connection takes three round trips, so the series must take longer even on an open connection.
const PING_SERIES_LENGTH: usize = 5;
const MAX_COMPARED_NODE_COUNT: usize = 2;
/// Bounds a request to a node that answers pings but never finishes it. An operator's call can take minutes.
const MAX_SILENCE: Duration = Duration::from_secs(600);
/// A site makes no long call. With the longest poll, a stalled connection is noticed within 30 s.
const MAX_SITE_SILENCE: Duration = Duration::from_secs(18);

#[derive(Clone, Copy, PartialEq)]
struct Silence {
    start: Instant,
    /// How long buffered bytes may need to reach the node. It extends the silence timeout, but does not delay pings.
    drain_time: Duration,
}

/// Tracks the time from which a request counts as silent.
#[derive(Clone)]
pub(super) struct Activity(Arc<Mutex<Silence>>);

impl Activity {
    /// `expected_wait` is the time for which the node holds a long poll.
    pub(super) fn new(expected_wait: Duration) -> Self {
        Self(Arc::new(Mutex::new(Silence { start: Instant::now() + expected_wait, drain_time: Duration::ZERO })))
    }

    pub(super) fn record_progress(&self, drain_time: Duration) {
        *self.0.lock().expect("lock is not poisoned") = Silence { start: Instant::now(), drain_time };
    }

    fn get_silence(&self) -> Silence {
        *self.0.lock().expect("lock is not poisoned")
    }
}

impl Client {
    pub(super) fn build_request(&self, method: Method, address: &str, path: &str) -> RequestBuilder {
        self.http.lock().expect("lock is not poisoned").request(method, format!("https://{address}{path}"))
    }

    /// Passes each chunk of a successful response to `receive_chunk`.
    pub(super) async fn stream_response(
        &self,
        address: &str,
        request: RequestBuilder,
        activity: &Activity,
        mut receive_chunk: impl FnMut(Bytes),
    ) -> Result<(), Failure> {
        self.check_login_backoff()?;
        let exchange = async {
            let mut response = request.send().await?;
            activity.record_progress(Duration::ZERO);
            self.reset_login_backoff();
            if !response.status().is_success() {
                return Ok(Err(read_error(response).await));
            }
            while let Some(chunk) = response.chunk().await? {
                activity.record_progress(Duration::ZERO);
                receive_chunk(chunk);
            }
            Ok(Ok(()))
        };
        tokio::select! {
            biased;
            result = exchange => match result {
                Ok(reply) => reply,
                Err(error) => Err(diagnose_error(error, self, address).await),
            },
            cause = self.wait_for_stall(address, activity) => Err(Failure::Transient(cause)),
        }
    }

    pub(super) async fn fetch_bytes(
        &self,
        address: &str,
        request: RequestBuilder,
        activity: &Activity,
    ) -> Result<Vec<u8>, Failure> {
        let mut body = Vec::new();
        self.stream_response(address, request, activity, |chunk| body.extend_from_slice(&chunk)).await?;
        Ok(body)
    }

    pub(super) async fn fetch_json<T: DeserializeOwned>(
        &self,
        address: &str,
        request: RequestBuilder,
        activity: &Activity,
    ) -> Result<T, Failure> {
        serde_json::from_slice(&self.fetch_bytes(address, request, activity).await?).map_err(|error| {
            Failure::Persistent(format!(
                "cannot decode the reply ({error}); install the replicas' version of pessimist"
            ))
        })
    }

    pub(super) fn get_silence_deadline(&self, activity: &Activity) -> Instant {
        let Silence { start, drain_time } = activity.get_silence();
        start
            + drain_time
            + if self.credentials.get_identity().role == Role::Site { MAX_SITE_SILENCE } else { MAX_SILENCE }
    }

    async fn wait_for_stall(&self, address: &str, activity: &Activity) -> String {
        loop {
            let silence = activity.get_silence();
            sleep_until(silence.start.max(Instant::now()) + SILENCE_BEFORE_PING).await;
            if activity.get_silence() != silence {
                continue;
            }
            let has_timed_out = tokio::select! {
                biased;
                () = sleep_until(self.get_silence_deadline(activity)) => true,
                true = self.send_ping(address) => continue,
                () = self.wait_for_other_node(address) => false,
            };
            if activity.get_silence() != silence {
                continue;
            }
            let seconds = silence.start.elapsed().as_secs_f64();
            if has_timed_out {
                // A proxy or firewall that discards one connection's data usually does so for the idle ones too.
                tracing::warn!(address, "no reply for {seconds:.0} s; opening new connections");
                self.discard_connections();
            }
            return format!("no reply for {seconds:.1} s; the replica is paused, overloaded or cut off");
        }
    }

    /// Returns once another node has answered a series of pings. If none does, failing over gains nothing, so this
    /// keeps pinging until the connect timeout.
    async fn wait_for_other_node(&self, address: &str) {
        // When several nodes have failed lately, the cause is more likely overload, which a failover would add to.
        let failed_node_count = self.failed_at.lock().expect("lock is not poisoned").len();
        sleep(PING_HEAD_START * (1 << failed_node_count.min(4))).await;
        let deadline = Instant::now() + super::CONNECT_TIMEOUT;
        let mut others = self.rank_addresses();
        others.retain(|other| other != address);
        let compared_count = others.len().min(MAX_COMPARED_NODE_COUNT);
        loop {
            let send_pings = |other| stream::iter(0..PING_SERIES_LENGTH).all(move |_| self.send_ping(other));
            let series: FuturesUnordered<_> =
                others[..compared_count].iter().map(|other| send_pings(other.as_str())).collect();
            if timeout_at(deadline, series.any(std::future::ready)).await != Ok(false) || Instant::now() >= deadline {
                return;
            }
            others.rotate_left(compared_count);
            sleep(SILENCE_BEFORE_PING).await;
        }
    }

    async fn send_ping(&self, address: &str) -> bool {
        if self.check_login_backoff().is_err() {
            return false;
        }
        let Err(error) = self.build_request(Method::GET, address, "/v1/ping").send().await else { return true };
        // A ping's refused login starts the backoff too.
        diagnose_error(error, self, address).await;
        false
    }
}

async fn read_error(response: Response) -> Failure {
    let status = response.status();
    let body = match response.bytes().await {
        Ok(body) => body,
        Err(_) => return Failure::Transient(format!("the connection closed during an HTTP {status} reply")),
    };
    let error = serde_json::from_slice(&body).unwrap_or_else(|_| {
        let code = if status.is_server_error() { ErrorCode::Internal } else { ErrorCode::InvalidRequest };
        ApiError::new(code, format!("HTTP {status} {}", String::from_utf8_lossy(&body)))
    });
    if error.code.is_retryable() { Failure::Transient(error.message) } else { Failure::Refused(error) }
}
