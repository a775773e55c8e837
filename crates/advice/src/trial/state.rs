//! The record of a trial's blocks, from which its saving is measured. It is stored beside the policy file.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use pessimist_files::{decode_versioned, read_versioned, write_versioned};
use pessimist_task::Log;
use serde::{Deserialize, Serialize};

use super::{GROUP_BLOCK_COUNT, Schedule};

/// Version 1 has further fields, which are ignored.
const FORMAT_VERSION: u32 = 2;
/// Half of a series' first blocks go to the own controller, so that a saving can be measured soon.
const BALANCED_BLOCK_COUNT: usize = 12;
/// From then on, a clear saving leaves it only the reserved blocks.
const ESTABLISHED_BLOCK_COUNT: usize = 72;

#[derive(Clone, Serialize, Deserialize)]
pub struct TrialState {
    pub(crate) task_hash: String,
    pub(crate) schedule: Schedule,
    pub(crate) step_microseconds: i64,
    pub(crate) observations: Vec<ObservationScale>,
    pub(crate) series: BTreeMap<String, SeriesRecord>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SeriesRecord {
    /// For the index of each block that began, the policy's blocks per group at that time.
    pub blocks: BTreeMap<i64, i64>,
    pub fallback_count: usize,
    /// The index of a block that only the latest row supports. A warm-up or a failed write to the plant can still remove it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub provisional_index: Option<i64>,
    /// The indices of the blocks that an unfinished warm-up has added.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub warm_up_indices: BTreeSet<i64>,
}

/// Returns the names under which the log's series `name` may be recorded. Live rows without a series are recorded under
/// the empty name, and belong to a log's only series, whose name may be that of its file.
pub(crate) fn list_record_names<'a>(log: &Log, name: &'a str) -> impl Iterator<Item = &'a str> {
    (log.series_names.len() == 1 && !name.is_empty()).then_some("").into_iter().chain([name])
}

/// An observation's role and its range at the plant.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ObservationScale {
    pub name: String,
    pub is_disturbance: bool,
    pub min: f32,
    pub max: f32,
}

impl ObservationScale {
    /// Returns false for a site constant and for an absent sensor.
    pub fn is_varying(&self) -> bool {
        self.max - self.min > f32::from(self.is_disturbance) * 0.025 * self.max.abs()
    }
}

/// Returns the indices of the varying disturbances and controlled observations.
pub(crate) fn partition_observations(observations: &[ObservationScale]) -> (Vec<usize>, Vec<usize>) {
    (0..observations.len())
        .filter(|&index| observations[index].is_varying())
        .partition(|&index| observations[index].is_disturbance)
}

impl TrialState {
    /// Returns a state that belongs to no task yet.
    pub(crate) fn new(schedule: Schedule) -> Self {
        let (task_hash, step_microseconds, observations, series) = Default::default();
        Self { task_hash, schedule, step_microseconds, observations, series }
    }

    /// Adds the blocks of `stored`, which has the same schedule.
    pub(crate) fn merge_from(&mut self, stored: Self) {
        for (name, mut record) in stored.series {
            let own = self.series.entry(name).or_default();
            record.blocks.append(&mut own.blocks);
            (own.blocks, own.fallback_count) = (record.blocks, own.fallback_count.max(record.fallback_count));
        }
    }

    /// Records the block of a live row, and returns whether it is the policy's.
    pub(crate) fn record_row(
        &mut self,
        series: &str,
        microseconds: i64,
        new_fallback_count: usize,
        has_clear_saving: bool,
    ) -> bool {
        let index = self.schedule.find_block_index(microseconds);
        let SeriesRecord { blocks, fallback_count, provisional_index, .. } =
            self.series.entry(series.into()).or_default();
        *provisional_index = (!blocks.contains_key(&index)).then_some(index);
        *fallback_count += new_fallback_count;
        let count = match blocks.len() {
            ..BALANCED_BLOCK_COUNT => GROUP_BLOCK_COUNT / 2,
            ESTABLISHED_BLOCK_COUNT.. if has_clear_saving => GROUP_BLOCK_COUNT,
            _ => GROUP_BLOCK_COUNT - 1,
        };
        // A share that changed within a pair of groups could depend on the ranks that are left in it.
        let pair = index - index.rem_euclid(2 * GROUP_BLOCK_COUNT)..index;
        let count = blocks.range(pair).next().map_or(count, |(_, &earlier_count)| earlier_count);
        self.schedule.assign_block(series, index, *blocks.entry(index).or_insert(count)).0
    }

