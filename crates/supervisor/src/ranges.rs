//! A set of integers that is stored as ranges.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The ranges are in ascending order, and do not touch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RangeSet(Vec<Range<i64>>);

impl RangeSet {
    pub fn insert_range(&mut self, range: Range<i64>) {
        let first = self.0.partition_point(|other| other.end < range.start);
        let end = self.0.partition_point(|other| other.start <= range.end);
        let join_ranges = |union: Range<i64>, other: Range<i64>| union.start.min(other.start)..union.end.max(other.end);
        let union = self.0.drain(first..end).fold(range, join_ranges);
        self.0.insert(first, union);
    }

    pub fn insert_set(&mut self, other: &Self) {
        other.0.iter().for_each(|range| self.insert_range(range.clone()));
    }

    fn contains_range(&self, range: &Range<i64>) -> bool {
        let index = self.0.partition_point(|other| other.start <= range.start);
        self.0[..index].last().is_some_and(|other| range.end <= other.end)
    }

    pub fn contains_value(&self, value: i64) -> bool {
        self.contains_range(&(value..value + 1))
    }

    pub fn contains_set(&self, other: &Self) -> bool {
        other.0.iter().all(|range| self.contains_range(range))
    }

    pub fn get_span(&self) -> Option<Range<i64>> {
        Some(self.0.first()?.start..self.0.last()?.end)
    }

    pub fn count_values(&self) -> i64 {
        self.0.iter().map(|range| range.end - range.start).sum()
    }

    /// Removes the ranges that lie wholly outside `bounds`.
    pub fn retain_within(&mut self, bounds: Range<i64>) {
        self.0.retain(|range| range.end > bounds.start && range.start < bounds.end);
    }

    /// Closes the lowest gaps until at most `max_count` ranges remain.
    pub fn limit_range_count(&mut self, max_count: usize) {
        if let Some(last) = self.0.len().checked_sub(max_count) {
            self.insert_range(self.0[0].start..self.0[last].end);
        }
    }
}
