//! The state of each node. The pages and the administrator's commands share this diagnosis.

use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::future::join_all;
use pessimist_ledger::{Node, NodeRole};
use pessimist_protocol::wire::{ClusterStatus, NodeHealth};
use pessimist_protocol::{Client, ClientError};
use serde::Serialize;

use crate::format::ABSENT;

/// The time between two checks for an outage while a request waits. It is longer than an election.
const OUTAGE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The timeout for one node's health.
const HEALTH_TIMEOUT: Duration = Duration::from_secs(7);
/// The timeout for the request that tells a refused client from an outage.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Serialize)]
pub struct NodeReport {
    pub address: String,
    /// Absent if no node has reported a membership.
    pub member: Option<Node>,
    /// False without a quorum. The members are then the most recent ones that any node has reported.
    pub is_membership_confirmed: bool,
    /// Whether the node led the quorum that confirmed the membership. Its own health can still lag behind that.
    pub is_confirmed_leader: bool,
    pub health: Option<NodeHealth>,
    pub error: Option<String>,
}

impl NodeReport {
    pub fn get_name(&self) -> Option<&String> {
        self.member.as_ref().map(|node| &node.name).or(self.health.as_ref().map(|health| &health.name))
    }

    /// Returns the node's role followed by its problems. `peers` are the reports of all nodes.
    pub fn describe_state(&self, peers: &[Self]) -> String {
        let role = self.health.as_ref().and_then(|health| match health.is_ready {
            true => Some(describe_node_state(health)),
            false => self.is_confirmed_leader.then(|| "leader".into()),
        });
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
        let upgrade = is_outdated.then(|| "must be upgraded, since another node has a later build".into());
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
/// in an outage, and may be empty. A refusal of the client is no outage, and fails the call.
pub async fn inspect_cluster(
    client: &Client,
    known_members: &[Node],
) -> Result<(Result<ClusterStatus>, Vec<NodeReport>)> {
    tokio::select! {
        result = client.get_status() => {
            let reports = match &result {
                Ok(status) => inspect_nodes(client, Some(status)).await?,
                Err(ClientError::Refused(error)) => return Err(error.clone().into()),
                Err(_) => discover_nodes(client, known_members).await,
            };
            Ok((result.map_err(Into::into), reports))
        }
        reports = wait_for_outage(client, known_members) => {
            let error = anyhow!("the cluster has no quorum, so no round can finish; the nodes' states name the cause");
            Ok((Err(error), reports))
        }
    }
}

async fn wait_for_outage(client: &Client, members: &[Node]) -> Vec<NodeReport> {
    loop {
        tokio::time::sleep(OUTAGE_CHECK_INTERVAL).await;
        let reports = discover_nodes(client, members).await;
        if reports.iter().flat_map(|report| &report.health).all(|health| health.leader.is_none())
            && !is_client_refused(client, &reports).await
        {
            return reports;
        }
    }
}

/// A node that refuses the client, as for a revoked key, reports no health, but that is no sign of an outage.
async fn is_client_refused(client: &Client, reports: &[NodeReport]) -> bool {
    let requests = reports.iter().map(async |report| {
        let result = tokio::time::timeout(REFUSAL_TIMEOUT, client.pin_address(&report.address).get_status()).await;
        matches!(result, Ok(Err(ClientError::Refused(_))))
    });
    reports.iter().all(|report| report.health.is_none()) && join_all(requests).await.contains(&true)
}

/// Asks the members in `status`, which a quorum has confirmed, and stores the addresses that the administrator did not
/// know. Without `status`, it takes the members from the nodes.
pub async fn inspect_nodes(client: &Client, status: Option<&ClusterStatus>) -> Result<Vec<NodeReport>> {
    let Some(ClusterStatus { nodes: members, leader, .. }) = status.filter(|status| !status.nodes.is_empty()) else {
        return Ok(discover_nodes(client, &[]).await);
    };
    let mut addresses = client.get_credentials().get_replica_addresses();
    // A node that has not joined may belong to another cluster, and must not receive the administrator's commands.
    add_addresses(&mut addresses, members.iter().filter(|node| node.role != NodeRole::Learner));
    // The stored addresses are only a cache, and the credentials may be read-only.
    client.get_credentials().set_replica_addresses(&addresses).ok();
    let requests = members.iter().map(async |node| NodeReport {
        member: Some(node.clone()),
        is_membership_confirmed: true,
        is_confirmed_leader: leader.as_ref() == Some(&node.name),
        ..inspect_address(client, node.address.clone()).await
    });
    Ok(join_all(requests).await)
}

/// Reports the most recent membership on any node's disk, since another administrator may have changed the known one.
async fn discover_nodes(client: &Client, known_members: &[Node]) -> Vec<NodeReport> {
    let mut addresses = client.get_credentials().get_replica_addresses();
    let (mut members, mut reports) = (known_members.to_vec(), Vec::<NodeReport>::new());
    loop {
        add_addresses(&mut addresses, &members);
        if reports.len() == addresses.len() {
            break;
        }
        let requests = addresses[reports.len()..].iter().map(|address| inspect_address(client, address.clone()));
        reports.extend(join_all(requests).await);
        let healths = reports.iter().flat_map(|report| &report.health).filter(|health| !health.members.is_empty());
        if let Some(health) = healths.max_by_key(|health| health.membership_position) {
            members.clone_from(&health.members);
        }
    }
    if members.is_empty() {
        return reports;
    }
    let find_report = |node: Node| {
        let report = reports.iter().find(|report| report.address == node.address)?;
        Some(NodeReport { member: Some(node), ..report.clone() })
    };
    members.into_iter().filter_map(find_report).collect()
}

fn add_addresses<'a>(addresses: &mut Vec<String>, members: impl IntoIterator<Item = &'a Node>) {
    for member in members {
        if !addresses.contains(&member.address) {
            addresses.push(member.address.clone());
        }
    }
}

async fn inspect_address(client: &Client, address: String) -> NodeReport {
    let result = tokio::time::timeout(HEALTH_TIMEOUT, client.get_node_health(&address)).await;
    let result = result
        .unwrap_or_else(|_| Err(format!("no reply for {HEALTH_TIMEOUT:?} after the request; it is down or cut off")));
    let error = result.as_ref().err().cloned();
    NodeReport {
        address,
        member: None,
        is_membership_confirmed: false,
        is_confirmed_leader: false,
        error,
        health: result.ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leader_of_the_quorum_is_named_before_its_own_health_is_ready() {
        let health = NodeHealth { name: "a".into(), detail: Some("joining the cluster".into()), ..Default::default() };
        let states = [true, false].map(|is_confirmed_leader| {
            let report = NodeReport {
                address: String::new(),
                member: None,
                is_membership_confirmed: true,
                is_confirmed_leader,
                health: Some(health.clone()),
                error: None,
            };
            report.describe_state(&[])
        });
        assert_eq!(states, ["leader; not ready: joining the cluster", "not ready: joining the cluster"]);
    }
}
