//! The state that the tasks of one node share.

use std::collections::HashMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use pessimist_ledger::NodeId;
use tokio::sync::{Notify, watch};

use crate::archive::{ArchiveError, ArchiveReport};
use crate::compaction::LogPins;
use crate::contact::ContactTable;
use crate::network::{NodeReport, Transport};
use crate::session::Session;
use crate::storage::{DataDirectory, Storage};
use crate::types::{Identity, LogId, NodeRecord, generate_id, list_members};
use crate::{Config, Error, Phase, Role, Status, rules};

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// The leader's lease, which is also the longest election timeout. `latency` multiplies it on slow links.
pub const LEADER_LEASE: Duration = Duration::from_millis(1200);
/// How long an entry stays in `Node::callers`.
const CALLER_LIFETIME: Duration = Duration::from_secs(5);

/// What the node can currently report and serve.
#[derive(Clone)]
pub enum State {
    /// The storage is being opened, or has failed.
    Closed,
    /// There is no Raft state. `node_id` is the ID under which a first membership may list the node.
    Empty {
        node_id: NodeId,
        has_history: bool,
    },
    Recovering(Storage),
    Running(Arc<Session>),
}

pub struct Node {
    pub config: Config,
    pub directory: DataDirectory,
    pub transport: Transport,
    pub status: watch::Sender<Status>,
    pub contact: ContactTable,
    pub log_pins: LogPins,
    /// The last ID of this node whose committed entries a leader contradicted.
    pub diverged_id: watch::Sender<Option<NodeId>>,
    /// Notified when the archive, or this node's ledger, contradicts the leader.
    pub divergence: Notify,
    pub archive_error: Mutex<Option<ArchiveError>>,
    /// The state, and an incarnation that changes whenever the storage is closed.
    state: Mutex<(State, u64)>,
    /// The Raft addresses of the nodes that called while this one was not ready, and when they last did.
    callers: Mutex<HashMap<String, Instant>>,
}

impl Node {
    pub fn new(config: Config) -> Result<Self, Error> {
        let directory = DataDirectory::from_config(&config)?;
        let sender = (config.node.consensus_address.clone(), directory.runtime_record.clone());
        Ok(Self {
            directory,
            transport: Transport::new(&config.credentials, Some(sender)),
            callers: Mutex::default(),
            contact: ContactTable::default(),
            log_pins: LogPins::default(),
            divergence: Notify::new(),
            archive_error: Mutex::default(),
            diverged_id: watch::Sender::default(),
            status: watch::Sender::new(Status::from_phase(Phase::Recovering { waiting_for: Vec::new() })),
            state: Mutex::new((State::Closed, generate_id())),
            config,
        })
    }

    pub fn get_record(&self) -> NodeRecord {
        NodeRecord { peer: self.config.node.clone(), role: self.config.role, is_placeholder: false }
    }

