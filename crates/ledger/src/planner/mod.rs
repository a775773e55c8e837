//! Decides the round driver's next action from the ledger, the sites' heartbeats and the time.
//!
//! The planner does no I/O, so the coordinator and the simulation run the same code. It affects only progress:
//! `apply_command` checks every command again.

mod coverage;
mod stragglers;

use std::collections::BTreeMap;

use coverage::ArrivalTimer;
use pessimist_types::SiteId;
use stragglers::SealPlan;
pub use stragglers::{SiteActivity, SiteProgress, should_train};

use crate::queries::find_policy;
use crate::records::MISSING_WITNESSES_DETAIL;
use crate::tables::{ROUNDS, RUNS, RUNS_BY_TRIGGER};
use crate::{
    ArchiveOutageQueries, Command, LedgerState, Queries, ReadStore, RecoveryCommand, RefusalReason, Round, RoundStatus,
    Run, RunStatus, RunTrigger, Schedule, ScheduledStart, StoreResult, TaskId, compute_progress,
};

/// While a round waits for stragglers, the plan is revised this often, so heartbeats need not wake the driver.
const REPLAN_INTERVAL_MS: u64 = 250;
/// The seal time is recomputed after one millisecond for each `SCANNED_SITES_PER_MS` active sites, so that its scan of
/// the sites takes about a tenth of a core.
const SCANNED_SITES_PER_MS: u32 = 100;
const DAY_MS: u64 = 86_400_000;
/// The age of the oldest scheduled start that is recorded as missed. It bounds the runs that a wrong cluster clock
/// adds.
const MISSED_START_HORIZON_MS: u64 = 366 * DAY_MS;

/// What the driver does next. Afterwards it plans again, whether the action succeeded or not.
#[derive(Debug, Clone, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "one action exists at a time")]
pub enum Action {
    /// Wait until the ledger changes, or until `until_ms`.
    Wait {
        until_ms: Option<u64>,
    },
    Propose(Command),
    /// Create, score and store an untrained model, then propose `PublishInitialVersion`.
    CreateInitialVersion {
        run: u64,
    },
    /// Propose `RecordBaselines` for these two versions, which may be the same, or `PublishInitialVersion` if the check
    /// now gives `previous` another score.
    ScoreBaselines {
        run: u64,
        previous: u64,
        best: u64,
    },
    /// Merge the sealed uploads and score the candidate, then propose `SubmitCandidate` or `RefuseRound`.
    Merge {
        round: u64,
    },
}

#[derive(Debug, Clone, Copy)]
pub struct PlannerInput<'a> {
    pub now_ms: u64,
    pub activity: &'a BTreeMap<SiteId, SiteActivity>,
}

/// When this driver saw the events of a round. The times in the ledger come from several clocks, and timeouts measured
/// against them would be wrong by the skew.
#[derive(Debug, Clone, Copy, Default)]
struct RoundClock {
    round: u64,
    /// When this driver first saw a round of the run with its quorum.
    first_quorum_at_ms: Option<u64>,
    opened_at_ms: u64,
    quorum_at_ms: Option<u64>,
    sealed_at_ms: Option<u64>,
    /// The time from the previous round's seal to this round's opening.
    merge_ms: u64,
    arrivals: ArrivalTimer,
    /// The time of the run's earlier rounds from each quorum to its seal, without that of their `arrivals`.
    waited_ms: u64,
    /// The rest of the time of those rounds.
    unpaced_ms: u64,
    /// The number of those rounds.
    observed_round_count: u64,
    /// The last computed plan, and when it is computed again.
    seal_plan: (SealPlan, u64),
}

/// A driver creates one each time that it becomes the leader.
#[derive(Debug, Clone, Default)]
pub struct Planner {
    clock: RoundClock,
    /// The last cycle time, in milliseconds, that each site has estimated while the active run had not merged it.
    unmerged_cycles: BTreeMap<SiteId, u64>,
    /// When this driver saw that over half of the sites had reported to a recovery.
    majority_at_ms: Option<u64>,
    next_assessment_ms: u64,
    /// The last (run, round) after which this driver found too few sites to open a round, and since when.
    without_sites_since: ((u64, u64), u64),
    /// How far `now_ms` may be ahead of the true time. A scheduled start and a finish-by time apply that much later.
    pub max_clock_lead_ms: u64,
}

impl Planner {
    /// Returns the `now_ms` at which the finish-by time of `run` has certainly passed.
    pub fn find_finish_time(&self, run: &Run) -> Option<u64> {
        run.finish_by_ms?.checked_add(self.max_clock_lead_ms)
    }

