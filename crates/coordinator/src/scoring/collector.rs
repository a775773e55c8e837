//! The leader's side of scoring: one task for each pending upload, which retries until some node delivers its scores.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, Either, Shared, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use pessimist_ledger::{Hash, Queries, Receipt, Rejection, RejectionReason, Round};
use pessimist_protocol::wire::ErrorCode;
use pessimist_round::ScoredUpload;
use tokio_util::task::AbortOnDropHandle;

use super::{ProbeKey, RoundScores, ScoreRequest, get_software_version};
use crate::blob::BlobKey;
use crate::error::{Error, Result};
use crate::peers::{Peer, collect_successes};
use crate::state::Coordinator;

/// A node that answers pings gets this long before another holder is asked as well.
const HEDGE_DELAY: Duration = Duration::from_secs(20);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// How long the driver waits for an upload whose holders are all unreachable.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The timeout also passes while this process is paused, so several more attempts must fail after it.
const MAX_OVERDUE_FAILURE_COUNT: u32 = 8;

type Outcome = Result<Arc<ScoredUpload>, Rejection>;

/// Gathers the scores for one round. Dropping it cancels the outstanding requests.
pub struct ScoreCollector {
    coordinator: Arc<Coordinator>,
    key: ProbeKey,
    pub round_scores: Arc<RoundScores>,
    tasks: Mutex<HashMap<Hash, Shared<BoxFuture<'static, Outcome>>>>,
    /// When the driver began to wait for the scores. Until then, no upload is given up.
    awaited_since: Arc<OnceLock<Instant>>,
}

impl ScoreCollector {
    /// Builds the probes of `round`, which must be the active one.
    pub async fn new(coordinator: Arc<Coordinator>, round: &Round) -> Result<Self> {
        let (state, parent) =
            coordinator.read_ledger(|ledger| Ok((ledger.get_state()?, ledger.get_version(round.base_version)?)))?;
        let parent = parent.filter(|_| state.active_round == Some(round.round));
        let parent = parent.ok_or_else(|| Error::new(ErrorCode::Conflict, format!("round {} is over", round.round)))?;
        let mut merge_state_hash = state.merge_state;
        if let Some(hash) = merge_state_hash
            && let Err(error) = coordinator.load_version_blob(hash).await
        {
            if error.get_code() != ErrorCode::NotFound {
                return Err(error);
            }
            tracing::error!(%error, "the merge state is lost, so the sites' trust starts over");
            merge_state_hash = None;
        }
        let key = ProbeKey {
            run: round.run,
            round: round.round,
            model_hash: parent.manifest.model_hash,
            merge_state_hash,
            reference_digest: coordinator.get_run_context(round.run).await?.get_reference_log().await?.digest,
            software_version: get_software_version(),
        };
        let round_scores = coordinator.get_round_scores(&key).await?;
        Ok(Self { coordinator, key, round_scores, tasks: Mutex::default(), awaited_since: Arc::default() })
    }

    /// Starts scoring `receipt`, unless that has begun.
    pub fn request_scores(&self, receipt: &Receipt) -> Shared<BoxFuture<'static, Outcome>> {
        let spawn_task = || {
            let request =
                ScoreRequest { probes: self.key.clone(), upload: BlobKey::for_upload(receipt.round, receipt.hash) };
            let task = tokio::spawn(obtain_scores(self.coordinator.clone(), request, self.awaited_since.clone()));
            let reject_panic = |error: tokio::task::JoinError| {
                Err(Rejection { reason: RejectionReason::Malformed, detail: Some(error.to_string()) })
            };
            AbortOnDropHandle::new(task).map(move |result| result.unwrap_or_else(reject_panic)).boxed().shared()
        };
        self.tasks.lock().entry(receipt.hash).or_insert_with(spawn_task).clone()
    }

    /// Waits until `required_count` of `receipts` have scores, or until one cannot be scored, and returns that one.
    pub async fn find_unusable_upload(
        &self,
        receipts: Vec<Receipt>,
        required_count: usize,
    ) -> Option<(Receipt, Rejection)> {
        self.awaited_since.get_or_init(Instant::now);
        let request_outcome = |receipt| self.request_scores(&receipt).map(|outcome| Some((receipt, outcome.err()?)));
        let outcomes: FuturesUnordered<_> = receipts.into_iter().map(request_outcome).collect();
        outcomes.take(required_count).filter_map(std::future::ready).next().await
    }

    /// Waits for the outcome of each sealed upload, and returns them in the same order.
    pub async fn collect_scores(&self, sealed_receipts: &[Receipt]) -> Vec<Outcome> {
        self.awaited_since.get_or_init(Instant::now);
        join_all(sealed_receipts.iter().map(|receipt| self.request_scores(receipt))).await
    }
}

