//! Measures this node's load, and reacts to congestion and to slow nodes. See `journal/decisions/cluster/overload.md`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::task::spawn_blocking;

use crate::peers::{NodeLoad, Peer};
use crate::state::Coordinator;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The period of the timer whose lateness shows a stall.
const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// The number of check intervals that `NodeLoad::stalled_share` covers.
const STALL_SAMPLE_COUNT: usize = 5;
/// The queueing delay of a ping above which fewer transfers are admitted.
const MAX_PING_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// In each check, a backlogged node sheds `1 / SHED_DIVISOR` of its waiting sites.
const SHED_DIVISOR: usize = 10;
/// The consecutive checks in which a node must be backlogged before that. The waits vary widely within a round.
const MIN_BACKLOG_CHECK_COUNT: u32 = 6;

/// Sleeps for at least `CHECK_INTERVAL`, and returns the share of that time in which the process could not run.
///
/// It needs a thread of its own, since a runtime that is merely busy delays its timers too.
fn measure_stalled_share() -> f32 {
    let (start, mut stalled_time) = (Instant::now(), Duration::ZERO);
    while start.elapsed() < CHECK_INTERVAL {
        let tick_start = Instant::now();
        std::thread::sleep(TICK_INTERVAL);
        stalled_time += tick_start.elapsed().saturating_sub(2 * TICK_INTERVAL);
    }
    stalled_time.div_duration_f32(start.elapsed())
}

pub async fn monitor_load(coordinator: Arc<Coordinator>) {
    let (mut stalled_shares, mut backlog_check_count) = (VecDeque::from([0.0; STALL_SAMPLE_COUNT]), 0);
    loop {
        stalled_shares.pop_front();
        stalled_shares.push_back(spawn_blocking(measure_stalled_share).await.unwrap_or_default());
        let (tasks, peers) = (coordinator.list_tasks().unwrap_or_default(), coordinator.peers.list_reachable_peers());
        let windows = || tasks.iter().map(|task| &task.admission.transfers);
        let list_loads = |is_included: &dyn Fn(&Peer, bool) -> bool| -> Vec<NodeLoad> {
            let read_load = |peer: &Arc<Peer>| {
                let (load, is_shard) = peer.last_ping.lock().as_ref().map(|ping| (ping.load, ping.is_shard))?;
                is_included(peer, is_shard).then_some(load)
            };
            peers.iter().filter_map(read_load).collect()
        };

        // A queue that delays the pings to every other node is this node's own.
        let queue_delay = peers.iter().filter_map(|peer| peer.round_trips.lock().compute_queue_delay()).min();
        if let Some(delay) = queue_delay.filter(|delay| *delay > MAX_PING_QUEUE_DELAY) {
            windows().for_each(|window| window.shrink_window(MAX_PING_QUEUE_DELAY.div_duration_f64(delay)));
        }

        let mut load = NodeLoad {
            transfer_wait: windows().map(|window| window.estimate_wait()).max().unwrap_or_default(),
            // One long pause is one sample, so only repeated stalls give a high mean.
            stalled_share: stalled_shares.iter().sum::<f32>() / STALL_SAMPLE_COUNT as f32,
            is_full: coordinator.site_turns.is_nearly_full(),
            is_slow: false,
        };
        let voters = coordinator.consensus.get_status().get_voters();
        let voter_loads = list_loads(&|peer, _| voters.iter().any(|voter| voter.peer.name == peer.name));
        load.is_slow = load.is_stalled_beside(&voter_loads, voters.len());
        *coordinator.load.lock() = load;

        let is_backlogged = load.is_backlogged_beside(&list_loads(&|_, is_shard| is_shard == coordinator.config.shard));
        backlog_check_count = if is_backlogged { backlog_check_count + 1 } else { 0 };
        if backlog_check_count >= MIN_BACKLOG_CHECK_COUNT || load.is_slow {
            windows().for_each(|window| window.shed_waiters(SHED_DIVISOR));
        }
        for peer in peers.iter().filter(|peer| peer.last_ping.lock().as_ref().is_some_and(|ping| ping.load.is_slow)) {
            peer.health.add_penalty();
        }
        tracing::debug!(?load, ?queue_delay, slot_counts = ?Vec::from_iter(windows().map(|window| window.get_slot_count())), "measured the load");
    }
}
