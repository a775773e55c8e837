//! Which nodes hold a blob, and how any node gets one.

use std::collections::HashSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Either, select};
use parking_lot::Mutex;
use pessimist_ledger::{Blob, Node, NodeId, NodeRole, Queries, count_required_copies};
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::{ApiError, ErrorCode};
use pessimist_types::Hash;

use super::{BlobCopy, Peer, collect_successes};
use crate::blob::{BlobError, BlobKey};
use crate::error::{Error, Result};
use crate::state::Coordinator;

/// With an archive, an upload is lost if one holder lacks it and the others have been silent for this long.
const LAST_HOLDER_TIMEOUT: Duration = Duration::from_secs(15);

/// Returns how long a transfer of `size_bytes` may take before another node is tried as well: 2 s plus 10 MB/s.
pub fn compute_hedge_delay(size_bytes: u64) -> Duration {
    Duration::from_millis(2000 + size_bytes / 10_000)
}

/// Moves a node of another zone among the first `copy_count`, if it has the same rank as the first node.
fn span_zones<T, R: PartialEq, Z: PartialEq>(
    nodes: &mut [T],
    copy_count: usize,
    get_rank_and_zone: impl Fn(&T) -> (R, Z),
) {
    let Some((first_rank, first_zone)) = nodes.first().map(&get_rank_and_zone) else { return };
    let index = nodes.iter().map(get_rank_and_zone).position(|(rank, zone)| rank == first_rank && zone != first_zone);
    if let Some(index) = index.filter(|&index| (2..=index).contains(&copy_count)) {
        nodes[copy_count - 1..=index].rotate_right(1);
    }
}

