//! Estimates when the current upload will be acknowledged, so that the coordinator knows whether to wait for it,
//! and fits a slow site's training to the pace of the fleet.

use std::cell::{Cell, OnceCell};
use std::time::{Duration, Instant};

use pessimist_ledger::{Round, RoundStatus, RoundTiming, SiteProgress};
use pessimist_protocol::wire::SiteView;

use crate::state::is_work_obsolete;

/// The duration of a run's first cycle as a multiple of a later one, since it also imports the log and prepares the
/// learner.
const FIRST_CYCLE_FACTOR: u32 = 4;
/// Training that lasts this many times as long as the longest cycle of the run counts as hung, and is not reported.
const HANG_FACTOR: u32 = 3;
/// A first cycle has no earlier one to compare with. It counts as hung while its work uses less CPU time than
/// `MIN_CPU_TIME` in this time, as when the log's network share does not respond.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_CPU_TIME: Duration = Duration::from_millis(10);
/// The fraction of an upload that must be sent before its time is extrapolated. Earlier, the connection's setup would
/// dominate.
const MIN_SENT_FRACTION: f64 = 0.02;
/// The shortest wait of a long poll, unless the liveness timeout needs a shorter one.
const MIN_POLL_WAIT: Duration = Duration::from_millis(400);

/// Returns how long a site may train for `round`. There is no limit until the site is late for it.
///
/// The critic continues from round to round, so a slow site uploads what it has instead of delaying the fleet.
pub fn compute_training_budget(view: Option<&SiteView>, round: &Round, timing: &RoundTiming) -> Option<Duration> {
    let current = view?.round.as_ref()?;
    let fleet_ms = match current.round.checked_sub(round.round)? {
        // Nothing waits for the site during a merge.
        0 if current.status == RoundStatus::Open => current.quorum_at_ms?.checked_sub(current.opened_at_ms)?,
        0 => return None,
        // The quorum of a closed round is unknown here, and takes about three quarters of a round.
        round_count => current.opened_at_ms.checked_sub(round.opened_at_ms)? / round_count * 3 / 4,
    };
    let budget_ms = fleet_ms.saturating_mul(200 + u64::from(timing.grace_percent)) / 100;
    // A round that opens with its quorum says nothing about the fleet's speed.
    (fleet_ms > 0).then(|| Duration::from_millis(budget_ms.saturating_add(timing.min_grace_ms)))
}

/// Decides when one round's training ends. Its first check follows the work that the learner cannot interrupt.
pub struct TrainingTimer {
    round: Round,
    timing: RoundTiming,
    is_first_cycle: bool,
    start: OnceCell<Instant>,
    /// The smallest so far, since a round that waited for a slow site overstates the fleet's time.
    budget: Cell<Option<Duration>>,
    is_superseded: Cell<bool>,
}

impl TrainingTimer {
    pub fn new(round: Round, timing: RoundTiming, is_first_cycle: bool) -> Self {
        let (start, budget, is_superseded) = Default::default();
        Self { round, timing, is_first_cycle, start, budget, is_superseded }
    }

    pub fn should_stop(&self, view: Option<&SiteView>, now: Instant) -> bool {
        let start = self.start.get_or_init(|| {
            // No round waits for a first cycle, so a site that is late after its preparation moves to the current
            // round.
            let current_round = view.and_then(|view| Some(view.round.as_ref()?.round));
            self.is_superseded.set(self.is_first_cycle && current_round > Some(self.round.round));
            now
        });
        let budget =
            compute_training_budget(view, &self.round, &self.timing).into_iter().chain(self.budget.get()).min();
        self.budget.set(budget);
        self.should_discard(view) || budget.is_some_and(|budget| now - *start >= budget)
    }

    pub fn should_discard(&self, view: Option<&SiteView>) -> bool {
        self.is_superseded.get() || is_work_obsolete(view, &self.round)
    }
}

#[derive(Clone, Copy)]
enum Phase {
    /// Includes the import at the start of a run.
    Download,
    Train,
    Upload,
}

struct Cycle {
    round: u64,
    base_version: u64,
    start: Instant,
    phase: Phase,
    phase_start: Instant,
    /// The upload's duration, extrapolated from the bytes sent.
    upload_estimate: Option<Duration>,
    /// When the work last used the CPU. `None` while the model is downloaded.
    active_at: Option<Instant>,
}

#[derive(Default)]
pub struct ProgressTracker {
    run: u64,
    active_site_count: u32,
    cycle: Option<Cycle>,
    /// How long each phase took the last time in this run.
    durations: [Option<Duration>; 3],
    longest_cycle: Option<Duration>,
    last_cycle_start: Option<Instant>,
    upload_count: u32,
    /// The CPU time at the last `Cycle::active_at`.
    cpu_time: Duration,
}

