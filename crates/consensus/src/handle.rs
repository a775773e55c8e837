//! The public handle of a node.

use std::sync::Arc;
use std::time::Duration;

use pessimist_ledger::{Command, NodeId, Response};
use pessimist_protocol::tls::{TlsListener, bind_listener};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::lifecycle::run_lifecycle;
use crate::network::{Call, MembershipChange, serve_connections};
use crate::node::Node;
use crate::session::Session;
use crate::types::{Proposal, list_members};
use crate::{BlobHook, Config, Error, LedgerView, Member, Peer, Phase, Role, Status};

/// A running node. Clones share it, and it runs until [`Consensus::stop_node`].
#[derive(Clone)]
pub struct Consensus {
    pub(crate) node: Arc<Node>,
    pub(crate) hook: Arc<dyn BlobHook>,
    pub(crate) stop_requested: CancellationToken,
    stopped: CancellationToken,
    pub(crate) runtime: tokio::runtime::Handle,
}

impl Consensus {
    /// Locks the data directory and binds the port. Recovery continues in the background.
    pub fn start_node(config: Config, hook: Arc<dyn BlobHook>) -> Result<Self, Error> {
        Self::spawn_node(Node::new(config)?, hook)
    }

    pub(crate) fn spawn_node(node: Node, hook: Arc<dyn BlobHook>) -> Result<Self, Error> {
        let (address, node) = (node.config.listen_address, Arc::new(node));
        // One thread needs the fewest wake-ups per heartbeat, which matters when the machine is overloaded.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().thread_name("raft-io").build();
        let runtime = runtime.map_err(Error::from_unavailable)?;
        let listener = {
            let _context = runtime.enter();
            bind_listener(address)
        };
        let listener = match listener {
            Ok(listener) => TlsListener::new(listener, &node.config.credentials),
            Err(error) => {
                runtime.shutdown_background();
                return Err(Error::InvalidRequest(format!("cannot listen on {address}: {error}")));
            }
        };
        let (stop_requested, stopped) = Default::default();
        let consensus = Self { node, hook, stop_requested, stopped, runtime: runtime.handle().clone() };
        let handle = consensus.clone();
        let run_thread = move || {
            let _stopped_guard = handle.stopped.clone().drop_guard();
            runtime.spawn(serve_connections(handle.node.clone(), listener));
            runtime.block_on(run_lifecycle(&handle));
            // This waits for the blocking threads, which close the files.
            drop(runtime);
            handle.node.directory.release_lock();
        };
        std::thread::Builder::new().name("raft".into()).spawn(run_thread).map_err(Error::from_unavailable)?;
        Ok(consensus)
    }

    /// Returns when the port and the data directory are free.
    pub async fn stop_node(&self) {
        self.stop_requested.cancel();
        self.stopped.cancelled().await;
    }

    pub fn get_status(&self) -> Status {
        self.node.status.borrow().clone()
    }

    pub fn watch_status(&self) -> watch::Receiver<Status> {
        self.node.status.subscribe()
    }

    /// Returns the last membership on this node's disk, even during a recovery, with its epoch, term and log index.
    pub fn read_stored_membership(&self) -> Option<(Vec<Member>, [u64; 3])> {
        let storage = self.node.find_storage()?;
        let membership = storage.get_log_position().ok()?.1;
        let log_id = (*membership.log_id())?;
        Some((
            list_members(membership.membership()),
            [storage.identity.cluster.epoch, log_id.leader_id.term, log_id.index],
        ))
    }

    /// Lengthens a timeout of a call to another node while the links are slow.
    pub fn scale_timeout(&self, duration: Duration) -> Duration {
        self.node.transport.scale_timeout(duration)
    }

    /// Commits `command` through the leader, at most once, and returns when this node has applied it.
    pub async fn propose_command(&self, command: Command) -> Result<Response, Error> {
        let command = pessimist_ledger::encode_value(&command).into();
        let response = self.run_in_session(|node, session| async move {
            let origin_index = node.status.borrow().applied_index;
            session.commit_proposal(&node, Proposal { origin_index, nonce: rand::random(), command }).await
        });
        pessimist_ledger::decode_value(&response.await?).map_err(Error::from_unavailable)
    }

    /// After this returns, [`Consensus::read_ledger`] sees every command that was committed before the call.
    pub async fn wait_for_read_barrier(&self) -> Result<(), Error> {
        self.run_in_session(|node, session| async move { session.wait_for_read_barrier(&node).await }).await
    }

