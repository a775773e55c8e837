//! Keeps every version on every replica, and every pending upload on f+1 replicas or shards.
//!
//! Each node repairs its own files, since only it can see that they are missing. The leader replaces the copies of
//! nodes that have left or stopped answering.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::Either;
use futures::{StreamExt, stream};
use pessimist_ledger::{
    Blob, BlobKind, Command, Node, NodeId, NodeRole, Queries, ReadStore, StoreResult, TaskQueries,
    count_required_copies,
};
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::ErrorCode;
use pessimist_types::{Hash, Receipt};

use crate::blob::BlobKey;
use crate::error::{Error, Result};
use crate::peers::collect_successes;
use crate::replicator::compute_hedge_delay;
use crate::state::Coordinator;

const REPAIR_INTERVAL: Duration = Duration::from_secs(5);
/// How often every version blob is read and checked against its hash.
const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);
const SCRUB_RETRY_DELAY: Duration = Duration::from_secs(15);
/// Blobs that one task repairs at a time. Each is held in memory.
const REPAIR_CONCURRENCY: usize = 4;

impl Coordinator {
    pub(crate) fn is_worker(&self) -> bool {
        self.config.get_own_node().is_ok_and(|node| node.worker)
    }

    /// Verifies and repairs this node's copy of every model and of the merge state. Returns those that it still lacks.
    pub async fn scrub_version_blobs(self: &Arc<Self>) -> Result<Vec<Hash>> {
        self.wait_for_read_barrier().await?;
        let coordinator = self.clone();
        let hashes = run_blocking(move || {
            coordinator.read_ledger(|ledger| {
                let models = ledger.list_blobs(BlobKind::Model, None, usize::MAX)?.into_iter().map(|blob| blob.hash);
                Ok(ledger.list_merge_states()?.into_iter().chain(models).collect::<Vec<_>>())
            })
        });
        let missing = self.repair_blobs(hashes.await?.into_iter().map(BlobKey::for_version).collect()).await?;
        self.metrics.missing_version_blobs.set(missing.len() as i64);
        Ok(missing)
    }

    /// Verifies and repairs this node's copies. Returns the sorted hashes of the live blobs that it still lacks.
    pub(super) async fn repair_blobs(&self, keys: Vec<BlobKey>) -> Result<Vec<Hash>> {
        let repair_blob = |key: BlobKey| async move {
            self.replicator.ensure_own_copy(key).await.err().map(|error| (key.hash, error))
        };
        let results = stream::iter(keys).map(repair_blob).buffer_unordered(REPAIR_CONCURRENCY);
        let mut failures: Vec<_> = results.filter_map(std::future::ready).collect().await;
        self.read_ledger(|ledger| {
            failures.retain(|(hash, _)| !matches!(ledger.get_blob(*hash), Ok(None)));
            Ok(())
        })?;
        if let Some((_, error)) = failures.first() {
            tracing::warn!(blob_count = failures.len(), %error, "cannot repair this node's copies");
        }
        let mut missing: Vec<Hash> = failures.into_iter().map(|(hash, _)| hash).collect();
        missing.sort_unstable();
        Ok(missing)
    }

    /// Returns the pending uploads whose ledger entries name this node as a holder.
    async fn list_held_uploads(self: &Arc<Self>) -> Result<Vec<BlobKey>> {
        let (coordinator, node_id) = (self.clone(), self.get_node_id()?);
        run_blocking(move || {
            coordinator.read_ledger(|ledger| {
                let mut keys = Vec::new();
                for receipt in ledger.list_pending_uploads()? {
                    if ledger.get_blob(receipt.hash)?.is_some_and(|blob| blob.holders.contains(&node_id)) {
                        keys.push(BlobKey::for_upload(ledger.task, receipt.round, receipt.hash));
                    }
                }
                Ok(keys)
            })
        })
        .await
    }

    /// Gives each of `receipts` f+1 verified copies on the voters and shards among `nodes`, and records the holders.
    pub(super) async fn repair_uploads(&self, receipts: Vec<Receipt>, nodes: &[Node]) -> Result<()> {
        let holders: Vec<_> = nodes.iter().filter(|node| self.peers.can_hold_uploads(node)).cloned().collect();
        let repairs = stream::iter(receipts).map(|receipt| self.repair_upload(receipt, &holders, nodes));
        repairs.buffer_unordered(REPAIR_CONCURRENCY).collect::<Vec<_>>().await.into_iter().collect()
    }

