//! The server side of the transport.

use std::io;
use std::sync::Arc;

use axum::serve::Listener;
use futures::future::try_join_all;
use openraft::ReadPolicy;
use openraft::raft::{AppendEntriesRequest, SnapshotResponse, StreamAppendError};
use pessimist_protocol::pki;
use pessimist_protocol::tls::TlsListener;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::connection::{Connection, decode_message, encode_message};
use super::message::{Call, Envelope, ProposalReply, ProposalResult, Request};
use super::transport::IDLE_TIMEOUT;
use crate::node::Node;
use crate::session::Session;
use crate::storage::{Fault, LedgerView, Snapshot, SnapshotData};
use crate::types::{Identity, Proposal, Raft, SnapshotMeta, TypeConfig, Vote};
use crate::{Error, membership};

pub async fn serve_connections(node: Arc<Node>, mut listener: TlsListener) {
    loop {
        let (stream, peer) = listener.accept().await;
        let identity = &peer.certificate.identity;
        if identity.role == pki::Role::Node
            && !peer.has_replaced_issuer
            && !node.config.credentials.is_revoked(identity)
        {
            tokio::spawn(serve_connection(node.clone(), Connection::new(stream)));
        } else {
            let role = identity.role.as_str();
            tracing::debug!(address = %peer.address, role, name = identity.name, "refused a Raft connection");
        }
    }
}

async fn serve_connection(node: Arc<Node>, mut connection: Connection) -> io::Result<()> {
    loop {
        let Envelope { sender_address, request, sender, known_generations } =
            timeout(2 * IDLE_TIMEOUT, connection.receive_message()).await??;
        if connection.is_revoked(&node.config.credentials) {
            return Ok(());
        }
        #[cfg(test)]
        if sender_address.is_none() {
            node.transport.faults.wait_until_command_passes().await;
        }
        if let Some(address) = sender_address {
            node.record_caller(address);
        }
        if sender.is_some() {
            node.directory.runtime_record.update_state(|state| state.merge_generations(known_generations));
        }
        let is_sender_superseded = sender.is_some_and(|(id, generation)| {
            node.directory.runtime_record.read_state(|state| state.has_later_generation(id, generation))
        });
        // A removed node must get this answer too.
        let is_barrier = matches!(request, Request::Call { call: Call::CommitBarrier { .. }, .. });
        let reply = match request {
            Request::GetReport => encode_message(&node.create_report()),
            _ if is_sender_superseded && !is_barrier => {
                encode_error(Error::from_unavailable("a copy of the sender has started on another machine"))
            }
            // Without a quorum, a leader holds a call indefinitely. The caller has given up by this timeout.
            Request::Call { target, call } => timeout(IDLE_TIMEOUT, create_reply(&node, target, call)).await?,
            Request::InstallSnapshot { target, vote, meta } => {
                encode_message(&receive_snapshot(&node, &mut connection, target, vote, meta).await)
            }
            Request::DownloadLedger { target } => match create_current_view(&node, target).await {
                Ok(view) => {
                    accept_transfer(&mut connection).await?;
                    return connection.send_ledger(view).await.map_err(io::Error::other);
                }
                Err(error) => encode_error(error),
            },
        };
        connection.send_encoded(reply).await?;
    }
}

fn encode_error(error: Error) -> Vec<u8> {
    encode_message(&Err::<(), _>(error))
}

fn encode_success(value: impl Serialize) -> Vec<u8> {
    encode_message(&Ok::<_, Error>(value))
}

async fn accept_transfer(connection: &mut Connection) -> io::Result<()> {
    connection.send_encoded(encode_success(())).await
}

async fn create_current_view(node: &Node, target: Identity) -> Result<LedgerView, Error> {
    let session = node.get_addressed_session(target)?;
    session.wait_for_read_barrier(node).await?;
    Ok(session.storage.state_machine.create_view()?)
}

async fn receive_snapshot(
    node: &Node,
    connection: &mut Connection,
    target: Identity,
    vote: Vote,
    meta: SnapshotMeta,
) -> Result<SnapshotResponse<TypeConfig>, Error> {
    let storage = node.get_addressed_session(target)?.storage.clone();
    if storage.get_gate().is_waiting() {
        // The snapshot would be installed after entries whose release this log can no longer verify.
        let fault = Fault::Other("the node is too far behind to apply its log, and reopens it".into());
        storage.faults.record_failure(Err(fault))?;
    }
    let destination = storage.state_machine.get_path().to_path_buf();
    drop(storage);
    accept_transfer(connection).await.map_err(Error::from_unavailable)?;
    let snapshot = Snapshot { meta, snapshot: SnapshotData::Received(connection.receive_ledger(destination).await?) };
    node.get_addressed_session(target)?
        .raft
        .install_full_snapshot(vote, snapshot)
        .await
        .map_err(Error::from_unavailable)
}