    /// Runs `query` on one consistent view of the local ledger. It may read from the disk.
    pub fn read_ledger<T>(&self, query: impl FnOnce(&LedgerView) -> T) -> Result<T, Error> {
        let view = self.node.get_current_session()?.storage.state_machine.create_view()?;
        Ok(query(&view))
    }

    /// Allows a node with a new name or address to join. It then replaces any node with the same name.
    pub async fn admit_node(&self, peer: Peer, role: Role) -> Result<(), Error> {
        if self.node.config.is_sole_replica && role != Role::Worker {
            let name = &self.node.config.node.name;
            return Err(Error::InvalidRequest(format!(
                "restart {name} without --sole-replica before you add a replica"
            )));
        }
        self.wait_for_read_barrier().await?;
        let Status { members, applied_index, .. } = self.get_status();
        if let Some(worker) = members.iter().find(|member| member.peer == peer && member.role == Role::Worker) {
            self.propose_command(Command::SetWorkerLeaving { id: worker.id, is_leaving: false }).await?;
        }
        self.change_membership(MembershipChange::Admit { peer, role }, applied_index).await
    }

    /// Removes the replica or worker `name`, after the blob hook has confirmed the copies on the remaining voters.
    /// A `name` that is not a member is no error, since a caller repeats a removal whose reply it lost.
    pub async fn remove_node(&self, name: &str) -> Result<(), Error> {
        self.wait_for_read_barrier().await?;
        let Status { mut members, applied_index, .. } = self.get_status();
        // An upload that arrives during the copying must not depend on the worker. A voter needs no such mark, since
        // a majority without it still has a copy more than the smaller membership can lose.
        if let Some(worker) = members.iter().find(|member| member.peer.name == name && member.role == Role::Worker) {
            self.propose_command(Command::SetWorkerLeaving { id: worker.id, is_leaving: true }).await?;
        }
        members.retain(|member| member.is_holder && member.peer.name != name);
        if !members.iter().any(|member| member.is_voter) {
            return Err(Error::InvalidRequest(format!("{name:?} is the only voter and cannot be removed")));
        }
        let prepare_voters = || self.hook.prepare_voters(self.clone(), members.clone());
        prepare_voters().await.map_err(Error::Unavailable)?;
        self.change_membership(MembershipChange::Remove { name: name.into() }, applied_index).await?;
        // Uploads that were committed in between can name the node as a holder. If this fails, the leader's periodic
        // repair copies them. The removed node receives no more entries, so its own read barrier could only time out.
        if name != self.node.config.node.name
            && let Err(cause) = prepare_voters().await
        {
            tracing::warn!(name, cause, "cannot confirm the copies after a removal");
        }
        Ok(())
    }

    /// Makes a replica a standby, and a standby a replica, which then asks for its promotion like any other.
    ///
    /// It fails if the membership has changed since the caller's `Status::applied_index`.
    pub async fn swap_roles(&self, replica_name: &str, standby_name: &str, applied_index: u64) -> Result<(), Error> {
        let change =
            MembershipChange::SwapRoles { replica_name: replica_name.into(), standby_name: standby_name.into() };
        self.change_membership(change, applied_index).await
    }

    /// Asks the voter `successor` to take over. It has no effect unless this node is the leader.
    pub async fn transfer_leadership(&self, successor: NodeId) -> Result<(), Error> {
        self.run_in_session(|_, session| async move {
            session.raft.trigger().transfer_leader(successor).await.map_err(Error::from_unavailable)
        })
        .await
    }

    /// Only the administrator's client repeats an outdated change, since only it knows that it has not sent a later
    /// one.
    pub(crate) async fn change_membership(&self, change: MembershipChange, origin_index: u64) -> Result<(), Error> {
        let call = Call::ChangeMembership { change, origin_index };
        let is_applied: bool =
            self.run_in_session(|node, session| async move { session.call_leader(&node, call).await }).await?;
        is_applied.then_some(()).ok_or_else(|| Error::from_unavailable("the membership changed during the request"))
    }

    /// Runs on the Raft thread, which owns the connections.
    pub(crate) async fn run_in_session<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send + 'static>(
        &self,
        create_future: impl FnOnce(Arc<Node>, Arc<Session>) -> F,
    ) -> Result<T, Error> {
        let future = create_future(self.node.clone(), self.node.get_current_session()?);
        self.runtime.spawn(future).await.map_err(|_| Phase::Stopped.to_error())?
    }
}
