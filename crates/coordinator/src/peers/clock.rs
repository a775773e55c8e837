//! The cluster's time, which a minority of wrong system clocks cannot move.
//! See `journal/decisions/cluster/cluster-clock.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use pessimist_consensus::Member;
use pessimist_protocol::pki::Credentials;
use pessimist_protocol::runtime::{
    get_cluster_time_ms, get_now_ms, get_system_time_ms, is_clock_confirmed, set_cluster_time, set_provisional_time,
};
use pessimist_protocol::tls::create_clock_client_builder;
use pessimist_protocol::wire::ErrorCode;
use serde::{Deserialize, Serialize};

use super::{Peer, PeerPool, Peers};
use crate::NodeConfig;
use crate::error::{Error, Result};

/// The largest difference between two clocks that agree. It exceeds the error of a reading over the slowest supported
/// link.
pub const CLOCK_TOLERANCE_MS: u64 = 5_000;
/// The smallest correction of the cluster's time. A smaller one is within the error of the readings, and would only add
/// jitter.
const MIN_CORRECTION_MS: u64 = 500;
const UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// The age above which a replica's clock reading is ignored.
const MAX_READING_AGE: Duration = Duration::from_secs(3);
const FETCH_INTERVAL: Duration = Duration::from_secs(2);
/// The timeout of a request for a replica's time. It covers a new connection over the slowest supported link.
const FETCH_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReading {
    pub system_time_ms: u64,
    pub cluster_time_ms: Option<u64>,
    /// The time that the node uses, which can also be a provisional one.
    pub now_ms: u64,
}

impl ClockReading {
    pub fn read_own_clocks() -> Self {
        Self { system_time_ms: get_system_time_ms(), cluster_time_ms: get_cluster_time_ms(), now_ms: get_now_ms() }
    }

    fn add_duration(self, duration: Duration) -> Self {
        let add_to = |time_ms: u64| time_ms.saturating_add(duration.as_millis() as u64);
        Self {
            system_time_ms: add_to(self.system_time_ms),
            cluster_time_ms: self.cluster_time_ms.map(add_to),
            now_ms: add_to(self.now_ms),
        }
    }
}

/// Returns the median of the majority of `voter_count` clocks that agree most closely.
///
/// If all voters answer and no majority agrees, several clocks are wrong, and the median of all is the best estimate.
fn find_agreed_time(mut times_ms: Vec<u64>, voter_count: usize) -> Option<u64> {
    times_ms.sort_unstable();
    let compute_spread = |window: &&[u64]| window[window.len() - 1] - window[0];
    let majority = times_ms.windows(voter_count / 2 + 1).min_by_key(compute_spread)?;
    if compute_spread(&majority) <= CLOCK_TOLERANCE_MS {
        return Some(majority[majority.len() / 2]);
    }
    (times_ms.len() == voter_count && voter_count > 2).then(|| times_ms[voter_count / 2])
}

/// Returns a time that is not after the true one, since a majority of `voter_count` clocks includes a right one.
fn find_earliest_time(times_ms: Vec<u64>, voter_count: usize) -> Option<u64> {
    times_ms.iter().copied().min().filter(|_| times_ms.len() > voter_count / 2)
}

/// Lists each replica once. During its promotion, one that lost its disk is a voter under its old and its new ID.
fn list_distinct_voters(mut members: Vec<Member>) -> Vec<Member> {
    members.retain(|member| member.is_voter);
    // Members are sorted by name.
    members.dedup_by(|member, previous| member.peer == previous.peer);
    members
}

impl Peers {
    /// Returns each voter's name and, if it has answered lately, its clocks as of now.
    pub fn list_clock_readings(&self) -> Vec<(String, Option<ClockReading>)> {
        let (own_reading, max_age) = (ClockReading::read_own_clocks(), self.consensus.scale_timeout(MAX_READING_AGE));
        let voters = list_distinct_voters(self.consensus.get_status().members);
        let readings = voters.into_iter().map(|voter| {
            let peer = self.get_member_peer(&voter);
            let ping = peer.last_ping.lock();
            let recent_ping = ping.as_ref().filter(|ping| ping.answered_at.elapsed() < max_age);
            let reading = recent_ping.map(|ping| ping.clock.add_duration(ping.answered_at.elapsed()));
            (voter.peer.name, if self.is_own_peer(&peer) { Some(own_reading) } else { reading })
        });
        readings.collect()
    }

    /// Without a majority, the cluster's time continues on the monotonic clock, or is taken from a node that has it.
    pub fn update_cluster_time(&self) {
        let voters = self.list_clock_readings();
        let readings: Vec<_> = voters.iter().filter_map(|(_, reading)| *reading).collect();
        apply_readings(&readings, voters.len());
    }

    /// Returns how far `get_now_ms` may be ahead of the true time, or `u64::MAX` if too few replicas answer.
    pub fn compute_max_clock_lead_ms(&self) -> u64 {
        if is_clock_confirmed() {
            return 0;
        }
        let voters = self.list_clock_readings();
        let times_ms = voters.iter().filter_map(|(_, reading)| Some(reading.as_ref()?.now_ms)).collect();
        find_earliest_time(times_ms, voters.len()).map_or(u64::MAX, |time_ms| get_now_ms().saturating_sub(time_ms))
    }

    /// Returns the time for a record that a wrong clock would spoil for good. After an error, clients try another node.
    pub fn get_confirmed_time_ms(&self) -> Result<u64> {
        self.update_cluster_time();
        let message = "no majority of the replicas has confirmed this node's clock";
        get_cluster_time_ms().ok_or_else(|| Error::new(ErrorCode::Unavailable, message))
    }

