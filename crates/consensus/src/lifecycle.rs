//! The life cycle of a node, which starts again after every storage fault or loss of identity.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use openraft::SnapshotPolicy;
use pessimist_ledger::Queries;
use pessimist_protocol::runtime::run_blocking;
use tokio::time::sleep;

use crate::network::RaftClientFactory;
use crate::node::{HEARTBEAT_INTERVAL, LEADER_LEASE, Node, State};
use crate::poll::{POLL_INTERVAL, poll_nodes};
use crate::session::Session;
use crate::storage::{Fault, Storage, StorageResult};
use crate::types::{Identity, Raft};
use crate::{Consensus, Phase, Status, archive, compaction, contact, joining, latency, monitor, recovery, startup};

pub const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The free space at which a node resumes after a full disk.
const MIN_AVAILABLE_BYTES: u64 = 4 << 20;
const RESERVE_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// Why the node has to start again.
#[derive(Debug)]
pub enum Restart {
    Fault(Fault),
    /// The Raft state is unusable for the given reason. The node joins under a new ID.
    Discard(String),
    /// The Raft state belongs to another history or another node. It is kept aside, and the node joins under a new ID.
    Leave,
    /// The node is neither a member nor admitted. It keeps its state, and asks again.
    Removed(Identity),
    /// openraft reads its timeouts only when it starts.
    TimeoutsChanged,
    /// A copy of the data directory has run on another machine since the runtime record was written, or the archive
    /// has another history.
    Superseded,
    /// The node continues from the archive.
    Rebuild,
}

impl From<Fault> for Restart {
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}

/// See `journal/decisions/cluster/leader-failover.md` for the timeouts. A follower campaigns after the maximum plus a
/// random timeout.
fn create_raft_config(may_campaign: bool, lease: Duration) -> openraft::Config {
    let election_timeout_max = lease.as_millis() as u64;
    let config = openraft::Config {
        heartbeat_interval: HEARTBEAT_INTERVAL.as_millis() as u64,
        election_timeout_min: election_timeout_max * 2 / 3,
        election_timeout_max,
        enable_elect: may_campaign,
        enable_leader_restore: Some(may_campaign),
        enable_pre_vote: Some(true),
        // A leader that can send but not receive must stop sending, or its heartbeats would prevent an election.
        quorum_loss_probe_interval: Some(2 * election_timeout_max),
        // A node can resume with a rolled-back log when no barrier can commit. Its fence keeps that safe.
        allow_log_reversion: Some(true),
        backoff: Some("20ms 40ms ...200ms".into()),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(compaction::CHECKPOINT_ENTRY_COUNT),
        // `compaction` purges the log.
        max_in_snapshot_log_to_keep: u64::MAX,
        max_payload_entries: 1_024,
        ..Default::default()
    };
    config.validate().expect("the constants are valid")
}

pub async fn run_lifecycle(consensus: &Consensus) {
    let node = &consensus.node;
    let run_forever = async {
        let mut is_rebuild = false;
        loop {
            let Err(restart) = run_node(consensus, is_rebuild).await;
            is_rebuild =
                matches!(restart, Restart::Rebuild) || is_rebuild && matches!(restart, Restart::Fault(Fault::InUse));
            // After these restarts the disk has every write that the node acknowledged. A write that failed for lack of
            // space was not acknowledged.
            if !matches!(
                restart,
                Restart::Fault(Fault::DiskFull | Fault::InUse) | Restart::TimeoutsChanged | Restart::Rebuild
            ) {
                node.directory.require_recovery();
            }
            prepare_restart(node, restart).await;
        }
    };
    consensus
        .stop_requested
        .run_until_cancelled(futures::future::join(run_forever, latency::adapt_timeouts(node)))
        .await;
    close_node(node, Phase::Stopped).await;
}

async fn run_node(consensus: &Consensus, is_rebuild: bool) -> Result<Infallible, Restart> {
    let node = &consensus.node;
    let epoch = node.config.credentials.get_generation().epoch;
    let mut storage = loop {
        let directory_owner = node.clone();
        if let Some(storage) = run_blocking(move || directory_owner.directory.open_storage()).await? {
            break storage;
        }
        let directory_owner = node.clone();
        if !run_blocking(move || directory_owner.directory.take_recovered_state(epoch)).await? {
            startup::create_identity(node).await?;
        }
    };
    let identity = storage.identity;
    if identity.cluster.epoch < epoch {
        tracing::warn!(epoch, "the node's authority is from a recovery, which has replaced its Raft state");
        return Err(Restart::Leave);
    }
    if startup::is_recovery_abandoned(node, &storage)? && is_recovery_unfinished(&storage)? {
        tracing::warn!(epoch, "the node's authority is from before the unfinished recovery that wrote its Raft state");
        return Err(Restart::Leave);
    }
    if let Some(owner) = storage.find_owner_name()?.filter(|owner| *owner != node.config.node.name) {
        tracing::warn!(owner, "the data directory holds the Raft state of another node");
        return Err(Restart::Leave);
    }
    node.replace_state(State::Recovering(storage.clone()));
    if is_rebuild {
        archive::rebuild_storage(node, &mut storage).await?;
        node.replace_state(State::Recovering(storage.clone()));
    }
    tokio::select! {
        biased;
        result = run_session(consensus, &storage) => result,
        restart = archive::watch_history(node, &storage) => Err(restart),
    }
}

fn is_recovery_unfinished(storage: &Storage) -> StorageResult<bool> {
    Ok(storage.state_machine.create_view()?.get_state()?.restore.is_some())
}

