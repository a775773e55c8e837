//! The HTTP client. Every call is safe to repeat, so it is retried against each node until one answers.

mod calls;
mod diagnosis;
mod exchange;
mod multiplexing;
mod prefetch;
mod proxy;
mod shared_link;
mod staging;
mod tasks;
mod transfer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU32;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use reqwest::{Method, RequestBuilder, Url};
use tokio::sync::broadcast;
use tokio::time::Instant;

use self::multiplexing::MultiplexedConnection;
use crate::pki::{Credentials, PkiError};
use crate::tls::create_http_client_builder;
use crate::wire::{ApiError, ErrorCode, TaskQuery};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// How long a node that failed is tried last. Afterwards its clients return, which restores the balance of load.
const DEMOTION_DURATION: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// The URL of a proxy that supports CONNECT: `http://[user:password@]host:port`.
    pub proxy: Option<String>,
    /// How long a call keeps retrying after its first failure. It never interrupts a transfer.
    pub retry_timeout: Duration,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self { proxy: None, retry_timeout: Duration::from_secs(30) }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// A final answer.
    #[error(transparent)]
    Refused(#[from] ApiError),
    /// No node answered. Holds the last failure at each address.
    #[error("no replica answered{}", format_causes(.0))]
    Unavailable(BTreeMap<String, FailureCause>),
    /// Like `Unavailable`, but every address will fail again until a person acts.
    #[error("no replica answered{}", format_causes(.0))]
    Misconfigured(BTreeMap<String, FailureCause>),
    #[error("{0}")]
    Configuration(String),
    #[error(transparent)]
    Credentials(#[from] PkiError),
}

/// The last failure of a call at one address.
#[derive(Debug)]
pub struct FailureCause {
    message: String,
    /// The node has answered, but with a wrong copy of the requested file, or with none.
    is_invalid_blob: bool,
}

fn format_causes(causes: &BTreeMap<String, FailureCause>) -> String {
    causes.iter().map(|(address, cause)| format!("\n  {address}: {}", cause.message)).collect()
}

impl ClientError {
    pub fn get_code(&self) -> Option<ErrorCode> {
        if let Self::Refused(error) = self { Some(error.code) } else { None }
    }
}

/// How one attempt against one node failed.
enum Failure {
    Refused(ApiError),
    /// Another node, or a later attempt, may succeed.
    Transient(String),
    /// Like `Transient`, but the node has answered with a wrong copy of the requested file, or with none.
    InvalidBlob(String),
    /// The node is serving other clients, so the retry timeout starts again. It asks for this pause.
    Busy(String, Duration),
    /// This node will fail again until a person acts, as with an expired certificate.
    Persistent(String),
}

/// Clones share their connections and their knowledge of failed nodes.
#[derive(Clone)]
pub struct Client {
    credentials: Credentials,
    /// Each is created when it is first used.
    http: Arc<Mutex<Option<reqwest::Client>>>,
    /// One for each address, so that dropping it closes that connection.
    multiplexed_http: Arc<Mutex<BTreeMap<String, MultiplexedConnection>>>,
    proxy_url: Option<Url>,
    retry_timeout: Duration,
    login_refusal: Arc<Mutex<Option<proxy::LoginRefusal>>>,
    failed_at: Arc<Mutex<BTreeMap<String, Instant>>>,
    /// When each node was last abandoned for a stalled request, unless it has answered a ping since.
    stalled_at: Arc<Mutex<BTreeMap<String, Instant>>>,
    /// The address of each node that is abandoned for a stalled request.
    stall_events: broadcast::Sender<String>,
    /// From the last poll, like `shard_addresses`.
    active_site_count: Arc<AtomicU32>,
    shard_addresses: Arc<Mutex<Vec<String>>>,
    patch_bases: Arc<Mutex<transfer::PatchBases>>,
    shared_link: Option<Arc<shared_link::SharedLink>>,
    pinned_address: Option<String>,
    /// See `begin_change`.
    revision: Option<String>,
    task: TaskQuery,
}

impl Client {
    pub fn new(credentials: Credentials, options: ClientOptions) -> Result<Self, ClientError> {
        if credentials.get_replica_addresses().is_empty() {
            return Err(ClientError::Configuration("`addresses` in replicas.toml is empty; list the replicas".into()));
        }
        let proxy_url = options.proxy.as_deref().map(proxy::parse_proxy_url).transpose()?;
        Ok(Self {
            http: Arc::default(),
            multiplexed_http: Arc::default(),
            credentials,
            proxy_url,
            retry_timeout: options.retry_timeout,
            failed_at: Arc::default(),
            stalled_at: Arc::default(),
            stall_events: broadcast::Sender::new(4),
            login_refusal: Arc::default(),
            active_site_count: Arc::default(),
            shard_addresses: Arc::default(),
            patch_bases: Arc::default(),
            shared_link: None,
            pinned_address: None,
            revision: None,
            task: TaskQuery::default(),
        })
    }

    /// Makes every later request open a new connection.
    pub fn discard_connections(&self) {
        self.http.lock().expect("lock is not poisoned").take();
        self.lock_connections().clear();
    }

    fn build_request(&self, method: Method, address: &str, path: &str) -> RequestBuilder {
        if !self.is_multiplexed() {
            return self.build_separate_request(method, address, path);
        }
        self.get_multiplexed_http(address).request(method, format!("https://{address}{path}")).query(&self.task)
    }

    /// The request shares its connection with no concurrent one.
    fn build_separate_request(&self, method: Method, address: &str, path: &str) -> RequestBuilder {
        let mut http = self.http.lock().expect("lock is not poisoned");
        let http = http.get_or_insert_with(|| self.build_http_client(create_http_client_builder(&self.credentials)));
        http.request(method, format!("https://{address}{path}")).query(&self.task)
    }

    fn build_http_client(&self, builder: reqwest::ClientBuilder) -> reqwest::Client {
        let mut builder = builder.connect_timeout(CONNECT_TIMEOUT).redirect(reqwest::redirect::Policy::none());
        if let Some(url) = &self.proxy_url {
            builder = builder.proxy(reqwest::Proxy::all(url.clone()).expect("an HTTP URL is a valid proxy"));
        }
        builder.build().expect("the TLS configuration is valid")
    }

    pub fn get_credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// Returns a client whose calls apply to the task `name`, or without one to the default.
    pub fn select_task(&self, name: Option<&str>) -> Self {
        Self { task: TaskQuery { task: name.map(str::to_owned) }, ..self.clone() }
    }

    pub fn get_selected_task(&self) -> Option<&str> {
        self.task.task.as_deref()
    }

    /// Returns a client that asks only the node at `address`, and does not retry.
    pub fn pin_address(&self, address: &str) -> Self {
        Self { retry_timeout: Duration::ZERO, ..self.pin_address_with_retries(address) }
    }

    /// Returns a client that asks only the node at `address`, until `retry_timeout` has passed.
    pub fn pin_address_with_retries(&self, address: &str) -> Self {
        Self { pinned_address: Some(address.to_owned()), ..self.clone() }
    }

    /// Nodes that have not failed lately come first, and among them shards, in an order that spreads clients evenly
    /// (rendezvous hashing).
    fn rank_addresses(&self) -> Vec<String> {
        let name = self.credentials.get_identity().name;
        let mut addresses = self.credentials.get_replica_addresses();
        let mut failed_at = self.lock_failure_times();
        // In a large fleet, `probe_demoted_nodes` ends a demotion.
        failed_at.retain(|_, time| self.is_multiplexed() || time.elapsed() < DEMOTION_DURATION);
        let shard_addresses = self.shard_addresses.lock().expect("lock is not poisoned");
        addresses.sort_by_cached_key(|address| {
            let weight = *blake3::hash(format!("{name}@{address}").as_bytes()).as_bytes();
            (failed_at.get(address).copied(), !shard_addresses.contains(address), weight)
        });
        addresses
    }

    fn lock_failure_times(&self) -> MutexGuard<'_, BTreeMap<String, Instant>> {
        self.failed_at.lock().expect("lock is not poisoned")
    }

    fn demote_node(&self, address: &str) {
        self.lock_failure_times().insert(address.to_owned(), Instant::now());
    }

    /// Runs `attempt` against the best-ranked node until it succeeds, is refused, or the retry timeout has passed.
    async fn run_with_failover<T, F>(&self, mut attempt: impl FnMut(String) -> F) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let mut causes = BTreeMap::new();
        let mut first_failure_time = None;
        let mut backoff = MIN_BACKOFF;
        loop {
            let (mut may_recover, mut retry_after) = (false, None);
            let mut tried = BTreeSet::new();
            // The pings of one attempt can demote other nodes.
            let list_addresses =
                || self.pinned_address.clone().map_or_else(|| self.rank_addresses(), |pinned| vec![pinned]);
            while let Some(address) = list_addresses().into_iter().find(|address| tried.insert(address.clone())) {
                let start = Instant::now();
                let result = attempt(address.clone()).await;
                let is_invalid_blob = matches!(result, Err(Failure::InvalidBlob(_)));
                let cause = match result {
                    Ok(value) => {
                        // The reply itself can have demoted the node.
                        self.lock_failure_times().retain(|other, time| *other != address || *time > start);
                        self.close_spare_connections();
                        return Ok(value);
                    }
                    Err(Failure::Refused(error)) => return Err(error.into()),
                    Err(Failure::Persistent(cause)) => cause,
                    Err(Failure::Busy(cause, pause)) => {
                        (may_recover, retry_after) = (true, retry_after.max(Some(pause)));
                        // In a large fleet the other nodes are as busy, and a handshake would add to that.
                        if self.is_multiplexed() {
                            break;
                        }
                        cause
                    }
                    Err(Failure::Transient(cause) | Failure::InvalidBlob(cause)) => {
                        may_recover = true;
                        cause
                    }
                };
                tracing::debug!(address, cause, "request failed");
                self.forget_old_failures(&address, start);
                self.demote_node(&address);
                causes.insert(address, FailureCause { message: cause, is_invalid_blob });
            }
            if !may_recover {
                return Err(ClientError::Misconfigured(causes));
            }
            if retry_after.is_some() {
                first_failure_time = None;
            } else if first_failure_time.get_or_insert_with(Instant::now).elapsed() >= self.retry_timeout {
                return Err(ClientError::Unavailable(causes));
            }
            let pause = backoff.max(2 * retry_after.unwrap_or_default());
            tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
            backoff = MAX_BACKOFF.min(backoff * 2);
        }
    }
}
