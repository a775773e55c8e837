//! Shards: the workers that divide the sites among them, so that the replicas only order and merge.
//!
//! A site picks its shard by rendezvous hashing, and any node still serves it. So ownership is a preference that needs
//! no handover, and the ledger's checks do not depend on it. See journal/decisions/cluster/shards.md.

use pessimist_ledger::{Node, NodeRole};

use super::Peers;

impl Peers {
    /// Tells whether `node` has declared itself a shard in its last ping.
    pub(super) fn is_shard(&self, node: &Node) -> bool {
        node.role == NodeRole::Worker
            && match self.is_own_node(node) {
                true => self.is_own_node_shard,
                false => self.get_node_peer(node).last_ping.lock().as_ref().is_some_and(|ping| ping.is_shard),
            }
    }

    /// Tells whether a copy on `node` counts toward the f+1 of an upload.
    pub fn can_hold_uploads(&self, node: &Node) -> bool {
        node.role == NodeRole::Voter || self.is_shard(node)
    }

    /// Returns the API addresses of the shards among `nodes` that are not persistently unreachable.
    pub fn list_shard_addresses(&self, nodes: &[Node]) -> Vec<String> {
        let shards = nodes
            .iter()
            .filter(|node| self.is_shard(node) && !self.is_persistently_unreachable(&self.get_node_peer(node)));
        shards.map(|node| node.address.clone()).collect()
    }
}
