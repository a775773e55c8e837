//! The state that the tasks of one node share.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, RaftMetrics};
use pessimist_ledger::NodeId;
use serde::de::DeserializeOwned;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

use crate::network::{Call, NodeReport, Transport, handle_call};
use crate::storage::{DataDirectory, Storage};
use crate::types::{Identity, LogId, NodeRecord, Raft, TypeConfig, generate_id, list_members};
use crate::{Config, Error, Phase, Status, rules};

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// Covers a few elections.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_FORWARDED_CALLS: usize = 128;

/// What the node can currently report and serve.
#[derive(Clone)]
pub enum State {
    /// The storage is being opened, or has failed.
    Closed,
    /// There is no Raft state. `node_id` exists only in memory, so no earlier process can have used it.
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
    /// The state, and an incarnation that changes whenever the storage is closed.
    state: Mutex<(State, u64)>,
    /// `rules::Fence::last_log_id`, until the node has caught up.
    fence_log_id: Mutex<Option<LogId>>,
}

impl Node {
    pub fn new(config: Config) -> Result<Self, Error> {
        Ok(Self {
            directory: DataDirectory::lock(&config.data_directory)?,
            transport: Transport::new(&config.credentials),
            status: watch::Sender::new(Status::from_phase(Phase::Recovering { waiting_for: Vec::new() })),
            state: Mutex::new((State::Closed, generate_id())),
            fence_log_id: Mutex::default(),
            config,
        })
    }

    pub fn get_record(&self) -> NodeRecord {
        NodeRecord { peer: self.config.node.clone(), role: self.config.role }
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

    pub fn set_fence(&self, log_id: Option<LogId>) {
        *self.fence_log_id.lock().expect("no holder panics") = log_id;
    }

    /// Two fences of the same start are both sufficient, so the lower one applies.
    pub fn lower_fence(&self, log_id: Option<LogId>) {
        let mut fence_log_id = self.fence_log_id.lock().expect("no holder panics");
        *fence_log_id = log_id.min(*fence_log_id);
    }

    pub fn check_fence(&self, candidate_last_log_id: Option<LogId>) -> Result<(), Error> {
        if rules::may_vote_for(candidate_last_log_id, *self.fence_log_id.lock().expect("no holder panics")) {
            return Ok(());
        }
        Err(Error::from_unavailable("the candidate's log is shorter than one that was reported after the restart"))
    }

    fn get_phase_error(&self) -> Error {
        self.status.borrow().phase.to_error()
    }

    fn get_session(&self) -> Result<Arc<Session>, Error> {
        let state = self.lock_state().0.clone();
        let State::Running(session) = state else { return Err(self.get_phase_error()) };
        Ok(session)
    }

    /// Returns the session only if its ledger has caught up since the start.
    pub fn get_current_session(&self) -> Result<Arc<Session>, Error> {
        let session = self.get_session()?;
        if session.has_caught_up.load(Ordering::Acquire) { Ok(session) } else { Err(self.get_phase_error()) }
    }

    pub fn get_addressed_session(&self, target: Identity) -> Result<Arc<Session>, Error> {
        let session = self.get_session()?;
        let identity = session.storage.identity;
        if identity != target {
            return Err(Error::Unavailable(format!("the call is for {target:?}, but this node is {identity:?}")));
        }
        Ok(session)
    }

    pub fn create_report(&self) -> Result<NodeReport, Error> {
        let (state, incarnation) = self.lock_state().clone();
        let (peer, has_bootstrap_flag) = (self.config.node.clone(), self.config.bootstrap);
        let mut report = NodeReport { peer, incarnation, has_bootstrap_flag, ..NodeReport::default() };
        let storage = match &state {
            State::Closed => return Err(self.get_phase_error()),
            &State::Empty { node_id, has_history } => return Ok(NodeReport { node_id, has_history, ..report }),
            State::Recovering(storage) => storage,
            State::Running(session) => {
                report.is_leader = session.get_metrics().state.is_leader();
                report.is_leaderless = session.is_leaderless(2 * HEARTBEAT_INTERVAL);
                &session.storage
            }
        };
        let (last_log_id, membership) = storage.get_log_position()?;
        Ok(NodeReport {
            node_id: storage.identity.node_id,
            cluster: Some(storage.identity.cluster),
            has_history: true,
            vote: storage.log.get_vote().map(|vote| *vote.leader_id()),
            last_log_id,
            voters: list_members(membership.membership()).into_iter().filter(|member| member.is_voter).collect(),
            ..report
        })
    }
}

/// One running openraft instance.
pub struct Session {
    pub storage: Storage,
    pub raft: Raft,
    pub has_caught_up: AtomicBool,
    /// Serializes the membership changes of a leader.
    pub membership_lock: tokio::sync::Mutex<()>,
    forwarding_permits: Semaphore,
    started_read_count: AtomicU64,
    /// The sequence number and result of the latest read index request.
    latest_read: tokio::sync::Mutex<(u64, u64)>,
}

impl Session {
    pub fn new(storage: Storage, raft: Raft) -> Self {
        Self {
            storage,
            raft,
            has_caught_up: false.into(),
            membership_lock: Default::default(),
            forwarding_permits: Semaphore::new(MAX_FORWARDED_CALLS),
            started_read_count: 0.into(),
            latest_read: Default::default(),
        }
    }

