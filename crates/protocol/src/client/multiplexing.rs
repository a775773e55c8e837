//! The one connection of a site in a large fleet, which carries its pings too. A node that is merely busy answers them,
//! so overload causes no handshakes. See journal/decisions/cluster/overload.md.

use std::collections::BTreeMap;
use std::sync::MutexGuard;
use std::sync::atomic::Ordering;
use std::time::Duration;

use reqwest::{Method, Response};
use tokio::time::{Instant, sleep_until, timeout};

use super::{CONNECT_TIMEOUT, Client, DEMOTION_DURATION};
use crate::tls::create_multiplexed_client_builder;
use crate::wire::AVOID_HEADER;

/// The number of active sites from which a site's requests share one connection, since a node lacks the descriptors for
/// three of each site. A smaller fleet uses separate connections, so that no heartbeat queues behind an upload on a
/// slow link.
const MIN_MULTIPLEXED_SITE_COUNT: u32 = 1000;
/// The least ping delay for each active site, which limits a whole fleet to 10,000 pings a second.
const PING_DELAY_PER_SITE: Duration = Duration::from_micros(100);
/// It leaves time for a failover within a site's idle timeout.
const MAX_PING_DELAY: Duration = Duration::from_secs(5);
/// It outlasts the detection of a paused node.
const RECENT_FAILURE_AGE: Duration = Duration::from_secs(15);

pub(super) struct MultiplexedConnection {
    http: reqwest::Client,
    replied_at: Option<Instant>,
}

fn can_serve_sites(readiness_reply: Response) -> bool {
    !readiness_reply.status().is_server_error() && !readiness_reply.headers().contains_key(AVOID_HEADER)
}

impl Client {
    pub(super) fn is_multiplexed(&self) -> bool {
        self.active_site_count.load(Ordering::Relaxed) >= MIN_MULTIPLEXED_SITE_COUNT
    }

