//! Scores uploads on a round's evaluation states.
//!
//! The leader asks a holder for each upload's scores as soon as the upload is committed, so little is left at the seal.
//! Scores can be recomputed from the upload, so they live only in memory.

mod collector;

use std::collections::HashMap;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
pub use collector::ScoreCollector;
use parking_lot::Mutex;
use pessimist_learn::{EvaluationStates, GlobalModel, LEARNER_VERSION, MergeState};
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::ErrorCode;
use pessimist_round::score_upload;
use pessimist_types::Hash;
use prometheus_client::metrics::histogram::Histogram;
use tokio::sync::{OnceCell, Semaphore, oneshot};

use crate::blob::BufferPool;
use crate::cache::RecentCache;
use crate::error::{Error, Result};
use crate::peers::{EvaluationKey, ScoreOutcome, ScoreRequest};
use crate::replicator::BlobReplicator;
use crate::run_context::{RunContext, RunInputs};

/// The nice value of scoring threads. An acknowledgement or a Raft heartbeat is more urgent than a score.
const SCORING_NICE_VALUE: i32 = 10;
/// Memory for the uploads that are being scored: 6 of 20 MB.
const SCORING_BUDGET_BYTES: u32 = 120 << 20;
/// Memory for the results that a node keeps for the next leader: those of about 700 sites. The rest would be
/// recomputed.
const RESULT_BUDGET_BYTES: usize = 40 << 20;

/// The threads and the memory that all tasks share.
pub struct ScoringPool {
    threads: rayon::ThreadPool,
    buffers: BufferPool,
    duration_histogram: Histogram,
}

/// Each task has its own queue, so a small task's upload waits for at most one job of a large task on each thread.
pub struct Scorer {
    pool: Arc<ScoringPool>,
    replicator: Arc<BlobReplicator>,
    /// One for each thread. Requests queue here, where they hold no memory and can be cancelled.
    slots: Arc<Semaphore>,
    current_round: RecentCache<EvaluationKey, Arc<RoundScores>>,
}

/// A round's evaluation states and this node's results, which a new leader gets without recomputation.
pub struct RoundScores {
    evaluation_states: Arc<EvaluationStates>,
    context: Arc<RunContext>,
    outcomes: Mutex<HashMap<Hash, Arc<OnceCell<ScoreOutcome>>>>,
}

impl RoundScores {
    fn new(evaluation_states: Arc<EvaluationStates>, context: Arc<RunContext>) -> Arc<Self> {
        Arc::new(Self { evaluation_states, context, outcomes: Mutex::default() })
    }
}

fn get_software_version() -> String {
    format!("{} with learner {LEARNER_VERSION}", env!("CARGO_PKG_VERSION"))
}

impl ScoringPool {
    pub fn new(thread_count: Option<NonZeroUsize>, duration_histogram: Histogram) -> anyhow::Result<Self> {
        let threads = rayon::ThreadPoolBuilder::new()
            .num_threads(thread_count.map_or(0, NonZeroUsize::get))
            .thread_name(|_| "scoring".to_owned())
            // On Linux this affects only the calling thread. It fails if the process is already nicer, which is fine.
            .start_handler(|_| _ = rustix::process::setpriority_process(None, SCORING_NICE_VALUE))
            .build()?;
        Ok(Self { threads, buffers: BufferPool::new(SCORING_BUDGET_BYTES), duration_histogram })
    }

    pub fn get_thread_count(&self) -> usize {
        self.threads.current_num_threads()
    }
}

impl Scorer {
    pub fn new(pool: Arc<ScoringPool>, replicator: Arc<BlobReplicator>) -> Self {
        let slots = Arc::new(Semaphore::new(pool.get_thread_count()));
        Self { pool, replicator, slots, current_round: RecentCache::new(1) }
    }

    /// Builds the evaluation states that `key` describes, once. `load_inputs` is awaited only for that.
    pub async fn get_round_scores(
        &self,
        key: &EvaluationKey,
        load_inputs: impl Future<Output = Result<RunInputs>>,
    ) -> Result<Arc<RoundScores>> {
        let build_states = async {
            let inputs = load_inputs.await?;
            let context = inputs.0.clone();
            Ok(RoundScores::new(self.build_evaluation_states(key, inputs).await?, context))
        };
        self.current_round.get_or_load(key.clone(), build_states).await
    }

