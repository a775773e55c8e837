//! Limits what the requests of one key can hold on a node, over all its connections, so that no caller can exhaust what
//! the others need. See journal/decisions/cluster/caller-budgets.md.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::Method;
use axum::response::Response;
use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use pessimist_protocol::pki::{CertificateInfo, Role};
use pessimist_protocol::wire::ErrorCode;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until};

use super::access::get_certificate;
use super::middleware::{DrainingBody, discard_body};
use crate::error::{Error, Result};

/// The size above which a request body counts as large. A poll has about 1 kB.
const MAX_SMALL_BODY_BYTES: usize = 64 << 10;
/// The requests that a key may start without `Limits::request_interval`.
const BURST_REQUEST_COUNT: u32 = 500;

struct Limits {
    /// Requests, from their headers until the connection has taken the whole reply.
    request_count: usize,
    /// Those of them with a large body that is not an upload.
    large_body_count: usize,
    /// Those of them in a `ReadQueue`.
    queued_read_count: usize,
    /// The least mean time between the starts of two requests.
    request_interval: Duration,
}

/// An audit beside the agent has about 20 requests.
const SITE_LIMITS: Limits =
    Limits { request_count: 64, large_body_count: 1, queued_read_count: 2, request_interval: Duration::from_millis(4) };
const ADMINISTRATOR_LIMITS: Limits =
    Limits { request_count: 1024, large_body_count: 4, queued_read_count: 4, request_interval: Duration::ZERO };

tokio::task_local! {
    /// The budget of the request that the current task serves.
    static CURRENT_BUDGET: Arc<KeyBudget>;
}

struct KeyBudget {
    limits: &'static Limits,
    requests: Arc<Semaphore>,
    large_bodies: Arc<Semaphore>,
    queued_reads: Arc<Semaphore>,
    /// When the next request would start without the burst.
    next_start: tokio::sync::Mutex<Instant>,
}

impl KeyBudget {
    fn new(limits: &'static Limits) -> Self {
        let counts = [limits.request_count, limits.large_body_count, limits.queued_read_count];
        let [requests, large_bodies, queued_reads] = counts.map(Semaphore::new).map(Arc::new);
        Self { limits, requests, large_bodies, queued_reads, next_start: Instant::now().into() }
    }

    /// Delays a request instead of refusing it, since a refusal costs the node about as much as a reply.
    async fn pace_request(&self) {
        let (mut next_start, interval) = (self.next_start.lock().await, self.limits.request_interval);
        if *next_start - Instant::now() > interval * BURST_REQUEST_COUNT {
            sleep_until(*next_start - interval * BURST_REQUEST_COUNT).await;
        }
        *next_start = Instant::now().max(*next_start) + interval;
    }
}

/// Clones share the budgets.
#[derive(Clone, Default)]
pub struct KeyBudgets(Arc<Mutex<HashMap<[u8; 32], Arc<KeyBudget>>>>);

impl KeyBudgets {
    /// Returns `None` for a node, whose requests its own queues limit.
    fn get_budget(&self, certificate: &CertificateInfo) -> Option<Arc<KeyBudget>> {
        let limits = match certificate.identity.role {
            Role::Node => return None,
            Role::Operator | Role::Viewer => &ADMINISTRATOR_LIMITS,
            Role::Site | Role::Enrolment | Role::Monitor => &SITE_LIMITS,
        };
        let mut budgets = self.0.lock();
        // The map is pruned instead of growing, so its size follows the number of keys with a request.
        if budgets.len() == budgets.capacity() && !budgets.contains_key(&certificate.key_hash) {
            budgets.retain(|_, budget| Arc::strong_count(budget) > 1);
            let count = budgets.len();
            budgets.reserve(count);
        }
        Some(budgets.entry(certificate.key_hash).or_insert_with(|| KeyBudget::new(limits).into()).clone())
    }

    /// Tells whether the key holds a part of a `ReadQueue`, which other callers share.
    pub fn has_queued_read(&self, certificate: &CertificateInfo) -> bool {
        let budget = self.0.lock().get(&certificate.key_hash).cloned();
        budget.is_some_and(|budget| budget.queued_reads.available_permits() < budget.limits.queued_read_count)
    }
}

