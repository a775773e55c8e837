//! Finds the current nodes for the `cluster` commands.
//!
//! The cluster directory is no record of them: another administrator can change the membership, a removed node's directory
//! stays, and the directory of a current one may have been moved to its machine.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use pessimist_coordinator::{CoordinatorConfig, NodeConfig};
use pessimist_ledger::{LedgerState, Node, NodeRole};
use pessimist_protocol::pki::{Authority, Credentials, Identity, PrecedingDecision, Role};
use pessimist_protocol::{Client, ClientOptions};
use pessimist_report::inspect_nodes;

use super::values::NodeAddress;
use super::{RETRY_TIMEOUT, run_to_completion};

/// The lifetime of the temporary certificate for a query. A node whose clock is ahead by less than this accepts it.
const QUERY_CERTIFICATE_LIFETIME: Duration = Duration::from_hours(24);

pub struct Members {
    /// Sorted by name.
    pub nodes: Vec<NodeConfig>,
    /// The API addresses for new credentials. If no node answered, they include those that `nodes` lacks.
    pub addresses: Vec<String>,
}

/// Returns the most recent membership that any node reports, which needs no quorum. If none answers, returns the nodes
/// of the cluster directory `path` that are in the operator's address list.
pub fn find_members(path: &Path, authority: &Authority) -> anyhow::Result<Members> {
    let addresses = Credentials::read_replica_addresses(&path.join("operator"))?;
    let mut created_nodes = list_created_nodes(path)?;
    let mut members = fetch_members(authority, &addresses)?;
    let mut other_addresses = list_api_addresses(&created_nodes);
    other_addresses.retain(|address| !addresses.contains(address));
    if members.is_empty() {
        members = fetch_members(authority, &other_addresses)?;
    }
    let mut nodes = Vec::<NodeConfig>::new();
    for member in members {
        let worker = member.role == NodeRole::Worker;
        let created = created_nodes.iter().find(|node| node.name == member.name && node.api_address == member.address);
        match created {
            Some(node) => nodes.push(node.clone()),
            // An admission that no node has used can have a mistyped address.
            None if member.role == NodeRole::Learner => {}
            None => nodes.push(format!("{}={}", member.name, member.address).parse::<NodeAddress>()?.to_config(worker)),
        }
    }
    if nodes.is_empty() {
        created_nodes.retain(|node| addresses.contains(&node.api_address));
        return Ok(Members { nodes: created_nodes, addresses });
    }
    // A node that is rejoining is a member twice.
    nodes.dedup_by(|left, right| left.name == right.name);
    Ok(Members { addresses: list_api_addresses(&nodes), nodes })
}

/// Returns the state of the cluster at `addresses`, if it has a quorum and accepts the certificates of `authority`.
pub async fn fetch_state(authority: &Authority, addresses: &[String]) -> anyhow::Result<Option<LedgerState>> {
    let (directory, identity) = (tempfile::tempdir()?, Identity::new(Role::Operator, "cluster-directory"));
    let credentials =
        authority.issue_credentials(directory.path(), &identity, addresses, QUERY_CERTIFICATE_LIFETIME)?;
    let client = Client::new(credentials, ClientOptions { retry_timeout: RETRY_TIMEOUT, ..ClientOptions::default() })?;
    // Only a running node is worth the retries, since it may be electing a leader. A proxy accepts connections without one.
    if inspect_nodes(&client, None).await?.iter().all(|node| node.health.is_none()) {
        return Ok(None);
    }
    // `retry_timeout` does not end an attempt, and each hung address takes the client's whole connect timeout.
    let status = tokio::time::timeout(Duration::from_secs(15), client.get_status()).await;
    Ok(status.ok().and_then(Result::ok).map(|status| status.state))
}

/// Returns what the successor of `authority` names. A recovery in progress can still replace its last decision.
pub fn fetch_last_decision(authority: &Authority, addresses: &[String]) -> anyhow::Result<Option<PrecedingDecision>> {
    let state = run_to_completion(fetch_state(authority, addresses))?.filter(|state| state.restore.is_none());
    Ok(state.map(|LedgerState { chain, .. }| PrecedingDecision { index: chain.index, hash: chain.hash }))
}

pub fn list_api_addresses(nodes: &[NodeConfig]) -> Vec<String> {
    nodes.iter().map(|node| node.api_address.clone()).collect()
}

fn list_created_nodes(path: &Path) -> anyhow::Result<Vec<NodeConfig>> {
    let mut nodes = Vec::new();
    for entry in fs::read_dir(path.join("nodes"))? {
        let config_path = entry?.path().join("coordinator.toml");
        if config_path.exists() {
            nodes.push(CoordinatorConfig::load_file(&config_path)?.get_own_node()?.clone());
        }
    }
    nodes.sort_by(|left, right| left.name.cmp(&right.name));
    Ok(nodes)
}

/// Returns the members by name. The operator's own certificate may have expired, so this issues another.
fn fetch_members(authority: &Authority, addresses: &[String]) -> anyhow::Result<Vec<Node>> {
    if addresses.is_empty() {
        return Ok(Vec::new());
    }
    let identity = Identity::new(Role::Monitor, "cluster-directory");
    let directory = tempfile::tempdir()?;
    let credentials = authority.issue_credentials(
        &directory.path().join("credentials"),
        &identity,
        addresses,
        QUERY_CERTIFICATE_LIFETIME,
    )?;
    let reports = run_to_completion(async {
        inspect_nodes(&Client::new(credentials.clone(), ClientOptions::default())?, None).await
    })?;
    // The nodes would refuse this authority's certificates, and the sites would refuse its successor.
    ensure!(
        !credentials.is_authority_replaced(),
        "this cluster directory is from before a rotation of the authority; use the current one, or copy the files \
         ca*.pem from a replica's credentials into its directory `authority`"
    );
    Ok(reports.into_iter().filter_map(|report| report.member).collect())
}