    /// Returns to the records of `earlier`, and keeps the block of each series at `kept_microseconds`.
    pub(crate) fn restore_blocks(&mut self, earlier: Option<&Self>, kept_microseconds: &BTreeMap<String, i64>) {
        let records =
            std::mem::replace(&mut self.series, earlier.map(|state| state.series.clone()).unwrap_or_default());
        for (series, &microseconds) in kept_microseconds {
            let index = self.schedule.find_block_index(microseconds);
            if let Some(&count) = records.get(series).and_then(|record| record.blocks.get(&index)) {
                let record = self.series.entry(series.clone()).or_default();
                record.provisional_index = record.blocks.insert(index, count).is_none().then_some(index);
            }
        }
    }

    /// Marks the blocks that `initial`, the state before an unfinished warm-up, lacks.
    pub(crate) fn mark_warm_up_blocks(&mut self, initial: Option<&Self>) {
        for (name, SeriesRecord { blocks, warm_up_indices, .. }) in &mut self.series {
            let record = initial.and_then(|state| state.series.get(name));
            warm_up_indices
                .extend(blocks.keys().filter(|index| record.is_none_or(|record| !record.blocks.contains_key(index))));
        }
    }

    pub(crate) fn clear_warm_up_marks(&mut self) {
        self.series.values_mut().for_each(|record| record.warm_up_indices.clear());
    }

    pub(crate) fn count_fallbacks(&self) -> usize {
        self.series.values().map(|series| series.fallback_count).sum()
    }

    /// Returns the end of each block that has begun, in Unix microseconds and ascending order.
    pub fn list_block_end_times(&self) -> Vec<i64> {
        let indices: BTreeSet<_> = self.series.values().flat_map(|series| series.blocks.keys()).collect();
        indices.into_iter().map(|index| (index + 1) * self.schedule.block_microseconds).collect()
    }

    /// Returns whether a time is in one of the policy's blocks, and the probability that it was not. `None` outside the trial.
    pub(crate) fn find_assignment(&self, series: &str, microseconds: i64) -> Option<(bool, f64)> {
        let block_index = self.schedule.find_block_index(microseconds);
        let policy_block_count = *self.series.get(series)?.blocks.get(&block_index)?;
        Some(self.schedule.assign_block(series, block_index, policy_block_count))
    }

    /// [`Self::find_assignment`] for a series of `log`. A block that two records share is the policy's if either says so.
    pub(crate) fn find_log_assignment(&self, log: &Log, series: &str, microseconds: i64) -> Option<(bool, f64)> {
        let assignments = list_record_names(log, series).filter_map(|name| self.find_assignment(name, microseconds));
        assignments.max_by_key(|&(is_policy, _)| is_policy)
    }

    /// Returns whether the state beside `policy_path` has every block that `copy`, an earlier file, has.
    pub fn continues_copy(policy_path: &Path, copy: &[u8]) -> bool {
        let Ok(earlier) = decode_versioned::<Self>(copy, 1..=FORMAT_VERSION) else { return true };
        let Ok(Some(current)) = Self::load_file(policy_path) else { return false };
        earlier.series.iter().all(|(name, SeriesRecord { blocks, provisional_index, warm_up_indices, .. })| {
            blocks
                .keys()
                .filter(|&&index| Some(index) != *provisional_index && !warm_up_indices.contains(&index))
                .all(|index| current.series.get(name).is_some_and(|series| series.blocks.contains_key(index)))
        })
    }

    pub fn get_path(policy_path: &Path) -> PathBuf {
        policy_path.with_extension("trial.json")
    }

    /// Returns `None` if no trial has run with `policy_path`.
    pub fn load_file(policy_path: &Path) -> anyhow::Result<Option<Self>> {
        Ok(read_versioned(&Self::get_path(policy_path), 1..=FORMAT_VERSION)?)
    }

    pub fn save_file(&self, policy_path: &Path) -> anyhow::Result<()> {
        Ok(write_versioned(&Self::get_path(policy_path), FORMAT_VERSION, self)?)
    }
}
