//! `pessimist nodes`.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use pessimist_ledger::Node;
use pessimist_protocol::Client;
use pessimist_protocol::wire::{AddNodeRequest, NodeHealth};
use pessimist_report::{describe_node_state, format_gigabytes};
use serde::Serialize;

use super::values::NodeAddress;
use crate::output::{Output, format_option, format_table, format_variant};

/// Without a quorum the membership cannot be read, and the list shows the known addresses instead.
const MEMBERSHIP_TIMEOUT: Duration = Duration::from_secs(5);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(7);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Ask every node for its health; this also works without a quorum
    List,
    /// Add a running node, and wait until it holds the ledger and its share of the files
    Add {
        #[arg(value_name = "NAME=HOST:PORT")]
        node: NodeAddress,
        /// Add it as a worker, which stores and scores uploads and never votes
        #[arg(long)]
        worker: bool,
    },
    /// Remove a node, running or not, once the others hold its files
    Remove { name: String },
    /// Continue the run without silent replicas that the others wait for; unsafe only if a running one has an old disk
    ResumeWithout {
        #[arg(required = true)]
        names: Vec<String>,
    },
}

#[derive(Serialize)]
pub struct NodeReport {
    address: String,
    /// Absent if the cluster has no quorum.
    member: Option<Node>,
    health: Option<NodeHealth>,
    error: Option<String>,
}

pub async fn run_command(command: Command, client: &Client, output: Output) -> anyhow::Result<()> {
    match command {
        Command::List => {}
        Command::Add { node, worker } => {
            let node = node.to_config(worker);
            let request = AddNodeRequest { api_address: node.api_address, raft_address: node.raft_address, worker };
            client.add_node(&node.name, &request).await?;
        }
        Command::Remove { name } => {
            ensure!(remove_member(client, &name).await?, "no node is named {name}; see `pessimist nodes list`");
        }
        Command::ResumeWithout { names } => waive_replicas(client, &names).await?,
    }
    let status = tokio::time::timeout(MEMBERSHIP_TIMEOUT, client.get_status()).await;
    let members = status.ok().and_then(Result::ok).map(|status| status.nodes).unwrap_or_default();
    let reports = inspect_nodes(client, &members).await?;
    output.print_result(&reports, || format_nodes(&reports))
}

/// Returns false if no member has `name`.
pub async fn remove_member(client: &Client, name: &str) -> anyhow::Result<bool> {
    let nodes = client.get_status().await?.nodes;
    let Some(node) = nodes.iter().find(|node| node.name == name) else { return Ok(false) };
    client.remove_node(name).await?;
    let mut addresses = client.get_credentials().get_replica_addresses();
    addresses.retain(|address| *address != node.address);
    client.get_credentials().set_replica_addresses(&addresses)?;
    Ok(true)
}

async fn waive_replicas(client: &Client, names: &[String]) -> anyhow::Result<()> {
    for report in inspect_nodes(client, &[]).await?.iter().filter(|report| report.health.is_some()) {
        for name in names {
            client.waive_replica(&report.address, name).await?;
        }
    }
    client.get_status().await.map(drop).context("the cluster has not resumed; see `pessimist nodes list`")
}

/// Returns the nodes' reports once they have known no leader for longer than an election takes.
pub async fn wait_for_outage(client: &Client) -> anyhow::Result<Vec<NodeReport>> {
    loop {
        tokio::time::sleep(MEMBERSHIP_TIMEOUT).await;
        let reports = inspect_nodes(client, &[]).await?;
        if reports.iter().flat_map(|report| &report.health).all(|health| health.leader.is_none()) {
            return Ok(reports);
        }
    }
}

/// Asks `members`, or all known addresses if there are none. Stores the addresses that the operator did not know.
pub async fn inspect_nodes(client: &Client, members: &[Node]) -> anyhow::Result<Vec<NodeReport>> {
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
    let requests = targets.into_iter().map(async |(address, member)| {
        let result = tokio::time::timeout(HEALTH_TIMEOUT, client.get_node_health(&address)).await;
        let result = result.unwrap_or_else(|_| Err(format!("no reply for {HEALTH_TIMEOUT:?}; it is down or cut off")));
        NodeReport { address, member, error: result.as_ref().err().cloned(), health: result.ok() }
    });
    Ok(join_all(requests).await)
}

pub fn format_nodes(reports: &[NodeReport]) -> String {
    let get_version = |health: &NodeHealth| (health.supported_version.ledger, health.supported_version.learner);
    let newest_version = reports.iter().flat_map(|report| &report.health).map(get_version).max();
    let describe_state = |health: &NodeHealth| {
        let state = describe_node_state(health);
        let messages = health.problems.iter().map(|problem| problem.message.as_str());
        let warnings = messages.filter(|message| !state.contains(message));
        let is_outdated = Some(get_version(health)) < newest_version;
        let upgrade = is_outdated.then_some("must be upgraded; the cluster switches when all nodes are");
        [state.as_str()].into_iter().chain(warnings).chain(upgrade).collect::<Vec<_>>().join("; ")
    };
    let rows = reports.iter().map(|NodeReport { address, member, health, error }| {
        let health = health.as_ref();
        [
            format_option(member.as_ref().map(|node| &node.name).or(health.map(|health| &health.name))),
            address.clone(),
            format_variant(member.as_ref().map(|node| node.role)),
            format_option(health.map(|health| &health.software_version)),
            format_option(health.map(|health| health.applied_index)),
            format_option(health.map(|health| format_gigabytes(health.free_disk_bytes))),
            health.map_or_else(|| format_option(error.as_ref()), describe_state),
        ]
    });
    format_table(["node", "address", "role", "software", "applied", "free disk", "state"], rows)
}
