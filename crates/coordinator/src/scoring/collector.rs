//! The leader's side of scoring: one task for each pending upload, which retries until some node delivers its scores.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Either, OptionFuture, Shared, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use pessimist_learn::EvaluationStates;
use pessimist_ledger::{NodeRole, Queries, Rejection, Round};
use pessimist_protocol::wire::{ApiError, ErrorCode};
use pessimist_round::ScoredUpload;
use pessimist_types::{Hash, Receipt, RejectionReason};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::{RoundScores, Scorer, get_software_version};
use crate::batcher::{Batcher, LONG_PAUSE};
use crate::blob::BlobKey;
use crate::error::{Error, Result};
use crate::peers::{
    EvaluationKey, PERMITS_PER_SCORING_SLOT, Peer, ScoreBatch, ScoreOutcome, ScoreRequest, collect_successes,
};
use crate::run_context::RunInputs;

/// How long a node that answers pings may take to score an upload before another holder is asked as well.
const HEDGE_DELAY: Duration = Duration::from_secs(20);
/// That time for a large fleet's small upload, from when the driver waits for the scores. They take milliseconds to
/// compute, so a longer wait is for a slow node or link.
const AWAITED_HEDGE_DELAY: Duration = Duration::from_millis(200);
/// The number of active sites from which a fleet is large. Its merge state then has over 400 kB.
const MIN_LARGE_SITE_COUNT: u32 = 1000;
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// How long the driver waits for scores before it plans again, so that a run can end at its finish-by time. The scoring
/// continues meanwhile.
const STEP_TIMEOUT: Duration = Duration::from_secs(20);
/// The size of the largest upload that shares a score request and a scoring slot with others.
const MAX_SMALL_UPLOAD_BYTES: u64 = 1 << 20;
const MAX_BATCH_UPLOAD_COUNT: usize = 128;
/// The number of active sites for each small upload in one scoring slot. A larger fleet's uploads are evaluated at
/// fewer states each.
const SITES_PER_SHARED_UPLOAD: u32 = 250;
/// The fewest small uploads that share a scoring slot.
const MIN_UPLOADS_PER_SLOT: u32 = 4;

type Outcome = Result<Arc<ScoredUpload>, Rejection>;

/// Gathers the scores for one round. Dropping it cancels the outstanding requests.
pub struct ScoreCollector {
    /// These have the whole merge state.
    pub evaluation_states: Arc<EvaluationStates>,
    tasks: Mutex<HashMap<Hash, Shared<BoxFuture<'static, Outcome>>>>,
    collection: Arc<Collection>,
}

/// What the driver and the tasks share.
struct Collection {
    scorer: Arc<Scorer>,
    key: EvaluationKey,
    round_scores: Arc<RoundScores>,
    batcher: Batcher<Arc<Peer>, ScoreRequest, ScoreOutcome>,
    /// Cancelled when the driver waits for the scores. Until then, no upload is given up.
    early_phase: CancellationToken,
    last_error: Mutex<Option<Error>>,
    /// The uploads that this node could not fetch in their last attempt, although a node may have them.
    unfetched_hashes: Mutex<HashSet<Hash>>,
}

