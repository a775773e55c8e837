//! Recognizes the rows that a feed sends again, because its queries overlap or it has reconnected.

use std::collections::VecDeque;
use std::sync::Arc;

use pessimist_task::Row;

/// A day of one-minute rows.
const MAX_ROW_COUNT: usize = 1440;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Repetition {
    /// The series' newest row, whose advice the plant may still get.
    Newest,
    /// A row after which another has arrived.
    Superseded,
}

#[derive(Clone)]
pub(crate) struct ReceivedRow {
    pub microseconds: i64,
    /// From [`list_values`].
    values: Arc<[f32]>,
}

/// Returns the observations and then the measured constraints.
fn list_values(row: &Row) -> impl Iterator<Item = f32> {
    let constraints = row.constraints.iter().zip(&row.is_constraint_absent);
    let constraints = constraints.map(|(&value, &is_absent)| if is_absent { f32::NAN } else { value });
    row.observation.iter().copied().chain(constraints)
}

impl ReceivedRow {
    /// A value may be unknown in `row`, since a repetition that precedes the reader's rows has no lags.
    pub fn is_repeated_by(&self, row: &Row) -> bool {
        self.microseconds == row.timestamp.as_microsecond()
            && list_values(row).zip(self.values.iter()).all(|(value, &original)| value.is_nan() || value == original)
    }
}

/// A series' latest rows, newest first.
#[derive(Clone, Default)]
pub(crate) struct ReceivedRows(VecDeque<ReceivedRow>);

impl ReceivedRows {
    pub fn find_repetition(&self, row: &Row) -> Option<Repetition> {
        let index = self.0.iter().position(|original| original.is_repeated_by(row));
        let index = index.filter(|_| row.earlier_violation.is_none())?;
        Some(if index == 0 { Repetition::Newest } else { Repetition::Superseded })
    }

    pub fn get_newest_row(&self) -> Option<&ReceivedRow> {
        self.0.front()
    }

    pub fn record_row(&mut self, row: &Row) {
        self.0.truncate(MAX_ROW_COUNT - 1);
        let microseconds = row.timestamp.as_microsecond();
        self.0.push_front(ReceivedRow { microseconds, values: list_values(row).collect() });
    }
}
