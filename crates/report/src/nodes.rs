//! The state of each node. The pages and the operator's commands share this diagnosis.

use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::future::join_all;
use pessimist_ledger::Node;
use pessimist_protocol::Client;
use pessimist_protocol::wire::{ClusterStatus, NodeHealth};
use serde::Serialize;

use crate::format::ABSENT;

/// Longer than an election takes.
const OUTAGE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(7);

#[derive(Serialize)]
pub struct NodeReport {
    pub address: String,
    /// Absent if the membership is unknown, as without a quorum.
    pub member: Option<Node>,
    pub health: Option<NodeHealth>,
    pub error: Option<String>,
}

impl NodeReport {
    pub fn get_name(&self) -> Option<&String> {
        self.member.as_ref().map(|node| &node.name).or(self.health.as_ref().map(|health| &health.name))
    }

    /// Returns the node's role followed by its problems. `peers` are the reports of all nodes.
    pub fn describe_state(&self, peers: &[Self]) -> String {
        let role = self.health.as_ref().filter(|health| health.is_ready).map(describe_node_state);
        role.into_iter().chain(self.list_problems(peers)).collect::<Vec<_>>().join("; ")
    }

    pub(crate) fn list_problems(&self, peers: &[Self]) -> Vec<String> {
        let Some(health) = &self.health else { return Vec::from_iter(self.error.clone()) };
        let get_version = |health: &NodeHealth| (health.supported_version.ledger, health.supported_version.learner);
        let is_outdated =
            peers.iter().flat_map(|peer| &peer.health).any(|peer| get_version(health) < get_version(peer));
        let state = (!health.is_ready).then(|| describe_node_state(health));
        let messages = health.problems.iter().map(|problem| problem.message.clone());
        let warnings = messages.filter(|message| state.as_ref().is_none_or(|state| !state.contains(message)));
        let upgrade = is_outdated.then(|| "must be upgraded; the cluster switches when all nodes are".into());
        state.clone().into_iter().chain(warnings).chain(upgrade).collect()
    }
}

fn describe_node_state(health: &NodeHealth) -> String {
    match (health.is_ready, health.leader.as_ref() == Some(&health.name)) {
        (true, true) => "leader".into(),
        (true, false) => "ready".into(),
        (false, _) => format!("not ready: {}", health.detail.as_deref().unwrap_or(ABSENT)),
    }
}

/// Returns the ledger's status or the reason for its absence, and each node's report. `known_members` name the nodes
/// in an outage, and may be empty.
pub async fn inspect_cluster(
    client: &Client,
    known_members: &[Node],
) -> Result<(Result<ClusterStatus>, Vec<NodeReport>)> {
    tokio::select! {
        result = client.get_status() => {
            let reports = inspect_nodes(client, result.as_ref().map_or(known_members, |status| &status.nodes)).await?;
            Ok((result.map_err(Into::into), reports))
        }
        reports = wait_for_outage(client, known_members) => {
            let error = anyhow!("the cluster has no quorum, so no round can finish; the nodes' states name the cause");
            Ok((Err(error), reports?))
        }
    }
}

async fn wait_for_outage(client: &Client, members: &[Node]) -> Result<Vec<NodeReport>> {
    loop {
        tokio::time::sleep(OUTAGE_CHECK_INTERVAL).await;
        let reports = inspect_nodes(client, members).await?;
        if reports.iter().flat_map(|report| &report.health).all(|health| health.leader.is_none()) {
            return Ok(reports);
        }
    }
}

/// Asks `members`, or all known addresses if there are none. Stores the addresses that the operator did not know.
pub async fn inspect_nodes(client: &Client, members: &[Node]) -> Result<Vec<NodeReport>> {
    let mut addresses = client.get_credentials().get_replica_addresses();
    for member in members {
        if !addresses.contains(&member.address) {
            addresses.push(member.address.clone());
        }
    }
    client.get_credentials().set_replica_addresses(&addresses)?;
    let mut targets: Vec<_> = members.iter().map(|node| (node.address.clone(), Some(node.clone()))).collect();
    if members.is_empty() {
        targets = addresses.into_iter().map(|address| (address, None)).collect();
    }
    let requests = targets.into_iter().map(|(address, member)| async move {
        let result = tokio::time::timeout(HEALTH_TIMEOUT, client.get_node_health(&address)).await;
        let result = result.unwrap_or_else(|_| Err(format!("no reply for {HEALTH_TIMEOUT:?}; it is down or cut off")));
        NodeReport { address, member, error: result.as_ref().err().cloned(), health: result.ok() }
    });
    Ok(join_all(requests).await)
}
