//! Lets the sites take turns on a node that has fewer descriptors than sites.
//!
//! A new connection ends the turn of the oldest one, whose site is told to pause. So the rate of handshakes is that of
//! the excess sites, and each handshake is followed by a whole turn. See journal/decisions/cluster/overload.md.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio_util::sync::CancellationToken;

/// The percentage of the descriptors in use by sites from which a node takes no sites from a slower one.
const NEARLY_FULL_PERCENT: u64 = 75;

/// A node's files and peers need a number of descriptors that does not shrink with its limit. So each reserve is at
/// least its percentage of this limit.
const MIN_RESERVE_BASE: u64 = 1280;

pub fn compute_descriptor_limit(percent: u64) -> u64 {
    scale_descriptor_limit(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX), percent)
}

fn scale_descriptor_limit(limit: u64, percent: u64) -> u64 {
    let reserve = limit.max(MIN_RESERVE_BASE).saturating_mul(100 - percent) / 100;
    limit.saturating_sub(reserve).max(limit.saturating_mul(percent) / 200)
}

/// The sites' connections by their sequence numbers. Clones share them.
#[derive(Clone, Default)]
pub struct SiteTurns(Arc<Mutex<(u64, BTreeMap<u64, CancellationToken>)>>);

pub struct SiteTurn {
    turns: SiteTurns,
    sequence_number: u64,
    pub end_signal: CancellationToken,
}

impl SiteTurns {
    pub fn begin_turn(&self) -> SiteTurn {
        let (sequence_number, end_signals) = &mut *self.0.lock();
        *sequence_number += 1;
        let end_signal = end_signals.entry(*sequence_number).or_default().clone();
        SiteTurn { turns: self.clone(), sequence_number: *sequence_number, end_signal }
    }

    pub fn end_oldest_turn(&self) {
        if let Some((_, end_signal)) = self.0.lock().1.pop_first() {
            end_signal.cancel();
        }
    }

    pub fn count_turns(&self) -> u64 {
        self.0.lock().1.len() as u64
    }

    pub fn is_nearly_full(&self) -> bool {
        self.count_turns() >= compute_descriptor_limit(NEARLY_FULL_PERCENT)
    }
}

impl Drop for SiteTurn {
    fn drop(&mut self) {
        self.turns.0.lock().1.remove(&self.sequence_number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn low_limit_keeps_the_reserves_for_files_and_peers() {
        for (limit, expected) in [(330, [266, 177]), (1024, [960, 871]), (20_000, [19_000, 17_600])] {
            assert_eq!([95, 88].map(|percent| scale_descriptor_limit(limit, percent)), expected);
        }
    }
}