    async fn repair_upload(&self, receipt: Receipt, candidates: &[Node], nodes: &[Node]) -> Result<()> {
        let key = BlobKey::for_upload(self.task, receipt.round, receipt.hash);
        let Some(blob) = self.read_ledger(|ledger| ledger.get_blob(key.hash))? else { return Ok(()) };
        let required_count = count_required_copies(nodes);
        let peers = self.peers.select_holder_candidates(candidates, key.hash, &blob.holders, required_count);
        let attempts = peers.iter().map(|peer| {
            (peer.health.clone(), move || async move {
                let own_copy = async { self.replicator.ensure_own_copy(key).await.and_then(|()| self.get_node_id()) };
                if self.peers.is_own_peer(peer) { Either::Left(own_copy) } else { Either::Right(peer.ensure_copy(key)) }
                    .await
            })
        });
        let hedge_delay = compute_hedge_delay(blob.size_bytes);
        match collect_successes(attempts.collect(), required_count, hedge_delay).await {
            Ok(mut added) => {
                added.retain(|id| !blob.holders.contains(id));
                if !added.is_empty() {
                    self.propose_command(Command::UpdateHolders { hash: key.hash, added, removed: Vec::new() }).await?;
                }
                Ok(())
            }
            // The merge rejects an upload that no node has, and a resolved one needs no copies.
            Err(causes) if causes.iter().any(|cause| cause.get_code() == ErrorCode::NotFound) => Ok(()),
            Err(_) if self.read_ledger(|ledger| ledger.get_blob(key.hash))?.is_none() => Ok(()),
            Err(causes) => {
                let summary = format!("cannot copy the upload of site {} for round {}", receipt.site, receipt.round);
                let error = Error::from_causes(ErrorCode::Unavailable, &summary, &causes);
                let is_omitted = causes.iter().any(|cause| cause.0.missing_blob.is_some())
                    && self.replicator.can_omit_holders(&blob.holders);
                if !is_omitted && self.weakens_copies(&blob, nodes)? {
                    return Err(error);
                }
                // A replica must be able to rejoin while the holders of an upload are down.
                tracing::warn!(%error, "cannot restore the copies of an upload");
                Ok(())
            }
        }
    }

    /// Tells whether the membership `nodes` lacks a node that may hold the upload `blob`, or needs more copies of it.
    fn weakens_copies(&self, blob: &Blob, nodes: &[Node]) -> Result<bool> {
        self.read_ledger(|ledger| {
            // Only a ping tells a shard from another worker, and a restarted node has none from a dead one.
            let is_leaving = |holder: &Node| {
                matches!(holder.role, NodeRole::Voter | NodeRole::Worker)
                    && nodes.iter().all(|node| node.id != holder.id)
            };
            Ok(ledger.list_possible_holders(blob)?.iter().any(is_leaving)
                || count_required_copies(nodes) > count_required_copies(&ledger.list_nodes()?))
        })
    }
}

/// Reads and verifies this node's live blobs at each start, after each rejoin, and once a day.
pub async fn scrub_periodically(coordinator: Arc<Coordinator>) {
    let mut status = coordinator.consensus.watch_status();
    loop {
        let Ok(node_id) = status.wait_for(|status| status.is_ready()).await.map(|status| status.node_id) else {
            return;
        };
        let scrub_blobs = async {
            coordinator.wait_for_read_barrier().await?;
            let mut missing = Vec::new();
            for task in coordinator.list_tasks()? {
                missing.extend(task.repair_blobs(task.list_held_uploads().await?).await?);
            }
            if !coordinator.is_worker() {
                missing.extend(coordinator.scrub_version_blobs().await?);
            }
            Ok::<_, Error>(missing.is_empty())
        };
        let delay = match scrub_blobs.await {
            Ok(true) => SCRUB_INTERVAL,
            Ok(false) => SCRUB_RETRY_DELAY,
            Err(_) => Duration::from_secs(1),
        };
        tokio::time::timeout(delay, status.wait_for(|status| status.node_id != node_id)).await.ok();
    }
}

/// Lists the live files of one task that every replica keeps: the task's bundles, the merge states, and the models
/// from `first_version` on. The history files have their own loop.
fn list_replica_files(ledger: &impl ReadStore, first_version: u64) -> StoreResult<Vec<Hash>> {
    let models =
        ledger.list_versions(first_version, usize::MAX)?.into_iter().map(|version| version.manifest.model_hash);
    let state = ledger.get_state()?;
    let mut hashes = Vec::new();
    for hash in models.chain(state.merge_state).chain(state.production_merge_state).chain(ledger.list_bundles()?) {
        hashes.extend(ledger.get_blob(hash)?.map(|blob| blob.hash));
    }
    Ok(hashes)
}