impl ScoreCollector {
    /// Builds the evaluation states of `round`, which must be the active one.
    pub async fn new(
        scorer: Arc<Scorer>,
        round: &Round,
        load_inputs: impl Future<Output = Result<RunInputs>>,
    ) -> Result<Self> {
        let replicator = &scorer.replicator;
        let (state, parent) = replicator
            .ledger
            .read_snapshot(|ledger| Ok((ledger.get_state()?, ledger.get_version(round.base_version)?)))?;
        let parent = parent.filter(|_| state.active_round == Some(round.round));
        let parent = parent.ok_or_else(|| Error::new(ErrorCode::Conflict, format!("round {} is over", round.round)))?;
        let mut merge_state_hash = state.merge_state;
        if let Some(hash) = merge_state_hash
            && let Err(error) = replicator.load_version_blob(hash).await
        {
            // The merge state was stored on a majority. Trust can be learned again, so no round waits for an
            // unreachable node's copy.
            if error.get_code() != ErrorCode::NotFound && !replicator.is_absent_on_majority(hash).await? {
                return Err(error);
            }
            tracing::error!(%error, "the merge state is lost, so the sites' trust starts over");
            merge_state_hash = None;
        }
        let (context, reference) = load_inputs.await?;
        let mut key = EvaluationKey {
            task: replicator.ledger.task,
            run: round.run,
            round: round.round,
            active_site_count: round.active_site_count,
            model_hash: parent.manifest.model_hash,
            merge_state_hash,
            reference_digest: reference.digest,
            software_version: get_software_version(),
        };
        let evaluation_states = scorer.build_evaluation_states(&key, (context.clone(), reference)).await?;
        // Scoring needs none of the sites' records, which would reach each node long after the first uploads. The sweep
        // keeps this file until a later round opens.
        if round.active_site_count >= MIN_LARGE_SITE_COUNT {
            let bytes = Bytes::from(evaluation_states.create_scoring_state().to_bytes());
            let hash = Hash::digest_bytes(&bytes);
            match replicator.blobs.write_blob(BlobKey::for_version(hash), bytes).await {
                Ok(()) => key.merge_state_hash = Some(hash),
                Err(error) => tracing::warn!(%error, "cannot store the scoring state, so nodes fetch the merge state"),
            }
        }
        let create_scores = async { Ok::<_, Error>(RoundScores::new(evaluation_states.clone(), context)) };
        let round_scores = scorer.current_round.get_or_load(key.clone(), create_scores).await?;
        let (batcher, (early_phase, last_error, unfetched_hashes)) =
            (Batcher::new(MAX_BATCH_UPLOAD_COUNT, LONG_PAUSE), Default::default());
        let collection = Collection { scorer, key, round_scores, batcher, early_phase, last_error, unfetched_hashes };
        Ok(Self { evaluation_states, tasks: Mutex::default(), collection: Arc::new(collection) })
    }

    /// Starts scoring `receipt`, unless that has begun.
    pub fn request_scores(&self, receipt: &Receipt) -> Shared<BoxFuture<'static, Outcome>> {
        let spawn_task = || {
            let request = ScoreRequest {
                site: receipt.site.clone(),
                upload: BlobKey::for_upload(self.collection.key.task, receipt.round, receipt.hash),
            };
            let task = tokio::spawn(obtain_scores(self.collection.clone(), request));
            let reject_panic = |error: tokio::task::JoinError| {
                Err(Rejection { reason: RejectionReason::Malformed, detail: Some(error.to_string()) })
            };
            AbortOnDropHandle::new(task).map(move |result| result.unwrap_or_else(reject_panic)).boxed().shared()
        };
        self.tasks.lock().entry(receipt.hash).or_insert_with(spawn_task).clone()
    }

    pub fn list_unfetched_hashes(&self) -> HashSet<Hash> {
        self.collection.unfetched_hashes.lock().clone()
    }

    /// Waits until `required_count` of `receipts` have scores, or until one cannot be scored, and returns that one.
    pub async fn find_unusable_upload(
        &self,
        receipts: Vec<Receipt>,
        required_count: usize,
    ) -> Result<Option<(Receipt, Rejection)>> {
        let request_outcome = |receipt| self.request_scores(&receipt).map(|outcome| Some((receipt, outcome.err()?)));
        let outcomes: FuturesUnordered<_> = receipts.into_iter().map(request_outcome).collect();
        self.wait_for_outcomes(outcomes.take(required_count).filter_map(std::future::ready).next()).await
    }

    /// Waits for the outcome of each sealed upload, and returns them in the same order.
    pub async fn collect_scores(&self, sealed_receipts: &[Receipt]) -> Result<Vec<Outcome>> {
        self.wait_for_outcomes(join_all(sealed_receipts.iter().map(|receipt| self.request_scores(receipt)))).await
    }

    async fn wait_for_outcomes<T>(&self, outcomes: impl Future<Output = T>) -> Result<T> {
        self.collection.early_phase.cancel();
        // Tokio's budget would make all but 128 of the finished tasks pending again in each pass, which is quadratic.
        tokio::time::timeout(STEP_TIMEOUT, tokio::task::coop::unconstrained(outcomes)).await.map_err(|_| {
            let summary = format!("round {} still waits for the scores of an upload", self.collection.key.round);
            Error::from_causes(ErrorCode::Unavailable, &summary, self.collection.last_error.lock().take().as_slice())
        })
    }
}

