//! Holds committed entries back from the ledger until they are archived, or the archive is suspended.

use pessimist_protocol::runtime::get_system_time_ms;
use tokio::sync::watch;

use super::state::{ArchiveState, Mode, Position, advance_state};
use crate::storage::{Fault, LogStore, StorageResult};
use crate::types::Entry;

/// How long a comparison with a suspended archive permits reads.
const COMPARISON_LIFETIME_MS: u64 = 8_000;

#[derive(Default)]
struct GateState {
    /// The history up to here is final. The leader sends it with each `Call::Append`.
    released: Option<Position>,
    applied: Option<ArchiveState>,
    is_waiting: bool,
    is_closed: bool,
    /// Counts the reads that have asked whether the archive has a later segment, and those that got the answer.
    requested_read_count: u64,
    confirmed_read_count: u64,
    /// The start of the last comparison in which the archive did not contradict this leader. Unlike a monotonic clock,
    /// the system time also advances while the machine is stopped.
    compared_at_ms: u64,
}

impl GateState {
    fn is_gated(&self) -> bool {
        self.applied.as_ref().is_some_and(|applied| applied.mode.is_gated())
    }

    fn is_comparison_due(&self) -> bool {
        self.applied.as_ref().is_some_and(|applied| applied.mode == Mode::Suspended)
            && self.compared_at_ms.abs_diff(get_system_time_ms()) > COMPARISON_LIFETIME_MS
    }
}

#[derive(Clone)]
pub struct Gate {
    log: LogStore,
    state: watch::Sender<GateState>,
}

impl Gate {
    pub fn new(log: LogStore) -> Self {
        Self { log, state: watch::Sender::default() }
    }

    async fn wait_for_state(&self, condition: impl FnMut(&GateState) -> bool) {
        self.state.subscribe().wait_for(condition).await.expect("self holds the sender");
    }

    pub fn get_applied(&self) -> Option<ArchiveState> {
        self.state.borrow().applied.clone()
    }

    pub fn is_gated(&self) -> bool {
        self.state.borrow().is_gated()
    }

    pub fn record_applied(&self, applied: Option<ArchiveState>) {
        if let Some(applied) = applied {
            self.release_position(applied.position);
            self.state.send_modify(|state| state.applied = Some(applied));
        }
    }

    pub fn get_released(&self) -> Option<Position> {
        self.state.borrow().released
    }

    /// Returns whether `position` is later than the previous one.
    pub fn release_position(&self, position: Position) -> bool {
        self.state.send_if_modified(|state| {
            let is_later = state.released.is_none_or(|released| released.log_id.index < position.log_id.index);
            if is_later {
                state.released = Some(position);
            }
            is_later
        })
    }

    /// A position that the log does not reach yet cannot be verified. The leader repeats it.
    pub fn accept_release(&self, position: Option<Position>) {
        if let Some(position) = position.filter(|position| self.log.has_entry(position.log_id)) {
            self.release_position(position);
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.state.borrow().is_waiting
    }

    pub fn close_gate(&self) {
        self.state.send_modify(|state| state.is_closed = true);
    }

    pub async fn wait_until_closed(&self) {
        self.wait_for_state(|state| state.is_closed).await
    }

    /// Returns false if the gate was closed. `entries` must follow the last applied entry.
    pub async fn wait_for_release(&self, entries: &[Entry]) -> StorageResult<bool> {
        let mut state = self.get_applied();
        entries.iter().for_each(|entry| advance_state(&mut state, entry));
        let Some(state) = state.filter(|state| state.mode.is_gated()) else { return Ok(true) };
        let index = state.get_index();
        let find_release = |gate: &GateState| gate.released.filter(|released| released.log_id.index >= index);
        self.state.send_modify(|gate| gate.is_waiting = true);
        self.wait_for_state(|gate| gate.is_closed || find_release(gate).is_some()).await;
        self.state.send_modify(|gate| gate.is_waiting = false);
        let Some(released) = find_release(&self.state.borrow()) else { return Ok(false) };
        if state.with_entries(&self.log.list_entries(index + 1..=released.log_id.index)).position != released {
            return Err(Fault::Corrupt("the log has other entries than the archive".into()));
        }
        Ok(true)
    }

    /// On the leader, returns when no other cluster had written to the archive at the time of the call.
    ///
    /// A suspended archive is only compared periodically, since it may not answer.
    pub async fn confirm_read(&self) {
        let mut read_number = 0;
        self.state.send_if_modified(|state| {
            state.requested_read_count += u64::from(state.is_gated());
            read_number = state.requested_read_count;
            state.is_gated()
        });
        self.wait_for_state(|state| !state.is_gated() || state.confirmed_read_count >= read_number).await;
        self.wait_for_state(|state| !state.is_comparison_due()).await
    }

    pub fn record_comparison(&self, started_at_ms: u64) {
        self.state.send_modify(|state| state.compared_at_ms = started_at_ms);
    }

    pub async fn wait_for_read(&self) {
        self.wait_for_state(|state| state.requested_read_count > state.confirmed_read_count).await
    }

    /// Runs `check`, whose success confirms the reads that began before it.
    pub async fn confirm_reads_with<T, E>(&self, check: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let read_count = self.state.borrow().requested_read_count;
        check.await.inspect(|_| self.state.send_modify(|state| state.confirmed_read_count = read_count))
    }
}
