//! The record of a trial's blocks, from which its saving is measured. It is stored beside the policy file.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::Context;
use pessimist_files::{decode_versioned, inherit_owner, read_versioned, write_versioned};
use pessimist_task::Log;
use serde::{Deserialize, Serialize};

use super::{GROUP_BLOCK_COUNT, RecordNames, Schedule};

/// Version 1 has further fields, which are ignored.
const FORMAT_VERSION: u32 = 2;
/// The number of a series' first blocks of which the own controller gets half, so that a saving can be measured soon.
const BALANCED_BLOCK_COUNT: usize = 12;
/// After this many blocks, a clear saving leaves the own controller only the reserved blocks.
const ESTABLISHED_BLOCK_COUNT: usize = 72;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TrialState {
    pub(crate) task_hash: String,
    pub(crate) schedule: Schedule,
    pub(crate) step_microseconds: i64,
    pub(crate) observations: Vec<ObservationScale>,
    pub(crate) series: BTreeMap<String, SeriesRecord>,
    /// Whether no `[trial]` has run with this schedule, which then has only the supervisor's baseline blocks.
    #[serde(default)]
    pub(crate) is_implicit: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SeriesRecord {
    /// For the index of each block that began, the policy's blocks per group at that time.
    pub blocks: BTreeMap<i64, i64>,
    pub fallback_count: usize,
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
        Self { task_hash, schedule, step_microseconds, observations, series, is_implicit: true }
    }

    /// Adds the blocks of `stored`, which has the same schedule.
    pub(crate) fn merge_from(&mut self, stored: Self) {
        self.is_implicit &= stored.is_implicit;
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
        let count = self.find_policy_block_count(series, index, has_clear_saving);
        let record = self.series.entry(series.into()).or_default();
        record.fallback_count += new_fallback_count;
        record.blocks.insert(index, count);
        self.schedule.assign_block(series, index, count).0
    }

    /// Returns what [`Self::record_row`] would, and records nothing.
    pub(crate) fn is_policy_block(&self, series: &str, microseconds: i64, has_clear_saving: bool) -> bool {
        let index = self.schedule.find_block_index(microseconds);
        self.schedule.assign_block(series, index, self.find_policy_block_count(series, index, has_clear_saving)).0
    }

    /// Returns the policy's blocks per group for the block `index`.
    fn find_policy_block_count(&self, series: &str, index: i64, has_clear_saving: bool) -> i64 {
        let empty = BTreeMap::new();
        let blocks = self.series.get(series).map_or(&empty, |record| &record.blocks);
        let count = match blocks.len() {
            ..BALANCED_BLOCK_COUNT if !self.is_implicit => GROUP_BLOCK_COUNT / 2,
            ESTABLISHED_BLOCK_COUNT.. if has_clear_saving => GROUP_BLOCK_COUNT,
            _ => GROUP_BLOCK_COUNT - 1,
        };
        // A share that changed within a pair of groups could depend on the ranks that are left in it.
        let pair = index - index.rem_euclid(2 * GROUP_BLOCK_COUNT)..index;
        blocks.get(&index).or(blocks.range(pair).next().map(|(_, count)| count)).map_or(count, |&count| count)
    }

    /// Returns this state with only those blocks and counts that `copy` lacks.
    pub(crate) fn subtract_copy(&self, copy: Option<&Self>) -> Self {
        let mut difference = self.clone();
        for (name, known) in copy.iter().filter(|copy| copy.schedule == self.schedule).flat_map(|copy| &copy.series) {
            if let Some(record) = difference.series.get_mut(name) {
                record.blocks.retain(|index, _| !known.blocks.contains_key(index));
                if record.blocks.is_empty() && record.fallback_count <= known.fallback_count {
                    difference.series.remove(name);
                }
            }
        }
        difference
    }

    pub(crate) fn has_block(&self, series: &str, microseconds: i64) -> bool {
        self.series
            .get(series)
            .is_some_and(|record| record.blocks.contains_key(&self.schedule.find_block_index(microseconds)))
    }

    /// Returns a number that each change of the record increases.
    pub(crate) fn count_entries(&self) -> usize {
        self.series.values().map(|series| series.blocks.len() + series.fallback_count).sum::<usize>()
            + usize::from(!self.is_implicit)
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

    pub(crate) fn match_names(&self, log: &Log) -> RecordNames {
        let duration = self.schedule.block_microseconds;
        let spans = self.series.iter().filter_map(|(name, SeriesRecord { blocks, .. })| {
            Some((name, blocks.first_key_value()?.0 * duration..(blocks.last_key_value()?.0 + 1) * duration))
        });
        // Beside other loops, a series without any record may be a loop that has never had advice.
        let can_be_renamed = |name: &String| log.series_names.len() == 1 || self.series.contains_key(name);
        RecordNames::from_spans(log, &spans.collect(), can_be_renamed)
    }

    /// [`Self::find_assignment`] for a series of a log. A block that two records share is the policy's if either says so.
    pub(crate) fn find_log_assignment(
        &self,
        names: &RecordNames,
        series: &str,
        microseconds: i64,
    ) -> Option<(bool, f64)> {
        let assignments = names.list_names(series).filter_map(|name| self.find_assignment(name, microseconds));
        assignments.max_by_key(|&(is_policy, _)| is_policy)
    }

    /// Returns whether the state beside `policy_path`, or an archived one, has every block that `copy`, an earlier file, has.
    pub fn continues_copy(policy_path: &Path, copy: &[u8]) -> bool {
        let Ok(earlier) = decode_versioned::<Self>(copy, 1..=FORMAT_VERSION) else { return true };
        let Ok(Some(current)) = Self::load_file(policy_path) else { return false };
        let mut states = [current].into_iter().chain(Self::load_archived_files(policy_path).unwrap_or_default());
        states.any(|current| {
            earlier.series.iter().all(|(name, record)| {
                // The writer of an earlier format could still remove a series' newest block.
                let mut indices = record.blocks.keys().rev().skip(1);
                indices.all(|index| current.series.get(name).is_some_and(|series| series.blocks.contains_key(index)))
            })
        })
    }

    pub fn get_path(policy_path: &Path) -> PathBuf {
        policy_path.with_extension("trial.json")
    }

    /// Returns `None` if no trial has run with `policy_path`.
    pub fn load_file(policy_path: &Path) -> anyhow::Result<Option<Self>> {
        Ok(read_versioned(&Self::get_path(policy_path), 1..=FORMAT_VERSION)?)
    }

    /// Returns a new path for the record of a schedule that has been replaced.
    pub(crate) fn create_archive_path(policy_path: &Path) -> PathBuf {
        policy_path.with_extension(format!("trial.{}.json", jiff::Timestamp::now().as_millisecond()))
    }

    /// Returns the records at the paths of [`Self::create_archive_path`], the newest first.
    pub(crate) fn load_archived_files(policy_path: &Path) -> anyhow::Result<Vec<Self>> {
        let path = std::path::absolute(Self::get_path(policy_path))?;
        let Some(directory) = path.parent().filter(|directory| directory.exists()) else { return Ok(Vec::new()) };
        let mut archives = BTreeMap::new();
        for entry in std::fs::read_dir(directory).with_context(|| format!("cannot list {}", directory.display()))? {
            let other = entry?.path();
            let stem = other.with_extension("");
            if let Some(milliseconds) = stem.extension().and_then(|text| text.to_str()?.parse::<u64>().ok())
                && other == path.with_extension(format!("{milliseconds}.json"))
            {
                archives.insert(milliseconds, read_versioned(&other, 1..=FORMAT_VERSION)?);
            }
        }
        Ok(archives.into_values().rev().flatten().collect())
    }

    pub fn save_file(&self, policy_path: &Path) -> anyhow::Result<()> {
        let path = Self::get_path(policy_path);
        write_versioned(&path, FORMAT_VERSION, self)?;
        inherit_owner(&path).with_context(|| format!("cannot change the owner of {}", path.display()))
    }
}
