//! Decides how long a leader may be silent. See `journal/decisions/cluster/leader-failover.md`.
//!
//! No fixed timeout suits both an idle and an overloaded machine, so it grows with the delays that this node has seen.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::node::HEARTBEAT_INTERVAL;
use crate::poll::POLL_INTERVAL;

const MIN_TIMEOUT: Duration = Duration::from_millis(350);
/// A large fleet's bursts can stall a leader without warning, and its rounds are too long to gain from a quick election.
const TIMEOUT_PER_SITE: Duration = Duration::from_micros(350);
/// The timeout's margin over the longest recent delay.
const DELAY_FACTOR: u32 = 8;
const DELAY_HALF_LIFE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct FailureDetector {
    /// The decaying maximum of this thread's scheduling delays and of the lateness of heartbeats.
    recent_delay: Duration,
    /// Absent until the leader of `term` has been heard.
    silence: Option<Duration>,
    term: u64,
}

impl FailureDetector {
    /// Sleeps for one poll interval. `observe_leader` returns the term, and the time since the last contact with a leader.
    pub async fn wait_for_tick(&mut self, observe_leader: impl Fn() -> (u64, Duration)) {
        let start = Instant::now();
        sleep(POLL_INTERVAL).await;
        let (term, silence) = observe_leader();
        self.record_tick(start.elapsed(), term, silence);
    }

    fn record_tick(&mut self, tick_duration: Duration, term: u64, silence: Duration) {
        // A silence that ends with a new leader was a failure, and says nothing about delays.
        if std::mem::replace(&mut self.term, term) != term {
            self.silence = None;
        }
        let has_new_contact = silence < tick_duration;
        let gap = self.silence.filter(|_| has_new_contact).unwrap_or_default();
        self.silence = (has_new_contact || self.silence.is_some()).then_some(silence);
        let decayed = self.recent_delay.mul_f64(0.5_f64.powf(POLL_INTERVAL.div_duration_f64(DELAY_HALF_LIFE)));
        self.recent_delay =
            decayed.max(tick_duration.saturating_sub(POLL_INTERVAL)).max(gap.saturating_sub(2 * HEARTBEAT_INTERVAL));
    }

    pub fn has_timed_out(&self, roster_size: u32) -> bool {
        self.silence > Some(MIN_TIMEOUT.max(TIMEOUT_PER_SITE * roster_size) + self.recent_delay * DELAY_FACTOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each tick is (duration, term, silence) in milliseconds. Returns how long a silence then lasts until its timeout.
    fn measure_timeout_ms(ticks: &[(u64, u64, u64)], roster_size: u32) -> u64 {
        let mut detector = FailureDetector::default();
        for &(tick_ms, term, silence_ms) in ticks {
            detector.record_tick(Duration::from_millis(tick_ms), term, Duration::from_millis(silence_ms));
        }
        let has_timed_out = |silence_ms: &u64| {
            detector.record_tick(POLL_INTERVAL, detector.term, Duration::from_millis(*silence_ms));
            detector.has_timed_out(roster_size)
        };
        (50..).step_by(50).find(has_timed_out).unwrap()
    }

    #[test]
    fn timeout_grows_with_the_fleet_and_recent_delays_but_not_with_a_failover() {
        let punctual = (50, 1, 0);
        assert_eq!(measure_timeout_ms(&[punctual], 1000), 400);
        assert!(measure_timeout_ms(&[punctual], 10_000) > 2000);
        assert_eq!(measure_timeout_ms(&[punctual, (50, 1, 600), (50, 2, 650), (50, 2, 0)], 120), 400);
        assert!(measure_timeout_ms(&[(350, 1, 0)], 120) > 2000);
        assert!(measure_timeout_ms(&[punctual, (50, 1, 500), punctual], 120) > 2000);
        assert_eq!(measure_timeout_ms(&[&[(350, 1, 0)][..], &[punctual; 1200]].concat(), 120), 400);
    }
}
