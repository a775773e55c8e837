//! The round driver, which runs on the leader and carries out the planner's actions.
//!
//! It keeps no state that matters: every step starts from the ledger, and the ledger checks every result. A new leader
//! therefore continues in any phase, and a deposed one can only propose commands that are valid or refused.

mod baselines;
mod confirmation;
mod deferral;
mod leadership_transfer;
mod merge;
mod upgrade;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::OptionFuture;
use pessimist_ledger::{
    Action, Command, Planner, PlannerInput, Queries, RecoveryCommand, RefusalReason, Response, Round, RoundStatus,
    TaskId, TaskQueries,
};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::{DriverPhase, ErrorCode};
use pessimist_types::{Receipt, RejectionReason};
use tracing::{Instrument, Span};

use crate::cache::RecentCache;
use crate::error::{Error, Result};
use crate::ledger_reader::{TaskLedger, wait_for_change};
use crate::peers::HealthCheckRequest;
use crate::scoring::ScoreCollector;
use crate::state::Coordinator;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The longest wait between two plans. The planner's times are on the wall clock, which can jump while the driver
/// sleeps on the monotonic one.
const MAX_SLEEP: Duration = Duration::from_secs(1);
/// The jump of the wall clock against the monotonic clock above which the driver creates a new planner.
const MAX_CLOCK_STEP_MS: u64 = 2000;

/// The driver of one leadership term.
struct Driver {
    coordinator: Arc<Coordinator>,
    collector: RecentCache<u64, Arc<ScoreCollector>>,
}

/// Runs a driver whenever this node is the leader.
pub async fn drive_while_leader(coordinator: Arc<Coordinator>) {
    let mut status = coordinator.consensus.watch_status();
    loop {
        let Ok(term) = status.wait_for(|status| status.is_leader()).await.map(|status| status.term) else { return };
        let is_first = coordinator.task == TaskId::FIRST;
        if is_first {
            tracing::info!(term, "this node is the leader");
        }
        coordinator.replicator.failed_store_count.store(0, Ordering::Relaxed);
        let driver = Driver { coordinator: coordinator.clone(), collector: RecentCache::new(1) };
        let name = coordinator.read_ledger(|ledger| ledger.get_task_name()).unwrap_or_default();
        let span = if is_first { Span::none() } else { tracing::info_span!("task", name) };
        tokio::select! {
            () = driver.execute_actions().instrument(span) => {}
            () = driver.score_arrivals() => {}
            () = driver.resume_scored_uploads() => {}
            () = coordinator.import_task_when_ready().then(|()| std::future::pending()), if is_first => {}
            _ = status.wait_for(|status| !status.is_leader() || status.term != term) => {}
        }
        *coordinator.driver_phase.lock() = None;
    }
}

/// Never returns without `deadline_ms`.
async fn wait_for_deadline(deadline_ms: Option<u64>) {
    while let remaining_ms @ 1.. = deadline_ms.unwrap_or(u64::MAX).saturating_sub(get_now_ms()) {
        tokio::time::sleep(Duration::from_millis(remaining_ms).min(MAX_SLEEP)).await;
    }
}

impl Driver {
    fn set_phase(&self, phase: DriverPhase) {
        *self.coordinator.driver_phase.lock() = Some(phase);
    }

    async fn execute_actions(&self) {
        // Until the barrier passes, the local ledger may lack entries of the previous leader.
        while self.coordinator.consensus.wait_for_read_barrier().await.is_err() {
            tokio::time::sleep(MIN_RETRY_DELAY).await;
        }
        let (mut planner, mut retry_delay) = (Planner::default(), MIN_RETRY_DELAY);
        let mut clock_origin = (get_now_ms(), Instant::now());
        loop {
            // After a step of the clock, a new planner times the round from now, so that no timeout fires early.
            let expected_ms = clock_origin.0 + clock_origin.1.elapsed().as_millis() as u64;
            clock_origin = (get_now_ms(), Instant::now());
            if clock_origin.0.abs_diff(expected_ms) > MAX_CLOCK_STEP_MS {
                planner = Planner::default();
            }
            planner.max_clock_lead_ms = self.coordinator.peers.compute_max_clock_lead_ms();
            let Err(error) = self.execute_next_action(&mut planner).await else {
                self.coordinator.replicator.failed_store_count.store(0, Ordering::Relaxed);
                retry_delay = MIN_RETRY_DELAY;
                continue;
            };
            tracing::warn!(%error, "the round driver retries a step");
            tokio::time::sleep(retry_delay).await;
            retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
        }
    }