async fn obtain_scores(
    coordinator: Arc<Coordinator>,
    request: ScoreRequest,
    awaited_since: Arc<OnceLock<Instant>>,
) -> Outcome {
    let (start, mut failure_count) = (Instant::now(), 0);
    loop {
        let error = match ask_holders(&coordinator, &request).await {
            Ok(outcome) => return outcome,
            Err(error) => error,
        };
        let is_lost = error.get_code() == ErrorCode::NotFound;
        let is_overdue = awaited_since.get().is_some_and(|&since| since.max(start).elapsed() > UNREACHABLE_TIMEOUT);
        failure_count += u32::from(is_overdue);
        if (is_lost && awaited_since.get().is_some()) || failure_count > MAX_OVERDUE_FAILURE_COUNT {
            tracing::error!(hash = %request.upload.hash, %error, "an acknowledged upload is lost");
            return Err(Rejection { reason: RejectionReason::BytesLost, detail: Some(error.to_string()) });
        }
        tracing::debug!(hash = %request.upload.hash, %error, "cannot score an upload yet");
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Asks the first holder that has a free slot, then the other holders, and at last this node, which can fetch the upload.
async fn ask_holders(coordinator: &Coordinator, request: &ScoreRequest) -> Result<Outcome> {
    let hash = request.upload.hash;
    let task = &coordinator.get_run_context(request.probes.run).await?.task;
    let (mut nodes, blob) = coordinator.read_ledger(|ledger| Ok((ledger.list_nodes()?, ledger.get_blob(hash)?)))?;
    let holders = blob.map(|blob| blob.holders).unwrap_or_default();
    nodes.retain(|node| holders.contains(&node.id) || node.name == coordinator.config.name);
    let ranked_peers = coordinator.rank_peers(&nodes, hash, &holders);
    let is_holder = |peer: &Peer| nodes.iter().any(|node| node.name == peer.name && holders.contains(&node.id));
    // The choice is made when a slot is free, not on arrival, so faster nodes take more and all finish together.
    let candidates = ranked_peers.iter().enumerate().filter(|(_, peer)| is_holder(peer) && peer.health.is_reachable());
    let acquire_slot = candidates.map(|(index, peer)| peer.scoring_slots.acquire().map(move |slot| (index, slot)));
    let slot = acquire_slot.collect::<FuturesUnordered<_>>().next().await;
    let mut peers = ranked_peers.clone();
    if let Some((index, _)) = slot {
        peers[..=index].rotate_right(1);
    }
    let attempts = peers.into_iter().map(|peer| {
        (peer.health.clone(), async move {
            let is_own = coordinator.is_own_peer(&peer);
            let call = if is_own {
                Either::Left(coordinator.take_scores(request))
            } else {
                Either::Right(peer.request_scores(request))
            };
            match call.await {
                Ok(Ok(bytes)) => match ScoredUpload::from_bytes(&bytes, task) {
                    Ok(scores) => Ok(Ok(Arc::new(scores))),
                    Err(error) => Err(peer.create_error(ErrorCode::Unavailable, error)),
                },
                Ok(Err(rejection)) => Ok(Err(rejection)),
                // Only this node's ledger is known to be current, so only its search for the upload is conclusive.
                Err(error) if is_own => Err(error),
                Err(error) => Err(Error::new(ErrorCode::Unavailable, error)),
            }
        })
    });
    let result = collect_successes(attempts.collect(), 1, HEDGE_DELAY).await;
    result.map(|mut outcomes| outcomes.remove(0)).map_err(|causes| {
        let not_found = causes.iter().find(|cause| cause.get_code() == ErrorCode::NotFound).cloned();
        not_found.unwrap_or_else(|| Error::from_causes(ErrorCode::Unavailable, "no node can score the upload", &causes))
    })
}
