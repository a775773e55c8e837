//! When to seal a round that has its quorum. The options and their figures are in
//! journal/decisions/cluster/straggler-policy.md.
//!
//! A site's cycle is its time to download, train and upload. Its work stays usable for three publications, so the wait
//! for a slow site is spread evenly over the rounds that remain for it. The round also waits a little past its quorum
//! for sites that are about to report, and never for a site that cannot arrive. A large fleet always has some very slow
//! sites, and waits for those only until each is merged once in the run. In any fleet, that first merge comes before
//! another site's further ones.

use std::collections::{BTreeMap, BTreeSet};

use pessimist_types::{Judgement, Receipt, SiteId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::coverage::{compute_target_count, count_outliers, is_large_fleet, is_site_expected};
use super::{PlannerInput, RoundClock};
use crate::tables::{SITES, WAITING};
use crate::{MAX_STALENESS, ReadStore, Round, RoundStatus, RoundTiming, Run, SiteStatus, StoreResult, is_stale};

/// The most rounds that one cycle can span.
const ROUNDS_PER_CYCLE: u64 = MAX_STALENESS + 1;
/// The target interval, in rounds, between two merges of each live site.
const ROUNDS_PER_MERGE: u32 = 3;
/// The percentage of a run's rounds, from its start, that need not wait for slow first cycles. A site that misses these
/// rounds can still reach `ROUNDS_PER_MERGE`.
const UNPACED_ROUND_PERCENT: u64 = 20;
/// The largest percentage of the active sites whose first cycles those early rounds do not wait for.
const UNPACED_SITE_PERCENT: u32 = 10;
/// The most rounds at the end of a run in which a site's first merge is due. They span two cycles, since the first may
/// have begun too early.
const DUE_ROUND_COUNT: u64 = 2 * ROUNDS_PER_CYCLE;
/// A large fleet's round may always wait `1 / RESERVED_WAIT_DIVISOR` of its other time for its target count.
const RESERVED_WAIT_DIVISOR: u64 = 2;
/// A round's wait for stragglers may use `1 / SPARE_TIME_DIVISOR` of the time that the run can spare before its
/// finish-by time.
const SPARE_TIME_DIVISOR: u64 = 4;
/// The least time that a run without a finish-by time can spare. A short run would otherwise wait for nobody.
const MIN_SPARE_MS: u64 = 30_000;
/// A run's first round includes the sites' preparation, which makes it about this many times as long as a later one.
const FIRST_ROUND_FACTOR: u64 = 4;

/// A site's report on its current work. It holds durations, so the site's clock does not matter.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SiteProgress {
    pub round: u64,
    pub base_version: u64,
    /// The time since the site began to download for this round.
    pub elapsed_ms: u64,
    /// The estimated time until the upload is acknowledged.
    pub remaining_ms: Option<u64>,
    /// The site's acknowledged uploads in this run.
    #[serde(default)]
    pub upload_count: Option<u32>,
}

impl SiteProgress {
    /// Returns how many rounds can still merge this work, `round` included. A site that lags its share gets one less.
    fn count_remaining_rounds(&self, round: &Round, run_round_count: u32) -> u64 {
        let missing_count =
            self.upload_count.map_or(0, |count| run_round_count.div_ceil(ROUNDS_PER_MERGE).saturating_sub(count));
        let available_count = u64::from(run_round_count - round.index_in_run) + round.round.saturating_sub(self.round);
        let is_lagging = u64::from(missing_count) * ROUNDS_PER_CYCLE > available_count;
        let used_count = round.base_version.saturating_sub(self.base_version) + u64::from(is_lagging);
        ROUNDS_PER_CYCLE.saturating_sub(used_count).max(1)
    }
}

/// The last contact with a site.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SiteActivity {
    /// On the driver's clock.
    pub seen_at_ms: u64,
    /// As of `seen_at_ms`. Absent for an idle site.
    pub progress: Option<SiteProgress>,
}

/// Tells whether a site with an empty outbox should train in `round`, given the receipt of its pending upload.
///
/// A late site skips the round that will merge its upload. Training again would only supersede that work.
pub fn should_train(round: &Round, last_receipt: Option<&Receipt>) -> bool {
    round.status == RoundStatus::Open && last_receipt.is_none_or(|receipt| round.round > receipt.target_round)
}

