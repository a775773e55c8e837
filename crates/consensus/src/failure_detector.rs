//! Decides how long a follower waits for a heartbeat. See `journal/decisions/cluster/leader-failover.md`.
//!
//! No fixed timeout suits both an idle and an overloaded machine, so it grows with the delays that this node has seen.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::node::HEARTBEAT_INTERVAL;
use crate::poll::POLL_INTERVAL;

/// The shortest time without a heartbeat after which a follower suspects its leader.
const MIN_TIMEOUT: Duration = Duration::from_millis(350);
/// The least timeout for each active site. A large fleet's bursts can stall a leader without warning, and its rounds
/// are too long to gain from a quick election.
const TIMEOUT_PER_SITE: Duration = Duration::from_micros(350);
/// The multiple of `FailureDetector::recent_delay` that is added to the timeout.
const DELAY_FACTOR: u32 = 8;
/// The half-life of `FailureDetector::recent_delay`.
const DELAY_HALF_LIFE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct FailureDetector {
    /// The decaying maximum of this thread's scheduling delays and of the lateness of heartbeats.
    recent_delay: Duration,
    /// The time since the last heartbeat. Absent until the leader of `term` has been heard.
    idle_time: Option<Duration>,
    term: u64,
}

impl FailureDetector {
    /// Sleeps for one poll interval. `observe_leader` returns the term, and the time since the last contact with a
    /// leader.
    pub async fn wait_for_tick(&mut self, observe_leader: impl Fn() -> (u64, Duration)) {
        let start = Instant::now();
        sleep(POLL_INTERVAL).await;
        let (term, idle_time) = observe_leader();
        self.record_tick(start.elapsed(), term, idle_time);
    }

    fn record_tick(&mut self, tick_duration: Duration, term: u64, idle_time: Duration) {
        // A gap between heartbeats that ends with a new leader was a failure, and says nothing about delays.
        if std::mem::replace(&mut self.term, term) != term {
            self.idle_time = None;
        }
        let has_new_contact = idle_time < tick_duration;
        let gap = self.idle_time.filter(|_| has_new_contact).unwrap_or_default();
        self.idle_time = (has_new_contact || self.idle_time.is_some()).then_some(idle_time);
        let decayed = self.recent_delay.mul_f64(0.5_f64.powf(POLL_INTERVAL.div_duration_f64(DELAY_HALF_LIFE)));
        self.recent_delay =
            decayed.max(tick_duration.saturating_sub(POLL_INTERVAL)).max(gap.saturating_sub(2 * HEARTBEAT_INTERVAL));
    }

    pub fn has_timed_out(&self, active_site_count: u32) -> bool {
        self.idle_time > Some(MIN_TIMEOUT.max(TIMEOUT_PER_SITE * active_site_count) + self.recent_delay * DELAY_FACTOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each tick is (duration, term, idle time) in milliseconds. Returns the idle time at which the detector times out.
    fn measure_timeout_ms(ticks: &[(u64, u64, u64)], active_site_count: u32) -> u64 {
        let mut detector = FailureDetector::default();
        for &(tick_ms, term, idle_ms) in ticks {
            detector.record_tick(Duration::from_millis(tick_ms), term, Duration::from_millis(idle_ms));
        }
        let has_timed_out = |idle_ms: &u64| {
            detector.record_tick(POLL_INTERVAL, detector.term, Duration::from_millis(*idle_ms));
            detector.has_timed_out(active_site_count)
        };
        (50..).step_by(50).find(has_timed_out).unwrap()
    }

    #[test]
    fn timeout_grows_with_the_fleet_and_recent_delays_but_not_with_a_failover() {
        let on_time = (50, 1, 0);
        assert_eq!(measure_timeout_ms(&[on_time], 1000), 400);
        assert!(measure_timeout_ms(&[on_time], 10_000) > 2000);
        assert_eq!(measure_timeout_ms(&[on_time, (50, 1, 600), (50, 2, 650), (50, 2, 0)], 120), 400);
        assert!(measure_timeout_ms(&[(350, 1, 0)], 120) > 2000);
        assert!(measure_timeout_ms(&[on_time, (50, 1, 500), on_time], 120) > 2000);
        assert_eq!(measure_timeout_ms(&[&[(350, 1, 0)][..], &[on_time; 1200]].concat(), 120), 400);
    }
}
