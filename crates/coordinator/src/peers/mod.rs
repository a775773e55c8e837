//! The other nodes: their health and clocks, the calls to them, and the choice of a blob's holders among them.
//!
//! This module knows the Raft membership, but no task and no ledger.

mod backlog;
mod calls;
mod clock;
mod health;
mod load;
mod messages;
mod monitor;
mod placement;
mod progress;
mod shards;

use std::collections::HashMap;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use backlog::CopyBacklog;
pub use backlog::wait_until_overdue;
pub use calls::{BlobCopy, SmallUpload};
pub use clock::{CLOCK_TOLERANCE_MS, ClockReading, maintain_cluster_time};
pub use health::{Health, collect_hedged_successes, collect_successes};
pub use load::{NodeLoad, RoundTrips};
pub use messages::*;
pub use monitor::monitor_peers;
use parking_lot::Mutex;
use pessimist_consensus::{Consensus, Member};
use pessimist_ledger::{Node, TaskId};
use pessimist_protocol::pki::Credentials;
use pessimist_protocol::tls::create_http_client_builder;
use pessimist_protocol::wire::NodeHealth;
use progress::Progress;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{Notify, Semaphore};

use crate::CoordinatorConfig;

/// A connection that delivers nothing for this long is dropped. After a partition heals, a new connection works at once,
/// whereas an old one waits for its retransmission timer, which has been doubling.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(8);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// Requests beyond a peer's thread count, which keep its threads busy during a round trip.
const SPARE_SCORING_SLOT_COUNT: usize = 2;
/// A small upload is scored in less than a round trip, so up to this many of them share a slot.
pub const PERMITS_PER_SCORING_SLOT: usize = 64;

/// This node's view of the cluster's members, itself included.
pub struct Peers {
    pool: PeerPool,
    consensus: Consensus,
    own_name: String,
    own_zone: Option<String>,
    is_own_node_shard: bool,
    /// Notified whenever a member refuses this node's certificate. A revoked node cannot learn of its removal otherwise.
    pub refusal_signal: Notify,
}

/// One `Peer` for each node that was ever addressed. They share the HTTP clients.
pub struct PeerPool {
    http: reqwest::Client,
    /// No transfer takes its connections, so a ping needs one round trip and not three.
    ping_http: reqwest::Client,
    /// Keyed by (name, address). Both stay when a node rejoins under a new ID.
    peers: Mutex<HashMap<(String, String), Arc<Peer>>>,
    pub copy_counters: CopyCounters,
}

/// Counts for all peers together.
#[derive(Clone, Default)]
pub struct CopyCounters {
    /// The copies of uploads whose transfer has started.
    pub upload_count: Counter,
    /// Those that were sent as a patch, and then again whole.
    pub missing_base_count: Counter,
}

pub struct Peer {
    pub name: String,
    address: String,
    http: reqwest::Client,
    ping_http: reqwest::Client,
    pub health: Arc<Health>,
    pub last_ping: Mutex<Option<AnsweredPing>>,
    pub round_trips: Mutex<RoundTrips>,
    /// Limits the score requests that this node, as the leader, has open at the peer.
    scoring_slots: Mutex<HashMap<(TaskId, usize), Arc<Semaphore>>>,
    /// 0 until it is known.
    scoring_thread_count: AtomicUsize,
    /// Limits the concurrent copies of uploads. Dozens of connections on a slow link starve each other and the pings.
    copy_permits: Semaphore,
    pub copy_backlog: CopyBacklog,
    copy_counters: CopyCounters,
    /// The progress of all copies to the peer.
    copy_progress: Progress,
    /// The progress of all replies from the peer.
    reply_progress: Progress,
}

/// What a node reported about itself.
pub struct AnsweredPing {
    /// The middle of the round trip.
    pub answered_at: Instant,
    pub health: NodeHealth,
    pub clock: ClockReading,
    pub reachable_names: Vec<String>,
    pub unreachable_names: Vec<String>,
    pub is_shard: bool,
    pub load: NodeLoad,
}

