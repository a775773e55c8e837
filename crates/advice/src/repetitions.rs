//! Recognizes the rows that a feed sends again, because its queries overlap or it has reconnected.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use pessimist_task::Row;

/// A day of one-minute rows.
const MAX_ROW_COUNT: usize = 1440;
/// A week of them.
const MAX_OUTCOME_COUNT: usize = 7 * MAX_ROW_COUNT;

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

/// Hashes what each budget is charged by: the constraints, and then the reward. Both hashes include the setpoints, so
/// that a coarse reading rarely matches that of another step.
fn hash_outcomes(row: &Row) -> [u32; 2] {
    [&row.constraints[..], &[row.previous_reward]].map(|values| {
        let mut hasher = DefaultHasher::new();
        values.iter().chain(&row.previous_action).for_each(|value| value.to_bits().hash(&mut hasher));
        hasher.finish() as u32
    })
}

#[derive(Clone, Default)]
pub(crate) struct ReceivedRows {
    /// A series' latest rows, newest first.
    rows: VecDeque<ReceivedRow>,
    /// From [`hash_outcomes`], by the row's time.
    outcome_hashes: BTreeMap<i64, [u32; 2]>,
}

impl ReceivedRows {
    pub fn find_repetition(&self, row: &Row) -> Option<Repetition> {
        let index = self.rows.iter().position(|original| original.is_repeated_by(row));
        let index = index.filter(|_| row.earlier_violation.is_none())?;
        Some(if index == 0 { Repetition::Newest } else { Repetition::Superseded })
    }

    /// Returns whether an earlier row at the time of `row` had its constraints, and whether it had its reward.
    pub fn match_outcomes(&self, row: &Row) -> [bool; 2] {
        let (earlier, hashes) = (self.outcome_hashes.get(&row.timestamp.as_microsecond()), hash_outcomes(row));
        [0, 1].map(|index| earlier.is_some_and(|earlier| earlier[index] == hashes[index]))
    }

    pub fn get_newest_row(&self) -> Option<&ReceivedRow> {
        self.rows.front()
    }

    pub fn record_row(&mut self, row: &Row) {
        self.rows.truncate(MAX_ROW_COUNT - 1);
        let microseconds = row.timestamp.as_microsecond();
        self.rows.push_front(ReceivedRow { microseconds, values: list_values(row).collect() });
        self.outcome_hashes.insert(microseconds, hash_outcomes(row));
        if self.outcome_hashes.len() > MAX_OUTCOME_COUNT {
            self.outcome_hashes.pop_first();
        }
    }
}
