//! Stores a blob durably on several nodes, and fetches it from them.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Either, select};
use parking_lot::Mutex;
use pessimist_ledger::{Blob, Node, NodeId, NodeRole, Queries, count_required_copies};
use pessimist_protocol::delta::{MAX_FILE_BYTES, apply_delta, create_delta};
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::{ApiError, ErrorCode};
use pessimist_types::Hash;
use prometheus_client::metrics::counter::Counter;

use crate::blob::{BlobError, BlobKey, BlobStore, BufferPool};
use crate::cache::RecentCache;
use crate::error::{Error, Result};
use crate::ledger_reader::LedgerReader;
use crate::peers::{BlobCopy, Peer, Peers, collect_hedged_successes, collect_successes, wait_until_overdue};

/// With an archive: how long an upload's holder must be unreachable for a round to continue without its copy.
const LAST_HOLDER_TIMEOUT: Duration = Duration::from_secs(15);

/// Returns how long a transfer of `size_bytes` may take before another node is tried as well: 2 s plus 10 MB/s.
pub fn compute_hedge_delay(size_bytes: u64) -> Duration {
    Duration::from_millis(2000 + size_bytes / 10_000)
}

/// Replicates the blobs of one task.
pub struct BlobReplicator {
    pub ledger: LedgerReader,
    pub peers: Arc<Peers>,
    pub blobs: BlobStore,
    read_buffers: Arc<BufferPool>,
    version_blobs: RecentCache<Hash, Bytes>,
    fetched_copy_count: Counter,
    /// How often a version blob has got too few copies since the last successful step of this term's driver.
    pub failed_store_count: AtomicU32,
}

impl BlobReplicator {
    pub fn new(
        ledger: LedgerReader,
        peers: Arc<Peers>,
        blobs: BlobStore,
        read_buffers: Arc<BufferPool>,
        fetched_copy_count: Counter,
    ) -> Self {
        let (version_blobs, failed_store_count) = (RecentCache::new(6), AtomicU32::new(0));
        Self { ledger, peers, blobs, read_buffers, version_blobs, fetched_copy_count, failed_store_count }
    }

    /// Returns the nodes that may hold `key`, and how many of them must.
    ///
    /// A shard's uploads go to shards, and to voters only in place of shards that do not respond.
    fn list_candidate_nodes(&self, key: BlobKey) -> Result<(Vec<Node>, usize)> {
        let (mut nodes, leaving_ids) =
            self.ledger.read_snapshot(|ledger| Ok((ledger.list_nodes()?, ledger.list_leaving_workers()?)))?;
        let own_id = self.ledger.get_node_id()?;
        let is_sharded = self.peers.is_own_node_shard() && key.round.is_some();
        let is_counted = |node: &Node| match is_sharded {
            true => self.peers.can_hold_uploads(node) && !leaving_ids.contains(&node.id),
            false => node.role == NodeRole::Voter,
        };
        nodes.retain(|node| is_counted(node) || node.id == own_id);
        // Any other node keeps a copy so that it can score the upload. That copy is extra, since it can fail with f
        // voters.
        let has_extra_copy = !nodes.iter().all(is_counted);
        let required_count = count_required_copies(&nodes) + usize::from(has_extra_copy);
        Ok((nodes, required_count))
    }

    /// Returns the nodes that [`Self::store_copies`] would now ask first, sorted by name.
    pub fn predict_holders(&self, key: BlobKey, placement_hash: Hash) -> Result<Vec<Arc<Peer>>> {
        let ((nodes, required_count), own_id) = (self.list_candidate_nodes(key)?, self.ledger.get_node_id()?);
        let mut peers = self.peers.select_holder_candidates(&nodes, placement_hash, &[own_id], required_count);
        peers.truncate(required_count);
        peers.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(peers)
    }