impl PartialEq for Peer {
    fn eq(&self, other: &Self) -> bool {
        (&self.name, &self.address) == (&other.name, &other.address)
    }
}

impl Peer {
    pub fn set_scoring_thread_count(&self, thread_count: usize) {
        self.scoring_thread_count.store(thread_count, Ordering::Relaxed);
    }

    /// Each task has a slot for each of the peer's threads, and the spare ones.
    pub fn get_scoring_slots(&self, task: TaskId) -> Arc<Semaphore> {
        let slot_count = self.scoring_thread_count.load(Ordering::Relaxed) + SPARE_SCORING_SLOT_COUNT;
        let create_slots = || Arc::new(Semaphore::new(slot_count * PERMITS_PER_SCORING_SLOT));
        self.scoring_slots.lock().entry((task, slot_count)).or_insert_with(create_slots).clone()
    }
}

impl Peers {
    pub fn new(config: &CoordinatorConfig, credentials: &Credentials, consensus: Consensus) -> reqwest::Result<Self> {
        Ok(Self {
            pool: PeerPool::new(credentials)?,
            consensus,
            own_name: config.name.clone(),
            own_zone: config.zone.clone(),
            is_own_node_shard: config.shard,
            refusal_signal: Notify::new(),
        })
    }

    pub fn is_own_peer(&self, peer: &Peer) -> bool {
        peer.name == self.own_name
    }

    pub fn is_own_node(&self, node: &Node) -> bool {
        node.name == self.own_name
    }

    pub fn is_own_node_shard(&self) -> bool {
        self.is_own_node_shard
    }
}

impl Deref for Peers {
    type Target = PeerPool;

    fn deref(&self) -> &PeerPool {
        &self.pool
    }
}

impl PeerPool {
    pub fn new(credentials: &Credentials) -> reqwest::Result<Self> {
        Self::from_builder(|| create_http_client_builder(credentials))
    }

    fn from_builder(create_builder: impl Fn() -> reqwest::ClientBuilder) -> reqwest::Result<Self> {
        let create_client = || {
            create_builder()
                .connect_timeout(CONNECTION_TIMEOUT)
                .tcp_user_timeout(CONNECTION_TIMEOUT)
                .tcp_keepalive(KEEPALIVE_INTERVAL)
                .tcp_keepalive_interval(KEEPALIVE_INTERVAL)
                .build()
        };
        Ok(Self {
            http: create_client()?,
            ping_http: create_client()?,
            peers: Mutex::default(),
            copy_counters: CopyCounters::default(),
        })
    }

    pub fn get_peer(&self, name: &str, address: &str) -> Arc<Peer> {
        let create_peer = || Peer {
            name: name.to_owned(),
            address: address.to_owned(),
            http: self.http.clone(),
            ping_http: self.ping_http.clone(),
            health: Arc::default(),
            last_ping: Mutex::default(),
            round_trips: Mutex::default(),
            scoring_slots: Mutex::default(),
            scoring_thread_count: AtomicUsize::new(0),
            copy_permits: Semaphore::new(calls::COPY_PERMIT_COUNT),
            copy_backlog: CopyBacklog::default(),
            copy_counters: self.copy_counters.clone(),
            copy_progress: Progress::default(),
            reply_progress: Progress::default(),
        };
        self.peers
            .lock()
            .entry((name.to_owned(), address.to_owned()))
            .or_insert_with(|| Arc::new(create_peer()))
            .clone()
    }

    pub fn get_member_peer(&self, member: &Member) -> Arc<Peer> {
        self.get_peer(&member.peer.name, &member.peer.api_address)
    }

    pub fn get_node_peer(&self, node: &Node) -> Arc<Peer> {
        self.get_peer(&node.name, &node.address)
    }
}