/// A live site that is working and has not reported. Times count from the opening of the round.
struct Straggler {
    arrival_ms: u64,
    /// When the site stops being live, unless it sends another heartbeat.
    expiry_ms: u64,
    /// The rounds that can merge its work, this one included.
    remaining_round_count: u64,
    /// Whether the site's estimate comes from a complete cycle of this run. Otherwise it is often too low, so half a
    /// round is reserved.
    has_uploaded: bool,
    /// Whether this run has merged the site.
    is_merged: bool,
    is_merge_due: bool,
}

/// Returns the longest of `waits`, without the `outlier_count` longest unless their merge is due.
fn find_longest_wait(mut waits: Vec<(u64, bool)>, outlier_count: usize) -> u64 {
    waits.sort_unstable();
    let ranked_waits = waits.into_iter().rev().enumerate();
    let mut awaited = ranked_waits.filter(|&(rank, (_, is_merge_due))| rank >= outlier_count || is_merge_due);
    awaited.next().map_or(0, |(_, (wait_ms, _))| wait_ms)
}

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct SealPlan {
    pub seal_at_ms: u64,
    /// The `reported_count` at which the plan is outdated.
    pub target_count: u32,
}

/// Returns when to seal `round`, if nothing changes until then, and updates `unmerged_cycles`.
pub(super) fn compute_seal_time(
    store: &(impl ReadStore + ?Sized),
    round: &Round,
    Run { timing, round_count, published_count, .. }: &Run,
    finish_by_ms: Option<u64>,
    clock: &RoundClock,
    unmerged_cycles: &mut BTreeMap<SiteId, u64>,
    input: &PlannerInput,
) -> StoreResult<SealPlan> {
    let to_round_time = |time_ms: u64| time_ms.saturating_sub(clock.opened_at_ms);
    let quorum_ms = to_round_time(clock.quorum_at_ms.unwrap_or(input.now_ms));
    let reported: BTreeSet<_> = WAITING.list_all(store)?.into_iter().map(|receipt| receipt.site).collect();
    // A merge of fewer than `MIN_VOTER_COUNT` sites clears no site's policy for use, so a run's last round waits for a
    // further site that is working.
    let needs_voter = round.index_in_run + 1 == *round_count && reported.len() < Judgement::MIN_VOTER_COUNT;
    // Waiting must not cost the run a round before its finish-by time. So a wait uses only a part of the time that the
    // run could spare at this round's speed, since later rounds can be slower.
    let grace_ms = quorum_ms.saturating_mul(timing.grace_percent.into()) / 100;
    let needed_ms = (quorum_ms + clock.merge_ms)
        .saturating_add(grace_ms)
        .saturating_mul(u64::from(round_count - round.index_in_run) + 1);
    // Without a finish-by time, the waits may together take as long as the run would take without them. An early round
    // leaves half of that for the merges that become due.
    let is_second_half = 2 * round.index_in_run >= *round_count;
    let remaining_round_count = u64::from(round_count - round.index_in_run);
    let is_due_round = is_second_half && remaining_round_count <= DUE_ROUND_COUNT;
    let arrival_ms = clock.arrivals.arrival_ms;
    let round_ms = quorum_ms + arrival_ms + clock.merge_ms;
    // One round that a fault has delayed says nothing about the later ones.
    let later_round_ms = clock.unpaced_ms.checked_div(clock.observed_round_count).unwrap_or(u64::MAX).min(round_ms);
    let later_ms = later_round_ms.saturating_mul(remaining_round_count - 1);
    let divisor = if round.index_in_run == 0 { FIRST_ROUND_FACTOR } else { 1 };
    let allowed_ms = clock.unpaced_ms.saturating_add(round_ms.saturating_add(later_ms) / divisor);
    // Each round has its grace and its wait for the target count even when nothing is left, so those are reserved.
    let reserved_ms = allowed_ms.saturating_mul(timing.grace_percent.into()) / 100
        + if is_large_fleet(round) { later_ms / divisor / RESERVED_WAIT_DIVISOR } else { 0 };
    // An operator who raises the cap permits that much more.
    let min_spare_ms = MIN_SPARE_MS + timing.straggler_cap_ms.saturating_sub(RoundTiming::default().straggler_cap_ms);
    let total_spare_ms = allowed_ms.saturating_sub(reserved_ms).max(min_spare_ms).saturating_sub(clock.waited_ms);
    let spare_ms = total_spare_ms / if is_second_half { 1 } else { 2 };
    let max_wait_ms = match finish_by_ms {
        Some(time_ms) => to_round_time(time_ms).saturating_sub(needed_ms) / SPARE_TIME_DIVISOR,
        None if needs_voter => u64::MAX,
        None => arrival_ms.saturating_add(spare_ms),
    };
    let limit_wait = |wait_ms: u64| {
        quorum_ms.saturating_add(timing.straggler_cap_ms.min(grace_ms.max(timing.min_grace_ms).max(wait_ms)))
    };
    let cap_ms = limit_wait(max_wait_ms);
    let target_wait_ms = arrival_ms.saturating_add(spare_ms.max(round_ms / RESERVED_WAIT_DIVISOR));
    let target_end_ms = limit_wait(finish_by_ms.map_or(target_wait_ms, |_| target_wait_ms.min(max_wait_ms)));
    let liveness_timeout_ms = timing.compute_liveness_timeout_ms(round.active_site_count);
    // The congestion that lengthens a round delays the heartbeats too.
    let live_since_ms = input.now_ms.saturating_sub(liveness_timeout_ms.max(2 * round_ms));
    let mut live_count = round.reported_count;
    let min_grace_end_ms = quorum_ms.saturating_add(timing.min_grace_ms);

    let (mut seal_ms, mut first_cycles, mut stragglers) = (0, Vec::new(), Vec::new());
    // The longest cycle that the run can afford, of the sites that it has not merged.
    let mut unmerged_cycle_ms = 0;
    let first_base_version = round.base_version.saturating_sub((*published_count).into());
    for site in SITES.list_all(store)? {
        if site.status != SiteStatus::Active || site.first_round > round.round || reported.contains(&site.id) {
            continue;
        }
        if site.statistics.last_upload_round == Some(round.round) {
            continue; // Its upload was rejected, and it cannot send another.
        }
        let activity = input.activity.get(&site.id);
        live_count += u32::from(is_site_expected(&site, activity, round, clock, live_since_ms));
        // A site without a heartbeat has one liveness timeout to send it, unless its uploads show that it is live.
        let has_recent_upload = site.statistics.last_upload_round.is_some_and(|last| last + 1 >= round.round);
        let assumed_ms = clock.first_quorum_at_ms.filter(|_| !has_recent_upload).unwrap_or(input.now_ms);
        let seen_at_ms = activity.map_or(assumed_ms, |activity| activity.seen_at_ms).min(input.now_ms);
        let heartbeat_age_ms = input.now_ms - seen_at_ms;
        if heartbeat_age_ms >= liveness_timeout_ms {
            continue;
        }
        let expiry_ms = to_round_time(seen_at_ms.saturating_add(liveness_timeout_ms));
        let has_uploaded = site.statistics.last_upload_round >= Some(round.round - u64::from(round.index_in_run));
        let progress = activity.and_then(|activity| activity.progress);
        let is_merged = site.statistics.last_merged_version > Some(first_base_version);
        let is_merge_due = is_due_round && !is_merged;
        if !is_merged && let Some(SiteProgress { elapsed_ms, remaining_ms: Some(remaining_ms), .. }) = progress {
            unmerged_cycles.insert(site.id.clone(), elapsed_ms.saturating_add(remaining_ms));
        }
        let affordable_ms = unmerged_cycles.get(&site.id).filter(|&&cycle_ms| !is_merged && cycle_ms <= total_spare_ms);
        unmerged_cycle_ms = unmerged_cycle_ms.max(affordable_ms.copied().unwrap_or(0));
        let Some(progress) = progress.filter(|progress| Some(progress.round) > site.statistics.last_upload_round)
        else {
            // On a slow link, the heartbeat of its next cycle can take longer than the remaining rounds.
            if is_merge_due && affordable_ms.is_some() {
                seal_ms = seal_ms.max(expiry_ms.min(quorum_ms.saturating_add(liveness_timeout_ms)));
            }
            // Nothing is known about its work, so it may report at any moment. After an upload in this run, it is
            // working.
            seal_ms = seal_ms.max(if needs_voter && has_uploaded { expiry_ms } else { min_grace_end_ms });
            continue;
        };
        let remaining_ms = progress.remaining_ms.unwrap_or(0).max(heartbeat_age_ms);
        let cycle_ms = progress.elapsed_ms.saturating_add(remaining_ms);
        // Work with so long a cycle would go stale even if every round lasted until `cap_ms`.
        if cycle_ms / ROUNDS_PER_CYCLE > cap_ms {
            continue;
        }
        // A site's first cycle has no `remaining_ms`, so a wait for its end would be unbounded. Its elapsed time only
        // lengthens the rounds, even if its work is stale, so that the run does not use up its rounds before the site
        // can take part. The site may hang, so this stops once the cycle exceeds `quorum_ms + straggler_cap_ms`.
        if progress.remaining_ms.is_none() && cycle_ms <= quorum_ms.saturating_add(timing.straggler_cap_ms) {
            first_cycles.push((cycle_ms, is_merge_due));
        }
        let is_work_stale = is_stale(progress.base_version, round.base_version);
        let arrival_ms = to_round_time(seen_at_ms.saturating_add(remaining_ms));
        // One round waits for a due merge as a whole, since the run may end before a spread wait does. Stale work is
        // followed by a new cycle, which may have begun since the heartbeat.
        let merge_at_ms = if is_work_stale { cycle_ms } else { arrival_ms };
        if is_merge_due && progress.remaining_ms.is_some() && merge_at_ms <= cap_ms {
            seal_ms = seal_ms.max(expiry_ms);
        }
        if is_work_stale {
            continue;
        }
        // The minimum grace applies to an outlier too.
        if arrival_ms <= min_grace_end_ms {
            seal_ms = seal_ms.max(min_grace_end_ms.min(expiry_ms));
        }
        stragglers.push(Straggler {
            arrival_ms,
            expiry_ms,
            has_uploaded,
            is_merged,
            is_merge_due,
            remaining_round_count: match progress.remaining_ms {
                Some(_) => progress.count_remaining_rounds(round, *round_count),
                None => ROUNDS_PER_CYCLE,
            },
        });
    }

    let is_early = u64::from(round.index_in_run) < u64::from(*round_count) * UNPACED_ROUND_PERCENT / 100;
    if is_early && first_cycles.len() as u32 <= (round.active_site_count * UNPACED_SITE_PERCENT).div_ceil(100) {
        first_cycles.clear();
    }
    // The merge is part of the round, so it uses up to a third of the grace.
    let grace_ms = grace_ms - clock.merge_ms.min(grace_ms / 3);
    let grace_end_ms = quorum_ms.saturating_add(grace_ms).max(min_grace_end_ms);
    // A site's further merges leave two cycles for another's first, since that one may be in a stale cycle.
    let further_wait_ms = arrival_ms.saturating_add(total_spare_ms.saturating_sub(2 * unmerged_cycle_ms));
    let further_cap_ms = if finish_by_ms.is_some() || needs_voter { cap_ms } else { limit_wait(further_wait_ms) };
    let waits = stragglers.into_iter().map(|straggler| {
        let cap_ms = if straggler.is_merged { cap_ms.min(further_cap_ms) } else { cap_ms };
        let wait_end_ms = match straggler.remaining_round_count {
            _ if needs_voter && straggler.arrival_ms <= cap_ms => cap_ms,
            1 if straggler.arrival_ms <= cap_ms => cap_ms,
            1 => 0,
            _ if straggler.arrival_ms <= grace_end_ms => grace_end_ms,
            round_count => {
                straggler.arrival_ms.saturating_mul(2) / (2 * round_count - u64::from(!straggler.has_uploaded))
            }
        };
        (wait_end_ms.min(straggler.expiry_ms).min(cap_ms), straggler.is_merge_due)
    });
    let outlier_count = count_outliers(round);
    let seal_ms = seal_ms.max(find_longest_wait(waits.collect(), outlier_count));
    let first_cycle_ms = find_longest_wait(first_cycles, outlier_count);
    let seal_ms = seal_ms.max(first_cycle_ms / 2).min(cap_ms);
    let (seal_ms, target_count) = match compute_target_count(live_count) {
        target_count if round.reported_count < target_count => (seal_ms.max(target_end_ms), target_count),
        _ => (seal_ms, round.active_site_count),
    };
    Ok(SealPlan { seal_at_ms: clock.opened_at_ms.saturating_add(seal_ms), target_count })
}
