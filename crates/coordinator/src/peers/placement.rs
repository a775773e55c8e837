//! The order in which nodes are asked to store or to serve a blob.

use std::collections::HashSet;
use std::sync::Arc;

use pessimist_ledger::{Node, NodeId, NodeRole};
use pessimist_types::Hash;

use super::{Peer, Peers};

/// Leaves the first `copy_count - 1` nodes, and moves those of other zones than the first node's directly after them, if
/// they have its rank. The replacement of one that fails is then of another zone too.
fn span_zones<T, R: PartialEq, Z: PartialEq>(
    nodes: &mut [T],
    copy_count: usize,
    get_rank_and_zone: impl Fn(&T) -> (R, Z),
) {
    let Some((first_rank, first_zone)) = nodes.first().map(&get_rank_and_zone) else { return };
    let is_of_other_zone = |node: &T| {
        let (rank, zone) = get_rank_and_zone(node);
        rank == first_rank && zone != first_zone
    };
    if let Some((kept_nodes @ [_, ..], other_nodes)) = nodes.split_at_mut_checked(copy_count.saturating_sub(1))
        && !kept_nodes.iter().any(is_of_other_zone)
    {
        other_nodes.sort_by_cached_key(|node| !is_of_other_zone(node));
    }
}

impl Peers {
    /// Orders `nodes` for the blob `hash`: responsive ones first, then `preferred_ids`, then shards, then by rendezvous hashing.
    ///
    /// A node that is rejoining is a member under two IDs, and is returned once.
    pub fn rank_peers(&self, nodes: &[Node], hash: Hash, preferred_ids: &[NodeId]) -> Vec<Arc<Peer>> {
        let mut candidates: Vec<_> = nodes.iter().map(|node| (node, self.get_node_peer(node))).collect();
        candidates.sort_by_cached_key(|(node, peer)| {
            let weight = Hash::from(blake3::keyed_hash(&hash.0, node.name.as_bytes()));
            let role_rank = (node.role == NodeRole::Learner, !self.is_shard(node));
            (peer.health.get_sort_key(), !preferred_ids.contains(&node.id), role_rank, weight)
        });
        let mut names = HashSet::new();
        candidates.into_iter().filter(|(node, _)| names.insert(&node.name)).map(|(_, peer)| peer).collect()
    }

    /// [`Self::rank_peers`], changed so that the first `copy_count` span two zones if the responsive nodes do.
    ///
    /// A majority of the voters already outlasts a zone with a minority of them, even when a slow node is skipped.
    pub fn select_holder_candidates(
        &self,
        nodes: &[Node],
        hash: Hash,
        preferred_ids: &[NodeId],
        copy_count: usize,
    ) -> Vec<Arc<Peer>> {
        let mut peers = self.rank_peers(nodes, hash, preferred_ids);
        span_zones(&mut peers, copy_count, |peer| (peer.health.get_sort_key(), self.find_zone(peer)));
        peers
    }

    /// Returns the zone that `peer` declared in its last ping.
    pub fn find_zone(&self, peer: &Peer) -> Option<String> {
        match self.is_own_peer(peer) {
            true => self.own_zone.clone(),
            false => peer.last_ping.lock().as_ref()?.health.zone.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_span_two_zones_unless_the_other_zone_does_not_respond() {
        // Each letter is a node's zone, in upper case if the node does not respond.
        for (zones, copy_count, expected) in [
            ("aab", 2, "aba"),
            ("aba", 2, "aba"),
            ("aaB", 2, "aaB"),
            ("aaabc", 3, "aabca"),
            ("abac", 2, "abca"),
            ("ab", 1, "ab"),
            ("", 2, ""),
        ] {
            let mut nodes: Vec<_> = zones.chars().collect();
            span_zones(&mut nodes, copy_count, |zone| (zone.is_uppercase(), zone.to_ascii_lowercase()));
            assert_eq!(String::from_iter(nodes), expected);
        }
    }
}
