//! Decides when the ledger is made durable, and how much of the log stays. See
//! `journal/decisions/cluster/long-history.md`.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Mutex;
use std::time::Duration;

use openraft::{LogIdOptionExt, RaftMetrics};
use pessimist_ledger::NodeId;
use tokio::time::sleep;

use crate::node::Node;
use crate::session::Session;
use crate::storage::LogStore;
use crate::types::TypeConfig;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The number of applied entries after which the ledger is made durable.
pub const CHECKPOINT_ENTRY_COUNT: u64 = 2_000;
/// The time spent applying entries after which the ledger is made durable. It bounds the replay after a crash, since
/// the cost of an entry grows with the number of sites.
const CHECKPOINT_APPLY_DURATION: Duration = Duration::from_secs(1);
/// The size of the applied commands at which the ledger is made durable. It bounds the log, which is in memory.
const CHECKPOINT_BYTES: usize = 16 << 20;
/// The memory of the applied writes at which the ledger is made durable.
const CHECKPOINT_BUFFERED_BYTES: usize = 48 << 20;
/// The most entries that the log keeps before the last checkpoint. A node that needs an earlier one receives a
/// snapshot.
pub const RETAINED_ENTRY_COUNT: u64 = 20_000;
/// The most bytes of commands in those retained entries.
pub const RETAINED_BYTES: usize = 32 << 20;
/// The most bytes that the log keeps for the receiver of a snapshot. The log is in memory, so it needs a limit.
const MAX_PINNED_BYTES: usize = 512 << 20;

/// The first index after the last snapshot that was sent to each node, until that node has caught up.
///
/// If the leader purged those entries during the transfer, the node would need another snapshot.
#[derive(Default)]
pub struct LogPins(Mutex<HashMap<NodeId, u64>>);

impl LogPins {
    pub fn pin_entries(&self, node_id: NodeId, first_index: u64) {
        self.0.lock().expect("no holder panics").insert(node_id, first_index);
    }

    /// Returns the first index that the log must keep, and drops the pins that are no longer needed.
    fn find_first_needed_index(&self, log: &LogStore, metrics: &RaftMetrics<TypeConfig>) -> u64 {
        let end_index = metrics.snapshot.next_index();
        let retained_index =
            end_index.saturating_sub(RETAINED_ENTRY_COUNT).max(log.find_suffix_start(end_index, RETAINED_BYTES));
        let mut first_index = retained_index;
        self.0.lock().expect("no holder panics").retain(|node_id, pinned_index| {
            // Only a leader has these metrics, and only for the members.
            let Some(matched) = metrics.replication.as_ref().and_then(|nodes| nodes.get(node_id)) else { return false };
            let needed_index = matched.next_index().max(*pinned_index);
            let is_needed = matched.next_index() < retained_index.max(*pinned_index)
                && needed_index >= log.find_suffix_start(end_index, MAX_PINNED_BYTES);
            if is_needed {
                first_index = first_index.min(needed_index);
            }
            is_needed
        });
        first_index
    }
}

/// An error of a trigger means that Raft has stopped, which `publish_status` reports.
pub async fn compact_periodically(node: &Node, session: &Session) -> Infallible {
    let mut compacted_checkpoint = None;
    loop {
        sleep(CHECK_INTERVAL).await;
        let metrics = session.get_metrics();
        let replayed_indexes = metrics.snapshot.next_index()..=metrics.last_applied.index().unwrap_or(0);
        if session.storage.state_machine.get_replay_duration() >= CHECKPOINT_APPLY_DURATION
            || session.storage.log.count_bytes(replayed_indexes) >= CHECKPOINT_BYTES
            || session.storage.state_machine.count_buffered_bytes() >= CHECKPOINT_BUFFERED_BYTES
        {
            session.raft.trigger().snapshot().await.ok();
        }
        if std::mem::replace(&mut compacted_checkpoint, metrics.snapshot) != metrics.snapshot
            && let Some(index) = node.log_pins.find_first_needed_index(&session.storage.log, &metrics).checked_sub(1)
        {
            session.raft.trigger().purge_log(index).await.ok();
        }
    }
}