impl Coordinator {
    /// Orders `nodes` for the blob `hash`: responsive ones first, then `preferred_ids`, then shards, then by rendezvous hashing.
    ///
    /// A node that is rejoining is a member under two IDs, and is returned once.
    pub fn rank_peers(&self, nodes: &[Node], hash: Hash, preferred_ids: &[NodeId]) -> Vec<Arc<Peer>> {
        let mut candidates: Vec<_> = nodes.iter().map(|node| (node, self.peers.get_node_peer(node))).collect();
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
            true => self.config.zone.clone(),
            false => peer.last_ping.lock().as_ref()?.health.zone.clone(),
        }
    }

    pub fn is_own_peer(&self, peer: &Peer) -> bool {
        peer.name == self.config.name
    }

    /// Makes `copy` durable on f+1 voters, and returns the holders. This node is one if `write_own_copy` succeeds.
    ///
    /// A shard's uploads go to shards, and to voters only in place of shards that do not respond.
    pub async fn store_copies(
        &self,
        copy: &BlobCopy,
        write_own_copy: impl Future<Output = Result<(), BlobError>>,
    ) -> Result<Vec<NodeId>> {
        let mut nodes = self.read_ledger(|ledger| ledger.list_nodes())?;
        let (own_id, key, size_bytes) = (self.get_node_id()?, copy.key, copy.count_bytes());
        let is_sharded = self.config.shard && key.round.is_some();
        let is_counted =
            |node: &Node| if is_sharded { self.can_hold_uploads(node) } else { node.role == NodeRole::Voter };
        nodes.retain(|node| is_counted(node) || node.id == own_id);
        // Any other node keeps a copy so that it can score the upload. That copy is extra, since it can fail with f voters.
        let has_extra_copy = !nodes.iter().all(is_counted);
        let required_count = count_required_copies(&nodes) + usize::from(has_extra_copy);
        let write_own_copy = &Mutex::new(Some(write_own_copy.map(move |result| Ok(result.map(|()| own_id)?))));

        let nodes = &nodes;
        let store_copy = move |peer: Arc<Peer>| async move {
            let own_copy = write_own_copy.lock().take_if(|_| self.is_own_peer(&peer));
            let transfer = own_copy.map_or_else(|| Either::Right(self.deliver_copy(&peer, copy)), Either::Left);
            let node_id = transfer.await.inspect_err(|_| peer.health.add_penalty())?;
            // Comparing the name too keeps two names that lead to one node from counting as two copies.
            let is_member = nodes.iter().any(|node| node.id == node_id && node.name == peer.name);
            is_member.then_some(node_id).ok_or_else(|| peer.create_error(ErrorCode::Unavailable, "it is rejoining"))
        };
        let attempts =
            self.select_holder_candidates(nodes, key.hash, &[own_id], required_count).into_iter().map(|peer| {
                let relay = if peer.health.is_reachable() { None } else { self.find_relay(&peer) };
                (relay.as_ref().unwrap_or(&peer).health.clone(), move || store_copy(peer.clone()))
            });
        let transfers =
            Box::pin(collect_successes(attempts.collect(), required_count, compute_hedge_delay(size_bytes)));
        match self.run_while_in_quorum(transfers).await? {
            Ok(holders) => Ok(holders),
            Err(causes) => {
                let is_disk_full = causes.iter().any(|cause| cause.get_code() == ErrorCode::DiskFull);
                let code = if is_disk_full { ErrorCode::DiskFull } else { ErrorCode::Unavailable };
                Err(Error::from_causes(code, &format!("cannot store {required_count} durable copies"), &causes))
            }
        }
    }

    /// A node that is cut off still answers its sites' pings, so they would wait for the timeouts of its transfers.
    async fn run_while_in_quorum<T>(&self, transfers: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            result = transfers => Ok(result),
            error = self.consensus.wait_for_quorum_loss() => Err(error.into()),
        }
    }

    /// Sends a copy to `peer`, and also through a relay if the direct link fails its pings.
    async fn deliver_copy(&self, peer: &Peer, copy: &BlobCopy) -> Result<NodeId> {
        let relayed_copy = async {
            peer.health.wait_until_unreachable().await;
            self.find_relay(peer)?.send_copy(copy, Some(peer.name.clone())).await.ok()
        };
        let direct_copy = peer.send_copy(copy, None);
        match select(pin!(relayed_copy), pin!(direct_copy)).await {
            Either::Left((Some(node_id), _)) => Ok(node_id),
            Either::Left((None, direct_copy)) => direct_copy.await,
            Either::Right((Err(error), relayed_copy)) if !peer.health.is_reachable() => relayed_copy.await.ok_or(error),
            Either::Right((result, _)) => result,
        }
    }

    /// Makes a model or a merge state durable on f+1 replicas. The other replicas fetch it after the commit.
    pub async fn store_version_blob(&self, bytes: Bytes) -> Result<Blob> {
        let key = BlobKey::for_version(Hash::digest_bytes(&bytes));
        self.version_blobs.get_or_load(key.hash, async { Ok::<_, Error>(bytes.clone()) }).await?;
        let copy = BlobCopy::from_blob(key, bytes.clone());
        let result = self.store_copies(&copy, self.blobs.write_blob(key, bytes)).await;
        // Full disks are no cause for another leader.
        if result.as_ref().is_err_and(|error| error.get_code() == ErrorCode::Unavailable) {
            self.failed_store_count.fetch_add(1, Ordering::Relaxed);
        }
        result.map(|holders| Blob { hash: key.hash, size_bytes: copy.count_bytes(), holders })
    }

    /// Returns a model or a merge state from memory, from the disk or from another node.
    pub async fn load_version_blob(&self, hash: Hash) -> Result<Bytes> {
        let key = BlobKey::for_version(hash);
        let load_bytes = async {
            match self.blobs.read_blob(key, &self.read_buffers).await {
                Ok(blob) => Ok(blob.bytes),
                Err(error) => self.fetch_blob(key, error).await,
            }
        };
        self.version_blobs.get_or_load(hash, load_bytes).await
    }

    /// Whether a majority of the voters answers that it has no valid copy of the version blob `hash`.
    pub async fn is_absent_on_majority(&self, hash: Hash) -> Result<bool> {
        let (key, mut voters) = (BlobKey::for_version(hash), self.read_ledger(|ledger| ledger.list_nodes())?);
        voters.retain(|node| node.role == NodeRole::Voter);
        let confirm_absence = move |peer: Arc<Peer>| async move {
            let error = match self.is_own_peer(&peer) {
                true => self.blobs.confirm_copy(key).await.err().map(Error::from),
                false => peer.download_blob(key).await.err(),
            };
            error.filter(|error| error.get_code() == ErrorCode::NotFound).ok_or(())
        };
        let peers = self.rank_peers(&voters, hash, &[]).into_iter();
        let attempts = peers.map(|peer| (peer.health.clone(), move || confirm_absence(peer.clone())));
        let replies = collect_successes(attempts.collect(), count_required_copies(&voters), compute_hedge_delay(0));
        Ok(Box::pin(replies).await.is_ok())
    }

    /// Downloads a blob from another node or the archive, after reading this node's copy failed with `own_error`.
    ///
    /// The error is `not_found` only if every node says that it has no copy. For a pending upload, the failure of a node
    /// that the ledger does not name as a holder is ignored.
    pub async fn fetch_blob(&self, key: BlobKey, own_error: BlobError) -> Result<Bytes> {
        let (mut nodes, blob) = self.read_ledger(|ledger| Ok((ledger.list_nodes()?, ledger.get_blob(key.hash)?)))?;
        let required_count = count_required_copies(&nodes);
        nodes.retain(|node| node.name != self.config.name);
        let has_known_holders = key.round.is_some() && blob.is_some();
        let (holders, size_bytes) = blob.map(|blob| (blob.holders, blob.size_bytes)).unwrap_or_default();
        let may_hold_copy = &|peer: &Peer| {
            !has_known_holders || nodes.iter().any(|node| node.name == peer.name && holders.contains(&node.id))
        };
        let download_copy = move |peer: Arc<Peer>| async move {
            let convert_error =
                |error| if may_hold_copy(&peer) { error } else { Error::new(ErrorCode::NotFound, error) };
            let bytes = peer.download_blob(key).await.map_err(convert_error)?;
            run_blocking(move || match Hash::digest_bytes(&bytes) {
                hash if hash == key.hash => Ok(bytes),
                hash => Err(peer.create_error(ErrorCode::Unavailable, format!("its copy arrived with hash {hash}"))),
            })
            .await
        };
        let peers = self.rank_peers(&nodes, key.hash, &holders);
        let attempts = peers.into_iter().map(|peer| (peer.health.clone(), move || download_copy(peer.clone())));
        let transfers = Box::pin(collect_successes(attempts.collect(), 1, compute_hedge_delay(size_bytes)));
        let mut causes = match self.run_while_in_quorum(transfers).await? {
            Ok(mut copies) => return Ok(copies.remove(0)),
            Err(causes) => causes,
        };
        if key.round.is_none() {
            match Box::pin(self.consensus.read_archived_blob(key.hash)).await {
                Ok(Some(bytes)) => return Ok(bytes),
                result => causes.extend(result.err().map(Error::from)),
            }
        }
        causes.push(own_error.into());
        let failure_count = causes.iter().filter(|cause| cause.get_code() != ErrorCode::NotFound).count();
        // With an archive, an old disk can continue beside a silent replica, and a round must not wait for that one.
        let is_expendable = has_known_holders
            && self.consensus.get_archive_status().is_some()
            && failure_count <= self.consensus.count_silent_voters(LAST_HOLDER_TIMEOUT).min(required_count - 1);
        Err(if failure_count == 0 || is_expendable {
            Error::new(ErrorCode::NotFound, format!("no node has a valid copy of blob {}", key.hash))
        } else {
            let error = Error::from_causes(ErrorCode::Unavailable, &format!("cannot fetch blob {}", key.hash), &causes);
            Error(ApiError { missing_blob: Some(key.hash), ..error.0 })
        })
    }

    /// Verifies this node's copy of a blob, and replaces a missing or corrupt one.
    pub async fn ensure_own_copy(&self, key: BlobKey) -> Result<()> {
        if let Err(error) = self.blobs.confirm_copy(key).await {
            self.blobs.write_blob(key, self.fetch_blob(key, error).await?).await?;
            self.metrics.fetched_copies.inc();
        }
        Ok(())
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
            ("aaabc", 3, "aabac"),
            ("ab", 1, "ab"),
            ("", 2, ""),
        ] {
            let mut nodes: Vec<_> = zones.chars().collect();
            span_zones(&mut nodes, copy_count, |zone| (zone.is_uppercase(), zone.to_ascii_lowercase()));
            assert_eq!(String::from_iter(nodes), expected);
        }
    }
}
