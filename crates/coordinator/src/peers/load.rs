//! How busy each node is, and the comparisons that move work away from a slow one.
//!
//! Only a comparison decides: when every node is overloaded, moving sites just adds their handshakes.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The pings of about a minute, so that a path which has become longer stops counting as a queue.
const ROUND_TRIP_SAMPLE_COUNT: usize = 240;
/// What a move costs a site, with a margin: a handshake, and a whole upload instead of a patch.
const MIN_SAVED_WAIT: Duration = Duration::from_secs(1);
/// The least ratio of the waits. A node whose sites have left still stores copies, so a smaller one gains little.
const WAIT_FACTOR: u32 = 4;
/// The share of time in which a stalled process does not run, and the most for a process that counts as responsive.
const MIN_STALLED_SHARE: f32 = 0.5;
const MAX_RESPONSIVE_SHARE: f32 = 0.1;

/// What a node reports in its pings.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct NodeLoad {
    /// How long a site's new transfer would wait for its admission.
    pub transfer_wait: Duration,
    /// The share of the last seconds in which the process could not run.
    pub stalled_share: f32,
    /// The node is near its limit of descriptors.
    pub is_full: bool,
    /// `is_stalled_beside` holds for the node.
    pub is_slow: bool,
}

impl NodeLoad {
    /// Whether a site that moves to one of `others` by rendezvous hashing can expect a far shorter wait.
    pub fn is_backlogged_beside(&self, others: &[Self]) -> bool {
        let mean_wait =
            others.iter().map(|other| other.transfer_wait).sum::<Duration>().checked_div(others.len() as u32);
        others.iter().all(|other| !other.is_full)
            && mean_wait.is_some_and(|wait| self.transfer_wait > WAIT_FACTOR * wait + MIN_SAVED_WAIT)
    }

    /// Whether this process is mostly stopped, while a majority of `voter_count` voters runs.
    pub fn is_stalled_beside(&self, other_voters: &[Self], voter_count: usize) -> bool {
        let responsive_count = other_voters.iter().filter(|other| other.stalled_share < MAX_RESPONSIVE_SHARE).count();
        self.stalled_share > MIN_STALLED_SHARE && responsive_count > voter_count / 2
    }
}

/// The durations of the last pings to one node.
#[derive(Default)]
pub struct RoundTrips(VecDeque<Duration>);

impl RoundTrips {
    pub fn record_round_trip(&mut self, duration: Duration) {
        self.0.truncate(ROUND_TRIP_SAMPLE_COUNT - 1);
        self.0.push_front(duration);
    }

    /// Returns how long each of the last two pings waited in queues, on the links and in both processes. One lost packet
    /// or burst delays only one.
    pub fn compute_queue_delay(&self) -> Option<Duration> {
        Some(*self.0.iter().take(2).min()? - *self.0.iter().min()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_sheds_sites_only_to_nodes_with_far_shorter_waits_and_free_descriptors() {
        let create_load = |(wait_ms, is_full)| NodeLoad {
            transfer_wait: Duration::from_millis(wait_ms),
            is_full,
            ..NodeLoad::default()
        };
        for (own_ms, others, expected) in [
            (20_000, &[(2000, false), (3000, false)][..], true),
            (20_000, &[(0, false), (19_000, false)], false),
            (20_000, &[(0, false), (0, true)], false),
            (900, &[(0, false), (0, false)], false),
            (20_000, &[], false),
        ] {
            let loads = Vec::from_iter(others.iter().copied().map(create_load));
            assert_eq!(create_load((own_ms, false)).is_backlogged_beside(&loads), expected, "{own_ms}: {others:?}");
        }
    }

    #[test]
    fn process_is_stalled_only_beside_a_responsive_majority() {
        let create_load = |stalled_share| NodeLoad { stalled_share, ..NodeLoad::default() };
        for (own, others, expected) in
            [(0.8, &[0.0, 0.05][..], true), (0.3, &[0.0, 0.0], false), (0.8, &[0.0, 0.4], false), (0.8, &[0.0], false)]
        {
            let loads = Vec::from_iter(others.iter().copied().map(create_load));
            assert_eq!(create_load(own).is_stalled_beside(&loads, 3), expected, "{own}: {others:?}");
        }
    }

    #[test]
    fn longer_path_stops_counting_as_a_queue() {
        let mut round_trips = RoundTrips::default();
        round_trips.record_round_trip(Duration::from_millis(2));
        for expected_ms in [vec![0], vec![198; ROUND_TRIP_SAMPLE_COUNT - 2], vec![0]].concat() {
            round_trips.record_round_trip(Duration::from_millis(200));
            assert_eq!(round_trips.compute_queue_delay(), Some(Duration::from_millis(expected_ms)));
        }
    }
}
