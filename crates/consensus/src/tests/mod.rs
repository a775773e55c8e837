//! Clusters of real nodes in one process, with real TLS and disks, and simulated partitions.

mod cluster;
mod epochs;
mod exclusion;
mod membership;
mod random_faults;
mod recovery;
mod replication;

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::watch;

/// Delays one node's calls to chosen addresses until the partition ends or the call times out.
#[derive(Default)]
pub struct NetworkFaults {
    blocked_requests: watch::Sender<BTreeSet<String>>,
    blocked_replies: watch::Sender<BTreeSet<String>>,
    round_trip: watch::Sender<Duration>,
    /// Replaces `EXCLUSION_DELAY`.
    pub exclusion_delay: OnceLock<Duration>,
    request_count: AtomicUsize,
}

impl NetworkFaults {
    pub async fn wait_until_request_passes(&self, address: &str) {
        self.request_count.fetch_add(1, Ordering::Relaxed);
        self.blocked_requests.subscribe().wait_for(|blocked| !blocked.contains(address)).await.unwrap();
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
