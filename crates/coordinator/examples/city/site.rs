//! One site's requests during the run, in the order of the agent's main loop and heartbeat.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use pessimist_agent::progress::{ProgressTracker, TrainingTimer};
use pessimist_agent::state::{AgentState, Step};
use pessimist_learn::LEARNER_VERSION;
use pessimist_ledger::{ChainHead, LedgerState, Round, RunSpec, UploadHeader};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::{
    DecisionCursor, DecisionUpdate, PageQuery, PollRequest, RecoveryReport, SiteView, StatementBody,
};
use pessimist_protocol::{Client, ClientError};
use pessimist_site_store::Record;
use pessimist_types::{Hash, Receipt, SiteHealth, SiteId, UploadStatus};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use serde_json::json;
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::trace::Trace;

/// The agent's.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The part of a later cycle that the learner cannot interrupt. None of a first cycle can be interrupted.
const UNINTERRUPTIBLE_SHARE: f64 = 0.25;
const TRAINING_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const BUSY_READ_INTERVAL: Duration = Duration::from_millis(200);

pub struct Profile {
    trace: &'static Trace,
    /// The factor on the recorded training times.
    slowdown: f64,
    /// The site also lists its uploads several times a second, as a monitoring script might.
    is_busy: bool,
}

impl Profile {
    /// Of 1,000 sites, 1 is ten times slower, 9 are four times slower, and 5 are busy. All vary by up to 30%.
    pub fn draw_profile(seed: u64, index: usize, traces: &'static [Trace]) -> Self {
        let mut random = StdRng::seed_from_u64(seed << 32 | index as u64);
        let (slowdown, is_busy) = match random.random_range(0..1000) {
            0 => (10.0, false),
            1..10 => (4.0, false),
            10..15 => (1.0, true),
            _ => (1.0, false),
        };
        let slowdown = slowdown * random.random_range(0.7..1.3);
        Self { trace: &traces[random.random_range(0..traces.len())], slowdown, is_busy }
    }
}

/// The Unix times at which the phases of one round ended.
#[derive(Serialize)]
struct Cycle {
    round: u64,
    target_round: u64,
    noticed_ms: u64,
    downloaded_ms: u64,
    trained_ms: u64,
    acknowledged_ms: u64,
    #[serde(skip)]
    receipt: Receipt,
}

/// What the main loop shares with the heartbeat.
#[derive(Default)]
struct Shared {
    state: AgentState,
    progress: ProgressTracker,
    spec: Option<RunSpec>,
    cycles: Vec<Cycle>,
    poll_count: u64,
    /// By how much each poll that no change ended has exceeded its `wait_ms`.
    poll_delays_ms: Vec<u64>,
    failure_count: u64,
    model_bytes: usize,
    finished_ms: Option<u64>,
}

pub struct Site {
    pub id: SiteId,
    client: Client,
    profile: Profile,
    /// The ledger before the run. The site behaves as if it had followed that history.
    initial_state: &'static LedgerState,
    shared: Mutex<Shared>,
}

type Prefetch = Option<(u64, AbortOnDropHandle<Option<Vec<u8>>>)>;

impl Site {
    pub fn new(id: SiteId, client: Client, profile: Profile, initial_state: &'static LedgerState) -> Self {
        Self { id, client, profile, initial_state, shared: Mutex::default() }
    }

    /// Returns the site's measurements, and the error if an answer was wrong.
    pub async fn replay_run(self) -> serde_json::Value {
        let (sender, views) = watch::channel(SiteView::default());
        let result = tokio::select! {
            biased;
            result = self.send_heartbeats(sender) => result,
            result = self.run_steps(views) => result,
            result = self.read_uploads_periodically(), if self.profile.is_busy => result,
        };
        let outcomes = async { result.and(self.fetch_outcomes().await) }.await;
        let shared = self.shared.lock();
        json!({
            "site": self.id,
            "slowdown": self.profile.slowdown,
            "is_busy": self.profile.is_busy,
            "cycles": shared.cycles,
            "poll_count": shared.poll_count,
            "poll_delays_ms": shared.poll_delays_ms,
            "failure_count": shared.failure_count,
            "model_bytes": shared.model_bytes,
            "finished_ms": shared.finished_ms,
            "outcomes": outcomes.as_ref().ok(),
            "error": outcomes.as_ref().err().map(|error| format!("{error:#}")),
        })
    }

