//! The state of a node and of each task on it, and their access to the ledger.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Deref;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use pessimist_consensus::Consensus;
use pessimist_ledger::{Command, FORMAT_VERSION, NodeId, Queries, Response, StoreResult, TaskId, Version};
use pessimist_protocol::pki::{Authority, Credentials};
use pessimist_protocol::wire::{DriverPhase, ErrorCode};
use pessimist_types::{Hash, SiteId};
use tokio::sync::watch;

use crate::CoordinatorConfig;
use crate::api::{Admission, SiteTurns};
use crate::blob::{BlobStore, BufferPool, PartialUploads};
use crate::cache::RecentCache;
use crate::error::{Error, Result};
use crate::heartbeats::Heartbeats;
use crate::ingest::IngestBatchers;
use crate::ledger_reader::{LedgerReader, TaskLedger, wait_for_change};
use crate::metrics::Metrics;
use crate::peers::{NodeLoad, Peers};
use crate::refusal::find_refusal;
use crate::replicator::BlobReplicator;
use crate::run_context::{Reference, RunContext};
use crate::scoring::{Scorer, ScoringPool};

/// Memory for uploads that are being validated and copied: 4 of 20 MB, each of which keeps two disks busy.
const INGEST_BUDGET_BYTES: u32 = 80 << 20;
/// Memory for blobs that are being read for sites and other nodes.
const READ_BUDGET_BYTES: u32 = 64 << 20;

/// One task on one node. It reads and proposes in that task's view of the ledger. Its queues and their memory
/// budgets are its own, so that its uploads never wait behind those of a larger task.
pub struct Coordinator {
    pub node: Arc<NodeState>,
    pub task: TaskId,
    ledger: LedgerReader,
    pub replicator: Arc<BlobReplicator>,
    pub ingest_buffers: BufferPool,
    pub admission: Admission,
    pub ingest_batchers: IngestBatchers,
    /// Keyed by (the base's hash, epoch, version, whether it is a tensor patch).
    pub model_patches: RecentCache<(Hash, u64, u64, bool), Bytes>,
    /// The models that were served since the last repair pass, which verifies their files.
    pub served_models: Mutex<HashSet<Hash>>,
    /// Keyed by (epoch, run), since a restore can reuse a run number.
    pub run_contexts: RecentCache<(u64, u64), Arc<RunContext>>,
    /// Keyed by the task's bundle.
    pub references: RecentCache<Hash, Arc<Reference>>,
    /// Changes when the sites' long polls may have a new answer.
    pub poll_signal: watch::Sender<()>,
    pub scorer: Arc<Scorer>,
    /// Present while this node is the leader.
    pub driver_phase: Mutex<Option<DriverPhase>>,
    /// The last (run, round) in which this node passed the leadership on, and to which nodes.
    pub leadership_transfers: Mutex<((u64, u64), Vec<String>)>,
    /// The numbers of the administrators' changes that this process has logged.
    pub logged_changes: Mutex<HashSet<u64>>,
}

/// What all tasks share.
pub struct NodeState {
    pub config: CoordinatorConfig,
    pub credentials: Credentials,
    /// Absent on a node without the issuing key.
    pub authority: Option<Authority>,
    pub consensus: Consensus,
    pub blobs: BlobStore,
    pub partial_uploads: PartialUploads,
    pub read_buffers: Arc<BufferPool>,
    pub peers: Arc<Peers>,
    pub heartbeats: Arc<Heartbeats>,
    /// Why this node's disk counts as slow, if it does. `monitor_disk_latency` sets it.
    pub slow_disk_cause: Mutex<Option<String>>,
    /// Whether only this node's Raft links reach the replicas. `step_down_while_impaired` sets it.
    pub lacks_api_links: AtomicBool,
    /// `monitor_load` sets it.
    pub load: Mutex<NodeLoad>,
    pub site_turns: SiteTurns,
    /// Held while this node proposes the records that a site has returned.
    pub record_offers: tokio::sync::Mutex<()>,
    /// The witnesses of the archive's outage that have polled this node, with their last decisions, until it proposes
    /// them.
    pub outage_witnesses: watch::Sender<BTreeMap<SiteId, u64>>,
    pub metrics: Metrics,
    pub scoring_pool: Arc<ScoringPool>,
    /// The handle of each task, which that task's background loops keep alive. See `task_handles.rs`.
    pub task_handles: Mutex<HashMap<TaskId, Weak<Coordinator>>>,
}

impl Deref for Coordinator {
    type Target = NodeState;

    fn deref(&self) -> &NodeState {
        &self.node
    }
}

/// Proposes a command and unwraps the `Response` variant that it is documented to return.
macro_rules! propose_for {
    ($variant:ident, $coordinator:expr, $command:expr) => {
        match $coordinator.propose_command($command).await? {
            pessimist_ledger::Response::$variant(record) => record,
            response => unreachable!("expected Response::{}, got {response:?}", stringify!($variant)),
        }
    };
}
pub(crate) use propose_for;