    pub fn get_metrics(&self) -> RaftMetrics<TypeConfig> {
        self.raft.metrics().borrow_watched().clone()
    }

    /// Whether a follower has not heard from a leader, or a leader from a quorum, within `duration`.
    pub fn is_leaderless(&self, duration: Duration) -> bool {
        let metrics = self.get_metrics();
        let last_contact =
            if metrics.state.is_leader() { metrics.last_quorum_acked } else { metrics.last_leader_contact };
        last_contact.is_none_or(|instant| instant.elapsed() > duration)
    }

    /// Sends `call` to the leader, and repeats it through leader changes until `CALL_TIMEOUT`.
    pub async fn call_leader<T: DeserializeOwned>(&self, node: &Node, call: Call) -> Result<T, Error> {
        let mut last_error = Error::from_unavailable("no quorum of replicas answers");
        let attempts = async {
            let mut delay = Duration::from_millis(2);
            let mut status = node.status.subscribe();
            loop {
                let (leader, term) = {
                    let status = status.borrow();
                    (status.members.iter().find(|member| Some(member.id) == status.leader).cloned(), status.term)
                };
                let leader_id = leader.as_ref().map(|member| member.id);
                let attempt = async {
                    if let Some(leader) = &leader {
                        match self.call_member(node, leader, call.clone()).await {
                            result @ (Ok(_) | Err(Error::InvalidRequest(_))) => return Some(result),
                            Err(error @ Error::Unavailable(_)) => last_error = error,
                            Err(error) => last_error = Error::Unavailable(format!("{}: {error}", leader.peer.name)),
                        }
                    }
                    sleep(delay).await;
                    delay = HEARTBEAT_INTERVAL.min(2 * delay);
                    None
                };
                let leader_change = status
                    .wait_for(|status| status.leader.is_some() && status.term > term && status.leader != leader_id);
                let result = tokio::select! {
                    biased;
                    result = attempt => result,
                    // A paused or partitioned leader never replies.
                    _ = leader_change => None,
                };
                if let Some(result) = result {
                    return result;
                }
                node.get_addressed_session(self.storage.identity)?;
            }
        };
        timeout(CALL_TIMEOUT, attempts).await.unwrap_or(Err(last_error))
    }

    async fn call_member<T: DeserializeOwned>(
        &self,
        node: &Node,
        member: &crate::Member,
        call: Call,
    ) -> Result<T, Error> {
        let target = Identity { node_id: member.id, ..self.storage.identity };
        if target == self.storage.identity {
            return handle_call(node, target, call).await;
        }
        let _permit = self.forwarding_permits.acquire().await;
        let address = node.transport.get_address(member.id, &member.peer);
        node.transport.send_call(&address, target, call, CALL_TIMEOUT / 3).await
    }

    /// Waits until the local ledger holds every entry that was committed before this call.
    pub async fn wait_for_read_barrier(&self, node: &Node) -> Result<(), Error> {
        let read_count_at_arrival = self.started_read_count.load(Ordering::SeqCst);
        let get_read_index = async {
            // A request that started while this caller waited for the lock also serves this caller.
            let mut latest_read = self.latest_read.lock().await;
            if latest_read.0 <= read_count_at_arrival {
                let sequence_number = self.started_read_count.fetch_add(1, Ordering::SeqCst) + 1;
                *latest_read = (sequence_number, self.call_leader(node, Call::GetReadIndex).await?);
            }
            Ok(latest_read.1)
        };
        let result: Result<_, Error> = timeout(CALL_TIMEOUT, get_read_index)
            .await
            .map_err(|_| Error::from_unavailable("no quorum of replicas confirms the leader"))?;
        self.wait_until_applied(node, result?).await
    }

    pub async fn wait_until_applied(&self, node: &Node, index: u64) -> Result<(), Error> {
        let node_id = Some(self.storage.identity.node_id);
        let mut status = node.status.subscribe();
        let condition = status.wait_for(|status| status.node_id != node_id || status.applied_index >= index);
        match timeout(CALL_TIMEOUT, condition).await {
            Ok(Ok(status)) if status.node_id == node_id => Ok(()),
            _ => Err(Error::Unavailable(format!("this node has not applied the committed entry {index} yet"))),
        }
    }
}
