//! The numeric rules behind the promises: staleness, quorum, the gate and the step scale.

use crate::{Baselines, RefusalReason};

/// How many versions an upload's base may be behind the candidate's parent (P2).
pub const MAX_STALENESS: u64 = 2;

/// The largest permitted relative drop of the score (P5).
const GATE_TOLERANCE: f64 = 0.02;

/// The lowest `Run::step_scale`, which four refused rounds in a row reach.
pub(crate) const MIN_STEP_SCALE: f64 = 1.0 / 16.0;

/// The fleet check's score of the plants' logged operation.
pub const FLEET_BASELINE_SCORE: f64 = -1.0;

/// Tells whether the sites of each round compute the check, so that scores from two rounds are not comparable.
pub fn is_fleet_check(check_id: &str) -> bool {
    check_id.starts_with("fleet")
}

/// Tells whether work trained from `base_version` can no longer be merged into a child of `latest_version` (P2).
pub fn is_stale(base_version: u64, latest_version: u64) -> bool {
    latest_version.saturating_sub(base_version) > MAX_STALENESS
}

/// Returns 60% of `active_site_count`, rounded up, and at least 1 (P5).
pub fn compute_quorum_size(active_site_count: u32) -> u32 {
    ((u64::from(active_site_count) * 3).div_ceil(5) as u32).max(1)
}

/// Decides whether a candidate with `score` may be published (P5).
///
/// The comparison with the best version stops permitted drops from compounding. It refuses only a drop: new scores
/// can put the previous version far below the best, and its successors must be able to recover step by step.
pub fn check_gate(score: f64, baselines: &Baselines) -> Result<(), RefusalReason> {
    let Baselines { previous_score, best_score, .. } = *baselines;
    if !score.is_finite() {
        Err(RefusalReason::CheckFailed)
    } else if !is_within_tolerance(score, previous_score) {
        Err(RefusalReason::BelowPrevious)
    } else if score < previous_score && !is_within_tolerance(score, best_score) {
        Err(RefusalReason::BelowBest)
    } else {
        Ok(())
    }
}

/// Tells whether `score` is at most 2% below `baseline`.
pub fn is_within_tolerance(score: f64, baseline: f64) -> bool {
    score >= baseline - GATE_TOLERANCE * baseline.abs()
}

/// Returns the step scale after a merged round: halved by a refusal, down to 1/16, and regrown by a publication.
pub fn update_step_scale(step_scale: f64, published: bool) -> f64 {
    (step_scale * if published { 1.5 } else { 0.5 }).clamp(MIN_STEP_SCALE, 1.0)
}
