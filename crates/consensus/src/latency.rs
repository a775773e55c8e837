//! Lengthens a node's timeouts while its links to a majority are too slow for the usual ones.
//!
//! A leader has one heartbeat in flight per follower, so its lease lapses when a round trip takes half of it. It then
//! refuses writes, and no other node can do better. Timeouts affect only progress, so the nodes need not agree on them.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use crate::node::{LEADER_LEASE, Node};

/// The factor on all timeouts while the links to a majority are slow.
const SLOW_TIMEOUT_FACTOR: u32 = 4;
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The timeout of a latency probe. It covers the three round trips of a new connection on the slowest supported link.
const PROBE_TIMEOUT: Duration = Duration::from_secs(8);
/// The number of consecutive slow probes that lengthen the timeouts. A pause, a healed partition or a new connection
/// makes only one probe slow.
const SLOW_PROBE_COUNT: u32 = 3;
/// The number of consecutive fast probes that restore the usual timeouts. It is high, since each change restarts Raft.
const FAST_PROBE_COUNT: u32 = 20;

pub async fn adapt_timeouts(node: &Arc<Node>) -> Infallible {
    loop {
        wait_for_round_trips(node, SLOW_PROBE_COUNT, |round_trip| round_trip > LEADER_LEASE / 2).await;
        tracing::warn!("the links to a majority are slow; multiplying the timeouts by {SLOW_TIMEOUT_FACTOR}");
        node.transport.timeout_factor.send_replace(SLOW_TIMEOUT_FACTOR);
        wait_for_round_trips(node, FAST_PROBE_COUNT, |round_trip| round_trip < LEADER_LEASE / 4).await;
        tracing::info!("the links are fast again; using the usual timeouts");
        node.transport.timeout_factor.send_replace(1);
    }
}

/// Returns after `probe_count` consecutive probes that reach a majority and satisfy `condition`.
async fn wait_for_round_trips(node: &Arc<Node>, probe_count: u32, condition: impl Fn(Duration) -> bool) {
    let mut match_count = 0;
    while match_count < probe_count {
        sleep(PROBE_INTERVAL).await;
        match_count = if measure_majority_round_trip(node).await.is_some_and(&condition) { match_count + 1 } else { 0 };
    }
}

async fn measure_majority_round_trip(node: &Arc<Node>) -> Option<Duration> {
    let voters = node.create_report().ok()?.replicas.into_iter().filter(|replica| replica.is_voter);
    let mut addresses: Vec<_> = voters.map(|voter| node.transport.get_address(voter.id, &voter.peer)).collect();
    // A node without a membership needs the longer timeouts in order to get one.
    if addresses.is_empty() {
        addresses.extend(node.config.peers.iter().map(|peer| peer.consensus_address.clone()));
    }
    let (start, majority_index) = (Instant::now(), addresses.len() / 2);
    // The probes are separate tasks, because cancelling those of the slowest nodes would close their connections.
    let spawn_probe = |address: String| {
        let node = node.clone();
        tokio::spawn(async move {
            address == node.config.node.consensus_address || node.transport.send_probe(&address, PROBE_TIMEOUT).await
        })
    };
    let probes: FuturesUnordered<_> = addresses.into_iter().map(spawn_probe).collect();
    let mut answers = probes.filter(|result| std::future::ready(matches!(result, Ok(true)))).skip(majority_index);
    answers.next().await.map(|_| start.elapsed())
}
