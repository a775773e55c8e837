//! Clusters of real nodes in one process, with real TLS and disks, and simulated partitions.

mod cluster;
mod epochs;
mod membership;
mod random_faults;
mod recovery;
mod replication;

use std::collections::BTreeSet;

use tokio::sync::watch;

/// Delays one node's calls to chosen addresses until the partition ends or the call times out.
#[derive(Default)]
pub struct NetworkFaults {
    blocked_requests: watch::Sender<BTreeSet<String>>,
    blocked_replies: watch::Sender<BTreeSet<String>>,
}

impl NetworkFaults {
    pub async fn wait_until_request_passes(&self, address: &str) {
        self.blocked_requests.subscribe().wait_for(|blocked| !blocked.contains(address)).await.unwrap();
    }

    pub async fn wait_until_reply_passes(&self, address: &str) {
        self.blocked_replies.subscribe().wait_for(|blocked| !blocked.contains(address)).await.unwrap();
    }
}
