//! Clusters of real nodes in one process, with real TLS and disks, and simulated partitions.

mod archive;
mod bounds;
pub mod cluster;
mod copies;
mod epochs;
mod first_start;
mod membership;
mod old_disks;
mod random_faults;
mod recovery;
mod replication;
mod roles;
mod runtime_record;
mod standby;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::watch;

/// Delays one node's calls to chosen addresses until the partition ends or the call times out.
#[derive(Default)]
pub struct NetworkFaults {
    blocked_requests: watch::Sender<BTreeSet<String>>,
    blocked_replies: watch::Sender<BTreeSet<String>>,
    /// Delays the requests that this node receives from commands such as `restore`.
    are_commands_blocked: watch::Sender<bool>,
    /// Delays the snapshots that this node sends, after their receivers have accepted them.
    are_snapshots_blocked: watch::Sender<bool>,
    snapshot_count: AtomicUsize,
    round_trip: watch::Sender<Duration>,
    request_count: AtomicUsize,
}

impl NetworkFaults {
    pub async fn wait_until_request_passes(&self, address: &str) {
        self.request_count.fetch_add(1, Ordering::Relaxed);
        self.blocked_requests.subscribe().wait_for(|blocked| !blocked.contains(address)).await.unwrap();
    }

    pub async fn wait_until_command_passes(&self) {
        self.are_commands_blocked.subscribe().wait_for(|is_blocked| !is_blocked).await.unwrap();
    }

    pub async fn wait_until_snapshot_passes(&self) {
        self.snapshot_count.fetch_add(1, Ordering::Relaxed);
        self.are_snapshots_blocked.subscribe().wait_for(|is_blocked| !is_blocked).await.unwrap();
    }

    pub async fn wait_for_round_trips(&self, count: u32) {
        let duration = *self.round_trip.borrow() * count;
        if !duration.is_zero() {
            tokio::time::sleep(duration).await;
        }
    }

    pub async fn wait_until_reply_passes(&self, address: &str) {
        self.wait_for_round_trips(1).await;
        self.blocked_replies.subscribe().wait_for(|blocked| !blocked.contains(address)).await.unwrap();
    }
}