/// Waits until the current request's key may have a further read in a `ReadQueue`.
pub async fn acquire_read_slot() -> Option<OwnedSemaphorePermit> {
    CURRENT_BUDGET.try_with(|budget| budget.queued_reads.clone()).ok()?.acquire_owned().await.ok()
}

/// Bytes that keep `guard` until their last reference is dropped.
pub fn attach_guard(bytes: impl AsRef<[u8]> + Send + 'static, guard: impl Send + 'static) -> Bytes {
    struct GuardedBytes<B, G>(B, G);

    impl<B: AsRef<[u8]>, G> AsRef<[u8]> for GuardedBytes<B, G> {
        fn as_ref(&self) -> &[u8] {
            self.0.as_ref()
        }
    }

    Bytes::from_owner(GuardedBytes(bytes, guard))
}

fn create_busy_error(count: usize, subject: &str) -> Error {
    Error::new(ErrorCode::Busy, format!("this key has reached its limit of {count} {subject}; repeat the request"))
}

/// The permit of a large body, which lasts as long as the handler that has parsed it.
#[derive(Default)]
struct BodyAdmission {
    permit: OnceLock<OwnedSemaphorePermit>,
    is_refused: AtomicBool,
}

fn limit_body(body: Body, large_bodies: Arc<Semaphore>, admission: Arc<BodyAdmission>) -> Body {
    let mut byte_count = 0;
    Body::from_stream(DrainingBody::new(body).map(move |chunk| {
        byte_count += chunk.as_ref().map_or(0, Bytes::len);
        if byte_count > MAX_SMALL_BODY_BYTES && admission.permit.get().is_none() {
            let permit = large_bodies.clone().try_acquire_owned();
            admission.is_refused.store(permit.is_err(), Ordering::Relaxed);
            admission.permit.set(permit.map_err(axum::Error::new)?).ok();
        }
        chunk
    }))
}

pub async fn enforce_budget<F: Future<Output = Response>>(
    budgets: &KeyBudgets,
    request: Request,
    serve_request: impl FnOnce(Request) -> F,
) -> Result<Response> {
    let (parts, mut body) = request.into_parts();
    let Some(budget) = budgets.get_budget(&get_certificate(&parts)) else {
        return Ok(serve_request(Request::from_parts(parts, body)).await);
    };
    let Ok(request_permit) = budget.requests.clone().try_acquire_owned() else {
        discard_body(body);
        return Err(create_busy_error(budget.limits.request_count, "requests in progress"));
    };
    budget.pace_request().await;
    // An upload is streamed, and `PartialUploads` limits those of a site.
    let segments: Vec<_> = parts.uri.path().splitn(7, '/').collect();
    let is_upload = parts.method == Method::PUT && matches!(segments[..], ["", "v1", "sites", _, "uploads", _]);
    let (admission, is_site) = (Arc::<BodyAdmission>::default(), get_certificate(&parts).identity.role == Role::Site);
    if !(body.is_end_stream() || is_upload && is_site) {
        body = limit_body(body, budget.large_bodies.clone(), admission.clone());
    }
    let response = CURRENT_BUDGET.scope(budget.clone(), serve_request(Request::from_parts(parts, body))).await;
    if admission.is_refused.load(Ordering::Relaxed) {
        let subject = format!("bodies of over {MAX_SMALL_BODY_BYTES} bytes in progress");
        return Err(create_busy_error(budget.limits.large_body_count, &subject));
    }
    // Every reply is complete in memory, so this neither waits nor copies.
    let (parts, body) = response.into_parts();
    let bytes = axum::body::to_bytes(body, usize::MAX).await.map_err(std::io::Error::other)?;
    Ok(Response::from_parts(parts, attach_guard(bytes, (request_permit, budget)).into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_sites_requests_beyond_the_burst_are_paced() {
        for (limits, request_count, expected_ms) in
            [(&SITE_LIMITS, 501, 0), (&SITE_LIMITS, 1501, 4000), (&ADMINISTRATOR_LIMITS, 1501, 0)]
        {
            let (budget, start) = (KeyBudget::new(limits), Instant::now());
            futures::future::join_all((0..request_count).map(|_| budget.pace_request())).await;
            assert_eq!(start.elapsed().as_millis(), expected_ms, "{request_count} requests");
        }
    }
}
