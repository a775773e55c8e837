//! Read access to one task's view of this node's ledger.

use pessimist_consensus::{Consensus, LedgerView};
use pessimist_ledger::{NodeId, StoreResult, TaskId, TaskView};
use pessimist_protocol::wire::ErrorCode;
use tokio::sync::watch;

use crate::error::{Error, Result};

pub type TaskLedger<'a> = TaskView<&'a LedgerView>;

#[derive(Clone)]
pub struct LedgerReader {
    pub consensus: Consensus,
    pub task: TaskId,
}

impl LedgerReader {
    /// Reads one local snapshot of the ledger. It is linearizable only after a read barrier.
    pub fn read_snapshot<T>(&self, query: impl FnOnce(&TaskLedger) -> StoreResult<T>) -> Result<T> {
        Ok(self.consensus.read_ledger(|store| query(&TaskView { store, task: self.task }))??)
    }

    /// Returns the ID under which this node's disk is a member. It changes when the node rejoins.
    pub fn get_node_id(&self) -> Result<NodeId> {
        let node_id = self.consensus.watch_status().borrow().node_id;
        node_id.ok_or_else(|| Error::new(ErrorCode::Unavailable, "the node has not joined the cluster yet"))
    }
}

/// Waits for the next value. It never returns after the sender is gone, which happens only during shutdown.
pub async fn wait_for_change<T>(receiver: &mut watch::Receiver<T>) {
    if receiver.changed().await.is_err() {
        std::future::pending().await
    }
}