    async fn execute_next_action(&self, planner: &mut Planner) -> Result<()> {
        match self.coordinator.task {
            TaskId::FIRST => self.upgrade_ledger().await?,
            _ => self.coordinator.require_own_version()?,
        }
        let active_run = self.coordinator.read_ledger(|ledger| ledger.get_state())?.active_run;
        let result = self.plan_and_execute(planner, active_run).await;
        match (self.coordinator.attribute_to_full_disk(result).await, active_run) {
            // Retrying cannot fix the run's own inputs, such as a missing reference log or a lost model.
            (Err(error), Some(run)) if matches!(error.get_code(), ErrorCode::InvalidRequest | ErrorCode::NotFound) => {
                if error.get_code() == ErrorCode::InvalidRequest {
                    let request = HealthCheckRequest { task: self.coordinator.task, run, model_hash: None };
                    self.try_leadership_transfer(request, None, &error.to_string()).await?;
                }
                self.commit_command(self.fail_run(run, error)).await
            }
            (result, _) => result,
        }
    }

    async fn plan_and_execute(&self, planner: &mut Planner, active_run: Option<u64>) -> Result<()> {
        let coordinator = &self.coordinator;
        let run = coordinator.read_ledger(|ledger| active_run.map_or(Ok(None), |run| ledger.get_run(run)))?;
        let start_ms = get_now_ms();
        let mut status = coordinator.consensus.watch_status();
        status.mark_unchanged();
        let (state, action) = coordinator.heartbeats.read_activity(|activity| {
            let input = PlannerInput { now_ms: get_now_ms(), activity };
            coordinator.read_ledger(|ledger| Ok((ledger.get_state()?, planner.plan_next_action(ledger, &input)?)))
        })?;
        if state.active_run != active_run {
            return Ok(());
        }
        let find_deadline = |ledger: &TaskLedger| {
            run.as_ref().map_or(Ok(None), |run| planner.find_interruption_time(ledger, run, start_ms))
        };
        let deadline_ms = coordinator.read_ledger(find_deadline)?;
        let scored_round = match action {
            Action::Propose(Command::SealRound { round, .. }) | Action::Merge { round } => Some(round),
            _ => None,
        };
        let prepare_command = async {
            match action {
                Action::Wait { until_ms } => {
                    self.set_phase(if state.active_round.is_some() {
                        DriverPhase::Collecting
                    } else {
                        DriverPhase::Idle
                    });
                    let delay = until_ms.map(|until_ms| Duration::from_millis(until_ms.saturating_sub(get_now_ms())));
                    let delay = delay.map_or(MAX_SLEEP, |delay| delay.min(MAX_SLEEP));
                    tokio::time::timeout(delay, wait_for_change(&mut status)).await.ok();
                    Ok(None)
                }
                Action::Propose(Command::SealRound { round, .. }) => self.prepare_seal(round).await,
                Action::Propose(Command::Recovery(RecoveryCommand::Finish { force, .. })) => {
                    coordinator.prepare_recovery_finish(force).await.map(Some)
                }
                Action::Propose(command) => Ok(Some(command)),
                Action::CreateInitialVersion { run } => Box::pin(self.create_initial_version(run)).await.map(Some),
                Action::ScoreBaselines { run, previous, best } => {
                    Box::pin(self.score_baselines(run, previous, best)).await.map(Some)
                }
                Action::Merge { round } => Box::pin(self.merge_round(round)).await.map(Some),
            }
        };
        // A merge or a reference check can take minutes. It is abandoned when its run is cancelled or overdue.
        let run_ended = coordinator.wait_for_ledger(|ledger| {
            Ok(ledger.get_state()?.active_run != active_run || find_deadline(ledger)? != deadline_ms)
        });
        let command = tokio::select! {
            biased;
            command = prepare_command => command,
            Some(receipts) = Box::pin(OptionFuture::from(scored_round.map(|round| self.find_unreachable_uploads(round)))) => {
                return Box::pin(self.defer_uploads(receipts?)).await;
            }
            _ = futures::future::select(Box::pin(run_ended), Box::pin(wait_for_deadline(deadline_ms))) => Ok(None),
        };
        match command? {
            Some(command) => self.commit_command(command).await,
            None => Ok(()),
        }
    }