    /// Repeats a call for as long as the cluster is unavailable.
    async fn retry_call<T, F: Future<Output = Result<T, ClientError>>>(&self, call: impl Fn() -> F) -> Result<T> {
        loop {
            match call().await {
                Err(ClientError::Unavailable(_)) => self.shared.lock().failure_count += 1,
                result => return Ok(result?),
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Returns the version or the rejection's reason for each cycle, and fails if a receipt has no outcome (P3).
    async fn fetch_outcomes(&self) -> Result<Vec<serde_json::Value>> {
        let query = PageQuery { from: None, limit: Some(self.shared.lock().cycles.len() + 1) };
        let mut uploads = self.retry_call(|| self.client.list_site_uploads(&self.id, query)).await?;
        uploads.retain(|upload| upload.receipt.round > self.initial_state.last_round);
        let shared = self.shared.lock();
        ensure!(uploads.len() == shared.cycles.len(), "the ledger has {} uploads of this site", uploads.len());
        let find_outcome = |Cycle { receipt, .. }: &Cycle| {
            let upload = uploads.iter().find(|upload| upload.receipt == *receipt);
            let upload = upload.filter(|upload| upload.status != UploadStatus::Pending);
            let upload = upload.with_context(|| format!("{receipt:?} has no outcome"))?;
            Ok(upload.version.map_or_else(|| json!(upload.reason), |version| json!(version)))
        };
        shared.cycles.iter().map(find_outcome).collect()
    }

    async fn read_uploads_periodically(&self) -> Result<()> {
        loop {
            self.retry_call(|| self.client.list_site_uploads(&self.id, PageQuery::default())).await?;
            sleep(BUSY_READ_INTERVAL).await;
        }
    }

    async fn send_heartbeats(&self, views: watch::Sender<SiteView>) -> Result<()> {
        let health = SiteHealth {
            agent_version: env!("CARGO_PKG_VERSION").into(),
            learner_version: Some(LEARNER_VERSION),
            ..SiteHealth::default()
        };
        if let epoch @ 1.. = self.initial_state.epoch {
            let report =
                RecoveryReport { epoch, highest_seen: None, history: Default::default(), outcomes: Vec::new() };
            self.retry_call(|| self.client.report_to_recovery(&report)).await?;
        }
        let ChainHead { generation, index, hash, records, .. } = self.initial_state.chain;
        let cursor = DecisionCursor { generation, index, hash, records, registry_index: 0 };
        let (decisions, instance_id) = (Some(cursor), Some(rand::random()));
        let mut request = PollRequest { health, decisions, instance_id, ..PollRequest::default() };
        loop {
            let start = Instant::now();
            {
                let shared = self.shared.lock();
                let timing = shared.spec.as_ref().map(|spec| spec.timing).unwrap_or_default();
                request.wait_ms = shared.progress.compute_poll_wait_ms(&timing, start);
                request.progress = shared.progress.estimate_progress(start);
                request.highest_seen = shared.state.get_highest_seen();
            }
            let mut view = self.retry_call(|| self.client.poll_cluster(&request)).await?;
            self.shared.lock().poll_count += 1;
            self.client.get_credentials().set_replica_addresses(&view.node_addresses)?;
            if request.revision.replace(view.revision.clone()).as_ref() == Some(&view.revision) {
                let delay_ms = (start.elapsed().as_millis() as u64).saturating_sub(request.wait_ms);
                self.shared.lock().poll_delays_ms.push(delay_ms);
            }
            if let Some(DecisionUpdate::Page { page, cursor }) = view.decisions.take()
                && let StatementBody::Chain(statement) = page.statement.decode_unverified()?
            {
                request.decisions = Some(cursor);
                request.revision.take_if(|_| cursor.records != statement.head.records);
            }
            let latest_version = view.latest_version;
            let previous = views.send_replace(view);
            ensure!(latest_version >= previous.latest_version, "version {latest_version:?} follows a newer one (P4)");
            tokio::task::yield_now().await;
        }
    }

    fn apply_records(&self, records: impl IntoIterator<Item = Record>) -> Result<()> {
        Ok(records.into_iter().try_for_each(|record| self.shared.lock().state.apply_record(&record))?)
    }

    /// Returns once a run has ended and the site has its release.
    async fn run_steps(&self, mut views: watch::Receiver<SiteView>) -> Result<()> {
        let (mut prefetch, mut noticed): (Prefetch, _) = (None, (0, 0));
        views.changed().await?;
        loop {
            let view = views.borrow_and_update().clone();
            let record = self.shared.lock().state.observe_view(&view).map_err(anyhow::Error::msg)?;
            self.apply_records(record)?;
            let step = self.shared.lock().state.decide_step(&view);
            let round = self.shared.lock().state.find_round_to_train(&view);
            match round {
                Some(round) if round.round != noticed.0 => {
                    self.shared.lock().progress.start_cycle(round, Instant::now());
                    noticed = (round.round, get_now_ms());
                }
                None if step == Step::Wait => self.shared.lock().progress.abandon_cycle(),
                _ => {}
            }
            match step {
                Step::SendOutbox { .. } => unreachable!("the generator fills no outbox"),
                Step::FetchManifests { from } => {
                    let page = PageQuery { from: Some(from), limit: None };
                    let manifests = match view.latest_manifest.clone().filter(|_| view.latest_version == Some(from)) {
                        Some(manifest) => vec![manifest],
                        None => self.retry_call(|| self.client.list_manifests(page)).await?,
                    };
                    let records = self.shared.lock().state.verify_manifests(manifests, &view);
                    self.apply_records(records.map_err(anyhow::Error::msg)?)?;
                }
                Step::FollowUpload { round } => {
                    let upload = self.retry_call(|| self.client.get_upload(&self.id, round)).await?;
                    self.apply_records([Record::Upload(upload)])?;
                    self.shared.lock().state.finish_following(round);
                }
                Step::InstallRelease(release) => {
                    let manifest = self.retry_call(|| self.client.get_version(release.version)).await?.manifest;
                    self.retry_call(|| self.client.download_model(&manifest)).await?;
                    self.apply_records([Record::Release { release, epoch: view.epoch }])?;
                }
                Step::Train(round) => self.run_cycle(&round, noticed.1, &views, prefetch.take()).await?,
                Step::Wait if view.active_run.is_none() && view.latest_version > self.initial_state.latest_version => {
                    self.shared.lock().finished_ms = Some(get_now_ms());
                    return Ok(());
                }
                Step::Wait => {
                    if let Some(version) = self.shared.lock().state.predict_next_base_version(&view)
                        && prefetch.as_ref().is_none_or(|(prefetched, _)| *prefetched != version)
                    {
                        let client = self.client.clone();
                        let request = async move { client.prefetch_model(version).await };
                        prefetch = Some((version, AbortOnDropHandle::new(tokio::spawn(request))));
                    }
                    views.changed().await?;
                }
            }
        }
    }

    async fn run_cycle(
        &self,
        round: &Round,
        noticed_ms: u64,
        views: &watch::Receiver<SiteView>,
        prefetch: Prefetch,
    ) -> Result<()> {
        let manifest = self.shared.lock().state.get_head().context("the site has no manifest")?.manifest.clone();
        let model = if let Some((_, request)) = prefetch.filter(|(version, _)| *version == manifest.version)
            && let Some(model) = request.await?.filter(|model| Hash::digest_bytes(model) == manifest.model_hash)
        {
            model
        } else {
            self.retry_call(|| self.client.download_model(&manifest)).await?
        };
        self.shared.lock().model_bytes = model.len();
        let is_first_cycle = self.shared.lock().spec.is_none();
        if is_first_cycle {
            let description = self.retry_call(|| self.client.get_run_description(round.run)).await?;
            self.shared.lock().spec = Some(description.spec);
        }
        let spec = self.shared.lock().spec.as_ref().map(|spec| (spec.timing, spec.task_hash));
        let (timing, task_hash) = spec.expect("the first cycle has fetched it");
        let downloaded_ms = get_now_ms();
        self.shared.lock().progress.finish_phase(Instant::now());

        let cycle_index = if is_first_cycle { 0 } else { self.shared.lock().cycles.len().max(1) };
        let duration = self.profile.trace.get_training_time(cycle_index).mul_f64(self.profile.slowdown);
        let (end, timer) = (Instant::now() + duration, TrainingTimer::new(round.clone(), timing, is_first_cycle));
        sleep(if is_first_cycle { duration } else { duration.mul_f64(UNINTERRUPTIBLE_SHARE) }).await;
        while !timer.should_stop(Some(&*views.borrow()), Instant::now()) && Instant::now() < end {
            sleep(TRAINING_CHECK_INTERVAL.min(end - Instant::now())).await;
        }
        self.shared.lock().progress.finish_phase(Instant::now());
        if timer.should_discard(Some(&*views.borrow())) {
            self.shared.lock().state.skip_round(round.round);
            return Ok(());
        }

        let Round { round, base_version, base_hash, index_in_run, .. } = *round;
        let header = UploadHeader { site: self.id.clone(), round, base_version, base_hash, task_hash };
        let (body, trained_ms) = (self.profile.trace.create_upload(index_in_run as usize, &header), get_now_ms());
        let is_retry = Mutex::new(false);
        let take_is_retry = || std::mem::replace(&mut *is_retry.lock(), true);
        let upload =
            self.retry_call(|| self.client.send_upload(&self.id, round, body.clone(), take_is_retry())).await?;
        let (receipt, acknowledged_ms) = (upload.receipt.clone(), get_now_ms());
        ensure!(receipt.hash == Hash::digest_bytes(&body), "{receipt:?} is for other bytes");
        self.apply_records([Record::Upload(upload)])?;
        let (mut shared, target_round) = (self.shared.lock(), receipt.target_round);
        shared.progress.finish_phase(Instant::now());
        let cycle = Cycle { round, target_round, noticed_ms, downloaded_ms, trained_ms, acknowledged_ms, receipt };
        shared.cycles.push(cycle);
        Ok(())
    }
}
