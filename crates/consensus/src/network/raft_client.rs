//! openraft's network traits on the transport.

use std::sync::Arc;
use std::time::{Duration, Instant};

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2};
use pessimist_ledger::NodeId;
use serde::de::DeserializeOwned;

use super::Call;
use super::batch_limit::BatchLimit;
use crate::node::Node;
use crate::storage::{Snapshot, SnapshotData, count_command_bytes};
use crate::types::{Cluster, Identity, NodeRecord, TypeConfig, Vote};
use crate::{Error, Peer};

/// The timeout of a Raft call without entries. It exceeds the heartbeat interval that openraft suggests, since a later
/// reply still renews the lease.
const RAFT_CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout of a call with entries, which also waits for the follower's fsync.
const APPEND_TIMEOUT: Duration = Duration::from_secs(5);
/// The rate at which the size of its entries lengthens that timeout. A proxy hides the progress of their transfer.
const MIN_APPEND_BYTES_PER_SECOND: usize = 125_000;

type CallResult<T> = Result<T, RPCError<TypeConfig>>;

pub struct RaftClientFactory {
    pub node: Arc<Node>,
    pub cluster: Cluster,
}

impl RaftNetworkFactory<TypeConfig> for RaftClientFactory {
    type Network = RaftClient;

    async fn new_client(&mut self, node_id: NodeId, record: &NodeRecord) -> RaftClient {
        let target = Identity { cluster: self.cluster, node_id };
        RaftClient { node: self.node.clone(), target, peer: record.peer.clone(), batch_limit: BatchLimit::default() }
    }
}

pub struct RaftClient {
    node: Arc<Node>,
    target: Identity,
    peer: Peer,
    batch_limit: BatchLimit,
}

impl RaftClient {
    fn get_address(&self) -> String {
        self.node.transport.get_address(self.target.node_id, &self.peer)
    }

    async fn send_call<T: DeserializeOwned>(&self, call: Call, duration: Duration) -> CallResult<T> {
        self.node.transport.send_call(&self.get_address(), self.target, call, duration).await.map_err(convert_error)
    }
}

fn convert_error<E: From<Unreachable<TypeConfig>>>(error: Error) -> E {
    Unreachable::new(&error).into()
}

impl RaftNetworkV2<TypeConfig> for RaftClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        mut request: AppendEntriesRequest<TypeConfig>,
        _: RPCOption,
    ) -> CallResult<AppendResult<TypeConfig>> {
        // openraft sends the other entries after this partial success.
        let entry_count = self.batch_limit.count_entries(request.entries.iter().map(count_command_bytes));
        let is_truncated = entry_count < request.entries.len();
        request.entries.truncate(entry_count);
        let size_bytes: usize = request.entries.iter().map(count_command_bytes).sum();
        let transfer_time = Duration::from_secs((size_bytes / MIN_APPEND_BYTES_PER_SECOND) as u64);
        let duration = if request.entries.is_empty() { RAFT_CALL_TIMEOUT } else { APPEND_TIMEOUT + transfer_time };
        let released = self.node.find_storage().and_then(|storage| storage.get_gate().get_released());
        let start = Instant::now();
        let result: CallResult<StreamAppendResult<TypeConfig>> =
            self.send_call(Call::Append(request, released), duration).await;
        if entry_count > 0 && !matches!(result, Ok(Err(_))) {
            self.batch_limit.record_append(size_bytes, is_truncated, result.is_ok().then(|| start.elapsed()));
        }
        Ok(result?.map_err(Into::into))
    }

    // A candidate counts its own vote, so the fence also applies to the requests that it sends.

    async fn vote(&mut self, request: VoteRequest<TypeConfig>, _: RPCOption) -> CallResult<VoteResponse<TypeConfig>> {
        self.node.check_fence(request.last_log_id).map_err(convert_error::<RPCError<_>>)?;
        self.send_call(Call::Vote(request), RAFT_CALL_TIMEOUT).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _: RPCOption,
    ) -> CallResult<VoteResponse<TypeConfig>> {
        self.node.check_fence(request.last_log_id).map_err(convert_error::<RPCError<_>>)?;
        self.send_call(Call::PreVote(request), RAFT_CALL_TIMEOUT).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<TypeConfig>,
        _: RPCOption,
    ) -> CallResult<TransferLeaderResponse<TypeConfig>> {
        self.send_call(Call::TransferLeader(request), RAFT_CALL_TIMEOUT).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<TypeConfig>, StreamingError<TypeConfig>> {
        let SnapshotData::Local(view) = snapshot.snapshot else {
            unreachable!("get_current_snapshot returns only local snapshots");
        };
        // The snapshot is the live ledger. If it has a later leader's entry, openraft on the follower would panic.
        if snapshot.meta.last_log_id.is_some_and(|log_id| log_id.leader_id > *vote.leader_id()) {
            return Err(convert_error(Error::from_unavailable("this node no longer leads")));
        }
        self.node.log_pins.pin_entries(self.target.node_id, snapshot.meta.last_log_id.next_index());
        let address = self.get_address();
        tokio::select! {
            closed = cancel => Err(closed.into()),
            result = self.node.transport.send_snapshot(&address, self.target, vote, snapshot.meta, *view) => {
                result.map_err(convert_error)
            }
        }
    }
}
