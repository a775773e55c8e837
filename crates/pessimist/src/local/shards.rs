//! The membership of one run's shards.

use anyhow::Result;
use pessimist_ledger::Node;
use pessimist_protocol::Client;
use pessimist_protocol::wire::AddNodeRequest;

use super::process_group::{ProcessKind, ProcessSpec};

pub const SHARD_NAME_PREFIX: &str = "shard-";

/// Replaces the shards among `members`, which are those of an earlier run, with the running `shards`.
pub async fn replace_shards(client: &Client, members: &[Node], shards: &[ProcessSpec]) -> Result<()> {
    for member in members.iter().filter(|member| member.name.starts_with(SHARD_NAME_PREFIX)) {
        client.remove_node(&member.name).await?;
    }
    for spec in shards {
        if let ProcessKind::Shard { node } = &spec.kind {
            let (api_address, raft_address) = (node.api_address.clone(), node.raft_address.clone());
            client
                .add_node(&node.name, &AddNodeRequest { api_address, raft_address, worker: true, standby: false })
                .await?;
        }
    }
    Ok(())
}