/// Retries until a node scores the upload. It counts as lost only if its holders say so: no outage shows that a disk
/// has lost it.
async fn obtain_scores(collection: Arc<Collection>, request: ScoreRequest) -> Outcome {
    loop {
        let result = ask_holders(&collection, &request).await;
        match &result {
            Err(error) if error.0.missing_blob == Some(request.upload.hash) => {
                collection.unfetched_hashes.lock().insert(request.upload.hash)
            }
            _ => collection.unfetched_hashes.lock().remove(&request.upload.hash),
        };
        let error = match result {
            Ok(outcome) => return outcome,
            Err(error) => error,
        };
        if error.get_code() == ErrorCode::NotFound && collection.early_phase.is_cancelled() {
            tracing::error!(hash = %request.upload.hash, %error, "an acknowledged upload is lost");
            return Err(Rejection { reason: RejectionReason::BytesLost, detail: Some(error.to_string()) });
        }
        tracing::debug!(hash = %request.upload.hash, %error, "cannot score an upload yet");
        *collection.last_error.lock() = Some(error);
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// A large upload has its own request, whose reply does not wait for other uploads.
async fn request_scores(
    collection: &Collection,
    peer: &Arc<Peer>,
    request: &ScoreRequest,
    is_small: bool,
) -> Result<ScoreOutcome> {
    let key = collection.key.clone();
    let send_batch = move |peer: Arc<Peer>, uploads| {
        let batch = ScoreBatch { key: key.clone(), uploads };
        async move { peer.request_scores(&batch).await }
    };
    if is_small {
        return collection.batcher.submit_item(peer.clone(), request.clone(), send_batch).await;
    }
    let reply = send_batch(peer.clone(), vec![request.clone()]).await?.pop();
    reply.unwrap_or_else(|| Err(peer.create_error(ErrorCode::Unavailable, "its reply has no scores")))
}

/// Asks the first holder that has a free slot, then the other holders, and at last the nodes that can fetch the upload:
/// this one, and a relay for each unreachable holder.
async fn ask_holders(collection: &Arc<Collection>, request: &ScoreRequest) -> Result<Outcome> {
    let Collection { scorer, key, round_scores, .. } = &**collection;
    let replicator = &scorer.replicator;
    let (hash, task) = (request.upload.hash, &round_scores.context.task);
    let (mut nodes, blob) =
        replicator.ledger.read_snapshot(|ledger| Ok((ledger.list_nodes()?, ledger.get_blob(hash)?)))?;
    let (holders, size_bytes) = blob.map(|blob| (blob.holders, blob.size_bytes)).unwrap_or_default();
    let is_small = size_bytes <= MAX_SMALL_UPLOAD_BYTES;
    let uploads_per_slot =
        if is_small { MIN_UPLOADS_PER_SLOT.max(key.active_site_count / SITES_PER_SHARED_UPLOAD) } else { 1 };
    let permit_count = (PERMITS_PER_SCORING_SLOT as u32).div_ceil(uploads_per_slot);
    nodes.retain(|node| holders.contains(&node.id) || replicator.peers.is_own_node(node));
    // Every upload has copies on replicas, but workers exist to take the scoring off the replicas.
    let is_worker = |peer: &Peer| nodes.iter().any(|node| node.name == peer.name && node.role == NodeRole::Worker);
    let mut ranked_peers = replicator.peers.rank_peers(&nodes, hash, &holders);
    // A busy node's remaining slots are left to the uploads that no idle node holds.
    let count_permits = |peer: &Arc<Peer>| peer.get_scoring_slots(key.task).available_permits();
    let max_permit_count = ranked_peers.iter().map(count_permits).max().unwrap_or(0);
    let is_busy = |peer: &Arc<Peer>| 2 * count_permits(peer) < max_permit_count;
    ranked_peers.sort_by_cached_key(|peer| (peer.health.get_sort_key(), !is_worker(peer), is_small && is_busy(peer)));
    let is_holder = |peer: &Peer| nodes.iter().any(|node| node.name == peer.name && holders.contains(&node.id));
    // The choice is made when a slot is free, not on arrival, so faster nodes take more and all finish together.
    let candidates = ranked_peers.iter().enumerate().filter(|(_, peer)| is_holder(peer) && peer.health.is_reachable());
    let acquire_slot = candidates.map(|(index, peer)| {
        peer.get_scoring_slots(key.task).acquire_many_owned(permit_count).map(move |slot| (index, slot))
    });
    let slot = acquire_slot.collect::<FuturesUnordered<_>>().next().await;
    let mut peers = ranked_peers.clone();
    if let Some((index, _)) = slot {
        peers[..=index].rotate_right(1);
    }
    let unreachable_holders = ranked_peers.iter().filter(|peer| !peer.health.is_reachable());
    for relay in unreachable_holders.filter_map(|holder| replicator.peers.find_relay(holder)) {
        if peers.iter().all(|peer| peer.name != relay.name) {
            peers.push(relay);
        }
    }
    let attempts = peers.iter().map(|peer| {
        (peer.health.clone(), move || async move {
            let is_own = replicator.peers.is_own_peer(peer);
            let call = if is_own {
                Either::Left(scorer.take_scores(round_scores, request))
            } else {
                Either::Right(request_scores(collection, peer, request, is_small))
            };
            match call.await {
                Ok(Ok(bytes)) => match ScoredUpload::from_bytes(&bytes, task) {
                    Ok(scores) => Ok(Ok(Arc::new(scores))),
                    // No repetition would change this node's own result.
                    Err(error) if is_own => {
                        Ok(Err(Rejection { reason: RejectionReason::Malformed, detail: Some(error.to_string()) }))
                    }
                    Err(error) => Err(peer.create_error(ErrorCode::Unavailable, error)),
                },
                Ok(Err(rejection)) => Ok(Err(rejection)),
                // Only this node's ledger is known to be current, so only its search for the upload is conclusive.
                Err(error) if is_own => Err(error),
                Err(error) => Err(Error::new(ErrorCode::Unavailable, error)),
            }
        })
    });
    let attempts: Vec<_> = attempts.collect();
    let hedge = attempts.get(1).filter(|_| is_small && key.active_site_count >= MIN_LARGE_SITE_COUNT);
    let hedge = hedge.map(|&(_, attempt)| async move {
        collection.early_phase.cancelled().await;
        tokio::time::sleep(AWAITED_HEDGE_DELAY).await;
        attempt().await
    });
    // Unlike an overdue attempt, this hedge gives the first node no penalty, which would also move the copies.
    let result = tokio::select! {
        result = collect_successes(attempts, 1, HEDGE_DELAY) => result,
        Some(Ok(outcome)) = Box::pin(OptionFuture::from(hedge)) => return Ok(outcome),
    };
    result.map(|mut outcomes| outcomes.remove(0)).map_err(|causes| {
        let not_found = causes.iter().find(|cause| cause.get_code() == ErrorCode::NotFound).cloned();
        not_found.unwrap_or_else(|| {
            let Error(error) = Error::from_causes(ErrorCode::Unavailable, "no node can score the upload", &causes);
            Error(ApiError { missing_blob: causes.iter().find_map(|cause| cause.0.missing_blob), ..error })
        })
    })
}
