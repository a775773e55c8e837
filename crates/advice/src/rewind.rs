//! Tells a feed that resends rows from a corrected clock, when the rows themselves do not: they are revised, or too old
//! to be recognized. Either moves the time backward, so the supervisor follows it as a corrected clock. If the later
//! rows show that the clock was right, the state from before that rewind returns.
//!
//! That evidence can be wrong, so it never lowers the spending. Only readings that repeat earlier ones are not charged.

use std::ops::RangeInclusive;

use pessimist_task::Row;

use crate::repetitions::{ReceivedRow, ReceivedRows};
use crate::settings::Settings;
use crate::state::SeriesState;
use crate::supervisor::Supervisor;

/// A series whose time has moved backward, and has not passed `newest_row` again.
#[derive(Clone)]
struct Rewind {
    /// The state and the newest row from before the rewind.
    state: SeriesState,
    newest_row: ReceivedRow,
    /// The times of the first and the latest unrecognized row since then.
    first_microseconds: i64,
    latest_microseconds: i64,
    /// Whether `newest_row` has arrived again, with its readings.
    is_newest_row_repeated: bool,
}

#[derive(Clone, Default)]
pub(crate) struct RewindTracker {
    pending: Option<Rewind>,
    /// The times that the latest completed rewind covered.
    previous_period: Option<RangeInclusive<i64>>,
    /// If the latest row was part of a rewind, the supervisor from before it, and its [`ReceivedRows::match_outcomes`].
    latest_charge: Option<(Supervisor, [bool; 2])>,
}

impl RewindTracker {
    /// Call it for each row, before that changes `state`. `is_recognized` is whether `row` repeats one of
    /// `received_rows`. Returns whether an earlier `state` was restored.
    pub fn observe_row(
        &mut self,
        settings: &Settings,
        state: &mut SeriesState,
        received_rows: &ReceivedRows,
        row: &Row,
        is_recognized: bool,
    ) -> bool {
        if let Some((earlier, are_outcomes_repeated)) = self.latest_charge.take() {
            state.supervisor.revert_spending(earlier, are_outcomes_repeated);
        }
        let Some(newest_row) = received_rows.get_newest_row() else { return false };
        let microseconds = row.timestamp.as_microsecond();
        if let Some(rewind) = &mut self.pending {
            // A row without readings matches any other.
            rewind.is_newest_row_repeated |= row.problem.is_none() && rewind.newest_row.is_repeated_by(row);
        }
        if is_recognized {
            return false;
        }
        let latest_microseconds =
            self.pending.as_ref().map_or(newest_row.microseconds, |rewind| rewind.latest_microseconds);
        let is_rewind = microseconds < latest_microseconds && !state.step.includes_row(settings, microseconds);
        let (mut newest_row, mut is_restored) = (newest_row.clone(), false);
        if let Some(rewind) = self.pending.take_if(|rewind| is_rewind || microseconds > rewind.newest_row.microseconds)
        {
            is_restored = self.end_rewind(settings, &rewind, microseconds);
            if is_restored {
                // A revised or late row may be the first to show a violation.
                let supervisor = std::mem::replace(state, rewind.state).supervisor;
                state.supervisor.merge_spending(&supervisor);
                state.supervisor.merge_fallbacks(supervisor);
                newest_row = rewind.newest_row;
            }
        }
        // A resend ends with the newest row. If earlier times continue after it, that row had a wrong timestamp.
        self.pending.take_if(|rewind| rewind.is_newest_row_repeated && microseconds < rewind.newest_row.microseconds);
        if let Some(rewind) = &mut self.pending {
            rewind.latest_microseconds = microseconds;
        } else if is_rewind {
            self.pending = Some(Rewind {
                state: state.clone(),
                newest_row,
                first_microseconds: microseconds,
                latest_microseconds: microseconds,
                is_newest_row_repeated: false,
            });
        }
        self.latest_charge =
            self.pending.is_some().then(|| (state.supervisor.clone(), received_rows.match_outcomes(row)));
        is_restored
    }

    /// Returns whether `rewind`, which ends with a row at `microseconds`, was no correction of the clock. A corrected
    /// clock repeats no readings, passes through the times between, and does so once.
    fn end_rewind(&mut self, settings: &Settings, rewind: &Rewind, microseconds: i64) -> bool {
        let Rewind { first_microseconds: first, latest_microseconds: latest, .. } = *rewind;
        let newest = rewind.newest_row.microseconds;
        let is_continued = microseconds > newest
            && (microseconds - newest < settings.step_microseconds || settings.is_next_step(newest, microseconds));
        let has_skipped_most_times = is_continued && newest - latest > latest - first;
        let is_recurrence = (is_continued || latest >= newest)
            && self.previous_period.replace(first..=newest).is_some_and(|period| period.contains(&first));
        rewind.is_newest_row_repeated || has_skipped_most_times || is_recurrence
    }
}
