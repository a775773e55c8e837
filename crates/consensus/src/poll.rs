//! Asks the other nodes for their reports.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::future::join_all;
use pessimist_ledger::NodeId;
use serde::de::DeserializeOwned;

use crate::exclusion::Exclusion;
use crate::network::{Call, NodeReport};
use crate::node::Node;
use crate::types::Cluster;
use crate::{Error, Member, rules};

pub const POLL_INTERVAL: Duration = Duration::from_millis(50);
const LEADER_CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// The reports of the nodes that answered, this node included.
pub struct Poll {
    pub reports: Vec<NodeReport>,
    /// The replicas in this node's configuration.
    configured_names: Vec<String>,
    waived_names: BTreeSet<String>,
    /// This node's, when the poll ended.
    exclusion: Exclusion,
}

/// Asks the configured peers, recent callers and this node's replicas, and then the replicas that their reports name.
pub async fn poll_nodes(node: &Node) -> Poll {
    let start = Instant::now();
    let mut reports = Vec::from_iter(node.create_report().ok());
    let mut polled_addresses = BTreeSet::from([node.config.node.consensus_address.clone()]);
    loop {
        let replicas = reports.iter().flat_map(|report| &report.replicas);
        let addresses: Vec<_> = replicas
            .map(|replica| node.transport.get_address(replica.id, &replica.peer))
            .chain(node.config.peers.iter().map(|peer| peer.consensus_address.clone()))
            .chain(node.list_recent_callers())
            .filter(|address| polled_addresses.insert(address.clone()))
            .collect();
        if addresses.is_empty() {
            let configured_names = node.config.peers.iter().map(|peer| peer.name.clone()).collect();
            let (waived_names, exclusion) = (node.contact.list_waived_names(), node.get_exclusion());
            let poll = Poll { reports, configured_names, waived_names, exclusion };
            node.contact.record_poll(&poll, start);
            return poll;
        }
        let results = join_all(addresses.iter().map(|address| node.transport.fetch_report(address))).await;
        reports.extend(results.into_iter().flatten());
    }
}

impl Poll {
    pub fn list_reports(&self, cluster: Cluster) -> impl Iterator<Item = &NodeReport> {
        self.reports.iter().filter(move |report| report.cluster == Some(cluster))
    }

    pub fn find_newest_cluster(&self) -> Option<Cluster> {
        self.reports.iter().filter_map(|report| report.cluster).max_by_key(|cluster| cluster.epoch)
    }

    /// The cluster ID is ignored, so that a restore also replaces a cluster that wiped replicas bootstrapped meanwhile.
    pub fn has_newer_epoch(&self, cluster: Cluster) -> bool {
        self.reports.iter().filter_map(|report| report.cluster).any(|other| other.epoch > cluster.epoch)
    }

    /// Takes the replicas from the most recent log, since an old disk also has an old membership.
    fn get_replicas(&self, cluster: Cluster) -> &[Member] {
        self.list_reports(cluster).max_by_key(|report| report.last_log_id).map_or(&[], |report| &report.replicas)
    }

    pub fn get_voters(&self, cluster: Cluster) -> Vec<&Member> {
        self.get_replicas(cluster).iter().filter(|replica| replica.is_voter).collect()
    }

    /// A node with another ID at the voter's address proves that the voter's process and disk are gone.
    pub fn find_report(&self, voter: &Member) -> Option<&NodeReport> {
        let by_address = || self.reports.iter().find(|report| report.peer == voter.peer);
        self.reports.iter().find(|report| report.node_id == voter.id).or_else(by_address)
    }

    /// Whether this node and all its partners have stored the exclusion of the other voters.
    pub fn has_stored_exclusion(&self, cluster: Cluster) -> bool {
        let get_stage = |id: &NodeId| {
            let report = self.list_reports(cluster).find(|report| report.node_id == *id);
            report.and_then(|report| self.exclusion.find_stage(report)).unwrap_or_default()
        };
        !self.exclusion.remaining_ids.is_empty()
            && self.exclusion.has_voters(self.get_voters(cluster))
            && rules::may_omit_minority(self.exclusion.remaining_ids.iter().map(get_stage))
    }

    /// Returns the voters whose reports make a fence.
    pub fn list_required_voters(&self, cluster: Cluster) -> Vec<&Member> {
        let (mut voters, has_exclusion) = (self.get_voters(cluster), self.has_stored_exclusion(cluster));
        voters.retain(|voter| {
            let is_waived = self.waived_names.contains(&voter.peer.name) && self.find_report(voter).is_none();
            !(is_waived || has_exclusion && self.exclusion.excluded_ids.contains(&voter.id))
        });
        voters
    }

    /// Returns the names of the silent replicas that a fence needs.
    ///
    /// These are required voters. But a disk with one voter may predate the promotion of other replicas, and no other voter
    /// can report it. At least half of the admitted replicas, and half of the configured ones, must then answer.
    pub fn list_awaited_names(&self, cluster: Cluster) -> Vec<String> {
        let (replicas, has_one_voter) = (self.get_replicas(cluster), self.get_voters(cluster).len() <= 1);
        let mut silent: Vec<_> = replicas.iter().filter(|replica| self.find_report(replica).is_none()).collect();
        if !has_one_voter || 2 * silent.len() <= replicas.len() {
            let required_voters = self.list_required_voters(cluster);
            silent.retain(|replica| required_voters.contains(replica));
        }
        let mut names: BTreeSet<_> = silent.into_iter().map(|replica| replica.peer.name.clone()).collect();
        let silent_names = self.list_silent_names();
        if has_one_voter && 2 * silent_names.len() > self.configured_names.len() {
            names.extend(silent_names);
        }
        names.difference(&self.waived_names).cloned().collect()
    }

    /// Returns the configured replicas that did not answer.
    pub fn list_silent_names(&self) -> Vec<String> {
        let is_silent = |name: &&String| self.reports.iter().all(|report| report.peer.name != **name);
        self.configured_names.iter().filter(is_silent).cloned().collect()
    }

    /// Sends `call` once to the leader with the highest vote.
    pub async fn call_leader<T: DeserializeOwned>(
        &self,
        node: &Node,
        cluster: Cluster,
        call: Call,
    ) -> Result<T, Error> {
        let leader = self.list_reports(cluster).filter(|report| report.is_leader).max_by_key(|report| report.vote);
        let leader = leader.ok_or_else(|| Error::from_unavailable("no node reports that it leads"))?;
        let target = leader.get_identity().expect("the report has a cluster");
        if leader.peer == node.config.node {
            let reply = tokio::time::timeout(LEADER_CALL_TIMEOUT, crate::network::handle_call(node, target, call));
            return reply.await.map_err(Error::from_unavailable)?;
        }
        node.transport.send_call(&leader.peer.consensus_address, target, call, LEADER_CALL_TIMEOUT).await
    }
}
