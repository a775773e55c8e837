//! Finds a disk that works, but far more slowly than the others. See `journal/decisions/cluster/slow-leader-disk.md`.
//!
//! Only a comparison decides: when every disk is slow, moving work or the leadership just adds to the delay.

use std::sync::Arc;
use std::time::Duration;

use pessimist_protocol::wire::NodeProblemKind::DiskSlow;

use crate::state::Coordinator;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The lowest write latency that can count as slow. A round waits for about five writes of its leader, so a lower
/// latency costs 50 rounds under 15 s.
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(50);
/// The ratio of a node's write latency to the majority's above which its disk counts as slow.
const SLOWNESS_FACTOR: u32 = 5;

/// Returns the latency within which a majority of `voter_count` voters writes, if `own_latency` is far above it.
fn find_faster_majority(
    own_latency: Duration,
    mut other_latencies: Vec<Duration>,
    voter_count: usize,
) -> Option<Duration> {
    other_latencies.sort_unstable();
    let latency = *other_latencies.get(voter_count / 2)?;
    (own_latency > MIN_SLOW_LATENCY.max(latency * SLOWNESS_FACTOR)).then_some(latency)
}

/// Compares this node's fastest recent write with the others' slowest, so that a burst of load decides nothing.
/// Every slow node, this one included, is tried last for copies and scores.
pub async fn monitor_disk_latency(coordinator: Arc<Coordinator>) {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let status = coordinator.consensus.get_status();
        let mut other_latencies = Vec::new();
        for member in &status.members {
            let peer = coordinator.peers.get_member_peer(member);
            let ping = peer.last_ping.lock();
            let health = ping.as_ref().filter(|_| peer.health.is_reachable()).map(|ping| &ping.health);
            let is_slow = match coordinator.peers.is_own_peer(&peer) {
                true => coordinator.slow_disk_cause.lock().is_some(),
                false => health.is_some_and(|health| health.has_problem(DiskSlow)),
            };
            if is_slow {
                peer.health.add_penalty();
            }
            let latency_ms =
                health.filter(|health| health.is_ready && member.is_voter).and_then(|health| health.disk_latency_ms);
            other_latencies.extend(latency_ms.map(Duration::from_millis));
        }
        let cause = coordinator.blobs.find_latency_range().and_then(|range| {
            let latency = find_faster_majority(*range.start(), other_latencies, status.get_voters().len())?;
            let [own_ms, other_ms] = [*range.start(), latency].map(|latency| latency.as_millis());
            Some(format!("a write to the disk takes {own_ms} ms, and {other_ms} ms on a majority of the replicas"))
        });
        *coordinator.slow_disk_cause.lock() = cause;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disk_is_slow_only_beside_a_majority_of_far_faster_ones() {
        for (own_ms, others_ms, voter_count, expected) in [
            (300, &[2, 4][..], 3, true),
            (40, &[1, 1], 3, false),
            (300, &[2, 100], 3, false),
            (6000, &[6000, 6000], 3, false),
            (300, &[2], 3, false),
            (300, &[2, 300, 3, 4], 5, true),
            (300, &[2, 300, 300, 4], 5, false),
        ] {
            let others = others_ms.iter().copied().map(Duration::from_millis).collect();
            let latency = find_faster_majority(Duration::from_millis(own_ms), others, voter_count);
            assert_eq!(latency.is_some(), expected, "{own_ms} ms beside {others_ms:?}");
        }
    }
}