    /// Returns when the driver abandons a step of `run` that begins at `now_ms`: at its finish-by time, and for an
    /// experiment at the next scheduled start.
    pub fn find_interruption_time(
        &self,
        store: &(impl ReadStore + ?Sized),
        run: &Run,
        now_ms: u64,
    ) -> StoreResult<Option<u64>> {
        let schedule = if run.get_experiment().is_some() { store.get_schedule()? } else { None };
        let start =
            schedule.and_then(|schedule| schedule.find_next_start(now_ms.checked_sub(self.max_clock_lead_ms)?).ok());
        let start_at_ms = start.map(|start| start.start_at_ms.saturating_add(self.max_clock_lead_ms));
        Ok(start_at_ms.into_iter().chain(self.find_finish_time(run)).min())
    }

    fn plan_recovery(
        &mut self,
        store: &(impl ReadStore + ?Sized),
        state: &LedgerState,
        now_ms: u64,
    ) -> StoreResult<Action> {
        if now_ms < self.next_assessment_ms {
            return Ok(Action::Wait { until_ms: Some(self.next_assessment_ms) });
        }
        let progress = compute_progress(store, state)?;
        self.next_assessment_ms = now_ms + u64::from(progress.count_sites() / SCANNED_SITES_PER_MS);
        self.majority_at_ms = progress.has_majority.then(|| self.majority_at_ms.unwrap_or(now_ms));
        let until_ms = self.majority_at_ms.map(|majority_at_ms| majority_at_ms.saturating_add(progress.wait_ms));
        Ok(if progress.has_all_sites() || until_ms.is_some_and(|until_ms| now_ms >= until_ms) {
            Action::Propose(Command::Recovery(RecoveryCommand::Finish { force: false, now_ms }))
        } else {
            Action::Wait { until_ms }
        })
    }

    /// Takes constant time, except between a round's quorum and its seal, when it reads all sites.
    pub fn plan_next_action(&mut self, store: &(impl ReadStore + ?Sized), input: &PlannerInput) -> StoreResult<Action> {
        let state = store.get_state()?;
        let now_ms = input.now_ms;
        // The first task's driver plans the recovery of all.
        if state.lost_decision.is_some() || state.restore.is_some() && store.get_task_id() != TaskId::FIRST {
            return Ok(Action::Wait { until_ms: None });
        }
        if state.restore.is_some() {
            return self.plan_recovery(store, &state, now_ms);
        }
        // A recovery can begin again.
        self.majority_at_ms = None;
        let Some(run) = state.active_run else {
            let lead_ms = self.max_clock_lead_ms;
            let Some(earliest_ms) = now_ms.checked_sub(lead_ms) else { return Ok(Action::Wait { until_ms: None }) };
            return Ok(match plan_scheduled_run(store, earliest_ms)? {
                Action::Wait { until_ms } => Action::Wait { until_ms: until_ms.map(|until_ms| until_ms + lead_ms) },
                action => action,
            });
        };
        let run = RUNS.get_existing(store, &run)?;
        let finish_run = |status| Action::Propose(Command::FinishRun { run: run.run, status, detail: None, now_ms });
        if run.count_closed_rounds() == run.round_count {
            return Ok(finish_run(RunStatus::Completed));
        }
        if run.get_experiment().is_some()
            && let Action::Propose(_) = plan_scheduled_run(store, now_ms.saturating_sub(self.max_clock_lead_ms))?
        {
            let (status, detail) = (RunStatus::Cancelled, Some("the scheduled run is due".into()));
            return Ok(Action::Propose(Command::FinishRun { run: run.run, status, detail, now_ms }));
        }
        let finish_by_ms = self.find_finish_time(&run);
        if finish_by_ms.is_some_and(|finish_by_ms| now_ms >= finish_by_ms) {
            return Ok(finish_run(RunStatus::DeadlineReached));
        }
        Ok(match self.plan_run(store, &state, &run, input)? {
            Action::Wait { until_ms } => Action::Wait { until_ms: until_ms.into_iter().chain(finish_by_ms).min() },
            action => action,
        })
    }

