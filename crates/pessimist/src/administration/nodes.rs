//! `pessimist nodes`.

use std::time::Duration;

use anyhow::ensure;
use pessimist_protocol::wire::AddNodeRequest;
use pessimist_protocol::{Client, ClientError};
use pessimist_report::{NodeReport, format_gigabytes, inspect_nodes};

use super::values::NodeAddress;
use crate::output::{Output, format_option, format_table, format_variant};

/// The timeout for reading the membership. Without a quorum the membership cannot be read, and the list shows the last
/// one that the nodes know.
const MEMBERSHIP_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Ask every node for its health; this also works without a quorum
    List,
    /// Add a running node, and wait until it holds the ledger and its share of the files
    Add {
        #[arg(value_name = "NAME=HOST:PORT")]
        node: NodeAddress,
        /// Add it as a worker or a shard, which stores and scores uploads and never votes
        #[arg(long, visible_alias = "shard")]
        worker: bool,
        /// Add it as a standby, which votes only after it has replaced a dead replica
        #[arg(long, conflicts_with = "worker")]
        standby: bool,
    },
    /// Remove a node, running or not, once the others hold its files
    Remove {
        name: String,
        /// Accept the loss of version files that no other replica holds
        #[arg(long)]
        force: bool,
    },
}

pub async fn run_command(command: Command, client: &Client, output: Output) -> anyhow::Result<()> {
    match command {
        Command::List => {}
        Command::Add { node, worker, standby } => {
            let node = node.to_config(worker);
            let request =
                AddNodeRequest { api_address: node.api_address, raft_address: node.raft_address, worker, standby };
            client.add_node(&node.name, &request).await?;
        }
        Command::Remove { name, force } => {
            ensure!(remove_member(client, &name, force).await?, "no node is named {name}; see `pessimist nodes list`");
        }
    }
    let status = tokio::time::timeout(MEMBERSHIP_TIMEOUT, client.get_status()).await;
    let is_refused = matches!(status, Ok(Err(ClientError::Refused(_))));
    let reports = inspect_nodes(client, status.ok().and_then(Result::ok).as_ref()).await?;
    // A monitor may read each node's health but not the ledger, so it cannot tell whether there is a quorum.
    output.print_result(&reports, || if is_refused { format_node_table(&reports) } else { format_nodes(&reports) })
}

/// Returns false if no member has `name`.
pub async fn remove_member(client: &Client, name: &str, force: bool) -> anyhow::Result<bool> {
    let nodes = client.get_status().await?.nodes;
    let Some(node) = nodes.iter().find(|node| node.name == name) else { return Ok(false) };
    match force {
        true => client.force_node_removal(name).await?,
        false => client.remove_node(name).await?,
    }
    let mut addresses = client.get_credentials().get_replica_addresses();
    addresses.retain(|address| *address != node.address);
    client.get_credentials().set_replica_addresses(&addresses)?;
    Ok(true)
}

fn format_node_table(reports: &[NodeReport]) -> String {
    let rows = reports.iter().map(|report @ NodeReport { address, member, health, .. }| {
        let health = health.as_ref();
        [
            format_option(report.get_name()),
            address.clone(),
            format_variant(member.as_ref().map(|node| node.role)),
            format_option(health.and_then(|health| health.zone.as_ref())),
            format_option(health.map(|health| &health.software_version)),
            format_option(health.map(|health| health.applied_index)),
            format_option(health.map(|health| format_gigabytes(health.free_disk_bytes))),
            report.describe_state(reports),
        ]
    });
    format_table(["node", "address", "role", "zone", "software", "applied", "free disk", "state"], rows)
}

pub fn format_nodes(reports: &[NodeReport]) -> String {
    let table = format_node_table(reports);
    let note = if reports.iter().all(|report| report.is_membership_confirmed) {
        return table;
    } else if reports.iter().any(|report| report.member.is_some()) {
        "these are the last members that the answering nodes know"
    } else {
        "these are the addresses that this machine knows"
    };
    format!("{table}No quorum confirms the membership: {note}.\n")
}