async fn run_session(consensus: &Consensus, storage: &Storage) -> Result<Infallible, Restart> {
    let (node, identity) = (&consensus.node, storage.identity);
    node.status.send_modify(|status| {
        (status.cluster_id, status.epoch) = (Some(identity.cluster.id), identity.cluster.epoch);
        status.node_id = Some(identity.node_id);
    });
    recovery::recover_node(node, storage).await?;
    let mut timeout_factor = node.transport.timeout_factor.subscribe();
    let session = Arc::new(Session::new(storage.clone(), start_raft(node, storage).await?));
    node.replace_state(State::Running(session.clone()));
    let take_part = async {
        joining::register_with_leader(consensus, &session).await?;
        let become_ready = joining::catch_up_and_promote(consensus, &session);
        tokio::try_join!(become_ready, monitor::watch_membership(node, &session)).map(|(never, _)| never)
    };
    let mut diverged_id = node.diverged_id.subscribe();
    tokio::select! {
        biased;
        _ = diverged_id.wait_for(|id| *id == Some(identity.node_id)) => Err(Restart::Leave),
        fault = storage.faults.wait_for_fault() => Err(fault.into()),
        restart = monitor::publish_status(node, &session) => Err(restart),
        _ = timeout_factor.changed() => Err(Restart::TimeoutsChanged),
        result = recovery::watch_generation(node) => result,
        result = take_part => result,
        never = maintain_reserve_file(node) => Ok(never),
        never = compaction::compact_periodically(node, &session) => Ok(never),
        never = contact::poll_periodically(node) => Ok(never),
        never = monitor::manage_elections(node, &session) => Ok(never),
    }
}

async fn maintain_reserve_file(node: &Arc<Node>) -> Infallible {
    loop {
        let directory_owner = node.clone();
        if let Err(fault) = run_blocking(move || directory_owner.directory.create_reserve_file()).await {
            tracing::warn!(%fault, "cannot create the reserve file");
        }
        sleep(RESERVE_CHECK_INTERVAL).await;
    }
}

async fn start_raft(node: &Arc<Node>, storage: &Storage) -> StorageResult<Raft> {
    let network = RaftClientFactory { node: node.clone(), cluster: storage.identity.cluster };
    let (log, state_machine) = (storage.log.clone(), storage.state_machine.clone());
    let config = Arc::new(create_raft_config(node.may_campaign(storage), node.transport.scale_timeout(LEADER_LEASE)));
    let result = Raft::new(storage.identity.node_id, config, network, log, state_machine).await;
    // Unless an I/O error was recorded, openraft found that the log and the ledger contradict each other.
    result.map_err(|error| storage.faults.wait_for_fault().now_or_never().unwrap_or(Fault::Corrupt(error.to_string())))
}

async fn close_node(node: &Node, phase: Phase) {
    let state = node.replace_state(State::Closed);
    node.contact.clear_refusal();
    node.set_phase(phase.clone());
    node.status.send_replace(Status::from_phase(phase));
    if let State::Running(session) = &state {
        session.storage.get_gate().close_gate();
        session.raft.shutdown().await.ok();
    }
}

async fn prepare_restart(node: &Arc<Node>, restart: Restart) {
    // A state without a log holds nothing, as that of a new node which has started before its admission.
    let is_empty = || node.find_storage().is_some_and(|storage| matches!(storage.get_log_position(), Ok((None, _))));
    match restart {
        Restart::TimeoutsChanged | Restart::Superseded | Restart::Rebuild => {
            close_node(node, Phase::Recovering { waiting_for: Vec::new() }).await
        }
        Restart::Leave | Restart::Discard(_) if is_empty() => {
            replace_storage(node, |node| node.directory.delete_storage()).await
        }
        Restart::Leave => replace_storage(node, |node| node.directory.move_to_replaced_directory()).await,
        Restart::Removed(identity) => {
            close_node(node, Phase::Removed).await;
            wait_for_admission(node, identity).await;
        }
        Restart::Discard(cause) | Restart::Fault(Fault::Corrupt(cause)) => {
            tracing::warn!(cause, "discarding the Raft state; the node joins again under a new ID");
            replace_storage(node, |node| node.directory.discard_storage()).await
        }
        Restart::Fault(Fault::InUse) => sleep(POLL_INTERVAL).await,
        Restart::Fault(Fault::DiskFull) => {
            close_node(node, Phase::DiskFull).await;
            let directory_owner = node.clone();
            if let Err(fault) = run_blocking(move || directory_owner.directory.delete_reserve_file()).await {
                tracing::warn!(%fault, "cannot delete the reserve file");
            }
            sleep(RETRY_DELAY).await;
            while node.directory.get_available_bytes().is_ok_and(|byte_count| byte_count < MIN_AVAILABLE_BYTES) {
                sleep(RETRY_DELAY).await;
            }
        }
        Restart::Fault(Fault::Other(cause)) => {
            close_node(node, Phase::Failed { cause }).await;
            sleep(RETRY_DELAY).await;
        }
    }
}

async fn replace_storage(node: &Arc<Node>, replace: impl FnOnce(&Node) -> StorageResult<()> + Send + 'static) {
    close_node(node, Phase::Recovering { waiting_for: Vec::new() }).await;
    let directory_owner = node.clone();
    match run_blocking(move || replace(&directory_owner)).await {
        Ok(()) => {}
        Err(Fault::Corrupt(cause)) => Box::pin(prepare_restart(node, Fault::Other(cause).into())).await,
        Err(fault) => Box::pin(prepare_restart(node, fault.into())).await,
    }
}

async fn wait_for_admission(node: &Node, identity: Identity) {
    loop {
        sleep(RETRY_DELAY).await;
        let poll = poll_nodes(node).await;
        let reply = recovery::request_barrier(node, &poll, identity).await;
        if poll.has_other_admission(node, identity.cluster) || !matches!(reply, Ok(None) | Err(Restart::Removed(_))) {
            return;
        }
    }
}