    fn plan_run(
        &mut self,
        store: &(impl ReadStore + ?Sized),
        state: &LedgerState,
        run: &Run,
        input: &PlannerInput,
    ) -> StoreResult<Action> {
        if state.active_round.is_none() && store.lacks_outage_witnesses()? {
            return Ok(self.plan_run_without_sites(state, run, input.now_ms, MISSING_WITNESSES_DETAIL));
        }
        if run.baselines.is_none() {
            return Ok(match find_policy(store, state, run)? {
                Some((previous, best)) => Action::ScoreBaselines { run: run.run, previous, best },
                None => Action::CreateInitialVersion { run: run.run },
            });
        }
        let now_ms = input.now_ms;
        let Some(round) = state.active_round else {
            if state.active_site_count == 0 {
                let detail = "the task had no active site within the quorum timeout; enrol or resume one";
                return Ok(self.plan_run_without_sites(state, run, now_ms, detail));
            }
            return Ok(Action::Propose(Command::OpenRound { run: run.run, round: state.last_round + 1, now_ms }));
        };
        let round = ROUNDS.get_existing(store, &round)?;
        self.observe_round(&round, now_ms);

        let is_sealed = round.status == RoundStatus::Sealed;
        if !round.has_quorum() {
            let timeout_at_ms = self.clock.opened_at_ms.saturating_add(run.timing.quorum_timeout_ms);
            let is_reachable = !is_sealed && state.active_site_count >= round.quorum_size;
            return Ok(if is_reachable && now_ms < timeout_at_ms {
                Action::Wait { until_ms: Some(timeout_at_ms) }
            } else {
                Action::Propose(refuse_without_quorum(&round, now_ms))
            });
        }
        if is_sealed {
            return Ok(Action::Merge { round: round.round });
        }
        let (SealPlan { seal_at_ms, target_count }, expiry_ms) = self.clock.seal_plan;
        if now_ms < seal_at_ms.min(expiry_ms) && round.reported_count < target_count {
            return Ok(Action::Wait { until_ms: Some(seal_at_ms.min(expiry_ms)) });
        }
        let (finish_by_ms, cycles) = (self.find_finish_time(run), &mut self.unmerged_cycles);
        let plan @ SealPlan { seal_at_ms, .. } =
            stragglers::compute_seal_time(store, &round, run, finish_by_ms, &self.clock, cycles, input)?;
        self.clock.seal_plan = (plan, now_ms + u64::from(round.active_site_count / SCANNED_SITES_PER_MS));
        Ok(if now_ms < seal_at_ms {
            Action::Wait { until_ms: Some(seal_at_ms.min(now_ms + REPLAN_INTERVAL_MS)) }
        } else {
            Action::Propose(Command::SealRound { round: round.round, now_ms })
        })
    }

    /// No round can open, but the quorum's timeout still applies.
    fn plan_run_without_sites(&mut self, state: &LedgerState, run: &Run, now_ms: u64, detail: &str) -> Action {
        if self.without_sites_since.0 != (run.run, state.last_round) {
            self.without_sites_since = ((run.run, state.last_round), now_ms);
        }
        let timeout_at_ms = self.without_sites_since.1.saturating_add(run.timing.quorum_timeout_ms);
        if now_ms < timeout_at_ms {
            return Action::Wait { until_ms: Some(timeout_at_ms) };
        }
        let detail = Some(detail.into());
        Action::Propose(Command::FinishRun { run: run.run, status: RunStatus::Failed, detail, now_ms })
    }

    fn observe_round(&mut self, round: &Round, now_ms: u64) {
        let clock = &mut self.clock;
        let has_stepped_back = now_ms < clock.quorum_at_ms.unwrap_or(clock.opened_at_ms);
        if clock.round != round.round || has_stepped_back {
            let sealed_at_ms = clock.sealed_at_ms.filter(|_| round.index_in_run > 0);
            let merge_ms = sealed_at_ms.map_or(0, |sealed_at_ms| now_ms.saturating_sub(sealed_at_ms));
            let is_same_run = round.index_in_run > 0 && clock.round + 1 == round.round;
            if !is_same_run {
                self.unmerged_cycles.clear();
            }
            let first_quorum_at_ms = clock.first_quorum_at_ms.filter(|_| is_same_run);
            let wait_ms =
                sealed_at_ms.zip(clock.quorum_at_ms).map_or(0, |(end_ms, start_ms)| end_ms.saturating_sub(start_ms));
            let wait_ms = wait_ms.saturating_sub(clock.arrivals.arrival_ms);
            let other_ms = now_ms.saturating_sub(clock.opened_at_ms).saturating_sub(wait_ms);
            let (waited_ms, unpaced_ms) =
                if is_same_run { (clock.waited_ms + wait_ms, clock.unpaced_ms + other_ms) } else { (0, 0) };
            *clock = RoundClock {
                waited_ms,
                unpaced_ms,
                observed_round_count: if is_same_run { clock.observed_round_count + 1 } else { 0 },
                round: round.round,
                first_quorum_at_ms,
                opened_at_ms: now_ms,
                merge_ms,
                ..RoundClock::default()
            };
        }
        clock.quorum_at_ms = round.has_quorum().then(|| clock.quorum_at_ms.unwrap_or(now_ms));
        clock.first_quorum_at_ms = clock.first_quorum_at_ms.or(clock.quorum_at_ms);
        if let Some(quorum_at_ms) = clock.quorum_at_ms.filter(|_| coverage::is_large_fleet(round)) {
            let elapsed_ms = clock.sealed_at_ms.unwrap_or(now_ms).saturating_sub(quorum_at_ms);
            clock.arrivals.record_arrivals(round, quorum_at_ms - clock.opened_at_ms, elapsed_ms);
        }
        if round.status == RoundStatus::Sealed {
            clock.sealed_at_ms.get_or_insert(now_ms);
        }
    }
}

