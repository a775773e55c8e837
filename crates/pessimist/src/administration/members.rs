//! Finds the current nodes for the `cluster` commands.
//!
//! The cluster directory is no record of them: another administrator can change the membership, a removed node's directory
//! stays, and the directory of a current one may have been moved to its machine.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{bail, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pessimist_coordinator::{CoordinatorConfig, NodeConfig};
use pessimist_ledger::{LedgerState, Node, NodeRole};
use pessimist_protocol::pki::{Authority, Credentials, Identity, PrecedingDecision, Role};
use pessimist_protocol::{Client, ClientOptions};
use pessimist_report::inspect_nodes;
use tempfile::TempDir;

use super::values::NodeAddress;
use super::{RETRY_TIMEOUT, run_to_completion};

/// The lifetime of the temporary certificate for a query. A node whose clock is ahead by less than this accepts it.
const QUERY_CERTIFICATE_LIFETIME: Duration = Duration::from_hours(24);
/// How long the running nodes get to return the state.
const STATE_TIMEOUT: Duration = Duration::from_secs(15);

pub struct Members {
    /// Sorted by name.
    pub nodes: Vec<NodeConfig>,
    /// The API addresses for new credentials. If no node answered, they include those that `nodes` lacks.
    pub addresses: Vec<String>,
}

/// Returns the most recent membership that any node reports, which needs no quorum. If none answers, returns the nodes
/// of the cluster directory `path` that are in the operator's address list.
pub fn find_members(path: &Path, authority: &Authority, proxy: Option<&str>) -> anyhow::Result<Members> {
    let addresses = Credentials::read_replica_addresses(&path.join("operator"))?;
    let mut created_nodes = list_created_nodes(path)?;
    let mut members = fetch_members(authority, &addresses, proxy)?;
    let mut other_addresses = list_api_addresses(&created_nodes);
    other_addresses.retain(|address| !addresses.contains(address));
    if members.is_empty() {
        members = fetch_members(authority, &other_addresses, proxy)?;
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

pub fn create_client_options(proxy: Option<&str>) -> ClientOptions {
    ClientOptions { proxy: proxy.map(Into::into), retry_timeout: RETRY_TIMEOUT }
}

/// Also returns the directory of the client's temporary credentials.
fn create_query_client(
    authority: &Authority,
    addresses: &[String],
    proxy: Option<&str>,
) -> anyhow::Result<(Client, TempDir)> {
    let (directory, identity) = (tempfile::tempdir()?, Identity::new(Role::Operator, "cluster-directory"));
    let credentials =
        authority.issue_credentials(directory.path(), &identity, addresses, QUERY_CERTIFICATE_LIFETIME)?;
    Ok((Client::new(credentials, create_client_options(proxy))?, directory))
}

/// Lists the revoked identities of a cluster that has a quorum.
pub fn fetch_revoked_identities(
    authority: &Authority,
    addresses: &[String],
    proxy: Option<&str>,
) -> anyhow::Result<Vec<String>> {
    run_to_completion(async {
        let (client, _directory) = create_query_client(authority, addresses, proxy)?;
        Ok(client.list_revoked_identities().await?)
    })
}

/// Returns the state of the cluster at `addresses`, if it has a quorum and accepts the certificates of `authority`.
///
/// It fails if a node is ready and yet none returns the state, since that does not show a stopped cluster.
pub async fn fetch_state(
    authority: &Authority,
    addresses: &[String],
    proxy: Option<&str>,
) -> anyhow::Result<Option<LedgerState>> {
    let (client, _directory) = create_query_client(authority, addresses, proxy)?;
    // Only a running node is worth the retries, since it may be electing a leader. A proxy accepts connections without one.
    let reports = inspect_nodes(&client, None).await?;
    let fetch_status = async |address| client.pin_address_with_retries(address).get_status().await.ok();
    let running_nodes = reports.iter().filter(|node| node.health.is_some());
    let requests: FuturesUnordered<_> = running_nodes.map(|node| fetch_status(&node.address)).collect();
    if requests.is_empty() {
        return Ok(None);
    }
    // `retry_timeout` does not end an attempt.
    let reply = tokio::time::timeout(STATE_TIMEOUT, requests.filter_map(std::future::ready).next()).await;
    if let Ok(Some(status)) = reply {
        return Ok(Some(status.state));
    }
    match inspect_nodes(&client, None).await?.into_iter().flat_map(|node| node.health).find(|health| health.is_ready) {
        Some(health) => {
            bail!("node {} has a quorum, but returns no status; repeat the command, or stop all replicas", health.name)
        }
        None => Ok(None),
    }
}

/// Returns what the successor of `authority` names. A recovery in progress can still replace its last decision.
pub fn fetch_last_decision(
    authority: &Authority,
    addresses: &[String],
    proxy: Option<&str>,
) -> anyhow::Result<Option<PrecedingDecision>> {
    let state = run_to_completion(fetch_state(authority, addresses, proxy))?.filter(|state| state.restore.is_none());
    Ok(state.map(|LedgerState { chain, .. }| PrecedingDecision { index: chain.index, hash: chain.hash }))
}

pub fn list_api_addresses(nodes: &[NodeConfig]) -> Vec<String> {
    nodes.iter().map(|node| node.api_address.clone()).collect()
}

fn list_created_nodes(path: &Path) -> anyhow::Result<Vec<NodeConfig>> {
    let mut nodes = Vec::new();
    if !path.join("nodes").try_exists()? {
        return Ok(nodes);
    }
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
fn fetch_members(authority: &Authority, addresses: &[String], proxy: Option<&str>) -> anyhow::Result<Vec<Node>> {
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
        inspect_nodes(&Client::new(credentials.clone(), create_client_options(proxy))?, None).await
    })?;
    // The nodes would refuse this authority's certificates, and the sites would refuse its successor.
    ensure!(
        !credentials.is_authority_replaced(),
        "this cluster directory is from before a rotation of the authority; use the current one, or copy the files \
         ca*.pem from a replica's credentials into its directory `authority`"
    );
    Ok(reports.into_iter().filter_map(|report| report.member).collect())
}
