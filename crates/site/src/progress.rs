//! Estimates when the current upload will be acknowledged, so that the coordinator knows whether to wait for it.

use std::time::{Duration, Instant};

use pessimist_ledger::{Round, SiteProgress};

/// The first cycle of a run also imports the log and prepares the learner, which takes about three more cycles.
const FIRST_CYCLE_FACTOR: u32 = 4;
/// Training that lasts this many times as long as the longest cycle of the run counts as hung, and is not reported.
const HANG_FACTOR: u32 = 3;
/// Below this, the connection's setup would dominate an extrapolated upload time.
const MIN_SENT_FRACTION: f64 = 0.02;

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
}

#[derive(Default)]
pub struct ProgressTracker {
    run: u64,
    cycle: Option<Cycle>,
    /// How long each phase took the last time in this run.
    durations: [Option<Duration>; 3],
    longest_cycle: Option<Duration>,
}

impl ProgressTracker {
    /// Does nothing if the cycle of `round` has already started.
    pub fn start_cycle(&mut self, round: &Round, now: Instant) {
        if self.run != round.run {
            *self = Self { run: round.run, ..Self::default() };
        }
        if self.cycle.as_ref().is_none_or(|cycle| cycle.round != round.round) {
            let (round, base_version) = (round.round, round.base_version);
            self.cycle = Some(Cycle {
                round,
                base_version,
                start: now,
                phase: Phase::Download,
                phase_start: now,
                upload_estimate: None,
            });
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
            Phase::Upload => self.cycle = None,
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

    pub fn estimate_progress(&self, now: Instant) -> Option<SiteProgress> {
        let cycle = self.cycle.as_ref()?;
        let is_hung = self.longest_cycle.is_some_and(|longest| now - cycle.start > longest * HANG_FACTOR);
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
            // A guess for the first training would hold rounds open too long (journal/straggler-policy.md).
            remaining_ms: self.durations[Phase::Train as usize].map(|_| remaining.as_millis() as u64),
        })
    }
}