    pub(super) fn lock_connections(&self) -> MutexGuard<'_, BTreeMap<String, MultiplexedConnection>> {
        self.multiplexed_http.lock().expect("lock is not poisoned")
    }

    pub(super) fn get_multiplexed_http(&self, address: &str) -> reqwest::Client {
        let create_connection = || MultiplexedConnection {
            http: self.build_http_client(create_multiplexed_client_builder(&self.credentials)),
            replied_at: None,
        };
        self.lock_connections().entry(address.to_owned()).or_insert_with(create_connection).http.clone()
    }

    pub(super) fn record_connection_reply(&self, address: &str) {
        if let Some(connection) = self.lock_connections().get_mut(address) {
            connection.replied_at = Some(Instant::now());
        }
    }

    /// Keeps only the connection to the best-ranked node. Another one closes when its last request ends.
    pub(super) fn close_spare_connections(&self) {
        self.http.lock().expect("lock is not poisoned").take_if(|_| self.is_multiplexed());
        if self.lock_connections().len() > 1 {
            let best_address = self.rank_addresses().into_iter().next();
            self.lock_connections().retain(|address, _| Some(address) == best_address.as_ref());
        }
    }

    /// A request that has waited long for its admission is in a long round, and gains little from frequent pings.
    pub(super) fn compute_fleet_ping_delay(&self, request_age: Duration) -> Duration {
        let fleet_delay = PING_DELAY_PER_SITE * self.active_site_count.load(Ordering::Relaxed);
        fleet_delay.max(if self.is_multiplexed() { request_age / 2 } else { Duration::ZERO }).min(MAX_PING_DELAY)
    }

    /// Any reply on a shared connection shows that its node runs, so it replaces a ping.
    pub(super) async fn wait_for_connection_silence(&self, address: &str, duration: Duration) {
        let find_reply_time = || self.lock_connections().get(address).and_then(|connection| connection.replied_at);
        while let Some(replied_at) = find_reply_time().filter(|time| time.elapsed() < duration) {
            sleep_until(replied_at + duration).await;
        }
    }

    /// A site that must leave the node at `address`, after an attempt that began at `start`, treats the other nodes as
    /// equal. Otherwise all sites would avoid one that has returned, and crowd onto the rest.
    ///
    /// A series of failures forgets nothing, and a replica's failure no shard's. Shards rank first, so the site would
    /// otherwise keep returning to failed ones.
    pub(super) fn forget_old_failures(&self, address: &str, start: Instant) {
        let mut failed_at = self.lock_failure_times();
        if !self.is_multiplexed() || failed_at.values().any(|&time| start - time < RECENT_FAILURE_AGE) {
            return;
        }
        let shard_addresses = self.shard_addresses.lock().expect("lock is not poisoned");
        let is_shard = |address: &str| shard_addresses.iter().any(|shard| shard == address);
        failed_at.retain(|other, _| is_shard(other) && !is_shard(address));
    }

    /// Ends a demotion only when the node is ready, so that no round waits for sites that return to a dead or isolated
    /// node. The random delay keeps its sites from returning at once.
    pub(super) fn probe_demoted_nodes(&self) {
        let addresses = self.credentials.get_replica_addresses();
        self.lock_failure_times().retain(|address, _| addresses.contains(address));
        for (address, failed_at) in self.lock_failure_times().iter_mut().filter(|_| self.is_multiplexed()) {
            if failed_at.elapsed() > DEMOTION_DURATION.mul_f64(rand::random_range(0.5..1.5)) {
                *failed_at = Instant::now();
                let (client, address) = (self.clone(), address.clone());
                tokio::spawn(async move {
                    let reply =
                        timeout(CONNECT_TIMEOUT, client.build_request(Method::GET, &address, "/v1/ready").send());
                    if reply.await.is_ok_and(|reply| reply.is_ok_and(can_serve_sites)) {
                        client.lock_failure_times().remove(&address);
                    }
                    client.close_spare_connections();
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClientOptions;
    use crate::client::Failure;
    use crate::pki::{Authority, Identity, Role};

    fn create_client(directory: &std::path::Path, addresses: &[String]) -> Client {
        let (authority, identity) = (Authority::generate_self_signed().unwrap(), Identity::new(Role::Site, "north"));
        let credentials = authority.issue_credentials(directory, &identity, addresses, Duration::from_hours(1));
        let client = Client::new(credentials.unwrap(), ClientOptions::default()).unwrap();
        client.active_site_count.store(MIN_MULTIPLEXED_SITE_COUNT, Ordering::Relaxed);
        client
    }

    #[tokio::test(start_paused = true)]
    async fn site_stays_with_the_replicas_after_every_shard_has_failed_slowly() {
        let addresses = Vec::from_iter((1..=6).map(|port| format!("127.0.0.1:{port}")));
        let (directory, shards) = (tempfile::tempdir().unwrap(), &addresses[..3]);
        let client = create_client(directory.path(), &addresses);
        *client.shard_addresses.lock().unwrap() = shards.to_vec();
        let measure_call = async |failed_addresses: &[String]| {
            let start = Instant::now();
            let attempt = async |address| {
                if !failed_addresses.contains(&address) {
                    return Ok(());
                }
                tokio::time::sleep(Duration::from_secs(10)).await;
                Err(Failure::Transient(address))
            };
            client.run_with_failover(attempt).await.unwrap();
            start.elapsed().as_secs()
        };
        assert_eq!([measure_call(shards).await, measure_call(shards).await], [30, 0]);
        tokio::time::sleep(2 * RECENT_FAILURE_AGE).await;
        assert_eq!(measure_call(&[shards, &client.rank_addresses()[..1]].concat()).await, 10);
    }

    #[tokio::test]
    async fn removed_node_is_not_probed() {
        let (directory, addresses) = (tempfile::tempdir().unwrap(), ["127.0.0.1:1".to_owned()]);
        let client = create_client(directory.path(), &addresses);
        client.demote_node(&addresses[0]);
        client.demote_node("127.0.0.1:2");
        client.probe_demoted_nodes();
        assert_eq!(Vec::from_iter(client.lock_failure_times().keys().cloned()), addresses);
    }
}