    async fn commit_command(&self, command: Command) -> Result<()> {
        match self.coordinator.propose_command(command).await? {
            Response::Run(run) => {
                tracing::info!(run = run.run, status = ?run.status, outcome = run.describe_outcome(), "run updated")
            }
            Response::Round(Round { round, status: RoundStatus::Refused, reason, detail, .. }) => {
                tracing::warn!(round, ?reason, detail, "round refused");
            }
            Response::Round(Round { round, status, reported_count, active_site_count, .. }) => {
                tracing::info!(round, ?status, reported_count, roster_size = active_site_count, "round updated");
            }
            Response::Version(version) => {
                let manifest = version.manifest;
                tracing::info!(
                    version = manifest.version,
                    round = manifest.round,
                    score = manifest.score,
                    "version published"
                );
            }
            _ => {}
        }
        Ok(())
    }

    async fn get_collector(&self, round: &Round) -> Result<Arc<ScoreCollector>> {
        let create_collector = async {
            let (scorer, load_inputs) = (self.coordinator.scorer.clone(), self.coordinator.load_run_inputs(round.run));
            ScoreCollector::new(scorer, round, load_inputs).await.map(Arc::new)
        };
        self.collector.get_or_load(round.round, create_collector).await
    }

    fn get_round(&self, round: u64) -> Result<Round> {
        let record = self.coordinator.read_ledger(|ledger| ledger.get_round(round))?;
        record.ok_or_else(|| Error::from_missing_item(format!("round {round}")))
    }

    fn list_round_receipts(&self, round: u64) -> Result<Vec<Receipt>> {
        let mut receipts = self.coordinator.read_ledger(|ledger| ledger.list_queued_uploads())?;
        receipts.retain(|receipt| receipt.target_round <= round);
        Ok(receipts)
    }

    /// Seals only a quorum of scored uploads. Otherwise one site's unusable upload could get every round refused.
    async fn prepare_seal(&self, round: u64) -> Result<Option<Command>> {
        self.set_phase(DriverPhase::Scoring);
        let (record, receipts) = (self.get_round(round)?, self.list_round_receipts(round)?);
        let collector = self.get_collector(&record).await?;
        let Some((upload, rejection)) = collector.find_unusable_upload(receipts, record.quorum_size as usize).await?
        else {
            return Ok(Some(Command::SealRound { round, now_ms: get_now_ms() }));
        };
        // With an archive, one old disk can lose uploads.
        let may_end_round =
            rejection.reason == RejectionReason::BytesLost && self.coordinator.consensus.get_archive_status().is_some();
        self.commit_command(Command::RejectUpload { site: upload.site, round: upload.round, rejection }).await?;
        if may_end_round { self.plan_refusal(upload.round, "an upload of its quorum was lost") } else { Ok(None) }
    }

    /// Refuses `round` if it is open and lacks its quorum. Call it after the removal of an upload for that round: a site
    /// uploads once in a round, so the quorum may never return.
    fn plan_refusal(&self, round: u64, detail: &str) -> Result<Option<Command>> {
        let record = self.get_round(round)?;
        Ok((record.status == RoundStatus::Open && !record.has_quorum()).then(|| Command::RefuseRound {
            round,
            expected_status: RoundStatus::Open,
            reason: RefusalReason::NoQuorum,
            detail: Some(detail.into()),
            candidate_score: None,
            rejected: Vec::new(),
            now_ms: get_now_ms(),
        }))
    }

    /// Requests each upload's scores as soon as it is committed. The merge requests whatever this has missed.
    async fn score_arrivals(&self) {
        let mut status = self.coordinator.consensus.watch_status();
        loop {
            if let Err(error) = self.request_pending_scores().await {
                tracing::debug!(%error, "cannot score arrivals");
            }
            wait_for_change(&mut status).await;
        }
    }

    async fn request_pending_scores(&self) -> Result<()> {
        let Some(round) = self.coordinator.read_ledger(|ledger| ledger.get_state())?.active_round else {
            return Ok(());
        };
        let collector = self.get_collector(&self.get_round(round)?).await?;
        let start = Instant::now();
        for receipt in self.list_round_receipts(round)? {
            drop(collector.request_scores(&receipt));
        }
        // The scan is linear in the site count. The pause keeps it under 5% of a core, however many uploads arrive.
        tokio::time::sleep(start.elapsed().min(Duration::from_millis(5)) * 20).await;
        Ok(())
    }
}
