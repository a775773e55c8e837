//! Estimates when the current upload will be acknowledged, so that the coordinator knows whether to wait for it.

use std::time::{Duration, Instant};

use pessimist_ledger::{Round, SiteProgress};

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
}

#[derive(Default)]
pub struct ProgressTracker {
    cycle: Option<Cycle>,
    /// How long each phase took the last time.
    durations: [Option<Duration>; 3],
}

impl ProgressTracker {
    /// Does nothing if the cycle of `round` has already started.
    pub fn start_cycle(&mut self, round: &Round, now: Instant) {
        if self.cycle.as_ref().is_none_or(|cycle| cycle.round != round.round) {
            let (round, base_version) = (round.round, round.base_version);
            self.cycle = Some(Cycle { round, base_version, start: now, phase: Phase::Download, phase_start: now });
        }
    }

    pub fn finish_phase(&mut self, now: Instant) {
        let Some(cycle) = &mut self.cycle else { return };
        self.durations[cycle.phase as usize] = Some(now - cycle.phase_start);
        cycle.phase_start = now;
        match cycle.phase {
            Phase::Download => cycle.phase = Phase::Train,
            Phase::Train => cycle.phase = Phase::Upload,
            Phase::Upload => self.cycle = None,
        }
    }

    pub fn abandon_cycle(&mut self) {
        self.cycle = None;
    }

    pub fn estimate_progress(&self, now: Instant) -> Option<SiteProgress> {
        let cycle = self.cycle.as_ref()?;
        let index = cycle.phase as usize;
        // A phase that is overdue, or was never measured, is assumed to need as long again as it is late.
        let current = self.durations[index].unwrap_or_default().abs_diff(now - cycle.phase_start);
        let remaining = current + self.durations[index + 1..].iter().flatten().sum::<Duration>();
        Some(SiteProgress {
            round: cycle.round,
            base_version: cycle.base_version,
            elapsed_ms: (now - cycle.start).as_millis() as u64,
            remaining_ms: Some(remaining.as_millis() as u64),
        })
    }
}
