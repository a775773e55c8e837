//! A running openraft instance, and the calls that any node makes to the leader.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, RaftMetrics, TokioInstant};
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{sleep, timeout};

use crate::network::{Call, MAX_MESSAGE_BYTES, ProposalResult, handle_call};
use crate::node::{HEARTBEAT_INTERVAL, Node};
use crate::storage::{MAX_BATCH_BYTES, Storage};
use crate::types::{Identity, Proposal, Raft, TypeConfig};
use crate::{Error, Member};

/// How long a call to the leader is repeated. It covers a few elections.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A node without a leader for this long is cut off, and fails calls quickly so that its clients try another node.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(3);
const ISOLATION_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The most batches of proposals that await the leader's reply. Each batch in flight needs a connection. With one per
/// proposal, the TLS handshakes of a burst starved the leader of an overloaded machine; see
/// `journal/decisions/cluster/leader-failover.md`.
const MAX_BATCHES_IN_FLIGHT: usize = 3;
const MAX_BATCH_PROPOSALS: usize = 256;
/// The size limit of a command. The largest valid one is a round's result, with about 100 bytes for each site.
pub const MAX_COMMAND_BYTES: usize = 32 << 20;
// A leader that has appended an entry which no message can hold commits nothing ever again.
const _: () = assert!(MAX_COMMAND_BYTES + 2 * MAX_BATCH_BYTES <= MAX_MESSAGE_BYTES);

pub struct Session {
    pub storage: Storage,
    pub raft: Raft,
    pub has_caught_up: AtomicBool,
    /// Serializes the membership changes of a leader.
    pub membership_lock: tokio::sync::Mutex<()>,
    /// The maximum of `get_last_contact`, which an election resets.
    last_contact: Mutex<TokioInstant>,
    queued_proposals: Mutex<Vec<(Proposal, oneshot::Sender<ProposalResult>)>>,
    batch_permits: Semaphore,
    started_read_count: AtomicU64,
    /// The sequence number and result of the latest read index request.
    latest_read: tokio::sync::Mutex<(u64, Result<u64, Error>)>,
}

impl Session {
    pub fn new(storage: Storage, raft: Raft) -> Self {
        Self {
            storage,
            raft,
            has_caught_up: false.into(),
            membership_lock: Default::default(),
            last_contact: TokioInstant::now().into(),
            queued_proposals: Mutex::default(),
            batch_permits: Semaphore::new(MAX_BATCHES_IN_FLIGHT),
            started_read_count: 0.into(),
            latest_read: (0, Ok(0)).into(),
        }
    }

    pub fn get_metrics(&self) -> RaftMetrics<TypeConfig> {
        self.raft.metrics().borrow_watched().clone()
    }

    /// Returns when a follower last heard from a leader, or a leader from a quorum.
    pub fn get_last_contact(&self) -> Option<TokioInstant> {
        let receiver = self.raft.metrics();
        let metrics = receiver.borrow_watched();
        if !metrics.state.is_leader() {
            return metrics.last_leader_contact.as_deref().copied();
        }
        let is_only_voter = metrics.membership_config.voter_ids().eq([metrics.id]);
        if is_only_voter { Some(TokioInstant::now()) } else { metrics.last_quorum_acked.as_deref().copied() }
    }

    pub fn is_leaderless(&self, duration: Duration) -> bool {
        self.get_last_contact().is_none_or(|instant| instant.elapsed() > duration)
    }

    /// Returns the time since the last contact under any leader.
    pub fn update_last_contact(&self) -> Duration {
        let mut last_contact = self.last_contact.lock().expect("no holder panics");
        *last_contact = self.get_last_contact().map_or(*last_contact, |instant| instant.max(*last_contact));
        last_contact.elapsed()
    }

    pub fn is_isolated(&self, node: &Node) -> bool {
        self.update_last_contact() > node.transport.scale_timeout(ISOLATION_TIMEOUT)
    }

    pub async fn wait_for_isolation(&self, node: &Node) {
        loop {
            sleep(ISOLATION_CHECK_INTERVAL).await;
            if self.is_isolated(node) {
                return;
            }
        }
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
                            // A leader without a majority still sends heartbeats to the followers that it reaches.
                            Err(error) if error == Error::from_isolation() => return Some(Err(error)),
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
        tokio::select! {
            result = timeout(node.transport.scale_timeout(CALL_TIMEOUT), attempts) => result.unwrap_or(Err(last_error)),
            () = self.wait_for_isolation(node) => Err(Error::from_isolation()),
        }
    }

