//! Pings every other member. Separate requests fetch its sites' heartbeats, so that no backlog delays a ping.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join;
use pessimist_consensus::Status;
use pessimist_protocol::wire::{ErrorCode, NodeHealth, NodeReport};
use tokio_util::task::AbortOnDropHandle;

use super::{AnsweredPing, CONNECTION_TIMEOUT, Peer, Peers};
use crate::heartbeats::{HeartbeatCursor, Heartbeats};
use crate::ledger_reader::wait_for_change;

const PING_INTERVAL: Duration = Duration::from_millis(250);
/// How long a node must miss pings to be reported as a problem. Load or a restart causes a shorter outage.
const MIN_REPORTED_OUTAGE: Duration = Duration::from_secs(5);
const PING_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn monitor_peers(peers: Arc<Peers>, heartbeats: Arc<Heartbeats>) {
    let mut status = peers.consensus.watch_status();
    let (mut members, mut tasks) = (Vec::new(), HashMap::new());
    loop {
        if status.borrow_and_update().members != members {
            members = status.borrow().members.clone();
            let others = members.iter().map(|member| &member.peer).filter(|peer| peer.name != peers.own_name);
            let keys: BTreeSet<_> = others.map(|peer| (peer.name.clone(), peer.api_address.clone())).collect();
            tasks.retain(|key, _| keys.contains(key));
            for key in keys {
                let peer = peers.get_peer(&key.0, &key.1);
                let task = join(
                    ping_peer(peers.clone(), peer.clone()),
                    copy_heartbeats(peers.clone(), heartbeats.clone(), peer),
                );
                tasks.entry(key).or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(task)));
            }
        }
        wait_for_change(&mut status).await;
    }
}

/// Returns once `peer`, which leads now, was replaced during a late ping. Raft notices a failure before the ping's
/// timeout.
async fn wait_for_replacement(peers: &Peers, peer: &Peer) {
    let mut status = peers.consensus.watch_status();
    let is_leader = |status: &Status| {
        status.members.iter().any(|member| Some(member.id) == status.leader && member.peer.name == peer.name)
    };
    if !is_leader(&status.borrow()) {
        return std::future::pending().await;
    }
    tokio::time::sleep(peers.consensus.scale_timeout(PING_INTERVAL)).await;
    status.wait_for(|status| !is_leader(status)).await.ok();
}

async fn copy_heartbeats(peers: Arc<Peers>, heartbeats: Arc<Heartbeats>, peer: Arc<Peer>) {
    let mut cursor = HeartbeatCursor::default();
    // A shard never plans a round or answers an administrator, and its work must not grow with the other shards' sites.
    if peers.is_own_node_shard {
        return;
    }
    loop {
        peer.health.wait_until_reachable().await;
        let requested_at = Instant::now();
        // After a partition, a new request succeeds at once, whereas the old one waits for a retransmission.
        let wait_for_reconnection = async {
            peer.health.wait_until_unreachable().await;
            peer.health.wait_until_reachable().await;
        };
        let result = tokio::select! {
            biased;
            result = peer.fetch_heartbeats(cursor) => result,
            () = wait_for_reconnection => continue,
        };
        let has_more = result.as_ref().is_ok_and(|page| page.has_more);
        if let Ok(page) = result {
            cursor = page.next_cursor;
            heartbeats.record_page(page, requested_at);
        }
        if !has_more {
            tokio::time::sleep(PING_INTERVAL).await;
        }
    }
}