impl ProgressTracker {
    /// Does nothing if the cycle of `round` has already started.
    pub fn start_cycle(&mut self, round: &Round, now: Instant) {
        if self.run != round.run {
            *self = Self { run: round.run, ..Self::default() };
        }
        self.active_site_count = round.active_site_count;
        if self.cycle.as_ref().is_none_or(|cycle| cycle.round != round.round) {
            let (round, base_version) = (round.round, round.base_version);
            self.last_cycle_start = Some(now);
            self.cycle = Some(Cycle {
                round,
                base_version,
                start: now,
                phase: Phase::Download,
                phase_start: now,
                upload_estimate: None,
                active_at: None,
            });
        }
    }

    /// Records that the model has arrived, so that the cycle needs only the site's disk and CPU until its upload.
    pub fn start_local_work(&mut self, now: Instant) {
        self.cycle.iter_mut().for_each(|cycle| cycle.active_at = Some(now));
    }

    /// `cpu_time` is the total of the agent's running jobs on the log, so it falls when one ends.
    pub fn record_cpu_time(&mut self, cpu_time: Duration, now: Instant) {
        if cpu_time.abs_diff(self.cpu_time) >= MIN_CPU_TIME {
            self.cpu_time = cpu_time;
            self.cycle.iter_mut().flat_map(|cycle| &mut cycle.active_at).for_each(|active_at| *active_at = now);
        }
    }

    pub fn finish_phase(&mut self, now: Instant) {
        let Some(cycle) = &mut self.cycle else { return };
        let divisor = if self.durations[Phase::Train as usize].is_none() { FIRST_CYCLE_FACTOR } else { 1 };
        self.durations[cycle.phase as usize] = Some((now - cycle.phase_start) / divisor);
        cycle.phase_start = now;
        if !matches!(cycle.phase, Phase::Download) {
            self.longest_cycle = self.longest_cycle.max(Some(now - cycle.start));
        }
        match cycle.phase {
            Phase::Download => cycle.phase = Phase::Train,
            Phase::Train => cycle.phase = Phase::Upload,
            Phase::Upload => (self.cycle, self.upload_count) = (None, self.upload_count + 1),
        }
    }

    /// `sent_fraction` is the part of the upload that the connection has taken.
    pub fn record_upload_progress(&mut self, sent_fraction: f64, now: Instant) {
        if let Some(cycle @ Cycle { phase: Phase::Upload, .. }) = &mut self.cycle {
            cycle.upload_estimate =
                (sent_fraction >= MIN_SENT_FRACTION).then(|| (now - cycle.phase_start).div_f64(sent_fraction));
        }
    }

    /// An abandoned upload's estimate is kept, so that the rounds can be paced for the next one.
    pub fn abandon_cycle(&mut self) {
        if let Some(estimate) = self.cycle.take().and_then(|cycle| cycle.upload_estimate) {
            self.durations[Phase::Upload as usize] = Some(estimate);
        }
    }

    /// Heartbeats keep up with short rounds, so that the planner knows a late site and the site notices an unreachable
    /// node.
    pub fn compute_poll_wait_ms(&self, timing: &RoundTiming, now: Instant) -> u64 {
        let max_wait = Duration::from_millis((timing.liveness_timeout_ms / 4).clamp(50, 10_000));
        let min_wait = MIN_POLL_WAIT.max(self.durations.iter().flatten().sum::<Duration>() / 2);
        let wait = self.last_cycle_start.map_or(max_wait, |start| (now - start).max(min_wait).min(max_wait));
        (wait.as_millis() as u64).max(RoundTiming::compute_fleet_poll_wait_ms(self.active_site_count))
    }

    pub fn estimate_progress(&self, now: Instant) -> Option<SiteProgress> {
        let cycle = self.cycle.as_ref()?;
        let is_hung = match self.longest_cycle {
            Some(longest) => now - cycle.start > longest * HANG_FACTOR,
            None => cycle.active_at.is_some_and(|active_at| now - active_at > STALL_TIMEOUT),
        };
        if is_hung && !matches!(cycle.phase, Phase::Upload) {
            return None;
        }
        let index = cycle.phase as usize;
        let duration = self.durations[index].or(cycle.upload_estimate);
        // A phase that is overdue, or was never measured, is assumed to need as long again as it is late.
        let current = duration.unwrap_or_default().abs_diff(now - cycle.phase_start);
        let remaining = current + self.durations[index + 1..].iter().flatten().sum::<Duration>();
        Some(SiteProgress {
            round: cycle.round,
            base_version: cycle.base_version,
            elapsed_ms: (now - cycle.start).as_millis() as u64,
            // A guess for the first training would hold rounds open too long
            // (journal/decisions/cluster/straggler-policy.md).
            remaining_ms: self.durations[Phase::Train as usize].map(|_| remaining.as_millis() as u64),
            upload_count: Some(self.upload_count),
        })
    }
}