    /// Makes `copy` durable on f+1 voters, and returns the holders. This node is one if `write_own_copy` succeeds.
    pub async fn store_copies(
        &self,
        copy: &BlobCopy,
        write_own_copy: impl Future<Output = Result<(), BlobError>>,
    ) -> Result<Vec<NodeId>> {
        let ((nodes, required_count), own_id) = (self.list_candidate_nodes(copy.key)?, self.ledger.get_node_id()?);
        let write_own_copy = &Mutex::new(Some(write_own_copy.map(move |result| Ok(result.map(|()| own_id)?))));

        let nodes = &nodes;
        let store_copy = move |peer: Arc<Peer>| async move {
            let own_copy = write_own_copy.lock().take_if(|_| self.peers.is_own_peer(&peer));
            let transfer = own_copy.map_or_else(|| Either::Right(self.deliver_copy(&peer, copy)), Either::Left);
            let node_id = transfer.await.inspect_err(|_| peer.health.add_penalty())?;
            // Comparing the name too keeps two names that lead to one node from counting as two copies.
            let is_member = nodes.iter().any(|node| node.id == node_id && node.name == peer.name);
            is_member.then_some(node_id).ok_or_else(|| peer.create_error(ErrorCode::Unavailable, "it is rejoining"))
        };
        let peers = self.peers.select_holder_candidates(nodes, copy.placement_hash, &[own_id], required_count);
        let attempts = peers.iter().cloned().map(|peer| {
            let relay = if peer.health.is_reachable() { None } else { self.peers.find_relay(&peer) };
            (relay.as_ref().unwrap_or(&peer).health.clone(), move || store_copy(peer.clone()))
        });
        let wait_for_hedge = |index: usize| {
            let alternatives = peers.iter().skip(required_count.max(index + 1)).map(|peer| &peer.copy_backlog);
            wait_until_overdue(
                compute_hedge_delay(copy.count_bytes()),
                &peers[index].copy_backlog,
                alternatives.collect(),
            )
        };
        let transfers = Box::pin(collect_hedged_successes(attempts.collect(), required_count, &wait_for_hedge));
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
            error = self.ledger.consensus.wait_for_quorum_loss() => Err(error.into()),
        }
    }

    /// Sends a copy to `peer`, and also through a relay if the direct link fails its pings.
    async fn deliver_copy(&self, peer: &Peer, copy: &BlobCopy) -> Result<NodeId> {
        let relayed_copy = async {
            peer.health.wait_until_unreachable().await;
            self.peers.find_relay(peer)?.send_copy(copy, Some(peer.name.clone())).await.ok()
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
        self.store_successor_blob(bytes, None).await
    }

    /// [`Self::store_version_blob`] for a blob that is mostly equal to the version blob `base_hash`.
    pub async fn store_successor_blob(&self, bytes: Bytes, base_hash: Option<Hash>) -> Result<Blob> {
        let key = BlobKey::for_version(Hash::digest_bytes(&bytes));
        self.version_blobs.get_or_load(key.hash, async { Ok::<_, Error>(bytes.clone()) }).await?;
        let mut copy = BlobCopy::from_blob(key, bytes.clone());
        if let Some(base_hash) = base_hash.filter(|_| bytes.len() <= MAX_FILE_BYTES) {
            let file = bytes.clone();
            let delta = self.process_own_blob(base_hash, move |base| create_delta(base, &file)).await;
            copy.delta = delta.map(|delta| (base_hash, delta));
        }
        let result = self.store_copies(&copy, self.blobs.write_blob(key, bytes)).await;
        // Full disks are no cause for another leader.
        if result.as_ref().is_err_and(|error| error.get_code() == ErrorCode::Unavailable) {
            self.failed_store_count.fetch_add(1, Ordering::Relaxed);
        }
        result.map(|holders| Blob { hash: key.hash, size_bytes: copy.count_bytes(), holders })
    }

    /// Stores the blob that `delta` makes of the version blob `base_hash`. Returns false if this node cannot apply it.
    pub async fn receive_delta(&self, key: BlobKey, base_hash: Hash, delta: Bytes) -> Result<bool> {
        let Some(bytes) = self.process_own_blob(base_hash, move |base| apply_delta(base, &delta)).await else {
            return Ok(false);
        };
        Ok(self.blobs.write_blob(key, bytes).await.map(|()| true)?)
    }

    /// Returns `None` if this node has no valid copy of the version blob `hash`, or if `process_blob` fails.
    async fn process_own_blob(
        &self,
        hash: Hash,
        process_blob: impl FnOnce(&[u8]) -> std::io::Result<Vec<u8>> + Send + 'static,
    ) -> Option<Bytes> {
        let blob = self.blobs.read_blob(BlobKey::for_version(hash), &self.read_buffers).await.ok()?;
        tokio::task::spawn_blocking(move || process_blob(&blob.bytes)).await.ok()?.ok().map(Bytes::from)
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
        let (key, mut voters) = (BlobKey::for_version(hash), self.ledger.read_snapshot(|ledger| ledger.list_nodes())?);
        voters.retain(|node| node.role == NodeRole::Voter);
        let confirm_absence = move |peer: Arc<Peer>| async move {
            let error = match self.peers.is_own_peer(&peer) {
                true => self.blobs.confirm_copy(key).await.err().map(Error::from),
                false => peer.download_blob(key).await.err(),
            };
            error.filter(|error| error.get_code() == ErrorCode::NotFound).ok_or(())
        };
        let peers = self.peers.rank_peers(&voters, hash, &[]).into_iter();
        let attempts = peers.map(|peer| (peer.health.clone(), move || confirm_absence(peer.clone())));
        let replies = collect_successes(attempts.collect(), count_required_copies(&voters), compute_hedge_delay(0));
        Ok(Box::pin(replies).await.is_ok())
    }

    /// Downloads a blob from another node or the archive, after reading this node's copy failed with `own_error`.
    ///
    /// The error is `not_found` only if every node says that it has no copy. For a pending upload, the failure of a
    /// node that the ledger does not name as a holder, under any of that node's IDs, is ignored.
    pub async fn fetch_blob(&self, key: BlobKey, own_error: BlobError) -> Result<Bytes> {
        let (mut nodes, blob, possible_holders) = self.ledger.read_snapshot(|ledger| {
            let blob = ledger.get_blob(key.hash)?;
            let possible_holders = blob.as_ref().map_or(Ok(Vec::new()), |blob| ledger.list_possible_holders(blob))?;
            Ok((ledger.list_nodes()?, blob, possible_holders))
        })?;
        nodes.retain(|node| !self.peers.is_own_node(node));
        let has_known_holders = key.round.is_some() && blob.is_some();
        let (holders, size_bytes) = blob.map(|blob| (blob.holders, blob.size_bytes)).unwrap_or_default();
        let may_hold_copy =
            &|peer: &Peer| !has_known_holders || possible_holders.iter().any(|node| node.name == peer.name);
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
        let peers = self.peers.rank_peers(&nodes, key.hash, &holders);
        let attempts = peers.into_iter().map(|peer| (peer.health.clone(), move || download_copy(peer.clone())));
        let transfers = Box::pin(collect_successes(attempts.collect(), 1, compute_hedge_delay(size_bytes)));
        let mut causes = match self.run_while_in_quorum(transfers).await? {
            Ok(mut copies) => return Ok(copies.remove(0)),
            Err(causes) => causes,
        };
        if key.round.is_none() {
            match Box::pin(self.ledger.consensus.read_archived_blob(key.hash)).await {
                Ok(Some(bytes)) => return Ok(bytes),
                result => causes.extend(result.err().map(Error::from)),
            }
        }
        causes.push(own_error.into());
        Err(if causes.iter().all(|cause| cause.get_code() == ErrorCode::NotFound) {
            Error::new(ErrorCode::NotFound, format!("no node has a valid copy of blob {}", key.hash))
        } else {
            let error = Error::from_causes(ErrorCode::Unavailable, &format!("cannot fetch blob {}", key.hash), &causes);
            Error(ApiError { missing_blob: Some(key.hash), ..error.0 })
        })
    }

    /// Tells whether the cluster continues without an upload that no node can fetch from `holders`. With an archive, an
    /// old disk can continue beside an unreachable replica, and nothing must wait for that one.
    pub fn can_omit_holders(&self, holders: &[NodeId]) -> bool {
        let consensus = &self.ledger.consensus;
        consensus.get_archive_status().is_some() && consensus.count_unreachable_voters(holders, LAST_HOLDER_TIMEOUT) > 0
    }

    /// Verifies this node's copy of a blob, and replaces a missing or corrupt one.
    pub async fn ensure_own_copy(&self, key: BlobKey) -> Result<()> {
        if let Err(error) = self.blobs.confirm_copy(key).await {
            self.blobs.write_blob(key, self.fetch_blob(key, error).await?).await?;
            self.fetched_copy_count.inc();
        }
        Ok(())
    }
}