impl Coordinator {
    /// Returns the first task.
    pub fn new(
        config: CoordinatorConfig,
        credentials: Credentials,
        authority: Option<Authority>,
        blobs: BlobStore,
        consensus: Consensus,
    ) -> anyhow::Result<Arc<Self>> {
        let (peers, metrics) = (Arc::new(Peers::new(&config, &credentials, consensus.clone())?), Metrics::default());
        let scoring_pool = ScoringPool::new(config.scoring_thread_count, metrics.scoring_seconds.clone())?;
        let own_peer = peers.get_peer(&config.name, &config.get_own_node()?.api_address);
        own_peer.set_scoring_thread_count(scoring_pool.get_thread_count());
        let node = NodeState {
            peers,
            config,
            credentials,
            authority,
            consensus,
            blobs,
            partial_uploads: PartialUploads::default(),
            read_buffers: Arc::new(BufferPool::new(READ_BUDGET_BYTES)),
            heartbeats: Arc::default(),
            slow_disk_cause: Mutex::default(),
            lacks_api_links: AtomicBool::default(),
            outage_witnesses: watch::Sender::default(),
            load: Mutex::default(),
            site_turns: SiteTurns::default(),
            record_offers: Default::default(),
            metrics,
            scoring_pool: Arc::new(scoring_pool),
            task_handles: Mutex::default(),
        };
        Ok(Self::for_task(Arc::new(node), TaskId::FIRST).select_task(TaskId::FIRST))
    }

    /// Only for `select_task`.
    pub(crate) fn for_task(node: Arc<NodeState>, task: TaskId) -> Self {
        let ledger = LedgerReader { consensus: node.consensus.clone(), task };
        let replicator = Arc::new(BlobReplicator::new(
            ledger.clone(),
            node.peers.clone(),
            node.blobs.clone(),
            node.read_buffers.clone(),
            node.metrics.fetched_copies.clone(),
        ));
        Self {
            scorer: Arc::new(Scorer::new(node.scoring_pool.clone(), replicator.clone())),
            ledger,
            replicator,
            node,
            task,
            ingest_buffers: BufferPool::new(INGEST_BUDGET_BYTES),
            admission: Admission::default(),
            ingest_batchers: IngestBatchers::default(),
            model_patches: RecentCache::new(8),
            served_models: Mutex::default(),
            run_contexts: RecentCache::new(4),
            // A delayed request can still need the previous run's reference.
            references: RecentCache::new(2),
            poll_signal: watch::Sender::new(()),
            driver_phase: Mutex::default(),
            leadership_transfers: Mutex::default(),
            logged_changes: Mutex::default(),
        }
    }

    /// See [`LedgerReader::read_snapshot`].
    pub fn read_ledger<T>(&self, query: impl FnOnce(&TaskLedger) -> StoreResult<T>) -> Result<T> {
        self.ledger.read_snapshot(query)
    }

    /// Returns once the local ledger holds every entry that was committed before the call, and has this build's
    /// version.
    pub async fn wait_for_read_barrier(&self) -> Result<()> {
        self.consensus.wait_for_read_barrier().await?;
        self.require_own_version()
    }

    pub fn require_no_lost_decision(&self) -> Result<()> {
        let lost_decision = self.read_ledger(|ledger| ledger.get_state())?.lost_decision;
        lost_decision.map_or(Ok(()), |lost| Err(Error::new(ErrorCode::Unavailable, lost)))
    }

    /// Waits until `condition` holds for the local ledger.
    pub async fn wait_for_ledger(&self, condition: impl Fn(&TaskLedger) -> StoreResult<bool>) {
        let mut status = self.consensus.watch_status();
        // A read fails while the node recovers, and the status changes when that ends.
        while !self.read_ledger(&condition).unwrap_or(false) {
            wait_for_change(&mut status).await;
        }
    }

    /// Commits `command`. A command that the ledger refuses becomes an error.
    pub async fn propose_command(&self, command: Command) -> Result<Response> {
        // Any other command would cancel the synchronization that precedes an upgrade.
        if !matches!(command, Command::Synchronize { .. } | Command::Upgrade { .. })
            && self.read_ledger(|ledger| ledger.get_state())?.version.ledger < FORMAT_VERSION
        {
            self.require_own_version()?;
        }
        let command = command.with_task(self.task);
        let read_refusal = || self.consensus.read_ledger(|ledger| find_refusal(ledger, &command));
        if read_refusal()?.is_some() {
            // The local ledger may be outdated.
            self.consensus.wait_for_read_barrier().await?;
            read_refusal()?.map_or(Ok(()), Err)?;
        }
        Ok(self.consensus.propose_command(command).await?.into_result()?)
    }

    pub fn get_version(&self, version: u64) -> Result<Version> {
        let record = self.read_ledger(|ledger| ledger.get_version(version))?;
        record.ok_or_else(|| Error::from_missing_item(format!("version {version}")))
    }

    pub fn get_node_id(&self) -> Result<NodeId> {
        self.ledger.get_node_id()
    }
}
