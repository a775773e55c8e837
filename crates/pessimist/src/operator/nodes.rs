//! `pessimist nodes`.

use std::time::Duration;

use anyhow::Context;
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
    let mut addresses = client.get_credentials().get_replica_addresses();
    match command {
        Command::List => {}
        Command::Add { node, worker } => {
            let node = node.to_config(worker);
            let request = AddNodeRequest { api_address: node.api_address, raft_address: node.raft_address, worker };
            client.add_node(&node.name, &request).await?;
        }
        Command::Remove { name } => {
            let nodes = client.get_status().await?.nodes;
            let node = nodes.iter().find(|node| node.name == name);
            let address =
                &node.with_context(|| format!("no node is named {name}; see `pessimist nodes list`"))?.address;
            client.remove_node(&name).await?;
            addresses.retain(|known| known != address);
            client.get_credentials().set_replica_addresses(&addresses)?;
        }
    }
    let status = tokio::time::timeout(MEMBERSHIP_TIMEOUT, client.get_status()).await;
    let members = status.ok().and_then(Result::ok).map(|status| status.nodes).unwrap_or_default();
    let reports = inspect_nodes(client, &members).await?;
    output.print_result(&reports, || format_nodes(&reports))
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
        let result = client.get_node_health(&address).await;
        NodeReport { address, member, error: result.as_ref().err().cloned(), health: result.ok() }
    });
    Ok(join_all(requests).await)
}

pub fn format_nodes(reports: &[NodeReport]) -> String {
    let rows = reports.iter().map(|NodeReport { address, member, health, error }| {
        let health = health.as_ref();
        [
            format_option(member.as_ref().map(|node| &node.name).or(health.map(|health| &health.name))),
            address.clone(),
            format_variant(member.as_ref().map(|node| node.role)),
            format_option(health.map(|health| &health.software_version)),
            format_option(health.map(|health| health.applied_index)),
            format_option(health.map(|health| format_gigabytes(health.free_disk_bytes))),
            health.map_or_else(|| format_option(error.as_ref()), describe_node_state),
        ]
    });
    format_table(["node", "address", "role", "software", "applied", "free disk", "state"], rows)
}