    fn lock_state(&self) -> MutexGuard<'_, (State, u64)> {
        self.state.lock().expect("no holder panics")
    }

    /// Returns the previous state.
    pub fn replace_state(&self, state: State) -> State {
        let mut guard = self.lock_state();
        if matches!(state, State::Closed) {
            guard.1 = generate_id();
        }
        std::mem::replace(&mut guard.0, state)
    }

    pub fn set_phase(&self, phase: Phase) {
        self.status.send_if_modified(|status| {
            let is_modified = status.phase != phase;
            if is_modified {
                tracing::info!(node = self.config.node.name, ?phase, "the node changed its phase");
                status.phase = phase;
            }
            is_modified
        });
    }

    /// Every configured peer may have been replaced since. A node without state then finds the cluster by its callers.
    pub fn record_caller(&self, address: String) {
        if !self.status.borrow().is_ready() {
            self.callers.lock().expect("no holder panics").insert(address, Instant::now());
        }
    }

    pub fn list_recent_callers(&self) -> Vec<String> {
        let mut callers = self.callers.lock().expect("no holder panics");
        callers.retain(|_, called_at| called_at.elapsed() < CALLER_LIFETIME);
        callers.keys().cloned().collect()
    }

    /// Two fences of the same recovery are both sufficient, so the lower one applies.
    pub fn lower_fence(&self, log_id: Option<LogId>) {
        self.directory.runtime_record.update_state(|state| state.fence_log_id = log_id.min(state.fence_log_id));
    }

    pub fn check_fence(&self, candidate_last_log_id: Option<LogId>) -> Result<(), Error> {
        let fence_log_id = self.directory.runtime_record.read_state(|state| state.fence_log_id);
        if rules::may_vote_for(candidate_last_log_id, fence_log_id) {
            return Ok(());
        }
        Err(Error::from_unavailable("the candidate's log is shorter than one that was reported after the restart"))
    }

    /// The only voter of a stored membership wins without sending a request, so its timer needs the fence too.
    pub fn may_campaign(&self, storage: &Storage) -> bool {
        storage.get_log_position().is_ok_and(|(last_log_id, _)| self.check_fence(last_log_id).is_ok())
    }

    fn get_phase_error(&self) -> Error {
        self.status.borrow().phase.to_error()
    }

    pub fn get_session(&self) -> Result<Arc<Session>, Error> {
        let state = self.lock_state().0.clone();
        let State::Running(session) = state else { return Err(self.get_phase_error()) };
        Ok(session)
    }

    /// Returns the session only if its ledger has caught up since the start.
    pub fn get_current_session(&self) -> Result<Arc<Session>, Error> {
        let session = self.get_session()?;
        if session.has_caught_up.load(Ordering::Acquire) { Ok(session) } else { Err(self.get_phase_error()) }
    }

    pub fn is_superseded(&self) -> bool {
        self.directory.runtime_record.read_state(|state| state.is_superseded())
    }

    pub fn get_addressed_session(&self, target: Identity) -> Result<Arc<Session>, Error> {
        let session = self.get_session()?;
        let identity = session.storage.identity;
        if identity != target {
            return Err(Error::Unavailable(format!("the call is for {target:?}, but this node is {identity:?}")));
        }
        if self.is_superseded() {
            return Err(Error::from_unavailable("a copy of this node has started on another machine"));
        }
        Ok(session)
    }

    pub fn find_storage(&self) -> Option<Storage> {
        match &self.lock_state().0 {
            State::Recovering(storage) => Some(storage.clone()),
            State::Running(session) => Some(session.storage.clone()),
            State::Closed | State::Empty { .. } => None,
        }
    }

    pub fn create_report(&self) -> Result<NodeReport, Error> {
        let (state, incarnation) = self.lock_state().clone();
        let (peer, has_bootstrap_flag) = (self.config.node.clone(), self.config.bootstrap);
        let (generation, known_generations) =
            self.directory.runtime_record.read_state(|state| (Some(state.generation), state.known_generations.clone()));
        let mut report = NodeReport {
            peer,
            incarnation,
            has_bootstrap_flag,
            generation,
            known_generations,
            ..NodeReport::default()
        };
        let storage = match &state {
            State::Closed => return Err(self.get_phase_error()),
            &State::Empty { node_id, has_history } => return Ok(NodeReport { node_id, has_history, ..report }),
            State::Recovering(storage) => storage,
            State::Running(session) => {
                report.is_running = true;
                report.is_leader = session.get_metrics().state.is_leader();
                report.is_leaderless = session.is_leaderless(2 * HEARTBEAT_INTERVAL);
                report.is_isolated = session.is_isolated(self);
                report.has_caught_up = session.has_caught_up.load(Ordering::Acquire);
                &session.storage
            }
        };
        let (last_log_id, membership) = storage.get_log_position()?;
        let (replicas, workers) =
            list_members(membership.membership()).into_iter().partition(|member| member.role != Role::Worker);
        Ok(NodeReport {
            possible_voters: storage.list_possible_voters()?,
            node_id: storage.identity.node_id,
            cluster: Some(storage.identity.cluster),
            has_history: true,
            vote: storage.log.get_vote().map(|vote| *vote.leader_id()),
            last_log_id,
            archive: ArchiveReport::from_storage(storage),
            replicas,
            workers,
            ..report
        })
    }
}
