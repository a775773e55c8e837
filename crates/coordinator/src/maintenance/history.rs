//! Moves the records of old rounds from the ledger to history files, and keeps every such file on every replica.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use pessimist_ledger::{Blob, BlobKind, Command, HistoryQueries, NodeRole, Queries};
use pessimist_protocol::runtime::run_blocking;
use pessimist_types::Hash;
use tokio::time::sleep;

use crate::blob::BlobKey;
use crate::error::{Error, Result};
use crate::peers::{BlobCopy, Peer};
use crate::state::Coordinator;

const MOVE_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a failed move of a round. Each attempt compresses a file, and the cause of a failure, such as a full
/// disk, usually lasts.
const MOVE_RETRY_DELAY: Duration = Duration::from_secs(10);
const REPAIR_INTERVAL: Duration = Duration::from_secs(10);
/// The number of repair passes in a day. Each verifies its share of the history files.
const PASSES_PER_DAY: usize = 24 * 60 * 60 / REPAIR_INTERVAL.as_secs() as usize;
/// The fewest history files that one pass verifies.
const MIN_SCRUBBED_COUNT: usize = 4;

pub async fn move_old_rounds(coordinator: Arc<Coordinator>) {
    loop {
        match move_oldest_round(&coordinator).await {
            Ok(true) => {}
            Ok(false) => sleep(MOVE_INTERVAL).await,
            Err(error) => {
                tracing::warn!(%error, "cannot move an old round to a history file; the ledger keeps it");
                sleep(MOVE_RETRY_DELAY).await;
            }
        }
    }
}

/// Returns whether a round was moved. That needs every voter, so the ledger grows while one is down.
async fn move_oldest_round(coordinator: &Arc<Coordinator>) -> Result<bool> {
    let status = coordinator.consensus.get_status();
    if !status.is_leader() || !status.is_ready() || coordinator.require_own_version().is_err() {
        return Ok(false);
    }
    let mut voters = coordinator.read_ledger(|ledger| ledger.list_nodes())?;
    voters.retain(|node| node.role == NodeRole::Voter);
    let peers: Vec<_> = voters.iter().map(|node| coordinator.peers.get_node_peer(node)).collect();
    // The ledger's file does not shrink, so a move must not take the space that a round needs.
    let has_space = |peer: &Peer| {
        let free_bytes = match coordinator.peers.is_own_peer(peer) {
            true => coordinator.blobs.measure_free_bytes().ok(),
            false => peer.last_ping.lock().as_ref().map(|ping| ping.health.free_disk_bytes),
        };
        free_bytes > Some(coordinator.config.storage.reserved_bytes.saturating_mul(2))
    };
    if !peers.iter().all(|peer| peer.health.is_reachable() && has_space(peer)) {
        return Ok(false);
    }
    let kept_count = coordinator.config.storage.recent_round_count as usize;
    let reader = coordinator.clone();
    let file = run_blocking(move || {
        reader.read_ledger(|ledger| {
            ledger.find_round_to_move(kept_count)?.map_or(Ok(None), |round| ledger.create_history_file(&round))
        })
    });
    let Some((file, bytes)) = file.await? else { return Ok(false) };
    let (key, bytes) = (BlobKey::for_version(file.hash), &Bytes::from(bytes));
    let copies = peers.into_iter().map(|peer| async move {
        if !coordinator.peers.is_own_peer(&peer) {
            return peer.send_copy(&BlobCopy::from_blob(key, bytes.clone()), None).await;
        }
        let node_id = coordinator.get_node_id()?;
        Ok(coordinator.blobs.write_blob(key, bytes.clone()).await.map(|()| node_id)?)
    });
    let blob = Blob { hash: file.hash, size_bytes: bytes.len() as u64, holders: try_join_all(copies).await? };
    coordinator.propose_command(Command::MoveRound { file, blob }).await.map(|_| true)
}

impl Coordinator {
    /// Copies the history files that this node lacks, and returns the sorted hashes of those that it cannot get.
    ///
    /// It reads none of the others, which can be hundreds of gigabytes. `maintain_history_copies` verifies them.
    pub(super) async fn fetch_missing_history(self: &Arc<Self>) -> Result<Vec<Hash>> {
        self.wait_for_read_barrier().await?;
        let coordinator = self.clone();
        let keys = run_blocking(move || {
            let blobs = coordinator.read_ledger(|ledger| ledger.list_blobs(BlobKind::History, None, usize::MAX))?;
            let own_hashes = match blobs.is_empty() {
                true => HashSet::new(),
                false => HashSet::from_iter(coordinator.blobs.list_version_blobs()?),
            };
            let missing_hashes = blobs.into_iter().map(|blob| blob.hash).filter(|hash| !own_hashes.contains(hash));
            Ok::<Vec<_>, Error>(missing_hashes.map(BlobKey::for_version).collect())
        });
        let keys = keys.await?;
        self.metrics.missing_history_files.set(keys.len() as i64);
        let missing_hashes = self.repair_blobs(keys).await?;
        self.metrics.missing_history_files.set(missing_hashes.len() as i64);
        Ok(missing_hashes)
    }
}

/// Replaces a replica's missing history files, and verifies the others in the order of their hashes.
pub async fn maintain_history_copies(coordinator: Arc<Coordinator>) {
    // With a fixed start, a node that restarts daily would never verify the last files.
    let mut last_hash = Some(Hash(rand::random()));
    let mut status = coordinator.consensus.watch_status();
    // A joining replica first copies the models, which it needs to vote.
    while status.wait_for(|status| status.is_ready()).await.is_ok() {
        let repair_files = async {
            if coordinator.is_worker() {
                return Ok(());
            }
            let reader = coordinator.clone();
            let scrubbed = run_blocking(move || {
                reader.read_ledger(|ledger| {
                    let file_count = ledger.list_blobs(BlobKind::History, None, usize::MAX)?.len();
                    let count = file_count.div_ceil(PASSES_PER_DAY).max(MIN_SCRUBBED_COUNT);
                    Ok((file_count, count, ledger.list_blobs(BlobKind::History, last_hash, count)?))
                })
            });
            let (1.., count, blobs) = scrubbed.await? else { return Ok(()) };
            last_hash = blobs.last().filter(|_| blobs.len() == count).map(|blob| blob.hash);
            coordinator.fetch_missing_history().await?;
            coordinator.repair_blobs(blobs.iter().map(|blob| BlobKey::for_version(blob.hash)).collect()).await.map(drop)
        };
        if let Err(error) = repair_files.await {
            tracing::debug!(%error, "cannot check this node's history files");
        }
        sleep(REPAIR_INTERVAL).await;
    }
    std::future::pending().await
}
