//! One request to one node, with stall detection.
//!
//! No fixed timeout suits both a paused replica and a 1 Mbit/s link. So a request that is idle for a moment starts
//! pings, and is abandoned only when another node answers several pings and this node none. A slow link delays all
//! pings alike, and a busy node still answers its own. See journal/decisions/cluster/client-failover.md.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream;
use reqwest::header::RETRY_AFTER;
use reqwest::{Method, RequestBuilder, Response};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::diagnosis::diagnose_error;
use super::{Client, Failure};
use crate::compression::decompress_reply;
use crate::pki::Role;
use crate::wire::{AVOID_HEADER, ApiError, ErrorCode};

const PING_PATH: &str = "/v1/ping";
/// The idle time of a request after which the client pings its node.
const PING_DELAY: Duration = Duration::from_secs(1);
/// Replaces `PING_DELAY` for a request that has only just started, since a needless failover costs it little.
const MIN_PING_DELAY: Duration = Duration::from_millis(400);
/// The number of pings that another node must answer for a failover. A ping on a new connection takes three round
/// trips, so the series must take longer even on an open connection.
const PING_SERIES_LENGTH: usize = 5;
/// The most other nodes that are pinged at a time.
const MAX_COMPARED_NODE_COUNT: usize = 2;
/// In a large fleet, the delay before the pings to a further node, which usually saves that handshake.
const FURTHER_NODE_DELAY: Duration = Duration::from_secs(1);
/// The idle timeout of a request to a node that answers pings. An administrator's call can take minutes.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// Replaces `IDLE_TIMEOUT` for a site, which makes no long call. With the longest poll, a stall is noticed within 30 s.
const SITE_IDLE_TIMEOUT: Duration = Duration::from_secs(18);

#[derive(Clone, Copy, PartialEq)]
struct IdlePeriod {
    start: Instant,
    /// How long buffered bytes may need to reach the node. It extends the idle timeout, but does not delay pings.
    drain_time: Duration,
}

/// Tracks the time from which a request counts as idle.
#[derive(Clone)]
pub(super) struct Activity(Arc<Mutex<IdlePeriod>>);

impl Activity {
    /// `expected_wait` is the time for which the node holds a long poll.
    pub(super) fn new(expected_wait: Duration) -> Self {
        Self(Arc::new(Mutex::new(IdlePeriod { start: Instant::now() + expected_wait, drain_time: Duration::ZERO })))
    }

    pub(super) fn record_progress(&self, drain_time: Duration) {
        *self.0.lock().expect("lock is not poisoned") = IdlePeriod { start: Instant::now(), drain_time };
    }

    fn get_idle_period(&self) -> IdlePeriod {
        *self.0.lock().expect("lock is not poisoned")
    }
}

impl Client {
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
            self.find_shared_link(address).inspect(|link| link.record_reply(address));
            self.record_connection_reply(address);
            if !response.status().is_success() {
                return Ok(Err(read_error(response).await));
            }
            if response.headers().contains_key(AVOID_HEADER) {
                self.demote_node(address);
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
            () = self.wait_for_stall_event(address), if self.is_multiplexed() || activity.get_idle_period().start > Instant::now() => {
                Err(Failure::Transient("another request to this replica got no reply".into()))
            }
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
        let json = decompress_reply(self.fetch_bytes(address, request, activity).await?);
        json.and_then(|json| Ok(serde_json::from_slice(&json)?)).map_err(|error| {
            Failure::Persistent(format!(
                "cannot decode the reply ({error}); install the replicas' version of pessimist"
            ))
        })
    }

    pub(super) fn get_idle_deadline(&self, activity: &Activity) -> Instant {
        let IdlePeriod { start, drain_time } = activity.get_idle_period();
        start
            + drain_time
            + if self.credentials.get_identity().role == Role::Site { SITE_IDLE_TIMEOUT } else { IDLE_TIMEOUT }
    }

    /// A long poll is expected to be idle, so it learns of an unreachable node sooner from the other requests.
    /// So does any request on a connection that they share.
    async fn wait_for_stall_event(&self, address: &str) {
        let mut events = self.stall_events.subscribe();
        while events.recv().await.as_deref() != Ok(address) {}
    }

    async fn wait_for_stall(&self, address: &str, activity: &Activity) -> String {
        let start = activity.get_idle_period().start;
        loop {
            let idle_period = activity.get_idle_period();
            let ping_delay = (start.elapsed() + idle_period.drain_time).clamp(MIN_PING_DELAY, PING_DELAY);
            let ping_delay = ping_delay.max(self.compute_fleet_ping_delay(start.elapsed()));
            sleep_until(idle_period.start.max(Instant::now()) + ping_delay).await;
            if activity.get_idle_period() != idle_period {
                continue;
            }
            let has_timed_out = tokio::select! {
                biased;
                () = sleep_until(self.get_idle_deadline(activity)) => true,
                // Each ping needs a handshake, and those of many sites would saturate their common link.
                () = std::future::ready(()), if self.has_replied_to_host(address, ping_delay) => continue,
                is_alive = self.check_node(address, ping_delay) => if is_alive { continue } else { false },
            };
            if activity.get_idle_period() != idle_period {
                continue;
            }
            self.stalled_at.lock().expect("lock is not poisoned").insert(address.to_owned(), Instant::now());
            // Unlike a separate connection, a shared one outlives its abandoned request.
            self.lock_connections().remove(address);
            self.stall_events.send(address.to_owned()).ok();
            let seconds = idle_period.start.elapsed().as_secs_f64();
            if has_timed_out {
                // A proxy or firewall that discards one connection's data usually does so for the idle ones too.
                tracing::warn!(address, "no reply for {seconds:.0} s; opening new connections");
                self.discard_connections();
            }
            return format!(
                "no reply for {seconds:.1} s after the request; the replica is paused, overloaded or cut off"
            );
        }
    }