async fn ping_peer(peers: Arc<Peers>, peer: Arc<Peer>) {
    loop {
        let start = Instant::now();
        let timeout = peers.consensus.scale_timeout(PING_TIMEOUT);
        // A late ping continues, so that the next one finds a connection although a handshake exceeds `timeout`.
        let (target, request_timeout) = (peer.clone(), peers.consensus.scale_timeout(CONNECTION_TIMEOUT));
        let request = tokio::spawn(async move { target.send_ping(request_timeout).await });
        let result = tokio::select! {
            biased;
            result = request => result.unwrap_or_else(|error| Err(error.into())),
            () = tokio::time::sleep(timeout) => Err(peer.create_error(ErrorCode::Unavailable, "the ping timed out")),
            () = wait_for_replacement(&peers, &peer) => {
                Err(peer.create_error(ErrorCode::Unavailable, "it fell silent as the leader"))
            }
        };
        // A saturated link delays a ping, while the peer's other replies show that it works.
        if result.is_err() && start.elapsed() >= timeout && peer.reply_progress.measure_idle_time() < timeout / 2 {
            continue;
        }
        let result = result.and_then(|reply| match &reply.health.name {
            name if *name == peer.name => Ok(reply),
            name => Err(peer.create_error(ErrorCode::Unavailable, format!("node {name} answers at its address"))),
        });
        match (peer.health.set_reachable(result.is_ok()), &result) {
            (true, Ok(_)) => tracing::info!(node = peer.name, "node is reachable again"),
            (true, Err(error)) => tracing::warn!(node = peer.name, %error, "node is unreachable"),
            (false, _) => {}
        }
        if result.as_ref().is_err_and(|error| error.get_code() == ErrorCode::Forbidden) {
            peers.refusal_signal.notify_waiters();
        }
        if let Ok(reply) = result {
            peer.round_trips.lock().record_round_trip(start.elapsed());
            peer.set_scoring_thread_count(reply.scoring_thread_count);
            // After a pause of this process, the reply is older than the round trip suggests.
            let answered_at = start + start.elapsed().min(timeout) / 2;
            *peer.last_ping.lock() = Some(AnsweredPing {
                answered_at,
                health: reply.health,
                clock: reply.clock,
                reachable_names: reply.reachable_names,
                unreachable_names: reply.unreachable_names,
                is_shard: reply.is_shard,
                load: reply.load,
            });
            peers.update_cluster_time();
        }
        tokio::time::sleep(PING_INTERVAL).await;
    }
}

impl Peers {
    /// Tells whether `peer` has answered no ping for `MIN_REPORTED_OUTAGE`.
    pub fn is_persistently_unreachable(&self, peer: &Peer) -> bool {
        !peer.health.is_reachable()
            && peer.last_ping.lock().as_ref().is_none_or(|ping| ping.answered_at.elapsed() > MIN_REPORTED_OUTAGE)
    }

    /// Returns once a request to `peer` is not worth awaiting. One missed ping does not show that, and the first wait
    /// lets a node that has just started answer.
    pub async fn wait_until_persistently_unreachable(&self, peer: &Peer) {
        loop {
            tokio::time::sleep(self.consensus.scale_timeout(PING_TIMEOUT)).await;
            if self.is_persistently_unreachable(peer) {
                return;
            }
        }
    }

    /// Returns the voters that have not answered for some seconds, on their API port or on their Raft port.
    pub fn list_unreachable_voters(&self) -> Vec<String> {
        let mut voters = self.consensus.get_status().get_voters();
        let raft_names = self.consensus.get_contact().unreachable_names;
        voters.retain(|voter| {
            raft_names.contains(&voter.peer.name) || self.is_persistently_unreachable(&self.get_member_peer(voter))
        });
        voters.into_iter().map(|voter| voter.peer.name).collect()
    }

    /// Returns the other members that answered their last ping.
    pub fn list_reachable_peers(&self) -> Vec<Arc<Peer>> {
        let members = self.consensus.get_status().members;
        let peers = members.iter().map(|member| self.get_member_peer(member));
        peers.filter(|peer| peer.health.is_reachable() && !self.is_own_peer(peer)).collect()
    }

    /// Returns a node that both this one and `target` are connected to.
    pub fn find_relay(&self, target: &Peer) -> Option<Arc<Peer>> {
        let reaches_target = |ping: &AnsweredPing| ping.reachable_names.contains(&target.name);
        self.list_reachable_peers().into_iter().find(|peer| peer.last_ping.lock().as_ref().is_some_and(reaches_target))
    }

    /// Returns what this node last heard from each member, itself included, sorted by name.
    pub fn list_node_reports(&self, get_own_health: impl Fn() -> NodeHealth) -> Vec<NodeReport> {
        let members = self.consensus.get_status().members.into_iter();
        let addresses: BTreeMap<_, _> = members.map(|member| (member.peer.name, member.peer.api_address)).collect();
        let unreachable_names = self.consensus.get_contact().unreachable_names;
        let create_report = |(name, address): (String, String)| {
            let peer = self.get_peer(&name, &address);
            let health = if self.is_own_peer(&peer) {
                Some(get_own_health())
            } else {
                peer.last_ping.lock().as_ref().map(|ping| ping.health.clone())
            };
            let is_reachable = peer.health.is_reachable() && health.is_some() && !unreachable_names.contains(&name);
            NodeReport { name, is_reachable, health }
        };
        addresses.into_iter().map(create_report).collect()
    }
}
