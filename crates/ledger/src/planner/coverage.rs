//! Keeps a large fleet's round open until nearly all live sites have reported.
//!
//! Such a fleet's uploads wait in the cluster's queues, so the sites' own estimates say little about their arrival. The
//! rule counts arrivals instead (journal/decisions/cluster/seal-follows-arrivals.md).

use super::{RoundClock, SiteActivity};
use crate::{MAX_STALENESS, Round, Site};

/// The percentage of the live sites that a round may leave out. The target is 5, and the live sites are an estimate.
const MAX_MISSING_PERCENT: u32 = 4;
/// The number of live sites that a round may leave out in any case. The quorum of 125 sites leaves out no more.
const MIN_ALLOWED_MISSING_COUNT: u32 = 50;

/// Returns how many of `live_count` sites must report.
pub(super) fn compute_target_count(live_count: u32) -> u32 {
    live_count.saturating_sub((live_count * MAX_MISSING_PERCENT / 100).max(MIN_ALLOWED_MISSING_COUNT))
}

pub(super) fn is_large_fleet(round: &Round) -> bool {
    compute_target_count(round.active_site_count) > round.quorum_size
}

/// Returns the number of outliers: the slowest sites, which a round awaits only if their first merge is due.
pub(super) fn count_outliers(round: &Round) -> usize {
    if is_large_fleet(round) { (round.active_site_count * MAX_MISSING_PERCENT / 100) as usize } else { 0 }
}

/// Measures how much of the time after the quorum the arrivals account for, at the mean rate before the quorum. A fleet
/// without slow sites needs that time too, so it is no wait for them.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct ArrivalTimer {
    counted_upload_count: u32,
    pub arrival_ms: u64,
}

impl ArrivalTimer {
    /// `quorum_ms` is the time from the opening to the quorum, and `elapsed_ms` the time since.
    pub fn record_arrivals(&mut self, round: &Round, quorum_ms: u64, elapsed_ms: u64) {
        let upload_count = round.reported_count.saturating_sub(round.quorum_size);
        let compute_duration = |count: u32| quorum_ms * u64::from(count) / u64::from(round.quorum_size.max(1));
        let added_ms = compute_duration(upload_count).saturating_sub(compute_duration(self.counted_upload_count));
        self.counted_upload_count = self.counted_upload_count.max(upload_count);
        self.arrival_ms = elapsed_ms.min(self.arrival_ms + added_ms);
    }
}

/// Tells whether `site`, which has not reported, is live and works on an upload.
pub(super) fn is_site_expected(
    site: &Site,
    activity: Option<&SiteActivity>,
    round: &Round,
    clock: &RoundClock,
    live_since_ms: u64,
) -> bool {
    let has_upload_within = |round_count| {
        site.statistics.last_upload_round.is_some_and(|last_round| last_round + round_count >= round.round)
    };
    // A congested or slow node delays heartbeats, so an upload for the previous round counts as one at the opening.
    let uploaded_at_ms = (round.index_in_run > 0 && has_upload_within(1)).then_some(clock.opened_at_ms);
    let seen_at_ms = activity.map(|activity| activity.seen_at_ms).max(uploaded_at_ms).or(clock.first_quorum_at_ms);
    // A heartbeat from before the quorum may precede the site's notice of the run.
    let is_working = activity.is_some_and(|activity| activity.progress.is_some())
        || match round.index_in_run {
            0 => seen_at_ms <= clock.quorum_at_ms,
            index => has_upload_within(u64::from(index).min(MAX_STALENESS + 1)),
        };
    is_working && seen_at_ms > Some(live_since_ms)
}
