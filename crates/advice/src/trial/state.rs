//! What a trial keeps across restarts. It is stored beside the policy file.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pessimist_protocol::files::{PRIVATE_MODE, write_atomically};
use serde::{Deserialize, Serialize};

use super::{GROUP_BLOCK_COUNT, ObservationScale, Schedule, SeriesTrial};

const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Serialize, Deserialize)]
pub struct TrialState {
    format_version: u32,
    pub(crate) task_hash: String,
    pub(crate) schedule: Schedule,
    pub(crate) step_microseconds: i64,
    pub(crate) observations: Vec<ObservationScale>,
    pub(crate) series: BTreeMap<String, SeriesTrial>,
}

impl TrialState {
    /// Returns a state that belongs to no task yet.
    pub(crate) fn new(schedule: Schedule) -> Self {
        let (task_hash, step_microseconds, observations, series) = Default::default();
        Self { format_version: FORMAT_VERSION, task_hash, schedule, step_microseconds, observations, series }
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
        let is_policy = self.schedule.rank_block(series, block_index) < policy_block_count;
        Some((is_policy, 1.0 - policy_block_count as f64 / GROUP_BLOCK_COUNT as f64))
    }

    pub fn get_path(policy_path: &Path) -> PathBuf {
        policy_path.with_extension("trial.json")
    }

    /// Returns `None` if no trial has run with `policy_path`.
    pub fn load_file(policy_path: &Path) -> anyhow::Result<Option<Self>> {
        #[derive(Deserialize)]
        struct Header {
            format_version: u32,
        }
        let path = Self::get_path(policy_path);
        let read_state = || {
            let bytes = match std::fs::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                result => result?,
            };
            let Header { format_version } = serde_json::from_slice(&bytes)?;
            ensure!(format_version == FORMAT_VERSION, "its format_version is {format_version}, not {FORMAT_VERSION}");
            Ok(Some(serde_json::from_slice(&bytes)?))
        };
        read_state().with_context(|| format!("cannot read the trial's state in {}", path.display()))
    }

    pub fn save_file(&self, policy_path: &Path) -> anyhow::Result<()> {
        Ok(write_atomically(&Self::get_path(policy_path), &serde_json::to_vec(self)?, PRIVATE_MODE)?)
    }
}