/// Handles a call that this node makes to itself.
pub async fn handle_call<T: DeserializeOwned>(node: &Node, target: Identity, call: Call) -> Result<T, Error> {
    decode_message(&create_reply(node, target, call).await).expect("the caller names the reply type of the call")
}

async fn create_reply(node: &Node, target: Identity, call: Call) -> Vec<u8> {
    let result = async {
        let session = node.get_addressed_session(target)?;
        let is_client_call = matches!(call, Call::Propose(_) | Call::GetReadIndex);
        tokio::select! {
            biased;
            reply = dispatch_call(node, &session, call) => reply.map_err(|error| if is_client_call && session.is_isolated(node) { Error::from_isolation() } else { error }),
            () = session.wait_for_isolation(node), if is_client_call => Err(Error::from_isolation()),
        }
    };
    result.await.unwrap_or_else(encode_error)
}

async fn dispatch_call(node: &Node, session: &Session, call: Call) -> Result<Vec<u8>, Error> {
    let raft = &session.raft;
    Ok(match call {
        Call::Append(request, released) => {
            check_committed_entries(node, session, &request)?;
            let result = raft.append_entries(request).await.map_err(Error::from_unavailable)?;
            session.storage.get_gate().accept_release(released);
            encode_success(result.map_err(StreamAppendError::from))
        }
        Call::Vote(request) => {
            node.check_fence(request.last_log_id)?;
            encode_success(raft.vote(request).await.map_err(Error::from_unavailable)?)
        }
        Call::PreVote(request) => {
            node.check_fence(request.last_log_id)?;
            encode_success(raft.pre_vote(request).await.map_err(Error::from_unavailable)?)
        }
        Call::TransferLeader(request) => {
            encode_success(raft.handle_transfer_leader(request).await.map_err(Error::from_unavailable)?)
        }
        Call::Propose(proposals) => {
            encode_success(try_join_all(proposals.into_iter().map(|proposal| append_proposal(raft, proposal))).await?)
        }
        Call::GetReadIndex => {
            let linearizer = raft.get_read_linearizer(ReadPolicy::ReadIndex).await.map_err(Error::from_unavailable)?;
            session.storage.get_gate().confirm_read().await;
            encode_success(linearizer.read_log_id().index())
        }
        Call::CommitBarrier { id, record } => {
            encode_success(membership::commit_barrier(&node.config, session, id, &record).await?)
        }
        Call::Register { id, record } => {
            node.transport.record_address(id, &record.peer);
            encode_success(membership::register_node(&node.config, session, id, record).await?)
        }
        Call::Promote { id } => encode_success(membership::promote_learner(session, id).await?),
        Call::ChangeMembership { change, origin_index } => {
            encode_success(membership::change_membership(session, change, origin_index).await?)
        }
    })
}

/// Old disks that formed a quorum elect a leader without committed entries. Raft would overwrite their last copy.
fn check_committed_entries(
    node: &Node,
    session: &Session,
    request: &AppendEntriesRequest<TypeConfig>,
) -> Result<(), Error> {
    let (log, applied_index) = (&session.storage.log, node.status.borrow().applied_index);
    let log_ids = request.prev_log_id.into_iter().chain(request.entries.iter().map(|entry| entry.log_id));
    // A deposed leader may lack committed entries, and Raft refuses it. The vote is read last, so that it covers the
    // entries.
    if log.has_committed_conflict(log_ids, applied_index)
        && log.get_vote().is_none_or(|vote| vote.leader_id() <= request.vote.leader_id())
    {
        // With an archive, such a leader can apply nothing, and this node continues from the archive instead.
        if session.storage.get_gate().is_gated() {
            node.divergence.notify_one();
        } else {
            tracing::error!("the leader lacks committed entries of this node, whose state is therefore kept aside");
            node.diverged_id.send_replace(Some(session.storage.identity.node_id));
        }
        return Err(Error::from_unavailable("the leader's log contradicts committed entries"));
    }
    Ok(())
}

/// The outer error makes the caller repeat the whole batch, and the inner one is final.
async fn append_proposal(raft: &Raft, proposal: Proposal) -> Result<ProposalResult, Error> {
    let reply = raft.client_write(proposal).await.map_err(Error::from_unavailable)?;
    let result = reply.data.map(|response| ProposalReply { index: reply.log_id.index, response });
    Ok(result.ok_or_else(|| Error::from_unavailable("the proposing node lags too far behind")))
}