    async fn build_evaluation_states(
        &self,
        key: &EvaluationKey,
        (context, reference): RunInputs,
    ) -> Result<Arc<EvaluationStates>> {
        if (reference.digest, &get_software_version()) != (key.reference_digest, &key.software_version) {
            let message = "its software version, or its import of the reference log, differs from the leader's";
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        let model = self.replicator.load_version_blob(key.model_hash).await?;
        let merge_state = match key.merge_state_hash {
            Some(hash) => Some(self.replicator.load_version_blob(hash).await?),
            None => None,
        };
        let (round, active_site_count) = (key.round, key.active_site_count as usize);
        let build_evaluation_states = move || -> Result<_, pessimist_learn::Error> {
            let model = GlobalModel::from_bytes(&model)?;
            let merge_state = merge_state.as_deref().map(MergeState::decode_or_reset).unwrap_or_default();
            let evaluation_states =
                EvaluationStates::new(&model, &merge_state, reference.log.as_ref(), &context.settings, round)?
                    .with_active_site_count(active_site_count);
            Ok(Arc::new(evaluation_states))
        };
        run_blocking(move || build_evaluation_states().map_err(Error::from_invalid_input)).await
    }

    /// Scores an upload on this node, and fetches it first if this node has no valid copy.
    pub async fn compute_scores(&self, round: &Arc<RoundScores>, request: &ScoreRequest) -> Result<ScoreOutcome> {
        let outcome = round.outcomes.lock().entry(request.upload.hash).or_default().clone();
        let outcome = outcome.get_or_try_init(|| self.run_scoring_job(round, request)).await?.clone();
        let mut outcomes = round.outcomes.lock();
        if outcome.as_ref().is_ok_and(|bytes| outcomes.len() * bytes.len() > RESULT_BUDGET_BYTES) {
            outcomes.remove(&request.upload.hash);
        }
        Ok(outcome)
    }

    /// [`Self::compute_scores`] for the leader's own collector, which keeps the result, so that the cache need not.
    async fn take_scores(&self, round: &Arc<RoundScores>, request: &ScoreRequest) -> Result<ScoreOutcome> {
        let cached_outcome = round.outcomes.lock().remove(&request.upload.hash).unwrap_or_default();
        cached_outcome.get_or_try_init(|| self.run_scoring_job(round, request)).await.cloned()
    }

    async fn run_scoring_job(&self, round: &Arc<RoundScores>, request: &ScoreRequest) -> Result<ScoreOutcome> {
        // The scoring thread reads a small upload itself, and so works through a batch without a context switch.
        let (key, blobs) = (request.upload, self.replicator.blobs.clone());
        if blobs.has_segment_location(key)
            && let Some(outcome) =
                self.score_on_thread(round, request, move || Some((blobs.read_from_segment(key)?.into(), ()))).await
        {
            return Ok(outcome);
        }
        let slot = self.slots.clone().acquire_owned().await;
        let (bytes, own_copy) = match self.replicator.blobs.read_blob(key, &self.pool.buffers).await {
            Ok(blob) => (blob.bytes.clone(), Some(blob)),
            Err(error) => (self.replicator.fetch_blob(key, error).await?, None),
        };
        let outcome = self.score_on_thread(round, request, || Some((bytes, (own_copy, slot)))).await;
        outcome.ok_or_else(|| Error::new(ErrorCode::Unavailable, "the scoring thread has stopped"))
    }

    /// `load_upload` runs on the scoring thread, and also returns what must be held until the upload is scored.
    async fn score_on_thread<Guard>(
        &self,
        round: &Arc<RoundScores>,
        request: &ScoreRequest,
        load_upload: impl FnOnce() -> Option<(Bytes, Guard)> + Send + 'static,
    ) -> Option<ScoreOutcome> {
        let (round, site, (sender, receiver)) = (round.clone(), request.site.clone(), oneshot::channel());
        let duration_histogram = self.pool.duration_histogram.clone();
        self.pool.threads.spawn(move || {
            let Some(upload) = (!sender.is_closed()).then(load_upload).flatten() else { return };
            let start = Instant::now();
            let result = score_upload(&upload.0, &site, &round.evaluation_states, &round.context.task);
            duration_histogram.observe(start.elapsed().as_secs_f64());
            drop(upload);
            // The copy drops the encoder's spare capacity, which would nearly double the memory of the cached results.
            sender.send(result.map(|upload| upload.to_bytes().into())).ok();
        });
        receiver.await.ok()
    }
}