/// Fetches each new version as it is published, and replaces corrupt or missing files that were read or served.
pub async fn maintain_own_copies(coordinator: Arc<Coordinator>) {
    // Every version before `next_version` had a file when `corrupt_count` was read.
    let (mut next_version, mut corrupt_count, mut checked_epoch) = (0, 0, None);
    loop {
        let mut latest_version = None;
        let repair_copies = async {
            let state = coordinator.read_ledger(|ledger| ledger.get_state())?;
            latest_version = state.latest_version;
            // Until a restore ends, a site can supply the model of any version.
            let epoch = state.restore.is_none().then_some(state.epoch);
            if std::mem::replace(&mut checked_epoch, epoch) != Some(state.epoch) {
                next_version = 0;
            }
            let mut keys = coordinator.list_held_uploads().await?;
            let mut unreadable_keys = Vec::new();
            let served_models = std::mem::take(&mut *coordinator.served_models.lock());
            if !coordinator.is_worker() {
                // A model that is served from memory is not read from the disk, so no request would find its damage.
                for key in served_models.into_iter().map(BlobKey::for_version) {
                    if coordinator.blobs.confirm_copy(key).await.is_err() {
                        unreadable_keys.push(key);
                        next_version = 0;
                    }
                }
                let found_count = coordinator.blobs.get_corrupt_count();
                if std::mem::replace(&mut corrupt_count, found_count) < found_count {
                    next_version = 0;
                }
                let reader = coordinator.clone();
                let hashes =
                    run_blocking(move || reader.read_ledger(|ledger| list_replica_files(ledger, next_version)));
                keys.extend(hashes.await?.into_iter().map(BlobKey::for_version));
            }
            let blobs = coordinator.blobs.clone();
            let keys = run_blocking(move || {
                keys.retain(|key| !blobs.contains_file(*key) || unreadable_keys.contains(key));
                Ok::<_, Error>(keys)
            })
            .await?;
            if coordinator.repair_blobs(keys).await?.is_empty() {
                next_version = state.next_version;
            }
            Ok::<_, Error>(())
        };
        if let Err(error) = repair_copies.await {
            tracing::debug!(%error, "cannot check this node's copies");
        }
        // This also returns as soon as the ledger of a starting node is readable and has a version.
        let publication =
            coordinator.wait_for_ledger(|ledger| Ok(ledger.get_state()?.latest_version != latest_version));
        tokio::time::timeout(REPAIR_INTERVAL, publication).await.ok();
    }
}

/// On the leader, replaces the copies of pending uploads whose holders are gone.
///
/// It acts on the second sighting, so that a node's restart in the middle of a burst does not double the traffic.
pub async fn maintain_upload_copies(coordinator: Arc<Coordinator>) {
    let mut previous_hashes = HashSet::new();
    loop {
        tokio::time::sleep(REPAIR_INTERVAL).await;
        let is_leader = coordinator.consensus.watch_status().borrow().is_leader();
        let reader = coordinator.clone();
        let scan = run_blocking(move || find_exposed_uploads(&reader));
        let (mut receipts, nodes) = if is_leader { scan.await.unwrap_or_default() } else { Default::default() };
        let hashes = receipts.iter().map(|receipt| receipt.hash).collect();
        receipts.retain(|receipt| previous_hashes.contains(&receipt.hash));
        previous_hashes = hashes;
        if let Err(error) = coordinator.repair_uploads(receipts, &nodes).await {
            tracing::warn!(%error, "cannot restore the copies of an upload");
        }
    }
}

/// Returns the pending uploads that too few of the reachable voters and shards hold, and all voters and shards.
fn find_exposed_uploads(coordinator: &Coordinator) -> Result<(Vec<Receipt>, Vec<Node>)> {
    coordinator.read_ledger(|ledger| {
        let mut nodes = ledger.list_remaining_nodes()?;
        nodes.retain(|node| coordinator.peers.can_hold_uploads(node));
        let peers = nodes.iter().map(|node| (node.id, coordinator.peers.get_node_peer(node)));
        let reachable: Vec<_> = (peers.filter(|(_, peer)| peer.health.is_reachable()))
            .map(|(id, peer)| (id, coordinator.peers.find_zone(&peer)))
            .collect();
        let mut receipts = Vec::new();
        for receipt in ledger.list_pending_uploads()? {
            let holders = ledger.get_blob(receipt.hash)?.map(|blob| blob.holders).unwrap_or_default();
            if is_exposed(&holders, &reachable, count_required_copies(&nodes)) {
                receipts.push(receipt);
            }
        }
        Ok((receipts, nodes))
    })
}

/// Tells whether fewer than `required_count` of the `reachable` nodes, which have their zones, are among `holders`, or
/// only nodes of one of several zones.
fn is_exposed(holders: &[NodeId], reachable: &[(NodeId, Option<String>)], required_count: usize) -> bool {
    let zones: Vec<_> = reachable.iter().filter(|(id, _)| holders.contains(id)).map(|(_, zone)| zone).collect();
    zones.len() < required_count
        || required_count > 1
            && zones.iter().all(|zone| *zone == zones[0])
            && reachable.iter().any(|(_, zone)| zone != zones[0])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn upload_needs_enough_copies_in_two_zones_if_two_are_reachable() {
        // Each letter is the zone of a reachable node, whose ID is its index.
        for (zones, holders, required_count, expected) in [
            ("aab", &[0, 2][..], 2, false),
            ("aab", &[0, 1], 2, true),
            ("aa", &[0, 1], 2, false),
            ("ab", &[0, 2], 2, true),
            ("ab", &[0], 1, false),
            ("ab", &[2], 1, true),
        ] {
            let reachable: Vec<_> = (0..).zip(zones.chars().map(|zone| Some(zone.to_string()))).collect();
            assert_eq!(is_exposed(holders, &reachable, required_count), expected, "{zones} {holders:?}");
        }
    }
}
