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
/// How long a node's last report counts. A stalled process takes the other nodes for unreachable.
const MAX_REPORT_AGE: Duration = Duration::from_secs(10);

/// Sleeps for at least `CHECK_INTERVAL`, and returns the share of that time in which the process could not run.
fn measure_stalled_share() -> f32 {
    let (start, mut stalled_time) = (Instant::now(), Duration::ZERO);
    while start.elapsed() < CHECK_INTERVAL {
        let tick_start = Instant::now();
        std::thread::sleep(TICK_INTERVAL);
        stalled_time += tick_start.elapsed().saturating_sub(2 * TICK_INTERVAL);
    }
    stalled_time.div_duration_f32(start.elapsed())
}

/// It has a thread of its own, since a busy runtime delays its timers, and a stalled one each step by seconds.
pub async fn monitor_load(coordinator: Arc<Coordinator>) {
    // Only this future keeps the thread running.
    let handle = Arc::new(coordinator);
    let weak_handle = Arc::downgrade(&handle);
    let run_checks = move || {
        let (mut stalled_shares, mut backlog_check_count) = (VecDeque::from([0.0; STALL_SAMPLE_COUNT]), 0);
        loop {
            stalled_shares.pop_front();
            stalled_shares.push_back(measure_stalled_share());
            let Some(coordinator) = weak_handle.upgrade() else { return };
            // One long pause is one sample, so only repeated stalls give a high mean.
            let stalled_share = stalled_shares.iter().sum::<f32>() / STALL_SAMPLE_COUNT as f32;
            coordinator.check_load(stalled_share, &mut backlog_check_count);
        }
    };
    spawn_blocking(run_checks).await.ok();
}

impl Coordinator {
    fn check_load(&self, stalled_share: f32, backlog_check_count: &mut u32) {
        let (tasks, peers) = (self.list_tasks().unwrap_or_default(), self.peers.list_reachable_peers());
        let windows = || tasks.iter().map(|task| &task.admission.transfers);
        let read_report = |peer: &Peer| {
            let ping = peer.last_ping.lock();
            ping.as_ref()
                .filter(|ping| ping.answered_at.elapsed() < MAX_REPORT_AGE)
                .map(|ping| (ping.load, ping.is_shard))
        };

        // A queue that delays the pings to every other node is this node's own.
        let queue_delay = peers.iter().filter_map(|peer| peer.round_trips.lock().compute_queue_delay()).min();
        if let Some(delay) = queue_delay.filter(|delay| *delay > MAX_PING_QUEUE_DELAY) {
            windows().for_each(|window| window.shrink_window(MAX_PING_QUEUE_DELAY.div_duration_f64(delay)));
        }

        let mut load = NodeLoad {
            transfer_wait: windows().map(|window| window.estimate_wait()).max().unwrap_or_default(),
            stalled_share,
            is_full: self.site_turns.is_nearly_full(),
            is_slow: false,
        };
        let status = self.consensus.get_status();
        let voters = status.get_voters();
        let voter_loads = voters.iter().filter_map(|voter| Some(read_report(&self.peers.get_member_peer(voter))?.0));
        load.is_slow = load.is_stalled_beside(&Vec::from_iter(voter_loads), voters.len());
        let was_slow = std::mem::replace(&mut *self.load.lock(), load).is_slow;
        if load.is_slow && !was_slow {
            tracing::warn!(stalled_share, "this process is stopped for most of the time; passing its work on");
            // `step_down_while_impaired` repeats this if it fails.
            if let Some(successor) = self.list_successors(&voters, None).first().filter(|_| status.is_leader()) {
                futures::executor::block_on(self.consensus.transfer_leadership(successor.id)).ok();
            }
        }

        let reports = Vec::from_iter(peers.iter().filter_map(|peer| Some((peer, read_report(peer)?))));
        reports.iter().filter(|(_, (load, _))| load.is_slow).for_each(|(peer, _)| peer.health.add_penalty());
        let alternatives = reports.iter().filter(|(_, (_, is_shard))| *is_shard == self.config.shard);
        let is_backlogged = load.is_backlogged_beside(&Vec::from_iter(alternatives.map(|(_, (load, _))| *load)));
        *backlog_check_count = if is_backlogged { *backlog_check_count + 1 } else { 0 };
        if *backlog_check_count >= MIN_BACKLOG_CHECK_COUNT || load.is_slow {
            windows().for_each(|window| window.shed_waiters(SHED_DIVISOR));
        }
        let slot_counts = Vec::from_iter(windows().map(|window| window.get_slot_count()));
        tracing::debug!(?load, ?queue_delay, ?slot_counts, "measured the load");
    }
}