    /// Asks the stored or else the configured replicas for the time, whatever this clock says of their certificates.
    async fn fetch_cluster_time(
        &self,
        credentials: &Credentials,
        configured_nodes: &[NodeConfig],
    ) -> reqwest::Result<()> {
        let pool = PeerPool::from_builder(|| create_clock_client_builder(credentials))?;
        let replicas: Vec<_> = match self.consensus.read_stored_membership() {
            Some((members, _)) => {
                list_distinct_voters(members).iter().map(|voter| pool.get_member_peer(voter)).collect()
            }
            None => {
                let replicas = configured_nodes.iter().filter(|node| !node.worker);
                replicas.map(|node| pool.get_peer(&node.name, &node.api_address)).collect()
            }
        };
        let fetch_reading = async |peer: &Arc<Peer>| {
            if self.is_own_peer(peer) {
                return Some((ClockReading::read_own_clocks(), Instant::now(), 0..=u64::MAX));
            }
            let reply = peer.send_ping(FETCH_TIMEOUT).await.ok()?;
            let validity_ms = reply.health.certificate_starts_at_ms..=reply.health.certificate_expires_at_ms;
            (reply.health.name == peer.name).then(|| (reply.clock, Instant::now(), validity_ms))
        };
        let replies = join_all(replicas.iter().map(fetch_reading)).await.into_iter().flatten();
        let mut readings = Vec::new();
        for (reading, read_at, validity_ms) in replies {
            let reading = reading.add_duration(read_at.elapsed());
            // Two replicas cannot tell whose clock is wrong, but only on this one's can they connect.
            if !validity_ms.contains(&get_now_ms()) && validity_ms.contains(&reading.now_ms) {
                set_provisional_time(reading.now_ms);
            }
            readings.push(reading);
        }
        // A membership from an old disk can name this node alone, which confirms nothing.
        if replicas.iter().any(|peer| !self.is_own_peer(peer)) && !is_clock_confirmed() {
            apply_readings(&readings, replicas.len());
        }
        Ok(())
    }
}

fn apply_readings(readings: &[ClockReading], voter_count: usize) {
    let agreed_ms = find_agreed_time(readings.iter().map(|reading| reading.system_time_ms).collect(), voter_count);
    let corrected_ms = match get_cluster_time_ms() {
        Some(current_ms) => agreed_ms.filter(|agreed_ms| agreed_ms.abs_diff(current_ms) > MIN_CORRECTION_MS),
        None => agreed_ms.or_else(|| readings.iter().find_map(|reading| reading.cluster_time_ms)),
    };
    if let Some(time_ms) = corrected_ms {
        set_cluster_time(time_ms);
    }
}

pub async fn maintain_cluster_time(peers: Arc<Peers>, credentials: Credentials, configured_nodes: Vec<NodeConfig>) {
    let follow_pings = async {
        loop {
            peers.update_cluster_time();
            tokio::time::sleep(UPDATE_INTERVAL).await;
        }
    };
    // A clock outside the validity of the replicas' certificates refuses every connection, and with it the pings.
    let obtain_first_time = async {
        tokio::time::sleep(FETCH_INTERVAL).await;
        while !is_clock_confirmed() {
            if let Err(error) = peers.fetch_cluster_time(&credentials, &configured_nodes).await {
                tracing::warn!(%error, "cannot ask the replicas for the time");
            }
            tokio::time::sleep(FETCH_INTERVAL).await;
        }
    };
    tokio::join!(follow_pings, obtain_first_time);
}

#[cfg(test)]
mod tests {
    use pessimist_consensus::Role;

    use super::*;

    #[test]
    fn replica_with_two_ids_has_one_clock() {
        let members = [(1, "a"), (2, "b"), (3, "c"), (4, "c")].map(|(id, name)| {
            let [name, api_address, consensus_address] = [name; 3].map(String::from);
            let peer = pessimist_consensus::Peer { name, api_address, consensus_address };
            Member { id, peer, role: Role::Voter, is_voter: true, is_holder: true }
        });
        let voters = list_distinct_voters(members.into());
        let times_ms = voters.iter().map(|voter| if voter.peer.name == "c" { 3_700_000 } else { 100_000 });
        assert_eq!(find_agreed_time(times_ms.collect(), voters.len()), Some(100_000));
    }

    #[test]
    fn only_a_majority_of_clocks_bounds_the_time() {
        assert_eq!(find_earliest_time(vec![900, 100], 3), Some(100));
        assert_eq!(find_earliest_time(vec![900, 100], 5), None);
    }

    #[test]
    fn minority_of_wrong_clocks_does_not_move_the_time() {
        for (times_ms, voter_count, expected) in [
            (vec![3_700_000, 100_000, 100_010], 3, Some(100_010)),
            (vec![0, 100_000, 100_010], 3, Some(100_010)),
            (vec![104_000, 100_000, 100_010], 3, Some(100_010)),
            (vec![100_000, 3_700_000], 3, None),
            (vec![3_700_000, 3_700_000, 100_000, 100_010, 100_020], 5, Some(100_010)),
            (vec![100_000, 100_000], 5, None),
            (vec![0, 3_700_000, 100_000], 3, Some(100_000)),
            (vec![7], 1, Some(7)),
            (vec![], 0, None),
        ] {
            assert_eq!(find_agreed_time(times_ms.clone(), voter_count), expected, "{times_ms:?}");
        }
    }
}