    /// Returns false if the node at `address` is silent while another one answers.
    async fn check_node(&self, address: &str, ping_delay: Duration) -> bool {
        self.wait_for_connection_silence(address, ping_delay).await;
        let head_start =
            self.scale_head_start(if self.is_multiplexed() { ping_delay.max(PING_DELAY) } else { ping_delay } / 2);
        let ping_separately = async {
            // On a slow link, the ping on a shared connection can wait behind an upload.
            if self.is_multiplexed() {
                sleep(head_start).await;
            }
            self.send_ping_request(address, self.build_separate_request(Method::GET, address, PING_PATH)).await
        };
        tokio::select! {
            biased;
            true = self.send_ping(address), if self.is_multiplexed() => true,
            true = ping_separately => true,
            () = self.wait_for_other_node(address, head_start) => false,
        }
    }

    fn has_replied_to_host(&self, address: &str, duration: Duration) -> bool {
        self.find_shared_link(address).is_some_and(|link| link.has_replied_within(address, duration))
    }

    /// When more than a minority has stalled lately, the cause is more likely overload, which a failover would add to.
    fn scale_head_start(&self, head_start: Duration) -> Duration {
        let minority_size = self.credentials.get_replica_addresses().len().saturating_sub(1) / 2;
        head_start * (1 << self.count_recent_stalls().saturating_sub(minority_size).min(4))
    }

    fn count_recent_stalls(&self) -> usize {
        let mut stalled_at = self.stalled_at.lock().expect("lock is not poisoned");
        stalled_at.retain(|_, time| time.elapsed() < super::DEMOTION_DURATION);
        stalled_at.len()
    }

    /// Returns once another node has answered a series of pings. If none does, failing over gains nothing, so this
    /// keeps pinging until the connect timeout.
    async fn wait_for_other_node(&self, address: &str, head_start: Duration) {
        sleep(head_start).await;
        let deadline = Instant::now() + super::CONNECT_TIMEOUT;
        while timeout_at(deadline, self.compare_other_nodes(address)).await == Ok(false) && Instant::now() < deadline {
            sleep(PING_DELAY).await;
        }
    }

    /// Returns true once a node other than `address` has answered a series of pings. Nodes that rank before it and
    /// have answered none are demoted, so that the failover does not wait for a second unreachable node.
    async fn compare_other_nodes(&self, address: &str) -> bool {
        self.forget_old_failures(address, Instant::now());
        let others = self.rank_addresses().into_iter().filter(|other| other != address);
        let others = &Vec::from_iter(others.map(|other| (other, AtomicBool::new(false))));
        let send_pings = |index: usize| async move {
            let (other, has_answered) = &others[index];
            if index > 0 && self.is_multiplexed() {
                sleep(FURTHER_NODE_DELAY).await;
            }
            for _ in 0..PING_SERIES_LENGTH {
                self.send_ping(other).await.then(|| has_answered.store(true, Ordering::Relaxed))?;
            }
            Some(index)
        };
        let series = stream::iter(0..others.len()).map(send_pings).buffer_unordered(MAX_COMPARED_NODE_COUNT);
        let Some(index) = series.filter_map(std::future::ready).next().await else { return false };
        for (other, _) in others[..index].iter().filter(|(_, has_answered)| !has_answered.load(Ordering::Relaxed)) {
            self.demote_node(other);
        }
        true
    }

    pub(super) async fn send_ping(&self, address: &str) -> bool {
        self.send_ping_request(address, self.build_request(Method::GET, address, PING_PATH)).await
    }

    async fn send_ping_request(&self, address: &str, request: RequestBuilder) -> bool {
        if self.check_login_backoff().is_err() {
            return false;
        }
        let Err(error) = request.send().await else {
            self.record_connection_reply(address);
            self.stalled_at.lock().expect("lock is not poisoned").remove(address);
            return true;
        };
        // A ping's refused login starts the backoff too.
        diagnose_error(error, self, address).await;
        false
    }
}

async fn read_error(response: Response) -> Failure {
    let status = response.status();
    let retry_seconds = response.headers().get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse::<u8>().ok());
    let body = match response.bytes().await {
        Ok(body) => body,
        Err(_) => return Failure::Transient(format!("the connection closed during an HTTP {status} reply")),
    };
    let error = serde_json::from_slice(&body).unwrap_or_else(|_| {
        let code = if status.is_server_error() { ErrorCode::Internal } else { ErrorCode::InvalidRequest };
        ApiError::new(code, format!("HTTP {status} {}", String::from_utf8_lossy(&body)))
    });
    match error.code {
        ErrorCode::Busy => Failure::Busy(error.message, Duration::from_secs(retry_seconds.unwrap_or(0).into())),
        _ if error.missing_blob.is_some() => Failure::InvalidBlob(error.message),
        code if code.is_retryable() => Failure::Transient(error.message),
        _ => Failure::Refused(error),
    }
}
