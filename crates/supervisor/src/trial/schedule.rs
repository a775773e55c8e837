//! The randomisation, as a pure function of the site, the series and the time. A log therefore needs no extra column
//! to show which of its rows are the plant's own operation.

use serde::{Deserialize, Serialize};

use super::TrialConfig;

/// Consecutive blocks are ranked in groups of this size, and the policy gets the lowest ranks.
pub(crate) const GROUP_BLOCK_COUNT: i64 = 6;
/// For this many blocks, the log's newest rows stand for the first baseline block. Without a trial, randomization starts
/// after them.
pub(crate) const OPENING_BLOCK_COUNT: i64 = 3;
/// The probability that a block is reserved for the own controller: one block in every two groups.
const RESERVED_PROBABILITY: f64 = 0.5 / GROUP_BLOCK_COUNT as f64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Schedule {
    pub(crate) site_id: String,
    pub(crate) block_microseconds: i64,
}

impl Schedule {
    pub fn new(config: &TrialConfig, site_id: &str, step_seconds: f64) -> Self {
        let block_seconds = config.get_block_seconds(step_seconds);
        Self { site_id: site_id.into(), block_microseconds: ((1e6 * block_seconds).round() as i64).max(1) }
    }

    /// Returns whether the plant's own controller acts at this Unix time whatever the policy's share is.
    pub fn is_reserved_for_baseline(&self, series: &str, microseconds: i64) -> bool {
        !self.assign_block(series, self.find_block_index(microseconds), GROUP_BLOCK_COUNT).0
    }

    /// Returns whether a block is the policy's if that gets `policy_block_count` of a group, and the probability that
    /// it is not. The highest rank of one group in each pair is always the own controller's.
    pub(crate) fn assign_block(&self, series: &str, block_index: i64, policy_block_count: i64) -> (bool, f64) {
        let rank = self.rank_block(series, block_index);
        if policy_block_count < GROUP_BLOCK_COUNT {
            return (rank < policy_block_count, 1.0 - policy_block_count as f64 / GROUP_BLOCK_COUNT as f64);
        }
        let group_index = block_index.div_euclid(GROUP_BLOCK_COUNT);
        let is_reserved = rank == GROUP_BLOCK_COUNT - 1
            && (self.draw_number(series, usize::MAX, group_index.div_euclid(2)) % 2) as i64
                == group_index.rem_euclid(2);
        (!is_reserved, RESERVED_PROBABILITY)
    }

    pub(crate) fn find_block_index(&self, microseconds: i64) -> i64 {
        microseconds.div_euclid(self.block_microseconds)
    }

    pub(crate) fn rank_block(&self, series: &str, block_index: i64) -> i64 {
        let first_index = block_index - block_index.rem_euclid(GROUP_BLOCK_COUNT);
        let key = self.draw_number(series, 0, block_index);
        let group = first_index..first_index + GROUP_BLOCK_COUNT;
        group.filter(|&index| self.draw_number(series, 0, index) < key).count() as i64
    }

    /// Returns -1, 0 or 1.
    pub(crate) fn draw_dither_level(&self, series: &str, action: usize, hold_index: i64) -> f64 {
        (self.draw_number(series, 1 + action, hold_index) % 3) as f64 - 1.0
    }

    /// Returns a uniform pseudorandom number. Stream 0 ranks the blocks.
    fn draw_number(&self, series: &str, stream: usize, index: i64) -> u64 {
        let mut hasher = blake3::Hasher::new();
        hasher.update([self.site_id.len() as i64, stream as i64, index].map(i64::to_le_bytes).as_flattened());
        hasher.update(self.site_id.as_bytes()).update(series.as_bytes());
        u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

impl std::fmt::Display for Schedule {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "site {:?} with blocks of {} hours", self.site_id, self.block_microseconds as f64 / 3600e6)
    }
}
