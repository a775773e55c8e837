//! Asks the other nodes for their reports.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pessimist_ledger::NodeId;
use serde::de::DeserializeOwned;
use tokio::time::timeout_at;

use crate::network::{Call, NodeReport};
use crate::node::Node;
use crate::types::Cluster;
use crate::{Error, Member};

pub const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a sufficient poll waits for further reports, one of which could name a newer epoch.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(250);
const LEADER_CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// The reports of the nodes that answered, this node included.
pub struct Poll {
    pub reports: Vec<NodeReport>,
    /// The replicas in this node's configuration.
    configured_names: Vec<String>,
    has_unique_names: bool,
}

/// Asks the configured peers, recent callers and this node's replicas, and then the replicas that their reports name.
pub async fn poll_nodes(node: &Node) -> Poll {
    poll_until(node, |_| false).await
}

/// Like [`poll_nodes`], but does not wait for the timeouts of unreachable nodes once `is_sufficient` holds.
pub async fn poll_until(node: &Node, is_sufficient: impl Fn(&Poll) -> bool) -> Poll {
    let start = Instant::now();
    let mut poll = Poll {
        reports: Vec::from_iter(node.create_report().ok()),
        configured_names: node.config.peers.iter().map(|peer| peer.name.clone()).collect(),
        has_unique_names: node.config.has_unique_names,
    };
    let mut polled_addresses = BTreeSet::from([node.config.node.consensus_address.clone()]);
    let (mut requests, mut deadline) = (FuturesUnordered::new(), None);
    loop {
        let replicas = poll.reports.iter().flat_map(|report| &report.replicas);
        let addresses: Vec<_> = replicas
            .map(|replica| node.transport.get_address(replica.id, &replica.peer))
            .chain(node.config.peers.iter().map(|peer| peer.consensus_address.clone()))
            .chain(node.list_recent_callers())
            .filter(|address| polled_addresses.insert(address.clone()))
            .collect();
        for address in addresses {
            requests.push(async move { node.transport.fetch_report(&address).await });
        }
        if deadline.is_none() && is_sufficient(&poll) {
            deadline = Some(Instant::now() + node.transport.scale_timeout(STRAGGLER_TIMEOUT));
        }
        let result = match deadline {
            Some(deadline) => timeout_at(deadline.into(), requests.next()).await,
            None => Ok(requests.next().await),
        };
        match result {
            Ok(Some(Ok(report))) if has_superseded(node, &report) => {}
            Ok(Some(Ok(report))) => {
                let generations = report.known_generations.clone();
                node.directory.runtime_record.update_state(|state| state.merge_generations(generations));
                poll.reports.push(report);
            }
            Ok(Some(Err(_))) => {}
            Ok(None) => {
                if let Some(cluster) =
                    node.find_storage().map(|storage| storage.identity.cluster).or_else(|| poll.select_cluster(node))
                {
                    node.contact.record_poll(&poll, cluster, start);
                }
                return poll;
            }
            Err(_) => return poll,
        }
    }
}

/// Whether `report` is from the original of this node's moved directory, which the peers refuse since this node recovered.
fn has_superseded(node: &Node, report: &NodeReport) -> bool {
    node.directory.runtime_record.read_state(|state| {
        let is_earlier = report.generation.is_some_and(|generation| generation < state.generation);
        state.is_recovered && report.node_id == state.node_id && is_earlier
    })
}

impl Poll {
    pub fn list_reports(&self, cluster: Cluster) -> impl Iterator<Item = &NodeReport> {
        self.reports.iter().filter(move |report| report.cluster == Some(cluster))
    }

    /// Returns the report with the most recent log, since an old disk also has an old membership.
    pub fn find_latest_report(&self, cluster: Cluster) -> Option<&NodeReport> {
        self.list_reports(cluster).max_by_key(|report| (report.last_log_id, Reverse(report.possible_voters.len())))
    }

    pub fn get_replicas(&self, cluster: Cluster) -> &[Member] {
        self.find_latest_report(cluster).map_or(&[], |report| &report.replicas)
    }

    pub fn get_voters(&self, cluster: Cluster) -> Vec<&Member> {
        self.get_replicas(cluster).iter().filter(|replica| replica.is_voter).collect()
    }

    /// A node with another ID at the voter's address proves that the voter's process and disk are gone.
    pub fn find_report(&self, voter: &Member) -> Option<&NodeReport> {
        let is_successor = |report: &&NodeReport| {
            report.peer == voter.peer || self.has_unique_names && report.peer.name == voter.peer.name
        };
        self.reports.iter().find(|report| report.node_id == voter.id).or_else(|| self.reports.iter().find(is_successor))
    }

    /// Whether a leader answered that is in contact with a majority, or is the one that this node follows.
    pub fn has_leader(&self, cluster: Cluster, followed_id: Option<NodeId>) -> bool {
        self.list_reports(cluster)
            .any(|report| report.is_leader && (!report.is_leaderless || Some(report.node_id) == followed_id))
    }

    /// Returns the reports of the voters themselves, without those of other nodes at their addresses.
    pub fn list_voter_reports(&self, cluster: Cluster) -> impl Iterator<Item = &NodeReport> {
        let voters = self.get_voters(cluster);
        self.list_reports(cluster).filter(move |report| voters.iter().any(|voter| voter.id == report.node_id))
    }

    /// Whether the reports of a majority of the voters satisfy `predicate`.
    pub fn has_majority(&self, cluster: Cluster, predicate: impl Fn(&NodeReport) -> bool) -> bool {
        2 * self.list_voter_reports(cluster).filter(|report| predicate(report)).count() > self.get_voters(cluster).len()
    }

    /// Returns the replicas whose reports make a fence. This node may have voted for any that is a voter in some log.
    pub fn list_required_replicas(&self, cluster: Cluster) -> Vec<&Member> {
        let Some(latest) = self.find_latest_report(cluster) else { return Vec::new() };
        self.get_voters(cluster).into_iter().chain(&latest.possible_voters).collect()
    }

    /// Returns the names of the replicas that a fence waits for.
    ///
    /// These are the unreachable required replicas. A single voter also waits for half of the admitted replicas, and
    /// half of the configured ones, since the cluster may have grown since its disk was written.
    pub fn list_awaited_names(&self, cluster: Cluster) -> Vec<String> {
        let unreachable =
            self.list_required_replicas(cluster).into_iter().filter(|replica| self.find_report(replica).is_none());
        let mut names: BTreeSet<_> = unreachable.map(|replica| replica.peer.name.clone()).collect();
        if self.get_voters(cluster).len() <= 1 {
            let has_left = |name: &String| {
                self.reports
                    .iter()
                    .any(|report| report.peer.name == *name && report.cluster.is_none_or(|other| other == cluster))
            };
            let admitted_names: Vec<_> =
                self.get_replicas(cluster).iter().map(|replica| replica.peer.name.clone()).collect();
            for group in [&admitted_names, &self.configured_names] {
                let missing: Vec<_> = group.iter().filter(|name| !has_left(name)).cloned().collect();
                if 2 * missing.len() > group.len() {
                    names.extend(missing);
                }
            }
        }
        names.into_iter().collect()
    }

    /// Returns the configured replicas that did not answer.
    pub fn list_unreachable_names(&self) -> Vec<String> {
        let is_persistently_unreachable = |name: &&String| self.reports.iter().all(|report| report.peer.name != **name);
        self.configured_names.iter().filter(is_persistently_unreachable).cloned().collect()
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