    pub async fn call_member<T: DeserializeOwned>(&self, node: &Node, member: &Member, call: Call) -> Result<T, Error> {
        let target = Identity { node_id: member.id, ..self.storage.identity };
        if target == self.storage.identity {
            // Boxing keeps the handler out of the layout of every caller's future.
            return Box::pin(handle_call(node, target, call)).await;
        }
        let address = node.transport.get_address(member.id, &member.peer);
        node.transport.send_call(&address, target, call, CALL_TIMEOUT / 3).await
    }

    /// Returns the encoded response when this node has applied the proposal. The future must not be cancelled,
    /// because it also sends the proposals of other callers.
    pub async fn commit_proposal(&self, node: &Node, proposal: Proposal) -> Result<ByteBuf, Error> {
        let (size_bytes, nonce) = (proposal.command.len(), proposal.nonce);
        if size_bytes > MAX_COMMAND_BYTES {
            let message = format!("the command has {size_bytes} bytes, but the limit is {MAX_COMMAND_BYTES}");
            return Err(Error::InvalidRequest(message));
        }
        let (sender, mut receiver) = oneshot::channel();
        self.queued_proposals.lock().expect("no holder panics").push((proposal, sender));
        let result = tokio::select! {
            biased;
            result = &mut receiver => result,
            permit = self.batch_permits.acquire() => {
                while self.is_queued(nonce) {
                    self.send_proposal_batch(node).await;
                }
                drop(permit);
                receiver.await
            }
        };
        let reply = result.map_err(Error::from_unavailable)??;
        self.wait_until_applied(node, reply.index).await?;
        Ok(reply.response)
    }

    fn is_queued(&self, nonce: u64) -> bool {
        self.queued_proposals.lock().expect("no holder panics").iter().any(|(proposal, _)| proposal.nonce == nonce)
    }

    async fn send_proposal_batch(&self, node: &Node) {
        let (proposals, senders): (Vec<_>, Vec<_>) = {
            let mut queue = self.queued_proposals.lock().expect("no holder panics");
            let mut byte_count = 0;
            let has_space = |(proposal, _): &&(Proposal, _)| {
                let has_space = byte_count < MAX_BATCH_BYTES;
                byte_count += proposal.command.len();
                has_space
            };
            let count = queue.iter().take(MAX_BATCH_PROPOSALS).take_while(has_space).count();
            queue.drain(..count).unzip()
        };
        let reply = self.call_leader::<Vec<ProposalResult>>(node, Call::Propose(proposals)).await;
        let results = reply.unwrap_or_else(|error| vec![Err(error); senders.len()]);
        for (sender, result) in senders.into_iter().zip(results) {
            sender.send(result).ok();
        }
    }

    /// Waits until the local ledger holds every entry that was committed before this call.
    pub async fn wait_for_read_barrier(&self, node: &Node) -> Result<(), Error> {
        let read_count_at_arrival = self.started_read_count.load(Ordering::SeqCst);
        // A request that started while this caller waited for the lock also serves this caller.
        let mut latest_read = self.latest_read.lock().await;
        if latest_read.0 <= read_count_at_arrival {
            let sequence_number = self.started_read_count.fetch_add(1, Ordering::SeqCst) + 1;
            *latest_read = (sequence_number, self.call_leader(node, Call::GetReadIndex).await);
        }
        let read_index = latest_read.1.clone()?;
        drop(latest_read);
        self.wait_until_applied(node, read_index).await
    }

    async fn wait_until_applied(&self, node: &Node, index: u64) -> Result<(), Error> {
        let node_id = Some(self.storage.identity.node_id);
        let mut status = node.status.subscribe();
        let condition = status.wait_for(|status| status.node_id != node_id || status.applied_index >= index);
        match timeout(CALL_TIMEOUT, condition).await {
            Ok(Ok(status)) if status.node_id == node_id => Ok(()),
            _ => Err(Error::Unavailable(format!("this node has not applied the committed entry {index} yet"))),
        }
    }
}
