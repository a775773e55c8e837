//! Shards: the workers that divide the sites among them, so that the replicas only order and merge.
//!
//! A site picks its shard by rendezvous hashing, and any node still serves it. So ownership is a preference that needs
//! no handover, and the ledger's checks do not depend on it. See journal/decisions/cluster/shards.md.

use pessimist_ledger::{Node, NodeRole, Queries};

use crate::error::Result;
use crate::state::Coordinator;

impl Coordinator {
    /// Tells whether `node` has declared itself a shard in its last ping.
    pub(super) fn is_shard(&self, node: &Node) -> bool {
        node.role == NodeRole::Worker
            && match node.name == self.config.name {
                true => self.config.shard,
                false => self.peers.get_node_peer(node).last_ping.lock().as_ref().is_some_and(|ping| ping.is_shard),
            }
    }

    /// Tells whether a copy on `node` counts toward the f+1 of an upload.
    pub fn can_hold_uploads(&self, node: &Node) -> bool {
        node.role == NodeRole::Voter || self.is_shard(node)
    }

    /// Returns the API addresses of the shards that are not silent.
    pub fn list_shard_addresses(&self) -> Result<Vec<String>> {
        let nodes = self.read_ledger(|ledger| ledger.list_nodes())?.into_iter();
        let shards = nodes.filter(|node| self.is_shard(node) && !self.is_silent(&self.peers.get_node_peer(node)));
        Ok(shards.map(|node| node.address).collect())
    }
}