fn refuse_without_quorum(round: &Round, now_ms: u64) -> Command {
    let Round { reported_count, active_site_count, quorum_size, .. } = round;
    Command::RefuseRound {
        round: round.round,
        expected_status: round.status,
        reason: RefusalReason::NoQuorum,
        detail: Some(format!(
            "{reported_count} of {active_site_count} sites reported, but the quorum is {quorum_size}"
        )),
        candidate_score: None,
        rejected: Vec::new(),
        now_ms,
    }
}

fn plan_scheduled_run(store: &(impl ReadStore + ?Sized), now_ms: u64) -> StoreResult<Action> {
    let Some(schedule) = store.get_schedule()? else { return Ok(Action::Wait { until_ms: None }) };
    let is_recorded = |local_time: &str| {
        let trigger = RunTrigger::Scheduled { local_time: local_time.into() };
        RUNS_BY_TRIGGER.get_record(store, &trigger).map(|run| run.is_some())
    };
    let record_miss = |local_time, detail| Action::Propose(Command::RecordMissedStart { local_time, detail, now_ms });
    match schedule.find_last_start(now_ms) {
        Ok(last_start) => match find_unrecorded_start(store, &schedule, last_start, now_ms)? {
            Some((start, local_time)) if start.is_due(now_ms) => {
                let (trigger, finish_by_ms) = (RunTrigger::Scheduled { local_time }, start.finish_by_ms);
                return Ok(Action::Propose(Command::StartRun { trigger, spec: schedule.spec, finish_by_ms, now_ms }));
            }
            Some((start, local_time)) => {
                let detail = format!(
                    "the start at {} was missed while the cluster was down, busy or restoring",
                    start.local_time
                );
                return Ok(record_miss(local_time, detail));
            }
            None => {}
        },
        Err(error) => {
            let day = format!("day {}", now_ms / DAY_MS);
            if !is_recorded(&day)? {
                return Ok(record_miss(day, format!("the schedule is invalid: {error}")));
            }
        }
    }
    Ok(Action::Wait { until_ms: schedule.find_next_start(now_ms).ok().map(|start| start.start_at_ms) })
}

/// Returns the first of the consecutive starts up to `last_start` that have no run, with the text for its trigger.
fn find_unrecorded_start(
    store: &(impl ReadStore + ?Sized),
    schedule: &Schedule,
    last_start: Option<ScheduledStart>,
    now_ms: u64,
) -> StoreResult<Option<(ScheduledStart, String)>> {
    // Before ledger version 5, an epoch was the Unix time of its restore, which lost the records of earlier runs.
    let earliest_ms = now_ms.saturating_sub(MISSED_START_HORIZON_MS).max(store.get_state()?.epoch.saturating_mul(1000));
    let find_previous = |start: &ScheduledStart| {
        let previous = schedule.find_last_start(start.start_at_ms.checked_sub(1)?).ok()?;
        previous.filter(|previous| previous.start_at_ms >= earliest_ms)
    };
    let mut first_start = None;
    for start in std::iter::successors(last_start, find_previous) {
        let Some(local_time) = find_unused_trigger(store, schedule, &start, now_ms)? else { break };
        first_start = Some((start, local_time));
    }
    Ok(first_start)
}

/// Returns `None` if `start` has a run.
///
/// Its local time can belong to a run of an earlier schedule in another zone, or of a cluster clock that was ahead.
fn find_unused_trigger(
    store: &(impl ReadStore + ?Sized),
    schedule: &Schedule,
    start: &ScheduledStart,
    now_ms: u64,
) -> StoreResult<Option<String>> {
    for local_time in [start.local_time.clone(), format!("{} {}", start.local_time, schedule.time_zone)] {
        let trigger = RunTrigger::Scheduled { local_time: local_time.clone() };
        let Some(run) = RUNS_BY_TRIGGER.get_record(store, &trigger)? else { return Ok(Some(local_time)) };
        let started_at_ms = RUNS.get_existing(store, &run)?.started_at_ms;
        if (schedule.effective_from_ms..now_ms.saturating_add(DAY_MS)).contains(&started_at_ms) {
            break;
        }
    }
    Ok(None)
}
